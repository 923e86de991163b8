//! `undo` and `cherry-pick`: applying a saved change, backward or forward, to the working files.
//!
//! All files are planned before any is written, so a refusal leaves the workspace as it was.

use std::collections::BTreeSet;

use deltastore_client::{ChangeDocument, ChangeSelector, Error, FileDifference, Result, Version};
use deltastore_model::{
    ContentHash, GIT_COMMIT_ATTRIBUTE, GIT_MERGE_ATTRIBUTE, GIT_PREFIX_ATTRIBUTE, VersionId,
    fold_path,
};

use crate::commands::executor::execute_edit;
use crate::commands::lost_versions::check_history;
use crate::commands::observe::{load_constraints, observe_keys, observe_path};
use crate::commands::resolve::merge::merge_heads;
use crate::commands::restore::spellings::list_added_spellings;
use crate::commands::save::submit::record_stored_save;
use crate::commands::transfer::respell_paths;
use crate::plan::ancestry::Ancestry;
use crate::plan::constraints::{Constraints, check_included, check_unpinned};
use crate::plan::history::collect_ancestors;
use crate::plan::pick::chains::{convert_sourceless_renames, plan_picks, remove_applied_renames};
use crate::plan::pick::{Edit, PickPolicy, Subject, combine_renames, get_saved_value};
use crate::plan::restore::{create_unsynced_error, keep_directory_spellings, respell_absent_file};
use crate::plan::text::{MergedText, merge_modes, merge_texts};
use crate::plan::{WorkingFile, Write, WriteSource};
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::remote::map_concurrently;
use crate::report::{EditReport, PickReport};
use crate::state::file::{Base, FileMode, FileState, FileValue, has_content, is_conflict};
use crate::workspace::Workspace;

/// Returns the edits of `change` in `source`, each from the first parent to the saved version.
/// A parent that is an ancestor of another does not count.
async fn list_edits(
    source: &Depot<'_>,
    change: ChangeSelector,
) -> Result<(ChangeDocument, Vec<Edit>)> {
    let (cluster, prefix) = (source.cluster, source.prefix.as_str());
    let details = cluster.get_change(prefix, change).await?;
    let number = details.change.number;
    if details.versions.is_empty() {
        return Err(Error::Workspace(format!(
            "change={number} has no readable file under prefix={prefix:?}"
        )));
    }
    if details.is_partial {
        return Err(Error::Workspace(format!(
            "change={number} has files under prefix={prefix:?} that the token may not read"
        )));
    }
    let create_edit = async |FileDifference { mut from, mut to, path }: FileDifference<Version>| {
        let mut after = to.pop();
        if let Some(merge) = after.as_mut().filter(|version| version.parents.len() > 1) {
            let log = source.fetch_log(&source.prefix.get_key(&path), None).await?;
            let parents = log.iter().filter(|version| merge.parents.contains(&version.id));
            let redundant = collect_ancestors(&log, parents.flat_map(|v| v.parents.clone()));
            merge.parents.retain(|id| !redundant.contains(id));
        }
        let before = match after.as_ref().and_then(|version| version.parents.first()) {
            None => None,
            Some(&id) => match from.iter().position(|head| head.id == id) {
                Some(index) => Some(from.swap_remove(index)),
                None => Some(cluster.get_version(&path, id).await?),
            },
        };
        let get_path = |version: &Option<Version>| {
            source.prefix.get_relative_path(version.as_ref().map_or(&path, |v| &v.path)).to_owned()
        };
        Result::Ok(Edit {
            old_path: get_path(&before),
            new_path: get_path(&after),
            before,
            after,
            restored_text: None,
        })
    };
    let files = cluster.compare_trees(prefix, number - 1, number).await?;
    Ok((details.change, map_concurrently(files, create_edit).await?))
}

async fn fetch_parents(depot: &Depot<'_>, version: &Version) -> Result<Vec<Version>> {
    let get_parent = async |id: &VersionId| depot.cluster.get_version(&version.path, *id).await;
    map_concurrently(&version.parents, get_parent).await
}

/// Fails if the change `number` is or may be a merge. That has versions only of the files whose histories it
/// joins, and any of their parents could be meant.
async fn refuse_merge(source: &Depot<'_>, number: u64, edits: &[Edit]) -> Result<()> {
    let create_refusal = |cause: &str| {
        Error::NeedsDecision(format!(
            "change={number} {cause}, so nothing was applied; cherry-pick the merged changes, \
             which `deltastore changes` lists before it, or add --force to apply its difference \
             from each file's first parent"
        ))
    };
    let versions = Vec::from_iter(edits.iter().flat_map(|edit| &edit.after));
    if let Some(commit_id) = versions.first().and_then(|v| v.attributes.get(GIT_COMMIT_ATTRIBUTE)) {
        // The copies in a branch keep the attributes of their sources, which may be of several commits.
        let has_commit_id =
            |name| versions.iter().all(|version| version.attributes.get(name) == Some(commit_id));
        if has_commit_id(GIT_MERGE_ATTRIBUTE) {
            return Err(create_refusal("is a merge in git"));
        } else if has_commit_id(GIT_COMMIT_ATTRIBUTE)
            && !versions[0].attributes.contains_key(GIT_PREFIX_ATTRIBUTE)
        {
            return Err(create_refusal("may be a merge in git, which its import did not record"));
        }
    }
    for merge in versions.into_iter().filter(|version| version.parents.len() > 1) {
        if is_conflict(&source.prefix.convert_versions(&fetch_parents(source, merge).await?)) {
            return Err(create_refusal(&format!("is a merge of path={:?}", merge.path)));
        }
    }
    Ok(())
}

/// If `edit` merged heads that differ, returns the text that has the edits of all. Fails if there is
/// none, or if the merge dropped nothing.
async fn find_dropped_text(
    depot: &Depot<'_>,
    constraints: &Constraints,
    edit: &Edit,
) -> Result<Option<Vec<u8>>> {
    let Some(merge) = edit.after.as_ref().filter(|version| version.parents.len() > 1) else {
        return Ok(None);
    };
    let key = fold_path(&edit.new_path);
    let heads = depot.prefix.convert_versions(&fetch_parents(depot, merge).await?);
    if !is_conflict(&heads) {
        return Ok(None);
    }
    let merged = match constraints.is_lockable(&key) || merge.deleted {
        true => None,
        false => merge_heads(depot, &key, &Vec::from_iter(&heads)).await?,
    };
    let drops_edits = |text: &MergedText| {
        !text.has_conflicts && merge.hash != Some(ContentHash::compute(&text.bytes))
    };
    if let Some(text) = merged.map(|merged| merged.text).filter(drops_edits) {
        return Ok(Some(text.bytes));
    }
    let ids = Vec::from_iter(
        heads
            .iter()
            .filter(|head| head.base.value.is_some())
            .map(|head| format!("{:.12}", head.base.id)),
    );
    Err(Error::Workspace(format!(
        "the change merged heads of path={:?}, and cannot be undone without choosing one; run \
         `deltastore restore PATH --version ID` with one of {}",
        edit.new_path,
        ids.join(", ")
    )))
}

/// Reverses `change` in the working files. Later edits of the same text files are kept, and so are
/// later renames. Undoing a merge restores the lines that it dropped.
pub async fn undo_change(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    change: ChangeSelector,
    policy: PickPolicy,
) -> Result<PickReport> {
    record_stored_save(workspace, Some(depot)).await?;
    check_history(workspace, depot).await?;
    let depot_prefix = workspace.get_prefix().split_inclusive('/').next().unwrap_or_default();
    let (whole, (change, edits)) = futures::try_join!(
        depot.cluster.get_change(depot_prefix, change.clone()),
        list_edits(depot, change)
    )?;
    if whole.is_partial || edits.len() < whole.versions.len() {
        return Err(Error::Workspace(format!(
            "change={} also has files outside prefix={:?}; undo it in a workspace with all of them",
            change.number,
            workspace.get_prefix()
        )));
    }
    let constraints = load_constraints(workspace)?;
    let prepare_edit = async |mut edit: Edit| {
        edit.restored_text = find_dropped_text(depot, &constraints, &edit).await?;
        edit.reverse_direction();
        let current = observe_path(workspace, &edit.old_path)?;
        let start = edit
            .before
            .as_ref()
            .filter(|version| !version.deleted && current.file.get_base_id() != Some(version.id));
        let path = match start {
            Some(version) => depot.follow_renames(&current.key, Some(version.id)).await?,
            None => None,
        };
        let is_unrelated = match (start, find_other_content(&edit, &current), &path) {
            (Some(start), Some(id), None) => {
                !depot.fetch_ancestry(&current.key).await?.are_related(start.id, id)
            }
            _ => false,
        };
        let current = path.map_or(Ok(current), |path| observe_path(workspace, &path))?;
        let current = match find_continuing_copy(depot, &edit, &current).await? {
            Some(path) => (observe_path(workspace, &path)?, false),
            None => (current, is_unrelated),
        };
        create_subject(workspace, depot, &constraints, edit, current).await
    };
    let subjects = map_concurrently(combine_renames(edits), prepare_edit).await?;
    apply_subjects(workspace, depot, &constraints, change, subjects, policy).await
}

/// Returns whether `edit` would leave the parent of `file` as it is.
async fn is_applied(depot: &Depot<'_>, edit: &Edit, file: &FileState) -> Result<bool> {
    let value = file.get_base_value();
    if !edit.needs_merge(value) {
        return Ok(value != edit.get_values()[0] && value == edit.get_values()[1]);
    }
    let merged = merge_edit(depot, edit, file).await?;
    Ok(merged.is_some_and(|(text, mode)| Some(FileValue::from_bytes(&text.bytes, mode)) == value))
}

/// Returns the path of a copy of `current`, if the change that made it also removed from `current` what
/// the reversed `edit` undoes. A rename is stored that way if its save has a new file at the old path.
async fn find_continuing_copy(
    depot: &Depot<'_>,
    edit: &Edit,
    current: &WorkingFile,
) -> Result<Option<String>> {
    let Some((start, _)) = get_saved_value(&edit.before) else { return Ok(None) };
    if current.is_new() || edit.is_rename() || !is_applied(depot, edit, &current.file).await? {
        return Ok(None);
    }
    let log = depot.fetch_log(&current.key, None).await?;
    let earlier_ids = collect_ancestors(&log, [start.id]);
    for version in log.iter().rev().filter(|v| !v.deleted && !earlier_ids.contains(&v.id)) {
        let file = FileState { base: Some(Base::from_version(version)), ..current.file.clone() };
        if let [(path, id)] = &depot.list_successors(version.change, &version.parents).await?[..]
            && depot.prefix.get_key(path) != current.key
            && is_applied(depot, edit, &file).await?
        {
            let renamed = depot.follow_renames(&depot.prefix.get_key(path), Some(*id)).await?;
            let path = renamed.unwrap_or_else(|| depot.prefix.get_relative_path(path).into());
            return Ok(has_content(&depot.fetch_heads(&fold_path(&path)).await?).then_some(path));
        }
    }
    Ok(None)
}

/// Returns the parent of `working`, if it has a content that `edit` neither starts from nor leads to.
fn find_other_content(edit: &Edit, working: &WorkingFile) -> Option<VersionId> {
    let base = working.file.base.filter(|base| base.value.is_some())?;
    (!edit.get_values().contains(&base.value)).then_some(base.id)
}

/// Returns the working file that `edit` of the branch `source` applies to, and whether that is another
/// file which has reused its path. Either branch may have renamed it since they parted.
async fn locate_file(
    workspace: &Workspace,
    depot: &Depot<'_>,
    source: &Depot<'_>,
    edit: &Edit,
) -> Result<(WorkingFile, bool)> {
    let named = observe_path(workspace, &edit.old_path)?;
    let named_id = find_other_content(edit, &named);
    let before = edit.before.as_ref().filter(|version| !version.deleted);
    let Some(before) = before.filter(|_| named.is_new() || named_id.is_some()) else {
        return Ok((named, false));
    };
    let keys =
        [vec![named.key.clone()], source.list_former_keys(&named.key, before.id).await?].concat();
    let (own_history, source_history) = futures::try_join!(
        depot.fetch_history(keys.iter().cloned().collect()),
        source.fetch_history(keys.iter().cloned().collect())
    )?;
    let source_ids = Vec::from_iter(source_history.iter().map(|version| version.id));
    let ancestry = Ancestry::new([own_history.clone(), source_history].concat());
    // The ancestors include copy sources in a third branch, from which both were created.
    let [file_ids, source_ids] =
        [&[before.id][..], &source_ids].map(|ids| ancestry.collect_ancestors(ids));
    let descends_from = |id, ids| !ancestry.collect_ancestors(&[id]).is_disjoint(ids);
    let mut contents = own_history
        .iter()
        .filter(|version| !version.deleted && keys.contains(&depot.prefix.get_key(&version.path)));
    if named_id.is_some_and(|id| descends_from(id, &file_ids)) {
        return Ok((named, false));
    } else if let Some(related) = contents.rfind(|version| descends_from(version.id, &file_ids)) {
        let key = depot.prefix.get_key(&related.path);
        return match depot.follow_renames(&key, Some(related.id)).await? {
            Some(path) => Ok((observe_path(workspace, &path)?, false)),
            None => {
                let working = observe_keys(workspace, [&*key])?.remove(0);
                let id = find_other_content(edit, &working);
                match working.is_new() || id.is_some_and(|id| !descends_from(id, &file_ids)) {
                    true => Ok((named, named_id.is_some())),
                    false => Ok((working, false)),
                }
            }
        };
    }
    // Only the path identifies a file that shares no history with any of the source's at `keys`.
    for key in keys {
        let mut versions = own_history.iter().filter(|v| depot.prefix.get_key(&v.path) == key);
        if versions.any(|version| descends_from(version.id, &source_ids)) {
            continue;
        }
        let working = observe_keys(workspace, [&*key])?.remove(0);
        if !working.is_new() {
            return Ok((working, false));
        }
        if let Some(path) = depot.follow_renames(&key, None).await? {
            return Ok((observe_path(workspace, &path)?, false));
        }
    }
    Ok((named, named_id.is_some()))
}

/// Applies the part of `change` under `source`, another branch, to the working files. A merge needs
/// `is_forced`.
pub async fn pick_change(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    source: &str,
    change: ChangeSelector,
    policy: PickPolicy,
    is_forced: bool,
) -> Result<PickReport> {
    record_stored_save(workspace, Some(depot)).await?;
    check_history(workspace, depot).await?;
    let (source, constraints) =
        (Depot::new(depot.cluster, Prefix::parse(source)?), load_constraints(workspace)?);
    let (change, edits) = list_edits(&source, change).await?;
    if !is_forced {
        refuse_merge(&source, change.number, &edits).await?;
    }
    let prepare_edit = async |edit: Edit| {
        let current = locate_file(workspace, depot, &source, &edit).await?;
        create_subject(workspace, depot, &constraints, edit, current).await
    };
    let subjects = map_concurrently(combine_renames(edits), prepare_edit).await?;
    apply_subjects(workspace, depot, &constraints, change, subjects, policy).await
}

/// A working file that is outdated, or that lacks the head with the version that `edit` undoes, could make
/// `edit` look as if it were already applied.
async fn check_synced(
    depot: &Depot<'_>,
    edit: &Edit,
    WorkingFile { key, file, .. }: &WorkingFile,
) -> Result<()> {
    let heads = depot.fetch_heads(key).await?;
    if let Some(undone) = edit.before.as_ref().filter(|_| is_conflict(&heads)) {
        let ancestry = depot.fetch_ancestry(key).await?;
        let head_ids = heads.iter().flat_map(|head| head.parents.iter().chain([&head.base.id]));
        let has_undone = |ids: Vec<_>| ancestry.collect_ancestors(&ids).contains(&undone.id);
        if has_undone(head_ids.copied().collect()) && !has_undone(file.get_parents()) {
            return Err(create_unsynced_error(&file.path, &heads));
        }
    }
    if (!has_content(&heads) && file.base.is_none())
        || heads.iter().any(|head| head.base.value == file.get_base_value())
    {
        return Ok(());
    }
    Err(create_unsynced_error(&file.path, &heads))
}

/// Returns `None` unless the file is text on all three sides.
async fn merge_edit(
    depot: &Depot<'_>,
    edit: &Edit,
    file: &FileState,
) -> Result<Option<(MergedText, FileMode)>> {
    let ours = depot.prefix.create_source(&file.path, file.base)?.zip(file.get_base_value());
    let sides = [get_saved_value(&edit.before), ours, get_saved_value(&edit.after)];
    let [Some(base), Some(ours), Some(theirs)] =
        sides.map(|side| side.filter(|(_, value)| value.mode != FileMode::SymbolicLink))
    else {
        return Ok(None);
    };
    let Some(base_text) = depot.read_text(&base.0.to_reference()).await? else { return Ok(None) };
    let versions = [&ours, &theirs].map(|(source, _)| source.to_reference());
    let (our_text, their_text) =
        futures::try_join!(depot.read_text(&versions[0]), depot.read_text(&versions[1]))?;
    let their_text = edit.restored_text.as_deref().or(their_text.as_deref());
    let mode = merge_modes(base.1.mode, ours.1.mode, theirs.1.mode);
    Ok(our_text
        .zip(their_text)
        .map(|(ours, theirs)| (merge_texts(&base_text, &ours, theirs), mode)))
}

async fn create_subject(
    workspace: &Workspace,
    depot: &Depot<'_>,
    constraints: &Constraints,
    edit: Edit,
    (mut current, is_unrelated): (WorkingFile, bool),
) -> Result<Subject> {
    let mut destination =
        edit.is_rename().then(|| observe_path(workspace, &edit.new_path)).transpose()?;
    for working in [&mut current].into_iter().chain(&mut destination) {
        respell_absent_file(working, &edit.new_path);
    }
    // The file may have the new path already, saved or not.
    let mut saved = current.file.clone();
    if let Some(moved) = destination
        .take_if(|new| new.key == current.key || (current.local.is_none() && new.local.is_some()))
    {
        if !moved.is_new() {
            saved = moved.file.clone();
        }
        current = moved;
    }
    for WorkingFile { key, file, .. } in [&current].into_iter().chain(&destination) {
        check_included(&constraints.included, key, &file.path)?;
        check_unpinned(&constraints.prefix, &constraints.pins, [key.as_str()].into_iter())?;
    }
    if current.get_value() != edit.get_values()[0] || destination.is_some() {
        check_synced(depot, &edit, &current).await?;
    }
    let is_lockable = [&current]
        .into_iter()
        .chain(&destination)
        .any(|working| constraints.is_lockable(&working.key));
    let merged = match edit.needs_merge(current.get_value()) && !is_lockable {
        true => merge_edit(depot, &edit, &saved).await?,
        false => None,
    };
    Ok(Subject { edit, current, is_unrelated, destination, merged })
}

async fn apply_subjects(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    constraints: &Constraints,
    change: ChangeDocument,
    subjects: Vec<Subject>,
    policy: PickPolicy,
) -> Result<PickReport> {
    let subjects = convert_sourceless_renames(remove_applied_renames(subjects));
    let (mut plan, unmergeable) = plan_picks(constraints, &subjects, policy)?;
    let mut respelled_paths = BTreeSet::new();
    let mut report =
        PickReport { change, conflicts: Vec::new(), unmergeable, edit: EditReport::default() };
    for subject in &subjects {
        let file = Some(&subject.current.file).filter(|file| file.is_tracked());
        respelled_paths.extend(
            file.into_iter().flat_map(|file| subject.edit.list_respelled_paths(&file.path)),
        );
    }
    if !report.unmergeable.is_empty() {
        return Ok(report);
    }
    let check_write = async |write: &Write| match write.local {
        Some(_) => depot.check_content(&write.file).await,
        None => Ok(()),
    };
    map_concurrently(&plan.writes, check_write).await?;
    let has_conflicts =
        |write: &&Write| matches!(&write.source, WriteSource::Text(text) if text.has_conflicts);
    report.conflicts =
        plan.writes.iter().filter(has_conflicts).map(|write| write.target.path.clone()).collect();
    let written_keys: BTreeSet<_> =
        plan.writes.iter().filter(|write| write.value.is_some()).map(|w| &w.key).collect();
    let edits = subjects.into_iter().map(|subject| subject.edit);
    let additions = edits.filter(|edit| edit.is_rename() || edit.get_values()[0].is_none());
    let mut added_paths = Vec::from_iter(additions.map(|edit| edit.new_path));
    added_paths.retain(|path| written_keys.contains(&fold_path(path)));
    plan.respelled_paths = respelled_paths.clone();
    keep_directory_spellings(&workspace.state, &mut plan)?;
    report.edit = execute_edit(workspace, Some(depot), plan).await?;
    let failed_keys = BTreeSet::from_iter(report.edit.failures.iter().map(|f| fold_path(&f.path)));
    added_paths.retain(|path| !failed_keys.contains(&fold_path(path)));
    respelled_paths.extend(list_added_spellings(&workspace.state, &added_paths)?);
    respell_paths(workspace, depot, respelled_paths, &mut report.edit).await;
    Ok(report)
}
