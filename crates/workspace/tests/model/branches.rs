//! Users of two branches who merge and switch, with kills and saves of unknown outcome, and who run any
//! other command before they finish. They only add lines, so no stored line may ever leave its branch.

mod checks;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use deltastore_client::{Error, Result};
use deltastore_workspace::commands::{
    self, ResolveOptions, SaveOptions, StalePolicy, SyncOptions, SyncTarget,
};
use deltastore_workspace::{Depot, MergeConflictKind, PickPolicy, Selection, Workspace};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::Store;
use crate::faults::Fault;
use crate::steps::MARKER_STARTS;
use crate::user::User;
use crate::{PREFIXES, SuccessCounts};

const STEP_COUNT: usize = 100;
/// Users edit these files. Each other file has one line, and is moved or removed at most once.
const TEXT_PATHS: [&str; 3] = ["a.txt", "b.txt", "art/c.txt"];

struct BranchModel {
    random: StdRng,
    store: Rc<RefCell<Store>>,
    users: Vec<User>,
    has_faults: bool,
    /// The lines of the files that a user has tried to remove.
    removed_lines: BTreeSet<String>,
    /// The lines of the files that a user has tried to move.
    moved_lines: BTreeSet<String>,
    /// The lines of the unsaved files that a switch has ignored, because they were not included.
    carried_lines: BTreeSet<String>,
    steps: Vec<String>,
    success_counts: SuccessCounts,
}

fn get_other_prefix(prefix: &str) -> &'static str {
    PREFIXES[usize::from(prefix == PREFIXES[0])]
}

/// Returns whether the gate refuses commands because of an interrupted switch.
async fn is_switching(user: &User) -> bool {
    let request = async |workspace: &mut Workspace, _: &Depot<'_>| {
        commands::create_tag_request(workspace).map(drop)
    };
    matches!(user.run_command(Fault::None, request).await, Some(Err(Error::NeedsDecision(_))))
}

impl BranchModel {
    fn create_unique_text(&mut self) -> String {
        format!("{:08x}", self.random.random::<u32>())
    }

    /// Runs a command under a random fault, and checks its effects. Returns its result if it has one.
    async fn run_command<T: Debug>(
        &mut self,
        user: &User,
        description: String,
        command: impl AsyncFnOnce(&mut Workspace, &Depot<'_>) -> Result<T>,
    ) -> Option<T> {
        let fault = match self.random.random_range(0..10) {
            0..2 if self.has_faults => Fault::KillAfter(self.random.random_range(0..16)),
            2 if self.has_faults => Fault::ErrorAfter(self.random.random_range(0..3)),
            _ => Fault::None,
        };
        let (before, was_switching) = (user.files.read_contents(), is_switching(user).await);
        self.steps.push(format!("{}: {description} ({fault:?})", user.name));
        let result = user.run_command(fault, command).await;
        self.steps.push(format!("    {:.400}", format!("{result:?}")));
        let (name, after) = (description.split(' ').next()?, user.files.read_contents());
        if after != before {
            self.steps.push(format!("    has {after:?}"));
        }
        if was_switching && name != "switch" {
            assert!(!matches!(result, Some(Ok(_))) && after == before, "it ran during a switch");
        }
        if !["revert", "abort", "exact", "rm"].contains(&name) {
            self.check_kept_lines(&before, &after);
        }
        self.check_history();
        let result = result?.ok()?;
        *self.success_counts.entry(name.into()).or_default() += 1;
        Some(result)
    }

    async fn save_files(&mut self, user: &User, selection: Selection) {
        let pending = user.get_status().pending_save.filter(|_| self.random.random_bool(0.5));
        let message = pending.unwrap_or_else(|| self.create_unique_text());
        let options = SaveOptions { message, on_stale: StalePolicy::Trust, ..Default::default() };
        let save = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::save_files(workspace, depot, &selection, &options).await
        };
        let report = self.run_command(user, format!("save {selection:?}"), save).await;
        let merge_count = usize::from(report.is_some_and(|report| report.merged_branch.is_some()));
        *self.success_counts.entry("recorded-merge".into()).or_default() += merge_count;
    }

    async fn sync_files(&mut self, user: &User, options: SyncOptions) {
        let name = if options.is_exact { "exact" } else { "sync" };
        let sync = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::sync_files(workspace, depot, &Selection::select_all(), &options).await
        };
        self.run_command(user, format!("{name} {options:?}"), sync).await;
    }

    /// Keeps every line of each file with conflict markers, and resolves as the command line does.
    async fn resolve_conflicts(&mut self, user: &User) {
        let status = user.get_status();
        for (path, text) in user.files.read_contents() {
            let is_kept = |line: &&str| MARKER_STARTS.iter().all(|start| !line.starts_with(start));
            if text.contains(MARKER_STARTS[0]) {
                let lines = text.lines().filter(is_kept);
                user.files.write_file(&path, lines.map(|line| format!("{line}\n")).collect());
            }
        }
        // To resolve a reverted file is to leave it out of the merge.
        let merged = Vec::from_iter(status.merge.iter().flat_map(|merge| &merge.conflicts));
        let is_overlap = |path: &String| {
            let mut own = merged.iter().filter(|conflict| conflict.path == *path).peekable();
            own.peek().is_some() && own.all(|conflict| conflict.kind == MergeConflictKind::Overlap)
        };
        for path in TEXT_PATHS.map(String::from) {
            let options =
                ResolveOptions { message: self.create_unique_text(), ..Default::default() };
            let mut shown = status.conflicts.iter().chain(&status.outdated);
            let is_merged = is_overlap(&path);
            let resolve = async |workspace: &mut Workspace, depot: &Depot<'_>| match is_merged {
                true => {
                    let selection = Selection::new(&[&path]);
                    commands::resolve_merged_files(workspace, depot, &selection, &options).await?;
                    Ok(None)
                }
                false => commands::resolve_file(workspace, depot, &path, &options).await.map(Some),
            };
            if is_merged || shown.any(|file| file.path == path) {
                self.run_command(user, format!("resolve {path} {is_merged}"), resolve).await;
            }
        }
    }

    async fn switch_branch(&mut self, user: &User, prefix: &str) {
        let switch = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::switch_branch(workspace, depot, prefix).await
        };
        let (contents, excluded) = (user.files.read_contents(), user.get_status().excluded);
        let texts = excluded.iter().filter_map(|path| contents.get(path));
        self.carried_lines.extend(texts.map(|text| text.trim_end().to_owned()));
        let start_number = self.store.borrow().get_last_number();
        let report = self.run_command(user, format!("switch {prefix}"), switch).await;
        if report.is_some_and(|r| r.failures.is_empty() && !r.needs_decision(Default::default())) {
            self.check_files(user, prefix, start_number);
        }
    }

    async fn abort_merge(&mut self, user: &User) {
        let abort = async |workspace: &mut Workspace, depot: &Depot<'_>| {
            commands::abort_merge(workspace, depot).await
        };
        self.run_command(user, "abort".into(), abort).await;
    }

    fn add_line(&mut self, user: &User, path: &str) {
        let (line, contents) = (self.create_unique_text(), user.files.read_contents());
        let (path, mut lines) = match contents.get(path).filter(|_| TEXT_PATHS.contains(&path)) {
            Some(text) => (path.into(), Vec::from_iter(text.lines())),
            None => (format!("art/{line}"), Vec::new()),
        };
        lines.insert(self.random.random_range(0..=lines.len()), &line);
        user.files.write_file(&path, lines.join("\n") + "\n");
        self.steps.push(format!("{}: write {line} to {path}", user.name));
    }

    async fn transfer_file(&mut self, user: &User, path: &str) {
        let line = user.files.read_contents()[path].trim_end().to_owned();
        if TEXT_PATHS.contains(&path)
            || self.removed_lines.contains(&line)
            || self.moved_lines.contains(&line)
        {
            return;
        }
        let (is_move, is_forced) = (self.random.random_bool(0.5), self.random.random_bool(0.5));
        let transfer = async |workspace: &mut Workspace, depot: &Depot<'_>| match is_move {
            true => commands::move_path(workspace, Some(depot), path, &format!("{path}x")).await,
            false => {
                commands::remove_paths(workspace, Some(depot), &[path.into()], is_forced).await
            }
        };
        let (name, lines) =
            if is_move { ("mv", &mut self.moved_lines) } else { ("rm", &mut self.removed_lines) };
        lines.insert(line);
        self.run_command(user, format!("{name} {path} is_forced={is_forced}"), transfer).await;
    }

    async fn sync_randomly(&mut self, user: &User) {
        let is_exact = self.random.random_bool(0.1);
        let mut options = SyncOptions { is_exact, ..Default::default() };
        match self.random.random_range(0..10) {
            0 => options.included = Some(Selection::new(&TEXT_PATHS)),
            1 => {
                let number = self.random.random_range(2..=self.store.borrow().get_last_number());
                options.target = SyncTarget::Change(number.into());
            }
            _ => options.included = Some(Selection::select_all()),
        }
        self.sync_files(user, options).await;
    }

    async fn run_step(&mut self) {
        let user = &self.users.choose(&mut self.random).unwrap().clone();
        let paths = Vec::from_iter(user.files.read_contents().into_keys());
        let Some(path) = paths.choose(&mut self.random) else {
            return self.sync_files(user, SyncOptions::default()).await;
        };
        let other_prefix = get_other_prefix(&user.get_status().prefix);
        let is_switching = is_switching(user).await;
        match self.random.random_range(0..100) {
            0..50 if is_switching => {
                let prefix = PREFIXES.choose(&mut self.random).unwrap();
                self.switch_branch(user, prefix).await;
            }
            0..12 => self.add_line(user, path),
            12..17 => self.add_line(user, ""),
            17..29 => {
                let merge = async |workspace: &mut Workspace, depot: &Depot<'_>| {
                    commands::merge_branch(workspace, depot, other_prefix, PickPolicy::Defer, false)
                        .await
                };
                self.run_command(user, format!("merge {other_prefix}"), merge).await;
            }
            29..36 => {
                let step = self.store.borrow_mut().change_faults(&mut self.random);
                self.steps.push(step.into());
            }
            36..41 => self.switch_branch(user, other_prefix).await,
            41..50 => self.resolve_conflicts(user).await,
            50..68 => self.save_files(user, Selection::select_all()).await,
            68..72 => self.save_files(user, Selection::new(&[path])).await,
            72..86 => self.sync_randomly(user).await,
            86..93 => self.transfer_file(user, path).await,
            93..96 => self.abort_merge(user).await,
            _ => {
                let revert = async |workspace: &mut Workspace, depot: &Depot<'_>| {
                    commands::revert_files(workspace, depot, &Selection::new(&[path])).await
                };
                self.run_command(user, format!("revert {path}"), revert).await;
            }
        }
    }

    /// Without further faults, the commands that the refusals name end every unfinished operation.
    async fn finish_operations(&mut self) {
        self.has_faults = false;
        self.store.borrow_mut().end_faults();
        for user in &self.users.clone() {
            if is_switching(user).await {
                let prefix = PREFIXES.choose(&mut self.random).unwrap();
                self.switch_branch(user, prefix).await;
                assert!(!is_switching(user).await, "the switch cannot go on or back");
            }
            let included = Some(Selection::select_all());
            self.sync_files(user, SyncOptions { included, ..Default::default() }).await;
            self.resolve_conflicts(user).await;
            self.save_files(user, Selection::select_all()).await;
            if user.get_status().merge.is_some() {
                self.abort_merge(user).await;
            }
            let status = user.get_status();
            assert!(status.merge.is_none() && status.pending_save.is_none(), "{status:?}");
        }
    }

    async fn run_steps(&mut self) {
        let users = self.users.clone();
        TEXT_PATHS.iter().for_each(|path| users[0].files.write_file(path, "1\n2\n3\n4\n".into()));
        (0..2).for_each(|_| self.add_line(&users[0], ""));
        self.save_files(&users[0], Selection::select_all()).await;
        self.store.borrow_mut().create_branch(PREFIXES);
        for user in &users {
            self.sync_files(user, SyncOptions::default()).await;
        }
        self.has_faults = true;
        for _ in 0..STEP_COUNT {
            self.run_step().await;
        }
        self.finish_operations().await;
    }
}

fn run_seed(seed: u64) -> std::thread::Result<SuccessCounts> {
    let store = Rc::<RefCell<Store>>::default();
    store.borrow_mut().repeats_messages = true;
    let users = [("ann", 0), ("bob", 1), ("cy", 1)];
    let mut model = BranchModel {
        random: StdRng::seed_from_u64(seed),
        users: users.map(|(name, index)| User::new(name, PREFIXES[index], &store)).into(),
        store,
        has_faults: false,
        removed_lines: BTreeSet::new(),
        moved_lines: BTreeSet::new(),
        carried_lines: BTreeSet::new(),
        steps: Vec::new(),
        success_counts: BTreeMap::new(),
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let result = catch_unwind(AssertUnwindSafe(|| runtime.block_on(model.run_steps())));
    result.inspect_err(|_| println!("seed={seed}\n{}", model.steps.join("\n")))?;
    Ok(model.success_counts)
}

#[test]
fn seeds_that_once_failed_pass() {
    for seed in [330, 366, 1210, 2067, 3354, 3507, 31_012_642, 31_015_595] {
        run_seed(seed).unwrap();
    }
}

#[test]
fn unfinished_merges_and_switches_lose_no_line() {
    crate::run_seeds(0..500, run_seed);
}
