//! Converting the states of earlier releases. The types here are their formats, so they never change.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_client::{Result, VersionReference};
use deltastore_model::{Content, StorageKey, VersionId};
use serde::Deserialize;

use crate::prefix::Prefix;
use crate::state::file::{Base, FileMode, FileState, FileValue, Head};
use crate::state::setting::Setting;
use crate::state::{State, Update, setting};

#[derive(Deserialize)]
struct FileValueV1 {
    content: Content,
    is_executable: bool,
}

#[derive(Deserialize)]
struct BaseV1 {
    id: VersionId,
    storage_key: StorageKey,
    value: Option<FileValueV1>,
}

#[derive(Deserialize)]
struct HeadV1 {
    base: BaseV1,
    path: String,
    author: Arc<str>,
    site: String,
    time_us: i64,
    message: Arc<str>,
}

#[derive(Deserialize)]
struct FileStateV1 {
    /// Dropped: format 1 recorded it even while a writable mapping could hide an edit.
    _stat: Option<(u64, i64, i64, u64)>,
    path: String,
    base: Option<BaseV1>,
    equal_heads: Vec<VersionId>,
    shown_heads: Vec<HeadV1>,
    source: Option<VersionReference>,
    is_open: bool,
}

impl From<FileValueV1> for FileValue {
    fn from(FileValueV1 { content, is_executable }: FileValueV1) -> Self {
        Self { content, mode: if is_executable { FileMode::Executable } else { FileMode::Regular } }
    }
}

impl From<BaseV1> for Base {
    fn from(BaseV1 { id, storage_key, value }: BaseV1) -> Self {
        Self { id, storage_key, value: value.map(Into::into) }
    }
}

impl From<HeadV1> for Head {
    fn from(HeadV1 { base, path, author, site, time_us, message }: HeadV1) -> Self {
        Self { base: base.into(), path, author, site, time_us, message, ..Self::default() }
    }
}

impl From<FileStateV1> for FileState {
    fn from(file: FileStateV1) -> Self {
        Self {
            path: file.path,
            base: file.base.map(Into::into),
            equal_heads: file.equal_heads,
            shown_heads: file.shown_heads.into_iter().map(Into::into).collect(),
            source: file.source,
            is_open: file.is_open,
            ..Self::default()
        }
    }
}

/// Returns the records of `old`, which has format 1, in the current format. The feed cursor is
/// dropped, so that the next sync lists all versions and finds those that are symbolic links.
pub fn convert_state(old: &State) -> Result<Update> {
    let mut update = Update::default();
    for index in old.find_range("") {
        let (_, _, file): (bool, bool, FileStateV1) =
            old.decode_value(old.table.get_value(index))?;
        update.put_file(old.get_key(index), &file.into());
    }
    // These have the same encoding in both formats.
    for key in [setting::PREFIX.key, setting::PENDING_SAVE.key] {
        update.0.put_value(key, old.table.find_value(key).unwrap_or_default());
    }
    let writes: Option<Vec<(String, FileStateV1, Option<FileValueV1>)>> =
        old.get_setting(Setting::new(setting::PENDING_WRITES.key))?;
    if let Some(writes) = writes {
        let writes: Vec<_> = writes
            .into_iter()
            .map(|(key, file, value)| (key, FileState::from(file), value.map(FileValue::from)))
            .collect();
        update.put_setting(setting::PENDING_WRITES, &writes);
    }
    Ok(update)
}

/// By key, the parent of a working file that equals it and undoes a lost version, and an unused flag.
const LOST_UNDOS: Setting<BTreeMap<String, (VersionId, bool)>> = Setting::new("\0lost_undos");

/// Makes each pending lost undo of 0.3.1 a copy of its parent, which is unsaved work.
pub fn convert_lost_undos(state: &mut State) -> Result<()> {
    let Some(undos) = state.get_setting(LOST_UNDOS)? else { return Ok(()) };
    let prefix = Prefix::parse(&state.get_or_default(setting::PREFIX)?)?;
    let mut update = Update::default();
    for (key, (parent_id, _)) in undos {
        let file = state.find_file(&key, &key)?;
        if file.get_base_id() == Some(parent_id) && file.source.is_none() && !file.is_removed {
            let source = prefix.create_reference(&file.path, file.base)?;
            update.put_file(&key, &FileState { source, source_mode: None, ..file });
        }
    }
    update.remove_setting(LOST_UNDOS);
    state.commit_update(update)
}

/// The version that a saved rename created, and the versions of the old paths that an editor may hold.
type RenameOrigin = (VersionId, Vec<(String, Base)>);
/// By the key of the new path.
const RENAME_ORIGINS: Setting<BTreeMap<String, RenameOrigin>> = Setting::new("\0rename_origins");

/// Adds the versions from before each saved rename of 0.3.1 to the record of its file.
pub fn convert_rename_origins(state: &mut State) -> Result<()> {
    let Some(origins) = state.get_setting(RENAME_ORIGINS)? else { return Ok(()) };
    let mut update = Update::default();
    for (key, (renamed_id, loaded_bases)) in origins {
        let file = state.find_file(&key, &key)?;
        if file.base.into_iter().chain(file.list_loaded_bases()).any(|base| base.id == renamed_id) {
            let mut record = state.get_replacement(&key, &file)?;
            record.versions.extend(loaded_bases);
            update.put_replacement(&key, &record);
        }
    }
    update.remove_setting(RENAME_ORIGINS);
    state.commit_update(update)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use super::*;
    use crate::{STATE_DIRECTORY, Selection, Workspace};

    /// Written by version 0.1.0, whose `save` of `edited` and `sync` of `synced` were both killed.
    const STATE: &[u8] = include_bytes!("format-1.state");

    fn create_workspace(root: &Path) {
        fs::create_dir(root.join(STATE_DIRECTORY)).unwrap();
        fs::write(root.join(STATE_DIRECTORY).join("state"), STATE).unwrap();
        let contents = [("conflict", "bob"), ("edited", "2"), ("moved", "1"), ("open", "1")];
        for (name, content) in contents.into_iter().chain([("synced", "2")]) {
            fs::write(root.join(name), content).unwrap();
        }
    }

    fn check_workspace(root: &Path) {
        let mut workspace = Workspace::open(root).unwrap();
        let status = crate::commands::get_status(&mut workspace, &Selection::select_all()).unwrap();
        let changes: Vec<_> =
            status.files.iter().map(|file| (&*file.path, file.copied_from.as_deref())).collect();
        let expected =
            [("edited", None), ("moved", Some("game/source")), ("run.sh", None), ("source", None)];
        assert_eq!(changes, expected);
        assert_eq!((&*status.prefix, status.pending_save.as_deref()), ("game/", Some("pending")));
        assert_eq!(status.open, ["open"]);
        assert_eq!((&*status.conflicts[0].path, status.conflicts[0].heads.len()), ("conflict", 2));
        let script = workspace.state.find_file("run.sh", "").unwrap();
        assert_eq!(script.get_base_value().unwrap().mode, FileMode::Executable);
    }

    #[test]
    fn format_1_keeps_its_files_marks_and_interrupted_commands() {
        let root = tempfile::tempdir().unwrap();
        create_workspace(root.path());
        check_workspace(root.path());
        let bytes = fs::read(root.path().join(STATE_DIRECTORY).join("state")).unwrap();
        assert_eq!(bytes[..8], *b"DSWS\x04\0\0\0");
        check_workspace(root.path());
    }

    #[test]
    fn an_interrupted_migration_is_repeated() {
        let root = tempfile::tempdir().unwrap();
        create_workspace(root.path());
        fs::write(root.path().join(STATE_DIRECTORY).join("state.new"), b"DSWS\x02").unwrap();
        check_workspace(root.path());
    }
}
