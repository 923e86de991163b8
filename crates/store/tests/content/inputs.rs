//! Encodings that are misplaced, malformed or wasteful.

use deltastore_delta::{EncodeOptions, ReadAt, encode_snapshot};
use deltastore_model::limits::CONTENT_BYTES_MAX;
use deltastore_store::{ContentInput, ContentOptions, Encoded, InsertRequest, StoreError};
use fastrand::Rng;

use crate::support::*;

#[test]
fn a_wrong_hash_stores_nothing() {
    let store = Fixture::new();
    let expected_hash = Some(compute_hash(b"other"));
    let encoded = create_encoded_request(KEY, encode_content(None, b"content"), b"content");
    for request in [create_raw_request(KEY, None, b"content"), encoded] {
        let result = store.insert(InsertRequest { expected_hash, ..request });
        let expected = compute_hash(b"content");
        assert!(matches!(result, Err(StoreError::HashMismatch { actual }) if actual == expected));
    }
    assert_eq!(store.get_statistics().content_count, 0);
}

#[test]
fn deltas_in_reverse_order_and_twice_are_accepted_only_after_their_bases() {
    let store = Fixture::new();
    let versions = create_history(1, 5_000, 6);
    for round in 0..versions.len() {
        for index in (0..versions.len()).rev().flat_map(|index| [index, index]) {
            let base = index.checked_sub(1).map(|index| &versions[index][..]);
            let encoded = encode_content(base, &versions[index]);
            match store.insert_replicated(create_encoded_request(KEY, encoded, &versions[index])) {
                Ok(_) => assert!(index <= round),
                Err(StoreError::MissingBase) => assert!(index > round),
                Err(error) => panic!("{error}"),
            }
        }
        assert_eq!(store.get_statistics().content_count, round as u64 + 1);
    }
    store.assert_readable(KEY, &versions);
}

#[test]
fn a_delta_applies_to_a_reencoded_base_and_not_to_a_dropped_one() {
    let mut rng = Rng::with_seed(2);
    let store = Fixture::with_options(0, create_cached_options());
    let base = create_text(&mut rng, 50_000);
    let target = edit_bytes(&mut rng, &base, 50);
    let request = create_encoded_request(KEY, encode_content(Some(&base), &target), &target);
    store.insert_raw(None, &base);
    store.drop_key(KEY);
    assert!(matches!(store.insert_replicated(request.clone()), Err(StoreError::MissingBase)));

    store.insert_raw(None, &base);
    while store.recompress(u64::MAX).unwrap() {}
    assert!(store.get_statistics().rewritten_bytes > 0);
    store.insert_replicated(request).unwrap();
    assert_eq!(store.verify(KEY, compute_hash(&target)).unwrap().depth, 1);
}

#[test]
fn a_delta_without_a_base_or_with_too_short_a_base_is_invalid() {
    let store = Fixture::new();
    let versions = create_history(3, 5_000, 2);
    let short = store.insert_raw(None, &versions[0][..100]).content.hash;
    for base in [None, Some(short)] {
        let encoded = Encoded { base, ..encode_content(Some(&versions[0]), &versions[1]) };
        let result = store.insert(create_encoded_request(KEY, encoded, &versions[1]));
        assert!(matches!(result, Err(StoreError::InvalidInput(_))), "{result:?}");
    }
    assert_eq!(store.list_damaged(9), []);
}

#[test]
fn mutated_encodings_are_refused_and_never_blamed_on_the_store() {
    let mut rng = Rng::with_seed(4);
    let store = Fixture::new();
    let base = create_text(&mut rng, 4_000);
    let target = [&base[..1_500], &create_text(&mut rng, 500), &base[1_700..]].concat();
    store.insert_raw(None, &base);
    let encodings = [encode_content(Some(&base), &target), encode_content(None, &target)];
    for iteration in 0..4_000 {
        let valid = &encodings[iteration % 2];
        let mut bytes = valid.blob.as_slice().unwrap().to_vec();
        let offset = rng.usize(..bytes.len());
        match rng.u8(..3) {
            0 => bytes[offset] ^= rng.u8(1..),
            1 => bytes.truncate(offset),
            _ => bytes.insert(offset, rng.u8(..)),
        }
        let input = ContentInput::Encoded(Encoded { base: valid.base, blob: bytes.into() });
        let request = InsertRequest { key: KEY, parent: None, expected_hash: None, input };
        let result =
            if rng.bool() { store.insert(request) } else { store.insert_replicated(request) };
        assert!(matches!(result, Err(StoreError::InvalidInput(_))), "{iteration}: {result:?}");
    }
    let statistics = store.get_statistics();
    assert_eq!((statistics.content_count, statistics.damaged_count), (1, 0));
}

#[test]
fn a_declared_size_over_the_limit_is_refused_before_any_window_is_read() {
    // A snapshot's header and window table, with every window empty.
    let size = CONTENT_BYTES_MAX + 1;
    let window_count = size.div_ceil(MIB as u64) as usize;
    let table = vec![0; 4 * window_count];
    let tag = encode_content(None, b"").blob.as_slice().unwrap()[0];
    let context = [&[tag][..], &size.to_le_bytes(), &(window_count as u32).to_le_bytes(), &table];
    let checksum = crc32fast::hash(&context.concat()).to_le_bytes();
    let bytes = [&[tag][..], &postcard::to_stdvec(&size).unwrap(), &table, &checksum].concat();
    let input = ContentInput::Encoded(Encoded { base: None, blob: bytes.into() });
    assert_eq!(input.get_size().unwrap(), size);
    let request = InsertRequest { key: KEY, parent: None, expected_hash: None, input };
    let message = Fixture::new().insert(request).unwrap_err().to_string();
    assert!(message.contains("exceeds the limit"), "{message}");
}

#[test]
fn only_a_well_compressed_client_encoding_is_stored_as_it_is() {
    let bytes = create_text(&mut Rng::with_seed(5), 300_000);
    let default_length = encode_content(None, &bytes).blob.get_length();
    for (compression_level, is_kept) in [(-100_000, false), (9, true)] {
        let options = ContentOptions { reencode_size_max: 0, ..create_options() };
        let (store, mut snapshot) = (Fixture::with_options(0, options), Vec::new());
        encode_snapshot(&bytes, &EncodeOptions { compression_level }, &mut snapshot).unwrap();
        let expected = if is_kept { snapshot.len() as u64 } else { default_length };
        assert_ne!(snapshot.len() as u64, default_length);
        let encoded = Encoded { base: None, blob: snapshot.into() };
        let inserted = store.insert(create_encoded_request(KEY, encoded, &bytes)).unwrap();
        assert_eq!(store.expect_info(&bytes).stored_bytes, expected);
        assert_eq!(inserted.transfer.blob.get_length(), expected);
    }
}

#[test]
fn a_large_encoding_may_not_use_the_reserved_space() {
    let options = ContentOptions { reserved_free_bytes: 900_000, ..create_options() };
    let store = Fixture::with_options(0, options);
    store.disk.set_capacity(Some(1_000_000));
    let bytes = create_history(6, 200_000, 1).remove(0);
    let encoded = create_encoded_request(KEY, encode_content(None, &bytes), &bytes);
    assert!(matches!(store.insert_replicated(encoded), Err(StoreError::Full)));
    assert!(matches!(store.insert(create_raw_request(KEY, None, &bytes)), Err(StoreError::Full)));
    assert!(store.disk.get_used_bytes() < 1_000);
    store.insert_raw(None, b"small contents still fit");
}

#[test]
fn damage_to_the_temporary_file_of_a_raw_input_is_not_stored() {
    let (store, content) = (Fixture::new(), create_history(1, 5 * MIB + 77, 1).remove(0));
    let mut writer = deltastore_store::BlobWriter::new(store.disk.mount());
    content
        .chunks(300_001)
        .for_each(|chunk| std::io::Write::write_all(&mut writer, chunk).unwrap());
    let blob = writer.finish().unwrap();
    for (offset, length) in
        [(0, MIB), (1, 5 * MIB + 76), (16_383, 2), (5 * MIB + 7, 9), (5 * MIB, 0)]
    {
        assert!(blob.read_bytes(offset as u64, length).unwrap() == content[offset..][..length]);
    }
    store.disk.flip_temporary_byte(MIB as u64);
    let request =
        InsertRequest { input: ContentInput::Raw(blob), ..create_raw_request(KEY, None, b"") };
    assert!(matches!(store.insert(request), Err(StoreError::DamagedInput(_))));
}
