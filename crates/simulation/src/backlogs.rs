//! Backlogs of the depot log that exceed a message, for the seeds from `BACKLOG_FIRST_SEED` on.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{LockOutcome, SiteState};
use futures::future::join_all;
use tokio::time::sleep;

use crate::history::{IntentOptions, Saver};
use crate::network::Block;
use crate::network::request_kind::CAST_LOG_VOTE;
use crate::random::{draw_bool, draw_item, draw_long_paths, draw_ms};
use crate::slow_links::{MESSAGE_BYTES_MAX, create_acquisition, create_deletion};
use crate::verdict::count_event;
use crate::world::{Machine, World};

pub const BACKLOG_FIRST_SEED: u64 = 2_000_000_000_000;
/// The paths of about 1 KB in a backlog.
const PATH_COUNT: usize = MESSAGE_BYTES_MAX / 800;
const RELEASE_COUNT: usize = 256;

impl World {
    /// Lowers the message limit, and restarts the nodes with caches that hold large records.
    pub(crate) async fn prepare_backlogs(&self) {
        self.set_message_bytes_max(MESSAGE_BYTES_MAX);
        // `wait_until_scrubbed` needs up to two cycles for each volume, and two more, within its timeout.
        self.restart_with_large_caches(15).await;
    }

    /// The small caches and frequent scrubs of most seeds make large records slow.
    pub async fn restart_with_large_caches(&self, scrub_interval_s: u64) {
        self.update_settings(|settings| {
            (settings.catalog_cache_bytes, settings.memtable_bytes) = (64 << 20, 1 << 20);
            settings.scrub_interval_s = scrub_interval_s;
        });
        self.list_all_machines().iter().for_each(|machine| machine.disk.crash());
        self.wait_until_settled().await;
    }

    /// Sends requests that each fit into a message, while no log can decide them.
    pub(crate) async fn build_backlog(self: Arc<Self>) {
        sleep(draw_ms(0..2000)).await;
        let machine = draw_item(&self.list_machines(|state| state == SiteState::Active));
        if draw_bool(0.5) {
            self.save_releases(&machine).await;
        } else {
            self.request_undecided_locks(&machine).await;
        }
    }

    /// Voters still accept entries, but no leader hears of that.
    fn block_log_votes(&self) -> Block {
        self.block_messages(|message| message.request_kind == CAST_LOG_VOTE && message.is_reply)
    }

    async fn save_releases(&self, machine: &Machine) {
        let paths = draw_long_paths("large", RELEASE_COUNT);
        let request = create_acquisition(paths.clone());
        let Ok(LockOutcome::Granted { .. }) = self.send_lock_request(machine, &request).await
        else {
            return;
        };
        count_event("backlogs of releases");
        let _block = self.block_log_votes();
        // A release also has the path of the shared lock, so half of these saves may fail.
        for _ in 0..PATH_COUNT / RELEASE_COUNT {
            let saver =
                Saver { owner: request.owner.clone(), grant: Some(request.id), releases: true };
            let options = IntentOptions { saver: Some(saver), ..Default::default() };
            let entries = paths.iter().cloned().map(create_deletion).collect();
            let intent = self.create_intent_with(entries, options);
            let _ = self.save_intent(machine, &intent, false).await;
        }
    }

    /// Leaves a request undecided in each partition, and kills every node.
    async fn request_undecided_locks(&self, machine: &Machine) {
        let layout = self.get_layout();
        let depots = (0..50).map(|index| format!("large{index}"));
        let depots = BTreeMap::from_iter(depots.map(|depot| (layout.get_partition(&depot), depot)));
        let lock_depots = async |path_count| {
            let lock_depot = async |depot: &String| {
                let request = create_acquisition(draw_long_paths(depot, path_count));
                self.send_lock_request(machine, &request).await.is_ok()
            };
            !join_all(depots.values().map(lock_depot)).await.contains(&false)
        };
        // The first requests establish the leaders.
        if lock_depots(1).await {
            count_event("backlogs of undecided locks");
            let _block = self.block_log_votes();
            lock_depots(PATH_COUNT / depots.len()).await;
            self.list_all_machines().iter().for_each(|machine| machine.disk.close_handles());
        }
    }
}
