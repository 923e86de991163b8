//! The sites and nodes of a cluster, and the placement of records and content on them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{ErrorCode, HistoryId, RestoreId, Result, StorageKey};

/// The name of a site or a node. Node names are unique in the cluster.
pub type Name = Arc<str>;
/// The index of a catalog partition.
pub type Partition = u16;

const REPLICA_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    #[default]
    Active,
    /// Owns nothing, and leaves the layout when it has handed off all content.
    Draining,
    /// Owns nothing, and leaves the layout when its catalog replicas are replaced.
    Dead,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: Name,
    /// `host:port` of the node-to-node listener.
    pub peer_address: String,
    /// The base URL of the HTTP API.
    pub url: String,
    /// The share of the site's content, in any unit that the site's nodes have in common.
    pub capacity: u32,
    /// Without it, the node gets catalog replicas only if its site needs it to have three.
    pub holds_catalog: bool,
    pub state: NodeState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteState {
    Active,
    /// In covering sets, but its acknowledgements do not count yet.
    Joining,
    /// In covering sets, but its acknowledgements no longer count.
    Leaving,
    Lost,
}

/// Exceptions to the hashed placement, which even out a measured load. An exception has no effect
/// while its node is not active.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overrides {
    /// By slot. The holders that hashing gives follow this owner, in their order.
    pub owners: BTreeMap<u16, Name>,
    /// The preferred replicas of partitions.
    pub replicas: BTreeMap<Partition, Vec<Name>>,
}

impl Overrides {
    pub fn remove_node(&mut self, name: &Name) {
        self.owners.retain(|_, owner| owner != name);
        self.replicas.values_mut().for_each(|names| names.retain(|other| other != name));
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub name: Name,
    pub state: SiteState,
    pub nodes: Vec<NodeEntry>,
    /// For each partition, the indexes in `nodes` of its replicas.
    pub replicas: Vec<Vec<u16>>,
    /// The successor of `replicas`. While it is set, a quorum is a majority of each.
    pub next_replicas: Option<Vec<Vec<u16>>>,
    #[serde(default)]
    pub overrides: Overrides,
}

/// The state in which a restore left the cluster, by which a repeated command recognizes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreCompletion {
    pub keeps_tokens: bool,
    /// Whether the backup lacked records or contents, which another copy of it may have.
    pub is_partial: bool,
    /// The sum over all catalog replicas.
    pub change_count: u64,
}

/// A restore of a backup, which began another history of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub id: RestoreId,
    pub history_id: HistoryId,
    /// `None` until the restore has finished.
    pub completion: Option<RestoreCompletion>,
}

/// Records that `site` was found to belong to a second cluster with the same origin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub site: Name,
    /// Whether the operator has chosen this cluster. Until then it serves only backups.
    pub is_resolved: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub epoch: u64,
    pub sites: Vec<Site>,
    /// Oldest first. Each abandoned the history before it.
    #[serde(default)]
    pub restores: Vec<Restore>,
    /// For each site, an epoch after which it has not changed. Layouts of earlier releases have none.
    #[serde(default)]
    pub site_epochs: BTreeMap<Name, u64>,
    /// Tells clusters with equal names apart, also after new keys. Earlier releases' layouts have 0.
    #[serde(default)]
    pub random_id: u32,
    /// While a site is leaving, the nodes that the operator has allowed to be unready.
    #[serde(default)]
    pub unready_nodes: BTreeSet<Name>,
    /// For each name of a removed node, the epoch in which it last left the layout.
    #[serde(default)]
    pub removal_epochs: BTreeMap<Name, u64>,
    /// A digest of each epoch in which a single active site got a second one, oldest first. Only
    /// then can a site that forced the loss of the other acknowledge anything again.
    #[serde(default)]
    pub recovery_ids: Vec<u32>,
    #[serde(default)]
    pub split: Option<Split>,
    /// A digest of the layout that this release began with: the first epoch, or the last one of an
    /// earlier release. `None` in that layout itself.
    #[serde(default)]
    pub origin_id: Option<u32>,
}

impl NodeEntry {
    /// Returns the weighted rendezvous rank of this node for `key`, or 0 if it is `owner_override`.
    fn compute_rank(&self, key: StorageKey, owner_override: Option<&Name>) -> u64 {
        if owner_override == Some(&self.name) {
            return 0;
        }
        let hash = xxh3_64_with_seed(self.name.as_bytes(), key.get_slot().into());
        let uniform = ((hash >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
        // `libm` gives the same result on every platform, and positive floats order as bits.
        (-libm::log(uniform) / f64::from(self.capacity)).to_bits()
    }
}

impl Site {
    pub fn new(name: Name, nodes: Vec<NodeEntry>, partition_count: usize) -> Self {
        let (replicas, overrides) = (vec![Vec::new(); partition_count], Overrides::default());
        let mut site = Self {
            name,
            state: SiteState::Active,
            nodes,
            replicas,
            next_replicas: None,
            overrides,
        };
        site.replicas = site.plan_replicas();
        site
    }

    /// Returns whether this site takes part in agreeing on the next epoch.
    pub fn is_voter(&self) -> bool {
        matches!(self.state, SiteState::Active | SiteState::Joining)
    }

    /// Returns the indexes in `nodes` of those that may get a replica. A site with three active nodes
    /// has parity and may lose one, so it gets three candidates even if fewer have `holds_catalog`.
    pub fn list_replica_candidates(&self) -> Vec<u16> {
        let get_node = |index: u16| &self.nodes[usize::from(index)];
        let indexes = 0..self.nodes.len() as u16;
        let (mut candidates, others): (Vec<_>, Vec<_>) = indexes
            .filter(|&index| get_node(index).state == NodeState::Active)
            .partition(|&index| get_node(index).holds_catalog);
        let missing_count = REPLICA_COUNT.saturating_sub(candidates.len());
        candidates.extend(others.get(..missing_count).unwrap_or_default());
        candidates
    }

    /// Returns the replicas that the active nodes should hold. Rendezvous hashing makes one added
    /// or removed node replace at most one replica of a partition.
    pub fn plan_replicas(&self) -> Vec<Vec<u16>> {
        let mut candidates = self.list_replica_candidates();
        let replica_count = if candidates.len() >= REPLICA_COUNT { REPLICA_COUNT } else { 1 };
        let plan_partition = |partition: usize| {
            let seed = !(partition as u64);
            let preferred = self.overrides.replicas.get(&(partition as Partition));
            candidates.sort_by_cached_key(|&index| {
                let name = &self.nodes[usize::from(index)].name;
                let is_preferred = preferred.is_some_and(|names| names.contains(name));
                (!is_preferred, xxh3_64_with_seed(name.as_bytes(), seed))
            });
            candidates.iter().take(replica_count).copied().collect()
        };
        (0..self.replicas.len()).map(plan_partition).collect()
    }

    /// Returns whether every catalog replica is on the node that should hold it.
    pub fn is_placed(&self) -> bool {
        let is_equal = |(current, planned): (&Vec<u16>, Vec<u16>)| {
            current.len() == planned.len() && planned.iter().all(|index| current.contains(index))
        };
        self.next_replicas.is_none() && self.replicas.iter().zip(self.plan_replicas()).all(is_equal)
    }

    pub fn is_in_transition(&self) -> bool {
        matches!(self.state, SiteState::Joining | SiteState::Leaving)
            || self.next_replicas.is_some()
    }

    /// Returns the partitions with under three replicas that are to move to the node `name`. Every
    /// quorum may need that node once a move has begun, so it copies them before, as a *learner*.
    pub fn list_learned_partitions(&self, name: &str) -> Vec<Partition> {
        let has_node =
            |set: &[u16]| set.iter().any(|&index| *self.nodes[usize::from(index)].name == *name);
        let pairs = (0..).zip(self.replicas.iter().zip(self.plan_replicas()));
        let learned = pairs.filter(|(_, (current, planned))| {
            current.len() < REPLICA_COUNT && has_node(planned) && !has_node(current)
        });
        learned.map(|(partition, _)| partition).collect()
    }

    /// Returns the indexes in `nodes` of the current replicas of `partition`, then those of the next.
    pub fn get_replica_sets(&self, partition: Partition) -> impl Iterator<Item = &Vec<u16>> {
        let tables = std::iter::once(&self.replicas).chain(&self.next_replicas);
        tables.filter_map(move |table| table.get(usize::from(partition)))
    }

    /// Returns the current and next replicas of `partition`.
    pub fn get_replicas(&self, partition: Partition) -> Vec<&NodeEntry> {
        let mut nodes: Vec<&NodeEntry> = Vec::with_capacity(REPLICA_COUNT);
        for &index in self.get_replica_sets(partition).flatten() {
            let node = &self.nodes[usize::from(index)];
            if !nodes.iter().any(|other| std::ptr::eq(*other, node)) {
                nodes.push(node);
            }
        }
        nodes
    }

    pub fn is_replica(&self, partition: Partition, node_name: &str) -> bool {
        let mut indexes = self.get_replica_sets(partition).flatten();
        indexes.any(|&index| *self.nodes[usize::from(index)].name == *node_name)
    }

    /// Returns whether the nodes that satisfy `is_member` are a quorum of `partition`.
    pub fn has_quorum(&self, partition: Partition, is_member: impl Fn(&Name) -> bool) -> bool {
        self.get_replica_sets(partition).all(|indexes| {
            let names = indexes.iter().map(|&index| &self.nodes[usize::from(index)].name);
            2 * names.filter(|name| is_member(name)).count() > indexes.len()
        })
    }

    /// Returns the active nodes with their ranks; the smallest is the owner.
    fn rank_holders(&self, key: StorageKey) -> impl Iterator<Item = (u64, &NodeEntry)> {
        let nodes = self.nodes.iter().filter(|node| node.state == NodeState::Active);
        let owner = self.overrides.owners.get(&key.get_slot());
        nodes.map(move |node| (node.compute_rank(key, owner), node))
    }

    /// Returns whether `get_owner` would return `node`. It stops at the first smaller rank, so it
    /// computes about ln(N) of the N ranks.
    pub fn is_owner(&self, key: StorageKey, node: &NodeEntry) -> bool {
        let own_rank = node.compute_rank(key, self.overrides.owners.get(&key.get_slot()));
        self.rank_holders(key).all(|(rank, _)| rank >= own_rank)
            && self.get_owner(key).name == node.name
    }

    pub fn get_owner(&self, key: StorageKey) -> &NodeEntry {
        let owner = self.rank_holders(key).min_by_key(|(rank, _)| *rank);
        owner.expect("a valid site has an active node").1
    }

    /// Makes the node `name` the owner of `slot`, with an override only if hashing gives another.
    pub fn set_owner(&mut self, slot: u16, name: Name) {
        self.overrides.owners.remove(&slot);
        if self.get_owner(StorageKey::create_slot_start(slot)).name != name {
            self.overrides.owners.insert(slot, name);
        }
    }

    /// Returns the owner of `key`, then its fallback holders in order.
    pub fn get_holders(&self, key: StorageKey) -> Vec<&NodeEntry> {
        let mut holders: Vec<_> = self.rank_holders(key).collect();
        holders.sort_by_key(|(rank, _)| *rank);
        holders.into_iter().map(|(_, node)| node).collect()
    }

    pub fn find_node(&self, name: &str) -> Option<&NodeEntry> {
        self.nodes.iter().find(|node| *node.name == *name)
    }

    fn find_problem(&self, partition_count: usize) -> Option<String> {
        let name = &self.name;
        if !self.nodes.iter().any(|node| node.holds_catalog && node.state == NodeState::Active) {
            return Some(format!("site={name} needs an active node that holds the catalog"));
        }
        if let Some(node) = self.nodes.iter().find(|node| node.capacity == 0) {
            return Some(format!("node={} has capacity=0; use at least 1", node.name));
        }
        let is_valid_set = |set: &Vec<u16>| {
            !set.is_empty() && set.iter().all(|&index| usize::from(index) < self.nodes.len())
        };
        std::iter::once(&self.replicas)
            .chain(&self.next_replicas)
            .any(|table| table.len() != partition_count || !table.iter().all(is_valid_set))
            .then(|| format!("site={name} has an invalid replica table"))
    }
}

impl Layout {
    pub const PARTITION_COUNT_DEFAULT: usize = 256;

    /// Returns the first epoch of a cluster.
    pub fn new(sites: Vec<Site>) -> Result<Self> {
        let layout = Self {
            epoch: 1,
            sites,
            restores: Vec::new(),
            site_epochs: BTreeMap::new(),
            random_id: 0,
            unready_nodes: BTreeSet::new(),
            removal_epochs: BTreeMap::new(),
            recovery_ids: Vec::new(),
            split: None,
            origin_id: None,
        };
        layout.validate()?;
        Ok(layout)
    }

    /// Returns a site of `earlier` that this layout lacks. No epoch removes a site, so this layout
    /// then is not a successor of `earlier`.
    pub fn find_missing_site<'a>(&self, earlier: &'a Self) -> Option<&'a Name> {
        earlier.sites.iter().map(|site| &site.name).find(|name| self.find_site(name).is_none())
    }

    pub fn get_history_id(&self) -> HistoryId {
        self.restores.last().map(|restore| restore.history_id).unwrap_or_default()
    }

    /// Returns whether this layout has every site, restore and recovery of `earlier`, as each
    /// successor of that does. A later restore abandons the recoveries too.
    pub fn may_succeed(&self, earlier: &Self) -> bool {
        let has_restore = |id| self.restores.iter().any(|restore| restore.history_id == id);
        self.get_partition_count() == earlier.get_partition_count()
            && self.find_missing_site(earlier).is_none()
            && earlier.restores.last().is_none_or(|restore| has_restore(restore.history_id))
            && (self.get_history_id() != earlier.get_history_id()
                || self.recovery_ids.starts_with(&earlier.recovery_ids))
    }

    /// Returns the `origin_id` of every successor of this layout.
    pub fn compute_origin_id(&self) -> u32 {
        self.origin_id.unwrap_or_else(|| {
            let bytes = postcard::to_stdvec(&(self.epoch, &self.sites));
            xxh3_64(&bytes.expect("a layout is serializable")) as u32
        })
    }

    /// Returns whether both layouts have two active sites, and no voter in common.
    pub fn is_independent_of(&self, other: &Self) -> bool {
        !self.shares_voter_with(other)
            && self.has_two_active_sites()
            && other.has_two_active_sites()
    }

    fn shares_voter_with(&self, other: &Self) -> bool {
        let mut voters = self.sites.iter().filter(|site| site.is_voter());
        voters.any(|site| other.find_site(&site.name).is_some_and(Site::is_voter))
    }

    fn has_two_active_sites(&self) -> bool {
        self.sites.iter().filter(|site| site.state == SiteState::Active).count() > 1
    }

    /// Returns whether `earlier` may have a recovery that this layout lacks, and that is not in its
    /// `recovery_ids` because an earlier release made it. Such a recovery leaves a site lost.
    pub fn may_lack_unrecorded_recovery(&self, earlier: &Self) -> bool {
        // A delayed message can carry a second cluster's layout from when it had one active site.
        !self.shares_voter_with(earlier)
            && earlier.has_two_active_sites()
            && self.get_history_id() == earlier.get_history_id()
            && earlier.sites.iter().any(|site| !site.is_voter())
            && self.compute_origin_id() != earlier.compute_origin_id()
    }

    /// Returns a site of the second cluster, if this one has stopped serving users because of it.
    pub fn find_unresolved_split(&self) -> Option<&Name> {
        self.split.as_ref().filter(|split| !split.is_resolved).map(|split| &split.site)
    }

    /// Checks what the other methods assume.
    pub fn validate(&self) -> Result<()> {
        match self.find_problem() {
            None => Ok(()),
            Some(message) => Err(ErrorCode::InvalidRequest.with_message(message)),
        }
    }

    fn find_problem(&self) -> Option<String> {
        if self.sites.len() < 2 {
            return Some(format!("site_count={}, and a save needs two sites", self.sites.len()));
        }
        let partition_count = self.get_partition_count();
        if !(1..=usize::from(Partition::MAX)).contains(&partition_count) {
            return Some(format!("partition_count={partition_count} is out of range"));
        }
        let find_duplicate = |kind: &str, mut values: Vec<&str>| {
            values.sort_unstable();
            let pair = values.windows(2).find(|pair| pair[0] == pair[1])?;
            Some(format!("{kind}={} appears twice; each must be unique", pair[0]))
        };
        let get_nodes = || self.sites.iter().flat_map(|site| &site.nodes);
        find_duplicate("site", self.sites.iter().map(|site| &*site.name).collect())
            .or_else(|| find_duplicate("node", get_nodes().map(|node| &*node.name).collect()))
            .or_else(|| {
                let addresses = get_nodes().map(|node| &*node.peer_address);
                find_duplicate("peer_address", addresses.collect())
            })
            .or_else(|| self.sites.iter().find_map(|site| site.find_problem(partition_count)))
    }

    /// Returns whether the site `name` is known to be the same in every epoch from `epoch` on.
    pub fn is_site_unchanged_since(&self, name: &str, epoch: u64) -> bool {
        *self.site_epochs.get(name).unwrap_or(&self.epoch) <= epoch
    }

    pub fn get_partition_count(&self) -> usize {
        self.sites[0].replicas.len()
    }

    pub fn get_partition(&self, depot: &str) -> Partition {
        Self::compute_partition(depot, self.get_partition_count())
    }

    pub fn compute_partition(depot: &str, partition_count: usize) -> Partition {
        (xxh3_64(depot.as_bytes()) % partition_count as u64) as Partition
    }

    /// Returns this layout with the quorums from before its moves of replicas began.
    pub fn strip_moves(&self) -> Self {
        let mut layout = self.clone();
        layout.sites.iter_mut().for_each(|site| site.next_replicas = None);
        layout
    }

    pub fn find_site(&self, name: &str) -> Option<&Site> {
        self.sites.iter().find(|site| *site.name == *name)
    }

    pub fn find_node(&self, name: &str) -> Option<(&Site, &NodeEntry)> {
        self.sites.iter().find_map(|site| Some((site, site.find_node(name)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_site(capacities: impl IntoIterator<Item = u32>) -> Site {
        let create_node = |(index, capacity): (usize, u32)| NodeEntry {
            name: format!("a{}", index + 1).into(),
            peer_address: String::new(),
            url: String::new(),
            capacity,
            holds_catalog: true,
            state: NodeState::Active,
        };
        Site::new("a".into(), capacities.into_iter().enumerate().map(create_node).collect(), 256)
    }

    fn list_slot_keys() -> impl Iterator<Item = StorageKey> {
        std::iter::successors(Some(StorageKey::default()), |key| key.get_next_slot_start())
    }

    #[test]
    fn site_of_three_nodes_has_three_replicas_even_if_fewer_hold_the_catalog() {
        for (flags, expected) in [
            (&[true, false][..], &[0][..]),
            (&[true, true, false], &[0, 1, 2]),
            (&[false, false, false, true], &[0, 1, 3]),
            (&[false, true, true, true], &[1, 2, 3]),
        ] {
            let mut site = create_site(flags.iter().map(|_| 1));
            site.nodes.iter_mut().zip(flags).for_each(|(node, flag)| node.holds_catalog = *flag);
            for mut indexes in site.plan_replicas() {
                indexes.sort_unstable();
                assert_eq!(indexes, expected, "flags={flags:?}");
            }
        }
    }

    #[test]
    fn is_owner_agrees_with_get_owner() {
        let mut site = create_site([1, 5, 5, 100, 7]);
        (0..1000).for_each(|slot| site.set_owner(slot, format!("a{}", 1 + slot % 5).into()));
        site.nodes[3].state = NodeState::Draining;
        for key in list_slot_keys() {
            let owners: Vec<_> =
                site.nodes.iter().filter(|node| site.is_owner(key, node)).collect();
            assert_eq!(owners, [site.get_owner(key)]);
        }
    }

    #[test]
    fn overriding_owner_precedes_the_hashed_holders_while_it_is_active() {
        let (mut site, key) = (create_site([1; 5]), StorageKey::create_slot_start(7));
        let list_names = |site: &Site| -> Vec<Name> {
            site.get_holders(key).iter().map(|node| node.name.clone()).collect()
        };
        let mut expected = list_names(&site);
        site.set_owner(7, expected[0].clone());
        assert!(site.overrides.owners.is_empty());
        expected.rotate_right(1);
        site.set_owner(7, expected[0].clone());
        assert_eq!(list_names(&site), expected);
        site.nodes.iter_mut().find(|node| node.name == expected[0]).unwrap().state =
            NodeState::Dead;
        assert_eq!(list_names(&site), expected[1..]);
    }

    #[test]
    fn each_of_32_nodes_owns_slots_in_proportion_to_its_capacity() {
        let site = create_site((0..32).map(|index| 100 + 100 * (index % 2)));
        for node in &site.nodes {
            let slot_count = list_slot_keys().filter(|&key| site.is_owner(key, node)).count();
            let ratio = slot_count as f64 / (65_536.0 * f64::from(node.capacity) / 4800.0);
            assert!((0.9..1.1).contains(&ratio), "node={} ratio={ratio}", node.name);
        }
    }
}
