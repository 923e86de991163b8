//! Comparing texts by their pairs of adjacent lines, which shows the shortest edit.

use std::collections::HashMap;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::shingles::ChunkCounts;

/// Returns the hash of each pair of adjacent lines, without the white space at their ends, which editors
/// convert. A repeated pair is hashed with the last unique pair before it.
fn hash_line_pairs(text: &[u8]) -> impl Iterator<Item = u64> {
    let lines = text.split_inclusive(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end);
    let (mut previous, mut pairs, mut counts) = (0, Vec::new(), HashMap::<_, usize>::new());
    for line in lines.chain([&b"\0"[..]]) {
        let pair = xxh3_64_with_seed(line, std::mem::replace(&mut previous, xxh3_64(line)));
        *counts.entry(pair).or_default() += 1;
        pairs.push(pair);
    }
    let mut anchor = 0;
    pairs.into_iter().map(move |pair| {
        if counts[&pair] > 1 {
            return xxh3_64_with_seed(&pair.to_le_bytes(), anchor);
        }
        anchor = pair;
        pair
    })
}

/// Like `count_chunks`, for the pairs of lines of `texts`.
pub fn count_line_pairs(texts: [&[u8]; 3]) -> ChunkCounts {
    let mut counts = ChunkCounts::new();
    for (index, text) in texts.into_iter().enumerate() {
        hash_line_pairs(text).for_each(|pair| counts.entry(pair).or_default()[index] += 1);
    }
    counts
}
