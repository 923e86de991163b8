//! Users with editors, merge tools and file managers, who also reuse paths and undo edits. None of
//! them discards work, so each line that is not undone must be in the final tree.

use deltastore_workspace::commands::{self, MergeInputs, ResolveOptions};
use deltastore_workspace::{Depot, PickPolicy, Selection, Workspace};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::Model;
use crate::checks::{Effect, get_identity};
use crate::faults::Fault;
use crate::files::UNFINISHED_LINE;
use crate::steps::MARKER_STARTS;
use crate::user::User;

pub fn create_model(seed: u64) -> Model {
    let mut model = crate::create_model(2);
    model.store.borrow_mut().lists_unrecorded_saves = true;
    model.random = StdRng::seed_from_u64(seed);
    (model.uses_other_programs, model.reuses_paths) = (true, seed % 2 == 1);
    model
}

impl Model {
    /// Moves or copies `path` to a free name, with a command or with another program.
    async fn transfer_file(&mut self, user: &User, path: &str) {
        let identity = match self.reuses_paths {
            true => self.choose_item(&["a.txt", "b.txt"]),
            false => get_identity(path),
        };
        let name = self.choose_name(identity).to_lowercase();
        if user.files.read_folded_contents().contains_key(&name) {
            return;
        }
        let unsaved = user.get_status().files;
        let [has_edit, is_vacated] = [path, &name]
            .map(|path| unsaved.iter().any(|file| file.path.eq_ignore_ascii_case(path)));
        // To put a file where another has just been is to overwrite that one, unless `mv` does it.
        match self.random.random_range(if is_vacated { 2 } else { 0 }..4) {
            0 if self.reuses_paths || !has_edit => user.files.rename_externally(path, &name),
            1 if self.reuses_paths => {
                user.files.write_file(&name, user.files.read_contents()[path].clone())
            }
            _ => {
                let rename = async |workspace: &mut Workspace, depot: &Depot<'_>| {
                    commands::move_path(workspace, Some(depot), path, &name).await
                };
                self.run_command(user, (format!("mv {path} {name}"), Effect::KeepsFiles), rename)
                    .await;
                return;
            }
        }
        self.steps.push(format!("{}: another program moves or copies {path} to {name}", user.name));
    }

    /// Resolves the whole workspace, without reading a hint.
    async fn resolve_all(&mut self, user: &User) {
        let join_sides =
            |inputs: MergeInputs| Ok(Some([inputs.ours, inputs.base, inputs.theirs].concat()));
        let has_tool = self.reuses_paths && self.random.random_bool(0.5);
        let options = ResolveOptions {
            message: self.create_unique_text(),
            tool: has_tool.then_some(&join_sides),
            ..Default::default()
        };
        let resolve = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::resolve_file(workspace, depot, "", &options).await
        };
        let before = user.files.read_contents();
        self.run_command(user, (format!("resolve . has_tool={has_tool}"), Effect::Merges), resolve)
            .await;
        for (path, text) in user.files.read_contents() {
            if let Some(loaded) = before.get(&path).filter(|_| text.contains(MARKER_STARTS[0]))
                && self.random.random_bool(0.3)
            {
                self.steps
                    .push(format!("{}: an editor writes its earlier text to {path}", user.name));
                user.files.write_file(&path, loaded.clone());
                self.has_faults = false;
                self.edit_file(user, &path).await;
                self.save_files(user, Selection::new(&[&path]), false).await;
                self.has_faults = true;
            }
        }
    }

    /// Checks that `resolve` neither stores nor replaces a file that a program is writing.
    pub async fn check_unfinished_writes(&self) {
        for user in &self.users[..2] {
            let status = user.get_status();
            for path in status.conflicts.iter().chain(&status.outdated).map(|file| &file.path) {
                let Some(text) = user.files.read_contents().remove(path) else { continue };
                let unfinished = text.clone() + UNFINISHED_LINE;
                user.files.write_file(path, unfinished.clone());
                let resolve = async |workspace: &mut Workspace, depot: &Depot<'_>| {
                    commands::resolve_file(workspace, depot, path, &Default::default()).await
                };
                user.run_command(Fault::None, resolve).await;
                assert!(
                    user.files.read_contents()[path] == unfinished && !self.is_stored(&unfinished),
                    "resolve stored or replaced the unfinished path={path}"
                );
                user.files.write_file(path, text);
            }
        }
    }

    /// Copies one line of the other user's file `path`.
    fn copy_line(&mut self, user: &User, path: &str) {
        let other = self.users[usize::from(user.name == self.users[0].name)].files.read_contents();
        let text = &user.files.read_contents()[path];
        let mut lines = other.get(path).into_iter().flat_map(|text| text.lines());
        if let Some(line) =
            lines.find(|line| self.written_lines.contains(*line) && !text.contains(line))
        {
            user.files.write_file(path, format!("{text}{line}\n"));
            self.steps.push(format!("{}: copy {line} to {path}", user.name));
        }
    }

    /// Saves an edit that both users sync, renames its file, and undoes the edit.
    async fn undo_across_rename(&mut self, user: &User, path: &str) {
        self.edit_file(user, path).await;
        self.save_files(user, Selection::select_all(), false).await;
        let number = self.store.borrow().get_last_number();
        for user in &self.users.clone()[..2] {
            self.sync_files(user, Default::default()).await;
        }
        if user.files.read_contents().contains_key(path) {
            self.transfer_file(user, path).await;
            self.save_files(user, Selection::select_all(), false).await;
            self.undo_edit(user, number).await;
        }
    }

    /// Undoes the change `number`, if that only edited files.
    async fn undo_edit(&mut self, user: &User, number: u64) {
        if !self.store.borrow().is_plain_edit(number) {
            return;
        }
        let before = user.files.read_contents();
        let undo = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::undo_change(workspace, depot, number.into(), PickPolicy::Keep).await
        };
        self.run_command(user, (format!("undo {number}"), Effect::Merges), undo).await;
        for (path, text) in user.files.read_contents() {
            let previous = before.get(&path).map_or("", String::as_str);
            self.undone_lines.retain(|line| previous.contains(line) || !text.contains(line));
            for line in previous.lines() {
                if !text.contains(line) && self.written_lines.remove(line) {
                    self.undone_lines.insert(line.into());
                }
            }
        }
    }

    pub async fn run_step_with_other_programs(&mut self) {
        let user = &self.choose_item(&self.users.clone()[..2]);
        let paths = user.files.read_contents().into_keys().filter(|path| path.ends_with(".txt"));
        let paths = Vec::from_iter(paths);
        if paths.is_empty() {
            return self.resolve_conflicts(user).await;
        }
        let path = &self.choose_item(&paths);
        match self.random.random_range(0..100) {
            0..28 => self.edit_file(user, path).await,
            28..38 => self.transfer_file(user, path).await,
            38..52 => self.save_files(user, Selection::select_all(), false).await,
            52..58 => self.save_files(user, Selection::new(&[path]), false).await,
            58..70 => self.sync_files(user, Default::default()).await,
            70..77 => self.resolve_conflicts(user).await,
            77..90 => self.resolve_all(user).await,
            _ if self.reuses_paths => self.copy_line(user, path),
            90..93 => self.undo_across_rename(user, path).await,
            _ => {
                let number =
                    self.random.random_range(3..=self.store.borrow().get_last_number().max(3));
                self.undo_edit(user, number).await
            }
        }
    }
}
