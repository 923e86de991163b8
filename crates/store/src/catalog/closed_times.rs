//! The times through which this replica has voted to close depots.
//!
//! Reads cause these votes, so they replace a file instead of growing the log.
//!
//! ```text
//! catalog.closed = postcard(map of partition to ClosedTimes) checksum
//! ```

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use deltastore_model::{ClosedTimes, Partition};
use deltastore_runtime::Disk;
use parking_lot::Mutex;

use super::Catalog;
use crate::Result;
use crate::encoding::{push_checksum, strip_checksum};
use crate::error::is_unreadable;

const FILE_NAME: &str = "catalog.closed";
const TEMPORARY_NAME: &str = "catalog.closed.new";

pub(super) struct ClosedTimeFile {
    /// Locked while the file is replaced.
    disk: Mutex<Arc<dyn Disk>>,
    durable_times: Mutex<BTreeMap<Partition, ClosedTimes>>,
}

impl ClosedTimeFile {
    /// Skips a damaged file. Its votes return with the catch-up that follows every start.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self> {
        let read_file = || {
            let file = disk.open_existing_file(FILE_NAME)?;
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
        let durable_times =
            body.and_then(|body| postcard::from_bytes(body).ok()).unwrap_or_default();
        Ok(Self { disk: Mutex::new(disk), durable_times: Mutex::new(durable_times) })
    }
}

impl Catalog {
    pub fn get_closed_times(&self, partition: Partition) -> ClosedTimes {
        self.closed_times.durable_times.lock().get(&partition).cloned().unwrap_or_default()
    }

    /// Raises the closed times of `partition` to `other`, durably.
    pub fn merge_closed_times(&self, partition: Partition, other: &ClosedTimes) -> Result<()> {
        let disk = self.closed_times.disk.lock();
        let mut times = self.closed_times.durable_times.lock().clone();
        if !times.entry(partition).or_default().merge_times(other) {
            return Ok(());
        }
        let mut bytes = postcard::to_stdvec(&times).expect("closed times are serializable");
        push_checksum(&mut bytes, 0, 0);
        let file = disk.open_file(TEMPORARY_NAME)?;
        file.set_length(0)?;
        file.write_all_at(&bytes, 0)?;
        file.sync()?;
        disk.rename_file(TEMPORARY_NAME, FILE_NAME)?;
        disk.sync_directory()?;
        *self.closed_times.durable_times.lock() = times;
        Ok(())
    }
}
