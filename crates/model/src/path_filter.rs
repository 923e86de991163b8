//! The files that access rules exclude. A path is mapped back to its sources when it is checked, so the
//! size of a filter is the sum of its rules and branches, not their product.

mod listing;

use std::collections::HashMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::listing::RightsDetail;
use crate::path_graph::{Link, NodeIndex, PathGraph, ROOT_INDEX};

/// A directory with more sources than this that have exclusions is excluded as a whole.
const SOURCE_COUNT_MAX: usize = 16_384;
/// The same for the sum of those of all directories above it, which bounds the work for one path.
const PATH_SOURCE_COUNT_MAX: usize = 16 * SOURCE_COUNT_MAX;

/// The flag of a node whose file is excluded, and so are those below it that have no node.
const IS_EXCLUDED: u8 = 1;
/// The flag of a node below which some file may have the other value.
const IS_MIXED: u8 = 2;

/// The flags of each node of one graph.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ExclusionLayer {
    /// Four nodes in each byte.
    flags: Vec<u8>,
    follows_links: bool,
}

impl ExclusionLayer {
    /// `values` are nodes of `PathGraphBuilder::add_path`, each with whether it excludes. The last one at
    /// or above a node decides, and otherwise `is_excluded_by_default`.
    pub fn new(
        graph: &PathGraph,
        values: impl Iterator<Item = (NodeIndex, bool)>,
        is_excluded_by_default: bool,
        follows_links: bool,
    ) -> Self {
        let node_count = graph.get_node_count();
        let mut layer = Self { flags: vec![0; node_count.div_ceil(4)], follows_links };
        let mut last_values = vec![(0_u32, is_excluded_by_default); node_count];
        for (order, (node, is_excluded)) in (1..).zip(values) {
            last_values[node as usize] = (order, is_excluded);
        }
        // `pending` has nodes that are mixed, and whose parents and linking nodes are therefore too.
        let (mut parents, mut pending) = (vec![ROOT_INDEX; node_count], Vec::new());
        for node in 0..node_count as NodeIndex {
            let value = last_values[node as usize];
            layer.add_flag(node, if value.1 { IS_EXCLUDED } else { 0 });
            for child in graph.list_child_nodes(node) {
                let child_value = value.max(last_values[child as usize]);
                (parents[child as usize], last_values[child as usize]) = (node, child_value);
                pending.extend((child_value.1 != value.1).then_some(node));
            }
        }
        // The pairs of a link's target and its node.
        let mut linked_nodes = Vec::new();
        let has_exclusion = layer.has_flag(ROOT_INDEX, IS_EXCLUDED) || !pending.is_empty();
        for node in (0..node_count as NodeIndex).filter(|_| follows_links && has_exclusion) {
            for &link in graph.get_links(node).iter().filter(|_| !layer.has_flag(node, IS_EXCLUDED))
            {
                match link {
                    Link::Subtree(target) if !layer.has_flag(target, IS_EXCLUDED) => {
                        linked_nodes.push((target, node));
                    }
                    Link::Value(target) if !layer.has_flag(target, IS_EXCLUDED) => {}
                    _ => pending.push(node),
                }
            }
        }
        linked_nodes.sort_unstable();
        while let Some(node) = pending.pop() {
            if !layer.has_flag(node, IS_MIXED) {
                layer.add_flag(node, IS_MIXED);
                let pairs = &linked_nodes[linked_nodes.partition_point(|pair| pair.0 < node)..];
                pending.extend(pairs.iter().take_while(|pair| pair.0 == node).map(|pair| pair.1));
                pending.push(parents[node as usize]);
            }
        }
        layer
    }

    fn get_flags(&self, node: NodeIndex) -> u8 {
        self.flags[node as usize / 4] >> (node % 4 * 2) & (IS_EXCLUDED | IS_MIXED)
    }

    fn has_flag(&self, node: NodeIndex, flag: u8) -> bool {
        self.get_flags(node) & flag != 0
    }

    fn add_flag(&mut self, node: NodeIndex, flag: u8) {
        self.flags[node as usize / 4] |= flag << (node % 4 * 2);
    }

    pub fn has_exclusion(&self) -> bool {
        self.get_flags(ROOT_INDEX) != 0
    }
}

/// A node in one layer of a filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Position {
    layer_index: usize,
    node: NodeIndex,
}

/// What decides the files in one directory.
#[derive(Clone, Default)]
struct Directory {
    /// The mixed nodes of the directory and of its sources. Without any, all its files have one value.
    positions: Vec<Position>,
    /// The value of the files that have no node.
    is_excluded: bool,
    /// The positions of all directories above it.
    outer_position_count: usize,
}

impl Directory {
    const EXCLUDED: Self =
        Self { positions: Vec::new(), is_excluded: true, outer_position_count: 0 };
}

/// The files that any of some layers excludes. Without a layer it excludes none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PathFilter {
    graph: Arc<PathGraph>,
    layers: Vec<Arc<ExclusionLayer>>,
    /// The folded path of the root node, with its final `/`. All other files are excluded.
    root_directory: String,
}

impl PathFilter {
    pub fn new(graph: Arc<PathGraph>, layers: impl Iterator<Item = Arc<ExclusionLayer>>) -> Self {
        let layers = layers.filter(|layer| layer.has_exclusion()).collect();
        Self { graph, layers, root_directory: String::new() }
    }

    /// Returns the memory of a result of `select_directory`.
    pub fn estimate_bytes(&self) -> usize {
        self.graph.estimate_bytes() + self.graph.get_node_count() + self.root_directory.len()
    }

    fn get_flags(&self, Position { layer_index, node }: Position) -> u8 {
        self.layers[layer_index].get_flags(node)
    }

    /// Returns the links of `position` that can exclude a file. `None` stands for one that excludes all.
    fn list_links(&self, position: Position) -> impl Iterator<Item = Option<Position>> {
        let layer = &self.layers[position.layer_index];
        let links = if layer.follows_links { self.graph.get_links(position.node) } else { &[] };
        links.iter().filter_map(move |&link| match link {
            Link::Subtree(node) => {
                (layer.get_flags(node) != 0).then_some(Some(Position { node, ..position }))
            }
            Link::Value(node) => layer.has_flag(node, IS_EXCLUDED).then_some(None),
            Link::Unresolved => Some(None),
        })
    }

    /// Returns the children of the mixed `position` that change a value, from `first_name` on.
    fn list_children(
        &self,
        position: Position,
        first_name: &str,
    ) -> impl Iterator<Item = (&str, Position)> + use<'_> {
        let inherited_flags = self.get_flags(position) & IS_EXCLUDED;
        (self.graph.list_children(position.node, first_name))
            .map(move |(name, node)| (name, Position { node, ..position }))
            .filter(move |&(_, child)| self.get_flags(child) != inherited_flags)
    }

    /// Returns the directory that has the nodes `positions`, after following their links.
    fn open_directory(&self, mut positions: Vec<Position>) -> Directory {
        positions.retain(|&position| self.get_flags(position) != 0);
        let (mut index, mut is_excluded, mut known_bits) = (0, false, Vec::<u64>::new());
        // Returns whether `position` is new.
        let insert_position = |bits: &mut Vec<u64>, position: Position| {
            let number = position.node as usize * self.layers.len() + position.layer_index;
            let (word, bit) = (&mut bits[number / 64], 1 << (number % 64));
            std::mem::replace(word, *word | bit) & bit == 0
        };
        while let Some(&position) = positions.get(index) {
            let flags = self.get_flags(position);
            if flags == IS_EXCLUDED || index == SOURCE_COUNT_MAX {
                return Directory::EXCLUDED;
            }
            (index, is_excluded) = (index + 1, is_excluded || flags & IS_EXCLUDED != 0);
            for link in self.list_links(position) {
                let Some(target) = link else { return Directory::EXCLUDED };
                if known_bits.is_empty() {
                    let bit_count = self.graph.get_node_count() * self.layers.len();
                    known_bits = vec![0; bit_count.div_ceil(64)];
                    positions.iter().for_each(|&known| _ = insert_position(&mut known_bits, known));
                }
                positions.extend(insert_position(&mut known_bits, target).then_some(target));
            }
        }
        Directory { positions, is_excluded, outer_position_count: 0 }
    }

    fn open_root(&self) -> Directory {
        let create_root = |layer_index| Position { layer_index, node: ROOT_INDEX };
        self.open_directory((0..self.layers.len()).map(create_root).collect())
    }

    /// Returns the node of the entry `name` of `position`. Without one, it has the parent's value.
    fn find_child(&self, position: Position, name: &str) -> Result<Position, bool> {
        let node = self.graph.find_child(position.node, name);
        node.map(|node| Position { node, ..position })
            .ok_or_else(|| self.get_flags(position) & IS_EXCLUDED != 0)
    }

    fn open_subdirectory(&self, mut parent: Directory, name: &str) -> Directory {
        if parent.positions.is_empty() {
            return parent;
        }
        let outer_position_count = parent.outer_position_count + parent.positions.len();
        let mut is_excluded = outer_position_count > PATH_SOURCE_COUNT_MAX;
        parent.positions.retain_mut(|position| match self.find_child(*position, name) {
            Ok(child) => {
                *position = child;
                true
            }
            Err(is_child_excluded) => {
                is_excluded |= is_child_excluded;
                false
            }
        });
        match is_excluded {
            true => Directory::EXCLUDED,
            false => Directory { outer_position_count, ..self.open_directory(parent.positions) },
        }
    }

    fn excludes_file(&self, directory: &Directory, name: &str) -> bool {
        let excludes = |&position: &Position| match self.find_child(position, name) {
            Ok(child) => self.get_flags(child) & IS_EXCLUDED != 0,
            Err(is_excluded) => is_excluded,
        };
        directory.positions.iter().any(excludes)
            || directory.positions.is_empty() && directory.is_excluded
    }

    /// Returns the innermost directory of the folded `path`, or an outer one whose files all have one
    /// value. Also returns the length of its path.
    fn find_directory(&self, path: &str) -> (Directory, usize) {
        if !path.starts_with(&self.root_directory) {
            return (Directory::EXCLUDED, path.len());
        }
        let (mut directory, mut length) = (self.open_root(), self.root_directory.len());
        while !directory.positions.is_empty()
            && let Some((name, _)) = path[length..].split_once('/')
        {
            (directory, length) =
                (self.open_subdirectory(directory, name), length + name.len() + 1);
        }
        (directory, length)
    }

    /// Returns whether the folded `path` passes. With a final `/`, it stands for its files without a node.
    pub fn contains(&self, path: &str) -> bool {
        self.layers.is_empty() || {
            let (directory, length) = self.find_directory(path);
            !self.excludes_file(&directory, &path[length..])
        }
    }

    /// Returns whether every path that starts with the folded `prefix` passes.
    pub fn contains_all(&self, prefix: &str) -> bool {
        let (directory, length) = self.find_directory(prefix);
        let start = &prefix[length..];
        let has_exclusion = |&position: &Position| {
            self.list_children(position, start)
                .next()
                .is_some_and(|(name, _)| name.starts_with(start))
        };
        !directory.is_excluded && !directory.positions.iter().any(has_exclusion)
    }

    /// Returns whether the folded `path` passes, and a later path before which all have that result.
    pub(crate) fn find_run(&self, path: &str) -> (bool, Vec<u8>) {
        let (mut directory, mut length) = (self.open_root(), self.root_directory.len());
        if !path.starts_with(&self.root_directory) {
            let is_before = *path < *self.root_directory;
            return (
                false,
                if is_before { self.root_directory.clone().into() } else { vec![u8::MAX] },
            );
        }
        loop {
            let (start, rest) = path.split_at(length);
            let name = rest.split('/').next().unwrap_or_default();
            let (mut has_node, mut end) = (false, None::<&str>);
            for &position in &directory.positions {
                let first_name = self.list_children(position, name).next().map(|(name, _)| name);
                has_node |= first_name == Some(name);
                let next_name = self.list_children(position, rest).next().map(|(name, _)| name);
                end = end.into_iter().chain(next_name).min();
            }
            if has_node && name.len() < rest.len() {
                (directory, length) =
                    (self.open_subdirectory(directory, name), length + name.len() + 1);
                continue;
            }
            let mut end = match end {
                _ if has_node => [rest.as_bytes(), &[0]].concat(),
                Some(name) => name.into(),
                None => vec![u8::MAX],
            };
            // The files in `a/` follow `a.txt`.
            for (index, _) in name.char_indices().filter(|(_, character)| *character < '/') {
                let has_child = |&position: &_| self.find_child(position, &name[..index]).is_ok();
                if directory.positions.iter().any(has_child) {
                    end = end.min([&name.as_bytes()[..index], b"/"].concat());
                }
            }
            return (!self.excludes_file(&directory, name), [start.as_bytes(), &end].concat());
        }
    }

    /// Returns a filter of only the files in the innermost directory of the folded `prefix`. Its encoding
    /// has just the nodes that exclude one of them, so other rules and branches do not change it.
    pub fn select_directory(&self, prefix: &str) -> Self {
        let root_directory = &prefix[..prefix.rfind('/').map_or(0, |index| index + 1)];
        let (directory, _) = self.find_directory(root_directory);
        // The new root has no children, and links to the directory's nodes.
        let (mut graph, mut positions) = (PathGraph::default(), directory.positions);
        let mut indexes = HashMap::<_, _>::from_iter(positions.iter().copied().zip(1..));
        let mut flags =
            vec![if positions.is_empty() { u8::from(directory.is_excluded) } else { IS_MIXED }];
        graph.finish_node((1..=positions.len() as NodeIndex).map(Link::Subtree));
        while let Some(&position) = positions.get(flags.len() - 1) {
            let mut add_position = |position| {
                *indexes.entry(position).or_insert_with(|| {
                    positions.push(position);
                    positions.len() as NodeIndex
                })
            };
            flags.push(self.get_flags(position));
            if self.get_flags(position) & IS_MIXED == 0 {
                graph.finish_node([]);
                continue;
            }
            for (name, child) in self.list_children(position, "") {
                graph.push_edge(name, add_position(child));
            }
            let convert_link = |link: Option<_>| {
                link.map_or(Link::Unresolved, |target| Link::Subtree(add_position(target)))
            };
            graph.finish_node(self.list_links(position).map(convert_link));
        }
        let mut layer =
            ExclusionLayer { flags: vec![0; flags.len().div_ceil(4)], follows_links: true };
        (0..).zip(flags).for_each(|(node, flags)| layer.add_flag(node, flags));
        Self {
            graph: graph.into(),
            layers: vec![layer.into()],
            root_directory: root_directory.into(),
        }
    }
}
