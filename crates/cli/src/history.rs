//! The commands on a depot's numbered changes: lists, differences, tags and branches.

mod branch;
mod changes;
mod diff;
pub mod merge;
mod patch;
mod pick;
mod tag;

use std::path::Path;

use clap::{Subcommand, ValueEnum};
use deltastore_client::normalize_prefix;
use deltastore_workspace::Workspace;

pub use self::diff::create_patch;
pub use self::pick::OnConflict as OnMergeConflict;
use crate::context::Context;
use crate::exit_status::ExitStatus;

#[derive(Subcommand)]
pub enum Command {
    /// List the numbered changes under a prefix, newest first, or wait for new ones
    Changes(changes::ChangesArguments),
    /// Show one change with its files
    Show(changes::ShowArguments),
    /// Show unsaved work, or list the files that differ between two changes or tags
    Diff(diff::DiffArguments),
    /// Reverse a change in the working files, for the next save
    Undo(pick::PickArguments),
    /// Apply a change of another branch to the working files, for the next save
    CherryPick {
        /// The prefix that corresponds to this workspace in the other branch
        source: String,
        #[command(flatten)]
        arguments: pick::PickArguments,
        /// Apply a merge, as the difference from each file's first parent
        #[arg(long)]
        force: bool,
    },
    /// Apply all unmerged changes of another branch to the working files, for the next save
    Merge(merge::MergeArguments),
    /// Create and list immutable manifests of one version per path
    #[command(subcommand)]
    Tag(tag::TagCommand),
    /// Create and list branches, such as release lines
    #[command(subcommand)]
    Branch(branch::BranchCommand),
}

/// What a tag or a branch does with a file whose heads differ.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum HeadChoice {
    /// Create nothing, and exit with status 3
    Fail,
    /// Take the head with the highest change number
    Newest,
}

/// Returns `prefix` as a directory, or else that of the workspace around the current directory.
fn select_prefix(prefix: Option<&str>) -> anyhow::Result<String> {
    Ok(match prefix {
        Some(prefix) => normalize_prefix(prefix)?,
        None => Workspace::open_for_reading(Path::new("."))?.get_prefix().into(),
    })
}

pub fn run_command(command: Command, context: &Context) -> anyhow::Result<ExitStatus> {
    match command {
        Command::Changes(arguments) => changes::run_changes(arguments, context)?,
        Command::Show(arguments) => changes::run_show(arguments, context)?,
        Command::Diff(arguments) => return diff::run_diff(arguments, context),
        Command::Undo(arguments) => return pick::run_pick(None, arguments, context),
        Command::CherryPick { source, arguments, force } => {
            return pick::run_pick(Some((&source, force)), arguments, context);
        }
        Command::Merge(arguments) => return merge::run_merge(arguments, context),
        Command::Tag(command) => tag::run_tag(command, context)?,
        Command::Branch(command) => branch::run_branch(command, context)?,
    }
    Ok(ExitStatus::Done)
}
