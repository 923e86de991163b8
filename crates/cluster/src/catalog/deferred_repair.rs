//! Repairs that a full replica could not store. It answers no read until it has made them.

use std::sync::Arc;

use deltastore_model::{Name, Partition, Site};
use serde::{Deserialize, Serialize};

use super::cursor::Pin;
use super::snapshot::GetSnapshot;
use super::state::CatalogReader;
use crate::rpc::{Failure, FanOut, Health, Outcome, Peer, View};

/// A state that readers at `site` have seen, and that no quorum of that site holds.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct DeferredRepair {
    pub partition: Partition,
    pub site: Name,
    pub pin: Pin,
}

impl CatalogReader {
    /// Replaces the repair from the same replica, whose later pins include its earlier ones.
    pub(super) fn add_deferred_repair(&self, repair: DeferredRepair) {
        let mut repairs = self.deferred_repairs.lock();
        let repairs = repairs.entry(repair.partition).or_default();
        let is_superseded = repairs.get(&repair.pin.node).is_some_and(|known| {
            known.pin.position.session == repair.pin.position.session
                && known.pin.position.sequence > repair.pin.position.sequence
        });
        if !is_superseded {
            repairs.insert(repair.pin.node.clone(), repair);
        }
    }

    pub(super) fn list_deferred_repairs(&self, partition: Partition) -> Vec<DeferredRepair> {
        let repairs = self.deferred_repairs.lock();
        repairs.get(&partition).map_or_else(Vec::new, |repairs| repairs.values().cloned().collect())
    }

    /// Fails while this replica cannot store what readers have seen of `partition`.
    pub(super) async fn run_deferred_repairs(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
    ) -> Outcome<()> {
        for repair in self.list_deferred_repairs(partition) {
            Box::pin(self.pull_pinned_state(view, &repair)).await?;
            self.deferred_repairs.lock().entry(partition).or_default().retain(|node, other| {
                *node != repair.pin.node || other.pin.position != repair.pin.position
            });
        }
        Ok(())
    }

    /// Copies the state of `repair`. If its replica is down or has restarted, only the
    /// unacknowledged changes of that state may be lost.
    pub(super) async fn pull_pinned_state(
        self: &Arc<Self>,
        view: &Arc<View>,
        repair: &DeferredRepair,
    ) -> Outcome<()> {
        let DeferredRepair { partition, pin, .. } = repair;
        if let Some(peer) = view.find_peer(&pin.node) {
            let pull = async {
                self.pull_partitions(view, &pin.node, &[*partition]).await?;
                self.rpc.call_peer(view, &peer, GetSnapshot::new(Vec::new())).await
            };
            match pull.await {
                Ok(snapshot) if snapshot.position.session == pin.position.session => return Ok(()),
                Ok(_) | Err(Failure::NotReady | Failure::Absent) => {}
                Err(_) if peer.get_health() == Health::Down => {}
                Err(failure) => return Err(failure),
            }
        }
        self.pull_from_other_sites(view, repair).await
    }

    /// An acknowledged change that no quorum of `repair.site` holds is on quorums of two other
    /// sites, so any one site can be left out.
    async fn pull_from_other_sites(
        self: &Arc<Self>,
        view: &Arc<View>,
        repair: &DeferredRepair,
    ) -> Outcome<()> {
        let partition = repair.partition;
        let pull = |peer: Arc<Peer>| {
            let (reader, view) = (self.clone(), view.clone());
            async move { reader.pull_partitions(&view, &peer.name, &[partition]).await }
        };
        let sites: Vec<&Site> =
            view.get_source_sites().filter(|site| site.name != repair.site).collect();
        let (mut missing_count, mut outcome) = (sites.len().saturating_sub(1), Ok(()));
        for site in sites {
            if missing_count == 0 {
                break;
            }
            match self.rpc.gather_quorum(view, (site, partition), FanOut::Minimal, pull).await {
                Ok(_) => missing_count -= 1,
                Err(failure @ Failure::Storage(_)) => return Err(failure),
                Err(failure) => outcome = Err(failure),
            }
        }
        if missing_count == 0 { Ok(()) } else { outcome }
    }
}
