//! Removes the second copy of a key, which a disk leaves when it returns after its share was fetched.
//! It also moves keys from a full data directory, where the catalog needs the space, to a content disk.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ContentHash, StorageKey};
use deltastore_scheduler::JobClass;
use deltastore_store::{ContentInfo, ContentInput, ContentStore, InsertRequest};
use derive_new::new;

use super::missing::MissingContents;
use crate::content::Holder;
use crate::disks::{ContentDisk, ContentDisks};
use crate::executor::Executor;
use crate::rpc::Outcome;
use crate::worker::{Worker, WorkerState};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const STEP_KEY_COUNT: usize = 32;

/// Passes over all keys once after each change of the disks.
#[derive(new)]
pub(crate) struct DuplicateWorker {
    executor: Arc<Executor>,
    store: Arc<ContentDisks>,
    holder: Arc<Holder>,
    missing: Arc<MissingContents>,
    /// The incarnation in which the pass began.
    #[new(default)]
    incarnation: Option<u64>,
    /// `None` at the end of the pass.
    #[new(default)]
    next_key: Option<StorageKey>,
    /// The next key of the data directory to move.
    #[new(default)]
    next_moved_key: StorageKey,
}

fn get_next_key(key: StorageKey) -> Option<StorageKey> {
    u64::from_be_bytes(key.0).checked_add(1).map(|key| StorageKey(key.to_be_bytes()))
}

/// Returns the contents of `key` on `source`, without those that are purged on `target`. A full
/// `source` may lack the space to erase them before it drops the key.
fn list_needed_contents(
    key: StorageKey,
    source: &ContentDisk,
    target: &ContentDisk,
) -> Outcome<Vec<ContentInfo>> {
    let mut needed = Vec::new();
    for info in source.store.access_store(|store| store.list_contents(key))? {
        if !target.store.access_store(|store| store.has_tombstone(key, info.content.hash))? {
            needed.push(info);
        }
    }
    Ok(needed)
}

/// Copies the contents of `key` that `target` lacks, in their stored form if it has their bases.
fn copy_key(key: StorageKey, source: &ContentDisk, target: &ContentDisk) -> Outcome<()> {
    for info in list_needed_contents(key, source, target)? {
        let hash = info.content.hash;
        let parent = info.base.filter(|&base| target.has_content(key, base));
        if !target.has_content(key, hash) {
            let encoded =
                source.access_contents(|store| store.export(key, hash, parent.as_slice()))?;
            let input = ContentInput::Encoded(encoded);
            let request = InsertRequest { key, parent, expected_hash: Some(hash), input };
            target.access_contents(|store| store.insert_replicated(request))?;
        }
    }
    Ok(())
}

/// Checks a few keys from `start`. Returns those that are on several disks, and the next start.
fn find_shared_keys(
    store: &ContentDisks,
    start: StorageKey,
) -> Outcome<(Vec<StorageKey>, Option<StorageKey>)> {
    let (set, mut shared_keys, mut next) = (store.get_set(), Vec::new(), Some(start));
    for _ in 0..STEP_KEY_COUNT {
        let Some(key) = next.map_or(Ok(None), |start| set.find_next_key(start))? else {
            return Ok((shared_keys, None));
        };
        if set.disks.iter().filter(|disk| disk.may_have_key(key)).count() > 1 {
            shared_keys.push(key);
        }
        next = get_next_key(key);
    }
    Ok((shared_keys, next))
}

async fn list_hashes(disk: &ContentDisk, key: StorageKey) -> Outcome<BTreeSet<ContentHash>> {
    let contents = disk.store.run_job(false, move |store| store.list_contents(key)).await?;
    Ok(contents.iter().map(|info| info.content.hash).collect())
}

impl DuplicateWorker {
    /// Drops `key` from `source` if `target` has verified and synced all of its contents there.
    async fn drop_if_covered(
        &self,
        key: StorageKey,
        source: &Arc<ContentDisk>,
        target: &Arc<ContentDisk>,
        incarnation: u64,
    ) -> Outcome<()> {
        let ticket = source.store.begin_drop(key);
        let source_disk = source.clone();
        let list = move |target: &ContentDisk| list_needed_contents(key, &source_disk, target);
        let contents = self.executor.run_job(target, false, list).await?;
        let hashes = BTreeSet::from_iter(contents.iter().map(|info| info.content.hash));
        if hashes.is_empty() || !hashes.is_subset(&list_hashes(target, key).await?) {
            return Ok(());
        }
        for hash in hashes {
            target.store.run_job(false, move |store| store.verify(key, hash)).await?;
        }
        target.sync_writes().await?;
        self.holder.check_incarnation(incarnation)?;
        let finish = move |store: &ContentStore| store.finish_drop(ticket);
        source.store.run_job(false, finish).await.map(drop)
    }

    /// Moves one key if the data directory is full, and returns whether it tried to.
    async fn move_next_key(&mut self, incarnation: u64) -> Outcome<bool> {
        let (source, start) =
            (self.store.data_disk.clone(), std::mem::take(&mut self.next_moved_key));
        let target = self.store.find_emptiest_disk();
        if target.id.is_none() || target.is_full() || !source.is_full() {
            return Ok(false);
        }
        let Some(key) =
            source.store.run_job(false, move |store| store.find_next_key(start)).await?
        else {
            return Ok(false);
        };
        self.next_moved_key = get_next_key(key).unwrap_or_default();
        let copy = move |target: &ContentDisk| copy_key(key, &source, target);
        self.executor.run_job(&target, false, copy).await?;
        self.drop_if_covered(key, &self.store.data_disk, &target, incarnation).await?;
        Ok(true)
    }

    async fn remove_duplicates(&self, key: StorageKey, incarnation: u64) {
        let mut disks = self.store.get_set().disks.clone();
        disks.retain(|disk| disk.may_have_key(key));
        disks.sort_by_cached_key(|disk| disk.get_free_bytes());
        for source in &disks {
            for target in &disks {
                if source.id != target.id
                    && let Err(failure) =
                        self.drop_if_covered(key, source, target, incarnation).await
                {
                    tracing::debug!(%key, %failure, "a key stays on two disks");
                }
            }
        }
    }
}

impl Worker for DuplicateWorker {
    const NAME: &str = "duplicates";
    const CLASS: JobClass = JobClass::Repair;
    const STARTS_IDLE: bool = true;

    async fn run_step(&mut self) -> Outcome<WorkerState> {
        let incarnation = self.holder.get_incarnation();
        if self.incarnation.replace(incarnation) != Some(incarnation) {
            self.next_key = (self.store.get_set().disks.len() > 1).then(StorageKey::default);
        }
        if self.move_next_key(incarnation).await? {
            return Ok(WorkerState::Busy);
        }
        // Fetches that began before a disk returned still add second copies.
        let is_due =
            |key: &StorageKey| *key != StorageKey::default() || self.missing.get_length() == 0;
        let Some(start) = self.next_key.filter(is_due) else { return Ok(WorkerState::Idle) };
        let find = move |store: &ContentDisks| find_shared_keys(store, start);
        let (shared_keys, next_key) = self.executor.run_index_job(&self.store, find).await?;
        for key in shared_keys {
            self.remove_duplicates(key, incarnation).await;
        }
        self.next_key = next_key;
        Ok(WorkerState::Busy)
    }

    async fn wait_for_work(&mut self) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
