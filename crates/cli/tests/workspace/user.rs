//! A user with a directory at one site.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;

pub use crate::common::create_content;
use crate::common::proxy::Proxy;
use crate::common::{DevCluster, create_command};

/// The content and the executable bit of each file.
pub type Snapshot = BTreeMap<String, (Vec<u8>, bool)>;

/// Returns the values of `field` in the array `items`.
pub fn list_fields<'a>(items: &'a Value, field: &str) -> Vec<&'a str> {
    items.as_array().unwrap().iter().map(|item| item[field].as_str().unwrap()).collect()
}

/// Returns lines such as `modified a.txt`.
fn describe_files(files: &Value) -> Vec<String> {
    let pairs = list_fields(files, "kind").into_iter().zip(list_fields(files, "path"));
    pairs.map(|(kind, path)| format!("{kind} {path}")).collect()
}

pub fn list_differences(sync_report: &Value) -> Vec<String> {
    describe_files(&sync_report["differences"])
}

fn add_files(directory: &Path, prefix: &str, snapshot: &mut Snapshot) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let path = format!("{prefix}{}", entry.file_name().to_str().unwrap());
        let metadata = entry.metadata().unwrap();
        if metadata.is_file() {
            let is_executable = metadata.permissions().mode() & 0o100 != 0;
            snapshot.insert(path, (fs::read(entry.path()).unwrap(), is_executable));
        } else if metadata.is_dir() && ![".deltastore", ".git"].contains(&path.as_str()) {
            add_files(&entry.path(), &format!("{path}/"), snapshot);
        }
    }
}

#[derive(Clone)]
pub struct User {
    pub root: PathBuf,
    urls: String,
    token: String,
    pub cache_directory: PathBuf,
    is_proxied: bool,
    has_short_timeout: bool,
}

impl User {
    /// Returns a user whose directory is empty and not yet a workspace.
    pub fn new(cluster: &DevCluster, site: &str) -> Self {
        let root = tempfile::tempdir_in(cluster.get_directory()).unwrap().keep();
        Self {
            cache_directory: root.with_extension("cache"),
            root,
            urls: cluster.get_urls(site),
            token: cluster.get_token().into(),
            is_proxied: false,
            has_short_timeout: false,
        }
    }

    /// Returns a user with a clone of the depot `game`.
    pub fn create_clone(cluster: &DevCluster, site: &str) -> Self {
        let user = Self::new(cluster, site);
        user.run_json(&["clone", "game", "."], 0);
        user
    }

    /// Replaces the bytes of every content in the user's cache, and keeps their lengths.
    pub fn damage_cache(&self) {
        let generations = fs::read_dir(self.cache_directory.join(".deltastore-cache")).unwrap();
        for entry in generations.flat_map(|entry| fs::read_dir(entry.unwrap().path())).flatten() {
            let path = entry.unwrap().path();
            fs::write(&path, vec![7; path.metadata().unwrap().len() as usize]).unwrap();
        }
    }

    pub fn use_site(&self, cluster: &DevCluster, site: &str) -> Self {
        Self { urls: cluster.get_urls(site), ..self.clone() }
    }

    pub fn use_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    /// Returns a new token with `rights`, such as `--read=game/`.
    pub fn create_token(&self, rights: &[&str]) -> String {
        let reply = self.run_json(&[&["token", "create", "--user", "ada"], rights].concat(), 0);
        reply["token"].as_str().unwrap().into()
    }

    /// Returns the same user with all traffic going through `proxy`.
    pub fn use_proxy(&self, proxy: &Proxy) -> Self {
        Self { urls: proxy.url.clone(), is_proxied: true, ..self.clone() }
    }

    /// Like `use_proxy`, for a proxy that fails every retry.
    pub fn use_failing_proxy(&self, proxy: &Proxy) -> Self {
        Self { has_short_timeout: true, ..self.use_proxy(proxy) }
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(&self.urls, &self.token, &self.root);
        command.env("DELTASTORE_CONFIG_DIR", self.root.with_extension("configuration"));
        command.env("DELTASTORE_CACHE_DIR", &self.cache_directory);
        if self.is_proxied {
            command.env("DELTASTORE_DISCOVER_NODES", "false");
        }
        if self.has_short_timeout {
            command.env("DELTASTORE_RETRY_TIMEOUT_S", "3");
        }
        command.args(arguments);
        command
    }

    fn run_checked(&self, arguments: &[&str], expected_status: i32) -> (String, String) {
        let output = self.create_command(arguments).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|b| String::from_utf8(b).unwrap());
        assert_eq!(output.status.code(), Some(expected_status), "{arguments:?}\n{stdout}{stderr}");
        (stdout, stderr)
    }

    /// Returns stdout and stderr.
    pub fn run_text(&self, arguments: &[&str], expected_status: i32) -> String {
        let (stdout, stderr) = self.run_checked(arguments, expected_status);
        stdout + &stderr
    }

    pub fn run_json(&self, arguments: &[&str], expected_status: i32) -> Value {
        let (stdout, _) = self.run_checked(&[arguments, &["--json"]].concat(), expected_status);
        serde_json::from_str(&stdout).unwrap()
    }

    pub fn write_file(&self, path: &str, content: impl AsRef<[u8]>) {
        let path = self.root.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    pub fn read_text(&self, path: &str) -> String {
        fs::read_to_string(self.root.join(path)).unwrap()
    }

    pub fn take_snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot::new();
        add_files(&self.root, "", &mut snapshot);
        snapshot
    }

    /// Writes and saves one file, and returns the id of its version.
    pub fn save_file(&self, path: &str, content: impl AsRef<[u8]>, expected_status: i32) -> String {
        self.write_file(path, content);
        let report = self.run_json(&["save", path, "-m", "edit"], expected_status);
        list_fields(&report["files"], "id")[0].into()
    }

    /// Returns lines such as `modified a.txt`.
    pub fn list_unsaved(&self) -> Vec<String> {
        describe_files(&self.run_json(&["status"], 0)["files"])
    }

    /// Returns the heads of `game/{path}` at this user's site.
    pub fn get_heads(&self, path: &str) -> Vec<Value> {
        let command = &mut self.create_command(&["heads", &format!("game/{path}"), "--json"]);
        let reply: Value = serde_json::from_slice(&command.output().unwrap().stdout).unwrap();
        reply["heads"].as_array().cloned().unwrap_or_default()
    }

    pub fn get_log(&self, path: &str) -> Vec<Value> {
        self.run_json(&["log", &format!("game/{path}")], 0)["versions"].as_array().unwrap().clone()
    }
}

/// Starts two sites, so that a save is visible at both once it is acknowledged, and gives each a
/// workspace with `files`.
pub fn start_pair(files: &[(&str, &str)]) -> (DevCluster, User, User) {
    let cluster = DevCluster::start(2, 1);
    let ann = User::create_clone(&cluster, "a");
    files.iter().for_each(|(path, content)| ann.write_file(path, content));
    ann.run_json(&["save", "-m", "first"], 0);
    let bob = User::create_clone(&cluster, "b");
    (cluster, ann, bob)
}
