//! Bounds on encoded sizes and on the bytes that a read decodes.

mod common;

use std::sync::atomic::{AtomicUsize, Ordering};

use common::*;
use deltastore_delta::{DeltaError, EncodeOptions, ReadAt, compute_hash, encode_delta};

#[test]
fn tiny_encodings_have_little_overhead() {
    let base = generate_data(&mut create_rng(1), DataKind::Random, 1000);
    let mut target = base.clone();
    target[500] ^= 1;
    assert_eq!(create_snapshot(&[]).len(), 7);
    assert_eq!(create_snapshot(&base).len(), 1014);
    assert!(create_delta(&base, &base).len() <= 16);
    assert!(create_delta(&base, &target).len() <= 28);
}

#[test]
fn adversarial_inputs_have_small_deltas() {
    const SIZE: usize = 3 * MIB;
    for adversary in ADVERSARIES {
        let (base, target) = generate_adversarial_pair(&mut create_rng(2), adversary, SIZE);
        let max_bytes = match adversary {
            Adversary::PrependedMib => MIB + 1000,
            Adversary::ShuffledBlocks | Adversary::ZeroRuns | Adversary::RepeatingPattern => {
                SIZE / 400
            }
            Adversary::IncrementedFields => SIZE / 400,
            Adversary::RandomizedFields => SIZE / 15,
            Adversary::UnrelatedRandom => SIZE + 1000,
            Adversary::UnrelatedText => create_snapshot(&target).len() * 105 / 100,
        };
        let delta = create_delta(&base, &target);
        assert!(
            delta.len() <= max_bytes,
            "{adversary:?}: {} bytes, limit {max_bytes}",
            delta.len()
        );
        assert!(apply_delta(&delta, &base) == target, "{adversary:?}");
        let (delta, _) = create_signature_delta(&create_signature(&base), &target);
        assert!(apply_delta(&delta, &base) == target, "{adversary:?}");
    }
}

#[test]
fn repeated_random_data_is_compressed() {
    let content = generate_data(&mut create_rng(3), DataKind::Random, 50_000).repeat(4);
    assert!(create_snapshot(&content).len() < 51_000);
}

#[test]
fn signatures_match_blocks_across_window_boundaries() {
    let base = generate_data(&mut create_rng(4), DataKind::Random, 4 * MIB + 77);
    let (delta, _) =
        create_signature_delta(&create_signature(&base), &[b"prefix", &base[..]].concat());
    assert!(delta.len() < 200, "{} bytes", delta.len());
}

#[test]
fn reads_decode_only_the_frames_that_they_need() {
    let rng = &mut create_rng(5);
    for (kind, max_range_bytes) in
        [(DataKind::Random, 64 << 10), (DataKind::HalfCompressible, 320 << 10)]
    {
        let first = generate_data(rng, kind, 20 * MIB);
        let (versions, encodings) =
            create_history(first, 4, |base| apply_edits(rng, kind, base, 20, 5000));
        let chain = open_chain(&encodings, None).unwrap();
        let mut part = vec![0; 1000];
        chain.read_range(7_000_000, &mut part).unwrap();
        assert!(
            chain.get_decoded_bytes() < max_range_bytes,
            "{kind:?}: {}",
            chain.get_decoded_bytes()
        );

        let (chain, size) = (open_chain(&encodings, None).unwrap(), versions[0].len());
        for (index, expected) in versions[0].chunks(300_000).enumerate() {
            part.resize(expected.len(), 0);
            chain.read_range(index as u64 * 300_000, &mut part).unwrap();
            assert!(part == expected);
        }
        assert!(
            chain.get_decoded_bytes() < size as u64 * 115 / 100,
            "{kind:?}: {}",
            chain.get_decoded_bytes()
        );
        assert!(chain.get_cached_bytes() <= deltastore_delta::Chain::MAX_CACHED_BYTES);
    }
}

#[test]
fn new_text_in_a_large_file_needs_no_distant_frames() {
    let rng = &mut create_rng(8);
    let base = generate_data(rng, DataKind::Text, 6 * MIB);
    let mut target = base.clone();
    target[300_000..700_000].copy_from_slice(&generate_data(rng, DataKind::Text, 400_000));
    let chain = open_chain(&[create_delta(&base, &target), create_snapshot(&base)], None).unwrap();
    let mut part = vec![0; MIB];
    chain.read_range(0, &mut part).unwrap();
    assert!(part == target[..MIB]);
    assert!(chain.get_decoded_bytes() < 3 * MIB as u64 / 2, "{}", chain.get_decoded_bytes());
}

#[test]
fn a_long_range_without_copies_is_aligned_if_it_was_edited() {
    let base = generate_data(&mut create_rng(9), DataKind::HalfCompressible, 3 * MIB);
    let mut target = base.clone();
    target[300_000..700_000].iter_mut().step_by(8).for_each(|byte| *byte = byte.wrapping_add(1));
    let delta = create_delta(&base, &target);
    assert!(apply_delta(&delta, &base) == target);
    assert!(delta.len() < 4_000, "{}", delta.len());
}

#[test]
fn scattered_copies_read_little_of_a_file() {
    struct CountedFile(Vec<u8>, AtomicUsize);
    impl ReadAt for CountedFile {
        fn get_length(&self) -> u64 {
            self.0.get_length()
        }

        fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> std::io::Result<()> {
            self.1.fetch_add(buffer.len(), Ordering::Relaxed);
            self.0.read_exact_at(buffer, offset)
        }

        fn has_cheap_reads(&self) -> bool {
            true
        }
    }
    let base = CountedFile(generate_data(&mut create_rng(11), DataKind::Random, 4 * MIB), 0.into());
    let get_piece = |index: usize| &base.0[index * 1597 % 1024 * 4096..][..4096];
    let (target, mut delta) = (Vec::from_iter((0..1024).map(get_piece)).concat(), Vec::new());
    encode_delta(&base, &target, &EncodeOptions::default(), &mut delta).unwrap();
    assert!(apply_delta(&delta, &base.0) == target && delta.len() < 20_000, "{}", delta.len());
    let read_bytes = base.1.into_inner();
    // One block of 32 KiB for each copy would take this alone.
    assert!(read_bytes < 32 * MIB, "read_bytes={read_bytes}");
}

#[test]
fn composed_size_estimates_are_close() {
    let rng = &mut create_rng(6);
    let first = generate_data(rng, DataKind::HalfCompressible, 2 * MIB);
    let (_, encodings) = create_history(first, 8, |base| {
        apply_edits(rng, DataKind::HalfCompressible, base, 30, 2000)
    });
    let chain = open_chain(&encodings, None).unwrap();
    for (index, estimate) in chain.estimate_composed_sizes().unwrap().into_iter().enumerate() {
        let summary =
            chain.compose(index + 1, &EncodeOptions::default(), &mut std::io::sink()).unwrap();
        let actual = summary.encoded_bytes;
        assert!(
            estimate.abs_diff(actual) < actual * 15 / 100,
            "link {index}: {estimate} against {actual}"
        );
    }
}

#[test]
fn work_limit_stops_an_expensive_read() {
    let snapshot = create_snapshot(&vec![7; 8 * MIB]);
    let chain = open_chain(&[snapshot], None).unwrap().with_work_limit(2 * MIB as u64);
    assert!(matches!(compute_hash(&chain), Err(DeltaError::WorkLimit { .. })));
}

#[test]
fn rewritten_file_is_compressed_once() {
    let rng = &mut create_rng(10);
    for (kind, size) in [(DataKind::Records, 500_000), (DataKind::Text, 3 * MIB)] {
        let [base, target] = [(); 2].map(|()| generate_data(rng, kind, size));
        let (delta, mut snapshot) = (open_link(&create_delta(&base, &target)).unwrap(), Vec::new());
        // An empty source fails every read.
        deltastore_delta::convert_to_snapshot(
            &delta,
            &Vec::new(),
            &EncodeOptions::default(),
            &mut snapshot,
        )
        .unwrap();
        assert!(read_all(&open_chain(&[snapshot], None).unwrap()).unwrap() == target);
    }
}

#[test]
fn arrays_of_smooth_values_are_filtered_to_well_under_their_zstd_size() {
    let rng = &mut create_rng(41);
    for stride in [1, 3, 4, 12] {
        let mut content = generate_data(rng, DataKind::Random, 4 * MIB + 9_001);
        for offset in stride..content.len() {
            content[offset] =
                content[offset - stride].wrapping_add(content[offset] % 8).wrapping_sub(3);
        }
        let snapshot = create_snapshot(&content);
        let zstd_bytes = zstd::bulk::compress(&content, 3).unwrap().len();
        assert!(snapshot.len() < zstd_bytes * 2 / 3, "stride {stride}: {} bytes", snapshot.len());
        assert!(apply_delta(&snapshot, &[]) == content, "stride {stride}");
        assert!(reference_decoder::decode(&snapshot, &[]) == content, "stride {stride}");
    }
}
