//! A real cluster of `deltastore dev`, for tests of the command line.
#![allow(dead_code, reason = "each test binary uses a part of this module")]

pub mod proxy;

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_deltastore");
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Polls `is_done` until it is true, and panics after `WAIT_TIMEOUT`.
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < WAIT_TIMEOUT, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

pub fn create_content(seed: u64, size: usize) -> Vec<u8> {
    let mut content = vec![0; size];
    StdRng::seed_from_u64(seed).fill_bytes(&mut content);
    content
}

#[derive(Deserialize)]
pub struct NodeDescription {
    pub name: String,
    pub site: String,
    pub url: String,
    pub pid: i32,
    command: Vec<String>,
}

#[derive(Default, Deserialize)]
struct ClusterDescription {
    token: String,
    nodes: Vec<NodeDescription>,
}

pub struct DevCluster {
    description: ClusterDescription,
    supervisor: Child,
    restarted_nodes: Vec<Child>,
    directory: TempDir,
}

impl DevCluster {
    pub fn start(site_count: usize, nodes_per_site: usize) -> Self {
        Self::start_with_arguments(site_count, nodes_per_site, &[])
    }

    pub fn start_with_arguments(
        site_count: usize,
        nodes_per_site: usize,
        arguments: &[&str],
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let cluster_directory = directory.path().join("cluster");
        let supervisor = Command::new(BINARY)
            .args(["dev", "--sites", &site_count.to_string()])
            .args(["--nodes-per-site", &nodes_per_site.to_string(), "--dir"])
            .arg(&cluster_directory)
            .args(arguments)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let description = ClusterDescription::default();
        let mut cluster = Self { description, supervisor, restarted_nodes: Vec::new(), directory };
        let path = cluster_directory.join("cluster.json");
        wait_until("the cluster is ready", || {
            assert_eq!(cluster.supervisor.try_wait().unwrap(), None, "`deltastore dev` exited");
            path.exists()
        });
        cluster.description = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        cluster
    }

    /// Returns a directory that is removed with the cluster.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn get_token(&self) -> &str {
        &self.description.token
    }

    pub fn get_node(&self, name: &str) -> &NodeDescription {
        self.description.nodes.iter().find(|node| node.name == name).unwrap()
    }

    /// Returns the URLs of the nodes of `site`, as `DELTASTORE_URL` takes them.
    pub fn get_urls(&self, site: &str) -> String {
        let nodes = self.description.nodes.iter().filter(|node| node.site == site);
        nodes.map(|node| node.url.as_str()).collect::<Vec<_>>().join(",")
    }

    /// Returns a `deltastore` command that is connected to `site`.
    pub fn create_command(&self, site: &str) -> Command {
        create_command(&self.get_urls(site), self.get_token(), self.get_directory())
    }

    /// Sends SIGKILL to a node that `deltastore dev` started.
    pub fn kill_node(&self, name: &str) {
        self.signal_node(name, Signal::KILL);
        let address = self.get_node(name).url.trim_start_matches("http://");
        wait_until("the node has exited", || std::net::TcpStream::connect(address).is_err());
        // An exiting process may close its sockets before it releases the lock that a restart needs.
        let path = self.get_directory().join(format!("cluster/{name}/data/LOCK"));
        let lock = std::fs::File::open(path).unwrap();
        lock.lock().and_then(|()| lock.unlock()).unwrap();
    }

    /// Sends a signal such as `Signal::STOP` to a node that `deltastore dev` started.
    pub fn signal_node(&self, name: &str, signal: Signal) {
        kill_process(Pid::from_raw(self.get_node(name).pid).unwrap(), signal).unwrap();
    }

    pub fn restart_node(&mut self, name: &str) {
        let command = &self.get_node(name).command;
        let child = Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null()).spawn();
        self.restarted_nodes.push(child.unwrap());
    }
}

/// Returns the Windows build that `scripts/test-windows` tests in place of `BINARY`.
pub fn find_windows_client() -> Option<std::ffi::OsString> {
    std::env::var_os("DELTASTORE_WINDOWS_CLIENT")
}

fn create_client_command() -> Command {
    let Some(path) = find_windows_client() else {
        return Command::new(BINARY);
    };
    let mut command = Command::new("wine");
    command.arg(path);
    command
}

/// Returns a `deltastore` command that runs in `directory` and reads no stored login.
pub fn create_command(urls: &str, token: &str, directory: &Path) -> Command {
    let mut command = create_client_command();
    command.current_dir(directory).env("DELTASTORE_URL", urls).env("DELTASTORE_TOKEN", token);
    // The content cache is then in the configuration directory.
    command.env_remove("DELTASTORE_CACHE_DIR").env_remove("DELTASTORE_CACHE_BYTES");
    command.env("DELTASTORE_CONFIG_DIR", directory.join("configuration")).stdin(Stdio::null());
    command
}

impl Drop for DevCluster {
    fn drop(&mut self) {
        for node in &mut self.restarted_nodes {
            let _ = node.kill().and_then(|()| node.wait());
        }
        if matches!(self.supervisor.try_wait(), Ok(None)) {
            let _ = kill_process(Pid::from_child(&self.supervisor), Signal::TERM);
            let _ = self.supervisor.wait();
        }
    }
}
