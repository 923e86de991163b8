//! Sending the versions of a poll to their owners while the client connects to those, so that its
//! download waits for no lookup at a replica.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{Name, Version};
use deltastore_store::Catalog;
use serde::{Deserialize, Serialize};

use super::state::CatalogReader;
use crate::rpc::{Outcome, Request, View};

#[derive(Serialize, Deserialize)]
pub(crate) struct CacheVersions(Vec<Version>);

impl Request for CacheVersions {
    type Handler = CatalogReader;
    type Reply = ();
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<()> {
        let insert = |version| reader.version_cache.insert_version(version);
        reader.rpc.run_in_epoch(view, || self.0.into_iter().for_each(insert))
    }
}

impl CatalogReader {
    /// Sends each of `versions` and its first parent, the likely base, to an owner that is no replica.
    pub fn announce_downloads(&self, versions: Vec<Version>) {
        let (view, mut groups) = (self.rpc.get_view(), BTreeMap::<Name, Vec<Version>>::new());
        for version in versions {
            let (site, entry) = (view.get_site(), &version.entry);
            let owner = &site.get_owner(entry.storage_key).name;
            if site.is_replica(view.layout.get_partition(entry.path.get_depot()), owner) {
                continue;
            }
            let find_parent = |&id| {
                let find = |catalog: &Catalog| catalog.find_version(Some(&entry.path), id);
                self.catalog.access_store(find).ok()?
            };
            let parent = entry.parents.first().and_then(find_parent);
            groups.entry(owner.clone()).or_default().extend(parent.into_iter().chain([version]));
        }
        for (name, versions) in groups {
            if let Some(peer) = view.find_peer(&name) {
                let call = self.rpc.call_peer(&view, &peer, CacheVersions(versions));
                self.executor.spawn_task(async move { drop(call.await) });
            }
        }
    }
}
