//! One level of a tree, at a cost that follows the entries of that directory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use deltastore_model::api::TreePageQuery;
use deltastore_model::{ErrorCode, fold_path};
use futures::TryStreamExt;

use super::overlay::{merge_batch, select_under};
use super::{Tree, has_content};
use crate::{Client, ListedFile, Result};

/// The entries of a directory that have content.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DirectoryListing {
    /// In order of their folded paths.
    pub files: Vec<ListedFile>,
    /// Their last segments as most files of each spell them, in order of their folded names.
    pub subdirectories: Vec<String>,
    /// Empty, or from `list_subtree` the listing of each of `subdirectories`.
    pub sublistings: Vec<Self>,
}

/// Returns the prefix of `path` with `segment_count` segments and a `/`, if the file lies below that.
fn find_directory(path: &str, segment_count: usize) -> Option<&str> {
    let mut separators = path.bytes().enumerate().filter(|(_, byte)| *byte == b'/');
    separators.nth(segment_count - 1).map(|(end, _)| &path[..=end])
}

/// Returns the segment `depth`, from 1, of the path of the newest head of `file` with content.
fn find_name(file: &ListedFile, depth: usize) -> Option<&str> {
    let head = file.heads.iter().rfind(|head| !head.deleted)?;
    head.path.as_str().split('/').nth(depth - 1)
}

/// Returns those of `files` with content that decide a listing whose entries are the segments `depth`.
/// Of adjacent files that spell their subdirectory alike, that is the first.
fn select_representatives<'a>(
    files: impl Iterator<Item = &'a ListedFile>,
    depth: usize,
) -> impl Iterator<Item = &'a ListedFile> {
    let mut previous_directory = None;
    files.filter(move |file| {
        let Some(head) = file.heads.iter().rfind(|head| !head.deleted) else { return false };
        let directory = find_directory(head.path.as_str(), depth);
        directory.is_none() || previous_directory.replace(directory) != Some(directory)
    })
}

/// Counts the files that give one directory each name.
#[derive(Default)]
struct NameCounts(BTreeMap<String, u64>);

impl NameCounts {
    fn add_files(&mut self, files: &[ListedFile], depth: usize) {
        let heads = files.iter().filter_map(|file| file.heads.iter().rfind(|head| !head.deleted));
        let mut paths = heads.map(|head| head.path.as_str()).peekable();
        while let Some(path) = paths.next() {
            let Some(directory) = find_directory(path, depth) else { continue };
            let name = directory.rsplit('/').nth(1).unwrap_or_default();
            let others = std::iter::from_fn(|| paths.next_if(|path| path.starts_with(directory)));
            *self.0.entry(name.into()).or_default() += 1 + others.count() as u64;
        }
    }

    /// Returns the most frequent name, and the smallest of equally frequent ones.
    fn select_common_name(self) -> Option<String> {
        self.0.into_iter().min_by_key(|(_, count)| Reverse(*count)).map(|(name, _)| name)
    }
}

/// Returns the listing of a directory whose entries are the segments `depth`. `files` are all files
/// with content under it, in order of their folded paths.
fn nest_files(files: Vec<ListedFile>, depth: usize) -> DirectoryListing {
    let (mut listing, mut sublistings) = (DirectoryListing::default(), BTreeMap::new());
    let mut files = files.into_iter().peekable();
    while let Some(first) = files.next() {
        let Some(prefix) = find_directory(first.path.get_folded(), depth).map(String::from) else {
            listing.files.push(first);
            continue;
        };
        let take_next = || files.next_if(|file| file.path.get_folded().starts_with(&prefix));
        let group = Vec::from_iter([first].into_iter().chain(std::iter::from_fn(take_next)));
        let mut counts = NameCounts::default();
        counts.add_files(&group, depth);
        let entry = counts.select_common_name().map(|name| (name, nest_files(group, depth + 1)));
        sublistings.extend(entry.map(|entry| (prefix[..prefix.len() - 1].to_owned(), entry)));
    }
    (listing.subdirectories, listing.sublistings) = sublistings.into_values().unzip();
    listing
}

impl Client {
    /// Returns the name that most files under `directory` give it.
    async fn find_common_name(&self, tree: &Tree, directory: &str) -> Result<Option<String>> {
        let (depth, mut counts) = (directory.matches('/').count(), NameCounts::default());
        let mut batches = self.stream_tree(tree, directory, false);
        while let Some(files) = batches.try_next().await? {
            counts.add_files(&files, depth);
        }
        Ok(counts.select_common_name())
    }

    /// Returns the first file with content under `directory`.
    async fn find_first_file(&self, tree: &Tree, directory: &str) -> Result<Option<ListedFile>> {
        let batch = self.stream_tree(tree, directory, false).try_next().await?;
        Ok(batch.and_then(|files| files.into_iter().next()))
    }

    /// Lists `directory`, which ends with `/`. It is empty if `tree` has no file under it.
    pub async fn list_directory(&self, tree: &Tree, directory: &str) -> Result<DirectoryListing> {
        self.fetch_listing(tree, directory, false).await
    }

    /// Like `list_directory`, with all `sublistings` if one page has the numbered files under `directory`.
    pub async fn list_subtree(&self, tree: &Tree, directory: &str) -> Result<DirectoryListing> {
        self.fetch_listing(tree, directory, true).await
    }

    async fn fetch_listing(
        &self,
        tree: &Tree,
        directory: &str,
        subtree: bool,
    ) -> Result<DirectoryListing> {
        if !directory.ends_with('/') {
            let message = format!("directory={directory:?} does not end with '/'");
            return Err(ErrorCode::InvalidPath.with_message(message).into());
        }
        let (scope, number) = (tree.get_scope(), tree.position.number);
        let (mut files, mut is_subtree) = (Vec::new(), false);
        if number > 0 && tree.list_roots(directory).next().is_some() {
            let (prefix, shallow, proofs) = (directory.into(), true, tree.requests_proofs);
            let query =
                TreePageQuery { prefix, number, shallow, subtree, proofs, ..Default::default() };
            (files, is_subtree) = self.fetch_directory(query).await?;
        }
        let (folded_directory, depth) = (fold_path(directory), directory.split('/').count());
        if is_subtree {
            files.retain(|file| scope.contains(file.path.get_folded()));
            let mut overrides = tree.select_overrides(directory).into_iter().peekable();
            files = merge_batch(files, &mut overrides);
            files.extend(overrides.map(|(_, file)| file));
            files.retain(has_content);
            return Ok(nest_files(files, depth));
        }
        // A page has each spelling of a subdirectory.
        let mut spellings = BTreeMap::<String, BTreeSet<String>>::new();
        let mut listing = DirectoryListing::default();
        let overrides = select_under(&tree.overrides, &folded_directory).map(|(_, file)| file);
        let mut candidates = Vec::from_iter(select_representatives(overrides, depth).cloned());
        let (mut searched, mut replaced_names) = (BTreeSet::new(), Vec::new());
        for file in files {
            let replacement = tree.overrides.get(file.path.get_folded());
            if replacement.is_none() && scope.contains(file.path.get_folded()) {
                candidates.push(file);
            } else if let Some(subdirectory) = find_directory(file.path.as_str(), depth)
                && replacement.and_then(|other| find_name(other, depth)) != find_name(&file, depth)
                && searched.insert(subdirectory.to_owned())
            {
                // The file may stand for others with its spelling.
                let folded_subdirectory = fold_path(&subdirectory[..subdirectory.len() - 1]);
                replaced_names
                    .push((folded_subdirectory, find_name(&file, depth).map(String::from)));
                candidates.extend(self.find_first_file(tree, subdirectory).await?);
            }
        }
        candidates.sort_by(|left, right| left.path.get_folded().cmp(right.path.get_folded()));
        for file in candidates.into_iter().filter(has_content) {
            match find_directory(file.path.get_folded(), depth) {
                Some(key) => {
                    let names = spellings.entry(key[..key.len() - 1].into()).or_default();
                    names.extend(find_name(&file, depth).map(String::from));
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
