//! The choice of nodes for a request, from the layout of the client's site.

mod layout_file;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltastore_model::api::LayoutReply;
use deltastore_model::{Layout, Name, NodeEntry, NodeState, Site, StorageKey};

pub(crate) use self::layout_file::{LayoutFile, StoredLayout, SuspectFile};
use crate::endpoint::Endpoint;
use crate::transport::{POOL_IDLE_TIMEOUT, check_url};
use crate::{Error, Result};

/// Any node serves any request, so an old layout only costs a hop.
const LAYOUT_LIFETIME: Duration = Duration::from_secs(60);

/// What a request needs, and so which nodes serve it without forwarding.
#[derive(Clone, Copy)]
pub(crate) enum Route<'a> {
    Any,
    /// The catalog replicas of this depot.
    Catalog(&'a str),
    /// The owner of this key, then its fallback holders.
    Content(StorageKey),
    /// Like `Content`, for the start of a download, which a fallback holder may serve from its spare copy.
    FirstChunk(StorageKey),
    /// Like `FirstChunk`, but a node that has just replied comes first.
    OpenConnection(StorageKey),
    /// The node that caches the range with this index of a popular content. All clients choose the
    /// same, so the site rebuilds each range once and every node serves a share.
    SharedRange(StorageKey, usize),
}

impl Route<'_> {
    /// Returns whether the second node mostly serves a request without the first.
    pub fn has_equivalent_nodes(self) -> bool {
        !matches!(self, Self::Content(_) | Self::SharedRange(..))
    }
}

/// The nodes that a client knows.
pub(crate) struct Topology {
    /// The configured URLs.
    seeds: Vec<Arc<Endpoint>>,
    site: Option<Site>,
    /// One for each node of `site`; `None` if the node is dead or its URL is unsafe.
    endpoints: Vec<Option<Arc<Endpoint>>>,
    /// Spreads the clients over equivalent nodes.
    pub rotation: usize,
    expiry_time: Instant,
    /// See `Endpoint::new`.
    layout_file: Option<Arc<LayoutFile>>,
}

impl Topology {
    pub fn new(urls: &[String], layout_file: Option<Arc<LayoutFile>>) -> Result<Self> {
        if urls.is_empty() {
            return Err(Error::InvalidOptions("the list of URLs is empty; name a node".into()));
        }
        let seeds = urls
            .iter()
            .map(|url| check_url(url).map(|url| Endpoint::new(url, layout_file.as_deref())));
        Ok(Self {
            seeds: seeds.collect::<Result<_>>()?,
            site: None,
            endpoints: Vec::new(),
            rotation: rand::random::<u16>().into(),
            expiry_time: Instant::now(),
            layout_file,
        })
    }

    pub fn has_layout(&self) -> bool {
        self.site.is_some()
    }

    pub fn is_expired(&self) -> bool {
        Instant::now() >= self.expiry_time
    }

    /// Returns whether a configured URL is no node, but a proxy or a load balancer.
    pub fn has_balancer(&self) -> bool {
        let is_node = |seed| self.endpoints.iter().flatten().any(|node| Arc::ptr_eq(node, seed));
        !self.seeds.iter().all(is_node)
    }

    /// Returns the topology of `reply`, which was received `age` ago. It keeps what is known of each
    /// node's liveness.
    pub fn with_layout(&self, reply: LayoutReply, age: Duration) -> Result<Self> {
        let refuse = |problem: String| Error::InvalidReply(format!("invalid layout: {problem}"));
        reply.layout.validate().map_err(|error| refuse(error.message))?;
        let site = reply.layout.sites.into_iter().find(|site| site.name == reply.site);
        let site = site.ok_or_else(|| refuse(format!("site={} is missing", reply.site)))?;
        let create_endpoint = |node: &NodeEntry| {
            let url = check_url(&node.url).ok().filter(|_| node.state != NodeState::Dead)?;
            let mut known = self.seeds.iter().chain(self.endpoints.iter().flatten());
            let endpoint = known.find(|endpoint| endpoint.url == url).cloned();
            Some(endpoint.unwrap_or_else(|| Endpoint::new(url, self.layout_file.as_deref())))
        };
        Ok(Self {
            seeds: self.seeds.clone(),
            endpoints: site.nodes.iter().map(create_endpoint).collect(),
            site: Some(site),
            rotation: self.rotation,
            expiry_time: Instant::now() + LAYOUT_LIFETIME.saturating_sub(age),
            layout_file: self.layout_file.clone(),
        })
    }

    pub fn get_endpoints_by_name(&self) -> BTreeMap<Name, Arc<Endpoint>> {
        let nodes = self.site.iter().flat_map(|site| &site.nodes).zip(&self.endpoints);
        nodes.filter_map(|(node, endpoint)| Some((node.name.clone(), endpoint.clone()?))).collect()
    }

    /// Returns the seeds' URLs, then those of the site's other nodes.
    pub fn list_urls(&self) -> Vec<String> {
        let is_seed = |endpoint| self.seeds.iter().any(|seed| Arc::ptr_eq(seed, endpoint));
        let others = self.endpoints.iter().flatten().filter(|endpoint| !is_seed(endpoint));
        self.seeds.iter().chain(others).map(|endpoint| endpoint.url.clone()).collect()
    }

    /// Returns a number that is equal for keys with one owner.
    pub fn get_owner_index(&self, key: StorageKey) -> usize {
        let site = self.site.as_ref();
        site.and_then(|site| site.nodes.element_offset(site.get_owner(key))).unwrap_or(0)
    }

    /// Returns every known node, the best for `route` first. A slow node follows its equivalents.
    pub fn rank_endpoints(&self, route: Route<'_>) -> Vec<Arc<Endpoint>> {
        let Some(site) = &self.site else { return self.seeds.clone() };
        let rotate = |mut nodes: Vec<_>, rotation: usize| {
            let start = rotation % nodes.len().max(1);
            nodes.rotate_left(start);
            nodes
        };
        let preferred = match route {
            Route::Any => Vec::new(),
            Route::Catalog(depot) => rotate(
                site.get_replicas(Layout::compute_partition(depot, site.replicas.len())),
                self.rotation,
            ),
            Route::Content(key) | Route::FirstChunk(key) | Route::OpenConnection(key) => {
                site.get_holders(key)
            }
            Route::SharedRange(key, index) => rotate(site.get_holders(key), index),
        };
        let is_slow = |node: &&NodeEntry| {
            let index = site.nodes.element_offset(node);
            index
                .and_then(|index| self.endpoints[index].as_ref())
                .is_some_and(|node| node.is_slow())
        };
        let groups = [preferred, rotate(site.nodes.iter().collect(), self.rotation)];
        let nodes = groups.into_iter().flat_map(|mut nodes| {
            nodes.sort_by_cached_key(is_slow);
            nodes
        });
        let mut is_ranked = vec![false; site.nodes.len()];
        let mut ranked: Vec<Arc<Endpoint>> = nodes
            .filter_map(|node| site.nodes.element_offset(node))
            .filter(|&index| !std::mem::replace(&mut is_ranked[index], true))
            .filter_map(|index| self.endpoints[index].clone())
            .collect();
        let is_connected =
            |node: &Arc<Endpoint>| node.has_replied_within(POOL_IDLE_TIMEOUT) && !node.is_slow();
        if matches!(route, Route::OpenConnection(_))
            && let Some(index) = ranked.iter().position(is_connected)
        {
            ranked[..=index].rotate_right(1);
        }
        // A seed that is no node is a load balancer, which may be the only reachable address.
        let mut balancers = self.seeds.clone();
        balancers.retain(|seed| !ranked.iter().any(|endpoint| Arc::ptr_eq(endpoint, seed)));
        let (live, other): (Vec<_>, Vec<_>) =
            balancers.into_iter().partition(|seed| seed.has_replied_within(Duration::MAX));
        let second_index = ranked.len().min(1);
        ranked.splice(second_index..second_index, live);
        ranked.extend(other);
        ranked
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_site(name: &str) -> Site {
        let create_node = |index| NodeEntry {
            name: format!("{name}{index}").into(),
            peer_address: format!("{name}{index}.test:1"),
            url: format!("https://{name}{index}.test"),
            capacity: 1,
            holds_catalog: true,
            state: NodeState::Active,
        };
        Site::new(name.into(), (0..5).map(create_node).collect(), 16)
    }

    #[test]
    fn holders_and_replicas_come_first_and_every_node_once() {
        let layout = Layout::new(vec![create_site("a"), create_site("b")]).unwrap();
        let (site, partition) = (layout.sites[1].clone(), layout.get_partition("assets"));
        let seeds = Topology::new(&["https://b1.test/".into(), "https://proxy.test".into()], None);
        let reply = LayoutReply { name: "b1".into(), site: "b".into(), layout };
        let topology = seeds.unwrap().with_layout(reply, Duration::ZERO).unwrap();
        let rank_urls = |route| -> Vec<String> {
            topology.rank_endpoints(route).iter().map(|endpoint| endpoint.url.clone()).collect()
        };
        let key = StorageKey([7; 8]);
        let holders = site.get_holders(key).into_iter().map(|node| node.url.clone());
        let expected: Vec<String> = holders.chain(["https://proxy.test".into()]).collect();
        assert_eq!(rank_urls(Route::Content(key)), expected);
        let first_urls = (0..5).map(|index| rank_urls(Route::SharedRange(key, index)).remove(0));
        assert_eq!(first_urls.collect::<Vec<_>>(), expected[..5]);
        let urls = rank_urls(Route::Catalog("assets"));
        assert_eq!(urls.len(), 6);
        assert!(site.get_replicas(partition).iter().all(|node| urls[..3].contains(&node.url)));
        topology.seeds[1].record_reply(true);
        assert_eq!(rank_urls(Route::Content(key))[..2], [&expected[0], "https://proxy.test"]);
        topology.rank_endpoints(Route::Content(key))[3].record_reply(true);
        assert_eq!(rank_urls(Route::OpenConnection(key))[0], expected[2]);
    }

    #[test]
    fn slow_node_follows_the_other_holders_and_replicas() {
        let layout = Layout::new(vec![create_site("a"), create_site("b")]).unwrap();
        let key = StorageKey([7; 8]);
        for (route, count) in [(Route::OpenConnection(key), 5), (Route::Catalog("assets"), 3)] {
            let seeds = Topology::new(&["https://b1.test".into()], None).unwrap();
            let reply = LayoutReply { name: "b1".into(), site: "b".into(), layout: layout.clone() };
            let topology = seeds.with_layout(reply, Duration::ZERO).unwrap();
            let rank_urls = || {
                Vec::from_iter(topology.rank_endpoints(route).iter().map(|node| node.url.clone()))
            };
            let mut expected = rank_urls();
            let first = topology.rank_endpoints(route).remove(0);
            first.record_reply(true);
            first.record_slowness();
            expected[..count].rotate_left(1);
            assert_eq!(rank_urls(), expected);
        }
    }
}
