//! Heads, logs, listings, the change feed and tags.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use deltastore_model::api::{
    self, FeedQuery, FeedReply, HeadsReply, InspectReply, ListQuery, ListReply, LogReply,
    PageQuery, TicketReply, VerifyReply, VerifyRequest, VerifyResult, VersionQuery,
};
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{Content, ErrorCode, FilePath, PathPrefix, StorageKey, VersionId};
use hyper::Method;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use crate::client::check_result_count;
use crate::routing::Route;
use crate::transport::Request;
use crate::{Activity, Client, Error, ListedFile, Result, Version};

/// How often a listing starts again because the replica that its cursor pins has failed.
const RESTART_COUNT_MAX: usize = 8;
const ID_PREFIX_DIGITS_MIN: usize = 4;
/// A node seeks an absent content for much longer than it takes to read a part of a stored one.
const TICKET_TIMEOUT: Duration = Duration::from_secs(1);

/// What a transfer needs to know of a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionReference {
    pub path: FilePath,
    pub id: VersionId,
    pub content: Content,
    /// Selects the node to ask first. A wrong key only costs a hop.
    pub storage_key: StorageKey,
}

impl VersionReference {
    /// Returns `None` for a deletion.
    pub fn from_version(version: &Version) -> Option<Self> {
        let content = Content { hash: version.hash?, size: version.size };
        let Version { id, storage_key, .. } = *version;
        Some(Self { path: version.get_stored_path().clone(), id, content, storage_key })
    }

    /// Returns a reference to the content that another entry of a save uploads at `path`. It can
    /// only be the `Upload::base` of an entry of that save.
    pub fn for_entry(path: FilePath, content: Content, storage_key: StorageKey) -> Self {
        Self { path, id: VersionId::default(), content, storage_key }
    }

    /// Returns whether this is a result of `for_entry`.
    pub fn is_entry(&self) -> bool {
        self.id == VersionId::default()
    }

    /// Returns a `GET` of this version at `/v1/{resource}/{path}`.
    pub(crate) fn create_request(&self, resource: &str) -> Request {
        Request::for_path(Method::GET, resource, self.path.as_str())
            .with_query(&VersionQuery { version: Some(self.id) })
    }
}

impl From<&api::TagEntry> for VersionReference {
    fn from(entry: &api::TagEntry) -> Self {
        let content = Content { hash: entry.hash, size: entry.size };
        Self { path: entry.path.clone(), id: entry.id, content, storage_key: entry.storage_key }
    }
}

#[derive(Clone, Debug, Default)]
pub struct ListOptions {
    /// Includes the files whose heads are all deletions.
    pub includes_deleted: bool,
    /// Lists the heads among the versions whose time is at most this.
    pub at: Option<Timestamp>,
}

#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// In order of their folded paths.
    pub files: Vec<ListedFile>,
    /// The position of this state in the change feed, if the prefix lies in one depot.
    pub feed_cursor: Option<String>,
}

#[derive(Clone, Debug)]
pub struct Changes {
    /// Each changed file once, deletions included, in order of their folded paths.
    pub files: Vec<ListedFile>,
    pub feed_cursor: String,
}

pub(crate) fn get_prefix_route(prefix: &PathPrefix) -> Route<'_> {
    prefix.get_depot().map_or(Route::Any, Route::Catalog)
}

pub(crate) fn restore_head_messages(files: &mut [ListedFile]) {
    api::restore_messages(files.iter_mut().flat_map(|file| &mut file.heads));
}

/// Turns the error `code` into `None`.
pub fn ignore_error<T>(result: Result<T>, code: ErrorCode) -> Result<Option<T>> {
    match result {
        Err(error) if error.get_code() == Some(code) => Ok(None),
        result => result.map(Some),
    }
}

/// Runs `read_pages` again from its first page when its cursor expires.
pub(crate) async fn restart_on_expiry<T, F: Future<Output = Result<T>>>(
    read_pages: impl Fn() -> F,
) -> Result<T> {
    for _ in 0..RESTART_COUNT_MAX {
        if let Some(value) = ignore_error(read_pages().await, ErrorCode::CursorExpired)? {
            return Ok(value);
        }
    }
    read_pages().await
}

impl Client {
    async fn query_file<T: serde::de::DeserializeOwned>(
        &self,
        resource: &str,
        path: &FilePath,
        query: &impl Serialize,
    ) -> Result<T> {
        let request = Request::for_path(Method::GET, resource, path.as_str()).with_query(query);
        self.request_json(Route::Catalog(path.get_depot()), request).await
    }

    /// Returns every unmerged head, deletions included; none for an unknown file.
    pub async fn get_heads(&self, path: &FilePath) -> Result<Vec<Version>> {
        let reply = self.query_file::<HeadsReply>("heads", path, &()).await;
        Ok(ignore_error(reply, ErrorCode::NotFound)?.map_or_else(Vec::new, |reply| reply.heads))
    }

    pub async fn get_version(&self, path: &FilePath, id: VersionId) -> Result<Version> {
        self.query_file("versions", path, &VersionQuery { version: Some(id) }).await
    }

    /// Returns the only head, or `Error::MultipleHeads`.
    pub async fn get_only_head(&self, path: &FilePath) -> Result<Version> {
        self.query_file("versions", path, &VersionQuery::default()).await
    }

    /// Returns up to `limit` versions of one file, children before parents.
    pub async fn get_log(&self, path: &FilePath, limit: Option<usize>) -> Result<Vec<Version>> {
        let limit = limit.unwrap_or(usize::MAX);
        restart_on_expiry(|| async {
            let (mut versions, mut query) = (Vec::new(), PageQuery::default());
            while versions.len() < limit {
                query.limit = Some((limit - versions.len()).min(PAGE_ENTRY_COUNT_MAX));
                let page: LogReply = self.query_file("log", path, &query).await?;
                versions.extend(page.versions);
                query.cursor = page.next_cursor;
                if query.cursor.is_none() {
                    break;
                }
            }
            Ok(versions)
        })
        .await
    }

    /// Returns the log of `path` and the ancestors of each version that it was renamed or copied
    /// from, as far as the token may read them; children before parents and copy sources.
    pub async fn get_history(&self, path: &FilePath, limit: Option<usize>) -> Result<Vec<Version>> {
        let own_versions = self.get_log(path, limit).await?;
        if limit.is_some_and(|limit| own_versions.len() >= limit) {
            return Ok(own_versions);
        }
        let mut history = crate::history::History::new(own_versions);
        let mut visited_paths = HashSet::from([path.get_folded().to_owned()]);
        while let Some(source_path) = history.find_missing_source(&visited_paths) {
            visited_paths.insert(source_path.get_folded().to_owned());
            let log = ignore_error(self.get_log(&source_path, None).await, ErrorCode::Forbidden);
            history.add_candidates(ignore_error(log, ErrorCode::NotFound)?.flatten());
        }
        let mut versions = history.into_sorted();
        versions.truncate(limit.unwrap_or(usize::MAX));
        Ok(versions)
    }

    /// Returns the version in the history of `path` whose id is `id_prefix` or starts with it.
    pub async fn resolve_version(&self, path: &FilePath, id_prefix: &str) -> Result<Version> {
        let digits = id_prefix.to_ascii_lowercase();
        if digits.len() < ID_PREFIX_DIGITS_MIN
            || !digits.bytes().all(|byte| byte.is_ascii_hexdigit())
        {
            let message =
                format!("id={id_prefix:?} needs at least {ID_PREFIX_DIGITS_MIN} hex digits");
            return Err(ErrorCode::InvalidRequest.with_message(message).into());
        }
        if let Ok(id) = digits.parse()
            && let Some(version) =
                ignore_error(self.get_version(path, id).await, ErrorCode::NotFound)?
        {
            return Ok(version);
        }
        let mut versions = self.get_history(path, None).await?;
        versions.retain(|version| version.id.to_string().starts_with(&digits));
        match versions.as_slice() {
            [version] => Ok(version.clone()),
            [] => Err(Error::Api(ErrorCode::NotFound.with_message(format!(
                "path={path:?} has no version with id={digits}; `deltastore log` lists the ids"
            )))),
            [first, second, ..] => Err(Error::Api(ErrorCode::InvalidRequest.with_message(
                format!("id={digits} matches {} and {}; give more digits", first.id, second.id),
            ))),
        }
    }

    /// Returns all files under `prefix`, from one consistent state of each depot.
    pub async fn list_files(&self, prefix: &str, options: &ListOptions) -> Result<Listing> {
        let folded_prefix = PathPrefix::parse(prefix)?;
        restart_on_expiry(|| async {
            let mut listing = Listing::default();
            let mut query = ListQuery {
                prefix: prefix.into(),
                limit: Some(PAGE_ENTRY_COUNT_MAX),
                cursor: None,
                deleted: options.includes_deleted,
                at: options.at,
                ..ListQuery::default()
            };
            loop {
                let request = Request::new(Method::GET, "/v1/list").with_query(&query);
                let request = self
                    .bind_rights(request, prefix)
                    .with_header(api::header::PREFER, api::MESSAGES_ONCE_PREFERENCE);
                let mut page: ListReply =
                    self.request_json(get_prefix_route(&folded_prefix), request).await?;
                restore_head_messages(&mut page.files);
                Activity::Listed(page.files.len() as u64).notify_observer();
                listing.files.extend(page.files);
                listing.feed_cursor = listing.feed_cursor.or(page.feed_cursor);
                query.cursor = page.next_cursor;
                if query.cursor.is_none() {
                    return Ok(listing);
                }
            }
        })
        .await
    }

    /// Returns the files of `page` and of the pages that follow it, or `None` if the cursor has
    /// expired and the caller must list the prefix again.
    pub(crate) async fn finish_feed(
        &self,
        prefix: &str,
        mut page: FeedReply,
    ) -> Result<Option<Changes>> {
        let (folded_prefix, mut files) = (PathPrefix::parse(prefix)?, BTreeMap::new());
        loop {
            restore_head_messages(&mut page.files);
            let pair_with_key = |file: ListedFile| (file.path.get_folded().to_owned(), file);
            files.extend(page.files.into_iter().map(pair_with_key));
            if !page.has_more {
                let files = files.into_values().collect();
                return Ok(Some(Changes { files, feed_cursor: page.cursor }));
            }
            let limit = Some(PAGE_ENTRY_COUNT_MAX);
            let query = FeedQuery { prefix: prefix.into(), cursor: page.cursor, limit };
            let request = Request::new(Method::GET, "/v1/feed").with_query(&query);
            let request = request.with_header(api::header::PREFER, api::MESSAGES_ONCE_PREFERENCE);
            let next = self.request_json(get_prefix_route(&folded_prefix), request);
            let Some(next) = ignore_error(next.await, ErrorCode::CursorExpired)? else {
                return Ok(None);
            };
            page = next;
        }
    }

    /// Returns how each holder at each site stores the contents of `path`.
    pub async fn inspect_file(&self, path: &FilePath) -> Result<InspectReply> {
        self.query_file("inspect", path, &()).await
    }

    /// Makes every site rebuild `versions` from its disks; returns one result for each, in order.
    pub async fn verify_versions(&self, versions: &[Version]) -> Result<Vec<VerifyResult>> {
        let convert = |version: &Version| api::VersionReference {
            path: version.get_stored_path().to_string(),
            id: version.id,
        };
        let body =
            VerifyRequest { versions: versions.iter().map(convert).collect(), tags: Vec::new() };
        let route = versions.first().map_or(Route::Any, |first| Route::Content(first.storage_key));
        self.request_verification(route, body).await
    }

    /// Returns whether every site lacks the content of the version `id`, although it is not purged.
    /// Fails if no site has it and one cannot tell.
    pub async fn is_content_lost(&self, path: &FilePath, id: VersionId) -> Result<bool> {
        // A ticket needs only the first part, while a verification rebuilds all at each site.
        let query = VersionQuery { version: Some(id) };
        let ticket = self.query_file::<TicketReply>("tickets", path, &query);
        match tokio::time::timeout(TICKET_TIMEOUT, ticket).await {
            Ok(Ok(_)) => return Ok(false),
            // A verification cannot tell this if the copies are damaged instead of absent.
            Ok(Err(error)) if error.get_code() == Some(ErrorCode::ContentLost) => return Ok(true),
            _ => {}
        }
        let version = self.get_version(path, id).await?;
        if version.purged || version.deleted {
            return Ok(false);
        }
        let VerifyResult { failure, sites, .. } = self.verify_versions(&[version]).await?.remove(0);
        if sites.iter().any(|site| site.content.is_some()) {
            return Ok(false);
        }
        let mut failures = sites.into_iter().filter_map(|site| site.failure).chain(failure);
        match failures.find(|failure| failure.error != ErrorCode::NotFound) {
            None => Ok(true),
            Some(failure) => Err(Error::Api(ErrorCode::Unavailable.with_message(format!(
                "no reachable site has the content of version={id} of path={path:?}; run the \
                 command again when all nodes are reachable ({})",
                failure.message
            )))),
        }
    }

    /// Rebuilds the stored list of files of the tag `name` at each site, and returns one result.
    pub async fn verify_tag(&self, name: &str) -> Result<Vec<VerifyResult>> {
        let body = VerifyRequest { versions: Vec::new(), tags: vec![name.into()] };
        self.request_verification(Route::Any, body).await
    }

    async fn request_verification(
        &self,
        route: Route<'_>,
        body: VerifyRequest,
    ) -> Result<Vec<VerifyResult>> {
        let request = Request::new(Method::POST, "/v1/verify").with_json(&body)?;
        let reply: VerifyReply = self.request_json(route, request).await?;
        check_result_count(reply.results.len(), body.versions.len() + body.tags.len())?;
        Ok(reply.results)
    }
}
