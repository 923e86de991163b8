//! Short contents that a node gathers from their owners. See `journal/decisions/gathered-reads.md`.

use deltastore_cluster::Settings;
use deltastore_model::{ErrorCode, FilePath, Version};
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::{READ_CHUNK, READ_SHORT_CHUNKS};
use deltastore_simulation::{IntentEntry, World, get_elapsed_time};

use crate::busy_depot::count_requests;
use crate::slow_owner::{end_job_delays, stall_machines};
use crate::support::*;

/// Longer than the stalls that the simulation gives a few jobs, and shorter than a call's timeout.
const DURATION_MS_MAX: u128 = 1500;

/// Saves `file_count` files that the node `owner` of site a owns.
async fn save_owned_files(world: &World, owner: &str, file_count: usize) -> Vec<Version> {
    let layout = world.get_layout();
    let paths = (0..).map(|index| FilePath::parse(&format!("depot/{index}")).unwrap());
    let is_owned =
        |path: &FilePath| *layout.sites[0].get_owner(path.compute_storage_key()).name == *owner;
    let mut versions = Vec::new();
    for path in paths.filter(is_owned).take(file_count) {
        let content = Some(draw_bytes(100).into());
        let entry = IntentEntry { path, parents: Vec::new(), content, copied_from: None };
        versions.push(retry_save(world, "a1", &world.create_intent(vec![entry])).await);
    }
    world.wait_until_settled().await;
    versions
}

async fn read_all(world: &World, versions: &[Version]) {
    let results = world.read_batch(&world.get_machine("a1"), versions).await.unwrap();
    assert!(results.iter().all(Result::is_ok), "results={results:?}");
}

#[test]
fn batch_takes_one_call_to_each_owner_and_then_none() {
    let configure = |settings: &mut Settings| settings.content_cache_bytes = 64 << 20;
    check_configured_scenario(&[3, 1], configure, async |world| {
        let mut versions = Vec::new();
        for owner in ["a1", "a2", "a3"] {
            versions.extend(save_owned_files(world, owner, 4).await);
        }
        for expected_count in [2, 0] {
            let read = read_all(world, &versions);
            assert_eq!(count_requests(world, ("a", READ_SHORT_CHUNKS), read).await, expected_count);
        }
    });
}

#[test]
fn batch_does_not_wait_for_a_slow_or_dead_owner() {
    for is_dead in [false, true] {
        check_scenario(&[3, 1], async |world| {
            let versions = save_owned_files(world, "a2", 3).await;
            sleep_ms(1000).await;
            let _delay = world.delay_messages(move |message| {
                let is_read = [READ_CHUNK, READ_SHORT_CHUNKS].contains(&message.request_kind);
                (is_read || is_dead) && *message.receiver.name == *"a2"
            });
            let start_time = get_elapsed_time();
            read_all(world, &versions).await;
            let duration_ms = (get_elapsed_time() - start_time).as_millis();
            assert!(duration_ms < DURATION_MS_MAX, "duration_ms={duration_ms}");
        });
    }
}

/// So many batches use up the budget of hedges.
#[test]
fn batches_without_a_hedge_pass_over_an_owner_that_answers_no_read() {
    check_scenario(&[3, 1], async |world| {
        let versions = save_owned_files(world, "a2", 100).await;
        let _delay = world.delay_messages(|message| {
            [READ_CHUNK, READ_SHORT_CHUNKS].contains(&message.request_kind)
                && *message.receiver.name == *"a2"
        });
        futures::future::join_all(versions.chunks(1).map(|batch| read_all(world, batch))).await;
    });
}

#[test]
fn batch_leaves_an_avoided_owner_to_the_single_reads() {
    check_scenario(&[3, 1, 1], async |world| {
        let versions = save_owned_files(world, "a2", 3).await;
        sleep_ms(5000).await;
        stall_machines(world, &[world.get_machine("a2")]).await;
        let read = read_all(world, &versions);
        assert_eq!(count_requests(world, ("a", READ_SHORT_CHUNKS), read).await, 0);
        end_job_delays(world);
    });
}

#[test]
fn batch_never_includes_a_purged_content_that_is_still_stored_or_cached() {
    check_scenario(&[1, 3], async |world| {
        let (versions, mut content) = save_history(world, "a1", 1).await;
        // The later version keeps this edit, so the leak is its base.
        content.extend(draw_bytes(2000));
        let secret = draw_bytes(200);
        let intent = create_intent(world, versions.last(), [&secret[..], &content].concat());
        let leak = retry_save(world, "a1", &intent).await;
        let later = retry_save(world, "a1", &create_intent(world, Some(&leak), content)).await;
        world.wait_until_settled().await;
        let (batch, holders) = ([leak.clone(), later], list_holders(world, "b"));
        let has_secret = |bytes: &[u8]| bytes.windows(100).any(|window| window == &secret[50..150]);
        // Only this node caches the chunks.
        let results = world.read_batch(&holders[1], &batch).await.unwrap();
        assert!(results.iter().all(|result| has_secret(result.as_ref().unwrap())));
        // Site b commits the record, which gets no number, so nothing is erased.
        let _block = world.block_messages(|message| {
            *message.sender.site == *"b" && *message.receiver.site == *"a"
        });
        assert!(world.purge_version(&world.get_machine("a1"), &leak).await.is_err());
        sleep_ms(20_000).await;
        for machine in &holders {
            let results = world.read_batch(machine, &batch).await.unwrap();
            assert_eq!(results[0].as_ref().unwrap_err().code, ErrorCode::Purged);
            assert!(!has_secret(results[1].as_ref().unwrap()), "node={}", machine.name);
        }
    });
}

/// Reads a content with a flipped byte in a batch from its owner, after `prepare`.
fn read_damaged_content(prepare: fn(&World)) {
    let configure = |settings: &mut Settings| settings.scrub_interval_s = 3600;
    check_configured_scenario(&[1, 1], configure, async |world| {
        let (owner, content) = (world.get_machine("a1"), draw_bytes(500));
        let version = retry_save(world, "a1", &create_intent(world, None, content.clone())).await;
        world.wait_until_settled().await;
        world.mark_disk_fault();
        prepare(world);
        flip_content_byte(&owner, &content).await;
        read_all(world, &[version]).await;
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
    });
}

#[test]
fn damaged_chunk_of_a_batch_is_followed_by_the_intact_content() {
    read_damaged_content(World::record_corruption);
}

#[test]
#[should_panic(expected = "returned a wrong chunk")]
fn checker_reports_a_damaged_chunk_outside_a_corruption() {
    read_damaged_content(|_| {});
}

/// The checker of deadlines reports a batch that takes over 10 s.
async fn check_timely_failure(world: &World, versions: &[Version]) {
    let results = world.read_batch(&world.get_machine("a1"), versions).await.unwrap();
    assert!(results.iter().all(Result::is_err), "results={results:?}");
}

#[test]
fn batch_at_a_node_that_has_not_read_the_purges_fails_in_time() {
    check_scenario(&[1, 1], async |world| {
        let versions = save_owned_files(world, "a1", 8).await;
        let _isolation = isolate_site(world, "a");
        world.get_machine("a1").disk.close_handles();
        sleep_ms(1000).await;
        check_timely_failure(world, &versions).await;
    });
}

/// The single reads begin a timeout of their own after the call to the owner.
#[test]
#[should_panic(expected = "gave no answer to batch")]
fn batch_whose_gathered_and_single_reads_stall_in_turn_fails_in_time() {
    let configure = |settings: &mut Settings| settings.spare_bytes_max = 0;
    check_configured_scenario(&[3, 1], configure, async |world| {
        let versions = save_owned_files(world, "a2", 3).await;
        let _delay = world.delay_messages(|message| {
            [READ_CHUNK, READ_SHORT_CHUNKS].contains(&message.request_kind)
        });
        check_timely_failure(world, &versions).await;
    });
}
