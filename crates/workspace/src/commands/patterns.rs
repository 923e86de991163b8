//! The ignore and lockable files that apply to a workspace although it has not synced them.

use std::collections::BTreeSet;

use deltastore_client::{Result, Version, ignore_error};
use deltastore_model::{ErrorCode, FilePath, fold_path};

use crate::names::{IGNORE_FILE, LOCKABLE_FILE};
use crate::paths::{join_path, list_directories, spell_key, split_path};
use crate::remote::depot::Depot;
use crate::remote::map_concurrently;
use crate::report::Conflict;
use crate::selection::Selection;
use crate::state::pins::Pin;
use crate::state::setting::{InheritedFiles, PatternFile};
use crate::state::{Update, setting};
use crate::workspace::Workspace;

const NAMES: [&str; 2] = [LOCKABLE_FILE, IGNORE_FILE];

fn get_pattern_key(workspace: &Workspace, file: &PatternFile, name: &str) -> String {
    [&file.prefix[fold_path(workspace.prefix.as_str()).len()..], name].concat()
}

/// Returns the recorded pattern files that are no working files, a directory's before those below it.
pub fn load_inherited_files(workspace: &Workspace) -> Result<InheritedFiles> {
    let mut inherited = workspace.state.get_or_default(setting::INHERITED_PATTERNS)?;
    let unsynced = workspace.state.get_or_default(setting::UNSYNCED_PATTERNS)?;
    for (name, files, unsynced_files) in [
        (LOCKABLE_FILE, &mut inherited.lockable_files, unsynced.lockable_files),
        (IGNORE_FILE, &mut inherited.ignore_files, unsynced.ignore_files),
    ] {
        for file in unsynced_files {
            let key = get_pattern_key(workspace, &file, name);
            if workspace.state.find_file(&key, "")?.base.is_none()
                && files.iter().all(|other| other.prefix != file.prefix)
            {
                files.push(file);
            }
        }
        files.sort();
    }
    Ok(inherited)
}

/// Records the pattern files among `keys` of which the workspace has no version.
async fn record_unsynced_patterns(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    keys: BTreeSet<String>,
    mut update: Update,
) -> Result<()> {
    let (state, mut paths) = (&workspace.state, Vec::new());
    for key in keys.iter().filter(|key| NAMES.contains(&split_path(key).1)) {
        if state.find_file(key, "")?.base.is_none() {
            paths.push([workspace.prefix.as_str(), &spell_key(key)].concat());
        }
    }
    let known = state.get_or_default(setting::UNSYNCED_PATTERNS)?;
    let files = depot.fetch_pattern_files(&paths, &[], &known).await?;
    if files != known || !state.has_setting(setting::UNSYNCED_PATTERNS) {
        update.put_setting(setting::UNSYNCED_PATTERNS, &files);
    }
    workspace.state.commit_update(update)
}

/// Fetches the pattern files of a workspace that has never synced.
pub async fn fetch_initial_patterns(workspace: &mut Workspace, depot: &Depot<'_>) -> Result<()> {
    let (state, mut update) = (&workspace.state, Update::default());
    if state.has_setting(setting::UNSYNCED_PATTERNS) || state.has_setting(setting::CHECKPOINT) {
        return Ok(());
    }
    let (included, known) = (state.get_included()?, InheritedFiles::default());
    let fetch_hidden_files = async {
        match depot.fetch_rights().await?.reads_depot {
            true => Ok(InheritedFiles::default()),
            false => depot.fetch_hidden_files(None).await,
        }
    };
    let (inherited, hidden, listing) = futures::join!(
        depot.fetch_inherited_files(&included, &[], &known),
        fetch_hidden_files,
        depot.list_heads("")
    );
    let mut inherited = inherited?;
    inherited.add_files(hidden?);
    update.put_setting(setting::INHERITED_PATTERNS, &inherited);
    let heads = ignore_error(listing, ErrorCode::Forbidden)?.unwrap_or_default();
    record_unsynced_patterns(workspace, depot, heads.into_keys().collect(), update).await
}

/// Fetches the pattern files that a sync of `selection` has not written: those above it, and those
/// among `conflicts`.
pub async fn refresh_unsynced_patterns(
    workspace: &mut Workspace,
    depot: &Depot<'_>,
    selection: &Selection,
    conflicts: &[Conflict],
) -> Result<()> {
    let known = workspace.state.get_or_default(setting::UNSYNCED_PATTERNS)?;
    let mut keys = BTreeSet::from_iter(conflicts.iter().map(Conflict::get_key));
    for (name, files) in NAMES.into_iter().zip([known.lockable_files, known.ignore_files]) {
        let known_keys = files.iter().map(|file| get_pattern_key(workspace, file, name));
        keys.extend(known_keys.filter(|key| !selection.contains(key)));
        if !(selection.is_all() || workspace.state.has_setting(setting::CHECKPOINT)) {
            let directories = selection.list_roots().flat_map(list_directories).chain([""]);
            keys.extend(directories.map(|directory| join_path(directory, name)));
        }
    }
    record_unsynced_patterns(workspace, depot, keys, Update::default()).await
}

/// Returns the heads of the server `path` in the tree of `pin`. If that is a tag without the file,
/// they are those at the tag's number.
async fn fetch_pinned_heads(depot: &Depot<'_>, pin: &Pin, path: &str) -> Result<Vec<Version>> {
    let (cluster, path) = (depot.cluster, FilePath::parse(path)?);
    let number = match pin {
        Pin::Change(number) => *number,
        Pin::Tag(name) => {
            let tag = cluster.get_tag_under(name, path.as_str()).await?;
            let mut entries = tag.entries.iter();
            if let Some(entry) = entries.find(|entry| entry.path.get_folded() == path.get_folded())
            {
                return Ok(vec![cluster.get_version(&path, entry.id).await?]);
            }
            tag.tag.number.unwrap_or(0)
        }
    };
    Ok(depot.read_heads_at(&[path], number).await?.concat())
}

/// Adds to `update` the ignore files that the tree of `pin` has above `selection`.
pub async fn record_pinned_ignore_files(
    workspace: &Workspace,
    depot: &Depot<'_>,
    (pin, selection): (&Pin, &Selection),
    has_hidden_files: bool,
    update: &mut Update,
) -> Result<()> {
    let mut paths = depot.list_inherited_paths(selection);
    paths.retain(|path| split_path(path).1 == IGNORE_FILE);
    let fetch_file = async |path: String| {
        let heads = fetch_pinned_heads(depot, pin, &path).await;
        let heads = [Some(ignore_error(heads, ErrorCode::Forbidden)?.unwrap_or_default())];
        let prefix = format!("{}/", fold_path(split_path(&path).0));
        let mut fetched = depot.fetch_pattern_files(&[path], &heads, &Default::default()).await?;
        Ok(fetched.ignore_files.pop().unwrap_or(PatternFile { prefix, content: Vec::new() }))
    };
    let (mut files, pins) =
        (map_concurrently(paths, fetch_file).await?, workspace.state.get_pins()?);
    if has_hidden_files {
        // Of two files of a directory, the first is kept.
        files.splice(..0, depot.fetch_hidden_files(Some(pin)).await?.ignore_files);
    }
    workspace.state.change_setting(update, setting::PINNED_IGNORE_FILES, |known| {
        known.retain(|(other, _)| pins.has_pin(other));
        files.extend(known.extract_if(.., |(other, _)| other == pin).flat_map(|(_, files)| files));
        files.sort_by(|left, right| left.prefix.cmp(&right.prefix));
        files.dedup_by(|second, first| first.prefix == second.prefix);
        known.push((pin.clone(), files));
    })
}
