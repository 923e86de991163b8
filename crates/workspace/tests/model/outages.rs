//! Saves of unknown outcome, which are visible without a number, stored late or never, followed by every
//! command.

mod scenarios;

use deltastore_workspace::commands::{self, SaveOptions, StalePolicy};
use deltastore_workspace::{Depot, Selection, Workspace};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::Model;
use crate::checks::Effect;
use crate::cluster::{SaveFault, Store};
use crate::user::User;

pub fn create_model(seed: u64) -> Model {
    // Its users may discard work, and the request of a killed save may arrive late.
    let mut model = crate::create_model(5);
    model.random = StdRng::seed_from_u64(seed);
    model.has_outages = true;
    model.store.borrow_mut().repeats_messages = true;
    model
}

impl Store {
    /// Starts or ends an outage, delivers the delayed saves, or gives the next save a fault.
    pub fn change_faults(&mut self, random: &mut StdRng) -> &'static str {
        match random.random_range(0..8) {
            _ if self.outage_start.is_some() => {
                self.outage_start = None;
                "the outage ends"
            }
            0..2 => {
                self.outage_start = Some(self.get_last_number());
                "an outage starts"
            }
            2..4 => {
                self.next_save_fault = Some(SaveFault::Delay);
                "the next save is delayed"
            }
            4 => {
                self.next_save_fault = Some(SaveFault::Drop);
                "the next save is dropped"
            }
            _ => {
                self.deliver_delayed_saves();
                "the delayed saves arrive"
            }
        }
    }

    pub fn end_faults(&mut self) {
        (self.outage_start, self.next_save_fault) = (None, None);
        self.deliver_delayed_saves();
    }

    fn deliver_delayed_saves(&mut self) {
        std::mem::take(&mut self.delayed_saves).into_iter().for_each(|save| save(self));
    }
}

impl Model {
    /// Saves with the message of the pending save, and checks that `keeps_open` ends no lock or mark.
    async fn repeat_save(&mut self, user: &User, message: String) {
        let (keeps_open, before) = (self.random.random_bool(0.5), user.get_status());
        let options =
            SaveOptions { message, keeps_open, on_stale: StalePolicy::Trust, ..Default::default() };
        let save = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::save_files(workspace, depot, &Selection::select_all(), &options).await
        };
        let description = format!("save again keeps_open={keeps_open}");
        let report = self.run_command(user, (description, Effect::KeepsFiles), save).await;
        if report.is_some_and(|report| keeps_open && report.locks.warnings.is_empty()) {
            let (after, contents) = (user.get_status(), user.files.read_contents());
            for (paths, kept_paths) in [(before.open, after.open), (before.locked, after.locked)] {
                for path in paths.iter().filter(|path| contents.contains_key(*path)) {
                    assert!(kept_paths.contains(path), "keeps_open has closed path={path}");
                }
            }
        }
    }

    async fn open_unsaved_file(&mut self, user: &User) {
        let Some(file) = user.get_status().files.into_iter().choose(&mut self.random) else {
            return;
        };
        let open = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::open_paths(workspace, depot, std::slice::from_ref(&file.path)).await
        };
        let report =
            self.run_command(user, (format!("edit {}", file.path), Effect::Syncs), open).await;
        self.recent_marks
            .extend(report.into_iter().flat_map(|r| r.open).map(|path| (user.name, path)));
    }

    /// Checks that only a command which closes files ends a mark of `edit` that no save has followed.
    pub fn check_marks(&mut self, user: &User, description: &str, effect: Effect) {
        let name = description.split(' ').next().unwrap();
        if effect == Effect::Discards || !["sync", "edit", "lock", "tag", "diff"].contains(&name) {
            self.recent_marks.retain(|(name, _)| *name != user.name);
        }
        let open = user.get_status().open;
        for (_, path) in self.recent_marks.iter().filter(|(name, _)| *name == user.name) {
            assert!(open.iter().any(|open| open.eq_ignore_ascii_case(path)), "{path} is closed");
        }
    }

    pub async fn run_step_with_outages(&mut self) {
        let user = &self.choose_item(&self.users.clone());
        match (self.random.random_range(0..100), user.get_status().pending_save) {
            (0..15, _) => {
                let step = self.store.borrow_mut().change_faults(&mut self.random);
                self.steps.push(step.into());
            }
            (15..25, Some(message)) => self.repeat_save(user, message).await,
            (25..35, Some(_)) => self.open_unsaved_file(user).await,
            _ => self.run_step().await,
        }
    }
}
