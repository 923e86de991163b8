//! Cutting a file into content-defined chunks, in the form in which it is compared.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use deltastore_delta::{FileSource, ReadAt, TokenForm, has_compressed_streams, with_part_buffer};
use deltastore_scheduler::map_in_parallel;

use super::hashes::{self, find_hash_above};
use super::open_file;
use super::zstandard::{decompress_file, open_decoder};

/// The mean chunk length grows with the file, to keep about this many chunks.
const CHUNK_COUNT: u64 = 1 << 16;
const MEAN_CHUNK_BYTES_MIN: u64 = 64;
/// A chunk has at most this multiple of the mean length, and at most `PART_BYTES`.
const CHUNK_LENGTH_FACTOR: u64 = 8;
pub const PART_BYTES: u64 = 1 << 20;
/// A part that one thread chunks has about this many chunks at least, so that joining the parts costs little.
const PART_CHUNK_COUNT_MIN: u64 = 128;
/// Bounds the memory of a comparison by lines.
const SHORT_TEXT_BYTES_MAX: u64 = 1 << 20;
/// Shingle `n` ends at byte `n`. This many zeros precede and follow a file.
const PADDING_BYTES: u64 = hashes::PADDING_BYTES as u64;
/// A Zstandard file is decompressed to at most this multiple of the nominal size.
const EXPANSION_MAX: u64 = 32;
const EXPANSION_MEAN: u64 = 4;
/// The decompressed files of one comparison share this much memory equally.
const MEMORY_BYTES_MAX: u64 = 768 << 20;

pub struct Chunk {
    pub hash: u64,
    pub shingles: Range<u64>,
}

/// Only files with the same parameters can be compared.
#[derive(Clone, Copy)]
pub struct Parameters {
    nominal_size: u64,
    file_count: usize,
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
    /// Chooses the parameters for `file_count` versions of the file `path`, of which the largest has `nominal_size`.
    pub fn choose(path: &Path, nominal_size: u64, file_count: usize) -> io::Result<Self> {
        let form = match open_decoder(path)? {
            Some(_) => Form::Decompressed,
            None if has_compressed_streams(&FileSource::new(open_file(path)?)?)? => Form::Tokens,
            None => Form::Bytes,
        };
        Ok(Self { nominal_size, file_count, form })
    }

    /// Returns the parameters that compare the bytes of the files, if these compare their tokens.
    pub fn find_raw(self) -> Option<Self> {
        (self.form == Form::Tokens).then_some(Self { form: Form::Bytes, ..self })
    }
}

pub struct ChunkedFile {
    content: Arc<dyn ReadAt>,
    /// An edit changes all later bytes of a compressed stream, but only nearby tokens.
    form: Option<TokenForm>,
    pub chunks: Vec<Chunk>,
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
        let mean_bytes = (expansion * parameters.nominal_size / CHUNK_COUNT)
            .clamp(MEAN_CHUNK_BYTES_MIN, PART_BYTES / CHUNK_LENGTH_FACTOR);
        let chunks =
            file.split_file(mean_bytes, PART_BYTES.max(PART_CHUNK_COUNT_MIN * mean_bytes))?;
        Ok(Self { chunks, ..file })
    }

    /// Returns the chunks that one pass from the start would give. They must not depend on `part_bytes`: two
    /// edits that shift the rest of a file equally would share the chunks at each fixed offset.
    fn split_file(&self, mean_bytes: u64, part_bytes: u64) -> io::Result<Vec<Chunk>> {
        let shingle_count = self.count_shingles();
        let parts = map_in_parallel(0..shingle_count.div_ceil(part_bytes), |index| {
            let shingles = index * part_bytes..shingle_count.min((index + 1) * part_bytes);
            let mut chunks = self.read_shingles(&shingles, |bytes| {
                Vec::from_iter(split_part(bytes, shingles.start, mean_bytes))
            })?;
            chunks.pop_if(|_| shingles.end < shingle_count);
            io::Result::Ok(chunks)
        })?;
        let mut chunks = Vec::with_capacity(parts.iter().map(|part| part.len() + 2).sum());
        let (mut parts, mut start) = (parts.into_iter().flatten().peekable(), 0);
        while start < shingle_count {
            while parts.next_if(|chunk| chunk.shingles.start < start).is_some() {}
            let chunk = match parts.next_if(|chunk| chunk.shingles.start == start) {
                Some(chunk) => chunk,
                None => {
                    let end = shingle_count.min(start + CHUNK_LENGTH_FACTOR * mean_bytes);
                    let split_first = |bytes: &[u8]| split_part(bytes, start, mean_bytes).next();
                    self.read_shingles(&(start..end), split_first)?.expect("start is below end")
                }
            };
            start = chunk.shingles.end;
            chunks.push(chunk);
        }
        Ok(chunks)
    }

    /// Like `new`. A large Zstandard file is decompressed into `directory`.
    pub fn read(path: &Path, parameters: Parameters, directory: &Path) -> io::Result<Self> {
        let Parameters { nominal_size, file_count, form } = parameters;
        let limits = (EXPANSION_MAX * nominal_size, MEMORY_BYTES_MAX / file_count as u64);
        if form == Form::Decompressed
            && let Some(output) = decompress_file(path, limits, directory)?
        {
            return Self::new(output, parameters);
        }
        Self::new(Arc::new(FileSource::new(open_file(path)?)?), parameters)
    }

    fn get_source(&self) -> &dyn ReadAt {
        self.form.as_ref().map_or(&*self.content, TokenForm::get_tokens)
    }

    pub fn count_shingles(&self) -> u64 {
        self.get_source().get_length() + PADDING_BYTES
    }

    /// Lends the bytes whose windows are `shingles` to `visit`.
    pub fn read_shingles<T>(
        &self,
        shingles: &Range<u64>,
        visit: impl FnOnce(&[u8]) -> T,
    ) -> io::Result<T> {
        let (source, start) = (self.get_source(), shingles.start.saturating_sub(PADDING_BYTES));
        let byte_count = (shingles.end - shingles.start + PADDING_BYTES) as usize;
        if shingles.start >= PADDING_BYTES
            && let Some((offset, bytes)) = source.find_slice(start)
            && let Some(bytes) = bytes[(start - offset) as usize..].get(..byte_count)
        {
            return Ok(visit(bytes));
        }
        with_part_buffer(byte_count, |bytes| {
            let (padding, rest) =
                bytes.split_at_mut((PADDING_BYTES - (shingles.start - start)) as usize);
            let (content, rest) =
                rest.split_at_mut((shingles.end.min(source.get_length()) - start) as usize);
            padding.fill(0);
            rest.fill(0);
            source.read_exact_at(content, start).map(|()| visit(bytes))
        })
    }
}

/// Returns the chunks of `bytes`, whose first shingle has the offset `start` in its file.
fn split_part(mut bytes: &[u8], mut start: u64, mean_bytes: u64) -> impl Iterator<Item = Chunk> {
    let (threshold, length_min) = (u64::MAX - u64::MAX / mean_bytes, mean_bytes as usize / 4);
    let length_max = (CHUNK_LENGTH_FACTOR * mean_bytes) as usize;
    std::iter::from_fn(move || {
        let longest = &bytes[..bytes.len().min(length_max + hashes::PADDING_BYTES)];
        let length =
            match longest.get(length_min..).and_then(|rest| find_hash_above(rest, threshold)) {
                Some(index) => length_min + index + 1,
                None => longest.len().checked_sub(hashes::PADDING_BYTES).filter(|&n| n > 0)?,
            };
        let hash = xxhash_rust::xxh3::xxh3_64(&bytes[..length + hashes::PADDING_BYTES]);
        let shingles = start..start + length as u64;
        (bytes, start) = (&bytes[length..], shingles.end);
        Some(Chunk { hash, shingles })
    })
}

/// By hash, how often each of three files has a chunk.
pub type ChunkCounts = HashMap<u64, [u32; 3], foldhash::fast::RandomState>;

pub fn count_chunks(files: [&ChunkedFile; 3]) -> ChunkCounts {
    let capacity = files.iter().map(|file| file.chunks.len()).sum::<usize>() / 2;
    let mut counts = ChunkCounts::with_capacity_and_hasher(capacity, Default::default());
    for (index, file) in files.iter().enumerate() {
        file.chunks.iter().for_each(|chunk| counts.entry(chunk.hash).or_default()[index] += 1);
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_do_not_depend_on_the_length_of_the_parts() {
        let mut bytes = vec![0; 100_000];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes[30_000..60_000].fill(0);
        let file = ChunkedFile { content: Arc::new(bytes), form: None, chunks: Vec::new() };
        let list_chunks = |part_bytes| {
            let chunks = file.split_file(64, part_bytes).unwrap().into_iter();
            Vec::from_iter(chunks.map(|chunk| (chunk.hash, chunk.shingles)))
        };
        for part_bytes in [10, 500, 4096, 100_000] {
            assert_eq!(list_chunks(part_bytes), list_chunks(PART_BYTES), "part_bytes={part_bytes}");
        }
    }
}
