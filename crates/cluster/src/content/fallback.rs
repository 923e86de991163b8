//! Standing in for an owner that is down, without sending whole contents over the WAN again and
//! again. What a fallback holder fetches stays in its store until the handoff to the owner.
//! See `journal/measurements/dead-node.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_delta::PART_BYTES;
use deltastore_model::Name;
use deltastore_model::api::{CHUNK_BYTES, Representation};
use deltastore_runtime::progress::{PROGRESS_INTERVAL, report_progress};
use derive_new::new;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::chunks::{CachedChunk, Chunk, ReadChunk, Selection};
use super::fetch::{FetchOptions, Fetcher, InsertGuard};
use super::holder::Holder;
use super::name::{BULK_BYTES_MIN, ContentId, ContentName};
use super::read::ContentReader;
use crate::disks::ContentDisks;
use crate::executor::{Gauge, GaugeGuard};
use crate::rpc::{Failure, Outcome, Ping, Rpc, View};

/// Contents of other owners leave free at least the stored bytes divided by this, for saves.
const FREE_SPACE_DIVISOR: u64 = 8;
/// The time after a failed fetch in which reads start none. Each part would otherwise repeat it.
const FAILURE_PAUSE: Duration = Duration::from_secs(10);
/// How long a read waits for a fetch, before it reads one part from another site. For a large
/// content, that adds to the load of the link, so it waits longer.
const FETCH_WAIT: Duration = Duration::from_secs(3);
const LARGE_FETCH_WAIT: Duration = Duration::from_secs(7);

#[derive(new)]
pub(crate) struct Fallback {
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    holder: Arc<Holder>,
    pub(super) fetcher: Arc<Fetcher>,
    #[new(default)]
    failure_time: Mutex<Option<Instant>>,
    /// The bytes that are being fetched, by site.
    #[new(default)]
    fetched_bytes: Mutex<BTreeMap<Name, Gauge>>,
    /// The contents whose stored chains are being copied. Their chunks are served as they arrive.
    #[new(default)]
    copied_ids: Mutex<BTreeSet<ContentId>>,
}

impl ContentReader {
    /// Starts to fetch `name` for all readers, unless this node has it or cannot store it.
    pub(super) fn start_fetch(self: &Arc<Self>, view: &View, name: ContentName) {
        let fallback = &self.fallback;
        if !fallback.holder.has_readable_content(name.get_id())
            && fallback.failure_time.lock().is_none_or(|time| time.elapsed() >= FAILURE_PAUSE)
            && fallback.holder.begin_acknowledgement().is_ok()
            && (view.is_owner(name.key) || fallback.has_space(name.content.size))
        {
            let copies_chain = name.content.size > CHUNK_BYTES
                && self.cache.is_enabled()
                && fallback.lacks_key(name);
            // Every reader that finds the insert in flight also finds its id.
            let mut copied_ids = fallback.copied_ids.lock();
            if let Some(guard) = fallback.fetcher.try_begin_insert(name.get_id()) {
                copied_ids.extend(copies_chain.then(|| name.get_id()));
                self.executor.spawn_task(self.clone().fetch_content(name, copies_chain, guard));
            }
        }
    }

    pub(super) async fn wait_for_fetch(&self, name: ContentName) {
        let wait = if name.content.size > PART_BYTES { LARGE_FETCH_WAIT } else { FETCH_WAIT };
        let (insert, start_time) =
            (self.fallback.fetcher.wait_for_insert(name.get_id()), Instant::now());
        let mut insert = pin!(insert);
        while timeout(PROGRESS_INTERVAL, &mut insert).await.is_err() {
            let mut peers = Vec::from_iter(self.rpc.get_view().get_all_peers());
            peers.retain(|peer| peer.is_remote && peer.has_progress_within(wait));
            if peers.iter().any(|peer| peer.has_progress_within(PROGRESS_INTERVAL)) {
                report_progress();
            }
            // On a congested link, reads of parts would only time out, and delay the fetch.
            if start_time.elapsed() >= wait && !peers.iter().any(|peer| peer.is_congested()) {
                return;
            }
        }
    }

    async fn fetch_content(
        self: Arc<Self>,
        name: ContentName,
        copies_chain: bool,
        _guard: InsertGuard,
    ) {
        let fallback = &self.fallback;
        let is_copied = copies_chain && self.copy_chain(name).await.is_ok();
        fallback.copied_ids.lock().remove(&name.get_id());
        let options = FetchOptions { source: None, is_exhaustive: false, accepts_own_copy: true };
        if !is_copied
            && let Err(failure) = fallback.fetcher.fetch_contents(&[name], options).await.remove(0)
        {
            tracing::debug!(%failure, "a content was not fetched for its readers");
            *fallback.failure_time.lock() = Some(Instant::now());
        }
        fallback.holder.schedule_handoff(name.key);
    }

    /// Stores the chain of `name` as another node has it.
    async fn copy_chain(self: &Arc<Self>, name: ContentName) -> Outcome<()> {
        let first = self.read_stored_chunk(name, None, 0).await?;
        if self.has_purged_ancestor(name, &first) {
            return Err(Failure::Absent);
        }
        let hashes = [&[name.content.hash], &first.ancestors[..]].concat();
        let expected = Some(first.representation.clone());
        let read = |index| self.read_stored_chunk(name, expected.clone(), index);
        let (blobs, mut link, mut base) = (self.collect_encodings(first, read).await?, name, None);
        for (hash, blob) in hashes.into_iter().zip(blobs).rev() {
            link.content.hash = hash;
            self.fallback.holder.insert_encoding(link, base, blob).await?;
            base = Some(hash);
        }
        Ok(())
    }

    /// Returns a chunk of the chain of `name`, if that is being copied.
    pub(super) async fn read_arriving_chunk(
        self: &Arc<Self>,
        name: ContentName,
        expected: &Option<Representation>,
        index: u32,
    ) -> Option<Chunk> {
        self.fallback.copied_ids.lock().contains(&name.get_id()).then_some(())?;
        self.read_stored_chunk(name, expected.clone(), index).await.ok()
    }

    /// Reads a chunk from another node, once for the copy and all readers. The sites mostly store
    /// equal chains, so the chunks of one content take the links to all of them.
    async fn read_stored_chunk(
        self: &Arc<Self>,
        name: ContentName,
        expected: Option<Representation>,
        index: u32,
    ) -> Outcome<Chunk> {
        let request = ReadChunk::new(name, Selection::Stored(expected), index);
        let fetch = async {
            let (view, site) = (self.rpc.get_view(), self.fallback.select_remote_holder(name));
            let mut peers = view.get_content_sources(name.key, false);
            peers.retain(|peer| !peer.is_self);
            let selected = site.as_ref().map(|(holder, _)| holder);
            peers.sort_by_key(|peer| (peer.is_remote, Some(&peer.name) != selected));
            let read = |peer| self.rpc.call_peer(&view, &peer, request.clone());
            self.rpc.try_in_order(peers, read).await.map(CachedChunk)
        };
        let fetch = self.chunk_fetches.get_or_fetch(&self.cache, request.get_cache_key(), fetch);
        fetch.await?.0.ok_or(Failure::Absent)
    }
}

impl Fallback {
    fn lacks_key(&self, name: ContentName) -> bool {
        self.store.list_readable_hashes(name.key, 1).is_empty()
    }

    fn has_space(&self, size: u64) -> bool {
        let set = self.store.get_set();
        let content_bytes: u64 = set.disks.iter().map(|disk| disk.store.get_content_bytes()).sum();
        set.get_free_bytes().saturating_sub(size) > content_bytes / FREE_SPACE_DIVISOR
    }

    /// Returns the holder at the other site from which this node is fetching the least, the nearest
    /// first. The links to different sites have separate capacity.
    fn select_remote_holder(&self, name: ContentName) -> Option<(Name, GaugeGuard)> {
        let (view, mut fetched_bytes) = (self.rpc.get_view(), self.fetched_bytes.lock());
        let sites = view.get_other_active_sites();
        let holders = sites.map(|site| (site, view.get_peer(site.get_owner(name.key))));
        let (site, holder) = holders.min_by_key(|(site, holder)| {
            let byte_count = fetched_bytes.get(&site.name).map_or(0, Gauge::get_sum);
            (holder.get_health(), byte_count, holder.get_round_trip())
        })?;
        let guard = fetched_bytes.entry(site.name.clone()).or_default().add_value(CHUNK_BYTES);
        Some((holder.name.clone(), guard))
    }

    /// Returns whether storing the edit `name` here would take a large snapshot from another site,
    /// because this node has nothing of its key, and the owner does not answer.
    pub async fn needs_remote_snapshot(&self, view: &Arc<View>, name: ContentName) -> bool {
        if name.content.size < BULK_BYTES_MIN || name.parent.is_none() {
            return false;
        }
        let owner = view.get_peer(view.get_site().get_owner(name.key));
        !owner.is_self
            && self.lacks_key(name)
            && self.rpc.call_unless_silent(view, &owner, Ping).await.is_err()
    }
}
