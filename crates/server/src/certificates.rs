//! A running node's certificates, which it reads again on SIGHUP.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use deltastore_runtime::TcpNetwork;
use futures::{Stream, StreamExt, stream};
use parking_lot::RwLock;
use tokio_rustls::TlsAcceptor;

use crate::config::NodeConfig;
use crate::service::Service;

/// Returns a stream with an item for each SIGHUP after this call, which no longer ends the process.
pub fn watch_reload_signal() -> io::Result<impl Stream<Item = ()> + Unpin> {
    #[cfg(unix)]
    {
        use tokio::signal::unix::{SignalKind, signal};
        let mut hangup = signal(SignalKind::hangup())?;
        Ok(stream::poll_fn(move |context| hangup.poll_recv(context)))
    }
    #[cfg(not(unix))]
    Ok(stream::pending())
}

/// A wrong clock makes a valid certificate look expired, so the message has this machine's time.
fn describe_refusal(verifiers: &str, setting: &str, path: &Path, remedy: &str) -> String {
    format!(
        "{verifiers} would refuse {setting}={} at time={:.0}; if that time is wrong, correct the \
         clock, and otherwise {remedy}",
        path.display(),
        jiff::Timestamp::now()
    )
}

pub struct Certificates {
    config: NodeConfig,
    network: Arc<TcpNetwork>,
    /// `None` for plain HTTP.
    acceptor: RwLock<Option<TlsAcceptor>>,
}

impl Certificates {
    pub fn new(config: NodeConfig, network: Arc<TcpNetwork>) -> Arc<Self> {
        Arc::new(Self { config, network, acceptor: RwLock::default() })
    }

    pub fn get_acceptor(&self) -> Option<TlsAcceptor> {
        self.acceptor.read().clone()
    }

    /// Uses all of the files, or none if one is invalid. Returns the earliest expiry time.
    pub fn load_files(&self) -> anyhow::Result<i64> {
        let config = &self.config;
        let identity = config.load_identity(&config.certificate_file, &config.key_file)?;
        let remedy = "run `deltastore cluster renew`";
        identity.verify_certificate().with_context(|| {
            describe_refusal("peers", "certificate_file", &config.certificate_file, remedy)
        })?;
        let mut expiry_time_s = identity.check_validity_periods().with_context(|| {
            describe_refusal("clients", "authority_file", &config.authority_file, remedy)
        })?;
        let mut acceptor = None;
        if let Some(files) = &config.https {
            let identity = config.load_identity(&files.certificate_file, &files.key_file)?;
            let https = identity.create_https_config().context("the [https] files are invalid")?;
            let https_expiry_time_s = identity.check_validity_periods().with_context(|| {
                let path = &files.certificate_file;
                describe_refusal("clients", "https.certificate_file", path, "renew it")
            })?;
            expiry_time_s = expiry_time_s.min(https_expiry_time_s);
            acceptor = Some(Arc::new(https).into());
        }
        self.network.replace_identity(&identity)?;
        *self.acceptor.write() = acceptor;
        Ok(expiry_time_s)
    }

    pub async fn reload_on_signals(
        self: Arc<Self>,
        mut signals: impl Stream<Item = ()> + Unpin,
        service: Arc<Service>,
    ) {
        while signals.next().await.is_some() {
            match self.load_files() {
                Ok(expiry_time_s) => {
                    service.metrics.certificate_expiry_time_s.set(expiry_time_s);
                    tracing::info!(expiry_time_s, "reloaded the certificates");
                }
                Err(error) => tracing::error!("kept the previous certificates: {error:#}"),
            }
        }
    }
}
