//! Measures the stored bytes that no version names: those of failed and abandoned saves.
//!
//! No index maps a content to its versions. So a node reads the logs of its site's replicas into a
//! Bloom filter, and tests the contents that it owns. A false positive only lowers the result.

use std::sync::Arc;
use std::time::Duration;

use deltastore_model::StorageKey;
use deltastore_scheduler::JobClass;
use deltastore_store::ContentStatistics;
use derive_new::new;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::content::ContentId;
use crate::disks::ContentDisks;
use crate::executor::Executor;
use crate::replication::ScanContents;
use crate::rpc::{Outcome, Rpc, View};
use crate::worker::{Worker, WorkerState};

const INTERVAL_MIN: Duration = Duration::from_secs(10);
const INTERVAL_MAX: Duration = Duration::from_secs(7 * 86_400);
/// The cost of a measurement follows the number of contents, and so does the pause before it.
const INTERVAL_MS_PER_CONTENT: u64 = 20;
const FILTER_BYTES_PER_CONTENT: u64 = 8;
const FILTER_BYTES_MAX: u64 = 32 << 20;
const STEP_KEY_COUNT: usize = 64;

struct BloomFilter(Vec<u8>);

impl BloomFilter {
    /// Returns the byte index and the mask of each of the four bits of `id`.
    fn locate_bits(&self, (key, hash): ContentId) -> [(usize, u8); 4] {
        let digest = xxh3_128_with_seed(&hash.0, u64::from_be_bytes(key.0));
        let numbers = [0, 32, 64, 96].map(|shift| (digest >> shift) as u32 as usize);
        numbers.map(|number| (number / 8 % self.0.len(), 1 << (number % 8)))
    }

    fn insert(&mut self, id: ContentId) {
        self.locate_bits(id).into_iter().for_each(|(index, mask)| self.0[index] |= mask);
    }

    fn contains(&self, id: ContentId) -> bool {
        self.locate_bits(id).into_iter().all(|(index, mask)| self.0[index] & mask != 0)
    }
}

#[derive(new)]
pub(crate) struct UnnamedContents {
    executor: Arc<Executor>,
    rpc: Arc<Rpc>,
    store: Arc<ContentDisks>,
    #[new(default)]
    stored_bytes: Mutex<Option<u64>>,
}

impl UnnamedContents {
    /// Returns the last measurement, which includes the saves that were in progress.
    pub fn get_stored_bytes(&self) -> Option<u64> {
        *self.stored_bytes.lock()
    }

    fn count_contents(&self) -> u64 {
        let set = self.store.get_set();
        let statistics = set.disks.iter().map(|disk| disk.store.get_statistics());
        statistics.sum::<ContentStatistics>().content_count
    }

    async fn read_named_contents(&self, view: &Arc<View>) -> Outcome<BloomFilter> {
        let filter_bytes = (self.count_contents() + 1024) * FILTER_BYTES_PER_CONTENT;
        let mut filter = BloomFilter(vec![0; filter_bytes.min(FILTER_BYTES_MAX) as usize]);
        let replicas = view.group_by_replica([view.get_site()], &view.get_all_partitions());
        for peer in view.get_peers(replicas.keys()) {
            let (mut after, mut is_complete) = (None, false);
            while !is_complete {
                let request = ScanContents { owner: self.rpc.name.clone(), after };
                let scanned = self.rpc.call_peer(view, &peer, request).await?;
                scanned
                    .references
                    .iter()
                    .for_each(|item| filter.insert((item.key, item.content.hash)));
                (after, is_complete) = (Some(scanned.position), scanned.is_complete);
            }
        }
        Ok(filter)
    }

    /// Returns the unnamed bytes of a few keys from `start`, and the next start.
    fn measure_keys(
        &self,
        view: &View,
        filter: &BloomFilter,
        start: StorageKey,
    ) -> Outcome<(u64, Option<StorageKey>)> {
        let (set, mut stored_bytes, mut next) = (self.store.get_set(), 0, Some(start));
        for _ in 0..STEP_KEY_COUNT {
            let Some(key) = next.map_or(Ok(None), |start| set.find_next_key(start))? else {
                return Ok((stored_bytes, None));
            };
            let mut infos = if view.is_owner(key) { set.list_contents(key)? } else { Vec::new() };
            infos.retain(|info| !filter.contains((key, info.content.hash)));
            stored_bytes += infos.iter().map(|info| info.stored_bytes).sum::<u64>();
            next =
                u64::from_be_bytes(key.0).checked_add(1).map(|key| StorageKey(key.to_be_bytes()));
        }
        Ok((stored_bytes, next))
    }

    async fn measure_contents(self: &Arc<Self>) -> Outcome<u64> {
        let view = self.rpc.get_view();
        let filter = Arc::new(self.read_named_contents(&view).await?);
        let (mut total_bytes, mut next) = (0, Some(StorageKey::default()));
        while let Some(start) = next {
            let (view, filter) = (view.clone(), filter.clone());
            let measure = move |unnamed: &Self| unnamed.measure_keys(&view, &filter, start);
            let step = self.executor.run_index_job(self, measure).await?;
            (total_bytes, next) = (total_bytes + step.0, step.1);
        }
        Ok(total_bytes)
    }
}

#[derive(new)]
pub(crate) struct UnnamedWorker {
    unnamed: Arc<UnnamedContents>,
    /// The number of contents when a measurement last found every one of them named.
    #[new(default)]
    named_count: Option<u64>,
}

impl Worker for UnnamedWorker {
    const NAME: &str = "unnamed_contents";
    const CLASS: JobClass = JobClass::Repair;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let content_count = Some(self.unnamed.count_contents());
        if content_count != self.named_count {
            let stored_bytes = self.unnamed.measure_contents().await?;
            *self.unnamed.stored_bytes.lock() = Some(stored_bytes);
            self.named_count = content_count.filter(|_| stored_bytes == 0);
        }
        Ok(WorkerState::Idle)
    }

    async fn wait_for_work(&mut self) {
        let start_time = Instant::now();
        loop {
            sleep(INTERVAL_MIN).await;
            let interval_ms = self.unnamed.count_contents() * INTERVAL_MS_PER_CONTENT;
            if start_time.elapsed() >= Duration::from_millis(interval_ms).min(INTERVAL_MAX) {
                return;
            }
        }
    }
}
