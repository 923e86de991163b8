//! Random seeds.

use deltastore_simulation::{
    BACKLOG_FIRST_SEED, BRANCH_FIRST_SEED, REPLICA_LOSS_FIRST_SEED, SLOW_LINK_FIRST_SEED, run_seed,
    run_seeds,
};

#[test]
fn random_seeds_violate_no_promise() {
    let thread_count = std::thread::available_parallelism().unwrap().get().min(8);
    let (mut violations, mut save_count, mut erasure_count) = (Vec::new(), 0, 0);
    let mut decoded_count = 0;
    run_seeds(0..300, thread_count, |seed, report| {
        violations.extend(report.violation.map(|violation| format!("seed {seed}: {violation}")));
        save_count += report.counters.get("saves acknowledged").unwrap_or(&0);
        decoded_count += report.counters.get("covered contents decoded").unwrap_or(&0);
        erasure_count += report.counters.get("nodes erased at every site at once").unwrap_or(&0);
    });
    assert_eq!(violations, [""; 0]);
    assert!(save_count > 3000, "save_count={save_count}: the clients hardly ran");
    assert!(decoded_count > 10_000, "decoded_count={decoded_count}: few checks found coverage");
    assert!(erasure_count > 10, "erasure_count={erasure_count}: few runs depended on parity");
}

#[test]
fn random_seeds_with_branches_violate_no_promise() {
    let (mut violations, mut nested_count) = (Vec::new(), 0);
    run_seeds(BRANCH_FIRST_SEED..BRANCH_FIRST_SEED + 60, 4, |seed, report| {
        violations.extend(report.violation.map(|violation| format!("seed {seed}: {violation}")));
        nested_count += report.counters.get("branches of branches").unwrap_or(&0);
    });
    assert_eq!(violations, [""; 0]);
    assert!(nested_count > 30, "nested_count={nested_count}: few branches were branched");
}

#[test]
fn random_seeds_with_a_lost_replica_at_every_site_violate_no_promise() {
    let (mut violations, mut erasure_count) = (Vec::new(), 0);
    run_seeds(REPLICA_LOSS_FIRST_SEED..REPLICA_LOSS_FIRST_SEED + 40, 4, |seed, report| {
        violations.extend(report.violation.map(|violation| format!("seed {seed}: {violation}")));
        erasure_count +=
            report.counters.get("catalogs erased beside another site's disk fault").unwrap_or(&0);
    });
    assert_eq!(violations, [""; 0]);
    assert!(erasure_count > 30, "erasure_count={erasure_count}: few replicas were lost");
}

#[test]
fn random_seeds_with_slow_links_violate_no_promise() {
    let (mut violations, mut signal_count) = (Vec::new(), 0);
    run_seeds(SLOW_LINK_FIRST_SEED..SLOW_LINK_FIRST_SEED + 24, 4, |seed, report| {
        violations.extend(report.violation.map(|violation| format!("seed {seed}: {violation}")));
        signal_count += report.counters.get("progress signals of slow transfers").unwrap_or(&0);
    });
    assert_eq!(violations, [""; 0]);
    assert!(signal_count > 10, "signal_count={signal_count}: few transfers were slow");
}

#[test]
fn random_seeds_with_backlogs_above_the_message_limit_violate_no_promise() {
    let mut violations = Vec::new();
    let mut counts = [("backlogs of releases", 0), ("backlogs of undecided locks", 0)];
    run_seeds(BACKLOG_FIRST_SEED..BACKLOG_FIRST_SEED + 16, 4, |seed, report| {
        violations.extend(report.violation.map(|violation| format!("seed {seed}: {violation}")));
        for (name, count) in &mut counts {
            *count += report.counters.get(name).unwrap_or(&0);
        }
    });
    assert_eq!(violations, [""; 0]);
    assert!(counts.iter().all(|&(_, count)| count > 0), "{counts:?}");
}

#[test]
fn one_seed_gives_one_run() {
    for seed in 1000..1020 {
        let other_thread = std::thread::spawn(move || run_seed(seed));
        assert_eq!(run_seed(seed), other_thread.join().unwrap(), "seed={seed}");
    }
}
