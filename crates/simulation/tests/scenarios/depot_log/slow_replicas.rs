//! Locks beside a slow leader or a late voter. See `journal/decisions/slow-replicas.md`.

use std::sync::OnceLock;

use deltastore_simulation::request_kind::GET_ROOTS;

use super::*;

/// Longer than the stalls that the simulation gives a few jobs, and shorter than a call's timeout.
const DURATION_MAX: Duration = Duration::from_millis(1500);

async fn measure_lock(world: &World, node: &str, index: u8) -> Duration {
    let path = FilePath::parse(&format!("depot/locked{index}")).unwrap();
    let request = create_request(index, "ann", LockAction::Acquire(vec![path]));
    let start_time = Instant::now();
    let outcome = world.send_lock_request(&world.get_machine(node), &request).await;
    assert!(matches!(outcome, Ok(LockOutcome::Granted { .. })), "outcome={outcome:?}");
    start_time.elapsed()
}

/// Locks through `nodes` in turn, ten times a second. Returns the durations in order.
async fn measure_locks(
    world: &World,
    nodes: &[Name],
    indexes: std::ops::Range<u8>,
) -> Vec<Duration> {
    let first_index = indexes.start;
    let measure = async |index: u8| {
        sleep_ms(100 * u64::from(index - first_index)).await;
        measure_lock(world, &nodes[usize::from(index) % nodes.len()], index).await
    };
    join_all(indexes.map(measure)).await
}

/// Records the nodes that send rounds while the block exists.
fn record_leaders(world: &World) -> (Arc<std::sync::Mutex<Vec<Name>>>, Block) {
    let names = Arc::<std::sync::Mutex<Vec<Name>>>::default();
    let shared_names = names.clone();
    let observer = world.block_messages(move |message| {
        if message.request_kind == CAST_LOG_VOTE && !message.is_reply {
            let mut names = shared_names.lock().unwrap();
            names.push(message.sender.name.clone());
            names.dedup();
        }
        false
    });
    (names, observer)
}

#[test]
fn slow_leader_is_replaced_also_for_a_sender_that_has_not_heard_of_it() {
    const ANNOUNCE_SLOWNESS: u8 = 168;
    check_scenario(&[3, 3, 3], async |world| {
        world.fix_wan_delay_ms(40);
        let [(_, first), ..] = list_candidates(world);
        let nodes = ["a", "b", "c"].map(|site| list_replicas(world, site)[2].name.clone());
        let uninformed = nodes[0].clone();
        let _block = world.block_messages(move |message| {
            message.request_kind == ANNOUNCE_SLOWNESS && message.receiver.name == uninformed
        });
        measure_lock(world, &nodes[0], 0).await;
        world.get_machine(&first).set_job_delay(Duration::from_millis(800));
        measure_locks(world, &nodes, 1..30).await;
        let (leaders, _observer) = record_leaders(world);
        let mut durations = measure_locks(world, &nodes[1..], 30..60).await;
        measure_locks(world, &nodes[..1], 60..70).await;
        assert!(!leaders.lock().unwrap().contains(&first), "leaders={leaders:?}");
        durations.sort();
        assert!(durations[15] < Duration::from_millis(400), "durations={durations:?}");
        world.get_machine(&first).set_job_delay(Duration::ZERO);
    });
}

#[test]
fn overloaded_cluster_keeps_its_leader() {
    check_scenario(&[1, 1, 1], async |world| {
        world.fix_wan_delay_ms(40);
        let nodes = list_candidates(world).map(|(_, name)| name);
        let set_delays =
            |delay| nodes.iter().for_each(|name| world.get_machine(name).set_job_delay(delay));
        set_delays(Duration::from_millis(300));
        measure_locks(world, &nodes, 0..40).await;
        let (leaders, _observer) = record_leaders(world);
        measure_locks(world, &nodes, 40..100).await;
        assert_eq!(*leaders.lock().unwrap(), nodes[..1]);
        set_delays(Duration::ZERO);
    });
}

#[test]
fn vote_needs_no_fetch_of_a_change_that_an_earlier_round_has_fetched() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(_, first), (second_site, second), (third_site, _)] = list_candidates(world);
        world.fix_wan_delay_ms(80);
        measure_lock(world, &first, 0).await;
        let _third_site = world.block_messages(move |message| {
            message.request_kind == CAST_LOG_VOTE && *message.receiver.site == *third_site
        });
        let first_fetch_time = OnceLock::new();
        let _later_fetches = world.delay_messages(move |message| match message.request_kind {
            _ if message.is_reply => false,
            REPLICATE => *message.receiver.site == *second_site,
            GET_ROOTS => true,
            FETCH_CHANGES if message.sender.name == second => {
                *first_fetch_time.get_or_init(|| message.send_time) != message.send_time
            }
            _ => false,
        });
        save_version(world, &first, None).await;
        // One of these locks arrives while the voter fetches the change for the round that numbers it.
        let durations = measure_locks(world, std::slice::from_ref(&first), 1..6).await;
        assert!(durations.iter().all(|&duration| duration < DURATION_MAX), "{durations:?}");
    });
}

#[test]
fn replica_applies_a_chosen_entry_once_its_late_vote_has_accepted_it() {
    check_scenario(&[1, 1, 1], async |world| {
        let [_, (second_site, second), _] = list_candidates(world);
        world.fix_wan_delay_ms(40);
        measure_lock(world, &second, 0).await;
        sleep_ms(1000).await;
        let _delay = world.delay_messages(move |message| {
            let is_recent = get_elapsed_time() < message.send_time + Duration::from_millis(100);
            let is_vote = message.request_kind == CAST_LOG_VOTE && !message.is_reply;
            is_vote && is_recent && *message.receiver.site == *second_site
                || message.request_kind == FETCH_LOG_ENTRIES
        });
        let duration = measure_lock(world, &second, 1).await;
        assert!(duration < DURATION_MAX, "duration={duration:?}");
    });
}
