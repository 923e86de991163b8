//! Turning git's graph of commits into one graph of versions for each file. It does no I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use deltastore_client::{Version, VersionReference};
use deltastore_model::api::TreeVersion;
use deltastore_model::{ChangeId, Content, ContentHash, FilePath, VersionId};
use deltastore_workspace::{Failure, check_name, check_portable_path};
use xxhash_rust::xxh3::xxh3_64;

use crate::checkout::LFS_CONVERSION;
use crate::git::{Blob, Difference, SUBMODULE_MODE};
use crate::manifest::Manifest;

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
    /// Set if an earlier run finished the commit without this version: the stored heads of the file
    /// at that commit. That run was of an earlier release, or had other local attributes.
    pub substitutes: Option<Vec<StoredVersion>>,
}

impl Node {
    pub fn is_pending(&self) -> bool {
        self.stored.is_none() && self.substitutes.is_none()
    }

    pub fn get_stored_heads(&self) -> &[StoredVersion] {
        self.substitutes.as_deref().unwrap_or(self.stored.as_slice())
    }

    /// Returns whether the store is known to have something else than git for this version.
    pub fn is_stale(&self) -> bool {
        let [head] = self.get_stored_heads() else {
            return self.substitutes.as_ref().is_some_and(|s| !s.is_empty() || self.blob.is_some());
        };
        let (Some(blob), Some(reference)) = (&self.blob, &head.reference) else {
            return self.blob.is_some() != head.reference.is_some();
        };
        reference.path.as_str().rsplit('/').next() != self.path.as_str().rsplit('/').next()
            || match &blob.derived_content {
                Some(content) => ContentHash::compute(content) != reference.content.hash,
                None => self.stored.is_none() || head.is_unconverted,
            }
    }
}

#[derive(Clone)]
pub(super) struct StoredVersion {
    pub id: VersionId,
    pub change: ChangeId,
    /// `None` for a deletion.
    pub reference: Option<VersionReference>,
    pub is_purged: bool,
    /// Whether it is a result of `find_unconverted_versions`.
    pub is_unconverted: bool,
}

impl StoredVersion {
    pub fn from_version(version: &Version) -> Self {
        let reference = VersionReference::from_version(version);
        Self {
            id: version.id,
            change: version.change,
            reference,
            is_purged: version.purged,
            is_unconverted: false,
        }
    }

    pub fn from_tree_version(version: &TreeVersion) -> Self {
        let &TreeVersion { id, change, size, storage_key, .. } = version;
        let reference = version.hash.map(|hash| VersionReference {
            path: version.path.clone(),
            id,
            content: Content { hash, size },
            storage_key,
        });
        Self { id, change, reference, is_purged: version.purged, is_unconverted: false }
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
    /// The ids of the blobs that have a purged version. They get no further one.
    pub purged_blob_ids: HashSet<String>,
    /// The parents of the first versions; see `Imported::foreign_deletions`.
    pub foreign_deletions: HashMap<String, VersionId>,
    /// The versions of each distinctive blob, by the hash of its id, oldest first.
    nodes_by_blob: HashMap<u64, Vec<NodeIndex>>,
    /// The folded paths that are a directory in some commit.
    directories: HashSet<String>,
    /// The folded paths that have a stale version.
    stale_keys: BTreeSet<String>,
}

impl History {
    pub fn new(prefix: &str, purged_blob_ids: HashSet<String>) -> Self {
        Self { prefix: prefix.into(), purged_blob_ids, ..Self::default() }
    }

    fn parse_path(&self, path: &[u8]) -> Result<FilePath, String> {
        let path = std::str::from_utf8(path).map_err(|_| "the path is not UTF-8")?;
        FilePath::parse(&[&self.prefix, path].concat()).map_err(|error| error.message)
    }

    /// Returns the path of `node` in git.
    pub fn get_git_path<'a>(&self, node: &'a Node) -> &'a str {
        &node.path.as_str()[self.prefix.len()..]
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

    /// Returns the entries that differ from `first_parent`, by folded path. It adds the files that
    /// collide with another path to `omitted_files`.
    fn convert_differences(
        &mut self,
        first_parent: &Manifest,
        mut differences: Vec<Difference>,
        omitted_files: &mut Vec<(FilePath, Blob)>,
    ) -> BTreeMap<String, TreeEntry> {
        self.link_lfs_renames(first_parent, &mut differences);
        for (path, blob) in first_parent.omitted_files.iter() {
            let path = &path.as_str().as_bytes()[self.prefix.len()..];
            if differences.iter().all(|difference| difference.path != path) {
                let blob = Some(blob.clone());
                differences.push(Difference { path: path.into(), blob, copied_from: None });
            }
        }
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
                    omitted_files.extend(blob.map(|blob| (path, blob)));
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
        for key in self.find_directory_collisions(first_parent, &entries) {
            let previous = first_parent.get_node(&key).map(|node| &self.nodes[node]);
            let previous = previous.and_then(|node| Some((node.path.clone(), node.blob.clone()?)));
            let file = entries.remove(&key).and_then(|entry| Some((entry.path, entry.blob?)));
            let (path, blob) = file.or(previous.clone()).expect("the key names a file");
            if let Some((path, _)) = previous {
                entries.insert(key, TreeEntry { path, blob: None, copied_from: None });
            }
            let message = "is also a directory, since paths ignore case";
            self.add_failure(&path.as_str().as_bytes()[self.prefix.len()..], message.into());
            omitted_files.push((path, blob));
        }
        entries
    }

    /// Returns the folded paths that are both a file and a directory once `entries` are applied.
    fn find_directory_collisions(
        &mut self,
        first_parent: &Manifest,
        entries: &BTreeMap<String, TreeEntry>,
    ) -> BTreeSet<String> {
        let is_file = |key: &str| match entries.get(key) {
            Some(entry) => entry.blob.is_some(),
            None => first_parent.get_node(key).is_some_and(|node| self.nodes[node].blob.is_some()),
        };
        let mut collisions = BTreeSet::new();
        for key in entries.keys().filter(|key| is_file(key)) {
            if self.directories.contains(key) && first_parent.list_keys_under(key).any(is_file) {
                collisions.insert(key.clone());
            }
            for directory in key.match_indices('/').map(|(index, _)| &key[..index]) {
                self.directories.insert(directory.into());
                collisions.extend(is_file(directory).then(|| directory.into()));
            }
        }
        collisions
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

    /// Returns the distinct stored versions that `nodes` stand for.
    pub fn list_stored_heads(&self, nodes: &[NodeIndex]) -> Vec<StoredVersion> {
        let heads = nodes.iter().flat_map(|&node| self.nodes[node].get_stored_heads());
        let mut ids = HashSet::new();
        heads.filter(|head| ids.insert(head.id)).cloned().collect()
    }

    /// Reports the files of the last commit's `manifest` that the import leaves different from git.
    pub fn report_stale_files(&mut self, manifest: &Manifest) {
        let nodes = self.stale_keys.iter().filter_map(|key| manifest.get_node(key));
        for node in nodes.map(|node| &self.nodes[node]).filter(|node| node.is_stale()) {
            let message = "differs from git since an earlier import; importing one more commit, \
                           even an empty one, corrects it";
            let path = self.get_git_path(node).into();
            self.failures.insert(Failure { path, message: message.into() });
        }
    }

    /// Appends the versions of a commit to `nodes`, and returns its manifest. A merge gets a
    /// version only of the files that it changes or whose histories it joins. `stored_versions` are
    /// those that earlier runs saved for the commit. Unless it `is_complete`, it also replaces the
    /// stale versions of its parents.
    pub fn add_commit(
        &mut self,
        parents: &[Manifest],
        differences: Vec<Difference>,
        stored_versions: &HashMap<String, StoredVersion>,
        is_complete: bool,
    ) -> Manifest {
        let mut manifest = parents.first().cloned().unwrap_or_default();
        let mut omitted_files = Vec::new();
        let mut entries = self.convert_differences(&manifest, differences, &mut omitted_files);
        for key in stored_versions.keys().chain(self.stale_keys.iter().take_while(|_| !is_complete))
        {
            let Some(node) = manifest.get_node(key).map(|node| &self.nodes[node]) else { continue };
            let (path, blob) = (node.path.clone(), node.blob.clone());
            entries.entry(key.clone()).or_insert(TreeEntry { path, blob, copied_from: None });
        }
        for (path, _) in &omitted_files {
            if stored_versions.contains_key(path.get_folded()) {
                let deletion = TreeEntry { path: path.clone(), blob: None, copied_from: None };
                entries.entry(path.get_folded().into()).or_insert(deletion);
            }
        }
        manifest.omitted_files = omitted_files.into();
        for other in parents.iter().skip(1) {
            for key in other.list_differing_keys(&parents[0]) {
                let own = parents[0].get_node(key);
                let node = &self.nodes[own.or(other.get_node(key)).expect("one parent has it")];
                let (path, blob) = (node.path.clone(), own.and(node.blob.clone()));
                entries.entry(key.into()).or_insert(TreeEntry { path, blob, copied_from: None });
            }
        }
        for (key, TreeEntry { path, mut blob, copied_from }) in entries {
            let mut heads = self.find_heads(&key, parents);
            let stored = stored_versions.get(&key).cloned();
            if let [head] = heads[..]
                && stored.is_none()
                && (is_complete || !self.nodes[head].is_stale())
                && self.nodes[head].blob == blob
                && (blob.is_none() || self.nodes[head].path == path)
            {
                manifest.set_node(&key, head);
                continue;
            }
            // The first parent is the base of the delta, so it should have content.
            heads.sort_by_key(|&head| self.nodes[head].blob.is_none());
            let is_new = heads.iter().all(|&head| self.nodes[head].blob.is_none());
            if stored.as_ref().is_some_and(|stored| stored.is_purged) {
                self.purged_blob_ids.extend(blob.as_ref().map(|blob| blob.id.clone()));
            } else if stored.as_ref().is_none_or(|stored| stored.reference.is_none())
                && blob.take_if(|blob| self.purged_blob_ids.contains(&blob.id)).is_some()
            {
                if !is_complete {
                    let message = "is left out, because its content was purged".into();
                    self.add_failure(&path.as_str().as_bytes()[self.prefix.len()..], message);
                }
                if is_new && stored.is_none() && heads.len() < 2 {
                    heads.iter().for_each(|&head| manifest.set_node(&key, head));
                    continue;
                }
            }
            let copied_from = copied_from.filter(|_| is_new && blob.is_some());
            manifest.set_node(&key, self.nodes.len());
            if let Some(blob) = blob.as_ref().filter(|blob| blob.is_distinctive()) {
                let nodes = self.nodes_by_blob.entry(xxh3_64(blob.id.as_bytes())).or_default();
                nodes.push(self.nodes.len());
            }
            let substitutes =
                (is_complete && stored.is_none()).then(|| self.list_stored_heads(&heads));
            let node = Node { path, parents: heads, blob, copied_from, stored, substitutes };
            self.stale_keys.extend(node.is_stale().then_some(key));
            self.nodes.push(node);
        }
        manifest
    }
}
