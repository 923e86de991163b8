//! Workspaces: directories that track a prefix, with their state in `.deltastore/`.
//!
//! Paths in this API are `/`-separated and relative to the workspace root. The `async` methods
//! also do blocking file I/O, so call them with `Runtime::block_on`, not from a spawned task.

mod ancestry;
mod apply;
mod checkpoint;
mod collision;
mod descent;
mod held_locks;
mod inspect;
mod install;
mod leftovers;
mod local;
mod lockable;
mod locking;
mod moves;
mod numbering;
mod pick;
mod pin;
mod plan;
mod platform;
mod preflight;
mod report;
mod resolve;
mod restore;
mod retention;
mod rights;
mod save;
mod scan;
mod schedule;
mod selection;
mod stale;
mod state;
mod status;
mod submit;
mod sync;
mod table;
mod tagging;
mod target;
mod tree;

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltastore_client::{
    Activity, Client, DeltaCache, Error, Progress, Result, Version, VersionReference, ignore_error,
    normalize_prefix, strip_directory,
};
use deltastore_model::FilePath;
use futures::{StreamExt, TryStreamExt, stream};

use self::inspect::Clock;
pub use self::lockable::LOCKABLE_FILE;
pub use self::pick::{PickPolicy, PickReport};
pub use self::pin::Pin;
pub use self::plan::ConflictPolicy;
pub use self::report::*;
pub use self::resolve::ResolveOptions;
pub use self::save::SaveOptions;
pub use self::selection::Selection;
use self::state::{Base, FileState, Head, Setting, State, Update};
pub use self::state::{FileMode, FileValue};
pub use self::submit::{create_copy_source, split_entries};
pub use self::sync::SyncOptions;
pub use self::target::SyncTarget;
pub use self::tree::{DIRECTORY_MARKER, check_name, check_portable_path};
use self::tree::{LOST_AND_FOUND, Tree};

pub const STATE_DIRECTORY: &str = ".deltastore";
pub const IGNORE_FILE: &str = ".deltastoreignore";
const STATE_FILE: &str = "state";
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);
/// The requests for single files that are in flight at once.
pub const CONCURRENT_REQUEST_COUNT: usize = 32;

/// The server side of a command.
#[derive(Clone, Copy)]
pub struct Remote<'a> {
    pub client: &'a Client,
    /// Called with the total of each transfer when it starts.
    pub start_progress: &'a dyn Fn(u64) -> Progress,
}

/// An open workspace. It holds a lock that excludes other commands until it is dropped.
pub struct Workspace {
    tree: Arc<Tree>,
    /// Ends with `/`.
    prefix: String,
    state: State,
    clock: Clock,
    delta_cache: Arc<DeltaCache>,
    _lock: File,
}

fn get_cache_directory(root: &Path) -> PathBuf {
    root.join(STATE_DIRECTORY).join("cache")
}

/// Runs one request for each of `items`, several at a time, and returns the results in order.
async fn map_concurrently<I, T>(
    items: impl IntoIterator<Item = I>,
    send_request: impl AsyncFn(I) -> Result<T>,
) -> Result<Vec<T>> {
    let requests = stream::iter(items).map(|item| send_request(item));
    requests.buffered(CONCURRENT_REQUEST_COUNT).try_collect().await
}

/// Returns `text` as one argument of a suggested shell command.
pub fn quote_argument(text: &str) -> String {
    if text.chars().all(|character| character.is_alphanumeric() || "._-/".contains(character)) {
        return text.into();
    }
    format!("'{}'", text.replace('\'', r"'\''"))
}

fn canonicalize_path(path: &Path) -> Result<PathBuf> {
    fs::canonicalize(path).map_err(|error| Error::from_io(path, error))
}

/// Returns the root of the workspace that contains the absolute path `directory`.
pub fn find_root(directory: &Path) -> Option<&Path> {
    directory.ancestors().find(|root| root.join(STATE_DIRECTORY).join(STATE_FILE).exists())
}

fn acquire_lock(root: &Path) -> Result<File> {
    let path = root.join(STATE_DIRECTORY).join("lock");
    let file = File::create(&path).map_err(|error| Error::from_io(&path, error))?;
    let start = Instant::now();
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(Error::from_io(&path, error)),
            Err(TryLockError::WouldBlock) if start.elapsed() < LOCK_TIMEOUT => {
                if start.elapsed() > LOCK_TIMEOUT / 3 {
                    Activity::Waiting("another command in this workspace").notify_observer();
                }
                std::thread::sleep(Duration::from_millis(10));
            }
            Err(TryLockError::WouldBlock) => {
                let root = dunce::simplified(root);
                return Err(Error::Workspace(format!(
                    "another command is running in workspace={root:?}; wait for it to finish"
                )));
            }
        }
    }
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
        let mut update = Update::default();
        update.put_setting(Setting::Prefix, &prefix);
        Self::load(
            &root,
            State::create(&root.join(STATE_DIRECTORY).join(STATE_FILE), update)?,
            lock,
        )
    }

    /// Like `create`, for a directory that is absent or empty. A workspace of the same prefix is
    /// opened instead, so that an interrupted clone can be run again.
    pub fn create_for_clone(directory: &Path, prefix: &str) -> Result<Self> {
        if directory.join(STATE_DIRECTORY).join(STATE_FILE).exists() {
            let workspace = Self::open(directory)?;
            if workspace.prefix == normalize_prefix(prefix)? {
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
        Self::create(directory, prefix)
    }

    /// Opens the workspace that contains `directory`, and completes the bookkeeping of a command
    /// that was interrupted.
    pub fn open(directory: &Path) -> Result<Self> {
        let directory = canonicalize_path(directory)?;
        let root = find_root(&directory).ok_or_else(|| {
            let directory = dunce::simplified(&directory);
            Error::Workspace(format!(
                "directory={directory:?} is in no workspace; run `deltastore clone PREFIX DIR` or \
                 `deltastore init PREFIX`"
            ))
        })?;
        let lock = acquire_lock(root)?;
        let state = State::open(&root.join(STATE_DIRECTORY).join(STATE_FILE))?;
        let mut workspace = Self::load(root, state, lock)?;
        workspace.recover_writes()?;
        Ok(workspace)
    }

    fn load(root: &Path, state: State, lock: File) -> Result<Self> {
        let prefix: Option<String> = state.get_setting(Setting::Prefix)?;
        Ok(Self {
            tree: Arc::new(Tree::open(root)?),
            prefix: normalize_prefix(&prefix.unwrap_or_default())?,
            state,
            delta_cache: Arc::new(DeltaCache::new(&get_cache_directory(root))),
            clock: Clock::new(root.join(STATE_DIRECTORY).join("clock")),
            _lock: lock,
        })
    }

    /// Returns a clone of `client` that uses the caches of this workspace.
    fn attach_caches(&self, client: &Client) -> Client {
        let client = client.with_cache_directory(&get_cache_directory(self.get_root()));
        client.with_delta_cache(self.delta_cache.clone())
    }

    pub fn get_root(&self) -> &Path {
        self.tree.get_root()
    }

    /// Returns the root without the `\\?\` of Windows.
    pub fn get_display_root(&self) -> &Path {
        dunce::simplified(self.get_root())
    }

    /// Returns the tracked prefix, which ends with `/`.
    pub fn get_prefix(&self) -> &str {
        &self.prefix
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
        segments.iter().try_for_each(|segment| tree::check_name(segment))?;
        if !segments.is_empty() {
            self.get_server_path(&segments.join("/"))?;
        }
        Ok(segments.join("/"))
    }

    fn get_server_path(&self, path: &str) -> Result<FilePath> {
        Ok(FilePath::parse(&[&self.prefix, path].concat())?)
    }

    /// Returns the spelling of a server path without the prefix, whose spelling may differ.
    fn get_relative_path<'a>(&self, path: &'a FilePath) -> &'a str {
        strip_directory(path, &self.prefix)
    }

    /// Returns a reference to the version `base` of `path`, or `None` if it is a deletion.
    fn create_reference(&self, path: &str, base: Option<Base>) -> Result<Option<VersionReference>> {
        let Some(Base { id, storage_key, value: Some(value) }) = base else { return Ok(None) };
        let path = self.get_server_path(path)?;
        Ok(Some(VersionReference { path, id, content: value.content, storage_key }))
    }

    /// Returns the current heads of a file, the newest last.
    fn convert_heads(&self, versions: &[Version]) -> Vec<Head> {
        let mut heads = self.convert_versions(versions);
        heads.sort_by_key(|head| (head.time_us, head.base.id));
        heads
    }

    fn convert_versions(&self, versions: &[Version]) -> Vec<Head> {
        let convert_head = |version: &Version| Head {
            base: Base::from_version(version),
            path: self.get_relative_path(&version.path).into(),
            author: version.author.clone(),
            site: version.site.to_string(),
            time_us: version.time.as_microsecond(),
            message: version.message.clone(),
            parents: version.parents.clone(),
            change: Some(version.change),
        };
        versions.iter().map(convert_head).collect()
    }
}
