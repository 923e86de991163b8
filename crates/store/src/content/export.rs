//! Encodings and signatures of stored contents, for other nodes and for clients.

use std::io::Write;
use std::sync::Arc;

use deltastore_delta::{
    EncodeOptions, Encoding, ReadAt, Signature, SnapshotView, TokenSignature, derive_delta,
    encode_delta, encode_from_signature, encode_snapshot, try_token_delta, write_signature,
    write_token_signature,
};
use deltastore_model::{ContentHash, StorageKey};

use super::chain::{StoredChain, check_rebuilt_hash, convert_input_error};
use super::damage::is_damage;
use super::record::ContentId;
use super::staging::Base;
use super::{CacheItem, ContentStore, DeltaKinds, Encoded};
use crate::{Blob, Result, StoreError};

/// A delta to a content up to this size is encoded from the contents, which costs little and gives
/// the shortest.
pub(super) const REENCODED_EXPORT_BYTES_MAX: u64 = 1 << 20;
/// A derived delta is sent within seconds, so the time to compress it counts as much as its length.
const DERIVED_OPTIONS: EncodeOptions = EncodeOptions { compression_level: 1 };

impl DeltaKinds {
    fn includes(self, encoding: &Encoding) -> bool {
        self == Self::PlainOrToken || !encoding.is_token_delta()
    }
}

fn open_encoding(blob: &Blob) -> Result<Encoding> {
    Ok(Encoding::open(Arc::new(blob.clone()))?)
}

impl ContentStore {
    /// Returns an encoding that a receiver with `receiver_bases` (best first) can rebuild.
    ///
    /// That is the stored delta if the receiver has its base, else a delta against the first of
    /// `receiver_bases` that this store holds, else a snapshot. It is also a snapshot if the disk has
    /// no space for a computed delta.
    pub fn export(
        &self,
        key: StorageKey,
        hash: ContentHash,
        receiver_bases: &[ContentHash],
    ) -> Result<Encoded> {
        self.export_as(key, hash, receiver_bases, DeltaKinds::PlainOrToken)
    }

    /// Like `export`, for a receiver that applies only deltas of `kinds`.
    pub fn export_as(
        &self,
        key: StorageKey,
        hash: ContentHash,
        receiver_bases: &[ContentHash],
        kinds: DeltaKinds,
    ) -> Result<Encoded> {
        let first_base = receiver_bases.first().copied();
        if let Some(encoded) = self.export_stored_form(key, hash, first_base, kinds, true)? {
            return Ok(encoded);
        }
        let encode = || match self.encode_export(key, hash, receiver_bases, kinds) {
            Err(StoreError::Full) => self.export_snapshot_view(key, hash),
            result => result,
        };
        match *receiver_bases {
            [base]
                if self.get_info(key, hash)?.is_some() && self.get_info(key, base)?.is_some() =>
            {
                self.caches
                    .items
                    .get_or_compute(((key, hash), CacheItem::Delta(base, kinds)), encode)
            }
            _ => encode(),
        }
    }

    /// Returns the stored encoding if it is intact, has `base` and is of `kinds`. Without `is_checked`,
    /// only known damage counts. Reads no other link of the chain.
    pub fn export_stored_form(
        &self,
        key: StorageKey,
        hash: ContentHash,
        base: Option<ContentHash>,
        kinds: DeltaKinds,
        is_checked: bool,
    ) -> Result<Option<Encoded>> {
        let base_id = base.map(|base| ContentId::new(key, base));
        let entry = self.storage.get_entry(ContentId::new(key, hash))?;
        let entry = entry.filter(|entry| {
            (entry.get_content().hash, entry.get_base_id()) == (hash, base_id)
                && !self.damage.contains(entry.id)
        });
        let open = |entry| {
            let blob = match is_checked {
                true => self.read_checked_encoding(&entry)?,
                false => self.storage.open_body(&entry)?,
            };
            let is_usable =
                kinds == DeltaKinds::PlainOrToken || kinds.includes(&open_encoding(&blob)?);
            Ok(is_usable.then_some(Encoded { base, blob }))
        };
        match entry.map_or(Ok(None), open) {
            Err(error) if is_damage(&error) => Ok(None),
            result => result,
        }
    }

    /// Returns a snapshot without writing a temporary file.
    fn export_snapshot_view(&self, key: StorageKey, hash: ContentHash) -> Result<Encoded> {
        let blob = self.use_chain(key, hash, |chain| {
            if chain.get_depth() == 0 {
                return self.read_checked_encoding(&chain.entries[0]);
            }
            let target = chain.open_view(0, u64::MAX)?;
            Ok(Blob::from_view(Arc::new(SnapshotView::new(target, DERIVED_OPTIONS)?)))
        })?;
        Ok(Encoded { base: None, blob })
    }

    fn encode_export(
        &self,
        key: StorageKey,
        hash: ContentHash,
        receiver_bases: &[ContentHash],
        kinds: DeltaKinds,
    ) -> Result<Encoded> {
        // The result gets checksums of its own, and nothing compares it with the content's hash.
        self.check_attachments(key, hash)?;
        self.use_chain(key, hash, |chain| {
            let stored_base = chain.get_info().base;
            let export_stored = || {
                let blob = self.read_checked_encoding(&chain.entries[0])?;
                Ok(Encoded { base: stored_base, blob })
            };
            let is_stored_usable = kinds.includes(&chain.encodings[0])
                && stored_base.is_none_or(|base| receiver_bases.contains(&base));
            for &base in receiver_bases {
                if is_stored_usable && stored_base == Some(base) {
                    return export_stored();
                }
                if let Some(blob) = self.export_delta(key, chain, base, kinds)? {
                    if is_stored_usable && chain.entries[0].header.stored_bytes <= blob.get_length()
                    {
                        return export_stored();
                    }
                    return Ok(Encoded { base: Some(base), blob });
                }
            }
            if stored_base.is_none() {
                return export_stored();
            }
            let (target, options) = (self.open_link_content(chain, 0)?, self.get_encode_options());
            let (blob, _) = self.write_blob(|output| encode_snapshot(&target, &options, output))?;
            Ok(Encoded { base: None, blob })
        })
    }

    /// Returns a delta from `base` to the content of `chain`, or `None` if `base` is not usable.
    fn export_delta(
        &self,
        key: StorageKey,
        chain: &StoredChain,
        base: ContentHash,
        kinds: DeltaKinds,
    ) -> Result<Option<Blob>> {
        match self.check_attachments(key, base) {
            Err(error) if is_damage(&error) => return Ok(None),
            result => result?,
        }
        let Some(base_chain) = self.load_base_chain(key, base)? else { return Ok(None) };
        if let Some(blob) = self.derive_between(&base_chain, chain, kinds) {
            return Ok(Some(blob));
        }
        let target = self.open_link_content(chain, 0)?;
        match self.encode_between(&base_chain, &target, kinds) {
            Err(error) if is_damage(&error) && self.diagnose_base_chain(&base_chain)? => Ok(None),
            result => result.map(Some),
        }
    }

    /// Composes or inverts the links between two chains that meet, at the cost of their edits. After
    /// an error, encoding the contents finds any damage.
    fn derive_between(
        &self,
        base: &StoredChain,
        target: &StoredChain,
        kinds: DeltaKinds,
    ) -> Option<Blob> {
        let pairs = base.entries.iter().rev().zip(target.entries.iter().rev());
        let shared_count = pairs.take_while(|(left, right)| left.id == right.id).count();
        let is_usable = |chain: &StoredChain| {
            chain.encodings.iter().rev().skip(shared_count).all(|link| kinds.includes(link))
        };
        let size_min = self.options.reencode_size_max.min(REENCODED_EXPORT_BYTES_MAX);
        if shared_count == 0
            || target.get_content(0).size <= size_min
            || !is_usable(base)
            || !is_usable(target)
        {
            return None;
        }
        let derive = |output: &mut dyn Write| {
            derive_delta(&base.encodings, &target.encodings, shared_count, &DERIVED_OPTIONS, output)
        };
        self.write_blob(derive).ok().map(|(blob, _)| blob)
    }

    fn encode_between(
        &self,
        base_chain: &StoredChain,
        target: &Arc<dyn ReadAt>,
        kinds: DeltaKinds,
    ) -> Result<Blob> {
        let (source, options) = (self.open_link_content(base_chain, 0)?, self.get_encode_options());
        let (plain, _) =
            self.write_blob(|output| encode_delta(&source, target, &options, output))?;
        if kinds == DeltaKinds::PlainOrToken && self.options.makes_token_deltas {
            let hint = open_encoding(&plain)?;
            let (blob, is_better) = self.write_blob(|output| {
                try_token_delta(&source, target, Some(&hint), &options, output)
            })?;
            return Ok(if is_better { blob } else { plain });
        }
        Ok(plain)
    }

    /// Returns a delta to a content from the base that `signature` describes.
    pub fn export_for_signature(
        &self,
        key: StorageKey,
        hash: ContentHash,
        signature: &[u8],
    ) -> Result<Blob> {
        if let Some(signature) = TokenSignature::parse(signature).map_err(convert_input_error)? {
            return self.export_for_token_signature(key, hash, &signature);
        }
        let signature = Signature::parse(signature).map_err(convert_input_error)?;
        self.use_chain(key, hash, |chain| {
            let (target, options) = (self.open_link_content(chain, 0)?, self.get_encode_options());
            let (blob, (_, actual)) = self.write_blob(|output| {
                encode_from_signature(&signature, &target, &options, output)
            })?;
            check_rebuilt_hash(actual.into(), hash)?;
            Ok(blob)
        })
    }

    fn export_for_token_signature(
        &self,
        key: StorageKey,
        hash: ContentHash,
        signature: &TokenSignature,
    ) -> Result<Blob> {
        self.use_chain(key, hash, |chain| {
            let target = self.open_token_form(Base { chain, link_index: 0 })?;
            let options = self.get_encode_options();
            Ok(self.write_blob(|output| signature.encode_delta(&target, &options, output))?.0)
        })
    }

    /// Returns a signature for `export_for_signature`: that of the token form, if edits of this
    /// content are token deltas.
    pub fn get_node_signature(&self, key: StorageKey, hash: ContentHash) -> Result<Blob> {
        if !self.expects_token_delta(key, hash)? {
            return self.get_signature(key, hash);
        }
        self.use_chain(key, hash, |chain| {
            let base = self.open_token_form(Base { chain, link_index: 0 })?;
            Ok(self.write_blob(|output| write_token_signature(&base, output))?.0)
        })
    }

    /// Returns the block signature of a content, against which a client can encode a delta.
    pub fn get_signature(&self, key: StorageKey, hash: ContentHash) -> Result<Blob> {
        if let Some(signature) =
            self.caches.items.get_item::<bytes::Bytes>(((key, hash), CacheItem::Signature))
            && self.get_info(key, hash)?.is_some()
        {
            return Ok(signature.into());
        }
        // The save that follows needs the same bytes.
        self.preload_base(key, hash)?;
        self.use_chain(key, hash, |chain| {
            let base = self.open_link_content(chain, 0)?;
            Ok(self.write_blob(|output| write_signature(&base, output))?.0)
        })
    }

    fn write_blob<T>(
        &self,
        write: impl FnOnce(&mut dyn Write) -> deltastore_delta::Result<T>,
    ) -> Result<(Blob, T)> {
        // The files of downloads count as free space, but one export must not evict another.
        let download_bytes = self.get_cache().get_downloads().get_file_bytes();
        let mut writer = self
            .create_blob_writer(0)
            .with_reserve(self.options.get_inline_reserve() + download_bytes);
        let result = write(&mut writer)?;
        Ok((writer.finish()?, result))
    }
}
