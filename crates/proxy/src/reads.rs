//! The requests that the caches answer: `POST /v1/read` and `GET /v1/files/{path}`.

use std::sync::Arc;

use bytes::Bytes;
use deltastore_client::Result;
use deltastore_model::api::{
    BATCH_CONTENT_BYTES_MAX, BodyFormat, CHUNK_BYTES, FRAMES_CONTENT_TYPE, ReadEntry, ReadHeader,
    ReadResult, Representation, get_chunk_range, header, write_frame_header,
};
use deltastore_model::{Content, ErrorCode, FilePath, VersionId};
use deltastore_server::frontend::{Permit, Response, ResponseBody, create_response};
use deltastore_system::run_blocking;
use futures::{Stream, StreamExt, stream};
use hyper::header::{ACCEPT_ENCODING, AUTHORIZATION, CONTENT_ENCODING, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, StatusCode};

use crate::Proxy;
use crate::contents::{ContentRequest, Loaded, compress_bytes, create_reference};
use crate::dispatch::{convert_error, create_forwarded_response};
use crate::site::Caller;

/// The entries of a request are loaded and sent in groups of about this size.
const GROUP_BYTES: u64 = 4 << 20;
const CONCURRENT_GROUP_COUNT: usize = 2;
/// A shorter payload is copied behind its header, and a longer one is shared between the replies.
const SHARED_PAYLOAD_BYTES_MIN: usize = 16 << 10;

/// The frame of one entry of a batched read.
enum Frame {
    Ready(Result<(ReadResult, Bytes)>),
    /// It needs this version's content: one chunk, or all of it.
    Pending(ContentRequest, Option<u32>),
}

fn describe_content(Content { hash, size }: Content) -> ReadResult {
    ReadResult::Content { hash, size, format: BodyFormat::Raw }
}

/// The proxy always sends the content itself, which discloses no other version.
fn describe_chunk(payload: Bytes) -> (ReadResult, Bytes) {
    (ReadResult::Chunk(Representation::default()), payload)
}

fn get_base_name(entry: &ReadEntry) -> Option<(&str, VersionId)> {
    Some((entry.base_path.as_ref().unwrap_or(&entry.path), entry.base?))
}

fn get_payload_bytes(content: Content, chunk: Option<u32>) -> u64 {
    let range = chunk.map_or(0..content.size, |index| get_chunk_range(index, content.size));
    range.end - range.start
}

impl Proxy {
    fn plan_frame(
        &self,
        entry: &ReadEntry,
        content: Content,
        base: Option<Content>,
    ) -> Result<Frame> {
        if entry.lookup_only {
            return Ok(Frame::Ready(Ok((describe_content(content), Bytes::new()))));
        }
        if entry.chunk.is_none() && content.size > BATCH_CONTENT_BYTES_MAX {
            Err(ErrorCode::TooLarge.with_message(format!(
                "size={} exceeds the limit of {BATCH_CONTENT_BYTES_MAX} in a batch; use /v1/files",
                content.size
            )))?;
        }
        self.metrics.served_bytes.inc_by(get_payload_bytes(content, entry.chunk));
        let chunks = &self.contents.compressed_chunks;
        if let Some(payload) = entry.chunk.and_then(|index| chunks.get(&(content.hash, index))) {
            return Ok(Frame::Ready(Ok(describe_chunk(payload))));
        }
        let version = create_reference(FilePath::parse_stored(&entry.path)?, entry.id, content);
        let base = get_base_name(entry).zip(base).and_then(|((path, id), content)| {
            Some(create_reference(FilePath::parse_stored(path).ok()?, id, content))
        });
        Ok(Frame::Pending(ContentRequest { version, base }, entry.chunk))
    }

    /// Call it after the load, since a reply that waits for the site takes no memory.
    fn reserve_reply_memory(
        &self,
        caller: &Caller,
        byte_count: u64,
    ) -> deltastore_model::Result<Permit> {
        let mut permit = self.admission.create_permit(caller.credentials.get(AUTHORIZATION));
        permit.reserve_download_memory(byte_count as usize).map(|()| permit)
    }

    /// Returns the consecutive buffers of the frames of `group`, which have their entries' indexes.
    async fn write_frames(
        self: Arc<Self>,
        caller: Caller,
        group: Vec<(usize, Frame)>,
        compresses: bool,
    ) -> impl Stream<Item = Bytes> {
        let requests = Vec::from_iter(group.iter().filter_map(|(_, frame)| match frame {
            Frame::Pending(request, _) => Some(request.clone()),
            Frame::Ready(_) => None,
        }));
        let mut loads = self.contents.load_contents(&caller, &requests).await.into_iter();
        let get_pending_bytes = |(_, frame): &(usize, Frame)| match frame {
            Frame::Pending(request, chunk) => get_payload_bytes(request.version.content, *chunk),
            Frame::Ready(_) => 0,
        };
        let permit = self.reserve_reply_memory(&caller, group.iter().map(get_pending_bytes).sum());
        let refusal = permit.as_ref().err().cloned();
        let read_payload = move |content: Content, chunk, loaded: Loaded| match chunk {
            _ if let Some(error) = &refusal => Err(error.clone().into()),
            Some(index) => {
                self.contents.compress_chunk(content, &loaded, index).map(describe_chunk)
            }
            None => (self.contents.read_range(content, &loaded, 0..content.size))
                .map(|payload| (describe_content(content), payload)),
        };
        let buffers = run_blocking(move || {
            let (mut buffers, mut buffer) = (Vec::new(), Vec::new());
            for (index, frame) in group {
                let result = match frame {
                    Frame::Ready(result) => result,
                    Frame::Pending(ContentRequest { version, .. }, chunk) => {
                        (loads.next().expect("each version has a result"))
                            .and_then(|loaded| read_payload(version.content, chunk, loaded))
                    }
                };
                let (result, payload) = result.unwrap_or_else(|error| {
                    (ReadResult::Failure(convert_error(error).into()), Bytes::new())
                });
                write_frame_header(&mut buffer, &ReadHeader { index, result }, payload.len());
                match payload.len() {
                    ..SHARED_PAYLOAD_BYTES_MIN => buffer.extend_from_slice(&payload),
                    _ => buffers.extend([std::mem::take(&mut buffer).into(), payload]),
                }
            }
            buffers.extend((!buffer.is_empty()).then(|| Bytes::from(buffer)));
            if compresses { vec![compress_bytes(&buffers.concat())] } else { buffers }
        });
        // The reservation ends when the connection has taken the last buffer.
        stream::iter(buffers.await).inspect(move |_| _ = &permit)
    }

    pub(crate) async fn read_entries(
        self: Arc<Self>,
        mut caller: Caller,
        headers: &HeaderMap,
        entries: Vec<ReadEntry>,
    ) -> Result<Response> {
        let versions = Vec::from_iter(entries.iter().map(|entry| (&*entry.path, entry.id)));
        let lookups = self.site.look_up_versions(&mut caller, &versions).await?;
        let base_names = Vec::from_iter(entries.iter().filter_map(get_base_name));
        let mut bases = self.site.look_up_versions(&mut caller, &base_names).await?.into_iter();
        let (mut groups, mut group_bytes) = (Vec::new(), GROUP_BYTES);
        for (index, (entry, lookup)) in entries.iter().zip(lookups).enumerate() {
            if group_bytes >= GROUP_BYTES {
                groups.push(Vec::new());
                group_bytes = 0;
            }
            group_bytes +=
                lookup.as_ref().map_or(0, |&content| get_payload_bytes(content, entry.chunk));
            let base = entry.base.and_then(|_| bases.next()?.ok());
            let frame = lookup.and_then(|content| self.plan_frame(entry, content, base));
            let group = groups.last_mut().expect("a group was pushed");
            group.push((index, frame.unwrap_or_else(|error| Frame::Ready(Err(error)))));
        }
        let compresses = headers.get(ACCEPT_ENCODING).is_some_and(|value| value == "zstd");
        let buffers = stream::iter(groups)
            .map(move |group| self.clone().write_frames(caller.clone(), group, compresses))
            .buffer_unordered(CONCURRENT_GROUP_COUNT);
        let body = ResponseBody::from_stream(buffers.flatten().map(Ok).boxed());
        let mut response = create_response(StatusCode::OK, FRAMES_CONTENT_TYPE, body);
        if compresses {
            response.headers_mut().insert(CONTENT_ENCODING, HeaderValue::from_static("zstd"));
        }
        Ok(response)
    }

    /// Serves a whole file with the headers of the site's reply to `HEAD`, which also authorizes it
    /// and selects its head. Returns `None` if that is no success.
    pub(crate) async fn read_file(
        self: Arc<Self>,
        head: &Parts,
        encoded_path: &str,
    ) -> Result<Option<Response>> {
        let mut probe = head.clone();
        probe.method = Method::HEAD;
        let (reply, caller) = tokio::join!(
            self.client.forward_repeatable(&probe, Bytes::new()),
            self.site.authorize_caller(&head.headers)
        );
        let reply = reply?;
        let id = reply.headers.get(header::VERSION).and_then(|id| id.to_str().ok()?.parse().ok());
        let (StatusCode::OK, Some(id), Ok(mut caller)) = (reply.get_status(), id, caller) else {
            return Ok(None);
        };
        let path = percent_encoding::percent_decode_str(encoded_path).decode_utf8_lossy();
        let content = self.site.look_up_versions(&mut caller, &[(&path, id)]).await?.remove(0)?;
        let version = create_reference(FilePath::parse_stored(&path)?, id, content);
        let loaded = self.contents.load_contents(&caller, &[version.into()]).await.remove(0)?;
        let window_bytes = (CONCURRENT_GROUP_COUNT as u64 + 1) * CHUNK_BYTES;
        let permit = self.reserve_reply_memory(&caller, content.size.min(window_bytes))?;
        self.metrics.served_bytes.inc_by(content.size);
        let read_chunk = move |index| {
            let (contents, loaded) = (self.contents.clone(), loaded.clone());
            let range = get_chunk_range(index, content.size);
            run_blocking(move || {
                contents.read_range(content, &loaded, range).map_err(convert_error)
            })
        };
        let indexes = 0..content.size.div_ceil(CHUNK_BYTES) as u32;
        let chunks = stream::iter(indexes).map(read_chunk).buffered(CONCURRENT_GROUP_COUNT);
        let mut body = ResponseBody::from_stream(chunks.boxed());
        body.permit = Some(permit);
        Ok(Some(create_forwarded_response(StatusCode::OK, reply.headers, body)))
    }
}
