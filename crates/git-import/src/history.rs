//! Turning git's graph of commits into one graph of versions for each file. It does no I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use deltastore_client::{Version, VersionReference};
use deltastore_model::{ChangeId, FilePath, VersionId};
use deltastore_workspace::{Failure, check_name, check_portable_path};
use xxhash_rust::xxh3::xxh3_64;

use crate::checkout::LFS_CONVERSION;
use crate::git::{Blob, Difference, SUBMODULE_MODE};

const SHARD_COUNT: usize = 256;

/// The index of a version in `History::nodes`. A parent's index is below its child's.
pub(super) type NodeIndex = usize;

/// A version, planned or saved.
pub(super) struct Node {
    pub path: FilePath,
    pub parents: Vec<NodeIndex>,
    /// `None` for a deletion.
    pub blob: Option<Blob>,
    /// The source of a rename or copy.
    pub copied_from: Option<NodeIndex>,
    pub stored: Option<StoredVersion>,
}

#[derive(Clone)]
pub(super) struct StoredVersion {
    pub id: VersionId,
    pub change: ChangeId,
    /// `None` for a deletion.
    pub reference: Option<VersionReference>,
}

impl StoredVersion {
    pub fn from_version(version: &Version) -> Self {
        let reference = VersionReference::from_version(version);
        Self { id: version.id, change: version.change, reference }
    }
}

/// The version of each folded path at one commit. Commits share the shards that they do not change.
#[derive(Clone)]
pub(super) struct Manifest(Vec<Arc<BTreeMap<Arc<str>, NodeIndex>>>);

impl Manifest {
    fn get_shard_index(key: &str) -> usize {
        xxh3_64(key.as_bytes()) as usize % SHARD_COUNT
    }

    fn get_node(&self, key: &str) -> Option<NodeIndex> {
        self.0[Self::get_shard_index(key)].get(key).copied()
    }

    fn set_node(&mut self, key: &str, node: NodeIndex) {
        Arc::make_mut(&mut self.0[Self::get_shard_index(key)]).insert(key.into(), node);
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        self.0.iter().flat_map(|shard| shard.values().copied())
    }

    /// Returns the keys for which `self` has a version that `other` does not have.
    fn list_differing_keys<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a str> {
        let shards = self.0.iter().zip(&other.0).filter(|(own, other)| !Arc::ptr_eq(own, other));
        shards.flat_map(|(own, other)| {
            own.iter().filter(|(key, node)| other.get(*key) != Some(node)).map(|(key, _)| &**key)
        })
    }
}

/// What a commit's tree has at one path.
struct TreeEntry {
    path: FilePath,
    blob: Option<Blob>,
    copied_from: Option<NodeIndex>,
}

#[derive(Default)]
pub(super) struct History {
    pub prefix: String,
    pub nodes: Vec<Node>,
    /// The paths that cannot be imported.
    pub failures: BTreeSet<Failure>,
    pub warnings: BTreeSet<Failure>,
    /// The versions of each distinctive blob, by the hash of its id, oldest first.
    nodes_by_blob: HashMap<u64, Vec<NodeIndex>>,
}

impl History {
    pub fn new(prefix: &str) -> Self {
        Self { prefix: prefix.into(), ..Self::default() }
    }

    fn parse_path(&self, path: &[u8]) -> Result<FilePath, String> {
        let path = std::str::from_utf8(path).map_err(|_| "the path is not UTF-8")?;
        FilePath::parse(&[&self.prefix, path].concat()).map_err(|error| error.message)
    }

    /// Returns the path of `node` in git.
    pub fn get_git_path<'a>(&self, node: &'a Node) -> &'a str {
        &node.path.as_str()[self.prefix.len()..]
    }

    /// Returns the parent of a version that has the same path, blob id and mode in git.
    pub fn find_equal_parent(&self, index: NodeIndex) -> Option<&Node> {
        fn get_git_value(node: &Node) -> (&str, Option<(&String, &String)>) {
            (node.path.as_str(), node.blob.as_ref().map(|blob| (&blob.id, &blob.mode)))
        }
        let node = &self.nodes[index];
        let mut parents = node.parents.iter().map(|&parent| &self.nodes[parent]);
        parents.find(|parent| get_git_value(parent) == get_git_value(node))
    }

    fn add_failure(&mut self, path: &[u8], message: String) {
        self.failures.insert(Failure { path: String::from_utf8_lossy(path).into(), message });
    }

    fn report_unportable_path(&mut self, git_path: &[u8]) {
        let path = String::from_utf8_lossy(git_path);
        if let Err(error) = check_portable_path(&path).and(path.split('/').try_for_each(check_name))
        {
            self.add_failure(git_path, format!("is imported, but `sync` may refuse it: {error}"));
        }
    }

    /// Returns a file of `manifest` with the id of `blob`. Git finds such an unedited copy of an
    /// unchanged file only with `--find-copies-harder`, which reads each commit's whole tree.
    fn find_equal_file(&self, manifest: &Manifest, blob: &Blob) -> Option<NodeIndex> {
        let nodes = self.nodes_by_blob.get(&xxh3_64(blob.id.as_bytes()))?;
        nodes.iter().copied().find(|&index| {
            let node = &self.nodes[index];
            node.blob.as_ref().is_some_and(|other| other.id == blob.id)
                && manifest.get_node(node.path.get_folded()) == Some(index)
        })
    }

    /// Makes a new Git LFS file a rename of a deleted one, if only those two have their name. Git
    /// compares their pointers, so it misses every rename with an edit.
    fn link_lfs_renames(&self, first_parent: &Manifest, differences: &mut [Difference]) {
        let is_lfs = |blob: &Blob| blob.conversion.contains(LFS_CONVERSION);
        let sources: BTreeSet<_> = differences.iter().flat_map(|d| &d.copied_from).collect();
        let mut names = BTreeMap::<_, [Vec<usize>; 2]>::new();
        for (index, Difference { path, blob, copied_from }) in differences.iter().enumerate() {
            let node =
                self.parse_path(path).ok().and_then(|p| first_parent.get_node(p.get_folded()));
            let side = match (node.and_then(|node| self.nodes[node].blob.as_ref()), blob) {
                (Some(old), None) if is_lfs(old) && !sources.contains(path) => 0,
                (None, Some(new)) if is_lfs(new) && copied_from.is_none() => 1,
                _ => continue,
            };
            names.entry(path.rsplit(|&byte| byte == b'/').next()).or_default()[side].push(index);
        }
        for [old, new] in Vec::from_iter(names.into_values()) {
            if let (&[old], &[new]) = (&old[..], &new[..]) {
                differences[new].copied_from = Some(differences[old].path.clone());
            }
        }
    }

    /// Returns the entries that differ from `first_parent`, by folded path.
    fn convert_differences(
        &mut self,
        first_parent: &Manifest,
        mut differences: Vec<Difference>,
    ) -> BTreeMap<String, TreeEntry> {
        self.link_lfs_renames(first_parent, &mut differences);
        // Deletions come first, so that a name may change its case.
        differences.sort_by_key(|difference| difference.blob.is_some());
        let mut entries = BTreeMap::<String, TreeEntry>::new();
        for Difference { path: git_path, mut blob, copied_from } in differences {
            if blob.take_if(|blob| blob.mode == SUBMODULE_MODE).is_some() {
                self.add_failure(&git_path, "is a submodule; import it by itself".into());
            }
            let path = match self.parse_path(&git_path) {
                Ok(path) => path,
                Err(message) => {
                    self.add_failure(&git_path, message);
                    continue;
                }
            };
            let key = path.get_folded();
            let previous = first_parent.get_node(key).map(|node| &self.nodes[node]);
            let current = entries.get(key).map(|entry| (&entry.path, &entry.blob));
            let current = current.or(previous.map(|node| (&node.path, &node.blob)));
            match current.and_then(|(path, blob)| blob.as_ref().map(|_| path)) {
                Some(other) if *other != path => {
                    let message = format!("is the same file as {other:?}, since paths ignore case");
                    self.add_failure(&git_path, message);
                }
                None if blob.is_none() => {}
                _ => {
                    self.report_unportable_path(&git_path);
                    let source = copied_from.and_then(|source| self.parse_path(&source).ok());
                    let copied_from = source
                        .and_then(|source| first_parent.get_node(source.get_folded()))
                        .or_else(|| self.find_equal_file(first_parent, blob.as_ref()?))
                        .filter(|&node| {
                            let source = &self.nodes[node];
                            source.blob.is_some() && source.path.get_folded() != key
                        });
                    entries.insert(key.into(), TreeEntry { path, blob, copied_from });
                }
            }
        }
        entries
    }

    fn is_ancestor(&self, ancestor: NodeIndex, descendant: NodeIndex) -> bool {
        let mut frontier = BTreeSet::from([descendant]);
        while let Some(node) = frontier.pop_last().filter(|&node| node > ancestor) {
            if self.nodes[node].parents.contains(&ancestor) {
                return true;
            }
            frontier.extend(&self.nodes[node].parents);
        }
        false
    }

    /// Returns the distinct versions of `key` in `manifests` that descend from no other of them.
    fn find_heads(&self, key: &str, manifests: &[Manifest]) -> Vec<NodeIndex> {
        let nodes: Vec<_> =
            manifests.iter().filter_map(|manifest| manifest.get_node(key)).collect();
        let is_head = |&(index, node): &(usize, &NodeIndex)| {
            !nodes[..index].contains(node)
                && !nodes.iter().any(|&other| self.is_ancestor(*node, other))
        };
        nodes.iter().enumerate().filter(is_head).map(|(_, node)| *node).collect()
    }

    /// Appends the versions of a commit to `nodes`, and returns its manifest. A merge gets a
    /// version only of the files that it changes or whose histories it joins.
    pub fn add_commit(&mut self, parents: &[Manifest], differences: Vec<Difference>) -> Manifest {
        let mut manifest = parents.first().cloned().unwrap_or_else(|| {
            Manifest(std::iter::repeat_n(Arc::default(), SHARD_COUNT).collect())
        });
        let mut entries = self.convert_differences(&manifest, differences);
        for other in parents.iter().skip(1) {
            for key in other.list_differing_keys(&parents[0]) {
                let own = parents[0].get_node(key);
                let node = &self.nodes[own.or(other.get_node(key)).expect("one parent has it")];
                let (path, blob) = (node.path.clone(), own.and(node.blob.clone()));
                entries.entry(key.into()).or_insert(TreeEntry { path, blob, copied_from: None });
            }
        }
        for (key, TreeEntry { path, blob, copied_from }) in entries {
            let mut heads = self.find_heads(&key, parents);
            if let [head] = heads[..]
                && self.nodes[head].blob == blob
                && (blob.is_none() || self.nodes[head].path == path)
            {
                manifest.set_node(&key, head);
                continue;
            }
            // The first parent is the base of the delta, so it should have content.
            heads.sort_by_key(|&head| self.nodes[head].blob.is_none());
            let is_new = heads.iter().all(|&head| self.nodes[head].blob.is_none());
            let copied_from = copied_from.filter(|_| is_new);
            manifest.set_node(&key, self.nodes.len());
            if let Some(blob) = blob.as_ref().filter(|blob| blob.is_distinctive()) {
                let nodes = self.nodes_by_blob.entry(xxh3_64(blob.id.as_bytes())).or_default();
                nodes.push(self.nodes.len());
            }
            self.nodes.push(Node { path, parents: heads, blob, copied_from, stored: None });
        }
        manifest
    }
}
