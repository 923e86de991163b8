//! The stripes that one disk holds for the encodings of other nodes.
//!
//! All of it is derived: whatever is damaged or in the way is dropped, and `get_loss_count` tells the
//! owner to cover those pieces again. No file exists before the first stripe.

mod maintenance;
mod stripe;
mod tables;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use deltastore_model::{ContentHash, Name, StorageKey};
use deltastore_runtime::Disk;
use parking_lot::{Mutex, RwLock};

use self::maintenance::Maintenance;
pub use self::stripe::{
    Member, PIECE_BYTES, Piece, PieceLocation, PurgeFilter, STRIPE_WIDTH, Stripe,
    has_purged_member, xor_into,
};
use self::tables::{Header, Tables};
use crate::{Result, SlotSummary, StoreError};

const FILE_PREFIX: &str = "parity";

#[derive(Clone, Copy, Debug)]
pub struct ParityOptions {
    pub index_cache_bytes: usize,
    pub memtable_bytes: usize,
    /// Also the step in which space is released.
    pub segment_bytes: u64,
}

/// A change of one stripe.
pub struct StripeEdit {
    /// `None` to create one.
    pub stripe: Option<Stripe>,
    /// Pieces with their bytes. Each is added to the stripe, or removed from it if it is a member.
    pub toggled: Vec<(Member, Bytes)>,
}

enum State {
    Closed,
    Empty,
    Open(Box<Tables>),
}

/// Synchronous and thread-safe. The first call opens the files.
pub struct ParityStore {
    disk: Arc<dyn Disk>,
    options: ParityOptions,
    /// Held by every writer, and taken before `state`.
    writer: Mutex<Maintenance>,
    state: RwLock<State>,
    needs_recovery: AtomicBool,
    recovery_count: AtomicU64,
    /// Stripes whose records failed a read, until `maintain` drops them.
    damaged_addresses: Mutex<BTreeSet<u64>>,
    loss_count: AtomicU64,
    purged_stripe_count: AtomicU64,
    disk_bytes: AtomicU64,
}

fn is_parity_file(name: &str) -> bool {
    name.strip_prefix(FILE_PREFIX).is_some_and(|rest| rest.starts_with(['-', '.']))
}

impl ParityStore {
    pub fn new(disk: Arc<dyn Disk>, options: ParityOptions) -> Self {
        Self {
            disk,
            options,
            writer: Mutex::default(),
            state: State::Closed.into(),
            needs_recovery: false.into(),
            recovery_count: 0.into(),
            damaged_addresses: Mutex::default(),
            loss_count: 0.into(),
            purged_stripe_count: 0.into(),
            disk_bytes: 0.into(),
        }
    }

    /// Returns the size of the files after the last write. It never waits for the disk.
    pub fn get_disk_bytes(&self) -> u64 {
        self.disk_bytes.load(Ordering::Relaxed)
    }

    /// Increases whenever pieces have lost their stripes without a request for that.
    pub fn get_loss_count(&self) -> u64 {
        self.loss_count.load(Ordering::SeqCst)
    }

    /// Increases whenever a purge has ended a stripe, whose other members are then not covered.
    pub fn get_purged_stripe_count(&self) -> u64 {
        self.purged_stripe_count.load(Ordering::SeqCst)
    }

    pub fn record_purged_stripe(&self) {
        self.purged_stripe_count.fetch_add(1, Ordering::SeqCst);
    }

    /// Increases `get_loss_count`, also for stripes that no longer decode their members.
    pub fn record_loss(&self) {
        self.loss_count.fetch_add(1, Ordering::SeqCst);
    }

    fn remove_files(&self, state: &mut State) -> Result<()> {
        *state = State::Closed;
        self.record_loss();
        let mut names = self.disk.list_files()?;
        names.retain(|name| is_parity_file(name));
        // Without its manifest, no index describes the segments that a crash may keep.
        for name in names.extract_if(.., |name| name.ends_with(".manifest")) {
            self.disk.remove_file(&name)?;
            self.disk.sync_directory()?;
        }
        names.iter().try_for_each(|name| self.disk.remove_file(name))?;
        self.disk.sync_directory()?;
        self.disk_bytes.store(0, Ordering::Relaxed);
        *state = State::Empty;
        Ok(())
    }

    fn open_tables(&self, creates: bool) -> Result<()> {
        let is_usable = |state: &State| match state {
            State::Closed => false,
            State::Empty => !creates,
            State::Open(_) => true,
        };
        if is_usable(&self.state.read()) {
            return Ok(());
        }
        let state = &mut *self.state.write();
        if is_usable(state) {
            return Ok(());
        }
        if !creates && !self.disk.list_files()?.iter().any(|name| is_parity_file(name)) {
            // An earlier process may have ended before its removals were durable.
            self.disk.sync_directory()?;
            *state = State::Empty;
            return Ok(());
        }
        match Tables::open(&self.disk, &self.options) {
            Ok(tables) => *state = State::Open(tables.into()),
            Err(error) => {
                tracing::warn!(%error, "the parity of a disk does not open, and is removed");
                self.remove_files(state)?;
                return if creates { Err(error) } else { Ok(()) };
            }
        }
        Ok(())
    }

    /// Returns the default value if the store has no files.
    fn access_tables<T: Default>(&self, operation: impl FnOnce(&Tables) -> Result<T>) -> Result<T> {
        self.open_tables(false)?;
        let State::Open(tables) = &*self.state.read() else { return Ok(T::default()) };
        operation(tables).inspect_err(|error| {
            if matches!(error, StoreError::NeedsRecovery(_)) {
                self.needs_recovery.store(true, Ordering::SeqCst);
            }
        })
    }

    /// Like `access_tables`, for a caller that holds `writer`.
    fn update_tables<T: Default>(&self, operation: impl FnOnce(&Tables) -> Result<T>) -> Result<T> {
        if self.needs_recovery.swap(false, Ordering::SeqCst) {
            let state = &mut *self.state.write();
            self.record_loss();
            self.recovery_count.fetch_add(1, Ordering::SeqCst);
            if let State::Open(tables) = state
                && let Err(error) = (tables.log.recover())
                    .and_then(|()| tables.index.recover())
                    .and_then(|()| tables.replay_tail())
            {
                tracing::warn!(%error, "the parity of a disk does not recover, and is removed");
                self.remove_files(state)?;
            }
        }
        self.access_tables(|tables| {
            let result = operation(tables);
            let disk_bytes = tables.log.get_disk_bytes() + tables.index.get_disk_bytes();
            self.disk_bytes.store(disk_bytes, Ordering::Relaxed);
            result
        })
    }

    /// Removes every stripe durably.
    pub fn clear(&self) -> Result<()> {
        let mut maintenance = self.writer.lock();
        *maintenance = Maintenance::default();
        let state = &mut *self.state.write();
        if matches!(state, State::Empty) { Ok(()) } else { self.remove_files(state) }
    }

    /// Applies `edits` durably, and returns for each whether it did. An edit is skipped if its stripe has
    /// changed or is damaged, or if it would store a piece that discloses a content that `is_purged`.
    pub fn apply_edits(&self, edits: &[StripeEdit], is_purged: PurgeFilter) -> Result<Vec<bool>> {
        let _writer = self.writer.lock();
        self.open_tables(true)?;
        let mut results = self.update_tables(|tables| {
            let results = edits.iter().map(|edit| self.apply_edit(tables, edit, is_purged));
            let results = results.collect::<Result<Vec<_>>>()?;
            tables.log.sync().map(|()| results)
        })?;
        results.resize(edits.len(), false);
        Ok(results)
    }

    fn apply_edit(
        &self,
        tables: &Tables,
        edit: &StripeEdit,
        is_purged: PurgeFilter,
    ) -> Result<bool> {
        let (mut members, mut parity) = (Vec::new(), Vec::new());
        if let Some(stripe) = &edit.stripe {
            let Some(bytes) = self.read_current_parity(tables, stripe)? else { return Ok(false) };
            (members, parity) = (stripe.members.clone(), bytes);
        }
        for (toggled, bytes) in &edit.toggled {
            match members.iter().position(|member| member == toggled) {
                Some(index) => drop(members.remove(index)),
                None => members.push(toggled.clone()),
            }
            xor_into(&mut parity, bytes);
        }
        if has_purged_member(&members, is_purged) {
            return Ok(false);
        }
        let length = members.iter().map(|member| member.piece.get_length()).max().unwrap_or(0);
        parity.truncate(length as usize);
        let replaced = edit.stripe.as_ref().map(|stripe| stripe.address);
        tables.append_record(Header { replaced, members }, &parity).map(|()| true)
    }

    fn read_current_parity(&self, tables: &Tables, stripe: &Stripe) -> Result<Option<Vec<u8>>> {
        if tables.get_stripe(stripe.address)?.as_ref() != Some(stripe) {
            return Ok(None);
        }
        let parity = tables.read_parity(stripe)?;
        if parity.is_none() {
            self.damaged_addresses.lock().insert(stripe.address);
        }
        Ok(parity)
    }

    /// Ends `stripe` and returns true, unless it has changed. That is durable after the next `maintain`.
    pub fn remove_stripe(&self, stripe: &Stripe) -> Result<bool> {
        let _writer = self.writer.lock();
        self.update_tables(|tables| {
            let is_current = tables.get_stripe(stripe.address)?.as_ref() == Some(stripe);
            if is_current { tables.end_stripe(stripe.address).map(|()| true) } else { Ok(false) }
        })
    }

    pub fn get_stripe(&self, address: u64) -> Result<Option<Stripe>> {
        self.access_tables(|tables| tables.get_stripe(address))
    }

    /// Returns the first `limit` stripes from the address `start`.
    pub fn list_stripes(&self, start: u64, limit: usize) -> Result<Vec<Stripe>> {
        self.access_tables(|tables| {
            let addresses = tables.list_addresses(start..u64::MAX, limit)?.into_iter();
            addresses.filter_map(|address| tables.get_stripe(address).transpose()).collect()
        })
    }

    /// Returns the covered pieces of every encoding of a content, at any node.
    pub fn locate_content(&self, id: (StorageKey, ContentHash)) -> Result<Vec<PieceLocation>> {
        self.access_tables(|tables| tables.locate_content(id))
    }

    /// Returns the covered pieces of the contents `ids`. No crash brings back any other.
    pub fn list_durable_pieces(&self, ids: &[(StorageKey, ContentHash)]) -> Result<Vec<Piece>> {
        let _writer = self.writer.lock();
        self.update_tables(|tables| {
            tables.log.sync()?;
            let mut pieces = Vec::new();
            for &id in ids {
                for PieceLocation { address, .. } in tables.locate_content(id)? {
                    let members =
                        tables.get_stripe(address)?.into_iter().flat_map(|stripe| stripe.members);
                    let members = members.map(|member| member.piece);
                    pieces.extend(members.filter(|piece| piece.encoding.get_id() == id));
                }
            }
            Ok(pieces)
        })
    }

    /// Returns the members and the parity of each intact stripe that has `piece`. There are several
    /// after a replay that lacked the record which ended one.
    pub fn read_stripes(&self, piece: &Piece) -> Result<Vec<(Vec<Member>, Vec<u8>)>> {
        self.access_tables(|tables| {
            let (mut previous, mut stripes) = (Vec::new(), Vec::new());
            // An edit or a compaction may move a stripe between the lookup and the read.
            loop {
                let locations = tables.locate_piece(piece)?;
                if locations == previous {
                    return Ok(stripes);
                }
                stripes.clear();
                for location in &locations {
                    if let Some(stripe) = tables.get_stripe(location.address)?
                        && let Some(parity) = self.read_current_parity(tables, &stripe)?
                    {
                        stripes.push((stripe.members, parity));
                    }
                }
                previous = locations;
            }
        })
    }

    /// Returns the first `limit` contents from `start` to the end of its slot that have covered pieces
    /// of `node`, each with the sum of the lengths of those.
    pub fn list_covered_bytes(
        &self,
        node: &str,
        start: (StorageKey, ContentHash),
        limit: usize,
    ) -> Result<Vec<((StorageKey, ContentHash), u64)>> {
        self.access_tables(|tables| tables.list_covered_bytes(node, start, limit))
    }

    /// Returns summaries that equal those of the stores of `node` where exactly its contents are covered.
    pub fn summarize_slots(&self, node: &str) -> Result<Vec<(u16, SlotSummary)>> {
        self.access_tables(|tables| tables.summarize_slots(node))
    }

    /// Returns the nodes that have a covered piece.
    pub fn list_nodes(&self) -> Result<Vec<Name>> {
        self.access_tables(Tables::list_nodes)
    }

    /// Offers the stripes of a size class that are not full. Once `accept` has returned false, the
    /// other stripes with members at the same nodes are skipped.
    pub fn select_open_stripes(
        &self,
        class: u8,
        accept: &mut dyn FnMut(&Stripe) -> bool,
    ) -> Result<()> {
        self.access_tables(|tables| tables.select_open_stripes(class, accept))
    }
}
