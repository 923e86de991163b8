//! The times through which this replica has voted to close depots, and those that it has answered.
//!
//! Reads cause both, so they replace a file instead of growing the log.
//!
//! ```text
//! catalog.closed = postcard(map of partition to ClosedTimes) checksum
//! catalog.answered = postcard(map of depot to (time_us, NumberedChange)) checksum
//! ```

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use deltastore_model::{ClosedTimes, NumberQuery, NumberedChange, Partition};
use deltastore_runtime::Disk;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Catalog;
use crate::Result;
use crate::encoding::{push_checksum, strip_checksum};
use crate::error::is_unreadable;

/// A value in a file that each flush replaces atomically.
struct ValueFile<T> {
    name: &'static str,
    /// Locked while the file is replaced.
    disk: Mutex<Arc<dyn Disk>>,
    durable_value: Mutex<T>,
    /// Includes `durable_value`, and the updates for the next `flush_value`.
    staged_value: Mutex<T>,
}

impl<T: Clone + Default + Serialize + DeserializeOwned> ValueFile<T> {
    /// An absent or damaged file has the default value.
    fn open(disk: Arc<dyn Disk>, name: &'static str) -> Result<Self> {
        let read_file = || {
            let file = disk.open_existing_file(name)?;
            let mut bytes = vec![0; file.get_length()? as usize];
            file.read_exact_at(&mut bytes, 0).map(|()| bytes)
        };
        let bytes = match read_file() {
            Err(error) if error.kind() == ErrorKind::NotFound || is_unreadable(&error) => {
                Vec::new()
            }
            result => result?,
        };
        let body = strip_checksum(&bytes, 0);
        let value: T = body.and_then(|body| postcard::from_bytes(body).ok()).unwrap_or_default();
        Ok(Self {
            name,
            disk: Mutex::new(disk),
            staged_value: Mutex::new(value.clone()),
            durable_value: Mutex::new(value),
        })
    }

    fn flush_value(&self) -> Result<()> {
        let disk = self.disk.lock();
        let value = self.staged_value.lock().clone();
        let mut bytes = postcard::to_stdvec(&value).expect("times are serializable");
        push_checksum(&mut bytes, 0, 0);
        let temporary_name = format!("{}.new", self.name);
        let file = disk.open_file(&temporary_name)?;
        file.set_length(0)?;
        file.write_all_at(&bytes, 0)?;
        file.sync()?;
        disk.rename_file(&temporary_name, self.name)?;
        disk.sync_directory()?;
        *self.durable_value.lock() = value;
        Ok(())
    }
}

pub(super) struct ClosedTimeFile {
    /// Lost votes return with the catch-up that follows every start.
    votes: ValueFile<BTreeMap<Partition, ClosedTimes>>,
    /// By depot: the latest time that is known to be closed, and the number that it selects. A vote
    /// does not show that, because its round may have failed.
    answers: ValueFile<BTreeMap<String, (i64, NumberedChange)>>,
}

impl ClosedTimeFile {
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        Ok(Self {
            votes: ValueFile::open(disk.clone(), "catalog.closed")?,
            answers: ValueFile::open(disk, "catalog.answered")?,
        })
    }
}

impl Catalog {
    pub fn get_closed_times(&self, partition: Partition) -> ClosedTimes {
        self.closed_times.votes.durable_value.lock().get(&partition).cloned().unwrap_or_default()
    }

    /// Returns whether the durable closed times of `partition` include `other`.
    pub fn has_closed_times(&self, partition: Partition, other: &ClosedTimes) -> bool {
        !self.get_closed_times(partition).merge_times(other)
    }

    /// Raises the closed times of `partition` to `other` with the next write of their file.
    pub fn stage_closed_times(&self, partition: Partition, other: &ClosedTimes) {
        self.closed_times
            .votes
            .staged_value
            .lock()
            .entry(partition)
            .or_default()
            .merge_times(other);
    }

    /// Raises the closed times of `partition` to `other`, durably.
    pub fn merge_closed_times(&self, partition: Partition, other: &ClosedTimes) -> Result<()> {
        if self.has_closed_times(partition, other) {
            return Ok(());
        }
        self.stage_closed_times(partition, other);
        self.closed_times.votes.flush_value()
    }

    /// Records, with the next `flush_time_answers`, that `depot` is closed through `time_us`, which
    /// selects `change`.
    pub fn stage_time_answer(&self, depot: &str, time_us: i64, change: NumberedChange) {
        let mut answers = self.closed_times.answers.staged_value.lock();
        if answers.get(depot).is_none_or(|(known_us, _)| *known_us < time_us) {
            answers.insert(depot.into(), (time_us, change));
        }
    }

    pub fn flush_time_answers(&self) -> Result<()> {
        self.closed_times.answers.flush_value()
    }

    /// Returns whether a stored answer shows that no number up to `time_us` is missing here.
    pub fn has_time_answer(&self, depot: &str, time_us: i64) -> Result<bool> {
        let answer = self.closed_times.answers.durable_value.lock().get(depot).copied();
        let Some((_, change)) = answer.filter(|(closed_us, _)| *closed_us >= time_us) else {
            return Ok(false);
        };
        Ok(self.find_numbered_change(depot, NumberQuery::Number(change.number))? == Some(change))
    }
}
