//! Reading the working files and the state together, as the input of the planner.

use std::collections::{BTreeMap, HashSet};

use std::fs::File;

use deltastore_client::{Error, Result, TEXT_BYTES_MAX, UploadInput, is_text};
use deltastore_model::fold_path;

use crate::commands::patterns::load_inherited_files;
use crate::commands::transfer::META_SUFFIX;
use crate::names::{IGNORE_FILE, LOCKABLE_FILE};
use crate::plan::WorkingFile;
use crate::plan::constraints::{Constraints, LockableRules};
use crate::plan::renames::{list_chained_renames, list_unsaved_renames, select_renames};
use crate::plan::restore::create_reverted_state;
use crate::plan::text::{ContentKind, classify_content};
use crate::report::{Failure, SaveReport};
use crate::selection::Selection;
use crate::state::file::FileState;
use crate::state::setting::PatternFile;
use crate::state::{State, Update, setting};
use crate::working_copy::ignore::PATTERN_FILE_BYTES_MAX;
use crate::working_copy::locator::Locator;
use crate::working_copy::scan::{Candidate, map_candidates, scan_files};
use crate::working_copy::{Hasher, LocalFile, get_local_value, inspect_files};
use crate::workspace::Workspace;

/// After a merge has ended, only files up to this size are searched for a copy of its markers.
const MARKED_COPY_BYTES_MAX: u64 = 1 << 20;

/// Inspects the working file of each of `files`. A failure names its file.
pub fn observe_each(
    workspace: &Workspace,
    files: Vec<(String, FileState)>,
) -> Vec<std::result::Result<WorkingFile, (String, Error)>> {
    let locals =
        inspect_files(&*workspace.files, files.iter().map(|(key, file)| (key.as_str(), file)));
    let combine = |((key, file), local): ((String, FileState), _)| match local {
        Ok(local) => Ok(WorkingFile { key, file, local }),
        Err(error) => Err((file.path, error)),
    };
    files.into_iter().zip(locals).map(combine).collect()
}

pub fn observe_files(
    workspace: &Workspace,
    files: Vec<(String, FileState)>,
) -> Result<Vec<WorkingFile>> {
    observe_each(workspace, files)
        .into_iter()
        .map(|result| result.map_err(|(_, error)| error))
        .collect()
}

pub fn observe_keys<'a>(
    workspace: &Workspace,
    keys: impl IntoIterator<Item = &'a str>,
) -> Result<Vec<WorkingFile>> {
    let files = keys.into_iter().map(|key| Ok((key.into(), workspace.state.find_file(key, key)?)));
    observe_files(workspace, files.collect::<Result<_>>()?)
}

/// Observes the file that is spelled `path`, unless the state spells it otherwise.
pub fn observe_path(workspace: &Workspace, path: &str) -> Result<WorkingFile> {
    let key = fold_path(path);
    let file = workspace.state.find_file(&key, path)?;
    Ok(observe_files(workspace, vec![(key, file)])?.remove(0))
}

/// Returns the working files in `selection` that are tracked or not ignored, without inspecting them.
/// It fails if a selected path has none.
pub fn list_working_files(
    workspace: &Workspace,
    selection: &Selection,
) -> Result<Vec<(String, FileState)>> {
    let scan = scan_files(workspace, selection)?;
    if let Some(failure) = scan.failures.first() {
        return Err(Error::Workspace(format!("path={:?}: {}", failure.path, failure.message)));
    }
    let mut files =
        BTreeMap::from_iter(workspace.state.list_files(selection, |summary| summary.is_tracked)?);
    files.extend(scan.candidates.into_iter().map(|candidate| (candidate.key, candidate.file)));
    let (mut locator, mut present) = (Locator::new(&*workspace.files), Vec::new());
    for (key, file) in files {
        present.extend(locator.find_file(&key)?.map(|_| (key, file)));
    }
    match selection.list_unmatched(present.iter().map(|(key, _)| key)).first() {
        Some(path) => Err(Error::Workspace(format!("path={path:?} matches no working file"))),
        None => Ok(present),
    }
}

/// Returns a failure for each selected path that matches no known file and none of `keys`.
pub fn find_unmatched_paths<'a>(
    state: &State,
    selection: &'a Selection,
    keys: impl Iterator<Item = &'a String>,
) -> Result<Vec<Failure>> {
    let mut failures = Vec::new();
    if selection.is_all() {
        return Ok(failures);
    }
    for path in selection.list_unmatched(keys) {
        if state.find_record(path)?.is_none() && !state.has_nested_record(path)? {
            let message = format!("matches no file, or only files that {IGNORE_FILE} lists");
            failures.push(Failure { path: path.into(), message });
        }
    }
    Ok(failures)
}

/// Records in `update` what inspecting a file without unsaved work has shown.
pub fn refresh_file(update: &mut Update, candidate: &Candidate, local: &Option<LocalFile>) {
    let stat = local.as_ref().and_then(LocalFile::get_reliable_stat);
    let (file, is_removed) = (&candidate.file, candidate.file.is_removed && local.is_none());
    if (stat, &None, is_removed) != (file.stat, &file.source, file.is_removed) {
        let file = FileState { stat, source: None, is_removed, ..file.clone() };
        update.put_file(&candidate.key, &file);
    }
}

/// Inspects `candidates` and returns those with unsaved work. It adds to `update` what it learned of
/// the others, and to `report` the files that it cannot read.
pub fn find_unsaved_files(
    workspace: &Workspace,
    candidates: Vec<Candidate>,
    hasher: Option<Hasher>,
    update: &mut Update,
    SaveReport { failures, skipped, .. }: &mut SaveReport,
) -> Vec<WorkingFile> {
    let files = &*workspace.files;
    let inspect = |Candidate { location, file, .. }: &Candidate| {
        location.clone().map(|location| files.inspect_file(location, file, hasher)).transpose()
    };
    let locals = map_candidates(&candidates, inspect);
    let mut unsaved = Vec::new();
    for (candidate, local) in candidates.into_iter().zip(locals) {
        match local {
            Err(error) if error.is_file_busy() && !candidate.file.is_tracked() => {
                skipped.push(candidate.file.path)
            }
            Err(error) => failures.push(Failure::new(&candidate.file.path, &error)),
            Ok(local) if candidate.file.has_unsaved_work(get_local_value(&local)) => {
                unsaved.push(WorkingFile { key: candidate.key, file: candidate.file, local });
            }
            Ok(local) => refresh_file(update, &candidate, &local),
        }
    }
    unsaved
}

pub fn find_unsaved_renames(workspace: &Workspace) -> Result<Vec<(String, String)>> {
    let mut locator = Locator::new(&*workspace.files);
    list_unsaved_renames(&workspace.prefix, &workspace.state, |key| {
        !matches!(locator.find_file(key), Ok(None))
    })
}

/// Returns `select_related_paths` for all unsaved renames.
pub fn expand_selection(workspace: &Workspace, selection: &Selection) -> Result<Selection> {
    match selection.is_all() {
        true => Ok(selection.clone()),
        false => {
            let renames = list_chained_renames(&workspace.prefix, &workspace.state)?;
            select_related_paths(workspace, selection, &renames)
        }
    }
}

/// Like `select_renames`, and adds the `.meta` file of each path if `mv`, `cp` or `rm` has changed both.
pub fn select_related_paths(
    workspace: &Workspace,
    selection: &Selection,
    renames: &[(String, String)],
) -> Result<Selection> {
    let (state, mut locator) = (&workspace.state, Locator::new(&*workspace.files));
    let new_keys = HashSet::<_>::from_iter(renames.iter().map(|(_, new_key)| &**new_key));
    let mut is_transferred = |key: &str| {
        let file = state.find_file(key, key)?;
        Ok::<_, Error>(match file.get_base_value() {
            None => file.source.is_some(),
            Some(_) if file.is_removed => locator.find_file(key)?.is_none(),
            Some(_) => {
                new_keys.contains(key)
                    || create_reverted_state(&workspace.prefix, &file).path != file.path
            }
        })
    };
    let (selection, mut meta_keys) = (select_renames(selection, renames), Vec::new());
    for key in selection.list_roots() {
        let meta_key = format!("{key}{META_SUFFIX}");
        if !is_transferred(&meta_key)? {
            continue;
        }
        for key in [key.into()].into_iter().chain(state.list_keys(&format!("{key}/"))?) {
            if is_transferred(&key)? {
                meta_keys.push(meta_key);
                break;
            }
        }
    }
    Ok(select_renames(&selection.add_keys(meta_keys), renames))
}

/// Returns the `PatternFile::prefix` of each lockable file that applies to the workspace, with the result of
/// reading it. A directory precedes those below it.
pub fn read_lockable_files(workspace: &Workspace) -> Result<Vec<(String, Result<Vec<u8>>)>> {
    let (state, mut locator) = (&workspace.state, Locator::new(&*workspace.files));
    let inherited = load_inherited_files(workspace)?.lockable_files.into_iter();
    let mut files = Vec::from_iter(inherited.map(|file| (file.prefix, Ok(file.content))));
    for key in state.list_lockable_keys()? {
        if let Some(directory) = key.strip_suffix(LOCKABLE_FILE)
            && let Some(location) = locator.find_file(&key).transpose()
        {
            let content = location
                .and_then(|location| workspace.files.read_file(&location, PATTERN_FILE_BYTES_MAX));
            files.push((fold_path(workspace.prefix.as_str()) + directory, content));
        }
    }
    files.sort_by(|left, right| left.0.cmp(&right.0));
    Ok(files)
}

pub fn load_constraints(workspace: &Workspace) -> Result<Constraints> {
    let (state, files) = (&workspace.state, read_lockable_files(workspace)?.into_iter());
    let files = files.map(|(prefix, content)| Ok(PatternFile { prefix, content: content? }));
    Ok(Constraints {
        prefix: workspace.prefix.clone(),
        included: state.get_included()?,
        pins: state.get_pins()?,
        locks: state.get_locks()?,
        rules: LockableRules::parse(&files.collect::<Result<Vec<_>>>()?)?,
    })
}

/// Returns the content of the working file, or `None` if it is not text or exceeds `TEXT_BYTES_MAX`.
pub fn read_local_text(workspace: &Workspace, local: &LocalFile) -> Result<Option<Vec<u8>>> {
    if local.value.content.size > TEXT_BYTES_MAX {
        return Ok(None);
    }
    Ok(Some(read_local_bytes(workspace, local, TEXT_BYTES_MAX)?).filter(|bytes| is_text(bytes)))
}

fn read_local_bytes(workspace: &Workspace, local: &LocalFile, size_max: u64) -> Result<Vec<u8>> {
    match workspace.files.create_upload_input(&local.location)? {
        UploadInput::Bytes(bytes) => Ok(bytes.into()),
        UploadInput::File(_) => workspace.files.read_file(&local.location, size_max),
    }
}

/// Classifies the working file, which may have any size.
pub fn classify_local_content(workspace: &Workspace, local: &LocalFile) -> Result<ContentKind> {
    let kind = match workspace.files.create_upload_input(&local.location)? {
        UploadInput::Bytes(bytes) => classify_content(&*bytes),
        UploadInput::File(path) => File::open(path).and_then(classify_content),
    };
    kind.map_err(|error| workspace.files.describe_error(&local.location, error))
}

/// Returns the content of the working file if it has conflict markers. With its three sides, it can
/// exceed `TEXT_BYTES_MAX`.
pub fn read_marked_text(workspace: &Workspace, local: &LocalFile) -> Result<Option<Vec<u8>>> {
    let is_marked = classify_local_content(workspace, local)? == ContentKind::MarkedText;
    is_marked.then(|| read_local_bytes(workspace, local, local.value.content.size)).transpose()
}

/// Returns the paths of those of `files` that still have the conflict markers of a merge. Another
/// program may have moved or copied them to any path.
pub fn list_undecided_paths(workspace: &Workspace, files: &[WorkingFile]) -> Result<Vec<String>> {
    if !workspace.state.has_setting(setting::HAS_MERGED) {
        return Ok(Vec::new());
    }
    let (has_merges, mut paths) = (!workspace.state.list_merged_files()?.is_empty(), Vec::new());
    let may_have_markers = |working: &&WorkingFile| {
        has_merges
            || working.get_value().is_some_and(|value| value.content.size <= MARKED_COPY_BYTES_MAX)
    };
    for WorkingFile { file, local, .. } in files.iter().filter(may_have_markers) {
        let kind = local.as_ref().map(|local| classify_local_content(workspace, local));
        paths.extend(
            (kind.transpose()? == Some(ContentKind::MarkedText)).then(|| file.path.clone()),
        );
    }
    Ok(paths)
}
