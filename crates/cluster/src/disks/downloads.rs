//! Makes the computed encodings of downloads give their space on the data volume to other writes. A
//! node cannot tell an abandoned download from a slow one.

use super::registry::ContentDisks;
use super::volume::DerivedData;

impl DerivedData for ContentDisks {
    fn get_derived_bytes(&self) -> u64 {
        self.get_cache().get_downloads().get_index_disk_bytes()
    }

    fn release_space(&self) -> bool {
        let has_evicted = self.get_cache().get_downloads().evict_file();
        if has_evicted {
            // The cache may hold the same file.
            self.get_cache().limit_files(0);
        }
        has_evicted
    }
}
