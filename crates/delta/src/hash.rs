//! BLAKE3 of a content, computed from aligned parts in any order.

use crate::error::Result;
use crate::source::ReadAt;
use crate::window::{WINDOW_BYTES, count_windows, get_window_range};
use blake3::hazmat::{self, HasherExt, Mode};
use deltastore_scheduler::map_small_in_order;
use std::cell::Cell;
use std::io;

pub const PART_BYTES: u64 = WINDOW_BYTES as u64;

thread_local! {
    /// A thread of the pool reuses one buffer, which needs no zeroing and stays in its core's cache.
    static PART_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Returns the BLAKE3 subtree hash of a part of a content that is larger than [`PART_BYTES`].
///
/// # Panics
/// If `bytes` is empty or longer than [`PART_BYTES`].
pub fn hash_part(part_index: u64, bytes: &[u8]) -> [u8; 32] {
    assert!(bytes.len() as u64 <= PART_BYTES, "part of {} bytes exceeds PART_BYTES", bytes.len());
    blake3::Hasher::new()
        .set_input_offset(part_index * PART_BYTES)
        .update(bytes)
        .finalize_non_root()
}

/// Combines the results of [`hash_part`] into the BLAKE3 hash of the content.
#[derive(Clone, Debug, Default)]
pub struct PartHasher {
    /// Roots of complete subtrees, largest first. The last push is never merged, because the
    /// final merge needs the root flag.
    subtrees: Vec<[u8; 32]>,
    part_count: u64,
}

impl PartHasher {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn push(&mut self, part_hash: [u8; 32]) {
        while self.subtrees.len() > self.part_count.count_ones() as usize {
            let index = self.subtrees.len() - 2;
            let (left, right) = (&self.subtrees[index], &self.subtrees[index + 1]);
            self.subtrees[index] = hazmat::merge_subtrees_non_root(left, right, Mode::Hash);
            self.subtrees.pop();
        }
        self.subtrees.push(part_hash);
        self.part_count += 1;
    }

    /// # Panics
    /// If fewer than two parts were pushed; use `blake3::hash` for such a content.
    pub fn finalize(&self) -> blake3::Hash {
        let [first, middle @ .., last] = &self.subtrees[..] else {
            panic!("PartHasher needs at least 2 parts, but has {}", self.part_count);
        };
        let right = middle
            .iter()
            .rfold(*last, |right, left| hazmat::merge_subtrees_non_root(left, &right, Mode::Hash));
        hazmat::merge_subtrees_root(first, &right, Mode::Hash)
    }
}

/// A [`PartHasher`] that also accepts a content of a single part.
pub(crate) struct ContentHasher(PartHasher);

impl ContentHasher {
    pub fn new() -> Self {
        Self(PartHasher::new())
    }

    pub fn hash_part(content_size: u64, part_index: usize, bytes: &[u8]) -> [u8; 32] {
        if content_size <= PART_BYTES {
            blake3::hash(bytes).into()
        } else {
            hash_part(part_index as u64, bytes)
        }
    }

    pub fn push(&mut self, part_hash: [u8; 32]) {
        self.0.push(part_hash);
    }

    pub fn finalize(&self) -> blake3::Hash {
        match self.0.subtrees[..] {
            [root] => root.into(),
            _ => self.0.finalize(),
        }
    }
}

/// Lends `length` bytes of any value to `step`. A thread of the pool reuses them for its next step.
pub fn with_part_buffer<T>(length: usize, step: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = PART_BUFFER.take();
    buffer.resize(length, 0);
    let result = step(&mut buffer);
    if deltastore_scheduler::is_pool_thread() {
        PART_BUFFER.set(buffer);
    }
    result
}

pub fn compute_hash(source: &dyn ReadAt) -> Result<blake3::Hash> {
    copy_and_hash(source, &|_, _| Ok(()))
}

/// Reads `source` once, passes each part with its offset to `write_at`, in any order and from
/// several threads, and returns the BLAKE3 hash of those bytes.
pub fn copy_and_hash(
    source: &dyn ReadAt,
    write_at: &(dyn Fn(u64, &[u8]) -> io::Result<()> + Sync),
) -> Result<blake3::Hash> {
    let size = source.get_length();
    let mut hasher = ContentHasher::new();
    let copy_part = |part_index| {
        let range = get_window_range(size, part_index);
        let copy_bytes = |bytes: &[u8]| -> Result<_> {
            let part_hash = ContentHasher::hash_part(size, part_index, bytes);
            write_at(range.start, bytes)?;
            Ok(part_hash)
        };
        match source.as_slice() {
            Some(bytes) => copy_bytes(&bytes[range.start as usize..range.end as usize]),
            None => with_part_buffer((range.end - range.start) as usize, |buffer| {
                source.read_exact_at(buffer, range.start)?;
                copy_bytes(buffer)
            }),
        }
    };
    map_small_in_order(count_windows(size), copy_part, |part_hash| {
        hasher.push(part_hash);
        Ok(())
    })?;
    Ok(hasher.finalize())
}
