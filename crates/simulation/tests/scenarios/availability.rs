//! One bad node or clock does not make the others fail or wait.

use std::time::Duration;

use deltastore_cluster::Settings;
use deltastore_model::{FilePath, Version};
use deltastore_simulation::random::{draw_bytes, draw_item};
use deltastore_simulation::request_kind::{CANCEL_PUSH, FETCH_CHANGES, PUSH_CHUNK};
use deltastore_simulation::{Block, IntentEntry, Machine, World, run_scenario};
use futures::future::join_all;
use tokio::time::Instant;

use crate::support::*;

/// Checks every node but `bad_machine`. With two sites, each needs the other for a save.
async fn check_other_nodes(world: &World, bad_machine: &Machine) {
    for machine in ["a", "b"].into_iter().flat_map(|site| world.list_site_machines(site)) {
        if machine.name != bad_machine.name {
            world.check_availability(&machine).await;
        }
    }
}

fn cut_from_site(world: &World, machine: &Machine) -> Block {
    let name = machine.name.clone();
    world.block_messages(move |message| {
        message.sender.site == message.receiver.site
            && (message.sender.name == name || message.receiver.name == name)
    })
}

#[test]
fn node_that_is_cut_from_its_site_blocks_no_save() {
    for node_count in [3, 5] {
        check_scenario(&[node_count, 1], async |world| {
            let machine = draw_item(&world.list_site_machines("a"));
            let _block = cut_from_site(world, &machine);
            sleep_ms(10_000).await;
            check_other_nodes(world, &machine).await;
        });
    }
}

#[test]
fn stopped_node_blocks_no_request() {
    check_scenario(&[3, 1], async |world| {
        let machine = draw_item(&world.list_site_machines("a"));
        machine.switch_off();
        check_other_nodes(world, &machine).await;
        machine.switch_on();
    });
}

#[test]
fn node_whose_syncs_fail_blocks_no_request() {
    check_scenario(&[3, 1], async |world| {
        let machine = draw_item(&world.list_site_machines("a"));
        machine.disk.fail_syncs(u32::MAX);
        check_other_nodes(world, &machine).await;
        world.check_availability(&machine).await;
        machine.disk.fail_syncs(0);
    });
}

#[test]
fn node_with_a_full_disk_blocks_no_request_and_serves_its_own() {
    for restarts in [false, true] {
        check_scenario(&[3, 1], async |world| {
            let machine = draw_item(&world.list_site_machines("a"));
            machine.disk.set_capacity(Some(0));
            if restarts {
                machine.disk.crash();
                sleep_ms(3000).await;
            }
            // A log has room for some records in its padding.
            save_generations(world, "a1", 400, 1, Vec::new()).await;
            check_other_nodes(world, &machine).await;
            world.check_availability(&machine).await;
            machine.disk.set_capacity(None);
        });
    }
}

#[test]
fn site_whose_disks_fill_in_turn_still_serves_reads() {
    check_scenario(&[1, 1, 3], async |world| {
        let (machines, mut heads) = (world.list_site_machines("c"), Vec::new());
        for machine in &machines {
            heads = save_generations(world, "a1", 1, 1, heads).await;
            sleep_ms(5000).await;
            machine.disk.set_capacity(Some(0));
            // A log has room for some records in its padding.
            heads = save_generations(world, "a1", 1, 150, heads).await;
            for reader in &machines {
                world.sync_heads(reader, "depot/", None).await.unwrap();
            }
        }
        for machine in &machines {
            world.list_files(machine, "depot/").await.unwrap();
            assert_eq!(world.read_heads(machine, &heads[0].entry.path).await.unwrap().len(), 1);
        }
        machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    });
}

/// Its record exceeds the padding of a log, for which a full disk still has room.
async fn save_large_change(world: &World, node: &str) -> FilePath {
    let create_entry = |index| IntentEntry {
        path: FilePath::parse(&format!("depot/{index:01000}")).unwrap(),
        parents: Vec::new(),
        content: None,
        copied_from: None,
    };
    let intent = world.create_intent((0..150).map(create_entry).collect());
    retry_save(world, node, &intent).await.entry.path
}

/// Saves at site c once without each of `absent_names`, and then fills the disks of those nodes.
async fn fill_unequal_replicas(world: &World, absent_names: &[&'static str]) {
    let _no_fetches = world.block_messages(|message| {
        message.request_kind == FETCH_CHANGES && !message.is_reply && *message.sender.site == *"c"
    });
    for &absent_name in absent_names {
        let cut = world.block_messages(move |message| *message.receiver.name == *absent_name);
        save_large_change(world, if absent_name == "c3" { "c1" } else { "c3" }).await;
        // The blocked messages are lost by then.
        sleep_ms(6000).await;
        drop(cut);
        sleep_ms(3000).await;
    }
    absent_names.iter().for_each(|name| world.get_machine(name).disk.set_capacity(Some(0)));
}

async fn check_unequal_replicas(world: &World, absent_names: &[&'static str]) {
    fill_unequal_replicas(world, absent_names).await;
    // No full replica can store this one.
    let path = save_large_change(world, "a1").await;
    sleep_ms(10_000).await;
    let machines = world.list_site_machines("c");
    for machine in machines.iter().chain(&machines) {
        assert_eq!(world.read_heads(machine, &path).await.unwrap().len(), absent_names.len() + 1);
        world.read_log(machine, &path).await.unwrap();
        let checkout = world.list_files(machine, "depot/").await.unwrap();
        world.follow_feed(machine, checkout).await.unwrap();
    }
    machines.iter().for_each(|machine| machine.disk.set_capacity(None));
}

#[test]
fn two_full_replicas_that_each_lack_a_change_block_no_read() {
    check_scenario(&[1, 1, 3], async |world| check_unequal_replicas(world, &["c1", "c2"]).await);
}

#[test]
fn three_full_replicas_that_each_lack_a_change_block_no_read() {
    check_scenario(&[1, 1, 3], async |world| {
        check_unequal_replicas(world, &["c1", "c2", "c3"]).await;
    });
}

/// Reads at a cut-off site whose three replicas each lack another change, and have `free_bytes`.
fn check_cut_off_full_site(free_bytes: u64, ballast_bytes: u64) {
    check_scenario(&[1, 1, 3], async |world| {
        let machines = world.list_site_machines("c");
        restart_with_ballast(world, &machines, ballast_bytes).await;
        fill_unequal_replicas(world, &["c1", "c2", "c3"]).await;
        let _partition = isolate_site(world, "c");
        for machine in &machines {
            machine.disk.set_capacity(Some(machine.disk.get_used_bytes() + free_bytes));
        }
        let path = FilePath::parse(&format!("depot/{:01000}", 0)).unwrap();
        for machine in machines.iter().chain(&machines) {
            let heads = world.read_heads(machine, &path).await;
            assert_eq!(heads.expect("no replica has the changes of a quorum").len(), 3);
            world.list_files(machine, "depot/").await.unwrap();
        }
        machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    });
}

#[test]
fn cut_off_site_that_saves_have_filled_serves_reads() {
    check_cut_off_full_site(15 << 20, 0);
}

#[test]
fn cut_off_site_that_another_program_has_filled_serves_reads() {
    for free_bytes in [0, 4 << 20] {
        check_cut_off_full_site(free_bytes, Settings::default().ballast_bytes);
    }
}

/// Release 0.3.0 left these nodes no space for a ballast.
#[test]
#[should_panic(expected = "no replica has the changes of a quorum")]
fn cut_off_site_without_a_free_byte_serves_reads() {
    check_cut_off_full_site(0, 0);
}

#[test]
fn head_that_full_replicas_lack_outlives_the_replica_that_showed_it() {
    check_scenario(&[1, 1, 3], async |world| {
        fill_unequal_replicas(world, &["c1", "c2"]).await;
        // Both full replicas have the same heads of this file, so only they are asked.
        let create_entry = |index| IntentEntry {
            path: FilePath::parse(&format!("depot/new/{index:01000}")).unwrap(),
            parents: Vec::new(),
            content: None,
            copied_from: None,
        };
        let intent = world.create_intent((0..150).map(create_entry).collect());
        let version = retry_save(world, "a1", &intent).await;
        sleep_ms(10_000).await;
        let machines = world.list_site_machines("c");
        let checkout = world.list_files(&machines[2], "depot/new/").await.unwrap();
        assert_eq!(checkout.list_heads().len(), 150);
        machines[2].switch_off();
        sleep_ms(5000).await;
        for machine in machines[..2].iter().chain(&machines[..2]) {
            assert_eq!(world.read_heads(machine, &version.entry.path).await.unwrap().len(), 1);
            sleep_ms(5000).await;
        }
        machines.iter().for_each(|machine| machine.disk.set_capacity(None));
        machines[2].switch_on();
    });
}

/// A purge drops the pushes that a node has received, which has the same effect as their loss.
#[test]
fn site_that_lost_the_pushes_of_a_chain_waits_for_them_only_once() {
    check_scenario(&[1, 1, 1], async |world| {
        let _block = world.block_messages(|message| {
            [PUSH_CHUNK, CANCEL_PUSH].contains(&message.request_kind)
                && *message.receiver.site == *"c"
        });
        world.set_wan_delay_ms(2);
        let (versions, _) = save_history(world, "a1", 60).await;
        sleep_ms(10_000).await;
        assert_eq!(world.find_durable_sites(&versions).len(), 3);
    });
}

/// Saves `generation_count` versions of each of `file_count` files, each as a change of its own.
async fn save_generations(
    world: &World,
    node: &str,
    file_count: usize,
    generation_count: usize,
    mut heads: Vec<Version>,
) -> Vec<Version> {
    for _ in 0..generation_count {
        let save_child = async |index: usize| {
            let entry = IntentEntry {
                path: FilePath::parse(&format!("depot/history/{index}")).unwrap(),
                parents: Vec::from_iter(heads.get(index).map(|head| head.id)),
                content: Some(draw_bytes(10).into()),
                copied_from: None,
            };
            retry_save(world, node, &world.create_intent(vec![entry])).await
        };
        heads = join_all((0..file_count).map(&save_child)).await;
    }
    heads
}

#[test]
fn rebuild_is_about_as_fast_after_the_clock_went_back() {
    let measure_rebuild = |clock_offsets_s: [i64; 3]| {
        let mut duration = Duration::ZERO;
        let report = run_scenario(0, &[1, 1], async |world| {
            world.set_wan_delay_ms(40);
            world.wait_until_settled().await;
            let mut heads = Vec::new();
            for (offset_s, generation_count) in clock_offsets_s.into_iter().zip([6, 1, 2]) {
                world.set_clock_offset(&world.get_machine("a1"), offset_s * 1_000_000);
                heads = save_generations(&world, "a1", 100, generation_count, heads).await;
            }
            let (machine, start_time) = (world.get_machine("b1"), Instant::now());
            world.mark_disk_fault();
            machine.replace_disk();
            world.wait_until_clear(|| (!machine.is_ready()).then(|| "not ready".into())).await;
            duration = start_time.elapsed();
        });
        assert_eq!(report.violation, None);
        duration
    };
    let expected = measure_rebuild([0; 3]);
    for clock_offsets_s in [[0, -3600, 0], [7200, 3600, 0]] {
        let actual = measure_rebuild(clock_offsets_s);
        assert!(actual < 2 * expected, "{clock_offsets_s:?}: {actual:?}, expected {expected:?}");
    }
}
