//! A site that has granted or listed a lock refuses unforced saves over it.

use deltastore_simulation::request_kind::{CONFIRM_LOCKS, GET_ROOTS};

use super::*;

fn isolate_node(world: &World, node: &'static str) -> Block {
    world.block_messages(move |message| {
        *message.sender.name == *node || *message.receiver.name == *node
    })
}

/// Keeps new entries from `nodes`, unless a node of their site has them confirm a lock.
fn block_announcements(world: &World, nodes: &'static [&str]) -> Block {
    world.block_messages(move |message| match message.request_kind {
        _ if message.is_reply => false,
        CAST_LOG_VOTE | LEARN_LOG | SUBMIT_COMMAND => nodes.contains(&&*message.receiver.name),
        GET_ROOTS => nodes.contains(&&*message.sender.name),
        _ => false,
    })
}

/// Returns a site that does not lead the depot, and its three nodes.
fn select_follower(world: &World) -> (&'static str, &'static [&'static str; 3]) {
    match list_candidates(world)[0].0 {
        "a" => ("b", &["b1", "b2", "b3"]),
        _ => ("a", &["a1", "a2", "a3"]),
    }
}

async fn check_refusal(world: &World, node: &str, expected_code: ErrorCode) {
    let refusal = save_as_owner(world, node, &create_acquire(9, "bob"), false).await;
    assert_eq!(refusal.unwrap_err().code, expected_code);
}

/// Seed 4024406: the other replicas of the granting site miss the grant.
#[test]
fn lock_is_not_granted_before_a_quorum_of_the_site_has_it() {
    check_scenario(&[3, 3, 3], async |world| {
        let ((_, nodes), request) = (select_follower(world), create_acquire(1, "ann"));
        let _lag = block_announcements(world, &nodes[1..]);
        let no_confirmation = world.block_messages(|message| message.request_kind == CONFIRM_LOCKS);
        let result = world.send_lock_request(&world.get_machine(nodes[0]), &request).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);
        drop(no_confirmation);
        decide_request(world, nodes[0], &request).await;
        let _isolation = isolate_node(world, nodes[0]);
        check_refusal(world, nodes[1], ErrorCode::Locked).await;
    });
}

/// Seeds 4032323, 4070585 and 77007711.
#[test]
fn site_that_is_catching_up_grants_no_lock() {
    check_scenario(&[1, 1, 1], async |world| {
        let node = select_follower(world).1[0];
        let (machine, request) = (world.get_machine(node), create_acquire(1, "ann"));
        let no_catch_up = world.block_messages(|message| message.request_kind == GET_ROOTS);
        machine.switch_off();
        machine.switch_on();
        sleep_ms(3000).await;
        let result = world.send_lock_request(&machine, &request).await;
        assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);
        drop(no_catch_up);
        decide_request(world, node, &request).await;
        check_refusal(world, node, ErrorCode::Locked).await;
    });
}

/// Seed 4083937: the granting site loses the entry, and the other sites do not know
/// that it is chosen.
#[test]
fn site_that_lost_its_grant_stores_no_save_over_it() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(_, leader), ..] = &list_candidates(world);
        let no_learning = world.block_messages(|message| {
            [LEARN_LOG, GET_ROOTS, SUBMIT_COMMAND].contains(&message.request_kind)
        });
        decide_request(world, leader, &create_acquire(1, "ann")).await;
        let no_rounds = world.block_messages(|message| message.request_kind == CAST_LOG_VOTE);
        let machine = world.get_machine(leader);
        world.mark_disk_fault();
        machine.replace_disk();
        sleep_ms(6000).await;
        drop(no_learning);
        world.wait_until_clear(|| (!machine.is_ready()).then(|| "not ready".into())).await;
        check_refusal(world, leader, ErrorCode::Unavailable).await;
        drop(no_rounds);
        world.wait_until_repaired(&machine.site).await;
        world.mark_disk_fault();
        check_refusal(world, leader, ErrorCode::Locked).await;
    });
}

#[test]
fn site_enforces_a_lock_that_it_listed_from_one_replica() {
    check_scenario(&[3, 3, 3], async |world| {
        let ([(_, leader), ..], (_, nodes)) = (&list_candidates(world), select_follower(world));
        let _lag = block_announcements(world, &nodes[1..]);
        decide_request(world, leader, &create_acquire(1, "ann")).await;
        sleep_ms(1000).await;
        let locks = world.list_locks(&world.get_machine(nodes[0]), "depot/", false).await;
        assert_eq!(locks.unwrap().len(), 1);
        let _isolation = isolate_node(world, nodes[0]);
        check_refusal(world, nodes[1], ErrorCode::Locked).await;
    });
}

/// The first attempt reaches only one other site, and has no number.
#[test]
fn unforced_retry_passes_a_later_lock_if_another_site_has_stored_the_change() {
    check_scenario(&[1, 1, 1], async |world| {
        let [(_, leader), (_, origin), (_, holder)] = list_candidates(world);
        let owner = create_acquire(9, "bob").owner;
        let saver = Some(Saver { owner, grant: None, releases: false });
        let content = Some(draw_bytes(50).into());
        let entry =
            IntentEntry { path: get_path(), parents: Vec::new(), content, copied_from: None };
        let intent =
            world.create_intent_with(vec![entry], IntentOptions { saver, ..Default::default() });
        let no_fetches = world.block_messages(|message| message.request_kind == FETCH_CHANGES);
        let no_replies = world.block_messages(move |message| {
            message.request_kind == REPLICATE && message.receiver.name != holder
        });
        let error = attempt_save(world, &origin, &intent).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::OutcomeUnknown);
        sleep_ms(6000).await;
        decide_request(world, &leader, &create_acquire(1, "ann")).await;
        drop(no_replies);
        check_refusal(world, &leader, ErrorCode::Locked).await;
        attempt_save(world, &leader, &intent).await.unwrap();
        drop(no_fetches);
    });
}

#[test]
fn majority_of_five_sites_names_no_holder_whose_save_has_released_the_lock() {
    check_scenario(&[1; 5], async |world| {
        let holder = create_acquire(1, "ann");
        decide_request(world, "a1", &holder).await;
        let partition = world.block_messages(|message| {
            (*message.sender.site < *"c") != (*message.receiver.site < *"c")
        });
        save_as_owner(world, "a1", &holder, true).await.unwrap();
        let mut error_codes = Vec::new();
        for id in 2..5 {
            let request = create_acquire(id, "bob");
            let result = world.send_lock_request(&world.get_machine("c1"), &request).await;
            error_codes.push(result.unwrap_err().code);
        }
        assert_eq!(error_codes.last(), Some(&ErrorCode::Unavailable));
        drop(partition);
        sleep_ms(10_000).await;
        // The first request repeats one that has failed.
        for id in [4, 5] {
            let request = create_acquire(id, "bob");
            let outcome = decide_request(world, "c1", &request).await;
            assert_eq!(outcome, LockOutcome::Granted { number: 1 });
            decide_request(world, "c1", &create_release(10 + id, &request, None)).await;
        }
    });
}

#[test]
fn full_replicas_confirm_a_lock_whose_grant_they_have_applied() {
    check_scenario(&[3, 3, 3], async |world| {
        let ([(_, leader), ..], (_, nodes)) = (&list_candidates(world), select_follower(world));
        decide_request(world, leader, &create_acquire(1, "ann")).await;
        sleep_ms(2000).await;
        let full_machines = [nodes[1], nodes[2]].map(|node| world.get_machine(node));
        full_machines.iter().for_each(|machine| machine.disk.set_capacity(Some(0)));
        sleep_ms(2000).await;
        let path = FilePath::parse("depot/unrelated").unwrap();
        save_root(world, leader, path, IntentOptions::default()).await;
        sleep_ms(3000).await;
        let locks = world.list_locks(&world.get_machine(nodes[0]), "depot/", false).await;
        assert_eq!(locks.unwrap().len(), 1);
        full_machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    });
}

#[test]
fn lock_that_full_replicas_cannot_apply_is_listed_and_enforced() {
    check_scenario(&[3, 3, 3], async |world| {
        let ([(_, leader), ..], (_, nodes)) = (&list_candidates(world), select_follower(world));
        let machines = nodes.map(|node| world.get_machine(node));
        machines[1..].iter().for_each(|machine| machine.disk.set_capacity(Some(0)));
        sleep_ms(2000).await;
        decide_request(world, leader, &create_acquire(1, "ann")).await;
        sleep_ms(5000).await;
        let isolation = isolate_node(world, nodes[2]);
        assert_eq!(world.list_locks(&machines[0], "depot/", false).await.unwrap().len(), 1);
        drop(isolation);
        sleep_ms(5000).await;
        for machine in machines.iter().cycle().take(9) {
            assert_eq!(world.list_locks(machine, "depot/", false).await.unwrap().len(), 1);
            check_refusal(world, &machine.name, ErrorCode::Locked).await;
        }
        machines[0].switch_off();
        let listing = world.list_locks(&machines[2], "depot/", false).await;
        assert_eq!(listing.unwrap_err().code, ErrorCode::Unavailable);
        machines[0].switch_on();
        machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    });
}
