//! The paths that a file had and has.
//!
//! A rename is one change that ends a file at one path, and has a version with its id at another. Where
//! no version has that id, the copies of the file are the candidates.

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use deltastore_client::{Result, Version, ignore_error};
use deltastore_model::{ChangeId, ErrorCode, FilePath, Origin, VersionId, fold_path};

use crate::plan::ancestry::Ancestry;
use crate::plan::history::{collect_ancestors, list_final_deletions};
use crate::remote::depot::{Copies, Depot};
use crate::remote::history::RENAME_COUNT_MAX;
use crate::state::file::Head;

type Successors = Vec<(FilePath, VersionId)>;

/// What became of a file at one path.
enum Continuation {
    Present,
    Deleted,
    /// It left the path in a change with unreadable versions, one of which may be its rename.
    Hidden,
    Renamed(Successors),
}

/// Where a renamed file is now.
#[derive(Default)]
pub struct NewPaths {
    pub paths: Vec<String>,
    /// Whether one change gave the file several paths, of which none is known to be the rename.
    pub is_ambiguous: bool,
    /// Whether the file may have been renamed to a path that the token may not read.
    pub may_be_hidden: bool,
}

impl NewPaths {
    pub fn get_only_path(&self) -> Option<String> {
        self.paths.first().filter(|_| !self.is_ambiguous).cloned()
    }
}

impl Depot<'_> {
    /// Returns the copies in `change`. A rename hides the other copies of its source.
    async fn fetch_copies(&self, change: ChangeId) -> Result<Rc<Copies>> {
        if let Some(copies) = self.copies_by_change.borrow().get(&change) {
            return Ok(copies.clone());
        }
        let details = self.cluster.get_change(self.prefix.as_str(), change.into()).await?;
        let (mut by_source, mut renames) = (HashMap::<_, Successors>::new(), HashMap::new());
        for version in details.versions {
            let Some(source) = version.copied_from else { continue };
            let is_rename = version.origin == Some(Origin::Rename);
            let versions = if is_rename { &mut renames } else { &mut by_source };
            versions.entry(source.id).or_default().push((version.path, version.id));
        }
        by_source.extend(renames);
        let copies = Copies { by_source, is_partial: details.is_partial };
        Ok(self.copies_by_change.borrow_mut().entry(change).or_insert(copies.into()).clone())
    }

    /// Returns the versions of `change` that are copies of one of `parents`.
    pub(crate) async fn list_successors(
        &self,
        change: ChangeId,
        parents: &[VersionId],
    ) -> Result<Successors> {
        let copies = self.fetch_copies(change).await?;
        Ok(parents.iter().filter_map(|id| copies.by_source.get(id)).flatten().cloned().collect())
    }

    /// Returns the present path of the file that `deletion` of `key` renamed, if it still exists.
    pub(crate) async fn follow_deletion(
        &self,
        key: &str,
        deletion: &Head,
    ) -> Result<Option<String>> {
        let Some(change) = deletion.change else { return Ok(None) };
        let successors = self.list_successors(change, &deletion.parents).await?;
        Ok(self.follow_successors(key, successors).await?.get_only_path())
    }

    /// Returns the other path to which the version `start` of `key` was renamed since, if the file still
    /// exists and that path is certain. Without `start`, it follows the deletions that nothing has undone.
    pub(crate) async fn follow_renames(
        &self,
        key: &str,
        start: Option<VersionId>,
    ) -> Result<Option<String>> {
        let found = match start {
            None => self.find_new_paths(key, &[], None).await?,
            Some(id) => self.follow_version(key, id).await?,
        };
        Ok(found.get_only_path())
    }

    /// Returns the other paths to which the version `id` of `key` was renamed since.
    pub(crate) async fn follow_version(&self, key: &str, id: VersionId) -> Result<NewPaths> {
        self.follow_successors(key, vec![(self.prefix.get_key_path(key)?, id)]).await
    }

    /// Returns the paths of the file that left `key` in a deletion which nothing has undone, or which
    /// nothing had undone when `head_ids` were its heads. If those deletions are of another file than the
    /// heads with content, or else than `parent_id`, it returns the paths of the latter.
    pub(crate) async fn find_new_paths(
        &self,
        key: &str,
        head_ids: &[VersionId],
        parent_id: Option<VersionId>,
    ) -> Result<NewPaths> {
        let log = self.fetch_log(key, None).await?;
        let shown_ids = collect_ancestors(&log, head_ids.iter().copied());
        let shown_log = Vec::from_iter(log.iter().filter(|v| shown_ids.contains(&v.id)).cloned());
        let mut deletions = [&log, &shown_log].map(|log| list_final_deletions(log)).concat();
        let mut visited_ids = HashSet::new();
        deletions.retain(|deletion| visited_ids.insert(deletion.id));
        let contents = log.iter().filter(|version| !version.deleted);
        let mut edits = Vec::from_iter(contents.clone().filter(|v| head_ids.contains(&v.id)));
        if edits.is_empty() {
            edits.extend(contents.clone().filter(|version| Some(version.id) == parent_id));
        }
        let is_edited = |version: &Version| edits.iter().any(|e| e.file_id == version.file_id);
        if !deletions.iter().any(|deletion| is_edited(deletion))
            && let Some(first) = contents.rev().find(|version| is_edited(version))
        {
            return self.follow_successors(key, vec![(first.path.clone(), first.id)]).await;
        }
        for deletion in deletions {
            let successors = self.list_successors(deletion.change, &deletion.parents).await?;
            let found = self.follow_successors(key, successors).await?;
            if !found.paths.is_empty() {
                return Ok(found);
            }
        }
        Ok(NewPaths::default())
    }

    /// Returns the present paths, other than `key`, of the files with the versions `pending`.
    async fn follow_successors(&self, key: &str, mut pending: Successors) -> Result<NewPaths> {
        let mut found = NewPaths::default();
        for _ in 0..RENAME_COUNT_MAX {
            found.is_ambiguous |= pending.len() > 1;
            let Some((path, id)) = pending.pop() else { break };
            let current_key = self.prefix.get_key(&path);
            match self.trace_version(&current_key, id).await? {
                Continuation::Renamed(successors) => pending.extend(successors),
                Continuation::Present if current_key != key => {
                    found.paths.push(self.prefix.get_relative_path(&path).into())
                }
                Continuation::Hidden => found.may_be_hidden = true,
                Continuation::Present | Continuation::Deleted => {}
            }
        }
        found.paths.sort_by_key(|path| fold_path(path));
        found.paths.dedup_by_key(|path| fold_path(path));
        Ok(found)
    }

    /// Follows the file with the version `start` through the log of `key`. A later file at that path
    /// is another one, unless it brings back a content of this one after its deletion.
    async fn trace_version(&self, key: &str, start: VersionId) -> Result<Continuation> {
        let log = self.fetch_log(key, None).await?;
        let merges = log.iter().filter(|version| !version.deleted && version.parents.len() > 1);
        let merged_ids: HashSet<_> = merges.flat_map(|version| &version.parents).collect();
        let ids: HashMap<_, _> = log.iter().map(|version| (version.id, version.file_id)).collect();
        let (mut content_ids, mut other_ids) = (HashSet::new(), HashSet::new());
        let (mut file_ids, mut hashes) = (HashSet::new(), HashSet::new());
        let mut ending = Continuation::Deleted;
        for version @ Version { id, parents, deleted, .. } in log.iter().rev() {
            let follows_content = parents.iter().any(|id| content_ids.contains(id));
            if *id != start && !follows_content && !parents.iter().any(|id| other_ids.contains(id))
            {
                continue;
            }
            // Without an origin, a restored version has the id of the file that it replaces.
            let source = version.copied_from.as_ref().filter(|_| version.origin.is_none());
            let file_id = source.and_then(|s| ids.get(&s.id)).unwrap_or(&version.file_id);
            let has_id = *id == start || (!deleted && file_ids.contains(file_id));
            // A later merge has decided against a deletion, but not against a rename over this file.
            if !has_id && follows_content && !(*deleted && merged_ids.contains(id)) {
                let mut successors = self.list_successors(version.change, parents).await?;
                successors.retain(|(_, successor_id)| successor_id != id);
                if !successors.is_empty() {
                    return Ok(Continuation::Renamed(successors));
                }
                ending = match self.fetch_copies(version.change).await?.is_partial {
                    true => Continuation::Hidden,
                    false => Continuation::Deleted,
                };
            }
            let is_continued =
                if follows_content { parents.len() > 1 } else { hashes.contains(&version.hash) };
            if has_id || (!deleted && is_continued) {
                content_ids.insert(*id);
                file_ids.insert(version.file_id);
                hashes.insert(version.hash);
            } else {
                other_ids.insert(*id);
            }
        }
        log.iter().flat_map(|version| &version.parents).for_each(|id| _ = content_ids.remove(id));
        Ok(if content_ids.is_empty() { ending } else { Continuation::Present })
    }

    pub(crate) async fn fetch_ancestry(&self, key: &str) -> Result<Ancestry> {
        self.fetch_history([key.into()].into()).await.map(Ancestry::new)
    }

    /// Returns the key and the id of the copy source of `version`, if it is in this prefix and not `key`.
    fn find_other_source(
        &self,
        key: &str,
        version: &Version,
    ) -> Result<Option<(String, VersionId)>> {
        let Some(source) = &version.copied_from else { return Ok(None) };
        let source_key = self.prefix.find_key(&FilePath::parse(&source.path)?);
        Ok(source_key.filter(|source_key| source_key != key).map(|key| (key, source.id)))
    }

    /// Returns the keys from which the version `id` of `key` was renamed, the latest first.
    pub(crate) async fn list_former_keys(
        &self,
        key: &str,
        mut id: VersionId,
    ) -> Result<Vec<String>> {
        let (mut keys, mut log) = (Vec::new(), self.fetch_log(key, None).await?);
        let mut current_key = key.to_owned();
        'renames: while keys.len() < RENAME_COUNT_MAX {
            let ancestors = collect_ancestors(&log, [id]);
            for version in log.iter().filter(|version| ancestors.contains(&version.id)) {
                let Some((source_key, source_id)) =
                    self.find_other_source(&current_key, version)?
                else {
                    continue;
                };
                let source_log =
                    ignore_error(self.fetch_log(&source_key, None).await, ErrorCode::Forbidden)?;
                let is_rename = |log: &Vec<Version>| {
                    log.iter().any(|v| v.id == source_id && v.file_id == version.file_id)
                        && log.iter().any(|v| v.change == version.change)
                };
                if let Some(source_log) = source_log.filter(is_rename) {
                    keys.push(source_key.clone());
                    (current_key, id, log) = (source_key, source_id, source_log);
                    continue 'renames;
                }
            }
            break;
        }
        Ok(keys)
    }
}
