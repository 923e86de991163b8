//! What a reply tells its token of how a version is stored.
//!
//! Files share a storage key without any history that shows it. A key is the hash of a path, and the
//! contents under it are those of all these files, so only a token that may read everything sees them.
//! Any other token also gets nothing that is computed from the key: its slot, its holders, or the hash
//! of a tag's manifest. Nor does it get the stored form of a content: a key stores each content once, so
//! that form would confirm a guess at the content of a hidden file.
//! For version ids, see `SaveCoordinator::conceal_storage_keys`.

use std::collections::HashSet;
use std::sync::Arc;

use deltastore_model::api::{StoredContent, TagDocument, VersionDocument};
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{ContentHash, FilePath, PathPrefix, Result, StorageKey, Version};
use deltastore_store::ContentInfo;

use crate::service::{Call, Service};
use crate::tags::StoredTag;

#[derive(Clone)]
pub struct Viewer {
    service: Arc<Service>,
    pub(super) is_unrestricted: bool,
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

    /// Returns the `storage_key` and the `purged` to show for a version. A substitute has the slot
    /// of `key`, which clients route by, only if `key` is the hash of one of the `shown_paths`.
    pub fn describe_storage<'a>(
        &self,
        shown_paths: impl IntoIterator<Item = &'a FilePath>,
        key: StorageKey,
        hash: Option<ContentHash>,
    ) -> (StorageKey, bool) {
        let is_purged = self.service.node.is_purged(key, hash);
        if self.is_unrestricted {
            return (key, is_purged);
        }
        let mut masked = StorageKey::from(self.service.secret.mask_value(&key.0));
        if shown_paths.into_iter().any(|path| path.compute_storage_key() == key) {
            masked.0[..2].copy_from_slice(&key.get_slot().to_be_bytes());
        }
        (masked, is_purged)
    }

    /// Returns a value that is equal for viewers that describe every version alike.
    pub fn get_disclosure_key(&self) -> impl serde::Serialize + use<> {
        (self.is_unrestricted, self.service.node.get_purge_generation())
    }

    pub fn mark_version(&self, version: &mut VersionDocument) {
        let source = version.copied_from.as_ref().filter(|_| !self.is_unrestricted);
        let source = source.and_then(|source| FilePath::parse(&source.path).ok());
        let paths = [&version.path].into_iter().chain(&source);
        (version.storage_key, version.purged) =
            self.describe_storage(paths, version.storage_key, version.hash);
    }

    /// Returns whether the nodes that hold the heads of `path` may be named.
    pub async fn may_name_holders(&self, path: &FilePath) -> Result<bool> {
        let has_own_key = |head: &Version| head.entry.storage_key == path.compute_storage_key();
        Ok(self.is_unrestricted || self.service.node.get_heads(path).await?.iter().all(has_own_key))
    }

    /// Gives a restricted token the stored form of an uncompressed snapshot.
    pub fn describe_content(&self, info: ContentInfo) -> StoredContent {
        let ContentInfo { content, base, depth, stored_bytes } = info;
        let (base, depth, stored_bytes) = if self.is_unrestricted {
            (base, depth, stored_bytes)
        } else {
            (None, 0, content.size)
        };
        StoredContent { hash: content.hash, size: content.size, base, depth, stored_bytes }
    }

    pub fn describe_manifest(&self, tag: &StoredTag) -> ContentHash {
        let hash = tag.get_manifest_hash();
        if self.is_unrestricted { hash } else { self.service.secret.mask_value(&hash.0).into() }
    }

    pub fn describe_tag(&self, tag: &StoredTag) -> TagDocument {
        TagDocument { manifest: self.describe_manifest(tag), ..tag.to_document() }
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
