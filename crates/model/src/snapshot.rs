//! Trees whose files are from different numbers of one directory, as those of a workspace's tag are.

use std::collections::BTreeMap;

/// The state of a file at `number`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileRevision {
    pub number: u64,
    /// The tag that has it. The numbered tree may have further heads.
    pub tag: Option<String>,
}

/// The tree of `directory` at `number`, except for `older_files`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Snapshot {
    /// It ends with `/`.
    pub directory: String,
    pub number: u64,
    /// By folded path below `directory`.
    pub older_files: BTreeMap<String, FileRevision>,
    /// Names the imported commit whose tree this is. Of each of `older_files` it has only the newest head.
    pub commit: Option<String>,
}

impl Snapshot {
    pub fn at_number(directory: &str, number: u64) -> Self {
        Self { directory: directory.into(), number, older_files: BTreeMap::new(), commit: None }
    }

    /// Returns the last number up to which it has every change.
    pub fn get_contained_number(&self) -> u64 {
        self.older_files.values().map(|file| file.number).min().unwrap_or(self.number)
    }

    /// Returns the tree that has, of each file, what `select` takes from `self` and `other`.
    pub fn combine_with(
        &self,
        other: &Self,
        select: fn(FileRevision, FileRevision) -> FileRevision,
    ) -> Self {
        let defaults = [self, other].map(|tree| FileRevision { number: tree.number, tag: None });
        let number = select(defaults[0].clone(), defaults[1].clone()).number;
        let select_file = |key: &String| {
            let [own, other] = [(self, &defaults[0]), (other, &defaults[1])]
                .map(|(tree, default)| tree.older_files.get(key).unwrap_or(default).clone());
            Some((key.clone(), select(own, other))).filter(|(_, file)| file.number < number)
        };
        let keys = self.older_files.keys().chain(other.older_files.keys());
        let older_files = keys.filter_map(select_file).collect();
        Self { directory: self.directory.clone(), number, older_files, commit: None }
    }
}

/// A tree from which the base of a merge is built.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BaseStep {
    Empty,
    Saved(Snapshot),
    /// The indexes of three earlier steps: a base and two sides.
    Merged([usize; 3]),
}
