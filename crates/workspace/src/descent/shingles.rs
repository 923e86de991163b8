//! Finding the runs of shingles that some of three files lack.
//!
//! Content-defined chunks that all three files have are discarded first. The rest is compared
//! shingle by shingle, so one changed byte is found in a file of any size.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use deltastore_delta::{FileSource, ReadAt, TokenForm, has_compressed_streams};
use rayon::prelude::*;

/// The mean chunk length grows with the file, to keep about this many chunks.
const CHUNK_COUNT: u64 = 1 << 16;
const MEAN_CHUNK_BYTES_MIN: u64 = 64;
/// If more shingles of a file remain, about this many are sampled by their hashes.
const SAMPLE_COUNT: u64 = 1 << 20;
const PART_BYTES: u64 = 1 << 20;
/// Bounds the memory of a comparison by lines.
const SHORT_TEXT_BYTES_MAX: u64 = 1 << 20;
/// Shingle `n` ends at byte `n`. This many zeros precede and follow a file.
const PADDING_BYTES: u64 = 7;
/// A Zstandard file is decompressed to at most this multiple of the nominal size.
const EXPANSION_MAX: u64 = 32;
const EXPANSION_MEAN: u64 = 4;
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

struct Chunk {
    hash: u64,
    shingles: Range<u64>,
}

/// Only files with the same parameters can be compared.
#[derive(Clone, Copy)]
pub struct Parameters {
    nominal_size: u64,
    form: Form,
}

/// What is compared of a file.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    Bytes,
    Tokens,
    /// The output of a Zstandard file, because addresses that differ in every save change most tokens.
    Decompressed,
}

impl Parameters {
    /// Chooses the parameters for the versions of the file `path`, of which the largest has `nominal_size`.
    pub fn choose(path: &Path, nominal_size: u64) -> io::Result<Self> {
        let form = match open_decoder(path)? {
            Some(_) => Form::Decompressed,
            None if has_compressed_streams(&FileSource::new(File::open(path)?)?)? => Form::Tokens,
            None => Form::Bytes,
        };
        Ok(Self { nominal_size, form })
    }

    /// Returns the parameters that compare the bytes of the files, if these compare their tokens.
    pub fn find_raw(self) -> Option<Self> {
        (self.form == Form::Tokens).then_some(Self { form: Form::Bytes, ..self })
    }
}

/// Returns `None` unless `path` is a Zstandard file.
fn open_decoder(path: &Path) -> io::Result<Option<impl Read + use<>>> {
    let mut decoder = BufReader::with_capacity(1 << 17, zstd::Decoder::new(File::open(path)?)?);
    Ok(decoder.fill_buf().is_ok().then_some(decoder))
}

pub struct ChunkedFile {
    content: Arc<dyn ReadAt>,
    /// An edit changes all later bytes of a compressed stream, but only nearby tokens.
    form: Option<TokenForm>,
    chunks: Vec<Chunk>,
}

/// Consecutive shingles of the last of the files that have them.
#[derive(Clone, Copy)]
pub struct Run {
    /// Bit `n` is set if file `n` has the shingles.
    pub files: u8,
    pub offset: u64,
    pub length: u64,
}

struct Sample {
    hash: u64,
    offset: u64,
    /// The samples of adjacent chunks have the same number.
    span_number: u32,
    files: u8,
}

fn hash_shingle(bytes: &[u8]) -> u64 {
    let value = u64::from_be_bytes(bytes.try_into().expect("a shingle has 8 bytes"));
    (value ^ HASH_MULTIPLIER).wrapping_mul(HASH_MULTIPLIER)
}

impl ChunkedFile {
    /// Returns the content, if it is text of at most `SHORT_TEXT_BYTES_MAX` bytes.
    pub fn read_short_text(&self) -> io::Result<Option<Vec<u8>>> {
        if self.content.get_length() > SHORT_TEXT_BYTES_MAX {
            return Ok(None);
        }
        let mut bytes = vec![0; self.content.get_length() as usize];
        self.content.read_exact_at(&mut bytes, 0)?;
        Ok(Some(bytes).filter(|bytes| deltastore_client::is_text(bytes)))
    }

    pub fn new(content: Arc<dyn ReadAt>, parameters: Parameters) -> io::Result<Self> {
        let uses_tokens = parameters.form == Form::Tokens;
        let form = uses_tokens.then(|| TokenForm::scan(content.clone())).transpose()?;
        let file = Self { content, form, chunks: Vec::new() };
        let expansion = if parameters.form == Form::Decompressed { EXPANSION_MEAN } else { 1 };
        let mean_bytes =
            (expansion * parameters.nominal_size / CHUNK_COUNT).max(MEAN_CHUNK_BYTES_MIN);
        let parts = (0..file.count_shingles().div_ceil(PART_BYTES)).into_par_iter();
        let parts = parts.map_init(Vec::new, |buffer, index| {
            file.split_part(index * PART_BYTES, mean_bytes, buffer)
        });
        let chunks = parts.collect::<io::Result<Vec<_>>>()?.into_iter().flatten().collect();
        Ok(Self { chunks, ..file })
    }

    /// Like `new`. A Zstandard file is decompressed into `directory`.
    pub fn read(path: &Path, parameters: Parameters, directory: &Path) -> io::Result<Self> {
        let mut file = File::open(path)?;
        if parameters.form == Form::Decompressed
            && let Some(decoder) = open_decoder(path)?
        {
            let mut output = tempfile::tempfile_in(directory)?;
            if io::copy(&mut decoder.take(EXPANSION_MAX * parameters.nominal_size), &mut output)
                .is_ok()
            {
                file = output;
            }
        }
        Self::new(Arc::new(FileSource::new(file)?), parameters)
    }

    fn get_source(&self) -> &dyn ReadAt {
        self.form.as_ref().map_or(&*self.content, TokenForm::get_tokens)
    }

    pub fn count_shingles(&self) -> u64 {
        self.get_source().get_length() + PADDING_BYTES
    }

    /// Returns the bytes whose windows are `shingles`, as a part of `buffer`.
    fn read_shingles<'a>(
        &self,
        shingles: &Range<u64>,
        buffer: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        let (source, byte_count) =
            (self.get_source(), shingles.end - shingles.start + PADDING_BYTES);
        buffer.resize(buffer.len().max(byte_count as usize), 0);
        let bytes = &mut buffer[..byte_count as usize];
        let start = shingles.start.saturating_sub(PADDING_BYTES);
        let (padding, rest) =
            bytes.split_at_mut((PADDING_BYTES - (shingles.start - start)) as usize);
        let (content, rest) =
            rest.split_at_mut((shingles.end.min(source.get_length()) - start) as usize);
        padding.fill(0);
        rest.fill(0);
        source.read_exact_at(content, start).map(|()| &*bytes)
    }

    fn split_part(
        &self,
        mut start: u64,
        mean_bytes: u64,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Vec<Chunk>> {
        let part_end = self.count_shingles().min(start + PART_BYTES);
        let (mut rest, mut chunks) = (self.read_shingles(&(start..part_end), buffer)?, Vec::new());
        let (threshold, length_min) = (u64::MAX - u64::MAX / mean_bytes, mean_bytes as usize / 4);
        while start < part_end {
            let length_max = (part_end - start).min(8 * mean_bytes) as usize;
            let mut windows =
                rest[..length_max + PADDING_BYTES as usize].windows(8).skip(length_min);
            let boundary = windows.position(|bytes| hash_shingle(bytes) > threshold);
            let length = boundary.map_or(length_max, |index| length_min + index + 1);
            let hash = xxhash_rust::xxh3::xxh3_64(&rest[..length + PADDING_BYTES as usize]);
            chunks.push(Chunk { hash, shingles: start..start + length as u64 });
            (rest, start) = (&rest[length..], start + length as u64);
        }
        Ok(chunks)
    }

    /// Returns the shingles of `chunks` whose hashes are at most `hash_max`, in order.
    fn sample_chunks(&self, chunks: &[&Chunk], hash_max: u64) -> io::Result<Vec<Sample>> {
        let spans = chunks.chunk_by(|left, right| left.shingles.end == right.shingles.start);
        let numbered =
            spans.zip(0..).flat_map(|(span, number)| span.iter().map(move |c| (*c, number)));
        let numbered = Vec::from_iter(numbered);
        // One read serves the adjacent chunks of a part.
        let groups = numbered.chunk_by(|(left, left_span), (right, right_span)| {
            left_span == right_span
                && left.shingles.start / PART_BYTES == right.shingles.start / PART_BYTES
        });
        let sample_group = |buffer: &mut Vec<u8>, group: &[(&Chunk, u32)]| {
            let range = group[0].0.shingles.start..group[group.len() - 1].0.shingles.end;
            let (mut rest, mut samples) = (self.read_shingles(&range, buffer)?, Vec::new());
            for &(Chunk { shingles, .. }, span_number) in group {
                let length = (shingles.end - shingles.start) as usize;
                let bytes = &rest[..length + PADDING_BYTES as usize];
                // Repetitive data may consist of sampled shingles alone.
                let count_max = 4 * bytes.len() / (u64::MAX / hash_max) as usize + 8;
                let hashes = bytes.windows(8).map(hash_shingle).zip(shingles.clone());
                let sampled = hashes.filter(|(hash, _)| *hash <= hash_max).take(count_max);
                samples.extend(sampled.map(|(hash, offset)| Sample {
                    hash,
                    offset,
                    span_number,
                    files: 0,
                }));
                rest = &rest[length..];
            }
            Ok(samples)
        };
        let samples = Vec::from_iter(groups).into_par_iter().map_init(Vec::new, sample_group);
        Ok(samples.collect::<io::Result<Vec<Vec<_>>>>()?.into_iter().flatten().collect())
    }
}

/// By hash, how often each of three files has a chunk.
pub type ChunkCounts = HashMap<u64, [u32; 3], foldhash::fast::RandomState>;

pub fn count_chunks(files: [&ChunkedFile; 3]) -> ChunkCounts {
    let mut counts =
        ChunkCounts::with_capacity_and_hasher(files[0].chunks.len(), Default::default());
    for (index, file) in files.iter().enumerate() {
        file.chunks.iter().for_each(|chunk| counts.entry(chunk.hash).or_default()[index] += 1);
    }
    counts
}

/// Returns the chunks of each file, without those that all have equally often.
fn find_differing_chunks(files: [&ChunkedFile; 3], mut counts: ChunkCounts) -> [Vec<&Chunk>; 3] {
    for counts in counts.values_mut() {
        *counts = counts.map(|count| count - counts[0].min(counts[1]).min(counts[2]));
    }
    [0, 1, 2].map(|index| {
        let take_surplus = |chunk: &&Chunk| {
            let count = &mut counts.entry(chunk.hash).or_default()[index];
            std::mem::replace(count, count.saturating_sub(1)) > 0
        };
        files[index].chunks.iter().filter(take_surplus).collect()
    })
}

fn classify_samples(samples: &mut [Vec<Sample>]) {
    let mut sorted = Vec::with_capacity(samples.iter().map(Vec::len).sum());
    for (samples, file_index) in samples.iter().zip(0u8..) {
        sorted.extend(samples.iter().zip(0u32..).map(|(s, index)| (s.hash, file_index, index)));
    }
    sorted.par_sort_unstable_by_key(|(hash, ..)| *hash);
    for group in sorted.chunk_by(|left, right| left.0 == right.0) {
        let files = group.iter().fold(0, |files, (_, file_index, _)| files | 1 << file_index);
        // Most samples are in all files, and are left without a class.
        for &(_, file_index, index) in group.iter().filter(|_| files != 0b111) {
            samples[usize::from(file_index)][index as usize].files = files;
        }
    }
}

/// Returns the runs of at least `length_min` shingles that only one or two of `files` have.
pub fn find_runs(
    files: [&ChunkedFile; 3],
    counts: ChunkCounts,
    length_min: u64,
) -> io::Result<Vec<Run>> {
    let differing = find_differing_chunks(files, counts);
    let count_shingles =
        |chunks: &Vec<&Chunk>| chunks.iter().map(|c| c.shingles.end - c.shingles.start).sum();
    let stride = differing.iter().map(count_shingles).fold(0, u64::max) / SAMPLE_COUNT + 1;
    let sample_file =
        |index: usize| files[index].sample_chunks(&differing[index], u64::MAX / stride);
    let mut samples = (0..3).into_par_iter().map(sample_file).collect::<io::Result<Vec<_>>>()?;
    classify_samples(&mut samples);
    let mut runs = Vec::new();
    for (index, samples) in samples.iter().enumerate() {
        for run in samples.chunk_by(|a, b| (a.files, a.span_number) == (b.files, b.span_number)) {
            let Sample { files, offset, .. } = run[0];
            let length = run[run.len() - 1].offset - offset + 1;
            runs.extend((files >> index == 1 && length >= length_min).then_some(Run {
                files,
                offset,
                length,
            }));
        }
    }
    Ok(runs)
}
