//! Creating, finding and opening a workspace.

use std::fs::{File, TryLockError};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use deltastore_client::{Activity, Error, Result, create_idempotency_key, normalize_prefix};

use crate::commands::executor::recovery::recover_writes;
use crate::commands::gate::{Command, Rules, check_command};
use crate::commands::lock_holder::{
    create_initial_holder, create_unique_holder, forget_copied_locks, update_holder_root,
};
use crate::commands::observe::find_unmatched_paths;
use crate::names::{LOST_AND_FOUND, STATE_DIRECTORY, check_name};
use crate::prefix::Prefix;
use crate::remote::Cluster;
use crate::remote::client::{Connection, Remote};
use crate::remote::depot::Depot;
use crate::selection::Selection;
use crate::state::locks::LockHolder;
use crate::state::table::storage::DiskStateFile;
use crate::state::{State, StateFile, Update, setting};
use crate::working_copy::WorkingCopy;
use crate::working_copy::disk::{Disk, is_write_denied};
use crate::workspace_cache::WorkspaceCache;

const STATE_FILE: &str = "state";
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// An open workspace. One on a disk excludes other writing commands until it is dropped.
pub struct Workspace {
    pub(crate) prefix: Prefix,
    pub(crate) state: State,
    pub(crate) files: Arc<dyn WorkingCopy>,
    pub(crate) cache: WorkspaceCache,
    pub(crate) holder: LockHolder,
    /// Whether this is a snapshot of a workspace that is read-only or has a running command. It
    /// changes nothing.
    pub(crate) is_snapshot: bool,
    /// Those of the command that has passed the gate.
    pub(crate) rules: Option<Rules>,
    pub(crate) warnings: Vec<String>,
    _lock: Option<File>,
}

fn canonicalize_path(path: &Path) -> Result<PathBuf> {
    fs::canonicalize(path).map_err(|error| Error::from_io(path, error))
}

/// Returns the root of the workspace that contains the absolute path `directory`.
pub fn find_root(directory: &Path) -> Option<&Path> {
    directory.ancestors().find(|root| root.join(STATE_DIRECTORY).join(STATE_FILE).exists())
}

/// Returns `None` if another command still has the workspace after `timeout`.
fn try_lock(root: &Path, timeout: Duration) -> Result<Option<File>> {
    let path = root.join(STATE_DIRECTORY).join("lock");
    let file = File::create(&path).map_err(|error| Error::from_io(&path, error))?;
    let start = Instant::now();
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(Some(file)),
            Err(TryLockError::Error(error)) => return Err(Error::from_io(&path, error)),
            Err(TryLockError::WouldBlock) if start.elapsed() >= timeout => return Ok(None),
            Err(TryLockError::WouldBlock) => {
                if start.elapsed() > timeout / 3 {
                    Activity::Waiting("another command in this workspace").notify_observer();
                }
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }
}

fn acquire_lock(root: &Path) -> Result<File> {
    try_lock(root, LOCK_TIMEOUT)?.ok_or_else(|| {
        let root = dunce::simplified(root);
        Error::Workspace(format!(
            "another command is running in workspace={root:?}; wait for it to finish"
        ))
    })
}

fn open_state_file(root: &Path) -> Arc<dyn StateFile> {
    Arc::new(DiskStateFile(root.join(STATE_DIRECTORY).join(STATE_FILE)))
}

/// Returns the state of the workspace at `root`, without locking or changing it.
pub(crate) fn read_state(root: &Path) -> Result<State> {
    State::open(open_state_file(root), true)
}

pub(crate) fn format_root(root: &Path) -> String {
    dunce::simplified(root).display().to_string()
}

fn locate_root(directory: &Path) -> Result<PathBuf> {
    let directory = canonicalize_path(directory)?;
    find_root(&directory).map(Into::into).ok_or_else(|| {
        let directory = dunce::simplified(&directory);
        Error::Workspace(format!(
            "directory={directory:?} is in no workspace; run `deltastore clone PREFIX DIR` or \
             `deltastore init PREFIX`"
        ))
    })
}

impl Workspace {
    /// Makes `directory` a workspace of `prefix`, creating it if necessary. Its files stay.
    pub fn create(directory: &Path, prefix: &str) -> Result<Self> {
        let prefix = normalize_prefix(prefix)?;
        let create_directory =
            |path: &Path| fs::create_dir_all(path).map_err(|error| Error::from_io(path, error));
        let check_outside_workspace = |path: &Path| match find_root(path).map(dunce::simplified) {
            None => Ok(()),
            Some(root) => Err(Error::Workspace(format!(
                "directory={directory:?} is already in workspace={root:?}; run `deltastore sync` \
             there, or choose another directory"
            ))),
        };
        create_directory(directory)?;
        let root = canonicalize_path(directory)?;
        check_outside_workspace(&root)?;
        create_directory(&root.join(STATE_DIRECTORY))?;
        let lock = acquire_lock(&root)?;
        check_outside_workspace(&root)?;
        let workspace =
            Self::create_with(Arc::new(Disk::open(&root)?), open_state_file(&root), &prefix)?;
        Ok(Self { _lock: Some(lock), ..workspace })
    }

    /// Like `create`, for a directory that is absent or empty. A workspace of the same prefix is
    /// opened instead, so that an interrupted clone can be run again.
    pub fn create_for_clone(directory: &Path, prefix: &str) -> Result<Self> {
        if directory.join(STATE_DIRECTORY).join(STATE_FILE).exists() {
            let workspace = Self::open(directory)?;
            if workspace.prefix == Prefix::parse(prefix)? {
                return Ok(workspace);
            }
        }
        let is_user_file = |entry: io::Result<fs::DirEntry>| {
            !entry.is_ok_and(|entry| {
                [STATE_DIRECTORY, LOST_AND_FOUND].iter().any(|name| entry.file_name() == *name)
            })
        };
        if fs::read_dir(directory).is_ok_and(|mut entries| entries.any(is_user_file)) {
            return Err(Error::Workspace(format!(
                "directory={directory:?} is not empty; to keep its files, run `deltastore init \
             {prefix}` and `deltastore sync` in it"
            )));
        }
        // A clone recovers no locks: those under its root may belong to a workspace that was moved.
        let (mut workspace, mut update) = (Self::create(directory, prefix)?, Update::default());
        update.put_setting(setting::LOCKS, &Default::default());
        workspace.set_holder(&mut update, create_unique_holder(workspace.get_root()));
        workspace.state.commit_update(update).map(|()| workspace)
    }

    /// Opens the workspace that contains `directory`, and completes the bookkeeping of a command
    /// that was interrupted.
    pub fn open(directory: &Path) -> Result<Self> {
        let root = locate_root(directory)?;
        Self::open_root(&root, Some(acquire_lock(&root)?))
    }

    /// Like `open`, for a command that changes no file. Beside a running command it does not wait,
    /// and sees the last state that the other has committed. It needs no write permission.
    pub fn open_for_reading(directory: &Path) -> Result<Self> {
        let root = locate_root(directory)?;
        let lock = match try_lock(&root, Duration::ZERO) {
            Err(Error::Io { source, .. }) if is_write_denied(&source) => None,
            // A pending switch may be the running command.
            Ok(None) => return Self::open_root(&root, None),
            result => result?,
        };
        let workspace = Self::open_root(&root, lock)?;
        check_command(&workspace, Command::Inspect).map(|()| workspace)
    }

    /// Returns a snapshot with the state that is committed now.
    pub(crate) fn open_snapshot(&self) -> Result<Self> {
        Self::open_root(self.get_root(), None)
    }

    fn open_root(root: &Path, lock: Option<File>) -> Result<Self> {
        let state = State::open(open_state_file(root), lock.is_none())?;
        let workspace = Self::load(Arc::new(Disk::open(root)?), state)?;
        let mut workspace = Self { is_snapshot: lock.is_none(), _lock: lock, ..workspace };
        if !workspace.is_snapshot {
            forget_copied_locks(&mut workspace)?;
            workspace.state.finish_locking(false)?;
            update_holder_root(&mut workspace)?;
        }
        recover_writes(&mut workspace).map(|()| workspace)
    }

    /// Like `create`, with any storage.
    pub fn create_with(
        files: Arc<dyn WorkingCopy>,
        file: Arc<dyn StateFile>,
        prefix: &str,
    ) -> Result<Self> {
        let mut update = Update::default();
        update.put_setting(setting::PREFIX, &normalize_prefix(prefix)?);
        update.put_setting(setting::ROOT, &files.get_root().to_string_lossy().into());
        update.put_setting(setting::WORKSPACE_ID, &create_idempotency_key());
        update.put_setting(setting::LOCK_HOLDER, &create_initial_holder(files.get_root()));
        update.put_setting(setting::HAS_COMPLETE_SENTINELS, &true);
        Self::load(files, State::create(file, false, update)?)
    }

    /// Like `open`, with any storage.
    pub fn open_with(files: Arc<dyn WorkingCopy>, file: Arc<dyn StateFile>) -> Result<Self> {
        let mut workspace = Self::load(files, State::open(file, false)?)?;
        workspace.state.finish_locking(false)?;
        recover_writes(&mut workspace).map(|()| workspace)
    }

    fn load(files: Arc<dyn WorkingCopy>, state: State) -> Result<Self> {
        let prefix = Prefix::parse(&state.get_or_default(setting::PREFIX)?)?;
        let cache = WorkspaceCache::new(files.get_root().join(STATE_DIRECTORY).join("cache"));
        let holder = state.get_setting(setting::LOCK_HOLDER)?.unwrap_or_else(|| LockHolder {
            root: format_root(files.get_root()),
            suffix: String::new(),
        });
        let (is_snapshot, rules, warnings, _lock) = Default::default();
        Ok(Self { prefix, state, files, cache, holder, is_snapshot, rules, warnings, _lock })
    }

    /// Returns the warnings about the unfinished operations that commands have abandoned, even failed ones.
    pub fn take_warnings(&mut self) -> Vec<String> {
        std::mem::take(&mut self.warnings)
    }

    /// Returns `remote` with the cache of this workspace.
    pub fn connect<'a>(&self, remote: Remote<'a>) -> Connection<'a> {
        Connection::new(remote, (!self.is_snapshot).then(|| self.cache.prepare_directory()))
    }

    /// Returns the part of `cluster` that this workspace tracks, for one command.
    pub fn open_depot<'a>(&self, cluster: &'a dyn Cluster) -> Depot<'a> {
        Depot::new(cluster, self.prefix.clone())
    }

    /// Returns whether `path` is or was a file or a directory of this workspace.
    pub fn has_path(&self, path: &str) -> bool {
        let selection = Selection::new(&[path]);
        self.files.has_entry(path)
            || find_unmatched_paths(&self.state, &selection, [].iter()).is_ok_and(|f| f.is_empty())
    }

    pub fn get_root(&self) -> &Path {
        self.files.get_root()
    }

    /// Returns the root without the `\\?\` of Windows.
    pub fn get_display_root(&self) -> &Path {
        dunce::simplified(self.get_root())
    }

    /// Returns the tracked prefix, which ends with `/`.
    pub fn get_prefix(&self) -> &str {
        self.prefix.as_str()
    }

    /// Converts a path of this platform, absolute or relative to `directory`, to a path of this API.
    pub fn convert_path(&self, directory: &Path, path: &Path) -> Result<String> {
        let mut absolute = PathBuf::new();
        for component in directory.join(path).components() {
            match component {
                Component::ParentDir => drop(absolute.pop()),
                _ => absolute.push(component),
            }
        }
        // The root may be reached through a symbolic link; links below it are not followed.
        let is_root =
            |path: &&Path| fs::canonicalize(path).is_ok_and(|path| path == self.get_root());
        let relative = absolute
            .strip_prefix(self.get_root())
            .ok()
            .or_else(|| absolute.strip_prefix(absolute.ancestors().filter(is_root).last()?).ok());
        let relative = relative.ok_or_else(|| {
            Error::Workspace(format!(
                "path={path:?} is outside workspace={:?}",
                self.get_display_root()
            ))
        })?;
        let segments: Option<Vec<_>> = relative.iter().map(|segment| segment.to_str()).collect();
        let segments =
            segments.ok_or_else(|| Error::Workspace(format!("path={path:?} is not UTF-8")))?;
        segments.iter().try_for_each(|segment| check_name(segment))?;
        if !segments.is_empty() {
            self.prefix.get_server_path(&segments.join("/"))?;
        }
        Ok(segments.join("/"))
    }

    /// Returns the name under which this workspace holds locks. It survives a move and a rebuilt
    /// state, and a copy of the workspace has another.
    pub fn get_holder_name(&self) -> String {
        self.holder.get_name()
    }

    pub(crate) fn set_holder(&mut self, update: &mut Update, holder: LockHolder) {
        update.put_setting(setting::LOCK_HOLDER, &holder);
        self.holder = holder;
    }
}
