//! Superseded encodings stay readable until their release or a purge, and no longer.

use deltastore_model::StorageKey;
use deltastore_store::{ContentOptions, EncodingInfo};
use fastrand::Rng;
use xxhash_rust::xxh3::xxh3_64;

use crate::support::*;

/// An encoding and its bytes.
type Stored = (EncodingInfo, Vec<u8>);

fn create_store(retains_superseded: bool) -> Fixture {
    let (options, segment_bytes) = (create_unpadded_options(), 256 << 10);
    Fixture::with_options(0, ContentOptions { retains_superseded, segment_bytes, ..options })
}

fn read_current(store: &Fixture, key: StorageKey, content: &[u8]) -> Stored {
    let info = store.describe_encoding(key, compute_hash(content)).unwrap().unwrap();
    (info, store.read_encoding(&info, 0..info.stored_bytes, None).unwrap().unwrap().into())
}

fn is_readable(store: &Fixture, (info, bytes): &Stored) -> bool {
    let result = store.read_encoding(info, 0..info.stored_bytes, Some(xxh3_64(bytes)));
    result.unwrap().is_some_and(|actual| actual == bytes)
}

/// Purges another content, which compacts the segment of the latest records.
fn compact_last_segment(store: &mut Fixture) {
    let content = create_random_bytes(&mut Rng::with_seed(2), 100);
    let key = StorageKey([1; 8]);
    store.insert(create_raw_request(key, None, &content)).unwrap();
    store.purge_contents(key, &[compute_hash(&content)]).unwrap();
    while store.erase_purged_bytes().unwrap() {}
}

#[test]
fn dropped_and_recompressed_encodings_outlast_restarts_and_compactions_until_their_release() {
    for size in [5_000, 100_000] {
        let (mut store, rng) = (create_store(true), &mut Rng::with_seed(1));
        let (dropped, text) = (create_random_bytes(rng, size), create_text(rng, 4 * size));
        store.insert(create_raw_request(OTHER_KEY, None, &dropped)).unwrap();
        store.insert_raw(None, &text);
        let stored = [read_current(&store, OTHER_KEY, &dropped), read_current(&store, KEY, &text)];
        store.drop_key(OTHER_KEY);
        while store.recompress(u64::MAX).unwrap() {}
        assert_ne!(read_current(&store, KEY, &text), stored[1]);
        store.sync().unwrap();
        let steps: [fn(&mut Fixture); 5] = [
            Fixture::crash_and_reopen,
            Fixture::rebuild_index,
            compact_last_segment,
            Fixture::crash_and_reopen,
            Fixture::rebuild_index,
        ];
        for step in steps {
            step(&mut store);
            store.remove_orphaned_attachments().unwrap();
            store.run_maintenance();
            assert!(stored.iter().all(|item| is_readable(&store, item)), "size={size}");
            assert!(!store.has_key(OTHER_KEY).unwrap());
            assert_eq!(store.get_statistics().content_count, 1);
        }
        let used_bytes = store.disk.get_used_bytes();
        let retained = store.list_retained(None, usize::MAX).unwrap();
        assert_eq!(retained.len(), 2);
        retained.into_iter().for_each(|item| store.release_retained(item).unwrap());
        store.run_maintenance();
        assert!(store.list_retained(None, 1).unwrap().is_empty() && !store.may_have_retained());
        assert!(stored.iter().all(|item| !is_readable(&store, item)));
        assert!(store.disk.get_used_bytes() < used_bytes - size as u64, "size={size}");
        store.assert_readable(KEY, &[text]);
    }
}

#[test]
fn purge_erases_the_superseded_deltas_on_its_content() {
    for (retains_superseded, drops_key) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut store = create_store(retains_superseded);
        // The purged content is an attachment, so its erasure compacts no segment.
        let mut rng = Rng::with_seed(1);
        let base = create_random_bytes(&mut rng, 100_000);
        let dependant = edit_bytes(&mut rng, &base, 300);
        store.insert_history(KEY, &[base.clone(), dependant.clone()]);
        let delta = read_current(&store, KEY, &dependant);
        assert_eq!(delta.0.base, Some(compute_hash(&base)));
        store.insert(create_raw_request(OTHER_KEY, None, &base[..20_000])).unwrap();
        if drops_key {
            store.drop_key(KEY);
        }
        store.purge_contents(KEY, &[compute_hash(&base)]).unwrap();
        while store.erase_purged_bytes().unwrap() {}
        for restart in [Fixture::crash_and_reopen, Fixture::rebuild_index] {
            restart(&mut store);
            let files = store.disk.take_snapshot();
            let has_delta = |file: &Vec<u8>| file.windows(delta.1.len()).any(|w| w == delta.1);
            assert!(!files.values().any(has_delta), "{retains_superseded} {drops_key}");
            assert!(!is_readable(&store, &delta));
        }
    }
}

#[test]
fn full_compaction_erases_dropped_contents_and_keeps_the_others() {
    for (retains_superseded, size) in [(false, 1000), (true, 1000), (true, 100_000)] {
        let (mut store, mut rng) = (create_store(retains_superseded), Rng::with_seed(1));
        let [dropped, kept] = [size, 20_000].map(|size| create_random_bytes(&mut rng, size));
        store.insert(create_raw_request(KEY, None, &dropped)).unwrap();
        store.insert(create_raw_request(OTHER_KEY, None, &kept)).unwrap();
        store.drop_key(KEY);
        store.run_maintenance();
        store.sync().unwrap();
        let has_dropped_bytes = |store: &Fixture| {
            let files = store.disk.take_snapshot();
            files.values().any(|file| file.windows(64).any(|bytes| *bytes == dropped[100..164]))
        };
        assert!(has_dropped_bytes(&store));
        for _ in 0..2 {
            let end = store.begin_full_compaction().unwrap();
            while store.compact_before(end).unwrap() {}
            store.crash_and_reopen();
            assert!(!has_dropped_bytes(&store), "{retains_superseded} {size}");
            assert!(!store.has_key(KEY).unwrap());
            store.assert_readable(OTHER_KEY, std::slice::from_ref(&kept));
        }
    }
}
