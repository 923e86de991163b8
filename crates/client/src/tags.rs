//! Tags.

use std::collections::HashMap;

use deltastore_model::api::{self, PageQuery, TagListReply, TagRequest};
use deltastore_model::{FilePath, PathPrefix, VersionId};
use hyper::Method;

use crate::catalog::restart_on_expiry;
use crate::failover::Policy;
use crate::routing::Route;
use crate::transport::Request;
use crate::{Client, ListedFile, Result, Tag, TagSummary, create_idempotency_key};

/// A tag with at most this many differences is not worth the comparison with a second tree.
const SMALL_DIFFERENCE_COUNT: usize = 20;

fn convert_reference((path, id): &(FilePath, VersionId)) -> api::VersionReference {
    api::VersionReference { path: path.to_string(), id: *id }
}

fn count_differences(tag: &TagRequest) -> usize {
    tag.entries.as_ref().map_or(0, Vec::len) + tag.removed.len()
}

impl Client {
    /// Creates a tag of `files`, which lie under `prefix`.
    pub async fn create_tag(
        &self,
        name: &str,
        prefix: &str,
        files: Vec<(FilePath, VersionId)>,
    ) -> Result<TagSummary> {
        let entries = Some(files.iter().map(convert_reference).collect());
        self.put_tag(name, &TagRequest { prefix: prefix.into(), entries, ..Default::default() })
            .await
    }

    /// Creates a tag of exactly `files`, and stores only their difference from the tree at
    /// `tag.number` or from the site's last tree. `tag.entries` and `tag.removed` are computed.
    pub async fn create_tag_from_tree(
        &self,
        name: &str,
        tag: TagRequest,
        files: &[(FilePath, VersionId)],
    ) -> Result<TagSummary> {
        let last_number = self.get_last_number(&tag.prefix).await?;
        let first_number = tag.number.unwrap_or(last_number);
        let mut request = self.subtract_tree(tag.clone(), first_number, files).await?;
        if count_differences(&request) > SMALL_DIFFERENCE_COUNT && first_number != last_number {
            let other_request = self.subtract_tree(tag, last_number, files).await?;
            request = std::cmp::min_by_key(request, other_request, count_differences);
        }
        self.put_tag(name, &request).await
    }

    /// Returns `tag` with the difference of `files` from the tree at `number`.
    async fn subtract_tree(
        &self,
        tag: TagRequest,
        number: u64,
        files: &[(FilePath, VersionId)],
    ) -> Result<TagRequest> {
        let includes = tag.includes.iter().map(|text| PathPrefix::parse(text));
        let includes = includes.collect::<deltastore_model::Result<Vec<_>>>()?;
        let mut entries: HashMap<_, _> =
            files.iter().map(|file| (file.0.get_folded(), file)).collect();
        let mut removed = Vec::new();
        for ListedFile { path, heads } in self.get_tree(&tag.prefix, number, false).await? {
            if !includes.is_empty() && !includes.iter().any(|prefix| prefix.matches(&path)) {
                continue;
            }
            match (entries.get(path.get_folded()), &heads[..]) {
                (None, _) => removed.push(path.to_string()),
                (Some((_, id)), [head]) if head.id == *id => _ = entries.remove(path.get_folded()),
                _ => {}
            }
        }
        let entries = Some(entries.into_values().map(convert_reference).collect());
        Ok(TagRequest { number: Some(number), entries, removed, ..tag })
    }

    /// Creates a tag; without `tag.number` and `tag.entries`, of the current heads.
    pub async fn put_tag(&self, name: &str, tag: &TagRequest) -> Result<TagSummary> {
        let request = Request::for_path(Method::PUT, "tags", FilePath::parse(name)?.as_str());
        let request = request
            .with_header(api::header::IDEMPOTENCY_KEY, create_idempotency_key())
            .with_unknown_work()
            .with_json(tag)?;
        let policy = Policy::for_commit(request.get_body_size());
        self.run_attempts(Route::Any, policy, |endpoint| self.send_for_json(endpoint, &request))
            .await
    }

    pub async fn get_tag(&self, name: &str) -> Result<Tag> {
        self.get_tag_under(name, "").await
    }

    /// Returns a tag with only its entries under `prefix`.
    pub async fn get_tag_under(&self, name: &str, prefix: &str) -> Result<Tag> {
        let request = Request::for_path(Method::GET, "tags", FilePath::parse(name)?.as_str());
        self.request_json(
            Route::Any,
            request.with_query(&api::TagQuery { prefix: prefix.into(), manifest: None }),
        )
        .await
    }

    pub async fn list_tags(&self) -> Result<Vec<TagSummary>> {
        restart_on_expiry(|| async {
            let (mut tags, mut query) = (Vec::new(), PageQuery::default());
            loop {
                let request = Request::new(Method::GET, "/v1/tags").with_query(&query);
                let page: TagListReply = self.request_json(Route::Any, request).await?;
                tags.extend(page.tags);
                query.cursor = page.next_cursor;
                if query.cursor.is_none() {
                    return Ok(tags);
                }
            }
        })
        .await
    }
}
