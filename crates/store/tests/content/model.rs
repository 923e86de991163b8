//! Random operations and disk faults, checked against a model of what the store must hold.
//!
//! `CONTENT_MODEL_SEEDS=START..END` selects the seeds.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::StorageKey;
use deltastore_store::cache::ContentCache;
use deltastore_store::{ContentOptions, Result, StoreError};
use fastrand::Rng;
use rayon::prelude::*;

use crate::support::*;

const DEFAULT_SEEDS: &str = "0..150";
const STEP_COUNT: usize = 250;
const KEY_COUNT: u8 = 3;

/// A storage key and an index into `Simulation::versions`.
type Item = (StorageKey, usize);

#[derive(Clone, Default)]
struct State {
    items: BTreeSet<Item>,
    metadata: Option<u64>,
}

struct Simulation {
    rng: Rng,
    store: Fixture,
    versions: Vec<Vec<u8>>,
    /// The state after each write since the last sync, which is the first. A crash keeps one.
    states: Vec<State>,
    /// The items that may have a tombstone.
    purged_items: BTreeSet<Item>,
    allows_flips: bool,
    crash_count: u64,
    is_disk_limited: bool,
    is_fsync_failing: bool,
    /// Once set, damaged drop records and metadata records may revive contents and lose values.
    has_flipped: bool,
}

impl Simulation {
    fn new(seed: u64, allows_flips: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let options = ContentOptions {
            cache: ContentCache::new([0, 20_000, MIB][rng.usize(..3)]),
            memtable_bytes: rng.usize(500..20_000),
            segment_bytes: rng.u64(2_000..40_000),
            inline_bytes_max: rng.usize(200..6_000),
            reencode_size_max: rng.u64(..6_000),
            ..create_options()
        };
        Self {
            rng,
            store: Fixture::with_options(seed, options),
            versions: Vec::new(),
            states: vec![State::default()],
            purged_items: BTreeSet::new(),
            allows_flips,
            crash_count: 0,
            is_disk_limited: false,
            is_fsync_failing: false,
            has_flipped: false,
        }
    }

    fn get_state(&self) -> &State {
        self.states.last().unwrap()
    }

    /// Runs a write. After an error it may or may not have happened, which `resolve_state` decides.
    fn apply_write(
        &mut self,
        change: impl FnOnce(&mut State),
        write: impl FnOnce(&Fixture) -> Result<()>,
    ) -> Result<()> {
        let mut state = self.get_state().clone();
        change(&mut state);
        let result = write(&self.store);
        if !matches!(result, Err(StoreError::Full)) {
            self.states.push(state);
        }
        result
    }

    fn insert_version(&mut self, key: StorageKey) -> Result<()> {
        let items = self.get_state().items.iter().filter(|item| item.0 == key);
        let held: Vec<usize> = items.map(|item| item.1).collect();
        let parent_index = match self.rng.u8(..10) {
            0 => self.rng.choice(0..self.versions.len()),
            1 => self.rng.choice(held.iter().copied()),
            _ => held.last().copied(),
        };
        let parent = parent_index.map(|index| self.versions[index].clone());
        let length = self.rng.usize(..8_000);
        let bytes = match (&parent, self.rng.u8(..24)) {
            (None, _) | (_, 0) => create_text(&mut self.rng, length),
            (_, 1) => self.versions[self.rng.usize(..self.versions.len())].clone(),
            (Some(parent), _) => edit_bytes(&mut self.rng, parent, 1 + length / 40),
        };
        let index = self.versions.iter().position(|other| *other == bytes).unwrap_or_else(|| {
            self.versions.push(bytes.clone());
            self.versions.len() - 1
        });
        if self.purged_items.contains(&(key, index)) {
            return Ok(());
        }
        let base = parent.as_deref().filter(|_| held.contains(&parent_index.unwrap()));
        let encoded = create_encoded_request(key, encode_content(base, &bytes), &bytes);
        let input_kind = self.rng.u8(..3);
        let insert = |store: &Fixture| {
            let inserted = match input_kind {
                0 => store.insert(create_raw_request(key, parent.as_deref(), &bytes)),
                1 => store.insert(encoded),
                _ => store.insert_replicated(encoded),
            };
            inserted.map(|inserted| assert_eq!(inserted.content.hash, compute_hash(&bytes)))
        };
        self.apply_write(|state| _ = state.items.insert((key, index)), insert)
    }

    fn purge_version(&mut self) -> Result<()> {
        let items = self.get_state().items.clone();
        // A flip may revive a purged content, whose tombstone then refuses its repair.
        let Some(item @ (key, index)) = self.rng.choice(items).filter(|_| !self.allows_flips)
        else {
            return Ok(());
        };
        let hash = compute_hash(&self.versions[index]);
        self.purged_items.insert(item);
        let purge = |store: &Fixture| store.purge_contents(key, &[hash]);
        self.apply_write(|state| _ = state.items.remove(&item), purge)?;
        while self.store.erase_purged_bytes()? {}
        Ok(())
    }

    fn run_operation(&mut self) -> Result<()> {
        let key = StorageKey([self.rng.u8(..KEY_COUNT); 8]);
        match self.rng.u8(..100) {
            0..55 => self.insert_version(key)?,
            55..57 => self.apply_write(
                |state| state.items.retain(|item| item.0 != key),
                |store| store.finish_drop(store.begin_drop(key)).map(|is_done| assert!(is_done)),
            )?,
            57..62 => {
                let value = self.rng.u64(..);
                let put = |store: &Fixture| store.put_metadata("name", &value.to_le_bytes());
                self.apply_write(|state| state.metadata = Some(value), put)?;
            }
            62..74 => {
                self.store.sync()?;
                self.states = vec![self.get_state().clone()];
            }
            74..88 => _ = self.store.maintain()?,
            88..91 => _ = self.store.recompress(4_000)?,
            91..94 => self.purge_version()?,
            _ => {
                let items = self.get_state().items.clone();
                if let Some((key, index)) = self.rng.choice(items) {
                    self.store.read_content(key, &self.versions[index])?;
                }
            }
        }
        Ok(())
    }

    fn inject_fault(&mut self) {
        let disk = &self.store.disk;
        match self.rng.u8(..100) {
            0..2 => disk.schedule_crash(self.rng.u64(..8)),
            2 => disk.close_handles(),
            3 => {
                disk.fail_syncs(1);
                self.is_fsync_failing = true;
            }
            4..6 => {
                disk.set_capacity(Some(disk.get_used_bytes() + self.rng.u64(..3_000)));
                self.is_disk_limited = true;
            }
            6..16 => {
                disk.set_capacity(None);
                self.is_disk_limited = false;
            }
            16 if self.allows_flips => self.flip_and_repair(),
            17..20 => {
                let index = self.rng.u64(..12);
                disk.fail_operations(index..index + 1);
                self.is_fsync_failing = true;
            }
            _ => {}
        }
    }

    /// Removes all pending faults and restarts, with or without a power cut.
    fn restart(&mut self) {
        let disk = &self.store.disk;
        if self.rng.bool() {
            disk.crash()
        } else {
            disk.close_handles()
        }
        disk.fail_syncs(0);
        disk.fail_operations(0..0);
        disk.set_capacity(None);
        // A scheduled crash may also hit the recovery.
        while let Err(error) = self.store.reopen() {
            assert!(self.has_crashed(), "open failed: {error}");
        }
        self.crash_count = self.store.disk.get_crash_count();
        (self.is_disk_limited, self.is_fsync_failing) = (false, false);
    }

    fn has_crashed(&mut self) -> bool {
        let crash_count = self.store.disk.get_crash_count();
        std::mem::replace(&mut self.crash_count, crash_count) != crash_count
    }

    /// Reads all that the store lists. Contents that a damaged drop record revived may be broken.
    fn read_state(&self) -> Result<State> {
        let hashes = self.versions.iter().map(|bytes| compute_hash(bytes));
        let indexes: BTreeMap<_, _> = hashes.zip(0..).collect();
        let (mut items, mut content_bytes) = (BTreeSet::new(), 0);
        for key in (0..KEY_COUNT).map(|byte| StorageKey([byte; 8])) {
            for info in self.store.list_contents(key)? {
                content_bytes += info.stored_bytes;
                match self.store.verify(key, info.content.hash) {
                    Err(StoreError::Corrupt(_)) if self.has_flipped => continue,
                    result => assert!(result?.depth <= 16),
                }
                let index = indexes[&info.content.hash];
                self.store.read_content(key, &self.versions[index])?;
                items.insert((key, index));
            }
        }
        assert_eq!(self.store.get_statistics().content_bytes, content_bytes);
        let value = self.store.get_metadata("name")?;
        Ok(State {
            items,
            metadata: value.map(|value| u64::from_le_bytes(value.try_into().unwrap())),
        })
    }

    /// Repeats `operation` until no crash or recovery interrupts it.
    fn retry_operation<T>(&mut self, operation: impl Fn(&Self) -> Result<T>) -> T {
        loop {
            let result = operation(self);
            match result {
                _ if self.has_crashed() => self.restart(),
                Ok(value) => return value,
                Err(StoreError::NeedsRecovery(_)) if self.has_flipped => {
                    if self.store.recover().is_err() {
                        self.restart();
                    }
                }
                Err(error) => panic!("{error}"),
            }
        }
    }

    /// Checks that the store holds the state after some prefix of the unsynced writes.
    fn resolve_state(&mut self) {
        let actual = self.retry_operation(Self::read_state);
        let matches = |state: &State| {
            if self.has_flipped {
                actual.items.is_superset(&state.items)
            } else {
                (&actual.items, actual.metadata) == (&state.items, state.metadata)
            }
        };
        assert!(self.states.iter().any(matches), "no prefix of the writes gives the stored state");
        assert!(self.has_flipped || self.store.get_loss_count() == 0);
        self.states = vec![actual];
    }

    /// After a flip no read is wrong, and inserting every content again repairs all damage.
    fn flip_and_repair(&mut self) {
        self.restart();
        self.resolve_state();
        self.has_flipped = true;
        self.store.disk.flip_random_byte(|_| true);
        if self.rng.bool() {
            self.restart();
        }
        let mut items = Vec::from_iter(self.get_state().items.clone());
        self.rng.shuffle(&mut items);
        let repair = |this: &Self| {
            let mut parent = None;
            for &(key, index) in &items {
                let bytes = &this.versions[index][..];
                match this.store.read_content(key, bytes) {
                    Ok(_) | Err(StoreError::Corrupt(_) | StoreError::NotFound) => {}
                    Err(error) => return Err(error),
                }
                this.store.insert(create_raw_request(key, parent.replace(bytes), bytes))?;
            }
            // Only a durable later append tells damage in the last synced batch from a torn tail.
            this.store.put_metadata("marker", &[])?;
            this.store.sync()
        };
        self.retry_operation(repair);
        self.resolve_state();
    }

    fn run_step(&mut self) {
        self.inject_fault();
        let result = self.run_operation();
        if self.has_crashed() {
            self.restart();
            return self.resolve_state();
        }
        assert!(
            self.has_flipped || self.store.get_damage_count() == 0,
            "an intact content is marked"
        );
        match result {
            Ok(()) => {}
            Err(StoreError::Full) if self.is_disk_limited => {}
            Err(StoreError::NeedsRecovery(_) | StoreError::Io(_))
                if self.is_fsync_failing || self.has_flipped =>
            {
                self.is_fsync_failing = false;
                self.store.disk.fail_syncs(0);
                self.store.disk.fail_operations(0..0);
                if let Err(error) = self.store.recover() {
                    assert!(self.has_crashed() || self.is_disk_limited, "recover failed: {error}");
                    self.restart();
                }
                self.store.disk.evict_cache();
                self.resolve_state();
            }
            Err(error) => panic!("{error}"),
        }
    }
}

fn run_seeds(allows_flips: bool) {
    let seeds = std::env::var("CONTENT_MODEL_SEEDS").unwrap_or(DEFAULT_SEEDS.into());
    let (start, end) = seeds.split_once("..").unwrap();
    (start.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter().for_each(|seed| {
        let result = std::panic::catch_unwind(|| {
            let mut simulation = Simulation::new(seed, allows_flips);
            (0..STEP_COUNT).for_each(|_| simulation.run_step());
            simulation.restart();
            simulation.resolve_state();
        });
        assert!(result.is_ok(), "seed={seed}");
    });
}

#[test]
fn crashes_a_full_disk_and_failed_fsyncs_keep_a_prefix_that_includes_all_synced_writes() {
    run_seeds(false);
}

#[test]
fn flipped_bytes_give_no_wrong_read_and_inserts_repair_them() {
    run_seeds(true);
}
