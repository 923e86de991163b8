//! Admission control. A request over a limit is refused at once; nothing queues.
//!
//! Fixed limits bound the memory, but they admit more work than a saturated processor finishes
//! within the timeouts. So the limit of short requests follows the scheduling delay: it shrinks
//! while timers fire late, and grows otherwise. See `journal/http-server.md`.
//!
//! A read of a small file completes in one poll, so it is never in progress beside others, however
//! many wait for the processor. A saturated node therefore yields after it admits a request, which
//! makes the count include the run queue. It also limits TLS handshakes, because every request that
//! waits makes its client open another connection. See `journal/server-cpu.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use deltastore_model::{Error, ErrorCode, Result};

use crate::config::Limits;

/// A request that reserves more than this may not use the last quarter of the memory, so large
/// transfers cannot lock out small ones.
const SMALL_REQUEST_BYTES_MAX: usize = 1 << 20;
/// The adaptive limit never falls below this, so that a slow machine still serves a few clients.
const SHORT_REQUEST_COUNT_MIN: usize = 8;
/// A node with fewer in progress, and none refused, is not what saturates the processor.
const BUSY_REQUEST_COUNT_MIN: usize = 32;
/// The TLS handshakes in progress on a saturated node.
const SATURATED_HANDSHAKE_COUNT_MAX: usize = 8;
/// A node counts as saturated for this long after a late probe.
const SATURATION_DURATION: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Two probes in a row that are later than this mean that the processor is saturated.
const SCHEDULING_DELAY_MAX: Duration = Duration::from_millis(15);

/// A quantity that requests take from and return to.
struct Budget {
    name: &'static str,
    limit: usize,
    used: AtomicUsize,
}

impl Budget {
    fn new(name: &'static str, limit: usize) -> Self {
        Self { name, limit, used: AtomicUsize::new(0) }
    }

    fn acquire(&self, amount: usize, ceiling: usize) -> Result<()> {
        let add_amount = |used: usize| Some(used + amount).filter(|&sum| sum <= ceiling);
        let result = self.used.fetch_update(Relaxed, Relaxed, add_amount);
        result.map(drop).map_err(|_| create_overload_error(self.name, ceiling))
    }

    fn release(&self, amount: usize) {
        self.used.fetch_sub(amount, Relaxed);
    }
}

pub fn create_overload_error(limit_name: &str, limit: usize) -> Error {
    ErrorCode::Overloaded.with_message(format!(
        "this node is at its limit of {limit_name}={limit}; retry later or at another node"
    ))
}

pub struct Admission {
    requests: Budget,
    saves: Budget,
    memory: Budget,
    /// The small requests whose replies have not begun. Transfers last long on an idle node too.
    short_requests: Budget,
    short_request_ceiling: AtomicUsize,
    /// The most short requests and handshakes in progress since the last probe.
    peak_count: AtomicUsize,
    /// Whether the limit of short requests has refused one since the last probe.
    has_refused: AtomicBool,
    handshakes: Budget,
    is_saturated: AtomicBool,
}

impl Admission {
    pub fn new(limits: &Limits) -> Arc<Self> {
        Arc::new(Self {
            requests: Budget::new("request_count_max", limits.request_count_max),
            saves: Budget::new("save_count_max", limits.save_count_max),
            memory: Budget::new("request_memory_bytes", limits.request_memory_bytes),
            short_requests: Budget::new("short_request_count", limits.request_count_max),
            short_request_ceiling: limits.request_count_max.into(),
            peak_count: AtomicUsize::new(0),
            has_refused: AtomicBool::new(false),
            handshakes: Budget::new("handshake_count", limits.connection_count_max),
            is_saturated: AtomicBool::new(false),
        })
    }

    /// Returns a permit that holds nothing yet.
    pub fn create_permit(self: &Arc<Self>) -> Permit {
        Permit {
            admission: self.clone(),
            request_count: 0,
            short_count: 0,
            save_count: 0,
            handshake_count: 0,
            memory_bytes: 0,
        }
    }

    /// On a saturated node, lets the tasks that are already runnable go first.
    pub async fn yield_if_saturated(&self) {
        if self.is_saturated.load(Relaxed) {
            tokio::task::yield_now().await;
        }
    }

    fn record_peak(&self) {
        let count = self.short_requests.used.load(Relaxed) + self.handshakes.used.load(Relaxed);
        self.peak_count.fetch_max(count, Relaxed);
    }

    fn take_peak(&self) -> usize {
        self.record_peak();
        self.peak_count.swap(0, Relaxed)
    }

    fn adjust_ceiling(&self, delay: Duration, peak_count: usize) {
        let ceiling = self.short_request_ceiling.load(Relaxed);
        let next_ceiling = if delay > SCHEDULING_DELAY_MAX {
            // The longer the delay, the rarer the probes, so the more each one must cut.
            let factor = (2 * SCHEDULING_DELAY_MAX).div_duration_f64(delay).clamp(0.25, 0.75);
            (ceiling.min(peak_count) as f64 * factor) as usize
        } else {
            ceiling.saturating_add(ceiling / 8)
        };
        let next_ceiling = next_ceiling.max(SHORT_REQUEST_COUNT_MIN).min(self.short_requests.limit);
        self.short_request_ceiling.store(next_ceiling, Relaxed);
    }

    /// Measures the scheduling delay, and adjusts the limit of short requests to it.
    pub async fn adapt_forever(&self) {
        let (mut was_late, mut is_idle, mut saturation_end) = (false, true, Instant::now());
        loop {
            let is_quiet = is_idle && !self.is_saturated.load(Relaxed);
            let interval = if is_quiet { IDLE_PROBE_INTERVAL } else { PROBE_INTERVAL };
            let start_time = Instant::now();
            tokio::time::sleep(interval).await;
            let delay = start_time.elapsed().saturating_sub(interval);
            let (is_late, peak_count) = (delay > SCHEDULING_DELAY_MAX, self.take_peak());
            is_idle = !self.has_refused.swap(false, Relaxed) && peak_count < BUSY_REQUEST_COUNT_MIN;
            if is_late && peak_count > 0 {
                saturation_end = Instant::now() + SATURATION_DURATION;
            }
            self.is_saturated.store(Instant::now() < saturation_end, Relaxed);
            if is_idle {
                self.adjust_ceiling(Duration::ZERO, peak_count);
            } else if !is_late || was_late {
                self.adjust_ceiling(delay, peak_count);
            }
            was_late = is_late;
        }
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.used.load(Relaxed)
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.memory.used.load(Relaxed)
    }
}

/// What one request holds until its reply is sent.
pub struct Permit {
    admission: Arc<Admission>,
    request_count: usize,
    short_count: usize,
    save_count: usize,
    handshake_count: usize,
    memory_bytes: usize,
}

impl Permit {
    pub fn admit_request(&mut self) -> Result<()> {
        self.admission.requests.acquire(1, self.admission.requests.limit)?;
        self.request_count += 1;
        let ceiling = self.admission.short_request_ceiling.load(Relaxed);
        (self.admission.short_requests.acquire(1, ceiling))
            .inspect_err(|_| self.admission.has_refused.store(true, Relaxed))?;
        self.short_count += 1;
        self.admission.record_peak();
        Ok(())
    }

    /// Handshakes are limited only once the limit of short requests has had to shrink.
    pub fn admit_handshake(&mut self) -> Result<()> {
        let admission = &self.admission;
        let is_shedding = admission.is_saturated.load(Relaxed)
            && admission.short_request_ceiling.load(Relaxed) < admission.short_requests.limit;
        let ceiling =
            if is_shedding { SATURATED_HANDSHAKE_COUNT_MAX } else { admission.handshakes.limit };
        admission.handshakes.acquire(1, ceiling)?;
        self.handshake_count += 1;
        admission.record_peak();
        Ok(())
    }

    /// Stops counting this request as a short one.
    pub fn begin_transfer(&mut self) {
        self.admission.short_requests.release(std::mem::take(&mut self.short_count));
    }

    pub fn admit_save(&mut self) -> Result<()> {
        self.admission.saves.acquire(1, self.admission.saves.limit)?;
        self.save_count += 1;
        Ok(())
    }

    /// Adds `byte_count` to the reservation. One request counts as at most half of the memory, so
    /// an idle node admits every request that is within the stated limits.
    pub fn reserve_memory(&mut self, byte_count: usize) -> Result<()> {
        let memory = &self.admission.memory;
        let total_bytes = self.memory_bytes.saturating_add(byte_count).min(memory.limit / 2);
        let is_small = total_bytes <= SMALL_REQUEST_BYTES_MAX;
        let ceiling = if is_small { memory.limit } else { memory.limit - memory.limit / 4 };
        if total_bytes > self.memory_bytes {
            memory.acquire(total_bytes - self.memory_bytes, ceiling)?;
            self.memory_bytes = total_bytes;
        }
        if !is_small {
            self.begin_transfer();
        }
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.begin_transfer();
        self.admission.requests.release(self.request_count);
        self.admission.saves.release(self.save_count);
        self.admission.handshakes.release(self.handshake_count);
        self.admission.memory.release(self.memory_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Cuts the limit by a quarter.
    const SHORT_DELAY: Duration = Duration::from_millis(20);

    #[test]
    fn large_requests_leave_memory_for_small_ones() {
        let admission =
            Admission::new(&Limits { request_memory_bytes: 16 << 20, ..Limits::default() });
        let mut permits: Vec<Permit> = (0..3).map(|_| admission.create_permit()).collect();
        permits[0].reserve_memory(usize::MAX).unwrap();
        permits[1].reserve_memory(4 << 20).unwrap();
        assert_eq!(permits[2].reserve_memory(2 << 20).unwrap_err().code, ErrorCode::Overloaded);
        permits[2].reserve_memory(1 << 20).unwrap();
        assert_eq!(admission.get_reserved_bytes(), 13 << 20);
        permits.clear();
        assert_eq!(admission.get_reserved_bytes(), 0);
    }

    #[test]
    fn saturation_limits_short_requests_until_it_ends() {
        let admission = Admission::new(&Limits::default());
        let admit_request = || {
            let mut permit = admission.create_permit();
            permit.admit_request().map(|()| permit)
        };
        let mut permits: Vec<Permit> = (0..200).map(|_| admit_request().unwrap()).collect();
        admission.adjust_ceiling(SHORT_DELAY, admission.take_peak());
        assert!(admit_request().is_err());
        permits[..51].iter_mut().for_each(Permit::begin_transfer);
        permits.push(admit_request().unwrap());
        assert!(admit_request().is_err());
        admission.adjust_ceiling(Duration::ZERO, admission.take_peak());
        assert!(admit_request().is_ok());
    }

    #[test]
    fn handshakes_are_limited_only_while_requests_are_shed() {
        let admission = Admission::new(&Limits::default());
        let admit_handshake = || {
            let mut permit = admission.create_permit();
            permit.admit_handshake().map(|()| permit)
        };
        admission.is_saturated.store(true, Relaxed);
        let mut permits: Vec<Permit> = (0..200).map(|_| admit_handshake().unwrap()).collect();
        admission.adjust_ceiling(SHORT_DELAY, admission.take_peak());
        permits.truncate(SATURATED_HANDSHAKE_COUNT_MAX - 1);
        permits.push(admit_handshake().unwrap());
        assert!(admit_handshake().is_err());
        admission.is_saturated.store(false, Relaxed);
        assert!(admit_handshake().is_ok());
    }

    #[tokio::test]
    async fn saturated_node_counts_requests_that_complete_in_one_poll() {
        let admission = Admission::new(&Limits::default());
        admission.adjust_ceiling(SHORT_DELAY, 0);
        for (is_saturated, expected_count) in [(false, 200), (true, SHORT_REQUEST_COUNT_MIN)] {
            admission.is_saturated.store(is_saturated, Relaxed);
            let serve_request = |_| async {
                let mut permit = admission.create_permit();
                permit.admit_request()?;
                admission.yield_if_saturated().await;
                Ok::<_, Error>(())
            };
            let mut requests: Vec<_> = (0..200).map(serve_request).map(Box::pin).collect();
            let mut admitted_count = 0;
            for request in &mut requests {
                let is_refused = matches!(futures::poll!(request), std::task::Poll::Ready(Err(_)));
                admitted_count += usize::from(!is_refused);
            }
            assert_eq!(admitted_count, expected_count);
        }
    }

    #[test]
    fn dropped_permit_admits_the_next_request() {
        let admission = Admission::new(&Limits { request_count_max: 1, ..Limits::default() });
        let mut first = admission.create_permit();
        first.admit_request().unwrap();
        assert!(admission.create_permit().admit_request().is_err());
        drop(first);
        assert!(admission.create_permit().admit_request().is_ok());
    }
}
