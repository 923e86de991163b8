//! Comparing texts by their pairs of adjacent lines, which shows the shortest edit.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::chunks::ChunkCounts;

/// Returns the hash of each pair of adjacent lines, without the white space at their ends, which editors
/// convert.
fn hash_line_pairs(text: &[u8]) -> Vec<u64> {
    let lines = text.split_inclusive(|&byte| byte == b'\n').map(<[u8]>::trim_ascii_end);
    let mut previous = 0;
    let hash_pair = |line| xxh3_64_with_seed(line, std::mem::replace(&mut previous, xxh3_64(line)));
    lines.chain([&b"\0"[..]]).map(hash_pair).collect()
}

fn count_pairs(lists: &[Vec<u64>; 3]) -> ChunkCounts {
    let mut counts = ChunkCounts::default();
    for (index, pairs) in lists.iter().enumerate() {
        pairs.iter().for_each(|&pair| counts.entry(pair).or_default()[index] += 1);
    }
    counts
}

/// Like `count_chunks`, for the pairs of lines of `texts`. A pair that any of them repeats is hashed with
/// the last other pair before it.
pub fn count_line_pairs(texts: [&[u8]; 3]) -> ChunkCounts {
    let mut lists = texts.map(hash_line_pairs);
    let counts = count_pairs(&lists);
    for pairs in &mut lists {
        let mut anchor = 0;
        for pair in pairs {
            if counts[&*pair].iter().any(|&count| count > 1) {
                *pair = xxh3_64_with_seed(&pair.to_le_bytes(), anchor);
            } else {
                anchor = *pair;
            }
        }
    }
    count_pairs(&lists)
}
