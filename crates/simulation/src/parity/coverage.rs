//! Checks during a run that the contents which the nodes report as covered can be decoded.
//!
//! It reads copies of the synced files, so each check also stands for a power loss at every node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use deltastore_model::api::StatusReply;
use deltastore_model::{Name, SiteState};
use deltastore_store::parity::{Member, Piece, xor_into};
use deltastore_store::{ContentStore, EncodingInfo};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use super::SiteCopy;
use crate::purges::ContentId;
use crate::verdict::{Checker, count_event, report_violation};
use crate::world::{POLL_INTERVAL, World};

/// The least time between two checks of a site.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

fn list_content_ids(store: &ContentStore) -> Vec<ContentId> {
    let contents = store.list_inventory(Default::default(), None, usize::MAX, &|_| true);
    contents.unwrap_or_default().into_iter().map(|(key, content)| (key, content.hash)).collect()
}

impl SiteCopy<'_> {
    /// Reads a current or a retained encoding, as a node does for a decoding.
    fn read_member(&self, Member { piece, checksum }: &Member) -> Option<Vec<u8>> {
        self.contents.get(&piece.node)?.iter().find_map(|store| {
            let bytes = store.read_encoding(&piece.encoding, piece.get_range(), Some(*checksum));
            Some(bytes.ok()??.into())
        })
    }

    fn can_decode_without(&self, lost_node: &Name, piece: &Piece) -> bool {
        let others = self.parity.iter().filter(|(node, _)| *node != lost_node);
        let stores = others.flat_map(|(_, stores)| stores);
        let mut stripes = stores.flat_map(|store| store.read_stripes(piece).unwrap_or_default());
        stripes.any(|(mut members, mut sum)| {
            let target = members.extract_if(.., |member| member.piece == *piece).next();
            if piece.node != *lost_node
                && target.iter().any(|item| self.read_member(item).is_some())
            {
                return true;
            }
            for member in &members {
                let bytes = self.read_member(member).filter(|_| member.piece.node != *lost_node);
                let Some(bytes) = bytes else { return false };
                xor_into(&mut sum, &bytes);
            }
            sum.truncate(piece.get_length() as usize);
            target.is_some_and(|target| target.checksum == xxh3_64(&sum))
        })
    }

    /// Returns whether the other nodes store or can decode an encoding of the content.
    fn survives_node_loss(&self, lost_node: &Name, id @ (key, hash): ContentId) -> bool {
        let others = self.contents.iter().filter(|(node, _)| **node != lost_node);
        let mut stores = others.flat_map(|(_, stores)| stores.iter());
        let can_decode = |(node, encoding): (Name, EncodingInfo)| {
            (0..encoding.count_pieces()).all(|index| {
                self.can_decode_without(lost_node, &Piece { node: node.clone(), encoding, index })
            })
        };
        let parity = self.parity.values().flatten();
        let pieces = parity.flat_map(|store| store.list_durable_pieces(&[id]).unwrap_or_default());
        let mut first_pieces = pieces.filter(|piece| piece.index == 0);
        first_pieces.any(|piece| can_decode((piece.node, piece.encoding)))
            || stores.any(|store| matches!(store.get_info(key, hash), Ok(Some(_))))
    }
}

#[derive(Default)]
struct SiteCheck {
    /// When a check first found each content that the last check found.
    store_times: BTreeMap<ContentId, Instant>,
    /// Those of `store_times` that a check has decoded.
    decoded_ids: BTreeSet<ContentId>,
    /// Each node's crash count and epoch at the last check.
    restarts: Vec<[u64; 2]>,
    /// The counters that handoffs, recompressions and inserts change, at the last check.
    counters: Vec<[u64; 3]>,
    check_time: Option<Instant>,
}

/// Returns the time up to which all of `statuses` report their site's contents as covered.
fn compute_covered_time(statuses: &[StatusReply]) -> Option<Instant> {
    let knows_other_purges = |status: &StatusReply| status.purged_count != statuses[0].purged_count;
    if statuses.iter().any(|status| status.has_parity_gap || knows_other_purges(status)) {
        return None;
    }
    // Before the first complete update, and after a loss, the lag is the uptime.
    let get_lag =
        |status: &StatusReply| status.parity_lag_ms.filter(|&lag| lag != status.uptime_ms);
    let lag_ms = statuses.iter().map(get_lag).collect::<Option<Vec<_>>>()?.into_iter().max()?;
    Instant::now().checked_sub(Duration::from_millis(lag_ms + 1))
}

impl World {
    /// Never ends. It checks a site after each crash, handoff, recompression or insert there.
    pub async fn check_coverage(&self) {
        let (mut sites, mut fault_time) = (BTreeMap::<Name, SiteCheck>::new(), Instant::now());
        let mut previous_count = 0;
        loop {
            sleep(POLL_INTERVAL).await;
            // A node that has lost data cannot know that, and stripes follow only at their next update.
            let fault_count = self.disk_fault_count.load(Ordering::Relaxed);
            if std::mem::replace(&mut previous_count, fault_count) != fault_count
                || fault_count % 2 == 1
            {
                fault_time = Instant::now();
            }
            for site in self.list_sites(|state| state == SiteState::Active) {
                self.check_site_coverage(&site, sites.entry(site.clone()).or_default(), fault_time);
            }
        }
    }

    /// Returns whether the synced files of `site` give each of its contents after the loss of any one node.
    pub fn survives_any_node_loss(&self, site: &str) -> bool {
        let machines = self.list_site_machines(site);
        let stores = Vec::from_iter(machines.iter().map(|machine| machine.open_durable_contents()));
        let names = machines.iter().map(|machine| &machine.name);
        let contents = &names.zip(stores.iter().map(Vec::as_slice)).collect();
        let parity =
            machines.iter().map(|machine| (machine.name.clone(), machine.open_durable_parity()));
        let copy = SiteCopy { contents, parity: parity.collect() };
        contents.iter().all(|(node, stores)| {
            stores.iter().flat_map(list_content_ids).all(|id| copy.survives_node_loss(node, id))
        })
    }

    fn check_site_coverage(&self, site: &str, state: &mut SiteCheck, fault_time: Instant) {
        let machines = self.list_site_machines(site);
        let statuses = machines.iter().map(|machine| machine.get_status());
        let Some(statuses) = statuses.collect::<Option<Vec<_>>>() else { return };
        if statuses.iter().any(|status| status.parity_lag_ms.is_none())
            || state.check_time.is_some_and(|time| time.elapsed() < CHECK_INTERVAL)
        {
            return;
        }
        let covered_time = compute_covered_time(&statuses).filter(|&time| time > fault_time);
        let pairs = machines.iter().zip(&statuses);
        let restarts =
            pairs.map(|(machine, status)| [machine.disk.get_crash_count(), status.epoch]);
        let restarts = Vec::from_iter(restarts);
        let counters =
            Vec::from_iter(statuses.iter().map(|status| {
                [status.handoff_count, status.rewritten_bytes, status.content_bytes]
            }));
        let has_new_claim =
            state.decoded_ids.len() < state.store_times.len() && covered_time > state.check_time;
        if restarts == state.restarts && counters == state.counters && !has_new_claim {
            return;
        }
        let stores = Vec::from_iter(machines.iter().map(|machine| machine.open_durable_contents()));
        let names = machines.iter().map(|machine| &machine.name);
        let contents = &names.zip(stores.iter().map(Vec::as_slice)).collect();
        let parity = machines.iter().filter(|_| covered_time.is_some());
        let parity = parity.map(|machine| (machine.name.clone(), machine.open_durable_parity()));
        let copy = SiteCopy { contents, parity: parity.collect() };
        let mut store_times = BTreeMap::new();
        for (node, stores) in contents {
            for id @ (_, hash) in stores.iter().flat_map(list_content_ids) {
                let time = state.store_times.get(&id).copied().unwrap_or(Instant::now());
                store_times.insert(id, time);
                if covered_time <= Some(time) {
                    continue;
                }
                state.decoded_ids.insert(id);
                count_event("covered contents decoded");
                if !copy.survives_node_loss(node, id) {
                    let message = format!("covered hash={hash} of node={node} does not decode");
                    return report_violation(Checker::Parity, message);
                }
            }
        }
        state.decoded_ids.retain(|id| store_times.contains_key(id));
        (state.store_times, state.restarts, state.counters) = (store_times, restarts, counters);
        state.check_time = Some(Instant::now());
    }
}
