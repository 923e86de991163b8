//! A snapshot that is stored nowhere: each window is encoded again when it is read.

use crate::encode::{EncodeOptions, compress_window};
use crate::encoding::{Header, write_encoding_with};
use crate::error::{Result, ensure_valid};
use crate::source::{ReadAt, check_range};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

const CACHED_WINDOW_COUNT: usize = 8;

/// The bytes that `encode_snapshot` writes for a target.
pub struct SnapshotView {
    target: Arc<dyn ReadAt>,
    options: EncodeOptions,
    header: Header,
    table: Bytes,
    /// The offsets of the sections (the header, each window and the table), followed by the length.
    offsets: Vec<u64>,
    /// By window index, the oldest first.
    cached_windows: Mutex<VecDeque<(usize, Bytes)>>,
}

impl SnapshotView {
    /// Encodes all of `target` once, to find the lengths of the windows.
    pub fn new(target: Arc<dyn ReadAt>, options: EncodeOptions) -> Result<Self> {
        let header = Header::new(true, target.get_length());
        let mut end = header.encode().len() as u64;
        let (mut offsets, mut entries) = (vec![0, end], Vec::new());
        let encode_window = |index| {
            let window = compress_window(&target, header, index, &options)?;
            let length = (window.prefix.len() + window.body.len()) as u32;
            Ok((window, length))
        };
        write_encoding_with(header, &options, &mut io::sink(), encode_window, |length| {
            end += u64::from(length);
            offsets.push(end);
            entries.extend(length.to_le_bytes());
        })?;
        let table = Bytes::from(header.encode_table(entries));
        offsets.push(end + table.len() as u64);
        Ok(Self { target, options, header, table, offsets, cached_windows: Mutex::default() })
    }

    fn encode_window(&self, index: usize) -> Result<Bytes> {
        if let Some((_, bytes)) = self.cached_windows.lock().iter().find(|entry| entry.0 == index) {
            return Ok(bytes.clone());
        }
        let window = compress_window(&self.target, self.header, index, &self.options)?;
        let bytes = Bytes::from([&window.prefix[..], &window.body[..]].concat());
        let (length, expected) =
            (bytes.len() as u64, self.offsets[index + 2] - self.offsets[index + 1]);
        ensure_valid!(
            length == expected,
            "window {index} has length {length}, expected {expected}"
        );
        let mut windows = self.cached_windows.lock();
        if windows.len() == CACHED_WINDOW_COUNT {
            windows.pop_front();
        }
        windows.push_back((index, bytes.clone()));
        Ok(bytes)
    }
}

impl ReadAt for SnapshotView {
    fn get_length(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        check_range(self.get_length(), offset, buffer.len())?;
        while !buffer.is_empty() {
            let section_index = self.offsets.partition_point(|&start| start <= offset) - 1;
            let section = match section_index {
                0 => self.header.encode().into(),
                index if index == self.offsets.len() - 2 => self.table.clone(),
                index => self.encode_window(index - 1)?,
            };
            let rest = &section[(offset - self.offsets[section_index]) as usize..];
            offset += io::Write::write(&mut buffer, rest)? as u64;
        }
        Ok(())
    }
}
