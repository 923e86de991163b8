//! Pauses a node while the disk of its `data_directory` hangs.
//!
//! Such a node can acknowledge nothing, but peers and clients fail over only from one that answers
//! no probe. A pause is within the fault model, and needs no recovery. See `journal/hung-disks.md`.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::Duration;

use deltastore_runtime::Disk;
use parking_lot::RwLock;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The intervals without a completed probe after which the node pauses. They are counted, not
/// measured, so that a pause of the process does not count against the disk.
const MISSED_INTERVAL_COUNT_MAX: usize = 5;

#[derive(Default)]
pub struct DataDiskMonitor {
    /// Locked for writing while the disk hangs.
    pause_lock: RwLock<()>,
}

impl DataDiskMonitor {
    /// Blocks while the disk hangs. Each async worker thread calls it when it wakes up.
    pub fn wait_while_paused(&self) {
        if self.pause_lock.is_locked_exclusive() {
            drop(self.pause_lock.read());
        }
    }

    /// Starts one thread that probes `disk`, and one that waits for the probes.
    pub fn start_threads(self: Arc<Self>, disk: Arc<dyn Disk>) -> io::Result<()> {
        let (sender, receiver) = mpsc::channel();
        let create_builder = || thread::Builder::new().name("data-disk".into());
        create_builder().spawn(move || run_probes(&*disk, &sender))?;
        create_builder().spawn(move || self.watch_probes(&receiver)).map(drop)
    }

    fn watch_probes(&self, completions: &Receiver<()>) {
        let mut missed_count = 0;
        loop {
            missed_count = match completions.recv_timeout(PROBE_INTERVAL) {
                Ok(()) => 0,
                Err(RecvTimeoutError::Timeout) => missed_count + 1,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            if missed_count == MISSED_INTERVAL_COUNT_MAX {
                // The log may be on the same disk, so the pause comes first.
                let pause = self.pause_lock.write();
                tracing::error!("data_directory hangs; the node pauses until a sync completes");
                let _ = completions.recv();
                drop(pause);
                tracing::warn!("data_directory completed a sync; the node resumes");
                missed_count = 0;
            }
        }
    }
}

/// Overwrites and syncs one byte in each interval. A probe that fails has completed too, since the
/// stores handle a disk that returns errors.
fn run_probes(disk: &dyn Disk, completions: &Sender<()>) {
    let mut file = None;
    while completions.send(()).is_ok() {
        thread::sleep(PROBE_INTERVAL);
        file = file.or_else(|| disk.create_temporary_file().ok());
        if let Some(file) = &file {
            let _ = file.write_all_at(&[0], 0).and_then(|()| file.sync());
        }
    }
}
