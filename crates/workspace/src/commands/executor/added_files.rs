//! The new files that a command writes without a source, as from a shelf. No state tracks them, so
//! `setting::ADDED_FILES` keeps their directories from being removed, and keeps them from being ignored
//! while they have the written content. Any other content at such a path may be private, so the user decides.

use std::collections::{BTreeMap, HashSet};

use deltastore_client::Result;
use deltastore_model::Content;

use crate::names::is_marker;
use crate::plan::{Write, WriteSource};
use crate::report::SaveReport;
use crate::selection::Selection;
use crate::state::file::FileState;
use crate::state::{State, Update, setting};
use crate::working_copy::locator::Locator;
use crate::working_copy::scan::{Candidate, scan_files};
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

/// Returns the working files of the added files in `selection`, without markers and those among `candidates`.
pub fn list_unscanned_additions(
    workspace: &Workspace,
    selection: &Selection,
    candidates: &[Candidate],
) -> Result<(Vec<Candidate>, BTreeMap<String, Content>)> {
    let mut added_files = list_added_files(&workspace.state)?;
    added_files.retain(|key, _| selection.contains(key) && !is_marker(key));
    for candidate in candidates.iter().filter(|candidate| candidate.location.is_some()) {
        added_files.remove(&candidate.key);
    }
    let (mut locator, mut additions) = (Locator::new(&*workspace.files), Vec::new());
    for key in added_files.keys() {
        // A scan reports a directory that cannot be read.
        let Ok(Some(location)) = locator.find_file(key) else { continue };
        let file =
            FileState { path: location.clone(), ..workspace.state.find_file(key, &location)? };
        additions.push(Candidate { key: key.clone(), file, location: Some(location), size: None });
    }
    Ok((additions, added_files))
}

/// Adds `additions` to `candidates`, in which a marked file that a scan has ignored has no location.
pub fn insert_additions(candidates: &mut Vec<Candidate>, additions: Vec<Candidate>) {
    if !additions.is_empty() {
        let keys = HashSet::<_>::from_iter(additions.iter().map(|addition| &addition.key));
        candidates.retain(|candidate| !keys.contains(&candidate.key));
        candidates.extend(additions);
    }
}

/// Decides on the added files that the scan has ignored because their contents have changed: each is an edit
/// or a private file. Those that `selection` names join `candidates`, and the others refuse the save.
pub fn include_named_additions(
    workspace: &Workspace,
    selection: &Selection,
    candidates: &mut Vec<Candidate>,
    report: &mut SaveReport,
) -> Result<()> {
    let (additions, _) = list_unscanned_additions(workspace, selection, candidates)?;
    let (named, unnamed): (Vec<_>, Vec<_>) =
        additions.into_iter().partition(|addition| selection.names_path(&addition.key));
    for Candidate { file, .. } in unnamed {
        report.add_refusal(
            &file.path,
            "A pattern ignores this new file, and it has changed since a command added it. To store it, \
             add its path to the command, as in `deltastore save -m TEXT . PATH`. To keep it as an \
             ignored file, run `deltastore revert PATH`.",
        );
    }
    if !named.is_empty() {
        insert_additions(candidates, named);
        candidates.sort_by(|left, right| left.key.cmp(&right.key));
    }
    Ok(())
}

/// Returns the keys of the added files in `selection` that a scan ignores.
pub fn list_changed_additions(
    workspace: &Workspace,
    selection: &Selection,
) -> Result<HashSet<String>> {
    let (present, _) = list_unscanned_additions(workspace, selection, &[])?;
    if present.is_empty() {
        return Ok(HashSet::new());
    }
    let candidates = scan_files(workspace, selection)?.candidates;
    let (additions, _) = list_unscanned_additions(workspace, selection, &candidates)?;
    Ok(additions.into_iter().map(|addition| addition.key).collect())
}

/// Leaves the added files `keys` to the patterns, so that they refuse no save.
pub fn forget_additions(workspace: &mut Workspace, keys: &HashSet<String>) -> Result<()> {
    let mut update = Update::default();
    workspace.state.change_setting(&mut update, setting::ADDED_FILES, |files| {
        files.retain(|key, _| !keys.contains(key))
    })?;
    workspace.state.commit_update(update)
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
