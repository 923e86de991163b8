//! Refinement of a block-level delta into a byte-level one.
//!
//! The long copies of each window stay. The gaps between them are concatenated, and matched against
//! the base ranges that they replace. So the cost follows the changed bytes, not the content's size.

use crate::encode::{EncodeOptions, EncodeSummary};
use crate::encoding::{Encoding, Header, write_encoding};
use crate::error::{Result, ensure_valid};
use crate::excerpt::{Excerpt, WindowGaps};
use crate::instruction::{ExtentKind, Match};
use crate::matcher::{Effort, Gap, Matcher};
use crate::ranges::merge_ranges;
use crate::signature::BLOCK_BITS_MIN;
use crate::source::ReadAt;
use crate::window::{WINDOW_BYTES, WindowContents, count_windows, get_window_range};
use std::io::Write;
use std::ops::Range;

/// A shorter copy is part of a gap.
pub(crate) const KEPT_COPY_BYTES_MIN: usize = 128;
/// How many bytes of the base an edit can delete, without hiding the bytes behind them.
const DELETED_BYTES_MAX: usize = 16 << 10;

/// Writes a delta with the same base and target as `delta`. The result is not verified.
pub fn refine_delta(
    delta: &Encoding,
    base: &dyn ReadAt,
    target: &dyn ReadAt,
    options: &EncodeOptions,
    output: &mut dyn Write,
) -> Result<EncodeSummary> {
    let header = Header::new(false, delta.get_target_size());
    let shifts = list_neighbor_shifts(delta, base.get_length())?;
    write_encoding(header, options, output, |index| {
        let range = get_window_range(header.target_size, index);
        let copies = list_kept_copies(delta, index, base.get_length())?;
        let diagonals = shifts[index].map(|shift| shift + range.start as i64);
        let gaps = list_gaps(&copies, (range.end - range.start) as usize, diagonals);
        Ok(refine_window(base, target, range.start, copies, &gaps)?
            .serialize(header, index, options))
    })
}

/// The copies of a plain delta.
pub struct CopySummary {
    pub byte_count: u64,
    /// Whether all consist of blocks of a signature, except where a window cuts them. The delta was then
    /// probably made without the bytes of its base, and `refine_delta` shortens it.
    pub are_block_aligned: bool,
}

/// Reads only the instructions of `delta`.
pub fn measure_copies(delta: &Encoding, base_size: u64) -> Result<CopySummary> {
    let is_boundary =
        |offset: u64| offset.is_multiple_of(1 << BLOCK_BITS_MIN) || offset == base_size;
    let mut summary = CopySummary { byte_count: 0, are_block_aligned: true };
    for index in 0..count_windows(delta.get_target_size()) {
        let mut start = 0;
        for extent in &delta.read_window(index)?.instructions.extents {
            if extent.kind == ExtentKind::Copy {
                let (offset, length) = (extent.get_base_offset(), u64::from(extent.end - start));
                summary.byte_count += length;
                summary.are_block_aligned &= (start == 0 || is_boundary(offset))
                    && (extent.end as usize == WINDOW_BYTES || is_boundary(offset + length));
            }
            start = extent.end;
        }
    }
    Ok(summary)
}

pub(crate) fn list_kept_copies(
    delta: &Encoding,
    window_index: usize,
    base_size: u64,
) -> Result<Vec<Match>> {
    let instructions = delta.read_window(window_index)?.instructions;
    let end = instructions.min_base_size;
    ensure_valid!(end <= base_size, "a copy ends at offset {end} in a base of {base_size} bytes");
    let (mut copies, mut start) = (Vec::new(), 0);
    for extent in &instructions.extents {
        let length = extent.end as usize - start;
        if extent.kind == ExtentKind::Copy && length >= KEPT_COPY_BYTES_MIN {
            copies.push(Match::new_copy(start, length, extent.get_base_offset()));
        }
        start += length;
    }
    Ok(copies)
}

/// Returns, for each window, the base offset minus the target offset of the last copy before it and
/// of the first copy after it. The starts and the ends of the two contents count as copies.
fn list_neighbor_shifts(delta: &Encoding, base_size: u64) -> Result<Vec<[i64; 2]>> {
    let target_size = delta.get_target_size();
    let mut shifts: Vec<[i64; 2]> = Vec::new();
    let (mut last_shift, mut pending_index) = (0, 0);
    for index in 0..count_windows(target_size) {
        shifts.push([last_shift, base_size as i64 - target_size as i64]);
        let copies = list_kept_copies(delta, index, base_size)?;
        let get_shift = |copy: &Match| copy.get_diagonal() - (index * WINDOW_BYTES) as i64;
        if let Some((first, last)) = copies.first().zip(copies.last()) {
            shifts[pending_index..index].iter_mut().for_each(|pair| pair[1] = get_shift(first));
            (last_shift, pending_index) = (get_shift(last), index);
        }
    }
    Ok(shifts)
}

fn list_gaps(copies: &[Match], window_length: usize, [first, last]: [i64; 2]) -> Vec<Gap> {
    let starts = copies.iter().map(|copy| (copy.get_end(), copy.get_diagonal()));
    let ends = copies.iter().map(|copy| (copy.start, copy.get_diagonal()));
    let bounds = [(0, first)].into_iter().chain(starts).zip(ends.chain([(window_length, last)]));
    let gaps = bounds.map(|((start, before), (end, after))| (start..end, [before, after]));
    gaps.filter(|(range, _)| !range.is_empty()).collect()
}

/// Returns the sorted, disjoint ranges of the base that continue the copies around each gap.
fn list_replaced_ranges(gaps: &[Gap], base_size: u64) -> Vec<Range<u64>> {
    let deleted_bytes_max = DELETED_BYTES_MAX.min(WINDOW_BYTES / gaps.len().max(1)) as i64;
    let clamp = |offset: i64| offset.clamp(0, base_size as i64) as u64;
    let mut ranges = Vec::new();
    for (gap, [before, after]) in gaps {
        let (start, end) = (gap.start as i64, gap.end as i64);
        let deleted_bytes = (after - before).clamp(0, deleted_bytes_max);
        ranges.push(clamp(start + before)..clamp(end + before + deleted_bytes));
        ranges.push(clamp(start + after - deleted_bytes)..clamp(end + after));
    }
    merge_ranges(ranges, 0)
}

fn refine_window(
    base: &dyn ReadAt,
    target: &dyn ReadAt,
    offset: u64,
    copies: Vec<Match>,
    gaps: &[Gap],
) -> Result<WindowContents<'static>> {
    let ranges = gaps.iter().map(|(gap, _)| offset + gap.start as u64..offset + gap.end as u64);
    let base = Excerpt::new(base, list_replaced_ranges(gaps, base.get_length()));
    let matcher = Matcher::new(&base, Effort::AllEdits)?;
    WindowGaps { offset, copies, gaps: Excerpt::new(target, ranges) }.match_gaps(&matcher, &base, 0)
}
