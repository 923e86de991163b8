//! The reserve, and the release of space on a disk that has none.

use std::io::{ErrorKind, Write};

use deltastore_model::StorageKey;
use deltastore_runtime::MemoryDisk;
use deltastore_store::{ContentOptions, ContentStore, StoreError};

use crate::support::*;

const RESERVED_BYTES: u64 = 256 << 10;
const KEY_COUNT: u8 = 40;

fn create_content(index: u8, size: usize) -> Vec<u8> {
    create_history(index.into(), size, 1).remove(0)
}

/// Returns a store with `KEY_COUNT` contents in one segment, and `free_bytes` of space.
fn create_full_store(seed: u64, size: usize, free_bytes: u64) -> Fixture {
    let options = ContentOptions {
        segment_bytes: 16 << 20,
        reserved_free_bytes: RESERVED_BYTES,
        stores_damage_marks: true,
        ..create_unpadded_options()
    };
    let store = Fixture::with_options(seed, options);
    for index in 0..KEY_COUNT {
        store.insert_history(StorageKey([index; 8]), &[create_content(index, size)]);
    }
    store.sync().unwrap();
    store.write_checkpoint().unwrap();
    store.disk.set_capacity(Some(store.disk.get_used_bytes() + free_bytes));
    store
}

fn get_free_bytes(store: &Fixture) -> u64 {
    store.disk.mount().get_free_bytes().unwrap()
}

#[test]
fn inline_contents_leave_space_for_drops_and_metadata() {
    let store = create_full_store(0, 20_000, RESERVED_BYTES);
    for size in [20_000, 1000, 10] {
        let insert =
            |index| store.insert(create_raw_request(KEY, None, &create_content(index, size)));
        assert!(matches!((100..255).map(insert).find_map(Result::err), Some(StoreError::Full)));
    }
    assert!(get_free_bytes(&store) > RESERVED_BYTES / 3);
}

#[test]
fn drops_release_space_on_a_disk_without_any_and_a_crash_harms_no_other_key() {
    for (seed, size) in (0..200).zip([20_000, 100_000].into_iter().cycle()) {
        let mut store = create_full_store(seed, size, 0);
        let drop_even_keys = |store: &Fixture| {
            for index in (0..KEY_COUNT).step_by(2) {
                assert!(store.finish_drop(store.begin_drop(StorageKey([index; 8])))?);
            }
            while store.maintain()? {}
            store.sync()
        };
        store.disk.schedule_crash(seed);
        let has_crashed = drop_even_keys(&store).is_err();
        store.crash_and_reopen();
        for index in 0..KEY_COUNT {
            let (key, content) = (StorageKey([index; 8]), create_content(index, size));
            if index % 2 == 1 || store.get_info(key, compute_hash(&content)).unwrap().is_some() {
                store.assert_readable(key, &[content]);
            }
        }
        store.run_maintenance();
        drop_even_keys(&store).unwrap();
        let free_bytes = get_free_bytes(&store);
        // Records that the crash has left damaged wait for a compaction.
        assert!(
            free_bytes > if has_crashed { 0 } else { size as u64 * 12 },
            "seed={seed} free_bytes={free_bytes}"
        );
        store.rebuild_index();
        assert_eq!(store.get_statistics().content_count, u64::from(KEY_COUNT / 2));
        store.run_scrub().unwrap();
        assert_eq!(store.list_damaged(9), []);
    }
}

#[test]
fn temporary_file_that_exceeds_the_index_disk_moves_to_the_content_disk() {
    let (disk, index_disk) = (MemoryDisk::new(0), MemoryDisk::new(1));
    let options = ContentOptions { reserved_free_bytes: RESERVED_BYTES, ..create_options() };
    let store =
        ContentStore::open_with_index(disk.mount(), index_disk.mount(), "index", options).unwrap();
    let content = create_content(0, 8 * MIB);
    let write_blob = || {
        index_disk.set_capacity(None);
        let mut writer = store.create_blob_writer(0);
        let (head, tail) = content.split_at(5_000_001);
        writer.write_all(head)?;
        let prefix = writer.get_prefix();
        // `MemoryDisk` does not count temporary files as used space.
        index_disk.set_capacity(Some(0));
        tail.chunks(100_000).try_for_each(|chunk| writer.write_all(chunk))?;
        assert!(prefix.read_bytes(0, usize::MAX).unwrap() == head);
        writer.finish()
    };
    assert!(write_blob().unwrap().read_bytes(0, usize::MAX).unwrap() == content);
    disk.set_capacity(Some(4 << 20));
    assert_eq!(write_blob().unwrap_err().kind(), ErrorKind::StorageFull);
}

#[test]
fn holes_are_no_damage_to_a_replay() {
    let mut store = create_full_store(0, 20_000, RESERVED_BYTES / 2);
    (0..10).for_each(|index| store.drop_key(StorageKey([index; 8])));
    store.run_maintenance();
    assert!(get_free_bytes(&store) > RESERVED_BYTES / 2 + 120_000);
    store.rebuild_index();
    assert_eq!((store.get_loss_count(), store.get_statistics().content_count), (0, 30));
}

#[test]
fn a_purge_compacts_a_segment_that_exceeds_the_free_space() {
    let (store, secret) =
        (create_full_store(0, 20_000, RESERVED_BYTES / 2), create_content(0, 20_000));
    store.purge_contents(StorageKey([0; 8]), &[compute_hash(&secret)]).unwrap();
    let is_erased = |_| {
        let _ = store.maintain();
        matches!(store.erase_purged_bytes(), Ok(false))
    };
    assert!((0..1000).any(is_erased));
    let has_secret = |bytes: &Vec<u8>| bytes.windows(16).any(|window| *window == secret[..16]);
    assert!(!store.disk.take_snapshot().values().any(has_secret));
    for index in 1..KEY_COUNT {
        store.assert_readable(StorageKey([index; 8]), &[create_content(index, 20_000)]);
    }
}

/// A record that covers no whole block cannot become a hole.
#[test]
#[should_panic(expected = "Full")]
fn small_contents_are_dropped_from_a_disk_without_space() {
    let store = create_full_store(0, 2000, 0);
    (0..KEY_COUNT).for_each(|index| store.drop_key(StorageKey([index; 8])));
}

#[test]
fn purge_of_a_shared_base_leaves_the_reserve_of_the_catalog() {
    let store = create_full_store(0, 1_000, 0);
    let base = create_content(100, 8 * 20_000);
    store.disk.set_capacity(None);
    store.insert_raw(None, &base);
    // They have no bytes in common, so each becomes a snapshot.
    let copies = Vec::from_iter(base.chunks(20_000).map(<[u8]>::to_vec));
    copies.iter().for_each(|copy| drop(store.insert_raw(Some(&base), copy)));
    store.disk.set_capacity(Some(store.disk.get_used_bytes() + RESERVED_BYTES / 8 * 5));
    let purge = || store.purge_contents(KEY, &[compute_hash(&base)]);
    for _ in 0..3 {
        assert!(matches!(purge(), Err(StoreError::Full)));
        assert!(get_free_bytes(&store) > RESERVED_BYTES / 4);
    }
    store.disk.set_capacity(None);
    purge().unwrap();
    store.assert_readable(KEY, &copies);
}
