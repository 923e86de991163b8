//! The branches and merges behind some trees. See journal/decisions/branch-merges.md.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::api::{
    AncestryEdgeDocument, AncestryQuery, AncestryReply, SubdirectoryMergeDocument,
};
use deltastore_model::{BaseStep, ErrorCode, Snapshot, fold_path};
use futures::future::try_join_all;

use super::UnmergedChanges;
use super::graph::{Graph, NodeIndex, TagTrees};
use super::imported_lines::ImportedLine;
use crate::{ChangesQuery, Client, Error, Result, ignore_error};

/// The tree of a directory at a number of its depot.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BranchPoint {
    /// It ends with `/`.
    pub directory: String,
    pub number: u64,
}

impl BranchPoint {
    pub fn join_directory(&self, subdirectory: &str) -> Self {
        Self { directory: [&self.directory, subdirectory].concat(), number: self.number }
    }
}

/// By subdirectory, the steps whose last builds the base there. The first subdirectory is empty, and each
/// further one replaces a part of the earlier ones.
pub type BasePlan = BTreeMap<String, Vec<BaseStep>>;

#[derive(Debug, Default)]
pub struct MergeGraph {
    graph: Graph,
    /// By folded subdirectory, the graphs of those into which only one side has a merge.
    subdirectory_graphs: BTreeMap<String, Graph>,
    /// Whether the token may not read something that only one side has, and that may change the base.
    has_hidden_parts: bool,
    has_copies: bool,
    /// Those of `graph`, if it has several directories that no branch has created.
    imported_lines: Vec<ImportedLine>,
    /// Whether `Graph::add_commits` has found ancestry that is unknown.
    has_unknown_commits: bool,
}

impl Graph {
    fn find_side(&self, point: &BranchPoint) -> Vec<NodeIndex> {
        Vec::from_iter(self.find_node(&fold_path(&point.directory), point.number))
    }

    fn list_all_edges(&self) -> impl Iterator<Item = &AncestryEdgeDocument> {
        self.nodes.iter().filter_map(|node| Some(&node.edge.as_ref()?.0))
    }
}

impl MergeGraph {
    /// Returns the graph of `edges`, which involve no tag and no subdirectory, for bases of `points`.
    pub fn from_edges(edges: &[AncestryEdgeDocument], points: &[BranchPoint]) -> Self {
        Self { graph: Graph::new(edges, &TagTrees::new(), points), ..Self::default() }
    }

    fn list_graphs(&self) -> impl Iterator<Item = (&str, &Graph)> {
        let others = self.subdirectory_graphs.iter().map(|(key, graph)| (key.as_str(), graph));
        [("", &self.graph)].into_iter().chain(others)
    }

    pub fn has_common_ancestor(&self, points: [&BranchPoint; 2]) -> bool {
        let [left, right] = points.map(|point| self.graph.find_side(point));
        !self.graph.compare_sides([&left, &right], &[]).bases.is_empty()
    }

    /// Fails if the token may not read a tree that the base of `points` needs.
    pub fn plan_base(&self, points: [&BranchPoint; 2]) -> Result<BasePlan> {
        let (mut plan, mut is_hidden) = (BasePlan::new(), self.has_hidden_parts);
        for (subdirectory, graph) in self.list_graphs() {
            let [left, right] = points.map(|p| graph.find_side(&p.join_directory(subdirectory)));
            let steps = graph.plan_base([&left, &right]);
            let edges = graph.list_all_edges().filter(|edge| edge.is_source_hidden);
            let hidden = BTreeSet::from_iter(edges.map(|edge| &edge.source));
            is_hidden |= (steps.iter()).any(
                |step| matches!(step, BaseStep::Saved(tree) if hidden.contains(&tree.directory)),
            );
            plan.insert(subdirectory.into(), steps);
        }
        if is_hidden {
            let message = "the base of the merge depends on a branch that the token may not read \
                           whole; ask someone who may to merge";
            return Err(ErrorCode::Forbidden.with_message(message).into());
        }
        let is_unknown =
            |step: &BaseStep| matches!(step, BaseStep::Saved(t) if t.directory.is_empty());
        if self.has_unknown_commits || plan.values().flatten().any(is_unknown) {
            let message = "nothing was merged, because the base depends on a commit that neither \
                           imported line has, or on a tag that differs from every imported tree; \
                           merge in git and import again, or run `deltastore cherry-pick`";
            return Err(Error::NeedsDecision(message.into()));
        }
        Ok(plan)
    }

    /// Returns whether a merge of `source` into `destination` has the same base at both `numbers`.
    pub fn has_same_bases(
        &self,
        source: &BranchPoint,
        destination: &str,
        numbers: [u64; 2],
    ) -> bool {
        let [earlier, later] = numbers.map(|number| {
            self.plan_base([source, &BranchPoint { directory: destination.into(), number }]).ok()
        });
        earlier == later
    }

    /// Returns the edge that created `directory`, or else a branch that contains it.
    pub fn find_branch(&self, directory: &str) -> Option<&AncestryEdgeDocument> {
        Some(&self.graph.find_branch(&fold_path(directory))?.0)
    }

    /// Returns whether the change `number` recorded a merge into `directory`, or into one above it.
    pub fn is_merge(&self, directory: &str, number: u64) -> bool {
        let index = self.graph.find_node(&fold_path(directory), number);
        let edge = index.and_then(|index| self.graph.nodes[index].edge.as_ref());
        edge.is_some_and(|(edge, _)| edge.number == number && !edge.is_branch)
    }

    fn find_imported_line(&self, key: &str) -> Option<&ImportedLine> {
        self.imported_lines.iter().find(|line| fold_path(&line.format_directory()) == key)
    }

    /// Returns whether `directory` is the prefix of an import whose commits are in this graph.
    pub fn is_imported_line(&self, directory: &str) -> bool {
        self.find_imported_line(&fold_path(directory)).is_some_and(|l| l.subdirectory.is_empty())
    }

    /// Returns whether `directories` descend from different imported lines. Each import has chosen its own
    /// renames, so one file id can then name different files.
    pub fn has_unrelated_ids<'a>(&self, directories: impl Iterator<Item = &'a str>) -> bool {
        BTreeSet::from_iter(directories.map(|name| self.graph.find_origin(name))).len() > 1
    }

    /// Returns whether a branch was stored as copies, and so has other file ids than its source.
    pub fn has_copies(&self) -> bool {
        self.has_copies
    }

    /// Returns the files that branches have left out, each as the number of its tree and its folded path.
    pub fn list_omitted_paths(&self) -> BTreeSet<(u64, &str)> {
        let edges = self.list_graphs().flat_map(|(_, graph)| graph.list_all_edges());
        let paths =
            edges.map(|e| e.omitted_paths.iter().map(|p| (e.source_number, p.get_folded())));
        paths.flatten().collect()
    }

    /// Selects the changes of `source` that `destination` lacks. The creation of a branch counts only if
    /// `destination` lacks what it inherits.
    pub fn select_unmerged(
        &self,
        source: &BranchPoint,
        destination: &BranchPoint,
    ) -> UnmergedChanges {
        let ancestors = self.graph.collect_ancestors(&self.graph.find_side(destination));
        let key = fold_path(&source.directory);
        let branch = self.graph.find_branch(&key).filter(|(_, index)| ancestors.contains(index));
        let mut merged_ranges = self.graph.list_tagged_ranges(&ancestors, &key);
        if let Some(line) = self.find_imported_line(&key) {
            merged_ranges.extend(line.list_number_ranges(|id| {
                ancestors.contains(&self.graph.commits[&line.format_node_name(id)])
            }));
        }
        let query = ChangesQuery {
            prefix: source.directory.clone(),
            after: self.graph.find_last_number(&ancestors, &key).or(branch.map(|b| b.0.number)),
            before: Some(source.number + 1),
            ..ChangesQuery::default()
        };
        UnmergedChanges::new(query, merged_ranges)
    }
}

/// What the cluster has recorded behind some trees.
#[derive(Default)]
struct Ancestry {
    edges: Vec<AncestryEdgeDocument>,
    tags: TagTrees,
    subdirectory_merges: Vec<SubdirectoryMergeDocument>,
    has_copies: bool,
}

impl Ancestry {
    /// Returns the graph behind `points`, and the subdirectories whose merges not all of them have. `None`
    /// stands for a hidden one, and for a tag of a hidden directory that has further edges.
    fn build_graph(&self, points: &[BranchPoint]) -> (Graph, Vec<Option<String>>) {
        let create_point =
            |directory: &str, number| BranchPoint { directory: directory.into(), number };
        let merges = (self.subdirectory_merges.iter()).map(|merge| {
            (create_point(&merge.directory, merge.number), merge.subdirectory.clone())
        });
        let hidden_tags = (self.edges.iter())
            .filter(|edge| edge.is_source_hidden && edge.source_tag.is_some())
            .filter(|tag| {
                let mut others = self.edges.iter().filter(|edge| edge != tag);
                others.any(|edge| [&edge.source, &edge.destination].contains(&&tag.source))
            })
            .map(|edge| (create_point(&edge.destination, edge.number), None));
        let mut parts = Vec::from_iter(merges.chain(hidden_tags));
        let graph =
            Graph::new(&self.edges, &self.tags, points.iter().chain(parts.iter().map(|p| &p.0)));
        let sides =
            Vec::from_iter(points.iter().map(|p| graph.collect_ancestors(&graph.find_side(p))));
        parts.retain(|(point, _)| {
            graph
                .find_side(point)
                .iter()
                .any(|index| !sides.iter().all(|side| side.contains(index)))
        });
        (graph, parts.into_iter().map(|(_, subdirectory)| subdirectory).collect())
    }
}

impl Client {
    /// Leaves out those of `points` that the token may not read whole.
    async fn fetch_ancestry(&self, points: &[BranchPoint]) -> Result<Ancestry> {
        let (mut ancestry, mut pending) = (Ancestry::default(), points.to_vec());
        let fetch_reply = |BranchPoint { directory, number }: BranchPoint| async move {
            let query = AncestryQuery { directory, number };
            let reply = self.query_depot("/v1/ancestry", &query.directory, &query).await;
            ignore_error::<AncestryReply>(reply, ErrorCode::Forbidden)
        };
        while !pending.is_empty() {
            let replies = try_join_all(std::mem::take(&mut pending).into_iter().map(fetch_reply));
            let mut new_tags = BTreeMap::new();
            for reply in replies.await?.into_iter().flatten() {
                let copies = reply.copied_branches.ok_or_else(|| {
                    let message = "the node runs a release that omits copied branches from the \
                                   ancestry; finish the cluster's upgrade";
                    Error::NeedsDecision(message.into())
                })?;
                // Only a comparison needs the trees of tags, which the token may be unable to read.
                for edge in copies.iter().filter(|e| points.len() > 1 && !e.is_source_hidden) {
                    let id = edge.source_tag.clone().map(|name| (fold_path(&edge.source), name));
                    let id = id.filter(|id| !ancestry.tags.contains_key(id));
                    new_tags.extend(id.map(|id| (id, (edge.source.clone(), edge.source_number))));
                }
                ancestry.has_copies |= !copies.is_empty();
                ancestry.edges.extend(reply.edges.into_iter().chain(copies));
                ancestry.subdirectory_merges.extend(reply.subdirectory_merges);
            }
            let loads = (new_tags.iter()).map(|((_, name), (directory, number))| {
                self.load_tag_tree(directory, name, *number)
            });
            let tags = try_join_all(loads).await?;
            for ((id, (directory, number)), tag) in new_tags.into_iter().zip(tags) {
                let point = BranchPoint { directory, number: tag.tree.number };
                pending.extend((point.number > number).then_some(point));
                ancestry.tags.insert(id, tag);
            }
        }
        Ok(ancestry)
    }

    /// Returns the imported lines among the origins of `graph`, and their main lines. The branches of a
    /// single origin need none.
    async fn load_imported_lines(
        &self,
        graph: &Graph,
        points: [&BranchPoint; 2],
    ) -> Result<Vec<ImportedLine>> {
        let (origins, [left, right]) = (graph.list_origins(), points.map(|p| graph.find_side(p)));
        if origins.len() < 2 || graph.has_final_base([&left, &right]) {
            return Ok(Vec::new());
        }
        let hidden_edge = graph.list_all_edges().find(|edge| {
            edge.is_source_hidden && origins.iter().any(|origin| origin.directory == edge.source)
        });
        if hidden_edge.is_some() {
            return Err(ErrorCode::Forbidden.with_message("an origin is hidden").into());
        }
        let lines = try_join_all(origins.iter().map(|origin| self.find_imported_line(origin)));
        let mut lines = Vec::from_iter(lines.await?.into_iter().flatten());
        self.add_main_lines(&mut lines).await?;
        Ok(lines)
    }

    /// Gives their trees to the commits that the base of `points` needs.
    async fn load_base_commits(
        &self,
        graph: &mut Graph,
        lines: &[ImportedLine],
        points: [&BranchPoint; 2],
    ) -> Result<()> {
        let [left, right] = points.map(|point| graph.find_side(point));
        for step in graph.plan_base([&left, &right]) {
            if let BaseStep::Saved(Snapshot { commit: Some(name), .. }) = step
                && let Some(tree) = self.load_commit_tree(lines, &name).await?
            {
                graph.nodes[graph.commits[&name]].tree = tree;
            }
        }
        Ok(())
    }

    /// Returns the graph behind those of `points` that the token may read whole. In the graph of a single
    /// point, a tag stands for the tree of its number.
    pub async fn load_merge_graph(&self, points: &[BranchPoint]) -> Result<MergeGraph> {
        let (mut merged, mut pending) = (MergeGraph::default(), BTreeSet::from([String::new()]));
        // A subdirectory sorts after the directory that names it, so none is loaded twice.
        while let Some(key) = pending.pop_first() {
            let points = Vec::from_iter(points.iter().map(|point| point.join_directory(&key)));
            let ancestry = self.fetch_ancestry(&points).await?;
            let (mut graph, subdirectories) = ancestry.build_graph(&points);
            if let [left, right] = &points[..] {
                let lines = Box::pin(self.load_imported_lines(&graph, [left, right])).await;
                let lines = ignore_error(lines, ErrorCode::Forbidden)?;
                merged.has_hidden_parts |= lines.is_none();
                if let Some(lines) = lines.filter(|lines| !lines.is_empty()) {
                    merged.has_unknown_commits |= !graph.add_commits(&lines);
                    Box::pin(self.load_base_commits(&mut graph, &lines, [left, right])).await?;
                    // An import into a directory of several lines, as of a submodule, has its own base.
                    let nested = Vec::from_iter(lines.iter().flat_map(|line| &line.nested_imports));
                    let shared = (nested.iter())
                        .filter(|name| nested.iter().filter(|other| other == name).count() > 1);
                    pending.extend(shared.map(|name| key.clone() + name));
                    if key.is_empty() {
                        merged.imported_lines = lines;
                    }
                }
            }
            merged.has_copies |= ancestry.has_copies || graph.list_origins().len() > 1;
            merged.has_hidden_parts |= subdirectories.contains(&None);
            pending
                .extend(subdirectories.iter().flatten().map(|name| key.clone() + &fold_path(name)));
            match key.is_empty() {
                true => merged.graph = graph,
                false => _ = merged.subdirectory_graphs.insert(key, graph),
            }
        }
        Ok(merged)
    }
}
