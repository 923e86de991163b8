//! Scripted failures. Every answer goes through the checkers, and each scenario ends with the
//! checks of convergence and durability that end a random seed.

mod availability;
mod batched_reads;
mod branches;
mod busy_depot;
mod compressed;
mod confirmations;
mod dead_node;
mod deadlines;
mod depot_log;
mod disks;
mod found_damage;
mod handoff;
mod large_messages;
mod membership;
mod parity;
mod purges;
mod quorums;
mod repair;
mod returning_owner;
mod round_trips;
mod slow_holders;
mod slow_nodes;
mod slow_owner;
mod spares;
mod support;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use deltastore_model::{ErrorCode, Version};
use deltastore_simulation::random::{draw_bytes, draw_in, draw_ms};
use deltastore_simulation::request_kind::{
    CAST_LOG_VOTE, COMMIT, FETCH_CHANGES, GET_ROOTS, LEARN_LOG, REPLICATE,
};
use deltastore_simulation::{Envelope, IntentEntry, NetworkFaults, World};
use tokio::time::sleep;

use crate::support::*;

/// Case 1. a1 votes, is rolled back and catches up from a2 and a3, which lack the record. Then a2
/// votes, and heads are read from a1 and a3.
#[test]
fn vote_of_a_rolled_back_replica_is_not_counted() {
    check_scenario(&[5, 1], async |world| {
        let [first, second, third] = &list_replicas(world, "a")[..] else { panic!() };
        let origins = list_other_than_replicas(world, "a");
        let (backup, voter, absent) =
            (first.disk.take_snapshot(), first.name.clone(), third.name.clone());
        // Anti-entropy must not carry the record, but catch-up may run.
        let block = world.block_messages(move |message| {
            (message.request_kind == COMMIT && message.receiver.name == absent)
                || (message.request_kind == FETCH_CHANGES && *message.sender.site == *"a")
        });
        let roll_back = intercept_messages(
            world,
            move |message| {
                message.request_kind == COMMIT
                    && !message.is_reply
                    && message.receiver.name != voter
                    && *message.receiver.site == *"a"
            },
            async {
                sleep_ms(500).await;
                world.mark_disk_fault();
                first.disk.restore_snapshot(&backup);
                world.wait_until_clear(|| (!first.is_ready()).then(|| "not ready".into())).await;
            },
        );
        let intent = create_intent(world, None, draw_bytes(100));
        let (version, ()) =
            tokio::join!(biased; retry_save(world, &origins[0].name, &intent), roll_back);
        second.switch_off();
        drop(block);
        check_head(world, &third.name, &version).await;
        second.switch_on();
    });
}

/// Case 2. B acknowledges, is erased and catches up before A commits. Then A is erased.
#[test]
fn save_survives_erasure_of_the_remote_site_and_then_of_the_origin() {
    check_scenario(&[1, 1], async |world| {
        let intent = create_intent(world, None, draw_bytes(100));
        let is_acknowledgement =
            |message: &Envelope| message.request_kind == REPLICATE && message.is_reply;
        let erase = intercept_messages(world, is_acknowledgement, erase_site(world, "b"));
        let (version, ()) = tokio::join!(biased; retry_save(world, "a1", &intent), erase);
        erase_site(world, "a").await;
        check_head(world, "a1", &version).await;
    });
}

/// Case 2, for content. A's holder syncs, is erased and reconciles before B stores. Then B is lost.
#[test]
fn save_survives_erasure_of_the_local_holder_and_then_of_the_remote_site() {
    check_scenario(&[4, 1], async |world| {
        let holders = list_holders(world, "a");
        let intent = create_intent(world, None, draw_bytes(100));
        let erase = intercept_messages(world, |message| message.request_kind == REPLICATE, async {
            world.mark_disk_fault();
            holders[0].replace_disk();
            world.wait_until_repaired("a").await;
        });
        let (version, ()) =
            tokio::join!(biased; retry_save(world, &holders[1].name, &intent), erase);
        world.get_machine("b1").switch_off();
        world.mark_site_lost("b").await;
        world.wait_until_settled().await;
        world.read_version(&holders[1], version.id).await.unwrap();
    });
}

/// Case 3. A replica is replaced and a site is added, and then nodes return with disks from before.
#[test]
fn reader_with_an_old_layout_sees_saves_of_the_new_one() {
    check_scenario(&[3, 1], async |world| {
        let [a2, a3] = ["a2", "a3"].map(|name| world.get_machine(name));
        let backup = a2.disk.take_snapshot();
        world.add_node("a").await;
        world.wait_until_settled().await;
        world.drain_node("a1").await;
        world.wait_until_settled().await;
        a3.switch_off();
        world.add_site(1).await;
        let (versions, _) = save_history(world, "a4", 3).await;
        world.mark_disk_fault();
        a2.disk.restore_snapshot(&backup);
        a3.switch_on();
        for node in ["a2", "a3"] {
            check_head(world, node, &versions[2]).await;
        }
    });
}

/// Case 4.
#[test]
fn empty_one_node_site_is_not_ready_while_it_is_alone() {
    check_scenario(&[1, 1], async |world| {
        let (versions, _) = save_history(world, "a1", 2).await;
        let (partition, machine) = (isolate_site(world, "a"), world.get_machine("a1"));
        machine.replace_disk();
        sleep_ms(20_000).await;
        let status = machine.get_status().unwrap();
        assert_eq!((status.is_ready(), status.blocked_on), (false, vec!["b1".into()]));
        let error = world.read_heads(&machine, &get_path()).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
        drop(partition);
        check_head(world, "a1", &versions[1]).await;
    });
}

/// Cases 5 and 12. Bytes flip in bases, deltas and indexes of a chain that has reached the limit.
#[test]
fn corrupt_chain_is_repaired_within_the_depth_limit() {
    check_scenario(&[1, 1], async |world| {
        let (machine, (versions, _)) =
            (world.get_machine("a1"), save_history(world, "a1", 400).await);
        let mut depth_max = 0;
        for version in &versions {
            depth_max = depth_max.max(world.read_version(&machine, version.id).await.unwrap());
        }
        assert!(depth_max >= 15, "depth_max={depth_max}");
        for _ in 0..30 {
            machine.disk.flip_random_byte(|name| name.starts_with("content"));
        }
        for version in &versions {
            drop(world.read_version(&machine, version.id).await);
        }
        world.wait_until_scrubbed(&machine).await;
    });
}

/// Cases 6 and 15. The owner's disk is full, so a fallback holder takes saves that it cannot hand back.
#[test]
fn full_owner_and_its_fallback_keep_one_copy() {
    check_scenario(&[3, 1], async |world| {
        let holders = list_holders(world, "a");
        holders[0].disk.set_capacity(Some(holders[0].disk.get_used_bytes() + 5000));
        let (versions, _) = save_history(world, "a1", 3).await;
        let _partition = isolate_site(world, "a");
        for _ in 0..20 {
            sleep_ms(500).await;
            world.read_version(&holders[2], versions[2].id).await.unwrap();
        }
        holders[0].disk.set_capacity(None);
    });
}

/// Case 7. A save is on A and C. C is destroyed and marked lost while B is catching up. Then A's
/// disks are replaced.
#[test]
fn save_survives_loss_of_its_second_site_and_then_of_its_first() {
    check_scenario(&[3, 1, 1], async |world| {
        let partition = isolate_site(world, "b");
        let (versions, _) = save_history(world, "a1", 2).await;
        world.get_machine("c1").switch_off();
        world.get_machine("b1").disk.crash();
        drop(partition);
        world.mark_site_lost("c").await;
        world.wait_until_settled().await;
        erase_site(world, "a").await;
        check_head(world, "a1", &versions[1]).await;
    });
}

/// Case 7, with two sites.
#[test]
fn restarted_survivor_of_two_sites_marks_the_other_lost() {
    check_scenario(&[3, 3], async |world| {
        let (versions, _) = save_history(world, "a1", 2).await;
        world.list_site_machines("b").iter().for_each(|machine| machine.switch_off());
        world.list_site_machines("a").iter().for_each(|machine| machine.disk.crash());
        world.mark_site_lost("b").await;
        check_head(world, "a2", &versions[1]).await;
        let refusal = attempt_save(world, "a1", &create_intent(world, None, Vec::new())).await;
        assert_eq!(refusal.unwrap_err().code, ErrorCode::InsufficientSites);
    });
}

/// Case 8. A commit's reply is lost. A retry is refused, and another finds the record at one site.
#[test]
fn unanswered_commit_is_unknown_and_its_retry_needs_two_sites() {
    check_scenario(&[1, 1], async |world| {
        let intent = create_intent(world, None, draw_bytes(100));
        let lost_replies = world.block_messages(|message| *message.sender.site == *"b");
        let error = attempt_save(world, "a1", &intent).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::OutcomeUnknown);
        let error = attempt_save(world, "a1", &intent).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InsufficientSites);
        assert!(attempt_save(world, "b1", &intent).await.is_err());
        drop(lost_replies);
        assert_eq!(
            retry_save(world, "b1", &intent).await.id,
            retry_save(world, "a1", &intent).await.id
        );
    });
}

/// Case 9. The receiver loses the base while the delta is on its way.
#[test]
fn delta_whose_base_vanished_is_negotiated_again() {
    check_scenario(&[1, 4], async |world| {
        let (versions, mut content) = save_history(world, "a1", 2).await;
        content.push(1);
        let intent = create_intent(world, versions.last(), content);
        let erase = intercept_messages(world, |message| message.request_kind == REPLICATE, async {
            list_holders(world, "b")[0].replace_disk();
            sleep(draw_ms(100..300)).await;
        });
        let (version, ()) = tokio::join!(biased; retry_save(world, "a1", &intent), erase);
        assert_eq!(world.find_durable_sites(&[version]).len(), 2);
    });
}

/// Case 10. C gets the deltas late, in any order and twice, and then must serve without A and B.
#[test]
fn reordered_and_repeated_deltas_are_all_rebuilt() {
    check_scenario(&[1, 1, 1], async |world| {
        world.set_network_faults(NetworkFaults { loss: 0.0, duplication: 1.0, stall: 0.2 });
        let (versions, _) = save_history(world, "a1", 20).await;
        world.set_network_faults(NetworkFaults::default());
        sleep_ms(15_000).await;
        assert_eq!(world.find_durable_sites(&versions).len(), 3);
    });
}

/// Case 11. A node loses power at each write of a save in turn.
#[test]
fn partial_write_does_not_count_on_the_retry() {
    check_scenario(&[1, 1], async |world| {
        for (node, operation_count) in
            ["a1", "b1"].into_iter().flat_map(|node| (0..6).map(move |count| (node, count)))
        {
            world.get_machine(node).disk.schedule_crash(operation_count);
            let version =
                retry_save(world, "a1", &create_intent(world, None, draw_bytes(5000))).await;
            assert_eq!(world.find_durable_sites(&[version]).len(), 2);
        }
    });
}

/// Case 12. Both copies of a content are damaged, and a user saves the same bytes again.
#[test]
fn saving_the_same_bytes_repairs_damaged_content() {
    check_scenario(&[1, 1], async |world| {
        let (versions, content) = save_history(world, "a1", 1).await;
        for machine in ["a1", "b1"].map(|name| world.get_machine(name)) {
            flip_content_byte(&machine, &content[15_000..15_032]).await;
        }
        assert!(world.find_durable_sites(&versions).is_empty());
        retry_save(world, "a1", &create_intent(world, versions.last(), content)).await;
        assert_eq!(world.find_durable_sites(&versions).len(), 2);
    });
}

/// Case 13.
#[test]
fn reads_succeed_throughout_handoff_and_compaction() {
    check_scenario(&[3, 1], async |world| {
        let (holders, (versions, _)) =
            (list_holders(world, "a"), save_history(world, "a1", 10).await);
        world.drain_node(&holders[0].name).await;
        while world.get_layout().find_node(&holders[0].name).is_some() {
            world.read_version(&holders[2], versions[draw_in(0..10)].id).await.unwrap();
            sleep_ms(5).await;
        }
    });
}

/// Case 14.
#[test]
fn empty_site_makes_the_others_delete_nothing() {
    check_scenario(&[3, 2, 1], async |world| {
        let (versions, _) = save_history(world, "b1", 5).await;
        erase_site(world, "a").await;
        sleep_ms(10_000).await;
        assert_eq!(world.find_durable_sites(&versions).len(), 3);
    });
}

/// Case 15.
#[test]
fn full_disk_and_failed_sync_give_errors_and_then_recover() {
    check_scenario(&[1, 1], async |world| {
        let (machine, intent) =
            (world.get_machine("a1"), create_intent(world, None, draw_bytes(5000)));
        machine.disk.set_capacity(Some(machine.disk.get_used_bytes() + 2000));
        let error = attempt_save(world, "a1", &intent).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InsufficientStorage);
        machine.disk.set_capacity(None);
        machine.disk.fail_syncs(u32::MAX);
        assert!(attempt_save(world, "a1", &intent).await.is_err());
        machine.disk.fail_syncs(0);
        let version = retry_save(world, "a1", &intent).await;
        assert_eq!(world.find_durable_sites(&[version]).len(), 2);
    });
}

/// Case 16. One content does not fit on C's disk, and later versions of the same file do.
#[test]
fn version_that_cannot_be_replicated_blocks_no_other() {
    // Neither content is inline, only the small one is, or both are.
    [64, 700, 4 << 20].into_iter().for_each(check_unreplicable_version);
}

fn check_unreplicable_version(inline_bytes_max: usize) {
    check_scenario(&[1, 1, 1], async |world| {
        world.update_settings(|settings| settings.inline_bytes_max = inline_bytes_max);
        world.get_machine("c1").disk.close_handles();
        world.wait_until_settled().await;
        let (partition, disk) = (isolate_site(world, "c"), world.get_machine("c1").disk.clone());
        let large = retry_save(world, "a1", &create_intent(world, None, draw_bytes(400_000))).await;
        let small =
            retry_save(world, "a1", &create_intent(world, Some(&large), draw_bytes(100))).await;
        let inline_reserve_bytes = 8 * inline_bytes_max as u64;
        disk.set_capacity(Some(inline_reserve_bytes + 200_000));
        drop(partition);
        sleep_ms(20_000).await;
        assert_eq!(
            [large, small].map(|version| world.find_durable_sites(&[version]).len()),
            [2, 3]
        );
        disk.set_capacity(None);
    });
}

/// Saves `merge_count` merges, each of a branch of one version with a branch of three.
async fn save_merges(world: &World, node: &str, merge_count: usize) -> Version {
    let save = async |parents: &[&Version]| {
        let (parents, content) = (parents.iter().map(|p| p.id).collect(), draw_bytes(8).into());
        let entry =
            IntentEntry { path: get_path(), parents, content: Some(content), copied_from: None };
        retry_save(world, node, &world.create_intent(vec![entry])).await
    };
    let mut head = save(&[]).await;
    for _ in 0..merge_count {
        let short_branch = save(&[&head]).await;
        for _ in 0..3 {
            head = save(&[&head]).await;
        }
        head = save(&[&short_branch, &head]).await;
    }
    head
}

/// Returns the number of requests for changes that `site` sends during `action`.
async fn count_fetches(world: &World, site: &'static str, action: impl Future) -> usize {
    let fetch_count = Arc::new(AtomicUsize::new(0));
    let counter = fetch_count.clone();
    let _observer = world.block_messages(move |message| {
        let is_fetch = message.request_kind == FETCH_CHANGES
            && !message.is_reply
            && *message.sender.site == *site;
        counter.fetch_add(usize::from(is_fetch), Ordering::Relaxed);
        false
    });
    action.await;
    fetch_count.load(Ordering::Relaxed)
}

/// Each commit used to fetch and apply the whole gap, so a replica of a busy depot never caught up.
#[test]
fn concurrent_commits_fetch_a_gap_once() {
    const SAVE_COUNT: usize = 12;
    const REPAIR_KINDS: [u8; 3] = [GET_ROOTS, CAST_LOG_VOTE, LEARN_LOG];
    check_scenario(&[1, 1, 1], async |world| {
        let isolation = isolate_site(world, "c");
        let _deliveries = world.block_messages(|message| {
            message.request_kind == REPLICATE && !message.is_reply && *message.receiver.site == *"c"
        });
        let head = save_merges(world, "a1", 30).await;
        let intents = [(); SAVE_COUNT].map(|()| create_intent(world, Some(&head), draw_bytes(8)));
        // Without anti-entropy and the depot log, only the commits close the gap.
        let _others = world.block_messages(|message| REPAIR_KINDS.contains(&message.request_kind));
        drop(isolation);
        let saves = intents.iter().map(|intent| retry_save(world, "c1", intent));
        let fetch_count = count_fetches(world, "c", futures::future::join_all(saves)).await;
        assert!(fetch_count < 4 * SAVE_COUNT, "fetch_count={fetch_count}");
    });
}

/// Ancestors that arrived in breadth-first order used to cost one round trip for each merge.
#[test]
fn gap_with_merges_takes_few_fetches() {
    check_scenario(&[1, 1, 1], async |world| {
        let isolation = isolate_site(world, "c");
        // Deliveries that were held back would each fetch their own parents.
        let _deliveries = world.block_messages(|message| {
            message.request_kind == REPLICATE && !message.is_reply && *message.receiver.site == *"c"
        });
        let head = save_merges(world, "a1", 60).await;
        let intent = create_intent(world, Some(&head), draw_bytes(8));
        drop(isolation);
        let fetch_count = count_fetches(world, "c", retry_save(world, "c1", &intent)).await;
        assert!(fetch_count < 20, "fetch_count={fetch_count}");
    });
}
