//! Encoding a large upload at its holder, and pushing the encoding to the other sites, while the
//! client is still sending.
//!
//! All of it is speculative: nothing is stored before the save arrives, and after any failure the
//! save starts from the complete upload instead.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Content, ContentHash, Name, StorageKey};
use deltastore_runtime::watch;
use deltastore_store::{Blob, Encoded};
use derive_new::new;
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::forward::ForwardedDelta;
use super::holder::Holder;
use super::payload::{CHUNK_WINDOW, PayloadLease, Payloads, Transfer};
use super::push::{OutgoingPush, Pushes};
use super::registry::Registry;
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::rpc::{Failure, Outcome, Request, Rpc, View};

/// How long a save waits for `StartEncoding`, which it would otherwise overtake.
const START_TIMEOUT: Duration = Duration::from_millis(100);

/// The origin's side of an upload in progress. Dropping the last clone discards the work that no
/// save has used.
#[derive(Clone)]
pub struct UploadStream {
    /// The handle of the received bytes at the origin, and of the `PendingEncoding` at the holder.
    pub(crate) handle: u64,
    work: StreamWork,
}

#[derive(Clone)]
enum StreamWork {
    Encoding(Arc<StreamState>),
    Forwarding(Arc<ForwardedDelta>),
    /// Another node has received and finished the upload.
    Finished,
}

struct StreamState {
    payloads: Arc<Payloads>,
    _lease: PayloadLease,
    /// Closes when the holder has started to encode, or will not.
    start: watch::Receiver<()>,
    /// Its drop ends the task that cancels the encoding.
    _cancellation: oneshot::Sender<()>,
}

impl UploadStream {
    pub(super) fn from_finished(handle: u64) -> Self {
        Self { handle, work: StreamWork::Finished }
    }

    /// Offers the next `bytes` of a client's delta.
    pub fn append_bytes(&self, bytes: &[u8]) {
        self.forward_bytes(bytes, true);
    }

    pub(crate) fn forward_bytes(&self, bytes: &[u8], is_from_client: bool) {
        if let StreamWork::Forwarding(delta) = &self.work {
            delta.append_bytes(bytes, is_from_client);
        }
    }

    /// Offers `prefix`, all bytes of a raw content that have arrived.
    pub fn extend_to(&self, prefix: Blob) {
        if let StreamWork::Encoding(state) = &self.work {
            state.payloads.extend_payload(self.handle, prefix, None);
        }
    }

    /// Offers the complete upload, and returns the handle for `StoreContent`.
    pub(crate) async fn finish_upload(&self, blob: Blob) -> u64 {
        self.extend_to(blob);
        if let StreamWork::Encoding(state) = &self.work {
            let _ = tokio::time::timeout(START_TIMEOUT, state.start.clone().changed()).await;
        }
        self.handle
    }
}

/// What an encoding must agree on with the save that uses it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UploadShape {
    pub key: StorageKey,
    pub parent: Option<ContentHash>,
    pub size: u64,
}

pub(crate) struct PendingEncoding {
    shape: UploadShape,
    push: OutgoingPush,
    result: oneshot::Receiver<(Encoded, ContentHash)>,
}

/// A complete encoding of an upload, which the other sites are inserting.
pub(crate) struct StreamedUpload {
    pub encoded: Encoded,
    pub hash: ContentHash,
    pub transfer: Transfer,
    pub lease: PayloadLease,
}

/// Makes a holder start to encode the growing payload `handle` of `origin`.
#[derive(Serialize, Deserialize)]
pub(crate) struct StartEncoding {
    origin: Name,
    handle: u64,
    shape: UploadShape,
    expected_hash: Option<ContentHash>,
}

impl Request for StartEncoding {
    type Handler = Uploads;
    type Reply = ();

    async fn serve(self, uploads: &Arc<Uploads>, view: &Arc<View>) -> Outcome<()> {
        let Self { origin, handle: upload_handle, shape, expected_hash } = self;
        uploads.holder.begin_acknowledgement()?;
        // The other sites probably hold a content that this node holds.
        let is_held = |hash| uploads.holder.has_content((shape.key, hash));
        if expected_hash.is_some_and(is_held) || !shape.parent.is_none_or(is_held) {
            return Ok(());
        }
        // The save of a file that exists probably names a parent, even if its upload does not.
        if shape.parent.is_none()
            && !uploads.store.get_set().list_recent_hashes(shape.key, 1)?.is_empty()
        {
            return Ok(());
        }
        if let Some(hash) = shape.parent {
            uploads.holder.request_preloads(view, shape.key, Content { hash, size: shape.size });
        }
        let create_encoding = || {
            let (sender, result) = oneshot::channel();
            let push = uploads.pushes.start_push(view, shape.key, shape.size);
            let encode = uploads.clone().encode_upload(origin, upload_handle, shape, push.handle);
            uploads.executor.spawn_task(uploads.clone().supervise_encoding(
                encode,
                upload_handle,
                push.handle,
                sender,
            ));
            PendingEncoding { shape, push, result }
        };
        uploads.encodings.open_entry(upload_handle, create_encoding, |_| ());
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CancelEncoding(u64);

impl Request for CancelEncoding {
    type Handler = Uploads;
    type Reply = ();

    async fn serve(self, uploads: &Arc<Uploads>, _: &Arc<View>) -> Outcome<()> {
        uploads.cancel_encoding(self.0).await;
        Ok(())
    }
}

/// Owns the encodings of uploads that are still arriving.
#[derive(new)]
pub(crate) struct Uploads {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    holder: Arc<Holder>,
    payloads: Arc<Payloads>,
    pushes: Arc<Pushes>,
    /// By the handle of the upload.
    #[new(default)]
    encodings: Registry<PendingEncoding>,
}

impl Uploads {
    /// Returns a stream whose holder starts to encode once `find_shape` has returned.
    pub(crate) fn open_upload_stream(
        self: &Arc<Self>,
        find_shape: impl Future<Output = Option<UploadShape>> + Send + 'static,
        expected_hash: Option<ContentHash>,
    ) -> UploadStream {
        let (handle, _lease) = self.payloads.publish_growing_blob();
        let (_cancellation, cancellation) = oneshot::channel();
        let (uploads, start_sender) = (self.clone(), watch::Sender::new(()));
        let start = start_sender.subscribe();
        self.executor.spawn_task(async move {
            let Some(shape) = find_shape.await else { return };
            let view = uploads.rpc.get_view();
            let Some(holder) = view.find_acting_holder(view.get_site(), shape.key) else {
                return;
            };
            let request =
                StartEncoding { origin: uploads.rpc.name.clone(), handle, shape, expected_hash };
            let _ = uploads.rpc.call_peer(&view, &holder, request).await;
            drop(start_sender);
            let _ = cancellation.await;
            let _ = uploads.rpc.call_peer(&view, &holder, CancelEncoding(handle)).await;
        });
        let state = StreamState { payloads: self.payloads.clone(), _lease, start, _cancellation };
        UploadStream { handle, work: StreamWork::Encoding(Arc::new(state)) }
    }

    /// Returns a stream that pushes a delta against `base` as it is, if this node holds that.
    pub(crate) fn open_delta_stream(&self, key: StorageKey, base: Content) -> Option<UploadStream> {
        let is_held = self.holder.has_content((key, base.hash));
        let delta =
            is_held.then(|| self.pushes.forward_delta(&self.rpc.get_view(), key, base.size))??;
        Some(UploadStream { handle: delta.handle, work: StreamWork::Forwarding(Arc::new(delta)) })
    }

    async fn cancel_encoding(self: &Arc<Self>, upload_handle: u64) {
        if let Some(encoding) = self.encodings.remove_entry(upload_handle) {
            self.executor.run_blocking(move || drop(encoding)).await;
        }
    }

    /// Runs `encode` until it ends or its `PendingEncoding` is dropped.
    async fn supervise_encoding(
        self: Arc<Self>,
        encode: impl Future<Output = Outcome<(Encoded, ContentHash)>>,
        upload_handle: u64,
        encoding_handle: u64,
        mut sender: oneshot::Sender<(Encoded, ContentHash)>,
    ) {
        // Keeps the spool's file open, because its last close blocks.
        let prefixes = self.payloads.subscribe_to_payload(encoding_handle);
        let outcome = tokio::select! {
            biased;
            () = sender.closed() => Err(Failure::Absent),
            outcome = encode => outcome,
        };
        match outcome {
            Ok(result) => drop(sender.send(result)),
            Err(failure) => {
                tracing::debug!(%failure, "an upload was not encoded while it arrived");
                self.cancel_encoding(upload_handle).await;
            }
        }
        self.executor.run_blocking(move || drop(prefixes)).await;
    }

    async fn encode_upload(
        self: Arc<Self>,
        origin: Name,
        upload_handle: u64,
        UploadShape { key, parent, size }: UploadShape,
        encoding_handle: u64,
    ) -> Outcome<(Encoded, ContentHash)> {
        let create = move |uploads: &Uploads| {
            // The insert of the complete upload makes a token delta, which is much shorter.
            if let Some(base) = parent
                && uploads
                    .store
                    .access_content((key, base), |store| store.expects_token_delta(key, base))?
            {
                return Err(Failure::Absent);
            }
            uploads.store.access_insert_target(key, parent, |store| {
                store.create_upload_encoder(key, parent, size)
            })
        };
        let mut encoder = self.executor.run_queued_job(&self, size, create).await?;
        let chunks = self.payloads.stream_chunks(&origin, upload_handle, size, false)?;
        let mut batches = std::pin::pin!(chunks.ready_chunks(CHUNK_WINDOW));
        while let Some(parts) = batches.next().await {
            let parts = parts.into_iter().collect::<Outcome<Vec<_>>>()?;
            let encode = move |uploads: &Uploads| {
                uploads
                    .store
                    .check_result(encoder.encode_parts(&parts))
                    .map(|prefix| (encoder, prefix))
            };
            let prefix;
            (encoder, prefix) = self.executor.run_job(&self, false, encode).await?;
            self.encodings.use_entry(upload_handle, |_| ());
            self.payloads.extend_payload(encoding_handle, prefix, None).ok_or(Failure::Absent)?;
        }
        self.executor
            .run_job(&self, false, move |uploads| uploads.store.check_result(encoder.finish()))
            .await
    }

    /// Waits for the encoding of a complete upload. If it has `shape` and `expected_hash`, the
    /// other sites get its last bytes, on which they insert it.
    pub(crate) async fn finish_upload_stream(
        self: &Arc<Self>,
        upload_handle: u64,
        shape: UploadShape,
        expected_hash: Option<ContentHash>,
    ) -> Option<StreamedUpload> {
        let pending = self.encodings.remove_entry(upload_handle);
        let PendingEncoding { push, result, .. } =
            pending.filter(|pending| pending.shape == shape)?;
        let (encoded, hash) = result.await.ok()?;
        if expected_hash.is_some_and(|expected| expected != hash) {
            return None;
        }
        let content = Content { hash, size: shape.size };
        let (transfer, lease) = self.pushes.finish_push(push, content, encoded.clone());
        Some(StreamedUpload { encoded, hash, transfer, lease })
    }

    pub(crate) fn remove_expired(&self, idle_timeout: Duration) -> impl Send + use<> {
        self.encodings.remove_expired(idle_timeout)
    }
}
