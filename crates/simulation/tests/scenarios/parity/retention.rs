//! A superseded encoding stays readable for as long as a stripe needs it to decode its other members.

use deltastore_simulation::request_kind::{
    ACCEPT_HANDOFF, DESCRIBE_ENCODINGS, LIST_ENCODING_CHANGES,
};

use super::*;

/// Runs `scenario` without spare copies, while every content that is reported as covered must decode.
fn check_covered_scenario(node_counts: &[usize], scenario: impl AsyncFn(&World)) {
    let configure = |settings: &mut Settings| settings.spare_bytes_max = 0;
    check_configured_scenario(node_counts, configure, async |world| {
        tokio::select! {
            biased;
            () = world.check_coverage() => {}
            () = scenario(world) => {}
        }
    });
}

fn list_others(world: &World, machine: &Machine) -> Vec<Arc<Machine>> {
    let mut machines = world.list_site_machines(&machine.site);
    machines.retain(|other| other.name != machine.name);
    machines
}

async fn crash_nodes(machines: &[Arc<Machine>]) {
    machines.iter().for_each(|machine| machine.disk.crash());
    sleep_ms(2000).await;
}

/// Returns the indexes of the files that `owner` owns at site a.
fn iterate_owned_indexes(world: &World, owner: &Machine) -> impl Iterator<Item = usize> {
    let layout = world.get_layout();
    (0..).filter(move |index| {
        let path = FilePath::parse(&format!("depot/file{index}")).unwrap();
        layout.sites[0].get_owner(path.compute_storage_key()).name == owner.name
    })
}

/// Gives `owner` stripes with few members, and fills those during its outage with pieces that its
/// fallback holders then hand off. Returns the earlier versions, and the block that keeps the stripes
/// from following.
async fn hand_off_stripe_members(world: &World, owner: &Machine) -> (Vec<Version>, Block) {
    let mut indexes = iterate_owned_indexes(world, owner);
    let mut save_owned_files = async || {
        let mut versions = Vec::new();
        for index in indexes.by_ref().take(12) {
            versions.push(save_content(world, index, None, &draw_bytes(3000)).await);
        }
        versions
    };
    let versions = save_owned_files().await;
    world.wait_until_settled().await;
    world.wait_until_covered().await;
    owner.switch_off();
    save_owned_files().await;
    sleep_ms(MINUTE_MS / 2).await;
    let block = world.block_messages(|message| message.request_kind == DESCRIBE_ENCODINGS);
    owner.switch_on();
    sleep_ms(3000).await;
    world.wait_until_settled().await;
    assert!(sum_statuses(world, "a", |status| status.handoff_count) > 0);
    (versions, block)
}

#[test]
fn recompressed_members_outlast_a_crash_of_their_nodes() {
    check_covered_scenario(&[3, 1], async |world| {
        // Compactions would delay the recompression.
        restart_nodes(world, |settings| settings.segment_bytes = 256 << 20).await;
        let versions = save_files(world, (0..9).map(|_| draw_text())).await;
        world.wait_until_covered().await;
        let owner = find_owner(world, "a", &versions[0]);
        let others = list_others(world, &owner);
        let get_bytes = |machine: &Arc<Machine>| machine.get_status().unwrap().content_bytes;
        let initial_bytes: u64 = others.iter().map(get_bytes).sum();
        let _block = world.block_messages(|message| message.request_kind == LIST_ENCODING_CHANGES);
        let is_recompressed = || others.iter().map(get_bytes).sum::<u64>() < initial_bytes;
        world.wait_until_clear(|| (!is_recompressed()).then(|| "no recompression".into())).await;
        for machine in &others {
            machine.flush_stores().await;
        }
        crash_nodes(&others).await;
        rebuild_without_wan(world, &owner).await;
    });
}

#[test]
fn handed_off_members_outlast_minutes_and_a_crash() {
    check_covered_scenario(&[3, 1], async |world| {
        let owner = world.get_machine("a1");
        let (versions, block) = hand_off_stripe_members(world, &owner).await;
        sleep_ms(3 * MINUTE_MS).await;
        crash_nodes(&list_others(world, &owner)).await;
        let wan_block = block_remote_contents(world);
        world.mark_disk_fault();
        owner.replace_disk();
        sleep_ms(MINUTE_MS).await;
        owner.flush_stores().await;
        assert!(world.find_durable_sites(&versions).contains(&owner.site));
        drop((block, wan_block));
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
    });
}

#[test]
fn handed_off_members_are_released_once_their_stripes_have_followed() {
    let configure = |settings: &mut Settings| {
        (settings.spare_bytes_max, settings.inline_bytes_max) = (0, 700);
    };
    check_configured_scenario(&[3, 1], configure, async |world| {
        let owner = world.get_machine("a1");
        let count_attachments = || {
            let others = list_others(world, &owner);
            let files = others.iter().flat_map(|machine| machine.disk.take_snapshot());
            files.filter(|(name, _)| name.ends_with(".large")).count()
        };
        let (_, block) = hand_off_stripe_members(world, &owner).await;
        sleep_ms(10_000).await;
        assert!(count_attachments() > 0);
        drop(block);
        sleep_ms(MINUTE_MS).await;
        for machine in list_others(world, &owner) {
            machine.disk.mount().sync_directory().unwrap();
        }
        assert_eq!(count_attachments(), 0);
    });
}

#[test]
fn restarted_parity_node_does_not_report_a_handed_off_content_without_a_stripe_as_covered() {
    check_covered_scenario(&[3, 1], async |world| {
        let block_polls = |name: &'static str| {
            world.block_messages(move |message| {
                message.request_kind == LIST_ENCODING_CHANGES
                    && !message.is_reply
                    && *message.sender.name == *name
            })
        };
        let (owner, parity_node) = (world.get_machine("a1"), world.get_machine("a3"));
        let handoff_block = world.block_messages(|message| message.request_kind == ACCEPT_HANDOFF);
        let parity_block = block_polls("a3");
        owner.switch_off();
        for index in iterate_owned_indexes(world, &owner).take(24) {
            save_content(world, index, None, &draw_bytes(3000)).await;
        }
        // The owner's repair would fetch the contents too.
        let fetch_block = world.block_messages(|message| message.request_kind == EXPORT_CONTENTS);
        owner.switch_on();
        sleep_ms(MINUTE_MS).await;
        // Once the owner has them, a2 is to cover some of the contents that it holds.
        let holder_block = block_polls("a2");
        drop((handoff_block, fetch_block));
        world.wait_until_settled().await;
        parity_node.disk.close_handles();
        drop(parity_block);
        sleep_ms(MINUTE_MS).await;
        drop(holder_block);
        world.wait_until_covered().await;
    });
}

fn reports_no_coverage(world: &World) -> bool {
    let machines = world.list_site_machines("a");
    let mut statuses = machines.iter().flat_map(|machine| machine.get_status());
    statuses.any(|status| status.parity_lag_ms == Some(status.uptime_ms))
}

#[test]
fn node_without_space_releases_its_members_and_the_status_shows_that() {
    check_covered_scenario(&[3, 1], async |world| {
        let owner = world.get_machine("a1");
        let (_, block) = hand_off_stripe_members(world, &owner).await;
        let full = world.get_machine("a2");
        // The restarted owner has never reported any coverage.
        let has_coverage = || {
            let status = world.get_machine("a3").get_status().unwrap();
            status.parity_lag_ms != Some(status.uptime_ms)
        };
        assert!(has_coverage());
        full.disk.set_capacity(Some(full.disk.get_used_bytes()));
        sleep_ms(5000).await;
        assert!(!has_coverage());
        full.disk.set_capacity(None);
        drop(block);
    });
}

#[test]
fn removal_of_a_node_waits_for_no_stripe_and_the_status_shows_that() {
    check_covered_scenario(&[4, 1], async |world| {
        save_random_files(world).await;
        world.wait_until_covered().await;
        assert!(!reports_no_coverage(world));
        let _block = world.block_messages(|message| message.request_kind == DESCRIBE_ENCODINGS);
        world.drain_node("a1").await;
        world.wait_until_settled().await;
        assert!(reports_no_coverage(world));
    });
}

#[test]
fn contents_stay_covered_while_a_node_is_added() {
    check_covered_scenario(&[3, 1], async |world| {
        save_random_files(world).await;
        sleep_ms(2000).await;
        world.wait_until_covered().await;
        let block = world.block_messages(|message| message.request_kind == ACCEPT_HANDOFF);
        world.add_node("a").await;
        sleep_ms(MINUTE_MS / 2).await;
        drop(block);
        world.wait_until_settled().await;
        sleep_ms(MINUTE_MS / 2).await;
    });
}

#[test]
fn status_shows_the_gap_of_a_purge_until_the_other_members_are_covered_again() {
    check_covered_scenario(&[3, 1], async |world| {
        let versions = save_random_files(world).await;
        sleep_ms(2000).await;
        world.wait_until_covered().await;
        let count_gaps = || sum_statuses(world, "a", |status| status.has_parity_gap.into());
        assert_eq!(count_gaps(), 0);
        let block = world.block_messages(|message| message.request_kind == DESCRIBE_ENCODINGS);
        world.purge_version(&world.get_machine("b1"), &versions[0]).await.unwrap();
        sleep_ms(MINUTE_MS).await;
        assert_eq!(sum_statuses(world, "a", |status| status.erased_count), 3);
        assert!(count_gaps() > 0);
        drop(block);
        sleep_ms(MINUTE_MS).await;
        assert_eq!(count_gaps(), 0);
    });
}

/// Runs `change` while no stripe gains a piece, and checks that site a still has all of its parity.
fn check_parity_outlasts(change: impl AsyncFn(&World, &[Version])) {
    check_covered_scenario(&[4, 1], async |world| {
        let versions = save_random_files(world).await;
        world.wait_until_covered().await;
        assert!(world.survives_any_node_loss("a"), "the set-up is not covered");
        let _block = world.block_messages(|message| message.request_kind == DESCRIBE_ENCODINGS);
        change(world, &versions).await;
        sleep_ms(MINUTE_MS / 2).await;
        assert!(world.survives_any_node_loss("a"), "a content has lost its parity");
    });
}

#[test]
fn parity_outlasts_an_added_node() {
    check_parity_outlasts(async |world, _| world.add_node("a").await);
}

#[test]
#[should_panic(expected = "a content has lost its parity")]
fn parity_outlasts_a_purge() {
    check_parity_outlasts(async |world, versions| {
        world.purge_version(&world.get_machine("b1"), &versions[0]).await.unwrap();
    });
}

#[test]
#[should_panic(expected = "a content has lost its parity")]
fn parity_outlasts_a_drained_node() {
    check_parity_outlasts(async |world, _| world.drain_node("a1").await);
}

#[test]
#[should_panic(expected = "a content has lost its parity")]
fn parity_outlasts_a_rebalance() {
    check_parity_outlasts(async |world, _| world.rebalance_site(&"a".into()).await);
}

#[test]
#[should_panic(expected = "a content has lost its parity")]
fn parity_outlasts_a_nearly_full_disk() {
    check_parity_outlasts(async |world, _| {
        let disk = &world.get_machine("a1").disk;
        disk.set_capacity(Some(disk.get_used_bytes()));
        sleep_ms(MINUTE_MS / 2).await;
        disk.set_capacity(None);
    });
}
