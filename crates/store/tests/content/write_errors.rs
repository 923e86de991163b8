//! A failed write, sync, creation, rename or removal says nothing about the contents that were read.

use deltastore_store::{ContentOptions, Result, StoreError};
use fastrand::Rng;

use crate::support::*;

/// Returns a store whose snapshots have files of their own.
fn create_store(versions: &[Vec<u8>]) -> Fixture {
    let options = ContentOptions { inline_bytes_max: 1_000, ..create_options() };
    let store = Fixture::with_options(0, options);
    store.insert_history(KEY, versions);
    store.sync().unwrap();
    store
}

/// Fails each mutating call of `operation` in turn. Its repetition must succeed, and all `versions`
/// from `kept_start` must stay intact.
fn sweep_write_errors(
    versions: &[Vec<u8>],
    kept_start: usize,
    operation: impl Fn(&Fixture) -> Result<()>,
) {
    for index in 0.. {
        let mut store = create_store(versions);
        store.disk.fail_operations(index..index + 1);
        let result = operation(&store);
        if store.disk.has_scheduled_error() {
            return assert!(index > 0 && result.is_ok(), "index={index}: {result:?}");
        }
        assert!(!matches!(result, Err(StoreError::Corrupt(_))), "index={index}: {result:?}");
        assert_eq!(store.list_damaged(10), [], "index={index}");
        store.recover().unwrap();
        operation(&store).unwrap();
        store.crash_and_reopen();
        store.assert_readable(KEY, &versions[kept_start..]);
    }
}

#[test]
fn write_error_during_purge_keeps_later_versions() {
    let versions = create_history(1, 20_000, 3);
    sweep_write_errors(&versions, 1, |store| {
        store.purge_contents(KEY, &[compute_hash(&versions[0])])?;
        while store.erase_purged_bytes()? {}
        Ok(())
    });
}

#[test]
fn write_error_during_recompression_marks_nothing() {
    let versions = [create_text(&mut Rng::with_seed(1), 50_000)];
    sweep_write_errors(&versions, 0, |store| store.recompress(u64::MAX).map(drop));
}

#[test]
fn write_error_during_repair_does_not_mark_the_base() {
    let mut rng = Rng::with_seed(1);
    let (base, edit) =
        (create_random_bytes(&mut rng, 20_000), create_random_bytes(&mut rng, 3_000));
    let versions = [base.clone(), [&base[..], &edit].concat()];
    for index in 0.. {
        let store = create_store(&versions);
        store.flip_stored_byte(&edit[100..200]);
        assert!(store.verify(KEY, compute_hash(&versions[1])).is_err());
        store.disk.fail_operations(index..index + 1);
        let result = store.insert(create_raw_request(KEY, None, &versions[1]));
        assert!(store.get_info(KEY, compute_hash(&base)).unwrap().is_some(), "index={index}");
        if store.disk.has_scheduled_error() {
            return assert!(result.is_ok(), "index={index}: {result:?}");
        }
    }
}

#[test]
fn purge_keeps_a_dependant_that_needs_no_damaged_byte_of_its_chain() {
    let first = create_random_bytes(&mut Rng::with_seed(1), 12 * MIB);
    let second = first[..9 * MIB].to_vec();
    let third = [&second[..], b"edit"].concat();
    let versions = [first, second, third];
    let store = create_store(&versions);
    assert_eq!(store.expect_info(&versions[2]).base, Some(compute_hash(&versions[1])));
    store.flip_stored_byte(&versions[0][11 * MIB..][..64]);
    store.purge_contents(KEY, &[compute_hash(&versions[1])]).unwrap();
    store.assert_readable(KEY, &versions[2..]);
}

#[test]
fn compaction_marks_the_content_of_a_damaged_record() {
    let mut rng = Rng::with_seed(1);
    let [damaged, purged] = [(); 2].map(|()| create_random_bytes(&mut rng, 5_000));
    let options = ContentOptions { stores_damage_marks: true, ..create_options() };
    let mut store = Fixture::with_options(0, options);
    store.insert(create_raw_request(OTHER_KEY, None, &damaged)).unwrap();
    store.insert_raw(None, &purged);
    store.write_checkpoint().unwrap();
    store.flip_stored_byte(&damaged[100..200]);
    store.purge_contents(KEY, &[compute_hash(&purged)]).unwrap();
    while store.erase_purged_bytes().unwrap() {}
    store.write_checkpoint().unwrap();
    store.crash_and_reopen();
    let hashes = Vec::from_iter(store.list_damaged(10).iter().map(|(_, content)| content.hash));
    assert_eq!(hashes, [compute_hash(&damaged)]);
}

#[test]
fn store_whose_recovery_has_failed_removes_nothing() {
    let versions = Vec::from_iter((0..8).map(|seed| create_history(seed, 500, 1).remove(0)));
    let purge = |store: &Fixture| -> Result<()> {
        store.purge_contents(KEY, &[compute_hash(&versions[0])])?;
        while store.erase_purged_bytes()? {}
        Ok(())
    };
    let mut failure_count = 0;
    for (purge_index, recovery_index) in (0..40).flat_map(|i| (0..8).map(move |j| (i, j))) {
        let mut store = create_store(&versions);
        store.disk.fail_operations(purge_index..purge_index + 1);
        let _ = purge(&store);
        store.disk.fail_operations(recovery_index..recovery_index + 1);
        failure_count += usize::from(store.recover().is_err());
        store.disk.fail_operations(0..0);
        // These may run before the next attempt to recover.
        let _ = (purge(&store), store.maintain(), store.write_checkpoint());
        store.recover().unwrap();
        purge(&store).unwrap();
        store.assert_readable(KEY, &versions[1..]);
        store.crash_and_reopen();
        store.assert_readable(KEY, &versions[1..]);
    }
    assert!(failure_count > 0);
}

#[test]
fn erasure_includes_a_file_whose_removal_has_failed() {
    let content = create_random_bytes(&mut Rng::with_seed(1), 20_000);
    for index in 0.. {
        let store = create_store(&[]);
        store.disk.fail_operations(index..u64::MAX);
        let is_inserted = store.insert(create_raw_request(KEY, None, &content)).is_ok();
        store.disk.fail_operations(0..0);
        store.recover().unwrap();
        store.insert_raw(None, &content);
        store.purge_contents(KEY, &[compute_hash(&content)]).unwrap();
        while store.erase_purged_bytes().unwrap() {}
        let names = [store.list_files(".part"), store.list_files(".large")].concat();
        assert_eq!(names, [""; 0], "index={index}");
        if is_inserted {
            return;
        }
    }
}

#[test]
fn store_whose_syncs_keep_failing_serves_its_synced_contents() {
    let versions = create_history(1, 20_000, 4);
    let (synced, unsynced) = versions.split_at(3);
    let mut store = create_store(synced);
    store.insert_raw(Some(&synced[2]), &unsynced[0]);
    store.disk.fail_syncs(u32::MAX);
    assert!(store.sync().is_err());
    for _ in 0..2 {
        assert!(store.recover().is_err() && store.is_read_only());
        assert!(store.insert(create_raw_request(KEY, None, b"new")).is_err());
        let _ = (store.maintain(), store.write_checkpoint());
        store.assert_readable(KEY, synced);
        assert!(!store.has_record(KEY, compute_hash(&unsynced[0])).unwrap());
        assert_eq!(store.list_damaged(10), []);
    }
    store.disk.fail_syncs(0);
    store.recover().unwrap();
    store.insert_raw(Some(&synced[2]), &unsynced[0]);
    store.sync().unwrap();
    store.crash_and_reopen();
    store.assert_readable(KEY, &versions);
}
