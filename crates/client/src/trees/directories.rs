//! One level of a tree, at a cost that follows the entries of that directory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::api::TreePageQuery;
use deltastore_model::{ErrorCode, fold_path};
use futures::TryStreamExt;

use super::overlay::{FileMap, select_under};
use super::{Tree, has_content};
use crate::{Client, ListedFile, Result};

/// The entries of a directory that have content.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DirectoryListing {
    /// In order of their folded paths.
    pub files: Vec<ListedFile>,
    /// Their last segments as most files of each spell them, in order of their folded names.
    pub subdirectories: Vec<String>,
}

/// Returns the prefix of `path` with `segment_count` segments and a `/`, if the file lies below that.
fn find_directory(path: &str, segment_count: usize) -> Option<&str> {
    path.match_indices('/').nth(segment_count - 1).map(|(end, _)| &path[..=end])
}

/// Returns the segment `depth`, from 1, of the path of the newest head of `file` with content.
fn find_name(file: &ListedFile, depth: usize) -> Option<String> {
    let head = file.heads.iter().rfind(|head| !head.deleted)?;
    head.path.as_str().split('/').nth(depth - 1).map(String::from)
}

impl Client {
    /// Returns the name that most files under `directory` give it, and the smallest of equally frequent ones.
    async fn find_common_name(&self, tree: &Tree, directory: &str) -> Result<Option<String>> {
        let (depth, mut counts) = (directory.matches('/').count(), BTreeMap::<_, u64>::new());
        let mut batches = self.stream_tree(tree, directory, false);
        while let Some(files) = batches.try_next().await? {
            for name in files.iter().filter_map(|file| find_name(file, depth)) {
                *counts.entry(name).or_default() += 1;
            }
        }
        Ok(counts.into_iter().min_by_key(|(_, count)| Reverse(*count)).map(|(name, _)| name))
    }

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
        // A page has each spelling of a subdirectory.
        let mut spellings = BTreeMap::<String, BTreeSet<String>>::new();
        let mut listing = DirectoryListing::default();
        let overrides = select_under(&tree.overrides, &folded_directory);
        let mut candidates = Vec::from_iter(overrides.map(|(_, file)| file.clone()));
        let (mut searched, mut replaced_names) = (BTreeSet::new(), Vec::new());
        for (key, file) in files {
            let replacement = tree.overrides.get(&key);
            if replacement.is_none() && scope.contains(&key) {
                candidates.push(file);
            } else if let Some(subdirectory) = find_directory(file.path.as_str(), depth)
                && replacement.and_then(|other| find_name(other, depth)) != find_name(&file, depth)
                && searched.insert(subdirectory.to_owned())
            {
                // The file may stand for others with its spelling.
                let folded_subdirectory = fold_path(&subdirectory[..subdirectory.len() - 1]);
                replaced_names.push((folded_subdirectory, find_name(&file, depth)));
                candidates.extend(self.find_first_file(tree, subdirectory).await?);
            }
        }
        candidates.sort_by(|left, right| left.path.get_folded().cmp(right.path.get_folded()));
        for file in candidates.into_iter().filter(has_content) {
            match find_directory(file.path.get_folded(), depth) {
                Some(key) => {
                    let names = spellings.entry(key[..key.len() - 1].into()).or_default();
                    names.extend(find_name(&file, depth));
                }
                None => listing.files.push(file),
            }
        }
        for (key, name) in replaced_names {
            spellings.entry(key).and_modify(|names| names.extend(name));
        }
        for names in spellings.into_values() {
            listing.subdirectories.extend(match names.first() {
                Some(name) if names.len() > 1 => {
                    self.find_common_name(tree, &format!("{directory}{name}/")).await?
                }
                name => name.cloned(),
            });
        }
        Ok(listing)
    }
}
