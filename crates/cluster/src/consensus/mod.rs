//! Paxos, which agrees on the next epoch and on the entries of the depot log.

mod acceptor;
mod agreement;
mod clock;
mod format_1;
mod layout_file;
mod log_suffix;
mod proposer;
mod rule;

pub(crate) use acceptor::{Acceptor, Ballot, Motion, StoredMembership};
pub(crate) use agreement::{CastVote, Consensus};
pub(crate) use layout_file::{LayoutFile, LayoutFileWorker, WriteLayout};
pub(crate) use log_suffix::LogSuffix;
pub(crate) use proposer::{Proposer, Vote};
pub(crate) use rule::VotingRule;
