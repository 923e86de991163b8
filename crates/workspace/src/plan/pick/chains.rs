//! Changes that give the path of one file to another, such as `mv a b; mv c a`.

use std::collections::{HashMap, HashSet};

use deltastore_client::{Result, Version};
use deltastore_model::{VersionId, fold_path};

use crate::plan::constraints::Constraints;
use crate::plan::pick::{Edit, PickPolicy, Subject, plan_pick};
use crate::plan::renames::create_renamed_state;
use crate::plan::{Plan, Write};
use crate::prefix::Prefix;
use crate::state::file::FileState;

/// Returns the copy source of `version`, if that has another path and `version` is no merge.
fn find_moved_source(version: &Version) -> Option<VersionId> {
    let source = version.copied_from.as_ref().filter(|_| version.parents.len() < 2)?;
    (fold_path(&source.path) != version.path.get_folded()).then_some(source.id)
}

/// Makes a deletion and an addition of each edit that replaces a file with a copy of another, if the
/// change moves either of the two.
pub fn split_replacements(mut edits: Vec<Edit>) -> Vec<Edit> {
    let find_source = |edit: &Edit| find_moved_source(edit.after.as_ref()?);
    let source_ids: HashSet<_> = edits.iter().filter_map(find_source).collect();
    let ended = edits.iter().filter(|e| e.get_values()[1].is_none() || find_source(e).is_some());
    // A deletion that merges heads, as by `resolve --into`, moves an edit and replaces no file.
    let ended = ended.filter(|edit| edit.after.as_ref().is_none_or(|v| v.parents.len() < 2));
    let ended_ids: HashSet<_> = ended.filter_map(|edit| Some(edit.before.as_ref()?.id)).collect();
    let mut deletions = Vec::new();
    for edit in &mut edits {
        let Some(source_id) = find_source(edit) else { continue };
        let before = edit.before.take_if(|before| {
            !before.deleted && (source_ids.contains(&before.id) || ended_ids.contains(&source_id))
        });
        if before.is_some() {
            let old_path = std::mem::replace(&mut edit.old_path, edit.new_path.clone());
            let new_path = old_path.clone();
            deletions.push(Edit { old_path, new_path, before, after: None, restored_text: None });
        }
    }
    edits.extend(deletions);
    edits
}

/// Removes each rename whose new path exists and whose old path already has the file that the change
/// adds there.
pub fn remove_applied_renames(mut subjects: Vec<Subject>) -> Vec<Subject> {
    let additions =
        subjects.iter().filter(|s| s.edit.get_values() == [None, s.current.get_value()]);
    let added_keys: HashSet<_> = additions.map(|subject| subject.current.key.clone()).collect();
    subjects.retain(|Subject { edit, current, destination, .. }| {
        let [before, after] = edit.get_values();
        let is_applied = destination.as_ref().is_some_and(|new| {
            new.local.is_some() && (current.get_value() != before || new.get_value() == after)
        });
        !(is_applied && added_keys.contains(&current.key))
    });
    subjects
}

/// Corrects each rename that has no source file and found, at its new path, a file that the change
/// deletes or moves. That file is not the result of the rename, so the path gets the change's version.
pub fn convert_sourceless_renames(mut subjects: Vec<Subject>) -> Vec<Subject> {
    let is_sourceless = |s: &Subject| s.edit.is_rename() && s.destination.is_none();
    let is_deletion = |subject: &Subject| matches!(subject.edit.get_values(), [Some(_), None]);
    let renames = subjects.iter().enumerate().filter(|(_, s)| is_sourceless(s) && !is_deletion(s));
    let renames: HashMap<_, _> = renames.map(|(index, s)| (s.current.key.clone(), index)).collect();
    for index in 0..subjects.len() {
        let other = &subjects[index];
        let Some(&rename_index) = renames.get(&other.current.key) else { continue };
        if is_deletion(other) || (other.destination.is_some() && !other.is_unrelated) {
            let before = other.edit.before.clone().filter(|_| is_deletion(other));
            let rename = &mut subjects[rename_index];
            (rename.edit.before, rename.merged) = (before, None);
        }
    }
    subjects.retain(|s| !(is_deletion(s) && renames.contains_key(&s.current.key)));
    subjects
}

/// Makes one write of each removal and addition with the same key. The files that the plan renames
/// from or to such a key get their copy sources.
fn join_replacements(prefix: &Prefix, mut writes: Vec<Write>) -> Result<Vec<Write>> {
    let removals = writes.iter().enumerate().filter(|(_, write)| write.value.is_none());
    let removals: HashMap<_, _> = removals.map(|(index, w)| (w.key.clone(), index)).collect();
    let find_removal = |write: &Write| {
        removals.get(&write.key).copied().filter(|_| write.value.is_some() && write.local.is_none())
    };
    let mut joined_indexes = Vec::from_iter(writes.iter().filter_map(find_removal));
    joined_indexes.sort();
    joined_indexes.dedup();
    for index in 0..writes.len() {
        let (removal, old) = (find_removal(&writes[index]), writes[index].renamed_from);
        if let Some(removal) = removal {
            let (file, local) = (writes[removal].file.clone(), writes[removal].local.clone());
            let FileState { source, source_mode, .. } = writes[index].target.clone();
            writes[index].target = FileState { source, source_mode, ..file.clone() };
            (writes[index].file, writes[index].local) = (file, local);
        }
        let Some(old) = old else { continue };
        let joined_count = joined_indexes.binary_search(&old).err();
        writes[index].renamed_from = joined_count.map(|count| old - count);
        if removal.is_some() || joined_count.is_none() {
            writes[index].target =
                create_renamed_state(prefix, &writes[old].file, &writes[index].target)?;
        }
    }
    let is_kept = |(index, _): &(usize, Write)| joined_indexes.binary_search(index).is_err();
    Ok(writes.into_iter().enumerate().filter(is_kept).map(|(_, write)| write).collect())
}

/// Returns the plan for `subjects`, and the paths that cannot be merged. A path counts as free if the
/// plan removes its file.
pub fn plan_picks(
    constraints: &Constraints,
    subjects: &[Subject],
    policy: PickPolicy,
) -> Result<(Plan, Vec<String>)> {
    let leaves_path = |subject: &&Subject| {
        subject.destination.is_some() || subject.edit.get_values()[1].is_none()
    };
    let mut free_keys: HashSet<_> =
        subjects.iter().filter(leaves_path).map(|subject| &subject.current.key).collect();
    loop {
        let (mut plan, mut unmergeable) = (Plan::default(), Vec::new());
        for mut subject in subjects.iter().cloned() {
            let added = subject.edit.get_values()[0].is_none().then_some(&mut subject.current);
            if let Some(new) = subject.destination.as_mut().or(added)
                && free_keys.contains(&new.key)
            {
                (new.file, new.local) = (FileState::create_untracked(&new.file.path), None);
            }
            unmergeable.extend(plan_pick(&mut plan, constraints, subject, policy)?);
        }
        let removals = plan.writes.iter().filter(|write| write.value.is_none());
        let removed_keys: HashSet<_> = removals.map(|write| &write.key).collect();
        if free_keys.is_subset(&removed_keys) {
            plan.writes = join_replacements(&constraints.prefix, plan.writes)?;
            return Ok((plan, unmergeable));
        }
        free_keys.retain(|key| removed_keys.contains(key));
    }
}
