//! What a node reports about itself and about the cluster.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use deltastore_model::api::{DiskState, Readiness, StatusReply, convert_time};
use deltastore_model::{Error, Name, Result, SiteState};
use deltastore_store::{Catalog, ContentStatistics};
use derive_new::new;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::audit::Audit;
use crate::depot_log::DepotLog;
use crate::disks::ContentDisks;
use crate::parity::{ParityRebuild, ParityStores};
use crate::purge::{Eraser, UnnamedContents};
use crate::purged_contents::PurgedContents;
use crate::repair::{DamageRepair, Follower, Handoff, LostContents, MissingContents};
use crate::replica::Replica;
use crate::replication::Replicator;
use crate::rpc::{Health, Outcome, Ping, Request, Rpc, View};
use crate::save::SaveCoordinator;
use crate::storage::Storage;

const SITE_PROBE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetStatus;

impl Request for GetStatus {
    type Handler = StatusReporter;
    type Reply = StatusReply;
    const IS_HISTORY_NEUTRAL: bool = true;

    async fn serve(self, reporter: &Arc<StatusReporter>, _: &Arc<View>) -> Outcome<StatusReply> {
        Ok(reporter.get_status())
    }
}

/// Collects the counters of the other components.
#[derive(new)]
#[allow(clippy::too_many_arguments)]
pub(crate) struct StatusReporter {
    rpc: Arc<Rpc>,
    catalog: Arc<Storage<Catalog>>,
    store: Arc<ContentDisks>,
    missing: Arc<MissingContents>,
    lost: Arc<LostContents>,
    replica: Arc<Replica>,
    audit: Arc<Audit>,
    replicator: Arc<Replicator>,
    depot_log: Arc<DepotLog>,
    follower: Arc<Follower>,
    handoff: Arc<Handoff>,
    damage: Arc<DamageRepair>,
    coordinator: Arc<SaveCoordinator>,
    purged: Arc<PurgedContents>,
    eraser: Arc<Eraser>,
    unnamed: Arc<UnnamedContents>,
    parity: Arc<ParityStores>,
    parity_rebuild: Arc<ParityRebuild>,
    #[new(value = "Instant::now()")]
    start_time: Instant,
}

fn list_unreachable_sites(view: &View) -> Vec<Name> {
    let sites = view.get_other_active_sites().filter(|site| {
        view.get_site_peers(site).iter().all(|peer| peer.get_health() == Health::Down)
    });
    sites.map(|site| site.name.clone()).collect()
}

impl StatusReporter {
    pub fn get_status(&self) -> StatusReply {
        let (view, unready_count) = {
            let state = self.replica.read_state();
            (state.view.clone(), state.get_unready_partitions().len() as u64)
        };
        let is_abandoned = self.rpc.history.is_abandoned();
        let split_site = self.rpc.history.find_split_site();
        let is_ready = unready_count == 0
            && !is_abandoned
            && split_site.is_none()
            && view.get_site().state != SiteState::Lost;
        // A disk is reported as failed only together with the audit that follows.
        let disks = self.store.list_statuses();
        let has_leaving_disk = self.store.has_leaving_directory();
        // Damage is read before the audit that its dismissal requests.
        let (set, missing) = (self.store.get_set(), &self.missing);
        let statistics: ContentStatistics =
            set.disks.iter().map(|disk| disk.store.get_statistics()).sum();
        // A joining site may hold the only copy of a version. The audit follows once it is active.
        let awaits_site = view.layout.sites.iter().any(|site| site.state == SiteState::Joining);
        // The checks are read before the queues that they fill.
        let was_audit_pending = self.audit.is_pending();
        // One site alone cannot confirm a purge.
        let awaits_purges = !self.purged.is_settled() && view.get_active_sites().count() > 1;
        // A full replica fetches no records, so it does not know how many it lacks.
        let check_count = u64::from(awaits_site)
            + u64::from(self.catalog.check_reserve().is_err())
            + u64::from(self.follower.is_behind(&view))
            + u64::from(awaits_purges)
            + u64::from(has_leaving_disk)
            + u64::from(is_abandoned);
        let erased_count = self.eraser.get_erased_count() as u64;
        let purged_count = self.purged.get_durable_count() as u64;
        let missing_count = missing.get_length() as u64;
        let damaged_count = statistics.damaged_count + self.damage.count_needed_dismissed();
        let scrub_times_us =
            set.disks.iter().map(|disk| disk.last_scrub_time_us.load(Ordering::Relaxed));
        let last_scrub_time_us = scrub_times_us.min().unwrap_or(0);
        let (numbering, loss) = (self.depot_log.get_status(), self.lost.get_summary());
        let content_disks = if disks.len() > 1 { &disks[1..] } else { &disks[..] };
        let has_state = |state| content_disks.iter().any(|disk| disk.state == state);
        let uptime = self.start_time.elapsed();
        StatusReply {
            name: self.rpc.name.clone(),
            site: self.rpc.site_name.clone(),
            state: if is_ready { Readiness::Ready } else { Readiness::CatchingUp },
            release: env!("CARGO_PKG_VERSION").into(),
            blocked_on: if is_ready { Vec::new() } else { self.replicator.get_blocked_on() },
            diverged_from: self.replica.list_conflicting_peers(),
            unreachable_sites: list_unreachable_sites(&view),
            layout_file_error: self.replicator.consensus.layout_file.get_error(),
            content_bytes: statistics.content_bytes,
            metadata_bytes: statistics.metadata_bytes + self.catalog.get_disk_bytes(),
            spare_bytes: self.store.spares.get_disk_bytes(),
            logical_bytes: statistics.logical_bytes,
            free_bytes: set.get_free_bytes(),
            is_disk_full: disks[0].state == DiskState::Full
                || (has_state(DiskState::Full) && !has_state(DiskState::Online)),
            disks,
            wan_bytes_sent: self.rpc.get_wan_bytes_sent(),
            pending_replication: check_count
                + unready_count
                + missing_count.max(damaged_count)
                + self.replicator.get_missing_record_count()
                + self.damage.get_requeue_count()
                // A content that has left the queue since then has caused another audit.
                + u64::from(was_audit_pending || self.audit.is_pending())
                + self.coordinator.get_background_count()
                + self.handoff.get_pending_count(&view),
            epoch: view.get_epoch(),
            damaged_count,
            damage_detection_count: self.damage.get_detected_count(),
            deferred_rebuild_count: statistics.deferred_rebuild_count,
            missing_count,
            lost_count: loss.content_count,
            lost_paths: loss.paths,
            fetched_count: missing.get_fetched_count(),
            fetched_bytes: missing.get_fetched_bytes(),
            handoff_count: self.handoff.get_completed_count(),
            rewritten_bytes: statistics.rewritten_bytes,
            rebuilt_bytes: statistics.rebuilt_bytes,
            disk_read_bytes: statistics.disk_read_bytes,
            last_scrub_time: (last_scrub_time_us > 0)
                .then(|| convert_time(last_scrub_time_us as i64)),
            oldest_missing_age_ms: missing.get_oldest_age().as_millis() as u64,
            fetch_contents_per_s: missing.get_fetch_rate(),
            unnumbered_count: numbering.unnumbered_count,
            numbering_stall_ms: numbering.stall_duration.as_millis() as u64,
            purged_count,
            erased_count,
            unnamed_bytes: self.unnamed.get_stored_bytes(),
            parity_bytes: self.parity.get_disk_bytes(),
            parity_lag_ms: self.parity.get_lag(&view, uptime).map(|lag| lag.as_millis() as u64),
            has_parity_gap: self.parity.has_gap(&view, self.eraser.get_erased_count()),
            parity_decoded_bytes: self.parity_rebuild.get_decoded_bytes(),
            is_restoring: self.rpc.history.is_restoring(),
            is_abandoned,
            split_site,
            uptime_ms: uptime.as_millis() as u64,
        }
    }

    /// Returns each other active site, and whether any of its nodes answers now.
    pub async fn probe_sites(&self) -> Vec<(Name, bool)> {
        let view = &self.rpc.get_view();
        let mut probes = Vec::new();
        for site in view.get_other_active_sites() {
            let ping = self.rpc.try_in_order(view.get_site_peers(site), |peer| {
                self.rpc.call_peer(view, &peer, Ping)
            });
            probes.push(async move {
                (site.name.clone(), matches!(timeout(SITE_PROBE_TIMEOUT, ping).await, Ok(Ok(_))))
            });
        }
        join_all(probes).await
    }

    /// Returns the status of every node in the layout, or why it did not answer.
    pub async fn get_cluster_status(self: &Arc<Self>) -> Vec<(Name, Result<StatusReply>)> {
        let view = self.rpc.get_view();
        let mut calls = Vec::new();
        for peer in view.get_all_peers() {
            let call = self.rpc.call_peer(&view, &peer, GetStatus);
            calls.push(async move { (peer.name.clone(), call.await.map_err(Error::from)) });
        }
        let mut replies = join_all(calls).await;
        // A node with an older layout has not begun the work that the latest one causes.
        let statuses = Vec::from_iter(replies.iter_mut().flat_map(|(_, reply)| reply));
        let epoch = statuses.iter().map(|status| status.epoch).fold(view.get_epoch(), u64::max);
        for status in statuses {
            status.pending_replication += u64::from(status.epoch < epoch);
        }
        replies
    }
}
