//! Encodings that arrive in chunks, and are verified before their insert.

use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::{EncodeOptions, TokenForm, encode_token_delta};
use deltastore_store::{Encoded, IncomingRebuild, StoreError};

use crate::large_inputs::{HEAD_SIZE, create_head_store};
use crate::support::*;
use crate::tokens::create_compressed_history;

const CHUNK_COUNT: usize = 59;

fn encode_bytes(base: Option<&[u8]>, target: &[u8]) -> Bytes {
    encode_content(base, target).blob.read_bytes(0, usize::MAX).unwrap()
}

/// Returns the received encoding, and the length that was rebuilt after each chunk.
fn receive_chunks(
    store: &Fixture,
    base: Option<&[u8]>,
    bytes: &Bytes,
    checks_base: bool,
) -> (Encoded, Vec<usize>) {
    let base = base.map(compute_hash);
    let mut incoming = store.begin_encoding(KEY, base, None, true).unwrap();
    let mut rebuild = IncomingRebuild::new(KEY, base);
    let receive_chunk = |chunk| {
        let prefix = incoming.append_chunks(store, &[bytes.slice_ref(chunk)]).unwrap();
        rebuild.rebuild_windows(store, prefix) as usize
    };
    let lengths = bytes.chunks(bytes.len().div_ceil(CHUNK_COUNT)).map(receive_chunk).collect();
    let checked = base.filter(|_| checks_base).and_then(|hash| store.check_base(KEY, hash).ok());
    let blob = rebuild.finish(incoming.finish(store).unwrap().0, checked.as_ref());
    (Encoded { base, blob }, lengths)
}

/// Checks that only the intact `bytes` are stored, and only as `target`. Returns the rebuilt lengths.
fn check_verification(base: Option<&[u8]>, target: &[u8], bytes: Bytes) -> Vec<usize> {
    let mut altered = bytes.to_vec();
    altered[bytes.len() / 2] ^= 1;
    let cases = [
        (altered.into(), target, false),
        (bytes.slice(..bytes.len() - 1), target, false),
        (bytes.clone(), &target[1..], false),
        (bytes, target, true),
    ];
    let [.., lengths] = cases.map(|(bytes, expected, is_stored)| {
        let mut store = create_head_store();
        let base_count = base.map(|base| store.insert_raw(None, base)).into_iter().count() as u64;
        let (encoded, lengths) = receive_chunks(&store, base, &bytes, true);
        let request = create_encoded_request(KEY, encoded, expected);
        assert_eq!(store.insert_replicated(request).is_ok(), is_stored);
        assert_eq!(store.get_statistics().content_count, base_count + u64::from(is_stored));
        if is_stored {
            store.read_content(KEY, target).unwrap();
            store.sync().unwrap();
            store.crash_and_reopen();
            store.read_content(KEY, target).unwrap();
        }
        lengths
    });
    assert_eq!(lengths.last(), Some(&target.len()));
    lengths
}

#[test]
fn a_snapshot_that_arrives_in_chunks_is_verified_from_its_file_before_the_insert() {
    let content = create_history(10, HEAD_SIZE, 1).remove(0);
    let snapshot = encode_bytes(None, &content);
    let offsets = (0..).step_by(snapshot.len().div_ceil(CHUNK_COUNT));
    for (length, offset) in check_verification(None, &content, snapshot).into_iter().zip(offsets) {
        assert!(offset < 4 * MIB || length + 2 * MIB > offset, "length={length} offset={offset}");
    }
}

#[test]
fn plain_and_token_deltas_on_a_cached_head_are_verified_while_they_arrive() {
    let (plain, compressed) =
        (create_history(11, HEAD_SIZE, 2), create_compressed_history(8 * MIB, 2));
    let [base_form, target_form] =
        [0, 1].map(|index| TokenForm::scan(Arc::new(compressed[index].clone())).unwrap());
    let mut token_delta = Vec::new();
    encode_token_delta(&base_form, &target_form, &EncodeOptions::FAST, &mut token_delta).unwrap();
    let plain_delta = encode_bytes(Some(&plain[0]), &plain[1]);
    for (versions, delta) in [(plain, plain_delta), (compressed, token_delta.into())] {
        let lengths = check_verification(Some(&versions[0]), &versions[1], delta);
        assert!(
            lengths.iter().any(|length| (1..versions[1].len()).contains(length)),
            "{lengths:?}"
        );
    }
}

#[test]
fn an_arriving_delta_checks_the_links_of_its_cached_base_once() {
    let mut versions = vec![create_history(12, HEAD_SIZE, 1).remove(0); 2];
    // So short a delta stays in memory. One that moves to a file is rebuilt again from there.
    versions[1][MIB] ^= 1;
    let (base, delta) = (&versions[0][..], encode_bytes(Some(&versions[0]), &versions[1]));
    for (is_damaged, checks_base) in [(false, false), (false, true), (true, false), (true, true)] {
        let store = create_head_store();
        store.insert_raw(None, base);
        if is_damaged {
            store.flip_stored_byte(&base[HEAD_SIZE - 1000..][..32]);
        }
        let start_bytes = store.get_statistics().disk_read_bytes;
        let (encoded, _) = receive_chunks(&store, Some(base), &delta, checks_base);
        let result = store.insert_replicated(create_encoded_request(KEY, encoded, &versions[1]));
        if is_damaged {
            assert!(matches!(result, Err(StoreError::MissingBase)), "{result:?}");
        } else {
            result.unwrap();
            let read_bytes = store.get_statistics().disk_read_bytes - start_bytes;
            assert_eq!(read_bytes / store.expect_info(base).stored_bytes, 1);
        }
    }
}

#[test]
fn a_rebuild_does_not_count_after_its_base_was_stored_again() {
    let (store, versions) = (create_head_store(), create_history(13, HEAD_SIZE, 2));
    let base = &versions[0][..];
    store.insert_raw(None, base);
    let (encoded, _) =
        receive_chunks(&store, Some(base), &encode_bytes(Some(base), &versions[1]), true);
    store.drop_key(KEY);
    store.run_maintenance();
    store.insert_raw(None, base);
    store.flip_stored_byte(&base[HEAD_SIZE - 1000..][..32]);
    let result = store.insert_replicated(create_encoded_request(KEY, encoded, &versions[1]));
    assert!(matches!(result, Err(StoreError::MissingBase)), "{result:?}");
}

#[test]
fn at_most_eight_contents_are_rebuilt_while_they_arrive() {
    let (store, content) = (create_head_store(), create_history(1, 2 * MIB, 1).remove(0));
    let encoded = encode_content(None, &content);
    let start_rebuild = || {
        let mut rebuild = IncomingRebuild::new(KEY, None);
        (rebuild.rebuild_windows(&store, encoded.blob.clone()) > 0, rebuild)
    };
    let (are_started, mut rebuilds): (Vec<_>, Vec<_>) = (0..9).map(|_| start_rebuild()).unzip();
    assert_eq!(are_started, [[true; 8].as_slice(), &[false]].concat());
    let blob = rebuilds.pop().unwrap().finish(encoded.blob.clone(), None);
    let request = create_encoded_request(KEY, Encoded { base: None, blob }, &content);
    store.insert_replicated(request).unwrap();
    store.read_content(KEY, &content).unwrap();
    rebuilds.pop();
    assert!(start_rebuild().0);
}

/// The first part is over half of this content, so its read prefetches every window of the delta.
#[test]
fn short_edit_of_a_large_head_is_verified_while_it_arrives() {
    let base = create_history(1, HEAD_SIZE, 1).remove(0);
    let target = [&base[..MIB / 2], &create_history(2, MIB, 1)[0]].concat();
    let lengths = check_verification(Some(&base), &target, encode_bytes(Some(&base), &target));
    assert!(lengths.contains(&MIB), "lengths={lengths:?}");
}
