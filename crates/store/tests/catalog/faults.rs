//! Seeded histories with faults, compared with the model after every recovery.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::{
    ChangeRecord, Content, ContentHash, CopySource, Entry, FileId, FilePath, Origin, Stamp,
    StorageKey, Version,
};
use deltastore_runtime::MemoryDisk;
use deltastore_store::{Applied, Catalog, CatalogOptions, LogPosition, Result, StoreError};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::model::{Model, Operation};
use crate::{
    METADATA_NAMES, PARTITION_COUNT, create_entry, create_record, list_versions, scrub_catalog,
};

const DEPOTS: [&str; 7] = ["art/", "Art/", "ART/", "art2/", "", "b\u{e9}/", "\u{1}/"];

struct Harness {
    disk: MemoryDisk,
    random: SmallRng,
    options: CatalogOptions,
    catalog: Catalog,
    model: Model,
    versions: Vec<Version>,
    synced_count: usize,
}

impl Harness {
    fn new(seed: u64) -> Self {
        // Shown if the test fails.
        println!("seed={seed}");
        let (disk, mut random) = (MemoryDisk::new(seed), SmallRng::seed_from_u64(seed));
        let memtable_bytes = *[1500, 20_000, 1 << 20].choose(&mut random).unwrap();
        let cache_bytes = *[0, 1 << 20].choose(&mut random).unwrap();
        let options =
            CatalogOptions { partition_count: PARTITION_COUNT, cache_bytes, memtable_bytes };
        let catalog = Catalog::open(disk.mount(), options, random.random()).unwrap();
        Self {
            disk,
            random,
            options,
            catalog,
            model: Model::default(),
            versions: Vec::new(),
            synced_count: 0,
        }
    }

    fn create_stamp(&mut self) -> Stamp {
        let time_us = match self.random.random_range(0..20) {
            0 => self.random.random_range(0..u64::MAX),
            1 => *[0, u64::MAX - 1].choose(&mut self.random).unwrap(),
            2..=8 => 1 << 50,
            _ => (1 << 50) + self.random.random_range(0..3000),
        };
        Stamp {
            time_us,
            site: (*["a", "b", "site-c"].choose(&mut self.random).unwrap()).into(),
            is_forced: self.random.random_ratio(1, 8),
        }
    }

    fn create_entry(&mut self, path: FilePath) -> Entry {
        let random = &mut self.random;
        let history: Vec<_> = self
            .versions
            .iter()
            .filter(|version| version.entry.path.get_folded() == path.get_folded())
            .collect();
        let parents = match random.random_range(0..10) {
            0 => Vec::new(),
            1 => history.choose_multiple(random, 20).map(|version| version.id).collect(),
            2 | 3 => history.choose(random).iter().map(|version| version.id).collect(),
            _ => history.last().iter().map(|version| version.id).collect(),
        };
        let mut entry = Entry {
            parents,
            storage_key: path.compute_storage_key(),
            path,
            ..create_entry("a", &[])
        };
        let content = Content {
            hash: ContentHash(random.random()),
            size: random.random::<u64>() >> random.random_range(0..64),
        };
        entry.content = random.random_ratio(4, 5).then_some(content);
        if let Some(source) = self.versions.choose(random).filter(|_| random.random_ratio(1, 8)) {
            entry.copied_from = Some(CopySource { path: source.entry.path.clone(), id: source.id });
            entry.storage_key = StorageKey(random.random());
        }
        let origin = Origin::ALL.choose(random).copied().filter(|&origin| origin != Origin::Rename);
        let source_file_id = random.random_ratio(1, 4).then(|| FileId(random.random()));
        let candidate = Entry { origin, source_file_id, ..entry.clone() };
        if candidate.check_origin().is_ok() {
            entry = candidate;
        }
        let attribute_count = random.random_range(0..8_usize).saturating_sub(5);
        entry.attributes = (0..attribute_count)
            .map(|index| ("n".repeat(index), "v".repeat(200 * index)))
            .collect();
        entry
    }

    fn create_change(&mut self) -> ChangeRecord {
        let depot = DEPOTS.choose(&mut self.random).unwrap();
        let entry_count = if self.random.random_ratio(1, 5) { 6 } else { 1 };
        let numbers: BTreeSet<u32> =
            (0..entry_count).map(|_| self.random.random_range(0..14)).collect();
        let paths =
            numbers.iter().map(|number| FilePath::try_from(format!("{depot}f{number}")).unwrap());
        let entries = paths.map(|path| self.create_entry(path)).collect();
        ChangeRecord { stamp: self.create_stamp(), ..create_record(self.random.random(), entries) }
    }

    fn run_operation(&mut self, operation: Operation) -> Result<()> {
        match &operation {
            Operation::PutMetadata(name, value) => self.catalog.put_metadata(name, value)?,
            Operation::Apply(record) => {
                let applied = self.catalog.apply_change(record)?;
                assert!(matches!(applied, Applied::Stored(stamp) if stamp <= record.stamp));
                if !self.versions.iter().any(|version| version.change_id == record.change.get_id())
                {
                    self.versions.extend(list_versions(record));
                }
            }
        }
        self.model.operations.push((self.catalog.get_position().sequence, operation));
        Ok(())
    }

    fn run_random_step(&mut self) -> Result<()> {
        let operation = match (
            self.random.random_range(0..20),
            self.model.operations.choose(&mut self.random).cloned(),
        ) {
            (0..=1, _) => {
                return self
                    .catalog
                    .sync()
                    .map(|()| self.synced_count = self.model.operations.len());
            }
            (2..=6, _) => return self.catalog.maintain().map(drop),
            (7, _) => {
                let name = METADATA_NAMES.choose(&mut self.random).unwrap().to_string();
                Operation::PutMetadata(
                    name,
                    vec![self.random.random(); self.random.random_range(0..500)],
                )
            }
            (8..=10, Some((_, Operation::Apply(record)))) => {
                Operation::Apply(ChangeRecord { stamp: self.create_stamp(), ..record })
            }
            _ => Operation::Apply(self.create_change()),
        };
        self.run_operation(operation)
    }

    fn check_catalog(&mut self) -> Result<()> {
        self.model.check_catalog(&self.catalog, &mut self.random)
    }

    /// Opens the catalog again; the first attempts may crash too.
    fn reopen_catalog(&mut self) {
        while self.random.random_ratio(1, 4) {
            self.disk.schedule_crash(self.random.random_range(0..15));
            drop(Catalog::open(self.disk.mount(), self.options, self.random.random()));
            self.disk.close_handles();
        }
        self.catalog =
            Catalog::open(self.disk.mount(), self.options, self.random.random()).unwrap();
    }

    fn keep_operations(&mut self, is_kept: impl FnMut(&(u64, Operation)) -> bool) {
        self.model.operations.retain(is_kept);
        self.versions =
            self.model.list_versions().into_iter().map(|(_, version)| version).collect();
    }

    /// Runs steps until one needs a recovery or the disk crashes. Returns the last position.
    fn run_faulty_steps(&mut self) -> LogPosition {
        let crash_count = self.disk.get_crash_count();
        for _ in 0..self.random.random_range(0..90) {
            match self.random.random_range(0..100) {
                0 => self.disk.fail_syncs(1),
                1 => self.disk.schedule_crash(self.random.random_range(0..20)),
                2 => self.disk.set_capacity(Some(
                    self.disk.get_used_bytes() + self.random.random_range(0..900),
                )),
                3..=12 => self.disk.set_capacity(None),
                _ => {}
            }
            let result = self.run_random_step();
            if self.disk.get_crash_count() > crash_count
                || matches!(result, Err(StoreError::NeedsRecovery(_)))
            {
                break;
            }
            assert!(
                matches!(result, Ok(()) | Err(StoreError::Full | StoreError::Io(_))),
                "{result:?}"
            );
        }
        self.disk.fail_syncs(0);
        self.catalog.get_position()
    }
}

/// Returns a disk with a checkpointed catalog, and the changes in it.
pub fn create_history(seed: u64, step_count: usize) -> (MemoryDisk, Vec<ChangeRecord>) {
    let mut harness = Harness::new(seed);
    (0..step_count).for_each(|_| harness.run_random_step().unwrap());
    harness.catalog.write_checkpoint().unwrap();
    harness.disk.mount().sync_directory().unwrap();
    (harness.disk, harness.model.list_changes().into_iter().map(|(_, record)| record).collect())
}

#[test]
fn long_histories_match_the_model() {
    for seed in 0..6 {
        let mut harness = Harness::new(seed);
        for _ in 0..12 {
            (0..200).for_each(|_| harness.run_random_step().unwrap());
            harness.check_catalog().unwrap();
        }
        scrub_catalog(&harness.catalog).unwrap();
    }
}

#[test]
fn crashes_full_disks_and_failed_fsyncs_keep_a_prefix_with_all_synced_operations() {
    for seed in 0..150 {
        let mut harness = Harness::new(seed);
        for _ in 0..8 {
            let crash_count = harness.disk.get_crash_count();
            let position = harness.run_faulty_steps();
            match harness.random.random_range(0..3) {
                0 if harness.catalog.recover(harness.random.random()).is_ok()
                    && harness.disk.get_crash_count() == crash_count => {}
                ending => {
                    if ending == 1 {
                        harness.disk.close_handles()
                    } else {
                        harness.disk.crash()
                    }
                    harness.reopen_catalog();
                }
            }
            harness.disk.evict_cache();
            let (sequence, synced_count) =
                (harness.catalog.resolve_position(position), harness.synced_count);
            let mut operation_count = 0;
            harness.keep_operations(|(operation_sequence, _)| {
                operation_count += 1;
                operation_count <= synced_count || *operation_sequence <= sequence
            });
            harness.synced_count = harness.model.operations.len();
            harness.check_catalog().unwrap();
            scrub_catalog(&harness.catalog).unwrap();
        }
    }
}

#[test]
fn flipped_index_byte_loses_nothing() {
    for seed in 0..60 {
        let mut harness = Harness::new(seed);
        (0..150).for_each(|_| harness.run_random_step().unwrap());
        harness.catalog.write_checkpoint().unwrap();
        let position = harness.catalog.get_position();
        harness.disk.flip_random_byte(|name| !name.ends_with(".log")).unwrap();
        let result = harness.check_catalog().and_then(|()| scrub_catalog(&harness.catalog));
        assert!(matches!(result, Err(StoreError::NeedsRecovery(_))));
        harness.catalog.recover(harness.random.random()).unwrap();
        assert_eq!(harness.catalog.resolve_position(position), position.sequence);
        harness.check_catalog().unwrap();
        scrub_catalog(&harness.catalog).unwrap();
    }
}

/// Returns the operations that survive the loss of the record at `address`.
fn remove_damaged_operation(model: &Model, address: u64, starts: &BTreeMap<u64, u64>) -> Model {
    let (mut survivors, mut known_ids, mut stored_changes) =
        (Model::default(), BTreeSet::new(), BTreeSet::new());
    let mut previous_sequence = 0;
    for (sequence, operation) in &model.operations {
        let has_record = std::mem::replace(&mut previous_sequence, *sequence) < *sequence;
        let mut is_kept = has_record && !(starts[sequence]..*sequence).contains(&address);
        if let Operation::Apply(record) = operation {
            let id = record.change.get_id();
            let mut parents = record.change.get_entries().iter().flat_map(|entry| &entry.parents);
            is_kept &= match stored_changes.insert(id) {
                true => parents.all(|parent| known_ids.contains(parent)),
                false => known_ids.contains(&id.get_version_id(0)),
            };
            known_ids.extend(list_versions(record).map(|version| version.id).filter(|_| is_kept));
        }
        survivors.operations.extend(is_kept.then(|| (*sequence, operation.clone())));
    }
    survivors
}

#[test]
fn flipped_log_byte_loses_only_its_record_and_descendants_until_they_are_applied_again() {
    for seed in 0..150 {
        let mut harness = Harness::new(seed);
        let first_address = harness.catalog.get_position().sequence;
        (0..120).for_each(|_| harness.run_random_step().unwrap());
        harness.catalog.sync().unwrap();
        let (position, original) = (harness.catalog.get_position(), harness.model.clone());
        let address = harness.random.random_range(0..position.sequence);
        harness.disk.flip_byte("catalog-0000000000000000.log", address);
        let result = harness.check_catalog().and_then(|()| scrub_catalog(&harness.catalog));
        assert!(matches!(result, Err(StoreError::NeedsRecovery(_))));
        harness.catalog.recover(harness.random.random()).unwrap();
        assert_eq!(harness.catalog.resolve_position(position), 0);

        let ends: BTreeSet<u64> =
            original.operations.iter().map(|(sequence, _)| *sequence).collect();
        let starts =
            ends.iter().copied().zip([first_address].into_iter().chain(ends.iter().copied()));
        harness.model = remove_damaged_operation(&original, address, &starts.collect());
        harness.keep_operations(|_| true);
        harness.check_catalog().unwrap();
        original
            .operations
            .into_iter()
            .for_each(|(_, operation)| harness.run_operation(operation).unwrap());
        harness.check_catalog().unwrap();
        harness.catalog.sync().unwrap();
        harness.disk.crash();
        harness.reopen_catalog();
        harness.check_catalog().unwrap();
        scrub_catalog(&harness.catalog).unwrap();
    }
}
