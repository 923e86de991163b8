//! The current epoch, and both sides of a request, including the exchange of layouts when epochs
//! differ.

use std::any::Any;
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use deltastore_model::{Layout, Name};
use deltastore_runtime::progress::{ProgressRelay, observe_progress, run_until_stalled};
use deltastore_runtime::{Network, NetworkError, PeerAddress};
use deltastore_scheduler::{JobClass, JobContext, Phase, PortableContext};
use derive_new::new;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::encoding::{decode_value, encode_value};
use super::failure::{Failure, Outcome};
use super::hedge::HedgeBudget;
use super::peer::{Health, Peer, SILENCE_MARGIN, SUSPICION_GRACE};
use super::request::{
    CALL_TIMEOUT, Header, PROTOCOL_VERSION, REQUEST_TIMEOUT, Request, RequestKind,
    compute_transfer_timeout,
};
use super::view::View;
use crate::executor::Executor;
use crate::history::History;

/// A long poll is slow by design, and nobody waits for a transfer of repair, so neither causes a
/// probe soon.
const SLOW_CALL_PROBE_DELAY: Duration = Duration::from_millis(2500);

const RETRY_INTERVAL: Duration = Duration::from_millis(300);

/// A component with state that is valid for one epoch.
pub(crate) trait EpochObserver: Send + Sync {
    /// Runs before any request sees `next`, and must not call `Rpc`.
    fn enter_epoch(&self, previous: &View, next: &Arc<View>);
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Ping;

impl Request for Ping {
    type Handler = Rpc;
    type Reply = ();
    const IS_HISTORY_NEUTRAL: bool = true;

    async fn serve(self, _: &Arc<Rpc>, _: &Arc<View>) -> Outcome<()> {
        Ok(())
    }
}

/// Makes the receiver find out whether a node answers, before a request of the sender depends on that.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProbePeer(pub Name);

impl Request for ProbePeer {
    type Handler = Rpc;
    type Reply = ();

    async fn serve(self, rpc: &Arc<Rpc>, view: &Arc<View>) -> Outcome<()> {
        view.find_peer(&self.0).inspect(|peer| rpc.start_probe(peer));
        Ok(())
    }
}

/// Gives a node an agreed layout that is newer than its own.
#[derive(Serialize, Deserialize)]
pub(crate) struct InstallLayout(pub Arc<Layout>);

impl Request for InstallLayout {
    type Handler = Rpc;
    type Reply = ();
    const IS_EPOCH_NEUTRAL: bool = true;
    const IS_HISTORY_NEUTRAL: bool = true;

    async fn serve(self, rpc: &Arc<Rpc>, _: &Arc<View>) -> Outcome<()> {
        rpc.switch_layout(self.0, true)
    }
}

/// Returns the current context as `peer` is to see it.
fn export_context(peer: &Peer) -> PortableContext {
    let mut context = JobContext::get_current().to_portable();
    if peer.is_remote && context.class == JobClass::Save {
        context.class = JobClass::Replication;
    }
    context
}

fn create_silence_failure(peer: &Peer) -> Failure {
    Failure::NoReply(format!("node={} did not reply", peer.name))
}

/// Owns the current view, and calls its peers.
#[derive(new)]
pub(crate) struct Rpc {
    pub(super) executor: Arc<Executor>,
    pub history: Arc<History>,
    network: Arc<dyn Network>,
    pub name: Name,
    pub site_name: Name,
    /// This node's `peer_address` when it started, unless it had left the layout.
    initial_address: Option<String>,
    #[new(into)]
    view: RwLock<Arc<View>>,
    /// The latest epoch that this node has refused because another may have its name in it.
    #[new(default)]
    replacement_epoch: AtomicU64,
    /// The peers whose addresses were logged as those of other nodes.
    #[new(default)]
    misaddressed_names: Mutex<BTreeSet<Name>>,
    #[new(default)]
    pub(super) hedge_budget: HedgeBudget,
    #[new(default)]
    observers: OnceLock<Vec<Weak<dyn EpochObserver>>>,
    /// By request kind. They are weak, because each handler owns this component.
    #[new(value = "std::array::from_fn(|_| OnceLock::new())")]
    handlers: [OnceLock<Weak<dyn Any + Send + Sync>>; 256],
}

impl Rpc {
    pub fn get_view(&self) -> Arc<View> {
        self.view.read().clone()
    }

    /// Fails unless `view` is still current.
    pub fn check_epoch(&self, view: &View) -> Outcome<()> {
        self.view.read().check_epoch(view)
    }

    /// Runs `action`, which must not call `Rpc`, while `view` stays current.
    pub fn run_in_epoch<T>(&self, view: &View, action: impl FnOnce() -> T) -> Outcome<T> {
        let current = self.view.read();
        current.check_epoch(view).map(|()| action())
    }

    /// Switches to `layout`, which has been agreed, unless this node has it or a later one.
    pub fn adopt_layout(&self, layout: Arc<Layout>) -> Outcome<()> {
        self.switch_layout(layout, false)
    }

    pub fn may_be_replaced(&self) -> bool {
        self.replacement_epoch.load(Relaxed) > self.view.read().get_epoch()
    }

    /// `is_pushed` says that a peer has sent `layout` to this node's address, not in a reply.
    fn switch_layout(&self, layout: Arc<Layout>, is_pushed: bool) -> Outcome<()> {
        let mut current = self.view.write();
        if layout.epoch <= current.get_epoch() {
            return Ok(());
        }
        layout.validate().map_err(|error| Failure::Malformed(error.message))?;
        // A site that was marked lost may have forced epochs of its own since.
        // A second cluster's epoch that records the split may pass for a successor after 0.3.0.
        let is_split_from_own = layout.split.as_ref().is_some_and(|split| {
            current.get_active_sites().any(|site| site.name == split.site)
                && current
                    .get_active_sites()
                    .all(|site| !layout.find_site(&site.name).is_some_and(|other| other.is_voter()))
        });
        let is_same_cluster = layout.may_succeed(&current.layout)
            && !layout.may_lack_unrecorded_recovery(&current.layout)
            && !is_split_from_own;
        let next = View::new(layout, &self.name, &self.site_name, Some(&current))
            .filter(|_| is_same_cluster)
            .map(Arc::new)
            .ok_or_else(|| Failure::Malformed("the layout is of another cluster".into()))?;
        // An emptied machine is itself the added node if the peers reach it at that node's address.
        let is_added_node = is_pushed
            && self.history.is_new_directory()
            && next.find_peer(&self.name).map(|own| own.address.clone()) == self.initial_address;
        // Otherwise both nodes would count their own votes under one name.
        if current.is_replaced_in(&next.layout) && !is_added_node {
            let message = format!(
                "node={} was removed and added again after epoch={}; stop this machine, or install \
                 the directory of `node add` if it is the new node",
                self.name,
                current.get_epoch()
            );
            if self.replacement_epoch.fetch_max(next.get_epoch(), Relaxed) < next.get_epoch() {
                tracing::warn!("{message}");
            }
            return Err(Failure::Malformed(message));
        }
        tracing::info!(epoch = next.get_epoch(), "adopted a layout");
        for observer in self.observers.get().into_iter().flatten().filter_map(Weak::upgrade) {
            observer.enter_epoch(&current, &next);
        }
        *current = next;
        Ok(())
    }

    pub fn set_observers(&self, observers: Vec<Weak<dyn EpochObserver>>) {
        assert!(self.observers.set(observers).is_ok(), "the observers are set once");
    }

    /// Names the component that serves this node's calls of `R` to itself.
    pub fn set_handler<R: Request>(&self, handler: &Arc<R::Handler>) {
        let result = self.handlers[usize::from(R::KIND)].set(Arc::downgrade(handler) as _);
        assert!(result.is_ok(), "request kind={} has two handlers", R::KIND);
    }

    fn get_handler<R: Request>(&self) -> Outcome<Arc<R::Handler>> {
        let handler = self.handlers[usize::from(R::KIND)].get().and_then(Weak::upgrade);
        handler.and_then(|handler| handler.downcast().ok()).ok_or(Failure::Restarted)
    }

    /// Checks the header of `message`, and returns its kind, its context, its body and the view of its
    /// epoch.
    pub fn accept_request<'a>(
        &self,
        message: &'a [u8],
        is_epoch_neutral: fn(u8) -> bool,
    ) -> Outcome<(u8, JobContext, &'a [u8], Arc<View>)> {
        // The header of another version has other fields.
        if let Some(version) = message.first().filter(|&&version| version != PROTOCOL_VERSION) {
            return Err(Failure::Malformed(format!(
                "node={} has protocol_version={PROTOCOL_VERSION}, not {version}; upgrade all nodes",
                self.name
            )));
        }
        let (header, body): (Header, _) = postcard::take_from_bytes(message)
            .map_err(|error| Failure::Malformed(error.to_string()))?;
        if *header.recipient != *self.name {
            return Err(Failure::WrongRecipient(self.name.to_string()));
        }
        let view = self.get_view();
        if let Some(sender) = view.find_peer(header.sender) {
            sender.record_request();
        }
        match header.epoch.cmp(&view.get_epoch()) {
            _ if is_epoch_neutral(header.kind) => {}
            Ordering::Less => return Err(Failure::NewerLayout(view.layout.clone())),
            Ordering::Greater => return Err(Failure::OlderLayout),
            Ordering::Equal => {}
        }
        if header.history_id.is_some_and(|id| id != self.history.get_id()) {
            return Err(Failure::OtherHistory(self.name.to_string()));
        }
        Ok((header.kind, header.context.into(), body, view))
    }

    /// Sends `request` to `peer`, which may be this node. The call fails when `peer` goes down, or
    /// when it has made no progress for its timeout.
    pub(crate) fn call_peer<R: Request>(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        request: R,
    ) -> BoxFuture<'static, Outcome<R::Reply>> {
        let (rpc, view, peer) = (self.clone(), view.clone(), peer.clone());
        // The timeout of a call to this node also cancels the handler, so it is longer.
        let base_timeout = if peer.is_self { REQUEST_TIMEOUT } else { CALL_TIMEOUT };
        let timeout = base_timeout + compute_transfer_timeout(request.get_work_bytes());
        let kind = if peer.is_remote { "wan_call" } else { "call" };
        let phase = Phase::start(kind, || format!("{} {}", std::any::type_name::<R>(), peer.name));
        if !peer.is_remote {
            self.hedge_budget.record_calls(1);
        }
        if peer.is_self {
            return Box::pin(async move {
                let _phase = phase;
                let current = rpc.get_view();
                if R::IS_EPOCH_BOUND && current.get_epoch() != view.get_epoch() {
                    return Err(Failure::NewerLayout(current.layout.clone()));
                }
                let handler = rpc.get_handler::<R>()?;
                let outcome =
                    run_until_stalled(timeout, pin!(request.serve(&handler, &current))).await;
                outcome.unwrap_or_else(|| Err(create_silence_failure(&peer)))
            });
        }
        Box::pin(async move {
            let _phase = phase;
            if peer.get_health() == Health::Down {
                rpc.start_probe(&peer);
                return Err(Failure::NotSent(format!("node={} is unreachable", peer.name)));
            }
            let may_be_slow = request.is_long_poll()
                || (request.is_bulk() && !JobContext::get_current_class().is_request());
            let probe_delay = if may_be_slow { SLOW_CALL_PROBE_DELAY } else { SILENCE_MARGIN };
            let progress = ProgressRelay::default();
            let watch_peer = async {
                // A call that is answered in time sets only this timer.
                sleep(peer.get_round_trip() + probe_delay).await;
                let failure = pin!(rpc.wait_until_unhealthy(&peer, Health::Down));
                run_until_stalled(timeout, pin!(progress.receive_progress(failure))).await
            };
            let exchange = pin!(rpc.exchange_request(view, &peer, request));
            tokio::select! {
                biased;
                outcome = progress.publish_progress(exchange) => outcome,
                _ = watch_peer => {
                    peer.record_timeout();
                    Err(create_silence_failure(&peer))
                }
            }
        })
    }

    /// Like `call_peer`, for a caller that has an alternative, though one that costs more than a
    /// short wait: the call fails once `peer` has been suspected for `SUSPICION_GRACE`.
    pub(crate) async fn call_unless_silent<R: Request>(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        request: R,
    ) -> Outcome<R::Reply> {
        tokio::select! {
            biased;
            outcome = self.call_peer(view, peer, request) => outcome,
            () = self.wait_until_silent(peer, SUSPICION_GRACE) => Err(create_silence_failure(peer)),
        }
    }

    /// Returns the layout of `peer`, with which it refuses a request of epoch 0. Neither node adopts
    /// the other's.
    pub async fn fetch_layout(self: &Arc<Self>, peer: &Arc<Peer>) -> Option<Arc<Layout>> {
        let header =
            Header::new(Ping::KIND, 0, (&self.name, &peer.name), None, export_context(peer));
        let message = encode_value(&(header, Ping));
        let call = pin!(self.send_message::<Ping>(peer, false, message.into()));
        match run_until_stalled(CALL_TIMEOUT, call).await? {
            Err(Failure::NewerLayout(layout)) => layout.validate().is_ok().then_some(layout),
            _ => None,
        }
    }

    async fn exchange_request<R: Request>(
        self: &Arc<Self>,
        mut view: Arc<View>,
        peer: &Arc<Peer>,
        request: R,
    ) -> Outcome<R::Reply> {
        let (is_bulk, mut was_delivered) = (request.is_bulk(), false);
        loop {
            let message = self.encode_request(&view, peer, &request);
            let failure = match self.send_message::<R>(peer, is_bulk, message).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => failure,
            };
            match failure {
                Failure::OlderLayout => {
                    let message =
                        self.encode_request(&view, peer, &InstallLayout(view.layout.clone()));
                    let outcome = self.send_message::<InstallLayout>(peer, false, message);
                    outcome.await.map_err(|failure| Failure::NoReply(failure.to_string()))?;
                }
                Failure::NewerLayout(layout) => {
                    self.adopt_layout(layout.clone())?;
                    if R::IS_EPOCH_BOUND {
                        return Err(Failure::NewerLayout(layout));
                    }
                    view = self.get_view();
                }
                // A duplicate of the rejected message may still be accepted.
                Failure::NotSent(cause) if was_delivered => return Err(Failure::NoReply(cause)),
                failure => return Err(failure),
            }
            was_delivered = true;
        }
    }

    fn encode_request<R: Request>(&self, view: &View, peer: &Peer, request: &R) -> Bytes {
        let history_id = (!R::IS_HISTORY_NEUTRAL).then(|| self.history.get_id());
        let header = Header::new(
            R::KIND,
            view.get_epoch(),
            (&self.name, &peer.name),
            history_id,
            export_context(peer),
        );
        encode_value(&(header, request)).into()
    }

    async fn send_message<R: Request>(
        self: &Arc<Self>,
        peer: &Arc<Peer>,
        is_bulk: bool,
        message: Bytes,
    ) -> Outcome<R::Reply> {
        let address = PeerAddress { address: &peer.address, is_remote: peer.is_remote };
        let (send_time, request_bytes) = (Instant::now(), message.len());
        let call = self.network.call_peer(address, is_bulk, message);
        match observe_progress(call, || peer.record_progress()).await {
            Ok(reply) => {
                let (elapsed, outcome) = (send_time.elapsed(), decode_value(&reply));
                if let Ok(Err(failure @ Failure::WrongRecipient(_))) = &outcome {
                    return Err(self.handle_wrong_recipient(peer, failure));
                }
                peer.record_reply(elapsed);
                if peer.is_remote {
                    let (kind, bytes) = (std::any::type_name::<R>(), request_bytes + reply.len());
                    tracing::trace!(target: "wan_calls", %kind, bytes);
                }
                match outcome? {
                    // The peer reports a call of its own; this request was delivered.
                    Err(Failure::NotSent(cause)) => Err(Failure::NoReply(cause)),
                    outcome => outcome,
                }
            }
            Err(error) => {
                self.start_probe(peer);
                let cause = format!("node={}: {error}", peer.name);
                Err(match error {
                    NetworkError::NotSent(_) => Failure::NotSent(cause),
                    NetworkError::Disconnected(_) => Failure::NoReply(cause),
                })
            }
        }
    }

    /// Treats `peer` like one that refuses connections, and resolves its address again next time.
    fn handle_wrong_recipient(self: &Arc<Self>, peer: &Arc<Peer>, failure: &Failure) -> Failure {
        let cause = format!("node={}: {failure}", peer.name);
        if self.misaddressed_names.lock().insert(peer.name.clone()) {
            tracing::warn!(peer_address = peer.address, "{cause}");
        }
        self.network.close_connections(&peer.address);
        self.start_probe(peer);
        Failure::NotSent(cause)
    }

    /// Repeats `request` until it succeeds or the epoch of `view` ends.
    pub(crate) async fn call_until_answered<R: Request + Clone>(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        request: R,
    ) -> Outcome<R::Reply> {
        loop {
            self.check_epoch(view)?;
            match self.call_peer(view, peer, request.clone()).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => tracing::debug!(peer = %peer.name, %failure, "a call is repeated"),
            }
            self.executor.sleep_with_jitter(RETRY_INTERVAL).await;
        }
    }

    /// Returns once the health of `peer` is `level` or worse.
    pub async fn wait_until_unhealthy(self: &Arc<Self>, peer: &Arc<Peer>, level: Health) {
        peer.wait_until_unhealthy(level, || self.start_probe(peer)).await;
    }

    /// Returns once `peer` is down, or has been suspected for `grace`.
    pub async fn wait_until_silent(self: &Arc<Self>, peer: &Arc<Peer>, grace: Duration) {
        peer.wait_until_silent(grace, || self.start_probe(peer)).await;
    }

    /// Pings `peer`, although it may be down, until it replies or leaves the layout.
    pub fn start_probe(self: &Arc<Self>, peer: &Arc<Peer>) {
        if !peer.try_begin_probe() {
            return;
        }
        let (rpc, peer) = (self.clone(), peer.clone());
        self.executor.spawn_shared_task(async move {
            let send_ping = || rpc.exchange_request(rpc.get_view(), &peer, Ping);
            peer.run_probe(|| rpc.is_in_layout(&peer).then(send_ping)).await;
            peer.end_probe();
            if peer.get_health() != Health::Healthy && rpc.is_in_layout(&peer) {
                rpc.start_probe(&peer);
            }
        });
    }

    fn is_in_layout(&self, peer: &Arc<Peer>) -> bool {
        self.get_view().find_peer(&peer.name).is_some_and(|known| Arc::ptr_eq(&known, peer))
    }

    pub fn get_wan_bytes_sent(&self) -> u64 {
        self.network.get_wan_bytes_sent()
    }
}
