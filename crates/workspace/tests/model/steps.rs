//! What the users do.

use std::collections::HashSet;
use std::fmt::Debug;

use deltastore_client::Result;
use deltastore_workspace::commands::{
    self, ResolveOptions, SaveOptions, StalePolicy, SyncOptions, SyncTarget,
};
use deltastore_workspace::{
    ChangeKind, Conflict, Depot, LOCKABLE_FILE, PickPolicy, Selection, Workspace,
};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::checks::{Effect, get_identity, is_lockable};
use crate::faults::Fault;
use crate::user::User;
use crate::{IDENTITIES, Model, PREFIXES};

pub const MARKER_STARTS: [&str; 4] = ["<<<<<<<", "|||||||", "=======", ">>>>>>>"];

impl Model {
    pub fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.random).unwrap().clone()
    }

    pub fn create_unique_text(&mut self) -> String {
        format!("{:08x}", self.random.random::<u32>())
    }

    pub fn choose_name(&mut self, identity: &str) -> String {
        self.choose_item(&["", "x", "art/", "art/x", "", "x", "art/", "X", "Art/"]).to_owned()
            + identity
    }

    /// Runs a command under a random fault and checks its `effect`. Returns its result if it has one.
    pub async fn run_command<T: Debug>(
        &mut self,
        user: &User,
        (description, effect): (String, Effect),
        command: impl AsyncFnOnce(&mut Workspace, &Depot<'_>) -> Result<T>,
    ) -> Option<T> {
        let fault = match self.random.random_range(0..10) {
            0..3 if self.has_faults => Fault::KillAfter(self.random.random_range(0..24)),
            3 if self.has_faults => Fault::ErrorAfter(self.random.random_range(0..3)),
            _ => Fault::None,
        };
        let before = self.take_snapshot(user);
        self.steps.push(format!(
            "{}: {description} ({fault:?}) with {:?}",
            user.name,
            before.contents.keys()
        ));
        let start_number = self.store.borrow().get_last_number();
        let result = user.run_command(fault, command).await;
        self.steps.push(format!("    {:.300}", format!("{result:?}")));
        // The recovery may be killed too.
        user.run_command(Fault::KillAfter(self.random.random_range(0..8)), async |_, _| Ok(()))
            .await;
        self.trace_effects(user, &before.contents, start_number);
        self.check_effect(user, &before, effect, fault);
        self.check_marks(user, &description, effect);
        let status = user.get_status();
        self.record_conflicts(&[status.conflicts, status.outdated].concat());
        let after = user.files.read_folded_contents();
        let replaced =
            before.contents.into_iter().filter(|(key, text)| after.get(key) != Some(text));
        self.replaced_texts.extend(replaced.map(|(key, text)| ((user.name, key), text)));
        let result = result?.ok()?;
        *self.success_counts.entry(description.split(' ').next()?.into()).or_default() += 1;
        Some(result)
    }

    pub async fn create_project(&mut self) {
        let [ann, bob, cy] = [0, 1, 2].map(|index| self.users[index].clone());
        for user in [&ann, &cy] {
            user.files.write_file(LOCKABLE_FILE, "*.map".into());
            for identity in IDENTITIES {
                let text = format!("{identity}\n1\n2\n3\n4\n5\n6\n");
                // The detector takes an edit of most of a file for a rewrite.
                let numbers = (1000..1300).filter(|_| self.detects_stale_edits);
                let padding = String::from_iter(numbers.map(|number| format!("{number} ")));
                user.files.write_file(identity, text.replace('6', &(padding + "6")));
            }
            self.save_files(user, Selection::select_all(), false).await;
        }
        self.sync_files(&bob, SyncOptions::default()).await;
        self.has_faults = true;
    }

    pub async fn save_files(&mut self, user: &User, selection: Selection, keeps_open: bool) {
        let on_stale = match self.detects_stale_edits && self.has_faults {
            true => StalePolicy::Ask,
            false => StalePolicy::Trust,
        };
        // The user keeps both heads of a file that is not lockable.
        if self
            .save_with_policy(user, &selection, keeps_open, on_stale)
            .await
            .is_some_and(|paths| !paths.is_empty() && paths.iter().all(|path| !is_lockable(path)))
        {
            self.save_with_policy(user, &selection, keeps_open, StalePolicy::Conflict).await;
        }
    }

    /// Returns the paths of the suspected files.
    async fn save_with_policy(
        &mut self,
        user: &User,
        selection: &Selection,
        keeps_open: bool,
        on_stale: StalePolicy,
    ) -> Option<Vec<String>> {
        let options = SaveOptions {
            message: self.create_unique_text(),
            keeps_open,
            on_stale,
            ..Default::default()
        };
        let description = (
            format!("save {selection:?} keeps_open={keeps_open} {on_stale:?}"),
            Effect::KeepsFiles,
        );
        let before = user.get_status();
        let report = self
            .run_command(user, description, async |workspace, depot| {
                commands::save_files(workspace, depot, selection, &options).await
            })
            .await?;
        self.check_stale_edits(&before, &report, on_stale);
        self.record_conflicts(&report.conflicts);
        if selection.is_all() {
            self.check_save(user, &report);
        }
        Some(report.suspected.into_iter().map(|file| file.path).collect())
    }

    pub async fn sync_files(&mut self, user: &User, options: SyncOptions) {
        let effect = if options.is_exact { Effect::Discards } else { Effect::Syncs };
        let description = (format!("sync {options:?}"), effect);
        let sync = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::sync_files(workspace, depot, &Selection::select_all(), &options).await
        };
        let start_number = self.store.borrow().get_last_number();
        if let Some(report) = self.run_command(user, description, sync).await {
            self.record_conflicts(&report.conflicts);
            self.record_conflicts(&report.unsaved);
            self.check_sync(user, &options, &report, start_number);
        }
    }

    /// Inserts a line, after `edit` if the file is lockable.
    pub async fn edit_file(&mut self, user: &User, path: &str) {
        if is_lockable(path) || self.random.random_bool(0.1) {
            let (paths, before) = ([path.to_owned()], self.take_snapshot(user));
            let description = (format!("edit {path}"), Effect::Syncs);
            let report = self
                .run_command(user, description, async |workspace, depot| {
                    commands::open_paths(workspace, depot, &paths).await
                })
                .await;
            let Some(report) = report else { return };
            self.check_edit(user, path, &before, &report);
            self.recent_marks.extend(report.open.iter().map(|path| (user.name, path.clone())));
            if report.open.is_empty() {
                return;
            }
        }
        let mut files = user.files.read_contents().into_iter();
        let Some((path, mut text)) = files.find(|(other, _)| other.eq_ignore_ascii_case(path))
        else {
            return;
        };
        let path = &path;
        let loaded = self.replaced_texts.remove(&(user.name, path.to_lowercase()));
        if self.detects_stale_edits && !self.is_lossless {
            // The editor still has the text that a command replaced.
            text = loaded.unwrap_or(text);
        }
        let (mut lines, line) = (Vec::from_iter(text.lines()), self.create_unique_text());
        // A short edit gives the detector no evidence.
        let line = if self.detects_stale_edits {
            (0..20).fold(line, |line, _| line + &self.create_unique_text())
        } else {
            line
        };
        lines.insert(self.random.random_range(1..=lines.len()), &line);
        user.files.write_file(path, lines.join("\n") + "\n");
        self.steps.push(format!("{}: write {line} to {path}", user.name));
        self.written_lines.extend((user.prefix == PREFIXES[0]).then_some(line));
    }

    /// Keeps every line of each file with conflict markers.
    pub fn decide_overlaps(&mut self, user: &User) {
        for (path, text) in user
            .files
            .read_contents()
            .into_iter()
            .filter(|(_, text)| text.contains(MARKER_STARTS[0]))
        {
            self.undone_lines.retain(|line| !text.contains(line));
            let lines = text
                .lines()
                .filter(|line| MARKER_STARTS.iter().all(|start| !line.starts_with(start)));
            user.files.write_file(&path, lines.map(|line| format!("{line}\n")).collect());
        }
    }

    /// Does what the hint of `conflict` says, and never chooses a deletion.
    pub async fn resolve_conflict(&mut self, user: &User, conflict: &Conflict) {
        self.record_conflicts(std::slice::from_ref(conflict));
        if self.uses_other_programs
            && conflict.heads.iter().all(|head| !head.deleted)
            && user
                .get_status()
                .files
                .iter()
                .any(|file| file.kind == ChangeKind::Deleted && file.path == conflict.path)
        {
            // Naming a missing file is the way to delete it.
            return;
        }
        let mut options = ResolveOptions {
            message: self.create_unique_text(),
            destination: conflict.moved_to.clone(),
            ..Default::default()
        };
        let content_ids = Vec::from_iter(
            conflict.heads.iter().filter(|head| !head.deleted).map(|head| head.id.to_string()),
        );
        // Heads with equal content are one edit, which `resolve` of an absent file would delete.
        let edit_hashes: HashSet<_> = (self.store.borrow().changes.iter().flatten())
            .filter(|version| conflict.heads.iter().any(|head| head.id == version.id))
            .filter_map(|version| version.hash)
            .collect();
        let is_absent = !user.files.read_folded_contents().contains_key(&conflict.get_key())
            && content_ids.len() < conflict.heads.len();
        if !content_ids.is_empty()
            && ((is_absent
                && options.destination.is_none()
                && (edit_hashes.len() == 1 || !self.is_lossless))
                || (!self.is_lossless && self.random.random_bool(0.3)))
        {
            options.take = Some(self.choose_item(&content_ids));
        }
        let description = format!(
            "resolve {} take={:?} into={:?}",
            conflict.path, options.take, options.destination
        );
        let resolve = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::resolve_file(workspace, depot, &conflict.path, &options).await
        };
        self.run_command(user, (description, Effect::Merges), resolve).await;
    }

    /// Syncs, and resolves the conflicts that this shows.
    pub async fn resolve_conflicts(&mut self, user: &User) {
        self.decide_overlaps(user);
        let sync = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::sync_files(workspace, depot, &Selection::select_all(), &Default::default())
                .await
        };
        let report = self.run_command(user, ("sync".into(), Effect::Syncs), sync).await;
        let conflicts = report.iter().flat_map(|report| &report.conflicts);
        let edited = report.iter().flat_map(|report| &report.unsaved);
        for conflict in conflicts.chain(edited.filter(|file| file.heads.len() == 1)) {
            self.resolve_conflict(user, conflict).await;
        }
    }

    async fn run_lock_command(&mut self, user: &User, path: &str) {
        let (name, paths) = (self.choose_item(&["lock", "unlock", "close"]), [path.to_owned()]);
        let command = async |workspace: &mut Workspace, depot: &Depot<'_>| match name {
            "lock" => commands::lock_paths(workspace, depot, &paths).await,
            "unlock" => commands::unlock_paths(workspace, depot, &paths, false).await,
            _ => commands::close_paths(workspace, Some(depot), &paths).await,
        };
        self.run_command(user, (format!("{name} {path}"), Effect::Syncs), command).await;
    }

    /// Runs one of the commands that may drop a file or an edit on purpose.
    async fn run_lossy_command(&mut self, user: &User, path: &str) {
        let last_number = self.store.borrow().get_last_number();
        let (number, name) = (
            self.random.random_range(3..=last_number.max(3)),
            self.choose_name(get_identity(path)),
        );
        let (policy, target) = (
            self.choose_item(&[PickPolicy::Report, PickPolicy::Keep, PickPolicy::Take]),
            SyncTarget::Change(number.into()),
        );
        let other_prefix = PREFIXES[usize::from(user.prefix == PREFIXES[0])];
        let old_id = self
            .store
            .borrow()
            .read_tree(user.prefix, number.min(last_number))
            .get(&format!("{}{name}", user.prefix).to_lowercase())
            .map(|heads| heads[0].id.to_string());
        let command = self.choose_item(&[
            "rm",
            "cp",
            "revert",
            "revert",
            "restore",
            "restore-tree",
            "undo",
            "undo",
            "cherry-pick",
            "cherry-pick",
        ]);
        let effect = match command {
            "revert" => Effect::Reverts,
            _ => Effect::Merges,
        };
        let description = format!("{command} path={path} name={name} number={number} {policy:?}");
        let run = async |workspace: &mut Workspace, depot: &Depot<'_>| match command {
            "rm" => commands::remove_paths(workspace, Some(depot), &[path.into()], false)
                .await
                .map(drop),
            "cp" => commands::copy_path(workspace, Some(depot), path, &name).await.map(drop),
            "revert" => {
                commands::revert_files(workspace, depot, &Selection::new(&[&name])).await.map(drop)
            }
            "restore" if old_id.is_some() => {
                commands::restore_file(workspace, depot, &name, old_id.as_ref().unwrap(), false)
                    .await
                    .map(drop)
            }
            "undo" => {
                commands::undo_change(workspace, depot, number.into(), policy).await.map(drop)
            }
            "cherry-pick" => {
                commands::pick_change(workspace, depot, other_prefix, number.into(), policy, false)
                    .await
                    .map(drop)
            }
            _ => commands::restore_tree(
                workspace,
                depot,
                &Selection::new(&[&name]),
                (&target, deltastore_workspace::ConflictPolicy::Newest),
                false,
            )
            .await
            .map(drop),
        };
        self.run_command(user, (description, effect), run).await;
    }

    async fn create_tag(&mut self, user: &User) {
        let read_tag = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            let request = commands::create_tag_request(workspace)?;
            commands::add_tag_files(workspace, depot, request).await
        };
        let tag = self.run_command(user, ("tag".into(), Effect::KeepsFiles), read_tag).await;
        if let Some(request) = tag {
            self.store.borrow_mut().add_tag(request);
            self.check_tag(user);
        }
    }

    async fn sync_randomly(&mut self, user: &User) {
        let number = self.random.random_range(2..=self.store.borrow().get_last_number());
        let mut options = SyncOptions::default();
        match self.random.random_range(0..12) {
            0 if !self.is_lossless => options.target = SyncTarget::Change(number.into()),
            1 if !self.is_lossless => options.is_exact = true,
            3 | 4 if !self.is_lossless => {
                let tag_count = self.store.borrow().tags.len();
                let index = self.random.random_range(0..=tag_count);
                if index == tag_count {
                    return self.create_tag(user).await;
                }
                options.target = SyncTarget::Tag(index.to_string());
                options.is_exact = self.random.random_bool(0.3);
            }
            2 => {
                options.included = Some(Selection::new(self.choose_item(&[&["art"][..], &[], &[]])))
            }
            _ => {}
        }
        self.sync_files(user, options).await;
    }

    pub async fn run_step(&mut self) {
        let user = &self.choose_item(&self.users.clone()[..if self.is_lossless { 2 } else { 3 }]);
        if !user.files.read_contents().contains_key(LOCKABLE_FILE)
            && user.get_status().included.is_empty()
        {
            // A sync failed for the file that says what is lockable.
            return self.sync_files(user, SyncOptions::default()).await;
        }
        let paths = Vec::from_iter(
            user.files.read_contents().into_keys().filter(|path| path != LOCKABLE_FILE),
        );
        let Some(path) = &paths.choose(&mut self.random).cloned() else {
            return self
                .sync_files(
                    user,
                    SyncOptions { included: Some(Selection::select_all()), ..Default::default() },
                )
                .await;
        };
        match self.random.random_range(0..if self.is_lossless { 78 } else { 100 }) {
            0..18 => self.edit_file(user, path).await,
            18..32 => {
                let name = self.choose_name(get_identity(path));
                let rename = async |workspace: &mut Workspace, depot: &Depot<'_>| {
                    commands::move_path(workspace, Some(depot), path, &name).await
                };
                self.run_command(user, (format!("mv {path} {name}"), Effect::KeepsFiles), rename)
                    .await;
            }
            32..52 => {
                let selection = self.choose_item(&[
                    Selection::new(&[path]),
                    Selection::select_all(),
                    Selection::select_all(),
                ]);
                let keeps_open = self.random.random_bool(0.2);
                self.save_files(user, selection, keeps_open).await;
            }
            52..63 => self.sync_randomly(user).await,
            63..71 => self.resolve_conflicts(user).await,
            71..76 => self.run_lock_command(user, path).await,
            76..78 => {
                let diff = async |workspace: &mut Workspace, depot: &Depot<'_>| {
                    commands::fetch_status(workspace, depot, &Selection::select_all()).await?;
                    commands::list_unsaved_differences(workspace, depot, &Selection::select_all())
                        .await
                        .map(drop)
                };
                self.run_command(user, ("diff".into(), Effect::KeepsFiles), diff).await;
            }
            _ => self.run_lossy_command(user, path).await,
        }
    }
}
