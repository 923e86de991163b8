//! The endpoints of resumable uploads.

use deltastore_model::api::{AppendUploadQuery, CreateUploadQuery};

use super::saves::prepare_spooling;
use crate::http::{HandlerResult, create_empty_response, reply_json};
use crate::service::{Call, Service};

pub async fn create_upload(call: &mut Call) -> HandlerResult {
    let query: CreateUploadQuery = call.parse_query()?;
    let Service { node, uploads, .. } = &*call.service;
    node.check_writable(&call.principal.parse_writable(&query.path)?)?;
    let (user, id) = (call.principal.get_user(), call.get_parameter()?);
    reply_json(&uploads.open_upload(user, &id, node.create_blob_writer())?.describe())
}

pub async fn append_upload(call: &mut Call) -> HandlerResult {
    let query: AppendUploadQuery = call.parse_query()?;
    let upload =
        call.service.uploads.get_upload(call.principal.get_user(), &call.get_parameter()?)?;
    prepare_spooling(call, query.offset)?;
    upload.append_body(query.offset, &mut call.body).await?;
    reply_json(&upload.describe())
}

pub async fn get_upload(call: &mut Call) -> HandlerResult {
    let (user, id) = (call.principal.get_user(), call.get_parameter()?);
    reply_json(&call.service.uploads.get_upload(user, &id)?.describe())
}

pub async fn delete_upload(call: &mut Call) -> HandlerResult {
    call.service.uploads.delete_upload(call.principal.get_user(), &call.get_parameter()?)?;
    Ok(create_empty_response())
}
