//! Finds out by content whether a version is a useful base for a file of another path.
//!
//! The delta that proves it is kept for the upload. Large files are first compared in a few windows,
//! so that a wrong guess costs little. See `journal/decisions/save-as.md`.

use std::io::{self, Write};
use std::sync::Arc;

use deltastore_delta::{
    EncodeOptions, ReadAt, Signature, encode_delta, encode_from_signature, encode_snapshot,
    has_compressed_streams, try_token_delta,
};
use deltastore_model::ContentHash;

use super::token_delta::open_cached_base;
use super::{compute_signature, is_delta_useful};
use crate::client::run_blocking;
use crate::source::{Source, UploadInput};
use crate::{Client, VersionReference};

/// The length of a window of the target. That of the base extends as far again on both sides.
const WINDOW_BYTES: u64 = 256 << 10;
const WINDOW_COUNT: u64 = 3;
/// A window passes if its delta is at most this share of its snapshot.
const WINDOW_RATIO_MAX: f64 = 0.9;
/// The compressed size of a larger target is estimated from this many samples.
const SAMPLE_COUNT: u64 = 8;
const SAMPLE_BYTES: u64 = 16 << 10;
/// Headers dominate the encodings of a smaller target, so its copied bytes are counted instead.
const TINY_BYTES_MAX: u64 = 2 << 10;
/// A longer delta is measured but not kept.
const KEPT_BYTES_MAX: u64 = 64 << 20;
/// A holder refines the delta of a larger target, and encodes a smaller one again.
const REFINED_BYTES_MIN: u64 = 4 << 20;
/// The bytes are compared if a delta of blocks is longer than the size divided by this.
const SMALL_EDIT_DIVISOR: u64 = 8;
/// A base that is not local is downloaded up to the first size, or for a compressed target, with
/// which a signature shares few blocks, up to the second.
const DOWNLOADED_BYTES_MAX: u64 = 256 << 10;
const DOWNLOADED_COMPRESSED_BYTES_MAX: u64 = 256 << 20;

/// A file to save, and a guess at its base.
#[derive(Clone, Debug)]
pub struct BaseTrial {
    pub input: UploadInput,
    pub hash: ContentHash,
    pub base: VersionReference,
    /// The content of `base`, if it is local.
    pub base_input: Option<UploadInput>,
    /// The base is useful if the delta is at most this share of the compressed input.
    pub ratio_max: f64,
}

enum BaseData {
    Content(Arc<dyn ReadAt>),
    Signature(Signature),
}

/// Fails once more than `length_max` bytes are written, which ends a useless encoding early.
struct BoundedWriter {
    /// `None` beyond `KEPT_BYTES_MAX`.
    bytes: Option<Vec<u8>>,
    length: u64,
    length_max: u64,
}

impl BoundedWriter {
    fn new(length_max: u64) -> Self {
        Self { bytes: Some(Vec::new()), length: 0, length_max }
    }
}

impl Write for BoundedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.length += bytes.len() as u64;
        if self.length > self.length_max {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.bytes.take_if(|_| self.length > KEPT_BYTES_MAX);
        self.bytes.iter_mut().for_each(|kept| kept.extend_from_slice(bytes));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns part `index` of `count`, each of at most `length` bytes, from the start to the end.
fn read_part(content: &dyn ReadAt, index: u64, count: u64, length: u64) -> io::Result<Vec<u8>> {
    let length = length.min(content.get_length());
    let mut bytes = vec![0; length as usize];
    content.read_exact_at(&mut bytes, (content.get_length() - length) / (count - 1) * index)?;
    Ok(bytes)
}

fn estimate_snapshot_bytes(content: &dyn ReadAt) -> io::Result<f64> {
    let (size, mut samples) = (content.get_length(), Vec::new());
    for index in 0..SAMPLE_COUNT {
        let length = SAMPLE_BYTES.min(size.div_ceil(SAMPLE_COUNT));
        samples.extend(read_part(content, index, SAMPLE_COUNT, length)?);
    }
    let summary = encode_snapshot(&samples, &EncodeOptions::default(), &mut io::sink())?;
    Ok(summary.encoded_bytes as f64 * size as f64 / samples.len() as f64)
}

/// Returns the delta that an edit in place would send, if it is short. A holder's refinement keeps the
/// long copies of a delta, so one of `encode_delta` can be stored in a quarter more bytes.
fn encode_like_edit(
    base: &dyn ReadAt,
    target: &dyn ReadAt,
    length_max: u64,
) -> Option<BoundedWriter> {
    let (signature, _) = compute_signature(base)?;
    let mut output = BoundedWriter::new(length_max.min(target.get_length() / SMALL_EDIT_DIVISOR));
    encode_from_signature(&signature, target, &EncodeOptions::default(), &mut output).ok()?;
    Some(output)
}

/// Returns a delta that is at most `ratio_max` of the compressed `target`, if it finds one.
fn encode_short_delta(
    base: &BaseData,
    target: &Arc<dyn ReadAt>,
    ratio_max: f64,
) -> Option<BoundedWriter> {
    let (options, size) = (EncodeOptions::default(), target.get_length());
    let length_max = match size {
        ..=TINY_BYTES_MAX => u64::MAX,
        _ => (ratio_max * estimate_snapshot_bytes(target).ok()?) as u64,
    };
    let mut output = BoundedWriter::new(length_max);
    let summary = match base {
        BaseData::Signature(signature) => {
            encode_from_signature(signature, target, &options, &mut output).ok()?.0
        }
        BaseData::Content(base) => {
            if try_token_delta(base, target, None, &options, &mut output).ok()? {
                return Some(output);
            }
            let delta =
                (size > REFINED_BYTES_MIN).then(|| encode_like_edit(base, target, length_max));
            if let Some(delta) = delta.flatten() {
                return Some(delta);
            }
            output = BoundedWriter::new(length_max);
            encode_delta(base, target, &options, &mut output).ok()?
        }
    };
    let new_bytes = size - summary.copied_bytes;
    (size > TINY_BYTES_MAX || new_bytes as f64 <= ratio_max * size as f64).then_some(output)
}

/// Returns whether a window of `target` resembles the same region of `base`.
fn has_similar_window(base: &dyn ReadAt, target: &dyn ReadAt) -> bool {
    let compare_window = |index| {
        let base = read_part(base, index, WINDOW_COUNT, 3 * WINDOW_BYTES).ok()?;
        let target: Arc<dyn ReadAt> =
            Arc::new(read_part(target, index, WINDOW_COUNT, WINDOW_BYTES).ok()?);
        encode_short_delta(&BaseData::Content(Arc::new(base)), &target, WINDOW_RATIO_MAX)
    };
    (0..WINDOW_COUNT).any(|index| compare_window(index).is_some())
}

fn is_promising(base: &BaseData, target: &dyn ReadAt) -> bool {
    target.get_length() <= WINDOW_COUNT * WINDOW_BYTES
        || match base {
            BaseData::Content(base) => has_similar_window(base, target),
            BaseData::Signature(signature) => is_delta_useful(target, signature),
        }
}

fn open_input(input: &UploadInput) -> Option<Arc<dyn ReadAt>> {
    Source::new(input, None).ok()?.open_unguarded().ok()
}

impl Client {
    /// Returns whether `trial.base` is a useful base. A failure to read either file gives false.
    /// With a `DeltaCache`, a save that names this base then sends the delta that was found.
    pub async fn try_base(&self, trial: BaseTrial) -> bool {
        self.run_trial(trial).await.is_some()
    }

    async fn run_trial(&self, trial: BaseTrial) -> Option<()> {
        let BaseTrial { input, hash, base, base_input, ratio_max } = trial;
        let (cache, base_content) = (self.content_cache.clone(), base.content);
        let open_files = move || {
            let cached = cache.and_then(|cache| open_cached_base(&cache, base_content));
            let local = cached.or_else(|| open_input(&base_input?));
            let local = local.filter(|local| local.get_length() == base_content.size);
            Some((open_input(&input)?, local))
        };
        let (target, local) = run_blocking(open_files).await?;
        let data = match local {
            Some(content) => BaseData::Content(content),
            None => self.fetch_base_data(&base, target.clone()).await?,
        };
        let check = move || is_promising(&data, &target).then_some((data, target));
        let (data, target) = run_blocking(check).await?;
        self.preload_base(&base);
        let delta = run_blocking(move || encode_short_delta(&data, &target, ratio_max)).await?;
        if let Some((cache, bytes)) = self.delta_cache.as_ref().zip(delta.bytes) {
            cache.insert_delta(base.content.hash, hash, bytes);
        }
        Some(())
    }

    async fn fetch_base_data(
        &self,
        base: &VersionReference,
        target: Arc<dyn ReadAt>,
    ) -> Option<BaseData> {
        let size = base.content.size;
        if size <= DOWNLOADED_BYTES_MAX
            || (size <= DOWNLOADED_COMPRESSED_BYTES_MAX
                && run_blocking(move || has_compressed_streams(&target)).await.ok()?)
        {
            return Some(BaseData::Content(Arc::new(self.read_bytes(base).await.ok()?)));
        }
        let cache = self.delta_cache.as_ref();
        let signature = match cache.and_then(|c| c.read_signature(&base.path, base.content.hash)) {
            Some(signature) => signature,
            None => self.fetch_signature(base).await.ok()??,
        };
        Some(BaseData::Signature(signature))
    }
}
