//! The stored encodings of a content as one byte string, from which a client rebuilds it.

use std::ops::Range;

use bytes::Bytes;
use deltastore_model::limits::CHAIN_DEPTH_MAX;
use deltastore_model::{ContentHash, StorageKey};

use super::damage::is_damage;
use super::export::REENCODED_EXPORT_BYTES_MAX;
use super::policy::CHAIN_BYTES_FACTOR;
use super::record::Entry;
use super::{ContentStore, Encoded};
use crate::{Blob, Result};

/// A chain is sent as it is stored while it exceeds a snapshot by at most that divided by this,
const CHAIN_EXCESS_DIVISOR: u64 = 2;
/// plus this many bytes.
const CHAIN_EXCESS_BYTES: u64 = 512;

/// Encodings that rebuild a content, its own first.
#[derive(Clone, Debug)]
pub struct Links {
    /// The base of the last encoding, or `None` if that is a snapshot.
    pub base: Option<ContentHash>,
    /// The targets of the encodings after the first, which a receiver can rebuild too.
    pub ancestors: Vec<ContentHash>,
    pub blobs: Vec<Blob>,
}

impl From<Encoded> for Links {
    fn from(encoded: Encoded) -> Self {
        Self { base: encoded.base, ancestors: Vec::new(), blobs: vec![encoded.blob] }
    }
}

impl Links {
    /// Returns what lies in `range` of the concatenated encodings.
    pub fn read_range(&self, mut range: Range<u64>) -> Result<Bytes> {
        let mut parts = Vec::new();
        for blob in &self.blobs {
            let length = blob.get_length();
            if range.start < length && !range.is_empty() {
                parts.push(blob.read_bytes(range.start, (range.end - range.start) as usize)?);
            }
            range = range.start.saturating_sub(length)..range.end.saturating_sub(length);
        }
        Ok(if parts.len() == 1 { parts.swap_remove(0) } else { parts.concat().into() })
    }
}

/// Returns whether the chain of `entries` is not much longer than a snapshot of its content.
fn is_compact(entries: &[Entry]) -> bool {
    let (size, snapshot) = (entries[0].header.size, &entries[entries.len() - 1].header);
    let scale = size as f64 / snapshot.size.max(1) as f64;
    let snapshot_bytes = size.min((snapshot.stored_bytes as f64 * scale) as u64);
    let chain_bytes: u64 = entries.iter().map(|entry| entry.header.stored_bytes).sum();
    chain_bytes <= snapshot_bytes + snapshot_bytes / CHAIN_EXCESS_DIVISOR + CHAIN_EXCESS_BYTES
}

/// Returns whether the chain of `entries` is long enough for a similar content to become a snapshot.
fn is_half_full(entries: &[Entry]) -> bool {
    let chain_bytes: u64 = entries.iter().map(|entry| entry.header.stored_bytes).sum();
    entries[0].header.rank >= CHAIN_DEPTH_MAX / 2
        || chain_bytes >= CHAIN_BYTES_FACTOR / 2 * entries[0].header.size
}

impl ContentStore {
    /// Returns whether this store holds `base`, and a client's delta from it is worth computing.
    /// Two short chains that do not meet are on the two sides of a rewrite, and share few bytes.
    pub fn is_useful_base(
        &self,
        key: StorageKey,
        hash: ContentHash,
        base: ContentHash,
    ) -> Result<bool> {
        if self.get_info(key, base)?.is_none() {
            return Ok(false);
        }
        let (mut targets, mut bases) = (Vec::new(), Vec::new());
        self.find_entries(key, hash, &mut targets)?;
        self.find_entries(key, base, &mut bases)?;
        Ok(targets.last().map(|entry| entry.id) == bases.last().map(|entry| entry.id)
            || targets[0].header.size <= REENCODED_EXPORT_BYTES_MAX
            || is_half_full(&targets)
            || is_half_full(&bases))
    }

    /// Returns the stored delta of a content if that has `base`, or without `base`, its whole chain
    /// if that is compact. Nothing is read, so only the encodings' own checksums protect them.
    pub fn open_links(
        &self,
        key: StorageKey,
        hash: ContentHash,
        base: Option<ContentHash>,
    ) -> Result<Option<Links>> {
        let (mut entries, epoch) = (Vec::new(), self.storage.get_epoch());
        self.find_entries(key, hash, &mut entries)?;
        let link_count = if base.is_some() { 1 } else { entries.len() };
        let is_usable = match base {
            Some(_) => entries.get(1).map(|entry| entry.get_content().hash) == base,
            None => entries[link_count - 1].header.base.is_none() && is_compact(&entries),
        };
        let entries = &entries[..link_count];
        if !is_usable || entries.iter().any(|entry| self.damage.contains(entry.id)) {
            return Ok(None);
        }
        let ancestors = entries[1..].iter().map(|entry| entry.get_content().hash).collect();
        match entries.iter().map(|entry| self.storage.open_body(entry)).collect() {
            // A compaction, a repair or a recovery may have moved a link. A rebuild finds out.
            Err(error) if is_damage(&error) => Ok(None),
            _ if epoch != self.storage.get_epoch() => Ok(None),
            blobs => Ok(Some(Links { base, ancestors, blobs: blobs? })),
        }
    }
}
