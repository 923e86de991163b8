//! Telling from its lines which version a text descends from, however short the edit between them.

use std::collections::HashSet;

/// Returns each pair of adjacent lines. An empty slice stands for the start and for the end.
fn collect_line_pairs(text: &[u8]) -> HashSet<(&[u8], &[u8])> {
    let (lines, boundary) = (text.split_inclusive(|&byte| byte == b'\n'), [&text[..0]]);
    boundary.into_iter().chain(lines.clone()).zip(lines.chain(boundary)).collect()
}

/// Returns whether `edited` has adjacent lines that only `older` has, and none that only `newer` has.
/// Versions without a common line are a replacement, and give no evidence.
pub fn restores_only_older_lines(edited: &[u8], older: &[u8], newer: &[u8]) -> bool {
    let [edited, older, newer] = [edited, older, newer].map(collect_line_pairs);
    let older_lines: HashSet<_> = older.iter().map(|(line, _)| line).collect();
    newer.iter().any(|(line, _)| !line.is_empty() && older_lines.contains(line))
        && older.difference(&newer).any(|pair| edited.contains(pair))
        && !newer.difference(&older).any(|pair| edited.contains(pair))
}
