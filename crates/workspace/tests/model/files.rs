//! Working files, whose names are case-sensitive, and a state in memory.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::io;
use std::mem::take;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use deltastore_client::{FileStat, Result, UploadInput};
use deltastore_workspace::{
    DIRECTORY_MARKER, Entry, FileMode, FileState, FileValue, Hasher, Installation, Kind, LocalFile,
    PageFile, PendingSync, StateFile, WorkingCopy,
};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::faults::{Injector, create_error};

/// A program is still writing a file that ends with this line.
pub const UNFINISHED_LINE: &str = "unfinished\n";

pub type Contents = BTreeMap<String, String>;

#[derive(Default)]
struct Tree {
    files: BTreeMap<String, (String, FileStat)>,
    directories: BTreeSet<String>,
    read_only_paths: BTreeSet<String>,
    temporary_files: HashMap<PathBuf, String>,
    written_locations: HashSet<String>,
    write_count: u64,
}

fn get_directory(location: &str) -> &str {
    location.rsplit_once('/').map_or("", |(directory, _)| directory)
}

impl Tree {
    fn put_file(&mut self, location: &str, text: String) -> FileStat {
        self.write_count += 1;
        let stat =
            FileStat { size: text.len() as u64, inode: self.write_count, ..FileStat::default() };
        self.files.insert(location.into(), (text, stat));
        stat
    }

    fn check_file(&self, location: &str, expected: Option<&LocalFile>) -> Result<()> {
        let (stat, directory) =
            (self.files.get(location).map(|(_, stat)| *stat), get_directory(location));
        let is_expected = stat == expected.map(|local| local.stat)
            && (directory.is_empty() || self.directories.contains(directory));
        is_expected.then_some(()).ok_or_else(|| create_error("unexpected file"))
    }

    fn add_file(
        &mut self,
        location: &str,
        expected: Option<&LocalFile>,
        text: String,
    ) -> Result<Option<FileStat>> {
        self.check_file(location, expected)?;
        self.written_locations.insert(location.into());
        self.read_only_paths.remove(location);
        Ok(Some(self.put_file(location, text)))
    }

    fn take_file(&mut self, expected: &LocalFile) -> Result<String> {
        self.check_file(&expected.location, Some(expected))?;
        self.written_locations.insert(expected.location.clone());
        Ok(self.files.remove(&expected.location).unwrap().0)
    }
}

pub struct MemoryFiles {
    root: PathBuf,
    /// The detector of stale edits reads real files, so it gets copies there.
    directory: TempDir,
    pub injector: Arc<Injector>,
    tree: Mutex<Tree>,
    state: Mutex<Vec<u8>>,
    pages: Mutex<HashMap<u64, Arc<MemoryPages>>>,
}

impl MemoryFiles {
    pub fn new(name: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let root = directory.path().join(name);
        Self {
            root,
            directory,
            injector: Arc::default(),
            tree: Mutex::default(),
            state: Mutex::default(),
            pages: Mutex::default(),
        }
    }

    pub fn read_contents(&self) -> Contents {
        self.tree
            .lock()
            .files
            .iter()
            .map(|(path, (text, _))| (path.clone(), text.clone()))
            .collect()
    }

    pub fn read_folded_contents(&self) -> Contents {
        self.read_contents().into_iter().map(|(path, text)| (path.to_lowercase(), text)).collect()
    }

    pub fn is_read_only(&self, path: &str) -> bool {
        let tree = self.tree.lock();
        let mut locations =
            tree.files.keys().filter(|location| location.eq_ignore_ascii_case(path));
        locations.any(|location| tree.read_only_paths.contains(location))
    }

    /// Writes a file as an editor does.
    pub fn write_file(&self, path: &str, text: String) {
        let mut tree = self.tree.lock();
        tree.directories
            .extend(Some(get_directory(path).to_owned()).filter(|directory| !directory.is_empty()));
        tree.put_file(path, text);
    }

    /// Renames a file as another program does.
    pub fn rename_externally(&self, source: &str, destination: &str) {
        let (text, _) = self.tree.lock().files.remove(source).unwrap();
        self.write_file(destination, text);
    }

    fn read_text(&self, location: &str) -> Result<String> {
        self.tree
            .lock()
            .files
            .get(location)
            .map(|(text, _)| text.clone())
            .ok_or_else(|| create_error("no such file"))
    }
}

impl StateFile for MemoryFiles {
    fn get_path(&self) -> &Path {
        &self.root
    }

    /// Every few commands write pages.
    fn get_log_bytes_max(&self) -> usize {
        2000
    }

    fn read_bytes(&self) -> io::Result<Vec<u8>> {
        Ok(self.state.lock().clone())
    }

    fn write_tail(&self, offset: usize, bytes: &[u8], _: bool) -> io::Result<()> {
        self.injector.start_action().map_err(io::Error::other)?;
        self.state.lock().splice(offset.., bytes.iter().copied());
        Ok(())
    }

    fn replace_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        self.write_tail(0, bytes, true)
    }

    fn open_pages(&self, id: u64) -> io::Result<Arc<dyn PageFile>> {
        Ok(self.pages.lock().get(&id).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn create_pages(&self, id: u64) -> io::Result<Arc<dyn PageFile>> {
        Ok(self.pages.lock().entry(id).or_default().clone())
    }

    fn remove_pages(&self, is_obsolete: &dyn Fn(u64) -> bool) {
        self.pages.lock().retain(|id, _| !is_obsolete(*id));
    }
}

#[derive(Default)]
struct MemoryPages(Mutex<Vec<u8>>);

impl PageFile for MemoryPages {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.lock().len() as u64)
    }

    fn is_shared(&self) -> io::Result<bool> {
        Ok(false)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        io::Read::read_exact(&mut &self.0.lock()[offset as usize..], buffer)
    }

    fn append_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        io::Write::write_all(&mut *self.0.lock(), bytes)
    }

    fn sync_bytes(&self) -> io::Result<()> {
        Ok(())
    }
}

impl WorkingCopy for MemoryFiles {
    fn get_root(&self) -> &Path {
        &self.root
    }

    fn get_path(&self, location: &str) -> PathBuf {
        let Ok(text) = self.read_text(location) else {
            return self.root.join(location);
        };
        let path = self.directory.path().join(location.replace('/', "_"));
        std::fs::write(&path, text).map(|()| path).unwrap()
    }

    fn get_batch_file_count(&self) -> usize {
        2
    }

    fn list_directory(&self, location: &str) -> Result<Vec<Entry>> {
        let tree = self.tree.lock();
        let files = tree.files.keys().map(|path| (path, Kind::File));
        let entries = files.chain(tree.directories.iter().map(|path| (path, Kind::Directory)));
        let create_entry = |(path, kind): (&String, Kind)| Entry {
            name: path.rsplit('/').next().unwrap().into(),
            kind,
            is_link: false,
            has_change_time: true,
            handle: None,
        };
        Ok(entries.filter(|(path, _)| get_directory(path) == location).map(create_entry).collect())
    }

    fn is_empty_directory(&self, location: &str) -> bool {
        self.list_directory(location).is_ok_and(|entries| entries.is_empty())
    }

    fn is_root_or_mount_point(&self, location: &str) -> bool {
        location.is_empty()
    }

    fn is_current_directory(&self, location: &str) -> bool {
        location.is_empty()
    }

    fn has_entry(&self, location: &str) -> bool {
        let tree = self.tree.lock();
        tree.files.contains_key(location) || tree.directories.contains(location)
    }

    fn read_stat(&self, location: &str, entry: &Entry) -> Result<Option<FileStat>> {
        let path = format!("{location}/{}", entry.name.display());
        Ok(self.tree.lock().files.get(path.trim_start_matches('/')).map(|(_, stat)| *stat))
    }

    fn may_hide_write(&self, _directory: &str, _name: &str) -> bool {
        false
    }

    fn is_open_for_writing(&self, location: &str) -> bool {
        self.has_unfinished_write(location)
    }

    fn has_unfinished_write(&self, location: &str) -> bool {
        self.read_text(location).is_ok_and(|text| text.ends_with(UNFINISHED_LINE))
    }

    fn inspect_file(
        &self,
        location: String,
        file: &FileState,
        _hasher: Option<Hasher>,
    ) -> Result<LocalFile> {
        if location.ends_with(DIRECTORY_MARKER) {
            return Ok(LocalFile::create_marker(location));
        }
        let (text, stat) = self.tree.lock().files[&location].clone();
        let value = FileValue::from_bytes(text.as_bytes(), FileMode::Regular);
        assert!(
            file.stat != Some(stat) || file.get_base_value() == Some(value),
            "the recorded metadata of {location} hides an edit"
        );
        Ok(LocalFile { location, value, stat, is_stat_reliable: !text.ends_with(UNFINISHED_LINE) })
    }

    fn read_file(&self, location: &str, _size_max: u64) -> Result<Vec<u8>> {
        self.read_text(location).map(Vec::from)
    }

    fn create_upload_input(&self, location: &str) -> Result<UploadInput> {
        let text = if location.ends_with(DIRECTORY_MARKER) {
            String::new()
        } else {
            self.read_text(location)?
        };
        Ok(UploadInput::Bytes(text.into()))
    }

    fn create_directory(&self, location: &str) -> Result<()> {
        self.injector
            .start_action()
            .map(|()| _ = self.tree.lock().directories.insert(location.into()))
    }

    fn remove_directory(&self, location: &str) -> Result<()> {
        self.injector.start_action()?;
        self.is_empty_directory(location)
            .then(|| _ = self.tree.lock().directories.remove(location))
            .ok_or_else(|| create_error("not empty"))
    }

    fn respell_entries(&self, locations: &[String], name: &str) -> Result<()> {
        for old in locations.iter().filter(|location| location.rsplit('/').next() != Some(name)) {
            self.injector.start_write()?;
            let new = [&old[..old.len() - name.len()], name].concat();
            let respell = |path: String| match path.strip_prefix(old) {
                Some(rest) if rest.is_empty() || rest.starts_with('/') => new.clone() + rest,
                _ => path,
            };
            let Tree { files, directories, read_only_paths, .. } = &mut *self.tree.lock();
            *files = take(files).into_iter().map(|(path, file)| (respell(path), file)).collect();
            for paths in [directories, read_only_paths] {
                *paths = take(paths).into_iter().map(respell).collect();
            }
        }
        Ok(())
    }

    fn touch_file(&self, _location: &str) {}

    fn move_file(&self, source: &LocalFile, location: &str) -> Result<Option<FileStat>> {
        self.injector.start_write()?;
        let mut tree = self.tree.lock();
        tree.check_file(location, None)?;
        let text = tree.take_file(source)?;
        let stat = tree.add_file(location, None, text);
        if tree.read_only_paths.remove(&source.location) {
            tree.read_only_paths.insert(location.into());
        }
        stat
    }

    fn copy_file(
        &self,
        source: &LocalFile,
        location: &str,
        expected: Option<&LocalFile>,
    ) -> Result<()> {
        let text = self.injector.start_write().and_then(|()| self.read_text(&source.location))?;
        self.tree.lock().add_file(location, expected, text).map(drop)
    }

    fn remove_file(&self, expected: &LocalFile) -> Result<()> {
        if expected.is_directory() {
            return Ok(());
        }
        self.injector.start_write().and_then(|()| self.tree.lock().take_file(expected)).map(drop)
    }

    /// The tree has only working files.
    fn retain_file(&self, expected: &LocalFile, _location: &str) -> Result<()> {
        self.remove_file(expected)
    }

    fn set_read_only(&self, location: &str, is_read_only: bool) -> io::Result<Option<FileStat>> {
        self.injector.start_action().map_err(io::Error::other)?;
        let paths = &mut self.tree.lock().read_only_paths;
        let _ = if is_read_only { paths.insert(location.into()) } else { paths.remove(location) };
        Ok(None)
    }

    fn create_temporary_directory(&self, _directory: &Path) -> Result<()> {
        self.injector.start_action()
    }

    fn write_temporary_file(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        self.injector.start_write()?;
        if path.iter().any(|segment| segment == "compared") {
            std::fs::write(path, bytes).unwrap();
        }
        self.tree
            .lock()
            .temporary_files
            .insert(path.into(), String::from_utf8(bytes.into()).unwrap());
        Ok(())
    }

    fn remove_temporary_directory(&self, directory: &Path) {
        self.tree.lock().temporary_files.retain(|path, _| !path.starts_with(directory));
    }

    fn install_files(
        &self,
        installations: &[&Installation],
        _: &PendingSync,
    ) -> Vec<Result<Option<FileStat>>> {
        let install_file = |installation: &&Installation| {
            let Installation { temporary_path, location, expected, .. } = installation;
            self.injector.start_write()?;
            let mut tree = self.tree.lock();
            let text = tree
                .temporary_files
                .remove(temporary_path)
                .ok_or_else(|| create_error("no download"))?;
            tree.add_file(location, expected.as_ref(), text)
        };
        installations.iter().map(install_file).collect()
    }

    fn sync_directories(&self, _locations: Vec<String>) -> Result<()> {
        self.injector.start_action()
    }

    fn flush_files(&self, _locations: Vec<&str>) {}

    fn clear_write_log(&self) {
        if self.injector.start_action().is_ok() {
            self.tree.lock().written_locations.clear();
        }
    }

    fn read_write_log(&self) -> HashSet<String> {
        self.tree.lock().written_locations.clone()
    }

    fn recover_files(&self, _locations: &[String]) -> Result<()> {
        self.injector.start_action()
    }
}
