//! Handoff: a node gives the keys that it does not own to their owner, and then drops them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltastore_model::{Name, SiteState, StorageKey};
use deltastore_scheduler::JobClass;
use deltastore_store::{ContentStore, RebuildPass};
use derive_new::new;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::follower::Follower;
use crate::content::{ContentName, FetchOptions, Fetcher, ForeignSlots, Holder};
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::rpc::{Failure, Health, Outcome, Request, Rpc, View};
use crate::terms::Terms;
use crate::worker::{Worker, WorkerState};

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Keeps a content at the fallback holder while the save that brought it is likely in progress.
const QUIET_DELAY: Duration = Duration::from_secs(1);
/// The same while this node acts for a slow owner. Most stalls end sooner, but slowness need not end.
const ACTING_QUIET_DELAY: Duration = Duration::from_secs(15);
/// The pause of a slot whose owner is full doubles from `ROUND_INTERVAL` up to this.
const FULL_DELAY_MAX: Duration = Duration::from_secs(30);
const SLOT_CONCURRENCY: usize = 4;
const BATCH_LENGTH_MAX: usize = 256;

/// Succeeds once the owner has verified and synced `names`, all of one key, except those it has purged.
#[derive(Serialize, Deserialize)]
pub(crate) struct AcceptHandoff {
    source: Name,
    names: Vec<ContentName>,
}

impl Request for AcceptHandoff {
    type Handler = Handoff;
    type Reply = ();
    const IS_EPOCH_BOUND: bool = true;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        self.names.iter().fold(0, |sum, name| name.content.size.saturating_add(sum))
    }

    async fn serve(self, handoff: &Arc<Handoff>, _: &Arc<View>) -> Outcome<()> {
        let start = handoff.holder.begin_acknowledgement()?;
        // Repair and this request would otherwise both fetch and rebuild what the node has missed.
        for name in &self.names {
            handoff.fetcher.wait_for_insert(name.get_id()).await;
        }
        let needed = handoff.verify_own_copies(&self.names).await?;
        let begin_insert = |name: &ContentName| handoff.fetcher.try_begin_insert(name.get_id());
        let _guards =
            Vec::from_iter(needed.iter().filter(|name| !name.is_throttled()).map(begin_insert));
        let options = FetchOptions {
            source: Some(&self.source),
            is_exhaustive: false,
            accepts_own_copy: false,
        };
        handoff
            .fetcher
            .fetch_contents(&needed, options)
            .await
            .into_iter()
            .collect::<Outcome<()>>()?;
        let key = self.names.first().map(|name| name.key);
        handoff.holder.acknowledge_contents(start, key).await.map(drop)
    }
}

/// Hands off the keys in `ForeignSlots`.
#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub(crate) struct Handoff {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    foreign_slots: Arc<ForeignSlots>,
    terms: Arc<Terms>,
    holder: Arc<Holder>,
    fetcher: Arc<Fetcher>,
    follower: Arc<Follower>,
    #[new(value = "Instant::now()")]
    start_time: Instant,
    /// The epoch and the incarnation in which the slots were last computed from the store.
    #[new(default)]
    scanned: Mutex<Option<(u64, u64)>>,
    #[new(default)]
    completed_count: AtomicU64,
    /// By slot whose owner was full: the end of the last attempt, and the pause after it. Each attempt
    /// rebuilds the contents at both nodes.
    #[new(default)]
    full_delays: Mutex<BTreeMap<u16, (Instant, Duration)>>,
}

impl Handoff {
    pub fn get_pending_count(&self, view: &View) -> u64 {
        let is_scanned = self.scanned.lock().is_some_and(|(epoch, _)| epoch == view.get_epoch());
        self.foreign_slots.count_slots() as u64 + u64::from(!is_scanned)
    }

    pub fn get_completed_count(&self) -> u64 {
        self.completed_count.load(Ordering::Relaxed)
    }

    /// Rebuilds `names` from the disk, each on the one before where that is its base. Returns those that
    /// are absent or damaged, and not purged.
    async fn verify_own_copies(&self, names: &[ContentName]) -> Outcome<Vec<ContentName>> {
        let held_names = names.iter().filter(|name| self.holder.has_content(name.get_id()));
        let size_max = held_names.map(|name| name.content.size).max().unwrap_or(0);
        let _permit = self.executor.begin_pass(size_max).await;
        let (mut pass, mut needed) = (RebuildPass::default(), Vec::new());
        for (index, &name) in names.iter().enumerate() {
            let (id @ (key, hash), has_successor) = (name.get_id(), index + 1 < names.len());
            // The sender may lack the space to erase a purged content before it drops the key.
            let is_purged =
                self.store.access_content(id, |store| store.has_tombstone(key, hash))?;
            let mut is_intact = false;
            if !is_purged && self.holder.has_content(id) {
                let verify = move |store: &ContentDisks| {
                    let verify =
                        |store: &ContentStore| store.verify_in_pass(id, has_successor, &mut pass);
                    (store.access_content(id, verify).is_ok(), pass)
                };
                (is_intact, pass) =
                    self.executor.run_pass_job(&self.store, name.content.size, verify).await;
            }
            needed.extend((!is_purged && !is_intact).then_some(name));
        }
        Ok(needed)
    }

    async fn hand_off_slots(self: &Arc<Self>) {
        let view = &self.rpc.get_view();
        let state = Some((view.get_epoch(), self.holder.get_incarnation()));
        if !self.foreign_slots.read_journals(&self.store.get_set(), view) {
            *self.scanned.lock() = None;
        }
        if *self.scanned.lock() != state {
            self.full_delays.lock().clear();
            let view = view.clone();
            if self
                .executor
                .run_job(self, false, move |handoff| handoff.scan_foreign_slots(&view))
                .await
                .is_ok()
            {
                *self.scanned.lock() = state;
            }
        }
        let slots = self.foreign_slots.list_slots();
        let hand_off = |(slot, insert_time): (u16, Instant)| async move {
            let full_delay = self.full_delays.lock().get(&slot).copied();
            let holders = view.get_holders(view.get_site(), StorageKey::create_slot_start(slot));
            let quiet_delay = if holders[0].is_self { ACTING_QUIET_DELAY } else { QUIET_DELAY };
            if insert_time.elapsed() < quiet_delay
                || full_delay.is_some_and(|(time, delay)| time.elapsed() < delay)
            {
                return;
            }
            match self.hand_off_slot(view, slot).await {
                Ok(()) => {
                    self.full_delays.lock().remove(&slot);
                    self.foreign_slots.remove_slot(slot, insert_time);
                }
                Err(Failure::Full(_)) => {
                    let delay = 2 * full_delay.map_or(ROUND_INTERVAL, |(_, delay)| delay);
                    let delay = delay.min(FULL_DELAY_MAX);
                    self.full_delays.lock().insert(slot, (Instant::now(), delay));
                }
                Err(_) => {}
            }
        };
        if view.get_site().state != SiteState::Lost && !slots.is_empty() {
            stream::iter(slots).for_each_concurrent(SLOT_CONCURRENCY, hand_off).await;
            // A lost drop only repeats a handoff, and a sync for each would delay those of saves.
            let _ = self.store.get_set().sync_all().await;
        }
    }

    /// Finds the slots of other owners with one seek per slot in use.
    fn scan_foreign_slots(&self, view: &View) -> Outcome<()> {
        let mut next = Some(StorageKey::default());
        while let Some(start) = next
            && let Some(key) = self.store.get_set().find_next_key(start)?
        {
            if !view.is_owner(key) {
                self.foreign_slots.record_insert(key, self.start_time);
            }
            next = key.get_next_slot_start();
        }
        Ok(())
    }

    async fn hand_off_slot(self: &Arc<Self>, view: &Arc<View>, slot: u16) -> Outcome<()> {
        let mut next = Some(u64::from(slot) << 48);
        let mut outcome = Ok(());
        while let Some(start) = next
            && let Some(key) =
                self.store.get_set().find_next_key(StorageKey(start.to_be_bytes()))?
            && key.get_slot() == slot
        {
            // One key that cannot move does not keep the others.
            outcome = self.hand_off_key(view, key).await.and(outcome);
            next = u64::from_be_bytes(key.0).checked_add(1);
        }
        outcome
    }

    async fn hand_off_key(self: &Arc<Self>, view: &Arc<View>, key: StorageKey) -> Outcome<()> {
        self.rpc.check_epoch(view)?;
        let owner = view.get_peer(view.get_site().get_owner(key));
        if owner.is_self {
            return Ok(());
        }
        if owner.get_health() != Health::Healthy {
            return Err(Failure::Absent);
        }
        let set = self.store.get_set();
        // Any acknowledgement of this key from here on cancels the drop.
        let tickets = set.begin_drop(key);
        self.terms.record_possible_loss();
        let contents =
            self.executor.run_job(&set, false, move |set| set.list_handoff_contents(key)).await?;
        for batch in contents.chunks(BATCH_LENGTH_MAX) {
            let create_name = |info: &deltastore_store::ContentInfo| ContentName {
                key,
                content: info.content,
                parent: info.base,
            };
            let request = AcceptHandoff {
                source: self.rpc.name.clone(),
                names: batch.iter().map(create_name).collect(),
            };
            self.rpc.call_peer(view, &owner, request).await?;
        }
        let view = view.clone();
        let drop_key = move |handoff: &Handoff| {
            let finish = || {
                if handoff.follower.permits_drops(&view) {
                    set.finish_drop(key, tickets)
                } else {
                    // The follower may lack the space for its cursors.
                    set.prepare_drop(tickets).map(|()| false)
                }
            };
            // This node must not become the owner meanwhile.
            handoff.rpc.run_in_epoch(&view, finish).unwrap_or(Ok(false))
        };
        if !self.executor.run_job(self, false, drop_key).await? {
            return Err(Failure::Restarted);
        }
        self.completed_count.fetch_add(contents.len() as u64, Ordering::Relaxed);
        Ok(())
    }
}

/// A step tries every foreign slot once.
#[derive(new)]
pub(crate) struct HandoffWorker {
    handoff: Arc<Handoff>,
}

impl Worker for HandoffWorker {
    const NAME: &str = "handoff";
    const CLASS: JobClass = JobClass::Repair;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        self.handoff.hand_off_slots().await;
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        self.handoff.executor.sleep_with_jitter(ROUND_INTERVAL).await;
    }
}
