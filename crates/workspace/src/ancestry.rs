//! Checking the versions of working files against the history that the cluster has now.
//!
//! A site may lag, a cluster may be restored from a backup, and `.deltastore/` may be rebuilt. So a
//! head is not always newer than a working file, and a recorded version is not always stored.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use deltastore_client::{Client, Error, Result, Version};
use deltastore_model::{ErrorCode, VersionId};

use crate::inspect::LocalFile;
use crate::state::{Base, EarlierBase, FileState, Head};
use crate::target::HeadsByKey;
use crate::{Workspace, ignore_error, map_concurrently};

/// Most working files are within this many versions of a head.
const SHORT_LOG_COUNT: usize = 64;
/// A node that cannot reach the other sites says so within 10 seconds. It is not asked again.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
/// For a file that is kept whatever the answer is.
const SHORT_LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns `ids` and their ancestors in `log`, which has children before parents.
pub(super) fn collect_ancestors(
    log: &[Version],
    ids: impl IntoIterator<Item = VersionId>,
) -> HashSet<VersionId> {
    let mut ancestors = HashSet::from_iter(ids);
    for version in log {
        if ancestors.contains(&version.id) {
            ancestors.extend(&version.parents);
        }
    }
    ancestors
}

/// Returns whether `heads` alone show that the cluster has the parent of `file`, if it has one, and
/// that they are not older.
pub(super) fn names_base(heads: &[Head], file: &FileState) -> bool {
    let names_id = |id| heads.iter().any(|head| head.base.id == id || head.parents.contains(&id));
    file.get_base_id().is_none_or(names_id)
}

#[derive(Default)]
pub(super) struct Verdicts {
    /// The files whose versions this site lacks, by key.
    pub ahead: HashMap<String, FileState>,
    /// The paths of the files whose versions no site has. They are unsaved work now.
    pub lost_paths: Vec<String>,
}

impl Workspace {
    /// Returns the versions of `key` at this site.
    pub(super) async fn fetch_log(
        &self,
        client: &Client,
        key: &str,
        limit: Option<usize>,
    ) -> Result<Vec<Version>> {
        let log = client.get_log(&self.get_server_path(key)?, limit).await;
        Ok(ignore_error(log, ErrorCode::NotFound)?.unwrap_or_default())
    }

    async fn is_ancestor(
        &self,
        client: &Client,
        (key, file): &(String, FileState),
        heads: &[Head],
    ) -> Result<bool> {
        for limit in [Some(SHORT_LOG_COUNT), None].into_iter().filter(|_| !heads.is_empty()) {
            let log = self.fetch_log(client, key, limit).await?;
            let ancestors = collect_ancestors(&log, heads.iter().map(|head| head.base.id));
            if file.base.is_some_and(|base| ancestors.contains(&base.id)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether any site has the version `id` of `key`.
    pub(super) async fn is_stored(
        &self,
        client: &Client,
        key: &str,
        id: VersionId,
    ) -> Result<bool> {
        self.look_up_version(client, key, id, LOOKUP_TIMEOUT).await
    }

    async fn look_up_version(
        &self,
        client: &Client,
        key: &str,
        id: VersionId,
        timeout: Duration,
    ) -> Result<bool> {
        let path = self.get_server_path(key)?;
        match tokio::time::timeout(timeout, client.get_version(&path, id)).await {
            Ok(version) => Ok(ignore_error(version, ErrorCode::NotFound)?.is_some()),
            Err(_) => Err(Error::Api(ErrorCode::Unavailable.with_message(format!(
                "no reachable site confirmed version={id} of path={path:?}, so its working file may \
                 be the last copy; run the command again when the other sites are reachable"
            )))),
        }
    }

    /// Returns `file` with the latest of its versions that the cluster has as its parent, or `None`
    /// if that is its parent already.
    async fn find_stored_base(
        &self,
        client: &Client,
        (key, file): &(String, FileState),
        timeout: Duration,
    ) -> Result<Option<FileState>> {
        let mut base = None;
        for earlier in file.base.into_iter().chain(file.earlier_bases.iter().map(|e| e.base)) {
            if self.look_up_version(client, key, earlier.id, timeout).await? {
                base = Some(earlier);
                break;
            }
        }
        let untracked = FileState::create_untracked(&file.path);
        let is_removed = file.get_base_value().is_none();
        let stored = FileState { base, is_open: file.is_open, is_removed, ..untracked };
        Ok((base != file.base && file.base.is_some()).then_some(stored))
    }

    /// Makes unsaved work of those `files` whose parents or copy sources no site has. Returns
    /// whether there were any.
    pub(super) async fn forget_lost_versions(
        &mut self,
        client: &Client,
        files: &[(String, FileState)],
    ) -> Result<bool> {
        let check_file = async |entry: &(String, FileState)| {
            let (key, mut file) = entry.clone();
            if let Some(stored) = self.find_stored_base(client, entry, LOOKUP_TIMEOUT).await? {
                return Ok(Some((key, stored)));
            }
            for id in std::mem::take(&mut file.equal_heads) {
                file.equal_heads.extend(self.is_stored(client, &key, id).await?.then_some(id));
            }
            if let Some(source) = &file.source {
                let version = client.get_version(&source.path, source.id).await;
                let is_stored = ignore_error(version, ErrorCode::NotFound)?.is_some();
                file.source = file.source.filter(|_| is_stored);
            }
            Ok((file != entry.1).then_some((key, file)))
        };
        let changed =
            Vec::from_iter(map_concurrently(files, check_file).await?.into_iter().flatten());
        let has_changed = !changed.is_empty();
        self.commit_files(changed).map(|()| has_changed)
    }

    /// Checks the parent of each file in `heads` before the file is replaced. `needs_check` tells
    /// whether the parent of a synced file may be lost, and `must_advance` whether `heads` must descend from it.
    pub(super) async fn verify_bases(
        &mut self,
        client: &Client,
        heads: &HeadsByKey,
        needs_check: impl Fn(&str) -> bool,
        must_advance: impl Fn(&str) -> bool,
    ) -> Result<Verdicts> {
        let mut files = Vec::new();
        for (key, heads) in heads {
            let file = self.state.find_file(key, "")?;
            let was_postponed = !file.shown_heads.is_empty();
            if (was_postponed || needs_check(key)) && !names_base(heads, &file) {
                files.push((key.clone(), file));
            }
        }
        let lookup_error = RefCell::new(None::<Error>);
        let verify_file = async |entry: &(String, FileState)| {
            let must_advance = must_advance(&entry.0);
            if must_advance && self.is_ancestor(client, entry, &heads[&entry.0]).await? {
                return Ok((None, false));
            }
            let earlier_error = lookup_error.borrow().clone();
            let lookup = match earlier_error {
                Some(error) => Err(error),
                None if must_advance => {
                    self.find_stored_base(client, entry, SHORT_LOOKUP_TIMEOUT).await
                }
                None => self.find_stored_base(client, entry, LOOKUP_TIMEOUT).await,
            };
            match lookup {
                Err(error) if must_advance && error.is_transient() => {
                    lookup_error.replace(Some(error));
                    Ok((None, true))
                }
                lookup => Ok((lookup?, must_advance)),
            }
        };
        let results = map_concurrently(&files, verify_file).await?;
        let (mut verdicts, mut lost) = (Verdicts::default(), Vec::new());
        for ((key, file), (stored, is_ahead)) in files.into_iter().zip(results) {
            if let Some(stored) = stored {
                verdicts.lost_paths.push(file.path);
                lost.push((key, stored));
            } else if is_ahead {
                verdicts.ahead.insert(key, file);
            }
        }
        self.commit_files(lost).map(|()| verdicts)
    }

    /// Returns the state of a working file that has no recorded version, as far as its history
    /// shows it: the latest version with its value, or else the content that was last deleted.
    pub(super) async fn identify_file(
        &self,
        client: &Client,
        key: &str,
        file: &FileState,
        local: &LocalFile,
    ) -> Result<FileState> {
        let log = self.fetch_log(client, key, None).await?;
        let bases = log.iter().map(|version| (version, Base::from_version(version)));
        let mut bases = bases.filter(|(_, base)| base.value.is_some());
        let has_content =
            |base: &Base| base.value.is_some_and(|v| v.content == local.value.content);
        let equal = bases.clone().find(|(_, base)| base.value == Some(local.value));
        let mut file = file.clone();
        match equal.or_else(|| bases.clone().find(|(_, base)| has_content(base))) {
            Some((version, base)) => {
                file.path = self.get_relative_path(&version.path).into();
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

    /// Gives a parent to each working file in `heads` that has none, such as after `init`.
    pub(super) async fn identify_untracked_files(
        &mut self,
        client: &Client,
        heads: &HeadsByKey,
    ) -> Result<()> {
        let has_history =
            |heads: &[Head]| heads.len() > 1 || heads.iter().any(|h| !h.parents.is_empty());
        let mut files = Vec::new();
        for (key, heads) in heads.iter().filter(|(_, heads)| has_history(heads)) {
            let file = self.state.find_file(key, &heads[0].path)?;
            if file.base.is_none() && file.source.is_none() {
                files.push((key, FileState { shown_heads: heads.clone(), ..file }));
            }
        }
        let locals = self.inspect_files(files.iter().map(|(key, file)| (key.as_str(), file)));
        let present =
            files.iter().zip(locals).filter_map(|(entry, local)| Some((entry, local.ok()??)));
        let identify = async |((key, file), local): (&(&String, FileState), LocalFile)| {
            Ok((key.to_string(), self.identify_file(client, key, file, &local).await?))
        };
        let identified = map_concurrently(present, identify).await?;
        self.commit_files(identified)
    }
}
