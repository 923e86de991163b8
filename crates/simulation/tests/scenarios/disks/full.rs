//! The manual's remedies relieve a full node, also one without a free byte, as release 0.3.0 left it.

use deltastore_cluster::Settings;

use super::*;

fn remove_free_space(machine: &Machine) {
    machine.disk.set_capacity(Some(machine.disk.get_used_bytes()));
}

/// Saves files in long segments, and then restarts site a with no free byte.
async fn exhaust_site(world: &World) {
    world.update_settings(|settings| {
        (settings.inline_bytes_max, settings.segment_bytes) = (32 << 10, 16 << 20);
    });
    let machines = world.list_site_machines("a");
    machines.iter().for_each(|machine| machine.disk.close_handles());
    world.wait_until_settled().await;
    for mut file in (0..80).map(File::new) {
        file.save_edit(world).await;
    }
    sleep_ms(8000).await;
    for machine in &machines {
        // The start removes the padding of the logs.
        machine.disk.set_capacity(Some(0));
        machine.disk.close_handles();
        sleep_ms(1000).await;
        remove_free_space(machine);
    }
}

async fn wait_for_free_space(world: &World, machine: &Machine) {
    let find_obstacle = || {
        let free_bytes = machine.disk.mount().get_free_bytes().unwrap();
        (free_bytes < 10 * FILE_BYTES as u64).then(|| format!("free_bytes={free_bytes}"))
    };
    world.wait_until_clear(find_obstacle).await;
    world.wait_until_settled().await;
    File::new(1000).save_edit(world).await;
}

#[test]
fn nodes_that_saves_have_filled_are_replaced() {
    check_scenario(&[3, 1, 1], async |world| {
        world.fill_site("a", "b").await;
        world.replace_site_nodes("a").await;
    });
}

#[test]
fn nodes_without_a_free_byte_are_replaced() {
    check_scenario(&[3, 1, 1], async |world| {
        exhaust_site(world).await;
        world.replace_site_nodes("a").await;
    });
}

#[test]
fn added_node_frees_space_on_a_node_without_any() {
    check_scenario(&[1, 1, 1], async |world| {
        exhaust_site(world).await;
        world.add_node("a").await;
        wait_for_free_space(world, &world.get_machine("a1")).await;
    });
}

#[test]
fn added_disk_frees_space_in_a_data_directory_without_any() {
    check_scenario(&[1, 1], async |world| {
        exhaust_site(world).await;
        world.get_machine("a1").add_volume();
        wait_for_free_space(world, &world.get_machine("a1")).await;
    });
}

#[test]
fn sites_whose_catalogs_are_full_still_agree_on_a_node() {
    check_scenario(&[1, 1], async |world| {
        world.update_settings(|settings| settings.inline_bytes_max = 4 << 20);
        let machines = ["a1", "b1"].map(|name| world.get_machine(name));
        machines.iter().for_each(|machine| machine.disk.close_handles());
        world.wait_until_settled().await;
        machines.iter().for_each(|machine| machine.disk.set_capacity(Some(1 << 20)));
        assert!(attempt_save(world, "a1", &create_intent(world, None, vec![1])).await.is_err());
        world.add_node("a").await;
        machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    });
}

#[test]
fn full_site_that_lacks_a_record_catches_up_after_a_restart_and_votes() {
    check_scenario(&[1, 1, 1], async |world| {
        world.update_settings(|settings| settings.inline_bytes_max = 4 << 20);
        let machines = ["a1", "b1"].map(|name| world.get_machine(name));
        machines.iter().for_each(|machine| machine.disk.close_handles());
        sleep_ms(1000).await;
        world.wait_until_settled().await;
        let fill_disk = |machine: &Machine| {
            machine.disk.set_capacity(Some(machine.disk.get_used_bytes() + (12 << 20)));
            assert!(machine.get_status().unwrap().pending_replication > 0);
        };
        fill_disk(&machines[0]);
        retry_save(world, "c1", &world.create_intent(create_deletions(1))).await;
        sleep_ms(5000).await;
        fill_disk(&machines[1]);
        machines[0].disk.close_handles();
        sleep_ms(5000).await;
        let outcome = attempt_save(world, "c1", &world.create_intent(create_deletions(1))).await;
        assert!(outcome.is_err(), "a save used the reserve after the catch-up");
        machines[1].switch_off();
        let addition =
            tokio::time::timeout(std::time::Duration::from_secs(60), world.add_node("a"));
        addition.await.expect("site a did not vote within 60 s");
        machines[1].switch_on();
        machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    });
}

/// Starts a1 with `free_bytes` after it has missed a change, and returns whether it becomes ready.
async fn restart_lagging_node(world: &World, free_bytes: u64) -> bool {
    let machine = world.get_machine("a1");
    // The start removes the padding of the logs.
    machine.disk.set_capacity(Some(0));
    machine.disk.close_handles();
    sleep_ms(3000).await;
    machine.switch_off();
    retry_save(world, "c1", &world.create_intent(create_deletions(10))).await;
    machine.disk.set_capacity(Some(machine.disk.get_used_bytes() + free_bytes));
    machine.switch_on();
    sleep_ms(10_000).await;
    machine.is_ready()
}

fn check_catch_up(free_bytes: u64) {
    check_scenario(&[1, 1, 1], async |world| {
        world.update_settings(|settings| settings.inline_bytes_max = 4 << 20);
        assert!(restart_lagging_node(world, free_bytes).await, "the node stays catching_up");
        world.get_machine("a1").disk.set_capacity(None);
    });
}

#[test]
fn node_with_less_than_half_of_its_reserve_catches_up() {
    check_catch_up(1 << 20);
}

#[test]
fn node_that_another_program_has_filled_catches_up_and_stores_its_ballast_again() {
    check_scenario(&[1, 1, 1], async |world| {
        let (machine, length) = (world.get_machine("a1"), Settings::default().ballast_bytes);
        restart_with_ballast(world, std::slice::from_ref(&machine), length).await;
        machine.switch_off();
        retry_save(world, "c1", &world.create_intent(create_deletions(300))).await;
        remove_free_space(&machine);
        machine.switch_on();
        sleep_ms(10_000).await;
        assert!(machine.is_ready());
        let get_length = || machine.disk.mount().open_file("reserved-space")?.get_length();
        assert_eq!(get_length().unwrap(), 0);
        machine.disk.set_capacity(None);
        sleep_ms(10_000).await;
        assert_eq!(get_length().unwrap(), length);
    });
}

#[test]
fn sites_that_another_program_has_filled_agree_on_a_node_and_hand_off_files() {
    check_scenario(&[1, 1], async |world| {
        let machines = ["a1", "b1"].map(|name| world.get_machine(name));
        let ballast_bytes = Settings::default().ballast_bytes;
        restart_with_ballast(world, &machines, ballast_bytes).await;
        for mut file in (0..20).map(File::new) {
            file.save_edit(world).await;
        }
        world.wait_until_settled().await;
        // This start removes the padding of the logs, and ignores the ballast.
        world.update_settings(|settings| settings.ballast_bytes = 0);
        for machine in &machines {
            machine.disk.set_capacity(Some(0));
            machine.disk.close_handles();
        }
        sleep_ms(3000).await;
        world.update_settings(|settings| settings.ballast_bytes = ballast_bytes);
        for machine in &machines {
            remove_free_space(machine);
            machine.disk.close_handles();
        }
        let addition =
            tokio::time::timeout(std::time::Duration::from_secs(60), world.add_node("a"));
        addition.await.expect("no site can store a vote");
        sleep_ms(20_000).await;
        assert!(machines[0].get_status().unwrap().handoff_count > 0);
        machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    });
}

/// Release 0.3.0 left this node no space for a ballast.
#[test]
#[should_panic(expected = "the node stays catching_up")]
fn node_without_a_free_byte_catches_up() {
    check_catch_up(0);
}

#[test]
fn added_node_relieves_a_node_that_is_too_full_to_catch_up() {
    check_scenario(&[1, 1, 1], async |world| {
        exhaust_site(world).await;
        assert!(!restart_lagging_node(world, 0).await);
        world.add_node("a").await;
        wait_for_free_space(world, &world.get_machine("a1")).await;
    });
}

/// Leaves the nodes of site a without a change, and without content whose handoff frees space.
async fn fill_lagging_nodes(world: &World) {
    world.list_site_machines("a").iter().for_each(|machine| remove_free_space(machine));
    sleep_ms(2000).await;
    retry_save(world, "c1", &world.create_intent(create_deletions(300))).await;
}

fn replace_lagging_full_nodes(node_count: usize) {
    check_scenario(&[node_count, 1, 1], async |world| {
        fill_lagging_nodes(world).await;
        let timeout = std::time::Duration::from_secs(60);
        let replacement = tokio::time::timeout(timeout, world.replace_site_nodes("a"));
        replacement.await.expect("the replicas do not move");
    });
}

#[test]
fn one_node_replaces_three_that_are_too_full_to_merge() {
    check_scenario(&[3, 1, 1], async |world| {
        fill_lagging_nodes(world).await;
        world.add_node("a").await;
        for name in ["a1", "a2", "a3"] {
            world.drain_node(name).await;
        }
        sleep_ms(100).await;
        world.wait_until_settled().await;
        assert_eq!(world.list_site_machines("a").len(), 1);
    });
}

#[test]
fn only_replica_moves_off_a_node_that_is_too_full_to_merge() {
    replace_lagging_full_nodes(1);
}

#[test]
fn three_replicas_move_off_nodes_that_are_too_full_to_merge() {
    replace_lagging_full_nodes(3);
}

/// Leaves a1 without the space to copy the partition that only a2 holds at site a.
async fn fill_node_without_replica(world: &World) -> Arc<Machine> {
    retry_save(world, "b1", &world.create_intent(create_deletions(40))).await;
    world.wait_until_settled().await;
    let machine = world.get_machine("a1");
    // The start removes the padding of the logs.
    machine.disk.set_capacity(Some(0));
    machine.disk.close_handles();
    sleep_ms(3000).await;
    machine.disk.set_capacity(Some(machine.disk.get_used_bytes() + 10_000));
    machine
}

/// Adds a node while `joiner` cannot copy its new replica. With two sites, that needs a quorum at site a.
async fn add_node_during_blocked_move(world: &World, joiner: &Machine) {
    sleep_ms(5000).await;
    let (layout, name) = (world.get_layout(), &joiner.name);
    let is_replica = layout.sites[0].is_replica(layout.get_partition("depot"), name);
    assert!(!(is_replica && joiner.is_ready()), "node={name} has space for its new replica");
    let addition = tokio::time::timeout(std::time::Duration::from_secs(30), world.add_node("a"));
    addition.await.expect("site a has no quorum");
}

#[test]
fn site_keeps_its_quorum_while_it_grows_to_three_replicas_with_a_full_node() {
    check_scenario(&[2, 1], async |world| {
        let machine = fill_node_without_replica(world).await;
        world.add_node("a").await;
        add_node_during_blocked_move(world, &machine).await;
        world.drain_node("a1").await;
        sleep_ms(100).await;
        world.wait_until_settled().await;
        assert!(world.get_layout().find_node("a1").is_none());
    });
}

#[test]
fn site_keeps_its_quorum_while_it_shrinks_to_a_full_node() {
    check_scenario(&[2, 1], async |world| {
        let machine = fill_node_without_replica(world).await;
        world.drain_node("a2").await;
        add_node_during_blocked_move(world, &machine).await;
        machine.disk.set_capacity(None);
    });
}

/// a1 has its own partitions, but not the space for a partition of a2.
#[test]
fn learner_that_is_too_small_keeps_its_own_partitions_writable_and_blocks_no_other_change() {
    let (run_count, configure) = (std::cell::Cell::new(0), |settings: &mut Settings| {
        (settings.inline_bytes_max, settings.memtable_bytes) = (16 << 10, 1 << 20);
    });
    for is_removal in [false, true] {
        check_configured_scenario(&[2, 2], configure, async |world| {
            let (machine, layout) = (world.get_machine("a1"), world.get_layout());
            let depots = ["a1", "a2"].map(|name| {
                let mut depots = (0..100).map(|index| format!("depot{index}"));
                depots.find(|depot| layout.sites[0].is_replica(layout.get_partition(depot), name))
            });
            // A seed with few partitions may give all to one node.
            let [Some(own_depot), Some(other_depot)] = depots else { return };
            run_count.set(run_count.get() + 1);
            let create_deletion = |depot: &str, index: usize| {
                let path = FilePath::parse(&format!("{depot}/{index:0200}")).unwrap();
                IntentEntry { path, parents: Vec::new(), content: None, copied_from: None }
            };
            for start in (0..3000).step_by(50) {
                let entries = (start..start + 50).map(|index| create_deletion(&other_depot, index));
                retry_save(world, "b1", &world.create_intent(entries.collect())).await;
            }
            world.wait_until_settled().await;
            // The disk counts as full below 256 KiB, and takes records down to 64 KiB.
            machine.disk.set_capacity(Some(machine.disk.get_used_bytes() + 200_000));
            if is_removal {
                world.drain_node("a2").await
            } else {
                world.add_node("a").await
            }
            sleep_ms(30_000).await;
            let intent = world.create_intent(vec![create_deletion(&own_depot, 0)]);
            attempt_save(world, "a1", &intent).await.unwrap();
            world.drain_node("b2").await;
            let find_member = || world.get_layout().find_node("b2").map(|_| "b2 stays".into());
            world.wait_until_clear(find_member).await;
            assert!(!world.get_layout().sites[0].is_placed(), "node=a1 had enough space");
            machine.disk.set_capacity(None);
        });
    }
    assert!(run_count.get() >= 2, "run_count={}", run_count.get());
}

/// Purges a content whose dependant does not fit into the data directory of a1 as a snapshot.
async fn purge_base_at_full_node(world: &World) {
    let (versions, _) = save_history(world, "b1", 2).await;
    sleep_ms(3000).await;
    world.wait_until_settled().await;
    let machine = world.get_machine("a1");
    // The start removes the padding of the logs.
    machine.disk.set_capacity(Some(0));
    machine.disk.close_handles();
    sleep_ms(1000).await;
    machine.disk.set_capacity(Some(machine.disk.get_used_bytes() + 20_000));
    world.purge_version(&world.get_machine("b1"), &versions[0]).await.unwrap();
}

#[test]
fn added_disk_takes_a_key_without_the_space_to_erase_its_purged_base() {
    check_scenario(&[1, 1, 1], async |world| {
        world.update_settings(|settings| settings.inline_bytes_max = 32 << 10);
        purge_base_at_full_node(world).await;
        sleep_ms(5000).await;
        let machine = world.get_machine("a1");
        machine.add_volume();
        sleep_ms(60_000).await;
        assert_eq!(machine.get_status().unwrap().erased_count, 1);
        machine.disk.set_capacity(None);
    });
}

#[test]
fn node_without_the_space_to_erase_a_purged_base_is_replaced() {
    check_scenario(&[1, 1, 1], async |world| {
        purge_base_at_full_node(world).await;
        world.add_node("a").await;
        sleep_ms(10_000).await;
        world.drain_node("a1").await;
        sleep_ms(100).await;
        world.wait_until_settled().await;
    });
}

#[test]
fn full_node_does_not_fetch_what_it_cannot_store() {
    check_scenario(&[1, 1, 1], async |world| {
        world.update_settings(|settings| settings.inline_bytes_max = 32 << 10);
        let machine = world.get_machine("c1");
        machine.disk.close_handles();
        world.wait_until_settled().await;
        remove_free_space(&machine);
        save_files(world, 0..20).await;
        let start_bytes = count_wan_bytes(world, &["a", "b"]);
        sleep_ms(12_000).await;
        let wan_bytes = count_wan_bytes(world, &["a", "b"]) - start_bytes;
        assert!(wan_bytes < 10 * FILE_BYTES, "wan_bytes={wan_bytes}");
        assert!(machine.get_status().unwrap().pending_replication > 0);
        machine.disk.set_capacity(None);
    });
}

#[test]
fn replica_notices_that_another_program_has_filled_its_disk() {
    check_scenario(&[1, 1], async |world| {
        File::new(0).save_edit(world).await;
        world.wait_until_settled().await;
        let machine = world.get_machine("a1");
        remove_free_space(&machine);
        assert!(machine.get_status().unwrap().pending_replication > 0);
        machine.disk.set_capacity(None);
    });
}

/// A vote needs space in the catalog, and these small indexes have no parity to release.
#[test]
#[should_panic(expected = "no site can store a vote")]
fn sites_without_a_free_byte_agree_on_a_node() {
    check_scenario(&[1, 1], async |world| {
        let machines = ["a1", "b1"].map(|name| world.get_machine(name));
        for machine in &machines {
            machine.disk.set_capacity(Some(0));
            machine.disk.close_handles();
        }
        let addition =
            tokio::time::timeout(std::time::Duration::from_secs(60), world.add_node("a"));
        addition.await.expect("no site can store a vote");
        machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    });
}
