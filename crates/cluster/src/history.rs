//! The history to which this node's data belongs.
//!
//! A restore begins another history, and records it in the layout. A node with an empty catalog
//! takes over the layout's history. Any other keeps its own, which is then *abandoned*: it exchanges
//! data only with nodes of that history, and serves only backups.

use std::sync::Arc;

use deltastore_model::{Error, ErrorCode, HistoryId, Layout, Partition, Restore};
use deltastore_store::{Catalog, StoreError};
use parking_lot::RwLock;

use crate::rpc::{EpochObserver, View, encode_value};
use crate::storage::{Storage, StoreObserver};

/// The catalog's metadata with the `HistoryId`. It is absent in a cluster that was never restored.
const METADATA_NAME: &str = "history.1";

struct State {
    id: HistoryId,
    layout: Arc<Layout>,
    /// Whether a restore has begun at this node, and not ended there.
    has_restore_mark: bool,
}

pub(crate) struct History {
    catalog: Arc<Storage<Catalog>>,
    state: RwLock<State>,
}

/// Returns whether `catalog` has no change and no log entry in `partitions`.
pub(crate) fn is_catalog_empty(
    catalog: &Catalog,
    partitions: impl IntoIterator<Item = Partition>,
) -> Result<bool, StoreError> {
    for partition in partitions {
        if catalog.get_log_head(partition)?.length > 0
            || catalog.count_unnumbered_changes(partition)? > 0
        {
            return Ok(false);
        }
    }
    Ok(true)
}

impl History {
    pub fn new(catalog: Arc<Storage<Catalog>>, layout: Arc<Layout>) -> Self {
        let state = State { id: HistoryId::default(), layout, has_restore_mark: false };
        let history = Self { catalog, state: state.into() };
        // After an error, the recovery of the catalog tries again.
        let _ = history.catalog.check_result(history.restore_state());
        history
    }

    /// Stores the id again each time, so that one damaged record does not lose it. The catalog's log
    /// orders it before the records of its history.
    fn update_id(&self, state: &mut State) -> Result<(), StoreError> {
        if state.id == HistoryId::default() {
            let stored = self.catalog.get_metadata(METADATA_NAME)?;
            state.id =
                HistoryId(stored.and_then(|bytes| bytes.try_into().ok()).unwrap_or_default());
        }
        let (partitions, current_id) =
            (0..state.layout.get_partition_count() as Partition, state.layout.get_history_id());
        let is_adopted = state.id != current_id && is_catalog_empty(&self.catalog, partitions)?;
        let id = if is_adopted { current_id } else { state.id };
        if is_adopted || id != HistoryId::default() {
            self.catalog.put_metadata(METADATA_NAME, &encode_value(&id))?;
        }
        state.id = id;
        Ok(())
    }

    pub fn get_id(&self) -> HistoryId {
        self.state.read().id
    }

    pub fn is_abandoned(&self) -> bool {
        let state = self.state.read();
        state.id != state.layout.get_history_id()
    }

    pub fn set_restore_mark(&self, has_restore_mark: bool) {
        self.state.write().has_restore_mark = has_restore_mark;
    }

    /// Returns whether this node's history is incomplete, because its restore has not finished.
    pub fn is_restoring(&self) -> bool {
        let state = self.state.read();
        let is_unfinished =
            |restore: &Restore| restore.history_id == state.id && restore.completion.is_none();
        state.has_restore_mark || state.layout.restores.iter().any(is_unfinished)
    }

    pub fn check_complete(&self) -> Result<(), Error> {
        let message = "a backup is being restored; retry when `deltastore backup restore` is done";
        if self.is_restoring() { Err(ErrorCode::Unavailable.with_message(message)) } else { Ok(()) }
    }

    /// Fails unless this node may serve users and vote in a depot log.
    pub fn check_current(&self) -> Result<(), Error> {
        if self.is_abandoned() {
            return Err(ErrorCode::Unavailable.with_message(
                "this node holds data from before the cluster was restored from a backup; use \
                 another site, and see `deltastore cluster status` there",
            ));
        }
        self.check_complete()
    }
}

impl EpochObserver for History {
    fn enter_epoch(&self, _: &View, next: &Arc<View>) {
        let mut state = self.state.write();
        state.layout = next.layout.clone();
        // After an error the node keeps its history until the next epoch, recovery or start.
        let _ = self.update_id(&mut state);
    }
}

impl StoreObserver for History {
    fn restore_state(&self) -> Result<(), StoreError> {
        self.update_id(&mut self.state.write())
    }
}
