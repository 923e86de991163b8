//! The bytes around a chunk, without the separators of PNG.

use std::borrow::Cow;
use std::ops::Range;

use crate::separators::{self, CHUNK_TYPE, SEPARATOR_BYTES, SeparatorRun};

/// Bounds the size of a piece's description. Later separators count as data.
const SEPARATOR_COUNT_MAX: usize = 8 << 10;

pub(super) struct Window<'a> {
    /// In the content.
    offset: u64,
    /// The bytes without the separators.
    pub data: Cow<'a, [u8]>,
    separators: Vec<[u8; SEPARATOR_BYTES]>,
    /// The offset of each separator in the bytes, and the number of data bytes before it.
    separator_offsets: Vec<usize>,
    data_offsets: Vec<usize>,
}

impl<'a> Window<'a> {
    /// Owned `bytes` are not copied.
    pub fn new(mut bytes: Cow<'a, [u8]>, offset: u64) -> Self {
        let (mut separator_offsets, mut data_offsets, mut previous_end) = (vec![], vec![], 0);
        for type_offset in memchr::memmem::find_iter(&bytes, CHUNK_TYPE).take(SEPARATOR_COUNT_MAX) {
            let end = type_offset + CHUNK_TYPE.len();
            if end >= previous_end + SEPARATOR_BYTES {
                separator_offsets.push(end - SEPARATOR_BYTES);
                data_offsets.push(end - SEPARATOR_BYTES * separator_offsets.len());
                previous_end = end;
            }
        }
        let get_separator = |&offset: &usize| std::array::from_fn(|index| bytes[offset + index]);
        let separators = Vec::from_iter(separator_offsets.iter().map(get_separator));
        if !separators.is_empty() {
            let data = bytes.to_mut();
            for (index, &offset) in separator_offsets.iter().enumerate() {
                let end = separator_offsets.get(index + 1).copied().unwrap_or(data.len());
                data.copy_within(offset + SEPARATOR_BYTES..end, data_offsets[index]);
            }
            data.truncate(data.len() - SEPARATOR_BYTES * separators.len());
        }
        Self { offset, data: bytes, separators, separator_offsets, data_offsets }
    }

    /// Returns the first bit of the data that is not before the bit `position` of the content.
    pub fn convert_to_data_position(&self, position: u64) -> usize {
        let position = position.saturating_sub(8 * self.offset);
        let length = self.data.len() + SEPARATOR_BYTES * self.separators.len();
        let position = position.min(8 * length as u64) as usize;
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

    fn get_separator_indexes(&self, range: &Range<usize>) -> Range<usize> {
        self.count_separators_before(range.start)..self.count_separators_before(range.end - 1)
    }

    /// Returns the offset, length and separators of a range of the data that is not empty.
    pub fn locate_range(&self, range: Range<usize>) -> (u64, usize, Vec<SeparatorRun>) {
        let indexes = self.get_separator_indexes(&range);
        let offset = self.offset + (range.start + SEPARATOR_BYTES * indexes.start) as u64;
        let length = range.len() + SEPARATOR_BYTES * indexes.len();
        (offset, length, separators::create_runs(range.start, &self.data_offsets[indexes]))
    }

    /// Appends the tokens of the separators of such a range.
    pub fn append_separator_tokens(&self, range: Range<usize>, tokens: &mut Vec<u8>) {
        let mut start = range.start;
        for index in self.get_separator_indexes(&range) {
            let end = self.data_offsets[index];
            let data = &self.data[std::mem::replace(&mut start, end)..end];
            tokens.extend(separators::convert_separator(data, &self.separators[index]));
        }
    }
}
