//! Installing complete downloads in batches, so that one journal commit serves many syncs.

use std::sync::{Arc, OnceLock};

use deltastore_client::{FileStat, Result};
use parking_lot::Mutex;

use crate::state::PendingSync;
use crate::working_copy::{Installation, WorkingCopy};

/// A batch ends at either limit. They bound the extra disk space, and what an interruption repeats.
const BATCH_BYTES_MAX: u64 = 64 << 20;

const BATCH_FILE_COUNT_MAX: usize = 2048;

#[derive(Default)]
struct Batch {
    indexes: Vec<usize>,
    byte_count: u64,
}

pub struct Installer {
    files: Arc<dyn WorkingCopy>,
    installations: Vec<Installation>,
    intentions: PendingSync,
    results: Vec<OnceLock<Result<Option<FileStat>>>>,
    batch: Mutex<Batch>,
}

impl Installer {
    pub fn new(
        files: Arc<dyn WorkingCopy>,
        installations: Vec<Installation>,
        intentions: PendingSync,
    ) -> Self {
        let results = installations.iter().map(|_| OnceLock::new()).collect();
        Self { files, installations, intentions, results, batch: Mutex::default() }
    }

    /// Adds the complete download `index` to the batch, and installs the batch if it is full.
    pub fn queue_file(&self, index: usize) {
        let mut batch = self.batch.lock();
        batch.indexes.push(index);
        batch.byte_count += self.installations[index].size;
        if batch.byte_count >= BATCH_BYTES_MAX || batch.indexes.len() >= BATCH_FILE_COUNT_MAX {
            drop(batch);
            self.install_batch();
        }
    }

    /// Syncs and installs the queued downloads.
    pub fn install_batch(&self) {
        let Batch { indexes, .. } = std::mem::take(&mut *self.batch.lock());
        let installations = Vec::from_iter(indexes.iter().map(|&index| &self.installations[index]));
        let results = self.files.install_files(&installations, &self.intentions);
        for (index, result) in indexes.into_iter().zip(results) {
            self.results[index].get_or_init(|| result);
        }
    }

    /// Returns the result of the queued download `index`, after the last `install_batch`.
    pub fn get_result(&self, index: usize) -> Result<Option<FileStat>> {
        self.results[index].get().expect("the download was queued and installed").clone()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use super::*;
    use crate::FileMode;
    use crate::working_copy::disk::Disk;

    fn create_installer(root: &Path, sizes: &[u64]) -> Installer {
        let create_installation = |(index, &size): (usize, &u64)| {
            let temporary_path = root.join(format!("{index}.download"));
            fs::write(&temporary_path, "content").unwrap();
            let location = index.to_string();
            Installation { temporary_path, size, location, expected: None, mode: FileMode::Regular }
        };
        let installations = sizes.iter().enumerate().map(create_installation).collect();
        Installer::new(Arc::new(Disk::open(root).unwrap()), installations, PendingSync::default())
    }

    #[test]
    fn a_file_that_cannot_be_synced_is_not_renamed() {
        let root = tempfile::tempdir().unwrap();
        let installer = create_installer(root.path(), &[7, 7]);
        (0..2).for_each(|index| installer.queue_file(index));
        fs::remove_file(root.path().join("1.download")).unwrap();
        installer.install_batch();
        assert!(installer.get_result(0).is_ok() && installer.get_result(1).is_err());
        assert!(root.path().join("0").exists() && !root.path().join("1").exists());
    }

    #[test]
    fn a_full_batch_is_installed_before_the_last_download_ends() {
        let root = tempfile::tempdir().unwrap();
        let installer = create_installer(root.path(), &[7, BATCH_BYTES_MAX, 7]);
        (0..3).for_each(|index| installer.queue_file(index));
        let list_installed = || ["0", "1", "2"].map(|name| root.path().join(name).exists());
        assert_eq!(list_installed(), [true, true, false]);
        installer.install_batch();
        assert_eq!(list_installed(), [true; 3]);
        assert!((0..3).all(|index| installer.get_result(index).is_ok()));
    }
}
