//! Chooses the disk of an insert: that of its chain, and else one in proportion to free space.

use std::sync::Arc;

use deltastore_model::{ContentHash, StorageKey};
use deltastore_scheduler::JobContext;
use deltastore_store::{
    BlobWriter, ContentInput, ContentStore, Encoded, InsertRequest, Inserted, Result,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::disk::ContentDisk;
use super::registry::ContentDisks;
use super::set::DiskSet;
use crate::rpc::{Failure, Outcome};

/// What a disk has of the content to insert, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Affinity {
    Content,
    DamagedContent,
    Base,
    Key,
    Nothing,
}

#[derive(Clone, Copy)]
struct Target {
    key: StorageKey,
    hash: Option<ContentHash>,
    base: Option<ContentHash>,
}

impl Target {
    fn compute_affinity(&self, disk: &ContentDisk) -> Affinity {
        match *self {
            Self { key, .. } if !disk.may_have_key(key) => Affinity::Nothing,
            Self { key, hash: Some(hash), .. } if disk.has_content(key, hash) => Affinity::Content,
            Self { key, hash: Some(hash), .. } if disk.has_record(key, hash) => {
                Affinity::DamagedContent
            }
            Self { key, base: Some(base), .. } if disk.has_content(key, base) => Affinity::Base,
            _ => Affinity::Key,
        }
    }

    /// Weighted rendezvous hashing, so that concurrent inserts of a new key agree without a lock.
    /// The smallest distance wins.
    fn compute_distance(&self, disk: &ContentDisk) -> u64 {
        let hash = xxh3_64_with_seed(&self.key.0, disk.id.unwrap_or_default());
        let distance = (u64::MAX as f64 / hash as f64).ln() / disk.get_free_bytes().max(1) as f64;
        // Numbers that are not negative have the order of their bits.
        distance.to_bits()
    }
}

impl DiskSet {
    /// Returns the disks that may take `target`, best first.
    fn rank_disks(&self, target: Target) -> Vec<&Arc<ContentDisk>> {
        if !self.has_directories {
            return vec![&self.disks[0]];
        }
        let mut candidates = Vec::new();
        for disk in &self.disks {
            let affinity = target.compute_affinity(disk);
            let lacks_space = disk.is_full() && affinity > Affinity::DamagedContent;
            let is_stalled = affinity == Affinity::Nothing && disk.watchdog.is_stalled();
            if disk.id.is_some() || affinity != Affinity::Nothing {
                candidates.push((
                    (lacks_space, affinity, is_stalled, target.compute_distance(disk)),
                    disk,
                ));
            }
        }
        candidates.sort_by_key(|(rank, _)| *rank);
        candidates.into_iter().map(|(_, disk)| disk).collect()
    }

    /// Starts a chain on `disk` with a snapshot of `base`, if only another disk has that.
    fn copy_base(&self, disk: &ContentDisk, key: StorageKey, base: ContentHash) -> Outcome<()> {
        if self.disks.len() == 1 || disk.has_content(key, base) {
            return Ok(());
        }
        let source = self.find_disk(key, base);
        // Without the base, the insert stores a snapshot or reports `MissingBase`.
        let Ok(snapshot) = source.access_contents(|store| store.export(key, base, &[])) else {
            return Ok(());
        };
        let input = ContentInput::Encoded(snapshot);
        let request = InsertRequest { key, parent: None, expected_hash: Some(base), input };
        match disk.access_contents(|store| store.insert_replicated(request)) {
            // The copy on the source disk is damaged.
            Err(Failure::Refused(_)) => Ok(()),
            outcome => outcome.map(drop),
        }
    }
}

impl ContentDisks {
    /// Calls `insert` on the best disk for `request`, and on the next ones while they are full.
    pub fn insert_content(
        &self,
        request: InsertRequest,
        insert: impl Fn(&ContentStore, InsertRequest) -> Result<Inserted>,
    ) -> Outcome<Inserted> {
        let base = match &request.input {
            ContentInput::Encoded(Encoded { base: Some(base), .. }) => Some(*base),
            _ => request.parent,
        };
        let (set, key, mut failure) = (self.get_set(), request.key, None);
        for disk in set.rank_disks(Target { key, hash: request.expected_hash, base }) {
            let outcome = base
                .map_or(Ok(()), |base| set.copy_base(disk, key, base))
                .and_then(|()| disk.access_contents(|store| insert(store, request.clone())));
            match outcome {
                Err(full @ Failure::Full(_)) => failure = Some(full),
                Ok(inserted) if JobContext::get_current_class().is_request() => {
                    self.record_use((key, inserted.content.hash));
                    return Ok(inserted);
                }
                outcome => return outcome,
            }
        }
        Err(failure.unwrap_or_else(|| self.create_no_disk_failure()))
    }

    /// Calls `ContentStore::insert_small_batch` on the best disks, and returns which `requests` it stored.
    pub fn insert_small_batch(&self, requests: &[InsertRequest]) -> Vec<bool> {
        let (set, mut stored) = (self.get_set(), vec![false; requests.len()]);
        let find_disk = |request: &InsertRequest| {
            let target =
                Target { key: request.key, hash: request.expected_hash, base: request.parent };
            set.rank_disks(target).first().map(|disk| disk.id)
        };
        let disk_ids = Vec::from_iter(requests.iter().map(find_disk));
        for disk in set.disks.iter().filter(|disk| disk_ids.contains(&Some(disk.id))) {
            let indexes = Vec::from_iter(
                (0..requests.len()).filter(|&index| disk_ids[index] == Some(disk.id)),
            );
            let batch = Vec::from_iter(indexes.iter().map(|&index| &requests[index]));
            let results = disk.access_contents(|store| store.insert_small_batch(&batch));
            for (index, is_stored) in indexes.into_iter().zip(results.unwrap_or_default()) {
                stored[index] = is_stored;
                let InsertRequest { key, expected_hash, .. } = requests[index];
                if is_stored && JobContext::get_current_class().is_request() {
                    expected_hash.inspect(|&hash| self.record_use((key, hash)));
                }
            }
        }
        stored
    }

    /// Runs `operation` on the store that would take a content under `key` with `base`.
    pub fn access_insert_target<T>(
        &self,
        key: StorageKey,
        base: Option<ContentHash>,
        operation: impl FnOnce(&ContentStore) -> Result<T>,
    ) -> Outcome<T> {
        let set = self.get_set();
        let disks = set.rank_disks(Target { key, hash: None, base });
        disks.first().ok_or_else(|| self.create_no_disk_failure())?.access_contents(operation)
    }

    /// Returns the responsive disk with the most free space.
    pub fn find_emptiest_disk(&self) -> Arc<ContentDisk> {
        let set = self.get_set();
        let disks = set.disks.iter().filter(|disk| !disk.watchdog.is_stalled());
        let emptiest =
            disks.max_by(|left, right| left.get_free_bytes().cmp(&right.get_free_bytes()));
        emptiest.unwrap_or(&self.data_disk).clone()
    }

    /// Returns a writer that spills to the data directory, or to a content disk if `expected_length`
    /// would make the former full.
    pub fn create_blob_writer(&self, expected_length: u64) -> BlobWriter {
        self.find_emptiest_disk().store.create_blob_writer(expected_length)
    }

    fn create_no_disk_failure(&self) -> Failure {
        Failure::Storage(format!("node={} has no content disk in service", self.node_name))
    }
}
