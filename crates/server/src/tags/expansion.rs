//! Merges the lines of a manifest with its base tree into the files of the tag.

use std::cmp::Ordering;
use std::pin::Pin;
use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::api::TagEntry;
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{ChangeNumber, ErrorCode, PathPrefix, PathSet, Result, has_conflict};
use deltastore_store::{ComparisonCursor, ComparisonQuery, FileSelection, TreeHead};
use futures::stream::{self, BoxStream, Peekable};
use futures::{Stream, StreamExt, TryStreamExt};

use super::{BaseTree, Manifest, ManifestLine, TagHasher};

/// A check of rights needs only one file.
const FIRST_PAGE_ENTRY_COUNT: usize = 64;

/// The ranges of one query. A stored tag may have any number of includes.
const QUERY_RANGE_COUNT_MAX: usize = 1024;

/// What to do with a file of the base tree whose heads differ in content or mode.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConflictPolicy {
    Refuse,
    TakeNewest,
}

impl ConflictPolicy {
    /// Returns the last of `heads` that is not a deletion, as a workspace does.
    pub fn select_head(self, mut heads: Vec<TreeHead>) -> Result<Option<TagEntry>> {
        let is_refused = self == Self::Refuse
            && heads.windows(2).any(|pair| {
                let attributes = [0, 1].map(|index| pair[index].entry.attributes.to_map());
                let hashes = pair.iter().map(|head| head.entry.content.map(|content| content.hash));
                has_conflict(hashes.zip(&attributes))
            });
        heads.sort_by_key(|head| head.entry.content.is_some());
        let Some(TreeHead { id, entry, .. }) = heads.pop() else { return Ok(None) };
        if is_refused {
            return Err(ErrorCode::MultipleHeads.with_message(format!(
                "path={:?} has {} unmerged heads; resolve them, or let the tag take the newest",
                entry.path,
                heads.len() + 1
            )));
        }
        Ok(TagEntry::new(id, entry))
    }
}

/// Yields the heads of each of `paths`, which are under `prefix`, in the tree at `number`.
fn stream_tree(
    node: Arc<Node>,
    prefix: PathPrefix,
    paths: PathSet,
    number: ChangeNumber,
) -> impl Stream<Item = Result<Vec<TreeHead>>> {
    let read_page = move |next: Option<Option<ComparisonCursor>>| {
        let (node, prefix, paths) = (node.clone(), prefix.clone(), paths.clone());
        async move {
            let Some(cursor) = next else { return Result::Ok(None) };
            let limit =
                if cursor.is_none() { FIRST_PAGE_ENTRY_COUNT } else { PAGE_ENTRY_COUNT_MAX };
            let selection = FileSelection::ChangedWithin(paths, cursor);
            let query = ComparisonQuery { prefix, numbers: [0, number], selection, limit };
            let page = node.compare_trees(query).await?;
            let files = stream::iter(page.files).map(|[_, heads]| Ok(heads));
            Ok(Some((files, page.next_cursor.map(Some))))
        }
    };
    stream::try_unfold((number > 0).then_some(None), read_page).try_flatten()
}

impl BaseTree {
    /// Yields the heads of each file within `paths`, deleted or not, in order of their folded paths.
    pub(super) fn stream_files(
        &self,
        node: &Arc<Node>,
        paths: &PathSet,
    ) -> BoxStream<'static, Result<Vec<TreeHead>>> {
        let included = paths.select_ranges(self.to_path_set().get_outer_ranges(b""));
        let batches = included.get_outer_ranges(b"").chunks(QUERY_RANGE_COUNT_MAX);
        let batches = Vec::from_iter(batches.map(|ranges| included.select_ranges(ranges)));
        let (node, prefix, number) = (node.clone(), self.prefix.clone(), self.number);
        let trees = batches
            .into_iter()
            .map(move |batch| stream_tree(node.clone(), prefix.clone(), batch, number));
        stream::iter(trees).flatten().boxed()
    }
}

struct Merge {
    files: Peekable<BoxStream<'static, Result<Vec<TreeHead>>>>,
    lines: Peekable<BoxStream<'static, Result<ManifestLine>>>,
    policy: ConflictPolicy,
}

impl Merge {
    async fn read_entry(&mut self) -> Result<Option<TagEntry>> {
        loop {
            let file = Pin::new(&mut self.files).peek().await;
            let order = match (file, Pin::new(&mut self.lines).peek().await) {
                (None, None) => return Ok(None),
                (Some(Err(error)), _) | (_, Some(Err(error))) => return Err(error.clone()),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (Some(Ok(heads)), Some(Ok(line))) => {
                    heads[0].entry.path.get_folded().cmp(line.get_path().get_folded())
                }
            };
            let heads = if order.is_le() { self.files.try_next().await? } else { None };
            let entry = match order {
                Ordering::Less => self.policy.select_head(heads.unwrap_or_default())?,
                _ => self.lines.try_next().await?.and_then(ManifestLine::into_entry),
            };
            if entry.is_some() {
                return Ok(entry);
            }
        }
    }
}

impl Manifest {
    pub async fn hash_entries(self, node: &Arc<Node>, policy: ConflictPolicy) -> Result<TagHasher> {
        let (mut hasher, prefix) = (TagHasher::new(&self.base.prefix), self.base.prefix.clone());
        let mut entries = self.expand(node, prefix, policy);
        while let Some(entry) = entries.try_next().await? {
            hasher.add_entry(&entry);
        }
        Ok(hasher)
    }

    pub async fn has_file_within(self, node: &Arc<Node>, paths: PathSet) -> Result<bool> {
        if paths.get_outer_ranges(b"").is_empty() {
            return Ok(false);
        }
        Ok(self.expand_within(node, paths, ConflictPolicy::TakeNewest).try_next().await?.is_some())
    }

    /// Yields the tag's files under `prefix`, in order of their folded paths.
    pub fn expand(
        self,
        node: &Arc<Node>,
        prefix: PathPrefix,
        policy: ConflictPolicy,
    ) -> BoxStream<'static, Result<TagEntry>> {
        self.expand_within(node, PathSet::for_prefix(prefix.as_str()), policy)
    }

    /// Yields those of the tag's files that are in `paths`, in order of their folded paths.
    pub fn expand_within(
        self,
        node: &Arc<Node>,
        paths: PathSet,
        policy: ConflictPolicy,
    ) -> BoxStream<'static, Result<TagEntry>> {
        let files = self.base.stream_files(node, &paths).peekable();
        let is_selected = move |line: &ManifestLine| paths.contains(line.get_path().get_folded());
        let lines = self.lines.try_filter(move |line| std::future::ready(is_selected(line)));
        let merge = Box::new(Merge { files, lines: lines.boxed().peekable(), policy });
        let read_entry = |mut merge: Box<Merge>| async move {
            Ok(merge.read_entry().await?.map(|entry| (entry, merge)))
        };
        stream::try_unfold(merge, read_entry).boxed()
    }
}
