//! The fault that only parity survives, and the checks of parity on copies of the disks.

mod coverage;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deltastore_model::{Name, Site, SiteState, Version};
use deltastore_runtime::MemoryDisk;
use deltastore_store::ContentStore;
use deltastore_store::parity::{ParityOptions, ParityStore, Piece};
use tokio::time::{Instant, sleep};

use crate::inspection::{Problem, copy_disk};
use crate::purges::{ContentId, get_content_id};
use crate::random::{draw_bool, draw_item, draw_ms};
use crate::verdict::{Checker, count_event};
use crate::world::{Machine, World};

const NODE_COUNT_MIN: usize = 3;

impl Machine {
    pub(crate) fn list_mounted_disks(&self) -> Vec<MemoryDisk> {
        let volumes = self.list_volumes().into_iter().filter(|volume| volume.is_mounted());
        volumes.map(|volume| volume.disk.clone()).chain([self.disk.clone()]).collect()
    }

    fn open_durable_parity(&self) -> Vec<ParityStore> {
        let options = ParityOptions {
            index_cache_bytes: 1 << 18,
            memtable_bytes: 1 << 20,
            segment_bytes: 1 << 20,
        };
        let open = |disk: &MemoryDisk| ParityStore::new(copy_disk(disk).mount(), options);
        self.list_mounted_disks().iter().map(open).collect()
    }

    /// Returns whether a record of parity, live or not, names the content. Each names all of its members.
    pub fn has_parity_of(&self, (key, hash): ContentId) -> bool {
        let pattern = [&key.0[..], &hash.0].concat();
        let mut files = self.list_mounted_disks().into_iter().flat_map(|disk| disk.take_snapshot());
        files.any(|(name, bytes)| {
            name.starts_with("parity-")
                && name.ends_with(".log")
                && bytes.windows(pattern.len()).any(|window| window == pattern)
        })
    }
}

/// The durable stores of the nodes of one site.
struct SiteCopy<'a> {
    contents: &'a BTreeMap<&'a Name, &'a [ContentStore]>,
    parity: BTreeMap<Name, Vec<ParityStore>>,
}

impl SiteCopy<'_> {
    fn read_piece(&self, piece: &Piece) -> Option<Vec<u8>> {
        self.contents.get(&piece.node)?.iter().find_map(|store| {
            let (key, hash) = piece.encoding.get_id();
            store.describe_encoding(key, hash).ok()?.filter(|stored| *stored == piece.encoding)?;
            Some(store.read_encoding(&piece.encoding, piece.get_range(), None).ok()??.into())
        })
    }

    /// Returns whether the XOR of what the other nodes store gives `piece`.
    fn can_decode(&self, piece: &Piece) -> bool {
        let others = self.parity.iter().filter(|(node, _)| **node != piece.node);
        let stripes = others
            .flat_map(|(_, stores)| stores)
            .flat_map(|store| store.read_stripes(piece).unwrap_or_default());
        stripes.into_iter().any(|(members, mut sum)| {
            for member in members.iter().filter(|member| self.read_piece(&member.piece).is_none()) {
                tracing::info!("a stripe has a member that no node stores: {member:?}");
            }
            let nodes = BTreeSet::from_iter(members.iter().map(|member| &member.piece.node));
            let add_member = |piece| {
                let bytes = self.read_piece(piece).filter(|bytes| bytes.len() <= sum.len());
                bytes
                    .map(|bytes| sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte))
                    .is_some()
            };
            nodes.len() == members.len()
                && members.iter().map(|member| &member.piece).all(add_member)
                && sum.iter().all(|&byte| byte == 0)
        })
    }

    /// Returns whether one of the encodings that `node` has of a content can be decoded without it.
    fn is_covered(&self, node: &Name, (key, hash): ContentId) -> bool {
        let stores = self.contents[node].iter();
        stores.filter_map(|store| store.describe_encoding(key, hash).ok()?).any(|encoding| {
            let mut indexes = 0..encoding.count_pieces();
            indexes.all(|index| self.can_decode(&Piece { node: node.clone(), encoding, index }))
        })
    }

    /// Returns a node of which more bytes are covered than it stores.
    fn find_stale_node(&self) -> Option<Name> {
        let mut covered = BTreeMap::<Name, u64>::new();
        for store in self.parity.values().flatten() {
            for node in store.list_nodes().unwrap_or_default() {
                let slots = store.summarize_slots(&node).unwrap_or_default();
                *covered.entry(node).or_default() +=
                    slots.iter().map(|slot| slot.1.stored_bytes).sum::<u64>();
            }
        }
        let sum_stored = |node: &Name| -> u64 {
            self.contents
                .get(node)
                .into_iter()
                .copied()
                .flatten()
                .map(ContentStore::get_content_bytes)
                .sum()
        };
        covered
            .into_iter()
            .find(|(node, byte_count)| *byte_count > sum_stored(node))
            .map(|(node, _)| node)
    }
}

impl World {
    /// Returns whether every content of `site` is to get parity. A nearly full disk takes none.
    fn expects_parity(&self, site: &str) -> bool {
        let machines = self.list_site_machines(site);
        let mut disks = machines.iter().flat_map(|machine| machine.list_mounted_disks());
        machines.len() >= NODE_COUNT_MIN && disks.all(|disk| disk.get_capacity().is_none())
    }

    /// Waits until the nodes report that their parity covers all that is stored now.
    pub async fn wait_until_covered(&self) {
        let start_time = Instant::now();
        self.wait_until_clear(|| {
            let mut sites = self.list_sites(|state| state == SiteState::Active);
            sites.retain(|site| self.expects_parity(site));
            let mut machines = sites.iter().flat_map(|site| self.list_site_machines(site));
            machines.find_map(|machine| {
                let status = machine.get_status();
                let is_covered = status.is_some_and(|status| {
                    // Before the first complete update, the lag is the uptime.
                    let lag = Duration::from_millis(status.parity_lag_ms.unwrap_or(0));
                    lag < start_time.elapsed() && status.parity_lag_ms != Some(status.uptime_ms)
                });
                (!is_covered).then(|| format!("the parity of node={} lags", machine.name))
            })
        })
        .await;
    }

    /// Erases a random node of each active site at once, if all of them have parity. One site may lose all.
    async fn erase_node_at_every_site(&self) {
        let sites = self.list_sites(|state| state == SiteState::Active);
        if !sites.iter().all(|site| self.expects_parity(site)) {
            return;
        }
        count_event("nodes erased at every site at once");
        self.mark_disk_fault();
        let erased_site = draw_bool(0.3).then(|| draw_item(&sites));
        for site in &sites {
            let machines = self.list_site_machines(site);
            match erased_site.as_ref() == Some(site) {
                true => machines.iter().for_each(|machine| machine.replace_disk()),
                false => draw_item(&machines).replace_disk(),
            }
        }
        self.wait_until_settled().await;
        self.mark_disk_fault();
    }

    /// Like `erase_node_at_every_site`, once the nodes report that it is safe. Recompression goes on.
    pub(crate) async fn erase_covered_nodes(&self) {
        // Anti-entropy may still bring a record, and so a content, that no node knows to be missing.
        self.check_final_state().await;
        self.wait_until_covered().await;
        sleep(draw_ms(0..draw_item(&[1, 40_000]))).await;
        self.erase_node_at_every_site().await;
    }

    /// Checks that the parity of `site` decodes the owners' copies of `versions`, and has nothing else.
    pub(crate) fn check_parity(
        &self,
        site: &Site,
        contents: &BTreeMap<&Name, &[ContentStore]>,
        versions: &[&Version],
    ) -> Result<(), Problem> {
        if !self.expects_parity(&site.name) {
            return Ok(());
        }
        count_event("parity checks");
        let machines = self.list_site_machines(&site.name);
        let parity =
            machines.iter().map(|machine| (machine.name.clone(), machine.open_durable_parity()));
        let copy = SiteCopy { contents, parity: parity.collect() };
        for id @ (key, hash) in
            BTreeSet::from_iter(versions.iter().filter_map(|version| get_content_id(version)))
        {
            let owner = &site.get_owner(key).name;
            if !copy.is_covered(owner, id) {
                return Err((
                    Checker::Parity,
                    format!("no parity decodes hash={hash} of node={owner}"),
                ));
            }
        }
        match copy.find_stale_node() {
            Some(node) => {
                Err((Checker::Parity, format!("parity covers more than node={node} stores")))
            }
            None => Ok(()),
        }
    }
}
