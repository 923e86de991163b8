//! Replies: bytes, JSON, streamed JSON arrays and errors.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use deltastore_model::api::ErrorReply;
use deltastore_model::{Error, ErrorCode, Result};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use hyper::StatusCode;
use hyper::body::{Frame, SizeHint};
use hyper::header::{
    CACHE_CONTROL, CONTENT_TYPE, HeaderValue, RETRY_AFTER, WWW_AUTHENTICATE, X_CONTENT_TYPE_OPTIONS,
};
use serde::Serialize;

use crate::admission::Permit;

pub type Response = hyper::Response<ResponseBody>;
pub type HandlerResult = std::result::Result<Response, ErrorReply>;

pub const JSON_CONTENT_TYPE: &str = "application/json";
pub const BINARY_CONTENT_TYPE: &str = "application/octet-stream";
const JSON_CHUNK_BYTES: usize = 128 << 10;

/// Either `bytes` or `stream`. An error in the stream cuts the connection, so a client never takes
/// a partial reply for a complete one.
#[derive(Default)]
pub struct ResponseBody {
    bytes: Bytes,
    /// Whether a part of `bytes` was taken.
    is_split: bool,
    stream: Option<BoxStream<'static, Result<Bytes>>>,
    /// Released when the last byte is handed to the connection.
    pub permit: Option<Permit>,
}

impl ResponseBody {
    pub fn from_stream(stream: BoxStream<'static, Result<Bytes>>) -> Self {
        Self { stream: Some(stream), ..Self::default() }
    }

    /// Returns the next part of `bytes`. The connection gets copies of a long reply's parts, so it
    /// holds little of the reply once it has dropped this body and its permit.
    fn take_part(&mut self) -> Option<Bytes> {
        let part = match self.bytes.len() {
            0 => return None,
            1..=JSON_CHUNK_BYTES if !self.is_split => std::mem::take(&mut self.bytes),
            length => Bytes::copy_from_slice(&self.bytes.split_to(length.min(JSON_CHUNK_BYTES))),
        };
        self.is_split = true;
        Some(part)
    }
}

impl From<Bytes> for ResponseBody {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, ..Self::default() }
    }
}

impl hyper::body::Body for ResponseBody {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>>>> {
        let chunk = match &mut self.stream {
            Some(stream) => std::task::ready!(stream.poll_next_unpin(context)),
            None => self.take_part().map(Ok),
        };
        if let Some(Err(error)) = &chunk {
            tracing::warn!(error = ?error.message, "a reply failed after its headers were sent");
        }
        Poll::Ready(chunk.map(|result| result.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.stream.is_none() && self.bytes.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        match self.stream {
            Some(_) => SizeHint::default(),
            None => SizeHint::with_exact(self.bytes.len() as u64),
        }
    }
}

/// Returns a reply that no cache stores and whose type no browser guesses.
pub fn create_response(
    status: StatusCode,
    content_type: &'static str,
    body: impl Into<ResponseBody>,
) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    let headers = response.headers_mut();
    headers.reserve(12);
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    headers.insert(X_CONTENT_TYPE_OPTIONS, const { HeaderValue::from_static("nosniff") });
    headers.insert(CACHE_CONTROL, const { HeaderValue::from_static("no-store") });
    response
}

pub fn create_empty_response() -> Response {
    let mut response = Response::default();
    *response.status_mut() = StatusCode::NO_CONTENT;
    response
}

pub fn append_json(output: &mut Vec<u8>, document: &impl Serialize) {
    serde_json::to_writer(output, document).expect("an API document is serializable");
}

pub fn create_json_response(status: StatusCode, document: &impl Serialize) -> Response {
    let mut body = Vec::with_capacity(1024);
    append_json(&mut body, document);
    create_response(status, JSON_CONTENT_TYPE, Bytes::from(body))
}

pub fn reply_json(document: &impl Serialize) -> HandlerResult {
    Ok(create_json_response(StatusCode::OK, document))
}

/// Returns the JSON of `envelope`, whose first field is an empty array, with the comma-separated
/// `elements` streamed into that array.
pub fn create_array_response(
    status: StatusCode,
    envelope: &impl Serialize,
    elements: impl Stream<Item = Result<Bytes>> + Send + 'static,
) -> Response {
    let mut text = Vec::new();
    append_json(&mut text, envelope);
    let array_end = text.iter().position(|&byte| byte == b']').expect("an array comes first");
    let mut head = Bytes::from(text);
    let tail = head.split_off(array_end);
    let chunks = stream::iter([Ok(head)]).chain(elements).chain(stream::iter([Ok(tail)]));
    create_response(status, JSON_CONTENT_TYPE, ResponseBody::from_stream(chunks.boxed()))
}

/// Serializes `documents` on demand. Versions share their change's message in memory, so their
/// JSON can be far larger than they are.
pub fn serialize_elements(
    documents: impl Iterator<Item = impl Serialize> + Send + 'static,
) -> impl Stream<Item = Result<Bytes>> + Send + 'static {
    let mut documents = documents.enumerate();
    stream::iter(std::iter::from_fn(move || {
        let expected_bytes = 512 * documents.size_hint().1.unwrap_or(1);
        let mut chunk = Vec::with_capacity(expected_bytes.min(JSON_CHUNK_BYTES + 4096));
        while chunk.len() < JSON_CHUNK_BYTES
            && let Some((index, document)) = documents.next()
        {
            chunk.extend((index > 0).then_some(b','));
            append_json(&mut chunk, &document);
        }
        (!chunk.is_empty()).then(|| Ok(chunk.into()))
    }))
}

/// Returns an `invalid_request` error for which HTTP has a more specific `status` than 400.
pub fn create_refusal(status: StatusCode, message: String) -> Response {
    let mut response = create_error_response(&super::create_request_error(message).into());
    *response.status_mut() = status;
    response
}

pub fn create_error_response(error: &ErrorReply) -> Response {
    let status = StatusCode::from_u16(error.error.get_http_status()).expect("a valid status");
    let mut response = create_json_response(status, error);
    if status == StatusCode::SERVICE_UNAVAILABLE {
        response.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    if error.error == ErrorCode::Unauthenticated {
        response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}
