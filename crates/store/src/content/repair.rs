//! Chooses the stored form of a content that has, or had, a record.
//!
//! Stored deltas may name such a content. So it takes only its previous base, or a base of smaller
//! rank, or none. Neither can deepen a chain beyond the limit or close a cycle.

use deltastore_model::limits::CHAIN_DEPTH_MAX;
use deltastore_model::{ContentHash, StorageKey};

use super::ContentStore;
use super::chain::StoredChain;
use super::damage::is_damage;
use super::record::{ContentId, Entry, IndexValue};
use super::staging::{Base, Precondition, StagedEncoding, Target};
use crate::{Result, StoreError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DamagedBase {
    Stored(ContentHash),
    /// Its record is gone, so its hash is unknown.
    Lost,
}

/// Returns whether the content of `entry` may be stored again as a delta on the first link of `chain`.
pub(super) fn is_valid_base(entry: &Entry, chain: &StoredChain) -> bool {
    let (header, base) = (&entry.header, &chain.entries[0]);
    let has_smaller_rank = header.flags.has_strict_rank
        && base.header.rank < header.rank
        && base.header.ordinal <= header.ordinal;
    (has_smaller_rank || entry.get_base_id() == Some(base.id)) && chain.get_depth() < header.rank
}

impl ContentStore {
    /// Returns the base that the record of a content names, even if either is damaged. A delta
    /// against that base repairs the content.
    pub fn get_stored_base(
        &self,
        key: StorageKey,
        hash: ContentHash,
    ) -> Result<Option<ContentHash>> {
        let Some(base_id) = self.get_base_id(key, hash)? else { return Ok(None) };
        Ok(self.storage.get_entry(base_id)?.map(|base| base.get_content().hash))
    }

    /// Returns the nearest link below a content that is known to be damaged. Reads only the index.
    pub fn find_damaged_base(
        &self,
        key: StorageKey,
        hash: ContentHash,
    ) -> Result<Option<DamagedBase>> {
        let mut base_id = self.get_base_id(key, hash)?;
        for _ in 0..CHAIN_DEPTH_MAX {
            let Some(id) = base_id else { break };
            let Some(base) = self.storage.get_entry(id)? else {
                return Ok(Some(DamagedBase::Lost));
            };
            if self.damage.contains(id) {
                return Ok(Some(DamagedBase::Stored(base.get_content().hash)));
            }
            base_id = base.get_base_id();
        }
        Ok(None)
    }

    /// Returns whether the chain of a content needs a link that is purged, or one of `lost_hashes`.
    pub fn has_irreparable_base(
        &self,
        key: StorageKey,
        hash: ContentHash,
        lost_hashes: &[ContentHash],
    ) -> Result<bool> {
        let mut entries = Vec::new();
        match self.find_entries(key, hash, &mut entries) {
            Err(StoreError::NotFound) => return Ok(false),
            result => result?,
        }
        for id in entries.iter().filter_map(Entry::get_base_id) {
            if lost_hashes.iter().any(|&lost| ContentId::new(key, lost) == id)
                || self.storage.has_tombstone(id)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn get_base_id(&self, key: StorageKey, hash: ContentHash) -> Result<Option<ContentId>> {
        Ok(self.storage.get_entry(ContentId::new(key, hash))?.and_then(|entry| entry.get_base_id()))
    }

    /// Returns whether the index value `previous` is a stored form of `target` that rebuilds, from
    /// links without known damage.
    pub(super) fn is_intact(&self, target: &Target, previous: IndexValue) -> Result<bool> {
        let Some(entry) = previous.into_entry(target.id) else { return Ok(false) };
        let (stored_hash, hash) = (entry.get_content().hash, target.content.hash);
        if stored_hash != hash {
            let message = format!("hash={hash} has the same prefix as stored hash={stored_hash}");
            return Err(StoreError::InvalidInput(message));
        }
        match self.verify_stored(target.id.key, hash) {
            Ok(_) => Ok(self.get_info(target.id.key, hash)?.is_some()),
            Err(StoreError::Corrupt(_) | StoreError::NotFound) => Ok(false),
            Err(error) => Err(error),
        }
    }

    fn is_base_usable(&self, chain: &StoredChain) -> Result<bool> {
        let (key, hash) = (chain.entries[0].id.key, chain.get_content(0).hash);
        let check = |chain: &StoredChain| self.check_links(chain).and_then(|()| chain.check_hash());
        match self.use_chain(key, hash, check) {
            Err(StoreError::Corrupt(_) | StoreError::NotFound) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Stores the damaged `target` as a delta against its previous base, or else as `parent_delta`.
    /// Returns the result of `publish_encoding`, or `None` if neither base is valid and intact.
    pub(super) fn repair_as_delta(
        &self,
        target: &Target,
        parent_delta: Option<StagedEncoding>,
        precondition: Precondition,
    ) -> Result<Option<bool>> {
        let Some(entry) = precondition.previous.and_then(|value| value.into_entry(target.id))
        else {
            return Ok(None);
        };
        let publish = |delta: StagedEncoding| {
            self.publish_encoding(target, delta, precondition, false).map(Some)
        };
        let parent_delta = parent_delta
            .filter(|delta| delta.base.is_some_and(|base| is_valid_base(&entry, base.chain)));
        let parent_hash = parent_delta.as_ref().and_then(|delta| delta.get_encoded().base);
        let base_hash = self.get_stored_base(target.id.key, target.content.hash)?;
        if let Some(base_hash) = base_hash.filter(|_| base_hash != parent_hash)
            && let Some(chain) = &self.load_base_chain(target.id.key, base_hash)?
            && is_valid_base(&entry, chain)
        {
            let base = Some(Base { chain, link_index: 0 });
            let encoded = self.encode_target(target, base, &self.get_encode_options());
            match encoded.and_then(|(delta, _)| publish(delta)) {
                // Also a base whose links are intact may fail to rebuild.
                Err(error) if is_damage(&error) && !self.is_base_usable(chain)? => {}
                result => return result,
            }
        }
        parent_delta.map_or(Ok(None), publish)
    }
}
