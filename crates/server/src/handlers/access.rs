//! Groups, access rules, submit policies, and the mapping of denials through branches.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::{ListRequest, Node};
use deltastore_model::api::*;
use deltastore_model::{
    ErrorCode, FileHeads, FilePath, NodeState, PathPrefix, Result, Site, fold_path,
};
use tokio::time::{Instant, sleep};

use super::administration::ADMINISTRATION_BODY_BYTES_MAX;
use super::branches::{create_prefix, parse_directory};
use super::tag_creation::compute_request_id;
use crate::auth::{Omission, RULES_AGE_MAX, check_rule_path, list_last_edits};
use crate::deadline::Deadline;
use crate::http::*;
use crate::service::{Call, Service};

/// Shortens an announcement to the few seconds for which a node waits for a record.
const ANNOUNCEMENT_HEAD_START: Duration = Duration::from_secs(4);

pub async fn get_access(call: &mut Call) -> HandlerResult {
    let Service { node, revocations, .. } = &*call.service;
    // A site that is cut off shows the rules that it enforces.
    let _ = revocations.load_acknowledged_edits(node).await;
    let last_changes = list_last_edits(node).await?.iter().map(|edit| edit.change_id).collect();
    revocations.wait_for_read(Instant::now()).await?;
    let document = revocations.access.get_state().rule_set.to_document();
    reply_json(&AccessReply { last_changes, ..document })
}

pub async fn edit_access(call: &mut Call) -> HandlerResult {
    let AccessEditRequest { edits } = call.read_json(ADMINISTRATION_BODY_BYTES_MAX).await?;
    let (start_time, Service { node, revocations, .. }) = (Instant::now(), &*call.service);
    let (user, request_id) = (call.principal.get_user(), compute_request_id(call, &edits).to_hex());
    let edit = revocations.edit_access(node, user, &request_id[..32], &edits);
    let paths = Deadline::start().run_step("the edit of the rules", edit).await?;
    tracing::info!(?user, ?edits, "edited the access rules");
    reply_json(&RevocationReply {
        unconfirmed_nodes: node.announce_records(paths, start_time).await,
    })
}

pub async fn check_access(call: &mut Call) -> HandlerResult {
    let AccessCheckQuery { user, path } = call.parse_query()?;
    if user != call.principal.get_user() {
        call.principal.check_admin()?;
    }
    check_rule_path(&path)?;
    let rule_set = &call.access.rule_set;
    reply_json(&run_inline(true, || rule_set.explain_decision(&user, &fold_path(&path))))
}

pub async fn list_policies(call: &mut Call) -> HandlerResult {
    let PolicyQuery { prefix } = call.parse_query()?;
    check_rule_path(&prefix)?;
    let is_visible =
        |path: &str| call.principal.identity.grant.admin || call.principal.can_read_any(path);
    let policies = call.access.rule_set.policies.list_policies(&prefix, is_visible);
    reply_json(&PolicyListReply { policies })
}

pub async fn announce_mappings(node: &Arc<Node>, paths: Vec<FilePath>) -> UnconfirmedNodes {
    let start_time =
        Instant::now().checked_sub(ANNOUNCEMENT_HEAD_START).unwrap_or_else(Instant::now);
    node.announce_records(paths, start_time).await
}

/// Ends the mappings of attempts that can create no branch. A failure only leaves files denied.
pub async fn withdraw_mappings(service: Arc<Service>, user: String, attempt_ids: Vec<String>) {
    let Service { node, revocations, .. } = &*service;
    match revocations.withdraw_mappings(node, &user, attempt_ids).await {
        Ok(path) => drop(announce_mappings(node, vec![path]).await),
        Err(error) => tracing::warn!(%error, "a refused branch keeps its mapping of denials"),
    }
}

/// Returns the first file in `directory`, which may be deleted.
pub async fn find_first_file(node: &Node, directory: &FilePath) -> Result<Option<FileHeads>> {
    let request = ListRequest {
        prefix: create_prefix(directory),
        cursor: None,
        limit: 1,
        includes_deleted: true,
    };
    Ok(node.list_files(request).await?.files.pop())
}

/// Waits until the nodes that have not confirmed a mapping of `source` act as if they had, or fails if
/// they are a whole site.
pub async fn wait_for_silent_nodes(
    node: &Node,
    source: &str,
    unconfirmed: &UnconfirmedNodes,
) -> Result<()> {
    let is_silent = |site: &&Site| {
        let mut nodes = site.nodes.iter().filter(|node| node.state != NodeState::Dead);
        let names = unconfirmed.get(&site.name);
        names.is_some_and(|names| nodes.all(|node| names.contains(&node.name)))
    };
    if let Some(site) = node.get_layout().sites.iter().find(is_silent) {
        return Err(ErrorCode::InsufficientSites.with_message(format!(
            "source={source:?} has denied files, and site={} has not confirmed that it hides them \
             in the branch; retry when it is connected, or marked lost",
            site.name
        )));
    }
    // The other nodes of each site find the mapping there, or else refuse the denied users.
    if !unconfirmed.is_empty() {
        sleep(RULES_AGE_MAX).await;
    }
    Ok(())
}

/// Confirms the pending omission of `destination`, if that is still empty: the existing branches have
/// then inherited nothing there.
async fn confirm_omission(
    call: &Call,
    destination: &FilePath,
    attempt_id: Option<&str>,
) -> Result<()> {
    let Service { node, revocations, .. } = &*call.service;
    let depot = PathPrefix::from_folded(&format!("{}/", destination.get_directory_depot()));
    let branches = node.list_branches(&depot).await?;
    if find_first_file(node, destination).await?.is_some() {
        return Ok(());
    }
    let directories = HashSet::<_>::from_iter(branches.iter().map(|numbered| {
        (numbered.branch.source.directory.get_folded(), numbered.branch.destination.get_folded())
    }));
    let omission = revocations
        .access
        .get_state()
        .rule_set
        .get_omissions()
        .create_omission(destination.get_folded(), |source, destination| {
            directories.contains(&(source, destination))
        });
    let path = revocations.add_omission(node, call.principal.get_user(), (omission, attempt_id));
    announce_mappings(node, vec![path.await?]).await;
    Ok(())
}

/// Makes denials map from the directory `source` to `destination`. Call it before a branch gets its
/// first file: when it returns, no node serves a denied file there.
///
/// The mapping is stored before the rules are read, and a denial is stored before its confirmation
/// reads the edits. So of a concurrent mapping and denial, one confirms both.
/// With `attempt_id`, `withdraw_mappings` can end it.
pub async fn register_branch(
    call: &Call,
    (source, destination): (&FilePath, &FilePath),
    attempt_id: Option<&str>,
    deadline: Deadline,
) -> Result<()> {
    call.principal.check_read_all(&create_prefix(source))?;
    call.principal.check_write_all(&create_prefix(destination))?;
    let Service { node, revocations, .. } = &*call.service;
    let mapping =
        BranchMapping { source: source.to_string(), destination: destination.to_string() };
    // Otherwise a mistyped destination would hide files that are no copies.
    let is_empty = find_first_file(node, destination).await?.is_none();
    if !is_empty {
        revocations.load_acknowledged_edits(node).await?;
        if !revocations.access.get_state().rule_set.has_branch(&mapping) {
            return Err(create_request_error(format!(
                "destination={destination:?} has history, which `deltastore ls --deleted` lists; \
                 choose another"
            )));
        }
    }
    let addition = revocations.add_branch(node, call.principal.get_user(), (&mapping, attempt_id));
    let mut paths = deadline.run_step("the mapping of denials", addition).await?;
    let state = revocations.access.get_state();
    let has_denial = state.rule_set.has_denial_in(&mapping.source);
    let omissions = state.rule_set.get_omissions();
    let has_older_branch =
        is_empty && omissions.has_older_branch(source.get_folded(), destination.get_folded());
    if has_older_branch {
        let omission = Omission { destination: destination.get_folded().into(), exceptions: None };
        let addition =
            revocations.add_omission(node, call.principal.get_user(), (omission, attempt_id));
        paths.push(deadline.run_step("the mapping of denials", addition).await?);
    } else if !has_denial {
        return Ok(());
    }
    let unconfirmed = announce_mappings(node, paths).await;
    if has_denial {
        wait_for_silent_nodes(node, &mapping.source, &unconfirmed).await?;
    }
    // A node without the pending omission would store files there without ending it.
    if has_older_branch
        && unconfirmed.is_empty()
        && let confirmation = confirm_omission(call, destination, attempt_id)
        && let Err(error) = deadline.run_step("the omission", confirmation).await
    {
        tracing::warn!(%error, "a branch maps its denials into older ones");
    }
    Ok(())
}

pub async fn map_branch(call: &mut Call) -> HandlerResult {
    let BranchMapping { source, destination } =
        call.read_json(ADMINISTRATION_BODY_BYTES_MAX).await?;
    register_branch(
        call,
        (&parse_directory(&source)?, &parse_directory(&destination)?),
        None,
        Deadline::start(),
    )
    .await?;
    Ok(create_empty_response())
}
