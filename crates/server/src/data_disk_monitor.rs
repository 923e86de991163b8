//! Pauses a node while the disk of its `data_directory` hangs, and ends it if that directory is gone.
//!
//! A hung node can acknowledge nothing, but peers and clients fail over only from one that answers
//! no probe. A pause is within the fault model, and needs no recovery. See
//! `journal/decisions/hung-disks.md`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use deltastore_runtime::{Disk, SystemDisk};
use parking_lot::RwLock;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The intervals without a completed sync, or with one pending read, after which the node pauses. They
/// are counted, not measured, so that a pause of the process does not count against the disk.
const MISSED_INTERVAL_COUNT_MAX: usize = 5;

#[derive(Default)]
pub struct DataDiskMonitor {
    /// Locked for writing while the disk hangs.
    pause_lock: RwLock<()>,
    probe_count: AtomicU64,
}

impl DataDiskMonitor {
    /// Blocks while the disk hangs. Each async worker thread calls it when it wakes up.
    pub fn wait_while_paused(&self) {
        if self.pause_lock.is_locked_exclusive() {
            drop(self.pause_lock.read());
        }
    }

    /// Starts one thread that probes `disk`, and one that watches its syncs.
    pub fn start_threads(self: Arc<Self>, disk: Arc<SystemDisk>) -> io::Result<()> {
        let create_builder = || thread::Builder::new().name("data-disk".into());
        let (probed_disk, monitor) = (disk.clone(), self.clone());
        create_builder().spawn(move || run_probes(&probed_disk, &monitor.probe_count))?;
        create_builder().spawn(move || self.watch_syncs(&disk)).map(drop)
    }

    /// Any completed sync counts, so a probe that waits behind many others pauses nothing.
    fn watch_syncs(&self, disk: &SystemDisk) {
        let count_syncs = || disk.get_sync_count() + self.probe_count.load(Ordering::Relaxed);
        let (mut missed_count, mut pause) = (0, None);
        loop {
            let sync_count = count_syncs();
            thread::sleep(PROBE_INTERVAL);
            let has_hung_read = !disk.advance_read_generation();
            missed_count =
                if has_hung_read || count_syncs() == sync_count { missed_count + 1 } else { 0 };
            if missed_count == MISSED_INTERVAL_COUNT_MAX {
                // The log may be on the same disk, so the pause comes first.
                pause = Some((self.pause_lock.write(), DefaultStopSignals::install()));
                tracing::error!("data_directory hangs; the node pauses until it answers");
            } else if missed_count == 0 && pause.take().is_some() {
                tracing::warn!("data_directory answers again; the node resumes");
            }
        }
    }
}

/// While it exists, SIGINT and SIGTERM end the process at once. A paused node cannot run their handler,
/// nor flush its stores.
struct DefaultStopSignals {
    #[cfg(unix)]
    previous_actions: [(libc::c_int, libc::sigaction); 2],
}

impl DefaultStopSignals {
    fn install() -> Self {
        Self {
            // SAFETY: a zeroed action is `SIG_DFL` without flags, and both pointers are valid.
            #[cfg(unix)]
            previous_actions: [libc::SIGINT, libc::SIGTERM].map(|signal| unsafe {
                let mut previous = std::mem::zeroed();
                libc::sigaction(signal, &std::mem::zeroed(), &mut previous);
                (signal, previous)
            }),
        }
    }
}

#[cfg(unix)]
impl Drop for DefaultStopSignals {
    fn drop(&mut self) {
        for (signal, action) in &self.previous_actions {
            // SAFETY: `sigaction` has returned this action.
            unsafe { libc::sigaction(*signal, action, std::ptr::null_mut()) };
        }
    }
}

/// Overwrites and syncs one byte in each interval, so that an idle disk completes syncs too. A probe
/// that fails has completed as well, since the stores handle a disk that returns errors.
fn run_probes(disk: &SystemDisk, probe_count: &AtomicU64) {
    let mut file = None;
    loop {
        thread::sleep(PROBE_INTERVAL);
        if let Err(error) = disk.check_identity()
            && error.kind() == io::ErrorKind::NotFound
        {
            // The open files still take writes, which no restart would find.
            tracing::error!("data_directory={error}; the node exits");
            std::process::exit(1);
        }
        file = file.or_else(|| disk.create_temporary_file().ok());
        let _ = match &file {
            Some(file) => file.write_all_at(&[0], 0).and_then(|()| file.sync()),
            None => disk.sync_directory(),
        };
        probe_count.fetch_add(1, Ordering::Relaxed);
    }
}
