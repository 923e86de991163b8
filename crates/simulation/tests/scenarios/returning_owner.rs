//! Saves, reads and the handoff after an owner at site a has returned.

use deltastore_simulation::request_kind::{
    ACCEPT_HANDOFF, EXPORT_CONTENTS, FIND_ENCODINGS, GET_REBUILD_STATES,
};
use deltastore_simulation::{Block, Envelope, World};

use crate::dead_node::{EditedFile, measure_wan_percent};
use crate::spares::{save_copy, save_file, stop_owner};
use crate::support::*;

const MISSED_EDIT_COUNT: usize = 3;

/// Saves a file, of which the first fallback holder stores the last edits.
async fn save_without_owner(world: &World) -> EditedFile {
    let mut file = save_file(world).await;
    stop_owner(world).await;
    for _ in 0..MISSED_EDIT_COUNT {
        file.save_delta(world, false).await;
    }
    sleep_ms(3000).await;
    file
}

/// Starts the owner. No repair, handoff or other fetch gets a content while the result exists.
async fn start_owner_without_repair(world: &World) -> Block {
    let block = world.delay_messages(|message: &Envelope| {
        [ACCEPT_HANDOFF, EXPORT_CONTENTS, FIND_ENCODINGS].contains(&message.request_kind)
    });
    list_holders(world, "a")[0].switch_on();
    sleep_ms(5000).await;
    block
}

async fn wait_for_handoff(world: &World) {
    let fallback = &list_holders(world, "a")[1];
    let has_contents = || fallback.get_status().unwrap().content_bytes > 0;
    assert!(has_contents());
    world.wait_until_clear(|| has_contents().then(|| "the handoff is pending".into())).await;
}

#[test]
fn owner_stores_edits_before_it_has_repaired_their_base() {
    for is_remote in [false, true] {
        check_scenario(&[3, 1, 1], async |world| {
            let mut file = save_without_owner(world).await;
            let _block = start_owner_without_repair(world).await;
            // Site a must then acknowledge a save of site b.
            let _isolation = isolate_site(world, "c");
            let save = async {
                match is_remote {
                    true => file.save_edit(world, "b1").await,
                    false => file.save_delta(world, false).await,
                }
            };
            assert!(measure_wan_percent(world, save).await < 20);
            let (_isolation, holders) = (isolate_site(world, "a"), list_holders(world, "a"));
            holders[1].switch_off();
            world.read_version(&holders[0], file.head.id).await.unwrap();
            holders[1].switch_on();
        });
    }
}

#[test]
fn read_does_not_wait_for_the_repair_of_its_owner() {
    check_scenario(&[3, 1, 1], async |world| {
        let file = save_without_owner(world).await;
        let _block = start_owner_without_repair(world).await;
        let (_isolation, start_time) = (isolate_site(world, "a"), tokio::time::Instant::now());
        file.check_reads(world).await;
        assert!(start_time.elapsed().as_secs() < 3, "duration={:?}", start_time.elapsed());
    });
}

#[test]
fn fallback_holder_keeps_promoted_links_until_the_owner_has_rebuilt_them() {
    check_scenario(&[3, 1, 1], async |world| {
        let mut file = save_without_owner(world).await;
        let (block, holders) = (start_owner_without_repair(world).await, list_holders(world, "a"));
        // No other site can take over a deferred rebuild.
        let _states = world.block_messages(|message: &Envelope| {
            message.request_kind == GET_REBUILD_STATES && *message.sender.site == *"a"
        });
        file.save_delta(world, false).await;
        let count_deferred = || holders[0].get_status().unwrap().deferred_rebuild_count;
        assert!(count_deferred() as usize >= MISSED_EDIT_COUNT);
        drop(block);
        wait_for_handoff(world).await;
        assert_eq!(count_deferred(), 0);
    });
}

#[test]
fn handoff_replaces_a_copy_that_is_damaged_at_the_owner() {
    check_scenario(&[3, 1, 1], async |world| {
        let mut file = EditedFile::save_first_version(world).await;
        world.wait_until_settled().await;
        sleep_ms(1000).await;
        let holders = list_holders(world, "a");
        world.mark_disk_fault();
        flip_content_byte(&holders[0], &file.content[1000..][..32]).await;
        stop_owner(world).await;
        // It promotes the spare copy, and adds no content.
        save_copy(world, &holders[2].name, &mut file).await;
        sleep_ms(3000).await;
        let _isolation = isolate_site(world, "a");
        holders[0].switch_on();
        wait_for_handoff(world).await;
        holders[1].switch_off();
        world.read_version(&holders[0], file.head.id).await.unwrap();
        holders[1].switch_on();
    });
}
