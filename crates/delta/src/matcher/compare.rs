//! Word loads and common prefix and suffix lengths.

/// An odd constant with well-distributed bits: 2^64 divided by the golden ratio.
pub(crate) const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// Long matches are compared in blocks by `memcmp`, which selects vector instructions at run time.
const BLOCK_BYTES: usize = 512;

#[inline(always)]
pub(crate) fn load_word(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(bytes[offset..offset + 8].try_into().expect("the slice has 8 bytes"))
}

#[inline(always)]
fn count_prefix_by_words(left: &[u8], right: &[u8]) -> usize {
    let mut count = 0;
    for (left, right) in left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0) {
        let difference = u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right);
        if difference != 0 {
            return count + difference.trailing_zeros() as usize / 8;
        }
        count += 8;
    }
    count
        + left[count..]
            .iter()
            .zip(&right[count..])
            .take_while(|(left, right)| left == right)
            .count()
}

#[inline]
pub(super) fn count_common_prefix(left: &[u8], right: &[u8]) -> usize {
    const FIRST_BYTES: usize = 128;
    let mut count = count_prefix_by_words(&left[..left.len().min(FIRST_BYTES)], right);
    if count < FIRST_BYTES {
        return count;
    }
    let blocks =
        left[count..].chunks_exact(BLOCK_BYTES).zip(right[count..].chunks_exact(BLOCK_BYTES));
    count += blocks.take_while(|(left, right)| left == right).count() * BLOCK_BYTES;
    count + count_prefix_by_words(&left[count..], &right[count..])
}

#[inline]
pub(super) fn count_common_suffix(left: &[u8], right: &[u8]) -> usize {
    let mut count = 0;
    for (left, right) in
        left.as_rchunks::<8>().1.iter().rev().zip(right.as_rchunks::<8>().1.iter().rev())
    {
        let difference = u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right);
        if difference != 0 {
            return count + difference.leading_zeros() as usize / 8;
        }
        count += 8;
    }
    let pairs =
        left[..left.len() - count].iter().rev().zip(right[..right.len() - count].iter().rev());
    count + pairs.take_while(|(left, right)| left == right).count()
}
