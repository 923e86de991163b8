//! The computed encodings that are being downloaded. Each chunk is a request of its own, which would
//! compute its encoding again if the cache had no capacity for it.

use deltastore_model::StorageKey;
use parking_lot::Mutex;

use super::CacheKey;
use crate::blob::TemporaryDisk;
use crate::{Blob, Encoded};

/// The calls of `Downloads::expire_encodings` without a read after which a download is abandoned.
const IDLE_INTERVAL_COUNT_MAX: u32 = 4;

struct Download {
    key: CacheKey,
    encoded: Encoded,
    /// Counts the reads of all readers, so an encoding is computed at most once for each copy sent.
    remaining_chunk_count: u64,
    idle_interval_count: u32,
}

/// In order of their last reads. Dropping an encoding closes its file, which may block, so none is
/// dropped under the lock.
#[derive(Default)]
pub struct Downloads(Mutex<Vec<Download>>);

impl Downloads {
    pub fn get_encoding(&self, key: CacheKey) -> Option<Encoded> {
        let downloads = self.0.lock();
        downloads.iter().find(|download| download.key == key).map(|found| found.encoded.clone())
    }

    /// Keeps `encoded` until `chunk_count` reads have been recorded.
    pub fn record_chunk_read(&self, key: CacheKey, encoded: &Encoded, chunk_count: u64) {
        let mut downloads = self.0.lock();
        match downloads.iter().position(|download| download.key == key) {
            Some(index) => {
                let download = &mut downloads[index];
                download.remaining_chunk_count = download.remaining_chunk_count.saturating_sub(1);
                download.idle_interval_count = 0;
                downloads[index..].rotate_left(1);
            }
            None if chunk_count > 1 => downloads.push(Download {
                key,
                encoded: encoded.clone(),
                remaining_chunk_count: chunk_count - 1,
                idle_interval_count: 0,
            }),
            None => return,
        }
        drop(downloads);
        self.remove_downloads(|download| download.remaining_chunk_count == 0);
    }

    /// Removes the encodings of abandoned downloads. Call it at a fixed interval.
    pub fn expire_encodings(&self) {
        self.remove_downloads(|download| {
            download.idle_interval_count += 1;
            download.idle_interval_count > IDLE_INTERVAL_COUNT_MAX
        });
    }

    /// Returns the bytes of the temporary files on the disk of the indexes.
    pub fn get_index_disk_bytes(&self) -> u64 {
        self.sum_file_bytes(TemporaryDisk::Preferred)
    }

    /// Returns the bytes of the temporary files on all disks.
    pub(crate) fn get_file_bytes(&self) -> u64 {
        self.get_index_disk_bytes() + self.sum_file_bytes(TemporaryDisk::Alternative)
    }

    fn sum_file_bytes(&self, disk: TemporaryDisk) -> u64 {
        let downloads = self.0.lock();
        let blobs = downloads.iter().map(|download| &download.encoded.blob);
        blobs.filter(|blob| blob.get_temporary_disk() == Some(disk)).map(Blob::get_length).sum()
    }

    /// Removes the least recently read encoding of `get_index_disk_bytes`, and returns whether there
    /// was one. Its next chunk computes it again.
    pub fn evict_file(&self) -> bool {
        let is_file = |download: &mut Download| {
            download.encoded.blob.get_temporary_disk() == Some(TemporaryDisk::Preferred)
        };
        let removed = self.0.lock().extract_if(.., is_file).next();
        removed.is_some()
    }

    pub(super) fn remove_key(&self, key: StorageKey) {
        self.remove_downloads(|download| download.key.0.0 == key);
    }

    fn remove_downloads(&self, is_removed: impl FnMut(&mut Download) -> bool) {
        let removed = Vec::from_iter(self.0.lock().extract_if(.., is_removed));
        drop(removed);
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::ContentHash;

    use super::*;
    use crate::cache::CacheItem;

    #[test]
    fn download_expires_only_without_reads() {
        let key = ((StorageKey::default(), ContentHash::compute(b"")), CacheItem::Snapshot);
        let (downloads, encoded) =
            (Downloads::default(), Encoded { base: None, blob: vec![].into() });
        for _ in 0..3 {
            downloads.record_chunk_read(key, &encoded, 9);
            (0..IDLE_INTERVAL_COUNT_MAX).for_each(|_| downloads.expire_encodings());
            assert!(downloads.get_encoding(key).is_some());
        }
        downloads.expire_encodings();
        assert!(downloads.get_encoding(key).is_none());
    }
}
