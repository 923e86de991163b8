//! The files of the cluster below one prefix, by key.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::rc::Rc;

use bytes::Bytes;
use deltastore_client::{Result, TEXT_BYTES_MAX, VersionReference, ignore_error, is_text};
use deltastore_model::{ChangeId, ErrorCode, FilePath, VersionId, fold_path};

use crate::names::{IGNORE_FILE, LOCKABLE_FILE};
use crate::paths::{list_directories, spell_key};
use crate::prefix::Prefix;
use crate::remote::rights::Rights;
use crate::remote::{Cluster, map_concurrently};
use crate::selection::Selection;
use crate::state::file::{Head, HeadsByKey};
use crate::state::setting::{InheritedFiles, PatternFile};
use crate::working_copy::ignore::PATTERN_FILE_BYTES_MAX;

/// The versions of one change that have a copy source, by the id of that source.
pub type Copies = HashMap<VersionId, (FilePath, VersionId)>;

/// What one command asks the cluster.
pub struct Depot<'a> {
    pub(crate) cluster: &'a dyn Cluster,
    pub(crate) prefix: Prefix,
    pub(crate) copies_by_change: RefCell<HashMap<ChangeId, Rc<Copies>>>,
}

impl<'a> Depot<'a> {
    pub(crate) fn new(cluster: &'a dyn Cluster, prefix: Prefix) -> Self {
        Self { cluster, prefix, copies_by_change: RefCell::default() }
    }

    pub(crate) async fn fetch_rights(&self) -> Result<Rights> {
        Ok(Rights::new(&self.prefix, self.cluster.get_identity().await?))
    }

    pub(crate) async fn fetch_heads(&self, key: &str) -> Result<Vec<Head>> {
        Ok(self
            .prefix
            .convert_heads(&self.cluster.get_heads(&self.prefix.get_key_path(key)?).await?))
    }

    /// Returns the heads of one file in the tree at `number`.
    pub(crate) async fn read_heads_at(&self, key: &str, number: u64) -> Result<Vec<Head>> {
        let heads = self.cluster.get_heads_at(&self.prefix.get_key_path(key)?, number).await?;
        Ok(self.prefix.convert_versions(&heads))
    }

    /// Returns the files of the tree at `number` whose keys start with `key_prefix`; with `start`,
    /// only those that differ from the tree at that number.
    pub(crate) async fn read_tree(
        &self,
        key_prefix: &str,
        start: Option<u64>,
        number: u64,
    ) -> Result<HeadsByKey> {
        let prefix = self.prefix.join_key(key_prefix);
        let index_file = |path, heads: Vec<_>| {
            (self.prefix.get_key(&path), self.prefix.convert_versions(&heads))
        };
        let Some(start) = start else {
            let files = self.cluster.get_tree(&prefix, number).await?;
            return Ok(files.into_iter().map(|file| index_file(file.path, file.heads)).collect());
        };
        let files = self.cluster.compare_trees(&prefix, start, number).await?;
        Ok(files.into_iter().map(|file| index_file(file.path, file.to)).collect())
    }

    /// Returns the heads of the files whose keys start with `start`, and the feed cursor.
    pub(crate) async fn list_heads(&self, start: &str) -> Result<(HeadsByKey, Option<String>)> {
        let listing = self.cluster.list_files(&self.prefix.join_key(start)).await?;
        Ok((self.prefix.index_heads(&listing.files), listing.feed_cursor))
    }

    /// Returns the content of `version`, or `None` if it is not text.
    pub(crate) async fn read_text(&self, version: &VersionReference) -> Result<Option<Bytes>> {
        if version.content.size > TEXT_BYTES_MAX {
            return Ok(None);
        }
        Ok(Some(self.cluster.read_bytes(version).await?).filter(|bytes| is_text(bytes)))
    }

    /// Returns the ignore and lockable files above the prefix and above the `included` directories.
    pub(crate) async fn fetch_inherited_files(
        &self,
        included: &Selection,
    ) -> Result<InheritedFiles> {
        let prefix = fold_path(self.prefix.as_str());
        let roots = Vec::from_iter(included.list_roots().map(|root| format!("{prefix}{root}")));
        let directories =
            roots.iter().flat_map(|root| list_directories(root.trim_end_matches('/'))).collect();
        let (lockable_files, ignore_files) = futures::try_join!(
            fetch_pattern_files(self, &directories, LOCKABLE_FILE),
            fetch_pattern_files(self, &directories, IGNORE_FILE),
        )?;
        Ok(InheritedFiles { lockable_files, ignore_files })
    }
}

/// Returns the newest head of each readable file `name` in `directories`.
async fn fetch_pattern_files(
    depot: &Depot<'_>,
    directories: &BTreeSet<&str>,
    name: &str,
) -> Result<Vec<PatternFile>> {
    let fetch_file = async |directory: &&str| {
        let prefix = format!("{directory}/");
        let heads = depot
            .cluster
            .get_heads(&FilePath::parse(&spell_key(&format!("{prefix}{name}")))?)
            .await;
        let heads = ignore_error(heads, ErrorCode::Forbidden)?.unwrap_or_default();
        let newest = heads.iter().max_by_key(|head| (!head.deleted, head.time));
        match newest.and_then(VersionReference::from_version) {
            Some(version) if version.content.size <= PATTERN_FILE_BYTES_MAX => {
                Ok(Some(PatternFile {
                    prefix,
                    content: depot.cluster.read_bytes(&version).await?.into(),
                }))
            }
            _ => Ok(None),
        }
    };
    Ok(map_concurrently(directories, fetch_file).await?.into_iter().flatten().collect())
}
