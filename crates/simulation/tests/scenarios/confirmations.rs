//! Saves whose other sites store the client's delta on the first holder's confirmation.

use std::sync::Arc;

use deltastore_model::{ContentHash, ErrorCode, Version};
use deltastore_simulation::random::{draw_bytes, draw_item};
use deltastore_simulation::request_kind::{EXPORT_CONTENTS, GET_REBUILD_STATES};
use deltastore_simulation::{Intent, World};

use crate::support::*;

/// Above 1 MiB, the links of a chain are not read whole when it is loaded.
const SIZE: usize = 1_100_000;
const SIZE_VARINT: [u8; 3] = [SIZE as u8 | 0x80, (SIZE >> 7) as u8 | 0x80, (SIZE >> 14) as u8];
const EDIT_OFFSET: usize = 1001;

/// Restarts all nodes so that they keep clients' deltas, and so that no scrub finds damage. Depending on
/// the seed, a delta is pushed or travels with its record.
async fn configure_nodes(world: &World, sites: &[&str]) {
    world.update_settings(|settings| {
        (settings.reencode_size_max, settings.scrub_interval_s) = (0, 24 * 3600);
        settings.deferred_rebuild_interval_s = 600;
        settings.inline_bytes_max = draw_item(&[700, 4 << 20]);
    });
    for machine in sites.iter().flat_map(|site| world.list_site_machines(site)) {
        world.wait_until_scrubbed(&machine).await;
    }
    sleep_ms(500).await;
    restart_nodes(world, sites).await;
}

async fn restart_nodes(world: &World, sites: &[&str]) {
    for machine in sites.iter().flat_map(|site| world.list_site_machines(site)) {
        machine.switch_off();
        machine.switch_on();
    }
    world.wait_until_settled().await;
}

fn compute_hash(bytes: &[u8]) -> Vec<u8> {
    ContentHash::compute(bytes).0.to_vec()
}

/// An edit of a version that every site has.
struct Edit {
    parent: Version,
    base: Vec<u8>,
    content: Vec<u8>,
    delta: Vec<u8>,
}

impl Edit {
    fn new(parent: Version, base: Vec<u8>) -> Self {
        let mut content = base.clone();
        content[EDIT_OFFSET..][..100].copy_from_slice(&draw_bytes(100));
        Self { parent, delta: compute_delta(&base, &content), base, content }
    }

    async fn save_base(world: &World, sites: &[&str]) -> Self {
        configure_nodes(world, sites).await;
        let base = draw_bytes(SIZE);
        let parent = retry_save(world, "a1", &create_intent(world, None, base.clone())).await;
        world.wait_until_settled().await;
        Self::new(parent, base)
    }

    /// Returns a delta of the same length, with valid checksums, whose target differs in one byte.
    fn compute_wrong_delta(&self) -> Vec<u8> {
        let mut content = self.content.clone();
        content[EDIT_OFFSET + 50] ^= 1;
        let delta = compute_delta(&self.base, &content);
        assert_eq!(delta.len(), self.delta.len());
        delta
    }

    fn create_intent(&self, world: &World, delta: &[u8]) -> Arc<Intent> {
        create_delta_intent(world, &self.parent, &self.content, delta)
    }

    async fn save(&self, world: &World) -> Version {
        retry_save(world, "a1", &self.create_intent(world, &self.delta)).await
    }

    /// Saves while each pair's first bytes become its second on the way to another site. That site must
    /// have an intact copy at the acknowledgement.
    async fn save_with_replacements(&self, world: &World, pairs: Vec<(Vec<u8>, Vec<u8>)>) {
        let corruption = world.corrupt_deliveries(pairs);
        let version = self.save(world).await;
        assert!(corruption.get_replacement_count() > 0);
        assert_eq!(world.find_durable_sites(&[version]).len(), 2);
    }
}

/// Returns the backlog of each of `nodes`, and the bytes that it has rebuilt for reads and checks.
fn list_rebuild_counts<const N: usize>(world: &World, nodes: [&str; N]) -> [(u64, u64); N] {
    let statuses = nodes.map(|node| world.get_machine(node).get_status().unwrap());
    statuses.map(|status| (status.deferred_rebuild_count, status.rebuilt_bytes))
}

#[test]
fn delta_that_changes_in_transit_is_not_stored() {
    check_scenario(&[1, 1], async |world| {
        let edit = Edit::save_base(world, &["a", "b"]).await;
        edit.save_with_replacements(world, vec![(edit.delta.clone(), edit.compute_wrong_delta())])
            .await;
    });
}

/// The first holder then hashes the changed bytes, so the confirmation matches them.
#[test]
fn delta_that_changes_in_memory_after_its_rebuild_is_not_stored() {
    check_scenario(&[1, 1], async |world| {
        let edit = Edit::save_base(world, &["a", "b"]).await;
        let (literal, mut flipped) = (&edit.content[EDIT_OFFSET + 20..][..32], edit.delta.clone());
        flipped[edit.delta.windows(32).position(|bytes| bytes == literal).unwrap()] ^= 1;
        let hashes = (compute_hash(&edit.delta), compute_hash(&flipped));
        edit.save_with_replacements(world, vec![(edit.delta.clone(), flipped), hashes]).await;
    });
}

#[test]
fn delta_is_not_stored_on_another_base_than_the_confirmed_one() {
    check_scenario(&[1, 1], async |world| {
        let edit = Edit::save_base(world, &["a", "b"]).await;
        let other = draw_bytes(SIZE);
        retry_save(world, "a1", &create_intent(world, Some(&edit.parent), other.clone())).await;
        // In a confirmation, the hash of the base precedes that of the content.
        let confirm = |base: &[u8]| [compute_hash(base), compute_hash(&edit.content)].concat();
        let pairs = vec![
            (compute_hash(&edit.base), compute_hash(&other)),
            (confirm(&other), confirm(&edit.base)),
        ];
        edit.save_with_replacements(world, pairs).await;
    });
}

#[test]
fn delta_is_not_stored_under_another_hash_than_the_confirmed_one() {
    check_scenario(&[1, 1], async |world| {
        let edit = Edit::save_base(world, &["a", "b"]).await;
        // In the name of a content, its size follows its hash, and then its parent.
        let name = |hash: Vec<u8>| {
            [hash, SIZE_VARINT.to_vec(), vec![1], compute_hash(&edit.base)].concat()
        };
        let pairs = vec![(name(compute_hash(&edit.content)), name(draw_bytes(32)))];
        let (corruption, intent) =
            (world.corrupt_deliveries(pairs), edit.create_intent(world, &edit.delta));
        let get_content_bytes = || world.get_machine("b1").get_status().unwrap().content_bytes;
        let start_bytes = get_content_bytes();
        let error = attempt_save(world, "a1", &intent).await.unwrap_err();
        assert!(error.code.is_transient(), "a correct delta got error={error:?}");
        assert!(corruption.get_replacement_count() > 0);
        assert_eq!(get_content_bytes(), start_bytes);
    });
}

#[test]
fn delta_is_not_stored_on_a_base_with_unnoticed_damage() {
    check_scenario(&[1, 1], async |world| {
        let edit = Edit::save_base(world, &["a", "b"]).await;
        world.mark_disk_fault();
        flip_content_byte(&world.get_machine("b1"), &edit.base[500_000..][..32]).await;
        let version = edit.save(world).await;
        assert_eq!(world.find_durable_sites(&[version]).len(), 2);
        world.wait_until_repaired("b").await;
        world.mark_disk_fault();
    });
}

/// Site a has stored the base again, as a snapshot, while site b has it at depth 16.
#[test]
fn delta_does_not_deepen_a_chain_that_is_full_only_at_its_receiver() {
    check_scenario(&[1, 1], async |world| {
        configure_nodes(world, &["a", "b"]).await;
        let (_, base) = save_history(world, "a1", 17).await;
        world.wait_until_settled().await;
        let block = world.block_messages(|message| message.request_kind == EXPORT_CONTENTS);
        world.mark_disk_fault();
        world.get_machine("a1").replace_disk();
        let parent = retry_save(world, "a1", &create_intent(world, None, base.clone())).await;
        let version = Edit::new(parent, base).save(world).await;
        assert_eq!(world.find_durable_sites(&[version]).len(), 2);
        drop(block);
        world.wait_until_repaired("a").await;
        world.mark_disk_fault();
    });
}

#[test]
fn delta_that_the_first_holder_cannot_rebuild_is_stored_at_no_site() {
    check_scenario(&[1, 1], async |world| {
        let edit = Edit::save_base(world, &["a", "b"]).await;
        let get_content_bytes = || world.get_machine("b1").get_status().unwrap().content_bytes;
        let (start_bytes, intent) =
            (get_content_bytes(), edit.create_intent(world, &edit.compute_wrong_delta()));
        let error = attempt_save(world, "a1", &intent).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::HashMismatch);
        sleep_ms(2000).await;
        assert_eq!(get_content_bytes(), start_bytes);
    });
}

/// Saves an edit that sites b and c store without a rebuild.
async fn save_deferred_edit(world: &World) {
    let edit = Edit::save_base(world, &["a", "b", "c"]).await;
    // The counters then start at 0.
    restart_nodes(world, &["b", "c"]).await;
    // The catch-ups have replaced the generation that the origin has cached. So the next save repeats
    // its round, in which a holder verifies the copy that it already has.
    retry_save(world, "a1", &world.create_intent(create_deletions(1))).await;
    world.wait_until_settled().await;
    edit.save(world).await;
    sleep_ms(500).await;
    assert_eq!(list_rebuild_counts(world, ["b1", "c1"]), [(1, 0); 2]);
}

#[test]
fn one_other_site_rebuilds_the_content_after_a_restart() {
    check_scenario(&[1, 1, 1], async |world| {
        save_deferred_edit(world).await;
        restart_nodes(world, &["b", "c"]).await;
        sleep_ms(60_000).await;
        let mut counts = list_rebuild_counts(world, ["b1", "c1"]);
        counts.sort();
        assert_eq!(counts, [(0, 0), (0, SIZE as u64)]);
    });
}

#[test]
fn each_site_rebuilds_the_content_if_the_other_does_not_answer() {
    check_scenario(&[1, 1, 1], async |world| {
        let _block = world.block_messages(|message| message.request_kind == GET_REBUILD_STATES);
        save_deferred_edit(world).await;
        sleep_ms(60_000).await;
        assert_eq!(list_rebuild_counts(world, ["b1", "c1"]), [(0, SIZE as u64); 2]);
    });
}

/// A faulty first holder confirms a delta other than the one that it has rebuilt and stored.
#[test]
fn deferred_rebuild_repairs_a_falsely_confirmed_delta() {
    check_scenario(&[1, 1, 1], async |world| {
        let edit = Edit::save_base(world, &["a", "b", "c"]).await;
        let wrong = edit.compute_wrong_delta();
        let hashes = (compute_hash(&edit.delta), compute_hash(&wrong));
        world.mark_disk_fault();
        let corruption = world.corrupt_deliveries(vec![(edit.delta.clone(), wrong), hashes]);
        let versions = [edit.save(world).await];
        sleep_ms(500).await;
        drop(corruption);
        assert_eq!(world.find_durable_sites(&versions).len(), 1);
        sleep_ms(90_000).await;
        assert_eq!(world.find_durable_sites(&versions).len(), 3);
        world.mark_disk_fault();
    });
}
