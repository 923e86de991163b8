//! Comparing an edited file with all versions that an editor may have loaded.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;

use super::chunks::{ChunkedFile, FrameChunks, Parameters};
use super::prefixes::list_kept_changes;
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

impl ChunkedFiles {
    /// `files` has the edited, the older and the newer files.
    fn split_files(mut files: Vec<ChunkedFile>, older_count: usize) -> Self {
        let (newer, edited) = (files.split_off(1 + older_count), files.remove(0));
        Self { edited, older: files, newer }
    }

    /// For files whose bytes are chunked: removes the older ones that those bytes, or the tokens of a
    /// prefix, show to be succeeded.
    fn remove_succeeded_files(&mut self, parameters: Parameters) -> io::Result<()> {
        let Self { edited, older, newer } = self;
        let is_suspected = |older: &_| !newer.iter().any(|n| keeps_raw_change(edited, older, n));
        *older = std::mem::take(older).into_par_iter().filter(is_suspected).collect();
        if let [newer] = &newer[..] {
            let mut is_kept = list_kept_changes(edited, older, newer, parameters)?.into_iter();
            older.retain(|_| is_kept.next() == Some(false));
        }
        Ok(())
    }

    /// For files whose bytes are chunked: chunks their tokens.
    fn decode_streams(&self, parameters: Parameters) -> io::Result<Self> {
        let files =
            Vec::from_iter([&self.edited].into_iter().chain(&self.older).chain(&self.newer));
        let decoded = files.par_iter().map(|f| ChunkedFile::new(f.content.clone(), parameters));
        Ok(Self::split_files(decoded.collect::<io::Result<_>>()?, self.older.len()))
    }
}

impl ComparedFiles {
    fn choose_parameters(&self) -> io::Result<Parameters> {
        Parameters::choose(&self.edited, self.size, 1 + self.older.len() + self.newer.len())
    }

    fn read_files(&self, parameters: Parameters, directory: &Path) -> io::Result<ChunkedFiles> {
        let paths =
            Vec::from_iter([&self.edited].into_iter().chain(&self.older).chain(&self.newer));
        let known = FrameChunks::default();
        let files = paths.par_iter().map(|p| ChunkedFile::read(p, parameters, directory, &known));
        let mut files = files.collect::<io::Result<Vec<_>>>()?;
        let empty_text = (self.newer.is_empty() && self.texts.is_empty()).then(Arc::default);
        for text in self.texts.iter().cloned().chain(empty_text) {
            files.push(ChunkedFile::new(text, parameters)?);
        }
        Ok(ChunkedFiles::split_files(files, self.older.len()))
    }

    /// Returns whether the edited file lacks the changes from one of the older files to all newer ones.
    /// Temporary files go to `directory`.
    pub fn is_suspected(&self, directory: &Path) -> io::Result<bool> {
        let parameters = self.choose_parameters()?;
        let files = match parameters.find_raw().filter(|_| !self.is_unread) {
            Some(raw) => {
                let mut files = self.read_files(raw, directory)?;
                files.remove_succeeded_files(parameters)?;
                if files.older.is_empty() {
                    return Ok(false);
                }
                files.decode_streams(parameters)?
            }
            None => self.read_files(parameters, directory)?,
        };
        let ChunkedFiles { edited, older, newer } = &files;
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
        (1..older.len()).try_fold(0, find_closest)
    }
}
