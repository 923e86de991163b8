//! The decisions of `undo` and `cherry-pick`.

pub(crate) mod chains;

use std::collections::BTreeMap;

use deltastore_client::{Error, Result, Version};
use deltastore_model::fold_path;

use crate::paths::{join_path, list_directories, split_path};
use crate::plan::constraints::Constraints;
use crate::plan::resolve::create_merge_write;
use crate::plan::restore::{SavedValue, create_restore_write};
use crate::plan::text::MergedText;
use crate::plan::{Plan, WorkingFile};
use crate::state::file::{Base, FileMode, FileValue, Source};
use crate::working_copy::get_local_value;

/// What to do with a file that both sides changed and that does not merge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PickPolicy {
    /// Writes conflict markers into text. For any other file, applies nothing of the change.
    #[default]
    Report,
    /// Leaves the working file as it is.
    Keep,
    /// Replaces the working file with the change's version.
    Take,
}

/// One file before and after the change is applied. A version is `None` where the file is absent.
#[derive(Clone)]
pub struct Edit {
    pub old_path: String,
    /// Has another key than `old_path` if the change renames the file.
    pub new_path: String,
    pub before: Option<Version>,
    pub after: Option<Version>,
    /// Replaces the content of `after`: what a merge would have been had it dropped nothing.
    pub restored_text: Option<Vec<u8>>,
}

pub fn get_saved_value(version: &Option<Version>) -> Option<SavedValue> {
    let version = version.as_ref()?;
    let base = Base::from_version(version);
    Source::new(version.path.clone(), base).zip(base.value)
}

impl Edit {
    pub fn is_rename(&self) -> bool {
        fold_path(&self.old_path) != fold_path(&self.new_path)
    }

    pub fn get_values(&self) -> [Option<FileValue>; 2] {
        [&self.before, &self.after].map(|version| FileValue::from_version(version.as_ref()?))
    }

    pub fn reverse_direction(&mut self) {
        std::mem::swap(&mut self.old_path, &mut self.new_path);
        std::mem::swap(&mut self.before, &mut self.after);
    }

    /// Returns whether a file with the value `ours` keeps it.
    fn keeps_value(&self, ours: Option<FileValue>) -> bool {
        let [before, after] = self.get_values();
        self.restored_text.is_none() && (ours == after || before == after)
    }

    /// Returns whether a file with the value `ours` has other edits to merge.
    pub fn needs_merge(&self, ours: Option<FileValue>) -> bool {
        !self.keeps_value(ours) && (ours != self.get_values()[0] || self.restored_text.is_some())
    }

    /// Returns the file and its directories whose case this edit changes, each with its new name.
    /// It omits those that `current_path` no longer spells in the old way.
    pub fn list_respelled_paths(&self, current_path: &str) -> Vec<String> {
        let (Some((before, _)), Some((after, _)), false) =
            (get_saved_value(&self.before), get_saved_value(&self.after), self.is_rename())
        else {
            return Vec::new();
        };
        let paths = [current_path].into_iter().chain(list_directories(current_path).rev());
        let names = before.path.as_str().rsplit('/').zip(after.path.as_str().rsplit('/'));
        let respell = |((directory, name), (old_name, new_name))| {
            (name == old_name && name != new_name).then(|| join_path(directory, new_name))
        };
        paths.map(split_path).zip(names).filter_map(respell).collect()
    }
}

/// Makes one edit of each deletion and addition that are a rename. Of several copies, none is known
/// to be the rename.
pub fn combine_renames(edits: Vec<Edit>) -> Vec<Edit> {
    let (deletions, mut others): (Vec<_>, Vec<_>) = chains::split_replacements(edits)
        .into_iter()
        .partition(|edit| matches!(edit.get_values(), [Some(_), None]));
    let mut deletions: BTreeMap<_, _> =
        deletions.into_iter().filter_map(|edit| Some((edit.before.as_ref()?.id, edit))).collect();
    let mut copies = BTreeMap::<_, Vec<_>>::new();
    for edit in others.iter_mut().filter(|edit| edit.get_values()[0].is_none()) {
        if let Some(source) = edit.after.as_ref().and_then(|version| version.copied_from.as_ref()) {
            copies.entry(source.id).or_default().push(edit);
        }
    }
    for (source_id, edits) in &mut copies {
        if let [edit] = &mut edits[..]
            && let Some(deletion) = deletions.remove(source_id)
        {
            (edit.old_path, edit.before) = (deletion.old_path, deletion.before);
        }
    }
    others.extend(deletions.into_values());
    others.sort_by(|left, right| left.new_path.cmp(&right.new_path));
    others
}

/// An edit with the working files that it applies to.
#[derive(Clone)]
pub struct Subject {
    pub edit: Edit,
    /// The file under the name that it has in this workspace.
    pub current: WorkingFile,
    /// Whether `current` is another file, which has only reused the path.
    pub is_unrelated: bool,
    /// Where the edit moves it.
    pub destination: Option<WorkingFile>,
    /// Set if the edit needs a merge, and all sides are text.
    pub merged: Option<(MergedText, FileMode)>,
}

/// Adds `subject` to `plan`. Returns its path instead if it cannot be merged.
fn plan_pick(
    plan: &mut Plan,
    constraints: &Constraints,
    subject: Subject,
    policy: PickPolicy,
) -> Result<Option<String>> {
    let Subject { edit, mut current, is_unrelated, mut destination, merged } = subject;
    if is_unrelated {
        match policy {
            PickPolicy::Report => return Ok(Some(current.file.path)),
            PickPolicy::Keep => return Ok(None),
            PickPolicy::Take => current = destination.take().unwrap_or(current),
        }
    }
    let ours = current.get_value();
    if !is_unrelated && edit.keeps_value(ours) && (destination.is_none() || ours.is_none()) {
        return Ok(None);
    }
    // An interrupted run of the same command may have written the merge already.
    let merged_value =
        merged.as_ref().map(|(text, mode)| FileValue::from_bytes(&text.bytes, *mode));
    let is_repeated =
        !is_unrelated && destination.is_none() && ours.is_some() && ours == merged_value;
    let check_saved = |working: &WorkingFile| {
        let is_open = working.file.is_open && !constraints.locks.holds_exclusive(&working.key);
        match (is_repeated || working.get_value() == working.file.get_base_value()) && !is_open {
            true => Ok(()),
            false => Err(Error::Workspace(format!(
                "path={:?} has unsaved changes or is marked as open; save or revert it first",
                working.file.path
            ))),
        }
    };
    [&current].into_iter().chain(&destination).try_for_each(check_saved)?;
    if is_unrelated {
        plan.writes.push(create_restore_write(current, get_saved_value(&edit.after)));
        return Ok(None);
    }
    let merged = merged.filter(|(text, _)| !text.has_conflicts || policy == PickPolicy::Report);
    let occupied = destination.as_ref().filter(|destination| destination.local.is_some());
    if occupied.is_some() || (edit.needs_merge(ours) && merged.is_none()) {
        match policy {
            PickPolicy::Report => return Ok(Some(occupied.unwrap_or(&current).file.path.clone())),
            PickPolicy::Keep if occupied.is_some() || destination.is_none() || ours.is_none() => {
                return Ok(None);
            }
            PickPolicy::Keep | PickPolicy::Take => {}
        }
    }
    let keeps_value =
        edit.keeps_value(ours) || (edit.needs_merge(ours) && policy == PickPolicy::Keep);
    let saved = match keeps_value {
        true => constraints.prefix.create_source(&current.file.path, current.file.base)?.zip(ours),
        false => get_saved_value(&edit.after),
    };
    let create_write = |working| match merged {
        Some((text, mode)) => create_merge_write(working, text, mode),
        None => create_restore_write(working, saved),
    };
    match destination {
        Some(destination) if ours.is_some() => {
            plan.add_rename(current.create_removal(), create_write(destination))
        }
        destination => plan.writes.extend(
            Some(create_write(destination.unwrap_or(current)))
                .filter(|write| write.value != get_local_value(&write.local)),
        ),
    }
    Ok(None)
}
