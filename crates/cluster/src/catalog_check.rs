//! Scrubbing the catalogs of all nodes on request. That covers the records which no path of a user
//! names: those of tokens, purges and the depot logs.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::api::CatalogResult;
use deltastore_model::{Error, ErrorCode, Name, Result};
use deltastore_store::Catalog;
use derive_new::new;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::replica::Replica;
use crate::rpc::{Failure, Outcome, REQUEST_TIMEOUT, Request, Rpc, View, retry_until};
use crate::storage::Storage;

const PAGE_BYTES: u64 = 4 << 20;

/// Checks the page at a cursor of `Catalog::scrub`, and returns the next cursor. Damage starts the
/// recovery, and the request fails until the node has fetched what it lost.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScrubCatalog(u64);

impl Request for ScrubCatalog {
    type Handler = CatalogChecker;
    type Reply = Option<u64>;

    fn get_work_bytes(&self) -> u64 {
        PAGE_BYTES
    }

    async fn serve(self, checker: &Arc<CatalogChecker>, _: &Arc<View>) -> Outcome<Option<u64>> {
        let scrub = move |catalog: &Catalog| catalog.scrub(self.0, PAGE_BYTES);
        let next_cursor = checker.catalog.run_job(false, scrub).await?;
        // A scrub skips the damage that a recovery has discarded.
        let is_ready = checker.replica.read_state().get_unready_partitions().is_empty();
        if is_ready { Ok(next_cursor) } else { Err(Failure::NotReady) }
    }
}

#[derive(new)]
pub(crate) struct CatalogChecker {
    rpc: Arc<Rpc>,
    catalog: Arc<Storage<Catalog>>,
    replica: Arc<Replica>,
}

fn create_cursor_error(name: &Name, cause: &str) -> Error {
    let message = format!("cursors has node={name}, {cause}; start again without cursors");
    ErrorCode::InvalidRequest.with_message(message)
}

impl CatalogChecker {
    /// Checks one page at each node of `cursors`. If that is empty, it checks the first page at
    /// each node of the sites that are not marked lost.
    pub async fn verify_catalogs(
        &self,
        mut cursors: BTreeMap<Name, String>,
    ) -> Result<Vec<CatalogResult>> {
        let (view, is_first) = (&self.rpc.get_view(), cursors.is_empty());
        let mut pages = Vec::new();
        for site in view.get_source_sites() {
            for peer in view.get_site_peers(site) {
                let cursor = match cursors.remove(&peer.name) {
                    Some(text) => text.parse().map_err(|_| {
                        create_cursor_error(&peer.name, "whose cursor is not from a reply")
                    })?,
                    None if is_first => 0,
                    None => continue,
                };
                pages.push((site.name.clone(), peer, cursor));
            }
        }
        if let Some(name) = cursors.keys().next() {
            return Err(create_cursor_error(name, "which is not in service"));
        }
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let mut checks = Vec::new();
        for (site, peer, cursor) in pages {
            checks.push(async move {
                let scrub = |_| self.rpc.call_peer(view, &peer, ScrubCatalog(cursor));
                let (next_cursor, failure) = match retry_until(deadline, scrub).await {
                    Ok(next_cursor) => (next_cursor.map(|cursor| cursor.to_string()), None),
                    Err(failure) => (None, Some(Error::from(failure).into())),
                };
                CatalogResult { site, node: peer.name.clone(), next_cursor, failure }
            });
        }
        Ok(join_all(checks).await)
    }
}
