//! A read-only FUSE file system of one tree, which fetches listings and files when they are used.
//!
//! `cluster_source` reads from the cluster, `namespace` and `contents` keep what has been fetched, and
//! `filesystem` answers the kernel.

#![cfg(target_os = "linux")]

mod attribute_credit;
mod cluster_source;
mod contents;
mod control;
mod filesystem;
mod history;
mod listing;
mod lockable;
mod mount_point;
mod namespace;
mod passthrough;
mod prefetch;
mod prefetch_credit;
mod slots;
mod source;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use deltastore_client::{Client, Error, Result, Revision, normalize_prefix};
use deltastore_model::ErrorCode;
use deltastore_system::run_blocking;
use fuser::{Config, MountOption, Session, SessionACL, SessionUnmounter};
use futures::channel::oneshot;
use rustix::process::{Resource, Rlimit, getegid, geteuid, getrlimit, setrlimit};

use self::cluster_source::ClusterSource;
use self::contents::{Contents, OPEN_FILE_COUNT_MAX, UNLINKED_FILE_TIMEOUT};
pub use self::control::{UpdateReport, update_mount};
use self::filesystem::{Filesystem, Ownership, Volume, wait_for_file_clock};
use self::namespace::{Namespace, ROOT_NUMBER};
use self::source::Source;
pub use self::source::Target;

/// These threads also read large files from the disk.
const SESSION_THREAD_COUNT_MAX: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct MountOptions {
    pub target: Target,
    /// Lets other users, root included, use the files as far as their modes allow.
    pub allows_other_users: bool,
    /// A large file is read again at the speed of the cache's volume, up to four times as fast, and is
    /// in the page cache only once. It is off because it needs root, makes every open of any file a
    /// request, and does not notice damage to a cached file after its check. Turn it on for jobs that
    /// mostly repeat reads of large files. See `journal/decisions/mount.md`.
    pub uses_passthrough: bool,
}

/// A mounted tree. Its requests run on the runtime that created it, and dropping it unmounts it.
pub struct Mount {
    pub revision: Revision,
    pub directory: PathBuf,
    device: Option<Vec<u8>>,
    unmounter: SessionUnmounter,
    session_end: oneshot::Receiver<std::io::Result<()>>,
}

/// Changing the umask, the only other way to read it, would affect the files of other threads.
fn read_umask() -> Option<u16> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    u16::from_str_radix(status.lines().find_map(|line| line.strip_prefix("Umask:"))?.trim(), 8).ok()
}

/// Raises the limit on file descriptors, and returns how many the open files may use.
fn reserve_descriptors() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    OPEN_FILE_COUNT_MAX.min(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 2)
}

fn create_config(prefix: &str, options: &MountOptions) -> Config {
    let mut config = Config::default();
    // Without `AutoUnmount`, a killed mount gives errors. An empty directory would be a wrong tree.
    config.mount_options = vec![
        MountOption::FSName(prefix.trim_end_matches('/').into()),
        MountOption::Subtype(mount_point::SUBTYPE.into()),
        MountOption::RO,
        MountOption::NoAtime,
        MountOption::DefaultPermissions,
    ];
    config.acl = if options.allows_other_users { SessionACL::All } else { SessionACL::Owner };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    config.n_threads = Some(core_count.clamp(2, SESSION_THREAD_COUNT_MAX));
    config
}

impl Mount {
    /// Mounts the files under `prefix` on `directory`, which must be empty or absent.
    pub async fn start(
        client: Client,
        prefix: &str,
        directory: &Path,
        options: MountOptions,
    ) -> Result<Self> {
        if options.uses_passthrough && !geteuid().is_root() {
            return Err(Error::InvalidOptions("only root can use passthrough".into()));
        }
        let prefix = normalize_prefix(prefix)?;
        Self::start_with_source(
            Arc::new(ClusterSource::new(client, &prefix)),
            &prefix,
            directory,
            options,
        )
        .await
    }

    async fn start_with_source<S: Source>(
        source: Arc<S>,
        prefix: &str,
        directory: &Path,
        options: MountOptions,
    ) -> Result<Self> {
        let mount_time = SystemTime::now();
        let (tree, revision) = source.open_tree(options.target.clone()).await?;
        let namespace = Namespace::new(source.clone(), prefix, tree, mount_time);
        if namespace.load_listing(ROOT_NUMBER, prefix, false).await?.entries.is_empty() {
            return Err(ErrorCode::NotFound
                .with_message(format!("prefix={prefix:?} has no files at {revision}"))
                .into());
        }
        let ownership = Ownership {
            user_id: geteuid().as_raw(),
            group_id: getegid().as_raw(),
            umask: read_umask().unwrap_or(0o022),
        };
        let contents = Arc::new(Contents::new(source, reserve_descriptors()));
        let open_files = options.uses_passthrough.then(Default::default);
        let (attribute_credit, notifier, update_lock) = Default::default();
        let volume = Arc::new(Volume {
            namespace,
            contents,
            open_files,
            ownership,
            attribute_credit,
            notifier,
            update_lock,
        });
        let filesystem =
            Filesystem { volume: volume.clone(), runtime: tokio::runtime::Handle::current() };
        let (config, directory) = (create_config(prefix, &options), directory.to_owned());
        let (mut session, directory) = run_blocking(move || {
            let directory = mount_point::prepare_directory(&directory)?;
            match Session::new(filesystem, &directory, &config) {
                Ok(session) => Ok((session, directory)),
                Err(error) => Err(Error::Workspace(format!(
                    "cannot mount on directory={directory:?}: {}",
                    error.to_string().trim_end()
                ))),
            }
        })
        .await?;
        let device = mount_point::find_device(&directory)
            .map_err(|error| Error::from_io(&directory, error))?;
        volume.notifier.get_or_init(|| session.notifier());
        let (unmounter, (end_sender, session_end)) =
            (session.unmount_callable(), oneshot::channel());
        std::thread::spawn(move || end_sender.send(session.run()));
        let weak_volume = Arc::downgrade(&volume);
        tokio::spawn(async move {
            while let Some(volume) = weak_volume.upgrade() {
                run_blocking(move || volume.contents.close_unlinked_files()).await;
                tokio::time::sleep(UNLINKED_FILE_TIMEOUT / 4).await;
            }
        });
        wait_for_file_clock(mount_time).await;
        Ok(Self { revision, directory, device, unmounter, session_end })
    }

    /// Leaves `directory` alone if it has another mount now, as after a lazy unmount.
    fn unmount(&mut self) -> std::io::Result<()> {
        match mount_point::find_device(&self.directory)? == self.device {
            true => self.unmounter.unmount(),
            false => Ok(()),
        }
    }

    /// Serves until another program unmounts the directory, or until `stop` ends and this does.
    /// Programs that still use the files then get errors once this process has exited.
    pub async fn serve_until(mut self, stop: impl Future<Output = ()>) -> Result<()> {
        let result = tokio::select! {
            result = &mut self.session_end => result.unwrap_or(Ok(())),
            () = stop => self.unmount(),
        };
        result.map_err(|error| Error::from_io(&self.directory, error))
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = self.unmount();
    }
}
