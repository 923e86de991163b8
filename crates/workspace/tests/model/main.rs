//! Workspaces in memory under random commands, with kills and I/O errors between any two actions.
//!
//! Every seed checks that no content is lost, that a complete `sync` gives the tree of the heads, that
//! no save is forced over a lock, and that lockable files never conflict. Even seeds only edit, rename
//! and merge: there each file and each edit must survive, whatever the order of the renames, and
//! no file gets a second name without a conflict.
//! Two seeds in seven begin with a history without origins.
//! `DELTASTORE_MODEL_SEEDS=100..200` runs other seeds, and prints the steps of one that fails.

mod ancestry;
mod branches;
mod checks;
mod cluster;
mod faults;
mod files;
mod large_trees;
mod origins;
mod other_programs;
mod outages;
mod predecessors;
mod replacements;
mod scenarios;
mod spellings;
mod steps;
mod trace;
mod user;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use rand::SeedableRng;
use rand::rngs::StdRng;

use self::cluster::Store;
use self::user::User;

const STEP_COUNT: usize = 60;
const THREAD_COUNT: u64 = 4;
const PREFIXES: [&str; 2] = ["game/main/", "game/release/"];
/// The first line of each file, and the start of each of its names.
const IDENTITIES: [&str; 4] = ["a.txt", "b.txt", "c.map", "d.map"];

/// How often each command has succeeded.
type SuccessCounts = BTreeMap<String, usize>;

struct Model {
    random: StdRng,
    store: Rc<RefCell<Store>>,
    /// Two in the main line, and one in the release branch.
    users: Vec<User>,
    /// Whether users only edit, rename and merge.
    is_lossless: bool,
    detects_stale_edits: bool,
    has_faults: bool,
    /// Whether the steps include those of `outages`.
    has_outages: bool,
    /// By user, the paths that `edit` has marked since the last command that may close files.
    recent_marks: BTreeSet<(&'static str, String)>,
    /// Whether the steps are those of `other_programs`.
    uses_other_programs: bool,
    /// Whether those steps copy files and give them the names of others, instead of undoing edits.
    reuses_paths: bool,
    /// The lines that a user has undone and no user has decided to keep.
    undone_lines: BTreeSet<String>,
    /// The files for which a conflict was shown that involves a rename.
    shown_renames: BTreeSet<&'static str>,
    /// The lines that the users of the main line have written.
    written_lines: BTreeSet<String>,
    /// By user and key, the last text that a command replaced.
    replaced_texts: BTreeMap<(&'static str, String), String>,
    steps: Vec<String>,
    success_counts: SuccessCounts,
}

fn create_model(seed: u64) -> Model {
    let (store, is_lossless) = (Rc::<RefCell<Store>>::default(), seed.is_multiple_of(2));
    let detects_stale_edits = seed % 10 < 2;
    // A save that arrives after its successor is a second head, even under a lock.
    store.borrow_mut().delays_saves = seed % 4 == 1;
    store.borrow_mut().unnumbered_change_count = [0, 0, 1, 3][seed as usize / 4 % 4];
    let users = [("ann", 0), ("bob", 0), ("cy", 1)]
        .map(|(name, index)| User::new(name, PREFIXES[index], &store));
    Model {
        random: StdRng::seed_from_u64(seed),
        store,
        users: users.into(),
        is_lossless,
        detects_stale_edits,
        shown_renames: BTreeSet::new(),
        has_faults: false,
        has_outages: false,
        recent_marks: BTreeSet::new(),
        uses_other_programs: false,
        reuses_paths: false,
        undone_lines: BTreeSet::new(),
        written_lines: BTreeSet::new(),
        replaced_texts: BTreeMap::new(),
        steps: Vec::new(),
        success_counts: BTreeMap::new(),
    }
}

fn run_seed(seed: u64, mut model: Model) -> std::thread::Result<SuccessCounts> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let is_upgraded = seed % 7 < 2;
    let run = async {
        model.create_project().await;
        for index in 0..STEP_COUNT {
            model.store.borrow_mut().omits_origins = is_upgraded && index < STEP_COUNT * 2 / 3;
            match model.uses_other_programs {
                true => model.run_step_with_other_programs().await,
                false if model.has_outages => model.run_step_with_outages().await,
                false => model.run_step().await,
            }
        }
        // Each of its commands waits a second for the writer.
        if model.uses_other_programs && seed.is_multiple_of(199) {
            model.check_unfinished_writes().await;
        }
        model.check_convergence().await;
        if model.is_lossless && !model.uses_other_programs && !is_upgraded {
            model.check_file_ids();
        }
    };
    let result = catch_unwind(AssertUnwindSafe(|| runtime.block_on(run)));
    result.inspect_err(|_| println!("seed={seed}\n{}", model.steps.join("\n")))?;
    Ok(std::mem::take(&mut model.success_counts))
}

#[test]
fn random_commands_and_kills_keep_every_rule() {
    run_seeds(0..2000, |seed| run_seed(seed, create_model(seed)));
}

#[test]
fn other_programs_and_reused_paths_lose_no_edit() {
    run_seeds(0..2000, |seed| run_seed(seed, other_programs::create_model(seed)));
}

#[test]
fn saves_of_unknown_outcome_and_later_commands_keep_every_rule() {
    run_seeds(0..1000, |seed| run_seed(seed, outages::create_model(seed)));
}

#[test]
fn seeds_that_once_failed_pass() {
    let seeds =
        [40_422, 6_119_644, 7_002_221, 7_007_171, 7_032_556, 7_101_834, 9_012_732, 20_021_552];
    seeds.into_iter().for_each(|seed| check_seed(seed, other_programs::create_model));
    [41_308, 201_280, 20_021_980].into_iter().for_each(|seed| check_seed(seed, create_model));
}

/// A known issue: `resolve` takes a version in which it has repeated an outdated head for an undo.
#[test]
#[should_panic(expected = "the workspaces keep a conflict")]
fn resolve_merges_across_a_repetition_of_an_outdated_head() {
    check_seed(31_000_284, other_programs::create_model);
}

fn check_seed(seed: u64, create_model: fn(u64) -> Model) {
    if let Err(panic) = run_seed(seed, create_model(seed)) {
        std::panic::resume_unwind(panic);
    }
}

fn run_seeds(default_seeds: Range<u64>, run_seed: fn(u64) -> std::thread::Result<SuccessCounts>) {
    let seeds = std::env::var("DELTASTORE_MODEL_SEEDS").map_or(default_seeds, |seeds| {
        let (start, end) = seeds.split_once("..").expect("DELTASTORE_MODEL_SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    // With one thread in its pool, the order of a seed's actions is fixed.
    let run_part = |part| {
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(1).stack_size(16 << 20).build().unwrap();
        pool.install(|| {
            Vec::from_iter(
                seeds
                    .clone()
                    .filter(|seed| seed % THREAD_COUNT == part)
                    .map(|seed| (seed, run_seed(seed).ok())),
            )
        })
    };
    let results = std::thread::scope(|scope| {
        let threads =
            Vec::from_iter((0..THREAD_COUNT).map(|part| scope.spawn(move || run_part(part))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    let mut totals = BTreeMap::<_, usize>::new();
    for (command, count) in results.iter().flat_map(|(_, counts)| counts).flatten() {
        *totals.entry(command).or_default() += count;
    }
    println!("success_counts={totals:?}");
    let failed_seeds =
        Vec::from_iter(results.iter().filter(|(_, counts)| counts.is_none()).map(|(seed, _)| seed));
    assert!(failed_seeds.is_empty(), "failed_seeds={failed_seeds:?}");
}
