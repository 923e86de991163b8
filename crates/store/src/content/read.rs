//! Reads of byte ranges, and verification against the disk.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use deltastore_delta::{Encoding, PART_BYTES, compute_hash};
use deltastore_model::{Content, ContentHash, StorageKey};

use super::cache::{CacheItem, OpenChain, OpenLinks, Part, WHOLE_BYTES_MAX};
use super::chain::{StoredChain, check_rebuilt_hash};
use super::damage::is_damage;
use super::record::{ContentId, Entry};
use super::{ContentInfo, ContentStore};
use crate::{Result, StoreError};

fn open_links(chain: &StoredChain) -> Result<Arc<OpenLinks>> {
    let (content, depth) = (chain.get_content(0), chain.get_depth());
    let encodings = chain.encodings.clone();
    Ok(Arc::new(OpenLinks { content, depth, epoch: chain.epoch, encodings }))
}

impl ContentStore {
    /// Returns up to `length` bytes from `offset`, and the depth of the stored form.
    ///
    /// Every stored byte that is used is covered by a checksum. A small content, and a range
    /// that covers a whole content, are also checked against the hash. See also `check_attachments`.
    pub fn read_range(
        &self,
        key: StorageKey,
        hash: ContentHash,
        offset: u64,
        length: usize,
    ) -> Result<(Bytes, u8)> {
        let get_cached = |item| self.caches.items.get_item::<Part>(((key, hash), item));
        let part = match get_cached(CacheItem::Whole) {
            Some(part) => part,
            None => {
                let entry = self.storage.get_entry(ContentId::new(key, hash))?;
                let entry = entry.filter(|entry| entry.get_content().hash == hash);
                let entry = entry.ok_or(StoreError::NotFound)?;
                if !self.caches.is_whole(entry.header.size) {
                    return self.read_large_range(key, entry.get_content(), offset, length);
                }
                self.read_whole_content(&entry)?
            }
        };
        let start = offset.min(part.content.size) as usize;
        let bytes = part.bytes.slice(start..start + length.min(part.bytes.len() - start));
        // A caller that keeps a slice would keep all of a large content in memory.
        let is_copied = part.content.size > PART_BYTES && bytes.len() < part.bytes.len();
        Ok((if is_copied { Bytes::copy_from_slice(&bytes) } else { bytes }, part.depth))
    }

    /// Returns the item that a read of part `index` must rebuild, with the size of a content that takes as
    /// long, if that is much more work than a part: a whole content, or the conversion of a token delta.
    pub fn find_long_rebuild(
        &self,
        key: StorageKey,
        Content { hash, size }: Content,
        index: u64,
    ) -> Result<Option<(CacheItem, u64)>> {
        let is_cached = |item| self.caches.items.get_item::<Part>(((key, hash), item)).is_some();
        if size <= PART_BYTES || is_cached(CacheItem::Whole) {
            return Ok(None);
        } else if self.caches.is_whole(size) {
            return Ok(Some((CacheItem::Whole, size)));
        }
        let item = CacheItem::Part(index);
        let needs_conversion = !is_cached(item)
            && self.open_chain(key, hash)?.links.encodings.iter().any(|link| link.is_token_delta());
        Ok(needs_conversion.then_some((item, size.min(WHOLE_BYTES_MAX))))
    }

    /// Returns whether a content is cached whole and is stored as a token delta. Its bytes are then
    /// about as short as its chain, and spare a client the conversion of every edited stream.
    pub fn has_converted_head(&self, key: StorageKey, hash: ContentHash) -> Result<bool> {
        let head = self.caches.items.get_item::<Part>(((key, hash), CacheItem::Whole));
        if head.is_none_or(|head| head.depth == 0 || head.content.size <= PART_BYTES) {
            return Ok(false);
        }
        let Some(entry) = self.storage.get_entry(ContentId::new(key, hash))? else {
            return Ok(false);
        };
        let encoding = self.storage.open_body(&entry).map(|blob| Encoding::open(Arc::new(blob)));
        Ok(matches!(encoding, Ok(Ok(encoding)) if encoding.is_token_delta()))
    }

    fn read_large_range(
        &self,
        key: StorageKey,
        content: Content,
        offset: u64,
        length: usize,
    ) -> Result<(Bytes, u8)> {
        let start = offset.min(content.size);
        let length = (length as u64).min(content.size - start) as usize;
        let part_offset = (start % PART_BYTES) as usize;
        if length as u64 == content.size {
            let read = |chain: &StoredChain| Ok((self.rebuild_whole(chain, 0)?, chain.get_depth()));
            self.use_chain(key, content.hash, read)
        } else if length == 0 || !self.caches.items.is_enabled() {
            self.rebuild_range(key, content.hash, start, length)
        } else if part_offset + length <= PART_BYTES as usize {
            let part = self.read_part(key, content, start / PART_BYTES)?;
            Ok((part.bytes.slice(part_offset..part_offset + length), part.depth))
        } else {
            self.concatenate_parts(key, content, start, length)
        }
    }

    fn concatenate_parts(
        &self,
        key: StorageKey,
        content: Content,
        start: u64,
        length: usize,
    ) -> Result<(Bytes, u8)> {
        let (mut bytes, mut depth) = (Vec::with_capacity(length), 0);
        while bytes.len() < length {
            let offset = start + bytes.len() as u64;
            let part = self.read_part(key, content, offset / PART_BYTES)?;
            let rest = &part.bytes[(offset % PART_BYTES) as usize..];
            bytes.extend_from_slice(&rest[..rest.len().min(length - bytes.len())]);
            depth = part.depth;
        }
        Ok((bytes.into(), depth))
    }

    fn read_whole_content(&self, entry: &Entry) -> Result<Part> {
        let (key, content) = (entry.id.key, entry.get_content());
        self.caches.items.get_or_compute(entry.get_cache_key(CacheItem::Whole), || {
            if self.caches.items.is_enabled()
                && let Ok(part) = self.rebuild_from_cached_link(entry, true)
            {
                return Ok(part);
            }
            self.use_chain(key, content.hash, |chain| {
                Ok(Part { content, depth: chain.get_depth(), bytes: self.rebuild_whole(chain, 0)? })
            })
        })
    }

    fn read_part(&self, key: StorageKey, content: Content, part_index: u64) -> Result<Part> {
        self.caches.items.get_or_compute(((key, content.hash), CacheItem::Part(part_index)), || {
            let offset = part_index * PART_BYTES;
            let length = PART_BYTES.min(content.size - offset) as usize;
            let (bytes, depth) = self.rebuild_range(key, content.hash, offset, length)?;
            Ok(Part { content, depth, bytes })
        })
    }

    fn open_chain(&self, key: StorageKey, hash: ContentHash) -> Result<Arc<OpenChain>> {
        let id = ContentId::new(key, hash);
        self.caches.get_or_open_chain(id, || self.use_chain(key, hash, open_links))
    }

    /// Reads through the cached chain. If that fails, the chain is loaded again, because it may
    /// predate a repair.
    fn rebuild_range(
        &self,
        key: StorageKey,
        hash: ContentHash,
        offset: u64,
        length: usize,
    ) -> Result<(Bytes, u8)> {
        let id = ContentId::new(key, hash);
        let read_chain = |chain: &OpenChain| -> Result<(Bytes, u8)> {
            let mut bytes = vec![0; length];
            chain.view.read_range(offset, &mut bytes)?;
            self.rebuilt_bytes.fetch_add(length as u64, Ordering::Relaxed);
            Ok((bytes.into(), chain.links.depth))
        };
        let cached = self.open_chain(key, hash)?;
        match read_chain(&cached) {
            Err(error) if is_damage(&error) => {}
            // A recovery can reuse the addresses that the chain refers to.
            _ if cached.links.epoch != self.storage.get_epoch()
                || cached.links.content.hash != hash => {}
            result => return result,
        }
        self.caches.remove_chain(id);
        self.use_chain(key, hash, |chain| read_chain(&OpenChain::new(open_links(chain)?)?))
    }

    /// Rebuilds a content from the disk, without the caches, and checks its hash. Like an insert,
    /// this cancels a pending drop of `key`.
    pub fn verify(&self, key: StorageKey, hash: ContentHash) -> Result<ContentInfo> {
        let _operation = self.drops.begin_operation(key);
        self.verify_stored(key, hash)
    }

    pub(super) fn verify_stored(&self, key: StorageKey, hash: ContentHash) -> Result<ContentInfo> {
        self.use_chain(key, hash, |chain| {
            let entry = &chain.entries[0];
            self.load_cold_attachments(chain, 0);
            // A rebuild does not read the record's header, without which a replay loses it.
            let was_damaged = self.damage.contains(entry.id);
            if was_damaged {
                self.read_checked_encoding(entry)?;
            } else if !chain.is_checked() {
                self.storage.read_body(entry)?;
            }
            check_rebuilt_hash(compute_hash(&chain.fold_links(None, 0)?)?.into(), hash)?;
            self.rebuilt_bytes.fetch_add(entry.header.size, Ordering::Relaxed);
            if was_damaged {
                self.damage.remove_repaired(entry.id);
            }
            Ok(chain.get_info())
        })
    }
}
