//! `deltastore cluster init|renew|refresh|status|upgrade`.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use deltastore_model::api::ClusterReply;
use deltastore_server::provision::ClusterDirectory;
use deltastore_server::read_text_file;
use serde_json::json;

use super::membership::DirectoryArgument;
use super::status::{describe_cluster, list_problems};
use super::upgrade::{UpgradeArguments, upgrade_cluster};
use crate::context::Context;
use crate::output::{escape_text, print_warning};

const REPORT_INTERVAL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Write the keys of a new cluster, and each node's configuration and certificate
    Init {
        /// The TOML file that lists the nodes
        topology: PathBuf,
        /// The directory to write; keep it private and backed up
        #[arg(long = "dir", value_name = "DIR", default_value = "cluster")]
        directory: PathBuf,
    },
    /// Write new certificates, which running nodes load on SIGHUP
    Renew(DirectoryArgument),
    /// Write the current layout and the topology's settings into the node directories, before a node is installed again
    Refresh(DirectoryArgument),
    /// Show every site and node, and what is degraded or in progress
    Status {
        /// Wait up to this long until nothing is degraded or in progress, and fail otherwise
        #[arg(long, value_name = "SECONDS")]
        wait: Option<u64>,
    },
    /// Check that every node has one new release installed, and restart all into it together
    Upgrade(UpgradeArguments),
}

fn initialize_cluster(topology: &Path, directory: &Path, context: &Context) -> anyhow::Result<()> {
    let cluster = ClusterDirectory::create(directory, &read_text_file(topology)?)
        .with_context(|| format!("cannot create a cluster from topology={}", topology.display()))?;
    let nodes = &cluster.topology.nodes;
    let (token_path, authority_path) =
        (cluster.get_admin_token_path(), cluster.get_authority_path());
    let document = json!({
        "token_file": token_path,
        "ca_file": authority_path,
        "nodes": nodes.iter().map(|node| json!({
            "name": node.name,
            "site": node.site,
            "url": node.create_entry().url,
            "config": cluster.get_config_path(node),
        })).collect::<Vec<_>>(),
    });
    context.print(&document, |text| {
        let _ = writeln!(
            text,
            "Wrote {} node directories in {}. Copy each to its machine and run\n  \
             deltastore node --config DIRECTORY/node.toml\n\
             The admin token is in {}, and clients trust {}.",
            nodes.len(),
            directory.display(),
            token_path.display(),
            authority_path.display()
        );
    })
}

fn renew_certificates(directory: &Path, context: &Context) -> anyhow::Result<()> {
    let mut cluster = ClusterDirectory::open(directory)?;
    let directories = cluster.renew_certificates()?;
    let document = json!({"ca_file": cluster.get_authority_path(), "directories": directories});
    context.print(&document, |text| {
        let _ = writeln!(
            text,
            "Renewed the certificates in {} node directories. Copy ca.pem, node.pem and node.key \
             of each to its machine, and send the node SIGHUP.",
            directories.len()
        );
    })
}

fn refresh_layouts(directory: &Path, context: &Context) -> anyhow::Result<()> {
    let (cluster, client) = (ClusterDirectory::open(directory)?, context.create_client()?);
    let site = context.block_on(client.get_layout())?.site;
    let reply: ClusterReply = context.block_on(client.get_json("/v1/cluster"))?;
    ensure!(
        reply.is_confirmed_by(&site),
        "site={site} is not active or most of its nodes are down, so it may have missed a change; \
         use the URL of another site"
    );
    let (epoch, directories) = (reply.layout.epoch, cluster.refresh_layouts(&reply.layout)?);
    let kept_configs = cluster.refresh_configs(&reply.layout)?;
    for path in &kept_configs {
        print_warning(&format!(
            "kept file={path:?}, which differs from topology.toml: it may have been edited, or the \
             node's address has changed there. To replace it, empty it and run the command again"
        ));
    }
    let document =
        json!({"epoch": epoch, "directories": directories, "kept_configs": kept_configs});
    context.print(&document, |text| {
        let _ = writeln!(text, "Wrote epoch {epoch} into {} node directories.", directories.len());
    })
}

fn show_status(wait_s: Option<u64>, context: &Context) -> anyhow::Result<()> {
    let (client, start_time) = (context.create_client()?, Instant::now());
    let mut report_time = start_time;
    loop {
        let result = context.block_on(client.get_json::<ClusterReply>("/v1/cluster"));
        let problems = match &result {
            Ok(reply) => list_problems(reply),
            // A node that has just been started may not listen yet.
            Err(error) => Vec::from_iter(error.is_transient().then(|| error.to_string())),
        };
        if !problems.is_empty() && start_time.elapsed().as_secs() < wait_s.unwrap_or(0) {
            if report_time.elapsed() >= REPORT_INTERVAL {
                report_time = Instant::now();
                eprintln!("waiting: {}", escape_text(&problems[0]));
            }
            std::thread::sleep(POLL_INTERVAL);
            continue;
        }
        let reply = result?;
        ensure!(
            problems.is_empty() || wait_s.is_none(),
            "the cluster has not settled:\n{}",
            problems.join("\n")
        );
        let document = json!({"layout": reply.layout, "nodes": reply.nodes, "problems": problems});
        return context.print(&document, |text| describe_cluster(&reply, &problems, text));
    }
}

pub fn run_command(command: ClusterCommand, context: &Context) -> anyhow::Result<()> {
    match command {
        ClusterCommand::Init { topology, directory } => {
            initialize_cluster(&topology, &directory, context)
        }
        ClusterCommand::Renew(cluster) => renew_certificates(&cluster.directory, context),
        ClusterCommand::Refresh(cluster) => refresh_layouts(&cluster.directory, context),
        ClusterCommand::Status { wait } => show_status(wait, context),
        ClusterCommand::Upgrade(arguments) => upgrade_cluster(arguments, context),
    }
}
