//! Token deltas that convert only the pieces that an edit has changed, and when one is worth it.

use super::form::{TokenForm, encode_with_copies};
use super::memory::Reservation;
use super::probe::{estimate_compressed_bytes, has_streams_near};
use super::scan::Scan;
use crate::edit::{Edit, LongCopy};
use crate::encode::{EncodeOptions, EncodeSummary};
use crate::encoding::Encoding;
use crate::error::{DeltaError, Result};
use crate::excerpt::Excerpt;
use crate::matcher::Effort;
use crate::ranges::{get_length, intersect_ranges, invert_ranges, merge_ranges};
use crate::source::ReadAt;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

/// A shorter range is not worth the conversion of the piece that holds it.
const CHANGED_BYTES_MIN: u64 = 256;
/// Nor is an edit whose plain delta is shorter than this and than the size divided by `SIZE_DIVISOR`.
const SKIPPED_PLAIN_BYTES_MAX: u64 = 16 << 10;
/// A token delta makes reads slower. So it must save the length of its pieces, and that of the
/// plain delta, divided by these.
const SIZE_DIVISOR: u64 = 128;
const PLAIN_DIVISOR: u64 = 5;
/// The first scan, and those of the ranges that are copied from or to the pieces found so far.
const SCAN_COUNT_MAX: usize = 4;

/// The token forms of two contents in which only the changed pieces are converted.
pub struct TokenTrial {
    base: TokenForm,
    target: TokenForm,
    copies: Vec<LongCopy>,
    /// The length of the target's pieces.
    stream_bytes: u64,
    /// What the changed bytes of the target's pieces probably take in a plain delta.
    plain_stream_bytes: u64,
    _memory: Reservation,
}

/// Writes a token delta, and returns true, if that is better than a plain delta. After false, the
/// caller discards the output. `plain` is any plain delta between the two, and saves time.
pub fn try_token_delta(
    base: &Arc<dyn ReadAt>,
    target: &Arc<dyn ReadAt>,
    plain: Option<&Encoding>,
    options: &EncodeOptions,
    output: &mut dyn Write,
) -> Result<bool> {
    let Some(trial) = TokenTrial::prepare(base, target, plain)? else { return Ok(false) };
    let length = trial.encode_delta(options, output)?.encoded_bytes;
    if trial.is_clear_gain(length) {
        return Ok(true);
    }
    let effort = Effort::select(target.get_length(), options);
    let edit = Edit::new(base, target, trial.copies.clone());
    Ok(trial.is_gain(length, edit.encode_delta(effort, options, &mut io::sink())?.encoded_bytes))
}

fn keep_long_ranges(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|range| get_length(range) >= CHANGED_BYTES_MIN);
    ranges
}

/// Returns the ranges of the base that `copies` take `target_ranges` from, except `scanned`.
fn list_sources(
    copies: impl Iterator<Item = LongCopy>,
    target_ranges: &[Range<u64>],
    scanned: Vec<Range<u64>>,
) -> Vec<Range<u64>> {
    let unscanned = invert_ranges(merge_ranges(scanned, 0).into_iter(), u64::MAX);
    let sources = copies.flat_map(|copy| {
        intersect_ranges(copy.get_target_range(), target_ranges)
            .flat_map(|range| {
                Vec::from_iter(intersect_ranges(
                    copy.clip_target(&range).get_base_range(),
                    &unscanned,
                ))
            })
            .collect::<Vec<_>>()
    });
    keep_long_ranges(merge_ranges(sources.collect(), 0))
}

impl TokenTrial {
    /// Returns `None` if the edit has changed no stream. `plain` is any plain delta between the
    /// two contents. With it, only the changed ranges of both are read.
    pub fn prepare(
        base: &Arc<dyn ReadAt>,
        target: &Arc<dyn ReadAt>,
        plain: Option<&Encoding>,
    ) -> Result<Option<Self>> {
        let size = target.get_length();
        let edit = match plain {
            None => Edit::new(base, target, Vec::new()),
            Some(plain) if plain.is_token_delta() || plain.get_target_size() != size => {
                let message = format!("the hint is not a plain delta to a target of size {size}");
                return Err(DeltaError::InvalidInput(message));
            }
            Some(plain)
                if plain.get_encoded_size() < SKIPPED_PLAIN_BYTES_MAX.min(size / SIZE_DIVISOR) =>
            {
                return Ok(None);
            }
            Some(plain) => Edit::from_delta(base, target, plain)?,
        };
        let gaps = keep_long_ranges(edit.list_gaps());
        if gaps.is_empty() || !has_streams_near(target, gaps)? {
            return Ok(None);
        }
        Self::scan_changes(base, target, &edit.find_copies()?)
    }

    /// A copy between the token forms exists only if both of its ranges are converted or neither
    /// is. So the pieces of each side extend those of the other.
    pub(crate) fn scan_changes(
        base: &Arc<dyn ReadAt>,
        target: &Arc<dyn ReadAt>,
        edit: &Edit,
    ) -> Result<Option<Self>> {
        let (mut base_scan, mut target_scan) = (Scan::new(base), Scan::new(target));
        let gaps = keep_long_ranges(edit.list_gaps());
        let (mut base_ranges, mut target_ranges) =
            (keep_long_ranges(edit.list_replaced_ranges()), gaps.clone());
        let (mut base_scanned, mut target_scanned) = (Vec::new(), Vec::new());
        if base_ranges.is_empty() || target_ranges.is_empty() {
            return Ok(None);
        }
        let mut memory = Reservation::new(
            base_scan.estimate_memory_bytes(&base_ranges)
                + target_scan.estimate_memory_bytes(&target_ranges),
        );
        for _ in 0..SCAN_COUNT_MAX {
            let (base_pieces, target_pieces) = deltastore_scheduler::run_both(
                || base_scan.scan_ranges(&base_ranges),
                || target_scan.scan_ranges(&target_ranges),
            );
            let (base_pieces, target_pieces) = (base_pieces?, target_pieces?);
            base_scanned.extend(base_ranges.iter().chain(&base_pieces).cloned());
            target_scanned.extend(target_ranges.iter().chain(&target_pieces).cloned());
            let copies = edit.copies.iter();
            base_ranges =
                list_sources(copies.clone().copied(), &target_pieces, base_scanned.clone());
            target_ranges = list_sources(
                copies.map(LongCopy::swap_sides),
                &base_pieces,
                target_scanned.clone(),
            );
            if base_ranges.is_empty() && target_ranges.is_empty() {
                break;
            }
        }
        // A base without streams may hold the literals of the target, which was then compressed.
        if target_scan.pieces.is_empty() {
            return Ok(None);
        }
        memory.shrink_to(base_scan.count_memory_bytes() + target_scan.count_memory_bytes());
        let target_form = TokenForm::new(target.clone(), target_scan.pieces)?;
        let pieces = merge_ranges(target_form.layout.load_table()?.list_byte_ranges().collect(), 0);
        let changed = pieces.into_iter().flat_map(|range| intersect_ranges(range, &gaps));
        Ok(Some(Self {
            stream_bytes: target_form.count_stream_bytes()?,
            plain_stream_bytes: estimate_compressed_bytes(&Excerpt::new(target, changed))?,
            base: TokenForm::new(base.clone(), base_scan.pieces)?,
            target: target_form,
            copies: edit.copies.clone(),
            _memory: memory,
        }))
    }

    /// The summary counts copied token bytes.
    pub fn encode_delta(
        &self,
        options: &EncodeOptions,
        output: &mut dyn Write,
    ) -> Result<EncodeSummary> {
        encode_with_copies(&self.base, &self.target, &self.copies, options, output)
    }

    /// Returns whether a token delta of `length` is so short that no plain delta need be tried.
    pub fn is_clear_gain(&self, length: u64) -> bool {
        self.is_gain(2 * length, self.plain_stream_bytes)
    }

    /// Returns whether a token delta of `length` is better than a plain delta of `plain_length`.
    pub fn is_gain(&self, length: u64, plain_length: u64) -> bool {
        length + (self.stream_bytes / SIZE_DIVISOR).max(plain_length / PLAIN_DIVISOR)
            <= plain_length
    }
}
