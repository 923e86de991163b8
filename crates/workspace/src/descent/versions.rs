//! Comparing an edited file with all versions that an editor may have loaded.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;

use super::chunks::{ChunkedFile, Parameters};
use super::{compare_files, keeps_raw_change};

/// The files that decide whether an edit is stale.
#[derive(Clone, Default)]
pub struct ComparedFiles {
    pub edited: PathBuf,
    /// The latest first.
    pub older: Vec<PathBuf>,
    pub newer: Vec<PathBuf>,
    /// Further newer contents, which are no versions.
    pub texts: Vec<Arc<Vec<u8>>>,
    /// A further older content: the user's text before a merge. In a comparison with the version that it derives
    /// from, the user's own lines count as kept parts of the change.
    pub merge_input: Option<Arc<Vec<u8>>>,
    /// Whether `newer` has the parent and the written version, and only the user's saved edits lie between.
    pub has_saved_edits: bool,
    /// Whether no program has read the newer content.
    pub is_unread: bool,
    /// Of the largest version.
    pub size: u64,
}

struct ChunkedFiles {
    edited: ChunkedFile,
    older: Vec<ChunkedFile>,
    newer: Vec<ChunkedFile>,
}

impl ComparedFiles {
    fn choose_parameters(&self) -> io::Result<Parameters> {
        Parameters::choose(&self.edited, self.size, 1 + self.older.len() + self.newer.len())
    }

    fn read_files(&self, parameters: Parameters, directory: &Path) -> io::Result<ChunkedFiles> {
        let paths =
            Vec::from_iter([&self.edited].into_iter().chain(&self.older).chain(&self.newer));
        let files = paths.par_iter().map(|p| ChunkedFile::read(p, parameters, directory));
        let mut files = files.collect::<io::Result<Vec<_>>>()?;
        let empty_text = (self.newer.is_empty() && self.texts.is_empty()).then(Arc::default);
        for text in self.texts.iter().cloned().chain(empty_text) {
            files.push(ChunkedFile::new(text, parameters)?);
        }
        let (newer, edited) = (files.split_off(1 + self.older.len()), files.remove(0));
        if let Some(text) = self.merge_input.clone() {
            files.push(ChunkedFile::new(text, parameters)?);
        }
        Ok(ChunkedFiles { edited, older: files, newer })
    }

    /// Returns whether the edited file lacks the changes from one of the older files to all newer ones.
    /// Temporary files go to `directory`.
    pub fn is_suspected(&self, directory: &Path) -> io::Result<bool> {
        let parameters = self.choose_parameters()?;
        if let Some(raw) = parameters.find_raw().filter(|_| !self.is_unread) {
            let ChunkedFiles { edited, older, newer } = &self.read_files(raw, directory)?;
            let is_succeeded =
                |older| newer.iter().any(|newer| keeps_raw_change(edited, older, newer));
            if older.par_iter().all(is_succeeded) {
                return Ok(false);
            }
        }
        let ChunkedFiles { edited, older, newer } = &self.read_files(parameters, directory)?;
        if let ([parent, written], true) = (&newer[..], self.has_saved_edits)
            && compare_files(edited, written, parent)?.keeps_all
        {
            // No buffer from before the command has the edits that were saved after it.
            return Ok(false);
        }
        let lacks_all_changes = |older| {
            for newer in newer {
                let comparison = compare_files(edited, older, newer)?;
                if !(comparison.is_reversal || (self.is_unread && comparison.may_be_reversal)) {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        let verdicts = older.par_iter().map(lacks_all_changes).collect::<io::Result<Vec<_>>>()?;
        Ok(verdicts.contains(&true))
    }

    /// Returns the index of the oldest of the older files whose own bytes the edited file has, or else 0.
    pub fn find_closest_file(&self, directory: &Path) -> io::Result<usize> {
        if self.older.len() < 2 {
            return Ok(0);
        }
        let ChunkedFiles { edited, older, .. } =
            self.read_files(self.choose_parameters()?, directory)?;
        // A merge from too old a parent drops no edit, unlike one from too new a parent.
        let find_closest = |closest: usize, index| {
            let comparison = compare_files(&edited, &older[index], &older[closest])?;
            Ok(if comparison.is_reversal || comparison.restores_any { index } else { closest })
        };
        (1..self.older.len()).try_fold(0, find_closest)
    }
}
