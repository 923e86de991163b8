//! Token deltas that convert only what changed, their chains, and deltas derived from those.

use crate::common::*;
use crate::reference;
use crate::support::*;
use deltastore_delta::{
    Chain, EncodeOptions, Encoding, ReadAt, TokenCache, derive_delta, try_token_delta,
};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::SliceRandom;
use std::collections::BTreeMap;
use std::sync::Arc;

const OPTIONS: &EncodeOptions = &EncodeOptions::FAST;

/// Returns what a save stores: a token delta if that is better, or else a plain delta.
fn create_best_delta(base: &[u8], target: &[u8], uses_hint: bool) -> Vec<u8> {
    let (plain, mut delta) = (create_delta(base, target), Vec::new());
    let hint = uses_hint.then(|| open_link(&plain).unwrap());
    let [base, target] = [base, target].map(|bytes| Arc::new(bytes.to_vec()) as Arc<dyn ReadAt>);
    match try_token_delta(&base, &target, hint.as_deref(), OPTIONS, &mut delta).unwrap() {
        true => delta,
        false => plain,
    }
}

/// Streams behind headers. An entry's index selects its codec.
struct Archive {
    entries: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Archive {
    fn new(entry_count: usize, entry_bytes: usize) -> Self {
        let mut archive = Self { entries: vec![Default::default(); entry_count] };
        for index in 0..entry_count {
            archive.set_entry(index, create_plain_bytes(index as u64, entry_bytes));
        }
        archive
    }

    fn set_entry(&mut self, index: usize, plain: Vec<u8>) {
        let stream = match index % 3 {
            0 => compress_zlib(&plain),
            1 => wrap_in_png(&compress_zlib(&plain), &[8192]),
            _ => zstd::bulk::compress(&plain, 3).unwrap(),
        };
        let header = format!("entry of {:>30} bytes", stream.len());
        self.entries[index] = (plain, [header.as_bytes(), &stream].concat());
    }

    /// Inserts a few bytes at `percent` of an entry.
    fn edit_entry(&mut self, index: usize, percent: usize) {
        let (before, after) =
            self.entries[index].0.split_at(self.entries[index].0.len() * percent / 100);
        self.set_entry(index, [before, b"an edit of the entry", after].concat());
    }

    fn serialize(&self) -> Vec<u8> {
        self.entries.iter().flat_map(|entry| &entry.1).copied().collect()
    }
}

/// Returns the links of `versions`, newest first.
fn create_links(versions: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut links = vec![create_snapshot(&versions[0])];
    for (index, pair) in versions.windows(2).enumerate() {
        links.insert(0, create_best_delta(&pair[0], &pair[1], index % 2 == 0));
    }
    links
}

/// Returns the length of the delta, after checking that it rebuilds `target`.
fn check_derived_delta(
    chains: [&[Vec<u8>]; 2],
    shared_count: usize,
    [base, target]: [&[u8]; 2],
) -> usize {
    let open_links =
        |links: &[Vec<u8>]| Vec::from_iter(links.iter().map(|link| open_link(link).unwrap()));
    let ([base_links, target_links], mut delta) = (chains.map(open_links), Vec::new());
    derive_delta(&base_links, &target_links, shared_count, OPTIONS, &mut delta).unwrap();
    assert!(apply_delta(&delta, base) == target);
    delta.len()
}

#[test]
fn only_the_changed_entry_is_converted_wherever_the_others_move() {
    let mut archive = Archive::new(30, 100_000);
    for index in 10..13 {
        let base = archive.serialize();
        archive.edit_entry(index, 10);
        let length = archive.entries[index].1.len() as u64;
        let mut entries = archive.entries.clone();
        entries.shuffle(&mut create_rng(1));
        let target = Archive { entries }.serialize();
        for uses_hint in [false, true] {
            let delta = create_best_delta(&base, &target, uses_hint);
            assert!(reference::decode(&delta, &base) == target);
            assert!((delta.len() as u64) < length * 2 / 3, "{} {length}", delta.len());
            let chain = open_chain(&[delta], Some(&base)).unwrap();
            assert!(chain.count_tokenized_bytes().unwrap() <= length);
            assert!(read_all(&chain).unwrap() == target);
        }
    }
}

#[test]
fn a_deep_read_converts_each_stream_once_in_each_direction() {
    let mut archive = Archive::new(6, 300_000);
    let mut versions = vec![archive.serialize()];
    for edit_index in 0..16 {
        archive.edit_entry(edit_index % 2 * 3 + edit_index / 12, 5 + 7 * edit_index % 30);
        versions.push(archive.serialize());
    }
    let chain = open_chain(&create_links(&versions), None).unwrap();
    let edited_bytes: usize = [0, 1, 3, 4].map(|index| archive.entries[index].1.len()).iter().sum();
    assert!(chain.count_tokenized_bytes().unwrap() <= edited_bytes as u64);
    assert!(read_all(&chain).unwrap() == versions[16]);
    assert!(
        chain.get_decoded_bytes() < 8 * versions[16].len() as u64,
        "{}",
        chain.get_decoded_bytes()
    );
}

#[test]
fn the_unchanged_start_of_a_long_stream_is_not_converted() {
    let mut rng = create_rng(2);
    let noise = Vec::from_iter((0..8_000_000).map(|_| rng.random::<u8>() & rng.random::<u8>()));
    let mut archive = Archive::new(2, 100);
    archive.set_entry(1, noise);
    let mut versions = vec![archive.serialize()];
    for percent in [85, 60, 75, 90, 55] {
        archive.edit_entry(1, percent);
        versions.push(archive.serialize());
    }
    let (links, size) = (create_links(&versions), versions[0].len() as u64);
    assert!(links[..5].iter().all(|link| (link.len() as u64) < size / 100));
    let count_tokenized =
        |links| open_chain(links, None).and_then(|chain| chain.count_tokenized_bytes()).unwrap();
    assert!(count_tokenized(&links[4..]) < size * 30 / 100);
    assert!(count_tokenized(&links) < size * 60 / 100);
    assert!(read_all(&open_chain(&links, None).unwrap()).unwrap() == versions[5]);
}

#[test]
fn a_delta_between_any_two_versions_is_about_as_long_as_the_links_between_them() {
    let (mut archive, mut rng) = (Archive::new(9, 60_000), create_rng(3));
    let mut versions = vec![archive.serialize()];
    for edit_index in 0..8 {
        match edit_index {
            2 => archive.entries.rotate_left(3),
            5 => archive.entries.extend_from_within(..3),
            _ => archive.edit_entry(rng.random_range(0..4), rng.random_range(0..50)),
        }
        versions.push(archive.serialize());
    }
    let links = create_links(&versions);
    let get_links = |index: usize| &links[versions.len() - 1 - index..];
    for (base, target) in
        (0..versions.len()).flat_map(|base| (0..versions.len()).map(move |target| (base, target)))
    {
        let (first, last) = (base.min(target), base.max(target));
        let contents = [&versions[base][..], &versions[target]];
        let length = check_derived_delta([get_links(base), get_links(target)], first + 1, contents);
        let link_bytes: usize = get_links(last)[..last - first].iter().map(Vec::len).sum();
        assert!(length <= 2 * link_bytes + 200, "{base} to {target}: {length}, {link_bytes}");
    }
    let sibling = [&[create_best_delta(&versions[1], &versions[8], false)], get_links(1)].concat();
    let length = check_derived_delta([get_links(7), &sibling], 2, [&versions[7], &versions[8]]);
    assert!(length <= 2 * links[0].len(), "{length}");
}

#[test]
fn chains_of_whole_and_partial_layouts_and_plain_deltas_are_read_composed_and_inverted() {
    for seed in 0..6 {
        let (mut archive, mut rng) = (Archive::new(5, 40_000), create_rng(seed));
        let mut versions = vec![archive.serialize()];
        let mut links = vec![create_snapshot(&versions[0])];
        for _ in 0..6 {
            archive.edit_entry(rng.random_range(0..5), rng.random_range(0..100));
            let mut target = archive.serialize();
            if rng.random_ratio(1, 3) {
                let offset = rng.random_range(0..target.len());
                target.rotate_left(offset);
            }
            let link = match rng.random_range(0..4) {
                0 => create_delta(&versions[0], &target),
                1 => create_token_delta(&versions[0], &target),
                kind => create_best_delta(&versions[0], &target, kind == 2),
            };
            links.insert(0, link);
            versions.insert(0, target);
        }
        for (newer, older) in (0..7).flat_map(|older| (0..older).map(move |newer| (newer, older))) {
            for [base, target] in [[newer, older], [older, newer]] {
                check_derived_delta(
                    [&links[base..], &links[target..]],
                    7 - older,
                    [&versions[base], &versions[target]],
                );
            }
        }
        assert!(read_all(&open_chain(&links, None).unwrap()).unwrap() == versions[0]);
    }
}

#[test]
fn an_unfolded_token_delta_with_scattered_copies_is_read_in_linear_time() {
    let mut rng = create_rng(4);
    let mut records = Vec::from_iter(
        (0..1500).map(|_| Vec::from_iter((0..2000).map(|_| rng.random::<u8>() % 64))),
    );
    let base = compress_zlib(&records.concat());
    records.shuffle(&mut rng);
    let target = compress_zlib(&records.concat());
    let delta: Arc<Encoding> = open_link(&create_token_delta(&base, &target)).unwrap();
    let store = |source: &dyn ReadAt| {
        let mut bytes = vec![0; source.get_length() as usize];
        source.read_exact_at(&mut bytes, 0)?;
        Ok(Arc::new(bytes) as Arc<dyn ReadAt>)
    };
    let chain =
        Chain::open_unfolded(delta, Arc::new(base), 8 * target.len() as u64, store).unwrap();
    assert!(read_all(&chain).unwrap() == target);
}

#[derive(Clone, Default)]
struct TokenMap(Arc<Mutex<BTreeMap<[u8; 32], Vec<u8>>>>);

impl TokenCache for TokenMap {
    fn insert_tokens(&self, digest: [u8; 32], tokens: &[u8]) {
        self.0.lock().insert(digest, tokens.to_vec());
    }

    fn take_tokens(&self, digest: [u8; 32]) -> Option<Vec<u8>> {
        self.0.lock().remove(&digest)
    }
}

#[test]
fn an_edit_takes_the_tokens_that_the_previous_one_restored() {
    let (mut archive, cache) = (Archive::new(3, 200_000), TokenMap::default());
    let (mut work_ratios, mut piece_counts) = (Vec::new(), Vec::new());
    for percent in [3, 1, 2] {
        let base = archive.serialize();
        (0..3).for_each(|index| archive.edit_entry(index, percent));
        let target = archive.serialize();
        let delta = [create_best_delta(&base, &target, false)];
        let open = || open_chain(&delta, Some(&base)).unwrap();
        let chains = [open().with_token_cache(cache.clone()).unwrap(), open()];
        assert!(chains.iter().all(|chain| read_all(chain).unwrap() == target));
        work_ratios.push(100 * chains[0].get_decoded_bytes() / chains[1].get_decoded_bytes());
        piece_counts.push(cache.0.lock().len());
    }
    assert!(
        work_ratios[0] == 100 && work_ratios[1..].iter().all(|&ratio| ratio < 90),
        "{work_ratios:?}"
    );
    assert!(piece_counts[2] < 2 * piece_counts[0], "{piece_counts:?}");
}

#[test]
fn an_edit_after_a_stream_that_another_one_stores_converts_the_outer_one() {
    let nested = compress_zlib(&generate_data(&mut create_rng(5), DataKind::Random, 600_000));
    let (start, end) = (create_plain_bytes(6, 400_000), create_plain_bytes(7, 1_500_000));
    let inner = [compress_zlib(&create_plain_bytes(8, 1_500_000)), nested].concat();
    let [base, target] = [end.clone(), edit_plain_bytes(&end, 4)]
        .map(|end| zstd::bulk::compress(&[&start[..], &inner, &end].concat(), 3).unwrap());
    let delta = create_best_delta(&base, &target, false);
    assert!(delta.len() <= create_token_delta(&base, &target).len() * 11 / 10);
    assert!(apply_delta(&delta, &base) == target);
}
