//! The replicated content: holders, reads, transfers, repair and handoff.

mod export;
mod fetch;
mod follower;
mod handoff;
mod holder;
mod inventory;
mod job_queue;
mod missing;
mod payload;
mod push;
mod read;
mod registry;
mod scrub;
mod second_copy;
mod term;
mod throttle;
mod upload;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use deltastore_model::{Content, ContentHash, StorageKey, Version};
use deltastore_runtime::{Host, watch};
use serde::{Deserialize, Serialize};

pub(crate) use export::{ExportContents, ExportForSignature, ExportItem, GetSignature, Transfer};
pub(crate) use follower::ScanContents;
pub(crate) use handoff::AcceptHandoff;
pub(crate) use holder::{ConfirmContents, Receipt, StoreContent, StoredContent};
pub(crate) use inventory::{CompareInventory, CompareSlots};
pub(crate) use payload::{PayloadLease, ReadPayload, ReleasePayload};
pub(crate) use push::{CancelPush, PushChunk};
pub(crate) use read::ReadPart;
pub(crate) use second_copy::KeepSecondCopy;
pub(crate) use term::{AnnounceTerm, GetTerm, KnownTerm};
pub use upload::UploadStream;
pub(crate) use upload::{CancelEncoding, StartEncoding, UploadShape};

use self::registry::{IDLE_TIMEOUT, Registry};
use crate::node::{Gauge, Node};
use crate::settings::Settings;

/// The largest content that a store operation handles on an async thread.
const SHORT_CONTENT_BYTES: u64 = 128 << 10;
/// The size from which a message is sent as bulk.
pub(crate) const BULK_BYTES_MIN: u64 = 256 << 10;

/// The bytes of a save that cross the WAN as interactive messages. That connection is always open
/// and has measured the link, and a message of one frame overtakes them.
pub(crate) const INTERACTIVE_SAVE_BYTES_MAX: u64 = 1 << 20;

/// A content's key in the store.
pub(crate) type ContentId = (StorageKey, ContentHash);

/// Names a content, with the content that it was probably edited from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ContentName {
    pub key: StorageKey,
    pub content: Content,
    pub parent: Option<ContentHash>,
}

impl ContentName {
    /// Returns `None` for a deletion.
    pub fn from_version(version: &Version) -> Option<Self> {
        Some(Self { key: version.entry.storage_key, content: version.entry.content?, parent: None })
    }

    pub fn get_id(&self) -> ContentId {
        (self.key, self.content.hash)
    }

    fn is_short(&self) -> bool {
        self.content.size <= SHORT_CONTENT_BYTES
    }
}

pub(crate) struct ContentState {
    /// Identifies one start of the content store. Recovery counts as a start.
    incarnation: AtomicU64,
    term: term::Term,
    /// The number of contents acknowledged since start, which tells whether the node is quiet.
    acknowledged_count: AtomicU64,
    payloads: Registry<watch::Sender<payload::Prefix>>,
    /// By the handle of the upload.
    encodings: Registry<upload::PendingEncoding>,
    pushes: Registry<Arc<push::IncomingPush>>,
    spool_count: Gauge,
    arrivals: fetch::Arrivals,
    throttle: throttle::Throttle,
    job_queues: job_queue::JobQueues,
    part_cache: Option<read::PartCache>,
    pub missing: missing::MissingContents,
    pub follower: follower::Follower,
    pub handoff: handoff::Handoff,
    /// The end of the last scrub cycle in microseconds since the Unix epoch, or 0.
    pub last_scrub_time_us: AtomicU64,
}

impl ContentState {
    pub fn new(settings: &Settings, host: &dyn Host) -> Self {
        Self {
            incarnation: host.generate_random().into(),
            term: term::Term::new(host),
            acknowledged_count: 0.into(),
            payloads: Default::default(),
            encodings: Default::default(),
            pushes: Default::default(),
            spool_count: Default::default(),
            arrivals: Default::default(),
            throttle: Default::default(),
            job_queues: Default::default(),
            part_cache: read::create_part_cache(settings.get_part_cache_bytes()),
            missing: Default::default(),
            follower: Default::default(),
            handoff: Default::default(),
            last_scrub_time_us: 0.into(),
        }
    }

    pub fn get_incarnation(&self) -> u64 {
        self.incarnation.load(Ordering::SeqCst)
    }

    pub fn replace_incarnation(&self, host: &dyn Host) {
        self.incarnation.store(host.generate_random(), Ordering::SeqCst);
        self.term.replace_id(host);
    }
}

impl Node {
    async fn expire_handles(self: Arc<Self>) {
        let ContentState { payloads, encodings, pushes, .. } = &self.content;
        loop {
            tokio::time::sleep(IDLE_TIMEOUT / 4).await;
            let expired =
                (payloads.remove_expired(), encodings.remove_expired(), pushes.remove_expired());
            self.run_job(false, move |_| drop(expired)).await;
        }
    }

    pub(crate) fn start_content_tasks(self: &Arc<Self>) {
        self.spawn_task(self.clone().expire_handles());
        self.spawn_task(self.clone().run_follower());
        self.spawn_task(self.clone().run_handoff());
        self.spawn_task(self.clone().run_scrubber());
        self.spawn_task(self.clone().queue_damaged_contents());
        self.spawn_task(self.clone().review_failing_fetches());
        if self.settings.recompresses {
            self.spawn_task(self.clone().run_recompression());
        }
        for _ in 0..missing::FETCHER_COUNT {
            self.spawn_task(self.clone().fetch_missing_contents());
        }
    }
}
