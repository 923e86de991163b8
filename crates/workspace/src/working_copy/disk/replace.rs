//! Adding, replacing and removing one working file, without losing a write of another program.
//!
//! The old file is hashed first, whatever its metadata says, and must have no writer. Where the
//! file system can, it is then moved out of the tree atomically, checked again, and moved back if a
//! program opened or wrote it in between. If a writer cannot be ruled out, it is kept in `replaced_files`.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use deltastore_client::{FileStat, Result, remove_temporary_file};
use deltastore_model::api::CHUNK_BYTES;

use super::platform::Directory;
use crate::names::{STATE_DIRECTORY, create_temporary_name};
use crate::paths::{join_path, split_path};
use crate::state::file::FileMode;
use crate::working_copy::disk::inspect::hash_file;
use crate::working_copy::disk::{Disk, platform};
use crate::working_copy::{LocalFile, WorkingCopy};

/// `PATH_MAX` of Linux, which refuses a target of this length.
const LINK_TARGET_BYTES_MAX: u64 = 4096;

/// The download of a file of up to this size always creates its output anew.
const LINKED_BYTES_MAX: u64 = CHUNK_BYTES;

/// A temporary file in its final form. Dropping it removes whatever has its path then.
pub struct StagedFile {
    path: PathBuf,
    mode: FileMode,
    stat: FileStat,
    /// Whether it is added by a hard link. A kill may leave both names, so no download may resume at `path`.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))]
    is_linked: bool,
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        if !self.path.as_os_str().is_empty() {
            remove_temporary_file(&self.path);
        }
    }
}

impl StagedFile {
    /// Gives `mode` to the regular temporary file `path`.
    pub fn create(path: PathBuf, mode: FileMode) -> io::Result<Self> {
        let mut staged = Self { path, mode, stat: FileStat::default(), is_linked: false };
        if mode == FileMode::SymbolicLink {
            staged.rename_aside()?;
            let mut target = Vec::new();
            File::open(&staged.path)?.take(LINK_TARGET_BYTES_MAX).read_to_end(&mut target)?;
            fs::remove_file(&staged.path)?;
            platform::create_link(&target, &staged.path)?;
            staged.stat = FileStat::from_path(&staged.path)?;
            return Ok(staged);
        }
        let file = File::options().write(true).open(&staged.path)?;
        if mode == FileMode::Executable {
            platform::set_executable(&file)?;
        }
        // With a time in the previous tick of the file system's clock, a write within the current
        // tick changes it too. 100 ns is the unit of Windows; a coarser unit rounds down.
        file.set_modified(file.metadata()?.modified()? - Duration::from_nanos(100))?;
        platform::mark_unread(&file);
        platform::start_writeback(&file);
        staged.stat = FileStat::from_file(&file)?;
        Ok(staged)
    }

    /// Stages and syncs a copy of the file or the symbolic link `source` at `path`.
    pub fn create_copy(source: &Path, path: PathBuf, mode: FileMode) -> io::Result<Self> {
        let _ = fs::remove_file(&path);
        let mut output = File::create_new(&path)?;
        let copied = match source.is_symlink() {
            true => platform::read_link(source).and_then(|t| io::copy(&mut &t[..], &mut output)),
            false => File::open(source).and_then(|mut input| io::copy(&mut input, &mut output)),
        };
        drop(output);
        let staged = copied.and(Self::create(path, mode))?;
        staged.sync_content().map(|()| staged)
    }

    /// Makes a small file cheaper to add beside many others.
    pub fn prefer_link(mut self) -> Self {
        self.is_linked = self.stat.size <= LINKED_BYTES_MAX;
        self
    }

    /// Leaves the path of the download, where a later download would write through a link.
    fn rename_aside(&mut self) -> io::Result<()> {
        let path = self.path.with_extension("staged");
        if path != self.path {
            fs::rename(&self.path, &path)?;
            self.path = path;
        }
        Ok(())
    }

    /// Makes the content and the mode durable.
    pub fn sync_content(&self) -> io::Result<()> {
        match self.path.parent().filter(|_| self.mode == FileMode::SymbolicLink) {
            Some(directory) => Directory::open(directory)?.sync_entries(),
            None => File::options().write(true).open(&self.path)?.sync_all(),
        }
    }
}

fn create_change_error() -> io::Error {
    io::Error::other("it changed while the command ran, or without a new timestamp; it is kept")
}

/// Opens the regular file `path`, and fails if a program has it open for writing. Also returns whether
/// it may have a writer that cannot be seen.
fn open_without_writer(path: &Path) -> io::Result<(File, bool)> {
    let file = File::open(path)?;
    let has_writer = platform::has_writer(path, &file);
    if has_writer == Some(true) {
        let message = "another program has it open for writing; close it there and try again";
        return Err(io::Error::new(io::ErrorKind::ResourceBusy, message));
    }
    Ok((file, has_writer.is_none()))
}

/// Fails unless `path` has the content and the metadata of `expected`, and no known writer. Returns
/// whether it may have another.
fn verify_file(path: &Path, expected: &LocalFile) -> io::Result<bool> {
    let mut may_have_writer = false;
    let has_stat = || FileStat::from_path(path).map(|stat| stat.has_no_write_since(&expected.stat));
    // The target of a symbolic link is immutable.
    let is_unchanged = has_stat()?
        && (path.is_symlink() || {
            let hash = hash_file(&open_without_writer(path)?.0, expected.stat.size)?;
            may_have_writer = open_without_writer(path)?.1;
            hash == expected.value.content.hash && has_stat()?
        });
    // Windows neither replaces nor removes a read-only file.
    if cfg!(windows) && is_unchanged {
        platform::set_read_only(path, false, 0)?;
    }
    is_unchanged.then_some(may_have_writer).ok_or_else(create_change_error)
}

/// Fails if `expected`, which was moved to `path`, was written or opened since `verify_file`.
fn verify_moved_file(path: &Path, expected: &LocalFile) -> io::Result<()> {
    if !path.is_symlink() {
        open_without_writer(path)?;
    }
    // FAT derives the inode number from the directory entry, so a move may change it.
    let stat = FileStat { inode: expected.stat.inode, ..FileStat::from_path(path)? };
    stat.is_same_after_rename(&expected.stat).then_some(()).ok_or_else(create_change_error)
}

/// Makes the move of a file from `directory` to `moved_path` durable, if a power loss could otherwise bring
/// it back with the bytes of another file. The final sync of `directory` reports any failure.
fn prepare_unlink(directory: &Directory, moved_path: &Path) {
    if platform::reuses_blocks_early(moved_path) {
        let _ = directory.sync_entries();
    }
}

/// Unlinks the file `path` in place. Where `prepare_unlink` is needed, an open descriptor keeps its blocks
/// allocated until the removal is durable.
fn remove_entry((directory, name): (&Directory, &str), path: &Path) -> io::Result<()> {
    let needs_sync = platform::reuses_blocks_early(path) && !path.is_symlink();
    let file = needs_sync.then(|| File::open(path)).transpose()?;
    directory.remove_file(name)?;
    if file.is_some() {
        let _ = directory.sync_entries();
    }
    Ok(())
}

/// Replaces `expected`, which is at `path`, and keeps it at `replaced_path` if the volume can.
fn replace_entry(
    (directory, name): (&Directory, &str),
    staged: &mut StagedFile,
    (path, expected): (&Path, &LocalFile),
    replaced_path: Option<PathBuf>,
) -> io::Result<()> {
    if !directory.try_exchange_file(name, &staged.path)? {
        let link = replaced_path.filter(|link| fs::hard_link(path, link).is_ok());
        let result = directory.replace_file(name, &staged.path);
        return result.inspect_err(|_| _ = link.map(fs::remove_file));
    }
    prepare_unlink(directory, &staged.path);
    verify_moved_file(&staged.path, expected).or_else(|error| {
        directory.replace_file(name, &std::mem::take(&mut staged.path)).and(Err(error))
    })?;
    let _ = replaced_path.map(|replaced_path| fs::rename(&staged.path, replaced_path));
    Ok(())
}

fn crosses_volumes(result: &io::Result<()>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::CrossesDevices)
}

impl Disk {
    /// Like `verify_file`. Returns where to keep the file, if it may have a writer or is still needed.
    fn prepare_replacement(
        &self,
        path: &Path,
        expected: &LocalFile,
    ) -> io::Result<Option<PathBuf>> {
        Ok(match verify_file(path, expected)? {
            true => self.reserve_replaced_path(expected),
            false => self.kept_paths.lock().remove(&expected.value.content.hash),
        })
    }

    fn install_entry(
        &self,
        (directory, name): (&Directory, &str),
        location: &str,
        staged: &mut StagedFile,
        expected: Option<&LocalFile>,
    ) -> io::Result<()> {
        let (log, inode, path) = (&self.write_log, staged.stat.inode, self.get_path(location));
        let Some(expected) = expected else {
            let add_file = || {
                #[cfg(target_os = "linux")]
                if staged.is_linked {
                    return directory.add_file_concurrently(name, &staged.path);
                }
                directory.add_file(name, &staged.path)
            };
            log.record_move(location, &staged.path, inode, add_file)?;
            staged.path.clear();
            return Ok(());
        };
        // Only an exchange puts the old file at the staged path.
        if cfg!(unix) {
            staged.rename_aside()?;
        }
        let replaced_path = self.prepare_replacement(&path, expected)?;
        log.record_move(location, &staged.path.clone(), inode, || {
            replace_entry((directory, name), staged, (&path, expected), replaced_path)
        })
    }

    fn get_temporary_path(&self, location: &str) -> PathBuf {
        self.root.join(STATE_DIRECTORY).join(create_temporary_name(location))
    }

    /// Returns where the file `location` is staged if it is not on the volume of the state.
    fn get_sibling_path(&self, location: &str) -> PathBuf {
        self.get_path(&join_path(split_path(location).0, &create_temporary_name(location)))
    }

    /// Removes what an interrupted `install_file` of `location` left in its directory.
    pub fn remove_staged_siblings(&self, location: &str) {
        let path = self.get_sibling_path(location);
        for path in [path.with_extension("staged"), path] {
            if path.symlink_metadata().is_ok() {
                self.write_log.record_abandonment(&path);
                let _ = fs::remove_file(path);
            }
        }
    }

    /// Moves the synced file `staged` to `location`, where there must be the file `expected`, or
    /// none. Returns metadata that any later write changes.
    pub fn install_file(
        &self,
        staged: StagedFile,
        location: &str,
        expected: Option<&LocalFile>,
    ) -> Result<Option<FileStat>> {
        self.change_entry(location, |directory, _| {
            Ok(self.install_in(directory, staged, location, expected))
        })?
    }

    /// Like `install_file`, with the directory of `location`.
    pub(super) fn install_in(
        &self,
        directory: &Directory,
        mut staged: StagedFile,
        location: &str,
        expected: Option<&LocalFile>,
    ) -> Result<Option<FileStat>> {
        let (path, expected) = (self.get_path(location), expected.filter(|e| !e.is_directory()));
        let entry = (directory, split_path(location).1);
        let mut install = || {
            let result = self.install_entry(entry, location, &mut staged, expected);
            if !crosses_volumes(&result) {
                return result;
            }
            let sibling_path = self.get_sibling_path(location);
            staged = StagedFile::create_copy(&staged.path, sibling_path, staged.mode)?;
            self.install_entry(entry, location, &mut staged, expected)
        };
        install().map_err(|error| self.describe_error(location, error))?;
        let stat = FileStat::from_path(&path).ok();
        let stat = stat.map(|stat| FileStat { is_unread: staged.stat.is_unread, ..stat });
        Ok(stat.filter(|stat| stat.is_same_after_rename(&staged.stat)))
    }

    /// Removes `expected` from the tree, and deletes it unless it has a `retained_path`.
    pub fn remove_verified_file(
        &self,
        expected: &LocalFile,
        retained_path: Option<&Path>,
    ) -> Result<()> {
        if expected.is_directory() {
            return Ok(());
        }
        let (location, temporary_path) =
            (&expected.location, &self.get_temporary_path(&expected.location));
        let (path, moved_path) = (self.get_path(location), retained_path.unwrap_or(temporary_path));
        self.change_entry(location, |directory, name| {
            let replaced_path = self.prepare_replacement(&path, expected)?;
            let result =
                self.write_log.record_removal(location, moved_path, expected.stat.inode, || {
                    directory.move_file_out(name, moved_path)?;
                    prepare_unlink(directory, moved_path);
                    verify_moved_file(moved_path, expected)
                        .or_else(|error| directory.add_file(name, moved_path).and(Err(error)))
                });
            if crosses_volumes(&result) {
                if let Some(retained_path) = retained_path {
                    let copy =
                        StagedFile::create_copy(&path, temporary_path.clone(), FileMode::Regular)?;
                    fs::rename(&copy.path, retained_path)?;
                    verify_file(&path, expected)?;
                }
                let is_kept = |path: PathBuf| directory.move_file_out(name, &path).is_ok();
                return match replaced_path.is_some_and(is_kept) {
                    true => Ok(()),
                    false => remove_entry((directory, name), &path),
                };
            }
            result?;
            // The file has left the tree. After an error, the state would take it for deleted by the user.
            let _ = replaced_path.map(|replaced_path| match retained_path {
                Some(retained_path) => fs::hard_link(retained_path, replaced_path),
                None => fs::rename(temporary_path, replaced_path),
            });
            let _ = fs::remove_file(temporary_path);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use deltastore_model::ContentHash;

    use super::super::tests::create_tree;
    use super::*;
    use crate::FileValue;

    fn stage_text(tree: &Disk, text: &str) -> StagedFile {
        let path = tree.root.join(STATE_DIRECTORY).join("download");
        fs::write(&path, text).unwrap();
        StagedFile::create(path, FileMode::Regular).unwrap()
    }

    /// Returns the file `a` as an inspection that found `text` and `stat` describes it.
    fn describe_file(text: &str, stat: FileStat) -> LocalFile {
        let hash = ContentHash::compute(text.as_bytes());
        let value = FileValue::new(hash, stat.size, &Default::default());
        LocalFile { location: "a".into(), value, stat, is_stat_reliable: true }
    }

    fn assert_file_is_kept(tree: &Disk, expected: &LocalFile, text: &str) {
        assert!(tree.install_file(stage_text(tree, "second"), "a", Some(expected)).is_err());
        assert!(tree.install_file(stage_text(tree, "second"), "a", None).is_err());
        assert!(tree.remove_file(expected).is_err());
        assert_eq!(fs::read_to_string(tree.get_path("a")).unwrap(), text);
    }

    #[test]
    fn a_write_after_the_inspection_is_kept_whether_or_not_it_changes_the_metadata() {
        let (_directory, tree) = create_tree();
        let stat = tree.install_file(stage_text(&tree, "first"), "a", None).unwrap().unwrap();
        fs::write(tree.get_path("a"), "edit!").unwrap();
        for stat in [stat, FileStat::from_path(&tree.get_path("a")).unwrap()] {
            assert_file_is_kept(&tree, &describe_file("first", stat), "edit!");
        }
    }

    #[cfg(any(target_os = "linux", windows))]
    #[test]
    fn a_file_that_is_open_for_writing_is_kept() {
        let (_directory, tree) = create_tree();
        let stat = tree.install_file(stage_text(&tree, "first"), "a", None).unwrap().unwrap();
        let _writer = File::options().write(true).open(tree.get_path("a")).unwrap();
        assert_file_is_kept(&tree, &describe_file("first", stat), "first");
        assert!(verify_moved_file(&tree.get_path("a"), &describe_file("first", stat)).is_err());
    }

    #[cfg(unix)]
    #[test]
    fn a_symbolic_link_that_appears_after_planning_is_not_followed() {
        let (directory, tree) = create_tree();
        let location =
            crate::working_copy::locator::Locator::new(&tree).reserve_file("art/a").unwrap();
        fs::remove_dir(tree.get_path("art")).unwrap();
        std::os::unix::fs::symlink(directory.path(), tree.get_path("art")).unwrap();
        assert!(tree.install_file(stage_text(&tree, "content"), &location, None).is_err());
        assert!(!directory.path().join("a").exists());
    }
}
