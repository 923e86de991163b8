//! What a reply tells its token of how a version is stored.
//!
//! Files share a storage key without any history that shows it. A key is the hash of a path, and the
//! contents under it are those of all these files, so only a token that may read everything sees them.

use std::collections::HashSet;
use std::sync::Arc;

use deltastore_model::api::VersionDocument;
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{ContentHash, FilePath, PathPrefix, Result, StorageKey, Version};

use crate::service::{Call, Service};

#[derive(Clone)]
pub struct Viewer {
    service: Arc<Service>,
    is_unrestricted: bool,
}

impl Viewer {
    pub fn new(call: &Call) -> Self {
        let is_unrestricted =
            PathPrefix::parse("").is_ok_and(|all| call.principal.can_read_all(&all));
        Self { service: call.service.clone(), is_unrestricted }
    }

    pub fn create_unrestricted(service: &Arc<Service>) -> Self {
        Self { service: service.clone(), is_unrestricted: true }
    }

    /// Returns the `storage_key` and the `purged` to show for a version of `path`.
    pub fn describe_storage(
        &self,
        path: &FilePath,
        key: StorageKey,
        hash: Option<ContentHash>,
    ) -> (StorageKey, bool) {
        let is_shown = self.is_unrestricted || key == path.compute_storage_key();
        let shown_key = if is_shown { key } else { self.service.secret.mask_storage_key(key) };
        (shown_key, self.service.node.is_purged(key, hash))
    }

    pub fn mark_version(&self, version: &mut VersionDocument) {
        (version.storage_key, version.purged) =
            self.describe_storage(&version.path, version.storage_key, version.hash);
    }

    pub fn describe_version(&self, version: Version) -> VersionDocument {
        let mut document = VersionDocument::from(version);
        self.mark_version(&mut document);
        document
    }

    /// Returns a test of whether a content under the storage key of `path` may be named.
    pub async fn create_content_filter(
        &self,
        path: &FilePath,
    ) -> Result<impl Fn(&ContentHash) -> bool + use<>> {
        let (mut hashes, mut cursor) = (HashSet::new(), None);
        let is_unrestricted = self.is_unrestricted;
        let mut has_more = !is_unrestricted;
        while has_more {
            let page =
                self.service.node.get_log(path, cursor.as_deref(), PAGE_ENTRY_COUNT_MAX).await?;
            hashes.extend(
                page.versions.iter().filter_map(|version| Some(version.entry.content?.hash)),
            );
            (has_more, cursor) = (page.next_cursor.is_some(), page.next_cursor);
        }
        Ok(move |hash: &ContentHash| is_unrestricted || hashes.contains(hash))
    }

    pub fn is_unrestricted(&self) -> bool {
        self.is_unrestricted
    }
}
