//! Releases the space of a record in place, which needs no free space.

use std::io;

use crate::Result;
use crate::encoding::compute_checksum;
use crate::log::{Log, Record, SegmentRange};

impl Log {
    /// Replaces the payload of a synced `record` with `prefix` and a hole. Returns false if the file
    /// system has no holes. After a crash before the next `sync`, the record may be damaged.
    pub(crate) fn punch_record(&self, record: &Record, prefix: &[u8]) -> Result<bool> {
        let SegmentRange { file, offset } = self.locate(record.address)?;
        let mut frame = vec![0; (record.payload_address - record.address) as usize];
        file.read_exact_at(&mut frame, offset)?;
        let payload_start = offset + frame.len() as u64;
        let payload_end = payload_start + record.payload.len() as u64;
        frame.extend(prefix);
        frame.resize((payload_end - offset) as usize, 0);
        match file.punch_hole(payload_start + prefix.len() as u64..payload_end) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => return Ok(false),
            result => result?,
        }
        file.write_all_at(prefix, payload_start)?;
        file.write_all_at(&compute_checksum(&frame, record.address), payload_end)?;
        // A sync of its own could consume the error of an append to the same file.
        let mut writer = self.writer.lock();
        if !writer.unsynced_files.iter().any(|other| std::sync::Arc::ptr_eq(other, &file)) {
            writer.unsynced_files.push(file);
        }
        // This makes the next sync run even without an append.
        writer.is_directory_unsynced = true;
        Ok(true)
    }
}
