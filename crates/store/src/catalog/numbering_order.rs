//! Chooses the changes of the next log entry: each after its dependencies, otherwise by time.
//!
//! Named predecessors can form cycles. Tarjan's search finds the strongly connected components and
//! reads each change once. Within a component only ancestors bind the order: they are part of the
//! change id, and so form no cycle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use deltastore_model::limits::CHANGE_ENTRY_COUNT_MAX;
use deltastore_model::{ChangeId, ChangeRecord, FilePath, Partition, VersionId};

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

/// The number of versions that a release counts as in the limit of a plan. A round has room for few
/// releases, and the next plan reads the remaining changes again.
const RELEASE_WEIGHT: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Visit {
    /// The component is incomplete. The value is the change's `Frame::low_index`.
    Open(usize),
    Planned,
    /// The change follows one of `missing_dependencies`.
    Blocked,
}

/// A change in the depth-first search.
struct Frame {
    address: u64,
    id: ChangeId,
    time_us: i64,
    /// The number of changes that were visited earlier.
    index: usize,
    /// The lowest `index` of an open change that this one is known to reach.
    low_index: usize,
    is_blocked: bool,
    /// The addresses of the unnumbered dependencies left to visit.
    dependencies: BTreeSet<u64>,
    /// The addresses of the unnumbered parents and copy sources.
    ancestors: BTreeSet<u64>,
}

struct Planner<'a> {
    catalog: &'a Catalog,
    query: &'a NumberingQuery,
    visits: BTreeMap<u64, Visit>,
    /// The versions that were read, which bounds the work.
    version_count: usize,
    plan: NumberingPlan,
}

/// What a dependency is to the change that follows it.
#[derive(Clone, Copy)]
enum Relation<'a> {
    Parent,
    CopySource(&'a FilePath),
    Predecessor(ChangeId),
}

/// Returns a version of each change that `record` follows.
fn list_dependencies(record: &ChangeRecord) -> impl Iterator<Item = (VersionId, Relation<'_>)> {
    let ancestors = record.change.get_entries().iter().flat_map(|entry| {
        let sources = entry.copied_from.iter();
        let sources = sources.filter(|source| source.path.get_depot() == entry.path.get_depot());
        let sources = sources.map(|source| (source.id, Relation::CopySource(&source.path)));
        entry.parents.iter().map(|&id| (id, Relation::Parent)).chain(sources)
    });
    let predecessors = record.change.get_directives().predecessors.iter();
    ancestors.chain(predecessors.map(|&id| (id.get_version_id(0), Relation::Predecessor(id))))
}

impl Planner<'_> {
    /// Returns `None` for a change that is already proposed.
    fn open_frame(&mut self, address: u64) -> Result<Option<Frame>> {
        let record = self.catalog.tables.visit_version(address, |version| {
            let is_proposed = self.query.proposed_ids.contains(&version.header.id);
            (!is_proposed).then(|| self.catalog.read_change(&version)).transpose()
        })?;
        let index = self.visits.len();
        let visit = if record.is_some() { Visit::Open(index) } else { Visit::Planned };
        self.visits.insert(address, visit);
        let Some(record) = record else { return Ok(None) };
        self.version_count += record.change.get_entries().len()
            + RELEASE_WEIGHT * record.change.get_directives().releases.len();
        let mut frame = Frame {
            address,
            id: record.change.get_id(),
            time_us: record.get_log_time_us(),
            index,
            low_index: index,
            is_blocked: false,
            dependencies: BTreeSet::new(),
            ancestors: BTreeSet::new(),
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
        (id, relation): (VersionId, Relation),
    ) -> Result<()> {
        let tables = &self.catalog.tables;
        let lookup = tables.find_version(id, |version| {
            let is_due = tables.get_change_number(version.change_address)?.is_none()
                && tables.require(version.entry.parse_path())?.get_depot() == depot;
            Ok(is_due.then_some(version.change_address))
        })?;
        // A branch has its number from the start. A parent that is not stored is inherited.
        let is_branch = || match relation {
            Relation::Parent => Ok(true),
            Relation::CopySource(path) => {
                tables.find_inherited_version(path, id).map(|found| found.is_some())
            }
            Relation::Predecessor(id) => Ok(tables.find_branch(id).is_some()),
        };
        match lookup.into_option() {
            Some(Some(address)) => {
                frame.dependencies.insert(address);
                let is_ancestor = !matches!(relation, Relation::Predecessor(_));
                frame.ancestors.extend(is_ancestor.then_some(address));
            }
            None if is_branch()? => {}
            None if !self.query.absent_dependencies.contains(&(frame.id, id)) => {
                self.plan.missing_dependencies.insert((frame.id, id));
                frame.is_blocked = true;
            }
            _ => {}
        }
        Ok(())
    }

    /// Plans the changes of `component` in its order, but each after its ancestors.
    fn plan_component(&mut self, component: Vec<Frame>) {
        let is_blocked = component.iter().any(|frame| frame.is_blocked);
        let visit = if is_blocked { Visit::Blocked } else { Visit::Planned };
        let addresses = Vec::from_iter(component.iter().map(|frame| frame.address));
        self.visits.extend(addresses.iter().map(|&address| (address, visit)));
        if is_blocked {
            return;
        }
        let mut frames = BTreeMap::from_iter(addresses.iter().copied().zip(component));
        for address in addresses {
            let mut stack = Vec::from_iter(frames.remove(&address));
            while let Some(frame) = stack.last_mut().filter(|_| !self.plan.has_more) {
                if let Some(ancestor) = frame.ancestors.pop_first() {
                    stack.extend(frames.remove(&ancestor));
                    continue;
                }
                self.plan.changes.push((frame.id, frame.time_us));
                self.plan.has_more = self.plan.changes.len() >= self.query.limit;
                stack.pop();
            }
        }
    }

    /// Plans the change at `address` after its dependencies.
    fn visit_change(&mut self, address: u64) -> Result<()> {
        let mut stack = Vec::from_iter(self.open_frame(address)?);
        // The frames that have left `stack`, in that order, and whose component is incomplete.
        let mut finished = Vec::<Frame>::new();
        while let Some(mut frame) = stack.pop().filter(|_| !self.plan.has_more) {
            let Some(&address) = frame.dependencies.first() else {
                let (index, low_index) = (frame.index, frame.low_index);
                self.visits.insert(frame.address, Visit::Open(low_index));
                finished.push(frame);
                if low_index == index {
                    let earlier = finished.iter().rposition(|other| other.index < index);
                    self.plan_component(finished.split_off(earlier.map_or(0, |last| last + 1)));
                }
                continue;
            };
            let Some(&visit) = self.visits.get(&address) else {
                stack.push(frame);
                stack.extend(self.open_frame(address)?);
                continue;
            };
            if let Visit::Open(low_index) = visit {
                frame.low_index = frame.low_index.min(low_index);
            }
            frame.is_blocked |= visit == Visit::Blocked;
            frame.dependencies.pop_first();
            stack.push(frame);
        }
        Ok(())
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
