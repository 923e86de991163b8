//! Limits the small requests in progress while most of them are slow. This node's processor may then
//! be idle, while a catalog replica or a disk has a queue that would grow until requests time out.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use deltastore_model::Result;

use super::budget::Budget;

/// A small request whose reply takes longer than this to begin is slow.
const SLOW_DURATION: Duration = Duration::from_secs(1);
/// The completed requests from which a majority of slow ones is concluded.
const SAMPLE_COUNT_MIN: usize = 16;
/// This many are always admitted, so that a slow disk or WAN still has full batches.
const CEILING_MIN: usize = 64;

/// The small requests of one kind whose replies have not begun. Transfers last long on an idle
/// node too, and do not count.
pub(super) struct PendingRequests {
    budget: Budget,
    ceiling: AtomicUsize,
    completed_count: AtomicUsize,
    slow_count: AtomicUsize,
}

impl PendingRequests {
    pub fn new(name: &'static str, limit: usize) -> Self {
        let (completed_count, slow_count) = Default::default();
        Self {
            budget: Budget::new(name, limit),
            ceiling: limit.into(),
            completed_count,
            slow_count,
        }
    }

    pub fn begin_request(&self) -> Result<()> {
        self.budget.acquire(1, self.ceiling.load(Relaxed))
    }

    pub fn end_request(&self, duration: Duration) {
        self.budget.release(1);
        self.completed_count.fetch_add(1, Relaxed);
        if duration > SLOW_DURATION {
            self.slow_count.fetch_add(1, Relaxed);
        }
    }

    pub fn adjust_ceiling(&self) {
        let (ceiling, pending_count) = (self.ceiling.load(Relaxed), self.budget.get_used());
        let has_sample = self.completed_count.load(Relaxed) >= SAMPLE_COUNT_MIN;
        let is_slow = has_sample
            && 2 * self.slow_count.swap(0, Relaxed) > self.completed_count.swap(0, Relaxed);
        let next_ceiling = if pending_count < CEILING_MIN / 2 {
            self.budget.limit
        } else if is_slow {
            (ceiling.min(pending_count) * 3 / 4).max(CEILING_MIN)
        } else if has_sample {
            ceiling + ceiling / 16
        } else {
            ceiling
        };
        self.ceiling.store(next_ceiling.min(self.budget.limit), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_majority_lowers_the_ceiling_until_the_backlog_ends() {
        let pending = PendingRequests::new("count", 1000);
        let fill_budget = || std::iter::from_fn(|| pending.begin_request().ok()).count();
        let end_requests = |fast_count, slow_count| {
            (0..fast_count).for_each(|_| pending.end_request(Duration::ZERO));
            (0..slow_count).for_each(|_| pending.end_request(2 * SLOW_DURATION));
            pending.adjust_ceiling();
            fill_budget();
            pending.ceiling.load(Relaxed)
        };
        assert_eq!(fill_budget(), 1000);
        assert_eq!(end_requests(100, 100), 1000);
        assert_eq!(end_requests(0, 200), 600);
        assert_eq!(end_requests(0, 760), CEILING_MIN);
        assert_eq!(end_requests(20, 0), CEILING_MIN + 4);
        assert_eq!(end_requests(0, CEILING_MIN), 1000);
    }
}
