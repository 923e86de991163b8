//! The origin of each saved version, which decides its file id.
//!
//! Where no origin fits, an entry has none, and continues the file of its first parent with content.

use std::collections::{BTreeMap, HashMap};

use deltastore_model::{Origin, fold_path};

use crate::plan::WorkingFile;
use crate::prefix::Prefix;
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
}

impl Role {
    pub fn new(working: &WorkingFile) -> Self {
        Self {
            is_vacated: !working.is_copy_source(),
            is_copy: working.file.has_relation(Relation::Copy),
        }
    }
}

/// Gives `Origin::Rename` to the successor of each file that leaves its path in the change `entries`.
/// That is the only copy that `cp` did not make, or else the only copy of a deleted file.
pub fn assign_renames(prefix: &Prefix, entries: &mut [PendingEntry], roles: &[Role]) {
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
