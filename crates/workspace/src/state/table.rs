//! A sorted key-value table in one file, with atomic and durable batch updates.
//!
//! ```text
//! file   = "DSWS" format:u32 frame+
//! frame  = length:u32 !length:u32 xxh3:u64 record*      (length and xxh3 cover the records)
//! record = key_length:u16 value_length:u32 key value    (an empty value removes the key)
//! ```
//!
//! Integers are little-endian. The first frame is a snapshot in key order, written to a temporary
//! file and renamed. Each update appends one frame and syncs it, so only the last frame can be
//! torn. Loading reads the file once and indexes it in place: no value is decoded or allocated.

use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use deltastore_delta::{FileSource, ReadAt};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::state::StateFile;
use crate::working_copy::disk::platform::{Directory, count_hard_links};

const MAGIC: &[u8; 4] = b"DSWS";
/// The format of the values. All formats have the same frames and records. `migration` reads
/// the earlier ones.
const FORMAT_VERSION: u32 = 5;
const FILE_HEADER_BYTES: usize = 8;
const FRAME_HEADER_BYTES: usize = 16;
const RECORD_HEADER_BYTES: usize = 6;
/// The file is rewritten when obsolete records exceed both this and half of the live bytes.
const OBSOLETE_BYTES_MIN: usize = 4 << 20;
/// A larger file is read in parts of this size on all cores, because page faults dominate.
const READ_PART_BYTES: usize = 2 << 20;
/// At most this many updates are merged without copying the index.
const IN_PLACE_UPDATE_COUNT_MAX: usize = 32;

/// The position of one record in `Table::bytes`.
#[derive(Clone, Copy)]
struct Slot {
    key_offset: usize,
    key_length: u16,
    value_length: u32,
}

impl Slot {
    fn get_key(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.key_offset..][..self.key_length.into()]
    }

    fn get_value(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.key_offset + usize::from(self.key_length)..][..self.value_length as usize]
    }

    fn get_record_range(self) -> Range<usize> {
        let end = self.key_offset + usize::from(self.key_length) + self.value_length as usize;
        self.key_offset - RECORD_HEADER_BYTES..end
    }
}

/// Updates that become durable together. The last update of a key wins.
#[derive(Default)]
pub struct Batch(Vec<u8>);

impl Batch {
    /// Sets `key`, which is shorter than 64 KiB. An empty `value` removes it.
    pub fn put_value(&mut self, key: &str, value: &[u8]) {
        self.0.extend_from_slice(&(key.len() as u16).to_le_bytes());
        self.0.extend_from_slice(&(value.len() as u32).to_le_bytes());
        self.0.extend_from_slice(key.as_bytes());
        self.0.extend_from_slice(value);
    }

    /// Returns the key and the value of each update.
    pub fn list_records(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut slots = Vec::new();
        index_records(&self.0, 0..self.0.len(), &mut slots).expect("`put_value` wrote the records");
        slots.into_iter().map(|slot| (slot.get_key(&self.0), slot.get_value(&self.0)))
    }
}

/// A state in a file.
pub struct DiskStateFile {
    pub path: PathBuf,
    /// Discards all writes, for a command that runs beside another.
    pub is_read_only: bool,
}

impl StateFile for DiskStateFile {
    fn get_path(&self) -> &Path {
        &self.path
    }

    fn read_bytes(&self) -> io::Result<Vec<u8>> {
        let source = FileSource::new(File::open(&self.path)?)?;
        let length = source.get_length() as usize;
        if length <= READ_PART_BYTES || self.is_read_only {
            return fs::read(&self.path);
        }
        // The spare capacity keeps the first update from moving the bytes.
        let mut bytes = vec![0; length + READ_PART_BYTES];
        bytes.truncate(length);
        let parts = bytes.par_chunks_mut(READ_PART_BYTES).enumerate();
        parts.try_for_each(|(index, part)| {
            source.read_exact_at(part, (index * READ_PART_BYTES) as u64)
        })?;
        Ok(bytes)
    }

    fn write_tail(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        if self.is_read_only {
            return Ok(());
        }
        let mut file = File::options().write(true).open(&self.path)?;
        if count_hard_links(&file)? > 1 {
            // A copy of the workspace shares the file, and its working files do not change.
            drop(file);
            let mut shared_bytes = fs::read(&self.path)?;
            shared_bytes.truncate(offset);
            return self.replace_bytes(&[&shared_bytes, bytes].concat());
        }
        if file.seek(SeekFrom::End(0))? != offset as u64 {
            // Removes a torn frame.
            file.set_len(offset as u64)?;
            file.seek(SeekFrom::End(0))?;
        }
        file.write_all(bytes)?;
        file.sync_data()
    }

    fn replace_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        if self.is_read_only {
            return Ok(());
        }
        let temporary_path = self.path.with_extension("new");
        // A copy of the workspace may share one that an interrupted command left.
        let _ = fs::remove_file(&temporary_path);
        let mut file = File::create(&temporary_path)?;
        file.write_all(bytes)?;
        file.sync_data()?;
        drop(file);
        fs::rename(&temporary_path, &self.path)?;
        Directory::open(self.path.parent().ok_or(io::ErrorKind::InvalidInput)?)?.sync_entries()
    }
}

pub struct Table {
    file: Arc<dyn StateFile>,
    format: u32,
    /// The valid part of the file.
    bytes: Vec<u8>,
    /// The live records in key order.
    slots: Vec<Slot>,
}

fn create_corruption_error(cause: &str) -> io::Error {
    let message = format!(
        "the workspace state is damaged ({cause}); delete .deltastore, then run `deltastore init \
         PREFIX` and `deltastore sync`, which keep every local file"
    );
    io::Error::new(io::ErrorKind::InvalidData, message)
}

fn append_frame(bytes: &mut Vec<u8>, records: &[u8]) -> io::Result<()> {
    let length = u32::try_from(records.len()).map_err(|_| io::ErrorKind::FileTooLarge)?;
    bytes.extend_from_slice(&length.to_le_bytes());
    bytes.extend_from_slice(&(!length).to_le_bytes());
    bytes.extend_from_slice(&xxh3_64(records).to_le_bytes());
    bytes.extend_from_slice(records);
    Ok(())
}

/// Returns the range of the records of the frame at `offset`, if that frame is intact.
fn find_frame(bytes: &[u8], offset: usize) -> Option<Range<usize>> {
    let (length, rest) = bytes.get(offset..)?.split_first_chunk()?;
    let (inverse, rest) = rest.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let length = u32::from_le_bytes(*length);
    let records =
        rest.get(..length as usize).filter(|_| u32::from_le_bytes(*inverse) == !length)?;
    let start = offset + FRAME_HEADER_BYTES;
    (xxh3_64(records) == u64::from_le_bytes(*checksum)).then(|| start..start + records.len())
}

fn index_records(bytes: &[u8], mut range: Range<usize>, slots: &mut Vec<Slot>) -> io::Result<()> {
    while !range.is_empty() {
        let slot = bytes[range.clone()].split_first_chunk().and_then(|(key_length, rest)| {
            Some(Slot {
                key_offset: range.start + RECORD_HEADER_BYTES,
                key_length: u16::from_le_bytes(*key_length),
                value_length: u32::from_le_bytes(*rest.first_chunk()?),
            })
        });
        let slot = slot
            .filter(|slot| slot.get_record_range().end <= range.end)
            .ok_or_else(|| create_corruption_error("a record exceeds its frame"))?;
        range.start = slot.get_record_range().end;
        slots.push(slot);
    }
    Ok(())
}

impl Table {
    /// Gives `file` the records of `batch`.
    pub fn create(file: Arc<dyn StateFile>, batch: Batch) -> io::Result<Self> {
        let mut table = Self { file, format: FORMAT_VERSION, bytes: batch.0, slots: Vec::new() };
        let mut updates = Vec::new();
        index_records(&table.bytes, 0..table.bytes.len(), &mut updates)?;
        table.merge_slots(updates);
        table.write_snapshot()?;
        Ok(table)
    }

    pub fn open(file: Arc<dyn StateFile>) -> io::Result<Self> {
        Self::parse(file.clone(), file.read_bytes()?)
    }

    fn parse(file: Arc<dyn StateFile>, bytes: Vec<u8>) -> io::Result<Self> {
        let format = bytes.strip_prefix(MAGIC).and_then(<[u8]>::first_chunk);
        let format = u32::from_le_bytes(*format.ok_or_else(|| create_corruption_error("header"))?);
        if !(1..=FORMAT_VERSION).contains(&format) {
            return Err(io::Error::other(format!(
                "the workspace state has format={format}, and this program reads \
                 format={FORMAT_VERSION}; upgrade deltastore"
            )));
        }
        let snapshot = find_frame(&bytes, FILE_HEADER_BYTES)
            .ok_or_else(|| create_corruption_error("snapshot checksum"))?;
        let (mut slots, mut updates, mut end) = (Vec::new(), Vec::new(), snapshot.end);
        index_records(&bytes, snapshot, &mut slots)?;
        while let Some(records) = find_frame(&bytes, end) {
            end = records.end;
            index_records(&bytes, records, &mut updates)?;
        }
        if (end..bytes.len()).any(|offset| find_frame(&bytes, offset).is_some()) {
            return Err(create_corruption_error("checksum of an update that is not the last"));
        }
        let mut table = Self { file, format, bytes, slots };
        table.bytes.truncate(end);
        table.merge_slots(updates);
        Ok(table)
    }

    fn merge_slot(&mut self, update: Slot) {
        let bytes = &self.bytes;
        match self.slots.binary_search_by_key(&update.get_key(bytes), |slot| slot.get_key(bytes)) {
            Ok(index) if update.value_length > 0 => self.slots[index] = update,
            Ok(index) => _ = self.slots.remove(index),
            Err(index) if update.value_length > 0 => self.slots.insert(index, update),
            Err(_) => {}
        }
    }

    /// Merges `updates`, oldest first, into the index.
    fn merge_slots(&mut self, mut updates: Vec<Slot>) {
        if updates.len() <= IN_PLACE_UPDATE_COUNT_MAX {
            return updates.into_iter().for_each(|update| self.merge_slot(update));
        }
        let bytes = &self.bytes;
        updates.sort_by_key(|slot| slot.get_key(bytes));
        let mut merged = Vec::with_capacity(self.slots.len() + updates.len());
        let mut rest = &self.slots[..];
        for group in updates.chunk_by(|left, right| left.get_key(bytes) == right.get_key(bytes)) {
            let update = group[group.len() - 1];
            let found = rest.binary_search_by_key(&update.get_key(bytes), |s| s.get_key(bytes));
            let (Ok(index) | Err(index)) = found;
            merged.extend_from_slice(&rest[..index]);
            rest = &rest[index + usize::from(found.is_ok())..];
            merged.extend((update.value_length > 0).then_some(update));
        }
        merged.extend_from_slice(rest);
        self.slots = merged;
    }

    /// Applies `batch` atomically, and returns once it is durable.
    pub fn commit_batch(&mut self, batch: Batch) -> io::Result<()> {
        if batch.0.is_empty() {
            return Ok(());
        }
        let start = self.bytes.len();
        append_frame(&mut self.bytes, &batch.0)?;
        if let Err(error) = self.file.write_tail(start, &self.bytes[start..]) {
            self.bytes.truncate(start);
            return Err(error);
        }
        let mut updates = Vec::new();
        index_records(&self.bytes, start + FRAME_HEADER_BYTES..self.bytes.len(), &mut updates)?;
        self.merge_slots(updates);
        let live_bytes: usize = self.slots.iter().map(|slot| slot.get_record_range().len()).sum();
        if self.bytes.len() - live_bytes > OBSOLETE_BYTES_MIN.max(live_bytes / 2) {
            self.write_snapshot()?;
        }
        Ok(())
    }

    /// Replaces the file atomically with the live records, under the current `FORMAT_VERSION`.
    pub fn write_snapshot(&mut self) -> io::Result<()> {
        let records: Vec<_> =
            self.slots.iter().map(|slot| &self.bytes[slot.get_record_range()]).collect();
        let mut bytes = [*MAGIC, FORMAT_VERSION.to_le_bytes()].concat();
        append_frame(&mut bytes, &records.concat())?;
        self.file.replace_bytes(&bytes)?;
        *self = Self::parse(self.file.clone(), bytes)?;
        Ok(())
    }

    pub fn get_format(&self) -> u32 {
        self.format
    }

    pub fn get_record_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_key(&self, index: usize) -> &[u8] {
        self.slots[index].get_key(&self.bytes)
    }

    pub fn get_value(&self, index: usize) -> &[u8] {
        self.slots[index].get_value(&self.bytes)
    }

    /// Returns the indexes of the keys that start with `prefix`.
    pub fn find_range(&self, prefix: &str) -> Range<usize> {
        let prefix = prefix.as_bytes();
        let start = self.slots.partition_point(|slot| slot.get_key(&self.bytes) < prefix);
        let has_prefix = |slot: &Slot| slot.get_key(&self.bytes).starts_with(prefix);
        start..start + self.slots[start..].partition_point(has_prefix)
    }

    /// Returns the index of `key`, searching only `range`.
    pub fn find_index(&self, key: &str, range: Range<usize>) -> Option<usize> {
        let found = self.slots[range.clone()]
            .binary_search_by_key(&key.as_bytes(), |slot| slot.get_key(&self.bytes));
        found.ok().map(|index| range.start + index)
    }

    pub fn find_value(&self, key: &str) -> Option<&[u8]> {
        self.find_index(key, 0..self.slots.len()).map(|index| self.get_value(index))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn open_file(path: &Path) -> Arc<dyn StateFile> {
        Arc::new(DiskStateFile { path: path.into(), is_read_only: false })
    }

    type Model = BTreeMap<Vec<u8>, Vec<u8>>;

    fn read_model(table: &Table) -> Model {
        (0..table.get_record_count())
            .map(|index| (table.get_key(index).to_vec(), table.get_value(index).to_vec()))
            .collect()
    }

    /// Commits random batches, and returns the file length and the model after each.
    fn commit_batches(path: &Path, batch_count: usize, value_bytes: usize) -> Vec<(usize, Model)> {
        let mut random = StdRng::seed_from_u64(1);
        let mut table = Table::create(open_file(path), Batch::default()).unwrap();
        let mut model = Model::new();
        let mut history = vec![(table.bytes.len(), model.clone())];
        for _ in 0..batch_count {
            let mut batch = Batch::default();
            for _ in 0..8 {
                let key = format!("key/{}", random.random_range(0..20));
                let value = vec![random.random(); random.random_range(0..3) * value_bytes];
                batch.put_value(&key, &value);
                model.insert(key.into(), value);
            }
            model.retain(|_, value| !value.is_empty());
            table.commit_batch(batch).unwrap();
            assert_eq!(read_model(&table), model);
            history.push((table.bytes.len(), model.clone()));
        }
        history
    }

    #[test]
    fn compaction_bounds_the_file_and_keeps_the_records() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let history = commit_batches(&path, 30, 50_000);
        assert!(history.windows(2).any(|pair| pair[1].0 < pair[0].0));
        assert_eq!(read_model(&Table::open(open_file(&path)).unwrap()), history[30].1);
    }

    #[test]
    fn an_update_does_not_reach_a_hard_link_of_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link] = ["state", "link"].map(|name| directory.path().join(name));
        let (_, mut expected) = commit_batches(&path, 2, 3).pop().unwrap();
        fs::hard_link(&path, &link).unwrap();
        let mut batch = Batch::default();
        batch.put_value("after", b"copy");
        Table::open(open_file(&path)).unwrap().commit_batch(batch).unwrap();
        assert_eq!(read_model(&Table::open(open_file(&link)).unwrap()), expected);
        expected.insert("after".into(), "copy".into());
        assert_eq!(read_model(&Table::open(open_file(&path)).unwrap()), expected);
    }

    #[test]
    fn truncation_at_any_byte_gives_the_last_complete_batch() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let history = commit_batches(&path, 5, 3);
        let bytes = fs::read(&path).unwrap();
        for length in history[0].0..=bytes.len() {
            let expected = &history.iter().rfind(|(end, _)| *end <= length).unwrap().1;
            let table = Table::parse(open_file(&path), bytes[..length].to_vec()).unwrap();
            assert_eq!(&read_model(&table), expected);
        }
        fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
        let mut batch = Batch::default();
        batch.put_value("after", b"crash");
        Table::open(open_file(&path)).unwrap().commit_batch(batch).unwrap();
        assert_eq!(Table::open(open_file(&path)).unwrap().find_value("after"), Some(&b"crash"[..]));
    }

    #[test]
    fn a_flipped_bit_is_an_error_unless_it_is_in_the_last_frame() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let history = commit_batches(&path, 5, 3);
        let bytes = fs::read(&path).unwrap();
        for offset in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1 << (offset % 8);
            let model =
                Table::parse(open_file(&path), damaged).ok().map(|table| read_model(&table));
            assert_eq!(model.as_ref(), (offset >= history[4].0).then_some(&history[4].1));
        }
    }

    #[test]
    fn mutated_records_with_a_valid_checksum_never_panic() {
        let mut random = StdRng::seed_from_u64(2);
        let mut batch = Batch::default();
        (0..10).for_each(|index| batch.put_value(&format!("key/{index}"), b"value"));
        let mut error_count = 0;
        for _ in 0..5000 {
            let mut records = batch.0.clone();
            records[random.random_range(0..batch.0.len())] = random.random();
            let mut bytes = [*MAGIC, FORMAT_VERSION.to_le_bytes()].concat();
            append_frame(&mut bytes, &records).unwrap();
            append_frame(&mut bytes, &records).unwrap();
            match Table::parse(open_file(Path::new("state")), bytes) {
                Ok(table) => assert!(read_model(&table).len() <= 20),
                Err(_) => error_count += 1,
            }
        }
        assert!(error_count > 0);
    }
}
