//! Opens each content directory, watches it, and takes it out of service when it fails.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use deltastore_runtime::Disk;
use deltastore_store::{ContentOptions, ContentStore};
use derive_new::new;
use tokio::time::{Instant, sleep, timeout};

use super::closable::ClosableDisk;
use super::disk::ContentDisk;
use super::label::{Label, remove_other_indexes};
use super::parity::DiskParity;
use super::registry::{ContentDisks, Phase};
use super::volume::SharedVolume;
use super::watchdog::{DirectoryLock, Watchdog, create_timeout_error};
use crate::executor::Executor;
use crate::history::{History, OTHER_HISTORY_ERROR_KIND};
use crate::settings::Settings;
use crate::storage::Storage;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A write costs a commit of the file system's journal.
const PROBES_PER_WRITE: u64 = 10;
/// The failed probes in series after which a disk has failed.
const PROBE_FAILURE_COUNT_MAX: u32 = 3;
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A disk that needs more recoveries than this in `RECOVERY_WINDOW` has failed.
const RECOVERY_COUNT_MAX: u64 = 4;
const RECOVERY_WINDOW: Duration = Duration::from_secs(600);
/// `ENOMEM`, `ENFILE` and `EMFILE`, which say nothing about a disk.
const RESOURCE_ERROR_NUMBERS: [i32; 3] = [12, 23, 24];

/// A directory that is to hold contents.
#[derive(Clone)]
pub struct ContentDirectory {
    /// Names it in the node's status. The disk is recognized by its label instead.
    pub name: String,
    /// May block, and fails if the volume is not mounted.
    pub open_disk: Arc<dyn Fn() -> io::Result<Arc<dyn Disk>> + Send + Sync>,
}

/// A directory whose label was accepted.
#[derive(new)]
struct Volume {
    disk: Arc<SharedVolume>,
    label: Label,
    watchdog: Arc<Watchdog>,
    /// The result of the last probe.
    #[new(default)]
    free_bytes: Arc<AtomicU64>,
    #[new(default)]
    content_disk: OnceLock<Arc<ContentDisk>>,
}

impl Volume {
    /// Fails if the volume was unmounted, erased or replaced, or its device does not answer.
    fn probe_disk(&self, writes: bool) -> io::Result<()> {
        let _lock = self.watchdog.begin_call()?;
        let label = self.disk.open_existing_file(&self.label.get_file_name())?;
        if writes {
            // The label is empty. A frozen file system blocks this, but not the sync of a clean file.
            label.set_length(0)?;
        }
        label.sync()?;
        self.free_bytes.store(self.disk.get_new_file_bytes()?, Ordering::Relaxed);
        Ok(())
    }
}

type WorkerStarter = Box<dyn Fn(&Arc<ContentDisk>) + Send + Sync>;

/// Runs one task for each content directory. Its errors are the causes that the status shows.
#[derive(new)]
pub(crate) struct DiskSupervisor {
    executor: Arc<Executor>,
    disks: Arc<ContentDisks>,
    history: Arc<History>,
    data_disk: Arc<dyn Disk>,
    settings: Settings,
    cluster_id: u64,
    start_workers: WorkerStarter,
}

impl DiskSupervisor {
    /// Starts to open the new and the failed ones of `directories`, and to close all others.
    pub fn set_directories(self: &Arc<Self>, directories: Vec<ContentDirectory>) {
        let cache = self.disks.get_cache().clone();
        let options = self.settings.create_content_options(cache, directories.len());
        let names = directories.iter().map(|directory| directory.name.clone()).collect();
        let mut added_names = self.disks.configure_directories(names);
        for directory in directories.into_iter().filter(|entry| added_names.remove(&entry.name)) {
            self.executor.spawn_task(self.clone().supervise_directory(directory, options.clone()));
        }
    }

    async fn supervise_directory(
        self: Arc<Self>,
        directory: ContentDirectory,
        options: ContentOptions,
    ) {
        let name = &directory.name;
        let record_failure = |cause: String| {
            tracing::error!(directory = name, cause, "a content disk is out of service");
            self.disks.set_phase(name, Phase::Failed(cause));
        };
        let mut was_locked = false;
        let volume = loop {
            let history_id = self.history.get_id();
            let error = match self.open_volume(&directory).await {
                Ok(volume) => break volume,
                Err(error) => error,
            };
            // A directory that has left service stays locked until its last call has ended.
            let is_locked = error.kind() == io::ErrorKind::ResourceBusy;
            match std::mem::replace(&mut was_locked, is_locked) && is_locked {
                true => self.disks.set_phase(name, Phase::Failed(error.to_string())),
                false => record_failure(error.to_string()),
            }
            if is_locked {
                sleep(PROBE_INTERVAL).await;
            } else if error.kind() == OTHER_HISTORY_ERROR_KIND {
                // A node that started with an old layout may still enter the disk's history.
                while self.history.get_id() == history_id {
                    sleep(PROBE_INTERVAL).await;
                }
            } else {
                return;
            }
            if !self.disks.reopen_directory(name) {
                return;
            }
        };
        let Err(error) = tokio::select! {
            biased;
            result = self.probe_volume(name, &volume) => result,
            result = self.serve_store(name, &volume, options) => result,
        };
        volume.watchdog.close_disk();
        record_failure(error.to_string());
        volume.content_disk.get().inspect(|disk| disk.mark_closed());
    }

    async fn open_volume(&self, directory: &ContentDirectory) -> io::Result<Arc<Volume>> {
        let mut label = Label {
            node_name: self.disks.node_name.clone(),
            cluster_id: self.cluster_id,
            disk_id: self.executor.generate_random(),
            session: self.executor.generate_random(),
        };
        let (open_disk, data_disk) = (directory.open_disk.clone(), self.data_disk.clone());
        let timeout_s = self.executor.has_threads().then_some(self.settings.disk_timeout_s);
        let (history, reserved_bytes) =
            (self.history.clone(), self.settings.get_reserved_free_bytes());
        let identify = move || {
            let disk = SharedVolume::new(open_disk()?, reserved_bytes);
            let previous = label.read_previous(&*disk, &*data_disk)?;
            history.check_disk_purges(&*disk, false)?;
            label.disk_id = previous.as_ref().unwrap_or(&label).disk_id;
            let lock = Arc::new(DirectoryLock(disk.get_raw_disk().clone()));
            let watchdog = Watchdog::new(timeout_s, Some(lock));
            Ok((Arc::new(Volume::new(disk, label, watchdog.into())), previous))
        };
        let (volume, previous) = self.run_disk_job(identify).await?;
        self.disks
            .reserve_disk_id(&directory.name, volume.label.disk_id)
            .map_err(io::Error::other)?;
        let data_disk = self.data_disk.clone();
        self.run_disk_job(move || {
            volume.label.begin_session(previous.as_ref(), &*volume.disk, &*data_disk)?;
            volume.free_bytes.store(volume.disk.get_new_file_bytes()?, Ordering::Relaxed);
            Ok(volume)
        })
        .await
    }

    /// Runs `job` with a timeout. That counts wake-ups, so a pause of the process fails no disk.
    async fn run_disk_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (mut job, timeout_s) =
            (pin!(self.executor.run_blocking(job)), self.settings.disk_timeout_s);
        for _ in 0..timeout_s.max(1) {
            if let Ok(result) = timeout(Duration::from_secs(1), &mut job).await {
                return result;
            }
        }
        Err(create_timeout_error(timeout_s))
    }

    async fn probe_volume(&self, name: &str, volume: &Arc<Volume>) -> io::Result<Infallible> {
        let (mut failure_count, mut probe_count) = (0, 0_u64);
        while self.disks.is_configured(name) {
            probe_count += 1;
            let (volume, writes) = (volume.clone(), probe_count.is_multiple_of(PROBES_PER_WRITE));
            match self.run_disk_job(move || volume.probe_disk(writes)).await {
                Ok(()) => failure_count = 0,
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    return Err(io::Error::other("its label is gone: it was unmounted or erased"));
                }
                Err(error) if RESOURCE_ERROR_NUMBERS.map(Some).contains(&error.raw_os_error()) => {}
                Err(error) => {
                    failure_count += 1;
                    let is_hung = error.kind() == io::ErrorKind::TimedOut;
                    if is_hung || failure_count == PROBE_FAILURE_COUNT_MAX {
                        return Err(error);
                    }
                }
            }
            sleep(PROBE_INTERVAL).await;
        }
        Err(io::Error::other("it was removed from content_directories"))
    }

    /// Opens the store, and keeps it out of service during each recovery, so that the other disks
    /// go on acknowledging contents.
    async fn serve_store(
        &self,
        name: &str,
        volume: &Volume,
        options: ContentOptions,
    ) -> io::Result<Infallible> {
        let disk = self.open_store(volume, options).await?;
        let disk = volume.content_disk.get_or_init(|| disk);
        self.executor.record_content_disk();
        (self.start_workers)(disk);
        let (mut is_online, mut window_start) = (false, (Instant::now(), 0));
        loop {
            if volume.watchdog.check_open().is_err() {
                return Err(create_timeout_error(self.settings.disk_timeout_s));
            }
            let recovery_count = disk.store.get_recovery_count();
            if recovery_count - window_start.1 > RECOVERY_COUNT_MAX {
                return Err(io::Error::other("its writes or its recoveries keep failing"));
            }
            if window_start.0.elapsed() > RECOVERY_WINDOW {
                window_start = (Instant::now(), recovery_count);
            }
            let was_online = std::mem::replace(&mut is_online, !disk.store.needs_recovery());
            if is_online && !was_online {
                tracing::info!(directory = name, "a content disk is in service");
                self.disks.set_phase(name, Phase::Online(disk.clone()));
                self.remove_unused_indexes();
            } else if was_online && !is_online {
                self.disks.set_phase(name, Phase::Opening);
            }
            sleep(RECOVERY_POLL_INTERVAL).await;
        }
    }

    async fn open_store(
        &self,
        volume: &Volume,
        options: ContentOptions,
    ) -> io::Result<Arc<ContentDisk>> {
        let disks =
            [volume.disk.clone(), self.data_disk.clone(), volume.disk.get_raw_disk().clone()];
        let [log_disk, index_disk, parity_disk] = disks.map(|disk| {
            Arc::new(ClosableDisk::new(disk, self.data_disk.clone(), volume.watchdog.clone()))
        });
        let (prefix, free_bytes_min) =
            (volume.label.get_index_prefix(), options.reserved_free_bytes);
        let (directory, history) = (log_disk.clone(), self.history.clone());
        let store_options = options.clone();
        let open = move || {
            let store =
                ContentStore::open_with_index(log_disk.clone(), index_disk, &prefix, store_options);
            let store = store.map_err(io::Error::other)?;
            // A damaged index must not fail the disk here, since its recovery follows.
            history.check_disk_purges(&*log_disk, store.has_any_tombstone().unwrap_or(false))?;
            io::Result::Ok(store)
        };
        let store = self.executor.run_blocking(open).await?;
        let store = Storage::new(self.executor.clone(), self.disks.node_name.clone(), store);
        store.set_observers(vec![Arc::downgrade(&self.disks) as _]);
        let (id, free_bytes) = (Some(volume.label.disk_id), volume.free_bytes.clone());
        let read_free_bytes = Box::new(move || free_bytes.load(Ordering::Relaxed));
        let store = Arc::new(store);
        let parity = Arc::new(DiskParity::new(volume.disk.clone(), parity_disk, &options));
        let mut disk = ContentDisk::new(
            id,
            store,
            volume.disk.clone(),
            parity,
            read_free_bytes,
            free_bytes_min,
        );
        disk.watchdog = volume.watchdog.clone();
        disk.directory = Some(directory);
        Ok(Arc::new(disk))
    }

    /// Removes the indexes of replaced disks, unless one may be that of a disk out of service.
    fn remove_unused_indexes(&self) {
        let (disks, data_disk) = (self.disks.clone(), self.data_disk.clone());
        self.executor.spawn_blocking(move || {
            // A disk that is added after the listing has no file in it.
            if let Ok(file_names) = data_disk.list_files()
                && let Some(disk_ids) = disks.list_ids_if_all_online()
                && let Err(error) = remove_other_indexes(&*data_disk, file_names, &disk_ids)
            {
                tracing::debug!(%error, "an unused index stays until the next start");
            }
        });
    }
}
