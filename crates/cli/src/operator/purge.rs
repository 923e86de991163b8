//! `deltastore purge`.

use std::collections::HashSet;
use std::path::PathBuf;

use deltastore_backup::{PurgeScope, store_local_purge};
use deltastore_client::{Client, Purge, PurgePreview, Version};
use deltastore_model::api::{
    ListQuery, ListReply, PurgeRequest, UnconfirmedNodes, VersionReference,
};
use deltastore_model::{ContentHash, ErrorCode, FilePath, Layout, NodeState, SiteState, fold_path};
use serde_json::json;

use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::files::parse_path;
use crate::output::{SHORT_ID_DIGITS, describe_version, format_count, print_warning, write_line};

#[derive(clap::Args)]
pub struct PurgeArguments {
    /// The full path of the file, also inside a workspace
    #[arg(required_unless_present = "list")]
    path: Option<String>,
    /// A version to purge; by default, every saved or shelved version of PATH
    #[arg(long = "version", value_name = "ID")]
    versions: Vec<String>,
    /// In place of versions, the BLAKE3 hash of a content that is stored for PATH, such as that of a
    /// failed save
    #[arg(long = "hash", value_name = "HASH", conflicts_with = "versions")]
    hashes: Vec<ContentHash>,
    /// In place of versions, the digest that a preview of PATH printed; it names those versions
    #[arg(long, conflicts_with_all = ["versions", "hashes"])]
    digest: Option<String>,
    /// Why, for the record
    #[arg(short = 'm', long, visible_alias = "message", default_value = "")]
    reason: String,
    /// Erase the contents; without it, only list what would be erased
    #[arg(long)]
    yes: bool,
    /// List the earlier purges, with their authors and reasons
    #[arg(long, conflicts_with_all = ["path", "versions", "hashes", "digest", "reason", "yes"])]
    list: bool,
}

/// Returns the directory with the records of the purges that this user has made on this machine.
pub fn get_purge_directory() -> anyhow::Result<PathBuf> {
    Ok(crate::login::get_config_directory()?.join("purges"))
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

/// Reports the `nodes` that may still do `action`, and the lost sites and removed nodes of `layout`,
/// for which nothing waits. Returns the exit status of the command.
pub fn report_unconfirmed(nodes: &UnconfirmedNodes, layout: &Layout, action: &str) -> ExitStatus {
    for site in layout.sites.iter().filter(|site| site.state == SiteState::Lost) {
        print_warning(&format!(
            "site {} is marked lost; if it runs while it is cut off, it may {action}",
            site.name
        ));
    }
    let entries = layout.sites.iter().flat_map(|site| &site.nodes);
    let dead_names = entries.filter(|node| node.state == NodeState::Dead).map(|node| &node.name);
    let removed_names =
        layout.removal_epochs.keys().filter(|name| layout.find_node(name).is_none());
    let names = Vec::from_iter(dead_names.chain(removed_names).map(|name| &**name));
    if !names.is_empty() {
        print_warning(&format!(
            "a removed node ({}) that still runs and has been cut off since its removal may {action}",
            names.join(", ")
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
        let shelf = version.shelf.as_ref().map_or(String::new(), |shelf| {
            let state = if shelf.deleted { "deleted " } else { "" };
            format!(" (in {state}shelf {})", shelf.name.as_deref().unwrap_or("without a name"))
        });
        write_line(text, &format!("  {}{shelf}  {}", version.path, describe_version(version)));
    }
}

/// `options` are those that erase what `preview` lists.
fn describe_outcome(
    preview: &PurgePreview,
    purge: Option<&Purge>,
    options: &str,
    text: &mut String,
) {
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
        None => {
            format!("Nothing was erased. To erase them at every site, for good, use {options}\n")
        }
        Some(Purge { id, .. }) => format!(
            "Purge {id} is recorded; `deltastore cluster status` shows its erasure at each site.\n\
             Workspaces and backups keep their copies. Run `deltastore backup create` now, since a \
             restore of an earlier backup on another machine returns the contents.\n"
        ),
    };
}

async fn select_versions(
    client: &Client,
    path: &FilePath,
    id_prefixes: &[String],
) -> anyhow::Result<Vec<Version>> {
    let (mut versions, shelved) = (Vec::new(), client.list_shelved_versions(path).await?);
    for id_prefix in id_prefixes {
        let has_id = |version: &&Version| {
            id_prefix.len() >= SHORT_ID_DIGITS && version.id.to_string().starts_with(id_prefix)
        };
        let version = match shelved.iter().find(has_id) {
            Some(version) => version.clone(),
            None => client.resolve_version(path, id_prefix).await?,
        };
        let (id, found_path) = (version.id, &version.path);
        let message = format!("version={id} is of path={found_path:?}; name that path");
        let is_own = found_path.get_folded() == path.get_folded();
        anyhow::ensure!(is_own, ErrorCode::InvalidRequest.with_message(message));
        versions.push(version);
    }
    Ok(versions)
}

fn create_directory_error(path: &str) -> deltastore_model::Error {
    ErrorCode::InvalidPath.with_message(format!(
        "path={path:?} is a directory; purge each file that `deltastore ls --deleted` lists there"
    ))
}

/// Returns the log of `path` with its shelved versions, oldest first.
async fn fetch_log(client: &Client, path: &FilePath) -> anyhow::Result<Vec<Version>> {
    let (log, shelved) =
        tokio::join!(client.get_log(path, None), client.list_shelved_versions(path));
    let shelved = shelved?;
    if log.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::NotFound)) {
        if !shelved.is_empty() {
            return Ok(shelved);
        }
        let prefix = format!("{path}/");
        let query = ListQuery {
            prefix: prefix.clone(),
            deleted: true,
            limit: Some(1),
            ..Default::default()
        };
        let page: ListReply = client.query_depot("/v1/list", &prefix, &query).await?;
        anyhow::ensure!(page.files.is_empty(), create_directory_error(&prefix));
    }
    let (mut versions, mut shelved) = (Vec::new(), shelved.into_iter().peekable());
    for version in log?.into_iter().rev() {
        versions.extend(std::iter::from_fn(|| shelved.next_if(|other| other.time < version.time)));
        versions.push(version);
    }
    versions.extend(shelved);
    Ok(versions)
}

/// Makes `request` name `versions`, saved or shelved.
fn set_versions(request: &mut PurgeRequest, versions: &[Version]) {
    (request.versions, request.shelved) = (Vec::new(), Vec::new());
    for &Version { id, ref shelf, .. } in versions {
        match shelf {
            Some(shelf) => {
                request.shelved.push(VersionReference { path: shelf.path.to_string(), id })
            }
            None => request.versions.push(id),
        }
    }
}

/// Returns the digest of `log[..=index]` for each index.
fn compute_digests(log: &[Version]) -> impl Iterator<Item = String> {
    log.iter().scan(String::new(), |digest, version| {
        *digest = ContentHash::compute(format!("{digest}{}", version.id).as_bytes()).to_string();
        Some(digest[..16].into())
    })
}

/// Returns the versions of `log` that `digest` names; without one, all.
fn select_by_digest<'a>(log: &'a [Version], digest: Option<&str>) -> anyhow::Result<&'a [Version]> {
    let Some(digest) = digest else { return Ok(log) };
    match compute_digests(log).position(|candidate| candidate == digest) {
        Some(index) => Ok(&log[..=index]),
        None => anyhow::bail!(deltastore_client::Error::NeedsDecision(format!(
            "nothing was purged: digest={digest:?} does not match the file's versions; preview \
             them again without --digest and --yes"
        ))),
    }
}

/// Returns why an earlier run of `purge PATH --yes` may have selected other contents than those of
/// `log`. Such a command may be a repetition, which must not erase a later save.
async fn find_ambiguity(
    client: &Client,
    path: &FilePath,
    log: &[Version],
    layout: &Layout,
    preview: &PurgePreview,
) -> anyhow::Result<Option<&'static str>> {
    let contents = log.iter().filter(|version| version.size > 0);
    let ids = HashSet::<_>::from_iter(contents.map(|version| (version.storage_key, version.hash)));
    let recorded_path = fold_path(&format!("{path:.250}"));
    let names_path = |purge: &Purge| fold_path(&purge.path) == recorded_path;
    Ok(if ids.len() > 1 {
        Some("the file has several contents")
    } else if log.iter().any(|version| version.purged) {
        None
    } else if !layout.restores.is_empty() || !layout.recovery_ids.is_empty() {
        Some("a restore or recovery may have removed earlier versions of the file")
    } else if !preview.missing_sites.is_empty() {
        Some("other sites may have earlier versions of the file")
    } else if client.list_purges().await?.iter().any(names_path) {
        Some("an earlier purge of the file named other contents")
    } else {
        None
    })
}

fn describe_kept_versions(versions: &[Version], text: &mut String) {
    if !versions.is_empty() {
        *text += "These versions are later than that preview, and are kept:\n";
        write_versions(versions, text);
    }
}

async fn purge_path(
    path: &str,
    arguments: &PurgeArguments,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    anyhow::ensure!(!path.ends_with('/'), create_directory_error(path));
    let (client, path) = (context.create_client()?, parse_path(path)?);
    let is_whole_log = arguments.hashes.is_empty() && arguments.versions.is_empty();
    let layout = client.get_layout().await?.layout;
    let list_ids = |versions: &[Version]| Vec::from_iter(versions.iter().map(|version| version.id));
    let versions = match is_whole_log {
        true => fetch_log(&client, &path).await?,
        false => select_versions(&client, &path, &arguments.versions).await?,
    };
    let (hashes, reason) = (arguments.hashes.clone(), arguments.reason.clone());
    let mut request = PurgeRequest { path: path.to_string(), hashes, reason, ..Default::default() };
    set_versions(&mut request, &versions);
    let mut preview = client.preview_purge(&request).await?;
    let (mut digest, mut ambiguity, mut kept) = (None, None, Vec::new());
    if is_whole_log {
        // The preview has made the site pull the versions and the purges of the other sites.
        let log = fetch_log(&client, &path).await?;
        let selected = select_by_digest(&log, arguments.digest.as_deref())?;
        if list_ids(selected) != list_ids(&versions) {
            set_versions(&mut request, selected);
            let missing_sites = preview.missing_sites;
            preview = PurgePreview { missing_sites, ..client.preview_purge(&request).await? };
        }
        digest = compute_digests(selected).last();
        kept = log[selected.len()..].to_vec();
        kept.retain(|later| later.size > 0 && preview.versions.iter().all(|v| v.id != later.id));
        if arguments.yes && arguments.digest.is_none() {
            ambiguity = find_ambiguity(&client, &path, &log, &layout, &preview).await?;
        }
    }
    let options =
        digest.as_ref().map_or("--yes".into(), |digest| format!("--digest {digest} --yes"));
    let mut purge = None;
    if arguments.yes && ambiguity.is_none() {
        let id = purge.insert(client.purge_contents(&request).await?).id;
        let version_ids = list_ids(&preview.versions);
        let scope = PurgeScope { history_id: layout.get_history_id(), version_ids };
        let store = async { store_local_purge(&client, &get_purge_directory()?, id, &scope).await };
        if let Err(error) = store.await {
            print_warning(&format!("a restore on this machine will not know the purge: {error:#}"));
        }
    }
    let PurgePreview { versions, other_copies, missing_sites, .. } = &preview;
    let document = json!({
        "versions": versions,
        "other_copies": other_copies,
        "missing_sites": missing_sites,
        "digest": digest,
        "kept": kept,
        "purge": purge,
    });
    context.print(&document, |text| {
        describe_outcome(&preview, purge.as_ref(), &options, text);
        describe_kept_versions(&kept, text);
    })?;
    if !missing_sites.is_empty() {
        print_warning(&format!(
            "sites {} may have newer versions and copies that this site lacks; run the command \
             again when it has caught up with them",
            missing_sites.join(", ")
        ));
    }
    if let Some(ambiguity) = ambiguity {
        print_warning(&format!(
            "nothing was purged, because {ambiguity}; check the list, and name versions with \
             --version ID, or all of them with {options}"
        ));
        return Ok(ExitStatus::UnmergedHeads);
    }
    let Some(purge) = purge else { return Ok(ExitStatus::Done) };
    Ok(match report_unconfirmed(&purge.unconfirmed_nodes, &layout, "serve the contents") {
        ExitStatus::Done if !is_whole_log || missing_sites.is_empty() => {
            if kept.is_empty() {
                ExitStatus::Done
            } else {
                ExitStatus::UnmergedHeads
            }
        }
        _ => {
            if is_whole_log {
                print_warning(&format!("to repeat this purge after a later save, use {options}"));
            }
            ExitStatus::OutcomeUnknown
        }
    })
}

pub fn run_purge(arguments: PurgeArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    if let Some(path) = &arguments.path {
        return context.block_on(purge_path(path, &arguments, context));
    }
    let purges = context.block_on(context.create_client()?.list_purges())?;
    context.print(&json!({"purges": purges}), |text| write_purges(&purges, text))?;
    Ok(ExitStatus::Done)
}
