//! The sending side of a request, including the exchange of layouts when epochs differ.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_runtime::{NetworkError, PeerAddress, Priority};
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep};

use super::dispatch::Header;
use super::health::SILENCE_MARGIN;
use super::{
    CALL_TIMEOUT, Failure, Health, Outcome, Peer, Ping, Request, compute_allowance, decode_value,
    encode_value,
};
use crate::membership::InstallLayout;
use crate::node::Node;
use crate::view::View;

/// Nobody waits for a background call, and some are long polls, so a slow one causes no probe soon.
const BACKGROUND_PROBE_DELAY: Duration = Duration::from_millis(2500);
const SUSPICION_GRACE: Duration = Duration::from_millis(100);
const WARM_UP_INTERVAL: Duration = Duration::from_millis(20);

impl Node {
    /// Sends `request` to `peer`, which may be this node. The call fails when `peer` goes down.
    pub(crate) fn call_peer<R: Request>(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        request: R,
    ) -> BoxFuture<'static, Outcome<R::Reply>> {
        let (node, view, peer) = (self.clone(), view.clone(), peer.clone());
        if peer.is_self {
            return Box::pin(async move {
                let current = node.get_view();
                if R::IS_EPOCH_BOUND && current.get_epoch() != view.get_epoch() {
                    return Err(Failure::NewerLayout(current.layout.clone()));
                }
                request.serve(&node, &current).await
            });
        }
        Box::pin(async move {
            let describe = |problem: &str| format!("node={} {problem}", peer.name);
            if peer.get_health() == Health::Down {
                node.start_probe(&peer);
                return Err(Failure::NotSent(describe("is unreachable")));
            }
            let timeout = CALL_TIMEOUT + compute_allowance(request.get_work_bytes());
            let is_background = request.get_priority() == Priority::Background;
            let probe_delay = if is_background { BACKGROUND_PROBE_DELAY } else { SILENCE_MARGIN };
            let watch_peer = async {
                // A call that is answered in time sets only this timer.
                sleep(peer.get_round_trip() + probe_delay).await;
                tokio::time::timeout(timeout, node.wait_until_unhealthy(&peer, Health::Down)).await
            };
            tokio::select! {
                biased;
                outcome = node.exchange_request(view, &peer, request) => outcome,
                _ = watch_peer => Err(Failure::NoReply(describe("did not reply"))),
            }
        })
    }

    /// Like `call_peer`, for a caller that has an alternative, though one that costs more than a
    /// short wait: the call fails soon after `peer` is suspected.
    pub(crate) async fn call_unless_silent<R: Request>(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        request: R,
    ) -> Outcome<R::Reply> {
        tokio::select! {
            biased;
            outcome = self.call_peer(view, peer, request) => outcome,
            () = self.wait_until_silent(peer, SUSPICION_GRACE) => {
                Err(Failure::NoReply(format!("node={} did not reply", peer.name)))
            }
        }
    }

    /// Opens the connections that saves use and measures their round trips, ahead of the first save.
    pub(crate) async fn warm_connections(self: Arc<Self>) {
        let mut changes = self.replica_changes.subscribe();
        loop {
            self.sleep_with_jitter(Duration::from_secs(1)).await;
            changes.mark_unchanged();
            let view = self.get_view();
            for peer in view.get_source_sites().flat_map(|site| view.get_site_peers(site)) {
                let (node, view) = (self.clone(), view.clone());
                self.spawn_task(async move {
                    let _ = node.learn_term(&view, &peer).await;
                    let _ = node.call_peer(&view, &peer, Ping).await;
                });
                sleep(WARM_UP_INTERVAL).await;
            }
            let _ = changes.changed().await;
        }
    }

    async fn exchange_request<R: Request>(
        self: &Arc<Self>,
        mut view: Arc<View>,
        peer: &Arc<Peer>,
        request: R,
    ) -> Outcome<R::Reply> {
        let (priority, mut was_delivered) = (request.get_priority(), false);
        loop {
            let message = self.encode_request(&view, &request);
            let failure = match self.send_message::<R>(peer, priority, message).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => failure,
            };
            match failure {
                Failure::OlderLayout => {
                    let message = self.encode_request(&view, &InstallLayout(view.layout.clone()));
                    let outcome =
                        self.send_message::<InstallLayout>(peer, Priority::Interactive, message);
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

    /// Sends a ping although `peer` may be down.
    pub(super) async fn send_ping(self: &Arc<Self>, peer: &Arc<Peer>) -> Outcome<()> {
        self.exchange_request(self.get_view(), peer, Ping).await
    }

    fn encode_request<R: Request>(&self, view: &View, request: &R) -> Bytes {
        encode_value(&(Header::new(R::KIND, view.get_epoch(), &self.name), request)).into()
    }

    async fn send_message<R: Request>(
        self: &Arc<Self>,
        peer: &Arc<Peer>,
        priority: Priority,
        message: Bytes,
    ) -> Outcome<R::Reply> {
        let address = PeerAddress { address: &peer.address, is_remote: peer.is_remote };
        let (send_time, request_bytes) = (Instant::now(), message.len());
        match self.network.call_peer(address, priority, message).await {
            Ok(reply) => {
                peer.record_reply(send_time.elapsed());
                if peer.is_remote {
                    let (kind, bytes) = (std::any::type_name::<R>(), request_bytes + reply.len());
                    tracing::trace!(target: "wan_calls", %kind, bytes);
                }
                match decode_value(&reply)? {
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
}
