//! The endpoints of resumable uploads.

use deltastore_cluster::UploadPlan;
use deltastore_model::api::{AppendUploadQuery, CreateUploadQuery};

use super::saves::{parse_copy_query, prepare_spooling};
use crate::http::{HandlerResult, create_empty_response, reply_json};
use crate::service::{Call, Service};

pub async fn create_upload(call: &mut Call) -> HandlerResult {
    let query: CreateUploadQuery = call.parse_query()?;
    let Service { node, uploads, .. } = &*call.service;
    let path = call.principal.parse_writable(&query.path)?;
    node.check_writable(&path)?;
    let copied_from = parse_copy_query(&call.principal, query.copy_path, query.copy_version)?;
    let (first_parent, expected_hash) = (query.parent, None);
    let plan =
        query.size.map(|size| UploadPlan { path, first_parent, copied_from, size, expected_hash });
    let create_outputs =
        || (node.create_blob_writer(), plan.and_then(|plan| node.begin_upload(plan)));
    let (user, id) = (call.principal.get_user(), call.get_parameter()?);
    reply_json(&uploads.open_upload(user, &id, create_outputs)?.describe())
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
