//! When edits of compressed contents become token deltas, and how stores exchange those.

use std::sync::Arc;

use deltastore_delta::{EncodeOptions, Encoding, TokenForm, encode_token_delta};
use deltastore_model::Content;
use deltastore_store::cache::{CacheItem, ContentCache};
use deltastore_store::{
    ContentInput, ContentOptions, ContentStore, DeltaKinds, Encoded, StoreError,
};
use fastrand::Rng;

use crate::support::*;

fn compress_bytes(plain: &[u8]) -> Vec<u8> {
    miniz_oxide::deflate::compress_to_vec_zlib(plain, 6)
}

fn create_noise(rng: &mut Rng, length: usize) -> Vec<u8> {
    Vec::from_iter((0..length).map(|_| rng.u8(..) & rng.u8(..)))
}

/// Each version has a few more bytes near the start of its stream.
pub fn create_compressed_history(plain_length: usize, version_count: usize) -> Vec<Vec<u8>> {
    let mut rng = Rng::with_seed(1);
    let mut plain = create_noise(&mut rng, plain_length);
    Vec::from_iter((0..version_count).map(|_| {
        for _ in 0..8 {
            plain.insert(rng.usize(..plain_length / 2), rng.u8(..));
        }
        compress_bytes(&plain)
    }))
}

fn is_token_delta(encoded: &Encoded) -> bool {
    Encoding::open(Arc::new(encoded.blob.clone())).unwrap().is_token_delta()
}

fn is_stored_as_tokens(store: &Fixture, bytes: &[u8]) -> bool {
    let base = store.expect_info(bytes).base;
    is_token_delta(&store.export(KEY, compute_hash(bytes), base.as_slice()).unwrap())
}

/// Returns stores with and without token deltas.
fn store_both_ways(versions: &[Vec<u8>]) -> [Fixture; 2] {
    [true, false].map(|makes_token_deltas| {
        let store =
            Fixture::with_options(0, ContentOptions { makes_token_deltas, ..create_options() });
        store.insert_history(KEY, versions);
        store.assert_readable(KEY, versions);
        store
    })
}

fn get_stored_bytes(store: &Fixture) -> u64 {
    store.get_statistics().content_bytes
}

#[test]
fn a_long_history_is_token_deltas_on_a_first_version_that_stays_as_it_is() {
    let versions = create_compressed_history(200_000, 40);
    let [mut store, plain_store] = store_both_ways(&versions);
    assert_eq!(store.expect_info(&versions[0]), plain_store.expect_info(&versions[0]));
    assert_eq!(store.get_statistics().rewritten_bytes, 0);
    assert!(get_stored_bytes(&store) * 8 < get_stored_bytes(&plain_store));
    while store.recompress(u64::MAX).unwrap() {}
    store.rebuild_index();
    store.assert_readable(KEY, &versions);
    assert!(versions[1..].iter().all(|bytes| is_stored_as_tokens(&store, bytes)));
}

#[test]
fn a_history_that_gains_nothing_is_stored_as_without_tokens() {
    let mut rng = Rng::with_seed(2);
    let rewrites = Vec::from_iter((0..4).map(|_| compress_bytes(&create_noise(&mut rng, 50_000))));
    let appends = Vec::from_iter((1..=4).map(|count| rewrites[..count].concat()));
    for versions in [rewrites, appends, create_history(3, 50_000, 4)] {
        let [store, plain_store] = store_both_ways(&versions);
        assert_eq!(store.list_contents(KEY).unwrap(), plain_store.list_contents(KEY).unwrap());
    }
}

#[test]
fn a_history_that_leaves_and_enters_compression_is_no_larger_than_without_tokens() {
    let (compressed, random) =
        (create_compressed_history(60_000, 12), create_history(4, 60_000, 6));
    let groups = compressed.chunks(4).zip(random.chunks(2));
    let versions = Vec::from_iter(groups.flat_map(|(left, right)| [left, right].concat()));
    let [store, plain_store] = store_both_ways(&versions);
    assert!(get_stored_bytes(&store) < get_stored_bytes(&plain_store));
    assert!(!random.iter().any(|bytes| is_stored_as_tokens(&store, bytes)));
}

#[test]
fn plain_deltas_of_a_large_content_become_token_deltas_that_serve_ranges() {
    let store =
        Fixture::with_options(0, ContentOptions { reencode_size_max: 0, ..create_options() });
    let versions = create_compressed_history(2 * MIB, 19);
    store.insert_raw(None, &versions[0]);
    assert!(store.expects_token_delta(KEY, compute_hash(&versions[0])).unwrap());
    for (base, target) in versions.iter().zip(&versions[1..]) {
        let request = create_encoded_request(KEY, encode_content(Some(base), target), target);
        let transfer = store.insert(request).unwrap().transfer;
        assert!(is_token_delta(&transfer) && transfer.blob.get_length() < 40_000);
        let (range, depth) =
            store.read_range(KEY, compute_hash(target), 1_000_000, 90_000).unwrap();
        assert!(range == target[1_000_000..1_090_000] && depth <= 16);
        assert!(is_stored_as_tokens(&store, target));
    }
}

#[test]
fn only_the_conversion_of_a_part_and_the_rebuild_of_a_whole_content_are_long() {
    let versions = create_compressed_history(2 * MIB, 2);
    let size = versions[1].len() as u64;
    let list_rebuilds = |options| {
        let mut store = Fixture::with_options(0, options);
        store.insert_history(KEY, &versions);
        store.rebuild_index();
        let find = |bytes: &[u8]| {
            let content = Content { hash: compute_hash(bytes), size: bytes.len() as u64 };
            store.find_long_rebuild(KEY, content, 1).unwrap()
        };
        let rebuilds = [find(&versions[0]).map(|(item, _)| (item, size)), find(&versions[1])];
        store.read_range(KEY, compute_hash(&versions[1]), MIB as u64, MIB).unwrap();
        assert!(find(&versions[1]).is_none());
        rebuilds
    };
    let cache_options = |capacity_bytes| ContentOptions {
        cache: ContentCache::new(capacity_bytes),
        ..create_options()
    };
    assert!(list_rebuilds(cache_options(4 * MIB)) == [None, Some((CacheItem::Part(1), size))]);
    assert!(list_rebuilds(cache_options(64 * MIB)) == [Some((CacheItem::Whole, size)); 2]);
}

#[test]
fn a_receiver_applies_a_token_delta_whatever_form_its_base_has() {
    let versions = create_compressed_history(100_000, 4);
    let hashes = Vec::from_iter(versions.iter().map(|bytes| compute_hash(bytes)));
    let [sender, _] = store_both_ways(&versions);
    let delta = sender.export(KEY, hashes[3], &[hashes[2]]).unwrap();
    for receiver in [&versions[..3], &versions[2..3]].into_iter().flat_map(store_both_ways) {
        receiver
            .insert_replicated(create_encoded_request(KEY, delta.clone(), &versions[3]))
            .unwrap();
        assert_eq!(receiver.expect_info(&versions[3]).stored_bytes, delta.blob.get_length());
        receiver.assert_readable(KEY, &versions[2..]);
    }
}

#[test]
fn an_export_has_a_kind_that_its_receiver_applies() {
    let versions = create_compressed_history(100_000, 3);
    for reencode_size_max in [0, u64::MAX] {
        let store = Fixture::with_options(
            0,
            ContentOptions { reencode_size_max, ..create_cached_options() },
        );
        store.insert_history(KEY, &versions);
        for [base, target] in
            [[1, 2], [0, 2], [2, 1]].map(|pair| pair.map(|index| &versions[index]))
        {
            for kinds in [DeltaKinds::PlainOrToken, DeltaKinds::PlainOnly] {
                let delta = store
                    .export_as(KEY, compute_hash(target), &[compute_hash(base)], kinds)
                    .unwrap();
                assert_eq!(is_token_delta(&delta), kinds == DeltaKinds::PlainOrToken);
                assert!(decode_content(&delta.blob, Some(base)) == *target);
            }
        }
    }
}

#[test]
fn a_token_delta_that_restores_other_bytes_is_not_stored() {
    let versions = create_compressed_history(2 * MIB, 3);
    let [sender, receiver] = [2, 1].map(|count| {
        let store =
            Fixture::with_options(0, ContentOptions { reencode_size_max: 0, ..create_options() });
        store.insert_history(KEY, &versions[..count]);
        store
    });
    let delta =
        sender.export(KEY, compute_hash(&versions[1]), &[compute_hash(&versions[0])]).unwrap();
    assert!(is_token_delta(&delta));
    let result = receiver.insert_replicated(create_encoded_request(KEY, delta, &versions[2]));
    assert!(matches!(result, Err(StoreError::HashMismatch { .. })));
    assert_eq!(receiver.get_statistics().content_count, 1);
}

#[test]
fn a_client_s_token_delta_is_kept_unless_it_is_long() {
    let mut versions = create_compressed_history(100_000, 2);
    versions.push(compress_bytes(&create_noise(&mut Rng::with_seed(5), 100_000)));
    let (store, options) = (Fixture::new(), EncodeOptions { compression_level: -5 });
    store.insert_raw(None, &versions[0]);
    for (index, is_kept) in [(1, true), (2, false)] {
        let [base, target] = [index - 1, index]
            .map(|index| TokenForm::scan(Arc::new(versions[index].clone())).unwrap());
        let mut delta = Vec::new();
        let length =
            encode_token_delta(&base, &target, &options, &mut delta).unwrap().encoded_bytes;
        let delta = Encoded { base: Some(compute_hash(&versions[index - 1])), blob: delta.into() };
        store.insert(create_encoded_request(KEY, delta, &versions[index])).unwrap();
        assert_eq!(store.expect_info(&versions[index]).stored_bytes == length, is_kept);
        assert_eq!(is_stored_as_tokens(&store, &versions[index]), is_kept);
    }
    store.assert_readable(KEY, &versions);
}

#[test]
fn the_repair_of_a_first_version_repairs_the_token_deltas_on_it() {
    let versions = create_compressed_history(100_000, 4);
    let [store, _] = store_both_ways(&versions);
    store.sync().unwrap();
    store.flip_stored_byte(&versions[0][70_000..70_064]);
    assert!(matches!(store.read_content(KEY, &versions[3]), Err(StoreError::Corrupt(_))));
    assert_eq!(store.list_damaged(1)[0].1.hash, compute_hash(&versions[0]));
    store.insert_raw(None, &versions[0]);
    store.assert_readable(KEY, &versions);
}

#[test]
fn reordered_entries_on_a_token_delta_are_stored_as_a_short_delta() {
    let mut rng = Rng::with_seed(6);
    let mut entries =
        Vec::from_iter((0..2000).map(|_| compress_bytes(&create_noise(&mut rng, 2000))));
    let large_entries = create_compressed_history(MIB, 2);
    let mut versions =
        Vec::from_iter(large_entries.iter().map(|entry| [&entry[..], &entries.concat()].concat()));
    rng.shuffle(&mut entries);
    versions.push([entries.concat(), large_entries[1].clone()].concat());
    let store =
        Fixture::with_options(0, ContentOptions { reencode_size_max: 0, ..create_options() });
    store.insert_history(KEY, &versions[..2]);
    let delta = encode_content(Some(&versions[1]), &versions[2]);
    store.insert(create_encoded_request(KEY, delta, &versions[2])).unwrap();
    assert!(is_stored_as_tokens(&store, &versions[1]));
    assert!(store.expect_info(&versions[2]).stored_bytes < versions[2].len() as u64 / 20);
    store.assert_readable(KEY, &versions);
}

#[test]
fn a_delta_that_is_too_fragmented_to_read_is_stored_as_a_snapshot_whoever_sent_it() {
    let mut rng = Rng::with_seed(7);
    let create_record = |_| create_random_bytes(&mut rng, 64).repeat(16);
    let records = Vec::from_iter((0..96 << 10).map(create_record));
    let (base, mut target) = (records.concat(), Vec::new());
    (0..24 << 10).for_each(|_| target.extend(&records[rng.usize(..records.len())]));
    let delta = encode_content(Some(&base), &target);
    let encoded = create_encoded_request(KEY, delta.clone(), &target);
    for (insert, request) in [
        (ContentStore::insert as fn(&_, _) -> _, encoded.clone()),
        (ContentStore::insert_replicated, encoded),
        (ContentStore::insert, create_raw_request(KEY, Some(&base), &target)),
    ] {
        let store =
            Fixture::with_options(0, ContentOptions { reencode_size_max: 0, ..create_options() });
        store.insert_raw(None, &base);
        let transfer = insert(&store, request).unwrap().transfer;
        assert!(decode_content(&transfer.blob, transfer.base.map(|_| &base[..])) == target);
        assert_eq!(store.expect_info(&target).base, None);
        store.assert_readable(KEY, std::slice::from_ref(&target));
    }
}

#[test]
fn edits_that_were_verified_with_cached_tokens_are_readable_without_them() {
    let versions = create_compressed_history(MIB, 5);
    let mut store = Fixture::with_options(0, create_cached_options());
    store.insert_history(KEY, &versions);
    assert!(versions[1..].iter().all(|bytes| is_stored_as_tokens(&store, bytes)));
    for bytes in &versions {
        store.verify(KEY, compute_hash(bytes)).unwrap();
    }
    store.sync().unwrap();
    store.crash_and_reopen();
    store.assert_readable(KEY, &versions);
}

#[test]
fn a_token_delta_for_a_base_of_another_size_is_refused_before_its_job() {
    let (store, versions) = (Fixture::new(), create_compressed_history(200_000, 2));
    store.insert_raw(None, &versions[0]);
    let delta = store.insert_raw(Some(&versions[0]), &versions[1]).transfer;
    assert!(is_token_delta(&delta));
    let (input, base_size) = (ContentInput::Encoded(delta), versions[0].len() as u64);
    assert_eq!(input.get_checked_size(Some(base_size)).unwrap(), versions[1].len() as u64);
    assert!(matches!(input.get_checked_size(Some(1)), Err(StoreError::InvalidInput(_))));
}
