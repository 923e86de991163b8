//! The rules that hold after each command, and at the end.

use std::collections::{BTreeMap, BTreeSet};

use deltastore_client::{Lock, Version};
use deltastore_model::ContentHash;
use deltastore_model::api::TagEntry;
use deltastore_workspace::commands::{self, StalePolicy, SyncOptions, SyncTarget};
use deltastore_workspace::{
    Conflict, DIRECTORY_MARKER, Depot, LockReport, SaveReport, Selection, StatusReport, SyncReport,
    Workspace,
};

use crate::faults::Fault;
use crate::files::Contents;
use crate::steps::MARKER_STARTS;
use crate::user::User;
use crate::{IDENTITIES, Model, PREFIXES};

/// Stands for a conflict marker in the base section of a merge whose common ancestors overlap.
const BASE_MARKER: &str = "------- overlap of common ancestors";

/// What a command may do to the working files, even if it is killed.
#[derive(Clone, Copy, PartialEq)]
pub enum Effect {
    /// Each content stays, under exactly one name.
    KeepsFiles,
    /// It replaces only saved contents, and makes no unsaved work.
    Syncs,
    /// It replaces only contents whose lines are saved, or stay in the working files.
    Merges,
    /// It drops unsaved work, and makes none.
    Reverts,
    Discards,
}

pub struct Snapshot {
    pub contents: Contents,
    unsaved_paths: BTreeSet<String>,
    /// By key, the hashes of a pending save that may arrive after later edits.
    late_hashes: BTreeMap<String, Option<ContentHash>>,
}

pub fn get_identity(path: &str) -> &'static str {
    IDENTITIES.into_iter().find(|identity| path.ends_with(identity)).unwrap()
}

pub fn is_lockable(path: &str) -> bool {
    path.ends_with(".map")
}

fn sort_texts(contents: &Contents) -> Vec<&String> {
    let mut texts = Vec::from_iter(contents.values());
    texts.sort();
    texts
}

impl Model {
    pub fn take_snapshot(&self, user: &User) -> Snapshot {
        let status = user.get_status();
        let store = self.store.borrow();
        let delayed = store.late_hashes.get(user.name).filter(|_| status.pending_save.is_some());
        let late_hashes = delayed
            .into_iter()
            .flatten()
            .map(|(path, hash)| (path[user.prefix.len()..].to_owned(), *hash))
            .collect();
        let paths = status.files.into_iter().map(|file| file.path.to_lowercase());
        let unsaved_paths = paths.filter(|path| !path.ends_with(DIRECTORY_MARKER)).collect();
        Snapshot { contents: user.files.read_folded_contents(), unsaved_paths, late_hashes }
    }

    pub fn is_stored(&self, text: &str) -> bool {
        self.store.borrow().contents.contains_key(&ContentHash::compute(text.as_bytes()))
    }

    fn is_line_kept(&self, contents: &Contents, line: &str) -> bool {
        let has_line =
            |text: &[u8]| text.split(|&byte| byte == b'\n').any(|l| l == line.as_bytes());
        MARKER_STARTS.iter().any(|start| line.starts_with(start))
            || line == BASE_MARKER
            || contents.values().any(|text| has_line(text.as_bytes()))
            || self.store.borrow().contents.values().any(|text| has_line(text))
    }

    pub fn check_effect(&self, user: &User, before: &Snapshot, effect: Effect, fault: Fault) {
        let after = self.take_snapshot(user);
        if effect == Effect::KeepsFiles {
            assert_eq!(sort_texts(&after.contents), sort_texts(&before.contents));
        }
        if matches!(effect, Effect::Syncs | Effect::Reverts) {
            for path in after.unsaved_paths.difference(&before.unsaved_paths) {
                // Once a late save is recorded, what the user has changed back since is an edit of it.
                let text = before.contents.get(path);
                let hash = text.map(|text| ContentHash::compute(text.as_bytes()));
                let is_edit_of_late_save =
                    before.late_hashes.get(path).is_some_and(|late| *late != hash)
                        && after.late_hashes.is_empty()
                        && after.contents.get(path) == text;
                assert!(is_edit_of_late_save, "{path} is unsaved");
            }
        }
        for (path, text) in
            before.contents.iter().filter(|_| !matches!(effect, Effect::Reverts | Effect::Discards))
        {
            let is_kept = after.contents.values().any(|kept| kept == text) || self.is_stored(text);
            let is_merged = effect == Effect::Merges
                && text.lines().all(|line| self.is_line_kept(&after.contents, line));
            assert!(is_kept || is_merged, "{path} lost its content under {fault:?}");
        }
        let (store, status) = (self.store.borrow(), user.get_status());
        if self.uses_other_programs {
            self.check_heads();
        }
        // An abandoned save ends the locks that could not be renewed.
        let may_lack_locks =
            status.pending_save.is_some() || store.refused_users.contains(user.name);
        for path in status.locked.iter().filter(|_| !may_lack_locks) {
            assert!(self.holds_lock(user, path), "the lock of {path} has ended");
        }
        for (path, heads) in
            store.read_tree("", store.get_last_number()).iter().filter(|_| self.is_lossless)
        {
            assert!(
                !is_lockable(path) || heads.iter().all(|head| head.hash == heads[0].hash),
                "{path} has a conflict despite its locks"
            );
        }
    }

    /// No head has conflict markers, and each line that is not undone is in a head or a working file.
    fn check_heads(&self) {
        let store = self.store.borrow();
        let heads = store.read_tree(PREFIXES[0], store.get_last_number()).into_values().flatten();
        let text = String::from_iter(heads.filter_map(|head| Some(self.read_text(head.hash?))));
        assert!(!text.contains(MARKER_STARTS[0]), "a head has conflict markers");
        let files = Vec::from_iter(
            self.users.iter().flat_map(|user| user.files.read_contents().into_values()),
        );
        for line in self.written_lines.iter().filter(|line| !text.contains(*line)) {
            assert!(files.iter().any(|text| text.contains(line)), "line={line} is lost");
        }
    }

    fn holds_lock(&self, user: &User, path: &str) -> bool {
        let path = format!("{}{path}", user.prefix).to_lowercase();
        let is_own = |lock: &Lock| {
            !lock.shared && *lock.user == *user.name && lock.path.get_folded() == path
        };
        self.store.borrow().locks.iter().any(is_own)
    }

    fn read_text(&self, hash: ContentHash) -> String {
        String::from_utf8(self.store.borrow().contents[&hash].to_vec()).unwrap()
    }

    fn read_tag(&self, user: &User, index: usize) -> Contents {
        let convert = |entry: &TagEntry| {
            Some((
                entry.path.get_folded().strip_prefix(user.prefix)?.into(),
                self.read_text(entry.hash),
            ))
        };
        self.store.borrow().tags[index].entries.iter().filter_map(convert).collect()
    }

    /// The last tag has each working file without unsaved work.
    pub fn check_tag(&self, user: &User) {
        let Snapshot { mut contents, unsaved_paths, .. } = self.take_snapshot(user);
        let mut tagged = self.read_tag(user, self.store.borrow().tags.len() - 1);
        for files in [&mut contents, &mut tagged] {
            files.retain(|path, _| {
                !unsaved_paths.contains(path) && !path.ends_with(DIRECTORY_MARKER)
            });
        }
        assert_eq!(tagged, contents);
    }

    pub fn record_conflicts(&mut self, conflicts: &[Conflict]) {
        let has_deletion = |conflict: &&Conflict| conflict.heads.iter().any(|head| head.deleted);
        let paths = conflicts.iter().filter(has_deletion).map(|conflict| &conflict.path);
        self.shown_renames
            .extend(paths.filter(|path| path.contains(".txt")).map(|p| get_identity(p)));
    }

    /// A suspicion stores nothing, and only the user's decision makes it a second head.
    pub fn check_stale_edits(
        &mut self,
        before: &StatusReport,
        report: &SaveReport,
        policy: StalePolicy,
    ) {
        assert!(report.stale.is_empty() || policy == StalePolicy::Conflict);
        if before.pending_save.is_none() {
            assert!(report.suspected.is_empty() || report.changes.is_empty());
        }
        for (name, count) in [("stale", report.stale.len()), ("suspected", report.suspected.len())]
        {
            *self.success_counts.entry(name.into()).or_default() += count;
        }
    }

    pub fn check_save(&self, user: &User, report: &SaveReport) {
        if report.failures.is_empty()
            && report.suspected.is_empty()
            && report.overlapping.is_empty()
            && !report.refused.iter().any(|refusal| refusal.message.contains("--trust-parents"))
            && report.interruption.is_none()
        {
            let status = user.get_status();
            assert!(
                status.files.iter().all(|file| status.excluded.contains(&file.path)),
                "{:?} are unsaved",
                status.files
            );
            let is_excluded = |path: &String| {
                status.excluded.iter().any(|other| other.eq_ignore_ascii_case(path))
            };
            assert!(
                user.files
                    .read_contents()
                    .iter()
                    .all(|(path, text)| self.is_stored(text) || is_excluded(path))
            );
        }
    }

    pub fn check_edit(&self, user: &User, path: &str, before: &Snapshot, report: &LockReport) {
        let key = path.to_lowercase();
        let is_replaced = user.files.read_folded_contents().get(&key) != before.contents.get(&key);
        let is_respelled = !user.files.read_contents().contains_key(path);
        let is_reported = report.updated.iter().any(|updated| updated.to_lowercase() == key);
        assert!(is_reported == is_replaced || (is_reported && is_respelled));
        if is_lockable(path) && !report.open.is_empty() {
            assert!(self.holds_lock(user, path) && !user.files.is_read_only(path));
        }
    }

    /// With status 0, each file that is neither unsaved nor open is that of the target.
    pub fn check_sync(
        &self,
        user: &User,
        options: &SyncOptions,
        report: &SyncReport,
        start_number: u64,
    ) {
        if report.needs_decision(options.on_conflict) || !report.failures.is_empty() {
            return;
        }
        let (store, status) = (self.store.borrow(), user.get_status());
        let read_tree = |number| {
            let convert = |(path, heads): (String, Vec<Version>)| {
                Some((path[user.prefix.len()..].to_owned(), self.read_text(heads[0].hash?)))
            };
            store.read_tree(user.prefix, number).into_iter().filter_map(convert).collect()
        };
        let mut expected: Contents = match &options.target {
            SyncTarget::Heads if start_number == store.get_last_number() => read_tree(start_number),
            // A late save has arrived during the sync, before or after it read the heads.
            SyncTarget::Heads => read_tree(report.number.number.unwrap().max(start_number)),
            SyncTarget::Tag(name) => {
                let index = name.parse::<usize>().unwrap();
                assert!(!store.tags[index].tag.is_partial || !status.included.is_empty());
                self.read_tag(user, index)
            }
            _ => read_tree(report.number.number.unwrap()),
        };
        let is_included = |path: &String| status.included.is_empty() || path.starts_with("art/");
        expected.retain(|path, _| is_included(path) && !path.ends_with(DIRECTORY_MARKER));
        let mut actual = user.files.read_folded_contents();
        for path in status.files.iter().map(|file| &file.path).chain(&status.open) {
            assert!(
                !options.is_exact || status.open.contains(path) || path == DIRECTORY_MARKER,
                "{path} survived --exact"
            );
            actual.remove(&path.to_lowercase());
            expected.remove(&path.to_lowercase());
        }
        assert_eq!(actual, expected);
    }

    /// No rename, merge or interruption gives a file a second id.
    pub fn check_file_ids(&self) {
        let store = self.store.borrow();
        let mut identities = BTreeMap::new();
        for Version { path, file_id, .. } in store.changes.iter().flatten().filter(|v| !v.deleted) {
            let identity = IDENTITIES.into_iter().find(|name| path.get_folded().ends_with(name));
            let first = *identities.entry(*file_id).or_insert(identity);
            assert_eq!(identity, first, "path={path:?} has the id of another file");
        }
        for version in store.changes[PREFIXES.len()..].iter().flatten().filter(|v| v.size > 0) {
            assert_ne!(version.file_id, version.id.into(), "path={:?} has a new id", version.path);
        }
    }

    /// Without further faults, the commands that the hints name lead to one tree.
    pub async fn check_convergence(&mut self) {
        self.has_faults = false;
        self.store.borrow_mut().late_save = None;
        self.store.borrow_mut().end_faults();
        let users = self.users[..2].to_vec();
        let mut stable_count = 0;
        for user in users.iter().cycle().take(20) {
            let number = self.store.borrow().get_last_number();
            self.sync_files(
                user,
                SyncOptions { included: Some(Selection::select_all()), ..Default::default() },
            )
            .await;
            self.decide_overlaps(user);
            self.save_files(user, Selection::select_all(), false).await;
            let locks = self.store.borrow().locks.clone();
            let is_free = |path: &&str| {
                locks.iter().all(|lock| {
                    lock.shared || *lock.user == *user.name || lock.path.as_str() != *path
                })
            };
            let own_paths =
                locks.iter().filter(|lock| *lock.user == *user.name).map(|lock| lock.path.as_str());
            let paths = Vec::from_iter(
                own_paths.filter(is_free).map(|path| path[user.prefix.len()..].to_owned()),
            );
            let release = async |workspace: &mut Workspace, depot: &Depot<'_>| {
                commands::close_paths(workspace, Some(depot), &[]).await?;
                if !paths.is_empty() {
                    commands::unlock_paths(workspace, depot, &paths, true).await?;
                }
                Ok(())
            };
            self.run_command(user, ("release".into(), Effect::KeepsFiles), release).await;
            // The second time stores what the user decided about overlapping edits.
            for _ in 0..2 {
                self.resolve_conflicts(user).await;
            }
            let status = user.get_status();
            let is_stable = status.files.is_empty()
                && status.conflicts.is_empty()
                && status.outdated.is_empty()
                && number == self.store.borrow().get_last_number();
            stable_count = if is_stable { stable_count + 1 } else { 0 };
            if stable_count == users.len() {
                break;
            }
        }
        assert_eq!(stable_count, users.len(), "the workspaces keep a conflict or unsaved work");
        let contents = users[0].files.read_contents();
        assert_eq!(contents, users[1].files.read_contents());
        assert!(
            self.store
                .borrow()
                .locks
                .iter()
                .all(|lock| !lock.path.as_str().starts_with(PREFIXES[0])),
            "a lock remains"
        );
        if self.is_lossless {
            for identity in IDENTITIES.into_iter().filter(|_| !self.uses_other_programs) {
                let name_count = contents.keys().filter(|path| path.ends_with(identity)).count();
                let may_fork = !is_lockable(identity) && self.shown_renames.contains(identity);
                assert!(
                    name_count == 1 || (name_count > 1 && may_fork),
                    "{identity} has {name_count} names"
                );
            }
            let lost_lines = Vec::from_iter(
                self.written_lines
                    .iter()
                    .filter(|line| contents.values().all(|text| !text.contains(*line))),
            );
            assert!(lost_lines.is_empty(), "lost_lines={lost_lines:?}");
            for line in &self.undone_lines {
                // Of a file with several names, the undo has changed only one.
                let is_undone = |path: &String| {
                    let mut names =
                        contents.iter().filter(|(n, _)| n.ends_with(get_identity(path)));
                    names.any(|(_, text)| !text.contains(line))
                };
                let has_line =
                    contents.iter().any(|(path, text)| text.contains(line) && !is_undone(path));
                assert!(!has_line, "the undone line={line} is back");
            }
        }
    }
}
