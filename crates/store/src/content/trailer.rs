//! Binds an attachment to its record: the file ends with the checksum that the record has.
//!
//! An encoding's own checksums do not name its content, and a read of a range cannot afford to hash
//! the whole file. So only the trailer shows that a file holds another valid encoding.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use deltastore_model::{ContentHash, StorageKey};
use deltastore_runtime::DiskFile;
use parking_lot::Mutex;

use super::damage::{compute_checksum, create_checksum_error, is_damage};
use super::record::{Attachment, Entry};
use super::{CacheItem, ContentStore};
use crate::{Result, StoreError};

/// The checks of whole attachments that have no trailer.
#[derive(Default)]
pub struct AttachmentChecks {
    /// By attachment id, whether it has matched its checksum. A check holds the inner lock.
    results: Mutex<BTreeMap<u64, Arc<Mutex<bool>>>>,
}

/// Returns whether `file` has its trailer after `stored_bytes`, and fails if it has another one.
pub fn check_trailer(
    file: &dyn DiskFile,
    stored_bytes: u64,
    attachment: Attachment,
) -> Result<bool> {
    let mut trailer = [0; 8];
    if file.get_length()? < stored_bytes + trailer.len() as u64 {
        return Ok(false);
    }
    file.read_exact_at(&mut trailer, stored_bytes)?;
    // A crash in `add_trailer` may leave zeros.
    if trailer
        .iter()
        .zip(attachment.checksum)
        .any(|(&byte, expected)| byte != expected && byte != 0)
    {
        let message = format!("attachment={} has the trailer of another file", attachment.id);
        return Err(StoreError::Corrupt(message));
    }
    Ok(trailer == attachment.checksum)
}

impl ContentStore {
    /// Returns the links of a content whose files may hold other encodings.
    fn list_unchecked_links(&self, key: StorageKey, hash: ContentHash) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        self.find_entries(key, hash, &mut entries)?;
        let is_verified = self.caches.is_whole(entries[0].header.size)
            || self.caches.items.get_item::<Bytes>(((key, hash), CacheItem::Verified)).is_some();
        // `check_attachment` reports the errors.
        entries.retain(|entry| !is_verified && !self.is_attachment_checked(entry).unwrap_or(false));
        Ok(entries)
    }

    fn is_attachment_checked(&self, entry: &Entry) -> Result<bool> {
        let Some(attachment) = entry.header.attachment else { return Ok(true) };
        let file = self.storage.log.open_attachment(attachment.id)?;
        let result = self.attachment_checks.results.lock().get(&attachment.id).cloned();
        Ok(check_trailer(&*file, entry.header.stored_bytes, attachment)?
            || result.is_some_and(|result| result.try_lock().is_some_and(|is_intact| *is_intact)))
    }

    /// Returns whether `check_attachments` would read a whole file.
    pub fn has_unchecked_attachment(&self, key: StorageKey, hash: ContentHash) -> Result<bool> {
        Ok(!self.list_unchecked_links(key, hash)?.is_empty())
    }

    /// Fails if `read_range` may return the bytes of another content. A reader that checks the hash
    /// does not need that.
    pub fn check_attachments(&self, key: StorageKey, hash: ContentHash) -> Result<()> {
        let entries = self.list_unchecked_links(key, hash)?;
        let verified_key = ((key, hash), CacheItem::Verified);
        match entries.iter().try_for_each(|entry| self.check_attachment(entry)) {
            // The content may need none of the damaged bytes of a base.
            Err(error) if is_damage(&error) => {
                let verify = || self.verify_stored(key, hash).map(|_| Bytes::new());
                self.caches.items.get_or_compute(verified_key, verify).map(drop)
            }
            result => result,
        }
    }

    /// Reads an attachment without a trailer whole, once for all callers, and adds the trailer.
    fn check_attachment(&self, entry: &Entry) -> Result<()> {
        let Some(attachment) = entry.header.attachment else { return Ok(()) };
        let file = self.storage.log.open_attachment(attachment.id)?;
        if check_trailer(&*file, entry.header.stored_bytes, attachment)? {
            return Ok(());
        }
        let results = &self.attachment_checks.results;
        let result = results.lock().entry(attachment.id).or_default().clone();
        let mut is_intact = result.lock();
        if !*is_intact
            && compute_checksum(&self.storage.open_body(entry)?, self.storage.is_log_separate)?
                != attachment.checksum
        {
            return Err(create_checksum_error(attachment));
        }
        *is_intact = true;
        // On a full disk the result stays in memory.
        if self.add_trailer(entry).is_ok() {
            results.lock().remove(&attachment.id);
        }
        Ok(())
    }

    /// Returns the bytes read from the disk, which include each step of `check_attachments`.
    pub fn get_read_bytes(&self) -> u64 {
        self.storage.read_bytes.load(Ordering::Relaxed)
    }

    /// Adds the trailer that releases before 0.3.1 did not write. The caller has checked the file.
    pub(super) fn add_trailer(&self, entry: &Entry) -> Result<()> {
        let Some(attachment) = entry.header.attachment else { return Ok(()) };
        let file = self.storage.log.open_attachment(attachment.id)?;
        if !check_trailer(&*file, entry.header.stored_bytes, attachment)? {
            file.write_all_at(&attachment.checksum, entry.header.stored_bytes)?;
        }
        Ok(())
    }
}
