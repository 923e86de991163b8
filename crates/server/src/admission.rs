//! Admission control. A request over a limit is refused at once; nothing queues.
//!
//! Every limit is a `Budget` of one `Resource`, of which a `Permit` holds a part for an account: a
//! user, or a client's address before it is authenticated. Fixed limits bound the memory, but they
//! admit more work than a saturated cluster finishes within the timeouts. So `backlog` sheds requests
//! while this node's processor is saturated, and `pending` lowers a ceiling while something else is.
//! See `journal/decisions/overload.md` and `journal/decisions/fair-admission.md`.

mod backlog;
mod budget;
mod claims;
mod head_meter;
mod pending;

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use deltastore_model::Result;
use parking_lot::RwLock;

use crate::config::Limits;
use backlog::{Backlog, ProbeHistory};
use budget::Budget;
pub use budget::create_overload_error;
use claims::Claims;
pub use head_meter::{HeadLength, HeadMeter};
use pending::PendingCeiling;

/// A request that reserves more than this may not use the last quarter of the memory, so large
/// transfers cannot lock out small ones. Scans for compressed streams wait for a part of that quarter.
const SMALL_REQUEST_BYTES_MAX: usize = 1 << 20;
/// Such a download may use the memory divided by this, so downloads cannot lock out saves.
const READ_MEMORY_DIVISOR: usize = 2;
/// The memory divided by this, a part of that last quarter, is for the large requests that the rest
/// refuses. Two valid requests can take all of the rest.
const SPARE_MEMORY_DIVISOR: usize = 16;
/// It is only for users who then hold at most the memory divided by this: a few ordinary transfers.
const SPARE_ACCOUNT_DIVISOR: usize = 64;
/// The TLS handshakes in progress on a node that sheds requests. Each request that waits makes its
/// client open another connection.
const SHEDDING_HANDSHAKE_COUNT_MAX: usize = 12;
const ACCOUNT_REMOVAL_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
enum Resource {
    /// The first two are also indexes into `Admission::pending_ceilings`.
    PendingReads,
    PendingSaves,
    Requests,
    Saves,
    Memory,
    SpareMemory,
    HeadMemory,
    ReadBufferMemory,
    Connections,
    Handshakes,
}

const RESOURCE_COUNT: usize = Resource::Handshakes as usize + 1;

/// Returns the sum of `get_amount` for the indexes of the resources that `reserve_memory` takes.
fn sum_memory(get_amount: impl Fn(usize) -> usize) -> usize {
    get_amount(Resource::Memory as usize) + get_amount(Resource::SpareMemory as usize)
}

/// What all permits of one user or address hold of each resource.
type Account = [AtomicUsize; RESOURCE_COUNT];

pub struct Admission {
    budgets: [Budget; RESOURCE_COUNT],
    /// By the hash of the user or address.
    accounts: RwLock<HashMap<u64, Arc<Account>>>,
    backlog: Backlog,
    claims: Claims,
    pending_ceilings: [PendingCeiling; 2],
}

impl Admission {
    pub fn new(limits: &Limits) -> Arc<Self> {
        deltastore_delta::limit_scan_memory(limits.get_memory_share_bytes() as u64 / 4);
        let budgets = [
            ("pending_read_count", limits.request_count_max),
            ("pending_save_count", limits.request_count_max),
            ("request_count_max", limits.request_count_max),
            ("save_count_max", limits.save_count_max),
            ("request_memory_bytes/2", limits.get_memory_share_bytes()),
            ("spare_memory_bytes", limits.get_memory_share_bytes() / SPARE_MEMORY_DIVISOR),
            ("request_memory_bytes/16", limits.request_memory_bytes / 16),
            ("read_buffer_bytes", limits.request_memory_bytes / 16),
            ("connection_count_max", limits.connection_count_max),
            ("handshake_count", limits.connection_count_max),
        ];
        Arc::new(Self {
            budgets: budgets.map(|(name, limit)| Budget::new(name, limit)),
            accounts: RwLock::default(),
            backlog: Backlog::new(),
            claims: Claims::default(),
            pending_ceilings: [limits.request_count_max; 2].map(PendingCeiling::new),
        })
    }

    /// Returns a permit of `owner`, a user or an address, that holds nothing yet.
    pub fn create_permit(self: &Arc<Self>, owner: impl Hash) -> Permit {
        let accounts = self.accounts.read();
        let key = accounts.hasher().hash_one(owner);
        let account = accounts.get(&key).cloned();
        drop(accounts);
        let account =
            account.unwrap_or_else(|| self.accounts.write().entry(key).or_default().clone());
        Permit { admission: self.clone(), account, amounts: [0; RESOURCE_COUNT], pending: None }
    }

    /// Measures the backlog, adjusts the ceilings of pending requests, and removes unused accounts.
    pub async fn adapt_forever(&self) {
        let (mut history, mut removal_time) = (ProbeHistory::new(Instant::now()), Instant::now());
        loop {
            self.backlog.run_probe(&mut history).await;
            for (ceiling, budget) in self.pending_ceilings.iter().zip(&self.budgets) {
                ceiling.adjust_ceiling(budget);
            }
            if removal_time.elapsed() > ACCOUNT_REMOVAL_INTERVAL {
                self.accounts.write().retain(|_, account| Arc::strong_count(account) > 1);
                removal_time = Instant::now();
            }
        }
    }

    fn get_budget(&self, resource: Resource) -> &Budget {
        &self.budgets[resource as usize]
    }

    pub fn get_request_count(&self) -> usize {
        self.get_budget(Resource::Requests).get_used()
    }

    pub fn get_reserved_bytes(&self) -> usize {
        sum_memory(|index| self.budgets[index].get_used())
    }
}

/// What one connection or request holds until it ends.
pub struct Permit {
    admission: Arc<Admission>,
    account: Arc<Account>,
    amounts: [usize; RESOURCE_COUNT],
    /// The kind of a request that is not a large transfer, and since when it waits for this node.
    pending: Option<(Resource, Instant)>,
}

impl Permit {
    /// Takes `amount` of `resource`, within the lower of `ceiling` and its limit.
    fn acquire(&mut self, resource: Resource, amount: usize, ceiling: usize) -> Result<()> {
        let (index, budget) = (resource as usize, self.admission.get_budget(resource));
        let held = self.account[index].load(Relaxed) - self.amounts[index];
        budget.acquire(amount, ceiling.min(budget.limit), held)?;
        self.account[index].fetch_add(amount, Relaxed);
        self.amounts[index] += amount;
        Ok(())
    }

    fn release(&mut self, index: usize) {
        if let amount @ 1.. = std::mem::take(&mut self.amounts[index]) {
            self.account[index].fetch_sub(amount, Relaxed);
            self.admission.budgets[index].release(amount);
        }
    }

    pub fn admit_connection(&mut self) -> Result<()> {
        self.acquire(Resource::Connections, 1, usize::MAX)
    }

    pub fn admit_handshake(&mut self) -> Result<()> {
        let backlog = &self.admission.backlog;
        backlog.admit_request(Instant::now())?;
        let ceiling = if backlog.is_shedding() { SHEDDING_HANDSHAKE_COUNT_MAX } else { usize::MAX };
        self.acquire(Resource::Handshakes, 1, ceiling)
    }

    /// Runs an admitted `handshake`. One that outlasts `duration` waits for its client, which
    /// costs no processor time, so it stops counting.
    pub async fn run_handshake<T>(
        &mut self,
        duration: Duration,
        handshake: impl Future<Output = T>,
    ) -> T {
        let mut handshake = std::pin::pin!(handshake);
        let result = tokio::time::timeout(duration, &mut handshake).await;
        self.release(Resource::Handshakes as usize);
        match result {
            Ok(output) => output,
            Err(_) => handshake.await,
        }
    }

    pub fn admit_request(&mut self, is_save: bool) -> Result<()> {
        let now = Instant::now();
        self.admission.backlog.admit_request(now)?;
        self.acquire(Resource::Requests, 1, usize::MAX)?;
        let kind = if is_save { Resource::PendingSaves } else { Resource::PendingReads };
        self.pending = Some((kind, now));
        self.resume_pending()
    }

    pub fn admit_save(&mut self) -> Result<()> {
        self.acquire(Resource::Saves, 1, usize::MAX)
    }

    /// Stops counting this request as a pending one while it waits for its client.
    pub fn suspend_pending(&mut self) {
        if let Some((kind, _)) = self.pending {
            self.release(kind as usize);
        }
    }

    pub fn resume_pending(&mut self) -> Result<()> {
        let Some((kind, _)) = self.pending else { return Ok(()) };
        self.pending = Some((kind, Instant::now()));
        self.acquire(kind, 1, self.admission.pending_ceilings[kind as usize].get_ceiling())
    }

    /// Stops counting this request as a pending one.
    pub fn begin_transfer(&mut self) {
        if let Some((kind, start_time)) = self.pending.take()
            && self.amounts[kind as usize] > 0
        {
            self.release(kind as usize);
            self.admission.pending_ceilings[kind as usize].record_duration(start_time.elapsed());
        }
    }

    /// Adds `byte_count` to the reservation. One request counts as at most half of the memory, so
    /// an idle node admits every request that is within the stated limits.
    pub fn reserve_memory(&mut self, byte_count: usize) -> Result<()> {
        self.reserve_below(byte_count, usize::MAX)
    }

    /// Makes the reservation at least `total_bytes`.
    pub fn raise_reservation(&mut self, total_bytes: usize) -> Result<()> {
        self.reserve_memory(total_bytes.saturating_sub(sum_memory(|index| self.amounts[index])))
    }

    /// Like `reserve_memory`, for the reply of a download.
    pub fn reserve_download_memory(&mut self, byte_count: usize) -> Result<()> {
        let limit = self.admission.get_budget(Resource::Memory).limit;
        self.reserve_below(byte_count, limit / READ_MEMORY_DIVISOR)
    }

    /// Takes memory that no earlier refused request has claimed.
    fn acquire_in_order(
        &mut self,
        added_bytes: usize,
        ceiling: usize,
        may_claim: bool,
    ) -> Result<()> {
        let (admission, now) = (self.admission.clone(), Instant::now());
        let total_bytes = sum_memory(|index| self.amounts[index]) + added_bytes;
        let claimed_bytes = admission.claims.sum_earlier_bytes(&self.account, now);
        let result =
            self.acquire(Resource::Memory, added_bytes, ceiling.saturating_sub(claimed_bytes));
        if result.is_ok() {
            admission.claims.record_admission(&self.account, total_bytes);
        } else if may_claim {
            admission.claims.record_refusal(&self.account, total_bytes, now);
        }
        result
    }

    fn reserve_below(&mut self, byte_count: usize, large_ceiling: usize) -> Result<()> {
        let limit = self.admission.get_budget(Resource::Memory).limit;
        let held_bytes = sum_memory(|index| self.amounts[index]);
        let total_bytes = held_bytes.saturating_add(byte_count).min(limit / 2);
        let is_small = total_bytes <= SMALL_REQUEST_BYTES_MAX;
        let scan_bytes = deltastore_delta::get_scan_memory_bytes() as usize;
        let compute_remainder = |other: Resource| {
            limit.saturating_sub(scan_bytes + self.admission.get_budget(other).get_used())
        };
        let spare_ceiling = compute_remainder(Resource::Memory);
        let ceiling = match is_small {
            true => compute_remainder(Resource::SpareMemory),
            false => limit.saturating_sub(scan_bytes.max(limit / 4)).min(large_ceiling),
        };
        if total_bytes > held_bytes {
            let added_bytes = total_bytes - held_bytes;
            let account_bytes = sum_memory(|index| self.account[index].load(Relaxed));
            let spare_bytes_max = limit / SPARE_ACCOUNT_DIVISOR;
            if is_small {
                self.acquire(Resource::Memory, added_bytes, ceiling)?;
            } else if account_bytes + added_bytes <= spare_bytes_max {
                self.acquire(Resource::Memory, added_bytes, ceiling).or_else(|error| {
                    self.acquire(Resource::SpareMemory, added_bytes, spare_ceiling)
                        .map_err(|_| error)
                })?;
            } else {
                // A download has a lower ceiling, which no claim would keep free.
                let may_claim =
                    large_ceiling == usize::MAX && account_bytes - held_bytes <= spare_bytes_max;
                self.acquire_in_order(added_bytes, ceiling, may_claim)?;
            }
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
        (0..RESOURCE_COUNT).for_each(|index| self.release(index));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use deltastore_model::ErrorCode;

    use super::*;
    use crate::http::SPOOL_MEMORY_BYTES;

    /// Returns all the permits that `admit` grants to `user`.
    fn take_share(
        admission: &Arc<Admission>,
        user: &str,
        admit: fn(&mut Permit) -> Result<()>,
    ) -> Vec<Permit> {
        let permits = std::iter::repeat_with(|| admission.create_permit(user));
        permits.map_while(|mut permit| admit(&mut permit).ok().map(|()| permit)).collect()
    }

    #[test]
    fn large_requests_leave_memory_for_small_ones() {
        let admission =
            Admission::new(&Limits { request_memory_bytes: 32 << 20, ..Limits::default() });
        let mut permits: Vec<Permit> = (0..3).map(|user| admission.create_permit(user)).collect();
        permits[0].reserve_memory(usize::MAX).unwrap();
        permits[1].reserve_memory(4 << 20).unwrap();
        assert_eq!(permits[2].reserve_memory(2 << 20).unwrap_err().code, ErrorCode::Overloaded);
        permits[2].reserve_memory(1 << 20).unwrap();
        assert_eq!(admission.get_reserved_bytes(), 13 << 20);
        permits.clear();
        assert_eq!(admission.get_reserved_bytes(), 0);
    }

    #[test]
    fn downloads_of_many_users_leave_memory_for_a_large_save() {
        let admission = Admission::new(&Limits::default());
        let reserve = |permit: &mut Permit| permit.reserve_download_memory(2 << 20);
        let users = (0..600).map(|index| format!("user{index}"));
        let shares = Vec::from_iter(users.map(|user| take_share(&admission, &user, reserve)));
        assert!(shares[599].is_empty());
        admission.create_permit("ann").reserve_memory(200 << 20).unwrap();
    }

    #[test]
    fn dropped_permit_admits_the_next_request() {
        let admission = Admission::new(&Limits { request_count_max: 1, ..Limits::default() });
        let mut first = admission.create_permit("ann");
        first.admit_request(true).unwrap();
        assert!(admission.create_permit("bob").admit_request(false).is_err());
        drop(first);
        assert!(admission.create_permit("ann").admit_request(true).is_ok());
    }

    #[test]
    fn three_users_at_their_share_of_any_resource_leave_some_for_a_fourth() {
        let admission = Admission::new(&Limits::default());
        for admit in [
            Permit::admit_connection,
            Permit::admit_save,
            |permit: &mut Permit| permit.admit_request(false),
            |permit: &mut Permit| permit.reserve_memory(10 << 20),
        ] {
            let shares = ["a", "b", "c", "d"].map(|user| take_share(&admission, user, admit));
            assert!(shares[3].len() >= 3, "permit_counts={:?}", shares.map(|share| share.len()));
        }
    }

    #[test]
    fn thirty_users_at_their_share_leave_some_for_another() {
        let admission = Admission::new(&Limits::default());
        for admit in [
            Permit::admit_connection,
            Permit::admit_save,
            |permit: &mut Permit| permit.admit_request(false),
            |permit: &mut Permit| permit.reserve_memory(SMALL_REQUEST_BYTES_MAX),
        ] {
            let take = |index| take_share(&admission, &format!("user{index}"), admit);
            let _shares = Vec::from_iter((0..30).map(take));
            admit(&mut admission.create_permit("ann")).unwrap();
        }
    }

    /// Returns the permits of two users who hold all the memory that their largest requests get.
    fn exhaust_large_memory(admission: &Arc<Admission>) -> [Vec<Permit>; 2] {
        let reserve = |permit: &mut Permit| permit.reserve_memory(512 << 20);
        ["a", "b"].map(|user| take_share(admission, user, reserve))
    }

    #[test]
    fn largest_requests_of_two_users_leave_memory_for_a_large_download() {
        let admission = Admission::new(&Limits::default());
        let _shares = exhaust_large_memory(&admission);
        let reserve = |permit: &mut Permit| permit.reserve_download_memory(10 << 20);
        let shares = ["a", "ann", "bob"].map(|user| take_share(&admission, user, reserve));
        assert_eq!(shares.each_ref().map(Vec::len), [0, 3, 3]);
        admission.create_permit("eve").reserve_memory(SPOOL_MEMORY_BYTES).unwrap();
        admission.create_permit("eve").reserve_memory(SMALL_REQUEST_BYTES_MAX).unwrap();
        assert_eq!(admission.get_reserved_bytes(), (1536 + 60) << 20);
    }

    /// The two users replace each request that ends, always before the retry of the third.
    #[test]
    fn largest_requests_of_two_users_leave_memory_for_the_retry_of_a_large_change() {
        let admission = Admission::new(&Limits::default());
        let mut permits =
            VecDeque::from_iter(exhaust_large_memory(&admission).into_iter().flatten());
        let mut attempt_count = 1;
        while admission.create_permit("ann").reserve_memory(100 << 20).is_err() {
            permits.pop_front();
            permits.extend(exhaust_large_memory(&admission).into_iter().flatten());
            attempt_count += 1;
            assert!(attempt_count <= 3, "the change is starved");
        }
        permits.extend(exhaust_large_memory(&admission).into_iter().flatten());
        assert_eq!((attempt_count, permits.len()), (3, 3));
    }

    #[test]
    fn request_that_waits_for_its_client_is_not_pending() {
        let admission = Admission::new(&Limits::default());
        let count_pending = || admission.get_budget(Resource::PendingSaves).get_used();
        let mut permit = admission.create_permit("ann");
        permit.admit_request(true).unwrap();
        permit.suspend_pending();
        assert_eq!(count_pending(), 0);
        permit.resume_pending().unwrap();
        assert_eq!(count_pending(), 1);
    }

    #[tokio::test]
    async fn handshake_that_waits_for_its_client_stops_counting() {
        let admission = Admission::new(&Limits::default());
        let budget = admission.get_budget(Resource::Handshakes);
        let mut permit = admission.create_permit("address");
        permit.admit_handshake().unwrap();
        let handshake = async {
            let first_count = budget.get_used();
            tokio::time::sleep(Duration::from_millis(5)).await;
            tokio::task::yield_now().await;
            (first_count, budget.get_used())
        };
        assert_eq!(permit.run_handshake(Duration::from_millis(1), handshake).await, (1, 0));
    }
}
