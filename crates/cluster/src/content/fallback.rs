//! Standing in for an owner that is down, without sending whole contents over the WAN again and
//! again. What a fallback holder fetches stays in its store until the handoff to the owner.
//! See `journal/dead-node.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::Name;
use derive_new::new;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::fetch::{FetchOptions, Fetcher, InsertGuard};
use super::holder::Holder;
use super::name::{BULK_BYTES_MIN, ContentName};
use crate::disks::ContentDisks;
use crate::executor::{Executor, Gauge, GaugeGuard};
use crate::rpc::{Ping, Rpc, View};

/// Contents of other owners leave free at least the stored bytes divided by this, for saves.
const FREE_SPACE_DIVISOR: u64 = 8;
/// The time after a failed fetch in which reads start none. Each part would otherwise repeat it.
const FAILURE_PAUSE: Duration = Duration::from_secs(10);

#[derive(new)]
pub(crate) struct Fallback {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    holder: Arc<Holder>,
    fetcher: Arc<Fetcher>,
    #[new(default)]
    failure_time: Mutex<Option<Instant>>,
    /// The sizes of the contents that are being fetched, by site.
    #[new(default)]
    fetched_bytes: Mutex<BTreeMap<Name, Gauge>>,
}

impl Fallback {
    /// Returns once this node has `name` or cannot get it. All callers share one fetch, which
    /// continues if they are dropped.
    pub async fn fetch_for_reads(self: &Arc<Self>, view: &View, name: ContentName) {
        if self.holder.has_content(name.get_id()) {
            return;
        }
        if self.failure_time.lock().is_none_or(|time| time.elapsed() >= FAILURE_PAUSE)
            && self.holder.begin_acknowledgement().is_ok()
            && (view.is_owner(name.key) || self.has_space(name.content.size))
            && let Some(guard) = self.fetcher.try_begin_insert(name.get_id())
        {
            self.executor.spawn_task(self.clone().fetch_content(name, guard));
        }
        self.fetcher.wait_for_insert(name.get_id()).await;
    }

    fn has_space(&self, size: u64) -> bool {
        let set = self.store.get_set();
        let content_bytes: u64 = set.disks.iter().map(|disk| disk.store.get_content_bytes()).sum();
        set.get_free_bytes().saturating_sub(size) > content_bytes / FREE_SPACE_DIVISOR
    }

    /// Returns the holder at the other site from which this node is fetching the least, the nearest
    /// first. The links to different sites have separate capacity.
    fn select_remote_source(&self, name: ContentName) -> Option<(Name, GaugeGuard)> {
        let (view, mut fetched_bytes) = (self.rpc.get_view(), self.fetched_bytes.lock());
        let sites = view.get_other_active_sites().filter(|_| name.content.size >= BULK_BYTES_MIN);
        let holders = sites.map(|site| (site, view.get_peer(site.get_owner(name.key))));
        let (site, holder) = holders.min_by_key(|(site, holder)| {
            let byte_count = fetched_bytes.get(&site.name).map_or(0, Gauge::get_sum);
            (holder.get_health(), byte_count, holder.get_round_trip())
        })?;
        let guard =
            fetched_bytes.entry(site.name.clone()).or_default().add_value(name.content.size);
        Some((holder.name.clone(), guard))
    }

    async fn fetch_content(self: Arc<Self>, name: ContentName, _guard: InsertGuard) {
        let source = self.select_remote_source(name);
        let options = FetchOptions {
            source: source.as_ref().map(|(node, _)| node),
            is_background: false,
            is_exhaustive: false,
            accepts_own_copy: true,
        };
        match self.fetcher.fetch_contents(&[name], options).await.swap_remove(0) {
            Ok(()) => self.holder.schedule_handoff(name.key),
            Err(failure) => {
                tracing::debug!(%failure, "a content was not fetched for its readers");
                *self.failure_time.lock() = Some(Instant::now());
            }
        }
    }

    /// Returns whether storing the edit `name` here would take a large snapshot from another site,
    /// because this node has nothing of its key, and the owner does not answer.
    pub async fn needs_remote_snapshot(&self, view: &Arc<View>, name: ContentName) -> bool {
        if name.content.size < BULK_BYTES_MIN || name.parent.is_none() {
            return false;
        }
        let owner = view.get_peer(view.get_site().get_owner(name.key));
        !owner.is_self
            && self
                .store
                .get_set()
                .list_recent_hashes(name.key, 1)
                .is_ok_and(|hashes| hashes.is_empty())
            && self.rpc.call_unless_silent(view, &owner, Ping).await.is_err()
    }
}
