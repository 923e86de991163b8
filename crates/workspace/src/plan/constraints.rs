//! What includes, pins and locks allow a command to change.

use std::collections::{BTreeMap, HashSet};

use deltastore_client::{Error, Result};
use deltastore_model::fold_path;

use crate::names::{LOCKABLE_FILE, is_marker};
use crate::paths::{list_directories, quote_argument, split_path};
use crate::plan::{Plan, Write};
use crate::prefix::Prefix;
use crate::selection::Selection;
use crate::state::State;
use crate::state::locks::HeldLocks;
use crate::state::pins::Pins;
use crate::state::setting::PatternFile;
use crate::working_copy::ignore::IgnoreRules;

/// The spellings of files, by key.
pub type PathsByKey = BTreeMap<String, String>;

/// The rules of each directory, a parent before its children.
pub struct LockableRules(Vec<(String, IgnoreRules<'static>)>);

impl LockableRules {
    pub fn parse(files: &[PatternFile]) -> Result<Self> {
        let parse_file = |PatternFile { prefix, content }: &PatternFile| {
            let describe_error =
                |error| Error::Workspace(format!("{prefix}{LOCKABLE_FILE}: {error}"));
            Ok((prefix.clone(), IgnoreRules::parse(content, prefix, None).map_err(describe_error)?))
        };
        files.iter().map(parse_file).collect::<Result<_>>().map(Self)
    }

    /// Like `parse`, where an invalid file has no patterns.
    pub fn parse_valid(files: &[PatternFile]) -> Self {
        let parse_file = |PatternFile { prefix, content }: &PatternFile| {
            Some((prefix.clone(), IgnoreRules::parse(content, prefix, None).ok()?))
        };
        Self(files.iter().filter_map(parse_file).collect())
    }

    pub(crate) fn is_lockable(&self, prefix: &Prefix, key: &str) -> bool {
        !self.0.is_empty()
            && !is_marker(key)
            && self.matches_path(&(fold_path(prefix.as_str()) + key))
    }

    /// A pattern that matches the folded server `path` overrides one that matches a directory of it.
    pub fn matches_path(&self, path: &str) -> bool {
        let find_decision = |(path, is_directory): (&str, bool)| {
            let levels = self.0.iter().rev().filter(|(prefix, _)| path.starts_with(prefix));
            levels.filter_map(|(_, rules)| rules.match_path(path, is_directory)).next()
        };
        let directories = list_directories(path).rev().map(|directory| (directory, true));
        [(path, false)].into_iter().chain(directories).find_map(find_decision) == Some(true)
    }
}

/// The locks that a plan needs, and those that it makes useless.
#[derive(Default)]
pub struct LockChanges {
    pub needed: PathsByKey,
    /// Needed too, and held already.
    pub held: PathsByKey,
    pub obsolete: Vec<String>,
}

pub struct Constraints {
    pub prefix: Prefix,
    pub included: Selection,
    pub pins: Pins,
    pub locks: HeldLocks,
    pub rules: LockableRules,
}

impl Constraints {
    pub fn is_lockable(&self, key: &str) -> bool {
        self.rules.is_lockable(&self.prefix, key)
    }

    /// Adds the lock of a file that is about to change. A held one is not checked while the file is pinned.
    pub fn add_lock(&self, changes: &mut LockChanges, key: &str, path: &str) {
        if !self.locks.holds_exclusive(key) {
            changes.needed.insert(key.into(), path.into());
        } else if self.pins.find_pin(key).is_none() {
            changes.held.insert(key.into(), path.into());
        }
    }

    /// Adds the locks of the files in `state` whose spellings differ from the last name of `path`.
    pub fn add_spelling_locks(
        &self,
        changes: &mut LockChanges,
        state: &State,
        path: &str,
    ) -> Result<()> {
        let (key, depth, name) = (fold_path(path), path.matches('/').count(), split_path(path).1);
        let nested_keys = state.list_keys(&format!("{key}/"))?;
        for key in [&key].into_iter().chain(&nested_keys).filter(|key| self.is_lockable(key)) {
            let file = state.find_file(key, key)?;
            if file.is_tracked()
                && !file.is_removed
                && file.path.split('/').nth(depth) != Some(name)
            {
                self.add_lock(changes, key, &file.path);
            }
        }
        Ok(())
    }

    /// Checks a plan that makes unsaved work, and returns the locks that go with it.
    pub fn admit_plan(&self, plan: &Plan) -> Result<LockChanges> {
        let (mut changes, mut keys) = (LockChanges::default(), HashSet::new());
        for Write { key, file, target, value, renamed_from, .. } in &plan.writes {
            if !keys.insert(key) {
                let message =
                    format!("path={:?} would get two contents; nothing was changed", target.path);
                return Err(Error::Workspace(message));
            }
            if value.is_some() || file.get_base_value().is_some() {
                check_included(&self.included, key, &target.path)?;
            }
            let has_moved_lock =
                renamed_from.is_some_and(|old| self.locks.holds_exclusive(&plan.writes[old].key));
            if value.is_none() && file.get_base_value().is_none() {
                changes.obsolete.push(key.clone());
            } else if has_moved_lock
                || (self.is_lockable(key) && (file.is_tracked() || target.is_tracked()))
            {
                self.add_lock(&mut changes, key, &target.path);
            }
        }
        Ok(changes)
    }
}

pub fn check_included(included: &Selection, key: &str, path: &str) -> Result<()> {
    match included.contains(key) {
        true => Ok(()),
        false => Err(Error::Workspace(format!(
            "this workspace does not include path={path:?}; add its directory with `deltastore sync --include`"
        ))),
    }
}

/// Fails if one of `files` is pinned: the holder of its lock must have the latest version.
pub fn check_pinned_locks(pins: &Pins, files: &PathsByKey) -> Result<()> {
    match files.iter().find_map(|(key, path)| Some((path, pins.find_pin(key)?))) {
        Some((path, pin)) => Err(Error::Workspace(format!(
            "path={path:?} is pinned to `{pin}`; run `deltastore sync` before you lock it"
        ))),
        None => Ok(()),
    }
}

pub fn check_unpinned<'a>(
    prefix: &Prefix,
    pins: &Pins,
    mut keys: impl Iterator<Item = &'a str>,
) -> Result<()> {
    let Some((path, pin)) = keys.find_map(|key| Some((key, pins.find_pin(key)?))) else {
        return Ok(());
    };
    let source = quote_argument(prefix.as_str().trim_end_matches('/'));
    Err(Error::Workspace(format!(
        "nothing was saved, because path={path:?} is pinned to `{pin}`; to change that tree, \
         run `deltastore branch create {source} DESTINATION {pin}` and clone DESTINATION; to \
         change the current one, run `deltastore sync` first, which keeps your edits"
    )))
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
