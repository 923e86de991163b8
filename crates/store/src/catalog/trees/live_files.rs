//! Tells whether a range of a tree has a file with content.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use deltastore_model::{ChangeNumber, PathRange, PathSet};

use super::comparison::PAGE_STEP_COUNT_MAX;
use super::reader::TreeReader;
use crate::Result;
use crate::catalog::Catalog;
use crate::catalog::numbers::NumberRow;
use crate::index::compute_prefix_end;

/// After this many deleted files in a row, the search turns to other paths first.
const DELETED_FILE_COUNT_MAX: usize = 32;

/// Splits `range` after the shortest prefix of its start that some of its paths lack.
fn split_range(range: PathRange) -> Vec<PathRange> {
    let PathRange { start, end } = range;
    let mut bounds = (1..=start.len()).filter_map(|length| compute_prefix_end(&start[..length]));
    match bounds.find(|bound| **bound < *end).map(|bound| bound.into_vec()) {
        Some(bound) => {
            vec![PathRange { start: bound.clone(), end }, PathRange { start, end: bound }]
        }
        None => vec![PathRange { start, end }],
    }
}

impl TreeReader<'_> {
    /// Returns whether a file in `range` has a head with content in the tree at `row`.
    pub fn has_live_file(&mut self, range: &PathRange, row: &NumberRow) -> Result<bool> {
        self.has_selected_live_file((&PathSet::from_iter([range.clone()]), range), row)
    }

    /// Like `has_live_file`, for the files of a set within a range.
    pub fn has_selected_live_file(
        &mut self,
        selection: (&PathSet, &PathRange),
        row: &NumberRow,
    ) -> Result<bool> {
        Ok(self.find_selected_live_file(selection, row)?.is_some())
    }

    /// Returns the folded path of such a file.
    pub fn find_selected_live_file(
        &mut self,
        selection: (&PathSet, &PathRange),
        row: &NumberRow,
    ) -> Result<Option<String>> {
        self.search_live_file(selection, row, usize::MAX)
    }

    /// The search is breadth first, so a deleted directory does not hide its live siblings for long. It
    /// ends without a result once `self.skipped_count` reaches `skipped_count_max`.
    fn search_live_file(
        &mut self,
        (paths, bounds): (&PathSet, &PathRange),
        row: &NumberRow,
        skipped_count_max: usize,
    ) -> Result<Option<String>> {
        let mut ranges = VecDeque::from([bounds.clone()]);
        while let Some(range) = ranges.pop_front()
            && self.skipped_count < skipped_count_max
        {
            let mut deleted_count = 0;
            // It breaks with the last path, and with whether that file is live.
            let flow = self.tables.scan_selection((paths, &range), row.number, |file| {
                let heads = self.find_heads(&file, row)?;
                if heads.iter().any(|loaded| loaded.head.entry.content.is_some()) {
                    return Ok(ControlFlow::Break((file.folded_path, true)));
                }
                deleted_count += 1;
                Ok(match deleted_count < DELETED_FILE_COUNT_MAX {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break((file.folded_path, false)),
                })
            })?;
            self.skipped_count += deleted_count;
            match flow {
                ControlFlow::Continue(()) => {}
                ControlFlow::Break((path, true)) => return Ok(Some(path)),
                ControlFlow::Break((path, false)) => {
                    let start = [path.as_bytes(), &[0]].concat();
                    ranges.extend(split_range(PathRange { start, ..range }));
                }
            }
        }
        Ok(None)
    }
}

impl Catalog {
    /// Returns the folded path of a file with content within `paths` of `depot` at `number`. It reads no
    /// more files than a page does, so `None` does not prove that there is none.
    pub fn find_live_file(
        &self,
        depot: &str,
        number: ChangeNumber,
        paths: &PathSet,
    ) -> Result<Option<String>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let row = tables.require_number_row(depot, number)?;
        let bounds = PathRange::for_prefix(&format!("{depot}/"));
        TreeReader::new(tables).search_live_file((paths, &bounds), &row, PAGE_STEP_COUNT_MAX)
    }
}
