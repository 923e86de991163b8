//! Binds an attachment to its record: the file ends with the checksum that the record has.
//!
//! An encoding's own checksums do not name its content, and a read of a range cannot afford to hash
//! the whole file. So only the trailer shows that a file holds another valid encoding.

use deltastore_runtime::DiskFile;

use super::record::Attachment;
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
