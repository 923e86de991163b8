//! Expands a part of a filter into `PathRights`, with bounded work.
//!
//! A branch inside its own source repeats that source without end in the filter, but inherits only the
//! older branches. The expansion follows those. In the others it includes what the filter may pass.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use super::{Directory, IS_MIXED, PathFilter, Position};
use crate::PathRights;
use crate::limits::PATH_BYTES_MAX;
use crate::path_graph::{Destination, ROOT_INDEX};

/// The budget of one expansion. A key costs its bytes, and an entry `ENTRY_COST` and 1 for each position.
const COST_MAX: usize = 16 << 20;
const ENTRY_COST: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub enum RightsDetail {
    AllKeys,
    /// Omits the keys inside included directories.
    OuterKeys,
    /// Like `AllKeys`, but includes no excluded directory merely because it is not expanded.
    ExactKeys,
}

/// The positions of a directory whose children are expanded. Each has the lowest
/// `Destination::mapping_index` on the links to it.
type MappingLimits = BTreeMap<Position, usize>;

struct Expansion<'a> {
    filter: &'a PathFilter,
    bounds: &'a PathRights,
    prefix: &'a str,
    detail: RightsDetail,
    rights: PathRights,
    cost: usize,
    is_complete: bool,
}

impl<'a> Expansion<'a> {
    fn insert_key(&mut self, key: &str, value: bool) {
        self.cost += key.len();
        self.rights.insert_key(key, value);
    }

    /// Returns whether `child` is expanded when its parent has `mapping_limit`.
    fn is_expanded(&self, child: Position, mapping_limit: usize) -> bool {
        let is_inherited = |destination: Destination| {
            !destination.is_recursive || destination.mapping_index < mapping_limit
        };
        self.filter.get_flags(child) & IS_MIXED == 0
            || self.filter.graph.find_destination(child.node).is_none_or(is_inherited)
    }

    /// Returns the mixed ones of `positions` and of their sources, each with its highest limit.
    fn follow_links(&self, positions: impl Iterator<Item = (usize, Position)>) -> MappingLimits {
        let (mut pending, mut limits) = (BinaryHeap::from_iter(positions), MappingLimits::new());
        while let Some((limit, position)) = pending.pop() {
            if self.filter.get_flags(position) & IS_MIXED == 0 || limits.contains_key(&position) {
                continue;
            }
            limits.insert(position, limit);
            if let Some(destination) = self.filter.graph.find_destination(position.node) {
                let targets = self.filter.list_links(position).flatten();
                pending
                    .extend(targets.map(|target| (limit.min(destination.mapping_index), target)));
            }
        }
        limits
    }

    /// Returns the limits of the subdirectory `name` of a directory with `limits`.
    fn find_child_limits(&self, limits: &MappingLimits, name: &str) -> MappingLimits {
        self.follow_links(limits.iter().filter_map(|(&position, &limit)| {
            let child = self.filter.find_child(position, name).ok()?;
            self.is_expanded(child, limit).then_some((limit, child))
        }))
    }

    /// Returns the entries of the directory `path` that may have another value than it.
    fn list_names(
        &mut self,
        path: &str,
        directory: &Directory,
        limits: &MappingLimits,
    ) -> BTreeSet<&'a str> {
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
            // An omitted entry has the value of its directory, so an excluded directory omits none.
            let limit =
                if directory.is_excluded { Some(&usize::MAX) } else { limits.get(&position) };
            let Some(&limit) = limit else { continue };
            let children = self.filter.list_children(position, start);
            for (name, child) in children.take_while(|(name, _)| name.starts_with(start)) {
                self.cost += 1;
                names.extend(self.is_expanded(child, limit).then_some(name));
            }
        }
        names
    }

    /// Adds the keys of the directory `path`. `outer_value` is that of its parent.
    fn visit_directory(
        &mut self,
        path: &str,
        directory: Directory,
        mut limits: MappingLimits,
        outer_value: bool,
    ) {
        if path.len() <= self.prefix.len() {
            // The directory of `prefix` is expanded even if no branch has inherited it.
            directory
                .positions
                .iter()
                .for_each(|&position| _ = limits.entry(position).or_default());
        }
        let is_unexpanded =
            limits.is_empty() && !directory.positions.is_empty() && self.bounds.contains_all(path);
        let value = self.bounds.contains_directory(path) && !directory.is_excluded
            || is_unexpanded && self.detail != RightsDetail::ExactKeys;
        let is_last = is_unexpanded
            || !self.bounds.contains_any(path)
            || directory.positions.is_empty() && directory.is_excluded
            || value
                && self.detail == RightsDetail::OuterKeys
                && !self.prefix.get(path.len()..).unwrap_or_default().contains('/')
            || path.starts_with(self.prefix) && path.chars().count() >= PATH_BYTES_MAX;
        let is_over_budget = !is_last && !directory.positions.is_empty() && self.cost > COST_MAX;
        self.is_complete &= !is_over_budget;
        if (value && !is_over_budget) != outer_value {
            self.insert_key(path, !outer_value);
        }
        if is_last || is_over_budget {
            return;
        }
        for name in self.list_names(path, &directory, &limits) {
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
            let child_limits = match subdirectory.positions.is_empty() {
                true => MappingLimits::new(),
                false => self.find_child_limits(&limits, name),
            };
            self.visit_directory(&key, subdirectory, child_limits, value);
        }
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
        let mut expansion = Expansion {
            filter: self,
            bounds,
            prefix,
            detail,
            rights: PathRights::default(),
            cost: 0,
            is_complete: true,
        };
        let create_root = |layer_index| (usize::MAX, Position { layer_index, node: ROOT_INDEX });
        let limits = expansion.follow_links((0..self.layers.len()).map(create_root));
        expansion.visit_directory("", self.open_root(), limits, false);
        (expansion.rights, expansion.is_complete)
    }
}
