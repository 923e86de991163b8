//! Reads the log without the index, which omits the records that depend on a damaged one.

use std::sync::Arc;

use deltastore_model::{ChangeRecord, LogEntry, Partition};

use super::Catalog;
use super::record::Payload;
use crate::log::{Record, ScanItem};
use crate::{Result, StoreError};

pub enum IntactRecord {
    Session(u64),
    Metadata {
        name: String,
        value: Vec<u8>,
    },
    /// With the smallest stamp if the index has the change, and otherwise with the first.
    Change(ChangeRecord),
    LogEntry(Partition, LogEntry),
}

impl Catalog {
    /// Returns the change that begins with `first`, whose other entries are the next of `records`, or
    /// `None` if one of them is damaged.
    fn assemble_change(
        &self,
        first: &Record,
        mut take_entry_record: impl FnMut() -> Option<Record>,
    ) -> Result<Option<ChangeRecord>> {
        let Some(Payload::Change(header, entry)) = Payload::parse(&first.payload) else {
            return Ok(None);
        };
        let mut entries = Vec::from_iter(entry.to_entry(None));
        while let Some(record) = take_entry_record() {
            let entry = Payload::parse(&record.payload).and_then(Payload::into_entry);
            entries.extend(entry.and_then(|entry| entry.to_entry(None)));
        }
        // The id is the hash of all entries.
        let Some(change) = header.to_change(entries) else { return Ok(None) };
        let stamp = self.get_stamp(header.id)?.unwrap_or_else(|| header.get_original_stamp());
        Ok(Some(ChangeRecord { change: Arc::new(change), stamp }))
    }

    /// Passes each intact record to `visit` with its sequence, in the order of the log.
    pub fn scan_intact_records<E: From<StoreError>>(
        &self,
        mut visit: impl FnMut(u64, IntactRecord) -> Result<(), E>,
    ) -> Result<(), E> {
        let _session = self.enter_session()?;
        let mut items = self.tables.log.scan(0..u64::MAX).with_long_reads().peekable();
        let is_entry = |item: &Result<ScanItem>| match item {
            Ok(ScanItem::Record(record)) => Payload::parse_distance(&record.payload).is_some(),
            _ => false,
        };
        while let Some(item) = items.next() {
            let ScanItem::Record(record) = item? else { continue };
            let take_entry_record = || match items.next_if(is_entry) {
                Some(Ok(ScanItem::Record(record))) => Some(record),
                _ => None,
            };
            let intact = match Payload::parse(&record.payload) {
                Some(Payload::Session { session, .. }) => Some(IntactRecord::Session(session)),
                Some(Payload::Metadata { name, value }) => {
                    Some(IntactRecord::Metadata { name: name.into(), value: value.into() })
                }
                Some(Payload::LogEntry { partition, entry }) => {
                    Some(IntactRecord::LogEntry(partition, entry))
                }
                Some(Payload::Change(..)) => {
                    self.assemble_change(&record, take_entry_record)?.map(IntactRecord::Change)
                }
                Some(Payload::Restamp { .. } | Payload::Entry { .. }) | None => None,
            };
            if let Some(intact) = intact {
                visit(record.address, intact)?;
            }
        }
        Ok(())
    }
}
