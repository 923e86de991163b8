//! A ready replica that cannot close its gap in time, beside a healthy quorum.

use std::time::Duration;

use deltastore_simulation::request_kind::{COMMIT, FETCH_CHANGES};
use deltastore_simulation::{Block, World, get_elapsed_time};

use crate::support::*;

/// Makes a1 miss `change_count` changes, which it cannot fetch while the result exists.
async fn create_gap(world: &World, change_count: usize) -> [Block; 2] {
    let blocks = [
        world.block_messages(|message| {
            message.request_kind == COMMIT && *message.receiver.name == *"a1"
        }),
        world.delay_messages(|message| {
            message.request_kind == FETCH_CHANGES && *message.sender.name == *"a1"
        }),
    ];
    save_history(world, "a2", change_count).await;
    blocks
}

#[test]
fn listing_does_not_wait_for_a_lagging_replica() {
    for (change_count, duration_max_ms) in [(100, 900), (2, 2500)] {
        check_scenario(&[3, 1], async |world| {
            let _blocks = create_gap(world, change_count).await;
            for (node, prefix) in [("a1", "depot/"), ("a1", ""), ("a2", "depot/"), ("a3", "")] {
                let start_time = get_elapsed_time();
                world.list_files(&world.get_machine(node), prefix).await.unwrap();
                let duration = get_elapsed_time() - start_time;
                assert!(duration < Duration::from_millis(duration_max_ms), "duration={duration:?}");
            }
        });
    }
}

#[test]
fn feed_of_a_lagging_replica_continues_at_the_other_one() {
    check_scenario(&[3, 1], async |world| {
        let reader = world.get_machine("a1");
        let checkout = world.list_files(&reader, "depot/").await.unwrap();
        let _blocks = create_gap(world, 100).await;
        assert_eq!(world.follow_feed(&reader, checkout).await.unwrap().list_heads().len(), 1);
    });
}

#[test]
fn lagging_replica_serves_a_site_that_has_no_other_quorum() {
    check_scenario(&[3, 1], async |world| {
        let blocks = create_gap(world, 100).await;
        let _isolation = isolate_site(world, "a");
        world.get_machine("a3").switch_off();
        drop(blocks);
        let checkout = world.list_files(&world.get_machine("a1"), "depot/").await.unwrap();
        assert_eq!(checkout.list_heads().len(), 1);
        world.get_machine("a3").switch_on();
    });
}
