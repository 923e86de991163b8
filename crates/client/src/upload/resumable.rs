//! Sends one encoding of an input to one node: in the request that uses it if it is short, or else
//! as a resumable upload.
//!
//! An encoding that is made while it is sent is never stored. It is deterministic, so an upload
//! resumes by encoding again and skipping the bytes that the node has; the node's hash check covers
//! that assumption.

use std::io::{self, BufWriter, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_delta::{EncodeOptions, ReadAt, encode_from_signature};
use deltastore_model::api::{
    AppendUploadQuery, BodyFormat, CreateUploadQuery, MISSING_UPLOAD_MESSAGE, UploadReply,
};
use deltastore_model::{ContentHash, ErrorCode};
use http_body_util::{BodyExt, StreamBody};
use hyper::Method;
use hyper::body::Frame;
use tokio::sync::mpsc;

use super::{CompleteUpload, Delta, DeltaSource, Transfer};
use crate::client::run_blocking;
use crate::endpoint::Endpoint;
use crate::source::Source;
use crate::transport::Request;
use crate::{Client, Error, Progress, Result};

/// A node receives a body of this size in memory, and an upload would cost two more round trips.
const SHORT_DELTA_BYTES_MAX: u64 = 4 << 20;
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

/// The bytes of one upload id: `delta`, or else the input itself.
pub(super) struct UploadStream {
    id: String,
    query: CreateUploadQuery,
    source: Source,
    delta: Option<Delta>,
    tracker: Arc<ProgressTracker>,
    /// Set by the first pass that read one state of the input.
    hash: OnceLock<ContentHash>,
}

impl UploadStream {
    pub fn new(
        id: String,
        transfer: &Transfer,
        delta: Option<Delta>,
        tracker: &Arc<ProgressTracker>,
    ) -> Arc<Self> {
        let query = CreateUploadQuery {
            path: transfer.path.to_string(),
            size: (delta.is_none() && !transfer.names_base).then(|| transfer.source.get_size()),
            parent: transfer.first_parent,
            copy_path: transfer.copied_from.as_ref().map(|source| source.path.to_string()),
            copy_version: transfer.copied_from.as_ref().map(|source| source.id),
        };
        let (source, tracker) = (transfer.source.clone(), tracker.clone());
        Arc::new(Self { id, query, source, delta, tracker, hash: OnceLock::new() })
    }

    fn get_format(&self) -> BodyFormat {
        self.delta.as_ref().map_or(BodyFormat::Raw, |delta| BodyFormat::Delta(delta.base_hash))
    }

    fn write_to(&self, mut writer: SkippingWriter) -> Result<ContentHash> {
        let signature = match self.delta.as_ref().map(|delta| &delta.source) {
            None => None,
            Some(DeltaSource::Signature(signature)) => Some(signature),
            Some(DeltaSource::Encoded { target_hash, body }) => {
                let bytes = body.get_bytes().expect("a growing delta is sent in its request");
                writer.write_all(&bytes).map_err(|error| Error::Connection(error.to_string()))?;
                self.tracker.report_offset(self.source.get_size());
                return Ok(*target_hash);
            }
        };
        let hash = self.source.read_guarded(|input| {
            let input = TrackedInput(input, &self.tracker);
            let mut output = BufWriter::with_capacity(64 << 10, writer);
            let hash = match signature {
                Some(signature) => {
                    encode_from_signature(
                        signature,
                        &input,
                        &EncodeOptions::default(),
                        &mut output,
                    )?
                    .1
                }
                None => copy_raw(&input, &mut output)?,
            };
            output.flush()?;
            Ok(hash.into())
        })?;
        Ok(*self.hash.get_or_init(|| hash))
    }

    /// Returns the delta, unless it is known to be long enough to need an upload.
    fn get_short_delta(&self) -> Option<CompleteUpload> {
        let DeltaSource::Encoded { target_hash, body } = &self.delta.as_ref()?.source else {
            return None;
        };
        let is_short =
            body.get_bytes().is_none_or(|bytes| bytes.len() as u64 <= SHORT_DELTA_BYTES_MAX);
        let (body, format) = (body.clone(), self.get_format());
        is_short.then_some(CompleteUpload { id: None, body, format, hash: *target_hash })
    }

    fn create_request(&self, method: Method) -> Request {
        Request::for_path(method, "uploads", &self.id)
    }
}

fn copy_raw(input: &dyn ReadAt, output: &mut dyn Write) -> io::Result<blake3::Hash> {
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), vec![0; CHUNK_BYTES]);
    for offset in (0..input.get_length()).step_by(CHUNK_BYTES) {
        let chunk = &mut buffer[..(input.get_length() - offset).min(CHUNK_BYTES as u64) as usize];
        input.read_exact_at(chunk, offset)?;
        hasher.update(chunk);
        output.write_all(chunk)?;
    }
    Ok(hasher.finalize())
}

impl Client {
    /// Makes one attempt to upload `stream` and to `finish` it.
    pub(super) async fn send_stream<T, F: Future<Output = Result<T>>>(
        &self,
        endpoint: Arc<Endpoint>,
        stream: &Arc<UploadStream>,
        finish: impl Fn(Arc<Endpoint>, CompleteUpload) -> F,
    ) -> Result<T> {
        if let Some(delta) = stream.get_short_delta() {
            stream.tracker.report_offset(stream.source.get_size());
            return finish(endpoint, delta).await;
        }
        let upload = self.complete_upload(&endpoint, stream).await?;
        let result = finish(endpoint.clone(), upload).await;
        if result.is_ok() {
            self.discard_upload(endpoint, stream);
        }
        result.map_err(retry_if_upload_is_lost)
    }

    /// Frees the node's copy in the background. If that fails, the upload expires.
    fn discard_upload(&self, endpoint: Arc<Endpoint>, stream: &UploadStream) {
        let (transport, request) = (self.transport.clone(), stream.create_request(Method::DELETE));
        tokio::spawn(async move { transport.send(&endpoint, &request).await.is_ok() });
    }

    /// Sends the bytes that `endpoint` lacks. After a cut it stays with this node, which holds the
    /// earlier bytes; if the node is really gone, the hedge at the next node finishes first.
    async fn complete_upload(
        &self,
        endpoint: &Arc<Endpoint>,
        stream: &Arc<UploadStream>,
    ) -> Result<CompleteUpload> {
        let create_request = stream.create_request(Method::PUT).with_query(&stream.query);
        // The highest offset that the node has reported, and the first cut since then.
        let (mut highest_offset, mut first_cut_time) = (None, None);
        loop {
            let result =
                match self.send_for_json::<UploadReply>(endpoint.clone(), &create_request).await {
                    Ok(state) => {
                        if Some(state.offset) > highest_offset {
                            (highest_offset, first_cut_time) = (Some(state.offset), None);
                        }
                        self.append_unless_sealed(endpoint, stream, &state).await
                    }
                    Err(error) => Err(error),
                };
            let message = match result {
                Ok(hash) => {
                    let (id, body) = (Some(stream.id.clone()), Bytes::new().into());
                    return Ok(CompleteUpload { id, body, format: stream.get_format(), hash });
                }
                Err(
                    Error::Connection(text) | Error::Unreachable(text) | Error::InvalidReply(text),
                ) => text,
                Err(error) => return Err(retry_if_upload_is_lost(error)),
            };
            let stall_duration = first_cut_time.get_or_insert_with(Instant::now).elapsed();
            if highest_offset.is_none() || stall_duration >= self.retry_timeout {
                // No commit was sent, so the outcome of the save is not in doubt.
                return Err(Error::Unreachable(message));
            }
            tokio::time::sleep(RESUME_DELAY).await;
        }
    }

    /// Like `append_upload`, and also succeeds if a hedged attempt has sealed the upload meanwhile.
    async fn append_unless_sealed(
        &self,
        endpoint: &Arc<Endpoint>,
        stream: &Arc<UploadStream>,
        state: &UploadReply,
    ) -> Result<ContentHash> {
        match self.append_upload(endpoint, stream, state).await {
            Err(error) if error.get_code() == Some(ErrorCode::InvalidRequest) => {
                let request = stream.create_request(Method::GET);
                let state: UploadReply = self.send_for_json(endpoint.clone(), &request).await?;
                if state.is_sealed {
                    self.append_upload(endpoint, stream, &state).await
                } else {
                    Err(error)
                }
            }
            result => result,
        }
    }

    /// Appends everything after `state.offset`, and returns the hash of the content.
    async fn append_upload(
        &self,
        endpoint: &Arc<Endpoint>,
        stream: &Arc<UploadStream>,
        state: &UploadReply,
    ) -> Result<ContentHash> {
        let (sender, mut receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
        let skip_bytes = if state.is_sealed { u64::MAX } else { state.offset };
        let writer_stream = stream.clone();
        let writing =
            run_blocking(move || writer_stream.write_to(SkippingWriter { sender, skip_bytes }));
        if state.is_sealed {
            return match stream.hash.get() {
                Some(hash) => Ok(*hash),
                None => writing.await,
            };
        }
        let frames = futures::stream::poll_fn(move |context| {
            receiver.poll_recv(context).map(|chunk| chunk.map(|chunk| Ok(Frame::data(chunk))))
        });
        let query = AppendUploadQuery { offset: state.offset };
        let request = stream.create_request(Method::PATCH).with_query(&query);
        let sending = async {
            let body = StreamBody::new(frames).boxed_unsync();
            self.transport
                .send_stream(endpoint, &request, body)
                .await?
                .read_json::<UploadReply>()
                .await
        };
        // A failed request makes the writer fail too, so its error is the cause.
        let (mut writing, mut sending) = (std::pin::pin!(writing), std::pin::pin!(sending));
        tokio::select! {
            reply = &mut sending => {
                reply?;
                writing.await
            }
            hash = &mut writing => sending.await.and(hash),
        }
    }
}

/// A node that restarts discards its uploads, and the next attempt creates this one again.
fn retry_if_upload_is_lost(error: Error) -> Error {
    match error {
        Error::Api(error)
            if error.code == ErrorCode::NotFound
                && error.message.starts_with(MISSING_UPLOAD_MESSAGE) =>
        {
            ErrorCode::Unavailable.with_message(error.message).into()
        }
        error => error,
    }
}
