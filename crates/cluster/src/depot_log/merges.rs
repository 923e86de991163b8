//! The branches and merges from which the tree of a directory descends.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{
    Branch, ChangeNumber, ErrorCode, FilePath, NumberQuery, PathPrefix, Result, SourceTree,
};
use deltastore_store::{MERGE_PAGE_COUNT, MergeQuery, NumberedMerge};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::branches::ListBranches;
use super::state::DepotLog;
use crate::rpc::{Failure, Outcome, REQUEST_TIMEOUT, Request, View, retry_until};

#[derive(Serialize, Deserialize)]
pub(crate) struct ListMerges(MergeQuery);

impl Request for ListMerges {
    type Handler = DepotLog;
    type Reply = Vec<NumberedMerge>;

    async fn serve(self, log: &Arc<DepotLog>, _: &Arc<View>) -> Outcome<Self::Reply> {
        log.catalog.run_job(false, move |catalog| catalog.list_merges(&self.0)).await
    }
}

/// From `number` on, the trees of `destination` include `source`.
#[derive(Clone)]
pub struct AncestryEdge {
    pub destination: FilePath,
    pub number: ChangeNumber,
    pub source: SourceTree,
    pub is_branch: bool,
    /// See `BranchMerge::destination_number`.
    pub destination_number: Option<ChangeNumber>,
    /// Whether the record is that of a directory above `destination`.
    pub is_nested: bool,
    /// Whether it is a branch that leaves out a file whose path is also a directory.
    pub may_omit_files: bool,
}

/// What some trees descend from.
#[derive(Default)]
pub struct Ancestry {
    pub edges: Vec<AncestryEdge>,
    /// By folded path, each directory with the last number of it.
    pub directories: BTreeMap<String, (FilePath, ChangeNumber)>,
    /// One of `directories`, the number of the last merge into a subdirectory, and the folded path of that
    /// within it, which ends with `/`.
    pub subdirectory_merges: Vec<(FilePath, ChangeNumber, String)>,
}

impl AncestryEdge {
    pub fn create_branch(
        destination: FilePath,
        number: ChangeNumber,
        source: SourceTree,
        may_omit_files: bool,
    ) -> Self {
        let (is_branch, destination_number, is_nested) = (true, None, false);
        Self {
            destination,
            number,
            source,
            is_branch,
            destination_number,
            is_nested,
            may_omit_files,
        }
    }

    /// Returns this edge for `directory`, which is its destination or lies below that.
    pub fn narrow_to(&self, directory: &FilePath) -> Option<Self> {
        let depth = self.destination.as_str().matches('/').count() + 1;
        let mut source = self.source.clone();
        let suffix = directory.as_str().splitn(depth + 1, '/').nth(depth);
        if let Some(suffix) = suffix {
            source.directory = FilePath::parse(&format!("{}/{suffix}", source.directory)).ok()?;
        }
        Some(Self { destination: directory.clone(), source, is_nested: suffix.is_some(), ..*self })
    }
}

/// The branches and merges of one depot up to `number`.
#[derive(Default)]
struct DepotEdges {
    number: ChangeNumber,
    /// By folded destination, in ascending order of their numbers.
    edges: BTreeMap<String, Vec<AncestryEdge>>,
}

impl DepotEdges {
    fn add_edge(&mut self, edge: AncestryEdge) {
        self.edges.entry(edge.destination.get_folded().into()).or_default().push(edge);
    }

    /// Returns the edges of `directory` whose numbers are above `after`, and up to `number`.
    fn list_edges(
        &self,
        directory: &FilePath,
        [after, number]: [ChangeNumber; 2],
    ) -> Vec<AncestryEdge> {
        let key = directory.get_folded();
        let keys = key.match_indices('/').map(|(index, _)| &key[..index]).chain([key]);
        let selected = keys.filter_map(|key| self.edges.get(key)).flat_map(|edges| {
            let [start, end] = [after, number].map(|n| edges.partition_point(|e| e.number <= n));
            &edges[start..end]
        });
        selected.filter_map(|edge| edge.narrow_to(directory)).collect()
    }

    /// Returns the last merge up to `number` into each directory below `directory`; see `Ancestry`.
    fn list_subdirectory_merges(
        &self,
        directory: &FilePath,
        number: ChangeNumber,
    ) -> impl Iterator<Item = (FilePath, ChangeNumber, String)> {
        let start = format!("{}/", directory.get_folded());
        let inner = (self.edges.range(start.clone()..))
            .map_while(move |(key, edges)| Some((key.strip_prefix(&start)?, edges)));
        inner.filter_map(move |(key, edges)| {
            let last = edges.iter().rfind(|edge| !edge.is_branch && edge.number <= number)?;
            Some((directory.clone(), last.number, format!("{key}/")))
        })
    }
}

impl DepotLog {
    /// Makes `known` cover `number` of `depot`.
    async fn extend_edges(
        self: &Arc<Self>,
        known: &mut DepotEdges,
        depot: &str,
        number: ChangeNumber,
    ) -> Result<()> {
        let mut lacks_branches = true;
        while known.number < number {
            let query = &MergeQuery { depot: depot.into(), after: known.number, number };
            // Only the replica that has `number` is known to have the branches up to it.
            let list = |_| async {
                let (peer, _) = self.locate_number(depot, NumberQuery::Number(number)).await?;
                let (view, mut branches) = (self.rpc.get_view(), Vec::new());
                if lacks_branches {
                    let partitions = vec![view.layout.get_partition(depot)];
                    let prefix = PathPrefix::from_folded(&format!("{depot}/"));
                    let request = ListBranches { partitions, prefix };
                    let reply = self.rpc.call_unless_silent(&view, &peer, request).await?;
                    branches = (!reply.0.is_empty()).then_some(reply.1).ok_or(Failure::NotReady)?;
                }
                let request = ListMerges(query.clone());
                Ok((branches, self.rpc.call_unless_silent(&view, &peer, request).await?))
            };
            let (mut branches, page) = retry_until(Instant::now() + REQUEST_TIMEOUT, list).await?;
            lacks_branches = false;
            branches.retain(|numbered| (known.number + 1..=number).contains(&numbered.number));
            for numbered in branches {
                let Branch { destination, source, takes_newest, .. } = numbered.branch;
                known.add_edge(AncestryEdge::create_branch(
                    destination,
                    numbered.number,
                    source,
                    takes_newest,
                ));
            }
            known.number = page.get(MERGE_PAGE_COUNT - 1).map_or(number, |last| last.number);
            for NumberedMerge { number, merge } in page {
                known.add_edge(AncestryEdge {
                    destination: merge.destination,
                    number,
                    source: merge.source,
                    is_branch: false,
                    destination_number: merge.destination_number,
                    is_nested: false,
                    may_omit_files: false,
                });
            }
        }
        Ok(())
    }

    /// Returns false if a restore has lost the source's number, or given it to another tree. Within one
    /// depot, `Catalog::list_merges` has checked that.
    async fn has_source(self: &Arc<Self>, edge: &AncestryEdge) -> Result<bool> {
        let SourceTree { directory, number, digest } = &edge.source;
        if directory.get_directory_depot() == edge.destination.get_directory_depot() {
            return Ok(*number < edge.number);
        }
        match self
            .locate_number(directory.get_directory_depot(), NumberQuery::Number(*number))
            .await
        {
            Err(Failure::Refused(error)) if error.code == ErrorCode::NotFound => Ok(false),
            outcome => Ok(outcome?.1.digest == *digest),
        }
    }

    /// Returns the edges into `trees`, each a directory and a number, and those into their sources.
    pub async fn list_ancestry(
        self: &Arc<Self>,
        mut trees: Vec<(FilePath, ChangeNumber)>,
    ) -> Result<Ancestry> {
        let (mut depots, mut ancestry) =
            (BTreeMap::<String, DepotEdges>::new(), Ancestry::default());
        while let Some((directory, number)) = trees.pop() {
            let (key, depot) = (directory.get_folded(), directory.get_directory_depot());
            let after = ancestry.directories.get(key).map_or(0, |(_, number)| *number);
            if number <= after {
                continue;
            }
            ancestry.directories.insert(key.into(), (directory.clone(), number));
            let known = depots.entry(depot.into()).or_default();
            self.extend_edges(known, depot, number).await?;
            for edge in known.list_edges(&directory, [after, number]) {
                if self.has_source(&edge).await? {
                    trees.push((edge.source.directory.clone(), edge.source.number));
                    ancestry.edges.push(edge);
                }
            }
        }
        for (directory, number) in ancestry.directories.values() {
            let known = &depots[directory.get_directory_depot()];
            ancestry.subdirectory_merges.extend(known.list_subdirectory_merges(directory, *number));
        }
        Ok(ancestry)
    }
}
