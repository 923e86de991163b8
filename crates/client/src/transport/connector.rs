//! Connections that are opened before their request has chosen a node.
//!
//! A slow node also answers a TLS handshake late. So a process's first request goes to the node whose
//! handshake ends first, and no node does its work twice. See `journal/decisions/read-round-trips.md`.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use deltastore_scheduler::Phase;
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::Uri;
use hyper_rustls::HttpsConnector;
use parking_lot::Mutex;
use tokio::time::timeout;
use tower_service::Service;

use super::{CONNECT_TIMEOUT, POOL_IDLE_TIMEOUT, Transport};
use crate::endpoint::Endpoint;
use crate::proxy::ProxyConnector;

/// After this multiple of the delay of the second handshake, the request starts without a connection.
const SECOND_TIMEOUT_FACTOR: u32 = 3;

type TlsConnector = HttpsConnector<ProxyConnector>;
type Stream = <TlsConnector as Service<Uri>>::Response;
type ConnectError = <TlsConnector as Service<Uri>>::Error;

#[derive(Clone)]
pub(super) struct Connector {
    inner: TlsConnector,
    /// The connections that no request has used yet, with the times of their handshakes.
    unused: Arc<Mutex<Vec<(Uri, Instant, Stream)>>>,
}

impl Connector {
    pub fn new(inner: TlsConnector) -> Self {
        Self { inner, unused: Arc::default() }
    }

    /// Opens a connection for the next request to `endpoint`, and returns whether that succeeded.
    async fn open_connection(mut self, endpoint: Arc<Endpoint>) -> bool {
        let Ok(uri) = endpoint.url.parse::<Uri>() else { return false };
        let Ok(Ok(stream)) = timeout(CONNECT_TIMEOUT, self.inner.call(uri.clone())).await else {
            endpoint.record_failure();
            return false;
        };
        self.unused.lock().push((uri, Instant::now(), stream));
        endpoint.record_handshake();
        true
    }
}

impl Service<Uri> for Connector {
    type Response = Stream;
    type Error = ConnectError;
    type Future = BoxFuture<'static, Result<Stream, ConnectError>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ConnectError>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let mut unused = self.unused.lock();
        unused.retain(|(_, time, _)| time.elapsed() < POOL_IDLE_TIMEOUT);
        let is_same_node =
            |other: &Uri| (other.scheme(), other.authority()) == (uri.scheme(), uri.authority());
        match unused.iter().position(|(other, ..)| is_same_node(other)) {
            Some(index) => std::future::ready(Ok(unused.swap_remove(index).2)).boxed(),
            None => self.inner.call(uri),
        }
    }
}

/// Connects to the first live node of `endpoints`, unless this process has done so before, and after
/// `delay` to the next one. If that succeeds sooner, the two are swapped.
async fn race_handshakes<F: Future<Output = bool>>(
    endpoints: &mut [Arc<Endpoint>],
    delay: Duration,
    connect: impl Fn(Arc<Endpoint>) -> F,
) {
    let mut live = (0..endpoints.len()).filter(|&index| !endpoints[index].is_suspect());
    let (Some(first), Some(second)) = (live.next(), live.next()) else { return };
    // Without TLS, the kernel of a paused node completes the connection.
    if endpoints[first].has_connected() || !endpoints[first].url.starts_with("https:") {
        return;
    }
    let _phase = Phase::start("handshake", || &endpoints[first].url);
    let connect_second = async {
        tokio::time::sleep(delay).await;
        let endpoint = &endpoints[second];
        endpoint.has_connected()
            || timeout(delay * SECOND_TIMEOUT_FACTOR, connect(endpoint.clone())).await == Ok(true)
    };
    let has_second_won = tokio::select! {
        biased;
        _ = connect(endpoints[first].clone()) => false,
        is_connected = connect_second => is_connected,
    };
    if has_second_won {
        endpoints.swap(first, second);
    }
}

impl Transport {
    /// Opens a connection for a later request to `endpoint`, in the background.
    pub fn connect_ahead(&self, endpoint: Arc<Endpoint>) {
        tokio::spawn(self.connections.connector.clone().open_connection(endpoint));
    }

    /// Moves the second of `endpoints` ahead of the first if the handshake of that is late.
    pub async fn select_responsive_node(&self, endpoints: &mut [Arc<Endpoint>]) {
        // As a task, a handshake that loses still ends, and serves a later request.
        let connect = |endpoint| {
            let open = self.connections.connector.clone().open_connection(endpoint);
            tokio::spawn(open).map(|result| result.unwrap_or(false))
        };
        race_handshakes(endpoints, self.get_probe_delay(), connect).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use hyper::Method;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::ClientOptions;
    use crate::transport::Request;

    #[tokio::test(start_paused = true)]
    async fn second_handshake_starts_only_beside_a_late_one_and_wins_only_if_it_ends_first() {
        // The durations of both handshakes, whether the second succeeds, their count, and the winner.
        for (durations_ms, is_success, expected) in [
            ([9, 1], true, (1, "https://0")),
            ([15, 9], true, (2, "https://0")),
            ([25, 9], true, (2, "https://1")),
            ([25, 9], false, (2, "https://0")),
            ([900, 800], true, (2, "https://0")),
        ] {
            let urls = ["https://suspect", "https://0", "https://1"];
            let mut endpoints = urls.map(|url| Endpoint::new(url.into(), None));
            endpoints[0].record_failure();
            let handshake_count = Cell::new(0);
            let connect = |endpoint: Arc<Endpoint>| {
                handshake_count.set(handshake_count.get() + 1);
                let index = usize::from(endpoint.url == urls[2]);
                let duration = Duration::from_millis(durations_ms[index]);
                tokio::time::sleep(duration).map(move |()| index == 0 || is_success)
            };
            race_handshakes(&mut endpoints, Duration::from_millis(10), connect).await;
            assert_eq!((handshake_count.get(), &*endpoints[1].url), expected, "{durations_ms:?}");
            endpoints[1].record_handshake();
            race_handshakes(&mut endpoints, Duration::ZERO, connect).await;
            assert_eq!(handshake_count.get(), expected.0);
        }
    }

    #[tokio::test]
    async fn request_uses_the_connection_that_was_opened_for_it() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let transport =
            Transport::new(&ClientOptions::new(vec![url.clone()], String::new())).unwrap();
        let endpoint = Endpoint::new(url, None);
        assert!(transport.connections.connector.clone().open_connection(endpoint.clone()).await);
        let (mut stream, _) = listener.accept().await.unwrap();
        drop(listener);
        let request = Request::new(Method::GET, "/");
        let reply = async {
            stream.read_u8().await.unwrap();
            stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.unwrap();
            std::future::pending().await
        };
        tokio::select! {
            response = transport.send(&endpoint, &request) => assert!(response.is_ok()),
            () = reply => {}
        }
    }
}
