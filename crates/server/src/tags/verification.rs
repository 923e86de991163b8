//! Checks that the number of a tag still names the tree that was tagged. After a restore that lost
//! records, it may not.

use std::sync::Arc;

use deltastore_cluster::Node;
use deltastore_model::{ErrorCode, NumberQuery, Result, VersionId};
use deltastore_system::Flights;

use super::StoredTag;

const TAG_COUNT_MAX: usize = 1 << 14;

/// The tags whose trees have matched their digests or hashes at this node.
pub struct VerifiedTags {
    ids: quick_cache::sync::Cache<VersionId, ()>,
    checks: Flights<VersionId, Option<Result<()>>>,
}

impl Default for VerifiedTags {
    fn default() -> Self {
        Self { ids: quick_cache::sync::Cache::new(TAG_COUNT_MAX), checks: Flights::default() }
    }
}

impl VerifiedTags {
    pub async fn verify_tag(&self, node: &Arc<Node>, tag: &StoredTag) -> Result<()> {
        let document = tag.to_document();
        let Some(number) = document.number.filter(|_| self.ids.get(&tag.0.id).is_none()) else {
            return Ok(());
        };
        let verify = async {
            let (prefix, query) = (tag.get_base()?.prefix, NumberQuery::Number(number));
            let change = node.find_numbered_change(prefix.get_depot().unwrap_or_default(), query);
            if tag.get_digest() == Some(change.await?.digest)
                || tag.has_hash_of_files()
                    && tag.compute_hash_of_files(node).await? == document.manifest
            {
                self.ids.insert(tag.0.id, ());
                return Ok(());
            }
            Err(ErrorCode::HashMismatch.with_message(format!(
                "tag={:?} is lost: number={number} names other files than were tagged, because \
                 the cluster was restored from a damaged backup",
                document.name
            )))
        };
        self.checks.run_or_join(tag.0.id, verify, |_| true).await
    }
}
