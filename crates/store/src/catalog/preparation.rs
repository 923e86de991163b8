//! Makes the lookups for a large change before its commit, and without the writer's lock.
//!
//! The plan stays valid unless a branch or a related version is applied meanwhile. The commit checks
//! that by reading those records, and otherwise plans again.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use deltastore_model::{Change, ChangeId, fold_path};

use super::tables::Tables;
use super::writer::{ChangePlan, Planned};
use super::{Catalog, LogPosition, keys};
use crate::Result;

/// Beyond this many bytes of later records, checking them would block the writer for long too.
const LATER_RECORD_BYTES_MAX: u64 = 8 << 20;

pub struct PreparedChange {
    id: ChangeId,
    /// The plan may or may not reflect the records from here on.
    position: LogPosition,
    plan: ChangePlan,
    id_prefixes: BTreeSet<u128>,
}

/// Returns whether `change` has the folded `path`, a file below it, or one at a directory above it.
fn has_related_path(change: &Change, path: &str) -> bool {
    let entries = change.get_entries();
    let find_next = |key: &str| {
        let index = entries.partition_point(|entry| entry.path.get_folded() < key);
        entries.get(index).map_or("", |entry| entry.path.get_folded())
    };
    let (directory, ends) = (format!("{path}/"), path.match_indices('/').map(|(end, _)| end));
    find_next(&directory).starts_with(&directory)
        || ends.chain([path.len()]).any(|end| find_next(&path[..end]) == &path[..end])
}

impl PreparedChange {
    /// Returns the plan if it is that of `change` at `position`. The caller holds the writer's lock.
    pub(super) fn into_plan(
        self,
        tables: &Tables,
        change: &Change,
        position: LogPosition,
    ) -> Result<Option<ChangePlan>> {
        let later = self.position.sequence..position.sequence;
        if (self.id, self.position.session) != (change.get_id(), position.session)
            || later.end - later.start > LATER_RECORD_BYTES_MAX
            || tables.find_first_branch(later.clone(), |_| true).is_some()
        {
            return Ok(None);
        }
        let mut is_outdated = false;
        tables.scan_entries(later, |address, entry| {
            let id = tables.visit_version(address, |version| Ok(version.compute_id()))?;
            is_outdated = self.id_prefixes.contains(&keys::get_id_prefix(id))
                || has_related_path(change, &fold_path(entry.path));
            Ok(if is_outdated { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok((!is_outdated).then_some(self.plan))
    }
}

impl Catalog {
    /// Returns what speeds up `apply_prepared_change`, or `None` if `change` is stored or lacks a parent.
    pub fn prepare_change(&self, change: &Change) -> Result<Option<PreparedChange>> {
        let (session, id) = (self.enter_session()?, change.get_id());
        let position = LogPosition { sequence: self.tables.index.get_log_end(), ..*session };
        let Planned::New(plan) = self.tables.plan_change(id, change.get_entries())? else {
            return Ok(None);
        };
        let get_prefix = |index| keys::get_id_prefix(id.get_version_id(index));
        let id_prefixes = (0..change.get_entries().len()).map(get_prefix).collect();
        Ok(Some(PreparedChange { id, position, plan, id_prefixes }))
    }
}
