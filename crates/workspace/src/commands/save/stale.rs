//! Finding the edits that an editor wrote from a version that a command has replaced since.
//!
//! The evidence is, in this order: the version that the editor names; that a file marked with `edit` was
//! replaced although no program had read it; and bytes that reverse the change. It only ever refuses a
//! save.

mod version_files;

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use deltastore_client::{Error, Result, VersionReference, ignore_error};
use deltastore_model::{ErrorCode, VersionId, fold_path};
use deltastore_scheduler::Phase;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use self::version_files::VersionFiles;
use crate::descent::ComparedFiles;
use crate::names::STATE_DIRECTORY;
use crate::plan::WorkingFile;
use crate::plan::save::list_saved_renames;
use crate::plan::text::split_marked_text;
use crate::prefix::Prefix;
use crate::remote::depot::Depot;
use crate::state::file::{Base, FileMode, Source};
use crate::state::pending::PendingEntry;
use crate::state::replacements::Replacement;
use crate::state::{Update, setting};
use crate::working_copy::{Entry, Kind, LocalFile};
use crate::workspace::Workspace;
use crate::workspace_cache::has_content;

/// Bounds the memory of the comparisons, and the disk space of the downloaded versions.
const CONCURRENT_FILE_COUNT: usize = 4;

/// A download takes up to this multiple of its size on the disk.
const DOWNLOAD_SPACE_FACTOR: u64 = 2;

/// Where the checks of one save put their downloads.
struct Downloads<'a> {
    directory: &'a Path,
    /// The checks of files whose versions may not all fit on the volume run one at a time.
    scarce_space_lock: Mutex<()>,
}

/// By key, the version that an editor loaded.
pub type LoadedVersions = HashMap<String, VersionId>;

/// A working file that was written from another version than its parent.
pub struct StaleEdit {
    pub index: usize,
    /// The index of the file that has the parent: the old path of a rename, or else `index`.
    pub origin_index: usize,
    /// The spelling of the path of that other version, and the version.
    pub loaded: (String, Base),
}

/// Returns the stale edits among `unsaved`.
pub async fn find_stale_edits(
    workspace: &Workspace,
    depot: &Depot<'_>,
    unsaved: &[WorkingFile],
    loaded_versions: &LoadedVersions,
) -> Result<Vec<StaleEdit>> {
    let directory = workspace.get_root().join(STATE_DIRECTORY).join("compared");
    // An interrupted command may have left downloads. Creating new ones reports any real fault.
    workspace.files.remove_temporary_directory(&directory);
    let downloads = Downloads { directory: &directory, scarce_space_lock: Mutex::default() };
    let moved = unsaved.iter().zip(0..).filter(|(working, _)| !working.is_copy_source());
    let moved_indexes: HashMap<_, _> =
        moved.filter_map(|(working, index)| Some((working.file.get_base_id()?, index))).collect();
    let check_file = async |(index, working): (usize, &WorkingFile)| {
        let (WorkingFile { key, file, .. }, Some(local)) = (working, &working.local) else {
            return Result::Ok(None);
        };
        let source_index = file.source.as_ref().and_then(|source| moved_indexes.get(&source.id));
        let origin_index = source_index.copied().unwrap_or(index);
        let origin = &unsaved[origin_index];
        let mut record = workspace.state.get_replacement(key, file)?;
        // No command has recorded a rename by another program.
        if record.versions.is_empty() && origin.local.is_none() {
            record = workspace.state.get_replacement(&origin.key, &origin.file)?;
        }
        let refused_id = record.named_edit.filter(|(content, _)| *content == local.value.content);
        let named_id = loaded_versions.get(key).copied().or(refused_id.map(|(_, id)| id));
        // A result that is no version has the id of its parent, before and after a reload.
        let is_ambiguous = find_other_source([working, origin]).is_none()
            && record.has_unsaved_result(&origin.file);
        let named_id =
            named_id.filter(|id| !is_ambiguous || origin.file.get_base_id() != Some(*id));
        let loaded = match (named_id, file.get_merge()) {
            (Some(id), _) => {
                find_named_version(workspace, depot, [working, origin], &record, id).await?
            }
            // A merge of heads was compared before it was written, and has a check of its own.
            (None, Some(merge)) if !merge.heads.is_empty() => None,
            (None, _) => {
                find_loaded_version(workspace, depot, [working, origin], local, record, &downloads)
                    .await?
            }
        };
        Ok(loaded.map(|loaded| StaleEdit { index, origin_index, loaded }))
    };
    let checks = stream::iter(unsaved.iter().enumerate()).map(check_file);
    let edits: Vec<_> = checks.buffer_unordered(CONCURRENT_FILE_COUNT).try_collect().await?;
    let mut edits = Vec::from_iter(edits.into_iter().flatten());
    edits.sort_by_key(|edit| edit.index);
    Ok(edits)
}

/// Returns the source of `working`, unless that is the parent of `origin`, as after a rename.
fn find_other_source([working, origin]: [&WorkingFile; 2]) -> Option<&Source> {
    working.file.source.as_ref().filter(|source| origin.file.get_base_id() != Some(source.id))
}

/// Stores which version the editor has named for each of `edits`, so that a save of the same content
/// knows it without `loaded_versions`.
pub fn record_named_edits(
    workspace: &mut Workspace,
    unsaved: &[WorkingFile],
    edits: &[StaleEdit],
    loaded_versions: &LoadedVersions,
) -> Result<()> {
    let mut update = Update::default();
    for StaleEdit { index, loaded: (path, base), .. } in edits {
        let WorkingFile { key, file, local, .. } = &unsaved[*index];
        if let Some(local) = local.as_ref().filter(|_| loaded_versions.contains_key(key)) {
            let mut record = workspace.state.get_replacement(key, file)?;
            if record.versions.is_empty() {
                record.add_version(path, *base);
            }
            record.named_edit = Some((local.value.content, base.id));
            update.put_replacement(key, &record);
        }
    }
    workspace.state.commit_update(update)
}

/// Returns the version `id`, unless it has the content that `working` derives from.
async fn find_named_version(
    workspace: &Workspace,
    depot: &Depot<'_>,
    [working, origin]: [&WorkingFile; 2],
    record: &Replacement,
    id: VersionId,
) -> Result<Option<(String, Base)>> {
    let source_id = find_other_source([working, origin]).map(|source| source.id);
    let (parent_id, current_content) = match record.has_unsaved_result(&origin.file) {
        true => (None, record.written_content),
        false => (origin.file.get_base_id(), origin.file.get_base_value().map(|v| v.content)),
    };
    if [parent_id, source_id].contains(&Some(id)) {
        return Ok(None);
    }
    let mut named = record.versions.iter().find(|(_, base)| base.id == id).cloned();
    if named.is_none() {
        let history = depot.fetch_history([working.key.clone(), origin.key.clone()].into()).await?;
        let heads = depot.prefix.convert_versions(&history).into_iter();
        named = heads.map(|head| (head.path, head.base)).find(|(_, base)| base.id == id);
    }
    // The editor may have loaded it before a `switch`.
    let mut former_prefixes = workspace.state.get_or_default(setting::FORMER_PREFIXES)?.into_iter();
    while let Some(prefix) = former_prefixes.next().filter(|_| named.is_none()) {
        let version = depot
            .cluster
            .get_version(&Prefix::parse(&prefix)?.get_key_path(&origin.key)?, id)
            .await;
        named = ignore_error(version, ErrorCode::NotFound)?
            .map(|version| (format!("/{}", version.path), Base::from_version(&version)));
    }
    let Some((path, base @ Base { value: Some(value), .. })) = named else {
        let path = &working.file.path;
        return Err(Error::Workspace(format!("--loaded={id} is no version of path={path:?}")));
    };
    Ok((current_content != Some(value.content)).then_some((path, base)))
}

/// Returns the version of `record` that `local` was most likely written from, if it is a stale edit.
async fn find_loaded_version(
    workspace: &Workspace,
    depot: &Depot<'_>,
    [working, origin]: [&WorkingFile; 2],
    local: &LocalFile,
    record: Replacement,
    Downloads { directory, scarce_space_lock }: &Downloads<'_>,
) -> Result<Option<(String, Base)>> {
    let (prefix, content) = (&workspace.prefix, local.value.content);
    let written_file = match (record.written_content, &record.written_version) {
        (Some(content), None) => {
            workspace.cache.find_written_file(content).filter(|path| has_content(path, content))
        }
        _ => None,
    };
    // A buffer from before an unsaved result has the content of the parent.
    let is_parent_replaced = record.has_unsaved_result(&origin.file)
        && (written_file.is_some() || record.written_version.is_some());
    let parent = origin.file.base.filter(|_| !is_parent_replaced);
    let parent = prefix.create_reference(&origin.file.path, parent)?;
    let mut current = Vec::<VersionReference>::new();
    for version in [
        parent,
        find_other_source([working, origin]).map(Source::to_reference),
        record.written_version.clone(),
    ]
    .into_iter()
    .flatten()
    {
        if current.iter().all(|other| other.content != version.content) {
            current.push(version);
        }
    }
    let is_version = |content| current.iter().any(|version| version.content == content);
    let is_current = |content| is_version(content) || record.written_content == Some(content);
    let mut candidates = Vec::new();
    for (path, base) in record.versions.iter().cloned() {
        let version = prefix.create_reference(&path, Some(base))?;
        candidates.extend(version.filter(|v| !is_current(v.content)).map(|v| (v, (path, base))));
    }
    if candidates.is_empty()
        || is_current(content)
        || content.size == 0
        || local.value.mode == FileMode::SymbolicLink
    {
        return Ok(None);
    }
    // An exporter that reads nothing writes in place, and an editor renames a new file. So does a
    // build, but only a user marks a file with `edit`.
    let watch = workspace.files.get_read_watch();
    let is_unread =
        watch.filter(|_| working.file.is_open || origin.file.is_open).is_some_and(|watch| {
            let inode = watch
                .find_unread_inode(&working.key)
                .or_else(|| watch.find_unread_inode(&origin.key));
            inode.is_some_and(|inode| inode != local.stat.inode)
        });
    let directory = fs::create_dir_all(directory)
        .and_then(|()| tempfile::tempdir_in(directory))
        .map_err(|error| Error::from_io(directory, error))?;
    let versions = current.iter().chain(candidates.iter().map(|(version, _)| version));
    let size = versions.fold(content.size, |size, version| size.max(version.content.size));
    let _phase = Phase::start("stale check", || &working.file.path);
    let merge = written_file.filter(|_| !record.written_content.is_some_and(is_version));
    let (versions, loaded): (Vec<_>, Vec<_>) = candidates.into_iter().unzip();
    let has_saved_edits = record.saved_edit_count > 0 && merge.is_none() && current.len() == 2;
    let (versions, edited) =
        ([versions, current].concat(), workspace.files.get_path(&local.location));
    let texts = read_merged_texts(merge.as_deref())?;
    let free_bytes = fs4::available_space(&directory).unwrap_or(0);
    let is_scarce =
        free_bytes / DOWNLOAD_SPACE_FACTOR < size * (CONCURRENT_FILE_COUNT * versions.len()) as u64;
    let _guard = OptionFuture::from(is_scarce.then(|| scarce_space_lock.lock())).await;
    let files = VersionFiles {
        workspace,
        depot,
        versions,
        older_count: loaded.len(),
        group_length: if is_scarce { 1 } else { loaded.len() },
        directory: directory.path(),
        compared: ComparedFiles {
            edited,
            texts,
            merge_input: workspace.cache.read_merge_input(&record).map(Arc::new),
            has_saved_edits,
            is_unread,
            size,
            ..Default::default()
        },
        damaged_paths: Vec::new(),
    };
    let result = files.find_loaded_version().await;
    check_unchanged(workspace, local)?;
    Ok(result?.map(|index| loaded[index].clone()))
}

/// Fails unless `local` still has the metadata with which it was hashed. The comparison opens the file again,
/// whereas the commit may send a delta that was encoded while it was hashed.
fn check_unchanged(workspace: &Workspace, local: &LocalFile) -> Result<()> {
    let (directory, name) = local.location.rsplit_once('/').unwrap_or(("", &local.location));
    let entry = Entry {
        name: name.into(),
        kind: Kind::File,
        is_link: false,
        has_change_time: true,
        handle: None,
    };
    match workspace.files.read_stat(directory, &entry)? {
        Some(stat) if stat.has_no_write_since(&local.stat) => Ok(()),
        _ => Err(Error::FileChanged { path: workspace.files.get_path(&local.location) }),
    }
}

/// Returns the merge that a command wrote to `path`, and the sides of its conflict markers. An edit may start
/// from any of them.
fn read_merged_texts(path: Option<&Path>) -> Result<Vec<Arc<Vec<u8>>>> {
    let Some(path) = path else { return Ok(Vec::new()) };
    let text = fs::read(path).map_err(|error| Error::from_io(path, error))?;
    let sides = split_marked_text(&text).into_iter().flat_map(|[_, ours, theirs]| [ours, theirs]);
    Ok([text].into_iter().chain(sides).map(Arc::new).collect())
}

/// Adds to `update` the records of the files whose `entries` are stored.
pub fn record_saved_entries(
    workspace: &Workspace,
    update: &mut Update,
    entries: &[PendingEntry],
) -> Result<()> {
    let renames = list_saved_renames(&workspace.prefix, entries);
    let old_keys: HashMap<_, _> = renames.into_iter().map(|(old, new)| (new, old)).collect();
    let get_record =
        |key: &str| workspace.state.get_replacement(key, &workspace.state.find_file(key, key)?);
    for entry in entries {
        let key = fold_path(&entry.path);
        let mut record = get_record(&key)?;
        if let Some(old_key) = old_keys.get(&key).filter(|_| record.versions.is_empty()) {
            record = get_record(old_key)?;
        }
        if record.versions.is_empty() {
            continue;
        }
        workspace.cache.release_written_text(&record);
        let known = [record.written_content, entry.origin.as_ref().map(|origin| origin.content)];
        let content = entry.value.map(|value| value.content);
        let edited_content = content.filter(|_| !known.contains(&content));
        if let Some(watch) = workspace.files.get_read_watch()
            && (content.is_none() || edited_content.is_some())
        {
            watch.end_watch(&key, None);
        }
        let updated =
            edited_content.into_iter().fold(record.clone(), Replacement::count_saved_edit);
        if updated.versions.is_empty() {
            let replaced_values = record.versions.iter().filter_map(|(_, base)| base.value);
            replaced_values.for_each(|value| workspace.cache.remove_file(value.content));
            workspace.cache.release_merge_input(&record);
        }
        update.put_replacement(&key, &updated);
    }
    Ok(())
}
