//! `deltastore dev`: a cluster on one machine.

use std::fmt::Write;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use deltastore_client::{Client, ClientOptions};
use deltastore_model::Name;
use deltastore_model::api::{Readiness, StatusReply};
use deltastore_server::provision::{
    ClusterDirectory, NodeSpecification, Topology, create_private_directory, merge_tables,
    write_private_file,
};
use deltastore_server::{
    NodeConfig, raise_open_file_limit, read_text_file, watch_reload_signal, watch_stop_signals,
};
use futures::future::{join_all, select_all};
use serde::Serialize;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};
use toml::Table;

use super::node::LOG_VARIABLE;
use super::ports::PortReservations;
use crate::context::Context;
use crate::exit_status::UsageError;

const MANIFEST_FILE: &str = "cluster.json";
const LOCK_FILE: &str = "dev.lock";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a node may take to stop before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct DevArguments {
    /// The directory of the cluster; an existing cluster is reopened
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The sites of a new cluster
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..=26))]
    sites: u8,
    /// The nodes in each site of a new cluster
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=100))]
    nodes_per_site: u8,
    /// The emulated round trip between sites
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=2000))]
    wan_rtt_ms: u32,
    /// The emulated bandwidth from each node to all other sites together; 0 is unlimited
    #[arg(long, default_value_t = 0)]
    wan_mbit_s: u32,
    /// Set a value of every node.toml for this run, such as content_cache_bytes=0 or
    /// limits.save_count_max=64; a key without a table is in [settings]
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_override)]
    overrides: Vec<Table>,
}

fn parse_override(text: &str) -> Result<Table, String> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    let table = if key.contains('.') || key == "worker_thread_count" { "" } else { "settings." };
    let value = value.parse().unwrap_or_else(|_| toml::Value::from(value));
    format!("{table}{key} = {value}").parse().map_err(|_| format!("key={key:?} is invalid"))
}

#[derive(Serialize)]
struct Manifest {
    token: String,
    nodes: Vec<NodeDescription>,
}

#[derive(Serialize)]
struct NodeDescription {
    name: Name,
    site: Name,
    url: String,
    pid: u32,
    data_directory: PathBuf,
    command: Vec<PathBuf>,
}

/// Returns the settings with which `node_count` nodes share this machine.
fn share_machine(node_count: usize) -> Table {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let worker_thread_count = core_count.div_ceil(node_count).max(2) as i64;
    let share_bytes = |total_bytes: i64| (total_bytes / node_count.max(4) as i64).max(1 << 20);
    let (content_bytes, catalog_bytes) = (share_bytes(8 << 30), share_bytes(1 << 30));
    let (memtable_bytes, version_bytes) = (share_bytes(128 << 20), share_bytes(256 << 20));
    toml::toml! {
        worker_thread_count = worker_thread_count
        [settings]
        content_cache_bytes = content_bytes
        catalog_cache_bytes = catalog_bytes
        content_index_cache_bytes = catalog_bytes
        version_cache_bytes = version_bytes
        memtable_bytes = memtable_bytes
    }
}

fn emulate_wan(config: &mut Table, arguments: &DevArguments) {
    let DevArguments { wan_rtt_ms, wan_mbit_s, .. } = *arguments;
    let transport = toml::toml! {
        [transport]
        emulated_wan_rtt_ms = wan_rtt_ms
        emulated_wan_mbit_s = wan_mbit_s
    };
    merge_tables(config, &transport);
}

fn create_topology(
    arguments: &DevArguments,
    ports: &mut PortReservations,
) -> anyhow::Result<Topology> {
    let node_count = usize::from(arguments.sites) * usize::from(arguments.nodes_per_site);
    let mut topology = Topology { config: share_machine(node_count), ..Topology::default() };
    // A node that is added while the cluster runs takes its settings from the topology alone.
    emulate_wan(&mut topology.config, arguments);
    for (index, ports) in ports.reserve_free_ports(2 * node_count)?.chunks(2).enumerate() {
        let site = char::from(b'a' + (index / usize::from(arguments.nodes_per_site)) as u8);
        topology.nodes.push(NodeSpecification {
            name: format!("{site}{}", index % usize::from(arguments.nodes_per_site) + 1).into(),
            site: site.to_string().into(),
            host: "127.0.0.1".into(),
            http_port: ports[0],
            peer_port: ports[1],
            ..NodeSpecification::default()
        });
    }
    Ok(topology)
}

fn open_cluster(
    arguments: &DevArguments,
    ports: &mut PortReservations,
) -> anyhow::Result<ClusterDirectory> {
    if !ClusterDirectory::holds_cluster(&arguments.directory) {
        let topology = toml::to_string(&create_topology(arguments, ports)?)?;
        return ClusterDirectory::create(&arguments.directory, &topology);
    }
    let cluster = ClusterDirectory::open(&arguments.directory)?;
    for node in &cluster.topology.nodes {
        ensure!(
            node.host == "127.0.0.1",
            "node={} has host={}, and `dev` runs only clusters on 127.0.0.1",
            node.name,
            node.host
        );
        for port in [node.http_port, node.peer_port] {
            ports.reserve_port(port).with_context(|| {
                format!("port={port} of node={} is taken; stop the process that has it", node.name)
            })?;
        }
    }
    Ok(cluster)
}

/// Rewrites each `node.toml` from the topology and the arguments.
fn write_configs(arguments: &DevArguments, cluster: &mut ClusterDirectory) -> anyhow::Result<()> {
    let config = &mut cluster.topology.config;
    emulate_wan(config, arguments);
    arguments.overrides.iter().for_each(|table| merge_tables(config, table));
    for node in &cluster.topology.nodes {
        let check = cluster.topology.create_config(node);
        check.map_err(|error| {
            UsageError(format!("--set is invalid: {}", error.to_string().trim_end()))
        })?;
        cluster.write_config(node)?;
    }
    Ok(())
}

/// Returns the lock that keeps a second `dev` out of `directory`.
fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let describe = || format!("cannot use directory={}", directory.display());
    create_private_directory(directory).with_context(describe)?;
    let lock = File::create(directory.join(LOCK_FILE)).with_context(describe)?;
    lock.try_lock().context("another `deltastore dev` runs in it").with_context(describe)?;
    Ok(lock)
}

fn spawn_node(
    cluster: &ClusterDirectory,
    node: &NodeSpecification,
) -> anyhow::Result<(Child, NodeDescription)> {
    let config_path = cluster.get_config_path(node);
    let data_directory = NodeConfig::load(&config_path)?.data_directory;
    let command = vec![std::env::current_exe()?, "node".into(), "--config".into(), config_path];
    let child = Command::new(&command[0])
        .args(&command[1..])
        .env(LOG_VARIABLE, std::env::var_os(LOG_VARIABLE).unwrap_or("warn".into()))
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .with_context(|| format!("cannot start node={}", node.name))?;
    let (name, site, url) = (node.name.clone(), node.site.clone(), node.create_entry().url);
    let pid = child.id().expect("the child has not been awaited");
    Ok((child, NodeDescription { name, site, url, pid, data_directory, command }))
}

async fn wait_until_ready(cluster: &ClusterDirectory, manifest: &Manifest) -> anyhow::Result<()> {
    let authority = read_text_file(&cluster.get_authority_path())?;
    for node in &manifest.nodes {
        let client = Client::new(ClientOptions {
            ca_certificate_pem: Some(authority.clone()),
            retry_timeout: Duration::ZERO,
            discovers_nodes: false,
            ..ClientOptions::new(vec![node.url.clone()], manifest.token.clone())
        })?;
        loop {
            match client.get_json::<StatusReply>("/v1/status").await {
                Ok(status) if status.state == Readiness::Ready => break,
                Err(error) if !error.is_transient() => return Err(error.into()),
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }
    Ok(())
}

fn describe_cluster(manifest: &Manifest, manifest_path: &Path, text: &mut String) {
    let (node_count, path) = (manifest.nodes.len(), manifest_path.display());
    let _ = writeln!(text, "{node_count} nodes are ready; see {path}. Stop them with Ctrl-C.");
    for site in manifest.nodes.chunk_by(|left, right| left.site == right.site) {
        let _ = writeln!(text, "site {}: {}", site[0].site, site[0].url);
    }
    let (url, token) = (&manifest.nodes[0].url, &manifest.token);
    let _ = writeln!(text, "export DELTASTORE_URL={url} DELTASTORE_TOKEN={token}");
}

/// Starts the nodes, announces them once they are ready, and then reports each one that exits.
async fn supervise_nodes(
    cluster: &ClusterDirectory,
    manifest_path: &Path,
    children: &mut Vec<Child>,
    context: &Context,
) -> anyhow::Result<()> {
    let mut manifest = Manifest { token: cluster.read_admin_token()?, nodes: Vec::new() };
    for node in &cluster.topology.nodes {
        let (child, description) = spawn_node(cluster, node)?;
        children.push(child);
        manifest.nodes.push(description);
    }
    ensure!(!children.is_empty(), "file={} has no node", cluster.get_topology_path().display());
    tokio::select! {
        result = wait_until_ready(cluster, &manifest) => result?,
        (status, index, _) = select_all(children.iter_mut().map(|child| Box::pin(child.wait()))) => {
            bail!("node={} stopped before it was ready ({})", manifest.nodes[index].name, status?)
        }
    }
    write_private_file(manifest_path, &(serde_json::to_string_pretty(&manifest)? + "\n"))?;
    context.print(&manifest, |text| describe_cluster(&manifest, manifest_path, text))?;
    join_all(children.iter_mut().zip(&manifest.nodes).map(|(child, node)| async {
        if let Ok(status) = child.wait().await {
            let line = format!("node={} stopped ({status}) and is not restarted\n", node.name);
            let _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
        }
    }))
    .await;
    std::future::pending().await
}

async fn stop_node(child: &mut Child) {
    // A child that has been awaited has no id, so a reused pid is never signalled.
    #[cfg(unix)]
    if let Some(pid) = child.id().and_then(|id| rustix::process::Pid::from_raw(id as i32)) {
        for signal in [rustix::process::Signal::TERM, rustix::process::Signal::CONT] {
            let _ = rustix::process::kill_process(pid, signal);
        }
    }
    if timeout(STOP_TIMEOUT, child.wait()).await.is_err() {
        let _ = child.kill().await;
    }
}

pub fn run_dev(arguments: DevArguments, context: &Context) -> anyhow::Result<()> {
    raise_open_file_limit()?;
    let _lock = lock_directory(&arguments.directory)?;
    let manifest_path = std::path::absolute(arguments.directory.join(MANIFEST_FILE))?;
    let mut ports = PortReservations::default();
    let mut cluster = open_cluster(&arguments, &mut ports)?;
    // A script that waits for the manifest must not read the pids of an earlier run.
    if manifest_path.exists() {
        fs::remove_file(&manifest_path)?;
    }
    write_configs(&arguments, &mut cluster)?;
    context.block_on(async {
        // Nodes survive SIGHUP, so this process must too, to stop them later.
        drop(watch_reload_signal()?);
        let (stop_signal, mut children) = (watch_stop_signals()?, Vec::new());
        let result = tokio::select! {
            biased;
            () = stop_signal => Ok(()),
            result = supervise_nodes(&cluster, &manifest_path, &mut children, context) => result,
        };
        join_all(children.iter_mut().map(stop_node)).await;
        result
    })
}
