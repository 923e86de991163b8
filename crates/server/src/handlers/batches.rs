//! Staging of many contents in one request, and what other batches share.

use bytes::Bytes;
use deltastore_cluster::{SealedUpload, StageRequest, StorageBase, UploadPlan};
use deltastore_model::api::*;
use deltastore_model::{FilePath, Result, Version, VersionId};

use super::bases::resolve_staging_bases;
use super::saves::{create_upload, parse_copy_source};
use super::submit_rules::check_upload;
use crate::auth::ReceiptScope;
use crate::http::*;
use crate::service::Call;
use crate::uploads::{SiteUpload, get_upload_offset, receive_content};

/// `BATCH_ENTRY_COUNT_MAX` entries with two paths of the greatest length, which escapes can triple.
pub const BATCH_JSON_BYTES_MAX: usize = 26 << 20;

pub fn check_batch_size(entry_count: usize) -> Result<()> {
    check_limit("entry_count", entry_count as u64, BATCH_ENTRY_COUNT_MAX as u64)
}

/// Passes the valid `inputs` to `process`, and returns one result for each input, in order.
async fn process_valid<T, U, F: Future<Output = Vec<Result<U>>>>(
    inputs: Vec<Result<T>>,
    process: impl FnOnce(Vec<T>) -> F,
) -> Vec<Result<U>> {
    let mut valid_inputs = Vec::with_capacity(inputs.len());
    let checks: Vec<Result<()>> =
        inputs.into_iter().map(|input| input.map(|input| valid_inputs.push(input))).collect();
    let mut outputs = process(valid_inputs).await.into_iter();
    let mut take_output = || outputs.next().expect("one result for each input");
    checks.into_iter().map(|check| check.and_then(|()| take_output())).collect()
}

/// Returns each readable version of `references`, in order, without its message: those of a batch
/// could take 64 MiB for as long as its reply is sent.
pub async fn look_up_versions<'a>(
    call: &Call,
    references: impl Iterator<Item = (&'a str, VersionId)>,
) -> Vec<Result<Version>> {
    let authorize = |(path, id)| Ok((call.principal.parse_stored(path)?, id));
    let requests: Vec<Result<(FilePath, VersionId)>> = references.map(authorize).collect();
    let look_up =
        |requests: Vec<_>| async move { call.service.node.get_cached_versions(&requests).await };
    let authorize = |version: Result<Version>| {
        call.principal.authorize_version(Version { message: Default::default(), ..version? })
    };
    process_valid(requests, look_up).await.into_iter().map(authorize).collect()
}

fn split_frames(mut body: Bytes) -> Result<Vec<(StageHeader, Bytes)>> {
    let mut frames = Vec::new();
    while let Some(frame) = split_frame(&mut body)? {
        frames.push(frame);
        check_batch_size(frames.len())?;
    }
    if !body.is_empty() {
        return Err(create_request_error(format!("frame_index={} is incomplete", frames.len())));
    }
    Ok(frames)
}

/// What the reply needs of a frame.
struct StagedFrame {
    path: FilePath,
    first_parent: Option<VersionId>,
    upload: Option<SiteUpload>,
}

async fn parse_frame(
    call: &mut Call,
    header: StageHeader,
    payload: Bytes,
    base: Option<Result<StorageBase>>,
) -> Result<(StageRequest, StagedFrame)> {
    let principal = &call.principal;
    let (path, first_parent) = (principal.parse_writable(&header.path)?, header.parent);
    let source = header.copied_from.as_ref();
    let copied_from = source.map(|source| parse_copy_source(principal, source)).transpose()?;
    if source.is_some() && base.is_some() {
        return Err(create_request_error("a frame takes `copied_from` or `base`, not both"));
    }
    let base = base.transpose()?;
    let (format, expected_hash) = (header.format, header.hash);
    let plan =
        UploadPlan { path, first_parent, copied_from, base, format, length: None, expected_hash };
    let (sealed, upload) = match header.upload.as_deref() {
        Some(_) if !payload.is_empty() => {
            return Err(create_request_error("a frame with `upload` takes no payload"));
        }
        // A slice in the content cache would keep the whole request body in memory.
        None if get_upload_offset(call)?.is_none() => {
            let blob = Bytes::copy_from_slice(&payload).into();
            let sealed = SealedUpload { blob, stream: None, leases: None };
            check_upload(call, &plan, &sealed).await.map(|()| (sealed, None))?
        }
        id => receive_content(call, id, plan.clone(), None).await?,
    };
    let (path, content) = (plan.path.clone(), create_upload(call, plan, sealed));
    let request = StageRequest { path: path.clone(), first_parent, base, upload: content };
    Ok((request, StagedFrame { path, first_parent, upload }))
}

pub async fn stage_contents(call: &mut Call) -> HandlerResult {
    let frames = if get_upload_offset(call)?.is_some() {
        vec![(call.body.read_frame().await?, Bytes::new())]
    } else {
        let body =
            call.body.read_all(STAGE_BODY_BYTES_MAX, CONTENT_MEMORY_FACTOR, &mut call.permit);
        split_frames(body.await?)?
    };
    let mut requests = Vec::with_capacity(frames.len());
    let bases = resolve_staging_bases(call, &Vec::from_iter(frames.iter().map(|f| &f.0))).await;
    for ((header, payload), base) in frames.into_iter().zip(bases) {
        requests.push(parse_frame(call, header, payload, base).await);
    }
    let call = &*call;
    call.confirm_rights().await?;
    let (node, user) = (&call.service.node, call.principal.get_user());
    let create_receipt = |(staged, frame): (Result<_>, StagedFrame)| {
        let StagedFrame { path, first_parent, upload } = frame;
        let scope = ReceiptScope { site: node.get_site_name(), user, path: &path, first_parent };
        if let Some(upload) = upload {
            upload.release_after_save(
                staged
                    .as_ref()
                    .map(|staged: &deltastore_cluster::StagedContent| {
                        staged.to_storage_base().content.hash
                    })
                    .map_err(|error| error.code),
            );
        }
        Ok(call.service.secret.create_receipt(&scope, &staged?))
    };
    let receipts = process_valid(requests, |requests| async {
        let (requests, frames): (Vec<_>, Vec<_>) = requests.into_iter().unzip();
        node.stage_contents(requests).await.into_iter().zip(frames).map(create_receipt).collect()
    });
    let receipts = receipts.await;
    call.service
        .metrics
        .record_save_errors(receipts.iter().filter_map(|r| Some(r.as_ref().err()?.code)));
    let results = receipts.into_iter().map(|receipt| match receipt {
        Ok(receipt) => StageResult::Receipt(receipt),
        Err(error) => StageResult::Failure(error.into()),
    });
    reply_json(&StageReply { results: results.collect() })
}
