//! Chooses the base of a new content among the links of its parent's chain.

use deltastore_model::limits::CHAIN_DEPTH_MAX;
use serde::{Deserialize, Serialize};

/// The stored bytes of a chain, which bound what one read touches, are at most this multiple of the
/// content's size plus `CHAIN_BYTES_ALLOWANCE`.
const CHAIN_BYTES_FACTOR: u64 = 2;
const CHAIN_BYTES_ALLOWANCE: u64 = 16 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BasePolicy {
    /// The candidate with the smallest `stored_size / (17 - resulting_depth)^1.5`.
    #[default]
    SizeAware,
    /// Subversion's binary skip-deltas: content n is based on n with its lowest set bit cleared.
    /// It gains shallower chains and is off because it stores more. Turn it on only to compare.
    /// See journal/base-selection.md.
    SkipDelta,
    /// The parent, and a snapshot when the parent is at the depth limit. It gains CPU time, since
    /// no other delta is ever made, and is off because it stores several times more for long
    /// histories. Turn it on only to compare. See journal/base-selection.md.
    PeriodicSnapshot,
}

/// A link of the parent's chain.
pub struct Candidate {
    pub ordinal: u64,
    pub stored_bytes: u64,
}

pub struct Selection<'a> {
    /// The parent first and its snapshot last.
    pub candidates: &'a [Candidate],
    pub size: u64,
    pub ordinal: u64,
    /// The length of the delta against the parent.
    pub delta_bytes: u64,
}

impl Selection<'_> {
    /// Returns whether a delta of `delta_bytes` against that candidate keeps the chain in bounds.
    pub fn is_allowed(&self, candidate_index: usize, delta_bytes: u64) -> bool {
        let links = &self.candidates[candidate_index..];
        let chain_bytes = delta_bytes + links.iter().map(|link| link.stored_bytes).sum::<u64>();
        links.len() <= usize::from(CHAIN_DEPTH_MAX)
            && chain_bytes <= CHAIN_BYTES_FACTOR * self.size + CHAIN_BYTES_ALLOWANCE
    }

    /// Returns the index of the base among the candidates, or `None` for a snapshot.
    ///
    /// `estimate_sizes` returns the length of a delta against each candidate, then of a snapshot.
    pub fn select_base<E>(
        &self,
        policy: BasePolicy,
        estimate_sizes: impl FnOnce() -> Result<Vec<u64>, E>,
    ) -> Result<Option<usize>, E> {
        let candidate_index = match policy {
            BasePolicy::SizeAware => return Ok(self.select_by_size(&estimate_sizes()?)),
            BasePolicy::SkipDelta => {
                let base_ordinal = self.ordinal & self.ordinal.wrapping_sub(1);
                self.candidates.iter().position(|candidate| candidate.ordinal <= base_ordinal)
            }
            BasePolicy::PeriodicSnapshot => Some(0),
        };
        Ok(candidate_index.filter(|index| self.is_allowed(*index, self.delta_bytes)))
    }

    fn select_by_size(&self, sizes: &[u64]) -> Option<usize> {
        let count = self.candidates.len();
        let compute_cost = |index: usize| {
            let remaining_depth = (usize::from(CHAIN_DEPTH_MAX) + 1 - (count - index)) as f64;
            sizes[index] as f64 / (remaining_depth * remaining_depth.sqrt())
        };
        (0..sizes.len())
            .filter(|index| *index == count || self.is_allowed(*index, sizes[*index]))
            .min_by(|left, right| compute_cost(*left).total_cmp(&compute_cost(*right)))
            .filter(|index| *index < count)
    }
}
