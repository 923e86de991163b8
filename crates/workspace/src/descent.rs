//! Telling from the bytes which of two versions an edited file descends from.
//!
//! A shingle is 8 consecutive bytes, and a run is consecutive shingles that occur in the same of the
//! three files. An edit of the older version *restores* runs that only that version has; an edit of
//! the newer one *keeps* runs that only it has. `journal/decisions/stale-editor-buffers.md` has the
//! measurements.

#[path = "descent/chunks.rs"]
mod chunks;
#[path = "descent/hashes.rs"]
mod hashes;
#[path = "descent/lines.rs"]
mod lines;
#[path = "descent/runs.rs"]
mod runs;
#[path = "descent/versions.rs"]
mod versions;
#[path = "descent/zstandard.rs"]
mod zstandard;

use std::fs::File;
use std::io;
use std::path::Path;

use deltastore_client::FileStat;

use self::chunks::{ChunkCounts, ChunkedFile, count_chunks};
use self::lines::count_line_pairs;
use self::runs::{Run, find_runs};
pub use self::versions::ComparedFiles;

/// The bits of `Run::files`.
const OLDER: u8 = 1;
const NEWER: u8 = 2;
const EDITED: u8 = 4;
const RESTORED: u8 = OLDER | EDITED;
const KEPT: u8 = NEWER | EDITED;

/// Shorter runs arise by chance among addresses and random ids.
const SHORT_RUN_BYTES: u64 = 5;
/// Shorter runs arise where an exporter rounds differently each time.
const LONG_RUN_BYTES: u64 = 128;
const INSERTION_BYTES: u64 = 1024;
/// With more bytes than this both restored and kept, most of them are noise.
const NOISE_BYTES: u64 = 1000;
/// With this many, one share must exceed the other by far.
const HEAVY_NOISE_BYTES: u64 = 30_000;
/// Unrelated files of one format share up to this many bytes.
const HEADER_BYTES: u64 = 64;
const REGION_COUNT: usize = 256;
/// Evidence is undisputed if this many regions on each side have almost none to the contrary.
const NEIGHBOR_COUNT: usize = 10;
const UNDISPUTED_BYTES_MIN: u64 = 200;

/// A file is unrelated to a version that has at most one in this many of its chunks or pairs of lines.
const RELATED_SHARE_DIVISOR: u64 = 4;

/// Fewer chunks of compressed bytes may be a header or a directory.
const RAW_CHUNK_COUNT_MIN: u64 = 32;
/// The header of a block changes fewer consecutive chunks.
const LONG_RANGE_CHUNK_COUNT: usize = 16;

struct Evidence {
    runs: Vec<Run>,
    /// The shingle counts of the older, the newer and the edited file.
    lengths: [u64; 3],
}

/// What an edited file has of the change from an older to a newer version.
struct Comparison {
    /// Whether the bytes alone show an edit of the older version.
    is_reversal: bool,
    /// False if they show that the file is no such edit: it has the whole change, or is unrelated.
    may_be_reversal: bool,
    /// Whether the file has a chunk or a pair of lines that the change removed.
    restores_any: bool,
    /// Whether the file has all that the change added, and nothing that it removed.
    keeps_all: bool,
}

/// Keeps `FileStat::is_unread`, without which the next command would hash a saved file again.
fn open_file(path: &Path) -> io::Result<File> {
    FileStat::from_path(path)?.open_file(path)
}

/// Returns how many of the keys of `counts` are in each combination of the three files.
fn count_combinations(counts: &ChunkCounts) -> impl Fn(u8) -> u64 + use<> {
    let mut totals = [0; 8];
    for counts in counts.values() {
        let [older, newer, edited] = counts.map(|count| u8::from(count > 0));
        totals[usize::from(older * OLDER + newer * NEWER + edited * EDITED)] += 1;
    }
    move |files| totals[usize::from(files)]
}

fn compare_files(
    edited: &ChunkedFile,
    older: &ChunkedFile,
    newer: &ChunkedFile,
) -> io::Result<Comparison> {
    let (files, mut pair_counts) = ([older, newer, edited], None);
    if let Some(edited) = edited.read_short_text()?
        && let (Some(older), Some(newer)) = (older.read_short_text()?, newer.read_short_text()?)
    {
        pair_counts = Some(count_line_pairs([&older, &newer, &edited]));
    }
    let chunk_counts = count_chunks(files);
    let get_count = count_combinations(pair_counts.as_ref().unwrap_or(&chunk_counts));
    let [restored, kept, only_older, only_newer] = [RESTORED, KEPT, OLDER, NEWER].map(&get_count);
    let common = restored + get_count(RESTORED | KEPT);
    let is_related = common * RELATED_SHARE_DIVISOR > common + kept + get_count(EDITED);
    // The text has nothing of the change, or lacks at least half of it.
    let restores_lines = pair_counts.is_some()
        && restored > 0
        && ((is_related && kept == 0) || restored >= kept.max(only_older));
    Ok(Comparison {
        is_reversal: restores_lines || restores_shingles(files, chunk_counts)?,
        may_be_reversal: is_related && restored + only_newer > 0,
        restores_any: restored > 0,
        keeps_all: kept > 0 && restored + only_newer == 0,
    })
}

/// Returns whether the edited file has the start of a range that `newer` has added: of the first after its header,
/// or of a long one. Other kept chunks prove little. Two edits that shift the rest of a file equally share whatever
/// its format writes at fixed intervals, and the rest of a compressed stream.
fn keeps_start_of_change(newer: &ChunkedFile, counts: &ChunkCounts) -> bool {
    let counts = Vec::from_iter(newer.chunks.iter().skip(1).map(|chunk| counts[&chunk.hash]));
    let ranges = counts.split(|[older, ..]| *older > 0).filter(|range| !range.is_empty());
    let mut kept_counts =
        ranges.map(|range| range.iter().take_while(|[.., edited]| *edited > 0).count());
    kept_counts.next() != Some(0) || kept_counts.any(|count| count >= LONG_RANGE_CHUNK_COUNT)
}

/// The usual case, which needs no shingles: most added chunks are kept, and almost none is restored.
fn keeps_most_chunks(counts: &ChunkCounts) -> bool {
    let [kept, only_newer, restored] = [KEPT, NEWER, RESTORED].map(count_combinations(counts));
    kept > only_newer.max(20 * restored)
}

/// Returns whether the bytes of compressed files show an edit of `newer`, so that no stream needs decoding.
/// An edit changes the rest of its stream, so some of the newer version and none of the older suffice.
fn keeps_raw_change(edited: &ChunkedFile, older: &ChunkedFile, newer: &ChunkedFile) -> bool {
    let counts = count_chunks([older, newer, edited]);
    let [kept, restored] = [KEPT, RESTORED].map(count_combinations(&counts));
    keeps_start_of_change(newer, &counts)
        && (keeps_most_chunks(&counts) || (restored == 0 && kept >= RAW_CHUNK_COUNT_MIN))
}

fn restores_shingles(files: [&ChunkedFile; 3], counts: ChunkCounts) -> io::Result<bool> {
    if keeps_start_of_change(files[1], &counts) && keeps_most_chunks(&counts) {
        return Ok(false);
    }
    let lengths = files.map(ChunkedFile::count_shingles);
    let evidence = Evidence { runs: find_runs(files, counts, SHORT_RUN_BYTES)?, lengths };
    Ok(evidence.restores_long_runs()
        || evidence.lacks_insertion()
        || evidence.restores_short_runs())
}

impl Evidence {
    fn count_bytes(&self, files: u8, length_min: u64) -> u64 {
        let runs = self.runs.iter().filter(|run| run.files == files && run.length >= length_min);
        runs.map(|run| run.length).sum()
    }

    /// Returns the bytes that are restored, kept, only in the older and only in the newer version.
    fn count_classes(&self, length_min: u64) -> [u64; 4] {
        [RESTORED, KEPT, OLDER, NEWER].map(|files| self.count_bytes(files, length_min))
    }

    fn is_rewrite(&self) -> bool {
        self.count_bytes(EDITED, SHORT_RUN_BYTES) > self.lengths[2] / 2
    }

    fn restores_long_runs(&self) -> bool {
        let [restored, kept, only_older, _] = self.count_classes(LONG_RUN_BYTES);
        restored > only_older.max(5 * kept + NOISE_BYTES)
    }

    /// An insertion removes almost nothing that could be restored, so its absence is the evidence.
    fn lacks_insertion(&self) -> bool {
        let [older_length, newer_length, edited_length] = self.lengths;
        let growth = newer_length.saturating_sub(older_length);
        let [restored, kept, only_older, only_newer] = self.count_classes(SHORT_RUN_BYTES);
        let is_larger_deletion = edited_length + 4 * growth <= older_length;
        let lacks_only_change =
            only_newer > (2 * (only_older + restored) + 8).max(20 * kept) && !is_larger_deletion;
        let [_, kept, only_older, only_newer] = self.count_classes(INSERTION_BYTES);
        let lacks_long_runs = only_newer > 4 * (only_older + kept) && only_newer < 4 * growth;
        growth > 0 && !self.is_rewrite() && (lacks_only_change || lacks_long_runs)
    }

    fn restores_short_runs(&self) -> bool {
        let [restored, kept, only_older, only_newer] = self.count_classes(SHORT_RUN_BYTES);
        let is_noisy = restored.min(kept) > NOISE_BYTES;
        if is_noisy {
            if self.count_undisputed_bytes(KEPT, RESTORED) > UNDISPUTED_BYTES_MIN {
                return false;
            }
            // A region that holds much of the noise is one-sided only by chance.
            if (UNDISPUTED_BYTES_MIN..restored / 4)
                .contains(&self.count_undisputed_bytes(RESTORED, KEPT))
            {
                return true;
            }
        }
        // The shares are smoothed, so that one run of many decides nothing.
        let restored_share = restored as f64 / (restored + only_older + 8) as f64;
        let kept_share = (kept + 1) as f64 / (kept + only_newer + 8) as f64;
        let factor = if restored.min(kept) > HEAVY_NOISE_BYTES { 8.0 } else { 2.0 };
        restored_share > factor * kept_share && (restored > HEADER_BYTES || !self.is_rewrite())
    }

    fn count_undisputed_bytes(&self, files: u8, contrary_files: u8) -> u64 {
        let [own, contrary] = [files, contrary_files].map(|files| {
            let mut regions = [0; REGION_COUNT];
            for run in self.runs.iter().filter(|run| run.files == files) {
                regions[(run.offset * REGION_COUNT as u64 / self.lengths[2]) as usize] +=
                    run.length;
            }
            regions
        });
        let is_undisputed = |index: &usize| {
            let range =
                index.saturating_sub(NEIGHBOR_COUNT)..REGION_COUNT.min(index + NEIGHBOR_COUNT + 1);
            own[range.clone()].iter().sum::<u64>() > 50 * contrary[range].iter().sum::<u64>()
        };
        (0..REGION_COUNT).filter(is_undisputed).map(|index| own[index]).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::chunks::Parameters;
    use super::*;

    fn create_bytes(seed: u64, size: usize) -> Vec<u8> {
        StdRng::seed_from_u64(seed).random_iter().take(size).collect()
    }

    /// Writes `scene` compressed, with new addresses and with other rounding in its second half.
    fn export_scene(scene: &[u8], seed: u64) -> ChunkedFile {
        let (mut bytes, mut random) = (scene.to_vec(), StdRng::seed_from_u64(seed));
        for record in bytes.rchunks_mut(50).take(2000) {
            random.fill(&mut record[..4]);
            record[25] ^= random.random::<u8>() & 1;
        }
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(&zstd::encode_all(&bytes[..], 1).unwrap()).unwrap();
        let parameters = Parameters::choose(file.path(), 300_000, 3).unwrap();
        ChunkedFile::read(file.path(), parameters, &std::env::temp_dir()).unwrap()
    }

    fn is_stale(texts: [&str; 3]) -> bool {
        let [edited, older, newer] = texts.map(|text| {
            let mut file = tempfile::NamedTempFile::new().unwrap();
            file.write_all(text.replace(' ', "\n").as_bytes()).unwrap();
            let parameters = Parameters::choose(file.path(), 100, 3).unwrap();
            ChunkedFile::read(file.path(), parameters, &std::env::temp_dir()).unwrap()
        });
        compare_files(&edited, &older, &newer).unwrap().is_reversal
    }

    #[test]
    fn the_loss_of_one_short_line_is_found() {
        for newer in ["a B c d e ", "a c d e ", "a b x c d e ", "b a c d e "] {
            assert!(is_stale(["a b c d E ", "a b c d e ", newer]), "newer={newer:?}");
            assert!(!is_stale([&newer.replace('e', "E"), "a b c d e ", newer]), "newer={newer:?}");
        }
    }

    #[test]
    fn the_loss_of_a_line_is_found_after_an_editor_converted_the_line_endings() {
        let versions = ["a b c d e ", "a B c d e "];
        for (edited, expected) in [("a b c d E ", true), ("a B c d E ", false)] {
            let convert = |text: &str| text.replace(' ', "\r ");
            let [older, newer] = versions.map(convert);
            assert_eq!(is_stale([edited, &older, &newer]), expected);
            assert_eq!(is_stale([&convert(edited), versions[0], versions[1]]), expected);
        }
    }

    #[test]
    fn the_loss_of_a_repeated_line_is_found() {
        let create_scene = |flags: [u8; 4]| {
            let objects = flags.iter().enumerate();
            String::from_iter(objects.map(|(index, flag)| format!("door{index} x {flag} y ")))
        };
        let [older, newer] = [[0, 0, 1, 1], [1, 0, 1, 1]].map(create_scene);
        for (flags, expected) in [([0, 1, 1, 1], true), ([0, 0, 0, 1], true), ([1, 0, 0, 1], false)]
        {
            assert_eq!(
                is_stale([&create_scene(flags), &older, &newer]),
                expected,
                "flags={flags:?}"
            );
        }
    }

    #[test]
    fn an_edit_that_has_a_small_part_of_an_insertion_is_found() {
        let [older, shared, inserted] =
            [(1, 300_000), (2, 8_000), (3, 200_000)].map(|(seed, size)| create_bytes(seed, size));
        let newer = [&older[..], &shared, &inserted].concat();
        let directory = tempfile::tempdir().unwrap();
        let write_file = |name: &str, content: &[u8]| {
            std::fs::write(directory.path().join(name), content).unwrap();
            directory.path().join(name)
        };
        let files = ComparedFiles {
            edited: write_file("edited", &[&older[..], &shared].concat()),
            older: vec![write_file("older", &older)],
            newer: vec![write_file("newer", &newer)],
            size: newer.len() as u64,
            ..Default::default()
        };
        assert!(files.is_suspected(directory.path()).unwrap());
    }

    /// Returns a gzip file whose stored blocks have 16 KiB of `content` each. Its checksum is wrong.
    fn store_in_gzip(content: &[u8]) -> Vec<u8> {
        let mut bytes = b"\x1f\x8b\x08\0\0\0\0\0\0\x03".to_vec();
        for block in content.chunks(1 << 14) {
            let length = block.len() as u16;
            bytes.extend(
                [&[0][..], &length.to_le_bytes(), &(!length).to_le_bytes(), block].concat(),
            );
        }
        [&bytes[..], b"\x01\0\0\xff\xff", &[0; 8]].concat()
    }

    #[test]
    fn two_insertions_of_equal_length_hide_no_stale_edit() {
        let insert_record = |content: &[u8], offset: usize, seed| {
            [&content[..offset], &create_bytes(seed, 2000), &content[offset..]].concat()
        };
        let directory = tempfile::tempdir().unwrap();
        for (size, encode) in
            [(24 << 20, <[u8]>::to_vec as fn(&[u8]) -> _), (3 << 20, store_in_gzip)]
        {
            let write_file = |name: &str, content: &[u8]| {
                std::fs::write(directory.path().join(name), encode(content)).unwrap();
                directory.path().join(name)
            };
            let older = create_bytes(1, size);
            let newer = insert_record(&older, 900_000, 2);
            for (loaded, expected) in [(&older, true), (&newer, false)] {
                let files = ComparedFiles {
                    edited: write_file("edited", &insert_record(loaded, 700_000, 3)),
                    older: vec![write_file("older", &older)],
                    newer: vec![write_file("newer", &newer)],
                    size: size as u64,
                    ..Default::default()
                };
                assert_eq!(files.is_suspected(directory.path()).unwrap(), expected, "size={size}");
            }
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_comparison_leaves_a_file_marked_as_unread() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let content = create_bytes(1, 1000);
        for content in [zstd::bulk::compress(&content, 1).unwrap(), content] {
            std::fs::write(&file, content).unwrap();
            let times =
                std::fs::FileTimes::new().set_accessed(deltastore_client::get_unread_time());
            file.as_file().set_times(times).unwrap();
            let files =
                ComparedFiles { edited: file.path().into(), size: 1000, ..Default::default() };
            assert!(!files.is_suspected(&std::env::temp_dir()).unwrap());
            assert!(FileStat::from_path(file.path()).unwrap().is_unread);
        }
    }

    /// An edit of the newer version can give the same bytes.
    #[test]
    #[should_panic(expected = "the stale edit is missed")]
    fn a_stale_edit_of_the_only_changed_line_is_found() {
        assert!(is_stale(["a bob c ", "a b c ", "a ann c "]), "the stale edit is missed");
    }

    #[test]
    fn each_kind_of_edit_is_found_in_the_noise_of_an_exporter() {
        let edits: [fn(&mut Vec<u8>); 4] = [
            |scene| (0..50).for_each(|index| scene[20_000 + 500 * index] ^= 1),
            |scene| scene[150_000..153_000].reverse(),
            |scene| drop(scene.splice(30_000..30_000, create_bytes(1, 3000))),
            |scene| drop(scene.drain(30_000..33_000)),
        ];
        for (index, edit_scene) in edits.into_iter().enumerate() {
            let mut scenes = [(); 2].map(|()| create_bytes(0, 300_000));
            edit_scene(&mut scenes[1]);
            let (older, newer) = (export_scene(&scenes[0], 2), export_scene(&scenes[1], 3));
            let verdicts = scenes.map(|mut scene| {
                scene[1000..1500].reverse();
                compare_files(&export_scene(&scene, 4), &older, &newer).unwrap().is_reversal
            });
            assert_eq!(verdicts, [true, false], "index={index}");
        }
    }
}
