//! Seeded round-trip properties of encoding, folding, composition, signatures and hashing.

mod common;

use common::*;
use deltastore_delta::{EncodeOptions, compute_hash};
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

    let (delta, hash) = create_signature_delta(&create_signature(&versions[1]), expected);
    assert!(apply_delta(&delta, &versions[1]) == *expected, "seed {seed}");
    assert_eq!(hash, blake3::hash(expected), "seed {seed}");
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
