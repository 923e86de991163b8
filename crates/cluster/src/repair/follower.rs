//! Content anti-entropy: each node reads the logs of its site's catalog replicas and queues the
//! contents that it owns and lacks. Finding a difference therefore costs no WAN traffic.
//!
//! The cursors are stored on every content disk, so the loss or rollback of one withdraws them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use deltastore_model::{Name, SiteState, StorageKey};
use deltastore_scheduler::JobClass;
use deltastore_store::{ContentReference, LogPosition};
use derive_new::new;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::missing::MissingContents;
use super::risk::Risks;
use crate::audit::{Audit, PassKind};
use crate::content::{ContentName, Holder};
use crate::disks::{ContentDisks, DiskSet};
use crate::executor::{Executor, PollTimer};
use crate::replication::{Replicator, ScanContents, ScannedContents};
use crate::rpc::{
    EpochObserver, Failure, Health, Outcome, Peer, Peers, Rpc, View, decode_value, encode_value,
};
use crate::worker::{Worker, WorkerState};

const METADATA_NAME: &str = "follower";
const CYCLE_INTERVAL: Duration = Duration::from_millis(600);
/// Keeps an idle node of a large site cheap.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(200);
/// The contents that a `LookAhead` may add to a full queue.
const LOOK_AHEAD_LENGTH: usize = 100_000;
const STORE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default, Serialize, Deserialize)]
struct Cursors {
    /// The placement under which this node had what it owned up to `positions`.
    placement_digest: u64,
    positions: BTreeMap<Name, LogPosition>,
}

/// A scan beyond the cursors while the queue is full, for the contents that `risks` puts first.
struct LookAhead {
    risks: Arc<Risks>,
    /// The logs that it has yet to read to their ends.
    positions: BTreeMap<Name, Option<LogPosition>>,
}

struct Progress {
    cursors: Cursors,
    look_ahead: Option<LookAhead>,
    incarnation: u64,
    is_stored: bool,
    store_time: tokio::time::Instant,
    timer: PollTimer,
}

fn get_catalog_peers(view: &View) -> Peers {
    let groups = view.group_by_replica([view.get_site()], &view.get_all_partitions());
    let mut peers = view.get_site_peers(view.get_site());
    peers.retain(|peer| groups.contains_key(&peer.name));
    peers
}

/// Owns the positions of this node in the logs of the local replicas.
#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub(crate) struct Follower {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    missing: Arc<MissingContents>,
    audit: Arc<Audit>,
    replicator: Arc<Replicator>,
    holder: Arc<Holder>,
    /// The length of the queue at which the cursors wait.
    queue_length_max: usize,
    /// The placement digest of the cursors on disk.
    #[new(default)]
    stored_digest: Mutex<Option<u64>>,
    /// The placement digest under which every reachable log was read to its end.
    #[new(default)]
    scanned_digest: Mutex<Option<u64>>,
    #[new(default)]
    needs_rescan: AtomicBool,
    /// From a start without cursors until nothing is missing: the fetched bytes at that start. The
    /// fetch of an empty content succeeds without any source.
    #[new(default)]
    refill_start: Mutex<Option<u64>>,
}

impl Follower {
    /// Returns whether the stored cursors claim nothing about contents that `view` assigns to
    /// other nodes, so that those may be dropped.
    pub(super) fn permits_drops(&self, view: &View) -> bool {
        *self.stored_digest.lock() == Some(view.compute_placement_digest())
    }

    /// Makes the next cycle read every log from its start.
    pub fn request_rescan(&self) {
        self.needs_rescan.store(true, Ordering::SeqCst);
    }

    pub fn is_behind(&self, view: &View) -> bool {
        *self.scanned_digest.lock() != Some(view.compute_placement_digest())
    }

    /// Returns whether this node's disks have lost contents, and it has yet to get one from elsewhere.
    /// All sites may then have lost them, which takes several failed fetches to decide.
    pub fn may_have_lost_contents(&self) -> bool {
        *self.refill_start.lock() == Some(self.missing.get_fetched_bytes())
    }

    pub(super) fn is_rebuilding(&self, view: &View) -> bool {
        self.store.needs_recovery() || self.is_behind(view) || self.missing.has_backlog()
    }

    fn load_progress(&self) -> Progress {
        let incarnation = self.holder.get_incarnation();
        let stored = self.store.get_set().get_shared_metadata(METADATA_NAME);
        let cursors: Cursors =
            stored.and_then(|bytes| decode_value(&bytes).ok()).unwrap_or_default();
        *self.stored_digest.lock() = None;
        let is_emptied = cursors.positions.is_empty() && self.replicator.has_numbered_changes();
        *self.refill_start.lock() = is_emptied.then(|| self.missing.get_fetched_bytes());
        Progress {
            cursors,
            look_ahead: None,
            incarnation,
            is_stored: false,
            store_time: tokio::time::Instant::now(),
            timer: PollTimer::new(),
        }
    }

    /// Reads each log once to its end. Unless `is_urgent`, the polls are spread over time.
    async fn follow_logs(
        self: &Arc<Self>,
        view: &Arc<View>,
        progress: &mut Progress,
        is_urgent: bool,
    ) -> Outcome<()> {
        let digest = view.compute_placement_digest();
        if self.needs_rescan.swap(false, Ordering::SeqCst)
            || progress.cursors.placement_digest != digest
        {
            progress.cursors = Cursors { placement_digest: digest, positions: BTreeMap::new() };
            progress.look_ahead = None;
            *self.stored_digest.lock() = None;
        }
        if !self.permits_drops(view) {
            // Without space for the cursors, the logs are still read.
            let _ = self.store_progress(progress).await;
        }
        let peers = get_catalog_peers(view);
        let interval = (CYCLE_INTERVAL / peers.len().max(1) as u32).max(POLL_INTERVAL_MIN);
        let is_active = view.accepts_content() && view.get_site().state != SiteState::Lost;
        let mut outcome = Ok(());
        for peer in &peers {
            let pass = self.audit.get_pass(PassKind::Content);
            if !is_urgent && !self.is_behind(view) {
                let interval = progress.timer.compute_interval(interval, peers.len());
                tokio::select! {
                    biased;
                    () = pass.wait_until_requested() => return Ok(()),
                    () = self.executor.sleep_with_jitter(interval) => {}
                }
            }
            // A pass needs every log, and in a large site some replica is nearly always suspected.
            if peer.get_health() >= if is_urgent { Health::Down } else { Health::Suspect } {
                outcome = Err(Failure::NotSent(format!("node={} is unreachable", peer.name)));
            } else if is_active && let Err(failure) = self.follow_log(view, peer, progress).await {
                outcome = Err(failure);
            }
        }
        *self.scanned_digest.lock() = Some(digest);
        // A cursor is stored only when every content before it is.
        let is_due = !progress.is_stored && progress.store_time.elapsed() > STORE_INTERVAL;
        if is_due && self.missing.get_length() == 0 {
            let _ = self.store_progress(progress).await;
        }
        if progress.incarnation == self.holder.get_incarnation() {
            outcome
        } else {
            Err(Failure::Restarted)
        }
    }

    async fn follow_log(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        progress: &mut Progress,
    ) -> Outcome<()> {
        loop {
            while self.missing.get_length() >= self.queue_length_max {
                if self.look_ahead(view, progress).await.is_none() {
                    self.executor.sleep_with_jitter(POLL_INTERVAL_MIN).await;
                }
            }
            let after = progress.cursors.positions.get(&peer.name).copied();
            let scanned = self.queue_page(view, peer, after, |_| true).await?;
            if after.is_none_or(|after| after.sequence != scanned.position.sequence) {
                progress.is_stored = false;
                progress.timer.record_change();
            }
            progress.cursors.positions.insert(peer.name.clone(), scanned.position);
            if scanned.is_complete {
                return Ok(());
            }
        }
    }

    /// Queues the missing contents of the page of the log of `peer` that follows `after`.
    async fn queue_page(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        after: Option<LogPosition>,
        is_selected: impl Fn(StorageKey) -> bool,
    ) -> Outcome<ScannedContents> {
        let request = ScanContents { owner: self.rpc.name.clone(), after };
        let mut scanned = self.rpc.call_peer(view, peer, request).await?;
        if let Some(generation) = scanned.generation {
            self.replicator.record_generation(peer, generation);
        }
        let mut references = std::mem::take(&mut scanned.references);
        references.retain(|reference| is_selected(reference.key));
        let is_missing = |follower: &Follower, reference: &ContentReference| {
            Outcome::Ok(!follower.holder.has_content((reference.key, reference.content.hash)))
        };
        for reference in self.executor.filter_in_steps(self, references, is_missing).await? {
            let name = ContentName { key: reference.key, content: reference.content, parent: None };
            let parent = reference.first_parent.map(|id| (reference.partition, id));
            self.missing.add_content(name, parent);
        }
        Ok(scanned)
    }

    /// Reads one page for the `LookAhead` of the current risks, or else returns `None`.
    async fn look_ahead(self: &Arc<Self>, view: &Arc<View>, progress: &mut Progress) -> Option<()> {
        let has_space = self.missing.get_length() < self.queue_length_max + LOOK_AHEAD_LENGTH;
        let risks = self.missing.get_risks().filter(|_| has_space)?;
        progress.look_ahead.take_if(|scan| !Arc::ptr_eq(&scan.risks, &risks));
        let LookAhead { risks, positions } = progress.look_ahead.get_or_insert_with(|| {
            let names = get_catalog_peers(view).into_iter().map(|peer| peer.name.clone());
            let get_position = |name: &Name| progress.cursors.positions.get(name).copied();
            let positions = names.map(|name| (name.clone(), get_position(&name))).collect();
            LookAhead { risks, positions }
        });
        let peer = view.get_peers(positions.keys()).into_iter().find(|peer| !peer.is_silent())?;
        let is_at_risk = |key| risks.get_level(key) > 0;
        let scanned = self.queue_page(view, &peer, positions[&peer.name], is_at_risk).await.ok()?;
        match scanned.is_complete {
            true => positions.remove(&peer.name),
            false => positions.insert(peer.name.clone(), Some(scanned.position)),
        };
        Some(())
    }

    async fn store_progress(self: &Arc<Self>, progress: &mut Progress) -> Outcome<()> {
        progress.store_time = tokio::time::Instant::now();
        let set = self.store.get_set();
        set.sync_all().await?;
        let is_intact = !self.store.needs_recovery();
        if !is_intact || progress.incarnation != self.holder.get_incarnation() {
            return Err(Failure::Restarted);
        }
        // While contents are missing, only the placement is stored, with no positions.
        let digest = progress.cursors.placement_digest;
        let empty = Cursors { placement_digest: digest, positions: BTreeMap::new() };
        let is_complete = self.missing.get_length() == 0;
        let bytes = encode_value(if is_complete { &progress.cursors } else { &empty });
        let write_id = self.executor.generate_random();
        // A hung disk must not take an async thread with it.
        let write = move |set: &DiskSet| set.put_shared_metadata(METADATA_NAME, &bytes, write_id);
        self.executor.run_job(&set, false, write).await?;
        set.sync_all().await?;
        progress.is_stored = is_complete;
        *self.stored_digest.lock() = Some(digest);
        Ok(())
    }
}

impl EpochObserver for Follower {
    /// The fetch queue forgets the contents of other owners. If a later epoch restores the
    /// placement before the follower has seen this one, its cursors would stay past them.
    fn enter_epoch(&self, previous: &View, next: &Arc<View>) {
        if next.compute_placement_digest() != previous.compute_placement_digest() {
            self.request_rescan();
        }
    }
}

/// A step reads every log once, and serves `PassKind::Content`.
#[derive(new)]
pub(crate) struct FollowerWorker {
    #[new(value = "follower.load_progress()")]
    progress: Progress,
    follower: Arc<Follower>,
}

impl Worker for FollowerWorker {
    const NAME: &str = "follower";
    const CLASS: JobClass = JobClass::Repair;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let Self { follower, progress } = self;
        // During a recovery, every content would seem to be missing.
        if follower.store.needs_recovery() {
            return Err(Failure::Restarted);
        }
        if progress.incarnation != follower.holder.get_incarnation() {
            *progress = follower.load_progress();
        }
        let pass = follower.audit.get_pass(PassKind::Content);
        let (ticket, view) = (pass.begin_pass(), follower.rpc.get_view());
        follower.follow_logs(&view, progress, ticket.is_some()).await?;
        follower.refill_start.lock().take_if(|_| follower.missing.get_length() == 0);
        pass.complete_pass(ticket);
        Ok(WorkerState::Busy)
    }

    async fn wait_for_work(&mut self) {
        self.follower.executor.sleep_with_jitter(POLL_INTERVAL_MIN).await;
    }
}
