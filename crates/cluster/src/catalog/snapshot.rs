//! Pinning, for whole partitions, a replica state that includes every acknowledged save.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deltastore_model::{ChangeId, Name, NumberQuery, NumberedChange, Partition, PathPrefix, Site};
use deltastore_store::{Catalog, LogPosition, Summary};
use futures::future::{TryFutureExt, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::cursor::{FeedStart, Pin};
use super::deferred_repair::DeferredRepair;
use super::quorum_choice::QuorumChoice;
use super::state::CatalogReader;
use crate::api::LastNumbers;
use crate::recovery_stage::RecoveryStage;
use crate::replication::ALL_TIMES_US;
use crate::rpc::{Failure, Health, Outcome, Peer, Replies, Request, View, wait_if_avoided};

/// How long a third replica is awaited, if it may spare the repair of one that lags.
const THIRD_REPLY_GRACE: Duration = Duration::from_millis(300);
/// The time after which a repair is raced against a quorum of the replicas with the most changes.
const REPAIR_HEDGE_DELAY: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetSnapshot {
    partitions: Vec<Partition>,
    /// The depot whose last number the reply has.
    depot: Option<String>,
}

impl GetSnapshot {
    pub(super) fn new(partitions: Vec<Partition>) -> Self {
        Self { partitions, depot: None }
    }
}

/// What a feed needs of a pinned state.
#[derive(Clone, Copy)]
pub(super) struct FeedScope<'a> {
    /// Only the state of these files has to be on a quorum.
    pub prefix: &'a PathPrefix,
    /// The replicas at which the feed can continue.
    pub names: &'a [Name],
}

/// What the heads of a partition's files depend on: its changes, and the length of its log up to the last
/// branch.
pub(super) type StateSummary = (Summary, u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub(super) position: LogPosition,
    /// The ready partitions, with their summaries at `position` unless they were changing or
    /// need a repair.
    pub(super) summaries: BTreeMap<Partition, Option<StateSummary>>,
    /// Of the ready partitions that are not empty, also while they are changing.
    pub(super) change_counts: BTreeMap<Partition, u64>,
    pub(super) recovery_stage: RecoveryStage,
    deferred_repairs: Vec<DeferredRepair>,
    /// The last changes up to `position`, if there is only one ready partition.
    pub(super) recent_ids: Vec<ChangeId>,
    /// Its changes precede `position`.
    last_number: Option<NumberedChange>,
}

impl Request for GetSnapshot {
    type Handler = CatalogReader;
    type Reply = Snapshot;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<Snapshot> {
        let (Self { mut partitions, depot }, start_id) = (self, reader.replica.get_start_id());
        let recovery_stage = reader.replica.read_state().recovery_stage;
        partitions.retain(|&partition| reader.replica.check_ready(view, partition).is_ok());
        let last_number = reader.catalog.access_store(|catalog: &Catalog| {
            depot.map_or(Ok(None), |depot| catalog.find_numbered_change(&depot, NumberQuery::Last))
        })?;
        let before = reader.summarize_states(&partitions)?;
        let position = reader.catalog.get_position();
        let recent_ids = match partitions[..] {
            [index] => reader.catalog.access_store(|catalog| catalog.list_recent_changes(index))?,
            _ => Vec::new(),
        };
        let after = reader.summarize_states(&partitions)?;
        reader.replica.check_start(start_id)?;
        let deferred_repairs: Vec<_> = partitions
            .iter()
            .flat_map(|&partition| reader.list_deferred_repairs(partition))
            .collect();
        let summarize = |partition| {
            let summary = after.get(&partition);
            let is_valid = before.get(&partition) == summary
                && deferred_repairs.iter().all(|repair| repair.partition != partition);
            (partition, is_valid.then(|| summary.copied().unwrap_or_default()))
        };
        let summaries = partitions.into_iter().map(summarize).collect();
        let change_counts = after.iter().map(|(&index, state)| (index, state.0.count)).collect();
        Ok(Snapshot {
            change_counts,
            position,
            summaries,
            recovery_stage,
            deferred_repairs,
            recent_ids,
            last_number,
        })
    }
}

/// Makes a ready replica pull `partitions` from ready `sources`, and returns its position.
#[derive(Serialize, Deserialize)]
pub(crate) struct RepairFrom {
    sources: Vec<Name>,
    partitions: Vec<Partition>,
    /// The states to pull besides `sources`.
    repairs: Vec<DeferredRepair>,
    /// The replica only promises to pull `repairs` before it answers its next read.
    is_deferred: bool,
    /// Whether the pulls may use the space that a catch-up, which needs the same changes, may use.
    uses_reserve: bool,
}

impl RepairFrom {
    pub(super) fn new(sources: Vec<Name>, partitions: Vec<Partition>) -> Self {
        Self { sources, partitions, repairs: Vec::new(), is_deferred: false, uses_reserve: false }
    }
}

impl Request for RepairFrom {
    type Handler = CatalogReader;
    type Reply = LogPosition;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<LogPosition> {
        let start_id = reader.replica.get_start_id();
        for &partition in &self.partitions {
            reader.replica.check_ready(view, partition)?;
        }
        if self.is_deferred {
            self.repairs.into_iter().for_each(|repair| reader.add_deferred_repair(repair));
        } else {
            let _reserve_guard = self.uses_reserve.then(|| reader.catalog.begin_catch_up());
            for repair in &self.repairs {
                Box::pin(reader.pull_pinned_state(view, repair)).await?;
            }
            for name in &self.sources {
                reader.pull_partitions(view, name, &self.partitions).await?;
            }
            for &partition in &self.partitions {
                reader.run_deferred_repairs(view, partition).await?;
            }
        }
        let position = reader.catalog.get_position();
        reader.replica.check_start(start_id)?;
        Ok(position)
    }
}

#[derive(Clone, Copy)]
enum PinAttempt<'a> {
    /// It records the replicas that it has chosen.
    First(&'a OnceLock<BTreeSet<Name>>),
    /// It continues only if one of those has stalled since, so that another replies before it.
    OtherReplicas(&'a BTreeSet<Name>),
    /// It chooses the replicas with the most changes; see `REPAIR_HEDGE_DELAY`.
    LeadingReplicas,
}

/// The replica that was not repaired, and why.
type RepairFailure = (Name, Failure);

impl CatalogReader {
    /// Returns the summaries of those of `partitions` that are not empty.
    fn summarize_states(
        &self,
        partitions: &[Partition],
    ) -> Outcome<BTreeMap<Partition, StateSummary>> {
        let add_branches = |(partition, summary)| {
            let head =
                self.catalog.access_store(|catalog| catalog.get_last_branch_head(partition))?;
            Ok((partition, (summary, head.length)))
        };
        self.replicator.summarize_partitions(partitions)?.into_iter().map(add_branches).collect()
    }

    pub(super) async fn pull_partitions(
        &self,
        view: &Arc<View>,
        source: &Name,
        partitions: &[Partition],
    ) -> Outcome<()> {
        let pull = Box::pin(self.pull_alone(view, source, partitions));
        let &[partition] = partitions else { return pull.await };
        self.pulls.run_or_join((partition, source.clone()), pull).await
    }

    async fn pull_alone(
        &self,
        view: &Arc<View>,
        source: &Name,
        partitions: &[Partition],
    ) -> Outcome<()> {
        let peer = view.find_peer(source).ok_or(Failure::Absent)?;
        let roots = self.replicator.get_roots(view, &peer, partitions.into(), None).await?;
        if !roots.unready_partitions.is_empty() {
            return Err(Failure::NotReady);
        }
        let pull = self.replicator.pull_changes(view, (&peer, &roots), partitions, &[ALL_TIMES_US]);
        pull.await.map_err(Failure::into_read_failure)?;
        for &(partition, head) in &roots.branch_heads {
            let transfer = Box::pin(self.replicator.learn_log(view, partition, head, &peer));
            transfer.await.map_err(Failure::into_read_failure)?;
        }
        Ok(())
    }

    /// Returns whether a quorum has the state `pin`, or answers no read without it.
    pub(super) async fn defer_repairs(
        &self,
        view: &Arc<View>,
        (site, partition): (&Site, Partition),
        pin: &Pin,
    ) -> bool {
        let name = &pin.node;
        let defer = |peer: Arc<Peer>| {
            let request = RepairFrom {
                sources: Vec::new(),
                partitions: vec![partition],
                repairs: vec![DeferredRepair {
                    partition,
                    site: site.name.clone(),
                    pin: pin.clone(),
                }],
                is_deferred: true,
                uses_reserve: false,
            };
            self.rpc.call_peer(view, &peer, request)
        };
        let is_quorum = |replies: &Replies<LogPosition>| {
            site.has_quorum(partition, |other| {
                other == name || replies.iter().any(|(peer, _)| peer.name == *other)
            })
        };
        let mut peers = view.get_replicas(site, partition);
        peers.retain(|peer| peer.name != *name);
        self.rpc.gather_replies(peers, defer, is_quorum).await.is_ok()
    }

    /// Returns for each of `partitions` a state that includes every acknowledged save and is on a
    /// quorum. For a `feed`, one of its replicas is pinned if that is healthy, ready and can be repaired.
    pub(super) async fn pin_partitions(
        self: &Arc<Self>,
        view: &Arc<View>,
        site: &Site,
        partitions: &[Partition],
        feed: Option<FeedScope<'_>>,
    ) -> Outcome<BTreeMap<Partition, Pin>> {
        let mut groups = view.group_by_replica([site], partitions);
        let mut first_failure = None;
        loop {
            match self.pin_with_hedge(view, (site, partitions), &groups, feed).await {
                Ok(Some(pins)) => return Ok(pins),
                Ok(None) => break,
                Err((_, failure)) if failure.is_final() => return Err(failure),
                // A replica with a full disk is ready and replies first, but stays behind.
                Err((name, failure)) => {
                    groups.remove(&name);
                    first_failure.get_or_insert(failure);
                }
            }
        }
        let failure = first_failure.unwrap_or(Failure::NotReady);
        if !matches!(failure, Failure::Storage(_)) {
            return Err(failure);
        }
        let mut pins = BTreeMap::new();
        for &partition in partitions {
            let Some(pin) = self.pin_unequal_replicas(view, site, partition).await else {
                return Err(failure);
            };
            pins.insert(partition, pin);
        }
        Ok(pins)
    }

    /// Pins a replica that includes one quorum and is included in another. Full replicas cannot be
    /// made equal, but if each stopped at another point of the same history, the middle one qualifies.
    /// Otherwise it pins one that includes a quorum, and the others defer their repairs. If none
    /// does, one uses its reserve, or else a replica at another site takes that part.
    pub(super) async fn pin_unequal_replicas(
        self: &Arc<Self>,
        view: &Arc<View>,
        site: &Site,
        partition: Partition,
    ) -> Option<Pin> {
        let peers = view.get_replicas(site, partition);
        let repair = async |peer: &Arc<Peer>, source: &Arc<Peer>, uses_reserve: bool| {
            // A source stands for the states that it has yet to copy, too.
            let snapshot =
                self.rpc.call_peer(view, source, GetSnapshot::new(vec![partition])).await?;
            let request = RepairFrom {
                sources: vec![source.name.clone()],
                partitions: vec![partition],
                repairs: snapshot.deferred_repairs,
                is_deferred: false,
                uses_reserve,
            };
            self.rpc.call_peer(view, peer, request).await
        };
        let is_quorum = |candidate: &Peer, names: &[Name]| {
            site.has_quorum(partition, |name| *name == candidate.name || names.contains(name))
        };
        let merge_quorum = async |candidate: &Arc<Peer>, uses_reserve: bool| {
            let mut sources = Vec::new();
            for peer in peers.iter().filter(|peer| peer.name != candidate.name) {
                let Ok(position) = repair(candidate, peer, uses_reserve).await else { continue };
                sources.push(peer.name.clone());
                if is_quorum(candidate, &sources) {
                    return Some(Pin::new(&candidate.name, position));
                }
            }
            None
        };
        let mut leading_pin = None;
        for candidate in &peers {
            let Some(pin) = merge_quorum(candidate, false).await else { continue };
            let mut holders = Vec::new();
            for peer in peers.iter().filter(|peer| peer.name != candidate.name) {
                holders
                    .extend(repair(peer, candidate, false).await.ok().map(|_| peer.name.clone()));
            }
            if is_quorum(candidate, &holders) {
                return Some(pin);
            }
            leading_pin.get_or_insert(pin);
        }
        if let Some(pin) = leading_pin {
            return self.defer_repairs(view, (site, partition), &pin).await.then_some(pin);
        }
        let other_sites = view.get_active_sites().filter(|other| other.name != site.name);
        let remote_peers = other_sites.flat_map(|other| view.get_replicas(other, partition));
        let remote_peers = Vec::from_iter(remote_peers);
        for candidate in peers.iter().chain(&remote_peers) {
            if let Some(pin) =
                merge_quorum(candidate, site.is_replica(partition, &candidate.name)).await
                && self.defer_repairs(view, (site, partition), &pin).await
            {
                return Some(pin);
            }
        }
        None
    }

    /// Like `pin_among_replicas`. A few changes can be large, or a disk slow, so only the duration of
    /// a repair shows that a replica lags too far.
    async fn pin_with_hedge(
        self: &Arc<Self>,
        view: &Arc<View>,
        target: (&Site, &[Partition]),
        groups: &BTreeMap<Name, Vec<Partition>>,
        feed: Option<FeedScope<'_>>,
    ) -> Result<Option<BTreeMap<Partition, Pin>>, RepairFailure> {
        let pin_with =
            |attempt| Box::pin(self.pin_among_replicas(view, target, groups, feed, attempt));
        let first_names = &OnceLock::new();
        let hedge = pin!(async {
            sleep(REPAIR_HEDGE_DELAY).await;
            pin_with(PinAttempt::LeadingReplicas).await
        });
        let pin_again = async {
            let pins = pin_with(PinAttempt::OtherReplicas(first_names.get()?)).await.ok()??;
            let has_feed = |pin: &Pin| feed.is_none_or(|feed| feed.names.contains(&pin.node));
            pins.values().all(has_feed).then_some(Some(pins))
        };
        let first =
            self.pin_among_replicas(view, target, groups, feed, PinAttempt::First(first_names));
        // Repeating the reconciliation of several partitions would cost more than the budget assumes.
        let is_short = target.1.len() == 1 && target.0.name == view.get_site().name;
        let replicas = view.get_peers(groups.keys().filter(|_| is_short));
        tokio::select! {
            biased;
            outcome = self.rpc.run_hedged_read(&replicas, first, pin_again) => outcome,
            Ok(Some(pins)) = hedge => Ok(Some(pins)),
        }
    }

    /// Returns `None` if the replicas in `groups` are no ready quorum.
    async fn pin_among_replicas(
        self: &Arc<Self>,
        view: &Arc<View>,
        (site, partitions): (&Site, &[Partition]),
        groups: &BTreeMap<Name, Vec<Partition>>,
        feed: Option<FeedScope<'_>>,
        attempt: PinAttempt<'_>,
    ) -> Result<Option<BTreeMap<Partition, Pin>>, RepairFailure> {
        let is_hedge = matches!(attempt, PinAttempt::LeadingReplicas);
        let prefix = feed.map(|feed| feed.prefix);
        let mut preferred = view.get_peers(feed.iter().flat_map(|feed| feed.names));
        preferred
            .retain(|peer| groups.contains_key(&peer.name) && peer.get_health() == Health::Healthy);
        let is_preferred =
            |peer: &Arc<Peer>| preferred.iter().any(|other| Arc::ptr_eq(peer, other));
        let (peers, has_choice) = (&view.get_peers(groups.keys()), preferred.len() > 1);
        let ask = |peer: Arc<Peer>| {
            let depot = prefix.and_then(PathPrefix::get_depot).map(String::from);
            let request = GetSnapshot { partitions: groups[&peer.name].clone(), depot };
            let is_awaited = is_preferred(&peer);
            async move {
                if has_choice || !is_awaited {
                    wait_if_avoided(view, peers, &peer).await;
                }
                if is_awaited {
                    self.call_pinned(view, &peer.name, request).await
                } else {
                    self.rpc.call_peer(view, &peer, request).await
                }
            }
        };
        let choice = QuorumChoice { site, feed_replicas: &preferred, is_hedge };
        let is_sufficient = |replies: &Replies<Snapshot>| {
            let mut answers = replies.iter().filter(|(peer, _)| is_preferred(peer));
            (answers.clone().count() == preferred.len()
                || answers.any(|(_, snapshot)| !snapshot.summaries.is_empty()))
                && partitions.iter().all(|&index| choice.select_quorum(index, replies).is_some())
        };
        let select_grace = |replies: &Replies<Snapshot>| match is_hedge
            || partitions.iter().any(|&index| choice.needs_lagging(index, replies))
        {
            true => THIRD_REPLY_GRACE,
            false => Duration::ZERO,
        };
        let replies =
            self.rpc.gather_with_grace(peers.clone(), ask, is_sufficient, select_grace).await;
        // A quorum without a preferred replica will do, and `select_quorum` checks for one.
        let mut replies = replies.unwrap_or_else(|insufficient| insufficient.0);
        replies.sort_by_key(|(peer, _)| !is_preferred(peer));
        let names = BTreeSet::from_iter(replies.iter().map(|(peer, _)| peer.name.clone()));
        match attempt {
            PinAttempt::First(first_names) => drop(first_names.set(names)),
            PinAttempt::OtherReplicas(first_names) if names.is_superset(first_names) => {
                return Ok(None);
            }
            _ => {}
        }

        let (mut pins, mut repairs) = (BTreeMap::new(), BTreeMap::<_, Vec<Partition>>::new());
        for &partition in partitions {
            let Some(quorum) = choice.select_quorum(partition, &replies) else { return Ok(None) };
            let get_summary = |index: usize| replies[index].1.summaries[&partition];
            let first = get_summary(quorum[0]);
            if quorum[1..].iter().all(|&index| first.is_some() && get_summary(index) == first) {
                let create_start = |&index: &usize| {
                    FeedStart::new(&replies[index].0.name, replies[index].1.position)
                };
                let alternatives = quorum[1..].iter().map(create_start).collect();
                let (peer, snapshot) = &replies[quorum[0]];
                pins.insert(
                    partition,
                    Pin { alternatives, ..Pin::new(&peer.name, snapshot.position) },
                );
            } else if let ([_], &[first, second]) = (partitions, &quorum[..])
                && let pair = [&replies[first], &replies[second]]
                && let Some(pin) =
                    Box::pin(self.pin_recent_difference(view, (partition, prefix), pair)).await
            {
                pins.insert(partition, pin);
            } else {
                repairs.entry(quorum).or_default().push(partition);
            }
        }
        let mut repair_futures = Vec::new();
        for (quorum, partitions) in repairs {
            let quorum = quorum.into_iter().map(|index| &replies[index]).collect();
            repair_futures.push(self.repair_quorum(view, quorum, partitions));
        }
        pins.extend(try_join_all(repair_futures).await?.into_iter().flatten());
        for (&partition, pin) in pins.iter_mut().filter(|_| feed.is_some()) {
            let quorum = choice.select_quorum(partition, &replies).into_iter().flatten();
            let numbers = quorum
                .map(|index| Some((replies[index].0.name.clone(), replies[index].1.last_number?)));
            pin.last_numbers = LastNumbers(Option::from_iter(numbers).unwrap_or_default());
        }
        Ok(Some(pins))
    }

    /// Merges `partitions` into the first of `quorum`, pins that state and copies it to the others.
    async fn repair_quorum(
        self: &Arc<Self>,
        view: &Arc<View>,
        quorum: Vec<&(Arc<Peer>, Snapshot)>,
        partitions: Vec<Partition>,
    ) -> Result<Vec<(Partition, Pin)>, RepairFailure> {
        let peers = Vec::from_iter(quorum.iter().map(|(peer, _)| peer.clone()));
        let repair = |peer: &Arc<Peer>, sources: &[Arc<Peer>]| {
            let sources = sources.iter().map(|source| source.name.clone()).collect();
            let request = RepairFrom {
                sources,
                partitions: partitions.clone(),
                repairs: Vec::new(),
                is_deferred: false,
                uses_reserve: false,
            };
            let name = peer.name.clone();
            self.rpc.call_peer(view, peer, request).map_err(|failure| (name, failure))
        };
        let position = repair(&peers[0], &peers[1..]).await?;
        let mut pin = Pin::new(&peers[0].name, position);
        for (peer, snapshot) in &quorum[1..] {
            let LogPosition { session, sequence } = repair(peer, &peers[..1]).await?;
            // Within one session, the pinned state has merged all of that snapshot.
            if session == snapshot.position.session {
                let start = FeedStart::new(&peer.name, snapshot.position);
                pin.alternatives.push(FeedStart { required_sequence: sequence, ..start });
            }
        }
        Ok(partitions.into_iter().map(|partition| (partition, pin.clone())).collect())
    }
}
