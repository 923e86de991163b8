//! A sparse histogram that can be merged and serialized.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Values are rounded up to this many significant bits, an error under 1%.
const SIGNIFICANT_BITS: u32 = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Histogram {
    counts: BTreeMap<u64, u64>,
}

impl Histogram {
    pub fn record_value(&mut self, value: u64) {
        let dropped_bits = (u64::BITS - value.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.counts.entry(value | ((1 << dropped_bits) - 1)).or_default() += 1;
    }

    pub fn merge_from(&mut self, other: &Self) {
        for (value, count) in &other.counts {
            *self.counts.entry(*value).or_default() += count;
        }
    }

    pub fn get_count(&self) -> u64 {
        self.counts.values().sum()
    }

    /// Returns the smallest value that at least `quantile` of the values do not exceed, divided by
    /// 1,000 (microseconds to milliseconds); NaN if there are no values.
    pub fn get_quantile_in_thousands(&self, quantile: f64) -> f64 {
        let rank = (quantile * self.get_count() as f64).ceil() as u64;
        let mut seen_count = 0;
        let entry = self.counts.iter().find(|(_, count)| {
            seen_count += **count;
            seen_count >= rank
        });
        entry.map_or(f64::NAN, |(value, _)| *value as f64 / 1000.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_merged_histograms_are_never_understated() {
        let (mut even, mut odd) = (Histogram::default(), Histogram::default());
        for value in 1..=100_000 {
            if value % 2 == 0 { &mut even } else { &mut odd }.record_value(value);
        }
        let text = serde_json::to_string(&odd).unwrap();
        even.merge_from(&serde_json::from_str(&text).unwrap());
        for (quantile, expected) in [(0.5, 50.0), (0.99, 99.0), (1.0, 100.0)] {
            let actual = even.get_quantile_in_thousands(quantile);
            assert!((expected..expected * 1.01).contains(&actual), "actual={actual}");
        }
        assert!(Histogram::default().get_quantile_in_thousands(0.5).is_nan());
    }
}
