//! Previewing, making and listing purges.

use deltastore_model::api::{PurgeListReply, PurgePreviewRequest, PurgeRequest};
use deltastore_model::limits::CHANGE_ENTRY_COUNT_MAX;
use deltastore_model::{ErrorCode, FilePath, Result, Version, VersionId};
use hyper::StatusCode;

use crate::http::*;
use crate::service::Call;

/// Holds the ids of as many versions as one purge may name.
const BODY_BYTES_MAX: usize = 8 << 20;

async fn find_versions(call: &Call, path: &str, ids: Vec<VersionId>) -> Result<Vec<Version>> {
    let (path, count) = (FilePath::parse(path)?, ids.len());
    if count > CHANGE_ENTRY_COUNT_MAX {
        let message =
            format!("version_count={count} exceeds the limit of {CHANGE_ENTRY_COUNT_MAX}");
        return Err(ErrorCode::TooLarge.with_message(message));
    }
    if ids.is_empty() {
        return Err(create_request_error("versions is empty; name the versions from the log"));
    }
    let requests = Vec::from_iter(ids.into_iter().map(|id| (path.clone(), id)));
    call.service.node.get_versions(&requests).await.into_iter().collect()
}

pub async fn preview_purge(call: &mut Call) -> HandlerResult {
    let PurgePreviewRequest { path, versions, cursor } = call.read_json(BODY_BYTES_MAX).await?;
    let versions = find_versions(call, &path, versions).await?;
    reply_json(&call.service.node.preview_purge(&versions, cursor.as_deref()).await?)
}

pub async fn create_purge(call: &mut Call) -> HandlerResult {
    let PurgeRequest { path, versions, reason } = call.read_json(BODY_BYTES_MAX).await?;
    let (versions, user) = (find_versions(call, &path, versions).await?, call.principal.get_user());
    let purge = call.service.node.purge_versions(&versions, user, &reason).await?;
    tracing::info!(?user, id = %purge.id, ?path, ?reason, "purged contents");
    Ok(create_json_response(StatusCode::CREATED, &purge))
}

pub async fn list_purges(call: &mut Call) -> HandlerResult {
    reply_json(&PurgeListReply { purges: call.service.node.list_purges().await? })
}
