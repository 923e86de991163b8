//! The order in which refused large requests get memory. Without it, those who hold the memory would
//! take it again before another user's retry arrives. Nothing waits here: a claim is for that retry.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::Account;

/// Exceeds a client's pause between two attempts.
const CLAIM_DURATION: Duration = Duration::from_secs(10);

struct Claim {
    account: Arc<Account>,
    byte_count: usize,
    end_time: Instant,
}

/// At most one for each account, in order of their first refusals.
#[derive(Default)]
pub(super) struct Claims(Mutex<Vec<Claim>>);

impl Claims {
    /// Returns the memory that `account` must leave to those before it.
    pub fn sum_earlier_bytes(&self, account: &Arc<Account>, now: Instant) -> usize {
        let mut claims = self.0.lock();
        claims.retain(|claim| claim.end_time > now);
        let earlier = claims.iter().take_while(|claim| !Arc::ptr_eq(&claim.account, account));
        earlier.map(|claim| claim.byte_count).sum()
    }

    /// Adds or renews the claim of `account`, whose request needs `byte_count`.
    pub fn record_refusal(&self, account: &Arc<Account>, byte_count: usize, now: Instant) {
        let (mut claims, end_time) = (self.0.lock(), now + CLAIM_DURATION);
        match claims.iter_mut().find(|claim| Arc::ptr_eq(&claim.account, account)) {
            Some(claim) => {
                (claim.byte_count, claim.end_time) = (claim.byte_count.max(byte_count), end_time);
            }
            None => claims.push(Claim { account: account.clone(), byte_count, end_time }),
        }
    }

    /// Ends the claim of `account` if a request that holds `byte_count` has what it claimed.
    pub fn record_admission(&self, account: &Arc<Account>, byte_count: usize) {
        let is_met =
            |claim: &Claim| Arc::ptr_eq(&claim.account, account) && claim.byte_count <= byte_count;
        self.0.lock().retain(|claim| !is_met(claim));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claim_expires_without_a_retry() {
        let (claims, [ann, bob], now) = (Claims::default(), Default::default(), Instant::now());
        claims.record_refusal(&ann, 100, now);
        claims.record_refusal(&ann, 10, now + CLAIM_DURATION / 2);
        assert_eq!(claims.sum_earlier_bytes(&ann, now), 0);
        assert_eq!(claims.sum_earlier_bytes(&bob, now + CLAIM_DURATION), 100);
        assert_eq!(claims.sum_earlier_bytes(&bob, now + 2 * CLAIM_DURATION), 0);
    }
}
