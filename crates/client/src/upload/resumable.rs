//! Sends one encoding of an input to one node, in the request that saves or stages it. A long one is
//! also a resumable upload, so a repeated request carries only the rest.
//!
//! An encoding that is made while it is sent is never stored. It is deterministic, so an upload
//! resumes by encoding again and skipping the bytes that the node has; the node's hash check covers
//! that assumption.

use std::io::{self, BufWriter, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_delta::{EncodeOptions, ReadAt, Signature, encode_from_signature, encode_snapshot};
use deltastore_model::api::{
    BodyFormat, MISSING_UPLOAD_MESSAGE, UPLOAD_OFFSET_MESSAGE, UploadReply, header,
};
use deltastore_model::{ContentHash, ErrorCode};
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::Method;
use hyper::body::Frame;
use tokio::sync::mpsc;

use super::BODY_BYTES_MAX;
use crate::client::run_blocking;
use crate::endpoint::Endpoint;
use crate::source::Source;
use crate::transport::{Body, Request, RequestBody};
use crate::{Client, Error, Progress, Result};

/// A node receives a body of this size in memory, and it is not worth resuming.
const SHORT_BYTES_MAX: u64 = 4 << 20;
const CHUNK_BYTES: usize = 1 << 20;
const QUEUED_CHUNK_COUNT: usize = 4;
const RESUME_DELAY: Duration = Duration::from_millis(20);

/// Reports the highest offset read, so that encoding again adds no progress.
pub(super) struct ProgressTracker {
    progress: Progress,
    reported_bytes: AtomicU64,
}

impl ProgressTracker {
    pub fn new(progress: &Progress) -> Arc<Self> {
        Arc::new(Self { progress: progress.clone(), reported_bytes: 0.into() })
    }

    fn report_offset(&self, offset: u64) {
        let reported_bytes = self.reported_bytes.fetch_max(offset, Ordering::Relaxed);
        self.progress.add_bytes(offset.saturating_sub(reported_bytes));
    }
}

struct TrackedInput<'a>(&'a dyn ReadAt, &'a ProgressTracker);

impl ReadAt for TrackedInput<'_> {
    fn get_length(&self) -> u64 {
        self.0.get_length()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.1.report_offset(offset + buffer.len() as u64);
        self.0.read_exact_at(buffer, offset)
    }
}

/// Passes what is written after the first `skip_bytes` to a request's body.
struct SkippingWriter {
    sender: mpsc::Sender<Bytes>,
    skip_bytes: u64,
}

impl Write for SkippingWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let skipped_count = self.skip_bytes.min(bytes.len() as u64);
        self.skip_bytes -= skipped_count;
        for chunk in bytes[skipped_count as usize..].chunks(CHUNK_BYTES) {
            let chunk = Bytes::copy_from_slice(chunk);
            self.sender.blocking_send(chunk).map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// How an input is sent.
pub(super) enum Form {
    Raw,
    Snapshot,
    /// A delta against the content with this hash, which is encoded while it is sent.
    Signature(ContentHash, Signature),
    /// A delta that is encoded already, or by another thread.
    Encoded(ContentHash, RequestBody),
}

impl Form {
    fn get_format(&self) -> BodyFormat {
        match self {
            Self::Raw => BodyFormat::Raw,
            Self::Snapshot => BodyFormat::Snapshot,
            Self::Signature(base, _) | Self::Encoded(base, _) => BodyFormat::Delta(*base),
        }
    }

    /// Returns what tells this encoding of an input from the others.
    pub fn describe_encoding(&self) -> String {
        let kind = match self {
            Self::Encoded(_, RequestBody::Complete(_)) => "kept signature",
            Self::Encoded(..) => "tokens",
            _ => "",
        };
        format!("{} {kind}", self.get_format())
    }

    pub fn get_body(&self) -> Option<RequestBody> {
        if let Self::Encoded(_, body) = self { Some(body.clone()) } else { None }
    }
}

/// The bytes of one upload id.
pub(super) struct UploadStream {
    pub id: String,
    pub form: Form,
    pub source: Source,
    pub hash: ContentHash,
    pub tracker: Arc<ProgressTracker>,
}

/// The content of one request that saves or stages.
pub(crate) struct UploadBody {
    stream: Arc<UploadStream>,
    position: Position,
    /// Set when the whole body has been produced or has failed, and to `None` if the reply came first.
    end: Arc<OnceLock<Option<Result<()>>>>,
}

enum Position {
    /// The body is no resumable upload.
    Short(RequestBody),
    Offset(u64),
    /// The node has all bytes.
    Sealed,
}

impl UploadBody {
    pub fn get_format(&self) -> BodyFormat {
        self.stream.form.get_format()
    }

    pub fn get_hash(&self) -> ContentHash {
        self.stream.hash
    }

    pub fn get_upload_id(&self) -> Option<String> {
        self.get_short_body().is_none().then(|| self.stream.id.clone())
    }

    /// Returns the bytes unless they are those of `get_upload_id`.
    pub fn get_short_body(&self) -> Option<&RequestBody> {
        if let Position::Short(body) = &self.position { Some(body) } else { None }
    }

    /// Gives `request` the body `prefix`, followed by the bytes that the upload lacks.
    pub fn append_upload(self, request: Request, prefix: Bytes) -> Request {
        let Position::Offset(offset) = self.position else { return request.with_body(prefix) };
        let mut request = request.with_header(header::UPLOAD_OFFSET, offset);
        if let Form::Raw = self.stream.form {
            request = request.with_header(header::UPLOAD_LENGTH, self.stream.source.get_size());
        }
        let open = move || self.open_body(prefix.clone(), offset);
        request.with_body(RequestBody::Streamed(Arc::new(open)))
    }

    /// The body ends only if the input has not changed, so nothing is saved after an error.
    fn open_body(&self, prefix: Bytes, skip_bytes: u64) -> Body {
        let (sender, mut receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
        let (upload, end) = (self.stream.clone(), self.end.clone());
        let write = move || upload.write_to(SkippingWriter { sender, skip_bytes });
        let writing = tokio::spawn(run_blocking(write));
        let chunks = stream::iter([prefix])
            .chain(stream::poll_fn(move |context| receiver.poll_recv(context)));
        let reply = self.end.clone();
        let chunks = chunks.take_while(move |_| std::future::ready(reply.get().is_none()));
        let last = stream::once(async move {
            let result = if end.get().is_none() { Some(writing.await?) } else { None };
            match end.get_or_init(|| result) {
                Some(Ok(())) => Ok(Bytes::new()),
                _ => Err(io::Error::other("the upload was abandoned")),
            }
        });
        StreamBody::new(chunks.map(Ok).chain(last).map(|chunk| chunk.map(Frame::data)))
            .boxed_unsync()
    }
}

impl UploadStream {
    fn write_to(&self, writer: impl Write) -> Result<()> {
        let (options, mut output) =
            (EncodeOptions::default(), BufWriter::with_capacity(64 << 10, writer));
        if let Some(body) = self.form.get_body() {
            let bytes = body.get_bytes().expect("a growing delta is no resumable upload");
            let result = output.write_all(&bytes).and_then(|()| output.flush());
            return result.map_err(|error| Error::Connection(error.to_string()));
        }
        let write = |input: &dyn ReadAt| {
            let input = TrackedInput(input, &self.tracker);
            match &self.form {
                Form::Signature(_, signature) => {
                    _ = encode_from_signature(signature, &input, &options, &mut output)?
                }
                Form::Snapshot => _ = encode_snapshot(&input, &options, &mut output)?,
                _ => copy_raw(&input, &mut output)?,
            }
            output.flush().map(|()| self.hash)
        };
        self.source.read_guarded(write).map(drop)
    }

    /// Returns the position of a first request.
    async fn prepare_start(self: Arc<Self>) -> Result<Position> {
        if self.form.get_body().is_none() && self.source.get_size() <= BODY_BYTES_MAX {
            let mut bytes = Vec::new();
            let encode = move || self.write_to(&mut bytes).map(|()| Position::Short(bytes.into()));
            return run_blocking(encode).await;
        }
        let is_short = |body: &RequestBody| {
            body.get_bytes().is_none_or(|bytes| bytes.len() as u64 <= SHORT_BYTES_MAX)
        };
        let body = self.form.get_body();
        body.iter().for_each(|_| self.tracker.report_offset(self.source.get_size()));
        Ok(body.filter(is_short).map_or(Position::Offset(0), Position::Short))
    }
}

fn copy_raw(input: &dyn ReadAt, output: &mut dyn Write) -> io::Result<()> {
    let mut buffer = vec![0; CHUNK_BYTES];
    for offset in (0..input.get_length()).step_by(CHUNK_BYTES) {
        let chunk = &mut buffer[..(input.get_length() - offset).min(CHUNK_BYTES as u64) as usize];
        input.read_exact_at(chunk, offset)?;
        output.write_all(chunk)?;
    }
    Ok(())
}

fn has_message(error: &Error, prefix: &str) -> bool {
    matches!(error, Error::Api(error) if error.message.starts_with(prefix))
}

impl Client {
    /// Makes one attempt to `send` the bytes of `stream` that `endpoint` lacks. After a cut it stays
    /// with this node, which holds the earlier bytes; if the node is really gone, the hedge at the next
    /// node finishes first.
    pub(super) async fn send_stream<T, F: Future<Output = Result<T>>>(
        &self,
        endpoint: Arc<Endpoint>,
        stream: &Arc<UploadStream>,
        send: impl Fn(Arc<Endpoint>, UploadBody) -> F,
    ) -> Result<T> {
        let state_request = Request::for_path(Method::GET, "uploads", &stream.id);
        let mut position = stream.clone().prepare_start().await?;
        // The highest offset that the node has reported, and the first cut since then.
        let (mut highest_offset, mut first_cut_time) = (0, None);
        loop {
            let (end, has_stream) =
                (Arc::new(OnceLock::new()), matches!(position, Position::Offset(_)));
            let body = UploadBody { stream: stream.clone(), position, end: Arc::clone(&end) };
            let result = send(endpoint.clone(), body).await;
            // A node that has refused the request would go on discarding its body.
            let end = end.get_or_init(|| None);
            let message = match (result, end) {
                (Ok(value), _) => return Ok(value),
                (_, Some(Err(error))) => return Err(error.clone()),
                (Err(Error::Connection(text) | Error::InvalidReply(text)), None) if has_stream => {
                    text
                }
                (Err(error), _) if has_message(&error, UPLOAD_OFFSET_MESSAGE) => error.to_string(),
                // A node that restarts discards its uploads, and the next attempt starts again.
                (Err(error), _) if has_message(&error, MISSING_UPLOAD_MESSAGE) => {
                    return Err(ErrorCode::Unavailable.with_message(error.to_string()).into());
                }
                (Err(error), _) => return Err(error),
            };
            let state = loop {
                let cut_time = *first_cut_time.get_or_insert_with(Instant::now);
                match self.send_for_json::<UploadReply>(endpoint.clone(), &state_request).await {
                    Ok(state) if state.offset > highest_offset => {
                        (highest_offset, first_cut_time) = (state.offset, None);
                        break state;
                    }
                    // The body has not ended, so the outcome of the save is not in doubt.
                    _ if highest_offset == 0 || cut_time.elapsed() >= self.retry_timeout => {
                        return Err(Error::Unreachable(message));
                    }
                    Err(error @ Error::Api(_)) => {
                        return Err(Error::Unreachable(error.to_string()));
                    }
                    result => {
                        tokio::time::sleep(RESUME_DELAY).await;
                        if let Ok(state) = result {
                            break state;
                        }
                    }
                }
            };
            position =
                if state.is_sealed { Position::Sealed } else { Position::Offset(state.offset) };
        }
    }
}
