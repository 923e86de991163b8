//! Testing the hash of every shingle of a file, eight at a time where the processor can.

/// A shingle has this many bytes after its first.
pub const PADDING_BYTES: usize = 7;
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// The shingles of one mask.
const BLOCK_SHINGLE_COUNT: usize = 64;

/// Returns the hash of the shingle that starts at `bytes[0]`.
#[inline]
pub fn hash_shingle(bytes: &[u8]) -> u64 {
    let value = u64::from_be_bytes(*bytes.first_chunk().expect("a shingle has 8 bytes"));
    (value ^ HASH_MULTIPLIER).wrapping_mul(HASH_MULTIPLIER)
}

/// The bytes of the shingles of one mask, and one more.
type Block = [u8; BLOCK_SHINGLE_COUNT + 8];

/// Calls `visit` with the index of each block of the shingles of `bytes`, and the mask of those whose hashes
/// exceed `threshold`, until it returns a value. Bits beyond the last shingle are arbitrary.
fn visit_masks<T>(
    bytes: &[u8],
    threshold: u64,
    visit: impl FnMut(usize, u64) -> Option<T>,
) -> Option<T> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512dq") {
        // SAFETY: the processor has the features.
        return unsafe { visit_masks_avx512(bytes, threshold, visit) };
    }
    visit_blocks(bytes, |block| compare_block(block, threshold), visit)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512bw,avx512dq")]
fn visit_masks_avx512<T>(
    bytes: &[u8],
    threshold: u64,
    visit: impl FnMut(usize, u64) -> Option<T>,
) -> Option<T> {
    visit_blocks(bytes, |block| compare_block_avx512(block, threshold), visit)
}

#[inline(always)]
fn visit_blocks<T>(
    bytes: &[u8],
    compute_mask: impl Fn(&Block) -> u64,
    mut visit: impl FnMut(usize, u64) -> Option<T>,
) -> Option<T> {
    let (mut start, mut padded): (_, Block) = (0, [0; _]);
    while start + PADDING_BYTES < bytes.len() {
        let rest = &bytes[start..];
        let block = match rest.first_chunk() {
            Some(block) => block,
            None => {
                padded[..rest.len()].copy_from_slice(rest);
                &padded
            }
        };
        if let Some(result) = visit(start, compute_mask(block)) {
            return Some(result);
        }
        start += BLOCK_SHINGLE_COUNT;
    }
    None
}

fn compare_block(block: &Block, threshold: u64) -> u64 {
    let shingles = block[..BLOCK_SHINGLE_COUNT + PADDING_BYTES].windows(8);
    shingles.rfold(0, |mask, shingle| 2 * mask + u64::from(hash_shingle(shingle) > threshold))
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512bw,avx512dq")]
#[inline]
fn compare_block_avx512(block: &Block, threshold: u64) -> u64 {
    use std::arch::x86_64::*;

    let (low, high) = (0x0001_0203_0405_0607, 0x0809_0a0b_0c0d_0e0f);
    let byte_reversal = _mm512_setr4_epi64(low, high, low, high);
    let multiplier = _mm512_set1_epi64(HASH_MULTIPLIER as i64);
    let (threshold, mut masks) = (_mm512_set1_epi64(threshold as i64), _mm512_setzero_si512());
    // Lane `n` gets the shingles `8 * n..8 * n + 8` in turn, and collects their bits.
    for index in 0..8 {
        // SAFETY: the slice has the 64 bytes that are read.
        let bytes = unsafe { _mm512_loadu_si512(block[index..][..64].as_ptr().cast()) };
        let values = _mm512_shuffle_epi8(bytes, byte_reversal);
        let hashes = _mm512_mullo_epi64(_mm512_xor_si512(values, multiplier), multiplier);
        let is_above = _mm512_cmpgt_epu64_mask(hashes, threshold);
        masks = _mm512_mask_or_epi64(masks, is_above, masks, _mm512_set1_epi64(1 << index));
    }
    _mm_cvtsi128_si64(_mm512_cvtepi64_epi8(masks)) as u64
}

/// Returns the index of the first shingle of `bytes` whose hash exceeds `threshold`.
pub fn find_hash_above(bytes: &[u8], threshold: u64) -> Option<usize> {
    let find_first = |start, mask: u64| (mask != 0).then(|| start + mask.trailing_zeros() as usize);
    visit_masks(bytes, threshold, find_first).filter(|index| index + PADDING_BYTES < bytes.len())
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
    visit_masks(bytes, hash_max, |start, mask| {
        let absent_count = BLOCK_SHINGLE_COUNT.saturating_sub(shingle_count - start);
        let mut mask = !mask & u64::MAX >> absent_count;
        while mask != 0 && count_max > 0 {
            visit(start + mask.trailing_zeros() as usize);
            (mask, count_max) = (mask & (mask - 1), count_max - 1);
        }
        (count_max == 0).then_some(())
    });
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
                if let Some(block) = bytes.first_chunk() {
                    let first_mask = visit_masks(bytes, threshold, |_, mask| Some(mask));
                    assert_eq!(first_mask, Some(compare_block(block, threshold)));
                }
                let mut visited = Vec::new();
                visit_low_hashes(bytes, threshold, 150, |index| visited.push(index));
                assert_eq!(visited, Vec::from_iter(indexes.filter(is_low).take(150)));
            }
        }
    }
}
