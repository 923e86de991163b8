//! Purges: the bytes leave every file, and every other content stays intact.

use deltastore_store::{Announcement, ContentOptions, Origin, StoreError};
use fastrand::Rng;

use crate::support::*;

const SECRET_BYTES: usize = 64;

fn count_copies(store: &Fixture, pattern: &[u8]) -> usize {
    let count = |bytes: &Vec<u8>| bytes.windows(pattern.len()).filter(|w| *w == pattern).count();
    store.disk.take_snapshot().values().map(count).sum()
}

fn purge_and_erase(store: &Fixture, contents: &[&Vec<u8>]) -> deltastore_store::Result<()> {
    let hashes = Vec::from_iter(contents.iter().map(|bytes| compute_hash(bytes)));
    store.purge_contents(KEY, &hashes)?;
    while store.erase_purged_bytes()? {}
    Ok(())
}

/// Returns a history in which only the version at `secret_index` has the returned bytes.
fn create_leak(
    seed: u64,
    size: usize,
    count: usize,
    secret_index: usize,
) -> (Vec<Vec<u8>>, Vec<u8>) {
    let mut versions = create_history(seed, size, count);
    let secret = create_random_bytes(&mut Rng::with_seed(!seed), SECRET_BYTES);
    versions[secret_index].splice(10..10, secret.clone());
    (versions, secret)
}

#[test]
fn purged_bytes_leave_segments_and_attachments_at_any_position_of_a_chain() {
    for (size, secret_index) in [(5_000, 0), (5_000, 9), (5_000, 39), (100_000, 0), (100_000, 3)] {
        let mut store = Fixture::with_options(0, create_cached_options());
        let (mut versions, secret) = create_leak(1, size, 40, secret_index);
        store.insert_history(KEY, &versions);
        store.assert_readable(KEY, &versions);
        store.sync().unwrap();
        assert!(count_copies(&store, &secret) > 0);

        let purged = versions.remove(secret_index);
        purge_and_erase(&store, &[&purged]).unwrap();
        assert!(matches!(store.read_content(KEY, &purged), Err(StoreError::NotFound)));
        for restart in [Fixture::crash_and_reopen, Fixture::rebuild_index] {
            restart(&mut store);
            assert_eq!(count_copies(&store, &secret), 0, "size={size} index={secret_index}");
            store.assert_readable(KEY, &versions);
            let result = store.insert(create_raw_request(KEY, None, &purged));
            assert!(matches!(result, Err(StoreError::Purged)), "{result:?}");
        }
        store.run_scrub().unwrap();
        assert_eq!(store.list_damaged(10), []);
        assert_eq!(store.get_statistics().content_count, 39);
    }
}

#[test]
fn superseded_copies_in_segments_with_little_garbage_are_erased_too() {
    let store =
        Fixture::with_options(0, ContentOptions { segment_bytes: MIB as u64, ..create_options() });
    let (versions, secret) = create_leak(2, 1_000, 1, 0);
    let mut rng = Rng::with_seed(2);
    for _ in 0..3 {
        store.insert_history(KEY, &versions);
        for _ in 0..30 {
            store
                .insert(create_raw_request(OTHER_KEY, None, &create_random_bytes(&mut rng, 50_000)))
                .unwrap();
            store.sync().unwrap();
        }
        store.drop_key(KEY);
        store.run_maintenance();
    }
    assert_eq!(count_copies(&store, &secret), 3);
    purge_and_erase(&store, &[&versions[0]]).unwrap();
    assert_eq!(count_copies(&store, &secret), 0);
    assert_eq!(store.list_contents(OTHER_KEY).unwrap().len(), 90);
    store.run_scrub().unwrap();
    assert_eq!(store.list_damaged(10), []);
}

#[test]
fn a_purged_base_counts_as_missing_and_other_keys_keep_the_same_bytes() {
    let (store, versions) = (Fixture::new(), create_history(3, 5_000, 2));
    store.insert_history(KEY, &versions[..1]);
    store.insert_history(OTHER_KEY, &versions[..1]);
    purge_and_erase(&store, &[&versions[0]]).unwrap();
    let delta = encode_content(Some(&versions[0]), &versions[1]);
    let result = store.insert(create_encoded_request(KEY, delta, &versions[1]));
    assert!(matches!(result, Err(StoreError::MissingBase)), "{result:?}");
    store.insert_raw(Some(&versions[0]), &versions[1]);
    store.assert_readable(KEY, &versions[1..]);
    store.assert_readable(OTHER_KEY, &versions[..1]);
}

#[test]
fn an_insert_that_overlaps_the_purge_of_its_base_stores_no_dangling_delta() {
    let (store, versions) = (Fixture::new(), create_history(4, 5_000, 2));
    store.insert_history(KEY, &versions[..1]);
    let request = create_raw_request(KEY, Some(&versions[0]), &versions[1]);
    let purge = |_: Announcement| purge_and_erase(&store, &[&versions[0]]).unwrap();
    let result = store.insert_and_announce(request.clone(), Origin::Client, &purge);
    assert!(matches!(result, Err(StoreError::MissingBase)), "{result:?}");
    store.insert(request).unwrap();
    assert_eq!(store.expect_info(&versions[1]).base, None);
}

/// Failure case 25.
#[test]
fn purge_of_a_middle_link_after_a_repair_as_snapshot_keeps_the_depth_limit() {
    let (store, mut versions) = (Fixture::new(), create_history(5, 20_000, 60));
    store.insert_history(KEY, &versions[..12]);
    let previous = &versions[5];
    let is_new = |bytes: &&[u8]| !previous.windows(bytes.len()).any(|other| other == *bytes);
    store.flip_stored_byte(versions[6].chunks(32).filter(is_new).nth(1).unwrap());
    store.flip_stored_byte(&versions[0][..64]);
    store.run_scrub().unwrap();
    store.insert_raw(None, &versions[6]);
    assert_eq!(store.expect_info(&versions[6]).base, None);
    store.insert_raw(None, &versions[0]);
    store.insert_history(KEY, &versions[11..]);
    for index in [40, 14, 9, 6, 0] {
        purge_and_erase(&store, &[&versions.remove(index)]).unwrap();
        store.assert_readable(KEY, &versions);
    }
}

#[test]
fn dependant_of_a_damaged_purged_content_is_listed_for_repair() {
    let (mut store, versions) = (Fixture::new(), create_history(6, 5_000, 3));
    store.insert_history(KEY, &versions);
    store.insert(create_raw_request(OTHER_KEY, None, &create_history(7, 40_000, 1)[0])).unwrap();
    store.sync().unwrap();
    store.flip_stored_byte(&versions[0][..64]);
    purge_and_erase(&store, &[&versions[0]]).unwrap();
    let damaged = Vec::from_iter(store.list_damaged(10).iter().map(|(_, content)| content.hash));
    assert_eq!(damaged, [compute_hash(&versions[1])]);
    store.insert_raw(None, &versions[1]);
    store.rebuild_index();
    store.assert_readable(KEY, &versions[1..]);
    assert!(!store.has_record(KEY, compute_hash(&versions[0])).unwrap());
}

#[test]
fn a_crash_or_a_full_disk_at_any_step_harms_no_other_content() {
    for seed in 0..150 {
        let mut rng = Rng::with_seed(seed);
        let mut store = Fixture::with_options(seed, create_options());
        let secret_index = rng.usize(..3);
        let (mut versions, secret) =
            create_leak(seed, [3_000, 70_000][rng.usize(..2)], 20, secret_index);
        store.insert_history(KEY, &versions);
        store.sync().unwrap();
        let purged = [versions.remove(secret_index), versions.remove(rng.usize(..19))];
        match seed % 3 {
            0 => store.disk.set_capacity(Some(store.disk.get_used_bytes() + rng.u64(..40_000))),
            _ => store.disk.schedule_crash(rng.u64(..60)),
        }
        if purge_and_erase(&store, &purged.each_ref()).is_err() && seed % 3 == 0 {
            store.assert_readable(KEY, &versions);
        }
        store.disk.set_capacity(None);
        store.crash_and_reopen();
        store.assert_readable(KEY, &versions);
        purge_and_erase(&store, &purged.each_ref()).unwrap();
        store.crash_and_reopen();
        assert_eq!(count_copies(&store, &secret), 0, "seed={seed}");
        store.rebuild_index();
        store.assert_readable(KEY, &versions);
    }
}

#[test]
fn scrub_replaces_a_damaged_tombstone_once() {
    let (mut store, purged) = (Fixture::new(), b"purged".to_vec());
    let hash_prefix = &compute_hash(&purged).0[..8];
    purge_and_erase(&store, &[&purged]).unwrap();
    store.sync().unwrap();
    store.flip_stored_byte(hash_prefix);
    assert_eq!(count_copies(&store, hash_prefix), 0);
    for _ in 0..3 {
        store.run_scrub().unwrap();
        assert_eq!(count_copies(&store, hash_prefix), 1);
    }
    store.crash_and_reopen();
    store.rebuild_index();
    let result = store.insert(create_raw_request(KEY, None, &purged));
    assert!(matches!(result, Err(StoreError::Purged)), "{result:?}");
}

#[test]
fn dependants_of_a_purged_base_share_one_snapshot_within_the_depth_limit() {
    for size in [20_000, 100_000] {
        let (mut store, rng) = (Fixture::new(), &mut Rng::with_seed(1));
        let (base, mut versions) = (create_random_bytes(rng, size), Vec::new());
        store.insert_raw(None, &base);
        for depth in [16, 1, 16, 3, 1, 1, 1, 1] {
            let mut parent = base.clone();
            for _ in 0..depth {
                versions.push(edit_bytes(rng, &parent, 20));
                store.insert_raw(Some(&parent), versions.last().unwrap());
                parent = versions.last().unwrap().clone();
            }
        }
        let initial_bytes = store.get_content_bytes();
        // The second purge takes the snapshot that the first has made.
        for purged in [base, versions.remove(0)] {
            purge_and_erase(&store, &[&purged]).unwrap();
            assert!(store.get_content_bytes() < initial_bytes * 11 / 10, "size={size}");
            store.rebuild_index();
            store.assert_readable(KEY, &versions);
            for info in store.list_contents(KEY).unwrap() {
                let rank = store.get_info(KEY, info.content.hash).unwrap().unwrap().depth;
                assert!(info.depth <= rank && rank <= 16, "depth={} rank={rank}", info.depth);
            }
        }
    }
}
