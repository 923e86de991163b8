//! The resumable uploads of one node. Their bytes are in temporary files, which a restart removes.

mod receive;
mod search;
mod site;

use std::collections::{HashMap, HashSet};
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use deltastore_cluster::{Node, SealedUpload, UploadKey, UploadLeases, UploadStatus, UploadStream};
use deltastore_model::api::{MISSING_UPLOAD_MESSAGE, UPLOAD_OFFSET_MESSAGE, UploadReply};
use deltastore_model::{ContentHash, Error, ErrorCode, Result};
use deltastore_scheduler::JobContext;
use deltastore_store::{Blob, BlobWriter};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::admission::create_overload_error;
use crate::config::Limits;
use crate::http::{RequestBody, convert_io_error, create_request_error, run_blocking};
pub use receive::{get_upload_offset, prepare_spooling, receive_content};
pub use site::SiteUpload;

const ID_BYTES_MAX: usize = 128;
/// How long an upload stays after it was stored, for a retry whose reply was lost.
const STORED_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);
/// An upload that has been idle for this long may be evicted for any other.
const ABANDONED_IDLE_DURATION: Duration = Duration::from_secs(10);

enum State {
    Open(BlobWriter),
    Sealed(Blob),
    /// The temporary file failed.
    Lost,
}

pub struct Upload {
    /// Held for a whole append.
    state: tokio::sync::Mutex<State>,
    /// Changes when a request wants `state`, which interrupts the append that holds it.
    lock_requests: watch::Sender<()>,
    instance: u64,
    stream: Option<UploadStream>,
    leases: UploadLeases,
    offset: AtomicU64,
    is_sealed: AtomicBool,
    stored_hash: Mutex<Option<ContentHash>>,
    /// The content of a save with an unknown outcome, whose retry needs the upload.
    submitted_hash: Mutex<Option<ContentHash>>,
    is_lost: AtomicBool,
    last_use_time: Mutex<Instant>,
}

fn create_missing_error() -> Error {
    ErrorCode::NotFound.with_message(MISSING_UPLOAD_MESSAGE)
}

fn create_offset_error(offset: u64, state: UploadReply) -> Error {
    let remedy = match state.is_sealed {
        true => "it is sealed; save it, or create another".into(),
        false => format!("use {}", state.offset),
    };
    create_request_error(format!("{UPLOAD_OFFSET_MESSAGE}={offset}; {remedy}"))
}

/// Runs `operation` to its end even if its request is cancelled, which would drop the upload's writer.
async fn run_to_completion<T: Send + 'static>(
    operation: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    tokio::spawn(JobContext::get_current().run_async(operation))
        .await
        .map_err(|error| ErrorCode::Unavailable.with_message(error.to_string()))?
}

impl Upload {
    fn new(writer: BlobWriter, stream: Option<UploadStream>) -> Self {
        Self {
            instance: rand::random(),
            stream,
            leases: UploadLeases::default(),
            state: State::Open(writer).into(),
            lock_requests: watch::Sender::new(()),
            offset: 0.into(),
            is_sealed: false.into(),
            stored_hash: None.into(),
            submitted_hash: None.into(),
            is_lost: false.into(),
            last_use_time: Instant::now().into(),
        }
    }

    pub fn describe(&self) -> UploadReply {
        UploadReply { offset: self.offset.load(Relaxed), is_sealed: self.is_sealed.load(Relaxed) }
    }

    fn get_status(&self) -> UploadStatus {
        UploadStatus { state: Some(self.describe()), instance: Some(self.instance) }
    }

    fn is_finished(&self) -> bool {
        self.stored_hash.lock().is_some() || self.is_lost.load(Relaxed)
    }

    fn record_use(&self) {
        *self.last_use_time.lock() = Instant::now();
    }

    fn record_loss(&self, _: &Error) {
        self.is_lost.store(true, Relaxed);
    }

    /// Lets the upload expire soon, or make room for another.
    pub fn mark_stored(&self, hash: ContentHash) {
        self.record_use();
        *self.stored_hash.lock() = Some(hash);
    }

    /// Appends `body`, which starts at `offset`.
    pub async fn append_body(self: &Arc<Self>, offset: u64, body: &mut RequestBody) -> Result<()> {
        let body = std::mem::replace(body, RequestBody::from_relayed(Default::default()));
        run_to_completion(self.clone().write_body(offset, body)).await
    }

    async fn write_body(self: Arc<Self>, offset: u64, mut body: RequestBody) -> Result<()> {
        // The previous append may hang on a connection that its client has given up.
        self.lock_requests.send_replace(());
        let mut lock_requests = self.lock_requests.subscribe();
        let mut state = self.state.lock().await;
        let length = self.offset.load(Relaxed);
        let mut writer = match std::mem::replace(&mut *state, State::Lost) {
            State::Open(writer) if offset <= length => writer,
            State::Lost => {
                return Err(create_missing_error()).inspect_err(|error| self.record_loss(error));
            }
            unchanged => {
                *state = unchanged;
                return Err(create_offset_error(offset, self.describe()));
            }
        };
        let mut interruption = std::pin::pin!(async {
            let _ = lock_requests.changed().await;
            ErrorCode::Unavailable.with_message("a newer request took over this upload")
        });
        if offset < length {
            // The stored bytes may be from a delayed append to an earlier upload with this id.
            let flushed = run_blocking(move || writer.flush().map(|()| writer)).await;
            writer =
                flushed.map_err(convert_io_error).inspect_err(|error| self.record_loss(error))?;
            let comparison = tokio::select! {
                result = body.skip_overlap(writer.get_prefix(), offset) => result,
                error = &mut interruption => Err(error),
            };
            if comparison.is_err() {
                *state = State::Open(writer);
                return comparison;
            }
        }
        let report_write = |writer: &BlobWriter| {
            self.offset.store(writer.get_length(), Relaxed);
            self.stream.iter().for_each(|stream| stream.extend_to(writer.get_prefix()));
        };
        let spooled = body.spool_into(writer, interruption, report_write).await;
        let (writer, result) = spooled.inspect_err(|error| self.record_loss(error))?;
        *state = State::Open(writer);
        self.record_use();
        result
    }

    /// Ends the upload and returns its bytes; a repeated call returns them again.
    async fn seal(self: &Arc<Self>) -> Result<SealedUpload> {
        run_to_completion(self.clone().finish_writer()).await
    }

    async fn finish_writer(self: Arc<Self>) -> Result<SealedUpload> {
        self.lock_requests.send_replace(());
        let mut state = self.state.lock().await;
        let blob = match std::mem::replace(&mut *state, State::Lost) {
            State::Open(writer) => run_blocking(|| writer.finish()).await.map_err(convert_io_error),
            State::Sealed(blob) => Ok(blob),
            State::Lost => Err(create_missing_error()),
        };
        let blob = blob.inspect_err(|error| self.record_loss(error))?;
        *state = State::Sealed(blob.clone());
        self.is_sealed.store(true, Relaxed);
        Ok(SealedUpload { blob, stream: self.stream.clone(), leases: Some(self.leases.clone()) })
    }
}

pub struct Uploads {
    entries: Mutex<HashMap<UploadKey, Arc<Upload>>>,
    count_max: usize,
    idle_timeout: Duration,
}

fn create_key(user: &str, id: &str) -> Result<UploadKey> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'_' || byte == b'-';
    if !(1..=ID_BYTES_MAX).contains(&id.len()) || !id.bytes().all(is_allowed) {
        return Err(create_request_error(format!(
            "upload id={id:?} must be 1 to {ID_BYTES_MAX} letters, digits, '_' or '-'"
        )));
    }
    Ok((user.to_owned(), id.to_owned()))
}

/// Returns zero while a request uses `upload`.
fn get_idle_duration(upload: &Arc<Upload>) -> Duration {
    let is_in_use = Arc::strong_count(upload) > 1;
    if is_in_use { Duration::ZERO } else { upload.last_use_time.lock().elapsed() }
}

/// Interrupts the appends to `uploads`. Closing a large temporary file blocks while its pages are freed.
fn discard_uploads(uploads: Vec<Arc<Upload>>) {
    uploads.iter().for_each(|upload| upload.lock_requests.send_replace(()));
    if !uploads.is_empty() {
        tokio::task::spawn_blocking(|| drop(uploads));
    }
}

impl Uploads {
    pub fn new(limits: &Limits) -> Self {
        let idle_timeout = Duration::from_secs(limits.upload_idle_timeout_s);
        Self { entries: Mutex::default(), count_max: limits.upload_count_max, idle_timeout }
    }

    pub fn get_count(&self) -> usize {
        self.entries.lock().len()
    }

    fn get_upload(&self, key: &UploadKey) -> Result<Arc<Upload>> {
        let upload = self.entries.lock().get(key).cloned();
        let upload = upload.filter(|upload| !upload.is_lost.load(Relaxed));
        upload.inspect(|upload| upload.record_use()).ok_or_else(create_missing_error)
    }

    fn get_status(&self, key: &UploadKey) -> UploadStatus {
        self.get_upload(key).map(|upload| upload.get_status()).unwrap_or_default()
    }

    /// Returns the existing upload, or else adds `new_upload`.
    fn open_upload(&self, key: UploadKey, new_upload: Upload) -> Result<Arc<Upload>> {
        let (user, mut entries) = (&key.0[..], self.entries.lock());
        if let Some(upload) = entries.get(&key).filter(|upload| !upload.is_lost.load(Relaxed)) {
            upload.record_use();
            return Ok(upload.clone());
        }
        entries.remove(&key);
        let user_count = entries.keys().filter(|key| key.0 == user).count();
        if entries.len() >= self.count_max || 2 * user_count >= self.count_max {
            let evicted_key = self.select_eviction(&entries, user);
            let evicted_key = evicted_key
                .ok_or_else(|| create_overload_error("upload_count_max", self.count_max))?;
            discard_uploads(entries.remove(&evicted_key).into_iter().collect());
        }
        Ok(entries.entry(key).insert_entry(Arc::new(new_upload)).get().clone())
    }

    /// Returns the upload that makes room for one of `user`: a finished one, else one of a user who
    /// holds more than `user` will, else an abandoned one. A user with half of all uploads only
    /// replaces its own.
    fn select_eviction(
        &self,
        entries: &HashMap<UploadKey, Arc<Upload>>,
        user: &str,
    ) -> Option<UploadKey> {
        let mut counts = HashMap::from([(user, 0)]);
        entries.keys().for_each(|key| *counts.entry(&key.0).or_default() += 1);
        let has_half = 2 * counts[user] >= self.count_max;
        let candidates = entries.iter().filter(|(key, _)| !has_half || key.0 == user);
        let ranked = candidates.filter_map(|(key, upload)| {
            let (is_finished, idle_duration) = (upload.is_finished(), get_idle_duration(upload));
            let is_abandoned = idle_duration > ABANDONED_IDLE_DURATION;
            (is_finished || is_abandoned || counts[&*key.0] > counts[user] + 1).then_some((
                is_finished,
                counts[&*key.0],
                idle_duration,
                key,
            ))
        });
        ranked.max().map(|(.., key)| key.clone())
    }

    fn delete_upload(&self, key: &UploadKey) {
        discard_uploads(Vec::from_iter(self.entries.lock().remove(key)));
    }

    fn is_expired(&self, upload: &Arc<Upload>) -> bool {
        let timeout = if upload.is_finished() { STORED_IDLE_TIMEOUT } else { self.idle_timeout };
        get_idle_duration(upload) > timeout
    }

    /// Also discards the uploads of the contents that `node` learns to be purged.
    pub async fn expire_forever(&self, node: &Node) {
        let mut purged_count = 0;
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL.min(self.idle_timeout / 4)).await;
            let purged_hashes = node.list_purged_hashes(purged_count);
            purged_count += purged_hashes.len();
            let purged_hashes = HashSet::<_>::from_iter(purged_hashes);
            let mut entries = self.entries.lock();
            let expired = entries.extract_if(|_, upload| {
                let hash = upload.stored_hash.lock().or(*upload.submitted_hash.lock());
                self.is_expired(upload) || hash.is_some_and(|hash| purged_hashes.contains(&hash))
            });
            discard_uploads(expired.map(|(_, upload)| upload).collect());
        }
    }
}
