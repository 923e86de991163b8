//! Flushes, tiered merges and scrubbing, in bounded steps that never block a reader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use deltastore_runtime::Disk;

use super::files::IndexFiles;
use super::manifest::Manifest;
use super::merge::{MergeCursor, Source};
use super::run::{CachePolicy, Run, RunCursor};
use super::run_writer::RunWriter;
use super::{FrozenMemtable, Index};
use crate::log::Log;
use crate::{Result, StoreError};

/// This many runs of one level are merged into one run of the next.
const MERGE_RUN_COUNT: usize = 4;
const MERGE_STEP_BYTES: usize = 8 << 20;
/// A scrub cursor is a run id followed by this many bits of group index.
const GROUP_INDEX_BITS: u32 = 24;
/// A shorter log is replayed so quickly that its runs need no parity.
const PARITY_LOG_BYTES_MIN: u64 = 16 << 20;
/// With less free space, a start removes the parity. New parity leaves twice as much.
const PARITY_FREE_BYTES_MIN: u64 = 4 << 20;

pub(super) struct Merge {
    input_ids: Vec<u64>,
    cursor: MergeCursor<'static>,
    writer: RunWriter,
    /// Whether an older run may hold a value that a tombstone hides.
    keeps_tombstones: bool,
}

pub(super) struct Maintenance {
    pub files: IndexFiles,
    /// The end of the log that the runs reflect.
    pub checkpoint: u64,
    /// At most one for each input level, so that a long merge does not delay those of small runs.
    pub merges: BTreeMap<u64, Merge>,
}

/// Returns whether entries remain after `byte_budget`.
fn copy_entries(
    cursor: &mut MergeCursor,
    writer: &mut RunWriter,
    keeps_tombstones: bool,
    byte_budget: usize,
) -> Result<bool> {
    let mut copied_bytes = 0;
    while let Some((key, value)) = cursor.get_entry() {
        if copied_bytes >= byte_budget {
            return writer.sync().map(|()| true);
        }
        copied_bytes += 1 + key.len() + value.map_or(0, <[u8]>::len);
        if value.is_some() || keeps_tombstones {
            writer.push_entry(key, value)?;
        }
        cursor.advance()?;
    }
    Ok(false)
}

impl Index {
    /// Gives a full disk the space that votes, drops and a catch-up need.
    pub(super) fn release_parity_if_full(&self) -> Result<()> {
        let (maintenance, mut runs) = (self.maintenance.lock(), Vec::new());
        for run in &self.get_tables().runs {
            if maintenance.checkpoint >= PARITY_LOG_BYTES_MIN && run.get_parity().is_present()? {
                runs.push(run.clone());
            }
        }
        if !runs.is_empty() && maintenance.files.disk.get_free_bytes()? < PARITY_FREE_BYTES_MIN {
            runs.iter().try_for_each(|run| run.get_parity().remove_stripes())?;
        }
        Ok(())
    }

    /// Writes one frozen memtable, or else advances one merge. Returns whether it did either.
    pub fn maintain(&self, log: &Log) -> Result<bool> {
        let maintenance = &mut *self.maintenance.lock();
        let tables = self.get_tables();
        let mut checkpoints = tables
            .frozen
            .iter()
            .enumerate()
            .filter_map(|(index, frozen)| Some((index, frozen.log_end?)));
        if let Some((index, log_end)) = checkpoints.next_back()
            && has_space_to_flush(&maintenance.files, &tables.frozen[index..])?
        {
            self.flush_memtables(maintenance, &tables.frozen[index..], log_end, log)?;
            return Ok(true);
        }
        for runs in tables.runs.chunk_by(|left, right| left.info.level == right.info.level) {
            let Some(inputs) = runs.last_chunk::<MERGE_RUN_COUNT>() else { continue };
            let level = inputs[0].info.level;
            let merge = match maintenance.merges.remove(&level) {
                Some(merge) => merge,
                None if has_space_to_merge(&maintenance.files, inputs)? => {
                    self.start_merge(&mut maintenance.files, inputs, &tables.runs)?
                }
                None => continue,
            };
            self.advance_merge(maintenance, merge, level)?;
            return Ok(true);
        }
        Ok(false)
    }

    fn flush_memtables(
        &self,
        maintenance: &mut Maintenance,
        oldest: &[Arc<FrozenMemtable>],
        log_end: u64,
        log: &Log,
    ) -> Result<()> {
        // A checkpoint must never refer to log bytes that a crash can take away.
        if log.get_synced_end() < log_end || log.has_unsynced_renames() {
            log.sync()?;
        }
        if log.get_synced_end() < log_end {
            return Err(StoreError::NeedsRecovery("the index is ahead of its log".into()));
        }
        let sources = oldest.iter().flat_map(|frozen| {
            let unordered = frozen.memtable.sort_unordered().into_iter();
            [
                Source::from_entries(frozen.memtable.iterate_from(&[])),
                Source::from_entries(unordered),
            ]
        });
        let mut cursor = MergeCursor::new(sources.collect())?;
        let mut writer = maintenance.files.create_run(self.options.needs_filter)?;
        let result = copy_entries(&mut cursor, &mut writer, true, usize::MAX);
        result.inspect_err(|_| maintenance.files.remove_run(writer.get_id()))?;
        let runs = self.commit_run(maintenance, writer, 0, &[], log_end)?;
        self.replace_tables(|tables| {
            tables.frozen.truncate(tables.frozen.len() - oldest.len());
            tables.runs = runs;
        });
        Ok(())
    }

    fn start_merge(
        &self,
        files: &mut IndexFiles,
        inputs: &[Arc<Run>],
        runs: &[Arc<Run>],
    ) -> Result<Merge> {
        let open_source = |run: &Arc<Run>| {
            Ok(Source::Run(Box::new(RunCursor::seek(run.clone(), &[], CachePolicy::Bypass)?)))
        };
        let input_ids: Vec<u64> = inputs.iter().map(|run| run.info.id).collect();
        Ok(Merge {
            keeps_tombstones: runs
                .last()
                .is_some_and(|oldest| !input_ids.contains(&oldest.info.id)),
            input_ids,
            cursor: MergeCursor::new(inputs.iter().map(open_source).collect::<Result<_>>()?)?,
            writer: files.create_run(self.options.needs_filter)?,
        })
    }

    fn advance_merge(
        &self,
        maintenance: &mut Maintenance,
        mut merge: Merge,
        level: u64,
    ) -> Result<()> {
        let byte_budget = self.options.memtable_bytes.clamp(1, MERGE_STEP_BYTES);
        let result =
            copy_entries(&mut merge.cursor, &mut merge.writer, merge.keeps_tombstones, byte_budget);
        if result.inspect_err(|_| maintenance.files.remove_run(merge.writer.get_id()))? {
            maintenance.merges.insert(level, merge);
            return Ok(());
        }
        let (level, log_end) = (level.saturating_add(1), maintenance.checkpoint);
        let runs = self.commit_run(maintenance, merge.writer, level, &merge.input_ids, log_end)?;
        self.replace_tables(|tables| tables.runs = runs);
        Ok(())
    }

    /// Commits a manifest in which the run of `writer` replaces `input_ids`, or is the newest if
    /// there are none. Returns that manifest's runs.
    fn commit_run(
        &self,
        maintenance: &mut Maintenance,
        mut writer: RunWriter,
        level: u64,
        input_ids: &[u64],
        log_end: u64,
    ) -> Result<Vec<Arc<Run>>> {
        let files = &mut maintenance.files;
        let mut runs = self.get_tables().runs.clone();
        let start = runs.iter().position(|run| input_ids.contains(&run.info.id)).unwrap_or(0);
        let prepared = writer.finish_run(level).and_then(|(info, file)| {
            let run = Arc::new(Run::open(info, file, files.context.clone())?);
            update_parity(&*files.disk, &run, log_end);
            runs.splice(start..start + input_ids.len(), [run]);
            files.prepare_manifest(&Manifest {
                log_end,
                runs: runs.iter().map(|run| run.info).collect(),
            })
        });
        prepared.inspect_err(|_| files.remove_run(writer.get_id()))?;
        files.commit_manifest().inspect_err(|_| files.obsolete_run_ids.push(writer.get_id()))?;
        input_ids.iter().for_each(|&id| files.remove_run(id));
        maintenance.checkpoint = log_end;
        Ok(runs)
    }

    /// Verifies about `byte_budget` bytes on disk from `cursor`, which starts at 0. Returns the
    /// next cursor, or `None` when the cycle is complete.
    pub fn scrub(&self, cursor: u64, byte_budget: u64) -> Result<Option<u64>> {
        let mut runs = self.get_tables().runs.clone();
        runs.retain(|run| run.info.id >= cursor >> GROUP_INDEX_BITS);
        runs.sort_by_key(|run| run.info.id);
        let mut verified_bytes = 0;
        for run in runs {
            let run_start = run.info.id << GROUP_INDEX_BITS;
            let mut group_index = cursor.saturating_sub(run_start);
            while let Some(group_bytes) = run.verify_group(group_index as usize)? {
                (group_index, verified_bytes) = (group_index + 1, verified_bytes + group_bytes);
                if verified_bytes >= byte_budget {
                    return Ok(Some(run_start + group_index));
                }
            }
            let disk = self.maintenance.lock().files.disk.clone();
            update_parity(&*disk, &run, self.get_log_end());
        }
        let maintenance = self.maintenance.lock();
        if maintenance.checkpoint > 0 && maintenance.files.read_manifest()?.is_none() {
            maintenance.files.context.is_damaged.store(true, Ordering::Relaxed);
            return Err(StoreError::NeedsRecovery("the index manifest is damaged".into()));
        }
        Ok(None)
    }
}

/// A run is usable without parity, so a failure is no error. The next scrub tries again.
fn update_parity(disk: &dyn Disk, run: &Run, log_end: u64) {
    // The parity has a 32nd of the run's length.
    let required_bytes = 2 * PARITY_FREE_BYTES_MIN + run.info.get_file_bytes() / 32;
    if log_end >= PARITY_LOG_BYTES_MIN
        && disk.get_free_bytes().is_ok_and(|free_bytes| free_bytes >= required_bytes)
        && let Err(error) = run.get_parity().update_stripes()
    {
        tracing::warn!(run_id = run.info.id, %error, "the parity of an index run was not written");
    }
}

/// A flush or a merge that would fill the disk waits, so that appends keep the space.
fn has_space_for_run(files: &IndexFiles, run_bytes: u64) -> Result<bool> {
    Ok(files.disk.get_free_bytes()? / 2 >= run_bytes)
}

/// A run is about as long as its memtables, or shorter.
fn has_space_to_flush(files: &IndexFiles, inputs: &[Arc<FrozenMemtable>]) -> Result<bool> {
    let memory_bytes = inputs.iter().map(|frozen| frozen.memtable.get_memory_bytes() as u64);
    has_space_for_run(files, memory_bytes.sum())
}

fn has_space_to_merge(files: &IndexFiles, inputs: &[Arc<Run>]) -> Result<bool> {
    has_space_for_run(files, inputs.iter().map(|run| run.info.get_file_bytes()).sum())
}
