//! What earlier runs imported to a prefix, found from the attributes of its numbered changes.
//!
//! The changes through one number are one state, and are durable. A run saves a change without a
//! number again, which gives the same versions.

use std::collections::{HashMap, HashSet};

use deltastore_client::{ChangeDetails, ChangesQuery, Client, Result, strip_directory};
use deltastore_model::api::ChangeDocument;
use deltastore_model::{Content, MERGE_TIME_ATTRIBUTE, VersionId, hash_import_prefix};
use deltastore_workspace::CONCURRENT_REQUEST_COUNT;
use futures::{StreamExt, TryStreamExt, stream};

use crate::history::StoredVersion;

pub(super) const COMMIT_ATTRIBUTE: &str = deltastore_model::GIT_COMMIT_ATTRIBUTE;
/// The `hash_import_prefix` of the import that saved a version. Releases through 0.3.0 did not set it.
pub(super) const PREFIX_ATTRIBUTE: &str = deltastore_model::GIT_PREFIX_ATTRIBUTE;
pub(super) const BRANCH_POINT_ATTRIBUTE: &str = deltastore_model::GIT_BRANCH_POINT_ATTRIBUTE;

pub(super) fn format_idempotency_key(commit: &str, change_index: usize, prefix: &str) -> String {
    format!("git-{commit}-{change_index}-{}", hash_import_prefix(prefix))
}

pub(super) struct ImportedCommit {
    /// The number of its first change.
    pub number: u64,
    pub has_merge_time: bool,
    /// Whether its last change is stored.
    pub is_complete: bool,
    pub has_prefix_attribute: bool,
    /// Whether it lacks `PREFIX_ATTRIBUTE`, and an import to a subdirectory could have saved it.
    pub may_be_nested: bool,
    /// By folded path.
    pub versions: HashMap<String, StoredVersion>,
}

#[derive(Default)]
pub(super) struct Imported {
    /// The number of the last change that was read.
    pub number: u64,
    pub commits: HashMap<String, ImportedCommit>,
    /// A commit of each folded path that has a version from an import to another prefix.
    pub foreign_commits: HashMap<String, String>,
    /// By folded path, the deletion with which such an import has left it, as when a submodule
    /// replaces a directory. Those paths are not in `foreign_commits`.
    pub foreign_deletions: HashMap<String, VersionId>,
    pub branch_point: Option<String>,
    /// Those of every version under the prefix, imported or not.
    pub purged_contents: HashSet<Content>,
    /// See `TipClaims`.
    pub tips: Vec<String>,
    /// The results of `claim_future_commits`.
    pub future_commits: HashMap<String, bool>,
}

/// Returns the changes under `prefix` with a number above `after`, oldest first.
pub(super) async fn list_changes(
    client: &Client,
    prefix: &str,
    after: u64,
) -> Result<Vec<ChangeDocument>> {
    let before = Some(client.get_current_position(prefix).await?.number + 1);
    let (prefix, after) = (prefix.into(), Some(after));
    let query = ChangesQuery { prefix, after, before, oldest_first: true, ..Default::default() };
    client.find_changes(query).await
}

impl Imported {
    /// Reads the versions of `changes`, which come from `list_changes`.
    pub async fn fetch(client: &Client, prefix: &str, changes: &[ChangeDocument]) -> Result<Self> {
        stream::iter(changes)
            .map(|change| client.get_change(prefix, change.number))
            .buffered(CONCURRENT_REQUEST_COUNT)
            .try_fold(Self::default(), async |mut imported, details| {
                imported.add_change(&details, prefix);
                Ok(imported)
            })
            .await
    }

    /// Takes the commits without `PREFIX_ATTRIBUTE` for those of an outer import, if all their
    /// files are deleted and none of them `is_known` to git.
    pub fn exclude_deleted_history(&mut self, is_known: impl Fn(&str) -> bool) {
        let mut commits =
            Vec::from_iter(self.commits.iter().filter(|(_, c)| !c.has_prefix_attribute));
        commits.sort_by_key(|(_, commit)| commit.number);
        let last_versions: HashMap<_, _> = commits.iter().flat_map(|(_, c)| &c.versions).collect();
        if last_versions.iter().all(|(key, version)| {
            version.reference.is_none() || self.foreign_deletions.contains_key(*key)
        }) && !commits.iter().any(|(id, _)| is_known(id))
        {
            for (key, version) in last_versions {
                self.foreign_deletions.entry(key.clone()).or_insert(version.id);
            }
            self.commits.retain(|_, commit| commit.has_prefix_attribute);
        }
    }

    pub fn mark_unconverted_versions(&mut self, ids: &HashSet<VersionId>) {
        for version in self.commits.values_mut().flat_map(|commit| commit.versions.values_mut()) {
            version.is_unconverted = ids.contains(&version.id);
        }
    }

    fn add_change(&mut self, ChangeDetails { change, versions, .. }: &ChangeDetails, prefix: &str) {
        self.number = change.number;
        let prefix_hash = &hash_import_prefix(prefix);
        let mut directories = (versions.iter())
            .map(|version| Some(strip_directory(&version.path, prefix).split_once('/')?.0));
        let first_directory = directories.next().flatten();
        let has_one_directory =
            first_directory.is_some() && directories.all(|other| other == first_directory);
        for version in versions {
            let hash = version.hash.filter(|_| version.purged);
            self.purged_contents.extend(hash.map(|hash| Content { hash, size: version.size }));
            let Some(id) = version.attributes.get(COMMIT_ATTRIBUTE) else { continue };
            let (key, owner) =
                (version.path.get_folded(), version.attributes.get(PREFIX_ATTRIBUTE));
            if owner.is_some_and(|owner| owner != prefix_hash) {
                if version.hash.is_some() {
                    self.foreign_commits.insert(key.into(), id.clone());
                } else {
                    self.foreign_commits.remove(key);
                    self.foreign_deletions.insert(key.into(), version.id);
                }
                continue;
            }
            if version.attributes.get(BRANCH_POINT_ATTRIBUTE) == Some(prefix_hash) {
                self.branch_point = Some(id.clone());
            }
            let commit = self.commits.entry(id.clone()).or_insert_with(|| ImportedCommit {
                number: change.number,
                has_merge_time: version.attributes.contains_key(MERGE_TIME_ATTRIBUTE),
                is_complete: false,
                has_prefix_attribute: owner.is_some(),
                may_be_nested: owner.is_none() && has_one_directory,
                versions: HashMap::new(),
            });
            commit.is_complete |= !change.is_incomplete;
            let entry = commit.versions.entry(key.into());
            entry.or_insert_with(|| StoredVersion::from_tree_version(version));
        }
    }
}
