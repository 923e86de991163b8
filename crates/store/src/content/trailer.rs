//! Binds an attachment to its record: the file ends with the checksum that the record has.
//!
//! An encoding's own checksums do not name its content, and a read of a range cannot afford to hash
//! the whole file. So only the trailer shows that a file holds another valid encoding.

use deltastore_runtime::DiskFile;

use super::ContentStore;
use super::record::{Attachment, Entry};
use crate::{Result, StoreError};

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
