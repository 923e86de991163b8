//! Sets of files that are described by directories with exceptions, such as what a token may read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{PathRange, PathSet};

/// Each key is the folded path of one file, or of a directory with its final `/`; `""` is the root.
/// The longest key that covers a file says whether it is included. Without one, it is not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PathRights(BTreeMap<String, bool>);

fn is_directory(key: &str) -> bool {
    key.is_empty() || key.ends_with('/')
}

impl PathRights {
    /// Returns the keys that start with the folded `prefix`, in ascending order.
    pub fn list_keys<'a>(&'a self, prefix: &str) -> impl Iterator<Item = (&'a str, bool)> {
        let entries = self.0.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        entries
            .map(|(key, value)| (&**key, *value))
            .take_while(move |(key, _)| key.starts_with(prefix))
    }

    pub(crate) fn insert_key(&mut self, key: &str, value: bool) {
        self.0.insert(key.into(), value);
    }

    /// Returns the value of the innermost directory of the folded `prefix`.
    pub fn contains_directory(&self, prefix: &str) -> bool {
        let ends = prefix.rmatch_indices('/').map(|(index, _)| index + 1);
        ends.chain([0]).find_map(|end| self.0.get(&prefix[..end])) == Some(&true)
    }

    /// Returns the value of `key`, which may be absent.
    pub fn contains(&self, key: &str) -> bool {
        self.0.get(key).copied().unwrap_or_else(|| self.contains_directory(key))
    }

    /// Returns whether every path that starts with the folded `prefix` is included.
    pub fn contains_all(&self, prefix: &str) -> bool {
        self.contains_directory(prefix) && self.list_keys(prefix).all(|(_, value)| value)
    }

    /// Returns whether some path that starts with the folded `prefix` is included.
    pub fn contains_any(&self, prefix: &str) -> bool {
        self.contains_directory(prefix) || self.list_keys(prefix).any(|(_, value)| value)
    }

    /// Gives `value` to everything in the folded `path`. Without a final `/`, that is a file too.
    pub fn set_value(&mut self, path: &str, value: bool) {
        let root = Self([(String::new(), value)].into());
        if is_directory(path) {
            return self.replace_subtree(path, root);
        }
        self.0.insert(path.into(), value);
        self.replace_subtree(&format!("{path}/"), root);
    }

    /// Returns the part in the folded `directory`, relative to it.
    pub fn get_subtree(&self, directory: &str) -> Self {
        let keys = self.list_keys(directory).map(|(key, value)| (&key[directory.len()..], value));
        let keys = [("", self.contains_directory(directory))].into_iter().chain(keys);
        Self(keys.map(|(key, value)| (key.into(), value)).collect())
    }

    /// The inverse of `get_subtree`.
    fn replace_subtree(&mut self, directory: &str, subtree: Self) {
        for key in Vec::from_iter(self.list_keys(directory).map(|(key, _)| key.to_owned())) {
            self.0.remove(&key);
        }
        self.0.insert(directory.into(), false);
        self.0
            .extend(subtree.0.into_iter().map(|(key, value)| (format!("{directory}{key}"), value)));
    }

    /// Returns the files for whose two values `is_included` is true, without redundant keys.
    pub fn combine_with(&self, other: &Self, is_included: fn(bool, bool) -> bool) -> Self {
        let mut combined = Self::default();
        // A directory precedes its contents.
        for key in BTreeSet::from_iter(self.0.keys().chain(other.0.keys())) {
            let value = is_included(self.contains(key), other.contains(key));
            if value != combined.contains(key) {
                combined.0.insert(key.clone(), value);
            }
        }
        combined
    }

    pub fn to_path_set(&self) -> PathSet {
        let mut bounds = BTreeMap::new();
        // The ranges are nested or disjoint. An inner or a later one replaces an equal bound.
        for (key, &value) in &self.0 {
            let range = PathRange::for_segments(key).swap_remove(0);
            let outer_value =
                bounds.range(..=range.end.clone()).next_back().map(|(_, value)| *value);
            bounds.insert(range.start, value);
            bounds.insert(range.end, outer_value.unwrap_or(false));
        }
        let pairs = bounds.iter().zip(bounds.keys().skip(1)).filter(|((_, value), _)| **value);
        pairs
            .map(|((start, _), end)| PathRange { start: start.clone(), end: end.clone() })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PathFilter;
    use crate::RightsDetail::AllKeys;

    const RIGHTS: [&str; 8] = ["", "a", "a/", "a.b", "a/b", "a/b/", "a/b/c", "ab"];
    const PATHS: [&str; 10] =
        ["a", "a.b", "a.b/c", "a/a", "a/b", "a/b.c", "a/b/c", "a/b/c/d", "a/b/d", "b"];

    #[test]
    fn last_value_decides_in_every_representation() {
        let steps =
            Vec::from_iter(RIGHTS.iter().flat_map(|right| [(*right, true), (*right, false)]));
        for index in 0..steps.len().pow(3) {
            let sequence =
                [0, 1, 2].map(|digit| steps[index / steps.len().pow(digit) % steps.len()]);
            let mut rights = PathRights::default();
            sequence.iter().for_each(|(right, value)| rights.set_value(right, *value));
            let reduced = rights.combine_with(&PathRights::default(), |left, _| left);
            for path in PATHS {
                let covers_path = |(right, _): &&(&str, bool)| {
                    PathSet::from_iter(PathRange::for_segments(right)).contains(path)
                };
                let expected = sequence.iter().rfind(covers_path).is_some_and(|step| step.1);
                let actual = [
                    rights.contains(path),
                    rights.to_path_set().contains(path),
                    reduced.to_path_set().contains(path),
                    PathFilter::default().list_rights(&rights, path, AllKeys).0.contains(path),
                    path.strip_prefix("a/")
                        .map_or(expected, |rest| rights.get_subtree("a/").contains(rest)),
                ];
                assert_eq!(actual, [expected; 5], "{sequence:?} {path}");
                assert!(expected || !rights.contains_all(&path[..1]), "{sequence:?} {path}");
                assert!(!expected || rights.contains_any(&path[..1]), "{sequence:?} {path}");
            }
        }
    }
}
