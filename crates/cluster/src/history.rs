//! The history to which this node's data belongs.
//!
//! A restore begins another history, and records it in the layout. A node with no record and no
//! purge takes over the layout's history. Any other keeps its own, which is then *abandoned*: it exchanges
//! data only with nodes of that history, and serves only backups.

use std::io;
use std::sync::Arc;

use deltastore_model::{Error, ErrorCode, HistoryId, Layout, Name, Partition, Restore, SiteState};
use deltastore_runtime::Disk;
use deltastore_store::{Catalog, ContentStore, StoreError};
use parking_lot::RwLock;

use crate::rpc::{EpochObserver, View};
use crate::storage::{Storage, StoreObserver};

/// The catalog's metadata with a node's progress in a restore, or with no bytes after it.
pub(crate) const RESTORE_METADATA_NAME: &str = "restore.1";
/// Followed by the `HistoryId`, the name of an empty file in the data directory, which no damaged
/// record can lose. It is absent in a cluster that was never restored.
const ID_FILE_PREFIX: &str = "history.";
/// An empty file that says that the content stores may have tombstones of this node's history.
const PURGE_FILE_NAME: &str = "has-purges";
/// Followed by a `HistoryId`, an empty file on a content disk that may have tombstones of that history.
const DISK_PURGE_FILE_PREFIX: &str = "has-purges.";
/// An empty file that says that this node has read its history's records from a quorum.
const SERVICE_FILE_NAME: &str = "has-served";
/// The kind of the error with which `check_disk_purges` refuses a disk.
pub(crate) const OTHER_HISTORY_ERROR_KIND: io::ErrorKind = io::ErrorKind::CrossesDevices;

struct State {
    id: HistoryId,
    layout: Arc<Layout>,
    /// Whether a restore has begun at this node, and not ended there.
    has_restore_mark: bool,
    has_purges: bool,
    has_disk_purges: bool,
    has_served: bool,
    /// Whether the data directory had never served when this process started, and has not served a
    /// member since.
    is_new_directory: bool,
    /// The site of a second cluster that no majority has recorded, and the epoch in which it was seen.
    observed_split: Option<(u64, Name)>,
}

pub(crate) struct History {
    catalog: Arc<Storage<Catalog>>,
    disk: Arc<dyn Disk>,
    name: Name,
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

/// Returns the names of the flag files that releases up to 0.3.0 did not write to `disk`, the data
/// directory, which has `store`. `is_upgrade` tells that such a release was the last to use it. Only
/// its flag is written, since the next start cannot derive that.
pub(crate) fn derive_flag_files(
    disk: &dyn Disk,
    store: &ContentStore,
    is_upgrade: bool,
) -> Vec<String> {
    // A node on a full disk must still start.
    if is_upgrade
        && let Err(error) = disk.open_file(SERVICE_FILE_NAME).and_then(|_| disk.sync_directory())
    {
        tracing::warn!(%error, "the data directory does not record its earlier service");
    }
    // A damaged index must not fail the start, since its recovery follows.
    let has_purges = store.has_any_tombstone().unwrap_or(false);
    let flags = [(has_purges, PURGE_FILE_NAME), (is_upgrade, SERVICE_FILE_NAME)];
    flags.into_iter().filter(|(is_set, _)| *is_set).map(|(_, name)| name.into()).collect()
}

impl History {
    /// `file_names` are those of `disk`, the data directory.
    pub fn new(
        catalog: Arc<Storage<Catalog>>,
        disk: Arc<dyn Disk>,
        name: Name,
        layout: Arc<Layout>,
        file_names: &[String],
    ) -> Self {
        let parse_id = |name: &String| name.strip_prefix(ID_FILE_PREFIX)?.parse().ok();
        let id = file_names.iter().find_map(parse_id).unwrap_or_default();
        let has_purges = file_names.iter().any(|name| name == PURGE_FILE_NAME);
        let has_served = file_names.iter().any(|name| name == SERVICE_FILE_NAME);
        let state = State {
            id,
            layout,
            has_restore_mark: false,
            has_purges,
            has_disk_purges: false,
            has_served,
            is_new_directory: !has_served,
            observed_split: None,
        };
        let history = Self { catalog, disk, name, state: state.into() };
        // After an error, the recovery of the catalog tries again.
        let _ = history.catalog.check_result(history.restore_state());
        history
    }

    fn update_id(&self, state: &mut State) -> Result<(), StoreError> {
        let (partitions, id) =
            (0..state.layout.get_partition_count() as Partition, state.layout.get_history_id());
        // The nodes of a lost site stay together, also those without a record, because its backup
        // needs their contents and votes.
        let has_missed_restore = state.has_served
            && state.layout.find_node(&self.name).is_some_and(|(site, _)| !site.is_voter());
        if state.id != id
            && !state.has_purges
            && !state.has_disk_purges
            && !has_missed_restore
            && is_catalog_empty(&self.catalog, partitions)?
        {
            // A rename, so that a crash cannot leave two such files.
            let previous_name = format!("{ID_FILE_PREFIX}{}", state.id);
            self.disk.open_file(&previous_name)?;
            self.disk.rename_file(&previous_name, &format!("{ID_FILE_PREFIX}{id}"))?;
            self.disk.sync_directory()?;
            state.id = id;
        }
        Ok(())
    }

    /// Keeps this node in its history even if its catalog is empty: another may undo the purges.
    pub fn record_purges(&self) -> Result<(), StoreError> {
        self.set_flag(PURGE_FILE_NAME, |state| &mut state.has_purges)
    }

    /// Like `record_purges` for a content disk, which can outlive the data directory.
    pub fn record_disk_purges(&self, disk: &dyn Disk) -> io::Result<()> {
        disk.open_file(&format!("{DISK_PURGE_FILE_PREFIX}{}", self.get_id()))?;
        disk.sync_directory()
    }

    /// Fails if the content disk may have tombstones of another history, whose purges this one may
    /// have undone. Tombstones of this history keep the node in it.
    /// If the disk `has_tombstones` and names no history, a release up to 0.3.0 wrote them, in the first.
    pub fn check_disk_purges(&self, disk: &dyn Disk, has_tombstones: bool) -> io::Result<()> {
        let (names, first_id) = (disk.list_files()?, HistoryId::default().to_string());
        let mut ids = Vec::from_iter(
            names.iter().filter_map(|name| name.strip_prefix(DISK_PURGE_FILE_PREFIX)),
        );
        if ids.is_empty() && has_tombstones {
            ids.push(&first_id);
        }
        for id in ids {
            let mut state = self.state.write();
            if id != state.id.to_string() {
                return Err(io::Error::new(
                    OTHER_HISTORY_ERROR_KIND,
                    "it has purges of another history, from before or after a restore; erase it, \
                     unless the node has an old layout.json and has not reached the others yet",
                ));
            }
            state.has_disk_purges = true;
        }
        Ok(())
    }

    /// Tells this node from one that was emptied after its site was lost.
    pub fn record_service(&self) -> Result<(), StoreError> {
        self.set_flag(SERVICE_FILE_NAME, |state| &mut state.has_served)
    }

    /// Records that this process has served as an active member, with the consent of its peers.
    pub fn record_membership(&self) {
        self.state.write().is_new_directory = false;
    }

    pub fn is_new_directory(&self) -> bool {
        self.state.read().is_new_directory
    }

    fn set_flag(
        &self,
        file_name: &str,
        get_flag: fn(&mut State) -> &mut bool,
    ) -> Result<(), StoreError> {
        let is_set = *get_flag(&mut self.state.write());
        if !is_set {
            self.disk.open_file(file_name)?;
            self.disk.sync_directory()?;
            *get_flag(&mut self.state.write()) = true;
        }
        Ok(())
    }

    pub fn has_purges(&self) -> bool {
        let state = self.state.read();
        state.has_purges || state.has_disk_purges
    }

    pub fn get_id(&self) -> HistoryId {
        self.state.read().id
    }

    pub fn is_abandoned(&self) -> bool {
        let state = self.state.read();
        state.id != state.layout.get_history_id()
    }

    /// Sets the mark that this node had when it stopped.
    pub fn load_restore_mark(&self, has_restore_mark: bool) {
        let mut state = self.state.write();
        state.has_restore_mark = has_restore_mark;
        self.remove_obsolete_mark(&mut state);
    }

    /// A restore that ended while this node was away could not remove its mark.
    fn remove_obsolete_mark(&self, state: &mut State) {
        let is_complete =
            |restore: &Restore| restore.history_id == state.id && restore.completion.is_some();
        if state.has_restore_mark && state.layout.restores.iter().any(is_complete) {
            state.has_restore_mark = self.catalog.put_metadata(RESTORE_METADATA_NAME, &[]).is_err();
        }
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

    pub fn observe_split(&self, epoch: u64, site: &Name) {
        self.state.write().observed_split = Some((epoch, site.clone()));
    }

    /// Returns a site of a second cluster, unless an operator has chosen this one.
    pub fn find_split_site(&self) -> Option<Name> {
        let State { layout, observed_split, .. } = &*self.state.read();
        let observed = observed_split.as_ref().filter(|(epoch, _)| *epoch == layout.epoch);
        layout.find_unresolved_split().or(observed.map(|(_, site)| site)).cloned()
    }

    /// Fails unless this node may serve users and vote in a depot log.
    pub fn check_current(&self) -> Result<(), Error> {
        if self.is_abandoned() {
            return Err(ErrorCode::Unavailable.with_message(
                "this node holds data from before the cluster was restored from a backup; use \
                 another site, and see `deltastore cluster status` there",
            ));
        }
        if let Some(site) = self.find_split_site() {
            return Err(ErrorCode::Unavailable.with_message(format!(
                "site={site} runs as a second cluster, and an operator must choose one of the two; \
                 see `deltastore cluster status`"
            )));
        }
        self.check_complete()
    }
}

impl EpochObserver for History {
    fn enter_epoch(&self, previous: &View, next: &Arc<View>) {
        let mut state = self.state.write();
        state.layout = next.layout.clone();
        // After an error the node keeps its history until the next epoch, recovery or start.
        let _ = self.update_id(&mut state);
        // The epochs that this node has skipped may have lost and readmitted its site.
        let site_epoch = next.layout.site_epochs.get(&next.get_site().name);
        if [previous, next].iter().any(|view| view.get_site().state != SiteState::Active)
            || site_epoch.is_some_and(|&epoch| epoch > previous.get_epoch() + 1)
        {
            self.remove_obsolete_mark(&mut state);
        }
    }
}

impl StoreObserver for History {
    fn restore_state(&self) -> Result<(), StoreError> {
        self.update_id(&mut self.state.write())
    }
}
