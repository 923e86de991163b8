//! Saving a delta while the owner of its base is down: two other sites store it in place of this one.
//! That takes a second round trip, but no whole content. See `journal/decisions/dead-holder-saves.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltastore_model::{Content, Name};
use deltastore_store::Blob;

use super::coordinator::{HeldContent, SaveCoordinator};
use super::participant::{StoreContent, is_reachable};
use crate::rpc::{Failure, Outcome, Peer, View};
use crate::terms::Receipt;

/// Returns the receipt of `site` for a forwarded content.
pub(super) fn find_site_receipt<'a>(
    view: &View,
    held: &'a HeldContent,
    site: &Name,
) -> Option<&'a Receipt> {
    held.forwarded_receipts.iter().find(|receipt| find_site(view, receipt) == Some(site))
}

/// Returns the sites that must all commit a change, because they hold one of its contents in place of
/// this site. Returns `None` if one of them is no longer active.
pub(super) fn list_required_sites(view: &View, contents: &[HeldContent]) -> Option<BTreeSet<Name>> {
    let receipts = contents.iter().flat_map(|held| &held.forwarded_receipts);
    receipts.map(|receipt| find_site(view, receipt).cloned()).collect()
}

fn find_site<'a>(view: &'a View, receipt: &Receipt) -> Option<&'a Name> {
    let (site, _) = view.layout.find_node(&receipt.node)?;
    view.get_other_active_sites().any(|other| other.name == site.name).then_some(&site.name)
}

/// Returns the holders at the two nearest other sites that can take `request`.
fn select_holders(view: &View, request: &StoreContent) -> Option<[Arc<Peer>; 2]> {
    let sites = view.get_other_active_sites();
    let sites = sites.filter(|site| is_reachable(view, site, request.partition));
    let holders = sites.filter_map(|site| view.find_acting_holder(site, request.key));
    let mut holders = Vec::from_iter(holders);
    holders.sort_by_cached_key(|peer| (peer.get_health(), peer.get_round_trip()));
    holders.first_chunk().cloned()
}

impl SaveCoordinator {
    /// Has two other sites verify and sync `delta`, which the local holder of `request` has declined.
    pub(super) async fn forward_delta(
        &self,
        request: &StoreContent,
        delta: Blob,
    ) -> Outcome<(Content, Vec<Receipt>)> {
        let view = &self.rpc.get_view();
        let [first, second] = &select_holders(view, request).ok_or(Failure::NotReady)?;
        let payload = self.payloads.publish_blob(delta)?;
        let _lease = self.payloads.lease_payload(&payload);
        let request = StoreContent {
            payload,
            returns_transfer: false,
            is_forwarded: true,
            ..request.clone()
        };
        let store = async |peer| {
            self.rpc.call_peer(view, peer, request.clone()).await?.ok_or(Failure::OwnerDown)
        };
        let (first, second) = tokio::try_join!(biased; store(first), store(second))?;
        if first.content != second.content {
            return Err(Failure::Storage(
                "two sites rebuilt different contents from one delta".into(),
            ));
        }
        Ok((first.content, vec![first.receipt, second.receipt]))
    }
}
