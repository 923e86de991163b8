//! Merges the lines of a manifest with its base tree into the files of the tag.

use std::cmp::Ordering;
use std::pin::Pin;
use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::api::TagEntry;
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{ChangeNumber, ErrorCode, PathPrefix, Result, has_conflict};
use deltastore_store::{ComparisonQuery, FileSelection, TreeHead};
use futures::stream::{self, BoxStream, Peekable};
use futures::{Stream, StreamExt, TryStreamExt};

use super::{Manifest, ManifestLine, TagHasher};

/// A check of rights needs only one file.
const FIRST_PAGE_ENTRY_COUNT: usize = 64;

/// What to do with a file of the base tree whose heads differ in content or mode.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConflictPolicy {
    Refuse,
    TakeNewest,
}

impl ConflictPolicy {
    /// Returns the last of `heads` that is not a deletion, as a workspace does.
    pub fn select_head(self, mut heads: Vec<TreeHead>) -> Result<Option<TagEntry>> {
        let entries = heads.iter().map(|head| &head.entry);
        let values =
            entries.map(|entry| (entry.content.map(|content| content.hash), &entry.attributes));
        let is_refused = self == Self::Refuse && has_conflict(values);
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

/// Yields the heads of each file under `prefix` in the tree at `number`.
fn stream_tree(
    node: Arc<Node>,
    prefix: PathPrefix,
    number: ChangeNumber,
) -> impl Stream<Item = Result<Vec<TreeHead>>> {
    let read_page = move |selection: Option<FileSelection>| {
        let is_first = matches!(selection, Some(FileSelection::Changed(None)));
        let limit = if is_first { FIRST_PAGE_ENTRY_COUNT } else { PAGE_ENTRY_COUNT_MAX };
        let (node, prefix) = (node.clone(), prefix.clone());
        async move {
            let Some(selection) = selection else { return Result::Ok(None) };
            let query = ComparisonQuery { prefix, numbers: [0, number], selection, limit };
            let page = node.compare_trees(query).await?;
            let files = stream::iter(page.files).map(|[_, heads]| Ok(heads));
            Ok(Some((files, page.next_cursor.map(|cursor| FileSelection::Changed(Some(cursor))))))
        }
    };
    stream::try_unfold((number > 0).then_some(FileSelection::Changed(None)), read_page)
        .try_flatten()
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

    /// Yields the tag's files under `prefix`, in order of their folded paths.
    pub fn expand(
        self,
        node: &Arc<Node>,
        prefix: PathPrefix,
        policy: ConflictPolicy,
    ) -> BoxStream<'static, Result<TagEntry>> {
        let prefixes = self.base.list_prefixes();
        let prefixes = prefixes.iter().filter_map(|included| included.intersect(&prefix));
        let trees: Vec<_> = prefixes
            .map(|prefix| stream_tree(node.clone(), prefix.clone(), self.base.number))
            .collect();
        let lines =
            self.lines.try_filter(move |line| std::future::ready(prefix.matches(line.get_path())));
        let files = stream::iter(trees).flatten().boxed().peekable();
        let merge = Box::new(Merge { files, lines: lines.boxed().peekable(), policy });
        let read_entry = |mut merge: Box<Merge>| async move {
            Ok(merge.read_entry().await?.map(|entry| (entry, merge)))
        };
        stream::try_unfold(merge, read_entry).boxed()
    }
}
