//! Chooses the base of a new content among the links of its parent's chain.

use deltastore_model::limits::CHAIN_DEPTH_MAX;

/// The stored bytes of a chain, which bound what one read touches, are at most this multiple of the
/// content's size plus `CHAIN_BYTES_ALLOWANCE`. The snapshots that a factor of n forces add at most
/// 1 / (n - 1) to the stored bytes.
pub(super) const CHAIN_BYTES_FACTOR: u64 = 8;
const CHAIN_BYTES_ALLOWANCE: u64 = 16 << 10;

/// A link of the parent's chain.
pub struct Candidate {
    pub rank: u8,
    pub stored_bytes: u64,
}

pub struct Selection<'a> {
    /// The parent first and its snapshot last.
    pub candidates: &'a [Candidate],
    pub size: u64,
    /// The length of the delta against the parent.
    pub delta_bytes: u64,
}

impl Selection<'_> {
    /// Returns whether a delta of `delta_bytes` against that candidate keeps the chain in bounds.
    pub fn is_allowed(&self, candidate_index: usize, delta_bytes: u64) -> bool {
        self.count_free_links(candidate_index, delta_bytes).is_some()
    }

    /// Returns how many deltas like the one against the parent would fit on top of an option, or
    /// `None` if the option itself exceeds a bound.
    fn count_free_links(&self, option_index: usize, encoded_bytes: u64) -> Option<u64> {
        let links = &self.candidates[option_index..];
        let chain_bytes = encoded_bytes + links.iter().map(|link| link.stored_bytes).sum::<u64>();
        let chain_bytes_max = CHAIN_BYTES_FACTOR * self.size + CHAIN_BYTES_ALLOWANCE;
        let rank = links.first().map_or(0, |base| base.rank.saturating_add(1));
        let free_ranks = u64::from(CHAIN_DEPTH_MAX.checked_sub(rank)?);
        let free_bytes =
            chain_bytes_max.checked_sub(chain_bytes).or(links.is_empty().then_some(0))?;
        Some(free_ranks.min(free_bytes / self.delta_bytes))
    }

    /// Returns the index of the base among the candidates, or `None` for a snapshot. That is the
    /// parent until its chain is full, and then the option with the lowest cost.
    ///
    /// Option `i` is a delta against candidate `i`, and the last option is a snapshot.
    /// `estimate_sizes(n)` returns the encoded lengths of the first `n` options.
    pub fn select_base<E>(
        &self,
        estimate_sizes: impl FnOnce(usize) -> Result<Vec<u64>, E>,
    ) -> Result<Option<usize>, E> {
        if self.is_allowed(0, self.delta_bytes) {
            return Ok(Some(0));
        }
        Ok(self.select_by_size(&estimate_sizes(self.count_contenders())?))
    }

    /// Returns the cost of an option, which is infinite if the option is not allowed.
    fn compute_cost(&self, option_index: usize, encoded_bytes: u64) -> f64 {
        self.count_free_links(option_index, encoded_bytes).map_or(f64::INFINITY, |link_count| {
            let capacity = (link_count + 1) as f64;
            encoded_bytes as f64 / (capacity * capacity.sqrt())
        })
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
