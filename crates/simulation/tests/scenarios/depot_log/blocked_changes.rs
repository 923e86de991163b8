//! A change whose predecessor only an unreachable site may have.

use super::*;

/// Cuts site c off, and saves such a change at site b.
async fn save_blocked_change(world: &World, path: FilePath) -> Block {
    let partition = isolate_site(world, "c");
    let options =
        IntentOptions { absent_predecessors: vec![ChangeId([7; 16])], ..Default::default() };
    save_root(world, "b1", path, options).await;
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
