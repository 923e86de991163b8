//! The depot log, which orders changes and locks. `docs/contributor/depot-log.md` gives the rules.
//!
//! The depots of one partition share one sequence of entries. Numbers, times and their digests
//! belong to each depot.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::change::encode_fields;
use crate::{Branch, BranchMerge, ChangeId, LockRequest, LogDigest, Name};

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
    /// `Last`, once that is at least this number, which a restore may have lost.
    LastFrom(ChangeNumber),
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

    /// Bounds the keys of depots without a change, which any reader can name.
    const ABSENT_DEPOT_COUNT_MAX: usize = 64;

    /// Closes `depot`, which has a change, through `time_us`.
    pub fn for_depot(depot: &str, time_us: i64) -> Self {
        Self([(depot.into(), time_us)].into())
    }

    /// Like `for_depot` for a depot without a change. Returns `None` if these times have no room for it.
    pub fn plan_absent_depot(&self, depot: &str, time_us: i64) -> Option<Self> {
        let [key, _] = Self::compute_absent_keys(depot);
        let key_count = self.0.keys().filter(|key| key.starts_with('/')).count();
        if depot.starts_with(Self::NEW_DEPOTS_KEY) {
            Some(Self::for_depot(Self::NEW_DEPOTS_KEY, time_us))
        } else if depot.is_empty() {
            Some(Self::for_depot(depot, time_us))
        } else {
            (self.0.contains_key(&key) || key_count < Self::ABSENT_DEPOT_COUNT_MAX)
                .then(|| Self::for_depot(&key, time_us))
        }
    }

    /// Returns the key of `depot` while it has no change, and the one of four shared keys under
    /// which releases through 0.3.1 stored its time. Neither is a depot's name.
    fn compute_absent_keys(depot: &str) -> [String; 2] {
        let hash = blake3::hash(&[b"/", depot.as_bytes()].concat());
        [format!("/{:.12}", hash.to_hex()), format!("/{}", hash.as_bytes()[0] % 4)]
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the latest time at which `depot` is known to have been read by itself. Only this
    /// binds an import.
    pub fn get_named_time_us(&self, depot: &str) -> Option<i64> {
        let [key, _] = Self::compute_absent_keys(depot);
        self.0.get(depot).max(self.0.get(&key)).copied()
    }

    /// Like `get_named_time_us`, and includes the reads that a shared key records.
    pub fn get_depot_time_us(&self, depot: &str) -> Option<i64> {
        let [_, shared_key] = Self::compute_absent_keys(depot);
        self.get_named_time_us(depot).max(self.0.get(&shared_key).copied())
    }

    /// Returns the latest time at which a listing omitted the depots without a number.
    pub fn get_listed_time_us(&self) -> Option<i64> {
        self.0.get(Self::NEW_DEPOTS_KEY).copied()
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
    /// Records that `depot` had the numbers up to `last_number` at `time_us`, before a restore of a
    /// damaged backup. Those that it lacks are never given again, and their times have no answer.
    Reserve { depot: String, last_number: ChangeNumber, time_us: i64 },
    /// Keeps `depot`, if it has no number, out of the listings of several depots through `time_us`.
    /// It precedes an imported change with an earlier time, because such a listing has omitted it.
    Unlist { depot: String, time_us: i64 },
    /// Creates a branch, which `site` asked for, and numbers it like a change, unless its destination
    /// is taken. It is the only operation of its entry.
    Branch { branch: Box<Branch>, site: Name, time_us: i64 },
    /// Like `Branch`, for one whose source has another number after the restore of a damaged backup. It
    /// keeps its `id`, and so the ids of its inherited versions. No lock prevents it.
    RestoreBranch { branch: Box<Branch>, id: ChangeId, site: Name, time_us: i64 },
    /// Replaces the merge that the numbered change `id` records, because the restore of a damaged backup
    /// has given its trees other numbers.
    RestoreMerge { id: ChangeId, merge: Box<BranchMerge>, time_us: i64 },
}

impl LogOperation {
    /// Returns the branch that this operation creates, its id, and the site that asked for it.
    pub fn get_branch(&self) -> Option<(&Branch, ChangeId, &Name)> {
        match self {
            Self::Branch { branch, site, .. } => Some((branch, branch.compute_id(), site)),
            Self::RestoreBranch { branch, id, site, .. } => Some((branch, *id, site)),
            _ => None,
        }
    }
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

    pub fn get_branch(&self) -> Option<&Branch> {
        let [operation] = &self.operations[..] else { return None };
        Some(operation.get_branch()?.0)
    }

    /// Returns the changes that this entry numbers.
    pub fn list_change_ids(&self) -> impl Iterator<Item = ChangeId> {
        self.operations.iter().filter_map(|operation| match operation {
            LogOperation::Number { id, .. } => Some(*id),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absent_depots_are_closed_one_by_one_until_the_limit() {
        let mut times = ClosedTimes::default();
        for index in 0..ClosedTimes::ABSENT_DEPOT_COUNT_MAX {
            assert_eq!(times.get_depot_time_us(&index.to_string()), None);
            times.merge_times(&times.plan_absent_depot(&index.to_string(), 7).unwrap());
            assert_eq!(times.get_depot_time_us(&index.to_string()), Some(7));
        }
        assert_eq!(times.plan_absent_depot("game", 8), None);
        assert!(["0", "", "/new1"].iter().all(|depot| times.plan_absent_depot(depot, 8).is_some()));
    }

    #[test]
    fn shared_keys_of_earlier_releases_still_close_a_depot() {
        let times = ClosedTimes((0..4).map(|index| (format!("/{index}"), 7)).collect());
        assert_eq!(times.get_depot_time_us("game"), Some(7));
        assert_eq!(times.get_named_time_us("game"), None);
    }
}
