//! Recognizes the files that a large change has deleted from their index entries alone. A directory's
//! listing must pass every deleted file of a subdirectory before it may omit that.

use std::ops::RangeInclusive;

use deltastore_model::ChangeId;

use crate::Result;
use crate::catalog::files::File;
use crate::catalog::numbers::NumberRow;
use crate::catalog::tables::Tables;

/// The changes are searched in turn.
const CHANGE_COUNT_MAX: usize = 64;

/// Remembers changes of one tree that have deleted several files.
#[derive(Default)]
pub(super) struct KnownDeletions {
    /// The addresses of each one's versions, which are contiguous.
    addresses: Vec<(ChangeId, RangeInclusive<u64>)>,
    previous_id: Option<ChangeId>,
}

impl KnownDeletions {
    /// Returns true only if `file` has no head with content in the tree at `row`.
    pub fn is_deleted(&self, tables: &Tables, file: &File, row: &NumberRow) -> Result<bool> {
        let Some(current) = file.state.clone().filter(|_| file.source_states.is_empty()) else {
            return Ok(false);
        };
        Ok(tables.rewind_file_state(current, row.as_of)?.is_none_or(|state| {
            state.latest.is_deletion
                && !state.is_forked()
                && self.addresses.iter().any(|(_, range)| range.contains(&state.latest.address))
        }))
    }

    /// Notes that the stored change `id`, which is in the tree, has deleted a file.
    pub fn add_deletion(&mut self, tables: &Tables, id: ChangeId) -> Result<()> {
        if self.previous_id.replace(id) == Some(id)
            && self.addresses.len() < CHANGE_COUNT_MAX
            && self.addresses.iter().all(|(known_id, _)| *known_id != id)
        {
            let (start, count) =
                tables.visit_entry(id, 0, |first| Ok((first.address, first.header.entry_count)))?;
            let end = tables.visit_entry(id, count - 1, |last| Ok(last.address))?;
            self.addresses.push((id, start..=end));
        }
        Ok(())
    }
}
