//! Running a scenario or a seed to its verdict.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use deltastore_cluster::Settings;
use deltastore_model::SiteState;
use parking_lot::Mutex;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{Instant, sleep};

use crate::backlogs::BACKLOG_FIRST_SEED;
use crate::branches::BRANCH_FIRST_SEED;
use crate::depot_log::LogClient;
use crate::process::describe_panic;
use crate::random::{draw_bool, draw_in, draw_item, draw_ms, set_seed};
use crate::replica_faults::REPLICA_LOSS_FIRST_SEED;
use crate::slow_links::SLOW_LINK_FIRST_SEED;
use crate::verdict::{self, Checker, Verdict, Violation, count_event};
use crate::workload::{Client, Workload};
use crate::world::{POLL_INTERVAL, World};

#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    pub violation: Option<Violation>,
    /// How often each kind of operation and fault happened.
    pub counters: BTreeMap<&'static str, u64>,
    /// A hash of every delivered request and its time.
    pub digest: u64,
    pub virtual_time: Duration,
}

/// Runs `scenario` on sites of `node_counts` nodes, and then checks the final state.
pub fn run_scenario(
    seed: u64,
    node_counts: &[usize],
    scenario: impl AsyncFnOnce(Arc<World>),
) -> Report {
    run_configured(seed, node_counts, |_| {}, scenario)
}

pub fn run_configured(
    seed: u64,
    node_counts: &[usize],
    configure: impl FnOnce(&mut Settings),
    scenario: impl AsyncFnOnce(Arc<World>),
) -> Report {
    set_seed(seed);
    let simulate = async {
        verdict::start_clock();
        let world = World::new(node_counts, draw_in(2..9));
        world.update_settings(configure);
        let supervise = async {
            while !verdict::has_violation() {
                world.supervise_machines();
                sleep(POLL_INTERVAL).await;
            }
        };
        let run = async {
            scenario(world.clone()).await;
            world.check_final_state().await;
        };
        tokio::select! {
            biased;
            () = supervise => {}
            () = Box::pin(run) => {}
        }
        verdict::get_elapsed_time()
    };
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime =
        builder.enable_time().start_paused(true).build().expect("the runtime needs no I/O");
    // The requests that are dropped with the `LocalSet` spawn tasks, such as a payload's release.
    let context = runtime.enter();
    let result = catch_unwind(AssertUnwindSafe(|| LocalSet::new().block_on(&runtime, simulate)));
    drop(context);
    drop(runtime);
    let virtual_time = result.unwrap_or_else(|payload| {
        verdict::report_violation(Checker::Panic, describe_panic(payload));
        Duration::ZERO
    });
    let Verdict { violation, counters, digest } = verdict::take_verdict();
    Report { violation, counters, digest, virtual_time }
}

fn has_replica_losses(seed: u64) -> bool {
    (REPLICA_LOSS_FIRST_SEED..SLOW_LINK_FIRST_SEED).contains(&seed)
}

/// Runs random clients under random faults on a random topology.
pub fn run_seed(seed: u64) -> Report {
    set_seed(!seed);
    let site_count = draw_item(&[2, 2, 2, 2, 3, 3, 3, 3, 4, 5]);
    // Each replica stores megabytes of a backlog.
    let choices: &[usize] =
        if seed < BACKLOG_FIRST_SEED { &[1, 1, 1, 2, 3, 3, 3, 4, 5] } else { &[1, 1, 1, 2, 3] };
    // Otherwise few clusters would have parity at every site.
    let has_parity = has_replica_losses(seed) || seed < BACKLOG_FIRST_SEED && seed % 7 == 6;
    let node_count_min = if has_parity { 3 } else { 1 };
    let node_counts: Vec<_> =
        (0..site_count).map(|_| draw_item(choices).max(node_count_min)).collect();
    // No simulated change has as many entries as the default needs.
    let configure = |settings: &mut Settings| {
        // Most runs are too short for faults to meet the default.
        settings.parity_interval_s = [1, 2, 4][(seed % 3) as usize];
        if seed % 2 == 1 {
            settings.staged_entry_count_min = 2;
        }
        // Few runs have enough uploads for the default.
        if seed % 4 < 2 {
            settings.hedge_cost = 0;
        }
        match seed % 5 {
            0 => settings.spare_bytes_max = 0,
            1 => settings.spare_bytes_max = 100 << 10,
            _ => {}
        }
    };
    run_configured(seed, &node_counts, configure, async |world| {
        let checked = world.clone();
        tokio::task::spawn_local(async move { checked.check_coverage().await });
        run_random_scenario(world, seed).await
    })
}

async fn run_random_scenario(world: Arc<World>, seed: u64) {
    if seed >= BACKLOG_FIRST_SEED {
        world.prepare_backlogs().await;
    }
    if has_replica_losses(seed) {
        // A site whose nodes are starting for the first time is like one that has lost its disks.
        world.wait_until_settled().await;
    }
    // These runs are longer, so that a fault can follow a site's loss and its replacement.
    let stresses_membership = draw_bool(0.25);
    let duration = draw_ms(if stresses_membership { 15_000..50_000 } else { 5000..20_000 });
    let (workload, end_time) = (Workload::draw(), Instant::now() + duration);
    tracing::info!(?workload);
    world.history.lock().are_records_stable = true;
    if draw_bool(0.4) {
        for machine in world.list_all_machines() {
            (0..draw_in(0..4)).for_each(|_| drop(machine.add_volume()));
        }
    }
    let mut actors = JoinSet::new();
    if seed >= BACKLOG_FIRST_SEED {
        actors.spawn_local(world.clone().build_backlog());
    } else if seed >= SLOW_LINK_FIRST_SEED {
        world.limit_links();
        actors.spawn_local(world.clone().send_large_requests(end_time));
    }
    if seed % 5 == 2 {
        actors.spawn_local(world.clone().damage_spares(end_time));
    }
    for _ in 0..workload.client_count {
        let site = draw_item(&world.list_sites(|_| true));
        actors
            .spawn_local(Client { world: world.clone(), workload, site }.run_operations(end_time));
    }
    for _ in 0..draw_item(&[0, 2, 4]) {
        let site = draw_item(&world.list_sites(|_| true));
        let client = Client { world: world.clone(), workload, site };
        actors.spawn_local(LogClient::run_operations(client, end_time));
    }
    if (BRANCH_FIRST_SEED..SLOW_LINK_FIRST_SEED).contains(&seed) {
        for _ in 0..draw_in(1..3) {
            let site = draw_item(&world.list_sites(|_| true));
            actors.spawn_local(
                Client { world: world.clone(), workload, site }.run_branches(end_time),
            );
        }
    }
    if !stresses_membership || draw_bool(0.5) {
        actors.spawn_local(world.clone().inject_faults(end_time));
    }
    if stresses_membership {
        actors.spawn_local(world.clone().inject_outages(end_time));
    }
    if draw_bool(if stresses_membership { 0.8 } else { 0.35 }) {
        actors.spawn_local(world.clone().change_topology(end_time));
    }
    if draw_bool(0.3) {
        actors.spawn_local(world.clone().run_purges(end_time));
    }
    if stresses_membership || has_replica_losses(seed) || draw_bool(0.7) {
        let script_probability = if stresses_membership { 0.8 } else { 0.2 };
        world
            .clone()
            .inject_disk_faults(end_time, script_probability, has_replica_losses(seed))
            .await;
    } else if draw_bool(0.7) {
        // The site is destroyed under load and never returns.
        sleep(end_time.saturating_duration_since(Instant::now() + draw_ms(0..2000))).await;
        let site = draw_item(&world.list_sites(|state| state == SiteState::Active));
        count_event("sites destroyed");
        world.mark_disk_fault();
        world.list_site_machines(&site).iter().for_each(|machine| machine.switch_off());
        world.mark_site_lost(&site).await;
    }
    actors.join_all().await;
    if seed % 7 == 6 && world.list_sites(|state| state == SiteState::Active).len() > 1 {
        world.erase_covered_nodes().await;
    }
    if draw_bool(0.03) {
        world.wait_until_settled().await;
        if let [site, .., origin] = &world.list_sites(|state| state == SiteState::Active)[..] {
            world.fill_site(site, origin).await;
            world.replace_site_nodes(site).await;
        }
    }
}

/// Runs `seeds` on `thread_count` threads and gives each report to `handle_report`.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    handle_report: impl FnMut(u64, Report) + Send,
) {
    let (seeds, handle_report) = (Mutex::new(seeds), Mutex::new(handle_report));
    let take_seed = || seeds.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let report = run_seed(seed);
                    handle_report.lock()(seed, report);
                }
            });
        }
    });
}
