//! The messages of a busy depot must not grow with its backlog. See `journal/decisions/busy-depot.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use deltastore_model::{
    FilePath, LockAction, LockOutcome, LockOwner, LockRequest, LockRequestId, NumberQuery,
};
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::{COMMIT, COMPARE_RANGES, FETCH_PROPOSAL, SUBMIT_COMMAND};
use deltastore_simulation::{IntentEntry, World};
use futures::future::join_all;

use crate::support::*;

/// Returns the number of requests of `kind` that the nodes of `site` send during `action`.
pub async fn count_requests(
    world: &World,
    (site, kind): (&'static str, u8),
    action: impl Future,
) -> usize {
    let count = Arc::new(AtomicUsize::new(0));
    let counter = count.clone();
    let _observer = world.block_messages(move |message| {
        let is_counted = message.request_kind == kind && *message.sender.site == *site;
        counter.fetch_add(usize::from(is_counted && !message.is_reply), Ordering::Relaxed);
        false
    });
    action.await;
    count.load(Ordering::Relaxed)
}

async fn save_new_file(world: &World, index: u64) {
    let path = FilePath::parse(&format!("depot/{index}")).unwrap();
    let content = Some(draw_bytes(8).into());
    let entry = IntentEntry { path, parents: Vec::new(), content, copied_from: None };
    let node = ["a1", "a2", "a3"][index as usize % 3];
    retry_save(world, node, &world.create_intent(vec![entry])).await;
}

#[test]
fn feed_beside_commits_in_flight_needs_no_reconciliation() {
    check_scenario(&[3, 1], async |world| {
        join_all((0..10).map(|index| save_new_file(world, index))).await;
        let reader = world.get_machine("a1");
        let mut checkout = world.list_files(&reader, "depot/").await.unwrap();
        let load = async {
            for index in 10..40 {
                let absent = ["a1", "a2", "a3"][index as usize / 3 % 3];
                let _delay = world.delay_messages(move |message| {
                    message.request_kind == COMMIT
                        && !message.is_reply
                        && *message.receiver.name == *absent
                });
                save_new_file(world, index).await;
                checkout = world.follow_feed(&reader, checkout).await.unwrap();
            }
        };
        let count = count_requests(world, ("a", COMPARE_RANGES), load).await;
        // Anti-entropy sends a few, and reconciliations would send about one for each poll.
        assert!(count < 10, "count={count}");
    });
}

#[test]
fn readers_of_an_unknown_number_share_their_commands() {
    check_scenario(&[1, 1, 1], async |world| {
        save_history(world, "a1", 1).await;
        sleep_ms(3000).await;
        for (site, node) in [("a", "a1"), ("b", "b1")] {
            let reader = world.get_machine(node);
            let read = |_| world.find_number(&reader, "depot", NumberQuery::Number(2));
            let count = count_requests(world, (site, SUBMIT_COMMAND), join_all((0..50).map(read)));
            assert!(count.await <= 2);
        }
    });
}

/// After a slow transfer a round may carry 4 KiB, and the undecided requests together exceed that.
#[test]
fn overlapping_rounds_need_no_fetches() {
    check_scenario(&[1, 1, 1], async |world| {
        world.set_wan_bytes_per_s(Some(100_000));
        for node in ["a1", "b1", "c1"] {
            retry_save(world, node, &create_intent(world, None, draw_bytes(200_000))).await;
        }
        sleep_ms(10_000).await;
        world.set_wan_bytes_per_s(None);
        world.fix_wan_delay_ms(200);
        let machine = world.get_machine("a1");
        let lock_files = async |index: u64| {
            sleep_ms(10 * index).await;
            let create_path = |file| format!("depot/{index}/{file}/{}", "x".repeat(100));
            let paths = (0..3).map(|file| FilePath::parse(&create_path(file)).unwrap()).collect();
            let owner = LockOwner { user: "ann".into(), workspace: "workspace".into() };
            let request = LockRequest {
                id: LockRequestId([index as u8; 16]),
                owner,
                action: LockAction::Acquire(paths),
            };
            let outcome = world.send_lock_request(&machine, &request).await;
            assert!(matches!(outcome, Ok(LockOutcome::Granted { .. })), "outcome={outcome:?}");
        };
        lock_files(0).await;
        let locks = join_all((1..31).map(lock_files));
        let count_at_b = count_requests(world, ("b", FETCH_PROPOSAL), locks);
        let count =
            count_requests(world, ("c", FETCH_PROPOSAL), async { assert_eq!(count_at_b.await, 0) });
        assert_eq!(count.await, 0);
    });
}
