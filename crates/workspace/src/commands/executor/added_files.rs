//! The new files that a command writes without a source, as from a shelf. No state tracks them, so
//! `setting::ADDED_FILES` keeps their directories from being removed, and keeps them from being ignored
//! while they have the written content. Any other content at such a path may be private.

use std::collections::{BTreeMap, HashSet};

use deltastore_client::Result;
use deltastore_model::Content;

use crate::names::{IGNORE_FILE, is_marker};
use crate::plan::{Write, WriteSource};
use crate::selection::Selection;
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
    let moves = writes
        .iter()
        .filter(|write| matches!(write.source, WriteSource::Move) && !write.target.is_tracked());
    state.change_setting(update, setting::ADDED_FILES, |files| {
        let moved = Vec::from_iter(moves.filter_map(|write| {
            let (_, content) = files.get(&writes[write.renamed_from?].key)?;
            Some((write.key.clone(), (write.target.get_base_id(), *content)))
        }));
        files.extend(added.chain(moved))
    })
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

/// Returns a warning for each added file in `selection` that is not among the scan's `candidates`, because
/// it has changed and a pattern ignores it.
pub fn describe_ignored_additions(
    workspace: &Workspace,
    selection: &Selection,
    candidates: &[Candidate],
) -> Result<Vec<String>> {
    let mut added_files = list_added_files(&workspace.state)?;
    added_files.retain(|key, _| selection.contains(key) && !is_marker(key));
    for candidate in candidates.iter().filter(|candidate| candidate.location.is_some()) {
        added_files.remove(&candidate.key);
    }
    let mut locator = Locator::new(&*workspace.files);
    let paths = added_files.keys().filter_map(|key| locator.find_file(key).ok()?);
    let describe_path = |path| {
        format!(
            "path={path:?} is left out, because it has changed since a command added it, and a \
             pattern ignores it; to store it, except it with `!` in {IGNORE_FILE}"
        )
    };
    Ok(paths.map(describe_path).collect())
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
