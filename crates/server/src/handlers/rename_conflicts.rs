//! Finds the files that concurrent renames have given several paths.
//!
//! The old path of such a file has several deletions among its heads. A listing that contains the
//! old path reports the conflict there. Any other listing reports it at the first new path that it
//! contains, by following the history of its files backward.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::api::{FileDocument, RenameConflict};
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{
    ChangeId, CopySource, ErrorCode, FilePath, PathPrefix, Result, Version, VersionId,
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::service::Call;

/// The longest page of a listing with rename conflicts. Each file can take several reads.
pub const PAGE_FILE_COUNT_MAX: usize = 2500;
const READ_CONCURRENCY: usize = 16;

/// By the id of a source, its only copy in one change, or `None` if it has several.
type Copies = HashMap<VersionId, Option<CopySource>>;

struct ConflictFinder<'a> {
    node: &'a Node,
    copies_by_change: Mutex<HashMap<ChangeId, Arc<OnceCell<Copies>>>>,
}

fn list_heads(log: &[Version]) -> impl Iterator<Item = &Version> {
    let parents: HashSet<_> = log.iter().flat_map(|version| &version.entry.parents).collect();
    log.iter().filter(move |version| !parents.contains(&version.id))
}

fn is_deletion(version: &Version) -> bool {
    version.entry.content.is_none()
}

impl ConflictFinder<'_> {
    /// Returns the versions of `path`, children before parents.
    async fn read_log(&self, path: &FilePath) -> Result<Vec<Version>> {
        let (mut log, mut cursor) = (Vec::new(), None);
        loop {
            let page = match self.node.get_log(path, cursor.as_deref(), PAGE_ENTRY_COUNT_MAX).await
            {
                // The source of a copy may reach this site after the copy.
                Err(error) if error.code == ErrorCode::NotFound => return Ok(log),
                page => page?,
            };
            log.extend(page.versions);
            cursor = page.next_cursor;
            if cursor.is_none() {
                return Ok(log);
            }
        }
    }

    /// Returns the version to which `deletion` renamed its file. Of several copies, none counts.
    async fn find_successor(&self, deletion: &Version) -> Result<Option<CopySource>> {
        let cell = self.copies_by_change.lock().entry(deletion.change_id).or_default().clone();
        let fetch_copies = || async {
            let mut copies = Copies::new();
            for (source_id, copy) in self.node.list_copies(deletion).await? {
                copies.entry(source_id).and_modify(|only| *only = None).or_insert(Some(copy));
            }
            Result::Ok(copies)
        };
        let copies = cell.get_or_try_init(fetch_copies).await?;
        let mut successors = deletion.entry.parents.iter().filter_map(|id| copies.get(id));
        Ok(successors.next().filter(|_| successors.next().is_none()).cloned().flatten())
    }

    /// Returns the present path of the file that `deletion` renamed, unless it was deleted since.
    async fn follow_deletion(&self, deletion: &Version) -> Result<Option<FilePath>> {
        let mut successor = self.find_successor(deletion).await?;
        while let Some(CopySource { path, id }) = successor {
            let log = self.read_log(&path).await?;
            let (mut content_ids, mut last_deletion) = (HashSet::from([id]), None);
            for version in log.iter().rev() {
                if !version.entry.parents.iter().any(|parent| content_ids.contains(parent)) {
                    continue;
                }
                if is_deletion(version) {
                    last_deletion = Some(version);
                } else {
                    content_ids.insert(version.id);
                }
            }
            match last_deletion {
                Some(deletion) if !list_heads(&log).any(|head| content_ids.contains(&head.id)) => {
                    successor = self.find_successor(deletion).await?;
                }
                _ => return Ok(Some(path)),
            }
        }
        Ok(None)
    }

    /// Returns the present paths to which the heads in `log` renamed their file, if there are several.
    async fn find_new_paths(&self, log: &[Version]) -> Result<Option<Vec<FilePath>>> {
        let deletions = Vec::from_iter(list_heads(log).filter(|head| is_deletion(head)));
        if deletions.len() < 2 {
            return Ok(None);
        }
        let mut paths = BTreeMap::new();
        for deletion in deletions {
            let path = self.follow_deletion(deletion).await?;
            let path = path.filter(|path| path.get_folded() != deletion.entry.path.get_folded());
            paths.extend(path.map(|path| (path.get_folded().to_owned(), path)));
        }
        Ok((paths.len() > 1).then(|| paths.into_values().collect()))
    }

    /// Returns the old path and the new paths of each conflict at `path`, and with `follows_sources`
    /// of each at a path from which it was renamed.
    async fn find_conflicts(
        &self,
        path: &FilePath,
        follows_sources: bool,
    ) -> Result<Vec<(FilePath, Vec<FilePath>)>> {
        let mut visited_keys = HashSet::from([path.get_folded().to_owned()]);
        let (mut pending_paths, mut conflicts) = (vec![path.clone()], Vec::new());
        while let Some(old_path) = pending_paths.pop() {
            let log = self.read_log(&old_path).await?;
            if old_path != *path && !log.iter().any(is_deletion) {
                continue;
            }
            conflicts.extend(self.find_new_paths(&log).await?.map(|paths| (old_path, paths)));
            let saved = log.into_iter().filter(|version| !version.is_inherited());
            let sources = saved.filter_map(|version| version.entry.copied_from);
            pending_paths.extend(sources.map(|source| source.path).filter(|source| {
                follows_sources
                    && source.get_depot() == path.get_depot()
                    && visited_keys.insert(source.get_folded().to_owned())
            }));
        }
        Ok(conflicts)
    }
}

/// Returns the conflicts that the listing of `prefix` reports at `files`.
pub async fn find_rename_conflicts(
    call: &Call,
    prefix: &PathPrefix,
    files: &[FileDocument],
) -> Result<Vec<RenameConflict>> {
    let finder = &ConflictFinder { node: &call.service.node, copies_by_change: Mutex::default() };
    let principal = &call.principal;
    let is_listed = |path: &FilePath| prefix.matches(path) && principal.can_read(path);
    let mut searches = Vec::new();
    for file in files.iter().filter(|file| is_listed(&file.path)) {
        let depot = PathPrefix::from_folded(&format!("{}/", file.path.get_depot()));
        let lists_depot = prefix.as_str().len() <= depot.as_str().len();
        let mut live_heads = file.heads.iter().filter(|head| !head.deleted);
        let follows_sources = !(lists_depot && principal.can_read_all(&depot))
            && live_heads.any(|head| {
                head.copied_from
                    .as_ref()
                    .is_some_and(|source| head.change.compute_inherited_id(source.id) != head.id)
                    || !head.parents.is_empty()
            });
        if follows_sources || file.heads.iter().filter(|head| head.deleted).count() > 1 {
            searches.push(async move {
                let mut conflicts = finder.find_conflicts(&file.path, follows_sources).await?;
                conflicts.retain(|(old_path, new_paths)| {
                    let first =
                        [old_path].into_iter().chain(new_paths).find(|path| is_listed(path));
                    first.is_some_and(|path| path.get_folded() == file.path.get_folded())
                });
                Result::Ok(conflicts)
            });
        }
    }
    let conflicts = stream::iter(searches).buffered(READ_CONCURRENCY).try_concat().await?;
    let describe_conflict = |(old_path, paths): (FilePath, Vec<FilePath>)| {
        let (new_paths, hidden_paths): (Vec<_>, Vec<_>) =
            paths.into_iter().partition(|path| principal.can_read(path));
        let old_path = Some(old_path).filter(|path| principal.can_read(path));
        RenameConflict { old_path, new_paths, hidden_path_count: hidden_paths.len() }
    };
    Ok(conflicts.into_iter().map(describe_conflict).collect())
}
