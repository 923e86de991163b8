//! The state and the dependencies of a save's origin.

use std::sync::Arc;

use deltastore_model::Partition;
use derive_new::new;
use tokio::sync::OnceCell;

use super::hedging::UploadHedgeBudget;
use crate::catalog::CatalogReader;
use crate::content::{ContentName, Holder, PayloadLease, Payloads, PushSender, Transfer};
use crate::depot_log::DepotLog;
use crate::disks::ContentDisks;
use crate::executor::{Executor, Gauge};
use crate::purged_contents::PurgedContents;
use crate::replication::{Replicator, VersionCache};
use crate::rpc::Rpc;
use crate::terms::Receipt;

/// A content of a save, and the local holder that acknowledged it.
#[derive(Clone)]
pub(super) struct HeldContent {
    /// That of the change.
    pub partition: Partition,
    pub name: ContentName,
    /// `None` until a holder has acknowledged it.
    pub receipt: Option<Receipt>,
    /// Whether an earlier version has this content, so that other sites probably hold it.
    pub is_copy: bool,
    /// Whether an earlier request stored it, and the user can stage it again.
    pub is_staged: bool,
    /// Whether its holder has just issued or confirmed `receipt`, so that the first round need not ask.
    pub is_confirmed: bool,
    pub transfer: Option<(Transfer, Arc<PayloadLease>)>,
}

/// Drives the saves that arrive at this node.
#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub(crate) struct SaveCoordinator {
    pub(super) executor: Arc<Executor>,
    pub(super) rpc: Arc<Rpc>,
    pub(super) store: Arc<ContentDisks>,
    pub(super) version_cache: Arc<VersionCache>,
    pub(super) replicator: Arc<Replicator>,
    pub(super) catalog_reader: Arc<CatalogReader>,
    pub(super) depot_log: Arc<DepotLog>,
    pub(super) purged: Arc<PurgedContents>,
    pub(super) holder: Arc<Holder>,
    pub(super) payloads: Arc<Payloads>,
    pub(super) push_sender: Arc<PushSender>,
    pub(super) hedge_budget: UploadHedgeBudget,
    pub(super) inline_bytes_max: usize,
    pub(super) checks_predecessors: bool,
    /// Derived from the cluster's current secret, and so the same on all nodes.
    pub(super) id_secret: [u8; 32],
    #[new(default)]
    pub(super) stored_id_secret: OnceCell<[u8; 32]>,
    #[new(default)]
    pub(super) background_count: Gauge,
    #[new(default)]
    pub(super) background_bytes: Gauge,
}

impl SaveCoordinator {
    /// Returns the number of acknowledged saves that are still being delivered to a slower site.
    pub fn get_background_count(&self) -> u64 {
        self.background_count.get_sum()
    }
}
