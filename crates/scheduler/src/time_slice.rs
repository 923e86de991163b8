//! The time slices that threads request from the kernel. See `journal/decisions/time-slices.md`.
//!
//! From Linux 6.12 on, a thread that wakes up preempts one with a longer slice. Shares of CPU time do
//! not change. Earlier kernels ignore the request.

/// For the threads that mostly wait for the network or for each other. It is the kernel's minimum.
const SHORT_SLICE_NS: u64 = 100_000;
/// Selects the kernel's default, of about 3 ms.
const DEFAULT_SLICE_NS: u64 = 0;

/// Lets this thread, and those that it starts later, preempt the workers of every compute pool.
pub fn shorten_time_slice() {
    set_time_slice(SHORT_SLICE_NS);
}

pub(crate) fn reset_time_slice() {
    set_time_slice(DEFAULT_SLICE_NS);
}

/// Keeps the thread's policy and nice value. A refusal only costs latency.
#[cfg(target_os = "linux")]
fn set_time_slice(slice_ns: u64) {
    let size = size_of::<libc::sched_attr>();
    // SAFETY: zeros are a valid `sched_attr`, and each call accesses at most its `size` bytes.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = slice_ns;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn set_time_slice(_slice_ns: u64) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_time_slice_keeps_the_nice_value() {
        let run = || {
            // SAFETY: these calls take no pointer. On Linux they apply to the calling thread only.
            unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, 19) };
            shorten_time_slice();
            reset_time_slice();
            // SAFETY: as above.
            unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) }
        };
        assert_eq!(std::thread::spawn(run).join().unwrap(), 19);
    }
}
