//! Lets a workspace read a large file once for a save, and without asking a node for a signature.
//!
//! The pass that hashes the file also encodes it against the block signature that was kept of its
//! base, and makes the signature for the next save. A signature is only a hint: if it is not that of
//! the base, the node refuses the delta and the raw file is sent. The token delta of a compressed file
//! starts before that pass, so neither the hash nor the workspace's record of the save delays it.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use bytes::Bytes;
use deltastore_cache::ContentCache;
use deltastore_delta::{
    EncodeOptions, PART_BYTES, ReadAt, Signature, SignatureBuilder, compute_hash,
    encode_from_signature, has_compressed_streams,
};
use deltastore_model::{Content, ContentHash, FilePath};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::token_delta::{open_cached_base, spawn_encoder};
use super::{BASE_SIZE_RATIO_MAX, SAMPLED_BYTES_MIN, compute_signature, is_delta_useful};
use crate::transport::RequestBody;

const DIRECTORY_NAME: &str = "signatures";
/// The deltas of one save that are held in memory. The other files are encoded while they are sent.
const DELTA_BYTES_MAX: usize = 64 << 20;
/// Token deltas start early until their files have this size together. Each counts as at least the second.
const EARLY_BYTES_MAX: u64 = 128 << 20;
const EARLY_FILE_BYTES_MIN: u64 = 16 << 20;

pub struct DeltaCache {
    cache_directory: PathBuf,
    content_cache: Option<Arc<ContentCache>>,
    /// By the hashes of the base and of the target.
    deltas: Mutex<HashMap<(ContentHash, ContentHash), Bytes>>,
    free_bytes: AtomicUsize,
    token_deltas: Mutex<HashMap<(ContentHash, ContentHash), RequestBody>>,
    early_bytes: AtomicU64,
    keeps_signatures: AtomicBool,
}

/// Adds each part that is read whole to a signature.
struct SigningInput<'a>(&'a dyn ReadAt, SignatureBuilder);

impl ReadAt for SigningInput<'_> {
    fn get_length(&self) -> u64 {
        self.0.get_length()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)?;
        let start = offset.next_multiple_of(PART_BYTES);
        let end = self.get_length().min(start + PART_BYTES);
        if start < end
            && let Some(part) = buffer.get((start - offset) as usize..(end - offset) as usize)
        {
            self.1.add_part(start, part);
        }
        Ok(())
    }
}

/// Fails with `ErrorKind::OutOfMemory` when `free_bytes` does not cover a write.
struct DeltaWriter<'a> {
    bytes: Vec<u8>,
    free_bytes: &'a AtomicUsize,
}

impl Write for DeltaWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let subtract = |free_bytes: usize| Some(free_bytes.saturating_sub(bytes.len()));
        match self.free_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract) {
            Ok(free_bytes) if free_bytes >= bytes.len() => self.bytes.write(bytes),
            _ => Err(io::ErrorKind::OutOfMemory.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl DeltaCache {
    pub(crate) fn new(cache_directory: &Path, content_cache: Option<Arc<ContentCache>>) -> Self {
        Self {
            cache_directory: cache_directory.into(),
            content_cache,
            deltas: Mutex::default(),
            free_bytes: DELTA_BYTES_MAX.into(),
            token_deltas: Mutex::default(),
            early_bytes: 0.into(),
            keeps_signatures: false.into(),
        }
    }

    /// Leaves the stored signatures as they are from now on, because the contents that follow become
    /// no file's parent.
    pub fn keep_signatures(&self) {
        self.keeps_signatures.store(true, Ordering::Relaxed);
    }

    /// Keeps `delta` if there is room for it.
    pub(super) fn insert_delta(&self, base: ContentHash, target: ContentHash, delta: Vec<u8>) {
        let subtract = |free_bytes: usize| free_bytes.checked_sub(delta.len());
        if self.free_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract).is_ok() {
            self.deltas.lock().insert((base, target), delta.into());
        }
    }

    pub fn find_delta(&self, base: ContentHash, target: ContentHash) -> Option<Bytes> {
        self.deltas.lock().get(&(base, target)).cloned()
    }

    /// Returns the plain delta, or else the token delta, which may still be growing.
    pub(crate) fn find_any_delta(
        &self,
        base: ContentHash,
        target: ContentHash,
    ) -> Option<RequestBody> {
        let plain = self.find_delta(base, target).map(RequestBody::from);
        plain.or_else(|| self.token_deltas.lock().get(&(base, target)).cloned())
    }

    pub(super) fn take_token_delta(
        &self,
        base: ContentHash,
        target: ContentHash,
    ) -> Option<RequestBody> {
        self.token_deltas.lock().remove(&(base, target))
    }

    /// Returns the hash of `input`, beside which its token delta from `base` is encoded.
    fn hash_compressed(
        &self,
        runtime: &Handle,
        input: &Arc<dyn ReadAt>,
        (base_hash, base): (ContentHash, Arc<dyn ReadAt>),
    ) -> io::Result<ContentHash> {
        let (size, target) = (input.get_length(), input.clone());
        let sum = self.early_bytes.fetch_add(size.max(EARLY_FILE_BYTES_MIN), Ordering::Relaxed);
        let body =
            (sum < EARLY_BYTES_MAX).then(|| spawn_encoder(runtime, base, size, || Ok(target)));
        let hash = compute_hash(input)?.into();
        self.token_deltas.lock().extend(body.map(|body| ((base_hash, hash), body)));
        Ok(hash)
    }

    /// Returns the hash of `input`, the next content of `path`. Keeps its signature and, if
    /// possible, its delta against `base`.
    pub fn hash_and_encode(
        &self,
        runtime: &Handle,
        path: &FilePath,
        input: &Arc<dyn ReadAt>,
        base: Option<Content>,
    ) -> io::Result<ContentHash> {
        let cached = base.and_then(|base| open_cached_base(self.content_cache.as_ref()?, base));
        let base = base.map(|base| base.hash);
        let compressed =
            cached.clone().filter(|base| has_compressed_streams(base).unwrap_or(false));
        if let Some(base) = base.zip(compressed) {
            // A token delta needs no signature.
            self.remove_signature(path);
            return self.hash_compressed(runtime, input, base);
        }
        let sign_cached = |base| {
            let (signature, hash) = compute_signature(&cached?)?;
            (hash == base).then_some(signature)
        };
        let signature = base
            .filter(|_| self.free_bytes.load(Ordering::Relaxed) > 0)
            .and_then(|base| self.read_signature(path, base).or_else(|| sign_cached(base)))
            .filter(|signature| {
                signature.get_base_size() >= input.get_length() / BASE_SIZE_RATIO_MAX
            })
            .filter(|signature| {
                input.get_length() <= SAMPLED_BYTES_MIN || is_delta_useful(input, signature)
            });
        let input = SigningInput(input, SignatureBuilder::with_short_blocks(input.get_length()));
        let encode = |(base, signature)| {
            let mut delta = DeltaWriter { bytes: Vec::new(), free_bytes: &self.free_bytes };
            let options = EncodeOptions::default();
            let hash =
                encode_from_signature(&signature, &input, &options, &mut delta).ok()?.1.into();
            self.deltas.lock().insert((base, hash), delta.bytes.into());
            Some(hash)
        };
        let hash = match base.zip(signature).and_then(encode) {
            Some(hash) => hash,
            None => compute_hash(&input)?.into(),
        };
        self.write_signature(path, hash, &input.1);
        Ok(hash)
    }

    /// That file has the hash of a content of `path`, then its signature.
    fn get_signature_path(&self, path: &FilePath) -> PathBuf {
        self.cache_directory
            .join(DIRECTORY_NAME)
            .join(&blake3::hash(path.get_folded().as_bytes()).to_hex()[..32])
    }

    /// Returns whether the signature that is kept for `path` is that of the content `hash`.
    pub fn has_signature(&self, path: &FilePath, hash: ContentHash) -> bool {
        let mut stored = ContentHash::default();
        let file = File::open(self.get_signature_path(path));
        file.and_then(|mut file| file.read_exact(&mut stored.0)).is_ok() && stored == hash
    }

    pub(super) fn read_signature(&self, path: &FilePath, hash: ContentHash) -> Option<Signature> {
        Signature::parse(fs::read(self.get_signature_path(path)).ok()?.strip_prefix(&hash.0)?).ok()
    }

    /// A failure only makes the next save of `path` fetch the signature.
    pub fn write_signature(&self, path: &FilePath, hash: ContentHash, builder: &SignatureBuilder) {
        if self.keeps_signatures.load(Ordering::Relaxed) {
            return;
        }
        // A file that is truncated and written again is flushed when it is closed, on ext4.
        self.remove_signature(path);
        if let Some(signature) = builder.finish() {
            let _ = fs::create_dir_all(self.cache_directory.join(DIRECTORY_NAME))
                .and_then(|()| File::create_new(self.get_signature_path(path)))
                .and_then(|mut file| file.write_all(&[&hash.0, &signature[..]].concat()));
        }
    }

    pub fn remove_signature(&self, path: &FilePath) {
        if !self.keeps_signatures.load(Ordering::Relaxed) {
            let _ = fs::remove_file(self.get_signature_path(path));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn delta_needs_the_signature_of_its_base_and_free_memory() {
        let directory = tempfile::tempdir().unwrap();
        let (cache, path) =
            (DeltaCache::new(directory.path(), None), FilePath::parse("a/b").unwrap());
        let mut content = vec![0; 5 * PART_BYTES as usize + 7];
        blake3::Hasher::new().finalize_xof().fill(&mut content);
        let mut save_edit = |base: ContentHash| {
            content.insert(1000, 1);
            let base_content = Content { hash: base, size: content.len() as u64 - 1 };
            let input: Arc<dyn ReadAt> = Arc::new(content.clone());
            let hash = cache.hash_and_encode(&Handle::current(), &path, &input, Some(base_content));
            let hash = hash.unwrap();
            assert_eq!(hash, ContentHash::compute(&content));
            (hash, cache.find_delta(base, hash).map(|delta| delta.len()))
        };
        let (first, length) = save_edit(ContentHash::compute(b""));
        assert_eq!(length, None);
        assert!(save_edit(first).1.is_some_and(|length| length < 10_000));
        let (third, length) = save_edit(first);
        assert_eq!(length, None);
        cache.free_bytes.store(100, Ordering::Relaxed);
        let (fourth, length) = save_edit(third);
        assert_eq!(length, None);
        cache.free_bytes.store(DELTA_BYTES_MAX, Ordering::Relaxed);
        assert!(save_edit(fourth).1.is_some());
    }

    /// Without it, the upload would fetch the same signature from a node.
    #[tokio::test]
    async fn rewrite_of_a_small_file_gets_its_delta_from_the_kept_signature() {
        let directory = tempfile::tempdir().unwrap();
        let (cache, path) =
            (DeltaCache::new(directory.path(), None), FilePath::parse("a/b").unwrap());
        let (mut random, size) = (blake3::Hasher::new().finalize_xof(), PART_BYTES + 7);
        let mut save_rewrite = |base: Option<ContentHash>| {
            let mut content = vec![0; size as usize];
            random.fill(&mut content);
            let (input, base) = (Arc::new(content) as _, base.map(|hash| Content { hash, size }));
            cache.hash_and_encode(&Handle::current(), &path, &input, base).unwrap()
        };
        let first = save_rewrite(None);
        assert!(cache.find_delta(first, save_rewrite(Some(first))).is_some());
    }
}
