//! The backlog of contents that were stored on a confirmation, and have yet to be rebuilt from a disk.
//!
//! The index gets a row for each such record when it is appended or replayed. Rows are removed without
//! a log record, so a crash only repeats work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use deltastore_delta::{Chain, Encoding, TokenCache, compute_hash};
use deltastore_model::{ContentHash, StorageKey};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::ContentStore;
use super::chain::{StoredChain, check_rebuilt_hash};
use super::record::{ContentId, DEFERRED_COUNT_KEY, DEFERRED_TAG, Entry, encode_value};
use super::storage::read_value;
use crate::index::IndexBatch;
use crate::{Result, StoreError};

const CARRIED_TOKEN_BYTES_MAX: usize = 128 << 20;

/// What a store can tell other sites about the deferred rebuild of a content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RebuildState {
    /// The content is absent, damaged, or was not stored on a confirmation.
    Unknown,
    Pending,
    /// This store or another site has rebuilt it from a disk.
    Complete,
}

/// A content of the backlog.
#[derive(Clone, Copy)]
pub struct DeferredContent {
    entry: Entry,
    /// Whether the next content of its list is a delta against it.
    has_dependant: bool,
}

impl DeferredContent {
    pub fn get_id(&self) -> (StorageKey, ContentHash) {
        (self.entry.id.key, self.entry.get_content().hash)
    }

    pub fn get_size(&self) -> u64 {
        self.entry.header.size
    }
}

/// A position in the backlog.
#[derive(Clone, Copy)]
pub struct DeferredCursor(ContentId);

/// The tokens of the pieces that a pass has restored.
#[derive(Clone, Default)]
struct CarriedTokens(Arc<Mutex<TokensByDigest>>);

#[derive(Default)]
struct TokensByDigest {
    pieces: BTreeMap<[u8; 32], Vec<u8>>,
    byte_count: usize,
}

impl TokenCache for CarriedTokens {
    fn insert_tokens(&self, digest: [u8; 32], tokens: &[u8]) {
        let TokensByDigest { pieces, byte_count } = &mut *self.0.lock();
        if *byte_count + tokens.len() <= CARRIED_TOKEN_BYTES_MAX && !pieces.contains_key(&digest) {
            *byte_count += tokens.len();
            pieces.insert(digest, tokens.to_vec());
        }
    }

    fn take_tokens(&self, digest: [u8; 32]) -> Option<Vec<u8>> {
        let TokensByDigest { pieces, byte_count } = &mut *self.0.lock();
        pieces.remove(&digest).inspect(|tokens| *byte_count -= tokens.len())
    }
}

/// Carries what one rebuild has read from the disk to that of its dependant, so that successive
/// versions decode their chain once.
#[derive(Default)]
pub struct RebuildPass {
    base: Option<(Entry, Bytes)>,
    tokens: CarriedTokens,
}

impl ContentStore {
    pub(super) fn get_deferred_count(&self) -> u64 {
        self.storage.get_value(DEFERRED_COUNT_KEY).ok().flatten().unwrap_or(0)
    }

    pub fn get_rebuild_state(&self, key: StorageKey, hash: ContentHash) -> Result<RebuildState> {
        let id = ContentId::new(key, hash);
        let is_deferred =
            self.storage.get_entry(id)?.is_some_and(|entry| entry.header.flags.is_deferred);
        if !is_deferred || self.get_info(key, hash)?.is_none() {
            return Ok(RebuildState::Unknown);
        }
        Ok(match self.storage.get_value::<()>(&id.encode_deferred_key())? {
            Some(()) => RebuildState::Pending,
            None => RebuildState::Complete,
        })
    }

    /// Returns the intact contents among the next `limit` of the backlog, bases before their dependants,
    /// and the cursor to continue from. Removes those that were dropped, purged or stored again.
    pub fn list_deferred(
        &self,
        after: Option<DeferredCursor>,
        limit: usize,
    ) -> Result<(Vec<DeferredContent>, Option<DeferredCursor>)> {
        let start = after.map(|cursor| [&cursor.0.encode_deferred_key()[..], &[0]].concat());
        let rows = {
            let _recovery = self.storage.exclude_recovery()?;
            let start = start.as_deref().unwrap_or(&[DEFERRED_TAG]);
            self.storage.index.scan(start, Some(&[DEFERRED_TAG + 1]), limit)?
        };
        let ids =
            Vec::from_iter(rows.iter().filter_map(|row| ContentId::decode_deferred_key(&row.0)));
        let mut entries = Vec::new();
        for &id in &ids {
            match self.storage.get_entry(id)? {
                Some(entry) if entry.header.flags.is_deferred && !self.damage.is_dismissed(id) => {
                    entries
                        .extend(self.get_info(id.key, entry.get_content().hash)?.and(Some(entry)))
                }
                obsolete => self.remove_deferred_row(id, obsolete)?,
            }
        }
        entries.sort_by_key(|entry| (entry.id.key, entry.header.ordinal));
        let create_content = |(index, &entry): (usize, &Entry)| {
            let next_base_id = entries.get(index + 1).and_then(Entry::get_base_id);
            DeferredContent { entry, has_dependant: next_base_id == Some(entry.id) }
        };
        let next = ids.last().filter(|_| rows.len() == limit).map(|&id| DeferredCursor(id));
        Ok((entries.iter().enumerate().map(create_content).collect(), next))
    }

    /// Removes `content` from the backlog, because another site has rebuilt it.
    pub fn cancel_deferred_rebuild(&self, content: DeferredContent) -> Result<()> {
        self.remove_deferred_row(content.entry.id, Some(content.entry))
    }

    /// Rebuilds `content` from the disk, without the caches, and removes it from the backlog. If it is
    /// damaged, it appears in `list_damaged` and stays in the backlog.
    pub fn run_deferred_rebuild(
        &self,
        content: DeferredContent,
        pass: &mut RebuildPass,
    ) -> Result<()> {
        match self.rebuild_in_pass(content, pass) {
            Err(StoreError::Corrupt(_) | StoreError::NotFound) => Ok(()),
            result => result,
        }
    }

    /// Like `verify`, for one of several contents that are verified in the order of their inserts, and
    /// which `has_successor`. It counts as the content's deferred rebuild.
    pub fn verify_in_pass(
        &self,
        (key, hash): (StorageKey, ContentHash),
        has_successor: bool,
        pass: &mut RebuildPass,
    ) -> Result<()> {
        let _operation = self.drops.begin_operation(key);
        self.get_info(key, hash)?.ok_or(StoreError::NotFound)?;
        let entry =
            self.storage.get_entry(ContentId::new(key, hash))?.ok_or(StoreError::NotFound)?;
        self.rebuild_in_pass(DeferredContent { entry, has_dependant: has_successor }, pass)
    }

    fn rebuild_in_pass(&self, content: DeferredContent, pass: &mut RebuildPass) -> Result<()> {
        let ((key, hash), entry) = (content.get_id(), &content.entry);
        let RebuildPass { base, tokens } = std::mem::take(pass);
        // The base may have been stored again since, or be that of another disk.
        let base_entry = entry.get_base_id().map(|id| self.storage.get_entry(id)).transpose()?;
        let base = base.filter(|(carried, _)| Some(*carried) == base_entry.flatten());
        let base = base.map(|(_, bytes)| bytes);
        let is_carried = content.has_dependant && self.caches.keeps_head(entry.header.size);
        let mut rebuild = |view: Chain| {
            let view = view.with_token_cache(tokens.clone())?;
            if is_carried {
                let (bytes, actual) = self.caches.load_content(&view)?;
                check_rebuilt_hash(actual, hash)?;
                *pass = RebuildPass { base: Some((*entry, bytes)), tokens: tokens.clone() };
            } else {
                check_rebuilt_hash(compute_hash(&view)?.into(), hash)?;
            }
            self.rebuilt_bytes.fetch_add(entry.header.size, Ordering::Relaxed);
            Ok(())
        };
        let rebuild_on_base = |base: Bytes| {
            let encoding = Encoding::open(Arc::new(self.read_checked_encoding(entry)?))?;
            rebuild(Chain::new(vec![Arc::new(encoding)], Some(Arc::new(base)))?)
        };
        match base.map(rebuild_on_base) {
            Some(Ok(())) => Ok(()),
            None if is_carried => self.use_chain(key, hash, |chain: &StoredChain| {
                self.load_cold_attachments(chain, 0);
                self.storage.read_body(&chain.entries[0])?;
                rebuild(chain.fold_links(None, 0)?)
            }),
            _ => self.verify_stored(key, hash).map(drop),
        }?;
        match entry.header.flags.is_deferred {
            true => self.remove_deferred_row(entry.id, Some(*entry)),
            false => Ok(()),
        }
    }

    /// Does nothing unless the index still has `expected` for `id`.
    fn remove_deferred_row(&self, id: ContentId, expected: Option<Entry>) -> Result<()> {
        let (_writer, index) = (self.storage.lock_writer()?, &self.storage.index);
        let row = id.encode_deferred_key();
        if self.storage.get_entry(id)? == expected && index.get(&row)?.is_some() {
            let count: u64 = read_value(index, DEFERRED_COUNT_KEY)?.unwrap_or(0);
            let mut batch = IndexBatch::default();
            batch.delete(&row);
            batch.put(DEFERRED_COUNT_KEY, &encode_value(&count.saturating_sub(1)));
            index.write(batch, index.get_log_end());
        }
        Ok(())
    }
}
