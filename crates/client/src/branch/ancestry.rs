//! The graph of branches and merges, and the bases of a merge. See journal/decisions/branch-merges.md.
//!
//! A directory's trees form a chain, so the ancestors of any tree are one number for each directory.

use std::collections::{BTreeMap, HashSet};

use deltastore_model::api::{AncestryEdgeDocument, AncestryQuery, AncestryReply};
use deltastore_model::{ErrorCode, fold_path};
use futures::future::try_join_all;

use super::copy::read_first_change;
use crate::{ChangesQuery, Client, Result, Revision, TreeSelector, ignore_error};

/// The tree of a directory at a number of its depot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BranchPoint {
    /// It ends with `/`.
    pub directory: String,
    pub number: u64,
}

/// By folded directory, the latest tree of it that is an ancestor.
type Ancestors = BTreeMap<String, BranchPoint>;

/// All edges behind some trees.
#[derive(Debug, Default)]
pub struct MergeGraph {
    /// By folded destination and number.
    edges: BTreeMap<(String, u64), AncestryEdgeDocument>,
    /// By folded directory and number, the tags that stand for the sources of copied branches.
    tags: BTreeMap<(String, u64), String>,
    has_copies: bool,
}

fn get_source(edge: &AncestryEdgeDocument) -> BranchPoint {
    BranchPoint { directory: edge.source.clone(), number: edge.source_number }
}

impl FromIterator<AncestryEdgeDocument> for MergeGraph {
    fn from_iter<I: IntoIterator<Item = AncestryEdgeDocument>>(edges: I) -> Self {
        let mut graph = Self::default();
        edges.into_iter().for_each(|edge| graph.add_edge(edge));
        graph.remove_overtaken_merges();
        graph
    }
}

impl MergeGraph {
    fn add_edge(&mut self, edge: AncestryEdgeDocument) {
        self.edges.insert((fold_path(&edge.destination), edge.number), edge);
    }

    /// Returns the edges into the folded `directory` from the number `first` to `last`.
    fn list_edges(
        &self,
        directory: &str,
        [first, last]: [u64; 2],
    ) -> impl Iterator<Item = &AncestryEdgeDocument> + use<'_> {
        let range = (directory.to_owned(), first)..(directory.to_owned(), first.max(last + 1));
        self.edges.range(range).map(|(_, edge)| edge)
    }

    fn collect_ancestors(&self, mut pending: Vec<BranchPoint>) -> Ancestors {
        let mut ancestors = Ancestors::new();
        while let Some(point) = pending.pop() {
            let key = fold_path(&point.directory);
            let first = ancestors.get(&key).map_or(0, |known| known.number + 1);
            if first <= point.number {
                pending.extend(self.list_edges(&key, [first, point.number]).map(get_source));
                ancestors.insert(key, point);
            }
        }
        ancestors
    }

    /// Returns the common ancestors of `left` and `right` that are no ancestors of other common ones.
    pub fn find_bases(&self, left: &[BranchPoint], right: &[BranchPoint]) -> Vec<BranchPoint> {
        let [mut common, right] = [left, right].map(|side| self.collect_ancestors(side.into()));
        common.retain(|key, point| {
            right.get(key).inspect(|other| point.number = point.number.min(other.number)).is_some()
        });
        let edges = common.iter().flat_map(|(key, point)| self.list_edges(key, [0, point.number]));
        let earlier = self.collect_ancestors(edges.map(get_source).collect());
        common
            .retain(|key, point| earlier.get(key).is_none_or(|other| other.number < point.number));
        common.into_values().collect()
    }

    /// Returns whether a merge of `source` into `destination` has the same bases at both `numbers`.
    pub fn has_same_bases(
        &self,
        source: &BranchPoint,
        destination: &str,
        numbers: [u64; 2],
    ) -> bool {
        let [earlier, later] = numbers.map(|number| {
            let point = BranchPoint { directory: destination.into(), number };
            let bases = self.find_bases(std::slice::from_ref(source), &[point]).into_iter();
            Vec::from_iter(bases.map(|base| (fold_path(&base.directory), base.number)))
        });
        earlier == later
    }

    /// Removes each merge whose bases a concurrent one has replaced. It may lack the source's reversal
    /// of something that the other one brought.
    fn remove_overtaken_merges(&mut self) {
        let mut merges = Vec::from_iter(self.edges.values().cloned());
        merges.sort_by_key(|edge| edge.number);
        for edge in merges {
            let Some(start) = edge.destination_number.filter(|start| *start < edge.number) else {
                continue;
            };
            let (key, last) = (fold_path(&edge.destination), edge.number - 1);
            if self.list_edges(&key, [start + 1, last]).next().is_some()
                && !self.has_same_bases(&get_source(&edge), &edge.destination, [start, last])
            {
                self.edges.remove(&(key, edge.number));
            }
        }
    }

    /// Returns the edge that created `directory`, or a branch that contains it.
    pub fn find_branch(&self, directory: &str) -> Option<&AncestryEdgeDocument> {
        self.list_edges(&fold_path(directory), [0, u64::MAX - 1]).find(|edge| edge.is_branch)
    }

    /// Returns whether the change `number` recorded a merge into `directory`.
    pub fn is_merge(&self, directory: &str, number: u64) -> bool {
        self.edges.get(&(fold_path(directory), number)).is_some_and(|edge| !edge.is_branch)
    }

    /// Returns whether `directory` is the opaque name of one that the token may not read whole.
    pub fn is_hidden(&self, directory: &str) -> bool {
        self.edges.values().any(|edge| edge.is_source_hidden && edge.source == directory)
    }

    /// Returns whether a branch was stored as copies, and so has other file ids than its source.
    pub fn has_copies(&self) -> bool {
        self.has_copies
    }

    /// Returns what selects the tree of `point`.
    pub fn get_selector(&self, point: &BranchPoint) -> TreeSelector {
        match self.tags.get(&(fold_path(&point.directory), point.number)) {
            Some(name) => TreeSelector::Tag(name.clone()),
            None => TreeSelector::Number(point.number),
        }
    }

    /// Selects the changes of `source` that `destination` lacks. The creation of a branch counts only
    /// if `destination` lacks what it inherits.
    pub fn select_unmerged(&self, source: &BranchPoint, destination: &BranchPoint) -> ChangesQuery {
        let ancestors = self.collect_ancestors(vec![destination.clone()]);
        let find_number = |directory: &str| Some(ancestors.get(&fold_path(directory))?.number);
        let branch = (self.find_branch(&source.directory))
            .filter(|branch| find_number(&branch.source) >= Some(branch.source_number));
        ChangesQuery {
            prefix: source.directory.clone(),
            after: find_number(&source.directory).or(branch.map(|branch| branch.number)),
            before: Some(source.number + 1),
            ..ChangesQuery::default()
        }
    }
}

impl Client {
    /// If `directory` is a branch that is stored as copies, adds its edge and returns its source.
    async fn add_copied_branch(
        &self,
        graph: &mut MergeGraph,
        BranchPoint { directory, number }: BranchPoint,
    ) -> Result<Option<BranchPoint>> {
        let first_change = read_first_change(self, &directory, number).await?;
        let Some((number, Some(source))) = first_change else { return Ok(None) };
        let source_number = match source.revision {
            Revision::Number(number) => number,
            Revision::Tag(name) => {
                let selector = TreeSelector::Tag(name.clone());
                let number = match self.open_tree(&source.directory, &selector).await?.tag {
                    Some(reply) if reply.tag.number.is_none() => {
                        self.get_position_at(&source.directory, reply.tag.time).await?.number
                    }
                    reply => reply.and_then(|reply| reply.tag.number).unwrap_or(0),
                };
                graph.tags.insert((fold_path(&source.directory), number), name);
                number
            }
        };
        let edge = AncestryEdgeDocument {
            destination: directory,
            number,
            source: source.directory,
            source_number,
            is_branch: true,
            ..Default::default()
        };
        let source = get_source(&edge);
        graph.add_edge(edge);
        graph.has_copies = true;
        Ok(Some(source))
    }

    /// Returns the graph behind those of `points` that the token may read whole.
    pub async fn load_merge_graph(&self, points: &[BranchPoint]) -> Result<MergeGraph> {
        let (mut graph, mut pending) = (MergeGraph::default(), points.to_vec());
        let mut visited_keys = HashSet::new();
        while !pending.is_empty() {
            let list_edges = |BranchPoint { directory, number }: BranchPoint| async move {
                let query = AncestryQuery { directory, number };
                let reply = self.query_depot("/v1/ancestry", &query.directory, &query).await;
                ignore_error::<AncestryReply>(reply, ErrorCode::Forbidden)
            };
            let replies = try_join_all(pending.iter().cloned().map(list_edges)).await?;
            // The hidden source of a copied branch ends the graph.
            let mut is_readable = replies.iter().map(Option::is_some);
            pending.retain(|_| is_readable.next() == Some(true));
            for edge in replies.into_iter().flatten().flat_map(|reply| reply.edges) {
                pending.extend((!edge.is_source_hidden).then(|| get_source(&edge)));
                graph.add_edge(edge);
            }
            for point in std::mem::take(&mut pending) {
                if graph.find_branch(&point.directory).is_none()
                    && visited_keys.insert(fold_path(&point.directory))
                {
                    let source = self.add_copied_branch(&mut graph, point).await?;
                    pending.extend(source);
                }
            }
        }
        graph.remove_overtaken_merges();
        Ok(graph)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_point(text: &str) -> BranchPoint {
        BranchPoint { directory: format!("{}/", &text[..1]), number: text[1..].parse().unwrap() }
    }

    /// In `b5 a3 4`, b includes a at 3 from 5 on, by a merge that was made from b at 4.
    fn create_graph(edges: &[&str]) -> MergeGraph {
        let mut graph = MergeGraph::default();
        for words in edges.iter().map(|edge| Vec::from_iter(edge.split(' '))) {
            let [destination, source] = [words[0], words[1]].map(parse_point);
            graph.add_edge(AncestryEdgeDocument {
                destination: destination.directory,
                number: destination.number,
                source: source.directory,
                source_number: source.number,
                destination_number: words.get(2).map(|number| number.parse().unwrap()),
                ..Default::default()
            });
        }
        graph.remove_overtaken_merges();
        graph
    }

    fn check_bases(edges: &[&str], sides: [&str; 2], expected: &[&str]) {
        let [left, right] = sides.map(|side| [parse_point(side)]);
        let expected = Vec::from_iter(expected.iter().map(|text| parse_point(text)));
        assert_eq!(create_graph(edges).find_bases(&left, &right), expected);
    }

    #[test]
    fn the_bases_are_the_latest_common_trees() {
        check_bases(&["b2 a1", "c4 a3"], ["b9", "c9"], &["a1"]);
        check_bases(&["b2 a1", "b4 a3", "a6 b5"], ["a9", "b9"], &["b5"]);
        check_bases(&["b2 a1", "c3 a1", "c5 b4", "a7 c6"], ["a9", "b9"], &["b4"]);
        check_bases(&["b2 a1", "b5 a3", "a6 b4"], ["a9", "b9"], &["a3", "b4"]);
        check_bases(&["b2 a1"], ["b9", "c9"], &[]);
    }

    #[test]
    fn a_merge_counts_unless_a_concurrent_one_has_replaced_its_base() {
        check_bases(&["b2 a1", "b5 a3 4", "b6 a4 4"], ["a9", "b9"], &["a3"]);
        check_bases(&["b2 a1", "c3 a1", "a7 b4 6", "a8 c5 6"], ["a9", "c9"], &["c5"]);
    }
}
