//! The records that find files by something other than their keys. Each commit maintains them.

use std::ops::Range;

use bytes::Bytes;
use deltastore_client::Result;
use deltastore_model::Content;

use crate::batches::map_batch;
use crate::names::LOCKABLE_FILE;
use crate::paths::split_path;
use crate::selection::Selection;
use crate::state::file::{Base, FileState};
use crate::state::records::{FIRST_RESERVED_BYTE, FileRecord, is_file_key, list_selected_ranges};
use crate::state::setting::Setting;
use crate::state::table::get_prefix_range;
use crate::state::{State, Update};

/// The key of each entry is one of these, what is described, and the key of the file.
const MARKED_PREFIX: &[u8] = &[FIRST_RESERVED_BYTE, b'm'];
const LOCKABLE_PREFIX: &[u8] = &[FIRST_RESERVED_BYTE, b'l'];
/// The size and the start of the hash of a large file.
const CONTENT_PREFIX: &[u8] = &[FIRST_RESERVED_BYTE, b'c'];
/// The `StorageKey::get_suffix` of a large file.
const SUFFIX_PREFIX: &[u8] = &[FIRST_RESERVED_BYTE, b's'];

/// The entries of neighboring files are in unrelated pages. From this size on, writing two pages costs
/// little beside the download of the file.
pub const INDEXED_BYTES_MIN: u64 = 256 << 10;
const HASH_PREFIX_BYTES: usize = 8;

pub const ENTRY_VALUE: Bytes = Bytes::from_static(&[1]);
pub const TRACKED_FILE_COUNT: Setting<usize> = Setting::new("\0tracked_file_count");

fn get_content_prefix(content: Content) -> Vec<u8> {
    [CONTENT_PREFIX, &content.size.to_be_bytes(), &content.hash.0[..HASH_PREFIX_BYTES]].concat()
}

/// Returns whether `record` is tracked, and the keys of its entries.
fn list_entries(record: Option<FileRecord>) -> Result<(bool, Vec<Bytes>)> {
    let Some(record) = record else { return Ok(Default::default()) };
    let (summary, base) = record.get_base()?;
    Ok((summary.is_tracked, list_entry_keys(record.get_key(), summary.is_marked, base)))
}

/// Returns the keys of the entries of the file `key`.
pub fn list_entry_keys(key: &str, is_marked: bool, base: Option<Base>) -> Vec<Bytes> {
    let mut prefixes = Vec::new();
    prefixes.extend(is_marked.then(|| MARKED_PREFIX.to_vec()));
    prefixes.extend((split_path(key).1 == LOCKABLE_FILE).then(|| LOCKABLE_PREFIX.to_vec()));
    if let Some(base) = base
        && let Some(value) = base.value.filter(|value| value.content.size >= INDEXED_BYTES_MIN)
    {
        prefixes.push(get_content_prefix(value.content));
        prefixes.push([SUFFIX_PREFIX, &base.storage_key.get_suffix()].concat());
    }
    let create_key = |prefix: Vec<u8>| [&prefix, key.as_bytes()].concat().into();
    prefixes.into_iter().map(create_key).collect()
}

impl State {
    /// Adds to `update` the changes to the indexes that its files cause.
    pub(super) fn update_indexes(&self, update: &mut Update) -> Result<()> {
        let (mut changes, mut count_change) = (Vec::new(), 0);
        let list_both = |(key, value): (&Bytes, &Bytes)| -> Result<_> {
            let new = (!value.is_empty()).then(|| (key.clone(), value.clone()));
            let [old, new] = [self.read_record(key)?, new]
                .map(|record| list_entries(record.map(|record| self.wrap_record(record))));
            Ok((old?, new?))
        };
        for entries in map_batch(update.0.iter().filter(|(key, _)| is_file_key(key)), list_both) {
            let ((was_tracked, old), (is_tracked, new)) = entries?;
            count_change += isize::from(is_tracked) - isize::from(was_tracked);
            let removed = old.iter().filter(|entry| !new.contains(entry));
            changes.extend(removed.map(|entry| (entry.clone(), Bytes::new())));
            let added = new.into_iter().filter(|entry| !old.contains(entry));
            changes.extend(added.map(|entry| (entry, ENTRY_VALUE)));
        }
        update.0.extend(changes);
        self.change_setting(update, TRACKED_FILE_COUNT, |count| {
            *count = count.saturating_add_signed(count_change)
        })
    }

    pub fn count_tracked_files(&self) -> Result<usize> {
        self.get_or_default(TRACKED_FILE_COUNT)
    }

    /// Returns the files of the entries in `range`, whose keys follow `prefix_length` bytes.
    fn iterate_entries(
        &self,
        range: Range<Bytes>,
        prefix_length: usize,
    ) -> impl Iterator<Item = Result<FileRecord<'_>>> {
        self.read_range(range).filter_map(move |entry| {
            let read_record =
                || self.read_record(entry?.0.get(prefix_length..).unwrap_or_default());
            read_record().map(|record| record.map(|record| self.wrap_record(record))).transpose()
        })
    }

    /// Returns the keys and states of the selected files that are `FileSummary::is_marked`.
    pub fn list_marked_files(&self, selection: &Selection) -> Result<Vec<(String, FileState)>> {
        let ranges = list_selected_ranges(MARKED_PREFIX, selection).into_iter();
        let records = ranges.flat_map(|range| self.iterate_entries(range, MARKED_PREFIX.len()));
        let mut files: Vec<_> = records.map(|record| record?.to_entry()).collect::<Result<_>>()?;
        files.retain(|(key, _)| selection.contains(key));
        Ok(files)
    }

    /// Returns the keys whose name is `LOCKABLE_FILE`.
    pub fn list_lockable_keys(&self) -> Result<Vec<String>> {
        let records =
            self.iterate_entries(get_prefix_range(LOCKABLE_PREFIX), LOCKABLE_PREFIX.len());
        records.map(|record| Ok(record?.get_key().into())).collect()
    }

    /// Returns the files of at least `INDEXED_BYTES_MIN` whose storage keys have `suffix`.
    pub fn iterate_key_suffix<'a>(
        &'a self,
        suffix: &[u8],
    ) -> impl Iterator<Item = Result<FileRecord<'a>>> + use<'a> {
        let prefix = [SUFFIX_PREFIX, suffix].concat();
        self.iterate_entries(get_prefix_range(&prefix), prefix.len())
    }

    /// Returns about a hundred files of at least `INDEXED_BYTES_MIN`: those that have `content`, or
    /// the nearest sizes.
    pub fn iterate_similar_sizes(
        &self,
        content: Content,
    ) -> Result<impl Iterator<Item = Result<FileRecord<'_>>>> {
        let prefix = get_content_prefix(content);
        let range = self.table.find_nearby_range(&prefix, 1, get_prefix_range(CONTENT_PREFIX));
        Ok(self.iterate_entries(range.map_err(|error| self.describe_error(error))?, prefix.len()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use deltastore_model::{ContentHash, StorageKey};

    use super::*;
    use crate::state::file::FileValue;
    use crate::state::table::storage::DiskStateFile;

    fn create_file(index: u64) -> FileState {
        let hash = ContentHash::compute(&index.to_le_bytes());
        let value = FileValue::new(hash, INDEXED_BYTES_MIN + index / 100, &Default::default());
        let storage_key = StorageKey([(index % 250) as u8; 8]);
        let base = Some(Base { value: Some(value), storage_key, ..Base::default() });
        FileState {
            base,
            is_open: index == 7,
            ..FileState::create_untracked(&format!("{index:04}"))
        }
    }

    fn list_keys<'a>(records: impl Iterator<Item = Result<FileRecord<'a>>>) -> Vec<String> {
        records.map(|record| record.unwrap().get_key().into()).collect()
    }

    #[test]
    fn the_indexes_find_distant_files_and_follow_their_changes() {
        let (directory, mut update) = (tempfile::tempdir().unwrap(), Update::default());
        (0..1000).map(create_file).for_each(|file| update.put_file(&file.path, &file));
        let file = Arc::new(DiskStateFile(directory.path().join("state")));
        let mut state = State::create(file, false, update).unwrap();
        let content = create_file(7).get_base_value().unwrap().content;
        let suffix = StorageKey([7; 8]).get_suffix();
        let similar = list_keys(state.iterate_similar_sizes(content).unwrap());
        assert!(similar.contains(&"0007".into()) && similar.len() < 30, "{similar:?}");
        assert_eq!(list_keys(state.iterate_key_suffix(&suffix)), ["0007", "0257", "0507", "0757"]);
        assert_eq!(state.list_marked_files(&Selection::select_all()).unwrap().len(), 1);
        let nearby = list_keys(state.iterate_nearby(vec!["0900", "0100"], 2).unwrap());
        assert!(nearby.is_sorted() && nearby.len() < 50, "{nearby:?}");
        assert!(
            ["0098", "0102", "0898", "0902"].iter().all(|key| nearby.contains(&key.to_string()))
        );

        let mut update = Update::default();
        update.put_file("0007", &create_file(8));
        update.put_file("0507", &FileState::default());
        state.commit_update(update).unwrap();
        assert!(!list_keys(state.iterate_similar_sizes(content).unwrap()).contains(&"0507".into()));
        assert_eq!(list_keys(state.iterate_key_suffix(&suffix)), ["0257", "0757"]);
        assert!(state.list_marked_files(&Selection::select_all()).unwrap().is_empty());
        assert_eq!(state.count_tracked_files().unwrap(), 999);
    }
}
