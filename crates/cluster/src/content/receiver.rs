//! The receiving side of a push.
//!
//! One task for each push passes its chunks to the store, which encodes or verifies them as they
//! arrive. The holder of an upload also pushes the resulting encoding to the other sites. Their
//! holders insert it on its last chunk, and sync and acknowledge only when `Replicate` arrives. The
//! last chunk of a client's delta follows the first holder's rebuild, and brings its confirmation.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_delta::Encoding;
use deltastore_model::{Content, ContentHash};
use deltastore_runtime::watch;
use deltastore_scheduler::JobContext;
use deltastore_store::{
    Blob, CheckedBase, Confirmation, ContentStore, Encoded, IncomingEncoding, IncomingRebuild,
};
use derive_new::new;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::holder::{BaseUse, Holder};
use super::name::{ContentId, ContentName, INTERACTIVE_SAVE_BYTES_MAX};
use super::payload::{Payload, PushEnd};
use super::push::{OutgoingPush, PushPlan, PushSender, PushedUpload, WINDOW_BYTES};
use super::registry::{KeyFilter, Registry};
use crate::disks::ContentDisks;
use crate::executor::{Executor, Gauge};
use crate::rpc::{Failure, Outcome, Request, Rpc, View, compute_transfer_timeout};

/// A save stops waiting for a push that delivers no chunk for this long, and pulls the payload.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The pushes that a node receives at a time, and how many of them may start in memory and queue
/// `QUEUE_LENGTH` chunks. The others queue one, so a slow disk delays their senders instead.
const PUSH_COUNT_MAX: u64 = 1024;
const MEMORY_PUSH_COUNT_MAX: u64 = 32;
const QUEUE_LENGTH: usize = 32;

type Chunk = (Bytes, Option<PushEnd>);

/// A complete encoding that is not inserted.
pub(crate) struct ReceivedPush {
    pub plan: PushPlan,
    pub blob: Blob,
    /// Set if the pushed bytes were a raw content, which `blob` encodes.
    pub raw_hash: Option<ContentHash>,
    /// The push of `blob` to the other sites, which lacks its end.
    pub forwarded: Option<OutgoingPush>,
    checked_base: Option<CheckedBase>,
}

enum PushState {
    /// `queue` leads to the task, which the first chunk starts.
    Receiving {
        length: u64,
        queue: Option<mpsc::Sender<Chunk>>,
    },
    /// The task has every chunk.
    Finishing,
    Inserted {
        id: ContentId,
        incarnation: u64,
    },
    /// An upload, or an encoding whose base is still arriving.
    Received(Box<ReceivedPush>),
    /// Used, cancelled or failed. The entry stays, so that a late chunk does not start it again.
    Closed,
}

type IncomingPush = watch::Sender<PushState>;

/// Discards an incomplete push.
fn cancel_push(push: &IncomingPush) {
    push.send_modify(|state| {
        if matches!(state, PushState::Receiving { .. }) {
            *state = PushState::Closed;
        }
    });
}

/// What a push has brought to this node.
pub(crate) enum Pushed {
    Inserted,
    Received(Blob),
}

/// Appends to a push, and returns the number of bytes that the receiver then has. With no bytes and
/// no `end`, it only asks for that number. The error is `Absent` if the receiver takes no more.
#[derive(Serialize, Deserialize)]
pub(crate) struct PushChunk {
    pub plan: PushPlan,
    pub handle: u64,
    pub offset: u64,
    pub bytes: Bytes,
    pub end: Option<PushEnd>,
}

impl Request for PushChunk {
    type Handler = PushReceiver;
    type Reply = u64;
    const IS_EPOCH_NEUTRAL: bool = true;

    fn is_bulk(&self) -> bool {
        let is_delta =
            self.plan.base.is_some() && self.plan.upload.is_none_or(|upload| !upload.is_raw);
        let is_short =
            JobContext::get_current().get_size().max(self.plan.size) <= INTERACTIVE_SAVE_BYTES_MAX;
        !(is_delta || is_short) || self.offset >= INTERACTIVE_SAVE_BYTES_MAX
    }

    fn get_work_bytes(&self) -> u64 {
        WINDOW_BYTES
    }

    async fn serve(self, receiver: &Arc<PushReceiver>, _: &Arc<View>) -> Outcome<u64> {
        let (push, Self { plan, handle, offset, bytes, end }) =
            (receiver.open_push(self.handle), self);
        receiver.incoming.set_key(handle, plan.key);
        let is_next =
            |state: &_| !matches!(state, PushState::Receiving { length, .. } if *length < offset);
        let _ = timeout(compute_transfer_timeout(WINDOW_BYTES), push.subscribe().wait_for(is_next))
            .await;
        let mut open_queue = None;
        push.send_modify(|state| {
            let PushState::Receiving { queue, .. } = state else { return };
            open_queue =
                Some(queue.get_or_insert_with(|| receiver.start_task(&push, plan)).clone());
        });
        let queue = open_queue.ok_or(Failure::Absent)?;
        let permit = queue.reserve().await.map_err(|_| Failure::Absent)?;
        let mut outcome = Err(Failure::Absent);
        push.send_modify(|state| {
            let PushState::Receiving { length, .. } = state else { return };
            // The bytes that have arrived before are ignored, and all of them after a gap.
            let chunk_end = offset + bytes.len() as u64;
            let is_appended = (offset..chunk_end + u64::from(end.is_some())).contains(length);
            if is_appended {
                permit.send((bytes.slice((*length - offset) as usize..), end));
                *length = chunk_end;
            }
            outcome = Ok(*length);
            if is_appended && end.is_some() {
                *state = PushState::Finishing;
            }
        });
        outcome
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CancelPush(pub u64);

impl Request for CancelPush {
    type Handler = PushReceiver;
    type Reply = ();

    async fn serve(self, receiver: &Arc<PushReceiver>, _: &Arc<View>) -> Outcome<()> {
        cancel_push(&receiver.open_push(self.0));
        Ok(())
    }
}

#[derive(new)]
pub(crate) struct PushReceiver {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    holder: Arc<Holder>,
    sender: Arc<PushSender>,
    #[new(default)]
    incoming: Registry<Arc<IncomingPush>>,
    #[new(default)]
    task_count: Gauge,
}

impl PushReceiver {
    fn open_push(&self, handle: u64) -> Arc<IncomingPush> {
        let create_push =
            || Arc::new(watch::Sender::new(PushState::Receiving { length: 0, queue: None }));
        self.incoming.open_entry(handle, create_push, Arc::clone)
    }

    /// The task ends early when the result is dropped, so it must not keep `push` alive.
    fn start_task(
        self: &Arc<Self>,
        push: &Arc<IncomingPush>,
        plan: PushPlan,
    ) -> mpsc::Sender<Chunk> {
        let (receiver, count) = (self.clone(), self.task_count.add_value(1));
        let length =
            if self.task_count.get_sum() <= MEMORY_PUSH_COUNT_MAX { QUEUE_LENGTH } else { 1 };
        let ((queue, chunks), push) = (mpsc::channel(length), Arc::downgrade(push));
        self.executor.spawn_task(async move {
            let state = match receiver.receive_chunks(plan, chunks).await {
                Ok((received, PushEnd::Keep)) => PushState::Received(received.into()),
                Ok((received, PushEnd::Insert(name, confirmation))) => {
                    receiver.insert_pushed(name, received, confirmation).await
                }
                Err(_) => PushState::Closed,
            };
            // An encoding in memory counts until its insert has left the job queue.
            drop(count);
            if let Some(push) = push.upgrade() {
                push.send_replace(state);
            }
        });
        queue
    }

    /// Returns whether the other sites will probably be sent an upload as it is encoded here, if it
    /// starts with `prefix`.
    fn is_forwarded(&self, plan: PushPlan, prefix: &[u8]) -> Outcome<bool> {
        let (PushPlan { key, base, size, .. }, upload) =
            (plan, plan.upload.ok_or(Failure::Absent)?);
        self.holder.begin_acknowledgement()?;
        // The other sites probably hold a content that this node holds.
        if upload.expected_hash.is_some_and(|hash| self.holder.has_content((key, hash))) {
            return Ok(false);
        }
        let Some(hash) = base else {
            // The save of a file that exists probably names a parent, even if its upload does not.
            return Ok(
                !upload.is_raw || self.store.get_set().list_recent_hashes(key, 1)?.is_empty()
            );
        };
        let base_use = if upload.is_raw { BaseUse::Rebuild } else { BaseUse::Checksum };
        self.holder.request_preloads(&self.rpc.get_view(), key, Content { hash, size }, base_use);
        // The insert may refine a plain delta, and makes a token delta of a compressed file.
        let expects_tokens = |store: &ContentStore| store.expects_token_delta(key, hash);
        Ok(self.holder.has_content((key, hash))
            && match upload.is_raw {
                true => !self.store.access_content((key, hash), expects_tokens)?,
                false => Encoding::starts_token_delta(prefix),
            })
    }

    fn begin_encoding(&self, plan: PushPlan, prefix: &[u8]) -> Outcome<IncomingEncoding> {
        let (PushPlan { key, base, size, upload, .. }, count) = (plan, self.task_count.get_sum());
        base.inspect(|&base| self.holder.promote_spare((key, base)));
        if count > PUSH_COUNT_MAX || upload.is_some() && !self.is_forwarded(plan, prefix)? {
            return Err(Failure::Absent);
        }
        let raw_size = upload.filter(|upload| upload.is_raw).map(|_| size);
        self.store.access_insert_target(key, base, |store| {
            store.begin_encoding(key, base, raw_size, count <= MEMORY_PUSH_COUNT_MAX)
        })
    }

    /// Stores and rebuilds concurrently, so that a rebuild does not delay the forwarding of a chunk.
    async fn receive_chunks(
        self: &Arc<Self>,
        plan @ PushPlan { key, base, .. }: PushPlan,
        chunks: mpsc::Receiver<Chunk>,
    ) -> Outcome<(ReceivedPush, PushEnd)> {
        let prefix_sender = watch::Sender::new(None);
        let (mut prefixes, mut arrivals) = (prefix_sender.subscribe(), prefix_sender.subscribe());
        let rebuild_prefixes = async move {
            let mut rebuild = IncomingRebuild::new(key, base);
            while !plan.expects_confirmation
                && prefixes.changed().await.is_ok()
                && let Some(prefix) = prefixes.get_open_value().flatten()
            {
                let extend = move |receiver: &Self| {
                    let extend = |store: &ContentStore| Ok(rebuild.rebuild_windows(store, prefix));
                    let _ = receiver.store.access_insert_target(key, base, extend);
                    rebuild
                };
                rebuild = self.executor.run_job(self, false, extend).await;
            }
            (rebuild, prefixes)
        };
        let check_base = async move {
            let id @ (_, hash) = (key, base?);
            // A rebuild starts with the first prefix that finds its base cached.
            let mut is_needed = plan.expects_confirmation;
            while !is_needed {
                arrivals.changed().await.ok()?;
                let is_cached = |store: &ContentStore| Ok(store.has_cached_content(key, hash));
                is_needed = self.store.access_content(id, is_cached).ok()?;
            }
            // The insert repeats a check that fails, and records the damage.
            let check = move |receiver: &Self| {
                receiver.store.access_content(id, |store| Ok(store.check_base(key, hash).ok()))
            };
            self.executor.run_queued_job(self, plan.size, check).await.ok()?
        };
        let store_chunks = self.store_chunks(plan, chunks, prefix_sender);
        let (outcome, (rebuild, prefixes), checked_base) =
            tokio::join!(biased; store_chunks, rebuild_prefixes, check_base);
        // This also runs after a failure, because the removal of a large file blocks.
        let finish = move || {
            drop(prefixes);
            let (received, end) = outcome?;
            let blob = rebuild.finish(received.blob, checked_base.as_ref());
            Ok((ReceivedPush { blob, checked_base, ..received }, end))
        };
        self.executor.run_blocking(finish).await
    }

    /// Passes `chunks` to the store, all that have arrived at a time, until the last. `prefixes` gets
    /// the encoding while it is incomplete.
    async fn store_chunks(
        self: &Arc<Self>,
        plan @ PushPlan { key, base, upload, .. }: PushPlan,
        mut chunks: mpsc::Receiver<Chunk>,
        prefixes: watch::Sender<Option<Blob>>,
    ) -> Outcome<(ReceivedPush, PushEnd)> {
        let mut batch = vec![chunks.recv().await.ok_or(Failure::Absent)?];
        let prefix = batch[0].0.clone();
        let begin = move |receiver: &Self| receiver.begin_encoding(plan, &prefix);
        let mut encoding = match (upload, base) {
            // It reads and indexes the base.
            (Some(upload), Some(_)) if upload.is_raw => {
                self.executor.run_queued_job(self, plan.size, begin).await?
            }
            _ => self.executor.run_job(self, false, begin).await?,
        };
        let forward = |upload: PushedUpload| {
            let expects_confirmation = base.is_some() && !upload.is_raw;
            let plan = PushPlan { upload: None, expects_confirmation, ..plan };
            self.sender.start_push(&self.rpc.get_view(), plan)
        };
        let mut forwarded = upload.map(forward);
        loop {
            let end = batch.last().and_then(|(_, end)| *end);
            let bytes = Vec::from_iter(batch.drain(..).map(|(bytes, _)| bytes));
            let append = move |receiver: &Self| {
                receiver.store.access_insert_target(key, base, |store| {
                    let prefix = encoding.append_chunks(store, &bytes)?;
                    forwarded.take_if(|_| encoding.expects_token_delta());
                    forwarded.iter().for_each(|push| push.extend_to(prefix.clone()));
                    Ok((encoding, forwarded, prefix))
                })
            };
            let prefix;
            (encoding, forwarded, prefix) = self.executor.run_job(self, false, append).await?;
            if let Some(end) = end {
                let finish = move |receiver: &Self| {
                    receiver.store.access_insert_target(key, base, |store| encoding.finish(store))
                };
                let (blob, raw_hash) = self.executor.run_job(self, false, finish).await?;
                return Ok((
                    ReceivedPush { plan, blob, raw_hash, forwarded, checked_base: None },
                    end,
                ));
            }
            prefixes.send_replace(Some(prefix));
            if chunks.recv_many(&mut batch, QUEUE_LENGTH).await == 0 {
                // The removal of a large file blocks.
                self.executor.run_blocking(move || drop(encoding)).await;
                return Err(Failure::Absent);
            }
        }
    }

    async fn insert_pushed(
        self: &Arc<Self>,
        name: ContentName,
        mut received: ReceivedPush,
        confirmation: Option<Confirmation>,
    ) -> PushState {
        let insert = async {
            let incarnation = self.holder.begin_acknowledgement()?.incarnation;
            let encoded = Encoded { base: name.parent, blob: received.blob.clone() };
            self.holder
                .insert_delivered(name, encoded, confirmation, received.checked_base.take())
                .await?;
            self.holder.schedule_handoff(name.key);
            Outcome::Ok(PushState::Inserted { id: name.get_id(), incarnation })
        };
        let state = match insert.await {
            Ok(state) => state,
            // The encoding may be invalid, and then no save comes for it.
            Err(Failure::Storage(_)) => PushState::Closed,
            Err(_) => return PushState::Received(received.into()),
        };
        self.executor.spawn_blocking(move || drop(received));
        state
    }

    /// Waits for the end of the push of `payload`, if there is one to this node, and closes it. An
    /// incomplete one is cancelled once it stalls or `is_needless`.
    async fn take_state(&self, payload: &Payload, is_needless: impl Fn() -> bool) -> PushState {
        let push = match payload {
            Payload::Published { handle, receivers, .. } if receivers.contains(&self.rpc.name) => {
                self.open_push(*handle)
            }
            _ => return PushState::Closed,
        };
        let mut states = push.subscribe();
        loop {
            states.mark_unchanged();
            // With a full queue, it is the sender that waits.
            let is_sender_awaited = match &*push.borrow() {
                PushState::Receiving { queue, .. } => {
                    queue.as_ref().is_none_or(|queue| queue.capacity() > 0)
                }
                PushState::Finishing => false,
                _ => break,
            };
            if !is_sender_awaited {
                let _ = timeout(STALL_TIMEOUT, states.changed()).await;
            } else if is_needless() || timeout(STALL_TIMEOUT, states.changed()).await.is_err() {
                cancel_push(&push);
            }
        }
        let mut taken = PushState::Closed;
        push.send_modify(|state| std::mem::swap(state, &mut taken));
        taken
    }

    /// Returns the encoding that the push of an upload has given.
    pub(crate) async fn receive_upload(&self, payload: &Payload) -> Option<ReceivedPush> {
        let PushState::Received(received) = self.take_state(payload, || false).await else {
            return None;
        };
        Some(*received)
    }

    /// Waits for the push of `payload`, unless `name` is here already.
    pub(crate) async fn receive_push(
        &self,
        name: ContentName,
        payload: &Payload,
    ) -> Option<Pushed> {
        match self.take_state(payload, || self.holder.has_content(name.get_id())).await {
            PushState::Received(received) => Some(Pushed::Received(received.blob)),
            // That insert checked the content's chain in this start of the store.
            PushState::Inserted { id: (key, hash), incarnation } => {
                let is_current =
                    (key, hash) == name.get_id() && incarnation == self.holder.get_incarnation();
                let retain = |store: &ContentStore| store.retain_content(key, hash);
                (is_current && self.store.access_content((key, hash), retain).ok()?)
                    .then_some(Pushed::Inserted)
            }
            _ => None,
        }
    }

    pub(crate) fn remove_expired(
        &self,
        idle_timeout: Duration,
        is_selected: KeyFilter,
    ) -> impl Send + use<> {
        self.incoming.remove_expired(idle_timeout, is_selected)
    }
}
