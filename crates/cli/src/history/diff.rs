//! `diff`: the files that differ between two changes or tags, and unsaved work.

use std::path::PathBuf;

use clap::Args;
use deltastore_client::{
    ChangeSelector, Client, FileDifference, Revision, TreeSelector, Version, VersionReference,
    ignore_error, normalize_prefix,
};
use deltastore_model::{ContentHash, ErrorCode, FilePath, VersionId};
use deltastore_workspace::{FileMode, commands};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde_json::json;

use super::patch::format_patch;
use super::select_prefix;
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::{write_line, write_patch};
use crate::workspace::Session;
use crate::workspace::store_paths::{PathScope, check_path};

/// Marks a tag whose name looks like a change number or id.
const TAG_MARKER: &str = "tag:";
pub const CONCURRENT_PATCH_COUNT: usize = 8;

#[derive(Args)]
pub struct DiffArguments {
    /// Two change numbers, change ids or tags (`tag:NAME` is always a tag), two version ids with `--prefix FILE`, or one path for its unsaved work
    #[arg(value_name = "A B", num_args = 0..=2)]
    revisions: Vec<String>,
    /// Show the unsaved work of these files or directories [default: the whole workspace]
    #[arg(last = true, conflicts_with = "revisions")]
    paths: Vec<PathBuf>,
    /// Compare this file or directory [default: the prefix of the workspace, or else of a tag]
    #[arg(long)]
    prefix: Option<String>,
    /// Compare the directory at A with this one at B, such as a branch; without A and B, their heads
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "paths")]
    to_prefix: Option<String>,
    /// Also show the changed lines of text files
    #[arg(long, short)]
    patch: bool,
}

#[derive(Serialize)]
struct Head {
    id: VersionId,
    hash: Option<ContentHash>,
    size: u64,
}

#[derive(Serialize)]
struct ChangedFile {
    path: FilePath,
    kind: &'static str,
    from: Vec<Head>,
    to: Vec<Head>,
    #[serde(skip_serializing_if = "Option::is_none")]
    patch: Option<String>,
}

async fn resolve_revision(client: &Client, prefix: &str, text: &str) -> anyhow::Result<Revision> {
    Ok(match text.parse() {
        Ok(ChangeSelector::Number(number)) => Revision::Number(number),
        Ok(id) => {
            let position =
                ignore_error(client.get_position(prefix, id).await, ErrorCode::NotFound)?;
            let message = format!(
                "id={text} names no change; to compare versions that `log` lists, add `--prefix FILE`"
            );
            Revision::Number(position.ok_or(ErrorCode::NotFound.with_message(message))?.number)
        }
        Err(_) => Revision::Tag(get_tag_name(text).into()),
    })
}

/// Returns the version that `text` names in the history of the file `prefix`, if there is one.
async fn find_version(
    client: &Client,
    prefix: &str,
    text: &str,
) -> anyhow::Result<Option<Version>> {
    let (Ok(path), Ok(ChangeSelector::Id(_))) = (FilePath::parse(prefix), text.parse()) else {
        return Ok(None);
    };
    Ok(ignore_error(client.resolve_version(&path, text).await, ErrorCode::NotFound)?)
}

/// Returns the heads of the file `prefix` that `text` names: `version`, or else those of a revision.
async fn list_heads(
    client: &Client,
    prefix: &str,
    text: &str,
    version: Option<Version>,
) -> anyhow::Result<Vec<Version>> {
    if let Some(version) = version {
        return Ok(vec![version]);
    }
    let (path, revision) =
        (FilePath::parse(prefix)?, resolve_revision(client, prefix, text).await?);
    let files = client.compare_trees(prefix, &Revision::Number(0), &revision).await?;
    let file = files.into_iter().find(|file| file.path.get_folded() == path.get_folded());
    Ok(file.map(|file| file.to).unwrap_or_default())
}

async fn compare_revisions(
    client: &Client,
    prefix: &str,
    [from, to]: [&str; 2],
) -> anyhow::Result<Vec<FileDifference<Version>>> {
    match tokio::try_join!(find_version(client, prefix, from), find_version(client, prefix, to))? {
        (None, None) => {
            let from = resolve_revision(client, prefix, from).await?;
            let to = resolve_revision(client, prefix, to).await?;
            Ok(client.compare_trees(prefix, &from, &to).await?)
        }
        (from_version, to_version) => Ok(vec![FileDifference {
            path: FilePath::parse(prefix)?,
            from: list_heads(client, prefix, from, from_version).await?,
            to: list_heads(client, prefix, to, to_version).await?,
        }]),
    }
}

/// Compares the directory `prefixes[0]` with `prefixes[1]`, at `revisions` if there are two.
async fn compare_directories(
    client: &Client,
    prefixes: [&str; 2],
    revisions: &[String],
) -> anyhow::Result<Vec<FileDifference<Version>>> {
    let open_tree = async |index: usize| {
        let prefix = normalize_prefix(prefixes[index])?;
        check_path(client, &prefix).await?;
        let selector = match revisions.get(index) {
            Some(text) => resolve_revision(client, &prefix, text).await?.into(),
            None => TreeSelector::Heads,
        };
        anyhow::Ok(client.open_tree(&prefix, &selector).await?)
    };
    let (from, to) = tokio::try_join!(open_tree(0), open_tree(1))?;
    Ok(client.compare_directories(&from, &to, false).await?)
}

fn get_tag_name(text: &str) -> &str {
    text.strip_prefix(TAG_MARKER).unwrap_or(text)
}

async fn find_scope(client: &Client, arguments: &DiffArguments) -> anyhow::Result<PathScope> {
    if let Some(text) = &arguments.prefix {
        return PathScope::locate(text, client).await;
    }
    let mut revisions = arguments.revisions.iter().rev();
    let tag = revisions.find(|text| text.parse::<ChangeSelector>().is_err());
    let prefix = match (select_prefix(None), tag) {
        (Err(_), Some(tag)) => client.get_tag(get_tag_name(tag)).await?.tag.prefix,
        (prefix, _) => prefix?,
    };
    Ok(PathScope { prefix })
}

/// Returns what a workspace can get from `heads`; nothing if they are all deletions.
fn list_values(heads: &[Version]) -> Vec<Option<(ContentHash, FileMode, &str)>> {
    let mut values: Vec<_> = heads
        .iter()
        .map(|head| {
            Some((head.hash?, FileMode::from_attributes(&head.attributes), head.path.as_str()))
        })
        .collect();
    values.dedup();
    if values == [None] { Vec::new() } else { values }
}

/// Returns `None` for a file that has other versions of the same value.
fn classify_file(file: &FileDifference<Version>) -> Option<&'static str> {
    let (from, to) = (list_values(&file.from), list_values(&file.to));
    match (from.len(), to.len()) {
        _ if from == to => None,
        (_, 2..) => Some("conflict"),
        (0, _) => Some("added"),
        (_, 0) => Some("deleted"),
        _ => Some("modified"),
    }
}

/// Returns the unified difference of the newest heads, if both are text and neither is purged.
pub async fn create_patch(
    client: &Client,
    file: &FileDifference<Version>,
) -> anyhow::Result<Option<String>> {
    if [&file.from, &file.to].iter().any(|heads| heads.last().is_some_and(|head| head.purged)) {
        return Ok(None);
    }
    let read_text =
        async |heads: &[Version]| match heads.last().and_then(VersionReference::from_version) {
            Some(version) => client.read_text(&version).await,
            None => Ok(Some(Vec::new())),
        };
    let (Some(from), Some(to)) = tokio::try_join!(read_text(&file.from), read_text(&file.to))?
    else {
        return Ok(None);
    };
    Ok(Some(format_patch(file.path.as_str(), [&from, &to])))
}

fn write_file(text: &mut String, file: &ChangedFile) {
    write_line(text, &format!("{:<9} {}", file.kind, file.path));
    write_patch(text, file.patch.as_deref().unwrap_or_default());
}

async fn list_differences(
    client: &Client,
    arguments: &DiffArguments,
) -> anyhow::Result<Vec<FileDifference<Version>>> {
    let scope = find_scope(client, arguments).await?;
    if let Some(text) = &arguments.to_prefix {
        let to_prefix = PathScope::locate(text, client).await?.prefix;
        return compare_directories(client, [&scope.prefix, &to_prefix], &arguments.revisions)
            .await;
    }
    let revisions = [0, 1].map(|index| arguments.revisions[index].as_str());
    let mut files = compare_revisions(client, &scope.prefix, revisions).await?;
    if arguments.prefix.is_some() {
        files.retain(|file| scope.contains(&file.path));
        if files.is_empty() {
            check_path(client, &scope.prefix).await?;
        }
    }
    Ok(files)
}

async fn list_changed_files(
    client: &Client,
    arguments: &DiffArguments,
) -> anyhow::Result<Vec<ChangedFile>> {
    let files = list_differences(client, arguments).await?;
    let describe_file = async |(kind, file): (_, FileDifference<Version>)| {
        let patch = if arguments.patch { create_patch(client, &file).await? } else { None };
        let describe_head = |Version { id, hash, size, .. }| Head { id, hash, size };
        let [from, to] =
            [file.from, file.to].map(|heads| heads.into_iter().map(describe_head).collect());
        Ok(ChangedFile { path: file.path, kind, from, to, patch })
    };
    let files = files.into_iter().filter_map(|file| Some((classify_file(&file)?, file)));
    stream::iter(files).map(describe_file).buffered(CONCURRENT_PATCH_COUNT).try_collect().await
}

fn print_unsaved_work(paths: &[PathBuf], context: &Context) -> anyhow::Result<ExitStatus> {
    #[derive(Serialize)]
    struct UnsavedFile {
        #[serde(flatten)]
        change: deltastore_workspace::FileChange,
        #[serde(skip_serializing_if = "Option::is_none")]
        patch: Option<String>,
    }
    let mut session = Session::open_for_reading(context)?;
    let selection = session.select_paths(paths)?;
    let (differences, failures) = session.run_online("diff", async |workspace, depot| {
        commands::list_unsaved_differences(workspace, depot, &selection).await
    })?;
    // A pager can block the output for any time.
    drop(session.workspace);
    let describe_file = |commands::UnsavedDifference { change, texts }| {
        let patch = texts
            .filter(|[from, to]| from != to)
            .map(|[from, to]| format_patch(&change.path, [&from, &to]));
        UnsavedFile { change, patch }
    };
    let files = Vec::from_iter(differences.into_iter().map(describe_file));
    context.print(&json!({"files": files, "failures": failures}), |text| {
        for UnsavedFile { change, patch } in &files {
            session.printer.write_files(text, std::slice::from_ref(change), 1);
            write_patch(text, patch.as_deref().unwrap_or_default());
        }
    })?;
    Ok(session.printer.finish_command(&failures, false))
}

pub fn run_diff(arguments: DiffArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    if arguments.to_prefix.is_some() && arguments.revisions.len() == 1 {
        let message = "--to-prefix needs two changes or tags, one for each directory, or none";
        return Err(ErrorCode::InvalidRequest.with_message(message).into());
    } else if arguments.to_prefix.is_none() && arguments.revisions.len() < 2 {
        let paths = arguments.revisions.into_iter().map(PathBuf::from).chain(arguments.paths);
        return print_unsaved_work(&Vec::from_iter(paths), context);
    }
    let files = context.block_on(list_changed_files(&context.create_client()?, &arguments))?;
    context.print(&json!({"files": files}), |text| {
        files.iter().for_each(|file| write_file(text, file))
    })?;
    Ok(ExitStatus::Done)
}
