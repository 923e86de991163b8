//! The checkpoint of an index: its runs, and the end of the log that they reflect.
//!
//! ```text
//! manifest = varint(format_version) varint(log_end) run* checksum
//! run      = varint(id) varint(level) varint(root_offset) varint(root_bytes)     newest first
//! ```

use super::run::{Extent, RunInfo};
use crate::encoding::{Reader, push_checksum, push_varint, strip_checksum};
use crate::{Result, StoreError};

const FORMAT_VERSION: u64 = 1;
pub(super) const MANIFEST_BYTES_MAX: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Manifest {
    pub log_end: u64,
    pub runs: Vec<RunInfo>,
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        push_varint(&mut bytes, FORMAT_VERSION);
        push_varint(&mut bytes, self.log_end);
        for run in &self.runs {
            push_varint(&mut bytes, run.id);
            push_varint(&mut bytes, run.level);
            bytes.extend_from_slice(&run.root.encode());
        }
        push_checksum(&mut bytes, 0, 0);
        bytes
    }

    /// Returns `None` if `bytes` are damaged.
    pub fn parse(bytes: &[u8], file_name: &str) -> Result<Option<Self>> {
        let mut reader = Reader::new(strip_checksum(bytes, 0).unwrap_or_default());
        let Some(format_version) = reader.read_varint() else { return Ok(None) };
        StoreError::check_format_version(file_name, format_version, FORMAT_VERSION)?;
        Ok(Self::read(&mut reader))
    }

    fn read(reader: &mut Reader) -> Option<Self> {
        let mut manifest = Self { log_end: reader.read_varint()?, runs: Vec::new() };
        while !reader.is_empty() {
            let (id, level) = (reader.read_varint()?, reader.read_varint()?);
            manifest.runs.push(RunInfo { id, level, root: Extent::read(reader)? });
        }
        Some(manifest)
    }
}
