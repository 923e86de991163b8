//! The difference between the trees at two numbers. A whole tree is its difference from number 0.

use std::mem::take;
use std::ops::{ControlFlow, Range, RangeInclusive};

use deltastore_model::api::ChangeTable;
use deltastore_model::{ChangeId, ChangeNumber, FilePath, PathPrefix, PathRange, PathSet};
use serde::{Deserialize, Serialize};

use super::deletions::KnownDeletions;
use super::reader::{LoadedHead, SCAN_COUNT, TreeHead, TreeReader};
use crate::Result;
use crate::catalog::files::File;
use crate::catalog::numbers::NumberRow;
use crate::catalog::{Catalog, TreeDigests};

/// A page ends after this many files, versions, changes and entries were examined, selected or not.
pub(super) const PAGE_STEP_COUNT_MAX: usize = 32_768;
/// A page also ends once it has this size.
pub(super) const PAGE_BYTES_TARGET: usize = 2 << 20;
/// The most files that are counted to choose between the two scans.
const COUNTED_FILE_COUNT_MAX: u64 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FileSelection {
    /// The files under the prefix whose heads differ, from this cursor on. They are in order of
    /// their folded paths if one of the numbers is 0.
    Changed(Option<ComparisonCursor>),
    /// Like `Changed`, within the set. Other files affect neither the page nor its cursor.
    ChangedWithin(PathSet, Option<ComparisonCursor>),
    /// Within the set, the files with content at the higher number that lie directly under the prefix,
    /// and the first such file of each subdirectory, or all if their spellings may differ.
    /// The lower number is 0.
    Directory(PathSet, Option<ComparisonCursor>),
    /// Like the first page of `Directory`, but with all files of the subdirectories if it can have them.
    Subtree(PathSet),
    /// These files in this order, whether they differ or not. The page may end before the last.
    Paths(Vec<FilePath>),
}

/// The next item to examine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ComparisonCursor {
    File {
        folded_path: String,
    },
    Entry {
        number: ChangeNumber,
        index: usize,
    },
    /// A file of the branch with this number.
    Inherited {
        number: ChangeNumber,
        folded_path: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ComparisonQuery {
    /// Names one depot.
    pub prefix: PathPrefix,
    pub numbers: [ChangeNumber; 2],
    pub selection: FileSelection,
    pub limit: usize,
}

/// A file's heads at each of the two numbers, the newest last.
pub type ComparedFile = [Vec<TreeHead>; 2];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ComparisonPage {
    pub files: Vec<ComparedFile>,
    pub changes: ChangeTable,
    pub next_cursor: Option<ComparisonCursor>,
    /// Those of the higher number, before any file was read.
    pub digests: TreeDigests,
    /// Whether `FileSelection::Subtree` has selected the files of the subdirectories.
    pub is_subtree: bool,
}

struct Comparison<'a> {
    reader: TreeReader<'a>,
    depot: &'a str,
    paths: &'a PathSet,
    /// The lower number first.
    rows: [NumberRow; 2],
    limit: usize,
    page: ComparisonPage,
    byte_count: usize,
    step_count: usize,
}

impl Comparison<'_> {
    /// Counts one step, unless the page is complete.
    fn begin_step(&mut self) -> bool {
        self.step_count += 1 + take(&mut self.reader.skipped_count);
        self.page.files.len() < self.limit
            && self.byte_count < PAGE_BYTES_TARGET
            && self.step_count <= PAGE_STEP_COUNT_MAX
    }

    fn add_file(&mut self, file: [Vec<LoadedHead>; 2]) {
        let mut add_head = |LoadedHead { head, change }| {
            self.byte_count += size_of::<TreeHead>() + head.entry.estimate_variable_bytes();
            self.page.changes.0.entry(change.id).or_insert_with(|| {
                self.byte_count += change.fields.author.len() + change.fields.message.len();
                change.fields.clone()
            });
            head
        };
        let file = file.map(|heads| heads.into_iter().map(&mut add_head).collect());
        self.page.files.push(file);
    }

    /// Adds the file if `is_selected` accepts the number of its newest head at the higher number.
    fn compare_file(
        &mut self,
        file: &File,
        is_selected: impl FnOnce(ChangeNumber) -> bool,
    ) -> Result<()> {
        let later_heads = self.reader.find_heads(file, &self.rows[1])?;
        if is_selected(later_heads.last().and_then(|head| head.change.number).unwrap_or(0)) {
            let earlier_heads = self.reader.find_heads(file, &self.rows[0])?;
            self.add_file([earlier_heads, later_heads]);
        }
        Ok(())
    }

    fn compare_paths(&mut self, paths: &[FilePath]) -> Result<()> {
        for path in paths {
            if !self.begin_step() {
                break;
            }
            self.compare_file(&self.reader.tables.get_file(path.get_folded())?, |_| true)?;
        }
        Ok(())
    }

    /// Starts the scan that has fewer items: the files under the prefix, or the changes between
    /// the numbers.
    fn choose_first_cursor(&self) -> Result<ComparisonCursor> {
        let [low, high] = self.rows.map(|row| row.number);
        let file_count = (high - low).min(COUNTED_FILE_COUNT_MAX) as usize + 1;
        if low > 0 && self.reader.tables.has_file_count(self.paths, high, file_count)? {
            return Ok(ComparisonCursor::Entry { number: low + 1, index: 0 });
        }
        Ok(ComparisonCursor::File { folded_path: String::new() })
    }

    /// Adds the files in `bounds` whose newest head has a number in `numbers`. Returns the next folded
    /// path if the page is complete.
    fn scan_files(
        &mut self,
        bounds: &PathRange,
        numbers: RangeInclusive<ChangeNumber>,
    ) -> Result<Option<String>> {
        let flow = self.reader.tables.scan_selection(
            (self.paths, bounds),
            self.rows[1].number,
            |file| {
                if !self.begin_step() {
                    return Ok(ControlFlow::Break(file.folded_path));
                }
                self.compare_file(&file, |number| numbers.contains(&number))
                    .map(ControlFlow::Continue)
            },
        )?;
        Ok(flow.break_value())
    }

    /// Adds `file` if it has content at the higher number, and returns whether it has.
    fn add_live_file(&mut self, file: &File, deletions: &mut KnownDeletions) -> Result<bool> {
        let (tables, row) = (self.reader.tables, &self.rows[1]);
        if deletions.is_deleted(tables, file, row)? {
            return Ok(false);
        }
        let heads = self.reader.find_heads(file, row)?;
        let is_live = heads.iter().any(|loaded| loaded.head.entry.content.is_some());
        if is_live {
            self.add_file([Vec::new(), heads]);
        } else if let Some(loaded) = heads.last().filter(|_| file.source_states.is_empty()) {
            deletions.add_deletion(tables, loaded.change.id)?;
        }
        Ok(is_live)
    }

    /// Skips the rest of each subdirectory of the first `prefix_length` bytes once it has added a file,
    /// unless its files may spell it differently.
    fn scan_directory(
        &mut self,
        prefix_length: usize,
        mut first_path: String,
    ) -> Result<Option<ComparisonCursor>> {
        let (tables, mut deletions) = (self.reader.tables, KnownDeletions::default());
        let mut mixed_directory = String::new();
        loop {
            let remainder = PathRange::starting_at(&first_path);
            let flow =
                tables.scan_selection((self.paths, &remainder), self.rows[1].number, |file| {
                    if !self.begin_step() {
                        return Ok(ControlFlow::Break((file.folded_path, true)));
                    }
                    let (is_live, path) =
                        (self.add_live_file(&file, &mut deletions)?, &file.folded_path);
                    let Some(end) = path[prefix_length..].find('/').filter(|_| is_live) else {
                        return Ok(ControlFlow::Continue(()));
                    };
                    let directory = &path[..prefix_length + end];
                    if directory == mixed_directory
                        || tables.has_mixed_spellings(directory, &file)?
                    {
                        directory.clone_into(&mut mixed_directory);
                        return Ok(ControlFlow::Continue(()));
                    }
                    // '0' follows '/', so it bounds the paths of a directory.
                    Ok(ControlFlow::Break((format!("{directory}0"), false)))
                })?;
            let ControlFlow::Break((folded_path, is_complete)) = flow else { return Ok(None) };
            if is_complete {
                return Ok(Some(ComparisonCursor::File { folded_path }));
            }
            first_path = folded_path;
        }
    }

    /// Adds every file with content and returns true, or else adds none.
    fn scan_subtree(&mut self) -> Result<bool> {
        let (tables, number) = (self.reader.tables, self.rows[1].number);
        if tables.has_file_count(self.paths, number, self.limit + 1)? {
            return Ok(false);
        }
        let mut deletions = KnownDeletions::default();
        let flow =
            tables.scan_selection((self.paths, &PathRange::for_prefix("")), number, |file| {
                match self.begin_step() {
                    true => {
                        self.add_live_file(&file, &mut deletions).map(|_| ControlFlow::Continue(()))
                    }
                    false => Ok(ControlFlow::Break(())),
                }
            })?;
        if flow.is_break() {
            self.page = ComparisonPage { digests: self.page.digests, ..Default::default() };
            (self.byte_count, self.step_count) = (0, 0);
            return Ok(false);
        }
        Ok(true)
    }

    fn scan_changes(
        &mut self,
        mut number: ChangeNumber,
        mut first_index: usize,
        mut first_path: String,
    ) -> Result<Option<ComparisonCursor>> {
        let (tables, end) = (self.reader.tables, self.rows[1].number + 1);
        while number < end {
            let rows = tables.list_number_rows(self.depot, number..end, SCAN_COUNT)?;
            tables.require(rows.first())?;
            for row in rows {
                let (first_index, first_path) = (take(&mut first_index), take(&mut first_path));
                number = row.number + 1;
                if let Some(branch) = tables.find_row_branch(&row) {
                    let mut bounds = PathRange::for_prefix(&branch.destination);
                    bounds.start = bounds.start.max(first_path.into());
                    let number = row.number;
                    match self.scan_files(&bounds, number..=number)? {
                        None => continue,
                        Some(folded_path) => {
                            return Ok(Some(ComparisonCursor::Inherited { number, folded_path }));
                        }
                    }
                }
                let (id, mut selections) = tables.visit_version(row.change_address, |first| {
                    Ok((
                        first.header.id,
                        tables.select_entries(
                            &first,
                            self.paths,
                            (first_index, PAGE_STEP_COUNT_MAX + 1),
                        )?,
                    ))
                })?;
                if selections.is_empty() {
                    selections.push(first_index..first_index);
                }
                for indexes in selections {
                    if let Some(index) = self.scan_entries(id, row.number, indexes)? {
                        return Ok(Some(ComparisonCursor::Entry { number: row.number, index }));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Adds the files whose last change this is, so that each file is added once. Returns the next
    /// index if the page is complete.
    fn scan_entries(
        &mut self,
        id: ChangeId,
        number: ChangeNumber,
        indexes: Range<usize>,
    ) -> Result<Option<usize>> {
        let tables = self.reader.tables;
        if indexes.is_empty() && !self.begin_step() {
            return Ok(Some(indexes.start));
        }
        for index in indexes {
            if !self.begin_step() {
                return Ok(Some(index));
            }
            let path = tables.visit_entry(id, index, |version| Ok(version.entry.parse_path()))?;
            let file = tables.get_file(tables.require(path)?.get_folded())?;
            self.compare_file(&file, |newest_number| newest_number == number)?;
        }
        Ok(None)
    }

    fn fill_page(&mut self, query: &ComparisonQuery) -> Result<()> {
        let cursor = match &query.selection {
            FileSelection::Paths(paths) => return self.compare_paths(paths),
            _ if self.rows[0].number == self.rows[1].number => return Ok(()),
            FileSelection::Subtree(_) => {
                self.page.is_subtree = self.scan_subtree()?;
                if !self.page.is_subtree {
                    self.page.next_cursor =
                        self.scan_directory(query.prefix.as_str().len(), String::new())?;
                }
                return Ok(());
            }
            FileSelection::Directory(_, cursor) => {
                let first_path = match cursor {
                    Some(ComparisonCursor::File { folded_path }) => folded_path.clone(),
                    _ => String::new(),
                };
                self.page.next_cursor =
                    self.scan_directory(query.prefix.as_str().len(), first_path)?;
                return Ok(());
            }
            FileSelection::Changed(cursor) | FileSelection::ChangedWithin(_, cursor) => {
                cursor.clone().map_or_else(|| self.choose_first_cursor(), Ok)?
            }
        };
        self.page.next_cursor = match cursor {
            ComparisonCursor::File { folded_path } => {
                let bounds = PathRange::starting_at(&folded_path);
                let next_path =
                    self.scan_files(&bounds, self.rows[0].number + 1..=ChangeNumber::MAX)?;
                next_path.map(|folded_path| ComparisonCursor::File { folded_path })
            }
            ComparisonCursor::Entry { number, index } => {
                self.scan_changes(number, index, String::new())?
            }
            ComparisonCursor::Inherited { number, folded_path } => {
                self.scan_changes(number, 0, folded_path)?
            }
        };
        Ok(())
    }
}

impl Catalog {
    /// Returns one page of the comparison; `NotFound` if one of its numbers is not applied.
    pub fn compare_trees(&self, query: &ComparisonQuery) -> Result<ComparisonPage> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let (depot, [from, to]) = (query.prefix.get_depot().unwrap_or_default(), query.numbers);
        let [low, high] =
            [from.min(to), from.max(to)].map(|number| tables.require_number_row(depot, number));
        let range = PathRange::for_prefix(query.prefix.as_str());
        let paths = match &query.selection {
            FileSelection::ChangedWithin(paths, _)
            | FileSelection::Directory(paths, _)
            | FileSelection::Subtree(paths) => paths.select_ranges([&range]),
            _ => PathSet::from_iter([range]),
        };
        let digests = tables.get_tree_digests(depot, from.max(to))?;
        let mut comparison = Comparison {
            reader: TreeReader::new(tables),
            depot,
            paths: &paths,
            rows: [low?, high?],
            limit: query.limit.max(1),
            page: ComparisonPage { digests, ..Default::default() },
            byte_count: 0,
            step_count: 0,
        };
        comparison.fill_page(query)?;
        if from > to {
            comparison.page.files.iter_mut().for_each(|file| file.reverse());
        }
        Ok(comparison.page)
    }
}
