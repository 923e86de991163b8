//! `deltastore proxy`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use deltastore_client::ClientOptions;
use deltastore_proxy::{ProxyOptions, TlsFiles};

use crate::context::Context;
use crate::exit_status::{ExitStatus, UsageError};
use crate::login::{apply_tuning_variables, get_variable, read_ca_file, split_urls};
use crate::operator::start_logging;

#[derive(clap::Args)]
#[command(
    after_help = "DELTASTORE_TOKEN is the proxy's own token, which should read all that its clients read."
)]
pub struct ProxyArguments {
    /// The comma-separated URLs of nodes of one site
    #[arg(long, value_name = "URL")]
    upstream: String,
    /// The directory of the cache, which is safe to delete
    #[arg(long, value_name = "DIRECTORY")]
    dir: PathBuf,
    /// Such as 0.0.0.0:7400; without a certificate, only a loopback address
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The proxy's certificate chain in PEM, which SIGHUP reads again
    #[arg(long, value_name = "FILE", requires = "key_file")]
    certificate_file: Option<PathBuf>,
    /// The certificate's private key in PEM
    #[arg(long, value_name = "FILE", requires = "certificate_file")]
    key_file: Option<PathBuf>,
    /// The cluster's CA certificate in PEM; by default the system's CAs are trusted
    #[arg(long, value_name = "FILE", env = "DELTASTORE_CA_FILE")]
    ca_file: Option<PathBuf>,
    /// The cache's budget, such as 500GiB [default and maximum: three quarters of the free space]
    #[arg(long, value_name = "SIZE")]
    cache_size: Option<bytesize::ByteSize>,
    /// Fetch the heads under this directory as soon as they are saved; can be repeated
    #[arg(long, value_name = "PREFIX")]
    warm: Vec<String>,
    /// The seconds between two sweeps for purged contents
    #[arg(long, value_name = "SECONDS", default_value_t = 1800, value_parser = 1..=1800)]
    sweep_interval_s: i64,
}

pub fn run_proxy(arguments: ProxyArguments, context: &Context) -> anyhow::Result<ExitStatus> {
    let token = get_variable("DELTASTORE_TOKEN").ok_or_else(|| {
        UsageError("DELTASTORE_TOKEN is not set; the proxy needs a token to learn of purges".into())
    })?;
    let mut upstream = ClientOptions::new(split_urls(&arguments.upstream), token);
    upstream.ca_certificate_pem = arguments.ca_file.as_deref().map(read_ca_file).transpose()?;
    let tls_files = arguments.certificate_file.zip(arguments.key_file);
    let options = ProxyOptions {
        upstream: apply_tuning_variables(upstream)?,
        directory: arguments.dir,
        listen_address: arguments.listen,
        tls_files: tls_files
            .map(|(certificate_file, key_file)| TlsFiles { certificate_file, key_file }),
        budget_bytes: arguments.cache_size.map_or(u64::MAX, |size| size.0),
        warm_prefixes: arguments.warm,
        sweep_interval: Duration::from_secs(arguments.sweep_interval_s.unsigned_abs()),
    };
    start_logging(context.json, "info")?;
    deltastore_server::raise_open_file_limit()?;
    let report_url = |url: String| {
        context.print(&serde_json::json!({"url": url}), |text| *text = format!("Serving {url}\n"))
    };
    // Unlike the runtime of the other commands, this one has a thread for each core.
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(deltastore_proxy::run_proxy(options, report_url));
    runtime.shutdown_background();
    result.map(|()| ExitStatus::Done)
}
