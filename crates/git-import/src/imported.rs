//! What earlier runs imported to a prefix, found from the attributes of its versions.

use std::collections::HashMap;

use deltastore_client::{Client, ListOptions, Result, Version};
use deltastore_workspace::CONCURRENT_REQUEST_COUNT;
use futures::{StreamExt, TryStreamExt, stream};

use crate::history::{Node, StoredVersion};

pub(super) const COMMIT_ATTRIBUTE: &str = "git_commit";
/// Marks the copies with which a branch starts. The value is the branch's folded prefix, hashed.
pub(super) const BRANCH_POINT_ATTRIBUTE: &str = "git_branch_point";

pub(super) fn hash_prefix(prefix: &str) -> String {
    blake3::hash(deltastore_model::fold_path(prefix).as_bytes()).to_hex()[..16].into()
}

#[derive(Default)]
pub(super) struct Imported {
    /// By commit and folded path.
    pub versions: HashMap<String, HashMap<String, StoredVersion>>,
    pub branch_point: Option<String>,
}

impl Imported {
    pub async fn fetch(client: &Client, prefix: &str) -> Result<Self> {
        let options = ListOptions { includes_deleted: true, ..ListOptions::default() };
        let files = client.list_files(prefix, &options).await?.files;
        let prefix_hash = &hash_prefix(prefix);
        stream::iter(&files)
            .map(|file| client.get_log(&file.path, None))
            .buffer_unordered(CONCURRENT_REQUEST_COUNT)
            .try_fold(Self::default(), async |mut imported, log| {
                log.iter().for_each(|version| imported.add_version(version, prefix_hash));
                Ok(imported)
            })
            .await
    }

    fn add_version(&mut self, version: &Version, prefix_hash: &String) {
        let Some(commit) = version.attributes.get(COMMIT_ATTRIBUTE) else { return };
        if version.attributes.get(BRANCH_POINT_ATTRIBUTE) == Some(prefix_hash) {
            self.branch_point = Some(commit.clone());
        }
        let versions = self.versions.entry(commit.clone()).or_default();
        versions.insert(version.path.get_folded().into(), StoredVersion::from_version(version));
    }

    pub fn find_version(&self, commit: &str, node: &Node) -> Option<StoredVersion> {
        self.versions.get(commit)?.get(node.path.get_folded()).cloned()
    }
}
