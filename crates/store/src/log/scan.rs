//! Sequential reading, with resynchronisation after damage.

use std::ops::Range;

use super::Record;
use super::frame::{Control, FrameHeader, HEADER_BYTES_MAX};
use super::segments::{Segment, Segments};
use super::unreadable::UnreadablePages;
use crate::encoding::strip_checksum;
use crate::{Result, StoreError};

const READ_AHEAD_BYTES_MIN: usize = 4 << 10;
const READ_AHEAD_BYTES_MAX: usize = 256 << 10;
const LONG_READ_BYTES: usize = 4 << 20;

#[derive(Debug, PartialEq, Eq)]
pub enum ScanItem {
    Record(Record),
    /// Bytes that are not valid frames, cannot be read, or are missing from a segment.
    Damage(Range<u64>),
    /// The addresses of removed segments.
    Gap(Range<u64>),
}

pub(super) enum FrameItem<'a> {
    Frame(FrameHeader, &'a [u8]),
    Damage(Range<u64>),
    Gap(Range<u64>),
}

/// An iterator over the records that start in a range of addresses.
pub struct LogScan<'a> {
    segments: &'a Segments,
    segment: Option<Segment>,
    /// The addresses that are not yet scanned.
    range: Range<u64>,
    log_end: u64,
    /// Whether an absent successor was removed, as opposed to cut off by damage.
    is_after_seal: bool,
    buffer: Vec<u8>,
    buffer_address: u64,
    /// The length of every read but the first, if that is not to grow step by step.
    long_read_bytes: Option<usize>,
    pub(super) unreadable_pages: UnreadablePages,
}

impl<'a> LogScan<'a> {
    pub(super) fn new(segments: &'a Segments, range: Range<u64>, log_end: u64) -> Self {
        Self {
            segments,
            segment: None,
            range: range.start..range.end.min(log_end),
            log_end,
            is_after_seal: false,
            buffer: Vec::new(),
            buffer_address: 0,
            long_read_bytes: None,
            unreadable_pages: UnreadablePages::default(),
        }
    }

    /// After one short read, reads the rest of the range with calls of up to `byte_count`.
    pub fn with_read_ahead_limit(self, byte_count: usize) -> Self {
        Self { long_read_bytes: Some(byte_count), ..self }
    }

    /// For a scan that reads its whole range, with few requests to a rotating disk.
    pub fn with_long_reads(self) -> Self {
        self.with_read_ahead_limit(LONG_READ_BYTES)
    }

    /// Returns the end of the segment of the latest item.
    pub fn get_segment_end(&self) -> u64 {
        self.segment.as_ref().map_or(0, |segment| segment.range.end)
    }

    /// Returns the address at which another scan would continue this one.
    pub fn get_position(&self) -> u64 {
        self.range.start
    }

    /// Returns the end of the current segment, after moving to the one that holds the position.
    fn enter_segment(&mut self) -> Result<Option<u64>> {
        let position = self.range.start;
        if !self.segment.as_ref().is_some_and(|segment| segment.range.contains(&position)) {
            self.buffer.clear();
            self.segment = match self.segments.find_segment(position) {
                Ok(segment) => Some(segment),
                Err(StoreError::NotFound) => None,
                Err(error) => return Err(error),
            };
            if let Some(segment) = &mut self.segment {
                let file_end = segment.range.start + segment.file.get_length()?;
                segment.range.end = segment.range.end.min(self.log_end).min(file_end);
            }
        }
        Ok(self.segment.as_ref().map(|segment| segment.range.end).filter(|&end| end > position))
    }

    /// Returns `length` bytes at `address`, or fewer at the end of the current segment.
    fn read_bytes(&mut self, address: u64, length: usize) -> Result<&[u8]> {
        let segment = self.segment.as_ref().expect("enter_segment found a segment");
        let available_bytes = usize::try_from(segment.range.end - address).unwrap_or(usize::MAX);
        let length = length.min(available_bytes);
        let buffer_end = self.buffer_address + self.buffer.len() as u64;
        if address < self.buffer_address || address + length as u64 > buffer_end {
            let read_ahead = match self.long_read_bytes.filter(|_| !self.buffer.is_empty()) {
                Some(byte_count) => byte_count.min(self.range.end.saturating_sub(address) as usize),
                None => (self.buffer.len() * 2).clamp(READ_AHEAD_BYTES_MIN, READ_AHEAD_BYTES_MAX),
            };
            self.buffer.resize(length.max(read_ahead).min(available_bytes), 0);
            self.buffer_address = address;
            self.unreadable_pages.read_around(segment, &mut self.buffer, address)?;
        }
        Ok(&self.buffer[(address - self.buffer_address) as usize..][..length])
    }

    fn verify_frame(&mut self, address: u64, segment_end: u64) -> Result<Option<FrameHeader>> {
        let header = FrameHeader::parse(self.read_bytes(address, HEADER_BYTES_MAX)?, address);
        let Some(header) = header.filter(|header| header.get_end() <= segment_end) else {
            return Ok(None);
        };
        let frame = self.read_bytes(address, header.get_frame_bytes())?;
        // The zeros that stand for an unreadable page may equal its bytes.
        let is_valid = strip_checksum(frame, address).is_some()
            && !self.unreadable_pages.overlaps(address..header.get_end());
        Ok(is_valid.then_some(header))
    }

    pub(super) fn read_frame(&mut self) -> Result<Option<FrameItem<'_>>> {
        if self.range.is_empty() {
            return Ok(None);
        }
        let start = self.range.start;
        let Some(segment_end) = self.enter_segment()? else {
            self.range.start = self.segments.find_next_start(start).unwrap_or(self.log_end);
            let range = start..self.range.start;
            let is_truncated = self.segment.as_ref().is_some_and(|segment| {
                segment.range.end == start && (!self.is_after_seal || segment.range.is_empty())
            });
            return Ok(Some(if is_truncated {
                FrameItem::Damage(range)
            } else {
                FrameItem::Gap(range)
            }));
        };
        let Some(header) = self.verify_frame(start, segment_end)? else {
            let mut address = start + 1;
            while address < segment_end && self.verify_frame(address, segment_end)?.is_none() {
                // No frame starts with that many zeros, and the padding has megabytes of them.
                let rest = &self.buffer[(address - self.buffer_address) as usize..];
                let zero_count = rest.iter().take_while(|&&byte| byte == 0).count();
                address += 1 + zero_count.saturating_sub(HEADER_BYTES_MAX) as u64;
            }
            (self.range.start, self.is_after_seal) = (address, false);
            return Ok(Some(FrameItem::Damage(start..address)));
        };
        self.range.start = header.get_end();
        let offset = (header.get_payload_address() - self.buffer_address) as usize;
        let payload = &self.buffer[offset..][..header.payload_bytes];
        self.is_after_seal = header.is_control && Control::parse(payload) == Some(Control::Seal);
        Ok(Some(FrameItem::Frame(header, payload)))
    }
}

impl Iterator for LogScan<'_> {
    type Item = Result<ScanItem>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            return Some(Ok(match self.read_frame() {
                Ok(None) => return None,
                Ok(Some(FrameItem::Frame(header, _))) if header.is_control => continue,
                Ok(Some(FrameItem::Frame(header, payload))) => {
                    ScanItem::Record(Record::new(&header, payload.to_vec()))
                }
                Ok(Some(FrameItem::Damage(range))) => ScanItem::Damage(range),
                Ok(Some(FrameItem::Gap(range))) => ScanItem::Gap(range),
                Err(error) => {
                    self.range.end = 0;
                    return Some(Err(error));
                }
            }));
        }
    }
}
