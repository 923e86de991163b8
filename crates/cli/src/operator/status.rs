//! The text of `deltastore cluster status`.

use std::collections::BTreeSet;
use std::fmt::Write;

use deltastore_model::api::{
    ClusterReply, DATA_DISK_NAME, DiskState, DiskStatus, Readiness, StatusReply,
};
use deltastore_model::{Name, NodeEntry, NodeState, Site, SiteState};
use jiff::{SignedDuration, Timestamp};

use super::membership::list_unready_survivors;
use crate::output::{escape_text, format_bytes, format_count};

const NUMBERING_STALL_MS_MIN: u64 = 10_000;
const COLUMNS: [&str; 10] = [
    "NODE",
    "STATE",
    "RELEASE",
    "CONTENT",
    "FREE",
    "PENDING",
    "MISSING",
    "DAMAGED",
    "LAG",
    "SCRUB AGE",
];

fn format_duration(duration_s: u64) -> String {
    format!("{:#}", SignedDuration::from_secs(duration_s as i64))
}

fn describe_rebuild(status: &StatusReply) -> String {
    let estimate = match status.missing_count.checked_div(status.fetch_contents_per_s) {
        Some(duration_s) => format!("about {} left", format_duration(duration_s.max(1))),
        None => "no progress now".into(),
    };
    format!(
        "is short of {} contents; it has fetched {} ({}), {estimate}",
        status.missing_count,
        status.fetched_count,
        format_bytes(status.fetched_bytes)
    )
}

fn describe_disk_problem(disk: &DiskStatus, is_node_full: bool) -> Option<String> {
    let directory = escape_text(&disk.directory);
    match disk.state {
        DiskState::Opening => Some(format!("is opening or recovering disk={directory}")),
        DiskState::Full if !is_node_full => {
            Some(format!("has filled disk={directory}; its other disks take new content"))
        }
        DiskState::Online | DiskState::Full => None,
        DiskState::Failed => {
            let remedy = match disk.directory == DATA_DISK_NAME {
                true => "it resumes by itself once that disk works; to replace it, stop the node",
                false => "repair or replace it, and reload the node",
            };
            let error = escape_text(disk.error.as_deref().unwrap_or_default());
            Some(format!("cannot use disk={directory} ({error}); {remedy}"))
        }
    }
}

const ABANDONED_PROBLEM: &str = "holds data from before the cluster's last restore, and answers no \
    user. To keep the versions that only its site has, run `deltastore backup create NEW_DIR` with \
    that site's URL; then stop every node that has this line, empty its data_directory and content \
    disks, and start it";

fn describe_divergence(reply: &ClusterReply, status: &StatusReply) -> String {
    let is_ready = |name: &Name| reply.find_status(name).is_some_and(StatusReply::is_ready);
    let remedy = if status.diverged_from.iter().any(is_ready) {
        "wait until the other sites show PENDING 0; then stop every node that has this line, move \
         its data_directory aside, and start it; keep that directory, which may have the only \
         records of saves in branches that the other sites lack"
    } else {
        "stop the nodes of the site that was marked lost, or that stems from another backup; move \
         their data directories aside, and start them"
    };
    format!(
        "has a depot log that has diverged from that of {}, and answers nothing from it; {remedy}",
        status.diverged_from.join(", ")
    )
}

/// A node counts only the purges that it has heard of. A lost site may have some that no other has.
fn count_purged_contents(reply: &ClusterReply) -> u64 {
    let sites = reply.layout.sites.iter().filter(|site| site.state != SiteState::Lost);
    let statuses =
        sites.flat_map(|site| &site.nodes).filter_map(|node| reply.find_status(&node.name));
    statuses
        .filter(|status| !status.is_abandoned)
        .map(|status| status.purged_count)
        .max()
        .unwrap_or(0)
}

fn list_status_problems(reply: &ClusterReply, status: &StatusReply) -> Vec<String> {
    if status.is_abandoned {
        return vec![ABANDONED_PROBLEM.into()];
    }
    let mut problems = Vec::new();
    if let Some(error) = &status.layout_file_error {
        problems.push(format!(
            "cannot vote on membership changes ({error}); let it write the directory of its \
             layout_file"
        ));
    }
    // A site that this command does not reach either has a line of its own.
    let sites = status.unreachable_sites.iter().filter_map(|name| reply.layout.find_site(name));
    for site in sites {
        if site.nodes.iter().any(|node| reply.find_status(&node.name).is_some()) {
            let name = &site.name;
            problems.push(format!("cannot reach site {name}; check its network and certificates"));
        }
    }
    if !status.diverged_from.is_empty() {
        problems.push(describe_divergence(reply, status));
    } else if !status.blocked_on.is_empty() {
        problems.push(format!(
            "cannot finish catching up without {}; start them, or run `site mark-lost` only if \
             their site is destroyed, since it may hold what this node has lost",
            status.blocked_on.join(", ")
        ));
    } else if status.state != Readiness::Ready && status.split_site.is_none() {
        problems.push("is catching up".into());
    }
    if status.is_disk_full {
        let free = format_bytes(status.free_bytes);
        problems.push(format!("has a full disk ({free} free); grow its volume or add a node"));
    }
    problems.extend(
        status.disks.iter().filter_map(|disk| describe_disk_problem(disk, status.is_disk_full)),
    );
    if status.numbering_stall_ms >= NUMBERING_STALL_MS_MIN {
        let duration = format_duration(status.numbering_stall_ms / 1000);
        problems.push(format!(
            "has waited {duration} for change numbers, which need a majority of sites"
        ));
    }
    if status.missing_count > 0 {
        problems.push(describe_rebuild(status));
    }
    if status.damaged_count > 0 {
        problems.push(format!("is repairing {} damaged contents", status.damaged_count));
    }
    if status.is_restoring {
        problems.push("refuses saves until `deltastore backup restore` has finished".into());
    }
    let (erased_count, purged_count) = (status.erased_count, count_purged_contents(reply));
    if erased_count < purged_count {
        problems.push(format!("has erased {erased_count} of {purged_count} purged contents"));
    }
    if problems.is_empty() && status.pending_replication > 0 {
        problems.push(format!("has pending_replication={}", status.pending_replication));
    }
    problems
}

fn list_node_problems(reply: &ClusterReply, node: &NodeEntry) -> Vec<String> {
    let status = reply.find_status(&node.name);
    let mut problems =
        status.map_or(vec!["is unreachable".into()], |status| list_status_problems(reply, status));
    if node.state != NodeState::Active {
        problems.push("is being removed".into());
    }
    problems.into_iter().map(|problem| format!("node {} {problem}", node.name)).collect()
}

fn describe_split(site: &Name) -> String {
    format!(
        "site {site} runs as a second cluster, so neither cluster answers users. To keep this one, \
         run `deltastore site mark-lost {site}` here. At the other, run `deltastore backup create \
         NEW_DIR` to keep its versions, stop its nodes, and install them again with empty disks"
    )
}

/// The owner of a lost content at each site reports it.
fn list_losses(reply: &ClusterReply) -> Vec<String> {
    let list_statuses = |site: &Site| {
        Vec::from_iter(site.nodes.iter().filter_map(|node| reply.find_status(&node.name)))
    };
    let sites = reply.layout.sites.iter().filter(|site| site.state != SiteState::Lost);
    let sites = Vec::from_iter(sites.map(list_statuses));
    let counts = sites.iter().map(|statuses| statuses.iter().map(|status| status.lost_count).sum());
    let Some(count @ 1u64..) = counts.max() else { return Vec::new() };
    let paths = sites.iter().flatten().flat_map(|status| &status.lost_paths);
    let summary = format!(
        "no site has {}; save those bytes again with `deltastore put --parent`, from a working file or from `deltastore backup get`, \
         or purge them. `deltastore verify` with an admin token lists all their versions",
        format_count(count as usize, "content")
    );
    let paths = BTreeSet::from_iter(paths.map(|path| path.as_str())).into_iter();
    let lines = paths.map(|path| format!("path={path:?} has a lost version"));
    [summary].into_iter().chain(lines).collect()
}

fn describe_leaving_site(reply: &ClusterReply, name: &str) -> String {
    match list_unready_survivors(reply, name).join(", ").as_str() {
        "" => format!("site {name} is being marked lost"),
        names => format!(
            "site {name} is being marked lost, which may wait until {names} are ready; start site \
             {name} if you can, or run `deltastore site mark-lost {name}` again"
        ),
    }
}

/// Returns what is degraded or in progress. A site that is marked lost is neither.
pub fn list_problems(reply: &ClusterReply) -> Vec<String> {
    let active_sites = reply.layout.sites.iter().filter(|site| site.state == SiteState::Active);
    let observed_site = active_sites
        .flat_map(|site| &site.nodes)
        .find_map(|node| reply.find_status(&node.name)?.split_site.as_ref());
    let split_site = reply.layout.find_unresolved_split().or(observed_site);
    let mut problems = Vec::from_iter(split_site.map(describe_split));
    problems.extend(list_losses(reply));
    for site in &reply.layout.sites {
        match site.state {
            SiteState::Lost => {
                let is_abandoned = |node: &&NodeEntry| {
                    reply.find_status(&node.name).is_some_and(|status| status.is_abandoned)
                };
                let nodes = site.nodes.iter().filter(is_abandoned);
                problems.extend(nodes.flat_map(|node| list_node_problems(reply, node)));
                continue;
            }
            SiteState::Joining => problems.push(format!("site {} is joining", site.name)),
            SiteState::Leaving => problems.push(describe_leaving_site(reply, &site.name)),
            SiteState::Active => {}
        }
        if site.state == SiteState::Active
            && site.nodes.iter().all(|node| reply.find_status(&node.name).is_none())
        {
            problems.push(format!(
                "site {0} is unreachable; if it stays away, run `deltastore site mark-lost {0}`, \
                 because until then a site that restarts as a whole cannot save",
                site.name
            ));
        }
        if site.next_replicas.is_some() {
            problems.push(format!("site {} is moving catalog replicas", site.name));
        } else if !site.is_placed() {
            problems.push(format!(
                "site {} moves catalog replicas once their nodes and all active sites are up, and a \
                 new replica at a site of one or two has copied the catalog",
                site.name
            ));
        }
        problems.extend(site.nodes.iter().flat_map(|node| list_node_problems(reply, node)));
    }
    if reply.layout.sites.iter().filter(|site| site.state == SiteState::Active).count() < 2 {
        problems.push(
            "saves are refused, because they need two active sites; run `deltastore site rejoin` \
             or `deltastore site add`"
                .into(),
        );
    }
    problems
}

fn describe_node(node: &NodeEntry, status: Option<&StatusReply>, now: Timestamp) -> Vec<String> {
    let state = match (node.state, status.map(|status| status.state)) {
        (NodeState::Dead, _) => "dead",
        (_, None) => "unreachable",
        _ if status.is_some_and(|status| status.is_abandoned) => "abandoned",
        (NodeState::Draining, _) => "draining",
        (_, Some(Readiness::Ready)) => "ready",
        (_, Some(Readiness::CatchingUp)) => "catching_up",
    };
    let mut row = vec![node.name.to_string(), state.into()];
    if let Some(status) = status {
        let get_age_s = |time| now.duration_since(time).as_secs().max(0) as u64;
        row.extend([
            status.release.clone(),
            format_bytes(status.content_bytes),
            format_bytes(status.free_bytes),
            status.pending_replication.to_string(),
            status.missing_count.to_string(),
            status.damaged_count.to_string(),
            format_duration(status.oldest_missing_age_ms / 1000),
            status.last_scrub_time.map_or("never".into(), |time| format_duration(get_age_s(time))),
        ]);
    }
    row
}

fn write_table(rows: &[Vec<String>], text: &mut String) {
    let get_width = |column| rows.iter().filter_map(|row| row.get(column)).map(String::len).max();
    let widths: Vec<usize> = (0..COLUMNS.len()).filter_map(get_width).collect();
    for row in rows {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("  {cell:width$}"));
        let _ = writeln!(text, "{}", escape_text(cells.collect::<String>().trim_end()));
    }
}

/// A node that is unreachable, has a disk out of service or has not heard of a purge is not done.
fn describe_erasure(reply: &ClusterReply, site: &Site) -> Option<String> {
    let purged_count = Some(count_purged_contents(reply)).filter(|&count| count > 0)?;
    let is_done = |status: &StatusReply| {
        status.erased_count == purged_count
            && !status.is_abandoned
            && status
                .disks
                .iter()
                .all(|disk| matches!(disk.state, DiskState::Online | DiskState::Full))
    };
    let nodes =
        site.nodes.iter().filter(|node| !reply.find_status(&node.name).is_some_and(is_done));
    let names = Vec::from_iter(nodes.map(|node| &*node.name));
    let contents = format_count(purged_count as usize, "purged content");
    Some(match names.len() {
        0 => format!("{contents}: erased on every node"),
        count => {
            let (done_count, node_count) = (site.nodes.len() - count, site.nodes.len());
            format!(
                "{contents}: erased on {done_count} of {node_count} nodes, not yet on {}",
                names.join(", ")
            )
        }
    })
}

/// Parity is derived, so its lag is no problem that `--wait` waits for.
fn describe_parity<'a>(statuses: impl Iterator<Item = &'a StatusReply>) -> Option<String> {
    let statuses = Vec::from_iter(statuses);
    let lag_ms = statuses.iter().filter_map(|status| status.parity_lag_ms).max()?;
    let size = format_bytes(statuses.iter().map(|status| status.parity_bytes).sum());
    if statuses.iter().any(|status| status.parity_lag_ms == Some(status.uptime_ms)) {
        return Some(format!(
            "{size} of the free space hold parity, which may lack contents of any age until it has \
             followed a start, a loss or a move"
        ));
    }
    let lag = format_duration(lag_ms.div_ceil(1000));
    let has_gap = statuses.iter().any(|status| status.has_parity_gap);
    let gap = if has_gap { ", and covers less until it has followed a purge" } else { "" };
    Some(format!("{size} of the free space hold parity, which is {lag} behind{gap}"))
}

fn describe_site(reply: &ClusterReply, site: &Site, text: &mut String) {
    let statuses = || site.nodes.iter().filter_map(|node| reply.find_status(&node.name));
    let sum_bytes =
        |get_bytes: fn(&StatusReply) -> u64| format_bytes(statuses().map(get_bytes).sum());
    let _ = writeln!(
        text,
        "\nsite {} ({}): {} of {} nodes ready, {} stored for {} of full copies, {} free",
        escape_text(&site.name),
        format!("{:?}", site.state).to_lowercase(),
        statuses().filter(|status| status.state == Readiness::Ready).count(),
        site.nodes.len(),
        sum_bytes(|status| status.content_bytes),
        sum_bytes(|status| status.logical_bytes),
        sum_bytes(|status| status.free_bytes),
    );
    let mut rows = vec![COLUMNS.map(String::from).to_vec()];
    let now = Timestamp::now();
    rows.extend(
        site.nodes.iter().map(|node| describe_node(node, reply.find_status(&node.name), now)),
    );
    write_table(&rows, text);
    let unnamed_bytes: u64 = statuses().filter_map(|status| status.unnamed_bytes).sum();
    let unnamed = format!("{} stored that no version names", format_bytes(unnamed_bytes));
    let is_measured = statuses().any(|status| status.unnamed_bytes.is_some());
    let deferred_count: u64 = statuses().map(|status| status.deferred_rebuild_count).sum();
    let deferred = format!("contents that await their second rebuild: {deferred_count}");
    let spare_bytes: u64 = statuses().map(|status| status.spare_bytes).sum();
    let spares = format!("{} of the free space hold spare copies", format_bytes(spare_bytes));
    let lines = [
        is_measured.then_some(unnamed),
        (spare_bytes > 0).then_some(spares),
        describe_parity(statuses()),
        (deferred_count > 0).then_some(deferred),
    ];
    for line in lines.into_iter().flatten().chain(describe_erasure(reply, site)) {
        let _ = writeln!(text, "  {}", escape_text(&line));
    }
}

pub fn describe_cluster(reply: &ClusterReply, problems: &[String], text: &mut String) {
    let _ = writeln!(text, "epoch {}", reply.layout.epoch);
    reply.layout.sites.iter().for_each(|site| describe_site(reply, site, text));
    text.push('\n');
    if problems.is_empty() {
        text.push_str("Nothing is degraded or in progress.\n");
    }
    text.extend(problems.iter().map(|problem| escape_text(problem) + "\n"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_failed_content_directory_needs_a_reload() {
        let advises_reload = |directory: &str| {
            let (directory, state) = (directory.into(), DiskState::Failed);
            let disk =
                DiskStatus { directory, state, error: None, content_bytes: 0, free_bytes: 0 };
            describe_disk_problem(&disk, false).unwrap().contains("reload")
        };
        assert_eq!([DATA_DISK_NAME, "/disk1"].map(advises_reload), [false, true]);
    }
}
