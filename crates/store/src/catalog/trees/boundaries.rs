//! Two boundaries of a numbered tree: the number whose pages stand in for it, and the address from
//! which this replica has other versions.

use std::sync::atomic::Ordering;

use deltastore_model::{ChangeNumber, NumberQuery, NumberedChange};

use super::reader::SCAN_COUNT;
use crate::catalog::Catalog;
use crate::{Result, StoreError};

/// The mean number of versions between two shared numbers. A listing fetches the difference from the
/// last one, and the first listing after a new one makes the site build all pages again.
const SHARED_VERSION_INTERVAL: u64 = 8192;

impl Catalog {
    /// Returns the highest shared number up to `number`, or 0. A change is shared with a probability
    /// that is proportional to its versions and decided by its digest, so all replicas agree. A branch
    /// always is.
    pub fn find_shared_number(&self, depot: &str, number: ChangeNumber) -> Result<ChangeNumber> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        tables.require_number_row(depot, number)?;
        let (state, mut remaining) = (tables.get_depot_state(depot)?, 1..number + 1);
        while !remaining.is_empty() {
            let start = remaining.start.max(remaining.end.saturating_sub(SCAN_COUNT as u64));
            for row in
                tables.list_number_rows(depot, start..remaining.end, SCAN_COUNT)?.iter().rev()
            {
                if tables.find_row_branch(row).is_some() {
                    return Ok(row.number);
                }
                let entry_count = tables
                    .visit_version(row.change_address, |first| Ok(first.header.entry_count))?;
                if u64::from_le_bytes(row.digest.0) % SHARED_VERSION_INTERVAL < entry_count as u64 {
                    return Ok(row.number);
                }
            }
            remaining = state.trim_numbers(remaining.start..start);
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
