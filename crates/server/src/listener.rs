//! Client connections: accepting, TLS, timeouts and graceful shutdown.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::Request;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;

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

    fn dispatch_request(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> impl Future<Output = Response> + Send;
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    permit: Permit,
    service: Arc<impl HttpService>,
    watcher: Watcher,
) -> anyhow::Result<()> {
    let head_length = HeadLength::default();
    let stream = HeadMeter::new(stream, permit, head_length.clone());
    let handle_request = service_fn(move |request: Request<Incoming>| {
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
    Ok(watcher.watch(connection).await?)
}

async fn serve_connection(
    stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
    mut permit: Permit,
    service: Arc<impl HttpService>,
    watcher: Watcher,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_TIMEOUT));
    let stream = Box::pin(stream);
    let Some(acceptor) = acceptor else {
        return serve_requests(stream, permit, service, watcher).await;
    };
    let handshake = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream));
    let stream = permit.run_handshake(HANDSHAKE_PERMIT_DURATION, handshake).await??;
    serve_requests(stream, permit, service, watcher).await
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
