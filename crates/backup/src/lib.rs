//! Backs a running cluster up into a directory, and restores it; see `docs/operator/backup.md`.
//!
//! A backup is the catalog and the content store of a node that holds everything, and a manifest
//! that says how much of the catalog the last complete run covers. So it is incremental, verified at
//! each insert and safe to interrupt for the same reasons as a node's disk.

mod check;
mod continuity;
mod create;
mod directory;
mod disk;
mod later_branches;
mod later_purges;
mod local_purges;
mod lost_numbers;
mod manifest;
mod purge;
mod remote;
mod restore;
mod salvage;
mod system_copy;

pub use check::CheckReport;
pub use create::CreateReport;
pub use directory::Backup;
pub use later_purges::LaterPurges;
pub use local_purges::{PurgeScope, store_local_purge};
pub use restore::{RestoreOptions, RestoreReport};

/// Receives a line that describes the work so far.
pub type ReportProgress<'a> = &'a (dyn Fn(String) + Sync);
