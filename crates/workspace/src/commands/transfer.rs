//! `mv`, `cp` and `rm`: changes to working files that the next save records. They use the cluster
//! only to lock lockable files, and to find the versions that a restore has lost.

mod resumption;

use std::collections::BTreeSet;

use deltastore_client::{Error, Result};
use deltastore_model::fold_path;

use crate::commands::executor::aliases::record_local_spellings;
use crate::commands::executor::execute_edit;
use crate::commands::gate::{Command, admit_changes, admit_command};
use crate::commands::held_locks::lock_for_edit;
use crate::commands::lost_versions::confirm_versions;
use crate::commands::lost_versions::retained_files::plan_retention;
use crate::commands::observe::{
    list_working_files, load_constraints, observe_files, observe_path, read_local_text,
};
use crate::commands::transfer::resumption::plan_remaining_transfers;
use crate::names::{check_portable_path, is_marker};
use crate::paths::{join_path, list_directories, split_path};
use crate::plan::constraints::LockChanges;
use crate::plan::renames::list_chained_renames;
use crate::plan::text::MergedText;
use crate::plan::transfer::{Transfer, plan_transfer};
use crate::plan::{Plan, WorkingFile, WriteSource};
use crate::remote::depot::Depot;
use crate::report::{ChangeKind, EditReport, Failure, FileChange, LockNotices};
use crate::selection::Selection;
use crate::state::file::{FileMode, FileState, FileValue};
use crate::state::pending::PendingTransfer;
use crate::state::{Update, setting};
use crate::working_copy::locator::Locator;
use crate::working_copy::{Kind, LocalFile, sync_ancestors};
use crate::workspace::Workspace;

/// Unity keeps the identity and the settings of each file and directory in one with this suffix.
pub(crate) const META_SUFFIX: &str = ".meta";

/// Returns the GUID in the text of a `.meta` file.
pub(crate) fn find_guid(text: &[u8]) -> Option<Vec<u8>> {
    let guid = text.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(b"guid:"))?;
    Some(guid.trim_ascii().into())
}

/// Returns whether `path` has a Unity `.meta` file, which goes wherever it goes.
fn has_meta_file(workspace: &Workspace, path: &str) -> bool {
    let meta =
        observe_path(workspace, &format!("{path}{META_SUFFIX}")).ok().and_then(|file| file.local);
    let is_asset = infer_project(workspace, path).is_some() && {
        let mut locator = Locator::new(&*workspace.files);
        locator.is_directory("projectsettings").unwrap_or_default()
    };
    let has_guid = |text: Vec<u8>| find_guid(&text).is_some();
    meta.is_some_and(|meta| {
        is_asset || read_local_text(workspace, &meta).ok().flatten().is_some_and(has_guid)
    })
}

/// Returns the directory of the Unity project that has `path` among its assets or packages.
fn find_project(workspace: &Workspace, path: &str) -> Option<String> {
    let (key, mut locator) = (fold_path(path), Locator::new(&*workspace.files));
    let has_settings = |directory: &&str| {
        locator.is_directory(&join_path(directory, "projectsettings")).unwrap_or_default()
    };
    match [""].into_iter().chain(list_directories(&key)).filter(has_settings).max() {
        Some(directory) => {
            Some((fold_path(workspace.get_prefix()) + directory).trim_end_matches('/').into())
        }
        None => infer_project(workspace, path),
    }
}

/// Like `find_project`, by the names in `path` alone.
fn infer_project(workspace: &Workspace, path: &str) -> Option<String> {
    let path = fold_path(&[workspace.get_prefix(), path].concat());
    path.split_once("/assets/")
        .or_else(|| path.split_once("/packages/"))
        .map(|(project, _)| project.into())
}

/// Gives each `.meta` file that `plan` copies a GUID of its own. Of two files with one GUID, Unity
/// changes either, which breaks the references to the original in some workspaces.
fn replace_guids(workspace: &Workspace, plan: &mut Plan) -> Result<()> {
    for write in plan.writes.iter_mut().filter(|write| write.key.ends_with(META_SUFFIX)) {
        let WriteSource::Copy(source) = &write.source else { continue };
        let Some(text) = read_local_text(workspace, source)? else { continue };
        if find_guid(&text).is_none() || source.value.mode == FileMode::SymbolicLink {
            continue;
        }
        let convert_line = |line: &[u8]| match line.starts_with(b"guid:") {
            true => {
                let guid = format!("guid: {:032x}", rand::random::<u128>());
                [guid.as_bytes(), &line[line.trim_ascii_end().len()..]].concat()
            }
            false => line.into(),
        };
        let lines = text.split_inclusive(|&byte| byte == b'\n');
        let bytes = Vec::from_iter(lines.flat_map(convert_line));
        write.value = Some(FileValue::from_bytes(&bytes, source.value.mode));
        write.source = WriteSource::Text(MergedText { bytes, ..MergedText::default() });
    }
    Ok(())
}

fn select_with_meta_files(workspace: &Workspace, paths: &[String]) -> Selection {
    let metas = paths.iter().filter(|path| has_meta_file(workspace, path));
    Selection::new(paths).add_keys(metas.map(|path| fold_path(path) + META_SUFFIX))
}

/// Runs the check for lost versions that `remove_paths` omits without a depot.
pub async fn check_removal(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    paths: &[String],
) -> Result<()> {
    admit_command(workspace, depot, Command::Modify).await?;
    let Some(depot) = depot else { return Ok(()) };
    confirm_versions(workspace, depot, &select_with_meta_files(workspace, paths)).await.map(drop)
}

/// Deletes the working files at or below `paths`. Unless `is_forced`, it deletes none if one holds
/// unsaved content, and retains them if no site confirms their versions.
pub async fn remove_paths(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    paths: &[String],
    is_forced: bool,
) -> Result<EditReport> {
    let selection = select_with_meta_files(workspace, paths);
    admit_command(workspace, depot, Command::create_modification(&selection, is_forced)).await?;
    let may_delete = match depot.filter(|_| !is_forced) {
        Some(depot) => confirm_versions(workspace, depot, &selection).await?,
        None => is_forced,
    };
    let (mut plan, locks) = (Plan::default(), workspace.state.get_locks()?);
    for working in observe_files(workspace, list_working_files(workspace, &selection)?)? {
        if !is_forced && !working.local.as_ref().is_some_and(LocalFile::is_directory) {
            working.check_replaceable(&locks)?;
        }
        plan.writes.push(working.create_removal());
    }
    plan.may_lose_contents = is_forced;
    if !may_delete {
        plan_retention(workspace, &mut plan)?;
    }
    execute_edit(workspace, depot, plan).await
}

/// Gives a working file or a directory the spelling of the last segment of `path`, under the locks of
/// its lockable files.
pub async fn respell_path(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    path: &str,
    notices: &mut LockNotices,
) -> Result<Vec<FileChange>> {
    let (key, selection) = (fold_path(path), Selection::new(&[path]));
    let (constraints, mut changes) = (load_constraints(workspace)?, LockChanges::default());
    // It fails if `path` has no working file.
    let files = list_working_files(workspace, &selection)?;
    admit_changes(workspace, depot, files.iter().map(|(key, f)| (&**key, f.get_base_id()))).await?;
    constraints.add_spelling_locks(&mut changes, &workspace.state, path)?;
    lock_for_edit(workspace, depot, &changes, notices).await?;
    let mut locator = Locator::new(&*workspace.files);
    for kind in [Kind::File, Kind::Directory] {
        workspace
            .files
            .respell_entries(&locator.find_locations(&key, kind)?, split_path(path).1)?;
    }
    sync_ancestors(&*workspace.files, [key.as_str()].into_iter())?;
    let describe_file = |FileState { path, source, .. }| {
        let copied_from = source.map(|source| source.path.to_string());
        FileChange { path, kind: ChangeKind::Modified, id: None, copied_from }
    };
    Ok(record_local_spellings(workspace, &selection)?.into_iter().map(describe_file).collect())
}

/// Runs `respell_path` for each of `paths`, and adds the results to `report`.
pub async fn respell_paths(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    paths: BTreeSet<String>,
    report: &mut EditReport,
) {
    for path in paths {
        match respell_path(workspace, Some(depot), &path, &mut report.locks).await {
            Ok(files) => {
                let keys = BTreeSet::from_iter(files.iter().map(|file| fold_path(&file.path)));
                report.files.retain(|file| !keys.contains(&fold_path(&file.path)));
                report.files.extend(files);
            }
            Err(error) => report.failures.push(Failure::new(&path, &error)),
        }
    }
}

fn create_occupied_error(path: &str) -> Error {
    Error::Workspace(format!("destination={path:?} exists; remove it first"))
}

/// Adds to `plan` and to `pending` the transfer of each file at or below `source`.
fn add_transfers(
    workspace: &Workspace,
    plan: &mut Plan,
    [source, destination]: [&str; 2],
    pending: &mut PendingTransfer,
) -> Result<()> {
    let mut locator = Locator::new(&*workspace.files);
    let renames = list_chained_renames(&workspace.prefix, &workspace.state)?;
    for mut working in
        observe_files(workspace, list_working_files(workspace, &Selection::new(&[source]))?)?
    {
        let Some(local) = &working.local else { continue };
        let suffix = local.location.split('/').skip(source.split('/').count());
        let path = locator.find_spelling(
            &suffix.fold(destination.into(), |path: String, name| join_path(&path, name)),
        )?;
        let key = workspace.prefix.get_key(&workspace.prefix.get_server_path(&path)?);
        check_portable_path(&path)?;
        if !is_marker(&path) && locator.find_file(&key)?.is_some() {
            return Err(create_occupied_error(&path));
        }
        // Unless the removed file continues at another path, the one in its place succeeds it.
        working.file.is_removed = working.file.is_removed
            && renames.iter().any(|(old_key, new_key)| *old_key == working.key && *new_key != key);
        pending.files.push((working.key.clone(), path.clone()));
        let file = FileState { path, ..workspace.state.find_file(&key, "")? };
        plan_transfer(
            &workspace.prefix,
            plan,
            working,
            WorkingFile { key, file, local: None },
            pending.transfer,
        )?;
    }
    Ok(())
}

async fn transfer_files(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    [source, destination]: [&str; 2],
    transfer: Transfer,
) -> Result<EditReport> {
    let argument_keys = [source, destination].map(fold_path);
    let mut pending = PendingTransfer { transfer, argument_keys, files: Vec::new() };
    let destination = match Locator::new(&*workspace.files).is_directory(&fold_path(destination))? {
        true => join_path(destination, split_path(source).1),
        false => destination.into(),
    };
    if source.is_empty() || fold_path(&destination).starts_with(&format!("{}/", fold_path(source)))
    {
        return Err(Error::Workspace(format!(
            "destination={destination:?} is inside source={source:?}"
        )));
    }
    let mut plan = Plan::default();
    if let Some(remaining) = plan_remaining_transfers(workspace, &pending)? {
        plan = remaining;
    } else {
        add_transfers(workspace, &mut plan, [source, &destination], &mut pending)?;
        if has_meta_file(workspace, source) {
            let paths = [source, &destination].map(|path| format!("{path}{META_SUFFIX}"));
            add_transfers(workspace, &mut plan, [&paths[0], &paths[1]], &mut pending)?;
        }
        if pending.files.len() > 1 {
            plan.update.put_setting(setting::PENDING_TRANSFER, &pending);
        }
    }
    // In another project the GUIDs are free, and the copies need them to refer to each other.
    if has_meta_file(workspace, source)
        && find_project(workspace, source) == find_project(workspace, &destination)
    {
        replace_guids(workspace, &mut plan)?;
    }
    let mut report = execute_edit(workspace, depot, plan).await?;
    // The move of one file may be what unblocks the recorded transfer.
    if report.failures.is_empty() && pending.files.len() != 1 {
        let mut update = Update::default();
        update.remove_setting(setting::PENDING_TRANSFER);
        workspace.state.commit_update(update)?;
    }
    report.files.retain(|file| file.kind != ChangeKind::Deleted);
    Ok(report)
}

/// Renames a working file or a directory. The next save stores no content for it.
pub async fn move_path(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    source: &str,
    destination: &str,
) -> Result<EditReport> {
    admit_command(workspace, depot, Command::Modify).await?;
    if fold_path(source) != fold_path(destination) {
        return transfer_files(workspace, depot, [source, destination], Transfer::Move).await;
    }
    let mut locks = LockNotices::default();
    let mut files = respell_path(workspace, depot, destination, &mut locks).await?;
    if has_meta_file(workspace, destination) {
        let path = format!("{destination}{META_SUFFIX}");
        files.extend(respell_path(workspace, depot, &path, &mut locks).await?);
    }
    Ok(EditReport { files, locks, ..EditReport::default() })
}

/// Copies a working file or a directory. The next save stores no content for it.
pub async fn copy_path(
    workspace: &mut Workspace,
    depot: Option<&Depot<'_>>,
    source: &str,
    destination: &str,
) -> Result<EditReport> {
    admit_command(workspace, depot, Command::Modify).await?;
    transfer_files(workspace, depot, [source, destination], Transfer::Copy).await
}
