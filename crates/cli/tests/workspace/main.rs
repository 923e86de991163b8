//! The workspace commands, run as processes against real clusters.
#![cfg(unix)]

#[path = "../common/mod.rs"]
mod common;

mod bases;
mod branches;
mod commands;
mod compressed;
mod conflicts;
mod content_cache;
mod dead_node;
mod directories;
mod early_staging;
#[cfg(target_os = "linux")]
mod faults;
mod history;
mod holder;
mod identity;
mod import;
mod interruptions;
mod kept_locks;
#[cfg(target_os = "linux")]
mod local_faults;
mod locks;
mod merges;
#[cfg(target_os = "linux")]
mod messages;
mod model;
mod names;
mod numbers;
mod operations;
mod refusals;
mod renames;
mod resolutions;
mod save_checks;
mod saves;
#[cfg(target_os = "linux")]
mod server_changes;
mod stale_edits;
mod targets;
mod templates;
mod unix;
mod unmerged_edits;
mod user;
#[cfg(target_os = "linux")]
mod volumes;
