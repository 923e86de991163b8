//! Finds the contents whose stripes need an edit: from each source's journal, and where that does not
//! reach, by comparing the summaries of slots. Nothing of it is stored, and all of it is bounded.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deltastore_model::{ContentHash, Name, StorageKey};
use deltastore_scheduler::JobClass;
use deltastore_store::SlotSummary;
use derive_new::new;
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

use super::assignment::{has_parity, is_assigned};
use super::coverage::{Coverage, Remainder};
use super::covered_time::GapConfirmation;
use super::source::{
    ChangeCursor, ListEncodingChanges, ListEncodings, PAGE_LENGTH, Page, find_source, list_pages,
};
use super::stores::ParityStores;
use super::upkeep::Upkeep;
use crate::content::{ContentId, Holder};
use crate::rpc::{Outcome, Rpc, View};
use crate::worker::{Worker, WorkerState};

/// The contents of one source in a batch.
const BATCH_LENGTH: usize = 512;
/// The slots of one source that a batch compares. That takes two throttled steps, whose pauses delay the
/// whole batch.
const COMPARED_SLOT_COUNT: usize = 256;
/// With a longer queue, a source's further changes only mark their slots.
const QUEUE_LENGTH_MAX: usize = 16_384;
/// The deferred contents of a source that are remembered. Once there are that many, its slots are not
/// compared before the next poll, so an erased source costs little while it is rebuilt.
const DEFERRED_COUNT_MAX: usize = 2048;
/// How soon a node that keeps no parity removes that of a disk which enters service.
const CLEAR_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// What remains to do for one source.
#[derive(Default)]
struct Progress {
    cursor: Option<ChangeCursor>,
    /// Whether `slots` has had every slot that differed, since the last loss of stripes.
    is_compared: bool,
    /// Whether changes have been missed or reduced to their slots since the source was last drained.
    has_gap: bool,
    /// A bound of the source's `reconciled_time`, as of the last poll.
    reconciled_time: Option<Instant>,
    queue: VecDeque<ContentId>,
    deferred: BTreeSet<ContentId>,
    /// For each content that was deferred when the source was last drained, a time before its change.
    change_times: BTreeMap<ContentId, Option<Instant>>,
    slots: BTreeSet<u16>,
    deferred_slots: BTreeSet<u16>,
    /// Where the comparison of a slot continues.
    scan_start: Option<ContentId>,
    /// Slots are taken in a cycle, so that those that stay different do not keep out the others.
    next_slot: u16,
}

impl Progress {
    /// The changes of a journal go first: they are the likeliest to exist at only two sites.
    fn queue_changes(&mut self, ids: impl IntoIterator<Item = ContentId>) {
        for id in ids {
            if self.queue.len() < QUEUE_LENGTH_MAX {
                self.queue.push_front(id);
            } else {
                self.slots.insert(id.0.get_slot());
                self.has_gap = true;
            }
        }
    }

    fn defer_content(&mut self, id: ContentId) {
        if self.deferred.len() < DEFERRED_COUNT_MAX {
            self.deferred.insert(id);
        } else {
            self.deferred_slots.insert(id.0.get_slot());
            self.has_gap = true;
        }
    }

    /// Returns the starts of the next pages to compare, if the queue needs any.
    fn take_scan_starts(&mut self) -> Vec<ContentId> {
        if self.queue.len() >= BATCH_LENGTH || !self.deferred_slots.is_empty() {
            return Vec::new();
        }
        let first = self.scan_start.take();
        let take_slot = || {
            let slot = *self.slots.range(self.next_slot..).next().or(self.slots.first())?;
            self.slots.remove(&slot);
            self.next_slot = slot.wrapping_add(1);
            Some((StorageKey::create_slot_start(slot), ContentHash([0; _])))
        };
        first.into_iter().chain(std::iter::from_fn(take_slot)).take(COMPARED_SLOT_COUNT).collect()
    }

    /// Queues the contents whose `covered` bytes, by disk, are not their `stored` bytes. Returns where the
    /// slot continues after these pages.
    fn queue_differences(&mut self, stored: Page, covered: Vec<Page>) -> Option<ContentId> {
        let full_lists = covered.iter().chain([&stored]).filter(|list| list.len() == PAGE_LENGTH);
        let end = full_lists.filter_map(|list| Some(list.last()?.0)).min();
        let mut differences = BTreeMap::from_iter(stored);
        for (id, byte_count) in covered.concat() {
            let difference = differences.entry(id).or_default();
            *difference = difference.wrapping_sub(byte_count);
        }
        differences.retain(|id, difference| *difference != 0 && end.is_none_or(|end| *id < end));
        self.queue.extend(differences.into_keys());
        end
    }

    fn has_due_work(&self) -> bool {
        let has_slots = self.scan_start.is_some() || !self.slots.is_empty();
        !self.queue.is_empty() || (has_slots && self.deferred_slots.is_empty())
    }

    /// Returns whether every change up to the last poll is reconciled, or is in `deferred`.
    fn is_drained(&self) -> bool {
        !self.has_due_work() && self.deferred_slots.is_empty()
    }

    /// Returns the time up to which a drained source is covered, if one is known. A content that was not
    /// deferred at the previous call changed after `drained_time`, the poll of that call.
    fn update_covered_time(
        &mut self,
        (drained_time, poll_time): (Option<Instant>, Instant),
        needs_parity: impl Fn(ContentId) -> bool,
    ) -> Option<Instant> {
        let ids = self.deferred.iter().copied().filter(|&id| needs_parity(id));
        let add_time = |id| (id, self.change_times.get(&id).copied().unwrap_or(drained_time));
        self.change_times = ids.map(add_time).collect();
        self.change_times.values().copied().min().unwrap_or(Some(poll_time))
    }
}

/// A step polls the sources if that is due, and reconciles one batch.
#[derive(new)]
pub(crate) struct ParityWorker {
    rpc: Arc<Rpc>,
    holder: Arc<Holder>,
    stores: Arc<ParityStores>,
    upkeep: Upkeep,
    #[new(default)]
    sources: BTreeMap<Name, Progress>,
    /// The epoch, the incarnation and the loss digest under which the sources were compared.
    #[new(default)]
    compared_state: Option<(u64, u64, u64)>,
    /// The stripes that purges had ended by then, and when that count was first read.
    #[new(value = "(0, Instant::now())")]
    purged_stripes: (u64, Instant),
    #[new(value = "Instant::now()")]
    next_poll_time: Instant,
    /// The start of the last poll, if every source answered it.
    #[new(default)]
    complete_poll_time: Option<Instant>,
    /// The last such time after which every source was drained, under `compared_state`.
    #[new(default)]
    drained_time: Option<Instant>,
    #[new(default)]
    confirmation: GapConfirmation,
}

impl ParityWorker {
    async fn poll_source(
        &self,
        view: &Arc<View>,
        node: &Name,
        progress: &mut Progress,
    ) -> Outcome<()> {
        let (mut summaries, mut cursor) = ((!progress.is_compared).then(Vec::new), None);
        let (start_time, mut reconciled_age) = (Instant::now(), Some(Duration::ZERO));
        if let Some(peer) = find_source(view, node) {
            let request = ListEncodingChanges {
                parity_node: self.rpc.name.clone(),
                after: progress.cursor.clone(),
                needs_summaries: !progress.is_compared,
            };
            let changes = self.rpc.call_peer(view, &peer, request).await?;
            progress.queue_changes(changes.ids);
            progress.has_gap |= changes.has_gap;
            (summaries, cursor) = (changes.summaries, Some(changes.cursor));
            reconciled_age = changes.reconciled_age;
        }
        progress.reconciled_time = reconciled_age.and_then(|age| start_time.checked_sub(age));
        if let Some(summaries) = summaries {
            let node = node.clone();
            let compare = move |stores: &ParityStores| compare_summaries(stores, &node, summaries);
            progress
                .slots
                .extend(self.stores.executor.run_job(&self.stores, false, compare).await?);
        }
        (progress.cursor, progress.is_compared) = (cursor, true);
        let deferred = std::mem::take(&mut progress.deferred);
        progress.queue_changes(deferred);
        progress.slots.append(&mut progress.deferred_slots);
        Ok(())
    }

    async fn poll_sources(&mut self, view: &Arc<View>) -> Outcome<()> {
        let (start_time, stores) = (Instant::now(), &self.stores);
        let list_nodes = |stores: &ParityStores| stores.access_all(|disk| disk.list_nodes());
        let mut nodes =
            BTreeSet::from_iter(stores.executor.run_job(stores, false, list_nodes).await?.concat());
        let peers = view.get_site_peers(view.get_site()).into_iter();
        let peers = peers.filter(|peer| !peer.is_self && has_parity(view.get_site()));
        nodes.extend(peers.map(|peer| peer.name.clone()));
        let mut sources = std::mem::take(&mut self.sources);
        sources.retain(|node, _| nodes.contains(node));
        nodes.into_iter().for_each(|node| _ = sources.entry(node).or_default());
        let mut polls = Vec::new();
        for (node, progress) in &mut sources {
            polls.push(self.poll_source(view, node, progress));
        }
        let is_complete = join_all(polls).await.iter().all(Result::is_ok);
        (self.sources, self.complete_poll_time) = (sources, is_complete.then_some(start_time));
        Ok(())
    }

    /// Compares the pages from one or more of the first `starts`, and returns the other slots to `progress`.
    async fn compare_pages(
        &self,
        view: &Arc<View>,
        node: &Name,
        progress: &mut Progress,
        starts: &[ContentId],
    ) -> Outcome<()> {
        let mut stored = match find_source(view, node) {
            Some(peer) => self.rpc.call_peer(view, &peer, ListEncodings(starts.to_vec())).await?,
            None => vec![Page::new(); starts.len()],
        };
        for (page, (key, _)) in stored.iter_mut().zip(starts) {
            if !is_assigned(view.get_site(), node, key.get_slot(), &view.name) {
                page.clear();
            }
        }
        let (source, answered) = (node.clone(), starts[..stored.len().min(starts.len())].to_vec());
        let list = move |stores: &ParityStores| {
            let list_page = |start| {
                stores.access_all(|disk| disk.list_covered_bytes(&source, start, PAGE_LENGTH))
            };
            list_pages(&answered, list_page, |pages| pages.iter().map(Vec::len).sum())
        };
        let covered = self.stores.executor.run_index_job(&self.stores, list).await?;
        // Only the last pages can be full.
        let others = &starts[covered.len()..];
        for (stored, covered) in stored.into_iter().zip(covered) {
            progress.scan_start = progress.queue_differences(stored, covered);
        }
        progress.slots.extend(others.iter().map(|(key, _)| key.get_slot()));
        progress.next_slot = others.first().map_or(progress.next_slot, |(key, _)| key.get_slot());
        Ok(())
    }

    async fn take_batch(
        &self,
        view: &Arc<View>,
        node: &Name,
        progress: &mut Progress,
    ) -> Vec<ContentId> {
        let starts = progress.take_scan_starts();
        if !starts.is_empty() && self.compare_pages(view, node, progress, &starts).await.is_err() {
            progress.deferred_slots.extend(starts.iter().map(|(key, _)| key.get_slot()));
        }
        let mut ids =
            Vec::from_iter(progress.queue.drain(..progress.queue.len().min(BATCH_LENGTH)));
        let mut distinct_ids = BTreeSet::new();
        ids.retain(|&id| distinct_ids.insert(id));
        ids
    }

    async fn reconcile_batch(&mut self, view: &Arc<View>) -> Outcome<()> {
        let (mut sources, mut takes) = (std::mem::take(&mut self.sources), Vec::new());
        let this = &*self;
        for (node, progress) in &mut sources {
            takes.push(async move { (node.clone(), this.take_batch(view, node, progress).await) });
        }
        let mut lists = BTreeMap::from_iter(join_all(takes).await);
        lists.retain(|_, ids| !ids.is_empty());
        self.sources = sources;
        if lists.is_empty() {
            return Ok(());
        }
        let outcome = Coverage::new(&self.rpc, view, &self.stores).reconcile_items(&lists).await;
        let items = lists.iter().flat_map(|(node, ids)| ids.iter().map(|&id| (node.clone(), id)));
        let failure = outcome.as_ref().err().cloned();
        let remainder = outcome
            .unwrap_or_else(|_| Remainder { deferred: items.collect(), ..Default::default() });
        if let Some((node, (_, hash))) = remainder.deferred.first() {
            tracing::debug!(count = remainder.deferred.len(), %node, %hash, "parity waits for contents");
        }
        for (node, id) in remainder.continued {
            self.sources.entry(node).or_default().queue.push_back(id);
        }
        for (node, id) in remainder.deferred {
            self.sources.entry(node).or_default().defer_content(id);
        }
        failure.map_or(Ok(()), Err)
    }

    /// Records that the sources are reconciled through `time`, and returns the time that is covered.
    fn confirm_time(&mut self, time: Instant) -> Option<Instant> {
        *self.stores.reconciled_time.lock() = Some(time);
        let (mut site_time, mut has_gap) = (Some(time), false);
        for progress in self.sources.values_mut() {
            site_time = site_time.min(progress.reconciled_time);
            has_gap |= std::mem::take(&mut progress.has_gap);
        }
        self.confirmation.confirm_time(time, site_time, has_gap)
    }

    fn read_state(&self, view: &View) -> (u64, u64, u64) {
        (view.get_epoch(), self.holder.get_incarnation(), self.stores.compute_loss_digest())
    }
}

/// Returns the slots in which the pieces that are covered for `node` do not sum up to `summaries`.
fn compare_summaries(
    stores: &ParityStores,
    node: &Name,
    summaries: Vec<(u16, SlotSummary)>,
) -> Outcome<Vec<u16>> {
    let mut differences = BTreeMap::from_iter(summaries);
    for (slot, covered) in stores.access_all(|disk| disk.summarize_slots(node))?.concat() {
        let SlotSummary { digest, stored_bytes } = differences.entry(slot).or_default();
        *digest = digest.wrapping_sub(covered.digest);
        *stored_bytes = stored_bytes.wrapping_sub(covered.stored_bytes);
    }
    differences.retain(|_, difference| *difference != SlotSummary::default());
    Ok(differences.into_keys().collect())
}

impl Worker for ParityWorker {
    const NAME: &str = "parity";
    const CLASS: JobClass = JobClass::Maintenance;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let Some(interval) = self.stores.interval else {
            self.next_poll_time = Instant::now() + CLEAR_INTERVAL;
            let clear = |stores: &ParityStores| stores.access_all(|disk| disk.clear());
            self.stores.executor.run_job(&self.stores, false, clear).await?;
            return Ok(WorkerState::Idle);
        };
        self.stores.maintain_disks().await;
        let view = &self.rpc.get_view();
        self.stores.renew_covered_time(view);
        if Instant::now() >= self.next_poll_time {
            for piece in self.upkeep.run_round(&self.stores, view).await {
                self.sources.entry(piece.node).or_default().defer_content(piece.encoding.get_id());
            }
            let state = Some(self.read_state(view));
            let purged_count = self.stores.count_purged_stripes();
            if self.compared_state != state {
                self.drained_time = None;
                self.confirmation.discard_candidate();
                for progress in self.sources.values_mut() {
                    progress.change_times.clear();
                    // A journal was read for the slots of the earlier assignment only.
                    progress.has_gap = true;
                }
            }
            if (self.compared_state, self.purged_stripes.0) != (state, purged_count) {
                (self.compared_state, self.purged_stripes) =
                    (state, (purged_count, Instant::now()));
                self.sources.values_mut().for_each(|progress| progress.is_compared = false);
            }
            self.next_poll_time = Instant::now() + interval;
            self.poll_sources(view).await?;
        }
        let has_work = self.sources.values().any(Progress::has_due_work);
        self.reconcile_batch(view).await?;
        let state @ (_, _, loss_digest) = self.read_state(&self.rpc.get_view());
        if self.compared_state == Some(state)
            && self.sources.values().all(Progress::is_drained)
            && let Some(poll_time) = self.complete_poll_time
        {
            let times = (self.drained_time.replace(poll_time), poll_time);
            // A content whose purge awaits its number stays deferred, and needs no parity.
            let needs_parity = |id| !self.stores.purged.contains(id);
            let update =
                |progress: &mut Progress| progress.update_covered_time(times, needs_parity);
            if let Some(time) =
                self.sources.values_mut().map(update).min().unwrap_or(Some(poll_time))
            {
                if let Some(covered_time) = self.confirm_time(time) {
                    self.stores.set_covered_time(view, covered_time, loss_digest);
                }
                let (purged_count, count_time) = self.purged_stripes;
                if time >= count_time {
                    self.stores.recovered_stripe_count.store(purged_count, Ordering::SeqCst);
                }
            }
        }
        Ok(if has_work { WorkerState::Busy } else { WorkerState::Idle })
    }

    async fn wait_for_work(&mut self) {
        sleep_until(self.next_poll_time).await;
    }

    async fn wait_to_retry(&mut self) {
        sleep(RETRY_DELAY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coverage_advances_while_other_contents_are_deferred_at_each_poll() {
        let (start_time, mut progress, mut drained_time) =
            (Instant::now(), Progress::default(), None);
        let create_id = |&index: &u8| (StorageKey([index; 8]), ContentHash([0; _]));
        let polls: [(u64, &[u8]); 7] = [
            (0, &[1]),
            (10, &[1, 2]),
            (20, &[3]),
            (30, &[3, 4]),
            (40, &[4]),
            (50, &[0]),
            (60, &[]),
        ];
        let covered_times_s = polls.map(|(time_s, indexes)| {
            let poll_time = start_time + Duration::from_secs(time_s);
            progress.deferred = indexes.iter().map(create_id).collect();
            let times = (drained_time.replace(poll_time), poll_time);
            let covered_time = progress.update_covered_time(times, |id| id != create_id(&0));
            covered_time.map(|time| (time - start_time).as_secs())
        });
        let expected = [None, None, Some(10), Some(10), Some(20), Some(50), Some(60)];
        assert_eq!(covered_times_s, expected);
    }
}
