//! Converting the states of earlier releases.

mod formats;

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{DepotPosition, Result};
use deltastore_model::VersionId;
use deltastore_model::limits::PREDECESSOR_COUNT_MAX;
use serde::de::DeserializeOwned;

use crate::prefix::Prefix;
use crate::selection::Selection;
use crate::state::checkpoint::{Checkpoint, Deviation};
use crate::state::conflict::{ConflictRecord, WrittenMerge};
use crate::state::file::{FileState, Relation};
use crate::state::migration::formats::{
    BaseV4, ConcurrentDeletionsV4, FileStateV1, FileStateV4, FileValueV1, MarkedMergeV4,
    OperationsV4, PendingSaveV4, ReplacementV4,
};
use crate::state::pending::{PendingSave, PendingWrites};
use crate::state::records::get_file_range;
use crate::state::replacements::Replacement;
use crate::state::setting::Setting;
use crate::state::table::get_prefix_range;
use crate::state::{State, Update, setting};

const CONFLICT_MARKERS: &str = "\0conflict_markers";
const COPY_SOURCES: &str = "\0copy_sources";
const HAS_UNRECORDED_COPIES: &str = "\0has_unrecorded_copies";
const LOST_UNDOS: &str = "\0lost_undos";
const MERGE_SOURCES: &str = "\0merge_sources";
const OPERATIONS: &str = "\0operations";
const PENDING_GRANTS: &str = "\0pending_grants";
const PENDING_PREDECESSORS: &str = "\0pending_predecessors";
const PENDING_RENAMES: &str = "\0pending_renames";
const RENAME_ORIGINS: &str = "\0rename_origins";
const SHOWN_FILES: &str = "\0shown_files";
const UNREPORTED_KEYS: &str = "\0unreported_keys";
/// The settings that the current format lacks.
const OBSOLETE_KEYS: [&str; 12] = [
    CONFLICT_MARKERS,
    COPY_SOURCES,
    HAS_UNRECORDED_COPIES,
    LOST_UNDOS,
    MERGE_SOURCES,
    OPERATIONS,
    PENDING_GRANTS,
    PENDING_PREDECESSORS,
    PENDING_RENAMES,
    RENAME_ORIGINS,
    SHOWN_FILES,
    UNREPORTED_KEYS,
];
/// Precedes the key of the file in that of its `Replacement`.
const REPLACEMENT_PREFIX: &str = "\0replaced/";

/// The version that a saved rename created, and the versions of the old paths that an editor may hold.
type RenameOrigin = (VersionId, Vec<(String, BaseV4)>);

/// Returns the records of `old`, which has a format from 1 to 4, in the current format.
pub fn convert_state(old: &State) -> Result<Update> {
    let mut migration = Migration::new(old)?;
    migration.read_conflicts()?;
    migration.convert_settings()?;
    migration.convert_pending_save()?;
    migration.convert_pending_writes()?;
    migration.convert_files()?;
    migration.update.put_setting(setting::LACKS_FILE_IDS, &true);
    Ok(migration.update)
}

struct Migration<'a> {
    old: &'a State,
    update: Update,
    /// By key, the source of each unsaved file that `cp` made. Releases through 0.3.0 have no such list.
    copy_sources: Option<BTreeMap<String, VersionId>>,
    /// By key.
    conflicts: BTreeMap<String, ConflictRecord>,
    /// By key, the merges that are not known to be written.
    pending_merges: BTreeMap<String, Box<WrittenMerge>>,
}

impl<'a> Migration<'a> {
    fn new(old: &'a State) -> Result<Self> {
        let (update, copy_sources, conflicts, pending_merges) = Default::default();
        let mut migration = Self { old, update, copy_sources, conflicts, pending_merges };
        if old.has_setting(setting::ROOT)
            && !old.has_setting(Setting::<bool>::new(HAS_UNRECORDED_COPIES))
        {
            migration.copy_sources = Some(migration.read_map(COPY_SOURCES)?);
        }
        Ok(migration)
    }

    fn read_value<T: DeserializeOwned>(&self, key: &'static str) -> Result<Option<T>> {
        self.old.get_setting(Setting::new(key))
    }

    fn read_map<T: DeserializeOwned>(&self, key: &'static str) -> Result<BTreeMap<String, T>> {
        Ok(self.read_value(key)?.unwrap_or_default())
    }

    /// Collects the conflict records, which were spread over four settings.
    fn read_conflicts(&mut self) -> Result<()> {
        for key in self.read_value::<Vec<String>>(UNREPORTED_KEYS)?.unwrap_or_default() {
            self.conflicts.entry(key).or_default().is_unreported = true;
        }
        for (key, head_ids) in self.read_map(SHOWN_FILES)? {
            self.conflicts.entry(key).or_default().seen_head_ids = head_ids;
        }
        let Some(merges) = self.read_value::<BTreeMap<String, MarkedMergeV4>>(CONFLICT_MARKERS)?
        else {
            return Ok(());
        };
        self.update.put_setting(setting::HAS_MERGED, &true);
        let mut sources = self.read_map(MERGE_SOURCES)?;
        for (key, merge) in merges {
            let (is_written, mut merge) =
                (merge.is_written, Box::new(merge.convert(sources.remove(&key))));
            if !is_written {
                self.pending_merges.insert(key.clone(), std::mem::take(&mut merge));
            }
            self.conflicts.entry(key).or_default().merge = Some(merge);
        }
        Ok(())
    }

    fn convert_pending_save(&mut self) -> Result<()> {
        let (unfinished, mark) = self.read_value::<OperationsV4>(OPERATIONS)?.unwrap_or_default();
        if !unfinished.is_empty() {
            self.update.put_setting(setting::UNFINISHED_SAVES, &unfinished);
        }
        if let Some(save) = self.read_value::<PendingSaveV4>(setting::PENDING_SAVE.key)? {
            let mut save = PendingSave::from(save);
            save.grants = self.read_value(PENDING_GRANTS)?;
            save.predecessors = self.read_value(PENDING_PREDECESSORS)?.unwrap_or_default();
            save.mark = mark.filter(|(key, _)| *key == save.idempotency_key).map(|(_, mark)| mark);
            self.update.put_setting(setting::PENDING_SAVE, &save);
        }
        Ok(())
    }

    fn convert_settings(&mut self) -> Result<()> {
        let is_first_format = self.old.table.get_format() == 1;
        for record in self.old.read_range(get_prefix_range(b"\0")) {
            let (key, value) = record?;
            let key = &*String::from_utf8_lossy(&key);
            if let Some(file_key) = key.strip_prefix(REPLACEMENT_PREFIX) {
                let record: ReplacementV4 = self.old.decode_value(&value)?;
                self.update.put_replacement(file_key, &record.into());
            } else if OBSOLETE_KEYS.contains(&key) {
                continue;
            } else if !is_first_format || key == setting::PREFIX.key {
                // Without the feed cursor of format 1, the next sync finds the symbolic links.
                self.update.put_value(key.as_bytes(), value);
            }
        }
        let deletions =
            self.read_map::<ConcurrentDeletionsV4>(setting::CONCURRENT_DELETIONS.key)?;
        let deletions = deletions.into_iter().map(|(key, file)| (key, file.into()));
        self.update.put_setting(setting::CONCURRENT_DELETIONS, &deletions.collect());
        self.convert_checkpoint()
    }

    fn convert_pending_writes(&mut self) -> Result<()> {
        let writes = match self.old.table.get_format() == 1 {
            true => {
                let convert = |(key, file, value): (_, FileStateV1, Option<FileValueV1>)| {
                    (key, FileStateV4::from(file), value.map(Into::into))
                };
                let writes = self.read_value::<Vec<_>>(setting::PENDING_WRITES.key)?;
                writes.map(|writes| Vec::from_iter(writes.into_iter().map(convert)))
            }
            false => self.read_value(setting::PENDING_WRITES.key)?,
        };
        if let Some(writes) = writes {
            let convert = |(key, file, value): (String, _, _)| {
                let mut file = self.convert_file(&key, file);
                file.conflict.merge = self.pending_merges.get(&key).cloned();
                (key, file, value)
            };
            let writes = writes.into_iter().map(convert).collect();
            let renames = self.read_value(PENDING_RENAMES)?.unwrap_or_default();
            self.update.put_setting(setting::PENDING_WRITES, &PendingWrites { writes, renames });
        }
        Ok(())
    }

    fn convert_checkpoint(&mut self) -> Result<()> {
        type CheckpointV4 = (Vec<String>, Option<DepotPosition>, Selection, BTreeSet<String>);
        if self.old.table.get_format() == 1 {
            return Ok(());
        }
        let old = self.read_value::<CheckpointV4>(setting::CHECKPOINT.key)?;
        let Some((cursors, position, scope, moved_keys)) = old else { return Ok(()) };
        if !cursors.is_empty() && !self.old.has_setting(setting::SYNCED_PATHS) {
            self.update.put_setting(setting::SYNCED_PATHS, &scope);
        }
        // Each included directory had a feed. And only the tree shows what a truncated list lacks.
        let is_truncated = self.old.get_numbering()?.unnumbered.len() >= PREDECESSOR_COUNT_MAX;
        let cursor = <[_; 1]>::try_from(cursors).ok().filter(|_| !is_truncated).map(|[c]| c);
        self.update.put_setting(setting::CHECKPOINT, &Checkpoint { cursor, position, scope });
        moved_keys.iter().for_each(|key| self.update.put_deviation(key, Some(&Deviation::Moved)));
        Ok(())
    }

    fn convert_file(&self, key: &str, file: FileStateV4) -> FileState {
        let conflict = self.conflicts.get(key).cloned().unwrap_or_default();
        let mut file = FileState { conflict, ..file.into() };
        if let Some(source) = &mut file.source {
            source.relation = match &self.copy_sources {
                None => Relation::Unknown,
                Some(ids) if ids.get(key) == Some(&source.id) => Relation::Copy,
                Some(_) => Relation::SameFile,
            };
        }
        file
    }

    fn convert_files(&mut self) -> Result<()> {
        let old = self.old;
        let prefix = Prefix::parse(&old.get_or_default(setting::PREFIX)?)?;
        let lost_undos = self.read_map::<(VersionId, bool)>(LOST_UNDOS)?;
        let mut rename_origins = self.read_map::<RenameOrigin>(RENAME_ORIGINS)?;
        for record in old.read_range(get_file_range("")) {
            let (key, bytes) = &record?;
            let key = &*String::from_utf8_lossy(key);
            let file = match old.table.get_format() {
                1 => old.decode_value::<(bool, bool, FileStateV1)>(bytes)?.2.into(),
                _ => old.decode_value::<(bool, bool, FileStateV4)>(bytes)?.2,
            };
            let mut file = self.convert_file(key, file);
            // A working file that equals its parent and undoes a lost version is a copy of that parent.
            if lost_undos.get(key).is_some_and(|(id, _)| file.get_base_id() == Some(*id))
                && file.source.is_none()
                && !file.is_removed
            {
                (file.source, file.source_mode) =
                    (prefix.create_source(&file.path, file.base)?, None);
            }
            if let Some((renamed_id, loaded_bases)) = rename_origins.remove(key)
                && file.base.into_iter().chain(file.list_loaded_bases()).any(|b| b.id == renamed_id)
            {
                let bytes =
                    old.table.find_resident_value([REPLACEMENT_PREFIX, key].concat().as_bytes());
                let mut record = match bytes {
                    Some(bytes) => old.decode_value::<ReplacementV4>(bytes)?.into(),
                    None => Replacement::from_file(&file),
                };
                record.versions.extend(loaded_bases.into_iter().map(|(path, b)| (path, b.into())));
                self.update.put_replacement(key, &record);
            }
            self.update.put_file(key, &file);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;
    use std::sync::Arc;

    use super::{Deviation, State};
    use crate::state::table::storage::DiskStateFile;
    use crate::{FileMode, STATE_DIRECTORY, Selection, Workspace};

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
        assert_eq!(bytes[..8], *b"DSWS\x05\0\0\0");
        check_workspace(root.path());
    }

    /// Written by version 0.3.1: after a sync, `saved` was saved, and `source` was renamed to `moved`.
    #[test]
    fn format_4_gets_its_indexes_and_keeps_its_checkpoint() {
        let directory = tempfile::tempdir().unwrap();
        let (path, bytes) = (directory.path().join("state"), include_bytes!("format-4.state"));
        fs::write(&path, bytes).unwrap();
        for is_read_only in [true, false, true] {
            let was_converted = fs::read(&path).unwrap() != bytes;
            let state = State::open(Arc::new(DiskStateFile(path.clone())), is_read_only).unwrap();
            assert_eq!(fs::read(&path).unwrap() != bytes, was_converted || !is_read_only);
            let (all, checkpoint) =
                (Selection::select_all(), state.get_checkpoint().unwrap().unwrap());
            assert_eq!(
                (checkpoint.cursor.is_some(), checkpoint.position.unwrap().number),
                (true, 1)
            );
            assert!(state.list_deviations(&all).unwrap().get("saved") == Some(&Deviation::Moved));
            let marked = state.list_marked_files(&all).unwrap();
            assert_eq!(Vec::from_iter(marked.iter().map(|(key, _)| key)), ["moved"]);
            assert_eq!(state.list_lockable_keys().unwrap(), ["sub/.deltastorelockable"]);
            assert_eq!(state.count_tracked_files().unwrap(), 5);
        }
    }

    #[test]
    fn an_interrupted_migration_is_repeated() {
        let root = tempfile::tempdir().unwrap();
        create_workspace(root.path());
        fs::write(root.path().join(STATE_DIRECTORY).join("state.new"), b"DSWS\x02").unwrap();
        let pages = root.path().join(STATE_DIRECTORY).join("pages-1");
        fs::write(&pages, b"incomplete").unwrap();
        check_workspace(root.path());
        assert!(!pages.exists());
    }
}
