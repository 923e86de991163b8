//! Rebuilding from the disk the contents that were stored on a confirmation, at one site each.
//!
//! Every holder that skipped a rebuild has the content in its backlog. The sites are ranked for each
//! storage key, and a holder leaves the work to one of a higher rank for as long as that one answers
//! and has it in its own backlog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Name, StorageKey};
use deltastore_scheduler::JobClass;
use deltastore_store::{ContentStore, DeferredContent, RebuildPass, RebuildState};
use derive_new::new;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::content::ContentId;
use crate::disks::{ContentDisk, ContentDisks};
use crate::executor::Executor;
use crate::rpc::{Outcome, Request, Rpc, View};
use crate::worker::{Worker, WorkerState};

/// The contents whose states one request asks for.
const PAGE_LENGTH: usize = 256;
/// A pass starts before its interval has ended once the node has acknowledged no content for this long.
const IDLE_DURATION: Duration = Duration::from_secs(15);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetRebuildStates(Vec<ContentId>);

impl Request for GetRebuildStates {
    type Handler = DeferredRebuilds;
    type Reply = Vec<RebuildState>;

    async fn serve(self, rebuilds: &Arc<DeferredRebuilds>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let get_states = move |store: &ContentDisks| {
            let get_state = |(key, hash)| {
                store.access_content((key, hash), |store| store.get_rebuild_state(key, hash))
            };
            self.0.into_iter().map(get_state).collect()
        };
        rebuilds.executor.run_index_job(&rebuilds.store, get_states).await
    }
}

/// What this node does with a content of its backlog. Of the answers of several sites, the last counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    Rebuild,
    Wait,
    Cancel,
}

fn compute_site_rank(site: &Name, key: StorageKey) -> (u64, &Name) {
    (xxh3_64_with_seed(site.as_bytes(), u64::from_le_bytes(key.0)), site)
}

#[derive(new)]
pub(crate) struct DeferredRebuilds {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
}

impl DeferredRebuilds {
    /// Asks the owners at the other sites.
    async fn select_actions(&self, contents: &[DeferredContent]) -> Vec<Action> {
        let (view, mut groups) = (&self.rpc.get_view(), BTreeMap::<_, Vec<usize>>::new());
        for site in view.get_other_active_sites() {
            for (index, content) in contents.iter().enumerate() {
                let owner = &site.get_owner(content.get_id().0).name;
                groups.entry((&site.name, owner)).or_default().push(index);
            }
        }
        let mut calls = Vec::new();
        for ((_, owner), indexes) in &groups {
            let ids = indexes.iter().map(|&index| contents[index].get_id()).collect();
            calls.push(async move {
                let peer = view.find_peer(owner)?;
                self.rpc.call_peer(view, &peer, GetRebuildStates(ids)).await.ok()
            });
        }
        let mut actions = vec![Action::Rebuild; contents.len()];
        for (((site, _), indexes), states) in groups.iter().zip(join_all(calls).await) {
            for (&index, state) in indexes.iter().zip(states.unwrap_or_default()) {
                let key = contents[index].get_id().0;
                let has_higher_rank =
                    compute_site_rank(site, key) > compute_site_rank(&self.rpc.site_name, key);
                actions[index] = actions[index].max(match state {
                    RebuildState::Complete => Action::Cancel,
                    RebuildState::Pending if has_higher_rank => Action::Wait,
                    _ => Action::Rebuild,
                });
            }
        }
        actions
    }

    /// Visits the backlog of `disk` once.
    async fn run_pass(&self, disk: &Arc<ContentDisk>) -> Outcome<()> {
        let (mut cursor, mut pass) = (None, RebuildPass::default());
        loop {
            let list = move |store: &ContentStore| store.list_deferred(cursor, PAGE_LENGTH);
            let contents;
            (contents, cursor) = disk.store.run_job(false, list).await?;
            for (&content, action) in contents.iter().zip(self.select_actions(&contents).await) {
                if action == Action::Cancel {
                    let cancel = move |store: &ContentStore| store.cancel_deferred_rebuild(content);
                    disk.store.run_job(false, cancel).await?;
                } else if action == Action::Rebuild {
                    let rebuild = move |disk: &ContentDisk| {
                        let rebuild =
                            |store: &ContentStore| store.run_deferred_rebuild(content, &mut pass);
                        // One content that cannot be read does not hold up the others.
                        if let Err(failure) = disk.store.access_store(rebuild) {
                            tracing::warn!(%failure, "a deferred rebuild is left to the next pass");
                        }
                        pass
                    };
                    pass = self.executor.run_content_job(disk, content.get_size(), rebuild).await;
                }
            }
            if cursor.is_none() {
                return Ok(());
            }
        }
    }
}

/// A step is one pass over the backlogs of all disks.
#[derive(new)]
pub(crate) struct DeferredRebuildWorker {
    rebuilds: Arc<DeferredRebuilds>,
    /// The longer it is, the more versions of a file share the decoding of their chain.
    interval: Duration,
}

impl Worker for DeferredRebuildWorker {
    const NAME: &str = "deferred-rebuild";
    const CLASS: JobClass = JobClass::Maintenance;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let mut outcome = Ok(WorkerState::Idle);
        for disk in &self.rebuilds.store.get_set().disks {
            outcome = self.rebuilds.run_pass(disk).await.and(outcome);
        }
        outcome
    }

    async fn wait_for_work(&mut self) {
        let (executor, start_time) = (&self.rebuilds.executor, Instant::now());
        loop {
            let acknowledged_count = executor.get_acknowledged_count();
            sleep(IDLE_DURATION.min(self.interval)).await;
            if executor.get_acknowledged_count() == acknowledged_count
                || start_time.elapsed() >= self.interval
            {
                return;
            }
        }
    }
}
