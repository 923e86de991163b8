//! Moves attachments into subdirectories, so that the directory which a start lists stays small.
//!
//! Only those below a stored watermark move. Recovery never cuts the log there, so it need not look
//! at the subdirectories. A crash leaves a file under one or both of its two names, which are both valid.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::Log;
use crate::Result;

/// This many attachments share the syncs of one watermark.
const BATCH_COUNT_MIN: usize = 32;
/// Each move syncs a subdirectory.
const STEP_COUNT_MAX: usize = 32;

#[derive(Default)]
pub(super) struct Sharding {
    /// The attachments outside the subdirectories that are not in `queued_ids`.
    unqueued_count: AtomicUsize,
    queued_ids: Mutex<Vec<u64>>,
}

impl Sharding {
    pub fn count_attachments(&self, count: usize) {
        self.unqueued_count.fetch_add(count, Ordering::Relaxed);
    }
}

impl Log {
    fn get_shard_directory(&self, shard: u8) -> String {
        format!("{}-large/{shard:02x}/", self.prefix)
    }

    pub(super) fn get_sharded_name(&self, id: u64) -> String {
        self.get_shard_directory(xxh3_64(&id.to_le_bytes()) as u8) + &self.get_attachment_name(id)
    }

    /// Lists every subdirectory, so its cost follows the size of the log.
    pub fn list_attachments(&self) -> Result<Vec<u64>> {
        let mut ids = self.parse_attachment_ids(&self.disk.list_files()?);
        for directory in (0..=u8::MAX).map(|shard| self.get_shard_directory(shard)) {
            ids.extend(self.parse_attachment_ids(&self.disk.list_directory(&directory)?));
        }
        Ok(ids)
    }

    /// Moves a bounded number of attachments, and returns whether more are queued.
    pub fn shard_attachments(&self) -> Result<bool> {
        let (unqueued_count, mut ids) =
            (&self.sharding.unqueued_count, self.sharding.queued_ids.lock());
        if ids.is_empty() && unqueued_count.load(Ordering::Relaxed) >= BATCH_COUNT_MIN {
            let watermark = self.store_watermark()?;
            *ids = self.parse_attachment_ids(&self.disk.list_files()?);
            ids.retain(|&id| id < watermark);
            unqueued_count.store(0, Ordering::Relaxed);
        }
        for id in std::iter::from_fn(|| ids.pop()).take(STEP_COUNT_MAX) {
            match self.disk.rename_file(&self.get_attachment_name(id), &self.get_sharded_name(id)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(!ids.is_empty())
    }
}
