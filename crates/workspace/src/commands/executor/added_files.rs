//! The new files that a command writes without a source, as from a shelf. No state tracks them, so
//! `setting::ADDED_FILES` keeps their directories from being removed, and keeps them from being ignored
//! while they have the written content. Any other content at such a path may be private.

use std::collections::{BTreeMap, HashSet};

use deltastore_client::Result;
use deltastore_model::Content;

use crate::names::is_marker;
use crate::plan::{Write, WriteSource};
use crate::state::{State, Update, setting};
use crate::working_copy::locator::Locator;
use crate::working_copy::scan::Candidate;
use crate::workspace::Workspace;

pub fn record_added_files(state: &State, update: &mut Update, writes: &[Write]) -> Result<()> {
    // `mv` and `cp` of an untracked file write a content that only this workspace has.
    let added = writes.iter().filter(|write| {
        !write.target.is_tracked()
            && !matches!(write.source, WriteSource::Move | WriteSource::Copy(_))
    });
    let added = added.filter_map(|write| {
        Some((write.key.clone(), (write.target.get_base_id(), write.value?.content)))
    });
    state.change_setting(update, setting::ADDED_FILES, |files| files.extend(added))
}

/// Returns, by key, the written contents of the added files that have got no version since.
pub fn list_added_files(state: &State) -> Result<BTreeMap<String, Content>> {
    let mut contents = BTreeMap::new();
    for (key, (parent_id, content)) in state.get_or_default(setting::ADDED_FILES)? {
        let file = state.find_file(&key, &key)?;
        if !file.is_tracked() && file.get_base_id() == parent_id {
            contents.insert(key, content);
        }
    }
    Ok(contents)
}

/// Returns whether the working file of `candidate` is readable, and has its content in `added_files`.
pub fn has_added_content(
    workspace: &Workspace,
    added_files: &BTreeMap<String, Content>,
    Candidate { key, file, location, .. }: &Candidate,
) -> bool {
    added_files.get(key).zip(location.as_ref()).is_some_and(|(content, location)| {
        let local = workspace.files.inspect_file(location.clone(), file, None);
        local.is_ok_and(|local| local.value.content == *content)
    })
}

/// Forgets the added files that are saved or absent, and the markers, which the scan finds.
pub fn prune_added_files(workspace: &Workspace, update: &mut Update) -> Result<()> {
    let (state, mut locator) = (&workspace.state, Locator::new(&*workspace.files));
    let mut keys = HashSet::<_>::from_iter(list_added_files(state)?.into_keys());
    keys.retain(|key| !is_marker(key) && !matches!(locator.find_file(key), Ok(None)));
    state.change_setting(update, setting::ADDED_FILES, |files| {
        files.retain(|key, _| keys.contains(key))
    })
}
