//! One level of a tree, at a cost that follows the entries of that directory.

use std::collections::BTreeMap;

use deltastore_model::api::TreePageQuery;
use deltastore_model::{ErrorCode, FilePath, fold_path};
use futures::TryStreamExt;

use super::overlay::{FileMap, select_under};
use super::{Tree, has_content};
use crate::{Client, ListedFile, Result};

/// The entries of a directory that have content.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DirectoryListing {
    /// In order of their folded paths.
    pub files: Vec<ListedFile>,
    /// Their last segments as the first file of each spells them, in order of their folded names.
    pub subdirectories: Vec<String>,
}

/// Returns the prefix of `path` with `segment_count` segments and a `/`, if the file lies below that.
fn find_directory(path: &str, segment_count: usize) -> Option<&str> {
    path.match_indices('/').nth(segment_count - 1).map(|(end, _)| &path[..=end])
}

impl Client {
    /// Returns the first file with content under `directory`.
    async fn find_first_file(&self, tree: &Tree, directory: &str) -> Result<Option<ListedFile>> {
        let batch = self.stream_tree(tree, directory, false).try_next().await?;
        Ok(batch.and_then(|files| files.into_iter().next()))
    }

    /// Lists `directory`, which ends with `/`. It is empty if `tree` has no file under it.
    pub async fn list_directory(&self, tree: &Tree, directory: &str) -> Result<DirectoryListing> {
        if !directory.ends_with('/') {
            let message = format!("directory={directory:?} does not end with '/'");
            return Err(ErrorCode::InvalidPath.with_message(message).into());
        }
        let (scope, number) = (tree.get_scope(), tree.position.number);
        let mut files = FileMap::new();
        if number > 0 && tree.list_roots(directory).next().is_some() {
            let prefix = directory.into();
            let query = TreePageQuery { prefix, number, shallow: true, ..Default::default() };
            files = self.collect_pages(query).await?;
        }
        let (folded_directory, depth) = (fold_path(directory), directory.split('/').count());
        let mut first_paths = BTreeMap::<String, FilePath>::new();
        let mut listing = DirectoryListing::default();
        let overrides = select_under(&tree.overrides, &folded_directory);
        let mut candidates = Vec::from_iter(overrides.map(|(_, file)| file.clone()));
        for (key, file) in files {
            let replacement = tree.overrides.get(&key);
            if replacement.is_none() && scope.contains(&key) {
                candidates.push(file);
            } else if !replacement.is_some_and(has_content)
                && let Some(subdirectory) = find_directory(file.path.as_str(), depth)
            {
                candidates.extend(self.find_first_file(tree, subdirectory).await?);
            }
        }
        candidates.sort_by(|left, right| left.path.get_folded().cmp(right.path.get_folded()));
        for file in candidates.into_iter().filter(has_content) {
            match find_directory(file.path.get_folded(), depth) {
                Some(key) => {
                    _ = first_paths.entry(key[..key.len() - 1].into()).or_insert(file.path)
                }
                None => listing.files.push(file),
            }
        }
        let names = first_paths.values().filter_map(|path| path.as_str().split('/').nth(depth - 1));
        listing.subdirectories.extend(names.map(String::from));
        Ok(listing)
    }
}
