//! Clients of the depot log, and the checks of numbers, times, trees, tag names and locks.

mod final_state;
mod locks;
mod numbers;
mod trees;
mod workload;

use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::{ChangeId, ChangeNumber, Name, NumberedChange, VersionId};

use crate::verdict::Checker;
pub(crate) use workload::LogClient;

/// What an answer implies about the log of its depot. It is checked against the final log.
#[derive(Debug)]
enum Claim {
    /// The changes `ids` have numbers up to `number`.
    Inclusion { number: ChangeNumber, ids: Vec<ChangeId>, checker: Checker },
    /// The heads of a sync, with these changes among their ancestors, include the tree at `number`.
    Sync { number: ChangeNumber, ids: BTreeSet<ChangeId> },
    /// `number` is the last one whose time is at most `time_us`.
    Time { number: ChangeNumber, time_us: i64 },
    /// The heads of each file at `number`, the newest last.
    Tree { number: ChangeNumber, heads: BTreeMap<String, Vec<VersionId>> },
}

/// What clients have asked and been told about one depot.
#[derive(Default)]
struct DepotHistory {
    /// Each with the true time at which it was first seen.
    numbers: BTreeMap<ChangeNumber, (NumberedChange, i64)>,
    claims: Vec<Claim>,
    /// The sites that have asked for each time.
    requested_times_us: BTreeMap<i64, BTreeSet<Name>>,
    /// The acknowledged saves, each with its site and the true time.
    saves: Vec<(ChangeId, Name, i64)>,
}

#[derive(Default)]
pub(crate) struct LogHistory {
    depots: BTreeMap<String, DepotHistory>,
    tag_owners: BTreeMap<String, VersionId>,
    pub locks: locks::LockHistory,
    /// The sites that have ever had a wrong clock.
    pub wrong_clock_sites: BTreeSet<Name>,
}

impl LogHistory {
    fn get_depot(&mut self, depot: &str) -> &mut DepotHistory {
        self.depots.entry(depot.into()).or_default()
    }

    pub fn record_save(&mut self, depot: &str, id: ChangeId, site: &Name) {
        self.get_depot(depot).saves.push((id, site.clone(), crate::get_true_time_us()));
    }
}
