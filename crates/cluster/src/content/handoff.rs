//! Handoff: a node gives the keys that it does not own to their owner, and then drops them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltastore_model::{Name, SiteState, StorageKey};
use deltastore_runtime::Priority;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::ContentName;
use super::fetch::FetchOptions;
use crate::durability::StoreKind;
use crate::node::Node;
use crate::rpc::{Failure, Health, Outcome, Request};
use crate::view::View;

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Keeps a content at the fallback holder while the save that brought it is likely in progress.
const QUIET_DELAY: Duration = Duration::from_secs(1);
const SLOT_CONCURRENCY: usize = 4;
const BATCH_LENGTH_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Handoff {
    /// The slots that may have keys of another owner, with the time of their last insert.
    slots: Mutex<BTreeMap<u16, Instant>>,
    /// The epoch and the incarnation in which `slots` was last computed from the store.
    scanned: Mutex<Option<(u64, u64)>>,
    /// The slots with second copies, and the time of their first.
    cached_slots: Mutex<BTreeMap<u16, Instant>>,
    pub completed_count: AtomicU64,
}

impl Handoff {
    pub(super) fn schedule_eviction(&self, key: StorageKey) {
        self.cached_slots.lock().entry(key.get_slot()).or_insert_with(Instant::now);
    }

    fn queue_evictions(&self, retention: Duration) {
        let mut cached_slots = self.cached_slots.lock();
        let expired = cached_slots.extract_if(.., |_, time| time.elapsed() >= retention);
        self.slots.lock().extend(expired);
    }

    pub fn get_pending_count(&self, view: &View) -> u64 {
        let is_scanned = self.scanned.lock().is_some_and(|(epoch, _)| epoch == view.get_epoch());
        self.slots.lock().len() as u64 + u64::from(!is_scanned)
    }
}

/// Succeeds once the owner has verified and synced `names`, all of one key.
#[derive(Serialize, Deserialize)]
pub(crate) struct AcceptHandoff {
    source: Name,
    names: Vec<ContentName>,
}

impl Request for AcceptHandoff {
    type Reply = ();
    const IS_EPOCH_BOUND: bool = true;

    fn get_priority(&self) -> Priority {
        Priority::Background
    }

    fn get_work_bytes(&self) -> u64 {
        self.names.iter().fold(0, |sum, name| name.content.size.saturating_add(sum))
    }

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<()> {
        let start = node.begin_acknowledgement()?;
        let mut needed = Vec::new();
        for &name in &self.names {
            if !node.verify_own_copy(name, true).await {
                needed.push(name);
            }
        }
        let options = FetchOptions {
            source: Some(&self.source),
            is_background: true,
            is_exhaustive: false,
            accepts_own_copy: false,
        };
        node.fetch_contents(&needed, options).await.into_iter().collect::<Outcome<()>>()?;
        let key = self.names.first().map(|name| name.key);
        node.acknowledge_contents(start, key).await.map(drop)
    }
}

impl Node {
    /// Notes that this node stored content under `key`, which it may not own.
    pub(super) fn schedule_handoff(&self, key: StorageKey) {
        if !self.get_view().is_owner(key) {
            self.content.handoff.slots.lock().insert(key.get_slot(), Instant::now());
        }
    }

    pub(super) async fn run_handoff(self: Arc<Self>) {
        let handoff = &self.content.handoff;
        loop {
            let view = self.get_view();
            let state = Some((view.get_epoch(), self.content.get_incarnation()));
            if *handoff.scanned.lock() != state {
                let view = view.clone();
                if self.run_job(false, move |node| node.scan_foreign_slots(&view)).await.is_ok() {
                    *handoff.scanned.lock() = state;
                }
            }
            let retention_s =
                if view.accepts_content() { self.settings.second_copy_retention_s } else { 0 };
            handoff.queue_evictions(Duration::from_secs(retention_s));
            let slots: Vec<_> =
                handoff.slots.lock().iter().map(|(&slot, &time)| (slot, time)).collect();
            let hand_off = |(slot, insert_time): (u16, Instant)| {
                let (node, view) = (&self, &view);
                async move {
                    if insert_time.elapsed() >= QUIET_DELAY
                        && node.hand_off_slot(view, slot).await.is_ok()
                    {
                        let mut slots = handoff.slots.lock();
                        if slots.get(&slot) == Some(&insert_time) {
                            slots.remove(&slot);
                        }
                    }
                }
            };
            if view.get_site().state != SiteState::Lost && !slots.is_empty() {
                stream::iter(slots).for_each_concurrent(SLOT_CONCURRENCY, hand_off).await;
                // A lost drop only repeats a handoff, and a sync for each would delay those of saves.
                let _ = self.sync_store(StoreKind::Content).await;
            }
            self.sleep_with_jitter(ROUND_INTERVAL).await;
        }
    }

    /// Finds the slots of other owners with one seek per slot in use.
    fn scan_foreign_slots(&self, view: &View) -> Outcome<()> {
        let mut next = Some(StorageKey::default());
        while let Some(start) = next
            && let Some(key) = self.check_store(self.store.find_next_key(start))?
        {
            if !view.is_owner(key) {
                self.content.handoff.slots.lock().insert(key.get_slot(), self.start_time);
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
                self.check_store(self.store.find_next_key(StorageKey(start.to_be_bytes())))?
            && key.get_slot() == slot
        {
            // One key that cannot move does not keep the others.
            outcome = self.hand_off_key(view, key).await.and(outcome);
            next = u64::from_be_bytes(key.0).checked_add(1);
        }
        outcome
    }

    async fn hand_off_key(self: &Arc<Self>, view: &Arc<View>, key: StorageKey) -> Outcome<()> {
        self.replica.read().check_epoch(view)?;
        let owner = view.get_peer(view.get_site().get_owner(key));
        if owner.is_self {
            return Ok(());
        }
        if owner.get_health() != Health::Healthy {
            return Err(Failure::Absent);
        }
        // Any acknowledgement of this key from here on cancels the drop.
        let ticket = self.store.begin_drop(key);
        self.content.term.record_possible_loss();
        let mut contents = self
            .run_job(false, move |node| node.check_store(node.store.list_contents(key)))
            .await?;
        contents.retain(|info| !self.store.is_damage_dismissed(key, info.content.hash));
        let mut parent = None;
        for batch in contents.chunks(BATCH_LENGTH_MAX) {
            let create_name = |info: &deltastore_store::ContentInfo| ContentName {
                key,
                content: info.content,
                parent: parent.replace(info.content.hash),
            };
            let request = AcceptHandoff {
                source: self.name.clone(),
                names: batch.iter().map(create_name).collect(),
            };
            self.call_peer(view, &owner, request).await?;
        }
        // The key also has second copies, and their eviction hands it off again.
        if self.content.handoff.cached_slots.lock().contains_key(&key.get_slot()) {
            return Ok(());
        }
        let view = view.clone();
        let drop_key = move |node: &Node| {
            // The lock keeps the epoch, so this node does not become the owner meanwhile.
            let state = node.replica.read();
            let is_permitted =
                state.check_epoch(&view).is_ok() && node.content.follower.permits_drops(&view);
            if is_permitted { node.store.finish_drop(ticket) } else { Ok(false) }
        };
        if !self.check_store(self.run_job(false, drop_key).await)? {
            return Err(Failure::Restarted);
        }
        self.content.handoff.completed_count.fetch_add(contents.len() as u64, Ordering::Relaxed);
        Ok(())
    }
}
