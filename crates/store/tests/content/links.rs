//! What a store offers to a client that folds chains itself.

use std::sync::Arc;

use deltastore_delta::{Chain, Encoding};
use fastrand::Rng;

use crate::support::*;

#[test]
fn compact_chain_is_offered_as_stored_and_a_long_one_is_not() {
    let (store, mut rng) = (Fixture::new(), Rng::with_seed(1));
    let mut versions = vec![create_random_bytes(&mut rng, 200_000)];
    for length in [1_000, 1_000, 150_000] {
        let mut next = versions[versions.len() - 1].clone();
        next[..length].copy_from_slice(&create_random_bytes(&mut rng, length));
        versions.push(next);
    }
    store.insert_history(KEY, &versions);
    let hashes = Vec::from_iter(versions.iter().map(|version| compute_hash(version)));
    let open_links = |index: usize, base: Option<usize>| {
        store.open_links(KEY, hashes[index], base.map(|base| hashes[base]), 17).unwrap()
    };
    let links = open_links(2, None).unwrap();
    assert_eq!(links.ancestors, [hashes[1], hashes[0]]);
    let open_encoding = |blob| Arc::new(Encoding::open(Arc::new(blob)).unwrap());
    let chain = Chain::new(links.blobs.iter().cloned().map(open_encoding).collect(), None).unwrap();
    assert_eq!(hashes[2], deltastore_delta::compute_hash(&chain).unwrap().into());
    let parts = [0..1_500, 1_500..100_000, 100_000..MIB as u64]
        .map(|range| links.read_range(range).unwrap());
    let blobs = links.blobs.iter().map(|blob| blob.read_bytes(0, MIB).unwrap());
    assert!(parts.concat() == Vec::from_iter(blobs).concat());

    assert_eq!(open_links(2, Some(0)).unwrap().ancestors, [hashes[1]]);
    assert!(store.open_links(KEY, hashes[2], Some(hashes[0]), 1).unwrap().is_none());
    assert!(open_links(3, None).is_none() && open_links(3, Some(1)).is_none());
    let delta = open_links(3, Some(2)).unwrap();
    assert!(delta.ancestors.is_empty());
    assert!(decode_content(&delta.blobs[0], Some(&versions[2])) == versions[3]);
}

#[test]
fn base_before_a_rewrite_is_not_useful() {
    let (store, mut rng) = (Fixture::new(), Rng::with_seed(1));
    let mut versions = create_history(2, 2 * MIB, 2);
    versions.push(create_random_bytes(&mut rng, 2 * MIB));
    store.insert_history(KEY, &versions);
    let is_useful = |(index, base): (usize, usize)| {
        let [hash, base] = [index, base].map(|index| compute_hash(&versions[index]));
        store.is_useful_base(KEY, hash, base).unwrap()
    };
    assert_eq!([(1, 0), (0, 1), (2, 1), (0, 2)].map(is_useful), [true, true, false, false]);
}
