//! Faults on real processes and disks, within the fault model: any crashes and pauses, and disk
//! faults in one site at a time. A disk fault ends when the site has been reconciled.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use deltastore_model::api::{MembershipChange, VersionReference};
use deltastore_model::{Layout, NodeState, SiteState};
use fastrand::Rng;

use super::audit::verify_until_repaired;
use crate::cluster::{Cluster, Node, Processes, Target, is_ready, is_replicated, wait_until};
use crate::history::{Operation, Recorder, get_time_us};
use crate::load::Driver;

const FAULT_DURATION_MS: std::ops::Range<u64> = 300..2500;
const FLIP_COUNT_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    /// Kill some nodes anywhere
    Kill,
    /// Pause some nodes anywhere
    Pause,
    /// Kill every node at once
    KillAll,
    /// Kill or pause all sites but one
    Isolate,
    /// Erase the disks of some nodes of one site
    Erase,
    /// Restore older copies of the disks of some nodes of one site
    RollBack,
    /// Invert bytes on the disks of some nodes of one site
    Flip,
    /// Erase every disk of one site
    LoseSite,
    /// Erase a site, mark it lost, and let it rejoin
    MarkLost,
    /// Remove a node, running or with a lost disk, and add it again with an empty disk
    ReplaceNode,
}

pub struct Injector<'a> {
    pub cluster: &'a Cluster,
    pub processes: &'a Processes,
    pub driver: &'a Driver,
    pub recorder: Arc<Recorder>,
    pub recovery_timeout: Duration,
    pub rng: Rng,
}

impl<'a> Injector<'a> {
    /// Injects one fault, and waits until the cluster has recovered from it.
    pub async fn inject_fault(&mut self, kind: FaultKind) -> Result<()> {
        let (processes, target) = (self.processes, &*self.cluster.target);
        let site = &target.sites[self.rng.usize(..target.sites.len())];
        let nodes = match kind {
            FaultKind::Kill | FaultKind::Pause => self.draw_nodes(&target.nodes, 4),
            FaultKind::KillAll => target.nodes.clone(),
            FaultKind::Isolate | FaultKind::LoseSite | FaultKind::MarkLost => site.clone(),
            FaultKind::Erase | FaultKind::RollBack | FaultKind::Flip => self.draw_nodes(site, 3),
            FaultKind::ReplaceNode => self.draw_nodes(site, 1),
        };
        self.record_fault(format!("{kind:?}"), &nodes);
        match kind {
            FaultKind::Kill | FaultKind::KillAll => processes.kill_nodes(&nodes).await?,
            FaultKind::Pause => processes.pause_nodes(&nodes).await?,
            FaultKind::Isolate => self.isolate_site(&nodes[0]).await?,
            FaultKind::Erase | FaultKind::LoseSite => processes.erase_nodes(&nodes).await?,
            FaultKind::RollBack => {
                processes.back_up_nodes(&nodes).await?;
                self.sleep_randomly().await;
                processes.roll_back_nodes(&nodes).await?;
            }
            FaultKind::Flip => self.flip_bytes(&nodes).await?,
            FaultKind::MarkLost => self.mark_site_lost(&nodes).await?,
            FaultKind::ReplaceNode => self.replace_node(&nodes).await?,
        }
        self.recover_cluster(kind).await.with_context(|| format!("recovery from fault={kind:?}"))
    }

    /// Returns between one and `count_max` of `nodes`.
    fn draw_nodes(&mut self, nodes: &[Node], count_max: usize) -> Vec<Node> {
        let count = self.rng.usize(1..=count_max);
        self.rng.choose_multiple(nodes.iter().cloned(), count)
    }

    fn record_fault(&self, action: String, nodes: &[Node]) {
        let names: Vec<&str> = nodes.iter().map(|node| &*node.name).collect();
        let (time_us, description) = (get_time_us(), format!("{action} {}", names.join(",")));
        println!("time_us={time_us} {description}");
        self.recorder.record_marker(time_us, "".into(), Operation::Fault(description));
    }

    async fn sleep_randomly(&mut self) {
        tokio::time::sleep(Duration::from_millis(self.rng.u64(FAULT_DURATION_MS))).await;
    }

    async fn stop_nodes(&mut self, nodes: &[Node]) -> Result<()> {
        let is_kill = self.rng.bool();
        self.record_fault(if is_kill { "  kill" } else { "  pause" }.into(), nodes);
        match is_kill {
            true => self.processes.kill_nodes(nodes).await,
            false => self.processes.pause_nodes(nodes).await,
        }
    }

    /// Restarts everything; half of the time, more nodes stop while the first ones catch up.
    async fn recover_cluster(&mut self, kind: FaultKind) -> Result<()> {
        let (cluster, nodes) = (self.cluster, &self.cluster.target.nodes);
        self.sleep_randomly().await;
        self.processes.start_nodes(nodes)?;
        if self.rng.bool() {
            tokio::time::sleep(Duration::from_millis(self.rng.u64(..300))).await;
            let more_nodes = self.draw_nodes(nodes, 2);
            self.stop_nodes(&more_nodes).await?;
            self.sleep_randomly().await;
            self.processes.start_nodes(nodes)?;
        }
        let is_disk_fault = !matches!(
            kind,
            FaultKind::Kill | FaultKind::Pause | FaultKind::KillAll | FaultKind::Isolate
        );
        let is_recovered = if is_disk_fault { is_replicated } else { is_ready };
        cluster.wait_for_status(nodes, self.recovery_timeout, is_recovered).await?;
        if kind == FaultKind::Flip {
            self.repair_contents().await?;
        }
        self.record_fault("  recovered".into(), &[]);
        self.sleep_randomly().await;
        Ok(())
    }

    async fn isolate_site(&mut self, member: &Node) -> Result<()> {
        let mut others = self.cluster.target.nodes.clone();
        others.retain(|node| node.site != member.site);
        self.stop_nodes(&others).await?;
        let start_us = get_time_us();
        self.sleep_randomly().await;
        self.recorder.record_marker(start_us, member.site.clone(), Operation::Isolation);
        Ok(())
    }

    async fn flip_bytes(&mut self, nodes: &[Node]) -> Result<()> {
        self.stop_nodes(nodes).await?;
        for node in nodes {
            for _ in 0..self.rng.usize(1..=FLIP_COUNT_MAX) {
                let description = self.processes.flip_byte(node, &mut self.rng)?;
                self.record_fault(format!("  {description}"), &[]);
            }
        }
        Ok(())
    }

    /// Damage that nothing has read is not repaired yet, so it would add to the next disk fault.
    async fn repair_contents(&self) -> Result<()> {
        let list_versions = |file_index| {
            let path = self.driver.get_path(file_index);
            let versions = self.driver.get_versions(file_index).into_iter();
            versions.map(move |version| VersionReference { path: path.into(), id: version.id })
        };
        let versions: Vec<_> = (0..self.driver.get_file_count()).flat_map(list_versions).collect();
        let target = &self.cluster.target;
        verify_until_repaired(target, &target.nodes[0], &versions, self.recovery_timeout).await
    }

    /// Returns a node of another site than that of `node`.
    fn find_remote_node(&self, node: &Node) -> Result<&'a Node> {
        let mut nodes = self.cluster.target.nodes.iter();
        nodes.find(|other| other.site != node.site).context("the cluster has only one site")
    }

    async fn mark_site_lost(&mut self, nodes: &[Node]) -> Result<()> {
        let (target, timeout) = (&self.cluster.target, self.recovery_timeout);
        let (site, operator) = (&nodes[0].site, self.find_remote_node(&nodes[0])?);
        let has_state = |state| {
            move |layout: &Layout| layout.find_site(site).is_some_and(|site| site.state == state)
        };
        self.processes.erase_nodes(nodes).await?;
        let request = MembershipChange::MarkLost {
            site: site.clone(),
            force: target.sites.len() == 2,
            unready_nodes: target.nodes.iter().map(|node| (*node.name).into()).collect(),
        };
        change_layout(target, operator, &request, timeout, has_state(SiteState::Lost)).await?;
        self.record_fault("  rejoin".into(), nodes);
        self.processes.start_nodes(nodes)?;
        let request = MembershipChange::Rejoin { site: site.clone() };
        change_layout(target, operator, &request, timeout, has_state(SiteState::Active)).await
    }

    async fn replace_node(&mut self, nodes: &[Node]) -> Result<()> {
        let (target, timeout, node) = (&self.cluster.target, self.recovery_timeout, &nodes[0]);
        // A partition of a smaller site has one replica, which cannot be removed as dead.
        let has_three_replicas =
            target.nodes.iter().filter(|other| other.site == node.site).count() >= 3;
        let (operator, is_dead) =
            (self.find_remote_node(node)?, self.rng.bool() && has_three_replicas);
        if is_dead {
            self.processes.erase_nodes(nodes).await?;
        }
        self.record_fault(format!("  remove is_dead={is_dead}"), nodes);
        let request = remove_node(target, operator, node, is_dead, timeout).await?;
        self.processes.erase_nodes(nodes).await?;
        self.record_fault("  add".into(), nodes);
        self.processes.start_nodes(nodes)?;
        change_layout(target, operator, &request, timeout, |layout| {
            layout.find_node(&node.name).is_some()
        })
        .await
    }
}

/// Removes `node` through `operator`, and returns the request that adds it again.
pub async fn remove_node(
    target: &Target,
    operator: &Node,
    node: &Node,
    is_dead: bool,
    timeout: Duration,
) -> Result<MembershipChange> {
    let layout = target.get_layout(operator).await?;
    let (_, entry) = layout.find_node(&node.name).context("the layout lacks the node")?;
    let request = MembershipChange::RemoveNode { name: node.name.clone(), is_dead };
    change_layout(target, operator, &request, timeout, |layout| {
        layout.find_node(&node.name).is_none()
    })
    .await?;
    Ok(MembershipChange::AddNode { site: node.site.clone(), node: entry.clone() })
}

/// Sends `request`, and waits until the layout satisfies `is_done` and no change is in progress.
pub async fn change_layout(
    target: &Target,
    operator: &Node,
    request: &MembershipChange,
    timeout: Duration,
    is_done: impl Fn(&Layout) -> bool,
) -> Result<()> {
    let initial_epoch = target.get_layout(operator).await?.epoch;
    let send_request = async || {
        // An attempt that failed may still have taken effect.
        if target.get_layout(operator).await?.epoch == initial_epoch {
            target.change_membership(operator, request).await?;
        }
        Ok(())
    };
    wait_until(timeout, send_request).await.with_context(|| format!("{request:?}"))?;
    let check_layout = async || {
        let layout = target.get_layout(operator).await?;
        let is_settled = layout.sites.iter().all(|site| {
            matches!(site.state, SiteState::Active | SiteState::Lost)
                && site.next_replicas.is_none()
                && site.nodes.iter().all(|node| node.state == NodeState::Active)
        });
        ensure!(
            is_settled && is_done(&layout),
            "{request:?} is unfinished at epoch={}",
            layout.epoch
        );
        Ok(())
    };
    wait_until(timeout, check_layout).await
}
