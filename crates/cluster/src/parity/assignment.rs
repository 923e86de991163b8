//! Which node holds the parity of another node's contents in a slot.

use deltastore_model::{Name, NodeEntry, NodeState, Site, StorageKey};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// With fewer active nodes, parity would be a second copy.
const NODE_COUNT_MIN: usize = 3;
/// Keeps the ranks independent of those that choose a slot's owner.
const SEED: u64 = 1 << 32;

fn list_active_nodes(site: &Site) -> impl Iterator<Item = &NodeEntry> {
    site.nodes.iter().filter(|node| node.state == NodeState::Active)
}

/// Weighted rendezvous hashing: the smallest rank wins.
fn compute_rank(node: &NodeEntry, slot: u16) -> u64 {
    let hash = xxh3_64_with_seed(node.name.as_bytes(), SEED | u64::from(slot));
    // Numbers that are not negative have the order of their bits.
    ((u64::MAX as f64 / hash as f64).ln() / f64::from(node.capacity)).to_bits()
}

pub(super) fn has_parity(site: &Site) -> bool {
    list_active_nodes(site).count() >= NODE_COUNT_MIN
}

/// Returns the node that covers the contents that `source` stores in `slot`. That is never the slot's
/// owner, whose loss after a handoff would take both the content and its stripe.
pub(super) fn find_parity_node<'a>(site: &'a Site, source: &str, slot: u16) -> Option<&'a Name> {
    let owner = &site.get_owner(StorageKey::create_slot_start(slot)).name;
    let others =
        list_active_nodes(site).filter(|node| *node.name != *source && node.name != *owner);
    let best = others.min_by_key(|node| compute_rank(node, slot));
    best.filter(|_| has_parity(site)).map(|node| &node.name)
}

pub(super) fn is_assigned(site: &Site, source: &str, slot: u16, parity_node: &Name) -> bool {
    find_parity_node(site, source, slot) == Some(parity_node)
}

/// Returns the nodes that may have stripes of `slot`, the likeliest for the contents of `source` first.
pub(super) fn rank_parity_nodes<'a>(site: &'a Site, source: &str, slot: u16) -> Vec<&'a Name> {
    let mut nodes = Vec::from_iter(site.nodes.iter().filter(|node| node.state != NodeState::Dead));
    nodes.sort_by_cached_key(|node| compute_rank(node, slot));
    // The source itself may have covered the previous owner, if it is one of the first two.
    if nodes.len() > 1 && *nodes[0].name == *source {
        nodes.swap(0, 1);
    }
    nodes.into_iter().map(|node| &node.name).collect()
}
