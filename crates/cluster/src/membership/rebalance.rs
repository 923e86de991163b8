//! Measuring a site's load, and planning the overrides of the hashed placement that even it out.
//!
//! Hashing spreads slots and partitions evenly, but not their sizes: one lineage can be as large
//! as a node's share, and a few depots can get all saves. See `journal/decisions/rebalancing.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use deltastore_model::{Name, NodeEntry, NodeState, Partition, Site, StorageKey};
use serde::{Deserialize, Serialize};

/// The period whose saves are the load of a partition.
pub(super) const LOAD_WINDOW: Duration = Duration::from_secs(7 * 24 * 3600);
/// A node within this fraction of its share of the content gives up nothing.
const CONTENT_TOLERANCE: f64 = 0.05;
/// A replica moves only if its new node then has at most this fraction of the old one's load.
const REPLICA_LOAD_RATIO_MAX: f64 = 0.9;

/// The stored bytes of each slot, and the recent changes of each partition.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SiteLoad {
    pub slot_bytes: BTreeMap<u16, u64>,
    pub change_counts: BTreeMap<Partition, u64>,
}

impl SiteLoad {
    /// Several nodes may hold one slot or partition, so the largest value counts.
    pub(super) fn merge_load(mut self, other: Self) -> Self {
        let pairs = [
            (&mut self.slot_bytes, other.slot_bytes),
            (&mut self.change_counts, other.change_counts),
        ];
        for (maxima, values) in pairs {
            for (index, value) in values {
                let maximum = maxima.entry(index).or_default();
                *maximum = value.max(*maximum);
            }
        }
        self
    }

    /// Adds to the overrides of `site`. On a site that is even, it changes nothing.
    pub(super) fn balance_site(&self, site: &mut Site) {
        self.balance_content(site);
        self.balance_replicas(site);
    }

    fn balance_content(&self, site: &mut Site) {
        let nodes = site.nodes.iter().filter(|node| node.state == NodeState::Active);
        let mut holders: BTreeMap<_, _> =
            nodes.map(|node| (node.name.clone(), Holder::new(node))).collect();
        for (&slot, &byte_count) in &self.slot_bytes {
            let owner = &site.get_owner(StorageKey::create_slot_start(slot)).name;
            holders.get_mut(owner).expect("an owner is active").add_slot((byte_count, slot));
        }
        let mut holders: Vec<_> = holders.into_values().collect();
        for (slot, index) in plan_slot_moves(&mut holders) {
            site.set_owner(slot, holders[index].name.clone());
        }
    }

    fn balance_replicas(&self, site: &mut Site) {
        let mut replicas = site.plan_replicas();
        let mut loads: BTreeMap<u16, f64> =
            site.list_replica_candidates().into_iter().map(|index| (index, 0.0)).collect();
        let counts = self.change_counts.iter().filter(|(_, count)| **count > 0);
        let mut counts: Vec<_> = counts.map(|(&partition, &count)| (count, partition)).collect();
        counts.retain(|&(_, partition)| usize::from(partition) < replicas.len());
        counts.sort_unstable_by(|left, right| right.cmp(left));
        for &(count, partition) in &counts {
            for index in &replicas[usize::from(partition)] {
                *loads.entry(*index).or_default() += count as f64;
            }
        }
        while let Some((count, partition, source, target)) =
            find_replica_move(&counts, &replicas, &loads)
        {
            let set = &mut replicas[usize::from(partition)];
            set.retain(|&index| index != source);
            set.push(target);
            loads.entry(source).and_modify(|load| *load -= count);
            loads.entry(target).and_modify(|load| *load += count);
            let names = set.iter().map(|&index| site.nodes[usize::from(index)].name.clone());
            site.overrides.replicas.insert(partition, names.collect());
        }
    }
}

/// Returns the load, partition, source and target of a move off a node that is above the mean,
/// the busiest first. A partition below a tenth of that node's load is not worth copying.
fn find_replica_move(
    counts: &[(u64, Partition)],
    replicas: &[Vec<u16>],
    loads: &BTreeMap<u16, f64>,
) -> Option<(f64, Partition, u16, u16)> {
    let mut nodes: Vec<_> = loads.iter().map(|(&index, &load)| (index, load)).collect();
    nodes.sort_by(|left, right| left.1.total_cmp(&right.1));
    let mean_load = loads.values().sum::<f64>() / loads.len() as f64;
    let mut sources = nodes.iter().rev().take_while(|(_, load)| *load > mean_load);
    sources.find_map(|&(source, source_load)| {
        counts.iter().find_map(|&(count, partition)| {
            let (set, count) = (&replicas[usize::from(partition)], count as f64);
            let &(target, target_load) = nodes.iter().find(|(index, _)| !set.contains(index))?;
            let load_max = REPLICA_LOAD_RATIO_MAX * source_load;
            (set.contains(&source) && (target_load + count).max(source_load - count) <= load_max)
                .then_some((count, partition, source, target))
        })
    })
}

/// The stored bytes and the index of a slot.
type SlotSize = (u64, u16);

struct Holder {
    name: Name,
    capacity: f64,
    byte_count: f64,
    slots: Vec<SlotSize>,
}

impl Holder {
    fn new(node: &NodeEntry) -> Self {
        let (name, capacity) = (node.name.clone(), node.capacity.into());
        Self { name, capacity, byte_count: 0.0, slots: Vec::new() }
    }

    fn add_slot(&mut self, slot: SlotSize) {
        self.byte_count += slot.0 as f64;
        self.slots.push(slot);
    }

    /// Returns the bytes for each unit of capacity, with `added_bytes` more.
    fn compute_fill(&self, added_bytes: f64) -> f64 {
        (self.byte_count + added_bytes) / self.capacity
    }
}

/// Returns the new holder's index for each slot that moves.
///
/// The first pass moves only slots that fit at their target, so a node keeps a very large lineage
/// and gives up its other slots. The second separates large slots that share a node, and the third
/// unloads the nodes that took them.
fn plan_slot_moves(holders: &mut [Holder]) -> BTreeMap<u16, usize> {
    let sum_field = |get_field: fn(&Holder) -> f64| holders.iter().map(get_field).sum::<f64>();
    let mean_fill = sum_field(|holder| holder.byte_count) / sum_field(|holder| holder.capacity);
    let fill_max = mean_fill * (1.0 + CONTENT_TOLERANCE);
    let mut moves = BTreeMap::new();
    for overfills_target in [false, true, false] {
        for source in 0..holders.len() {
            let mut slots = std::mem::take(&mut holders[source].slots);
            slots.sort_unstable_by(|left, right| right.cmp(left));
            let largest = slots.first().copied();
            slots.retain(|&slot| {
                let (fill, bytes) = (holders[source].compute_fill(0.0), slot.0 as f64);
                if fill <= fill_max || Some(slot) == largest.filter(|_| overfills_target) {
                    return true;
                }
                let get_fill = |index: usize| holders[index].compute_fill(bytes);
                let target = (0..holders.len())
                    .min_by(|&left, &right| get_fill(left).total_cmp(&get_fill(right)))
                    .unwrap_or(source);
                let is_accepted = match overfills_target {
                    true => target != source && bytes / holders[target].capacity < fill,
                    false => get_fill(target) <= fill_max,
                };
                if is_accepted {
                    holders[source].byte_count -= bytes;
                    holders[target].add_slot(slot);
                    moves.insert(slot.1, target);
                }
                !is_accepted
            });
            holders[source].slots = slots;
        }
    }
    moves
}

#[cfg(test)]
mod tests {
    use super::super::plan::tests::create_node;
    use super::*;

    fn create_site(node_count: usize) -> Site {
        let nodes = (1..=node_count).map(|number| create_node(&format!("a{number}")));
        Site::new("a".into(), nodes.collect(), 256)
    }

    /// Returns slots whose sizes follow a power law, and sum to about 1,000,000 for each node.
    fn create_content_load(node_count: u64) -> SiteLoad {
        let create_slot = |rank: u64| ((rank * 7919) as u16, node_count * 100_000 / (rank + 3));
        SiteLoad { slot_bytes: (1..65_536).map(create_slot).collect(), ..SiteLoad::default() }
    }

    fn get_owner(site: &Site, slot: u16) -> &NodeEntry {
        site.get_owner(StorageKey::create_slot_start(slot))
    }

    /// Returns the largest ratio of a node's bytes to its share.
    fn compute_imbalance(site: &Site, load: &SiteLoad) -> f64 {
        let mut fills = BTreeMap::<&Name, f64>::new();
        for (&slot, &bytes) in &load.slot_bytes {
            let owner = get_owner(site, slot);
            *fills.entry(&owner.name).or_default() += bytes as f64 / f64::from(owner.capacity);
        }
        let capacity: u32 = site.nodes.iter().map(|node| node.capacity).sum();
        let mean_fill = load.slot_bytes.values().sum::<u64>() as f64 / f64::from(capacity);
        fills.into_values().fold(0.0, f64::max) / mean_fill
    }

    #[test]
    fn skewed_content_is_evened_out_by_capacity_and_a_repetition_changes_nothing() {
        let (mut site, load) = (create_site(32), create_content_load(32));
        site.nodes[..8].iter_mut().for_each(|node| node.capacity = 2);
        assert!(compute_imbalance(&site, &load) > 1.3);
        load.balance_site(&mut site);
        assert!(compute_imbalance(&site, &load) <= 1.0 + CONTENT_TOLERANCE);
        let moved_bytes: u64 = site.overrides.owners.keys().map(|slot| load.slot_bytes[slot]).sum();
        assert!(moved_bytes < 32_000_000 / 6, "moved_bytes={moved_bytes}");
        let balanced = site.clone();
        load.balance_site(&mut site);
        assert_eq!(site, balanced);
    }

    #[test]
    fn two_large_slots_of_one_node_are_separated() {
        let mut site = create_site(8);
        let mut load = SiteLoad::default();
        load.slot_bytes.extend((0..6400).map(|slot| (slot, 100)));
        let slots = (7000..).filter(|&slot| *get_owner(&site, slot).name == *"a1").take(2);
        load.slot_bytes.extend(slots.map(|slot| (slot, 80_000)));
        load.balance_site(&mut site);
        assert!(compute_imbalance(&site, &load) <= 1.0 + CONTENT_TOLERANCE);
    }

    #[test]
    fn slot_larger_than_a_share_stays_alone_on_its_node() {
        let mut site = create_site(4);
        let owner = get_owner(&site, 0).name.clone();
        let mut load = SiteLoad::default();
        load.slot_bytes.extend((0..100).map(|slot| (slot, if slot == 0 { 5000 } else { 100 })));
        load.balance_site(&mut site);
        let slots: Vec<_> = (0..100).filter(|&slot| get_owner(&site, slot).name == owner).collect();
        assert_eq!(slots, [0]);
    }

    #[test]
    fn sixteen_busy_partitions_leave_at_most_two_replicas_on_each_of_32_nodes() {
        let mut site = create_site(32);
        let change_counts = (0..16).map(|partition| (partition, 1000 + u64::from(partition)));
        let load = SiteLoad { change_counts: change_counts.collect(), ..SiteLoad::default() };
        let count_replicas_max = |site: &Site| {
            let replicas = site.plan_replicas()[..16].concat();
            (0..32).map(|node| replicas.iter().filter(|&&index| index == node).count()).max()
        };
        assert!(count_replicas_max(&site) > Some(2));
        load.balance_site(&mut site);
        assert_eq!(count_replicas_max(&site), Some(2));
        assert!(site.plan_replicas().iter().all(|set| set.len() == 3));
        let balanced = site.clone();
        load.balance_site(&mut site);
        assert_eq!(site, balanced);
    }
}
