//! A network that delays, loses, repeats and reorders messages, and can be cut in one direction.
//! Like the real transport, it limits the size of a message and reports progress.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use deltastore_model::Name;
use deltastore_runtime::progress::{PROGRESS_INTERVAL, ProgressRelay, sample_progress};
use deltastore_runtime::{MESSAGE_BYTES_MAX, Network, NetworkError, PeerAddress, RequestHandler};
use futures::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use crate::process::{Process, sleep_unless_zero};
use crate::random::{draw_bool, draw_in, draw_ms};
use crate::verdict::{count_event, digest_event, get_elapsed_time};
use crate::world::{Machine, World};

/// As in the real transport, a message on a cut link is retransmitted for a few seconds.
const RETRANSMISSION_COUNT: u32 = 20;
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(250);

/// The messages on a link with a limited bandwidth take turns in frames of this size.
const FRAME_BYTES: usize = 16 << 10;

/// Counted only on a link with a limited bandwidth.
pub(crate) const SLOW_TRANSFER_EVENT: &str = "progress signals of slow transfers";

/// The probabilities that apply to each message.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkFaults {
    pub loss: f64,
    pub duplication: f64,
    /// Of a delay of up to several seconds.
    pub stall: f64,
}

/// Request kinds, from the table in the cluster's `rpc::dispatch`.
pub mod request_kind {
    pub const GET_GENERATION: u8 = 10;
    pub const COMMIT: u8 = 11;
    pub const FIND_VERSIONS: u8 = 12;
    pub const GET_HEADS: u8 = 13;
    pub const GET_SNAPSHOT: u8 = 15;
    pub const LIST_CHANGES: u8 = 18;
    pub const GET_ROOTS: u8 = 19;
    pub const COMPARE_RANGES: u8 = 20;
    pub const FETCH_CHANGES: u8 = 21;
    pub const CAST_LOG_VOTE: u8 = 22;
    pub const LEARN_LOG: u8 = 23;
    pub const FETCH_LOG_ENTRIES: u8 = 24;
    pub const SUBMIT_COMMAND: u8 = 25;
    pub const FIND_NUMBER: u8 = 27;
    pub const FIND_BLOCKING_LOCKS: u8 = 29;
    pub const STORE_CONTENT: u8 = 30;
    pub const CONFIRM_CONTENTS: u8 = 31;
    pub const EXPORT_CONTENTS: u8 = 33;
    pub const SCAN_CONTENTS: u8 = 38;
    pub const ACCEPT_HANDOFF: u8 = 39;
    pub const REPLICATE: u8 = 40;
    pub const READ_CHUNK: u8 = 43;
    pub const READ_SHORT_CHUNKS: u8 = 201;
    pub const ANNOUNCE_TERM: u8 = 45;
    pub const GET_TERM: u8 = 46;
    pub const CONFIRM_LOCKS: u8 = 57;
    pub const FETCH_PROPOSAL: u8 = 59;
    pub const PUSH_CHUNK: u8 = 62;
    pub const CANCEL_PUSH: u8 = 63;
    /// Every kind is below this.
    pub const END: u8 = 64;
    pub const GET_REBUILD_STATES: u8 = 110;
    pub const CONFIRM_BRANCH: u8 = 122;
    pub const COVER_CHANGES: u8 = 136;
    pub const STORE_SPARES: u8 = 166;
    pub const FIND_ENCODINGS: u8 = 179;
    pub const LIST_ENCODING_CHANGES: u8 = 175;
    pub const LIST_ENCODINGS: u8 = 176;
    pub const DESCRIBE_ENCODINGS: u8 = 177;
    pub const READ_PIECES: u8 = 178;
    pub const GET_SINGLE_HEADS: u8 = 210;
}

/// What a rule may know about a message.
pub struct Envelope<'a> {
    pub sender: &'a Machine,
    pub receiver: &'a Machine,
    pub request_kind: u8,
    pub is_reply: bool,
    /// As `get_elapsed_time` returned it.
    pub send_time: Duration,
}

type Rule = dyn Fn(&Envelope) -> bool + Send + Sync;

#[derive(Default)]
pub(crate) struct Links {
    pub faults: NetworkFaults,
    pub wan_delay_ms: usize,
    /// Otherwise a message takes up to half as long again.
    pub is_wan_delay_fixed: bool,
    /// Replaces `MESSAGE_BYTES_MAX`.
    message_bytes_max: Option<usize>,
    /// The rate at which each node sends to other sites, if it is limited.
    wan_bytes_per_s: Option<u64>,
    /// By the name of the sender, when its link will have sent the frames so far.
    idle_times: BTreeMap<Name, Instant>,
    /// By the name of the sender.
    wan_bytes_sent: BTreeMap<Name, u64>,
    /// Each rule blocks the messages that it matches for as long as its `Block` exists, and has the
    /// number of retransmissions after which they are lost.
    rules: Vec<(Weak<Rule>, u32)>,
    corruption: Weak<Corruption>,
}

/// Changes the deliveries of saves to other sites and of spare copies, until it is dropped.
pub struct Corruption {
    /// Each occurrence of the first bytes becomes the second, of the same length. Pairs apply in order.
    pairs: Vec<(Vec<u8>, Vec<u8>)>,
    replacement_count: AtomicUsize,
}

impl Corruption {
    pub fn get_replacement_count(&self) -> usize {
        self.replacement_count.load(Ordering::Relaxed)
    }

    fn corrupt_message(&self, message: &[u8]) -> Bytes {
        let mut message = message.to_vec();
        for (old, new) in &self.pairs {
            while let Some(offset) = message.windows(old.len()).position(|bytes| bytes == old) {
                message[offset..][..old.len()].copy_from_slice(new);
                self.replacement_count.fetch_add(1, Ordering::Relaxed);
            }
        }
        message.into()
    }
}

/// Blocks messages until it is dropped.
pub struct Block(#[expect(dead_code, reason = "keeps the rule alive")] Arc<Rule>);

impl World {
    pub fn set_network_faults(&self, faults: NetworkFaults) {
        self.links.lock().faults = faults;
    }

    pub fn set_wan_bytes_per_s(&self, bytes_per_s: Option<u64>) {
        self.links.lock().wan_bytes_per_s = bytes_per_s;
    }

    /// Loses every longer message.
    pub fn set_message_bytes_max(&self, byte_count: usize) {
        self.links.lock().message_bytes_max = Some(byte_count);
    }

    /// Counts a frame to another site. Returns when it will have been sent, if the rate is limited.
    fn schedule_frame(&self, sender: &Name, byte_count: u64) -> Option<Instant> {
        let (mut links, now) = (self.links.lock(), Instant::now());
        *links.wan_bytes_sent.entry(sender.clone()).or_default() += byte_count;
        let duration = Duration::from_micros(byte_count * 1_000_000 / links.wan_bytes_per_s?);
        let idle_time = links.idle_times.entry(sender.clone()).or_insert(now);
        *idle_time = now.max(*idle_time) + duration;
        Some(*idle_time)
    }

    /// Holds back the messages that `rule` matches. Those held for over 5 seconds are lost.
    #[must_use]
    pub fn block_messages(
        &self,
        rule: impl Fn(&Envelope) -> bool + Send + Sync + 'static,
    ) -> Block {
        self.add_rule(Arc::new(rule), RETRANSMISSION_COUNT)
    }

    /// Like `block_messages`, but the messages arrive however long they were held.
    #[must_use]
    pub fn delay_messages(
        &self,
        rule: impl Fn(&Envelope) -> bool + Send + Sync + 'static,
    ) -> Block {
        self.add_rule(Arc::new(rule), u32::MAX)
    }

    /// Stands for faulty memory or a faulty link, which no checksum of the transport covers.
    #[must_use]
    pub fn corrupt_deliveries(&self, pairs: Vec<(Vec<u8>, Vec<u8>)>) -> Arc<Corruption> {
        let corruption = Arc::new(Corruption { pairs, replacement_count: 0.into() });
        self.links.lock().corruption = Arc::downgrade(&corruption);
        corruption
    }

    fn add_rule(&self, rule: Arc<Rule>, retransmission_count: u32) -> Block {
        self.links.lock().rules.push((Arc::downgrade(&rule), retransmission_count));
        Block(rule)
    }

    /// Returns the smallest retransmission count of the rules that block `envelope`, if any does.
    fn find_retransmission_count(&self, envelope: &Envelope) -> Option<u32> {
        let mut links = self.links.lock();
        links.rules.retain(|(rule, _)| rule.strong_count() > 0);
        let is_match = |rule: &Weak<Rule>| rule.upgrade().is_some_and(|rule| rule(envelope));
        links.rules.iter().filter(|(rule, _)| is_match(rule)).map(|(_, count)| *count).min()
    }

    /// Waits while the message travels, and returns whether it arrives.
    async fn transmit_message(&self, envelope: Envelope<'_>) -> bool {
        let (faults, wan_delay_ms, is_fixed) = {
            let links = self.links.lock();
            (links.faults, links.wan_delay_ms, links.is_wan_delay_fixed)
        };
        let is_remote = envelope.sender.site != envelope.receiver.site;
        sleep_unless_zero(match () {
            _ if draw_bool(faults.stall) => draw_ms(20..3500),
            _ if is_remote && is_fixed => Duration::from_millis(wan_delay_ms as u64),
            _ if is_remote => draw_ms(wan_delay_ms..wan_delay_ms * 3 / 2 + 1),
            _ => draw_ms(0..2),
        })
        .await;
        if draw_bool(faults.loss) {
            count_event("messages lost");
            sleep(draw_ms(0..6000)).await;
            return false;
        }
        let mut attempt_count = 0;
        while let Some(retransmission_count) = self.find_retransmission_count(&envelope) {
            sleep(RETRANSMISSION_INTERVAL).await;
            attempt_count += 1;
            if attempt_count >= retransmission_count {
                return false;
            }
        }
        true
    }
}

#[derive(Clone)]
struct Call {
    world: Arc<World>,
    caller: Arc<Machine>,
    callee: Arc<Machine>,
    request: Bytes,
    /// Alive until the caller abandons the call.
    progress: Weak<ProgressRelay>,
}

impl Call {
    fn create_envelope(&self, is_reply: bool) -> Envelope<'_> {
        let (mut sender, mut receiver) = (&*self.caller, &*self.callee);
        if is_reply {
            std::mem::swap(&mut sender, &mut receiver);
        }
        let (request_kind, send_time) = (self.request[1], get_elapsed_time());
        Envelope { sender, receiver, request_kind, is_reply, send_time }
    }

    /// Passes progress to the caller, if the callee is running and reaches it.
    fn signal_progress(&self) {
        let process = self.callee.get_process();
        if process.is_some_and(|(process, _)| process.get_pause_count() % 2 == 0)
            && self.world.find_retransmission_count(&self.create_envelope(true)).is_none()
            && let Some(progress) = self.progress.upgrade()
        {
            progress.send_progress();
        }
    }

    /// Waits while the sender's link carries a message. Returns false if the call was cancelled.
    async fn send_frames(&self, envelope: &Envelope<'_>, message: &Bytes) -> bool {
        let mut progress_time = Instant::now();
        for frame in message.chunks(FRAME_BYTES) {
            if progress_time.elapsed() >= PROGRESS_INTERVAL {
                if self.progress.strong_count() == 0 {
                    return false;
                }
                if self.world.find_retransmission_count(envelope).is_none() {
                    count_event(SLOW_TRANSFER_EVENT);
                    self.signal_progress();
                }
                progress_time = Instant::now();
            }
            if let Some(time) = self.world.schedule_frame(&envelope.sender.name, frame.len() as u64)
            {
                sleep_until(time).await;
            }
        }
        true
    }

    /// Transmits `reply`, or else the request.
    async fn transmit_message(&self, reply: Option<&Bytes>) -> bool {
        let (envelope, message) =
            (self.create_envelope(reply.is_some()), reply.unwrap_or(&self.request));
        let message_bytes_max = self.world.links.lock().message_bytes_max;
        if message.len() > message_bytes_max.unwrap_or(MESSAGE_BYTES_MAX) {
            tracing::info!("kind={} exceeds the message limit", envelope.request_kind);
            count_event("messages above the limit");
            return false;
        }
        (self.caller.site == self.callee.site || self.send_frames(&envelope, message).await)
            && self.world.transmit_message(envelope).await
    }

    async fn deliver_request(&self) -> Option<Bytes> {
        let (process, node) = self.callee.get_process()?;
        digest_event(&self.request);
        let is_delivery = self.caller.site != self.callee.site
            && matches!(self.request[1], request_kind::REPLICATE | request_kind::PUSH_CHUNK)
            || self.request[1] == request_kind::STORE_SPARES;
        let request = match self.world.links.lock().corruption.upgrade() {
            Some(corruption) if is_delivery => corruption.corrupt_message(&self.request),
            _ => self.request.clone(),
        };
        let serve = async {
            sample_progress(node.handle_request(request), || self.signal_progress()).await
        };
        process.run_future(serve).await
    }

    async fn run_call(self) -> Result<Bytes, NetworkError> {
        let create_loss = || NetworkError::Disconnected("simulated loss".into());
        if self.callee.get_process().is_none() && draw_bool(0.9) {
            self.transmit_message(None).await;
            return Err(NetworkError::NotSent("simulated refusal".into()));
        }
        if draw_bool(self.world.links.lock().faults.duplication) {
            count_event("messages repeated");
            let copy = self.clone();
            tokio::spawn(async move {
                sleep(draw_ms(0..[10, 500, 12_000][draw_in(0..3)])).await;
                if copy.transmit_message(None).await {
                    copy.deliver_request().await;
                }
            });
        }
        if !self.transmit_message(None).await {
            return Err(create_loss());
        }
        let reply = self.deliver_request().await.ok_or_else(create_loss)?;
        tracing::trace!(
            "{} -> {}: kind={} reply={:?}",
            self.caller.name,
            self.callee.name,
            self.request[1],
            reply.slice(..reply.len().min(if reply[0] == 0 { 1 } else { 60 }))
        );
        if !self.transmit_message(Some(&reply)).await {
            return Err(create_loss());
        }
        if self.caller.site != self.callee.site {
            self.world.history.lock().record_wan_reply(&self.caller.site);
        }
        Ok(reply)
    }
}

pub(crate) struct SimulatedNetwork {
    pub world: Weak<World>,
    pub name: Name,
    pub process: Arc<Process>,
}

impl Network for SimulatedNetwork {
    fn call_peer<'a>(
        &'a self,
        peer: PeerAddress<'a>,
        _is_bulk: bool,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, NetworkError>> {
        Box::pin(async move {
            let ((sender, receiver), progress) =
                (oneshot::channel(), Arc::<ProgressRelay>::default());
            if let Some(world) = self.world.upgrade().filter(|_| self.process.is_alive()) {
                let (caller, callee) =
                    (world.get_machine(&self.name), world.get_machine(peer.address));
                let call =
                    Call { world, caller, callee, request, progress: Arc::downgrade(&progress) };
                tokio::spawn(async move { drop(sender.send(call.run_call().await)) });
            }
            match progress.receive_progress(pin!(receiver)).await {
                Ok(reply) => reply,
                Err(_) => std::future::pending().await,
            }
        })
    }

    fn get_wan_bytes_sent(&self) -> u64 {
        let get_count =
            |world: Arc<World>| world.links.lock().wan_bytes_sent.get(&self.name).copied();
        self.world.upgrade().and_then(get_count).unwrap_or(0)
    }
}
