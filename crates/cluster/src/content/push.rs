//! Sending bytes while they are being written: an upload to its holder, and an encoding from there to
//! the holders at the other sites. `receiver` has the other side.
//!
//! A push is speculative. After any failure, its receiver pulls the complete payload instead.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_delta::ReadAt;
use deltastore_model::{Content, ContentHash, Name, StorageKey};
use deltastore_runtime::watch;
use deltastore_store::{Blob, Confirmation, Encoded};
use derive_new::new;
use futures::stream::{self, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::name::{BULK_BYTES_MIN, ContentName};
use super::payload::{Payload, PayloadLease, Payloads, Prefix, PushEnd, Transfer};
use super::push_priority::{PushPriorities, PushTarget};
use super::receiver::{CancelPush, PushChunk};
use crate::disks::ContentDisks;
use crate::executor::{Executor, Gauge, GaugeGuard};
use crate::rpc::{Failure, Outcome, Rpc, View};

const CHUNK_BYTES_MAX: u64 = BULK_BYTES_MIN;
/// A growing encoding is sent in chunks of at least their greatest length divided by this.
const EARLY_CHUNK_DIVISOR: u64 = 8;
/// The chunks in flight to one site. At a round trip of 80 ms they cover 0.8 to 3.3 Gbit/s.
const CHUNK_WINDOW_MIN: usize = 32;
const CHUNK_WINDOW_MAX: usize = 128;
/// A full window grows while a chunk is answered within this many round trips, and else it shrinks.
/// On a slow link more chunks would only wait, and delay other pushes.
const CHUNK_ROUND_TRIP_COUNT: u32 = 2;
/// What a chunk may wait behind on a slow link.
pub(super) const WINDOW_BYTES: u64 = CHUNK_BYTES_MAX * CHUNK_WINDOW_MIN as u64;
const RESUME_DELAY: Duration = Duration::from_millis(200);
/// The encodings in memory that a node pushes. A staged one stays until its change arrives.
const MEMORY_BYTES_MAX: u64 = 128 << 20;

/// An encoding in memory, counted until its last reader drops it.
struct CountedBytes {
    bytes: Bytes,
    _guard: GaugeGuard,
}

impl AsRef<[u8]> for CountedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// What the bytes of a push are.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PushPlan {
    pub key: StorageKey,
    /// Of a delta, or of the delta that a raw upload becomes.
    pub base: Option<ContentHash>,
    /// Of the content. It is exact only for a raw upload.
    pub size: u64,
    /// Set if the receiver is the holder at the user's site.
    pub upload: Option<PushedUpload>,
    /// Whether its end will probably bring a confirmation, so that the receiver starts no rebuild.
    pub expects_confirmation: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PushedUpload {
    pub is_raw: bool,
    pub expected_hash: Option<ContentHash>,
}

/// The sender's side of the pushes of one payload. Dropping it cancels them.
pub(crate) struct OutgoingPush {
    payloads: Arc<Payloads>,
    plan: PushPlan,
    node: Name,
    handle: u64,
    receivers: Vec<Name>,
    lease: PayloadLease,
}

impl OutgoingPush {
    /// Offers `prefix`, all bytes that exist so far.
    pub fn extend_to(&self, prefix: Blob) {
        self.payloads.extend_payload(self.handle, prefix, None);
    }

    /// Returns whether `encoded` under `key` continues what was offered.
    fn is_prefix_of(&self, key: StorageKey, encoded: &Encoded) -> bool {
        let prefix = self.payloads.find_published_blob(self.handle);
        (self.plan.key, self.plan.base) == (key, encoded.base)
            && prefix.is_ok_and(|prefix| encoded.blob.starts_with(&prefix).unwrap_or(false))
    }

    /// Offers all bytes. Returns `None` if the payload has expired.
    fn finish(self, blob: Blob, end: PushEnd) -> Option<(Payload, PayloadLease)> {
        let (Self { node, handle, receivers, .. }, length) = (&self, blob.get_length());
        let (node, handle, receivers) = (node.clone(), *handle, receivers.clone());
        self.payloads.extend_payload(handle, blob, Some(end))?;
        Some((Payload::Published { node, handle, length, receivers }, self.lease))
    }
}

/// A push of all bytes of an encoding, whose receivers wait for its end before they insert it.
pub(crate) struct OfferedEncoding {
    push: OutgoingPush,
    name: ContentName,
    blob: Blob,
}

impl OfferedEncoding {
    /// Ends the push. Returns `None` if the payload has expired.
    pub fn finish(self, confirmation: Option<Confirmation>) -> Option<(Transfer, PayloadLease)> {
        let (payload, lease) =
            self.push.finish(self.blob, PushEnd::Insert(self.name, confirmation))?;
        let base = self.name.parent;
        Some((Transfer { base, payload, is_unverified: false, confirmation }, lease))
    }
}

/// Pushes an upload to its holder while it arrives. Dropping the last clone discards the work that no
/// save has used.
#[derive(Clone)]
pub struct UploadStream(Arc<Mutex<Option<StreamState>>>);

enum StreamState {
    Open(OutgoingPush),
    /// Another node has received the upload.
    Finished(Payload, PayloadLease),
}

impl UploadStream {
    pub(super) fn from_finished(payload: Payload, lease: PayloadLease) -> Self {
        Self(Arc::new(Some(StreamState::Finished(payload, lease)).into()))
    }

    /// Offers `prefix`, all bytes that have arrived.
    pub fn extend_to(&self, prefix: Blob) {
        if let Some(StreamState::Open(push)) = &*self.0.lock() {
            push.extend_to(prefix);
        }
    }

    /// Offers the complete upload, and returns its payload to the first caller.
    pub(crate) fn finish_upload(&self, blob: &Blob) -> Option<(Payload, PayloadLease)> {
        match self.0.lock().take()? {
            StreamState::Open(push) => push.finish(blob.clone(), PushEnd::Keep),
            StreamState::Finished(payload, lease) => Some((payload, lease)),
        }
    }
}

/// Returns the length of the chunk at `offset` once enough of it is written, or `None` if the
/// encoding was released.
async fn wait_for_chunk(
    prefixes: &mut watch::Receiver<Prefix>,
    offset: u64,
    chunk_bytes_max: u64,
) -> Option<(Blob, u64, Option<PushEnd>)> {
    let get_length = |prefix: &Prefix| prefix.blob.get_length().saturating_sub(offset);
    let is_ready = |prefix: &Prefix| {
        prefix.end.is_some() || get_length(prefix) > chunk_bytes_max / EARLY_CHUNK_DIVISOR
    };
    prefixes.wait_for(is_ready).await.ok()?;
    let prefix = prefixes.get_open_value()?;
    let length = get_length(&prefix);
    Some((
        prefix.blob,
        length.min(chunk_bytes_max),
        prefix.end.filter(|_| length <= chunk_bytes_max),
    ))
}

#[derive(new)]
pub(crate) struct PushSender {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    payloads: Arc<Payloads>,
    #[new(default)]
    memory_bytes: Gauge,
    #[new(default)]
    priorities: PushPriorities,
}

impl PushSender {
    /// Starts to push an empty payload: an upload to the holder at this site, and anything else to
    /// the holder at each other site.
    pub(crate) fn start_push(self: &Arc<Self>, view: &View, plan: PushPlan) -> OutgoingPush {
        let (handle, lease) = self.payloads.publish_growing_blob(plan.key);
        let create_local =
            |peer| PushTarget { site: self.rpc.site_name.clone(), peer, is_primary: true };
        let targets = match plan.upload {
            Some(_) => {
                Vec::from_iter(view.find_acting_holder(view.get_site(), plan.key).map(create_local))
            }
            None => self.priorities.list_targets(view, plan.key),
        };
        let receivers = targets.iter().map(|target| target.peer.name.clone()).collect();
        for target in targets {
            self.executor.spawn_task(self.clone().push_payload(target, plan, handle));
        }
        let (payloads, node) = (self.payloads.clone(), self.rpc.name.clone());
        OutgoingPush { payloads, plan, node, handle, receivers, lease }
    }

    pub(crate) fn open_upload_stream(self: &Arc<Self>, plan: PushPlan) -> UploadStream {
        let push = self.start_push(&self.rpc.get_view(), plan);
        UploadStream(Arc::new(Some(StreamState::Open(push)).into()))
    }

    /// Pushes a complete encoding of `content`. It continues `started` if that has the same bytes.
    /// Returns `None` if it would exceed `MEMORY_BYTES_MAX`.
    pub(crate) fn offer_encoding(
        self: &Arc<Self>,
        view: &View,
        key: StorageKey,
        content: Content,
        mut encoded: Encoded,
        started: Option<OutgoingPush>,
        expects_confirmation: bool,
    ) -> Option<OfferedEncoding> {
        if encoded.blob.as_slice().is_some() {
            let bytes = encoded.blob.read_bytes(0, usize::MAX).ok()?;
            let _guard = self.memory_bytes.add_value(bytes.len() as u64);
            if self.memory_bytes.get_sum() > MEMORY_BYTES_MAX {
                return None;
            }
            encoded.blob = Bytes::from_owner(CountedBytes { bytes, _guard }).into();
        }
        let (base, size) = (encoded.base, content.size);
        let push = started.filter(|push| push.is_prefix_of(key, &encoded));
        let plan = PushPlan { key, base, size, upload: None, expects_confirmation };
        let push = push.unwrap_or_else(|| self.start_push(view, plan));
        if expects_confirmation {
            push.extend_to(encoded.blob.clone());
        }
        let name = ContentName { key, content, parent: base };
        Some(OfferedEncoding { push, name, blob: encoded.blob })
    }

    /// Pushes until `target` has everything or takes no more, or the payload is released. After a
    /// failure it continues from the receiver's length, which is 0 after a restart.
    async fn push_payload(self: Arc<Self>, target: PushTarget, plan: PushPlan, handle: u64) {
        let peer = target.peer.clone();
        let Ok(prefixes) = self.payloads.subscribe_to_payload(handle) else { return };
        let (mut offset, mut needs_cancellation) = (Ok(0), true);
        let create_probe = || PushChunk { plan, handle, offset: 0, bytes: Bytes::new(), end: None };
        if plan.expects_confirmation {
            // The receiver then checks the base, even if the first chunk waits for the confirmation.
            let call = self.rpc.call_peer(&self.rpc.get_view(), &peer, create_probe());
            self.executor.spawn_task(async move { drop(call.await) });
        }
        while prefixes.get_open_value().is_some() {
            let outcome = match offset {
                Ok(offset) => {
                    self.push_chunks(&target, plan, handle, prefixes.clone(), offset).await
                }
                Err(failure) => Err(failure),
            };
            match outcome {
                Ok(true) | Err(Failure::Absent) => {
                    needs_cancellation = false;
                    break;
                }
                Ok(false) => break,
                Err(failure) => tracing::debug!(peer = %peer.name, %failure, "a push was cut"),
            }
            sleep(RESUME_DELAY).await;
            offset = self.rpc.call_peer(&self.rpc.get_view(), &peer, create_probe()).await;
        }
        // The last close of a large file that was removed blocks.
        self.executor.run_blocking(move || drop(prefixes)).await;
        if needs_cancellation {
            let _ = self.rpc.call_peer(&self.rpc.get_view(), &peer, CancelPush(handle)).await;
        }
    }

    /// Returns whether the end was sent, which it is not if the payload was released.
    async fn push_chunks(
        self: &Arc<Self>,
        target: &PushTarget,
        plan: PushPlan,
        handle: u64,
        prefixes: watch::Receiver<Prefix>,
        start: u64,
    ) -> Outcome<bool> {
        let peer = &target.peer;
        let chunk_bytes = plan.size.div_ceil(4).clamp(1, CHUNK_BYTES_MAX);
        let chunks = stream::unfold(Some((prefixes, start)), move |state| async move {
            let (mut prefixes, offset) = state?;
            let (blob, length, end) = wait_for_chunk(&mut prefixes, offset, chunk_bytes).await?;
            Some(((blob, offset, length, end), end.is_none().then(|| (prefixes, offset + length))))
        });
        let send_chunk = |(blob, offset, length, end): (Blob, u64, u64, Option<PushEnd>)| {
            let (pushes, peer) = (self.clone(), peer.clone());
            let guard = self.priorities.begin_chunk(target);
            self.executor.run_parallel(async move {
                let _guard = guard;
                let is_short = blob.is_in_memory();
                let read = move |pushes: &Self| {
                    pushes.store.check_result(blob.read_bytes(offset, length as _))
                };
                let bytes = pushes.executor.run_job(&pushes, is_short, read).await?;
                let expected_length = offset + bytes.len() as u64;
                let (request, start_time) =
                    (PushChunk { plan, handle, offset, bytes, end }, Instant::now());
                if pushes.rpc.call_peer(&pushes.rpc.get_view(), &peer, request).await?
                    < expected_length
                {
                    return Err(Failure::Restarted);
                }
                Ok((end.is_some(), start_time.elapsed()))
            })
        };
        let (mut chunks, mut calls) = (std::pin::pin!(chunks.fuse()), FuturesUnordered::new());
        let mut sent_count = 0;
        let mut window =
            self.priorities.estimate_window(target).clamp(CHUNK_WINDOW_MIN, CHUNK_WINDOW_MAX);
        loop {
            let is_starting = plan.base.is_none() && sent_count < CHUNK_WINDOW_MIN / 2;
            let open_window = self.priorities.limit_window(target, window, is_starting);
            let (is_last, latency) = tokio::select! {
                biased;
                Some(chunk) = chunks.next(), if calls.len() < open_window => {
                    calls.push(send_chunk(chunk));
                    sent_count += 1;
                    continue;
                }
                Some(outcome) = calls.next() => outcome?,
                else => return Ok(false),
            };
            if is_last {
                return Ok(true);
            }
            let is_full = calls.len() + 1 >= window;
            if is_full && open_window == window {
                self.priorities.record_rate(target, window, latency);
            }
            if latency > CHUNK_ROUND_TRIP_COUNT * peer.get_round_trip() {
                window = CHUNK_WINDOW_MIN.max(window - 1);
            } else if is_full {
                window = CHUNK_WINDOW_MAX.min(window + 1);
            }
            self.payloads.renew_payload(handle);
        }
    }
}
