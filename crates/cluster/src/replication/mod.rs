//! Replicating the catalog: commits, the depot log, reconciliation and catch-up.

mod ancestry;
mod anti_entropy;
mod arrival;
mod catch_up;
mod commit;
mod copy;
mod lag;
mod log_proposals;
mod log_replicas;
mod log_transfer;
mod log_votes;
mod reconcile;
mod scan;
mod staging;
mod state;
mod version_cache;

pub(crate) use ancestry::{FetchChanges, VersionKey};
pub(crate) use anti_entropy::AntiEntropyWorker;
pub(crate) use catch_up::CatchUpWorker;
pub(crate) use commit::{Commit, ENTRY_WORK_BYTES, GENERATION_AGE_MAX, Vote};
pub(crate) use lag::{ListLogHeads, MeasureLag};
pub(crate) use log_proposals::FetchProposal;
pub(crate) use log_replicas::LogReplicas;
pub(crate) use log_transfer::{FetchLogEntries, LearnLog};
pub(crate) use log_votes::{CastLogVote, GetLogState, LogState};
pub(crate) use reconcile::{ALL_TIMES_US, CompareRanges, GetRoots};
pub(crate) use scan::{ScanContents, ScannedContents};
pub(crate) use staging::{FetchStaged, GetStamp, RecordReference, StageChange, StagedChanges};
pub(crate) use state::{Replicator, SHORT_ENTRY_COUNT};
pub(crate) use version_cache::VersionCache;
