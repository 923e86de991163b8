//! What the simulation on this thread has found: its first violation, counters and event digest.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Checker {
    /// Promise 1: an acknowledged version is durable at two sites and is read back unchanged.
    Durability,
    /// Promise 2: each save is one distinct version, and heads are exactly the unmerged versions.
    Heads,
    /// Promise 3: no chain is deeper than 16.
    Depth,
    /// Promise 4: a site shows the saves that it has acknowledged.
    OwnSaves,
    /// Promise 4: after healing, all replicas hold the same versions and contents.
    Convergence,
    /// Promise 5: no save is acknowledged without a second site.
    TwoSites,
    /// A listing shows all of a change or none of it, and so do reads that follow each other.
    Atomicity,
    /// A refused save never becomes a version.
    Refusal,
    /// No error denies an acknowledged version or calls a valid request invalid.
    FalseError,
    /// A request gets its answer within 10 seconds, unless a slow link is carrying a long transfer.
    Deadline,
    /// With one bad node, the other nodes serve every request without a long wait.
    Availability,
    /// An epoch has one layout.
    Agreement,
    /// Every change gets one number, which every site gives it forever.
    Numbers,
    /// A change is numbered after its parents, its copy sources and its predecessors.
    Order,
    /// The tree at a number has the heads among the changes up to that number.
    Trees,
    /// A time selects one number forever, and one wrong clock pushes no number's time ahead.
    Times,
    /// A tag name has one owner.
    TagNames,
    /// A file has one lock holder, who gets the saves of the previous one, and whose lock refuses
    /// the saves of others.
    Locks,
    /// A recorded purge erases its content on every node, and no other version is refused.
    Purges,
    /// In a site of three nodes or more, the others can decode each content of a node, and hold no
    /// stale parity.
    Parity,
    /// No code panics or spins.
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub checker: Checker,
    pub time: Duration,
    pub message: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} at {:?}: {}", self.checker, self.time, self.message)
    }
}

#[derive(Default)]
pub(crate) struct Verdict {
    pub violation: Option<Violation>,
    pub counters: BTreeMap<&'static str, u64>,
    pub digest: u64,
}

thread_local! {
    static VERDICT: RefCell<Verdict> = RefCell::default();
    static START_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub(crate) fn start_clock() {
    START_TIME.set(Some(Instant::now()));
}

pub(crate) fn take_verdict() -> Verdict {
    START_TIME.set(None);
    VERDICT.take()
}

/// Returns the virtual time since the simulation on this thread started.
pub fn get_elapsed_time() -> Duration {
    START_TIME.get().map(|time| time.elapsed()).unwrap_or_default()
}

pub(crate) fn report_violation(checker: Checker, message: String) {
    tracing::error!(?checker, message);
    let violation = Violation { checker, time: get_elapsed_time(), message };
    VERDICT.with_borrow_mut(|verdict| {
        verdict.violation.get_or_insert(violation);
    });
}

pub(crate) fn has_violation() -> bool {
    VERDICT.with_borrow(|verdict| verdict.violation.is_some())
}

pub(crate) fn count_event(name: &'static str) {
    VERDICT.with_borrow_mut(|verdict| *verdict.counters.entry(name).or_default() += 1);
}

pub(crate) fn get_event_count(name: &str) -> u64 {
    VERDICT.with_borrow(|verdict| verdict.counters.get(name).copied().unwrap_or(0))
}

/// Adds `bytes` and the time to the digest that two runs of one seed must share.
pub(crate) fn digest_event(bytes: &[u8]) {
    let time_ms = get_elapsed_time().as_millis() as u64;
    VERDICT.with_borrow_mut(|verdict| {
        verdict.digest = xxhash_rust::xxh3::xxh3_64_with_seed(bytes, verdict.digest ^ time_ms);
    });
}
