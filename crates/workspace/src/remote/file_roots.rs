//! The identity of a file across branches.
//!
//! A file gets a new id in a branch that is stored as copies, and when it arrives or returns at a path that
//! another file leaves. Its *root* is the id that it had before all of those.

use std::cell::RefCell;
use std::collections::HashMap;

use deltastore_client::{Result, Version, ignore_error};
use deltastore_model::{ErrorCode, FileId, FilePath};

use crate::plan::merge::sides::SavedFile;
use crate::remote::Cluster;
use crate::remote::history::RENAME_COUNT_MAX;

/// The roots that one command has found.
pub struct FileRoots<'a> {
    cluster: &'a dyn Cluster,
    roots: RefCell<HashMap<FileId, FileId>>,
}

/// Returns `None` if `result` is the refusal of a path that is absent or unreadable.
fn ignore_hidden<T>(result: Result<T>) -> Result<Option<T>> {
    let result = ignore_error(ignore_error(result, ErrorCode::NotFound), ErrorCode::Forbidden);
    result.map(Option::flatten)
}

impl<'a> FileRoots<'a> {
    pub fn new(cluster: &'a dyn Cluster) -> Self {
        Self { cluster, roots: RefCell::default() }
    }

    /// Spares the requests for `version` if it begins a file from nothing.
    pub fn add_version(&self, version: &Version) {
        if version.file_id == version.id.into() && version.copied_from.is_none() {
            self.roots.borrow_mut().insert(version.file_id, version.file_id);
        }
    }

    pub async fn find_saved_root(&self, file: &SavedFile) -> Result<Option<FileId>> {
        let Some(id) = file.source.file_id else { return Ok(None) };
        self.find_root(&file.source.path, file.get_key().split('/').count(), id).await.map(Some)
    }

    /// Returns the root of the file `first_id`, which has a version at `path`. The last `segment_count`
    /// segments of that are its path within its branch.
    pub async fn find_root(
        &self,
        path: &FilePath,
        mut segment_count: usize,
        first_id: FileId,
    ) -> Result<FileId> {
        let (mut path, mut id) = (path.clone(), first_id);
        for _ in 0..RENAME_COUNT_MAX {
            if let Some(root) = self.roots.borrow().get(&id) {
                id = *root;
                break;
            }
            let log = ignore_hidden(self.cluster.get_log(&path, None).await)?.unwrap_or_default();
            let oldest = log.iter().rfind(|version| version.file_id == id && !version.deleted);
            let Some(Version { id: oldest_id, copied_from: Some(source), .. }) = oldest else {
                break;
            };
            let source_path = FilePath::parse(&source.path)?;
            let [segments, source_segments] =
                [&path, &source_path].map(|path| Vec::from_iter(path.get_folded().split('/')));
            let (directory, name) = segments.split_at(segments.len().saturating_sub(segment_count));
            let is_own_branch = source_segments.starts_with(directory);
            if id == (*oldest_id).into() {
                // `cp` begins another file.
                if segments != source_segments
                    && (is_own_branch || !source_segments.ends_with(name))
                {
                    break;
                }
                let version = self.cluster.get_version(&source_path, source.id).await;
                let Some(version) = ignore_hidden(version)? else { break };
                self.add_version(&version);
                id = version.file_id;
            }
            if is_own_branch {
                segment_count = source_segments.len() - directory.len();
            }
            path = source_path;
        }
        self.roots.borrow_mut().insert(first_id, id);
        Ok(id)
    }
}
