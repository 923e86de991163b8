//! The generator's own work: what an editor would do on its own machine, and the checks of results.

use tokio::task::block_in_place;

use super::context::Context;

impl Context {
    /// Runs `job`. During the load it gets one thread, and only the CPU time that timed commands leave.
    pub fn run_untimed<T: Send>(&self, job: impl FnOnce() -> T + Send) -> T {
        if self.recorder.origin.get().is_none() {
            return block_in_place(job);
        }
        let run = || {
            let parameters = libc::sched_param { sched_priority: 0 };
            // SAFETY: the pointer is to a live value. On Linux, 0 names the calling thread only.
            let status = unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &parameters) };
            assert_eq!(status, 0, "SCHED_IDLE was refused: {}", std::io::Error::last_os_error());
            deltastore_scheduler::run_serially(job)
        };
        let result = block_in_place(|| std::thread::scope(|scope| scope.spawn(run).join()));
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}
