//! Passing bytes between nodes. Small blobs travel in the message; a large one stays where it is,
//! and whoever needs it pulls it in pipelined chunks, so memory is bounded and a cut resumes.

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_model::{ContentHash, Name, StorageKey};
use deltastore_runtime::watch;
use deltastore_store::{Blob, Confirmation, StoreError};
use derive_new::new;
use futures::FutureExt;
use futures::stream::{self, Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::name::{ContentId, ContentName};
use super::registry::{KeyFilter, Registry};
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::rpc::{Failure, Outcome, Request, Rpc, View, compute_transfer_timeout, retry_until};

pub(crate) const INLINE_BYTES_MAX: u64 = 4 << 20;
const CHUNK_BYTES: u64 = 1 << 20;
/// Chunks in flight per transfer, which covers 1.6 Gbit/s at a round trip of 80 ms.
const CHUNK_WINDOW: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Payload {
    Inline(Bytes),
    Published {
        node: Name,
        handle: u64,
        length: u64,
        /// The nodes to which it is being pushed.
        receivers: Vec<Name>,
    },
}

impl Payload {
    pub fn get_length(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Published { length, .. } => *length,
        }
    }

    pub fn get_inline_bytes(&self) -> u64 {
        if let Self::Inline(bytes) = self { bytes.len() as u64 } else { 0 }
    }
}

/// An encoding on its way between nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub base: Option<ContentHash>,
    pub payload: Payload,
    /// Whether it is a client's delta, which the sender could not verify.
    pub is_unverified: bool,
    /// Lets the holder of a save defer its rebuild.
    pub confirmation: Option<Confirmation>,
}

/// What the receiver of a push does after its last chunk.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a push has one end")]
pub(crate) enum PushEnd {
    /// It keeps an upload for its save.
    Keep,
    /// It inserts a delta against the content's `parent`, or a snapshot without one.
    Insert(ContentName, Option<Confirmation>),
}

/// The bytes of a published blob that exist so far.
#[derive(Clone)]
pub(crate) struct Prefix {
    pub blob: Blob,
    /// Set when an encoding that is being pushed is complete.
    pub end: Option<PushEnd>,
}

/// Releases a published payload when it is dropped.
pub(crate) struct PayloadLease(Option<(Arc<Payloads>, Name, u64)>);

impl PayloadLease {
    /// Leaves the release to the node that is sent the payload.
    pub(crate) fn hand_over(mut self) {
        self.0 = None;
    }
}

impl Drop for PayloadLease {
    fn drop(&mut self) {
        let Some((payloads, name, handle)) = self.0.take() else { return };
        let view = payloads.rpc.get_view();
        if let Some(peer) = view.find_peer(&name) {
            let call = payloads.rpc.call_peer(&view, &peer, ReleasePayload(handle));
            payloads.executor.spawn_task(async move { drop(call.await) });
        }
    }
}

/// Returns one chunk of a complete payload.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadPayload {
    handle: u64,
    offset: u64,
}

impl Request for ReadPayload {
    type Handler = Payloads;
    type Reply = Bytes;

    fn is_bulk(&self) -> bool {
        true
    }

    fn get_work_bytes(&self) -> u64 {
        CHUNK_BYTES * CHUNK_WINDOW as u64
    }

    async fn serve(self, payloads: &Arc<Payloads>, _: &Arc<View>) -> Outcome<Bytes> {
        let blob = payloads.find_published_blob(self.handle)?;
        payloads
            .executor
            .run_job(payloads, false, move |payloads| {
                payloads.store.check_result(blob.read_bytes(self.offset, CHUNK_BYTES as usize))
            })
            .await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReleasePayload(u64);

impl Request for ReleasePayload {
    type Handler = Payloads;
    type Reply = ();

    async fn serve(self, payloads: &Arc<Payloads>, _: &Arc<View>) -> Outcome<()> {
        let blob = payloads.published.remove_entry(self.0);
        // Closing a large temporary file frees its blocks, which takes time.
        payloads.executor.run_blocking(move || drop(blob)).await;
        Ok(())
    }
}

/// Owns the blobs that this node has published.
#[derive(new)]
pub(crate) struct Payloads {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    pub(super) store: Arc<ContentDisks>,
    #[new(default)]
    published: Registry<watch::Sender<Prefix>>,
}

impl Payloads {
    /// Makes `blob` available to other nodes. Its last user must take a lease.
    pub(crate) fn publish_blob(&self, blob: Blob) -> Outcome<Payload> {
        let length = blob.get_length();
        if length <= INLINE_BYTES_MAX {
            return self
                .store
                .check_result(blob.read_bytes(0, length as usize))
                .map(Payload::Inline);
        }
        let (node, handle) = (self.rpc.name.clone(), self.register_blob(blob));
        Ok(Payload::Published { node, handle, length, receivers: Vec::new() })
    }

    /// Like `publish_blob`, for bytes that a purge of the content `id` removes.
    pub(crate) fn publish_content(&self, id: ContentId, blob: Blob) -> Outcome<Payload> {
        let payload = self.publish_blob(blob)?;
        if let Payload::Published { handle, .. } = payload {
            self.published.set_content(handle, id);
        }
        Ok(payload)
    }

    fn register_blob(&self, blob: Blob) -> u64 {
        let handle = self.executor.generate_random();
        let create_entry = || watch::Sender::new(Prefix { blob, end: None });
        self.published.open_entry(handle, create_entry, |_| handle)
    }

    /// Returns the handle of an empty payload, for `extend_payload`.
    pub(crate) fn publish_growing_blob(self: &Arc<Self>, key: StorageKey) -> (u64, PayloadLease) {
        let handle = self.register_blob(Bytes::new().into());
        self.published.set_key(handle, key);
        (handle, PayloadLease(Some((self.clone(), self.rpc.name.clone(), handle))))
    }

    /// Replaces a payload with `blob`, which starts with it. Returns `None` if it was released.
    pub(crate) fn extend_payload(
        &self,
        handle: u64,
        blob: Blob,
        end: Option<PushEnd>,
    ) -> Option<()> {
        if let Some(PushEnd::Insert(name, _)) = end {
            self.published.set_content(handle, name.get_id());
        }
        self.published.use_entry(handle, |sender| sender.send_replace(Prefix { blob, end }))
    }

    pub(crate) fn subscribe_to_payload(&self, handle: u64) -> Outcome<watch::Receiver<Prefix>> {
        self.published.use_entry(handle, watch::Sender::subscribe).ok_or(Failure::Absent)
    }

    pub(crate) fn lease_payload(self: &Arc<Self>, payload: &Payload) -> PayloadLease {
        PayloadLease(match payload {
            Payload::Inline(_) => None,
            Payload::Published { node, handle, .. } => Some((self.clone(), node.clone(), *handle)),
        })
    }

    pub(super) fn find_published_blob(&self, handle: u64) -> Outcome<Blob> {
        let get_blob = |sender: &watch::Sender<Prefix>| sender.borrow().blob.clone();
        self.published.use_entry(handle, get_blob).ok_or(Failure::Absent)
    }

    /// Returns the bytes of `payload` as a blob of this node.
    pub(crate) async fn pull_payload(self: &Arc<Self>, payload: Payload) -> Outcome<Blob> {
        match payload {
            Payload::Inline(bytes) => Ok(bytes.into()),
            Payload::Published { node, handle, .. } if node == self.rpc.name => {
                self.find_published_blob(handle)
            }
            Payload::Published { node, handle, length, .. } => {
                Box::pin(self.pull_chunks(node, handle, length)).await
            }
        }
    }

    /// Like `pull_payload`, for a payload that no other node will use.
    pub(crate) async fn take_payload(self: &Arc<Self>, payload: Payload) -> Outcome<Blob> {
        let _lease = self.lease_payload(&payload);
        self.pull_payload(payload).await
    }

    /// Returns the chunks of a payload of node `name`, in order.
    pub(super) fn stream_chunks(
        self: &Arc<Self>,
        name: &Name,
        handle: u64,
        length: u64,
    ) -> Outcome<impl Stream<Item = Outcome<Bytes>>> {
        let view = self.rpc.get_view();
        let peer = view.find_peer(name).ok_or(Failure::Absent)?;
        let pull_chunk = move |offset| {
            let (payloads, view, peer) = (self.clone(), view.clone(), peer.clone());
            let deadline =
                Instant::now() + 2 * compute_transfer_timeout(CHUNK_BYTES * CHUNK_WINDOW as u64);
            let read_chunk = move |_| {
                let request = ReadPayload { handle, offset };
                payloads.rpc.call_peer(&view, &peer, request).map(|outcome| match outcome {
                    // A released payload never returns, so the call is not repeated.
                    Err(Failure::Absent) => Ok(None),
                    outcome => outcome.map(Some),
                })
            };
            self.executor.run_parallel(async move {
                retry_until(deadline, read_chunk).await?.ok_or(Failure::Absent)
            })
        };
        let offsets = (0..length).step_by(CHUNK_BYTES as usize);
        Ok(stream::iter(offsets).map(pull_chunk).buffered(CHUNK_WINDOW))
    }

    async fn pull_chunks(self: &Arc<Self>, name: Name, handle: u64, length: u64) -> Outcome<Blob> {
        let mut chunks = self.stream_chunks(&name, handle, length)?;
        let mut writer = self.store.create_blob_writer(length);
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk?;
            let append = move || writer.write_all(&chunk).map(|()| writer);
            writer = self
                .store
                .check_result(self.executor.run_blocking(append).await.map_err(StoreError::from))?;
        }
        self.store.check_result(writer.finish().map_err(StoreError::from))
    }

    pub(crate) fn remove_expired(
        &self,
        idle_timeout: Duration,
        is_selected: KeyFilter,
    ) -> impl Send + use<> {
        self.published.remove_expired(idle_timeout, is_selected)
    }

    /// Releases the payloads of the contents `ids`, which ends their pushes and pulls. May block.
    pub(crate) fn remove_contents(&self, ids: &BTreeSet<ContentId>) {
        for sender in self.published.remove_contents(ids) {
            // A push keeps the last value until its chunks in flight are answered.
            let _blob = sender.borrow().blob.clone();
            sender.send_replace(Prefix { blob: Bytes::new().into(), end: None });
        }
    }

    /// Keeps a payload from expiring.
    pub fn renew_payload(&self, handle: u64) {
        self.published.use_entry(handle, |_| ());
    }
}
