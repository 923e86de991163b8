//! This node's acceptors of the depot log, one for each partition.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{ClosedTimes, LogHead, Name, Partition};
use parking_lot::{MappedMutexGuard, MutexGuard};
use serde::{Deserialize, Serialize};

use super::log_replicas::LogAcceptor;
use super::state::Replicator;
use crate::consensus::{Ballot, LogSuffix, Motion, Vote};
use crate::rpc::{
    Failure, Outcome, Peer, Request, View, compute_encoded_size, decode_value, encode_value,
};

/// The encoded size of the states in one reply to `GetRoots`.
const LISTED_STATE_BYTES_MAX: usize = 256 << 10;
const REPORTED_SUFFIX_BYTES_MAX: usize = 4 << 10;

/// The chosen log of one replica, and its votes. An accepted suffix starts at `head`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LogState {
    pub head: LogHead,
    pub acceptor: LogAcceptor,
    pub closed_times: ClosedTimes,
    /// Replaces `acceptor.accepted`; see `omit_large_suffix`.
    omitted_suffix: Option<OmittedSuffix>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct OmittedSuffix {
    ballot: Ballot,
    head: LogHead,
    /// That of the replica which has accepted the suffix.
    start_id: u64,
}

impl LogState {
    /// Many replicas report the same suffix, so the receiver fetches a large one only if it lacks it.
    fn omit_large_suffix(mut self, start_id: u64) -> Self {
        let is_large =
            |accepted: &mut _| compute_encoded_size(accepted) > REPORTED_SUFFIX_BYTES_MAX;
        if let Some((ballot, suffix)) = self.acceptor.accepted.take_if(is_large) {
            self.omitted_suffix =
                Some(OmittedSuffix { ballot, head: suffix.compute_head(), start_id });
        }
        self
    }

    /// Returns the accepted entries that are not known to be chosen.
    pub fn into_suffix(self) -> LogSuffix {
        let entries = self.acceptor.accepted.map(|(_, suffix)| suffix.entries);
        LogSuffix { base: self.head, entries: entries.unwrap_or_default() }
    }
}

/// The name includes the format version of the value.
fn create_metadata_name(partition: Partition) -> String {
    format!("log.1/{partition}")
}

/// A promise is stored apart, so that a leader that keeps preparing does not rewrite the entries.
fn create_promise_name(partition: Partition) -> String {
    format!("promise.1/{partition}")
}

/// Returns a whole state, within the start that a reply which omitted it has reported.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetLogState {
    pub partition: Partition,
    pub start_id: u64,
}

impl Request for GetLogState {
    type Handler = Replicator;
    type Reply = LogState;
    const IS_EPOCH_BOUND: bool = true;

    fn is_bulk(&self) -> bool {
        true
    }

    async fn serve(self, replicator: &Arc<Replicator>, view: &Arc<View>) -> Outcome<LogState> {
        let state = replicator.get_log_state(self.partition)?;
        replicator.replica.check_start(self.start_id)?;
        replicator.rpc.check_epoch(view)?;
        if replicator.replica.read_state().is_diverged(self.partition) {
            return Err(Failure::Restarted);
        }
        Ok(state)
    }
}

/// Asks a ready replica for its vote. That on a `Poll` or a `Prepare` has the replica's state.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CastLogVote {
    pub partition: Partition,
    pub leader: Name,
    pub motion: Motion<LogSuffix>,
    /// Replaces all but the last entries of an `Accept`; see `omit_large_proposal`.
    pub omitted_head: Option<LogHead>,
    /// The encoded size of `motion` with all its entries.
    pub motion_bytes: usize,
    /// They are stored before the vote, so every later promise reports them.
    pub closed_times: ClosedTimes,
}

impl Request for CastLogVote {
    type Handler = Replicator;
    type Reply = Vote<Option<LogState>>;
    const IS_EPOCH_BOUND: bool = true;

    fn get_work_bytes(&self) -> u64 {
        self.motion_bytes as u64
    }

    async fn serve(self, replicator: &Arc<Replicator>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { partition, leader, mut motion, omitted_head, closed_times, .. } = self;
        let start_id = replicator.replica.check_ready(view, partition)?;
        if replicator.rpc.history.check_current().is_err() {
            return Err(Failure::NotReady);
        }
        let reports_state = matches!(motion, Motion::Poll | Motion::Prepare(_));
        if let Motion::Accept(ballot, suffix) = &mut motion {
            let leader = view.find_peer(&leader).ok_or(Failure::Absent)?;
            if let Some(head) = omitted_head {
                let promised = replicator.lock_acceptor(partition, start_id)?.promised;
                if promised > *ballot {
                    return replicator.create_vote(
                        view,
                        (partition, start_id),
                        Some(promised),
                        None,
                    );
                }
                // A full replica applies no entry, so it would never evict these.
                if replicator.catalog.check_reserve().is_ok() {
                    replicator.cache_proposal(
                        partition,
                        std::mem::take(&mut suffix.entries),
                        head,
                    )?;
                }
                *suffix =
                    Box::pin(replicator.obtain_proposal(view, partition, head, &leader)).await?;
            }
            replicator.ensure_suffix(view, partition, suffix, &leader).await?;
        }
        replicator.merge_closed_times(partition, closed_times).await?;
        replicator.catalog.wait_for_long_writes().await;
        let objection = replicator.update_acceptor(partition, start_id, |acceptor| {
            (!acceptor.apply_motion(motion)).then_some(acceptor.promised)
        })?;
        let state = reports_state.then(|| replicator.get_log_state(partition)).transpose()?;
        let state = state.map(|state| state.omit_large_suffix(start_id));
        replicator.catalog.sync_store().await?;
        replicator.create_vote(view, (partition, start_id), objection, state)
    }
}

impl Replicator {
    /// Fails unless `partition` has been ready in the epoch of `view` since `start_id` was read.
    pub fn create_vote<S>(
        &self,
        view: &View,
        (partition, start_id): (Partition, u64),
        objection: Option<Ballot>,
        state: S,
    ) -> Outcome<Vote<S>> {
        let (generation, recovery_stage) = {
            let state = self.replica.read_state();
            (state.generation, state.recovery_stage)
        };
        self.replica.check_ready(view, partition)?;
        self.replica.check_start(start_id)?;
        let (ready_partitions, time_us) = ([partition].into(), self.executor.get_time_us());
        Ok(Vote { generation, ready_partitions, recovery_stage, time_us, objection, state })
    }

    /// An accepted suffix whose base or changes were lost to damage is lost with them.
    fn load_acceptor(&self, partition: Partition) -> Outcome<LogAcceptor> {
        self.catalog.access_store(|catalog| {
            let bytes = catalog.get_metadata(&create_metadata_name(partition))?;
            let mut acceptor: LogAcceptor =
                bytes.and_then(|bytes| decode_value(&bytes).ok()).unwrap_or_default();
            let bytes = catalog.get_metadata(&create_promise_name(partition))?;
            let promised = bytes.and_then(|bytes| decode_value(&bytes).ok()).unwrap_or_default();
            acceptor.promised = acceptor.promised.max(promised);
            if let Some((_, suffix)) = &mut acceptor.accepted {
                let head = catalog.get_log_head(partition)?;
                suffix.advance_base(head);
                let missing_ids = catalog.list_missing_changes(&suffix.list_change_ids())?;
                if suffix.base != head || !missing_ids.is_empty() {
                    acceptor.accepted = None;
                }
            }
            Ok(acceptor)
        })
    }

    fn lock_acceptor(
        &self,
        partition: Partition,
        start_id: u64,
    ) -> Outcome<MappedMutexGuard<'_, LogAcceptor>> {
        let mut cached = self.logs.get_replica(partition)?.acceptor.lock();
        self.replica.check_start(start_id)?;
        if cached.0 != Some(start_id) {
            *cached = (Some(start_id), self.load_acceptor(partition)?);
        }
        Ok(MutexGuard::map(cached, |(_, acceptor)| acceptor))
    }

    /// Stores the acceptor if `update` changes it. The caller syncs.
    pub(super) fn update_acceptor<T>(
        &self,
        partition: Partition,
        start_id: u64,
        update: impl FnOnce(&mut LogAcceptor) -> T,
    ) -> Outcome<T> {
        let mut acceptor = self.lock_acceptor(partition, start_id)?;
        let mut next = acceptor.clone();
        let output = update(&mut next);
        if next.get_rank() != acceptor.get_rank() {
            let (name, bytes) = match next.get_rank().1 == acceptor.get_rank().1 {
                true => (create_promise_name(partition), encode_value(&next.promised)),
                false => (create_metadata_name(partition), encode_value(&next)),
            };
            self.catalog.access_store(|catalog| catalog.put_metadata(&name, &bytes))?;
            if next.accepted.as_ref().is_some_and(|(_, suffix)| !suffix.entries.is_empty()) {
                self.logs.mark_changed(partition);
            }
            *acceptor = next;
        }
        Ok(output)
    }

    pub(super) async fn merge_closed_times(
        &self,
        partition: Partition,
        times: ClosedTimes,
    ) -> Outcome<()> {
        if times.is_empty() || self.catalog.has_closed_times(partition, &times) {
            return Ok(());
        }
        // The votes that wait for one write share the next.
        self.catalog.stage_closed_times(partition, &times);
        let _guard = self.logs.closed_times_lock.lock().await;
        if self.catalog.has_closed_times(partition, &times) {
            return Ok(());
        }
        self.catalog
            .run_job(false, move |catalog| catalog.merge_closed_times(partition, &times))
            .await
    }

    pub fn get_log_head(&self, partition: Partition) -> Outcome<LogHead> {
        self.catalog.access_store(|catalog| catalog.get_log_head(partition))
    }

    /// Returns the states of those of `partitions` that have an entry or a promise, and have not
    /// diverged. A state is `None` if it does not fit into `LISTED_STATE_BYTES_MAX`.
    pub(super) fn list_log_states(
        &self,
        partitions: &[Partition],
    ) -> Outcome<BTreeMap<Partition, Option<LogState>>> {
        let start_id = self.replica.get_start_id();
        let read_state = |&partition: &Partition| {
            Ok((partition, self.get_log_state(partition)?.omit_large_suffix(start_id)))
        };
        let mut states = partitions.iter().map(read_state).collect::<Outcome<BTreeMap<_, _>>>()?;
        states.retain(|_, state| state.head.length > 0 || state.acceptor.promised.0 > 0);
        let replica = self.replica.read_state();
        states.retain(|&partition, _| !replica.is_diverged(partition));
        let mut remaining_bytes = LISTED_STATE_BYTES_MAX;
        let mut reserve_space = |state: LogState| {
            remaining_bytes = remaining_bytes.checked_sub(compute_encoded_size(&state))?;
            Some(state)
        };
        Ok(states.into_iter().map(|(partition, state)| (partition, reserve_space(state))).collect())
    }

    pub fn get_log_state(&self, partition: Partition) -> Outcome<LogState> {
        let start_id = self.replica.get_start_id();
        let mut acceptor = self.lock_acceptor(partition, start_id)?.clone();
        let head = self.get_log_head(partition)?;
        acceptor.accepted.iter_mut().for_each(|(_, suffix)| suffix.advance_base(head));
        self.replica.check_start(start_id)?;
        let closed_times = self.catalog.get_closed_times(partition);
        Ok(LogState { head, acceptor, closed_times, omitted_suffix: None })
    }

    /// Returns `state` with the suffix that `source` has omitted, unless a merge would discard it.
    pub(super) async fn restore_omitted_suffix(
        self: &Arc<Self>,
        view: &Arc<View>,
        (partition, start_id): (Partition, u64),
        mut state: LogState,
        source: &Arc<Peer>,
    ) -> Outcome<LogState> {
        let Some(omitted) = state.omitted_suffix.take() else { return Ok(state) };
        let (_, own_rank) = self.lock_acceptor(partition, start_id)?.get_rank();
        if own_rank >= Some((omitted.ballot, omitted.head.length)) {
            return Ok(state);
        }
        if let Some(mut own_suffix) = self.find_proposal(partition, omitted.head)? {
            own_suffix.advance_base(state.head);
            if own_suffix.base == state.head && own_suffix.compute_head() == omitted.head {
                state.acceptor.accepted = Some((omitted.ballot, own_suffix));
                return Ok(state);
            }
        }
        self.rpc
            .call_peer(view, source, GetLogState { partition, start_id: omitted.start_id })
            .await
    }
}
