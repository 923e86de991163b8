//! The files that `LOCKABLE_FILE` names. They are read-only until the workspace locks them.

use std::path::Path;
use std::{fs, io};

use deltastore_client::{Error, FileStat, Result};
use deltastore_model::fold_path;

use crate::inspect::LocalFile;
use crate::scan::{IgnoreRules, PATTERN_FILE_BYTES_MAX, PatternFile};
use crate::selection::list_directories;
use crate::state::{FileMode, FileState, Setting, Update};
use crate::tree::split_path;
use crate::{Workspace, platform};

pub const LOCKABLE_FILE: &str = ".deltastorelockable";

/// The rules of each directory, a parent before its children.
pub(super) struct LockableRules(Vec<(String, IgnoreRules<'static>)>);

impl LockableRules {
    fn parse(files: &[PatternFile]) -> Result<Self> {
        let parse_file = |PatternFile { prefix, content }: &PatternFile| {
            let describe_error =
                |error| Error::Workspace(format!("{prefix}{LOCKABLE_FILE}: {error}"));
            Ok((prefix.clone(), IgnoreRules::parse(content, prefix, None).map_err(describe_error)?))
        };
        files.iter().map(parse_file).collect::<Result<_>>().map(Self)
    }

    /// A pattern that matches the folded server `path` overrides one that matches a directory of it.
    fn matches_path(&self, path: &str) -> bool {
        let find_decision = |(path, is_directory): (&str, bool)| {
            let levels = self.0.iter().rev().filter(|(prefix, _)| path.starts_with(prefix));
            levels.filter_map(|(_, rules)| rules.match_path(path, is_directory)).next()
        };
        let directories = list_directories(path).rev().map(|directory| (directory, true));
        [(path, false)].into_iter().chain(directories).find_map(find_decision) == Some(true)
    }
}

fn read_pattern_file(path: &Path) -> io::Result<Vec<u8>> {
    let metadata = path.symlink_metadata()?;
    if !metadata.is_file() || metadata.len() > PATTERN_FILE_BYTES_MAX {
        let message =
            format!("it must be a regular file of at most {PATTERN_FILE_BYTES_MAX} bytes");
        return Err(io::Error::other(message));
    }
    fs::read(path)
}

impl Workspace {
    /// Fails if the working file at `location` is a `LOCKABLE_FILE` that others could not use.
    pub(super) fn check_pattern_file(&self, location: &str) -> Result<()> {
        if fold_path(split_path(location).1) != LOCKABLE_FILE {
            return Ok(());
        }
        let content = read_pattern_file(&self.tree.get_path(location));
        let rules = content.and_then(|content| IgnoreRules::parse(&content, "", None));
        rules.map(drop).map_err(|error| self.tree.describe_error(location, error))
    }

    fn list_pattern_files(&self) -> Result<Vec<PatternFile>> {
        let mut files = self.get_inherited_files()?.lockable_files;
        let mut locator = self.tree.create_locator();
        for key in self.state.find_range("").map(|index| self.state.get_key(index)) {
            if let Some(directory) = key.strip_suffix(LOCKABLE_FILE)
                && split_path(key).1 == LOCKABLE_FILE
                && let Some(location) = locator.find_file(key)?
            {
                let content = read_pattern_file(&self.tree.get_path(&location))
                    .map_err(|error| self.tree.describe_error(&location, error))?;
                files.push(PatternFile { prefix: fold_path(&self.prefix) + directory, content });
            }
        }
        files.sort();
        Ok(files)
    }

    pub(super) fn load_lockable_rules(&self) -> Result<LockableRules> {
        LockableRules::parse(&self.list_pattern_files()?)
    }

    pub(super) fn is_lockable(&self, rules: &LockableRules, key: &str) -> bool {
        !rules.0.is_empty() && rules.matches_path(&(fold_path(&self.prefix) + key))
    }

    /// Makes each lockable file of `keys` read-only, unless it is locked, open or unsaved. After a
    /// change of the patterns, it does that for all files. The permission is only a reminder to run
    /// `edit`, which reports invalid patterns, so only a failure to record the state is an error.
    pub(super) fn update_permissions<'a>(
        &mut self,
        keys: impl IntoIterator<Item = &'a str>,
    ) -> Result<()> {
        let applied: Vec<PatternFile> =
            self.state.get_setting(Setting::AppliedPatterns)?.unwrap_or_default();
        let Ok(current) = self.list_pattern_files() else { return Ok(()) };
        let [Ok(old_rules), Ok(rules)] =
            [&applied, &current].map(|files| LockableRules::parse(files))
        else {
            return Ok(());
        };
        let is_affected =
            |key: &&str| self.is_lockable(&rules, key) || self.is_lockable(&old_rules, key);
        let (mut update, locks) = (Update::default(), self.get_locks()?);
        let mut keys: Vec<&str> = keys.into_iter().filter(is_affected).collect();
        if current != applied {
            update.put_setting(Setting::AppliedPatterns, &current);
            keys = self
                .state
                .find_range("")
                .map(|index| self.state.get_key(index))
                .filter(is_affected)
                .collect();
        }
        let files =
            keys.iter().map(|key| self.state.find_file(key, key)).collect::<Result<Vec<_>>>()?;
        let locals = self.inspect_files(keys.iter().copied().zip(&files));
        for ((key, file), local) in keys.into_iter().zip(files).zip(locals) {
            let Ok(Some(local)) = local else { continue };
            let is_saved = !file.has_unsaved_work(Some(local.value));
            let is_read_only = is_saved
                && !file.is_open
                && !locks.holds_exclusive(key)
                && self.is_lockable(&rules, key);
            if let Ok(Some(stat)) = self.set_read_only(&local, is_read_only) {
                let is_valid =
                    is_saved && local.is_stat_reliable && stat.is_same_after_rename(&local.stat);
                update.put_file(key, &FileState { stat: is_valid.then_some(stat), ..file });
            }
        }
        self.state.commit_update(update)
    }

    /// Returns the new metadata, if the permission had to change.
    fn set_read_only(&self, local: &LocalFile, is_read_only: bool) -> io::Result<Option<FileStat>> {
        let path = self.tree.get_path(&local.location);
        if local.value.mode == FileMode::SymbolicLink
            || !platform::set_read_only(&path, is_read_only)?
        {
            return Ok(None);
        }
        Ok(Some(FileStat { is_unread: local.stat.is_unread, ..FileStat::from_path(&path)? }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_nearest_pattern_decides() {
        let files = [("game/", "\u{feff}*.PSD\r\n/Maps/\r\n!*.txt\r\n"), ("game/ui/", "!icon.psd")];
        let files =
            files.map(|(prefix, text)| PatternFile { prefix: prefix.into(), content: text.into() });
        let rules = LockableRules::parse(&files).unwrap();
        assert!(
            ["game/ui/a.psd", "game/icon.psd", "game/maps/x/a"]
                .iter()
                .all(|p| rules.matches_path(p))
        );
        let others = ["game/ui/icon.psd", "game/maps/a.txt", "game/ui/maps/a", "other/a.psd"];
        assert!(!others.iter().any(|path| rules.matches_path(path)));
    }
}
