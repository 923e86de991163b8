//! Testing the hash of every shingle of a file, eight at a time where the processor can.

/// A shingle has this many bytes after its first.
pub const PADDING_BYTES: usize = 7;
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// The shingles of one mask.
const BLOCK_SHINGLE_COUNT: usize = 64;

/// Returns the hash of the shingle that starts at `bytes[0]`.
pub fn hash_shingle(bytes: &[u8]) -> u64 {
    let value = u64::from_be_bytes(*bytes.first_chunk().expect("a shingle has 8 bytes"));
    (value ^ HASH_MULTIPLIER).wrapping_mul(HASH_MULTIPLIER)
}

/// Returns a mask of those of the first `BLOCK_SHINGLE_COUNT` shingles of `bytes` whose hashes exceed
/// `threshold`.
fn compare_block(bytes: &[u8], threshold: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if let Some(block) = bytes.first_chunk()
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
    {
        // SAFETY: the processor has the features.
        return unsafe { compare_block_avx512(block, threshold) };
    }
    let shingles = bytes[..bytes.len().min(BLOCK_SHINGLE_COUNT + PADDING_BYTES)].windows(8);
    shingles.rfold(0, |mask, shingle| 2 * mask + u64::from(hash_shingle(shingle) > threshold))
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512bw,avx512dq")]
fn compare_block_avx512(block: &[u8; BLOCK_SHINGLE_COUNT + 8], threshold: u64) -> u64 {
    use std::arch::x86_64::*;

    // Lane `n` gets the bytes `n..n + 8` of 16, in big-endian order.
    let [a, b, c, d, e, f, g, h] = const { [0, 1, 2, 3, 4, 5, 6, 7] }
        .map(|n| 0x0001_0203_0405_0607 + n * 0x0101_0101_0101_0101);
    let pattern = _mm512_setr_epi64(a, b, c, d, e, f, g, h);
    let multiplier = _mm512_set1_epi64(HASH_MULTIPLIER as i64);
    let (threshold, mut masks) = (_mm512_set1_epi64(threshold as i64), [0; 8]);
    for (index, mask) in masks.iter_mut().enumerate() {
        // SAFETY: the slice has the 16 bytes that are read.
        let bytes = unsafe { _mm_loadu_si128(block[8 * index..][..16].as_ptr().cast()) };
        let values = _mm512_shuffle_epi8(_mm512_broadcast_i32x4(bytes), pattern);
        let hashes = _mm512_mullo_epi64(_mm512_xor_si512(values, multiplier), multiplier);
        *mask = _mm512_cmpgt_epu64_mask(hashes, threshold);
    }
    u64::from_le_bytes(masks)
}

/// Returns the index of the first shingle of `bytes` whose hash exceeds `threshold`.
pub fn find_hash_above(bytes: &[u8], threshold: u64) -> Option<usize> {
    let mut starts = (0..bytes.len().saturating_sub(PADDING_BYTES)).step_by(BLOCK_SHINGLE_COUNT);
    starts.find_map(|start| {
        let mask = compare_block(&bytes[start..], threshold);
        (mask != 0).then(|| start + mask.trailing_zeros() as usize)
    })
}

/// Calls `visit` with the index of each of the first `count_max` shingles of `bytes` whose hashes are at
/// most `hash_max`.
pub fn visit_low_hashes(
    bytes: &[u8],
    hash_max: u64,
    mut count_max: usize,
    mut visit: impl FnMut(usize),
) {
    let shingle_count = bytes.len().saturating_sub(PADDING_BYTES);
    for start in (0..shingle_count).step_by(BLOCK_SHINGLE_COUNT) {
        let absent_count = BLOCK_SHINGLE_COUNT.saturating_sub(shingle_count - start);
        let mut mask = !compare_block(&bytes[start..], hash_max) & u64::MAX >> absent_count;
        while mask != 0 && count_max > 0 {
            visit(start + mask.trailing_zeros() as usize);
            (mask, count_max) = (mask & (mask - 1), count_max - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_select_the_same_shingles_as_single_hashes() {
        let mut bytes = [0; 300];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for bytes in (0..bytes.len()).map(|start| &bytes[start..]) {
            for threshold in [0, u64::MAX / 3, u64::MAX - u64::MAX / 100, u64::MAX] {
                let is_low = |index: &usize| hash_shingle(&bytes[*index..]) <= threshold;
                let indexes = 0..bytes.len().saturating_sub(PADDING_BYTES);
                assert_eq!(find_hash_above(bytes, threshold), indexes.clone().find(|i| !is_low(i)));
                let mut visited = Vec::new();
                visit_low_hashes(bytes, threshold, 150, |index| visited.push(index));
                assert_eq!(visited, Vec::from_iter(indexes.filter(is_low).take(150)));
            }
        }
    }
}
