//! Disk faults of one site in which the operator takes part, with their steps in any order.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Name, SiteState};
use tokio::time::{Instant, sleep};

use crate::disk_faults::Backups;
use crate::faults::draw_duration;
use crate::random::{draw_bool, draw_in, draw_item, draw_ms, try_draw_item};
use crate::verdict::count_event;
use crate::world::World;

/// After this time, a node that could not be removed as dead is started with an empty disk.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(40);

impl World {
    /// Cuts off one site after another, without a gap in which all could learn of an epoch.
    pub(crate) async fn inject_outages(self: Arc<Self>, end_time: Instant) {
        self.operator.lock().outage = Some(self.block_messages(|_| false));
        while Instant::now() < end_time {
            self.move_outage(None);
            sleep(draw_ms(500..12_000)).await;
        }
        self.operator.lock().outage = None;
    }

    /// Moves the outage, if there is one, to no site or to one other than `spared_site`.
    fn move_outage(&self, spared_site: Option<&Name>) {
        if let Some(outage) = &mut self.operator.lock().outage {
            let mut sites = self.list_sites(|state| state != SiteState::Lost);
            sites.retain(|site| Some(site) != spared_site);
            let is_partitioned = sites.len() >= 2 && draw_bool(0.8) || draw_bool(0.25);
            let site = (is_partitioned && !sites.is_empty()).then(|| draw_item(&sites));
            tracing::info!("the outage is at {site:?}");
            count_event("outages moved");
            *outage = self.block_messages(move |envelope| {
                let is_inside = |name: &Name| Some(name) == site.as_ref();
                is_inside(&envelope.sender.site) != is_inside(&envelope.receiver.site)
            });
        }
    }

    /// Stops, starts, erases, rolls back and reinstalls `site`, while the operator may mark it lost
    /// or remove one of its nodes as dead.
    pub(crate) async fn run_site_script(&self, site: &Name, backups: &Backups) {
        let stays_off = draw_bool(0.4);
        let steps = async {
            if stays_off || draw_bool(0.5) {
                self.list_site_machines(site).iter().for_each(|machine| machine.switch_off());
            }
            for _ in 0..draw_in(1..7) {
                self.run_script_step(site, backups, stays_off).await;
                if draw_bool(0.3) {
                    sleep(draw_duration()).await;
                }
            }
            if !stays_off {
                self.list_site_machines(site).iter().for_each(|machine| machine.switch_on());
            }
        };
        if stays_off {
            let command = async {
                sleep(draw_duration()).await;
                self.mark_site_lost(site).await;
            };
            tokio::join!(biased; steps, command);
            self.replace_lost_site(site, true).await;
        } else if draw_bool(0.7) {
            tokio::join!(biased; steps, self.remove_site_or_node(site));
        } else {
            steps.await;
        }
    }

    async fn run_script_step(&self, site: &Name, backups: &Backups, stays_off: bool) {
        match draw_in(0..8) {
            0..2 => self.move_outage(Some(site)),
            2..5 => self.revert_disks(site, backups).await,
            5 if !stays_off => self.reinstall_site(site).await,
            _ => {
                // Whatever a lost site does is no fault.
                let sites = self.operator.lock().abandoned_sites.clone();
                for machine in sites.iter().flat_map(|site| self.list_site_machines(site)) {
                    machine.switch_on();
                }
            }
        }
    }

    /// Replaces the machines of `site`, which loses their layout files too.
    async fn reinstall_site(&self, site: &str) {
        let mut machines = self.list_site_machines(site);
        machines.retain(|machine| machine.layout_file.lock().is_some());
        machines.iter().for_each(|machine| machine.switch_off());
        let layout = self.refresh_layout(site).await;
        for machine in machines {
            if let Some(layout) = layout.as_ref().filter(|it| it.find_node(&machine.name).is_some())
            {
                count_event("nodes installed again");
                machine.erase_disks();
                machine.install_node(layout);
            }
        }
    }

    /// Marks `site` lost, or removes one of its nodes as dead, whether or not they are running.
    pub(crate) async fn remove_site_or_node(&self, site: &Name) {
        sleep(draw_duration()).await;
        if draw_bool(0.6) {
            self.mark_site_lost(site).await;
            return self.replace_lost_site(site, false).await;
        }
        let mut machines = self.list_site_machines(site);
        machines.retain(|machine| machine.layout_file.lock().is_some());
        let Some(machine) = try_draw_item(&machines) else { return };
        if draw_bool(0.8) {
            machine.switch_off();
            sleep(draw_duration()).await;
        }
        let start_empty = || {
            machine.switch_on();
            machine.replace_disk();
        };
        let mut removal = std::pin::pin!(self.remove_dead_node(&machine.name));
        match tokio::time::timeout(REMOVAL_TIMEOUT, &mut removal).await {
            Ok(true) => {}
            Ok(false) => start_empty(),
            Err(_) => {
                start_empty();
                removal.await;
            }
        }
    }

    /// Brings the lost `site` back or leaves it lost, and waits until its fault has ended.
    async fn replace_lost_site(&self, site: &Name, may_abandon: bool) {
        let is_abandoned = may_abandon && self.get_layout().sites.len() < 6 && draw_bool(0.5);
        if !is_abandoned {
            self.bring_site_back(site).await;
        } else if self.list_sites(|state| state != SiteState::Lost).len() < 2 {
            self.add_site(draw_in(1..4)).await;
        }
        self.wait_until_clear(|| {
            let sites = self.list_sites(|state| state == SiteState::Active);
            if sites.len() < 2 || !is_abandoned && !sites.contains(site) {
                return Some(format!("site={site} is not replaced"));
            }
            sites.iter().find_map(|site| self.find_unsettled_node(site))
        })
        .await;
        if is_abandoned {
            self.operator.lock().abandoned_sites.push(site.clone());
        }
    }
}
