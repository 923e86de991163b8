//! Brings this site up to date on request, for an operation that must not miss a recent save.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Name, Site, SiteState};
use deltastore_store::LogPosition;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout_at};

use super::snapshot::RepairFrom;
use super::state::CatalogReader;
use crate::rpc::{Outcome, Peer, REQUEST_TIMEOUT, Replies, View};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl CatalogReader {
    /// Makes a quorum of this site pull every change that a quorum of `source` holds.
    async fn pull_site(self: &Arc<Self>, view: &Arc<View>, source: &Site) -> Outcome<()> {
        let (site, partitions) = (view.get_site(), view.get_all_partitions());
        let pins = self.pin_partitions(view, source, &partitions, None).await?;
        let groups = view.group_by_replica([site], &partitions);
        let pull = |peer: Arc<Peer>| {
            let partitions = groups[&peer.name].clone();
            let sources = BTreeSet::from_iter(partitions.iter().map(|p| pins[p].node.clone()));
            self.rpc.call_peer(view, &peer, RepairFrom::new(Vec::from_iter(sources), partitions))
        };
        let has_quorums = |replies: &Replies<LogPosition>| {
            let has_replied = |name: &Name| replies.iter().any(|(peer, _)| peer.name == *name);
            partitions.iter().all(|&partition| site.has_quorum(partition, has_replied))
        };
        self.rpc.gather_replies(view.get_peers(groups.keys()), pull, has_quorums).await?;
        Ok(())
    }

    /// Pulls the changes that any site has acknowledged. Each is at two sites, so it returns the
    /// sites whose pull failed only if there are several.
    pub async fn pull_acknowledged_changes(self: &Arc<Self>) -> Vec<Name> {
        let (view, deadline) = (self.rpc.get_view(), Instant::now() + REQUEST_TIMEOUT / 2);
        let has_saves = |site: &&Site| matches!(site.state, SiteState::Active | SiteState::Leaving);
        let sites = view.get_other_sites().filter(has_saves);
        let mut missing_sites = Vec::from_iter(sites.map(|site| site.name.clone()));
        while Instant::now() < deadline {
            let (view, mut pulls) = (&self.rpc.get_view(), Vec::new());
            for site in view.layout.sites.iter().filter(|site| missing_sites.contains(&site.name)) {
                pulls.push(async move {
                    let outcome = timeout_at(deadline, self.pull_site(view, site)).await;
                    (!matches!(outcome, Ok(Ok(())))).then(|| site.name.clone())
                });
            }
            missing_sites = join_all(pulls).await.into_iter().flatten().collect();
            if missing_sites.len() <= 1 {
                return Vec::new();
            }
            sleep(RETRY_INTERVAL).await;
        }
        missing_sites
    }
}
