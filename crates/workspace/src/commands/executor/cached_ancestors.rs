//! Finds earlier versions in the content cache from which a sync can go forward instead of back.
//!
//! A node sends the deltas from an ancestor as they are stored. One from a later version it must
//! compute first, which takes longer than the rest of the sync. See `journal/decisions/sync-stages.md`.

use std::collections::HashMap;

use deltastore_client::{LocalBase, Result, Version, VersionReference};
use deltastore_model::VersionId;

use crate::plan::{Plan, Write};
use crate::remote::depot::Depot;
use crate::remote::{limit_wait, map_concurrently};

/// The delta of a smaller file is computed in less time than its log is read.
const SEARCHED_BYTES_MIN: u64 = 4 << 20;
/// The newest versions of a file that are searched.
const LOG_LENGTH_MAX: usize = 64;
/// Bounds the deltas that are downloaded in place of one.
const DISTANCE_MAX: usize = 8;

/// Returns the nearest ancestors of `id` along first parents, as far as `log` has them.
fn list_ancestors(log: &[Version], id: VersionId) -> impl Iterator<Item = &Version> {
    let find_version = |id: VersionId| log.iter().find(|version| version.id == id);
    let find_parent = move |version: &&Version| find_version(*version.parents.first()?);
    std::iter::successors(find_version(id), find_parent).skip(1).take(DISTANCE_MAX)
}

/// Returns `None` if the working file of `write` is a nearer ancestor, or the target itself is cached.
async fn find_cached_ancestor(depot: &Depot<'_>, write: &Write) -> Option<LocalBase> {
    let (cluster, target) = (depot.cluster, write.find_version(&depot.prefix).ok()??);
    if target.content.size < SEARCHED_BYTES_MIN || cluster.find_cached_base(&target).is_some() {
        return None;
    }
    let log = limit_wait(cluster.get_log(&target.path, Some(LOG_LENGTH_MAX))).await.ok()?;
    let ancestors = list_ancestors(&log, target.id)
        .take_while(|version| Some(version.id) != write.file.get_base_id())
        .filter_map(VersionReference::from_version);
    let mut related = ancestors.filter(|version| version.storage_key == target.storage_key);
    related.find_map(|version| cluster.find_cached_base(&version))
}

/// Returns the bases by the indexes of their writes, which are those of `Plan::distant_keys`.
pub async fn find_cached_ancestors(
    depot: Option<&Depot<'_>>,
    plan: &Plan,
) -> Result<HashMap<usize, LocalBase>> {
    let Some(depot) = depot else { return Ok(HashMap::new()) };
    let writes = plan.writes.iter().enumerate();
    let writes = writes.filter(|(_, write)| plan.distant_keys.contains(&write.key));
    let find_base = async |(index, write)| {
        Ok(find_cached_ancestor(depot, write).await.map(|base| (index, base)))
    };
    Ok(map_concurrently(writes, find_base).await?.into_iter().flatten().collect())
}
