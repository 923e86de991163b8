//! One epoch of the layout, as one node sees it.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{
    Layout, Name, NodeEntry, NodeState, Partition, Site, SiteState, StorageKey,
};

use super::encoding::encode_value;
use super::failure::{Failure, Outcome};
use super::peer::{Health, Peer};

/// The number of holders, owner included, that a save or a read tries at one site.
const HOLDER_COUNT: usize = 3;
/// A site is overloaded if more than its nodes divided by this, rounded up, are slow or silent.
const SLOW_NODE_DIVISOR: usize = 4;

pub(crate) type Peers = Vec<Arc<Peer>>;

pub(crate) struct View {
    pub layout: Arc<Layout>,
    pub name: Name,
    /// The epoch since which this node is known to have been a member of a site that is not lost.
    /// A purge or a revocation of an earlier epoch may have been confirmed without it.
    pub admission_epoch: u64,
    site_index: usize,
    peers: BTreeMap<Name, Arc<Peer>>,
    /// `get_site_peers` of this site.
    local_peers: Peers,
}

impl View {
    /// Returns `None` if `layout` lacks `site_name`. Peers of `previous` keep their health.
    pub fn new(
        layout: Arc<Layout>,
        name: &Name,
        site_name: &str,
        previous: Option<&View>,
    ) -> Option<Self> {
        let site_index = layout.sites.iter().position(|site| *site.name == *site_name)?;
        let mut peers = BTreeMap::new();
        for (index, site) in layout.sites.iter().enumerate() {
            for node in &site.nodes {
                let known = previous.and_then(|view| view.find_peer(&node.name));
                let peer = known.filter(|peer| peer.address == node.peer_address);
                let create_peer = || Peer::new(node, index != site_index, node.name == *name);
                peers.insert(node.name.clone(), peer.unwrap_or_else(create_peer));
            }
        }
        let admission_epoch = layout.epoch;
        let (name, local_peers) = (name.clone(), Vec::new());
        let mut view = Self { layout, name, admission_epoch, site_index, peers, local_peers };
        view.local_peers = view.get_site_peers(view.get_site());
        if let Some(previous) = previous
            && previous.get_site().state != SiteState::Lost
            && !previous.is_replaced_in(&view.layout)
            && view.is_continuous_with(previous)
        {
            view.admission_epoch = previous.admission_epoch;
        }
        Some(view)
    }

    pub fn get_epoch(&self) -> u64 {
        self.layout.epoch
    }

    /// Fails unless `other` is of this epoch, which is the current one.
    pub fn check_epoch(&self, other: &View) -> Outcome<()> {
        if self.get_epoch() == other.get_epoch() {
            return Ok(());
        }
        Err(Failure::NewerLayout(self.layout.clone()))
    }

    /// Returns whether this node's replicas stay up to date from `previous` to this epoch. In an
    /// epoch that it skipped, it may have left a partition or been marked lost. Or another site was,
    /// from which this node, started with an old layout, has caught up since.
    pub fn is_continuous_with(&self, previous: &View) -> bool {
        let (site, epoch) = (self.get_site(), previous.get_epoch());
        let was_lost = |earlier: &Site| {
            let state = self.layout.find_site(&earlier.name).map(|site| site.state);
            matches!(state, Some(SiteState::Lost | SiteState::Joining))
        };
        (self.get_epoch() == epoch + 1 || self.layout.is_site_unchanged_since(&site.name, epoch))
            && site.state != SiteState::Lost
            && !previous.get_active_sites().any(was_lost)
    }

    /// Returns whether the later `layout` has this node's name only because it was removed and a node
    /// of that name was added. Earlier releases recorded no removal, but a member keeps its address.
    pub fn is_replaced_in(&self, layout: &Layout) -> bool {
        let Some((_, next)) = layout.find_node(&self.name) else { return false };
        layout.removal_epochs.get(&self.name).is_some_and(|&epoch| epoch > self.get_epoch())
            || self.find_peer(&self.name).is_none_or(|own| own.address != next.peer_address)
    }

    pub fn get_site(&self) -> &Site {
        &self.layout.sites[self.site_index]
    }

    pub fn get_other_sites(&self) -> impl Iterator<Item = &Site> {
        self.layout.sites.iter().filter(|site| !std::ptr::eq(*site, self.get_site()))
    }

    /// Returns the other sites whose acknowledgements count.
    pub fn get_other_active_sites(&self) -> impl Iterator<Item = &Site> {
        self.get_other_sites().filter(|site| site.state == SiteState::Active)
    }

    pub fn get_active_sites(&self) -> impl Iterator<Item = &Site> {
        self.layout.sites.iter().filter(|site| site.state == SiteState::Active)
    }

    /// Returns this site, then the other sites that are not marked lost.
    pub fn get_source_sites(&self) -> impl Iterator<Item = &Site> {
        let others = self.get_other_sites().filter(|site| site.state != SiteState::Lost);
        std::iter::once(self.get_site()).chain(others)
    }

    pub fn find_peer(&self, name: &str) -> Option<Arc<Peer>> {
        self.peers.get(name).cloned()
    }

    pub fn get_peer(&self, node: &NodeEntry) -> Arc<Peer> {
        self.peers[&node.name].clone()
    }

    pub fn get_all_peers(&self) -> Peers {
        self.peers.values().cloned().collect()
    }

    /// Returns the nodes of `site` that were not removed as dead.
    pub fn get_site_peers(&self, site: &Site) -> Peers {
        let nodes = site.nodes.iter().filter(|node| node.state != NodeState::Dead);
        nodes.map(|node| self.get_peer(node)).collect()
    }

    /// Returns the silent nodes of this site, unless they are its majority: then this node is more
    /// likely to be cut off.
    pub fn list_silent_nodes(&self) -> Vec<Name> {
        let peers = self.local_peers.iter().filter(|peer| peer.is_silent());
        let names = Vec::from_iter(peers.map(|peer| peer.name.clone()));
        if 2 * names.len() <= self.local_peers.len() { names } else { Vec::new() }
    }

    pub fn list_avoided_nodes(&self) -> Vec<Name> {
        let peers = self.local_peers.iter().filter(|peer| self.is_avoided(peer));
        peers.map(|peer| peer.name.clone()).collect()
    }

    /// Returns whether `peer` is slow, and its site is not overloaded, so that others can do its work.
    pub fn is_avoided(&self, peer: &Peer) -> bool {
        peer.is_slow()
            && self.layout.find_node(&peer.name).is_some_and(|(site, _)| {
                let peers = self.get_site_peers(site);
                let count = peers.iter().filter(|peer| peer.is_slow() || peer.is_silent()).count();
                count < peers.len() && count <= peers.len().div_ceil(SLOW_NODE_DIVISOR)
            })
    }

    /// Returns the nodes of the other active sites that were not removed as dead.
    pub fn get_remote_peers(&self) -> Peers {
        self.get_other_active_sites().flat_map(|site| self.get_site_peers(site)).collect()
    }

    /// Returns the replicas of `partition` at `site`, this node first.
    pub fn get_replicas(&self, site: &Site, partition: Partition) -> Peers {
        let mut peers: Peers =
            site.get_replicas(partition).into_iter().map(|node| self.get_peer(node)).collect();
        peers.sort_by_key(|peer| !peer.is_self);
        peers
    }

    /// Returns, for each replica at `sites`, those of `partitions` that it holds.
    pub fn group_by_replica<'a>(
        &self,
        sites: impl IntoIterator<Item = &'a Site>,
        partitions: &[Partition],
    ) -> BTreeMap<Name, Vec<Partition>> {
        let mut groups = BTreeMap::<Name, Vec<Partition>>::new();
        for site in sites {
            for &partition in partitions {
                for node in site.get_replicas(partition) {
                    groups.entry(node.name.clone()).or_default().push(partition);
                }
            }
        }
        groups
    }

    pub fn get_peers<'a>(&self, names: impl IntoIterator<Item = &'a Name>) -> Peers {
        names.into_iter().filter_map(|name| self.find_peer(name)).collect()
    }

    pub fn get_all_partitions(&self) -> Vec<Partition> {
        (0..self.layout.get_partition_count() as Partition).collect()
    }

    /// Returns the partitions of which this node is a replica.
    pub fn get_own_partitions(&self) -> Vec<Partition> {
        let mut partitions = self.get_all_partitions();
        partitions.retain(|&partition| self.get_site().is_replica(partition, &self.name));
        partitions
    }

    /// Returns the owner of `key` at `site` and its first fallback holders, whatever their state.
    pub fn get_assigned_holders(&self, site: &Site, key: StorageKey) -> Peers {
        let holders = site.get_holders(key).into_iter().take(HOLDER_COUNT);
        holders.map(|node| self.get_peer(node)).collect()
    }

    /// Like `get_assigned_holders`, in the order in which a request tries them: a slow owner may follow
    /// its first fallback holder.
    pub fn get_holders(&self, site: &Site, key: StorageKey) -> Peers {
        let nodes = self.rank_holders(site, key).into_iter().take(HOLDER_COUNT);
        nodes.map(|node| self.get_peer(node)).collect()
    }

    fn rank_holders<'a>(&self, site: &'a Site, key: StorageKey) -> Vec<&'a NodeEntry> {
        let mut nodes = site.get_holders(key);
        if let [owner, fallback, ..] = nodes[..]
            && self.is_avoided(&self.get_peer(owner))
            && let fallback = self.get_peer(fallback)
            && !fallback.is_slow()
            && !fallback.is_silent()
        {
            nodes.swap(0, 1);
        }
        nodes
    }

    /// Returns the first holder of `key` at `site` that is not silent.
    pub fn find_acting_holder(&self, site: &Site, key: StorageKey) -> Option<Arc<Peer>> {
        self.get_holders(site, key).into_iter().find(|peer| !peer.is_silent())
    }

    pub fn is_owner_down(&self, key: StorageKey) -> bool {
        self.get_peer(self.get_site().get_owner(key)).is_silent()
    }

    /// Returns the nodes that may hold content of `key`, the likeliest and nearest first. With
    /// `is_exhaustive`, every other node follows, and then those of lost sites that are not down.
    pub fn get_content_sources(&self, key: StorageKey, is_exhaustive: bool) -> Peers {
        let mut ranked = Vec::new();
        for site in self.get_source_sites() {
            let draining = site.nodes.iter().filter(|node| node.state == NodeState::Draining);
            // A fallback holder that lacks the content would cost a remote reader a round trip.
            let is_local = std::ptr::eq(site, self.get_site());
            let mut nodes =
                if is_local { self.rank_holders(site, key) } else { site.get_holders(key) };
            let unlikely = nodes.split_off(nodes.len().min(HOLDER_COUNT));
            nodes.extend(draining);
            let likely_count = nodes.len();
            nodes.extend(unlikely.into_iter().filter(|_| is_exhaustive));
            for (rank, node) in nodes.into_iter().enumerate() {
                let peer = self.get_peer(node);
                let order = (rank >= likely_count, peer.is_remote, rank, peer.get_round_trip());
                ranked.push((order, peer));
            }
        }
        ranked.sort_by_key(|(order, _)| *order);
        let lost_sites =
            self.get_other_sites().filter(|site| is_exhaustive && site.state == SiteState::Lost);
        let lost_peers = lost_sites.flat_map(|site| self.get_site_peers(site));
        let lost_peers = lost_peers.filter(|peer| peer.get_health() != Health::Down);
        ranked.into_iter().map(|(_, peer)| peer).chain(lost_peers).collect()
    }

    pub fn is_owner(&self, key: StorageKey) -> bool {
        self.get_site().get_owner(key).name == self.name
    }

    /// Returns whether this node may acknowledge content.
    pub fn accepts_content(&self) -> bool {
        self.get_site().find_node(&self.name).is_some_and(|node| node.state == NodeState::Active)
    }

    /// Returns a digest of what decides the owners of this site's content.
    pub fn compute_placement_digest(&self) -> u64 {
        let nodes = self.get_site().nodes.iter().filter(|node| node.state == NodeState::Active);
        let weights: Vec<_> = nodes.map(|node| (&node.name, node.capacity)).collect();
        let mut bytes = encode_value(&weights);
        self.get_site()
            .overrides
            .owners
            .iter()
            .for_each(|owner| bytes.extend(encode_value(&owner)));
        xxhash_rust::xxh3::xxh3_64(&bytes)
    }
}
