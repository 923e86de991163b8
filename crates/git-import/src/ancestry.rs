//! Recording git's parents of the imported commits, from which `merge` finds the base of two lines.

use std::collections::HashMap;
use std::ops::Range;

use deltastore_client::{Client, RecordedCommit, Result};

use crate::git::{Repository, describe_git_error};
use crate::history::{History, NodeIndex};
use crate::plan::Plan;

/// What the record of a line needs of its plan.
pub(super) struct LineAncestry {
    tip: Option<String>,
    branch_point: Option<String>,
    /// The versions of each commit.
    nodes: HashMap<String, Range<NodeIndex>>,
}

impl LineAncestry {
    pub fn from_plan(plan: &Plan) -> Self {
        let starts = [0].into_iter().chain(plan.steps.iter().map(|step| step.node_count));
        let steps = plan.steps.iter().zip(starts);
        Self {
            tip: plan.steps.last().map(|step| step.commit.id.clone()),
            branch_point: plan.get_branch_point().map(Into::into),
            nodes: steps.map(|(s, start)| (s.commit.id.clone(), start..s.node_count)).collect(),
        }
    }

    /// Records the commits of the saved `history`, if the import `has_branches` or an earlier one had.
    /// A branch leaves the ancestors of its branch point to the record of `main_prefix`.
    pub async fn record_commits(
        &self,
        (client, repository): (&Client, &Repository),
        history: &History,
        main_prefix: Option<&str>,
        has_branches: bool,
    ) -> Result<()> {
        let graph = client.fetch_commit_graph(&history.prefix).await?;
        let Some(tip) = self.tip.as_ref().filter(|_| has_branches || !graph.commits.is_empty())
        else {
            return Ok(());
        };
        let excluded = self.branch_point.as_ref().map(|point| format!("{point}^@"));
        let mut selection = vec!["--topo-order", "--reverse", tip, "--not"];
        selection.extend(excluded.as_deref());
        let commits = repository.list_commits(&selection).map_err(describe_git_error)?;
        let commits = Vec::from_iter(commits.into_iter().map(|commit| {
            let changes = self.nodes.get(&commit.id).map(|range| {
                let nodes = history.nodes[range.clone()].iter();
                nodes.filter_map(|node| Some(node.stored.as_ref()?.change)).collect()
            });
            RecordedCommit { id: commit.id, parents: commit.parents, changes }
        }));
        client.extend_commit_graph((&history.prefix, main_prefix), graph, &commits).await
    }
}
