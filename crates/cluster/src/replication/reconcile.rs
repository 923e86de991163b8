//! Pulling the changes that a peer has and this replica lacks, by range-based set reconciliation.
//!
//! Changes are ordered by stamp time, so recent differences fall into a few small ranges, and
//! parents usually arrive before their children. After a clock went back they do not, and the
//! children wait in memory. A retry can lower a change's time, into a range that is already
//! compared, so each reply also names the changes that were restamped since the previous one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use deltastore_model::{LogHead, Name, Partition};
use deltastore_scheduler::JobContext;
use deltastore_store::{ChangeKey, Summary};
use futures::future::try_join;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::ancestry::{FetchChanges, MissingBranch, Orphans};
use super::log_votes::LogState;
use super::state::Replicator;
use crate::consensus::Acceptor;
use crate::recovery_stage::RecoveryStage;
use crate::rpc::{Failure, Outcome, Peer, Request, View, compute_encoded_size, encode_value};

pub(crate) const ALL_TIMES_US: Range<u64> = 0..u64::MAX;
const RANGE_COUNT_PER_REQUEST: usize = 64;
/// A range with up to this many changes is listed instead of split.
const SMALL_KEY_COUNT: u64 = 48;
/// The same, when at least a quarter of the range is missing.
const LARGE_KEY_COUNT: u64 = 2048;
/// The keys that one step of background work lists.
const STEP_KEY_COUNT: usize = 1024;
/// The changes in one request, which its receiver reads in one step.
const FETCH_BATCH_LENGTH: usize = 256;
/// The requests in flight: at first, at most, and in bytes if their replies are like the last.
const INITIAL_FETCH_WINDOW: usize = 4;
const FETCH_WINDOW_MAX: usize = 48;
const FETCH_WINDOW_BYTES: usize = 4 << 20;

/// Opens a reconciliation.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetRoots {
    partitions: Vec<Partition>,
    /// The digest of the caller's summaries and log heads of `partitions`.
    digest: u128,
    /// The caller's name and start id, if it is catching up.
    catch_up: Option<(Name, u64)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Roots {
    pub(super) start_id: u64,
    pub unready_partitions: Vec<Partition>,
    pub(super) recovery_stage: RecoveryStage,
    /// The summaries of the non-empty partitions, or none if the digests are equal.
    summaries: Vec<(Partition, Summary)>,
    /// The heads of the non-empty depot logs, or none if the digests are equal.
    pub(super) log_heads: Vec<(Partition, LogHead)>,
    /// Those of them up to the last branch, if there is one.
    pub branch_heads: Vec<(Partition, LogHead)>,
    /// This and `log_states` are only for a caller that is catching up.
    pub acceptor: Option<Acceptor>,
    /// `None` stands for a large state, which `GetLogState` returns.
    pub(super) log_states: BTreeMap<Partition, Option<LogState>>,
}

impl Roots {
    pub fn is_ready(&self, partition: Partition) -> bool {
        !self.unready_partitions.contains(&partition)
    }

    pub(super) fn get_recovery_stage(&self, partition: Partition) -> RecoveryStage {
        self.recovery_stage.adjust_for_readiness(self.is_ready(partition))
    }

    /// Returns the number of changes in `partition`, or 0 if the caller holds the same ones.
    pub fn get_change_count(&self, partition: Partition) -> u64 {
        let found = self.summaries.iter().find(|(index, _)| *index == partition);
        found.map_or(0, |(_, summary)| summary.count)
    }
}

impl Request for GetRoots {
    type Handler = Replicator;
    type Reply = Roots;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, replicator: &Arc<Replicator>, view: &Arc<View>) -> Outcome<Roots> {
        let (mut acceptor, mut log_states) = (None, BTreeMap::new());
        let start_id = replicator.replica.get_start_id();
        let mut unready_partitions = self.partitions.clone();
        let recovery_stage = {
            let state = replicator.replica.read_state();
            unready_partitions.retain(|partition| !state.ready_partitions.contains(partition));
            state.recovery_stage
        };
        if let Some((name, peer_start_id)) = self.catch_up {
            replicator.replica.record_catch_up(view, name, peer_start_id)?;
            acceptor = Some(replicator.consensus.get_acceptor(view)?);
            log_states = replicator.list_log_states(&self.partitions)?;
        }
        replicator.replica.read_state().view.check_epoch(view)?;
        let partitions = &self.partitions;
        let own =
            (replicator.summarize_partitions(partitions)?, replicator.list_log_heads(partitions)?);
        let is_equal = xxh3_128(&encode_value(&own)) == self.digest;
        let (summaries, log_heads) = if is_equal { Default::default() } else { own };
        let mut branch_heads = Vec::new();
        for &(partition, _) in &log_heads {
            let head = replicator
                .catalog
                .access_store(|catalog| catalog.get_last_branch_head(partition))?;
            branch_heads.extend((head.length > 0).then_some((partition, head)));
        }
        replicator.replica.check_start(start_id)?;
        Ok(Roots {
            start_id,
            unready_partitions,
            recovery_stage,
            summaries,
            log_heads,
            branch_heads,
            acceptor,
            log_states,
        })
    }
}

#[derive(Serialize, Deserialize)]
struct SummarizedRange {
    partition: Partition,
    times_us: Range<u64>,
    summary: Summary,
}

/// Compares ranges with the caller's summaries, within the start that `Roots` reported.
#[derive(Serialize, Deserialize)]
pub(crate) struct CompareRanges {
    start_id: u64,
    ranges: Vec<SummarizedRange>,
    /// That of the previous `Difference` of this pull.
    restamp_count: Option<u64>,
}

/// The keys or the non-empty subranges of the ranges that differ.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Difference {
    keys: Vec<ChangeKey>,
    subranges: Vec<SummarizedRange>,
    /// The restamps, of all partitions, since the previous reply or the start of the first request.
    restamps: Vec<(Partition, ChangeKey)>,
    /// The number of restamps up to the last of `restamps`.
    restamp_count: u64,
}

/// What a pull has yet to compare.
struct Comparison<'a> {
    partitions: &'a [Partition],
    /// A stack with the earliest range on top.
    pending: Vec<(Partition, Range<u64>)>,
    restamp_count: Option<u64>,
}

impl Request for CompareRanges {
    type Handler = Replicator;
    type Reply = Difference;

    /// Catch-up transfers many changes, and a request few.
    fn is_bulk(&self) -> bool {
        !JobContext::get_current_class().is_request()
    }

    fn get_work_bytes(&self) -> u64 {
        self.ranges.len() as u64 * LARGE_KEY_COUNT * 32
    }

    async fn serve(self, replicator: &Arc<Replicator>, _: &Arc<View>) -> Outcome<Difference> {
        let mut ranges = VecDeque::from_iter(self.ranges.into_iter().take(RANGE_COUNT_PER_REQUEST));
        let mut difference = Difference::default();
        let skipped_count =
            self.restamp_count.unwrap_or_else(|| replicator.catalog.get_restamp_count());
        while !ranges.is_empty() {
            let compare = move |replicator: &Replicator| {
                let key_count_max = difference.keys.len() + STEP_KEY_COUNT;
                while difference.keys.len() < key_count_max
                    && let Some(range) = ranges.pop_front()
                {
                    replicator.compare_range(range, &mut difference)?;
                }
                Outcome::Ok((ranges, difference))
            };
            (ranges, difference) = replicator.executor.run_index_job(replicator, compare).await?;
        }
        difference.restamps =
            replicator.catalog.list_restamps(skipped_count).ok_or(Failure::Restarted)?;
        difference.restamp_count = skipped_count + difference.restamps.len() as u64;
        replicator.replica.check_start(self.start_id)?;
        Ok(difference)
    }
}

/// Cuts `range` at multiples of powers of 16. A range that includes `now_us` gets parts that
/// shrink toward it, so one round trip isolates a recent difference.
fn split_range(range: &Range<u64>, now_us: u64) -> Vec<Range<u64>> {
    let last = range.end - 1;
    let shift = (63 - ((range.start ^ last) | 1).leading_zeros()) / 4 * 4;
    let mut bounds: Vec<u64> =
        ((range.start >> shift) + 1..=last >> shift).map(|index| index << shift).collect();
    let recent_us = now_us.min(last);
    if now_us.abs_diff(recent_us) < 1 << 24 {
        for shift in (16..shift).step_by(4) {
            let start_us = recent_us >> shift << shift;
            bounds.extend([start_us, start_us.saturating_add(1 << shift)]);
        }
    }
    bounds.retain(|bound| range.contains(bound));
    bounds.extend([range.start, range.end]);
    bounds.sort_unstable();
    bounds.dedup();
    bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

impl Replicator {
    fn summarize_range(
        &self,
        partition: Partition,
        times_us: Range<u64>,
    ) -> Outcome<SummarizedRange> {
        if usize::from(partition) >= self.rpc.get_view().layout.get_partition_count() {
            return Err(Failure::Malformed(format!("partition={partition} is unknown")));
        }
        let summary =
            self.catalog.access_store(|catalog| catalog.summarize(partition, times_us.clone()))?;
        Ok(SummarizedRange { partition, times_us, summary })
    }

    /// Returns the summaries of those of `partitions` that are not empty.
    pub(crate) fn summarize_partitions(
        &self,
        partitions: &[Partition],
    ) -> Outcome<Vec<(Partition, Summary)>> {
        let mut summaries = Vec::new();
        for &partition in partitions {
            let summary = self.summarize_range(partition, ALL_TIMES_US)?.summary;
            if summary.count > 0 {
                summaries.push((partition, summary));
            }
        }
        Ok(summaries)
    }

    fn compare_range(&self, theirs: SummarizedRange, difference: &mut Difference) -> Outcome<()> {
        if theirs.times_us.is_empty() {
            return Ok(());
        }
        let SummarizedRange { partition, mut times_us, summary } =
            self.summarize_range(theirs.partition, theirs.times_us)?;
        if summary == theirs.summary || summary.count == 0 {
            return Ok(());
        }
        let is_mostly_missing = theirs.summary.count <= summary.count - summary.count / 4;
        let key_count_max = if is_mostly_missing { LARGE_KEY_COUNT } else { SMALL_KEY_COUNT };
        while summary.count > key_count_max && times_us.end - times_us.start > 1 {
            let mut subranges = Vec::new();
            for part in split_range(&times_us, self.executor.get_time_us()) {
                subranges.push(self.summarize_range(partition, part)?);
            }
            subranges.retain(|subrange| subrange.summary.count > 0);
            if let [only] = &subranges[..] {
                times_us = only.times_us.clone();
                continue;
            }
            difference.subranges.extend(subranges);
            return Ok(());
        }
        // Keys are fetched before subranges. While an earlier range of the partition is open, these
        // changes would arrive before their ancestors, so the caller asks for them again.
        if difference.subranges.last().is_some_and(|earlier| earlier.partition == partition) {
            difference.subranges.push(SummarizedRange { partition, times_us, summary });
            return Ok(());
        }
        let keys = self.catalog.list_change_keys(partition, times_us, usize::MAX);
        difference.keys.extend(self.catalog.check_result(keys)?);
        Ok(())
    }

    pub(crate) async fn get_roots(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        partitions: Vec<Partition>,
        catch_up_start_id: Option<u64>,
    ) -> Outcome<Roots> {
        let own = (self.summarize_partitions(&partitions)?, self.list_log_heads(&partitions)?);
        let digest = xxh3_128(&encode_value(&own));
        let catch_up = catch_up_start_id.map(|start_id| (self.rpc.name.clone(), start_id));
        self.rpc.call_peer(view, peer, GetRoots { partitions, digest, catch_up }).await
    }

    /// Applies every change of `partitions` that `peer` holds. Does not sync.
    pub(super) async fn pull_partitions(
        self: &Arc<Self>,
        view: &Arc<View>,
        peer: &Arc<Peer>,
        partitions: &[Partition],
    ) -> Outcome<()> {
        let roots = self.get_roots(view, peer, partitions.to_vec(), None).await?;
        self.pull_changes(view, (peer, &roots), partitions, &[ALL_TIMES_US]).await
    }

    /// Applies every change of `partitions` within `time_ranges_us` that `peer` held when it
    /// reported `roots`. Does not sync.
    pub(crate) async fn pull_changes(
        self: &Arc<Self>,
        view: &Arc<View>,
        (peer, roots): (&Arc<Peer>, &Roots),
        partitions: &[Partition],
        time_ranges_us: &[Range<u64>],
    ) -> Outcome<()> {
        let mut pending = Vec::new();
        for &(partition, summary) in &roots.summaries {
            if partitions.contains(&partition)
                && self.summarize_range(partition, ALL_TIMES_US)?.summary != summary
            {
                pending.extend(time_ranges_us.iter().rev().map(|range| (partition, range.clone())));
            }
        }
        let (mut keys, mut window) = (Vec::new(), INITIAL_FETCH_WINDOW);
        let mut orphans = Orphans::default();
        let mut comparison = Comparison { partitions, pending, restamp_count: None };
        // The next ranges are compared while the changes of the last ones arrive.
        while !comparison.pending.is_empty() || !keys.is_empty() {
            (keys, window) = try_join(
                self.compare_next_ranges(view, (peer, roots), &mut comparison),
                self.pull_keys(view, (peer, roots), keys, window, &mut orphans),
            )
            .await?;
        }
        self.drain_orphans(view, (peer, roots), &mut orphans).await
    }

    /// Applies all of `orphans`, after the changes and the branches that they depend on.
    async fn drain_orphans(
        self: &Arc<Self>,
        view: &Arc<View>,
        (peer, roots): (&Arc<Peer>, &Roots),
        orphans: &mut Orphans,
    ) -> Outcome<()> {
        while let Some(branch) = self.apply_orphans(view, (orphans, true), Some(peer)).await? {
            let MissingBranch { partition, head, source } = branch;
            let transfer = Box::pin(self.learn_log(view, partition, head, &source)).await;
            if source.name == peer.name {
                self.check_log_transfer(partition, (peer, roots), transfer.clone())?;
            }
            transfer?;
        }
        Ok(())
    }

    /// Replaces the top of `pending` with its subranges that differ, and returns the missing keys.
    async fn compare_next_ranges(
        self: &Arc<Self>,
        view: &Arc<View>,
        (peer, roots): (&Arc<Peer>, &Roots),
        Comparison { partitions, pending, restamp_count }: &mut Comparison<'_>,
    ) -> Outcome<Vec<ChangeKey>> {
        let batch = pending.split_off(pending.len().saturating_sub(RANGE_COUNT_PER_REQUEST));
        if batch.is_empty() {
            return Ok(Vec::new());
        }
        let summarize = |replicator: &Replicator| {
            let ranges = batch.into_iter().rev();
            ranges
                .map(|(index, range)| replicator.summarize_range(index, range))
                .collect::<Outcome<_>>()
        };
        let ranges = self.executor.run_job(self, false, summarize).await?;
        let request =
            CompareRanges { start_id: roots.start_id, ranges, restamp_count: *restamp_count };
        let Difference { mut keys, subranges, restamps, restamp_count: next_count } =
            self.rpc.call_peer(view, peer, request).await?;
        *restamp_count = Some(next_count);
        let restamps = restamps.into_iter().filter(|(index, _)| partitions.contains(index));
        keys.extend(restamps.map(|(_, key)| key));
        let subranges = self
            .executor
            .run_job(self, false, |replicator| replicator.select_differing(subranges))
            .await?;
        pending.extend(subranges.into_iter().rev());
        let filter = self.executor.filter_in_steps(self, keys, Self::lacks_change);
        self.select_pull_context().run_async(filter).await
    }

    /// Returns whether this replica lacks the change of `key`, or stamps it later.
    fn lacks_change(&self, key: &ChangeKey) -> Outcome<bool> {
        let stamp = self.catalog.access_store(|catalog| catalog.get_stamp(key.id))?;
        Ok(stamp.is_none_or(|stamp| stamp > key.stamp))
    }

    fn select_differing(
        &self,
        ranges: Vec<SummarizedRange>,
    ) -> Outcome<Vec<(Partition, Range<u64>)>> {
        let mut differing = Vec::new();
        for theirs in ranges {
            let ours = self.summarize_range(theirs.partition, theirs.times_us)?;
            if ours.summary != theirs.summary {
                differing.push((ours.partition, ours.times_us));
            }
        }
        Ok(differing)
    }

    /// Fetches the changes of `keys` with `window` requests in flight, and applies them in order.
    /// Returns the window that suits the size of the last reply.
    async fn pull_keys(
        self: &Arc<Self>,
        view: &Arc<View>,
        (peer, roots): (&Arc<Peer>, &Roots),
        mut keys: Vec<ChangeKey>,
        mut window: usize,
        orphans: &mut Orphans,
    ) -> Outcome<usize> {
        let is_throttled = !self.select_pull_context().class.is_request();
        let _pending = self.missing_record_count.add_value(keys.len() as u64);
        // A full replica would transfer the same records in every round.
        if !keys.is_empty() {
            self.catalog.access_store(|catalog| catalog.check_reserve())?;
        }
        let records = self.take_staged_records(view, &mut keys, peer).await;
        self.apply_or_defer_changes(orphans, records).await?;
        let start_request = |keys: Vec<ChangeKey>| {
            let version_ids = keys.iter().map(|key| key.id.get_version_id(0)).collect();
            let request = FetchChanges::new(version_ids);
            // Dropping the pull ends the transfer.
            (keys, self.executor.run_cancellable(self.rpc.call_peer(view, peer, request)))
        };
        let mut batches = keys.chunks(FETCH_BATCH_LENGTH).map(<[_]>::to_vec);
        let mut requests = VecDeque::new();
        loop {
            let new_count = window.saturating_sub(requests.len());
            requests.extend(batches.by_ref().take(new_count).map(start_request));
            let Some((mut batch, reply)) = requests.pop_front() else { return Ok(window) };
            let records = reply.await?.into_changes()?;
            let received: BTreeSet<_> =
                records.iter().map(|record| record.change.get_id()).collect();
            batch.retain(|key| !received.contains(&key.id));
            if !batch.is_empty() {
                requests.push_front(start_request(batch));
            }
            window = (FETCH_WINDOW_BYTES / compute_encoded_size(&records)).min(FETCH_WINDOW_MAX);
            window =
                if is_throttled { window.clamp(1, INITIAL_FETCH_WINDOW) } else { window.max(1) };
            self.apply_or_defer_changes(orphans, records).await?;
            if orphans.is_full() {
                self.drain_orphans(view, (peer, roots), orphans).await?;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn split_parts_cover_the_range_and_are_smaller() {
        let now_us = 1_800_000_000_123_456;
        for range in [ALL_TIMES_US, 0..2, 5..300, 0..now_us, now_us..u64::MAX, 255..257] {
            let parts = split_range(&range, now_us);
            assert!((2..=48).contains(&parts.len()), "{range:?}: {parts:?}");
            assert_eq!((parts[0].start, parts[parts.len() - 1].end), (range.start, range.end));
            assert!(parts.windows(2).all(|pair| pair[0].end == pair[1].start));
        }
    }

    #[test]
    fn one_split_isolates_the_present() {
        let now_us = 1_800_000_000_123_456;
        let parts = split_range(&ALL_TIMES_US, now_us);
        let present = parts.iter().find(|part| part.contains(&now_us)).unwrap();
        assert_eq!(present.end - present.start, 1 << 16);
    }
}
