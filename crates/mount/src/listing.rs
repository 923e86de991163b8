//! The entries of one directory.
//!
//! An inode never changes its content. A changed file is a new inode, so a program that has the old
//! one open keeps reading that, and the kernel's cached pages are never out of date.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::SystemTime;

use deltastore_client::{ProvenVersion, VersionReference};
use deltastore_model::{FileMode, ReadProof, fold_path};
use deltastore_workspace::{DIRECTORY_MARKER, check_name};

use crate::history::History;
use crate::source::{FileValue, Level};

pub struct File {
    pub version: VersionReference,
    pub proof: Option<ReadProof>,
    pub mode: FileMode,
    pub is_lockable: bool,
    pub time: SystemTime,
    /// The version that an update replaced, as the base of a delta.
    pub base: Option<Arc<VersionReference>>,
    /// Whether it has been read or prefetched.
    pub is_requested: AtomicBool,
    /// Whether it has been in a window of siblings, prefetched or not.
    pub is_predicted: AtomicBool,
    pub is_read: AtomicBool,
}

impl File {
    pub fn to_proven_version(&self) -> ProvenVersion {
        ProvenVersion { reference: self.version.clone(), proof: self.proof }
    }
}

pub enum Kind {
    /// `path` ends with `/`.
    Directory {
        path: String,
        folded_path: String,
        /// Whether a scan was expected to reach it.
        is_predicted: AtomicBool,
    },
    File(File),
    /// Its name is listed, and any use of it fails.
    Conflict {
        cause: String,
    },
}

pub struct Inode {
    pub number: u64,
    pub parent_number: u64,
    pub name: Arc<str>,
    pub kind: Kind,
}

impl Inode {
    pub fn get_file(&self) -> Option<&File> {
        if let Kind::File(file) = &self.kind { Some(file) } else { None }
    }
}

impl Kind {
    pub fn create_directory(path: String) -> Self {
        Self::Directory { folded_path: fold_path(&path), path, is_predicted: false.into() }
    }

    fn is_equivalent(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Directory { .. }, Self::Directory { .. }) => true,
            (Self::File(left), Self::File(right)) => {
                (left.version.content, left.mode, left.is_lockable, left.time)
                    == (right.version.content, right.mode, right.is_lockable, right.time)
            }
            _ => false,
        }
    }
}

#[derive(Default)]
pub struct Listing {
    /// The directory's path, which ends with `/`.
    pub path: String,
    /// In order of their numbers. Those are the offsets of `readdir`, so that an update does not make
    /// it skip or repeat an unchanged entry.
    pub entries: Vec<Arc<Inode>>,
    /// Those of `entries`, in order of the names.
    indexes: Vec<u32>,
    pub file_count: usize,
    /// The files that have been read.
    pub read_count: AtomicUsize,
    /// The subdirectories of which most files have been read.
    pub scanned_count: AtomicUsize,
    pub is_enumerated: AtomicBool,
}

fn get_name(path: &str) -> &str {
    &path[path.bytes().rposition(|byte| byte == b'/').map_or(0, |index| index + 1)..]
}

/// Returns the name and the kind of each entry of the directory `path` that a clone would create, in
/// order of the folded names.
fn convert_level<'a>(
    path: &'a str,
    level: &'a Level,
    history: &'a History,
) -> impl Iterator<Item = (&'a str, Kind)> {
    let directories =
        level.subdirectories.iter().map(|name| (fold_path(name).into(), &**name, None));
    let files = level.files.iter().map(|file @ (path, _)| {
        (Cow::from(get_name(path.get_folded())), get_name(path.as_str()), Some(file))
    });
    let files = files.filter(|(_, name, _)| *name != DIRECTORY_MARKER);
    let mut entries = Vec::from_iter(directories.chain(files));
    // It is stable, so a file follows the directory of its name.
    entries.sort_by(|left, right| left.0.cmp(&right.0));
    let has_equal_key = move |entries: &[(Cow<str>, _, _)], index: usize, other_index: usize| {
        entries.get(other_index).is_some_and(|other| other.0 == entries[index].0)
    };
    (0..entries.len()).filter_map(move |index| {
        let (_, name, file) = entries[index];
        if has_equal_key(&entries, index, index + 1) || check_name(name).is_err() {
            return None;
        }
        let Some((file_path, value)) = file else {
            return Some((name, Kind::create_directory(format!("{path}{name}/"))));
        };
        let create_conflict =
            |problem| Kind::Conflict { cause: format!("path={file_path:?} {problem}") };
        let kind = match value {
            _ if has_equal_key(&entries, index, index.wrapping_sub(1)) => {
                create_conflict("is both a file and a directory")
            }
            FileValue::Conflict => create_conflict("has unmerged heads"),
            FileValue::Content(version, mode) => {
                let (time, base) = history.find_last_change(file_path.get_folded());
                let (is_requested, is_predicted, is_read) = Default::default();
                let rules = level.lockable_rules.as_ref();
                Kind::File(File {
                    version: version.reference.clone(),
                    proof: version.proof,
                    mode: *mode,
                    is_lockable: rules
                        .is_some_and(|rules| rules.matches_path(file_path.get_folded())),
                    time,
                    base,
                    is_requested,
                    is_predicted,
                    is_read,
                })
            }
        };
        Some((name, kind))
    })
}

impl Listing {
    /// Returns the listing that replaces this one in the directory `parent_number`. Unchanged entries
    /// keep their inodes, and the others get the numbers after `last_number`.
    pub fn apply_level(
        &self,
        level: &Level,
        history: &History,
        parent_number: u64,
        last_number: &mut u64,
    ) -> Self {
        let create_inode = |(name, kind): (&str, Kind)| match self.find_entry(name) {
            Some(old) if old.kind.is_equivalent(&kind) => old.clone(),
            _ => {
                *last_number += 1;
                Arc::new(Inode { number: *last_number, parent_number, name: name.into(), kind })
            }
        };
        let mut entries =
            Vec::from_iter(convert_level(&self.path, level, history).map(create_inode));
        entries.sort_by_key(|entry| entry.number);
        let mut indexes = Vec::from_iter(0..entries.len() as u32);
        indexes.sort_by_key(|&index| &entries[index as usize].name);
        let file_count = entries.iter().filter_map(|entry| entry.get_file()).count();
        Self { entries, indexes, file_count, ..Self::create_empty(&self.path) }
    }

    pub fn create_empty(path: &str) -> Self {
        Self { path: path.into(), ..Self::default() }
    }

    pub fn find_entry(&self, name: &str) -> Option<&Arc<Inode>> {
        let get_entry = |index: u32| &self.entries[index as usize];
        let position = self.indexes.binary_search_by_key(&name, |&index| &get_entry(index).name);
        position.ok().map(|position| get_entry(self.indexes[position]))
    }

    /// Returns the entries whose numbers are at most `number`, and the others.
    pub fn split_after(&self, number: u64) -> (&[Arc<Inode>], &[Arc<Inode>]) {
        self.entries.split_at(self.entries.partition_point(|entry| entry.number <= number))
    }

    /// Returns the names that the two listings give different inodes, or that only one has.
    pub fn list_changed_names<'a>(&'a self, new: &'a Self) -> impl Iterator<Item = &'a Arc<str>> {
        let is_replaced = |old: &&Arc<Inode>| {
            new.find_entry(&old.name).is_none_or(|entry| entry.number != old.number)
        };
        let added = new.entries.iter().filter(|entry| self.find_entry(&entry.name).is_none());
        self.entries.iter().filter(is_replaced).chain(added).map(|entry| &entry.name)
    }
}
