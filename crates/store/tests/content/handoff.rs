//! Drops of storage keys, and the release of their space.

use deltastore_model::StorageKey;
use deltastore_store::{DropTicket, StoreError};

use crate::support::*;

/// Sends all contents of `KEY`, bases first, and returns the sender's pending drop.
fn hand_off(sender: &Fixture, receiver: &Fixture) -> DropTicket {
    let ticket = sender.begin_drop(KEY);
    for info in sender.list_contents(KEY).unwrap() {
        let encoded = sender.export(KEY, info.content.hash, info.base.as_slice()).unwrap();
        let mut request = create_encoded_request(KEY, encoded, b"");
        request.expected_hash = Some(info.content.hash);
        receiver.insert_replicated(request).unwrap();
    }
    ticket
}

#[test]
fn two_nodes_that_hand_each_other_the_same_contents_keep_one_copy() {
    let (owner, fallback) = (Fixture::new(), Fixture::new());
    let versions = create_history(1, 5_000, 30);
    owner.insert_history(KEY, &versions);
    let owner_ticket = hand_off(&owner, &fallback);
    let fallback_ticket = hand_off(&fallback, &owner);
    assert!(!owner.finish_drop(owner_ticket).unwrap());
    assert!(fallback.finish_drop(fallback_ticket).unwrap());
    owner.assert_readable(KEY, &versions);
    assert_eq!(fallback.find_next_key(StorageKey::default()).unwrap(), None);
}

#[test]
fn only_an_acknowledgement_under_the_same_key_cancels_a_drop() {
    let store = Fixture::with_options(0, create_cached_options());
    let hash = store.insert_raw(None, b"content").content.hash;
    let ticket = store.begin_drop(KEY);
    store.verify(KEY, hash).unwrap();
    assert!(!store.finish_drop(ticket).unwrap());

    let ticket = store.begin_drop(KEY);
    store.read_content(KEY, b"content").unwrap();
    store.run_scrub().unwrap();
    store.insert(create_raw_request(OTHER_KEY, None, b"content")).unwrap();
    assert!(store.finish_drop(ticket).unwrap());
    assert!(matches!(store.read_content(KEY, b"content"), Err(StoreError::NotFound)));
    store.read_content(OTHER_KEY, b"content").unwrap();
}

#[test]
fn a_drop_releases_segments_and_attachments_while_an_export_stays_readable() {
    let store = Fixture::new();
    let (kept, large) = (create_history(2, 3_000, 5), create_history(3, 300_000, 2));
    for seed in 0..5 {
        store.insert_history(KEY, &create_history(10 + seed, 25_000, 3));
        store.insert_history(OTHER_KEY, &kept[..=seed as usize]);
    }
    store.insert_history(KEY, &large);
    let exported = store.export(KEY, compute_hash(&large[0]), &[]).unwrap();
    store.drop_key(KEY);
    store.run_maintenance();
    assert!(store.disk.get_used_bytes() < 10_000, "{}", store.disk.get_used_bytes());
    assert_eq!(decode_content(&exported.blob, None), large[0]);
    store.assert_readable(OTHER_KEY, &kept);
    let statistics = store.get_statistics();
    assert_eq!(statistics.content_count, 5);
    assert_eq!(statistics.logical_bytes, kept.concat().len() as u64);
}

#[test]
fn a_moved_drop_record_removes_older_contents_only() {
    let mut store = Fixture::new();
    let versions = create_history(4, 1_000, 3);
    let third_key = StorageKey([3; 8]);
    // The first segment keeps too little garbage for compaction, unlike the one with the drop.
    store.insert_history(KEY, &versions);
    store.insert_history(OTHER_KEY, &create_history(5, 40_000, 1));
    store.sync().unwrap();
    store.drop_key(KEY);
    store.insert_history(third_key, &create_history(6, 40_000, 1));
    store.sync().unwrap();
    store.insert_history(KEY, &versions[2..]);
    store.insert_history(OTHER_KEY, &create_history(7, 20_000, 1));
    let segments = store.list_files(".log");
    store.drop_key(third_key);
    store.run_maintenance();
    assert_eq!(store.list_files(".log"), [segments[0].clone(), segments[2].clone()]);
    store.rebuild_index();
    assert_eq!(store.list_contents(KEY).unwrap(), [store.expect_info(&versions[2])]);
}

/// The checkpoint holds a content, and compaction removes both its record and the drop's segment.
#[test]
fn a_drop_that_no_checkpoint_covers_survives_compaction_and_a_crash() {
    let mut store = Fixture::new();
    store.insert_history(KEY, &create_history(8, 5_000, 1));
    store.write_checkpoint().unwrap();
    store.drop_key(KEY);
    store.run_maintenance();
    assert!(store.disk.get_used_bytes() < 5_000);
    store.crash_and_reopen();
    assert_eq!(store.list_contents(KEY).unwrap(), []);
}

#[test]
fn the_inventory_lists_a_range_of_the_selected_slots_without_damaged_contents() {
    let (store, keys) =
        (Fixture::new(), [KEY, StorageKey([8; 8]), OTHER_KEY, StorageKey([255; 8])]);
    let mut expected = Vec::new();
    for (seed, key) in keys.into_iter().enumerate() {
        let versions = create_history(seed as u64, 100, 200);
        store.insert_history(key, &versions);
        expected.extend(versions.iter().map(|bytes| (key, compute_hash(bytes))));
    }
    let damaged = create_history(9, 5_000, 1);
    store.insert_history(KEY, &damaged);
    store.flip_stored_byte(&damaged[0][100..132]);
    store.run_scrub().unwrap();
    let is_selected = |slot| slot == KEY.get_slot() || slot == OTHER_KEY.get_slot();
    expected.retain(|&(key, _)| is_selected(key.get_slot()));
    expected.sort();
    let list = |start, end, limit| {
        let contents = store.list_inventory(start, end, limit, &is_selected).unwrap();
        Vec::from_iter(contents.into_iter().map(|(key, content)| (key, content.hash)))
    };
    assert_eq!(list((StorageKey::default(), compute_hash(b"")), None, 1000), expected);
    assert_eq!(list(expected[150], None, 100), expected[150..250]);
    assert_eq!(list(expected[150], Some(expected[390]), 1000), expected[150..390]);
}

#[test]
fn slot_summaries_follow_inserts_damage_repairs_drops_and_a_replay() {
    let (store, other) = (Fixture::new(), Fixture::new());
    let (versions, last) = (create_history(1, 5_000, 10), create_history(9, 5_000, 1));
    let get_summary = |store: &Fixture| store.summarize_slots().unwrap()[&KEY.get_slot()];
    store.insert_history(KEY, &versions);
    other.insert_history(KEY, &Vec::from_iter(versions.iter().rev().cloned()));
    let initial = get_summary(&store);
    assert_eq!(initial.digest, get_summary(&other).digest);
    assert_eq!(initial.stored_bytes, store.get_statistics().content_bytes);

    store.insert_history(KEY, &last);
    let complete = get_summary(&store);
    assert_ne!(complete.digest, initial.digest);
    store.flip_stored_byte(&last[0][100..132]);
    store.run_scrub().unwrap();
    assert_eq!(get_summary(&store).digest, initial.digest);
    store.insert_history(KEY, &last);
    assert_eq!(get_summary(&store), complete);
    store.sync().unwrap();
    store.recover().unwrap();
    assert_eq!(get_summary(&store), complete);

    assert!(store.finish_drop(store.begin_drop(KEY)).unwrap());
    assert!(store.summarize_slots().unwrap().is_empty());
}
