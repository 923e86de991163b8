//! Admission control. A request over a limit is refused at once; nothing queues.
//!
//! Fixed limits bound the memory, but they admit more work than a saturated cluster finishes within
//! the timeouts. So `backlog` sheds requests while this node's processor is saturated, and `pending`
//! limits them while something else is. See `journal/overload.md`.

mod backlog;
mod budget;
mod pending;

use std::sync::Arc;
use std::time::Instant;

use deltastore_model::Result;

use crate::config::Limits;
use backlog::{Backlog, ProbeHistory};
use budget::Budget;
pub use budget::create_overload_error;
use pending::PendingRequests;

/// A request that reserves more than this may not use the last quarter of the memory, so large
/// transfers cannot lock out small ones.
const SMALL_REQUEST_BYTES_MAX: usize = 1 << 20;
/// The TLS handshakes in progress on a node that sheds requests. Each request that waits makes its
/// client open another connection.
const SHEDDING_HANDSHAKE_COUNT_MAX: usize = 8;

pub struct Admission {
    requests: Budget,
    saves: Budget,
    memory: Budget,
    handshakes: Budget,
    backlog: Backlog,
    /// Other requests, then saves.
    pending: [PendingRequests; 2],
}

impl Admission {
    pub fn new(limits: &Limits) -> Arc<Self> {
        Arc::new(Self {
            requests: Budget::new("request_count_max", limits.request_count_max),
            saves: Budget::new("save_count_max", limits.save_count_max),
            memory: Budget::new("request_memory_bytes", limits.request_memory_bytes),
            handshakes: Budget::new("handshake_count", limits.connection_count_max),
            backlog: Backlog::new(),
            pending: ["pending_read_count", "pending_save_count"]
                .map(|name| PendingRequests::new(name, limits.request_count_max)),
        })
    }

    /// Returns a permit that holds nothing yet.
    pub fn create_permit(self: &Arc<Self>) -> Permit {
        Permit {
            admission: self.clone(),
            request_count: 0,
            pending: None,
            save_count: 0,
            handshake_count: 0,
            memory_bytes: 0,
        }
    }

    /// Measures the backlog, and adjusts the limits of pending requests.
    pub async fn adapt_forever(&self) {
        let mut history = ProbeHistory::new(Instant::now());
        loop {
            self.backlog.run_probe(&mut history).await;
            self.pending.iter().for_each(PendingRequests::adjust_ceiling);
        }
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.get_used()
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.memory.get_used()
    }
}

/// What one request holds until its reply is sent.
pub struct Permit {
    admission: Arc<Admission>,
    request_count: usize,
    /// The index into `Admission::pending`, and the time of admission.
    pending: Option<(usize, Instant)>,
    save_count: usize,
    handshake_count: usize,
    memory_bytes: usize,
}

impl Permit {
    pub fn admit_request(&mut self, is_save: bool) -> Result<()> {
        let (admission, now) = (&self.admission, Instant::now());
        admission.backlog.admit_request(now)?;
        admission.requests.acquire(1, admission.requests.limit)?;
        self.request_count += 1;
        admission.pending[usize::from(is_save)].begin_request()?;
        self.pending = Some((is_save.into(), now));
        Ok(())
    }

    pub fn admit_handshake(&mut self) -> Result<()> {
        let Admission { handshakes, backlog, .. } = &*self.admission;
        backlog.admit_request(Instant::now())?;
        let ceiling =
            if backlog.is_shedding() { SHEDDING_HANDSHAKE_COUNT_MAX } else { handshakes.limit };
        handshakes.acquire(1, ceiling)?;
        self.handshake_count += 1;
        Ok(())
    }

    /// Stops counting this request as a pending one.
    pub fn begin_transfer(&mut self) {
        if let Some((index, start_time)) = self.pending.take() {
            self.admission.pending[index].end_request(start_time.elapsed());
        }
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
    use deltastore_model::ErrorCode;

    use super::*;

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
    fn dropped_permit_admits_the_next_request() {
        let admission = Admission::new(&Limits { request_count_max: 1, ..Limits::default() });
        let mut first = admission.create_permit();
        first.admit_request(true).unwrap();
        assert!(admission.create_permit().admit_request(false).is_err());
        drop(first);
        assert!(admission.create_permit().admit_request(true).is_ok());
    }
}
