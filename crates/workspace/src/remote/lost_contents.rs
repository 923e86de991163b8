//! Questions about the versions that a damaged backup has restored without their contents.

use deltastore_client::{Error, Result, VersionReference, ignore_error};
use deltastore_model::{ErrorCode, FilePath, VersionId};

use crate::paths::quote_argument;
use crate::remote::depot::Depot;
use crate::state::file::FileState;

impl Depot<'_> {
    /// Returns whether a version can lack its content. It sends one request for a command.
    pub(crate) async fn may_lack_contents(&self) -> Result<bool> {
        let fetch = || self.cluster.is_partially_restored();
        self.is_partially_restored.get_or_try_init(fetch).await.copied()
    }

    /// Returns whether the cluster has the version `id` of `path`, but not its content.
    pub(crate) async fn is_content_lost(&self, path: &FilePath, id: VersionId) -> Result<bool> {
        if !self.may_lack_contents().await? {
            return Ok(false);
        }
        let is_lost = self.cluster.is_content_lost(path, id).await;
        let is_lost = ignore_error(is_lost, ErrorCode::NotFound).map(Option::unwrap_or_default);
        ignore_error(is_lost, ErrorCode::Forbidden).map(Option::unwrap_or_default)
    }

    /// Like `is_content_lost`, if the version is a head. Saving a superseded one again would compete with
    /// its successors.
    pub(crate) async fn is_head_content_lost(&self, version: &VersionReference) -> Result<bool> {
        if !self.may_lack_contents().await? {
            return Ok(false);
        }
        let heads =
            ignore_error(self.cluster.get_heads(&version.path).await, ErrorCode::Forbidden)?;
        Ok(heads.into_iter().flatten().any(|head| head.id == version.id)
            && self.is_content_lost(&version.path, version.id).await?)
    }

    /// Refuses to replace a working file that may be the last copy of the content of a head or a source.
    pub(crate) async fn check_content(&self, file: &FileState) -> Result<()> {
        let (id, is_lost) =
            match (&file.source, self.prefix.create_reference(&file.path, file.base)?) {
                (Some(source), _) => {
                    (source.id, self.is_content_lost(&source.path, source.id).await?)
                }
                (None, Some(parent)) => (parent.id, self.is_head_content_lost(&parent).await?),
                (None, None) => return Ok(()),
            };
        match is_lost {
            false => Ok(()),
            true => Err(Error::Workspace(format!(
                "no site has the content of version={id}, so path={:?} may be its last copy; store \
                 it first with `deltastore save -m TEXT {}`",
                file.path,
                quote_argument(&file.path)
            ))),
        }
    }
}
