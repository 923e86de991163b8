//! One file of a `MemoryDisk`: a page cache in front of durable bytes.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::Rng;
use rand::rngs::SmallRng;

const SECTOR_BYTES: usize = 512;
const PAGE_BYTES: usize = 4 << 10;

enum Update {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

#[derive(Default)]
pub struct FileState {
    /// What a read returns.
    pub cached: Vec<u8>,
    /// What survives any crash.
    pub durable: Vec<u8>,
    /// The offsets at which a read fails, as at a bad sector.
    pub unreadable: Range<u64>,
    unsynced: Vec<Update>,
    /// The indexes of the pages that take no space.
    holes: BTreeSet<usize>,
}

fn copy_bytes(target: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    if target.len() < offset {
        target.resize(offset, 0);
    }
    let overlap = bytes.len().min(target.len() - offset);
    target[offset..offset + overlap].copy_from_slice(&bytes[..overlap]);
    target.extend_from_slice(&bytes[overlap..]);
}

impl FileState {
    pub fn from_bytes(bytes: Vec<u8>) -> Self {
        Self { cached: bytes.clone(), durable: bytes, ..Self::default() }
    }

    pub fn write_bytes(&mut self, offset: usize, bytes: &[u8]) {
        if !bytes.is_empty() {
            let page_indexes = offset / PAGE_BYTES..(offset + bytes.len()).div_ceil(PAGE_BYTES);
            self.holes.retain(|index| !page_indexes.contains(index));
            copy_bytes(&mut self.cached, offset, bytes);
            self.unsynced.push(Update::Write { offset, bytes: bytes.to_vec() });
        }
    }

    pub fn punch_hole(&mut self, range: Range<usize>) {
        let range = range.start..range.end.min(self.cached.len());
        self.write_bytes(range.start, &vec![0; range.len()]);
        self.holes.extend(range.start.div_ceil(PAGE_BYTES)..range.end / PAGE_BYTES);
    }

    pub fn get_used_bytes(&self) -> u64 {
        (self.cached.len() - self.holes.len() * PAGE_BYTES) as u64
    }

    pub fn set_length(&mut self, length: usize) {
        self.holes.retain(|&index| index < length / PAGE_BYTES);
        self.cached.resize(length, 0);
        self.unreadable.end = self.unreadable.end.min(length as u64);
        self.unsynced.push(Update::SetLength(length));
    }

    pub fn sync(&mut self) {
        self.persist_updates(self.unsynced.len());
        self.durable.resize(self.cached.len(), 0);
    }

    /// Like Linux, marks all pages clean although only some were written: the others stay readable
    /// until eviction, and no later sync writes them.
    pub fn fail_sync(&mut self, random: &mut SmallRng) {
        let probability = if random.random() { 0.0 } else { 0.5 };
        self.persist_sectors(random, probability);
    }

    /// Discards cached bytes that a failed sync did not write.
    pub fn evict_clean_pages(&mut self) {
        let length = self.cached.len();
        self.cached.clone_from(&self.durable);
        for update in &self.unsynced {
            update.apply(&mut self.cached);
        }
        self.cached.resize(length, 0);
    }

    /// Keeps none, all, a torn prefix or arbitrary sectors of the unsynced updates.
    pub fn crash(&mut self, random: &mut SmallRng) {
        if !self.unsynced.is_empty() {
            match random.random_range(0..6) {
                0 | 1 => {}
                2 => self.persist_updates(self.unsynced.len()),
                3 => self.persist_torn_prefix(random),
                _ => self.persist_sectors(random, 0.6),
            }
        }
        self.unsynced.clear();
        self.cached.clone_from(&self.durable);
        let pages = self.durable.as_chunks().0;
        self.holes.retain(|&index| pages.get(index) == Some(&[0; PAGE_BYTES]));
    }

    fn persist_updates(&mut self, update_count: usize) {
        for update in self.unsynced.drain(..update_count) {
            update.apply(&mut self.durable);
        }
    }

    fn persist_torn_prefix(&mut self, random: &mut SmallRng) {
        self.persist_updates(random.random_range(0..self.unsynced.len()));
        if let Update::Write { offset, bytes } = &self.unsynced[0] {
            copy_bytes(&mut self.durable, *offset, &bytes[..random.random_range(0..bytes.len())]);
        }
    }

    /// Persists each sector of each unsynced write with `probability`. Holes read as zeros.
    fn persist_sectors(&mut self, random: &mut SmallRng, probability: f64) {
        for update in std::mem::take(&mut self.unsynced) {
            let Update::Write { offset, bytes } = &update else {
                update.apply(&mut self.durable);
                continue;
            };
            let mut start = 0;
            while start < bytes.len() {
                let end = bytes.len().min(start + SECTOR_BYTES - (offset + start) % SECTOR_BYTES);
                if random.random_bool(probability) {
                    copy_bytes(&mut self.durable, offset + start, &bytes[start..end]);
                }
                start = end;
            }
        }
        if random.random() {
            self.durable.resize(self.cached.len(), 0);
        }
    }
}

impl Update {
    fn apply(&self, target: &mut Vec<u8>) {
        match self {
            Update::Write { offset, bytes } => copy_bytes(target, *offset, bytes),
            Update::SetLength(length) => target.resize(*length, 0),
        }
    }
}
