//! Membership changes that meet other faults.

use std::time::Duration;

use deltastore_model::api::MembershipChange;
use deltastore_model::{ErrorCode, FilePath, NumberQuery, SiteState, Version};
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::{FETCH_CHANGES, GET_ROOTS};
use deltastore_simulation::{Block, IntentEntry, Machine, World};

use crate::support::*;

/// Saves through `node` in enough depots to use every partition.
async fn save_in_all_partitions(world: &World, node: &str) -> Vec<Version> {
    let mut versions = Vec::new();
    for index in 0..24 {
        let path = FilePath::parse(&format!("depot{index}/file")).unwrap();
        let content = Some(draw_bytes(200).into());
        let entry = IntentEntry { path, parents: Vec::new(), content, copied_from: None };
        versions.push(retry_save(world, node, &world.create_intent(vec![entry])).await);
    }
    versions
}

fn switch_site_off(world: &World, site: &str) {
    world.list_site_machines(site).iter().for_each(|machine| machine.switch_off());
}

fn switch_site_on(world: &World, site: &str) {
    world.list_site_machines(site).iter().for_each(|machine| machine.switch_on());
}

async fn check_loss_is_not_agreed(world: &World, node: &str, site: &str) {
    let change = world.create_mark_lost(site, false);
    let outcome = world.send_membership_change(&world.get_machine(node), &change).await;
    assert_eq!(outcome.map_err(|error| error.code).err(), Some(ErrorCode::OutcomeUnknown));
}

/// Sites a and b agree on an epoch without c. Then b is erased, and c reaches only b.
#[test]
fn erased_site_does_not_vote_on_its_own_loss() {
    for node_counts in [[1, 1, 1], [3, 3, 3]] {
        check_scenario(&node_counts, async |world| {
            let first_layout = world.get_layout();
            let partition_of_c = isolate_site(world, "c");
            world.add_node("a").await;
            save_in_all_partitions(world, "a1").await;
            world.mark_disk_fault();
            switch_site_off(world, "b");
            sleep_ms(6000).await;
            let _partition_of_a = isolate_site(world, "a");
            drop(partition_of_c);
            for machine in world.list_site_machines("b") {
                machine.replace_disk();
                machine.install_node(&first_layout);
            }
            check_loss_is_not_agreed(world, "c1", "b").await;
        });
    }
}

#[test]
fn half_of_four_sites_marks_no_site_lost() {
    check_scenario(&[1, 1, 1, 1], async |world| {
        let _partition = world.block_messages(|message| {
            (*message.sender.site < *"c") != (*message.receiver.site < *"c")
        });
        check_loss_is_not_agreed(world, "a1", "c").await;
        check_loss_is_not_agreed(world, "c1", "a").await;
    });
}

/// Site b is marked lost by force and replaced by c. Then a is erased and reaches only b, which
/// starts with its old disks.
#[test]
fn erased_site_forms_no_cluster_with_a_lost_site() {
    for node_counts in [[1, 1], [3, 3]] {
        check_scenario(&node_counts, async |world| {
            world.mark_disk_fault();
            switch_site_off(world, "b");
            world.mark_site_lost("b").await;
            world.add_site(1).await;
            world.wait_until_settled().await;
            save_history(world, "a1", 1).await;
            let _partition = isolate_site(world, "c");
            world.list_site_machines("a").iter().for_each(|machine| machine.replace_disk());
            switch_site_on(world, "b");
            sleep_ms(8000).await;
            for node in ["a1", "b1"] {
                let intent = create_intent(world, None, draw_bytes(50));
                assert!(attempt_save(world, node, &intent).await.is_err(), "node={node}");
            }
            assert!(!world.get_machine("a1").is_ready());
        });
    }
}

#[test]
fn node_is_added_while_a_site_and_a_local_node_are_down() {
    check_scenario(&[3, 3, 3], async |world| {
        switch_site_off(world, "c");
        world.get_machine("a1").switch_off();
        world.add_node("a").await;
        sleep_ms(10_000).await;
        save_in_all_partitions(world, "a2").await;
        world.get_machine("a1").switch_on();
        wait_until_ready(world, &["a1", "a4"]).await;
        save_in_all_partitions(world, "b1").await;
        switch_site_on(world, "c");
    });
}

#[test]
fn small_site_serves_saves_while_a_new_node_copies_the_catalog() {
    for node_count in [1, 2] {
        check_scenario(&[node_count, 1], async |world| {
            save_in_all_partitions(world, "a1").await;
            let new_name = format!("a{}", node_count + 1);
            let slow_copy = world.delay_messages(move |message| {
                message.request_kind == FETCH_CHANGES && *message.sender.name == *new_name
            });
            world.add_node("a").await;
            sleep_ms(5000).await;
            for version in save_in_all_partitions(world, "a1").await {
                world.read_heads(&world.get_machine("a1"), &version.entry.path).await.unwrap();
            }
            drop(slow_copy);
        });
    }
}

#[test]
fn joining_replica_becomes_ready_after_a_site_and_a_local_node_fail() {
    check_scenario(&[3, 3, 3], async |world| {
        let slow_copy = world.block_messages(|message| {
            *message.sender.name == *"a4" && message.request_kind == GET_ROOTS
        });
        world.add_node("a").await;
        let has_moves = || world.get_layout().sites[0].next_replicas.is_some();
        let is_stable = || world.get_layout().sites[0].is_placed();
        world.wait_until_clear(|| (!has_moves() && !is_stable()).then(|| "no move".into())).await;
        switch_site_off(world, "c");
        world.get_machine("a1").switch_off();
        drop(slow_copy);
        wait_until_ready(world, &["a4"]).await;
        save_in_all_partitions(world, "a2").await;
        world.get_machine("a1").switch_on();
        wait_until_ready(world, &["a1"]).await;
        switch_site_on(world, "c");
    });
}

/// Site a is rolled back and b is marked lost, which exceeds the fault model. So a and c decide
/// number 1 again.
#[test]
fn site_that_rejoins_with_a_diverged_log_answers_nothing_and_hands_over_its_versions() {
    for (node_counts, earlier_count, later_count) in
        [([1, 1, 1], 1, 1), ([1, 1, 1], 1, 3), ([3, 3, 3], 3, 1)]
    {
        check_scenario(&node_counts, async |world| {
            let save_numbered = async |count| {
                for _ in 0..count {
                    retry_save(world, "a1", &create_intent(world, None, draw_bytes(50))).await;
                    sleep_ms(3000).await;
                }
            };
            switch_site_off(world, "c");
            save_numbered(earlier_count).await;
            for machine in world.list_site_machines("b") {
                machine.flush_stores().await;
            }
            world.mark_disk_fault();
            switch_site_off(world, "b");
            world.list_site_machines("a").iter().for_each(|machine| machine.replace_disk());
            sleep_ms(6000).await;
            switch_site_on(world, "c");
            world.mark_site_lost("b").await;
            save_numbered(later_count).await;
            switch_site_on(world, "b");
            world.rejoin_site("b").await;
            sleep_ms(10_000).await;
            for machine in list_replicas(world, "b") {
                let status = machine.get_status().unwrap();
                assert!(!status.is_ready() && !status.diverged_from.is_empty(), "{status:?}");
                assert!(world.read_heads(&machine, &get_path()).await.is_err());
                assert!(world.find_number(&machine, "depot", NumberQuery::Last).await.is_err());
            }
            world.list_site_machines("a").iter().for_each(|machine| {
                machine.disk.crash();
                machine.schedule_restart(Duration::ZERO);
            });
            world.wait_until_repaired("a").await;
            world.wait_until_repaired("c").await;
            erase_site(world, "b").await;
        });
    }
}

/// The only active site has not heard that the joining site is active, and has replaced it.
#[test]
fn site_that_missed_the_end_of_a_join_denies_no_acknowledged_version() {
    check_scenario(&[3, 1], async |world| {
        switch_site_off(world, "b");
        world.mark_site_lost("b").await;
        let final_epoch = world.get_layout().epoch + 2;
        let has_final_epoch = move |machine: &Machine| machine.get_epoch() >= Some(final_epoch);
        let _block = world.block_messages(move |message| {
            *message.receiver.site == *"a"
                && has_final_epoch(message.sender)
                && !has_final_epoch(message.receiver)
        });
        world.add_site(1).await;
        let is_joined = || has_final_epoch(&world.get_machine("c1"));
        world.wait_until_clear(|| (!is_joined()).then(|| "site=c is joining".into())).await;
        let _partition = isolate_site(world, "a");
        let change = world.create_mark_lost("a", true);
        world.send_membership_change(&world.get_machine("c1"), &change).await.unwrap();
        world.add_site(1).await;
        let version = save_history(world, "c1", 1).await.0.remove(0);
        let mut machines = world.list_site_machines("a");
        machines.retain(|machine| !has_final_epoch(machine));
        assert_eq!(machines.len(), 2);
        for machine in machines {
            let error = world.read_version(&machine, version.id).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::Unavailable);
        }
    });
}

/// Site a is cut off at each step of its proposal, so also when it alone has accepted it.
#[test]
fn rejoin_cancels_an_unconfirmed_mark_lost() {
    for cut_delay_ms in (0..400).step_by(50) {
        check_scenario(&[1, 1, 1], async |world| {
            world.set_wan_delay_ms(40);
            let change = world.create_mark_lost("c", false);
            let cut_site = async {
                sleep_ms(cut_delay_ms).await;
                isolate_site(world, "a")
            };
            let machine = world.get_machine("a1");
            let (outcome, partition) =
                tokio::join!(biased; world.send_membership_change(&machine, &change), cut_site);
            let change = MembershipChange::Rejoin { site: "c".into() };
            let cancellation =
                world.send_membership_change(&world.get_machine("b1"), &change).await;
            drop(partition);
            if outcome.is_ok() || cancellation.is_err() {
                world.rejoin_site("c").await;
            }
            sleep_ms(15_000).await;
            assert_eq!(world.get_layout().sites[2].state, SiteState::Active, "{cut_delay_ms} ms");
        });
    }
}

/// Only sites b and c have a version. Site b loses its disk at each step of the loss of site c.
#[test]
fn mark_lost_does_not_complete_without_the_records_of_an_erased_survivor() {
    for fault_delay_ms in (0..1500).step_by(50) {
        check_scenario(&[1, 1, 1], async |world| {
            world.set_wan_delay_ms(40);
            let partition = isolate_site(world, "a");
            let version = save_history(world, "b1", 1).await.0.remove(0);
            switch_site_off(world, "c");
            let replication_block = world.block_messages(|message| {
                *message.sender.site == *"a" && message.request_kind == GET_ROOTS
            });
            drop(partition);
            let change = MembershipChange::MarkLost {
                site: "c".into(),
                force: false,
                unready_nodes: Vec::new(),
            };
            let erase_survivor = async {
                sleep_ms(fault_delay_ms).await;
                world.mark_disk_fault();
                world.get_machine("b1").replace_disk();
                drop(replication_block);
            };
            let machine = world.get_machine("a1");
            let _ = tokio::join!(biased; world.send_membership_change(&machine, &change), erase_survivor);
            sleep_ms(20_000).await;
            assert_ne!(world.get_layout().sites[2].state, SiteState::Lost, "{fault_delay_ms} ms");
            switch_site_on(world, "c");
            world.rejoin_site("c").await;
            world.wait_until_settled().await;
            world.read_version(&machine, version.id).await.unwrap();
        });
    }
}

#[test]
fn repeated_mark_lost_accepts_a_survivor_that_restarted_while_the_site_was_leaving() {
    check_scenario(&[1, 1, 1], async |world| {
        switch_site_off(world, "c");
        let merge_block = world.block_messages(|message| message.request_kind == GET_ROOTS);
        let change = MembershipChange::MarkLost {
            site: "c".into(),
            force: false,
            unready_nodes: Vec::new(),
        };
        let machine = world.get_machine("a1");
        world.send_membership_change(&machine, &change).await.unwrap();
        switch_site_off(world, "b");
        switch_site_on(world, "b");
        drop(merge_block);
        sleep_ms(20_000).await;
        assert_eq!(world.get_layout().sites[2].state, SiteState::Leaving);
        let error = world.send_membership_change(&machine, &change).await.unwrap_err();
        assert!(error.message.contains("nodes=b1 are not ready"), "{error}");
        world.mark_site_lost("c").await;
    });
}

/// An unconfirmed `MarkLost` can complete when its site has returned, and an erased survivor is ready.
/// Returns a version whose content only that site has, and what keeps the others from fetching it.
async fn mark_only_holder_lost(world: &World) -> (Version, Block) {
    const EXPORT_KINDS: [u8; 2] = [33, 34];
    let partition = isolate_site(world, "a");
    let version = save_history(world, "b1", 1).await.0.remove(0);
    let export_block = world.block_messages(|message| EXPORT_KINDS.contains(&message.request_kind));
    world.mark_disk_fault();
    world.get_machine("b1").replace_disk();
    sleep_ms(6000).await;
    drop(partition);
    wait_until_ready(world, &["b1"]).await;
    world.mark_site_lost("c").await;
    (version, export_block)
}

/// Each round of the likely holders takes longer than a failed read is repeated.
#[test]
fn read_asks_an_unlikely_holder_although_the_likely_ones_answer_slowly() {
    check_scenario(&[1, 1, 1], async |world| {
        let (version, _export_block) = mark_only_holder_lost(world).await;
        world.set_wan_delay_ms(510);
        sleep_ms(10_000).await;
        world.read_version(&world.get_machine("b1"), version.id).await.unwrap();
        world.set_wan_delay_ms(40);
    });
}

#[test]
fn survivors_fetch_the_only_copy_of_a_content_from_a_running_lost_site() {
    check_scenario(&[1, 1, 1], async |world| {
        let (version, export_block) = mark_only_holder_lost(world).await;
        sleep_ms(10_000).await;
        drop(export_block);
        world.wait_until_repaired("b").await;
        switch_site_off(world, "c");
        world.read_version(&world.get_machine("b1"), version.id).await.unwrap();
    });
}
