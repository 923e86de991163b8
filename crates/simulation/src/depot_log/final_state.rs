//! Checks of the logs on the disks of a healed cluster, and of every claim against them.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::{ChangeId, ChangeNumber, Name, NumberedChange, Version, VersionId};
use deltastore_store::Catalog;

use super::Claim;
use crate::history::History;
use crate::inspection::Problem;
use crate::verdict::{Checker, report_violation};

/// A leader trusts its own clock within the duration of a call.
const CLOCK_ERROR_MAX_US: i64 = 10_000_000;

/// The log of one depot, with the versions of all its stored changes.
struct FinalLog<'a> {
    changes: Vec<NumberedChange>,
    numbers: BTreeMap<ChangeId, ChangeNumber>,
    versions: BTreeMap<ChangeId, Vec<&'a Version>>,
}

impl FinalLog<'_> {
    fn compute_tree(&self, number: ChangeNumber) -> BTreeMap<String, Vec<VersionId>> {
        let mut tree = BTreeMap::<String, Vec<VersionId>>::new();
        let changes = self.changes.iter().take(number as usize);
        for version in changes.flat_map(|change| &self.versions[&change.id]) {
            let heads = tree.entry(version.entry.path.as_str().into()).or_default();
            heads.retain(|head| !version.entry.parents.contains(head));
            heads.push(version.id);
        }
        tree
    }

    fn includes_change(&self, number: ChangeNumber, id: &ChangeId) -> bool {
        self.numbers.get(id).is_some_and(|&own| own <= number)
    }

    fn check_claim(&self, claim: &Claim) {
        let (number, checker, is_true) = match claim {
            Claim::Inclusion { number, ids, checker } => {
                (number, *checker, ids.iter().all(|id| self.includes_change(*number, id)))
            }
            Claim::Sync { number, ids } => {
                let mut changes = self.changes.iter().take(*number as usize);
                (number, Checker::Trees, changes.all(|change| ids.contains(&change.id)))
            }
            Claim::Time { number, time_us } => {
                let count = self.changes.iter().filter(|change| change.time_us <= *time_us).count();
                (number, Checker::Times, count as u64 == *number)
            }
            Claim::Tree { number, heads } => {
                (number, Checker::Trees, self.compute_tree(*number) == *heads)
            }
        };
        if !is_true && *number <= self.changes.len() as u64 {
            report_violation(checker, format!("the final log contradicts {claim:?}"));
        }
    }

    fn check_order(&self, history: &History) {
        for change in &self.changes {
            let dependencies = history.list_dependencies(change.id);
            if let Some(id) =
                dependencies.iter().find(|id| !self.includes_change(change.number - 1, id))
            {
                report_violation(Checker::Order, format!("{change:?} does not follow change={id}"));
            }
        }
    }

    /// With right clocks a change has a time from its stamp to its acknowledgement, unless the
    /// previous number has a later one, or another site has closed the time. A retried save may
    /// have the stamp of any attempt: the leader may know only a later one, or one that is erased
    /// or replaced by a forced one. The previous number or a closed time may then have raised it.
    fn has_true_time(&self, history: &History, change: &NumberedChange, previous_us: i64) -> bool {
        let version = self.versions[&change.id][0];
        let depot = &history.log.depots[version.entry.path.get_depot()];
        let closing_sites = depot.requested_times_us.get(&(change.time_us - 1));
        let is_retried =
            version.authored_time_us.is_none() && history.has_several_stamps(change.id);
        if is_retried && history.has_attempt_at(change.id, change.time_us) {
            return true;
        }
        let is_timely = |(_, site, time_us): &(ChangeId, Name, i64)| {
            change.time_us <= previous_us.max(time_us + 1)
                || closing_sites.is_some_and(|sites| sites.iter().any(|other| other != site))
        };
        let earliest_us = match version.authored_time_us {
            // An import may be dated in the future.
            Some(time_us) if time_us > version.stamp.time_us as i64 => i64::MIN,
            None if is_retried && (change.time_us == previous_us || closing_sites.is_some()) => {
                history.get_first_attempt_time_us(change.id)
            }
            _ => version.get_time_us(),
        };
        change.time_us >= earliest_us
            && depot.saves.iter().filter(|save| save.0 == change.id).all(is_timely)
    }

    fn check_times(&self, history: &History, depot: &str) {
        let mut previous_us = i64::MIN;
        for change in &self.changes {
            let (_, observation_time_us) = history.log.depots[depot].numbers[&change.number];
            let is_right = match history.log.wrong_clock_sites.len() {
                0 => self.has_true_time(history, change, previous_us),
                1 => change.time_us <= observation_time_us + CLOCK_ERROR_MAX_US,
                _ => true,
            };
            if !is_right || change.time_us < previous_us {
                report_violation(Checker::Times, format!("{change:?} has a wrong time"));
            }
            previous_us = change.time_us;
        }
    }
}

/// Returns the log of `depot` if all `replicas` have the same.
fn read_changes(depot: &str, replicas: &[&Catalog]) -> Result<Vec<NumberedChange>, Problem> {
    let read_log =
        |catalog: &&Catalog| catalog.list_numbered_changes(depot, 0..u64::MAX, usize::MAX);
    let logs: Result<Vec<_>, _> = replicas.iter().map(read_log).collect();
    let mut logs = logs.map_err(|error| (Checker::Convergence, error.to_string()))?;
    logs.dedup();
    let [changes] = <[_; 1]>::try_from(logs).map_err(|_| {
        (Checker::Numbers, format!("replicas have different logs of depot={depot:?}"))
    })?;
    Ok(changes)
}

impl History {
    /// Checks the logs, or returns why they have not converged. Without `has_majority` nothing
    /// more can be decided, so the logs may be incomplete.
    pub fn check_logs<'a>(
        &mut self,
        versions: &BTreeMap<VersionId, Version>,
        list_replicas: impl Fn(&str) -> Vec<&'a Catalog>,
        has_majority: bool,
    ) -> Result<(), Problem> {
        let mut depots = BTreeSet::from_iter(self.log.depots.keys().cloned());
        depots.extend(versions.values().map(|version| version.entry.path.get_depot().into()));
        for depot in &depots {
            let changes = read_changes(depot, &list_replicas(depot))?;
            changes.iter().for_each(|&change| self.log.get_depot(depot).observe_number(change));
            let numbers = changes.iter().map(|change| (change.id, change.number)).collect();
            let mut log = FinalLog { changes, numbers, versions: BTreeMap::new() };
            for version in
                versions.values().filter(|version| version.entry.path.get_depot() == depot)
            {
                log.versions.entry(version.change_id).or_default().push(version);
            }
            // A branch has the heads of one file in the order of their numbers.
            for versions in log.versions.values_mut() {
                versions.sort_by_key(|version| self.get_entry_index(version.id));
            }
            let observed_count = self.log.get_depot(depot).numbers.range(1..).count();
            let counts = [log.numbers.len(), log.versions.len(), observed_count];
            if has_majority && counts != [log.changes.len(); 3] {
                let message = format!(
                    "depot={depot:?} has {} numbers for [distinct, stored, observed]={counts:?} changes",
                    log.changes.len()
                );
                return Err((Checker::Numbers, message));
            }
            if has_majority {
                self.log.locks.check_saved_releases(depot, list_replicas(depot)[0]);
            }
            log.check_order(self);
            log.check_times(self, depot);
            self.log.depots[depot].claims.iter().for_each(|claim| log.check_claim(claim));
        }
        Ok(())
    }
}
