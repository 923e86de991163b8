//! The requests of `deltastore backup`, whose bodies are in postcard.

use bytes::Bytes;
use deltastore_model::api::{
    ContentExportRequest, JSON_BODY_BYTES_MAX, RestoreRequest, RestoreStep, RestoredContent,
};
use deltastore_model::{Content, ErrorCode, Result};
use deltastore_store::DeltaKinds;
use hyper::StatusCode;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::downloads::{reserve_encoding_memory, send_encoding};
use crate::auth::create_denial_records;
use crate::http::*;
use crate::service::{Call, Service};

/// The memory of the decoded records and of their messages, for each byte of a body.
const MEMORY_FACTOR: usize = 8;

async fn read_request<T: DeserializeOwned>(call: &mut Call) -> Result<T> {
    let body = call.body.read_all(JSON_BODY_BYTES_MAX, MEMORY_FACTOR, &mut call.permit).await?;
    postcard::from_bytes(&body).map_err(|error| {
        let release = env!("CARGO_PKG_VERSION");
        create_request_error(format!("the body is invalid ({error}); use deltastore {release}"))
    })
}

fn reply_binary(reply: &impl Serialize) -> HandlerResult {
    let body = Bytes::from(postcard::to_stdvec(reply).expect("a reply is serializable"));
    Ok(create_response(StatusCode::OK, BINARY_CONTENT_TYPE, body))
}

pub async fn export_log(call: &mut Call) -> HandlerResult {
    let request = read_request(call).await?;
    reply_binary(&call.service.node.export_log(request).await?)
}

pub async fn export_changes(call: &mut Call) -> HandlerResult {
    let request = read_request(call).await?;
    reply_binary(&call.service.node.export_changes(request).await?)
}

pub async fn export_content(call: &mut Call) -> HandlerResult {
    let ContentExportRequest { version, base } = read_request(call).await?;
    reserve_encoding_memory(call, &version)?;
    // An export uses only the storage key and the hash of its base.
    let base = base.map(|hash| {
        let mut base = version.clone();
        base.entry.content = Some(Content { hash, size: 0 });
        base
    });
    let mut result = send_encoding(call, &version, base.as_ref(), DeltaKinds::PlainOrToken).await;
    // An abandoned site cannot fetch what it lacks, so its backup must go on without that.
    if let Err(error) = &mut result
        && error.error == ErrorCode::Unavailable
        && call.service.node.get_status().is_abandoned
    {
        error.error = ErrorCode::NotFound;
    }
    result
}

pub async fn run_restore_step(call: &mut Call) -> HandlerResult {
    let request: RestoreRequest = read_request(call).await?;
    let Service { node, revocations, .. } = &*call.service;
    if let RestoreStep::DenyEveryone(mappings) = request.step {
        let changes = create_denial_records(node, call.principal.get_user(), mappings).await?;
        let step = RestoreStep::Apply { changes, entries: Vec::new(), progress: 0 };
        return reply_binary(
            &node.run_restore_step(RestoreRequest { id: request.id, step }).await?,
        );
    }
    if let RestoreStep::Finish { keeps_tokens } = request.step {
        // A client repeats this step if its reply is late or lost. The revocation is stored by then.
        let is_complete = || {
            let last = node.get_layout().restores.last().copied();
            last.is_some_and(|last| last.id == request.id && last.completion.is_some())
        };
        if !keeps_tokens && !is_complete() {
            let changes = vec![revocations.create_restore_record(node, &call.principal).await?];
            let step = RestoreStep::Apply { changes, entries: Vec::new(), progress: 0 };
            let result = node.run_restore_step(RestoreRequest { id: request.id, step }).await;
            if !is_complete() {
                result?;
            }
        }
        revocations.announce_all(node).await?;
    }
    reply_binary(&node.run_restore_step(request).await?)
}

pub async fn restore_content(call: &mut Call) -> HandlerResult {
    let content: RestoredContent = call.parse_query()?;
    crate::uploads::prepare_spooling(call, 0)?;
    let writer = call.service.node.create_blob_writer(call.body.get_length());
    let (writer, result) = call.body.spool_into(writer, std::future::pending(), |_| ()).await?;
    result?;
    let encoding = run_blocking(|| writer.finish()).await.map_err(convert_io_error)?;
    call.service.node.restore_content(content, encoding).await?;
    Ok(create_empty_response())
}
