//! Lists numbered changes by path, author and time, and the versions of one change.

use std::collections::BTreeSet;
use std::iter::once;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::slice::from_mut;

use deltastore_model::api::{ChangeDocument, SharedFields, UnfinishedOperation, convert_time};
use deltastore_model::{ChangeNumber, PathRange, PathSet};
use serde::{Deserialize, Serialize};

use super::comparison::{PAGE_BYTES_TARGET, PAGE_STEP_COUNT_MAX};
use super::operations::Operations;
use super::reader::{SCAN_COUNT, TreeHead, TreeReader};
use crate::Result;
use crate::catalog::Catalog;
use crate::catalog::branches::StoredBranch;
use crate::catalog::numbers::NumberRow;
use crate::catalog::tables::{StoredVersion, Tables};

/// A page ends after this many scans of `SCAN_COUNT` numbers.
const PAGE_SCAN_COUNT_MAX: usize = 128;
/// If this many scans leave a page incomplete, the histories of the selected files are tried.
const SCAN_COUNT_BEFORE_HISTORIES: usize = 8;
/// The most versions that are read from those histories.
const HISTORY_VERSION_COUNT_MAX: u64 = 16_384;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeFilter {
    pub depot: String,
    /// Selects the changes with one of these files.
    pub paths: PathSet,
    pub author: Option<String>,
    pub times_us: RangeInclusive<i64>,
    pub numbers: Range<ChangeNumber>,
    pub is_oldest_first: bool,
    pub limit: usize,
    /// See `ChangesQuery`.
    pub includes_operations: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangePage {
    pub changes: Vec<ChangeDocument>,
    /// The numbers that are left for later pages.
    pub remaining: Range<ChangeNumber>,
    pub unfinished_operations: Vec<UnfinishedOperation>,
}

/// The next version of a change to list. The default is the first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VersionCursor {
    entry_index: usize,
    /// For a branch, which has no entries.
    folded_path: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeVersions {
    pub change: ChangeDocument,
    pub versions: Vec<TreeHead>,
    pub next_cursor: Option<VersionCursor>,
    /// Whether the change has a version in the range that is not readable.
    pub is_partial: bool,
}

fn compute_encoded_size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("a page is serializable")
}

struct ChangeSearch<'a> {
    tables: &'a Tables,
    reader: TreeReader<'a>,
    filter: &'a ChangeFilter,
    page: ChangePage,
    byte_count: usize,
    /// See `TreeReader::has_inherited_file`.
    source_file: Option<LiveFile>,
}

/// A file that has a head with content in the trees of `numbers`.
struct LiveFile {
    folded_path: String,
    numbers: RangeInclusive<ChangeNumber>,
}

impl TreeReader<'_> {
    /// Returns the file at `folded_path` with the numbers of one of its heads in the tree at `row`.
    fn describe_live_file(
        &mut self,
        folded_path: String,
        row: &NumberRow,
    ) -> Result<Option<LiveFile>> {
        let heads = self.find_heads(&self.tables.get_file(&folded_path)?, row)?;
        let live_heads = heads.iter().filter(|loaded| loaded.head.entry.content.is_some());
        let start = live_heads.filter_map(|loaded| loaded.change.number).min();
        Ok(start.map(|start| LiveFile { folded_path, numbers: start..=row.number }))
    }

    /// Returns whether `branch`, which has `row`, inherits a file in `paths`. It first tries `source_file`,
    /// and replaces that with the source of the file that it finds: most branches have one source.
    fn has_inherited_file(
        &mut self,
        (branch, row): (&StoredBranch, &NumberRow),
        paths: &PathSet,
        source_file: &mut Option<LiveFile>,
    ) -> Result<bool> {
        if let Some(file) = source_file.as_ref().filter(|_| !branch.record.branch.takes_newest)
            && let Some(suffix) = file.folded_path.strip_prefix(&branch.source)
            && file.numbers.contains(&branch.source_row.number)
            && paths.contains(&[&branch.destination, suffix].concat())
        {
            return Ok(true);
        }
        let (destination, run) =
            (branch.get_destination_range(), paths.find_run(&branch.destination));
        // A source without a live file is refused.
        if run.is_included && run.end >= destination.end {
            return Ok(true);
        }
        let Some(path) = self.find_selected_live_file((paths, &destination), row)? else {
            return Ok(false);
        };
        let source_path = [&branch.source, &path[branch.destination.len()..]].concat();
        let last_row =
            self.tables.get_last_number_row(branch.record.branch.destination.get_depot())?;
        *source_file = match self.describe_live_file(source_path.clone(), &last_row)? {
            Some(file) if file.numbers.contains(&branch.source_row.number) => Some(file),
            _ => self.describe_live_file(source_path, &branch.source_row)?,
        };
        Ok(true)
    }
}

impl Tables {
    fn describe_change(&self, row: &NumberRow, first: &StoredVersion) -> Result<ChangeDocument> {
        let SharedFields { author, message, site, forced, .. } = self.read_shared_fields(first)?;
        let (number, id, time) = (row.number, first.header.id, convert_time(row.time_us));
        let is_incomplete = first.header.idempotency_key.marks_incomplete_change()
            && self.read_operation_mark(first)?.is_none();
        Ok(ChangeDocument { number, id, time, author, message, site, forced, is_incomplete })
    }

    fn describe_number(&self, row: &NumberRow) -> Result<ChangeDocument> {
        let Some(branch) = self.find_row_branch(row) else {
            return self
                .visit_version(row.change_address, |first| self.describe_change(row, &first));
        };
        let SharedFields { author, message, time, site, forced } = branch.get_shared_fields();
        let (number, id, is_incomplete) = (row.number, branch.record.id, false);
        Ok(ChangeDocument { number, id, time, author, message, site, forced, is_incomplete })
    }

    /// Returns up to about `limit` versions of the change or branch at `row` in `paths`, and the next
    /// cursor.
    fn list_row_versions(
        &self,
        row: &NumberRow,
        paths: &PathSet,
        (cursor, limit): (&VersionCursor, usize),
    ) -> Result<(Vec<TreeHead>, Option<VersionCursor>)> {
        let (mut reader, mut versions, mut byte_count) = (TreeReader::new(self), Vec::new(), 0);
        // Returns whether the page is complete.
        let mut add_versions = |heads: &mut dyn Iterator<Item = TreeHead>| {
            versions.extend(heads.inspect(|head| {
                byte_count += size_of::<TreeHead>() + head.entry.estimate_variable_bytes();
            }));
            versions.len() >= limit || byte_count >= PAGE_BYTES_TARGET
        };
        let mut is_complete = false;
        if let Some(branch) = self.find_row_branch(row) {
            let mut range = branch.get_destination_range();
            range.start = range.start.max(cursor.folded_path.clone().into());
            let flow = self.scan_selection((paths, &range), row.number, |file| {
                let heads = reader.list_inherited_heads(&file)?;
                if is_complete && !heads.is_empty() {
                    return Ok(ControlFlow::Break(file.folded_path));
                }
                is_complete = add_versions(&mut heads.into_iter());
                Ok(ControlFlow::Continue(()))
            })?;
            if let ControlFlow::Break(folded_path) = flow {
                return Ok((versions, Some(VersionCursor { entry_index: 0, folded_path })));
            }
            return Ok((versions, None));
        }
        let (id, selections) = self.visit_version(row.change_address, |first| {
            Ok((
                first.header.id,
                self.select_entries(&first, paths, (cursor.entry_index, limit.saturating_add(1)))?,
            ))
        })?;
        for entry_index in selections.into_iter().flatten() {
            if is_complete {
                return Ok((versions, Some(VersionCursor { entry_index, ..Default::default() })));
            }
            let address = self.visit_entry(id, entry_index, |version| Ok(version.address))?;
            is_complete = add_versions(&mut once(reader.load_head(address)?.head));
        }
        Ok((versions, None))
    }

    /// Returns whether the change or branch at `row` has a version in `paths`.
    fn has_version_in(&self, row: &NumberRow, paths: &PathSet) -> Result<bool> {
        match self.find_row_branch(row) {
            Some(branch) => {
                TreeReader::new(self).has_inherited_file((&branch, row), paths, &mut None)
            }
            None => {
                self.visit_version(row.change_address, |first| self.has_entry_in(&first, paths))
            }
        }
    }

    pub(super) fn has_entry_in(&self, first: &StoredVersion, paths: &PathSet) -> Result<bool> {
        Ok(self.find_selected_entry(first, paths, 0)?.is_some())
    }

    /// Marks as incomplete those of `changes` whose trees have a part of an operation within `paths`.
    fn mark_interruptions(
        &self,
        depot: &str,
        paths: &PathSet,
        changes: &mut [ChangeDocument],
    ) -> Result<()> {
        let numbers = changes.iter().map(|change| change.number);
        let Some((first, last)) = numbers.clone().min().zip(numbers.max()) else { return Ok(()) };
        let mut operations = Operations::list(self, depot, paths, first..last)?;
        let identified_operations = self.list_operations(depot, paths, first..last + 1)?;
        for change in changes.iter_mut().filter(|change| !change.is_incomplete) {
            change.is_incomplete = operations.interrupts_operation(change.number)?;
            for operation in &identified_operations {
                change.is_incomplete |= operation.is_running_at(self, depot, change.number)?;
            }
        }
        Ok(())
    }
}

impl ChangeSearch<'_> {
    /// Returns the first remaining number whose time `is_early` rejects.
    fn find_time_boundary(&self, is_early: impl Fn(i64) -> bool) -> Result<ChangeNumber> {
        let Range { mut start, mut end } = self.page.remaining;
        while start < end {
            let middle = start.midpoint(end);
            let time_us = self.tables.get_next_number_row(&self.filter.depot, middle)?.time_us;
            (start, end) = if is_early(time_us) { (middle + 1, end) } else { (start, middle) };
        }
        Ok(start)
    }

    fn is_complete(&self) -> bool {
        self.page.remaining.is_empty()
            || self.page.changes.len() >= self.filter.limit.max(1)
            || self.byte_count >= PAGE_BYTES_TARGET
            || self.reader.skipped_count >= PAGE_STEP_COUNT_MAX
    }

    fn is_selected_author(&self, author: &str) -> bool {
        self.filter.author.as_ref().is_none_or(|selected| selected == author)
    }

    /// Returns the change or branch at `row`, if it is selected.
    fn select_change(&mut self, row: &NumberRow) -> Result<Option<ChangeDocument>> {
        let (tables, paths) = (self.tables, &self.filter.paths);
        if let Some(branch) = tables.find_row_branch(row) {
            let is_selected = self.is_selected_author(&branch.record.branch.header.author)
                && self.reader.has_inherited_file((&branch, row), paths, &mut self.source_file)?;
            return is_selected.then(|| tables.describe_number(row)).transpose();
        }
        tables.visit_version(row.change_address, |first| {
            let is_selected = self.is_selected_author(first.header.author)
                && tables.has_entry_in(&first, paths)?;
            is_selected.then(|| tables.describe_change(row, &first)).transpose()
        })
    }

    fn read_change(&self, number: ChangeNumber) -> Result<ChangeDocument> {
        self.tables.describe_number(&self.tables.require_number_row(&self.filter.depot, number)?)
    }

    /// Adds the unfinished operations to the filled page of `numbers`, and the last changes that have
    /// no selected file.
    fn add_operations(&mut self, numbers: Range<ChangeNumber>) -> Result<()> {
        let &ChangeFilter { ref depot, ref paths, is_oldest_first, limit, .. } = self.filter;
        for operation in self.tables.list_operations(depot, paths, numbers.clone())? {
            let Some(end) = operation.end else {
                let unfinished = UnfinishedOperation { id: operation.id, number: operation.start };
                self.page.unfinished_operations.push(unfinished);
                continue;
            };
            if self.page.remaining.contains(&end)
                || self.page.changes.iter().any(|c| c.number == end)
            {
                continue;
            }
            let ChangeDocument { author, message, site, forced, .. } =
                self.read_change(operation.start)?;
            if self.is_selected_author(&author) {
                self.page.changes.push(ChangeDocument {
                    author,
                    message,
                    site,
                    forced,
                    ..self.read_change(end)?
                });
            }
        }
        let ChangePage { changes, remaining, .. } = &mut self.page;
        changes.sort_by_key(
            |change| if is_oldest_first { change.number } else { u64::MAX - change.number },
        );
        if let Some(&ChangeDocument { number, .. }) = changes.get(limit.max(1)) {
            *remaining =
                if is_oldest_first { number..numbers.end } else { numbers.start..number + 1 };
            changes.truncate(limit.max(1));
        }
        Ok(())
    }

    /// Examines the ascending `rows` in the order of the page, until it is complete.
    fn examine_rows(
        &mut self,
        mut rows: impl DoubleEndedIterator<Item = Result<NumberRow>>,
    ) -> Result<()> {
        let is_oldest_first = self.filter.is_oldest_first;
        while !self.is_complete()
            && let Some(row) = if is_oldest_first { rows.next() } else { rows.next_back() }
        {
            let row = row?;
            let change = self.select_change(&row)?;
            self.byte_count += compute_encoded_size(&change);
            self.page.changes.extend(change);
            if is_oldest_first {
                self.page.remaining.start = row.number + 1;
            } else {
                self.page.remaining.end = row.number;
            }
        }
        Ok(())
    }

    /// Returns the numbers of all versions of the selected files, and of their branches, unless they are too many.
    fn list_history_numbers(&self) -> Result<Option<BTreeSet<ChangeNumber>>> {
        let (tables, Range { start, end }) = (self.tables, &self.page.remaining);
        let count_max = (end - start).min(HISTORY_VERSION_COUNT_MAX) as usize;
        let (mut addresses, mut branches) = (Vec::new(), Vec::new());
        for range in self.filter.paths.get_outer_ranges(b"") {
            branches.extend(tables.list_branches(range));
            let flow = tables.scan_selection((&self.filter.paths, range), 0, |file| {
                let current = tables.require(file.state)?;
                let states = tables.list_file_states(current, u64::MAX, count_max)?;
                addresses.extend(states.iter().map(|state| state.get_latest_address()));
                let is_too_long = addresses.len() >= count_max;
                Ok(if is_too_long { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?;
            if flow.is_break() {
                return Ok(None);
            }
        }
        let get_number = |version: StoredVersion| tables.get_change_number(version.change_address);
        let numbers =
            addresses.into_iter().map(|address| tables.visit_version(address, get_number));
        let branch_numbers = branches.iter().map(|branch| Ok(branch.record.number));
        numbers.filter_map(Result::transpose).chain(branch_numbers).collect::<Result<_>>().map(Some)
    }

    fn fill_page(&mut self) -> Result<()> {
        let (tables, depot) = (self.tables, &self.filter.depot);
        let state = tables.get_depot_state(depot)?;
        for scan_index in 0..PAGE_SCAN_COUNT_MAX {
            self.page.remaining = state.trim_numbers(self.page.remaining.clone());
            let Range { start, end } = self.page.remaining;
            if self.is_complete() {
                break;
            } else if scan_index == SCAN_COUNT_BEFORE_HISTORIES
                && let Some(numbers) = self.list_history_numbers()?
            {
                let get_row = |number: &_| tables.require_number_row(depot, *number);
                self.examine_rows(numbers.range(start..end).map(get_row))?;
                if !self.is_complete() {
                    self.page.remaining = end..end;
                }
            } else {
                let skipped_end = end.saturating_sub(SCAN_COUNT as u64);
                let start =
                    if self.filter.is_oldest_first { start } else { start.max(skipped_end) };
                let rows = tables.list_number_rows(depot, start..end, SCAN_COUNT)?;
                self.examine_rows(rows.into_iter().map(Ok))?;
            }
        }
        Ok(())
    }
}

impl Catalog {
    /// Returns one page of the selected changes; `NotFound` unless `filter.numbers` are applied.
    pub fn search_changes(&self, filter: &ChangeFilter) -> Result<ChangePage> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        if tables.get_last_number_row(&filter.depot)?.number + 1 < filter.numbers.end {
            return Err(crate::StoreError::NotFound);
        }
        let remaining = filter.numbers.start.max(1)..filter.numbers.end;
        let page = ChangePage { changes: Vec::new(), remaining, unfinished_operations: Vec::new() };
        let reader = TreeReader::new(tables);
        let mut search =
            ChangeSearch { tables, reader, filter, page, byte_count: 0, source_file: None };
        if filter.times_us != (i64::MIN..=i64::MAX) {
            let start = search.find_time_boundary(|time_us| time_us < *filter.times_us.start())?;
            let end = search.find_time_boundary(|time_us| time_us <= *filter.times_us.end())?;
            search.page.remaining = start..end;
        }
        let numbers = search.page.remaining.clone();
        search.fill_page()?;
        if filter.includes_operations {
            search.add_operations(numbers)?;
        }
        tables.mark_interruptions(&filter.depot, &filter.paths, &mut search.page.changes)?;
        Ok(search.page)
    }

    /// Returns whether change `number` has a version in `paths`.
    pub fn has_version_within(
        &self,
        depot: &str,
        number: ChangeNumber,
        paths: &PathSet,
    ) -> Result<bool> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        tables.has_version_in(&tables.require_number_row(depot, number)?, paths)
    }

    /// Returns change `number` with up to `limit` of its versions in both `range` and
    /// `readable_paths`, from `cursor` on; `NotFound` if no change has that number.
    pub fn list_change_versions(
        &self,
        depot: &str,
        number: ChangeNumber,
        range: &PathRange,
        readable_paths: &PathSet,
        cursor: &VersionCursor,
        limit: usize,
    ) -> Result<ChangeVersions> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        if number == 0 {
            return Err(crate::StoreError::NotFound);
        }
        let row = tables.require_number_row(depot, number)?;
        let paths = readable_paths.select_ranges([range]);
        let mut change = tables.describe_number(&row)?;
        tables.mark_interruptions(depot, &paths, from_mut(&mut change))?;
        let is_partial = tables.has_version_in(&row, &paths.invert_within(range))?;
        let (versions, next_cursor) =
            tables.list_row_versions(&row, &paths, (cursor, limit.max(1)))?;
        Ok(ChangeVersions { change, versions, next_cursor, is_partial })
    }
}
