//! An immutable B-tree in a file that only grows. An update appends the pages that it changes.
//!
//! A page is a sequence of records in key order. Above the leaves, each has the first key of a child,
//! and its `Pointer`. That includes the checksum, so neither a damaged nor a misplaced page is used.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::records::{
    Record, create_corruption_error, decode_records, encode_record, measure_record, merge_records,
};
use super::storage::PageFile;

/// A page has at most twice this size, apart from a single larger record.
const PAGE_BYTES: usize = if cfg!(test) { 128 } else { 6 << 10 };
const CACHED_PAGE_COUNT: usize = 2048;
const WRITE_BUFFER_BYTES: usize = 1 << 20;

type Page = Arc<[Record]>;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Pointer {
    offset: u64,
    length: u32,
    checksum: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Root {
    pub file_id: u64,
    pointer: Pointer,
    /// The number of levels above the leaves.
    height: u8,
    /// The size of the reachable pages.
    pub live_bytes: u64,
}

fn decode_pointer(value: &[u8]) -> io::Result<Pointer> {
    postcard::from_bytes(value).map_err(|_| create_corruption_error("page pointer"))
}

/// The leaf that has a key, or would have it.
#[derive(Default)]
pub struct Leaf {
    pub records: Page,
    /// The smallest key that belongs in it, unless it is the first.
    pub start: Option<Bytes>,
    /// The `start` of the next leaf.
    pub end: Option<Bytes>,
}

pub struct Tree {
    pub file: Arc<dyn PageFile>,
    pub root: Root,
    /// By offset.
    cache: Cache<u64, Page>,
}

impl Tree {
    pub fn new(file: Arc<dyn PageFile>, root: Root) -> Self {
        Self { file, root, cache: Cache::new(CACHED_PAGE_COUNT) }
    }

    fn read_page(&self, Pointer { offset, length, checksum }: Pointer) -> io::Result<Page> {
        if let Some(page) = self.cache.get(&offset) {
            return Ok(page);
        }
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, offset).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => create_corruption_error("its pages are truncated"),
            _ => error,
        })?;
        if bytes.is_empty() || xxh3_64(&bytes) != checksum {
            return Err(create_corruption_error("page checksum"));
        }
        let page = Page::from(decode_records(&bytes.into())?);
        self.cache.insert(offset, page.clone());
        Ok(page)
    }

    /// Returns the last leaf whose `start` satisfies `is_before`, or else the first.
    pub fn find_leaf(&self, is_before: impl Fn(&[u8]) -> bool) -> io::Result<Leaf> {
        let mut leaf = Leaf { records: self.read_page(self.root.pointer)?, start: None, end: None };
        for _ in 0..self.root.height {
            let page = leaf.records;
            let index = page[1..].partition_point(|(key, _)| is_before(key));
            leaf = Leaf {
                records: self.read_page(decode_pointer(&page[index].1)?)?,
                start: (index > 0).then(|| page[index].0.clone()).or(leaf.start),
                end: page.get(index + 1).map(|(key, _)| key.clone()).or(leaf.end),
            };
        }
        Ok(leaf)
    }

    /// Appends the pages that `updates`, in key order, change. The result is `None` if it is empty.
    pub fn apply_updates(&self, updates: &[Record]) -> io::Result<Option<Self>> {
        let mut writer = TreeWriter::new(self.file.clone(), self.root.file_id)?;
        writer.live_bytes = self.root.live_bytes;
        let children =
            self.update_page(&mut writer, self.root.pointer, self.root.height, updates)?;
        writer.finish_tree(children, self.root.height)
    }

    /// Returns the records that point to the replacements of a page.
    fn update_page(
        &self,
        writer: &mut TreeWriter,
        pointer: Pointer,
        height: u8,
        mut updates: &[Record],
    ) -> io::Result<Vec<Record>> {
        let page = self.read_page(pointer)?;
        writer.live_bytes = writer.live_bytes.saturating_sub(pointer.length.into());
        let Some(child_height) = height.checked_sub(1) else {
            let updates = updates.iter().map(|(key, value)| (key, value));
            return writer.write_pages(&merge_records(&page, updates));
        };
        let mut children = Vec::with_capacity(page.len());
        for (index, child) in page.iter().enumerate() {
            let is_in_child =
                |(key, _): &Record| page.get(index + 1).is_none_or(|(next, _)| key < next);
            let (own, later) = updates.split_at(updates.partition_point(is_in_child));
            if own.is_empty() {
                children.push(child.clone());
            } else {
                let pointer = decode_pointer(&child.1)?;
                children.append(&mut self.update_page(writer, pointer, child_height, own)?);
            }
            updates = later;
        }
        writer.write_pages(&children)
    }
}

pub struct TreeWriter {
    file: Arc<dyn PageFile>,
    file_id: u64,
    buffer: Vec<u8>,
    buffer_offset: u64,
    live_bytes: u64,
}

impl TreeWriter {
    /// Starts after everything in `file`, including what an interrupted writer has left.
    pub fn new(file: Arc<dyn PageFile>, file_id: u64) -> io::Result<Self> {
        let buffer_offset = file.get_length()?;
        Ok(Self { file, file_id, buffer: Vec::new(), buffer_offset, live_bytes: 0 })
    }

    /// Writes a tree of `leading` and then `records`, which are in key order. It is `None` if there are none.
    pub fn write_tree(
        mut self,
        leading: &[Record],
        records: impl Iterator<Item = io::Result<Record>>,
    ) -> io::Result<Option<Tree>> {
        let (mut leaves, mut pending, mut pending_bytes) =
            (self.write_pages(leading)?, Vec::new(), 0);
        for record in records {
            let (key, value) = record?;
            pending_bytes += measure_record(&key, &value);
            pending.push((key, value));
            if pending_bytes >= WRITE_BUFFER_BYTES {
                leaves.append(&mut self.write_pages(&std::mem::take(&mut pending))?);
                pending_bytes = 0;
            }
        }
        leaves.append(&mut self.write_pages(&pending)?);
        self.finish_tree(leaves, 0)
    }

    /// Writes `records` as pages of about equal size, and returns the records that point to those.
    fn write_pages(&mut self, mut records: &[Record]) -> io::Result<Vec<Record>> {
        let total_bytes: usize =
            records.iter().map(|(key, value)| measure_record(key, value)).sum();
        let page_bytes = total_bytes.div_ceil((total_bytes / PAGE_BYTES).max(1));
        let mut pointers = Vec::new();
        while let Some((first_key, _)) = records.first() {
            let (start, mut record_count) = (self.buffer.len(), 0);
            // With two records a page, each level is smaller than the one below it.
            while (record_count < 2 || self.buffer.len() - start < page_bytes)
                && let Some((key, value)) = records.split_off_first()
            {
                encode_record(&mut self.buffer, key, value);
                record_count += 1;
            }
            let page = &self.buffer[start..];
            let pointer = Pointer {
                offset: self.buffer_offset + start as u64,
                length: u32::try_from(page.len()).map_err(|_| io::ErrorKind::FileTooLarge)?,
                checksum: xxh3_64(page),
            };
            self.live_bytes += u64::from(pointer.length);
            let value = postcard::to_stdvec(&pointer).map_err(io::Error::other)?;
            // A slice would keep the page that it was read from in memory.
            pointers.push((Bytes::copy_from_slice(first_key), value.into()));
            if self.buffer.len() >= WRITE_BUFFER_BYTES {
                self.flush_buffer()?;
            }
        }
        Ok(pointers)
    }

    fn flush_buffer(&mut self) -> io::Result<()> {
        self.file.append_bytes(&self.buffer)?;
        self.buffer_offset += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }

    /// Adds the levels above `pointers`, whose pages have `height`, and makes all pages durable.
    fn finish_tree(
        mut self,
        mut pointers: Vec<Record>,
        mut height: u8,
    ) -> io::Result<Option<Tree>> {
        while pointers.len() > 1 {
            (pointers, height) = (self.write_pages(&pointers)?, height + 1);
        }
        let Some((_, value)) = pointers.first() else { return Ok(None) };
        self.flush_buffer()?;
        self.file.sync_bytes()?;
        let Self { file, file_id, live_bytes, .. } = self;
        let root = Root { file_id, pointer: decode_pointer(value)?, height, live_bytes };
        Ok(Some(Tree::new(file, root)))
    }
}
