//! Passing bytes between nodes. Small blobs travel in the message; a large one stays where it is,
//! and whoever needs it pulls it in pipelined chunks, so memory is bounded and a cut resumes.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_model::Name;
use deltastore_runtime::Priority;
use deltastore_store::{Blob, StoreError};
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::node::Node;
use crate::rpc::{Failure, Outcome, Request, compute_allowance, retry_until};
use crate::view::View;

pub(super) const INLINE_BYTES_MAX: u64 = 4 << 20;
const CHUNK_BYTES: u64 = 1 << 20;
/// Chunks in flight per transfer, which covers 1.6 Gbit/s at a round trip of 80 ms.
const CHUNK_WINDOW: usize = 16;
/// The time without a read after which a blob whose lease was lost is dropped.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Payload {
    Inline(Bytes),
    Published { node: Name, handle: u64, length: u64 },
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

/// The published blobs by handle, with the time of their last use.
#[derive(Default)]
pub(super) struct Payloads(Mutex<BTreeMap<u64, (Blob, Instant)>>);

/// Releases a published payload when it is dropped.
pub(crate) struct PayloadLease(Option<(Arc<Node>, Name, u64)>);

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

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadPayload {
    handle: u64,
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
        let blob = node.find_published_blob(self.handle)?;
        let length = blob.get_length().saturating_sub(self.offset).min(CHUNK_BYTES) as usize;
        node.run_job(false, move |node| node.check_store(blob.read_bytes(self.offset, length)))
            .await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReleasePayload(u64);

impl Request for ReleasePayload {
    type Reply = ();

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<()> {
        let blob = node.content.payloads.0.lock().remove(&self.0);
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
        let handle = self.host.generate_random();
        self.content.payloads.0.lock().insert(handle, (blob, Instant::now()));
        Ok(Payload::Published { node: self.name.clone(), handle, length })
    }

    pub(crate) fn lease_payload(self: &Arc<Self>, payload: &Payload) -> PayloadLease {
        PayloadLease(match payload {
            Payload::Inline(_) => None,
            Payload::Published { node, handle, .. } => Some((self.clone(), node.clone(), *handle)),
        })
    }

    fn find_published_blob(&self, handle: u64) -> Outcome<Blob> {
        let mut payloads = self.content.payloads.0.lock();
        let (blob, last_use_time) = payloads.get_mut(&handle).ok_or(Failure::Absent)?;
        *last_use_time = Instant::now();
        Ok(blob.clone())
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
            Payload::Published { node, handle, length } => {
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

    async fn pull_chunks(
        self: &Arc<Self>,
        name: Name,
        handle: u64,
        length: u64,
        is_background: bool,
    ) -> Outcome<Blob> {
        let view = self.get_view();
        let peer = view.find_peer(&name).ok_or(Failure::Absent)?;
        let pull_chunk = |offset| {
            let (node, view, peer) = (self.clone(), view.clone(), peer.clone());
            let deadline =
                Instant::now() + 2 * compute_allowance(CHUNK_BYTES * CHUNK_WINDOW as u64);
            self.run_parallel(retry_until(deadline, move |_| {
                node.call_peer(&view, &peer, ReadPayload { handle, offset, is_background })
            }))
        };
        let offsets = (0..length).step_by(CHUNK_BYTES as usize);
        let mut chunks = stream::iter(offsets).map(pull_chunk).buffered(CHUNK_WINDOW);
        let mut writer = self.create_blob_writer();
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk?;
            let append = move |_: &Node| writer.write_all(&chunk).map(|()| writer);
            writer =
                self.check_store(self.run_job(false, append).await.map_err(StoreError::from))?;
        }
        self.check_store(writer.finish().map_err(StoreError::from))
    }

    pub(super) async fn expire_payloads(self: Arc<Self>) {
        loop {
            sleep(IDLE_TIMEOUT / 4).await;
            let mut payloads = self.content.payloads.0.lock();
            payloads.retain(|_, (_, last_use_time)| last_use_time.elapsed() < IDLE_TIMEOUT);
        }
    }
}
