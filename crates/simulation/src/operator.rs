//! An operator who runs every membership command of the manual, through any node, at any time.

use std::sync::Arc;

use deltastore_cluster::{MembershipChange, Node};
use deltastore_model::api::{ClusterReply, NodeReport};
use deltastore_model::{ErrorCode, Layout, Name, NodeState, Result, SiteState};
use tokio::time::{Instant, sleep};

use crate::faults::draw_duration;
use crate::random::{draw_bool, draw_in, draw_item, draw_ms, try_draw_item};
use crate::site_faults::Outage;
use crate::verdict::{Checker, count_event, report_violation};
use crate::world::{Machine, POLL_INTERVAL, RECOVERY_TIMEOUT, World, create_site_name};

const SITE_COUNT_MAX: usize = 5;
const NODE_COUNT_MAX: usize = 5;

#[derive(Default)]
pub(crate) struct OperatorState {
    /// The sites that are marked lost, and that nobody is bringing back.
    pub abandoned_sites: Vec<Name>,
    /// Set while `World::inject_outages` runs.
    pub outage: Option<Outage>,
}

/// Returns whether the manual lets a cluster with `layout` refuse `change`.
fn is_refusable(change: &MembershipChange, layout: &Layout) -> bool {
    let MembershipChange::RemoveNode { name, is_dead } = change else { return false };
    let Some((site, node)) = layout.find_node(name) else { return true };
    let has_other =
        |state| site.nodes.iter().any(|other| other.name != *name && other.state == state);
    let mut groups = site.replicas.iter().chain(site.next_replicas.iter().flatten());
    let may_lack_majority = groups.any(|group| group.len() < 3) || has_other(NodeState::Dead);
    !has_other(NodeState::Active)
        || (*is_dead || node.state == NodeState::Dead) && may_lack_majority
}

/// Returns whether `layout` may confirm `change`, which was first sent in `first_epoch`.
fn is_confirmation(change: &MembershipChange, first_epoch: u64, layout: &Layout) -> bool {
    let MembershipChange::RemoveNode { name, is_dead } = change else {
        return layout.epoch > first_epoch;
    };
    // Two commands may remove the same node, so the epoch need not be new.
    let is_removed = |state| state == NodeState::Dead || !is_dead && state == NodeState::Draining;
    layout.epoch >= first_epoch
        && layout.find_node(name).is_none_or(|(_, node)| is_removed(node.state))
}

impl World {
    /// Runs the commands that are no disk fault, so they need not wait for one to end.
    pub(crate) async fn change_topology(self: Arc<Self>, end_time: Instant) {
        let interval_max_ms = draw_item(&[2000, 6000, 6000]);
        loop {
            sleep(draw_ms(0..interval_max_ms)).await;
            if Instant::now() > end_time {
                return;
            }
            self.run_topology_command().await;
        }
    }

    pub(crate) async fn run_topology_command(&self) {
        let layout = self.get_layout();
        let site = &layout.sites[draw_in(0..layout.sites.len())];
        let active_count = site.nodes.iter().filter(|node| node.state == NodeState::Active).count();
        match (draw_in(0..10), try_draw_item(&self.list_installed_machines(&site.name))) {
            (9, _) => self.rejoin_abandoned_site().await,
            (7..9, _) => self.rebalance_site(&site.name).await,
            (0, _) if layout.sites.len() < SITE_COUNT_MAX => self.add_site(draw_in(1..4)).await,
            (1..4, Some(machine)) => self.drain_node(&machine.name).await,
            _ if active_count < NODE_COUNT_MAX => self.add_node(&site.name).await,
            _ => {}
        }
    }

    /// Omits the machines whose `node add` or `site add` has not returned.
    pub(crate) fn list_installed_machines(&self, site: &str) -> Vec<Arc<Machine>> {
        let mut machines = self.list_site_machines(site);
        machines.retain(|machine| machine.layout_file.lock().is_some());
        machines
    }

    pub async fn add_node(&self, site: &str) {
        count_event("nodes added");
        let machine = self.add_machine(&site.into());
        let change = MembershipChange::AddNode { site: site.into(), node: machine.create_entry() };
        machine.install_node(&self.change_membership(change).await.expect("the node is new"));
    }

    /// The last node of a site is refused.
    pub async fn drain_node(&self, name: &str) {
        count_event("nodes drained");
        let change = MembershipChange::RemoveNode { name: name.into(), is_dead: false };
        self.change_membership(change).await;
    }

    /// Returns whether the node is dead or gone. One that a quorum needs is refused.
    pub async fn remove_dead_node(&self, name: &str) -> bool {
        count_event("nodes lost");
        let change = MembershipChange::RemoveNode { name: name.into(), is_dead: true };
        self.change_membership(change).await;
        self.get_layout().find_node(name).is_none_or(|(_, node)| node.state == NodeState::Dead)
    }

    /// Makes one attempt, which fails while a node of `site` is unreachable.
    pub async fn rebalance_site(&self, site: &Name) {
        let change = MembershipChange::Rebalance { site: site.clone() };
        if self.send_membership_change(&self.draw_any_machine(), &change).await.is_ok() {
            count_event("sites rebalanced");
        }
    }

    pub async fn add_site(&self, node_count: usize) {
        count_event("sites added");
        let mut names = (0..).map(create_site_name);
        let machines = self.list_all_machines();
        let name = names.find(|name| machines.iter().all(|machine| machine.site != *name));
        let name = name.expect("the names do not end");
        let machines: Vec<_> = (0..node_count).map(|_| self.add_machine(&name)).collect();
        let nodes = machines.iter().map(|machine| machine.create_entry()).collect();
        let layout = self.change_membership(MembershipChange::AddSite { name, nodes }).await;
        let layout = layout.expect("the site is new");
        machines.iter().for_each(|machine| machine.install_node(&layout));
    }

    /// Returns a request that allows every node to be unready.
    pub fn create_mark_lost(&self, site: &str, force: bool) -> MembershipChange {
        let machines = self.list_all_machines();
        let unready_nodes = machines.iter().map(|machine| machine.name.clone()).collect();
        MembershipChange::MarkLost { site: site.into(), force, unready_nodes }
    }

    /// Returns when `site` has the state `Lost`.
    pub async fn mark_site_lost(&self, site: &str) {
        count_event("sites marked lost");
        let change = self.create_mark_lost(site, false);
        self.change_membership(change).await.expect("another site is active");
        self.wait_until_clear(|| {
            let state = self.get_layout().find_site(site)?.state;
            (state != SiteState::Lost).then(|| format!("site={site} stays {state:?}"))
        })
        .await;
    }

    /// Sends one `MarkLost`, and may not wait for the reply. It can take effect until a `Rejoin`.
    pub(crate) async fn abandon_mark_lost(&self, site: &str) {
        count_event("losses abandoned");
        let machine = self.draw_any_machine();
        let force = self.may_force_loss(&machine, site);
        let change = self.create_mark_lost(site, force);
        let timeout = draw_ms(0..draw_item(&[200, 12_000]));
        drop(tokio::time::timeout(timeout, self.send_membership_change(&machine, &change)).await);
    }

    /// The manual allows `--force` only at a survivor that was not marked lost itself.
    fn may_force_loss(&self, machine: &Machine, site: &str) -> bool {
        *machine.site != *site
            && self.is_active_since(&machine.site, machine.get_epoch().unwrap_or(0))
    }

    pub async fn rejoin_site(&self, site: &str) {
        count_event("sites rejoined");
        self.change_membership(MembershipChange::Rejoin { site: site.into() }).await;
    }

    /// Lets a lost site join again, and starts it before or after the command.
    pub(crate) async fn bring_site_back(&self, site: &str) {
        let start = async {
            sleep(draw_duration()).await;
            self.list_site_machines(site).iter().for_each(|machine| machine.switch_on());
        };
        let rejoin = async {
            sleep(draw_duration()).await;
            self.rejoin_site(site).await;
        };
        tokio::join!(biased; start, rejoin);
    }

    async fn rejoin_abandoned_site(&self) {
        let site = self.operator.lock().abandoned_sites.pop();
        if let Some(site) = site {
            self.bring_site_back(&site).await;
        }
    }

    /// Returns the layout that `cluster refresh` writes through a random node of a site other than
    /// `site` that is not lost, if that succeeds.
    pub(crate) async fn refresh_layout(&self, site: &str) -> Option<Layout> {
        let mut machines = self.list_machines(|state| state == SiteState::Active);
        machines.retain(|machine| *machine.site != *site);
        let machine = self.draw_operator_machine(machines)?;
        let request = async |node: Arc<Node>| {
            let statuses = node.get_cluster_status().await.into_iter();
            let reports = statuses.map(|(name, status)| NodeReport {
                name,
                status: status.ok(),
                failure: None,
            });
            Ok(ClusterReply { nodes: reports.collect(), layout: (*node.get_layout()).clone() })
        };
        let reply = machine.send_request(("cluster status", 0), request).await.ok()?;
        reply.is_confirmed_by(&machine.site).then_some(reply.layout)
    }

    /// Returns a machine of any site, also one that is lost, erased, returning or removed.
    fn draw_any_machine(&self) -> Arc<Machine> {
        let mut machines = self.list_all_machines();
        machines.retain(|machine| machine.get_process().is_some());
        self.draw_operator_machine(machines).unwrap_or_else(|| self.get_machine("a1"))
    }

    /// The operator is usually outside the outage.
    fn draw_operator_machine(&self, mut machines: Vec<Arc<Machine>>) -> Option<Arc<Machine>> {
        if let Some(outage) = self.operator.lock().outage.as_ref().filter(|_| draw_bool(0.8)) {
            machines.retain(|machine| outage.site.as_ref() != Some(&machine.site));
        }
        try_draw_item(&machines)
    }

    /// Sends `change` once.
    pub async fn send_membership_change(
        &self,
        machine: &Machine,
        change: &MembershipChange,
    ) -> Result<Arc<Layout>> {
        tracing::info!("{change:?} is sent to {}", machine.name);
        let request = async |node: Arc<Node>| node.change_membership(change.clone()).await;
        let outcome = machine.send_request(("membership", 0), request).await;
        outcome.inspect(|layout| self.record_layout(layout.clone()))
    }

    /// Repeats `change` at random nodes until one confirms it. Returns `None` if it is refused
    /// for a reason that the latest layout shows.
    async fn change_membership(&self, mut change: MembershipChange) -> Option<Arc<Layout>> {
        let (deadline, first_epoch) = (Instant::now() + RECOVERY_TIMEOUT, self.get_layout().epoch);
        let is_addition =
            matches!(change, MembershipChange::AddSite { .. } | MembershipChange::AddNode { .. });
        loop {
            sleep(POLL_INTERVAL).await;
            let (machine, latest) = (self.draw_any_machine(), self.get_layout());
            if let MembershipChange::MarkLost { site, .. } = &change {
                change = self.create_mark_lost(site, self.may_force_loss(&machine, site));
            }
            match self.send_membership_change(&machine, &change).await {
                Ok(layout) if !is_confirmation(&change, first_epoch, &layout) => {
                    let message = format!(
                        "{change:?} has not taken effect in epoch={}, which confirmed it",
                        layout.epoch
                    );
                    report_violation(Checker::Agreement, message);
                }
                // An operator who missed the reply runs the command again. A new node cannot wait
                // for that, because its vote may be needed.
                Ok(_) if !is_addition && draw_bool(0.1) => {}
                Ok(layout) => return Some(layout),
                Err(error)
                    if error.code == ErrorCode::InvalidRequest
                        && is_refusable(&change, &latest) =>
                {
                    return None;
                }
                Err(error) if Instant::now() > deadline => {
                    report_violation(Checker::Convergence, format!("{change:?} fails: {error}"));
                }
                Err(_) => {}
            }
        }
    }
}
