//! Sending an encoding to the holders at the other sites while it is being written.
//!
//! A receiver spools the chunks, and on the last one inserts the content, in parallel with the
//! sender's own insert. It syncs and acknowledges only when the save's `Replicate` arrives.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_delta::ReadAt;
use deltastore_model::{Content, Name, StorageKey};
use deltastore_runtime::{Priority, watch};
use deltastore_store::{Blob, Encoded, Spool};
use derive_new::new;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::forward::ForwardedPushes;
use super::holder::Holder;
use super::name::{BULK_BYTES_MIN, ContentId, ContentName, INTERACTIVE_SAVE_BYTES_MAX};
use super::payload::{Payload, PayloadLease, Payloads, Prefix, PushEnd, Transfer};
use super::registry::Registry;
use crate::disks::ContentDisks;
use crate::executor::{Executor, Gauge, GaugeGuard};
use crate::rpc::{Failure, Outcome, Peer, Request, Rpc, View, compute_transfer_timeout};

const CHUNK_BYTES_MAX: u64 = BULK_BYTES_MIN;
/// A growing encoding is sent in chunks of at least their greatest length divided by this.
const EARLY_CHUNK_DIVISOR: u64 = 8;
/// Chunks in flight to one site, which covers 800 Mbit/s at a round trip of 80 ms.
const CHUNK_WINDOW: usize = 32;
const WINDOW_BYTES: u64 = CHUNK_BYTES_MAX * CHUNK_WINDOW as u64;
const RESUME_DELAY: Duration = Duration::from_millis(200);
/// A save stops waiting for a push that delivers no chunk for this long, and pulls the encoding.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The spools that a node has open for pushes.
const SPOOL_COUNT_MAX: u64 = 1024;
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

/// The sender's side of the pushes of one encoding. Dropping it cancels them.
pub(crate) struct OutgoingPush {
    key: StorageKey,
    /// The growing payload.
    pub handle: u64,
    receivers: Vec<Name>,
    lease: PayloadLease,
}

#[derive(Clone)]
enum PushState {
    Receiving {
        length: u64,
    },
    Inserting,
    Inserted {
        id: ContentId,
        incarnation: u64,
    },
    /// Complete, but not inserted; usually its base is still arriving.
    Received(Blob),
    /// Used, cancelled or failed. The entry stays, so that a late chunk does not start it again.
    Closed,
}

/// The receiver's side of one push.
pub(crate) struct IncomingPush {
    state: watch::Sender<PushState>,
    /// Held while `state` leaves or changes within `Receiving`.
    spool: Mutex<Option<(Spool, GaugeGuard)>>,
}

/// What a push has brought to this node.
pub(crate) enum Pushed {
    Inserted,
    Received(Blob),
}

/// Appends to a push, and returns the number of bytes that the receiver then has. With no bytes, it
/// only asks for that number. The error is `Absent` if the receiver takes no more.
#[derive(Serialize, Deserialize)]
pub(crate) struct PushChunk {
    /// Selects the disk of the spool.
    key: StorageKey,
    handle: u64,
    offset: u64,
    bytes: Bytes,
    end: Option<PushEnd>,
}

impl Request for PushChunk {
    type Handler = Pushes;
    type Reply = u64;

    fn get_priority(&self) -> Priority {
        if self.offset < INTERACTIVE_SAVE_BYTES_MAX {
            Priority::Interactive
        } else {
            Priority::Bulk
        }
    }

    fn get_work_bytes(&self) -> u64 {
        WINDOW_BYTES
    }

    async fn serve(self, pushes: &Arc<Pushes>, _: &Arc<View>) -> Outcome<u64> {
        let (push, offset) = (pushes.open_push(self.handle), self.offset);
        let mut states = push.state.subscribe();
        let is_next =
            |state: &_| !matches!(state, PushState::Receiving { length } if *length < offset);
        let _ = timeout(compute_transfer_timeout(WINDOW_BYTES), states.wait_for(is_next)).await;
        let job_push = push.clone();
        let job_pushes = pushes.clone();
        let outcome =
            pushes.executor.run_blocking(move || job_pushes.append_chunk(&job_push, self)).await;
        if outcome.is_err() {
            pushes.executor.run_blocking(move || push.close_spool()).await;
        }
        outcome.map_err(|_| Failure::Absent)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CancelPush(u64);

impl Request for CancelPush {
    type Handler = Pushes;
    type Reply = ();

    async fn serve(self, pushes: &Arc<Pushes>, _: &Arc<View>) -> Outcome<()> {
        let push = pushes.open_push(self.0);
        pushes.executor.run_blocking(move || push.close_spool()).await;
        Ok(())
    }
}

impl IncomingPush {
    /// Discards an incomplete encoding.
    fn close_spool(&self) {
        let mut spool = self.spool.lock();
        if matches!(self.get_state(), PushState::Receiving { .. }) {
            self.state.send_replace(PushState::Closed);
            *spool = None;
        }
    }

    fn get_state(&self) -> PushState {
        self.state.borrow().clone()
    }
}

/// Returns the length of the chunk at `offset` once enough of it is written, or `None` if the
/// encoding was released.
async fn wait_for_chunk(
    prefixes: &mut watch::Receiver<Prefix>,
    offset: u64,
    chunk_bytes_max: u64,
) -> Option<(Blob, u64, Option<PushEnd>)> {
    // A byte must follow the chunk, so that the last chunk, which carries the end, is never empty.
    let get_length = |prefix: &Prefix| {
        prefix.blob.get_length().saturating_sub(offset.saturating_add(prefix.end.is_none().into()))
    };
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

/// Sends pushes, and owns those that this node receives.
#[derive(new)]
pub(crate) struct Pushes {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    holder: Arc<Holder>,
    pub(super) payloads: Arc<Payloads>,
    #[new(default)]
    pub(super) forwarded: ForwardedPushes,
    #[new(default)]
    incoming: Registry<Arc<IncomingPush>>,
    #[new(default)]
    spool_count: Gauge,
    #[new(default)]
    memory_bytes: Gauge,
}

impl Pushes {
    /// Starts to push an empty payload, which will grow into an encoding of `size` bytes of content,
    /// to the holder of `key` at each other site.
    pub(crate) fn start_push(
        self: &Arc<Self>,
        view: &View,
        key: StorageKey,
        size: u64,
    ) -> OutgoingPush {
        let (handle, lease) = self.payloads.publish_growing_blob();
        let chunk_bytes = size.div_ceil(4).clamp(1, CHUNK_BYTES_MAX);
        let push_to_site = |site| {
            let peer = view.find_acting_holder(site, key)?;
            let name = peer.name.clone();
            self.executor.spawn_task(self.clone().push_payload(peer, key, handle, chunk_bytes));
            Some(name)
        };
        let receivers = view.get_other_active_sites().filter_map(push_to_site).collect();
        OutgoingPush { key, handle, receivers, lease }
    }

    /// Completes `push` with `encoded`, so that its receivers insert `content`.
    pub(crate) fn finish_push(
        &self,
        push: OutgoingPush,
        content: Content,
        encoded: Encoded,
    ) -> (Transfer, PayloadLease) {
        let OutgoingPush { key, handle, receivers, lease } = push;
        let Encoded { base, blob } = encoded;
        let (node, length) = (self.rpc.name.clone(), blob.get_length());
        self.payloads.extend_payload(
            handle,
            blob,
            Some(PushEnd(ContentName { key, content, parent: base })),
        );
        let payload = Payload::Published { node, handle, length, receivers };
        (Transfer { base, payload, is_unverified: false }, lease)
    }

    /// Pushes a complete encoding of `content`, whose start the stream `stream_handle` may have
    /// forwarded. Returns `None` if it would exceed `MEMORY_BYTES_MAX`.
    pub(crate) fn push_encoding(
        self: &Arc<Self>,
        view: &View,
        key: StorageKey,
        content: Content,
        mut encoded: Encoded,
        stream_handle: Option<u64>,
    ) -> Option<(Transfer, PayloadLease)> {
        if encoded.blob.as_slice().is_some() {
            let bytes = encoded.blob.read_bytes(0, usize::MAX).ok()?;
            let _guard = self.memory_bytes.add_value(bytes.len() as u64);
            if self.memory_bytes.get_sum() > MEMORY_BYTES_MAX {
                return None;
            }
            encoded.blob = Bytes::from_owner(CountedBytes { bytes, _guard }).into();
        }
        let push = stream_handle.and_then(|handle| self.continue_push(handle, &encoded.blob));
        let push = push.filter(|push| push.key == key);
        let push = push.unwrap_or_else(|| self.start_push(view, key, content.size));
        Some(self.finish_push(push, content, encoded))
    }

    /// Pushes until `peer` has everything or takes no more, or the payload is released. After a
    /// failure it continues from the receiver's length, which is 0 after a restart.
    async fn push_payload(
        self: Arc<Self>,
        peer: Arc<Peer>,
        key: StorageKey,
        handle: u64,
        chunk_bytes: u64,
    ) {
        let Ok(prefixes) = self.payloads.subscribe_to_payload(handle) else { return };
        let (mut offset, mut needs_cancellation) = (Ok(0), true);
        while prefixes.get_open_value().is_some() {
            let outcome = match offset {
                Ok(offset) => {
                    self.push_chunks(&peer, key, handle, prefixes.clone(), offset, chunk_bytes)
                        .await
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
            let probe = PushChunk { key, handle, offset: 0, bytes: Bytes::new(), end: None };
            offset = self.rpc.call_peer(&self.rpc.get_view(), &peer, probe).await;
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
        peer: &Arc<Peer>,
        key: StorageKey,
        handle: u64,
        prefixes: watch::Receiver<Prefix>,
        start: u64,
        chunk_bytes: u64,
    ) -> Outcome<bool> {
        let chunks = stream::unfold(Some((prefixes, start)), move |state| async move {
            let (mut prefixes, offset) = state?;
            let (blob, length, end) = wait_for_chunk(&mut prefixes, offset, chunk_bytes).await?;
            Some(((blob, offset, length, end), end.is_none().then(|| (prefixes, offset + length))))
        });
        let send_chunk = |(blob, offset, length, end): (Blob, u64, u64, Option<PushEnd>)| {
            let (pushes, peer) = (self.clone(), peer.clone());
            self.executor.run_parallel(async move {
                let read = move |pushes: &Pushes| {
                    pushes.store.check_result(blob.read_bytes(offset, length as _))
                };
                let bytes = pushes.executor.run_job(&pushes, false, read).await?;
                let expected_length = offset + bytes.len() as u64;
                let request = PushChunk { key, handle, offset, bytes, end };
                if pushes.rpc.call_peer(&pushes.rpc.get_view(), &peer, request).await?
                    < expected_length
                {
                    return Err(Failure::Restarted);
                }
                Ok(end.is_some())
            })
        };
        let mut outcomes = std::pin::pin!(chunks.map(send_chunk).buffer_unordered(CHUNK_WINDOW));
        while let Some(outcome) = outcomes.next().await {
            if outcome? {
                return Ok(true);
            }
            self.payloads.renew_payload(handle);
        }
        Ok(false)
    }

    fn open_push(&self, handle: u64) -> Arc<IncomingPush> {
        let create_push = || {
            let state = watch::Sender::new(PushState::Receiving { length: 0 });
            Arc::new(IncomingPush { state, spool: Mutex::new(None) })
        };
        self.incoming.open_entry(handle, create_push, Arc::clone)
    }

    /// Ignores the bytes of `chunk` that have arrived before, and all of it if it leaves a gap.
    fn append_chunk(self: &Arc<Self>, push: &Arc<IncomingPush>, chunk: PushChunk) -> Outcome<u64> {
        let mut slot = push.spool.lock();
        let PushState::Receiving { length } = push.get_state() else { return Err(Failure::Absent) };
        let skipped_bytes = length.checked_sub(chunk.offset);
        let bytes = skipped_bytes.and_then(|count| chunk.bytes.get(usize::try_from(count).ok()?..));
        let Some(bytes) = bytes.filter(|bytes| !bytes.is_empty()) else { return Ok(length) };
        let start_insert = |PushEnd(name), blob| {
            push.state.send_replace(PushState::Inserting);
            self.executor.spawn_task(self.clone().insert_pushed(push.clone(), name, blob));
        };
        if let (0, Some(end)) = (length, chunk.end) {
            start_insert(end, chunk.bytes.clone().into());
            return Ok(bytes.len() as u64);
        }
        let (mut spool, guard) = match slot.take() {
            Some(open) => open,
            // An earlier append has failed.
            None if length > 0 => return Err(Failure::Absent),
            None if self.spool_count.get_sum() >= SPOOL_COUNT_MAX => {
                return Err(Failure::Overloaded);
            }
            None => (
                self.store.access_insert_target(chunk.key, None, |store| store.create_spool())?,
                self.spool_count.add_value(1),
            ),
        };
        self.store.check_result(spool.append_bytes(bytes))?;
        let length = spool.get_length();
        if let Some(end) = chunk.end {
            start_insert(end, self.store.check_result(spool.finish())?);
        } else {
            *slot = Some((spool, guard));
            push.state.send_replace(PushState::Receiving { length });
        }
        Ok(length)
    }

    async fn insert_pushed(
        self: Arc<Self>,
        push: Arc<IncomingPush>,
        name: ContentName,
        blob: Blob,
    ) {
        let insert = async {
            let incarnation = self.holder.begin_acknowledgement()?.incarnation;
            self.holder.insert_encoding(name, name.parent, blob.clone(), false).await?;
            self.holder.schedule_handoff(name.key);
            Outcome::Ok(PushState::Inserted { id: name.get_id(), incarnation })
        };
        let state = match insert.await {
            Ok(state) => state,
            // The encoding may be invalid, and then no save comes for it.
            Err(Failure::Storage(_)) => PushState::Closed,
            Err(_) => PushState::Received(blob.clone()),
        };
        push.state.send_replace(state);
        self.executor.run_blocking(move || drop(blob)).await;
    }

    /// Waits for the push of `payload`, if there is one to this node and `name` is not here already.
    pub(crate) async fn receive_push(
        self: &Arc<Self>,
        name: ContentName,
        payload: &Payload,
    ) -> Option<Pushed> {
        let Payload::Published { handle, receivers, .. } = payload else { return None };
        let push = receivers.contains(&self.rpc.name).then(|| self.open_push(*handle))?;
        let mut states = push.state.subscribe();
        let state = loop {
            states.mark_unchanged();
            match push.get_state() {
                PushState::Receiving { .. } => {
                    if self.holder.has_content(name.get_id())
                        || timeout(STALL_TIMEOUT, states.changed()).await.is_err()
                    {
                        let push = push.clone();
                        self.executor.run_blocking(move || push.close_spool()).await;
                    }
                }
                PushState::Inserting => drop(states.changed().await),
                state => break state,
            }
        };
        push.state.send_replace(PushState::Closed);
        match state {
            PushState::Received(blob) => Some(Pushed::Received(blob)),
            // That insert rebuilt the content from this start of the store.
            PushState::Inserted { id: (key, hash), incarnation } => {
                let is_current =
                    (key, hash) == name.get_id() && incarnation == self.holder.get_incarnation();
                (is_current
                    && self
                        .store
                        .access_content((key, hash), |store| store.retain_content(key, hash))
                        .ok()?)
                .then_some(Pushed::Inserted)
            }
            _ => None,
        }
    }

    pub(crate) fn remove_expired(&self, idle_timeout: Duration) -> impl Send + use<> {
        self.incoming.remove_expired(idle_timeout)
    }
}
