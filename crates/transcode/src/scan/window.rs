//! The bytes around a chunk, without the separators of PNG.

use std::borrow::Cow;
use std::ops::Range;

use crate::separators::{self, CHUNK_TYPE, SEPARATOR_BYTES, SeparatorRun};

/// Bounds the size of a piece's description. Later separators count as data.
const SEPARATOR_COUNT_MAX: usize = 8 << 10;

pub(super) struct Window<'a> {
    bytes: &'a [u8],
    /// The offset of `bytes` in the content.
    offset: u64,
    /// `bytes` without the separators.
    pub data: Cow<'a, [u8]>,
    /// The offset of each separator in `bytes`, and the number of data bytes before it.
    separator_offsets: Vec<usize>,
    data_offsets: Vec<usize>,
}

impl<'a> Window<'a> {
    pub fn new(bytes: &'a [u8], offset: u64) -> Self {
        let (mut separator_offsets, mut data_offsets, mut previous_end) = (vec![], vec![], 0);
        for type_offset in memchr::memmem::find_iter(bytes, CHUNK_TYPE).take(SEPARATOR_COUNT_MAX) {
            let end = type_offset + CHUNK_TYPE.len();
            if end >= previous_end + SEPARATOR_BYTES {
                separator_offsets.push(end - SEPARATOR_BYTES);
                data_offsets.push(end - SEPARATOR_BYTES * separator_offsets.len());
                previous_end = end;
            }
        }
        let data = separators::remove_separators(&separators::create_runs(0, &data_offsets), bytes);
        let data = data.expect("the separators were found in these bytes");
        Self { bytes, offset, data, separator_offsets, data_offsets }
    }

    /// Returns the first bit of the data that is not before the bit `position` of the content.
    pub fn convert_to_data_position(&self, position: u64) -> usize {
        let position = position.saturating_sub(8 * self.offset);
        let position = position.min(8 * self.bytes.len() as u64) as usize;
        match self.separator_offsets.partition_point(|&offset| 8 * offset < position) {
            0 => position,
            count => position
                .saturating_sub(8 * SEPARATOR_BYTES * count)
                .max(8 * self.data_offsets[count - 1]),
        }
    }

    fn count_separators_before(&self, data_offset: usize) -> usize {
        self.data_offsets.partition_point(|&offset| offset <= data_offset)
    }

    pub fn convert_to_content_position(&self, position: usize) -> u64 {
        let separator_bytes = SEPARATOR_BYTES * self.count_separators_before(position / 8);
        8 * self.offset + (position + 8 * separator_bytes) as u64
    }

    /// Returns the offset, bytes and separators of a range of the data that is not empty.
    pub fn locate_range(&self, range: Range<usize>) -> (u64, &'a [u8], Vec<SeparatorRun>) {
        let [first, end] = [range.start, range.end - 1].map(|at| self.count_separators_before(at));
        let start = range.start + SEPARATOR_BYTES * first;
        let bytes = &self.bytes[start..range.end + SEPARATOR_BYTES * end];
        let runs = separators::create_runs(range.start, &self.data_offsets[first..end]);
        (self.offset + start as u64, bytes, runs)
    }
}
