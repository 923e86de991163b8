//! The tree of one commit, as indexes of versions.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::FilePath;
use xxhash_rust::xxh3::xxh3_64;

use crate::git::Blob;
use crate::history::NodeIndex;

const SHARD_COUNT: usize = 256;

#[derive(Clone)]
pub(super) struct Manifest {
    /// The version of each folded path. Commits share the shards that they do not change.
    shards: Vec<Arc<BTreeMap<Arc<str>, NodeIndex>>>,
    /// The files that are left out for as long as they collide with another path.
    pub omitted_files: Arc<[(FilePath, Blob)]>,
}

impl Default for Manifest {
    fn default() -> Self {
        let shards = std::iter::repeat_n(Arc::default(), SHARD_COUNT).collect();
        Self { shards, omitted_files: Arc::default() }
    }
}

impl Manifest {
    fn get_shard_index(key: &str) -> usize {
        xxh3_64(key.as_bytes()) as usize % SHARD_COUNT
    }

    pub fn get_node(&self, key: &str) -> Option<NodeIndex> {
        self.shards[Self::get_shard_index(key)].get(key).copied()
    }

    pub fn set_node(&mut self, key: &str, node: NodeIndex) {
        Arc::make_mut(&mut self.shards[Self::get_shard_index(key)]).insert(key.into(), node);
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        self.shards.iter().flat_map(|shard| shard.values().copied())
    }

    /// Returns the keys below the folded `directory`, which has no final `/`.
    pub fn list_keys_under(&self, directory: &str) -> impl Iterator<Item = &str> {
        // `0` is the character after `/`.
        let range = Arc::<str>::from(format!("{directory}/"))..format!("{directory}0").into();
        self.shards.iter().flat_map(move |shard| shard.range(range.clone()).map(|(key, _)| &**key))
    }

    /// Returns the keys for which `self` has a version that `other` does not have.
    pub fn list_differing_keys<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a str> {
        let shards = self.shards.iter().zip(&other.shards);
        shards.filter(|(own, other)| !Arc::ptr_eq(own, other)).flat_map(|(own, other)| {
            own.iter().filter(|(key, node)| other.get(*key) != Some(node)).map(|(key, _)| &**key)
        })
    }
}
