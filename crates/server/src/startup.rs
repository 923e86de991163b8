//! Starting and stopping a node.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use deltastore_cluster::{Node, NodeOptions, Settings};
use deltastore_runtime::{SystemDisk, SystemHost, TcpNetwork};
use futures::FutureExt;
use tokio::net::{TcpListener, TcpSocket};

use crate::auth::ClusterSecret;
use crate::certificates::{Certificates, watch_reload_signal};
use crate::config::NodeConfig;
use crate::data_disk_monitor::DataDiskMonitor;
use crate::disks::{list_content_directories, reload_disks_on_signals};
use crate::handlers::branch_attempts::withdraw_failed_attempts;
use crate::listener::serve_clients;
use crate::process::{Process, execute_installed_binary, take_inherited_listener};
use crate::provision::update_layout_file;
use crate::service::Service;

const LISTEN_BACKLOG: u32 = 4096;
/// A content disk that takes longer to open enters service after the ports have opened.
const DISK_OPEN_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns a future that completes on SIGINT or SIGTERM. It sees every signal after this call.
pub fn watch_stop_signals() -> io::Result<impl Future<Output = ()>> {
    #[cfg(unix)]
    let (mut interrupt, mut terminate) = {
        use tokio::signal::unix::{SignalKind, signal};
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?)
    };
    #[cfg(windows)]
    let (mut interrupt, mut terminate) =
        (tokio::signal::windows::ctrl_c()?, tokio::signal::windows::ctrl_break()?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Raises the soft limit to the hard one. The usual 1,024 are too few for a node's sockets.
pub fn raise_open_file_limit() -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit of open files")?;
    Ok(())
}

/// Linux doubles the table of file descriptors on demand. In a process with several threads each
/// doubling blocks for an RCU grace period, just when a burst of connections arrives.
fn reserve_file_descriptors() {
    #[cfg(target_os = "linux")]
    {
        const DESCRIPTOR_MAX: i32 = (16 << 10) - 1;
        // The table keeps its size after the close. A lower limit of open files makes this fail.
        drop(rustix::io::fcntl_dupfd_cloexec(io::stderr(), DESCRIPTOR_MAX));
    }
}

pub fn bind_listener(setting: &str, address: SocketAddr) -> anyhow::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    // On Unix this allows a restart despite closing connections; on Windows it would share the port.
    socket.set_reuseaddr(cfg!(unix))?;
    (socket.bind(address).and_then(|()| socket.listen(LISTEN_BACKLOG)))
        .with_context(|| format!("cannot listen on {setting}={address}"))
}

fn start_service(
    config: &NodeConfig,
    network: Arc<TcpNetwork>,
    monitor: Arc<DataDiskMonitor>,
) -> anyhow::Result<Arc<Service>> {
    let secret = ClusterSecret::load(&config.secret_file)?;
    let layout_file = config.layout_file.clone();
    let mut initial_layout = config.load_layout()?;
    if initial_layout.random_id == 0 {
        // An earlier release created the cluster. The node stores this id, so it outlives the secret.
        initial_layout.random_id = secret.derive_layout_id();
    }
    let options = NodeOptions {
        name: config.name.clone(),
        initial_layout,
        write_layout: Arc::new(move |layout| {
            update_layout_file(&layout_file, layout).map_err(|error| format!("{error:#}"))
        }),
        settings: Settings {
            job_memory_bytes: config.limits.get_memory_share_bytes(),
            ..config.settings.clone()
        },
        secret: secret.derive_node_secret(),
        content_directories: list_content_directories(config),
    };
    let describe = || format!("cannot open data_directory={}", config.data_directory.display());
    let disk = Arc::new(SystemDisk::open(&config.data_directory)?);
    let node = Node::start(options, Arc::new(SystemHost::new()), disk.clone(), network)
        .with_context(describe)?;
    monitor.start_threads(disk).context("cannot start the threads that probe data_directory")?;
    let service = Service::new(config.name.clone(), node, secret, config.limits.clone());
    service.node.get_upload_relay().set_handler(Arc::downgrade(&service) as _);
    let observer = Arc::downgrade(&service);
    service.node.set_record_observer(Box::new(move |paths| {
        let service = observer.upgrade();
        Box::pin(async move { service?.revocations.apply_announcement(&paths).await.ok() })
    }));
    let admission = service.admission.clone();
    tokio::spawn(async move { admission.adapt_forever().await });
    let background = service.clone();
    tokio::spawn(async move {
        let Service { revocations, uploads, node, limits, .. } = &*background;
        let interval = Duration::from_millis(limits.revocation_interval_ms);
        tokio::join!(
            revocations.poll_forever(node, interval),
            uploads.expire_forever(node),
            withdraw_failed_attempts(&background, interval)
        );
    });
    Ok(service)
}

/// Also returns the earliest expiry time of the certificates.
fn create_network(
    config: &NodeConfig,
) -> anyhow::Result<(Arc<TcpNetwork>, Arc<Certificates>, i64)> {
    let identity = config.load_identity(&config.certificate_file, &config.key_file)?;
    let network = TcpNetwork::new(&identity, config.transport.clone())
        .context("authority_file, certificate_file, key_file or [transport] is invalid")?;
    let certificates = Certificates::new(config.clone(), network.clone());
    let expiry_time_s = certificates.load_files()?;
    Ok((network, certificates, expiry_time_s))
}

/// Loads every file that a start loads before it opens the stores.
pub fn check_node_files(config: &NodeConfig) -> anyhow::Result<()> {
    create_network(config)?;
    ClusterSecret::load(&config.secret_file)?;
    config.load_layout().map(drop)
}

/// Returns the clients' socket if the node is to restart.
async fn serve_node(
    config: NodeConfig,
    config_path: &Path,
    monitor: Arc<DataDiskMonitor>,
) -> anyhow::Result<Option<std::net::TcpListener>> {
    let mut stop_signal = pin!(watch_stop_signals()?);
    let inherited_listener = take_inherited_listener()?;
    let (reload_signals, disk_signals) = (watch_reload_signal()?, watch_reload_signal()?);
    let (network, certificates, expiry_time_s) = create_network(&config)?;
    // The ports open after the stores, so that peers and clients fail over instead of waiting.
    let service = start_service(&config, network.clone(), monitor)?;
    service.metrics.certificate_expiry_time_s.set(expiry_time_s);
    service.metrics.data_directory.get_or_init(|| config.data_directory.clone());
    tokio::spawn(certificates.clone().reload_on_signals(reload_signals, service.clone()));
    tokio::spawn(reload_disks_on_signals(disk_signals, config_path.into(), service.node.clone()));
    let _ = tokio::time::timeout(DISK_OPEN_TIMEOUT, service.node.wait_until_disks_open()).await;
    let peer_listener = bind_listener("peer_listen", config.peer_listen)?;
    let has_address = |listener: &std::net::TcpListener| {
        listener.local_addr().is_ok_and(|address| address == config.http_listen)
    };
    let socket = match inherited_listener.filter(has_address) {
        Some(listener) => listener,
        None => bind_listener("http_listen", config.http_listen)?.into_std()?,
    };
    let client_listener = TcpListener::from_std(socket.try_clone()?)?;
    let (node, process) = (service.node.clone(), Arc::new(Process::default()));
    node.get_upgrade_relay().set_process(process.clone());
    tokio::spawn(network.serve_peers(peer_listener, node.clone()));
    tracing::info!(
        node = &*config.name,
        site = &**node.get_site_name(),
        http_listen = %config.http_listen,
        peer_listen = %config.peer_listen,
        "started"
    );
    let mut socket = Some(socket);
    let stop_or_restart = async {
        tokio::select! {
            () = &mut stop_signal => socket = None,
            () = process.wait_for_restart_request() => tracing::info!("restarting"),
        }
    };
    serve_clients(client_listener, || certificates.get_acceptor(), service, stop_or_restart).await;
    node.flush_stores().await;
    tracing::info!(node = &*config.name, "stopped");
    Ok(socket.filter(|_| stop_signal.now_or_never().is_none()))
}

/// Runs a node in this process until SIGINT or SIGTERM, or until an upgrade replaces the process.
pub fn run_node(config: NodeConfig, config_path: &Path) -> anyhow::Result<()> {
    // After a panic the state in memory is unknown, whereas a restart is always safe.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        std::process::abort();
    }));
    raise_open_file_limit()?;
    reserve_file_descriptors();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(thread_count) = config.worker_thread_count {
        builder.worker_threads(thread_count);
    }
    let monitor = Arc::new(DataDiskMonitor::default());
    let worker_monitor = monitor.clone();
    builder.on_thread_unpark(move || worker_monitor.wait_while_paused());
    let runtime = builder.enable_all().build().context("cannot start the worker threads")?;
    let result = runtime.block_on(serve_node(config, config_path, monitor));
    runtime.shutdown_background();
    result?.map_or(Ok(()), |socket| Err(execute_installed_binary(socket)))
}
