//! Copying large proposals of the depot log. A round names them by their head, and the entries
//! move apart from any ballot, so a change of leader repeats no transfer. It still brings its last
//! entries: a fetch for each of the overlapping rounds of a busy depot would queue for seconds.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{LogEntry, LogHead, Name, Partition};
use deltastore_store::Catalog;
use serde::{Deserialize, Serialize};

use super::state::Replicator;
use crate::consensus::LogSuffix;
use crate::rpc::{Failure, Outcome, Peer, Request, View, compute_encoded_size};

/// The encoded size up to which a round sends its entries to every voter, which saves a round trip.
const INLINE_BYTES_MAX: usize = 64 << 10;
/// The same for `CONGESTION_DURATION` after a slow call to another site.
const CONGESTED_INLINE_BYTES_MAX: usize = 4 << 10;
const CONGESTION_DURATION: Duration = Duration::from_secs(60);

/// Returns the receiver's chosen log, and the entries up to `head` that follow that log or one of
/// `known_heads`. A receiver that lacks them fetches them first.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FetchProposal {
    partition: Partition,
    leader: Name,
    head: LogHead,
    known_heads: Vec<LogHead>,
}

impl Request for FetchProposal {
    type Handler = Replicator;
    type Reply = (LogHead, Vec<Arc<LogEntry>>);
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, replicator: &Arc<Replicator>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { partition, leader, head, known_heads } = self;
        let start_id = replicator.replica.check_ready(view, partition)?;
        let leader = view.find_peer(&leader).ok_or(Failure::Absent)?;
        let LogSuffix { base, mut entries } =
            replicator.obtain_proposal(view, partition, head, &leader).await?;
        replicator.replica.check_start(start_id)?;
        let start = entries.iter().rposition(|entry| known_heads.contains(&entry.previous));
        Ok((base, entries.split_off(start.unwrap_or(0))))
    }
}

impl Replicator {
    /// Caches the entries of a large `suffix`, leaves it only the last few, and then returns their head.
    pub fn omit_large_proposal(
        &self,
        view: &View,
        partition: Partition,
        suffix: &mut LogSuffix,
    ) -> Outcome<Option<LogHead>> {
        let is_slow =
            |peer: Arc<Peer>| peer.is_remote && peer.has_progress_within(CONGESTION_DURATION);
        let size = compute_encoded_size(suffix);
        if size <= CONGESTED_INLINE_BYTES_MAX
            || size <= INLINE_BYTES_MAX && !view.get_all_peers().into_iter().any(is_slow)
        {
            return Ok(None);
        }
        let (head, mut tail_bytes) = (suffix.compute_head(), 0);
        self.cache_proposal(partition, suffix.entries.clone(), head)?;
        let exceeds_limit = |entry: &Arc<LogEntry>| {
            tail_bytes += compute_encoded_size(entry);
            tail_bytes > CONGESTED_INLINE_BYTES_MAX
        };
        let omitted_count =
            suffix.entries.iter().rposition(exceeds_limit).map_or(0, |index| index + 1);
        suffix.entries.drain(..omitted_count);
        Ok(Some(head))
    }

    /// Keeps `entries`, which end at `head`, until the chosen log is as long.
    pub(super) fn cache_proposal(
        &self,
        partition: Partition,
        entries: Vec<Arc<LogEntry>>,
        mut head: LogHead,
    ) -> Outcome<()> {
        let mut cache = self.logs.get_replica(partition)?.proposed_entries.lock();
        for entry in entries.into_iter().rev() {
            cache.insert(std::mem::replace(&mut head, entry.previous), entry);
        }
        Ok(())
    }

    pub(super) fn evict_decided_proposals(&self, partition: Partition) -> Outcome<()> {
        let length = self.get_log_head(partition)?.length;
        let mut cache = self.logs.get_replica(partition)?.proposed_entries.lock();
        cache.retain(|head, _| head.length > length);
        Ok(())
    }

    /// Returns the entries from the chosen log to `head`, if they are all cached or accepted.
    pub(super) fn find_proposal(
        &self,
        partition: Partition,
        mut head: LogHead,
    ) -> Outcome<Option<LogSuffix>> {
        // The cache is read first, because an entry leaves it after it has been applied.
        let cache = self.logs.get_replica(partition)?.proposed_entries.lock().clone();
        let mut suffix = self.get_log_state(partition)?.into_suffix();
        let mut cached_entries = Vec::new();
        while let Some(entry) = cache.get(&head).filter(|_| head.length > suffix.base.length) {
            cached_entries.push(entry.clone());
            head = entry.previous;
        }
        suffix.entries.retain(|entry| entry.previous.length < head.length);
        let is_complete = suffix.compute_head() == head;
        suffix.entries.extend(cached_entries.into_iter().rev());
        Ok(is_complete.then_some(suffix))
    }

    /// Like `find_proposal`, but also for a `head` that the chosen log has passed.
    async fn resolve_proposal(
        &self,
        partition: Partition,
        head: LogHead,
    ) -> Outcome<Option<LogSuffix>> {
        let suffix = self.find_proposal(partition, head)?;
        if suffix.is_some() || self.get_log_head(partition)?.length < head.length {
            return Ok(suffix);
        }
        self.check_chosen_prefix(partition, head).await?;
        Ok(Some(LogSuffix { base: head, entries: Vec::new() }))
    }

    /// Returns the proposal of `leader` that ends at `head`, and fetches the entries that this
    /// replica lacks.
    pub(super) async fn obtain_proposal(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        head: LogHead,
        leader: &Arc<Peer>,
    ) -> Outcome<LogSuffix> {
        let suffix = self.resolve_proposal(partition, head).await?;
        if suffix.is_some() || leader.is_self {
            return suffix.ok_or(Failure::Absent);
        }
        let transfer = pin!(async {
            if let Some(suffix) = self.resolve_proposal(partition, head).await? {
                return Ok(suffix);
            }
            self.fetch_proposal(view, partition, head, leader).await?;
            self.resolve_proposal(partition, head).await?.ok_or(Failure::Absent)
        });
        self.logs.get_replica(partition)?.transfer_lock.run_locked(transfer).await
    }

    async fn fetch_proposal(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        head: LogHead,
        leader: &Arc<Peer>,
    ) -> Outcome<()> {
        // A full replica applies no entry, so it would never evict these from its cache.
        self.catalog.access_store(Catalog::check_reserve)?;
        // One copy crosses the WAN for each site. A replica asks only those before it, so no two
        // wait for each other's `transfer_lock`.
        let nodes = view.get_site().get_replicas(partition).into_iter();
        let replicas = nodes.map(|node| view.get_peer(node));
        let relays = replicas.take_while(|peer| leader.is_remote && !peer.is_self);
        let relays = relays.filter(|peer| !view.is_avoided(peer));
        let peers = relays.chain([leader.clone()]).collect();

        let mut known_heads = vec![self.get_log_state(partition)?.into_suffix().compute_head()];
        let cache = self.logs.get_replica(partition)?.proposed_entries.lock().clone();
        for cached_head in cache.into_keys() {
            known_heads.extend(self.find_proposal(partition, cached_head)?.map(|_| cached_head));
        }
        let request = FetchProposal { partition, leader: leader.name.clone(), head, known_heads };
        let fetch = |peer: Arc<Peer>| {
            let call = self.rpc.call_peer(view, &peer, request.clone());
            async move { Ok((call.await?, peer)) }
        };
        let ((chosen_head, entries), peer) = self.rpc.try_in_order(peers, fetch).await?;
        self.cache_proposal(partition, entries, head)?;
        while self.extend_chosen_log(view, (partition, chosen_head), &peer).await? {}
        Ok(())
    }
}
