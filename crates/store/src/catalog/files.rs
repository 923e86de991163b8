//! Finds and scans files, each with the states of the paths from which it may inherit.
//!
//! A path in a destination maps to one in the source, which may be in another destination, and so on.
//! Each such step is a *layer*. A range of paths consists of few segments with the same layers, and a
//! scan merges the index's keys of each layer.

use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;

use deltastore_model::{ChangeNumber, PathRange, PathRun, PathSet};
use smallvec::SmallVec;

use super::branches::{BranchTable, StoredBranch};
use super::file_state::FileState;
use super::keys;
use super::tables::Tables;
use crate::Result;
use crate::index::{IndexBytes, compute_prefix_end};

/// A scan takes this many files from the index at first, and twice as many each time up to the limit.
const SCAN_COUNT_MIN: usize = 32;
const SCAN_COUNT_MAX: usize = 512;

/// Maps the paths of one segment to those in the source of `branch`.
pub(super) struct Layer {
    pub branch: Arc<StoredBranch>,
    /// The bytes of a path that `source_prefix` replaces.
    pub prefix_length: usize,
    source_prefix: Vec<u8>,
}

impl Layer {
    pub fn map_path(&self, folded_path: &[u8]) -> Vec<u8> {
        [&self.source_prefix, &folded_path[self.prefix_length..]].concat()
    }
}

/// A path that has versions, or may inherit some.
pub(super) struct File {
    pub folded_path: String,
    /// The current state of the versions that are stored at the path.
    pub state: Option<FileState>,
    /// The branch that contains the path is first. `None` if there is none.
    layers: Option<Rc<[Layer]>>,
    /// The current states of the source paths that have one, by ascending index of their layers.
    pub source_states: SmallVec<[(usize, FileState); 1]>,
}

impl File {
    pub fn get_layers(&self) -> &[Layer] {
        self.layers.as_deref().unwrap_or_default()
    }

    /// Returns the branch whose destination contains the file.
    pub fn get_branch(&self) -> Option<&Arc<StoredBranch>> {
        self.get_layers().first().map(|layer| &layer.branch)
    }
}

/// The paths from some start on that have the same layers.
struct Segment {
    layers: Option<Rc<[Layer]>>,
    /// `None` if it has no end.
    end: Option<Vec<u8>>,
}

/// A key of one layer: its path in the scanned range, 1 plus the layer's index or 0, and its value.
type Row = (IndexBytes, usize, IndexBytes);

impl BranchTable {
    /// Returns the layers of the folded `path`, and its form in the last.
    fn list_layers(
        &self,
        path: &[u8],
        is_visible: &dyn Fn(&StoredBranch) -> bool,
    ) -> (Vec<Layer>, Vec<u8>) {
        let Some(first) = self.find_containing(path).filter(|branch| is_visible(branch)) else {
            return Default::default();
        };
        let (mut layers, mut key, mut next) = (Vec::new(), path.to_vec(), Some(first));
        // `key` from `key_offset` on equals `path` from `prefix_length` on.
        let (mut key_offset, mut prefix_length) = (0, 0);
        while let Some(branch) = next {
            let (destination_length, source) = (branch.destination.len(), branch.source.bytes());
            prefix_length += destination_length.saturating_sub(key_offset);
            key_offset = key_offset.saturating_sub(destination_length) + source.len();
            key.splice(..destination_length, source);
            let source_prefix = key[..key_offset].to_vec();
            layers.push(Layer { branch: branch.clone(), prefix_length, source_prefix });
            let is_in_source =
                |other: &&Arc<StoredBranch>| other.record.number <= branch.source_row.number;
            next = self.find_containing(&key).filter(is_in_source);
        }
        (layers, key)
    }

    fn find_segment(&self, start: &[u8], is_visible: &dyn Fn(&StoredBranch) -> bool) -> Segment {
        let (layers, key) = self.list_layers(start, is_visible);
        let Some(Layer { prefix_length, source_prefix, .. }) = layers.last() else {
            let next = self.iterate_after(start).next();
            let end = next.map(|branch| branch.destination.clone().into_bytes());
            return Segment { layers: None, end };
        };
        let (prefix, next) = (&start[..*prefix_length], self.iterate_after(&key).next());
        let suffix =
            next.and_then(|next| next.destination.as_bytes().strip_prefix(&**source_prefix));
        let end = match suffix {
            Some(suffix) => Some([prefix, suffix].concat()),
            None => compute_prefix_end(prefix).map(|end| end.into_vec()),
        };
        Segment { layers: Some(layers.into()), end }
    }
}

impl Tables {
    /// Returns the layers of `folded_path` whose branches the index reflects.
    fn list_layers(&self, folded_path: &str) -> Vec<Layer> {
        self.branches
            .read()
            .list_layers(folded_path.as_bytes(), &|branch| self.is_indexed(branch))
            .0
    }

    fn get_state(&self, folded_path: &[u8]) -> Result<Option<FileState>> {
        let value = self.index.get(&keys::create_path_key(keys::FILE_TABLE, folded_path))?;
        value.map(|value| self.require(FileState::parse(&value))).transpose()
    }

    pub(super) fn get_file(&self, folded_path: &str) -> Result<File> {
        // In this order, the layers include the branch of every parent of the state's versions.
        let state = self.get_state(folded_path.as_bytes())?;
        let (layers, mut source_states) = (self.list_layers(folded_path), SmallVec::new());
        for (index, layer) in layers.iter().enumerate() {
            let state = self.get_state(&layer.map_path(folded_path.as_bytes()))?;
            source_states.extend(state.map(|state| (index, state)));
        }
        let layers = (!layers.is_empty()).then(|| layers.into());
        Ok(File { folded_path: folded_path.into(), state, layers, source_states })
    }

    /// Returns in order the keys of `table` in all `layers` of the paths from `start` to `end`: those
    /// of the first `limit` paths, and possibly more. It lowers `end` to where they are complete.
    fn scan_layers(
        &self,
        table: &[u8],
        layers: &[Layer],
        (start, end): (&[u8], &mut Vec<u8>),
        limit: usize,
    ) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        // The last layer usually has most keys, and so narrows the scans of the others.
        for level in (0..=layers.len()).rev() {
            let (prefix, key_prefix) = match level.checked_sub(1).map(|index| &layers[index]) {
                None => (&[][..], IndexBytes::from_slice(table)),
                Some(layer) => (
                    &start[..layer.prefix_length],
                    keys::create_path_key(table, &layer.source_prefix),
                ),
            };
            let create_key = |path: &[u8]| {
                path.strip_prefix(prefix).map(|suffix| keys::create_path_key(&key_prefix, suffix))
            };
            let start_key = self.require(create_key(start))?;
            let end_key = create_key(end).or_else(|| compute_prefix_end(&key_prefix));
            let entries = self.index.scan(&start_key, end_key.as_deref(), limit)?;
            let is_full = entries.len() == limit;
            rows.extend(entries.into_iter().map(|(key, value)| {
                (keys::create_path_key(prefix, &key[key_prefix.len()..]), level, value)
            }));
            if let Some((path, ..)) = rows.last().filter(|_| is_full) {
                *end = [path, &[0][..]].concat();
            }
        }
        if !layers.is_empty() {
            rows.retain(|(path, ..)| **path < **end);
            rows.sort_by(|left, right| (&left.0, left.1).cmp(&(&right.0, right.1)));
        }
        Ok(rows)
    }

    /// Passes the rows of each path in `range` with a key in some layer of `table` to `visit`.
    fn scan_paths<B>(
        &self,
        (table, range): (&[u8], &PathRange),
        is_visible: &dyn Fn(&StoredBranch) -> bool,
        mut visit: impl FnMut(String, &[Row], &Segment) -> Result<ControlFlow<B>>,
    ) -> Result<ControlFlow<B>> {
        let (mut start, mut scan_count) = (range.start.clone(), SCAN_COUNT_MIN);
        while start < range.end {
            let segment = self.branches.read().find_segment(&start, is_visible);
            let segment_end = segment.end.as_ref().map_or(&range.end, |end| end.min(&range.end));
            while start < *segment_end {
                let (layers, mut end) = (segment.layers.as_deref(), segment_end.clone());
                let rows = self.scan_layers(
                    table,
                    layers.unwrap_or_default(),
                    (&start, &mut end),
                    scan_count,
                )?;
                for rows in rows.chunk_by(|left, right| left.0 == right.0) {
                    let path = self.require(str::from_utf8(&rows[0].0).ok())?;
                    let flow = visit(path.into(), rows, &segment)?;
                    if flow.is_break() {
                        return Ok(flow);
                    }
                }
                (start, scan_count) = (end, SCAN_COUNT_MAX.min(2 * scan_count));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Like `scan_visible_selection`, with the branches up to `number_max` of the depot of `bounds`.
    pub(super) fn scan_selection<B>(
        &self,
        selection: (&PathSet, &PathRange),
        number_max: ChangeNumber,
        visit: impl FnMut(File) -> Result<ControlFlow<B>>,
    ) -> Result<ControlFlow<B>> {
        self.scan_visible_selection(selection, &|branch| branch.record.number <= number_max, visit)
    }

    /// Like `scan_visible_files`, for the files of `paths` in `bounds`. It seeks past each long run of
    /// other files, so its cost follows the files and not the exclusions of `paths`.
    pub(super) fn scan_visible_selection<B>(
        &self,
        (paths, bounds): (&PathSet, &PathRange),
        is_visible: &dyn Fn(&StoredBranch) -> bool,
        mut visit: impl FnMut(File) -> Result<ControlFlow<B>>,
    ) -> Result<ControlFlow<B>> {
        for mut range in paths.list_outer_ranges(bounds) {
            loop {
                let (mut run, mut skipped_count) =
                    (PathRun { is_included: false, end: Vec::new() }, 0);
                let flow = self.scan_visible_files(&range, is_visible, |file| {
                    if *file.folded_path.as_bytes() >= *run.end {
                        (run, skipped_count) = (paths.find_run(&file.folded_path), 0);
                    }
                    if run.is_included {
                        return Ok(visit(file)?.map_break(Some));
                    }
                    skipped_count += 1;
                    Ok(match skipped_count < SCAN_COUNT_MIN {
                        true => ControlFlow::Continue(()),
                        false => ControlFlow::Break(None),
                    })
                })?;
                match flow {
                    ControlFlow::Continue(()) => break,
                    ControlFlow::Break(None) => range.start = run.end,
                    ControlFlow::Break(Some(result)) => return Ok(ControlFlow::Break(result)),
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// Passes each file in `range` to `visit`, in order. Only the branches that `is_visible` accepts
    /// contribute files.
    pub(super) fn scan_visible_files<B>(
        &self,
        range: &PathRange,
        is_visible: &dyn Fn(&StoredBranch) -> bool,
        mut visit: impl FnMut(File) -> Result<ControlFlow<B>>,
    ) -> Result<ControlFlow<B>> {
        self.scan_paths((keys::FILE_TABLE, range), is_visible, |folded_path, rows, segment| {
            let layers = segment.layers.clone();
            let mut file =
                File { folded_path, state: None, layers, source_states: SmallVec::new() };
            for (_, level, value) in rows {
                let state = self.require(FileState::parse(value))?;
                match level.checked_sub(1) {
                    None => file.state = Some(state),
                    Some(index) => file.source_states.push((index, state)),
                }
            }
            visit(file)
        })
    }

    /// Like `scan_visible_files`, with the branches up to `number_max` of the depot of `range`.
    pub(super) fn scan_files<B>(
        &self,
        range: &PathRange,
        number_max: ChangeNumber,
        visit: impl FnMut(File) -> Result<ControlFlow<B>>,
    ) -> Result<ControlFlow<B>> {
        self.scan_visible_files(range, &|branch| branch.record.number <= number_max, visit)
    }

    /// Like `scan_files`, for the files of `depot` whose path is long in some layer.
    pub(super) fn scan_long_paths<B>(
        &self,
        (depot, range): (&str, &PathRange),
        number_max: ChangeNumber,
        mut visit: impl FnMut(File) -> Result<ControlFlow<B>>,
    ) -> Result<ControlFlow<B>> {
        // Most depots have none, and a range may have very many segments.
        let prefix = keys::create_path_key(keys::LONG_PATH_TABLE, format!("{depot}/").as_bytes());
        if self.index.scan_prefix(&prefix, 1)?.is_empty() {
            return Ok(ControlFlow::Continue(()));
        }
        let is_visible = |branch: &StoredBranch| branch.record.number <= number_max;
        self.scan_paths((keys::LONG_PATH_TABLE, range), &is_visible, |path, _, _| {
            visit(self.get_file(&path)?)
        })
    }
}
