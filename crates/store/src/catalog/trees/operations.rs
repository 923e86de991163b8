//! Operations without an id, as releases through 0.3.0 stored them. The trees between their first and
//! last change have only a part of them, also those of a colleague's change.

use std::collections::BTreeMap;
use std::ops::Range;

use deltastore_model::{ChangeNumber, PathSet};

use super::reader::SCAN_COUNT;
use crate::Result;
use crate::catalog::keys;
use crate::catalog::tables::Tables;

/// An operation counts as abandoned this long after its latest part, or after this many changes.
pub(super) const PART_TIMEOUT_US: i64 = 3_600_000_000;
const LATER_CHANGE_COUNT_MAX: u64 = 65_536;

/// The incomplete changes that may affect the trees of some numbers within `paths`.
pub(super) struct Operations<'a> {
    tables: &'a Tables,
    depot: &'a str,
    paths: &'a PathSet,
    /// By the number of each, the first later number that it does not affect, once that is computed.
    ends: BTreeMap<ChangeNumber, Option<ChangeNumber>>,
}

impl<'a> Operations<'a> {
    pub(super) fn list(
        tables: &'a Tables,
        depot: &'a str,
        paths: &'a PathSet,
        numbers: Range<ChangeNumber>,
    ) -> Result<Self> {
        let [start, end] = [numbers.start.saturating_sub(LATER_CHANGE_COUNT_MAX), numbers.end]
            .map(|number| keys::create_incomplete_key(depot, number));
        let rows = match start < end {
            true => tables.index.scan(&start, Some(&end), usize::MAX)?,
            false => Default::default(),
        };
        let rows = rows.iter().filter(|(_, operation_mark)| operation_mark.is_empty());
        let numbers = rows.filter_map(|(key, _)| keys::parse_trailing_address(key));
        Ok(Self { tables, depot, paths, ends: numbers.map(|number| (number, None)).collect() })
    }

    /// The next complete change of the same author ends the operation of `part`.
    fn find_end(&self, part: ChangeNumber) -> Result<ChangeNumber> {
        let (tables, row) = (self.tables, self.tables.require_number_row(self.depot, part)?);
        let author = tables.visit_version(row.change_address, |first| {
            Ok(tables.has_entry_in(&first, self.paths)?.then(|| first.header.author.to_owned()))
        })?;
        let Some(author) = author else { return Ok(part) };
        let mut numbers = part + 1..part + LATER_CHANGE_COUNT_MAX;
        loop {
            let rows = tables.list_number_rows(self.depot, numbers.clone(), SCAN_COUNT)?;
            for later in &rows {
                let is_last = tables.find_row_branch(later).is_none()
                    && tables.visit_version(later.change_address, |first| {
                        let is_complete = !first.header.idempotency_key.marks_incomplete_change();
                        Ok(is_complete && first.header.author == author)
                    })?;
                if is_last || later.time_us > row.time_us.saturating_add(PART_TIMEOUT_US) {
                    return Ok(later.number);
                }
            }
            numbers.start += rows.len() as u64;
            if rows.len() < SCAN_COUNT || numbers.is_empty() {
                return Ok(numbers.end);
            }
        }
    }

    /// Returns whether the tree at `number` has a part of an operation that began before it. No later
    /// change alters the answer.
    pub(super) fn interrupts_operation(&mut self, number: ChangeNumber) -> Result<bool> {
        let earlier = self.ends.range(number.saturating_sub(LATER_CHANGE_COUNT_MAX)..number);
        for (part, end) in Vec::from_iter(earlier.map(|(part, end)| (*part, *end))) {
            let end = end.map_or_else(|| self.find_end(part), Ok)?;
            self.ends.insert(part, Some(end));
            if number < end {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
