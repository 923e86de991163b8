//! Measures the transport on loopback: `measure_transport lan` or `measure_transport wan [OPTIONS]`.
//!
//! For `wan`, run it under `emulate_wan.py`. OPTIONS are the
//! congestion control algorithm, `warmup_bytes` and `limits_queue_delay`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_runtime::{
    CertificateAuthority, Network, PeerAddress, Priority, RequestHandler, TcpNetwork,
    TransportOptions,
};
use futures::future::BoxFuture;
use tokio::task::JoinSet;
use tokio::time::sleep;

struct EmptyReplies;

impl RequestHandler for EmptyReplies {
    fn handle_request(self: Arc<Self>, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async { Bytes::new() })
    }
}

#[derive(Clone)]
struct Link {
    network: Arc<TcpNetwork>,
    address: Arc<str>,
    is_remote: bool,
}

impl Link {
    async fn open(is_remote: bool, options: TransportOptions) -> std::io::Result<Self> {
        let identity = CertificateAuthority::generate()?.issue_identity("a1", &[])?;
        let network = TcpNetwork::new(&identity, options)?;
        let (bind_address, peer_host) = match std::env::var("REFLECTOR_ADDRESS") {
            Ok(host) => ("0.0.0.0:7000", host),
            Err(_) => ("127.0.0.1:0", "127.0.0.1".into()),
        };
        let listener = tokio::net::TcpListener::bind(bind_address).await?;
        let address = format!("{peer_host}:{}", listener.local_addr()?.port()).into();
        tokio::spawn(network.clone().serve_peers(listener, Arc::new(EmptyReplies)));
        Ok(Self { network, address, is_remote })
    }

    async fn time_call(self, priority: Priority, request: Bytes) -> Duration {
        let start = Instant::now();
        let peer = PeerAddress { address: &self.address, is_remote: self.is_remote };
        self.network.call_peer(peer, priority, request).await.expect("the call succeeds");
        start.elapsed()
    }

    /// Returns the calls per second of `task_count` closed loops.
    async fn measure_rate(
        &self,
        priority: Priority,
        bytes: usize,
        task_count: usize,
        seconds: u64,
    ) -> f64 {
        let (call_count, request) = (Arc::new(AtomicU64::new(0)), Bytes::from(vec![1; bytes]));
        let mut tasks = JoinSet::new();
        for _ in 0..task_count {
            let (link, call_count, request) = (self.clone(), call_count.clone(), request.clone());
            tasks.spawn(async move {
                loop {
                    link.clone().time_call(priority, request.clone()).await;
                    call_count.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        sleep(Duration::from_secs(seconds)).await;
        call_count.load(Ordering::Relaxed) as f64 / seconds as f64
    }

    /// Sends five calls a second, open-loop, and describes their latencies.
    async fn measure_latency(&self, bytes: usize, seconds: u64) -> String {
        let mut calls = JoinSet::new();
        for _ in 0..5 * seconds {
            calls.spawn(self.clone().time_call(Priority::Interactive, vec![1; bytes].into()));
            sleep(Duration::from_millis(200)).await;
        }
        let mut times = calls.join_all().await;
        times.sort();
        let [p50, p90, max] = [50, 90, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
        format!("{bytes} B: p50 {p50:.0?}, p90 {p90:.0?}, max {max:.0?}")
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let mut options = TransportOptions::default();
    if let [_, algorithm, warmup_bytes, limits_queue_delay] = &arguments[..] {
        options.congestion_control.clone_from(algorithm);
        options.warmup_bytes = warmup_bytes.parse()?;
        options.limits_queue_delay = limits_queue_delay.parse()?;
    }
    let link = Link::open(arguments.first().is_some_and(|mode| mode == "wan"), options).await?;
    if !link.is_remote {
        for task_count in [1, 16, 256] {
            let rate = link.measure_rate(Priority::Interactive, 200, task_count, 2).await;
            println!("200 B, task_count={task_count}: {rate:.0} calls/s");
        }
        println!("1 MiB: {:.0} MiB/s", link.measure_rate(Priority::Bulk, 1 << 20, 8, 2).await);
        return Ok(());
    }
    link.clone().time_call(Priority::Interactive, Bytes::new()).await;
    sleep(Duration::from_secs(12)).await;
    println!("after idle, {}", link.measure_latency(100_000, 4).await);
    let (rate, latency) = tokio::join!(
        link.measure_rate(Priority::Bulk, 1 << 20, 8, 20),
        link.measure_latency(30_000, 20)
    );
    println!("beside {:.0} Mbit/s of bulk calls, {latency}", rate * 8.389);
    Ok(())
}
