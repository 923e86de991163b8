//! Finds out whether this process gets the cores for which it has threads, even while it has no work.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use deltastore_scheduler::{get_thread_count, map_in_parallel};

/// A step hashes these, in about a third of a millisecond.
static STEP_BYTES: [u8; 1 << 10] = [0; _];
const HASH_COUNT: usize = 256;
const STEPS_PER_THREAD: u64 = 8;
/// The probe fails once it has taken this multiple of its duration on free cores.
const SLOWDOWN_MAX: u64 = 8;

/// Returns whether a parallel loop exceeds `SLOWDOWN_MAX`. Its fastest step stands for a free core.
pub(super) fn lacks_cores() -> bool {
    let (start_time, step_ns_min) = (Instant::now(), AtomicU64::new(u64::MAX));
    let run_step = |_| {
        let step_start_time = Instant::now();
        for _ in 0..HASH_COUNT {
            std::hint::black_box(blake3::hash(std::hint::black_box(&STEP_BYTES)));
        }
        let step_ns = step_start_time.elapsed().as_nanos() as u64;
        let step_ns = step_ns_min.fetch_min(step_ns, Ordering::Relaxed).min(step_ns);
        let limit_ns = step_ns * STEPS_PER_THREAD * SLOWDOWN_MAX;
        (start_time.elapsed().as_nanos() as u64 <= limit_ns).then_some(()).ok_or(())
    };
    map_in_parallel(0..get_thread_count() as u64 * STEPS_PER_THREAD, run_step).is_err()
}
