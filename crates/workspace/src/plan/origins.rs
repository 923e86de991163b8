//! The origin of each saved version, which decides its file id.
//!
//! Where no origin fits, an entry has none, and continues the file of its first parent with content.

use std::collections::{BTreeMap, HashMap, HashSet};

use deltastore_client::Result;
use deltastore_model::{Origin, fold_path};

use crate::plan::WorkingFile;
use crate::prefix::Prefix;
use crate::state::State;
use crate::state::file::{FileState, Relation, Source};
use crate::state::pending::PendingEntry;

/// Returns the origin of the content of `file`, which is stored as a copy of `source`, provided that
/// neither it nor its parent is part of a rename.
pub fn choose_origin(prefix: &Prefix, file: &FileState, source: Option<&Source>) -> Option<Origin> {
    let parent = file.base.filter(|base| base.value.is_some());
    let has_other_parents = !file.equal_heads.is_empty();
    let Some(source) = source else {
        return match (parent, has_other_parents) {
            (Some(_), false) => Some(Origin::Edit),
            (Some(_), true) => Some(Origin::Merge),
            (None, false) => Some(Origin::New),
            // One of the other parents may have content.
            (None, true) => None,
        };
    };
    match (parent, prefix.find_key(&source.path)) {
        (Some(_), _) if has_other_parents => Some(Origin::Merge),
        // A change of case, or an upload of a lost content.
        (Some(parent), _) if parent.id == source.id => None,
        _ if source.relation == Relation::Copy => Some(Origin::Copy),
        (_, None) => Some(Origin::Merge),
        (_, Some(key)) if key == fold_path(&file.path) => Some(Origin::Restore),
        (Some(parent), _) => (parent.file_id.is_some() && parent.file_id == source.file_id)
            .then_some(Origin::Restore),
        (None, _) => Some(Origin::Copy),
    }
}

/// How a working file can take part in a rename.
#[derive(Clone, Copy)]
pub struct Role {
    /// Whether the file of its parent is no longer at this path.
    is_vacated: bool,
    /// Whether `cp` made it.
    is_copy: bool,
    /// Whether it is the only successor of a file that is no longer at the path of its source.
    is_moved: bool,
}

/// Returns the role of each of `unsaved`, which are the files of one save.
pub fn list_roles(prefix: &Prefix, state: &State, unsaved: &[WorkingFile]) -> Result<Vec<Role>> {
    let vacated = unsaved.iter().filter(|working| !working.is_copy_source());
    let vacated_keys = HashSet::<_>::from_iter(vacated.map(|working| &working.key));
    let mut successor_counts = HashMap::<_, usize>::new();
    for source in unsaved.iter().filter_map(find_moved_source) {
        *successor_counts.entry(source.id).or_default() += 1;
    }
    let create_role = |working: &WorkingFile| {
        let mut is_moved = false;
        if let Some(source) = find_moved_source(working).filter(|s| successor_counts[&s.id] == 1)
            && let Some(old_key) = prefix.find_key(&source.path)
        {
            let parent = state.find_file(&old_key, "")?.base.filter(|base| base.value.is_some());
            is_moved = vacated_keys.contains(&old_key)
                || parent.is_none_or(|parent| {
                    parent.file_id.zip(source.file_id).is_some_and(|(left, right)| left != right)
                });
        }
        let is_copy = working.file.has_relation(Relation::Copy);
        Ok(Role { is_vacated: !working.is_copy_source(), is_copy, is_moved })
    };
    unsaved.iter().map(create_role).collect()
}

fn find_moved_source(working: &WorkingFile) -> Option<&Source> {
    let source = working.file.source.as_ref().filter(|_| working.local.is_some());
    source.filter(|source| source.relation == Relation::SameFile)
}

/// Gives `Origin::Rename` to the successor of each file that leaves its path in the change `entries`.
/// That is the only copy that `cp` did not make, or else the only copy of a deleted file.
pub fn assign_renames(prefix: &Prefix, entries: &mut [PendingEntry], roles: &[Role]) {
    // A rename needs the end of its source in the same change. If another change has or had that end,
    // the file keeps its id as a merge.
    for (entry, _) in entries.iter_mut().zip(roles).filter(|(_, role)| role.is_moved) {
        if entry.recorded_origin == Some(Origin::Copy) {
            entry.recorded_origin = Some(Origin::Merge);
        }
    }
    let vacated = entries.iter().enumerate().filter(|(index, _)| roles[*index].is_vacated);
    let vacated: HashMap<_, _> = vacated.map(|(index, e)| (fold_path(&e.path), index)).collect();
    let mut copies = BTreeMap::<usize, Vec<usize>>::new();
    for (index, entry) in entries.iter().enumerate().filter(|(_, entry)| entry.is_copy) {
        if let Some(source) = &entry.origin
            && let Some(&old) = prefix.find_key(&source.path).and_then(|key| vacated.get(&key))
            && old != index
            && entries[old].get_parents(0).contains(&source.id)
        {
            copies.entry(old).or_default().push(index);
        }
    }
    let mut successors = Vec::new();
    for (old, mut indexes) in copies {
        indexes.iter().for_each(|&index| entries[index].recorded_origin = Some(Origin::Copy));
        // After `cp a b`, a file at `a` is still the original.
        if indexes.len() > 1 || entries[old].value.is_some() {
            indexes.retain(|&index| !roles[index].is_copy);
        }
        if let [new] = indexes[..] {
            successors.push(new);
            let origin = if entries[old].is_copy { Origin::Copy } else { Origin::New };
            entries[old].recorded_origin = entries[old].value.map(|_| origin);
        }
    }
    successors.into_iter().for_each(|index| entries[index].recorded_origin = Some(Origin::Rename));
}
