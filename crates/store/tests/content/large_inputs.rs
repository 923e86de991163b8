//! Encodings of contents that are too large to keep in memory, whose stored form is rebuilt once.

use deltastore_delta::{EncodeOptions, ReadAt, Signature, encode_from_signature, write_signature};
use deltastore_store::cache::ContentCache;
use deltastore_store::{
    Announcement, ContentOptions, ContentStore, Encoded, InsertRequest, Origin, StoreError,
};

use crate::support::*;

const SIZE: usize = MIB + 50_000;

fn create_store() -> Fixture {
    let options = ContentOptions {
        cache: ContentCache::new(2 * MIB),
        reencode_size_max: 0,
        ..create_options()
    };
    Fixture::with_options(0, options)
}

#[test]
fn a_false_hash_is_refused_whatever_form_would_be_stored() {
    for insert in [ContentStore::insert, ContentStore::insert_replicated] {
        let (store, versions) = (create_store(), create_history(1, SIZE, 24));
        let mut composed_count = 0;
        for (index, bytes) in versions.iter().enumerate() {
            let base = index.checked_sub(1).map(|index| &versions[index][..]);
            let request = create_encoded_request(KEY, encode_content(base, bytes), bytes);
            for false_content in [&b"absent"[..], &versions[index / 2][..]] {
                let expected_hash = Some(compute_hash(false_content));
                if expected_hash != request.expected_hash {
                    let result = insert(&store, InsertRequest { expected_hash, ..request.clone() });
                    let expected = compute_hash(bytes);
                    assert!(
                        matches!(result, Err(StoreError::HashMismatch { actual }) if actual == expected),
                        "index={index}: {result:?}"
                    );
                }
            }
            assert_eq!(store.get_statistics().content_count, index as u64);
            insert(&store, request).unwrap();
            composed_count += usize::from(store.expect_info(bytes).base != base.map(compute_hash));
        }
        assert!(composed_count > 0);
        assert_eq!(store.list_damaged(9), []);
        store.assert_readable(KEY, &versions);
    }
}

#[test]
fn the_signature_of_a_recent_insert_needs_no_rebuild() {
    let (mut store, versions) = (create_store(), create_history(2, SIZE, 2));
    store.insert_raw(None, &versions[0]);
    let encoded = encode_content(Some(&versions[0]), &versions[1]);
    store.insert_replicated(create_encoded_request(KEY, encoded, &versions[1])).unwrap();
    store.sync().unwrap();
    let check_signatures = |store: &Fixture| {
        for bytes in &versions {
            let mut expected = Vec::new();
            write_signature(bytes, &mut expected).unwrap();
            let actual = store.get_signature(KEY, compute_hash(bytes)).unwrap();
            assert!(actual.as_slice() == Some(&expected[..]));
        }
    };
    assert_eq!(count_read_bytes(&store, || check_signatures(&store)).1, 0);
    let result = store.get_signature(OTHER_KEY, compute_hash(&versions[0]));
    assert!(matches!(result, Err(StoreError::NotFound)));
    store.crash_and_reopen();
    assert!(count_read_bytes(&store, || check_signatures(&store)).1 > SIZE as u64);
}

/// Returns what a client sends for `target` after it has fetched the signature of `base`.
fn encode_block_delta(base: &[u8], target: &[u8]) -> Encoded {
    let (mut signature, mut delta) = (Vec::new(), Vec::new());
    write_signature(&base, &mut signature).unwrap();
    let signature = Signature::parse(&signature).unwrap();
    encode_from_signature(&signature, &target, &EncodeOptions::FAST, &mut delta).unwrap();
    Encoded { base: Some(compute_hash(base)), blob: delta.into() }
}

fn count_read_bytes<T>(store: &Fixture, operation: impl FnOnce() -> T) -> (T, u64) {
    let start_bytes = store.get_statistics().disk_read_bytes;
    (operation(), store.get_statistics().disk_read_bytes - start_bytes)
}

#[test]
fn a_block_delta_is_refined_in_one_pass_and_exported_without_a_rebuild() {
    let (store, size) = (create_store(), 9 * MIB);
    let mut base = create_history(3, size, 1).remove(0);
    store.insert_raw(None, &base);
    for edit_count in [1, 200] {
        let mut target = base.clone();
        (0..edit_count).for_each(|index| target[5_000 + index * 40_001] ^= 0x55);
        let request = create_encoded_request(KEY, encode_block_delta(&base, &target), &target);
        let (inserted, read_bytes) = count_read_bytes(&store, || store.insert(request).unwrap());
        assert!(read_bytes < (size + size / 100) as u64, "read_bytes={read_bytes}");
        let stored_bytes = store.expect_info(&target).stored_bytes;
        assert!(stored_bytes < 400 + 8 * edit_count as u64, "stored_bytes={stored_bytes}");
        assert_eq!(inserted.transfer.blob.get_length(), stored_bytes);

        let export = || store.export(KEY, inserted.content.hash, &[compute_hash(&base)]).unwrap();
        let (encoded, read_bytes) = count_read_bytes(&store, export);
        assert!(read_bytes < stored_bytes + 100, "read_bytes={read_bytes}");
        assert!(decode_content(&encoded.blob, Some(&base)) == target);
        base = target;
    }
}

#[test]
fn a_delta_that_is_not_stored_is_computed_once() {
    let (store, versions) = (create_store(), create_history(4, SIZE, 3));
    store.insert_history(KEY, &versions);
    let export = || store.export(KEY, compute_hash(&versions[0]), &[compute_hash(&versions[2])]);
    assert!(count_read_bytes(&store, export).1 > SIZE as u64);
    let (encoded, read_bytes) = count_read_bytes(&store, export);
    assert_eq!(read_bytes, 0);
    assert!(decode_content(&encoded.unwrap().blob, Some(&versions[2])) == versions[0]);
}

#[test]
fn a_cold_read_or_insert_reads_each_link_once_and_in_blocks_of_4_mib() {
    [10 * MIB, 18 * MIB].into_iter().for_each(check_cold_read_counts);
}

fn check_cold_read_counts(size: usize) {
    const DEPTH: usize = 6;
    let mut store = Fixture::with_options(0, ContentOptions::default());
    let versions = create_history(5, size, DEPTH + 2);
    store.insert_history(KEY, &versions[..=DEPTH]);
    store.sync().unwrap();
    let (base, target) = (&versions[DEPTH], &versions[DEPTH + 1]);
    let read_parts = |store: &Fixture| {
        for (expected, offset) in base.chunks(MIB).zip((0..).step_by(MIB)) {
            assert!(store.read_range(KEY, compute_hash(base), offset, MIB).unwrap().0 == expected);
        }
    };
    let request = create_encoded_request(KEY, encode_block_delta(base, target), target);
    let insert = |store: &Fixture| drop(store.insert(request.clone()).unwrap());
    for operation in [&read_parts as &dyn Fn(&Fixture), &insert] {
        store.crash_and_reopen();
        let initial_count = store.disk.get_read_count();
        operation(&store);
        let read_count = (store.disk.get_read_count() - initial_count) as usize;
        // One read is of the 8 bytes of the trailer, in the page of the window table.
        assert!(read_count <= DEPTH + 4 + base.len() / (4 * MIB), "read_count={read_count}");
    }
}

#[test]
fn a_synced_attachment_survives_the_loss_of_its_rename() {
    let versions = create_history(5, 100_000, 1);
    for seed in 0..32 {
        let mut store = Fixture::with_options(seed, create_options());
        store.sync().unwrap();
        store.insert_history(KEY, &versions);
        store.sync().unwrap();
        if seed % 2 == 1 {
            store.write_checkpoint().unwrap();
        }
        for _ in 0..2 {
            store.crash_and_reopen();
            store.assert_readable(KEY, &versions);
            assert_eq!(store.list_files("large").len(), 1);
        }
    }
}

/// The size of a content that a store with `create_head_store` caches only as a head.
pub const HEAD_SIZE: usize = 17 * MIB;

pub fn create_head_store() -> Fixture {
    Fixture::with_options(
        0,
        ContentOptions { cache: ContentCache::new(256 * MIB), ..create_options() },
    )
}

#[test]
fn a_saved_or_preloaded_head_is_read_from_memory_until_its_edit_replaces_it() {
    let (mut store, versions) = (create_head_store(), create_history(7, HEAD_SIZE, 2));
    let is_cached = |store: &Fixture, bytes: &[u8]| {
        let read_bytes = store.get_statistics().disk_read_bytes;
        store.read_content(KEY, bytes).unwrap();
        store.get_statistics().disk_read_bytes == read_bytes
    };
    store.insert_raw(None, &versions[0]);
    assert!(is_cached(&store, &versions[0]));
    let delta = encode_content(Some(&versions[0]), &versions[1]);
    store.insert_replicated(create_encoded_request(KEY, delta, &versions[1])).unwrap();
    assert!(is_cached(&store, &versions[1]) && !is_cached(&store, &versions[0]));
    store.sync().unwrap();
    store.crash_and_reopen();
    assert!(!is_cached(&store, &versions[1]));
    store.prepare_base(KEY, compute_hash(&versions[1])).unwrap();
    assert!(!is_cached(&store, &versions[1]), "a preload only reads plain links");
    store.get_signature(KEY, compute_hash(&versions[1])).unwrap();
    assert!(is_cached(&store, &versions[1]));
}

#[test]
fn a_cached_head_does_not_hide_a_damaged_link_from_an_insert() {
    let versions = create_history(8, HEAD_SIZE, 2);
    let delta = encode_content(Some(&versions[0]), &versions[1]);
    let request = create_encoded_request(KEY, delta, &versions[1]);
    for insert in [ContentStore::insert, ContentStore::insert_replicated] {
        for expected_hash in [request.expected_hash, None] {
            let store = create_head_store();
            store.insert_raw(None, &versions[0]);
            store.flip_stored_byte(&versions[0][HEAD_SIZE - 1000..][..32]);
            let result = insert(&store, InsertRequest { expected_hash, ..request.clone() });
            assert!(matches!(result, Err(StoreError::MissingBase)), "{result:?}");
            assert_eq!(store.list_damaged(9).len(), 1);
        }
    }
}

#[test]
fn a_refined_delta_is_announced_while_it_is_written() {
    let (store, versions) = (create_store(), create_history(9, SIZE, 2));
    store.insert_raw(None, &versions[0]);
    let delta = encode_block_delta(&versions[0], &versions[1]);
    let announced = std::cell::RefCell::new(Vec::new());
    let announce = |announcement: Announcement| match announcement {
        Announcement::Prefix(blob) => {
            drop(announced.replace(blob.read_bytes(0, SIZE).unwrap().into()))
        }
        Announcement::Result(inserted) => {
            assert!(inserted.transfer.blob.as_slice() == Some(&announced.borrow()[..]));
        }
        Announcement::Unconfirmed(_) => panic!("the store made this delta"),
    };
    store
        .insert_and_announce(
            create_encoded_request(KEY, delta, &versions[1]),
            Origin::Client,
            &announce,
        )
        .unwrap();
    assert!(!announced.borrow().is_empty());
}
