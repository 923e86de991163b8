//! Reading and listing tags.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_cluster::ListRequest;
use deltastore_model::api::*;
use deltastore_model::{ContentHash, ErrorCode, PathPrefix, PathRange, PathSet, Result};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use hyper::StatusCode;

use super::disclosure::Viewer;
use super::listings::{check_page_limit, reserve_page};
use crate::auth::Principal;
use crate::http::*;
use crate::service::Call;
use crate::tags::{ConflictPolicy, Manifest, StoredTag, TagName};

/// One page of versions, and the manifest's writer or stream.
pub const TAG_MEMORY_BYTES: usize = 16 << 20;
const ENTRY_MEMORY_BYTES: usize = 2048;
const CHECK_CONCURRENCY: usize = 8;
const CHUNK_BYTES: usize = 128 << 10;
/// The path in a cursor may be that of a hidden tag, so it is padded to a multiple of this.
const CURSOR_PATH_BYTES: usize = 1056;
/// The JSON of a `TagReply` up to its first entry.
const REPLY_START: &[u8] = br#"{"entries":["#;

/// Streams a `TagReply`, whose `hidden_count` is known only after its entries.
struct ReplyWriter {
    entries: BoxStream<'static, Result<TagEntry>>,
    principal: Arc<Principal>,
    envelope: TagReply,
    has_output: bool,
}

impl ReplyWriter {
    /// Returns the next chunk, and the writer unless that chunk is the last.
    async fn write_chunk(mut self) -> Result<(Bytes, Option<Self>)> {
        let mut chunk = Vec::new();
        while chunk.len() < CHUNK_BYTES {
            match self.entries.try_next().await? {
                Some(entry) if self.principal.can_read(&entry.path) => {
                    chunk.extend(std::mem::replace(&mut self.has_output, true).then_some(b','));
                    append_json(&mut chunk, &entry);
                }
                Some(_) => self.envelope.hidden_count += 1,
                None => {
                    let start = chunk.len();
                    append_json(&mut chunk, &self.envelope);
                    chunk.drain(start..start + REPLY_START.len());
                    return Ok((chunk.into(), None));
                }
            }
        }
        Ok((chunk.into(), Some(self)))
    }

    /// Writes the first chunk before the headers, so that an early error has its own status.
    async fn into_response(self) -> HandlerResult {
        let (first_chunk, writer) = self.write_chunk().await?;
        let write_chunk = |writer: Option<Self>| async move {
            futures::future::OptionFuture::from(writer.map(Self::write_chunk)).await.transpose()
        };
        let chunks = stream::iter([Bytes::from_static(REPLY_START), first_chunk].map(Ok));
        let body = ResponseBody::from_stream(
            chunks.chain(stream::try_unfold(writer, write_chunk)).boxed(),
        );
        Ok(create_response(StatusCode::OK, JSON_CONTENT_TYPE, body))
    }
}

/// Returns the tag that `manifest` or else the log selects, and the name's other manifests.
async fn select_tag(
    call: &Call,
    name: &str,
    manifest: Option<ContentHash>,
) -> Result<(StoredTag, Vec<ContentHash>)> {
    let (node, name) = (&call.service.node, TagName::parse(name)?);
    let mut candidates = name.list_candidates(node).await?;
    let owner = name.select_owner(node, &candidates).await?;
    // The others were refused, so they are no tags.
    candidates.retain(StoredTag::precedes_log);
    let (mut candidates, viewer) = (select_visible(call, candidates).await?, Viewer::new(call));
    let get_hash = |tag: &StoredTag| viewer.describe_manifest(tag);
    if !candidates.iter().any(|tag| Some(get_hash(tag)) == manifest) {
        owner.check_visible(node, &call.principal).await?;
    }
    let hash = manifest.unwrap_or(get_hash(&owner));
    if manifest.is_none() || owner.is_visible(node, &call.principal).await? {
        candidates.insert(0, owner);
    }
    let hashes = candidates.iter().map(get_hash).filter(|other| *other != hash);
    let other_hashes = std::collections::BTreeSet::from_iter(hashes).into_iter().collect();
    let tag = candidates.into_iter().find(|tag| get_hash(tag) == hash).ok_or_else(|| {
        ErrorCode::NotFound.with_message(format!("tag={:?} has no manifest={hash}", name.as_str()))
    })?;
    Ok((tag, other_hashes))
}

async fn select_visible(call: &Call, tags: Vec<StoredTag>) -> Result<Vec<StoredTag>> {
    let check_tag = |tag: StoredTag| async move {
        Ok(tag.is_visible(&call.service.node, &call.principal).await?.then_some(tag))
    };
    let checked = stream::iter(tags).map(check_tag).buffered(CHECK_CONCURRENCY);
    checked.try_filter_map(|tag| std::future::ready(Ok(tag))).try_collect().await
}

/// Opens the verified tag that `select_tag` returns, with its reply but for the entries.
pub async fn open_tag(
    call: &mut Call,
    name: &str,
    manifest_hash: Option<ContentHash>,
) -> Result<(Manifest, TagReply)> {
    let (stored, other_manifests) = select_tag(call, name, manifest_hash).await?;
    let (node, tag) = (&call.service.node, Viewer::new(call).describe_tag(&stored));
    let line_bytes = (tag.entry_count + tag.difference_count) as usize * ENTRY_MEMORY_BYTES;
    let line_bytes = Some(line_bytes).filter(|_| stored.has_hash_of_files());
    call.permit.reserve_memory(line_bytes.unwrap_or(usize::MAX).min(TAG_MEMORY_BYTES))?;
    call.service.verified_tags.verify_tag(node, &stored).await?;
    let manifest = Manifest::open(node, &stored).await?;
    let is_visible = |included: &&PathPrefix| call.principal.narrow_prefix(included).is_ok();
    let includes = manifest.base.includes.iter().filter(is_visible);
    let includes = includes.map(|included| included.as_str().into()).collect();
    Ok((
        manifest,
        TagReply { entries: Vec::new(), tag, hidden_count: 0, includes, other_manifests },
    ))
}

pub async fn get_tag(call: &mut Call) -> HandlerResult {
    let query: TagQuery = call.parse_query()?;
    let (prefix, name) = (PathPrefix::parse(&query.prefix)?, call.get_parameter()?.into_owned());
    // Otherwise `hidden_count` would tell the names of hidden files.
    call.principal.narrow_prefix(&prefix)?;
    let (manifest, envelope) = open_tag(call, &name, query.manifest).await?;
    let (node, viewer) = (&call.service.node, Viewer::new(call));
    let entries = manifest.expand(node, prefix, ConflictPolicy::TakeNewest);
    let mark_entry = move |entry: TagEntry| {
        let (storage_key, purged) =
            viewer.describe_storage([&entry.path], entry.storage_key, Some(entry.hash));
        TagEntry { storage_key, purged, ..entry }
    };
    let entries = entries.map_ok(mark_entry).boxed();
    ReplyWriter { entries, principal: call.principal.clone(), envelope, has_output: false }
        .into_response()
        .await
}

pub async fn list_tags(call: &mut Call) -> HandlerResult {
    let query: PageQuery = call.parse_query()?;
    let start: Vec<u8> = call.open_cursor(query.cursor.as_deref())?.unwrap_or_default();
    let limit = check_page_limit(query.limit)?;
    let request = ListRequest {
        prefix: TagName::create_directory_prefix(),
        cursor: None,
        // With a lower limit, the number of pages would tell that of the hidden tags.
        limit: reserve_page(call, Some(limit.max(PAGE_ENTRY_COUNT_DEFAULT)))?,
        // The version of a tag without a stored manifest has no content.
        includes_deleted: true,
    };
    let (node, mut tags) = (&call.service.node, Vec::new());
    let depot = request.prefix.get_depot().unwrap_or_default().to_owned();
    // The listing has every version up to this number, so the only one of a name owns it.
    let number = node.find_quorum_number(&depot).await?.number;
    let paths = PathSet::from_iter([PathRange { start, ..PathRange::for_prefix("") }]);
    let page = node.list_files_within(request, paths, None).await?;
    let mut last_path = page.next_cursor.and(page.files.last().map(|file| file.get_path().clone()));
    let ids = page.files.iter().map(|file| file.0[0].change_id).collect();
    let numbered_ids =
        HashSet::<_>::from_iter(node.select_numbered(depot, number, ids, None).await?);
    for file in page.files {
        let name = TagName(file.get_path().clone());
        tags.push(match &Vec::from_iter(file.0.into_iter().map(StoredTag))[..] {
            [only] if numbered_ids.contains(&only.0.change_id) => only.clone(),
            candidates => name.select_owner(node, candidates).await?,
        });
    }
    let (mut visible_tags, viewer) = (Vec::new(), Viewer::new(call));
    for batch in tags.chunks(limit.max(CHECK_CONCURRENCY)) {
        visible_tags.extend(select_visible(call, batch.to_vec()).await?);
        if visible_tags.len() > limit {
            visible_tags.truncate(limit);
            last_path = visible_tags.last().map(|tag| tag.0.entry.path.clone());
            break;
        }
    }
    let next_cursor = last_path.map(|path| {
        // No path has a zero byte, so the next one sorts after this.
        let mut start = Vec::from(path.get_folded());
        start.resize((start.len() + 1).next_multiple_of(CURSOR_PATH_BYTES), 0);
        call.seal_cursor(&start)
    });
    let tags = visible_tags.iter().map(|tag| viewer.describe_tag(tag)).collect();
    reply_json(&TagListReply { tags, next_cursor })
}
