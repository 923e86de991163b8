//! Brings this site up to date on request, for an operation that must not miss a recent save.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use deltastore_model::{Name, Site, SiteState};
use deltastore_store::LogPosition;
use futures::future::{join_all, try_join_all};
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
            // A source is a replica of only some partitions.
            let (mut sources, mut calls) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
            for partition in &groups[&peer.name] {
                sources.entry(pins[partition].node.clone()).or_default().push(*partition);
            }
            for (name, partitions) in sources {
                calls.push(self.rpc.call_peer(
                    view,
                    &peer,
                    RepairFrom::new(vec![name], partitions),
                ));
            }
            try_join_all(calls)
        };
        let has_quorums = |replies: &Replies<Vec<LogPosition>>| {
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
        let sites = Vec::from_iter(view.get_other_sites().filter(has_saves));
        let (view, missing_count, mut pulls) = (&view, &AtomicUsize::new(sites.len()), Vec::new());
        for site in sites {
            let pull = async move {
                while self.pull_site(view, site).await.is_err() {
                    if missing_count.load(Ordering::Relaxed) <= 1 {
                        return;
                    }
                    sleep(RETRY_INTERVAL).await;
                }
                missing_count.fetch_sub(1, Ordering::Relaxed);
            };
            pulls.push(async move {
                timeout_at(deadline, pull).await.is_err().then(|| site.name.clone())
            });
        }
        let missing_sites = Vec::from_iter(join_all(pulls).await.into_iter().flatten());
        if missing_sites.len() > 1 { missing_sites } else { Vec::new() }
    }
}
