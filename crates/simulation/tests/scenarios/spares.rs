//! Spare copies: what they save while an owner is down, and each condition of their safety.

use std::sync::Arc;

use deltastore_cluster::Settings;
use deltastore_delta::{EncodeOptions, encode_snapshot};
use deltastore_model::{CopySource, ErrorCode, FilePath, Version};
use deltastore_simulation::random::{draw_bytes, draw_in, draw_item};
use deltastore_simulation::request_kind::STORE_SPARES;
use deltastore_simulation::{Envelope, IntentEntry, Machine, World, get_elapsed_time};

use crate::dead_node::{EditedFile, SIZE, measure_wan_percent};
use crate::support::*;

/// Saves a file with three edits at site b, and waits until site a has its spare copy.
pub async fn save_file(world: &World) -> EditedFile {
    let mut file = EditedFile::save_first_version(world).await;
    for _ in 0..3 {
        file.save_edit(world, "b1").await;
    }
    wait_for_spares(world).await;
    assert!(get_spare_bytes(&list_holders(world, "a")[1]) > SIZE);
    file
}

async fn wait_for_spares(world: &World) {
    world.wait_until_settled().await;
    sleep_ms(1000).await;
}

pub async fn stop_owner(world: &World) {
    list_holders(world, "a")[0].switch_off();
    sleep_ms(3000).await;
}

/// Returns the length of the files of the spare copies.
fn get_spare_bytes(machine: &Machine) -> usize {
    machine.read_spare_files().values().map(Vec::len).sum()
}

fn has_spare_bytes(machine: &Machine, bytes: &[u8]) -> bool {
    let has_bytes = |file: &Vec<u8>| file.windows(bytes.len()).any(|window| window == bytes);
    machine.read_spare_files().values().any(has_bytes)
}

/// Damages the spare copy of `bytes`, which must be incompressible and within one frame.
fn flip_spare_byte(machine: &Machine, bytes: &[u8]) {
    let find_bytes = |(name, file): (String, Vec<u8>)| {
        Some((name, file.windows(bytes.len()).position(|window| window == bytes)?))
    };
    let (name, offset) = machine.read_spare_files().into_iter().find_map(find_bytes).unwrap();
    let file = machine.disk.mount().open_existing_file(&name).unwrap();
    file.write_all_at(&[!bytes[0]], offset as u64).unwrap();
}

/// Returns paths that have the owner and the first fallback holder of the file at site a.
fn list_neighbor_paths(world: &World) -> impl Iterator<Item = FilePath> {
    let layout = world.get_layout();
    let list_names = move |path: &FilePath| {
        let nodes = layout.sites[0].get_holders(path.compute_storage_key());
        [nodes[0].name.clone(), nodes[1].name.clone()]
    };
    let expected = list_names(&get_path());
    let paths = (0..).map(|index| FilePath::parse(&format!("depot/other{index}")).unwrap());
    paths.filter(move |path| list_names(path) == expected)
}

async fn save_new_file(world: &World, path: FilePath, content: Vec<u8>) -> Version {
    let (parents, content) = (Vec::new(), Some(content.into()));
    let entry = IntentEntry { path, parents, content, copied_from: None };
    attempt_save(world, "a1", &world.create_intent(vec![entry])).await.unwrap()
}

/// Makes a copy under another path the head of `file`.
pub async fn save_copy(world: &World, node: &str, file: &mut EditedFile) {
    let copied_from = Some(CopySource { path: get_path(), id: file.head.id });
    let (path, content) =
        (FilePath::parse("depot/copy").unwrap(), Some(file.content.clone().into()));
    let entry = IntentEntry { path, parents: Vec::new(), content, copied_from };
    file.head = attempt_save(world, node, &world.create_intent(vec![entry])).await.unwrap();
}

#[test]
fn every_delta_takes_one_round_trip_while_its_owner_is_down() {
    for stages in [false, true] {
        check_scenario(&[3, 1, 1], async |world| {
            let mut file = save_file(world).await;
            stop_owner(world).await;
            // A round trip then takes 1,200 ms, more than the stalls of simulated jobs.
            world.fix_wan_delay_ms(600);
            sleep_ms(30_000).await;
            let save = async {
                for index in 0..3 {
                    let start_time = get_elapsed_time();
                    file.save_delta(world, stages).await;
                    let duration_ms = (get_elapsed_time() - start_time).as_millis();
                    assert!(duration_ms < 2400, "index={index} duration_ms={duration_ms}");
                }
            };
            assert!(measure_wan_percent(world, save).await < 20);
            list_holders(world, "a")[0].switch_on();
        });
    }
}

#[test]
fn cut_off_site_reads_every_version_without_its_owner() {
    check_scenario(&[3, 1, 1], async |world| {
        let (versions, _) = save_history(world, "b1", 40).await;
        wait_for_spares(world).await;
        stop_owner(world).await;
        let (_isolation, holders) = (isolate_site(world, "a"), list_holders(world, "a"));
        for version in &versions {
            world.read_version(draw_item(&holders[1..]).as_ref(), version.id).await.unwrap();
        }
        assert_eq!(holders[1].get_status().unwrap().content_bytes, 0);
        holders[0].switch_on();
    });
}

#[test]
fn small_files_of_one_change_get_spare_copies_at_another_site() {
    check_scenario(&[3, 1, 1], async |world| {
        let create_entry = |path| {
            let content = Some(draw_bytes(30).into());
            IntentEntry { path, parents: Vec::new(), content, copied_from: None }
        };
        let intent =
            world.create_intent(list_neighbor_paths(world).take(20).map(create_entry).collect());
        let versions = world.save_intent(&world.get_machine("b1"), &intent, false).await.unwrap();
        wait_for_spares(world).await;
        stop_owner(world).await;
        let (_isolation, holders) = (isolate_site(world, "a"), list_holders(world, "a"));
        for version in versions {
            world.read_version(&holders[2], version.id).await.unwrap();
        }
        holders[0].switch_on();
    });
}

#[test]
fn spare_copy_costs_no_rebuild_and_counts_apart_from_contents() {
    check_scenario(&[3, 1, 1], async |world| {
        save_file(world).await;
        let statuses = list_holders(world, "a").into_iter().map(|machine| machine.get_status());
        let figures = statuses.flatten().map(|status| {
            [status.content_bytes, status.spare_bytes].map(|bytes| bytes as usize / SIZE)
        });
        assert_eq!(Vec::from_iter(figures), [[1, 0], [0, 1], [0, 0]]);
    });
}

#[test]
fn save_does_not_wait_for_its_spare_copy() {
    check_scenario(&[3, 1, 1], async |world| {
        let _delay =
            world.delay_messages(|message: &Envelope| message.request_kind == STORE_SPARES);
        let start_time = get_elapsed_time();
        save_history(world, "a1", 3).await;
        assert!((get_elapsed_time() - start_time).as_secs() < 2);
        assert_eq!(get_spare_bytes(&list_holders(world, "a")[1]), 0);
    });
}

/// The restart removes the spare copies, so only a promoted chain can serve the read.
#[test]
fn save_on_a_spare_copy_survives_a_power_loss_and_a_cut() {
    for is_copy in [false, true] {
        check_scenario(&[3, 1, 1], async |world| {
            let mut file = save_file(world).await;
            stop_owner(world).await;
            let holders = list_holders(world, "a");
            let save = async {
                match is_copy {
                    true => save_copy(world, &holders[2].name, &mut file).await,
                    false => file.save_delta(world, false).await,
                }
            };
            assert!(measure_wan_percent(world, save).await < 20);
            holders[1].disk.crash();
            assert!(world.find_durable_sites(&[file.head.clone()]).contains(&"a".into()));
            sleep_ms(20_000).await;
            let _isolation = isolate_site(world, "a");
            file.check_reads(world).await;
            holders[0].switch_on();
        });
    }
}

#[test]
fn spare_copy_that_lacks_the_parent_fetches_only_its_delta() {
    check_scenario(&[3, 1, 1], async |world| {
        let mut file = save_file(world).await;
        let block = world.block_messages(|message: &Envelope| message.request_kind == STORE_SPARES);
        file.save_edit(world, "b1").await;
        world.wait_until_settled().await;
        stop_owner(world).await;
        drop(block);
        assert!(measure_wan_percent(world, file.save_delta(world, false)).await < 20);
        list_holders(world, "a")[0].switch_on();
    });
}

#[test]
fn new_owner_stores_the_contents_of_which_it_has_spare_copies() {
    check_scenario(&[3, 1, 1], async |world| {
        let file = save_file(world).await;
        let holders = list_holders(world, "a");
        world.mark_disk_fault();
        holders[0].switch_off();
        assert!(world.remove_dead_node(&holders[0].name).await);
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
        holders[1].flush_stores().await;
        assert!(world.find_durable_sites(&[file.head]).contains(&"a".into()));
    });
}

#[test]
fn erased_owner_is_repaired_from_spare_copies() {
    check_scenario(&[3, 1, 1], async |world| {
        save_file(world).await;
        let erase = async {
            world.mark_disk_fault();
            list_holders(world, "a")[0].replace_disk();
            world.wait_until_repaired("a").await;
            world.mark_disk_fault();
        };
        assert!(measure_wan_percent(world, erase).await < 20);
    });
}

#[test]
fn damaged_spare_copy_is_never_served_or_promoted_and_is_made_again() {
    for saves_first in [false, true] {
        check_scenario(&[3, 1, 1], async |world| {
            let mut file = save_file(world).await;
            let holders = list_holders(world, "a");
            flip_spare_byte(&holders[1], &file.content[1000..][..32]);
            stop_owner(world).await;
            if saves_first {
                file.save_delta(world, false).await;
            }
            file.check_reads(world).await;
            assert_eq!(holders[1].get_status().unwrap().damage_detection_count, 0);
            holders[0].switch_on();
            wait_for_spares(world).await;
            file.save_edit(world, "b1").await;
            wait_for_spares(world).await;
            stop_owner(world).await;
            let _isolation = isolate_site(world, "a");
            file.check_reads(world).await;
            holders[0].switch_on();
        });
    }
}

/// Both links have valid checksums and the same length, so only the confirmation tells them apart.
#[test]
fn link_that_changes_in_transit_is_not_stored() {
    check_scenario(&[3, 1, 1], async |world| {
        let [content, other] = [(); 2].map(|()| draw_bytes(600));
        let delay = world.delay_messages(|message: &Envelope| message.request_kind == STORE_SPARES);
        retry_save(world, "b1", &create_intent(world, None, content.clone())).await;
        world.wait_until_settled().await;
        let [original, replacement] = [&content, &other].map(|bytes| {
            let mut snapshot = Vec::new();
            encode_snapshot(&&bytes[..], &EncodeOptions::default(), &mut snapshot).unwrap();
            snapshot
        });
        let corruption = world.corrupt_deliveries(vec![(original, replacement)]);
        drop(delay);
        wait_for_spares(world).await;
        assert!(corruption.get_replacement_count() > 0);
        let fallback = &list_holders(world, "a")[1];
        assert!(!has_spare_bytes(fallback, &content) && !has_spare_bytes(fallback, &other));
    });
}

#[test]
fn save_takes_the_space_of_spare_copies() {
    check_configured_scenario(
        &[3, 1, 1],
        |settings| settings.inline_bytes_max = 700,
        async |world| {
            save_file(world).await;
            stop_owner(world).await;
            let holders = list_holders(world, "a");
            holders[2].disk.set_capacity(Some(holders[2].disk.get_used_bytes() + 100_000));
            holders[1].disk.set_capacity(Some(holders[1].disk.get_used_bytes()));
            let path = list_neighbor_paths(world).next().unwrap();
            save_new_file(world, path, draw_bytes(SIZE / 2)).await;
            holders.iter().for_each(|machine| machine.disk.set_capacity(None));
            holders[0].switch_on();
        },
    );
}

#[test]
fn spare_copies_go_when_another_program_fills_the_volume() {
    check_scenario(&[3, 1, 1], async |world| {
        save_file(world).await;
        let fallback = &list_holders(world, "a")[1];
        fallback.disk.set_capacity(Some(fallback.disk.get_used_bytes()));
        sleep_ms(3000).await;
        assert_eq!(get_spare_bytes(fallback), 0);
        fallback.disk.set_capacity(None);
    });
}

#[test]
fn budget_keeps_the_most_recently_used_chains() {
    const BUDGET_BYTES: usize = 400_000;
    let configure = |settings: &mut Settings| {
        (settings.spare_bytes_max, settings.segment_bytes) = (BUDGET_BYTES as u64, 32 << 10);
    };
    check_configured_scenario(&[3, 1, 1], configure, async |world| {
        let mut content = draw_bytes(50_000);
        let mut head = retry_save(world, "b1", &create_intent(world, None, content.clone())).await;
        let mut versions = Vec::new();
        for path in list_neighbor_paths(world).take(20) {
            versions.push(save_new_file(world, path, draw_bytes(50_000)).await);
            content[draw_in(0..50_000)] ^= 1;
            head =
                retry_save(world, "b1", &create_intent(world, Some(&head), content.clone())).await;
            sleep_ms(300).await;
        }
        wait_for_spares(world).await;
        let holders = list_holders(world, "a");
        assert!(get_spare_bytes(&holders[1]) < BUDGET_BYTES * 3 / 2);
        stop_owner(world).await;
        let _isolation = isolate_site(world, "a");
        for version in versions[15..].iter().chain([&head]) {
            world.read_version(&holders[2], version.id).await.unwrap();
        }
        let error = world.read_version(&holders[2], versions[0].id).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable);
        holders[0].switch_on();
    });
}

/// Saves a secret and an edit that replaces it, and returns the first version.
async fn save_secret(world: &World, secret: &[u8]) -> Version {
    let mut content = [secret, &draw_bytes(20_000)].concat();
    let first = retry_save(world, "b1", &create_intent(world, None, content.clone())).await;
    content[..secret.len()].fill(0);
    retry_save(world, "b1", &create_intent(world, Some(&first), content)).await;
    first
}

async fn wait_until_erased(world: &World, machine: &Arc<Machine>) {
    let find_obstacle = || {
        let is_erased = machine.get_status().is_some_and(|status| status.erased_count == 1);
        (!is_erased).then(|| format!("node={} has not erased the content", machine.name))
    };
    world.wait_until_clear(find_obstacle).await;
}

#[test]
fn purge_erases_spare_copies_also_those_of_an_earlier_start() {
    for restarts in [false, true] {
        check_scenario(&[3, 1, 1], async |world| {
            let (secret, fallback) = (draw_bytes(64), &list_holders(world, "a")[1]);
            let version = save_secret(world, &secret).await;
            wait_for_spares(world).await;
            assert!(has_spare_bytes(fallback, &secret));
            fallback.sync_spare_files();
            if restarts {
                fallback.switch_off();
            }
            world.purge_version(&world.get_machine("b1"), &version).await.unwrap();
            if restarts {
                fallback.switch_on();
            }
            wait_until_erased(world, fallback).await;
            fallback.switch_off();
            assert!(!has_spare_bytes(fallback, &secret));
            fallback.switch_on();
        });
    }
}

#[test]
fn link_that_arrives_after_its_purge_is_not_stored() {
    check_scenario(&[3, 1, 1], async |world| {
        let (secret, fallback) = (draw_bytes(64), &list_holders(world, "a")[1]);
        let delay = world.delay_messages(|message: &Envelope| message.request_kind == STORE_SPARES);
        let version = save_secret(world, &secret).await;
        world.purge_version(&world.get_machine("b1"), &version).await.unwrap();
        wait_until_erased(world, fallback).await;
        drop(delay);
        wait_for_spares(world).await;
        assert!(!has_spare_bytes(fallback, &secret));
    });
}

async fn read_at_cut_off_site_without_owner(world: &World, versions: &[Version]) {
    let _block = isolate_site(world, "a");
    stop_owner(world).await;
    let holders = list_holders(world, "a");
    for version in versions {
        world.read_version(&holders[2], version.id).await.unwrap();
    }
    holders[0].switch_on();
}

#[test]
fn spare_copies_return_after_a_restart_of_the_fallback_holder_or_of_all_nodes() {
    for restarted in [1..2, 0..3] {
        check_scenario(&[3, 1, 1], async |world| {
            let (versions, _) = save_history(world, "b1", 20).await;
            wait_for_spares(world).await;
            let holders = list_holders(world, "a");
            holders[restarted.clone()].iter().for_each(|machine| machine.disk.close_handles());
            sleep_ms(15_000).await;
            wait_for_spares(world).await;
            read_at_cut_off_site_without_owner(world, &versions).await;
        });
    }
}

#[test]
fn purge_keeps_the_spare_copies_of_the_other_versions() {
    check_scenario(&[3, 1, 1], async |world| {
        let (mut versions, _) = save_history(world, "b1", 20).await;
        wait_for_spares(world).await;
        for index in [19, 7, 0] {
            world.purge_version(&world.get_machine("b1"), &versions.remove(index)).await.unwrap();
        }
        sleep_ms(2000).await;
        wait_for_spares(world).await;
        read_at_cut_off_site_without_owner(world, &versions).await;
    });
}
