//! The graph of branches and merges. It is built here, where hidden directories are visible too, because a
//! merge through one changes the base of the next.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use deltastore_cluster::{AncestryEdge, Node};
use deltastore_model::api::{
    AncestryEdgeDocument, AncestryQuery, AncestryReply, SubdirectoryMergeDocument,
};
use deltastore_model::{
    BRANCH_DIGEST_ATTRIBUTE, BRANCH_ORIGIN_ATTRIBUTE, BranchOrigin, ChangeNumber, ContentHash,
    ErrorCode, FilePath, NumberQuery, PathSet, Result, SourceTree, format_origin_digest,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use crate::handlers::branches::{create_prefix, parse_directory};
use crate::http::*;
use crate::purged_imports::find_first_entry;
use crate::service::Call;
use crate::tags::TagName;

const CONCURRENT_LOOKUP_COUNT: usize = 16;

/// See `BranchOrigin`.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Revision {
    Number(u64),
    Tag(String),
}

/// A branch that is stored as copies, which only its first change records.
#[derive(Clone)]
struct CopiedBranch {
    edge: AncestryEdge,
    /// See `AncestryEdgeDocument::source_tag`.
    tag: Option<String>,
}

/// Returns the number that `revision` starts from, its tag unless that equals this tree, and the manifest of
/// any tag.
async fn resolve_revision(
    node: &Arc<Node>,
    revision: Revision,
) -> Result<(NumberQuery, Option<String>, Option<ContentHash>)> {
    let name = match revision {
        Revision::Number(number) => return Ok((NumberQuery::Number(number), None, None)),
        Revision::Tag(name) => name,
    };
    let tag = TagName::parse(&name)?.find_owner(node).await?.to_document();
    let (query, name) = match tag.number {
        Some(number) => (NumberQuery::Number(number), (tag.difference_count > 0).then_some(name)),
        None => (NumberQuery::Time(tag.time.as_microsecond()), Some(name)),
    };
    Ok((query, name, Some(tag.manifest)))
}

/// Returns the branch that the first change of `directory` up to `last_number` has begun there.
async fn find_copied_branch(
    node: &Arc<Node>,
    directory: &FilePath,
    last_number: ChangeNumber,
) -> Result<Option<CopiedBranch>> {
    let prefix = create_prefix(directory);
    let Some((change, entry)) = find_first_entry(node, &prefix, last_number).await? else {
        return Ok(None);
    };
    let origin_text = entry.attributes.get(BRANCH_ORIGIN_ATTRIBUTE).unwrap_or_default();
    let origin = BranchOrigin::<Revision>::parse(origin_text);
    let Some(origin) = origin.filter(|o| o.matches_message(&change.message, prefix.as_str()))
    else {
        return Ok(None);
    };
    // Anyone can write the attribute, but only a reader of the source can copy from it.
    let copied_path = entry.copied_from.map(|source| source.path);
    let Some(source) = (parse_directory(&origin.source).ok())
        .filter(|source| copied_path.is_some_and(|path| create_prefix(source).matches(&path)))
    else {
        return Ok(None);
    };
    let depot = source.get_directory_depot();
    let find_source = async {
        let (query, tag, manifest) = resolve_revision(node, origin.revision).await?;
        Result::Ok((node.find_numbered_change(depot, query).await?, tag, manifest))
    };
    let (numbered, tag, manifest) = match find_source.await {
        // A restore has lost it, as it can lose the source of a merge.
        Err(error) if error.code == ErrorCode::NotFound => return Ok(None),
        result => result?,
    };
    let digest = manifest.map_or(numbered.digest.to_string(), |hash| hash.to_string());
    let is_replaced = entry.attributes.get(BRANCH_DIGEST_ATTRIBUTE).is_some_and(|value| {
        value.starts_with(&format_origin_digest(origin_text, ""))
            && value != format_origin_digest(origin_text, digest)
    });
    if is_replaced {
        return Ok(None);
    }
    let source = SourceTree { directory: source, number: numbered.number, digest: numbered.digest };
    let edge = AncestryEdge::create_branch(directory.clone(), change.number, source, true);
    Ok(Some(CopiedBranch { edge, tag }))
}

/// The results of `find_copied_branch`, by folded directory.
#[derive(Default)]
struct CopyFinder(HashMap<String, Option<CopiedBranch>>);

impl CopyFinder {
    /// Returns the copied branches that are or contain `directory`, narrowed to it.
    async fn list_branches(
        &mut self,
        node: &Arc<Node>,
        directory: &FilePath,
        number: ChangeNumber,
    ) -> Result<Vec<CopiedBranch>> {
        let (text, mut branches) = (directory.as_str(), Vec::new());
        for name in text.match_indices('/').map(|(index, _)| &text[..index]).chain([text]) {
            let outer = FilePath::parse(name)?;
            if !self.0.contains_key(outer.get_folded()) {
                let branch = find_copied_branch(node, &outer, number).await?;
                self.0.insert(outer.get_folded().into(), branch);
            }
            if let Some(CopiedBranch { edge, tag }) = &self.0[outer.get_folded()] {
                branches.extend(
                    edge.narrow_to(directory).map(|edge| CopiedBranch { edge, tag: tag.clone() }),
                );
            }
        }
        Ok(branches)
    }
}

/// Returns the files of its source that the branch of `edge` has left out for a directory.
async fn list_omitted_paths(node: &Node, edge: &AncestryEdge) -> Result<Vec<FilePath>> {
    let SourceTree { directory, number, .. } = &edge.source;
    let paths = PathSet::for_prefix(create_prefix(directory).as_str());
    let files = node.list_irregular_files(directory.get_directory_depot(), *number, paths).await?;
    Ok(files.into_iter().flatten().filter(|file| file.is_directory).map(|file| file.path).collect())
}

fn is_hidden(call: &Call, directory: &FilePath) -> bool {
    !call.principal.can_read_all(&create_prefix(directory))
}

fn format_directory(call: &Call, directory: &FilePath) -> String {
    if !is_hidden(call, directory) {
        return format!("{directory}/");
    }
    let name = [b"directory ", directory.get_folded().as_bytes()].concat();
    format!("hidden-{:.32}/", call.service.secret.mask_value(&name).to_hex())
}

async fn describe_edge(
    call: &Call,
    edge: AncestryEdge,
    tag: Option<String>,
) -> Result<AncestryEdgeDocument> {
    let is_source_hidden = is_hidden(call, &edge.source.directory);
    let omitted_paths = match edge.may_omit_files && !is_source_hidden && edge.source.number > 0 {
        true => list_omitted_paths(&call.service.node, &edge).await?,
        false => Vec::new(),
    };
    Ok(AncestryEdgeDocument {
        destination: format_directory(call, &edge.destination),
        number: edge.number,
        source: format_directory(call, &edge.source.directory),
        source_number: edge.source.number,
        is_source_hidden,
        is_branch: edge.is_branch,
        is_nested: edge.is_nested,
        destination_number: edge.destination_number,
        source_tag: tag.map(|name| if is_source_hidden { String::new() } else { name }),
        omitted_paths,
    })
}

async fn describe_edges(
    call: &Call,
    edges: Vec<(AncestryEdge, Option<String>)>,
) -> Result<Vec<AncestryEdgeDocument>> {
    let documents = stream::iter(edges).map(|(edge, tag)| describe_edge(call, edge, tag));
    documents.buffered(CONCURRENT_LOOKUP_COUNT).try_collect().await
}

pub async fn list_ancestry(call: &mut Call) -> HandlerResult {
    let AncestryQuery { directory, number } = call.parse_query()?;
    let directory = parse_directory(&directory)?;
    call.principal.check_read_all(&create_prefix(&directory))?;
    let (node, mut points) = (&call.service.node, vec![(directory, number)]);
    let (mut finder, mut copies) = (CopyFinder::default(), Vec::new());
    let mut visited_keys = BTreeSet::new();
    let ancestry = loop {
        let (ancestry, point_count) = (node.list_ancestry(points.clone()).await?, points.len());
        let inherited = ancestry.edges.iter().filter(|edge| edge.is_branch && !edge.is_nested);
        visited_keys.extend(inherited.map(|edge| edge.destination.get_folded().to_owned()));
        for (key, (directory, number)) in &ancestry.directories {
            if visited_keys.insert(key.clone()) {
                for CopiedBranch { edge, tag } in
                    finder.list_branches(node, directory, *number).await?
                {
                    points.push((edge.source.directory.clone(), edge.source.number));
                    copies.push((edge, tag));
                }
            }
        }
        if points.len() == point_count {
            break ancestry;
        }
    };
    let describe_merge =
        |(directory, number, subdirectory): (FilePath, _, _)| SubdirectoryMergeDocument {
            subdirectory: (!is_hidden(call, &directory)).then_some(subdirectory),
            directory: format_directory(call, &directory),
            number,
        };
    let edges = Vec::from_iter(ancestry.edges.into_iter().map(|edge| (edge, None)));
    reply_json(&AncestryReply {
        edges: describe_edges(call, edges).await?,
        copied_branches: Some(describe_edges(call, copies).await?),
        subdirectory_merges: ancestry.subdirectory_merges.into_iter().map(describe_merge).collect(),
    })
}
