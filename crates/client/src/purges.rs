//! Purges, which need the admin right.

use deltastore_model::api::{PurgeListReply, PurgePreviewRequest, PurgeRequest};
use deltastore_model::{FilePath, VersionId};
use hyper::Method;

use crate::catalog::restart_on_expiry;
use crate::failover::Policy;
use crate::routing::Route;
use crate::transport::Request;
use crate::{Client, Purge, PurgePreview, Result};

impl Client {
    /// Searches every depot for the versions that `purge_versions` would erase, in order of their
    /// paths and times.
    pub async fn preview_purge(&self, path: &FilePath, ids: &[VersionId]) -> Result<PurgePreview> {
        restart_on_expiry(|| async {
            let (path, versions) = (path.to_string(), ids.to_vec());
            let mut request = PurgePreviewRequest { path, versions, cursor: None };
            let mut preview = PurgePreview::default();
            loop {
                let page: PurgePreview =
                    self.call_json(Method::POST, "/v1/purges/preview", Some(&request)).await?;
                preview.versions.extend(page.versions);
                preview.other_copies.extend(page.other_copies);
                request.cursor = page.next_cursor;
                if request.cursor.is_none() {
                    break;
                }
            }
            for list in [&mut preview.versions, &mut preview.other_copies] {
                list.sort_by_cached_key(|item| (item.path.get_folded().to_owned(), item.time));
            }
            Ok(preview)
        })
        .await
    }

    /// Erases the contents of the versions `ids` of `path` at every site, and so those of all
    /// versions that share them. A read of one then fails with `ErrorCode::Purged`.
    pub async fn purge_versions(
        &self,
        path: &FilePath,
        ids: &[VersionId],
        reason: &str,
    ) -> Result<Purge> {
        let purge =
            PurgeRequest { path: path.to_string(), versions: ids.to_vec(), reason: reason.into() };
        let request = Request::new(Method::POST, "/v1/purges").with_json(&purge)?;
        let policy = Policy::for_commit(request.get_body_size());
        self.run_attempts(Route::Any, policy, |endpoint| self.send_for_json(endpoint, &request))
            .await
    }

    /// Returns every purge with its author and reason, oldest first.
    pub async fn list_purges(&self) -> Result<Vec<Purge>> {
        let reply: PurgeListReply = self.call_json(Method::GET, "/v1/purges", None::<&()>).await?;
        Ok(reply.purges)
    }
}
