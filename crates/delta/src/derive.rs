//! A delta between any two contents whose chains meet, at the cost of the edits between them.

use crate::chain::Chain;
use crate::edit::{Edit, LongCopy, compute_min_copy_bytes};
use crate::encode::{EncodeOptions, EncodeSummary};
use crate::encoding::Encoding;
use crate::error::{DeltaError, Result};
use crate::matcher::Effort;
use crate::ranges::intersect_ranges;
use crate::source::ReadAt;
use crate::token::TokenTrial;
use std::io::Write;
use std::sync::Arc;

/// A delta is sent once, so it may be longer by the size divided by this if that saves encoding it.
const ALLOWANCE_DIVISOR: u64 = 16;

/// Writes a delta from the content of `base_links` to that of `target_links`. Each is a whole chain
/// down to its snapshot, and their last `shared_link_count` links are the same.
///
/// The delta is plain if all other links are. It is not verified.
pub fn derive_delta(
    base_links: &[Arc<Encoding>],
    target_links: &[Arc<Encoding>],
    shared_link_count: usize,
    options: &EncodeOptions,
    output: &mut dyn Write,
) -> Result<EncodeSummary> {
    let count_max = base_links.len().min(target_links.len());
    if !(1..=count_max).contains(&shared_link_count) {
        let message =
            format!("shared_link_count is {shared_link_count}, expected 1 to {count_max}");
        return Err(DeltaError::InvalidInput(message));
    }
    let (base, target) =
        (Chain::new(base_links.to_vec(), None)?, Chain::new(target_links.to_vec(), None)?);
    let [base_count, target_count] =
        [base_links, target_links].map(|links| links.len() - shared_link_count);
    let allowance_bytes = target.get_target_size() / ALLOWANCE_DIVISOR;
    if base_count == 0
        && let Some(composition) = target.plan_composition(target_count, allowance_bytes)?
    {
        return composition.write_delta(options, output);
    }
    if target_count == 0
        && let Some(composition) = base.plan_composition(base_count, allowance_bytes)?
    {
        return composition.write_inverse(options, output);
    }
    let prefixes = [base.open_prefix(base_count)?, target.open_prefix(target_count)?];
    encode_between(prefixes.each_ref(), [Arc::new(base), Arc::new(target)], options, output)
}

/// Encodes a delta between two contents, which `prefixes` make from the same base. What both copy
/// from there is not read.
pub(crate) fn encode_between(
    prefixes: [&Chain; 2],
    [base, target]: [Arc<dyn ReadAt>; 2],
    options: &EncodeOptions,
    output: &mut dyn Write,
) -> Result<EncodeSummary> {
    let copies = join_copies(prefixes[0].list_long_copies()?, prefixes[1].list_long_copies()?);
    let has_tokens = prefixes.iter().any(|prefix| !prefix.boundaries.is_empty());
    let edit = Edit::new(&base, &target, copies).find_copies()?;
    if has_tokens && let Some(trial) = TokenTrial::scan_changes(&base, &target, &edit)? {
        return trial.encode_delta(options, output);
    }
    edit.encode_delta(Effort::select(target.get_length(), options), options, output)
}

/// Returns the copies between two contents, given those of each from a third.
fn join_copies(base_copies: Vec<LongCopy>, target_copies: Vec<LongCopy>) -> Vec<LongCopy> {
    let mut inverse = Vec::from_iter(base_copies.iter().map(LongCopy::swap_sides));
    inverse.sort_by_key(|copy| copy.target_offset);
    let mut end = 0;
    inverse.retain_mut(|copy| {
        let is_new = copy.get_target_range().end > end;
        if is_new {
            *copy = copy.clip_target(&(end..u64::MAX));
            end = copy.get_target_range().end;
        }
        is_new
    });
    let (ranges, mut copies) =
        (Vec::from_iter(inverse.iter().map(LongCopy::get_target_range)), Vec::new());
    for copy in target_copies {
        let first = ranges.partition_point(|range| range.end <= copy.base_offset);
        for (range, next) in intersect_ranges(copy.get_base_range(), &ranges).zip(&inverse[first..])
        {
            let target_offset = copy.target_offset + range.start - copy.base_offset;
            copies.push(LongCopy { target_offset, ..next.clip_target(&range) });
        }
    }
    copies
}

impl Chain {
    /// Returns the long ranges of the target that the links copy from the base.
    fn list_long_copies(&self) -> Result<Vec<LongCopy>> {
        let (mut copies, length_min) = (Vec::new(), compute_min_copy_bytes(self.get_target_size()));
        self.trace_windows(|trace| {
            let fragments = trace.base_fragments.iter().filter(|fragment| !fragment.accumulates);
            let found = fragments.map(|next| LongCopy::new(trace.offset, &next.convert_to_match()));
            copies.extend(found.filter(|copy| copy.length >= length_min));
            Ok(())
        })?;
        Ok(copies)
    }
}
