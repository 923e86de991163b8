//! The commands that create and use workspaces.

mod arguments;
mod import;
mod locks;
mod print;
mod templates;

use std::cell::RefCell;
use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};

use deltastore_workspace::{
    Remote, ResolveOptions, STATE_DIRECTORY, SaveOptions, Selection, SyncOptions, Workspace,
};
use serde_json::json;

use self::arguments::{CloneArguments, InnerCommand, TargetArguments};
pub use self::arguments::{Command, parse_time};
pub use self::print::Printer;
use self::templates::Template;
use crate::context::Context;
use crate::exit_status::ExitStatus;
use crate::output::{ProgressBar, escape_text};

/// Runs `operation` with a connection, and with a bar from `create_bar` for each transfer.
fn run_with_bars<T>(
    context: &Context,
    create_bar: impl Fn(u64) -> ProgressBar,
    operation: impl AsyncFnOnce(Remote<'_>) -> deltastore_client::Result<T>,
) -> anyhow::Result<T> {
    let (client, bar) = (context.create_client()?, RefCell::new(None));
    let start_progress = |total| bar.borrow_mut().insert(create_bar(total)).get_progress();
    Ok(context.block_on(operation(Remote { client: &client, start_progress: &start_progress }))?)
}

pub fn run_remote<T>(
    context: &Context,
    label: &str,
    operation: impl AsyncFnOnce(Remote<'_>) -> deltastore_client::Result<T>,
) -> anyhow::Result<T> {
    run_with_bars(context, |total_bytes| ProgressBar::new(label, total_bytes), operation)
}

pub fn run_command(command: Command, context: &Context) -> anyhow::Result<ExitStatus> {
    match command {
        Command::Init { prefix, templates } => run_init(&prefix, &templates, context),
        Command::Locks { prefix } => locks::list_locks(prefix, context),
        Command::Clone(arguments) => run_clone(arguments, context),
        Command::Inner(command) => Session::open(context)?.run_command(command),
        Command::Import(command) => import::run_import(command, context),
    }
}

fn run_init(prefix: &str, templates: &[Template], context: &Context) -> anyhow::Result<ExitStatus> {
    let workspace = Workspace::create(Path::new("."), prefix)?;
    templates.iter().try_for_each(|template| template.write_patterns(workspace.get_root()))?;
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

/// Asks a user at a terminal whether `missing_count` files are to be deleted.
fn confirm_deletion(missing_count: usize) -> anyhow::Result<bool> {
    if !(io::stdin().is_terminal() && io::stderr().is_terminal()) {
        return Ok(false);
    }
    eprint!("{missing_count} files are missing here. Delete them for everyone? [y/N] ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}

fn run_clone(arguments: CloneArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    let CloneArguments { prefix, directory, target } = arguments;
    let (existed, state_directory) = (directory.exists(), directory.join(STATE_DIRECTORY));
    let was_workspace = state_directory.exists();
    let mut workspace = Workspace::create_for_clone(&directory, &prefix)?;
    let result = run_remote(context, "clone", async |remote| {
        let options = convert_target(&workspace, workspace.get_root(), target)?;
        let report = workspace.sync_files(remote, &Selection::select_all(), &options).await?;
        Ok((report, options.on_conflict))
    });
    drop(workspace);
    if result.is_err() && !was_workspace && std::fs::read_dir(&directory)?.count() == 1 {
        std::fs::remove_dir_all(&state_directory)?;
        if !existed {
            std::fs::remove_dir(&directory)?;
        }
    }
    let (report, policy) = result?;
    Printer::new(context, "").print_sync(&report, policy)
}

/// The workspace around the current directory.
struct Session<'a> {
    context: &'a Context,
    workspace: Workspace,
    current_directory: PathBuf,
    printer: Printer<'a>,
}

impl<'a> Session<'a> {
    fn open(context: &'a Context) -> anyhow::Result<Self> {
        let current_directory = std::env::current_dir().map_err(|error| {
            anyhow::anyhow!(
                "the current directory was removed or is unreadable ({error}); change to another"
            )
        })?;
        let workspace = Workspace::open(&current_directory)?;
        let relative_directory = workspace.convert_path(&current_directory, Path::new(""))?;
        let printer = Printer::new(context, &relative_directory);
        Ok(Self { context, workspace, current_directory, printer })
    }

    fn convert_path(&self, path: &Path) -> anyhow::Result<String> {
        Ok(self.workspace.convert_path(&self.current_directory, path)?)
    }

    fn convert_paths(&self, paths: &[PathBuf]) -> anyhow::Result<Vec<String>> {
        let expanded = paths.iter().map(|path| self.expand_path(path));
        Ok(expanded.collect::<anyhow::Result<Vec<_>>>()?.concat())
    }

    /// Expands wildcards on Windows, where no shell does that and no name contains one.
    fn expand_path(&self, path: &Path) -> anyhow::Result<Vec<String>> {
        let has_wildcard = |path: &&Path| {
            path.file_name().is_some_and(|name| name.to_string_lossy().contains(['*', '?']))
        };
        match path.ancestors().filter(has_wildcard).last().and_then(Path::parent) {
            Some(directory) if cfg!(windows) => {
                let pattern = path.strip_prefix(directory)?.to_string_lossy().replace('\\', "/");
                Ok(self.workspace.expand_wildcards(&self.convert_path(directory)?, &pattern)?)
            }
            _ => Ok(vec![self.convert_path(path)?]),
        }
    }

    fn select_paths(&self, paths: &[PathBuf]) -> anyhow::Result<Selection> {
        Ok(Selection::new(&self.convert_paths(paths)?))
    }

    fn run_save(&mut self, paths: &[PathBuf], options: SaveOptions) -> anyhow::Result<ExitStatus> {
        let selection = self.select_paths(paths)?;
        let report = run_remote(self.context, "save", async |remote| {
            self.workspace.save_files(remote, &selection, &options).await
        })?;
        let may_ask = report.missing_count > 0 && report.changes.is_empty() && !self.context.json;
        if may_ask && confirm_deletion(report.missing_count)? {
            return self.run_save(paths, SaveOptions { allows_mass_deletion: true, ..options });
        }
        self.printer.print_save(&report)
    }

    fn run_command(mut self, command: InnerCommand) -> anyhow::Result<ExitStatus> {
        let context = self.context;
        match command {
            InnerCommand::Status { paths, remote } => {
                let selection = self.select_paths(&paths)?;
                let report = match remote {
                    true => context.block_on(
                        self.workspace.fetch_status(&context.create_client()?, &selection),
                    ),
                    false => self.workspace.get_status(&selection),
                };
                self.printer.print_status(&report?)
            }
            InnerCommand::Save {
                paths,
                message,
                keep_open,
                allow_mass_deletion,
                trust_parents,
                force,
            } => {
                let (keeps_open, allows_mass_deletion) = (keep_open, allow_mass_deletion);
                self.run_save(
                    &paths,
                    SaveOptions {
                        message,
                        keeps_open,
                        allows_mass_deletion,
                        trusts_parents: trust_parents,
                        is_forced: force,
                    },
                )
            }
            InnerCommand::Sync { paths, target, exact } => {
                let options = convert_target(&self.workspace, &self.current_directory, target)?;
                let (selection, options) =
                    (self.select_paths(&paths)?, SyncOptions { is_exact: exact, ..options });
                let report = run_remote(context, "sync", async |remote| {
                    self.workspace.sync_files(remote, &selection, &options).await
                })?;
                self.printer.print_sync(&report, options.on_conflict)
            }
            InnerCommand::Edit { paths, close, no_lock } => {
                let paths = self.convert_paths(&paths)?;
                self.run_edit(&paths, close, no_lock)
            }
            InnerCommand::Lock { paths } => {
                let paths = self.convert_paths(&paths)?;
                let report = run_remote(context, "lock", async |remote| {
                    self.workspace.lock_paths(remote, &paths).await
                })?;
                self.print_locks(&report)
            }
            InnerCommand::Unlock { paths, force } => {
                let (paths, client) = (self.convert_paths(&paths)?, context.create_client()?);
                let report =
                    context.block_on(self.workspace.unlock_paths(&client, &paths, force))?;
                self.print_locks(&report)
            }
            InnerCommand::Resolve { path, take, message, into, force } => {
                let path = self.convert_path(&path)?;
                let destination = into.map(|path| self.convert_path(&path)).transpose()?;
                let options = ResolveOptions { message, is_forced: force, destination };
                self.printer.print_resolve(&run_remote(context, "resolve", async |remote| {
                    self.workspace.resolve_file(remote, &path, take.as_deref(), &options).await
                })?)
            }
            InnerCommand::Revert { paths } => {
                let selection = self.select_paths(&paths)?;
                let report = run_remote(context, "revert", async |remote| {
                    self.workspace.revert_files(remote, &selection).await
                })?;
                self.printer.print_sync(&report, Default::default())
            }
            InnerCommand::Restore { path, version, tree, force } => {
                let path = self.convert_path(&path)?;
                let (selection, target) = (Selection::new(&[&path]), tree.into());
                let report = run_remote(context, "restore", async |remote| match version {
                    Some(id) => self.workspace.restore_file(remote, &path, &id, force).await,
                    None => self.workspace.restore_tree(remote, &selection, &target, force).await,
                })?;
                self.printer.print_unsaved(&report.files, &report.failures)
            }
            InnerCommand::Mv { source, destination } => {
                let paths = [self.convert_path(&source)?, self.convert_path(&destination)?];
                self.printer.print_unsaved(&self.workspace.move_path(&paths[0], &paths[1])?, &[])
            }
            InnerCommand::Cp { source, destination } => {
                let paths = [self.convert_path(&source)?, self.convert_path(&destination)?];
                self.printer.print_unsaved(&self.workspace.copy_path(&paths[0], &paths[1])?, &[])
            }
            InnerCommand::Rm { paths, force } => {
                let paths = self.convert_paths(&paths)?;
                self.printer.print_unsaved(&self.workspace.remove_paths(&paths, force)?, &[])
            }
        }
    }
}
