//! The estimate of the round trip to a site's nodes, on which probes and hedges depend.

use std::time::Duration;

use parking_lot::Mutex;

/// One sample raises the estimate by this share of their difference, and lowers it by half.
const INCREASE_DIVISOR: u32 = 8;
/// The late reply of a node that was paused counts as this multiple of the estimate, plus the margin.
const SAMPLE_FACTOR_MAX: u32 = 4;
const SAMPLE_MARGIN: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(crate) struct RoundTrip(Mutex<Option<Duration>>);

impl RoundTrip {
    /// Returns zero before the first sample.
    pub fn get_estimate(&self) -> Duration {
        self.0.lock().unwrap_or_default()
    }

    /// Records the `duration` of a request without work, on an open connection.
    pub fn record_sample(&self, duration: Duration) {
        let mut estimate = self.0.lock();
        *estimate = Some(match *estimate {
            None => duration,
            Some(old) if duration < old => (old + duration) / 2,
            Some(old) => {
                old + (duration.min(old * SAMPLE_FACTOR_MAX + SAMPLE_MARGIN) - old)
                    / INCREASE_DIVISOR
            }
        });
    }

    /// Records the `duration` of any request, which can only lower the estimate. It may include
    /// handshakes, so it is no first sample.
    pub fn record_bound(&self, duration: Duration) {
        if self.0.lock().is_some_and(|estimate| duration < estimate) {
            self.record_sample(duration);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_the_link_but_neither_slow_work_nor_one_pause() {
        let round_trip = RoundTrip::default();
        let record = |count, record: fn(&RoundTrip, Duration), duration_ms| {
            (0..count).for_each(|_| record(&round_trip, Duration::from_millis(duration_ms)));
            (round_trip.get_estimate().as_secs_f64() * 1000.0).round() as u64
        };
        assert_eq!(record(1, RoundTrip::record_bound, 18), 0);
        assert_eq!(record(1, RoundTrip::record_sample, 1), 1);
        assert_eq!(record(40, RoundTrip::record_sample, 6), 6);
        assert_eq!(record(100, RoundTrip::record_bound, 200), 6);
        assert_eq!(record(1, RoundTrip::record_sample, 10_000), 9);
        assert_eq!(record(6, RoundTrip::record_bound, 2), 2);
    }
}
