//! Receives the content of a save or a staging: from the request's body, from a resumable upload, or
//! from both.

use deltastore_cluster::{SealedUpload, UploadPlan};
use deltastore_model::api::header;
use deltastore_model::limits::CONTENT_BYTES_MAX;
use deltastore_model::{ErrorCode, Result};
use deltastore_store::BLOB_MEMORY_BYTES_MAX;

use super::{SiteUpload, Upload, create_offset_error};
use crate::handlers::submit_rules::{check_plan, check_upload};
use crate::http::{CONTENT_MEMORY_FACTOR, SPOOL_MEMORY_BYTES, check_limit, create_request_error};
use crate::service::Call;

fn parse_count(call: &Call, name: &str) -> Result<Option<u64>> {
    let Some(value) = call.parts.headers.get(name) else { return Ok(None) };
    let count = String::from_utf8_lossy(value.as_bytes()).parse();
    count.map(Some).map_err(|error| create_request_error(format!("header {name}: {error}")))
}

/// Returns where the body continues the upload that the request names.
pub fn get_upload_offset(call: &Call) -> Result<Option<u64>> {
    parse_count(call, header::UPLOAD_OFFSET)
}

/// Refuses a body that cannot be written from `offset` on, before it is read.
pub fn prepare_spooling(call: &mut Call, offset: u64) -> Result<()> {
    let length = call.body.get_length().unwrap_or(0);
    check_limit("content_bytes", offset.saturating_add(length), CONTENT_BYTES_MAX)?;
    let free_bytes = call.service.node.get_spool_free_bytes();
    if length > free_bytes {
        return Err(ErrorCode::InsufficientStorage.with_message(format!(
            "body_bytes={length} exceeds free_bytes={free_bytes} of this node; use another node, \
             or add capacity"
        )));
    }
    call.permit.reserve_memory(SPOOL_MEMORY_BYTES)
}

pub(super) async fn begin_upload(call: &Call, plan: UploadPlan) -> Upload {
    let node = &call.service.node;
    Upload::new(node.create_blob_writer(plan.length), node.begin_upload(plan).await)
}

/// Returns the content of a request that names the upload `id`, and that upload. `message` is that
/// of its change, if known.
pub async fn receive_content(
    call: &mut Call,
    id: Option<&str>,
    plan: UploadPlan,
    message: Option<&str>,
) -> Result<(SealedUpload, Option<SiteUpload>)> {
    let (offset, length) = (get_upload_offset(call)?, call.body.get_length());
    let plan = UploadPlan { length: parse_count(call, header::UPLOAD_LENGTH)?.or(length), ..plan };
    check_plan(call, &plan, message).await?;
    let (sealed, upload) = if id.is_none()
        && offset.is_none()
        && length.is_some_and(|length| length <= BLOB_MEMORY_BYTES_MAX as u64)
    {
        let body =
            call.body.read_all(BLOB_MEMORY_BYTES_MAX, CONTENT_MEMORY_FACTOR, &mut call.permit);
        (SealedUpload { blob: body.await?.into(), stream: None, leases: None }, None)
    } else {
        // The box keeps the future of a small save small.
        Box::pin(receive_upload(call, id, offset, plan.clone())).await?
    };
    check_upload(call, &plan, &sealed).await?;
    Ok((sealed, upload))
}

async fn receive_upload(
    call: &mut Call,
    id: Option<&str>,
    offset: Option<u64>,
    plan: UploadPlan,
) -> Result<(SealedUpload, Option<SiteUpload>)> {
    let upload = match (id, offset) {
        (None, None) => {
            prepare_spooling(call, 0)?;
            let upload = std::sync::Arc::new(begin_upload(call, plan).await);
            upload.append_body(0, &mut call.body).await?;
            return Ok((upload.seal().await?, None));
        }
        (None, Some(_)) => Err(create_request_error("Deltastore-Upload-Offset needs an `upload`"))?,
        // A delayed request may find a later upload with its id, and a site may have two of one id.
        (Some(id), _) if plan.expected_hash.is_none() => Err(create_request_error(format!(
            "upload={id:.128} needs the BLAKE3 hash of the content; send the header \
             Deltastore-Hash, or `hash` in a frame"
        )))?,
        (Some(id), None) => {
            let upload = SiteUpload::get(call, id).await?;
            call.body.check_empty("a save with `upload`").await.map(|()| upload)?
        }
        (Some(id), Some(offset)) => {
            prepare_spooling(call, offset)?;
            let mut upload = match offset {
                0 => SiteUpload::open(call, id, plan).await?,
                _ => SiteUpload::get(call, id).await?,
            };
            // The client does not know of these bytes, and would send them all again.
            if offset == 0 && upload.state.offset > 0 {
                return Err(create_offset_error(offset, upload.state));
            }
            upload.append_body(offset, &mut call.body).await?;
            upload.is_transient = true;
            upload
        }
    };
    Ok((upload.seal().await?, Some(upload)))
}
