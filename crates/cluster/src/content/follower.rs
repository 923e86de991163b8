//! Content anti-entropy: each node reads the logs of its site's catalog replicas and queues the
//! contents that it owns and lacks. Finding a difference therefore costs no WAN traffic.
//!
//! The cursors are stored in the content store, so a rolled-back disk rolls them back too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use deltastore_model::{Name, SiteState};
use deltastore_runtime::Priority;
use deltastore_store::{ContentReference, LogPosition};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::ContentName;
use super::missing::QUEUE_LENGTH_MAX;
use crate::audit::PassKind;
use crate::durability::StoreKind;
use crate::node::Node;
use crate::polling::PollTimer;
use crate::rpc::{Failure, Health, Outcome, Peer, Request, decode_value, encode_value};
use crate::view::{Peers, View};

const METADATA_NAME: &str = "follower";
/// The versions that one step reads, and the steps of one reply.
const STEP_VERSION_COUNT: usize = 1024;
const SCAN_STEP_COUNT: usize = 16;
const CYCLE_INTERVAL: Duration = Duration::from_millis(600);
/// Keeps an idle node of a large site cheap.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(200);
const COPY_POLL_INTERVAL: Duration = Duration::from_millis(100);
const COPY_POLL_COUNT: usize = 10;
const STORE_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the contents after a position in a replica's log that `owner` owns.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScanContents {
    owner: Name,
    after: Option<LogPosition>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ScannedContents {
    references: Vec<ContentReference>,
    position: LogPosition,
    is_complete: bool,
    /// The replica's generation if it is ready, which saves the next commit a round trip.
    generation: Option<u64>,
}

impl Request for ScanContents {
    type Reply = ScannedContents;
    const IS_EPOCH_BOUND: bool = true;

    fn get_priority(&self) -> Priority {
        Priority::Background
    }

    async fn serve(self, node: &Arc<Node>, view: &Arc<View>) -> Outcome<ScannedContents> {
        let step_count = if node.wait_for_catalog().await? { SCAN_STEP_COUNT } else { 0 };
        let (start_id, end) = (node.replica.read().start_id, node.catalog.get_position());
        let mut sequence = self.after.map_or(0, |position| node.catalog.resolve_position(position));
        let (mut references, mut is_complete) = (Vec::new(), false);
        for _ in 0..step_count {
            let (view, owner) = (view.clone(), self.owner.clone());
            let scan = move |node: &Node| {
                let (site, owner) = (view.get_site(), view.get_site().find_node(&owner));
                let is_owned = |key| owner.is_some_and(|owner| site.is_owner(key, owner));
                let scanned = node.catalog.scan_contents(sequence, STEP_VERSION_COUNT, &is_owned);
                node.check_catalog(scanned)
            };
            let step_references;
            (step_references, sequence, is_complete) = match sequence == end.sequence {
                true => scan(node)?,
                false => node.run_index_job(true, scan).await?,
            };
            references.extend(step_references);
            if is_complete {
                break;
            }
        }
        node.check_start(start_id)?;
        let state = node.replica.read();
        let generation = state.get_unready_partitions().is_empty().then_some(state.generation);
        Ok(ScannedContents {
            references,
            position: LogPosition { sequence, ..end },
            is_complete,
            generation,
        })
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Cursors {
    /// The placement under which this node had what it owned up to `positions`.
    placement_digest: u64,
    positions: BTreeMap<Name, LogPosition>,
}

struct Progress {
    cursors: Cursors,
    incarnation: u64,
    is_stored: bool,
    store_time: tokio::time::Instant,
    timer: PollTimer,
}

#[derive(Default)]
pub(crate) struct Follower {
    /// The placement digest of the cursors on disk.
    stored_digest: Mutex<Option<u64>>,
    /// The placement digest under which every reachable log was read to its end.
    scanned_digest: Mutex<Option<u64>>,
    needs_rescan: AtomicBool,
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
}

fn get_catalog_peers(view: &View) -> Peers {
    let groups = view.group_by_replica([view.get_site()], &view.get_all_partitions());
    let mut peers = view.get_site_peers(view.get_site());
    peers.retain(|peer| groups.contains_key(&peer.name));
    peers
}

impl Node {
    /// Returns whether, within a short time, this node is not far from the end of a copy of the
    /// catalog from another site. Until then it names no contents: their transfer would take the WAN
    /// from the catalog, without which the site serves no heads.
    async fn wait_for_catalog(&self) -> Outcome<bool> {
        for _ in 0..COPY_POLL_COUNT {
            if self.count_uncopied_changes()? <= self.settings.overlapped_change_count {
                return Ok(true);
            }
            tokio::time::sleep(COPY_POLL_INTERVAL).await;
        }
        Ok(false)
    }

    pub(super) async fn run_follower(self: Arc<Self>) {
        let mut progress = self.load_progress();
        loop {
            if progress.incarnation != self.content.get_incarnation() {
                progress = self.load_progress();
            }
            let pass = self.audit.get_pass(PassKind::Content);
            let (ticket, view) = (pass.begin_pass(), self.get_view());
            match self.follow_logs(&view, &mut progress, ticket.is_some()).await {
                Ok(()) => pass.complete_pass(ticket),
                Err(failure) => {
                    tracing::debug!(%failure, "a catalog log was not read to its end");
                    self.sleep_with_jitter(POLL_INTERVAL_MIN).await;
                }
            }
        }
    }

    fn load_progress(&self) -> Progress {
        let incarnation = self.content.get_incarnation();
        let stored = self.store.get_metadata(METADATA_NAME).ok().flatten();
        let cursors: Cursors =
            stored.and_then(|bytes| decode_value(&bytes).ok()).unwrap_or_default();
        *self.content.follower.stored_digest.lock() = None;
        Progress {
            cursors,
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
        let (follower, digest) = (&self.content.follower, view.compute_placement_digest());
        if follower.needs_rescan.swap(false, Ordering::SeqCst)
            || progress.cursors.placement_digest != digest
        {
            progress.cursors = Cursors { placement_digest: digest, positions: BTreeMap::new() };
            *follower.stored_digest.lock() = None;
        }
        if !follower.permits_drops(view) {
            // Without space for the cursors, the logs are still read.
            let _ = self.store_progress(progress).await;
        }
        let peers = get_catalog_peers(view);
        let interval = (CYCLE_INTERVAL / peers.len().max(1) as u32).max(POLL_INTERVAL_MIN);
        let is_active = view.accepts_content() && view.get_site().state != SiteState::Lost;
        let mut outcome = Ok(());
        for peer in &peers {
            let pass = self.audit.get_pass(PassKind::Content);
            if !is_urgent && !follower.is_behind(view) {
                let interval = progress.timer.compute_interval(interval, peers.len());
                tokio::select! {
                    biased;
                    () = pass.wait_until_requested() => return Ok(()),
                    () = self.sleep_with_jitter(interval) => {}
                }
            }
            // A pass needs every log, and in a large site some replica is nearly always suspected.
            if peer.get_health() >= if is_urgent { Health::Down } else { Health::Suspect } {
                outcome = Err(Failure::NotSent(format!("node={} is unreachable", peer.name)));
            } else if is_active && let Err(failure) = self.follow_log(view, peer, progress).await {
                outcome = Err(failure);
            }
        }
        *follower.scanned_digest.lock() = Some(digest);
        // A cursor is stored only when every content before it is.
        let is_due = !progress.is_stored && progress.store_time.elapsed() > STORE_INTERVAL;
        if is_due && self.content.missing.get_length() == 0 {
            let _ = self.store_progress(progress).await;
        }
        if progress.incarnation == self.content.get_incarnation() {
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
            while self.content.missing.get_length() >= QUEUE_LENGTH_MAX {
                self.sleep_with_jitter(POLL_INTERVAL_MIN).await;
            }
            let after = progress.cursors.positions.get(&peer.name).copied();
            let request = ScanContents { owner: self.name.clone(), after };
            let scanned = self.call_peer(view, peer, request).await?;
            scanned.generation.inspect(|&generation| peer.record_generation(generation));
            let is_missing = |node: &Node, reference: &ContentReference| {
                Ok(!node.has_content((reference.key, reference.content.hash)))
            };
            for reference in self.filter_in_steps(scanned.references, true, is_missing).await? {
                let name =
                    ContentName { key: reference.key, content: reference.content, parent: None };
                let parent = reference.first_parent.map(|id| (reference.partition, id));
                self.content.missing.add_content(name, parent);
            }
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

    async fn store_progress(self: &Arc<Self>, progress: &mut Progress) -> Outcome<()> {
        progress.store_time = tokio::time::Instant::now();
        self.sync_store(StoreKind::Content).await?;
        let is_intact = !self.durability.needs_recovery(StoreKind::Content);
        if !is_intact || progress.incarnation != self.content.get_incarnation() {
            return Err(Failure::Restarted);
        }
        // While contents are missing, only the placement is stored, with no positions.
        let digest = progress.cursors.placement_digest;
        let empty = Cursors { placement_digest: digest, positions: BTreeMap::new() };
        let is_complete = self.content.missing.get_length() == 0;
        let bytes = encode_value(if is_complete { &progress.cursors } else { &empty });
        self.check_store(self.store.put_metadata(METADATA_NAME, &bytes))?;
        self.sync_store(StoreKind::Content).await?;
        progress.is_stored = is_complete;
        *self.content.follower.stored_digest.lock() = Some(digest);
        Ok(())
    }
}
