//! `deltastore cluster upgrade`.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use deltastore_client::{Client, Method};
use deltastore_model::api::{BinariesReply, Binary, BinaryReport, ClusterReply, RestartRequest};
use deltastore_model::{ContentHash, Layout, Name, Partition, SiteState};
use serde_json::json;

use crate::context::Context;
use crate::exit_status::UsageError;
use crate::output::escape_text;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct UpgradeArguments {
    /// Only check the installed binaries
    #[arg(long)]
    dry_run: bool,
    /// Leave out these nodes, which are down; install the new binary before they start again
    #[arg(long = "skip", value_name = "NODE", num_args = 1..)]
    skipped_nodes: Vec<String>,
    /// Wait this long until the restarted nodes are ready
    #[arg(long = "wait", value_name = "SECONDS", default_value_t = 300)]
    wait_s: u64,
}

fn parse_release(binary: &Binary) -> Vec<u64> {
    binary.release.split(['.', '-', '+']).map_while(|part| part.parse().ok()).collect()
}

/// Returns the release that all nodes have installed, and the nodes that do not run their binary yet.
fn plan_restarts(
    reports: &[BinaryReport],
    skipped_nodes: &[String],
) -> anyhow::Result<(String, BTreeMap<Name, ContentHash>)> {
    let is_known = |name: &&String| reports.iter().any(|report| *report.name == ***name);
    if let Some(name) = skipped_nodes.iter().find(|name| !is_known(name)) {
        return Err(UsageError(format!("--skip {name:?} names no node of the layout")).into());
    }
    let (mut problems, mut hashes) = (Vec::new(), BTreeMap::new());
    let mut names_by_release = BTreeMap::<_, Vec<&str>>::new();
    for BinaryReport { name, binaries, failure } in reports {
        let is_skipped = skipped_nodes.iter().any(|skipped| **skipped == **name);
        let Some(binaries) = binaries else {
            let cause = failure.as_ref().map_or("no reply", |failure| &failure.message);
            problems.extend((!is_skipped).then(|| format!("node={name}: {cause}")));
            continue;
        };
        let (running, installed) = (&binaries.running, &binaries.installed);
        if is_skipped {
            problems.push(format!("node={name} is up, so it cannot be skipped"));
        } else if parse_release(installed) < parse_release(running) {
            let (installed, running) = (&installed.release, &running.release);
            problems.push(format!("node={name} has {installed} installed, but runs {running}"));
        }
        let release = (&installed.release, installed.peer_protocol);
        names_by_release.entry(release).or_default().push(name);
        if installed.hash != running.hash {
            hashes.insert(name.clone(), installed.hash);
        }
    }
    if names_by_release.len() > 1 {
        problems.extend(names_by_release.iter().map(|((release, protocol), names)| {
            format!("{release} with peer protocol {protocol} is installed on {}", names.join(", "))
        }));
    }
    match names_by_release.keys().next() {
        Some((release, _)) if problems.is_empty() => Ok((release.to_string(), hashes)),
        _ => bail!(
            "no node was restarted. Install one new release on all, and pass --skip for each that \
             is down:\n{}",
            problems.join("\n")
        ),
    }
}

/// After a restart of all nodes, a replica needs a quorum at every other site to become ready.
fn check_quorums(layout: &Layout, reports: &[BinaryReport]) -> anyhow::Result<()> {
    let is_up = |name: &Name| reports.iter().any(|r| r.name == *name && r.binaries.is_some());
    for site in layout.sites.iter().filter(|site| site.state != SiteState::Lost) {
        ensure!(
            (0..layout.get_partition_count())
                .all(|index| site.has_quorum(index as Partition, is_up)),
            "no node was restarted, because none would become ready without a majority of each \
             catalog replica set of site={}. Start its nodes, or use `site mark-lost`",
            site.name
        );
    }
    Ok(())
}

/// Describes each node of `hashes` that does not run that binary, or is not ready. A node of a lost site
/// never is.
async fn list_pending_nodes(
    client: &Client,
    hashes: &BTreeMap<Name, ContentHash>,
) -> deltastore_client::Result<Vec<String>> {
    let reports = client.get_json::<BinariesReply>("/v1/binaries").await?.nodes;
    let cluster: ClusterReply = client.get_json("/v1/cluster").await?;
    let layout = client.get_layout().await?.layout;
    let lost_sites = layout.sites.iter().filter(|site| site.state == SiteState::Lost);
    let lost_names = Vec::from_iter(lost_sites.flat_map(|site| &site.nodes).map(|node| &node.name));
    let describe_problem = |BinaryReport { name, binaries, failure }: BinaryReport| {
        let hash = hashes.get(&name)?;
        let problem = match binaries {
            None => failure?.message,
            Some(binaries) if binaries.running.hash != *hash => "it runs another binary".into(),
            Some(_) if lost_names.contains(&&name) => return None,
            Some(_) if cluster.find_status(&name).is_some_and(|s| s.is_ready()) => return None,
            Some(_) => "it is catching up".into(),
        };
        Some(format!("node={name}: {problem}"))
    };
    Ok(reports.into_iter().filter_map(describe_problem).collect())
}

async fn restart_nodes(
    client: &Client,
    hashes: &BTreeMap<Name, ContentHash>,
    timeout: Duration,
) -> anyhow::Result<()> {
    let (request, start_time) = (RestartRequest { nodes: hashes.clone() }, Instant::now());
    client.call_json::<()>(Method::POST, "/v1/restart", Some(&request)).await?;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let problems = match list_pending_nodes(client, hashes).await {
            Ok(problems) if problems.is_empty() => return Ok(()),
            Ok(problems) => problems,
            Err(error) if error.is_transient() => vec![error.to_string()],
            Err(error) => return Err(error.into()),
        };
        ensure!(
            start_time.elapsed() < timeout,
            "these nodes have not returned; read their logs, and restart each that runs the old \
             binary:\n{}",
            problems.join("\n")
        );
    }
}

pub fn upgrade_cluster(arguments: UpgradeArguments, context: &Context) -> anyhow::Result<()> {
    let client = context.create_client()?;
    let reply: BinariesReply = context.block_on(client.get_json("/v1/binaries"))?;
    let (release, hashes) = plan_restarts(&reply.nodes, &arguments.skipped_nodes)?;
    check_quorums(&context.block_on(client.get_layout())?.layout, &reply.nodes)?;
    if !arguments.dry_run && !hashes.is_empty() {
        context.block_on(restart_nodes(&client, &hashes, Duration::from_secs(arguments.wait_s)))?;
    }
    let names = Vec::from_iter(hashes.keys());
    let document = json!({"release": release, "nodes": names, "dry_run": arguments.dry_run});
    context.print(&document, |text| {
        let verb = if arguments.dry_run { "Would restart" } else { "Restarted" };
        let (count, total, release) = (names.len(), reply.nodes.len(), escape_text(&release));
        let _ = writeln!(text, "{verb} {count} of {total} nodes into the installed {release}.");
    })
}

#[cfg(test)]
mod tests {
    use deltastore_model::api::NodeBinaries;

    use super::*;

    /// Each node runs 0.9.0 with protocol 6, and has the given release and protocol installed.
    fn plan_for(installed: &[(&str, u8)]) -> anyhow::Result<Vec<String>> {
        let create_binary = |(release, peer_protocol): (&str, u8)| {
            let hash = ContentHash::compute(format!("{release} {peer_protocol}").as_bytes());
            Binary { release: release.into(), peer_protocol, hash }
        };
        let reports = installed.iter().enumerate().map(|(index, &installed)| {
            let (running, installed) = (create_binary(("0.9.0", 6)), create_binary(installed));
            let binaries = Some(NodeBinaries { running, installed });
            BinaryReport { name: format!("a{index}").into(), binaries, failure: None }
        });
        let (_, hashes) = plan_restarts(&Vec::from_iter(reports), &[])?;
        Ok(hashes.keys().map(|name| name.to_string()).collect())
    }

    #[test]
    fn all_nodes_need_one_release_that_is_not_older() {
        assert_eq!(plan_for(&[("0.10.0", 7), ("0.10.0", 7)]).unwrap(), ["a0", "a1"]);
        assert!(plan_for(&[("0.9.0", 6), ("0.9.0", 6)]).unwrap().is_empty());
        for (installed, expected) in [
            ([("0.10.0", 6), ("0.9.0", 6)], "0.9.0 with peer protocol 6 is installed on a1"),
            ([("0.9.0", 7), ("0.9.0", 6)], "0.9.0 with peer protocol 7 is installed on a0"),
            ([("0.8.11", 6), ("0.8.11", 6)], "node=a1 has 0.8.11 installed, but runs 0.9.0"),
        ] {
            let message = plan_for(&installed).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
