//! An operator who changes the membership.

use std::sync::Arc;

use deltastore_cluster::{MembershipChange, Node};
use deltastore_model::{ErrorCode, Layout, Name, NodeState, SiteState};
use tokio::time::{Instant, sleep};

use crate::random::{draw_in, draw_item, draw_ms};
use crate::verdict::{Checker, count_event, report_violation};
use crate::world::{POLL_INTERVAL, RECOVERY_TIMEOUT, World, create_site_name};

const SITE_COUNT_MAX: usize = 5;
const NODE_COUNT_MAX: usize = 5;

impl World {
    pub(crate) async fn change_topology(self: Arc<Self>, end_time: Instant) {
        loop {
            sleep(draw_ms(500..6000)).await;
            let _operator = self.operator_lock.lock().await;
            if Instant::now() > end_time {
                return;
            }
            let layout = self.get_layout();
            let site = &layout.sites[draw_in(0..layout.sites.len())];
            let mut nodes = site.nodes.clone();
            nodes.retain(|node| node.state == NodeState::Active);
            match draw_in(0..9) {
                7..9 => self.rebalance_site(&site.name).await,
                0 if layout.sites.len() < SITE_COUNT_MAX => self.add_site(draw_in(1..4)).await,
                1..4 if nodes.len() > 1 => self.drain_node(&draw_item(&nodes).name).await,
                _ if nodes.len() < NODE_COUNT_MAX => self.add_node(&site.name).await,
                _ => {}
            }
        }
    }

    pub async fn add_node(&self, site: &str) {
        count_event("nodes added");
        let machine = self.add_machine(&site.into());
        let change = MembershipChange::AddNode { site: site.into(), node: machine.create_entry() };
        machine.install_node(&*self.change_membership(change, None).await);
    }

    pub async fn drain_node(&self, name: &str) {
        count_event("nodes drained");
        let change = MembershipChange::RemoveNode { name: name.into(), is_dead: false };
        self.change_membership(change, None).await;
    }

    pub async fn remove_dead_node(&self, name: &str) {
        count_event("nodes lost");
        let change = MembershipChange::RemoveNode { name: name.into(), is_dead: true };
        self.change_membership(change, None).await;
    }

    /// Makes one attempt, which fails while a node of `site` is unreachable.
    pub async fn rebalance_site(&self, site: &Name) {
        let change = MembershipChange::Rebalance { site: site.clone() };
        let machine = draw_item(&self.list_machines(|state| state == SiteState::Active));
        let request = async |node: Arc<Node>| node.change_membership(change.clone()).await;
        if let Ok(layout) = machine.send_request(("membership", 0), request).await {
            count_event("sites rebalanced");
            self.record_layout(layout);
        }
    }

    pub async fn add_site(&self, node_count: usize) {
        count_event("sites added");
        let name = create_site_name(self.get_layout().sites.len());
        let machines: Vec<_> = (0..node_count).map(|_| self.add_machine(&name)).collect();
        let nodes = machines.iter().map(|machine| machine.create_entry()).collect();
        let layout = self.change_membership(MembershipChange::AddSite { name, nodes }, None).await;
        machines.iter().for_each(|machine| machine.install_node(&layout));
    }

    /// Returns when `site` has the state `Lost`.
    pub async fn mark_site_lost(&self, site: &str) {
        count_event("sites marked lost");
        let change = MembershipChange::MarkLost { site: site.into(), force: true };
        self.change_membership(change, Some(&site.into())).await;
        self.wait_until_clear(|| {
            let state = self.get_layout().find_site(site)?.state;
            (state != SiteState::Lost).then(|| format!("site={site} stays {state:?}"))
        })
        .await;
    }

    pub async fn rejoin_site(&self, site: &str) {
        count_event("sites rejoined");
        let change = MembershipChange::Rejoin { site: site.into() };
        self.change_membership(change, Some(&site.into())).await;
    }

    /// Repeats `change` at random nodes outside `excluded_site` until one confirms it.
    pub(crate) async fn change_membership(
        &self,
        change: MembershipChange,
        excluded_site: Option<&Name>,
    ) -> Arc<Layout> {
        let (deadline, first_epoch) = (Instant::now() + RECOVERY_TIMEOUT, self.get_layout().epoch);
        loop {
            sleep(POLL_INTERVAL).await;
            let machine = draw_item(&self.list_machines(|state| state == SiteState::Active));
            if Some(&machine.site) == excluded_site {
                continue;
            }
            tracing::info!("{change:?} is sent to {}", machine.name);
            let request = async |node: Arc<Node>| node.change_membership(change.clone()).await;
            match machine.send_request(("membership", 0), request).await {
                Ok(layout) if layout.epoch <= first_epoch => {
                    let message =
                        format!("{change:?} was confirmed by the old epoch={}", layout.epoch);
                    report_violation(Checker::Agreement, message);
                }
                Ok(layout) => {
                    self.record_layout(layout.clone());
                    return layout;
                }
                // An earlier attempt with an unknown outcome has removed the node.
                Err(error)
                    if error.code == ErrorCode::InvalidRequest && self.is_removed(&change) =>
                {
                    return self.get_layout();
                }
                Err(error) if Instant::now() > deadline => {
                    report_violation(Checker::Convergence, format!("{change:?} fails: {error}"));
                }
                Err(_) => {}
            }
        }
    }

    fn is_removed(&self, change: &MembershipChange) -> bool {
        matches!(change, MembershipChange::RemoveNode { name, .. } if self.get_layout().find_node(name).is_none())
    }
}
