//! Unified differences of texts.

use std::fmt::Write;
use std::ops::Range;

use deltastore_workspace::{diff_lines, split_lines};

const CONTEXT_LINE_COUNT: usize = 3;

fn format_range(range: Range<usize>) -> String {
    match range.len() {
        0 => format!("{},0", range.start),
        1 => format!("{}", range.end),
        line_count => format!("{},{line_count}", range.start + 1),
    }
}

/// Bytes that are not UTF-8 are written as `\xNN`, so that different lines stay different.
fn append_lines(patch: &mut String, sign: char, lines: &[&[u8]]) {
    for line in lines {
        patch.push(sign);
        for chunk in line.utf8_chunks() {
            patch.push_str(chunk.valid());
            chunk.invalid().iter().for_each(|byte| _ = write!(patch, "\\x{byte:02x}"));
        }
        if !line.ends_with(b"\n") {
            patch.push_str("\n\\ No newline at end of file\n");
        }
    }
}

/// Returns `name`, quoted as git does if it has a character that would end it.
fn quote_name(name: String) -> String {
    if name.contains(['"', '\\']) { format!("{name:?}") } else { name }
}

pub fn format_patch(path: &str, [from, to]: [&[u8]; 2]) -> String {
    let [old_name, new_name] = ["a", "b"].map(|side| quote_name(format!("{side}/{path}")));
    let mut patch = format!("--- {old_name}\n+++ {new_name}\n");
    let hunks = diff_lines(from, to);
    let [old, new] = [from, to].map(|text| Vec::from_iter(split_lines(text)));
    for group in
        hunks.chunk_by(|left, right| right.old.start - left.old.end <= 2 * CONTEXT_LINE_COUNT)
    {
        let (first, last) = (&group[0], &group[group.len() - 1]);
        let leading_count = first.old.start.min(CONTEXT_LINE_COUNT);
        let trailing_count = (old.len() - last.old.end).min(CONTEXT_LINE_COUNT);
        let [old_range, new_range] = [first.old.start..last.old.end, first.new.start..last.new.end]
            .map(|range| format_range(range.start - leading_count..range.end + trailing_count));
        patch += &format!("@@ -{old_range} +{new_range} @@\n");
        let mut old_index = first.old.start - leading_count;
        for hunk in group {
            append_lines(&mut patch, ' ', &old[old_index..hunk.old.start]);
            append_lines(&mut patch, '-', &old[hunk.old.clone()]);
            append_lines(&mut patch, '+', &new[hunk.new.clone()]);
            old_index = hunk.old.end;
        }
        append_lines(&mut patch, ' ', &old[old_index..old_index + trailing_count]);
    }
    patch
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::output::write_patch;

    #[test]
    fn distant_changes_get_separate_hunks() {
        let patch = format_patch("f", [b"0\n1\n2\n3\n4\n5\n6\n7\n8", b"1\n2\n3\n4\n5\n6\n7\n9\n"]);
        let expected = "--- a/f\n+++ b/f\n@@ -1,4 +1,3 @@\n-0\n 1\n 2\n 3\n\
                        @@ -6,4 +5,4 @@\n 5\n 6\n 7\n-8\n\\ No newline at end of file\n+9\n";
        assert_eq!(patch, expected);
        assert_eq!(format_patch("f", [b"", b"a\n"]), "--- a/f\n+++ b/f\n@@ -0,0 +1 @@\n+a\n");
    }

    #[test]
    fn changed_line_endings_and_legacy_bytes_are_shown() {
        let mut text = String::new();
        write_patch(&mut text, &format_patch("f", [b"a\n\xa3\n", b"a\r\n\x80\n"]));
        assert!(text.contains("\n-\\xa3\n+a") && text.ends_with("\n+\\x80\n"), "{text:?}");
        assert!(!text.contains("+a\n"), "{text:?}");
    }
}
