//! `.deltastore/cache/`: the contents that the check for stale edits needs, and what the client library keeps for
//! later transfers of this workspace. All of it is checked before use, and may be removed. A merged text cannot
//! be downloaded, so it stays in `.deltastore/unsaved/` until it is saved or replaced. Its unsaved input stays
//! there while a `Replacement` names that merge.

use std::fmt::Display;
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

    fn get_written_path(&self, name: impl Display) -> PathBuf {
        self.directory.join("written").join(name.to_string())
    }

    fn get_unsaved_path(&self, name: impl Display) -> PathBuf {
        self.directory.with_file_name("unsaved").join(name.to_string())
    }

    fn keep_file(&self, name: impl Display, text: &[u8]) -> io::Result<()> {
        let path = self.get_unsaved_path(name);
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::write(path, text)
    }

    fn release_file(&self, name: impl Display) {
        let (unsaved_path, path) = (self.get_unsaved_path(&name), self.get_written_path(&name));
        if unsaved_path.exists() {
            let _ = path.parent().map(fs::create_dir_all);
            let _ = fs::rename(unsaved_path, path);
        }
    }

    fn find_file(&self, name: impl Display) -> Option<PathBuf> {
        let paths = [self.get_unsaved_path(&name), self.get_written_path(&name)];
        paths.into_iter().find(|path| path.is_file())
    }

    /// Keeps `text`, which has `hash`, and which a command writes to a working file, until `release_written_text`.
    pub fn keep_written_text(&self, text: &[u8], hash: ContentHash) -> io::Result<()> {
        self.keep_file(hash, text)
    }

    /// Moves the text that `record` has written, if any, to the files that may be evicted.
    pub fn release_written_text(&self, record: &Replacement) {
        if let (Some(content), None) = (record.written_content, &record.written_version) {
            self.release_file(content.hash);
        }
    }

    /// Keeps `input`, the `Write::merge_input` of the text with `merged_hash`, until `release_merge_input`.
    pub fn keep_merge_input(&self, input: &[u8], merged_hash: ContentHash) -> io::Result<()> {
        self.keep_file(format_input_name(merged_hash), input)
    }

    /// Moves the input of the text that `record` has written, if any, to the files that may be evicted.
    pub fn release_merge_input(&self, record: &Replacement) {
        if let Some(content) = record.written_content {
            self.release_file(format_input_name(content.hash));
        }
    }

    /// Returns the input of the text that `record` has written, if any.
    pub fn read_merge_input(&self, record: &Replacement) -> Option<Vec<u8>> {
        fs::read(self.find_file(format_input_name(record.written_content?.hash))?).ok()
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
        self.find_file(content.hash)
    }
}

fn format_input_name(merged_hash: ContentHash) -> String {
    format!("{merged_hash}.input")
}

/// Returns whether the file `path` has `content`.
pub fn has_content(path: &Path, content: Content) -> bool {
    File::open(path).is_ok_and(|input| {
        input.metadata().is_ok_and(|metadata| metadata.len() == content.size)
            && hash_file(&input, content.size).is_ok_and(|hash| hash == content.hash)
    })
}
