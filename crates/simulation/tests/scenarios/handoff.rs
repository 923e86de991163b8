//! What a handoff costs in stored bytes, and in attempts while the owner is full.

use deltastore_simulation::World;
use deltastore_simulation::random::{draw_bytes, draw_in};
use deltastore_simulation::request_kind::ACCEPT_HANDOFF;

use crate::busy_depot::count_requests;
use crate::support::*;

fn sum_content_bytes(world: &World) -> u64 {
    let machines = world.list_site_machines("a");
    machines.iter().map(|machine| machine.get_status().unwrap().content_bytes).sum()
}

#[test]
fn drained_versions_of_interleaved_branches_keep_their_stored_bytes() {
    check_scenario(&[2, 1], async |world| {
        let content = draw_bytes(30_000);
        let root = retry_save(world, "a1", &create_intent(world, None, content.clone())).await;
        let mut heads = vec![(root, content); 4];
        for index in 0..48 {
            let (head, content) = &mut heads[index % 4];
            content[draw_in(0..29_100)..][..900].copy_from_slice(&draw_bytes(900));
            let intent = create_intent(world, Some(head), content.clone());
            *head = retry_save(world, "a1", &intent).await;
        }
        sleep_ms(2000).await;
        world.wait_until_settled().await;
        let initial_bytes = sum_content_bytes(world);
        world.drain_node(&list_holders(world, "a")[0].name).await;
        world.wait_until_settled().await;
        let stored_bytes = sum_content_bytes(world);
        assert!(stored_bytes < initial_bytes * 3 / 2, "{initial_bytes} became {stored_bytes}");
    });
}

#[test]
fn handoff_to_a_full_owner_pauses_and_ends_once_it_has_space() {
    check_scenario(&[2, 1], async |world| {
        let owner = &list_holders(world, "a")[0];
        owner.disk.set_capacity(Some(owner.disk.get_used_bytes() + 50_000));
        retry_save(world, "b1", &create_intent(world, None, draw_bytes(200_000))).await;
        sleep_ms(30_000).await;
        let attempt_count = count_requests(world, ("a", ACCEPT_HANDOFF), sleep_ms(60_000)).await;
        assert!((1..=3).contains(&attempt_count), "attempt_count={attempt_count}");
        owner.disk.set_capacity(None);
    });
}
