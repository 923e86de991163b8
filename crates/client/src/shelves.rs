//! Reading and deleting shelves. A save with `CommitOptions::is_shelf` creates one.

use deltastore_model::api::{
    ShelfQuery, ShelfReply, ShelvedVersionsQuery, ShelvedVersionsReply, ShelvesQuery, ShelvesReply,
};
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{FilePath, PathPrefix, ShelfName};
use hyper::Method;
use serde::Serialize;

use crate::catalog::{get_prefix_route, restart_on_expiry};
use crate::failover::Policy;
use crate::routing::Route;
use crate::transport::Request;
use crate::{Client, Result, ShelfSummary, ShelvedFile, Version};

/// A shelf with its readable files under one prefix.
#[derive(Clone, Debug, Serialize)]
pub struct Shelf {
    #[serde(rename = "shelf")]
    pub summary: ShelfSummary,
    /// In order of their folded paths.
    pub files: Vec<ShelvedFile>,
    /// Whether the token's rights hide files under the prefix.
    pub is_partial: bool,
    /// Whether it has readable files outside the prefix.
    pub has_other_files: bool,
}

impl Client {
    /// Returns the shelves of `user`, or of all users, with a readable file under `prefix`, newest first.
    pub async fn list_shelves(
        &self,
        prefix: &str,
        user: Option<&str>,
    ) -> Result<Vec<ShelfSummary>> {
        restart_on_expiry(|| async {
            let mut query =
                ShelvesQuery { prefix: prefix.into(), user: user.map(Into::into), cursor: None };
            let mut shelves = Vec::new();
            loop {
                let page: ShelvesReply = self.query_depot("/v1/shelves", "", &query).await?;
                shelves.extend(page.shelves);
                query.cursor = page.next_cursor;
                if query.cursor.is_none() {
                    shelves.sort_by_key(|shelf| std::cmp::Reverse(shelf.time));
                    return Ok(shelves);
                }
            }
        })
        .await
    }

    /// Returns the shelf `name`. `VersionReference::from_version` refers to the content of a file.
    pub async fn get_shelf(&self, name: &ShelfName, prefix: &str) -> Result<Shelf> {
        let records = PathPrefix::create_shelf_prefix(Some(&name.user));
        let (prefix, limit) = (prefix.into(), Some(PAGE_ENTRY_COUNT_MAX));
        let (mut query, mut files) = (ShelfQuery { prefix, limit, cursor: None }, Vec::new());
        let (mut is_partial, mut has_other_files) = (false, false);
        loop {
            let request = Request::for_path(Method::GET, "shelves", &name.to_string());
            let page: ShelfReply =
                self.request_json(get_prefix_route(&records), request.with_query(&query)).await?;
            files.extend(page.files);
            is_partial |= page.is_partial;
            has_other_files |= page.has_other_files;
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                return Ok(Shelf { summary: page.shelf, files, is_partial, has_other_files });
            }
        }
    }

    /// Hides the shelf `name` at all sites. A repetition succeeds.
    pub async fn delete_shelf(&self, name: &ShelfName) -> Result<()> {
        let request = &Request::for_path(Method::DELETE, "shelves", &name.to_string());
        let attempt = |endpoint| async move { self.transport.send(&endpoint, request).await };
        self.run_attempts(Route::Any, Policy::for_commit(0), attempt).await.map(drop)
    }

    /// Returns the shelved contents of `path`, also those of deleted shelves, oldest first. It needs the
    /// admin right.
    pub async fn list_shelved_versions(&self, path: &FilePath) -> Result<Vec<Version>> {
        let path = Some(path.to_string());
        self.query_shelved_versions(ShelvedVersionsQuery { path, prefix: None, cursor: None }).await
    }

    /// Returns the contents under `prefix` of the shelves that are deleted. It needs the admin right.
    pub async fn list_deleted_shelf_versions(&self, prefix: &str) -> Result<Vec<Version>> {
        let query = ShelvedVersionsQuery { path: None, prefix: Some(prefix.into()), cursor: None };
        let mut versions = self.query_shelved_versions(query).await?;
        versions.retain(|version| version.shelf.as_ref().is_some_and(|shelf| shelf.deleted));
        Ok(versions)
    }

    async fn query_shelved_versions(&self, query: ShelvedVersionsQuery) -> Result<Vec<Version>> {
        restart_on_expiry(|| async {
            let mut query = query.clone();
            let mut versions = Vec::new();
            loop {
                let page: ShelvedVersionsReply =
                    self.query_depot("/v1/purges/shelved", "", &query).await?;
                versions.extend(page.versions);
                query.cursor = page.next_cursor;
                if query.cursor.is_none() {
                    versions.sort_by_key(|version| (version.time, version.id));
                    return Ok(versions);
                }
            }
        })
        .await
    }
}
