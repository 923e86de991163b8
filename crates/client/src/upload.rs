//! The resumable upload of one large input, as a delta if the site holds its base.
//!
//! The encoding is streamed and never stored. It is deterministic, so an upload resumes by encoding
//! again and skipping the bytes that the node has; the node's hash check covers that assumption.

pub(crate) mod base_copies;
mod delta_cache;

use std::io::{self, BufWriter, Write};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_delta::{
    EncodeOptions, MAX_SIGNATURE_BYTES, ReadAt, Signature, encode_from_signature,
};
use deltastore_model::api::{
    AppendUploadQuery, BodyFormat, CreateUploadQuery, MISSING_UPLOAD_MESSAGE, UploadReply,
    VersionQuery,
};
use deltastore_model::{ContentHash, CopySource, ErrorCode, FilePath, StorageKey, VersionId};
use futures::future::OptionFuture;
use http_body_util::{BodyExt, StreamBody};
use hyper::Method;
use hyper::body::Frame;
use tokio::sync::mpsc;

pub use self::delta_cache::DeltaCache;
use crate::client::run_blocking;
use crate::endpoint::Endpoint;
use crate::failover::Policy;
use crate::routing::Route;
use crate::source::Source;
use crate::transport::Request;
use crate::{Client, Error, Progress, Result, VersionReference, create_idempotency_key};

/// Up to this size a new input or a complete delta is the body of its request, since an upload only
/// adds the ability to resume.
pub(crate) const BODY_BYTES_MAX: u64 = 2 << 20;
/// A smaller file is encoded before a connection could open.
const PRELOADED_BYTES_MIN: u64 = 4 << 20;
const CHUNK_BYTES: usize = 1 << 20;
const QUEUED_CHUNK_COUNT: usize = 4;
const RESUME_DELAY: Duration = Duration::from_millis(20);
/// A base that is this many times smaller than the input cannot repay the search for its blocks.
const BASE_SIZE_RATIO_MAX: u64 = 64;

/// A node encodes a larger raw input while it arrives, and a delta only after its last byte.
const SAMPLED_BYTES_MIN: u64 = 4 << 20;
const SAMPLE_COUNT: u64 = 16;
/// The length of a sample in square roots of the base's size, each about two of its blocks.
const SAMPLE_LENGTH_FACTOR: u64 = 8;

/// One input on its way to the holder of `storage_key`.
#[derive(Clone)]
pub(crate) struct Transfer {
    pub path: FilePath,
    pub storage_key: StorageKey,
    pub source: Source,
    pub base: Option<VersionReference>,
    pub first_parent: Option<VersionId>,
    pub copied_from: Option<CopySource>,
    /// Whether the save has no other entry.
    pub is_only_entry: bool,
}

impl Transfer {
    fn create_query(&self, is_raw: bool) -> CreateUploadQuery {
        CreateUploadQuery {
            path: self.path.to_string(),
            size: is_raw.then(|| self.source.get_size()),
            parent: self.first_parent,
            copy_path: self.copied_from.as_ref().map(|source| source.path.to_string()),
            copy_version: self.copied_from.as_ref().map(|source| source.id),
        }
    }
}

/// The content of a save or a staging: an upload that its node has received in full, or else `body`.
pub(crate) struct CompleteUpload {
    pub id: Option<String>,
    pub body: Bytes,
    pub format: BodyFormat,
    pub hash: ContentHash,
}

/// Reports the highest offset read, so that encoding again adds no progress.
struct ProgressTracker {
    progress: Progress,
    reported_bytes: AtomicU64,
}

impl ProgressTracker {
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
struct BodyWriter {
    sender: mpsc::Sender<Bytes>,
    skip_bytes: u64,
}

impl Write for BodyWriter {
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

/// How an input is sent as a delta.
enum DeltaSource {
    /// It is encoded against the signature of the base while it is sent.
    Signature(Signature),
    /// It is encoded already.
    Encoded { target_hash: ContentHash, bytes: Bytes },
}

/// The bytes of one upload id.
struct UploadStream {
    id: String,
    query: CreateUploadQuery,
    source: Source,
    base: Option<(ContentHash, DeltaSource)>,
    tracker: Arc<ProgressTracker>,
    /// Set by the first pass that read one state of the input.
    hash: OnceLock<ContentHash>,
}

impl UploadStream {
    fn write_to(&self, mut writer: BodyWriter) -> Result<ContentHash> {
        let signature = match self.base.as_ref().map(|(_, source)| source) {
            None => None,
            Some(DeltaSource::Signature(signature)) => Some(signature),
            Some(DeltaSource::Encoded { target_hash, bytes }) => {
                writer.write_all(bytes).map_err(|error| Error::Connection(error.to_string()))?;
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

    /// Returns the delta if it is complete and short enough to need no upload.
    fn get_short_delta(&self) -> Option<CompleteUpload> {
        let (base_hash, DeltaSource::Encoded { target_hash, bytes }) = self.base.as_ref()? else {
            return None;
        };
        let (body, format) = (bytes.clone(), BodyFormat::Delta(*base_hash));
        (body.len() as u64 <= BODY_BYTES_MAX).then_some(CompleteUpload {
            id: None,
            body,
            format,
            hash: *target_hash,
        })
    }

    fn create_request(&self, method: Method) -> Request {
        Request::for_path(method, "uploads", &self.id)
    }
}

/// Returns whether a delta of evenly spaced samples of `input` has at most half their length. An
/// error is left to the upload, which reads the input again.
fn is_delta_useful(input: &dyn ReadAt, signature: &Signature) -> bool {
    let stride = input.get_length() / SAMPLE_COUNT;
    let length = stride.min(SAMPLE_LENGTH_FACTOR * signature.get_base_size().isqrt()) as usize;
    let offsets = (0..SAMPLE_COUNT).map(|index| index * stride + (stride - length as u64) / 2);
    let mut samples = vec![0; SAMPLE_COUNT as usize * length];
    let mut reads = samples.chunks_mut(length.max(1)).zip(offsets);
    if reads.any(|(sample, offset)| input.read_exact_at(sample, offset).is_err()) {
        return true;
    }
    let encoding =
        encode_from_signature(signature, &samples, &EncodeOptions::default(), &mut io::sink());
    encoding.is_ok_and(|(summary, _)| 2 * summary.encoded_bytes <= samples.len() as u64)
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
    /// Tells the cluster that an edit of `base` is about to be saved, and returns at once. While the
    /// caller reads its file, the connection is opened and every site loads the base.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn preload_base(&self, base: &VersionReference) {
        if base.content.size < PRELOADED_BYTES_MIN {
            return;
        }
        let (client, route) = (self.clone(), Route::Content(base.storage_key));
        let request = Request::for_path(Method::POST, "preload", base.path.as_str())
            .with_query(&VersionQuery { version: Some(base.id) });
        tokio::spawn(async move {
            let endpoints = client.get_topology().await.ok()?.rank_endpoints(route);
            let endpoint = endpoints.iter().find(|endpoint| !endpoint.is_suspect())?;
            client.transport.send(endpoint, &request).await.ok().map(drop)
        });
    }

    /// Uploads `transfer` to one node, then calls `finish` to save or stage it at that node.
    pub(crate) async fn upload_input<T, F: Future<Output = Result<T>>>(
        &self,
        transfer: &Transfer,
        policy: Policy,
        progress: &Progress,
        finish: impl Fn(Arc<Endpoint>, CompleteUpload) -> F,
    ) -> Result<T> {
        let tracker =
            Arc::new(ProgressTracker { progress: progress.clone(), reported_bytes: 0.into() });
        let create_stream = |id, base: Option<_>| {
            let (query, source) = (transfer.create_query(base.is_none()), transfer.source.clone());
            let (tracker, hash) = (tracker.clone(), OnceLock::new());
            Arc::new(UploadStream { id, query, source, base, tracker, hash })
        };
        let base = self.select_delta_source(transfer).await?;
        let identify_encoding = |(base_hash, source): &(_, _)| match source {
            DeltaSource::Signature(_) => *base_hash,
            DeltaSource::Encoded { bytes, .. } => ContentHash::compute(bytes),
        };
        let id = derive_upload_id(transfer, base.as_ref().map(identify_encoding));
        let (first, whole) =
            (&create_stream(id, base), &create_stream(create_idempotency_key(), None));
        let finish = &finish;
        // A refusal concerns one attempt. Another may still wait at a hung node that has the base.
        let attempt = |endpoint: Arc<Endpoint>| async move {
            match self.send_stream(endpoint.clone(), first, finish).await {
                Err(error) if refuses_encoding(&error) => {
                    self.send_stream(endpoint, whole, finish).await
                }
                result => result,
            }
        };
        let upload = self.run_attempts(Route::Content(transfer.storage_key), policy, attempt);
        // Of many new files, few are edited soon.
        let keeps_copy = transfer.base.is_some() || transfer.is_only_entry;
        let replace_copy = OptionFuture::from(keeps_copy.then(|| self.replace_base_copy(transfer)));
        tokio::join!(upload, replace_copy).0
    }

    /// Makes one attempt to upload `stream` and to `finish` it.
    async fn send_stream<T, F: Future<Output = Result<T>>>(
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

    /// Returns the hash of the base and the source of the delta, or `None` to send the raw input.
    async fn select_delta_source(
        &self,
        transfer: &Transfer,
    ) -> Result<Option<(ContentHash, DeltaSource)>> {
        if let Some(delta) = self.prepare_token_delta(transfer).await {
            let source =
                DeltaSource::Encoded { target_hash: delta.target_hash, bytes: delta.bytes.into() };
            return Ok(Some((delta.base_hash, source)));
        }
        if let Some(delta) = self.find_cached_delta(transfer) {
            return Ok(Some(delta));
        }
        let mut base = self.fetch_signature(transfer).await?;
        if transfer.source.get_size() > SAMPLED_BYTES_MIN {
            let source = transfer.source.clone();
            let is_useful = move |(_, signature): &(_, _)| {
                source.open_unguarded().is_ok_and(|input| is_delta_useful(&input, signature))
            };
            base = run_blocking(move || base.filter(is_useful)).await;
        }
        Ok(base.map(|(hash, signature)| (hash, DeltaSource::Signature(signature))))
    }

    fn find_cached_delta(&self, transfer: &Transfer) -> Option<(ContentHash, DeltaSource)> {
        let base_hash = transfer.base.as_ref()?.content.hash;
        let target_hash = transfer.source.get_expected_hash()?;
        let bytes = self.delta_cache.as_ref()?.find_delta(base_hash, target_hash)?;
        Some((base_hash, DeltaSource::Encoded { target_hash, bytes }))
    }

    /// Frees the node's copy in the background. If that fails, the upload expires.
    fn discard_upload(&self, endpoint: Arc<Endpoint>, stream: &UploadStream) {
        let (transport, request) = (self.transport.clone(), stream.create_request(Method::DELETE));
        tokio::spawn(async move { transport.send(&endpoint, &request).await.is_ok() });
    }

    async fn fetch_signature(
        &self,
        transfer: &Transfer,
    ) -> Result<Option<(ContentHash, Signature)>> {
        let size_min = transfer.source.get_size() / BASE_SIZE_RATIO_MAX;
        let Some(base) = transfer.base.as_ref().filter(|base| base.content.size >= size_min) else {
            return Ok(None);
        };
        let request = &base.create_request("signature");
        let policy = Policy::for_transfer(base.content.size);
        let fetch = |endpoint| async move {
            let mut response = self.transport.send(&endpoint, request).await?;
            let bytes = response.read_body(MAX_SIGNATURE_BYTES).await?;
            let signature = run_blocking(move || Signature::parse(&bytes)).await;
            signature.map_err(|error| response.create_reply_error(format!("is invalid: {error}")))
        };
        match self.run_attempts(Route::Content(transfer.storage_key), policy, fetch).await {
            Ok(signature) => Ok(Some((base.content.hash, signature))),
            // The full content needs no base, and the save reports a parent that does not exist.
            Err(Error::Api(error))
                if matches!(
                    error.code,
                    ErrorCode::Unavailable | ErrorCode::NotFound | ErrorCode::Purged
                ) =>
            {
                Ok(None)
            }
            Err(error) => Err(error),
        }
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
                    let base_hash = stream.base.as_ref().map(|(hash, _)| *hash);
                    let format = base_hash.map_or(BodyFormat::Raw, BodyFormat::Delta);
                    let (id, body) = (Some(stream.id.clone()), Bytes::new());
                    return Ok(CompleteUpload { id, body, format, hash });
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
            run_blocking(move || writer_stream.write_to(BodyWriter { sender, skip_bytes }));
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

/// Returns whether the whole content may succeed after `error`: block hashes collided, the node
/// lacks or has purged the base, or the resumed bytes were not ours.
fn refuses_encoding(error: &Error) -> bool {
    matches!(
        error.get_code(),
        Some(ErrorCode::HashMismatch | ErrorCode::InvalidRequest | ErrorCode::Purged)
    )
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

/// Returns an id that a later process derives too for the same unchanged file, and so resumes.
fn derive_upload_id(transfer: &Transfer, encoding_id: Option<ContentHash>) -> String {
    let Some(state) = transfer.source.describe_state() else { return create_idempotency_key() };
    let text = format!("{} {:?} {encoding_id:?} {state}", env!("CARGO_PKG_VERSION"), transfer.path);
    blake3::hash(text.as_bytes()).to_hex()[..32].to_owned()
}

#[cfg(test)]
mod tests {
    use deltastore_delta::write_signature;

    use super::*;

    #[test]
    fn delta_is_useful_only_if_it_halves_the_input() {
        let size = 2 * SAMPLED_BYTES_MIN as usize;
        let mut random = vec![0; 2 * size];
        blake3::Hasher::new().finalize_xof().fill(&mut random);
        let ((base, other), mut signature) = (random.split_at(size), Vec::new());
        write_signature(&base, &mut signature).unwrap();
        let signature = Signature::parse(&signature).unwrap();
        let is_useful = |content: Vec<u8>| is_delta_useful(&content, &signature);
        assert!(is_useful([&other[..size / 5 + 1], base].concat()));
        assert!(is_useful(vec![0; size]));
        assert!(!is_useful([&base[..size / 4], other].concat()));
        assert!(!is_useful(other.to_vec()));
    }
}
