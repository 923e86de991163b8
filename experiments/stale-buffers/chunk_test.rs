//! Telling from the bytes whether an edited file lacks the change between two versions.
//!
//! Each file is a set of features: pairs of adjacent lines, or content-defined chunks. An edit of the
//! older version *restores* features that only that version has, and an edit of the newer one *keeps*
//! features that only it has. `journal/decisions/stale-editor-buffers.md` has the measurements.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use deltastore_client::is_text;
use deltastore_delta::{FileSource, ReadAt, TokenForm, has_compressed_streams};
use rayon::prelude::*;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Bounds the memory of a comparison by lines.
const TEXT_BYTES_MAX: u64 = 8 << 20;
/// The mean chunk length grows with the file, to keep about this many chunks.
const CHUNK_COUNT: u64 = 1 << 18;
const MEAN_CHUNK_BYTES_MIN: u64 = 32;
/// The unit of parallel chunking.
const PART_BYTES: u64 = 1 << 20;
/// A Zstandard file is decompressed to at most this multiple of `Format::size`.
const EXPANSION_MAX: u64 = 32;
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// A file is unrelated to a version that has at most one in this many of its features.
const RELATED_SHARE_DIVISOR: usize = 4;

/// Shorter runs of features arise by chance among addresses, random ids and rounded numbers.
const LONG_RUN_LENGTH: usize = 8;
/// In long runs, a reversal restores this many times more than it keeps.
const LONG_RUN_FACTOR: usize = 4;

#[derive(Default)]
pub struct Features {
    sequence: Vec<u64>,
    set: HashSet<u64>,
}

impl FromIterator<u64> for Features {
    fn from_iter<T: IntoIterator<Item = u64>>(features: T) -> Self {
        let sequence = Vec::from_iter(features);
        Self { set: sequence.iter().copied().collect(), sequence }
    }
}

/// How files are split. Only the features of one `Format` can be compared.
#[derive(Clone, Copy)]
pub struct Format {
    size: u64,
    is_text: bool,
    /// An edit changes all later bytes of a compressed stream, but only nearby tokens.
    uses_tokens: bool,
}

/// Returns `None` unless `path` is a Zstandard file.
fn open_decoder(path: &Path) -> io::Result<Option<impl Read + use<>>> {
    let mut decoder = BufReader::with_capacity(1 << 17, zstd::Decoder::new(File::open(path)?)?);
    Ok(decoder.fill_buf().is_ok().then_some(decoder))
}

impl Format {
    /// Chooses the format for the versions of the file `path`, of which the largest has `size`.
    pub fn choose(path: &Path, size: u64) -> io::Result<Self> {
        let is_text = size <= TEXT_BYTES_MAX && is_text(&fs::read(path)?);
        let uses_tokens = !is_text
            && open_decoder(path)?.is_none()
            && has_compressed_streams(&FileSource::new(File::open(path)?)?)?;
        Ok(Self { size, is_text, uses_tokens })
    }

    /// Returns the features of `path`. A Zstandard file is decompressed into `directory`, because
    /// addresses that differ in every save change most of its tokens.
    pub fn read_features(self, path: &Path, directory: &Path) -> io::Result<Features> {
        if self.is_text {
            return Ok(hash_line_pairs(&fs::read(path)?));
        }
        let mut file = File::open(path)?;
        if let Some(decoder) = open_decoder(path)? {
            let mut output = tempfile::tempfile_in(directory)?;
            if io::copy(&mut decoder.take(EXPANSION_MAX * self.size), &mut output).is_ok() {
                file = output;
            }
        }
        let content = Arc::new(FileSource::new(file)?);
        let mean_bytes = (self.size / CHUNK_COUNT).max(MEAN_CHUNK_BYTES_MIN);
        match self.uses_tokens {
            true => hash_chunks(TokenForm::scan(content)?.get_tokens(), mean_bytes),
            false => hash_chunks(&*content, mean_bytes),
        }
    }
}

/// Ignores the white space at the ends of lines, which editors convert. A repeated pair is hashed with
/// the last unique pair before it.
fn hash_line_pairs(text: &[u8]) -> Features {
    let lines = text.split_inclusive(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end);
    let (mut previous, mut pairs, mut counts) = (0, Vec::new(), HashMap::<_, usize>::new());
    for line in lines.chain([&b"\0"[..]]) {
        let pair = xxh3_64_with_seed(line, std::mem::replace(&mut previous, xxh3_64(line)));
        *counts.entry(pair).or_default() += 1;
        pairs.push(pair);
    }
    let mut anchor = 0;
    let add_anchor = |pair: u64| {
        if counts[&pair] > 1 {
            return xxh3_64_with_seed(&pair.to_le_bytes(), anchor);
        }
        anchor = pair;
        pair
    };
    pairs.into_iter().map(add_anchor).collect()
}

fn hash_chunks(source: &dyn ReadAt, mean_bytes: u64) -> io::Result<Features> {
    let (length, threshold) = (source.get_length(), u64::MAX - u64::MAX / mean_bytes);
    let is_boundary = |window: &[u8]| {
        let value = u64::from_be_bytes(window.try_into().expect("a window has 8 bytes"));
        (value ^ HASH_MULTIPLIER).wrapping_mul(HASH_MULTIPLIER) > threshold
    };
    let hash_part = |index: u64| {
        let mut bytes = vec![0; PART_BYTES.min(length - index * PART_BYTES) as usize];
        source.read_exact_at(&mut bytes, index * PART_BYTES)?;
        let (mut rest, mut hashes, length_min) = (&bytes[..], Vec::new(), mean_bytes as usize / 4);
        while !rest.is_empty() {
            let boundary = rest.windows(8).skip(length_min).position(is_boundary);
            let end = boundary.map_or(rest.len(), |index| length_min + index + 8);
            hashes.push(xxh3_64(&rest[..end]));
            rest = &rest[end..];
        }
        Ok(hashes)
    };
    let parts = (0..length.div_ceil(PART_BYTES)).into_par_iter().map(hash_part);
    Ok(parts.collect::<io::Result<Vec<_>>>()?.into_iter().flatten().collect())
}

/// The features that only one of two versions has.
#[derive(Debug)]
struct Share {
    total_count: usize,
    /// Those that the edited file has, and those of them in long runs.
    count: usize,
    long_count: usize,
}

impl Share {
    fn new(edited: &Features, version: &Features, other: &Features) -> Self {
        let is_exclusive = |feature: &u64| !other.set.contains(feature);
        let is_shared = |feature: &u64| is_exclusive(feature) && edited.set.contains(feature);
        let runs = Vec::from_iter(version.sequence.split(|f| !is_shared(f)).map(<[u64]>::len));
        Self {
            total_count: version.sequence.iter().filter(|feature| is_exclusive(feature)).count(),
            count: runs.iter().sum(),
            long_count: runs.iter().filter(|length| **length >= LONG_RUN_LENGTH).sum(),
        }
    }
}

/// What an edited file has of the change from an older to a newer version.
#[derive(Debug)]
pub struct Comparison {
    restored: Share,
    kept: Share,
    is_related: bool,
}

impl Comparison {
    pub fn new(edited: &Features, older: &Features, newer: &Features) -> Self {
        let common_count = edited.set.intersection(&older.set).count();
        Self {
            restored: Share::new(edited, older, newer),
            kept: Share::new(edited, newer, older),
            is_related: common_count * RELATED_SHARE_DIVISOR > edited.set.len(),
        }
    }

    pub fn get_restored_count(&self) -> usize {
        self.restored.count
    }

    /// Returns whether the bytes alone show a reversal of the change.
    pub fn reverses_change(&self) -> bool {
        let Self { restored, kept, is_related } = self;
        let keeps_nothing = *is_related && kept.count == 0;
        let restores_most = restored.count >= kept.count.max(restored.total_count.div_ceil(2));
        (restored.count > 0 && (keeps_nothing || restores_most))
            || (*is_related && restored.long_count > LONG_RUN_FACTOR * kept.long_count)
    }

    /// Returns false if the bytes show that the file is no edit of the older version.
    pub fn may_lack_change(&self) -> bool {
        self.is_related && (self.restored.count > 0 || self.kept.count < self.kept.total_count)
    }
}
