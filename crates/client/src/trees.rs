//! Trees: the heads, a change number or a tag. Each is a numbered tree, whose pages any node serves,
//! and the few files that differ from it.

mod comparison;
mod directories;
mod overlay;
mod pages;

use std::collections::BTreeMap;

use deltastore_model::api::{self, TreeBaseQuery, TreeBaseReply, TreePageQuery};
use deltastore_model::{ErrorCode, FilePath, PathPrefix, PathRange, PathSet, fold_path};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use hyper::Method;
use serde::{Deserialize, Serialize};

pub use self::directories::DirectoryListing;
use self::overlay::{FileMap, apply_overrides, index_files, select_under};
use self::pages::SharedBase;
use crate::catalog::{get_prefix_route, restart_on_expiry};
use crate::transport::Request;
use crate::{Client, DepotPosition, ListedFile, Result, Tag};

/// The batches that `stream_tree` fetches ahead of its reader.
const PREFETCHED_BATCH_COUNT: usize = 4;
/// The included directories of a tag that are requested at a time.
const ROOT_CONCURRENCY: usize = 8;

/// Names a tree of a depot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Revision {
    Number(u64),
    Tag(String),
}

impl std::fmt::Display for Revision {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Number(number) => write!(formatter, "change {number}"),
            Self::Tag(name) => write!(formatter, "tag {name}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TreeSelector {
    /// One state of this site that includes every save that it has acknowledged.
    Heads,
    Number(u64),
    Tag(String),
}

impl From<Revision> for TreeSelector {
    fn from(revision: Revision) -> Self {
        match revision {
            Revision::Number(number) => Self::Number(number),
            Revision::Tag(name) => Self::Tag(name),
        }
    }
}

/// An immutable set of files under one prefix. The heads of a numbered file come newest last. In a
/// tag, a file with several heads stands for the last one with content.
#[derive(Clone, Debug, Default)]
pub struct Tree {
    pub prefix: String,
    pub position: DepotPosition,
    /// By folded path, at least the files that differ from the tree at `position`: those of later or
    /// unnumbered saves, or the lines of a tag. A file without heads is absent.
    pub overrides: BTreeMap<String, ListedFile>,
    /// For the heads, the position of this state in the feed of `prefix`.
    pub feed_cursor: Option<String>,
    /// The tag, without entries. It takes only the numbered files under its prefix and includes.
    pub tag: Option<Tag>,
    /// Whether the token's rights hide, or may hide, files.
    pub is_partial: bool,
    /// Whether `rebase_tree` and the listings of directories request the `proof` of each version.
    pub requests_proofs: bool,
}

fn has_content(file: &ListedFile) -> bool {
    file.heads.iter().any(|head| !head.deleted)
}

/// Returns the prefix of the paths that have both prefixes, if there are any.
fn intersect_prefixes<'a>(left: &'a str, right: &'a str) -> Option<&'a str> {
    let [folded_left, folded_right] = [left, right].map(fold_path);
    match folded_left.starts_with(&folded_right) {
        true => Some(left),
        false => folded_right.starts_with(&folded_left).then_some(right),
    }
}

impl Tree {
    /// Returns the tree at `number` without a request, and so without its digest and `is_partial`.
    pub fn at_number(prefix: &str, number: u64) -> Self {
        let position = DepotPosition { number, digest: String::new() };
        Self { prefix: prefix.into(), position, ..Self::default() }
    }

    /// Returns the disjoint, ascending parts of `prefix` in which this tree takes the numbered files.
    fn list_roots<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a str> {
        let (tag_prefix, includes) = match &self.tag {
            Some(reply) => (&reply.tag.prefix, &reply.includes[..]),
            None => (&self.prefix, &[][..]),
        };
        let prefix = intersect_prefixes(prefix, &self.prefix);
        let roots = includes.iter().chain(includes.is_empty().then_some(tag_prefix));
        roots.filter_map(move |root| intersect_prefixes(prefix?, root))
    }

    /// Returns the paths at which this tree takes the numbered files.
    fn get_scope(&self) -> PathSet {
        self.list_roots(&self.prefix).map(|root| PathRange::for_prefix(&fold_path(root))).collect()
    }

    fn select_overrides(&self, prefix: &str) -> FileMap {
        let prefix = fold_path(prefix);
        select_under(&self.overrides, &prefix)
            .map(|(key, file)| (key.clone(), file.clone()))
            .collect()
    }
}

impl Client {
    async fn fetch_base(&self, query: &TreeBaseQuery) -> Result<Tree> {
        let request = Request::new(Method::GET, "/v1/tree/base").with_query(query);
        let request = request.with_header(api::header::PREFER, api::MESSAGES_ONCE_PREFERENCE);
        let (prefix, folded_prefix) = (query.prefix.clone(), PathPrefix::parse(&query.prefix)?);
        let TreeBaseReply { position, feed, tag, is_partial, rights_tag } = self
            .request_json(get_prefix_route(&folded_prefix), self.bind_rights(request, &prefix))
            .await?;
        self.pin_rights(&prefix, rights_tag)?;
        let mut tree = Tree { prefix, position, tag, is_partial, ..Tree::default() };
        if let Some(feed) = feed {
            let changes = self.finish_feed(&tree.prefix, feed).await?.ok_or_else(|| {
                ErrorCode::CursorExpired.with_message("a replica failed during the listing; retry")
            })?;
            tree.overrides = index_files(changes.files).collect();
            tree.feed_cursor = Some(changes.feed_cursor);
        }
        if let Some(Tag { tag, .. }) = &tree.tag
            && (tag.number.is_none() || tag.difference_count > 0)
        {
            let (prefix, tag) = (tree.prefix.clone(), query.tag.clone());
            let query = TreePageQuery { prefix, tag, ..Default::default() };
            tree.overrides = self.collect_pages(query).await?;
        }
        Ok(tree)
    }

    /// Fixes the tree of `selector` under `prefix`, which names one depot. The cost follows its overrides.
    pub async fn open_tree(&self, prefix: &str, selector: &TreeSelector) -> Result<Tree> {
        let mut query = TreeBaseQuery { prefix: prefix.into(), number: None, tag: None };
        match selector {
            TreeSelector::Heads => {}
            TreeSelector::Number(number) => query.number = Some(*number),
            TreeSelector::Tag(name) => query.tag = Some(name.clone()),
        }
        restart_on_expiry(|| self.fetch_base(&query)).await
    }

    /// Returns a tree with the files of `tree`, whose number is the shared one. So it has more
    /// overrides, and its directories are the pages that other clients request too.
    pub async fn rebase_tree(&self, tree: &Tree) -> Result<Tree> {
        let (prefix, number) = (&tree.prefix, tree.position.number);
        let SharedBase { number, mut overrides, .. } =
            self.fetch_shared_base(prefix, number, tree.requests_proofs).await?;
        let scope = tree.get_scope();
        overrides.retain(|key, _| scope.contains(key));
        let mut tree = tree.clone();
        overrides.append(&mut tree.overrides);
        Ok(Tree { position: DepotPosition { number, digest: String::new() }, overrides, ..tree })
    }

    /// Yields nonempty batches of the files of `tree` under `prefix`, in order of their folded paths.
    /// It fetches a few batches ahead, in a task of its own.
    pub fn stream_tree(
        &self,
        tree: &Tree,
        prefix: &str,
        includes_deleted: bool,
    ) -> BoxStream<'static, Result<Vec<ListedFile>>> {
        let (client, number) = (self.clone(), tree.position.number);
        let open_root = move |root: String| {
            let client = client.clone();
            async move { client.stream_numbered_files(&root, number).await }
        };
        let roots = Vec::from_iter(tree.list_roots(prefix).map(String::from));
        let batches = stream::iter(roots).map(open_root).buffered(ROOT_CONCURRENCY).try_flatten();
        let select_files = move |mut files: Vec<ListedFile>| {
            files.retain(|file| has_content(file) || includes_deleted && !file.heads.is_empty());
            future::ok((!files.is_empty()).then_some(files))
        };
        let batches = apply_overrides(batches, tree.select_overrides(prefix));
        let (sender, receiver) = futures::channel::mpsc::channel(PREFETCHED_BATCH_COUNT);
        let forward = batches.try_filter_map(select_files).map(Ok).forward(sender);
        // The task ends once the receiver is dropped. Its panic must not look like the tree's end.
        let join = deltastore_system::join_task(tokio::spawn(forward));
        receiver.chain(stream::once(join).filter_map(|_| future::ready(None))).boxed()
    }

    /// Returns each of `paths`, which are readable, with its heads in `tree`; none if it is absent.
    pub async fn get_tree_files(&self, tree: &Tree, paths: &[FilePath]) -> Result<Vec<ListedFile>> {
        let (scope, number) = (tree.get_scope(), tree.position.number);
        let is_numbered = |path: &&FilePath| {
            let key = path.get_folded();
            number > 0 && scope.contains(key) && !tree.overrides.contains_key(key)
        };
        let numbered_paths = Vec::from_iter(paths.iter().filter(is_numbered));
        let mut numbered = self.fetch_numbered_files(&numbered_paths, number).await?.into_iter();
        let get_file = |path: &FilePath| {
            let file = match is_numbered(&path) {
                true => numbered.next(),
                false => tree.overrides.get(path.get_folded()).cloned(),
            };
            file.unwrap_or_else(|| ListedFile { path: path.clone(), heads: Vec::new() })
        };
        Ok(paths.iter().map(get_file).collect())
    }

    /// Returns every file under `prefix` that may differ between `from` and `to`, with its heads in `to`,
    /// in order of the folded paths. Of `from` it reads only the number and the paths of the overrides,
    /// so it does not list the numbered files that `from` omits only because it is a partial tag.
    pub async fn list_changed_files(
        &self,
        from: &Tree,
        to: &Tree,
        prefix: &str,
    ) -> Result<Vec<ListedFile>> {
        let numbers = [from.position.number, to.position.number];
        let fetch_root =
            |root: String| async move { self.fetch_difference(&root, numbers, false).await };
        let roots = Vec::from_iter(to.list_roots(prefix).map(String::from));
        let mut differences = stream::iter(roots).map(fetch_root).buffered(ROOT_CONCURRENCY);
        let mut files = FileMap::new();
        while let Some(mut difference) = differences.try_next().await? {
            files.append(&mut difference);
        }
        files.extend(to.select_overrides(prefix));
        let folded_prefix = fold_path(prefix);
        let reverted = select_under(&from.overrides, &folded_prefix);
        let reverted = reverted.filter(|(key, _)| !files.contains_key(*key));
        let paths = Vec::from_iter(reverted.map(|(_, file)| file.path.clone()));
        files.extend(index_files(self.get_tree_files(to, &paths).await?));
        Ok(files.into_values().collect())
    }

    /// Returns the files under `prefix` in the tree at `number`, in order of their folded paths.
    /// The newest head of a file is the last.
    pub async fn get_tree(
        &self,
        prefix: &str,
        number: u64,
        includes_deleted: bool,
    ) -> Result<Vec<ListedFile>> {
        self.stream_tree(&Tree::at_number(prefix, number), prefix, includes_deleted)
            .try_concat()
            .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file system's threads run these futures, so this must compile.
    #[expect(dead_code)]
    fn check_futures_are_send(client: &Client, tree: &Tree) -> impl Send {
        async move {
            let _ = client.open_tree("", &TreeSelector::Heads).await;
            let _ = client.list_directory(tree, "").await;
            let _ = client.list_changed_files(tree, tree, "").await;
            let _ = client.get_tree("", 0, false).await;
        }
    }
}
