//! The trees from which branches descend, as an acyclic graph, and the common ancestors of its nodes.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet};
use std::ops::RangeInclusive;

use deltastore_model::api::AncestryEdgeDocument;
use deltastore_model::{Snapshot, fold_path};

use super::BranchPoint;
use super::imported_lines::ImportedLine;
use super::tag_trees::TagTree;

pub type NodeIndex = usize;

/// By folded directory and name, the tags that differ from every numbered tree.
pub type TagTrees = BTreeMap<(String, String), TagTree>;

/// The flags of `Comparison`. A node is stale if it is an ancestor of a base.
pub const SIDE_FLAGS: [u8; 2] = [1, 2];
const COMMON_FLAGS: u8 = 3;
const STALE_FLAG: u8 = 4;

/// The tree of a tag or of an imported commit, or that of a directory at a number which an edge, a commit
/// or a caller names.
#[derive(Debug)]
pub struct Node {
    pub tree: Snapshot,
    /// The folded directory.
    pub key: String,
    pub is_tag: bool,
    /// The latest earlier node of the directory. For a tag, the latest one that it contains wholly.
    pub previous: Option<NodeIndex>,
    /// The branch or merge that has made this tree, and the node of its source.
    pub edge: Option<(AncestryEdgeDocument, NodeIndex)>,
    /// The tags that this tree is the first to contain. For a tag, the sources of the merges that it has
    /// after `previous`. Also the commits that an imported line first has here, or the parents of a commit.
    pub other_parents: Vec<NodeIndex>,
    /// It exceeds those of the parents.
    generation: usize,
}

impl Node {
    /// Returns the parents, without the source of `edge` unless `has_source`.
    pub fn list_parents(&self, has_source: bool) -> impl Iterator<Item = NodeIndex> {
        let source = self.edge.as_ref().filter(|_| has_source).map(|(_, source)| *source);
        self.previous.into_iter().chain(source).chain(self.other_parents.iter().copied())
    }
}

/// The ancestry of two sides, down to their bases.
pub struct Comparison {
    /// The common ancestors that are no ancestors of other common ones, oldest first.
    pub bases: Vec<NodeIndex>,
    /// For each side, its own ancestors. Those that are older than all bases may be missing.
    pub own_nodes: [HashSet<NodeIndex>; 2],
}

#[derive(Debug, Default)]
pub struct Graph {
    pub nodes: Vec<Node>,
    /// By folded directory and number, the nodes that are no tags.
    chains: BTreeMap<String, BTreeMap<u64, NodeIndex>>,
    /// By `ImportedLine::format_node_name`, the nodes of commits. Their trees have no directory until a
    /// base needs them.
    pub commits: HashMap<String, NodeIndex>,
    /// The `TagTree::missing_numbers` of each node of a tag.
    missing_numbers: HashMap<NodeIndex, BTreeSet<u64>>,
}

impl Graph {
    /// Each of `points` gets a node.
    pub fn new<'a>(
        edges: impl IntoIterator<Item = &'a AncestryEdgeDocument>,
        tags: &TagTrees,
        points: impl IntoIterator<Item = &'a BranchPoint>,
    ) -> Self {
        let mut graph = Self::default();
        points.into_iter().for_each(|point| _ = graph.add_point(&point.directory, point.number));
        let tag_indexes =
            BTreeMap::from_iter(tags.iter().map(|(id, tag)| (id, graph.add_tag(&tag.tree))));
        for edge in edges {
            let tag_id = edge.source_tag.clone().map(|name| (fold_path(&edge.source), name));
            let source = match tag_id.and_then(|id| tag_indexes.get(&id)) {
                Some(index) => *index,
                None => graph.add_point(&edge.source, edge.source_number),
            };
            let index = graph.add_point(&edge.destination, edge.number);
            graph.nodes[index].edge = Some((edge.clone(), source));
        }
        for index in tag_indexes.values() {
            graph.add_tag_parent(*index);
        }
        graph.link_chains();
        for (id, index) in tag_indexes {
            graph.add_tag_merges(index, &tags[id]);
            graph.missing_numbers.insert(index, tags[id].missing_numbers.clone());
        }
        graph.assign_generations();
        graph
    }

    fn link_chains(&mut self) {
        for chain in self.chains.values() {
            for (previous, index) in chain.values().zip(chain.values().skip(1)) {
                self.nodes[*index].previous = Some(*previous);
            }
        }
    }

    /// Returns the last tree of each directory that no branch has created.
    pub fn list_origins(&self) -> Vec<BranchPoint> {
        let chains = self.chains.iter().filter(|(key, _)| self.find_branch(key).is_none());
        let trees = chains.filter_map(|(_, c)| Some(&self.nodes[*c.values().next_back()?].tree));
        trees.map(|t| BranchPoint { directory: t.directory.clone(), number: t.number }).collect()
    }

    /// Returns the folded directory from which `directory` descends by branches alone.
    pub fn find_origin(&self, directory: &str) -> String {
        let find_source = |key: &String| Some(self.nodes[self.find_branch(key)?.1].key.clone());
        let keys = std::iter::successors(Some(fold_path(directory)), find_source);
        keys.take(self.chains.len() + 1).last().unwrap_or_default()
    }

    /// Returns whether `sides` have one base, and one of them is a branch that has all trees of origins
    /// through that base. No imported commit can then be another base.
    pub fn has_final_base(&self, sides: [&[NodeIndex]; 2]) -> bool {
        let origins = HashSet::<_>::from_iter(
            self.list_origins().into_iter().map(|o| fold_path(&o.directory)),
        );
        let is_origin = |index: &NodeIndex| origins.contains(&self.nodes[*index].key);
        let ancestors = sides.map(|side| self.collect_ancestors(side));
        self.compare_sides(sides, &[]).bases.len() == 1
            && (0..2).any(|side| {
                let own_nodes = ancestors[side].difference(&ancestors[1 - side]);
                !own_nodes.chain(sides[side]).any(is_origin)
            })
    }

    /// Adds the commits of `lines`, and makes each a parent of the first tree of a line that has it.
    /// Returns false if some ancestry is unknown: a parent is not recorded, or a tag has a part of a line.
    pub fn add_commits(&mut self, lines: &[ImportedLine]) -> bool {
        let mut is_complete = true;
        for line in lines {
            let directory = line.format_directory();
            let key = fold_path(&directory);
            let tags = self.nodes.iter().filter(|node| node.is_tag && node.key == key);
            let tag_ranges = Vec::from_iter(tags.map(|node| self.get_tag_range(node)));
            for (commit, position) in line.graph.commits.iter().zip(&line.positions) {
                let name = line.format_node_name(&commit.id);
                let index = *self.commits.entry(name.clone()).or_insert(self.nodes.len());
                if index == self.nodes.len() {
                    self.add_node(
                        Snapshot { commit: Some(name), ..Snapshot::at_number("", 0) },
                        false,
                    );
                }
                if let Some(position) = position {
                    is_complete &= !tag_ranges.iter().any(|range| range.contains(position));
                    let child = self.add_point(&directory, *position);
                    self.nodes[child].other_parents.push(index);
                }
            }
        }
        for line in lines {
            for commit in &line.graph.commits {
                let find_commit =
                    |id: &String| self.commits.get(&line.format_node_name(id)).copied();
                let parents = Vec::from_iter(commit.parents.iter().filter_map(find_commit));
                is_complete &= parents.len() == commit.parents.len();
                self.nodes[self.commits[&line.format_node_name(&commit.id)]].other_parents =
                    parents;
            }
        }
        self.link_chains();
        self.nodes.iter_mut().for_each(|node| node.generation = 0);
        self.assign_generations();
        is_complete
    }

    /// Returns the numbers of which the tag of `node` has only some changes.
    fn get_tag_range(&self, node: &Node) -> RangeInclusive<u64> {
        node.previous.map_or(0, |index| self.nodes[index].tree.number) + 1..=node.tree.number
    }

    /// Returns the numbers of the folded directory `key` whose changes the tags among `indexes` have.
    pub fn list_tagged_ranges(
        &self,
        indexes: &HashSet<NodeIndex>,
        key: &str,
    ) -> Vec<RangeInclusive<u64>> {
        let mut ranges = Vec::new();
        for (index, missing_numbers) in &self.missing_numbers {
            if indexes.contains(index) && self.nodes[*index].key == key {
                let (mut start, end) = self.get_tag_range(&self.nodes[*index]).into_inner();
                for &number in missing_numbers.range(start..).take_while(|number| **number <= end) {
                    ranges.push(std::mem::replace(&mut start, number + 1)..=number - 1);
                }
                ranges.push(start..=end);
            }
        }
        ranges
    }

    fn add_node(&mut self, tree: Snapshot, is_tag: bool) -> NodeIndex {
        let (key, other_parents) = (fold_path(&tree.directory), Vec::new());
        let (previous, edge) = (None, None);
        self.nodes.push(Node { tree, key, is_tag, previous, edge, other_parents, generation: 0 });
        self.nodes.len() - 1
    }

    fn add_point(&mut self, directory: &str, number: u64) -> NodeIndex {
        let chain = self.chains.entry(fold_path(directory)).or_default();
        let index = *chain.entry(number).or_insert(self.nodes.len());
        if index == self.nodes.len() {
            self.add_node(Snapshot::at_number(directory, number), false);
        }
        index
    }

    fn add_tag(&mut self, tree: &Snapshot) -> NodeIndex {
        let child = self.add_point(&tree.directory, tree.number);
        let index = self.add_node(tree.clone(), true);
        self.nodes[child].other_parents.push(index);
        index
    }

    /// A tag that lacks an inherited file descends from the source of its branch nevertheless.
    fn add_tag_parent(&mut self, index: NodeIndex) {
        let Node { tree, key, .. } = &self.nodes[index];
        let start = self.find_branch(key).map_or(0, |(edge, _)| edge.number);
        let number = tree.get_contained_number().max(start);
        let (directory, is_earlier) = (tree.directory.clone(), number < tree.number);
        let parent = self.add_point(&directory, number);
        self.nodes[index].previous = Some(parent);
        if !is_earlier {
            self.nodes[parent].other_parents.retain(|other| *other != index);
        }
    }

    /// A merge counts for a tag only if its source has no change of the directory that the tag may lack.
    fn add_tag_merges(&mut self, index: NodeIndex, tag: &TagTree) {
        let Node { key, previous: Some(previous), .. } = &self.nodes[index] else { return };
        let first = self.nodes[*previous].tree.number;
        let sources = (self.list_edges(key))
            .filter(|(edge, _)| (first + 1..=tag.tree.number).contains(&edge.number))
            .take_while(|(edge, source)| {
                !tag.missing_numbers.contains(&edge.number)
                    && self.find_last_number(&self.collect_ancestors(&[*source]), key)
                        <= Some(first)
            });
        self.nodes[index].other_parents = sources.map(|(_, source)| *source).collect();
    }

    /// A tag also comes after each tree of its directory that lacks a part of it, so that
    /// `compare_sides` visits it first.
    fn assign_generations(&mut self) {
        let mut is_visited = vec![false; self.nodes.len()];
        let mut pending = Vec::from_iter((0..self.nodes.len()).map(|index| (index, false)));
        while let Some((index, is_expanded)) = pending.pop() {
            let node = &self.nodes[index];
            let last = node.tree.number.checked_sub(1).filter(|_| node.is_tag);
            let earlier =
                node.list_parents(true).chain(last.and_then(|n| self.find_node(&node.key, n)));
            if is_expanded {
                let generation = earlier.map(|other| self.nodes[other].generation).max();
                self.remove_cycles(index);
                self.nodes[index].generation = generation.unwrap_or(0) + 1;
            } else if !std::mem::replace(&mut is_visited[index], true) {
                pending.push((index, true));
                pending.extend(earlier.map(|other| (other, false)));
            }
        }
    }

    /// Removes the parents of `index` that have no generation yet, because they descend from it. After a
    /// restore, the source of a copied branch can name a later tree.
    fn remove_cycles(&mut self, index: NodeIndex) {
        let parents = self.nodes[index].list_parents(true);
        for parent in Vec::from_iter(parents.filter(|parent| self.nodes[*parent].generation == 0)) {
            let node = &mut self.nodes[index];
            node.previous.take_if(|previous| *previous == parent);
            node.edge.take_if(|(_, source)| *source == parent);
            node.other_parents.retain(|other| *other != parent);
        }
    }

    /// Returns the latest node of the folded directory `key` up to `number`, which has the same ancestors.
    pub fn find_node(&self, key: &str, number: u64) -> Option<NodeIndex> {
        Some(*self.chains.get(key)?.range(..=number).next_back()?.1)
    }

    /// Returns the edges into the folded directory `key`, oldest first, with the nodes of their sources.
    pub fn list_edges(
        &self,
        key: &str,
    ) -> impl Iterator<Item = &(AncestryEdgeDocument, NodeIndex)> + use<'_> {
        let indexes = self.chains.get(key).into_iter().flat_map(BTreeMap::values);
        indexes.filter_map(|index| self.nodes[*index].edge.as_ref())
    }

    /// Returns the edge that created the folded directory `key`, or else a branch that contains it.
    pub fn find_branch(&self, key: &str) -> Option<&(AncestryEdgeDocument, NodeIndex)> {
        self.list_edges(key)
            .filter(|(edge, _)| edge.is_branch)
            .min_by_key(|(edge, _)| edge.is_nested)
    }

    /// The result includes `starts`.
    pub fn collect_ancestors(&self, starts: &[NodeIndex]) -> HashSet<NodeIndex> {
        let (mut ancestors, mut pending) = (HashSet::new(), starts.to_vec());
        while let Some(index) = pending.pop() {
            if ancestors.insert(index) {
                pending.extend(self.nodes[index].list_parents(true));
            }
        }
        ancestors
    }

    /// Returns the highest number of the folded directory `key` among `indexes`.
    pub fn find_last_number(&self, indexes: &HashSet<NodeIndex>, key: &str) -> Option<u64> {
        let mut chain = self.chains.get(key)?.iter();
        chain.rfind(|(_, index)| indexes.contains(index)).map(|(number, _)| *number)
    }

    /// Visits the ancestors of `sides`, newest first, until no further base is possible. So the cost
    /// follows the nodes since the bases. The merges of the `ignored` nodes do not count.
    pub fn compare_sides(&self, sides: [&[NodeIndex]; 2], ignored: &[NodeIndex]) -> Comparison {
        let mut frontier = Frontier::default();
        for (side, flag) in sides.into_iter().zip(SIDE_FLAGS) {
            side.iter().for_each(|index| frontier.add_flags(self, *index, flag));
        }
        let mut comparison = Comparison { bases: Vec::new(), own_nodes: Default::default() };
        while let Some((index, mut flags)) = frontier.pop_node() {
            if flags == COMMON_FLAGS {
                comparison.bases.push(index);
                flags |= STALE_FLAG;
            } else if let Some(side) = SIDE_FLAGS.iter().position(|flag| *flag == flags) {
                comparison.own_nodes[side].insert(index);
            }
            for parent in self.nodes[index].list_parents(!ignored.contains(&index)) {
                frontier.add_flags(self, parent, flags);
            }
        }
        comparison.bases.reverse();
        comparison
    }
}

/// The nodes that `compare_sides` has reached.
#[derive(Default)]
struct Frontier {
    flags: HashMap<NodeIndex, u8>,
    /// The generation and the index of each node that is not visited yet.
    queue: BinaryHeap<(usize, NodeIndex)>,
    /// By their flags, the nodes in `queue`.
    counts: [isize; 8],
}

impl Frontier {
    fn add_flags(&mut self, graph: &Graph, index: NodeIndex, added: u8) {
        let flags = self.flags.entry(index).or_default();
        if *flags == 0 {
            self.queue.push((graph.nodes[index].generation, index));
        }
        self.counts[usize::from(*flags)] -= 1;
        *flags |= added;
        self.counts[usize::from(*flags)] += 1;
    }

    /// Returns the newest node with its flags, while both sides have one that is not stale.
    fn pop_node(&mut self) -> Option<(NodeIndex, u8)> {
        let has_nodes = |flags: u8| self.counts[usize::from(flags)] > 0;
        if !has_nodes(COMMON_FLAGS) && !SIDE_FLAGS.into_iter().all(has_nodes) {
            return None;
        }
        let (_, index) = self.queue.pop()?;
        let flags = self.flags[&index];
        self.counts[usize::from(flags)] -= 1;
        Some((index, flags))
    }
}
