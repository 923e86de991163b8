//! Finding the contents that were purged in one line, so that a merge stores them in no other.
//!
//! Git usually deletes a merged branch, and after a squash its commits too. So the main prefix has
//! claims with the prefixes of its branches, and contents are compared by their hash.

use std::collections::{BTreeSet, HashSet};
use std::io;

use deltastore_client::{Client, Result, Version, ignore_error};
use deltastore_model::api::{
    ChangeFilesQuery, ChangeFilesReply, ChangesQuery, Grant, ListQuery, ListReply,
};
use deltastore_model::{Content, ErrorCode, FilePath, fold_path};
use deltastore_workspace::CONCURRENT_REQUEST_COUNT;
use futures::{StreamExt, TryStreamExt, stream};

use crate::git::{Blob, Repository};
use crate::imported::{
    BRANCH_POINT_ATTRIBUTE, COMMIT_ATTRIBUTE, Imported, PREFIX_ATTRIBUTE, hash_prefix, list_changes,
};
use crate::plan::{Plan, Step};
use crate::writer::hash_file;

/// Returns the branch prefixes that runs have claimed for `main_prefix`, after adding `new_prefixes`.
pub(super) async fn claim_branch_prefixes(
    client: &Client,
    main_prefix: &str,
    new_prefixes: &[&str],
) -> Result<BTreeSet<String>> {
    let mut prefixes = BTreeSet::new();
    for index in 0.. {
        let proposal = new_prefixes.iter().copied().find(|&prefix| !prefixes.contains(prefix));
        match client.claim_value(main_prefix, &format!("import-branch-{index}"), proposal).await? {
            Some(prefix) => prefixes.insert(prefix),
            None => break,
        };
    }
    Ok(prefixes)
}

/// Returns the id of the commit if the change `number` is a part of the branch point of `prefix`.
async fn find_branch_point(client: &Client, prefix: &str, number: u64) -> Result<Option<String>> {
    let query = ChangeFilesQuery { prefix: prefix.into(), limit: Some(1), cursor: None };
    let mut page: ChangeFilesReply =
        client.query_depot(&format!("/v1/changes/{number}"), prefix, &query).await?;
    let version = page.versions.pop().filter(|version| {
        version.attributes.get(BRANCH_POINT_ATTRIBUTE) == Some(&hash_prefix(prefix))
    });
    Ok(version.and_then(|version| version.attributes.get(COMMIT_ATTRIBUTE).cloned()))
}

/// Returns the readable directories whose names are that of `main_prefix`, a `-`, and any text.
async fn list_default_prefixes(client: &Client, main_prefix: &str) -> Result<BTreeSet<String>> {
    let prefix = format!("{}-", main_prefix.trim_end_matches('/'));
    let mut query =
        ListQuery { prefix: prefix.clone(), deleted: true, shallow: true, ..Default::default() };
    let mut directories = BTreeSet::new();
    loop {
        let page: ListReply = match client.query_depot("/v1/list", &prefix, &query).await {
            Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => return Ok(directories),
            page => page?,
        };
        for path in page.files.iter().map(|file| file.path.as_str()) {
            let end = path.match_indices('/').nth(prefix.matches('/').count());
            directories.extend(end.map(|(index, _)| path[..=index].into()));
        }
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            return Ok(directories);
        }
    }
}

async fn is_branch_of(client: &Client, prefix: &str, main: &Plan) -> Result<bool> {
    let query = ChangesQuery {
        prefix: prefix.into(),
        limit: Some(1),
        oldest_first: true,
        ..Default::default()
    };
    let Some(first) = client.find_changes(query).await?.pop() else { return Ok(false) };
    let point = find_branch_point(client, prefix, first.number).await?;
    Ok(point.is_some_and(|point| main.find_step(&point).is_some()))
}

/// Returns the prefixes of the branches of `main`. Releases through 0.3.0 claimed none, so it also
/// tries the default prefixes, and the directories of `purged_paths`.
async fn list_branch_prefixes(
    client: &Client,
    main: &Plan,
    purged_paths: &[String],
) -> Result<BTreeSet<String>> {
    let mut prefixes = claim_branch_prefixes(client, &main.history.prefix, &[]).await?;
    if !main.has_unmarked_commits {
        return Ok(prefixes);
    }
    let mut candidates = list_default_prefixes(client, &main.history.prefix).await?;
    for path in purged_paths {
        candidates.extend(path.match_indices('/').map(|(index, _)| path[..=index].into()));
    }
    let select_branch = async |prefix: String| -> Result<_> {
        Ok(is_branch_of(client, &prefix, main).await?.then_some(prefix))
    };
    let results = stream::iter(&candidates - &prefixes).map(select_branch);
    let branches: Vec<_> = results.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
    prefixes.extend(branches.into_iter().flatten());
    Ok(prefixes)
}

/// Returns the purged contents of the branch at `prefix`. It skips the branch point, which is large,
/// and shares its contents with the main line.
async fn fetch_purged_contents(client: &Client, prefix: &str) -> Result<Vec<Content>> {
    let mut changes = &list_changes(client, prefix, 0).await?[..];
    while let [first, rest @ ..] = changes
        && find_branch_point(client, prefix, first.number).await?.is_some()
    {
        changes = rest;
    }
    Ok(Imported::fetch(client, prefix, changes).await?.purged_contents.into_iter().collect())
}

/// Returns the purged contents at `paths` that were imported from commits of `repository`, if no
/// claim can lead to their line: `first` is itself a branch, or a release through 0.3.0 saved them.
async fn fetch_unclaimed_purges(
    client: &Client,
    repository: &Repository,
    first: &Plan,
    paths: &[String],
) -> Result<Vec<Content>> {
    let fetch_log =
        async |path: FilePath| ignore_error(client.get_log(&path, None).await, ErrorCode::NotFound);
    let paths = stream::iter(paths.iter().filter_map(|path| FilePath::parse(path).ok()));
    let mut logs = paths.map(fetch_log).buffered(CONCURRENT_REQUEST_COUNT);
    let (is_branch, mut contents) = (first.get_branch_point().is_some(), Vec::new());
    while let Some(log) = logs.try_next().await? {
        for Version { attributes, hash, size, purged, .. } in log.into_iter().flatten() {
            if purged
                && (is_branch || !attributes.contains_key(PREFIX_ATTRIBUTE))
                && attributes
                    .get(COMMIT_ATTRIBUTE)
                    .is_some_and(|id| repository.resolve_commit(id).is_ok())
            {
                contents.extend(hash.map(|hash| Content { hash, size }));
            }
        }
    }
    Ok(contents)
}

/// Returns the purged contents of the lines that `plans` lack. Fails if the plans would save a
/// version although the token hides some of those.
pub(super) async fn fetch_branch_purges(
    client: &Client,
    repository: &Repository,
    plans: &[Plan],
) -> Result<Vec<Content>> {
    let mut contents = Vec::new();
    let Grant { read, write, import, .. } = client.get_identity().await?.grant;
    // A run without the import right saves nothing.
    let purges = if import { Some(client.get_purge_existence().await?) } else { None };
    let Some(purges) = purges.filter(|purges| purges.has_purges) else { return Ok(contents) };
    // This search needs other depots, which may be unavailable.
    if plans[0].has_unmarked_commits || plans[0].get_branch_point().is_some() {
        contents = fetch_unclaimed_purges(client, repository, &plans[0], &purges.paths).await?;
    }
    for prefix in list_branch_prefixes(client, &plans[0], &purges.paths).await? {
        let covers_prefix = |right: &String| {
            let directory = format!("{}/", right.trim_end_matches('/'));
            right.is_empty() || fold_path(&prefix).starts_with(&*fold_path(&directory))
        };
        if plans.iter().any(|plan| plan.history.prefix == prefix) {
            continue;
        } else if read.iter().chain(&write).any(covers_prefix) {
            contents.extend(fetch_purged_contents(client, &prefix).await?);
        } else if plans.iter().any(Plan::has_unsaved_versions) {
            let message = format!(
                "the token may not read the branch at prefix={prefix:?}, whose purged contents the \
                 import must leave out, so nothing was imported; ask an operator for a token that \
                 also has `--read {prefix}`"
            );
            return Err(ErrorCode::Forbidden.with_message(message).into());
        }
    }
    Ok(contents)
}

/// Returns the ids of the blobs that `plan` has not stored, and that are among `blob_ids` or are
/// checked out as one of `contents`.
pub(super) fn find_purged_blobs(
    plan: &Plan,
    blob_ids: &HashSet<&String>,
    contents: &HashSet<Content>,
) -> io::Result<Vec<String>> {
    let sizes = HashSet::<_>::from_iter(contents.iter().map(|content| content.size));
    let is_unstored = |index: &usize| {
        plan.history.nodes[*index].stored.as_ref().is_none_or(|stored| stored.reference.is_none())
    };
    let (mut ids, mut start) = (Vec::new(), 0);
    for Step { attributes, node_count, is_branch_point, .. } in &plan.steps {
        let indexes = std::mem::replace(&mut start, *node_count)..*node_count;
        let files = plan.list_files(&Vec::from_iter(indexes.filter(is_unstored)));
        if files.is_empty() || *is_branch_point {
            continue;
        }
        let checkout = attributes.check_out_files(&files)?;
        for (path, Blob { id, .. }) in files {
            let file = &checkout.paths[&path];
            let size = file.metadata()?.len();
            if blob_ids.contains(&id)
                || (sizes.contains(&size)
                    && contents.contains(&Content { hash: hash_file(file)?, size }))
            {
                ids.push(id);
            }
        }
    }
    Ok(ids)
}
