//! Reading and merging versions that are text.

use crate::{Client, Result, VersionReference};

/// A larger file is treated as binary, because a line diff holds it in memory several times.
const TEXT_BYTES_MAX: u64 = 64 << 20;

pub struct MergedText {
    pub bytes: Vec<u8>,
    /// Whether `bytes` has conflict markers.
    pub has_conflicts: bool,
}

impl Client {
    /// Returns the content of `version`, or `None` if it has a NUL byte or is too large for text.
    pub async fn read_text(&self, version: &VersionReference) -> Result<Option<Vec<u8>>> {
        if version.content.size > TEXT_BYTES_MAX {
            return Ok(None);
        }
        let bytes = self.read_bytes(version).await?;
        Ok((!bytes.contains(&0)).then(|| bytes.into()))
    }

    /// Applies the edit from `base` to `theirs` to `ours`. Returns `None` unless all are text.
    pub async fn merge_text(
        &self,
        base: &VersionReference,
        ours: &VersionReference,
        theirs: &VersionReference,
    ) -> Result<Option<MergedText>> {
        let Some(base) = self.read_text(base).await? else { return Ok(None) };
        let (ours, theirs) = tokio::try_join!(self.read_text(ours), self.read_text(theirs))?;
        let mut options = diffy::MergeOptions::new();
        options.set_incomplete_hunk_style(diffy::IncompleteHunkStyle::Git);
        Ok(ours.zip(theirs).map(|(ours, theirs)| {
            match options.merge_bytes(&base, &ours, &theirs) {
                Ok(bytes) => MergedText { bytes, has_conflicts: false },
                Err(bytes) => MergedText { bytes, has_conflicts: true },
            }
        }))
    }
}
