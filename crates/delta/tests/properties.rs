//! Seeded round-trip properties of encoding, folding, composition, signatures and hashing.

mod common;

use common::*;
use deltastore_delta::{
    Chain, EncodeOptions, FileSource, PartHasher, ReadAt, compute_hash, copy_and_hash,
    encode_delta, hash_part, refine_delta,
};
use rand::Rng;

fn check_history(seed: u64, max_size: usize, max_depth: usize) {
    let rng = &mut create_rng(seed);
    let kind = DATA_KINDS[seed as usize % DATA_KINDS.len()];
    let (size, depth) =
        (rng.random_range(max_size / 4..=max_size), rng.random_range(1..=max_depth));
    let first = generate_data(rng, kind, size);
    let (versions, encodings) =
        create_history(first, depth, |base| mutate_content(rng, kind, base));
    let expected = &versions[0];

    for threshold in [0, 512, usize::MAX] {
        let chain = open_chain(&encodings, None).unwrap().with_switch_threshold(threshold);
        assert!(read_all(&chain).unwrap() == *expected, "seed {seed}, threshold {threshold}");
        for _ in 0..4 {
            let start = rng.random_range(0..=expected.len());
            let mut actual = vec![0x55; rng.random_range(0..=expected.len() - start)];
            chain.read_range(start as u64, &mut actual).unwrap();
            assert!(expected[start..].starts_with(&actual), "seed {seed}, offset {start}");
        }
    }

    let link_count = rng.random_range(1..=depth);
    let chain = open_chain(&encodings[..link_count], Some(&versions[link_count])).unwrap();
    assert_eq!(compute_hash(&chain).unwrap(), blake3::hash(expected), "seed {seed}");
    let mut composed = Vec::new();
    chain.compose(link_count, &EncodeOptions::default(), &mut composed).unwrap();
    assert!(apply_delta(&composed, &versions[link_count]) == *expected, "seed {seed}");
    assert_eq!(chain.estimate_composed_sizes().unwrap().len(), link_count);
    assert!(
        reference_decoder::decode(&composed, &versions[link_count]) == *expected,
        "seed {seed}"
    );
    assert!(reference_decoder::decode(&encodings[0], &versions[1]) == *expected, "seed {seed}");

    let (delta, hash) = create_signature_delta(&create_signature(&versions[1]), expected);
    assert!(apply_delta(&delta, &versions[1]) == *expected, "seed {seed}");
    assert_eq!(hash, blake3::hash(expected), "seed {seed}");

    for delta in [&delta, &encodings[0]] {
        let (link, mut refined) = (open_link(delta).unwrap(), Vec::new());
        refine_delta(&link, &versions[1], expected, &EncodeOptions::FAST, &mut refined).unwrap();
        assert!(apply_delta(&refined, &versions[1]) == *expected, "seed {seed}");
    }
}

#[test]
fn tiny_histories_round_trip() {
    (0..1500).for_each(|seed| check_history(seed, 200, 16));
}

#[test]
fn single_window_histories_round_trip() {
    (2000..2300).for_each(|seed| check_history(seed, 100_000, 16));
}

#[test]
fn multi_window_histories_round_trip() {
    (3000..3018).for_each(|seed| check_history(seed, 5 * MIB, 6));
}

#[test]
fn sizes_around_every_boundary_round_trip() {
    let rng = &mut create_rng(1);
    let boundaries =
        [1, 4, 32, 48, 128, 256, 1024, 16 << 10, 32 << 10, 128 << 10, MIB, 2 * MIB, 16 * MIB];
    for size in boundaries.into_iter().flat_map(|boundary| boundary - 1..=boundary + 1) {
        for kind in [DataKind::Random, DataKind::HalfCompressible] {
            let base = generate_data(rng, kind, size);
            let mut target = base.clone();
            target.iter_mut().step_by(MIB / 2 - 1).for_each(|byte| *byte ^= 1);
            let snapshot = create_snapshot(&base);
            assert!(reference_decoder::decode(&snapshot, &[]) == base, "size {size}");
            let (signature_delta, hash) = create_signature_delta(&create_signature(&base), &target);
            assert_eq!(hash, blake3::hash(&target), "size {size}");
            for delta in [create_delta(&base, &target), signature_delta] {
                let chain = open_chain(&[&delta, &snapshot], None).unwrap();
                assert_eq!(compute_hash(&chain).unwrap(), hash, "size {size}");
            }
        }
    }
}

#[test]
fn part_hashes_combine_to_the_plain_blake3_hash() {
    let content = generate_data(&mut create_rng(2), DataKind::Random, 9 * MIB);
    for size in (1..9).flat_map(|count| [count * MIB + 1, (count + 1) * MIB]) {
        let mut hasher = PartHasher::new();
        content[..size]
            .chunks(MIB)
            .zip(0..)
            .for_each(|(part, index)| hasher.push(hash_part(index, part)));
        assert_eq!(hasher.finalize(), blake3::hash(&content[..size]), "size {size}");
    }
}

#[test]
fn cold_encodings_round_trip_and_are_smaller() {
    let rng = &mut create_rng(3);
    let base = generate_data(rng, DataKind::Text, 300_000);
    let target = apply_edits(rng, DataKind::Text, &base, 20, 3000);
    let mut cold = Vec::new();
    encode_delta(&base, &target, &EncodeOptions::COLD, &mut cold).unwrap();
    assert!(apply_delta(&cold, &base) == target);
    assert!(cold.len() < create_delta(&base, &target).len());
}

#[test]
fn composing_through_a_snapshot_gives_a_snapshot() {
    let rng = &mut create_rng(4);
    let first = generate_data(rng, DataKind::Records, 50_000);
    let (versions, encodings) =
        create_history(first, 3, |base| mutate_content(rng, DataKind::Records, base));
    let mut composed = Vec::new();
    open_chain(&encodings, None)
        .unwrap()
        .compose(4, &EncodeOptions::default(), &mut composed)
        .unwrap();
    assert!(composed == create_snapshot(&versions[0]));
}

#[test]
fn deltas_do_not_depend_on_the_source_type_or_thread_count() {
    let rng = &mut create_rng(5);
    let base = generate_data(rng, DataKind::HalfCompressible, 18 * MIB);
    let target = mutate_content(rng, DataKind::HalfCompressible, &base);
    let mut file = tempfile::tempfile().unwrap();
    std::io::Write::write_all(&mut file, &target).unwrap();
    let (chain, file) =
        (open_chain(&[create_snapshot(&base)], None).unwrap(), FileSource::new(file).unwrap());
    let mut delta = Vec::new();
    deltastore_scheduler::run_serially(|| {
        encode_delta(&chain, &file, &EncodeOptions::default(), &mut delta)
    })
    .unwrap();
    assert!(delta == create_delta(&base, &target));
    assert!(apply_delta(&delta, &base) == target);
}

#[test]
fn copy_and_hash_writes_every_byte() {
    let content = generate_data(&mut create_rng(6), DataKind::Random, 3 * MIB + 5);
    let copy = std::sync::Mutex::new(vec![0; content.len()]);
    let hash = copy_and_hash(&OpaqueSource(&content), &|offset, bytes| {
        copy.lock().unwrap()[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        Ok(())
    });
    assert_eq!(hash.unwrap(), blake3::hash(&content));
    assert!(copy.into_inner().unwrap() == content);
}

#[test]
fn small_dense_chains_round_trip_in_parallel() {
    let rng = &mut create_rng(7);
    let first = generate_data(rng, DataKind::Records, MIB - 999);
    let (versions, encodings) = create_history(first, 8, |base| {
        let edited = apply_edits(rng, DataKind::Random, base, 500, 100);
        mutate_content(rng, DataKind::Records, &edited)
    });
    let chain = open_chain(&encodings, None).unwrap();
    assert!(read_all(&chain).unwrap() == versions[0]);
}

/// A content of any length that takes no memory: each 8-byte word holds its own index.
struct CountingSource(u64);

impl ReadAt for CountingSource {
    fn get_length(&self) -> u64 {
        self.0
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> std::io::Result<()> {
        for (byte, offset) in buffer.iter_mut().zip(offset..) {
            *byte = (offset / 8).to_le_bytes()[offset as usize % 8];
        }
        Ok(())
    }
}

#[test]
fn copies_address_a_base_above_4_gib() {
    const OFFSET: usize = (60 << 30) + 12345;
    let address = encode_varint(4 + 2 * OFFSET);
    let head = [&[1, 2, 0, 2, 2 * (40 - 4), 2 * address.len() as u8][..], &address].concat();
    let link = open_link(&assemble_encoding(0x11, 40, &head, &[])).unwrap();
    let (base, mut expected) = (CountingSource(64 << 30), vec![0; 40]);
    base.read_exact_at(&mut expected, OFFSET as u64).unwrap();
    let chain = Chain::new(vec![link], Some(std::sync::Arc::new(base))).unwrap();
    assert_eq!(read_all(&chain).unwrap(), expected);
}

#[test]
fn converted_delta_equals_the_snapshot() {
    let rng = &mut create_rng(31);
    for kind in DATA_KINDS {
        for size in [0, 5_000, 2 * MIB + 7] {
            let base = generate_data(rng, kind, size);
            let rewrite = generate_data(rng, kind, size);
            let partial_rewrite = [&base[..size / 4], &rewrite[size / 4..]].concat();
            for target in [rewrite, partial_rewrite] {
                let (delta, mut snapshot) =
                    (open_link(&create_delta(&base, &target)).unwrap(), Vec::new());
                deltastore_delta::convert_to_snapshot(
                    &delta,
                    &target,
                    &EncodeOptions::default(),
                    &mut snapshot,
                )
                .unwrap();
                assert!(snapshot == create_snapshot(&target), "{kind:?} size={size}");
            }
        }
    }
}
