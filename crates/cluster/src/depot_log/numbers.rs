//! Reading numbers: from this site's replicas, and through the leader where they have no answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{
    ChangeNumber, ClosedTimes, ErrorCode, Name, NumberQuery, NumberedChange, Result,
};
use deltastore_store::Catalog;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::commands::Command;
use super::state::DepotLog;
use crate::api::LastNumbers;
use crate::replication::LearnLog;
use crate::rpc::{
    Failure, FanOut, Outcome, Peer, REQUEST_TIMEOUT, Replies, Request, View, retry_until,
};

/// The partitions in which `close_new_depots` runs a round at a time.
const CLOSE_CONCURRENCY: usize = 128;
const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a read waits for a quorum to apply a number that one replica has applied.
const QUORUM_APPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest pause between two index lookups of a long poll.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(20);

/// Answers `query` from the entries that a ready replica has applied.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindNumber {
    depot: String,
    query: NumberQuery,
    /// The log that the replica applies first. It is closed through the time of `query`.
    announcement: Option<LearnLog>,
    /// Makes the request a long poll for an answer above this number.
    after: Option<ChangeNumber>,
}

impl Request for FindNumber {
    type Handler = DepotLog;
    type Reply = Option<NumberedChange>;
    const IS_EPOCH_BOUND: bool = true;

    fn is_long_poll(&self) -> bool {
        self.after.is_some()
    }

    async fn serve(self, log: &Arc<DepotLog>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { depot, query, announcement, after } = self;
        let partition = view.layout.get_partition(&depot);
        let start_id = log.replica.check_ready(view, partition)?;
        let is_decided = announcement.is_some();
        if let Some(announcement) = announcement {
            announcement.serve(&log.replicator, view).await?;
        }
        if let NumberQuery::Time(time_us) = query
            && (is_decided
                || log.is_known_closed(&depot, start_id, time_us)
                || log.catalog.access_store(|catalog| catalog.has_time_answer(&depot, time_us))?)
        {
            let find = |catalog: &Catalog| catalog.find_change_at_closed_time(&depot, time_us);
            let found = log.catalog.access_store(find)?;
            log.replica.check_start(start_id)?;
            if let Some(change) = found.filter(|change| change.number > 0)
                && !log.is_known_closed(&depot, start_id, time_us)
            {
                log.known_closes.lock().insert(depot.clone(), (start_id, time_us));
                log.store_time_answer(&depot, time_us, change).await?;
            }
            return Ok(found);
        }
        let deadline = Instant::now() + LONG_POLL_TIMEOUT;
        let mut applications = log.replicator.logs.subscribe_to_applications(partition)?;
        loop {
            let found =
                log.catalog.access_store(|catalog| catalog.find_numbered_change(&depot, query))?;
            log.replica.check_start(start_id)?;
            let is_awaited = after.is_some() && found.map(|change| change.number) <= after;
            if !is_awaited || Instant::now() >= deadline {
                return Ok(found);
            }
            let _ = timeout(LOOKUP_INTERVAL, applications.changed()).await;
        }
    }
}

/// A number, and a replica of this site that has applied it.
type Located = (Arc<Peer>, NumberedChange);

fn create_absence_failure(depot: &str, query: NumberQuery) -> Failure {
    let subject = match query {
        NumberQuery::Number(number) | NumberQuery::LastFrom(number) => number.to_string(),
        NumberQuery::Change(id) => id.to_string(),
        NumberQuery::Last | NumberQuery::Time(_) => return Failure::Restarted,
    };
    let message = format!("depot={depot:?} has no change={subject}; see `deltastore changes`");
    ErrorCode::NotFound.with_message(message).into()
}

impl DepotLog {
    /// A read needs no free space, so a failed write is no failure: only a restart forgets the answer.
    async fn store_time_answer(
        &self,
        depot: &str,
        time_us: i64,
        change: NumberedChange,
    ) -> Outcome<()> {
        // The answers that wait for one write share the next.
        self.catalog.stage_time_answer(depot, time_us, change);
        let _guard = self.time_answers_lock.lock().await;
        if !self.catalog.access_store(|catalog| catalog.has_time_answer(depot, time_us))?
            && let Err(error) =
                self.catalog.run_job(false, |catalog| Ok(catalog.flush_time_answers())).await?
        {
            tracing::debug!(%error, time_us, "cannot store the answer for a time");
        }
        Ok(())
    }

    fn is_known_closed(&self, depot: &str, start_id: u64, time_us: i64) -> bool {
        let known = self.known_closes.lock().get(depot).copied();
        known.is_some_and(|(id, closed_time_us)| id == start_id && closed_time_us >= time_us)
    }

    /// Returns the answers of a quorum of this site.
    async fn gather_answers(
        self: &Arc<Self>,
        view: &Arc<View>,
        depot: &str,
        query: NumberQuery,
        announcement: Option<LearnLog>,
    ) -> Outcome<Replies<Option<NumberedChange>>> {
        let request = FindNumber { depot: depot.into(), query, announcement, after: None };
        let ask = |peer: Arc<Peer>| self.rpc.call_peer(view, &peer, request.clone());
        let target = (view.get_site(), view.layout.get_partition(depot));
        self.rpc.gather_quorum(view, target, FanOut::Hedged, ask).await
    }

    /// Returns the highest answer of a quorum of this site.
    async fn read_local_quorum(
        self: &Arc<Self>,
        view: &Arc<View>,
        depot: &str,
        query: NumberQuery,
        announcement: Option<LearnLog>,
    ) -> Outcome<Option<Located>> {
        let request = FindNumber { depot: depot.into(), query, announcement: None, after: None };
        // Once a replica has one of these answers, its reader needs no other.
        if announcement.is_none()
            && !matches!(query, NumberQuery::Last | NumberQuery::Time(_))
            && let Some(peer) = view.find_peer(&view.name)
            && let Ok(Some(change)) = self.rpc.call_peer(view, &peer, request).await
        {
            return Ok(Some((peer, change)));
        }
        let replies = self.gather_answers(view, depot, query, announcement).await?;
        let answers = replies.into_iter().filter_map(|(peer, found)| Some((peer, found?)));
        Ok(answers.max_by_key(|(peer, change)| (change.number, peer.is_self)))
    }

    /// Returns the answer to `query` as of a decision on `command`.
    async fn read_after_command(
        self: &Arc<Self>,
        view: &Arc<View>,
        (depot, query): (&str, NumberQuery),
        command: Command,
    ) -> Outcome<Located> {
        let partition = view.layout.get_partition(depot);
        let is_shared = matches!(command, Command::NumberDepot { close_time_us: None, .. });
        let decide = Box::pin(async {
            Outcome::Ok(self.submit_command(view, partition, command).await?.announcement)
        });
        // Each lists the backlog at every voter, and a lagging replica gets a reader for each change.
        let announcement = match is_shared {
            true => self.numberings.run_or_join(depot.into(), decide).await?,
            false => decide.await?,
        };
        let found = self.read_local_quorum(view, depot, query, Some(announcement)).await;
        found
            .map_err(Failure::into_read_failure)?
            .ok_or_else(|| create_absence_failure(depot, query))
    }

    /// Answers `query`, through the leader unless this site knows the answer. `Last` is the last
    /// number that this site knows.
    pub async fn locate_number(
        self: &Arc<Self>,
        depot: &str,
        query: NumberQuery,
    ) -> Outcome<Located> {
        let locate = |_| async {
            let view = self.rpc.get_view();
            if let Some(located) = self.read_local_quorum(&view, depot, query, None).await? {
                return Ok(located);
            }
            let command = match query {
                NumberQuery::Last => Command::Refresh(Vec::new()),
                // An acknowledged save may be about to get this number.
                NumberQuery::Number(_) | NumberQuery::LastFrom(_) => {
                    Command::NumberDepot { depot: depot.into(), close_time_us: None }
                }
                NumberQuery::Change(id) => Command::NumberChange(id),
                NumberQuery::Time(time_us) => {
                    Command::NumberDepot { depot: depot.into(), close_time_us: Some(time_us) }
                }
            };
            self.read_after_command(&view, (depot, query), command).await
        };
        retry_until(Instant::now() + REQUEST_TIMEOUT, locate).await
    }

    /// Makes this site apply the first number of every depot that has one, and closes all other
    /// depots through `time_us`.
    pub async fn close_new_depots(self: &Arc<Self>, time_us: i64) -> Outcome<()> {
        let (key, start_id) = (ClosedTimes::NEW_DEPOTS_KEY, self.replica.get_start_id());
        if self.is_known_closed(key, start_id, time_us) {
            return Ok(());
        }
        let (layout, mut names) = (self.rpc.get_view().layout.clone(), BTreeMap::new());
        for name in (0u64..).map(|index| format!("{key}{index}")) {
            names.entry(layout.get_partition(&name)).or_insert(name);
            if names.len() == layout.get_partition_count() {
                break;
            }
        }
        let close = |name: String| async move {
            self.locate_number(&name, NumberQuery::Time(time_us)).await.map(drop)
        };
        let closes = stream::iter(names.into_values()).map(close);
        closes.buffer_unordered(CLOSE_CONCURRENCY).try_collect::<()>().await?;
        self.known_closes.lock().insert(key.into(), (start_id, time_us));
        Ok(())
    }

    /// Returns the answer to `query` if this site knows it.
    pub async fn find_local_number(
        self: &Arc<Self>,
        depot: &str,
        query: NumberQuery,
    ) -> Result<Option<NumberedChange>> {
        let read =
            |_| async { self.read_local_quorum(&self.rpc.get_view(), depot, query, None).await };
        let found = retry_until(Instant::now() + REQUEST_TIMEOUT, read).await?;
        Ok(found.map(|(_, change)| change))
    }

    /// Returns the highest of `numbers`, those of a quorum, if a quorum applies it within
    /// `QUORUM_APPLY_TIMEOUT`, and else the lowest.
    pub async fn confirm_quorum_number(
        &self,
        depot: &str,
        LastNumbers(numbers): LastNumbers,
    ) -> Option<NumberedChange> {
        let changes = || numbers.iter().map(|(_, change)| *change);
        let highest = changes().max_by_key(|change| change.number)?;
        let had_highest = |name: &Name| {
            numbers.iter().any(|(other, change)| other == name && change.number == highest.number)
        };
        let (query, after) = (NumberQuery::Last, highest.number.checked_sub(1));
        let request = FindNumber { depot: depot.into(), query, announcement: None, after };
        let view = &self.rpc.get_view();
        let (site, partition) = (view.get_site(), view.layout.get_partition(depot));
        let is_quorum = |replies: &Replies<Option<NumberedChange>>| {
            site.has_quorum(partition, |name| {
                had_highest(name)
                    || replies.iter().any(|(peer, last)| {
                        peer.name == *name && last.is_some_and(|last| last.number >= highest.number)
                    })
            })
        };
        // This node is first, and has mostly applied the number since, so that no call is sent.
        let mut peers = view.get_replicas(site, partition);
        peers.retain(|peer| !had_highest(&peer.name) && !is_quorum(&Vec::new()));
        let ask = |peer: Arc<Peer>| self.rpc.call_peer(view, &peer, request.clone());
        match timeout(QUORUM_APPLY_TIMEOUT, self.rpc.gather_replies(peers, ask, is_quorum)).await {
            Ok(Ok(_)) => Some(highest),
            _ => changes().min_by_key(|change| change.number),
        }
    }

    /// Returns a recent number that a whole quorum of this site has applied, so that every later
    /// listing or feed includes its changes. `NumberQuery::Last` may be on one replica only.
    pub async fn find_quorum_number(self: &Arc<Self>, depot: &str) -> Result<NumberedChange> {
        let find = |_| async {
            let view = self.rpc.get_view();
            let replies = self.gather_answers(&view, depot, NumberQuery::Last, None).await?;
            let numbers = replies.into_iter().map(|(peer, last)| Some((peer.name.clone(), last?)));
            let numbers = LastNumbers(Option::from_iter(numbers).unwrap_or_default());
            self.confirm_quorum_number(depot, numbers).await.ok_or(Failure::NotReady)
        };
        Ok(retry_until(Instant::now() + REQUEST_TIMEOUT, find).await?)
    }

    /// Numbers what this site and a majority of sites hold of `depot`, and returns the last number.
    pub async fn number_saved_changes(self: &Arc<Self>, depot: &str) -> Result<NumberedChange> {
        let number = |_| async {
            let command = Command::NumberDepot { depot: depot.into(), close_time_us: None };
            self.read_after_command(&self.rpc.get_view(), (depot, NumberQuery::Last), command).await
        };
        Ok(retry_until(Instant::now() + REQUEST_TIMEOUT, number).await?.1)
    }

    /// Returns the latest time that a read has closed for imports into `depot`. It closes nothing.
    pub async fn fetch_closed_time_us(self: &Arc<Self>, depot: &str) -> Result<Option<i64>> {
        let submit = |_| async {
            let view = self.rpc.get_view();
            let command = Command::NumberDepot { depot: depot.into(), close_time_us: None };
            self.submit_command(&view, view.layout.get_partition(depot), command).await
        };
        Ok(retry_until(Instant::now() + REQUEST_TIMEOUT, submit).await?.closed_time_us)
    }

    /// Returns the last number that this site knows, once it is above `after` or `timeout` is over.
    pub async fn wait_for_number(
        self: &Arc<Self>,
        depot: &str,
        after: ChangeNumber,
        timeout: Duration,
    ) -> Result<NumberedChange> {
        let deadline = Instant::now() + timeout;
        loop {
            let (peer, last) = self.locate_number(depot, NumberQuery::Last).await?;
            if last.number > after || Instant::now() >= deadline {
                return Ok(last);
            }
            let (depot, query, after) = (depot.into(), NumberQuery::Last, Some(after));
            let request = FindNumber { depot, query, announcement: None, after };
            let call = self.rpc.call_peer(&self.rpc.get_view(), &peer, request);
            if let Ok(Err(_)) = timeout_at(deadline, call).await {
                sleep(LOOKUP_INTERVAL).await;
            }
        }
    }
}
