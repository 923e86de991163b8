//! The input of a `WorkingMerge`: each file in the three trees.

use std::hash::Hash;

use deltastore_model::FilePath;
use serde::{Deserialize, Serialize};

use crate::plan::WorkingFile;
use crate::plan::renames::pair_unique;
use crate::plan::tree::{TreeEntry, TreePath};
use crate::state::file::{Base, FileValue, Source};

/// A file of `base` or `theirs`.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedFile {
    /// Relative to the directory of its tree.
    pub path: TreePath,
    pub value: FileValue,
    pub source: Source,
    /// The bytes of `value`, if they are not those of `source`.
    pub text: Option<Vec<u8>>,
}

impl SavedFile {
    /// Returns `None` if `base`, a version of `server_path`, is a deletion.
    pub fn new(path: &str, server_path: FilePath, base: Base) -> Option<Self> {
        let (value, source) = (base.value?, Source::new(server_path, base)?);
        Some(Self { path: TreePath::new(path), value, source, text: None })
    }

    pub fn get_key(&self) -> &str {
        self.path.get_key().as_str()
    }

    /// Returns this file with a content that no version need have.
    pub fn with_text(self, text: Vec<u8>) -> Self {
        Self { value: FileValue::from_bytes(&text, self.value.mode), text: Some(text), ..self }
    }

    pub fn to_entry(&self) -> TreeEntry {
        TreeEntry { path: self.path.clone(), value: self.value }
    }
}

/// One file. A side is `None` where it is absent.
#[derive(Clone, Default)]
pub struct FileSides {
    pub base: Option<SavedFile>,
    /// Its `local` is present.
    pub ours: Option<WorkingFile>,
    pub theirs: Option<SavedFile>,
}

impl FileSides {
    pub fn get_base_entry(&self) -> Option<TreeEntry> {
        self.base.as_ref().map(SavedFile::to_entry)
    }

    pub fn get_our_entry(&self) -> Option<TreeEntry> {
        let ours = self.ours.as_ref()?;
        Some(TreeEntry { path: TreePath::new(&ours.file.path), value: ours.get_value()? })
    }

    pub fn get_their_entry(&self) -> Option<TreeEntry> {
        self.theirs.as_ref().map(SavedFile::to_entry)
    }

    pub fn get_our_value(&self) -> Option<FileValue> {
        self.ours.as_ref()?.get_value()
    }

    /// Returns the values of `base` and `theirs`.
    pub fn get_saved_values(&self) -> [Option<FileValue>; 2] {
        [&self.base, &self.theirs].map(|saved| Some(saved.as_ref()?.value))
    }

    /// Returns the path under which the user knows the file.
    pub fn get_path(&self) -> Option<&str> {
        let saved = self.base.as_ref().or(self.theirs.as_ref());
        self.ours.as_ref().map(|ours| &*ours.file.path).or(saved.map(|saved| saved.path.as_str()))
    }

    /// Returns whether `theirs` has another key than `base`.
    pub fn is_renamed(&self) -> bool {
        self.base
            .as_ref()
            .zip(self.theirs.as_ref())
            .is_some_and(|(b, t)| b.get_key() != t.get_key())
    }

    /// Returns whether `result` has the key of `ours`, or both are absent.
    pub fn stays_at(&self, result: Option<&TreeEntry>) -> bool {
        self.ours.as_ref().map(|ours| &*ours.key) == result.map(|e| e.path.get_key().as_str())
    }
}

/// Moves `theirs` of each addition in `files` to the deletion that alone has the same description.
pub fn join_files<T: Eq + Hash>(
    files: &mut Vec<FileSides>,
    describe: impl Fn(&SavedFile) -> Option<T>,
) {
    let describe_side = |index: usize, is_base: bool| match (&files[index], is_base) {
        (FileSides { base: Some(saved), theirs: None, .. }, true)
        | (FileSides { base: None, theirs: Some(saved), .. }, false) => {
            Some((index, describe(saved)?))
        }
        _ => None,
    };
    let [deletions, additions] = [true, false].map(|is_base| {
        Vec::from_iter((0..files.len()).filter_map(|index| describe_side(index, is_base)))
    });
    for (deletion, addition) in pair_unique(deletions, additions) {
        files[deletion].theirs = files[addition].theirs.take();
    }
    files.retain(|file| file.base.is_some() || file.theirs.is_some());
}

/// Pairs the differing files of two trees by their ids. An id that has several paths in a tree keeps
/// those that both have. What remains is paired by path: there, one file has replaced another.
pub fn pair_files(base: Vec<SavedFile>, theirs: Vec<SavedFile>) -> Vec<FileSides> {
    let deletions = base.into_iter().map(|b| FileSides { base: Some(b), ..Default::default() });
    let additions = theirs.into_iter().map(|t| FileSides { theirs: Some(t), ..Default::default() });
    let mut files = Vec::from_iter(deletions.chain(additions));
    join_files(&mut files, |saved| Some((saved.source.file_id, saved.get_key().to_owned())));
    join_files(&mut files, |saved| saved.source.file_id);
    join_files(&mut files, |saved| Some(saved.get_key().to_owned()));
    files
}

/// Gives each saved working file among `files`, which are paired by path, the `theirs` with its id. A file
/// that has another path there is then renamed, even if it was edited.
pub fn pair_renamed_files(files: &mut Vec<FileSides>) {
    let (mut leaving, mut arriving) = (Vec::new(), Vec::new());
    for (index, FileSides { ours, theirs, .. }) in files.iter().enumerate() {
        let saved = ours.as_ref().filter(|ours| !ours.has_unsaved_work());
        let our_id = saved.and_then(|ours| ours.file.base?.file_id);
        let their_id = theirs.as_ref().and_then(|theirs| theirs.source.file_id);
        if our_id != their_id {
            leaving.extend(our_id.map(|id| (index, id)));
            arriving.extend(their_id.map(|id| (index, id)));
        }
    }
    for (old, new) in pair_unique(leaving, arriving) {
        let (ours, theirs) = (files[old].ours.take(), files[new].theirs.take());
        files.push(FileSides { base: None, ours, theirs });
    }
}
