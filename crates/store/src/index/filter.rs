//! A blocked Bloom filter: all probes of a key fall in one 64-byte line.

use xxhash_rust::xxh3::xxh3_64;

const LINE_BYTES: usize = 64;
const BITS_PER_KEY: usize = 10;
const PROBE_COUNT: usize = 6;

pub(super) fn compute_key_hash(key: &[u8]) -> u64 {
    xxh3_64(key)
}

/// Returns the byte index and the bit mask of each probe.
fn compute_probes(hash: u64, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    let line_index = ((hash >> 32) * (filter_bytes / LINE_BYTES) as u64) >> 32;
    let bits = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..PROBE_COUNT).map(move |probe| {
        let bit = (bits >> (10 + 9 * probe)) as usize % (LINE_BYTES * 8);
        (line_index as usize * LINE_BYTES + bit / 8, 1 << (bit % 8))
    })
}

pub(super) fn build_filter(hashes: &[u64]) -> Vec<u8> {
    let mut filter = vec![0; (hashes.len() * BITS_PER_KEY).div_ceil(LINE_BYTES * 8) * LINE_BYTES];
    for &hash in hashes {
        compute_probes(hash, filter.len()).for_each(|(index, mask)| filter[index] |= mask);
    }
    filter
}

pub(super) fn may_contain(filter: &[u8], hash: u64) -> bool {
    filter.len() >= LINE_BYTES
        && compute_probes(hash, filter.len()).all(|(index, mask)| filter[index] & mask != 0)
}
