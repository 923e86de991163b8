//! The depot log: numbers for changes, branches and locks. `docs/contributor/depot-log.md` explains the
//! protocol.

mod acquisition;
mod branches;
mod commands;
mod leader;
mod lock_confirmation;
mod locks;
mod merges;
mod numbers;
mod save_check;
mod state;
mod worker;

pub(crate) use branches::{CheckBranch, ConfirmBranch, ListBranches};
pub use branches::{CreatedBranch, PreparedBranch};
pub(crate) use commands::{ListUnnumbered, SubmitCommand};
pub(crate) use lock_confirmation::ConfirmLocks;
pub(crate) use locks::ListLocks;
pub(crate) use merges::ListMerges;
pub use merges::{Ancestry, AncestryEdge};
pub(crate) use numbers::FindNumber;
pub(crate) use save_check::FindBlockingLocks;
pub(crate) use state::DepotLog;
pub(crate) use worker::NumberingWorker;
