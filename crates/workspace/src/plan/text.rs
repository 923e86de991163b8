//! Merging text line by line.

use std::collections::HashSet;
use std::io::{self, BufRead, BufReader, Read};

use deltastore_client::is_text;

use crate::plan::line_diff::{Alignments, Hunk};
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
    gix_imara_diff::sources::byte_lines(bytes)
}

fn is_outer_marker(line: &[u8]) -> bool {
    [FIRST_MARKER, LAST_MARKER].contains(&line.trim_ascii_end())
}

pub fn has_conflict_markers(bytes: &[u8]) -> bool {
    split_lines(bytes).any(is_outer_marker)
}

#[derive(Debug, PartialEq)]
pub enum ContentKind {
    Binary,
    Text,
    /// Text with conflict markers.
    MarkedText,
}

/// Reads `content` up to its first NUL byte, in bounded memory.
pub fn classify_content(content: impl Read) -> io::Result<ContentKind> {
    const LINE_PART_BYTES: u64 = 64 << 10;
    let (mut reader, mut part) = (BufReader::new(content), Vec::new());
    let (mut kind, mut is_line_start) = (ContentKind::Text, true);
    while reader.by_ref().take(LINE_PART_BYTES).read_until(b'\n', &mut part)? > 0 {
        if !is_text(&part) {
            return Ok(ContentKind::Binary);
        } else if is_line_start && is_outer_marker(&part) {
            kind = ContentKind::MarkedText;
        }
        is_line_start = part.ends_with(b"\n");
        part.clear();
    }
    Ok(kind)
}

/// Returns whether at least half of the distinct lines of the shorter text are in the other.
pub fn are_similar_texts(left: &[u8], right: &[u8]) -> bool {
    let [left, right] = [left, right].map(|text| HashSet::<_>::from_iter(split_lines(text)));
    2 * left.intersection(&right).count() >= left.len().min(right.len())
}

/// Returns the number of distinct lines that only one of the texts has.
pub fn count_different_lines(left: &[u8], right: &[u8]) -> usize {
    let [left, right] = [left, right].map(|text| HashSet::<_>::from_iter(split_lines(text)));
    left.symmetric_difference(&right).count()
}

/// A text, and the offset of each line and of its end.
struct IndexedText<'a> {
    bytes: &'a [u8],
    offsets: Vec<usize>,
}

impl<'a> IndexedText<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        let mut offsets = vec![0];
        split_lines(bytes).for_each(|line| offsets.push(offsets[offsets.len() - 1] + line.len()));
        Self { bytes, offsets }
    }

    fn get_lines(&self, start: usize, end: usize) -> &'a [u8] {
        &self.bytes[self.offsets[start]..self.offsets[end]]
    }
}

/// Returns `marked` with a line that no text has for each line of a conflict. Otherwise the edit of a
/// further head could land in a section that the user then discards.
fn mask_conflicts(marked: &[u8]) -> Vec<u8> {
    let (mut masked, mut depth) = (Vec::with_capacity(marked.len()), 0_u32);
    for line in split_lines(marked) {
        depth += u32::from(line.trim_ascii_end() == FIRST_MARKER);
        masked.extend(if depth > 0 { b"\0\n" } else { line });
        depth = depth.saturating_sub(u32::from(line.trim_ascii_end() == LAST_MARKER));
    }
    masked
}

/// Applies the edit from `base` to `theirs` to `ours`. Different edits of the same or of adjacent lines
/// conflict, and so does an edit for which two alignments give different clean results. Markers get the
/// line ending of `ours`.
pub fn merge_texts(base: &[u8], ours: &[u8], theirs: &[u8]) -> MergedText {
    let masked =
        (has_conflict_markers(ours) && !has_conflict_markers(base)).then(|| mask_conflicts(ours));
    let sides =
        [masked.as_deref().unwrap_or(ours), theirs].map(|side| Alignments::compute(base, side));
    let texts = [base, ours, theirs].map(IndexedText::new);
    let merged = merge_hunks(&texts, sides.each_ref().map(|side| &side.anchored[..]));
    if sides.iter().all(|side| side.anchored == side.shortest) {
        return merged;
    }
    let other = merge_hunks(&texts, sides.each_ref().map(|side| &side.shortest[..]));
    if other.has_conflicts || other == merged {
        return merged;
    }
    let common = sides.each_ref().map(Alignments::compute_common);
    merge_hunks(&texts, common.each_ref().map(Vec::as_slice))
}

/// Applies `hunks`, which lead from `base` to each of `sides`.
fn merge_hunks([base, sides @ ..]: &[IndexedText; 3], hunks: [&[Hunk]; 2]) -> MergedText {
    let ours = sides[0].bytes;
    let has_crlf = split_lines(ours).next().is_some_and(|line| line.ends_with(b"\r\n"));
    let line_ending: &[u8] = if has_crlf { b"\r\n" } else { b"\n" };
    let mut hunks = hunks.map(|side| side.iter().peekable());
    // `shifts` is the number of lines that each side has gained before the base's line `end`.
    let (mut merged, mut end, mut shifts) = (MergedText::default(), 0, [0_isize; 2]);
    while let Some(start) = hunks.iter_mut().filter_map(|side| Some(side.peek()?.old.start)).min() {
        merged.bytes.extend(base.get_lines(end, start));
        let starts = shifts.map(|shift| start.strict_add_signed(shift));
        end = start;
        while let Some((side, hunk)) =
            (0..2).find_map(|side| Some((side, hunks[side].next_if(|hunk| hunk.old.start <= end)?)))
        {
            end = end.max(hunk.old.end);
            shifts[side] = hunk.new.end as isize - hunk.old.end as isize;
        }
        let [ours, theirs] = [0, 1]
            .map(|side| sides[side].get_lines(starts[side], end.strict_add_signed(shifts[side])));
        let base = base.get_lines(start, end);
        if ours == base || theirs == base || ours == theirs {
            merged.bytes.extend(if ours == base { theirs } else { ours });
            continue;
        }
        merged.has_conflicts = true;
        for (marker, section) in MARKERS.into_iter().zip([ours, base, theirs, b""]) {
            let is_unterminated = !section.is_empty() && !section.ends_with(b"\n");
            let section_ending = if is_unterminated { line_ending } else { b"" };
            for part in [marker, line_ending, section, section_ending] {
                merged.bytes.extend(part);
            }
        }
    }
    merged.bytes.extend(&base.bytes[base.offsets[end]..]);
    merged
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

/// Like `split_marked_text`, for a merge tool. It also returns `None` if a conflict has a second line
/// `=======`, such as the underline of a heading, because either may be the marker.
pub fn split_unambiguous_text(marked: &[u8]) -> Option<[Vec<u8>; 3]> {
    // Outside nested conflicts, the number of such lines since the second marker.
    let (mut depth, mut separator_count) = (0, 0);
    for line in split_lines(marked) {
        match (depth, MARKERS.iter().position(|marker| *marker == line.trim_ascii_end())) {
            (1, Some(1)) => separator_count = 0,
            (1, Some(2)) => separator_count += 1,
            (1, Some(3)) if separator_count > 1 => return None,
            (_, index) => depth += i32::from(index == Some(0)) - i32::from(index == Some(3)),
        }
    }
    split_marked_text(marked)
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
    fn a_conflict_with_an_underline_is_not_split_for_a_tool() {
        let marked = merge_texts(b"Credits\n=======\n", b"a\n", b"b\n").bytes;
        assert_eq!(split_unambiguous_text(&marked), None);
        let marked =
            merge_texts(b"a\n=======\n", b"Credits\n=======\nb\n=======\n", b"c\n=======\n");
        assert!(split_unambiguous_text(&marked.bytes).is_some());
    }

    #[test]
    fn markers_are_found_at_any_size_but_only_at_the_start_of_a_line() {
        let classify = |line_bytes: u64, end: &'static [u8]| {
            classify_content(io::repeat(b'x').take(line_bytes).chain(end)).unwrap()
        };
        assert_eq!(classify(65 << 20, b"\n>>>>>>> theirs\r\n"), ContentKind::MarkedText);
        assert_eq!(classify(64 << 10, b">>>>>>> theirs\n"), ContentKind::Text);
        assert_eq!(classify(1, b"\n>>>>>>> theirs\n\0"), ContentKind::Binary);
    }

    #[test]
    fn a_further_edit_never_lands_inside_a_conflict() {
        let base = b"1\n2\n3\n4\n5\n";
        let marked = merge_texts(base, b"ours\n", b"theirs\n").bytes;
        let merged = merge_texts(base, &marked, b"1\n2\nthird\n4\n5\n");
        let expected = [base.to_vec(), marked, b"1\n2\nthird\n4\n5\n".to_vec()];
        assert_eq!(split_marked_text(&merged.bytes), Some(expected));
    }

    #[test]
    fn an_edit_stays_in_its_record() {
        let format_records = |names: &[&str], edited_name: &str| {
            let format_record = |name: &&str| {
                let damage = if *name == edited_name { 99 } else { 10 };
                format!("{{\nname: {name}\nslot: 1\nlevel: 1\ndamage: {damage}\nweight: 2\n}}\n")
            };
            String::from_iter(names.iter().map(format_record)).into_bytes()
        };
        let [base, ours] = [["sword", "bow", "club", "spear"], ["sword", "axe", "bow", "spear"]];
        let merge_edit = |name| {
            let theirs = format_records(&base, name);
            merge_texts(&format_records(&base, ""), &format_records(&ours, ""), &theirs)
        };
        // The bow has moved down, or the records have swapped their names.
        assert!(merge_edit("bow").has_conflicts);
        let bytes = format_records(&ours, "spear");
        assert_eq!(merge_edit("spear"), MergedText { bytes, has_conflicts: false });
    }

    #[test]
    fn a_moved_unique_line_shifts_no_other_edit() {
        let format_tiles = |tiles: &[(usize, u8)]| {
            let mut text = b"0\n".repeat(4096);
            tiles.iter().for_each(|&(index, value)| text[2 * index] = value);
            text
        };
        let sides = [&[(1000, b'9')][..], &[(1256, b'9')], &[(1000, b'9'), (3000, b'7')]];
        let [base, ours, theirs] = sides.map(format_tiles);
        let merged = merge_texts(&base, &ours, &theirs);
        assert!(
            merged.has_conflicts || merged.bytes == format_tiles(&[(1256, b'9'), (3000, b'7')])
        );
    }

    #[test]
    fn markers_have_the_line_ending_of_the_file() {
        let merged = merge_texts(b"a\r\n", b"b\r\n", b"c\r\n");
        assert!(merged.has_conflicts && has_conflict_markers(&merged.bytes));
        assert!(split_lines(&merged.bytes).all(|line| line.ends_with(b"\r\n")));
        assert!(!has_conflict_markers(b"Title\n=======\n"));
    }
}
