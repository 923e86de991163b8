//! Questions about the history of a file: its versions and their ancestors.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use deltastore_client::{Error, Result, Version, ignore_error};
use deltastore_model::{ErrorCode, FilePath, VersionId};

use crate::plan::history::collect_ancestors;
use crate::plan::lost_versions::create_lost_state;
use crate::remote::depot::Depot;
use crate::state::file::{Base, EarlierBase, FileState, Head, Relation, Source};
use crate::working_copy::LocalFile;

/// A longer chain of renames is followed only this far.
pub const RENAME_COUNT_MAX: usize = 256;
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

    /// Returns the state that replaces `file` if no site has its parent, or else `None`.
    pub(crate) async fn find_stored_base(
        &self,
        (key, file): &(String, FileState),
        timeout: Duration,
    ) -> Result<Option<FileState>> {
        let mut base = None;
        for earlier in file.base.into_iter().chain(file.list_earlier_bases()) {
            if self.look_up_version(key, earlier.id, timeout).await? {
                base = Some(earlier);
                break;
            }
        }
        if base == file.base || file.base.is_none() {
            return Ok(None);
        }
        let log = self.fetch_log(key, None).await?;
        create_lost_state(&self.prefix, file, base, &log).map(Some)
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
        let parent_ids = HashSet::<_>::from_iter(log.iter().flat_map(|version| &version.parents));
        let has_successor = |version: &Version| parent_ids.contains(&version.id);
        let mut file = file.clone();
        match equal.or_else(|| bases.clone().find(|(_, base)| has_content(base))) {
            Some((version, base)) => {
                file.path = self.prefix.get_relative_path(&version.path).into();
                file.base = Some(base);
                // The state that recorded a sync of this version may have been deleted.
                let parent = bases.find(|(parent, _)| version.parents.contains(&parent.id));
                let earlier = parent.map(|(_, base)| EarlierBase { base, may_be_loaded: true });
                file.earlier_bases = Vec::from_iter(earlier);
                file.stat = local.get_reliable_stat().filter(|_| equal.is_some());
                // See `WorkingFile::is_ambiguous_old_version`.
                let is_head = file.shown_heads.iter().any(|head| head.base.value == base.value);
                if !is_head && has_successor(version) {
                    let source = self.prefix.create_source(&file.path, file.base)?;
                    file.source =
                        source.map(|source| Source { relation: Relation::Unknown, ..source });
                }
            }
            // Beside a head with content, the file becomes another head, and so drops no edit.
            None if log.iter().all(|version| version.deleted || has_successor(version)) => {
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
            _ => self.check_content(file).await,
        }
    }

    /// Adds to `history` those of `heads` and of their ancestors that have reached only other sites.
    pub(crate) async fn add_missing_ancestors(
        &self,
        history: &mut Vec<Version>,
        heads: &[&Head],
    ) -> Result<()> {
        let mut known_ids = BTreeSet::from_iter(history.iter().map(|version| version.id));
        let locate_head =
            |head: &&Head| Ok((self.prefix.get_server_path(&head.path)?, head.base.id));
        let mut pending = heads.iter().map(locate_head).collect::<Result<Vec<_>>>()?;
        while let Some((path, id)) = pending.pop() {
            if !known_ids.insert(id) || self.prefix.find_key(&path).is_none() {
                continue;
            }
            let version =
                ignore_error(self.cluster.get_version(&path, id).await, ErrorCode::NotFound);
            let Some(version) = ignore_error(version, ErrorCode::Forbidden)?.flatten() else {
                continue;
            };
            pending.extend(version.parents.iter().map(|id| (path.clone(), *id)));
            if let Some(source) = &version.copied_from {
                pending.push((FilePath::parse(&source.path)?, source.id));
            }
            history.push(version);
        }
        Ok(())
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
}
