//! Comparing only the starts of files that are one compressed stream.
//!
//! Their bytes differ from the first change on, so those show nothing of a later one. But the tokens up to
//! the first change from an older version suffice to show that an edit keeps it.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;

use deltastore_delta::ReadAt;
use rayon::prelude::*;

use super::chunks::{ChunkedFile, Parameters, count_chunk_lists};
use super::{KEPT, KEPT_CHUNK_COUNT_MIN, NEWER, RESTORED, count_combinations, keeps_most_chunks};

/// How much is decoded after the first change.
const MARGIN_BYTES: u64 = 1 << 20;
/// PNG and gzip. In a file of several streams, the noise of an exporter can match one version throughout a
/// prefix.
const SIGNATURES: [&[u8]; 2] = [b"\x89PNG", b"\x1f\x8b"];

struct Prefix(Arc<dyn ReadAt>, u64);

impl ReadAt for Prefix {
    fn get_length(&self) -> u64 {
        self.1.min(self.0.get_length())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
}

/// Returns the bytes to decode, unless they are most of the file. Almost all chunks of bytes that both
/// files have precede the first change.
fn find_prefix_length(older: &ChunkedFile, newer: &ChunkedFile) -> Option<u64> {
    let hashes: HashSet<_, foldhash::fast::RandomState> =
        older.chunks.iter().map(|chunk| chunk.hash).collect();
    let common_count = newer.chunks.iter().filter(|chunk| hashes.contains(&chunk.hash)).count();
    let length = newer.chunks.get(common_count)?.shingles.start + MARGIN_BYTES;
    (length <= newer.content.get_length() / 3 * 2).then_some(length)
}

/// Returns whether the edited file keeps most of the change between the two others, up to the last chunk that
/// each of `files` has once. They end at different tokens after that.
fn keeps_first_change(files: [&ChunkedFile; 3]) -> bool {
    let lists = files.map(|file| &file.chunks[..]);
    let counts = count_chunk_lists(lists);
    let Some(last) = lists[1].iter().rfind(|chunk| counts[&chunk.hash] == [1; 3]) else {
        return false;
    };
    let lists = lists.map(|chunks| chunks.split(|chunk| chunk.hash == last.hash).next());
    let counts = count_chunk_lists(lists.map(Option::unwrap_or_default));
    let totals @ [kept, ..] = [KEPT, NEWER, RESTORED].map(count_combinations(&counts));
    kept >= KEPT_CHUNK_COUNT_MIN && keeps_most_chunks(totals)
}

/// For files whose bytes are chunked: returns for each of `older` whether their prefixes show that `edited`
/// keeps its change to `newer`. `parameters` are those of tokens.
pub fn list_kept_changes(
    edited: &ChunkedFile,
    older: &[ChunkedFile],
    newer: &ChunkedFile,
    parameters: Parameters,
) -> io::Result<Vec<bool>> {
    let mut start = vec![0; edited.content.get_length().min(4) as usize];
    edited.content.read_exact_at(&mut start, 0)?;
    let is_one_stream = SIGNATURES.iter().any(|signature| start.starts_with(signature));
    let lengths = older.par_iter().map(|o| is_one_stream.then(|| find_prefix_length(o, newer))?);
    // If one older file must be decoded whole, so must the edited and the newer one.
    let lengths = lengths.collect::<Option<Vec<_>>>().unwrap_or_default();
    let Some(&length_max) = lengths.iter().max() else { return Ok(vec![false; older.len()]) };
    let prefixes = [(edited, length_max), (newer, length_max)].into_iter();
    let prefixes = Vec::from_iter(prefixes.chain(older.iter().zip(lengths)));
    let decoded = prefixes.into_par_iter().map(|(file, length)| {
        ChunkedFile::new(Arc::new(Prefix(file.content.clone(), length)), parameters)
    });
    let decoded = decoded.collect::<io::Result<Vec<_>>>()?;
    let (edited, newer) = (&decoded[0], &decoded[1]);
    Ok(decoded[2..].par_iter().map(|older| keeps_first_change([older, newer, edited])).collect())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_prefix_shows_only_a_kept_change() {
        let mut random = StdRng::seed_from_u64(1);
        // With codes of equal lengths, the bytes after a change would be equal again.
        let mut create_text = |size| {
            Vec::from_iter((0..size).map(|_| random.random::<u8>().min(random.random()) / 2))
        };
        let (older, change, edit) =
            (create_text(4 << 20), create_text(80_000), create_text(50_000));
        let newer = [&older[..400_000], &change, &older[405_000..]].concat();
        let read_file = |text: &[u8]| {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
            encoder.write_all(text).unwrap();
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, encoder.finish().unwrap()).unwrap();
            let parameters = Parameters::choose(file.path(), 4 << 20, 3).unwrap();
            let (raw, known) = (parameters.find_raw().unwrap(), Default::default());
            (ChunkedFile::read(file.path(), raw, file.path(), &known).unwrap(), parameters)
        };
        let (older_files, (newer_file, parameters)) = ([read_file(&older).0], read_file(&newer));
        for (loaded, expected) in [(&newer, true), (&older, false)] {
            // The edits move the end of the prefix in either direction.
            for text in [[&edit[..], loaded].concat(), loaded[50_000..].to_vec()] {
                let kept =
                    list_kept_changes(&read_file(&text).0, &older_files, &newer_file, parameters);
                assert_eq!(kept.unwrap(), [expected]);
            }
        }
    }
}
