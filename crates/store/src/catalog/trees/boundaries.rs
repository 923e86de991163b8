//! Two boundaries of a numbered tree: the number whose pages stand in for it, and the address from
//! which this replica has other versions.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

use deltastore_model::{ChangeNumber, NumberQuery, NumberedChange, PathRange, PathSet};

use super::reader::SCAN_COUNT;
use crate::catalog::Catalog;
use crate::catalog::numbers::NumberRow;
use crate::catalog::tables::Tables;
use crate::{Result, StoreError};

/// The least number of files of a tree, and the mean number of versions between its shared numbers.
/// A listing fetches the difference from the last number of each level to that of the next. So only a
/// short difference is its own, and the larger a tree is, the less often all its pages are built again.
const SHARING_LEVELS: [(usize, u64); 3] = [(4097, 1 << 8), (1 << 15, 1 << 12), (1 << 20, 1 << 16)];

impl Tables {
    /// A change is shared with a probability that is proportional to its versions and decided by its
    /// digest, so all replicas agree. It is then also shared at every lower level. A branch always is.
    fn is_shared(&self, row: &NumberRow, interval: u64) -> Result<bool> {
        if row.number == 0 || self.find_row_branch(row).is_some() {
            return Ok(true);
        }
        let entry_count =
            self.visit_version(row.change_address, |first| Ok(first.header.entry_count))?;
        Ok(u64::from_le_bytes(row.digest.0) % interval < entry_count as u64)
    }

    /// Returns whether `paths` has `file_count` files, of any number but without later branches.
    pub(super) fn has_file_count(
        &self,
        paths: &PathSet,
        number: ChangeNumber,
        file_count: usize,
    ) -> Result<bool> {
        let mut remaining_counts = 1..file_count;
        let count_file = |_| {
            Ok(remaining_counts
                .next()
                .map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(())))
        };
        Ok(self.scan_selection((paths, &PathRange::for_prefix("")), number, count_file)?.is_break())
    }
}

impl Catalog {
    /// Returns the lower number from which a listing of `paths` at `number` starts, or 0 for none.
    pub fn find_shared_number(
        &self,
        depot: &str,
        number: ChangeNumber,
        paths: &PathSet,
    ) -> Result<ChangeNumber> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let own_row = tables.require_number_row(depot, number)?;
        for (file_count_min, interval) in SHARING_LEVELS {
            if tables.is_shared(&own_row, interval)? {
                continue;
            } else if !tables.has_file_count(paths, number, file_count_min)? {
                break;
            }
            let (state, mut remaining) = (tables.get_depot_state(depot)?, 1..number);
            while !remaining.is_empty() {
                let start = remaining.start.max(remaining.end.saturating_sub(SCAN_COUNT as u64));
                let rows = tables.list_number_rows(depot, start..remaining.end, SCAN_COUNT)?;
                for row in rows.iter().rev() {
                    if tables.is_shared(row, interval)? {
                        return Ok(row.number);
                    }
                }
                remaining = state.trim_numbers(remaining.start..start);
            }
            break;
        }
        Ok(0)
    }

    /// Returns an address before which every version of `depot` belongs to the changes 1 to `number`.
    pub(super) fn find_later_address(&self, depot: &str, number: ChangeNumber) -> Result<u64> {
        // In this order, a change that is stored or numbered meanwhile can only lower the result.
        let (tables, mut start) = (&self.tables, number + 1);
        let mut address = tables.index.get_log_end();
        if let Some(first) = tables.list_unnumbered(self.get_partition(depot), 1)?.pop() {
            // The backlog is not in order of its addresses.
            let is_in_backlog = first < tables.backlog_end.load(Ordering::Acquire);
            address = address.min(if is_in_backlog { 0 } else { first });
        }
        loop {
            let rows = tables.list_number_rows(depot, start..ChangeNumber::MAX, SCAN_COUNT)?;
            address = rows.iter().map(|row| row.change_address).fold(address, u64::min);
            let Some(last) = rows.get(SCAN_COUNT - 1) else { return Ok(address) };
            start = last.number + 1;
        }
    }

    /// Returns the last applied number up to `number_max`, and the sequence from which the feed has
    /// every file whose heads are not those of that tree.
    pub fn find_feed_start(
        &self,
        depot: &str,
        number_max: ChangeNumber,
    ) -> Result<(NumberedChange, u64)> {
        let find = |query| self.find_numbered_change(depot, query)?.ok_or(StoreError::NotFound);
        let change = find(NumberQuery::Number(find(NumberQuery::Last)?.number.min(number_max)))?;
        let _session = self.enter_session()?;
        Ok((change, self.find_later_address(depot, change.number)?))
    }
}
