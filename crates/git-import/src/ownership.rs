//! Telling the commits of an import from those of one to a subdirectory, if they lack `git_prefix`.
//!
//! The id of a change hashes its idempotency key, which has the hash of the import's prefix.

use std::collections::HashSet;

use deltastore_client::{ChangeDetails, Client, Result};
use deltastore_model::api::TreeVersion;
use deltastore_model::{
    Change, ChangeHeader, Content, CopySource, Entry, FilePath, IdempotencyKey, VersionId,
};
use deltastore_workspace::CONCURRENT_REQUEST_COUNT;
use futures::{TryStreamExt, stream};

use crate::imported::{BRANCH_POINT_ATTRIBUTE, Imported, format_idempotency_key};
use crate::plan::Plan;

fn convert_version(version: TreeVersion) -> Result<Entry> {
    let TreeVersion { path, parents, hash, size, storage_key, copied_from, attributes, .. } =
        version;
    let copied_from = match copied_from {
        Some(source) => Some(CopySource { path: FilePath::parse(&source.path)?, id: source.id }),
        None => None,
    };
    let content = hash.map(|hash| Content { hash, size });
    let attributes = attributes.into();
    Ok(Entry { parents, content, storage_key, copied_from, attributes, ..Entry::new(path) })
}

/// Returns whether the change `number` has the id that an import of `commit` to `prefix` gives it, or
/// copies one of `own_ids`. The server conceals the key of a change that copies a renamed file.
async fn is_saved_by_import(
    client: &Client,
    prefix: &str,
    commit: &str,
    number: u64,
    own_ids: &HashSet<VersionId>,
) -> Result<bool> {
    let ChangeDetails { change, versions, .. } = client.get_change(prefix, number).await?;
    let Some(first) = versions.first() else { return Ok(false) };
    let mut sources = versions.iter().flat_map(|version| &version.copied_from);
    if !first.attributes.contains_key(BRANCH_POINT_ATTRIBUTE)
        && sources.any(|source| own_ids.contains(&source.id))
    {
        return Ok(true);
    }
    let first = client.get_version(&first.path, first.id).await?;
    let entries: Vec<_> = versions.into_iter().map(convert_version).collect::<Result<_>>()?;
    let has_id = |mark: &str| {
        let key = [mark, &format_idempotency_key(commit, 0, prefix)].concat();
        let header = ChangeHeader {
            idempotency_key: IdempotencyKey::compute(key.as_bytes()),
            author: first.author.clone(),
            message: first.message.clone(),
            authored_time_us: Some(first.time.as_microsecond()),
        };
        Change::new(header, entries.clone()).is_ok_and(|expected| expected.get_id() == change.id)
    };
    Ok(["", IdempotencyKey::INCOMPLETE_PREFIX].into_iter().any(has_id))
}

/// Clears `may_be_nested` for the commits that `plan` lacks, and that an import to its prefix saved.
pub(super) async fn identify_unmarked_commits(
    client: &Client,
    plan: &Plan,
    imported: &mut Imported,
) -> Result<()> {
    let ids: HashSet<_> = plan.steps.iter().map(|step| &step.commit.id).collect();
    let stored = plan.history.nodes.iter().flat_map(|node| &node.stored);
    let own_ids = &stored.map(|version| version.id).collect();
    let commits = imported.commits.iter_mut();
    stream::iter(commits.filter(|(id, commit)| commit.may_be_nested && !ids.contains(id)).map(Ok))
        .try_for_each_concurrent(CONCURRENT_REQUEST_COUNT, async |(id, commit)| {
            commit.may_be_nested =
                !is_saved_by_import(client, &plan.history.prefix, id, commit.number, own_ids)
                    .await?;
            Ok(())
        })
        .await
}
