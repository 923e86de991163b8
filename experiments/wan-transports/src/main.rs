//! Measures the product's TCP transport and QUIC, with both ends in this process.
//!
//! Under `emulate_wan.py` it measures a WAN link; otherwise, throughput and CPU time on loopback.

mod quic;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use deltastore_runtime::{
    CertificateAuthority, Network, PeerAddress, RequestHandler, TcpNetwork, TransportOptions,
};
use futures::future::BoxFuture;
use quinn::congestion::{BbrConfig, ControllerFactory, CubicConfig};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// The size and number of the chunks that a node has in flight during a large save.
const CHUNK_BYTES: usize = 256 << 10;
const CHUNK_WINDOW: usize = 32;
/// A longer delta of a save is sent as bulk.
const INTERACTIVE_BYTES_MAX: usize = 1 << 20;
/// A call that takes longer is reported with this latency.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, ValueEnum)]
enum Transport {
    Tcp,
    Quic,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Algorithm {
    Bbr,
    Cubic,
}

#[derive(Parser)]
struct Arguments {
    transport: Transport,
    algorithm: Algorithm,
    /// Bytes sent once after connecting, so that the algorithm measures the link
    #[arg(long, default_value_t = TransportOptions::default().warmup_bytes)]
    warmup_bytes: u32,
    /// For TCP, sets limits_queue_delay=false
    #[arg(long)]
    no_delay_limit: bool,
    /// The address that returns packets to this host; `emulate_wan.py` sets it
    #[arg(long, env = "REFLECTOR_ADDRESS")]
    reflector_address: Option<IpAddr>,
    /// Must be below the ephemeral ports
    #[arg(long, default_value_t = 7000)]
    port: u16,
}

struct EmptyReplies;

impl RequestHandler for EmptyReplies {
    fn handle_request(self: Arc<Self>, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async { Bytes::new() })
    }
}

#[derive(Clone)]
struct Link {
    network: Arc<dyn Network>,
    address: Arc<str>,
    is_remote: bool,
}

impl Link {
    async fn open(arguments: &Arguments) -> Result<Self> {
        let Arguments { warmup_bytes, reflector_address, port, .. } = *arguments;
        let hosts = match reflector_address {
            Some(address) => [Ipv4Addr::UNSPECIFIED.into(), address],
            None => [Ipv4Addr::LOCALHOST.into(); 2],
        };
        let addresses = hosts.map(|host| SocketAddr::new(host, port));
        let identity = CertificateAuthority::generate(&[])?
            .issue_identity("a1", &[quic::SERVER_NAME.into()])?;
        let (handler, is_bbr) = (Arc::new(EmptyReplies), arguments.algorithm == Algorithm::Bbr);
        let (network, padding_bytes): (Arc<dyn Network>, _) = match arguments.transport {
            Transport::Tcp => {
                let options = TransportOptions {
                    congestion_control: if is_bbr { "bbr" } else { "cubic" }.into(),
                    warmup_bytes,
                    limits_queue_delay: !arguments.no_delay_limit,
                    ..TransportOptions::default()
                };
                let network = TcpNetwork::new(&identity, options)?;
                let listener = tokio::net::TcpListener::bind(addresses[0]).await?;
                tokio::spawn(network.clone().serve_peers(listener, handler));
                (network, 0)
            }
            Transport::Quic => {
                let controller: Arc<dyn ControllerFactory + Send + Sync> = if is_bbr {
                    Arc::new(BbrConfig::default())
                } else {
                    Arc::new(CubicConfig::default())
                };
                let network = quic::QuicNetwork::connect(&identity, controller, addresses, handler);
                (Arc::new(network.await?), warmup_bytes as usize)
            }
        };
        let (address, is_remote) = (addresses[1].to_string().into(), reflector_address.is_some());
        let link = Self { network, address, is_remote };
        link.clone().time_call(false, vec![0; padding_bytes].into()).await?;
        Ok(link)
    }

    async fn time_call(self, is_bulk: bool, request: Bytes) -> Result<Duration> {
        let start = Instant::now();
        let peer = PeerAddress { address: &self.address, is_remote: self.is_remote };
        self.network.call_peer(peer, is_bulk, request).await?;
        Ok(start.elapsed())
    }

    /// Returns the calls per second of `task_count` closed loops.
    async fn measure_rate(
        &self,
        is_bulk: bool,
        byte_count: usize,
        task_count: usize,
        duration_s: u64,
    ) -> Result<f64> {
        let (call_count, request) = (Arc::new(AtomicU64::new(0)), Bytes::from(vec![1; byte_count]));
        let mut tasks = JoinSet::<Result<()>>::new();
        for _ in 0..task_count {
            let (link, call_count, request) = (self.clone(), call_count.clone(), request.clone());
            tasks.spawn(async move {
                loop {
                    link.clone().time_call(is_bulk, request.clone()).await?;
                    call_count.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
        if let Ok(Some(failure)) = timeout(Duration::from_secs(duration_s), tasks.join_next()).await
        {
            failure??;
        }
        Ok(call_count.load(Ordering::Relaxed) as f64 / duration_s as f64)
    }

    /// Sends calls open-loop, with the priority that a save of `byte_count` has.
    async fn measure_latency(
        &self,
        byte_count: usize,
        call_count: usize,
        interval_ms: u64,
    ) -> Result<String> {
        let is_bulk = byte_count > INTERACTIVE_BYTES_MAX;
        let mut calls = JoinSet::new();
        for _ in 0..call_count {
            let call = self.clone().time_call(is_bulk, vec![1; byte_count].into());
            calls.spawn(async { timeout(CALL_TIMEOUT, call).await.unwrap_or(Ok(CALL_TIMEOUT)) });
            sleep(Duration::from_millis(interval_ms)).await;
        }
        let mut times = calls.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
        times.sort();
        let [p50, p90, max] =
            [50, 90, 100].map(|rank| times[(times.len() - 1) * rank / 100].as_millis());
        Ok(format!("{byte_count} B: p50 {p50}, p90 {p90}, max {max} ms"))
    }
}

async fn measure_loopback(link: &Link) -> Result<()> {
    let workloads = [(200, 1), (200, 16), (200, 256), (CHUNK_BYTES, CHUNK_WINDOW)];
    for (byte_count, task_count) in workloads {
        let is_bulk = byte_count >= CHUNK_BYTES;
        let (cpu_start, duration_s) = (cpu_time::ProcessTime::now(), 2);
        let rate = link.measure_rate(is_bulk, byte_count, task_count, duration_s).await?;
        let cpu_us = cpu_start.elapsed().as_secs_f64() * 1e6 / (rate * duration_s as f64);
        let megabytes_per_s = rate * byte_count as f64 / 1e6;
        println!(
            "{byte_count} B, task_count={task_count}: {rate:.0} calls/s, {megabytes_per_s:.0} MB/s, \
             {cpu_us:.1} us of CPU a call"
        );
    }
    Ok(())
}

async fn measure_wan(link: &Link) -> Result<()> {
    sleep(Duration::from_secs(12)).await;
    println!("after idle, {}", link.measure_latency(100_000, 50, 200).await?);
    sleep(Duration::from_secs(3)).await;
    for byte_count in [1_000_000, 3_000_000] {
        println!("after idle, {}", link.measure_latency(byte_count, 7, 2000).await?);
    }
    let (cpu_start, duration_s) = (cpu_time::ProcessTime::now(), 20);
    let (rate, latency) = tokio::try_join!(
        link.measure_rate(true, CHUNK_BYTES, CHUNK_WINDOW, duration_s),
        link.measure_latency(30_000, 5 * duration_s as usize, 200)
    )?;
    let core_count = cpu_start.elapsed().as_secs_f64() / duration_s as f64;
    let megabits_per_s = rate * CHUNK_BYTES as f64 * 8e-6;
    println!("beside {megabits_per_s:.0} Mbit/s of bulk on {core_count:.2} cores, {latency}");
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let link = Link::open(&Arguments::parse()).await?;
    if link.is_remote { measure_wan(&link).await } else { measure_loopback(&link).await }
}
