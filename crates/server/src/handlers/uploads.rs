//! The endpoints of resumable uploads.

use deltastore_cluster::UploadPlan;
use deltastore_model::api::{AppendUploadQuery, CreateUploadQuery, VersionQuery};

use super::downloads::resolve_version;
use super::saves::{parse_copy_query, prepare_spooling};
use crate::http::{HandlerResult, create_empty_response, reply_json};
use crate::service::{Call, Service};
use crate::uploads::{SiteUpload, create_key};

pub async fn preload_base(call: &mut Call) -> HandlerResult {
    let query: VersionQuery = call.parse_query()?;
    call.service.node.preload_version(&resolve_version(call, query.version).await?);
    Ok(create_empty_response())
}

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
    if let Some(upload) = SiteUpload::find(call, &id).await? {
        return reply_json(&upload.state);
    }
    reply_json(&uploads.open_upload(create_key(user, &id)?, create_outputs)?.describe())
}

pub async fn append_upload(call: &mut Call) -> HandlerResult {
    let query: AppendUploadQuery = call.parse_query()?;
    let upload = SiteUpload::get(call, &call.get_parameter()?).await?;
    prepare_spooling(call, query.offset)?;
    reply_json(&upload.append_body(query.offset, &mut call.body).await?)
}

pub async fn get_upload(call: &mut Call) -> HandlerResult {
    reply_json(&SiteUpload::get(call, &call.get_parameter()?).await?.state)
}

pub async fn delete_upload(call: &mut Call) -> HandlerResult {
    if let Some(upload) = SiteUpload::find(call, &call.get_parameter()?).await? {
        upload.delete().await?;
    }
    Ok(create_empty_response())
}
