//! Keeps a delayed commit from relying on a copy that another site has since lost.
//!
//! A commit names the receipts of its contents at the other site. A holder that starts announces
//! its incarnation to the other sites' replicas before its audit, and they then refuse its earlier
//! receipts. Otherwise a record could arrive after that disk fault has ended, with one copy of its
//! content, and the next disk fault would leave a head that cannot be read.

use std::sync::Arc;

use deltastore_model::Name;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use super::Receipt;
use crate::node::Node;
use crate::rpc::{Failure, Outcome, Peer, Request};
use crate::view::View;

#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceIncarnation(Name, u64);

impl Request for AnnounceIncarnation {
    type Reply = ();

    async fn serve(self, _: &Arc<Node>, view: &Arc<View>) -> Outcome<()> {
        *view.find_peer(&self.0).ok_or(Failure::Absent)?.incarnation.lock() = Some(self.1);
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetIncarnation;

impl Request for GetIncarnation {
    type Reply = u64;

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<u64> {
        Ok(node.content.get_incarnation())
    }
}

impl Node {
    /// Tells every reachable replica of the other active sites, and fails without a quorum of each.
    pub(crate) async fn announce_incarnation(self: &Arc<Self>, view: &Arc<View>) -> Outcome<()> {
        let (partitions, incarnation) = (view.get_all_partitions(), self.content.get_incarnation());
        let replicas = view.group_by_replica(view.get_other_active_sites(), &partitions);
        let announce = |peer: Arc<Peer>| {
            self.call_peer(view, &peer, AnnounceIncarnation(self.name.clone(), incarnation))
        };
        let replies =
            self.gather_replies(view.get_peers(replicas.keys()), announce, |_| false).await;
        let has_replied = |name: &Name| replies.iter().any(|(peer, ())| peer.name == *name);
        let has_quorums = view.get_other_active_sites().all(|site| {
            partitions.iter().all(|&partition| site.has_quorum(partition, has_replied))
        });
        if has_quorums { Ok(()) } else { Err(Failure::NotReady) }
    }

    pub(crate) async fn learn_incarnation(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
    ) -> Outcome<u64> {
        let known = *peer.incarnation.lock();
        let current = self.call_peer(view, peer, GetIncarnation).await?;
        // An announcement that overtook the reply is more recent.
        let mut slot = peer.incarnation.lock();
        if *slot == known {
            *slot = Some(current);
        }
        Ok(slot.unwrap_or(current))
    }

    /// Fails if the holder of one of `receipts` has restarted since. A holder that has not been heard
    /// from since this node's start is asked.
    pub(crate) async fn check_remote_receipts(
        self: &Arc<Self>,
        view: &Arc<View>,
        receipts: &[Receipt],
    ) -> Outcome<()> {
        let find_doubtful = |receipt: &Receipt| {
            let peer = view.find_peer(&receipt.node)?;
            let announced = *peer.incarnation.lock();
            (announced != Some(receipt.incarnation)).then_some((peer, receipt.incarnation))
        };
        // Incarnations have no order, so only the holder knows which of two is current.
        let ask_holder = |(peer, expected): (Arc<Peer>, u64)| async move {
            let current = self.learn_incarnation(view, &peer).await?;
            if current == expected { Ok(()) } else { Err(Failure::Restarted) }
        };
        let checks: Vec<_> = receipts.iter().filter_map(find_doubtful).map(ask_holder).collect();
        try_join_all(checks).await.map(drop)
    }
}
