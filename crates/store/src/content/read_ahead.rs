//! Reads the links of large contents in blocks, which saves a read thousands of system calls.
//!
//! The codec reads each window head and each frame separately, from several threads. Blocks belong
//! to one opened link, so a verification never sees bytes that an earlier operation has read.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use deltastore_delta::ReadAt;
use parking_lot::Mutex;

use crate::Blob;

const BLOCK_BYTES: u64 = 4 << 20;
/// The capacity of the pool that all opened links share.
const POOL_BYTES: usize = 64 << 20;

struct Block {
    bytes: Bytes,
    /// The pool's `use_count` at the last read.
    use_number: AtomicU64,
}

/// Owns the loaded blocks, and evicts the least recently used.
#[derive(Default)]
pub struct BlockPool {
    blocks: Mutex<Vec<Arc<Block>>>,
    use_count: AtomicU64,
}

impl BlockPool {
    pub fn wrap_blob(self: &Arc<Self>, blob: Blob) -> Arc<dyn ReadAt> {
        let block_count = blob.get_length().div_ceil(BLOCK_BYTES);
        let mut slots = Vec::from_iter((0..block_count).map(|_| Mutex::<Slot>::default()));
        // Opening a link reads its window table, long before the rest of its last block.
        if let [_, .., last] = &mut slots[..] {
            last.get_mut().reload_threshold_bytes = 1;
        }
        Arc::new(BlockReader { slots, blob, pool: self.clone() })
    }

    fn record_use(&self, block: &Block) {
        block.use_number.store(self.use_count.fetch_add(1, Relaxed), Relaxed);
    }

    fn insert_block(&self, bytes: Bytes) -> Arc<Block> {
        let block = Arc::new(Block { bytes, use_number: AtomicU64::default() });
        self.record_use(&block);
        let mut blocks = self.blocks.lock();
        blocks.push(block.clone());
        let mut used_bytes: usize = blocks.iter().map(|block| block.bytes.len()).sum();
        while used_bytes > POOL_BYTES
            && let Some(index) =
                (0..blocks.len()).min_by_key(|&index| blocks[index].use_number.load(Relaxed))
        {
            used_bytes -= blocks.swap_remove(index).bytes.len();
        }
        block
    }
}

#[derive(Default)]
struct Slot {
    block: Weak<Block>,
    /// The bytes that reads must request before the block is loaded again. Until then an evicted
    /// block is read by range, from the page cache. That bounds the read amplification of scattered
    /// copies and of many concurrent reads.
    reload_threshold_bytes: usize,
}

struct BlockReader {
    blob: Blob,
    slots: Vec<Mutex<Slot>>,
    pool: Arc<BlockPool>,
}

impl BlockReader {
    /// Returns `None` if the block must be read by range. That includes a block with a read error,
    /// which may be outside the requested range.
    fn get_block(&self, block_index: usize, requested_bytes: usize) -> Option<Arc<Block>> {
        let mut slot = self.slots.get(block_index)?.lock();
        let threshold_bytes = slot.reload_threshold_bytes;
        slot.reload_threshold_bytes = threshold_bytes.saturating_sub(requested_bytes);
        let Some(block) = slot.block.upgrade() else {
            return if threshold_bytes == 0 {
                self.load_block(block_index, &mut slot)
            } else {
                None
            };
        };
        drop(slot);
        self.pool.record_use(&block);
        Some(block)
    }

    fn load_block(&self, block_index: usize, slot: &mut Slot) -> Option<Arc<Block>> {
        let offset = block_index as u64 * BLOCK_BYTES;
        let length = BLOCK_BYTES.min(self.blob.get_length() - offset) as usize;
        slot.reload_threshold_bytes = length / 2;
        let block = self.pool.insert_block(self.blob.read_bytes(offset, length).ok()?);
        slot.block = Arc::downgrade(&block);
        Some(block)
    }
}

impl ReadAt for BlockReader {
    fn get_length(&self) -> u64 {
        self.blob.get_length()
    }

    fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !buffer.is_empty() {
            let length = buffer.len().min((BLOCK_BYTES - offset % BLOCK_BYTES) as usize);
            let (part, rest) = buffer.split_at_mut(length);
            match self.get_block((offset / BLOCK_BYTES) as usize, length) {
                Some(block) => block.bytes.read_exact_at(part, offset % BLOCK_BYTES)?,
                None => self.blob.read_exact_at(part, offset)?,
            }
            (buffer, offset) = (rest, offset + length as u64);
        }
        Ok(())
    }
}

impl Drop for BlockReader {
    fn drop(&mut self) {
        let blocks: Vec<_> =
            self.slots.iter_mut().filter_map(|slot| slot.get_mut().block.upgrade()).collect();
        self.pool
            .blocks
            .lock()
            .retain(|pooled| !blocks.iter().any(|block| Arc::ptr_eq(block, pooled)));
    }
}
