//! The rules that hold after each command, and at the end.

use std::collections::BTreeSet;

use deltastore_model::ContentHash;
use deltastore_workspace::commands::{self, SyncOptions, SyncTarget};
use deltastore_workspace::{
    DIRECTORY_MARKER, Depot, LockReport, SaveReport, Selection, SyncReport, Workspace,
};

use crate::faults::Fault;
use crate::files::Contents;
use crate::steps::MARKER_STARTS;
use crate::user::User;
use crate::{IDENTITIES, Model, PREFIXES};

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
        let paths = user.get_status().files.into_iter().map(|file| file.path);
        let unsaved_paths = paths.filter(|path| !path.ends_with(DIRECTORY_MARKER)).collect();
        Snapshot { contents: user.files.read_contents(), unsaved_paths }
    }

    fn is_stored(&self, text: &str) -> bool {
        self.store.borrow().contents.contains_key(&ContentHash::compute(text.as_bytes()))
    }

    fn is_line_kept(&self, contents: &Contents, line: &str) -> bool {
        let has_line =
            |text: &[u8]| text.split(|&byte| byte == b'\n').any(|l| l == line.as_bytes());
        MARKER_STARTS.iter().any(|start| line.starts_with(start))
            || contents.values().any(|text| has_line(text.as_bytes()))
            || self.store.borrow().contents.values().any(|text| has_line(text))
    }

    pub fn check_effect(&self, user: &User, before: &Snapshot, effect: Effect, fault: Fault) {
        let after = self.take_snapshot(user);
        if effect == Effect::KeepsFiles {
            assert_eq!(sort_texts(&after.contents), sort_texts(&before.contents));
        }
        if matches!(effect, Effect::Syncs | Effect::Reverts) {
            assert!(
                after.unsaved_paths.is_subset(&before.unsaved_paths),
                "{:?} are unsaved",
                after.unsaved_paths
            );
        }
        for (path, text) in
            before.contents.iter().filter(|_| !matches!(effect, Effect::Reverts | Effect::Discards))
        {
            let is_kept = after.contents.values().any(|kept| kept == text) || self.is_stored(text);
            let is_merged = effect == Effect::Merges
                && text.lines().all(|line| self.is_line_kept(&after.contents, line));
            assert!(is_kept || is_merged, "{path} lost its content under {fault:?}");
        }
        let store = self.store.borrow();
        for (path, heads) in
            store.read_tree("", store.get_last_number()).iter().filter(|_| self.is_lossless)
        {
            assert!(
                !is_lockable(path) || heads.iter().all(|head| head.hash == heads[0].hash),
                "{path} has a conflict despite its locks"
            );
        }
    }

    pub fn check_save(&self, user: &User, report: &SaveReport) {
        if report.failures.is_empty()
            && report.overlapping.is_empty()
            && report.interruption.is_none()
        {
            let status = user.get_status();
            assert!(
                status.files.iter().all(|file| status.excluded.contains(&file.path)),
                "{:?} are unsaved",
                status.files
            );
            let is_excluded = |path: &String| status.excluded.contains(path);
            assert!(
                user.files
                    .read_contents()
                    .iter()
                    .all(|(path, text)| self.is_stored(text) || is_excluded(path))
            );
        }
    }

    pub fn check_edit(&self, user: &User, path: &str, before: &Snapshot, report: &LockReport) {
        let is_replaced = user.files.read_contents().get(path) != before.contents.get(path);
        assert_eq!(is_replaced, report.updated.iter().any(|updated| updated == path));
        let is_own_lock = |lock: &deltastore_client::Lock| {
            !lock.shared
                && *lock.user == *user.name
                && lock.path.as_str() == format!("{}{path}", user.prefix)
        };
        if is_lockable(path) && !report.open.is_empty() {
            assert!(
                self.store.borrow().locks.iter().any(is_own_lock) && !user.files.is_read_only(path)
            );
        }
    }

    /// With status 0, each file that is neither unsaved nor open is that of the target.
    pub fn check_sync(&self, user: &User, options: &SyncOptions, report: &SyncReport) {
        if report.needs_decision(options.on_conflict) || !report.failures.is_empty() {
            return;
        }
        let (store, status) = (self.store.borrow(), user.get_status());
        let number = if options.target == SyncTarget::Heads {
            store.get_last_number()
        } else {
            report.number.number.unwrap()
        };
        let mut expected = Contents::new();
        for (path, heads) in store.read_tree(user.prefix, number) {
            let text = heads[0]
                .hash
                .map(|hash| String::from_utf8(store.contents[&hash].to_vec()).unwrap());
            expected.extend(text.map(|text| (path[user.prefix.len()..].to_owned(), text)));
        }
        let is_included = |path: &String| status.included.is_empty() || path.starts_with("art/");
        expected.retain(|path, _| is_included(path) && !path.ends_with(DIRECTORY_MARKER));
        let mut actual = user.files.read_contents();
        for path in status.files.iter().map(|file| &file.path).chain(&status.open) {
            assert!(
                !options.is_exact || status.open.contains(path) || path == DIRECTORY_MARKER,
                "{path} survived --exact"
            );
            actual.remove(path);
            expected.remove(path);
        }
        assert_eq!(actual, expected);
    }

    /// Without further faults, the commands that the hints name lead to one tree.
    pub async fn check_convergence(&mut self) {
        self.has_faults = false;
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
            for identity in IDENTITIES {
                let name_count = contents.keys().filter(|path| path.ends_with(identity)).count();
                assert!(
                    name_count == 1 || (name_count > 1 && !is_lockable(identity)),
                    "{identity} has {name_count} names"
                );
            }
            let lost_lines = Vec::from_iter(
                self.written_lines
                    .iter()
                    .filter(|line| contents.values().all(|text| !text.contains(*line))),
            );
            assert!(lost_lines.is_empty(), "lost_lines={lost_lines:?}");
        }
    }
}
