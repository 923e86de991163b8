//! The base of a three-way merge.

use deltastore_client::{Result, ignore_error};
use deltastore_model::{ErrorCode, VersionId, fold_path};

use crate::plan::ancestry::Ancestry;
use crate::plan::text::merge_texts;
use crate::remote::depot::Depot;
use crate::state::file::{Base, FileMode, Head};

/// A base that needs more versions than this is empty.
const READ_COUNT_MAX: usize = 64;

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

pub struct Ancestors<'a> {
    depot: &'a Depot<'a>,
    ancestry: Ancestry,
}

impl<'a> Ancestors<'a> {
    pub async fn fetch(depot: &'a Depot<'a>, key: &str, heads: &[&Head]) -> Result<Self> {
        let keys = [key.into()].into_iter().chain(heads.iter().map(|head| fold_path(&head.path)));
        let mut history = depot.fetch_history(keys.collect()).await?;
        depot.add_missing_ancestors(&mut history, heads).await?;
        Ok(Self { depot, ancestry: Ancestry::new(history) })
    }

    /// Returns the base for merging `theirs` into the merge of `ours`, if they have common ancestors.
    /// Several are merged with each other first. If they overlap, or one is purged or not text, the
    /// base is empty, so that every difference is an overlap.
    pub async fn read_base(&self, ours: &[VersionId], theirs: VersionId) -> Result<Option<Text>> {
        let Some(first) = self.ancestry.list_merge_bases(ours, theirs).pop() else {
            return Ok(None);
        };
        let mode = FileMode::from_attributes(&first.attributes);
        let base = self.merge_ancestors(ours, theirs, &mut 0).await;
        let base = ignore_error(base, ErrorCode::Purged)?.flatten();
        Ok(Some((base.unwrap_or_default(), mode)))
    }

    async fn merge_ancestors(
        &self,
        ours: &[VersionId],
        theirs: VersionId,
        read_count: &mut usize,
    ) -> Result<Option<Vec<u8>>> {
        let (mut merged, mut merged_ids) = (Vec::new(), Vec::new());
        for ancestor in self.ancestry.list_merge_bases(ours, theirs) {
            *read_count += 1;
            if *read_count > READ_COUNT_MAX {
                return Ok(None);
            }
            let path = self.depot.prefix.get_relative_path(&ancestor.path);
            let Some((bytes, _)) =
                read_text(self.depot, path, Base::from_version(ancestor)).await?
            else {
                return Ok(None);
            };
            if merged_ids.is_empty() || bytes == merged {
                merged = bytes;
            } else {
                let base =
                    Box::pin(self.merge_ancestors(&merged_ids, ancestor.id, read_count)).await?;
                let text = base.map(|base| merge_texts(&base, &merged, &bytes));
                let Some(text) = text.filter(|text| !text.has_conflicts) else { return Ok(None) };
                merged = text.bytes;
            }
            merged_ids.push(ancestor.id);
        }
        Ok(Some(merged))
    }
}
