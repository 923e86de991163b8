//! Keeps a content disk that hangs from holding the node's threads, locks and permits.
//!
//! A blocked system call cannot be cancelled, but it can be abandoned. So each call runs on a helper
//! thread, and its caller waits only until the disk is closed. See
//! `journal/decisions/hung-disks.md`.

use std::cell::RefCell;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use deltastore_runtime::Disk;
use derive_new::new;
use parking_lot::Mutex;

use crate::executor::{Gauge, JobPermit, get_job_permit, stop_yielding, yield_if_background};

/// A disk is stalled while one of its calls has taken longer than this.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a read may hold a thread of the pool that the passes over all disks' contents share.
const POOL_READ_TIMEOUT_S: u64 = 3;
/// The jobs that may wait for a stalled disk, each on a thread of its own.
const STALLED_JOB_COUNT_MAX: usize = 32;

const YIELD_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A disk is in use for this long after the start of a job.
const IDLE_DELAY: Duration = Duration::from_secs(30);
/// A background read of a disk in use first waits as long as it would take at this rate, and up to
/// twice that while jobs run. With the scrubber's pauses, that leaves it 17 to 26 MB/s.
const YIELD_BYTES_PER_MS: usize = 50_000;

type Call = Box<dyn FnOnce() + Send>;

thread_local! {
    /// The queue of this thread's helper thread, which ends when the queue is dropped.
    static HELPER: RefCell<Option<mpsc::Sender<Call>>> = const { RefCell::new(None) };
}

fn spawn_helper() -> io::Result<mpsc::Sender<Call>> {
    let (sender, receiver) = mpsc::channel::<Call>();
    let run_calls = move || receiver.into_iter().for_each(|call| call());
    std::thread::Builder::new().name("content-disk".into()).spawn(run_calls)?;
    Ok(sender)
}

/// Passes `call` to this thread's helper, which the caller puts back after the result has arrived.
fn start_call<T: Send + 'static>(
    call: impl FnOnce() -> T + Send + 'static,
) -> io::Result<(mpsc::Sender<Call>, mpsc::Receiver<T>)> {
    let helper = HELPER.take().map_or_else(spawn_helper, Ok)?;
    let (sender, receiver) = mpsc::sync_channel(1);
    helper.send(Box::new(move || drop(sender.send(call())))).expect("the helper thread runs");
    Ok((helper, receiver))
}

fn create_stall_error() -> io::Error {
    io::Error::new(io::ErrorKind::ResourceBusy, "a content disk does not answer")
}

pub(super) fn create_timeout_error(timeout_s: u64) -> io::Error {
    let message = format!("it did not answer within disk_timeout_s={timeout_s}");
    io::Error::new(io::ErrorKind::TimedOut, message)
}

/// Unlocks a directory when it is dropped, even if a stalled transfer still has one of its files.
pub(crate) struct DirectoryLock(pub Arc<dyn Disk>);

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        self.0.release_lock();
    }
}

/// The default value is that of a disk whose calls run on the caller's thread.
#[derive(Default, new)]
pub(crate) struct Watchdog {
    /// `None` if there are no helper threads.
    timeout_s: Option<u64>,
    /// `None` once the disk is closed. Each call in progress has a clone.
    #[new(into)]
    lock: Mutex<Option<Arc<DirectoryLock>>>,
    #[new(default)]
    is_closed: AtomicBool,
    #[new(default)]
    stalled_count: AtomicUsize,
    /// The reads that exceeded `POOL_READ_TIMEOUT_S` and have not ended.
    #[new(default)]
    abandoned_count: Gauge,
    /// One element for each job that uses the disk, with its permit.
    #[new(default)]
    jobs: Mutex<Vec<Weak<Option<Arc<JobPermit>>>>>,
    #[new(default)]
    last_job_time: Mutex<Option<Instant>>,
}

impl Watchdog {
    /// Makes every call fail, so that the jobs of a store that was given up cannot change the files
    /// of its successor.
    pub fn close_disk(&self) {
        self.is_closed.store(true, Ordering::SeqCst);
        // The release may block, so it follows that of the mutex.
        let _directory_lock = self.lock.lock().take();
    }

    /// Fails if the disk is closed. Otherwise no successor opens it until the result is dropped.
    pub(super) fn begin_call(&self) -> io::Result<Option<Arc<DirectoryLock>>> {
        let lock = self.lock.lock().clone();
        self.check_open().map(|()| lock)
    }

    pub fn check_open(&self) -> io::Result<()> {
        match self.is_closed.load(Ordering::SeqCst) {
            true => Err(io::Error::new(io::ErrorKind::ResourceBusy, "the disk is out of service")),
            false => Ok(()),
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled_count.load(Ordering::SeqCst) > 0
    }

    /// Counts this thread's job until the result is dropped. While the disk is stalled, its jobs
    /// leave their queues to those of the other disks, and their number is limited instead.
    pub fn begin_job(&self) -> io::Result<Option<impl Sized + use<>>> {
        if self.timeout_s.is_none() {
            return Ok(None);
        }
        stop_yielding();
        *self.last_job_time.lock() = Some(Instant::now());
        let (job, mut jobs) = (Arc::new(get_job_permit()), self.jobs.lock());
        jobs.retain(|job| job.strong_count() > 0);
        if self.is_stalled() {
            if jobs.len() >= STALLED_JOB_COUNT_MAX {
                return Err(create_stall_error());
            }
            job.iter().for_each(|permit| permit.release());
        }
        jobs.push(Arc::downgrade(&job));
        Ok(Some(job))
    }

    /// Delays a background read of `byte_count`, so that a request seldom finds the disk busy.
    pub fn yield_to_requests(&self, byte_count: usize) {
        // Without helper threads no job is counted, and the real clock must not affect a simulation.
        if self.timeout_s.is_none() {
            return;
        }
        yield_if_background(|| {
            let delay = Duration::from_millis((byte_count / YIELD_BYTES_PER_MS) as u64);
            let deadline = Instant::now() + 2 * delay;
            let last_job_time = *self.last_job_time.lock();
            if last_job_time.is_some_and(|time| time.elapsed() < IDLE_DELAY) {
                std::thread::sleep(delay);
            }
            let is_busy = || self.jobs.lock().iter().any(|job| job.strong_count() > 0);
            while is_busy() && Instant::now() < deadline {
                std::thread::sleep(YIELD_POLL_INTERVAL.min(deadline - Instant::now()));
            }
        });
    }

    /// Runs `call`, and closes the disk if that exceeds the timeout.
    pub fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let lock = self.begin_call()?;
        let Some(timeout_s) = self.timeout_s else { return call() };
        let (helper, receiver) = start_call(move || {
            let _lock = lock;
            call()
        })?;
        let result = match receiver.recv_timeout(STALL_TIMEOUT) {
            Ok(result) => result,
            Err(_) => self.wait_while_stalled(&receiver, timeout_s)?,
        };
        HELPER.set(Some(helper));
        result
    }

    /// Like `run_call`, for a call without effects. A thread of the pool gives up on it early, and
    /// starts no other until it has ended.
    pub fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let Some(timeout_s) = self.timeout_s.filter(|_| deltastore_scheduler::is_pool_thread())
        else {
            return self.run_call(read);
        };
        self.check_open()?;
        if self.abandoned_count.get_sum() > 0 {
            return Err(create_stall_error());
        }
        let (helper, receiver) = start_call(read)?;
        if let Some(result) =
            (0..POOL_READ_TIMEOUT_S).find_map(|_| receiver.recv_timeout(STALL_TIMEOUT).ok())
        {
            HELPER.set(Some(helper));
            return result;
        }
        let (watchdog, guard) = (self.clone(), self.abandoned_count.add_value(1));
        std::thread::Builder::new().name("content-disk".into()).spawn(move || {
            let _ = watchdog
                .wait_while_stalled(&receiver, timeout_s.saturating_sub(POOL_READ_TIMEOUT_S));
            drop(guard);
        })?;
        Err(create_stall_error())
    }

    /// The timeout counts wake-ups, so a pause of the process fails no disk.
    fn wait_while_stalled<T>(&self, receiver: &mpsc::Receiver<T>, timeout_s: u64) -> io::Result<T> {
        self.stalled_count.fetch_add(1, Ordering::SeqCst);
        for job in self.jobs.lock().iter().filter_map(Weak::upgrade) {
            job.iter().for_each(|permit| permit.release());
        }
        for _ in 1..timeout_s.max(2) {
            self.check_open()?;
            if let Ok(result) = receiver.recv_timeout(STALL_TIMEOUT) {
                self.stalled_count.fetch_sub(1, Ordering::SeqCst);
                return Ok(result);
            }
        }
        self.close_disk();
        Err(self.check_open().expect_err("the disk is closed"))
    }
}
