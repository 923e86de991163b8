//! The branches that the depot logs have created. Every lookup of a path consults them, so they are
//! also in memory.

use std::collections::{BTreeMap, HashMap};
use std::ops::{Bound, Range};
use std::sync::Arc;

use deltastore_model::{
    ChangeId, ChangeNumber, FilePath, LogHead, NumberedBranch, Partition, PathRange, Version,
    VersionId,
};
use serde::{Deserialize, Serialize};

use super::numbers::NumberRow;
use super::tables::Tables;
use super::trees::TreeReader;
use super::{Catalog, keys};
use crate::Result;

#[derive(Serialize, Deserialize)]
pub(super) struct StoredBranch {
    pub record: NumberedBranch,
    /// The folded directories, with a trailing `/`.
    pub source: String,
    pub destination: String,
    pub source_row: NumberRow,
    /// Bounds the bytes of an inherited path below the destination, unless it is marked as long.
    pub suffix_bytes_max: usize,
    pub partition: Partition,
    /// The log that ends with the branch's entry.
    pub head: LogHead,
    /// Those of the entry's record.
    pub addresses: Range<u64>,
}

impl StoredBranch {
    pub fn get_destination_range(&self) -> PathRange {
        PathRange::for_prefix(&self.destination)
    }
}

#[derive(Default)]
pub(super) struct BranchTable {
    /// No destination contains another.
    by_destination: BTreeMap<Vec<u8>, Arc<StoredBranch>>,
    by_address: BTreeMap<u64, Arc<StoredBranch>>,
    by_id: HashMap<ChangeId, Arc<StoredBranch>>,
    /// By source, then by its number and the branch's address.
    by_source: HashMap<String, BTreeMap<(ChangeNumber, u64), Arc<StoredBranch>>>,
    /// By partition and the length of `StoredBranch::head`.
    by_log_length: BTreeMap<(Partition, u64), Arc<StoredBranch>>,
}

impl BranchTable {
    pub fn insert_branch(&mut self, branch: Arc<StoredBranch>) {
        self.by_destination.insert(branch.destination.clone().into_bytes(), branch.clone());
        self.by_log_length.insert((branch.partition, branch.head.length), branch.clone());
        let position = (branch.source_row.number, branch.addresses.start);
        self.by_source.entry(branch.source.clone()).or_default().insert(position, branch.clone());
        self.by_id.insert(branch.record.id, branch.clone());
        self.by_address.insert(branch.addresses.start, branch);
    }

    /// Returns the branch whose destination contains the folded `path`.
    pub fn find_containing(&self, path: &[u8]) -> Option<&Arc<StoredBranch>> {
        let bounds = (Bound::Unbounded, Bound::Included(path));
        let (destination, branch) = self.by_destination.range::<[u8], _>(bounds).next_back()?;
        path.starts_with(destination).then_some(branch)
    }

    /// Returns the branches whose destinations sort after the folded `path`, in that order.
    pub fn iterate_after(&self, path: &[u8]) -> impl Iterator<Item = &Arc<StoredBranch>> + use<'_> {
        let bounds = (Bound::Excluded(path), Bound::Unbounded);
        self.by_destination.range::<[u8], _>(bounds).map(|(_, branch)| branch)
    }

    /// Returns the branches whose destinations have a path in `range`.
    pub fn list_overlapping(&self, range: &PathRange) -> Vec<Arc<StoredBranch>> {
        let later = self.iterate_after(&range.start);
        let later = later.take_while(|branch| branch.destination.as_bytes() < &range.end[..]);
        self.find_containing(&range.start).into_iter().chain(later).cloned().collect()
    }
}

impl Tables {
    /// Reads the table of branches from the index's checkpoint.
    pub(super) fn load_branches(&self) -> Result<()> {
        let mut table = BranchTable::default();
        for (_, value) in self.index.scan_prefix(keys::BRANCH_TABLE, usize::MAX)? {
            table.insert_branch(Arc::new(self.decode_value(&value)?));
        }
        *self.branches.write() = table;
        Ok(())
    }

    /// A branch is in the table slightly before the index and its position include it.
    pub(super) fn is_indexed(&self, branch: &StoredBranch) -> bool {
        branch.addresses.start < self.index.get_log_end()
    }

    /// Returns the branch that has the number of `row`, unless a change has it.
    pub(super) fn find_row_branch(&self, row: &NumberRow) -> Option<Arc<StoredBranch>> {
        self.branches.read().by_address.get(&row.change_address).cloned()
    }

    pub(super) fn find_branch(&self, id: ChangeId) -> Option<Arc<StoredBranch>> {
        self.branches.read().by_id.get(&id).cloned()
    }

    /// Returns the first branch with an address in `addresses` that `is_selected` accepts.
    pub(super) fn find_first_branch(
        &self,
        addresses: Range<u64>,
        is_selected: impl Fn(&StoredBranch) -> bool,
    ) -> Option<Arc<StoredBranch>> {
        let table = self.branches.read();
        let branches = table.by_address.range(addresses.start..addresses.end.max(addresses.start));
        branches.map(|(_, branch)| branch).find(|branch| is_selected(branch)).cloned()
    }

    /// Returns the first indexed branch of the folded `source` from `position` on, which is a number of
    /// the source and an address.
    pub(super) fn find_next_branch_of_source(
        &self,
        source: &str,
        position: (ChangeNumber, u64),
    ) -> Option<Arc<StoredBranch>> {
        let table = self.branches.read();
        let mut branches = table.by_source.get(source)?.range(position..).map(|(_, branch)| branch);
        branches.find(|branch| self.is_indexed(branch)).cloned()
    }

    /// Returns the branches that the index reflects and whose destinations have a path in `range`.
    pub(super) fn list_branches(&self, range: &PathRange) -> Vec<Arc<StoredBranch>> {
        let mut branches = self.branches.read().list_overlapping(range);
        branches.retain(|branch| self.is_indexed(branch));
        branches
    }

    /// Returns the version `id` if `path` has inherited it.
    pub(super) fn find_inherited_version(
        &self,
        path: &FilePath,
        id: VersionId,
    ) -> Result<Option<Version>> {
        if self.branches.read().find_containing(path.get_folded().as_bytes()).is_none() {
            return Ok(None);
        }
        let file = self.get_file(path.get_folded())?;
        let versions = TreeReader::new(self).list_inherited_versions(&file)?;
        Ok(versions.into_iter().find(|version| version.id == id))
    }
}

/// Where a catalog has applied a branch.
#[derive(Clone, Copy, Debug)]
pub struct BranchPosition {
    /// The changes that depend on the branch start after this, and those that it depends on before.
    pub sequence: u64,
    pub partition: Partition,
    /// The length of the log that ends with the branch.
    pub log_length: u64,
}

impl Catalog {
    /// Returns the branches whose destinations have a path with `folded_prefix`, by ascending number
    /// within each depot.
    pub fn list_branches(&self, folded_prefix: &str) -> Result<Vec<NumberedBranch>> {
        let _session = self.enter_session()?;
        let mut branches = self.tables.list_branches(&PathRange::for_prefix(folded_prefix));
        branches.sort_unstable_by_key(|branch| branch.addresses.start);
        Ok(branches.iter().map(|branch| branch.record.clone()).collect())
    }

    /// Returns the positions of all branches, in the order in which they were applied.
    pub fn list_branch_positions(&self) -> Result<Vec<BranchPosition>> {
        let (_session, table) = (self.enter_session()?, self.tables.branches.read());
        let get_position = |(&sequence, branch): (&u64, &Arc<StoredBranch>)| BranchPosition {
            sequence,
            partition: branch.partition,
            log_length: branch.head.length,
        };
        Ok(table.by_address.iter().map(get_position).collect())
    }

    /// Returns the log of `partition` up to the last of its first `branch_count` branches beyond
    /// `log_length`.
    pub fn find_later_branch_head(
        &self,
        partition: Partition,
        log_length: u64,
        branch_count: usize,
    ) -> Result<Option<LogHead>> {
        let (_session, table) = (self.enter_session()?, self.tables.branches.read());
        let keys = (partition, log_length.saturating_add(1))..=(partition, u64::MAX);
        let later = table.by_log_length.range(keys).map(|(_, branch)| branch).take(branch_count);
        Ok(later.filter(|branch| self.tables.is_indexed(branch)).last().map(|branch| branch.head))
    }

    /// Returns the log of `partition` up to its last branch. The heads of files depend on that part.
    pub fn get_last_branch_head(&self, partition: Partition) -> Result<LogHead> {
        let (_session, table) = (self.enter_session()?, self.tables.branches.read());
        let mut branches = table.by_log_length.range((partition, 0)..=(partition, u64::MAX));
        let last = branches.rfind(|(_, branch)| self.tables.is_indexed(branch));
        Ok(last.map(|(_, branch)| branch.head).unwrap_or_default())
    }

    /// Like `get_version`, and also finds an inherited version: any that `path` has, and without a
    /// `path` one that has a child.
    pub fn find_version(&self, path: Option<&FilePath>, id: VersionId) -> Result<Option<Version>> {
        if let Some(version) = self.get_version(id)? {
            return Ok(Some(version));
        }
        let (_session, tables) = (self.enter_session()?, &self.tables);
        if let Some(path) = path {
            return tables.find_inherited_version(path, id);
        }
        let Some(address) = tables.get_number(&keys::create_first_child_key(id))? else {
            return Ok(None);
        };
        let path =
            tables.visit_version(address, |child| tables.require(child.entry.parse_path()))?;
        tables.find_inherited_version(&path, id)
    }
}
