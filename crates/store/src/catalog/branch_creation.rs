//! The checks of a new branch, and the effect of its entry.
//!
//! The leader makes all checks. Those whose result can change before the entry is chosen are
//! repeated when it is applied, from the log alone, so every replica refuses the same entries.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use deltastore_model::limits::PATH_BYTES_MAX;
use deltastore_model::{
    Branch, BranchRequest, Error, ErrorCode, Lock, LogHead, LogOperation, NumberedBranch,
    Partition, PathRange, SourceTree,
};
use serde::{Deserialize, Serialize};

use super::branches::StoredBranch;
use super::defects::{DefectMarker, SHORT_PATH_BYTES_MAX, TreeCheck};
use super::depot_log::{Transaction, encode_value};
use super::numbers::NumberRow;
use super::tables::Tables;
use super::trees::TreeReader;
use super::{Catalog, keys};
use crate::Result;

/// What the leader does with a `BranchRequest`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BranchPlan {
    Create(Branch),
    /// The branch exists. The request has created it if `is_own`, and otherwise it has no saves.
    Exists {
        branch: NumberedBranch,
        is_own: bool,
    },
    Refuse(BranchRefusal),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchRefusal {
    pub error: Error,
    /// Whether the destination is taken, so that no later log can accept the request either.
    pub is_permanent: bool,
}

impl From<Error> for BranchRefusal {
    fn from(error: Error) -> Self {
        Self { error, is_permanent: false }
    }
}

/// The lookups for a branch that the log accepts.
pub(super) struct PreparedBranch {
    stored: StoredBranch,
}

fn refuse_destination(message: String) -> BranchRefusal {
    BranchRefusal { error: ErrorCode::InvalidRequest.with_message(message), is_permanent: true }
}

fn describe_overlap(request_destination: &str, other: &NumberedBranch) -> BranchRefusal {
    let Branch { source, destination, .. } = &other.branch;
    refuse_destination(format!(
        "destination={request_destination:?} overlaps the branch {destination:?}, which was created \
         from source={:?} at change {}; choose another",
        source.directory, source.number
    ))
}

impl Tables {
    /// Returns whether the folded `directory` has a stored version, in the tree at `row` if it is given.
    fn has_own_file(&self, directory: &str, row: Option<&NumberRow>) -> Result<bool> {
        let mut reader = TreeReader::new(self);
        let flow = self.scan_files(&PathRange::for_prefix(directory), 0, |file| {
            let is_found = match row {
                Some(row) => !reader.find_heads(&file, row)?.is_empty(),
                None => true,
            };
            Ok(if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(flow.is_break())
    }

    /// Returns why the applied entries leave no room for `branch`.
    fn find_destination_refusal(&self, branch: &Branch) -> Result<Option<BranchRefusal>> {
        let (name, directory) = (branch.destination.as_str(), branch.get_folded_destination());
        if let Some(other) = self.list_branches(&PathRange::for_prefix(&directory)).first() {
            return Ok(Some(describe_overlap(name, &other.record)));
        }
        let last_row = self.get_last_number_row(branch.destination.get_depot())?;
        if self.has_own_file(&directory, Some(&last_row))? {
            return Ok(Some(refuse_destination(format!(
                "destination={name:?} has history, which `deltastore ls --deleted` lists; choose \
                 another"
            ))));
        }
        for (_, value) in self.index.scan_prefix(&keys::create_lock_key(&directory), usize::MAX)? {
            let lock: Lock = self.decode_value(&value)?;
            if lock.owner.user != branch.header.author && lock.find_shared_file().is_none() {
                return Ok(Some(ErrorCode::Locked.with_message(format!(
                    "no branch was created, because path={:?} is locked by {}; wait for the release",
                    lock.path, lock.owner.user
                )).into()));
            }
        }
        Ok(None)
    }

    /// Returns the value of `StoredBranch::suffix_bytes_max`.
    fn compute_suffix_bound(&self, branch: &Branch) -> usize {
        let source = branch.source.get_folded_directory();
        let segment_count = source.matches('/').count();
        let mut earlier = self.list_branches(&PathRange::for_prefix(&source));
        earlier.retain(|other| other.record.number <= branch.source.number);
        let bounds = earlier.iter().map(|other| {
            let segments = other.record.branch.destination.as_str().split('/').skip(segment_count);
            other.suffix_bytes_max + segments.map(|segment| segment.len() + 1).sum::<usize>()
        });
        bounds.fold(SHORT_PATH_BYTES_MAX, usize::max)
    }

    /// Returns why the tree at `row` cannot be the source of `branch`.
    fn find_source_refusal(&self, branch: &Branch, row: &NumberRow) -> Result<Option<Error>> {
        let (depot, number) = (branch.destination.get_depot(), row.number);
        let source = branch.source.get_folded_directory();
        let range = PathRange::for_prefix(&source);
        if branch.get_folded_destination().starts_with(&source)
            && let Some(other) =
                self.list_branches(&range).iter().find(|other| other.record.number <= number)
        {
            return Ok(Some(ErrorCode::InvalidRequest.with_message(format!(
                "source={:?} contains both destination={:?} and the branch {:?}, so each such branch \
                 would double its files; branch a directory that contains no branch, such as \
                 `{depot}/main`",
                branch.source.directory, branch.destination, other.record.branch.destination
            ))));
        }
        if let Some(operation) = self.find_unfinished_operation(depot, &range, number)? {
            return Ok(Some(ErrorCode::MultipleHeads.with_message(operation.to_string())));
        }
        if !TreeReader::new(self).has_live_file(&range, row)? {
            let directory = &branch.source.directory;
            let message = format!("source={directory:?} has no file at change {number}");
            return Ok(Some(ErrorCode::InvalidRequest.with_message(message)));
        }
        let suffix_bytes_max = PATH_BYTES_MAX.saturating_sub(branch.destination.as_str().len() + 1);
        let check = TreeCheck {
            allows_conflicts: branch.takes_newest,
            suffix_limit: Some((source.matches('/').count(), suffix_bytes_max)),
            reads_all_files: self.compute_suffix_bound(branch) > suffix_bytes_max,
        };
        self.find_tree_defect((depot, &range), row, &check)
    }
}

impl Transaction<'_> {
    /// Makes the lookups for the entry of a branch. Returns `None` if the entry has no effect.
    pub(super) fn prepare_branch(
        &mut self,
        (partition, head): (Partition, LogHead),
        operation: &LogOperation,
        time_us: i64,
    ) -> Result<Option<PreparedBranch>> {
        let Some((branch, id, site)) = operation.get_branch() else { return Ok(None) };
        let (tables, depot) = (self.tables, branch.destination.get_depot());
        let (source, SourceTree { number, digest, .. }) =
            (branch.source.get_folded_directory(), &branch.source);
        let source_row =
            tables.list_number_rows(depot, *number..number.saturating_add(1), 1)?.pop();
        let Some(source_row) = source_row.filter(|row| row.digest == *digest) else {
            return Ok(None);
        };
        // A damaged backup may have lost the release of a lock.
        let ignores_locks = matches!(operation, LogOperation::RestoreBranch { .. });
        let is_binding = |refusal: BranchRefusal| refusal.is_permanent || !ignores_locks;
        if branch.check_directories().is_err()
            || tables.find_destination_refusal(branch)?.is_some_and(is_binding)
        {
            return Ok(None);
        }
        let destination = branch.get_folded_destination();
        let mut marker = DefectMarker::new(tables);
        marker.add_destination(&branch.destination)?;
        marker.into_marks().put_keys(&mut self.batch);
        self.load_depot(depot)?;
        let site = site.clone();
        let stored = StoredBranch {
            record: NumberedBranch { branch: branch.clone(), id, number: 0, time_us, site },
            source,
            destination,
            source_row,
            suffix_bytes_max: tables.compute_suffix_bound(branch),
            partition,
            head,
            addresses: 0..0,
        };
        Ok(Some(PreparedBranch { stored }))
    }

    /// Numbers the branch, whose entry has the record at `addresses`.
    pub(super) fn create_branch(&mut self, prepared: PreparedBranch, addresses: Range<u64>) {
        let PreparedBranch { mut stored } = prepared;
        let NumberedBranch { branch, id, time_us, .. } = &stored.record;
        let (depot, address) = (branch.destination.get_depot(), addresses.start);
        let row = self.append_number(depot, (*id, 0), (address, 0), *time_us);
        (stored.record.number, stored.record.time_us) = (row.number, row.time_us);
        stored.addresses = addresses;
        self.batch.put(&keys::create_branch_key(address), &encode_value(&stored));
        // This precedes the write to the index, so a reader at any position finds its branches.
        self.tables.branches.write().insert_branch(Arc::new(stored));
    }
}

impl Catalog {
    /// Decides `request` as of the applied entries. Without a number, it takes the last.
    pub fn plan_branch(&self, request: &BranchRequest) -> Result<BranchPlan> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let depot = request.destination.get_depot();
        let destination = format!("{}/", request.destination.get_folded());
        if let Some(other) = tables.list_branches(&PathRange::for_prefix(&destination)).first() {
            let (branch, header) = (other.record.clone(), &other.record.branch.header);
            let is_same = other.destination == destination
                && branch.branch.source.directory.get_folded() == request.source.get_folded()
                && request.number.is_none_or(|number| number == other.source_row.number);
            let is_own = (header.idempotency_key, &header.author)
                == (request.header.idempotency_key, &request.header.author);
            return Ok(match is_same && (is_own || !tables.has_own_file(&destination, None)?) {
                true => BranchPlan::Exists { branch, is_own },
                false => {
                    BranchPlan::Refuse(describe_overlap(request.destination.as_str(), &branch))
                }
            });
        }
        let row = match request.number {
            Some(number) => tables.get_number_row(depot, number)?,
            None => Some(tables.get_last_number_row(depot)?),
        };
        let Some(row) = row else {
            let number = request.number.unwrap_or_default();
            let message =
                format!("depot={depot:?} has no change={number}; see `deltastore changes`");
            return Ok(BranchPlan::Refuse(ErrorCode::NotFound.with_message(message).into()));
        };
        let branch = request.create_branch(row.number, row.digest);
        let refusal = match tables.find_destination_refusal(&branch)? {
            None => tables.find_source_refusal(&branch, &row)?.map(Into::into),
            refusal => refusal,
        };
        Ok(refusal.map_or(BranchPlan::Create(branch), BranchPlan::Refuse))
    }
}
