//! Lists numbered changes by path, author and time, and the versions of one change.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::slice::from_mut;

use deltastore_model::api::{ChangeDocument, SharedFields, UnfinishedOperation, convert_time};
use deltastore_model::{ChangeNumber, PathRange, PathSet};
use serde::{Deserialize, Serialize};

use super::comparison::PAGE_BYTES_TARGET;
use super::operations::Operations;
use super::reader::{SCAN_COUNT, TreeHead};
use crate::Result;
use crate::catalog::Catalog;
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
    /// Selects the changes with a file in one of these.
    pub ranges: Vec<PathRange>,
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeVersions {
    pub change: ChangeDocument,
    pub versions: Vec<TreeHead>,
    pub next_index: Option<usize>,
    /// Whether the change has a version in the range that is not readable.
    pub is_partial: bool,
}

fn compute_encoded_size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("a page is serializable")
}

struct ChangeSearch<'a> {
    tables: &'a Tables,
    filter: &'a ChangeFilter,
    page: ChangePage,
    byte_count: usize,
}

impl Tables {
    fn describe_change(&self, row: &NumberRow, first: &StoredVersion) -> Result<ChangeDocument> {
        let SharedFields { author, message, site, forced, .. } = self.read_shared_fields(first)?;
        let (number, id, time) = (row.number, first.header.id, convert_time(row.time_us));
        let is_incomplete = first.header.idempotency_key.marks_incomplete_change()
            && self.read_operation_mark(first)?.is_none();
        Ok(ChangeDocument { number, id, time, author, message, site, forced, is_incomplete })
    }

    pub(super) fn has_entry_in(&self, first: &StoredVersion, ranges: &[PathRange]) -> Result<bool> {
        for range in ranges {
            if !self.find_entry_indexes(first, range)?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Marks as incomplete those of `changes` whose trees have a part of an operation within `ranges`.
    fn mark_interruptions(
        &self,
        depot: &str,
        ranges: &[PathRange],
        changes: &mut [ChangeDocument],
    ) -> Result<()> {
        let numbers = changes.iter().map(|change| change.number);
        let Some((first, last)) = numbers.clone().min().zip(numbers.max()) else { return Ok(()) };
        let mut operations = Operations::list(self, depot, ranges, first..last)?;
        let identified_operations = self.list_operations(depot, ranges, first..last + 1)?;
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
    }

    fn is_selected_author(&self, author: &str) -> bool {
        self.filter.author.as_ref().is_none_or(|selected| selected == author)
    }

    fn is_selected(&self, first: &StoredVersion) -> Result<bool> {
        Ok(self.is_selected_author(first.header.author)
            && self.tables.has_entry_in(first, &self.filter.ranges)?)
    }

    fn read_change(&self, number: ChangeNumber) -> Result<ChangeDocument> {
        let row = self.tables.require_number_row(&self.filter.depot, number)?;
        self.tables
            .visit_version(row.change_address, |first| self.tables.describe_change(&row, &first))
    }

    /// Adds the unfinished operations to the filled page of `numbers`, and the last changes that have
    /// no selected file.
    fn add_operations(&mut self, numbers: Range<ChangeNumber>) -> Result<()> {
        let &ChangeFilter { ref depot, ref ranges, is_oldest_first, limit, .. } = self.filter;
        for operation in self.tables.list_operations(depot, ranges, numbers.clone())? {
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
        let (tables, is_oldest_first) = (self.tables, self.filter.is_oldest_first);
        while !self.is_complete()
            && let Some(row) = if is_oldest_first { rows.next() } else { rows.next_back() }
        {
            let row = row?;
            let change = tables.visit_version(row.change_address, |first| {
                self.is_selected(&first)?.then(|| tables.describe_change(&row, &first)).transpose()
            })?;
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

    /// Returns the numbers of all versions of the selected files, unless they are too many.
    fn list_history_numbers(&self) -> Result<Option<BTreeSet<ChangeNumber>>> {
        let (tables, Range { start, end }) = (self.tables, &self.page.remaining);
        let count_max = (end - start).min(HISTORY_VERSION_COUNT_MAX) as usize;
        let mut addresses = Vec::new();
        for range in &self.filter.ranges {
            let flow = tables.scan_files(range, |_, current| {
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
        numbers.filter_map(Result::transpose).collect::<Result<_>>().map(Some)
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
        let mut search = ChangeSearch { tables, filter, page, byte_count: 0 };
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
        tables.mark_interruptions(&filter.depot, &filter.ranges, &mut search.page.changes)?;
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
        tables.visit_version(tables.require_number_row(depot, number)?.change_address, |first| {
            Ok(!tables.select_entries(&first, paths.get_ranges(), 0)?.is_empty())
        })
    }

    /// Returns change `number` with up to `limit` of its versions in both `range` and
    /// `readable_paths`, from the entry at `first_index` on; `NotFound` if no change has that number.
    pub fn list_change_versions(
        &self,
        depot: &str,
        number: ChangeNumber,
        range: &PathRange,
        readable_paths: &PathSet,
        first_index: usize,
        limit: usize,
    ) -> Result<ChangeVersions> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        if number == 0 {
            return Err(crate::StoreError::NotFound);
        }
        let row = tables.require_number_row(depot, number)?;
        let ranges = readable_paths.intersect_range(range);
        let (mut change, selections, entry_count) =
            tables.visit_version(row.change_address, |first| {
                let selections = tables.select_entries(&first, &ranges, 0)?;
                let entry_count = tables.find_entry_indexes(&first, range)?.len();
                Ok((tables.describe_change(&row, &first)?, selections, entry_count))
            })?;
        tables.mark_interruptions(depot, &ranges, from_mut(&mut change))?;
        let is_partial = selections.iter().map(Range::len).sum::<usize>() < entry_count;
        let mut indexes = selections.into_iter().flatten().filter(|&index| index >= first_index);
        let (change_id, mut versions, mut byte_count) = (change.id, Vec::new(), 0);
        while versions.len() < limit.max(1)
            && byte_count < PAGE_BYTES_TARGET
            && let Some(index) = indexes.next()
        {
            let read_entry = |version: StoredVersion| {
                Ok((version.address, tables.require(version.entry.to_entry(None))?))
            };
            let (address, entry) = tables.visit_entry(change_id, index, read_entry)?;
            byte_count += size_of::<TreeHead>() + entry.estimate_variable_bytes();
            let id = change_id.get_version_id(index);
            let file_id = tables.get_entry_file_id(address, id, &entry)?;
            versions.push(TreeHead { id, file_id, change_id, entry });
        }
        Ok(ChangeVersions { change, versions, next_index: indexes.next(), is_partial })
    }
}
