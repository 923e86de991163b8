//! The index against a `BTreeMap`, under crashes, damage, a full disk and failed fsyncs.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use deltastore_runtime::MemoryDisk;
use deltastore_store::StoreError;
use deltastore_store::encoding::push_checksum;
use deltastore_store::index::{Index, IndexBatch, IndexOptions};
use deltastore_store::log::Log;
use deltastore_store::replay::flush_index;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

fn open_store(disk: &MemoryDisk, cache_bytes: usize) -> (Log, Index) {
    let options = IndexOptions {
        cache_bytes,
        memtable_bytes: 4096,
        needs_filter: |key| key.first() != Some(&0),
    };
    let index = Index::open(disk.mount(), "test", options).unwrap();
    (Log::open(disk.mount(), "test", 1 << 20, index.get_log_end()).unwrap(), index)
}

/// A small alphabet gives repeated keys, and keys that are prefixes of others.
fn create_key(random: &mut SmallRng) -> Vec<u8> {
    let length = if random.random_ratio(1, 20) {
        random.random_range(13..40)
    } else {
        random.random_range(0..7)
    };
    let zero_count = if length > 12 && random.random() { 13 } else { 0 };
    (0..length)
        .map(|index| if index < zero_count { 0 } else { [0, 1, 255][random.random_range(0..3)] })
        .collect()
}

fn write_random_batch(
    log: &Log,
    index: &Index,
    map: &mut Map,
    random: &mut SmallRng,
) -> Result<(), StoreError> {
    let (log_end, mut batch) = (log.append(&[])?.end, IndexBatch::default());
    let operation_count_max = if random.random_ratio(1, 100) { 10_000 } else { 60 };
    for _ in 0..random.random_range(1..operation_count_max) {
        let key = create_key(random);
        if random.random_ratio(1, 4) {
            batch.delete(&key);
            map.remove(&key);
        } else {
            let length = if random.random_ratio(1, 10) { 700 } else { random.random_range(0..9) };
            let value = vec![random.random(); length];
            batch.put(&key, &value);
            map.insert(key, value);
        }
    }
    index.write(batch, log_end);
    if index.is_memtable_full() {
        index.freeze();
    }
    Ok(())
}

fn check_reads(index: &Index, map: &Map, random: &mut SmallRng) -> Result<(), StoreError> {
    for _ in 0..20 {
        let key = create_key(random);
        assert_eq!(index.get(&key)?.map(|value| value.to_vec()).as_ref(), map.get(&key));
    }
    let (start, end) = (create_key(random), random.random_bool(0.5).then(|| create_key(random)));
    let limit = [0, 1, 7, usize::MAX][random.random_range(0..4)];
    let entries = index.scan(&start, end.as_deref(), limit)?;
    let expected =
        map.range(start..).take_while(|(key, _)| end.as_ref().is_none_or(|end| *key < end));
    let expected = expected.take(limit).map(|(key, value)| (&**key, &**value));
    assert!(entries.iter().map(|(key, value)| (&**key, &**value)).eq(expected));
    Ok(())
}

#[test]
fn faults_return_the_index_to_the_state_of_a_synced_log_position() {
    for seed in 0..60 {
        let (disk, mut random) = (MemoryDisk::new(seed), SmallRng::seed_from_u64(seed));
        let (mut log, mut index) = open_store(&disk, 20_000);
        let (mut map, mut states) = (Map::new(), BTreeMap::from([(0, Map::new())]));
        for _ in 0..300 {
            let crash_count = disk.get_crash_count();
            match random.random_range(0..100) {
                0 => disk.schedule_crash(random.random_range(0..12)),
                1 => disk.fail_syncs(1),
                2 => disk.set_capacity(Some(disk.get_used_bytes() + random.random_range(0..3000))),
                3..=9 => disk.set_capacity(None),
                _ => {}
            }
            let result = match random.random() {
                true => index.maintain(&log).map(drop),
                false => write_random_batch(&log, &index, &mut map, &mut random),
            };
            states.entry(index.get_log_end()).or_insert_with(|| map.clone());
            if disk.get_crash_count() > crash_count
                || matches!(result, Err(StoreError::NeedsRecovery(_)))
            {
                disk.fail_syncs(0);
                disk.crash();
                (log, index) = open_store(&disk, 20_000);
                assert!(index.get_log_end() <= log.get_end(), "seed={seed}");
                states.retain(|&log_end, _| log_end <= index.get_log_end());
                map = states[&index.get_log_end()].clone();
            }
            check_reads(&index, &map, &mut random).unwrap();
        }
        assert!(index.get_disk_bytes() > 0, "seed={seed}");
    }
}

fn scrub_index(index: &Index) -> Result<(), StoreError> {
    let mut cursor = 0;
    while let Some(next) = index.scrub(cursor, 1)? {
        cursor = next;
    }
    Ok(())
}

#[test]
fn flipped_byte_is_detected_and_never_gives_a_wrong_answer() {
    let (disk, mut random) = (MemoryDisk::new(0), SmallRng::seed_from_u64(0));
    let ((log, index), mut map) = (open_store(&disk, 0), Map::new());
    for _ in 0..250 {
        write_random_batch(&log, &index, &mut map, &mut random).unwrap();
    }
    index.freeze();
    flush_index(&log, &index).unwrap();
    scrub_index(&index).unwrap();
    let snapshot = disk.take_snapshot();
    for _ in 0..600 {
        disk.restore_snapshot(&snapshot);
        let (_, index) = open_store(&disk, 0);
        let flipped = disk.flip_random_byte(|name| !name.ends_with(".log"));
        let result = check_reads(&index, &map, &mut random).and_then(|()| scrub_index(&index));
        assert!(matches!(result, Err(StoreError::NeedsRecovery(_))), "{flipped:?}");
        index.recover().unwrap();
        assert_eq!((index.get_log_end(), index.scan(&[], None, 1).unwrap().len()), (0, 0));
    }
}

#[test]
fn merges_bound_the_run_count_and_drop_deleted_entries() {
    let disk = MemoryDisk::new(0);
    let (log, index) = open_store(&disk, 1 << 20);
    for round in 0..64_u32 {
        let mut batch = IndexBatch::default();
        batch.put(&round.to_be_bytes(), &[0; 1000]);
        batch.delete(&round.wrapping_sub(1).to_be_bytes());
        index.write(batch, log.append(&[]).unwrap().end);
        index.freeze();
        flush_index(&log, &index).unwrap();
    }
    assert_eq!(
        disk.mount().list_files().unwrap().iter().filter(|name| name.ends_with(".run")).count(),
        1
    );
    assert!(index.get_disk_bytes() < 1200);
}

#[test]
fn concurrent_scans_see_whole_batches() {
    let (log, index) = open_store(&MemoryDisk::new(0), 1 << 20);
    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                index.maintain(&log).unwrap();
                let entries = index.scan(&[], None, usize::MAX).unwrap();
                assert!(entries.is_empty() || entries.len() == 50);
                assert!(entries.iter().all(|(_, value)| *value == entries[0].1));
            }
        });
        for round in 0..1000_u32 {
            let mut batch = IndexBatch::default();
            (0..50).for_each(|key| batch.put(&[key], &round.to_be_bytes()));
            index.write(batch, log.append(&[]).unwrap().end);
            if round % 10 == 0 {
                index.freeze();
            }
        }
        is_done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn newer_manifest_version_is_refused() {
    let (disk, mut manifest) = (MemoryDisk::new(0).mount(), vec![2, 0]);
    push_checksum(&mut manifest, 0, 0);
    disk.open_file("test.manifest").unwrap().write_all_at(&manifest, 0).unwrap();
    let options = IndexOptions { cache_bytes: 0, memtable_bytes: 1, needs_filter: |_| true };
    let error = Index::open(disk, "test", options).err().unwrap();
    assert!(error.to_string().contains("file=test.manifest has format_version=2"), "{error}");
}

#[test]
fn run_with_many_groups_returns_every_key_with_any_cache_size() {
    let create_key = |number: u32| format!("directory/{:07}", number * 2).into_bytes();
    let disk = MemoryDisk::new(0);
    let ((log, index), mut batch) = (open_store(&disk, 0), IndexBatch::default());
    (0..30_000).for_each(|number| batch.put(&create_key(number), &[number as u8; 30]));
    index.write(batch, log.append(&[]).unwrap().end);
    index.freeze();
    flush_index(&log, &index).unwrap();
    for cache_bytes in [0, 30_000, 8 << 20] {
        let (_, index) = open_store(&disk, cache_bytes);
        for number in 0..30_000 {
            let mut key = create_key(number);
            assert_eq!(*index.get(&key).unwrap().unwrap(), [number as u8; 30]);
            key.push(0);
            let successor = index.scan(&key, None, 1).unwrap().pop().map(|(key, _)| key.to_vec());
            assert_eq!(successor, (number < 29_999).then(|| create_key(number + 1)));
        }
    }
}

#[test]
fn start_on_a_full_disk_releases_the_parity_until_there_is_space() {
    let disk = MemoryDisk::new(0);
    let (log, index) = open_store(&disk, 0);
    // Only the index of a log of 16 MiB has parity.
    let (log_end, mut batch) =
        (log.append(&[&vec![1; 16 << 20]]).unwrap().end, IndexBatch::default());
    batch.put(b"key", b"value");
    index.write(batch, log_end);
    index.freeze();
    flush_index(&log, &index).unwrap();
    let used_bytes = disk.get_used_bytes();
    disk.set_capacity(Some(used_bytes));
    disk.close_handles();

    let (log, index) = open_store(&disk, 0);
    assert_eq!(index.scrub(0, u64::MAX).unwrap(), None);
    log.append(&[&[1; 10_000]]).and_then(|_| log.sync()).unwrap();
    assert_eq!(index.get(b"key").unwrap().as_deref(), Some(&b"value"[..]));
    disk.set_capacity(None);
    index.scrub(0, u64::MAX).unwrap();
    assert!(disk.get_used_bytes() >= used_bytes + 10_000);
}

#[test]
fn flush_waits_while_it_would_take_most_of_the_free_space() {
    let disk = MemoryDisk::new(0);
    let ((log, index), mut batch) = (open_store(&disk, 0), IndexBatch::default());
    (0..100_u8).for_each(|key| batch.put(&[key], &[key; 1000]));
    index.write(batch, log.append(&[]).unwrap().end);
    index.freeze();
    log.sync().unwrap();
    let used_bytes = disk.get_used_bytes();
    disk.set_capacity(Some(used_bytes + 150_000));
    flush_index(&log, &index).unwrap();
    assert_eq!((disk.get_used_bytes(), index.get_checkpoint()), (used_bytes, 0));
    assert_eq!(index.get(&[7]).unwrap().as_deref(), Some(&[7; 1000][..]));
    disk.set_capacity(Some(used_bytes + 300_000));
    flush_index(&log, &index).unwrap();
    assert_eq!(index.get_checkpoint(), log.get_end());
}
