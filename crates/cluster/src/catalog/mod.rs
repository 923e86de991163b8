//! The replicated catalog: commits, majority reads, reconciliation and catch-up.

mod ancestry;
mod anti_entropy;
mod catch_up;
mod commit;
mod copy;
mod cursor;
mod feed;
mod heads;
mod listing;
mod lookup;
mod reconcile;
mod replica;
mod snapshot;
mod version_cache;

use std::sync::Arc;

pub(crate) use ancestry::FetchChanges;
pub(crate) use commit::{Commit, ENTRY_WORK_BYTES, GENERATION_AGE_MAX, GetGeneration, Vote};
pub(crate) use copy::CatalogCopy;
pub(crate) use feed::ListChanges;
pub(crate) use heads::{GetHeads, GetLog};
pub(crate) use listing::ListFiles;
pub(crate) use lookup::FindVersions;
pub(crate) use reconcile::{CompareRanges, GetRoots};
pub(crate) use replica::ReplicaState;
pub(crate) use snapshot::{GetSnapshot, RepairFrom};
pub(crate) use version_cache::VersionCache;

use crate::node::Node;

/// The most entries that a catalog operation handles on an async thread.
const SHORT_ENTRY_COUNT: usize = 64;
/// The size at which a reply with records is cut.
const REPLY_BYTES_TARGET: usize = 4 << 20;

impl Node {
    pub(crate) fn start_catalog_tasks(self: &Arc<Self>) {
        self.spawn_task(self.clone().run_catch_up());
        self.spawn_task(self.clone().run_anti_entropy());
    }
}

fn compute_encoded_size(value: &impl serde::Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("records are serializable")
}
