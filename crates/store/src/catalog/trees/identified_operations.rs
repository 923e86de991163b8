//! Operations with an id. Only a change that names the id completes one, however late it comes.

use std::collections::BTreeMap;
use std::ops::Range;

use deltastore_model::api::UnfinishedOperation;
use deltastore_model::{
    ChangeNumber, OPERATION_END_ATTRIBUTE, OPERATION_PART_ATTRIBUTE, OperationMark, PathRange,
    PathSet,
};

use super::operations::PART_TIMEOUT_US;
use crate::Result;
use crate::catalog::keys;
use crate::catalog::tables::{StoredVersion, Tables};

#[derive(Default)]
pub(super) struct Operation {
    pub id: String,
    /// Ascending, and before `end`.
    parts: Vec<ChangeNumber>,
    /// The first of `parts` with a file in the selected ranges.
    pub start: ChangeNumber,
    pub end: Option<ChangeNumber>,
}

impl Operation {
    pub fn is_unfinished_at(&self, number: ChangeNumber) -> bool {
        self.start <= number && self.end.is_none_or(|end| number < end)
    }

    /// Returns whether it is unfinished at `number`, and had a part within `PART_TIMEOUT_US` before.
    pub fn is_running_at(
        &self,
        tables: &Tables,
        depot: &str,
        number: ChangeNumber,
    ) -> Result<bool> {
        let latest = self.parts.iter().rfind(|&&part| part <= number);
        let Some(&latest) = latest.filter(|_| self.is_unfinished_at(number)) else {
            return Ok(false);
        };
        let get_time_us = |number| tables.require_number_row(depot, number).map(|row| row.time_us);
        Ok(get_time_us(number)? <= get_time_us(latest)?.saturating_add(PART_TIMEOUT_US))
    }
}

impl Tables {
    pub(in crate::catalog) fn read_operation_mark(
        &self,
        first: &StoredVersion,
    ) -> Result<Option<OperationMark>> {
        let attributes = self.require(first.entry.to_entry(None))?.attributes;
        Ok(match first.header.idempotency_key.marks_incomplete_change() {
            true => {
                attributes.get(OPERATION_PART_ATTRIBUTE).map(|id| OperationMark::Part(id.into()))
            }
            false => (attributes.get(OPERATION_END_ATTRIBUTE))
                .map(|ids| OperationMark::End(ids.split(' ').map(Into::into).collect())),
        })
    }

    /// Returns an operation of which the tree at `number` has only a part within `range`.
    pub(in crate::catalog) fn find_unfinished_operation(
        &self,
        depot: &str,
        range: &PathRange,
        number: ChangeNumber,
    ) -> Result<Option<UnfinishedOperation>> {
        let operations =
            self.list_operations(depot, &PathSet::from_iter([range.clone()]), number..number + 1)?;
        let unfinished =
            operations.into_iter().find(|operation| operation.is_unfinished_at(number));
        Ok(unfinished.map(|Operation { id, start, .. }| UnfinishedOperation { id, number: start }))
    }

    /// Returns the operations with a part in `paths` that are unfinished or end at one of `numbers`.
    pub(super) fn list_operations(
        &self,
        depot: &str,
        paths: &PathSet,
        numbers: Range<ChangeNumber>,
    ) -> Result<Vec<Operation>> {
        let [start, end] =
            [0, numbers.end.max(1)].map(|number| keys::create_incomplete_key(depot, number));
        let mut operations = BTreeMap::<String, Operation>::new();
        for (key, value) in self.index.scan(&start, Some(&end), usize::MAX)?.iter() {
            let number = self.require(keys::parse_trailing_address(key))?;
            if value.is_empty() {
                continue;
            }
            match self.require(postcard::from_bytes(value).ok())? {
                OperationMark::Part(id) => {
                    let operation = operations.entry(id).or_default();
                    operation.parts.extend(operation.end.is_none().then_some(number));
                }
                OperationMark::End(ids) => {
                    for id in ids {
                        operations.entry(id).or_default().end.get_or_insert(number);
                    }
                }
            }
        }
        operations.retain(|_, operation| operation.end.is_none_or(|end| end >= numbers.start));
        let mut selected = Vec::new();
        for (id, operation) in operations {
            for start in operation.parts.clone() {
                let address = self.require_number_row(depot, start)?.change_address;
                if self.visit_version(address, |first| self.has_entry_in(&first, paths))? {
                    selected.push(Operation { id, start, ..operation });
                    break;
                }
            }
        }
        Ok(selected)
    }
}
