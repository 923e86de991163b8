//! A sorted key-value table with atomic batch updates, of which a command reads only what it needs.
//!
//! Updates are appended to a short `log`, which is read whole. When it is full, its records move to a
//! `tree` of pages, and a new log that names the new root replaces it. No byte is ever overwritten, so
//! a reader beside the writer needs no lock. See `journal/decisions/workspace-state.md`.

mod log;
mod records;
pub(crate) mod storage;
#[cfg(test)]
mod tests;
mod tree;

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

pub use self::log::FORMAT_VERSION;
use self::log::{FOLLOWS_UNSYNCED_FLAG, UNSYNCED_FLAG, append_frame, encode_header, parse_log};
pub use self::records::Record;
use self::records::{create_corruption_error, measure_record, merge_records};
use self::storage::StateFile;
use self::tree::{Leaf, Root, Tree, TreeWriter};

/// The key of the `Root` in the log.
const ROOT_KEY: Bytes = Bytes::new();
/// The smaller keys are resident: they stay in the log, whatever their size.
pub const FIRST_PAGED_KEY: &[u8] = b"\x01";
/// A key above all others.
const END_KEY: &[u8] = b"\xff";
/// The page file is rewritten when its obsolete pages exceed the live ones and this many full logs.
const OBSOLETE_LOG_COUNT_MIN: u64 = 16;

/// Updates that become durable together. An empty value removes its key.
pub type Batch = BTreeMap<Bytes, Bytes>;

#[derive(Clone, Copy, PartialEq)]
pub enum Durability {
    /// The update is durable when its commit returns.
    Immediate,
    /// A power loss may undo the update, until a later one is `Immediate`.
    Deferred,
}

/// Returns the range of the keys that start with `prefix`.
pub fn get_prefix_range(prefix: &[u8]) -> Range<Bytes> {
    let mut end = prefix.to_vec();
    while end.pop_if(|byte| *byte == u8::MAX).is_some() {}
    match end.last_mut() {
        Some(last) => *last += 1,
        None => end = END_KEY.into(),
    }
    Bytes::copy_from_slice(prefix)..end.into()
}

pub struct Table {
    file: Arc<dyn StateFile>,
    /// Keeps updates only in memory, for a command that runs beside another.
    is_read_only: bool,
    format: u32,
    tree: Option<Tree>,
    /// The records of the log. They replace those of `tree`.
    overlay: Batch,
    /// The length of the log, or `None` if it must be replaced before the next update.
    log_bytes: Option<usize>,
    has_unsynced_frame: bool,
}

fn measure_resident_records<'a>(records: impl Iterator<Item = (&'a Bytes, &'a Bytes)>) -> usize {
    let resident = records.take_while(|(key, _)| **key < FIRST_PAGED_KEY);
    resident.map(|(key, value)| measure_record(key, value)).sum()
}

impl Table {
    /// Returns an empty table. Its first commit replaces `file` atomically.
    pub fn create(file: Arc<dyn StateFile>, is_read_only: bool) -> Self {
        let (tree, overlay, log_bytes, has_unsynced_frame) = Default::default();
        let format = FORMAT_VERSION;
        Self { file, is_read_only, format, tree, overlay, log_bytes, has_unsynced_frame }
    }

    /// Replaces `file` atomically with a table that has `records` and `batch`. The first are in key order,
    /// and between the resident and the other keys of `batch`.
    pub fn create_sorted(
        file: Arc<dyn StateFile>,
        records: &[Record],
        batch: Batch,
    ) -> io::Result<Self> {
        let mut table = Self::create(file, false);
        table.replace_log(records, batch).map(|()| table)
    }

    pub fn open(file: Arc<dyn StateFile>, is_read_only: bool) -> io::Result<Self> {
        let mut missing_id = None;
        loop {
            let log = parse_log(file.read_bytes()?.into())?;
            // Unlike `collect`, this is documented to keep the last value of a key.
            let mut overlay = Batch::new();
            overlay.extend(log.records);
            let root = overlay.remove(&ROOT_KEY).map(|value| postcard::from_bytes::<Root>(&value));
            let root = root.transpose().map_err(|_| create_corruption_error("root pointer"))?;
            let open_tree = |root: Root| Ok(Tree::new(file.open_pages(root.file_id)?, root));
            let tree: io::Result<_> = root.map(open_tree).transpose();
            if tree.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                // The writer may have replaced the log and its pages since the log was read.
                let id = root.map(|root| root.file_id);
                if std::mem::replace(&mut missing_id, id) == id {
                    return Err(create_corruption_error("its pages are missing"));
                }
                continue;
            }
            return Ok(Self {
                format: log.format,
                tree: tree?,
                overlay,
                log_bytes: (log.format == FORMAT_VERSION).then_some(log.byte_count),
                has_unsynced_frame: log.has_unsynced_frame,
                ..Self::create(file, is_read_only)
            });
        }
    }

    pub fn get_format(&self) -> u32 {
        self.format
    }

    /// Applies `batch` atomically. After an error, this table is unchanged, and a new one may have it.
    pub fn commit_batch(&mut self, batch: Batch, durability: Durability) -> io::Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        if !self.is_read_only {
            let kept = self.overlay.iter().take_while(|(key, _)| **key < FIRST_PAGED_KEY);
            let kept = kept.filter(|(key, _)| !batch.contains_key(*key));
            let resident_bytes = measure_resident_records(kept.chain(&batch));
            let batch_bytes: usize = batch.iter().map(|(k, value)| measure_record(k, value)).sum();
            let bytes_max = 2 * resident_bytes + self.file.get_log_bytes_max();
            match self.log_bytes.filter(|log_bytes| log_bytes + batch_bytes <= bytes_max) {
                Some(log_bytes) => self.append_batch(log_bytes, &batch, durability)?,
                None => return self.replace_log(&[], batch),
            }
        }
        self.overlay.extend(batch);
        Ok(())
    }

    fn append_batch(
        &mut self,
        offset: usize,
        batch: &Batch,
        durability: Durability,
    ) -> io::Result<()> {
        let is_synced = durability == Durability::Immediate;
        let flags = if is_synced { 0 } else { UNSYNCED_FLAG }
            | if self.has_unsynced_frame { FOLLOWS_UNSYNCED_FLAG } else { 0 };
        let mut frame = Vec::new();
        append_frame(&mut frame, flags, batch)?;
        self.file.write_tail(offset, &frame, is_synced)?;
        (self.log_bytes, self.has_unsynced_frame) = (Some(offset + frame.len()), !is_synced);
        Ok(())
    }

    /// Returns the tree with `updates`, none of which is resident. Only a new table has `leading` records.
    fn write_tree(&self, leading: &[Record], updates: &Batch) -> io::Result<Option<Tree>> {
        let obsolete_bytes_min = OBSOLETE_LOG_COUNT_MIN * self.file.get_log_bytes_max() as u64;
        if let Some(tree @ Tree { file, root, .. }) = &self.tree
            && file.get_length()? <= root.live_bytes + root.live_bytes.max(obsolete_bytes_min)
            && !file.is_shared()?
        {
            return tree.apply_updates(&Vec::from_iter(updates.clone()));
        }
        let id = rand::random();
        let records = Cursor::new(self.tree.as_ref(), updates, get_prefix_range(b""));
        let write =
            || TreeWriter::new(self.file.create_pages(id)?, id)?.write_tree(leading, records);
        write().inspect_err(|_| self.file.remove_pages(&|other| other == id))
    }

    /// Moves the records of the log and of `batch` to the tree, and starts a new log.
    fn replace_log(&mut self, leading: &[Record], mut batch: Batch) -> io::Result<()> {
        for (key, value) in &self.overlay {
            batch.entry(key.clone()).or_insert_with(|| value.clone());
        }
        let (updates, mut resident) = (batch.split_off(FIRST_PAGED_KEY), batch);
        resident.retain(|_, value| !value.is_empty());
        let has_paged_records = !(leading.is_empty() && updates.is_empty());
        let written = has_paged_records.then(|| self.write_tree(leading, &updates)).transpose()?;
        let root = written.as_ref().unwrap_or(&self.tree).as_ref().map(|tree| tree.root);
        let value = root.map(|root| postcard::to_stdvec(&root).map(Bytes::from));
        let value = value.transpose().map_err(io::Error::other)?;
        let (mut bytes, root_key) = (encode_header(), ROOT_KEY);
        append_frame(&mut bytes, 0, value.iter().map(|value| (&root_key, value)).chain(&resident))?;
        // After an error, either log may be in place.
        self.log_bytes = None;
        self.file.replace_bytes(&bytes)?;
        if let Some(tree) = written {
            self.tree = tree;
        }
        (self.overlay, self.format) = (resident, FORMAT_VERSION);
        (self.log_bytes, self.has_unsynced_frame) = (Some(bytes.len()), false);
        self.file.remove_pages(&|id| root.is_none_or(|root| root.file_id != id));
        Ok(())
    }

    /// Returns the value of `key`, which is below `FIRST_PAGED_KEY`.
    pub fn find_resident_value(&self, key: &[u8]) -> Option<&[u8]> {
        self.overlay.get(key).map(|value| &value[..]).filter(|value| !value.is_empty())
    }

    pub fn find_record(&self, key: &[u8]) -> io::Result<Option<Record>> {
        if let Some((key, value)) = self.overlay.get_key_value(key) {
            return Ok((!value.is_empty()).then(|| (key.clone(), value.clone())));
        }
        let Some(tree) = &self.tree else { return Ok(None) };
        let records = tree.find_leaf(|start| start <= key)?.records;
        let index = records.binary_search_by(|(other, _)| other[..].cmp(key));
        Ok(index.ok().map(|index| records[index].clone()))
    }

    /// Returns the records of `range`, in key order.
    pub fn iterate_range(&self, range: Range<Bytes>) -> Cursor<'_> {
        Cursor::new(self.tree.as_ref(), &self.overlay, range)
    }

    /// Returns the part of `bounds` that is within `page_count` pages of `key`, on each side.
    pub fn find_nearby_range(
        &self,
        key: &[u8],
        page_count: usize,
        bounds: Range<Bytes>,
    ) -> io::Result<Range<Bytes>> {
        let Some(tree) = &self.tree else { return Ok(bounds) };
        let Leaf { mut start, mut end, .. } = tree.find_leaf(|start| start <= key)?;
        for _ in 0..page_count {
            if let Some(known) = start.take_if(|start| *start > bounds.start) {
                start = tree.find_leaf(|start| start < known)?.start;
            }
            if let Some(known) = end.take_if(|end| *end < bounds.end) {
                end = tree.find_leaf(|start| start <= known)?.end;
            }
        }
        let end = end.filter(|end| *end < bounds.end).unwrap_or(bounds.end);
        Ok(start.unwrap_or_default().max(bounds.start)..end)
    }
}

/// The records of a range, read one leaf at a time.
pub struct Cursor<'a> {
    tree: Option<&'a Tree>,
    overlay: &'a Batch,
    records: std::vec::IntoIter<Record>,
    /// The keys after those of `records`.
    unread: Range<Bytes>,
}

impl<'a> Cursor<'a> {
    fn new(tree: Option<&'a Tree>, overlay: &'a Batch, unread: Range<Bytes>) -> Self {
        Self { tree, overlay, records: Vec::new().into_iter(), unread }
    }

    /// Skips the records before `key`.
    pub fn skip_to(&mut self, key: Bytes) {
        let skipped_count = self.records.as_slice().partition_point(|(other, _)| *other < key);
        self.records.by_ref().take(skipped_count).for_each(drop);
        self.unread.start = key.max(std::mem::take(&mut self.unread.start));
    }

    fn read_leaf(&mut self) -> io::Result<()> {
        // After an error, the cursor is at its end.
        let Range { start, end } = std::mem::take(&mut self.unread);
        let leaf = self.tree.map(|tree| tree.find_leaf(|other| other <= start)).transpose()?;
        let Leaf { records, end: leaf_end, .. } = leaf.unwrap_or_default();
        let leaf_end = leaf_end.filter(|leaf_end| *leaf_end < end).unwrap_or_else(|| end.clone());
        let find_index = |key: &Bytes| records.partition_point(|(other, _)| other < key);
        let updates = self.overlay.range::<Bytes, _>((Included(&start), Excluded(&leaf_end)));
        self.records =
            merge_records(&records[find_index(&start)..find_index(&leaf_end)], updates).into_iter();
        self.unread = leaf_end..end;
        Ok(())
    }
}

impl Iterator for Cursor<'_> {
    type Item = io::Result<Record>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.records.len() == 0 && !self.unread.is_empty() {
            if let Err(error) = self.read_leaf() {
                return Some(Err(error));
            }
        }
        self.records.next().map(Ok)
    }
}
