//! Large records on slow links, for the seeds from `SLOW_LINK_FIRST_SEED` to `BACKLOG_FIRST_SEED`.

use std::sync::Arc;

use deltastore_model::{FilePath, LockAction, LockOwner, LockRequest, LockRequestId};
use tokio::time::{Instant, sleep};

use crate::history::IntentEntry;
use crate::random::{draw_bool, draw_bytes, draw_in, draw_item, draw_long_paths, draw_ms};
use crate::world::World;

pub const SLOW_LINK_FIRST_SEED: u64 = 1_000_000_000_000;
/// A little above the largest page of records.
pub(crate) const MESSAGE_BYTES_MAX: usize = 6 << 20;

pub(crate) fn create_deletion(path: FilePath) -> IntentEntry {
    IntentEntry { path, parents: Vec::new(), content: None, copied_from: None }
}

pub(crate) fn create_acquisition(paths: Vec<FilePath>) -> LockRequest {
    let id = LockRequestId(draw_bytes(16).try_into().expect("an id has 16 bytes"));
    let owner = LockOwner { user: "large".into(), workspace: "workspace".into() };
    LockRequest { id, owner, action: LockAction::Acquire(paths) }
}

impl World {
    /// Limits the links for the rest of the run.
    pub(crate) fn limit_links(&self) {
        self.set_wan_bytes_per_s(Some(draw_item(&[100_000, 250_000, 1_000_000])));
        self.set_message_bytes_max(MESSAGE_BYTES_MAX);
    }

    pub(crate) async fn send_large_requests(self: Arc<Self>, end_time: Instant) {
        for _ in (0..3).take_while(|_| Instant::now() < end_time) {
            sleep(draw_ms(0..5000)).await;
            let machine = draw_item(&self.list_machines(|_| true));
            let paths = draw_long_paths("large", draw_in(50..300));
            if draw_bool(0.5) {
                let intent = self.create_intent(paths.into_iter().map(create_deletion).collect());
                let _ = self.save_intent(&machine, &intent, false).await;
            } else {
                let _ = self.send_lock_request(&machine, &create_acquisition(paths)).await;
            }
        }
    }
}
