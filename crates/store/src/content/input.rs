//! Turns the input of an insert into a content with a known hash, and judges a received encoding.

use std::sync::Arc;

use bytes::Bytes;
use deltastore_delta::{Chain, Encoding, ReadAt, compute_hash};
use deltastore_model::limits::CONTENT_BYTES_MAX;
use deltastore_model::{Content, ContentHash};

use super::cache::Caches;
use super::chain::{StoredChain, convert_input_error, read_whole};
use super::draft::{Base, Draft, Target};
use super::record::ContentId;
use super::{ContentInput, ContentStore, Encoded, InsertRequest};
use crate::{Blob, Result, StoreError};

/// Rebuilding a client's delta may decode this multiple of its size plus `WORK_ALLOWANCE_BYTES`.
const WORK_FACTOR: u64 = 256;
const WORK_ALLOWANCE_BYTES: u64 = 256 << 20;
/// A client's delta that is longer than the size divided by this is encoded again.
const KEPT_DELTA_DIVISOR: u64 = 16;
/// A client's snapshot may exceed the size by the size divided by this.
const SNAPSHOT_OVERHEAD_DIVISOR: u64 = 256;
const SAMPLE_COUNT: u64 = 8;
const SAMPLE_BYTES: usize = 16 << 10;

/// Who made the encoding in an insert. Both kinds are verified in the same way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Client,
    Node,
}

/// The input of an insert, with its header checked.
pub enum Input<'a> {
    Raw(&'a Blob),
    Received(Received<'a>),
}

impl<'a> Input<'a> {
    pub fn open(input: &'a ContentInput) -> Result<Self> {
        match input {
            ContentInput::Raw(blob) => Ok(Self::Raw(blob)),
            ContentInput::Encoded(encoded) => Ok(Self::Received(Received::open(encoded)?)),
        }
    }

    /// Returns the content without which the input cannot be decoded.
    pub fn get_required_base(&self) -> Option<ContentHash> {
        match self {
            Self::Raw(_) => None,
            Self::Received(received) => received.base,
        }
    }
}

pub struct Received<'a> {
    base: Option<ContentHash>,
    blob: &'a Blob,
    encoding: Arc<Encoding>,
}

impl<'a> Received<'a> {
    fn open(encoded: &'a Encoded) -> Result<Self> {
        let encoding = Encoding::open(Arc::new(encoded.blob.clone()));
        let encoding = Arc::new(encoding.map_err(convert_input_error)?);
        check_size(encoding.get_target_size())?;
        if encoded.base.is_none() && !encoding.is_snapshot() {
            return Err(StoreError::InvalidInput("the delta names no base".into()));
        }
        let base = encoded.base.filter(|_| !encoding.is_snapshot());
        Ok(Self { base, blob: &encoded.blob, encoding })
    }
}

fn check_size(size: u64) -> Result<()> {
    if size > CONTENT_BYTES_MAX {
        let message = format!("size={size} exceeds the limit of {CONTENT_BYTES_MAX} bytes");
        return Err(StoreError::InvalidInput(message));
    }
    Ok(())
}

fn create_target(
    request: &InsertRequest,
    source: Arc<dyn ReadAt>,
    caches: &Caches,
) -> Result<Target> {
    let size = source.get_length();
    check_size(size)?;
    // The copy keeps the cache from holding on to a larger buffer that the input is a slice of.
    let bytes = match source.as_slice() {
        _ if !caches.is_whole(size) => None,
        Some(slice) => Some(Bytes::copy_from_slice(slice)),
        None => Some(read_whole(&source)?),
    };
    let source = bytes.clone().map_or(source, |bytes| Arc::new(bytes));
    let hash = compute_hash(&source)?.into();
    if request.expected_hash.is_some_and(|expected| expected != hash) {
        return Err(StoreError::HashMismatch { actual: hash });
    }
    let id = ContentId::new(request.key, hash);
    Ok(Target { id, content: Content { hash, size }, source, bytes })
}

/// Returns whether samples of `blob` shrink by an eighth, which those of zstd frames do not.
fn is_compressible(blob: &Blob) -> Result<bool> {
    let (mut sample_bytes, mut compressed_bytes) = (0, 0);
    for sample_index in 0..SAMPLE_COUNT {
        let offset = blob.get_length() / SAMPLE_COUNT * sample_index;
        let sample = blob.read_bytes(offset, SAMPLE_BYTES)?;
        sample_bytes += sample.len();
        compressed_bytes += zstd::bulk::compress(&sample, 1)?.len();
    }
    Ok(compressed_bytes * 8 < sample_bytes * 7)
}

impl ContentStore {
    /// Hashes the input. Also returns the received encoding, if it is good enough to store.
    ///
    /// `parent` is the chain of the received encoding's base, if that has one.
    pub(super) fn open_input<'a>(
        &self,
        request: &InsertRequest,
        input: &Input,
        origin: Origin,
        parent: Option<&'a StoredChain>,
    ) -> Result<(Target, Option<Draft<'a>>)> {
        let received = match *input {
            Input::Raw(blob) => {
                return Ok((create_target(request, Arc::new(blob.clone()), &self.caches)?, None));
            }
            Input::Received(ref received) => received,
        };
        let encoding = received.encoding.clone();
        let base = received.base.and(parent).map(|chain| Base { chain, link_index: 0 });
        let mut view = match base {
            Some(base) => self.fold_uncached_links(base.chain, &encoding, 0)?,
            None => Chain::new(vec![encoding.clone()], None)?,
        };
        if origin == Origin::Client {
            let work_bytes = WORK_FACTOR * encoding.get_target_size() + WORK_ALLOWANCE_BYTES;
            view = view.with_work_limit(work_bytes);
        }
        // A content that may be encoded again is rebuilt once, not for each pass over it.
        let size = view.get_target_size();
        let is_loaded = !self.caches.is_whole(size) && size <= self.options.reencode_size_max;
        let source: Arc<dyn ReadAt> =
            if is_loaded { Arc::new(read_whole(&view)?) } else { Arc::new(view) };
        let target = create_target(request, source, &self.caches)?;
        let is_kept = origin == Origin::Node || self.is_efficient(received)?;
        let blob = received.blob.clone();
        let draft = Draft { base, blob, encoding, is_verified: true };
        Ok((target, is_kept.then_some(draft)))
    }

    /// A client encodes against block signatures, which leaves unchanged bytes around each edit,
    /// and nothing obliges it to compress. So only a large content's encoding is worth keeping.
    fn is_efficient(&self, received: &Received) -> Result<bool> {
        let size = received.encoding.get_target_size();
        let length_max = match received.base {
            Some(_) => size / KEPT_DELTA_DIVISOR,
            None => size + size / SNAPSHOT_OVERHEAD_DIVISOR,
        };
        Ok(size > self.options.reencode_size_max
            && received.blob.get_length() <= length_max
            && !is_compressible(received.blob)?)
    }
}
