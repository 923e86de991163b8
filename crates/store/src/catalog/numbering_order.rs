//! Chooses the changes of the next log entry: each after its dependencies, otherwise by time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use deltastore_model::limits::CHANGE_ENTRY_COUNT_MAX;
use deltastore_model::{ChangeId, ChangeRecord, Partition, VersionId};

use super::Catalog;
use crate::Result;

/// A change, and a version whose change it must follow.
pub type Dependency = (ChangeId, VersionId);

#[derive(Clone, Debug, Default)]
pub struct NumberingQuery {
    /// The changes of the entries that precede the planned one and may not be applied yet.
    pub proposed_ids: BTreeSet<ChangeId>,
    /// Dependencies that no site has, which are skipped.
    pub absent_dependencies: BTreeSet<Dependency>,
    pub limit: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NumberingPlan {
    /// The changes in the order of their numbers, each with its `ChangeRecord::get_log_time_us`.
    pub changes: Vec<(ChangeId, i64)>,
    /// Dependencies that are not stored. The changes that follow them are left out.
    pub missing_dependencies: BTreeSet<Dependency>,
    /// Whether a limit ended the plan.
    pub has_more: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Visit {
    OnStack,
    Planned,
    /// The change follows one of `missing_dependencies`.
    Blocked,
}

/// A change in the depth-first search.
struct Frame {
    address: u64,
    id: ChangeId,
    time_us: i64,
    /// Whether the frame below names this change only as a predecessor.
    is_predecessor: bool,
    is_blocked: bool,
    /// The addresses of the unnumbered dependencies left to visit, each with its `is_predecessor`.
    dependencies: BTreeMap<u64, bool>,
}

struct Planner<'a> {
    catalog: &'a Catalog,
    query: &'a NumberingQuery,
    visits: BTreeMap<u64, Visit>,
    /// The versions that were read, which bounds the work.
    version_count: usize,
    plan: NumberingPlan,
}

/// Returns a version of each change that `record` follows, and whether that is a predecessor.
fn list_dependencies(record: &ChangeRecord) -> impl Iterator<Item = (VersionId, bool)> {
    let ancestors = record.change.get_entries().iter().flat_map(|entry| {
        let sources = entry.copied_from.iter();
        let sources = sources.filter(|source| source.path.get_depot() == entry.path.get_depot());
        entry.parents.iter().copied().chain(sources.map(|source| source.id))
    });
    let predecessors = record.change.get_directives().predecessors.iter();
    ancestors.map(|id| (id, false)).chain(predecessors.map(|id| (id.get_version_id(0), true)))
}

impl Planner<'_> {
    /// Returns `None` for a change that is already proposed.
    fn open_frame(&mut self, address: u64, is_predecessor: bool) -> Result<Option<Frame>> {
        let record = self.catalog.tables.visit_version(address, |version| {
            let is_proposed = self.query.proposed_ids.contains(&version.header.id);
            (!is_proposed).then(|| self.catalog.read_change(&version)).transpose()
        })?;
        self.visits.insert(address, if record.is_some() { Visit::OnStack } else { Visit::Planned });
        let Some(record) = record else { return Ok(None) };
        self.version_count += record.change.get_entries().len();
        let mut frame = Frame {
            address,
            id: record.change.get_id(),
            time_us: record.get_log_time_us(),
            is_predecessor,
            is_blocked: false,
            dependencies: BTreeMap::new(),
        };
        for dependency in list_dependencies(&record) {
            self.add_dependency(&mut frame, record.change.get_depot(), dependency)?;
        }
        Ok(Some(frame))
    }

    fn add_dependency(
        &mut self,
        frame: &mut Frame,
        depot: &str,
        (id, is_predecessor): (VersionId, bool),
    ) -> Result<()> {
        let tables = &self.catalog.tables;
        let lookup = tables.find_version(id, |version| {
            let is_due = tables.get_change_number(version.change_address)?.is_none()
                && tables.require(version.entry.parse_path())?.get_depot() == depot;
            Ok(is_due.then_some(version.change_address))
        })?;
        match lookup.into_option() {
            Some(Some(address)) => {
                *frame.dependencies.entry(address).or_insert(true) &= is_predecessor
            }
            None if !self.query.absent_dependencies.contains(&(frame.id, id)) => {
                self.plan.missing_dependencies.insert((frame.id, id));
                frame.is_blocked = true;
            }
            _ => {}
        }
        Ok(())
    }

    fn close_frame(&mut self, frame: &Frame) {
        if frame.is_blocked {
            self.visits.insert(frame.address, Visit::Blocked);
            return;
        }
        self.visits.insert(frame.address, Visit::Planned);
        self.plan.changes.push((frame.id, frame.time_us));
        self.plan.has_more = self.plan.changes.len() >= self.query.limit;
    }

    /// Plans the change at `address` after its dependencies.
    fn visit_change(&mut self, address: u64) -> Result<()> {
        let mut stack = Vec::from_iter(self.open_frame(address, false)?);
        while let Some(frame) = stack.last_mut().filter(|_| !self.plan.has_more) {
            let Some((&address, &is_predecessor)) = frame.dependencies.first_key_value() else {
                self.close_frame(frame);
                stack.pop();
                continue;
            };
            match self.visits.get(&address) {
                None => stack.extend(self.open_frame(address, is_predecessor)?),
                Some(Visit::OnStack) if !is_predecessor => self.break_cycle(&mut stack),
                Some(&visit) => {
                    frame.is_blocked |= visit == Visit::Blocked;
                    frame.dependencies.pop_first();
                }
            }
        }
        Ok(())
    }

    /// Drops the last predecessor edge on `stack`. Every cycle has one, because the other edges
    /// are part of the change id.
    fn break_cycle(&mut self, stack: &mut Vec<Frame>) {
        while let Some(frame) = stack.pop() {
            self.visits.remove(&frame.address);
            if let Some(dependant) = stack.last_mut().filter(|_| frame.is_predecessor) {
                dependant.dependencies.remove(&frame.address);
                return;
            }
        }
    }

    /// Visits `addresses`: the backlog first, then by stamp time.
    fn visit_changes(&mut self, addresses: &[u64]) -> Result<()> {
        let tables = &self.catalog.tables;
        let backlog_end = tables.backlog_end.load(Ordering::Acquire);
        let mut order = BTreeSet::new();
        for &address in addresses.iter().filter(|address| !self.visits.contains_key(address)) {
            let (_, stamp) = tables.read_change_key(address)?;
            order.insert((address >= backlog_end, stamp.time_us, address));
        }
        for (_, _, address) in order {
            if !self.plan.has_more && !self.visits.contains_key(&address) {
                let (version_count, change_count) = (self.version_count, self.plan.changes.len());
                self.visit_change(address)?;
                // Blocked changes must not use up the limit of the others.
                if self.plan.changes.len() == change_count {
                    self.version_count = version_count;
                }
                self.plan.has_more |= self.version_count >= CHANGE_ENTRY_COUNT_MAX;
            }
        }
        Ok(())
    }
}

impl Catalog {
    /// Returns the next changes of `partition` to number.
    pub fn plan_numbering(
        &self,
        partition: Partition,
        query: &NumberingQuery,
    ) -> Result<NumberingPlan> {
        let _session = self.enter_session()?;
        let (visits, plan) = Default::default();
        let mut planner = Planner { catalog: self, query, visits, version_count: 0, plan };
        let mut scan_length = query.limit.max(1) + query.proposed_ids.len();
        loop {
            let addresses = self.tables.list_unnumbered(partition, scan_length)?;
            planner.visit_changes(&addresses)?;
            if planner.plan.has_more || addresses.len() < scan_length {
                return Ok(planner.plan);
            }
            scan_length *= 2;
        }
    }
}
