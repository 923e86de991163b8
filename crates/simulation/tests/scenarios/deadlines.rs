//! A request whose steps stall gets its error in time, which the `Deadline` checker verifies.

use std::sync::Arc;

use deltastore_cluster::{Node, Settings};
use deltastore_model::{
    Entry, ErrorCode, LockAction, LockOwner, LockRequest, LockRequestId, PathPrefix, Version,
};
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::{
    COMMIT, FIND_BLOCKING_LOCKS, FIND_VERSIONS, GET_GENERATION, GET_SNAPSHOT, LIST_CHANGES,
    PUSH_CHUNK, READ_CHUNK, SCAN_CONTENTS, STORE_CONTENT,
};
use deltastore_simulation::{Envelope, Intent, IntentEntry, IntentOptions, Saver, World};

use crate::support::*;

fn create_owner(user: &str) -> LockOwner {
    LockOwner { user: user.into(), workspace: "workspace".into() }
}

/// Returns a save that nodes check against the locks.
fn create_checked_intent(world: &World, parent: Option<&Version>) -> Arc<Intent> {
    let saver = Some(Saver { owner: create_owner("bob"), grant: None, releases: false });
    let (parents, content) =
        (Vec::from_iter(parent.map(|parent| parent.id)), Some(draw_bytes(100).into()));
    let entry = IntentEntry { path: get_path(), parents, content, copied_from: None };
    world.create_intent_with(vec![entry], IntentOptions { saver, ..Default::default() })
}

/// The lookup of the parent is slow, and then the replicas do not report their generations.
#[test]
fn save_whose_steps_stall_in_turn_fails_in_time() {
    check_scenario(&[5, 1], async |world| {
        let origins = list_other_than_replicas(world, "a");
        let (versions, _) = save_history(world, "b1", 1).await;
        // Without its caches, the origin must ask for both.
        let _scans = world.block_messages(|message| {
            matches!(message.request_kind, GET_GENERATION | SCAN_CONTENTS)
        });
        origins[0].disk.crash();
        sleep_ms(2000).await;
        let intent = create_intent(world, versions.last(), draw_bytes(100));
        let stall = intercept_messages(
            world,
            |message| message.request_kind == FIND_VERSIONS,
            sleep_ms(7000),
        );
        let (result, ()) =
            tokio::join!(biased; attempt_save(world, &origins[0].name, &intent), stall);
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
    });
}

#[test]
fn verification_of_many_versions_that_no_node_answers_ends_in_time() {
    check_scenario(&[5, 1], async |world| {
        let origin = list_other_than_replicas(world, "a").remove(0);
        let (versions, _) = save_history(world, "a1", 1).await;
        let _stall = world.delay_messages(|message| message.request_kind == FIND_VERSIONS);
        let deletion = Version {
            entry: Entry { content: None, ..versions[0].entry.clone() },
            ..versions[0].clone()
        };
        let verify = async |node: Arc<Node>| {
            for _ in 0..10 {
                assert_eq!(node.verify_version(&deletion).await.len(), 2);
            }
            Ok(())
        };
        origin.send_request(("verify", 0), verify).await.unwrap();
    });
}

#[test]
fn concurrent_readers_of_a_chunk_that_no_node_serves_all_fail_in_time() {
    let configure = |settings: &mut Settings| settings.content_cache_bytes = 64 << 20;
    check_configured_scenario(&[5, 1], configure, async |world| {
        let (versions, _) = save_history(world, "a1", 2).await;
        let reader = list_holders(world, "a").pop().unwrap();
        let _stall = world.delay_messages(|message| message.request_kind == READ_CHUNK);
        let reads = (0..10).map(|_| world.read_first_chunk(&reader, &versions[1], &versions[0]));
        assert!(futures::future::join_all(reads).await.iter().all(Result::is_err));
    });
}

#[test]
fn merge_of_records_names_no_ready_replica_as_missing_after_a_new_epoch() {
    const LIST_FIRST_FILES: u8 = 124;
    check_scenario(&[3, 1], async |world| {
        let prefix = PathPrefix::create_system_prefix("tokens/").unwrap();
        let merge = async |node: Arc<Node>| Ok(node.merge_latest_tokens(&prefix, "ann").await);
        let is_listing = |message: &Envelope| {
            message.request_kind == LIST_FIRST_FILES && *message.sender.name == *"a1"
        };
        let origin = world.get_machine("a1");
        let (merged, ()) = tokio::join!(
            biased;
            origin.send_request(("merge", 0), merge),
            intercept_messages(world, is_listing, async {
                world.add_node("b").await;
                sleep_ms(500).await;
            })
        );
        assert_eq!(merged.unwrap().missing_nodes, None);
    });
}

/// Pinning the replica is slow, and then it does not return the page.
#[test]
fn feed_request_whose_steps_stall_in_turn_fails_in_time() {
    check_scenario(&[5, 1], async |world| {
        let origin = list_other_than_replicas(world, "a").remove(0);
        save_history(world, "a1", 1).await;
        let checkout = world.list_files(&origin, "depot/").await.unwrap();
        let _pages = world.delay_messages(|message| message.request_kind == LIST_CHANGES);
        let is_pin = |message: &Envelope| message.request_kind == GET_SNAPSHOT;
        let stall = intercept_messages(world, is_pin, sleep_ms(6500));
        let (result, ()) = tokio::join!(biased; world.follow_feed(&origin, checkout), stall);
        assert_eq!(result.err().map(|error| error.code), Some(ErrorCode::Unavailable));
    });
}

#[test]
fn lock_check_that_stalls_after_a_slow_lookup_fails_in_time() {
    check_scenario(&[5, 1], async |world| {
        let origin = list_other_than_replicas(world, "a").remove(0);
        let (versions, _) = save_history(world, "b1", 1).await;
        // Without its cache, the origin must ask for the parent.
        origin.disk.crash();
        sleep_ms(2000).await;
        let _checks = world.delay_messages(|message| message.request_kind == FIND_BLOCKING_LOCKS);
        let is_lookup = |message: &Envelope| message.request_kind == FIND_VERSIONS;
        let stall = intercept_messages(world, is_lookup, sleep_ms(3500));
        let intent = create_checked_intent(world, versions.last());
        let ((), result) = tokio::join!(biased; stall, attempt_save(world, &origin.name, &intent));
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
    });
}

/// The first check finds a lock. The second, which asks whether the save is a retry, gets no reply.
#[test]
fn lock_check_that_stalls_after_a_slow_upload_fails_in_time() {
    check_scenario(&[5, 1], async |world| {
        let origin = list_holders(world, "a").pop().unwrap();
        let (id, action) = (LockRequestId([1; 16]), LockAction::Acquire(vec![get_path()]));
        let request = LockRequest { id, owner: create_owner("ann"), action };
        world.send_lock_request(&origin, &request).await.unwrap();
        let stall = async {
            let _uploads = world.delay_messages(|message| message.request_kind == STORE_CONTENT);
            sleep_ms(3500).await;
            world.delay_messages(|message| message.request_kind == FIND_BLOCKING_LOCKS)
        };
        let intent = create_checked_intent(world, None);
        let (_checks, result) =
            tokio::join!(biased; stall, attempt_save(world, &origin.name, &intent));
        assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
    });
}

#[test]
fn stalled_upload_with_a_large_body_or_parent_fails_in_time() {
    for (parent_size, size) in [(100, 1 << 20), (1 << 20, 100)] {
        check_scenario(&[5, 1], async |world| {
            let origin = list_holders(world, "a").pop().unwrap();
            let intent = create_intent(world, None, draw_bytes(parent_size));
            let parent = retry_save(world, &origin.name, &intent).await;
            let _uploads = world.delay_messages(|message| message.request_kind == STORE_CONTENT);
            let intent = create_intent(world, Some(&parent), draw_bytes(size));
            let result = attempt_save(world, &origin.name, &intent).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
        });
    }
}

/// Seed 22110: the chunks of a small push arrive late, and then the commit stalls.
#[test]
fn late_chunks_of_a_push_do_not_extend_the_deadline_of_its_save() {
    check_scenario(&[3, 3], async |world| {
        let _commits = world.delay_messages(|message| message.request_kind == COMMIT);
        let is_remote_chunk = |message: &Envelope| {
            message.request_kind == PUSH_CHUNK && message.sender.site != message.receiver.site
        };
        let stall = async {
            let is_upload = |message: &Envelope| message.request_kind == STORE_CONTENT;
            let _chunks = world.delay_messages(is_remote_chunk);
            intercept_messages(world, is_upload, sleep_ms(2500)).await;
            sleep_ms(800).await;
        };
        let origin = list_holders(world, "a").pop().unwrap();
        let intent = create_intent(world, None, draw_bytes(16_000));
        let ((), result) = tokio::join!(biased; stall, attempt_save(world, &origin.name, &intent));
        assert_eq!(result.unwrap_err().code, ErrorCode::OutcomeUnknown);
    });
}
