//! Telling from its lines which version a text descends from, however short the edit between them.

use std::collections::{HashMap, HashSet};

fn split_lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}

/// Returns each pair of adjacent lines, after the last of `anchors` that precedes its second line.
/// An empty slice stands for the start and for the end.
fn collect_line_pairs<'a>(text: &'a [u8], anchors: &HashSet<&[u8]>) -> HashSet<[&'a [u8]; 3]> {
    let boundary = &text[..0];
    let (mut anchor, mut previous, mut pairs) = (boundary, boundary, HashSet::new());
    for line in split_lines(text).chain([boundary]) {
        pairs.insert([anchor, previous, line]);
        previous = line;
        if anchors.contains(line) {
            anchor = line;
        }
    }
    pairs
}

/// Returns `text` without the white space at the ends of its lines, each of which ends with LF.
fn normalize_line_ends(text: &[u8]) -> Vec<u8> {
    split_lines(text).flat_map(|line| line.trim_ascii_end().iter().chain(b"\n")).copied().collect()
}

/// Like `restores_only_older_pairs`, also if an editor has converted or trimmed the ends of the lines.
pub fn restores_only_older_lines(edited: &[u8], older: &[u8], newer: &[u8]) -> bool {
    let texts = [edited, older, newer];
    let normalized = texts.map(normalize_line_ends);
    let normalized = normalized.each_ref().map(Vec::as_slice);
    restores_only_older_pairs(texts)
        || (normalized != texts && restores_only_older_pairs(normalized))
}

/// Returns whether the edited one of `texts` has adjacent lines that only the older has, and none that only
/// the newer has: in the whole text, or after the same unique line, which distinguishes repeated lines.
/// Versions without a common line are a replacement, and give no evidence.
fn restores_only_older_pairs(texts: [&[u8]; 3]) -> bool {
    let mut line_counts = HashMap::<_, [usize; 3]>::new();
    for (index, text) in texts.into_iter().enumerate() {
        split_lines(text).for_each(|line| line_counts.entry(line).or_default()[index] += 1);
    }
    let restores_pairs = |anchors: HashSet<&[u8]>| {
        let [edited, older, newer] = texts.map(|text| collect_line_pairs(text, &anchors));
        older.difference(&newer).any(|pair| edited.contains(pair))
            && !newer.difference(&older).any(|pair| edited.contains(pair))
    };
    let unique_lines = line_counts.iter().filter(|(_, counts)| **counts == [1; 3]);
    line_counts.values().any(|&[_, older_count, newer_count]| older_count.min(newer_count) > 0)
        && (restores_pairs(HashSet::new())
            || restores_pairs(unique_lines.map(|(line, _)| *line).collect()))
}
