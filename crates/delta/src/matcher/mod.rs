//! Finds the matches of a target window in a base, in three stages:
//!
//! 1. `sparse` finds long copies anywhere in the base.
//! 2. `align` assigns a diagonal of the nearby base to every byte between those copies.
//! 3. `classify` codes each aligned range as copies, adds or literals.
//!
//! The cost of stages 2 and 3 is proportional to the bytes that stage 1 leaves unmatched.
//! `journal/decisions/delta-matching.md` and `save-stages.md` have the measurements behind the constants.

mod align;
mod base;
mod classify;
mod compare;
mod effort;
mod owned;
mod section;
mod sparse;
mod trial;

pub(crate) use compare::{MULTIPLIER, load_word};
pub(crate) use effort::Effort;
pub(crate) use owned::OwnedMatcher;

use crate::compression::is_random;
use crate::error::Result;
use crate::instruction::{Match, push_match};
use crate::source::ReadAt;
use crate::window::WindowContents;
use align::{Aligner, DenseIndex, Reference};
use base::Base;
use classify::{Classifier, CostModel};
use deltastore_scheduler::map_in_parallel;
use effort::{Alignment, is_related};
use section::{Section, find_main_diagonal};
use sparse::SparseIndex;
use std::ops::Range;
use std::sync::Arc;
use trial::is_alignment_useful;

/// Shorter copies are only candidates for the alignment.
const ANCHOR_BYTES_MIN: usize = 128;

pub(crate) struct Matcher<'a> {
    base: Base<'a>,
    index: Arc<SparseIndex>,
    effort: Effort,
}

impl<'a> Matcher<'a> {
    pub fn new(source: &'a dyn ReadAt, effort: Effort) -> Result<Self> {
        let base = Base::load(source)?;
        let index = Arc::new(SparseIndex::build(&base)?);
        Ok(Self { base, index, effort })
    }

    /// Returns the copies of the first stage for `target`, the window at `offset`.
    pub fn find_copies(&self, target: &[u8], offset: u64) -> Result<Vec<Match>> {
        self.index.find_matches(&mut self.base.create_cursor(), target, offset)
    }

    /// Matches `target`, the window at `offset`.
    pub fn match_window<'b>(&self, target: &'b [u8], offset: u64) -> Result<WindowContents<'b>> {
        let copies = self.find_copies(target, offset)?;
        let alignment = self.effort.choose_alignment(&copies, target.len());
        if alignment == Alignment::Never {
            return Ok(create_unaligned_contents(target, copies));
        }
        let diagonal = find_main_diagonal(&copies).unwrap_or(offset as i64);
        let section_bytes = self.effort.get_section_bytes();
        let align_section = |start: usize| {
            let range = start..target.len().min(start + section_bytes);
            let section = Section::new(target, &copies, range, offset, diagonal);
            let matches = self.align_section(&section, &copies, alignment)?;
            Result::Ok((start, matches))
        };
        let (mut matches, mut differences) = (Vec::new(), Vec::new());
        for (start, found) in
            map_in_parallel((0..target.len()).step_by(section_bytes), align_section)?
        {
            let Some((found, found_differences)) = found else {
                return Ok(create_unaligned_contents(target, copies));
            };
            for next in found {
                push_match(&mut matches, Match { start: start + next.start, ..next });
            }
            differences.extend(found_differences);
        }
        Ok(WindowContents::new(target, matches, differences))
    }

    /// Returns the matches and differences of `section`, or `None` if its trial fails.
    fn align_section(
        &self,
        Section { target, copies, offset, diagonal }: &Section,
        window_copies: &[Match],
        alignment: Alignment,
    ) -> Result<Option<(Vec<Match>, Vec<u8>)>> {
        let range = self.choose_reference(*diagonal, target.len());
        let (anchors, gaps) = split_at_anchors(target, copies, &range);
        let gap_bytes: usize = gaps.iter().map(Range::len).sum();
        if gap_bytes == 0 {
            return Ok(Some((copies.clone(), Vec::new())));
        }
        let bytes = self.base.read_range(range.clone())?;
        let reference = Reference { bytes: &bytes, offset: range.start };
        let index = DenseIndex::build(reference, window_copies, gap_bytes);
        let aligner = Aligner::new(reference, target, index, copies, self.effort.get_first_step());
        let cost_model = CostModel::estimate(target, &gaps);
        let gaps = attach_diagonals(gaps, &anchors, *offset);
        if alignment == Alignment::AfterTrial
            && !is_alignment_useful(aligner.clone(), cost_model, &gaps)
        {
            return Ok(None);
        }
        let align_group = |group: Vec<(Gap, Option<Match>)>| {
            let mut classifier = Classifier::new(reference, target, cost_model);
            let (mut aligner, mut matches) = (aligner.clone(), Vec::new());
            for ((gap, diagonals), anchor) in group {
                aligner.align_gap(gap, diagonals, &mut |segment| {
                    classifier.classify_segment(segment, &mut matches);
                });
                anchor.into_iter().for_each(|anchor| push_match(&mut matches, anchor));
            }
            Result::Ok(matches)
        };
        let group_bytes = self.effort.get_group_bytes();
        let (groups, mut matches) = (group_gaps(gaps, &anchors, group_bytes), Vec::new());
        for next in map_in_parallel(groups, align_group)?.into_iter().flatten() {
            push_match(&mut matches, next);
        }
        let differences = reference.compute_differences(target, &matches);
        Ok(Some((matches, differences)))
    }

    /// Returns the range of the base around `length` bytes on `diagonal`.
    fn choose_reference(&self, diagonal: i64, length: usize) -> Range<u64> {
        let margin_bytes = self.effort.get_margin_bytes();
        let length = self.base.size.min(length as u64 + 2 * margin_bytes as u64);
        let start = (diagonal - margin_bytes).clamp(0, (self.base.size - length) as i64);
        start as u64..start as u64 + length
    }
}

/// Drops the copies of an unrelated window that are too short to be more than coincidence. A window
/// without any can become part of a snapshot as it is.
fn create_unaligned_contents(target: &[u8], mut copies: Vec<Match>) -> WindowContents<'_> {
    if !is_related(&copies, target.len()) {
        copies.retain(|copy| copy.length >= ANCHOR_BYTES_MIN);
    }
    WindowContents::new(target, copies, Vec::new())
}

/// A range to align, with the diagonals of the anchors before and after it.
pub(crate) type Gap = (Range<usize>, [i64; 2]);

fn attach_diagonals(gaps: Vec<Range<usize>>, anchors: &[Match], offset: u64) -> Vec<Gap> {
    let mut diagonal = offset as i64;
    let attach = |(index, gap)| {
        let next_diagonal = anchors.get(index).map_or(diagonal, Match::get_diagonal);
        (gap, [std::mem::replace(&mut diagonal, next_diagonal), next_diagonal])
    };
    gaps.into_iter().enumerate().map(attach).collect()
}

/// Returns `gaps` in groups of about `group_bytes`, each gap with the anchor after it.
fn group_gaps(
    gaps: Vec<Gap>,
    anchors: &[Match],
    group_bytes: usize,
) -> Vec<Vec<(Gap, Option<Match>)>> {
    let (mut groups, mut group, mut byte_count) = (Vec::new(), Vec::new(), 0);
    for (index, (mut gap, diagonals)) in gaps.into_iter().enumerate() {
        while gap.len() / 2 > group_bytes {
            group.push(((gap.start..gap.start + group_bytes, diagonals), None));
            groups.push(std::mem::take(&mut group));
            (gap.start, byte_count) = (gap.start + group_bytes, 0);
        }
        byte_count += gap.len();
        group.push(((gap, diagonals), anchors.get(index).copied()));
        if byte_count >= group_bytes {
            groups.push(std::mem::take(&mut group));
            byte_count = 0;
        }
    }
    groups.extend((!group.is_empty()).then_some(group));
    groups
}

/// Returns the copies that are final, and the range to align before each and after the last.
/// The range is empty if it is new random data, in which the alignment would find nothing.
fn split_at_anchors(
    target: &[u8],
    copies: &[Match],
    reference: &Range<u64>,
) -> (Vec<Match>, Vec<Range<usize>>) {
    let create_gap = |gap: Range<usize>, has_copies: bool| {
        if !has_copies && is_random(&target[gap.clone()]) { gap.end..gap.end } else { gap }
    };
    let (mut anchors, mut gaps) = (Vec::new(), Vec::new());
    let (mut gap_start, mut has_copies) = (0, false);
    for copy in copies {
        let is_inside = reference.start <= copy.base_offset
            && copy.base_offset + copy.length as u64 <= reference.end;
        if is_inside && copy.length < ANCHOR_BYTES_MIN {
            has_copies = true;
        } else {
            gaps.push(create_gap(gap_start..copy.start, has_copies));
            anchors.push(*copy);
            (gap_start, has_copies) = (copy.get_end(), false);
        }
    }
    gaps.push(create_gap(gap_start..target.len(), has_copies));
    (anchors, gaps)
}
