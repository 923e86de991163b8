//! Finds what keeps a tree from being tagged or branched, without reading the tree.
//!
//! The index marks each *suspect*: a path that has several heads (see `forks`), has been both a file and a
//! directory, or is long. The marks depend on the order of arrival, but include every defect of any tree.
//! A branch inherits no conflict and no collision, so only long paths are also sought in its sources.

mod forks;

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use deltastore_model::{
    ChangeNumber, Entry, Error, ErrorCode, FilePath, PathPrefix, PathRange, create_collision_error,
    has_conflict,
};

use super::files::File;
use super::numbers::NumberRow;
use super::spellings::NewSpellings;
use super::tables::Tables;
use super::trees::TreeReader;
use super::{Catalog, keys};
use crate::Result;
use crate::index::{IndexBatch, IndexBytes};
pub(super) use forks::put_fork_keys;

/// A longer path is a suspect, because it may exceed the limit in a branch.
pub(super) const SHORT_PATH_BYTES_MAX: usize = 512;

/// The keys of new suspects, directories and spellings.
#[derive(Default)]
pub(super) struct DefectMarks {
    suspects: BTreeSet<IndexBytes>,
    directories: BTreeSet<IndexBytes>,
    spellings: NewSpellings,
}

impl DefectMarks {
    pub fn put_keys(&self, batch: &mut IndexBatch) {
        self.suspects.iter().for_each(|key| batch.put(key, &[]));
        self.directories.iter().for_each(|key| batch.put_unordered(key, &[]));
        self.spellings.put_keys(batch);
    }
}

/// Makes the lookups for the marks of one change or branch.
pub(super) struct DefectMarker<'a> {
    tables: &'a Tables,
    marks: DefectMarks,
    /// The directory of the last new file.
    last_directory: String,
}

impl<'a> DefectMarker<'a> {
    pub fn new(tables: &'a Tables) -> Self {
        Self { tables, marks: DefectMarks::default(), last_directory: String::new() }
    }

    pub fn into_marks(self) -> DefectMarks {
        self.marks
    }

    pub fn add_collision(&mut self, folded_path: &str) {
        let key = keys::create_path_key(keys::COLLISION_TABLE, folded_path.as_bytes());
        self.marks.suspects.insert(key);
    }

    /// Adds the spelling and the length of a version's `path`.
    pub fn add_path(&mut self, path: &FilePath) -> Result<()> {
        if path.as_str().len() > SHORT_PATH_BYTES_MAX {
            let key = keys::create_path_key(keys::LONG_PATH_TABLE, path.get_folded().as_bytes());
            self.marks.suspects.insert(key);
        }
        self.marks.spellings.add_file(self.tables, path)
    }

    /// Records the directories above `folded_path`. One that is a file, stored or in the sorted
    /// `entries`, is a suspect.
    fn add_directories(&mut self, folded_path: &str, entries: &[Entry]) -> Result<()> {
        for (end, _) in folded_path.rmatch_indices('/') {
            let directory = &folded_path[..end];
            let key = keys::create_path_key(keys::DIRECTORY_TABLE, directory.as_bytes());
            if self.marks.directories.contains(&key) || self.tables.index.get(&key)?.is_some() {
                break;
            }
            self.marks.directories.insert(key);
            let file = self.tables.get_file(directory)?;
            if file.state.is_some()
                || !file.source_states.is_empty()
                || entries.binary_search_by_key(&directory, |entry| entry.path.get_folded()).is_ok()
            {
                self.add_collision(directory);
            }
        }
        Ok(())
    }

    /// Adds the first version that is stored at the path of `file`, in a change with `entries`.
    pub fn add_new_file(&mut self, file: &File, entries: &[Entry]) -> Result<()> {
        let path = file.folded_path.as_str();
        let mut is_directory = self.tables.is_directory(path.as_bytes())?;
        for layer in file.get_layers() {
            is_directory =
                is_directory || self.tables.is_directory(&layer.map_path(path.as_bytes()))?;
        }
        if is_directory {
            self.add_collision(path);
        }
        let directory = path.rsplit_once('/').map_or("", |(directory, _)| directory);
        if directory != self.last_directory {
            directory.clone_into(&mut self.last_directory);
            self.add_directories(path, entries)?;
        }
        Ok(())
    }

    /// Adds the destination of a new branch. Its stored files have raced the branch, and were
    /// marked without regard to the inherited ones.
    pub fn add_destination(&mut self, destination: &FilePath) -> Result<()> {
        self.marks.spellings.add_destination(self.tables, destination)?;
        let destination = &format!("{}/", destination.get_folded());
        self.add_directories(destination, &[])?;
        let tables = self.tables;
        let scan = tables.scan_files(&PathRange::for_prefix(destination), 0, |file| {
            let path = &file.folded_path;
            let ends = path.match_indices('/').map(|(end, _)| end).chain([path.len()]);
            ends.filter(|&end| end > destination.len())
                .for_each(|end| self.add_collision(&path[..end]));
            Ok(ControlFlow::<()>::Continue(()))
        });
        scan.map(drop)
    }
}

#[derive(Default)]
pub(super) struct TreeCheck {
    /// Accepts differing heads, and a file that is also a directory.
    pub allows_conflicts: bool,
    /// A number of segments, and the most bytes that a path may have after them.
    pub suffix_limit: Option<(usize, usize)>,
    /// Whether a path that is no suspect may exceed that limit.
    pub reads_all_files: bool,
}

impl TreeCheck {
    fn find_defect(
        &self,
        reader: &mut TreeReader,
        file: &File,
        row: &NumberRow,
    ) -> Result<Option<Error>> {
        let heads = reader.find_heads(file, row)?;
        let entries = Vec::from_iter(heads.iter().map(|loaded| &loaded.head.entry));
        let Some(Entry { path, .. }) = entries.iter().rfind(|entry| entry.content.is_some()) else {
            return Ok(None);
        };
        if let Some((segment_count, bytes_max)) = self.suffix_limit {
            let paths = entries.iter().map(|entry| entry.path.as_str());
            let suffixes = paths.filter_map(|path| path.splitn(segment_count + 1, '/').last());
            if suffixes.into_iter().any(|suffix| suffix.len() > bytes_max) {
                return Ok(Some(ErrorCode::InvalidPath.with_message(format!(
                    "path={path:?} would be too long in the branch; choose a shorter destination"
                ))));
            }
        }
        if self.allows_conflicts {
            return Ok(None);
        }
        let attributes = Vec::from_iter(entries.iter().map(|entry| entry.attributes.to_map()));
        let hashes = entries.iter().map(|entry| entry.content.map(|content| content.hash));
        if has_conflict(hashes.zip(&attributes)) {
            return Ok(Some(ErrorCode::MultipleHeads.with_message(format!(
                "path={path:?} has unmerged heads; resolve them, or take the newest with \
                 `--on-conflict newest`"
            ))));
        }
        let directory = PathRange::for_prefix(&format!("{}/", file.folded_path));
        Ok(reader.has_live_file(&directory, row)?.then(|| create_collision_error(path)))
    }
}

impl Tables {
    /// Returns whether a stored file or a destination has ever been below `folded_path`.
    pub(super) fn is_directory(&self, folded_path: &[u8]) -> Result<bool> {
        Ok(self.index.get(&keys::create_path_key(keys::DIRECTORY_TABLE, folded_path))?.is_some())
    }

    /// Adds to `paths` the folded paths in `range` that follow `table` in a key.
    fn collect_marked_paths(
        &self,
        table: &[u8],
        range: &PathRange,
        paths: &mut BTreeSet<String>,
    ) -> Result<()> {
        let [start, end] =
            [&range.start, &range.end].map(|path| keys::create_path_key(table, path));
        for (key, _) in self.index.scan(&start, Some(&end), usize::MAX)? {
            paths.insert(self.require(str::from_utf8(&key[table.len()..]).ok())?.into());
        }
        Ok(())
    }

    /// Returns the folded paths in `range` of `depot` that may have differing heads at `number`, or
    /// may also be directories.
    pub(super) fn list_conflict_suspects(
        &self,
        (depot, range): (&str, &PathRange),
        number: ChangeNumber,
    ) -> Result<BTreeSet<String>> {
        let mut paths = BTreeSet::new();
        self.collect_marked_paths(keys::COLLISION_TABLE, range, &mut paths)?;
        self.collect_forked_paths((depot, number), range, &mut paths)?;
        Ok(paths)
    }

    /// Returns a defect within `range` of the tree of `depot` at `row`, the same on every replica.
    pub(super) fn find_tree_defect(
        &self,
        (depot, range): (&str, &PathRange),
        row: &NumberRow,
        check: &TreeCheck,
    ) -> Result<Option<Error>> {
        let mut reader = TreeReader::new(self);
        if !check.allows_conflicts {
            for path in self.list_conflict_suspects((depot, range), row.number)? {
                if let Some(defect) = check.find_defect(&mut reader, &self.get_file(&path)?, row)? {
                    return Ok(Some(defect));
                }
            }
        }
        let visit = |file: File| {
            let defect = check.find_defect(&mut reader, &file, row)?;
            Ok(defect.map_or(ControlFlow::Continue(()), ControlFlow::Break))
        };
        let flow = match check.suffix_limit {
            None => return Ok(None),
            Some(_) if check.reads_all_files => self.scan_files(range, row.number, visit)?,
            Some(_) => self.scan_long_paths((depot, range), row.number, visit)?,
        };
        Ok(flow.break_value())
    }
}

impl Catalog {
    /// Returns the error for the first file under `prefix`, which names a depot, that has differing
    /// heads at `number` or is also a directory. Fails with `NotFound` if `number` is not applied.
    pub fn find_tree_defect(
        &self,
        prefix: &PathPrefix,
        number: ChangeNumber,
    ) -> Result<Option<Error>> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let (depot, range) =
            (prefix.get_depot().unwrap_or_default(), PathRange::for_prefix(prefix.as_str()));
        let row = tables.require_number_row(depot, number)?;
        tables.find_tree_defect((depot, &range), &row, &TreeCheck::default())
    }
}
