//! The checks that refuse a save before anything is stored.

use std::collections::HashSet;

use deltastore_client::Result;
use deltastore_model::ErrorCode;
use deltastore_model::limits::{CONTENT_BYTES_MAX, MESSAGE_BYTES_MAX};

use crate::report::{Failure, SaveReport};
use crate::rights::Rights;
use crate::save::Unsaved;
use crate::scan::Candidate;
use crate::tree::is_marker;
use crate::{Selection, Workspace};

/// This many missing files always need a confirmation.
const MISSING_COUNT_MAX: usize = 1000;
/// So do this many, if they are at least one in `MISSING_SHARE_DIVISOR` of the tracked files.
const MISSING_COUNT_MIN: usize = 10;
const MISSING_SHARE_DIVISOR: usize = 4;

pub(super) fn check_message(message: &str) -> Result<()> {
    if message.len() <= MESSAGE_BYTES_MAX {
        return Ok(());
    }
    let cause = format!("message_bytes={} exceeds the limit of {MESSAGE_BYTES_MAX}", message.len());
    Err(ErrorCode::TooLarge.with_message(cause).into())
}

impl Candidate {
    /// Returns whether the walk alone shows that the file is new, changed or deleted.
    pub(super) fn is_surely_changed(&self) -> bool {
        match (self.file.get_base_value(), &self.location) {
            (Some(value), Some(_)) => self.size.is_some_and(|size| size != value.content.size),
            (value, location) => value.is_some() || location.is_some(),
        }
    }
}

impl Rights {
    pub fn find_write_failure(&self, key: &str, path: &str) -> Option<Failure> {
        (!self.writable.contains(key)).then(|| Failure {
            path: path.into(),
            message: format!(
                "user={:?} may not write it; save other paths only, or ask an operator for a token \
                 with that right",
                self.user
            ),
        })
    }

    /// Returns why `candidate` cannot be saved, if that is known without reading it.
    pub fn find_early_failure(&self, candidate: &Candidate) -> Option<Failure> {
        let Candidate { key, file, size, .. } = candidate;
        if let Some(size) = size.filter(|size| *size > CONTENT_BYTES_MAX) {
            let message = format!("size={size} exceeds the limit of {CONTENT_BYTES_MAX} bytes");
            return Some(Failure { path: file.path.clone(), message });
        }
        self.find_write_failure(key, &file.path).filter(|_| candidate.is_surely_changed())
    }
}

impl Workspace {
    /// Reports a failure for the files that are missing without `rm`, a rename or being named in
    /// `selection`, if they are much of the tree. An unmounted volume looks like that.
    pub(super) fn check_deletions(
        &self,
        selection: &Selection,
        unsaved: &[Unsaved],
        report: &mut SaveReport,
    ) -> Result<()> {
        let sources = unsaved.iter().filter_map(|unsaved| unsaved.file.source.as_ref());
        let written = unsaved.iter().filter_map(|u| Some(u.local.as_ref()?.value.content));
        let kept: HashSet<_> = written.chain(sources.map(|source| source.content)).collect();
        let is_missing = |Unsaved { key, file, local }: &&Unsaved| {
            (local.is_none() && !file.is_removed && !selection.names_path(key) && !is_marker(key))
                && file.get_base_value().is_some_and(|value| !kept.contains(&value.content))
        };
        let paths: Vec<_> = unsaved.iter().filter(is_missing).map(|u| &*u.file.path).collect();
        if paths.len() < MISSING_COUNT_MIN {
            return Ok(());
        }
        let (missing_count, tracked_count) = (paths.len(), self.count_tracked_files()?);
        if missing_count >= MISSING_COUNT_MAX.min(tracked_count / MISSING_SHARE_DIVISOR) {
            let message = format!(
                "{missing_count} of {tracked_count} files are missing, such as this one; add \
                 --allow-mass-deletion to delete them for everyone, or run `deltastore revert` on \
                 their directory to fetch them again"
            );
            report.failures.push(Failure { path: paths[0].into(), message });
            report.missing_count = missing_count;
        }
        Ok(())
    }

    fn count_tracked_files(&self) -> Result<usize> {
        let count_file = |index| Ok(usize::from(self.state.get_summary(index)?.is_tracked));
        self.state.find_range("").map(count_file).sum()
    }
}
