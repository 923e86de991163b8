//! Finds damage before a read needs the data. A cycle has three phases:
//!
//! 1. It checks every stored byte against its checksum, in the order in which they were written,
//!    and replaces the damaged tombstones.
//! 2. It checks that every content's record and base exist, and rebuilds the contents that were
//!    written since the previous cycle, and a share of the older ones. Of a new confirmed delta it
//!    verifies only the encoding's own checksums, since a second site rebuilds that; see `deferred`.
//! 3. It checks the index.
//!
//! A content that once rebuilt from the disk still does if it passes the first two checks.

use std::mem::discriminant;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};

use super::ContentStore;
use super::chain::StoredChain;
use super::damage::is_damage;
use super::record::{ContentId, Entry, LogRecord, SCRUB_KEY, encode_value};
use super::tombstone_repair::TombstoneScan;
use crate::log::{Record, ScanItem};
use crate::{Result, StoreError};

/// What the lookups for one content take from the budget.
const LOOKUP_COST_BYTES: u64 = 1 << 10;
/// A step checks this many stored bytes in place of one rebuilt byte, so that its read is long.
const CHECKSUM_BUDGET_FACTOR: u64 = 64;
const READ_BYTES_MAX: u64 = 4 << 20;
/// An old content is rebuilt once in this many cycles, in case the decoder has changed.
const REBUILD_CYCLE_COUNT: u64 = 32;

/// A position in a scrub cycle. It stays valid across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubCursor(Position);

/// The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Position {
    AfterContent(ContentId),
    Index(u64),
    Log(u64),
    /// A search of the index for the contents at addresses `start..end`, some of which are damaged.
    DamagedRange {
        start: u64,
        end: u64,
        after: Option<ContentId>,
    },
    FirstContent,
}

fn get_position(cursor: Option<ScrubCursor>) -> Position {
    cursor.map_or(Position::Log(0), |cursor| cursor.0)
}

/// Decides what a cycle rebuilds. A crash can undo an update, which only repeats work.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct RebuildSchedule {
    cycle_number: u64,
    /// Every content below this address has been rebuilt by an earlier cycle.
    rebuilt_end: u64,
    /// The end of the log when this cycle's second phase began.
    pending_end: u64,
}

impl RebuildSchedule {
    /// The contents of one key are due together, so that they share the reads of their links.
    fn is_due(self, entry: &Entry) -> bool {
        entry.address >= self.rebuilt_end && !entry.header.flags.is_confirmed
            || (u64::from(entry.id.key.0[6]) + self.cycle_number)
                .is_multiple_of(REBUILD_CYCLE_COUNT)
    }
}

/// The next position, or `None` at the end of the cycle, and the bytes that were read or rebuilt.
type Step = (Option<Position>, u64);

/// Passes on only the errors that have not been recorded as damage.
fn ignore_damage<T>(result: Result<T>) -> Result<()> {
    match result {
        Ok(_) | Err(StoreError::Corrupt(_) | StoreError::NotFound) => Ok(()),
        Err(error) => Err(error),
    }
}

impl ContentStore {
    /// Does about as much work as rebuilding `byte_budget` bytes, and checks at least one item.
    /// Damaged contents appear in `list_damaged`.
    ///
    /// Returns the next cursor, `None` at the end of the cycle, and the bytes read or rebuilt.
    pub fn scrub(
        &self,
        cursor: Option<ScrubCursor>,
        byte_budget: u64,
    ) -> Result<(Option<ScrubCursor>, u64)> {
        let (mut position, mut total_bytes) = (get_position(cursor), 0);
        loop {
            let (next, byte_count) = self.run_scrub_step(position, byte_budget, true)?;
            total_bytes += byte_count;
            // The rest of the budget goes to the next phase.
            match next.filter(|next| discriminant(next) != discriminant(&position)) {
                Some(next) if total_bytes < byte_budget => position = next,
                _ => return Ok((next.map(ScrubCursor), total_bytes)),
            }
        }
    }

    /// Verifies about `byte_budget` bytes of only the index from `cursor`, which starts at 0. Returns
    /// the next cursor, or `None` at the end.
    pub fn scrub_index(&self, cursor: u64, byte_budget: u64) -> Result<Option<u64>> {
        self.storage.index.scrub(cursor, byte_budget)
    }

    /// Returns the cursor after the next item, for when that fails with an error that is no
    /// damage. `None` ends the cycle.
    pub fn skip_scrub_item(&self, cursor: Option<ScrubCursor>) -> Result<Option<ScrubCursor>> {
        let position = get_position(cursor);
        let next = match position {
            Position::Index(_) => None,
            Position::Log(_) => {
                let step = self.run_scrub_step(position, READ_BYTES_MAX, false);
                step.map_or(Some(Position::FirstContent), |(next, _)| next)
            }
            _ => self.run_scrub_step(position, 0, false)?.0,
        };
        Ok(next.map(ScrubCursor))
    }

    fn run_scrub_step(
        &self,
        position: Position,
        byte_budget: u64,
        reads_contents: bool,
    ) -> Result<Step> {
        let after = match position {
            Position::Log(start) => return self.scrub_log(start, byte_budget, reads_contents),
            Position::DamagedRange { start, end, after } => {
                let check_entry =
                    |entry: &Entry| match reads_contents && (start..end).contains(&entry.address) {
                        true => self.check_stored_bytes(entry),
                        false => Ok(0),
                    };
                let (after, byte_count) = self.visit_entries(after, byte_budget, check_entry)?;
                let next = after.map_or(Position::Log(end), |_| Position::DamagedRange {
                    start,
                    end,
                    after,
                });
                return Ok((Some(next), byte_count));
            }
            Position::Index(cursor) => {
                return Ok((
                    self.storage.index.scrub(cursor, byte_budget)?.map(Position::Index),
                    0,
                ));
            }
            Position::FirstContent => None,
            Position::AfterContent(id) => Some(id),
        };
        self.scrub_contents(after, byte_budget, reads_contents)
    }

    /// Checks the records from `start`, up to the first damage or the first attachment.
    fn scrub_log(&self, start: u64, byte_budget: u64, reads_contents: bool) -> Result<Step> {
        let log = &self.storage.log;
        let length = byte_budget.saturating_mul(CHECKSUM_BUDGET_FACTOR).clamp(1, READ_BYTES_MAX);
        let mut scan = log.scan(start..start + length).with_read_ahead_limit(length as usize);
        if start == 0 {
            *self.tombstone_scan.lock() =
                TombstoneScan { has_log_start: true, ..Default::default() };
        }
        let mut attachment_bytes = 0;
        while attachment_bytes == 0
            && let Some(item) = scan.next().transpose()?
        {
            match item {
                ScanItem::Record(record) => {
                    if let Some((LogRecord::Tombstone { id }, _)) =
                        LogRecord::decode(&record.payload)
                    {
                        self.tombstone_scan.lock().intact_ids.insert(id);
                    }
                    let Some(entry) = self.find_attached_entry(&record)? else { continue };
                    attachment_bytes = entry.header.stored_bytes;
                    if reads_contents {
                        self.check_stored_bytes(&entry)?;
                    }
                }
                // One search covers the rest of the segment, which may have more damage.
                ScanItem::Damage(range) => {
                    let (start, end) = (range.start, range.end.max(scan.get_segment_end()));
                    self.tombstone_scan.lock().damage_end = Some(end);
                    return Ok((Some(Position::DamagedRange { start, end, after: None }), 0));
                }
                ScanItem::Gap(_) => {}
            }
        }
        let end = scan.get_position();
        let record_bytes = length.min(end - start);
        self.storage.read_bytes.fetch_add(record_bytes, Ordering::Relaxed);
        let next = if end < log.get_end() { Position::Log(end) } else { Position::FirstContent };
        if next == Position::FirstContent
            && let Err(error) = self.repair_tombstones()
        {
            tracing::warn!(%error, "the damaged tombstones are left to the next scrub cycle");
        }
        Ok((Some(next), record_bytes + attachment_bytes))
    }

    /// Returns the entry of `record` if it is the current record of a content with an attachment.
    fn find_attached_entry(&self, record: &Record) -> Result<Option<Entry>> {
        match LogRecord::decode(&record.payload) {
            Some((LogRecord::Content { id, header }, _)) if header.attachment.is_some() => {
                Ok(self.storage.get_entry(id)?.filter(|entry| entry.address == record.address))
            }
            _ => Ok(None),
        }
    }

    /// Returns the number of bytes that it read. After a failure it diagnoses the whole chain.
    fn check_stored_bytes(&self, entry: &Entry) -> Result<u64> {
        match self.read_checked_encoding(entry) {
            Err(error) if is_damage(&error) => {
                let (key, hash) = (entry.id.key, entry.get_content().hash);
                ignore_damage(
                    self.use_chain(key, hash, |chain| {
                        self.read_checked_encoding(&chain.entries[0])
                    }),
                )?;
            }
            // After a failure, such as a full disk, the next cycle adds the trailer.
            result => result.map(|_| drop(self.add_trailer(entry)))?,
        }
        Ok(entry.header.stored_bytes)
    }

    fn scrub_contents(
        &self,
        after: Option<ContentId>,
        byte_budget: u64,
        reads_contents: bool,
    ) -> Result<Step> {
        if after.is_none() {
            self.update_schedule(|schedule| {
                schedule.pending_end = self.storage.log.get_synced_end()
            })?;
        }
        let schedule: RebuildSchedule = self.storage.get_value(SCRUB_KEY)?.unwrap_or_default();
        let check_entry = |entry: &Entry| {
            let (key, hash) = (entry.id.key, entry.get_content().hash);
            if !reads_contents {
                return Ok(0);
            }
            if schedule.is_due(entry) || self.lacks_link(entry)? {
                ignore_damage(self.verify_stored(key, hash))?;
                return Ok(entry.header.size);
            }
            // The first phase checks only the bytes that reached the log.
            if entry.address >= schedule.rebuilt_end {
                let verify = |chain: &StoredChain| Ok(chain.encodings[0].verify_checksums()?);
                ignore_damage(self.use_chain(key, hash, verify))?;
                return Ok(entry.header.stored_bytes);
            }
            Ok(0)
        };
        let (after, byte_count) = self.visit_entries(after, byte_budget, check_entry)?;
        if after.is_none() {
            self.update_schedule(|schedule| {
                schedule.cycle_number += 1;
                schedule.rebuilt_end = schedule.pending_end;
            })?;
        }
        Ok((Some(after.map_or(Position::Index(0), Position::AfterContent)), byte_count))
    }

    /// Returns whether the record of `entry` is gone, or any link of its chain is lost or damaged.
    fn lacks_link(&self, entry: &Entry) -> Result<bool> {
        Ok(!self.storage.log.contains_address(entry.address)
            || self.damage.contains(entry.id)
            || self.find_damaged_base(entry.id.key, entry.get_content().hash)?.is_some())
    }

    fn update_schedule(&self, update: impl FnOnce(&mut RebuildSchedule)) -> Result<()> {
        let writer = self.storage.lock_writer()?;
        let mut schedule = self.storage.get_value(SCRUB_KEY)?.unwrap_or_default();
        update(&mut schedule);
        writer.write_unlogged(SCRUB_KEY, Some(&encode_value(&schedule)));
        Ok(())
    }

    /// Passes the entries after `after` to `visit`, which returns its cost in bytes. Returns the id
    /// to continue after, or `None` after the last entry, and the total cost.
    fn visit_entries(
        &self,
        mut after: Option<ContentId>,
        byte_budget: u64,
        visit: impl Fn(&Entry) -> Result<u64>,
    ) -> Result<(Option<ContentId>, u64)> {
        let (mut byte_count, mut lookup_cost_bytes) = (0, 0);
        while let Some(entry) = self.storage.find_next_entry(after)? {
            after = Some(entry.id);
            byte_count += visit(&entry)?;
            lookup_cost_bytes += LOOKUP_COST_BYTES;
            if byte_count + lookup_cost_bytes >= byte_budget {
                return Ok((after, byte_count));
            }
        }
        Ok((None, byte_count))
    }
}
