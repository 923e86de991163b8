//! When a parity node may report the time through which it has reconciled its sources as covered.
//!
//! A content can be handed off before it has a stripe, after the new holder's parity node has polled and
//! before the previous holder's does. The previous holder's journal normally names it, and it then holds
//! back that parity node's time. After a gap in a journal nothing names it, so a time counts only once every
//! node of the site has reconciled a poll that followed.

use tokio::time::Instant;

#[derive(Default)]
pub(super) struct GapConfirmation {
    /// When the sources were first drained after the last gap, until the site has reconciled that time.
    gap_end_time: Option<Instant>,
    /// A reconciled time of this node, and the time that the site must reconcile to confirm it. Through
    /// these the covered time advances while gaps follow each other.
    candidate: Option<(Instant, Instant)>,
}

impl GapConfirmation {
    pub fn discard_candidate(&mut self) {
        self.candidate = None;
    }

    /// Returns the time that is covered now, if that has advanced. The sources are drained, and this node
    /// has reconciled them through `own_time`, and every node of the site through `site_time`.
    pub fn confirm_time(
        &mut self,
        own_time: Instant,
        site_time: Option<Instant>,
        has_new_gap: bool,
    ) -> Option<Instant> {
        let (now, is_confirmed) = (Instant::now(), |time: Instant| Some(time) < site_time);
        if has_new_gap {
            self.gap_end_time = Some(now);
        }
        if self.gap_end_time.is_none_or(is_confirmed) {
            *self = Self::default();
            return Some(own_time);
        }
        let confirmed = self.candidate.take_if(|(_, time)| is_confirmed(*time));
        self.candidate.get_or_insert((own_time, now));
        confirmed.map(|(own_time, _)| own_time)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn covered_time_advances_with_a_gap_at_each_poll() {
        let (start_time, mut confirmation) = (Instant::now(), GapConfirmation::default());
        let mut covered_times_s = Vec::new();
        for has_gap in [false, true, true, true, true, true, false, false, false] {
            let (poll_time, interval) = (Instant::now(), Duration::from_secs(10));
            let site_time = poll_time.checked_sub(interval);
            let time = confirmation.confirm_time(poll_time, site_time, has_gap);
            covered_times_s.push(time.map(|time| (time - start_time).as_secs()));
            tokio::time::sleep(interval).await;
        }
        let expected = [Some(0), None, None, Some(10), None, Some(30), None, Some(70), Some(80)];
        assert_eq!(covered_times_s, expected);
    }
}
