//! Workspaces: directories that track a prefix, with their state in `.deltastore/`.
//!
//! A command reads three states: the working files (`working_copy`), what the workspace recorded
//! (`state`), and the cluster (`remote`). `plan` turns them into a `Plan` without any I/O, and the
//! executor in `commands` applies that.
//!
//! Paths in this API are `/`-separated and relative to the workspace root. A *key* is such a path,
//! folded. The `async` functions also do blocking file I/O, so call them with `Runtime::block_on`,
//! not from a spawned task.

mod batches;
pub mod commands;
mod descent;
mod names;
mod paths;
mod plan;
mod prefix;
mod remote;
mod report;
mod selection;
mod similarity;
mod state;
mod working_copy;
mod workspace;
mod workspace_cache;

pub use self::names::{
    DIRECTORY_MARKER, IGNORE_FILE, LOCKABLE_FILE, STATE_DIRECTORY, check_name, check_portable_path,
};
pub use self::paths::quote_argument;
pub use self::plan::constraints::LockableRules;
pub use self::plan::line_diff::{Hunk, diff_lines};
pub use self::plan::merge::PickPolicy;
pub use self::plan::merge_trees::{
    Merged, MergedFile, MergedTree, PathConflict, Side, merge_trees,
};
pub use self::plan::save::{create_copy_source, split_entries};
pub use self::plan::sync::ConflictPolicy;
pub use self::plan::text::{MergedText, merge_texts, split_lines};
pub use self::plan::tree::{PathKey, Tree, TreeEntry, TreePath};
pub use self::remote::client::{Connection, Remote};
pub use self::remote::depot::Depot;
pub use self::remote::{CONCURRENT_REQUEST_COUNT, Cluster, UploadHasher};
pub use self::report::*;
pub use self::selection::Selection;
pub use self::state::file::{FileMode, FileState, FileValue};
pub use self::state::pins::Pin;
pub use self::state::setting::PatternFile;
pub use self::state::{PageFile, PendingSync, StateFile};
pub use self::working_copy::ignore::check_patterns;
pub use self::working_copy::{
    Entry, Hasher, Installation, Kind, LocalFile, ReadWatch, WorkingCopy,
};
pub use self::workspace::{Workspace, find_root};
