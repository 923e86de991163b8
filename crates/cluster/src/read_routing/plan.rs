//! Chooses the routes that even out a site's load. A moved key starts with an empty cache, so the
//! previous routes change only where a node is overloaded.

use std::collections::BTreeMap;

use deltastore_model::api::{ReadRoute, ReadRoutes};
use deltastore_model::{FilePath, Name, NodeEntry, Site, StorageKey};

use super::meter::{BUSY_RATE_MIN, NodeLoad, Rate};

/// A node with up to this load gives up nothing.
const LOAD_MAX: f64 = 1.15;
/// A key is divided until each share adds at most this to a node's load.
const SHARE_LOAD_MAX: f64 = 0.25;
const SHARE_COUNT_MAX: usize = 64;
/// A move that relieves its source by less is not worth a route.
const RELIEF_MIN: f64 = 0.01;
/// Moved reads cost this much more at their new node, which also fills its cache.
const MOVED_COST_FACTOR: f64 = 1.25;
/// A node has a load of 1 at this multiple of the mean bytes, which are far less even than the
/// costs, and whose moves take the most cache.
const BYTES_TOLERANCE: f64 = 1.4;
/// A node that seems slower spends its CPU time on work that has no cost, such as a scrub. Without
/// this bound, one with no reads would never get any.
const SPEED_MIN: f64 = 0.5;
const ROUTE_COUNT_MAX: usize = 1024;

/// The cost and the bytes of a `Rate`.
type Usage = [f64; 2];

fn add_usage(usage: Usage, added: Usage, factor: f64) -> Usage {
    [0, 1].map(|index| usage[index] + added[index] * factor)
}

fn sum_rates(rates: impl Iterator<Item = Rate>) -> Usage {
    rates.fold([0.0; 2], |sum, rate| add_usage(sum, [rate.cost as f64, rate.bytes as f64], 1.0))
}

/// Returns the larger of the two ratios.
fn compute_load(usage: Usage, capacity: Usage) -> f64 {
    (usage[0] / capacity[0]).max(usage[1] / capacity[1])
}

struct NodeUsage {
    usage: Usage,
    /// The usage at which this node has its share of the site's: a load of 1.
    capacity: Usage,
}

impl NodeUsage {
    /// Returns the load with `factor` times `added` more.
    fn compute_load(&self, added: Usage, factor: f64) -> f64 {
        compute_load(add_usage(self.usage, added, factor), self.capacity)
    }

    fn get_load(&self) -> f64 {
        compute_load(self.usage, self.capacity)
    }
}

/// The repeated reads of one key, divided equally among indexes of nodes.
struct KeyShares<'a> {
    key: StorageKey,
    path: &'a FilePath,
    usage: Usage,
    owner_index: usize,
    node_indexes: Vec<usize>,
}

impl KeyShares<'_> {
    fn get_share(&self) -> Usage {
        self.usage.map(|value| value / self.node_indexes.len() as f64)
    }
}

/// Returns the nodes without their reported keys, and the mean capacity. A node that needs more
/// CPU time than others for the same cost gets less capacity.
fn collect_nodes(loads: &[(&NodeEntry, &NodeLoad)]) -> (Vec<NodeUsage>, Usage) {
    let [cost, bytes] = sum_rates(loads.iter().map(|(_, load)| load.rate));
    let cpu_us_per_s: f64 = loads.iter().map(|(_, load)| load.cpu_us_per_s as f64).sum();
    let compute_speed = |(_, load): &(_, &NodeLoad)| match cpu_us_per_s {
        0.0 => 1.0,
        // The added terms bring the speed of a nearly idle node, which is unknown, near to 1.
        _ => {
            let expected_cost = cost * load.cpu_us_per_s as f64 / cpu_us_per_s;
            let speed = (load.rate.cost as f64 + BUSY_RATE_MIN) / (expected_cost + BUSY_RATE_MIN);
            speed.max(SPEED_MIN)
        }
    };
    let total_speed: f64 = loads.iter().map(compute_speed).sum();
    let node_count = loads.len() as f64;
    let byte_capacity = (BYTES_TOLERANCE * bytes / node_count).max(BUSY_RATE_MIN / 10.0);
    let create_node = |report: &(_, &NodeLoad)| {
        let key_usage = sum_rates(report.1.keys.iter().map(|key| key.rate));
        NodeUsage {
            usage: add_usage(sum_rates([report.1.rate].into_iter()), key_usage, -1.0),
            capacity: [cost * compute_speed(report) / total_speed, byte_capacity],
        }
    };
    (loads.iter().map(create_node).collect(), [cost / node_count, byte_capacity])
}

/// Returns the reported keys whose owners have reported, placed as in `previous`.
fn collect_keys<'a>(
    site: &Site,
    loads: &[(&NodeEntry, &'a NodeLoad)],
    previous: &ReadRoutes,
) -> Vec<KeyShares<'a>> {
    let find_index = |name: &Name| loads.iter().position(|(entry, _)| entry.name == *name);
    let previous: BTreeMap<_, _> =
        previous.routes.iter().map(|route| (route.storage_key, &route.nodes)).collect();
    let mut keys = BTreeMap::<StorageKey, KeyShares>::new();
    for load in loads.iter().flat_map(|(_, load)| &load.keys) {
        let (key, usage) = (load.key, sum_rates([load.rate].into_iter()));
        if let Some(shares) = keys.get_mut(&key) {
            shares.usage = add_usage(shares.usage, usage, 1.0);
        } else if let Some(owner_index) = find_index(&site.get_owner(key).name) {
            let node_indexes = match previous.get(&key) {
                Some(names) => {
                    names.iter().map(|name| find_index(name).unwrap_or(owner_index)).collect()
                }
                None => vec![owner_index],
            };
            keys.insert(key, KeyShares { key, path: &load.path, usage, owner_index, node_indexes });
        }
    }
    keys.into_values().collect()
}

/// Moves the shares that relieve node `source` most, until its load is at most 1.
fn unload_node(source: usize, nodes: &mut [NodeUsage], keys: &mut [KeyShares]) {
    let mut keys: Vec<_> =
        keys.iter_mut().filter(|shares| shares.node_indexes.contains(&source)).collect();
    let get_remaining_load =
        |shares: &KeyShares| nodes[source].compute_load(shares.get_share(), -1.0);
    keys.sort_by(|left, right| get_remaining_load(left).total_cmp(&get_remaining_load(right)));
    for shares in keys {
        let share = shares.get_share();
        for node_index in shares.node_indexes.iter_mut().filter(|index| **index == source) {
            let source_load = nodes[source].get_load();
            let relief = source_load - nodes[source].compute_load(share, -1.0);
            if source_load <= 1.0 || relief < RELIEF_MIN {
                break;
            }
            let get_load = |index: &usize| nodes[*index].compute_load(share, MOVED_COST_FACTOR);
            let compare_loads = |left: &_, right: &_| get_load(left).total_cmp(&get_load(right));
            // The owner needs no cache of another node's content.
            let target = Some(shares.owner_index)
                .filter(|owner_index| get_load(owner_index) <= 1.0)
                .or_else(|| (0..nodes.len()).min_by(compare_loads))
                .filter(|target| get_load(target) < source_load - relief / 2.0);
            if let Some(target) = target {
                nodes[source].usage = add_usage(nodes[source].usage, share, -1.0);
                nodes[target].usage = add_usage(nodes[target].usage, share, MOVED_COST_FACTOR);
                *node_index = target;
            }
        }
    }
}

/// Returns routes to the nodes of `loads`, which are active nodes of `site`.
pub(super) fn plan_routes(
    site: &Site,
    loads: &[(&NodeEntry, &NodeLoad)],
    previous: &ReadRoutes,
) -> ReadRoutes {
    let (mut nodes, mean_capacity) = collect_nodes(loads);
    let mut keys = collect_keys(site, loads, previous);
    for shares in &mut keys {
        // Repeating the list leaves every content at its node.
        while compute_load(shares.get_share(), mean_capacity) > SHARE_LOAD_MAX
            && shares.node_indexes.len() < SHARE_COUNT_MAX
        {
            shares.node_indexes.extend_from_within(..);
        }
        for &index in &shares.node_indexes {
            nodes[index].usage = add_usage(nodes[index].usage, shares.get_share(), 1.0);
        }
    }
    let mut sources = Vec::from_iter(0..nodes.len());
    sources.sort_by(|&left, &right| nodes[right].get_load().total_cmp(&nodes[left].get_load()));
    for source in sources {
        if nodes[source].usage[0] >= BUSY_RATE_MIN && nodes[source].get_load() > LOAD_MAX {
            unload_node(source, &mut nodes, &mut keys);
        }
    }
    keys.retain(|shares| shares.node_indexes.iter().any(|&index| index != shares.owner_index));
    let create_route = |shares: KeyShares| ReadRoute {
        storage_key: shares.key,
        path: shares.path.clone(),
        nodes: shares.node_indexes.iter().map(|&index| loads[index].0.name.clone()).collect(),
    };
    ReadRoutes { routes: keys.into_iter().take(ROUTE_COUNT_MAX).map(create_route).collect() }
}

#[cfg(test)]
mod tests {
    use deltastore_model::{ContentHash, NodeState};

    use super::super::meter::KeyLoad;
    use super::*;

    /// The rates of the tests are in this unit, so a node is busy from 100.
    const RATE_UNIT: u64 = BUSY_RATE_MIN as u64 / 100;

    fn create_rate(cost: u64) -> Rate {
        Rate { cost: cost * RATE_UNIT, bytes: 0 }
    }

    fn create_site(node_count: usize) -> Site {
        let create_node = |index| NodeEntry {
            name: format!("a{index}").into(),
            peer_address: String::new(),
            url: String::new(),
            capacity: 1,
            holds_catalog: true,
            state: NodeState::Active,
        };
        let mut site = Site::new("a".into(), (0..node_count).map(create_node).collect(), 1);
        (0..16).for_each(|slot| site.set_owner(slot, "a0".into()));
        site
    }

    /// `rates` has the name index and the other work of each reporting node. `key_rates` has the
    /// repeated reads of keys that `a0` owns, which the first node reports.
    fn plan_site(
        site: &Site,
        rates: &[(usize, u64)],
        key_rates: &[u64],
        previous: &ReadRoutes,
    ) -> ReadRoutes {
        let create_load = |&(_, rate): &(_, u64)| NodeLoad {
            rate: create_rate(rate),
            cpu_us_per_s: 0,
            keys: vec![],
        };
        let mut loads: Vec<_> = rates.iter().map(create_load).collect();
        for (slot, &rate) in (0..).zip(key_rates) {
            let (key, rate) = (StorageKey::create_slot_start(slot), create_rate(rate));
            loads[0].rate.cost += rate.cost;
            loads[0].keys.push(KeyLoad { key, path: FilePath::parse("depot/file").unwrap(), rate });
        }
        let entries = rates.iter().map(|&(index, _)| &site.nodes[index]);
        plan_routes(site, &Vec::from_iter(entries.zip(&loads)), previous)
    }

    /// Returns the number of the 256 first bytes of a hash that the first key routes to `name`.
    fn count_hashes(routes: &ReadRoutes, name: &str) -> usize {
        let find_node = |byte| routes.find_node(StorageKey::default(), ContentHash([byte; 32]));
        (0..=255).filter_map(find_node).filter(|node| ***node == *name).count()
    }

    #[test]
    fn site_that_is_even_or_has_a_low_load_gets_no_route() {
        let (site, none) = (create_site(3), ReadRoutes::default());
        assert_eq!(plan_site(&site, &[(0, 500), (1, 950), (2, 950)], &[100; 5], &none), none);
        assert_eq!(plan_site(&site, &[(0, 0), (1, 0), (2, 0)], &[90], &none), none);
        assert_eq!(plan_routes(&site, &[], &none), none);
    }

    #[test]
    fn keys_move_to_the_least_loaded_node_while_that_evens_the_load() {
        let (site, none) = (create_site(3), ReadRoutes::default());
        let plan = plan_site(&site, &[(0, 800), (1, 1000), (2, 700)], &[100; 5], &none);
        let nodes: Vec<_> = plan.routes.iter().map(|route| route.nodes.join(",")).collect();
        assert_eq!(nodes, ["a2"; 2]);
    }

    #[test]
    fn one_popular_key_is_divided_among_all_nodes() {
        let (site, none) = (create_site(3), ReadRoutes::default());
        let plan = plan_site(&site, &[(0, 0), (1, 0), (2, 0)], &[4000], &none);
        let counts = ["a0", "a1", "a2"].map(|name| count_hashes(&plan, name));
        assert!(counts.iter().all(|count| (64..=96).contains(count)), "{counts:?}");
    }

    #[test]
    fn node_that_needs_more_cpu_time_for_the_same_work_gives_up_reads() {
        let (site, path) = (create_site(2), FilePath::parse("depot/file").unwrap());
        let count_moved_hashes = |owner_cpu_us_per_s| {
            let (key, rate) = (StorageKey::default(), create_rate(1000));
            let keys = vec![KeyLoad { key, path: path.clone(), rate }];
            let owner = NodeLoad { rate, cpu_us_per_s: owner_cpu_us_per_s, keys };
            let other = NodeLoad { rate, cpu_us_per_s: 300_000, keys: Vec::new() };
            let loads = Vec::from_iter(site.nodes.iter().zip([&owner, &other]));
            count_hashes(&plan_routes(&site, &loads, &ReadRoutes::default()), "a1")
        };
        assert_eq!([150_000, 300_000].map(count_moved_hashes), [0, 0]);
        assert!((32..=96).contains(&count_moved_hashes(600_000)));
    }

    #[test]
    fn node_with_the_mean_cost_but_most_bytes_gives_up_a_part_of_its_large_file() {
        let (site, path) = (create_site(4), FilePath::parse("depot/file").unwrap());
        let key_rate = Rate { bytes: 100 * RATE_UNIT, ..create_rate(110) };
        let keys = vec![KeyLoad { key: StorageKey::default(), path, rate: key_rate }];
        let other = NodeLoad { rate: create_rate(1000), cpu_us_per_s: 0, keys: Vec::new() };
        let rate = Rate { bytes: key_rate.bytes, ..other.rate };
        let owner = NodeLoad { rate, cpu_us_per_s: 0, keys };
        let loads = Vec::from_iter(site.nodes.iter().zip([&owner, &other, &other, &other]));
        let plan = plan_routes(&site, &loads, &ReadRoutes::default());
        let counts = ["a0", "a1", "a2", "a3"].map(|name| count_hashes(&plan, name));
        assert!(counts.iter().all(|count| (48..=96).contains(count)), "{counts:?}");
    }

    #[test]
    fn routes_stay_until_their_key_is_unread_or_their_node_stops_reporting() {
        let (site, none) = (create_site(4), ReadRoutes::default());
        let rates = [(0, 0), (1, 0), (2, 0), (3, 0)];
        let first = plan_site(&site, &rates, &[4000], &none);
        assert!(count_hashes(&first, "a3") > 0, "{first:?}");
        assert_eq!(plan_site(&site, &rates, &[40], &first), first);
        assert_eq!(plan_site(&site, &rates, &[], &first), none);
        let without_a3 = plan_site(&site, &rates[..3], &[4000], &first);
        assert_eq!(count_hashes(&without_a3, "a3"), 0);
        assert!(count_hashes(&without_a3, "a2") >= count_hashes(&first, "a2"));
        assert_eq!(plan_site(&site, &rates[1..], &[4000], &first), none);
    }
}
