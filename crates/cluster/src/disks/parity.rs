//! The parity on one disk, and its share of that disk's space.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use deltastore_model::{ContentHash, StorageKey};
use deltastore_runtime::Disk;
use deltastore_store::parity::{ParityOptions, ParityStore, Piece};
use deltastore_store::{ContentOptions, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::volume::{DerivedData, SharedVolume};

/// Parity's segments, index cache and memtable are those of the contents divided by this.
const SHARE_DIVISOR: usize = 4;
/// Longer than the pauses between the repairs of a content, each of which renews its mark.
const UNDECODABLE_DURATION: Duration = Duration::from_secs(30);

type ContentId = (StorageKey, ContentHash);

pub(crate) struct DiskParity {
    store: ParityStore,
    disk: Arc<dyn Disk>,
    volume: Arc<SharedVolume>,
    segment_bytes: u64,
    /// The contents whose rebuild from this parity has failed, with the time of that.
    undecodable: Mutex<BTreeMap<ContentId, Instant>>,
}

impl Deref for DiskParity {
    type Target = ParityStore;

    fn deref(&self) -> &ParityStore {
        &self.store
    }
}

impl DiskParity {
    /// `disk` is the raw disk of `volume`, with the timeouts of a content disk.
    pub fn new(volume: Arc<SharedVolume>, disk: Arc<dyn Disk>, options: &ContentOptions) -> Self {
        let segment_bytes = options.segment_bytes / SHARE_DIVISOR as u64;
        let options = ParityOptions {
            index_cache_bytes: options.index_cache_bytes / SHARE_DIVISOR,
            memtable_bytes: options.memtable_bytes / SHARE_DIVISOR,
            segment_bytes,
        };
        let store = ParityStore::new(disk.clone(), options);
        Self { store, disk, volume, segment_bytes, undecodable: Mutex::default() }
    }

    /// The volume's own call has no timeout, so it follows one that has.
    fn read_headroom(&self) -> std::io::Result<i64> {
        self.disk.get_free_bytes().and_then(|_| self.volume.read_headroom())
    }

    /// Returns the bytes of stripes that may be added. A released segment does not make room for any,
    /// or a filling disk would compute the same parity again and again.
    pub fn read_available_bytes(&self) -> u64 {
        let headroom = self.read_headroom().unwrap_or(0).max(0) as u64;
        headroom.saturating_sub(2 * self.segment_bytes)
    }

    /// Releases some space if the volume is short of it, and returns whether it still may be.
    pub fn shrink_to_fit(&self) -> bool {
        self.read_headroom().is_ok_and(|headroom| headroom < 0) && self.release_space()
    }

    /// Returns the first piece of each encoding of a content that has a stripe here.
    pub fn list_first_pieces(&self, id: ContentId) -> Result<Vec<Piece>> {
        let locations = self.store.locate_content(id)?.into_iter();
        let addresses = locations.filter(|piece| piece.index == 0).map(|piece| piece.address);
        let mut pieces = Vec::new();
        for address in BTreeSet::from_iter(addresses) {
            let members =
                self.store.get_stripe(address)?.into_iter().flat_map(|stripe| stripe.members);
            let members = members.map(|member| member.piece);
            pieces
                .extend(members.filter(|piece| piece.encoding.get_id() == id && piece.index == 0));
        }
        Ok(pieces)
    }

    pub fn mark_undecodable(&self, ids: &[ContentId]) {
        self.undecodable.lock().extend(ids.iter().map(|&id| (id, Instant::now())));
    }

    pub fn remove_expired_marks(&self) {
        self.undecodable.lock().retain(|_, time| time.elapsed() < UNDECODABLE_DURATION);
    }

    /// Returns whether a repair may yet get a content from this parity, so that it is not lost.
    pub fn may_rebuild(&self, id: ContentId) -> bool {
        !self.undecodable.lock().contains_key(&id)
            && self.list_first_pieces(id).is_ok_and(|pieces| !pieces.is_empty())
    }
}

impl DerivedData for DiskParity {
    fn get_derived_bytes(&self) -> u64 {
        self.store.get_disk_bytes()
    }

    fn release_space(&self) -> bool {
        self.store.release_space()
    }
}
