//! Letting git check out chosen files of a commit, with its attributes, filters and Git LFS.
//!
//! Git gets a temporary index with those files and the commit's `.gitattributes` files, and an
//! empty working tree. So the cost follows the chosen files, not the size of the tree.

use std::collections::{HashMap, HashSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tempfile::TempDir;

use crate::git::{
    Blob, Difference, Repository, create_format_error, run_with_input, split_fields, split_header,
};

pub(super) const ATTRIBUTES_FILE_NAME: &str = ".gitattributes";
/// The attributes that change the bytes of a checkout; see gitattributes(5).
const CONVERSION_ATTRIBUTES: [&str; 6] =
    ["text", "eol", "crlf", "ident", "filter", "working-tree-encoding"];
const LFS_CONVERSION: &str = " filter=lfs ";
const LFS_POINTER_BYTES_MAX: u64 = 1024;

/// Git LFS runs whether or not it was set up, and fails instead of leaving a pointer. The temporary
/// index leaves no file in the repository, and takes any name, since no file gets that name.
const SETTINGS: [&str; 9] = [
    "filter.lfs.process=git-lfs filter-process",
    "filter.lfs.required=true",
    "lfs.fetchinclude=",
    "lfs.fetchexclude=",
    "lfs.skipdownloaderrors=false",
    "core.fsmonitor=",
    "core.sparseCheckout=false",
    "core.splitIndex=false",
    "core.protectNTFS=false",
];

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
        command
            .current_dir(root)
            .env("GIT_WORK_TREE", root)
            .env("GIT_INDEX_FILE", root.join("index"))
            .args(SETTINGS.iter().flat_map(|setting| ["-c", setting]))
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

    /// Writes `files` as `git checkout` would. The file of a symbolic link holds its target.
    pub fn check_out_files(&self, files: &[GitFile]) -> io::Result<Checkout> {
        let mut index_entries = self.index_entries.clone();
        for (path, blob) in files {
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
        let paths: HashMap<_, _> = split_fields(&output).filter_map(parse_entry).collect();
        if !files.iter().all(|(path, _)| paths.contains_key(path)) {
            return Err(create_format_error("checkout-index"));
        }
        Ok(Checkout { tree, paths })
    }
}

/// Checked-out files, which are removed when it is dropped.
pub(super) struct Checkout {
    tree: WorkingTree,
    /// The temporary file of each path in git.
    pub paths: HashMap<String, PathBuf>,
}

impl Checkout {
    /// Checks the Git LFS objects among `files` against their pointers. Git LFS checks only the
    /// size of an object that it does not download.
    pub fn verify_lfs_objects(&self, files: &[GitFile]) -> io::Result<()> {
        let lfs_files = files.iter().filter(|(_, blob)| blob.conversion.contains(LFS_CONVERSION));
        let mut unverified: HashSet<_> = lfs_files.map(|(path, _)| path.as_str()).collect();
        if unverified.is_empty() {
            return Ok(());
        }
        // The first such line of a pointer has the hash of the working file.
        let pattern = "^(ext-0-[^ ]+|oid) sha256:[0-9a-f]{64}";
        let options = "grep --cached -z -I -o -E --no-color --no-line-number --no-column -e";
        let arguments: Vec<_> = options.split(' ').chain([pattern]).collect();
        let output = self.tree.create_command(&arguments).output()?.stdout;
        for (path, line) in
            String::from_utf8_lossy(&output).lines().flat_map(|l| l.split_once('\0'))
        {
            if !unverified.remove(path) || self.is_lfs_pointer(path)? {
                continue;
            }
            let mut hasher = Sha256::new();
            io::copy(&mut File::open(&self.paths[path])?, &mut hasher)?;
            if !line.ends_with(&hex::encode(hasher.finalize())) {
                return Err(io::Error::other(format!(
                    "the Git LFS object of path={path:?} does not match {line}; \
                     delete it from the LFS storage and run `git lfs fetch --all`"
                )));
            }
        }
        Ok(())
    }

    /// Returns whether git left a Git LFS pointer in the file of `path`.
    pub fn is_lfs_pointer(&self, path: &str) -> io::Result<bool> {
        let file = &self.paths[path];
        if fs::metadata(file)?.len() > LFS_POINTER_BYTES_MAX {
            return Ok(false);
        }
        let text = String::from_utf8(fs::read(file)?).unwrap_or_default();
        Ok(text.starts_with("version http") && text.contains("\noid sha256:"))
    }
}
