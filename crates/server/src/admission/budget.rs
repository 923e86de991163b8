//! Quantities that requests take from and return to.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use deltastore_model::{Error, ErrorCode, Result};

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

    pub fn acquire(&self, amount: usize, ceiling: usize) -> Result<()> {
        let add_amount = |used: usize| Some(used + amount).filter(|&sum| sum <= ceiling);
        let result = self.used.fetch_update(Relaxed, Relaxed, add_amount);
        result.map(drop).map_err(|_| create_overload_error(self.name, ceiling))
    }

    pub fn release(&self, amount: usize) {
        if amount > 0 {
            self.used.fetch_sub(amount, Relaxed);
        }
    }

    pub fn get_used(&self) -> usize {
        self.used.load(Relaxed)
    }
}
