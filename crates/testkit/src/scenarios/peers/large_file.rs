//! Saves and reads of one large file with whole command-line processes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpStream};

use super::PeerArguments;
use super::sandbox::{Sandbox, is_installed};
use super::tools::{PRODUCT, RSYNC};
use crate::cluster::Cluster;
use crate::scenarios::{Bench, NO_CONTENT_CACHE, REPLICATION_TIMEOUT, compute_quantile};
use crate::workload::{ContentKind, FileSpec, UniformFile, Workload};

const NAME: &str = "large.bin";

#[derive(Default)]
struct Figures {
    first_save_s: f64,
    /// The median over the edits.
    save_s: f64,
    worst_read_s: f64,
    megabytes_per_version: f64,
    peak_mib: f64,
}

pub async fn run_large_file(
    bench: &mut Bench,
    (kind, size, version_count): (ContentKind, usize, usize),
    peers: PeerArguments,
) -> Result<()> {
    anyhow::ensure!(version_count >= 2, "versions={version_count}; use at least 2");
    let file = UniformFile { kind, size, version_count, edit_fraction: 0.02 };
    let file = &Workload::create_uniform(1, &file, bench.seed).files[0];
    let cluster = Cluster::open(&bench.options.add_default_setting(NO_CONTENT_CACHE)).await?;
    let sandbox = Sandbox::create_for_product(&cluster, 0).await?;
    let get_stored_bytes = async || {
        cluster.wait_until_replicated(REPLICATION_TIMEOUT).await?;
        cluster.get_site_mean(|status| status.content_bytes).await
    };
    let product = measure_tool(&sandbox, file, get_stored_bytes).await?;
    for (measure, value) in product.list_values() {
        bench.results.add_goal(
            format!("deltastore: {measure}"),
            value,
            get_goal(PRODUCT.name, measure),
        );
    }
    if is_installed("b3sum") {
        let script = r#"cp "work/$1" copy; b3sum copy"#;
        let seconds = sandbox.run_script(script, 0, &[NAME.into()]).await?.seconds;
        bench.add_peer_figure(
            "cp + b3sum",
            "worst read s",
            (seconds, product.worst_read_s),
            ">= 0.5",
        );
    }
    drop(sandbox);
    let transfer_megabytes = measure_transfers(bench, &cluster, file).await?;
    drop(cluster);
    for tool in peers.select_tools() {
        let sandbox = Sandbox::create(&bench.options, tool).await?;
        let figures = measure_tool(&sandbox, file, async || sandbox.get_stored_bytes()).await?;
        for ((measure, value), (_, product_value)) in
            figures.list_values().into_iter().zip(product.list_values())
        {
            if !tool.read.is_empty() || measure.contains("save") {
                bench.add_peer_figure(
                    tool.name,
                    measure,
                    (value, product_value),
                    get_goal(tool.name, measure),
                );
            }
        }
        if tool.name == RSYNC.name {
            let values = (measure_rsync_megabytes(&sandbox, file).await?, transfer_megabytes);
            bench.add_peer_figure(tool.name, "transfer MB", values, ">= 1");
        }
    }
    Ok(())
}

fn get_goal(tool_name: &str, measure: &str) -> &'static str {
    match (tool_name, measure) {
        ("deltastore", "client peak MiB") => "<= 256",
        ("rsync", "median save s") => ">= 2",
        ("svn", "worst read s") => ">= 8",
        _ => "",
    }
}

impl Figures {
    fn list_values(&self) -> [(&'static str, f64); 5] {
        [
            ("first save s", self.first_save_s),
            ("median save s", self.save_s),
            ("worst read s", self.worst_read_s),
            ("MB per edit", self.megabytes_per_version),
            ("client peak MiB", self.peak_mib),
        ]
    }
}

/// Saves every version. Reads all of the product's, and a peer's first, middle and last.
async fn measure_tool(
    sandbox: &Sandbox,
    file: &FileSpec,
    get_stored_bytes: impl AsyncFn() -> Result<f64>,
) -> Result<Figures> {
    let (tool, names, last_round) = (sandbox.tool, [NAME.into()], file.version_count - 1);
    let (mut figures, mut hashes, mut times, mut stored_bytes) =
        (Figures::default(), Vec::new(), Vec::new(), Vec::new());
    for (round, revision) in file.generate_history().enumerate() {
        let content = revision?.content;
        hashes.push(blake3::hash(&content));
        sandbox.write_file(NAME, &content)?;
        let measurement = sandbox.run_script(tool.save, round, &names).await?;
        figures.peak_mib = figures.peak_mib.max(measurement.peak_mib);
        times.push(measurement.seconds);
        stored_bytes.push(get_stored_bytes().await?);
    }
    (figures.first_save_s, figures.save_s) = (times[0], compute_quantile(&mut times[1..], 0.5));
    figures.megabytes_per_version =
        (stored_bytes[last_round] - stored_bytes[0]) / 1e6 / last_round as f64;
    let is_read = |round: &usize| {
        tool.name == PRODUCT.name || [0, last_round / 2, last_round].contains(round)
    };
    for round in (0..=last_round).filter(is_read).filter(|_| !tool.read.is_empty()) {
        let measurement = sandbox.run_script(tool.read, round, &names).await?;
        figures.peak_mib = figures.peak_mib.max(measurement.peak_mib);
        figures.worst_read_s = figures.worst_read_s.max(measurement.seconds);
        sandbox.check_file("output", hashes[round])?;
        std::fs::remove_file(sandbox.get_path("output"))?;
    }
    Ok(figures)
}

/// Returns rsync's traffic in both directions for the file's first edit.
async fn measure_rsync_megabytes(sandbox: &Sandbox, file: &FileSpec) -> Result<f64> {
    for revision in file.generate_history().take(2) {
        sandbox.write_file(NAME, &revision?.content)?;
        sandbox.run_script(RSYNC.save, 0, &[]).await?;
    }
    let statistics = std::fs::read_to_string(sandbox.get_path("statistics"))?;
    let totals = statistics.lines().filter(|line| line.starts_with("Total bytes "));
    let parse_total =
        |line: &str| line.replace(|character: char| !character.is_ascii_digit(), "").parse::<f64>();
    Ok(totals.map(parse_total).sum::<Result<f64, _>>()? / 1e6)
}

/// Counts the traffic of `save` and `sync` for the file's first edit, and returns the larger.
async fn measure_transfers(bench: &mut Bench, cluster: &Cluster, file: &FileSpec) -> Result<f64> {
    let url = &cluster.target.nodes[0].url;
    let Some(address) = url.strip_prefix("http://") else { return Ok(f64::NAN) };
    let mut sandbox = Sandbox::create_for_product(cluster, 0).await?;
    let (listener, byte_count) =
        (TcpListener::bind("127.0.0.1:0").await?, Arc::new(AtomicU64::new(0)));
    sandbox.environment.push(("DELTASTORE_URL", format!("http://{}", listener.local_addr()?)));
    sandbox.environment.push(("DELTASTORE_DISCOVER_NODES", "false".into()));
    let measure = async {
        let setup = r#"cd work; "$DELTASTORE" init "$PREFIX"; mkdir ../other; cd ../other; "$DELTASTORE" init "$PREFIX""#;
        sandbox.run_script(setup, 0, &[]).await?;
        let mut megabytes = [0.0; 2];
        for revision in file.generate_history().take(2) {
            let content = revision?.content;
            sandbox.write_file(NAME, &content)?;
            let scripts =
                [r#"cd work; "$DELTASTORE" save -m edit"#, r#"cd other; "$DELTASTORE" sync"#];
            for (script, megabytes) in scripts.into_iter().zip(&mut megabytes) {
                sandbox.run_script(script, 0, &[]).await?;
                *megabytes = byte_count.swap(0, Relaxed) as f64 / 1e6;
            }
            sandbox.check_file(&format!("other/{NAME}"), blake3::hash(&content))?;
        }
        anyhow::Ok(megabytes)
    };
    let [upload, download] = tokio::select! {
        result = measure => result?,
        error = run_counting_proxy(listener, address, &byte_count) => return Err(error).context("the proxy failed"),
    };
    bench.results.add_figure("deltastore: transfer MB of save", upload);
    bench.results.add_figure("deltastore: transfer MB of sync", download);
    Ok(upload.max(download))
}

/// Forwards connections to `address`, and adds their bytes in both directions to `byte_count`.
async fn run_counting_proxy(
    listener: TcpListener,
    address: &str,
    byte_count: &Arc<AtomicU64>,
) -> std::io::Error {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    loop {
        let connect =
            async { Ok((listener.accept().await?.0, TcpStream::connect(address).await?)) };
        let ((client_input, client_output), (node_input, node_output)) = match connect.await {
            Ok((client, node)) => (client.into_split(), node.into_split()),
            Err(error) => return error,
        };
        for (mut input, mut output) in [(client_input, node_output), (node_input, client_output)] {
            let byte_count = byte_count.clone();
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 18];
                while let Ok(length @ 1..) = input.read(&mut buffer).await {
                    byte_count.fetch_add(length as u64, Relaxed);
                    output.write_all(&buffer[..length]).await?;
                }
                output.shutdown().await
            });
        }
    }
}
