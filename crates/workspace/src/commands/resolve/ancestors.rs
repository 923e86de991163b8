//! The base of a three-way merge.

use std::collections::HashMap;

use deltastore_client::{Result, TEXT_BYTES_MAX, Version, ignore_error};
use deltastore_model::{ContentHash, ErrorCode, VersionId, fold_path};

use crate::plan::WorkingFile;
use crate::plan::ancestry::Ancestry;
use crate::plan::history::list_last_contents;
use crate::plan::resolve::find_origin;
use crate::plan::text::{merge_texts, replace_markers};
use crate::remote::depot::Depot;
use crate::state::file::{Base, FileMode, Head, has_content};

/// A base is empty if the merges of ancestors that it needs exceed this total size.
const ANCESTOR_BYTES_MAX: u64 = 64 * TEXT_BYTES_MAX;

pub type Text = (Vec<u8>, FileMode);

/// Returns `None` unless the version `base` of `path` is text.
pub async fn read_text(depot: &Depot<'_>, path: &str, base: Base) -> Result<Option<Text>> {
    match depot.prefix.create_reference(path, Some(base))?.zip(base.value) {
        Some((version, value)) if value.mode != FileMode::SymbolicLink => {
            Ok(depot.read_text(&version).await?.map(|text| (Vec::from(text), value.mode)))
        }
        _ => Ok(None),
    }
}

/// Returns the last texts of the deletions among the shown heads of `working`, if they have edits that it
/// and the other heads lack. Keeping the file is a decision against its deletion, not against those edits.
/// They include its parent, if only deletions succeed that: the merge would otherwise not descend from it.
pub async fn list_deleted_edits(depot: &Depot<'_>, working: &WorkingFile) -> Result<Vec<Head>> {
    let heads = &working.file.shown_heads;
    let (deletions, mut sides): (Vec<_>, Vec<_>) =
        heads.iter().cloned().partition(|head| head.base.value.is_none());
    let is_kept = working.local.is_some() && (has_content(heads) || working.has_unsaved_work());
    if !is_kept || deletions.is_empty() {
        return Ok(Vec::new());
    }
    sides.extend(find_origin(&depot.prefix, &working.file));
    let versions = Vec::from_iter(sides.iter().chain(&deletions));
    let history = fetch_ancestors(depot, &working.key, &versions).await?;
    let last_contents = list_last_contents(&history, deletions.iter().map(|head| head.base.id));
    let (ancestry, mut edits) = (Ancestry::new(history), Vec::new());
    let side_ids = Vec::from_iter(sides.iter().map(|side| side.base.id));
    let ancestor_ids = ancestry.collect_ancestors(&side_ids);
    for head in depot.prefix.convert_versions(&last_contents) {
        if !ancestor_ids.contains(&head.base.id)
            && !ancestry.list_merge_bases(&side_ids, head.base.id).is_empty()
            && ignore_error(read_text(depot, &head.path, head.base).await, ErrorCode::Purged)?
                .is_some_and(|text| text.is_some())
        {
            edits.push(head);
        }
    }
    let merged = heads.iter().filter(|head| head.base.value.is_some()).chain(&edits);
    let merged_ids = ancestry.collect_ancestors(&Vec::from_iter(merged.map(|head| head.base.id)));
    if let Some(id) =
        working.file.get_base_id().filter(|id| !edits.is_empty() && !merged_ids.contains(id))
    {
        let parent = depot
            .prefix
            .convert_versions(&last_contents)
            .into_iter()
            .find(|head| head.base.id == id);
        edits.extend(parent);
    }
    Ok(edits)
}

/// Returns the history of `key`, with `heads` and their ancestors.
async fn fetch_ancestors(depot: &Depot<'_>, key: &str, heads: &[&Head]) -> Result<Vec<Version>> {
    let keys = [key.into()].into_iter().chain(heads.iter().map(|head| fold_path(&head.path)));
    let mut history = depot.fetch_history(keys.collect()).await?;
    depot.add_missing_ancestors(&mut history, heads).await?;
    Ok(history)
}

pub struct Ancestors<'a> {
    depot: &'a Depot<'a>,
    pub ancestry: Ancestry,
}

impl<'a> Ancestors<'a> {
    pub async fn fetch(depot: &'a Depot<'a>, key: &str, heads: &[&Head]) -> Result<Self> {
        Ok(Self { depot, ancestry: Ancestry::new(fetch_ancestors(depot, key, heads).await?) })
    }

    /// Returns the base for merging `theirs` into the merge of `ours`, if they have common ancestors.
    /// Several are merged with each other first. Where they overlap, the base has a line that no side has, so
    /// only equal decisions merge. If one is purged or not text, the base is empty. If a restore may have
    /// lost a later one, there is none.
    pub async fn read_base(&self, ours: &[VersionId], theirs: VersionId) -> Result<Option<Text>> {
        let ancestors = self.ancestry.list_merge_bases(ours, theirs);
        let Some(first) =
            ancestors.last().filter(|_| !self.ancestry.may_have_lost_base(ours, theirs))
        else {
            return Ok(None);
        };
        let mode = FileMode::from_attributes(&first.attributes);
        let base = self.merge_ancestors(ancestors).await;
        let base = ignore_error(base, ErrorCode::Purged)?.flatten();
        Ok(Some((base.unwrap_or_default(), mode)))
    }

    /// Merges `ancestors` in turn. Each step needs the merge of earlier ancestors as its base, to a depth
    /// that grows with every pair of concurrent merges.
    async fn merge_ancestors(&self, ancestors: Vec<&Version>) -> Result<Option<Vec<u8>>> {
        let list_ids = |versions: &[&Version]| Vec::from_iter(versions.iter().map(|v| v.id));
        let (root_ids, mut total_bytes) = (list_ids(&ancestors), 0);
        let (mut texts, mut stack) = (HashMap::from([(Vec::new(), Vec::new())]), vec![ancestors]);
        while let Some(versions) = stack.last().cloned() {
            let (last, earlier) = versions.split_last().expect("the empty list has a text");
            let earlier_ids = list_ids(earlier);
            let Some(ours) = texts.get(&earlier_ids) else {
                stack.push(earlier.to_vec());
                continue;
            };
            let mut base = None;
            if !earlier.is_empty() && last.hash != Some(ContentHash::compute(ours)) {
                let bases = self.ancestry.list_merge_bases(&earlier_ids, last.id);
                base = texts.get(&list_ids(&bases));
                if base.is_none() {
                    stack.push(bases);
                    continue;
                }
            }
            let path = self.depot.prefix.get_relative_path(&last.path);
            let Some((mut bytes, _)) =
                read_text(self.depot, path, Base::from_version(last)).await?
            else {
                return Ok(None);
            };
            if let Some(base) = base {
                bytes = replace_markers(merge_texts(base, ours, &bytes));
            }
            total_bytes += bytes.len() as u64;
            if total_bytes > ANCESTOR_BYTES_MAX {
                return Ok(None);
            }
            texts.insert(list_ids(&versions), bytes);
            stack.pop();
        }
        Ok(texts.remove(&root_ids))
    }
}
