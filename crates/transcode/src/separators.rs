//! The 12 bytes that interrupt the deflate stream of a PNG between two chunks: the CRC of one, and
//! the length and type of the next.
//!
//! The token of a separator is its bytes, with the CRC replaced by its exclusive or with the
//! expected CRC. So all tokens of a regular file are equal, and a wrong CRC is preserved.

use std::borrow::Cow;
use std::ops::Range;

use crate::error::{Result, ensure_valid};

pub(crate) const SEPARATOR_BYTES: usize = 12;
pub(crate) const CHUNK_TYPE: &[u8; 4] = b"IDAT";

/// `count` times: `data_bytes` of the stream, and then a separator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeparatorRun {
    pub data_bytes: usize,
    pub count: usize,
}

/// Checks that `runs` fit in a piece of `length`, which the other functions rely on.
pub(crate) fn count_separators(runs: &[SeparatorRun], length: usize) -> Result<usize> {
    let end = runs.iter().fold(0, |end: usize, run| {
        end.saturating_add(run.data_bytes.saturating_add(SEPARATOR_BYTES).saturating_mul(run.count))
    });
    ensure_valid(end <= length, "a separator ends outside its piece")?;
    Ok(runs.iter().map(|run| run.count).sum())
}

/// Returns the range of the piece that precedes each separator.
fn list_data_ranges(runs: &[SeparatorRun]) -> impl Iterator<Item = Range<usize>> {
    let lengths = runs.iter().flat_map(|run| std::iter::repeat_n(run.data_bytes, run.count));
    lengths.scan(0, |start, length| {
        let range = *start..*start + length;
        *start = range.end + SEPARATOR_BYTES;
        Some(range)
    })
}

/// Returns the offset of each separator of a piece that starts at `start`.
pub(crate) fn list_offsets(runs: &[SeparatorRun], start: usize) -> Vec<usize> {
    list_data_ranges(runs).map(|range| start + range.end).collect()
}

/// Converts the separator after `data` to its token, or the token to the separator.
pub(crate) fn convert_separator(data: &[u8], separator: &[u8]) -> [u8; SEPARATOR_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(CHUNK_TYPE);
    hasher.update(data);
    let checksum = hasher.finalize().to_be_bytes();
    std::array::from_fn(|index| separator[index] ^ checksum.get(index).unwrap_or(&0))
}

pub(crate) fn remove_separators<'a>(
    runs: &[SeparatorRun],
    bytes: &'a [u8],
) -> Result<Cow<'a, [u8]>> {
    if count_separators(runs, bytes.len())? == 0 {
        return Ok(Cow::Borrowed(bytes));
    }
    let (mut data, mut rest_start) = (Vec::with_capacity(bytes.len()), 0);
    for range in list_data_ranges(runs) {
        rest_start = range.end + SEPARATOR_BYTES;
        data.extend_from_slice(&bytes[range]);
    }
    data.extend_from_slice(&bytes[rest_start..]);
    Ok(Cow::Owned(data))
}

pub(crate) fn append_tokens(runs: &[SeparatorRun], bytes: &[u8], tokens: &mut Vec<u8>) {
    for range in list_data_ranges(runs) {
        tokens.extend(convert_separator(&bytes[range.clone()], &bytes[range.end..]));
    }
}

/// `bytes` ends with the data, which this moves forward to make room between its ranges.
pub(crate) fn insert_separators(runs: &[SeparatorRun], mut tokens: &[u8], bytes: &mut [u8]) {
    for range in list_data_ranges(runs) {
        bytes.copy_within(range.start + tokens.len()..range.end + tokens.len(), range.start);
        let separator = convert_separator(&bytes[range.clone()], tokens);
        bytes[range.end..][..SEPARATOR_BYTES].copy_from_slice(&separator);
        tokens = &tokens[SEPARATOR_BYTES..];
    }
}

/// Returns the runs of a piece that starts at `start`, with separators at `offsets`. Both count
/// data bytes only.
pub(crate) fn create_runs(mut start: usize, offsets: &[usize]) -> Vec<SeparatorRun> {
    let mut runs = Vec::<SeparatorRun>::new();
    for &offset in offsets {
        let data_bytes = offset - std::mem::replace(&mut start, offset);
        match runs.last_mut() {
            Some(last) if last.data_bytes == data_bytes => last.count += 1,
            _ => runs.push(SeparatorRun { data_bytes, count: 1 }),
        }
    }
    runs
}
