//! Disk faults of one site in which the operator takes part, with their steps in any order.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Name, SiteState};
use tokio::time::{Instant, sleep};

use crate::disk_faults::Backups;
use crate::faults::draw_duration;
use crate::network::Block;
use crate::random::{draw_bool, draw_in, draw_item, draw_ms, draw_number, try_draw_item};
use crate::verdict::count_event;
use crate::world::{POLL_INTERVAL, World};

/// After this time, a node that could not be removed as dead is started with an empty disk.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(40);

/// Cuts off `site`, if there is one, from all others.
pub(crate) struct Outage {
    pub site: Option<Name>,
    end_time: Instant,
    _block: Block,
}

#[derive(Clone, Copy)]
enum Step {
    MoveOutage,
    RevertDisks,
    Reinstall,
    StartLostSites,
}

/// With the probability that a script has the step.
const STEPS: [(Step, f64); 4] = [
    (Step::MoveOutage, 0.2),
    (Step::RevertDisks, 0.6),
    (Step::Reinstall, 0.6),
    (Step::StartLostSites, 0.7),
];

impl World {
    /// Cuts off one site after another, often without a gap in which all could learn of an epoch.
    pub(crate) async fn inject_outages(self: Arc<Self>, end_time: Instant) {
        self.start_outage(None, Duration::ZERO);
        while Instant::now() < end_time {
            let has_ended = |outage: &Outage| outage.end_time <= Instant::now();
            if self.operator.lock().outage.as_ref().is_some_and(has_ended) {
                let sites = self.list_sites(|state| state != SiteState::Lost);
                self.start_outage(draw_bool(0.3).then(|| draw_item(&sites)), draw_ms(500..6000));
            }
            sleep(POLL_INTERVAL).await;
        }
        self.operator.lock().outage = None;
    }

    fn start_outage(&self, site: Option<Name>, duration: Duration) {
        tracing::info!("the outage is at {site:?}");
        let isolated_site = site.clone();
        let block = self.block_messages(move |envelope| {
            let is_inside = |name: &Name| Some(name) == isolated_site.as_ref();
            is_inside(&envelope.sender.site) != is_inside(&envelope.receiver.site)
        });
        let end_time = Instant::now() + duration;
        self.operator.lock().outage = Some(Outage { site, end_time, _block: block });
    }

    /// Moves the outage, in a run that has outages, to another site than `spared_site`.
    fn move_outage(&self, spared_site: &Name) {
        let current = self.operator.lock().outage.as_ref().map(|outage| outage.site.clone());
        let Some(current) = current else { return };
        let mut sites = self.list_sites(|state| state != SiteState::Lost);
        sites.retain(|site| site != spared_site && Some(site) != current.as_ref());
        count_event("outages moved");
        self.start_outage(try_draw_item(&sites), draw_ms(2000..12_000));
    }

    /// Stops, starts, erases, rolls back and reinstalls `site`, while the operator may mark it lost
    /// or remove one of its nodes as dead.
    pub(crate) async fn run_site_script(&self, site: &Name, backups: &Backups) {
        if draw_bool(0.5) {
            // One site misses an epoch just before the fault.
            self.move_outage(site);
            self.run_topology_command().await;
        }
        let stays_off = draw_bool(0.3);
        let steps = async {
            if stays_off || draw_bool(0.7) {
                self.list_site_machines(site).iter().for_each(|machine| machine.switch_off());
            }
            if draw_bool(0.7) {
                self.move_outage(site);
            }
            let mut steps = STEPS.to_vec();
            steps.retain(|&(_, probability)| draw_bool(probability));
            steps.sort_by_cached_key(|_| draw_number());
            for (step, _) in steps {
                self.run_step(step, site, backups).await;
                if draw_bool(0.2) {
                    sleep(draw_duration()).await;
                }
                if stays_off {
                    self.list_site_machines(site).iter().for_each(|machine| machine.switch_off());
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

    async fn run_step(&self, step: Step, site: &Name, backups: &Backups) {
        match step {
            Step::MoveOutage => self.move_outage(site),
            Step::RevertDisks => self.revert_disks(site, backups).await,
            Step::Reinstall => self.reinstall_machines(site).await,
            Step::StartLostSites => {
                // Whatever a lost site does is no fault.
                let sites = self.operator.lock().abandoned_sites.clone();
                for machine in sites.iter().flat_map(|site| self.list_site_machines(site)) {
                    machine.switch_on();
                }
            }
        }
    }

    /// Replaces some or all machines of `site`, which loses their layout files too.
    async fn reinstall_machines(&self, site: &str) {
        let (mut machines, probability) =
            (self.list_installed_machines(site), draw_item(&[0.5, 1.0, 1.0]));
        machines.retain(|_| draw_bool(probability));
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
            if draw_bool(0.3) {
                self.abandon_mark_lost(site).await;
            } else {
                self.mark_site_lost(site).await;
            }
            return self.replace_lost_site(site, false).await;
        }
        let Some(machine) = try_draw_item(&self.list_installed_machines(site)) else { return };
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
