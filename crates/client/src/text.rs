//! Reading versions that are text.

use crate::{Client, Result, VersionReference};

/// A larger file is treated as binary, because a line diff holds it in memory several times.
pub const TEXT_BYTES_MAX: u64 = 64 << 20;

pub fn is_text(bytes: &[u8]) -> bool {
    !bytes.contains(&0)
}

impl Client {
    /// Returns the content of `version`, or `None` if it has a NUL byte or is too large for text.
    pub async fn read_text(&self, version: &VersionReference) -> Result<Option<Vec<u8>>> {
        if version.content.size > TEXT_BYTES_MAX {
            return Ok(None);
        }
        let bytes = self.read_bytes(version).await?;
        Ok(is_text(&bytes).then(|| bytes.into()))
    }
}
