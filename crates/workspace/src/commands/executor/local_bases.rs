//! Finds the working files from which new files can be made without downloading them whole.

use std::collections::HashMap;

use deltastore_client::{LocalBase, VersionReference};
use deltastore_model::Content;
use rayon::prelude::*;

use crate::commands::save::bases::get_regular_content;
use crate::plan::Write;
use crate::similarity::get_file_type;
use crate::workspace::Workspace;

/// Returns the version that `write` adds, if that has taken its storage key from another file.
fn find_derived_version(workspace: &Workspace, write: &Write) -> Option<VersionReference> {
    let is_addition = write.local.is_none() && write.renamed_from.is_none();
    get_regular_content(write.value).filter(|_| is_addition)?;
    let version = write.find_version(&workspace.prefix).ok()??;
    (version.storage_key != version.path.compute_storage_key()).then_some(version)
}

/// Returns, by the index of a write, a file with its content or else one that it is probably stored
/// against. Those have one slot, which is all of a storage key that every token is shown. A wrong
/// guess only costs the whole download.
pub fn find_local_bases(workspace: &Workspace, writes: &[Write]) -> HashMap<usize, LocalBase> {
    let find_addition = |(index, write)| Some((index, find_derived_version(workspace, write)?));
    let additions = Vec::from_iter(writes.iter().enumerate().filter_map(find_addition));
    if additions.is_empty() {
        return HashMap::new();
    }
    let mut slots: HashMap<u16, Vec<usize>> =
        additions.iter().map(|(_, version)| (version.storage_key.get_slot(), Vec::new())).collect();
    let (state, mut equal) = (&workspace.state, HashMap::<Content, usize>::new());
    let find_relative = |index| {
        let base = state.get_base(index).ok()?.1?;
        let (slot, content) = (base.storage_key.get_slot(), get_regular_content(base.value)?);
        slots.contains_key(&slot).then_some((index, slot, content))
    };
    let relatives: Vec<_> =
        state.find_range("").into_par_iter().filter_map(find_relative).collect();
    let written: HashMap<_, _> = writes.iter().map(|write| (&*write.key, write)).collect();
    for (index, slot, content) in relatives {
        // A file that gets another version may still be read first.
        if written.get(state.get_key(index)).is_none_or(|w| w.value.is_some() && w.local.is_some())
        {
            slots.entry(slot).or_default().push(index);
            equal.insert(content, index);
        }
    }
    let find_base = |(write_index, version): (usize, VersionReference)| {
        let (key, indexes) = (&*writes[write_index].key, &slots[&version.storage_key.get_slot()]);
        let (earlier, later) =
            indexes.split_at(indexes.partition_point(|&i| state.get_key(i) < key));
        let count_shared_bytes = |index: &&usize| {
            let other = state.get_key(**index);
            let shared = other.bytes().zip(key.bytes()).take_while(|(left, right)| left == right);
            (get_file_type(other) == get_file_type(key), shared.count())
        };
        let nearest =
            [later.first(), earlier.last()].into_iter().flatten().max_by_key(count_shared_bytes);
        let (path, base) = state.get_base(*equal.get(&version.content).or(nearest)?).ok()?;
        let version = workspace.prefix.create_reference(path, base).ok()??;
        Some((write_index, LocalBase { file: workspace.files.get_path(path), version }))
    };
    additions.into_iter().filter_map(find_base).collect()
}
