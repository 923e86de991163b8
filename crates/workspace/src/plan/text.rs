//! Merging text line by line.

use std::collections::HashSet;

use crate::state::file::FileMode;

const FIRST_MARKER: &[u8] = b"<<<<<<< ours";
const LAST_MARKER: &[u8] = b">>>>>>> theirs";
const MARKERS: [&[u8]; 4] = [FIRST_MARKER, b"||||||| original", b"=======", LAST_MARKER];
const OVERLAP_LINE: &[u8] = b"------- overlap of common ancestors\n";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct MergedText {
    pub bytes: Vec<u8>,
    /// Whether `bytes` has conflict markers.
    pub has_conflicts: bool,
}

pub fn split_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}

pub fn has_conflict_markers(bytes: &[u8]) -> bool {
    split_lines(bytes).any(|line| [FIRST_MARKER, LAST_MARKER].contains(&line.trim_ascii_end()))
}

/// Returns whether at least half of the distinct lines of the shorter text are in the other.
pub fn are_similar_texts(left: &[u8], right: &[u8]) -> bool {
    let [left, right] = [left, right].map(|text| HashSet::<_>::from_iter(split_lines(text)));
    2 * left.intersection(&right).count() >= left.len().min(right.len())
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
    MergedText { bytes, has_conflicts: true }
}

/// Returns `text` with `OVERLAP_LINE` for each conflict marker, so that it can be the base of a merge.
pub fn replace_markers(text: MergedText) -> Vec<u8> {
    let is_marker = |line: &[u8]| text.has_conflicts && MARKERS.contains(&line.trim_ascii_end());
    let lines =
        split_lines(&text.bytes).map(|line| if is_marker(line) { OVERLAP_LINE } else { line });
    Vec::from_iter(lines).concat()
}

/// Returns the base, ours and theirs of `marked`, each with all lines outside the conflict markers.
/// Nested markers stay in their section. Returns `None` if a set of markers is incomplete.
pub fn split_marked_text(marked: &[u8]) -> Option<[Vec<u8>; 3]> {
    let (mut sections, mut depth, mut section_index) = (<[Vec<u8>; 3]>::default(), 0, 0);
    for line in split_lines(marked) {
        match (depth, MARKERS.iter().position(|marker| *marker == line.trim_ascii_end())) {
            (0, Some(0)) => (depth, section_index) = (1, 0),
            (1, Some(3)) if section_index == 2 => depth = 0,
            (0 | 1, Some(3)) => return None,
            (0, _) => sections.iter_mut().for_each(|section| section.extend(line)),
            (1, Some(index)) if index == section_index + 1 => section_index = index,
            (_, index) => {
                depth += i32::from(index == Some(0)) - i32::from(index == Some(3));
                sections[section_index].extend(line);
            }
        }
    }
    let [ours, base, theirs] = sections;
    (depth == 0).then_some([base, ours, theirs])
}

/// Returns `marked` with every overlap decided for ours.
pub fn select_our_sections(mut marked: Vec<u8>) -> Vec<u8> {
    while has_conflict_markers(&marked)
        && let Some([_, ours, _]) = split_marked_text(&marked)
    {
        marked = ours;
    }
    marked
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
    fn marked_text_splits_into_its_sides() {
        let marked = merge_texts(b"a\n=======\n", b"b\n=======\n", b"c\n=======\n").bytes;
        let expected = ["a", "b", "c"].map(|line| format!("{line}\n=======\n").into_bytes());
        assert_eq!(split_marked_text(&marked), Some(expected));
        let nested = merge_texts(b"", &marked, b"d\n").bytes;
        assert_eq!(select_our_sections(nested), b"b\n=======\n");
        assert_eq!(split_marked_text(&marked[1..]), None);
    }

    #[test]
    fn markers_have_the_line_ending_of_the_file() {
        let merged = merge_texts(b"a\r\n", b"b\r\n", b"c\r\n");
        assert!(merged.has_conflicts && has_conflict_markers(&merged.bytes));
        assert!(split_lines(&merged.bytes).all(|line| line.ends_with(b"\r\n")));
        assert!(!has_conflict_markers(b"Title\n=======\n"));
    }
}
