//! Quantities that requests take from and return to, shared fairly between their accounts.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use deltastore_model::{Error, ErrorCode, Result};

/// An account gets more only while it holds at most this multiple of what is free. So one account
/// can take two thirds, the next two thirds of the rest, and an account that holds little is served.
const SHARE_FACTOR: usize = 2;
/// The last part of a limit, this fraction of it, is only for accounts that hold little. Otherwise
/// about eight accounts at their share would leave nothing.
const RESERVE_DIVISOR: usize = 32;
/// An account that holds more than this fraction of the limit gets nothing of the reserve.
const SMALL_ACCOUNT_DIVISOR: usize = 2048;

pub fn create_overload_error(limit_name: &str, limit: usize) -> Error {
    ErrorCode::Overloaded.with_message(format!(
        "this node is at its limit of {limit_name}={limit}; retry later or at another node"
    ))
}

pub(super) struct Budget {
    name: &'static str,
    pub limit: usize,
    used: AtomicUsize,
}

impl Budget {
    pub fn new(name: &'static str, limit: usize) -> Self {
        Self { name, limit, used: AtomicUsize::new(0) }
    }

    /// Takes `amount` for an account whose other requests hold `held`.
    pub fn acquire(&self, amount: usize, ceiling: usize, held: usize) -> Result<()> {
        let add_amount = |used: usize| {
            let free = ceiling.checked_sub(used)?;
            let held_max = match self.limit - used <= self.limit / RESERVE_DIVISOR {
                true => self.limit / SMALL_ACCOUNT_DIVISOR,
                false => usize::MAX,
            };
            let held_max = held_max.min(free.saturating_mul(SHARE_FACTOR));
            (amount <= free && held <= held_max).then_some(used + amount)
        };
        match self.used.fetch_update(Relaxed, Relaxed, add_amount) {
            Ok(_) => Ok(()),
            Err(used) if used + amount > ceiling => Err(create_overload_error(self.name, ceiling)),
            Err(_) => Err(ErrorCode::Overloaded.with_message(format!(
                "this user holds {held}, its whole share of {}={ceiling}; send less at once",
                self.name
            ))),
        }
    }

    pub fn release(&self, amount: usize) {
        self.used.fetch_sub(amount, Relaxed);
    }

    pub fn get_used(&self) -> usize {
        self.used.load(Relaxed)
    }
}
