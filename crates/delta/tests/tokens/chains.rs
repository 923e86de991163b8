//! Chains that mix plain deltas and token deltas.

use crate::common::*;
use crate::support::*;
use deltastore_delta::{DeltaError, EncodeOptions, ReadAt, TokenForm, compute_hash};
use rand::Rng;
use std::sync::Arc;

/// Returns versions and their links, newest first. `T` in `kinds` is a token delta, oldest first.
fn create_mixed_history(plain_length: usize, kinds: &str) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
    let mut plain = create_plain_bytes(1, plain_length);
    let compress = |plain: &[u8]| {
        [wrap_in_png(&compress_zlib(plain), &[8192]), zstd::bulk::compress(plain, 3).unwrap()]
            .concat()
    };
    let mut versions = vec![compress(&plain)];
    let mut links = vec![create_snapshot(&versions[0])];
    for (edit_index, kind) in kinds.chars().enumerate() {
        plain = edit_plain_bytes(&plain, edit_index);
        versions.insert(0, compress(&plain));
        let encode = if kind == 'T' { create_token_delta } else { create_delta };
        links.insert(0, encode(&versions[1], &versions[0]));
    }
    (versions, links)
}

#[test]
fn every_range_and_every_composition_of_a_mixed_chain_is_right() {
    let (versions, links) = create_mixed_history(200_000, "PTTPTTP");
    let mut rng = create_rng(2);
    for (index, expected) in versions.iter().enumerate() {
        let chain = open_chain(&links[index..], None).unwrap();
        for _ in 0..20 {
            let start = rng.random_range(0..=expected.len());
            let mut actual = vec![0; rng.random_range(0..=expected.len() - start)];
            chain.read_range(start as u64, &mut actual).unwrap();
            assert!(actual == expected[start..][..actual.len()]);
        }
        assert_eq!(chain.estimate_composed_sizes().unwrap().len(), links.len() - index);
        for link_count in 1..=links.len() - index {
            let mut composed = Vec::new();
            chain.compose(link_count, &EncodeOptions::default(), &mut composed).unwrap();
            let base = versions.get(index + link_count).map_or(&[][..], Vec::as_slice);
            assert!(apply_delta(&composed, base) == *expected);
        }
    }
}

#[test]
fn a_run_converts_once_and_a_range_read_converts_only_its_pieces() {
    let (versions, links) = create_mixed_history(6_000_000, "TTTT");
    let count_decoded_bytes = |index: usize, length: usize| {
        let (chain, mut actual) = (open_chain(&links[index..], None).unwrap(), vec![0; length]);
        let start = (versions[index].len() - length) / 4;
        for (part_index, part) in actual.chunks_mut(1 << 20).enumerate() {
            chain.read_range((start + (part_index << 20)) as u64, part).unwrap();
        }
        assert!(actual == versions[index][start..][..length]);
        chain.get_decoded_bytes()
    };
    let [deep_bytes, shallow_bytes] =
        [0, 3].map(|index| count_decoded_bytes(index, versions[index].len()));
    assert!(deep_bytes < shallow_bytes * 3 / 2, "{deep_bytes} {shallow_bytes}");
    assert!(count_decoded_bytes(0, 100) < deep_bytes / 6);
    let limited = open_chain(&links, None).unwrap().with_work_limit(deep_bytes / 2);
    assert!(matches!(read_all(&limited), Err(DeltaError::WorkLimit { .. })));
}

#[test]
fn the_delta_does_not_depend_on_the_number_of_threads() {
    let (versions, links) = create_mixed_history(6_000_000, "T");
    assert!(
        deltastore_scheduler::run_serially(|| create_token_delta(&versions[1], &versions[0]))
            == links[0]
    );
}

/// `bytes`, repeated up to `length`.
struct Repetition {
    bytes: Vec<u8>,
    length: u64,
}

impl ReadAt for Repetition {
    fn get_length(&self) -> u64 {
        self.length
    }

    fn read_exact_at(&self, mut buffer: &mut [u8], offset: u64) -> std::io::Result<()> {
        let mut start = offset as usize % self.bytes.len();
        while std::io::Write::write(&mut buffer, &self.bytes[std::mem::take(&mut start)..])? > 0 {}
        Ok(())
    }
}

#[test]
fn a_token_form_that_is_too_long_for_memory_is_converted_on_demand() {
    let content = Arc::new(Repetition { bytes: compress_zlib(&vec![0; 8 << 20]), length: 3 << 20 });
    let form = TokenForm::scan(content.clone()).unwrap();
    assert!(form.get_tokens().get_length() > 10 * content.length);
    assert_eq!(
        compute_hash(&form.restore_content().unwrap()).unwrap(),
        compute_hash(&content).unwrap()
    );
}
