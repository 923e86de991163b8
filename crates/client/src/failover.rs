//! Retries, failover and hedging of one request over a site's nodes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use deltastore_model::ErrorCode;
use futures::future::{AbortHandle, Aborted, Either, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};
use tokio::time::timeout_at;

use crate::activity::SILENT_WAIT_MAX;
use crate::endpoint::Endpoint;
use crate::transport::Transport;
use crate::{Activity, Error, Result};

/// A node that leaves a probe unanswered for this long, plus the terms below, is hedged.
const STALL_TIMEOUT: Duration = Duration::from_millis(25);
/// The same, before another node is asked whether it finds the node unreachable.
const REPORT_TIMEOUT: Duration = Duration::from_millis(4);
/// A probe on a new connection needs the TCP and TLS handshakes and its own round trip.
const PROBE_ROUND_TRIP_COUNT: u32 = 4;
/// A hedge repeats the transfer, so a large one waits a nanosecond per byte, up to this limit.
const TRANSFER_STALL_TIMEOUT_MAX: Duration = Duration::from_secs(1);
/// A larger transfer is hedged only after `Endpoint::confirm_silence`.
const UNCONFIRMED_HEDGE_BYTES_MAX: u64 = 32 << 10;
const CONCURRENT_ATTEMPT_COUNT_MAX: usize = 3;
/// This many failed attempts are followed by the next without a delay.
const IMMEDIATE_RETRY_COUNT: u32 = 2;
/// A node with a full disk cannot spool an upload, which another node may store. The error is final
/// when this many have reported it.
const FULL_DISK_COUNT_MAX: usize = 3;
const SETTLE_TIMEOUT: Duration = Duration::from_secs(2);
const BACKOFF_MIN: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// An overloaded node is working through its queue, so the retry timeout is multiplied by this.
const OVERLOAD_TIMEOUT_FACTOR: u32 = 8;
/// The retry timeout while no node has ever replied, which suggests a wrong URL or CA.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(1);

/// What a repeated attempt may cost, and what a lost reply means.
#[derive(Clone, Copy, Default)]
pub(crate) struct Policy {
    pub transfer_bytes: u64,
    /// Whether an attempt without a reply may have created a version.
    pub commits: bool,
}

impl Policy {
    pub fn for_transfer(transfer_bytes: u64) -> Self {
        Self { transfer_bytes, commits: false }
    }

    pub fn for_commit(transfer_bytes: u64) -> Self {
        Self { transfer_bytes, commits: true }
    }
}

/// The state of one request across its attempts.
pub(crate) struct Failover<'a> {
    transport: &'a Arc<Transport>,
    /// In order of preference.
    endpoints: Vec<Arc<Endpoint>>,
    policy: Policy,
    retry_timeout: Duration,
    /// Indexes into `endpoints`: those in flight, oldest first, and those tried in this round.
    running: Vec<(usize, AbortHandle)>,
    tried: Vec<usize>,
    /// Indexes into `endpoints`, each with the time before which it gets no attempt.
    deferred: Vec<(usize, Instant)>,
    failure_count: u32,
    stall_count: u32,
    full_disk_count: usize,
    first_failure_time: Option<Instant>,
    last_error: Option<Error>,
    has_unknown_outcome: bool,
    has_timed_out: bool,
}

impl<'a> Failover<'a> {
    pub fn new(
        transport: &'a Arc<Transport>,
        endpoints: Vec<Arc<Endpoint>>,
        policy: Policy,
        retry_timeout: Duration,
    ) -> Self {
        Self {
            transport,
            endpoints,
            policy,
            retry_timeout,
            running: Vec::new(),
            tried: Vec::new(),
            deferred: Vec::new(),
            failure_count: 0,
            stall_count: 0,
            full_disk_count: 0,
            first_failure_time: None,
            last_error: None,
            has_unknown_outcome: false,
            has_timed_out: false,
        }
    }

    /// Returns the first success or permanent error of `attempt`, which must be idempotent. The
    /// next node is tried when an attempt fails, or beside it when its node stalls.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        mut self,
        attempt: impl Fn(Arc<Endpoint>) -> F,
    ) -> Result<T> {
        let mut attempts = FuturesUnordered::new();
        let mut delay = None;
        let mut report_time = tokio::time::Instant::now() + SILENT_WAIT_MAX;
        loop {
            let newest = if delay.is_none() { self.select_endpoint() } else { None };
            let trigger = if let Some(index) = newest {
                let endpoint = self.endpoints[index].clone();
                let (future, handle) = abortable(attempt(endpoint.clone()));
                attempts.push(future.map(move |result| (index, result)));
                self.add_running(index, handle);
                Either::Left(self.wait_until_stalled(endpoint).map(Some))
            } else {
                self.probe_running();
                Either::Right(
                    tokio::time::sleep(delay.take().unwrap_or(BACKOFF_MIN)).map(|()| None),
                )
            };
            let mut trigger = std::pin::pin!(trigger);
            loop {
                tokio::select! {
                    biased;
                    Some((index, result)) = attempts.next() => match result {
                        Ok(Ok(value)) => return Ok(value),
                        Ok(Err(error)) => {
                            if let Err(error) = self.record_error(index, error) {
                                return self.settle_attempts(attempts, error).await;
                            }
                            if newest == Some(index) {
                                delay = self.get_backoff();
                                break;
                            }
                        }
                        Err(_aborted) => {}
                    },
                    () = tokio::time::sleep_until(report_time) => {
                        report_time = tokio::time::Instant::now() + SILENT_WAIT_MAX;
                        self.describe_wait().inspect(|text| Activity::Waiting(text).notify_observer());
                    }
                    silence_time = &mut trigger => {
                        self.stall_count += u32::from(silence_time.is_some());
                        self.first_failure_time = self.first_failure_time.or(silence_time);
                        break;
                    }
                }
            }
            self.check_timeout()?;
        }
    }

    /// Ends the request after the permanent `error`. The other `attempts` to commit get
    /// `SETTLE_TIMEOUT` to succeed or to be refused too, since the outcome is unknown until then.
    async fn settle_attempts<T>(
        mut self,
        mut attempts: impl Stream<Item = (usize, std::result::Result<Result<T>, Aborted>)> + Unpin,
        error: Error,
    ) -> Result<T> {
        let deadline = tokio::time::Instant::now() + SETTLE_TIMEOUT;
        while self.policy.commits
            && let Ok(Some((index, result))) = timeout_at(deadline, attempts.next()).await
        {
            match result {
                Ok(Ok(value)) => return Ok(value),
                Ok(Err(other)) => drop(self.record_error(index, other)),
                Err(Aborted) => {}
            }
        }
        Err(self.create_final_error(error))
    }

    /// Returns what the request waits for, unless it is a large transfer that has met no fault.
    fn describe_wait(&self) -> Option<String> {
        if let Some(error) = &self.last_error {
            let timeout = self.get_retry_timeout();
            return Some(format!("the site, retrying for {timeout:?} after: {error}"));
        }
        let url = &self.endpoints[self.running.first()?.0].url;
        let reply = if self.policy.commits { "confirmation of the save" } else { "a reply" };
        (self.stall_count > 0 || self.policy.transfer_bytes <= UNCONFIRMED_HEDGE_BYTES_MAX)
            .then(|| format!("{reply} from url={url}"))
    }

    /// Returns the start of a silence of `endpoint` that justifies another attempt, or that has
    /// lasted for the retry timeout.
    fn wait_until_stalled(
        &self,
        endpoint: Arc<Endpoint>,
    ) -> impl Future<Output = Instant> + use<'a> {
        let mut others = Vec::new();
        if self.policy.transfer_bytes > UNCONFIRMED_HEDGE_BYTES_MAX {
            others.extend(self.endpoints.iter().filter(|other| other.url != endpoint.url).cloned());
        }
        let (transport, timeout) = (self.transport, self.get_stall_timeout());
        let retry_timeout = self.retry_timeout;
        let is_reporter = |other: &&Arc<Endpoint>| other.url != endpoint.url && !other.is_suspect();
        let (reporter, silent) =
            (self.endpoints.iter().find(is_reporter).cloned(), endpoint.clone());
        let report = async move {
            let timeout = REPORT_TIMEOUT + transport.get_round_trip() * PROBE_ROUND_TRIP_COUNT;
            Box::pin(silent.find_reported_silence(transport, timeout, &reporter?)).await
        };
        let stall = async move {
            loop {
                let silence_time = endpoint.wait_until_silent(transport, timeout).await;
                others.sort_by_cached_key(|other| {
                    (other.is_suspect(), !other.has_replied_within(Duration::MAX))
                });
                if !others.is_empty() {
                    let confirmation = endpoint.confirm_silence(transport, silence_time, &others);
                    let remaining = retry_timeout.saturating_sub(silence_time.elapsed());
                    let _ = tokio::time::timeout(remaining, Box::pin(confirmation)).await;
                }
                if endpoint.is_silent_since(silence_time) {
                    endpoint.record_failure();
                    return silence_time;
                }
            }
        };
        async move {
            tokio::select! {
                biased;
                silence_time = stall => silence_time,
                Some(silence_time) = report => silence_time,
            }
        }
    }

    /// Returns the preferred idle node that this round has not tried, suspects last.
    fn select_endpoint(&mut self) -> Option<usize> {
        self.deferred.retain(|(_, retry_time)| *retry_time > Instant::now());
        let is_idle = |index: &usize| {
            self.running.iter().all(|(running, _)| running != index)
                && self.deferred.iter().all(|(deferred, _)| deferred != index)
        };
        let idle: Vec<usize> = (0..self.endpoints.len()).filter(is_idle).collect();
        if idle.iter().all(|index| self.tried.contains(index)) {
            self.tried.clear();
        }
        let untried = || idle.iter().copied().filter(|index| !self.tried.contains(index));
        let is_live = |index: &usize| {
            let endpoint = &self.endpoints[*index];
            let is_suspect = endpoint.is_suspect();
            if is_suspect {
                endpoint.start_probe(self.transport);
            }
            !is_suspect
        };
        let index = untried().find(is_live).or_else(|| untried().next())?;
        self.tried.push(index);
        Some(index)
    }

    fn add_running(&mut self, index: usize, handle: AbortHandle) {
        if self.running.len() == CONCURRENT_ATTEMPT_COUNT_MAX {
            // The oldest attempt stays, because it has transferred the most.
            self.running.remove(1).1.abort();
            self.has_unknown_outcome = true;
        }
        self.running.push((index, handle));
    }

    fn probe_running(&self) {
        for (index, _) in &self.running {
            self.endpoints[*index].start_probe(self.transport);
        }
    }

    /// Doubles with each stall, so that a site that is merely slow does not get ever more hedges.
    fn get_stall_timeout(&self) -> Duration {
        let transfer = Duration::from_nanos(self.policy.transfer_bytes);
        STALL_TIMEOUT * (1 << self.stall_count.min(8))
            + self.transport.get_round_trip() * PROBE_ROUND_TRIP_COUNT
            + transfer.min(TRANSFER_STALL_TIMEOUT_MAX)
    }

    fn get_backoff(&self) -> Option<Duration> {
        // Another node would mostly forward the request to the overloaded one.
        let code = self.last_error.as_ref().and_then(Error::get_code);
        let immediate_count =
            if code == Some(ErrorCode::Overloaded) { 0 } else { IMMEDIATE_RETRY_COUNT };
        let exponent = self.failure_count.checked_sub(immediate_count + 1)?;
        let backoff = (BACKOFF_MIN * (1 << exponent.min(8))).min(BACKOFF_MAX);
        Some(backoff.mul_f64(rand::random_range(0.5..=1.0)))
    }

    /// Fails if `error` is permanent.
    fn record_error(&mut self, index: usize, error: Error) -> Result<()> {
        self.running.retain(|(running, _)| *running != index);
        self.has_unknown_outcome |= error.leaves_outcome_unknown();
        let is_full = error.get_code() == Some(ErrorCode::InsufficientStorage);
        self.full_disk_count += usize::from(is_full);
        let has_other_disk =
            is_full && self.full_disk_count < self.endpoints.len().min(FULL_DISK_COUNT_MAX);
        if !error.is_transient() && !has_other_disk {
            return Err(error);
        }
        let is_first_timeout =
            error.is_timeout() && !std::mem::replace(&mut self.has_timed_out, true);
        if self.failure_count == 0 || is_first_timeout {
            // Neither a stall from which the attempt recovered nor one dead connection uses up the retries.
            self.first_failure_time = Some(Instant::now());
        }
        self.failure_count += 1;
        // A node's own explanation says more than another node's refused connection.
        if error.get_code().is_some()
            || self.last_error.as_ref().and_then(Error::get_code).is_none()
        {
            self.last_error = Some(error);
        }
        // A `Retry-After` beyond the retry timeout would end the request without another attempt.
        let retry_time_max = Instant::now().checked_add(self.get_retry_timeout() / 2);
        let retry_time = self.endpoints[index].get_retry_time();
        self.deferred.extend(
            retry_time.map(|time| (index, retry_time_max.map_or(time, |max| time.min(max)))),
        );
        Ok(())
    }

    fn get_retry_timeout(&self) -> Duration {
        match self.last_error.as_ref().and_then(Error::get_code) {
            Some(ErrorCode::Overloaded) => {
                self.retry_timeout.saturating_mul(OVERLOAD_TIMEOUT_FACTOR)
            }
            _ => self.retry_timeout,
        }
    }

    /// Fails once the retry timeout has passed, unless a live node is still working on an attempt.
    fn check_timeout(&mut self) -> Result<()> {
        let elapsed = self.first_failure_time.get_or_insert_with(Instant::now).elapsed();
        let has_contact = self.transport.has_contact() || !self.running.is_empty();
        let timeout = match has_contact {
            true => self.get_retry_timeout(),
            false => self.retry_timeout.min(FIRST_CONTACT_TIMEOUT),
        };
        let mut running = self.running.iter().map(|(index, _)| &self.endpoints[*index]);
        if elapsed < timeout || running.any(|endpoint| endpoint.has_replied_within(timeout)) {
            return Ok(());
        }
        let error = self.last_error.take().unwrap_or_else(|| {
            let url = &self.endpoints[0].url;
            Error::Connection(format!("neither url={url} nor another node replied in {timeout:?}"))
        });
        Err(self.create_final_error(error))
    }

    /// Returns `error`, or `outcome_unknown` if an attempt to commit may yet succeed.
    fn create_final_error(&self, error: Error) -> Error {
        let is_unknown = self.has_unknown_outcome || !self.running.is_empty();
        if self.policy.commits && is_unknown { create_unknown_outcome(error) } else { error }
    }
}

/// Returns the error of a save that failed with `error` after an attempt that may have committed.
fn create_unknown_outcome(error: Error) -> Error {
    match error.get_code() {
        Some(ErrorCode::OutcomeUnknown) => return error,
        Some(ErrorCode::Locked) => return Error::LockedAfterLostReply(error.into()),
        _ => {}
    }
    let message = format!("the save may have been stored; repeat it to find out ({error})");
    ErrorCode::OutcomeUnknown.with_message(message).into()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::ClientOptions;

    /// The first node hangs, and replies after `delay` unless that is too long.
    #[tokio::test(start_paused = true)]
    async fn refusal_of_a_save_is_final_only_if_every_attempt_was_refused() {
        let refusal = Error::Locked { message: "locked".into(), locks: Vec::new() };
        let unknown = Some(ErrorCode::OutcomeUnknown);
        for (delay, reply, expected) in [
            (SETTLE_TIMEOUT / 2, Ok(()), None),
            (SETTLE_TIMEOUT / 2, Err(refusal.clone()), Some(ErrorCode::Locked)),
            (SETTLE_TIMEOUT / 2, Err(Error::Connection("reset".into())), unknown),
            (SETTLE_TIMEOUT * 2, Ok(()), unknown),
        ] {
            let options = ClientOptions::new(vec!["https://a1.test".into()], String::new());
            let transport = Arc::new(Transport::new(&options).unwrap());
            let endpoints = vec![Endpoint::new("https://a1.test".into(), None)];
            let mut failover =
                Failover::new(&transport, endpoints, Policy::for_commit(0), options.retry_timeout);
            let (attempt, handle) = abortable(tokio::time::sleep(delay).map(|()| reply));
            failover.add_running(0, handle);
            let attempts = FuturesUnordered::from_iter([attempt.map(|result| (0, result))]);
            let error = failover.settle_attempts(attempts, refusal.clone()).await.err();
            assert_eq!(error.as_ref().and_then(Error::get_code), expected);
        }
    }

    #[tokio::test]
    async fn full_disk_is_final_only_at_the_third_or_last_node() {
        for (node_count, full_count, expected) in
            [(5, 2, (true, 3)), (5, 5, (false, 3)), (2, 2, (false, 2)), (1, 1, (false, 1))]
        {
            let urls =
                Vec::from_iter((0..node_count).map(|index| format!("https://a{index}.test")));
            let endpoints = urls.iter().cloned().map(|url| Endpoint::new(url, None)).collect();
            let options = ClientOptions::new(urls.clone(), String::new());
            let transport = Arc::new(Transport::new(&options).unwrap());
            let attempt_count = Cell::new(0);
            let attempt = |endpoint: Arc<Endpoint>| {
                attempt_count.set(attempt_count.get() + 1);
                let error = ErrorCode::InsufficientStorage.with_message("full").into();
                let is_full = urls[..full_count].contains(&endpoint.url);
                std::future::ready(if is_full { Err(error) } else { Ok(()) })
            };
            let failover =
                Failover::new(&transport, endpoints, Policy::default(), options.retry_timeout);
            assert_eq!((failover.run(attempt).await.is_ok(), attempt_count.get()), expected);
        }
    }
}
