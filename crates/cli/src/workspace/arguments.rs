//! The arguments of the workspace commands.

use std::path::PathBuf;

use anyhow::Context;
use clap::builder::NonEmptyStringValueParser;
use clap::{Args, Subcommand, ValueEnum};
use deltastore_model::api::ChangeSelector;
use deltastore_model::{ShelfName, VersionId};
use deltastore_workspace::ConflictPolicy;
use deltastore_workspace::commands::{SyncOptions, SyncTarget};
use jiff::tz::TimeZone;
use jiff::{Timestamp, civil};

#[derive(Subcommand)]
pub enum Command {
    /// Make the current directory a workspace of PREFIX, keeping its files
    Init {
        /// A depot or a directory in one, such as game or game/levels
        prefix: String,
        /// Write the usual ignore and lockable patterns of this tool; repeat it for several
        #[arg(long = "template", value_enum, value_name = "TOOL")]
        templates: Vec<super::templates::Template>,
    },
    /// Create a workspace and fetch the files under PREFIX
    Clone(CloneArguments),
    /// Make this workspace track another branch, rewriting only the files that differ
    Switch {
        /// The prefix of that branch, such as game/release-1
        prefix: String,
    },
    /// Show unsaved changes, open files and conflicts, without using the network
    Status {
        paths: Vec<PathBuf>,
        /// Also ask the server who else has locked or opened the files
        #[arg(long)]
        remote: bool,
        /// Also list the ignored files and directories
        #[arg(long)]
        ignored: bool,
    },
    #[command(flatten)]
    Inner(InnerCommand),
    /// Release locks
    Unlock {
        /// Outside a workspace, paths of the store
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        /// Also those of unsaved files and of your other workspaces; for an admin, those of anyone
        #[arg(long)]
        force: bool,
    },
    /// List who has locked or opened files
    Locks {
        /// [default: the workspace's prefix, or else all depots]
        prefix: Option<String>,
    },
    /// List, show and delete shelves
    #[command(subcommand)]
    Shelf(super::shelves::ShelfCommand),
    /// Import history from another system
    #[command(subcommand)]
    Import(super::import::ImportCommand),
}

/// The commands that change a workspace.
#[derive(Subcommand)]
pub enum InnerCommand {
    /// Save new, changed and deleted files as one atomic change
    Save {
        #[command(flatten)]
        arguments: SaveArguments,
        /// Keep the locks and the marks of `edit` on the saved files
        #[arg(long)]
        keep_open: bool,
        /// Accept the stored part of an abandoned branch or save as complete; `sync` names its id
        #[arg(long, value_name = "ID")]
        completes: Option<String>,
    },
    /// Store new, changed and deleted files without publishing them, and print the shelf's name
    Shelve(SaveArguments),
    /// Merge a shelf into the working files, for the next save
    Unshelve(super::shelves::UnshelveArguments),
    /// Fetch other versions of the files, never overwriting unsaved work
    Sync {
        /// Files or directories [default: the whole workspace]
        paths: Vec<PathBuf>,
        #[command(flatten)]
        target: TargetArguments,
        /// Also discard unsaved changes, and untracked files that are not ignored
        #[arg(long)]
        exact: bool,
        /// Let --exact discard the files that were ignored, and that the new tree does not ignore
        #[arg(long, requires = "exact")]
        force: bool,
    },
    /// Mark files as open in an editor, so that `sync` leaves them alone; lock the lockable ones
    Edit {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        /// Remove the marks, and unlock the files that have no unsaved changes
        #[arg(long)]
        close: bool,
        /// Make the files writable without a lock, and without using the network
        #[arg(long, conflicts_with = "close")]
        no_lock: bool,
        /// Exit with status 0 even if a file was replaced with a newer version
        #[arg(long)]
        accept_update: bool,
    },
    /// Lock files at all sites, and bring them up to date
    Lock {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        /// Exit with status 0 even if a file was replaced with a newer version
        #[arg(long)]
        accept_update: bool,
    },

    /// Merge the heads that you were shown: text line by line, and otherwise as the working file
    Resolve {
        /// A file or a directory
        path: PathBuf,
        /// Use the content of this head instead of the working file; after `merge`, `ours` or `theirs`
        #[arg(long, value_name = "ID", value_parser = NonEmptyStringValueParser::new())]
        take: Option<String>,
        #[arg(short, long, default_value = "Merge heads")]
        message: String,
        /// Save the edit at this path, to which someone else moved the file
        #[arg(long, value_name = "NEW_PATH")]
        into: Option<PathBuf>,
        /// Decide overlapping edits with this shell command, which gets $BASE, $LOCAL, $REMOTE and $MERGED
        #[arg(long, value_name = "COMMAND", env = "DELTASTORE_MERGE_TOOL")]
        tool: Option<String>,
        /// Let --take or --into replace unsaved changes, and save over someone else's lock
        #[arg(long)]
        force: bool,
    },
    /// Drop the unsaved changes of files; files that were never saved stay
    Revert {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
    },
    /// Put an old version of a file or of a directory in the working tree, for the next save
    Restore {
        path: PathBuf,
        /// A version id or a unique prefix of one
        #[arg(long, value_name = "ID", value_parser = NonEmptyStringValueParser::new())]
        #[arg(conflicts_with = "tree", required_unless_present = "tree")]
        version: Option<String>,
        #[command(flatten)]
        tree: TreeArguments,
        /// What to do with a file whose heads differ in that tree
        #[arg(long, value_enum, default_value = "fail")]
        on_conflict: OnConflict,
        /// Replace unsaved changes
        #[arg(long)]
        force: bool,
    },
    /// Rename a file or a directory, for the next save
    Mv {
        source: PathBuf,
        destination: PathBuf,
        #[command(flatten)]
        locking: LockingArguments,
    },
    /// Copy a file or a directory, for the next save
    Cp {
        source: PathBuf,
        destination: PathBuf,
        #[command(flatten)]
        locking: LockingArguments,
    },
    /// Delete files or directories, for the next save; their history stays
    Rm {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
        /// Delete files with unsaved changes too
        #[arg(long, short)]
        force: bool,
        #[command(flatten)]
        locking: LockingArguments,
    },
}

fn parse_loaded_version(text: &str) -> anyhow::Result<(PathBuf, VersionId)> {
    let (path, id) = text.rsplit_once('=').context("expected PATH=VERSION")?;
    Ok((path.into(), id.parse().context("VERSION must be a full version id")?))
}

#[derive(Args)]
pub struct SaveArguments {
    /// Files or directories [default: the whole workspace]
    pub paths: Vec<PathBuf>,
    #[arg(short, long)]
    pub message: String,
    /// Save the deletions of missing files even if they are much of the tree
    #[arg(long)]
    pub allow_mass_deletion: bool,
    /// Save files that a program has open for writing, although they may be incomplete
    #[arg(long)]
    pub allow_busy: bool,
    /// Do not check whether an edit was made from a version that a command has replaced
    #[arg(long)]
    pub trust_parents: bool,
    /// Save a file that seems to be such an edit as a second head
    #[arg(long, conflicts_with = "trust_parents")]
    pub save_stale: bool,
    /// The version of PATH that the editor loaded, as `status PATH --json` names it; repeatable
    #[arg(long, value_name = "PATH=VERSION", value_parser = parse_loaded_version, conflicts_with = "trust_parents")]
    pub loaded: Vec<(PathBuf, VersionId)>,
    /// Save a new file that resembles a deleted one as a rename of it, without asking
    #[arg(long)]
    pub accept_renames: bool,
    /// Save files that someone else has locked or that have conflict markers
    #[arg(long)]
    pub force: bool,
}

#[derive(Args)]
pub struct LockingArguments {
    /// Change lockable files without a lock; only `rm` without --force then uses the network, if it
    /// can, to refuse the last copy of a lost version
    #[arg(long)]
    pub no_lock: bool,
}

#[derive(Args)]
pub struct CloneArguments {
    /// A depot or a directory in one, such as game or game/levels
    pub prefix: String,
    /// An absent or empty directory
    #[arg(value_name = "DIR")]
    pub directory: PathBuf,
    #[command(flatten)]
    pub target: TargetArguments,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum OnConflict {
    /// Leave the file as it is, and exit with status 3
    Fail,
    /// Write the most recently saved head
    Newest,
}

#[derive(Args)]
#[group(id = "tree", multiple = false)]
pub struct TreeArguments {
    /// Use the tree at this change: its number, or at least 12 digits of its id
    #[arg(long, value_name = "N")]
    change: Option<ChangeSelector>,
    /// Use the versions of this tag
    #[arg(long, value_name = "NAME")]
    tag: Option<String>,
    /// Use the tree as of this time, such as 2026-03-01T18:00:00Z; local time without an offset
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<Timestamp>,
}

impl From<TreeArguments> for SyncTarget {
    fn from(TreeArguments { change, tag, at }: TreeArguments) -> Self {
        change.map(Self::Change).or(tag.map(Self::Tag)).or(at.map(Self::Time)).unwrap_or_default()
    }
}

#[derive(Args)]
pub struct TargetArguments {
    #[command(flatten)]
    tree: TreeArguments,
    /// Hold only this directory from now on; repeat it for several, or name the root for all
    #[arg(long = "include", value_name = "DIR")]
    pub included: Vec<PathBuf>,
    /// What to do with a file whose heads differ
    #[arg(long, value_enum, default_value = "fail")]
    on_conflict: OnConflict,
    /// Then merge this shelf into the files, without taking locks
    #[arg(long, value_name = "NAME")]
    pub shelf: Option<ShelfName>,
}

pub fn parse_time(text: &str) -> Result<Timestamp, jiff::Error> {
    let parse_local_time = |_| text.parse::<civil::DateTime>()?.to_zoned(TimeZone::system());
    text.parse().or_else(|error| parse_local_time(error).map(|time| time.timestamp()))
}

impl From<OnConflict> for ConflictPolicy {
    fn from(on_conflict: OnConflict) -> Self {
        match on_conflict {
            OnConflict::Fail => Self::Fail,
            OnConflict::Newest => Self::Newest,
        }
    }
}

impl From<TargetArguments> for SyncOptions {
    fn from(arguments: TargetArguments) -> Self {
        let on_conflict = arguments.on_conflict.into();
        Self { target: arguments.tree.into(), on_conflict, ..Self::default() }
    }
}
