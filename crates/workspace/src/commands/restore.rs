//! `revert` and `restore`: giving working files the value of a saved version again.

mod returned_files;
pub(crate) mod spellings;

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{Error, Result};
use deltastore_model::{VersionId, fold_path};

use crate::commands::executor::added_files::{forget_additions, list_changed_additions};
use crate::commands::executor::aliases::record_local_spellings;
use crate::commands::executor::permissions::update_permissions;
use crate::commands::executor::replacements::record_unwritten_reverts;
use crate::commands::executor::{Applied, execute_plan};
use crate::commands::gate::{Command, admit_command};
use crate::commands::held_locks::settle_locks;
use crate::commands::merge::{execute_merge, plan_merge};
use crate::commands::observe::{
    find_unsaved_renames, load_constraints, observe_each, observe_files, observe_keys,
    observe_path, select_related_paths,
};
use crate::commands::pick::identity::find_moved_files;
use crate::commands::restore::returned_files::add_returned_values;
use crate::commands::restore::spellings::{fetch_parent_paths, list_former_spellings};
use crate::commands::sync::target::{SyncTarget, Target, TargetRequest, fetch_target};
use crate::commands::sync::update_files;
use crate::commands::transfer::respell_paths;
use crate::paths::{join_path, list_directories};
use crate::plan::ancestry::Ancestry;
use crate::plan::merge::sides::{FileSides, SavedFile, pair_renamed_files};
use crate::plan::merge::{MergeOptions, MergePlan};
use crate::plan::renames::list_moved_files;
use crate::plan::restore::{
    create_reverted_state, create_unsynced_error, list_possible_copies, plan_revert,
};
use crate::plan::sync::ConflictPolicy;
use crate::plan::tree::TreePath;
use crate::plan::{Plan, WorkingFile};
use crate::remote::depot::Depot;
use crate::remote::file_roots::FileRoots;
use crate::remote::map_concurrently;
use crate::report::{EditReport, Failure, LockNotices, SyncReport};
use crate::selection::Selection;
use crate::state::file::{Base, FileState, Head, HeadsByKey, is_conflict};
use crate::state::pins::Pin;
use crate::state::setting;
use crate::workspace::Workspace;

/// Gives the selected files the value of their parents again, and ends their marks and locks. A
/// renamed file gets its saved path again, whichever of the two is selected.
pub async fn revert_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    named: &Selection,
) -> Result<SyncReport> {
    admit_command(workspace, Some(depot), Command::Discard(named)).await?;
    record_local_spellings(workspace, named)?;
    let mut renames = list_moved_files(&workspace.prefix, &workspace.state)?;
    let (selection, held) =
        (select_related_paths(workspace, named, &renames)?, workspace.state.get_locks()?.held);
    let files = workspace
        .state
        .list_files(&selection, |summary| summary.is_tracked || summary.is_marked)?;
    let added_keys = list_changed_additions(workspace, &selection)?;
    let known_keys = files.iter().map(|(key, _)| key).chain(held.keys()).chain(&added_keys);
    if let Some(path) = named.list_unmatched(known_keys).first() {
        return Err(Error::Workspace(format!(
            "path={path:?} has no saved version to revert to; to delete a new file, run \
             `deltastore rm --force`"
        )));
    }
    let open_keys = files.iter().filter(|(_, file)| file.is_open).map(|(key, _)| key.clone());
    let mut keys = Vec::from_iter(held.into_keys().chain(open_keys));
    let (mut observed, mut failures) = (Vec::new(), Vec::new());
    for result in observe_each(workspace, files) {
        match result {
            Ok(working) => observed.push(working),
            Err((path, error)) => failures.push(Failure::new(&path, &error)),
        }
    }
    let copy_keys = list_possible_copies(&observed, &renames);
    let parent_paths = fetch_parent_paths(depot, &observed).await?;
    workspace.state.commit_update(record_unwritten_reverts(workspace, &observed)?)?;
    let plan =
        plan_revert(&workspace.prefix, observed, &renames, &copy_keys, &parent_paths, named)?;
    renames.retain(|(_, new_key)| !copy_keys.contains(new_key));
    let mut applied = execute_plan(workspace, Some(depot), plan).await?;
    forget_additions(workspace, &added_keys)?;
    let mut report = SyncReport::default();
    report.locks.warnings.extend(copy_keys.iter().map(|key| {
        format!(
            "path={key:?} is kept, because it may be an edited copy instead of a rename; to delete it, \
             run `deltastore rm --force`"
        )
    }));
    report
        .locks
        .warnings
        .extend(added_keys.iter().map(|key| format!("path={key:?} is kept, as an ignored file")));
    if !applied.purged_keys.is_empty() {
        replace_purged_files(workspace, depot, &renames, &mut applied, &mut report.locks).await?;
    }
    failures.extend(applied.failures);
    let failed: Selection = failures.iter().map(|failure| fold_path(&failure.path)).collect();
    let is_reverted = |key: &String| selection.contains(key) && !failed.contains(key);
    keys.retain(is_reverted);
    workspace.state.commit_locks(|locks| keys.iter().for_each(|key| locks.start_release(key)))?;
    update_permissions(workspace, keys.iter().map(String::as_str))?;
    (report.files, report.failures) = (applied.files.into(), failures);
    settle_locks(workspace, depot, &mut report.locks).await;
    Ok(report)
}

/// Drops the unsaved work of the files whose parents are purged, and gives them what a new clone would
/// have: their heads, or no file if one of those is purged too.
async fn replace_purged_files(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    renames: &[(String, String)],
    applied: &mut Applied,
    notices: &mut LockNotices,
) -> Result<()> {
    let (purged_keys, pins) =
        (std::mem::take(&mut applied.purged_keys), workspace.state.get_pins()?);
    let (mut plan, mut fetched_keys) = (Plan::default(), Vec::new());
    for working in observe_keys(workspace, purged_keys.iter().map(String::as_str))? {
        let path = &working.file.path;
        let heads = depot.cluster.get_heads(&workspace.prefix.get_server_path(path)?).await?;
        let is_fetched = pins.find_pin(&working.key).is_none() && !heads.iter().any(|h| h.purged);
        fetched_keys.extend(is_fetched.then(|| working.key.clone()));
        let result = if is_fetched { "it is synced instead" } else { "the file is removed" };
        notices.warnings.push(format!("the saved version of path={path:?} is purged, so {result}"));
        let target = FileState::create_untracked(path);
        plan.writes.push(working.create_write(target));
    }
    let moved = renames.iter().filter(|(old, _)| purged_keys.contains(old));
    for working in observe_keys(workspace, moved.map(|(_, new)| &**new))? {
        if working.is_new() && !purged_keys.contains(&working.key) {
            let target = create_reverted_state(&workspace.prefix, &working.file);
            plan.writes.push(working.create_write(target));
        }
    }
    let keys: Selection = plan.writes.iter().map(|write| write.key.clone()).collect();
    applied.failures.retain(|failure| !keys.names_path(&fold_path(&failure.path)));
    // The change feed would not list these files again.
    plan.update.remove_setting(setting::CHECKPOINT);
    let removed = execute_plan(workspace, Some(depot), plan).await?;
    applied.files.extend(removed.files);
    applied.failures.extend(removed.failures);
    if !fetched_keys.is_empty() {
        let selection = fetched_keys.into_iter().collect();
        let synced = update_files(workspace, depot, &selection, &Default::default()).await?;
        applied.files.extend(synced.files.iterate_resident().cloned());
        applied.failures.extend(synced.failures);
    }
    Ok(())
}

/// Gives the working file the content of the version whose id starts with `id_prefix`. The file
/// keeps its parent, so the next save makes that content its newest version.
pub async fn restore_file(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    path: &str,
    id_prefix: &str,
    is_forced: bool,
) -> Result<EditReport> {
    let selection = &Selection::new(&[path]);
    admit_command(workspace, Some(depot), Command::create_modification(selection, is_forced))
        .await?;
    let version =
        depot.cluster.resolve_version(&workspace.prefix.get_server_path(path)?, id_prefix).await?;
    let id = version.id;
    let base = Base::from_version(&version);
    let Some(saved) = SavedFile::new(
        workspace.prefix.get_relative_path(&version.path),
        version.path.clone(),
        base,
    ) else {
        return Err(Error::Workspace(format!("version={id} is a deletion; choose its parent")));
    };
    let files = vec![(observe_path(workspace, path)?, Some(saved))];
    let key = fold_path(path);
    let heads = [(key.clone(), depot.fetch_heads(&key).await?)].into();
    restore_values(workspace, depot, selection, files, &heads, BTreeSet::new(), is_forced).await
}

/// Fails if one of `heads` would survive the restore of `files`: its working file keeps the value of its
/// parent, so the next save omits it. A key that `files` lacks stays absent. If `sync` has already
/// failed to write that head, it is only returned as a failure.
fn check_unchanged_files(
    workspace: &Workspace,
    files: &[(WorkingFile, Option<SavedFile>)],
    heads: &HeadsByKey,
) -> Result<Vec<Failure>> {
    let mut failures = Vec::new();
    let files = BTreeMap::from_iter(files.iter().map(|(working, saved)| {
        (&working.key, (working, saved.as_ref().map(|saved| saved.value)))
    }));
    for (key, heads) in heads {
        let value = files.get(key).and_then(|(_, value)| *value);
        // In a conflict, restoring the parent prepares the content for `resolve`.
        let is_omitted = files.get(key).is_none_or(|(working, _)| {
            working.file.get_base_value() == value
                && (working.get_value() == value || !is_conflict(heads))
        });
        if let Some(head) = heads.iter().find(|head| is_omitted && head.base.value != value) {
            let file = workspace.state.find_file(key, "")?;
            let is_kept = file.is_open
                || files.get(key).is_some_and(|(working, _)| working.has_unsaved_work());
            if is_kept
                || is_conflict(heads)
                || file.shown_heads.iter().all(|shown| shown.base != head.base)
            {
                return Err(create_unsynced_error(&head.path, heads));
            }
            let message =
                "it is not restored, because `deltastore sync` has not written its newer version";
            failures.push(Failure { path: head.path.clone(), message: message.into() });
        }
    }
    Ok(failures)
}

/// Fails if a selected directory has only a part of a branch or of a save in the tree at `number`.
async fn check_complete(depot: &Depot<'_>, selection: &Selection, number: u64) -> Result<()> {
    for root in selection.list_roots() {
        let prefix = depot.prefix.join_key(&join_path(root, ""));
        if let Some(tree) = depot.cluster.find_incomplete_change(&prefix, number).await? {
            return Err(Error::NeedsDecision(tree.to_string()));
        }
    }
    Ok(())
}

/// Returns the content of each selected file in `target`, and the part that `target` covers.
async fn fetch_values(
    workspace: &Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    (target, policy): (&SyncTarget, ConflictPolicy),
) -> Result<(BTreeMap<String, SavedFile>, Selection)> {
    let included = &workspace.state.get_included()?;
    let request = TargetRequest { selection, included, target, needs_all_files: true };
    let Target { heads, tag_scope, readable, is_tag_partial, pin, incomplete_change, .. } =
        fetch_target(&workspace.state, depot, &request).await?;
    if let Some(scope) = tag_scope.as_ref().filter(|_| is_tag_partial) {
        return Err(Error::NeedsDecision(format!(
            "the tag is partial, and has only paths={:?}; restore those, or use --change",
            Vec::from_iter(scope.list_roots())
        )));
    }
    let covered = selection.intersect(&included.intersect(&readable));
    let (covered, mut values) =
        (tag_scope.map_or(covered.clone(), |scope| scope.intersect(&covered)), BTreeMap::new());
    let mut conflicting_paths = Vec::new();
    for (key, heads) in heads.into_iter().filter(|(key, _)| covered.contains(key)) {
        conflicting_paths.extend(is_conflict(&heads).then(|| heads[0].path.clone()));
        if let Some(Head { path, base, .. }) =
            heads.into_iter().rfind(|head| head.base.value.is_some())
        {
            let saved = SavedFile::new(&path, workspace.prefix.get_server_path(&path)?, base);
            values.extend(saved.map(|saved| (key, saved)));
        }
    }
    if let (Some(Pin::Change(number)), Some(_)) = (pin, incomplete_change) {
        check_complete(depot, &covered, number).await?;
    }
    let directories = values.keys().flat_map(|key| list_directories(key));
    for key in
        BTreeSet::from_iter(directories.filter(|key| values.contains_key(*key)).map(String::from))
    {
        conflicting_paths.extend(values.remove(&key).map(|saved| saved.path.as_str().into()));
    }
    if let Some(path) = conflicting_paths.first().filter(|_| policy == ConflictPolicy::Fail) {
        return Err(Error::NeedsDecision(format!(
            "nothing was changed, because path={path:?} has a conflict in that tree; choose \
             another tree, or add `--on-conflict newest`"
        )));
    }
    Ok((values, covered))
}

/// Gives each of `files` that `target` lacks the value that it has there under an earlier path,
/// if that is outside `selection`.
async fn add_former_values(
    workspace: &Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    target: (&SyncTarget, ConflictPolicy),
    files: &mut [(WorkingFile, Option<SavedFile>)],
) -> Result<()> {
    let renames = find_unsaved_renames(workspace)?;
    let list_keys = async |(WorkingFile { key, file, .. }, _): &&mut (WorkingFile, _)| {
        let old_key =
            renames.iter().find(|(_, new_key)| new_key == key).map(|(old_key, _)| old_key);
        let id = if old_key.is_some() {
            file.source.as_ref().map(|source| source.id)
        } else {
            file.get_base_id()
        };
        let Some(id) = id else { return Ok(None) };
        let earlier = depot.list_former_keys(old_key.unwrap_or(key), id).await?;
        let keys = Vec::from_iter(old_key.cloned().into_iter().chain(earlier));
        Ok((!keys.is_empty()).then_some((id, keys)))
    };
    let absent = Vec::from_iter(files.iter_mut().filter(|(_, saved)| saved.is_none()));
    let former_keys = map_concurrently(&absent, list_keys).await?;
    if former_keys.iter().all(Option::is_none) {
        return Ok(());
    }
    let keys = former_keys.iter().flatten().flat_map(|(_, keys)| keys.clone()).collect();
    let (values, _) = fetch_values(workspace, depot, &keys, target).await?;
    let add_value = async |((working, saved), former): (&mut (WorkingFile, _), _)| {
        let Some((id, keys)): Option<(_, Vec<String>)> = former else { return Ok(()) };
        let history = depot.fetch_history(keys.iter().chain([&working.key]).cloned().collect());
        let ancestry = Ancestry::new(history.await?);
        // Another file may have had one of those paths in `target`.
        let mut found = keys.iter().filter_map(|key| Some((key, values.get(key)?)));
        let found = found.find(|(_, saved)| ancestry.are_related(saved.source.id, id));
        *saved = found.filter(|(key, _)| !selection.contains(key)).map(|(_, saved)| saved.clone());
        Ok(())
    };
    map_concurrently(absent.into_iter().zip(former_keys), add_value).await?;
    Ok(())
}

/// Makes the selected files equal to those of `target`, removing those that it lacks. They keep
/// their parents, so the next save makes that tree the newest.
pub async fn restore_tree(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    target: (&SyncTarget, ConflictPolicy),
    is_forced: bool,
) -> Result<EditReport> {
    admit_command(workspace, Some(depot), Command::create_modification(selection, is_forced))
        .await?;
    let (mut values, covered) = fetch_values(workspace, depot, selection, target).await?;
    let mut states =
        BTreeMap::from_iter(workspace.state.list_files(&covered, |summary| summary.is_tracked)?);
    for (key, saved) in &values {
        states.insert(key.clone(), workspace.state.find_file(key, saved.path.as_str())?);
    }
    if let Some(path) = selection.list_unmatched(states.keys()).first() {
        return Err(Error::Workspace(format!(
            "path={path:?} matches no file, now or in that tree"
        )));
    }
    let paths = Vec::from_iter(values.values().map(|saved| saved.path.as_str().to_owned()));
    let add_value = |working: WorkingFile| {
        let saved = values.remove(&working.key);
        (working, saved)
    };
    let mut files = Vec::from_iter(
        observe_files(workspace, states.into_iter().collect())?.into_iter().map(add_value),
    );
    if !selection.is_all() {
        add_former_values(workspace, depot, selection, target, &mut files).await?;
        add_returned_values(workspace, depot, selection, target.0, &mut files).await?;
    }
    let included = &workspace.state.get_included()?;
    let request =
        TargetRequest { selection, included, target: &SyncTarget::Heads, needs_all_files: true };
    let mut heads = fetch_target(&workspace.state, depot, &request).await?.heads;
    heads.retain(|key, _| covered.contains(key));
    let respelled_paths = list_former_spellings(&workspace.state, &covered, &paths)?;
    let mut report =
        restore_values(workspace, depot, selection, files, &heads, respelled_paths, is_forced)
            .await?;
    // The restored files may have brought back further directories.
    let respelled_paths = list_former_spellings(&workspace.state, &covered, &paths)?;
    respell_paths(workspace, depot, respelled_paths, &mut report).await;
    Ok(report)
}

/// Returns the working file outside `selection` to which the absent file `working` was renamed since
/// the version `id`.
async fn find_renamed_file(
    workspace: &Workspace,
    depot: &Depot<'_>,
    (selection, renames): (&Selection, &[(String, String)]),
    working: &WorkingFile,
    id: Option<VersionId>,
) -> Result<Option<WorkingFile>> {
    if selection.is_all() || working.local.is_some() || working.file.base.is_none() {
        return Ok(None);
    }
    let saved_path = match working.is_new() {
        true => depot.follow_renames(&working.key, id).await?,
        false => None,
    };
    let saved_key = saved_path.map_or_else(|| working.key.clone(), |path| fold_path(&path));
    let key = renames
        .iter()
        .find(|(old_key, _)| *old_key == saved_key)
        .map_or(&saved_key, |(_, new_key)| new_key);
    let current =
        observe_keys(workspace, (!selection.contains(key)).then_some(key.as_str()))?.pop();
    Ok(current.filter(|current| current.local.is_some() && current.file.is_tracked()))
}

/// Gives each of `files` its value, and the last names of `respelled_paths` their case. A file that was
/// renamed since gets its path back. If one is refused, none is written.
async fn restore_values(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    mut files: Vec<(WorkingFile, Option<SavedFile>)>,
    heads: &HeadsByKey,
    respelled_paths: BTreeSet<String>,
    is_forced: bool,
) -> Result<EditReport> {
    let failures = check_unchanged_files(workspace, &files, heads)?;
    files.retain(|(working, saved)| working.get_value() != saved.as_ref().map(|saved| saved.value));
    let (locks, renames) = (workspace.state.get_locks()?, find_unsaved_renames(workspace)?);
    let prepare_file = async |(working, theirs): (WorkingFile, Option<SavedFile>)| {
        let id = theirs.as_ref().map(|saved| saved.source.id);
        let renamed =
            find_renamed_file(workspace, depot, (selection, &renames), &working, id).await?;
        for replaced in [&working].into_iter().chain(&renamed).filter(|_| !is_forced) {
            replaced.check_replaceable(&locks)?;
            depot.check_stored(&replaced.key, &replaced.file).await?;
        }
        // The version may be one of a former path.
        let theirs = theirs.map(|saved| match saved.get_key() == working.key {
            true => saved,
            false => SavedFile { path: TreePath::new(&working.file.path), ..saved },
        });
        let ours = renamed.or(Some(working).filter(|working| working.local.is_some()));
        Ok(FileSides { base: None, ours, theirs })
    };
    let mut files = map_concurrently(files, prepare_file).await?;
    // A file that has left the selection comes back also if another has taken its path.
    let moved_keys =
        find_moved_files(&workspace.state, [depot; 2], &FileRoots::new(depot.cluster), &files)
            .await?;
    let mut moved_keys = BTreeSet::from_iter(moved_keys.values().map(String::as_str));
    moved_keys.retain(|key| !selection.contains(key));
    files.iter().flat_map(|file| &file.ours).for_each(|ours| _ = moved_keys.remove(&*ours.key));
    for moved in
        observe_keys(workspace, moved_keys)?.into_iter().filter(WorkingFile::is_copy_source)
    {
        if !is_forced {
            moved.check_replaceable(&locks)?;
            depot.check_stored(&moved.key, &moved.file).await?;
        }
        files.push(FileSides { ours: Some(moved), ..FileSides::default() });
    }
    pair_renamed_files(&mut files);
    let options = MergeOptions { is_replacement: true, ..MergeOptions::default() };
    let MergePlan { plan, unmergeable, .. } =
        plan_merge(workspace, depot, &load_constraints(workspace)?, files, options).await?;
    if let Some(path) = unmergeable.first() {
        return Err(Error::Workspace(format!(
            "nothing was changed, because path={path:?} is in the way of a restored file; move or \
             remove it first"
        )));
    }
    let mut report =
        execute_merge(workspace, depot, Plan { respelled_paths, ..plan }, Vec::new()).await?;
    report.failures.extend(failures);
    Ok(report)
}
