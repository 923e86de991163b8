//! Several workspaces under random edits, commands, kills and changes on the server.
//!
//! Two rules are checked: no content that a user wrote is lost, and status 0 means the expected
//! tree. A seed fixes the choices, but not the timing. `DELTASTORE_MODEL_SEEDS=100..200` runs others.

mod checks;
mod tree;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Stdio;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use self::tree::{clear_path, invert_case, locate_key, read_tree};
use crate::common::wait_until;
use crate::faults::{FaultyCluster, SITES};
use crate::user::{User, list_fields};

const STEP_COUNT: usize = 150;
const KEYS: [&str; 8] = ["a", "art", "art/b", "art/c", "maps", "maps/d", "x", "x/y"];
/// The keys that are written most of the time. The others collide with more files.
const COMMON_KEYS: [&str; 6] = ["a", "art/b", "art/c", "maps/d", "x", "x/y"];
const INCLUDED_DIRECTORIES: [&[&str]; 4] = [&["."], &["."], &["art"], &["art", "x"]];

fn is_at_or_below(key: &str, directory: &str) -> bool {
    directory == "." || format!("{key}/").starts_with(&format!("{directory}/"))
}

/// A user, and what the model knows of the workspace.
struct Actor {
    user: User,
    site: &'static str,
    /// Whether the token covers only `art/` and `maps/`.
    is_restricted: bool,
    included: &'static [&'static str],
    /// The files that may differ from their versions.
    changed_keys: BTreeSet<&'static str>,
    /// Whether no sync has checked all files since the cluster was restored.
    may_have_lost_versions: bool,
    /// Whether no sync has seen all files since the state was rebuilt.
    may_have_untracked_versions: bool,
    /// Whether a command that saves was interrupted, and no later one has completed.
    may_have_pending_save: bool,
}

impl Actor {
    fn includes_key(&self, key: &str) -> bool {
        self.included.iter().any(|directory| is_at_or_below(key, directory))
    }

    fn can_read(&self, key: &str) -> bool {
        !self.is_restricted || ["art", "maps"].iter().any(|right| is_at_or_below(key, right))
    }

    fn mark_changed(&mut self, key: &str) {
        let is_affected = |other: &&str| is_at_or_below(other, key) || is_at_or_below(key, other);
        self.changed_keys.extend(KEYS.into_iter().filter(is_affected));
    }
}

struct Outcome {
    status: i32,
    report: Value,
}

struct Model<'a> {
    faults: &'a mut FaultyCluster,
    random: StdRng,
    depot: String,
    observer: User,
    restricted_token: String,
    actors: Vec<Actor>,
    /// The options that select each tag and change number seen so far.
    targets: Vec<[String; 2]>,
    /// The contents with conflict markers that commands have written.
    marked_hashes: BTreeSet<String>,
    has_backup: bool,
    kill_probability: f64,
    last_duration: Duration,
}

impl<'a> Model<'a> {
    fn new(faults: &'a mut FaultyCluster, seed: u64) -> Self {
        let (depot, observer) = (format!("seed{seed}"), User::new(&faults.cluster, "a"));
        let create_actor = |site| {
            let user = User::new(&faults.cluster, site);
            user.run_json(&["clone", &depot, "."], 0);
            Actor {
                user,
                site,
                is_restricted: false,
                included: &["."],
                changed_keys: BTreeSet::new(),
                may_have_lost_versions: false,
                may_have_untracked_versions: false,
                may_have_pending_save: false,
            }
        };
        let actors = SITES.map(create_actor).into();
        let [art, maps] = ["art", "maps"].map(|name| format!("--write={depot}/{name}"));
        Self {
            restricted_token: observer.create_token(&[&art, &maps]),
            faults,
            random: StdRng::seed_from_u64(seed),
            depot,
            observer,
            actors,
            targets: Vec::new(),
            marked_hashes: BTreeSet::new(),
            has_backup: false,
            kill_probability: 0.15,
            last_duration: Duration::ZERO,
        }
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.random).unwrap().clone()
    }

    fn create_unique_text(&mut self) -> String {
        format!("{:016x}", self.random.random::<u64>())
    }

    /// Runs a command, and checks that it loses nothing. Returns `None` if it was killed.
    fn run_command(&mut self, index: usize, arguments: &[&str]) -> Option<Outcome> {
        let has_option = |options: &[&str]| options.iter().any(|option| arguments.contains(option));
        let is_killed =
            self.random.random_bool(self.kill_probability) && !has_option(&["--include"]);
        let delay = self.last_duration.mul_f64(self.random.random());
        let root = &self.actors[index].user.root;
        let texts = KEYS.iter().filter_map(|key| fs::read(locate_key(root, key)).ok());
        let marked = texts.filter(|text| text.starts_with(b"<<<<<<<"));
        self.marked_hashes.extend(marked.map(|text| blake3::hash(&text).to_hex()[..12].into()));
        let (user, start) = (&self.actors[index].user, Instant::now());
        let before = read_tree(&user.root);
        let mut command = user.create_command(arguments);
        let mut child =
            command.arg("--json").stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        if is_killed {
            std::thread::sleep(delay);
            child.kill().unwrap();
        }
        let output = child.wait_with_output().unwrap();
        if !is_killed {
            self.last_duration = start.elapsed().min(Duration::from_millis(200));
        }
        let stdout = String::from_utf8_lossy(&output.stdout);
        println!("{index}: {} -> {}: {}", arguments.join(" "), output.status, stdout.trim());
        if !has_option(&["--exact"]) {
            let must_advance = arguments[0] == "sync" && !has_option(&["--tag", "--change"]);
            self.check_nothing_lost(index, &before, must_advance);
        }
        self.actors[index].may_have_pending_save |=
            matches!(output.status.code(), None | Some(4)) && has_option(&["save", "resolve"]);
        let status = output.status.code()?;
        assert!([0, 1, 3, 4].contains(&status));
        Some(Outcome { status, report: serde_json::from_str(&stdout).unwrap() })
    }

    fn edit_tree(&mut self, index: usize) {
        let keys = if self.random.random_bool(0.9) { &COMMON_KEYS[..] } else { &KEYS };
        let (key, other_key) = (self.choose_item(keys), self.choose_item(&KEYS));
        let edits = ["write", "write", "write", "script", "link", "delete", "rename", "case"];
        let (edit, text) = (self.choose_item(&edits), self.create_unique_text());
        println!("{index}: {edit} {key} (other_key={other_key})");
        let actor = &mut self.actors[index];
        let root = &actor.user.root.clone();
        let other_path = locate_key(root, other_key);
        let is_unrelated = !is_at_or_below(key, other_key) && !is_at_or_below(other_key, key);
        match edit {
            "write" | "script" => {
                let (path, mode) =
                    (clear_path(root, key), if edit == "write" { 0o644 } else { 0o755 });
                fs::write(&path, text).unwrap();
                fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
            }
            "link" => symlink(text, clear_path(root, key)).unwrap(),
            "delete" => drop(clear_path(root, key)),
            "rename" if other_path.is_file() && is_unrelated => {
                fs::rename(other_path, clear_path(root, key)).unwrap();
                actor.mark_changed(other_key);
            }
            "rename" => return,
            _ => {
                invert_case(&other_path);
                return actor.mark_changed(other_key);
            }
        }
        actor.mark_changed(key);
    }

    fn run_local_command(&mut self, index: usize) {
        let [source, destination] = [(); 2].map(|()| self.choose_item(&COMMON_KEYS[..4]));
        let commands =
            [&["mv", source, destination][..], &["cp", source, destination], &["rm", source]];
        let arguments = self.choose_item(&commands);
        arguments[1..].iter().for_each(|key| self.actors[index].mark_changed(key));
        // These use no network, so they cannot know that a version is lost.
        if !self.actors[index].may_have_lost_versions {
            self.run_command(index, arguments);
        }
    }

    fn save_files(&mut self, index: usize, paths: &[&str]) -> Option<i32> {
        let message = self.create_unique_text();
        let outcome = self.run_command(index, &[&["save", "-m", &message], paths].concat());
        let outcome = outcome.filter(|outcome| outcome.status != 4)?;
        self.check_save(index, &outcome, &message, paths.is_empty());
        // No edit of the model repeats a version, so an old version in a rebuilt state is no undo.
        for path in outcome.report["outdated"].as_array().into_iter().flatten() {
            self.run_command(index, &["revert", path.as_str().unwrap()]);
        }
        let actor = &mut self.actors[index];
        actor.may_have_pending_save &= outcome.status == 1;
        if outcome.status != 1 && paths.is_empty() && !actor.may_have_lost_versions {
            let is_refused = !outcome.report["overlapping"][0].is_null();
            let included = KEYS.map(|key| actor.includes_key(key).then_some(key));
            actor.changed_keys.retain(|key| is_refused || !included.contains(&Some(key)));
        }
        Some(outcome.status)
    }

    /// Syncs the whole workspace with `options`, which `clone` has too, and with `sync_options`.
    fn sync_files(
        &mut self,
        index: usize,
        options: &[&str],
        sync_options: &[&str],
    ) -> Option<Outcome> {
        let (site, is_exact) = (self.actors[index].site, sync_options.contains(&"--exact"));
        let heads = self.list_heads(site);
        let outcome = self.run_command(index, &[&["sync"], options, sync_options].concat())?;
        if outcome.status != 0 {
            self.check_include_refusal(index, &heads, &outcome.report.to_string());
            return Some(outcome);
        }
        let (actor, report) = (&mut self.actors[index], &outcome.report);
        let is_pinned = !report["pin"].is_null();
        actor.may_have_lost_versions = false;
        if actor.may_have_untracked_versions {
            let unseen =
                KEYS.into_iter().filter(|key| !actor.includes_key(key) || !actor.can_read(key));
            let unseen = Vec::from_iter(unseen);
            actor.may_have_untracked_versions = !unseen.is_empty();
            actor.changed_keys.extend(unseen);
        }
        actor.changed_keys.retain(|_| !is_pinned && !is_exact);
        let (tree, is_clean) = (read_tree(&actor.user.root), actor.changed_keys.is_empty());
        let clone = is_clean.then(|| self.read_clone(index, options));
        // Replication or a killed save may have changed the heads meanwhile.
        if is_pinned || heads == self.list_heads(site) {
            if !is_pinned {
                self.check_heads(index, &heads);
            }
            clone.inspect(|clone| assert_eq!(Some(&tree), clone.as_ref(), "a clone differs"));
        }
        if let Some(number) = report["number"].as_u64().filter(|_| !is_pinned) {
            let target = ["--change".into(), number.to_string()];
            let is_whole = report["has_later_changes"] == false && report["is_partial"] == false;
            if is_clean && is_whole && report["conflicts"][0].is_null() {
                let clone = self.read_clone(index, &[&target[0], &target[1]]);
                assert_eq!(Some(tree), clone, "the workspace is not at that number");
            }
            self.targets.push(target);
        }
        Some(outcome)
    }

    fn sync_randomly(&mut self, index: usize) {
        let target = self
            .targets
            .choose(&mut self.random)
            .cloned()
            .filter(|_| self.random.random_bool(0.25));
        let mut options = Vec::from_iter(target.iter().flatten().map(String::as_str));
        options.extend(self.random.random_bool(0.6).then_some("--on-conflict=newest"));
        let mut sync_options = Vec::from_iter(self.random.random_bool(0.15).then_some("--exact"));
        let previous = self.actors[index].included;
        if self.random.random_bool(0.1) && target.is_none() {
            self.actors[index].included = self.choose_item(&INCLUDED_DIRECTORIES);
            sync_options
                .extend(self.actors[index].included.iter().flat_map(|path| ["--include", path]));
        }
        let outcome = self.sync_files(index, &options, &sync_options);
        if outcome.is_some_and(|outcome| outcome.report.to_string().contains("--include=")) {
            self.actors[index].included = previous;
        }
    }

    /// Resolves each conflict that `status` shows, with the working file or with one of its heads.
    fn resolve_conflicts(&mut self, index: usize) {
        let Some(status) = self.run_command(index, &["status"]) else { return };
        // A killed `resolve` may have left conflict markers, and someone else has merged the heads since.
        let root = self.actors[index].user.root.clone();
        let has_markers = |file: &&Value| {
            let path = locate_key(&root, file["path"].as_str().unwrap());
            fs::read(path).is_ok_and(|text| text.starts_with(b"<<<<<<<"))
        };
        let marked = status.report["outdated"].as_array().unwrap().iter().filter(has_markers);
        for conflict in status.report["conflicts"].as_array().unwrap().iter().chain(marked) {
            let path = conflict["path"].as_str().unwrap();
            let id = list_fields(&conflict["heads"], "id").choose(&mut self.random).copied();
            let take = id.filter(|_| self.random.random()).map(|id| format!("--take={id}"));
            self.actors[index].mark_changed(&path.to_lowercase());
            let arguments = Vec::from_iter(["resolve", path].into_iter().chain(take.as_deref()));
            let outcome = self.run_command(index, &arguments);
            if outcome.is_some_and(|outcome| !outcome.report["overlapping"][0].is_null()) {
                let text = self.create_unique_text();
                fs::write(clear_path(&self.actors[index].user.root, &path.to_lowercase()), text)
                    .unwrap();
                self.run_command(index, &arguments);
            }
        }
    }

    /// No second workspace gets a lock, and `status` shows it until `unlock`.
    fn compete_for_lock(&mut self, index: usize, key: &str) {
        // A killed request may be granted later, and would then refuse the saves of the model.
        let kill_probability = std::mem::take(&mut self.kill_probability);
        let report = self.run_command(index, &["lock", key]).unwrap().report;
        if let Some(path) = report["locked"][0].as_str() {
            let other_index = (index + 1) % self.actors.len();
            let other = self.run_command(other_index, &["lock", path]).unwrap().report;
            let mut other_paths = other["locked"].as_array().into_iter().flatten();
            assert!(other_paths.all(|other| !other.as_str().unwrap().eq_ignore_ascii_case(path)));
            assert!(self.run_command(index, &["status"]).unwrap().report["locked"][0].is_string());
        }
        for actor in &self.actors {
            let admin = actor.user.use_token(self.faults.cluster.get_token());
            admin.run_json(&["unlock", ".", "--force"], 0);
        }
        assert!(self.run_command(index, &["status"]).unwrap().report["locked"][0].is_null());
        self.kill_probability = kill_probability;
    }

    fn create_tag(&mut self) {
        let name = format!("{}/{}", self.depot.clone(), self.create_unique_text());
        let mut command =
            self.observer.create_command(&["tag", "create", &name, "--prefix", &self.depot]);
        if command.output().unwrap().status.success() {
            self.targets.extend(std::iter::repeat_n(["--tag".into(), name], 4));
        }
    }

    fn set_connection(&mut self, index: usize, site: &'static str, is_restricted: bool) {
        let (actor, cluster) = (&mut self.actors[index], &self.faults.cluster);
        let token = if is_restricted { &self.restricted_token } else { cluster.get_token() };
        actor.user = actor.user.use_site(cluster, site).use_token(token);
        (actor.site, actor.is_restricted) = (site, is_restricted);
        println!("{index}: site={site} is_restricted={is_restricted}");
    }

    /// Saves at site a while site c hears nothing, and syncs there at once.
    fn move_to_lagging_site(&mut self, index: usize) {
        let is_restricted = self.actors[index].is_restricted;
        self.faults.cut_site("c", true);
        self.set_connection(index, "a", is_restricted);
        self.edit_tree(index);
        self.save_files(index, &[]);
        self.set_connection(index, "c", is_restricted);
        self.sync_randomly(index);
        self.faults.cut_site("c", false);
    }

    fn rebuild_state(&mut self, index: usize) {
        println!("{index}: rebuild .deltastore");
        let actor = &mut self.actors[index];
        fs::remove_dir_all(actor.user.root.join(".deltastore")).unwrap();
        actor.user.run_json(&["init", &self.depot], 0);
        (actor.included, actor.may_have_untracked_versions) = (&["."], true);
    }

    fn back_up_or_restore(&mut self) {
        println!("restart all nodes; restore={}", self.has_backup);
        self.has_backup = !self.has_backup;
        if self.has_backup {
            return self.faults.take_backup();
        }
        self.faults.restore_backup();
        for actor in &mut self.actors {
            (actor.changed_keys, actor.may_have_lost_versions) = (KEYS.into(), true);
        }
    }

    fn run_step(&mut self) {
        let (index, key) =
            (self.random.random_range(0..self.actors.len()), self.choose_item(&KEYS));
        match self.random.random_range(0..100) {
            0..28 => self.edit_tree(index),
            28..32 => self.run_local_command(index),
            32..48 => _ = self.save_files(index, &[]),
            48..51 => _ = self.save_files(index, &[key]),
            51..75 => self.sync_randomly(index),
            75..78 => self.compete_for_lock(index, key),
            78..81 => _ = self.run_command(index, &["sync", key]),
            81..88 => self.resolve_conflicts(index),
            88..90 => self.create_tag(),
            90..94 => {
                let (site, is_restricted) =
                    (self.choose_item(&SITES), self.random.random_bool(0.4));
                let site = self.choose_item(&[site, self.actors[index].site]);
                self.set_connection(
                    index,
                    site,
                    is_restricted && !self.actors[index].is_restricted,
                );
            }
            94..97 => self.move_to_lagging_site(index),
            97 => self.rebuild_state(index),
            _ => self.back_up_or_restore(),
        }
    }

    /// Without further faults, the documented commands end every conflict and lead to one tree.
    fn check_convergence(&mut self) {
        self.kill_probability = 0.0;
        let have_equal_heads =
            || SITES.iter().all(|site| self.list_heads(site) == self.list_heads("a"));
        wait_until("all sites have the same heads", have_equal_heads);
        for index in (0..self.actors.len()).cycle().take(2 * self.actors.len()) {
            self.set_connection(index, "a", false);
            self.actors[index].included = &["."];
            let has_converged = (0..12).any(|_| {
                let sync_status = self.sync_files(index, &[], &["--include", "."]).unwrap().status;
                let save_status = self.save_files(index, &[]);
                self.resolve_conflicts(index);
                (sync_status, save_status) == (0, Some(0))
            });
            assert!(has_converged, "workspace {index} keeps a conflict or a failure");
        }
        let trees: Vec<_> = self.actors.iter().map(|actor| read_tree(&actor.user.root)).collect();
        assert!(trees.iter().all(|tree| *tree == trees[0]), "{trees:?}");
    }
}

#[test]
fn random_histories_lose_no_content_and_status_0_means_the_expected_tree() {
    let seeds = std::env::var("DELTASTORE_MODEL_SEEDS").unwrap_or("0..8".into());
    let (start, end) = seeds.split_once("..").expect("DELTASTORE_MODEL_SEEDS is START..END");
    let mut faults = FaultyCluster::start();
    for seed in start.parse::<u64>().unwrap()..end.parse().unwrap() {
        println!("seed={seed}");
        let mut model = Model::new(&mut faults, seed);
        (0..STEP_COUNT).for_each(|_| model.run_step());
        model.check_convergence();
    }
}
