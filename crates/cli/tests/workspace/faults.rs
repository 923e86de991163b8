//! A cluster of one node for each site whose sites can lag, and that can be restored from a backup.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::common::{BINARY, DevCluster, wait_until};

pub const SITES: [&str; 3] = ["a", "b", "c"];

/// Forwards the connections to `address` to `target`, and closes them while `is_cut` is set.
fn start_relay(address: SocketAddr, target: SocketAddr, is_cut: Arc<AtomicBool>) {
    let listener = TcpListener::bind(address).unwrap();
    let copy_bytes = move |mut input: &TcpStream, mut output: &TcpStream| {
        let mut buffer = vec![0; 1 << 16];
        let _ = output.set_nodelay(true);
        while let Ok(length @ 1..) = input.read(&mut buffer)
            && !is_cut.load(Ordering::SeqCst)
            && output.write_all(&buffer[..length]).is_ok()
        {}
        let _ = (input.shutdown(Shutdown::Both), output.shutdown(Shutdown::Both));
    };
    thread::spawn(move || {
        for peer in listener.incoming().flatten().map(Arc::new) {
            let Ok(node) = TcpStream::connect(target).map(Arc::new) else { continue };
            for (input, output) in [(peer.clone(), node.clone()), (node, peer)] {
                let copy_bytes = copy_bytes.clone();
                thread::spawn(move || copy_bytes(&input, &output));
            }
        }
    });
}

fn replace_directory(source: &Path, destination: &Path) {
    let _ = fs::remove_dir_all(destination);
    assert!(Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

fn is_ready(url: &str) -> bool {
    let mut status_line = [0; 12];
    TcpStream::connect(url.trim_start_matches("http://"))
        .and_then(|mut stream| {
            stream.write_all(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")?;
            stream.read_exact(&mut status_line)
        })
        .is_ok_and(|()| status_line.ends_with(b"200"))
}

pub struct FaultyCluster {
    pub cluster: DevCluster,
    nodes: Vec<Child>,
    cuts: [Arc<AtomicBool>; 3],
}

impl FaultyCluster {
    /// Starts a cluster, and then moves each node's peer port behind a relay.
    pub fn start() -> Self {
        let cluster = DevCluster::start(SITES.len(), 1);
        let mut this = Self { cluster, nodes: Vec::new(), cuts: Default::default() };
        for (site, is_cut) in SITES.into_iter().zip(&this.cuts) {
            this.cluster.kill_node(&format!("{site}1"));
            let path = this.get_path(site, "node.toml");
            let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
            let address: SocketAddr = config["peer_listen"].as_str().unwrap().parse().unwrap();
            let target = SocketAddr::from(([127, 0, 0, 2], address.port()));
            config["peer_listen"] = target.to_string().into();
            fs::write(path, config.to_string()).unwrap();
            wait_until("the peer port is free", || TcpStream::connect(address).is_err());
            start_relay(address, target, is_cut.clone());
        }
        this.restart_nodes(|_, _| {});
        this
    }

    fn get_path(&self, site: &str, name: &str) -> PathBuf {
        self.cluster.get_directory().join(format!("cluster/{site}1/{name}"))
    }

    /// Stops or resumes the requests of other nodes to `site`. It lags until it asks them itself.
    pub fn cut_site(&self, site: &str, is_cut: bool) {
        let index = SITES.iter().position(|name| *name == site).unwrap();
        self.cuts[index].store(is_cut, Ordering::SeqCst);
    }

    /// Runs `action` so that site c learns nothing of it, and leaves all sites cut off.
    pub fn run_without_site_c(&self, action: impl FnOnce()) {
        use rustix::process::{Pid, Signal, kill_process};
        kill_process(Pid::from_child(&self.nodes[2]), Signal::STOP).unwrap();
        self.cut_site("c", true);
        action();
        SITES.iter().for_each(|site| self.cut_site(site, true));
        kill_process(Pid::from_child(&self.nodes[2]), Signal::CONT).unwrap();
    }

    pub fn take_backup(&mut self) {
        self.restart_nodes(replace_directory);
    }

    pub fn restore_backup(&mut self) {
        self.restart_nodes(|data, backup| replace_directory(backup, data));
    }

    /// Gives all nodes a new cluster secret, and returns an admin token for it.
    pub fn replace_secret(&mut self) -> String {
        let donor = DevCluster::start(2, 1);
        let secret_path = donor.get_directory().join("cluster/a1/cluster.secret");
        self.restart_nodes(|data, _| {
            fs::copy(&secret_path, data.with_file_name("cluster.secret")).unwrap();
        });
        donor.get_token().into()
    }

    fn stop_nodes(&mut self) {
        for mut node in self.nodes.drain(..) {
            let _ = node.kill().and_then(|()| node.wait());
        }
    }

    /// Calls `change_disk` with each data directory and its backup while all nodes are stopped.
    fn restart_nodes(&mut self, change_disk: impl Fn(&Path, &Path)) {
        self.stop_nodes();
        for site in SITES {
            change_disk(&self.get_path(site, "data"), &self.get_path(site, "backup"));
            self.cut_site(site, false);
            let mut command = Command::new(BINARY);
            command.args(["node", "--config"]).arg(self.get_path(site, "node.toml"));
            let log = fs::File::create(self.get_path(site, "restart.log")).unwrap();
            self.nodes.push(command.stderr(log).spawn().unwrap());
        }
        let log_paths = SITES.map(|site| self.get_path(site, "restart.log"));
        wait_until("all nodes are ready", || {
            for (node, path) in self.nodes.iter_mut().zip(&log_paths) {
                assert_eq!(node.try_wait().unwrap(), None, "{:?}", fs::read_to_string(path));
            }
            SITES.iter().all(|site| is_ready(&self.cluster.get_urls(site)))
        });
    }
}

impl Drop for FaultyCluster {
    fn drop(&mut self) {
        self.stop_nodes();
    }
}
