//! Requests of other users, which a caching proxy passes to its site with their own headers.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use deltastore_model::ErrorCode;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::header::{AUTHORIZATION, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::{Body, RequestBody, Response, Transport};
use crate::endpoint::Endpoint;
use crate::failover::{Failover, Policy};
use crate::forks::Forks;
use crate::routing::Route;
use crate::{Client, Error, Result};

/// The caller has retries of its own, and expects an error within 10 seconds.
const RETRY_TIMEOUT: Duration = Duration::from_secs(3);
/// A later 503 reports a timeout of the site, for which a second one leaves no time.
const EARLY_REFUSAL_TIME_MAX: Duration = Duration::from_secs(1);
/// After such a 503, the other attempts end this long after the first began.
const ERROR_TIMEOUT: Duration = Duration::from_secs(9);
/// A request that cannot be repeated ends when its node leaves the probes unanswered for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

pub type ByteStream = BoxStream<'static, deltastore_model::Result<Bytes>>;

/// A reply of any status, whose body has not been read.
pub struct ForwardedReply {
    pub headers: HeaderMap,
    response: Response,
}

impl ForwardedReply {
    pub fn get_status(&self) -> StatusCode {
        self.response.status
    }

    /// Returns the headers and the body of a success, and the error of any other status.
    pub async fn read_success(mut self, bytes_max: usize) -> Result<(HeaderMap, Bytes)> {
        match self.response.status.is_success() {
            true => Ok((self.headers, self.response.read_body(bytes_max).await?)),
            false => Err(self.response.read_error().await),
        }
    }

    pub fn into_stream(self) -> ByteStream {
        let read_chunk = |mut response: Response| async move {
            let chunk = response.read_chunk().await;
            let chunk =
                chunk.map_err(|error| ErrorCode::Unavailable.with_message(error.to_string()));
            Ok(chunk?.map(|chunk| (chunk, response)))
        };
        stream::try_unfold(self.response, read_chunk).boxed()
    }
}

impl Transport {
    async fn forward_message(
        &self,
        endpoint: &Arc<Endpoint>,
        head: &Parts,
        body: Body,
    ) -> Result<ForwardedReply> {
        let target = head.uri.path_and_query().map(|target| target.as_str());
        // Without the slash, a target could extend the node's host name.
        let uri = target.filter(|target| target.starts_with('/'));
        let uri = uri.and_then(|target| format!("{}{target}", endpoint.url).parse().ok());
        let mut message = hyper::Request::new(body);
        *message.uri_mut() = uri.ok_or_else(|| {
            ErrorCode::InvalidRequest.with_message("the request's target is no path, or too long")
        })?;
        *message.method_mut() = head.method.clone();
        *message.headers_mut() = head.headers.clone();
        let (headers, response) = self.exchange_message(endpoint, message, 0, true).await?;
        Ok(ForwardedReply { headers, response })
    }
}

impl Client {
    /// Returns a client for the sender of `headers`. It shares the connections and the known nodes.
    pub fn with_authorization_of(&self, headers: &HeaderMap) -> Self {
        let authorization = headers.get(AUTHORIZATION).cloned();
        let mut authorization = authorization.unwrap_or(HeaderValue::from_static(""));
        authorization.set_sensitive(true);
        let (mut client, connections) = (self.clone(), self.transport.connections.clone());
        client.transport = Transport { connections, authorization, forks: Forks::default() }.into();
        client
    }

    /// Sends a request that is safe to repeat, with no header but those of `head`, until a node
    /// replies with another status than 503.
    pub async fn forward_repeatable(&self, head: &Parts, body: Bytes) -> Result<ForwardedReply> {
        self.run_forwarded(head, body, |reply| future::ready(Ok(reply))).await
    }

    /// Like `forward_repeatable` with `read_success`. It also leaves a node that stops within the body.
    pub async fn forward_read(
        &self,
        head: &Parts,
        body: Bytes,
        bytes_max: usize,
    ) -> Result<(HeaderMap, Bytes)> {
        self.run_forwarded(head, body, |reply| reply.read_success(bytes_max)).await
    }

    async fn run_forwarded<T, F: Future<Output = Result<T>>>(
        &self,
        head: &Parts,
        body: Bytes,
        read_reply: impl Fn(ForwardedReply) -> F,
    ) -> Result<T> {
        let (policy, body) = (Policy::for_transfer(body.len() as u64), &RequestBody::from(body));
        let (start_time, (sender, mut receiver)) = (Instant::now(), watch::channel(None));
        let (sender, read_reply) = (&sender, &read_reply);
        let attempt = |endpoint| async move {
            let reply = self.transport.forward_message(&endpoint, head, body.open()).await?;
            if reply.get_status() != StatusCode::SERVICE_UNAVAILABLE {
                return read_reply(reply).await;
            }
            let error = reply.response.read_error().await;
            if start_time.elapsed() > EARLY_REFUSAL_TIME_MAX {
                // The caller's retry starts at another node.
                endpoint.record_failure();
                sender.send_replace(Some(error.clone()));
            }
            Err(error)
        };
        let late_refusal = async {
            tokio::time::sleep_until(start_time + ERROR_TIMEOUT).await;
            receiver.wait_for(Option::is_some).await.ok()?.clone()
        };
        let endpoints = self.get_known_topology().rank_endpoints(Route::Any);
        tokio::select! {
            biased;
            result = Failover::new(&self.transport, endpoints, policy, RETRY_TIMEOUT).run(attempt) => result,
            Some(error) = late_refusal => Err(error),
        }
    }

    /// Like `forward_repeatable`, but only the first node that accepts a connection gets the request.
    pub async fn forward_once(
        &self,
        head: &Parts,
        body: Option<ByteStream>,
    ) -> Result<ForwardedReply> {
        let shared_body = body.map(|body| Arc::new(Mutex::new(body)));
        let open_body = || match shared_body.clone() {
            None => RequestBody::from(Bytes::new()).open(),
            Some(body) => {
                let chunks = stream::poll_fn(move |context| body.lock().poll_next_unpin(context));
                StreamBody::new(chunks.map_ok(Frame::data).map_err(io::Error::other)).boxed_unsync()
            }
        };
        let mut endpoints = self.get_known_topology().rank_endpoints(Route::Any);
        endpoints.sort_by_cached_key(|endpoint| endpoint.is_suspect());
        let mut refusal = None;
        for endpoint in &endpoints {
            let result = tokio::select! {
                biased;
                result = self.transport.forward_message(endpoint, head, open_body()) => result,
                _ = endpoint.wait_until_silent(&self.transport, SILENCE_TIMEOUT) => {
                    Err(self.transport.connections.record_timeout(endpoint, SILENCE_TIMEOUT))
                }
            };
            match result {
                // No byte of the body was read.
                Err(error @ Error::Unreachable(_)) => refusal = Some(error),
                Ok(reply) if reply.get_status() == StatusCode::SERVICE_UNAVAILABLE => {
                    // The caller's retry goes to another node.
                    endpoint.record_failure();
                    return Ok(reply);
                }
                Err(Error::Connection(cause)) => {
                    let message = format!("the proxy has no reply from its site; retry ({cause})");
                    return Err(ErrorCode::OutcomeUnknown.with_message(message).into());
                }
                result => return result,
            }
        }
        Err(refusal.expect("a topology has a node"))
    }
}
