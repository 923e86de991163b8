//! Letting git check out chosen files of a commit, with its attributes, filters and Git LFS.
//!
//! Git gets a temporary index with those files and the commit's `.gitattributes` files, and an
//! empty working tree. So the cost follows the chosen files, not the size of the tree.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs;
use std::io;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use parking_lot::Mutex;
use tempfile::TempDir;

use super::lfs;
use crate::git::{
    Blob, Difference, Repository, create_format_error, run_with_input, split_fields, split_header,
};

pub(super) const ATTRIBUTES_FILE_NAME: &str = ".gitattributes";
/// The attributes that change the bytes of a checkout; see gitattributes(5).
const CONVERSION_ATTRIBUTES: [&str; 6] =
    ["text", "eol", "crlf", "ident", "filter", "working-tree-encoding"];
pub(crate) const LFS_CONVERSION: &str = " filter=lfs ";

/// A path in git and its blob.
pub(super) type GitFile = (String, Blob);

fn format_index_entry(path: &[u8], blob: &Blob) -> Vec<u8> {
    [format!("{} {}\t", blob.mode, blob.id).as_bytes(), path, b"\0"].concat()
}

/// A temporary index and working tree.
struct WorkingTree {
    repository: Repository,
    directory: TempDir,
}

impl WorkingTree {
    fn create(repository: &Repository, index_entries: &[u8]) -> io::Result<Self> {
        let tree = Self { repository: repository.clone(), directory: tempfile::tempdir()? };
        if !index_entries.is_empty() {
            tree.run_command(&["update-index", "-z", "--index-info"], index_entries)?;
        }
        Ok(tree)
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let (mut command, root) = (self.repository.create_command(), self.directory.path());
        // Git LFS installs its hooks whenever it runs.
        let mut hooks_setting = OsString::from("core.hooksPath=");
        hooks_setting.push(root.join("hooks"));
        self.repository.settings.configure_command(&mut command);
        command
            .current_dir(root)
            .env("GIT_WORK_TREE", root)
            .env("GIT_INDEX_FILE", root.join("index"))
            .arg("-c")
            .arg(hooks_setting)
            .args(arguments);
        command
    }

    fn run_command(&self, arguments: &[&str], input: &[u8]) -> io::Result<Vec<u8>> {
        run_with_input(&mut self.create_command(arguments), input)
    }
}

/// The `.gitattributes` files of a commit. Its descendants share them until one changes.
pub(super) struct Attributes {
    repository: Repository,
    index_entries: Vec<u8>,
    /// The known values of `Blob::conversion`, by path.
    conversions: Mutex<HashMap<Vec<u8>, Arc<str>>>,
}

impl Attributes {
    pub fn from_tree(repository: &Repository, tree: &[Difference]) -> Self {
        let format_entry = |file: &Difference| {
            file.strip_file_name(ATTRIBUTES_FILE_NAME)?;
            Some(format_index_entry(&file.path, file.blob.as_ref()?))
        };
        let index_entries = tree.iter().filter_map(format_entry).flatten().collect();
        Self { repository: repository.clone(), index_entries, conversions: Mutex::default() }
    }

    fn query_conversions(&self, paths: &[&[u8]]) -> io::Result<Vec<Arc<str>>> {
        let tree = WorkingTree::create(&self.repository, &self.index_entries)?;
        let arguments = [&["check-attr", "--cached", "--stdin", "-z"][..], &CONVERSION_ATTRIBUTES];
        let output = tree.run_command(&arguments.concat(), &paths.join(&0))?;
        let fields: Vec<_> = split_fields(&output).map(String::from_utf8_lossy).collect();
        let path_field_count = 3 * CONVERSION_ATTRIBUTES.len();
        if fields.len() != paths.len() * path_field_count {
            return Err(create_format_error("check-attr"));
        }
        let conversions = fields.chunks(path_field_count).map(|fields| {
            let values = fields.chunks(3).map(|triple| format!("{}={} ", triple[1], triple[2]));
            values.collect::<String>().into()
        });
        Ok(conversions.collect())
    }

    /// Sets `Blob::conversion` in `differences`.
    pub fn set_conversions(&self, differences: &mut [Difference]) -> io::Result<()> {
        let mut conversions = self.conversions.lock();
        let is_converted =
            |file: &Difference| file.blob.as_ref().is_some_and(Blob::is_regular_file);
        let unknown_paths: Vec<_> = (differences.iter())
            .filter(|file| is_converted(file) && !conversions.contains_key(&file.path))
            .map(|file| &file.path[..])
            .collect();
        if !unknown_paths.is_empty() {
            let values = self.query_conversions(&unknown_paths)?;
            conversions.extend(unknown_paths.into_iter().map(Vec::from).zip(values));
        }
        for file in differences.iter_mut().filter(|file| is_converted(file)) {
            file.blob.as_mut().expect("it is a file").conversion = conversions[&file.path].clone();
        }
        Ok(())
    }

    pub fn clear_conversions(&self) {
        *self.conversions.lock() = HashMap::new();
    }

    /// Writes `files` as `git checkout` would, and verifies their Git LFS objects. The file of a
    /// symbolic link holds its target.
    pub fn check_out_files(&self, files: &[GitFile]) -> io::Result<Checkout> {
        let (derived_files, files): (Vec<_>, Vec<_>) =
            files.iter().partition(|(_, blob)| blob.derived_content.is_some());
        if self.repository.settings.is_partial_clone {
            // A remote with a relative URL cannot be reached from the temporary working tree.
            self.repository.read_blobs(files.iter().map(|(_, blob)| blob), 0)?;
        }
        let mut index_entries = self.index_entries.clone();
        for (path, blob) in &files {
            index_entries.extend(format_index_entry(path.as_bytes(), blob));
        }
        let tree = WorkingTree::create(&self.repository, &index_entries)?;
        let input: String = files.iter().flat_map(|(path, _)| [path, "\0"]).collect();
        let output =
            tree.run_command(&["checkout-index", "--temp", "--stdin", "-z"], input.as_bytes())?;
        let parse_entry = |field| {
            let (name, path) = split_header(field)?;
            Some((String::from_utf8(path.into()).ok()?, tree.directory.path().join(name)))
        };
        let mut paths: HashMap<_, _> = split_fields(&output).filter_map(parse_entry).collect();
        if !files.iter().all(|(path, _)| paths.contains_key(path)) {
            return Err(create_format_error("checkout-index"));
        }
        let lfs_files = files.iter().filter(|(_, blob)| blob.conversion.contains(LFS_CONVERSION));
        let blobs = lfs_files.clone().map(|(_, blob)| blob);
        let pointers = self.repository.read_blobs(blobs, lfs::POINTER_BYTES_MAX)?;
        for ((path, _), pointer) in lfs_files.zip(pointers) {
            lfs::verify_object(path, &pointer, &paths[path])?;
        }
        for (path, blob) in derived_files {
            let file = tree.directory.path().join(&blob.id);
            fs::write(&file, blob.derived_content.as_deref().unwrap_or_default())?;
            paths.insert(path.clone(), file);
        }
        Ok(Checkout { _tree: tree, paths })
    }
}

/// Checked-out files, which are removed when it is dropped.
pub(super) struct Checkout {
    _tree: WorkingTree,
    /// The temporary file of each path in git.
    pub paths: HashMap<String, PathBuf>,
}
