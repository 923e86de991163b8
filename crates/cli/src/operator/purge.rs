//! `deltastore purge`.

use std::collections::{HashMap, HashSet};

use deltastore_client::{Client, Purge, PurgePreview, Version};
use deltastore_model::api::{PurgeRequest, UnconfirmedNodes};
use deltastore_model::{
    ContentHash, ErrorCode, FilePath, HistoryId, Layout, SiteState, VersionId, fold_path,
};
use serde_json::json;

use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::files::parse_path;
use crate::files::pending_key::{PendingKey, get_pending_directory};
use crate::output::{describe_version, format_count, print_warning, write_line};

/// The ids of this many heads fit in a claim. A repetition keeps the versions of further heads.
const CLAIMED_HEAD_COUNT_MAX: usize = 256;

#[derive(clap::Args)]
pub struct PurgeArguments {
    /// The full path of the file, also inside a workspace
    #[arg(required_unless_present = "list")]
    path: Option<String>,
    /// A version to purge; by default, every version of PATH, or after a purge of PATH the same ones
    #[arg(long = "version", value_name = "ID")]
    versions: Vec<String>,
    /// In place of versions, the BLAKE3 hash of a content that is stored for PATH, such as that of a
    /// failed save
    #[arg(long = "hash", value_name = "HASH", conflicts_with = "versions")]
    hashes: Vec<ContentHash>,
    /// Why, for the record
    #[arg(short = 'm', long, visible_alias = "message", default_value = "")]
    reason: String,
    /// Erase the contents; without it, only list what would be erased
    #[arg(long)]
    yes: bool,
    /// List the earlier purges, with their authors and reasons
    #[arg(long, conflicts_with_all = ["path", "versions", "hashes", "reason", "yes"])]
    list: bool,
}

pub fn write_purges(purges: &[Purge], text: &mut String) {
    for Purge { id, path, author, reason, time, hashes, .. } in purges {
        let contents = format_count(hashes.len(), "content");
        write_line(
            text,
            format!("{id}  {time:.0}  {author}  {contents} of {path}  {reason}").trim_end(),
        );
    }
}

/// Reports the `nodes` that may still do `action`, and the lost sites of `layout`, for which nothing
/// waits. Returns the exit status of the command.
pub fn report_unconfirmed(nodes: &UnconfirmedNodes, layout: &Layout, action: &str) -> ExitStatus {
    for site in layout.sites.iter().filter(|site| site.state == SiteState::Lost) {
        print_warning(&format!(
            "site {} is marked lost; if it runs while it is cut off, it may {action}",
            site.name
        ));
    }
    for (site, names) in nodes {
        print_warning(&format!(
            "not complete: site {site} ({}) has not confirmed it, and may {action} until it is \
             connected again; run the command again then",
            names.join(", ")
        ));
    }
    if nodes.is_empty() { ExitStatus::Done } else { ExitStatus::OutcomeUnknown }
}

fn write_versions(versions: &[Version], text: &mut String) {
    for version in versions {
        write_line(text, &format!("  {}  {}", version.path, describe_version(version)));
    }
}

fn describe_outcome(preview: &PurgePreview, purge: Option<&Purge>, text: &mut String) {
    let verb = match purge {
        None => "This would purge",
        Some(purge) if purge.unconfirmed_nodes.is_empty() => "Purged",
        Some(_) => "Began to purge",
    };
    let count = match preview.versions.len() {
        0 => "contents that no version at this site names".into(),
        count => format_count(count, "version"),
    };
    *text +=
        &format!("{verb} {count}. Equal contents are stored once, so they are purged together:\n");
    write_versions(&preview.versions, text);
    let other_copies = Vec::from_iter(preview.other_copies.iter().filter(|v| !v.purged).cloned());
    if !other_copies.is_empty() {
        *text += "These have the same bytes in a separate copy, and need a purge of their own:\n";
        write_versions(&other_copies, text);
    }
    *text += &match purge {
        None => "Nothing was erased. Add --yes to erase them at every site, for good.\n".into(),
        Some(Purge { id, .. }) => format!(
            "Purge {id} is recorded; `deltastore cluster status` shows its erasure at each site.\n\
             Workspaces and backups keep their copies. Run `deltastore backup create` now, since a \
             restore of an earlier backup returns the contents.\n"
        ),
    };
}

async fn select_versions(
    client: &Client,
    path: &FilePath,
    id_prefixes: &[String],
) -> anyhow::Result<Vec<VersionId>> {
    let mut ids = Vec::new();
    for id_prefix in id_prefixes {
        let version = client.resolve_version(path, id_prefix).await?;
        let (id, found_path) = (version.id, &version.path);
        let message = format!("version={id} is of path={found_path:?}; name that path");
        let is_own = found_path.get_folded() == path.get_folded();
        anyhow::ensure!(is_own, ErrorCode::InvalidRequest.with_message(message));
        ids.push(id);
    }
    Ok(ids)
}

/// What a purge of a whole log names.
#[derive(Default)]
struct Selection {
    ids: Vec<VersionId>,
    /// The versions with a content that it keeps.
    kept: Vec<Version>,
    /// The name of the local record of `claim`. Only a first purge stores one.
    command_id: Option<String>,
    /// The local record of an unconfirmed run.
    record: Option<PendingKey>,
    /// The result of `claim_selection` that `ids` assume.
    claim: String,
}

impl Selection {
    /// Records `claim` on this machine, since this run may fail before any site has it.
    fn store_record(&mut self) {
        if let (None, Some(id), Some(directory)) =
            (&self.record, &self.command_id, get_pending_directory())
        {
            // An operator without a writable configuration directory can still purge.
            self.record = PendingKey::create(&directory, id, &self.claim).ok();
        }
    }
}

/// `root_id` is the oldest version of a log, which identifies the cluster too.
fn format_command_id(root_id: VersionId) -> String {
    format!("purge-{root_id}")
}

/// Proposes `claim`, from `format_claim` or empty, for a purge of the whole log of `path`, and returns
/// the first proposal of any run, also of one before a restore. Without `claim` it only reads.
async fn claim_selection(
    client: &Client,
    path: &FilePath,
    claim: Option<&str>,
) -> anyhow::Result<Option<String>> {
    let name = format!("purge-{}", path.get_folded());
    match client.claim_value("", &name, claim).await {
        Err(error) if error.get_code() == Some(ErrorCode::OutcomeUnknown) => {
            Err(anyhow::Error::from(ErrorCode::Unavailable.with_message(format!(
                "nothing was purged, because no majority of sites confirmed the selection for \
                 path={path:?} ({error}); preview the purge again, since the file may change"
            ))))
        }
        result => Ok(result?),
    }
}

/// Returns `history_id` and the ids of the heads of `log`, one on each line.
fn format_claim(history_id: HistoryId, log: &[Version]) -> String {
    let parent_ids = HashSet::<_>::from_iter(log.iter().flat_map(|version| &version.parents));
    let heads = log.iter().filter(|version| !parent_ids.contains(&version.id));
    let lines = heads.take(CLAIMED_HEAD_COUNT_MAX).map(|head| format!("{}\n", head.id));
    format!("{history_id}\n{}", String::from_iter(lines))
}

/// Returns the versions of `log` that `head_ids` names, and their ancestors.
fn list_ancestors<'a>(log: &'a [Version], head_ids: &str) -> Vec<&'a Version> {
    let mut unvisited = HashMap::<_, _>::from_iter(log.iter().map(|version| (version.id, version)));
    let mut pending_ids = Vec::from_iter(head_ids.lines().flat_map(str::parse::<VersionId>));
    let mut ancestors = Vec::new();
    while let Some(id) = pending_ids.pop() {
        if let Some(version) = unvisited.remove(&id) {
            ancestors.push(version);
            pending_ids.extend(&version.parents);
        }
    }
    ancestors
}

/// Selects the log of `path`. After an earlier purge of `path` the command may be a repetition, which
/// must not erase a later save. `claim` comes from `claim_selection`.
async fn select_log(
    client: &Client,
    path: &FilePath,
    history_id: HistoryId,
    claim: Option<&str>,
) -> anyhow::Result<Selection> {
    let (log, mut purges) = (client.get_log(path, None).await?, client.list_purges().await?);
    let recorded_path = fold_path(&format!("{path:.250}"));
    purges.retain(|purge| fold_path(&purge.path) == recorded_path);
    // A node lists a purge before it marks the versions. The list has no storage keys, so it selects
    // nothing: equal bytes may be a copy of another file.
    let hashes = HashSet::<_>::from_iter(purges.into_iter().flat_map(|purge| purge.hashes));
    let is_listed = |version: &Version| version.hash.is_some_and(|hash| hashes.contains(&hash));
    // The purge may have named a copy.
    let has_purge = log.iter().any(|version| version.purged || is_listed(version));
    let record = get_pending_directory().and_then(|directory| {
        let mut roots = log.iter().filter(|version| version.parents.is_empty());
        roots.find_map(|root| PendingKey::find_abandoned(&directory, &format_command_id(root.id)))
    });
    let is_first = claim.is_none() && !has_purge && record.is_none();
    let claim = match (claim, &record) {
        (Some(claim), _) => claim.into(),
        // That purge may have kept the ancestors of its versions, so those are no claimed heads.
        _ if has_purge => String::new(),
        (_, Some(record)) => record.key.clone(),
        _ => format_claim(history_id, &log),
    };
    // The heads of another history select nothing, because a restore may have undone their purge.
    let head_ids = claim.strip_prefix(&format!("{history_id}\n")).unwrap_or_default();
    // Equal bytes under another storage key are another content, which other files may share.
    let get_content_id = |version: &Version| (version.storage_key, version.hash);
    let claimed_ids =
        HashSet::<_>::from_iter(list_ancestors(&log, head_ids).into_iter().map(get_content_id));
    let was_purged = |version: &Version| {
        version.purged || version.size > 0 && claimed_ids.contains(&get_content_id(version))
    };
    let command_id = log.last().filter(|_| is_first).map(|root| format_command_id(root.id));
    let (selected, mut kept): (Vec<_>, Vec<_>) =
        log.into_iter().partition(|version| is_first || was_purged(version));
    kept.retain(|version| version.size > 0 && !version.purged);
    if !is_first && selected.is_empty() {
        anyhow::bail!(deltastore_client::Error::NeedsDecision(format!(
            "nothing was purged: path={path:?} had a purge before, which this command only repeats, \
             but none of its versions is known to belong to that purge, as after a restore. Choose \
             from `deltastore log`, or to purge every version, add{}",
            format_version_options(&kept)
        )));
    }
    Ok(Selection {
        claim,
        ids: selected.iter().map(|version| version.id).collect(),
        kept,
        command_id,
        record,
    })
}

fn format_version_options(versions: &[Version]) -> String {
    versions.iter().map(|version| format!(" --version {}", version.id)).collect()
}

fn describe_kept_versions(versions: &[Version], text: &mut String) {
    if !versions.is_empty() {
        *text += "The file had a purge before, which this command only repeats. It keeps:\n";
        write_versions(versions, text);
        *text += &format!("To purge those, add{}\n", format_version_options(versions));
    }
}

async fn purge_path(
    path: &str,
    arguments: &PurgeArguments,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let (client, path) = (context.create_client()?, parse_path(path)?);
    let is_whole_log = arguments.hashes.is_empty() && arguments.versions.is_empty();
    let layout = client.get_layout().await?.layout;
    let history_id = layout.get_history_id();
    let versions = match is_whole_log {
        true => client.get_log(&path, None).await?.iter().map(|version| version.id).collect(),
        false => select_versions(&client, &path, &arguments.versions).await?,
    };
    let (hashes, reason) = (arguments.hashes.clone(), arguments.reason.clone());
    let mut request = PurgeRequest { path: path.to_string(), versions, hashes, reason };
    let mut preview = client.preview_purge(&request).await?;
    let mut selection = Selection::default();
    if is_whole_log {
        // The preview has made the site pull the versions and the purges of the other sites.
        let claim = claim_selection(&client, &path, None).await?;
        selection = select_log(&client, &path, history_id, claim.as_deref()).await?;
        if arguments.yes {
            // No purge is sent before a repetition on any machine would find its selection.
            selection.store_record();
            let claim = claim_selection(&client, &path, Some(&selection.claim)).await?;
            if claim.as_ref() != Some(&selection.claim) {
                selection.record.take().into_iter().for_each(PendingKey::remove);
                selection = select_log(&client, &path, history_id, claim.as_deref()).await?;
            }
        }
        if selection.ids != request.versions {
            request.versions = selection.ids.clone();
            let missing_sites = preview.missing_sites;
            preview = PurgePreview { missing_sites, ..client.preview_purge(&request).await? };
        }
    }
    let mut purge = None;
    if arguments.yes {
        purge = Some(client.purge_contents(&request).await?);
    }
    let (
        PurgePreview { versions, other_copies, missing_sites, .. },
        Selection { kept, record, .. },
    ) = (&preview, selection);
    let document = json!({
        "versions": versions,
        "other_copies": other_copies,
        "missing_sites": missing_sites,
        "kept": kept,
        "purge": purge,
    });
    context.print(&document, |text| {
        describe_outcome(&preview, purge.as_ref(), text);
        describe_kept_versions(&kept, text);
    })?;
    if !missing_sites.is_empty() {
        print_warning(&format!(
            "sites {} may have newer versions and copies that this site lacks; run the command \
             again when it has caught up with them",
            missing_sites.join(", ")
        ));
    }
    let Some(purge) = purge else { return Ok(ExitStatus::Done) };
    match report_unconfirmed(&purge.unconfirmed_nodes, &layout, "serve the contents") {
        ExitStatus::Done if !is_whole_log || missing_sites.is_empty() => {
            record.into_iter().for_each(PendingKey::remove);
            Ok(if kept.is_empty() { ExitStatus::Done } else { ExitStatus::UnmergedHeads })
        }
        _ => Ok(ExitStatus::OutcomeUnknown),
    }
}

pub fn run_purge(arguments: PurgeArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    if let Some(path) = &arguments.path {
        return context.block_on(purge_path(path, &arguments, context));
    }
    let purges = context.block_on(context.create_client()?.list_purges())?;
    context.print(&json!({"purges": purges}), |text| write_purges(&purges, text))?;
    Ok(ExitStatus::Done)
}
