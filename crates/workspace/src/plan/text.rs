//! Merging text line by line.

use std::collections::HashSet;

use xxhash_rust::xxh3::xxh3_64;

use crate::state::file::{FileMode, Head};

const FIRST_MARKER: &[u8] = b"<<<<<<< ours";
const LAST_MARKER: &[u8] = b">>>>>>> theirs";
const MARKERS: [&[u8]; 4] = [FIRST_MARKER, b"||||||| original", b"=======", LAST_MARKER];

#[derive(Clone, Debug, Default, PartialEq)]
pub struct MergedText {
    pub bytes: Vec<u8>,
    /// Whether `bytes` has conflict markers.
    pub has_conflicts: bool,
    /// The heads of one file that it merges, if that is what it does.
    pub heads: Vec<Head>,
    /// Whether `bytes` has lines of the user that no version has.
    pub has_edits: bool,
}

fn split_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}

pub fn has_conflict_markers(bytes: &[u8]) -> bool {
    split_lines(bytes).any(|line| [FIRST_MARKER, LAST_MARKER].contains(&line.trim_ascii_end()))
}

/// Applies the edit from `base` to `theirs` to `ours`. Markers get the line ending of `ours`.
pub fn merge_texts(base: &[u8], ours: &[u8], theirs: &[u8]) -> MergedText {
    let mut options = diffy::MergeOptions::new();
    options.set_incomplete_hunk_style(diffy::IncompleteHunkStyle::Git);
    let marked = match options.merge_bytes(base, ours, theirs) {
        Ok(bytes) => return MergedText { bytes, ..MergedText::default() },
        Err(marked) => marked,
    };
    let has_crlf = split_lines(ours).next().is_some_and(|line| line.ends_with(b"\r\n"));
    let mut bytes = Vec::with_capacity(marked.len());
    for line in split_lines(&marked) {
        match line.strip_suffix(b"\n").filter(|text| has_crlf && MARKERS.contains(text)) {
            Some(marker) => bytes.extend([marker, b"\r\n"].concat()),
            None => bytes.extend(line),
        }
    }
    MergedText { bytes, has_conflicts: true, ..MergedText::default() }
}

/// Returns a text with the hash of each line of `bytes`. Such texts merge as their originals do.
pub fn hash_lines(bytes: &[u8]) -> Vec<u8> {
    let hash_line = |line: &[u8]| format!("{:x}\n", xxh3_64(line.trim_ascii_end()) >> 16);
    split_lines(bytes).map(hash_line).collect::<String>().into()
}

/// Returns whether the edit from `before` to `after` can be a merge of `theirs`: it adds a line of
/// theirs, or removes one that they removed or that overlaps with their edit. All are `hash_lines`.
pub fn is_manual_merge(base: &[u8], theirs: &[u8], [before, after]: [&[u8]; 2]) -> bool {
    let (merged, mut is_ours) = (merge_texts(base, before, theirs).bytes, false);
    let is_taken = |line: &&[u8]| {
        let index = MARKERS.iter().position(|marker| *marker == line.trim_ascii_end());
        is_ours = index.map_or(is_ours, |index| index < 2);
        index.is_none() && !is_ours
    };
    let taken: HashSet<_> = split_lines(&merged).filter(is_taken).collect();
    let [before, after] = [before, after].map(|text| HashSet::from_iter(split_lines(text)));
    before.symmetric_difference(&taken).any(|line| before.contains(line) != after.contains(line))
}

/// Returns the mode of the side that changed it.
pub fn merge_modes(base: FileMode, ours: FileMode, theirs: FileMode) -> FileMode {
    if theirs == base { ours } else { theirs }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_keeps_crlf_a_byte_order_mark_and_a_missing_last_newline() {
        let merged = merge_texts(
            "\u{feff}a\r\nb\r\nc".as_bytes(),
            "\u{feff}A\r\nb\r\nc".as_bytes(),
            "\u{feff}a\r\nb\r\nC".as_bytes(),
        );
        assert_eq!(
            merged,
            MergedText { bytes: "\u{feff}A\r\nb\r\nC".into(), ..MergedText::default() }
        );
    }

    #[test]
    fn a_manual_merge_takes_a_line_of_theirs_or_changes_a_disputed_one() {
        let [base, theirs, before] = ["1 2 3 4 5", "1 T 3 4 5 U", "1 O 3 4 5"];
        let convert = |text: &str| hash_lines(text.replace(' ', "\n").as_bytes());
        let is_merge = |after| {
            is_manual_merge(&convert(base), &convert(theirs), [&convert(before), &convert(after)])
        };
        assert!(["1 M 3 4 5", "1 O T 3 4 5", "1 O 3 4 5 U", "other"].into_iter().all(is_merge));
        assert!(![before, "1 O 3 X 5", "1 O X 3 4 5 Y"].into_iter().any(is_merge));
    }

    #[test]
    fn markers_have_the_line_ending_of_the_file() {
        let merged = merge_texts(b"a\r\n", b"b\r\n", b"c\r\n");
        assert!(merged.has_conflicts && has_conflict_markers(&merged.bytes));
        assert!(split_lines(&merged.bytes).all(|line| line.ends_with(b"\r\n")));
        assert!(!has_conflict_markers(b"Title\n=======\n"));
    }
}
