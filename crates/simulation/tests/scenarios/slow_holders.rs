//! Saves whose local holder answers pings, but stores slowly or has ended its term.

use std::time::Duration;

use deltastore_cluster::Settings;
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::REPLICATE;
use deltastore_simulation::{Envelope, World, get_elapsed_time};

use crate::dead_node::{EditedFile, measure_wan_percent};
use crate::support::*;

/// Far above the stalls that the simulation gives a few jobs.
const JOB_DELAY: Duration = Duration::from_secs(2);

fn allow_every_hedge(settings: &mut Settings) {
    settings.hedge_cost = 0;
}

async fn measure_duration(action: impl Future) -> Duration {
    let start_time = get_elapsed_time();
    action.await;
    get_elapsed_time() - start_time
}

async fn save_file_and_delay_owner(world: &World) -> EditedFile {
    let file = EditedFile::save_first_version(world).await;
    world.wait_until_settled().await;
    sleep_ms(1000).await;
    list_holders(world, "a")[0].set_job_delay(JOB_DELAY);
    file
}

#[test]
fn delta_does_not_wait_for_a_slow_owner_and_reaches_it_later() {
    for stages in [false, true] {
        check_configured_scenario(&[3, 1], allow_every_hedge, async |world| {
            let mut file = save_file_and_delay_owner(world).await;
            let saves = async {
                for _ in 0..3 {
                    let duration = measure_duration(file.save_delta(world, stages)).await;
                    assert!(duration < JOB_DELAY, "duration={duration:?}");
                }
            };
            assert!(measure_wan_percent(world, saves).await < 10);
            let holders = list_holders(world, "a");
            holders[0].set_job_delay(Duration::ZERO);
            world.wait_until_settled().await;
            holders[1].switch_off();
            let _isolation = isolate_site(world, "a");
            world.read_version(&holders[0], file.head.id).await.unwrap();
            holders[1].switch_on();
        });
    }
}

#[test]
fn slow_owner_hedges_its_own_upload_once_earlier_uploads_have_paid_for_it() {
    // The fallback holder would pull a pushed upload from the owner, in a delayed job.
    let configure = |settings: &mut Settings| settings.inline_bytes_max = 4 << 20;
    check_configured_scenario(&[3, 1], configure, async |world| {
        let owner = &list_holders(world, "a")[0];
        let measure_save = async || {
            let intent = create_intent(world, None, draw_bytes(1000));
            owner.set_job_delay(JOB_DELAY);
            let duration = measure_duration(retry_save(world, &owner.name, &intent)).await;
            owner.set_job_delay(Duration::ZERO);
            duration
        };
        assert!(measure_save().await >= JOB_DELAY);
        save_history(world, &owner.name, 4 * Settings::default().hedge_cost as usize).await;
        // Each request that wins pays for the next.
        for _ in 0..10 {
            assert!(measure_save().await < JOB_DELAY);
        }
    });
}

#[test]
fn fallback_hands_off_the_copy_of_its_own_hedged_request_that_has_lost() {
    let configure = |settings: &mut Settings| {
        (settings.hedge_cost, settings.inline_bytes_max) = (0, 4 << 20);
    };
    check_configured_scenario(&[3, 1], configure, async |world| {
        let holders = list_holders(world, "a");
        holders[0].set_job_delay(JOB_DELAY / 4);
        holders[1].set_job_delay(JOB_DELAY);
        retry_save(world, &holders[1].name, &create_intent(world, None, draw_bytes(1 << 20))).await;
        holders.iter().for_each(|holder| holder.set_job_delay(Duration::ZERO));
        sleep_ms(5000).await;
        world.wait_until_settled().await;
        let status = holders[1].get_status().unwrap();
        assert_eq!((status.content_bytes, status.handoff_count), (0, 1));
    });
}

#[test]
fn only_uploads_of_up_to_4_mib_are_hedged() {
    let configure = |settings: &mut Settings| {
        (settings.hedge_cost, settings.inline_bytes_max) = (0, 8 << 20);
    };
    check_configured_scenario(&[3, 1], configure, async |world| {
        let owner = &list_holders(world, "a")[0];
        for (size, is_hedged) in [(4 << 20, true), ((4 << 20) + 1, false)] {
            let intent = create_intent(world, None, draw_bytes(size));
            owner.set_job_delay(JOB_DELAY);
            let duration = measure_duration(retry_save(world, &owner.name, &intent)).await;
            owner.set_job_delay(Duration::ZERO);
            assert_eq!(duration < JOB_DELAY, is_hedged, "size={size} duration={duration:?}");
            world.wait_until_settled().await;
        }
    });
}

#[test]
fn fallback_without_the_base_leaves_the_delta_to_the_slow_owner() {
    let configure = |settings: &mut Settings| {
        (settings.hedge_cost, settings.spare_bytes_max) = (0, 0);
    };
    check_configured_scenario(&[3, 1], configure, async |world| {
        let mut file = save_file_and_delay_owner(world).await;
        let holders = list_holders(world, "a");
        holders[0].set_job_delay(JOB_DELAY / 4);
        let used_bytes = holders[1].disk.get_used_bytes();
        assert!(measure_wan_percent(world, file.save_delta(world, false)).await < 10);
        assert!(holders[1].disk.get_used_bytes() < used_bytes + file.content.len() as u64 / 2);
        holders[0].set_job_delay(Duration::ZERO);
    });
}

#[test]
fn save_renews_a_receipt_whose_term_has_ended_without_trying_other_holders() {
    check_scenario(&[3, 3], async |world| {
        let holders = list_holders(world, "a");
        let remote_owner = list_holders(world, "b")[0].name.clone();
        // Any commit through another holder would now take until its timeout.
        let _other_holders = world.block_messages(move |message| {
            message.request_kind == REPLICATE
                && *message.sender.site == *"a"
                && *message.receiver.site == *"b"
                && message.receiver.name != remote_owner
        });
        let mut resume_time = Duration::ZERO;
        let restart_owner = async {
            holders[0].disk.close_handles();
            sleep_ms(2000).await;
            assert!(holders[0].is_ready());
            resume_time = get_elapsed_time();
        };
        let is_delivery = |message: &Envelope| message.request_kind == REPLICATE;
        let intent = create_intent(world, None, draw_bytes(60));
        let (saved, ()) = tokio::join!(
            biased;
            attempt_save(world, &holders[2].name, &intent),
            intercept_messages(world, is_delivery, restart_owner),
        );
        saved.unwrap();
        let duration = get_elapsed_time() - resume_time;
        assert!(duration < Duration::from_millis(1500), "duration={duration:?}");
    });
}
