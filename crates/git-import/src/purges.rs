//! Finding the contents that were purged in one line, so that a merge stores them in no other.
//!
//! Git usually deletes a merged branch, and after a squash its commits too. So the main prefix has
//! claims with the prefixes of its branches, and contents are compared by their hash.

use std::collections::{BTreeSet, HashSet};
use std::io;

use deltastore_client::{Client, Result};
use deltastore_model::api::{ChangeFilesQuery, ChangeFilesReply};
use deltastore_model::{Content, ErrorCode};

use crate::git::Blob;
use crate::imported::{BRANCH_POINT_ATTRIBUTE, Imported, list_changes};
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

async fn is_branch_point(client: &Client, prefix: &str, number: u64) -> Result<bool> {
    let query = ChangeFilesQuery { prefix: prefix.into(), limit: Some(1), cursor: None };
    let page: ChangeFilesReply =
        client.query_depot(&format!("/v1/changes/{number}"), prefix, &query).await?;
    Ok(page.versions.iter().any(|version| version.attributes.contains_key(BRANCH_POINT_ATTRIBUTE)))
}

/// Returns the purged contents of the branch at `prefix` that the token may read. It skips the branch
/// point, which is large, and shares its contents with the main line.
pub(super) async fn fetch_purged_contents(client: &Client, prefix: &str) -> Result<Vec<Content>> {
    let changes = match list_changes(client, prefix, 0).await {
        Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => return Ok(Vec::new()),
        changes => changes?,
    };
    let mut changes = &changes[..];
    while let [first, rest @ ..] = changes
        && is_branch_point(client, prefix, first.number).await?
    {
        changes = rest;
    }
    Ok(Imported::fetch(client, prefix, changes).await?.list_purged_contents().collect())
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
