//! Reconciling the set of contents with the other sites, whether or not a version names them.
//!
//! The record of an unacknowledged save may be hidden during a repair: on a replica that is switched
//! off, or in a backup that is restored later. Its content must have two copies all the same. So
//! each owner compares a digest of each of its slots with the nodes of the other sites, and
//! lists the contents of only those slots that differ.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Content, ContentHash, Name, StorageKey};
use derive_new::new;
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::missing::MissingContents;
use crate::content::{ContentId, ContentName, Holder};
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::rpc::{Failure, Outcome, Peer, Request, Rpc, View};

const PEER_CONCURRENCY: usize = 16;
/// A comparison waits while the fetch queue is longer, since it would list those contents again.
const QUEUE_LENGTH_MAX: usize = 64;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The slots that one sequence of pages compares.
const SELECTION_SLOT_COUNT_MAX: usize = 1024;
const PAGE_WORK_BYTES: u64 = 4 << 20;

type Contents = Vec<(StorageKey, Content)>;

/// The slots that a node compares with one node of another site.
#[derive(Clone, Serialize, Deserialize)]
struct Scope {
    /// The owner of the slots at the asking site.
    owner: Name,
    /// The node that is asked.
    source: Name,
    /// Whether it selects the slots that `source` owns at its site, or all others.
    is_owned_by_source: bool,
}

/// Returns the slots in `scope` that have contents and whose stored digest is not the caller's.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CompareSlots {
    scope: Scope,
    digests: BTreeMap<u16, u64>,
}

impl Request for CompareSlots {
    type Handler = Inventory;
    type Reply = Vec<u16>;
    const IS_EPOCH_BOUND: bool = true;

    /// The digests of a large site are few, and would not be worth a connection of their own.
    fn is_bulk(&self) -> bool {
        self.digests.len() > SELECTION_SLOT_COUNT_MAX
    }

    fn get_work_bytes(&self) -> u64 {
        PAGE_WORK_BYTES
    }

    async fn serve(self, inventory: &Arc<Inventory>, view: &Arc<View>) -> Outcome<Vec<u16>> {
        let mut digests = inventory.read_slot_digests(view, self.scope).await?;
        digests.retain(|slot, digest| self.digests.get(slot) != Some(digest));
        Ok(digests.into_keys().collect())
    }
}

/// The contents that one request compares.
#[derive(Clone, Serialize, Deserialize)]
struct Selection {
    slots: BTreeSet<u16>,
    start: ContentId,
    /// Exclusive; `None` is the end of all contents.
    end: Option<ContentId>,
}

/// Returns the selected contents of each slot whose digest is not the caller's.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CompareInventory {
    selection: Selection,
    /// By slot; an empty slot has none.
    digests: BTreeMap<u16, u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InventoryPage {
    contents: Contents,
    /// The start of the next page.
    end: Option<ContentId>,
}

impl Request for CompareInventory {
    type Handler = Inventory;
    type Reply = InventoryPage;
    const IS_EPOCH_BOUND: bool = true;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        PAGE_WORK_BYTES
    }

    async fn serve(self, inventory: &Arc<Inventory>, _: &Arc<View>) -> Outcome<InventoryPage> {
        // A longer page than the caller's usually reaches its end, so that no slot is cut.
        let length = inventory.inventory_page_length.saturating_mul(2);
        let mut page = inventory.read_inventory(self.selection, length).await?;
        let digests = compute_digests(&page.contents);
        page.contents
            .retain(|(key, _)| digests.get(&key.get_slot()) != self.digests.get(&key.get_slot()));
        Ok(page)
    }
}

fn compute_digests(contents: &Contents) -> BTreeMap<u16, u64> {
    let mut digests = BTreeMap::<u16, u64>::new();
    for (key, content) in contents {
        let digest = digests.entry(key.get_slot()).or_default();
        *digest =
            digest.wrapping_add(xxh3_64_with_seed(&content.hash.0, u64::from_be_bytes(key.0)));
    }
    digests
}

/// Serves `PassKind::Inventory`.
#[derive(new)]
pub(crate) struct Inventory {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    missing: Arc<MissingContents>,
    holder: Arc<Holder>,
    inventory_page_length: usize,
}

impl Inventory {
    /// Returns once every content that another active site held at the call, and that this node
    /// owns, is either synced here or in the fetch queue. Every node of those sites must answer.
    pub(crate) async fn reconcile_inventory(self: Arc<Self>) -> Outcome<()> {
        let (view, incarnation) = (self.rpc.get_view(), self.holder.get_incarnation());
        if !view.accepts_content() {
            return Ok(());
        }
        // Handoff moves contents only to their owner, so asking the owners last misses none.
        for is_owned_by_source in [false, true] {
            let compare = |peer| self.compare_inventory(&view, peer, is_owned_by_source);
            let comparisons = stream::iter(view.get_remote_peers()).map(compare);
            comparisons.buffer_unordered(PEER_CONCURRENCY).try_collect::<()>().await?;
        }
        self.store.get_set().sync_all().await?;
        self.holder.check_incarnation(incarnation)
    }

    async fn compare_inventory(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: Arc<Peer>,
        is_owned_by_source: bool,
    ) -> Outcome<()> {
        self.wait_for_short_queue().await;
        let scope =
            Scope { owner: self.rpc.name.clone(), source: peer.name.clone(), is_owned_by_source };
        // Other nodes hold few slots, so naming them costs less than digests would.
        let digests = match is_owned_by_source {
            true => self.read_slot_digests(view, scope.clone()).await?,
            false => BTreeMap::new(),
        };
        let slots =
            self.rpc.call_until_answered(view, &peer, CompareSlots { scope, digests }).await?;
        for slots in slots.chunks(SELECTION_SLOT_COUNT_MAX) {
            self.compare_contents(view, &peer, slots).await?;
        }
        Ok(())
    }

    async fn wait_for_short_queue(&self) {
        while self.missing.get_length() > QUEUE_LENGTH_MAX {
            self.executor.sleep_with_jitter(QUEUE_POLL_INTERVAL).await;
        }
    }

    async fn compare_contents(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        slots: &[u16],
    ) -> Outcome<()> {
        let mut next = Some((StorageKey::default(), ContentHash([0; _])));
        while let Some(start) = next {
            self.wait_for_short_queue().await;
            let mut selection =
                Selection { slots: slots.iter().copied().collect(), start, end: None };
            let own_page =
                self.read_inventory(selection.clone(), self.inventory_page_length).await?;
            selection.end = own_page.end;
            let request =
                CompareInventory { selection, digests: compute_digests(&own_page.contents) };
            let page = self.rpc.call_until_answered(view, peer, request).await?;
            next = page.end;
            self.executor
                .run_job(self, page.contents.is_empty(), |inventory| {
                    inventory.queue_absent(page.contents)
                })
                .await;
        }
        Ok(())
    }

    fn queue_absent(&self, contents: Contents) {
        for (key, content) in contents {
            if !self.holder.has_content((key, content.hash)) {
                self.missing.add_content(ContentName { key, content, parent: None }, None);
            }
        }
    }

    /// Returns the stored digests of the slots in `scope`.
    async fn read_slot_digests(
        self: &Arc<Self>,
        view: &Arc<View>,
        scope: Scope,
    ) -> Outcome<BTreeMap<u16, u64>> {
        let view = view.clone();
        let read = move |inventory: &Inventory| {
            let find_node = |name| view.layout.find_node(name).ok_or(Failure::Absent);
            let ((owner_site, owner), (source_site, source)) =
                (find_node(&scope.owner)?, find_node(&scope.source)?);
            // The other node rarely owns a slot that this one holds, so it is tested first.
            let mut tests =
                [(owner_site, owner, true), (source_site, source, scope.is_owned_by_source)];
            tests.sort_by_key(|(_, entry, _)| entry.name == inventory.rpc.name);
            let mut summaries = inventory.store.get_set().summarize_slots()?;
            summaries.retain(|&slot, _| {
                let key = StorageKey::create_slot_start(slot);
                tests.iter().all(|&(site, entry, expected)| site.is_owner(key, entry) == expected)
            });
            Ok(summaries.into_iter().map(|(slot, summary)| (slot, summary.digest)).collect())
        };
        self.read_intact_store(read).await
    }

    /// Returns the first `length` contents of `selection` that this node holds.
    async fn read_inventory(
        self: &Arc<Self>,
        selection: Selection,
        length: usize,
    ) -> Outcome<InventoryPage> {
        let read = move |inventory: &Inventory| {
            let Selection { slots, start, end } = selection;
            let is_selected = |slot| slots.contains(&slot);
            let length = length.clamp(1, usize::MAX - 1);
            let mut contents =
                inventory.store.get_set().list_inventory(start, end, length + 1, &is_selected)?;
            let excess = if contents.len() > length { contents.pop() } else { None };
            let end = excess.map(|(key, content)| (key, content.hash)).or(end);
            Ok(InventoryPage { contents, end })
        };
        self.read_intact_store(read).await
    }

    /// Fails if the index was being rebuilt during `read`, and so held only some of the contents.
    async fn read_intact_store<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Inventory) -> Outcome<T> + Send + 'static,
    ) -> Outcome<T> {
        let incarnation = self.holder.get_incarnation();
        let outcome = self.executor.run_job(self, false, read).await;
        let is_intact =
            !self.store.needs_recovery() && self.holder.get_incarnation() == incarnation;
        if is_intact { outcome } else { Err(Failure::Restarted) }
    }
}
