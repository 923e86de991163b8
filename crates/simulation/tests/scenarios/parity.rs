//! Rebuilds from parity. The final checks decode every content from copies of the disks.

mod retention;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use deltastore_cluster::Settings;
use deltastore_model::api::StatusReply;
use deltastore_model::{ErrorCode, FilePath, Version};
use deltastore_simulation::random::{draw_bytes, draw_in};
use deltastore_simulation::request_kind::{
    EXPORT_CONTENTS, LIST_ENCODING_CHANGES, LIST_ENCODINGS, READ_PIECES,
};
use deltastore_simulation::{Block, IntentEntry, Machine, World};

use crate::support::*;

const MINUTE_MS: u64 = 60_000;

async fn save_content(
    world: &World,
    index: usize,
    parent: Option<&Version>,
    content: &[u8],
) -> Version {
    let path = FilePath::parse(&format!("depot/file{index}")).unwrap();
    let (parents, content) =
        (Vec::from_iter(parent.map(|parent| parent.id)), Some(content.to_vec().into()));
    let intent =
        world.create_intent(vec![IntentEntry { path, parents, content, copied_from: None }]);
    retry_save(world, "b1", &intent).await
}

/// Saves three versions of each file, and waits until every site has them.
async fn save_files(world: &World, contents: impl Iterator<Item = Vec<u8>>) -> Vec<Version> {
    let mut versions = Vec::new();
    for (index, mut content) in contents.enumerate() {
        let mut head = None;
        for _ in 0..3 {
            let offset = draw_in(0..content.len() - 50);
            content[offset..][..50].copy_from_slice(&draw_bytes(50));
            head = Some(save_content(world, index, head.as_ref(), &content).await);
            versions.extend(head.clone());
        }
    }
    sleep_ms(2000).await;
    world.wait_until_settled().await;
    versions
}

async fn save_random_files(world: &World) -> Vec<Version> {
    save_files(world, (0..16).map(|_| draw_bytes(draw_in(100..9000)))).await
}

/// Words from a short list, which a recompression stores in fewer bytes.
fn draw_text() -> Vec<u8> {
    let words = Vec::from_iter((0..200).map(|_| draw_bytes(draw_in(2..7))));
    (0..6000)
        .flat_map(|_| words[draw_in(0..words.len())].iter().map(|byte| b'a' + byte % 8))
        .collect()
}

/// Leaves parity and the site's own nodes as the only sources of a repair.
fn block_remote_contents(world: &World) -> Block {
    world.block_messages(|message| {
        message.request_kind == EXPORT_CONTENTS && message.sender.site != message.receiver.site
    })
}

fn sum_statuses(world: &World, site: &str, get_value: fn(StatusReply) -> u64) -> u64 {
    let machines = world.list_site_machines(site);
    machines.iter().filter_map(|machine| machine.get_status()).map(get_value).sum()
}

fn find_owner(world: &World, site: &str, version: &Version) -> Arc<Machine> {
    let layout = world.get_layout();
    world.get_machine(&layout.find_site(site).unwrap().get_owner(version.entry.storage_key).name)
}

/// Restarts all nodes without spare copies, which would serve some reads and yield their space first.
async fn restart_nodes(world: &World, configure: impl FnOnce(&mut Settings)) {
    world.update_settings(|settings| settings.spare_bytes_max = 0);
    world.update_settings(configure);
    let sites = world.get_layout().sites.clone();
    let machines = sites.iter().flat_map(|site| world.list_site_machines(&site.name));
    machines.for_each(|machine| machine.disk.close_handles());
    sleep_ms(1000).await;
    world.wait_until_settled().await;
}

async fn rebuild_without_wan(world: &World, machine: &Machine) {
    let _block = block_remote_contents(world);
    world.mark_disk_fault();
    machine.replace_disk();
    world.wait_until_repaired(&machine.site).await;
    world.mark_disk_fault();
}

#[test]
fn owners_of_a_file_are_erased_at_every_site_a_minute_after_its_save() {
    check_scenario(&[4, 3, 3], async |world| {
        restart_nodes(world, |_| {}).await;
        let sizes = [2_300_000, 1 << 20].into_iter().chain((0..8).map(|_| draw_in(100..9000)));
        let versions = save_files(world, sizes.map(draw_bytes)).await;
        sleep_ms(MINUTE_MS - 2000).await;
        world.mark_disk_fault();
        let owners = ["a", "b", "c"].map(|site| find_owner(world, site, &versions[0]));
        owners.iter().for_each(|owner| owner.replace_disk());
        // While no copy exists, a read may fail, but never calls the content lost.
        let block = world.block_messages(|message| message.request_kind == READ_PIECES);
        for _ in 0..10 {
            sleep_ms(3000).await;
            let result = world.read_version(&owners[0], versions[2].id).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
        }
        drop(block);
        world.wait_until_settled().await;
        world.mark_disk_fault();
        let decoded_bytes = owners.map(|owner| owner.get_status().unwrap().parity_decoded_bytes);
        assert!(
            decoded_bytes.iter().any(|&byte_count| byte_count > 2_300_000),
            "{decoded_bytes:?}"
        );
    });
}

#[test]
fn each_node_in_turn_is_rebuilt_from_its_site() {
    check_scenario(&[4, 1], async |world| {
        save_random_files(world).await;
        for machine in world.list_site_machines("a") {
            world.wait_until_covered().await;
            let stored_bytes = machine.get_status().unwrap().content_bytes;
            rebuild_without_wan(world, &machine).await;
            assert_eq!(machine.get_status().unwrap().parity_decoded_bytes, stored_bytes);
        }
    });
}

#[test]
fn failed_disk_is_rebuilt_from_its_site() {
    check_scenario(&[3, 1], async |world| {
        let machines = world.list_site_machines("a");
        machines.iter().for_each(|machine| drop([machine.add_volume(), machine.add_volume()]));
        sleep_ms(1000).await;
        let versions = save_random_files(world).await;
        world.wait_until_covered().await;
        let (owner, _block) = (find_owner(world, "a", &versions[0]), block_remote_contents(world));
        let volumes = owner.list_volumes().into_iter();
        let volume = volumes
            .max_by_key(|volume| owner.get_volume_status(volume).unwrap().content_bytes)
            .unwrap();
        world.mark_disk_fault();
        volume.unmount_volume();
        world.wait_until_disk_failed(&owner, &volume).await;
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
        assert!(owner.get_status().unwrap().parity_decoded_bytes > 0);
    });
}

#[test]
fn contents_of_a_node_that_is_removed_as_dead_are_rebuilt_at_their_new_owners() {
    check_scenario(&[4, 1], async |world| {
        let versions = save_random_files(world).await;
        world.wait_until_covered().await;
        let (owner, _block) = (find_owner(world, "a", &versions[0]), block_remote_contents(world));
        world.mark_disk_fault();
        owner.switch_off();
        sleep_ms(MINUTE_MS).await;
        assert!(world.remove_dead_node(&owner.name).await);
        world.wait_until_settled().await;
        world.mark_disk_fault();
        assert!(sum_statuses(world, "a", |status| status.parity_decoded_bytes) > 0);
    });
}

#[test]
fn stripes_of_an_erased_node_outlast_a_rebuild_that_cannot_begin() {
    check_scenario(&[3, 1], async |world| {
        let versions = save_random_files(world).await;
        world.wait_until_covered().await;
        let block = world.block_messages(|message| message.request_kind == READ_PIECES);
        let release = async {
            sleep_ms(2 * MINUTE_MS).await;
            drop(block);
        };
        let owner = find_owner(world, "a", &versions[0]);
        tokio::join!(biased; rebuild_without_wan(world, &owner), release);
    });
}

#[test]
fn recompression_at_the_other_nodes_leaves_a_node_decodable_before_the_stripes_follow() {
    check_scenario(&[3, 1], async |world| {
        // A compaction of these few contents would count as rewritten bytes too.
        restart_nodes(world, |settings| settings.segment_bytes = 256 << 20).await;
        let versions = save_files(world, (0..9).map(|_| draw_text())).await;
        world.wait_until_covered().await;
        let stored_bytes = sum_statuses(world, "a", |status| status.content_bytes);
        let _block = world.block_messages(|message| message.request_kind == LIST_ENCODING_CHANGES);
        let is_recompressed =
            |machine: &Arc<Machine>| machine.get_status().unwrap().rewritten_bytes > 10_000;
        world
            .wait_until_clear(|| {
                let machines = world.list_site_machines("a");
                (machines.iter().filter(|machine| is_recompressed(machine)).count() < 2)
                    .then(|| "no recompression".into())
            })
            .await;
        assert!(sum_statuses(world, "a", |status| status.content_bytes) < stored_bytes);
        rebuild_without_wan(world, &find_owner(world, "a", &versions[0])).await;
    });
}

/// Each request is a throttled step, and all stripes wait for it. The restart ends the journals.
#[test]
fn many_slots_are_compared_in_few_requests() {
    check_scenario(&[3, 1], async |world| {
        restart_nodes(world, |settings| settings.parity_interval_s = 0).await;
        let create_entry = |index| {
            let path = FilePath::parse(&format!("depot/file{index}")).unwrap();
            let content = Some(draw_bytes(30).into());
            IntentEntry { path, parents: Vec::new(), content, copied_from: None }
        };
        let intent = world.create_intent((0..600).map(create_entry).collect());
        world.save_intent(&world.get_machine("b1"), &intent, false).await.unwrap();
        world.wait_until_settled().await;
        let request_count = Arc::new(AtomicUsize::new(0));
        let counter = request_count.clone();
        let _observer = world.block_messages(move |message| {
            let is_counted = message.request_kind == LIST_ENCODINGS && !message.is_reply;
            counter.fetch_add(is_counted.into(), Ordering::Relaxed);
            false
        });
        restart_nodes(world, |settings| settings.parity_interval_s = 10).await;
        world.wait_until_covered().await;
        let request_count = request_count.load(Ordering::Relaxed);
        assert!((1..60).contains(&request_count), "request_count={request_count}");
    });
}

#[test]
fn parity_follows_an_added_and_a_drained_node_and_leaves_a_site_of_two() {
    check_scenario(&[3, 1], async |world| {
        save_random_files(world).await;
        world.wait_until_covered().await;
        world.add_node("a").await;
        world.wait_until_settled().await;
        world.wait_until_covered().await;
        rebuild_without_wan(world, &world.get_machine("a4")).await;
        world.drain_node("a1").await;
        world.wait_until_settled().await;
        world.wait_until_covered().await;
        rebuild_without_wan(world, &world.get_machine("a2")).await;
        world.drain_node("a2").await;
        world.wait_until_settled().await;
        sleep_ms(MINUTE_MS).await;
        assert_eq!(sum_statuses(world, "a", |status| status.parity_bytes), 0);
    });
}

#[test]
fn two_erased_nodes_of_one_site_are_rebuilt_over_the_wan() {
    check_scenario(&[5, 1], async |world| {
        save_random_files(world).await;
        world.wait_until_covered().await;
        world.mark_disk_fault();
        ["a1", "a2"].iter().for_each(|name| world.get_machine(name).replace_disk());
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
    });
}

#[test]
fn purge_during_an_outage_of_its_parity_node_is_erased_there_and_never_decoded() {
    check_scenario(&[3, 1, 1], async |world| {
        let versions = save_random_files(world).await;
        let leak = save_content(world, 0, Some(&versions[2]), &draw_bytes(20_000)).await;
        sleep_ms(2000).await;
        world.wait_until_covered().await;
        let id = (leak.entry.storage_key, leak.entry.content.unwrap().hash);
        let machines = world.list_site_machines("a");
        let parity_node = machines.iter().find(|machine| machine.has_parity_of(id)).unwrap();
        let (owner, snapshot) = (find_owner(world, "a", &leak), parity_node.disk.take_snapshot());
        parity_node.switch_off();
        while world.purge_version(&world.get_machine("b1"), &leak).await.is_err() {}
        // The owner loses its tombstone, and the parity returns from before the purge.
        world.mark_disk_fault();
        for _ in 0..2 {
            owner.replace_disk();
            parity_node.disk.restore_snapshot(&snapshot);
            parity_node.switch_on();
            world.wait_until_settled().await;
            assert!(machines.iter().all(|machine| !machine.has_parity_of(id)));
            assert!(
                owner.get_status().unwrap().parity_decoded_bytes
                    < sum_sizes(&versions, &owner, world) + 20_000
            );
            parity_node.switch_off();
        }
        parity_node.switch_on();
        world.wait_until_settled().await;
        world.mark_disk_fault();
    });
}

/// The third site has missed the purge, and is the only one that the restarted site reaches.
#[test]
fn parity_node_that_has_forgotten_an_erased_purge_does_not_cover_its_content_again() {
    check_scenario(&[3, 1, 1], async |world| {
        let leak = save_content(world, 0, None, &draw_bytes(20_000)).await;
        sleep_ms(2000).await;
        world.wait_until_covered().await;
        let id = (leak.entry.storage_key, leak.entry.content.unwrap().hash);
        let mut machines = world.list_site_machines("a");
        let index = machines.iter().position(|machine| machine.has_parity_of(id)).unwrap();
        let parity_node = machines.remove(index);
        let snapshots = Vec::from_iter(machines.iter().map(|machine| machine.disk.take_snapshot()));
        let isolation = isolate_site(world, "c");
        while world.purge_version(&world.get_machine("b1"), &leak).await.is_err() {}
        sleep_ms(10_000).await;
        assert!(!parity_node.has_parity_of(id));
        world.mark_disk_fault();
        for (machine, snapshot) in machines.iter().zip(&snapshots) {
            machine.disk.restore_snapshot(snapshot);
        }
        parity_node.erase_catalog();
        let other_isolation = isolate_site(world, "b");
        drop(isolation);
        sleep_ms(MINUTE_MS).await;
        drop(other_isolation);
        world.wait_until_settled().await;
        world.mark_disk_fault();
        assert!(!parity_node.has_parity_of(id));
    });
}

#[test]
fn reported_lag_stays_under_a_minute_while_purges_follow_each_other() {
    check_scenario(&[3, 1], async |world| {
        let versions = save_files(world, (0..30).map(|_| draw_bytes(300))).await;
        world.wait_until_covered().await;
        for version in &versions {
            world.purge_version(&world.get_machine("b1"), version).await.unwrap();
            sleep_ms(1000).await;
            for machine in world.list_site_machines("a") {
                let lag_ms = machine.get_status().unwrap().parity_lag_ms.unwrap();
                assert!(lag_ms < MINUTE_MS, "node={} has lag_ms={lag_ms}", machine.name);
            }
        }
    });
}

/// Saves a new file every half second for two minutes, and checks the lag of site a after each.
/// `check_coverage` decodes what that lag calls covered.
async fn check_lag_during_saves(world: &World, first_index: usize) {
    let save = async {
        for index in first_index..first_index + 240 {
            save_content(world, index, None, &draw_bytes(300)).await;
            sleep_ms(500).await;
            for machine in world.list_site_machines("a") {
                let lag_ms = machine.get_status().unwrap().parity_lag_ms.unwrap();
                assert!(lag_ms < MINUTE_MS, "parity lags: node={}, lag_ms={lag_ms}", machine.name);
            }
        }
    };
    tokio::select! {
        biased;
        () = world.check_coverage() => {}
        () = save => {}
    }
}

#[test]
fn parity_follows_continuous_saves_within_a_minute_also_after_an_erased_node() {
    check_scenario(&[3, 1], async |world| {
        check_lag_during_saves(world, 0).await;
        let erase = async {
            rebuild_without_wan(world, &world.get_machine("a1")).await;
            sleep_ms(MINUTE_MS).await;
        };
        tokio::join!(biased; erase, check_lag_during_saves(world, 1000));
    });
}

/// Each job of an update waits for a core, and a dozen of them run in series.
#[test]
#[should_panic(expected = "parity lags")]
fn parity_follows_saves_within_a_minute_without_idle_cores() {
    check_scenario(&[3, 1, 1], async |world| {
        for machine in world.list_site_machines("a") {
            machine.set_job_delay(std::time::Duration::from_secs(3));
        }
        check_lag_during_saves(world, 0).await;
        crate::slow_owner::end_job_delays(world);
    });
}

/// Returns a bound of the stored bytes of the `versions` that `machine` owns.
fn sum_sizes(versions: &[Version], machine: &Machine, world: &World) -> u64 {
    let owned = versions
        .iter()
        .step_by(3)
        .filter(|version| find_owner(world, "a", version).name == machine.name);
    owned.map(|version| version.entry.content.unwrap().size).sum()
}

#[test]
fn saves_take_the_space_of_parity() {
    check_scenario(&[3, 1], async |world| {
        let configure = |settings: &mut Settings| {
            (settings.inline_bytes_max, settings.segment_bytes) = (700, 32 << 10);
        };
        restart_nodes(world, configure).await;
        let machines = world.list_site_machines("a");
        save_files(world, (0..24).map(|_| draw_bytes(60_000))).await;
        world.wait_until_covered().await;
        let parity_bytes = sum_statuses(world, "a", |status| status.parity_bytes);
        machines
            .iter()
            .for_each(|machine| machine.disk.set_capacity(Some(machine.disk.get_used_bytes())));
        let content = draw_bytes(100_000);
        let version =
            attempt_save(world, "a1", &create_intent(world, None, content)).await.unwrap();
        assert!(world.find_durable_sites(&[version]).contains(&"a".into()));
        assert!(sum_statuses(world, "a", |status| status.parity_bytes) < parity_bytes - 100_000);
        machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    });
}
