//! The operator's cluster directory: the keys of a cluster, and one directory to copy to each node.
//!
//! ```text
//! topology.toml  ca.pem  ca.key  cluster.secret  admin.token
//! NODE/  node.toml  layout.json  ca.pem  node.pem  node.key  cluster.secret
//! ```

mod topology;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use deltastore_model::Layout;
use deltastore_model::api::Grant;
pub use deltastore_runtime::create_private_directory;
use deltastore_runtime::{CertificateAuthority, TlsIdentity};
pub use topology::{NodeSpecification, Topology, merge_tables};

use crate::{ClusterSecret, read_text_file};

const TOPOLOGY_FILE: &str = "topology.toml";
const AUTHORITY_FILE: &str = "ca.pem";
const AUTHORITY_KEY_FILE: &str = "ca.key";
const SECRET_FILE: &str = "cluster.secret";
const ADMIN_TOKEN_FILE: &str = "admin.token";
const CONFIG_FILE: &str = "node.toml";
/// Begins the last line of a generated `node.toml`, whose digest shows whether the rest was edited.
const CONFIG_DIGEST_PREFIX: &str = "# Written from topology.toml, with the digest ";
const LAYOUT_FILE: &str = "layout.json";
const CERTIFICATE_FILE: &str = "node.pem";
const KEY_FILE: &str = "node.key";

/// Replaces `path` atomically and durably with a file that only its owner can read.
pub fn write_private_file(path: &Path, text: &str) -> anyhow::Result<()> {
    let write = || -> std::io::Result<()> {
        let path = &std::path::absolute(path)?;
        let directory = path.parent().expect("a file has a directory");
        create_private_directory(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        #[cfg(unix)]
        std::fs::File::open(directory)?.sync_all()?;
        Ok(())
    };
    write().with_context(|| format!("cannot write file={}", path.display()))
}

fn append_config_digest(text: &str) -> String {
    format!("{text}{CONFIG_DIGEST_PREFIX}{:.16}\n", blake3::hash(text.as_bytes()).to_hex())
}

fn read_layout_file(path: &Path) -> Option<Layout> {
    serde_json::from_str(&read_text_file(path).ok()?).ok()
}

/// Durably writes `layout` to `path`, unless that file has a later epoch.
pub(crate) fn update_layout_file(path: &Path, layout: &Layout) -> anyhow::Result<()> {
    if read_layout_file(path).is_some_and(|stored| stored.epoch > layout.epoch) {
        return Ok(());
    }
    write_private_file(path, &serde_json::to_string(layout)?)
}

pub struct ClusterDirectory {
    path: PathBuf,
    pub topology: Topology,
    authority: CertificateAuthority,
    pub secret: ClusterSecret,
}

impl ClusterDirectory {
    pub fn holds_cluster(path: &Path) -> bool {
        path.join(ADMIN_TOKEN_FILE).exists()
    }

    /// Generates the keys of a new cluster, and the directory of each node of `topology_text`.
    pub fn create(path: &Path, topology_text: &str) -> anyhow::Result<Self> {
        let topology = Topology::parse(topology_text)?;
        let layout = Layout { random_id: rand::random(), ..topology.create_layout()? };
        let path = std::path::absolute(path)?;
        ensure!(
            !path.join(SECRET_FILE).exists(),
            "directory={} already holds the keys of a cluster; use another directory",
            path.display()
        );
        let topology_path = path.join(TOPOLOGY_FILE);
        ensure!(
            !topology_path.exists() || read_text_file(&topology_path)? == topology_text,
            "file={} exists and has another topology; use another directory",
            topology_path.display()
        );
        let (authority, secret) = (
            CertificateAuthority::generate(&topology.list_permitted_hosts())?,
            ClusterSecret::generate(),
        );
        let directory = Self { path, topology, authority, secret };
        for node in &directory.topology.nodes {
            directory.write_node(node, &layout)?;
        }
        let token = directory.create_admin_token()?;
        // The secret comes late, so that an interrupted run can be repeated.
        for (name, text) in [
            (TOPOLOGY_FILE, topology_text),
            (AUTHORITY_FILE, &directory.authority.certificate_pem),
            (AUTHORITY_KEY_FILE, &directory.authority.key_pem),
            (SECRET_FILE, &directory.secret.format_file()),
            (ADMIN_TOKEN_FILE, &token),
        ] {
            write_private_file(&directory.path.join(name), text)?;
        }
        Ok(directory)
    }

    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let path = std::path::absolute(path)?;
        let read_file = |name| read_text_file(&path.join(name));
        let topology = Topology::parse(&read_file(TOPOLOGY_FILE)?)
            .with_context(|| format!("file={} is invalid", path.join(TOPOLOGY_FILE).display()))?;
        let authority = CertificateAuthority {
            certificate_pem: read_file(AUTHORITY_FILE)?,
            key_pem: read_file(AUTHORITY_KEY_FILE)?,
        };
        Ok(Self {
            secret: ClusterSecret::load(&path.join(SECRET_FILE))?,
            path,
            topology,
            authority,
        })
    }

    fn create_admin_token(&self) -> anyhow::Result<String> {
        let write = vec![String::new()];
        let grant =
            Grant { user: "admin".into(), write, import: true, admin: true, ..Grant::default() };
        Ok(self.secret.create_token(grant)?.token + "\n")
    }

    pub fn read_admin_token(&self) -> anyhow::Result<String> {
        Ok(read_text_file(&self.get_admin_token_path())?.trim().to_owned())
    }

    pub fn get_admin_token_path(&self) -> PathBuf {
        self.path.join(ADMIN_TOKEN_FILE)
    }

    pub fn get_authority_path(&self) -> PathBuf {
        self.path.join(AUTHORITY_FILE)
    }

    pub fn get_topology_path(&self) -> PathBuf {
        self.path.join(TOPOLOGY_FILE)
    }

    pub fn get_node_path(&self, node: &NodeSpecification) -> PathBuf {
        self.path.join(&*node.name)
    }

    pub fn get_config_path(&self, node: &NodeSpecification) -> PathBuf {
        self.get_node_path(node).join(CONFIG_FILE)
    }

    /// Writes `node.toml` from the topology.
    pub fn write_config(&self, node: &NodeSpecification) -> anyhow::Result<()> {
        let text = toml::to_string(&self.topology.create_config(node)?)?;
        write_private_file(&self.get_config_path(node), &append_config_digest(&text))
    }

    /// Writes the `node.toml` of each member of `layout` from the topology. Returns the files that it
    /// keeps although they differ: those that may have been edited, and those of nodes whose addresses
    /// in the topology are not the layout's. An empty file is always replaced.
    pub fn refresh_configs(&self, layout: &Layout) -> anyhow::Result<Vec<PathBuf>> {
        let mut kept_paths = Vec::new();
        for node in &self.topology.nodes {
            let (path, entry) = (self.get_config_path(node), node.create_entry());
            let Some((_, member)) = layout.find_node(&node.name).filter(|_| path.exists()) else {
                continue;
            };
            let text = read_text_file(&path)?;
            let body = text.split(CONFIG_DIGEST_PREFIX).next().unwrap_or_default();
            let is_generated = text == append_config_digest(body);
            let has_addresses =
                (&entry.url, &entry.peer_address) == (&member.url, &member.peer_address);
            let is_equal = text.parse().ok() == Some(self.topology.create_config(node)?);
            if (is_generated && has_addresses) || is_equal || text.trim().is_empty() {
                self.write_config(node)?;
            } else {
                kept_paths.push(path);
            }
        }
        Ok(kept_paths)
    }

    /// Writes everything that `node` needs to start in `layout`, with a new certificate.
    pub fn write_node(&self, node: &NodeSpecification, layout: &Layout) -> anyhow::Result<()> {
        self.write_identity(node)?;
        let path = self.get_node_path(node);
        write_private_file(&path.join(LAYOUT_FILE), &serde_json::to_string(layout)?)?;
        write_private_file(&path.join(SECRET_FILE), &self.secret.format_file())?;
        self.write_config(node)
    }

    /// Writes `layout` into the directory of each of its nodes, and returns those directories.
    pub fn refresh_layouts(&self, layout: &Layout) -> anyhow::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for node in &self.topology.nodes {
            if layout.find_node(&node.name).is_some() && self.get_config_path(node).exists() {
                update_layout_file(&self.get_node_path(node).join(LAYOUT_FILE), layout)?;
                paths.push(self.get_node_path(node));
            }
        }
        Ok(paths)
    }

    /// Returns whether the cluster that accepts `token` has the keys of this directory.
    pub fn has_issued(&self, token: &str) -> bool {
        self.secret.verify_token(token.as_bytes()).is_ok()
    }

    /// Returns the layouts in the nodes' directories.
    pub fn list_layouts(&self) -> impl Iterator<Item = Layout> {
        let read_layout = |node| read_layout_file(&self.get_node_path(node).join(LAYOUT_FILE));
        self.topology.nodes.iter().filter_map(read_layout)
    }

    /// Returns a new certificate for `node`. Fails if the authority is not valid for its host.
    pub fn issue_identity(&self, node: &NodeSpecification) -> anyhow::Result<TlsIdentity> {
        let identity =
            self.authority.issue_identity(&node.name, std::slice::from_ref(&node.host))?;
        identity.verify_certificate().with_context(|| {
            format!(
                "{AUTHORITY_FILE} is not valid for host={}; run `deltastore cluster renew`, and \
                 give the new {AUTHORITY_FILE} to all nodes and clients first",
                node.host
            )
        })?;
        Ok(identity)
    }

    fn write_identity(&self, node: &NodeSpecification) -> anyhow::Result<()> {
        let (identity, path) = (self.issue_identity(node)?, self.get_node_path(node));
        write_private_file(&path.join(AUTHORITY_FILE), &identity.authority_pem)?;
        write_private_file(&path.join(CERTIFICATE_FILE), &identity.certificate_pem)?;
        write_private_file(&path.join(KEY_FILE), &identity.key_pem)
    }

    /// Renews the authority for the hosts of the topology, and the certificate of each node that
    /// has a directory. Returns those directories.
    pub fn renew_certificates(&mut self) -> anyhow::Result<Vec<PathBuf>> {
        self.authority = self.authority.renew_certificate(&self.topology.list_permitted_hosts())?;
        write_private_file(&self.get_authority_path(), &self.authority.certificate_pem)?;
        let nodes = self.topology.nodes.iter().filter(|node| self.get_config_path(node).exists());
        nodes.map(|node| self.write_identity(node).map(|()| self.get_node_path(node))).collect()
    }
}
