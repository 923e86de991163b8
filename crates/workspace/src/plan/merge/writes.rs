//! The writes that turn the working tree into the result of a merge.

use std::collections::HashSet;

use deltastore_client::Result;

use crate::paths::join_path;
use crate::plan::merge::WorkingMerge;
use crate::plan::renames::create_renamed_state;
use crate::plan::resolve::create_merge_write;
use crate::plan::spelling::{get_name, list_prefixes};
use crate::plan::text::MergedText;
use crate::plan::tree::TreeEntry;
use crate::plan::{Plan, WorkingFile, Write, WriteSource};
use crate::prefix::Prefix;
use crate::state::conflict::WrittenMerge;
use crate::state::file::{FileState, FileValue, Relation, Source};

/// Returns the file and the directories of `path` that `new_path` spells otherwise, each with its new name.
fn list_respelled_paths<'a>(path: &'a str, new_path: &'a str) -> impl Iterator<Item = String> {
    list_prefixes(path).zip(list_prefixes(new_path)).filter_map(|(old, new)| {
        let directory = old.trim_end_matches('/').rsplit_once('/').map_or("", |split| split.0);
        (get_name(old) != get_name(new)).then(|| join_path(directory, get_name(new)))
    })
}

/// Returns the write that gives `working` the content of `version`. It keeps its parent, so the next save
/// makes `value` the newest.
fn create_version_write(working: WorkingFile, version: Source, value: FileValue) -> Write {
    let (file, reference) = (&working.file, version.to_reference());
    // An unsaved change of case stays unsaved work.
    let is_respelled = file.source.is_some() && !version.path.as_str().ends_with(&file.path);
    let source = Some(version).filter(|_| is_respelled || Some(value) != file.get_base_value());
    // A shelved version is in no history, so no saved one may name it.
    let source = source.filter(|source| !source.path.is_shelf_path());
    let target = FileState { source, is_removed: false, ..file.clone() };
    working.create_write_from(target, Some(value), WriteSource::Version(reference.into()))
}

impl WorkingMerge {
    /// Returns the write that gives `working` the merged `value` of the file `index`.
    fn create_write(
        &self,
        prefix: &Prefix,
        index: usize,
        working: WorkingFile,
        value: FileValue,
    ) -> Result<Write> {
        let file = &self.files[index];
        let own = file.ours.as_ref().filter(|ours| {
            ours.file.get_base_value().is_some_and(|saved| saved.content == value.content)
        });
        let theirs = file.theirs.as_ref().filter(|theirs| {
            theirs.value.content == value.content
                && (own.is_none() || file.get_our_value() != Some(value))
        });
        let source = match (theirs, own) {
            (Some(theirs), _) => Some(theirs.source.clone()).filter(|_| theirs.text.is_none()),
            (None, Some(own)) => prefix.create_source(&own.file.path, own.file.base)?,
            (None, None) => None,
        };
        if let Some(source) = source {
            return Ok(create_version_write(working, source, value));
        }
        let text = match theirs.and_then(|theirs| theirs.text.clone()) {
            Some(bytes) => MergedText { bytes, ..MergedText::default() },
            None => {
                self.texts.get(&index).cloned().ok_or_else(|| working.create_unsaved_error())?
            }
        };
        let merge =
            WrittenMerge { replaceable_hash: Some(value.content.hash), ..Default::default() };
        Ok(create_merge_write(working, text, value.mode, merge))
    }

    /// Returns the plan that gives each file the entry at its index in `results`. A path that one file
    /// leaves and another takes is written once, so chains and swaps of renames need no order.
    pub(super) fn plan_writes(
        &self,
        prefix: &Prefix,
        results: &[Option<TreeEntry>],
    ) -> Result<Plan> {
        let taken_keys: HashSet<_> =
            results.iter().flatten().map(|entry| entry.path.get_key().as_str()).collect();
        let mut plan = Plan { skips_locks: self.options.skips_locks, ..Plan::default() };
        for (index, (file, result)) in self.files.iter().zip(results).enumerate() {
            let ours = file.ours.as_ref();
            let removal = ours.filter(|ours| !taken_keys.contains(&*ours.key));
            let removal = removal.map(|ours| ours.clone().create_removal());
            let Some(TreeEntry { path, value }) = result else {
                plan.writes.extend(removal);
                continue;
            };
            if let Some(ours) = ours.filter(|_| file.stays_at(result.as_ref())) {
                if ours.file.is_tracked() && file.theirs.is_some() {
                    plan.respelled_paths
                        .extend(list_respelled_paths(&ours.file.path, path.as_str()));
                }
                if ours.get_value() != Some(*value) {
                    plan.writes.push(self.create_write(prefix, index, ours.clone(), *value)?);
                }
                continue;
            }
            let mut write = self.create_write(prefix, index, self.get_destination(path), *value)?;
            if let Some(ours) = ours.filter(|ours| ours.file.is_tracked()) {
                write.target = create_renamed_state(prefix, &ours.file, &write.target)?;
            } else if let Some(source) = write.target.source.as_mut()
                && write.file.get_base_value().is_some()
                && prefix.find_key(&source.path).is_none()
            {
                // As a merge, the file of another branch would take the id of the one that it replaces.
                source.relation = Relation::Copy;
            } else if write.target.source.is_none() && write.local.is_some() {
                // Without a source, only this tells a new file from an edit of the one that leaves.
                write.target.is_removed |=
                    file.theirs.as_ref().is_some_and(|theirs| theirs.source.path.is_shelf_path());
            }
            match removal {
                Some(removal) => plan.add_rename(removal, write),
                None => plan.writes.push(write),
            }
        }
        Ok(plan)
    }
}
