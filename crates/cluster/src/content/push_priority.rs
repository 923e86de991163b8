//! A save waits for one other site, and its pushes to all of them may share one link. So one is the
//! *primary* push, and the others use only what all primary pushes of the node leave of their window.
//! See `journal/decisions/one-site-first.md` and `save-stages.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{Name, StorageKey};
use parking_lot::Mutex;

use crate::executor::{Gauge, GaugeGuard};
use crate::rpc::{Health, Peer, View};

/// What a push keeps in flight however busy the primary pushes are, so that its receiver sees progress.
const SECONDARY_WINDOW_MIN: usize = 2;
/// What each primary chunk takes of the window of another push that is starting. With 1, that one would
/// send as much as its primary until the window is full, which is a third of a file of 20 MB.
const START_YIELD_FACTOR: usize = 8;
/// The estimate of a site's rate is the highest recent sample, and decays by this for each sample.
const RATE_DECAY: f64 = 0.98;
/// Sites whose round trips differ by less are equally near, so that all nodes of a site choose alike.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(20);

/// A holder at another site.
pub(super) struct PushTarget {
    pub site: Name,
    pub peer: Arc<Peer>,
    pub is_primary: bool,
}

#[derive(Default)]
pub(super) struct PushPriorities {
    /// The chunks of primary pushes that are in flight, by their receiver.
    chunk_counts: Mutex<BTreeMap<Name, (Arc<Peer>, Gauge)>>,
    /// In chunks per second, by site.
    rates: Mutex<BTreeMap<Name, f64>>,
}

impl PushPriorities {
    /// Returns the holder of `key` at each other site. The primary is a healthy owner, at a site that has
    /// at least half the best rate, and among those the nearest.
    pub fn list_targets(&self, view: &View, key: StorageKey) -> Vec<PushTarget> {
        let mut sites = Vec::from_iter(view.get_other_active_sites());
        // Among equals, each site prefers the one that follows it.
        sites.sort_by_key(|site| (site.name < view.get_site().name, &site.name));
        let (mut targets, mut candidates) = (Vec::new(), Vec::new());
        for site in sites {
            let Some(peer) = view.find_acting_holder(site, key) else { continue };
            if peer.get_health() == Health::Healthy && peer.name == site.get_owner(key).name {
                let rate = self.rates.lock().get(&site.name).copied();
                candidates.push((targets.len(), rate, peer.get_round_trip()));
            }
            targets.push(PushTarget { site: site.name.clone(), peer, is_primary: false });
        }
        let rate_max = candidates.iter().filter_map(|&(_, rate, _)| rate).fold(0.0, f64::max);
        candidates.retain(|(_, rate, _)| rate.is_none_or(|rate| 2.0 * rate >= rate_max));
        let nearest = candidates.iter().map(|&(.., round_trip)| round_trip).min();
        let round_trip_max = nearest.unwrap_or_default() + ROUND_TRIP_TOLERANCE;
        match candidates.iter().find(|&&(.., round_trip)| round_trip <= round_trip_max) {
            Some(&(index, ..)) => targets[index].is_primary = true,
            None => targets.iter_mut().for_each(|target| target.is_primary = true),
        }
        targets
    }

    /// Counts a chunk to `target` until the result is dropped.
    pub fn begin_chunk(&self, target: &PushTarget) -> Option<GaugeGuard> {
        (target.is_primary && target.peer.is_remote).then(|| {
            let (mut counts, peer) = (self.chunk_counts.lock(), &target.peer);
            let create_entry = || (peer.clone(), Gauge::default());
            let (known_peer, count) = counts.entry(peer.name.clone()).or_insert_with(create_entry);
            *known_peer = peer.clone();
            count.add_value(1)
        })
    }

    /// Returns how much of `window` a push to `target` may use. Chunks to a silent peer take no share.
    pub fn limit_window(&self, target: &PushTarget, window: usize, is_starting: bool) -> usize {
        if target.is_primary {
            return window;
        }
        let counts = self.chunk_counts.lock();
        let moving = counts.values().filter(|(peer, _)| peer.get_health() == Health::Healthy);
        let primary_count: u64 = moving.map(|(_, count)| count.get_sum()).sum();
        let factor = if is_starting { START_YIELD_FACTOR } else { 1 };
        window.saturating_sub(factor * primary_count as usize).max(SECONDARY_WINDOW_MIN)
    }

    /// Returns the chunks that `target` has lately taken in one round trip if it is primary, or else 0.
    pub fn estimate_window(&self, target: &PushTarget) -> usize {
        let rate = self.rates.lock().get(&target.site).copied();
        let rate = rate.filter(|_| target.is_primary).unwrap_or(0.0);
        (rate * target.peer.get_round_trip().as_secs_f64()).ceil() as usize
    }

    /// Notes that a chunk took `latency` while a full `window` of its push was in flight.
    pub fn record_rate(&self, target: &PushTarget, window: usize, latency: Duration) {
        let counts = self.chunk_counts.lock();
        let primary_count = counts.get(&target.peer.name).map_or(0, |(_, count)| count.get_sum());
        let sample = primary_count.max(window as u64) as f64 / latency.as_secs_f64().max(1e-3);
        let mut rates = self.rates.lock();
        let rate = rates.entry(target.site.clone()).or_default();
        *rate = sample.max(*rate * RATE_DECAY);
    }
}
