//! The branches and merges from which the tree of a directory descends.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{
    ChangeNumber, ErrorCode, FilePath, NumberQuery, PathPrefix, Result, SourceTree,
};
use deltastore_store::{MERGE_PAGE_COUNT, MergeQuery, NumberedMerge};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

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
}

impl AncestryEdge {
    /// Returns this edge for `directory`, which is its destination or lies below that.
    fn narrow_to(&self, directory: &FilePath) -> Option<Self> {
        let depth = self.destination.as_str().matches('/').count() + 1;
        let mut source = self.source.clone();
        let suffix = directory.as_str().splitn(depth + 1, '/').nth(depth);
        if let Some(suffix) = suffix {
            source.directory = FilePath::parse(&format!("{}/{suffix}", source.directory)).ok()?;
        }
        Some(Self { destination: directory.clone(), source, is_nested: suffix.is_some(), ..*self })
    }
}

/// The branches of one depot, and its merges up to `number`.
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
}

impl DepotLog {
    /// Makes `known` cover `number` of `depot`.
    async fn extend_edges(
        self: &Arc<Self>,
        known: &mut DepotEdges,
        depot: &str,
        number: ChangeNumber,
    ) -> Result<()> {
        if known.number == 0 {
            let prefix = PathPrefix::from_folded(&format!("{depot}/"));
            for numbered in self.list_branches(&prefix).await? {
                known.add_edge(AncestryEdge {
                    destination: numbered.branch.destination,
                    number: numbered.number,
                    source: numbered.branch.source,
                    is_branch: true,
                    destination_number: None,
                    is_nested: false,
                });
            }
        }
        while known.number < number {
            let query = &MergeQuery { depot: depot.into(), after: known.number, number };
            let list = |_| async {
                let (peer, _) = self.locate_number(depot, NumberQuery::Number(number)).await?;
                let request = ListMerges(query.clone());
                self.rpc.call_unless_silent(&self.rpc.get_view(), &peer, request).await
            };
            let page = retry_until(Instant::now() + REQUEST_TIMEOUT, list).await?;
            known.number = page.get(MERGE_PAGE_COUNT - 1).map_or(number, |last| last.number);
            for NumberedMerge { number, merge } in page {
                known.add_edge(AncestryEdge {
                    destination: merge.destination,
                    number,
                    source: merge.source,
                    is_branch: false,
                    destination_number: merge.destination_number,
                    is_nested: false,
                });
            }
        }
        Ok(())
    }

    /// Returns false if a restore has lost the source's number, or given it to another tree. The source
    /// of an edge within one depot precedes the edge in the same log.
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

    /// Returns the edges into the tree of `directory` at `number`, and those into their sources.
    pub async fn list_ancestry(
        self: &Arc<Self>,
        directory: FilePath,
        number: ChangeNumber,
    ) -> Result<Vec<AncestryEdge>> {
        let (mut depots, mut ancestry) = (BTreeMap::<String, DepotEdges>::new(), Vec::new());
        let mut visited_numbers = BTreeMap::<String, ChangeNumber>::new();
        let mut pending = vec![(directory, number)];
        while let Some((directory, number)) = pending.pop() {
            let visited_number = visited_numbers.entry(directory.get_folded().into()).or_default();
            if number <= *visited_number {
                continue;
            }
            let (depot, after) =
                (directory.get_directory_depot(), std::mem::replace(visited_number, number));
            let known = depots.entry(depot.into()).or_default();
            self.extend_edges(known, depot, number).await?;
            for edge in known.list_edges(&directory, [after, number]) {
                if self.has_source(&edge).await? {
                    pending.push((edge.source.directory.clone(), edge.source.number));
                    ancestry.push(edge);
                }
            }
        }
        Ok(ancestry)
    }
}
