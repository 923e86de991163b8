//! Aligns a sample of a window's gaps, to find out whether aligning all of them saves bytes.
//!
//! New content resembles the base in short pieces. Aligning it is slow, saves almost nothing over
//! compression, and leaves thousands of instructions that every later read has to fold.

use super::Gap;
use super::align::Aligner;
use super::classify::{Classifier, CostModel};
use crate::encode::EncodeOptions;
use crate::encoding::Header;
use crate::instruction::Match;
use crate::window::WindowContents;

const PIECE_BYTES: usize = 4 << 10;
const SAMPLE_BYTES: usize = 32 << 10;
/// Above 0, because so short a sample compresses worse than the whole gaps do.
const SAVING_PERCENT_MIN: usize = 20;

pub(super) fn is_alignment_useful(mut aligner: Aligner, model: CostModel, gaps: &[Gap]) -> bool {
    let (reference, target) = (aligner.reference, aligner.target);
    let gap_bytes: usize = gaps.iter().map(|(gap, _)| gap.len()).sum();
    let pieces = gaps.iter().flat_map(|(gap, diagonals)| {
        let starts = gap.clone().step_by(PIECE_BYTES);
        starts.map(|start| (start..gap.end.min(start + PIECE_BYTES), *diagonals))
    });
    let mut classifier = Classifier::new(reference, target, model);
    let (mut sample, mut matches) = (Vec::new(), Vec::new());
    for (piece, diagonals) in pieces.step_by(gap_bytes.div_ceil(SAMPLE_BYTES)) {
        let mut piece_matches = Vec::new();
        aligner.align_gap(piece.clone(), diagonals, &mut |segment| {
            classifier.classify_segment(segment, &mut piece_matches);
        });
        let move_to_sample =
            |found: Match| Match { start: found.start - piece.start + sample.len(), ..found };
        matches.extend(piece_matches.into_iter().map(move_to_sample));
        sample.extend_from_slice(&target[piece]);
    }
    let compute_length = |matches: Vec<Match>| {
        let header = Header::new(false, sample.len() as u64);
        let differences = reference.compute_differences(&sample, &matches);
        let contents = WindowContents::new(&sample, matches, differences);
        let window = contents.serialize(header, 0, &EncodeOptions::FAST);
        window.prefix.len() + window.body.len()
    };
    100 * compute_length(matches) <= (100 - SAVING_PERCENT_MIN) * compute_length(Vec::new())
}
