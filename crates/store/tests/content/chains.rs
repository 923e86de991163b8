//! Stored forms, reads and exports on a healthy disk.

use std::collections::BTreeMap;

use deltastore_delta::{EncodeOptions, Signature, encode_from_signature};
use deltastore_model::StorageKey;
use deltastore_store::{ContentInfo, ContentOptions, Encoded, StoreError};
use fastrand::Rng;

use crate::support::*;

/// Returns the index of each content's base, with `-` for a snapshot.
fn format_bases(infos: &[ContentInfo]) -> String {
    let find_base = |info: &ContentInfo| {
        let index = infos.iter().position(|other| Some(other.content.hash) == info.base);
        index.map_or("-".into(), |index| index.to_string())
    };
    infos.iter().map(find_base).collect::<Vec<_>>().join(" ")
}

fn store_history(versions: &[Vec<u8>]) -> Fixture {
    let store = Fixture::new();
    store.insert_history(KEY, versions);
    store.assert_readable(KEY, versions);
    store
}

#[test]
fn contents_of_boundary_sizes_survive_a_crash() {
    let mut rng = Rng::with_seed(1);
    for options in [create_options(), create_cached_options()] {
        let mut store = Fixture::with_options(0, options);
        let sizes = [0, 1, 2, 64 << 10, MIB - 1, MIB, MIB + 1, 2 * MIB, 0];
        let bytes = create_random_bytes(&mut rng, 2 * MIB);
        let versions = sizes.map(|size| bytes[..size].to_vec());
        store.insert_history(KEY, &versions);
        store.assert_readable(KEY, &versions);
        store.sync().unwrap();
        store.crash_and_reopen();
        store.assert_readable(KEY, &versions);
        assert_eq!(store.get_statistics().content_count, 8);
    }
}

#[test]
fn ranges_match_the_content_and_are_clamped() {
    let mut rng = Rng::with_seed(2);
    for (options, size) in [create_options(), create_cached_options()]
        .into_iter()
        .flat_map(|options| [(options.clone(), 5_000), (options, 3 * MIB)])
    {
        let store = Fixture::with_options(0, options);
        let mut versions = create_history(2, size, 4);
        versions[3].resize(size, 0);
        store.insert_history(KEY, &versions);
        let hash = compute_hash(&versions[3]);
        let mut offsets = vec![0, 1, MIB - 1, MIB, size - 1, size, size + 1, usize::MAX];
        offsets.extend((0..8).map(|_| rng.usize(..size)));
        for offset in offsets {
            for length in [0, 1, 4_000, MIB, MIB + 2, usize::MAX] {
                let (bytes, depth) = store.read_range(KEY, hash, offset as u64, length).unwrap();
                let rest = &versions[3][offset.min(size)..];
                assert!(bytes == rest[..length.min(rest.len())], "offset={offset} length={length}");
                assert_eq!(depth, 3);
            }
        }
    }
}

#[test]
fn a_content_is_found_only_under_its_key_and_its_whole_hash() {
    let store = Fixture::with_options(0, create_cached_options());
    let mut hash = store.insert_raw(None, b"content").content.hash;
    assert!(matches!(store.read_range(OTHER_KEY, hash, 0, 9), Err(StoreError::NotFound)));
    hash.0[31] ^= 1;
    assert!(matches!(store.read_range(KEY, hash, 0, 9), Err(StoreError::NotFound)));
    assert!(matches!(store.verify(KEY, hash), Err(StoreError::NotFound)));
    assert!(matches!(store.export(KEY, hash, &[]), Err(StoreError::NotFound)));
    assert_eq!(store.get_info(KEY, hash).unwrap(), None);
}

#[test]
fn the_parent_is_the_base_until_the_chain_is_full() {
    let infos = store_history(&create_history(3, 20_000, 19)).list_contents(KEY).unwrap();
    assert_eq!(format_bases(&infos), "- 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 0 17");
}

#[test]
fn a_long_history_takes_less_than_half_of_periodic_snapshots_and_rewrites_nothing() {
    let statistics = store_history(&create_history(4, 20_000, 400)).get_statistics();
    let snapshot_bytes = 400u64.div_ceil(17) * 20_000;
    assert!(statistics.content_bytes * 2 < snapshot_bytes, "{statistics:?}");
    assert_eq!(statistics.rewritten_bytes, 0);
}

#[test]
fn composed_deltas_rebuild_within_the_depth_limit() {
    let store =
        Fixture::with_options(0, ContentOptions { reencode_size_max: 0, ..create_options() });
    let versions = create_history(5, MIB + 5_000, 40);
    store.insert_history(KEY, &versions);
    store.assert_readable(KEY, &versions);
    let infos = store.list_contents(KEY).unwrap();
    assert!(infos[1..].iter().all(|info| info.base.is_some()));
    assert!(infos.windows(2).any(|pair| pair[1].base != Some(pair[0].content.hash)));
}

#[test]
fn the_stored_bytes_of_a_chain_are_bounded_by_the_size_of_its_content() {
    let mut rng = Rng::with_seed(6);
    let mut versions = vec![create_random_bytes(&mut rng, 100_000)];
    for _ in 0..30 {
        let kept = &versions[versions.len() - 1][..40_000];
        versions.push([kept, &create_random_bytes(&mut rng, 60_000)].concat());
    }
    versions.push(versions[30][..3_000].to_vec());
    let (store, mut chain_bytes) = (store_history(&versions), BTreeMap::new());
    for info in store.list_contents(KEY).unwrap() {
        let bytes = info.stored_bytes + info.base.map_or(0, |base| chain_bytes[&base]);
        assert!(bytes <= 8 * info.content.size + (16 << 10), "{info:?}: chain_bytes={bytes}");
        chain_bytes.insert(info.content.hash, bytes);
    }
    let edit_bytes = store.get_statistics().content_bytes - 103_000;
    assert!(edit_bytes < 30 * 60_000 * 8 / 7, "edit_bytes={edit_bytes}");
}

#[test]
fn the_transfer_is_the_delta_against_the_parent_whatever_is_stored() {
    let (origin, replica) = (Fixture::new(), Fixture::new());
    let versions = create_history(7, 20_000, 60);
    let mut parent = None;
    for bytes in &versions {
        let transfer = origin.insert_raw(parent, bytes).transfer;
        assert_eq!(transfer.base, parent.map(compute_hash));
        assert!(parent.is_none() || transfer.blob.get_length() < 200);
        replica.insert_replicated(create_encoded_request(KEY, transfer, bytes)).unwrap();
        parent = Some(bytes);
    }
    assert_eq!(replica.list_contents(KEY).unwrap(), origin.list_contents(KEY).unwrap());

    let stored_bytes = origin.get_statistics().content_bytes;
    let reverted = origin.insert_raw(parent, &versions[57]).transfer;
    assert_eq!(decode_content(&reverted.blob, parent), versions[57]);
    assert_eq!(origin.get_statistics().content_bytes, stored_bytes);
}

#[test]
fn an_unrelated_or_absent_parent_gives_a_snapshot() {
    let store = Fixture::new();
    let [first, second, third] = [1, 2, 3].map(|seed| create_history(seed, 9_000, 1).remove(0));
    store.insert_raw(None, &first);
    for (parent, bytes) in [(&first[..], &second), (&b"absent"[..], &third)] {
        assert_eq!(store.insert_raw(Some(parent), bytes).transfer.base, None);
        assert_eq!(store.expect_info(bytes).depth, 0);
    }
}

#[test]
fn export_uses_a_base_that_the_receiver_holds() {
    for reencode_size_max in [0, u64::MAX] {
        let store =
            Fixture::with_options(0, ContentOptions { reencode_size_max, ..create_options() });
        let versions = create_history(8, 100_000, 6);
        store.insert_history(KEY, &versions);
        let (hash, unknown) = (compute_hash(&versions[3]), compute_hash(b"unknown"));
        for base in &versions {
            let encoded = store.export(KEY, hash, &[unknown, compute_hash(base)]).unwrap();
            assert_eq!(encoded.base, Some(compute_hash(base)));
            assert!(encoded.blob.get_length() < 5_000);
            assert_eq!(decode_content(&encoded.blob, Some(base)), versions[3]);
        }
        for bytes in [&versions[0], &versions[3]] {
            let encoded = store.export(KEY, compute_hash(bytes), &[unknown]).unwrap();
            assert_eq!(encoded.base, None);
            assert_eq!(&decode_content(&encoded.blob, None), bytes);
        }
    }
}

#[test]
fn signatures_serve_uploads_and_downloads() {
    let store = Fixture::new();
    let versions = create_history(9, 200_000, 2);
    let base = store.insert_raw(None, &versions[0]).content.hash;
    let signature = store.get_signature(KEY, base).unwrap().read_bytes(0, usize::MAX).unwrap();
    let (parsed, mut delta) = (Signature::parse(&signature).unwrap(), Vec::new());
    encode_from_signature(&parsed, &versions[1], &EncodeOptions::default(), &mut delta).unwrap();
    let uploaded_bytes = delta.len() as u64;
    let encoded = Encoded { base: Some(base), blob: delta.into() };
    let inserted = store.insert(create_encoded_request(KEY, encoded, &versions[1])).unwrap();
    assert!(inserted.transfer.blob.get_length() < uploaded_bytes, "the block delta is refined");

    let download = store.export_for_signature(KEY, inserted.content.hash, &signature).unwrap();
    assert_eq!(decode_content(&download, Some(&versions[0])), versions[1]);
    let result = store.export_for_signature(KEY, base, b"not a signature");
    assert!(matches!(result, Err(StoreError::InvalidInput(_))));
    assert_eq!(store.list_damaged(9), []);
}

#[test]
fn listings_follow_insertion_order_and_key_order() {
    let mut store = Fixture::new();
    let versions = create_history(10, 2_000, 30);
    store.insert_history(KEY, &versions);
    store.insert_history(OTHER_KEY, &versions[..1]);
    store.rebuild_index();
    let hashes: Vec<_> = versions.iter().map(|bytes| compute_hash(bytes)).collect();
    let infos = store.list_contents(KEY).unwrap();
    assert_eq!(infos.iter().map(|info| info.content.hash).collect::<Vec<_>>(), hashes);
    assert_eq!(infos[29], store.expect_info(&versions[29]));
    assert_eq!(store.list_recent_hashes(KEY, 2).unwrap(), [hashes[29], hashes[28]]);
    for (start, expected) in [(0, Some(KEY)), (7, Some(KEY)), (8, Some(OTHER_KEY)), (255, None)] {
        assert_eq!(store.find_next_key(StorageKey([start; 8])).unwrap(), expected);
    }
}

#[test]
fn recompression_shrinks_contents_once_and_deepens_no_chain() {
    let mut rng = Rng::with_seed(11);
    let mut store = Fixture::new();
    let mut versions = vec![create_text(&mut rng, 60_000)];
    for index in 0..24 {
        let start = rng.usize(..50_000);
        let (head, tail) = versions[index].split_at(start);
        versions.push([head, &create_text(&mut rng, 4_000), &tail[4_000..]].concat());
    }
    store.insert_history(KEY, &versions);
    let (before, bytes_before) = (store.list_contents(KEY).unwrap(), store.disk.get_used_bytes());
    while store.recompress(50_000).unwrap() {}
    store.run_maintenance();
    assert!(store.disk.get_used_bytes() < bytes_before);
    store.rebuild_index();
    store.assert_readable(KEY, &versions);
    for (old, new) in before.iter().zip(store.list_contents(KEY).unwrap()) {
        assert_eq!(new.content, old.content);
        assert!(new.depth <= old.depth && new.stored_bytes <= old.stored_bytes);
    }
    while store.recompress(50_000).unwrap() {}
    assert_eq!(store.get_statistics().rewritten_bytes, 0);
}

#[test]
fn recompression_skips_small_contents_up_to_a_twelfth_of_the_large_ones() {
    let (mut rng, store) = (Rng::with_seed(12), Fixture::new());
    let large = create_random_bytes(&mut rng, 5 * MIB);
    let texts = Vec::from_iter((0..40).map(|_| create_text(&mut rng, 60_000)));
    for content in [&large].into_iter().chain(&texts) {
        store.insert_raw(None, content);
    }
    let list_lengths =
        || Vec::from_iter(texts.iter().map(|text| store.expect_info(text).stored_bytes));
    let initial_lengths = list_lengths();
    while store.recompress(50_000).unwrap() {}
    let pairs = initial_lengths.iter().zip(list_lengths());
    let skipped_bytes: u64 = pairs.filter(|(old, new)| *old == new).map(|(old, _)| old).sum();
    let bytes_max = store.expect_info(&large).stored_bytes / 12;
    assert!(initial_lengths.iter().sum::<u64>() > bytes_max);
    assert!(
        (bytes_max * 9 / 10..=bytes_max).contains(&skipped_bytes),
        "skipped_bytes={skipped_bytes}"
    );
}
