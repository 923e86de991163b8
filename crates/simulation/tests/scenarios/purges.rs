//! Failure cases 25 and 32. The final checks show that no other version is harmed.

use std::sync::Arc;

use deltastore_cluster::Settings;
use deltastore_model::{CopySource, ErrorCode, FilePath, Version};
use deltastore_simulation::random::{draw_bytes, draw_in};
use deltastore_simulation::request_kind::EXPORT_CONTENTS;
use deltastore_simulation::{Intent, IntentEntry, Machine, World};

use crate::support::*;

/// Saves a history whose last version alone has the returned secret bytes.
async fn save_leak(world: &World, version_count: usize) -> (Vec<Version>, Vec<u8>, Vec<u8>) {
    let (mut versions, content) = save_history(world, "a1", version_count).await;
    let secret = draw_bytes(200);
    let leak = [&secret[..], &content].concat();
    versions.push(retry_save(world, "a1", &create_intent(world, versions.last(), leak)).await);
    (versions, content, secret)
}

fn create_copy(world: &World, source: &Version, content: Vec<u8>, path: &str) -> Arc<Intent> {
    let copied_from = Some(CopySource { path: source.entry.path.clone(), id: source.id });
    let (path, content) = (FilePath::parse(path).unwrap(), Some(content.into()));
    world.create_intent(vec![IntentEntry { path, parents: Vec::new(), content, copied_from }])
}

fn has_bytes(machine: &Machine, pattern: &[u8]) -> bool {
    let volumes = machine.list_volumes();
    let disks = volumes.iter().map(|volume| &volume.disk).chain([&machine.disk]);
    let mut files = disks.flat_map(|disk| disk.take_snapshot().into_values());
    files.any(|bytes| bytes.windows(pattern.len()).any(|window| window == pattern))
}

async fn check_erased(world: &World, secret: &[u8], purged: &[&Version]) {
    world.wait_until_settled().await;
    for machine in ["a", "b", "c"].into_iter().flat_map(|site| world.list_site_machines(site)) {
        assert!(!has_bytes(&machine, &secret[50..150]), "node={} has the secret", machine.name);
        for version in purged {
            let result = world.read_version(&machine, version.id).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::Purged, "node={}", machine.name);
        }
    }
}

#[test]
fn case_32_purge_races_a_save_a_copy_and_a_delta_on_its_content() {
    check_scenario(&[3, 2, 1], async |world| {
        let (versions, mut content, secret) = save_leak(world, 5).await;
        let (leak, leaked_content) = (&versions[5], [&secret[..], &content].concat());
        let branch = create_copy(world, leak, leaked_content.clone(), "release/file");
        let branch = retry_save(world, "b1", &branch).await;
        world.wait_until_settled().await;
        let preview = world.preview_purge(&world.get_machine("c1"), leak).await.unwrap();
        let mut paths =
            Vec::from_iter(preview.versions.iter().map(|version| version.path.as_str()));
        paths.sort_unstable();
        assert_eq!(paths, ["depot/file", "release/file"]);

        let mut intents = vec![
            create_intent(world, Some(&versions[4]), leaked_content.clone()),
            create_copy(world, leak, leaked_content, "other/file"),
        ];
        for _ in 0..8 {
            content[draw_in(0..29_000)] ^= 1;
            intents.push(create_intent(world, Some(leak), content.clone()));
        }
        let save = async |(index, intent): (usize, &Arc<Intent>)| {
            sleep_ms(draw_in(0..400) as u64).await;
            attempt_save(world, ["a2", "b2", "c1"][index % 3], intent).await
        };
        let saves = futures::future::join_all(intents.iter().enumerate().map(save));
        let origin = world.get_machine("a3");
        let (purge, saves) = tokio::join!(biased; world.purge_version(&origin, leak), saves);
        purge.unwrap();
        let racing = saves[..2].iter().flatten();
        check_erased(world, &secret, &Vec::from_iter(racing.chain([leak, &branch]))).await;
        for intent in &intents[..2] {
            assert_eq!(
                attempt_save(world, "b1", intent).await.unwrap_err().code,
                ErrorCode::Purged
            );
        }
        for intent in &intents[2..] {
            retry_save(world, "c1", intent).await;
        }
    });
}

#[test]
fn case_32_disks_from_before_a_purge_never_serve_or_spread_its_content() {
    for node_counts in [[1, 1, 1], [3, 3, 1]] {
        check_scenario(&node_counts, async |world| {
            let (versions, content, secret) = save_leak(world, 3).await;
            let leak = &versions[3];
            retry_save(world, "a1", &create_intent(world, Some(leak), content[1..].to_vec())).await;
            world.wait_until_settled().await;
            let machines = world.list_site_machines("b");
            let snapshots =
                Vec::from_iter(machines.iter().map(|machine| machine.disk.take_snapshot()));
            world.purge_version(&world.get_machine("c1"), leak).await.unwrap();
            check_erased(world, &secret, &[leak]).await;

            world.mark_disk_fault();
            for (machine, snapshot) in machines.iter().zip(&snapshots) {
                machine.disk.restore_snapshot(snapshot);
                machine.schedule_restart(std::time::Duration::ZERO);
            }
            assert!(machines.iter().any(|machine| has_bytes(machine, &secret[50..150])));
            for _ in 0..200 {
                assert!(world.read_version(&machines[0], leak.id).await.is_err());
                sleep_ms(5).await;
            }
            world.wait_until_repaired("b").await;
            world.mark_disk_fault();
            erase_site(world, "a").await;
            check_erased(world, &secret, &[leak]).await;
        });
    }
}

#[test]
fn content_disk_that_was_away_during_a_purge_is_erased_when_it_returns() {
    check_scenario(&[1, 1, 1], async |world| {
        let machine = world.get_machine("a1");
        let volume = machine.add_volume();
        world.wait_until_settled().await;
        let (versions, _, secret) = save_leak(world, 3).await;
        world.wait_until_settled().await;
        machine.add_volume();
        world.mark_disk_fault();
        volume.unmount_volume();
        world.wait_until_disk_failed(&machine, &volume).await;
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
        world.purge_version(&machine, &versions[3]).await.unwrap();
        world.wait_until_settled().await;
        assert!(has_bytes(&machine, &secret[50..150]));
        machine.mount_volume(&volume);
        sleep_ms(5000).await;
        check_erased(world, &secret, &[&versions[3]]).await;
    });
}

#[test]
fn purge_that_only_one_site_has_recorded_erases_nothing_and_may_vanish() {
    check_scenario(&[1, 1], async |world| {
        let (versions, _, secret) = save_leak(world, 2).await;
        world.wait_until_settled().await;
        let (a1, b1) = (world.get_machine("a1"), world.get_machine("b1"));
        // Site b commits the record, and nothing that it sends arrives.
        let block = world.block_messages(|message| *message.sender.site == *"b");
        assert!(world.purge_version(&a1, &versions[2]).await.is_err());
        sleep_ms(20_000).await;
        assert_eq!(
            world.read_version(&b1, versions[2].id).await.unwrap_err().code,
            ErrorCode::Purged
        );
        assert!(has_bytes(&a1, &secret[50..150]) && has_bytes(&b1, &secret[50..150]));
        b1.switch_off();
        drop(block);
        b1.switch_on();
        erase_site(world, "b").await;
        world.read_version(&b1, versions[2].id).await.unwrap();
    });
}

#[test]
fn case_25_middle_links_are_purged_after_a_repair_and_newer_versions() {
    check_scenario(&[1, 1, 1], async |world| {
        let (mut versions, mut content) = save_history(world, "a1", 12).await;
        let edit = draw_bytes(300);
        for index in 0..30 {
            content[draw_in(0..29_000)] ^= 1;
            content.extend(if index == 0 { &edit[..] } else { &[] });
            let intent = create_intent(world, versions.last(), content.clone());
            versions.push(retry_save(world, "a1", &intent).await);
            if index == 3 {
                world.wait_until_settled().await;
                world.mark_disk_fault();
                flip_content_byte(&world.get_machine("b1"), &edit[100..200]).await;
                // The damaged link's base goes first, so that it can return only as a snapshot.
                world.purge_version(&world.get_machine("c1"), &versions[11]).await.unwrap();
                world.wait_until_scrubbed(&world.get_machine("b1")).await;
                world.wait_until_repaired("b").await;
                world.mark_disk_fault();
            }
        }
        for index in [14, 0, 30, 12, 5] {
            world.purge_version(&world.get_machine("a1"), &versions[index]).await.unwrap();
        }
    });
}

#[test]
fn download_of_a_later_version_never_includes_a_purged_link_that_is_still_stored() {
    check_scenario(&[1, 3], async |world| {
        let (versions, mut content) = save_history(world, "a1", 1).await;
        // The later version keeps this edit, so the leak is its base.
        content.extend(draw_bytes(2000));
        let secret = draw_bytes(200);
        let intent = create_intent(world, versions.last(), [&secret[..], &content].concat());
        let leak = retry_save(world, "a1", &intent).await;
        let later = retry_save(world, "a1", &create_intent(world, Some(&leak), content)).await;
        world.wait_until_settled().await;
        let has_secret = async |machine: &Machine| {
            let bytes = machine.read_first_chunk(&later).await.unwrap();
            bytes.windows(100).any(|window| window == &secret[50..150])
        };
        // The nodes that do not own the content cache this chunk.
        let machines = world.list_site_machines("b");
        for machine in &machines {
            assert!(has_secret(machine).await, "node={}", machine.name);
        }
        // Site b commits the record, which gets no number, so nothing is erased.
        let _block = world.block_messages(|message| {
            *message.sender.site == *"b" && *message.receiver.site == *"a"
        });
        assert!(world.purge_version(&world.get_machine("a1"), &leak).await.is_err());
        sleep_ms(20_000).await;
        for machine in &machines {
            let result = world.read_version(machine, leak.id).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::Purged, "node={}", machine.name);
            assert!(!has_secret(machine).await, "node={}", machine.name);
        }
    });
}

#[test]
fn node_beyond_a_cut_link_answers_purged_before_it_has_heard_of_the_purge() {
    check_scenario(&[1, 1, 1], async |world| {
        world.wait_until_settled().await;
        let _block = world.block_messages(|message| {
            matches!((&*message.sender.site, &*message.receiver.site), ("a", "c") | ("c", "a"))
        });
        let [a1, b1, c1] = ["a1", "b1", "c1"].map(|name| world.get_machine(name));
        // Site c misses the save and the purge, and returns when site b has erased the content.
        let isolation = isolate_site(world, "c");
        let (versions, _, secret) = save_leak(world, 1).await;
        let purge = world.purge_version(&a1, &versions[1]).await.unwrap();
        assert_eq!(purge.unconfirmed_nodes, [("c".into(), vec!["c1".into()])].into());
        world
            .wait_until_clear(|| has_bytes(&b1, &secret).then(|| "b1 has the secret".into()))
            .await;
        drop(isolation);
        loop {
            match world.read_version(&c1, versions[1].id).await.unwrap_err() {
                error if error.code == ErrorCode::Purged => break,
                error => assert!(!error.message.contains("no reachable node holds"), "{error}"),
            }
            sleep_ms(10).await;
        }
    });
}

#[test]
fn lagging_site_pulls_the_versions_and_purges_of_the_others_for_a_preview() {
    check_scenario(&[1, 2, 4], async |world| {
        world.wait_until_settled().await;
        let [a1, c4] = ["a1", "c4"].map(|name| world.get_machine(name));
        let isolation = isolate_site(world, "c");
        let (versions, ..) = save_leak(world, 1).await;
        world.purge_version(&a1, &versions[1]).await.unwrap();
        assert_eq!(c4.pull_acknowledged_changes().await.unwrap(), (2, 0));
        let _other_isolation = isolate_site(world, "a");
        drop(isolation);
        assert_eq!(c4.pull_acknowledged_changes().await.unwrap(), (0, 1));
        assert_eq!(world.preview_purge(&c4, &versions[0]).await.unwrap().versions.len(), 1);
    });
}

/// The log keeps the record of a purged attachment, which a replay without the tombstone restores.
#[test]
fn damaged_tombstone_is_written_again_without_a_restart() {
    check_scenario(&[1, 1, 1], async |world| {
        // The content is an attachment, so its purge compacts no segment.
        world.update_settings(|settings| {
            (settings.inline_bytes_max, settings.segment_bytes) = (700, 16 << 20);
        });
        let machine = world.get_machine("a1");
        machine.disk.close_handles();
        let volume = machine.add_volume();
        world.wait_until_scrubbed(&machine).await;
        let (versions, _) = save_history(world, "a1", 2).await;
        world.purge_version(&machine, &versions[0]).await.unwrap();
        world.wait_until_scrubbed(&machine).await;
        machine.flush_stores().await;
        volume.disk.mount().sync_directory().unwrap();

        world.mark_disk_fault();
        let entry = &versions[0].entry;
        let id = [&entry.storage_key.0[..], &entry.content.unwrap().hash.0[..8]].concat();
        let find_tombstone = |(name, bytes): (String, Vec<u8>)| {
            Some((name, bytes.windows(id.len()).rposition(|window| window == id)?))
        };
        let (name, offset) =
            volume.disk.take_snapshot().into_iter().find_map(find_tombstone).unwrap();
        volume.disk.flip_byte(&name, offset as u64);
        world.wait_until_scrubbed(&machine).await;
        world.mark_disk_fault();
    });
}

/// The search of a large log takes days, in which a disk fault must be able to end.
#[test]
fn pending_erasure_is_no_pending_replication() {
    check_scenario(&[1, 1], async |world| {
        let ((versions, ..), machine) = (save_leak(world, 1).await, world.get_machine("b1"));
        world.purge_version(&machine, &versions[1]).await.unwrap();
        let find_obstacle = || {
            let status = machine.get_status().unwrap();
            assert_eq!(status.erased_count, 0);
            let counts = (status.purged_count, status.pending_replication);
            (counts != (1, 0)).then(|| format!("counts={counts:?}"))
        };
        world.wait_until_clear(find_obstacle).await;
    });
}

/// Fails each of the first disk operations of a node that learns of a purge, while no repair is possible.
#[test]
fn io_error_during_the_purge_of_a_base_keeps_its_dependant() {
    let configure = |settings: &mut Settings| settings.inline_bytes_max = 700;
    check_configured_scenario(&[1, 1, 1], configure, async |world| {
        let machine = world.get_machine("a1");
        for index in 0..30 {
            let (versions, _) = save_history(world, "a1", 2).await;
            world.wait_until_settled().await;
            let isolation = isolate_site(world, "a");
            while world.purge_version(&world.get_machine("b1"), &versions[0]).await.is_err() {}
            let _block = world.block_messages(|message| message.request_kind == EXPORT_CONTENTS);
            machine.disk.fail_operations(index..index + 1);
            drop(isolation);
            let is_erased =
                || machine.get_status().is_some_and(|status| status.erased_count > index);
            world.wait_until_clear(|| (!is_erased()).then(|| format!("index={index}"))).await;
            machine.disk.fail_operations(0..0);
            let sites = world.find_durable_sites(&versions[1..]);
            assert!(sites.contains(&machine.site), "the error at index={index} has lost a version");
        }
    });
}
