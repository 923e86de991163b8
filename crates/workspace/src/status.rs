//! `status`: the unsaved changes and the marks of a workspace. It needs no server.

use deltastore_client::{Error, Result};
use rayon::prelude::*;

use crate::inspect::{LocalFile, get_local_value};
use crate::report::{ChangeKind, Conflict, Failure, FileChange, StatusReport};
use crate::scan::Candidate;
use crate::state::{FileState, Update, is_conflict};
use crate::{IGNORE_FILE, Selection, Workspace};

/// Records in `update` what inspecting a file without unsaved work has shown.
pub(super) fn refresh_file(update: &mut Update, candidate: &Candidate, local: &Option<LocalFile>) {
    let stat = local.as_ref().and_then(LocalFile::get_reliable_stat);
    if (stat, &None) != (candidate.file.stat, &candidate.file.source) {
        let file = FileState { stat, source: None, ..candidate.file.clone() };
        update.put_file(&candidate.key, &file);
    }
}

impl Workspace {
    pub(super) fn inspect_candidate(&self, candidate: &Candidate) -> Result<Option<LocalFile>> {
        let location = candidate.location.clone();
        location.map(|location| self.inspect_file(location, &candidate.file)).transpose()
    }

    /// Inspects `candidate`, unless its size shows that it has changed.
    fn inspect_if_needed(&self, candidate: &Candidate) -> Option<Result<Option<LocalFile>>> {
        let base_size = candidate.file.get_base_value().map(|value| value.content.size);
        if candidate.size.is_some() && candidate.size != base_size {
            return None;
        }
        Some(self.inspect_candidate(candidate))
            .filter(|result| !matches!(result, Err(Error::FileChanged { .. })))
    }

    pub fn get_status(&mut self, selection: &Selection) -> Result<StatusReport> {
        let scan = self.scan_files(selection)?;
        let locals: Vec<_> =
            scan.candidates.par_iter().map(|c| self.inspect_if_needed(c)).collect();
        let mut report = StatusReport {
            prefix: self.prefix.clone(),
            failures: scan.failures,
            pending_save: self.get_pending_save()?.map(|pending| pending.message),
            ..StatusReport::default()
        };
        let mut update = Update::default();
        for (candidate, local) in scan.candidates.iter().zip(locals) {
            let Candidate { file, location, .. } = candidate;
            match local {
                Some(Err(error)) => report.failures.push(Failure::new(&file.path, &error)),
                Some(Ok(local)) if !file.has_unsaved_work(get_local_value(&local)) => {
                    refresh_file(&mut update, candidate, &local);
                }
                _ => report.files.push(FileChange {
                    path: file.path.clone(),
                    kind: ChangeKind::classify(file.get_base_value().is_some(), location.is_some()),
                    id: None,
                    copied_from: file.source.as_ref().map(|source| source.path.to_string()),
                }),
            }
            report.open.extend(file.is_open.then(|| file.path.clone()));
            let describe_heads =
                || Conflict::new(&file.path, &file.shown_heads, file.get_base_id());
            if is_conflict(&file.shown_heads) {
                report.conflicts.push(describe_heads());
            } else if !file.shown_heads.is_empty() {
                report.outdated.push(describe_heads());
            }
        }
        self.state.commit_update(update)?;
        self.describe_last_sync(&mut report)?;
        Ok(report)
    }

    /// Returns a failure for each selected path that matches no known file and none of `keys`.
    pub(super) fn find_unmatched_paths<'a>(
        &self,
        selection: &'a Selection,
        keys: impl Iterator<Item = &'a String>,
    ) -> Vec<Failure> {
        if selection.is_all() {
            return Vec::new();
        }
        let is_known = |path: &str| {
            self.state.find_index(path, self.state.find_range(path)).is_some()
                || !self.state.find_range(&format!("{path}/")).is_empty()
        };
        let message = format!("matches no file, or only files that {IGNORE_FILE} lists");
        let unmatched = selection.list_unmatched(keys).into_iter().filter(|path| !is_known(path));
        unmatched.map(|path| Failure { path: path.into(), message: message.clone() }).collect()
    }
}
