//! Streams of independent, checksummed frames: the literals and the differences of a window.

mod filter;
mod filter_choice;

use crate::compression::{FAST_LEVEL_MAX, compress, decompress, has_repeats};
use crate::error::{Result, ensure_valid};
use crate::source::{ReadAt, read_range};
use crate::varint::{Parser, write_varint};
use filter::{decode_filtered, is_filtered, write_filtered};
use filter_choice::choose_filter;
use std::ops::Range;

/// An uncompressed frame has one checksum per unit, so that a read can verify a small part of it.
const RAW_UNIT_BYTES: usize = 16 << 10;
/// The minimum length of every frame of a stream except the last.
const FRAME_BYTES_MIN: usize = 4 << 10;

/// Like `compress`, but appends a filtered frame if that is shorter.
fn compress_or_filter(plain: &[u8], level: i32, output: &mut Vec<u8>) -> Option<usize> {
    /// A filter costs time in every read, so it must save the length divided by this.
    const SAVING_DIVISOR_MIN: usize = 32;
    let Some(filter) = choose_filter(plain) else { return compress(plain, level, output) };
    let (start, mut unfiltered) = (output.len(), Vec::new());
    write_filtered(plain, filter, level, output);
    let length = output.len() - start;
    // The choice of the filter did not consider repeated substrings, which planes break up.
    let needs_trial = level > FAST_LEVEL_MAX || has_repeats(plain);
    let unfiltered_length =
        if needs_trial { compress(plain, level, &mut unfiltered) } else { None };
    if length + length / SAVING_DIVISOR_MIN < unfiltered_length.unwrap_or(plain.len()) {
        return Some(length);
    }
    output.splice(start.., unfiltered);
    unfiltered_length
}

/// Appends the descriptors of the frames of `plain` to `head`, and the frames to `body`.
pub(crate) fn write_stream(
    plain: &[u8],
    frame_bytes: usize,
    level: i32,
    allows_filters: bool,
    head: &mut Vec<u8>,
    body: &mut Vec<u8>,
) {
    let compress_frame = if allows_filters { compress_or_filter } else { compress };
    let mut remaining_bytes = plain.len();
    for frame in plain.chunks(frame_bytes) {
        remaining_bytes -= frame.len();
        write_varint(head, if remaining_bytes == 0 { 0 } else { frame.len() as u64 });
        let start = body.len();
        let stored_length = compress_frame(frame, level, body);
        write_varint(head, stored_length.unwrap_or(0) as u64);
        if stored_length.is_none() {
            body.extend_from_slice(frame);
        }
        for unit in body[start..].chunks(stored_length.unwrap_or(RAW_UNIT_BYTES)) {
            head.extend_from_slice(&crc32fast::hash(unit).to_le_bytes());
        }
    }
}

/// The smallest part of a stream that can be verified: a compressed frame or a raw unit.
#[derive(Clone, Debug)]
pub(crate) struct Unit {
    /// Range in the stream.
    pub plain: Range<usize>,
    /// Range in the encoding. It is shorter than `plain` if and only if the unit is compressed.
    pub stored: Range<u64>,
    checksum: u32,
}

impl Unit {
    pub fn is_compressed(&self) -> bool {
        self.stored.end - self.stored.start < self.plain.len() as u64
    }

    pub fn verify_checksum(&self, stored: &[u8]) -> Result<()> {
        let (actual, expected) = (crc32fast::hash(stored), self.checksum);
        ensure_valid!(
            actual == expected,
            "frame at offset {} has checksum {actual:08x}, expected {expected:08x}",
            self.stored.start
        );
        Ok(())
    }
}

/// Fills `output` with the plain bytes of one compressed unit, or of consecutive raw units.
pub(crate) fn decode_units(source: &dyn ReadAt, units: &[Unit], output: &mut [u8]) -> Result<()> {
    let first = &units[0];
    if first.is_compressed() {
        let stored = read_range(source, first.stored.clone())?;
        first.verify_checksum(&stored)?;
        let decode = if is_filtered(&stored) { decode_filtered } else { decompress };
        return decode(&stored, output);
    }
    source.read_exact_at(output, first.stored.start)?;
    units.iter().try_for_each(|unit| {
        unit.verify_checksum(&output[unit.plain.start - first.plain.start..][..unit.plain.len()])
    })
}

/// The location of every unit of a stream.
pub(crate) struct Stream {
    pub units: Vec<Unit>,
}

impl Stream {
    /// Parses the descriptors of a stream of `length` bytes whose first frame is at
    /// `stored_offset`, and advances `stored_offset` past its last frame.
    pub fn parse(parser: &mut Parser, length: usize, stored_offset: &mut u64) -> Result<Self> {
        let mut units = Vec::new();
        let mut position = 0;
        while position < length {
            let frame_end = position + read_frame_length(parser, length - position)?;
            let stored_length =
                parser.read_length(frame_end - position - 1, "stored frame length")?;
            while position < frame_end {
                let (plain_length, stored_length) = if stored_length == 0 {
                    let unit_length = RAW_UNIT_BYTES.min(frame_end - position);
                    (unit_length, unit_length)
                } else {
                    (frame_end - position, stored_length)
                };
                units.push(Unit {
                    plain: position..position + plain_length,
                    stored: *stored_offset..*stored_offset + stored_length as u64,
                    checksum: parser.read_u32("frame checksum")?,
                });
                position += plain_length;
                *stored_offset += stored_length as u64;
            }
        }
        Ok(Self { units })
    }

    pub fn find_unit(&self, offset: usize) -> usize {
        self.units.partition_point(|unit| unit.plain.end <= offset)
    }

    /// Returns stored bytes per plain byte.
    pub fn get_compression_ratio(&self) -> f64 {
        match (self.units.first(), self.units.last()) {
            (Some(first), Some(last)) => {
                (last.stored.end - first.stored.start) as f64 / last.plain.end as f64
            }
            _ => 1.0,
        }
    }
}

fn read_frame_length(parser: &mut Parser, remaining_bytes: usize) -> Result<usize> {
    let length = parser.read_length(remaining_bytes - 1, "frame length")?;
    if length == 0 {
        return Ok(remaining_bytes);
    }
    ensure_valid!(length >= FRAME_BYTES_MIN, "frame length {length} is below {FRAME_BYTES_MIN}");
    Ok(length)
}
