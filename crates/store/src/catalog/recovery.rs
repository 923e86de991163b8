//! Replays the log into the index. A change that lost a record or a parent is left out, together
//! with its descendants, until anti-entropy delivers it again.

use std::ops::Range;
use std::sync::atomic::Ordering;

use deltastore_model::{ChangeId, Entry, Stamp};

use super::keys;
use super::record::{ChangeLocation, FORMAT_VERSION, Payload};
use super::writer::{Planned, Writer};
use crate::index::IndexBatch;
use crate::log::{Record, ScanItem};
use crate::replay::replay_log;
use crate::{Result, StoreError};

/// A change whose records are being collected.
struct PartialChange {
    id: ChangeId,
    stamp: Stamp,
    entry_count: usize,
    entries: Vec<Entry>,
    location: ChangeLocation,
}

impl Writer<'_> {
    /// Brings the index up to date from its checkpoint, or from the start of the log if it cannot
    /// be used.
    pub fn restore_index(&self) -> Result<()> {
        let tables = &self.catalog.tables;
        match self.check_checkpoint().and_then(|()| self.replay_records()) {
            Err(StoreError::NeedsRecovery(cause)) => {
                tracing::warn!(cause, "rebuilding the catalog's index from its log");
                tables.needs_rebuild.store(true, Ordering::Relaxed);
                tables.index.clear()?;
                tables.needs_rebuild.store(false, Ordering::Relaxed);
                self.replay_records()
            }
            result => result,
        }
    }

    fn check_checkpoint(&self) -> Result<()> {
        let tables = &self.catalog.tables;
        let partition_count = tables.get_number(keys::PARTITION_COUNT_KEY)?;
        let cause = if tables.needs_rebuild.load(Ordering::Relaxed) {
            "a record in the log is damaged"
        } else if tables.index.get_log_end() > tables.log.get_end() {
            "the log ends before the index's checkpoint"
        } else if partition_count.is_some_and(|count| count != self.catalog.timelines.len() as u64)
        {
            "partition_count has changed"
        } else if tables.index.get_log_end() > 0
            && tables.index.get(keys::FORMAT_3_KEY)?.as_deref() != Some(keys::INDEX_REVISION)
        {
            "the index is of an earlier format"
        } else {
            return Ok(());
        };
        Err(StoreError::NeedsRecovery(cause.into()))
    }

    fn replay_records(&self) -> Result<()> {
        let (tables, timelines) = (&self.catalog.tables, &self.catalog.timelines);
        timelines.iter().for_each(|timeline| timeline.lock().clear());
        tables.load_branches()?;
        let has_restamps = !tables.index.scan_prefix(keys::RESTAMP_TABLE, 1)?.is_empty();
        tables.has_restamps.store(has_restamps, Ordering::Release);
        let backlog_end = tables.get_number(keys::BACKLOG_END_KEY)?;
        tables.backlog_end.store(backlog_end.unwrap_or(u64::MAX), Ordering::Release);
        let mut batch = IndexBatch::default();
        batch.put(keys::PARTITION_COUNT_KEY, &keys::encode_number(timelines.len() as u64));
        tables.index.write(batch, 0);

        let mut partial = None;
        replay_log(&tables.log, &tables.index, &mut |item| {
            match item {
                ScanItem::Record(record) => self.replay_record(&record, &mut partial)?,
                ScanItem::Damage(range) | ScanItem::Gap(range) => {
                    tracing::warn!(?range, "skipping damaged bytes in the catalog's log");
                    partial = None;
                    self.record_loss(Some(range));
                }
            }
            if tables.index.is_memtable_full() { self.flush_timelines() } else { Ok(()) }
        })?;
        if partial.is_some() {
            self.record_loss(None);
        }
        tables.index.write(IndexBatch::default(), tables.log.get_end());
        Ok(())
    }

    /// Invalidates all earlier sessions, and makes scans check which records are applied.
    fn record_loss(&self, damage: Option<Range<u64>>) {
        let tables = &self.catalog.tables;
        let mut batch = IndexBatch::default();
        batch.put(keys::LOSS_KEY, &keys::encode_number(tables.log.get_end()));
        if let Some(range) = damage {
            batch.put(&keys::create_damage_key(range.start), &keys::encode_number(range.end));
        }
        tables.index.write(batch, 0);
    }

    fn replay_record(&self, record: &Record, partial: &mut Option<PartialChange>) -> Result<()> {
        let payload = Payload::parse(&record.payload);
        if !matches!(payload, Some(Payload::Entry { .. })) && partial.take().is_some() {
            self.record_loss(None);
        }
        let entry = match payload {
            Some(Payload::Session { format_version, session }) => {
                StoreError::check_format_version("catalog-*.log", format_version, FORMAT_VERSION)?;
                if format_version > 1 {
                    self.end_backlog(record.address)?;
                }
                self.commit_session(format_version, session, record.address, record.end);
                return Ok(());
            }
            Some(Payload::LogEntry { partition, entry }) => {
                // The record of its session may be damaged.
                self.end_backlog(record.address)?;
                // After a lost entry or change it has no effect, and a peer delivers it again.
                self.commit_log_entry(partition, &entry, || Ok((record.address, record.end)))?;
                return Ok(());
            }
            Some(Payload::Metadata { name, .. }) => {
                self.commit_metadata(name, record.address, record.end);
                return Ok(());
            }
            Some(Payload::Restamp { id, stamp }) => {
                if let Some(change) =
                    self.catalog.tables.find_change(id.get_version_id(0))?.into_option()
                {
                    self.restamp_change(change, &stamp, || Ok(record.end))?;
                }
                return Ok(());
            }
            Some(Payload::Change(header, entry)) => {
                let location = ChangeLocation { addresses: Vec::new(), end: record.address };
                let (stamp, entry_count) = (header.get_original_stamp(), header.entry_count);
                *partial = Some(PartialChange {
                    id: header.id,
                    stamp,
                    entry_count,
                    entries: Vec::new(),
                    location,
                });
                entry.to_entry(None)
            }
            Some(Payload::Entry { distance, entry_index, entry }) => {
                entry.to_entry(None).filter(|_| {
                    partial.as_ref().is_some_and(|change| {
                        change.entries.len() == entry_index
                            && record.address - change.location.addresses[0] == distance
                    })
                })
            }
            None => None,
        };
        let (Some(entry), Some(mut change)) = (entry, partial.take()) else {
            self.record_loss(None);
            return Ok(());
        };
        change.entries.push(entry);
        change.location.addresses.push(record.address);
        change.location.end = record.end;
        if change.entries.len() < change.entry_count {
            *partial = Some(change);
            return Ok(());
        }
        self.replay_change(change)
    }

    fn replay_change(&self, change: PartialChange) -> Result<()> {
        let PartialChange { id, stamp, entries, location, .. } = change;
        match self.catalog.tables.plan_change(id, &entries) {
            Ok(Planned::New(plan)) => {
                return self.commit_change(plan, (id, &entries, &stamp), || Ok(location));
            }
            // The first copy was unreadable when this one was appended.
            Ok(Planned::Stored(stored)) => {
                self.restamp_change(stored, &stamp, || Ok(location.end))?;
            }
            Ok(Planned::MissingParents(_)) | Err(StoreError::InvalidInput(_)) => {}
            Err(error) => return Err(error),
        }
        self.record_loss(None);
        Ok(())
    }
}
