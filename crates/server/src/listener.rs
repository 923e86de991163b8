//! Client connections: accepting, TLS, timeouts and graceful shutdown.

mod disconnection;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;

use self::disconnection::DisconnectionWatch;
use crate::admission::{Admission, HeadLength, HeadMeter, Permit};
use crate::http::Response;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a handshake counts toward the limit of a node that sheds requests.
const HANDSHAKE_PERMIT_DURATION: Duration = Duration::from_millis(25);
/// How long a connection may wait for the complete head of its next request. It exceeds the 90 s
/// for which common clients pool a connection, so that the client is the one that closes.
const REQUEST_HEAD_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a client may accept no byte of a reply.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long requests in progress may take after a stop signal.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// What a listener serves: a node or a proxy.
pub trait HttpService: Send + Sync + 'static {
    fn get_admission(&self) -> &Arc<Admission>;

    /// Returns whether such a request is cancelled when its client closes the connection.
    fn is_cancellable(&self, _method: &Method, _path: &str) -> bool {
        false
    }

    fn dispatch_request(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response> + Send;
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    disconnection: DisconnectionWatch,
    permit: Permit,
    service: Arc<impl HttpService>,
    watcher: Watcher,
) -> anyhow::Result<()> {
    let head_length = HeadLength::default();
    let stream = HeadMeter::new(stream, permit, head_length.clone());
    let handle_request = service_fn(|request: Request<Incoming>| {
        disconnection.set_enabled(service.is_cancellable(request.method(), request.uri().path()));
        let (service, head_length) = (service.clone(), head_length.clone());
        let body_bytes = request.body().size_hint().exact();
        head_length.expect_body(body_bytes.unwrap_or(u64::MAX));
        async move {
            let response = service.dispatch_request(request).await;
            if body_bytes.is_none() {
                head_length.expect_body(0);
            }
            Ok::<_, Infallible>(response)
        }
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(REQUEST_HEAD_TIMEOUT)
        // Otherwise a client that disconnects cancels its save at an arbitrary step.
        .half_close(true)
        .serve_connection(TokioIo::new(stream), handle_request);
    tokio::select! {
        biased;
        result = watcher.watch(connection) => Ok(result?),
        () = disconnection.wait_until_closed() => Ok(()),
    }
}

async fn serve_connection(
    stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
    mut permit: Permit,
    service: Arc<impl HttpService>,
    watcher: Watcher,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let (disconnection, stream) = DisconnectionWatch::new(stream);
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_TIMEOUT));
    let stream = Box::pin(stream);
    let Some(acceptor) = acceptor else {
        return serve_requests(stream, disconnection, permit, service, watcher).await;
    };
    let handshake = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream));
    let stream = permit.run_handshake(HANDSHAKE_PERMIT_DURATION, handshake).await??;
    serve_requests(stream, disconnection, permit, service, watcher).await
}

async fn accept_forever(
    listener: TcpListener,
    get_acceptor: impl Fn() -> Option<TlsAcceptor>,
    service: Arc<impl HttpService>,
    shutdown: &GracefulShutdown,
) {
    loop {
        let (stream, client) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        let acceptor = get_acceptor();
        // Closing at once sends the client to another node sooner than a full backlog would.
        let mut permit = service.get_admission().create_permit(client.ip());
        if permit.admit_connection().is_err()
            || (acceptor.is_some() && permit.admit_handshake().is_err())
        {
            continue;
        }
        let connection =
            serve_connection(stream, acceptor, permit, service.clone(), shutdown.watcher());
        tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%client, %error, "a connection failed");
            }
        });
    }
}

/// Serves clients until `stop_signal`, then closes the port and finishes the requests in progress.
/// `get_acceptor` returns `None` for plain HTTP.
pub async fn serve_clients(
    listener: TcpListener,
    get_acceptor: impl Fn() -> Option<TlsAcceptor>,
    service: Arc<impl HttpService>,
    stop_signal: impl Future<Output = ()>,
) {
    let shutdown = GracefulShutdown::new();
    tokio::select! {
        () = accept_forever(listener, get_acceptor, service, &shutdown) => {}
        () = stop_signal => tracing::info!("stopping"),
    }
    if timeout(SHUTDOWN_TIMEOUT, shutdown.shutdown()).await.is_err() {
        tracing::warn!("cut the requests that were still in progress");
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::{mpsc, oneshot};

    use super::*;
    use crate::config::Limits;
    use crate::http::create_empty_response;

    /// Passes each request's sender to the test, and replies once that is used.
    struct BlockedService(Arc<Admission>, mpsc::UnboundedSender<oneshot::Sender<()>>);

    impl HttpService for BlockedService {
        fn get_admission(&self) -> &Arc<Admission> {
            &self.0
        }

        fn is_cancellable(&self, method: &Method, _: &str) -> bool {
            method == Method::GET
        }

        async fn dispatch_request(self: Arc<Self>, _: Request<Incoming>) -> Response {
            let (sender, receiver) = oneshot::channel();
            self.1.send(sender).unwrap();
            receiver.await.unwrap();
            create_empty_response()
        }
    }

    #[tokio::test]
    async fn end_of_the_stream_cancels_only_a_cancellable_request() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (sender, mut requests) = mpsc::unbounded_channel();
        let service = Arc::new(BlockedService(Admission::new(&Limits::default()), sender));
        tokio::spawn(serve_clients(listener, || None, service, std::future::pending()));
        let mut send_requests = async |methods: [&str; 2]| {
            let mut stream = TcpStream::connect(address).await.unwrap();
            let [first, second] = methods.map(|method| format!("{method} / HTTP/1.1\r\n\r\n"));
            stream.write_all(first.as_bytes()).await.unwrap();
            requests.recv().await.unwrap().send(()).unwrap();
            stream.write_all(second.as_bytes()).await.unwrap();
            let request = requests.recv().await.unwrap();
            // These bytes precede the end as a TLS alert does.
            stream.write_all(b"\r\n").await.unwrap();
            stream.shutdown().await.unwrap();
            (stream, request)
        };
        let (mut save_stream, save) = send_requests(["GET", "PUT"]).await;
        let (_read_stream, mut read) = send_requests(["PUT", "GET"]).await;
        timeout(Duration::from_secs(30), read.closed()).await.unwrap();
        save.send(()).unwrap();
        let mut replies = String::new();
        save_stream.read_to_string(&mut replies).await.unwrap();
        assert_eq!(replies.matches("204 No Content").count(), 2);
    }
}
