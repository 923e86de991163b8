//! Staged encodings, which are not yet stored: how they are made, verified and published.

use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::{
    Chain, EncodeOptions, EncodeSummary, Encoding, PART_BYTES, ReadAt, SignatureBuilder,
    copy_and_hash, encode_delta, encode_snapshot,
};
use deltastore_model::limits::CHAIN_DEPTH_MAX;
use deltastore_model::{Content, ContentHash};
use deltastore_scheduler::run_both;

use super::cache::{CacheItem, Part};
use super::chain::{StoredChain, check_rebuilt_hash, read_whole};
use super::head::LoadedContent;
use super::policy::Selection;
use super::record::{ContentId, Entry, Flags, Header, IndexValue, get_hash_suffix};
use super::spool::{Attachment, Spool, SpoolWriter};
use super::storage::Writer;
use super::{ContentStore, Encoded};
use crate::log::SyncedAttachment;
use crate::{Blob, Result};

/// The content that is being stored.
pub struct Target {
    pub id: ContentId,
    pub content: Content,
    pub source: Arc<dyn ReadAt>,
    /// The bytes of `source`, if it was loaded for the cache.
    pub bytes: Option<Bytes>,
    /// If the cache does not keep the content, each pass that hashes it fills this.
    pub signature: Option<SignatureBuilder>,
    /// What one pass over an encoding may decode. Beyond it, an insert stores a snapshot.
    pub work_bytes_max: u64,
}

/// Hashes `source`, and adds its parts to `signature`.
pub fn hash_content(
    source: &dyn ReadAt,
    signature: Option<&SignatureBuilder>,
) -> Result<ContentHash> {
    let add_part = |offset, bytes: &[u8]| {
        signature.inspect(|signature| signature.add_part(offset, bytes));
        Ok(())
    };
    Ok(copy_and_hash(source, &add_part)?.into())
}

/// A link of a stored chain, as the base of a staged encoding.
#[derive(Clone, Copy)]
pub struct Base<'a> {
    pub chain: &'a StoredChain,
    pub link_index: usize,
}

impl Base<'_> {
    fn get_entry(&self) -> &Entry {
        &self.chain.entries[self.link_index]
    }
}

/// An encoding of the target that is not yet stored.
pub struct StagedEncoding<'a> {
    /// `None` for a snapshot.
    pub base: Option<Base<'a>>,
    pub blob: Blob,
    pub encoding: Arc<Encoding>,
    /// Whether the target was rebuilt from it.
    pub is_verified: bool,
    /// Whether these very bytes came from a client.
    pub is_from_client: bool,
    /// Whether a stored content takes the rank that a new one would have on `base`, if that is lower.
    pub lowers_rank: bool,
}

impl StagedEncoding<'_> {
    pub fn get_encoded(&self) -> Encoded {
        let base = self.base.map(|base| base.get_entry().get_content().hash);
        Encoded { base, blob: self.blob.clone() }
    }

    pub fn get_depth(&self) -> usize {
        self.base.map_or(0, |base| base.chain.entries.len() - base.link_index)
    }

    /// Returns whether the policy stores this delta against its base as it is.
    pub fn fits_on_base(&self) -> bool {
        self.base.is_some_and(|Base { chain, link_index }| {
            let (size, delta_bytes) = (self.encoding.get_target_size(), self.blob.get_length());
            Selection { candidates: &chain.list_candidates(), size, delta_bytes }
                .is_allowed(link_index, delta_bytes)
        })
    }

    /// Returns whether this is a client's delta that becomes the stored form of a new content, so that
    /// the insert succeeds only by rebuilding it.
    pub fn is_confirmable(&self, previous: Option<IndexValue>) -> bool {
        self.is_from_client && previous.is_none() && self.fits_on_base()
    }

    /// Returns the view whose `trace_read_work` fails if a read without caches would decode more than
    /// `work_bytes_max`. That is necessary only if this link may need more than its share of that, or
    /// reorders a content of several parts.
    pub fn open_traced_view(&self, work_bytes_max: u64) -> Result<Option<Chain>> {
        let Some(Base { chain, link_index }) = self.base else { return Ok(None) };
        let access = self.encoding.measure_base_access()?;
        if access.frame_bytes > work_bytes_max / u64::from(CHAIN_DEPTH_MAX)
            || access.is_reordering && self.encoding.get_target_size() > PART_BYTES
        {
            let view = chain.fold_links(Some(&self.encoding), link_index)?;
            return Ok(Some(view.with_work_limit(work_bytes_max)));
        }
        Ok(None)
    }

    /// Returns the rank of the record that replaces `previous`, and whether that rank is strict.
    fn get_rank(&self, previous: Option<IndexValue>) -> (u8, bool) {
        let new_rank = self.base.map_or(0, |base| base.chain.get_rank(base.link_index) + 1);
        match previous {
            None => (new_rank, true),
            Some(IndexValue::Stored { header, .. }) => {
                let rank = if self.lowers_rank { header.rank.min(new_rank) } else { header.rank };
                (rank, header.flags.has_strict_rank)
            }
            Some(IndexValue::MissingBase { .. }) => (0, true),
        }
    }
}

/// What the index must still hold for a staged encoding to be published.
#[derive(Clone, Copy)]
pub struct Precondition {
    pub epoch: u64,
    pub previous: Option<IndexValue>,
}

impl ContentStore {
    pub(super) fn get_encode_options(&self) -> EncodeOptions {
        EncodeOptions { compression_level: self.options.compression_level }
    }

    /// Makes a staged encoding of what `write` writes.
    pub(super) fn stage_encoding<'a, T>(
        &self,
        base: Option<Base<'a>>,
        write: impl FnOnce(&mut dyn Write) -> deltastore_delta::Result<T>,
    ) -> Result<(StagedEncoding<'a>, T)> {
        self.stage_and_announce(base, None, write)
    }

    /// Like `stage_encoding`, and passes the bytes so far to `announce` after each write.
    pub(super) fn stage_and_announce<'a, T>(
        &self,
        base: Option<Base<'a>>,
        announce: Option<&dyn Fn(Blob)>,
        write: impl FnOnce(&mut dyn Write) -> deltastore_delta::Result<T>,
    ) -> Result<(StagedEncoding<'a>, T)> {
        let spool = Spool::new(self.options.inline_bytes_max);
        let mut writer = SpoolWriter { store: self, spool, announce };
        let result = write(&mut writer)?;
        let blob = writer.spool.finish()?;
        let encoding = Arc::new(Encoding::open(Arc::new(blob.clone()))?);
        Ok((
            StagedEncoding {
                base,
                blob,
                encoding,
                is_verified: false,
                is_from_client: false,
                lowers_rank: false,
            },
            result,
        ))
    }

    /// Encodes `target` against `base`, or as a snapshot. The summary is that of the plain
    /// encoding, even if a token delta replaces it.
    pub(super) fn encode_target<'a>(
        &self,
        target: &Target,
        base: Option<Base<'a>>,
        options: &EncodeOptions,
    ) -> Result<(StagedEncoding<'a>, EncodeSummary)> {
        let source = base.map(|base| self.open_link_content(base.chain, base.link_index));
        let source = source.transpose()?;
        let (plain, summary) = self.stage_encoding(base, |output| match &source {
            Some(source) => encode_delta(source, &target.source, options, output),
            None => encode_snapshot(&target.source, options, output),
        })?;
        let Some(base) = base else { return Ok((plain, summary)) };
        let hint = plain.encoding.clone();
        Ok((self.choose_delta(target, base, &hint, options, |_| Ok(plain))?, summary))
    }

    /// Rebuilds the target from `staged` and the chain of its base, unless that was done. With
    /// `is_cached`, returns the bytes for the cache.
    fn verify_encoding(
        &self,
        target: &Target,
        staged: &StagedEncoding,
        is_cached: bool,
    ) -> Result<Option<Bytes>> {
        let chain = staged.base.filter(|base| base.link_index == 0).map(|base| base.chain);
        if staged.is_verified {
            return self.check_links_during(chain, || Ok(target.bytes.clone()));
        }
        let view = match staged.base {
            Some(base) => {
                self.fold_uncached_links(base.chain, &staged.encoding, base.link_index)?
            }
            None => Chain::new(vec![staged.encoding.clone()], None)?,
        };
        let view = view.with_work_limit(target.work_bytes_max);
        let is_whole = self.caches.is_whole(target.content.size);
        self.check_links_during(chain, || {
            let (bytes, hash) = match &target.bytes {
                Some(bytes) if is_whole && read_whole(&view)? == bytes => {
                    (Some(bytes.clone()), target.content.hash)
                }
                None if is_cached => {
                    self.caches.load_content(&view).map(|(bytes, hash)| (Some(bytes), hash))?
                }
                bytes => (bytes.clone(), hash_content(&view, target.signature.as_ref())?),
            };
            check_rebuilt_hash(hash, target.content.hash).map(|()| bytes)
        })
    }

    /// Returns `staged` as the log takes it: in memory if it is short, else as an attachment.
    pub(super) fn localize_encoding<'a>(
        &self,
        staged: StagedEncoding<'a>,
    ) -> Result<(StagedEncoding<'a>, Option<Attachment>)> {
        if staged.blob.get_length() > self.options.inline_bytes_max as u64 {
            let attachment = staged.blob.take_attachment();
            if attachment.as_ref().is_some_and(|file| file.epoch == self.storage.get_epoch()) {
                return Ok((staged, attachment));
            }
        } else if staged.blob.as_slice().is_some() {
            return Ok((staged, None));
        }
        let copy_blob = |output: &mut dyn Write| {
            Ok(staged.blob.visit_chunks(|chunk| output.write_all(chunk))?)
        };
        let (copy, ()) = self.stage_encoding(staged.base, copy_blob)?;
        copy.encoding.verify_checksums()?;
        let attachment = copy.blob.take_attachment();
        let StagedEncoding { is_verified, lowers_rank, .. } = staged;
        Ok((StagedEncoding { is_verified, lowers_rank, ..copy }, attachment))
    }

    /// Verifies and stores `staged`. Returns false, and stores nothing, if `precondition` no longer
    /// holds.
    pub(super) fn publish_encoding(
        &self,
        target: &Target,
        staged: StagedEncoding,
        precondition: Precondition,
        is_recompressed: bool,
    ) -> Result<bool> {
        let is_confirmed = staged.is_confirmable(precondition.previous);
        let (staged, attachment) = self.localize_encoding(staged)?;
        let is_cached = !is_recompressed && self.caches.keeps_head(target.content.size);
        let rebuilt = staged.blob.take_rebuilt();
        let rebuilt = rebuilt.filter(|rebuilt| rebuilt.is_current(staged.base, precondition.epoch));
        let verify = || match rebuilt.map(|rebuilt| (rebuilt.content, rebuilt.is_base_checked)) {
            Some((LoadedContent { hash, bytes, signature, .. }, is_base_checked)) => {
                let unchecked = staged.base.filter(|_| !is_base_checked);
                unchecked.map(|base| self.check_links(base.chain)).transpose()?;
                check_rebuilt_hash(hash, target.content.hash)?;
                Ok((bytes.or(target.bytes.clone()), signature))
            }
            None => self.verify_encoding(target, &staged, is_cached).map(|bytes| (bytes, None)),
        };
        let (bytes, signature) = match staged.open_traced_view(target.work_bytes_max)? {
            Some(view) => {
                let (verified, traced) = run_both(verify, move || view.trace_read_work());
                traced?;
                verified?
            }
            None => verify()?,
        };
        let (id, content) = (target.id, target.content);
        let flags = Flags { is_recompressed, is_confirmed, ..Flags::default() };
        let Some(entry) =
            self.append_encoding((id, content), &staged, attachment, precondition, flags)?
        else {
            return Ok(false);
        };
        let signature = signature.as_ref().or(target.signature.as_ref());
        if let Some(signature) = signature.and_then(SignatureBuilder::finish) {
            let key = entry.get_cache_key(CacheItem::Signature);
            self.caches.items.insert_item(key, Bytes::from(signature));
        }
        if let Some(bytes) = bytes {
            self.caches.insert_whole(id, Part { content, depth: entry.header.rank, bytes });
        }
        Ok(true)
    }

    /// Stores the result of `localize_encoding`. Returns `None` if the caller needs another attempt.
    pub(super) fn append_encoding(
        &self,
        (id, content): (ContentId, Content),
        staged: &StagedEncoding,
        attachment: Option<Attachment>,
        precondition: Precondition,
        flags: Flags,
    ) -> Result<Option<Entry>> {
        let attachment = match attachment {
            Some(Attachment { mut writer, checksum, .. }) => {
                // See `check_trailer`.
                writer.write_all(&checksum)?;
                Some((self.storage.log.sync_attachment(writer)?, checksum))
            }
            // A repair or a purge replaces a record, whose space is then released.
            None if precondition.previous.is_some() && !flags.is_recompressed => None,
            None => {
                let length = staged.blob.get_length();
                self.inline_reserve.check_append(self.storage.log.get_end(), length)?;
                None
            }
        };
        let writer = self.storage.lock_writer()?;
        let Some(entry) =
            self.append_record(&writer, (id, content), staged, attachment, precondition, flags)?
        else {
            return Ok(None);
        };
        let was_damaged = self.damage.contains(id);
        self.damage.remove_repaired(id);
        drop(writer);
        // A file that held another encoding may have left wrong parts of its dependants.
        if was_damaged && entry.header.attachment.is_some() {
            self.evict_key(id.key);
        }
        self.caches.remove_chain(id);
        Ok(self.check_written_record(&entry, precondition.epoch)?.then_some(entry))
    }

    /// Returns `None` unless `precondition` holds. This is the only way into the store, so it enforces
    /// the depth limit.
    pub(super) fn append_record(
        &self,
        writer: &Writer,
        (id, content): (ContentId, Content),
        staged: &StagedEncoding,
        attachment: Option<(SyncedAttachment, [u8; 8])>,
        precondition: Precondition,
        flags: Flags,
    ) -> Result<Option<Entry>> {
        let (depth, (rank, has_strict_rank)) =
            (staged.get_depth(), staged.get_rank(precondition.previous));
        assert!(
            depth.max(rank.into()) <= CHAIN_DEPTH_MAX.into(),
            "a staged encoding has depth={depth} and rank={rank}"
        );
        let previous = self.storage.get_index_value(id)?;
        if (self.storage.get_epoch(), previous) != (precondition.epoch, precondition.previous) {
            return Ok(None);
        }
        let header = Header {
            hash_suffix: get_hash_suffix(content.hash),
            size: content.size,
            ordinal: match previous {
                Some(previous) => previous.get_ordinal(),
                None => self.storage.get_key_state(id.key)?.next_ordinal,
            },
            base: staged.base.map(|base| base.get_entry().id.prefix),
            rank,
            flags: Flags { has_strict_rank, ..flags },
            stored_bytes: staged.blob.get_length(),
            attachment: None,
        };
        let entry = match attachment {
            Some((file, checksum)) => writer.append_attached(id, header, file, checksum)?,
            None => writer.append_inline(id, header, &staged.blob.read_bytes(0, usize::MAX)?)?,
        };
        Ok(Some(entry))
    }

    /// Reads the record back. If it is damaged, or has been moved or lost since, the caller's next
    /// attempt verifies the content in full.
    pub(super) fn check_written_record(&self, entry: &Entry, epoch: u64) -> Result<bool> {
        match self.storage.read_body(entry) {
            Ok(_) => Ok(self.storage.get_epoch() == epoch),
            Err(error) if super::damage::is_damage(&error) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
