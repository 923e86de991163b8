//! Finding the contents that were purged in any import of the repository, so that no line stores them
//! again. The server knows them, and contents are compared by their hash.

use std::collections::HashSet;
use std::io;

use deltastore_client::{Client, Result};
use deltastore_model::{Content, ErrorCode};

use crate::git::Blob;
use crate::plan::{Plan, Step};
use crate::writer::hash_file;

/// The ids of this many commits fit in a request.
const REQUEST_COMMIT_COUNT_MAX: usize = 50_000;

#[derive(Default)]
pub(super) struct RepositoryPurges {
    /// Those of every reference and plan.
    pub commits: Vec<String>,
    /// The contents that are purged in any line.
    pub contents: HashSet<Content>,
    /// The number of the cluster's purged contents that `contents` accounts for.
    purged_count: usize,
}

impl RepositoryPurges {
    /// Extends `contents`, and returns whether it lacked one.
    pub async fn update_contents(&mut self, client: &Client) -> Result<bool> {
        let purged_count = client.fetch_repository_purges(&[]).await?.purged_count;
        let known_count = self.contents.len();
        if purged_count != self.purged_count {
            self.purged_count = purged_count;
            for commits in self.commits.chunks(REQUEST_COMMIT_COUNT_MAX) {
                let reply = client.fetch_repository_purges(commits).await?;
                let sizes = reply.sizes.into_iter().flatten();
                self.contents.extend(sizes.map(|(hash, size)| Content { hash, size }));
                // The nodes may differ while a purge is announced.
                self.purged_count = self.purged_count.min(reply.purged_count);
            }
        }
        Ok(self.contents.len() > known_count)
    }

    /// Fails if a content has been purged since the plans were made.
    pub async fn check_unchanged(&mut self, client: &Client) -> Result<()> {
        let message = "a content of this repository was purged during the import, which has \
                       stopped; run it again to continue without that content";
        match self.update_contents(client).await? {
            true => Err(ErrorCode::Purged.with_message(message).into()),
            false => Ok(()),
        }
    }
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
