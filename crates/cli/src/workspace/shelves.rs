//! `shelve`, `unshelve`, `shelf`, and `--shelf` of `clone` and `sync`.

use std::collections::HashSet;
use std::path::PathBuf;

use clap::{Args, Subcommand};
use deltastore_client::{
    Client, FileDifference, Shelf, ShelfSummary, ShelvedFile, normalize_prefix,
};
use deltastore_model::{Origin, ShelfName};
use deltastore_workspace::commands::{self, SyncOptions, UnshelveOptions};
use deltastore_workspace::{
    Depot, Selection, SyncReport, UnshelveReport, Workspace, quote_argument,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::arguments::{SaveArguments, TargetArguments};
use super::store_paths::convert_separators;
use super::{Printer, Session, create_save_options};
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::history::{OnMergeConflict, create_patch};
use crate::output::{
    TIME_FORMAT, format_bytes, format_count, print_warning, write_line, write_patch,
};

const CONCURRENT_PATCH_COUNT: usize = 16;

#[derive(Args)]
pub struct UnshelveArguments {
    /// USER/NUMBER, as `shelve` printed it
    name: ShelfName,
    /// Files or directories [default: all of the shelf]
    paths: Vec<PathBuf>,
    /// What to do with a file that has other edits and does not merge
    #[arg(long, value_enum, default_value = "fail")]
    on_conflict: OnMergeConflict,
    /// Change lockable and pinned files without a lock, as for a review
    #[arg(long)]
    no_lock: bool,
}

#[derive(Subcommand)]
pub enum ShelfCommand {
    /// List your shelves, newest first
    List {
        /// Only those with a file in this directory of the store
        prefix: Option<String>,
        /// List those of this user instead
        #[arg(long)]
        user: Option<String>,
        /// List those of all users
        #[arg(long, conflicts_with = "user")]
        all: bool,
    },
    /// Show one shelf with its files
    Show {
        /// USER/NUMBER
        name: ShelfName,
        /// Also show the changed lines of text files
        #[arg(short, long)]
        patch: bool,
    },
    /// Delete a shelf of yours; for an admin, of anyone
    Delete {
        /// USER/NUMBER
        name: ShelfName,
    },
}

pub fn run_shelve(session: &mut Session, arguments: &SaveArguments) -> anyhow::Result<ExitStatus> {
    let options = create_save_options(arguments, session)?;
    let selection = session.select_paths(&arguments.paths)?;
    let report = session.run_online("shelve", async |workspace, depot| {
        commands::shelve_files(workspace, depot, &selection, &options).await
    })?;
    let summary = match &report.shelf {
        Some(name) => format!("Shelved {} as {name}", format_count(report.files.len(), "file")),
        None => "No unsaved changes.".into(),
    };
    session.printer.print_versions(&report, &summary)
}

/// Returns the shelf `name`, which can be applied in a workspace of `prefix`.
fn fetch_shelf(context: &Context, name: &ShelfName, prefix: &str) -> anyhow::Result<Shelf> {
    let (client, prefix) = (context.create_client()?, normalize_prefix(prefix)?);
    let shelf = context.block_on(client.get_shelf(name, &prefix))?;
    commands::check_shelf(&shelf, &prefix)?;
    Ok(shelf)
}

pub fn fetch_target_shelf(
    context: &Context,
    target: &TargetArguments,
    prefix: &str,
) -> anyhow::Result<Option<Shelf>> {
    target.shelf.as_ref().map(|name| fetch_shelf(context, name, prefix)).transpose()
}

/// Syncs the selected files, and then merges `shelf` into them unless one of them has failed.
pub async fn sync_with_shelf(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    options: &SyncOptions,
    shelf: Option<Shelf>,
) -> deltastore_client::Result<SyncReport> {
    let mut report = commands::sync_files(workspace, depot, selection, options).await?;
    if let Some(shelf) = shelf.filter(|_| report.failures.is_empty()) {
        commands::add_shelf_to_sync(workspace, depot, &shelf, selection, &mut report).await?;
    }
    Ok(report)
}

impl Printer<'_> {
    pub(super) fn write_unshelved(&self, text: &mut String, report: &UnshelveReport, limit: usize) {
        let UnshelveReport { shelf, conflicts, unmergeable, edit, .. } = report;
        self.write_edit(text, edit, limit);
        for path in conflicts.iter().chain(unmergeable) {
            write_line(text, &format!("conflict  {}", self.format_path(path)));
        }
        let name = &shelf.name;
        let summary = if !unmergeable.is_empty() {
            format!(
                "Shelf {name} was not applied: these files differ from the versions that it started \
                 from, and cannot be merged. If they are outdated, run `deltastore sync` first. Otherwise \
                 run `deltastore unshelve {}` with `--on-conflict keep` or `--on-conflict take`.",
                quote_argument(name)
            )
        } else if !conflicts.is_empty() {
            format!(
                "Shelf {name} overlaps other edits. Edit the lines between the conflict markers."
            )
        } else if !edit.failures.is_empty() {
            format!("Shelf {name} is applied only in part.")
        } else if edit.files.is_empty() {
            format!("Shelf {name} needed no change of a working file.")
        } else {
            format!("Applied shelf {name} as unsaved changes.")
        };
        write_line(text, &summary);
    }

    pub(super) fn finish_unshelving(&self, report: &UnshelveReport) -> ExitStatus {
        if report.has_other_files {
            let name = &report.shelf.name;
            print_warning(&format!("shelf {name} also has files outside this workspace"));
        }
        let has_conflicts = !(report.conflicts.is_empty() && report.unmergeable.is_empty());
        self.finish_edit(&report.edit, has_conflicts)
    }
}

pub fn run_unshelve(
    session: &mut Session,
    arguments: UnshelveArguments,
) -> anyhow::Result<ExitStatus> {
    let UnshelveArguments { name, paths, on_conflict, no_lock } = arguments;
    let (context, selection) = (session.context, session.select_paths(&paths)?);
    let shelf = fetch_shelf(context, &name, session.workspace.get_prefix())?;
    let options = UnshelveOptions { policy: on_conflict.into(), skips_locks: no_lock };
    let report = session.run_online("unshelve", async |workspace, depot| {
        commands::unshelve_files(workspace, depot, &shelf, &selection, options).await
    })?;
    context.print(&report, |text| session.printer.write_unshelved(text, &report, usize::MAX))?;
    Ok(session.printer.finish_unshelving(&report))
}

fn write_summary(text: &mut String, shelf: &ShelfSummary) {
    let ShelfSummary { name, depot, site, message, .. } = shelf;
    let (time, subject) = (shelf.time.strftime(TIME_FORMAT), message.lines().next());
    write_line(text, &format!("{name}  {time}  {depot}/ at {site}  {}", subject.unwrap_or("")));
}

fn write_file(text: &mut String, ShelvedFile { version, base, .. }: &ShelvedFile) {
    let kind = match (version.deleted, base, version.origin) {
        (true, ..) => "deleted",
        (_, _, Some(Origin::Rename)) => "renamed",
        (_, Some(_), _) => "modified",
        (_, None, _) => "added",
    };
    let size = version.hash.map(|_| format!("  {}", format_bytes(version.size)));
    let source = version.copied_from.as_ref().map(|source| format!("  (from {})", source.path));
    let (size, source) = (size.unwrap_or_default(), source.unwrap_or_default());
    let mark = if version.purged { "  (purged)" } else { "" };
    write_line(text, &format!("{kind:<9} {}{size}{source}{mark}", version.path));
}

/// Returns the patch of each of `files` that is text. That of a rename starts from its source.
async fn create_patches(
    client: &Client,
    files: &[ShelvedFile],
) -> anyhow::Result<Vec<Option<String>>> {
    let is_rename = |file: &&ShelvedFile| file.version.origin == Some(Origin::Rename);
    let sources = files.iter().filter(is_rename).filter_map(|file| Some(file.source.as_ref()?.id));
    let renamed_ids = HashSet::<_>::from_iter(sources);
    let create_file_patch = async |file: &ShelvedFile| {
        let base = file.base.as_ref().filter(|base| !renamed_ids.contains(&base.id));
        let from = if is_rename(&file) { file.source.as_ref() } else { base };
        if from.and_then(|version| version.hash) == file.version.hash {
            return Ok(None);
        }
        let (from, to) = (Vec::from_iter(from.cloned()), vec![file.version.clone()]);
        create_patch(client, &FileDifference { path: file.version.path.clone(), from, to }).await
    };
    stream::iter(files).map(create_file_patch).buffered(CONCURRENT_PATCH_COUNT).try_collect().await
}

async fn show_shelf(context: &Context, name: &ShelfName, has_patches: bool) -> anyhow::Result<()> {
    let client = context.create_client()?;
    let shelf = client.get_shelf(name, "").await?;
    let patches =
        if has_patches { create_patches(&client, &shelf.files).await? } else { Vec::new() };
    let mut document = json!({"shelf": shelf.summary, "is_partial": shelf.is_partial});
    if context.json {
        document["files"] = json!(shelf.files);
        for (index, patch) in patches.iter().enumerate() {
            document["files"][index]["patch"] = json!(patch);
        }
    }
    context.print(&document, |text| {
        write_summary(text, &shelf.summary);
        for line in shelf.summary.message.lines().skip(1) {
            write_line(text, &format!("    {line}"));
        }
        for (index, file) in shelf.files.iter().enumerate() {
            write_file(text, file);
            patches.get(index).into_iter().flatten().for_each(|patch| write_patch(text, patch));
        }
        if shelf.is_partial {
            write_line(text, "The shelf has more files, which your token may not read.");
        }
    })
}

pub async fn run_shelf(command: ShelfCommand, context: &Context) -> anyhow::Result<ExitStatus> {
    match command {
        ShelfCommand::List { prefix, mut user, all } => {
            let client = context.create_client()?;
            if user.is_none() && !all {
                user = Some(client.get_grant().await?.user);
            }
            let prefix = prefix.map(|text| normalize_prefix(&convert_separators(&text)));
            let prefix = prefix.transpose()?.unwrap_or_default();
            let shelves = client.list_shelves(&prefix, user.as_deref()).await?;
            context.print(&json!({"shelves": shelves}), |text| {
                shelves.iter().for_each(|shelf| write_summary(text, shelf))
            })?;
        }
        ShelfCommand::Show { name, patch } => show_shelf(context, &name, patch).await?,
        ShelfCommand::Delete { name } => {
            context.create_client()?.delete_shelf(&name).await?;
            context.print(&json!({"deleted": name.to_string()}), |text| {
                write_line(text, &format!("Deleted shelf {name}."))
            })?;
        }
    }
    Ok(ExitStatus::Done)
}
