//! The tree at a change number, and the difference between two numbers or tags.

use std::collections::{BTreeMap, HashSet};

use deltastore_model::api::*;
use deltastore_model::{ChangeId, ChangeNumber, FilePath, PathPrefix, PathSet, Result, VersionId};
use deltastore_store::{
    ComparedFile, ComparisonCursor, ComparisonPage, ComparisonQuery, FileSelection, TreeHead,
};
use futures::TryStreamExt;
use hyper::StatusCode;
use serde::{Deserialize, Serialize};

use super::changes::{DepotPrefix, reserve_items};
use super::disclosure::Viewer;
use crate::http::*;
use crate::service::Call;
use crate::tags::{Manifest, TagName};

/// The memory of one path in `Side::replacements`, besides its text.
const REPLACEMENT_MEMORY_BYTES: usize = 256;
/// Each version that a tag lists is looked up with its message, so a page has few of them.
const PAGE_REPLACEMENT_COUNT_MAX: usize = 512;

pub fn describe_head(viewer: &Viewer, head: TreeHead) -> TreeVersion {
    let TreeHead { id, file_id, change_id, entry } = head;
    let hash = entry.content.map(|content| content.hash);
    let paths = [&entry.path].into_iter().chain(entry.copied_from.iter().map(|from| &from.path));
    let (storage_key, purged) = viewer.describe_storage(paths, entry.storage_key, hash);
    TreeVersion {
        id,
        file_id,
        path: entry.path,
        parents: entry.parents,
        hash,
        size: entry.content.map_or(0, |content| content.size),
        purged,
        change: change_id,
        origin: entry.origin,
        copied_from: entry.copied_from.as_ref().map(Into::into),
        attributes: entry.attributes.to_map(),
        storage_key,
    }
}

/// Returns the spelling of the newest head with content, preferably in the second tree.
fn get_path(file: &ComparedFile) -> Option<&FilePath> {
    let head = file.iter().flatten().max_by_key(|head| head.entry.content.is_some())?;
    Some(&head.entry.path)
}

pub fn describe_file(viewer: &Viewer, file: ComparedFile) -> Option<FileDifference<TreeVersion>> {
    let path = get_path(&file)?.clone();
    let [from, to] =
        file.map(|heads| heads.into_iter().map(|head| describe_head(viewer, head)).collect());
    Some(FileDifference { path, from, to })
}

/// Removes the changes of the files that were removed from `page`, and reserves its memory.
fn finish_page(call: &mut Call, page: &mut ComparisonPage) -> Result<()> {
    let heads = page.files.iter().flatten().flatten();
    let change_ids: HashSet<ChangeId> = heads.clone().map(|head| head.change_id).collect();
    page.changes.0.retain(|id, _| change_ids.contains(id));
    let head_bytes = heads.map(|head| size_of::<TreeHead>() + head.entry.estimate_variable_bytes());
    let message_bytes = page.changes.0.values().map(|change| change.message.len());
    call.permit.raise_reservation(head_bytes.chain(message_bytes).sum())
}

async fn read_tree(call: &mut Call, query: TreeQuery) -> Result<TreeReply> {
    let scope = DepotPrefix::parse(call, &query.prefix)?;
    let cursor = call.open_listing_cursor(&scope.prefix, query.cursor.as_deref())?;
    let comparison = ComparisonQuery {
        prefix: scope.readable_prefix,
        numbers: [0, query.number],
        selection: FileSelection::ChangedWithin(scope.readable_paths, cursor),
        limit: reserve_items(call, query.limit, u64::MAX)?,
    };
    let mut page = call.service.node.compare_trees(comparison).await?;
    let has_content = |head: &TreeHead| head.entry.content.is_some();
    page.files.retain(|[_, heads]| query.deleted || heads.iter().any(has_content));
    finish_page(call, &mut page)?;
    let viewer = Viewer::new(call);
    let files = page.files.into_iter().filter_map(|file| describe_file(&viewer, file));
    Ok(TreeReply {
        files: files.map(|file| TreeFile { path: file.path, heads: file.to }).collect(),
        changes: page.changes,
        is_partial: !call.principal.can_read_all(&scope.prefix),
        next_cursor: page
            .next_cursor
            .map(|cursor| call.seal_listing_cursor(&scope.prefix, &cursor)),
    })
}

pub async fn get_tree(call: &mut Call) -> HandlerResult {
    let mut envelope = read_tree(call, call.parse_query()?).await?;
    let files = serialize_elements(std::mem::take(&mut envelope.files).into_iter());
    Ok(create_array_response(StatusCode::OK, &envelope, files))
}

/// One of the two trees of a difference.
struct Side {
    number: ChangeNumber,
    /// The parts of the depot that a tag describes.
    paths: PathSet,
    /// The files in which a tag differs from the tree at `number`, by folded path. A folded path
    /// cannot be parsed again: it may exceed the length limit, or fold to another one.
    replacements: BTreeMap<String, (FilePath, Option<VersionId>)>,
}

impl Side {
    async fn load(
        call: &mut Call,
        scope: &DepotPrefix,
        number: Option<ChangeNumber>,
        tag: Option<&str>,
    ) -> Result<Self> {
        match (number, tag) {
            (Some(number), None) => {
                let paths = PathSet::for_prefix(scope.prefix.as_str());
                Ok(Self { number, paths, replacements: BTreeMap::new() })
            }
            (None, Some(name)) => Self::load_tag(call, scope, name).await,
            _ => Err(create_request_error(
                "give one of `from` and `from_tag`, and one of `to` and `to_tag`",
            )),
        }
    }

    async fn load_tag(call: &mut Call, scope: &DepotPrefix, name: &str) -> Result<Self> {
        let tag = TagName::parse(name)?.find_owner(&call.service.node).await?;
        tag.check_visible(&call.service.node, &call.principal).await?;
        let Manifest { base, mut lines } = Manifest::open(&call.service.node, &tag).await?;
        base.check_overlap(name, &scope.prefix)?;
        let mut replacements = BTreeMap::new();
        while let Some(line) = lines.try_next().await? {
            let path = line.get_path().clone();
            if scope.readable_paths.contains(path.get_folded()) {
                call.permit.reserve_memory(REPLACEMENT_MEMORY_BYTES + 3 * path.as_str().len())?;
                let id = line.into_entry().map(|entry| entry.id);
                replacements.insert(path.get_folded().into(), (path, id));
            }
        }
        Ok(Self { number: base.number, paths: base.to_path_set(), replacements })
    }

    fn covers_path(&self, path: &FilePath) -> bool {
        self.replacements.contains_key(path.get_folded()) || self.paths.contains(path.get_folded())
    }
}

#[derive(Serialize, Deserialize)]
enum DiffCursor {
    /// An index into the paths that the two sides replace differently.
    Replacements(usize),
    Numbers(Option<ComparisonCursor>),
}

struct Difference<'a> {
    call: &'a Call,
    prefix: PathPrefix,
    readable_paths: PathSet,
    sides: [Side; 2],
    limit: usize,
}

impl Difference<'_> {
    async fn compare_numbers(&self, selection: FileSelection) -> Result<ComparisonPage> {
        let (prefix, numbers) =
            (self.prefix.clone(), self.sides.each_ref().map(|side| side.number));
        let query = ComparisonQuery { prefix, numbers, selection, limit: self.limit };
        self.call.service.node.compare_trees(query).await
    }

    fn list_replaced_paths(&self) -> impl Iterator<Item = &FilePath> {
        let [from, to] = self.sides.each_ref().map(|side| &side.replacements);
        let changed = from.iter().filter(move |(key, value)| to.get(*key) != Some(value));
        let added = to.iter().filter(move |(key, _)| !from.contains_key(*key));
        changed.chain(added).map(|(_, (path, _))| path)
    }

    /// Returns the first of `paths` with the heads that each side gives them.
    async fn compare_replacements(&self, paths: Vec<FilePath>) -> Result<ComparisonPage> {
        let mut page = self.compare_numbers(FileSelection::Paths(paths.clone())).await?;
        let (mut lookups, mut destinations) = (Vec::new(), Vec::new());
        for (path, file) in paths.iter().zip(&mut page.files) {
            for (side, heads) in self.sides.iter().zip(file) {
                if let Some((_, replacement)) = side.replacements.get(path.get_folded()) {
                    heads.clear();
                    lookups.extend(replacement.map(|id| (path.clone(), id)));
                    destinations.extend(replacement.map(|_| heads));
                }
            }
        }
        let versions = self.call.service.node.get_versions(&lookups).await;
        for (heads, version) in destinations.into_iter().zip(versions) {
            let version = version?;
            page.changes.0.insert(version.change_id, SharedFields::from(&version));
            heads.push(version.into());
        }
        Ok(page)
    }

    async fn read_page(&self, cursor: DiffCursor) -> Result<(ComparisonPage, Option<DiffCursor>)> {
        let (start, cursor) = match cursor {
            DiffCursor::Replacements(start) => (start, None),
            DiffCursor::Numbers(cursor) => (usize::MAX, cursor),
        };
        let paths = self.list_replaced_paths().skip(start).take(PAGE_REPLACEMENT_COUNT_MAX);
        let paths = Vec::from_iter(paths.cloned());
        if !paths.is_empty() {
            let page = self.compare_replacements(paths).await?;
            let next_cursor = DiffCursor::Replacements(start + page.files.len());
            return Ok((page, Some(next_cursor)));
        }
        let selection = FileSelection::ChangedWithin(self.readable_paths.clone(), cursor);
        let mut page = self.compare_numbers(selection).await?;
        let is_replaced = |path: &FilePath| {
            self.sides.iter().any(|side| side.replacements.contains_key(path.get_folded()))
        };
        page.files.retain(|file| !get_path(file).is_some_and(is_replaced));
        let next_cursor = page.next_cursor.take().map(|cursor| DiffCursor::Numbers(Some(cursor)));
        Ok((page, next_cursor))
    }
}

pub async fn compare_trees(call: &mut Call) -> HandlerResult {
    let query: DiffQuery = call.parse_query()?;
    let scope = DepotPrefix::parse(call, &query.prefix)?;
    let limit = reserve_items(call, query.limit, u64::MAX)?;
    let from = Side::load(call, &scope, query.from, query.from_tag.as_deref()).await?;
    let to = Side::load(call, &scope, query.to, query.to_tag.as_deref()).await?;
    let DepotPrefix { readable_prefix: prefix, readable_paths, .. } = scope;
    let difference = Difference { call, prefix, readable_paths, sides: [from, to], limit };
    let cursor = call
        .open_listing_cursor(&scope.prefix, query.cursor.as_deref())?
        .unwrap_or(DiffCursor::Replacements(0));
    let (mut page, next_cursor) = difference.read_page(cursor).await?;
    let is_covered = |path: &FilePath| difference.sides.iter().all(|side| side.covers_path(path));
    page.files.retain(|file| file[0] != file[1] && get_path(file).is_some_and(is_covered));
    finish_page(call, &mut page)?;
    let next_cursor = next_cursor.map(|cursor| call.seal_listing_cursor(&scope.prefix, &cursor));
    let envelope = DiffReply { files: Vec::new(), changes: page.changes, next_cursor };
    let viewer = Viewer::new(call);
    let files = serialize_elements(
        page.files.into_iter().filter_map(move |file| describe_file(&viewer, file)),
    );
    Ok(create_array_response(StatusCode::OK, &envelope, files))
}
