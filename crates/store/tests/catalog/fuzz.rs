//! Mutated files whose checksums are valid, so that the decoders behind the checksums are reached.
//! Such bytes may give any answer, but no panic, endless loop or unbounded allocation.

use deltastore_model::{ChangeRecord, LogEntry, LogOperation, NumberQuery, PathPrefix, PathSet};
use deltastore_runtime::MemoryDisk;
use deltastore_store::encoding::{CHECKSUM_BYTES, compute_checksum, strip_checksum};
use deltastore_store::log::{Log, ScanItem};
use deltastore_store::{
    Catalog, ComparisonQuery, FileSelection, ListQuery, NumberingQuery, Result,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{OPTIONS, PARTITION_COUNT, list_versions, scrub_catalog};

fn mutate_bytes(bytes: &mut [u8], random: &mut SmallRng) {
    for _ in 0..random.random_range(1..4) {
        // Lengths and offsets are concentrated at both ends.
        let offset_max = bytes.len().min([8, 60, usize::MAX][random.random_range(0..3)]);
        let offset = random.random_range(0..offset_max);
        let start = if random.random_ratio(1, 4) { bytes.len() - 1 - offset } else { offset };
        match random.random_range(0..3) {
            0 => bytes[start] ^= 1 << random.random_range(0..8),
            1 => bytes[start] = random.random(),
            _ => bytes[start..]
                .iter_mut()
                .take(random.random_range(1..11))
                .for_each(|byte| *byte = 0xff),
        }
    }
}

fn number_changes(catalog: &Catalog, partition: u16) -> Result<()> {
    let plan =
        catalog.plan_numbering(partition, &NumberingQuery { limit: 4, ..Default::default() })?;
    let operations =
        plan.changes.iter().map(|&(id, time_us)| LogOperation::Number { id, time_us }).collect();
    let entry = LogEntry { previous: catalog.get_log_head(partition)?, operations };
    catalog.apply_log_entry(partition, &entry).map(drop)
}

/// Returns a history whose first changes have numbers.
fn create_history(seed: u64, step_count: usize) -> (MemoryDisk, Vec<ChangeRecord>) {
    let (disk, records) = crate::faults::create_history(seed, step_count);
    let catalog = crate::open_catalog(&disk, u64::MAX);
    for partition in (0..PARTITION_COUNT as u16).cycle().take(3 * PARTITION_COUNT) {
        number_changes(&catalog, partition).unwrap();
    }
    catalog.write_checkpoint().unwrap();
    (disk, records)
}

fn read_numbers_and_tree(catalog: &Catalog, record: &ChangeRecord) -> Result<()> {
    let (depot, id) = (record.change.get_depot(), record.change.get_id());
    catalog.list_changes_by_id(depot, id..=id, 2)?;
    catalog.find_numbered_change(depot, NumberQuery::Time(record.get_log_time_us()))?;
    if let Some(change) = catalog.find_numbered_change(depot, NumberQuery::Change(id))?
        && let Ok(prefix) = PathPrefix::parse(&format!("{depot}/"))
    {
        let (numbers, selection) = ([0, change.number], FileSelection::Changed(None));
        catalog.compare_trees(&ComparisonQuery { prefix, numbers, selection, limit: 1000 })?;
    }
    Ok(())
}

/// Calls every query and every kind of write, and returns how many calls failed.
fn count_errors(catalog: &Catalog, records: &[ChangeRecord]) -> usize {
    let mut results: Vec<Result<()>> =
        vec![scrub_catalog(catalog), catalog.get_metadata("layout").map(drop)];
    let query = ListQuery { limit: 1000, ..Default::default() };
    results
        .push(catalog.list_files(&query, &|_| Some(catalog.get_position().sequence / 2)).map(drop));
    results.push(
        catalog.list_changed_files(&PathSet::for_prefix(""), &0.into(), u64::MAX, 1000).map(drop),
    );
    results.push(catalog.scan_contents(0, 1000, &|_| true).map(drop));
    for partition in 0..PARTITION_COUNT as u16 {
        results.push(catalog.summarize(partition, 1..u64::MAX).map(drop));
        results.push(catalog.list_change_keys(partition, 0..u64::MAX, 1000).map(drop));
        results.push(catalog.list_log_entries(partition, 0, usize::MAX).map(drop));
        results.push(number_changes(catalog, partition));
    }
    for record in records {
        results.push(read_numbers_and_tree(catalog, record));
        for version in list_versions(record) {
            results.push(catalog.get_change(version.id).map(drop));
            results.push(catalog.get_heads(&version.entry.path).map(drop));
            results.push(catalog.get_log(&version.entry.path, u64::MAX, None, 10).map(drop));
        }
        let mut restamped = record.clone();
        restamped.stamp.time_us /= 2;
        results.push(catalog.apply_change(&restamped).map(drop));
    }
    results.push(catalog.write_checkpoint());
    results.iter().filter(|result| result.is_err()).count()
}

#[test]
fn mutated_log_records_do_not_panic() {
    let (disk, records) = create_history(1, 50);
    let log = Log::open(disk.mount(), "catalog", u64::MAX, 0).unwrap();
    let get_payload =
        |item| if let Ok(ScanItem::Record(record)) = item { Some(record.payload) } else { None };
    let payloads: Vec<_> = log.scan(0..u64::MAX).filter_map(get_payload).collect();
    let mut error_count = 0;
    for seed in 0..400 {
        let (disk, mut random) = (MemoryDisk::new(seed), SmallRng::seed_from_u64(seed));
        let log = Log::open(disk.mount(), "catalog", u64::MAX, 0).unwrap();
        for mut payload in payloads.clone() {
            if random.random_ratio(1, 10) {
                mutate_bytes(&mut payload, &mut random);
            }
            let length = if random.random_ratio(1, 50) {
                random.random_range(0..payload.len())
            } else {
                payload.len()
            };
            log.append(&[&payload[..length]]).unwrap();
        }
        error_count += Catalog::open(disk.mount(), OPTIONS, 1)
            .map_or(1, |catalog| count_errors(&catalog, &records));
    }
    assert!(error_count > 0, "no mutation reached a decoder");
}

/// Returns the range and the checksum seed of each part of a run or a manifest.
fn list_parts(name: &str, bytes: &[u8]) -> Vec<(std::ops::Range<usize>, u64)> {
    let digits = name.strip_prefix("catalog-").and_then(|name| name.strip_suffix(".run"));
    let run_id = digits.map_or(0, |digits| u64::from_str_radix(digits, 16).unwrap());
    let (mut parts, mut start) = (Vec::new(), 0);
    for end in 1..=bytes.len() {
        let seed = run_id.rotate_left(40) ^ start as u64;
        if strip_checksum(&bytes[start..end], seed).is_some() {
            parts.push((start..end - CHECKSUM_BYTES, seed));
            start = end;
        }
    }
    parts
}

#[test]
fn mutated_index_blocks_do_not_panic() {
    let (disk, records) = create_history(2, 250);
    let (original, mut parts) = (disk.take_snapshot(), Vec::new());
    for (name, bytes) in original.iter().filter(|(name, _)| !name.ends_with(".log")) {
        parts.extend(list_parts(name, bytes).into_iter().map(|part| (name, part)));
    }
    let mut error_count = 0;
    for seed in 0..800 {
        let (mut snapshot, mut random) = (original.clone(), SmallRng::seed_from_u64(seed));
        let (name, (range, checksum_seed)) = parts[random.random_range(0..parts.len())].clone();
        let bytes = snapshot.get_mut(name).unwrap();
        mutate_bytes(&mut bytes[range.clone()], &mut random);
        let checksum = compute_checksum(&bytes[range.clone()], checksum_seed);
        bytes[range.end..][..CHECKSUM_BYTES].copy_from_slice(&checksum);
        disk.restore_snapshot(&snapshot);
        let records = &records[seed as usize % 10 * 10..][..10];
        error_count += Catalog::open(disk.mount(), OPTIONS, 1)
            .map_or(1, |catalog| count_errors(&catalog, records));
    }
    assert!(error_count > 0, "no mutation reached a decoder");
}
