//! The contents of the ignore and lockable files above a token's rights. The other routes refuse
//! these files, because a version also shows its author, message, change and copy source.

use deltastore_model::api::*;
use deltastore_model::{ErrorCode, FilePath, PathSet, Result, Version, VersionId};
use futures::{StreamExt, TryStreamExt, stream};

use super::changes::DepotPrefix;
use super::past_listings::read_files;
use crate::http::*;
use crate::service::Call;
use crate::tags::{ConflictPolicy, Manifest, StoredTag, TagName};

const CONCURRENT_FILE_COUNT: usize = 16;
/// A content, its hex digits, and those again in the reply.
const MEMORY_FACTOR: usize = 5;

enum Revision {
    Heads,
    Number(u64),
    Tag(Box<StoredTag>),
}

async fn find_id_at(call: &Call, path: &FilePath, number: u64) -> Result<Option<VersionId>> {
    let files = read_files(&call.service, std::slice::from_ref(path), number).await?;
    let heads = files.iter().flat_map(|file| &file.heads);
    // The heads of a tree are in order of their numbers.
    Ok(heads.rev().find(|head| !head.deleted).map(|head| head.id))
}

/// Returns the newest head of `path`, preferably one with a content.
async fn find_version(
    call: &Call,
    path: &FilePath,
    revision: &Revision,
) -> Result<Option<Version>> {
    let node = &call.service.node;
    let id = match revision {
        Revision::Heads => {
            let heads = match node.get_heads(path).await {
                Err(error) if error.code == ErrorCode::NotFound => Vec::new(),
                heads => heads?,
            };
            let heads = heads.into_iter().map(VersionDocument::from);
            heads.max_by_key(|head| (!head.deleted, head.time, head.id)).map(|head| head.id)
        }
        Revision::Number(number) => find_id_at(call, path, *number).await?,
        Revision::Tag(tag) => {
            let manifest = Manifest::open(node, tag).await?;
            let (number, paths) = (manifest.base.number, PathSet::for_prefix(path.get_folded()));
            let entry =
                manifest.expand_within(node, paths, ConflictPolicy::TakeNewest).try_next().await?;
            match entry.filter(|entry| entry.path.get_folded() == path.get_folded()) {
                Some(entry) => Some(entry.id),
                None => find_id_at(call, path, number).await?,
            }
        }
    };
    let Some(id) = id else { return Ok(None) };
    node.get_version(path, id).await.map(Some)
}

pub async fn get_patterns(call: &mut Call) -> HandlerResult {
    let PatternsQuery { prefix, number, tag } = call.parse_query()?;
    let (node, prefix) = (call.service.node.clone(), DepotPrefix::parse(call, &prefix)?.prefix);
    let revision = match (number, tag) {
        (None, None) => Revision::Heads,
        (Some(number), None) => Revision::Number(number),
        (None, Some(name)) => {
            let tag = TagName::parse(&name)?.find_owner(&node).await?;
            tag.check_visible(&node, &call.principal).await?;
            Revision::Tag(tag.into())
        }
        (Some(_), Some(_)) => Err(create_request_error("give `number` or `tag`, not both"))?,
    };
    let is_slow = call.principal.has_read_exclusion(prefix.as_str());
    let paths = run_inline(is_slow, || call.principal.list_hidden_pattern_files(&prefix))?;
    let lookups = Vec::from_iter(paths.iter().map(|path| find_version(call, path, &revision)));
    let versions: Vec<_> =
        stream::iter(lookups).buffered(CONCURRENT_FILE_COUNT).try_collect().await?;
    let mut files = Vec::new();
    for (path, version) in paths.into_iter().zip(versions) {
        let Some(version) = version else { continue };
        let content = version.entry.content.filter(|content| {
            content.size <= PATTERN_FILE_BYTES_MAX
                && !node.is_purged(version.entry.storage_key, Some(content.hash))
        });
        let Some(content) = content else { continue };
        call.permit.reserve_memory(MEMORY_FACTOR * content.size as usize)?;
        let parts: Vec<_> =
            node.read_content(&version, 0..content.size).await?.parts.try_collect().await?;
        files.push(PatternDocument { path, content: hex::encode(parts.concat()) });
    }
    reply_json(&PatternsReply { files })
}
