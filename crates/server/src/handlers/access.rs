//! Groups, access rules, submit policies, and the mapping of denials through branches.

use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::{ListRequest, Node};
use deltastore_model::api::*;
use deltastore_model::{ErrorCode, FileHeads, FilePath, NodeState, Result, Site, fold_path};
use tokio::time::{Instant, sleep};

use super::administration::ADMINISTRATION_BODY_BYTES_MAX;
use super::branches::{create_prefix, parse_directory};
use super::tag_creation::compute_request_id;
use crate::auth::{RULES_AGE_MAX, check_rule_path, list_last_edits};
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

async fn announce_mappings(node: &Arc<Node>, paths: Vec<FilePath>) -> UnconfirmedNodes {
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
    if find_first_file(node, destination).await?.is_some() {
        revocations.load_acknowledged_edits(node).await?;
        if !revocations.access.get_state().rule_set.has_branch(&mapping) {
            return Err(create_request_error(format!(
                "destination={destination:?} has history, which `deltastore ls --deleted` lists; \
                 choose another"
            )));
        }
    }
    let addition = revocations.add_branch(node, call.principal.get_user(), (&mapping, attempt_id));
    let paths = deadline.run_step("the mapping of denials", addition).await?;
    if !revocations.access.get_state().rule_set.has_denial_in(&mapping) {
        return Ok(());
    }
    let unconfirmed = announce_mappings(node, paths).await;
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
