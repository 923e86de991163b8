//! Queries that return pages: histories, listings, the change feed and the content scan.

use std::ops::{ControlFlow, Range};

use deltastore_model::{
    Content, Entry, FileHeads, FilePath, PageBudget, Partition, PathPrefix, PathSet, StorageKey,
    Version, VersionId,
};
use serde::{Deserialize, Serialize};

use super::Catalog;
use super::branches::StoredBranch;
use super::files::File;
use super::trees::TreeReader;
use crate::Result;

/// Added to the index of an inherited version, this is its cursor in a log. No address is as large.
const INHERITED_CURSOR_BASE: u64 = 1 << 62;
/// A feed page ends after this many versions, or after its limit if that is larger.
const FEED_SCAN_COUNT_MAX: usize = 16_384;
/// A page without deleted files ends once it has skipped this many files.
const SKIPPED_FILE_COUNT_MAX: usize = 65_536;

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

/// Returns the smallest bound after `folded_path`.
fn compute_next_path(folded_path: &str) -> Vec<u8> {
    [folded_path.as_bytes(), &[0]].concat()
}

/// How far a feed has been read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedOffset {
    pub sequence: u64,
    /// If a branch is at `sequence`, the folded path from which its files remain to be read.
    pub folded_path: String,
}

impl From<u64> for FeedOffset {
    fn from(sequence: u64) -> Self {
        Self { sequence, folded_path: String::new() }
    }
}

impl TreeReader<'_> {
    /// Returns the heads of `file` at the sequence `as_of`, if it has any.
    fn select_heads(
        &mut self,
        file: &File,
        as_of: u64,
        includes_deleted: bool,
    ) -> Result<Option<FileHeads>> {
        let tables = self.tables;
        let state = file.state.clone().map(|current| tables.rewind_file_state(current, as_of));
        let state = state.transpose()?.flatten();
        let inherited_heads = self.list_childless_versions(file, state.as_ref(), as_of)?;
        if !includes_deleted
            && inherited_heads.iter().all(|head| head.entry.content.is_none())
            && state.as_ref().map_or(Ok(true), |state| tables.is_file_deleted(state))?
        {
            return Ok(None);
        }
        let heads = tables.read_heads(state.as_ref(), inherited_heads, None)?;
        Ok((!heads.is_empty()).then_some(FileHeads(heads)))
    }

    /// Returns whether `file` inherits from a branch whose address is in `addresses`.
    fn is_listed_by_branch(&mut self, file: &File, addresses: Range<u64>) -> Result<bool> {
        Ok(file.get_branch().is_some_and(|branch| addresses.contains(&branch.addresses.start))
            && !self.list_inherited_heads(file)?.is_empty())
    }

    /// Returns a page of the files of `paths` whose last change before `as_of` is `branch`.
    fn list_branched_files(
        &mut self,
        (branch, paths): (&StoredBranch, &PathSet),
        (first_path, as_of): (&str, u64),
        limit: usize,
    ) -> Result<(Vec<FileHeads>, FeedOffset)> {
        let (tables, mut files, mut budget) = (self.tables, Vec::new(), PageBudget::new(limit));
        let (sequence, mut scanned_count) = (branch.addresses.start, 0);
        let mut range = branch.get_destination_range();
        range.start = range.start.max(first_path.into());
        let flow = tables.scan_selection((paths, &range), branch.record.number, |file| {
            if is_feed_page_full(&files, &budget, scanned_count, limit) {
                return Ok(ControlFlow::Break(file.folded_path));
            }
            scanned_count += 1;
            let state = file.state.clone().map(|state| tables.rewind_file_state(state, as_of));
            let state = state.transpose()?.flatten();
            if state.as_ref().is_none_or(|state| state.get_latest_address() < sequence) {
                let inherited_heads = self.list_childless_versions(&file, None, as_of)?;
                if !inherited_heads.is_empty() {
                    let heads = tables.read_heads(state.as_ref(), inherited_heads, None)?;
                    budget.add_versions(&heads);
                    files.push(FileHeads(heads));
                }
            }
            Ok(ControlFlow::Continue(()))
        })?;
        if let ControlFlow::Break(folded_path) = flow {
            return Ok((files, FeedOffset { sequence, folded_path }));
        }
        Ok((files, branch.addresses.end.into()))
    }
}

fn is_feed_page_full(
    files: &[FileHeads],
    budget: &PageBudget,
    scanned_count: usize,
    limit: usize,
) -> bool {
    scanned_count > 0
        && (files.len() >= limit.max(1)
            || budget.is_exhausted()
            || scanned_count >= limit.max(FEED_SCAN_COUNT_MAX))
}

impl Catalog {
    /// Returns a file's versions as of a sequence, newest applied first and inherited ones last, and
    /// the next cursor. Any `cursor` is safe: it only skips versions.
    pub fn get_log(
        &self,
        path: &FilePath,
        as_of: u64,
        cursor: Option<u64>,
        limit: usize,
    ) -> Result<(Vec<Version>, Option<u64>)> {
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let (file, cursor) = (tables.get_file(path.get_folded())?, cursor.unwrap_or(u64::MAX));
        let (mut versions, mut budget) = (Vec::new(), PageBudget::new(limit));
        let inherited_index =
            cursor.checked_sub(INHERITED_CURSOR_BASE).filter(|_| cursor < 1 << 63);
        if let Some(current) = file.state.clone().filter(|_| inherited_index.is_none()) {
            let states =
                tables.list_file_states(current, cursor.min(as_of), limit.saturating_add(1))?;
            for address in states.iter().map(|state| state.get_latest_address()) {
                if versions.len() == limit || !versions.is_empty() && budget.is_exhausted() {
                    return Ok((versions, Some(address + 1)));
                }
                versions.push(tables.read_version(address, Some(path))?);
                budget.add_versions(&versions[versions.len() - 1..]);
            }
        }
        let inherited = TreeReader::new(tables).list_childless_versions(&file, None, as_of)?;
        let inherited = (INHERITED_CURSOR_BASE..).zip(inherited.into_iter().rev());
        for (next_cursor, version) in inherited.skip(inherited_index.unwrap_or(0) as usize) {
            if versions.len() == limit || !versions.is_empty() && budget.is_exhausted() {
                return Ok((versions, Some(next_cursor)));
            }
            versions.push(version);
            budget.add_versions(&versions[versions.len() - 1..]);
        }
        Ok((versions, None))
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
        let (_session, tables) = (self.enter_session()?, &self.tables);
        let all_paths = PathSet::for_prefix(query.prefix.as_str());
        let (paths, mut bounds) = (
            query.paths.as_ref().unwrap_or(&all_paths),
            all_paths.get_outer_ranges(b"")[0].clone(),
        );
        if let Some(after) = &query.after {
            let directory_end = query.find_directory_end(after).filter(|_| !query.is_after_skipped);
            let start = directory_end.map_or_else(|| compute_next_path(after), String::into_bytes);
            bounds.start = bounds.start.max(start);
        }
        let is_visible =
            |branch: &StoredBranch| get_as_of(branch.partition) > Some(branch.addresses.start);
        let (mut reader, mut files) = (TreeReader::new(tables), Vec::new());
        let (mut budget, mut skipped_count, mut skipped_end) =
            (PageBudget::new(query.limit), 0, None);
        while files.len() < query.limit {
            // It breaks with the path at which the scan continues, or with none if the page is complete.
            let flow = tables.scan_visible_selection((paths, &bounds), &is_visible, |file| {
                let depot = file.folded_path.split_once('/').map(|(depot, _)| depot);
                let Some(as_of) = get_as_of(self.get_partition(depot.unwrap_or(""))) else {
                    // '0' follows '/', so it bounds the paths of a depot.
                    let end = depot.map(|depot| format!("{depot}0"));
                    return Ok(
                        end.map_or(ControlFlow::Continue(()), |end| ControlFlow::Break(Some(end)))
                    );
                };
                let Some(heads) = reader.select_heads(&file, as_of, query.includes_deleted)? else {
                    skipped_count += 1;
                    skipped_end = (skipped_count == skipped_count_max).then_some(file.folded_path);
                    return Ok(break_if(skipped_end.is_some()).map_break(|()| None));
                };
                budget.add_versions(&heads.0);
                files.push(heads);
                if files.len() >= query.limit || budget.is_exhausted() {
                    return Ok(ControlFlow::Break(None));
                }
                let end = query.find_directory_end(&file.folded_path);
                Ok(end.map_or(ControlFlow::Continue(()), |end| ControlFlow::Break(Some(end))))
            })?;
            let ControlFlow::Break(Some(start)) = flow else { break };
            bounds.start = start.into_bytes();
        }
        Ok((files, skipped_end))
    }

    /// Returns the files of `paths` that changed from `after` up to the sequence `as_of`, with their
    /// heads as of `as_of`, and the next `after`, which equals `as_of` at the end. A file appears once,
    /// on the page of its last change or of its branch, and a page may be empty before the end.
    pub fn list_changed_files(
        &self,
        paths: &PathSet,
        after: &FeedOffset,
        as_of: u64,
        limit: usize,
    ) -> Result<(Vec<FileHeads>, FeedOffset)> {
        let (session, tables) = (self.enter_session()?, &self.tables);
        let (end, mut reader) = (as_of.min(tables.index.get_log_end()), TreeReader::new(tables));
        let is_selected = |branch: &StoredBranch| {
            let (destination, run) =
                (branch.get_destination_range(), paths.find_run(&branch.destination));
            run.is_included || run.end < destination.end
        };
        let branch = tables.find_first_branch(after.sequence..end, is_selected);
        let (mut files, mut scanned_count, mut budget) = (Vec::new(), 0, PageBudget::new(limit));
        let scan_end = branch.as_ref().map_or(end, |branch| branch.addresses.start);
        let (mut next, unread) = (FeedOffset::from(scan_end), after.sequence..scan_end);
        for range in self.recent_paths.select_ranges((tables, session.session), paths, unread)? {
            let range_end = tables.scan_entries(range, |address, entry| {
                let path = tables.require(entry.parse_path())?;
                if paths.contains(path.get_folded()) {
                    let file = tables.get_file(path.get_folded())?;
                    let current = tables.require(file.state.clone())?;
                    let state = tables.require(tables.rewind_file_state(current, end)?)?;
                    if state.get_latest_address() == address
                        && !reader.is_listed_by_branch(&file, address..end)?
                    {
                        let inherited_heads =
                            reader.list_childless_versions(&file, Some(&state), end)?;
                        let heads =
                            tables.read_heads(Some(&state), inherited_heads, Some(&path))?;
                        budget.add_versions(&heads);
                        files.push(FileHeads(heads));
                    }
                }
                scanned_count += 1;
                Ok(break_if(is_feed_page_full(&files, &budget, scanned_count, limit)))
            })?;
            if is_feed_page_full(&files, &budget, scanned_count, limit) {
                next = range_end.into();
                break;
            }
        }
        if let Some(branch) = branch.filter(|_| files.is_empty() && next.sequence == scan_end) {
            let first_path = if after.sequence == scan_end { &after.folded_path } else { "" };
            let selection = (&*branch, paths);
            (files, next) = reader.list_branched_files(selection, (first_path, end), limit)?;
        }
        Ok((files, if next.sequence == end { as_of.into() } else { next }))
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
                let (path, parents) = entry.get_target();
                references.push(ContentReference {
                    key: entry.storage_key,
                    content,
                    partition: self.get_partition(path.get_depot()),
                    first_parent: parents.first().copied(),
                });
            }
            scanned_count += 1;
            Ok(break_if(scanned_count >= limit))
        })?;
        Ok((references, next, next == end))
    }
}
