//! Queries that return pages: histories, listings, the change feed and the content scan.

use std::ops::{ControlFlow, Range};

use deltastore_model::{
    Content, Entry, FileHeads, FilePath, PageBudget, Partition, PathPrefix, PathSet, StorageKey,
    Version, VersionId,
};
use serde::{Deserialize, Serialize};

use super::file_state::FileState;
use super::{Catalog, keys};
use crate::Result;
use crate::index::{IndexBytes, compute_prefix_end};

/// The bounds on the files that a listing takes from the index at once.
const SCAN_FILE_COUNT_MIN: usize = 16;
const SCAN_FILE_COUNT_MAX: usize = 1024;
/// A feed page ends after this many versions, or after its limit if that is larger.
const FEED_SCAN_COUNT_MAX: usize = 16_384;
/// A page without deleted files ends once it has skipped this many files.
const SKIPPED_FILE_COUNT_MAX: usize = 65_536;
/// Sorts after the system depot and before every user's path.
const USER_PATHS_START: &str = " ";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListQuery {
    pub prefix: PathPrefix,
    /// The folded path after which the listing continues.
    pub after: Option<String>,
    /// Whether `after` was skipped, and so does not stand for its directory.
    pub is_after_skipped: bool,
    pub limit: usize,
    pub includes_deleted: bool,
    /// Lists only the first file below each directory whose path has this many segments.
    pub directory_depth: Option<usize>,
    /// If present, lists only these files.
    pub paths: Option<PathSet>,
}

impl ListQuery {
    /// Returns the first path after the directory that the file at `path` stands for.
    fn find_directory_end(&self, path: &str) -> Option<String> {
        let (end, _) = path.match_indices('/').nth(self.directory_depth?.checked_sub(1)?)?;
        Some(format!("{}0", &path[..end]))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentReference {
    pub key: StorageKey,
    pub content: Content,
    pub partition: Partition,
    pub first_parent: Option<VersionId>,
}

fn break_if(is_done: bool) -> ControlFlow<()> {
    if is_done { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

/// Returns the smallest file key after that of `folded_path`.
fn create_next_file_key(folded_path: &str) -> IndexBytes {
    let mut key = keys::create_file_key(folded_path);
    key.push(0);
    key
}

impl Catalog {
    /// Returns a file's versions as of a sequence, newest applied first, and the next cursor. Any
    /// `cursor` is safe: it only bounds the addresses.
    pub fn get_log(
        &self,
        path: &FilePath,
        as_of: u64,
        cursor: Option<u64>,
        limit: usize,
    ) -> Result<(Vec<Version>, Option<u64>)> {
        let _session = self.enter_session()?;
        let Some(current) = self.tables.get_file_state(path)? else {
            return Ok((Vec::new(), None));
        };
        let end = cursor.map_or(as_of, |cursor| cursor.min(as_of));
        let states = self.tables.list_file_states(current, end, limit.saturating_add(1))?;
        let (mut versions, mut budget) = (Vec::new(), PageBudget::new(limit));
        for state in states.iter().take(limit) {
            versions.push(self.tables.read_version(state.get_latest_address(), Some(path))?);
            budget.add_versions(&versions[versions.len() - 1..]);
            if budget.is_exhausted() {
                break;
            }
        }
        let next_cursor = states.get(versions.len()).map(|state| state.get_latest_address() + 1);
        Ok((versions, next_cursor))
    }

    /// Returns files in byte order of their folded paths, each with its heads as of the sequence
    /// that `get_as_of` gives for its partition. Partitions without one are skipped. The page ends
    /// early once it has exhausted the `PageBudget` of its limit.
    pub fn list_files(
        &self,
        query: &ListQuery,
        get_as_of: &dyn Fn(Partition) -> Option<u64>,
    ) -> Result<Vec<FileHeads>> {
        Ok(self.scan_files(query, get_as_of, usize::MAX)?.0)
    }

    /// Like `list_files`, but a page without deleted files also ends early once it has skipped many.
    /// Then the second result is the folded path of the last of those.
    pub fn list_bounded_page(
        &self,
        query: &ListQuery,
        get_as_of: &dyn Fn(Partition) -> Option<u64>,
    ) -> Result<(Vec<FileHeads>, Option<String>)> {
        let skipped_count_max =
            if query.includes_deleted { usize::MAX } else { SKIPPED_FILE_COUNT_MAX };
        self.scan_files(query, get_as_of, skipped_count_max)
    }

    fn scan_files(
        &self,
        query: &ListQuery,
        get_as_of: &dyn Fn(Partition) -> Option<u64>,
        skipped_count_max: usize,
    ) -> Result<(Vec<FileHeads>, Option<String>)> {
        let _session = self.enter_session()?;
        let prefix = query.prefix.as_str();
        let end = compute_prefix_end(&keys::create_file_key(prefix));
        let mut start =
            keys::create_file_key(if prefix.is_empty() { USER_PATHS_START } else { prefix });
        if let Some(after) = &query.after {
            start = start.max(
                query
                    .find_directory_end(after)
                    .filter(|_| !query.is_after_skipped)
                    .map_or_else(|| create_next_file_key(after), |end| keys::create_file_key(&end)),
            );
        }
        let (mut files, mut scan_count) = (Vec::new(), SCAN_FILE_COUNT_MIN);
        if query.prefix.get_depot().is_some() {
            scan_count = query.limit.clamp(1, SCAN_FILE_COUNT_MAX);
        }
        let (mut budget, mut skipped_count) = (PageBudget::new(query.limit), 0);
        'scan: while files.len() < query.limit && end.as_ref().is_none_or(|end| start < *end) {
            let entries = self.tables.index.scan(&start, end.as_deref(), scan_count)?;
            let mut is_skipping = false;
            for (key, value) in &entries {
                let path = self.tables.require(keys::parse_file_key(key))?;
                if let Some(paths) = query.paths.as_ref().filter(|paths| !paths.contains(path)) {
                    let [range, ..] = paths.get_ranges_from(path.as_bytes()) else { break 'scan };
                    (start, scan_count) = (keys::create_file_key(""), SCAN_FILE_COUNT_MIN);
                    start.extend_from_slice(&range.start);
                    continue 'scan;
                }
                let depot = path.split_once('/').map(|(depot, _)| depot);
                let as_of = get_as_of(self.get_partition(depot.unwrap_or("")));
                is_skipping = as_of.is_none() && depot.is_some();
                if std::ptr::eq(key, &entries[entries.len() - 1].0) {
                    // '0' follows '/', so it bounds the paths of a depot.
                    start = match depot.filter(|_| is_skipping) {
                        Some(depot) => keys::create_file_key(&format!("{depot}0")),
                        None => create_next_file_key(path),
                    };
                }
                let earlier_count = files.len();
                if let Some(as_of) = as_of.filter(|_| files.len() < query.limit) {
                    let state = self.tables.require(FileState::parse(value))?;
                    let heads = self.select_heads(state, as_of, query)?;
                    skipped_count += usize::from(heads.is_none());
                    if skipped_count == skipped_count_max {
                        return Ok((files, Some(path.into())));
                    }
                    files.extend(heads.inspect(|heads| budget.add_versions(&heads.0)));
                }
                if budget.is_exhausted() {
                    return Ok((files, None));
                }
                if files.len() > earlier_count
                    && let Some(end) = query.find_directory_end(path)
                {
                    (start, scan_count) = (keys::create_file_key(&end), SCAN_FILE_COUNT_MIN);
                    continue 'scan;
                }
            }
            if entries.len() < scan_count {
                break;
            }
            scan_count = if is_skipping {
                SCAN_FILE_COUNT_MIN
            } else {
                (scan_count * 2).min(SCAN_FILE_COUNT_MAX)
            };
        }
        Ok((files, None))
    }

    fn select_heads(
        &self,
        current: FileState,
        as_of: u64,
        query: &ListQuery,
    ) -> Result<Option<FileHeads>> {
        let Some(state) = self.tables.rewind_file_state(current, as_of)? else { return Ok(None) };
        if !query.includes_deleted && self.tables.is_file_deleted(&state)? {
            return Ok(None);
        }
        let heads = FileHeads(self.tables.read_heads(&state, None)?);
        Ok((!heads.0.is_empty() && (query.includes_deleted || !heads.is_deleted()))
            .then_some(heads))
    }

    /// Returns the files of `paths` that changed in `(after, as_of]`, with their heads as of
    /// `as_of`, and the next `after`, which equals `as_of` at the end. A file appears once, on the
    /// page of its last change, and a page may be empty before the end.
    pub fn list_changed_files(
        &self,
        paths: &PathSet,
        after: u64,
        as_of: u64,
        limit: usize,
    ) -> Result<(Vec<FileHeads>, u64)> {
        let _session = self.enter_session()?;
        let (tables, mut files, mut scanned_count) = (&self.tables, Vec::new(), 0);
        let (end, mut budget) = (as_of.min(tables.index.get_log_end()), PageBudget::new(limit));
        let next = tables.scan_entries(after..end, |address, entry| {
            let path = tables.require(entry.parse_path())?;
            if paths.contains(path.get_folded()) {
                let current = tables.require(tables.get_file_state(&path)?)?;
                let state = tables.require(tables.rewind_file_state(current, end)?)?;
                if state.get_latest_address() == address {
                    let heads = tables.read_heads(&state, Some(&path))?;
                    budget.add_versions(&heads);
                    files.push(FileHeads(heads));
                }
            }
            scanned_count += 1;
            let is_full = files.len() >= limit.max(1) || budget.is_exhausted();
            Ok(break_if(is_full || scanned_count >= limit.max(FEED_SCAN_COUNT_MAX)))
        })?;
        Ok((files, if next == end { as_of } else { next }))
    }

    /// Returns the versions among the first `limit` in `sequences` whose entries `is_selected`
    /// accepts, in applied order, and the sequence to continue from.
    pub fn scan_versions(
        &self,
        sequences: Range<u64>,
        limit: usize,
        is_selected: &dyn Fn(&Entry) -> bool,
    ) -> Result<(Vec<Version>, u64)> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let (mut versions, mut scanned_count) = (Vec::new(), 0);
        let next = tables.scan_entries(sequences, |address, entry| {
            let entry = tables.require(entry.to_entry(None))?;
            if is_selected(&entry) {
                versions.push(tables.read_version(address, Some(&entry.path))?);
            }
            scanned_count += 1;
            Ok(break_if(scanned_count >= limit))
        })?;
        Ok((versions, next))
    }

    /// Returns the selected contents among the next `limit` versions in applied order, the next
    /// `after`, and whether the scan reached the end.
    pub fn scan_contents(
        &self,
        after: u64,
        limit: usize,
        is_selected: &dyn Fn(StorageKey) -> bool,
    ) -> Result<(Vec<ContentReference>, u64, bool)> {
        let _session = self.enter_session()?;
        let (mut references, mut scanned_count) = (Vec::new(), 0);
        let end = self.tables.index.get_log_end();
        let next = self.tables.scan_entries(after..end, |_, entry| {
            let entry = self.tables.require(entry.to_entry(None))?;
            if let Some(content) = entry.content.filter(|_| is_selected(entry.storage_key)) {
                references.push(ContentReference {
                    key: entry.storage_key,
                    content,
                    partition: self.get_partition(entry.path.get_depot()),
                    first_parent: entry.parents.first().copied(),
                });
            }
            scanned_count += 1;
            Ok(break_if(scanned_count >= limit))
        })?;
        Ok((references, next, next == end))
    }
}
