//! Downloads of one content, chunk, delta or signature.

use std::fmt::Display;
use std::ops::Range;

use bytes::Bytes;
use deltastore_delta::ReadAt;
use deltastore_model::api::{
    BodyFormat, CHUNK_BYTES, ChunkQuery, DeltaQuery, ErrorReply, Representation, VersionQuery,
    get_chunk_range, header,
};
use deltastore_model::{Content, Error, ErrorCode, Result, Version, VersionId};
use deltastore_store::{BLOB_MEMORY_BYTES_MAX, Blob, DeltaKinds, Encoded};
use futures::{StreamExt, stream};
use hyper::header::{
    ACCEPT_RANGES, CACHE_CONTROL, CONTENT_DISPOSITION, CONTENT_LENGTH, CONTENT_RANGE,
    CONTENT_SECURITY_POLICY, ETAG, HeaderName, HeaderValue,
};
use hyper::{Method, StatusCode};

use super::disclosure::Viewer;
use super::listings::{HEAD_BATCH_LENGTH, VERSION_MEMORY_BYTES_MAX};
use crate::http::*;
use crate::service::Call;

const VERSION_HEADER: HeaderName = HeaderName::from_static(header::VERSION);
const HASH_HEADER: HeaderName = HeaderName::from_static(header::HASH);
const CHAIN_DEPTH_HEADER: HeaderName = HeaderName::from_static(header::CHAIN_DEPTH);
const FORMAT_HEADER: HeaderName = HeaderName::from_static(header::FORMAT);
/// The parts that a download reads ahead, and the connection's buffer.
const DOWNLOAD_MEMORY_BYTES_MAX: u64 = 10 << 20;
const BLOB_CHUNK_BYTES: u64 = 1 << 20;

/// Returns the version `id` of the request's file, or else its only head.
pub async fn resolve_version(
    call: &mut Call,
    id: Option<VersionId>,
) -> std::result::Result<Version, ErrorReply> {
    let node = &call.service.node;
    if let Some(id) = id {
        let path = call.principal.parse_stored(&call.get_parameter()?)?;
        return Ok(call.principal.authorize_version(node.get_version(&path, id).await?)?);
    }
    let path = call.get_readable_path()?;
    let (ids, mut heads) = node.find_heads(&path).await?;
    if heads.len() == 1 {
        return Ok(heads.swap_remove(0));
    } else if heads.is_empty() {
        let first_ids = &ids[..ids.len().min(HEAD_BATCH_LENGTH)];
        call.permit.reserve_memory(first_ids.len() * VERSION_MEMORY_BYTES_MAX)?;
        heads = Box::pin(node.get_known_versions(&path, first_ids)).await?;
    }
    Err(ErrorReply {
        error: ErrorCode::MultipleHeads,
        locks: Vec::new(),
        message: format!(
            "path={path:?} has {} unmerged heads; read one by its version, or save a merge",
            ids.len()
        ),
        heads: heads.into_iter().map(|head| Viewer::new(call).describe_version(head)).collect(),
    })
}

pub fn get_content(version: &Version) -> Result<Content> {
    version.entry.content.ok_or_else(|| {
        ErrorCode::NotFound.with_message(format!(
            "version={} of path={:?} is a deletion; read an earlier version from the log",
            version.id, version.entry.path
        ))
    })
}

pub fn get_format(encoded: &Encoded) -> BodyFormat {
    encoded.base.map_or(BodyFormat::Snapshot, BodyFormat::Delta)
}

pub fn convert_read_error(error: impl Display) -> Error {
    ErrorCode::Unavailable.with_message(format!("a read failed ({error}); retry the request"))
}

fn create_header_value(text: String) -> HeaderValue {
    HeaderValue::try_from(text).expect("the text is visible ASCII")
}

/// A representation of a version, and the part of it that a request selects.
struct Download {
    etag: String,
    size: u64,
    selection: Selection,
    /// The bytes to read: none for `HEAD`.
    body_range: Range<u64>,
}

impl Download {
    fn new(call: &Call, validator: impl Display, size: u64) -> Self {
        let etag = format!("\"{validator}\"");
        let selection = select_range(&call.parts, &etag, size);
        let is_head = call.parts.method == Method::HEAD;
        let body_range = if is_head { 0..0 } else { selection.get_range(size) };
        Self { etag, size, selection, body_range }
    }

    fn create_response(self, version: &Version, content: Content, body: ResponseBody) -> Response {
        let (size, range) = (self.size, self.selection.get_range(self.size));
        let mut response = create_response(StatusCode::OK, BINARY_CONTENT_TYPE, body);
        match self.selection {
            Selection::Whole => {}
            Selection::NotModified => *response.status_mut() = StatusCode::NOT_MODIFIED,
            Selection::Partial(_) => {
                *response.status_mut() = StatusCode::PARTIAL_CONTENT;
                let text = format!("bytes {}-{}/{size}", range.start, range.end - 1);
                response.headers_mut().insert(CONTENT_RANGE, create_header_value(text));
            }
            Selection::PreconditionFailed => return create_precondition_error(&self.etag),
            Selection::Unsatisfiable => return create_range_error(size),
        }
        let headers = response.headers_mut();
        if self.selection != Selection::NotModified {
            headers.insert(CONTENT_LENGTH, (range.end - range.start).into());
        }
        headers.insert(ETAG, create_header_value(self.etag));
        headers.insert(VERSION_HEADER, create_header_value(version.id.to_string()));
        headers.insert(HASH_HEADER, create_header_value(content.hash.to_string()));
        headers.insert(ACCEPT_RANGES, const { HeaderValue::from_static("bytes") });
        // Users' files share an origin with the web page, so a browser must never render them.
        headers.insert(CONTENT_DISPOSITION, const { HeaderValue::from_static("attachment") });
        headers.insert(CONTENT_SECURITY_POLICY, const { HeaderValue::from_static("sandbox") });
        response
    }
}

fn create_precondition_error(etag: &str) -> Response {
    let message = format!("If-Match does not name the current ETag={etag}; read it from the start");
    create_refusal(StatusCode::PRECONDITION_FAILED, message)
}

fn create_range_error(size: u64) -> Response {
    let message = format!("Range selects no byte of size={size}");
    let mut response = create_refusal(StatusCode::RANGE_NOT_SATISFIABLE, message);
    response.headers_mut().insert(CONTENT_RANGE, create_header_value(format!("bytes */{size}")));
    response
}

pub async fn get_file(call: &mut Call) -> HandlerResult {
    let query: VersionQuery = call.parse_query()?;
    let version = resolve_version(call, query.version).await?;
    let content = get_content(&version)?;
    let download = Download::new(call, version.id, content.size);
    let range = download.body_range.clone();
    let length = range.end - range.start;
    call.permit.reserve_download_memory(length.min(DOWNLOAD_MEMORY_BYTES_MAX) as usize)?;
    let stream = call.service.node.read_content(&version, range).await?;
    let body =
        if length == 0 { ResponseBody::default() } else { ResponseBody::from_stream(stream.parts) };
    let mut response = download.create_response(&version, content, body);
    if !response.status().is_client_error() {
        let cache_control = match query.version {
            Some(_) => const { HeaderValue::from_static("private, max-age=31536000, immutable") },
            None => const { HeaderValue::from_static("private, no-cache") },
        };
        response.headers_mut().insert(CACHE_CONTROL, cache_control);
        let depth = if Viewer::new(call).is_unrestricted() { stream.depth } else { 0 };
        response.headers_mut().insert(CHAIN_DEPTH_HEADER, u16::from(depth).into());
    }
    Ok(response)
}

pub async fn get_chunk(call: &mut Call) -> HandlerResult {
    let ChunkQuery { version, index } = call.parse_query()?;
    let version = resolve_version(call, Some(version)).await?;
    let size = get_content(&version)?.size;
    if index > 0 && get_chunk_range(index, size).is_empty() {
        Err(create_request_error(format!("index={index} selects no byte of size={size}")))?;
    }
    call.permit.reserve_download_memory(3 * size.min(CHUNK_BYTES) as usize)?;
    let content = Representation::default();
    let chunk = call.service.node.read_chunk(&version, None, Some(&content), index).await?;
    send_blob(call, &version, chunk.bytes.into()).await
}

async fn read_blob(blob: Blob, range: Range<u64>) -> Result<Bytes> {
    let is_small = blob.get_length() <= BLOB_CHUNK_BYTES || blob.as_slice().is_some();
    let read = move || blob.read_bytes(range.start, (range.end - range.start) as usize);
    (if is_small { read() } else { run_blocking(read).await }).map_err(convert_read_error)
}

/// The `ETag` is the hash of `blob`, because two encodings of one content may differ.
pub async fn send_blob(call: &Call, version: &Version, blob: Blob) -> HandlerResult {
    let is_large = blob.get_length() > BLOB_CHUNK_BYTES;
    let hash = run_inline(is_large, || deltastore_delta::compute_hash(&blob));
    let download = Download::new(call, hash.map_err(convert_read_error)?, blob.get_length());
    let end = download.body_range.end;
    let offsets = download.body_range.clone().step_by(BLOB_CHUNK_BYTES as usize);
    let chunks = stream::iter(offsets)
        .map(move |offset| read_blob(blob.clone(), offset..end.min(offset + BLOB_CHUNK_BYTES)));
    let body = ResponseBody::from_stream(chunks.buffered(2).boxed());
    Ok(download.create_response(version, get_content(version)?, body))
}

pub fn reserve_encoding_memory(call: &mut Call, version: &Version) -> Result<()> {
    let bytes_max = BLOB_MEMORY_BYTES_MAX as u64 + DOWNLOAD_MEMORY_BYTES_MAX;
    call.permit.reserve_memory((2 * get_content(version)?.size).min(bytes_max) as usize)
}

/// A client gets token deltas only if it says that it applies them.
pub fn get_delta_kinds(call: &Call) -> DeltaKinds {
    match call.parts.headers.get(header::ACCEPT) {
        Some(value) if value == header::TOKEN_DELTA => DeltaKinds::PlainOrToken,
        _ => DeltaKinds::PlainOnly,
    }
}

pub async fn get_delta(call: &mut Call) -> HandlerResult {
    let query: DeltaQuery = call.parse_query()?;
    let version = resolve_version(call, Some(query.version)).await?;
    // Most deltas are one chunk. A longer one reserves more before it is sent.
    call.permit.reserve_download_memory(get_content(&version)?.size.min(CHUNK_BYTES) as usize)?;
    let node = &call.service.node;
    let base_path = match &query.base_path {
        Some(path) => call.principal.parse_readable(path)?,
        None => version.entry.get_target().0.clone(),
    };
    // The base is only a hint: without it, the reply is a snapshot.
    let base = match query.base {
        Some(id) => node.get_version(&base_path, id).await.ok(),
        None => None,
    };
    let base = base.filter(|base| base.entry.content.is_some());
    let kinds = get_delta_kinds(call);
    send_encoding(call, &version, base.as_ref(), kinds).await
}

/// Sends `version` as a delta against `base`, or as a snapshot.
pub async fn send_encoding(
    call: &mut Call,
    version: &Version,
    base: Option<&Version>,
    kinds: DeltaKinds,
) -> HandlerResult {
    let (base, mut response) = match call.service.node.export_delta(version, base, kinds).await {
        Err(error) if error.code == ErrorCode::InsufficientStorage => {
            call.permit.reserve_download_memory(BLOB_MEMORY_BYTES_MAX)?;
            let encoding = Box::pin(call.service.node.stream_delta(version, base, kinds)).await?;
            let (base, download) =
                (encoding.base, Download::new(call, encoding.hash, encoding.length));
            let body =
                ResponseBody::from_stream(encoding.stream_range(download.body_range.clone()));
            (base, download.create_response(version, get_content(version)?, body))
        }
        result => {
            let encoded = result?;
            if encoded.blob.get_length() > CHUNK_BYTES {
                call.permit.reserve_download_memory(BLOB_MEMORY_BYTES_MAX)?;
            }
            (encoded.base, send_blob(call, version, encoded.blob).await?)
        }
    };
    let format = base.map_or(BodyFormat::Snapshot, BodyFormat::Delta);
    response.headers_mut().insert(FORMAT_HEADER, create_header_value(format.to_string()));
    Ok(response)
}

pub async fn get_signature(call: &mut Call) -> HandlerResult {
    let query: VersionQuery = call.parse_query()?;
    let version = resolve_version(call, query.version).await?;
    reserve_encoding_memory(call, &version)?;
    let signature = call.service.node.get_signature(&version).await?;
    send_blob(call, &version, signature).await
}
