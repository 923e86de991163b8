//! Reads beside a node that answers pings, but is slow. See `journal/decisions/read-round-trips.md`.

use std::sync::Arc;

use deltastore_cluster::Settings;
use deltastore_model::{ErrorCode, FilePath, Name, Version};
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::*;
use deltastore_simulation::{Block, Intent, IntentEntry, World, get_elapsed_time};

use crate::busy_depot::count_requests;
use crate::support::*;

/// Longer than the stalls that the simulation gives a few jobs, and shorter than a call's timeout.
const DURATION_MS_MAX: u128 = 1500;

fn create_new_file(world: &World, path: &str) -> Arc<Intent> {
    let (path, content) = (FilePath::parse(path).unwrap(), Some(draw_bytes(8).into()));
    world.create_intent(vec![IntentEntry { path, parents: Vec::new(), content, copied_from: None }])
}

/// Holds back the requests of `kinds` to the node `name`.
fn delay_requests(world: &World, name: &str, kinds: &'static [u8]) -> Block {
    let name = Name::from(name);
    world.delay_messages(move |message| {
        kinds.contains(&message.request_kind) && !message.is_reply && message.receiver.name == name
    })
}

/// Keeps anti-entropy and the depot log from bringing changes to site a.
fn stop_replication(world: &World) -> Block {
    world.delay_messages(|message| {
        let is_exchange = [GET_ROOTS, COMPARE_RANGES].contains(&message.request_kind);
        let is_log = [CAST_LOG_VOTE, LEARN_LOG, FETCH_LOG_ENTRIES].contains(&message.request_kind);
        !message.is_reply
            && (is_exchange && *message.sender.site == *"a"
                || is_log && *message.receiver.site == *"a")
    })
}

/// Saves `path` at a1, and holds back its commit to `absent` while the block exists.
async fn save_without(world: &World, path: &str, absent: &'static str) -> (Version, Block) {
    let start_time = get_elapsed_time();
    let end_time = Arc::new(std::sync::OnceLock::new());
    let shared_end_time = end_time.clone();
    let block = world.delay_messages(move |message| {
        message.request_kind == COMMIT
            && *message.receiver.name == *absent
            && message.send_time >= start_time
            && shared_end_time.get().is_none_or(|end_time| message.send_time < *end_time)
    });
    let version = retry_save(world, "a1", &create_new_file(world, path)).await;
    sleep_ms(10).await;
    end_time.set(get_elapsed_time()).unwrap();
    (version, block)
}

async fn check_duration<T>(action: impl Future<Output = T>) -> T {
    let start_time = get_elapsed_time();
    let output = action.await;
    let duration_ms = (get_elapsed_time() - start_time).as_millis();
    assert!(duration_ms < DURATION_MS_MAX, "duration_ms={duration_ms}");
    output
}

#[test]
fn poll_waits_for_no_single_replica() {
    check_scenario(&[3, 1], async |world| {
        save_history(world, "a1", 1).await;
        world.wait_until_settled().await;
        let mut checkout = world.list_files(&world.get_machine("a1"), "depot/").await.unwrap();
        for (index, (slow, entry)) in
            [("a1", "a2"), ("a2", "a1"), ("a3", "a2"), ("a2", "a3"), ("a1", "a3")]
                .iter()
                .enumerate()
        {
            let path = format!("depot/{index}");
            let version = retry_save(world, "a1", &create_new_file(world, &path)).await;
            world.wait_until_settled().await;
            let kinds = &[GET_SNAPSHOT, LIST_CHANGES, GET_HEADS, GET_SINGLE_HEADS];
            let (_delay, entry) = (delay_requests(world, slow, kinds), world.get_machine(entry));
            checkout = check_duration(world.follow_feed(&entry, checkout)).await.unwrap();
            let paths = [get_path(), version.entry.path, FilePath::parse("depot/absent").unwrap()];
            check_duration(world.check_single_heads(&entry, &paths)).await.unwrap();
        }
    });
}

#[test]
fn poll_takes_its_number_from_the_round_of_its_feed() {
    check_scenario(&[3, 1], async |world| {
        let reader = world.get_machine("a1");
        let checkout = world.list_files(&reader, "depot/").await.unwrap();
        save_history(world, "a1", 1).await;
        sleep_ms(5000).await;
        let poll = async {
            let mut checkout = world.follow_feed(&reader, checkout).await.unwrap();
            assert_eq!(world.confirm_feed_number(&reader, &mut checkout).await.unwrap(), Some(1));
        };
        assert_eq!(count_requests(world, ("a", FIND_NUMBER), poll).await, 0);
    });
}

#[test]
fn feed_copies_only_the_changes_of_its_prefix_to_a_quorum() {
    for (path, expected_count) in [("depot/other/file", 0), ("depot/own/file", 1)] {
        check_scenario(&[3, 1], async |world| {
            save_history(world, "a1", 1).await;
            world.wait_until_settled().await;
            let reader = world.get_machine("a1");
            let checkout = world.list_files(&reader, "depot/own/").await.unwrap();
            let _blocks = (stop_replication(world), save_without(world, path, "a2").await);
            let _delay = delay_requests(world, "a3", &[GET_SNAPSHOT]);
            let poll = async {
                let checkout = world.follow_feed(&reader, checkout).await.unwrap();
                assert_eq!(checkout.list_heads().len(), expected_count);
            };
            assert_eq!(count_requests(world, ("a", COVER_CHANGES), poll).await, expected_count);
        });
    }
}

/// The cursor's second replica got a change only from the poll that showed it.
#[test]
fn feed_continues_at_its_second_replica_unless_that_has_lost_a_change() {
    for is_rolled_back in [false, true] {
        check_scenario(&[3, 1], async |world| {
            save_history(world, "a1", 1).await;
            world.wait_until_settled().await;
            let [first, second] = ["a1", "a2"].map(|name| world.get_machine(name));
            let checkout = world.list_files(&first, "depot/").await.unwrap();
            second.flush_stores().await;
            let snapshot = second.disk.take_snapshot();
            let blocks = (stop_replication(world), save_without(world, "depot/new", "a2").await);
            let delay = delay_requests(world, "a3", &[GET_SNAPSHOT]);
            let checkout = world.follow_feed(&first, checkout).await.unwrap();
            drop((blocks, delay));
            if is_rolled_back {
                world.mark_disk_fault();
                second.disk.restore_snapshot(&snapshot);
                sleep_ms(1000).await;
                world.wait_until_repaired("a").await;
            }
            first.switch_off();
            let result = world.follow_feed(&second, checkout).await;
            let expected = if is_rolled_back { Err(ErrorCode::CursorExpired) } else { Ok(2) };
            let actual = result.map(|checkout| checkout.list_heads().len());
            assert_eq!(actual.map_err(|error| error.code), expected);
            first.switch_on();
        });
    }
}

#[test]
fn replica_fetches_a_change_beside_a_slow_neighbor() {
    for slow in ["a1", "a3"] {
        check_scenario(&[3, 1], async |world| {
            save_history(world, "a1", 1).await;
            world.wait_until_settled().await;
            let _stop = stop_replication(world);
            let (version, _block) = save_without(world, "depot/new", "a2").await;
            let _delay = delay_requests(world, slow, &[FETCH_CHANGES]);
            let reader = world.get_machine("a2");
            check_duration(world.read_heads(&reader, &version.entry.path)).await.unwrap();
        });
    }
}

#[test]
fn lookup_passes_a_slow_replica_after_one_that_lacks_the_version() {
    for slow in ["a1", "a3"] {
        check_scenario(&[3, 1], async |world| {
            save_history(world, "a1", 1).await;
            world.wait_until_settled().await;
            let _stop = stop_replication(world);
            let (version, _block) = save_without(world, "depot/new", "a2").await;
            let _delay = delay_requests(world, slow, &[FIND_VERSIONS]);
            check_duration(world.read_version(&world.get_machine("a2"), version.id)).await.unwrap();
        });
    }
}

/// Holds back the snapshots of a3 that are requested now, and those of a2 that are requested later.
fn stall_replica_after_first_round(world: &World) -> Block {
    let end_time = get_elapsed_time() + std::time::Duration::from_millis(5);
    world.delay_messages(move |message| {
        let stalled = if message.send_time < end_time { "a3" } else { "a2" };
        message.request_kind == GET_SNAPSHOT && *message.receiver.name == *stalled
    })
}

#[test]
fn poll_chooses_another_quorum_if_a_replica_stalls_after_its_first_reply() {
    check_scenario(&[3, 1], async |world| {
        save_history(world, "a1", 1).await;
        world.wait_until_settled().await;
        let reader = world.get_machine("a1");
        let checkout = world.list_files(&reader, "depot/").await.unwrap();
        let _blocks = (stop_replication(world), save_without(world, "depot/new", "a2").await);
        let _delays =
            (delay_requests(world, "a2", &[COVER_CHANGES]), stall_replica_after_first_round(world));
        // After a second, the hedge for a lagging replica would also choose another quorum.
        let poll = world.follow_feed(&reader, checkout);
        let result = tokio::time::timeout(std::time::Duration::from_secs(1), poll).await;
        assert_eq!(result.unwrap().unwrap().list_heads().len(), 2);
    });
}

#[test]
fn feed_continues_at_its_other_replica_if_the_pinned_one_is_late() {
    for slow in ["a1", "a2"] {
        check_scenario(&[3, 1], async |world| {
            save_history(world, "a1", 1).await;
            world.wait_until_settled().await;
            let delay = delay_requests(world, "a3", &[GET_SNAPSHOT]);
            let checkout = world.list_files(&world.get_machine("a1"), "depot/").await.unwrap();
            drop(delay);
            let _delay = delay_requests(world, slow, &[LIST_CHANGES]);
            check_duration(world.follow_feed(&world.get_machine("a3"), checkout)).await.unwrap();
        });
    }
}

/// A replica without any change is always reconciled.
#[test]
fn cursor_names_both_replicas_of_a_reconciliation() {
    check_scenario(&[3, 1], async |world| {
        let blocks = (stop_replication(world), save_without(world, "depot/new", "a2").await);
        let delay = delay_requests(world, "a3", &[GET_SNAPSHOT]);
        let anti_entropy = world.delay_messages(|message| {
            message.request_kind == GET_ROOTS && message.sender.site != message.receiver.site
        });
        let (stop, block) = blocks;
        drop(stop);
        let checkout = world.list_files(&world.get_machine("a1"), "depot/").await.unwrap();
        drop((block, delay, anti_entropy));
        let _delay = delay_requests(world, "a1", &[GET_SNAPSHOT, LIST_CHANGES]);
        check_duration(world.follow_feed(&world.get_machine("a2"), checkout)).await.unwrap();
    });
}

#[test]
fn change_of_several_contents_does_not_pass_through_a_replica_of_the_other_site() {
    const COMMIT_AT_SITE: u8 = 41;
    check_scenario(&[1, 6], async |world| {
        let (layout, slow) = (world.get_layout(), list_replicas(world, "b")[0].name.clone());
        let paths = (0..).map(|index| FilePath::parse(&format!("depot/{index}")).unwrap());
        let has_other_owner =
            |path: &FilePath| layout.sites[1].get_owner(path.compute_storage_key()).name != slow;
        let create_entry = |path| {
            let content = Some(draw_bytes(8).into());
            IntentEntry { path, parents: Vec::new(), content, copied_from: None }
        };
        let intent =
            world.create_intent(paths.filter(has_other_owner).take(2).map(create_entry).collect());
        let _delay = delay_requests(world, &slow, &[COMMIT_AT_SITE]);
        check_duration(attempt_save(world, "a1", &intent)).await.unwrap();
    });
}

#[test]
fn spare_copy_serves_a_delta_beside_a_slow_owner() {
    for reader_index in [1, 2] {
        check_scenario(&[3, 1], async |world| {
            let (versions, _) = save_history(world, "a1", 2).await;
            world.wait_until_settled().await;
            sleep_ms(1000).await;
            let holders = list_holders(world, "a");
            let read_delta =
                |index: usize| world.read_first_chunk(&holders[index], &versions[1], &versions[0]);
            let expected = read_delta(0).await.unwrap();
            let _delay = delay_requests(world, &holders[0].name, &[READ_CHUNK]);
            assert_eq!(check_duration(read_delta(reader_index)).await.unwrap(), expected);
        });
    }
}

#[test]
fn owner_needs_no_lookup_for_an_announced_download() {
    let configure = |settings: &mut Settings| settings.version_cache_bytes = 1 << 20;
    check_configured_scenario(&[9, 1], configure, async |world| {
        let (layout, others) = (world.get_layout(), list_other_than_replicas(world, "a"));
        let is_owner = |path: &FilePath| {
            layout.sites[0].get_owner(path.compute_storage_key()).name == others[0].name
        };
        let mut paths = (0..).map(|index| FilePath::parse(&format!("depot/{index}")).unwrap());
        let (path, mut versions) = (paths.find(is_owner).unwrap(), Vec::<Version>::new());
        for _ in 0..2 {
            let parents = Vec::from_iter(versions.last().map(|parent| parent.id));
            let (path, content) = (path.clone(), Some(draw_bytes(8).into()));
            let entry = IntentEntry { path, parents, content, copied_from: None };
            versions.push(retry_save(world, "b1", &world.create_intent(vec![entry])).await);
        }
        world.wait_until_settled().await;
        // That empties its cache.
        others[0].schedule_restart(std::time::Duration::ZERO);
        sleep_ms(1000).await;
        world.wait_until_settled().await;
        sleep_ms(5000).await;
        let _delay = world.delay_messages(|message| message.request_kind == FIND_VERSIONS);
        let replica = list_replicas(world, "a").remove(0);
        let found = world.look_up_announced((&replica, &others[0]), &versions[1..]).await.unwrap();
        assert!(found.iter().map(|found| found.id).eq(versions.iter().map(|saved| saved.id)));
    });
}
