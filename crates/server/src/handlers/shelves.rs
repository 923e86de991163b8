//! Shelves. Each is one change in its author's reserved depot, and its number there is its name.
//!
//! A token sees a shelved file as it sees the file's target path, and a shelf if it sees any of its files.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

use deltastore_cluster::{EntryRequest, EntrySource, ListRequest, Node, SavedVersion};
use deltastore_model::api::*;
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{
    ChangeHeader, ErrorCode, FilePath, IdempotencyKey, NumberQuery, Origin, PathPrefix, PathRange,
    PathSet, Result, ShelfName, Version,
};
use deltastore_store::{TreeHead, VersionCursor};
use futures::{StreamExt, TryStreamExt, stream};

use super::disclosure::Viewer;
use super::listings::reserve_page;
use super::submit_rules::check_contents;
use crate::http::*;
use crate::service::Call;

/// The shelves that one page examines.
const PAGE_SHELF_COUNT: usize = 1000;
/// A page of files also ends at this many bytes of paths and attributes for each file of its limit.
const ENTRY_BYTES_TARGET: usize = 1024;
const LOOKUP_CONCURRENCY: usize = 32;
/// A shelf is acknowledged only with its number, so a listing omits one that gets none in this time.
const NUMBER_TIMEOUT: Duration = Duration::from_secs(2);

/// A shelf with its first entry.
struct StoredShelf {
    first: Version,
    is_deleted: bool,
}

/// Returns the shelf of the heads of a first entry: that entry, or the deletions that hide it.
async fn resolve_shelf(node: &Node, mut heads: Vec<Version>) -> Result<StoredShelf> {
    let head = heads.swap_remove(0);
    Ok(match head.entry.parents.first() {
        None => StoredShelf { first: head, is_deleted: false },
        Some(&id) => {
            StoredShelf { first: node.get_version(&head.entry.path, id).await?, is_deleted: true }
        }
    })
}

/// Returns the shelf that has the entry at `path`.
async fn fetch_shelf(node: &Node, path: &FilePath) -> Result<StoredShelf> {
    resolve_shelf(node, node.get_heads(&path.get_first_shelf_path()).await?).await
}

/// Returns the name of the shelf of `version`, if it has a number.
async fn find_name(node: &Node, version: &Version) -> Result<Option<ShelfName>> {
    let (depot, query) = (version.entry.path.get_depot(), NumberQuery::Change(version.change_id));
    let change = match node.find_local_number(depot, query).await? {
        None => tokio::time::timeout(NUMBER_TIMEOUT, node.find_numbered_change(depot, query))
            .await
            .ok()
            .and_then(Result::ok),
        change => change,
    };
    Ok(change.map(|change| ShelfName { user: version.author.to_string(), number: change.number }))
}

/// Returns one page of the records with `prefix`: all, or else the first entry of each shelf.
async fn list_records(
    node: &Node,
    prefix: PathPrefix,
    cursor: Option<String>,
    has_all_entries: bool,
) -> Result<(Vec<Vec<Version>>, Option<String>)> {
    let (limit, depth) =
        if has_all_entries { (PAGE_ENTRY_COUNT_MAX, None) } else { (PAGE_SHELF_COUNT, Some(2)) };
    let paths = PathSet::for_prefix(prefix.as_str());
    let request = ListRequest { prefix, cursor, limit, includes_deleted: true };
    let page = node.list_files_within(request, paths, depth).await?;
    Ok((page.files.into_iter().map(|file| file.0).collect(), page.next_cursor))
}

/// Returns a page of the entries of the shelf `name`, and the next cursor.
async fn list_entries(
    node: &Node,
    name: &ShelfName,
    cursor: VersionCursor,
    limit: usize,
) -> Result<(Vec<TreeHead>, Option<VersionCursor>)> {
    let prefix = PathPrefix::create_shelf_prefix(Some(&name.user));
    let (depot, text) = (prefix.get_depot().unwrap_or_default(), prefix.as_str());
    let (range, paths) = (PathRange::for_prefix(text), PathSet::for_prefix(text));
    let page = node.list_change_versions(depot, name.number, range, paths, cursor, limit).await?;
    Ok((page.versions, page.next_cursor))
}

/// Returns whether `is_selected` accepts a target of the shelf `name`, whose first entry is `first`.
async fn has_target(
    node: &Node,
    (name, first): (&ShelfName, &Version),
    is_selected: impl Fn(&FilePath) -> bool,
) -> Result<bool> {
    if is_selected(first.entry.get_target().0) {
        return Ok(true);
    }
    let mut next = Some(VersionCursor::default());
    while let Some(cursor) = next {
        let heads;
        (heads, next) = list_entries(node, name, cursor, PAGE_ENTRY_COUNT_MAX).await?;
        if heads.iter().any(|head| is_selected(head.entry.get_target().0)) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn describe_shelf(name: &ShelfName, first: &Version) -> ShelfDocument {
    ShelfDocument {
        name: name.to_string(),
        id: first.change_id,
        depot: first.entry.get_target().0.get_depot().into(),
        author: first.author.clone(),
        message: first.message.clone(),
        site: first.stamp.site.clone(),
        time: convert_time(first.get_time_us()),
    }
}

fn create_absence_error(name: &ShelfName) -> deltastore_model::Error {
    ErrorCode::NotFound.with_message(format!(
        "shelf={:?} does not exist, is deleted, or has no file that the token may read; see \
         `deltastore shelf list --all`",
        name.to_string()
    ))
}

/// Returns the shelf `name`, deleted or not, whatever the token may read.
async fn find_shelf(node: &Node, name: &ShelfName) -> Result<StoredShelf> {
    let (heads, _) = match list_entries(node, name, VersionCursor::default(), 1).await {
        Err(error) if error.code == ErrorCode::NotFound => return Err(create_absence_error(name)),
        page => page?,
    };
    // The deletion of a shelf takes a number too.
    let first = heads.first().filter(|head| head.entry.shelf_target.is_some());
    fetch_shelf(node, &first.ok_or_else(|| create_absence_error(name))?.entry.path).await
}

/// Stores `entries` as a shelf, and returns its versions once it has a name.
pub async fn save_shelf(
    call: &Call,
    header: ChangeHeader,
    entries: Vec<EntryRequest>,
) -> Result<Vec<SavedDocument>> {
    call.confirm_rights().await?;
    let node = &call.service.node;
    let prefix = PathPrefix::create_shelf_prefix(Some(&header.author));
    let depot = prefix.get_depot().unwrap_or_default();
    let store = async {
        let saved = node.save_shelf(header, entries, &|shelf| check_contents(call, shelf)).await?;
        let query = NumberQuery::Change(saved[0].version.change_id);
        Result::Ok((saved, node.find_numbered_change(depot, query).await))
    };
    // This brings a deletion that another site has acknowledged since an earlier attempt.
    let catch_up = async { Ok(node.number_saved_changes(depot).await) };
    let ((saved, change), catch_up) = tokio::try_join!(store, catch_up)?;
    let first = &saved[0].version;
    let locate_shelf =
        async { Result::Ok((catch_up.and(change)?, fetch_shelf(node, &first.entry.path).await?)) };
    let (change, shelf) = locate_shelf.await.map_err(|error| {
        ErrorCode::OutcomeUnknown.with_message(format!(
            "the shelf is stored, but has no name yet ({}); repeat the request",
            error.message
        ))
    })?;
    let name = ShelfName { user: first.author.to_string(), number: change.number };
    let describe_saved = |saved: SavedVersion| {
        let mut version = VersionDocument::from(saved.version);
        set_location(&mut version, Some(&name), shelf.is_deleted);
        SavedDocument { version, other_heads: Vec::new(), number: None }
    };
    Ok(saved.into_iter().map(describe_saved).collect())
}

fn set_location(version: &mut VersionDocument, name: Option<&ShelfName>, is_deleted: bool) {
    if let Some(location) = &mut version.shelf {
        (location.name, location.deleted) = (name.map(ShelfName::to_string), is_deleted);
    }
}

/// Gives each shelved one of `versions` the name and the state of its shelf.
pub async fn name_shelves(node: &Node, versions: Vec<&mut VersionDocument>) -> Result<()> {
    let mut shelves = HashMap::new();
    for version in versions {
        let Some(location) = &version.shelf else { continue };
        if let Entry::Vacant(entry) = shelves.entry(version.change) {
            let shelf = fetch_shelf(node, &location.path).await?;
            entry.insert((find_name(node, &shelf.first).await?, shelf.is_deleted));
        }
        let (name, is_deleted) = &shelves[&version.change];
        set_location(version, name.as_ref(), *is_deleted);
    }
    Ok(())
}

pub async fn list_shelves(call: &mut Call) -> HandlerResult {
    let query: ShelvesQuery = call.parse_query()?;
    reserve_page(call, Some(PAGE_ENTRY_COUNT_MAX))?;
    let (node, cursor) = (&call.service.node, call.open_cursor(query.cursor.as_deref())?);
    let readable = &call.principal.select_readable(&PathPrefix::parse(&query.prefix)?);
    let prefix = PathPrefix::create_shelf_prefix(query.user.as_deref());
    let (mut records, next_cursor) = list_records(node, prefix, cursor, false).await?;
    records.retain(|heads| {
        // The targets are sorted, and in one depot.
        let Some(first) = &heads[0].entry.shelf_target else { return false };
        let later = PathRange::starting_at(first.path.get_folded());
        let candidates = later.intersect(&PathRange::for_prefix(first.path.get_depot()));
        candidates.is_some_and(|range| readable.list_outer_ranges(&range).next().is_some())
    });
    let select_shelf = |mut heads: Vec<Version>| async move {
        let first = heads.swap_remove(0);
        let Some(name) = find_name(node, &first).await? else { return Ok(None) };
        let is_readable = |path: &FilePath| readable.contains(path.get_folded());
        let is_visible = has_target(node, (&name, &first), is_readable).await?;
        Result::Ok(is_visible.then(|| describe_shelf(&name, &first)))
    };
    let shelves = stream::iter(records).map(select_shelf).buffered(LOOKUP_CONCURRENCY);
    let shelves = shelves.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
    let next_cursor = next_cursor.map(|cursor| call.seal_cursor(&cursor));
    reply_json(&ShelvesReply { shelves, next_cursor })
}

/// Describes the shelved `versions`, each with its parent and its source.
async fn describe_files(call: &Call, versions: Vec<Version>) -> Result<Vec<ShelvedFile>> {
    let list_references = |version: &Version| {
        let (path, parents) = version.entry.get_target();
        let source = version.entry.copied_from.iter().filter(|s| call.principal.can_read(&s.path));
        let source = source.map(|source| (source.path.clone(), source.id));
        Vec::from_iter(parents.iter().map(|&id| (path.clone(), id)).chain(source))
    };
    let references = Vec::from_iter(versions.iter().flat_map(list_references));
    let viewer = Viewer::new(call);
    let describe_version =
        |version| viewer.describe_version(Version { message: Default::default(), ..version });
    let mut related = HashMap::new();
    for version in call.service.node.get_versions(&references).await {
        let version = match version {
            // A restore can keep a shelf and lose its parents.
            Err(error) if error.code == ErrorCode::NotFound => continue,
            version => version?,
        };
        related.extend(version.entry.content.map(|_| (version.id, describe_version(version))));
    }
    let describe_file = |version: Version| {
        let source_file_id = version.entry.source_file_id;
        let mut version = describe_version(version);
        let base = version.parents.iter().find_map(|id| related.get(id)).cloned();
        let source = version.copied_from.as_ref().and_then(|s| related.get(&s.id)).cloned();
        let predecessor = match version.origin {
            Some(Origin::New | Origin::Copy) => None,
            Some(Origin::Rename) => source.as_ref(),
            _ => base.as_ref(),
        };
        let file_id = source_file_id.or(predecessor.map(|version| version.file_id));
        version.file_id = file_id.unwrap_or(version.file_id);
        ShelvedFile { version, base, source }
    };
    Ok(versions.into_iter().map(describe_file).collect())
}

pub async fn get_shelf(call: &mut Call) -> HandlerResult {
    let (query, name): (ShelfQuery, ShelfName) =
        (call.parse_query()?, call.get_parameter()?.parse()?);
    let (prefix, limit) = (PathPrefix::parse(&query.prefix)?, reserve_page(call, query.limit)?);
    let (node, cursor) = (&call.service.node, call.open_cursor(query.cursor.as_deref())?);
    let StoredShelf { first, is_deleted } = find_shelf(node, &name).await?;
    let can_read = |path: &FilePath| call.principal.can_read(path);
    if is_deleted || !has_target(node, (&name, &first), can_read).await? {
        return Err(create_absence_error(&name).into());
    }
    // A page is filled with selected files, so that its length does not count the hidden ones.
    let (mut versions, mut next) = (Vec::new(), Some(cursor.unwrap_or_default()));
    let (mut is_partial, mut has_other_files, mut byte_count) = (false, false, 0);
    while byte_count < limit * ENTRY_BYTES_TARGET
        && let Some(cursor) = next.take_if(|_| versions.len() < limit)
    {
        let heads;
        (heads, next) = list_entries(node, &name, cursor, limit - versions.len()).await?;
        for head in heads {
            let path = head.entry.get_target().0;
            match (prefix.matches(path), can_read(path)) {
                (true, true) => {
                    byte_count += head.entry.estimate_variable_bytes() + path.as_str().len();
                    let (id, entry) = (head.id, head.entry);
                    versions.push(Version { id, file_id: id.into(), entry, ..first.clone() });
                }
                (true, false) => is_partial = true,
                (false, is_readable) => has_other_files |= is_readable,
            }
        }
    }
    let mut files = describe_files(call, versions).await?;
    files.iter_mut().for_each(|file| set_location(&mut file.version, Some(&name), false));
    let (shelf, next_cursor) =
        (describe_shelf(&name, &first), next.map(|cursor| call.seal_cursor(&cursor)));
    let envelope =
        ShelfReply { files: Vec::new(), shelf, is_partial, has_other_files, next_cursor };
    Ok(create_array_response(
        hyper::StatusCode::OK,
        &envelope,
        serialize_elements(files.into_iter()),
    ))
}

/// Hides a shelf. Its contents stay, since a saved version may share them.
pub async fn delete_shelf(call: &mut Call) -> HandlerResult {
    let (node, principal) = (&call.service.node, &call.principal);
    let name: ShelfName = call.get_parameter()?.parse()?;
    let StoredShelf { first, is_deleted } = find_shelf(node, &name).await?;
    if !principal.identity.grant.admin {
        if !has_target(node, (&name, &first), |path| principal.can_read(path)).await? {
            return Err(create_absence_error(&name).into());
        }
        let is_read_only = |path: &FilePath| !principal.can_write(path);
        if principal.get_user() != name.user
            || has_target(node, (&name, &first), is_read_only).await?
        {
            Err(ErrorCode::Forbidden.with_message(format!(
                "user={:?} may not delete shelf={:?}; only an admin may, or its author with the \
                 right to write all its files",
                principal.get_user(),
                name.to_string()
            )))?;
        }
    }
    let header = ChangeHeader {
        idempotency_key: IdempotencyKey::default(),
        author: principal.get_user().into(),
        message: Default::default(),
        authored_time_us: None,
    };
    let entry = EntryRequest {
        path: first.entry.path.clone(),
        parents: vec![first.id],
        attributes: Default::default(),
        source: EntrySource::Deletion,
        origin: None,
    };
    // An earlier deletion may be unacknowledged, so it is saved again.
    let deletion = node.save_change(header, vec![entry]).await?.swap_remove(0).version;
    let query = NumberQuery::Change(deletion.change_id);
    node.find_numbered_change(first.entry.path.get_depot(), query).await.map_err(|error| {
        let message = format!("the deletion has no number yet ({}); repeat it", error.message);
        ErrorCode::OutcomeUnknown.with_message(message)
    })?;
    tracing::info!(user = ?principal.get_user(), shelf = ?name.to_string(), is_deleted, "deleted a shelf");
    Ok(create_empty_response())
}

/// Returns the versions with a content and a selected target in one page of all shelves, and the next cursor.
pub async fn find_shelved_versions(
    node: &Node,
    is_selected: impl Fn(&FilePath) -> bool,
    cursor: Option<String>,
) -> Result<(Vec<Version>, Option<String>)> {
    let prefix = PathPrefix::create_shelf_prefix(None);
    let (records, next_cursor) = list_records(node, prefix, cursor, true).await?;
    let shelves = stream::iter(records).map(|heads| resolve_shelf(node, heads));
    let shelves: Vec<_> = shelves.buffered(LOOKUP_CONCURRENCY).try_collect().await?;
    let versions =
        shelves.into_iter().map(|shelf| shelf.first).filter(|Version { entry, .. }| {
            entry.content.is_some() && is_selected(entry.get_target().0)
        });
    Ok((versions.collect(), next_cursor))
}

/// No index has the targets, so this reads the entries of all shelves.
pub async fn list_shelved_versions(call: &mut Call) -> HandlerResult {
    let query: ShelvedVersionsQuery = call.parse_query()?;
    reserve_page(call, Some(PAGE_ENTRY_COUNT_MAX))?;
    let (node, path) =
        (&call.service.node, query.path.as_deref().map(FilePath::parse).transpose()?);
    let prefix = PathPrefix::parse(query.prefix.as_deref().unwrap_or_default())?;
    let is_selected = |target: &FilePath| {
        prefix.matches(target)
            && path.as_ref().is_none_or(|path| path.get_folded() == target.get_folded())
    };
    let cursor = call.open_cursor(query.cursor.as_deref())?;
    let (versions, next_cursor) = find_shelved_versions(node, is_selected, cursor).await?;
    let viewer = Viewer::create_unrestricted(&call.service);
    let mut versions =
        Vec::from_iter(versions.into_iter().map(|version| viewer.describe_version(version)));
    name_shelves(node, versions.iter_mut().collect()).await?;
    let next_cursor = next_cursor.map(|cursor| call.seal_cursor(&cursor));
    reply_json(&ShelvedVersionsReply { versions, next_cursor })
}
