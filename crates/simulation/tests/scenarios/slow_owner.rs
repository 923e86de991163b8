//! The first fallback holder acts for an owner that has announced that it is slow. See
//! `journal/decisions/slow-node-share.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use deltastore_model::FilePath;
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::{ACCEPT_HANDOFF, PUSH_CHUNK, REPLICATE, STORE_CONTENT};
use deltastore_simulation::{IntentEntry, Machine, World, get_elapsed_time};

use crate::dead_node::{EditedFile, measure_wan_percent};
use crate::support::*;

const STALL_DURATION: Duration = Duration::from_secs(20);
const SAVE_KINDS: &[u8] = &[STORE_CONTENT, REPLICATE, PUSH_CHUNK];

async fn save_file(world: &World) -> EditedFile {
    let file = EditedFile::save_first_version(world).await;
    world.wait_until_settled().await;
    sleep_ms(5000).await;
    file
}

/// Delays the jobs of `machines`, which are catalog replicas, and has each sync a commit. So they are
/// slow for `STALL_DURATION`, even if later jobs are not delayed.
pub async fn stall_machines(world: &World, machines: &[Arc<Machine>]) {
    stall_machines_for(world, machines, STALL_DURATION).await;
}

async fn stall_machines_for(world: &World, machines: &[Arc<Machine>], duration: Duration) {
    machines.iter().for_each(|machine| machine.set_job_delay(duration));
    let path = FilePath::parse("depot/deleted").unwrap();
    let entry = IntentEntry { path, parents: Vec::new(), content: None, copied_from: None };
    retry_save(world, "b1", &world.create_intent(vec![entry])).await;
    sleep_ms(1500).await;
}

pub fn end_job_delays(world: &World) {
    world.list_site_machines("a").iter().for_each(|machine| machine.set_job_delay(Duration::ZERO));
}

/// Returns the number of requests of `kinds` that the owner at site a gets during `action`.
async fn count_owner_requests(world: &World, kinds: &'static [u8], action: impl Future) -> usize {
    let (count, owner) = (Arc::new(AtomicUsize::new(0)), list_holders(world, "a")[0].name.clone());
    let counter = count.clone();
    let _observer = world.block_messages(move |message| {
        let is_counted = kinds.contains(&message.request_kind) && message.receiver.name == owner;
        counter.fetch_add(usize::from(is_counted && !message.is_reply), Ordering::Relaxed);
        false
    });
    action.await;
    count.load(Ordering::Relaxed)
}

#[test]
fn saves_deliveries_and_reads_do_not_wait_for_a_slow_owner() {
    check_scenario(&[3, 1, 1], async |world| {
        let mut file = save_file(world).await;
        stall_machines(world, &list_holders(world, "a")[..1]).await;
        // Site a must then acknowledge a save of site b.
        let (_isolation, start_time) = (isolate_site(world, "c"), get_elapsed_time());
        let requests = async {
            file.save_delta(world, false).await;
            file.save_delta(world, true).await;
            file.save_edit(world, "b1").await;
            file.check_reads(world).await;
        };
        assert_eq!(count_owner_requests(world, SAVE_KINDS, requests).await, 0);
        let duration = get_elapsed_time() - start_time;
        assert!(duration < STALL_DURATION / 4, "duration={duration:?}");
        end_job_delays(world);
    });
}

#[test]
fn fallback_holder_without_a_spare_copy_takes_the_links_of_the_slow_owner() {
    for is_remote in [false, true] {
        let configure = |settings: &mut deltastore_cluster::Settings| settings.spare_bytes_max = 0;
        check_configured_scenario(&[3, 1, 1], configure, async |world| {
            let mut file = save_file(world).await;
            let holders = list_holders(world, "a");
            stall_machines(world, &holders[..1]).await;
            end_job_delays(world);
            let save = async {
                match is_remote {
                    true => file.save_edit(world, "b1").await,
                    false => file.save_delta(world, false).await,
                }
            };
            let mut percent = 0;
            let measure = async { percent = measure_wan_percent(world, save).await };
            assert_eq!(count_owner_requests(world, SAVE_KINDS, measure).await, 0);
            assert!(percent < 20, "percent={percent}");
            holders[0].switch_off();
            let _isolation = isolate_site(world, "a");
            file.check_reads(world).await;
            holders[0].switch_on();
        });
    }
}

#[test]
fn fallback_holder_without_a_spare_copy_does_not_wait_for_an_owner_whose_jobs_hang() {
    for origin in ["a1", "a2", "a3", "b1"] {
        let configure = |settings: &mut deltastore_cluster::Settings| settings.spare_bytes_max = 0;
        check_configured_scenario(&[3, 1], configure, async |world| {
            let mut file = save_file(world).await;
            let owner = &list_holders(world, "a")[..1];
            stall_machines(world, owner).await;
            if *owner[0].name != *origin {
                let start_time = get_elapsed_time();
                file.save_edit(world, origin).await;
                let duration = get_elapsed_time() - start_time;
                assert!(duration < Duration::from_secs(3), "duration={duration:?}");
            }
            end_job_delays(world);
        });
    }
}

#[test]
fn owner_gets_its_contents_after_a_delay_and_its_saves_after_its_slowness() {
    check_scenario(&[3, 1, 1], async |world| {
        let mut file = save_file(world).await;
        let holders = list_holders(world, "a");
        stall_machines(world, &holders[..1]).await;
        end_job_delays(world);
        file.save_delta(world, false).await;
        assert_eq!(count_owner_requests(world, &[ACCEPT_HANDOFF], sleep_ms(10_000)).await, 0);
        let has_contents = || holders[1].get_status().unwrap().content_bytes > 0;
        assert!(has_contents());
        world.wait_until_clear(|| has_contents().then(|| "the handoff is pending".into())).await;
        tokio::time::sleep(STALL_DURATION / 2).await;
        assert!(count_owner_requests(world, SAVE_KINDS, file.save_delta(world, false)).await > 0);
    });
}

#[test]
fn owner_that_stays_slow_gets_the_contents_of_a_key_without_new_saves() {
    check_scenario(&[3, 1, 1], async |world| {
        let mut file = save_file(world).await;
        let holders = list_holders(world, "a");
        stall_machines_for(world, &holders[..1], 2 * STALL_DURATION).await;
        end_job_delays(world);
        file.save_delta(world, false).await;
        assert!(count_owner_requests(world, &[ACCEPT_HANDOFF], sleep_ms(20_000)).await > 0);
        assert_eq!(count_owner_requests(world, SAVE_KINDS, file.save_delta(world, false)).await, 0);
    });
}

#[test]
fn slow_owner_keeps_its_saves_if_another_of_three_nodes_is_slow_or_down() {
    for (other_index, is_down) in [(1, false), (2, false), (1, true)] {
        check_scenario(&[3, 1, 1], async |world| {
            let file = save_file(world).await;
            let holders = list_holders(world, "a");
            let other = &holders[other_index];
            let mut stalled = vec![holders[0].clone()];
            if is_down {
                other.switch_off();
            } else {
                stalled.push(other.clone());
            }
            stall_machines(world, &stalled).await;
            end_job_delays(world);
            let content = [&file.content[100..], &draw_bytes(100)].concat();
            let intent = create_intent(world, Some(&file.head), content);
            let save = retry_save(world, "b1", &intent);
            assert!(count_owner_requests(world, &[REPLICATE], save).await > 0);
            other.switch_on();
        });
    }
}
