//! Flipped bytes in bases, in deltas and in the index, and their repair.

use deltastore_store::{ContentOptions, StoreError};

use crate::support::*;

/// Sizes whose snapshots are a record that is read whole, an attachment, and several parts.
const SIZES: [usize; 3] = [20_000, 200_000, 2 * MIB];

/// Returns a store with one chain of depth 16.
fn create_full_chain(size: usize, options: ContentOptions) -> (Fixture, Vec<Vec<u8>>) {
    let (store, versions) = (Fixture::with_options(0, options), create_history(1, size, 17));
    store.insert_history(KEY, &versions);
    store.sync().unwrap();
    assert_eq!(store.expect_info(&versions[16]).depth, 16);
    (store, versions)
}

/// Returns bytes that only the delta of `versions[index]` holds.
fn find_edit(versions: &[Vec<u8>], index: usize) -> &[u8] {
    let mut pairs = versions[index].iter().zip(&versions[index - 1]);
    &versions[index][pairs.position(|(new, old)| new != old).unwrap() + 24..][..16]
}

fn list_damaged_indexes(store: &Fixture, versions: &[Vec<u8>]) -> Vec<usize> {
    let find_index = |hash| versions.iter().position(|bytes| compute_hash(bytes) == hash).unwrap();
    store.list_damaged(99).iter().map(|(_, content)| find_index(content.hash)).collect()
}

#[test]
fn a_damaged_snapshot_is_reported_first_and_its_repair_heals_its_dependants() {
    for size in SIZES {
        let (store, versions) = create_full_chain(size, create_options());
        store.flip_stored_byte(&versions[0][..16]);
        assert!(matches!(store.read_content(KEY, &versions[9]), Err(StoreError::Corrupt(_))));
        assert_eq!(list_damaged_indexes(&store, &versions), [0, 9]);
        assert_eq!(store.get_info(KEY, compute_hash(&versions[0])).unwrap(), None);
        let result = store.export(KEY, compute_hash(&versions[0]), &[]);
        assert!(matches!(result, Err(StoreError::Corrupt(_))));

        store.insert_raw(Some(&versions[16]), &versions[0]);
        assert_eq!(store.list_damaged(9), []);
        store.assert_readable(KEY, &versions);
        store.run_maintenance();
        assert_eq!(store.list_files(".large").len(), usize::from(size > 64 << 10));
    }
}

#[test]
fn a_damaged_delta_is_repaired_as_a_delta_but_not_on_its_dependant() {
    for size in SIZES {
        let (mut store, versions) = create_full_chain(size, create_options());
        store.flip_stored_byte(find_edit(&versions, 5));
        let create_request = |base_index: usize| {
            let encoded = encode_content(Some(&versions[base_index]), &versions[5]);
            create_encoded_request(KEY, encoded, &versions[5])
        };
        let result = store.insert_replicated(create_request(6));
        assert!(matches!(result, Err(StoreError::MissingBase)), "its dependant is no base");
        store.insert_replicated(create_request(4)).unwrap();
        assert_eq!(store.expect_info(&versions[5]).base, Some(compute_hash(&versions[4])));
        assert_eq!(store.read_content(KEY, &versions[16]).unwrap(), 16);
        store.rebuild_index();
        store.assert_readable(KEY, &versions);
    }
}

#[test]
fn a_damaged_delta_that_arrives_whole_returns_to_its_previous_base() {
    for size in SIZES {
        let (store, versions) = create_full_chain(size, create_options());
        let expected = store.list_contents(KEY).unwrap();
        store.flip_stored_byte(find_edit(&versions, 5));
        let snapshot = encode_content(None, &versions[5]);
        store.insert_replicated(create_encoded_request(KEY, snapshot, &versions[5])).unwrap();
        store.flip_stored_byte(find_edit(&versions, 9));
        store.insert_raw(Some(&versions[16]), &versions[9]);
        assert_eq!(store.list_contents(KEY).unwrap(), expected);
        store.assert_readable(KEY, &versions);
    }
}

/// Version 10 is repaired as a snapshot, so the depths above it no longer reflect the ranks. Newer
/// versions follow, and then each middle link is repaired with every other version as its parent.
#[test]
fn repairs_after_a_shortened_chain_close_no_cycle_and_exceed_no_depth() {
    let (store, versions) = (Fixture::new(), create_history(1, 20_000, 30));
    store.insert_history(KEY, &versions[..13]);
    store.flip_stored_byte(find_edit(&versions, 9));
    store.flip_stored_byte(find_edit(&versions, 10));
    store.insert_raw(Some(&versions[9]), &versions[10]);
    assert_eq!(store.read_content(KEY, &versions[12]).unwrap(), 2);
    store.insert_raw(Some(&versions[12]), &versions[9]);
    assert_eq!(store.expect_info(&versions[9]).base, Some(compute_hash(&versions[8])));
    store.insert_history(KEY, &versions[12..]);
    let list_ranks = || Vec::from_iter(versions.iter().map(|bytes| store.expect_info(bytes).depth));
    let expected_ranks = list_ranks();
    assert_eq!(expected_ranks[11..17], Vec::from_iter(11..17));
    for (index, parent) in [4, 11, 14, 20]
        .into_iter()
        .flat_map(|index| versions.iter().map(move |parent| (index, parent)))
    {
        let bytes = &versions[index];
        store.flip_stored_byte(&compute_hash(bytes).0[12..]);
        store.insert_raw(Some(parent), bytes);
        let base = store.expect_info(bytes).base.expect("the repair is a delta");
        assert!(store.get_info(KEY, base).unwrap().unwrap().depth < expected_ranks[index]);
        assert_eq!(list_ranks(), expected_ranks);
        store.assert_readable(KEY, &versions);
    }
}

#[test]
fn a_base_whose_record_was_lost_returns_only_as_a_snapshot() {
    let (mut store, versions) = create_full_chain(20_000, create_options());
    store.put_metadata("cursor", b"value").unwrap();
    store.flip_stored_byte(find_edit(&versions, 1));
    store.rebuild_index();
    assert_eq!((store.get_loss_count(), store.get_metadata("cursor").unwrap()), (1, None));
    assert!(matches!(store.read_content(KEY, &versions[1]), Err(StoreError::NotFound)));
    assert!(matches!(store.read_content(KEY, &versions[16]), Err(StoreError::Corrupt(_))));

    store.insert_raw(Some(&versions[0]), &versions[1]);
    assert_eq!(store.expect_info(&versions[1]).depth, 0);
    assert_eq!(store.list_damaged(9), []);
    store.assert_readable(KEY, &versions);
}

#[test]
fn a_cached_base_does_not_hide_damage_from_an_insert() {
    for size in SIZES {
        let store = Fixture::with_options(0, create_cached_options());
        let versions = create_history(2, size, 4);
        store.insert_history(KEY, &versions[..3]);
        store.assert_readable(KEY, &versions[..3]);
        store.flip_stored_byte(&versions[0][..16]);
        store.insert_raw(Some(&versions[2]), &versions[3]);
        assert_eq!(store.verify(KEY, compute_hash(&versions[3])).unwrap().depth, 0);
        // The same bytes again are not deduplicated against the damaged copy.
        store.insert_raw(None, &versions[0]);
        assert_eq!(store.verify(KEY, compute_hash(&versions[2])).unwrap().depth, 2);
    }
}

#[test]
fn a_range_read_refuses_a_damaged_frame_and_uses_the_repair() {
    let (store, versions) = create_full_chain(2 * MIB, create_options());
    let read_part = |offset| store.read_range(KEY, compute_hash(&versions[1]), offset, 1_000);
    store.flip_stored_byte(&versions[0][..16]);
    read_part(MIB as u64).unwrap();
    assert!(matches!(read_part(0), Err(StoreError::Corrupt(_))));
    read_part(MIB as u64).unwrap();
    store.insert_raw(None, &versions[0]);
    assert_eq!(read_part(0).unwrap().0, versions[1][..1_000]);
}

/// The first read opens the chain and loads the snapshot's first block of 4 MiB, but not its second.
#[test]
fn damage_under_an_opened_chain_gives_the_right_bytes_or_an_error() {
    let (store, versions) = (Fixture::new(), create_history(1, 9 * MIB, 2));
    store.insert_history(KEY, &versions);
    let read_part = |offset: usize| {
        let result = store.read_range(KEY, compute_hash(&versions[1]), offset as u64, 200_000);
        result.map(|(bytes, _)| assert!(bytes == versions[1][offset..][..200_000]))
    };
    read_part(MIB).unwrap();
    store.flip_stored_byte(&versions[0][100_000..][..16]);
    store.flip_stored_byte(&versions[0][5 * MIB + 100_000..][..16]);
    assert!(matches!(read_part(0), Ok(()) | Err(StoreError::Corrupt(_))));
    assert!(matches!(read_part(5 * MIB), Err(StoreError::Corrupt(_))));
    read_part(MIB).unwrap();
    store.insert_raw(None, &versions[0]);
    read_part(0).unwrap();
    read_part(5 * MIB).unwrap();
}

#[test]
fn export_avoids_a_damaged_base() {
    let store = Fixture::new();
    let (damaged, intact) = (create_history(3, 2 * MIB, 1), create_history(4, 9_000, 1));
    store.insert_history(KEY, &damaged);
    store.insert_history(KEY, &intact);
    store.flip_stored_byte(&damaged[0][..16]);
    let encoded = store.export(KEY, compute_hash(&intact[0]), &[compute_hash(&damaged[0])]);
    assert_eq!(decode_content(&encoded.unwrap().blob, None), intact[0]);
    assert_eq!(list_damaged_indexes(&store, &damaged), [0]);
}

#[test]
fn a_scrub_finds_a_cold_delta_and_every_dependant_in_repair_order() {
    let (store, versions) = create_full_chain(20_000, create_cached_options());
    let before = store.get_statistics();
    store.run_scrub().unwrap();
    assert_eq!(store.get_statistics().rebuilt_bytes - before.rebuilt_bytes, before.logical_bytes);
    assert_eq!(store.list_damaged(9), []);
    store.flip_stored_byte(find_edit(&versions, 13));
    store.run_scrub().unwrap();
    assert_eq!(list_damaged_indexes(&store, &versions), [13, 14, 15, 16]);
    assert_eq!(store.list_recent_hashes(KEY, 1).unwrap(), [compute_hash(&versions[12])]);
}

#[test]
fn a_damaged_index_is_rebuilt_from_the_log_without_loss() {
    for seed in 0..20 {
        let mut store = Fixture::with_options(seed, create_options());
        let versions = create_history(seed, 2_000, 100);
        store.insert_history(KEY, &versions);
        store.put_metadata("cursor", b"value").unwrap();
        store.run_maintenance();
        store.sync().unwrap();
        let statistics = store.get_statistics();
        store.disk.flip_random_byte(is_index_file).unwrap();
        store.crash_and_reopen();
        if let Err(error) = store.run_scrub() {
            assert!(matches!(error, StoreError::NeedsRecovery(_)), "{error}");
            store.recover().unwrap();
        }
        store.assert_readable(KEY, &versions);
        assert_eq!(store.get_statistics().content_bytes, statistics.content_bytes);
        assert_eq!(store.get_loss_count(), 0);
        assert_eq!(store.get_metadata("cursor").unwrap().unwrap(), b"value");
    }
}

#[test]
fn compaction_of_a_damaged_record_does_not_hide_its_loss() {
    let mut store = Fixture::with_options(0, create_unpadded_options());
    let (kept, dropped) = (create_history(5, 2_000, 1), create_history(6, 20_000, 1));
    store.insert_history(KEY, &kept);
    store.insert_history(OTHER_KEY, &dropped);
    store.flip_stored_byte(&kept[0][..16]);
    store.drop_key(OTHER_KEY);
    store.run_maintenance();
    assert!(store.disk.get_used_bytes() < 2_000);
    assert!(matches!(store.read_content(KEY, &kept[0]), Err(StoreError::Corrupt(_))));
    store.rebuild_index();
    assert_eq!(store.get_loss_count(), 1);
}

#[test]
fn the_attachment_of_a_lost_record_is_removed() {
    let mut store = Fixture::new();
    let (lost, kept) = (create_history(7, 200_000, 1), create_history(8, 200_000, 1));
    store.insert_history(KEY, &lost);
    store.insert_history(KEY, &kept);
    store.flip_stored_byte(&compute_hash(&lost[0]).0[12..]);
    store.rebuild_index();
    store.run_maintenance();
    assert_eq!(store.list_files(".large").len(), 1);
    store.assert_readable(KEY, &kept);
}

/// Compaction moves a content and removes its segment, the power fails, and the moved record is
/// damaged. Metadata from before the move must not survive, since it may claim the content.
#[test]
fn damage_to_a_record_that_was_just_moved_counts_as_a_loss() {
    let mut store = Fixture::new();
    let mut random = fastrand::Rng::with_seed(0);
    let [kept, dropped] = [1000, 40_000].map(|size| create_random_bytes(&mut random, size));
    store.insert_raw(None, &kept);
    store.insert_history(OTHER_KEY, &[dropped]);
    store.sync().unwrap();
    store.put_metadata("cursor", b"complete").unwrap();
    store.drop_key(OTHER_KEY);
    store.run_maintenance();
    store.disk.mount().sync_directory().unwrap();
    store.disk.restore_snapshot(&store.disk.take_snapshot());
    store.flip_stored_byte(&kept[100..120]);
    store.reopen().unwrap();
    assert_eq!((store.get_loss_count(), store.get_metadata("cursor").unwrap()), (1, None));
}

#[test]
fn reads_start_from_a_shared_link_and_report_damage_below_it_when_it_is_not_cached() {
    let mut store = Fixture::with_options(0, create_cached_options());
    let versions = create_history(9, 20_000, 100);
    store.insert_history(KEY, &versions);
    store.sync().unwrap();
    store.crash_and_reopen();
    store.read_content(KEY, &versions[99]).unwrap();
    let initial_read_bytes = store.get_statistics().disk_read_bytes;
    store.read_content(KEY, &versions[98]).unwrap();
    let read_bytes = store.get_statistics().disk_read_bytes - initial_read_bytes;
    assert!(read_bytes < 20_000, "read_bytes={read_bytes} includes the snapshot");
    store.assert_readable(KEY, &versions);

    store.crash_and_reopen();
    store.flip_stored_byte(&versions[0][..16]);
    assert!(matches!(store.read_content(KEY, &versions[99]), Err(StoreError::Corrupt(_))));
    assert!(store.get_statistics().damaged_count > 0);
}

fn confirm_all_damage(store: &Fixture) {
    for (key, content) in store.list_unconfirmed_damage(99) {
        store.confirm_damage(key, content.hash).unwrap();
    }
    assert_eq!(store.list_unconfirmed_damage(99), []);
}

#[test]
fn found_damage_is_durable_until_its_repair_is() {
    for size in SIZES {
        let options = ContentOptions { stores_damage_marks: true, ..create_options() };
        let (mut store, versions) = create_full_chain(size, options);
        store.write_checkpoint().unwrap();
        store.flip_stored_byte(&versions[0][..16]);
        store.disk.set_capacity(Some(store.disk.get_used_bytes()));
        assert!(store.read_content(KEY, &versions[9]).is_err());
        store.crash_and_reopen();
        assert_eq!(list_damaged_indexes(&store, &versions), [0, 9]);
        store.disk.set_capacity(None);
        store.recover().unwrap();
        confirm_all_damage(&store);
        assert_eq!(list_damaged_indexes(&store, &versions), [0, 9]);

        store.insert_raw(None, &versions[0]);
        store.sync().unwrap();
        store.crash_and_reopen();
        confirm_all_damage(&store);
        store.run_maintenance();
        assert_eq!((store.list_damaged(9).len(), store.list_files(".damaged").len()), (0, 0));
    }
}

#[test]
fn every_descendant_of_a_damaged_link_counts_as_absent() {
    let (store, versions) = create_full_chain(20_000, create_options());
    store.flip_stored_byte(find_edit(&versions, 3));
    assert!(store.read_content(KEY, &versions[3]).is_err());
    let is_present = |bytes: &&Vec<u8>| store.get_info(KEY, compute_hash(bytes)).unwrap().is_some();
    assert_eq!(versions.iter().filter(is_present).count(), 3);
    let delta = store.export(KEY, compute_hash(&versions[9]), &[compute_hash(&versions[8])]);
    assert_eq!(decode_content(&delta.unwrap().blob, Some(&versions[8])), versions[9]);
}

#[test]
fn a_scrub_adds_the_trailer_that_an_earlier_release_or_a_crash_left_out() {
    let (store, versions) = (Fixture::new(), create_history(1, 200_000, 1));
    store.insert_history(KEY, &versions);
    let file = store.disk.mount().open_file(&store.list_files(".large")[0]).unwrap();
    let offset = store.expect_info(&versions[0]).stored_bytes;
    let read_trailer = || {
        let mut trailer = [0; 8];
        file.read_exact_at(&mut trailer, offset).map(|()| trailer).unwrap()
    };
    let expected = read_trailer();
    for zero_count in [0, 3, 8] {
        file.set_length(offset).and_then(|()| file.set_length(offset + zero_count)).unwrap();
        store.assert_readable(KEY, &versions);
        store.run_scrub().unwrap();
        assert_eq!(read_trailer(), expected);
    }
}

#[test]
fn a_range_of_a_file_without_a_trailer_is_read_after_one_check_of_the_file() {
    const SIZE: usize = 17 * MIB;
    let [(mut store, versions), (other, _)] = [1, 2].map(|seed| {
        let (store, versions) = (Fixture::new(), create_history(seed, SIZE, 1));
        store.insert_history(KEY, &versions);
        store.write_checkpoint().unwrap();
        (store, versions)
    });
    let (name, hash) = (store.list_files(".large").remove(0), compute_hash(&versions[0]));
    let own_bytes = store.disk.take_snapshot().remove(&name).unwrap();
    let other_bytes = other.disk.take_snapshot().remove(&name).unwrap();
    assert_eq!(own_bytes.len(), other_bytes.len());
    let replace_file = |store: &mut Fixture, bytes: &[u8]| {
        let file = store.disk.mount().open_file(&name).unwrap();
        file.set_length(0).and_then(|()| file.write_all_at(&bytes[..bytes.len() - 8], 0)).unwrap();
        store.disk.close_handles();
        store.reopen().unwrap();
    };
    replace_file(&mut store, &own_bytes);
    store.disk.set_capacity(Some(0));
    store.read_range(KEY, hash, 0, 1000).unwrap();
    assert!(store.get_read_bytes() < SIZE as u64 / 2);
    for (offset, expected_bytes) in [(0, own_bytes.len() as u64 - 8), (SIZE / 2, 0)] {
        store.evict_key(KEY);
        assert_eq!(store.has_unchecked_attachment(KEY, hash).unwrap(), expected_bytes > 0);
        let initial_bytes = store.get_read_bytes();
        store.check_attachments(KEY, hash).unwrap();
        assert_eq!(store.get_read_bytes() - initial_bytes, expected_bytes);
        let (bytes, _) = store.read_range(KEY, hash, offset as u64, 1000).unwrap();
        assert!(bytes == versions[0][offset..offset + 1000]);
    }
    store.disk.set_capacity(None);
    replace_file(&mut store, &other_bytes);
    assert!(matches!(store.check_attachments(KEY, hash), Err(StoreError::Corrupt(_))));
    assert_eq!(store.list_damaged(9).len(), 1);
}

/// No part of an encoding names its content, so only the whole file's checksum identifies it.
#[test]
#[should_panic(expected = "a range waits for the whole file")]
fn the_first_range_of_a_file_without_a_trailer_reads_only_a_part_of_it() {
    let (store, versions) = (Fixture::new(), create_history(1, 17 * MIB, 1));
    store.insert_history(KEY, &versions);
    let file = store.disk.mount().open_file(&store.list_files(".large")[0]).unwrap();
    let stored_bytes = store.expect_info(&versions[0]).stored_bytes;
    file.set_length(stored_bytes).unwrap();
    let initial_bytes = store.get_read_bytes();
    store.check_attachments(KEY, compute_hash(&versions[0])).unwrap();
    let read_bytes = store.get_read_bytes() - initial_bytes;
    assert!(read_bytes < stored_bytes / 2, "a range waits for the whole file");
}

#[test]
fn a_scrub_records_any_number_of_damaged_contents() {
    const CONTENT_COUNT: u64 = 100_100;
    let store = Fixture::with_options(0, ContentOptions::default());
    for index in 0..CONTENT_COUNT {
        let key = deltastore_model::StorageKey(index.to_be_bytes());
        store.insert(create_raw_request(key, None, &[1])).unwrap();
    }
    let file = store.disk.mount().open_file(&store.list_files(".log")[0]).unwrap();
    file.write_all_at(&vec![0; file.get_length().unwrap() as usize], 0).unwrap();
    store.run_scrub().unwrap();
    assert_eq!(store.get_statistics().damaged_count, CONTENT_COUNT);
}

#[test]
fn an_unreadable_page_in_the_padding_of_the_log_loses_nothing() {
    let (mut store, versions) = create_full_chain(20_000, ContentOptions::default());
    let name = store.list_files(".log").remove(0);
    let length = store.disk.mount().open_file(&name).unwrap().get_length().unwrap();
    store.disk.set_unreadable_range(&name, length - 1..length);
    store.disk.close_handles();
    store.reopen().unwrap();
    store.assert_readable(KEY, &versions);
}

#[test]
fn a_hung_open_of_a_segment_blocks_no_statistics() {
    let (mut store, versions) = (Fixture::new(), create_history(1, 40_000, 2));
    for content in &versions {
        store.insert_raw(None, content);
        store.write_checkpoint().unwrap();
    }
    store.crash_and_reopen();
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        let _suspension = store.disk.suspend_reads();
        scope.spawn(|| store.assert_readable(KEY, &versions));
        while store.disk.count_blocked_reads() == 0 {
            std::thread::yield_now();
        }
        scope.spawn(|| sender.send(store.get_statistics()));
        receiver.recv_timeout(std::time::Duration::from_secs(60)).unwrap();
    });
}
