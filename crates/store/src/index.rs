//! An ordered map from byte keys to small values, derived from a log.
//!
//! Writes go to a memtable. Frozen memtables become immutable sorted runs, which are merged in
//! tiers. The log is the only write-ahead record: after a crash its owner replays it from
//! `get_log_end`.

mod block;
mod files;
mod filter;
mod maintenance;
mod manifest;
mod memtable;
mod merge;
mod parity;
mod run;
mod run_writer;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use deltastore_runtime::Disk;
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use crate::Result;
use files::IndexFiles;
use maintenance::Maintenance;
use memtable::{Memtable, Slot};
use merge::{MergeCursor, Source};
use run::{CachePolicy, Run, RunContext, RunCursor};

/// A memtable is also full after this many times its size in log bytes, which bounds a replay.
const LOG_BYTES_PER_MEMTABLE_BYTE: u64 = 4;

/// A batch with more operations gets a memtable of its own, which is built without blocking readers.
const INLINE_OPERATION_COUNT_MAX: usize = 4096;

pub type IndexBytes = SmallVec<[u8; 24]>;
/// A key with its value, or with `None` for a tombstone.
type EntryView<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Clone, Copy)]
pub struct IndexOptions {
    pub cache_bytes: usize,
    pub memtable_bytes: usize,
    /// True for keys that `get` looks up, false for keys that are only scanned. It is part of the
    /// stored format: the answer for a key must never change.
    pub needs_filter: fn(&[u8]) -> bool,
}

/// Operations that become visible together. A later one on the same key wins.
#[derive(Default)]
pub struct IndexBatch(SmallVec<[Slot; 4]>);

impl IndexBatch {
    fn push_slot(&mut self, key: &[u8], value: Option<&[u8]>, is_ordered: bool) {
        let (key, value) = (IndexBytes::from_slice(key), value.map(IndexBytes::from_slice));
        self.0.push(Slot { key, value, is_ordered });
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.push_slot(key, Some(value), true);
    }

    /// A faster `put` for a key that is outside every scanned range.
    pub fn put_unordered(&mut self, key: &[u8], value: &[u8]) {
        self.push_slot(key, Some(value), false);
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.push_slot(key, None, true);
    }
}

struct FrozenMemtable {
    memtable: Memtable,
    /// The checkpoint that this memtable and all older ones make. `None` if a large batch displaced
    /// it: only the owner knows when the index is complete, and says so with `freeze`.
    log_end: Option<u64>,
}

/// The immutable parts of the index, newest first.
#[derive(Clone, Default)]
struct Tables {
    frozen: Vec<Arc<FrozenMemtable>>,
    runs: Vec<Arc<Run>>,
}

#[derive(Default)]
struct State {
    memtable: Memtable,
    tables: Arc<Tables>,
    /// The memory of the memtables that were displaced since the last `freeze`.
    displaced_bytes: usize,
    /// The range of the log that was written since the last `freeze`.
    log_start: u64,
    log_end: u64,
}

impl State {
    fn get_unfrozen_bytes(&self) -> usize {
        self.displaced_bytes + self.memtable.get_memory_bytes()
    }

    fn replace_memtable(&mut self, successor: Memtable, log_end: Option<u64>) {
        let memtable = std::mem::replace(&mut self.memtable, successor);
        Arc::make_mut(&mut self.tables)
            .frozen
            .insert(0, Arc::new(FrozenMemtable { memtable, log_end }));
    }
}

pub struct Index {
    options: IndexOptions,
    /// Never held during I/O.
    state: RwLock<State>,
    maintenance: Mutex<Maintenance>,
}

/// Returns the smallest key above all keys that start with `prefix`, if there is one.
pub fn compute_prefix_end(prefix: &[u8]) -> Option<IndexBytes> {
    let last_index = prefix.iter().rposition(|&byte| byte < u8::MAX)?;
    let mut end = IndexBytes::from_slice(&prefix[..=last_index]);
    end[last_index] += 1;
    Some(end)
}

impl Index {
    /// Opens the last checkpoint, or an empty index if it is absent or damaged.
    pub fn open(disk: Arc<dyn Disk>, prefix: &str, options: IndexOptions) -> Result<Self> {
        let files = IndexFiles::new(disk, prefix, Arc::new(RunContext::new(options.cache_bytes)));
        let maintenance = Maintenance { files, checkpoint: 0, merges: Default::default() };
        let index =
            Self { options, state: RwLock::default(), maintenance: Mutex::new(maintenance) };
        index.recover()?;
        if let Err(error) = index.release_parity_if_full() {
            tracing::warn!(prefix, %error, "the parity of an index was not released");
        }
        Ok(index)
    }

    /// Drops the memtables and returns to the last checkpoint, or to an empty index if damage was
    /// found.
    pub fn recover(&self) -> Result<()> {
        self.reset(true)
    }

    /// Returns to the last checkpoint without any I/O, for a disk that cannot sync.
    pub fn discard_memtables(&self) {
        let (maintenance, runs) = (self.maintenance.lock(), self.get_tables().runs.clone());
        self.reset_state(maintenance.checkpoint, runs);
    }

    /// Removes all entries durably.
    pub fn clear(&self) -> Result<()> {
        self.reset(false)
    }

    fn reset(&self, keeps_checkpoint: bool) -> Result<()> {
        let maintenance = &mut *self.maintenance.lock();
        maintenance.merges.clear();
        let files = &mut maintenance.files;
        let is_usable = keeps_checkpoint && !files.context.is_damaged.load(Ordering::Relaxed);
        let checkpoint = if is_usable { files.load_checkpoint()? } else { None };
        if checkpoint.is_none() {
            files.context.is_damaged.store(true, Ordering::Relaxed);
            files.clear()?;
            files.context.is_damaged.store(false, Ordering::Relaxed);
        }
        let (log_end, runs) = checkpoint.unwrap_or_default();
        maintenance.checkpoint = log_end;
        self.reset_state(log_end, runs);
        Ok(())
    }

    fn reset_state(&self, log_end: u64, runs: Vec<Arc<Run>>) {
        let tables = Arc::new(Tables { frozen: Vec::new(), runs });
        *self.state.write() = State { tables, log_start: log_end, log_end, ..State::default() };
    }

    fn get_tables(&self) -> Arc<Tables> {
        self.state.read().tables.clone()
    }

    fn replace_tables(&self, edit: impl FnOnce(&mut Tables)) {
        edit(Arc::make_mut(&mut self.state.write().tables));
    }

    /// Returns the end of the part of the log that the index reflects.
    pub fn get_log_end(&self) -> u64 {
        self.state.read().log_end
    }

    /// Returns the end of the part of the log that the index reflects durably. Waits for `maintain`.
    pub fn get_checkpoint(&self) -> u64 {
        self.maintenance.lock().checkpoint
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.get_tables().runs.iter().map(|run| run.info.get_file_bytes()).sum()
    }

    /// Applies the effect of the log up to `log_end`. Calls must be in log order.
    pub fn write(&self, batch: IndexBatch, log_end: u64) {
        self.write_locked(batch, log_end, || ())
    }

    /// Like `write`. Returns the guard of `lock`, which it calls just before the batch becomes visible.
    pub fn write_locked<G>(&self, batch: IndexBatch, log_end: u64, lock: impl FnOnce() -> G) -> G {
        let is_inline = batch.0.len() <= INLINE_OPERATION_COUNT_MAX;
        let insert_slots = |memtable: &mut Memtable| {
            for slot in batch.0 {
                let is_hashed = (self.options.needs_filter)(&slot.key);
                memtable.insert(slot, is_hashed);
            }
        };
        let (guard, mut state);
        if is_inline {
            guard = lock();
            state = self.state.write();
            insert_slots(&mut state.memtable);
        } else {
            let mut memtable = Memtable::default();
            insert_slots(&mut memtable);
            guard = lock();
            state = self.state.write();
            state.displaced_bytes = state.get_unfrozen_bytes();
            state.replace_memtable(memtable, None);
        }
        state.log_end = state.log_end.max(log_end);
        guard
    }

    pub fn is_memtable_full(&self) -> bool {
        let (state, limit) = (self.state.read(), self.options.memtable_bytes.max(1));
        state.get_unfrozen_bytes() >= limit
            || (state.log_end - state.log_start) / LOG_BYTES_PER_MEMTABLE_BYTE >= limit as u64
    }

    /// Hands the memtable to `maintain`, which makes it the next checkpoint.
    pub fn freeze(&self) {
        let state = &mut *self.state.write();
        if state.get_unfrozen_bytes() > 0 || state.log_start < state.log_end {
            state.replace_memtable(state.memtable.create_successor(), Some(state.log_end));
            (state.log_start, state.displaced_bytes) = (state.log_end, 0);
        }
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<IndexBytes>> {
        let hash = (self.options.needs_filter)(key).then(|| filter::compute_key_hash(key));
        let state = self.state.read();
        if let Some(value) = state.memtable.get(key, hash) {
            return Ok(value);
        }
        let tables = state.tables.clone();
        drop(state);
        if let Some(value) = tables.frozen.iter().find_map(|frozen| frozen.memtable.get(key, hash))
        {
            return Ok(value);
        }

        for run in &tables.runs {
            if let Some(value) = run.get(key, hash)? {
                return Ok(value);
            }
        }
        Ok(None)
    }

    /// Returns the first `limit` entries from `start` and before `end`, from one state.
    pub fn scan(
        &self,
        start: &[u8],
        end: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(IndexBytes, IndexBytes)>> {
        let is_in_range = |&(key, _): &EntryView| end.is_none_or(|end| key < end);
        // The memtable's entries hide all others, so none after its first `limit` values is needed.
        let (mut newest, mut value_count) = (IndexBatch::default(), 0);
        let state = self.state.read();
        for (key, value) in state.memtable.iterate_from(start).take_while(is_in_range) {
            if value_count == limit {
                break;
            }
            value_count += usize::from(value.is_some());
            newest.push_slot(key, value, true);
        }
        let tables = state.tables.clone();
        drop(state);

        let mut sources = vec![Source::from_entries(newest.0.iter().map(Slot::get_entry))];
        sources.extend(
            tables
                .frozen
                .iter()
                .map(|frozen| Source::from_entries(frozen.memtable.iterate_from(start))),
        );
        for run in &tables.runs {
            sources.push(Source::Run(Box::new(RunCursor::seek(
                run.clone(),
                start,
                CachePolicy::Use,
            )?)));
        }
        let (mut cursor, mut entries) = (MergeCursor::new(sources)?, Vec::new());
        while entries.len() < limit
            && let Some((key, value)) = cursor.get_entry().filter(is_in_range)
        {
            entries.extend(
                value.map(|value| (IndexBytes::from_slice(key), IndexBytes::from_slice(value))),
            );
            cursor.advance()?;
        }
        Ok(entries)
    }

    pub fn scan_prefix(
        &self,
        prefix: &[u8],
        limit: usize,
    ) -> Result<Vec<(IndexBytes, IndexBytes)>> {
        self.scan(prefix, compute_prefix_end(prefix).as_deref(), limit)
    }
}
