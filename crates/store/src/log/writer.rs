//! The end of the active segment.

use std::ops::Range;
use std::sync::Arc;

use deltastore_runtime::DiskFile;

use super::PAGE_BYTES;
use crate::{Result, StoreError};

pub(super) struct Writer {
    pub file: Arc<dyn DiskFile>,
    pub segment_start: u64,
    pub end: u64,
    /// The address up to which the file has zeros after `end`, if it has any.
    pub padding_end: u64,
    /// The largest watermark in an appended frame.
    pub announced_watermark: u64,
    /// Earlier segments with writes that are not yet synced.
    pub unsynced_files: Vec<Arc<dyn DiskFile>>,
    pub is_directory_unsynced: bool,
    /// The id of the last attachment, until its rename is durable.
    pub unsynced_rename_id: Option<u64>,
    /// Why the bytes after the synced end cannot be trusted.
    pub failure: Option<String>,
}

impl Writer {
    pub fn check_health(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), |cause| Err(StoreError::NeedsRecovery(cause)))
    }

    /// Appends `bytes`, or leaves the segment's frames as they were.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        if let Err(error) = self.file.write_all_at(bytes, self.end - self.segment_start) {
            if let Err(error) = self.truncate_file() {
                self.failure = Some(format!("a partial append could not be removed: {error}"));
            }
            return Err(error.into());
        }
        self.end += bytes.len() as u64;
        Ok(())
    }

    /// Like `write_bytes`. A write that enters a page of zeros fills it, or the kernel would read it.
    pub fn write_frames(&mut self, mut bytes: Vec<u8>) -> Result<()> {
        let (offset, end) = (self.end - self.segment_start, self.end + bytes.len() as u64);
        let page_end = (offset + bytes.len() as u64).next_multiple_of(PAGE_BYTES);
        if page_end > offset + PAGE_BYTES && self.segment_start + page_end <= self.padding_end {
            bytes.resize((page_end - offset) as usize, 0);
        }
        self.write_bytes(&bytes).map(|()| self.end = end)
    }

    /// Extends the zeros after `end` to `padding_bytes` once half of them are used, and returns the
    /// offsets of the new ones.
    ///
    /// Appends then overwrite allocated blocks, so their syncs write no file system metadata. To a
    /// recovery the zeros are a torn tail. See `journal/decisions/storage-log.md`.
    pub fn extend_padding(&mut self, padding_bytes: u64) -> Option<Range<u64>> {
        let start = self.end.max(self.padding_end);
        if start - self.end >= padding_bytes / 2 {
            return None;
        }
        self.padding_end = self.end + padding_bytes;
        let range = start - self.segment_start..self.padding_end - self.segment_start;
        if self
            .file
            .write_all_at(&vec![0; (range.end - range.start) as usize], range.start)
            .is_err()
        {
            // The last free blocks are left to other files.
            let _ = self.truncate_file();
            return None;
        }
        Some(range)
    }

    /// Removes everything after `end`.
    pub fn truncate_file(&mut self) -> Result<()> {
        self.file.set_length(self.end - self.segment_start)?;
        self.padding_end = self.end;
        Ok(())
    }
}
