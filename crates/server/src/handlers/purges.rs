//! Previewing, making and listing purges.

use std::collections::{BTreeSet, HashSet};

use deltastore_cluster::{Node, PurgeTarget};
use deltastore_model::api::{
    PurgeListReply, PurgePreview, PurgePreviewRequest, PurgeRequest, RepositoryPurgesReply,
    RepositoryPurgesRequest, VersionReference,
};
use deltastore_model::limits::CHANGE_ENTRY_COUNT_MAX;
use deltastore_model::{ContentHash, ErrorCode, FilePath, Result, VersionId};
use hyper::StatusCode;

use super::shelves::name_shelves;
use crate::http::*;
use crate::service::{Call, Service};

/// Holds the ids of as many versions as one purge may name.
const BODY_BYTES_MAX: usize = 8 << 20;

/// Returns the contents with `hashes` that are stored or purged under a storage key of `path`.
async fn find_contents(node: &Node, path: FilePath, hashes: &[ContentHash]) -> Result<PurgeTarget> {
    let heads = match node.get_heads(&path).await {
        Err(error) if error.code == ErrorCode::NotFound => Vec::new(),
        heads => heads?,
    };
    let keys = heads.iter().map(|head| head.entry.storage_key).chain([path.compute_storage_key()]);
    let (mut ids, mut failed_nodes) = (BTreeSet::new(), BTreeSet::new());
    for key in BTreeSet::from_iter(keys) {
        let inspection = node.inspect_key(key).await;
        failed_nodes.extend(inspection.failed_nodes);
        let infos = inspection.holders.into_iter().flat_map(|chains| chains.contents);
        let stored: HashSet<_> =
            infos.filter(|info| info.content.size > 0).map(|info| info.content.hash).collect();
        let is_known =
            |hash: &&ContentHash| stored.contains(hash) || node.is_purged(key, Some(**hash));
        ids.extend(hashes.iter().filter(is_known).map(|&hash| (key, hash)));
    }
    let found = HashSet::<_>::from_iter(ids.iter().map(|&(_, hash)| hash));
    match hashes.iter().find(|hash| !found.contains(hash)) {
        None => Ok(PurgeTarget { path, ids }),
        Some(hash) if !failed_nodes.is_empty() => Err(ErrorCode::Unavailable.with_message(format!(
            "only nodes={} may store hash={hash} for path={path:?}, and they do not answer; retry",
            Vec::from_iter(failed_nodes).join(",")
        ))),
        Some(hash) => Err(ErrorCode::NotFound.with_message(format!(
            "no node stores hash={hash} for path={path:?}; see `deltastore inspect`, \
             also of the file that it was copied from"
        ))),
    }
}

async fn find_target(
    call: &Call,
    path: &str,
    (ids, shelved): (Vec<VersionId>, Vec<VersionReference>),
    hashes: &[ContentHash],
) -> Result<PurgeTarget> {
    let (node, path) = (&call.service.node, FilePath::parse(path)?);
    let version_count = ids.len() + shelved.len() + hashes.len();
    check_limit("version_count", version_count as u64, CHANGE_ENTRY_COUNT_MAX as u64)?;
    match (ids.is_empty() && shelved.is_empty(), hashes.is_empty()) {
        (false, true) => {
            let mut requests = Vec::from_iter(ids.into_iter().map(|id| (path.clone(), id)));
            for reference in shelved {
                requests.push((FilePath::parse_stored(&reference.path)?, reference.id));
            }
            let versions = node.get_versions(&requests).await;
            let versions = versions.into_iter().collect::<Result<Vec<_>>>()?;
            match versions.iter().find(|v| v.entry.get_target().0.get_folded() != path.get_folded())
            {
                Some(other) => Err(create_request_error(format!(
                    "shelved version={} is not of path={path:?}",
                    other.id
                ))),
                None => PurgeTarget::from_versions(&versions),
            }
        }
        (true, false) => find_contents(node, path, hashes).await,
        _ => Err(create_request_error("give either `versions`, from the log, or `hashes`")),
    }
}

pub async fn preview_purge(call: &mut Call) -> HandlerResult {
    let PurgePreviewRequest { path, versions, shelved, hashes, cursor } =
        call.read_json(BODY_BYTES_MAX).await?;
    let (node, target) =
        (&call.service.node, find_target(call, &path, (versions, shelved), &hashes).await?);
    let missing_sites =
        if cursor.is_none() { node.pull_acknowledged_changes().await } else { Vec::new() };
    let mut preview = node.preview_purge(&target, cursor.as_deref()).await?;
    name_shelves(node, preview.versions.iter_mut().chain(&mut preview.other_copies).collect())
        .await?;
    reply_json(&PurgePreview { missing_sites, ..preview })
}

pub async fn create_purge(call: &mut Call) -> HandlerResult {
    let PurgeRequest { path, versions, shelved, hashes, reason } =
        call.read_json(BODY_BYTES_MAX).await?;
    let target = find_target(call, &path, (versions, shelved), &hashes).await?;
    let user = call.principal.get_user();
    let purge = call.service.node.purge_contents(&target, user, &reason).await?;
    tracing::info!(?user, id = %purge.id, ?path, ?reason, "purged contents");
    Ok(create_json_response(StatusCode::CREATED, &purge))
}

pub async fn list_purges(call: &mut Call) -> HandlerResult {
    reply_json(&PurgeListReply { purges: call.service.node.list_purges().await? })
}

pub async fn list_repository_purges(call: &mut Call) -> HandlerResult {
    call.principal.check_import()?;
    let RepositoryPurgesRequest { commits } = call.read_json(BODY_BYTES_MAX).await?;
    let Service { node, purged_imports, .. } = &*call.service;
    node.wait_until_purges_loaded().await?;
    let purged_count = node.get_purged_count();
    let sizes = match commits.is_empty() {
        true => Some(Default::default()),
        false => purged_imports.find_contents(node, &commits).await?,
    };
    reply_json(&RepositoryPurgesReply { sizes, purged_count })
}
