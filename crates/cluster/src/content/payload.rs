//! Passing bytes between nodes. Small blobs travel in the message; a large one stays where it is,
//! and whoever needs it pulls it in pipelined chunks, so memory is bounded and a cut resumes.

use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::PART_BYTES;
use deltastore_model::Name;
use deltastore_runtime::{Priority, watch};
use deltastore_store::{Blob, StoreError};
use futures::stream::{self, Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::push::PushEnd;
use crate::node::Node;
use crate::rpc::{Failure, Outcome, Request, compute_allowance, retry_until};
use crate::view::View;

pub(super) const INLINE_BYTES_MAX: u64 = 4 << 20;
/// The chunks of an upload are the parts that its encoder takes.
const CHUNK_BYTES: u64 = PART_BYTES;
/// Chunks in flight per transfer, which covers 1.6 Gbit/s at a round trip of 80 ms.
pub(super) const CHUNK_WINDOW: usize = 16;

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

/// The bytes of a published blob that exist so far.
#[derive(Clone)]
pub(super) struct Prefix {
    pub blob: Blob,
    /// Set when an encoding that is being pushed is complete.
    pub end: Option<PushEnd>,
}

/// Releases a published payload when it is dropped.
pub(crate) struct PayloadLease(Option<(Arc<Node>, Name, u64)>);

impl PayloadLease {
    /// Leaves the release to the node that is sent the payload.
    pub(super) fn hand_over(mut self) {
        self.0 = None;
    }
}

impl Drop for PayloadLease {
    fn drop(&mut self) {
        let Some((node, name, handle)) = self.0.take() else { return };
        let view = node.get_view();
        if let Some(peer) = view.find_peer(&name) {
            let call = node.call_peer(&view, &peer, ReleasePayload(handle));
            node.spawn_task(async move { drop(call.await) });
        }
    }
}

/// Returns one chunk of a payload of `length` bytes, and waits for it if the payload is growing.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadPayload {
    handle: u64,
    length: u64,
    offset: u64,
    is_background: bool,
}

impl Request for ReadPayload {
    type Reply = Bytes;

    fn get_priority(&self) -> Priority {
        if self.is_background { Priority::Background } else { Priority::Bulk }
    }

    fn get_work_bytes(&self) -> u64 {
        CHUNK_BYTES * CHUNK_WINDOW as u64
    }

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<Bytes> {
        let end = self.offset.saturating_add(CHUNK_BYTES).min(self.length);
        let mut prefixes = node.subscribe_to_payload(self.handle)?;
        let _ = prefixes.wait_for(|prefix| prefix.blob.get_length() >= end).await;
        let blob = prefixes.get_open_value().ok_or(Failure::Absent)?.blob;
        let length = end.saturating_sub(self.offset) as usize;
        node.run_job(false, move |node| node.check_store(blob.read_bytes(self.offset, length)))
            .await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReleasePayload(u64);

impl Request for ReleasePayload {
    type Reply = ();

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<()> {
        let blob = node.content.payloads.remove_entry(self.0);
        // Closing a large temporary file frees its blocks, which takes time.
        node.run_job(false, move |_| drop(blob)).await;
        Ok(())
    }
}

impl Node {
    /// Makes `blob` available to other nodes. Its last user must take a lease.
    pub(crate) fn publish_blob(&self, blob: Blob) -> Outcome<Payload> {
        let length = blob.get_length();
        if length <= INLINE_BYTES_MAX {
            return self.check_store(blob.read_bytes(0, length as usize)).map(Payload::Inline);
        }
        let (node, handle) = (self.name.clone(), self.register_blob(blob));
        Ok(Payload::Published { node, handle, length, receivers: Vec::new() })
    }

    fn register_blob(&self, blob: Blob) -> u64 {
        let handle = self.host.generate_random();
        let create_entry = || watch::Sender::new(Prefix { blob, end: None });
        self.content.payloads.open_entry(handle, create_entry, |_| handle)
    }

    /// Returns the handle of an empty payload, for `extend_payload`.
    pub(super) fn publish_growing_blob(self: &Arc<Self>) -> (u64, PayloadLease) {
        let handle = self.register_blob(Bytes::new().into());
        (handle, PayloadLease(Some((self.clone(), self.name.clone(), handle))))
    }

    /// Replaces a payload with `blob`, which starts with it. Returns `None` if it was released.
    pub(super) fn extend_payload(
        &self,
        handle: u64,
        blob: Blob,
        end: Option<PushEnd>,
    ) -> Option<()> {
        self.content.payloads.use_entry(handle, |sender| sender.send_replace(Prefix { blob, end }))
    }

    pub(super) fn subscribe_to_payload(&self, handle: u64) -> Outcome<watch::Receiver<Prefix>> {
        self.content.payloads.use_entry(handle, watch::Sender::subscribe).ok_or(Failure::Absent)
    }

    pub(crate) fn lease_payload(self: &Arc<Self>, payload: &Payload) -> PayloadLease {
        PayloadLease(match payload {
            Payload::Inline(_) => None,
            Payload::Published { node, handle, .. } => Some((self.clone(), node.clone(), *handle)),
        })
    }

    fn find_published_blob(&self, handle: u64) -> Outcome<Blob> {
        let get_blob = |sender: &watch::Sender<Prefix>| sender.borrow().blob.clone();
        self.content.payloads.use_entry(handle, get_blob).ok_or(Failure::Absent)
    }

    /// Returns the bytes of `payload` as a blob of this node.
    pub(crate) async fn pull_payload(
        self: &Arc<Self>,
        payload: Payload,
        is_background: bool,
    ) -> Outcome<Blob> {
        match payload {
            Payload::Inline(bytes) => Ok(bytes.into()),
            Payload::Published { node, handle, .. } if node == self.name => {
                self.find_published_blob(handle)
            }
            Payload::Published { node, handle, length, .. } => {
                Box::pin(self.pull_chunks(node, handle, length, is_background)).await
            }
        }
    }

    /// Like `pull_payload`, for a payload that no other node will use.
    pub(crate) async fn take_payload(
        self: &Arc<Self>,
        payload: Payload,
        is_background: bool,
    ) -> Outcome<Blob> {
        let _lease = self.lease_payload(&payload);
        self.pull_payload(payload, is_background).await
    }

    /// Returns the chunks of a payload of node `name`, in order.
    pub(super) fn stream_chunks(
        self: &Arc<Self>,
        name: &Name,
        handle: u64,
        length: u64,
        is_background: bool,
    ) -> Outcome<impl Stream<Item = Outcome<Bytes>>> {
        let view = self.get_view();
        let peer = view.find_peer(name).ok_or(Failure::Absent)?;
        let pull_chunk = move |offset| {
            let (node, view, peer) = (self.clone(), view.clone(), peer.clone());
            let deadline =
                Instant::now() + 2 * compute_allowance(CHUNK_BYTES * CHUNK_WINDOW as u64);
            self.run_parallel(retry_until(deadline, move |_| {
                node.call_peer(&view, &peer, ReadPayload { handle, length, offset, is_background })
            }))
        };
        let offsets = (0..length).step_by(CHUNK_BYTES as usize);
        Ok(stream::iter(offsets).map(pull_chunk).buffered(CHUNK_WINDOW))
    }

    async fn pull_chunks(
        self: &Arc<Self>,
        name: Name,
        handle: u64,
        length: u64,
        is_background: bool,
    ) -> Outcome<Blob> {
        let mut chunks = self.stream_chunks(&name, handle, length, is_background)?;
        let mut writer = self.create_blob_writer();
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk?;
            let append = move |_: &Node| writer.write_all(&chunk).map(|()| writer);
            writer =
                self.check_store(self.run_job(false, append).await.map_err(StoreError::from))?;
        }
        self.check_store(writer.finish().map_err(StoreError::from))
    }
}
