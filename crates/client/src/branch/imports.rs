//! The common ancestor of two imported lines of one git repository, which no branch or merge records.

use std::collections::HashMap;
use std::pin::pin;

use deltastore_model::api::{AncestryEdgeDocument, ChangeFilesQuery, ChangeFilesReply};
use deltastore_model::{
    GIT_BRANCH_POINT_ATTRIBUTE, GIT_COMMIT_ATTRIBUTE, GIT_PREFIX_ATTRIBUTE, MERGE_TIME_ATTRIBUTE,
    hash_import_prefix,
};
use futures::{Stream, StreamExt, TryStreamExt, future, stream};

use super::BranchPoint;
use crate::{ChangesQuery, Client, Result};

const CONCURRENT_REQUEST_COUNT: usize = 32;

/// The last change of a commit in one line.
struct ImportedCommit {
    id: String,
    number: u64,
    /// Whether the line's tree at `number` is that of the commit.
    has_tree: bool,
    is_branch_point: bool,
}

/// The last commit that two lines have.
#[derive(Debug)]
pub struct ImportBase {
    /// The commit as a merge from a line that has its tree.
    pub edge: AncestryEdgeDocument,
    /// Whether the destination of `edge` has that tree too.
    pub has_equal_trees: bool,
}

fn select_changes(point: &BranchPoint) -> ChangesQuery {
    let (prefix, before) = (point.directory.clone(), Some(point.number + 1));
    ChangesQuery { prefix, before, ..Default::default() }
}

impl Client {
    /// Returns `None` unless an import to `directory` has saved the change `number`.
    async fn read_commit(&self, directory: &str, number: u64) -> Result<Option<ImportedCommit>> {
        let query = ChangeFilesQuery { prefix: directory.into(), limit: Some(1), cursor: None };
        let ChangeFilesReply { versions, change, .. } =
            self.query_depot(&format!("/v1/changes/{number}"), directory, &query).await?;
        let Some(attributes) = versions.first().map(|version| &version.attributes) else {
            return Ok(None);
        };
        let has_mark = |name| attributes.get(name) == Some(&hash_import_prefix(directory));
        let id = attributes.get(GIT_COMMIT_ATTRIBUTE).filter(|_| has_mark(GIT_PREFIX_ATTRIBUTE));
        Ok(id.map(|id| ImportedCommit {
            id: id.clone(),
            number,
            has_tree: !change.is_incomplete && !attributes.contains_key(MERGE_TIME_ATTRIBUTE),
            is_branch_point: has_mark(GIT_BRANCH_POINT_ATTRIBUTE),
        }))
    }

    async fn read_first_commit(&self, point: &BranchPoint) -> Result<Option<ImportedCommit>> {
        let query = ChangesQuery { oldest_first: true, limit: Some(1), ..select_changes(point) };
        match self.find_changes(query).await?.first() {
            Some(change) => self.read_commit(&point.directory, change.number).await,
            None => Ok(None),
        }
    }

    /// Yields the commits of `point`, newest first.
    async fn stream_commits<'a>(
        &'a self,
        point: &'a BranchPoint,
    ) -> Result<impl Stream<Item = Result<ImportedCommit>> + 'a> {
        let numbers = self.find_changes(select_changes(point)).await?.into_iter().map(|c| c.number);
        let reads = stream::iter(numbers).map(|number| self.read_commit(&point.directory, number));
        Ok(reads.buffered(CONCURRENT_REQUEST_COUNT).try_filter_map(future::ok))
    }

    /// Returns `None` unless `points` are imported lines, and one has the tree of their last common commit.
    pub(super) async fn find_import_base(
        &self,
        points: [&BranchPoint; 2],
    ) -> Result<Option<ImportBase>> {
        let firsts =
            future::try_join(self.read_first_commit(points[0]), self.read_first_commit(points[1]));
        let [branch, other] = match firsts.await? {
            (Some(first), Some(_)) if first.is_branch_point => points,
            (Some(_), Some(first)) if first.is_branch_point => [points[1], points[0]],
            _ => return Ok(None),
        };
        let commits: Vec<_> = self.stream_commits(branch).await?.try_collect().await?;
        let by_id = HashMap::<_, _>::from_iter(commits.iter().rev().map(|c| (&c.id, c)));
        let mut others = pin!(self.stream_commits(other).await?);
        while let Some(commit) = others.try_next().await? {
            let Some(&own) = by_id.get(&commit.id) else { continue };
            let [(source, source_commit), (destination, destination_commit)] = match own.has_tree {
                true => [(branch, own), (other, &commit)],
                false => [(other, &commit), (branch, own)],
            };
            let edge = AncestryEdgeDocument {
                destination: destination.directory.clone(),
                number: destination_commit.number,
                source: source.directory.clone(),
                source_number: source_commit.number,
                is_source_hidden: false,
                is_branch: false,
                is_nested: false,
                destination_number: None,
                source_tag: None,
                omitted_paths: Vec::new(),
            };
            let has_equal_trees = destination_commit.has_tree;
            return Ok(source_commit.has_tree.then_some(ImportBase { edge, has_equal_trees }));
        }
        Ok(None)
    }
}
