//! Operators' views of stored content: a file's chains, and a version's integrity at each site.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Error, ErrorCode, FilePath, Result, Site, StorageKey, Version};
use deltastore_scheduler::{JobClass, JobContext};
use deltastore_store::ContentInfo;
use derive_new::new;
use futures::TryFutureExt;
use futures::future::{OptionFuture, join, join_all};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::api::{HolderChains, Inspection, SiteCheck};
use crate::catalog::CatalogReader;
use crate::content::ContentName;
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::rpc::{
    Failure, Outcome, REQUEST_TIMEOUT, Request, Rpc, View, compute_transfer_timeout, run_until,
};

/// The time for the other nodes of a site after the first has taken a whole timeout.
const SECOND_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct ListContents(StorageKey);

impl Request for ListContents {
    type Handler = Inspector;
    type Reply = Vec<ContentInfo>;

    fn is_bulk(&self) -> bool {
        true
    }

    async fn serve(self, inspector: &Arc<Inspector>, _: &Arc<View>) -> Outcome<Vec<ContentInfo>> {
        let list = move |store: &ContentDisks| store.get_set().list_contents(self.0);
        inspector.executor.run_job(&inspector.store, false, list).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyContent {
    pub name: ContentName,
    /// Whether the receiver's cache is suspected of wrong bytes too.
    pub evicts_key: bool,
}

impl Request for VerifyContent {
    type Handler = Inspector;
    type Reply = ContentInfo;

    fn get_work_bytes(&self) -> u64 {
        self.name.content.size
    }

    async fn serve(self, inspector: &Arc<Inspector>, _: &Arc<View>) -> Outcome<ContentInfo> {
        let (key, hash) = self.name.get_id();
        let verify = move |store: &ContentDisks| {
            if let Some(spare) = store.spares.find_key(key).filter(|_| self.evicts_key) {
                let _ = spare.drop_key(key);
                spare.disk.store.evict_key(key);
            }
            store.access_content((key, hash), |store| {
                if self.evicts_key {
                    store.evict_key(key);
                }
                store.verify(key, hash)
            })
        };
        let context = match self.evicts_key {
            // A read waits for this one.
            true => JobContext::get_current(),
            false => JobContext::new(JobClass::Maintenance, JobContext::get_current().user),
        };
        let job =
            inspector.executor.run_queued_job(&inspector.store, self.name.content.size, verify);
        context.run_async(job).await
    }
}

/// Answers operators' questions about stored content.
#[derive(new)]
pub(crate) struct Inspector {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    catalog_reader: Arc<CatalogReader>,
}

impl Inspector {
    /// Returns what each reachable node stores under the storage keys of the heads of `path`.
    pub async fn inspect_file(self: &Arc<Self>, path: &FilePath) -> Result<Inspection> {
        let heads = self.catalog_reader.get_heads(path).await?;
        Ok(self.inspect_keys(heads.iter().map(|head| head.entry.storage_key).collect()).await)
    }

    pub async fn list_contents(&self, key: StorageKey) -> Result<Vec<ContentInfo>> {
        let view = self.rpc.get_view();
        let list = |peer| self.rpc.call_peer(&view, &peer, ListContents(key));
        Ok(self.rpc.try_in_order(view.get_assigned_holders(view.get_site(), key), list).await?)
    }

    pub async fn inspect_keys(&self, keys: BTreeSet<StorageKey>) -> Inspection {
        let view = self.rpc.get_view();
        let mut calls = Vec::new();
        for site in view.get_source_sites() {
            for peer in view.get_site_peers(site) {
                for &key in &keys {
                    let (site, node) = (site.name.clone(), peer.name.clone());
                    let call = self.rpc.call_peer(&view, &peer, ListContents(key));
                    calls.push(async move { (site, node, call.await) });
                }
            }
        }
        let mut inspection = Inspection::default();
        for (site, node, outcome) in join_all(calls).await {
            match outcome {
                Ok(contents) if contents.is_empty() => {}
                Ok(contents) => inspection.holders.push(HolderChains { site, node, contents }),
                Err(_) => _ = inspection.failed_nodes.insert(node),
            }
        }
        inspection.holders.sort_by(|left, right| left.site.cmp(&right.site));
        inspection
    }

    /// Rebuilds `version` from disk at each site that is not marked lost. Each site also reads its
    /// record. A deletion, or a version that `is_purged`, has only the checks that failed.
    pub async fn verify_version(
        self: &Arc<Self>,
        version: &Version,
        is_purged: bool,
    ) -> Vec<SiteCheck> {
        let view = &self.rpc.get_view();
        let name = ContentName::from_version(version).filter(|_| !is_purged);
        let mut checks = Vec::new();
        for site in view.get_source_sites() {
            checks.push(async move {
                let record = self.catalog_reader.verify_record(view, site, version);
                let record = run_until(Instant::now() + REQUEST_TIMEOUT, record);
                let content =
                    OptionFuture::from(name.map(|name| self.verify_at_site(view, site, name)));
                match join(record, content).await {
                    (Err(error), None | Some(SiteCheck { result: Ok(_), .. })) => {
                        Some(SiteCheck { site: site.name.clone(), result: Err(error) })
                    }
                    (_, check) => check,
                }
            });
        }
        join_all(checks).await.into_iter().flatten().collect()
    }

    async fn verify_at_site(
        self: &Arc<Self>,
        view: &Arc<View>,
        site: &Site,
        name: ContentName,
    ) -> SiteCheck {
        let mut sources = view.get_content_sources(name.key, true);
        sources.retain(|peer| site.find_node(&peer.name).is_some());
        let verify = self.rpc.try_first_then_all(sources, |peer| {
            self.rpc.call_peer(view, &peer, VerifyContent { name, evicts_key: false })
        });
        let describe_failure = |failure| match failure {
            Failure::Absent => ErrorCode::NotFound.with_message(format!(
                "site={} has no intact copy of hash={} yet; repair fetches one",
                site.name, name.content.hash
            )),
            failure => Error::from(failure),
        };
        let timeout = REQUEST_TIMEOUT
            + SECOND_ATTEMPT_TIMEOUT
            + 2 * compute_transfer_timeout(name.content.size);
        let result = run_until(Instant::now() + timeout, verify.map_err(describe_failure)).await;
        SiteCheck { site: site.name.clone(), result }
    }
}
