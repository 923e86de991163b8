//! Recreates the branches and merges whose log entries follow a lost change or entry.
//!
//! Their depots' numbers from the loss on are reserved. The intact changes get the next ones in their
//! original order, and each branch starts from the same change as before, or the last intact one before
//! it. It keeps its id, from which those of its inherited versions derive, so their children apply too.
//! A branch is dropped if the lost records leave open which change that is. A merge names its trees by
//! their new numbers.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use deltastore_model::{
    Branch, BranchMerge, ChangeId, ChangeNumber, ChangeRecord, FilePath, Layout, LogEntry,
    LogOperation, Name, NumberQuery, NumberedChange, Partition,
};
use deltastore_store::{AppliedEntry, Catalog, IntactRecord};

use crate::directory::PARTITIONS;
use crate::manifest::Snapshot;
use crate::salvage::{Remainder, maintain_catalog};

const ENTRY_OPERATION_COUNT_MAX: usize = 4096;

/// An intact change without a number in the salvaged catalog.
struct UnnumberedChange {
    sequence: u64,
    /// That of its last copy. A repair appends a damaged change again, with all that depends on it.
    last_sequence: u64,
    depot: String,
    /// Whether an intact entry gives it a number.
    is_named: bool,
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
    append_to_log(target, compute_partition(depot), operations)
}

pub(crate) fn append_to_log(
    target: &Catalog,
    partition: Partition,
    operations: &[LogOperation],
) -> Result<()> {
    for operations in operations.chunks(ENTRY_OPERATION_COUNT_MAX) {
        let (previous, operations) = (target.get_log_head(partition)?, operations.to_vec());
        let applied = target.apply_log_entry(partition, &LogEntry { previous, operations })?;
        ensure!(applied == AppliedEntry::Stored, "partition={partition}: {applied:?}");
    }
    Ok(())
}

/// Returns the events of `depot` after the loss, in their order, and its intact changes that had no number
/// at the end of the run.
fn list_events(
    target: &Catalog,
    depot: &str,
    remainder: &Remainder,
    stored: &Snapshot,
    changes: &BTreeMap<ChangeId, UnnumberedChange>,
) -> Result<(Vec<Event>, Vec<ChangeId>)> {
    let partition = compute_partition(depot);
    let entries = remainder.entries.range((partition, 0)..=(partition, u64::MAX));
    let unnamed = changes.iter().filter(|(_, change)| change.depot == depot && !change.is_named);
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
    if stored.log_lengths.get(usize::from(partition)).is_some_and(|&length| next_index < length) {
        events.push(Event::LostEntries);
    }
    Ok((events, unnamed.into_values().collect()))
}

/// Removes the reservations that had no effect, because `events` had passed their numbers since `start`.
fn remove_passed_reservations(events: &mut Vec<Event>, start: ChangeNumber) {
    let mut number_min = start;
    events.retain(|event| match *event {
        Event::Reserve(number) if number <= number_min => false,
        Event::Reserve(number) => {
            number_min = number;
            true
        }
        _ => {
            number_min += u64::from(matches!(event, Event::Change(_) | Event::Branch(_)));
            true
        }
    });
}

/// The least and the greatest number that a change or branch may have had.
type NumberBounds = [ChangeNumber; 2];

/// Returns the bounds of a depot's last number in the logs, from those numbers that the manifest has.
/// `last_number` also counts the changes without a number, of which `unnumbered_count` are intact.
fn compute_end_bounds(
    [logged_number, last_number]: [Option<ChangeNumber>; 2],
    unnumbered_count: usize,
) -> NumberBounds {
    let end_max = last_number.unwrap_or(u32::MAX.into()).saturating_sub(unnumbered_count as u64);
    logged_number.map_or([0, end_max], |number| [number.min(end_max); 2])
}

/// Returns the bounds of the last original number after each of `events`, which lead from `start` to a
/// number within `end`.
///
/// The numbers that no intact record explains go to the last lost records for the lower bound, and to the
/// first ones for the upper bound.
fn compute_number_bounds(
    events: &[Event],
    mut start: ChangeNumber,
    end: NumberBounds,
) -> Vec<NumberBounds> {
    let is_intact = |event: &Event| matches!(event, Event::Change(_) | Event::Branch(_));
    let mut bounds = Vec::new();
    for segment in events.split_inclusive(|event| matches!(event, Event::Reserve(_))) {
        let intact_end = start + segment.iter().filter(|event| is_intact(event)).count() as u64;
        let segment_end = match segment.last() {
            Some(&Event::Reserve(number)) => [0, number],
            _ => end,
        };
        let [lost_count_min, lost_count_max] =
            segment_end.map(|end| end.saturating_sub(intact_end));
        let get_capacity = |event: &Event| match event {
            Event::LostChange => 1,
            Event::LostEntries => lost_count_max,
            _ => 0,
        };
        let (total_capacity, mut capacity) = (segment.iter().map(get_capacity).sum::<u64>(), 0);
        for event in segment {
            capacity += get_capacity(event);
            start += u64::from(is_intact(event));
            let lost_counts =
                [lost_count_min.saturating_sub(total_capacity - capacity), lost_count_max];
            bounds.push(lost_counts.map(|count| start + count.min(capacity)));
        }
        start += lost_count_max;
    }
    bounds
}

/// Gives common bounds to the events from the first change of a lost entry to the last such entry, because
/// their order is unknown. They get the order in which they were stored, which has parents first.
fn merge_unordered_bounds(
    events: &mut [Event],
    bounds: &mut [NumberBounds],
    changes: &BTreeMap<ChangeId, UnnumberedChange>,
) {
    let find_change = |event: &Event| match event {
        Event::Change(id) => changes.get(id),
        _ => None,
    };
    let first = events.iter().position(|event| find_change(event).is_some_and(|c| !c.is_named));
    let last = events.iter().rposition(|event| matches!(event, Event::LostEntries));
    let (Some(first), Some(last)) = (first, last) else { return };
    let common_bounds = [bounds[first][0], bounds[last][1]];
    bounds[first..=last].fill(common_bounds);
    for run in events[first..=last].split_mut(|event| matches!(event, Event::Branch(_))) {
        run.sort_by_key(|event| find_change(event).map(|change| change.last_sequence));
    }
}

/// The part of one depot's history that is yet to be numbered again.
struct DepotReplay {
    /// With their original numbers.
    events: std::vec::IntoIter<(Event, NumberBounds)>,
    /// The last number before the loss.
    intact_number: ChangeNumber,
    /// The changes and branches that have a new number, in the order of their original ones.
    renumbered_ids: Vec<(NumberBounds, ChangeId)>,
    dropped_branches: Vec<Branch>,
}

impl DepotReplay {
    /// Returns the oldest and the newest tree that may have had the original `number`.
    fn translate_number(
        &self,
        target: &Catalog,
        depot: &str,
        number: ChangeNumber,
    ) -> Result<[NumberedChange; 2]> {
        let [oldest, newest] = [1, 0].map(|index| {
            let count = self.renumbered_ids.partition_point(|(bounds, _)| bounds[index] <= number);
            let query = match self.renumbered_ids[..count].last() {
                Some(&(_, id)) => NumberQuery::Change(id),
                None => NumberQuery::Number(number.min(self.intact_number)),
            };
            target.find_numbered_change(depot, query)
        });
        Ok([oldest?.unwrap_or_default(), newest?.unwrap_or_default()])
    }

    /// Numbers the changes before the next branch, and creates or drops that. After the last branch, it
    /// numbers the remaining changes.
    fn create_next_branch(&mut self, target: &Catalog, depot: &str) -> Result<()> {
        // The reservation has closed the earlier times, so each number gets the first open one.
        let (mut operations, time_us) = (Vec::new(), 0);
        while let Some((event, bounds)) = self.events.next() {
            match event {
                Event::Change(id) if target.get_stamp(id)?.is_some() => {
                    operations.push(LogOperation::Number { id, time_us });
                    self.renumbered_ids.push((bounds, id));
                }
                Event::Branch(later) => {
                    append_operations(target, depot, &operations)?;
                    let LaterBranch { mut branch, id, site, .. } = *later;
                    let [source, newest] =
                        self.translate_number(target, depot, branch.source.number)?;
                    let source_path = branch.source.get_folded_directory();
                    let is_source_dropped = self.dropped_branches.iter().any(|dropped| {
                        let path = dropped.get_folded_destination();
                        path.starts_with(&source_path) || source_path.starts_with(&path)
                    });
                    if source != newest || is_source_dropped {
                        self.dropped_branches.push(branch);
                        return Ok(());
                    }
                    (branch.source.number, branch.source.digest) = (source.number, source.digest);
                    let operation =
                        LogOperation::RestoreBranch { branch: branch.into(), id, site, time_us };
                    append_operations(target, depot, &[operation])?;
                    if target.find_numbered_change(depot, NumberQuery::Change(id))?.is_some() {
                        self.renumbered_ids.push((bounds, id));
                    }
                    return Ok(());
                }
                _ => {}
            }
        }
        append_operations(target, depot, &operations)
    }
}

/// Returns, by the id of its change, each merge of `source` that names a number which `target` has lost.
fn list_later_merges(
    source: &Catalog,
    intact_numbers: &BTreeMap<String, ChangeNumber>,
    stored: &Snapshot,
) -> Result<BTreeMap<ChangeId, BranchMerge>> {
    let mut merges = BTreeMap::new();
    source.scan_intact_records(|_, record| {
        match record {
            IntactRecord::Change(ChangeRecord { change, .. }) => {
                if let Some(merge) = change.get_merge() {
                    merges.entry(change.get_id()).or_insert_with(|| merge.clone());
                }
            }
            IntactRecord::LogEntry(_, entry) => {
                for operation in entry.operations {
                    if let LogOperation::RestoreMerge { id, merge, .. } = operation {
                        merges.insert(id, *merge);
                    }
                }
            }
            _ => {}
        }
        anyhow::Ok(())
    })?;
    let is_lost = |directory: &FilePath, number: ChangeNumber| {
        let depot = directory.get_directory_depot();
        let last_number = stored.last_numbers.as_ref().and_then(|numbers| numbers.get(depot));
        number > intact_numbers.get(depot).copied().unwrap_or(0) && Some(&number) <= last_number
    };
    merges.retain(|_, BranchMerge { source, destination, destination_number }| {
        is_lost(&source.directory, source.number)
            || destination_number.is_some_and(|number| is_lost(destination, number))
    });
    Ok(merges)
}

/// Appends `merges` with the new numbers of their trees. Of several possible sources it takes the oldest.
fn restore_merges(
    target: &Catalog,
    replays: &BTreeMap<&str, DepotReplay>,
    merges: &BTreeMap<ChangeId, BranchMerge>,
    time_us: i64,
) -> Result<()> {
    let mut operations = BTreeMap::<_, Vec<_>>::new();
    for (&id, original) in merges {
        let [source_depot, depot] = list_merge_depots(original);
        let mut merge = Box::new(original.clone());
        if merge.source.number > replays[source_depot].intact_number {
            let [source, _] = replays[source_depot].translate_number(
                target,
                source_depot,
                merge.source.number,
            )?;
            (merge.source.number, merge.source.digest) = (source.number, source.digest);
        }
        if let Some(number) = &mut merge.destination_number
            && *number > replays[depot].intact_number
        {
            *number = replays[depot].translate_number(target, depot, *number)?[1].number;
        }
        operations.entry(depot).or_default().push(LogOperation::RestoreMerge {
            id,
            merge,
            time_us,
        });
    }
    operations
        .iter()
        .try_for_each(|(depot, operations)| append_operations(target, depot, operations))
}

fn list_merge_depots(merge: &BranchMerge) -> [&str; 2] {
    [&merge.source.directory, &merge.destination].map(FilePath::get_directory_depot)
}

/// Continues the logs of `target`, which has the records of `source` that apply without `remainder`.
/// Returns the destinations of the branches that it drops.
pub(crate) fn restore_later_branches(
    source: &Catalog,
    target: &Catalog,
    remainder: &Remainder,
    stored: &Snapshot,
    mut reservations: BTreeMap<Partition, Vec<LogOperation>>,
) -> Result<Vec<String>> {
    let branches = remainder.entries.values().filter_map(|(_, entry)| entry.get_branch());
    let intact_numbers = target.list_last_numbers()?;
    let merges = list_later_merges(source, &intact_numbers, stored)?;
    let merge_depots = BTreeSet::from_iter(merges.values().flat_map(list_merge_depots));
    let mut depots = merge_depots.clone();
    depots.extend(branches.map(|branch| branch.destination.get_depot()));
    if depots.is_empty() {
        return Ok(Vec::new());
    }
    let partitions = BTreeSet::from_iter(depots.iter().copied().map(compute_partition));
    let entries = remainder.entries.values();
    let named_ids = BTreeSet::from_iter(entries.flat_map(|(_, entry)| entry.list_change_ids()));
    let mut changes = BTreeMap::new();
    source.scan_intact_records(|sequence, record| {
        if let IntactRecord::Change(record) = record
            && let (id, depot) = (record.change.get_id(), record.change.get_depot())
            && partitions.contains(&compute_partition(depot))
            && (sequence < remainder.run_end || target.get_stamp(id)?.is_some())
            && target.find_numbered_change(depot, NumberQuery::Change(id))?.is_none()
        {
            let (depot, is_named) = (depot.into(), named_ids.contains(&id));
            let change = UnnumberedChange { sequence, last_sequence: sequence, depot, is_named };
            changes.entry(id).or_insert(change).last_sequence = sequence;
        }
        anyhow::Ok(())
    })?;
    let (mut replays, mut branch_depots) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for &depot in &depots {
        let (mut events, unnumbered_ids) = list_events(target, depot, remainder, stored, &changes)?;
        let find_number = |numbers: &Option<BTreeMap<_, _>>| numbers.as_ref()?.get(depot).copied();
        let stored_numbers = [&stored.logged_numbers, &stored.last_numbers].map(find_number);
        let end = compute_end_bounds(stored_numbers, unnumbered_ids.len());
        let start = intact_numbers.get(depot).copied().unwrap_or(0);
        remove_passed_reservations(&mut events, start);
        let mut numbers = compute_number_bounds(&events, start, end);
        merge_unordered_bounds(&mut events, &mut numbers, &changes);
        // Only a lost entry at the end of the log can have numbered these.
        for id in unnumbered_ids {
            numbers.push(numbers.last().unwrap_or(&[start; 2]).map(|number| number + 1));
            events.push(Event::Change(id));
        }
        let mut sequence = 0;
        for event in &events {
            match event {
                Event::Change(id) => sequence = sequence.max(changes[id].last_sequence),
                Event::Branch(later) => {
                    sequence = sequence.max(later.sequence);
                    branch_depots.entry(sequence).or_default().push(depot);
                }
                _ => {}
            }
        }
        let last = target.find_numbered_change(depot, NumberQuery::Last)?.unwrap_or_default();
        let replay = DepotReplay {
            events: Vec::from_iter(events.into_iter().zip(numbers)).into_iter(),
            intact_number: last.number,
            renumbered_ids: Vec::new(),
            dropped_branches: Vec::new(),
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
        }
        for depot in branch_depots.remove(&sequence).unwrap_or_default() {
            replays
                .get_mut(depot)
                .expect("a branch has a replay")
                .create_next_branch(target, depot)?;
        }
        maintain_catalog(target)
    })?;
    for (depot, replay) in replays.iter_mut().filter(|(depot, _)| merge_depots.contains(*depot)) {
        replay.create_next_branch(target, depot)?;
    }
    restore_merges(target, &replays, &merges, stored.time.as_microsecond())?;
    let dropped_branches = replays.into_values().flat_map(|replay| replay.dropped_branches);
    Ok(dropped_branches.map(|branch| branch.destination.to_string()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_change_without_a_number_shifts_no_intact_one() {
        // The logs end at 11, and the change that would have got 12 is lost.
        let events = [Event::LostEntries, Event::Change(ChangeId::default())];
        let compute = |logged_number| {
            compute_number_bounds(&events, 10, compute_end_bounds([logged_number, Some(12)], 0))[1]
        };
        assert_eq!([compute(Some(11)), compute(None)], [[11, 11], [11, 12]]);
    }

    #[test]
    fn lost_records_take_the_numbers_that_no_intact_one_explains() {
        let create_change = || Event::Change(ChangeId::default());
        let events = [Event::LostChange, create_change(), Event::LostEntries, create_change()];
        // The lost change was of another depot, or one number or two went to either loss.
        let compute = |events: &[Event], end| compute_number_bounds(events, 10, end);
        assert_eq!(compute(&events, [12; 2]), [[10, 10], [11, 11], [11, 11], [12, 12]]);
        assert_eq!(compute(&events, [13; 2]), [[10, 11], [11, 12], [12, 12], [13, 13]]);
        assert_eq!(compute(&events, [14; 2]), [[10, 11], [11, 12], [13, 13], [14, 14]]);
        assert_eq!(compute(&events[..2], [12; 2]), [[11, 11], [12, 12]]);
        assert_eq!(compute(&events[..2], [0, 99]), [[10, 11], [11, 12]]);
        let events = [Event::LostChange, create_change(), Event::Reserve(20), create_change()];
        assert_eq!(compute(&events, [21; 2]), [[10, 11], [11, 12], [11, 12], [21, 21]]);
    }
}
