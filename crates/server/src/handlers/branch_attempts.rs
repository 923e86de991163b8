//! Withdraws the mappings of attempts to create a branch whose nodes have failed or timed out.
//!
//! A delayed command may create such a branch for as long as its destination is empty. Once that has a
//! numbered file, the depot's log has decided.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::Node;
use deltastore_model::api::{BranchMapping, fold_rule_path};
use deltastore_model::{Layout, NumberQuery, PathPrefix, Result};

use super::access::{find_first_file, withdraw_mappings};
use super::branches::{create_prefix, parse_directory};
use crate::auth::generate_edit_id;
use crate::service::Service;

/// The author of the withdrawals.
const AUTHOR: &str = "deltastore";

/// Returns a suffix that changes with each restore, and each recovery from a forced loss of a site.
fn format_history(layout: &Layout) -> String {
    format!("-{}-{}", layout.get_history_id(), layout.recovery_ids.len())
}

pub fn generate_attempt_id(node: &Node) -> String {
    generate_edit_id() + &format_history(&node.get_layout())
}

/// A restore from a damaged backup can drop a branch and keep files of it, which must stay denied.
fn is_of_current_history(node: &Node, attempt_id: &str) -> bool {
    let layout = node.get_layout();
    layout.restores.is_empty() && layout.recovery_ids.is_empty()
        || attempt_id.ends_with(&format_history(&layout))
}

async fn has_branch(node: &Node, prefix: &PathPrefix, mapping: &BranchMapping) -> Result<bool> {
    let expected = [&mapping.source, &mapping.destination].map(|path| fold_rule_path(path));
    Ok(node.list_branches(prefix).await?.iter().map(|numbered| &numbered.branch).any(|branch| {
        [branch.source.directory.get_folded(), branch.destination.get_folded()] == expected
    }))
}

/// Returns whether the branch of `mapping` exists, or `None` if it may yet be created.
async fn find_outcome(node: &Node, mapping: &BranchMapping) -> Result<Option<bool>> {
    let destination = parse_directory(&mapping.destination)?;
    let (depot, prefix) = (destination.get_directory_depot(), create_prefix(&destination));
    if has_branch(node, &prefix, mapping).await? {
        return Ok(Some(true));
    }
    let Some(file) = find_first_file(node, &destination).await? else { return Ok(None) };
    let query = NumberQuery::Change(file.0[0].change_id);
    let Some(change) = node.find_local_number(depot, query).await? else { return Ok(None) };
    if node.find_quorum_number(depot).await?.number < change.number {
        return Ok(None);
    }
    has_branch(node, &prefix, mapping).await.map(Some)
}

/// Examines the undecided attempts about once in each `interval`.
pub async fn withdraw_failed_attempts(service: &Arc<Service>, interval: Duration) {
    let (node, mut created_ids) = (&service.node, HashSet::new());
    loop {
        // The jitter lets one node withdraw a mapping before most others examine it.
        tokio::time::sleep(interval.mul_f64(rand::random_range(0.5..1.5))).await;
        let state = service.revocations.access.get_state();
        let attempts = state.list_attempts().filter(|(id, _)| !created_ids.contains(*id));
        let attempts =
            Vec::from_iter(attempts.map(|(id, mapping)| (id.to_owned(), mapping.clone())));
        drop(state);
        for (id, mapping) in attempts.into_iter().filter(|(id, _)| is_of_current_history(node, id))
        {
            match find_outcome(node, &mapping).await {
                Ok(Some(true)) => _ = created_ids.insert(id),
                Ok(Some(false)) => {
                    withdraw_mappings(service.clone(), AUTHOR.into(), vec![id]).await
                }
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, id, "the outcome of a branch is unknown"),
            }
        }
    }
}
