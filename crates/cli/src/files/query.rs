//! `deltastore heads`, `log` and `ls`.

use std::collections::{HashMap, HashSet};

use deltastore_client::{
    ChangesQuery, Client, ListOptions, ListedFile, Version, list_predecessors,
};
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{ChangeId, ErrorCode, FilePath, VersionId};
use futures::future::join_all;
use serde_json::json;

use super::graph::Graph;
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::{SHORT_ID_DIGITS, TIME_FORMAT, describe_version, escape_text, format_bytes};
use crate::workspace::store_paths::{locate_file, locate_path, refuse_directory};

#[derive(clap::Args)]
pub struct ListArguments {
    /// By default, all depots
    prefix: Option<String>,
    /// Include the files whose heads are all deletions
    #[arg(long)]
    deleted: bool,
    /// List the state at an RFC 3339 time, such as 2026-01-31T18:00:00Z
    #[arg(long, value_name = "TIME")]
    at: Option<jiff::Timestamp>,
}

pub async fn print_heads(path: &str, context: &Context) -> anyhow::Result<ExitStatus> {
    let client = context.create_client()?;
    let path = locate_file(path, &client).await?;
    let heads = client.get_heads(&path).await?;
    if heads.is_empty() {
        refuse_directory(&client, &path).await?;
    }
    let message = format!("path={path:?} does not exist at this site; `deltastore ls` lists files");
    anyhow::ensure!(!heads.is_empty(), ErrorCode::NotFound.with_message(message));
    context.print(&json!({"heads": heads}), |text| {
        text.extend(heads.iter().map(|head| describe_version(head) + "\n"));
    })?;
    Ok(ExitStatus::Done)
}

pub async fn print_log(
    path: &str,
    limit: Option<usize>,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let client = context.create_client()?;
    let path = locate_file(path, &client).await?;
    let versions = client.get_history(&path, limit).await;
    if versions.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::NotFound)) {
        refuse_directory(&client, &path).await?;
    }
    let versions = versions?;
    let numbers =
        if context.json { HashMap::new() } else { find_numbers(&client, &versions).await };
    #[derive(serde::Serialize)]
    struct Log<'a> {
        versions: &'a [Version],
    }
    context
        .print(&Log { versions: &versions }, |text| draw_log(&path, &versions, &numbers, text))?;
    Ok(ExitStatus::Done)
}

/// Returns the numbers that one page of changes for each path of `versions` has at this site. It
/// waits for no number and no other site, and a failure only leaves numbers out.
pub async fn find_numbers(client: &Client, versions: &[Version]) -> HashMap<ChangeId, u64> {
    let paths: HashSet<&str> = versions.iter().map(|version| version.path.as_str()).collect();
    let list_changes = async |path: &str| {
        let query = ChangesQuery {
            prefix: path.into(),
            whole_segments: true,
            before: Some(client.get_last_number(path).await.ok()? + 1),
            limit: Some(versions.len().min(PAGE_ENTRY_COUNT_MAX)),
            ..Default::default()
        };
        Some(client.get_changes_page(&query).await.ok()?.changes)
    };
    let changes = join_all(paths.into_iter().map(list_changes)).await.into_iter().flatten();
    changes.flatten().map(|change| (change.id, change.number)).collect()
}

/// Marks the heads of `path` with `@`, and names each version's change, by its id unless it is in
/// `numbers`, and the source of each copy or rename.
fn draw_log(
    path: &FilePath,
    versions: &[Version],
    numbers: &HashMap<ChangeId, u64>,
    text: &mut String,
) {
    let parent_ids: HashSet<VersionId> =
        versions.iter().flat_map(|version| version.parents.iter().copied()).collect();
    let mut graph = Graph::new();
    for version in versions {
        let is_own = version.path.get_folded() == path.get_folded();
        let marker = if is_own && !parent_ids.contains(&version.id) { '@' } else { 'o' };
        *text += &graph.draw_row(version.id, &list_predecessors(version), marker);
        let change = match numbers.get(&version.change) {
            Some(number) => number.to_string(),
            None => format!("{:.SHORT_ID_DIGITS$}", version.change),
        };
        let description = describe_version(version);
        let (id, details) = description.split_at(SHORT_ID_DIGITS);
        *text += &format!("{id}  change {change}{details}");
        if let Some(source) = &version.copied_from {
            // `resolve` and `restore` copy from a version of the same file.
            *text += &match source.path == version.path.as_str() {
                true => format!("  (content of {:.SHORT_ID_DIGITS$})", source.id),
                false => format!("  (from {})", escape_text(&source.path)),
            };
        }
        text.push('\n');
    }
}

fn describe_file(file: &ListedFile) -> String {
    let path = escape_text(file.path.as_str());
    let Some(head) = file.heads.iter().max_by_key(|head| head.time) else { return path };
    let size = match (head.deleted, head.purged) {
        (true, _) => "deleted".into(),
        (_, true) => "purged".into(),
        _ => format_bytes(head.size),
    };
    let (id, time) = (head.id, head.time.strftime(TIME_FORMAT));
    let line = format!("{id:.SHORT_ID_DIGITS$}  {time}  {size:>11}  {path}");
    match file.heads.len() {
        1 => line,
        head_count => format!("{line}  ({head_count} heads)"),
    }
}

pub async fn print_listing(
    arguments: ListArguments,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let client = context.create_client()?;
    let prefix = locate_path(&arguments.prefix.unwrap_or_default(), &client).await?;
    let options = ListOptions { includes_deleted: arguments.deleted, at: arguments.at };
    let files = client.list_files(&prefix, &options).await?.files;
    #[derive(serde::Serialize)]
    struct Files<'a> {
        files: &'a [ListedFile],
    }
    context.print(&Files { files: &files }, |text| {
        text.extend(files.iter().map(|file| describe_file(file) + "\n"));
    })?;
    Ok(ExitStatus::Done)
}
