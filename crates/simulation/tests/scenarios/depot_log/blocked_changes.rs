//! A change whose predecessor only an unreachable site may have.

use deltastore_simulation::request_kind::FIND_VERSIONS;

use super::*;

fn name_absent_predecessor() -> IntentOptions {
    IntentOptions { absent_predecessors: vec![ChangeId([7; 16])], ..Default::default() }
}

#[test]
fn save_is_refused_instead_of_blocking_the_positions_and_breaks_of_its_depot() {
    check_scenario(&[3, 1, 1], async |world| {
        decide_request(world, "a1", &create_acquire(1, "ann")).await;
        let (partition, path) = (isolate_site(world, "c"), FilePath::parse("depot/other").unwrap());
        let entry = IntentEntry { path, parents: Vec::new(), content: None, copied_from: None };
        let intent = world.create_intent_with(vec![entry], name_absent_predecessor());
        let error = attempt_save(world, "b1", &intent).await.unwrap_err();
        assert!(error.code == ErrorCode::Unavailable && error.message.contains("predecessor="));
        sleep_ms(10_000).await;
        world.number_saved_changes(&world.get_machine("b1"), "depot").await.unwrap();
        let request = create_request(2, "bob", LockAction::Break(vec![get_path()]));
        world.send_lock_request(&world.get_machine("a1"), &request).await.unwrap();
        drop(partition);
        retry_save(world, "b1", &intent).await;
    });
}

#[test]
fn save_follows_an_acknowledged_change_that_its_site_lacks_while_a_site_is_down() {
    check_scenario(&[1, 1, 1], async |world| {
        let partition = isolate_site(world, "b");
        let predecessors = vec![save_version(world, "c1", None).await.change_id];
        let _outage = isolate_site(world, "c");
        let _lag = world.block_messages(|message| {
            *message.receiver.site == *"b"
                && [REPLICATE, FETCH_CHANGES].contains(&message.request_kind)
                && (message.request_kind == FETCH_CHANGES) == message.is_reply
        });
        drop(partition);
        sleep_ms(6000).await;
        save_root(world, "b1", get_path(), IntentOptions { predecessors, ..Default::default() })
            .await;
    });
}

/// Saves such a change at site b, and cuts site c off before the leader has asked it.
async fn save_blocked_change(world: &World, path: FilePath) -> Block {
    let _searches = world.block_messages(|message| message.request_kind == FIND_VERSIONS);
    save_root(world, "b1", path, name_absent_predecessor()).await;
    let partition = isolate_site(world, "c");
    sleep_ms(10_000).await;
    partition
}

/// Known issue: a break must number every save that a majority holds.
#[test]
#[should_panic(expected = "the break is undecided")]
fn break_is_decided_while_a_change_of_another_file_is_blocked() {
    check_scenario(&[1, 1, 1], async |world| {
        decide_request(world, "a1", &create_acquire(1, "ann")).await;
        let _partition = save_blocked_change(world, FilePath::parse("depot/other").unwrap()).await;
        let request = create_request(2, "bob", LockAction::Break(vec![get_path()]));
        let result = world.send_lock_request(&world.get_machine("a1"), &request).await;
        assert!(result.is_ok(), "the break is undecided");
    });
}

/// Known issue: the position must include the save, which must follow its predecessor.
#[test]
#[should_panic(expected = "the present has no position")]
fn present_has_a_position_while_a_change_is_blocked() {
    check_scenario(&[1, 1, 1], async |world| {
        let _partition = save_blocked_change(world, get_path()).await;
        let result = world.number_saved_changes(&world.get_machine("b1"), "depot").await;
        assert!(result.is_ok(), "the present has no position");
    });
}
