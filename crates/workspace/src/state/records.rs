//! Reading the states of files, by key and by range.

use std::cmp::Ordering;
use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use deltastore_client::{Error, Result};
use deltastore_model::VersionId;

use crate::names::DIRECTORY_MARKER;
use crate::paths::{join_path, list_directories, spell_key};
use crate::selection::Selection;
use crate::state::file::{Base, FileState, FileSummary};
use crate::state::table::{Cursor, FIRST_PAGED_KEY, Record, get_prefix_range};
use crate::state::{State, decode_value};

/// No UTF-8 text has this byte, so the keys from it on belong to no file.
pub const FIRST_RESERVED_BYTE: u8 = 0xf8;

/// The encoded state of one file.
#[derive(Clone)]
pub struct FileRecord<'a> {
    state_path: &'a Path,
    record: Record,
}

impl FileRecord<'_> {
    pub fn get_key(&self) -> &str {
        str::from_utf8(&self.record.0).unwrap_or("\u{fffd}")
    }

    pub fn compare_key(&self, key: &str) -> Ordering {
        self.record.0[..].cmp(key.as_bytes())
    }

    pub fn get_summary(&self) -> Result<FileSummary<'_>> {
        decode_value(self.state_path, &self.record.1)
    }

    /// Returns the summary and `FileState::base`, without decoding the rest.
    pub fn get_base(&self) -> Result<(FileSummary<'_>, Option<Base>)> {
        decode_value(self.state_path, &self.record.1)
    }

    pub fn has_equal_heads(&self) -> Result<bool> {
        let fields: (FileSummary, Option<Base>, Vec<VersionId>) =
            decode_value(self.state_path, &self.record.1)?;
        Ok(!fields.2.is_empty())
    }

    pub fn get_file(&self) -> Result<FileState> {
        decode_value::<(bool, bool, FileState)>(self.state_path, &self.record.1).map(|all| all.2)
    }

    pub fn to_entry(&self) -> Result<(String, FileState)> {
        Ok((self.get_key().into(), self.get_file()?))
    }
}

/// What the state has directly in one directory.
#[derive(Default)]
pub struct RecordedDirectory<'a> {
    /// In key order.
    pub files: Vec<FileRecord<'a>>,
    pub directory_keys: Vec<String>,
}

pub fn is_file_key(key: &[u8]) -> bool {
    get_file_range("").contains(key)
}

pub fn get_file_range(prefix: &str) -> Range<Bytes> {
    match prefix {
        "" => Bytes::from_static(FIRST_PAGED_KEY)..Bytes::from_static(&[FIRST_RESERVED_BYTE]),
        _ => get_prefix_range(prefix.as_bytes()),
    }
}

/// Returns the ranges of the keys that are `prefix` and a key within a root of `selection`, in order.
pub fn list_selected_ranges(prefix: &[u8], selection: &Selection) -> Vec<Range<Bytes>> {
    let join_key = |parts: [&[u8]; 2]| Bytes::from([prefix, parts[0], parts[1]].concat());
    let mut ranges = Vec::new();
    for root in selection.list_roots().map(str::as_bytes) {
        if root.is_empty() {
            ranges.push(join_key([FIRST_PAGED_KEY, b""])..join_key([&[FIRST_RESERVED_BYTE], b""]));
        } else {
            ranges.push(join_key([root, b""])..join_key([root, b"\0"]));
            ranges.push(get_prefix_range(&join_key([root, b"/"])));
        }
    }
    ranges.sort_by(|left, right| left.start.cmp(&right.start));
    ranges
}

impl State {
    pub(super) fn wrap_record(&self, record: Record) -> FileRecord<'_> {
        FileRecord { state_path: self.file.get_path(), record }
    }

    pub(super) fn describe_error(&self, error: std::io::Error) -> Error {
        Error::from_io(self.file.get_path(), error)
    }

    pub(super) fn read_record(&self, key: &[u8]) -> Result<Option<Record>> {
        self.table.find_record(key).map_err(|error| self.describe_error(error))
    }

    pub(super) fn read_range(&self, range: Range<Bytes>) -> impl Iterator<Item = Result<Record>> {
        let records = self.table.iterate_range(range);
        records.map(|record| record.map_err(|error| self.describe_error(error)))
    }

    fn iterate_range(&self, range: Range<Bytes>) -> impl Iterator<Item = Result<FileRecord<'_>>> {
        self.read_range(range).map(|record| Ok(self.wrap_record(record?)))
    }

    pub fn find_record(&self, key: &str) -> Result<Option<FileRecord<'_>>> {
        Ok(self.read_record(key.as_bytes())?.map(|record| self.wrap_record(record)))
    }

    /// Returns the files whose keys start with `prefix`, in key order.
    pub fn iterate_records<'a>(
        &'a self,
        prefix: &str,
    ) -> impl Iterator<Item = Result<FileRecord<'a>>> + use<'a> {
        self.iterate_range(get_file_range(prefix))
    }

    /// Returns the selected files, in key order.
    pub fn iterate_selection<'a>(
        &'a self,
        selection: &Selection,
    ) -> impl Iterator<Item = Result<FileRecord<'a>>> + use<'a> {
        self.iterate_between(selection, [None, None])
    }

    /// Like `iterate_selection`, after the first of `bounds` and up to the second.
    pub fn iterate_between<'a>(
        &'a self,
        selection: &Selection,
        bounds: [Option<&str>; 2],
    ) -> impl Iterator<Item = Result<FileRecord<'a>>> + use<'a> {
        let [start, end] = bounds.map(|key| key.map(|key| Bytes::from(format!("{key}\0"))));
        let (start, end) = (start.unwrap_or_default(), end.unwrap_or(get_file_range("").end));
        let clip_range =
            move |range: Range<Bytes>| range.start.max(start.clone())..range.end.min(end.clone());
        let (ranges, selection) = (list_selected_ranges(b"", selection), selection.clone());
        let records =
            ranges.into_iter().flat_map(move |range| self.iterate_range(clip_range(range)));
        records
            .filter(move |record| record.as_ref().map_or(true, |r| selection.contains(r.get_key())))
    }

    /// Returns the keys and states of the files that `selection` lacks.
    pub fn list_unselected_files(&self, selection: &Selection) -> Result<Vec<(String, FileState)>> {
        let (mut cursor, mut files) = (self.table.iterate_range(get_file_range("")), Vec::new());
        while let Some(record) = cursor.next() {
            let record = self.wrap_record(record.map_err(|error| self.describe_error(error))?);
            let key = record.get_key();
            let mut directories = [""].into_iter().chain(list_directories(key));
            match directories.find(|directory| selection.contains_all(directory)) {
                Some(directory) => cursor.skip_to(get_file_range(&join_path(directory, "")).end),
                None if selection.contains(key) => {}
                None => files.push(record.to_entry()?),
            }
        }
        Ok(files)
    }

    /// Returns the files within about `page_count` pages of one of `keys`, in key order. A page has
    /// about 30 files.
    pub fn iterate_nearby<'a>(
        &'a self,
        mut keys: Vec<&str>,
        page_count: usize,
    ) -> Result<impl Iterator<Item = Result<FileRecord<'a>>> + use<'a>> {
        keys.sort_unstable();
        let (mut ranges, mut unread) = (Vec::new(), get_file_range(""));
        // The keys before this have at least half of their later pages in `ranges`.
        let mut covered_end = Bytes::new();
        for key in keys.into_iter().map(str::as_bytes) {
            if key >= covered_end {
                let find_range = |page_count| {
                    let range = self.table.find_nearby_range(key, page_count, unread.clone());
                    range.map_err(|error| self.describe_error(error))
                };
                let range = find_range(page_count)?;
                covered_end = find_range(page_count / 2)?.end;
                unread.start = range.end.clone();
                ranges.push(range);
            }
        }
        Ok(ranges.into_iter().flat_map(|range| self.iterate_range(range)))
    }

    /// Returns the last file before `key`, unless a whole page before it has only removed files.
    pub fn find_previous_record(&self, key: &str) -> Result<Option<FileRecord<'_>>> {
        let bounds = get_file_range("").start..Bytes::copy_from_slice(key.as_bytes());
        let range = self.table.find_nearby_range(key.as_bytes(), 1, bounds);
        self.iterate_range(range.map_err(|error| self.describe_error(error))?).last().transpose()
    }

    /// Returns the keys that start with `prefix`, in order.
    pub fn list_keys(&self, prefix: &str) -> Result<Vec<String>> {
        self.iterate_records(prefix).map(|record| Ok(record?.get_key().into())).collect()
    }

    /// Returns whether the directory `key` has a record below it.
    pub fn has_nested_record(&self, key: &str) -> Result<bool> {
        Ok(self.iterate_records(&format!("{key}/")).next().transpose()?.is_some())
    }

    /// Reads the directory `key` without the files of its subdirectories.
    pub fn list_directory(&self, key: &str) -> Result<RecordedDirectory<'_>> {
        let (prefix, mut directory) = (join_path(key, ""), RecordedDirectory::default());
        let mut cursor: Cursor = self.table.iterate_range(get_file_range(&prefix));
        while let Some(record) = cursor.next() {
            let record = self.wrap_record(record.map_err(|error| self.describe_error(error))?);
            let key = record.get_key();
            match key.get(prefix.len()..).and_then(|rest| rest.find('/')) {
                None => directory.files.push(record),
                Some(length) => {
                    let nested_prefix = &key[..=prefix.len() + length];
                    directory.directory_keys.push(nested_prefix.trim_end_matches('/').into());
                    cursor.skip_to(get_file_range(nested_prefix).end);
                }
            }
        }
        Ok(directory)
    }

    /// Returns the spelling of `key`, if a working file is expected.
    pub fn find_tracked_path(&self, key: &str) -> Result<Option<String>> {
        let Some(record) = self.find_record(key)? else { return Ok(None) };
        record.get_summary().map(|summary| summary.is_tracked.then(|| summary.path.into()))
    }

    /// Returns the keys and states of the selected files whose summaries satisfy `is_included`. It
    /// reads every selected record, unlike `list_marked_files`.
    pub fn list_files(
        &self,
        selection: &Selection,
        is_included: impl Fn(FileSummary) -> bool,
    ) -> Result<Vec<(String, FileState)>> {
        let mut files = Vec::new();
        for record in self.iterate_selection(selection) {
            let record = record?;
            if is_included(record.get_summary()?) {
                files.push(record.to_entry()?);
            }
        }
        Ok(files)
    }

    pub fn has_tracked_marker(&self, directory_key: &str) -> Result<bool> {
        Ok(self.find_tracked_path(&join_path(directory_key, DIRECTORY_MARKER))?.is_some())
    }

    /// Returns the state of `key`, or that of an untracked file spelled `path`.
    pub fn find_file(&self, key: &str, path: &str) -> Result<FileState> {
        match self.find_record(key)? {
            Some(record) => record.get_file(),
            None if path == key => Ok(FileState::create_untracked(&spell_key(key))),
            None => Ok(FileState::create_untracked(path)),
        }
    }
}
