//! Saves whose local holder answers pings, but stores slowly or has ended its term.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use deltastore_cluster::Settings;
use deltastore_model::FilePath;
use deltastore_simulation::random::draw_bytes;
use deltastore_simulation::request_kind::{PUSH_CHUNK, REPLICATE, STORE_BATCH, STORE_CONTENT};
use deltastore_simulation::{Block, Envelope, IntentEntry, Machine, World, get_elapsed_time};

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

/// Saves a first version at its slow owner, and returns whether it did not wait for that node.
async fn is_upload_transferred(world: &World, size: usize) -> bool {
    let (owner, intent) =
        (&list_holders(world, "a")[0], create_intent(world, None, draw_bytes(size)));
    owner.set_job_delay(JOB_DELAY);
    let duration = measure_duration(retry_save(world, &owner.name, &intent)).await;
    owner.set_job_delay(Duration::ZERO);
    // Requests pass over the owner until the period of its announcement has ended.
    sleep_ms(20_000).await;
    duration < JOB_DELAY
}

/// Returns `file_count` small files that `machine` owns at site a.
fn create_owned_files(world: &World, machine: &Machine, file_count: usize) -> Vec<IntentEntry> {
    let layout = world.get_layout();
    let paths = (0..).map(|index| FilePath::parse(&format!("depot/other{index}")).unwrap());
    let is_owned = |path: &FilePath| {
        layout.find_site("a").unwrap().get_owner(path.compute_storage_key()).name == machine.name
    };
    let create_entry = |path| {
        let content = Some(draw_bytes(1000).into());
        IntentEntry { path, parents: Vec::new(), content, copied_from: None }
    };
    paths.filter(is_owned).take(file_count).map(create_entry).collect()
}

async fn save_owned_files(world: &World, machine: &Machine, file_count: usize) {
    for entry in create_owned_files(world, machine, file_count) {
        retry_save(world, &machine.name, &world.create_intent(vec![entry])).await;
    }
}

/// Counts the requests of `kind` that `sender` or any node sends to `receiver`, while the result exists.
fn count_requests(
    world: &World,
    kind: u8,
    sender: Option<&Machine>,
    receiver: &Machine,
) -> (Arc<AtomicUsize>, Block) {
    let (sender, receiver) = (sender.map(|sender| sender.name.clone()), receiver.name.clone());
    let count = Arc::<AtomicUsize>::default();
    let counter = count.clone();
    let rule = world.block_messages(move |message| {
        let is_match = (message.request_kind, message.is_reply) == (kind, false)
            && sender.as_ref().is_none_or(|sender| *sender == message.sender.name)
            && message.receiver.name == receiver;
        counter.fetch_add(is_match.into(), Ordering::Relaxed);
        false
    });
    (count, rule)
}

#[test]
fn fallback_accepts_uploads_while_its_own_saves_have_paid_for_them() {
    // The fallback holder would pull a pushed upload from the owner, in a delayed job.
    let configure = |settings: &mut Settings| settings.inline_bytes_max = 4 << 20;
    check_configured_scenario(&[3, 1], configure, async |world| {
        assert!(!is_upload_transferred(world, 1000).await);
        let file_count = 2 * Settings::default().hedge_cost as usize;
        save_owned_files(world, &list_holders(world, "a")[1], file_count).await;
        // The budget is in bytes.
        for (size, expected) in [((4 << 20) - 1, true), (1000, false)] {
            assert_eq!(is_upload_transferred(world, size).await, expected, "size={size}");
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
fn large_delta_is_transferred_and_its_owner_sends_nothing_to_the_other_site() {
    let configure = |settings: &mut Settings| {
        (settings.hedge_cost, settings.inline_bytes_max) = (0, 700);
    };
    check_configured_scenario(&[3, 1], configure, async |world| {
        let (holders, base) = (list_holders(world, "a"), draw_bytes(5 << 20));
        let parent = retry_save(world, "b1", &create_intent(world, None, base.clone())).await;
        world.wait_until_settled().await;
        sleep_ms(1000).await;
        let content = [&base[..], &draw_bytes(1000)].concat();
        let intent = create_delta_intent(world, &parent, &content, &compute_delta(&base, &content));
        let (push_count, _rule) =
            count_requests(world, PUSH_CHUNK, Some(&holders[0]), &world.get_machine("b1"));
        holders[0].set_job_delay(JOB_DELAY);
        let duration = measure_duration(retry_save(world, &holders[2].name, &intent)).await;
        assert!(duration < JOB_DELAY, "duration={duration:?}");
        holders[0].set_job_delay(Duration::ZERO);
        sleep_ms(10_000).await;
        assert_eq!(push_count.load(Ordering::Relaxed), 0);
    });
}

#[test]
fn fallback_that_is_late_itself_declines() {
    // Its own upload is not pushed, and so waits for its sync.
    let configure = |settings: &mut Settings| {
        (settings.hedge_cost, settings.inline_bytes_max) = (0, 4 << 20);
    };
    check_configured_scenario(&[3, 1], configure, async |world| {
        let (mut file, holders) =
            (save_file_and_delay_owner(world).await, list_holders(world, "a"));
        let (store_count, _rule) = count_requests(world, STORE_CONTENT, None, &holders[1]);
        holders[1].set_job_delay(JOB_DELAY);
        let save_later = async {
            sleep_ms(100).await;
            holders[0].set_job_delay(JOB_DELAY / 8);
            file.save_delta(world, false).await;
            holders.iter().for_each(|holder| holder.set_job_delay(Duration::ZERO));
        };
        tokio::join!(biased; save_owned_files(world, &holders[1], 1), save_later);
        assert_eq!(store_count.load(Ordering::Relaxed), 0);
    });
}

#[test]
fn owner_stores_a_cancelled_upload_if_the_fallback_fails() {
    check_configured_scenario(&[3, 1], allow_every_hedge, async |world| {
        let (mut file, holders) =
            (save_file_and_delay_owner(world).await, list_holders(world, "a"));
        let fallback = holders[1].name.clone();
        let is_transfer = move |message: &Envelope| {
            message.request_kind == STORE_CONTENT && message.receiver.name == fallback
        };
        let stop_fallback = async {
            holders[1].switch_off();
            holders[0].set_job_delay(Duration::ZERO);
        };
        tokio::join!(
            biased;
            file.save_delta(world, false),
            intercept_messages(world, is_transfer, stop_fallback),
        );
        holders[1].switch_on();
    });
}

#[test]
fn batch_of_small_files_does_not_wait_for_a_slow_owner() {
    let configure = |settings: &mut Settings| {
        (settings.hedge_cost, settings.inline_bytes_max) = (0, 4 << 20);
    };
    check_configured_scenario(&[3, 1], configure, async |world| {
        let holders = list_holders(world, "a");
        let intent = world.create_intent(create_owned_files(world, &holders[0], 3));
        let (batch_count, _rule) = count_requests(world, STORE_BATCH, None, &holders[0]);
        holders[0].set_job_delay(JOB_DELAY);
        let save = async { world.save_intent(&holders[1], &intent, true).await.unwrap() };
        let duration = measure_duration(save).await;
        holders[0].set_job_delay(Duration::ZERO);
        assert!(duration < JOB_DELAY, "duration={duration:?}");
        assert_eq!(batch_count.load(Ordering::Relaxed), 1);
    });
}

#[test]
fn delivery_is_transferred_only_without_a_third_site() {
    for (node_counts, expected) in [(&[3, 3][..], true), (&[3, 3, 1], false)] {
        check_configured_scenario(node_counts, allow_every_hedge, async |world| {
            let mut file = EditedFile::save_first_version(world).await;
            world.wait_until_settled().await;
            sleep_ms(1000).await;
            let holders = list_holders(world, "b");
            let (delivery_count, _rule) = count_requests(world, REPLICATE, None, &holders[1]);
            holders[0].set_job_delay(JOB_DELAY);
            let duration = measure_duration(file.save_delta(world, false)).await;
            assert!(duration < JOB_DELAY, "duration={duration:?}");
            sleep_ms(5000).await;
            holders[0].set_job_delay(Duration::ZERO);
            assert_eq!(delivery_count.load(Ordering::Relaxed) > 0, expected);
        });
    }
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
