//! One function for each command. Each passes the `gate`, observes the three states, asks the planner,
//! and gives the plan to the executor.

pub(crate) mod branch_merge;
pub(crate) mod diff;
pub(crate) mod edit;
pub(crate) mod executor;
mod file_ids;
pub(crate) mod gate;
pub(crate) mod held_locks;
pub(crate) mod lock;
pub(crate) mod lock_holder;
mod lost_versions;
mod merge;
pub(crate) mod observe;
pub(crate) mod patterns;
pub(crate) mod pick;
pub(crate) mod resolve;
pub(crate) mod restore;
pub(crate) mod save;
mod shelve;
pub(crate) mod status;
pub(crate) mod switch;
pub(crate) mod sync;
pub(crate) mod tag;
pub(crate) mod transfer;
mod unshelve;

pub use self::branch_merge::merge_branch;
pub use self::branch_merge::pending::{abort_merge, resolve_merged_files};
pub use self::diff::{UnsavedDifference, list_unsaved_differences};
pub use self::edit::{close_paths, has_lockable_files, mark_files, open_paths};
pub use self::held_locks::settle_locks;
pub use self::lock::{lock_paths, unlock_paths};
pub use self::pick::{pick_change, undo_change};
pub use self::resolve::{MergeInputs, MergeTool, ResolveOptions, resolve_file};
pub use self::restore::{restore_file, restore_tree, revert_files};
pub use self::save::{SaveOptions, StalePolicy, save_files};
pub use self::shelve::shelve_files;
pub use self::status::{fetch_status, get_status, list_ignored_paths};
pub use self::switch::switch_branch;
pub use self::sync::target::SyncTarget;
pub use self::sync::{SyncOptions, sync_files};
pub use self::tag::{add_tag_files, check_omitted_files, create_tag_request};
pub use self::transfer::{check_removal, copy_path, move_path, remove_paths};
pub use self::unshelve::{UnshelveOptions, add_shelf_to_sync, check_shelf, unshelve_files};
pub use crate::remote::locks::end_locks_anywhere;
pub use crate::working_copy::wildcards::expand_wildcards;
