//! Heads, logs, listings and the change feed.

use std::collections::HashSet;

use deltastore_cluster::{FeedPage, ListRequest};
use deltastore_model::api::*;
use deltastore_model::limits::{MESSAGE_BYTES_MAX, PAGE_ENTRY_COUNT_MAX};
use deltastore_model::{
    ContentHash, ErrorCode, FileHeads, PathPrefix, PathSet, Result, Version, VersionId,
    has_conflict,
};
use futures::{StreamExt, TryStreamExt, stream};
use hyper::StatusCode;
use serde::{Deserialize, Serialize};

use super::changes::DepotPrefix;
use super::disclosure::Viewer;
use super::downloads::resolve_version;
use super::listing_filters::{CollisionFinder, NameFilter};
use super::past_listings::{DepotNumbers, find_depot_numbers, list_files_at};
use super::rename_conflicts::{PAGE_FILE_COUNT_MAX, find_rename_conflicts};
use crate::http::*;
use crate::service::Call;

/// The memory of one version in a page, with its copies in replies between nodes.
const PAGE_ENTRY_MEMORY_BYTES: usize = 1024;

/// The heads of one file that are in memory at a time.
pub const HEAD_BATCH_LENGTH: usize = 512;
/// The memory of one version whose fields are at their limits.
pub const VERSION_MEMORY_BYTES_MAX: usize = 2 * MESSAGE_BYTES_MAX;

pub fn check_page_limit(limit: Option<usize>) -> Result<usize> {
    match limit.unwrap_or(PAGE_ENTRY_COUNT_DEFAULT) {
        0 => Err(create_request_error("limit=0; use at least 1")),
        limit => Ok(limit.min(PAGE_ENTRY_COUNT_MAX)),
    }
}

/// Returns the size of a page, and reserves its memory.
pub fn reserve_page(call: &mut Call, limit: Option<usize>) -> Result<usize> {
    let limit = check_page_limit(limit)?;
    call.permit.reserve_memory(limit * PAGE_ENTRY_MEMORY_BYTES)?;
    Ok(limit)
}

/// Returns the memory of `files`. A page ends after a file, which can have any number of heads.
pub fn estimate_file_bytes(files: &[FileHeads]) -> usize {
    let estimate_bytes = |head: &Version| {
        size_of::<Version>() + head.entry.estimate_variable_bytes() + head.message.len()
    };
    files.iter().flat_map(|file| &file.0).map(estimate_bytes).sum()
}

/// Returns a function that applies the request's `MESSAGES_ONCE_PREFERENCE` to each version of a
/// reply, and `Viewer::mark_version`.
pub fn create_message_filter(call: &Call) -> impl FnMut(&mut VersionDocument) + use<> {
    let omits_repeats = call.has_preference(MESSAGES_ONCE_PREFERENCE);
    let (mut change_ids, viewer) = (HashSet::new(), Viewer::new(call));
    move |version| {
        viewer.mark_version(version);
        if omits_repeats && !change_ids.insert(version.change) {
            version.message = Default::default();
        }
    }
}

pub async fn get_heads(call: &mut Call) -> HandlerResult {
    let (path, query) = (call.get_readable_path()?, call.parse_query::<PageQuery>()?);
    let (node, viewer) = (call.service.node.clone(), Viewer::new(call));
    let (ids, versions) = node.find_heads(&path).await?;
    if versions.len() == ids.len() && query == PageQuery::default() {
        let heads = versions.into_iter().map(|head| viewer.describe_version(head)).collect();
        return reply_json(&HeadsReply { heads, next_cursor: None });
    }
    let digest = ContentHash::compute(&Vec::from_iter(ids.iter().flat_map(|id| id.0)));
    let (start, expected_digest) =
        call.open_cursor(query.cursor.as_deref())?.unwrap_or((0, digest));
    if digest != expected_digest {
        Err(ErrorCode::CursorExpired
            .with_message("the heads have changed; start again without the cursor"))?;
    }
    check_page_limit(query.limit)?;
    let end = ids.len().min(query.limit.unwrap_or(usize::MAX).saturating_add(start));
    call.permit.reserve_memory((end - start).min(HEAD_BATCH_LENGTH) * VERSION_MEMORY_BYTES_MAX)?;
    let next_cursor = (end < ids.len()).then(|| call.seal_cursor(&(end, digest)));
    let read_batch = move |(index, ids): (usize, Vec<VersionId>)| {
        let (node, path, viewer) = (node.clone(), path.clone(), viewer.clone());
        async move {
            let versions = node.get_known_versions(&path, &ids).await?.into_iter();
            let heads = serialize_elements(versions.map(move |head| viewer.describe_version(head)));
            Result::Ok(stream::iter((index > 0).then(|| Ok(",".into()))).chain(heads))
        }
    };
    let batches = Vec::from_iter(ids[start..end].chunks(HEAD_BATCH_LENGTH).map(Vec::from));
    let heads = stream::iter(batches).enumerate().then(read_batch).try_flatten();
    Ok(create_array_response(StatusCode::OK, &HeadsReply { heads: Vec::new(), next_cursor }, heads))
}

pub async fn get_version(call: &mut Call) -> HandlerResult {
    let query: VersionQuery = call.parse_query()?;
    let version = match query.version {
        Some(id) => call.service.node.get_current_version(&call.get_readable_path()?, id).await?,
        None => resolve_version(call, None).await?,
    };
    reply_json(&Viewer::new(call).describe_version(version))
}

pub async fn get_log(call: &mut Call) -> HandlerResult {
    let (path, query) = (call.get_readable_path()?, call.parse_query::<PageQuery>()?);
    let limit = reserve_page(call, query.limit)?;
    let page = call.service.node.get_log(&path, query.cursor.as_deref(), limit).await?;
    let envelope = LogReply { versions: Vec::new(), next_cursor: page.next_cursor };
    let viewer = Viewer::new(call);
    let versions = serialize_elements(
        page.versions.into_iter().map(move |version| viewer.describe_version(version)),
    );
    Ok(create_array_response(StatusCode::OK, &envelope, versions))
}

pub fn create_cursor_error() -> deltastore_model::Error {
    create_request_error("cursor is not the next_cursor of this listing; start again")
}

/// A cursor may name a file that the token cannot read, so it is encrypted. It is valid only for
/// the route that made it.
impl Call {
    pub fn seal_cursor(&self, cursor: &impl Serialize) -> String {
        let bytes = postcard::to_stdvec(&(self.parts.uri.path(), cursor));
        self.service.secret.seal_cursor(bytes.expect("a cursor is serializable"))
    }

    pub fn open_cursor<T: serde::de::DeserializeOwned>(
        &self,
        text: Option<&str>,
    ) -> Result<Option<T>> {
        let open_cursor = |text| {
            let bytes = self.service.secret.open_cursor(text)?;
            let (path, cursor): (&str, T) = postcard::from_bytes(&bytes).ok()?;
            (path == self.parts.uri.path()).then_some(cursor)
        };
        text.map(|text| open_cursor(text).ok_or_else(create_cursor_error)).transpose()
    }
}

impl Call {
    pub fn has_preference(&self, preference: &str) -> bool {
        let values = self.parts.headers.get_all(header::PREFER).into_iter();
        let mut texts = values.flat_map(|value| value.to_str()).flat_map(|value| value.split(','));
        texts.any(|text| text.trim() == preference)
    }

    /// Returns the page after `cursor` of the feed of `paths`, which are readable and under `prefix`.
    pub async fn read_feed(
        &self,
        prefix: &PathPrefix,
        paths: &PathSet,
        cursor: &str,
        limit: usize,
    ) -> Result<FeedPage> {
        let cursor = self.check_feed_cursor(prefix, cursor)?;
        let page = self.service.node.list_changes_within(prefix, paths, cursor, limit).await?;
        Ok(FeedPage { cursor: self.bind_feed_cursor(prefix, page.cursor), ..page })
    }
}

/// A position in a listing that the token's rights have narrowed to several prefixes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ListCursor {
    pub prefix_index: usize,
    pub inner: Option<String>,
    collision_finder: CollisionFinder,
    /// Whether `at` was in the future when the listing began.
    is_future: bool,
}

impl ListCursor {
    fn open(
        call: &Call,
        prefix: &PathPrefix,
        text: Option<&str>,
        prefix_count: usize,
    ) -> Result<Self> {
        let cursor: Self = call.open_listing_cursor(prefix, text)?.unwrap_or_default();
        if cursor.prefix_index < prefix_count { Ok(cursor) } else { Err(create_cursor_error()) }
    }

    /// Returns the cursor after a page of this prefix that ended with `next_inner`.
    fn seal_next(
        &self,
        call: &Call,
        prefix: &PathPrefix,
        next_inner: Option<String>,
        prefix_count: usize,
    ) -> Option<String> {
        let prefix_index = self.prefix_index + usize::from(next_inner.is_none());
        let next = Self { prefix_index, inner: next_inner, ..self.clone() };
        (prefix_index < prefix_count).then(|| call.seal_listing_cursor(prefix, &next))
    }
}

fn create_files_response(
    call: &Call,
    envelope: &impl Serialize,
    mut files: Vec<FileDocument>,
) -> Response {
    files.retain(|file| call.principal.can_read(&file.path));
    let mut filter_message = create_message_filter(call);
    let files = serialize_elements(files.into_iter().map(move |mut file| {
        file.heads.iter_mut().for_each(&mut filter_message);
        file
    }));
    create_array_response(StatusCode::OK, envelope, files)
}

pub async fn list_files(call: &mut Call) -> HandlerResult {
    let query: ListQuery = call.parse_query()?;
    let prefix = PathPrefix::parse(&query.prefix)?;
    let prefixes = call.principal.narrow_prefix(&prefix)?;
    let mut cursor = ListCursor::open(call, &prefix, query.cursor.as_deref(), prefixes.len())?;
    let finds_renames = query.conflicts && query.concurrent_deletions && query.at.is_none();
    let limit_max = if finds_renames { PAGE_FILE_COUNT_MAX } else { usize::MAX };
    let request = ListRequest {
        prefix: prefixes[cursor.prefix_index].clone(),
        cursor: cursor.inner.clone(),
        limit: reserve_page(call, query.limit.map(|limit| limit.min(limit_max)))?,
        includes_deleted: query.deleted || finds_renames,
    };
    if request.prefix.get_depot().is_none() {
        // Each replica of the site sends a page.
        let (layout, site_name) =
            (call.service.node.get_layout(), call.service.node.get_site_name());
        let node_count = layout.find_site(site_name).map_or(1, |site| site.nodes.len());
        call.permit.reserve_memory((node_count - 1) * request.limit * PAGE_ENTRY_MEMORY_BYTES)?;
    }
    let (node, mut numbers) = (&call.service.node, (!cursor.is_future).then(DepotNumbers::new));
    if let Some(time) = query.at.filter(|_| !cursor.is_future && cursor.inner.is_none()) {
        numbers = find_depot_numbers(node, &request.prefix, time).await?;
        cursor.is_future = numbers.is_none();
    }
    let paths = call.principal.select_readable(&request.prefix);
    let ((mut files, next_cursor), feed_cursor) = match query.at.zip(numbers) {
        Some((time, numbers)) => {
            (list_files_at(&call.service, request, paths, time, numbers).await?, None)
        }
        None => {
            let depth = call.principal.get_right_depth().max(prefix.as_str().split('/').count());
            let page =
                node.list_files_within(request, paths, query.shallow.then_some(depth)).await?;
            call.permit.raise_reservation(estimate_file_bytes(&page.files))?;
            ((page.files.into_iter().map(Into::into).collect(), page.next_cursor), page.feed_cursor)
        }
    };
    let (mut collisions, mut rename_conflicts) = (Vec::new(), Vec::new());
    if finds_renames {
        rename_conflicts = find_rename_conflicts(call, &prefix, &files).await?;
        files.retain(|file| query.deleted || file.heads.iter().any(|head| !head.deleted));
    }
    if query.conflicts {
        let readable_files = files.iter().filter(|file| call.principal.can_read(&file.path));
        collisions.extend(readable_files.filter_map(|file| cursor.collision_finder.add_file(file)));
        files.retain(|file| {
            has_conflict(file.heads.iter().map(|head| (head.hash, &head.attributes)))
                || (query.concurrent_deletions
                    && file.heads.iter().filter(|head| head.deleted).count() > 1)
        });
    }
    if let Some(filter) = query.name.as_deref().map(NameFilter::new) {
        let collision_paths = collisions.iter().map(|collision| &collision.path);
        let paths = files.iter().map(|file| &file.path).chain(collision_paths).cloned().collect();
        let selected_paths = filter.select_paths(paths).await?;
        files.retain(|file| selected_paths.contains(&file.path));
        collisions.retain(|collision| selected_paths.contains(&collision.path));
    }
    let envelope = ListReply {
        files: Vec::new(),
        next_cursor: cursor.seal_next(call, &prefix, next_cursor, prefixes.len()),
        feed_cursor: (feed_cursor.filter(|_| prefix.get_depot().is_some()))
            .map(|text| call.bind_feed_cursor(&prefixes[0], text)),
        collisions,
        rename_conflicts,
    };
    Ok(create_files_response(call, &envelope, files))
}

pub async fn list_changes(call: &mut Call) -> HandlerResult {
    let query: FeedQuery = call.parse_query()?;
    let DepotPrefix { readable_prefix: prefix, readable_paths: paths, .. } =
        DepotPrefix::parse(call, &query.prefix)?;
    let limit = reserve_page(call, query.limit)?;
    let page = call.read_feed(&prefix, &paths, &query.cursor, limit).await?;
    call.permit.raise_reservation(estimate_file_bytes(&page.files))?;
    let envelope = FeedReply { files: Vec::new(), cursor: page.cursor, has_more: page.has_more };
    Ok(create_files_response(call, &envelope, page.files.into_iter().map(Into::into).collect()))
}
