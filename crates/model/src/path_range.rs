//! Sets of files that are contiguous in the order of their folded paths.

use serde::{Deserialize, Serialize};

/// The folded paths from `start` up to, but without, `end`, in byte order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PathRange {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
}

impl PathRange {
    fn new(start: &str, end_suffix: u8) -> Self {
        Self { start: start.into(), end: [start.as_bytes(), &[end_suffix]].concat() }
    }

    pub fn for_prefix(folded_prefix: &str) -> Self {
        // No UTF-8 text contains this byte.
        Self::new(folded_prefix, u8::MAX)
    }

    /// Returns the paths from `folded_path` on.
    pub fn starting_at(folded_path: &str) -> Self {
        Self { start: folded_path.into(), ..Self::for_prefix("") }
    }

    /// Returns the paths that start with the whole segments of `folded_prefix`: for `a/b`, that
    /// file and those under `a/b/`, but not `a/bc`.
    pub fn for_segments(folded_prefix: &str) -> Vec<Self> {
        if folded_prefix.is_empty() || folded_prefix.ends_with('/') {
            return vec![Self::for_prefix(folded_prefix)];
        }
        vec![Self::new(folded_prefix, 0), Self::for_prefix(&format!("{folded_prefix}/"))]
    }

    /// Returns `None` if no path is in both ranges.
    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let (start, end) = ((&self.start).max(&other.start), (&self.end).min(&other.end));
        (start < end).then(|| Self { start: start.clone(), end: end.clone() })
    }
}
