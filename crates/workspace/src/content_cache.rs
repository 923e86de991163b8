//! `.deltastore/cache/`: the large files that commands replaced, the unsaved texts that they wrote, and
//! what the client library keeps for later transfers. All of it is only a hint: it is
//! checked before use, and may be removed.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use deltastore_client::{LocalBase, VersionReference};
use deltastore_model::{Content, ContentHash, VersionId};
use deltastore_system::{remove_oldest_files, run_blocking};

use crate::state::file::EarlierBase;
use crate::working_copy::LocalFile;
use crate::working_copy::disk::inspect::hash_file;

/// A smaller file costs little more to download than its delta.
const FILE_BYTES_MIN: u64 = 256 << 10;
/// Beyond this total, the files that were written last stay.
const TOTAL_BYTES_MAX: u64 = 3 << 30;
/// What one command may retain, so that it leaves room for the bases of the next saves.
const RETAINED_BYTES_MAX: u64 = 2 << 30;

/// A working file that a command replaces, and that holds the version `id`.
pub struct ReplacedFile<'a> {
    pub id: VersionId,
    pub local: &'a LocalFile,
    pub earlier_bases: &'a [EarlierBase],
}

pub struct ContentCache {
    directory: PathBuf,
}

impl ContentCache {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    fn get_retained_path(&self, id: VersionId) -> PathBuf {
        self.directory.join("replaced").join(id.to_string())
    }

    /// Returns where to keep those of `files` that are worth it, and the paths of their
    /// predecessors, which the caller removes.
    pub fn plan_retention(
        &self,
        mut files: Vec<ReplacedFile>,
    ) -> (HashMap<VersionId, PathBuf>, Vec<PathBuf>) {
        files.retain(|file| file.local.stat.size >= FILE_BYTES_MIN);
        files.sort_by_key(|file| Reverse(file.local.stat.modified_ns));
        let (mut paths, mut obsolete_paths, mut total_bytes) = (HashMap::new(), Vec::new(), 0);
        for ReplacedFile { id, local, earlier_bases } in files {
            let earlier_ids = earlier_bases.iter().map(|earlier| earlier.base.id);
            let earlier_ids = earlier_ids.filter(|&earlier_id| earlier_id != id);
            obsolete_paths.extend(earlier_ids.map(|id| self.get_retained_path(id)));
            let path = self.get_retained_path(id);
            if total_bytes + local.stat.size <= RETAINED_BYTES_MAX
                && path.parent().is_some_and(|directory| fs::create_dir_all(directory).is_ok())
            {
                total_bytes += local.stat.size;
                paths.insert(id, path);
            }
        }
        (paths, obsolete_paths)
    }

    /// Removes the oldest files beyond the budget. After a failure, the next call tries again.
    pub fn evict_files(&self) {
        remove_oldest_files(&self.directory, TOTAL_BYTES_MAX);
    }

    /// Returns the retained file of `version`, if it is intact.
    pub async fn find_retained_file(&self, version: &VersionReference) -> Option<LocalBase> {
        let file = find_intact_file(self.get_retained_path(version.id), version.content).await?;
        Some(LocalBase { file, version: version.clone() })
    }

    fn get_written_path(&self, hash: ContentHash) -> PathBuf {
        self.directory.join("written").join(hash.to_string())
    }

    /// Keeps `text`, which has `hash`, and which a command writes to a working file.
    pub fn keep_written_text(&self, text: &[u8], hash: ContentHash) -> io::Result<()> {
        let path = self.get_written_path(hash);
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::write(path, text)
    }

    /// Returns the result of `keep_written_text`, if it is intact.
    pub async fn find_written_file(&self, content: Content) -> Option<PathBuf> {
        find_intact_file(self.get_written_path(content.hash), content).await
    }
}

/// Returns `path` if it has `content`.
async fn find_intact_file(path: PathBuf, content: Content) -> Option<PathBuf> {
    let verify = move || {
        let input = File::open(&path).ok()?;
        let is_intact = input.metadata().ok()?.len() == content.size
            && hash_file(&input, content.size).ok()? == content.hash;
        is_intact.then_some(path)
    };
    run_blocking(verify).await
}
