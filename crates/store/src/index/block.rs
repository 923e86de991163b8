//! A block of sorted, prefix-compressed entries.
//!
//! ```text
//! block   = entry* restart_offset:u32* restart_count:u32
//! entry   = varint(shared_bytes) varint(suffix_bytes << 3 | value_code) [varint(value_bytes)]
//!           key_suffix value
//! ```
//!
//! `value_code` is 0 for a tombstone, `EXPLICIT_CODE` if `value_bytes` follows, and otherwise the
//! value's length plus one. An entry at a restart offset shares no bytes with its predecessor.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::encoding::{Reader, push_varint};

const EXPLICIT_CODE: usize = 7;
const CODE_BITS: u32 = 3;
const OFFSET_BYTES: usize = 4;

pub(super) struct BlockWriter {
    restart_interval: usize,
    bytes: Vec<u8>,
    restart_offsets: Vec<u32>,
    entry_count: usize,
    last_key: Vec<u8>,
}

impl BlockWriter {
    pub fn new(restart_interval: usize) -> Self {
        let (bytes, restart_offsets, last_key) = Default::default();
        Self { restart_interval, bytes, restart_offsets, entry_count: 0, last_key }
    }

    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the last pushed key, also after `finish_block`.
    pub fn get_last_key(&self) -> &[u8] {
        &self.last_key
    }

    pub fn push_entry(&mut self, key: &[u8], value: Option<&[u8]>) {
        let mut shared_bytes = 0;
        if self.entry_count.is_multiple_of(self.restart_interval) {
            self.restart_offsets.push(self.bytes.len() as u32);
        } else {
            shared_bytes = count_shared_bytes(key, &self.last_key);
        }
        let suffix = &key[shared_bytes..];
        let code = value.map_or(0, |value| (value.len() + 1).min(EXPLICIT_CODE));
        let value = value.unwrap_or_default();
        push_varint(&mut self.bytes, shared_bytes as u64);
        push_varint(&mut self.bytes, (suffix.len() << CODE_BITS | code) as u64);
        if code == EXPLICIT_CODE {
            push_varint(&mut self.bytes, value.len() as u64);
        }
        self.bytes.extend_from_slice(suffix);
        self.bytes.extend_from_slice(value);
        self.last_key.truncate(shared_bytes);
        self.last_key.extend_from_slice(suffix);
        self.entry_count += 1;
    }

    /// Appends the block to `output` and starts an empty one.
    pub fn finish_block(&mut self, output: &mut Vec<u8>) {
        let restart_count = self.restart_offsets.len() as u32;
        output.append(&mut self.bytes);
        output.extend(self.restart_offsets.drain(..).flat_map(u32::to_le_bytes));
        output.extend(restart_count.to_le_bytes());
        self.entry_count = 0;
    }
}

fn count_shared_bytes(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

struct RawEntry<'a> {
    shared_bytes: usize,
    suffix: &'a [u8],
    value: Option<&'a [u8]>,
}

#[inline]
fn read_entry<'a>(reader: &mut Reader<'a>) -> Option<RawEntry<'a>> {
    let shared_bytes = reader.read_length()?;
    let lengths = reader.read_length()?;
    let value_bytes = match lengths & EXPLICIT_CODE {
        0 => None,
        EXPLICIT_CODE => Some(reader.read_length()?),
        code => Some(code - 1),
    };
    let suffix = reader.read_bytes(lengths >> CODE_BITS)?;
    let value = match value_bytes {
        None => None,
        Some(length) => Some(reader.read_bytes(length)?),
    };
    Some(RawEntry { shared_bytes, suffix, value })
}

/// A borrowed block. Its methods return `None` if it is malformed.
#[derive(Clone, Copy)]
pub(super) struct Block<'a> {
    entries: &'a [u8],
    restart_offsets: &'a [[u8; OFFSET_BYTES]],
}

/// The first entry whose key is at least the searched one.
pub(super) enum Found<'a> {
    Equal(Option<&'a [u8]>),
    Greater(Option<&'a [u8]>),
    End,
}

impl<'a> Block<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (rest, count) = bytes.split_last_chunk()?;
        let table_bytes = (u32::from_le_bytes(*count) as usize).checked_mul(OFFSET_BYTES)?;
        let (entries, table) = rest.split_at(rest.len().checked_sub(table_bytes)?);
        Some(Self { entries, restart_offsets: table.as_chunks().0 })
    }

    /// Returns the offset of the last restart entry whose key is at most `key`, or else 0.
    fn find_restart(&self, key: &[u8]) -> Option<usize> {
        let (mut low, mut high, mut found) = (1, self.restart_offsets.len(), 0);
        while low < high {
            let middle = (low + high) / 2;
            let offset = u32::from_le_bytes(self.restart_offsets[middle]) as usize;
            if read_entry(&mut Reader::new(self.entries.get(offset..)?))?.suffix <= key {
                (low, found) = (middle + 1, offset);
            } else {
                high = middle;
            }
        }
        Some(found)
    }

    /// Searches without rebuilding keys: only the bytes after those already matched are compared.
    pub fn find_entry(&self, key: &[u8]) -> Option<Found<'a>> {
        let mut reader = Reader::new(&self.entries[self.find_restart(key)?..]);
        // The length of the prefix that `key` shares with the previous entry, which is smaller.
        let mut matched_bytes = 0;
        while !reader.is_empty() {
            let entry = read_entry(&mut reader)?;
            if entry.shared_bytes > matched_bytes {
                continue;
            }
            let rest = &key[entry.shared_bytes..];
            let common_bytes = count_shared_bytes(entry.suffix, rest);
            match entry.suffix.get(common_bytes).cmp(&rest.get(common_bytes)) {
                std::cmp::Ordering::Less => matched_bytes = entry.shared_bytes + common_bytes,
                std::cmp::Ordering::Equal => return Some(Found::Equal(entry.value)),
                std::cmp::Ordering::Greater => return Some(Found::Greater(entry.value)),
            }
        }
        Some(Found::End)
    }
}

/// A position in a block that it keeps alive. Its methods return `None` if the block is malformed.
pub(super) struct BlockCursor {
    bytes: Arc<[u8]>,
    /// The entries after the current one.
    rest: Range<usize>,
    key: SmallVec<[u8; 96]>,
    value: Option<Range<usize>>,
    is_valid: bool,
}

impl BlockCursor {
    /// Moves to the first entry whose key is at least `key` in the block at `bytes[start..]`.
    pub fn seek(bytes: Arc<[u8]>, start: usize, key: &[u8]) -> Option<Self> {
        let block = Block::parse(bytes.get(start..)?)?;
        let rest = start + block.find_restart(key)?..start + block.entries.len();
        let mut cursor = Self { bytes, rest, key: SmallVec::new(), value: None, is_valid: false };
        cursor.advance()?;
        while cursor.is_valid && *cursor.key < *key {
            cursor.advance()?;
        }
        Some(cursor)
    }

    pub fn advance(&mut self) -> Option<()> {
        self.is_valid = false;
        if self.rest.is_empty() {
            return Some(());
        }
        let mut reader = Reader::new(&self.bytes[self.rest.clone()]);
        let entry = read_entry(&mut reader).filter(|entry| entry.shared_bytes <= self.key.len())?;
        self.key.truncate(entry.shared_bytes);
        self.key.extend_from_slice(entry.suffix);
        self.rest.start = self.rest.end - reader.get_rest().len();
        self.value = entry.value.map(|value| self.rest.start - value.len()..self.rest.start);
        self.is_valid = true;
        Some(())
    }

    pub fn get_entry(&self) -> Option<super::EntryView<'_>> {
        self.is_valid.then(|| (&*self.key, self.value.clone().map(|range| &self.bytes[range])))
    }
}
