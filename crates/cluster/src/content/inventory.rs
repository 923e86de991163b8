//! Reconciling the set of contents with the other sites, whether or not a version names them.
//!
//! The record of an unacknowledged save may be hidden during a repair: on a replica that is switched
//! off, or in a backup that is restored later. Its content must have two copies all the same. So
//! each owner compares a digest of each of its slots with the nodes of the other sites.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Content, ContentHash, Name, StorageKey};
use deltastore_runtime::Priority;
use futures::stream::{self, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ContentId, ContentName};
use crate::durability::StoreKind;
use crate::node::Node;
use crate::rpc::{Failure, Outcome, Peer, Request};
use crate::view::View;

const PEER_CONCURRENCY: usize = 16;
/// A comparison waits while the fetch queue is longer, since it would list those contents again.
const QUEUE_LENGTH_MAX: usize = 64;
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const PAGE_WORK_BYTES: u64 = 4 << 20;

type Contents = Vec<(StorageKey, Content)>;

/// The contents that one request compares.
#[derive(Clone, Serialize, Deserialize)]
struct Selection {
    /// The owner of the contents at the asking site.
    owner: Name,
    /// The node that is asked.
    source: Name,
    /// Whether it selects the slots that `source` owns at its site, or all others.
    is_owned_by_source: bool,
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
    type Reply = InventoryPage;
    const IS_EPOCH_BOUND: bool = true;

    fn get_priority(&self) -> Priority {
        Priority::Background
    }

    fn get_work_bytes(&self) -> u64 {
        PAGE_WORK_BYTES
    }

    async fn serve(self, node: &Arc<Node>, view: &Arc<View>) -> Outcome<InventoryPage> {
        // A longer page than the caller's usually reaches its end, so that no slot is cut.
        let length = node.settings.inventory_page_length.saturating_mul(2);
        let mut page = node.read_inventory(view, self.selection, length).await?;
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

impl Node {
    /// Returns once every content that another active site held at the call, and that this node
    /// owns, is either synced here or in the fetch queue. Every node of those sites must answer.
    pub(crate) async fn reconcile_inventory(self: Arc<Self>) -> Outcome<()> {
        let (view, incarnation) = (self.get_view(), self.content.get_incarnation());
        if !view.accepts_content() {
            return Ok(());
        }
        // Handoff moves contents only to their owner, so asking the owners last misses none.
        for is_owned_by_source in [false, true] {
            let compare = |peer| self.compare_inventory(&view, peer, is_owned_by_source);
            let comparisons = stream::iter(view.get_remote_peers()).map(compare);
            comparisons.buffer_unordered(PEER_CONCURRENCY).try_collect::<()>().await?;
        }
        self.sync_store(StoreKind::Content).await?;
        self.check_incarnation(incarnation)
    }

    async fn compare_inventory(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: Arc<Peer>,
        is_owned_by_source: bool,
    ) -> Outcome<()> {
        let mut next = Some((StorageKey::default(), ContentHash([0; _])));
        while let Some(start) = next {
            while self.content.missing.get_length() > QUEUE_LENGTH_MAX {
                self.sleep_with_jitter(QUEUE_POLL_INTERVAL).await;
            }
            let (owner, source) = (self.name.clone(), peer.name.clone());
            let mut selection = Selection { owner, source, is_owned_by_source, start, end: None };
            let mut digests = BTreeMap::new();
            // Other nodes hold few contents, so listing them costs less than digests would.
            if is_owned_by_source {
                let length = self.settings.inventory_page_length;
                let own_page = self.read_inventory(view, selection.clone(), length).await?;
                (selection.end, digests) = (own_page.end, compute_digests(&own_page.contents));
            }
            let request = CompareInventory { selection, digests };
            let page = self.call_until_answered(view, &peer, request).await?;
            next = page.end;
            self.run_job(page.contents.is_empty(), |node| node.queue_absent(page.contents)).await;
        }
        Ok(())
    }

    fn queue_absent(&self, contents: Contents) {
        for (key, content) in contents {
            if !self.has_content((key, content.hash)) {
                self.content.missing.add_content(ContentName { key, content, parent: None }, None);
            }
        }
    }

    /// Returns the first `length` contents of `selection` that this node holds.
    async fn read_inventory(
        self: &Arc<Self>,
        view: &Arc<View>,
        selection: Selection,
        length: usize,
    ) -> Outcome<InventoryPage> {
        let (view, incarnation) = (view.clone(), self.content.get_incarnation());
        let read = move |node: &Node| {
            let Selection { owner, source, is_owned_by_source, start, end } = selection;
            let find_node = |name| view.layout.find_node(name).ok_or(Failure::Absent);
            let ((owner_site, owner), (source_site, source)) =
                (find_node(&owner)?, find_node(&source)?);
            let is_selected = |key| {
                owner_site.is_owner(key, owner)
                    && source_site.is_owner(key, source) == is_owned_by_source
            };
            let length = length.clamp(1, usize::MAX - 1);
            let listed = node.store.list_inventory(start, end, length + 1, &is_selected);
            let mut contents = node.check_store(listed)?;
            let excess = if contents.len() > length { contents.pop() } else { None };
            let end = excess.map(|(key, content)| (key, content.hash)).or(end);
            Ok(InventoryPage { contents, end })
        };
        let page: Outcome<_> = self.run_job(false, read).await;
        // An index that is being rebuilt lists only a part of the contents.
        let is_intact = !self.durability.needs_recovery(StoreKind::Content)
            && self.content.get_incarnation() == incarnation;
        if is_intact { page } else { Err(Failure::Restarted) }
    }
}
