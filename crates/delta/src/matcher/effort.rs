//! Decides which windows go through the alignment, which costs ten times as much as the first stage.

use crate::compression::FAST_LEVEL_MAX;
use crate::encode::EncodeOptions;
use crate::instruction::Match;
use crate::window::WINDOW_BYTES;

/// A window has dense edits if its copies are shorter than this on average,
const DENSE_COPY_BYTES_MAX: usize = 2 << 10;
/// and may have them if more than 1 / `DENSE_GAP_DIVISOR` of it is unmatched.
const DENSE_GAP_DIVISOR: usize = 32;
/// A window is new content, not edited content, if less than 1 / `RELATED_COPY_DIVISOR` is copied.
const RELATED_COPY_DIVISOR: usize = 16;
/// A trial would add too much to the alignment of fewer bytes.
const TRIAL_GAP_BYTES_MIN: usize = 128 << 10;

#[derive(Clone, Copy)]
pub(crate) enum Effort {
    /// For a save of several windows: only those with dense edits.
    DenseEdits,
    /// For a save of one window: all but a long range of new content.
    AllEdits,
    /// For recompression.
    Everything,
    /// For token forms, which match only in short pieces around an edit, but near its diagonal.
    Tokens,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Alignment {
    Never,
    /// Long gaps are either dense edits that left no copy, or new content.
    AfterTrial,
    Always,
}

fn count_copied_bytes(copies: &[Match]) -> usize {
    copies.iter().map(|copy| copy.length).sum()
}

pub(super) fn is_related(copies: &[Match], length: usize) -> bool {
    count_copied_bytes(copies) * RELATED_COPY_DIVISOR >= length
}

impl Effort {
    pub fn select(target_size: u64, options: &EncodeOptions) -> Self {
        if options.compression_level > FAST_LEVEL_MAX {
            Self::Everything
        } else if target_size <= WINDOW_BYTES as u64 {
            Self::AllEdits
        } else {
            Self::DenseEdits
        }
    }

    /// Returns how far the reference extends on each side of the base range that corresponds to a
    /// section.
    pub(super) fn get_margin_bytes(self) -> i64 {
        if let Self::Tokens = self { 32 << 10 } else { 512 << 10 }
    }

    /// Returns how much of a window is aligned at a time. With the reference and the index, a short
    /// section stays in a core's cache.
    pub(super) fn get_section_bytes(self) -> usize {
        if let Self::Tokens = self { 128 << 10 } else { WINDOW_BYTES }
    }

    /// Returns how many bytes of a section's gaps one thread aligns. A save of one or two windows
    /// would otherwise wait up to 20 ms for one.
    pub(super) fn get_group_bytes(self) -> usize {
        if let Self::AllEdits | Self::DenseEdits = self { 64 << 10 } else { WINDOW_BYTES }
    }

    /// Returns the step of the alignment just after a match.
    pub(super) fn get_first_step(self) -> usize {
        if let Self::Tokens = self { 2 } else { 1 }
    }

    /// `copies` are those of the first stage, for a window of `length`.
    pub(super) fn choose_alignment(self, copies: &[Match], length: usize) -> Alignment {
        let copied_bytes = count_copied_bytes(copies);
        let gap_bytes = length - copied_bytes;
        match self {
            Self::AllEdits if gap_bytes >= TRIAL_GAP_BYTES_MIN => Alignment::AfterTrial,
            Self::AllEdits | Self::Everything | Self::Tokens => Alignment::Always,
            Self::DenseEdits if !is_related(copies, length) => Alignment::Never,
            Self::DenseEdits if gap_bytes * DENSE_GAP_DIVISOR > length => Alignment::AfterTrial,
            Self::DenseEdits if copied_bytes < copies.len() * DENSE_COPY_BYTES_MAX => {
                Alignment::Always
            }
            Self::DenseEdits => Alignment::Never,
        }
    }
}
