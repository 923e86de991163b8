//! A trie of folded paths, whose links make a directory inherit the exclusions of another.
//!
//! A link points at every node that the source's path reaches, also through other links. So a walk
//! that follows them finds all sources of a path, in any order of the links and with cycles.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

use serde::{Deserialize, Serialize};

pub type NodeIndex = u32;

pub(crate) const ROOT_INDEX: NodeIndex = 0;
/// The steps for the links of one source. Past these, it is `Link::Unresolved`.
const SOURCE_STEP_COUNT_MAX: usize = 100_000;
/// Once all sources together have taken these steps, each has only `SOURCE_STEP_COUNT_MIN`.
const TOTAL_STEP_COUNT_MAX: usize = 10_000_000;
const SOURCE_STEP_COUNT_MIN: usize = 1024;

/// What the files in a directory inherit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Link {
    /// The exclusions below this node, by relative path.
    Subtree(NodeIndex),
    /// The value of this node, because the source lies below it and contains no node.
    Value(NodeIndex),
    /// The sources are unknown, so any exclusion may apply.
    Unresolved,
}

/// A node with links.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Destination {
    /// The index of its last mapping. A branch inherits only the branches with a lower one.
    pub mapping_index: usize,
    /// Whether its links lead to a cycle, so that its subtree may have no end.
    pub is_recursive: bool,
}

/// The nodes' edges and links, each in one array. The edges of a node are sorted by name.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PathGraph {
    /// For each node, the ends of its `edges` and of its `links`.
    ends: Vec<(u32, u32)>,
    /// For each edge, the end of its name in `names`, and its child.
    edges: Vec<(u32, NodeIndex)>,
    links: Vec<Link>,
    names: String,
    /// Only a graph of `PathGraphBuilder` has them.
    #[serde(skip)]
    destinations: HashMap<NodeIndex, Destination>,
}

impl PathGraph {
    pub fn get_node_count(&self) -> usize {
        self.ends.len()
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        size_of_val(&*self.ends)
            + size_of_val(&*self.edges)
            + size_of_val(&*self.links)
            + self.names.len()
    }

    /// Adds an edge to the node that `finish_node` adds next.
    pub(crate) fn push_edge(&mut self, name: &str, child: NodeIndex) {
        self.names.push_str(name);
        self.edges.push((self.names.len() as u32, child));
    }

    pub(crate) fn finish_node(&mut self, links: impl IntoIterator<Item = Link>) {
        self.links.extend(links);
        self.ends.push((self.edges.len() as u32, self.links.len() as u32));
    }

    fn get_bounds(&self, node: NodeIndex) -> [(u32, u32); 2] {
        let start = node.checked_sub(1).map_or((0, 0), |previous| self.ends[previous as usize]);
        [start, self.ends[node as usize]]
    }

    fn get_edge(&self, index: u32) -> (&str, NodeIndex) {
        let start = index.checked_sub(1).map_or(0, |previous| self.edges[previous as usize].0);
        let (end, child) = self.edges[index as usize];
        (&self.names[start as usize..end as usize], child)
    }

    pub(crate) fn get_links(&self, node: NodeIndex) -> &[Link] {
        let [(_, start), (_, end)] = self.get_bounds(node);
        &self.links[start as usize..end as usize]
    }

    pub(crate) fn find_destination(&self, node: NodeIndex) -> Option<Destination> {
        self.destinations.get(&node).copied()
    }

    /// Returns for each node whether its edges and links lead to a cycle.
    fn find_recursive_nodes(&self) -> Vec<bool> {
        let node_count = self.get_node_count();
        let mut predecessors = vec![Vec::new(); node_count];
        let mut successor_counts = vec![0_usize; node_count];
        for node in 0..node_count as NodeIndex {
            let targets = self.get_links(node).iter().filter_map(|link| match link {
                Link::Subtree(target) => Some(*target),
                Link::Value(_) | Link::Unresolved => None,
            });
            for successor in self.list_child_nodes(node).chain(targets) {
                predecessors[successor as usize].push(node as usize);
                successor_counts[node as usize] += 1;
            }
        }
        // Removes the nodes without a successor until none is left.
        let mut pending = Vec::from_iter((0..node_count).filter(|&i| successor_counts[i] == 0));
        while let Some(node) = pending.pop() {
            for &predecessor in &predecessors[node] {
                successor_counts[predecessor] -= 1;
                pending.extend((successor_counts[predecessor] == 0).then_some(predecessor));
            }
        }
        successor_counts.into_iter().map(|count| count > 0).collect()
    }

    /// Returns the children of `node` from the name `first_name` on.
    pub(crate) fn list_children(
        &self,
        node: NodeIndex,
        first_name: &str,
    ) -> impl Iterator<Item = (&str, NodeIndex)> + use<'_> {
        let [(mut start, _), (end, _)] = self.get_bounds(node);
        let mut upper = if first_name.is_empty() { start } else { end };
        while start < upper {
            let middle = start.midpoint(upper);
            let is_before = self.get_edge(middle).0 < first_name;
            (start, upper) = if is_before { (middle + 1, upper) } else { (start, middle) };
        }
        (start..end).map(|index| self.get_edge(index))
    }

    pub(crate) fn list_child_nodes(&self, node: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        let [(start, _), (end, _)] = self.get_bounds(node);
        self.edges[start as usize..end as usize].iter().map(|&(_, child)| child)
    }

    /// Returns the node of each directory of the folded `path` that has one, and the rest of `path`.
    pub fn list_directories<'a>(
        &self,
        path: &'a str,
    ) -> impl Iterator<Item = (NodeIndex, &'a str)> {
        std::iter::successors(Some((ROOT_INDEX, path)), |&(node, rest)| {
            let (name, rest) = rest.split_once('/')?;
            Some((self.find_child(node, name)?, rest))
        })
    }

    pub(crate) fn find_child(&self, node: NodeIndex, name: &str) -> Option<NodeIndex> {
        let (first_name, child) = self.list_children(node, name).next()?;
        (first_name == name).then_some(child)
    }
}

#[derive(Default)]
struct BuilderNode<'a> {
    parent: NodeIndex,
    children: BTreeMap<&'a str, NodeIndex>,
    /// Whether a layer may give it another value than its parent's.
    has_value: bool,
    links: BTreeSet<Link>,
}

/// Builds a graph in which each node follows its parent. Paths are folded, and have no final `/`.
pub struct PathGraphBuilder<'a> {
    nodes: Vec<BuilderNode<'a>>,
    /// Each source with the node of its destination.
    mappings: Vec<(&'a str, NodeIndex)>,
}

impl Default for PathGraphBuilder<'_> {
    fn default() -> Self {
        Self { nodes: vec![BuilderNode::default()], mappings: Vec::new() }
    }
}

impl<'a> PathGraphBuilder<'a> {
    fn insert_path(&mut self, path: &'a str) -> NodeIndex {
        path.split_terminator('/').fold(ROOT_INDEX, |parent, name| {
            let new_index = self.nodes.len() as NodeIndex;
            let child = *self.nodes[parent as usize].children.entry(name).or_insert(new_index);
            if child == new_index {
                self.nodes.push(BuilderNode { parent, ..BuilderNode::default() });
            }
            child
        })
    }

    /// Returns the node by which `ExclusionLayer::new` gives `path` a value.
    pub fn add_path(&mut self, path: &'a str) -> NodeIndex {
        let node = self.insert_path(path);
        self.nodes[node as usize].has_value = true;
        node
    }

    /// Makes the directory `destination` inherit the exclusions of `source`, and returns its node.
    pub fn add_mapping(&mut self, source: &'a str, destination: &'a str) -> NodeIndex {
        let node = self.insert_path(destination);
        self.mappings.push((source, node));
        node
    }

    /// Returns the links for `source` under the present links, unless `step_count` exceeds
    /// `step_count_max`. `visit` gets each node whose links the result depends on.
    fn resolve_source(
        &self,
        source: &str,
        value_nodes: &[Option<NodeIndex>],
        (step_count, step_count_max): (&mut usize, usize),
        mut visit: impl FnMut(NodeIndex),
    ) -> Option<BTreeSet<Link>> {
        let (mut nodes, mut links) = (vec![ROOT_INDEX], BTreeSet::new());
        for name in source.split_terminator('/') {
            let mut known_nodes = HashSet::<_>::from_iter(nodes.iter().copied());
            let mut children = Vec::new();
            while let Some(index) = nodes.pop() {
                let node = &self.nodes[index as usize];
                *step_count += 1 + node.links.len();
                if *step_count > step_count_max {
                    return None;
                }
                visit(index);
                for &link in &node.links {
                    match link {
                        Link::Subtree(other) => {
                            nodes.extend(known_nodes.insert(other).then_some(other));
                        }
                        link => _ = links.insert(link),
                    }
                }
                match node.children.get(name) {
                    Some(&child) => children.push(child),
                    None => links.extend(value_nodes[index as usize].map(Link::Value)),
                }
            }
            nodes = children;
        }
        links.extend(nodes.into_iter().map(Link::Subtree));
        Some(links)
    }

    /// Adds links until every source has all of its own.
    fn resolve_mappings(&mut self) {
        let mut value_nodes = Vec::<Option<NodeIndex>>::new();
        for (index, node) in (0..).zip(&self.nodes) {
            let inherited = value_nodes.get(node.parent as usize).copied().flatten();
            value_nodes.push(node.has_value.then_some(index).or(inherited));
        }
        // By destination, the mappings whose sources pass through it.
        let mut dependents: HashMap<NodeIndex, BTreeSet<usize>> =
            self.mappings.iter().map(|&(_, node)| (node, BTreeSet::new())).collect();
        let count = self.mappings.len();
        let (mut queue, mut is_queued) = (VecDeque::from_iter(0..count), vec![true; count]);
        let (mut step_counts, mut total_step_count) = (vec![0; count], 0);
        while let Some(index) = queue.pop_front() {
            is_queued[index] = false;
            let ((source, destination), earlier_count) = (self.mappings[index], step_counts[index]);
            let step_count_max = match total_step_count < TOTAL_STEP_COUNT_MAX {
                true => SOURCE_STEP_COUNT_MAX,
                false => SOURCE_STEP_COUNT_MIN,
            };
            let steps = (&mut step_counts[index], step_count_max);
            let links = self.resolve_source(source, &value_nodes, steps, |node| {
                dependents.entry(node).and_modify(|indexes| _ = indexes.insert(index));
            });
            total_step_count += step_counts[index] - earlier_count;
            let known_links = &mut self.nodes[destination as usize].links;
            let known_count = known_links.len();
            known_links.extend(links.unwrap_or([Link::Unresolved].into()));
            if known_links.len() > known_count {
                // Each of them enters the set again when it is resolved.
                let indexes = dependents.insert(destination, BTreeSet::new()).into_iter().flatten();
                queue.extend(indexes.filter(|&i| !std::mem::replace(&mut is_queued[i], true)));
            }
        }
    }

    pub fn build_graph(mut self) -> PathGraph {
        self.resolve_mappings();
        let mut graph = PathGraph::default();
        for node in self.nodes {
            node.children.into_iter().for_each(|(name, child)| graph.push_edge(name, child));
            graph.finish_node(node.links);
        }
        let recursive_nodes = graph.find_recursive_nodes();
        for (mapping_index, (_, node)) in self.mappings.into_iter().enumerate() {
            let is_recursive = recursive_nodes[node as usize];
            graph.destinations.insert(node, Destination { mapping_index, is_recursive });
        }
        graph
    }
}
