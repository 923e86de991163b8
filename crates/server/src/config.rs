//! A node's configuration file.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, bail, ensure};
use deltastore_cluster::Settings;
use deltastore_model::{Layout, Name};
use deltastore_runtime::{TlsIdentity, TransportOptions};
use serde::{Deserialize, Serialize};

pub const CONFIG_FORMAT: u32 = 1;

/// The contents of `node.toml`. Relative paths start at the file's directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub format: u32,
    pub name: Name,
    /// Holds the catalog, the indexes and request bodies, and contents if there is no other disk.
    pub data_directory: PathBuf,
    /// One directory on each content disk. SIGHUP applies a change.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub content_directories: Vec<PathBuf>,
    pub http_listen: SocketAddr,
    pub peer_listen: SocketAddr,
    /// The layout at the first start. The node learns later epochs from its peers.
    pub layout_file: PathBuf,
    pub secret_file: PathBuf,
    pub authority_file: PathBuf,
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    /// The threads that serve requests; by default, one for each core.
    pub worker_thread_count: Option<usize>,
    /// Absent for plain HTTP, which only a loopback address may serve.
    pub https: Option<HttpsFiles>,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub settings: Settings,
    #[serde(default)]
    pub transport: TransportOptions,
}

/// The certificate chain and the key that clients see.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpsFiles {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

/// The bounds on what clients can make a node hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub connection_count_max: usize,
    /// Requests in progress, saves included.
    pub request_count_max: usize,
    pub save_count_max: usize,
    /// The memory that requests in progress may reserve for their bodies and replies.
    pub request_memory_bytes: usize,
    /// How long a request body may deliver no byte.
    pub body_idle_timeout_ms: u64,
    /// Resumable uploads; one user may hold half of them.
    pub upload_count_max: usize,
    pub upload_idle_timeout_s: u64,
    /// The pause between two reads of the revocation list.
    pub revocation_interval_ms: u64,
    /// One node of each site holds all of a storage key. Once a key has this many stored bytes, no
    /// new file is stored against its contents.
    pub storage_key_bytes_max: u64,
    /// The memory of the cached pages of trees. The nodes of a site cache different pages.
    pub tree_cache_bytes: usize,
}

impl Limits {
    /// Half of `request_memory_bytes` is for the bodies and replies of this node's requests, which
    /// are refused beyond it. The other half is for the jobs that any node's requests cause here,
    /// which wait for it.
    pub fn get_memory_share_bytes(&self) -> usize {
        self.request_memory_bytes / 2
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connection_count_max: 16_384,
            request_count_max: 4096,
            save_count_max: 2048,
            request_memory_bytes: 4 << 30,
            body_idle_timeout_ms: 10_000,
            upload_count_max: 128,
            upload_idle_timeout_s: 3600,
            revocation_interval_ms: 5000,
            storage_key_bytes_max: 16 << 30,
            tree_cache_bytes: 512 << 20,
        }
    }
}

/// Returns the text of `path` without a byte order mark.
pub fn read_text_file(path: &Path) -> anyhow::Result<String> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read file={}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

/// Compares the paths as text: the directory may not exist yet, or be on a disk that hangs.
fn is_inside(file: &Path, directory: &Path) -> bool {
    file.strip_prefix(directory).is_ok_and(|rest| !rest.starts_with(Component::ParentDir))
}

impl NodeConfig {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let directory = path.parent().unwrap_or(Path::new(""));
        Self::parse(&read_text_file(path)?, directory)
            .with_context(|| format!("config={} is invalid", path.display()))
    }

    fn parse(text: &str, directory: &Path) -> anyhow::Result<Self> {
        let mut config: Self = toml::from_str(text)?;
        config.validate()?;
        for (_, path) in config.list_paths() {
            *path = directory.join(&*path);
        }
        config.check_directories()?;
        Ok(config)
    }

    /// Returns every path with the name of its setting.
    fn list_paths(&mut self) -> impl Iterator<Item = (&'static str, &mut PathBuf)> {
        let https_paths = self.https.iter_mut().flat_map(|files| {
            [
                ("https.certificate_file", &mut files.certificate_file),
                ("https.key_file", &mut files.key_file),
            ]
        });
        let directories = self.content_directories.iter_mut();
        [
            ("data_directory", &mut self.data_directory),
            ("layout_file", &mut self.layout_file),
            ("secret_file", &mut self.secret_file),
            ("authority_file", &mut self.authority_file),
            ("certificate_file", &mut self.certificate_file),
            ("key_file", &mut self.key_file),
        ]
        .into_iter()
        .chain(https_paths)
        .chain(directories.map(|directory| ("content_directories", directory)))
    }

    /// An operator empties a directory to replace its disk, so it must hold no configured file.
    fn check_directories(&self) -> anyhow::Result<()> {
        let (mut config, mut paths) = (self.clone(), Vec::new());
        for (name, path) in config.list_paths() {
            paths.push((name, std::path::absolute(path)?));
        }
        let (files, directories): (Vec<_>, Vec<_>) =
            paths.into_iter().partition(|(name, _)| name.ends_with("_file"));
        for (directory_name, directory) in directories {
            if let Some((name, file)) = files.iter().find(|(_, file)| is_inside(file, &directory)) {
                bail!(
                    "{directory_name}={} contains {name}={}; keep the stores in a directory of \
                     their own",
                    directory.display(),
                    file.display()
                );
            }
        }
        Ok(())
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            self.format == CONFIG_FORMAT,
            "format={} is not supported; this release reads format={CONFIG_FORMAT}",
            self.format
        );
        ensure!(
            self.https.is_some() || self.http_listen.ip().is_loopback(),
            "http_listen={} is not a loopback address, so it needs TLS; add the [https] table",
            self.http_listen
        );
        for (name, path) in self.clone().list_paths() {
            ensure!(!path.to_string_lossy().trim().is_empty(), "{name}={path:?} is an empty path");
        }
        let mut directories = BTreeSet::from([&self.data_directory]);
        for directory in &self.content_directories {
            ensure!(
                directories.insert(directory),
                "content_directories has directory={} twice, or it is the data_directory",
                directory.display()
            );
        }
        ensure!(self.worker_thread_count != Some(0), "worker_thread_count=0; use at least 1");
        for (name, value) in toml::Table::try_from(&self.limits)? {
            ensure!(value.as_integer() != Some(0), "limits.{name}=0; use at least 1");
        }
        Ok(())
    }

    pub fn load_layout(&self) -> anyhow::Result<Layout> {
        let describe = || format!("layout_file={} is invalid", self.layout_file.display());
        let layout: Layout =
            serde_json::from_str(&read_text_file(&self.layout_file)?).with_context(describe)?;
        layout.validate().with_context(describe)?;
        Ok(layout)
    }

    pub(crate) fn load_identity(
        &self,
        certificate_file: &Path,
        key_file: &Path,
    ) -> anyhow::Result<TlsIdentity> {
        Ok(TlsIdentity {
            authority_pem: read_text_file(&self.authority_file)?,
            certificate_pem: read_text_file(certificate_file)?,
            key_pem: read_text_file(key_file)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONFIG: &str = r#"
format = 1
name = "a1"
data_directory = "data"
http_listen = "127.0.0.1:7400"
peer_listen = "0.0.0.0:7401"

layout_file = "layout.json"
secret_file = "cluster.secret"
authority_file = "ca.pem"
certificate_file = "node.pem"
key_file = "node.key"
"#;

    fn get_error(text: &str) -> String {
        NodeConfig::parse(text, Path::new("")).unwrap_err().to_string()
    }

    #[test]
    fn file_with_crlf_and_byte_order_mark_is_read_relative_to_its_directory() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        std::fs::write(&path, format!("\u{feff}{}", CONFIG.replace('\n', "\r\n"))).unwrap();
        let config = NodeConfig::load(&path).unwrap();
        assert_eq!(config.data_directory, directory.path().join("data"));
        assert_eq!(config.limits, Limits::default());
    }

    #[test]
    fn plain_http_is_refused_on_other_addresses_than_loopback() {
        assert!(get_error(&CONFIG.replace("127.0.0.1", "0.0.0.0")).contains("needs TLS"));
    }

    #[test]
    fn stores_never_share_a_directory_with_the_keys() {
        for (value, expected) in [
            ("''", "data_directory=\"\" is an empty path"),
            ("' '", "data_directory=\" \" is an empty path"),
            ("'.'", "contains layout_file="),
            ("'./'", "contains layout_file="),
            ("'data'\ncontent_directories = ['']", "content_directories=\"\" is an empty path"),
            ("'data'\ncontent_directories = ['.']", "contains layout_file="),
        ] {
            let error = get_error(&CONFIG.replace("\"data\"", value));
            assert!(error.contains(expected), "{value}: {error}");
        }
        assert!(get_error(&CONFIG.replace("node.key", "")).contains("key_file=\"\""));
        assert!(get_error(&CONFIG.replace("node.key", "data/k")).contains("contains key_file="));
    }

    #[test]
    fn invalid_values_are_named() {
        assert!(get_error(&CONFIG.replace("format = 1", "format = 2")).contains("format=2"));
        assert!(get_error(&format!("{CONFIG}[settings]\ncache = 1")).contains("`cache`"));
        let error = get_error(&format!("{CONFIG}[limits]\nsave_count_max = 0"));
        assert!(error.contains("limits.save_count_max=0"));
        let error = get_error(&format!("{CONFIG}content_directories = ['d1', 'd2', 'd1/']"));
        assert!(error.contains("directory=d1/ twice"));
    }
}
