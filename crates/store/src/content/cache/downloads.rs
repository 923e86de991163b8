//! The computed encodings that are being downloaded. Each chunk is a request of its own, which would
//! compute its encoding again if the cache had no capacity for it.

use deltastore_model::StorageKey;
use parking_lot::Mutex;

use super::CacheKey;
use crate::Encoded;

/// The calls of `Downloads::expire_encodings` without a read after which a download is abandoned.
const IDLE_INTERVAL_COUNT_MAX: u32 = 4;
/// The latest downloads, which stay on a full disk too: each chunk would compute its encoding again.
const PROTECTED_COUNT: usize = 8;

struct Download {
    key: CacheKey,
    encoded: Encoded,
    /// Counts the reads of all readers, so an encoding is computed at most once for each copy sent.
    remaining_chunk_count: u64,
    idle_interval_count: u32,
}

/// In the order of their last reads. Dropping an encoding closes its file, which may block, so none is dropped under the lock.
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
                let mut download = downloads.remove(index);
                download.remaining_chunk_count = download.remaining_chunk_count.saturating_sub(1);
                download.idle_interval_count = 0;
                downloads.push(download);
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

    /// Removes the least recently read encodings until the rest take no more than is free, so that
    /// abandoned downloads leave about half of a disk's space to saves.
    pub fn limit_encodings(&self, get_free_bytes: impl FnOnce() -> u64) {
        if self.0.lock().len() <= PROTECTED_COUNT {
            return;
        }
        let (mut free_bytes, mut downloads) = (get_free_bytes(), self.0.lock());
        let get_length = |download: &Download| download.encoded.blob.get_length();
        let (mut kept_bytes, mut count) = (downloads.iter().map(get_length).sum::<u64>(), 0);
        while kept_bytes > free_bytes && count + PROTECTED_COUNT < downloads.len() {
            let length = get_length(&downloads[count]);
            (kept_bytes, free_bytes, count) = (kept_bytes - length, free_bytes + length, count + 1);
        }
        let removed = Vec::from_iter(downloads.drain(..count));
        drop(downloads);
        drop(removed);
    }

    /// Removes the encodings of abandoned downloads. Call it at a fixed interval.
    pub fn expire_encodings(&self) {
        self.remove_downloads(|download| {
            download.idle_interval_count += 1;
            download.idle_interval_count > IDLE_INTERVAL_COUNT_MAX
        });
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
    fn abandoned_downloads_leave_half_of_the_space() {
        let create_key =
            |index| ((StorageKey([index; 8]), ContentHash::compute(b"")), CacheItem::Snapshot);
        let encoded = Encoded { base: None, blob: vec![0; 100].into() };
        for (capacity_bytes, expected_count) in [(4000_u64, 20), (0, PROTECTED_COUNT)] {
            let downloads = Downloads::default();
            for index in 1..100 {
                // The download of key 0 goes on.
                for key in [0, index].map(create_key) {
                    downloads.record_chunk_read(key, &encoded, 1000);
                    let kept_bytes = 100 * downloads.0.lock().len() as u64;
                    downloads.limit_encodings(|| capacity_bytes.saturating_sub(kept_bytes));
                }
                assert!(downloads.get_encoding(create_key(0)).is_some());
            }
            assert_eq!(downloads.0.lock().len(), expected_count);
        }
    }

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
