//! Renaming complete downloads into place, only after their bytes are durable.
//!
//! A rename may reach the disk before the bytes of the renamed file. After a power loss, the
//! truncated working file would look like an edit, and the next save would store it. Downloads
//! are therefore synced first, in batches, so that one journal commit serves many syncs.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use deltastore_client::{FileStat, Result};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::STATE_DIRECTORY;
use crate::inspect::LocalFile;
use crate::state::FileMode;
use crate::tree::{StagedFile, Tree, map_concurrently};

/// A batch ends at either limit. They bound the extra disk space, and what an interruption repeats.
const BATCH_BYTES_MAX: u64 = 64 << 20;
const BATCH_FILE_COUNT_MAX: usize = 8192;
const SERIAL_FILE_COUNT_MAX: usize = 16;

/// The last step of a download.
pub(super) struct Installation {
    pub temporary_path: PathBuf,
    pub size: u64,
    pub location: String,
    /// The working file to replace.
    pub expected: Option<LocalFile>,
    pub mode: FileMode,
    /// Where to keep the replaced file.
    pub retained_path: Option<PathBuf>,
}

/// The inodes that the pending writes have put in place of working files. After a kill, they show that
/// an edit is one of the new version. It is not synced: without its record, a file keeps its parent.
pub(super) struct ReplacementLog(HashSet<String>);

impl ReplacementLog {
    fn get_path(tree: &Tree) -> PathBuf {
        tree.get_root().join(STATE_DIRECTORY).join("replacements")
    }

    fn format_record(location: &str, stat: &FileStat) -> String {
        format!("{} {location:?}\n", stat.inode)
    }

    fn append_record(tree: &Tree, location: &str, stat: &FileStat) {
        let file = File::options().create(true).append(true).open(Self::get_path(tree));
        let _ = file
            .and_then(|mut file| file.write_all(Self::format_record(location, stat).as_bytes()));
    }

    pub fn remove(tree: &Tree) {
        let _ = fs::remove_file(Self::get_path(tree));
    }

    pub fn read(tree: &Tree) -> Self {
        let text = fs::read_to_string(Self::get_path(tree)).unwrap_or_default();
        Self(text.split_inclusive('\n').map(Into::into).collect())
    }

    pub fn contains(&self, local: &LocalFile) -> bool {
        self.0.contains(&Self::format_record(&local.location, &local.stat))
    }
}

fn map_in_parallel<T: Send, R: Send>(
    items: Vec<T>,
    operation: impl Fn(T) -> R + Send + Sync,
) -> Vec<R> {
    match items.len() {
        // Starting the thread pool costs more than handling a few files.
        0..=SERIAL_FILE_COUNT_MAX => items.into_iter().map(operation).collect(),
        _ => items.into_par_iter().map(operation).collect(),
    }
}

#[derive(Default)]
struct Batch {
    indexes: Vec<usize>,
    byte_count: u64,
}

pub(super) struct Installer {
    tree: Arc<Tree>,
    installations: Vec<Installation>,
    results: Vec<OnceLock<Result<Option<FileStat>>>>,
    batch: Mutex<Batch>,
}

impl Installer {
    pub fn new(tree: Arc<Tree>, installations: Vec<Installation>) -> Self {
        let results = installations.iter().map(|_| OnceLock::new()).collect();
        Self { tree, installations, results, batch: Mutex::default() }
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
        let staged = map_in_parallel(indexes, |index| {
            let Installation { temporary_path, location, mode, retained_path, .. } =
                &self.installations[index];
            let mode = self.tree.get_storable_mode(location, *mode);
            let staged = StagedFile::create(temporary_path.clone(), mode);
            (index, staged.map(|staged| staged.with_retained_path(retained_path.clone())))
        });
        let synced = map_concurrently(staged, |(index, staged)| {
            (index, staged.and_then(|staged| staged.sync_content().map(|()| staged)))
        });
        map_in_parallel(synced, |(index, staged)| {
            let Installation { location, expected, .. } = &self.installations[index];
            let result = staged
                .map_err(|error| self.tree.describe_error(location, error))
                .and_then(|staged| self.tree.install_file(staged, location, expected.as_ref()));
            if let (Ok(Some(stat)), Some(replaced)) = (&result, expected)
                && stat.inode != replaced.stat.inode
            {
                ReplacementLog::append_record(&self.tree, location, stat);
            }
            self.results[index].get_or_init(|| result);
        });
    }

    /// Returns the result of the queued download `index`, after the last `install_batch`.
    pub fn get_result(&self, index: usize) -> Result<Option<FileStat>> {
        self.results[index].get().expect("the download was queued and installed").clone()
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    fn create_installer(root: &Path, sizes: &[u64]) -> Installer {
        let create_installation = |(index, &size): (usize, &u64)| {
            let temporary_path = root.join(format!("{index}.download"));
            fs::write(&temporary_path, "content").unwrap();
            let location = index.to_string();
            Installation {
                temporary_path,
                size,
                location,
                expected: None,
                mode: FileMode::Regular,
                retained_path: None,
            }
        };
        let installations = sizes.iter().enumerate().map(create_installation).collect();
        Installer::new(Arc::new(Tree::open(root).unwrap()), installations)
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
