//! Trees as compact pages, which any node serves from its cache; see `docs/contributor/trees.md`.

use bytes::Bytes;
use deltastore_model::api::*;
use deltastore_model::{
    ChangeNumber, FilePath, NumberQuery, PathPrefix, PathRange, Result, TREE_PAGE_CONTENT_TYPE,
    TreePageHeader, encode_tree_page,
};
use deltastore_store::{
    ComparisonCursor, ComparisonPage, ComparisonQuery, FileSelection, TreeDigests,
};
use futures::TryStreamExt;
use hyper::StatusCode;
use hyper::header::HeaderValue;
use jiff::Timestamp;
use serde::Serialize;

use super::batches::{BATCH_JSON_BYTES_MAX, check_batch_size};
use super::changes::DepotPrefix;
use super::disclosure::Viewer;
use super::listings::{create_message_filter, estimate_file_bytes, reserve_page};
use super::proofs::Prover;
use super::tags::open_tag;
use super::trees::describe_file;
use crate::http::*;
use crate::service::{Call, Service};
use crate::tags::{StoredTag, TagName, read_lines_from};

const PAGE_FILE_COUNT: usize = 4096;
/// Each version that a tag lists is looked up with its message, so a page has fewer of them.
const PAGE_LINE_COUNT: usize = 1024;
/// The store bounds a page's files. This covers them in each form from the replica's reply on.
const BUILD_MEMORY_BYTES: usize = 16 << 20;
/// Encoding more files than this takes over a millisecond.
const INLINE_FILE_COUNT_MAX: usize = 512;
/// A tag may list a version that only other sites have yet. This site does not count its restamps,
/// so the pages are built again in each period.
const TAG_PAGE_PERIOD_S: i64 = 10;

#[derive(Clone, Copy, Serialize)]
struct PageOptions {
    /// The page names a shared number instead of files, if the tree has one.
    may_redirect: bool,
    has_proofs: bool,
}

/// Returns a result of `PageCache::get_or_build`. `source` decides all that it shows, besides the token's rights and
/// the purges. `build_page` may use `call` to reserve memory.
async fn read_cached_page(
    call: &mut Call,
    (scope, source): (&DepotPrefix, impl Serialize),
    build_page: impl AsyncFnOnce(&mut Call) -> Result<(Vec<u8>, bool)>,
) -> Result<(Bytes, bool)> {
    let service = call.service.clone();
    let disclosure = Viewer::new(call).get_disclosure_key();
    let rights = call.principal.compute_read_digest(scope.prefix.as_str());
    let build = async {
        call.permit.reserve_memory(BUILD_MEMORY_BYTES)?;
        build_page(call).await
    };
    service.page_cache.get_or_build(&(source, rights, disclosure), build).await
}

/// Returns the files of `page` with their heads at its second number.
fn describe_files(
    viewer: &Viewer,
    prover: Option<Prover>,
    page: ComparisonPage,
) -> impl Iterator<Item = Option<FileDocument>> {
    page.files.into_iter().map(move |[from, to]| {
        let proofs = Vec::from_iter(to.iter().map(|head| prover.as_ref()?.create_proof(head)));
        let file = describe_file(viewer, [if to.is_empty() { from } else { Vec::new() }, to])?;
        let heads = file.to.into_iter().zip(proofs).filter_map(|(head, proof)| {
            Some(VersionDocument { proof, ..page.changes.join_version(head)? })
        });
        Some(FileDocument { path: file.path, heads: heads.collect() })
    })
}

/// Also returns whether the replica that read the page had `digests`.
async fn build_tree_page(
    call: &mut Call,
    (query, digests): (&ComparisonQuery, TreeDigests),
    PageOptions { may_redirect, has_proofs }: PageOptions,
) -> Result<(Vec<u8>, bool)> {
    let (node, [_, number]) = (&call.service.node, query.numbers);
    if may_redirect && let FileSelection::ChangedWithin(paths, _) = &query.selection {
        let depot = query.prefix.get_depot().unwrap_or_default();
        let shared_number = node.find_shared_number(depot, number, paths.clone()).await?;
        if shared_number > 0 {
            let header =
                TreePageHeader { shared_number: Some(shared_number), ..Default::default() };
            return Ok((encode_tree_page(&header, &[]), true));
        }
    }
    let page = node.compare_trees(query.clone()).await?;
    let is_current = page.digests == digests;
    let next_cursor =
        page.next_cursor.as_ref().map(|cursor| call.seal_listing_cursor(&query.prefix, cursor));
    let header = TreePageHeader { next_cursor, shared_number: None, is_subtree: page.is_subtree };
    Ok(run_inline(page.files.len() > INLINE_FILE_COUNT_MAX, || {
        let (viewer, prover) = (Viewer::new(call), has_proofs.then(|| Prover::new(call)));
        let files = Vec::from_iter(describe_files(&viewer, prover, page).flatten());
        (encode_tree_page(&header, &files), is_current)
    }))
}

/// Also returns the digests of the page's tree, unless they changed while it was built.
async fn read_tree_page(
    call: &mut Call,
    scope: &DepotPrefix,
    query: &TreePageQuery,
) -> Result<(Bytes, Option<TreeDigests>)> {
    let cursor: Option<ComparisonCursor> =
        call.open_listing_cursor(&scope.prefix, query.cursor.as_deref())?;
    let may_redirect = cursor.is_none() && query.from.is_none() && !query.shallow;
    let options = PageOptions { may_redirect, has_proofs: query.proofs };
    let (paths, position) = (scope.readable_paths.clone(), cursor.clone());
    let selection = match query.shallow {
        false if query.subtree => return Err(create_request_error("`subtree` needs `shallow`")),
        false => FileSelection::ChangedWithin(paths, cursor),
        true if query.from.is_none() && query.prefix.ends_with('/') => match cursor {
            None if query.subtree => FileSelection::Subtree(paths),
            cursor => FileSelection::Directory(paths, cursor),
        },
        true => {
            return Err(create_request_error(
                "`shallow` needs a prefix that ends with '/', and no `from`",
            ));
        }
    };
    let numbers = [query.from.unwrap_or(0), query.number];
    let (Service { node, page_cache, .. }, number) = (&*call.service, numbers[0].max(numbers[1]));
    let (tree, fetch) =
        ((scope.depot.clone(), number), node.get_tree_digests(&scope.depot, number));
    // A directory is one of many that a client lists, like a later page.
    let digests =
        page_cache.get_digests(tree, query.cursor.is_some() || query.shallow, fetch).await?;
    // The digest of the rights stands for the paths of `selection`, which can be large.
    let request = (scope.prefix.clone(), numbers, query.shallow, query.subtree, position);
    let query = ComparisonQuery {
        prefix: scope.prefix.clone(),
        numbers,
        selection,
        limit: PAGE_FILE_COUNT,
    };
    let build_page =
        async |call: &mut Call| build_tree_page(call, (&query, digests), options).await;
    let source = ("numbers", request, digests, options);
    let (page, is_current) = read_cached_page(call, (scope, source), build_page).await?;
    Ok((page, is_current.then_some(digests)))
}

/// Returns the readable lines of the manifest of `tag` from `offset` on.
async fn build_tag_page(
    call: &mut Call,
    scope: &DepotPrefix,
    tag: &StoredTag,
    offset: u64,
) -> Result<Vec<u8>> {
    let (node, viewer) = (&call.service.node, Viewer::new(call));
    let (mut lines, mut header) =
        (read_lines_from(node, tag, offset).await?, TreePageHeader::default());
    let (mut files, mut lookups) = (Vec::new(), Vec::new());
    while let Some((line_offset, line)) = lines.try_next().await?
        && !scope
            .readable_paths
            .get_outer_ranges(line.get_path().get_folded().as_bytes())
            .is_empty()
    {
        let path = line.get_path().clone();
        if !scope.readable_paths.contains(path.get_folded()) {
            continue;
        } else if files.len() == PAGE_LINE_COUNT {
            // A fixed length tells nothing of the hidden lines.
            header.next_cursor =
                Some(call.seal_listing_cursor(&scope.prefix, &line_offset.to_le_bytes()));
            break;
        }
        lookups.extend(line.into_entry().map(|entry| (files.len(), (path.clone(), entry.id))));
        files.push(FileDocument { path, heads: Vec::new() });
    }
    let (indexes, lookups): (Vec<_>, Vec<_>) = lookups.into_iter().unzip();
    let versions = match &lookups[..] {
        // `get_versions` may take a single version from its cache.
        [(path, id)] => vec![node.get_current_version(path, *id).await],
        _ => node.get_versions(&lookups).await,
    };
    for (index, version) in indexes.into_iter().zip(versions) {
        files[index].heads.push(viewer.describe_version(version?));
    }
    Ok(encode_tree_page(&header, &files))
}

/// Returns the tag `name` if the token may see it.
async fn find_tag(call: &Call, name: &str) -> Result<StoredTag> {
    let tag = TagName::parse(name)?.find_owner(&call.service.node).await?;
    tag.check_visible(&call.service.node, &call.principal).await?;
    Ok(tag)
}

fn reply_page(page: impl Into<Bytes>) -> HandlerResult {
    Ok(create_response(StatusCode::OK, TREE_PAGE_CONTENT_TYPE, page.into()))
}

/// Returns the value of `header::TREE_STAMPS`. The digests also cover versions that the token may not read.
fn mask_digests(call: &Call, digests: TreeDigests) -> HeaderValue {
    let value = postcard::to_stdvec(&(header::TREE_STAMPS, digests)).expect("digests serialize");
    let text = format!("{:.32}", call.service.secret.mask_value(&value).to_hex());
    text.try_into().expect("hex digits are ASCII")
}

pub async fn get_tree_page(call: &mut Call) -> HandlerResult {
    let query: TreePageQuery = call.parse_query()?;
    let scope = DepotPrefix::parse(call, &query.prefix)?;
    let Some(name) = &query.tag else {
        let (page, digests) = read_tree_page(call, &scope, &query).await?;
        let mut response = reply_page(page)?;
        if let Some(digests) = digests
            && call.parts.headers.contains_key(header::READ_SCOPE)
        {
            response.headers_mut().insert(header::TREE_STAMPS, mask_digests(call, digests));
        }
        return Ok(response);
    };
    if query.number > 0 || query.from.is_some() || query.shallow || query.subtree {
        Err(create_request_error("give `tag` without `number`, `from`, `shallow` and `subtree`"))?;
    }
    let offset = call
        .open_listing_cursor(&scope.prefix, query.cursor.as_deref())?
        .map_or(0, u64::from_le_bytes);
    let tag = find_tag(call, name).await?;
    let build_page =
        async |call: &mut Call| Ok((build_tag_page(call, &scope, &tag, offset).await?, true));
    // No number bounds the versions that a tag lists, so no digest covers their stamps.
    let restamps = call.service.node.count_restamps(&scope.depot).await;
    let period_index = Timestamp::now().as_second() / TAG_PAGE_PERIOD_S;
    let source = ("tag", tag.0.id, offset, restamps, period_index);
    reply_page(read_cached_page(call, (&scope, source), build_page).await?.0)
}

pub async fn get_tree_files(call: &mut Call) -> HandlerResult {
    let TreeFilesRequest { number, paths } = call.read_json(BATCH_JSON_BYTES_MAX).await?;
    check_batch_size(paths.len())?;
    let paths = paths.iter().map(|path| call.principal.parse_readable(path));
    let paths: Vec<FilePath> = paths.collect::<Result<_>>()?;
    let depot = paths.first().map_or("", FilePath::get_depot);
    if depot.is_empty() || paths.iter().any(|path| path.get_depot() != depot) {
        Err(create_request_error(
            "`paths` must be one or more files of one depot, each with a '/'",
        ))?;
    }
    call.permit.reserve_memory(BUILD_MEMORY_BYTES)?;
    let query = ComparisonQuery {
        prefix: PathPrefix::from_folded(&format!("{depot}/")),
        numbers: [0, number],
        selection: FileSelection::Paths(paths.clone()),
        limit: paths.len(),
    };
    let (page, viewer) = (call.service.node.compare_trees(query).await?, Viewer::new(call));
    let files = describe_files(&viewer, None, page).zip(paths);
    let files = files.map(|(file, path)| file.unwrap_or(FileDocument { path, heads: Vec::new() }));
    reply_page(encode_tree_page(&TreePageHeader::default(), &Vec::from_iter(files)))
}

async fn find_position(call: &Call, depot: &str, number: ChangeNumber) -> Result<DepotPosition> {
    let query = NumberQuery::Number(number);
    call.service.node.find_numbered_change(depot, query).await.map(Into::into)
}

async fn find_heads_base(
    call: &mut Call,
    scope: &DepotPrefix,
) -> Result<(DepotPosition, FeedReply)> {
    let (limit, node) = (reserve_page(call, None)?, &call.service.node);
    let DepotPrefix { readable_prefix: prefix, readable_paths: paths, .. } = scope;
    let (change, cursor) = node.find_feed_start(prefix).await?;
    let page = call.read_feed(prefix, paths, &call.bind_feed_cursor(prefix, cursor), limit).await?;
    call.permit.raise_reservation(estimate_file_bytes(&page.files))?;
    let mut files = Vec::from_iter(page.files.into_iter().map(FileDocument::from));
    files.iter_mut().flat_map(|file| &mut file.heads).for_each(create_message_filter(call));
    Ok((change.into(), FeedReply { files, cursor: page.cursor, has_more: page.has_more }))
}

async fn find_tag_base(call: &mut Call, scope: &DepotPrefix, name: &str) -> Result<TreeBaseReply> {
    let (manifest, tag) = open_tag(call, name, None).await?;
    manifest.base.check_overlap(name, &scope.prefix)?;
    let position = find_position(call, &scope.depot, manifest.base.number).await?;
    let hidden_paths =
        scope.readable_paths.invert_within(&PathRange::for_prefix(scope.prefix.as_str()));
    let is_partial = manifest.has_file_within(&call.service.node, hidden_paths).await?;
    let rights_tag = Some(call.create_rights_tag(scope.prefix.as_str()));
    Ok(TreeBaseReply { position, feed: None, tag: Some(tag), is_partial, rights_tag })
}

pub async fn get_tree_base(call: &mut Call) -> HandlerResult {
    let TreeBaseQuery { prefix, number, tag } = call.parse_query()?;
    let scope = DepotPrefix::parse(call, &prefix)?;
    let (position, feed) = match (number, tag) {
        (None, None) => {
            find_heads_base(call, &scope).await.map(|(base, feed)| (base, Some(feed)))?
        }
        (Some(number), None) => (find_position(call, &scope.depot, number).await?, None),
        (None, Some(name)) => return reply_json(&find_tag_base(call, &scope, &name).await?),
        (Some(_), Some(_)) => Err(create_request_error("give `number` or `tag`, not both"))?,
    };
    let is_partial = !call.principal.can_read_all(&scope.prefix);
    let rights_tag = Some(call.create_rights_tag(scope.prefix.as_str()));
    reply_json(&TreeBaseReply { position, feed, tag: None, is_partial, rights_tag })
}
