//! Work whose cost must not follow the size of the store: start-up, index repair and scrubbing.

use deltastore_model::StorageKey;
use deltastore_store::ContentOptions;
use fastrand::Rng;

use crate::support::*;

#[test]
fn a_scrub_reads_stored_bytes_once_and_rebuilds_an_old_content_once_in_32_cycles() {
    let (store, versions) = (Fixture::new(), create_history(1, 200_000, 16));
    store.insert_history(KEY, &versions[..15]);
    store.sync().unwrap();
    let run_cycle = || {
        let before = store.get_statistics();
        store.run_scrub().unwrap();
        let after = store.get_statistics();
        (after.disk_read_bytes - before.disk_read_bytes, after.rebuilt_bytes - before.rebuilt_bytes)
    };
    let statistics = store.get_statistics();
    assert_eq!(run_cycle().1, statistics.logical_bytes);
    let mut cycles = [(); 32].map(|()| run_cycle());
    cycles.sort();
    assert_eq!((cycles[30].1, cycles[31].1), (0, statistics.logical_bytes));
    assert!(
        cycles[0].0 >= statistics.content_bytes
            && cycles[30].0 < statistics.content_bytes * 21 / 20
    );
    store.insert_raw(Some(&versions[14]), &versions[15]);
    assert_eq!(run_cycle().1, versions[15].len() as u64);
}

#[test]
fn a_cycle_without_rebuilds_finds_a_damaged_attachment_and_a_lost_base() {
    let mut store = Fixture::new();
    let (attached, versions) = (create_history(2, 200_000, 1), create_history(3, 2_000, 2));
    store.insert_history(KEY, &attached);
    store.insert_history(KEY, &versions);
    store.insert_history(OTHER_KEY, &create_history(4, 40_000, 1));
    store.sync().unwrap();
    store.run_scrub().unwrap();
    let list_damaged_sizes = |store: &Fixture| {
        store.run_scrub().unwrap();
        Vec::from_iter(store.list_damaged(9).iter().map(|(_, content)| content.size as usize))
    };
    store.flip_stored_byte(&attached[0][150_000..150_016]);
    assert_eq!(list_damaged_sizes(&store), [attached[0].len()]);
    store.insert_history(KEY, &attached);

    // Compaction discards the damaged record, and a restart forgets the damage.
    store.flip_stored_byte(&versions[0][..16]);
    store.drop_key(OTHER_KEY);
    store.run_maintenance();
    for _ in 0..2 {
        store.run_scrub().unwrap();
        assert_eq!(list_damaged_sizes(&store), [versions[0].len(), versions[1].len()]);
        store.write_checkpoint().unwrap();
        store.crash_and_reopen();
    }
}

#[test]
fn a_damaged_index_block_of_a_long_log_is_repaired_without_a_replay() {
    let (mut store, mut rng) =
        (Fixture::with_options(0, ContentOptions::default()), Rng::with_seed(5));
    let get_key = |index: u64| StorageKey(index.wrapping_mul(u64::MAX / 7_919).to_be_bytes());
    let contents = Vec::from_iter((0..6_000).map(|_| create_random_bytes(&mut rng, 3_000)));
    for (bytes, index) in contents.iter().zip(0..) {
        store.insert(create_raw_request(get_key(index), None, bytes)).unwrap();
    }
    store.write_checkpoint().unwrap();
    let name = store.list_files(".run").remove(0);
    let length = store.disk.mount().open_file(&name).unwrap().get_length().unwrap();
    for offset in (0..length).step_by(length as usize / 12) {
        store.disk.flip_byte(&name, offset);
        let page_start = (offset + 2 * 4_096) / 4_096 * 4_096;
        store.disk.set_unreadable_range(&name, page_start..page_start + 4_096);
        let initial_count = store.disk.get_read_count();
        store.crash_and_reopen();
        assert_eq!(
            store.list_files(".run"),
            std::slice::from_ref(&name),
            "the index was discarded"
        );
        assert!(store.disk.get_read_count() - initial_count < 70);
        store.run_scrub().unwrap();
        store.disk.clear_unreadable_ranges();
    }
    for (bytes, index) in contents.iter().zip(0..) {
        store.read_content(get_key(index), bytes).unwrap();
    }
}

/// Returns a store whose contents are all attachments, none of which is in a subdirectory yet.
fn create_store_of_attachments(seed: u64, content_count: u64) -> (Fixture, Vec<Vec<u8>>) {
    let store =
        Fixture::with_options(seed, ContentOptions { inline_bytes_max: 0, ..create_options() });
    let contents = Vec::from_iter((0..content_count).map(|index| index.to_le_bytes().to_vec()));
    store.insert_history(KEY, &contents);
    store.sync().unwrap();
    (store, contents)
}

#[test]
fn attachments_move_to_subdirectories_across_crashes_and_are_removed_from_there() {
    for operation_count in 0..80 {
        let (mut store, contents) = create_store_of_attachments(operation_count, 40);
        store.disk.schedule_crash(operation_count);
        while store.maintain().unwrap_or(false) {}
        store.crash_and_reopen();
        store.assert_readable(KEY, &contents);
        store.run_maintenance();
        assert!(store.list_files(".large").len() < 32);
        store.assert_readable(KEY, &contents);
        store.drop_key(KEY);
        store.run_maintenance();
        store.write_checkpoint().unwrap();
        assert!(!store.disk.take_snapshot().keys().any(|name| name.ends_with(".large")));
    }
}

#[test]
fn the_directory_that_a_start_lists_holds_only_recent_attachments() {
    let (mut store, _) = create_store_of_attachments(0, 3_000);
    store.run_maintenance();
    let mut rng = Rng::with_seed(6);
    for _ in 0..20 {
        store.insert_raw(None, &create_random_bytes(&mut rng, 9));
    }
    store.write_checkpoint().unwrap();
    assert!(store.list_files("").len() < 50);
    store.crash_and_reopen();
    assert_eq!(store.get_statistics().content_count, 3_020);
}

#[test]
fn the_tombstone_of_one_content_reads_no_other_retained_encoding_of_its_key() {
    let count_reads = |version_count| {
        let options =
            ContentOptions { retains_superseded: true, index_cache_bytes: 0, ..create_options() };
        let (store, versions) =
            (Fixture::with_options(0, options), create_history(1, 300, version_count));
        store.insert_history(KEY, &versions);
        store.drop_key(KEY);
        store.write_checkpoint().unwrap();
        store.run_maintenance();
        let initial_count = store.disk.get_read_count();
        let hashes = versions[version_count - 50..].iter().map(|bytes| compute_hash(bytes));
        store.purge_contents(KEY, &Vec::from_iter(hashes)).unwrap();
        let read_count = store.disk.get_read_count() - initial_count;
        assert_eq!(store.list_retained(None, usize::MAX).unwrap().len(), version_count - 50);
        read_count
    };
    let (small_count, large_count) = (count_reads(200), count_reads(4000));
    assert!(large_count <= 2 * small_count, "read_counts={small_count},{large_count}");
}
