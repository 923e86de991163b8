//! Crashes, a full disk and failed fsyncs, at every step of an insert and of background work.

use deltastore_store::{Result, StoreError};
use fastrand::Rng;

use crate::support::*;

/// Runs `operation` with a crash before its first disk write, then its second, and so on until it
/// completes. `check` gets the reopened store.
fn crash_at_every_write(
    prepare: impl Fn(&Fixture),
    operation: impl Fn(&Fixture) -> Result<()>,
    check: impl Fn(&mut Fixture),
) {
    for operation_count in 0.. {
        let mut store = Fixture::with_options(operation_count, create_options());
        prepare(&store);
        store.sync().unwrap();
        store.disk.schedule_crash(operation_count);
        let result = operation(&store);
        let has_crashed = store.disk.get_crash_count() > 0;
        store.crash_and_reopen();
        assert_eq!(store.get_loss_count(), 0);
        check(&mut store);
        if !has_crashed {
            assert!(operation_count > 0);
            return result.unwrap();
        }
    }
}

#[test]
fn a_partly_written_content_is_absent_and_the_retry_stores_it() {
    for size in [20_000, 3 * MIB] {
        let versions = create_history(1, size, 1);
        let insert = |store: &Fixture| {
            store.insert(create_raw_request(KEY, None, &versions[0]))?;
            store.sync()
        };
        let check = |store: &mut Fixture| {
            match store.read_content(KEY, &versions[0]) {
                Ok(_) => {}
                Err(StoreError::NotFound) => assert!(store.disk.get_used_bytes() < 1_000),
                Err(error) => panic!("{error}"),
            }
            insert(store).unwrap();
            store.crash_and_reopen();
            store.assert_readable(KEY, &versions);
        };
        crash_at_every_write(|_| {}, insert, check);
    }
}

#[test]
fn a_crash_in_recompression_or_compaction_loses_nothing() {
    let mut rng = Rng::with_seed(2);
    let first = create_text(&mut rng, 12_000);
    let versions = [edit_bytes(&mut rng, &first, 300), first, create_text(&mut rng, 9_000)];
    let large = create_history(2, 100_000, 2);
    let prepare = |store: &Fixture| {
        store.insert_history(KEY, &versions);
        store.insert_history(KEY, &large);
        store.insert_history(OTHER_KEY, &large);
        store.put_metadata("cursor", b"value").unwrap();
        store.drop_key(OTHER_KEY);
    };
    let run_background_work = |store: &Fixture| {
        while store.recompress(1)? | store.maintain()? {}
        Ok(())
    };
    let check = |store: &mut Fixture| {
        store.run_maintenance();
        assert_eq!(store.list_files(".large").len(), 1);
        store.rebuild_index();
        store.assert_readable(KEY, &versions);
        store.assert_readable(KEY, &large);
        assert_eq!(store.list_contents(OTHER_KEY).unwrap(), []);
        assert_eq!(store.get_metadata("cursor").unwrap().unwrap(), b"value");
    };
    crash_at_every_write(prepare, run_background_work, check);
}

#[test]
fn a_full_disk_refuses_the_insert_and_recovers_when_space_returns() {
    for size in [20_000, 200_000] {
        let mut store = Fixture::new();
        let (old, new) = (create_history(3, size, 3), create_history(4, size, 1));
        store.insert_history(KEY, &old);
        store.disk.set_capacity(Some(store.disk.get_used_bytes() + size as u64 / 2));
        let result = store.insert(create_raw_request(KEY, None, &new[0]));
        assert!(matches!(result, Err(StoreError::Full)), "{result:?}");
        assert_eq!(store.get_info(KEY, compute_hash(&new[0])).unwrap(), None);
        store.sync().unwrap();
        store.crash_and_reopen();
        store.assert_readable(KEY, &old);

        store.drop_key(KEY);
        store.run_maintenance();
        store.insert_history(KEY, &new);
        store.sync().unwrap();
        store.crash_and_reopen();
        store.assert_readable(KEY, &new);
    }
}

#[test]
fn content_from_before_a_failed_fsync_is_not_acknowledged_by_a_retry() {
    let mut store = Fixture::with_options(0, create_cached_options());
    let versions = create_history(5, 20_000, 3);
    store.insert_history(KEY, &versions[..1]);
    store.sync().unwrap();
    store.insert_raw(Some(&versions[0]), &versions[1]);
    store.disk.fail_syncs(1);
    for _ in 0..2 {
        assert!(matches!(store.sync(), Err(StoreError::NeedsRecovery(_))));
    }
    store.recover().unwrap();
    store.disk.evict_cache();
    assert!(matches!(store.read_content(KEY, &versions[1]), Err(StoreError::NotFound)));
    store.insert_history(KEY, &versions);
    store.sync().unwrap();
    store.crash_and_reopen();
    store.assert_readable(KEY, &versions);
}

#[test]
fn a_failed_fsync_of_an_attachment_fails_only_its_insert() {
    let store = Fixture::new();
    let bytes = create_history(6, 200_000, 1).remove(0);
    store.insert_raw(None, b"small");
    store.disk.fail_syncs(1);
    assert!(matches!(store.insert(create_raw_request(KEY, None, &bytes)), Err(StoreError::Io(_))));
    store.sync().unwrap();
    assert_eq!(store.get_statistics().content_count, 1);
}

/// Compaction moves a record into the last free bytes and removes its segment. Then a byte of the
/// moved record flips, and the power is cut before any further record is synced.
#[test]
fn damage_to_a_moved_record_is_noticed_although_the_disk_was_full() {
    let (live, dropped) = (create_history(7, 1_000, 1), create_history(8, 40_000, 1));
    let mut compaction_count = 0;
    for free_bytes in 1_050..1_250 {
        let mut store = Fixture::with_options(free_bytes, create_unpadded_options());
        store.insert_history(KEY, &live);
        store.insert_history(OTHER_KEY, &dropped);
        store.sync().unwrap();
        store.put_metadata("cursor", b"after the live content").unwrap();
        store.drop_key(OTHER_KEY);
        store.sync().unwrap();
        let first_segment = store.list_files(".log").remove(0);
        store.disk.set_capacity(Some(store.disk.get_used_bytes() + free_bytes));
        while matches!(store.maintain(), Ok(true)) {}
        if store.list_files(".log").contains(&first_segment) {
            continue;
        }
        compaction_count += 1;
        store.disk.mount().sync_directory().unwrap();
        store.flip_stored_byte(&live[0][500..532]);
        store.crash_and_reopen();
        assert_eq!(store.get_loss_count(), 1, "free_bytes={free_bytes}");
        assert_eq!(store.get_metadata("cursor").unwrap(), None);
    }
    // The range includes the least space in which the record fits.
    assert!((1..200).contains(&compaction_count), "compaction_count={compaction_count}");
}

#[test]
fn a_failed_write_is_no_fault_of_the_input() {
    let store = Fixture::new();
    for size in [100, 200_000] {
        let content = create_history(1, size, 1).remove(0);
        let encoded_request = create_encoded_request(KEY, encode_content(None, &content), &content);
        store.disk.set_write_failure(true);
        for request in [create_raw_request(KEY, None, &content), encoded_request] {
            let error = store.insert(request).unwrap_err();
            assert!(matches!(error, StoreError::Io(_)), "size={size}: {error}");
        }
        store.disk.set_write_failure(false);
        store.insert_raw(None, &content);
    }
}
