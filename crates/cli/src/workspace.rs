//! The commands that create and use workspaces.

mod arguments;
mod import;
mod locks;
mod merge_tool;
mod print;
mod print_merge;
mod session;
mod shelves;
pub mod store_paths;
mod templates;

use std::cell::RefCell;
use std::collections::HashMap;
use std::path::{Path, PathBuf};

use deltastore_client::{Error, normalize_prefix};
use deltastore_model::fold_path;
use deltastore_workspace::commands::{
    self, MergeInputs, MergeTool, ResolveOptions, SaveOptions, StalePolicy, SyncOptions,
};
use deltastore_workspace::{Remote, STATE_DIRECTORY, Selection, Workspace, find_root};
use serde_json::json;

use self::arguments::{CloneArguments, InnerCommand, SaveArguments, TargetArguments};
pub use self::arguments::{Command, parse_time};
use self::merge_tool::run_merge_tool;
pub use self::print::{LISTED_FILE_COUNT_MAX, Printer};
pub use self::session::Session;
use self::session::run_online;
use self::shelves::{fetch_target_shelf, sync_with_shelf};
use self::templates::{Template, write_patterns};
use crate::content_cache::attach_content_cache;
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::history::merge::resolve_merge;
use crate::output::{ProgressBar, ask_question, can_ask, escape_text};

/// Runs `operation` with a connection, and with a bar from `create_bar` for each transfer.
fn run_with_bars<T>(
    context: &Context,
    create_bar: impl Fn(u64) -> ProgressBar,
    operation: impl AsyncFnOnce(Remote<'_>) -> deltastore_client::Result<T>,
) -> anyhow::Result<T> {
    let (client, bar) = (attach_content_cache(context.create_client()?)?, RefCell::new(None));
    let start_progress = |total| bar.borrow_mut().insert(create_bar(total)).get_progress();
    Ok(context.block_on(operation(Remote { client: &client, start_progress: &start_progress }))?)
}

pub fn run_command(command: Command, context: &Context) -> anyhow::Result<ExitStatus> {
    match command {
        Command::Init { prefix, templates } => run_init(&prefix, &templates, context),
        Command::Locks { prefix } => locks::list_locks(prefix, context),
        Command::Clone(arguments) => run_clone(arguments, context),
        Command::Switch { prefix } => run_switch(&prefix, context),
        Command::Status { paths, remote, ignored } => run_status(&paths, remote, ignored, context),
        Command::Unlock { paths, force } => locks::run_unlock(&paths, force, context),
        Command::Inner(command) => run_inner(Session::open(context)?, command),
        Command::Shelf(command) => context.block_on(shelves::run_shelf(command, context)),
        Command::Import(command) => import::run_import(command, context),
    }
}

fn run_init(prefix: &str, templates: &[Template], context: &Context) -> anyhow::Result<ExitStatus> {
    // The patterns come first, so that `init` can be repeated after a failure.
    let directory = std::env::current_dir()?;
    if !templates.is_empty() && find_root(&directory).is_none() {
        normalize_prefix(prefix)?;
        write_patterns(&directory, templates)?;
    }
    let workspace = Workspace::create(Path::new("."), prefix)?;
    let (prefix, root) = (workspace.get_prefix(), workspace.get_display_root().to_string_lossy());
    context.print(&json!({"prefix": prefix, "root": root}), |text| {
        *text = escape_text(&format!("{root} now tracks {prefix}")) + "\n";
    })?;
    Ok(ExitStatus::Done)
}

/// Converts `target`, whose included paths are relative to `directory`.
fn convert_target(
    workspace: &Workspace,
    directory: &Path,
    target: TargetArguments,
) -> deltastore_client::Result<SyncOptions> {
    let paths = target.included.iter().map(|path| workspace.convert_path(directory, path));
    let paths = paths.collect::<Result<Vec<_>, _>>()?;
    let included = (!paths.is_empty()).then(|| Selection::new(&paths));
    Ok(SyncOptions { included, ..target.into() })
}

fn run_clone(arguments: CloneArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    let CloneArguments { prefix, directory, target } = arguments;
    let shelf = fetch_target_shelf(context, &target, &prefix)?;
    let (existed, state_directory) = (directory.exists(), directory.join(STATE_DIRECTORY));
    let was_workspace = state_directory.exists();
    let mut workspace = Workspace::create_for_clone(&directory, &prefix)?;
    let result = run_online(context, &mut workspace, "clone", async |workspace, depot| {
        let options = convert_target(workspace, workspace.get_root(), target)?;
        let report =
            sync_with_shelf(workspace, depot, &Selection::select_all(), &options, shelf).await?;
        Ok((report, options))
    });
    let prefix = workspace.get_prefix().to_owned();
    drop(workspace);
    let result = result.and_then(|(report, options)| {
        if report.is_empty {
            let client = context.create_client()?;
            context.block_on(store_paths::check_empty_clone(&client, &prefix, &options.target))?;
        }
        Ok((report, options.on_conflict))
    });
    if result.is_err() && !was_workspace && std::fs::read_dir(&directory)?.count() == 1 {
        std::fs::remove_dir_all(&state_directory)?;
        if !existed {
            std::fs::remove_dir(&directory)?;
        }
    }
    let (report, policy) = result?;
    Printer::new(context, "").print_sync(&report, policy)
}

fn run_switch(prefix: &str, context: &Context) -> anyhow::Result<ExitStatus> {
    let mut session = Session::open(context)?;
    let report = session.run_online("switch", async |workspace, depot| {
        commands::switch_branch(workspace, depot, prefix).await
    })?;
    session.printer.print_sync(&report, Default::default())
}

fn confirm_renames(pairs: &[(&str, &str)]) -> bool {
    let describe_pair =
        |(old, new): &(&str, &str)| escape_text(&format!("  {old} -> {new}")) + "\n";
    let lines = String::from_iter(pairs.iter().map(describe_pair));
    let question = format!("These new files resemble deleted ones:\n{lines}Save them as renames?");
    ask_question(&question).unwrap_or(false)
}

fn create_save_options(
    arguments: &SaveArguments,
    session: &Session,
) -> anyhow::Result<SaveOptions> {
    let (context, mut loaded_versions) = (session.context, HashMap::new());
    for (path, id) in &arguments.loaded {
        anyhow::ensure!(path.is_file(), "--loaded names path={path:?}, which is no file");
        loaded_versions.insert(fold_path(&session.convert_path(path)?), *id);
    }
    Ok(SaveOptions {
        loaded_versions,
        message: arguments.message.clone(),
        allows_mass_deletion: arguments.allow_mass_deletion,
        allows_busy_files: arguments.allow_busy,
        on_stale: match (arguments.trust_parents, arguments.save_stale) {
            (true, _) => StalePolicy::Trust,
            (_, true) => StalePolicy::Conflict,
            _ => StalePolicy::Ask,
        },
        is_forced: arguments.force,
        confirm_renames: match arguments.accept_renames {
            true => Some(|_| true),
            false => (can_ask() && !context.json).then_some(confirm_renames),
        },
        ..SaveOptions::default()
    })
}

fn run_save(
    session: &mut Session,
    paths: &[PathBuf],
    options: SaveOptions,
) -> anyhow::Result<ExitStatus> {
    let selection = session.select_paths(paths)?;
    let report = session.run_online("save", async |workspace, depot| {
        commands::save_files(workspace, depot, &selection, &options).await
    })?;
    let may_ask = report.missing_count > 0 && report.changes.is_empty() && !session.context.json;
    let question =
        format!("{} files are missing here. Delete them for everyone?", report.missing_count);
    if may_ask && ask_question(&question)? {
        return run_save(session, paths, SaveOptions { allows_mass_deletion: true, ..options });
    }
    session.printer.print_save(&report)
}

fn run_status(
    paths: &[PathBuf],
    is_remote: bool,
    lists_ignored: bool,
    context: &Context,
) -> anyhow::Result<ExitStatus> {
    let mut session = Session::open_for_reading(context)?;
    let selection = session.select_paths(paths)?;
    let mut report = match is_remote {
        true => session.run_online("status", async |workspace, depot| {
            commands::fetch_status(workspace, depot, &selection).await
        })?,
        false => commands::get_status(&mut session.workspace, &selection)?,
    };
    if lists_ignored {
        report.ignored = Some(commands::list_ignored_paths(&session.workspace, &selection)?);
    }
    // A pager can block the output for any time.
    drop(session.workspace);
    session.printer.print_status(&report)
}

fn run_inner(mut session: Session, command: InnerCommand) -> anyhow::Result<ExitStatus> {
    let report = match command {
        InnerCommand::Save { arguments, keep_open, completes } => {
            let mut options = create_save_options(&arguments, &session)?;
            (options.keeps_open, options.completed_operation) = (keep_open, completes);
            return run_save(&mut session, &arguments.paths, options);
        }
        InnerCommand::Shelve(arguments) => return shelves::run_shelve(&mut session, &arguments),
        InnerCommand::Unshelve(arguments) => return shelves::run_unshelve(&mut session, arguments),
        InnerCommand::Sync { paths, target, exact, force } => {
            let shelf =
                fetch_target_shelf(session.context, &target, session.workspace.get_prefix())?;
            let options = convert_target(&session.workspace, &session.current_directory, target)?;
            let (selection, options) = (
                session.select_paths(&paths)?,
                SyncOptions { is_exact: exact, is_forced: force, ..options },
            );
            let report = session.run_online("sync", async |workspace, depot| {
                sync_with_shelf(workspace, depot, &selection, &options, shelf).await
            })?;
            return session.printer.print_sync(&report, options.on_conflict);
        }
        InnerCommand::Edit { paths, close, no_lock, accept_update } => {
            let paths = session.convert_paths(&paths)?;
            let report = locks::run_edit(&mut session, &paths, close, no_lock)?;
            return locks::print_locks(&session, &report, accept_update);
        }
        InnerCommand::Lock { paths, accept_update } => {
            let paths = session.convert_paths(&paths)?;
            let report = session.run_online("lock", async |workspace, depot| {
                commands::lock_paths(workspace, depot, &paths).await
            })?;
            return locks::print_locks(&session, &report, accept_update);
        }
        InnerCommand::Resolve { path, take, message, into, tool, force } => {
            let path = session.convert_path(&path)?;
            let destination = into.map(|path| session.convert_path(&path)).transpose()?;
            let run_tool = tool.map(|tool| {
                move |inputs: MergeInputs| {
                    run_merge_tool(&tool, inputs)
                        .map_err(|error| Error::from_io(Path::new(&tool), error))
                }
            });
            let tool = run_tool.as_ref().map(|run_tool| run_tool as MergeTool);
            let options = ResolveOptions { message, take, is_forced: force, destination, tool };
            if let Some(status) = resolve_merge(&mut session, &path, &options)? {
                return Ok(status);
            }
            let report = session.run_online("resolve", async |workspace, depot| {
                commands::resolve_file(workspace, depot, &path, &options).await
            })?;
            return session.printer.print_resolve(&report);
        }
        InnerCommand::Revert { paths } => {
            let selection = session.select_paths(&paths)?;
            let report = session.run_online("revert", async |workspace, depot| {
                commands::revert_files(workspace, depot, &selection).await
            })?;
            return session.printer.print_sync(&report, Default::default());
        }
        InnerCommand::Restore { path, version, tree, on_conflict, force } => {
            let path = session.convert_path(&path)?;
            let (selection, target) = (Selection::new(&[&path]), tree.into());
            session.run_online("restore", async |workspace, depot| match version {
                Some(id) => commands::restore_file(workspace, depot, &path, &id, force).await,
                None => {
                    commands::restore_tree(
                        workspace,
                        depot,
                        &selection,
                        (&target, on_conflict.into()),
                        force,
                    )
                    .await
                }
            })
        }
        InnerCommand::Mv { source, destination, locking } => {
            let [source, destination] =
                [session.convert_path(&source)?, session.convert_path(&destination)?];
            session.run_anywhere(locking.no_lock, async |workspace, depot| {
                commands::move_path(workspace, depot, &source, &destination).await
            })
        }
        InnerCommand::Cp { source, destination, locking } => {
            let [source, destination] =
                [session.convert_path(&source)?, session.convert_path(&destination)?];
            session.run_anywhere(locking.no_lock, async |workspace, depot| {
                commands::copy_path(workspace, depot, &source, &destination).await
            })
        }
        InnerCommand::Rm { paths, force, locking } => {
            let paths = session.convert_paths(&paths)?;
            if locking.no_lock && !force {
                session.run_anywhere(false, async |workspace, depot| {
                    commands::check_removal(workspace, depot, &paths).await
                })?;
            }
            session.run_anywhere(locking.no_lock, async |workspace, depot| {
                commands::remove_paths(workspace, depot, &paths, force).await
            })
        }
    };
    session.printer.print_unsaved(&report?)
}
