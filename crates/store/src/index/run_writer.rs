//! Writes a run front to back, in the format that `run` describes.

use std::sync::Arc;

use deltastore_runtime::DiskFile;

use super::block::BlockWriter;
use super::filter::{build_filter, compute_key_hash};
use super::run::{Extent, RunInfo, compute_seed};
use crate::Result;
use crate::encoding::{push_checksum, push_sized_bytes};

pub(super) const DATA_BLOCK_BYTES: usize = 2048;
const DATA_RESTART_INTERVAL: usize = 16;
const GROUP_BLOCK_COUNT: usize = 64;
const GROUP_RESTART_INTERVAL: usize = 4;

pub(super) struct RunWriter {
    id: u64,
    file: Arc<dyn DiskFile>,
    needs_filter: fn(&[u8]) -> bool,
    /// The bytes that follow the first `written_bytes` of the file.
    buffer: Vec<u8>,
    written_bytes: u64,
    block: BlockWriter,
    group: BlockWriter,
    root: BlockWriter,
    key_hashes: Vec<u64>,
}

impl RunWriter {
    pub fn new(id: u64, file: Arc<dyn DiskFile>, needs_filter: fn(&[u8]) -> bool) -> Self {
        Self {
            id,
            file,
            needs_filter,
            buffer: Vec::new(),
            written_bytes: 0,
            block: BlockWriter::new(DATA_RESTART_INTERVAL),
            group: BlockWriter::new(GROUP_RESTART_INTERVAL),
            root: BlockWriter::new(usize::MAX),
            key_hashes: Vec::new(),
        }
    }

    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Adds an entry whose key is larger than all earlier ones.
    pub fn push_entry(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        self.block.push_entry(key, value);
        if (self.needs_filter)(key) {
            self.key_hashes.push(compute_key_hash(key));
        }
        if self.block.get_length() >= DATA_BLOCK_BYTES {
            self.finish_data_block();
            if self.group.get_entry_count() == GROUP_BLOCK_COUNT {
                self.finish_group();
                self.write_buffer()?;
            }
        }
        Ok(())
    }

    /// Appends the checksum of the part that starts at `buffer[start]`.
    fn finish_part(&mut self, start: usize) -> Extent {
        let offset = self.written_bytes + start as u64;
        push_checksum(&mut self.buffer, start, compute_seed(self.id, offset));
        Extent { offset, length: (self.buffer.len() - start) as u64 }
    }

    fn finish_data_block(&mut self) {
        let start = self.buffer.len();
        self.block.finish_block(&mut self.buffer);
        let extent = self.finish_part(start);
        self.group.push_entry(self.block.get_last_key(), Some(&extent.encode()));
    }

    fn finish_group(&mut self) {
        let start = self.buffer.len();
        push_sized_bytes(&mut self.buffer, &build_filter(&self.key_hashes));
        self.key_hashes.clear();
        self.group.finish_block(&mut self.buffer);
        let extent = self.finish_part(start);
        self.root.push_entry(self.group.get_last_key(), Some(&extent.encode()));
    }

    fn write_buffer(&mut self) -> Result<()> {
        self.file.write_all_at(&self.buffer, self.written_bytes)?;
        self.written_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }

    /// Syncs what is written so far, so that no single fsync of a long merge stalls the disk.
    pub fn sync(&self) -> Result<()> {
        Ok(self.file.sync()?)
    }

    /// Completes and syncs the file.
    pub fn finish_run(&mut self, level: u64) -> Result<(RunInfo, Arc<dyn DiskFile>)> {
        if self.block.get_entry_count() > 0 {
            self.finish_data_block();
        }
        if self.group.get_entry_count() > 0 {
            self.finish_group();
        }
        let start = self.buffer.len();
        self.root.finish_block(&mut self.buffer);
        let root = self.finish_part(start);
        self.write_buffer()?;
        self.sync()?;
        Ok((RunInfo { id: self.id, level, root }, self.file.clone()))
    }
}
