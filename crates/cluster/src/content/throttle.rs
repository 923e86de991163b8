//! Keeps repair and handoff of small contents from taking the processor from users' requests.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::ContentName;
use crate::node::Node;

/// The work after which a node that is taking saves pauses for as long.
const WORK_SLICE: Duration = Duration::from_millis(4);

#[derive(Default)]
struct Slice {
    work_duration: Duration,
    /// The node's `acknowledged_count` at the start of the slice.
    acknowledged_count: u64,
}

#[derive(Default)]
pub(super) struct Throttle(Mutex<Slice>);

impl Node {
    /// Runs a store operation on `name`. Background operations on small contents run one at a
    /// time, on at most half a core while saves arrive. A large one would hold up all the others.
    pub(super) async fn run_content_job<T: Send + 'static>(
        self: &Arc<Self>,
        name: ContentName,
        is_background: bool,
        job: impl FnOnce(&Node) -> T + Send + 'static,
    ) -> T {
        if !is_background || !name.is_short() {
            return self.run_job(name.is_short(), job).await;
        }
        let mut slice = self.content.throttle.0.lock().await;
        let start_time = Instant::now();
        let result = self.run_job(false, job).await;
        slice.work_duration += start_time.elapsed();
        if slice.work_duration >= WORK_SLICE {
            let acknowledged_count = self.content.acknowledged_count.load(Ordering::Relaxed);
            if acknowledged_count != slice.acknowledged_count {
                sleep(WORK_SLICE).await;
            }
            *slice = Slice { work_duration: Duration::ZERO, acknowledged_count };
        }
        result
    }
}
