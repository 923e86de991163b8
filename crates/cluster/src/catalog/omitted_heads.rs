//! Keeps a page within one message. A page ends after a file, and a file can have any number of
//! heads, so a replica sends only the ids of the later ones, and the caller looks them up in batches.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use deltastore_model::api::SharedFields;
use deltastore_model::{FileHeads, FilePath, Result, Version, VersionId};
use deltastore_store::ComparisonPage;
use serde::{Deserialize, Serialize};

use super::state::CatalogReader;

/// The whole heads of one file in a reply: up to 11 MB.
const INLINE_HEAD_COUNT_MAX: usize = 512;
/// The omitted heads that a node fetches at a time. Admission counts a page only once it is complete.
pub(super) const FETCHED_HEAD_COUNT_MAX: usize = 65_536;

/// The ids of the heads after `INLINE_HEAD_COUNT_MAX`, by folded path.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OmittedHeads(pub BTreeMap<String, Vec<VersionId>>);

impl OmittedHeads {
    fn split_heads<T>(&mut self, heads: &mut Vec<T>, get_key: fn(&T) -> (&FilePath, VersionId)) {
        if heads.len() > INLINE_HEAD_COUNT_MAX {
            let path = get_key(&heads[0]).0.get_folded().to_owned();
            let ids = heads.drain(INLINE_HEAD_COUNT_MAX..).map(|head| get_key(&head).1);
            self.0.insert(path, ids.collect());
        }
    }

    pub fn split_files(files: &mut [FileHeads]) -> Self {
        let mut omitted = Self::default();
        for file in files {
            omitted.split_heads(&mut file.0, |head| (&head.entry.path, head.id));
        }
        omitted
    }

    /// Returns the omitted heads at each of the two numbers of `page`.
    pub fn split_comparison(page: &mut ComparisonPage) -> [Self; 2] {
        let mut sides = <[Self; 2]>::default();
        for file in &mut page.files {
            for (omitted, heads) in sides.iter_mut().zip(file) {
                omitted.split_heads(heads, |head| (&head.entry.path, head.id));
            }
        }
        if sides.iter().any(|omitted| !omitted.0.is_empty()) {
            let heads = page.files.iter().flatten().flatten();
            let change_ids: HashSet<_> = heads.map(|head| head.change_id).collect();
            page.changes.0.retain(|id, _| change_ids.contains(id));
        }
        sides
    }

    async fn fetch_heads(
        &self,
        reader: &Arc<CatalogReader>,
        path: &FilePath,
    ) -> Result<Vec<Version>> {
        let Some(ids) = self.0.get(path.get_folded()) else { return Ok(Vec::new()) };
        let permit_count = ids.len().min(FETCHED_HEAD_COUNT_MAX) as u32;
        let _permits = reader.head_permits.acquire_many(permit_count).await;
        let requests = ids.iter().map(|&id| (path.clone(), id)).collect();
        Box::pin(reader.get_known_versions(requests)).await
    }
}

impl CatalogReader {
    /// Undoes `OmittedHeads::split_files`.
    pub(super) async fn restore_heads(
        self: &Arc<Self>,
        files: &mut [FileHeads],
        omitted: &OmittedHeads,
    ) -> Result<()> {
        for file in files {
            let heads = omitted.fetch_heads(self, &file.0[0].entry.path).await?;
            file.0.extend(heads);
        }
        Ok(())
    }

    /// Undoes `OmittedHeads::split_comparison`.
    pub(crate) async fn restore_comparison(
        self: &Arc<Self>,
        page: &mut ComparisonPage,
        sides: &[OmittedHeads; 2],
    ) -> Result<()> {
        for file in &mut page.files {
            for (omitted, heads) in sides.iter().zip(file) {
                let Some(first_head) = heads.first() else { continue };
                for version in omitted.fetch_heads(self, &first_head.entry.path).await? {
                    page.changes.0.insert(version.change_id, SharedFields::from(&version));
                    heads.push(version.into());
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::{ChangeId, CopySource, Entry, Stamp};

    use super::*;
    use crate::rpc::encode_value;

    #[test]
    fn page_with_20_000_large_heads_fits_in_a_message() {
        let path = FilePath::parse(&"p".repeat(1024)).unwrap();
        let message = Arc::<str>::from("m".repeat(16 << 10));
        let create_head = |index: u32| {
            let change_id = ChangeId::from(blake3::hash(&index.to_le_bytes()));
            let id = change_id.get_version_id(0);
            let entry = Entry {
                path: path.clone(),
                parents: vec![id; 64],
                content: None,
                storage_key: Default::default(),
                copied_from: Some(CopySource { path: path.clone(), id }),
                attributes: [("k".into(), "v".repeat(1023))].into_iter().collect(),
                origin: None,
                shelf_target: None,
                source_file_id: None,
            };
            let (author, stamp) =
                ("ada".into(), Stamp { time_us: 0, site: "a".into(), is_forced: false });
            Version {
                id,
                file_id: id.into(),
                change_id,
                entry,
                author,
                message: message.clone(),
                authored_time_us: None,
                stamp,
            }
        };
        let heads = Vec::from_iter((0..20_000).map(create_head));
        let mut page = ComparisonPage::default();
        page.changes.0.extend(heads.iter().map(|head| (head.change_id, head.into())));
        page.files.push([Vec::new(), heads.iter().cloned().map(Into::into).collect()]);
        let sides = OmittedHeads::split_comparison(&mut page);
        assert!(encode_value(&(page, sides)).len() < 12 << 20);
        let mut files = [FileHeads(heads)];
        let omitted = OmittedHeads::split_files(&mut files);
        assert!(encode_value(&(files, omitted)).len() < 12 << 20);
    }
}
