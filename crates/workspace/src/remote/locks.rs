//! The locks that the cluster lists.

use std::collections::BTreeMap;

use deltastore_client::{Client, Lock, Progress, Result, ignore_error};
use deltastore_model::api::{BreakRequest, LockReference, ReleaseRequest};
use deltastore_model::limits::LOCK_PATH_COUNT_MAX;
use deltastore_model::{ErrorCode, LockRequestId};

use crate::remote::client::{Connection, Remote};
use crate::remote::depot::Depot;
use crate::remote::{CONCURRENT_REQUEST_COUNT, Cluster, map_concurrently};
use crate::selection::Selection;
use crate::state::locks::Grant;

impl Depot<'_> {
    /// Returns this site's locks on the selected files that the token may read, by key and grant.
    pub(crate) async fn list_selected_locks(
        &self,
        selection: &Selection,
    ) -> Result<BTreeMap<(String, LockRequestId), Lock>> {
        let mut starts = Vec::from_iter(selection.list_roots().take(CONCURRENT_REQUEST_COUNT + 1));
        if starts.len() > CONCURRENT_REQUEST_COUNT {
            starts = vec![selection.get_common_prefix()];
        }
        let list = async |start: &str| {
            let locks = self.cluster.list_locks(&self.prefix.join_key(start), false).await;
            ignore_error(locks, ErrorCode::Forbidden).map(Option::unwrap_or_default)
        };
        let listed = map_concurrently(starts, list).await?.into_iter().flatten();
        let mut listed: BTreeMap<_, _> =
            listed.map(|lock| ((self.prefix.get_key(&lock.path), lock.grant), lock)).collect();
        listed.retain(|(key, _), _| selection.contains(key));
        Ok(listed)
    }

    /// Returns, by key, those of the `released` grants that stay because another user holds them.
    pub(crate) async fn find_kept_locks(
        &self,
        released: &[(String, Grant)],
    ) -> Result<BTreeMap<String, Lock>> {
        let selection = released.iter().map(|(key, _)| key.clone()).collect();
        let (rights, mut listed) =
            futures::try_join!(self.fetch_rights(), self.list_selected_locks(&selection))?;
        let locks =
            released.iter().filter_map(|(key, grant)| listed.remove(&(key.clone(), grant.id)));
        let kept = locks.filter(|lock| *lock.user != *rights.user);
        Ok(kept.map(|lock| (self.prefix.get_key(&lock.path), lock)).collect())
    }
}

/// Like `end_locks`, without a workspace.
pub async fn end_locks_anywhere(client: &Client, locks: &[Lock]) -> Result<()> {
    let start_progress = |_| Progress::default();
    let connection = Connection::new(Remote { client, start_progress: &start_progress }, None);
    end_locks(&connection, locks, &client.get_grant().await?.user).await
}

/// Ends `locks`, whoever holds them. Unless they are those of `user`, that needs the admin right.
pub async fn end_locks(cluster: &dyn Cluster, locks: &[Lock], user: &str) -> Result<()> {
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
                // Only the holding workspace knows its `saved_change`. Like a break, this numbers all
                // saves, so that the next grant includes that one.
                if let Some(lock) = part.iter().find(|lock| !lock.shared) {
                    cluster.get_current_position(lock.path.as_str()).await?;
                }
                cluster
                    .release_locks(&ReleaseRequest {
                        locks: references.collect(),
                        saved_change: None,
                    })
                    .await?
            }
            false => cluster.break_locks(&BreakRequest { paths, shared_locks }).await?,
        };
    }
    Ok(())
}
