//! A seeded, deterministic simulation of a cluster of real nodes; see
//! `docs/contributor/testing.md`.
//!
//! One seed runs on one thread, on tokio's virtual clock.

mod availability;
mod backlogs;
mod batched_reads;
mod branches;
mod client;
mod content_disks;
mod depot_log;
mod disk_faults;
mod faults;
mod file_ids;
mod full_sites;
mod history;
mod inspection;
mod network;
mod operator;
mod parity;
mod process;
mod purges;
pub mod random;
mod replica_faults;
mod run;
mod site_faults;
mod slow_links;
mod spares;
mod streaming;
mod verdict;
mod workload;
mod world;

pub use backlogs::BACKLOG_FIRST_SEED;
pub use branches::{BRANCH_FIRST_SEED, BranchPlan};
pub use content_disks::Volume;
pub use history::{Intent, IntentEntry, IntentOptions, NamedBase, Saver};
pub use network::{Block, Corruption, Envelope, NetworkFaults, request_kind};
pub use process::get_true_time_us;
pub use replica_faults::REPLICA_LOSS_FIRST_SEED;
pub use run::{Report, run_configured, run_scenario, run_seed, run_seeds};
pub use slow_links::SLOW_LINK_FIRST_SEED;
pub use verdict::{Checker, Violation, get_elapsed_time};
pub use world::{Machine, World};
