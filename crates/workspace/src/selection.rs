//! The paths that a command applies to.

use std::collections::{BTreeSet, HashSet};

use deltastore_model::fold_path;
use serde::{Deserialize, Serialize};

use crate::paths::list_directories;
use crate::paths::{find_common_prefix, join_path};

/// Starts an excluded path in the stored form. No path contains it.
const EXCLUSION_MARK: char = '\\';

/// A set of files and directories, relative to the workspace root. The empty path is the root.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<String>", into = "Vec<String>")]
pub struct Selection {
    keys: BTreeSet<String>,
    /// The paths below `keys` that an access rule denies. The innermost path of both sets decides.
    excluded: BTreeSet<String>,
}

impl From<Vec<String>> for Selection {
    fn from(stored: Vec<String>) -> Self {
        let excluded = stored.iter().filter_map(|key| key.strip_prefix(EXCLUSION_MARK));
        let excluded = excluded.map(String::from).collect();
        Self {
            keys: stored.into_iter().filter(|key| !key.starts_with(EXCLUSION_MARK)).collect(),
            excluded,
        }
    }
}

impl From<Selection> for Vec<String> {
    fn from(Selection { keys, excluded }: Selection) -> Self {
        keys.into_iter()
            .chain(excluded.iter().map(|key| format!("{EXCLUSION_MARK}{key}")))
            .collect()
    }
}

/// Collects folded paths. No paths select nothing.
impl FromIterator<String> for Selection {
    fn from_iter<T: IntoIterator<Item = String>>(keys: T) -> Self {
        Self { keys: keys.into_iter().collect(), excluded: BTreeSet::new() }
    }
}

impl Selection {
    /// Selects `paths`, which are `/`-separated. No paths select the whole workspace.
    pub fn new<T: AsRef<str>>(paths: &[T]) -> Self {
        match paths {
            [] => Self::select_all(),
            _ => paths.iter().map(|path| fold_path(path.as_ref())).collect(),
        }
    }

    pub fn select_all() -> Self {
        Self::from_iter([String::new()])
    }

    /// Selects the paths whose innermost one of `keys` satisfies `is_selected`.
    pub fn from_boundaries<'a>(
        keys: impl Iterator<Item = &'a str>,
        is_selected: impl Fn(&str) -> bool,
    ) -> Self {
        let mut selection = Self::default();
        // A directory precedes its contents.
        for key in BTreeSet::from_iter(keys) {
            match (selection.contains(key), is_selected(key)) {
                (false, true) => selection.keys.insert(key.into()),
                (true, false) => selection.excluded.insert(key.into()),
                _ => false,
            };
        }
        selection
    }

    /// Returns this selection and the folded `keys`.
    pub fn add_keys(&self, keys: impl IntoIterator<Item = String>) -> Self {
        let mut added = Self::from_iter(keys);
        added.excluded = self.excluded.iter().filter(|key| !added.contains(key)).cloned().collect();
        added.keys.extend(self.keys.iter().cloned());
        added
    }

    fn has_root(&self) -> bool {
        self.keys.first().is_some_and(String::is_empty)
    }

    pub fn is_all(&self) -> bool {
        self.has_root() && self.excluded.is_empty()
    }

    /// Returns the selected paths, other than the root, that contain none of `keys`.
    pub fn list_unmatched<'a>(&'a self, keys: impl Iterator<Item = &'a String>) -> Vec<&'a str> {
        let matched: HashSet<_> = keys.flat_map(|key| self.find_matches(key)).collect();
        let paths = self.keys.iter().map(String::as_str);
        paths.filter(|path| !path.is_empty() && !matched.contains(path)).collect()
    }

    /// Returns a prefix of every selected key.
    pub fn get_common_prefix(&self) -> &str {
        find_common_prefix(&self.keys)
    }

    /// Returns the selected paths that are `key` or one of its ancestors.
    fn find_matches<'a>(&'a self, key: &'a str) -> impl Iterator<Item = &'a str> {
        list_directories(key).chain([key]).filter(|path| self.keys.contains(*path))
    }

    pub fn contains(&self, key: &str) -> bool {
        if self.excluded.is_empty() {
            return self.has_root() || self.find_matches(key).next().is_some();
        }
        let is_boundary = |path: &&str| self.keys.contains(*path) || self.excluded.contains(*path);
        let innermost = list_directories(key).chain([key]).rfind(is_boundary);
        innermost.map_or(self.has_root(), |path| self.keys.contains(path))
    }

    /// Returns whether `key` and every path below it are selected.
    pub fn contains_all(&self, key: &str) -> bool {
        let prefix = join_path(key, "");
        let next_excluded = self.excluded.range(prefix.clone()..).next();
        self.contains(key) && next_excluded.is_none_or(|next| !next.starts_with(&prefix))
    }

    /// Returns whether `key` itself was given.
    pub fn names_path(&self, key: &str) -> bool {
        self.keys.contains(key)
    }

    /// Returns the selected paths that are below no other, folded. They may have excluded parts.
    pub fn list_roots<'a>(&'a self) -> impl Iterator<Item = &'a str> {
        // The earlier roots that are prefixes of the key as strings, such as `a` and `a.b` of `a.b/c`.
        let mut prefixes = Vec::<&str>::new();
        let is_root = move |key: &&'a str| {
            while prefixes.pop_if(|prefix| !key.starts_with(*prefix)).is_some() {}
            let is_ancestor = |root: &&str| root.is_empty() || key[root.len()..].starts_with('/');
            let is_root = !prefixes.iter().any(is_ancestor);
            prefixes.extend(is_root.then_some(*key));
            is_root
        };
        self.keys.iter().map(String::as_str).filter(is_root)
    }

    pub fn intersect(&self, other: &Self) -> Self {
        if other.is_all() && self.excluded.is_empty() {
            return self.list_roots().map(String::from).collect();
        }
        let sets = [&self.keys, &self.excluded, &other.keys, &other.excluded];
        let keys = sets.into_iter().flatten().map(String::as_str);
        Self::from_boundaries(keys, |key| self.contains(key) && other.contains(key))
    }

    /// Returns the selected paths that `readable` excludes, unless it also lacks a selected root.
    pub fn list_denied(&self, readable: &Self) -> Vec<String> {
        let has_roots = self.list_roots().all(|root| readable.contains(root));
        readable.excluded.iter().filter(|key| has_roots && self.contains(key)).cloned().collect()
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
    fn roots_are_the_paths_below_no_other() {
        let keys = ["", "a", "a b", "a b/c", "a.b", "a.b/c", "a/b", "a/b/c", "a/bc", "ab"];
        for mask in 0..1 << keys.len() {
            let chosen = (0..keys.len()).filter(|index| mask >> index & 1 == 1);
            let selection = Selection::from_iter(chosen.map(|index| keys[index].to_owned()));
            let expected = Selection::from_boundaries(keys.into_iter(), |k| selection.contains(k));
            assert!(selection.list_roots().eq(&expected.keys), "{selection:?}");
            assert_eq!(selection.intersect(&Selection::select_all()), expected);
        }
    }

    #[test]
    fn paths_match_whole_segments_in_any_case() {
        let selection = Selection::new(&["Art/Hero", "art.txt"]);
        assert!(selection.contains("art/hero") && selection.contains("art/hero/a.png"));
        assert!(!selection.contains("art/hero.png") && !selection.contains("art"));
        assert!(selection.intersects("art") && !selection.intersects("ar"));
    }

    #[test]
    fn innermost_boundary_decides_also_after_storage() {
        let boundaries = ["", "art/secret", "art/secret/shared"].into_iter();
        let selection = Selection::from_boundaries(boundaries, |key| key != "art/secret");
        let stored: Selection =
            postcard::from_bytes(&postcard::to_stdvec(&selection).unwrap()).unwrap();
        let keys = ["a", "art/a", "art/secret/a", "art/secret/shared/a", "art/secrets"];
        let select = |selection: &Selection| keys.map(|key| selection.contains(key));
        assert_eq!(select(&stored), [true, true, false, true, true]);
        assert_eq!(
            select(&stored.intersect(&Selection::new(&["art"]))),
            [false, true, false, true, true]
        );
        assert!(!stored.is_all() && stored.add_keys(["art".into()]).is_all());
        assert_eq!(Vec::from_iter(stored.list_roots()), [""]);
        let old_form = postcard::to_stdvec(&BTreeSet::from(["art"])).unwrap();
        assert_eq!(postcard::to_stdvec(&Selection::new(&["art"])).unwrap(), old_form);
    }
}
