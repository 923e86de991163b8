//! The parallel walk that finds every file whose metadata or spelling differs from the state.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use deltastore_client::{Activity, Error, FileStat, Result};
use deltastore_model::fold_path;
use deltastore_model::limits::PATH_BYTES_MAX;
use deltastore_scheduler::Phase;
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::commands::executor::added_files::{
    has_added_content, insert_additions, list_unscanned_additions,
};
use crate::commands::patterns::load_inherited_files;
use crate::names::{
    DIRECTORY_MARKER, IGNORE_FILE, LOST_AND_FOUND, STATE_DIRECTORY, check_portable_path,
    is_partial_download, is_reserved,
};
use crate::paths::{join_path, split_path};
use crate::plan::spelling::apply_local_spelling;
use crate::report::Failure;
use crate::selection::Selection;
use crate::state::file::{FileState, FileSummary};
use crate::state::pins::{Pin, Pins};
use crate::state::records::{FileRecord, RecordedDirectory};
use crate::state::setting;
use crate::state::setting::{Aliases, ObsoleteDirectories, PatternFile};
use crate::working_copy::ignore::{IgnoreRules, is_ignored, is_ignored_under};
use crate::working_copy::locator::{Locator, create_collision_error};
use crate::working_copy::{Entry, Kind};
use crate::workspace::Workspace;

/// The entries of one directory that a thread takes at a time, at least.
const ENTRY_COUNT_PER_TASK: usize = 64;
/// Starting the thread pool costs more than visiting this many entries.
const SERIAL_ENTRY_COUNT_MAX: usize = 512;
/// The same for hashing, where each file counts as `FILE_COST_BYTES` more than its size.
const SERIAL_HASH_BYTES_MAX: u64 = 2 << 20;
const FILE_COST_BYTES: u64 = 128 << 10;

/// A file that may be new, changed or deleted, or that has a mark.
pub struct Candidate {
    pub key: String,
    /// The recorded state, with any change of spelling applied as `mv` would record it.
    pub file: FileState,
    /// `None` if there is no working file.
    pub location: Option<String>,
    /// The size that the walk saw.
    pub size: Option<u64>,
}

#[derive(Default)]
pub struct Scan {
    /// In key order.
    pub candidates: Vec<Candidate>,
    pub failures: Vec<Failure>,
}

/// Maps `candidates` with `inspect`, which may hash their files.
pub fn map_candidates<T: Send>(
    candidates: &[Candidate],
    inspect: impl Fn(&Candidate) -> T + Send + Sync,
) -> Vec<T> {
    let costs = candidates.iter().map(|candidate| candidate.size.unwrap_or(0) + FILE_COST_BYTES);
    match candidates.len() > 1 && costs.sum::<u64>() > SERIAL_HASH_BYTES_MAX {
        true => candidates.par_iter().map(inspect).collect(),
        false => candidates.iter().map(inspect).collect(),
    }
}

/// The location of a directory, and a name in it.
pub type EntryName = (String, OsString);

/// The entries that no save stores.
#[derive(Default)]
pub struct Unversioned {
    /// The locations of the untracked files and of the outermost directories that are ignored.
    pub ignored: Vec<String>,
    /// The entries for `WorkingCopy::remove_entry`.
    pub unsupported: Vec<EntryName>,
    /// The recorded keys with several files. They are no candidates until only one is left.
    duplicated_keys: HashSet<String>,
}

/// What the walk has found of the `RecordedDirectory` of one key, which may have several locations.
struct Visit {
    /// For each of its files, whether there is a working file.
    is_seen: Vec<AtomicBool>,
    directory_keys: Vec<String>,
}

struct DirectoryScope<'a> {
    location: &'a str,
    key: &'a str,
    /// The files that the state has in the directory, in key order.
    records: &'a [FileRecord<'a>],
    visit: &'a Visit,
    rules: Option<&'a IgnoreRules<'a>>,
    /// If false, a selected file in this directory was selected by its own name.
    is_selected: bool,
}

impl DirectoryScope<'_> {
    /// Returns the index of `key` in `records`, and its summary.
    fn find_record(&self, key: &str) -> Result<Option<(usize, FileSummary<'_>)>> {
        let index = self.records.binary_search_by(|record| record.compare_key(key)).ok();
        index.map(|index| Ok((index, self.records[index].get_summary()?))).transpose()
    }
}

struct Scanner<'a> {
    workspace: &'a Workspace,
    selection: &'a Selection,
    /// The workspace's folded prefix. Ignore rules match folded server paths.
    prefix: String,
    inherited_files: Vec<PatternFile>,
    pins: Pins,
    /// The parsed `setting::PINNED_IGNORE_FILES`.
    pinned_rules: Vec<(Pin, Vec<(String, IgnoreRules<'a>)>)>,
    aliases: Aliases,
    obsolete_directories: ObsoleteDirectories,
    /// By the key of the directory.
    visits: Mutex<HashMap<String, Arc<Visit>>>,
    /// The entries that the walk has reached.
    entry_count: AtomicUsize,
    scan: Mutex<Scan>,
    /// Set for `scan_all_entries`.
    unversioned: Option<&'a Mutex<Unversioned>>,
}

fn check_encoding(name: &OsStr) -> Result<()> {
    let message = || format!("the name is not UTF-8; rename it or list it in {IGNORE_FILE}");
    name.to_str().map(drop).ok_or_else(|| Error::Workspace(message()))
}

fn parse_inherited_file<'a>(
    PatternFile { prefix, content }: &PatternFile,
    parent: Option<&'a IgnoreRules<'a>>,
) -> Result<IgnoreRules<'a>> {
    let describe_error = |error| Error::Workspace(format!("{prefix}{IGNORE_FILE}: {error}"));
    IgnoreRules::parse(content, prefix, parent).map_err(describe_error)
}

impl Scanner<'_> {
    /// Returns the metadata of `entry`, or `None` if it no longer exists.
    fn read_stat(&self, scope: &DirectoryScope, entry: &Entry) -> Result<Option<FileStat>> {
        match entry.kind {
            Kind::File => self.workspace.files.read_stat(scope.location, entry),
            _ => Err(Error::Workspace(format!(
                "a device, a socket or a pipe cannot be saved; list it in {IGNORE_FILE}"
            ))),
        }
    }

    fn read_rules<'a>(
        &self,
        location: &str,
        prefix: &str,
        parent: Option<&'a IgnoreRules<'a>>,
    ) -> Result<IgnoreRules<'a>> {
        let files = &self.workspace.files;
        IgnoreRules::parse(&files.read_file(location, u64::MAX)?, prefix, parent)
            .map_err(|error| files.describe_error(location, error))
    }

    fn add_failure(&self, location: &str, error: &Error) {
        self.scan.lock().failures.push(Failure::new(location, error));
    }

    /// Returns whether `key` is pinned to a tree that ignores it.
    fn is_ignored_by_pin(&self, scope: &DirectoryScope, key: &str, is_directory: bool) -> bool {
        self.pinned_rules.iter().any(|(pin, outer)| {
            self.pins.find_pin(key) == Some(pin)
                && is_ignored_under(outer, scope.rules, &[&self.prefix, key].concat(), is_directory)
        })
    }

    fn is_ignored_entry(&self, scope: &DirectoryScope, key: &str, kind: Kind) -> bool {
        let is_directory = kind == Kind::Directory;
        (scope.rules.is_some()
            && is_ignored(scope.rules, &[&self.prefix, key].concat(), is_directory))
            || self.is_ignored_by_pin(scope, key, is_directory)
    }

    /// Like `Locator::find_file`. For `scan_all_entries`, the files that differ only in case from the
    /// recorded one are unsupported entries instead of an error.
    fn find_only_file(
        &self,
        locator: &mut Locator,
        key: &str,
        is_ignored: impl Fn() -> bool,
    ) -> Result<Option<String>> {
        let mut locations = locator.find_locations(key, Kind::File)?;
        let Some(unversioned) = self.unversioned.filter(|_| locations.len() > 1) else {
            return locator.find_file(key);
        };
        let (path, mut unversioned) =
            (self.workspace.state.find_tracked_path(key)?, unversioned.lock());
        locations.sort_by_key(|location| Some(location) != path.as_ref());
        let is_first_visit = unversioned.duplicated_keys.insert(key.into());
        for location in locations.split_off(1).into_iter().filter(|_| is_first_visit) {
            let (directory, name) = split_path(&location);
            unversioned.unsupported.push((directory.into(), name.into()));
            unversioned.ignored.extend(is_ignored().then_some(location));
        }
        Ok(locations.pop())
    }

    /// Returns whether the entry `name`, whose key is `key`, is ignored, and records it if so.
    fn skip_ignored(&self, scope: &DirectoryScope, name: &str, key: &str, kind: Kind) -> bool {
        let is_ignored = self.is_ignored_entry(scope, key, kind);
        if let Some(unversioned) = self.unversioned.filter(|_| is_ignored) {
            unversioned.lock().ignored.push(join_path(scope.location, name));
        }
        is_ignored
    }

    /// Scans the workspace with `rules`, followed by those of `files` that are above its root.
    fn scan_root(&self, files: &[PatternFile], rules: Option<&IgnoreRules>) -> Result<()> {
        match files {
            [file, rest @ ..] if file.prefix.len() < self.prefix.len() => {
                self.scan_root(rest, Some(&parse_inherited_file(file, rules)?))
            }
            _ => self.scan_directory("", "", rules),
        }
    }

    fn scan_directory(&self, location: &str, key: &str, rules: Option<&IgnoreRules>) -> Result<()> {
        let (entries, key_prefix) =
            (self.workspace.files.list_directory(location)?, join_path(key, ""));
        Activity::Scanned(entries.len() as u64).notify_observer();
        if !location.is_empty() && entries.iter().any(|entry| entry.name == STATE_DIRECTORY) {
            return Ok(());
        }
        let ignore_file = entries.iter().find(|entry| entry.name.eq_ignore_ascii_case(IGNORE_FILE));
        let prefix = [&*self.prefix, &key_prefix].concat();
        let own_rules = ignore_file.map(|entry| {
            self.read_rules(&join_path(location, &entry.name.to_string_lossy()), &prefix, rules)
        });
        if let (Some(entry), Some(Err(_)), Some(unversioned)) =
            (ignore_file, &own_rules, self.unversioned)
            && entry.is_link
            && self.selection.contains(key)
            && self.workspace.state.find_tracked_path(&join_path(key, IGNORE_FILE))?.is_none()
        {
            unversioned.lock().unsupported.push((location.into(), entry.name.clone()));
        }
        let inherited_file = self.inherited_files.iter().find(|file| file.prefix == prefix);
        let own_rules =
            own_rules.or_else(|| Some(parse_inherited_file(inherited_file?, rules))).transpose()?;
        let RecordedDirectory { files, directory_keys } =
            self.workspace.state.list_directory(key)?;
        let is_seen = files.iter().map(|_| AtomicBool::new(false)).collect();
        let visit = Arc::new(Visit { is_seen, directory_keys });
        let visit = self.visits.lock().entry(key.into()).or_insert(visit).clone();
        let scope = DirectoryScope {
            location,
            key,
            records: &files,
            visit: &visit,
            rules: own_rules.as_ref().or(rules),
            is_selected: self.selection.contains(key),
        };
        self.scan_marker(&scope, &entries)?;
        self.scan_entries(&scope, entries);
        Ok(())
    }

    /// Visits the `DIRECTORY_MARKER` of a directory that is empty, or whose marker is tracked.
    fn scan_marker(&self, scope: &DirectoryScope, entries: &[Entry]) -> Result<()> {
        let is_new = entries.is_empty() && !self.obsolete_directories.contains(scope.key);
        let marker = scope.find_record(&join_path(scope.key, DIRECTORY_MARKER))?;
        if (is_new || marker.is_some_and(|(_, summary)| summary.is_tracked))
            && entries.iter().all(|entry| entry.name != DIRECTORY_MARKER)
        {
            self.scan_file(scope, DIRECTORY_MARKER.as_ref(), None)?;
        }
        Ok(())
    }

    fn scan_entries(&self, scope: &DirectoryScope, mut entries: Vec<Entry>) {
        let report_result = |name: &OsStr, result: Result<()>| {
            if let Err(error) = result {
                self.add_failure(&join_path(scope.location, &name.to_string_lossy()), &error);
            }
        };
        if !scope.is_selected {
            entries.retain(|entry| {
                let name = fold_path(&entry.name.to_string_lossy());
                self.selection.intersects(&join_path(scope.key, &name))
            });
        }
        let entry_count = self.entry_count.fetch_add(entries.len(), Ordering::Relaxed);
        let is_parallel = entry_count + entries.len() > SERIAL_ENTRY_COUNT_MAX;
        let (directories, files): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| entry.kind == Kind::Directory);
        let scan_file = |entry: Entry| {
            report_result(&entry.name, self.scan_file(scope, &entry.name, Some(&entry)))
        };
        match is_parallel {
            true => files.into_par_iter().with_min_len(ENTRY_COUNT_PER_TASK).for_each(scan_file),
            false => files.into_iter().for_each(scan_file),
        }
        // An entry holds its directory open, so subdirectories are queued by name alone.
        let names: Vec<_> = directories.into_iter().map(|entry| entry.name).collect();
        let scan_name = |name: &OsString| report_result(name, self.scan_subdirectory(scope, name));
        let mut remaining = names.as_slice();
        while self.entry_count.load(Ordering::Relaxed) <= SERIAL_ENTRY_COUNT_MAX
            && let Some(name) = remaining.split_off_first()
        {
            scan_name(name);
        }
        if !remaining.is_empty() {
            remaining.par_iter().for_each(scan_name);
        }
    }

    fn scan_subdirectory(&self, scope: &DirectoryScope, name: &OsStr) -> Result<()> {
        let text = name.to_string_lossy();
        let key = join_path(scope.key, &fold_path(&text));
        if is_reserved(split_path(&key).1)
            || !self.selection.intersects(&key)
            || self.skip_ignored(scope, &text, &key, Kind::Directory)
            || (name == LOST_AND_FOUND
                && self.workspace.files.is_root_or_mount_point(scope.location))
        {
            return Ok(());
        }
        check_encoding(name)?;
        let location = join_path(scope.location, &text);
        // This also bounds the recursion.
        if location.len() > PATH_BYTES_MAX {
            return Err(Error::Workspace(format!(
                "the path has more than {PATH_BYTES_MAX} bytes; remove the directory or list it in \
                 {IGNORE_FILE}"
            )));
        }
        self.scan_directory(&location, &key, scope.rules)
    }

    /// Visits the file `name`. A directory's marker has no `entry`.
    fn scan_file(&self, scope: &DirectoryScope, name: &OsStr, entry: Option<&Entry>) -> Result<()> {
        let (state, text) = (&self.workspace.state, name.to_string_lossy());
        let key = join_path(scope.key, &fold_path(&text));
        if is_reserved(split_path(&key).1) || !(scope.is_selected || self.selection.contains(&key))
        {
            return Ok(());
        }
        let (index, summary) = scope.find_record(&key)?.unzip();
        let get_location = || join_path(scope.location, &text);
        let is_tracked = summary.is_some_and(|summary| summary.is_tracked);
        if !is_tracked && entry.is_some() && self.skip_ignored(scope, &text, &key, Kind::File) {
            return Ok(());
        }
        if let Some(unversioned) = self.unversioned {
            if name.to_str().is_none() || entry.is_some_and(|entry| entry.kind == Kind::Special) {
                unversioned.lock().unsupported.push((scope.location.into(), name.into()));
                return Ok(());
            }
        } else if !is_tracked {
            if is_partial_download(&text) {
                return Ok(());
            }
            check_encoding(name)?;
            self.workspace.prefix.get_server_path(&get_location())?;
            check_portable_path(&get_location())?;
        }
        let Some(stat) =
            entry.map_or(Ok(Some(FileStat::default())), |entry| self.read_stat(scope, entry))?
        else {
            return Ok(());
        };
        if index.is_some_and(|index| scope.visit.is_seen[index].swap(true, Ordering::Relaxed)) {
            let is_ignored = || self.is_ignored_entry(scope, &key, Kind::File);
            let locator = &mut Locator::new(&*self.workspace.files);
            return self.find_only_file(locator, &key, is_ignored).map(drop);
        }
        let is_unchanged = |summary: FileSummary| {
            !summary.is_marked
                && summary.stat == Some(stat)
                && split_path(summary.path) == (scope.location, &text)
                && entry.is_none_or(|entry| entry.has_change_time)
                && !self.workspace.files.may_hide_write(scope.location, &text)
        };
        if scope.is_selected && summary.is_some_and(is_unchanged) {
            return Ok(());
        }
        let location = get_location();
        let mut file = state.find_file(&key, &location)?;
        apply_local_spelling(&self.workspace.prefix, &mut file, &location, &self.aliases)?;
        // A file that the user names is hashed, whatever its metadata says.
        file.stat = file.stat.filter(|_| scope.is_selected);
        // The size of a symbolic link is not that of its target on every platform.
        let is_link = entry.is_some_and(|entry| entry.is_link);
        let size = (!is_link).then_some(stat.size);
        self.scan.lock().candidates.push(Candidate { key, file, location: Some(location), size });
        Ok(())
    }

    /// Adds the files below `directory_key` that the walk did not see: deleted, or inside an ignored
    /// directory.
    fn add_unseen_files(&self, locator: &mut Locator, directory_key: &str) -> Result<()> {
        let (state, visit) = (&self.workspace.state, self.visits.lock().remove(directory_key));
        let Some(Visit { is_seen, directory_keys }) = visit.as_deref() else {
            let selected = self.selection.intersect(&Selection::from_iter([directory_key.into()]));
            return state.iterate_selection(&selected).try_for_each(|record| match record? {
                record if record.get_key() == directory_key => Ok(()),
                record => self.add_unseen_file(locator, &record),
            });
        };
        let is_unseen = |is_seen: &AtomicBool| !is_seen.load(Ordering::Relaxed);
        if is_seen.iter().any(is_unseen) {
            for (record, is_seen) in state.list_directory(directory_key)?.files.iter().zip(is_seen)
            {
                if is_unseen(is_seen) && self.selection.contains(record.get_key()) {
                    self.add_unseen_file(locator, record)?;
                }
            }
        }
        let mut selected_keys = directory_keys.iter().filter(|key| self.selection.intersects(key));
        selected_keys.try_for_each(|key| self.add_unseen_files(locator, key))
    }

    /// Adds the new files that the walk has ignored, and that have the content which a command wrote.
    fn add_ignored_additions(&self) -> Result<()> {
        let candidates = &mut self.scan.lock().candidates;
        let (mut additions, added_files) =
            list_unscanned_additions(self.workspace, self.selection, candidates)?;
        additions.retain(|addition| has_added_content(self.workspace, &added_files, addition));
        let found_keys = HashSet::<_>::from_iter(additions.iter().map(|found| found.key.clone()));
        insert_additions(candidates, additions);
        if let Some(unversioned) = self.unversioned.filter(|_| !found_keys.is_empty()) {
            unversioned.lock().ignored.retain(|path| !found_keys.contains(&fold_path(path)));
        }
        Ok(())
    }

    /// A file in an unreadable directory or in another workspace is a failure, never a deletion.
    fn add_unseen_file(&self, locator: &mut Locator, record: &FileRecord) -> Result<()> {
        let (key, summary) = (record.get_key(), record.get_summary()?);
        let location = match summary {
            FileSummary { is_tracked: true, .. } => self.find_only_file(locator, key, || true),
            FileSummary { is_marked: true, .. } => Ok(None),
            _ => return Ok(()),
        };
        match location {
            Ok(location) => {
                let (key, file) = record.to_entry()?;
                self.scan.lock().candidates.push(Candidate { key, file, location, size: None });
            }
            Err(error) => self.add_failure(summary.path, &error),
        }
        Ok(())
    }
}

pub fn scan_files(workspace: &Workspace, selection: &Selection) -> Result<Scan> {
    run_scanner(workspace, selection, None)
}

/// Like `scan_files`, for a command that saves nothing: a new file whose name `save` would refuse is
/// a candidate like any other.
pub fn scan_all_entries(
    workspace: &Workspace,
    selection: &Selection,
) -> Result<(Scan, Unversioned)> {
    let unversioned = Mutex::default();
    let mut scan = run_scanner(workspace, selection, Some(&unversioned))?;
    let unversioned: Unversioned = unversioned.into_inner();
    scan.candidates.retain(|candidate| !unversioned.duplicated_keys.contains(&candidate.key));
    Ok((scan, unversioned))
}

fn run_scanner(
    workspace: &Workspace,
    selection: &Selection,
    unversioned: Option<&Mutex<Unversioned>>,
) -> Result<Scan> {
    let (state, _phase) = (&workspace.state, Phase::start("scan", String::new));
    let mut inherited_files = load_inherited_files(workspace)?.ignore_files;
    inherited_files.extend(state.get_or_default(setting::RETAINED_IGNORE_FILES)?);
    let (pins, mut pinned_rules) = (state.get_pins()?, Vec::new());
    let pinned_files = state.get_or_default(setting::PINNED_IGNORE_FILES)?;
    for (pin, files) in pinned_files.into_iter().filter(|(pin, _)| pins.has_pin(pin)) {
        let parse_file = |file| parse_inherited_file(&file, None).map(|rules| (file.prefix, rules));
        pinned_rules.push((pin, files.into_iter().map(parse_file).collect::<Result<_>>()?));
    }
    let scanner = Scanner {
        workspace,
        selection,
        prefix: fold_path(workspace.prefix.as_str()),
        inherited_files,
        pins,
        pinned_rules,
        aliases: state.get_or_default(setting::ALIASES)?,
        obsolete_directories: state.get_or_default(setting::OBSOLETE_DIRECTORIES)?,
        visits: Mutex::default(),
        entry_count: AtomicUsize::new(0),
        scan: Mutex::default(),
        unversioned,
    };
    scanner.scan_root(&scanner.inherited_files, None)?;
    let locator = &mut Locator::new(&*workspace.files);
    scanner.add_unseen_files(locator, "")?;
    scanner.add_ignored_additions()?;
    let mut scan = scanner.scan.into_inner();
    scan.candidates.par_sort_unstable_by(|left, right| left.key.cmp(&right.key));
    scan.candidates.dedup_by(|second, first| {
        if first.key != second.key {
            return false;
        }
        if let Some(unversioned) = unversioned.filter(|_| !second.file.is_tracked())
            && let Some((directory, name)) = second.location.as_deref().map(split_path)
        {
            unversioned.lock().unsupported.push((directory.into(), name.into()));
        } else {
            let error = create_collision_error([&first.file.path, &second.file.path]);
            scan.failures.push(Failure::new(&second.file.path, &error));
        }
        true
    });
    scan.failures.sort();
    Ok(scan)
}
