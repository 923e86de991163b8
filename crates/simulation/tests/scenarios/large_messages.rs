//! Large records and backlogs, on slow links and with a small message limit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::api::LogExportRequest;
use deltastore_model::{
    ChangeId, ErrorCode, FilePath, LockAction, LockOutcome, LockOwner, LockRequest, LockRequestId,
    VersionId,
};
use deltastore_simulation::random::{draw_bytes, draw_long_paths};
use deltastore_simulation::request_kind::{CAST_LOG_VOTE, FIND_VERSIONS, GET_ROOTS, READ_CHUNK};
use deltastore_simulation::{Intent, IntentEntry, IntentOptions, Saver, World, run_scenario};
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use crate::support::*;

/// Like `check_scenario`, whose small caches and number of seeds make large records too slow.
fn check_with_large_caches(node_counts: &[usize], scenario: impl AsyncFn(&World)) {
    for seed in 0..2 {
        let report = run_scenario(seed, node_counts, async |world| {
            world.restart_with_large_caches(3600).await;
            scenario(&world).await;
        });
        assert_eq!(report.violation, None, "seed={seed}");
    }
}

fn draw_id() -> [u8; 16] {
    draw_bytes(16).try_into().unwrap()
}

fn create_owner() -> LockOwner {
    LockOwner { user: "ann".into(), workspace: "workspace".into() }
}

/// Returns a request of 1 KB for each path.
fn create_lock_request(depot: &str, path_count: usize) -> LockRequest {
    let action = LockAction::Acquire(draw_long_paths(depot, path_count));
    LockRequest { id: LockRequestId(draw_id()), owner: create_owner(), action }
}

async fn wait_for_last_number(world: &World, node: &str, number: u64, timeout_s: u64) {
    let (machine, poll_timeout) = (world.get_machine(node), Duration::from_secs(1));
    let poll_number = async {
        while !world
            .wait_for_number(&machine, ("depot", number - 1), poll_timeout)
            .await
            .is_ok_and(|last| last.number >= number)
        {
            sleep_ms(200).await;
        }
    };
    let result = timeout(Duration::from_secs(timeout_s), poll_number).await;
    assert!(result.is_ok(), "node={node} lacks number={number} after timeout_s={timeout_s}");
}

fn count_stored_bytes(world: &World, node: &str) -> usize {
    let files = world.get_machine(node).disk.take_snapshot().into_iter();
    files.filter(|(name, _)| name.ends_with(".log")).map(|(_, bytes)| bytes.len()).sum()
}

/// One copy of the record takes 25 s.
#[test]
fn site_that_missed_a_large_change_gets_about_one_copy_for_each_replica() {
    for is_restarted in [false, true] {
        check_with_large_caches(&[3, 3, 3], async |world| {
            let partition = isolate_site(world, "c");
            retry_save(world, "a1", &world.create_intent(create_deletions(2500))).await;
            sleep_ms(15_000).await;
            world.set_wan_bytes_per_s(Some(100_000));
            for machine in world.list_site_machines("c").iter().filter(|_| is_restarted) {
                machine.disk.crash();
            }
            let initial_bytes = count_wan_bytes(world, &["a", "b"]);
            drop(partition);
            save_history(world, "a1", 5).await;
            wait_for_last_number(world, "c1", 6, 100).await;
            sleep_ms(60_000).await;
            let sent_bytes = count_wan_bytes(world, &["a", "b"]) - initial_bytes;
            assert!(sent_bytes < 5 * 2_500_000, "sent_bytes={sent_bytes}");
        });
    }
}

#[test]
fn peer_that_returns_with_a_long_round_trip_is_reachable() {
    check_scenario(&[1, 1], async |world| {
        save_history(world, "a1", 1).await;
        let partition = isolate_site(world, "b");
        sleep_ms(20_000).await;
        world.set_wan_delay_ms(600);
        drop(partition);
        save_history(world, "a1", 1).await;
    });
}

#[test]
fn large_change_with_one_content_is_saved_over_a_slow_link() {
    check_with_large_caches(&[1, 1], async |world| {
        world.set_wan_bytes_per_s(Some(260_000));
        let mut entries = create_deletions(2000);
        entries[0].content = Some(draw_bytes(100).into());
        attempt_save(world, "a1", &world.create_intent(entries)).await.unwrap();
    });
}

#[test]
fn large_lock_request_is_decided_once_and_copied_over_a_slow_link() {
    check_with_large_caches(&[1, 1, 1], async |world| {
        save_history(world, "a1", 1).await;
        wait_for_last_number(world, "a1", 1, 10).await;
        world.set_wan_bytes_per_s(Some(800_000));
        let (machine, request) = (world.get_machine("a1"), create_lock_request("depot", 3000));
        let send_twice = async || {
            for _ in 0..2 {
                let outcome = world.send_lock_request(&machine, &request).await.unwrap();
                assert!(matches!(outcome, LockOutcome::Granted { .. }));
            }
        };
        let save_files = async {
            for node in ["a1", "b1", "c1"].repeat(4) {
                retry_save(world, node, &create_intent(world, None, draw_bytes(50))).await;
                sleep_ms(500).await;
            }
        };
        tokio::join!(biased; send_twice(), save_files);
        wait_for_last_number(world, "c1", 13, 30).await;
        for node in ["a1", "b1", "c1"] {
            // The request is stored as a vote and as a chosen entry.
            let stored_bytes = count_stored_bytes(world, node);
            assert!(stored_bytes < 3 * 3_000_000, "node={node} stored_bytes={stored_bytes}");
        }
        world.set_wan_bytes_per_s(Some(260_000));
        erase_site(world, "c").await;
    });
}

/// With a copy for each of the 12 remote voters, no transfer would signal progress in time.
#[test]
fn large_lock_request_is_decided_over_a_congested_link() {
    check_with_large_caches(&[3; 5], async |world| {
        world.set_wan_bytes_per_s(Some(30_000));
        let request = create_lock_request("depot", 100);
        let repeat_request = async {
            while world.send_lock_request(&world.get_machine("a1"), &request).await.is_err() {
                sleep_ms(1000).await;
            }
        };
        let result = timeout(Duration::from_secs(150), repeat_request).await;
        assert!(result.is_ok(), "the lock request is undecided");
    });
}

#[test]
fn large_lock_request_is_decided_by_voters_that_cannot_call_the_leader() {
    check_with_large_caches(&[1, 3], async |world| {
        let (machine, layout) = (world.get_machine("a1"), world.get_layout());
        let mut depots = (0..).map(|index| format!("depot{index}"));
        let depot = depots.find(|depot| layout.get_partition(depot) == 0).unwrap();
        let _partition =
            world.block_messages(|message| !message.is_reply && *message.receiver.site == *"a");
        sleep_ms(10_000).await;
        for path_count in [100, 1] {
            let request = create_lock_request(&depot, path_count);
            world.send_lock_request(&machine, &request).await.unwrap();
        }
    });
}

#[test]
fn full_replica_fetches_no_large_proposal() {
    check_with_large_caches(&[1, 1, 1], async |world| {
        let (machine, layout) = (world.get_machine("a1"), world.get_layout());
        let mut depots = (0..).map(|index| format!("depot{index}"));
        let depot = depots.find(|depot| layout.get_partition(depot) == 0).unwrap();
        world.get_machine("c1").disk.set_capacity(Some(0));
        let mut sent_bytes = 0;
        for _ in 0..3 {
            let initial_bytes = count_wan_bytes(world, &["a", "b"]);
            world.send_lock_request(&machine, &create_lock_request(&depot, 300)).await.unwrap();
            sleep_ms(1000).await;
            sent_bytes = count_wan_bytes(world, &["a", "b"]) - initial_bytes;
        }
        assert!(sent_bytes < 450_000, "sent_bytes={sent_bytes}");
        world.get_machine("c1").disk.set_capacity(None);
    });
}

/// The repair workers of five nodes together queue more frames at a1 than it sends in a timeout.
/// Repairs 6 MB at a new site of five nodes, over a link that takes 100 s for them.
fn check_congested_repair(sent_bytes_max: usize) {
    check_with_large_caches(&[1, 5], async |world| {
        for index in 0..120 {
            let path = FilePath::parse(&format!("depot/{index}")).unwrap();
            let content = Some(draw_bytes(50_000).into());
            let entry = IntentEntry { path, parents: Vec::new(), content, copied_from: None };
            retry_save(world, "a1", &world.create_intent(vec![entry])).await;
        }
        world.set_wan_bytes_per_s(Some(60_000));
        let initial_bytes = count_wan_bytes(world, &["a"]);
        erase_site(world, "b").await;
        let sent_bytes = count_wan_bytes(world, &["a"]) - initial_bytes;
        assert!(sent_bytes < sent_bytes_max, "contents were sent twice: sent_bytes={sent_bytes}");
    });
}

#[test]
fn large_site_repairs_its_contents_over_a_congested_link() {
    check_congested_repair(9_000_000);
}

/// A known issue: the fetches run in parallel until they have timed out once.
#[test]
#[should_panic(expected = "contents were sent twice")]
fn repair_over_a_congested_link_sends_each_content_once() {
    check_congested_repair(6_300_000);
}

#[test]
fn new_epochs_do_not_repeat_the_chunks_of_a_push_over_a_slow_link() {
    const CONTENT_BYTES: usize = 1_400_000;
    check_with_large_caches(&[1, 1, 1], async |world| {
        world.update_settings(|settings| settings.inline_bytes_max = 64 << 10);
        world.restart_with_large_caches(3600).await;
        world.set_wan_bytes_per_s(Some(250_000));
        let intent = create_intent(world, None, draw_bytes(CONTENT_BYTES));
        let add_nodes = async {
            for _ in 0..3 {
                sleep_ms(3000).await;
                world.add_node("a").await;
            }
        };
        let _ = tokio::join!(biased; attempt_save(world, "b1", &intent), add_nodes);
        sleep_ms(60_000).await;
        let sent_bytes = count_wan_bytes(world, &["b"]);
        assert!(sent_bytes < 7 * CONTENT_BYTES, "sent_bytes={sent_bytes}");
    });
}

#[test]
fn read_waits_for_a_content_that_arrives_over_a_congested_link() {
    check_with_large_caches(&[3, 3, 3], async |world| {
        let partition = isolate_site(world, "c");
        let version =
            retry_save(world, "a1", &create_intent(world, None, draw_bytes(12_000_000))).await;
        world.set_wan_bytes_per_s(Some(125_000));
        drop(partition);
        sleep_ms(15_000).await;
        // The transfer moves, while other calls time out behind it.
        let _congestion = world.delay_messages(|message| {
            [GET_ROOTS, READ_CHUNK].contains(&message.request_kind)
                && message.sender.site != message.receiver.site
        });
        sleep_ms(25_000).await;
        world.read_version(&world.get_machine("c2"), version.id).await.unwrap();
    });
}

/// Each change releases 500 KB of paths, and the log has no majority while they are saved.
#[test]
fn backlog_of_releases_above_the_message_limit_is_numbered() {
    check_with_large_caches(&[1, 1, 1, 1], async |world| {
        world.set_message_bytes_max(5 << 20);
        let entries = create_deletions(256);
        let action = LockAction::Acquire(entries.iter().map(|entry| entry.path.clone()).collect());
        let request = LockRequest { id: LockRequestId(draw_id()), owner: create_owner(), action };
        world.send_lock_request(&world.get_machine("a1"), &request).await.unwrap();
        let partitions = [isolate_site(world, "c"), isolate_site(world, "d")];
        for _ in 0..14 {
            let grant = Some(request.id);
            let saver = Some(Saver { owner: create_owner(), grant, releases: true });
            let options = IntentOptions { saver, ..Default::default() };
            retry_save(world, "a1", &world.create_intent_with(entries.clone(), options)).await;
        }
        drop(partitions);
        wait_for_last_number(world, "d1", 14, 60).await;
    });
}

#[test]
fn site_catches_up_while_the_undecided_entries_exceed_the_message_limit() {
    check_with_large_caches(&[1, 1], async |world| {
        world.set_message_bytes_max(1_500_000);
        let (machine, layout) = (world.get_machine("a1"), world.get_layout());
        let depots = (0..50).map(|index| format!("depot{index}"));
        let depots = BTreeMap::from_iter(depots.map(|depot| (layout.get_partition(&depot), depot)));
        let lock_depots = async |path_count| {
            let requests = depots.values().map(|depot| create_lock_request(depot, path_count));
            join_all(
                requests.map(async |request| world.send_lock_request(&machine, &request).await),
            )
            .await
        };
        assert!(lock_depots(1).await.iter().all(Result::is_ok));
        let votes = world.block_messages(|message| message.request_kind == CAST_LOG_VOTE);
        assert!(lock_depots(1000).await.iter().all(Result::is_err));
        world.get_machine("b1").switch_off();
        drop(votes);
        sleep_ms(5000).await;
        world.get_machine("b1").switch_on();
        save_history(world, "b1", 1).await;
    });
}

#[test]
fn log_is_exported_while_a_page_and_the_undecided_entries_together_exceed_a_message() {
    check_with_large_caches(&[2, 1], async |world| {
        world.set_message_bytes_max(1_500_000);
        let machine = list_other_than_replicas(world, "a").remove(0);
        world.send_lock_request(&machine, &create_lock_request("depot", 1000)).await.unwrap();
        let _votes = world
            .block_messages(|message| message.request_kind == CAST_LOG_VOTE && message.is_reply);
        world.send_lock_request(&machine, &create_lock_request("depot", 1000)).await.unwrap_err();
        let partition = world.get_layout().get_partition("depot");
        let export = machine.export_log(LogExportRequest { partition, start_index: 0 }).await;
        let export = export.expect("the export failed");
        assert_eq!((export.entries.len(), export.undecided_entries.len()), (1, 1));
        assert_eq!(export.unreachable_sites, []);
    });
}

#[test]
fn changes_with_many_absent_predecessors_are_numbered_soon() {
    check_with_large_caches(&[1, 1, 1], async |world| {
        world.set_wan_delay_ms(200);
        let searches = world.block_messages(|message| message.request_kind == FIND_VERSIONS);
        let create_follower = |index| -> Arc<Intent> {
            let predecessors = (0..64).map(|_| ChangeId(draw_id())).collect();
            let options = IntentOptions { absent_predecessors: predecessors, ..Default::default() };
            let entry = IntentEntry {
                path: FilePath::parse(&format!("depot/{index}")).unwrap(),
                parents: Vec::new(),
                content: None,
                copied_from: None,
            };
            world.create_intent_with(vec![entry], options)
        };
        let intents = Vec::from_iter((0..600).map(create_follower));
        join_all(intents.iter().map(|intent| retry_save(world, "a1", intent))).await;
        drop(searches);
        wait_for_last_number(world, "a1", 600, 20).await;
    });
}

#[test]
fn save_with_many_unknown_parents_fails_in_time_while_a_site_is_down() {
    check_with_large_caches(&[1, 1, 1], async |world| {
        let mut entries = create_deletions(1000);
        let (machine, intent) = (world.get_machine("a1"), world.create_intent(entries.clone()));
        let versions = world.save_intent(&machine, &intent, false).await.unwrap();
        let _partition = isolate_site(world, "c");
        for (entry, version) in entries.iter_mut().zip(versions) {
            entry.parents.push(version.id);
            entry.parents.extend((1..64).map(|_| VersionId(draw_id())));
        }
        let start_time = Instant::now();
        let result = attempt_save(world, "a1", &world.create_intent(entries)).await;
        assert!(start_time.elapsed() < Duration::from_secs(6), "{:?}", start_time.elapsed());
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
    });
}
