//! Purges and revocations, which need the admin right.

use deltastore_model::api::{
    PurgeListReply, PurgePreviewRequest, PurgeRequest, REPRESENTATION_PREFERENCE,
    RepositoryPurgesReply, RepositoryPurgesRequest, RevocationReply, RevocationTimeReply,
    UnconfirmedNodes, header,
};
use hyper::Method;

use crate::catalog::restart_on_expiry;
use crate::failover::Policy;
use crate::routing::Route;
use crate::transport::Request;
use crate::{Client, Purge, PurgePreview, Result};

impl Client {
    /// Searches every depot for the versions that `purge_contents` would erase, in order of their
    /// paths and times.
    pub async fn preview_purge(&self, purge: &PurgeRequest) -> Result<PurgePreview> {
        restart_on_expiry(|| async {
            let PurgeRequest { path, versions, shelved, hashes, .. } = purge.clone();
            let mut request = PurgePreviewRequest { path, versions, shelved, hashes, cursor: None };
            let mut preview = PurgePreview::default();
            loop {
                let page: PurgePreview =
                    self.call_json(Method::POST, "/v1/purges/preview", Some(&request)).await?;
                preview.versions.extend(page.versions);
                preview.other_copies.extend(page.other_copies);
                preview.missing_sites.extend(page.missing_sites);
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

    /// Erases contents at every site, for all versions that share them. A read of one then fails with
    /// `ErrorCode::Purged`, except perhaps at the `unconfirmed_nodes`.
    pub async fn purge_contents(&self, purge: &PurgeRequest) -> Result<Purge> {
        let request =
            Request::new(Method::POST, "/v1/purges").with_unknown_work().with_json(purge)?;
        let policy = Policy::for_commit(request.get_body_size());
        self.run_attempts(Route::Any, policy, |endpoint| self.send_for_json(endpoint, &request))
            .await
    }

    /// Revokes the token with the id `name` if `resource` is `tokens`, or those of the user `name`
    /// if it is `user-tokens`. Returns the nodes that may still accept them.
    pub async fn revoke_tokens(&self, resource: &str, name: &str) -> Result<UnconfirmedNodes> {
        let mut target = format!("/v1/{resource}/{}", crate::encode_url_text(name));
        let mut unconfirmed_nodes = UnconfirmedNodes::new();
        if resource == "user-tokens" {
            // A fixed time makes a late attempt harmless.
            let reply: RevocationTimeReply = self.get_json(&target).await?;
            target += &format!("?until={}", reply.until);
            unconfirmed_nodes = reply.unconfirmed_nodes;
        }
        let request = Request::new(Method::DELETE, &target)
            .with_header(header::PREFER, REPRESENTATION_PREFERENCE);
        let reply: RevocationReply = self.request_json(Route::Any, request).await?;
        unconfirmed_nodes.extend(reply.unconfirmed_nodes);
        Ok(unconfirmed_nodes)
    }

    /// Returns the purged contents of the imports that have one of `commits`. Without commits, the
    /// node searches nothing. It needs the import right.
    pub async fn fetch_repository_purges(
        &self,
        commits: &[String],
    ) -> Result<RepositoryPurgesReply> {
        let request = RepositoryPurgesRequest { commits: commits.into() };
        loop {
            let reply: RepositoryPurgesReply =
                self.call_json(Method::POST, "/v1/purges/repository", Some(&request)).await?;
            if reply.sizes.is_some() {
                return Ok(reply);
            }
        }
    }

    /// Returns every purge with its author and reason, oldest first.
    pub async fn list_purges(&self) -> Result<Vec<Purge>> {
        let reply: PurgeListReply = self.get_json("/v1/purges").await?;
        Ok(reply.purges)
    }
}
