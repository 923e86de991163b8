//! Turns the input of an insert into a content with a known hash, and judges a received encoding.

use std::sync::Arc;

use deltastore_delta::{Chain, Encoding, ReadAt};
use deltastore_model::limits::CONTENT_BYTES_MAX;
use deltastore_model::{Content, ContentHash};

use super::cache::Caches;
use super::chain::{StoredChain, compute_work_limit, convert_input_error, read_whole};
use super::record::ContentId;
use super::staging::{Base, StagedEncoding, Target, hash_content};
use super::tokens::admits_token_delta;
use super::{ContentInput, ContentStore, Encoded, InsertRequest};
use crate::{Blob, Result, StoreError};

/// A client's encoding may exceed the size by the size divided by this.
const ENCODING_OVERHEAD_DIVISOR: u64 = 256;
/// A client's token delta that is longer than the size divided by this is encoded again.
const KEPT_TOKEN_DELTA_DIVISOR: u64 = 2;
/// A client's encoding of a larger content is kept. A block-level delta is refined, which reads only the
/// ranges that changed.
const KEPT_BYTES_MIN: u64 = 4 << 20;
const SAMPLE_COUNT: u64 = 8;
const SAMPLE_BYTES: usize = 16 << 10;

/// Who made the encoding in an insert. All kinds are verified in the same way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Client,
    Node,
    /// This node, while the raw content arrived.
    IncrementalEncoder,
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
    pub base: Option<ContentHash>,
    pub blob: &'a Blob,
    pub encoding: Arc<Encoding>,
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

/// The encoding in an insert, if it is worth more than the bytes that it describes.
pub struct ReceivedEncoding<'a> {
    pub staged: StagedEncoding<'a>,
    /// False for a client's plain delta, which may be refined or become a token delta.
    pub is_final: bool,
    pub origin: Origin,
}

fn check_size(size: u64) -> Result<()> {
    if size > CONTENT_BYTES_MAX {
        let message = format!("size={size} exceeds the limit of {CONTENT_BYTES_MAX} bytes");
        return Err(StoreError::InvalidInput(message));
    }
    Ok(())
}

/// With `assumed_hash`, `source` is not read.
pub(super) fn create_target(
    request: &InsertRequest,
    source: Arc<dyn ReadAt>,
    assumed_hash: Option<ContentHash>,
    caches: &Caches,
) -> Result<Target> {
    let size = source.get_length();
    check_size(size)?;
    let signature = caches.create_signature_builder(size);
    let (bytes, hash) = match assumed_hash {
        Some(hash) => (None, hash),
        // The copy keeps the cache from holding on to a larger buffer that the input is a slice of.
        None if caches.keeps_head(size) => {
            caches.load_content(&source).map(|(bytes, hash)| (Some(bytes), hash))?
        }
        None => (None, hash_content(&source, signature.as_ref())?),
    };
    let source = bytes.clone().map_or(source, |bytes| Arc::new(bytes));
    if request.expected_hash.is_some_and(|expected| expected != hash) {
        return Err(StoreError::HashMismatch { actual: hash });
    }
    let (id, content) = (ContentId::new(request.key, hash), Content { hash, size });
    Ok(Target { id, content, source, bytes, signature, work_bytes_max: compute_work_limit(size) })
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

/// Returns whether the maker of an encoding has compressed it, which nothing obliges a client to do.
pub(super) fn is_compressed(blob: &Blob, size: u64) -> Result<bool> {
    // The window heads that make up a very short encoding are always compressible.
    let (length, overhead_bytes) = (blob.get_length(), size / ENCODING_OVERHEAD_DIVISOR);
    Ok(length <= overhead_bytes || length <= size + overhead_bytes && !is_compressible(blob)?)
}

impl ContentStore {
    /// Hashes the input. Also returns the received encoding, unless the content is encoded again.
    ///
    /// `parent` is the chain of the received encoding's base, if that has one. A large encoding
    /// that is kept is taken to have `assumed_hash`, and is returned unverified, so that only the
    /// form that gets stored is rebuilt.
    pub(super) fn open_input<'a>(
        &self,
        request: &InsertRequest,
        input: &Input,
        origin: Origin,
        parent: Option<&'a StoredChain>,
        assumed_hash: Option<ContentHash>,
    ) -> Result<(Target, Option<ReceivedEncoding<'a>>)> {
        let received = match *input {
            Input::Raw(blob) => {
                return Ok((
                    create_target(request, Arc::new(blob.clone()), None, &self.caches)?,
                    None,
                ));
            }
            Input::Received(ref received) => received,
        };
        let encoding = received.encoding.clone();
        let base = received.base.and(parent).map(|chain| Base { chain, link_index: 0 });
        let view = match base {
            Some(base) => self.fold_uncached_links(base.chain, &encoding, 0)?,
            None => Chain::new(vec![encoding.clone()], None)?,
        };
        let size = view.get_target_size();
        let view = view.with_work_limit(compute_work_limit(size));
        let is_token_delta = encoding.is_token_delta();
        let is_kept = origin != Origin::Client || self.is_worth_keeping(received, base)?;
        // A content that is encoded again is rebuilt once, not for each pass over it.
        let is_loaded =
            !is_kept && !self.caches.keeps_head(size) && size <= self.options.reencode_size_max;
        let source: Arc<dyn ReadAt> =
            if is_loaded { Arc::new(read_whole(&view)?) } else { Arc::new(view) };
        // A smaller content is not announced to other sites, so its rebuild delays nothing.
        let assumed_hash =
            assumed_hash.filter(|_| is_kept && size > self.options.inline_bytes_max as u64);
        let target = create_target(request, source, assumed_hash, &self.caches)?;
        let (blob, is_verified) = (received.blob.clone(), assumed_hash.is_none());
        let is_from_client = origin == Origin::Client;
        let staged = StagedEncoding {
            base,
            blob,
            encoding,
            is_verified,
            is_from_client,
            lowers_rank: false,
        };
        let is_final = origin != Origin::Client || base.is_none() || is_token_delta;
        Ok((target, is_kept.then_some(ReceivedEncoding { staged, is_final, origin })))
    }

    /// A small content is cheap to encode again.
    fn is_worth_keeping(&self, received: &Received, base: Option<Base>) -> Result<bool> {
        let (size, length) = (received.encoding.get_target_size(), received.blob.get_length());
        if let Some(base) = base.filter(|_| received.encoding.is_token_delta()) {
            return Ok(length <= size / KEPT_TOKEN_DELTA_DIVISOR
                && admits_token_delta(base, &received.encoding)?);
        }
        if size <= self.options.reencode_size_max.min(KEPT_BYTES_MIN) {
            return Ok(false);
        }
        Ok(received.base.is_some() || is_compressed(received.blob, size)?)
    }
}
