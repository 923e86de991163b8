//! The files of a tree, by key.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltastore_client::{ListedFile, Result, Tree, Version, ignore_error};
use deltastore_model::{ErrorCode, FilePath};
use futures::stream::{self, LocalBoxStream};
use futures::{StreamExt, TryStreamExt};

use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::map_concurrently;
use crate::state::file::HeadsByKey;

/// Batches of files in key order, with the deleted ones.
pub type HeadStream = LocalBoxStream<'static, Result<HeadsByKey>>;

/// The listings of prefixes that have started, at most.
const OPEN_LISTING_COUNT: usize = 8;

/// Returns those of `prefixes`, which are in order, that start with no other.
pub fn list_disjoint_prefixes<'a>(prefixes: impl IntoIterator<Item = &'a str>) -> Vec<String> {
    let mut disjoint = Vec::from_iter(prefixes.into_iter().map(String::from));
    disjoint.dedup_by(|later, earlier| later.starts_with(&**earlier));
    disjoint
}

/// The newest of the current heads is decided by time, and that of a fixed tree by its order.
fn index_files(prefix: &Prefix, is_current: bool, files: &[ListedFile]) -> HeadsByKey {
    if is_current {
        return prefix.index_heads(files);
    }
    let index_file =
        |file: &ListedFile| (prefix.get_key(&file.path), prefix.convert_versions(&file.heads));
    files.iter().map(index_file).collect()
}

impl Depot<'_> {
    /// Returns the heads of each of `paths`, which may be above the prefix, in the tree at `number`.
    pub(crate) async fn read_heads_at(
        &self,
        paths: &[FilePath],
        number: u64,
    ) -> Result<Vec<Vec<Version>>> {
        let depot_name = self.prefix.as_str().split_inclusive('/').next().unwrap_or_default();
        let files =
            self.cluster.get_tree_files(&Tree::at_number(depot_name, number), paths).await?;
        Ok(files.into_iter().map(|file| file.heads).collect())
    }

    /// Like `read_heads_at`. An unreadable file has no heads.
    pub(crate) async fn read_visible_heads_at(
        &self,
        paths: &[String],
        number: u64,
    ) -> Result<Vec<Vec<Version>>> {
        let paths = paths.iter().map(|path| Ok(FilePath::parse(path)?));
        let paths = paths.collect::<Result<Vec<_>>>()?;
        let read_batch = async |paths: &[FilePath]| {
            ignore_error(self.read_heads_at(paths, number).await, ErrorCode::Forbidden)
        };
        match read_batch(&paths).await? {
            Some(heads) => Ok(heads),
            None => {
                let batches = map_concurrently(paths.chunks(1), read_batch).await?.into_iter();
                Ok(batches.map(|batch| batch.unwrap_or_default().concat()).collect())
            }
        }
    }

    /// Lists the files of `tree` whose keys start with one of `prefixes`, which are disjoint and in order.
    pub(crate) fn stream_heads(&self, tree: &Tree, prefixes: &[String]) -> HeadStream {
        let shared = Arc::new(tree.clone());
        let open_listing =
            |start: &String| self.cluster.stream_tree(shared.clone(), self.prefix.join_key(start));
        let listings = stream::iter(Vec::from_iter(prefixes.iter().map(open_listing)));
        let (prefix, is_current) = (self.prefix.clone(), tree.feed_cursor.is_some());
        let started = listings.map(StreamExt::into_future).buffered(OPEN_LISTING_COUNT);
        let batches = started.flat_map(|(first, rest)| stream::iter(first).chain(rest));
        batches.map_ok(move |files| index_files(&prefix, is_current, &files)).boxed_local()
    }

    /// Like `stream_heads`, for `keys` and the files that may differ from the tree at `number`.
    pub(crate) async fn list_changed_heads(
        &self,
        (number, keys): (u64, BTreeSet<&String>),
        tree: &Tree,
        prefixes: &[String],
    ) -> Result<HeadsByKey> {
        let mut from = Tree::at_number(self.prefix.as_str(), number);
        for key in keys {
            let path = self.prefix.get_key_path(key)?;
            from.overrides.insert(path.get_folded().into(), ListedFile { path, heads: Vec::new() });
        }
        let list_files = async |start: &String| {
            self.cluster.list_changed_files(&from, tree, &self.prefix.join_key(start)).await
        };
        let (lists, is_current) =
            (map_concurrently(prefixes, list_files).await?, tree.feed_cursor.is_some());
        Ok(lists
            .into_iter()
            .flat_map(|files| index_files(&self.prefix, is_current, &files))
            .collect())
    }
}
