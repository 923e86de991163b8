//! `TcpNetwork` on loopback.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_runtime::progress::{PROGRESS_INTERVAL, observe_progress, report_progress};
use deltastore_runtime::{
    CertificateAuthority, MESSAGE_BYTES_MAX, Network, NetworkError, PeerAddress, RequestHandler,
    TcpNetwork, TlsIdentity, TransportOptions,
};
use deltastore_scheduler::{JobClass, JobContext};
use futures::future::{BoxFuture, join_all};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinHandle;

/// Echoes every request except `hold`, which it never answers, `work`, for which it also reports
/// progress, `read`, a cancellable one that waits for `reply`, and `large`, which gets the largest reply.
#[derive(Default)]
struct EchoHandler {
    held: Notify,
    reply: Notify,
    /// Each `read` holds it until it ends.
    read_lock: tokio::sync::Mutex<()>,
}

impl RequestHandler for EchoHandler {
    fn is_cancellable(&self, request: &[u8]) -> bool {
        request == b"read"
    }

    fn handle_request(self: Arc<Self>, request: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async move {
            if request == "large" {
                return vec![0; MESSAGE_BYTES_MAX].into();
            }
            if request == "read" {
                let _guard = self.read_lock.lock().await;
                self.held.notify_one();
                self.reply.notified().await;
            }
            if request == "work" {
                report_progress();
            }
            if request == "hold" || request == "work" {
                self.held.notify_one();
                std::future::pending::<()>().await;
            }
            request
        })
    }
}

struct Fixture {
    caller: Arc<TcpNetwork>,
    callee: Arc<TcpNetwork>,
    handler: Arc<EchoHandler>,
    address: String,
    server: JoinHandle<()>,
}

fn create_identity() -> TlsIdentity {
    CertificateAuthority::generate(&[])
        .unwrap()
        .issue_identity("a1", &["127.0.0.1".into()])
        .unwrap()
}

impl Fixture {
    async fn start(options: TransportOptions) -> Self {
        let identity = create_identity();
        Self::start_pair(&identity, &identity, options).await
    }

    async fn start_pair(
        caller: &TlsIdentity,
        callee: &TlsIdentity,
        options: TransportOptions,
    ) -> Self {
        let caller = TcpNetwork::new(caller, options.clone()).unwrap();
        let callee = TcpNetwork::new(callee, options).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let handler = Arc::<EchoHandler>::default();
        let server = tokio::spawn(callee.clone().serve_peers(listener, handler.clone()));
        Self { caller, callee, handler, address, server }
    }

    async fn send_request(
        &self,
        is_remote: bool,
        is_bulk: bool,
        request: Bytes,
    ) -> Result<Bytes, NetworkError> {
        self.caller
            .call_peer(PeerAddress { address: &self.address, is_remote }, is_bulk, request)
            .await
    }

    async fn send_text(&self, text: &'static str) -> Result<Bytes, NetworkError> {
        self.send_request(false, false, text.into()).await
    }

    /// Sends `request` to another site, and abandons the call at its first progress.
    async fn abandon_call(&self, request: Bytes) {
        let (progress, call) = (Notify::new(), pin!(self.send_request(true, true, request)));
        tokio::select! {
            _ = observe_progress(call, || progress.notify_one()) => panic!("the call has no progress"),
            () = progress.notified() => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_calls_get_their_own_replies() {
    let fixture = &Fixture::start(TransportOptions::default()).await;
    let calls = (0..6000usize).map(|index| async move {
        let length = if index % 100 == 0 { index * 500 } else { index % 300 };
        let request = Bytes::from(index.to_le_bytes().repeat(length / 8));
        let class = if index % 3 == 2 { JobClass::Repair } else { JobClass::Save };
        let call = fixture.send_request(false, index % 3 > 0, request.clone());
        assert!(JobContext::from_class(class).run_async(call).await.unwrap() == request);
    });
    join_all(calls).await;
    assert_eq!(fixture.caller.get_wan_bytes_sent() + fixture.callee.get_wan_bytes_sent(), 0);
}

#[tokio::test]
async fn size_limit_is_inclusive() {
    let fixture = Fixture::start(TransportOptions::default()).await;
    let bytes = Bytes::from(vec![7; MESSAGE_BYTES_MAX + 1]);
    let reply = fixture.send_request(false, true, bytes.slice(1..)).await;
    assert_eq!(reply.unwrap().len(), MESSAGE_BYTES_MAX);
    let reply = fixture.send_request(false, true, bytes).await;
    assert!(matches!(reply, Err(NetworkError::NotSent(_))));
}

#[tokio::test]
async fn remote_calls_are_counted_and_delayed() {
    let fixture =
        Fixture::start(TransportOptions { emulated_wan_rtt_ms: 60, ..Default::default() }).await;
    let start = Instant::now();
    fixture.send_request(true, true, vec![0; 100_000].into()).await.unwrap();
    assert!(start.elapsed() >= Duration::from_millis(60));
    for network in [&fixture.caller, &fixture.callee] {
        assert!((100_000..101_000).contains(&network.get_wan_bytes_sent()));
    }
}

#[tokio::test]
async fn progress_of_a_handler_reaches_its_caller() {
    let fixture = Fixture::start(TransportOptions::default()).await;
    let call = fixture.abandon_call("work".into());
    tokio::time::timeout(Duration::from_secs(60), call).await.unwrap();
}

#[tokio::test]
async fn slow_request_and_reply_report_progress_and_end_when_abandoned() {
    let options = TransportOptions { emulated_wan_mbit_s: 8, ..Default::default() };
    let fixture = Fixture::start(options).await;
    fixture.abandon_call(vec![0; 16 << 20].into()).await;
    fixture.abandon_call("large".into()).await;
    // This echo takes a second in each direction, in which each transfer is cancelled.
    fixture.send_request(true, true, vec![0; 1 << 20].into()).await.unwrap();
    let count_bytes = || fixture.caller.get_wan_bytes_sent() + fixture.callee.get_wan_bytes_sent();
    let initial_bytes = count_bytes();
    fixture.send_request(true, true, vec![0; 1 << 18].into()).await.unwrap();
    assert!(count_bytes() - initial_bytes < (2 << 18) + 10_000);
}

#[tokio::test]
async fn cancellable_handler_ends_only_if_its_call_is_abandoned() {
    let fixture = Fixture::start(TransportOptions::default()).await;
    tokio::select! {
        _ = fixture.send_text("read") => panic!("the call has a reply"),
        () = fixture.handler.held.notified() => {}
    }
    let reply_late = async {
        // This call's handler starts once that of the abandoned call has ended.
        fixture.handler.held.notified().await;
        tokio::time::sleep(4 * PROGRESS_INTERVAL).await;
        fixture.handler.reply.notify_one();
    };
    let call = async { tokio::join!(fixture.send_text("read"), reply_late).0 };
    let reply = tokio::time::timeout(Duration::from_secs(60), call).await;
    assert_eq!(reply.unwrap().unwrap(), "read");
}

/// Copies `source` to `target`, at no more than 100 bytes a second while `is_slow` is set.
async fn forward_bytes(
    mut source: OwnedReadHalf,
    mut target: OwnedWriteHalf,
    is_slow: Arc<AtomicBool>,
) {
    let mut buffer = [0; 10];
    while let Ok(length @ 1..) = source.read(&mut buffer).await
        && target.write_all(&buffer[..length]).await.is_ok()
    {
        if is_slow.load(Ordering::SeqCst) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

/// The sender has written the whole message, and not even its first TLS record arrives in time.
#[tokio::test]
async fn slowly_arriving_frame_is_progress_of_its_call_and_of_those_behind_it() {
    for slow_direction in 0..2 {
        let options = TransportOptions { warmup_bytes: 0, ..Default::default() };
        let mut fixture = Fixture::start(options).await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy_address = listener.local_addr().unwrap().to_string();
        let callee_address = std::mem::replace(&mut fixture.address, proxy_address);
        let slow_flags = <[Arc<AtomicBool>; 2]>::default();
        let is_slow = slow_flags[slow_direction].clone();
        tokio::spawn(async move {
            let caller = listener.accept().await.unwrap().0.into_split();
            let callee = TcpStream::connect(callee_address).await.unwrap().into_split();
            tokio::join!(
                forward_bytes(caller.0, callee.1, slow_flags[0].clone()),
                forward_bytes(callee.0, caller.1, slow_flags[1].clone())
            );
        });
        fixture.send_text("handshake").await.unwrap();
        is_slow.store(true, Ordering::SeqCst);
        let signals = [Notify::new(), Notify::new()];
        let call = async |length, signal: &Notify| {
            let request = Bytes::from(vec![0; length]);
            let call = pin!(fixture.send_request(false, false, request.clone()));
            assert_eq!(observe_progress(call, || signal.notify_one()).await.unwrap(), request);
        };
        let wait_for_progress = async {
            let progress = join_all(signals.iter().map(Notify::notified));
            tokio::time::timeout(Duration::from_secs(60), progress).await.unwrap();
            is_slow.store(false, Ordering::SeqCst);
        };
        tokio::join!(biased; call(16_000, &signals[0]), call(8000, &signals[1]), wait_for_progress);
    }
}

#[tokio::test]
async fn restart_disconnects_then_refuses_then_reconnects() {
    let fixture = Fixture::start(TransportOptions::default()).await;
    let stop_server = async {
        fixture.handler.held.notified().await;
        assert_eq!(fixture.send_text("not blocked").await.unwrap(), "not blocked");
        fixture.server.abort();
    };
    let (reply, ()) = tokio::join!(fixture.send_text("hold"), stop_server);
    assert!(matches!(reply, Err(NetworkError::Disconnected(_))));
    assert!(matches!(fixture.send_text("refused").await, Err(NetworkError::NotSent(_))));
    let listener = TcpListener::bind(&fixture.address).await.unwrap();
    tokio::spawn(fixture.callee.clone().serve_peers(listener, fixture.handler.clone()));
    assert_eq!(fixture.send_text("again").await.unwrap(), "again");
}

#[tokio::test]
async fn each_end_rejects_a_certificate_of_another_authority() {
    let member = create_identity();
    let outsider = TlsIdentity { authority_pem: member.authority_pem.clone(), ..create_identity() };
    for (caller, callee) in [(&outsider, &member), (&member, &outsider)] {
        let fixture = Fixture::start_pair(caller, callee, TransportOptions::default()).await;
        assert!(fixture.send_text("request").await.is_err());
    }
}

#[tokio::test]
async fn plaintext_connection_does_not_stop_the_listener() {
    let fixture = Fixture::start(TransportOptions::default()).await;
    let mut socket = TcpStream::connect(&fixture.address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(fixture.send_text("request").await.unwrap(), "request");
}

#[tokio::test]
async fn https_port_as_a_peer_address_is_refused_in_the_handshake() {
    let identity = create_identity();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let acceptor =
        tokio_rustls::TlsAcceptor::from(Arc::new(identity.create_https_config().unwrap()));
    tokio::spawn(async move { drop(acceptor.accept(listener.accept().await.unwrap().0).await) });
    let network = TcpNetwork::new(&identity, TransportOptions::default()).unwrap();
    let peer = PeerAddress { address: &address, is_remote: false };
    let result = network.call_peer(peer, false, "request".into()).await;
    let Err(NetworkError::NotSent(cause)) = result else { panic!("{result:?}") };
    assert!(cause.contains("NoApplicationProtocol"), "{cause}");
}

#[test]
fn pem_with_windows_line_ends_works_and_invalid_pem_is_named() {
    let mut identity = create_identity();
    identity.key_pem = format!("\u{feff}{}", identity.key_pem.replace('\n', "\r\n"));
    identity.create_https_config().unwrap();
    identity.certificate_pem.clear();
    assert!(identity.create_https_config().unwrap_err().to_string().contains("node certificate"));
}

#[tokio::test]
async fn call_after_close_connections_connects_again() {
    let fixture = Fixture::start(TransportOptions::default()).await;
    fixture.send_text("first").await.unwrap();
    // Only a new connection notices the certificate of another cluster.
    fixture.callee.replace_identity(&create_identity()).unwrap();
    fixture.send_text("second").await.unwrap();
    fixture.caller.close_connections(&fixture.address);
    assert!(matches!(fixture.send_text("third").await, Err(NetworkError::NotSent(_))));
}
