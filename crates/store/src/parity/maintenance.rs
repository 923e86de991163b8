//! Compaction, scrubbing, the erasure of purged contents, and the release of space.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;

use deltastore_model::{ContentHash, StorageKey};

use super::ParityStore;
use super::stripe::{PurgeFilter, has_purged_member};
use super::tables::{Header, Tables};
use crate::Result;
use crate::log::ScanItem;

/// A compaction starts once all garbage exceeds the live bytes divided by this.
const GARBAGE_DIVISOR: u64 = 8;
/// It also needs the configured segment length divided by this, so that a short log stays as it is.
const SEGMENT_GARBAGE_DIVISOR: u64 = 256;
const STEP_BYTES: u64 = 4 << 20;
const STEP_STRIPE_COUNT: usize = 256;
/// A scrub's start from this value on is a cursor of the index, and no address.
const INDEX_SCRUB_START: u64 = 1 << 63;

struct ErasureCursor {
    digest: u64,
    /// A later recovery may have reused addresses or revived stripes.
    recovery_count: u64,
    /// The addresses that are yet to be searched.
    range: Range<u64>,
}

#[derive(Default)]
pub(super) struct Maintenance {
    /// The start of the segment that is being compacted.
    compacted_start: Option<u64>,
    erasure: Option<ErasureCursor>,
}

fn list_segments(tables: &Tables) -> Result<Vec<Range<u64>>> {
    let mut segments = tables.log.list_sealed_segments();
    segments.push(tables.log.get_active_segment()?);
    Ok(segments)
}

impl ParityStore {
    /// Does one bounded step of background work. Returns whether there is more to do.
    pub fn maintain(&self) -> Result<bool> {
        let maintenance = &mut *self.writer.lock();
        self.update_tables(|tables| {
            if self.drop_unreadable_stripes(tables)? {
                return Ok(true);
            }
            tables.log.sync()?;
            if tables.index.is_memtable_full() {
                tables.index.freeze();
            }
            if tables.index.maintain(&tables.log)? {
                return Ok(true);
            }
            if maintenance.compacted_start.is_none() {
                maintenance.compacted_start = self.select_segment(tables)?;
            }
            self.compact_segment(tables, maintenance)
        })
    }

    fn drop_unreadable_stripes(&self, tables: &Tables) -> Result<bool> {
        let oldest_start = tables.log.find_oldest_segment(u64::MAX).unwrap_or(0);
        let released = tables.list_addresses(0..oldest_start, STEP_STRIPE_COUNT)?;
        released.iter().try_for_each(|&address| tables.forget_stripe(address))?;
        let mut has_dropped = !released.is_empty();
        let damaged_address = self.damaged_addresses.lock().pop_first();
        if let Some(stripe) =
            damaged_address.map(|address| tables.get_stripe(address)).transpose()?
            && let Some(stripe) = stripe
            && tables.read_parity(&stripe)?.is_none()
        {
            tracing::warn!(address = stripe.address, "a damaged stripe is computed again");
            tables.end_stripe(stripe.address)?;
            has_dropped = true;
        }
        if has_dropped {
            // A replay would lack their records, and so keep the stripes that those replaced.
            tables.index.freeze();
            self.record_loss();
        }
        Ok(has_dropped || damaged_address.is_some())
    }

    /// Returns the start of the segment with the largest share of garbage, if there is enough in all.
    fn select_segment(&self, tables: &Tables) -> Result<Option<u64>> {
        let (mut live_sum, mut garbage_sum, mut candidates) = (0, 0, Vec::new());
        for segment in list_segments(tables)? {
            let (live_bytes, length) =
                (tables.get_live_bytes(segment.start)?, segment.end - segment.start);
            live_sum += live_bytes;
            let garbage_bytes = length.saturating_sub(live_bytes);
            garbage_sum += garbage_bytes;
            candidates.push(((live_bytes << 10) / length.max(1), segment.start, garbage_bytes));
        }
        let garbage_min = self.options.segment_bytes / SEGMENT_GARBAGE_DIVISOR + 256;
        if garbage_sum <= garbage_min.max(live_sum / GARBAGE_DIVISOR) {
            return Ok(None);
        }
        // A new segment has no live byte either, and its removal would gain nothing.
        let mean_garbage_bytes = garbage_sum / candidates.len() as u64;
        candidates.retain(|&(_, _, garbage_bytes)| garbage_bytes >= mean_garbage_bytes);
        Ok(candidates.into_iter().min().map(|(_, start, _)| start))
    }

    /// Moves some stripes out of the segment in compaction, or removes it. Returns false without one.
    fn compact_segment(&self, tables: &Tables, maintenance: &mut Maintenance) -> Result<bool> {
        let Some(start) = maintenance.compacted_start else { return Ok(false) };
        if tables.log.get_active_segment()?.start == start {
            tables.log.seal_segment()?;
        }
        let segments = tables.log.list_sealed_segments();
        let Some(segment) = segments.into_iter().find(|segment| segment.start == start) else {
            maintenance.compacted_start = None;
            return Ok(false);
        };
        let (addresses, log_end) =
            (tables.list_addresses(segment, STEP_STRIPE_COUNT)?, tables.log.get_end());
        for &address in &addresses {
            let Some(stripe) = tables.get_stripe(address)? else { continue };
            match tables.read_parity(&stripe)? {
                Some(parity) => {
                    let header = Header { replaced: Some(address), members: stripe.members };
                    tables.append_record(header, &parity)?;
                }
                None => {
                    self.record_loss();
                    tables.end_stripe(address)?;
                }
            }
            if tables.log.get_end() - log_end >= STEP_BYTES {
                break;
            }
        }
        if addresses.is_empty() {
            // Its records end stripes of other segments, which a replay without them would revive.
            tables.write_checkpoint()?;
            tables.log.remove_segment(start)?;
            maintenance.compacted_start = None;
        }
        // A save's sync must not find many megabytes of parity to write.
        tables.log.sync().map(|()| true)
    }

    /// Checks about `byte_budget` bytes of the stripes and then of the index from `start`, which is 0 at
    /// first. Returns the next start, or `None` at the end. `maintain` repairs the damage.
    pub fn scrub(&self, start: u64, byte_budget: u64) -> Result<Option<u64>> {
        self.access_tables(|tables| {
            if let Some(cursor) = start.checked_sub(INDEX_SCRUB_START) {
                let next_cursor = tables.index.scrub(cursor, byte_budget)?;
                return Ok(next_cursor.map(|cursor| INDEX_SCRUB_START + cursor));
            }
            let (mut next_start, mut read_bytes) = (INDEX_SCRUB_START, 0);
            for address in tables.list_addresses(start..u64::MAX, STEP_STRIPE_COUNT)? {
                let Some(stripe) = tables.get_stripe(address)? else { continue };
                let parity = self.read_current_parity(tables, &stripe)?;
                (next_start, read_bytes) =
                    (address + 1, read_bytes + parity.map_or(0, |bytes| bytes.len()));
                if read_bytes as u64 >= byte_budget {
                    break;
                }
            }
            Ok(Some(next_start))
        })
    }

    /// Removes the oldest segment, or else every file. Returns false if there is none.
    pub fn release_space(&self) -> bool {
        let writer = self.writer.lock();
        let release = |tables: &Tables| {
            let Some(oldest) = tables.log.list_sealed_segments().into_iter().next() else {
                return Ok(Some(false));
            };
            self.record_loss();
            Ok(Some(tables.log.remove_segment(oldest.start).is_ok()))
        };
        let is_released = self.update_tables(release).unwrap_or(Some(false));
        drop(writer);
        is_released.is_some_and(|is_released| is_released || self.clear().is_ok())
    }

    /// Does one bounded step of erasing the contents `ids`, which `digest` identifies and `is_purged`
    /// accepts. Returns false once no file holds a function of their bytes.
    ///
    /// The caller passes `is_purged` to each later `apply_edits`. After an error, the whole store is removed.
    pub fn erase_purged(
        &self,
        ids: &[(StorageKey, ContentHash)],
        digest: u64,
        is_purged: PurgeFilter,
    ) -> Result<bool> {
        let mut maintenance = self.writer.lock();
        let result = self.update_tables(|tables| {
            if tables.get_erased_digest()? == Some(digest) {
                return Ok(false);
            }
            let is_current = |cursor: &ErasureCursor| {
                (cursor.digest, cursor.recovery_count)
                    == (digest, self.recovery_count.load(Ordering::SeqCst))
            };
            if !maintenance.erasure.as_ref().is_some_and(is_current) {
                self.end_purged_stripes(tables, ids, is_purged)?;
                let (recovery_count, range) =
                    (self.recovery_count.load(Ordering::SeqCst), 0..tables.log.get_end());
                maintenance.erasure = Some(ErasureCursor { digest, recovery_count, range });
            }
            if !self.compact_segment(tables, &mut maintenance)?
                && !search_segments(tables, &mut maintenance, is_purged)?
            {
                tables.log.sync_removals()?;
                tables.set_erased_digest(digest);
                tables.write_checkpoint()?;
                maintenance.erasure = None;
            }
            Ok(true)
        });
        drop(maintenance);
        result.or_else(|error| {
            tracing::warn!(%error, "the parity of a disk is removed to erase a purged content");
            self.clear().map(|()| false)
        })
    }

    /// Ends the live stripes that disclose one of `ids`. Their other members are covered again.
    fn end_purged_stripes(
        &self,
        tables: &Tables,
        ids: &[(StorageKey, ContentHash)],
        is_purged: PurgeFilter,
    ) -> Result<()> {
        for key in BTreeSet::from_iter(ids.iter().map(|(key, _)| *key)) {
            for location in tables.locate_key(key)? {
                let stripe = tables.get_stripe(location.address)?;
                if stripe.is_some_and(|stripe| has_purged_member(&stripe.members, is_purged)) {
                    tables.end_stripe(location.address)?;
                    self.record_purged_stripe();
                }
            }
        }
        Ok(())
    }
}

/// Advances the erasure's cursor, or selects the segment there for a compaction. Returns false at the end.
///
/// The index does not name the earlier records of a stripe, so each record is read.
fn search_segments(
    tables: &Tables,
    maintenance: &mut Maintenance,
    is_purged: PurgeFilter,
) -> Result<bool> {
    let Some(ErasureCursor { range, .. }) = &mut maintenance.erasure else { return Ok(false) };
    let segments = list_segments(tables)?.into_iter();
    let mut segments =
        segments.filter(|segment| range.start.max(segment.start) < range.end.min(segment.end));
    let Some(segment) = segments.next() else { return Ok(false) };
    let start = range.start.max(segment.start);
    for item in tables.log.scan(start..segment.end).with_long_reads() {
        let record = match item? {
            ScanItem::Record(record) => Some(record),
            ScanItem::Damage(_) => None,
            ScanItem::Gap(_) => continue,
        };
        let is_clean = |payload: &[u8]| {
            Header::decode(payload)
                .is_some_and(|(header, _)| !has_purged_member(&header.members, is_purged))
        };
        let Some(record) = record.filter(|record| is_clean(&record.payload)) else {
            maintenance.compacted_start = Some(segment.start);
            return Ok(true);
        };
        if record.end - start >= STEP_BYTES {
            range.start = record.end;
            return Ok(true);
        }
    }
    range.start = segment.end;
    Ok(true)
}
