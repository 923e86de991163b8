//! The depot log, which orders changes and locks. `docs/contributor/depot-log.md` gives the rules.
//!
//! The depots of one partition share one sequence of entries. Numbers, times and their digests
//! belong to each depot.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::change::encode_fields;
use crate::{ChangeId, LockRequest, LogDigest};

/// The position of a change in its depot, from 1. Number 0 names the empty tree.
pub type ChangeNumber = u64;

/// A change with what the log has fixed for it. The default value is number 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NumberedChange {
    pub number: ChangeNumber,
    pub id: ChangeId,
    /// Microseconds since the Unix epoch. It never decreases from one number to the next.
    pub time_us: i64,
    /// Covers the ids and times of the depot's changes 1 to `number`.
    pub digest: LogDigest,
}

/// Selects one number of a depot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NumberQuery {
    Last,
    Number(ChangeNumber),
    Change(ChangeId),
    /// The last number whose `time_us` is at most this.
    Time(i64),
}

impl LogDigest {
    /// Returns the digest of the number after the one that has this digest.
    pub fn include_change(self, id: ChangeId, time_us: i64) -> Self {
        let input = [&self.0[..], &id.0, &time_us.to_le_bytes()].concat();
        blake3::hash(&input).into()
    }
}

/// For depots of one partition, a time that the times of all their later numbers exceed. Its
/// postcard encoding is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedTimes(BTreeMap<String, i64>);

impl ClosedTimes {
    /// The key that applies to the first number of every depot. A name that starts with it, which no
    /// depot's does, stands for all depots of its partition that have no number.
    pub const NEW_DEPOTS_KEY: &str = "/new";

    /// Closes `depot` through `time_us`. The depots without a change share a few keys, so that the
    /// names in reads cannot grow this value.
    pub fn for_depot(depot: &str, has_change: bool, time_us: i64) -> Self {
        let key = match has_change {
            true => depot.into(),
            false if depot.starts_with(Self::NEW_DEPOTS_KEY) => Self::NEW_DEPOTS_KEY.into(),
            false => Self::compute_shared_key(depot),
        };
        Self([(key, time_us)].into())
    }

    /// Returns one of four keys that are no depot's name.
    fn compute_shared_key(depot: &str) -> String {
        format!("/{}", blake3::hash(&[b"/", depot.as_bytes()].concat()).as_bytes()[0] % 4)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the earliest time of the next number of `depot`. A shared key does not apply to an
    /// imported change, so that a history imported into a new depot keeps its times.
    pub fn get_open_time_us(&self, depot: &str, has_change: bool, is_imported: bool) -> i64 {
        let new_depots = self.0.get(Self::NEW_DEPOTS_KEY).filter(|_| !has_change);
        let shared = self.0.get(&Self::compute_shared_key(depot)).max(new_depots);
        let shared = shared.filter(|_| !is_imported);
        self.0.get(depot).max(shared).map_or(i64::MIN, |time_us| time_us.saturating_add(1))
    }

    /// Returns whether a time has risen.
    pub fn merge_times(&mut self, other: &Self) -> bool {
        let mut has_risen = false;
        for (key, time_us) in &other.0 {
            if self.0.get(key) < Some(time_us) {
                self.0.insert(key.clone(), *time_us);
                has_risen = true;
            }
        }
        has_risen
    }
}

/// Identifies the first `length` entries of a partition's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogHead {
    pub length: u64,
    pub digest: LogDigest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogOperation {
    /// Gives a change the next number of its depot, and the earliest open time from `time_us` on.
    Number { id: ChangeId, time_us: i64 },
    /// Makes the times of all later numbers of `depot` exceed `time_us`. Only earlier releases
    /// append it; see `ClosedTimes`.
    Close { depot: String, time_us: i64 },
    /// Takes, releases or breaks locks. `time_us` is only shown to users.
    Lock { request: LockRequest, time_us: i64 },
}

/// The unit of agreement. Its postcard encoding is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The log that this entry extends.
    pub previous: LogHead,
    pub operations: Vec<LogOperation>,
}

impl LogEntry {
    /// Returns the head of the log that ends with this entry.
    pub fn compute_head(&self) -> LogHead {
        let digest = blake3::hash(&encode_fields(self)).into();
        LogHead { length: self.previous.length.saturating_add(1), digest }
    }

    /// Returns the changes that this entry numbers.
    pub fn list_change_ids(&self) -> impl Iterator<Item = ChangeId> {
        self.operations.iter().filter_map(|operation| match operation {
            LogOperation::Number { id, .. } => Some(*id),
            _ => None,
        })
    }
}
