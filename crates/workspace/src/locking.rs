//! `lock`, `unlock` and `edit`, and the locks that `status` shows.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{Client, Error, Lock, Result, describe_causes};
use deltastore_model::api::{AcquireRequest, BreakRequest, LockReference, ReleaseRequest};
use deltastore_model::limits::LOCK_PATH_COUNT_MAX;
use deltastore_model::{ErrorCode, fold_path};

use crate::ancestry::collect_ancestors;
use crate::held_locks::{Grant, describe_kept_lock, limit_wait};
use crate::report::{LockReport, StatusReport};
use crate::state::{Head, is_conflict};
use crate::tree::is_marker;
use crate::{CONCURRENT_REQUEST_COUNT, Remote, Selection, Workspace, map_concurrently};

/// The spellings of files, by key.
type PathsByKey = BTreeMap<String, String>;

/// Ends `locks`, whoever holds them. Unless they are those of `user`, that needs the admin right.
pub async fn end_locks(client: &Client, locks: &[Lock], user: &str) -> Result<()> {
    let convert = |lock: &Lock| LockReference {
        path: lock.path.to_string(),
        grant: lock.grant,
        shared: lock.shared,
    };
    for part in locks.chunks(LOCK_PATH_COUNT_MAX) {
        let references = part.iter().map(convert);
        let (shared_locks, exclusive): (Vec<_>, Vec<_>) =
            references.clone().partition(|lock| lock.shared);
        let paths = exclusive.into_iter().map(|lock| lock.path).collect();
        match part.iter().all(|lock| *lock.user == *user) {
            true => {
                client
                    .release_locks(&ReleaseRequest {
                        locks: references.collect(),
                        saved_change: None,
                    })
                    .await?
            }
            false => client.break_locks(&BreakRequest { paths, shared_locks }).await?,
        };
    }
    Ok(())
}

impl Workspace {
    /// Locks the files at or below `paths` and brings them up to date, or locks none. A path that
    /// matches no file is locked as it is, so that a file can be locked before it exists.
    pub async fn lock_paths(&mut self, remote: Remote<'_>, paths: &[String]) -> Result<LockReport> {
        let selection = Selection::new(paths);
        let tracked = self.state.list_files(&selection, |summary| summary.is_tracked)?;
        let new = self.scan_files(&selection)?.candidates.into_iter().map(|c| (c.key, c.file));
        let mut files: PathsByKey =
            tracked.into_iter().chain(new).map(|(key, file)| (key, file.path)).collect();
        let unmatched = BTreeSet::from_iter(
            selection.list_unmatched(files.keys()).into_iter().map(String::from),
        );
        let named = paths.iter().map(|path| (fold_path(path), path.clone()));
        files.extend(named.filter(|(key, _)| unmatched.contains(key)));
        files.retain(|key, _| !is_marker(key));
        self.lock_files(remote, files).await
    }

    async fn acquire_locks(
        &mut self,
        client: &Client,
        files: &PathsByKey,
        is_shared: bool,
    ) -> Result<u64> {
        let paths = files.values().map(|path| [&self.prefix, path.as_str()].concat()).collect();
        let request =
            AcquireRequest { paths, workspace: self.get_holder_name(), shared: is_shared };
        let reply = client.acquire_locks(&request).await?;
        let grant = Grant { id: reply.grant, is_shared };
        self.commit_locks(|locks| files.keys().for_each(|key| locks.add_grant(key, grant)))?;
        Ok(reply.number)
    }

    async fn lock_files(&mut self, remote: Remote<'_>, files: PathsByKey) -> Result<LockReport> {
        let (previous, mut report) = (self.get_locks()?, LockReport::default());
        if files.is_empty() {
            return Ok(report);
        }
        let pins = self.get_pins()?;
        if let Some((path, pin)) =
            files.iter().find_map(|(key, path)| Some((path, pins.find_pin(key)?)))
        {
            return Err(Error::Workspace(format!(
                "path={path:?} is pinned to `{pin}`; run `deltastore sync` before you lock it"
            )));
        }
        let number = self.acquire_locks(remote.client, &files, false).await?;
        let result = self.advance_to_grant(remote, &files, number, &mut report).await;
        if result.is_ok() && report.outdated.is_empty() {
            // The locks that were just granted need no check.
            if !(previous.held.is_empty() && previous.releasing.is_empty()) {
                self.settle_locks(remote.client, &mut report.sync.locks).await;
            }
            self.update_permissions(files.keys().map(String::as_str))?;
            report.locked = files.into_values().collect();
            return Ok(report);
        }
        let new_keys = files.keys().filter(|key| !previous.holds_exclusive(key));
        self.commit_locks(|locks| new_keys.for_each(|key| locks.start_release(key)))?;
        self.settle_locks(remote.client, &mut report.sync.locks).await;
        report.sync.locks.released.clear();
        result.map(|()| report)
    }

    /// Syncs `files`, and reports those that then lack a version of the tree at `number` or a head.
    async fn advance_to_grant(
        &mut self,
        remote: Remote<'_>,
        files: &PathsByKey,
        number: u64,
        report: &mut LockReport,
    ) -> Result<()> {
        let (client, selection) = (remote.client, Selection::from_iter(files.keys().cloned()));
        // Reading the tree makes a lagging site fetch its changes.
        let granted = match files.len() {
            0..=CONCURRENT_REQUEST_COUNT => {
                let read_file = async |key: &String| {
                    Ok((key.clone(), self.read_heads_at(client, key, number).await?))
                };
                map_concurrently(files.keys(), read_file).await?.into_iter().collect()
            }
            _ => self.read_tree(client, selection.get_common_prefix(), None, number).await?,
        };
        report.sync = self.update_files(remote, &selection, &Default::default()).await?;
        let get_heads = |key: &str| granted.get(key).map_or(&[][..], Vec::as_slice);
        // A file that has no version yet matches nothing.
        report.sync.failures.retain(|failure| !get_heads(&fold_path(&failure.path)).is_empty());
        report.sync.is_empty = false;
        let check_file = async |(key, path): (&String, &String)| {
            Ok((!self.descends_from_heads(client, key, get_heads(key)).await?)
                .then(|| path.clone()))
        };
        report.outdated =
            map_concurrently(files, check_file).await?.into_iter().flatten().collect();
        Ok(())
    }

    /// Returns whether a save of `key` would succeed `heads` and every head that was shown.
    async fn descends_from_heads(
        &self,
        client: &Client,
        key: &str,
        heads: &[Head],
    ) -> Result<bool> {
        let file = self.state.find_file(key, key)?;
        let ids = heads.iter().chain(&file.shown_heads).map(|head| head.base.id);
        let parents = BTreeSet::from_iter(file.get_parents());
        if is_conflict(&file.shown_heads) || ids.clone().all(|id| parents.contains(&id)) {
            return Ok(!is_conflict(&file.shown_heads));
        }
        let ancestors = collect_ancestors(&self.fetch_log(client, key, None).await?, parents);
        Ok(ids.into_iter().all(|id| ancestors.contains(&id)))
    }

    /// Returns the working files at or below `paths`: the lockable ones, and the others.
    fn list_editable_files(&self, paths: &[String]) -> Result<(PathsByKey, PathsByKey)> {
        let rules = self.load_lockable_rules()?;
        let files = self
            .list_working_files(paths)?
            .into_iter()
            .map(|located| (located.key, located.file.path));
        Ok(files
            .filter(|(key, _)| !is_marker(key))
            .partition(|(key, _)| self.is_lockable(&rules, key)))
    }

    pub fn has_lockable_files(&self, paths: &[String]) -> Result<bool> {
        Ok(!self.list_editable_files(paths)?.0.is_empty())
    }

    /// Like `mark_files`, after locking the lockable files and bringing them up to date. Others can
    /// see that the remaining files are open, if a majority of sites answers.
    pub async fn open_paths(&mut self, remote: Remote<'_>, paths: &[String]) -> Result<LockReport> {
        let (lockable, mut others) = self.list_editable_files(paths)?;
        let mut report = self.lock_files(remote, lockable).await.map_err(|error| {
            match error.is_transient() {
                true => Error::Api(
                    error.get_code().unwrap_or(ErrorCode::Unavailable).with_message(format!(
                        "{}; to edit without a lock, add --no-lock",
                        describe_causes(&error)
                    )),
                ),
                false => error,
            }
        })?;
        if !report.outdated.is_empty() {
            return Ok(report);
        }
        report.open = self.mark_files(paths, true)?;
        let (locks, selection) = (self.get_locks()?, Selection::from_iter(others.keys().cloned()));
        others.retain(|key, _| !locks.held.contains_key(key));
        let announce = async {
            let rights = self.fetch_rights(remote.client).await?;
            others.retain(|key, _| rights.writable.contains(key));
            if !others.is_empty() {
                self.acquire_locks(remote.client, &others, true).await?;
            }
            self.fetch_locks(remote.client, &selection, &rights.user).await
        };
        match limit_wait(announce).await {
            Ok((_, locks)) => {
                report.sync.locks.others =
                    locks.into_iter().map(|l| self.describe_lock(l)).collect()
            }
            Err(error) => report.sync.locks.warnings.push(format!(
                "others cannot see that the files are open: {}",
                describe_causes(&error)
            )),
        }
        Ok(report)
    }

    /// Returns the selected files whose work the next holder of their lock would not get.
    fn list_unsaved_keys(&mut self, selection: &Selection) -> Result<BTreeSet<String>> {
        Ok(self.get_status(selection)?.files.iter().map(|file| fold_path(&file.path)).collect())
    }

    /// Removes the marks of `edit`, and ends the locks of the files that have no unsaved changes.
    /// Without `client`, a later command sends the release.
    pub async fn close_paths(
        &mut self,
        client: Option<&Client>,
        paths: &[String],
    ) -> Result<LockReport> {
        let unsaved = self.list_unsaved_keys(&Selection::new(paths))?;
        let mut report =
            LockReport { closed: self.mark_files(paths, false)?, ..LockReport::default() };
        let keys =
            report.closed.iter().map(|path| fold_path(path)).filter(|key| !unsaved.contains(key));
        self.commit_locks(|locks| keys.for_each(|key| locks.start_release(&key)))?;
        if let Some(client) = client {
            self.settle_locks(client, &mut report.sync.locks).await;
        }
        Ok(report)
    }

    /// Releases this workspace's locks at or below `paths`. With `is_forced`, it also releases files
    /// with unsaved changes, and ends the locks of other holders.
    pub async fn unlock_paths(
        &mut self,
        client: &Client,
        paths: &[String],
        is_forced: bool,
    ) -> Result<LockReport> {
        let (selection, user) = (Selection::new(paths), self.fetch_rights(client).await?.user);
        self.record_stored_save(client).await?;
        let (own, mut others) = self.fetch_locks(client, &selection, &user).await?;
        self.adopt_locks(&own)?;
        let locks = self.get_locks()?;
        let keys = Vec::from_iter(locks.held.keys().filter(|key| selection.contains(key)).cloned());
        others.retain(|lock| is_forced || !lock.shared);
        if !is_forced {
            if let Some(key) =
                self.list_unsaved_keys(&selection)?.iter().find(|key| locks.holds_exclusive(key))
            {
                return Err(Error::Workspace(format!(
                    "path={key:?} has unsaved changes; save or revert it, or add --force"
                )));
            }
            if let Some(first) = others.first().filter(|_| own.is_empty() && keys.is_empty()) {
                let message = format!(
                    "path={:?} is locked by {first}; that user or an admin can add --force",
                    first.path
                );
                return Err(Error::Locked { message, locks: others });
            }
            others.retain(|lock| locks.has_grant(&self.get_key(&lock.path), lock.grant));
            if let Some(message) = others.first().map(describe_kept_lock) {
                return Err(Error::Locked { message, locks: others });
            }
        }
        end_locks(client, &others, &user).await?;
        let mut report = LockReport::default();
        if !keys.is_empty() {
            report.closed = self.mark_files(&keys, false)?;
        }
        self.commit_locks(|locks| keys.iter().for_each(|key| locks.start_release(key)))?;
        self.send_releases(client, &mut report.sync.locks).await?;
        self.settle_locks(client, &mut report.sync.locks).await;
        report.ended = others.into_iter().map(|lock| self.describe_lock(lock)).collect();
        Ok(report)
    }

    /// Like `get_status`, with the locks of other holders, and with this workspace's broken ones.
    pub async fn fetch_status(
        &mut self,
        client: &Client,
        selection: &Selection,
    ) -> Result<StatusReport> {
        let (user, mut notices) = (self.fetch_rights(client).await?.user, Default::default());
        self.settle_locks(client, &mut notices).await;
        let (_, others) = self.fetch_locks(client, selection, &user).await?;
        notices.others = others.into_iter().map(|lock| self.describe_lock(lock)).collect();
        Ok(StatusReport { locks: notices, ..self.get_status(selection)? })
    }
}
