//! Git's graph of the commits that an import has saved to a prefix. It is a sequence of claims, each of
//! which adds commits. See journal/decisions/imported-merges.md.

use std::collections::{BTreeSet, HashMap};

use deltastore_model::limits::MESSAGE_BYTES_MAX;
use deltastore_model::{ChangeId, GIT_GRAPH_CLAIM_PREFIX};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::{Client, Error, Result};

const CONCURRENT_READ_COUNT_MAX: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedCommit {
    pub id: String,
    pub parents: Vec<String>,
    /// Its changes under the prefix. `None` for an ancestor that only a merge brings to a branch.
    pub changes: Option<BTreeSet<ChangeId>>,
}

/// The value of one claim.
#[derive(Serialize, Deserialize)]
struct GraphPart {
    main_prefix: Option<String>,
    commits: Vec<RecordedCommit>,
}

#[derive(Debug, Default)]
pub struct CommitGraph {
    /// Each follows those of its parents that are recorded here.
    pub commits: Vec<RecordedCommit>,
    /// The prefixes whose graphs have the ancestors of the branch point.
    pub main_prefixes: BTreeSet<String>,
    /// The index of each of `commits`, by its id.
    indexes: HashMap<String, usize>,
    part_count: usize,
}

fn format_claim_name(part_index: usize) -> String {
    format!("{GIT_GRAPH_CLAIM_PREFIX}{part_index}")
}

fn encode_value(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a commit graph is serializable")
}

impl CommitGraph {
    pub fn find_index(&self, id: &str) -> Option<usize> {
        self.indexes.get(id).copied()
    }

    fn has_commit(&self, commit: &RecordedCommit) -> bool {
        self.find_index(&commit.id).is_some_and(|index| {
            let known = self.commits[index].changes.as_ref();
            commit.changes.iter().flatten().all(|id| known.is_some_and(|ids| ids.contains(id)))
        })
    }

    fn add_part(&mut self, prefix: &str, value: &str) -> Result<()> {
        let GraphPart { main_prefix, commits } = serde_json::from_str(value).map_err(|error| {
            let name = format_claim_name(self.part_count);
            Error::NeedsDecision(format!("claim={name} of prefix={prefix:?} is malformed: {error}"))
        })?;
        self.part_count += 1;
        self.main_prefixes.extend(main_prefix);
        for commit in commits {
            match self.find_index(&commit.id) {
                Some(index) => self.commits[index] = commit,
                None => {
                    self.indexes.insert(commit.id.clone(), self.commits.len());
                    self.commits.push(commit);
                }
            }
        }
        Ok(())
    }
}

impl Client {
    /// Returns the graph of `prefix`, as far as this site knows it. It is empty unless an import had branches.
    pub async fn fetch_commit_graph(&self, prefix: &str) -> Result<CommitGraph> {
        let mut graph = CommitGraph::default();
        let read_part =
            async |index| self.claim_value(prefix, &format_claim_name(index), None).await;
        loop {
            let start = graph.part_count;
            let end = start + start.clamp(1, CONCURRENT_READ_COUNT_MAX);
            for value in try_join_all((start..end).map(read_part)).await? {
                let Some(value) = value else { return Ok(graph) };
                graph.add_part(prefix, &value)?;
            }
        }
    }

    /// Stores those of `commits`, which follow their parents, that the `graph` of `prefix` lacks.
    pub async fn extend_commit_graph(
        &self,
        (prefix, main_prefix): (&str, Option<&str>),
        mut graph: CommitGraph,
        mut commits: &[RecordedCommit],
    ) -> Result<()> {
        while let Some(start) = commits.iter().position(|commit| !graph.has_commit(commit)) {
            commits = &commits[start..];
            let main_prefix = main_prefix.map(String::from);
            let mut part = GraphPart { main_prefix, commits: Vec::new() };
            let mut byte_count = encode_value(&part).len();
            for commit in commits.iter().filter(|commit| !graph.has_commit(commit)) {
                byte_count += encode_value(commit).len() + 1;
                if byte_count > MESSAGE_BYTES_MAX && !part.commits.is_empty() {
                    break;
                }
                part.commits.push(commit.clone());
            }
            let name = format_claim_name(graph.part_count);
            let value = self.claim_value(prefix, &name, Some(&encode_value(&part))).await?;
            graph.add_part(prefix, &value.unwrap_or_default())?;
        }
        Ok(())
    }
}
