//! Cheap tests on samples of whether a content is worth a scan.

use crate::compression::compress;
use crate::error::Result;
use crate::excerpt::Excerpt;
use crate::source::{ReadAt, read_range};
use deltastore_scheduler::map_small_in_order;
use deltastore_transcode::{Cursor, scan_chunk};
use std::ops::Range;

const SAMPLE_COUNT: u64 = 3;
const SAMPLE_BYTES: u64 = 320 << 10;
const FIRST_PREFIX_BYTES: u64 = 64 << 10;
const COMPRESSED_SAMPLE_BYTES: u64 = 32 << 10;
/// Streams must take the length of a sample divided by this. So a color profile or a thumbnail
/// does not count.
const COVERAGE_DIVISOR_MIN: usize = 8;

/// Returns whether the start of `content`, or one of a few samples of it, holds compressed streams.
pub fn has_compressed_streams(content: &dyn ReadAt) -> Result<bool> {
    has_streams_near(content, std::iter::once(0..content.get_length()))
}

/// Like `has_compressed_streams`, with the samples at `ranges`, which are sorted and disjoint.
pub(super) fn has_streams_near(
    content: &dyn ReadAt,
    ranges: impl IntoIterator<Item = Range<u64>>,
) -> Result<bool> {
    let (size, excerpt) = (content.get_length(), Excerpt::new(content, ranges));
    let mut starts = vec![0];
    for index in (0..SAMPLE_COUNT).filter(|_| excerpt.get_length() > 0) {
        let position = excerpt.get_length() * (2 * index + 1) / (2 * SAMPLE_COUNT);
        let offset = excerpt.get_content_range(position).start;
        if offset >= starts[starts.len() - 1] + SAMPLE_BYTES {
            starts.push(offset - SAMPLE_BYTES / 2);
        }
    }
    let test_prefix = |start: u64, length: u64| -> Result<_> {
        let sample = start..size.min(start + length);
        let bytes = read_range(content, sample.clone())?;
        let pieces = scan_chunk(bytes, &sample, (start == 0).then(|| Cursor::new(0)), size).pieces;
        let stream_bytes: usize = pieces.iter().map(|found| found.piece.length).sum();
        Ok(stream_bytes > SAMPLE_BYTES.min(size - start) as usize / COVERAGE_DIVISOR_MIN)
    };
    // The start decides for most compressed files. Any other file needs all samples.
    let mut has_streams = size > SAMPLE_BYTES && test_prefix(0, FIRST_PREFIX_BYTES)?;
    if !has_streams {
        map_small_in_order(
            starts.len(),
            |index| test_prefix(starts[index], SAMPLE_BYTES),
            |is_covered| {
                has_streams |= is_covered;
                Ok(())
            },
        )?;
    }
    Ok(has_streams)
}

/// Returns the length of `source` as literals of a plain delta, from a few samples.
pub(super) fn estimate_compressed_bytes(source: &dyn ReadAt) -> Result<u64> {
    let (size, mut sample) = (source.get_length(), Vec::new());
    for start in (0..SAMPLE_COUNT).map(|index| size / SAMPLE_COUNT * index) {
        sample.extend_from_slice(&read_range(
            source,
            start..start + COMPRESSED_SAMPLE_BYTES.min(size / SAMPLE_COUNT),
        )?);
    }
    let length = compress(&sample, 1, &mut Vec::new()).unwrap_or(sample.len());
    Ok(size * length as u64 / sample.len().max(1) as u64)
}
