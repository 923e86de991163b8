//! The purged contents that this node knows. Its stores follow with tombstones.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ContentHash, ErrorCode, FilePath, Result, StorageKey, Version};
use deltastore_runtime::watch;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::rpc::{EpochObserver, View};

type ContentId = (StorageKey, ContentHash);

/// How long a request waits for the first load after a start.
const LOAD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct State {
    /// Those whose records have no number yet, and so may still vanish. No byte is removed for them.
    requested: BTreeSet<ContentId>,
    durable: BTreeSet<ContentId>,
    /// `durable` in order of arrival.
    durable_order: Vec<ContentId>,
    /// How often `requested` has changed.
    request_change_count: u64,
}

#[derive(Default)]
pub(crate) struct PurgedContents {
    state: RwLock<State>,
    /// The last result of `get_digest`, with its generation.
    digest: Mutex<Option<(u64, ContentHash)>>,
    is_loaded: watch::Sender<bool>,
    /// Asks for a read of the records before the next poll.
    pub load_request: Notify,
    /// Announces new durable purges.
    pub erasure_request: Notify,
}

impl PurgedContents {
    /// Returns whether users may no longer read or save a content.
    pub fn contains(&self, id: ContentId) -> bool {
        let state = self.state.read();
        state.durable.contains(&id) || state.requested.contains(&id)
    }

    /// Returns the contents that `contains` accepts.
    pub fn list_all(&self) -> BTreeSet<ContentId> {
        let State { requested, durable, .. } = &*self.state.read();
        durable | requested
    }

    /// Returns a value that rises whenever a result of `contains` changes.
    pub fn get_generation(&self) -> u64 {
        let state = self.state.read();
        state.request_change_count + state.durable_order.len() as u64
    }

    /// Returns a hash of `list_all`, which is equal at the nodes that know the same purges.
    pub fn get_digest(&self) -> ContentHash {
        let (mut cached, generation) = (self.digest.lock(), self.get_generation());
        if let Some((_, digest)) = cached.filter(|cached| cached.0 == generation) {
            return digest;
        }
        let ids = self.list_all().into_iter();
        let bytes = Vec::from_iter(ids.flat_map(|(key, hash)| key.0.into_iter().chain(hash.0)));
        cached.insert((generation, ContentHash::compute(&bytes))).1
    }

    pub fn get_count(&self) -> usize {
        let State { requested, durable, .. } = &*self.state.read();
        durable.len() + requested.difference(durable).count()
    }

    pub fn contains_version(&self, version: &Version) -> bool {
        let entry = &version.entry;
        entry.content.is_some_and(|content| self.contains((entry.storage_key, content.hash)))
    }

    /// Returns whether a content may be erased, and needs no repair.
    pub fn is_durable(&self, id: ContentId) -> bool {
        self.state.read().durable.contains(&id)
    }

    pub fn get_durable_count(&self) -> usize {
        self.state.read().durable.len()
    }

    /// Returns the durable ones that arrived after the first `start_index`.
    pub fn list_durable(&self, start_index: usize) -> Vec<ContentId> {
        self.state.read().durable_order[start_index..].to_vec()
    }

    pub fn add_durable(&self, ids: impl IntoIterator<Item = ContentId>) {
        let State { durable, durable_order, .. } = &mut *self.state.write();
        durable_order.extend(ids.into_iter().filter(|&id| durable.insert(id)));
        self.erasure_request.notify_one();
    }

    /// Completes a read of all records.
    pub fn set_requested(&self, ids: BTreeSet<ContentId>) {
        let mut state = self.state.write();
        state.request_change_count += u64::from(state.requested != ids);
        state.requested = ids;
        drop(state);
        self.is_loaded.send_replace(true);
    }

    /// Makes requests wait for the next read of the records, some of which were not announced.
    pub fn require_load(&self) {
        self.is_loaded.send_replace(false);
        self.load_request.notify_one();
    }

    pub fn is_loaded(&self) -> bool {
        *self.is_loaded.borrow()
    }

    /// Returns whether every purge that this node has read is known to be durable.
    pub fn is_settled(&self) -> bool {
        let State { requested, durable, .. } = &*self.state.read();
        self.is_loaded() && requested.is_subset(durable)
    }

    /// Fails until the records have been read once: this node's disks may predate a purge.
    pub async fn wait_until_loaded(&self) -> Result<()> {
        if self.is_loaded() {
            return Ok(());
        }
        self.load_request.notify_one();
        let mut receiver = self.is_loaded.subscribe();
        let load = async { _ = receiver.wait_for(|&is_loaded| is_loaded).await };
        tokio::time::timeout(LOAD_TIMEOUT, load).await.map_err(|_| {
            ErrorCode::Unavailable.with_message(
                "this node has not read the purges since it started; retry, or see blocked_on in \
                 /v1/status",
            )
        })
    }

    /// Fails with `purged` if users may no longer read `version`.
    pub async fn check_read(&self, version: &Version) -> Result<()> {
        self.wait_until_loaded().await?;
        if !self.contains_version(version) {
            return Ok(());
        }
        Err(ErrorCode::Purged.with_message(format!(
            "version={} of path={:?} is purged, and its content is erased; use another version",
            version.id, version.entry.path
        )))
    }

    /// Fails with `purged` if a new version of `path` may not have the content `id`.
    pub fn check_save(&self, path: &FilePath, id: ContentId) -> Result<()> {
        if !self.contains(id) {
            return Ok(());
        }
        Err(ErrorCode::Purged.with_message(format!(
            "the content hash={} of path={path:?} is purged, and cannot be saved or copied again; \
             save other content",
            id.1
        )))
    }
}

impl EpochObserver for PurgedContents {
    fn enter_epoch(&self, previous: &View, next: &Arc<View>) {
        if next.admission_epoch != previous.admission_epoch {
            self.require_load();
        }
    }
}
