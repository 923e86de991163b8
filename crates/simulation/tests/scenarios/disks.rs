//! Nodes with several content disks.

mod full;

use std::sync::Arc;

use deltastore_model::api::DiskState;
use deltastore_model::{FilePath, Version};
use deltastore_simulation::random::{draw_bytes, draw_in};
use deltastore_simulation::request_kind::{EXPORT_CONTENTS, REPLICATE};
use deltastore_simulation::{Envelope, IntentEntry, Machine, Volume, World};

use crate::support::*;

const FILE_BYTES: usize = 20_000;
const VERSION_COUNT: u64 = 4;

struct File {
    path: FilePath,
    content: Vec<u8>,
    head: Option<Version>,
}

impl File {
    fn new(index: usize) -> Self {
        let path = FilePath::parse(&format!("depot/file{index}")).unwrap();
        Self { path, content: draw_bytes(FILE_BYTES), head: None }
    }

    async fn save_edit(&mut self, world: &World) {
        self.content[draw_in(0..FILE_BYTES - 100)..][..100].copy_from_slice(&draw_bytes(100));
        let parents = Vec::from_iter(self.head.as_ref().map(|head| head.id));
        let (path, content) = (self.path.clone(), Some(self.content.clone().into()));
        let intent =
            world.create_intent(vec![IntentEntry { path, parents, content, copied_from: None }]);
        self.head = Some(attempt_save(world, "a1", &intent).await.unwrap());
    }
}

async fn save_files(world: &World, indexes: std::ops::Range<usize>) -> Vec<File> {
    let mut files = Vec::from_iter(indexes.map(File::new));
    for file in &mut files {
        for _ in 0..VERSION_COUNT {
            file.save_edit(world).await;
        }
    }
    // The follower stores its cursors meanwhile.
    sleep_ms(8000).await;
    files
}

/// Gives a1, the only node of its site, `disk_count` content disks.
async fn add_volumes(world: &World, disk_count: usize) -> (Arc<Machine>, Vec<Arc<Volume>>) {
    let machine = world.get_machine("a1");
    let volumes = Vec::from_iter((0..disk_count).map(|_| machine.add_volume()));
    wait_until_online(world, &machine).await;
    (machine, volumes)
}

async fn wait_until_online(world: &World, machine: &Machine) {
    let find_obstacle = || {
        let Some(status) = machine.get_status() else { return Some("a1 is down".into()) };
        let disk = status.disks.into_iter().find(|disk| disk.state != DiskState::Online)?;
        Some(format!("{disk:?}"))
    };
    world.wait_until_clear(find_obstacle).await;
    world.wait_until_settled().await;
}

fn get_content_bytes(machine: &Machine, volume: &Volume) -> u64 {
    machine.get_volume_status(volume).unwrap().content_bytes
}

/// The deltas of a file are much shorter than its snapshot.
fn count_snapshots(machine: &Machine, volume: &Volume) -> u64 {
    get_content_bytes(machine, volume) / FILE_BYTES as u64
}

#[test]
fn failed_disk_costs_its_own_share_as_deltas_and_its_return_leaves_no_duplicates() {
    check_scenario(&[1, 1], async |world| {
        let (machine, volumes) = add_volumes(world, 4).await;
        let mut files = save_files(world, 0..32).await;
        let lost = volumes.iter().max_by_key(|volume| get_content_bytes(&machine, volume)).unwrap();
        let (lost_bytes, lost_count) =
            (get_content_bytes(&machine, lost), count_snapshots(&machine, lost));
        assert!((8..20).contains(&lost_count), "lost_count={lost_count}");
        let before = machine.get_status().unwrap();

        world.mark_disk_fault();
        let isolation = isolate_site(world, "a");
        lost.unmount_volume();
        world.wait_until_disk_failed(&machine, lost).await;
        let mut failure_count = 0;
        for file in &files {
            let result = world.read_version(&machine, file.head.as_ref().unwrap().id).await;
            failure_count += u64::from(result.is_err());
            assert!(machine.get_status().unwrap().pending_replication > 0);
        }
        assert!((1..=lost_count).contains(&failure_count), "failure_count={failure_count}");
        drop(isolation);
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
        let after = machine.get_status().unwrap();
        assert!(after.uptime_ms > before.uptime_ms);
        assert_eq!(after.fetched_count - before.fetched_count, lost_count * VERSION_COUNT);
        assert!(after.content_bytes.abs_diff(before.content_bytes) < lost_bytes / 50);

        for file in &mut files {
            file.save_edit(world).await;
        }
        let expected_bytes = machine.get_status().unwrap().logical_bytes;
        machine.mount_volume(lost);
        wait_until_online(world, &machine).await;
        sleep_ms(15_000).await;
        assert_eq!(machine.get_status().unwrap().logical_bytes, expected_bytes);
    });
}

#[test]
fn added_disks_move_nothing_and_take_the_new_files() {
    check_scenario(&[1, 1], async |world| {
        let mut files = save_files(world, 0..4).await;
        let before = world.get_machine("a1").get_status().unwrap();
        let (machine, volumes) = add_volumes(world, 2).await;
        files[0].save_edit(world).await;
        assert!(volumes.iter().all(|volume| get_content_bytes(&machine, volume) == 0));
        save_files(world, 4..24).await;
        let counts = Vec::from_iter(volumes.iter().map(|volume| count_snapshots(&machine, volume)));
        assert!(counts.iter().sum::<u64>() == 20 && !counts.contains(&0), "counts={counts:?}");
        assert_eq!(machine.get_status().unwrap().fetched_count, before.fetched_count);
    });
}

#[test]
fn chain_on_a_full_disk_continues_on_another_after_one_snapshot() {
    check_scenario(&[1, 1], async |world| {
        let (machine, mut volumes) = add_volumes(world, 2).await;
        let mut file = save_files(world, 0..1).await.remove(0);
        volumes.sort_by_key(|volume| get_content_bytes(&machine, volume));
        volumes[1].disk.set_capacity(Some(volumes[1].disk.get_used_bytes()));
        // The first saves precede the probe that finds the disk full.
        for _ in 0..5 {
            file.save_edit(world).await;
            sleep_ms(500).await;
        }
        assert_eq!(count_snapshots(&machine, &volumes[0]), 1);
        assert_eq!(machine.get_volume_status(&volumes[1]).unwrap().state, DiskState::Full);
        assert!(!machine.get_status().unwrap().is_disk_full);
    });
}

/// The index in the data directory is then ahead of the disk's log.
#[test]
fn disk_that_was_rolled_back_while_its_node_was_down_is_completed() {
    check_scenario(&[1, 1], async |world| {
        let (machine, volumes) = add_volumes(world, 2).await;
        save_files(world, 0..8).await;
        let (snapshot, kept_count) =
            (volumes[0].disk.take_snapshot(), count_snapshots(&machine, &volumes[0]));
        save_files(world, 8..24).await;
        let lost_count = count_snapshots(&machine, &volumes[0]) - kept_count;
        machine.flush_stores().await;
        world.mark_disk_fault();
        machine.switch_off();
        volumes[0].disk.restore_snapshot(&snapshot);
        machine.switch_on();
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
        assert_eq!(machine.get_status().unwrap().fetched_count, lost_count * VERSION_COUNT);
        erase_site(world, "b").await;
    });
}

#[test]
fn erased_data_directory_costs_no_content() {
    check_scenario(&[1, 1], async |world| {
        let (machine, _) = add_volumes(world, 3).await;
        save_files(world, 0..8).await;
        world.mark_disk_fault();
        machine.disk.erase();
        machine.schedule_restart(std::time::Duration::ZERO);
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
        assert_eq!(machine.get_status().unwrap().fetched_count, 0);
    });
}

/// a1 loses the disk with a content while the reply that carries its receipt is delayed.
#[test]
fn save_in_flight_gets_a_second_copy_after_its_disk_fails() {
    check_scenario(&[1, 1], async |world| {
        let (machine, volumes) = add_volumes(world, 2).await;
        let intent = create_intent(world, None, draw_bytes(FILE_BYTES));
        let is_reply = |message: &Envelope| message.is_reply && message.request_kind == REPLICATE;
        let lose_disk = async {
            let lost =
                volumes.iter().find(|volume| count_snapshots(&machine, volume) == 1).unwrap();
            world.mark_disk_fault();
            lost.unmount_volume();
            world.wait_until_disk_failed(&machine, lost).await;
            world.wait_until_repaired("a").await;
            world.mark_disk_fault();
        };
        let (version, ()) = tokio::join!(
            retry_save(world, "b1", &intent),
            intercept_messages(world, is_reply, lose_disk)
        );
        assert_eq!(world.find_durable_sites(&[version]).len(), 2);
        erase_site(world, "b").await;
    });
}

#[test]
fn draining_node_stays_until_its_failed_disk_has_returned_or_is_repaired() {
    for returns in [false, true] {
        check_scenario(&[1, 1], async |world| {
            let (machine, volumes) = add_volumes(world, 2).await;
            let files = save_files(world, 0..16).await;
            let versions = Vec::from_iter(files.into_iter().flat_map(|file| file.head));
            let wan_block = world.block_messages(|message| {
                message.request_kind == EXPORT_CONTENTS && *message.receiver.site == *"b"
            });
            world.mark_disk_fault();
            volumes[0].unmount_volume();
            world.wait_until_disk_failed(&machine, &volumes[0]).await;
            world.add_node("a").await;
            world.drain_node("a1").await;
            sleep_ms(60_000).await;
            let is_member = || world.get_layout().find_node("a1").is_some();
            assert!(is_member(), "node=a1 has left with the only local copies");
            if returns {
                machine.mount_volume(&volumes[0])
            } else {
                drop(wan_block)
            }
            world.wait_until_clear(|| is_member().then(|| "node=a1 is draining".into())).await;
            world.get_machine("a2").flush_stores().await;
            assert!(world.find_durable_sites(&versions).contains(&machine.site));
            world.wait_until_repaired("a").await;
            world.mark_disk_fault();
        });
    }
}
