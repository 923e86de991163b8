//! The locks of a workspace: remembering them, releasing them, and learning that one was broken.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deltastore_client::{Client, Error, Lock, Result, describe_causes};
use deltastore_model::api::{EndedLocksReply, LockReference, ReleaseRequest};
use deltastore_model::limits::{LOCK_PATH_COUNT_MAX, PATH_BYTES_MAX};
use deltastore_model::{ChangeId, ErrorCode, LockRequestId, fold_path};
use serde::{Deserialize, Serialize};

use crate::report::{FileLock, LockNotices, SaveReport};
use crate::state::{Setting, Update};
use crate::{CONCURRENT_REQUEST_COUNT, Selection, Workspace, map_concurrently};

/// How long a command waits for a lock request that it can do without.
const OPTIONAL_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) async fn limit_wait<T>(request: impl Future<Output = Result<T>>) -> Result<T> {
    let message = || format!("no reply within {OPTIONAL_REQUEST_TIMEOUT:?}");
    let result = tokio::time::timeout(OPTIONAL_REQUEST_TIMEOUT, request).await;
    result.map_err(|_| ErrorCode::Unavailable.with_message(message()))?
}

pub(super) fn describe_kept_lock(lock: &Lock) -> String {
    format!(
        "path={:?} stays locked by {lock}, because the token is that of another user; run \
         `deltastore unlock` with the holder's token",
        lock.path
    )
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Grant {
    pub id: LockRequestId,
    pub is_shared: bool,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct HeldLocks {
    /// By key, every grant that may be the current one. Releasing an earlier one has no effect.
    pub held: BTreeMap<String, Vec<Grant>>,
    /// The locks to release, by key. Each later command tries that again.
    pub releasing: Vec<(String, Grant)>,
    /// The last save, which the next holder of a lock must get.
    pub saved_change: Option<ChangeId>,
}

impl HeldLocks {
    pub fn holds_exclusive(&self, key: &str) -> bool {
        self.held.get(key).is_some_and(|grants| grants.iter().any(|grant| !grant.is_shared))
    }

    pub fn add_grant(&mut self, key: &str, grant: Grant) {
        if !self.has_grant(key, grant.id) {
            self.held.entry(key.into()).or_default().push(grant);
        }
    }

    pub fn has_grant(&self, key: &str, id: LockRequestId) -> bool {
        self.held.get(key).is_some_and(|grants| grants.iter().any(|grant| grant.id == id))
    }

    /// Ends the grant `id` of `key` and those before it. A later one stays.
    fn end_broken_grant(&mut self, key: &str, id: LockRequestId) {
        let Some(grants) = self.held.get_mut(key) else { return };
        let ended_count =
            grants.iter().position(|grant| grant.id == id).map_or(0, |index| index + 1);
        self.releasing.extend(grants.drain(..ended_count).map(|grant| (key.into(), grant)));
        if grants.is_empty() {
            self.held.remove(key);
        }
    }

    pub fn start_release(&mut self, key: &str) {
        let grants = self.held.remove(key).into_iter().flatten();
        self.releasing.extend(grants.map(|grant| (key.into(), grant)));
    }
}

impl Workspace {
    pub(super) fn get_locks(&self) -> Result<HeldLocks> {
        Ok(self.state.get_setting(Setting::Locks)?.unwrap_or_default())
    }

    /// Adds the result of `change` to `update`. Call it once for an update.
    pub(super) fn record_locks(
        &self,
        update: &mut Update,
        change: impl FnOnce(&mut HeldLocks),
    ) -> Result<()> {
        let previous = self.get_locks()?;
        let mut locks = previous.clone();
        change(&mut locks);
        if locks != previous {
            update.put_setting(Setting::Locks, &locks);
        }
        Ok(())
    }

    pub(super) fn commit_locks(&mut self, change: impl FnOnce(&mut HeldLocks)) -> Result<()> {
        let mut update = Update::default();
        self.record_locks(&mut update, change)?;
        self.state.commit_update(update)
    }

    /// Returns the name under which this workspace holds locks. It survives a rebuilt state, and a
    /// copy of the workspace has another.
    pub(super) fn get_holder_name(&self) -> String {
        let host = gethostname::gethostname();
        let mut name = format!("{}:{}", host.display(), self.get_display_root().display());
        name.truncate(name.floor_char_boundary(PATH_BYTES_MAX));
        name
    }

    pub(super) fn describe_lock(&self, lock: Lock) -> FileLock {
        FileLock { path: self.get_relative_path(&lock.path).into(), lock }
    }

    /// Returns this site's locks on the selected files, by key and grant.
    async fn list_selected_locks(
        &self,
        client: &Client,
        selection: &Selection,
    ) -> Result<BTreeMap<(String, LockRequestId), Lock>> {
        let mut starts = Vec::from_iter(selection.list_roots().take(CONCURRENT_REQUEST_COUNT + 1));
        if starts.len() > CONCURRENT_REQUEST_COUNT {
            starts = vec![selection.get_common_prefix()];
        }
        let list =
            async |start: &str| client.list_locks(&[&self.prefix, start].concat(), false).await;
        let listed = map_concurrently(starts, list).await?.into_iter().flatten();
        let mut listed: BTreeMap<_, _> =
            listed.map(|lock| ((self.get_key(&lock.path), lock.grant), lock)).collect();
        listed.retain(|(key, _), _| selection.contains(key));
        Ok(listed)
    }

    /// Returns this site's locks on the selected files: those of this workspace, and the others.
    pub(super) async fn fetch_locks(
        &self,
        client: &Client,
        selection: &Selection,
        user: &str,
    ) -> Result<(Vec<Lock>, Vec<Lock>)> {
        let listed = self.list_selected_locks(client, selection).await?;
        let (locks, name) = (self.get_locks()?, self.get_holder_name());
        Ok(listed.into_values().partition(|lock| {
            let has_grant = || locks.has_grant(&self.get_key(&lock.path), lock.grant);
            *lock.user == *user && (*lock.workspace == name || has_grant())
        }))
    }

    /// Refuses to save `keys` over the lock of another holder, and returns this workspace's locks on
    /// them. No save fails because the locks cannot be listed.
    pub(super) async fn check_unlocked(
        &self,
        client: &Client,
        keys: Selection,
        user: &str,
        notices: &mut LockNotices,
    ) -> Result<Vec<Lock>> {
        let (own, mut locks) =
            limit_wait(self.fetch_locks(client, &keys, user)).await.unwrap_or_else(|error| {
                notices
                    .warnings
                    .push(format!("locks were not checked: {}", describe_causes(&error)));
                Default::default()
            });
        locks.retain(|lock| !lock.shared);
        let Some(first) = locks.first() else { return Ok(own) };
        let message = format!(
            "nothing was saved, because path={:?} is locked by {first}; save other paths, or add \
             --force to save it nevertheless",
            first.path
        );
        Err(Error::Locked { message, locks })
    }

    /// Records those of this workspace's `locks` that an interruption or a rebuild left out of the state.
    pub(super) fn adopt_locks(&mut self, locks: &[Lock]) -> Result<()> {
        let convert = |lock: &Lock| {
            (self.get_key(&lock.path), Grant { id: lock.grant, is_shared: lock.shared })
        };
        let listed = Vec::from_iter(locks.iter().map(convert));
        self.commit_locks(|locks| {
            let ending: BTreeSet<_> =
                locks.releasing.iter().map(|(key, grant)| (key.clone(), grant.id)).collect();
            for (key, grant) in
                listed.into_iter().filter(|(key, grant)| !ending.contains(&(key.clone(), grant.id)))
            {
                locks.add_grant(&key, grant);
            }
        })
    }

    /// Makes the files of `report` read-only again, and releases their locks.
    pub(super) async fn finish_locked_save(&mut self, client: &Client, report: &mut SaveReport) {
        let keys = Vec::from_iter(report.files.iter().map(|file| fold_path(&file.path)));
        if let Err(error) = self.update_permissions(keys.iter().map(String::as_str)) {
            report.locks.warnings.push(describe_causes(&error));
        }
        self.settle_locks(client, &mut report.locks).await;
    }

    /// Releases the locks that have ended here.
    pub(super) async fn send_releases(
        &mut self,
        client: &Client,
        notices: &mut LockNotices,
    ) -> Result<()> {
        let HeldLocks { releasing, saved_change, .. } = self.get_locks()?;
        for part in releasing.chunks(LOCK_PATH_COUNT_MAX) {
            self.update_permissions(part.iter().map(|(key, _)| key.as_str()))?;
            let convert = |(key, grant): &(String, Grant)| LockReference {
                path: [&self.prefix, key.as_str()].concat(),
                grant: grant.id,
                shared: grant.is_shared,
            };
            let request =
                ReleaseRequest { locks: part.iter().map(convert).collect(), saved_change };
            let EndedLocksReply { ended_count, broken } = client.release_locks(&request).await?;
            notices.broken.extend(broken.into_iter().map(|lock| self.describe_lock(lock)));
            let kept = match ended_count < part.len() {
                true => self.find_kept_locks(client, part).await?,
                false => BTreeMap::new(),
            };
            for (key, _) in
                part.iter().filter(|(key, grant)| !grant.is_shared && !kept.contains_key(key))
            {
                notices.released.push(self.state.find_file(key, key)?.path);
            }
            notices.released.dedup();
            notices.warnings.extend(kept.values().map(describe_kept_lock));
            self.commit_locks(|locks| {
                locks.releasing.drain(..part.len());
                let grants = part.iter().filter(|(key, _)| kept.contains_key(key));
                grants.for_each(|(key, grant)| locks.add_grant(key, *grant));
            })?;
            self.update_permissions(kept.keys().map(String::as_str))?;
        }
        Ok(())
    }

    /// Returns, by key, those of the `released` grants that stay because another user holds them.
    async fn find_kept_locks(
        &self,
        client: &Client,
        released: &[(String, Grant)],
    ) -> Result<BTreeMap<String, Lock>> {
        let selection = released.iter().map(|(key, _)| key.clone()).collect();
        let (rights, mut listed) = futures::try_join!(
            self.fetch_rights(client),
            self.list_selected_locks(client, &selection)
        )?;
        let locks =
            released.iter().filter_map(|(key, grant)| listed.remove(&(key.clone(), grant.id)));
        let kept = locks.filter(|lock| *lock.user != *rights.user);
        Ok(kept.map(|lock| (self.get_key(&lock.path), lock)).collect())
    }

    /// Ends the grants that were broken. Returns the other keys for which this site lists no grant.
    async fn check_held_locks(&mut self, client: &Client) -> Result<Vec<String>> {
        let selection = self.get_locks()?.held.into_keys().collect();
        // In this order, a lock that is broken meanwhile is in one of the lists.
        let listed = self.list_selected_locks(client, &selection).await?;
        let broken = client.list_locks(&self.prefix, true).await?;
        let broken =
            Vec::from_iter(broken.iter().map(|lock| (self.get_key(&lock.path), lock.grant)));
        self.commit_locks(|locks| {
            broken.iter().for_each(|(key, id)| locks.end_broken_grant(key, *id))
        })?;
        let mut held = self.get_locks()?.held;
        held.retain(|key, grants| {
            !grants.iter().any(|g| listed.contains_key(&(key.clone(), g.id)))
        });
        Ok(held.into_keys().collect())
    }

    /// Forgets the locks that the cluster does not have.
    async fn forget_ended_locks(
        &mut self,
        client: &Client,
        notices: &mut LockNotices,
    ) -> Result<()> {
        if self.get_locks()?.held.is_empty() || self.check_held_locks(client).await?.is_empty() {
            return Ok(());
        }
        // This site may only lag. The request makes it apply the whole log.
        client.get_current_position(&self.prefix).await?;
        let keys = self.check_held_locks(client).await?;
        self.commit_locks(|locks| keys.iter().for_each(|key| _ = locks.held.remove(key)))?;
        notices.warnings.extend(keys.iter().map(|key| {
            format!(
                "your lock on path={key:?} no longer exists, as after a restore from a backup or \
                 `unlock --force`; run `deltastore edit` or `deltastore lock` again"
            )
        }));
        self.update_permissions(keys.iter().map(String::as_str))
    }

    /// Sends the pending releases, and ends the locks that were broken or no longer exist. A failure
    /// is only a warning, and a workspace without locks sends nothing.
    pub async fn settle_locks(&mut self, client: &Client, notices: &mut LockNotices) {
        let settle = async {
            self.forget_ended_locks(client, notices).await?;
            self.send_releases(client, notices).await
        };
        if let Err(error) = limit_wait(settle).await {
            notices.warnings.push(format!(
                "this workspace's locks were not updated, and the next save or sync tries again: {}",
                describe_causes(&error)
            ));
        }
    }
}
