//! The endpoints of resumable uploads.

use deltastore_cluster::UploadPlan;
use deltastore_model::api::{AppendUploadQuery, BodyFormat, CreateUploadQuery, VersionQuery};
use deltastore_model::limits::CONTENT_BYTES_MAX;

use super::downloads::resolve_version;
use super::saves::parse_copy_query;
use crate::http::{HandlerResult, check_limit, create_empty_response, reply_json};
use crate::service::Call;
use crate::uploads::{SiteUpload, prepare_spooling};

pub async fn preload_base(call: &mut Call) -> HandlerResult {
    let query: VersionQuery = call.parse_query()?;
    let version = resolve_version(call, query.version).await?;
    call.service.node.preload_version(&version, call.principal.get_user());
    Ok(create_empty_response())
}

pub async fn create_upload(call: &mut Call) -> HandlerResult {
    let query: CreateUploadQuery = call.parse_query()?;
    let path = call.principal.parse_writable(&query.path)?;
    check_limit("content_bytes", query.size.unwrap_or(0), CONTENT_BYTES_MAX)?;
    call.service.node.check_writable(&path)?;
    let copied_from = parse_copy_query(&call.principal, query.copy_path, query.copy_version)?;
    let plan = UploadPlan {
        path,
        first_parent: query.parent,
        copied_from,
        base: None,
        format: BodyFormat::Raw,
        length: query.size,
        expected_hash: None,
    };
    reply_json(&SiteUpload::open(call, &call.get_parameter()?, plan).await?.state)
}

pub async fn append_upload(call: &mut Call) -> HandlerResult {
    let query: AppendUploadQuery = call.parse_query()?;
    let upload = SiteUpload::get_for_append(call, &call.get_parameter()?).await?;
    prepare_spooling(call, query.offset)?;
    reply_json(&upload.append_body(query.offset, &mut call.body).await?)
}

pub async fn get_upload(call: &mut Call) -> HandlerResult {
    reply_json(&SiteUpload::get(call, &call.get_parameter()?).await?.state)
}

pub async fn delete_upload(call: &mut Call) -> HandlerResult {
    SiteUpload::delete_everywhere(call, &call.get_parameter()?).await?;
    Ok(create_empty_response())
}
