//! Reads the heads of files at a change number, and the entries of numbered changes.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::rc::Rc;

use deltastore_model::api::{SharedFields, convert_time};
use deltastore_model::{
    ChangeId, ChangeNumber, Entry, FileId, NumberedBranch, PathSet, Version, VersionId, fold_path,
    intern_message,
};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::catalog::branches::StoredBranch;
use crate::catalog::file_state::FileState;
use crate::catalog::files::File;
use crate::catalog::heads::HeadReservation;
use crate::catalog::keys;
use crate::catalog::numbers::NumberRow;
use crate::catalog::record::Payload;
use crate::catalog::tables::{StoredVersion, Tables};

/// The numbers that are taken from the index at once.
pub(super) const SCAN_COUNT: usize = 256;
/// How much longer each step of a search for an entry is than the previous one.
const ENTRY_STEP_FACTOR: usize = 16;
/// A walk bisects a chain after this many of its versions, which take about as long.
const WALKED_VERSION_COUNT_MAX: usize = 8;
/// Bounds the memory of the cached changes, whose messages may be long.
const CACHED_CHANGE_COUNT_MAX: usize = 256;

/// A version without the fields that it shares with its change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeHead {
    pub id: VersionId,
    pub file_id: FileId,
    pub change_id: ChangeId,
    pub entry: Entry,
}

impl From<Version> for TreeHead {
    fn from(Version { id, file_id, change_id, entry, .. }: Version) -> Self {
        Self { id, file_id, change_id, entry }
    }
}

pub(in crate::catalog) struct CachedChange {
    pub id: ChangeId,
    pub number: Option<ChangeNumber>,
    pub fields: SharedFields,
}

pub(in crate::catalog) struct LoadedHead {
    pub head: TreeHead,
    pub change: Rc<CachedChange>,
}

/// Reads the first record of a change once, however many of its versions are read.
pub(in crate::catalog) struct TreeReader<'a> {
    pub tables: &'a Tables,
    /// The versions and deleted files that were read in vain. They count as steps of a page.
    pub skipped_count: usize,
    /// By the address of the change.
    changes: HashMap<u64, Rc<CachedChange>>,
}

impl<'a> TreeReader<'a> {
    pub fn new(tables: &'a Tables) -> Self {
        Self { tables, skipped_count: 0, changes: HashMap::new() }
    }

    fn load_change(&mut self, address: u64) -> Result<Rc<CachedChange>> {
        if let Some(change) = self.changes.get(&address) {
            return Ok(change.clone());
        }
        let number = self.tables.get_change_number(address)?;
        let change = self.tables.visit_version(address, |version| {
            let fields = self.tables.read_shared_fields(&version)?;
            Ok(Rc::new(CachedChange { id: version.header.id, number, fields }))
        })?;
        if self.changes.len() >= CACHED_CHANGE_COUNT_MAX {
            self.changes.clear();
        }
        self.changes.insert(address, change.clone());
        Ok(change)
    }

    fn load_branch(&mut self, branch: &StoredBranch) -> Rc<CachedChange> {
        let NumberedBranch { id, number, .. } = branch.record;
        let describe =
            || CachedChange { id, number: Some(number), fields: branch.get_shared_fields() };
        self.changes.entry(branch.addresses.start).or_insert_with(|| describe().into()).clone()
    }

    pub(super) fn load_head(&mut self, address: u64) -> Result<LoadedHead> {
        let (tables, record) = (self.tables, self.tables.read_record(address)?);
        let (distance, entry_index, entry) = match Payload::parse(&record.payload) {
            Some(Payload::Change(_, entry)) => (0, 0, entry),
            Some(Payload::Entry { distance, entry_index, entry }) => (distance, entry_index, entry),
            _ => return tables.require(None),
        };
        let change = self.load_change(tables.require(address.checked_sub(distance))?)?;
        let (id, entry) = (change.id.get_version_id(entry_index), entry.to_entry(None));
        let entry = tables.require(entry)?;
        let file_id = tables.get_entry_file_id(address, id, &entry)?;
        let head = TreeHead { id, file_id, change_id: change.id, entry };
        Ok(LoadedHead { head, change })
    }

    /// Returns a file's heads in the tree at `row`, in order of their numbers.
    pub fn find_heads(&mut self, file: &File, row: &NumberRow) -> Result<Vec<LoadedHead>> {
        let stored_heads = file.state.as_ref().map(|state| self.find_stored_heads(state, row));
        let stored_heads = stored_heads.transpose()?.unwrap_or_default();
        let Some(branch) = file.get_branch().filter(|branch| branch.record.number <= row.number)
        else {
            return Ok(stored_heads);
        };
        let mut heads = Vec::new();
        for head in self.list_inherited_heads(file)? {
            if stored_heads.is_empty() || !self.has_numbered_child(head.id, row.number)? {
                heads.push(LoadedHead { head, change: self.load_branch(branch) });
            }
        }
        heads.extend(stored_heads);
        Ok(heads)
    }

    /// Like `find_heads`, without the inherited ones. `current` is the file's current state.
    pub(super) fn find_stored_heads(
        &mut self,
        current: &FileState,
        row: &NumberRow,
    ) -> Result<Vec<LoadedHead>> {
        let tables = self.tables;
        let Some(state) = tables.rewind_file_state(current.clone(), row.as_of)? else {
            return Ok(Vec::new());
        };
        // This replica may have applied versions with higher numbers, or with none, before these.
        let load = |address| {
            let loaded = self.load_head(address)?;
            let is_included = loaded.change.number.is_some_and(|number| number <= row.number);
            self.skipped_count += usize::from(!is_included);
            Ok((is_included, loaded))
        };
        let mut heads = tables.find_heads_among(&state, load, |loaded| &loaded.head.entry)?;
        heads.sort_unstable_by_key(|loaded| loaded.change.number);
        Ok(heads)
    }
}

impl StoredBranch {
    pub(super) fn get_shared_fields(&self) -> SharedFields {
        let NumberedBranch { branch, time_us, site, .. } = &self.record;
        SharedFields {
            author: branch.header.author.clone(),
            message: branch.header.message.clone(),
            time: convert_time(*time_us),
            site: site.clone(),
            forced: false,
        }
    }
}

impl Tables {
    /// Returns the oldest version that `is_included` rejects in the chain of `current` that ends at
    /// `address`, or else `address`. Every other ancestor of `address` is also rejected, or is its ancestor.
    fn bisect_chain(
        &self,
        current: &FileState,
        address: u64,
        mut is_included: impl FnMut(u64) -> Result<bool>,
    ) -> Result<u64> {
        let get_state =
            |address: u64| self.require(self.rewind_file_state(current.clone(), address + 1)?);
        let last = get_state(address)?;
        if last.is_forked() {
            return Ok(address);
        }
        let (mut start, mut end) = (self.find_chain_start(&last)?, address);
        while start < end {
            let middle = start.midpoint(end);
            let probe = get_state(middle)?.get_latest_address();
            (start, end) = if probe < start || is_included(probe)? {
                (middle + 1, end)
            } else {
                (start, probe)
            };
        }
        Ok(end)
    }

    /// Returns the heads among the versions that `load` includes. It walks from the heads of `state`
    /// towards the roots, children before parents, until every path has met an included version.
    fn find_heads_among<V>(
        &self,
        state: &FileState,
        mut load: impl FnMut(u64) -> Result<(bool, V)>,
        get_entry: impl Fn(&V) -> &Entry,
    ) -> Result<Vec<V>> {
        // Maps an address to whether that version is an ancestor of a selected one.
        let mut frontier: BTreeMap<u64, bool> =
            self.list_heads(state)?.iter().map(|head| (head.address, false)).collect();
        let _reservation = HeadReservation::acquire(&self.reserved_head_count, frontier.len())?;
        // Thousands of heads may have the same 64 parents.
        let (mut heads, mut parent_addresses) = (Vec::with_capacity(1), HashMap::new());
        let (mut open_count, mut walked_count) = (frontier.len(), 0);
        while open_count > 0
            && let Some((mut address, is_superseded)) = frontier.pop_last()
        {
            walked_count = if frontier.is_empty() { walked_count + 1 } else { 0 };
            if walked_count > WALKED_VERSION_COUNT_MAX {
                address = self.bisect_chain(state, address, |probe| Ok(load(probe)?.0))?;
                walked_count = 0;
            }
            open_count -= usize::from(!is_superseded);
            let (is_included, version) = load(address)?;
            let is_selected = is_included && !is_superseded;
            let needs_parents = !(is_selected && frontier.is_empty());
            for &parent in get_entry(&version).parents.iter().filter(|_| needs_parents) {
                let address = match parent_addresses.get(&parent) {
                    Some(&address) => address,
                    None => {
                        let lookup = self.find_version(parent, |parent| Ok(parent.address))?;
                        let Some(address) = lookup.into_option() else {
                            // The parent is inherited.
                            self.require(self.get_number(&keys::create_first_child_key(parent))?)?;
                            continue;
                        };
                        address
                    }
                };
                if !frontier.is_empty() {
                    parent_addresses.insert(parent, address);
                }
                let earlier = frontier.get(&address).copied();
                let is_ancestor = is_superseded || is_selected || earlier == Some(true);
                frontier.insert(address, is_ancestor);
                open_count += usize::from(!is_ancestor);
                open_count -= usize::from(earlier == Some(false));
            }
            heads.extend(is_selected.then_some(version));
        }
        Ok(heads)
    }

    pub(super) fn read_shared_fields(&self, version: &StoredVersion) -> Result<SharedFields> {
        let (header, stamp) = (&version.header, self.get_stamp(version)?);
        Ok(SharedFields {
            author: header.author.into(),
            message: intern_message(header.message),
            time: convert_time(header.authored_time_us.unwrap_or(stamp.time_us as i64)),
            site: stamp.site,
            forced: stamp.is_forced,
        })
    }

    /// Passes the entry at `index` of a stored change to `visit`.
    pub(super) fn visit_entry<T>(
        &self,
        id: ChangeId,
        index: usize,
        visit: impl FnMut(StoredVersion) -> Result<T>,
    ) -> Result<T> {
        self.require(self.find_version(id.get_version_id(index), visit)?.into_option())
    }

    fn read_entry_path(&self, first: &StoredVersion, index: usize) -> Result<String> {
        match index {
            0 => Ok(fold_path(first.entry.path)),
            _ => self
                .visit_entry(first.header.id, index, |version| Ok(fold_path(version.entry.path))),
        }
    }

    /// Returns the first index from `start` on whose entry is not before `bound`. The entries are sorted,
    /// so it reads a number of them that is logarithmic in the distance.
    fn find_entry_index(
        &self,
        first: &StoredVersion,
        mut start: usize,
        bound: &[u8],
    ) -> Result<usize> {
        let (mut end, mut step) = (first.header.entry_count, 1_usize);
        while start < end {
            let middle = start.midpoint(end).min(start.saturating_add(step));
            let is_before = self.read_entry_path(first, middle)?.as_bytes() < bound;
            (start, end) = if is_before { (middle + 1, end) } else { (start, middle) };
            step = step.saturating_mul(ENTRY_STEP_FACTOR);
        }
        Ok(start)
    }

    /// Returns the first entry of `paths` from `index` on in the change that starts with `first`, and the
    /// end of its run.
    pub(super) fn find_selected_entry(
        &self,
        first: &StoredVersion,
        paths: &PathSet,
        mut index: usize,
    ) -> Result<Option<(usize, Vec<u8>)>> {
        while index < first.header.entry_count {
            let run = paths.find_run(&self.read_entry_path(first, index)?);
            if run.is_included {
                return Ok(Some((index, run.end)));
            } else if paths.get_outer_ranges(&run.end).is_empty() {
                break;
            }
            index = self.find_entry_index(first, index + 1, &run.end)?;
        }
        Ok(None)
    }

    /// Returns the indexes of the entries of `paths` from `index` on, or at least the first `count_max`.
    pub(super) fn select_entries(
        &self,
        first: &StoredVersion,
        paths: &PathSet,
        (mut index, count_max): (usize, usize),
    ) -> Result<Vec<Range<usize>>> {
        let (mut selections, mut count) = (Vec::new(), 0);
        while count < count_max
            && let Some((start, end_path)) = self.find_selected_entry(first, paths, index)?
        {
            index = self.find_entry_index(first, start + 1, &end_path)?;
            selections.push(start..index);
            count += index - start;
        }
        Ok(selections)
    }
}
