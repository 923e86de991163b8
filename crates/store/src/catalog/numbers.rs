//! The numbers of each depot's changes, with their times and digests.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use deltastore_model::{
    BranchMerge, ChangeId, ChangeNumber, FilePath, LogDigest, NumberQuery, NumberedChange,
    OperationMark, Partition,
};
use serde::{Deserialize, Serialize};

use super::depot_log::{Transaction, encode_value};
use super::stamp_digests::{StampDigest, compute_stamp_digest};
use super::tables::Tables;
use super::{Catalog, keys};
use crate::index::IndexBytes;
use crate::{Result, StoreError};

/// One number of a depot, with addresses in this replica's log. The default value is number 0.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct NumberRow {
    pub number: ChangeNumber,
    /// That of the log entry, if the number is a branch's; see `Tables::find_row_branch`.
    pub change_address: u64,
    /// Every version of the changes up to `number` starts before this sequence.
    pub as_of: u64,
    pub time_us: i64,
    pub digest: LogDigest,
    /// Without later restamps; see `Tables::get_tree_digests`.
    pub stamp_digest: StampDigest,
}

impl NumberRow {
    /// Leaves out the number, which is in the key. The rest fits an `IndexBytes` without allocating.
    fn encode_fields(&self) -> IndexBytes {
        encode_value(&(
            self.change_address,
            self.as_of.wrapping_sub(self.change_address),
            self.time_us,
            self.digest,
            self.stamp_digest.to_le_bytes(),
        ))
    }

    fn parse_entry(key: &[u8], fields: &[u8]) -> Option<Self> {
        let (change_address, distance, time_us, digest, stamp_bytes) =
            postcard::from_bytes(fields).ok()?;
        let stamp_digest = StampDigest::from_le_bytes(stamp_bytes);
        let (number, as_of) =
            (keys::parse_trailing_address(key)?, u64::wrapping_add(change_address, distance));
        Some(Self { number, change_address, as_of, time_us, digest, stamp_digest })
    }
}

/// Numbers that a restore has lost. They have no rows.
#[derive(Serialize, Deserialize)]
struct NumberGap {
    numbers: Range<ChangeNumber>,
    /// The lost changes may have had any time from that of the number before them to this.
    time_us: i64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct DepotState {
    pub last: NumberRow,
    /// The earliest time of the next number, if there is a bound. Earlier times are closed.
    open_time_us: Option<i64>,
    /// Ascending and disjoint.
    gaps: Vec<NumberGap>,
    /// See `LogOperation::Unlist`.
    pub unlisted_time_us: Option<i64>,
}

impl DepotState {
    fn get_next_number(&self) -> ChangeNumber {
        (self.last.number + 1).max(self.gaps.last().map_or(0, |gap| gap.numbers.end))
    }

    /// Returns `numbers` without the lost ones at either end.
    pub fn trim_numbers(&self, numbers: Range<ChangeNumber>) -> Range<ChangeNumber> {
        let Range { mut start, mut end } = numbers;
        for gap in &self.gaps {
            start = if gap.numbers.contains(&start) { gap.numbers.end } else { start };
        }
        for gap in self.gaps.iter().rev() {
            end =
                if gap.numbers.contains(&end.saturating_sub(1)) { gap.numbers.start } else { end };
        }
        start.min(end)..end
    }

    /// Fails if `is_lost` accepts a gap, which then holds `subject`.
    fn check_gaps(
        &self,
        subject: impl Fn() -> String,
        is_lost: impl Fn(&NumberGap) -> bool,
    ) -> Result<()> {
        let Some(NumberGap { numbers, .. }) = self.gaps.iter().find(|gap| is_lost(gap)) else {
            return Ok(());
        };
        Err(StoreError::Lost(format!(
            "{} is lost: a damaged backup was restored without the changes {} to {}; use another \
             number from `deltastore changes`",
            subject(),
            numbers.start,
            numbers.end - 1
        )))
    }
}

pub(super) struct LocatedChange {
    id: ChangeId,
    pub first_path: FilePath,
    pub address: u64,
    last_version_address: u64,
    stamp_digest: StampDigest,
    is_incomplete: bool,
    operation_mark: Option<OperationMark>,
    merge: Option<Box<BranchMerge>>,
}

impl LocatedChange {
    /// Returns the range in which its records start.
    pub fn get_addresses(&self) -> Range<u64> {
        self.address..self.last_version_address + 1
    }
}

impl Transaction<'_> {
    pub(super) fn load_depot(&mut self, depot: &str) -> Result<&mut DepotState> {
        if !self.depots.contains_key(depot) {
            self.depots.insert(depot.into(), self.tables.get_depot_state(depot)?);
        }
        Ok(self.depots.get_mut(depot).expect("the depot is loaded"))
    }

    /// Gives the next number of `depot`, which is loaded, to the change or branch `id`, whose first
    /// record is at `change_address`. Its stored versions start before `version_end`.
    pub(super) fn append_number(
        &mut self,
        depot: &str,
        (id, stamp_digest): (ChangeId, StampDigest),
        (change_address, version_end): (u64, u64),
        time_us: i64,
    ) -> NumberRow {
        let state = self.depots.get_mut(depot).expect("the depot is loaded");
        let (number, DepotState { last, open_time_us, .. }) = (state.get_next_number(), state);
        let time_us = time_us.max(open_time_us.unwrap_or(i64::MIN));
        let row = NumberRow {
            number,
            change_address,
            as_of: last.as_of.max(version_end),
            time_us,
            digest: last.digest.include_change(id, time_us),
            stamp_digest: last.stamp_digest ^ stamp_digest,
        };
        (*last, *open_time_us) = (row, Some(time_us));
        self.batch.put(&keys::create_number_key(depot, number), &row.encode_fields());
        self.batch.put(&keys::create_change_id_key(depot, id, number), &[]);
        row
    }

    /// Gives `change` the next number of its depot. Returns false if it already has a number.
    pub(super) fn number_change(
        &mut self,
        partition: Partition,
        change: &LocatedChange,
        time_us: i64,
    ) -> Result<bool> {
        let change_key = keys::create_change_number_key(change.address);
        if self.tables.index.get(&change_key)?.is_some()
            || !self.numbered_addresses.insert(change.address)
        {
            return Ok(false);
        }
        let depot = change.first_path.get_depot();
        self.load_depot(depot)?;
        let addresses = (change.address, change.get_addresses().end);
        let row = self.append_number(depot, (change.id, change.stamp_digest), addresses, time_us);
        self.batch.put_unordered(&change_key, &encode_value(&row.number));
        self.number_resolutions(depot, row.number, change.address)?;
        if let Some(merge) = &change.merge {
            self.put_merge(merge, row.number);
        }
        if change.is_incomplete || change.operation_mark.is_some() {
            let value = change.operation_mark.as_ref().map(encode_value).unwrap_or_default();
            self.batch.put(&keys::create_incomplete_key(depot, row.number), &value);
        }
        self.batch.delete(&keys::create_unnumbered_key(partition, change.address));
        Ok(true)
    }

    /// See `LogOperation::Reserve`.
    pub(super) fn reserve_numbers(
        &mut self,
        depot: &str,
        last_number: ChangeNumber,
        time_us: i64,
    ) -> Result<()> {
        let state = self.load_depot(depot)?;
        let numbers = state.get_next_number()..last_number.saturating_add(1);
        if numbers.is_empty() {
            return Ok(());
        }
        state.gaps.push(NumberGap { numbers, time_us });
        self.close_depot(depot, time_us)
    }

    pub(super) fn close_depot(&mut self, depot: &str, time_us: i64) -> Result<()> {
        let state = self.load_depot(depot)?;
        state.open_time_us = state.open_time_us.max(Some(time_us.saturating_add(1)));
        Ok(())
    }
}

impl Tables {
    pub(super) fn locate_change(&self, id: ChangeId) -> Result<Option<LocatedChange>> {
        let lookup = self.find_version(id.get_version_id(0), |first| {
            let last_version_address = match first.header.entry_count - 1 {
                0 => first.address,
                index => {
                    let last = self.find_version(id.get_version_id(index), |last| Ok(last.address));
                    self.require(last?.into_option())?
                }
            };
            let first_path = self.require(first.entry.parse_path())?;
            let is_incomplete = first.header.idempotency_key.marks_incomplete_change();
            Ok(LocatedChange {
                id,
                first_path,
                address: first.address,
                last_version_address,
                stamp_digest: compute_stamp_digest(id, &self.get_stamp(&first)?),
                is_incomplete,
                merge: self.require(first.header.parse_merge())?,
                operation_mark: self.read_operation_mark(&first)?,
            })
        })?;
        Ok(lookup.into_option())
    }

    pub(super) fn get_change_number(&self, change_address: u64) -> Result<Option<ChangeNumber>> {
        self.get_value(&keys::create_change_number_key(change_address))
    }

    pub(super) fn get_depot_state(&self, depot: &str) -> Result<DepotState> {
        Ok(self.get_value(&keys::create_depot_key(depot))?.unwrap_or_default())
    }

    /// Returns the first row from `number` on, which must not exceed the last.
    pub(super) fn get_next_number_row(
        &self,
        depot: &str,
        number: ChangeNumber,
    ) -> Result<NumberRow> {
        self.require(self.list_number_rows(depot, number..ChangeNumber::MAX, 1)?.pop())
    }

    /// Fails with `NotFound` if this replica has not applied `number`.
    pub(super) fn require_number_row(
        &self,
        depot: &str,
        number: ChangeNumber,
    ) -> Result<NumberRow> {
        self.get_number_row(depot, number)?.ok_or(StoreError::NotFound)
    }

    pub(super) fn get_last_number_row(&self, depot: &str) -> Result<NumberRow> {
        Ok(self.get_depot_state(depot)?.last)
    }

    /// Returns the first `limit` of `numbers` that are applied, in ascending order.
    pub(super) fn list_number_rows(
        &self,
        depot: &str,
        numbers: Range<ChangeNumber>,
        limit: usize,
    ) -> Result<Vec<NumberRow>> {
        let [start, end] =
            [numbers.start, numbers.end].map(|number| keys::create_number_key(depot, number));
        let rows = self.index.scan(&start, Some(&end), limit)?;
        rows.iter().map(|(key, fields)| self.require(NumberRow::parse_entry(key, fields))).collect()
    }

    pub(super) fn get_number_row(
        &self,
        depot: &str,
        number: ChangeNumber,
    ) -> Result<Option<NumberRow>> {
        let row = match number {
            0 => Some(NumberRow::default()),
            _ => self.list_number_rows(depot, number..number.saturating_add(1), 1)?.pop(),
        };
        if row.is_none() {
            let subject = || format!("change={number} of depot={depot:?}");
            self.get_depot_state(depot)?
                .check_gaps(subject, |gap| gap.numbers.contains(&number))?;
        }
        Ok(row)
    }

    fn find_row_of_change(&self, depot: &str, id: ChangeId) -> Result<Option<NumberRow>> {
        if let Some(branch) = self.find_branch(id) {
            let is_in_depot = branch.record.branch.destination.get_depot() == depot;
            return if is_in_depot {
                self.get_number_row(depot, branch.record.number)
            } else {
                Ok(None)
            };
        }
        let change = self.locate_change(id)?;
        let Some(change) = change.filter(|change| change.first_path.get_depot() == depot) else {
            return Ok(None);
        };
        let number = self.get_change_number(change.address)?;
        number.map_or(Ok(None), |number| self.get_number_row(depot, number))
    }

    /// Returns `None` unless `is_closed`, or the log closes the depot through `time_us`.
    fn find_row_at_time(
        &self,
        depot: &str,
        time_us: i64,
        is_closed: bool,
    ) -> Result<Option<NumberRow>> {
        let state = self.get_depot_state(depot)?;
        if !is_closed && state.open_time_us <= Some(time_us) {
            return Ok(None);
        }
        let (mut found, mut end) = (NumberRow::default(), state.last.number + 1);
        while found.number + 1 < end {
            let middle = found.number.midpoint(end);
            let row = self.get_next_number_row(depot, middle)?;
            if row.time_us <= time_us {
                found = row;
            } else {
                end = middle;
            }
        }
        let subject = || format!("the tree of depot={depot:?} at that time");
        state.check_gaps(subject, |gap| {
            time_us <= gap.time_us
                && state.trim_numbers(0..gap.numbers.start).end == found.number + 1
        })?;
        Ok(Some(found))
    }

    fn describe_row(&self, row: NumberRow) -> Result<NumberedChange> {
        let NumberRow { number, change_address, time_us, digest, .. } = row;
        if number == 0 {
            return Ok(NumberedChange::default());
        }
        let id = match self.find_row_branch(&row) {
            Some(branch) => branch.record.id,
            None => self.visit_version(change_address, |version| Ok(version.header.id))?,
        };
        Ok(NumberedChange { number, id, time_us, digest })
    }
}

impl Catalog {
    /// Returns `None` if the applied entries do not answer `query`. Except for `Last` and
    /// `LastFrom`, an answer is final.
    pub fn find_numbered_change(
        &self,
        depot: &str,
        query: NumberQuery,
    ) -> Result<Option<NumberedChange>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let row = match query {
            NumberQuery::Last => Some(tables.get_last_number_row(depot)?),
            NumberQuery::LastFrom(number) => {
                Some(tables.get_last_number_row(depot)?).filter(|row| row.number >= number)
            }
            NumberQuery::Number(number) => tables.get_number_row(depot, number)?,
            NumberQuery::Change(id) => tables.find_row_of_change(depot, id)?,
            NumberQuery::Time(time_us) => tables.find_row_at_time(depot, time_us, false)?,
        };
        row.map(|row| tables.describe_row(row)).transpose()
    }

    /// See `LogOperation::Unlist`. Fails with `NotFound` if `depot` has no number.
    pub fn get_unlisted_time_us(&self, depot: &str) -> Result<Option<i64>> {
        let _session = self.enter_session()?;
        let state = self.tables.get_depot_state(depot)?;
        (state.last.number > 0).then_some(state.unlisted_time_us).ok_or(StoreError::NotFound)
    }

    /// Returns the highest number that each depot has given out, also if a restore has lost it.
    pub fn list_last_numbers(&self) -> Result<BTreeMap<String, ChangeNumber>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let mut numbers = BTreeMap::new();
        for (key, value) in tables.index.scan_prefix(keys::DEPOT_TABLE, usize::MAX)? {
            let depot = tables.require(str::from_utf8(&key[keys::DEPOT_TABLE.len()..]).ok())?;
            numbers.insert(
                depot.into(),
                tables.decode_value::<DepotState>(&value)?.get_next_number() - 1,
            );
        }
        Ok(numbers)
    }

    /// Answers `NumberQuery::Time` for a time that the caller knows to be closed as of the applied
    /// entries.
    pub fn find_change_at_closed_time(
        &self,
        depot: &str,
        time_us: i64,
    ) -> Result<Option<NumberedChange>> {
        let _session = self.enter_session()?;
        let row = self.tables.find_row_at_time(depot, time_us, true)?;
        row.map(|row| self.tables.describe_row(row)).transpose()
    }

    /// Returns the first `limit` of `numbers` that are applied, in ascending order.
    pub fn list_numbered_changes(
        &self,
        depot: &str,
        numbers: Range<ChangeNumber>,
        limit: usize,
    ) -> Result<Vec<NumberedChange>> {
        let _session = self.enter_session()?;
        let rows = self.tables.list_number_rows(depot, numbers, limit)?;
        rows.into_iter().map(|row| self.tables.describe_row(row)).collect()
    }

    /// Returns up to `limit` of the numbered changes whose ids are in `ids`.
    pub fn list_changes_by_id(
        &self,
        depot: &str,
        ids: RangeInclusive<ChangeId>,
        limit: usize,
    ) -> Result<Vec<NumberedChange>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let mut start = keys::create_change_id_key(depot, *ids.start(), 0);
        let end = keys::create_change_id_key(depot, *ids.end(), ChangeNumber::MAX);
        let mut changes = Vec::new();
        while changes.len() < limit
            && let Some((key, _)) = tables.index.scan(&start, Some(&end), 1)?.pop()
        {
            let number = tables.require(keys::parse_trailing_address(&key))?;
            let row = tables.require(tables.get_number_row(depot, number)?)?;
            changes
                .extend(Some(tables.describe_row(row)?).filter(|change| ids.contains(&change.id)));
            start = key;
            start.push(0);
        }
        Ok(changes)
    }
}
