//! The paths that a command applies to.

use std::collections::{BTreeSet, HashSet};

use deltastore_model::fold_path;
use serde::{Deserialize, Serialize};

use crate::paths::list_directories;

/// A set of files and directories, relative to the workspace root. The empty path is the root.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Selection {
    keys: BTreeSet<String>,
}

/// Collects folded paths. No paths select nothing.
impl FromIterator<String> for Selection {
    fn from_iter<T: IntoIterator<Item = String>>(keys: T) -> Self {
        Self { keys: keys.into_iter().collect() }
    }
}

impl Selection {
    /// Selects `paths`, which are `/`-separated. No paths select the whole workspace.
    pub fn new<T: AsRef<str>>(paths: &[T]) -> Self {
        match paths {
            [] => Self::select_all(),
            _ => Self { keys: paths.iter().map(|path| fold_path(path.as_ref())).collect() },
        }
    }

    pub fn select_all() -> Self {
        Self { keys: BTreeSet::from([String::new()]) }
    }

    /// Returns this selection and the folded `keys`.
    pub fn add_keys(&self, keys: impl IntoIterator<Item = String>) -> Self {
        self.keys.iter().cloned().chain(keys).collect()
    }

    pub fn is_all(&self) -> bool {
        self.keys.first().is_some_and(String::is_empty)
    }

    /// Returns the selected paths, other than the root, that contain none of `keys`.
    pub fn list_unmatched<'a>(&'a self, keys: impl Iterator<Item = &'a String>) -> Vec<&'a str> {
        let matched: HashSet<_> = keys.flat_map(|key| self.find_matches(key)).collect();
        let paths = self.keys.iter().map(String::as_str);
        paths.filter(|path| !path.is_empty() && !matched.contains(path)).collect()
    }

    /// Returns a prefix of every selected key.
    pub fn get_common_prefix(&self) -> &str {
        let (Some(first), Some(last)) = (self.keys.first(), self.keys.last()) else { return "" };
        let pairs = first.chars().zip(last.chars()).take_while(|(left, right)| left == right);
        &first[..pairs.map(|(character, _)| character.len_utf8()).sum()]
    }

    /// Returns the selected paths that are `key` or one of its ancestors.
    fn find_matches<'a>(&'a self, key: &'a str) -> impl Iterator<Item = &'a str> {
        list_directories(key).chain([key]).filter(|path| self.keys.contains(*path))
    }

    pub fn contains(&self, key: &str) -> bool {
        self.is_all() || self.find_matches(key).next().is_some()
    }

    /// Returns whether `key` itself was given.
    pub fn names_path(&self, key: &str) -> bool {
        self.keys.contains(key)
    }

    /// Returns the selected paths that are below no other, folded.
    pub fn list_roots(&self) -> impl Iterator<Item = &str> {
        let is_root =
            |key: &&str| key.is_empty() || (!self.is_all() && self.find_matches(key).count() == 1);
        self.keys.iter().map(String::as_str).filter(is_root)
    }

    pub fn intersect(&self, other: &Self) -> Self {
        let own = self.list_roots().filter(|key| other.contains(key));
        own.chain(other.list_roots().filter(|key| self.contains(key))).map(String::from).collect()
    }

    /// Returns whether `key` or any path below it is selected.
    pub fn intersects(&self, key: &str) -> bool {
        self.contains(key) || {
            let prefix = format!("{key}/");
            self.keys.range(prefix.clone()..).next().is_some_and(|next| next.starts_with(&prefix))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_match_whole_segments_in_any_case() {
        let selection = Selection::new(&["Art/Hero", "art.txt"]);
        assert!(selection.contains("art/hero") && selection.contains("art/hero/a.png"));
        assert!(!selection.contains("art/hero.png") && !selection.contains("art"));
        assert!(selection.intersects("art") && !selection.intersects("ar"));
    }
}
