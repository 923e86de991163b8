//! Recreates the branches whose log entries follow a lost change or entry.
//!
//! Their depots' numbers from the loss on are reserved. The intact changes get the next ones in their
//! original order, and each branch starts from the same change as before, or the last intact one before
//! it. It keeps its id, from which those of its inherited versions derive, so their children apply too.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use deltastore_model::{
    Branch, ChangeId, ChangeNumber, Layout, LogEntry, LogOperation, Name, NumberQuery, Partition,
};
use deltastore_store::{AppliedEntry, Catalog, IntactRecord};

use crate::directory::PARTITIONS;
use crate::manifest::Snapshot;
use crate::salvage::{Remainder, maintain_catalog};

const ENTRY_OPERATION_COUNT_MAX: usize = 4096;

/// An intact change without a number in the salvaged catalog.
struct UnnumberedChange {
    sequence: u64,
    depot: String,
}

struct LaterBranch {
    /// That of its entry in the damaged catalog.
    sequence: u64,
    branch: Branch,
    id: ChangeId,
    site: Name,
}

/// What may have taken numbers of one depot.
enum Event {
    Change(ChangeId),
    Branch(Box<LaterBranch>),
    /// A damaged change of the partition, whose depot is unknown.
    LostChange,
    /// Damaged entries, apart from the intact changes that they have numbered.
    LostEntries,
    Reserve(ChangeNumber),
}

fn compute_partition(depot: &str) -> Partition {
    Layout::compute_partition(depot, PARTITIONS.len())
}

fn append_operations(target: &Catalog, depot: &str, operations: &[LogOperation]) -> Result<()> {
    let partition = compute_partition(depot);
    for operations in operations.chunks(ENTRY_OPERATION_COUNT_MAX) {
        let (previous, operations) = (target.get_log_head(partition)?, operations.to_vec());
        let applied = target.apply_log_entry(partition, &LogEntry { previous, operations })?;
        ensure!(applied == AppliedEntry::Stored, "partition={partition}: {applied:?}");
    }
    Ok(())
}

/// Returns the events of `depot` after the loss, in their order, and the count of its intact changes that
/// had no number at the end of the run.
fn list_events(
    target: &Catalog,
    depot: &str,
    remainder: &Remainder,
    changes: &BTreeMap<ChangeId, UnnumberedChange>,
) -> Result<(Vec<Event>, u64)> {
    let partition = compute_partition(depot);
    let entries = remainder.entries.range((partition, 0)..=(partition, u64::MAX));
    let named_ids =
        BTreeSet::from_iter(entries.clone().flat_map(|(_, (_, entry))| entry.list_change_ids()));
    let unnamed = changes.iter().filter(|(id, c)| c.depot == depot && !named_ids.contains(id));
    let mut unnamed = BTreeMap::from_iter(unnamed.map(|(&id, change)| (change.sequence, id)));
    let branches = target.list_branches(&format!("{depot}/"))?.into_iter();
    let mut destinations = Vec::from_iter(branches.map(|b| b.branch.get_folded_destination()));
    let (mut events, mut seen_ids) = (Vec::new(), BTreeSet::new());
    let mut next_index = target.get_log_head(partition)?.length;
    for (&(_, index), &(sequence, ref entry)) in entries {
        if index > next_index {
            // A run stores changes before the entries that number them, and after any earlier branch.
            let later = unnamed.split_off(&sequence);
            events.extend(std::mem::replace(&mut unnamed, later).into_values().map(Event::Change));
            events.push(Event::LostEntries);
        }
        next_index = index + 1;
        for operation in &entry.operations {
            if let Some((branch, id, site)) = operation.get_branch()
                && branch.destination.get_depot() == depot
            {
                let path = branch.get_folded_destination();
                // The entry of a branch whose destination was taken had no effect.
                if !destinations.iter().any(|o| o.starts_with(&path) || path.starts_with(o)) {
                    destinations.push(path);
                    let (branch, site) = (branch.clone(), site.clone());
                    events.push(Event::Branch(LaterBranch { sequence, branch, id, site }.into()));
                }
            }
            events.extend(match *operation {
                LogOperation::Number { id, .. } if seen_ids.insert(id) => match changes.get(&id) {
                    Some(change) => (change.depot == depot).then_some(Event::Change(id)),
                    None => target.get_stamp(id)?.is_none().then_some(Event::LostChange),
                },
                LogOperation::Reserve { depot: ref other, last_number, .. } if other == depot => {
                    Some(Event::Reserve(last_number))
                }
                _ => None,
            });
        }
    }
    Ok((events, unnamed.len() as u64))
}

/// Returns the last original number after each of `events`, which lead from `start` to `end`.
///
/// The numbers that no intact record explains go to the first lost changes, and the rest to the first lost
/// entries. That is exact for one damaged range of the catalog.
fn compute_original_numbers(
    events: &[Event],
    start: ChangeNumber,
    end: ChangeNumber,
) -> Vec<ChangeNumber> {
    let count_numbers = |mut change_count: u64, mut entry_number_count: u64| {
        let advance = |number: &mut ChangeNumber, event: &Event| {
            *number += match event {
                Event::Change(_) | Event::Branch(_) => 1,
                Event::LostChange if change_count == 0 => 0,
                Event::LostChange => {
                    change_count -= 1;
                    1
                }
                Event::LostEntries => std::mem::take(&mut entry_number_count),
                Event::Reserve(last_number) => last_number.saturating_sub(*number),
            };
            Some(*number)
        };
        Vec::from_iter(events.iter().scan(start, advance))
    };
    let lost_count = end.saturating_sub(count_numbers(0, 0).pop().unwrap_or(start));
    let change_count = events.iter().filter(|event| matches!(event, Event::LostChange)).count();
    count_numbers(lost_count, lost_count.saturating_sub(change_count as u64))
}

/// The part of one depot's history that is yet to be numbered again.
struct DepotReplay {
    /// With their original numbers.
    events: std::vec::IntoIter<(Event, ChangeNumber)>,
    /// The last number before the loss.
    intact_number: ChangeNumber,
    /// By original number, the changes and branches that have a new one.
    renumbered_ids: BTreeMap<ChangeNumber, ChangeId>,
}

impl DepotReplay {
    /// Numbers the changes before the next branch, and creates that.
    fn create_next_branch(&mut self, target: &Catalog, depot: &str) -> Result<()> {
        // The reservation has closed the earlier times, so each number gets the first open one.
        let (mut operations, time_us) = (Vec::new(), 0);
        for (event, original_number) in self.events.by_ref() {
            match event {
                Event::Change(id) if target.get_stamp(id)?.is_some() => {
                    operations.push(LogOperation::Number { id, time_us });
                    self.renumbered_ids.insert(original_number, id);
                }
                Event::Branch(later) => {
                    append_operations(target, depot, &operations)?;
                    let LaterBranch { mut branch, id, site, .. } = *later;
                    let query = match self.renumbered_ids.range(..=branch.source.number).last() {
                        Some((_, &id)) => NumberQuery::Change(id),
                        None => NumberQuery::Number(branch.source.number.min(self.intact_number)),
                    };
                    let source = target.find_numbered_change(depot, query)?.unwrap_or_default();
                    (branch.source.number, branch.source.digest) = (source.number, source.digest);
                    let operation =
                        LogOperation::RestoreBranch { branch: branch.into(), id, site, time_us };
                    append_operations(target, depot, &[operation])?;
                    if target.find_numbered_change(depot, NumberQuery::Change(id))?.is_some() {
                        self.renumbered_ids.insert(original_number, id);
                    }
                    break;
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Continues the logs of `target`, which has the records of `source` that apply without `remainder`.
pub(crate) fn restore_later_branches(
    source: &Catalog,
    target: &Catalog,
    remainder: Remainder,
    stored: &Snapshot,
    mut reservations: BTreeMap<Partition, Vec<LogOperation>>,
) -> Result<()> {
    let branches = remainder.entries.values().filter_map(|(_, entry)| entry.get_branch());
    let depots = BTreeSet::from_iter(branches.map(|branch| branch.destination.get_depot()));
    if depots.is_empty() {
        return Ok(());
    }
    let partitions = BTreeSet::from_iter(depots.iter().copied().map(compute_partition));
    let mut changes = BTreeMap::new();
    source.scan_intact_records(|sequence, record| {
        if let IntactRecord::Change(record) = record
            && let (id, depot) = (record.change.get_id(), record.change.get_depot())
            && partitions.contains(&compute_partition(depot))
            && (sequence < remainder.run_end || target.get_stamp(id)?.is_some())
            && target.find_numbered_change(depot, NumberQuery::Change(id))?.is_none()
        {
            changes.entry(id).or_insert(UnnumberedChange { sequence, depot: depot.into() });
        }
        anyhow::Ok(())
    })?;
    let (mut replays, mut branch_depots) = (BTreeMap::new(), BTreeMap::new());
    let intact_numbers = target.list_last_numbers()?;
    for &depot in &depots {
        let (events, unnumbered_count) = list_events(target, depot, &remainder, &changes)?;
        let last_number = stored.last_numbers.as_ref().and_then(|numbers| numbers.get(depot));
        let end = last_number.map_or(0, |number| number.saturating_sub(unnumbered_count));
        let start = intact_numbers.get(depot).copied().unwrap_or(0);
        let numbers = compute_original_numbers(&events, start, end);
        for event in &events {
            if let Event::Branch(later) = event {
                branch_depots.insert(later.sequence, depot);
            }
        }
        let last = target.find_numbered_change(depot, NumberQuery::Last)?.unwrap_or_default();
        let replay = DepotReplay {
            events: Vec::from_iter(events.into_iter().zip(numbers)).into_iter(),
            intact_number: last.number,
            renumbered_ids: BTreeMap::new(),
        };
        replays.insert(depot, replay);
    }
    for depot in depots {
        let operations = reservations.remove(&compute_partition(depot)).unwrap_or_default();
        append_operations(target, depot, &operations)?;
    }
    source.scan_intact_records(|sequence, record| {
        if let IntactRecord::Change(record) = record
            && changes.contains_key(&record.change.get_id())
        {
            target.apply_change(&record)?;
        } else if let Some(&depot) = branch_depots.get(&sequence)
            && let Some(replay) = replays.get_mut(depot)
        {
            replay.create_next_branch(target, depot)?;
        }
        maintain_catalog(target)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_records_take_the_numbers_that_no_intact_one_explains() {
        let create_change = || Event::Change(ChangeId::default());
        let events = [Event::LostChange, create_change(), Event::LostEntries, create_change()];
        // The lost change was of another depot, of this one, and of this one beside a lost branch.
        assert_eq!(compute_original_numbers(&events, 10, 12), [10, 11, 11, 12]);
        assert_eq!(compute_original_numbers(&events, 10, 13), [11, 12, 12, 13]);
        assert_eq!(compute_original_numbers(&events, 10, 14), [11, 12, 13, 14]);
        let events = [create_change(), Event::Reserve(20), create_change()];
        assert_eq!(compute_original_numbers(&events, 10, 21), [11, 20, 21]);
    }
}
