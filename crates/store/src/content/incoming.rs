//! An encoding that arrives in chunks, ahead of the insert that stores it.
//!
//! A raw content is encoded part by part. `incoming_rebuild` verifies the result meanwhile.

use bytes::Bytes;
use deltastore_delta::{IncrementalEncoder, PART_BYTES, has_compressed_streams};
use deltastore_model::{ContentHash, StorageKey};

use super::ContentStore;
use super::spool::Spool;
use crate::{Blob, Result, StoreError};

/// A changed part is tested for compressed streams when the delta has this length, and after each
/// doubling of its length.
const FIRST_PROBE_BYTES: usize = 32 << 10;

/// Encodes the parts of a raw content.
struct PartEncoder {
    encoder: IncrementalEncoder<Vec<u8>>,
    /// The start of the next part.
    pending: Vec<u8>,
    /// Includes `pending`.
    unencoded_bytes: u64,
    encoded_bytes: usize,
    /// The value of `encoded_bytes` at the next test for compressed streams.
    next_probe_bytes: Option<usize>,
    has_changed_stream: bool,
}

impl PartEncoder {
    /// Returns the next bytes of the encoding.
    fn encode_chunks(&mut self, chunks: &[Bytes]) -> Result<Vec<u8>> {
        chunks.iter().for_each(|chunk| self.pending.extend_from_slice(chunk));
        let length = self.pending.len() as u64;
        let end =
            if length >= self.unencoded_bytes { length } else { length - length % PART_BYTES };
        let parts = Vec::from_iter(self.pending[..end as usize].chunks(PART_BYTES as usize));
        for (part, length) in parts.iter().zip(self.encoder.encode_parts(&parts)?) {
            self.encoded_bytes += length;
            if self.next_probe_bytes.is_some_and(|bytes| self.encoded_bytes >= bytes) {
                self.has_changed_stream = has_compressed_streams(part)?;
                self.next_probe_bytes =
                    (!self.has_changed_stream).then_some(2 * self.encoded_bytes);
            }
        }
        self.pending.drain(..end as usize);
        self.unencoded_bytes -= end;
        Ok(std::mem::take(self.encoder.get_output_mut()))
    }
}

pub struct IncomingEncoding {
    spool: Spool,
    encoder: Option<PartEncoder>,
}

impl IncomingEncoding {
    /// Appends `chunks`, and returns the encoding so far.
    pub fn append_chunks(&mut self, store: &ContentStore, chunks: &[Bytes]) -> Result<Blob> {
        match &mut self.encoder {
            Some(encoder) => self.spool.append_bytes(store, &encoder.encode_chunks(chunks)?)?,
            None => chunks.iter().try_for_each(|chunk| self.spool.append_bytes(store, chunk))?,
        }
        self.spool.get_prefix()
    }

    /// Returns whether the insert will probably replace this plain delta with a token delta.
    pub fn expects_token_delta(&self) -> bool {
        self.encoder.as_ref().is_some_and(|encoder| encoder.has_changed_stream)
    }

    /// Returns the encoding, and the hash of the chunks if they were raw.
    pub fn finish(mut self, store: &ContentStore) -> Result<(Blob, Option<ContentHash>)> {
        let mut raw_hash = None;
        if let Some(PartEncoder { encoder, .. }) = self.encoder.take() {
            let (table, hash) = encoder.finish()?;
            self.spool.append_bytes(store, &table)?;
            raw_hash = Some(hash.into());
        }
        Ok((self.spool.finish()?, raw_hash))
    }
}

impl ContentStore {
    /// Starts to receive a delta against `base`, or else a snapshot. With `raw_size`, the chunks are
    /// a content of that size, and are encoded here. Without `uses_memory`, all go to a file.
    pub fn begin_encoding(
        &self,
        key: StorageKey,
        base: Option<ContentHash>,
        raw_size: Option<u64>,
        uses_memory: bool,
    ) -> Result<IncomingEncoding> {
        let open_base = |hash| {
            let chain = self.load_base_chain(key, hash)?.ok_or(StoreError::MissingBase)?;
            self.open_link_content(&chain, 0)
        };
        let create_encoder = |size| -> Result<_> {
            let (source, options) = (base.map(open_base).transpose()?, self.get_encode_options());
            let encoder = IncrementalEncoder::new(source, size, &options, Vec::new())?;
            let is_probed = base.is_some() && self.options.makes_token_deltas;
            Ok(PartEncoder {
                encoder,
                pending: Vec::new(),
                unencoded_bytes: size,
                encoded_bytes: 0,
                next_probe_bytes: is_probed.then_some(FIRST_PROBE_BYTES),
                has_changed_stream: false,
            })
        };
        Ok(IncomingEncoding {
            spool: Spool::new(if uses_memory { self.options.inline_bytes_max } else { 0 }),
            encoder: raw_size.map(create_encoder).transpose()?,
        })
    }

    /// Returns whether a content is present. Like an insert, this cancels a pending drop of `key`.
    pub fn retain_content(&self, key: StorageKey, hash: ContentHash) -> Result<bool> {
        let _operation = self.drops.begin_operation(key);
        Ok(self.get_info(key, hash)?.is_some())
    }
}
