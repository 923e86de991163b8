//! Scripted failures of the depot log.

mod blocked_changes;
mod lag;
mod lagging_leaders;
mod lock_enforcement;
mod slow_replicas;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use deltastore_model::{
    ChangeId, ErrorCode, FilePath, LockAction, LockOutcome, LockOwner, LockRequest, LockRequestId,
    Name, NumberQuery, NumberedChange, PathPrefix, Result, Version,
};
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::{
    CAST_LOG_VOTE, COMMIT, FETCH_CHANGES, FETCH_LOG_ENTRIES, LEARN_LOG, REPLICATE, SUBMIT_COMMAND,
};
use deltastore_simulation::{
    Block, IntentEntry, IntentOptions, Saver, World, get_elapsed_time, get_true_time_us,
};
use futures::future::join_all;
use tokio::time::Instant;

use crate::support::*;

const DAY_US: i64 = 86_400_000_000;

/// Returns the first replica at each of three sites, in the order in which they lead the depot.
fn list_candidates(world: &World) -> [(&'static str, Name); 3] {
    let mut sites = ["a", "b", "c"];
    sites.rotate_right(usize::from(world.get_layout().get_partition("depot")) % 3);
    sites.map(|site| (site, list_replicas(world, site)[0].name.clone()))
}

async fn retry_request<T>(request: impl AsyncFn() -> Result<T>) -> T {
    for _ in 0..100 {
        match request().await {
            Err(error) if error.code.is_transient() => sleep_ms(300).await,
            result => return result.unwrap(),
        }
    }
    panic!("a request keeps failing");
}

async fn find_number(world: &World, node: &str, query: NumberQuery) -> NumberedChange {
    retry_request(async || world.find_number(&world.get_machine(node), "depot", query).await).await
}

async fn save_version(world: &World, node: &str, parent: Option<&Version>) -> Version {
    retry_save(world, node, &create_intent(world, parent, draw_bytes(50))).await
}

async fn save_root(world: &World, node: &str, path: FilePath, options: IntentOptions) -> Version {
    let content = Some(draw_bytes(50).into());
    let entry = IntentEntry { path, parents: Vec::new(), content, copied_from: None };
    retry_save(world, node, &world.create_intent_with(vec![entry], options)).await
}

/// Returns how long it takes until the sites of `nodes` have a number above `after`, unasked.
async fn measure_numbering(world: &World, nodes: &[&Name], after: u64) -> Duration {
    let (start_time, timeout) = (Instant::now(), Duration::from_secs(9));
    for node in nodes {
        let last = world.wait_for_number(&world.get_machine(node), ("depot", after), timeout).await;
        assert!(last.unwrap().number > after, "node={node}");
    }
    start_time.elapsed()
}

/// Keeps the saves of other sites from `site`, unless it fetches them.
fn block_deliveries(world: &World, site: &'static str) -> Block {
    world.block_messages(move |message| {
        message.request_kind == REPLICATE && !message.is_reply && *message.receiver.site == *site
    })
}

fn create_request(id: u8, user: &str, action: LockAction) -> LockRequest {
    let owner = LockOwner { user: user.into(), workspace: "workspace".into() };
    LockRequest { id: LockRequestId([id; 16]), owner, action }
}

fn create_acquire(id: u8, user: &str) -> LockRequest {
    create_request(id, user, LockAction::Acquire(vec![get_path()]))
}

fn create_release(id: u8, grant: &LockRequest, saved_change: Option<ChangeId>) -> LockRequest {
    let action = LockAction::Release { grants: vec![(get_path(), grant.id)], saved_change };
    create_request(id, &grant.owner.user, action)
}

async fn decide_request(world: &World, node: &str, request: &LockRequest) -> LockOutcome {
    retry_request(async || world.send_lock_request(&world.get_machine(node), request).await).await
}

#[test]
fn every_site_gets_numbers_unasked_also_after_the_loss_of_the_leading_site() {
    check_scenario(&[3, 3, 3], async |world| {
        let [(leading_site, first), (_, second), (_, third)] = &list_candidates(world);
        find_number(world, first, NumberQuery::Time(0)).await;
        for (after, node) in (0..).zip([first, second, third]) {
            save_version(world, node, None).await;
            let delay = measure_numbering(world, &[first, second, third], after).await;
            // One simulated disk operation in 200 takes up to 400 ms.
            assert!(delay < Duration::from_millis(500 + 400), "delay={delay:?}");
        }
        let _partition = isolate_site(world, leading_site);
        save_version(world, third, None).await;
        let delay = measure_numbering(world, &[second, third], 3).await;
        assert!(delay < Duration::from_secs(3), "delay={delay:?}");
    });
}

#[test]
fn quorum_number_excludes_a_number_that_only_one_replica_has_applied() {
    check_scenario(&[3, 3, 3], async |world| {
        let [(_, first), _, (site, third)] = list_candidates(world);
        let machine = world.get_machine(&third);
        let find_quorum_number = async || {
            retry_request(async || world.find_quorum_number(&machine, "depot").await).await
        };
        save_version(world, &first, None).await;
        sleep_ms(5000).await;
        assert_eq!(find_quorum_number().await.number, 1);
        let leading_name = third.clone();
        let block = world.block_messages(move |message| {
            [LEARN_LOG, CAST_LOG_VOTE, FETCH_LOG_ENTRIES].contains(&message.request_kind)
                && *message.receiver.site == *site
                && message.receiver.name != leading_name
        });
        save_version(world, &first, None).await;
        sleep_ms(5000).await;
        assert_eq!(find_number(world, &third, NumberQuery::Last).await.number, 2);
        assert_eq!(find_quorum_number().await.number, 1);
        drop(block);
        sleep_ms(30_000).await;
        assert_eq!(find_quorum_number().await.number, 2);
    });
}

/// Locks new paths through `node` until `deadline`, and returns the longest duration of a request.
async fn measure_locks(world: &World, node: &str, client_index: u8, deadline: Instant) -> Duration {
    let (machine, mut duration_max) = (world.get_machine(node), Duration::ZERO);
    for index in (0..=u8::MAX).take_while(|_| Instant::now() < deadline) {
        let path = FilePath::parse(&format!("depot/{client_index}/{index}")).unwrap();
        let mut request = create_request(client_index, "ann", LockAction::Acquire(vec![path]));
        request.id.0[0] = index;
        let start_time = Instant::now();
        world.send_lock_request(&machine, &request).await.unwrap();
        duration_max = duration_max.max(start_time.elapsed());
    }
    duration_max
}

/// Cuts the leader from its site or from all nodes, while the others lock, and then heals the cut.
fn check_locks_during_cut(is_cut_from_all: bool) {
    check_scenario(&[4, 3, 3], async |world| {
        world.set_wan_delay_ms(40);
        let [(_, leader), ..] = list_candidates(world);
        decide_request(world, &leader, &create_acquire(u8::MAX, "ann")).await;
        let (layout, deadline) = (world.get_layout(), Instant::now() + Duration::from_secs(11));
        let nodes = layout.sites.iter().flat_map(|site| &site.nodes);
        let clients = nodes.filter(|node| node.name != leader).cycle().zip(0..18);
        let clients =
            clients.map(|(node, index)| measure_locks(world, &node.name, index, deadline));
        let silence_leader = async {
            sleep_ms(1000).await;
            let name = leader.clone();
            let _partition = world.block_messages(move |message| {
                (message.sender.name == name || message.receiver.name == name)
                    && (is_cut_from_all || message.sender.site == message.receiver.site)
            });
            sleep_ms(7000).await;
        };
        let (durations, ()) = tokio::join!(join_all(clients), silence_leader);
        assert!(durations.iter().all(|duration| duration.as_secs() < 4), "{durations:?}");
    });
}

#[test]
fn locks_from_every_node_continue_while_the_leader_is_silent() {
    check_locks_during_cut(true);
}

#[test]
fn locks_from_every_node_continue_while_the_leader_is_cut_from_its_site() {
    check_locks_during_cut(false);
}

#[test]
fn idle_log_sends_no_message() {
    check_scenario(&[3, 1, 1], async |world| {
        save_history(world, "a1", 3).await;
        decide_request(world, "b1", &create_acquire(1, "ann")).await;
        sleep_ms(3000).await;
        let message_count = Arc::new(AtomicUsize::new(0));
        let counter = message_count.clone();
        let _probe = world.block_messages(move |message| {
            let is_of_log = (CAST_LOG_VOTE..=SUBMIT_COMMAND).contains(&message.request_kind);
            counter.fetch_add(is_of_log.into(), Ordering::Relaxed);
            false
        });
        sleep_ms(30_000).await;
        assert_eq!(message_count.load(Ordering::Relaxed), 0);
    });
}

#[test]
fn saves_continue_without_a_majority_and_the_status_shows_the_stall() {
    check_scenario(&[1, 1, 1, 1], async |world| {
        let (partitions, machine) =
            (["c", "d"].map(|site| isolate_site(world, site)), world.get_machine("a1"));
        save_history(world, "a1", 3).await;
        sleep_ms(10_000).await;
        let status = machine.get_status().unwrap();
        assert!(status.unnumbered_count == 3 && status.numbering_stall_ms > 9000, "{status:?}");
        let refusal = world.send_lock_request(&machine, &create_acquire(1, "ann")).await;
        assert_eq!(refusal.unwrap_err().code, ErrorCode::InsufficientSites);
        let refusal = world.find_number(&machine, "depot", NumberQuery::Number(1)).await;
        assert_eq!(refusal.unwrap_err().code, ErrorCode::Unavailable);
        drop(partitions);
        measure_numbering(world, &[&machine.name], 2).await;
        sleep_ms(500).await;
        let status = machine.get_status().unwrap();
        assert_eq!((status.unnumbered_count, status.numbering_stall_ms), (0, 0));
    });
}

/// Case 26. The first two sites accept a lock, and only the first learns that it is chosen. No
/// round runs during `fault`, which is given those sites. Then the third site asks for the lock.
fn check_chosen_entry_survives(fault: impl AsyncFn(&World, &'static str, &'static str)) {
    check_scenario(&[1, 1, 1], async |world| {
        let [(first_site, first), (second_site, _), (_, third)] = list_candidates(world);
        let absent_voter = third.clone();
        let no_learning = world.block_messages(move |message| {
            [LEARN_LOG, FETCH_LOG_ENTRIES, SUBMIT_COMMAND].contains(&message.request_kind)
                || (message.request_kind == CAST_LOG_VOTE && message.receiver.name == absent_voter)
        });
        let granted = decide_request(world, &first, &create_acquire(1, "ann")).await;
        assert_eq!(granted, LockOutcome::Granted { number: 0 });
        let no_rounds = world.block_messages(|message| message.request_kind == CAST_LOG_VOTE);
        let partition = isolate_site(world, first_site);
        sleep_ms(6000).await;
        drop((no_learning, partition));
        fault(world, first_site, second_site).await;
        let _partition = isolate_site(world, first_site);
        drop(no_rounds);
        let outcome = decide_request(world, &third, &create_acquire(2, "bob")).await;
        assert!(matches!(outcome, LockOutcome::Refused { .. }), "{outcome:?}");
    });
}

#[test]
fn chosen_entry_survives_the_erasure_of_a_voter() {
    check_chosen_entry_survives(async |world, _, second| erase_site(world, second).await);
}

#[test]
fn chosen_entry_survives_the_erasure_of_its_leader_and_then_of_its_other_voter() {
    check_chosen_entry_survives(async |world, first, second| {
        erase_site(world, first).await;
        erase_site(world, second).await;
    });
}

#[test]
fn chosen_entry_survives_mark_lost_a_move_and_joins() {
    check_chosen_entry_survives(async |world, first, second| {
        world.list_site_machines(first)[0].switch_off();
        world.mark_site_lost(first).await;
        world.add_node(second).await;
        world.drain_node(&format!("{second}1")).await;
        world.add_site(1).await;
        world.add_site(1).await;
        world.wait_until_settled().await;
    });
}

/// Case 27.
#[test]
fn change_whose_predecessor_vanished_gets_a_number() {
    check_scenario(&[1, 1], async |world| {
        let lost_replies = world.block_messages(|message| *message.sender.site == *"b");
        attempt_save(world, "a1", &create_intent(world, None, draw_bytes(50))).await.unwrap_err();
        let synced = world.read_heads(&world.get_machine("b1"), &get_path()).await.unwrap();
        world.get_machine("b1").switch_off();
        sleep_ms(6000).await;
        drop(lost_replies);
        world.get_machine("b1").switch_on();
        erase_site(world, "b").await;
        let options =
            IntentOptions { predecessors: vec![synced[0].change_id], ..Default::default() };
        let version = save_root(world, "b1", get_path(), options).await;
        measure_numbering(world, &[&"a1".into()], 0).await;
        assert_eq!(find_number(world, "b1", NumberQuery::Number(1)).await.id, version.change_id);
    });
}

#[test]
fn change_follows_a_predecessor_that_reaches_the_leader_later() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(leading_site, _), (_, second), _] = list_candidates(world);
        let cutoff_time = get_elapsed_time() + Duration::from_millis(500);
        let _delay = world.block_messages(move |message| {
            *message.receiver.site == *leading_site
                && [REPLICATE, FETCH_CHANGES].contains(&message.request_kind)
                && message.send_time < cutoff_time
        });
        let _no_takeover = world.block_messages(|message| message.request_kind == SUBMIT_COMMAND);
        let predecessors = vec![save_version(world, &second, None).await.change_id];
        sleep_ms(500).await;
        let options = IntentOptions { predecessors: predecessors.clone(), ..Default::default() };
        save_root(world, &second, get_path(), options).await;
        measure_numbering(world, &[&second], 0).await;
        assert_eq!(find_number(world, &second, NumberQuery::Number(1)).await.id, predecessors[0]);
    });
}

/// Case 28, with the lagging site as the leading one and as another.
#[test]
fn next_owner_at_a_lagging_site_gets_the_save_of_the_previous_owner() {
    for lagging_index in [0, 2] {
        check_scenario(&[1, 3, 1], async |world| {
            let candidates = list_candidates(world);
            let ((_, origin), (lagging_site, lagging)) =
                (&candidates[1], &candidates[lagging_index]);
            let (old, grant) = (save_version(world, origin, None).await, create_acquire(1, "ann"));
            decide_request(world, origin, &grant).await;
            let _lag = block_deliveries(world, lagging_site);
            let new = save_version(world, origin, Some(&old)).await;
            decide_request(world, origin, &create_release(2, &grant, Some(new.change_id))).await;
            let outcome = decide_request(world, lagging, &create_acquire(3, "bob")).await;
            let LockOutcome::Granted { number } = outcome else { panic!("{outcome:?}") };
            let (machine, prefix) =
                (world.get_machine(lagging), PathPrefix::parse("depot/").unwrap());
            let tree = world.read_tree(&machine, &prefix, number).await.unwrap();
            assert_eq!(tree["depot/file"], [new.id]);
        });
    }
}

/// Case 29, for locks.
#[test]
fn retry_of_a_granted_request_is_granted_and_a_delayed_release_ends_no_later_lock() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(_, first), (_, second), (_, third)] = &list_candidates(world);
        let (grant, granted) = (create_acquire(1, "ann"), LockOutcome::Granted { number: 0 });
        for node in [second, third] {
            assert_eq!(decide_request(world, node, &grant).await, granted);
        }
        let (release, sender) = (create_release(2, &grant, None), third.clone());
        let delay = world.delay_messages(move |message| message.sender.name == sender);
        world.send_lock_request(&world.get_machine(third), &release).await.unwrap_err();
        decide_request(world, second, &release).await;
        assert_eq!(decide_request(world, second, &create_acquire(3, "ann")).await, granted);
        drop(delay);
        sleep_ms(3000).await;
        let outcome = decide_request(world, first, &create_acquire(4, "bob")).await;
        let LockOutcome::Refused { conflicts } = outcome else { panic!("{outcome:?}") };
        assert_eq!(conflicts[0].grant, LockRequestId([3; 16]));
        assert_eq!(
            world.list_locks(&world.get_machine(first), "", false).await.unwrap(),
            conflicts
        );
    });
}

#[test]
fn owner_of_a_broken_lock_learns_of_it_and_the_next_owner_gets_its_saves() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(leading_site, first), (_, second), _] = &list_candidates(world);
        let (grant, machine) = (create_acquire(1, "ann"), world.get_machine(first));
        decide_request(world, second, &grant).await;
        let _lag = block_deliveries(world, leading_site);
        save_version(world, second, None).await;
        decide_request(
            world,
            first,
            &create_request(2, "admin", LockAction::Break(vec![get_path()])),
        )
        .await;
        let outcome = decide_request(world, first, &create_acquire(3, "bob")).await;
        assert_eq!(outcome, LockOutcome::Granted { number: 1 });
        let broken = world.list_locks(&machine, "depot/", true).await.unwrap();
        assert_eq!(&*broken[0].broken_by.as_ref().unwrap().user, "admin");
        let outcome = decide_request(world, second, &create_release(4, &grant, None)).await;
        assert_eq!(outcome, LockOutcome::Released { released_count: 0, broken });
    });
}

/// Case 29, for tag names.
#[test]
fn one_of_three_requests_for_a_tag_name_wins_and_so_does_its_retry() {
    check_scenario(&[1, 1, 1], async |world| {
        let (path, winner_count) = (FilePath::create_system_path("tags/v1").unwrap(), Cell::new(0));
        let compete = async |node: &str| {
            let version = save_root(world, node, path.clone(), IntentOptions::default()).await;
            for node in [node, "a1"] {
                let find_owner =
                    async || world.find_tag_owner(&world.get_machine(node), &version).await;
                let is_winner = retry_request(find_owner).await == version.id;
                winner_count.set(winner_count.get() + usize::from(is_winner));
            }
        };
        join_all(["a1", "b1", "c1"].map(compete)).await;
        assert_eq!(winner_count.get(), 2);
    });
}

/// Case 30, with the wrong clock at the leading site and at another.
#[test]
fn present_includes_the_saves_of_each_site_although_one_clock_is_30_days_ahead() {
    for wrong_index in [0, 1] {
        check_scenario(&[1, 1, 1], async |world| {
            let nodes = list_candidates(world).map(|(_, node)| node);
            world.set_clock_offset(&world.get_machine(&nodes[wrong_index]), 30 * DAY_US);
            for node in nodes.iter().cycle().take(6) {
                let version = save_version(world, node, None).await;
                let last = find_number(world, node, NumberQuery::Time(get_true_time_us())).await;
                assert_eq!(last.id, version.change_id, "node={node}");
            }
            let query = NumberQuery::Time(get_true_time_us() + DAY_US);
            let refusal =
                world.find_number(&world.get_machine(&nodes[wrong_index]), "depot", query).await;
            assert_eq!(refusal.unwrap_err().code, ErrorCode::InvalidRequest);
        });
    }
}

#[test]
fn past_time_is_unavailable_while_one_of_two_answering_sites_is_behind() {
    check_scenario(&[1, 1], async |world| {
        let version = save_version(world, "a1", None).await;
        world.set_clock_offset(&world.get_machine("b1"), -DAY_US);
        let (machine, time_us) = (world.get_machine("a1"), get_true_time_us());
        for (offset_us, code) in [(0, ErrorCode::Unavailable), (DAY_US, ErrorCode::InvalidRequest)]
        {
            let query = NumberQuery::Time(time_us + offset_us);
            assert_eq!(world.find_number(&machine, "depot", query).await.unwrap_err().code, code);
        }
        world.set_clock_offset(&world.get_machine("b1"), 0);
        let last = find_number(world, "a1", NumberQuery::Time(time_us)).await;
        assert_eq!(last.id, version.change_id);
    });
}

#[test]
fn cut_off_site_answers_a_closed_time_after_a_power_loss() {
    check_scenario(&[3, 1, 1], async |world| {
        save_version(world, "a1", None).await;
        sleep_ms(1000).await;
        let time_us = get_true_time_us();
        let expected = find_number(world, "a1", NumberQuery::Time(time_us)).await;
        world.list_site_machines("a").iter().for_each(|machine| machine.disk.crash());
        world.wait_until_settled().await;
        let _partition = isolate_site(world, "a");
        for machine in world.list_site_machines("a") {
            let find = |time_us| world.find_number(&machine, "depot", NumberQuery::Time(time_us));
            assert_eq!(find(time_us).await.unwrap(), expected);
            assert_eq!(find(time_us + 1).await.unwrap_err().code, ErrorCode::Unavailable);
        }
    });
}

/// Case 30, for an import.
#[test]
fn imported_history_keeps_its_times_except_one_in_the_future() {
    check_scenario(&[1, 1], async |world| {
        let mut predecessors = Vec::new();
        for time_us in [DAY_US, 2 * DAY_US, 47_200 * DAY_US] {
            let options = IntentOptions {
                predecessors,
                authored_time_us: Some(time_us),
                ..Default::default()
            };
            predecessors = vec![save_root(world, "a1", get_path(), options).await.change_id];
        }
        let version = save_version(world, "b1", None).await;
        let last = find_number(world, "b1", NumberQuery::Time(get_true_time_us())).await;
        assert_eq!((last.number, last.id), (4, version.change_id));
        let second = find_number(world, "a1", NumberQuery::Time(3 * DAY_US)).await;
        assert_eq!((second.number, second.time_us), (2, 2 * DAY_US));
    });
}

/// Saves the file through `node`, unforced, as the owner of `request`.
async fn save_as_owner(
    world: &World,
    node: &str,
    request: &LockRequest,
    releases: bool,
) -> Result<Version> {
    let (owner, grant) = (request.owner.clone(), releases.then_some(request.id));
    let options =
        IntentOptions { saver: Some(Saver { owner, grant, releases }), ..Default::default() };
    let content = Some(draw_bytes(50).into());
    let entry = IntentEntry { path: get_path(), parents: Vec::new(), content, copied_from: None };
    attempt_save(world, node, &world.create_intent_with(vec![entry], options)).await
}

#[test]
fn replica_that_missed_a_grant_or_a_releasing_save_misleads_no_request() {
    for index in 0..3 {
        check_scenario(&[3, 1], async |world| {
            let machines = world.list_site_machines("a");
            let (holder, other) = (create_acquire(1, "ann"), create_acquire(2, "bob"));
            let origin = &machines[(index + 1) % 3].name;
            let block_requests = |kinds: &'static [u8]| {
                let name = machines[index].name.clone();
                world.block_messages(move |message| {
                    kinds.contains(&message.request_kind) && message.receiver.name == name
                })
            };
            let no_log = block_requests(&[LEARN_LOG, CAST_LOG_VOTE, FETCH_LOG_ENTRIES]);
            decide_request(world, origin, &holder).await;
            for machine in &machines {
                assert_eq!(world.list_locks(machine, "depot/", false).await.unwrap().len(), 1);
                let refusal = save_as_owner(world, &machine.name, &other, false).await;
                assert_eq!(refusal.unwrap_err().code, ErrorCode::Locked);
            }
            drop(no_log);
            sleep_ms(10_000).await;

            let _no_numbers = world.block_messages(|message| message.request_kind == CAST_LOG_VOTE);
            let _no_changes = block_requests(&[COMMIT, FETCH_CHANGES]);
            save_as_owner(world, origin, &holder, true).await.unwrap();
            for machine in &machines {
                assert_eq!(world.list_locks(machine, "depot/", false).await.unwrap(), []);
            }
            save_as_owner(world, origin, &other, false).await.unwrap();
        });
    }
}
