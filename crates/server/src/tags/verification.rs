//! Checks that the number of a tag still names the tree that was tagged. After a restore that lost
//! records, it may not.

use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::{ErrorCode, Result, VersionId};

use super::{ConflictPolicy, Manifest, StoredTag};

const TAG_COUNT_MAX: usize = 1 << 14;

/// The tags whose files have matched their hashes at this node.
pub struct VerifiedTags(quick_cache::sync::Cache<VersionId, ()>);

impl Default for VerifiedTags {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(TAG_COUNT_MAX))
    }
}

impl VerifiedTags {
    pub async fn verify_tag(&self, node: &Arc<Node>, tag: &StoredTag) -> Result<()> {
        let document = tag.to_document();
        let Some(number) = document.number else { return Ok(()) };
        let verify = async {
            let manifest = Manifest::open(node, tag).await?;
            let hasher = manifest.hash_entries(node, ConflictPolicy::TakeNewest).await?;
            if hasher.finish() == document.manifest {
                return Ok(());
            }
            Err(ErrorCode::HashMismatch.with_message(format!(
                "tag={:?} is lost: number={number} names other files than were tagged, because \
                 the cluster was restored from a damaged backup",
                document.name
            )))
        };
        self.0.get_or_insert_async(&tag.0.id, verify).await
    }
}
