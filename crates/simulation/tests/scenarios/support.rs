//! The steps that the scenarios share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use deltastore_cluster::Settings;
use deltastore_delta::{EncodeOptions, encode_delta};
use deltastore_model::{ErrorCode, FilePath, Result, Version};
use deltastore_simulation::random::{draw_bytes, draw_in, draw_long_paths};
use deltastore_simulation::{
    Block, Envelope, Intent, IntentEntry, IntentOptions, Machine, World, run_configured,
};
use tokio::time::sleep;

const SEED_COUNT: u64 = 6;

pub fn check_scenario(node_counts: &[usize], scenario: impl AsyncFn(&World)) {
    check_configured_scenario(node_counts, |_| {}, scenario);
}

pub fn check_configured_scenario(
    node_counts: &[usize],
    configure: impl Fn(&mut Settings),
    scenario: impl AsyncFn(&World),
) {
    for seed in 0..SEED_COUNT {
        let report = run_configured(seed, node_counts, &configure, async |world| {
            world.wait_until_settled().await;
            scenario(&world).await;
        });
        assert_eq!(report.violation, None, "seed={seed}");
    }
}

pub fn get_path() -> FilePath {
    FilePath::parse("depot/file").unwrap()
}

pub fn create_intent(world: &World, parent: Option<&Version>, content: Vec<u8>) -> Arc<Intent> {
    let parents = Vec::from_iter(parent.map(|parent| parent.id));
    let content = Some(content.into());
    world.create_intent(vec![IntentEntry { path: get_path(), parents, content, copied_from: None }])
}

pub fn compute_delta(base: &[u8], target: &[u8]) -> Vec<u8> {
    let mut delta = Vec::new();
    encode_delta(&base, &target, &EncodeOptions::default(), &mut delta).unwrap();
    delta
}

/// Like `create_intent`, for a client that sends `delta`.
pub fn create_delta_intent(
    world: &World,
    parent: &Version,
    content: &[u8],
    delta: &[u8],
) -> Arc<Intent> {
    let (parents, content) = (vec![parent.id], Some(content.to_vec().into()));
    let entry = IntentEntry { path: get_path(), parents, content, copied_from: None };
    let options = IntentOptions { delta: Some(delta.to_vec().into()), ..Default::default() };
    world.create_intent_with(vec![entry], options)
}

/// Returns entries of 1 KB each.
pub fn create_deletions(entry_count: usize) -> Vec<IntentEntry> {
    let create_entry =
        |path| IntentEntry { path, parents: Vec::new(), content: None, copied_from: None };
    draw_long_paths("depot", entry_count).into_iter().map(create_entry).collect()
}

pub async fn attempt_save(world: &World, node: &str, intent: &Intent) -> Result<Version> {
    Ok(world.save_intent(&world.get_machine(node), intent, false).await?.remove(0))
}

pub async fn retry_save(world: &World, node: &str, intent: &Intent) -> Version {
    for _ in 0..100 {
        match attempt_save(world, node, intent).await {
            Ok(version) => return version,
            // The checker accepts this code for any scripted delta, since one may be wrong.
            Err(error) => assert_ne!(error.code, ErrorCode::HashMismatch, "{error}"),
        }
        sleep_ms(300).await;
    }
    panic!("node={node} keeps refusing intent={}", intent.index);
}

/// Saves small edits of one file, each the child of the previous, and returns the last content too.
pub async fn save_history(
    world: &World,
    node: &str,
    version_count: usize,
) -> (Vec<Version>, Vec<u8>) {
    let (mut versions, mut content) = (Vec::new(), draw_bytes(30_000));
    for _ in 0..version_count {
        content[draw_in(0..29_900)..][..100].copy_from_slice(&draw_bytes(100));
        let intent = create_intent(world, versions.last(), content.clone());
        versions.push(retry_save(world, node, &intent).await);
    }
    (versions, content)
}

pub async fn sleep_ms(duration_ms: u64) {
    sleep(Duration::from_millis(duration_ms)).await;
}

/// Returns the catalog replicas of the file at `site`.
pub fn list_replicas(world: &World, site: &str) -> Vec<Arc<Machine>> {
    let layout = world.get_layout();
    let nodes = layout.find_site(site).unwrap().get_replicas(layout.get_partition("depot"));
    nodes.iter().map(|node| world.get_machine(&node.name)).collect()
}

/// Returns the nodes of `site` that hold no catalog replica of the file.
pub fn list_other_than_replicas(world: &World, site: &str) -> Vec<Arc<Machine>> {
    let (replicas, mut machines) = (list_replicas(world, site), world.list_site_machines(site));
    machines.retain(|machine| replicas.iter().all(|replica| replica.name != machine.name));
    machines
}

/// Returns the owner of the file's content at `site`, then its fallback holders.
pub fn list_holders(world: &World, site: &str) -> Vec<Arc<Machine>> {
    let layout = world.get_layout();
    let nodes = layout.find_site(site).unwrap().get_holders(get_path().compute_storage_key());
    nodes.iter().map(|node| world.get_machine(&node.name)).collect()
}

pub fn isolate_site(world: &World, site: &'static str) -> Block {
    world.block_messages(move |message| {
        (*message.sender.site == *site) != (*message.receiver.site == *site)
    })
}

/// Restarts `machines` with the default reserve and a ballast file of `ballast_bytes`.
pub async fn restart_with_ballast(world: &World, machines: &[Arc<Machine>], ballast_bytes: u64) {
    world.update_settings(|settings| {
        (settings.inline_bytes_max, settings.ballast_bytes) = (4 << 20, ballast_bytes);
    });
    machines.iter().for_each(|machine| machine.disk.close_handles());
    sleep_ms(1000).await;
    world.wait_until_settled().await;
}

/// Replaces the disks of `site`, and waits until it has repaired them.
pub async fn erase_site(world: &World, site: &str) {
    world.mark_disk_fault();
    world.list_site_machines(site).iter().for_each(|machine| machine.replace_disk());
    world.wait_until_repaired(site).await;
    world.mark_disk_fault();
}

/// Delays the messages that `rule` matches from the first one until `action` ends.
pub async fn intercept_messages(
    world: &World,
    rule: impl Fn(&Envelope) -> bool + Send + Sync + 'static,
    action: impl Future<Output = ()>,
) {
    let has_matched = Arc::new(AtomicBool::new(false));
    let flag = has_matched.clone();
    let _block = world.delay_messages(move |message| {
        let is_match = rule(message);
        flag.fetch_or(is_match, Ordering::Relaxed);
        is_match
    });
    world
        .wait_until_clear(|| {
            (!has_matched.load(Ordering::Relaxed)).then(|| "no message matched".into())
        })
        .await;
    action.await;
}

pub async fn check_head(world: &World, node: &str, expected: &Version) {
    let machine = world.get_machine(node);
    for _ in 0..100 {
        if let Ok(heads) = world.read_heads(&machine, &get_path()).await {
            return assert!(heads.iter().any(|head| head.id == expected.id), "node={node}");
        }
        sleep_ms(300).await;
    }
    panic!("node={node} returns no heads");
}

/// Damages the stored copy of `content`, which must be incompressible and within one frame.
pub async fn flip_content_byte(machine: &Machine, content: &[u8]) {
    machine.flush_stores().await;
    let find_content = |(name, bytes): (String, Vec<u8>)| {
        Some((name, bytes.windows(content.len()).position(|window| window == content)?))
    };
    let (name, offset) = machine.disk.take_snapshot().into_iter().find_map(find_content).unwrap();
    machine.disk.flip_byte(&name, offset as u64);
}

/// Returns the bytes that the running nodes of `sites` have sent to other sites.
pub fn count_wan_bytes(world: &World, sites: &[&str]) -> usize {
    let machines = sites.iter().flat_map(|site| world.list_site_machines(site));
    machines
        .filter_map(|machine| machine.get_status())
        .map(|status| status.wan_bytes_sent as usize)
        .sum()
}

pub async fn wait_until_ready(world: &World, nodes: &[&str]) {
    let find_unready = || nodes.iter().find(|node| !world.get_machine(node).is_ready());
    world.wait_until_clear(|| find_unready().map(|node| format!("node={node} is not ready"))).await;
}
