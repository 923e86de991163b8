//! `.deltastore/cache/`: the contents that the check for stale edits needs, and what the client library keeps for
//! later transfers of this workspace. All of it is checked before use, and may be removed. A merged text cannot
//! be downloaded, so it stays in `.deltastore/unsaved/` until it is saved or replaced.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use deltastore_model::{Content, ContentHash};
use deltastore_system::remove_oldest_files;

use crate::state::replacements::Replacement;
use crate::working_copy::disk::inspect::hash_file;

/// Beyond this total, the files that were written last stay.
const TOTAL_BYTES_MAX: u64 = 1 << 30;
/// Where releases up to 0.3.1 kept copies of versions.
const OBSOLETE_DIRECTORY_NAMES: [&str; 2] = ["bases", "replaced"];

pub struct WorkspaceCache {
    directory: PathBuf,
}

impl WorkspaceCache {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Returns the directory, without its obsolete subdirectories.
    pub fn prepare_directory(&self) -> &Path {
        for name in OBSOLETE_DIRECTORY_NAMES {
            let _ = fs::remove_dir_all(self.directory.join(name));
        }
        &self.directory
    }

    /// Removes the oldest files beyond the budget. After a failure, the next call tries again.
    pub fn evict_files(&self) {
        remove_oldest_files(&self.directory, TOTAL_BYTES_MAX);
    }

    fn get_written_path(&self, hash: ContentHash) -> PathBuf {
        self.directory.join("written").join(hash.to_string())
    }

    fn get_unsaved_path(&self, hash: ContentHash) -> PathBuf {
        self.directory.with_file_name("unsaved").join(hash.to_string())
    }

    /// Keeps `text`, which has `hash`, and which a command writes to a working file, until `release_written_text`.
    pub fn keep_written_text(&self, text: &[u8], hash: ContentHash) -> io::Result<()> {
        let path = self.get_unsaved_path(hash);
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::write(path, text)
    }

    /// Moves the text that `record` has written, if any, to the files that may be evicted.
    pub fn release_written_text(&self, record: &Replacement) {
        if let (Some(Content { hash, .. }), None) =
            (record.written_content, &record.written_version)
        {
            let path = self.get_written_path(hash);
            let _ = path.parent().map(fs::create_dir_all);
            let _ = fs::rename(self.get_unsaved_path(hash), path);
        }
    }

    /// Returns where to keep a replaced working file with `content`, unless the files of this command,
    /// which have `used_bytes`, would then exceed the budget.
    pub fn reserve_file(&self, content: Content, used_bytes: &mut u64) -> Option<PathBuf> {
        let path = self.get_written_path(content.hash);
        *used_bytes = Some(*used_bytes + content.size).filter(|bytes| *bytes <= TOTAL_BYTES_MAX)?;
        fs::create_dir_all(path.parent()?).ok().map(|()| path)
    }

    pub fn remove_file(&self, content: Content) {
        let _ = fs::remove_file(self.get_written_path(content.hash));
    }

    /// Returns the unchecked result of `keep_written_text` or of `reserve_file`.
    pub fn find_written_file(&self, content: Content) -> Option<PathBuf> {
        let paths = [self.get_unsaved_path(content.hash), self.get_written_path(content.hash)];
        paths.into_iter().find(|path| path.is_file())
    }
}

/// Returns whether the file `path` has `content`.
pub fn has_content(path: &Path, content: Content) -> bool {
    File::open(path).is_ok_and(|input| {
        input.metadata().is_ok_and(|metadata| metadata.len() == content.size)
            && hash_file(&input, content.size).is_ok_and(|hash| hash == content.hash)
    })
}
