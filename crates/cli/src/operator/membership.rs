//! `deltastore node add|remove` and `deltastore site add|mark-lost|rejoin|rebalance`.

use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use deltastore_client::Method;
use deltastore_model::api::{ClusterReply, LayoutReply, MembershipChange, StatusReply};
use deltastore_model::{Layout, Name, NodeState, Site, SiteState};
use deltastore_server::provision::{ClusterDirectory, NodeSpecification};
use serde_json::json;

use crate::context::Context;
use crate::login::load_client_options;
use crate::output::{ask_question, print_warning};

#[derive(clap::Args)]
pub struct DirectoryArgument {
    /// The directory that `cluster init` wrote
    #[arg(long = "dir", value_name = "DIR", default_value = "cluster")]
    pub directory: PathBuf,
}

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// Add a node that is listed in DIR/topology.toml, and write its directory
    Add {
        name: String,
        #[command(flatten)]
        cluster: DirectoryArgument,
    },
    /// Remove a node once it has handed its content to the others
    Remove {
        name: String,
        /// The node will not return; its content is rebuilt from parity or fetched from other sites
        #[arg(long)]
        dead: bool,
    },
}

#[derive(clap::Subcommand)]
pub enum SiteCommand {
    /// Add a site whose nodes are listed in DIR/topology.toml, and write their directories
    Add {
        name: String,
        #[command(flatten)]
        cluster: DirectoryArgument,
    },
    /// Stop counting on a destroyed site, so that the others no longer wait for it
    MarkLost {
        name: String,
        /// Decide without a majority of sites; only for the survivor of two sites
        #[arg(long)]
        force: bool,
        /// Do not ask, although a node of a surviving site is not ready and data may be lost
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        cluster: DirectoryArgument,
    },
    /// Let a lost site join again, with or without its old disks, or cancel an unconfirmed mark-lost
    Rejoin {
        name: String,
        #[command(flatten)]
        cluster: DirectoryArgument,
    },
    /// Move content and catalog replicas from the most loaded nodes of a site to the least loaded
    Rebalance { name: String },
}

/// A node accepts a change that its layout already includes, so a command can be run again.
fn send_request(
    request: &MembershipChange,
    seen_epoch: u64,
    context: &Context,
) -> anyhow::Result<Layout> {
    let client = context.create_client()?;
    let target = format!("/v1/membership?epoch={seen_epoch}");
    let reply = client.call_json::<LayoutReply>(Method::POST, &target, Some(request));
    Ok(context.block_on(reply)?.layout)
}

fn fetch_epoch(context: &Context) -> anyhow::Result<u64> {
    Ok(context.block_on(context.create_client()?.get_layout())?.layout.epoch)
}

fn print_change(layout: &Layout, configs: &[PathBuf], context: &Context) -> anyhow::Result<()> {
    context.print(&json!({"epoch": layout.epoch, "configs": configs}), |text| {
        let _ = writeln!(text, "The change is in epoch {}.", layout.epoch);
        for path in configs {
            let _ = writeln!(
                text,
                "Copy the directory of {} to its machine and start it.",
                path.display()
            );
        }
        text.push_str("`deltastore cluster status` shows the progress.\n");
    })
}

fn change_membership(request: MembershipChange, context: &Context) -> anyhow::Result<()> {
    print_change(&send_request(&request, fetch_epoch(context)?, context)?, &[], context)
}

/// Sends the request that `create_request` returns for the cluster's state, and records the result
/// in `directory` if that is this cluster's. It may have been lost with a site, so it is optional.
fn change_site_state(
    directory: &Path,
    create_request: impl FnOnce(&ClusterReply) -> anyhow::Result<MembershipChange>,
    context: &Context,
) -> anyhow::Result<()> {
    let mut cluster = None;
    if ClusterDirectory::holds_cluster(directory) {
        let opened = ClusterDirectory::open(directory)?;
        if has_cluster_keys(&opened)? {
            check_site_is_current(cluster.insert(opened), context)?;
        }
    }
    let reply = context.block_on(context.create_client()?.get_json("/v1/cluster"))?;
    let layout = send_request(&create_request(&reply)?, reply.layout.epoch, context)?;
    match cluster {
        Some(cluster) => {
            cluster.refresh_layouts(&layout)?;
            // `layout` only begins the change. Nodes installed from it would wait for a leaving site.
            if let Ok(latest) = context.block_on(context.create_client()?.get_layout())
                && latest.layout.epoch > layout.epoch
            {
                cluster.refresh_layouts(&latest.layout)?;
            }
        }
        None => {
            print_warning("run `deltastore cluster refresh` on the directory of `cluster init`")
        }
    }
    print_change(&layout, &[], context)
}

/// Returns the nodes of the other voting sites that are not ready and that the operator has not yet
/// accepted as such, unless `site` is lost.
pub(super) fn list_unready_survivors<'a>(reply: &'a ClusterReply, site: &str) -> Vec<&'a str> {
    if reply.layout.find_site(site).is_none_or(|site| site.state == SiteState::Lost) {
        return Vec::new();
    }
    let sites = reply.layout.sites.iter();
    let survivors = sites.filter(|other| *other.name != *site && other.is_voter());
    let nodes = survivors.flat_map(|site| &site.nodes).filter(|node| node.state != NodeState::Dead);
    let is_leaving = !reply.layout.find_site(site).is_some_and(Site::is_voter);
    let is_accepted = |name: &str| is_leaving && reply.layout.unready_nodes.contains(name);
    let names = nodes.map(|node| &*node.name).filter(|name| !is_accepted(name));
    names.filter(|name| !reply.find_status(name).is_some_and(StatusReply::is_ready)).collect()
}

/// Says what marking `site` lost can lose, and fails unless the operator accepts that.
/// `names` are the unready survivors.
fn confirm_loss(site: &str, is_accepted: bool, names: &[&str]) -> anyhow::Result<()> {
    if names.is_empty() {
        return Ok(());
    }
    let warning = format!(
        "these nodes of the surviving sites are not ready: {}. If they were only restarted, nothing \
         is lost. If one had its disks erased, rolled back or damaged, site={site} may hold the only \
         copy of acknowledged versions, change numbers, tags and locks. Those versions are then \
         missing until it rejoins, and the numbers, tag names and locks are given out again. Start \
         site={site} instead if you can. If these nodes are of a site that was marked lost itself, \
         do not continue: it lacks everything since then.",
        names.join(", ")
    );
    print_warning(&warning);
    ensure!(
        is_accepted || ask_question("Mark it lost anyway?")?,
        "site={site} was not marked lost, because data may be lost while nodes are not ready ({}); add \
         --yes to accept that",
        names.join(", ")
    );
    Ok(())
}

/// Fails if the answering site has missed its own loss, or the addition of a site. If it forces the
/// loss of the survivor, a new site would make it a second cluster that accepts saves.
fn check_site_is_current(cluster: &ClusterDirectory, context: &Context) -> anyhow::Result<()> {
    let client = context.create_client()?;
    let LayoutReply { site, layout, .. } = context.block_on(client.get_layout())?;
    let is_voter = |layout: &Layout| layout.find_site(&site).map(Site::is_voter);
    for written in cluster.list_layouts() {
        if let Some(missing) = layout.find_missing_site(&written) {
            bail!(
                "site={site} has not heard that site={missing} was added, and may have been marked \
                 lost; use the URL of site={missing}"
            );
        }
        ensure!(
            written.epoch < layout.epoch
                || is_voter(&written) != Some(false)
                || is_voter(&layout) == Some(false),
            "site={site} has not heard that it was marked lost; use the URL of a surviving site"
        );
    }
    Ok(())
}

fn has_cluster_keys(cluster: &ClusterDirectory) -> anyhow::Result<bool> {
    Ok(cluster.has_issued(&load_client_options()?.token))
}

/// Adds the nodes of the topology that satisfy `is_selected`, and writes their directories.
fn add_nodes(
    directory: &Path,
    selection: &str,
    is_selected: impl Fn(&NodeSpecification) -> bool,
    create_request: impl FnOnce(&[&NodeSpecification]) -> MembershipChange,
    context: &Context,
) -> anyhow::Result<()> {
    let cluster = ClusterDirectory::open(directory)?;
    let nodes: Vec<_> = cluster.topology.nodes.iter().filter(|node| is_selected(node)).collect();
    let topology_path = cluster.get_topology_path();
    ensure!(
        !nodes.is_empty(),
        "{} has no [[node]] with {selection}; add it",
        topology_path.display()
    );
    nodes.iter().try_for_each(|node| cluster.issue_identity(node).map(drop))?;
    check_site_is_current(&cluster, context)?;
    ensure!(
        has_cluster_keys(&cluster)?,
        "directory={directory:?} has other keys than the cluster; name the current one with --dir"
    );
    let layout = send_request(&create_request(&nodes), fetch_epoch(context)?, context)?;
    nodes.iter().try_for_each(|node| cluster.write_node(node, &layout))?;
    // A machine that is installed again from an old layout could take a lost site for the cluster.
    cluster.refresh_layouts(&layout)?;
    let configs: Vec<PathBuf> = nodes.iter().map(|node| cluster.get_config_path(node)).collect();
    print_change(&layout, &configs, context)
}

pub fn run_node_command(command: NodeCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        NodeCommand::Add { name, cluster } => add_nodes(
            &cluster.directory,
            &format!("name={name:?}"),
            |node| *node.name == name,
            |nodes| MembershipChange::AddNode {
                site: nodes[0].site.clone(),
                node: nodes[0].create_entry(),
            },
            context,
        ),
        NodeCommand::Remove { name, dead } => {
            let request =
                MembershipChange::RemoveNode { name: name.as_str().into(), is_dead: dead };
            change_membership(request, context)?;
            print_warning(&format!(
                "no later purge reaches node={name}; once `cluster status` no longer lists it, stop \
                 it, and erase its disks and keys"
            ));
            Ok(())
        }
    }
}

pub fn run_site_command(command: SiteCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        SiteCommand::Add { name, cluster } => add_nodes(
            &cluster.directory,
            &format!("site={name:?}"),
            |node| *node.site == name,
            |nodes| MembershipChange::AddSite {
                name: Name::from(&*name),
                nodes: nodes.iter().map(|node| node.create_entry()).collect(),
            },
            context,
        ),
        SiteCommand::MarkLost { name, force, yes, cluster } => {
            let create_request = |reply: &ClusterReply| {
                let names = list_unready_survivors(reply, &name);
                confirm_loss(&name, yes, &names)?;
                let unready_nodes = names.into_iter().map(Name::from).collect();
                Ok(MembershipChange::MarkLost { site: Name::from(&*name), force, unready_nodes })
            };
            change_site_state(&cluster.directory, create_request, context)
        }
        SiteCommand::Rebalance { name } => {
            change_membership(MembershipChange::Rebalance { site: Name::from(&*name) }, context)
        }
        SiteCommand::Rejoin { name, cluster } => change_site_state(
            &cluster.directory,
            |_| Ok(MembershipChange::Rejoin { site: name.into() }),
            context,
        ),
    }
}
