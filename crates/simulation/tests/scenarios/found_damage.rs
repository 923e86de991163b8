//! `pending_replication` and `damaged_count` stay above 0 until the site has an intact copy again.

use std::sync::Arc;

use deltastore_model::api::{DiskState, MembershipChange};
use deltastore_runtime::MemoryDisk;
use deltastore_simulation::{Machine, World};

use crate::support::*;

/// Restarts a1 without a cache or further scrub cycles, so that only reads find damage. Its snapshots
/// become attachments.
async fn disable_scrubber(world: &World) -> Arc<Machine> {
    let machine = world.get_machine("a1");
    world.wait_until_scrubbed(&machine).await;
    sleep_ms(500).await;
    world.update_settings(|settings| {
        settings.scrub_interval_s = 24 * 3600;
        (settings.content_cache_bytes, settings.inline_bytes_max) = (0, 700);
    });
    restart_machine(&machine);
    world.wait_until_settled().await;
    machine
}

fn restart_machine(machine: &Machine) {
    machine.switch_off();
    machine.switch_on();
}

fn damage_attachment(disk: &MemoryDisk) {
    let names = disk.mount().list_files().unwrap();
    let name = names.into_iter().find(|name| name.ends_with(".large"));
    disk.flip_byte(&name.unwrap(), 5000);
}

#[test]
fn damage_that_a_read_found_is_repaired_after_a_restart() {
    check_scenario(&[1, 1], async |world| {
        let machine = disable_scrubber(world).await;
        let (versions, _) = save_history(world, "a1", 3).await;
        damage_attachment(&machine.disk);
        let isolation = isolate_site(world, "a");
        assert!(world.read_version(&machine, versions[0].id).await.is_err());
        restart_machine(&machine);
        drop(isolation);
        world.wait_until_repaired("a").await;
        assert_eq!(world.find_durable_sites(&versions).len(), 2);
    });
}

#[test]
fn damage_is_counted_for_as_long_as_no_other_copy_is_reachable() {
    check_scenario(&[1, 1], async |world| {
        let machine = disable_scrubber(world).await;
        let (versions, _) = save_history(world, "a1", 1).await;
        damage_attachment(&machine.disk);
        let _isolation = isolate_site(world, "a");
        assert!(world.read_version(&machine, versions[0].id).await.is_err());
        for _ in 0..100 {
            sleep_ms(1000).await;
            assert_eq!(machine.get_status().unwrap().damaged_count, 1);
        }
    });
}

#[test]
fn repair_onto_another_disk_includes_every_descendant() {
    check_scenario(&[1, 1], async |world| {
        let first = world.get_machine("a1").add_volume();
        let second = world.get_machine("a1").add_volume();
        let machine = disable_scrubber(world).await;
        let (versions, _) = save_history(world, "a1", 6).await;
        let full = std::cmp::max_by_key(first, second, |volume| {
            machine.get_volume_status(volume).unwrap().content_bytes
        });
        full.disk.set_capacity(Some(full.disk.get_used_bytes() + 5000));
        sleep_ms(2000).await;
        assert_eq!(machine.get_volume_status(&full).unwrap().state, DiskState::Full);
        damage_attachment(&full.disk);
        world.read_version(&machine, versions[0].id).await.unwrap();
        world.wait_until_repaired("a").await;
        assert_eq!(machine.get_status().unwrap().damaged_count, 0);
        assert_eq!(world.find_durable_sites(&versions).len(), 2);
    });
}

/// The joining site may hold the only copy of a version, which the others fetch once it is active.
#[test]
fn active_sites_are_pending_while_another_is_joining() {
    check_scenario(&[1, 1, 1], async |world| {
        let isolation = isolate_site(world, "c");
        world.mark_site_lost("c").await;
        world.wait_until_settled().await;
        let lost_epoch = world.get_layout().epoch;
        let check_statuses = async {
            for _ in 0..10_000 {
                let status = world.get_machine("a1").get_status().unwrap();
                assert!(status.epoch == lost_epoch || status.pending_replication > 0);
                sleep_ms(1).await;
            }
        };
        let rejoin = MembershipChange::Rejoin { site: "c".into() };
        let machine = world.get_machine("a1");
        let (result, ()) =
            tokio::join!(biased; world.send_membership_change(&machine, &rejoin), check_statuses);
        assert!(result.unwrap().epoch > lost_epoch);
        drop(isolation);
    });
}

#[test]
fn verification_ends_in_time_although_no_node_of_a_site_answers_it() {
    const VERIFY_CONTENT: u8 = 51;
    check_scenario(&[1, 5], async |world| {
        let (versions, _) = save_history(world, "a1", 1).await;
        world.wait_until_settled().await;
        let _stall = world.delay_messages(|message| message.request_kind == VERIFY_CONTENT);
        let sites = world.get_machine("a1").list_unverified_sites(&versions[0]).await;
        assert_eq!(sites.unwrap(), ["b".into()]);
    });
}

#[test]
fn content_whose_read_error_has_ended_is_not_given_up() {
    check_scenario(&[1, 1], async |world| {
        let machine = disable_scrubber(world).await;
        let (versions, _) = save_history(world, "a1", 1).await;
        let names = machine.disk.mount().list_files().unwrap();
        let name = names.into_iter().find(|name| name.ends_with(".large")).unwrap();
        let _isolation = isolate_site(world, "a");
        machine.disk.set_unreadable_range(&name, 5000..5512);
        assert!(world.read_version(&machine, versions[0].id).await.is_err());
        machine.disk.clear_unreadable_ranges();
        sleep_ms(40_000).await;
        assert_eq!(machine.get_status().unwrap().damaged_count, 0);
        world.read_version(&machine, versions[0].id).await.unwrap();
    });
}
