//! Questions about the versions whose contents no site has, after disk faults or a damaged backup.

use deltastore_client::{Error, Result, ignore_error};
use deltastore_model::api::{Losses, PollRequest};
use deltastore_model::{ErrorCode, FilePath, VersionId};

use crate::paths::quote_argument;
use crate::remote::depot::Depot;
use crate::state::file::{FileState, Source};

impl Depot<'_> {
    /// It sends a request only if the command has not polled yet.
    pub(crate) async fn fetch_losses(&self) -> Result<Losses> {
        let request = PollRequest { keeps_position: true, ..self.create_poll(None) };
        match self.losses.get() {
            Some(losses) => Ok(losses),
            None => Ok(self.send_poll(&request).await?.losses),
        }
    }

    /// Returns whether a version can lack its content.
    pub(crate) async fn may_lack_contents(&self) -> Result<bool> {
        Ok(self.fetch_losses().await? != Losses::default())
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
    pub(crate) async fn is_head_content_lost(&self, version: &Source) -> Result<bool> {
        if !self.may_lack_contents().await? {
            return Ok(false);
        }
        let heads =
            ignore_error(self.cluster.get_heads(&version.path).await, ErrorCode::Forbidden)?;
        Ok(heads.into_iter().flatten().any(|head| head.id == version.id)
            && self.is_content_lost(&version.path, version.id).await?)
    }

    /// Refuses to replace a working file that may be the last copy of the content of its version. A
    /// successor of that may have the same content.
    pub(crate) async fn check_content(&self, file: &FileState) -> Result<()> {
        let parent = self.prefix.create_source(&file.path, file.base)?;
        let Some(version) = file.source.as_ref().or(parent.as_ref()) else { return Ok(()) };
        if !self.is_content_lost(&version.path, version.id).await? {
            return Ok(());
        }
        Err(Error::Workspace(format!(
            "no site has the content of version={}, so path={:?} may be its last copy; store it \
             first with `deltastore save -m TEXT {}`",
            version.id,
            file.path,
            quote_argument(&file.path)
        )))
    }
}
