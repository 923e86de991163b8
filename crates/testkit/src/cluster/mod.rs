//! The cluster under test: its processes, if this program started them, and its HTTP API.

mod counting_proxy;
mod http;
mod library;
mod process;
mod replay;
mod target;
mod usage;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use deltastore_model::Name;
use deltastore_model::api::{Readiness, StatusReply};
use futures::future::try_join_all;
use serde::Deserialize;

pub use counting_proxy::CountingProxy;
pub use http::{Failure, encode_path};
pub use library::LibraryClient;
pub use process::Processes;
pub use replay::{PreparedRequest, ReplayClient};
pub use target::{Routing, SaveRequest, SavedVersion, Target};
pub use usage::{Usage, read_usage};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The contents of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Manifest {
    pub token: String,
    pub nodes: Vec<Node>,
}

/// A cluster on other machines needs only `name`, `site` and `url`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: Name,
    pub site: Name,
    pub url: String,
    pub pid: Option<u32>,
    #[serde(default)]
    pub data_directory: PathBuf,
    #[serde(default)]
    pub command: Vec<String>,
}

impl Manifest {
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cluster={path:?}"))?;
        serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .with_context(|| format!("cluster={path:?}"))
    }
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// The binary to start [default: `deltastore` beside this program]
    #[arg(long, global = true, env = "DELTASTORE_BIN")]
    pub binary: Option<PathBuf>,
    /// Drive the running cluster that this cluster.json describes, instead of starting one
    #[arg(long, global = true)]
    pub cluster: Option<PathBuf>,
    /// The PEM certificates to trust for https URLs
    #[arg(long, global = true)]
    pub ca_file: Option<PathBuf>,
    /// Send requests only to the nodes of this site
    #[arg(long, global = true)]
    pub site: Option<String>,
    #[arg(long, global = true, default_value_t = 3)]
    pub sites: usize,
    #[arg(long, global = true, default_value_t = 3)]
    pub nodes_per_site: usize,
    /// The round trip between sites: added to a started cluster, and part of the save limit
    #[arg(long, global = true, default_value_t = 0)]
    pub wan_rtt_ms: u64,
    /// The bandwidth from a node to all other sites: set for a started cluster, and part of the save limit [default: unlimited]
    #[arg(long, global = true)]
    pub wan_mbit_s: Option<f64>,
    /// The measured bandwidth from a client to its site. Each limit gains the time of its necessary bytes [default: unlimited]
    #[arg(long, global = true)]
    pub lan_mbit_s: Option<f64>,
    /// A node setting for a started cluster, such as content_cache_bytes=0
    #[arg(long = "set", global = true, value_name = "NAME=VALUE")]
    pub settings: Vec<String>,
    /// How a request selects its node within a site
    #[arg(long, global = true, value_enum, default_value_t = Routing::Any)]
    pub routing: Routing,
    /// The parent of all temporary directories, the nodes' data included
    #[arg(long, global = true, default_value_os_t = std::env::temp_dir())]
    pub scratch: PathBuf,
    /// The directory of a started cluster that outlives the command, instead of a temporary one
    #[arg(skip)]
    pub kept_directory: Option<PathBuf>,
}

impl ClusterOptions {
    pub fn get_binary(&self) -> Result<PathBuf> {
        let binary = match &self.binary {
            Some(binary) => binary.clone(),
            None => std::env::current_exe()?.with_file_name("deltastore"),
        };
        binary
            .canonicalize()
            .with_context(|| format!("binary={binary:?}; build it or set --binary"))
    }

    pub fn create_directory(&self) -> Result<tempfile::TempDir> {
        let scratch = std::path::absolute(&self.scratch)?;
        tempfile::TempDir::with_prefix_in("deltastore-bench-", &scratch)
            .with_context(|| format!("scratch={scratch:?}"))
    }

    /// Returns these options with `setting`, unless the user has set the same name.
    pub fn add_default_setting(&self, setting: &str) -> Self {
        let mut options = self.clone();
        let name = setting.split('=').next();
        if !self.settings.iter().any(|other| other.split('=').next() == name) {
            options.settings.push(setting.into());
        }
        options
    }
}

pub struct Cluster {
    pub target: Arc<Target>,
    processes: Option<Processes>,
}

impl Cluster {
    /// Starts a cluster, which stops when the result is dropped, or connects to a running one.
    pub async fn open(options: &ClusterOptions) -> Result<Self> {
        let (mut manifest, processes) = match &options.cluster {
            Some(path) => (Manifest::load(path)?, None),
            None => {
                let (processes, manifest) = Processes::start(options).await?;
                (manifest, Some(processes))
            }
        };
        if let Some(site) = &options.site {
            manifest.nodes.retain(|node| *node.site == **site);
        }
        ensure!(!manifest.nodes.is_empty(), "the cluster has no node at site={:?}", options.site);
        Ok(Self { target: Arc::new(Target::connect(manifest, options).await?), processes })
    }

    pub fn get_processes(&self) -> Result<&Processes> {
        self.processes.as_ref().context("this command controls the nodes, so omit --cluster")
    }

    /// Returns the usage of each node that runs on this machine.
    pub fn read_usages(&self) -> Vec<Usage> {
        let read_node_usage = |node: &Node| match &self.processes {
            Some(processes) => read_usage(processes.get_pid(node)?),
            None => read_usage(node.pid.filter(|_| node.url.contains("://127.0.0.1:"))?),
        };
        self.target.nodes.iter().filter_map(read_node_usage).collect()
    }

    pub fn read_cpu_seconds(&self) -> f64 {
        self.read_usages().iter().map(|usage| usage.cpu_seconds).sum()
    }

    pub async fn get_statuses(&self) -> Result<Vec<StatusReply>> {
        Ok(try_join_all(self.target.nodes.iter().map(|node| self.target.get_status(node))).await?)
    }

    /// Returns the sum of one status field over all nodes.
    pub async fn sum_status(&self, get_field: fn(&StatusReply) -> u64) -> Result<f64> {
        Ok(self.get_statuses().await?.iter().map(get_field).sum::<u64>() as f64)
    }

    /// Returns the mean over the sites of one status field.
    pub async fn get_site_mean(&self, get_field: fn(&StatusReply) -> u64) -> Result<f64> {
        Ok(self.sum_status(get_field).await? / self.target.sites.len() as f64)
    }

    /// Waits until each of `nodes` has once reported a status that satisfies `is_expected`.
    pub async fn wait_for_status(
        &self,
        nodes: &[Node],
        timeout: Duration,
        is_expected: fn(&StatusReply) -> bool,
    ) -> Result<()> {
        let wait_for_node = |node| {
            wait_until(timeout, move || async move {
                let status = self.target.get_status(node).await?;
                ensure!(is_expected(&status), "status={}", serde_json::to_string(&status)?);
                Ok(())
            })
        };
        try_join_all(nodes.iter().map(wait_for_node)).await.map(drop)
    }

    /// Waits until no node knows of anything to replicate, in two passes over the nodes, because
    /// what one node sends can give another more to do.
    pub async fn wait_until_replicated(&self, timeout: Duration) -> Result<()> {
        for _ in 0..2 {
            self.wait_for_status(&self.target.nodes, timeout, is_replicated).await?;
        }
        Ok(())
    }
}

pub fn is_ready(status: &StatusReply) -> bool {
    status.state == Readiness::Ready
}

pub fn is_replicated(status: &StatusReply) -> bool {
    is_ready(status) && status.pending_replication == 0
}

/// Repeats `attempt` until it succeeds; after `timeout`, returns its last error.
pub async fn wait_until<T, F: Future<Output = Result<T>>>(
    timeout: Duration,
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) if start.elapsed() > timeout => bail!("timeout={timeout:?}: {error:#}"),
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}
