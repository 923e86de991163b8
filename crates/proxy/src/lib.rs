//! A caching proxy of one site. It is a client, without a cluster secret, and the site authorizes
//! each request with its sender's token. See `journal/decisions/proxy.md`.

mod contents;
mod dispatch;
mod maintenance;
mod metrics;
mod reads;
mod records;
mod site;

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use deltastore_client::{Client, ClientOptions};
use deltastore_model::PathPrefix;
use deltastore_runtime::TlsIdentity;
use deltastore_server::frontend::{Admission, bind_listener, serve_clients};
use deltastore_server::{Limits, read_text_file, watch_reload_signal, watch_stop_signals};
use futures::StreamExt;
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;

use self::contents::Contents;
use self::metrics::Metrics;
use self::site::Site;

pub struct TlsFiles {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

pub struct ProxyOptions {
    /// The site, and the proxy's own token, which no client's request uses.
    pub upstream: ClientOptions,
    pub directory: PathBuf,
    pub listen_address: SocketAddr,
    /// `None` for plain HTTP, which needs a loopback address.
    pub tls_files: Option<TlsFiles>,
    pub budget_bytes: u64,
    /// Directories whose heads are fetched ahead of their use.
    pub warm_prefixes: Vec<String>,
    /// The pause between two sweeps for purged contents.
    pub sweep_interval: Duration,
}

struct Proxy {
    /// It has the proxy's own token, as do `credentials`. A forwarded request has only its own headers.
    client: Client,
    credentials: HeaderMap,
    admission: Arc<Admission>,
    site: Site,
    contents: Arc<Contents>,
    metrics: Arc<Metrics>,
}

impl TlsFiles {
    fn load_acceptor(&self) -> anyhow::Result<TlsAcceptor> {
        let Self { certificate_file, key_file } = self;
        let certificate_pem = read_text_file(certificate_file)?;
        let authority_pem = certificate_pem.clone();
        let identity =
            TlsIdentity { authority_pem, certificate_pem, key_pem: read_text_file(key_file)? };
        let config = identity.check_validity_periods().and_then(|_| identity.create_https_config());
        let describe = || {
            format!("cannot use certificate_file={certificate_file:?} with key_file={key_file:?}")
        };
        Ok(Arc::new(config.with_context(describe)?).into())
    }
}

/// Two proxies in one directory would erase each other's contents.
fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let file = std::fs::create_dir_all(directory)
        .and_then(|()| File::create(directory.join("lock")))
        .with_context(|| format!("cannot write to directory={directory:?}"))?;
    file.try_lock().with_context(|| format!("another proxy uses directory={directory:?}"))?;
    Ok(file)
}

fn parse_warm_prefix(text: &str) -> anyhow::Result<String> {
    let prefix = format!("{}/", text.trim_end_matches('/'));
    PathPrefix::parse(&prefix).with_context(|| format!("cannot warm prefix={text:?}"))?;
    Ok(prefix)
}

impl Proxy {
    async fn open(options: &ProxyOptions) -> anyhow::Result<Arc<Self>> {
        let client = Client::new(options.upstream.clone())?;
        let authorization = format!("Bearer {}", options.upstream.token).try_into()?;
        match client.get_identity().await {
            Ok(_) => {}
            // After a power failure, the proxy may start before its site.
            Err(error) if error.is_transient() => {
                tracing::warn!(%error, "the site does not answer")
            }
            Err(error) => return Err(error).context("the site refuses the proxy's own token"),
        }
        let metrics = Arc::new(Metrics::default());
        let contents = Contents::open(
            client.clone(),
            &options.directory,
            options.budget_bytes,
            metrics.clone(),
        );
        Ok(Arc::new(Self {
            site: Site::new(client.clone(), metrics.clone()),
            client,
            credentials: HeaderMap::from_iter([(AUTHORIZATION, authorization)]),
            admission: Admission::new(&Limits::default()),
            contents: contents.into(),
            metrics,
        }))
    }
}

/// Serves clients until SIGINT or SIGTERM, after it has passed its URL to `report_url`. SIGHUP reads
/// the certificate again.
pub async fn run_proxy(
    options: ProxyOptions,
    report_url: impl FnOnce(String) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let ProxyOptions { listen_address, tls_files, .. } = &options;
    anyhow::ensure!(
        tls_files.is_some() || listen_address.ip().is_loopback(),
        "listen={listen_address} would receive tokens unencrypted; give a certificate and its key"
    );
    let prefixes = options.warm_prefixes.iter().map(|text| parse_warm_prefix(text));
    let prefixes: Vec<String> = prefixes.collect::<anyhow::Result<_>>()?;
    let load_acceptor = || tls_files.as_ref().map(TlsFiles::load_acceptor).transpose();
    let acceptor = RwLock::new(load_acceptor()?);
    let (stop_signal, mut reload_signals) = (watch_stop_signals()?, watch_reload_signal()?);
    let _lock = lock_directory(&options.directory)?;
    let proxy = Proxy::open(&options).await?;
    let listener = bind_listener("listen", *listen_address)?;
    let admission = proxy.admission.clone();
    tokio::spawn(async move { admission.adapt_forever().await });
    tokio::spawn(proxy.clone().refresh_forever());
    tokio::spawn(proxy.clone().sweep_forever(options.sweep_interval));
    for prefix in prefixes {
        tokio::spawn(proxy.clone().warm_forever(prefix));
    }
    let scheme = if tls_files.is_some() { "https" } else { "http" };
    report_url(format!("{scheme}://{}", listener.local_addr()?))?;
    let reload_certificates = async {
        while reload_signals.next().await.is_some() {
            match load_acceptor() {
                Ok(loaded) => *acceptor.write() = loaded,
                Err(error) => tracing::error!("kept the previous certificate: {error:#}"),
            }
        }
    };
    tokio::select! {
        () = serve_clients(listener, || acceptor.read().clone(), proxy, stop_signal) => {}
        () = reload_certificates => {}
    }
    Ok(())
}
