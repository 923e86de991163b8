//! `WorkingCopy` on a file system.

mod durability;
pub(crate) mod inspect;
pub(crate) mod platform;
mod read_watch;
pub(crate) mod replace;
mod replaced_files;
mod respell;
mod volume;
pub(crate) mod write_log;

use std::collections::{HashMap, HashSet};
use std::fs::{DirEntry, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::{fs, io};

use deltastore_client::{Error, FileStat, Result, UploadInput};
use deltastore_model::{ContentHash, fold_path};
use parking_lot::Mutex;

use self::platform::{Capabilities, Directory};
use crate::names::{STATE_DIRECTORY, is_marker};
use crate::paths::{join_path, list_ancestors, split_path};
use crate::report::LateWrite;
use crate::state::PendingSync;
use crate::state::file::{FileMode, FileState};
use crate::working_copy::disk::inspect::Clock;
use crate::working_copy::disk::replace::StagedFile;
use crate::working_copy::disk::replaced_files::Usage;
use crate::working_copy::disk::volume::Volume;
use crate::working_copy::disk::write_log::WriteLog;
use crate::working_copy::{
    Entry, Hasher, Installation, Kind, LocalFile, ReadWatch, WorkingCopy, map_in_parallel,
    sync_ancestors,
};

/// One thread adds at most this many files through one handle of their directory.
const GROUP_FILE_COUNT_MAX: usize = 32;

/// Fewer files are installed by too few threads to contend.
const LINKED_FILE_COUNT_MIN: usize = 8 * GROUP_FILE_COUNT_MAX;

pub struct Disk {
    root: PathBuf,
    directory: Directory,
    capabilities_by_volume: Mutex<HashMap<u64, Capabilities>>,
    volumes: Mutex<HashMap<u64, Volume>>,
    /// What `reserve_replaced_path` has granted.
    replaced_usage: Mutex<Usage>,
    /// The arguments of `keep_replaced_file`.
    kept_paths: Mutex<HashMap<ContentHash, PathBuf>>,
    clock: Clock,
    write_log: WriteLog,
}

/// Returns whether `error` means that this user cannot write the file.
pub fn is_write_denied(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem)
}

fn convert_entry(entry: io::Result<DirEntry>, volume: Volume) -> io::Result<Entry> {
    let entry = entry?;
    let file_type = entry.file_type()?;
    let kind = match (file_type.is_file() || file_type.is_symlink(), file_type.is_dir()) {
        (true, _) => Kind::File,
        (_, true) => Kind::Directory,
        _ => Kind::Special,
    };
    Ok(Entry {
        name: entry.file_name(),
        kind,
        is_link: file_type.is_symlink(),
        has_change_time: volume.has_change_time,
        handle: volume.is_local.then_some(entry),
    })
}

impl Disk {
    pub fn open(root: &Path) -> Result<Self> {
        Ok(Self {
            root: root.into(),
            directory: Directory::open(root).map_err(|error| Error::from_io(root, error))?,
            capabilities_by_volume: Mutex::default(),
            volumes: Mutex::default(),
            replaced_usage: Mutex::default(),
            kept_paths: Mutex::default(),
            clock: Clock::new(root.join(STATE_DIRECTORY).join("clock")),
            write_log: WriteLog::new(root),
        })
    }

    fn get_capabilities(&self, directory: &Path) -> io::Result<Capabilities> {
        let volume_id = platform::get_volume_id(directory)?;
        let mut known = self.capabilities_by_volume.lock();
        if let Some(&capabilities) = known.get(&volume_id) {
            return Ok(capabilities);
        }
        let capabilities = platform::probe_volume(&self.get_probe_path(directory, volume_id)?)?;
        Ok(*known.entry(volume_id).or_insert(capabilities))
    }

    /// Returns `mode`, or `FileMode::Regular` if the volume of `location` is known to lack it.
    fn get_storable_mode(&self, location: &str, mode: FileMode) -> FileMode {
        let get_capabilities =
            || self.get_capabilities(&self.get_path(split_path(location).0)).ok();
        let is_storable = match mode {
            FileMode::Regular => true,
            FileMode::Executable => get_capabilities().is_none_or(|c| c.has_executable_bit),
            FileMode::SymbolicLink => get_capabilities().is_none_or(|c| c.has_symbolic_links),
        };
        if is_storable { mode } else { FileMode::Regular }
    }

    /// Calls `change` with the directory and the name of `location`, following no symbolic link.
    fn change_entry<T>(
        &self,
        location: &str,
        change: impl FnOnce(&Directory, &str) -> io::Result<T>,
    ) -> Result<T> {
        let (directory_location, name) = split_path(location);
        let apply_change = |directory: Option<Directory>| {
            change(directory.as_ref().unwrap_or(&self.directory), name)
        };
        let result = self.open_directory(directory_location).and_then(apply_change);
        result.map_err(|error| self.describe_error(location, error))
    }

    /// Opens the directory `location`, following no symbolic link. It returns `None` for the root.
    fn open_directory(&self, location: &str) -> io::Result<Option<Directory>> {
        location.split_terminator('/').try_fold(None, |parent: Option<Directory>, segment| {
            parent.as_ref().unwrap_or(&self.directory).open_child(segment).map(Some)
        })
    }

    /// Renames the file or the directory `source` to `location`, which must not exist.
    fn move_entry(&self, source: &str, location: &str) -> Result<()> {
        let path = self.get_path(source);
        self.change_entry(location, |directory, name| directory.add_file(name, &path))
    }
}

impl WorkingCopy for Disk {
    fn get_root(&self) -> &Path {
        &self.root
    }

    fn get_read_watch(&self) -> Option<&dyn ReadWatch> {
        Some(self)
    }

    fn list_directory(&self, location: &str) -> Result<Vec<Entry>> {
        let path = self.get_path(location);
        self.get_volume(&path)
            .and_then(|volume| fs::read_dir(path)?.map(|e| convert_entry(e, volume)).collect())
            .map_err(|error| self.describe_error(location, error))
    }

    fn is_empty_directory(&self, location: &str) -> bool {
        fs::read_dir(self.get_path(location)).is_ok_and(|mut entries| entries.next().is_none())
    }

    fn is_root_or_mount_point(&self, location: &str) -> bool {
        let get_volume_id = |location| platform::get_volume_id(&self.get_path(location)).ok();
        location.is_empty() || get_volume_id(location) != get_volume_id(split_path(location).0)
    }

    #[cfg(unix)]
    fn grant_entry_access(&self, location: &str) -> Result<bool> {
        self.change_entry(location, Directory::grant_child_access)
    }

    fn remove_directory(&self, location: &str) -> Result<()> {
        self.change_entry(location, Directory::remove_child)
    }

    fn is_current_directory(&self, location: &str) -> bool {
        fs::canonicalize(".").is_ok_and(|path| path == self.get_path(location))
    }

    fn has_entry(&self, location: &str) -> bool {
        self.get_path(location).symlink_metadata().is_ok()
    }

    fn read_stat(&self, location: &str, entry: &Entry) -> Result<Option<FileStat>> {
        let get_path = || self.get_path(location).join(&entry.name);
        match entry
            .handle
            .as_ref()
            .map_or_else(|| FileStat::from_path(&get_path()), FileStat::from_entry)
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(|error| Error::from_io(&get_path(), error)),
        }
    }

    fn may_hide_write(&self, directory: &str, name: &str) -> bool {
        cfg!(windows) && platform::may_hide_write(&self.get_path(&join_path(directory, name)))
    }

    fn is_open_for_writing(&self, location: &str) -> bool {
        let path = self.get_path(location);
        !path.is_symlink()
            && File::open(&path).map_or_else(
                |error| Error::from_io(&path, error).is_file_busy(),
                |file| platform::has_writer(&path, &file) == Some(true),
            )
    }

    fn has_unfinished_write(&self, location: &str) -> bool {
        let path = self.get_path(location);
        self.is_open_for_writing(location)
            && !File::open(&path)
                .is_ok_and(|file| platform::has_mapping(&path, &file) == Some(true))
    }

    fn create_upload_input(&self, location: &str) -> Result<UploadInput> {
        let path = self.get_path(location);
        if path.is_symlink() {
            let target =
                platform::read_link(&path).map_err(|error| Error::from_io(&path, error))?;
            Ok(UploadInput::Bytes(target.into()))
        } else if is_marker(location) && !path.exists() {
            Ok(UploadInput::Bytes(Default::default()))
        } else {
            Ok(UploadInput::File(path))
        }
    }

    fn inspect_file(
        &self,
        location: String,
        file: &FileState,
        hasher: Option<Hasher>,
    ) -> Result<LocalFile> {
        self.read_value(location, file, hasher)
    }

    fn read_file(&self, location: &str, size_max: u64) -> Result<Vec<u8>> {
        let (path, mut bytes) = (self.get_path(location), Vec::new());
        let mut read_bytes = || {
            if !path.symlink_metadata()?.is_file() {
                return Err(io::Error::other("it must be a regular file"));
            }
            match File::open(&path)?.take(size_max.saturating_add(1)).read_to_end(&mut bytes)? {
                size if size as u64 <= size_max => Ok(()),
                _ => Err(io::Error::other(format!("it must have at most {size_max} bytes"))),
            }
        };
        read_bytes().map_err(|error| Error::from_io(&path, error)).map(|()| bytes)
    }

    fn create_directory(&self, location: &str) -> Result<()> {
        self.change_entry(location, Directory::create_child)
    }

    fn respell_entries(&self, locations: &[String], name: &str) -> Result<()> {
        self.rename_entries(locations, name)
    }

    fn touch_file(&self, location: &str) {
        let _ = self.change_entry(location, Directory::touch_child);
    }

    fn move_file(&self, source: &LocalFile, location: &str) -> Result<Option<FileStat>> {
        let path = self.get_path(&source.location);
        let is_unchanged = FileStat::from_path(&path).is_ok_and(|stat| stat == source.stat);
        let result = self.write_log.record_move(location, &path, source.stat.inode, || {
            self.move_entry(&source.location, location)
        });
        match result {
            Err(Error::Io { source: error, .. })
                if error.kind() == io::ErrorKind::CrossesDevices =>
            {
                self.copy_file(source, location, None)?;
                sync_ancestors(self, [fold_path(location).as_str()].into_iter())?;
                return self.remove_file(source).map(|()| None);
            }
            result => result?,
        }
        self.write_log.record_completion(&source.location);
        let stat = FileStat::from_path(&self.get_path(location)).ok();
        Ok(stat.filter(|stat| {
            is_unchanged && source.is_stat_reliable && stat.is_same_after_rename(&source.stat)
        }))
    }

    fn copy_file(
        &self,
        source: &LocalFile,
        location: &str,
        expected: Option<&LocalFile>,
    ) -> Result<()> {
        let mode = self.get_storable_mode(location, source.value.mode);
        let temporary_path = self.root.join(STATE_DIRECTORY).join("copy");
        let staged =
            StagedFile::create_copy(&self.get_path(&source.location), temporary_path, mode)
                .map_err(|error| self.describe_error(&source.location, error))?;
        self.install_file(staged, location, expected).map(drop)
    }

    fn remove_file(&self, expected: &LocalFile) -> Result<()> {
        self.remove_verified_file(expected, None)
    }

    fn retain_file(&self, expected: &LocalFile, location: &str) -> Result<()> {
        self.create_temporary_directory(&self.get_path(split_path(location).0))?;
        self.remove_verified_file(expected, Some(&self.get_path(location)))
    }

    fn set_read_only(&self, location: &str, is_read_only: bool) -> io::Result<Option<FileStat>> {
        let path = self.get_path(location);
        let write_bits = match is_read_only {
            true => 0,
            false => {
                self.get_capabilities(&self.get_path(split_path(location).0))
                    .unwrap_or_default()
                    .write_bits
            }
        };
        platform::set_read_only(&path, is_read_only, write_bits)?
            .then(|| FileStat::from_path(&path))
            .transpose()
    }

    fn create_temporary_directory(&self, directory: &Path) -> Result<()> {
        fs::create_dir_all(directory).map_err(|error| Error::from_io(directory, error))
    }

    fn write_temporary_file(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        fs::write(path, bytes).map_err(|error| Error::from_io(path, error))
    }

    fn remove_temporary_directory(&self, directory: &Path) {
        let _ = fs::remove_dir_all(directory);
    }

    /// A rename may reach the disk before the bytes of the renamed file. After a power loss, the
    /// truncated working file would look like an edit, and the next save would store it.
    fn install_files(
        &self,
        installations: &[&Installation],
        intentions: &PendingSync,
    ) -> Vec<Result<Option<FileStat>>> {
        let staged = map_in_parallel(installations.to_vec(), |installation| {
            let Installation { temporary_path, location, mode, .. } = installation;
            let staged =
                StagedFile::create(temporary_path.clone(), self.get_storable_mode(location, *mode));
            let prefers_link = installations.len() >= LINKED_FILE_COUNT_MIN;
            (installation, if prefers_link { staged.map(StagedFile::prefer_link) } else { staged })
        });
        let synced = durability::map_syncs(staged, |(installation, staged)| {
            (installation, staged.and_then(|staged| staged.sync_content().map(|()| staged)))
        });
        if let Err(error) = intentions.wait_until_durable() {
            return vec![Err(error); installations.len()];
        }
        // Opening a deep directory costs more than adding a small file to it.
        let (mut groups, mut open_groups) = (Vec::<Vec<_>>::new(), HashMap::new());
        for (index, (installation, staged)) in synced.into_iter().enumerate() {
            let directory = split_path(&installation.location).0;
            let shared = open_groups.get(directory).copied().filter(|&group: &usize| {
                installation.expected.is_none() && groups[group].len() < GROUP_FILE_COUNT_MAX
            });
            let group = shared.unwrap_or_else(|| {
                groups.push(Vec::new());
                open_groups.insert(directory, groups.len() - 1);
                groups.len() - 1
            });
            groups[group].push((index, installation, staged));
        }
        let install_group = |group: Vec<(usize, &Installation, io::Result<StagedFile>)>| {
            let directory = self.open_directory(split_path(&group[0].1.location).0);
            let install = |(index, Installation { location, expected, .. }, staged): (_, &_, _)| {
                let result = match (staged, &directory) {
                    (Err(error), _) => Err(self.describe_error(location, error)),
                    (Ok(staged), Ok(directory)) => {
                        let directory = directory.as_ref().unwrap_or(&self.directory);
                        self.install_in(directory, staged, location, expected.as_ref())
                    }
                    (Ok(staged), Err(_)) => self.install_file(staged, location, expected.as_ref()),
                };
                (index, result)
            };
            Vec::from_iter(group.into_iter().map(install))
        };
        let mut results =
            Vec::from_iter(map_in_parallel(groups, install_group).into_iter().flatten());
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    fn sync_directories(&self, locations: Vec<String>) -> Result<()> {
        let sync_directory = |location: String| match Directory::open(&self.get_path(&location)) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
            directory => directory
                .and_then(|directory| directory.sync_entries())
                .map_err(|error| self.describe_error(&location, error)),
        };
        durability::map_syncs(locations, sync_directory).into_iter().collect()
    }

    fn flush_files(&self, locations: Vec<&str>) {
        let directories = list_ancestors(locations.iter().copied());
        let flush_file = |location| {
            // Windows flushes only a handle with write access.
            let (path, mut options) = (self.get_path(location), File::options());
            if path.symlink_metadata().is_ok_and(|metadata| metadata.is_file()) {
                let _ = options.read(true).write(cfg!(windows)).open(path).map(|f| f.sync_all());
            }
        };
        durability::map_syncs(locations, flush_file);
        let _ = self.sync_directories(directories.into_iter().map(String::from).collect());
    }

    fn keep_replaced_file(&self, hash: ContentHash, path: PathBuf) {
        self.kept_paths.lock().insert(hash, path);
    }

    fn find_late_writes(&self) -> Vec<LateWrite> {
        self.check_replaced_files()
    }

    fn clear_write_log(&self) {
        self.write_log.clear_records();
    }

    fn read_write_log(&self) -> HashSet<String> {
        self.write_log.list_written_locations()
    }

    fn recover_files(&self, locations: &[String]) -> Result<()> {
        locations.iter().for_each(|location| self.remove_staged_siblings(location));
        self.complete_rename()
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::working_copy::locator::Locator;

    pub fn create_tree() -> (tempfile::TempDir, Disk) {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir_all(directory.path().join("root").join(STATE_DIRECTORY)).unwrap();
        let tree = Disk::open(&directory.path().join("root")).unwrap();
        (directory, tree)
    }

    /// A known issue. The recorded metadata stands for a program that restores every timestamp.
    #[test]
    #[should_panic(expected = "the edit is missed")]
    fn an_edit_that_restores_the_change_time_is_found() {
        let (_directory, tree) = create_tree();
        let inspect_text = |text: &str| {
            fs::write(tree.get_path("a"), text).unwrap();
            tree.inspect_file("a".into(), &FileState::default(), None).unwrap()
        };
        let (old, new) = (inspect_text("old"), inspect_text("new"));
        let base = Some(crate::state::file::Base { value: Some(old.value), ..Default::default() });
        let file = FileState { base, stat: Some(new.stat), ..FileState::create_untracked("a") };
        let local = tree.inspect_file("a".into(), &file, None).unwrap();
        assert!(local.value == new.value, "the edit is missed");
    }

    #[test]
    fn directories_that_differ_in_case_are_one() {
        let (_directory, tree) = create_tree();
        assert_eq!(Locator::new(&tree).reserve_file("Art/E\u{301}/a").unwrap(), "Art/E\u{301}/a");
        assert_eq!(Locator::new(&tree).reserve_file("ART/\u{e9}/B").unwrap(), "Art/E\u{301}/B");
    }

    #[test]
    fn no_path_reaches_a_state_directory_or_a_git_repository() {
        let (_directory, tree) = create_tree();
        let paths = [".deltastore/state", "a/.DeltaStore/state", ".delta\u{17f}tore/lock"];
        for path in paths.into_iter().chain([".Git/hooks/pre-commit", "a/.git"]) {
            assert!(Locator::new(&tree).reserve_file(path).is_err(), "{path:?}");
        }
        assert_eq!(fs::read_dir(tree.get_root()).unwrap().count(), 1);
    }
}
