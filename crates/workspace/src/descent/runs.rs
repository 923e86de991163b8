//! Finding the runs of shingles that some of three files lack.
//!
//! The chunks that all three files have are discarded first. The rest is compared shingle by shingle, so one
//! changed byte is found in a file of any size. The samples are partitioned by their hashes, so that each
//! step runs in parallel and within a core's cache.

use std::io;

use deltastore_scheduler::map_in_parallel;

use super::chunks::{Chunk, ChunkCounts, ChunkedFile, PART_BYTES};
use super::hashes::{PADDING_BYTES, hash_shingle, visit_low_hashes};

/// If more shingles of a file remain, about this many are sampled by their hashes.
const SAMPLE_COUNT: u64 = 1 << 20;
/// About this many samples at most are in a batch, and in a partition.
const STEP_SAMPLE_COUNT: u64 = 1 << 14;
const ALL_FILES: u8 = 0b111;
const MIXING_MULTIPLIER: u64 = 0xd6e8_feb8_6659_fd93;

/// Consecutive shingles of the last of the files that have them.
#[derive(Clone, Copy)]
pub struct Run {
    /// Bit `n` is set if file `n` has the shingles.
    pub files: u8,
    pub offset: u64,
    pub length: u64,
}

/// A differing chunk. Adjacent ones have the same span number.
type NumberedChunk<'a> = (&'a Chunk, u32);

/// The samples of some nearby chunks of one file.
struct Batch {
    file_index: usize,
    start: u64,
    /// In the order of the file. Each has its offset from `start`, and its partition in the lowest byte.
    samples: Vec<u32>,
    /// The number and the sample count of each span.
    spans: Vec<(u32, usize)>,
    /// The hashes of `samples`, sorted stably by partition.
    hashes: Vec<u64>,
    /// The index in `hashes` of the start of each partition, and their length.
    partition_starts: Vec<usize>,
}

/// Returns the chunks of each file, without those that all have equally often.
fn find_differing_chunks(files: [&ChunkedFile; 3], mut counts: ChunkCounts) -> [Vec<&Chunk>; 3] {
    counts.retain(|_, counts| {
        *counts = counts.map(|count| count - counts[0].min(counts[1]).min(counts[2]));
        *counts != [0; 3]
    });
    [0, 1, 2].map(|index| {
        let take_surplus = |chunk: &&Chunk| {
            counts.get_mut(&chunk.hash).is_some_and(|counts| {
                let count = &mut counts[index];
                std::mem::replace(count, count.saturating_sub(1)) > 0
            })
        };
        files[index].chunks.iter().filter(take_surplus).collect()
    })
}

fn number_spans<'a>(chunks: &[&'a Chunk]) -> Vec<NumberedChunk<'a>> {
    let spans = chunks.chunk_by(|left, right| left.shingles.end == right.shingles.start);
    spans.zip(0..).flat_map(|(span, number)| span.iter().map(move |c| (*c, number))).collect()
}

impl Batch {
    /// Samples about one in `stride` shingles of `chunks`. `partition_count` is a power of two.
    fn sample_chunks(
        (file, file_index): (&ChunkedFile, usize),
        chunks: &[NumberedChunk],
        stride: u64,
        partition_count: usize,
    ) -> io::Result<Self> {
        let (start, hash_max) = (chunks[0].0.shingles.start, u64::MAX / stride);
        let lengths = chunks.iter().map(|(chunk, _)| chunk.shingles.end - chunk.shingles.start);
        let capacity = (lengths.sum::<u64>() / stride * 9 / 8) as usize;
        let (mut samples, mut unsorted) =
            (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let mut spans = Vec::new();
        let mut partition_starts = vec![0; partition_count + 1];
        for span in chunks.chunk_by(|left, right| left.1 == right.1) {
            let range = span[0].0.shingles.start..span[span.len() - 1].0.shingles.end;
            let first_index = samples.len();
            file.read_shingles(&range, |span_bytes| {
                for (Chunk { shingles, .. }, _) in span {
                    let length = (shingles.end - shingles.start) as usize + PADDING_BYTES;
                    let bytes = &span_bytes[(shingles.start - range.start) as usize..][..length];
                    // Repetitive data may consist of sampled shingles alone.
                    let count_max = 4 * length / stride as usize + 8;
                    visit_low_hashes(bytes, hash_max, count_max, |index| {
                        let hash = hash_shingle(&bytes[index..]);
                        let hash = (hash ^ hash >> 32).wrapping_mul(MIXING_MULTIPLIER);
                        let partition = (hash >> 56) as usize & (partition_count - 1);
                        partition_starts[partition + 1] += 1;
                        let offset = (shingles.start - start) as u32 + index as u32;
                        samples.push(offset << 8 | partition as u32);
                        unsorted.push(hash);
                    });
                }
            })?;
            spans.push((span[0].1, samples.len() - first_index));
        }
        (0..partition_count)
            .for_each(|index| partition_starts[index + 1] += partition_starts[index]);
        let (mut hashes, mut indexes) = (vec![0; samples.len()], partition_starts.clone());
        for (hash, &sample) in unsorted.into_iter().zip(&samples) {
            let index = &mut indexes[usize::from(sample as u8)];
            (hashes[*index], *index) = (hash, *index + 1);
        }
        Ok(Self { file_index, start, samples, spans, hashes, partition_starts })
    }

    fn get_hashes(&self, partition: usize) -> &[u64] {
        &self.hashes[self.partition_starts[partition]..self.partition_starts[partition + 1]]
    }

    /// Returns the runs of this batch with their span numbers: those that `is_reported`, and the first and the
    /// last, which may continue in other batches. `classes` has the files of the samples of each partition.
    fn list_runs(&self, classes: &[&[u8]], is_reported: impl Fn(&Run) -> bool) -> Vec<(Run, u32)> {
        let (classes, mut indexes) = (classes.concat(), self.partition_starts.clone());
        let take_class = |&sample: &u32| {
            let index = &mut indexes[usize::from(sample as u8)];
            classes[std::mem::replace(index, *index + 1)]
        };
        let files = Vec::from_iter(self.samples.iter().map(take_class));
        let (mut runs, mut span_start) = (Vec::<(Run, u32)>::new(), 0);
        let mut run_ends = vec![0; files.len()];
        for &(span_number, sample_count) in self.spans.iter().filter(|span| span.1 > 0) {
            // No branch depends on a class, since noise makes those unpredictable.
            let (span_end, mut run_count) = (span_start + sample_count, 0);
            for (index, pair) in (span_start + 1..).zip(files[span_start..span_end].windows(2)) {
                run_ends[run_count] = index as u32;
                run_count += usize::from(pair[0] != pair[1]);
            }
            run_ends[run_count] = span_end as u32;
            for end in run_ends[..=run_count].iter().map(|&end| end as usize) {
                let start = std::mem::replace(&mut span_start, end);
                let [first, last] = [start, end - 1].map(|i| u64::from(self.samples[i] >> 8));
                let (offset, length) = (self.start + first, last + 1 - first);
                let run = Run { files: files[start], offset, length };
                let is_kept = is_reported(&run) | (start == 0) | (end == files.len());
                runs.push((run, span_number));
                runs.truncate(runs.len() - usize::from(!is_kept));
            }
        }
        runs
    }
}

fn continues_run(last: &(Run, u32), next: &(Run, u32)) -> bool {
    (last.0.files, last.1) == (next.0.files, next.1)
}

fn extend_run(last: &mut Run, next: &Run) {
    last.length = next.offset + next.length - last.offset;
}

/// Returns the files that have each sample of `partition`, in the order of `batches`.
fn classify_partition(batches: &[Batch], partition: usize) -> Vec<u8> {
    let sample_count: usize = batches.iter().map(|batch| batch.get_hashes(partition).len()).sum();
    // A table with linear probing of hashes and their files. A slot without files is empty.
    let mut slots = vec![(0, 0); (2 * sample_count).next_power_of_two()];
    let (index_mask, mut slot_indexes) = (slots.len() - 1, Vec::with_capacity(sample_count));
    for batch in batches {
        slot_indexes.extend(batch.get_hashes(partition).iter().map(|&hash| {
            let mut index = hash as usize & index_mask;
            // One branch, which is predictable, in place of two.
            while (slots[index].0 ^ hash).min(u64::from(slots[index].1)) != 0 {
                index = (index + 1) & index_mask;
            }
            slots[index] = (hash, slots[index].1 | 1u8 << batch.file_index);
            index as u32
        }));
    }
    slot_indexes.iter().map(|&index| slots[index as usize].1).collect()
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
    let shingle_count = differing.iter().map(count_shingles).fold(0, u64::max);
    let stride = shingle_count / SAMPLE_COUNT + 1;
    let partition_count =
        (3 * shingle_count / stride / STEP_SAMPLE_COUNT).next_power_of_two() as usize;
    let batch_bytes = PART_BYTES.min((STEP_SAMPLE_COUNT * stride).next_power_of_two());
    let numbered = differing.map(|chunks| number_spans(&chunks));
    let groups = numbered.iter().enumerate().flat_map(|(index, chunks)| {
        let get_batch_number = |(chunk, _): &NumberedChunk| chunk.shingles.start / batch_bytes;
        let groups =
            chunks.chunk_by(move |left, right| get_batch_number(left) == get_batch_number(right));
        groups.map(move |chunks| (index, chunks))
    });
    let batches = map_in_parallel(groups, |(index, chunks)| {
        Batch::sample_chunks((files[index], index), chunks, stride, partition_count)
    })?;
    let classes = map_in_parallel(0..partition_count, |partition| {
        io::Result::Ok(classify_partition(&batches, partition))
    })?;

    let is_reported = |run: &Run, file_index: usize| {
        (run.files != ALL_FILES) & (run.files >> file_index == 1) & (run.length >= length_min)
    };
    let mut remaining = Vec::from_iter(classes.iter().map(Vec::as_slice));
    let classified = batches.into_iter().map(|batch| {
        let partitions = remaining.iter_mut().enumerate();
        let own =
            partitions.filter_map(|(index, rest)| rest.split_off(..batch.get_hashes(index).len()));
        (Vec::from_iter(own), batch)
    });
    let lists = map_in_parallel(classified, |(classes, batch)| {
        let runs = batch.list_runs(&classes, |run| is_reported(run, batch.file_index));
        io::Result::Ok((batch.file_index, runs))
    })?;
    let mut runs = Vec::with_capacity(lists.iter().map(|(_, runs)| runs.len()).sum());
    for lists in lists.chunk_by(|left, right| left.0 == right.0) {
        let (file_index, mut open) = (lists[0].0, None::<(Run, u32)>);
        for (index, next) in lists.iter().flat_map(|(_, runs)| runs.iter().enumerate()) {
            match &mut open {
                Some(last) if index == 0 && continues_run(last, next) => {
                    extend_run(&mut last.0, &next.0)
                }
                _ => runs.extend(
                    open.replace(*next)
                        .map(|(run, _)| run)
                        .filter(|run| is_reported(run, file_index)),
                ),
            }
        }
        runs.extend(open.map(|(run, _)| run).filter(|run| is_reported(run, file_index)));
    }
    Ok(runs)
}
