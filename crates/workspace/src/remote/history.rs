//! Questions about the history of a file: its ancestors, and the paths that it had and has.
//!
//! A rename is one change with a deletion, and with a version whose copy source is a parent of
//! that deletion.

use std::collections::BTreeSet;
use std::time::Duration;

use deltastore_client::{Error, Result, Version, ignore_error};
use deltastore_model::{ChangeId, ErrorCode, FilePath, VersionId, fold_path};

use crate::plan::history::{collect_ancestors, has_live_head, list_later_deletions};
use crate::remote::depot::{Copies, Depot};
use crate::state::file::{Base, EarlierBase, FileState, Head};
use crate::working_copy::LocalFile;

/// A longer chain of renames is followed only this far.
const RENAME_COUNT_MAX: usize = 256;
/// Most working files are within this many versions of a head.
const SHORT_LOG_COUNT: usize = 64;

/// A node that cannot reach the other sites says so within 10 seconds. It is not asked again.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);

/// For a file that is kept whatever the answer is.
pub const SHORT_LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

impl Depot<'_> {
    /// Returns the versions of `key` at this site.
    pub(crate) async fn fetch_log(&self, key: &str, limit: Option<usize>) -> Result<Vec<Version>> {
        let log = self.cluster.get_log(&self.prefix.get_key_path(key)?, limit).await;
        Ok(ignore_error(log, ErrorCode::NotFound)?.unwrap_or_default())
    }

    pub(crate) async fn is_ancestor(
        &self,
        (key, file): &(String, FileState),
        heads: &[Head],
    ) -> Result<bool> {
        for limit in [Some(SHORT_LOG_COUNT), None].into_iter().filter(|_| !heads.is_empty()) {
            let log = self.fetch_log(key, limit).await?;
            let ancestors = collect_ancestors(&log, heads.iter().map(|head| head.base.id));
            if file.base.is_some_and(|base| ancestors.contains(&base.id)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether any site has the version `id` of `key`.
    pub(crate) async fn is_stored(&self, key: &str, id: VersionId) -> Result<bool> {
        self.look_up_version(key, id, LOOKUP_TIMEOUT).await
    }

    pub(crate) async fn look_up_version(
        &self,
        key: &str,
        id: VersionId,
        timeout: Duration,
    ) -> Result<bool> {
        let path = self.prefix.get_key_path(key)?;
        match tokio::time::timeout(timeout, self.cluster.get_version(&path, id)).await {
        Ok(version) => Ok(ignore_error(version, ErrorCode::NotFound)?.is_some()),
        Err(_) => Err(Error::Api(ErrorCode::Unavailable.with_message(format!(
            "no reachable site confirmed version={id} of path={path:?}, so its working file may \
             be the last copy; run the command again when the other sites are reachable"
        )))),
    }
    }

    /// Returns `file` with the latest of its versions that the cluster has as its parent, or `None`
    /// if that is its parent already.
    pub(crate) async fn find_stored_base(
        &self,
        (key, file): &(String, FileState),
        timeout: Duration,
    ) -> Result<Option<FileState>> {
        let mut base = None;
        for earlier in file.base.into_iter().chain(file.earlier_bases.iter().map(|e| e.base)) {
            if self.look_up_version(key, earlier.id, timeout).await? {
                base = Some(earlier);
                break;
            }
        }
        let untracked = FileState::create_untracked(&file.path);
        let is_removed = file.get_base_value().is_none();
        let stored = FileState { base, is_open: file.is_open, is_removed, ..untracked };
        Ok((base != file.base && file.base.is_some()).then_some(stored))
    }

    /// Returns the state of a working file that has no recorded version, as far as its history
    /// shows it: the latest version with its value, or else the content that was last deleted.
    pub(crate) async fn identify_file(
        &self,
        key: &str,
        file: &FileState,
        local: &LocalFile,
    ) -> Result<FileState> {
        let log = self.fetch_log(key, None).await?;
        let bases = log.iter().map(|version| (version, Base::from_version(version)));
        let mut bases = bases.filter(|(_, base)| base.value.is_some());
        let has_content =
            |base: &Base| base.value.is_some_and(|v| v.content == local.value.content);
        let equal = bases.clone().find(|(_, base)| base.value == Some(local.value));
        let mut file = file.clone();
        match equal.or_else(|| bases.clone().find(|(_, base)| has_content(base))) {
            Some((version, base)) => {
                file.path = self.prefix.get_relative_path(&version.path).into();
                file.base = Some(base);
                file.stat = local.get_reliable_stat().filter(|_| equal.is_some());
            }
            None if log.first().is_some_and(|version| version.deleted) => {
                let earlier =
                    bases.next().map(|(_, base)| EarlierBase { base, may_be_loaded: true });
                file.earlier_bases = Vec::from_iter(earlier);
            }
            None => {}
        }
        Ok(file)
    }

    /// Refuses to replace a working file that may be the last copy of its version.
    pub(crate) async fn check_stored(&self, key: &str, file: &FileState) -> Result<()> {
        match file.base.filter(|base| base.value.is_some()) {
            Some(base) if !self.is_stored(key, base.id).await? => Err(Error::Workspace(format!(
                "no site has version={} of path={:?}; run `deltastore sync` and save it again, or \
             add --force to lose it",
                base.id, file.path
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the logs of `keys`, and of the files of this prefix that they were renamed or copied from.
    pub(crate) async fn fetch_history(&self, keys: BTreeSet<String>) -> Result<Vec<Version>> {
        let (mut history, mut keys, mut index) = (Vec::new(), Vec::from_iter(keys), 0);
        while index < keys.len().min(RENAME_COUNT_MAX) {
            let log = ignore_error(self.fetch_log(&keys[index], None).await, ErrorCode::Forbidden)?
                .unwrap_or_default();
            for source in log.iter().filter_map(|version| version.copied_from.as_ref()) {
                let source_key = self.prefix.find_key(&FilePath::parse(&source.path)?);
                keys.extend(source_key.filter(|key| !keys.contains(key)));
            }
            history.extend(log);
            index += 1;
        }
        Ok(history)
    }

    /// Returns the version of `change` that continues one of `parents` at another path.
    async fn find_successor(
        &self,
        change: ChangeId,
        parents: &[VersionId],
    ) -> Result<Option<(FilePath, VersionId)>> {
        let cached = self.copies_by_change.borrow().get(&change).cloned();
        let copies = match cached {
            Some(copies) => copies,
            None => {
                let details = self.cluster.get_change(self.prefix.as_str(), change.into()).await?;
                let mut copies = Copies::new();
                for version in details.versions {
                    if let Some(source) = version.copied_from {
                        copies.entry(source.id).or_insert((version.path, version.id));
                    }
                }
                let mut copies_by_change = self.copies_by_change.borrow_mut();
                copies_by_change.entry(change).or_insert(copies.into()).clone()
            }
        };
        Ok(parents.iter().find_map(|id| copies.get(id)).cloned())
    }

    /// Returns the present path of the file that `deletion` of `key` renamed, if it still exists.
    pub(crate) async fn follow_deletion(
        &self,
        key: &str,
        deletion: &Head,
    ) -> Result<Option<String>> {
        let Some(change) = deletion.change else { return Ok(None) };
        let Some((path, id)) = self.find_successor(change, &deletion.parents).await? else {
            return Ok(None);
        };
        self.follow_version(key, Some(self.prefix.get_relative_path(&path).into()), Some(id)).await
    }

    /// Returns the path to which the version `start` of `key` was renamed since, if that is another
    /// file which still exists. Without `start`, it follows the deletions that nothing has undone.
    pub(crate) async fn follow_renames(
        &self,
        key: &str,
        start: Option<VersionId>,
    ) -> Result<Option<String>> {
        self.follow_version(key, None, start).await
    }

    /// Like `follow_renames`, where `start` is a version of `current_path` if that is set.
    async fn follow_version(
        &self,
        key: &str,
        mut current_path: Option<String>,
        mut start: Option<VersionId>,
    ) -> Result<Option<String>> {
        let mut current_key = current_path.as_deref().map_or(key.into(), fold_path);
        'renames: for _ in 0..RENAME_COUNT_MAX {
            let log = self.fetch_log(&current_key, None).await?;
            for deletion in list_later_deletions(&log, start) {
                if let Some((path, id)) =
                    self.find_successor(deletion.change, &deletion.parents).await?
                {
                    (current_key, start) = (self.prefix.get_key(&path), Some(id));
                    current_path = Some(self.prefix.get_relative_path(&path).into());
                    continue 'renames;
                }
            }
            return Ok(current_path.filter(|_| current_key != key && has_live_head(&log)));
        }
        Ok(None)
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
                let Some(source) = &version.copied_from else { continue };
                let source_key = self.prefix.find_key(&FilePath::parse(&source.path)?);
                let Some(source_key) = source_key.filter(|key| *key != current_key) else {
                    continue;
                };
                let source_log =
                    ignore_error(self.fetch_log(&source_key, None).await, ErrorCode::Forbidden)?;
                let is_rename = |other: &Version| other.deleted && other.change == version.change;
                if let Some(source_log) = source_log.filter(|log| log.iter().any(is_rename)) {
                    keys.push(source_key.clone());
                    (current_key, id, log) = (source_key, source.id, source_log);
                    continue 'renames;
                }
            }
            break;
        }
        Ok(keys)
    }
}
