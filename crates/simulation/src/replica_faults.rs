//! The whole fault model for records, votes, locks and layouts: during one site's disk fault, each
//! other site with three replicas loses one node's catalog, at any moment.
//!
//! That node keeps its contents, because parity covers only the settled ones; see `parity.rs`.

use std::sync::Arc;

use deltastore_model::{Name, SiteState};
use futures::future::join_all;
use tokio::time::sleep;

use crate::disk_faults::Backups;
use crate::faults::draw_duration;
use crate::network::Block;
use crate::random::{draw_bool, draw_item, draw_ms, draw_number};
use crate::verdict::count_event;
use crate::world::{Machine, World};

/// The seeds from this one up to those with slow links have these faults.
pub const REPLICA_LOSS_FIRST_SEED: u64 = 750_000_000_000;

impl Machine {
    /// Restarts the node without its catalog, which has its records, logs and votes.
    pub fn erase_catalog(&self) {
        tracing::info!("{} loses its catalog", self.name);
        let mut snapshot = self.disk.take_snapshot();
        snapshot.retain(|name, _| !name.starts_with("catalog"));
        self.disk.restore_snapshot(&snapshot);
        self.schedule_restart(draw_ms(0..300));
    }
}

impl World {
    fn isolate_nodes(&self, names: Vec<Name>) -> Block {
        tracing::info!("{names:?} are isolated");
        self.block_messages(move |envelope| {
            names.contains(&envelope.sender.name) || names.contains(&envelope.receiver.name)
        })
    }

    fn has_three_replicas(&self, site: &str) -> bool {
        self.get_layout().find_site(site).is_some_and(|site| {
            let mut sets = site.replicas.iter().chain(site.next_replicas.iter().flatten());
            site.state == SiteState::Active && sets.all(|set| set.len() == 3)
        })
    }

    /// Erases the catalog of `erased`, and may isolate `holder`, which has what `erased` had.
    async fn lose_replica(&self, erased: &Machine, holder: &Machine) {
        if draw_bool(0.3) {
            sleep(draw_duration()).await;
        }
        if self.has_three_replicas(&erased.site) {
            count_event("catalogs erased beside another site's disk fault");
            erased.erase_catalog();
        }
        if draw_bool(0.8) {
            let _isolation = self.isolate_nodes(vec![holder.name.clone()]);
            sleep(draw_ms(0..8000)).await;
        }
    }

    /// Reverts disks of `site` and erases one catalog at each other site, after some nodes have
    /// missed recent requests. Returns when the other sites have repaired that.
    pub(crate) async fn lose_site_and_replicas(&self, site: &Name, backups: &Backups) {
        let mut other_sites = self.list_sites(|state| state == SiteState::Active);
        other_sites.retain(|other| other != site);
        let (mut lagging_names, mut pairs) = (Vec::new(), Vec::<[Arc<Machine>; 2]>::new());
        for other in &other_sites {
            let mut machines = self.list_installed_machines(other);
            machines.sort_by_cached_key(|_| draw_number());
            let [erased, holder, lagging, ..] = &machines[..] else { continue };
            pairs.push([erased.clone(), holder.clone()]);
            let is_whole_site = other_sites.len() > 1 && draw_bool(0.4);
            let lagging = if is_whole_site { &machines[..] } else { std::slice::from_ref(lagging) };
            lagging_names.extend(lagging.iter().map(|machine| machine.name.clone()));
        }
        let isolation = self.isolate_nodes(lagging_names);
        sleep(draw_ms(0..draw_item(&[500, 6000]))).await;
        drop(isolation);
        let site_fault = async {
            match draw_item(&[0, 0, 1, 2]) {
                0 => self.list_site_machines(site).iter().for_each(|it| it.replace_disk()),
                1 => self.revert_disks(site, backups).await,
                _ => self.run_site_script(site, backups).await,
            }
        };
        let losses = pairs.iter().map(|[erased, holder]| self.lose_replica(erased, holder));
        tokio::join!(biased; site_fault, join_all(losses));
        for other in &other_sites {
            self.wait_until_repaired(other).await;
        }
    }
}
