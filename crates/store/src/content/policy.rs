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
    /// Option `i` is a delta against candidate `i`, and the last option is a snapshot.
    /// `estimate_sizes(n)` returns the encoded lengths of the first `n` options.
    pub fn select_base<E>(
        &self,
        policy: BasePolicy,
        estimate_sizes: impl FnOnce(usize) -> Result<Vec<u64>, E>,
    ) -> Result<Option<usize>, E> {
        let candidate_index = match policy {
            BasePolicy::SizeAware => match self.count_contenders() {
                1 => Some(0),
                option_count => return Ok(self.select_by_size(&estimate_sizes(option_count)?)),
            },
            BasePolicy::SkipDelta => {
                let base_ordinal = self.ordinal & self.ordinal.wrapping_sub(1);
                self.candidates.iter().position(|candidate| candidate.ordinal <= base_ordinal)
            }
            BasePolicy::PeriodicSnapshot => Some(0),
        };
        Ok(candidate_index.filter(|index| self.is_allowed(*index, self.delta_bytes)))
    }

    /// Returns the cost of an option, which is infinite if the option is not allowed.
    fn compute_cost(&self, option_index: usize, encoded_bytes: u64) -> f64 {
        let depth = self.candidates.len() - option_index;
        if depth > 0 && !self.is_allowed(option_index, encoded_bytes) {
            return f64::INFINITY;
        }
        let remaining_depth = (usize::from(CHAIN_DEPTH_MAX) + 1 - depth) as f64;
        encoded_bytes as f64 / (remaining_depth * remaining_depth.sqrt())
    }

    /// Returns how many options, from the first, have a chance to win.
    ///
    /// Composed links are about as long as the longest of them at least, and as their sum at most.
    /// That excludes the options near the snapshot, whose estimates are the expensive ones.
    fn count_contenders(&self) -> usize {
        let stored_lengths = self.candidates.iter().map(|candidate| candidate.stored_bytes);
        let (mut longest_bytes, mut total_bytes) = (0, 0);
        let (mut best_cost, mut contender_count) = (f64::INFINITY, 0);
        for (index, length) in [self.delta_bytes].into_iter().chain(stored_lengths).enumerate() {
            (longest_bytes, total_bytes) = (length.max(longest_bytes), total_bytes + length);
            if self.compute_cost(index, longest_bytes) <= best_cost {
                contender_count = index + 1;
            }
            best_cost = best_cost.min(self.compute_cost(index, total_bytes));
        }
        contender_count
    }

    fn select_by_size(&self, sizes: &[u64]) -> Option<usize> {
        let costs = sizes.iter().enumerate().map(|(index, size)| self.compute_cost(index, *size));
        let (index, cost) = costs.enumerate().min_by(|left, right| left.1.total_cmp(&right.1))?;
        (index < self.candidates.len() && cost.is_finite()).then_some(index)
    }
}
