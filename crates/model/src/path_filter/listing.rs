//! Expands a part of a filter into `PathRights`, with bounded work.

use std::collections::BTreeSet;

use super::{Directory, PathFilter, Position};
use crate::PathRights;
use crate::limits::PATH_BYTES_MAX;

/// The budget of one expansion. A key costs its bytes, and an entry `ENTRY_COST` and 1 for each position.
const COST_MAX: usize = 16 << 20;
const ENTRY_COST: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub enum RightsDetail {
    AllKeys,
    /// Omits the keys inside included directories.
    OuterKeys,
}

struct Expansion<'a> {
    filter: &'a PathFilter,
    bounds: &'a PathRights,
    prefix: &'a str,
    detail: RightsDetail,
    /// The sorted positions of the directories that are being visited.
    ancestors: Vec<Vec<Position>>,
    rights: PathRights,
    cost: usize,
    is_complete: bool,
}

impl<'a> Expansion<'a> {
    fn insert_key(&mut self, key: &str, value: bool) {
        self.cost += key.len();
        self.rights.insert_key(key, value);
    }

    /// Returns the entries of the directory `path` that may have another value than it.
    fn list_names(&self, path: &str, directory: &Directory) -> BTreeSet<&'a str> {
        let start = self.prefix.get(path.len()..).unwrap_or_default();
        if let Some((name, _)) = start.split_once('/') {
            return [name].into();
        }
        let key_prefix = [path, start].concat();
        let keys = self.bounds.list_keys(&key_prefix);
        let mut names = BTreeSet::from_iter(
            keys.filter_map(|(key, _)| key[path.len()..].split_terminator('/').next()),
        );
        for &position in directory.positions.iter().filter(|_| self.bounds.contains_directory(path))
        {
            let children = self.filter.list_children(position, start).map(|(name, _)| name);
            names.extend(children.take_while(|name| name.starts_with(start)));
        }
        names
    }

    /// Adds the keys of the directory `path`. `outer_value` is that of its parent.
    fn visit_directory(&mut self, path: &str, mut directory: Directory, outer_value: bool) {
        directory.positions.sort_unstable();
        let value = self.bounds.contains_directory(path) && !directory.is_excluded;
        let is_selected = path.starts_with(self.prefix);
        // A branch inside its own source repeats that source without end, but holds it only once.
        let is_repeated =
            self.ancestors.contains(&directory.positions) && self.bounds.contains_all(path);
        let is_last = is_repeated
            || !self.bounds.contains_any(path)
            || directory.positions.is_empty() && directory.is_excluded
            || value
                && self.detail == RightsDetail::OuterKeys
                && !self.prefix.get(path.len()..).unwrap_or_default().contains('/')
            || is_selected && path.chars().count() >= PATH_BYTES_MAX;
        let is_over_budget = !is_last && !directory.positions.is_empty() && self.cost > COST_MAX;
        self.is_complete &= !is_over_budget;
        if (value && !is_over_budget) != outer_value {
            self.insert_key(path, !outer_value);
        }
        if is_last || is_over_budget {
            return;
        }
        let ancestor_count = self.ancestors.len();
        self.ancestors.extend(is_selected.then(|| directory.positions.clone()));
        for name in self.list_names(path, &directory) {
            self.cost += ENTRY_COST + directory.positions.len();
            let mut key = [path, name].concat();
            let file_value =
                self.bounds.contains(&key) && !self.filter.excludes_file(&directory, name);
            if file_value != value && key.starts_with(self.prefix) {
                self.insert_key(&key, file_value);
            }
            key.push('/');
            let subdirectory = self.filter.open_subdirectory(directory.clone(), name);
            self.cost += subdirectory.positions.len();
            self.visit_directory(&key, subdirectory, value);
        }
        self.ancestors.truncate(ancestor_count);
    }
}

impl PathFilter {
    /// Returns whether some file of `bounds` that starts with the folded `prefix` passes, or may pass.
    pub fn contains_any(&self, bounds: &PathRights, prefix: &str) -> bool {
        bounds.contains_directory(prefix) && !self.find_directory(prefix).0.is_excluded || {
            let (rights, is_complete) = self.list_rights(bounds, prefix, RightsDetail::OuterKeys);
            rights.contains_any(prefix) || !is_complete
        }
    }

    /// Returns the files of `bounds` that pass: the keys that concern the paths that start with the
    /// folded `prefix`. If they exceed the budget, it excludes the remaining directories with
    /// exclusions, and also returns false. The filter must not be a result of `select_directory`.
    pub fn list_rights(
        &self,
        bounds: &PathRights,
        prefix: &str,
        detail: RightsDetail,
    ) -> (PathRights, bool) {
        let (ancestors, rights) = Default::default();
        let mut expansion = Expansion {
            filter: self,
            bounds,
            prefix,
            detail,
            ancestors,
            rights,
            cost: 0,
            is_complete: true,
        };
        expansion.visit_directory("", self.open_root(), false);
        (expansion.rights, expansion.is_complete)
    }
}
