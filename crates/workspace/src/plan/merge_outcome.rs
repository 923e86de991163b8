//! Whether an edited text still has the merge that was written into it.

use std::collections::HashMap;

use crate::plan::text::{
    has_conflict_markers, merge_texts, select_our_sections, split_lines, split_marked_text,
};

#[derive(Debug, PartialEq)]
pub enum MergeOutcome {
    Complete,
    /// It lacks an edit that overlaps nothing, as when an editor wrote the text from before the merge.
    Incomplete,
    /// It has nothing of the other heads: a decision, or the text from before the merge.
    Ambiguous,
}

/// Returns for each line that is not blank how often each of `texts` has it.
fn count_lines<const N: usize>(texts: [&[u8]; N]) -> Vec<[usize; N]> {
    let mut counts = HashMap::new();
    for (index, text) in texts.into_iter().enumerate() {
        for line in split_lines(text).map(<[u8]>::trim_ascii_end).filter(|line| !line.is_empty()) {
            counts.entry(line).or_insert([0; N])[index] += 1;
        }
    }
    counts.into_values().collect()
}

/// Returns whether `edited` lacks one of the edits from `before` to `automatic`, which is `marked`
/// with every overlap decided for ours.
fn lacks_edit(before: &[u8], marked: &[u8], automatic: &[u8], edited: &[u8]) -> bool {
    let theirs = split_marked_text(marked).map(|[_, _, theirs]| theirs).unwrap_or_default();
    let (mut is_line_back, mut is_line_missing) = (false, false);
    for [before, marked, automatic, theirs, edited] in
        count_lines([before, marked, automatic, &theirs, edited])
    {
        is_line_back |= automatic < before && edited > marked;
        is_line_missing |= automatic > before && edited < automatic.min(theirs);
    }
    // A merge may misalign repeated lines, so it is not asked if all lines are there in their order.
    let mut edited_lines = split_lines(edited);
    if !is_line_back && split_lines(automatic).all(|line| edited_lines.any(|other| other == line)) {
        return false;
    }
    // An edit beside a merged one overlaps it, whether or not that is kept.
    let remerged = merge_texts(before, edited, automatic);
    (remerged.has_conflicts && (is_line_back || is_line_missing))
        || select_our_sections(remerged.bytes).trim_ascii_end() != edited.trim_ascii_end()
}

/// Classifies `edited`, where a merge had made `marked` of `before`.
pub fn classify_text(before: &[u8], marked: &[u8], edited: &[u8]) -> MergeOutcome {
    let automatic = select_our_sections(marked.into());
    if !has_conflict_markers(edited) && lacks_edit(before, marked, &automatic, edited) {
        return MergeOutcome::Incomplete;
    }
    let is_ours = |[before, marked, edited]: [usize; 3]| {
        edited == before || (edited > before && marked <= before)
    };
    // Conflict markers add a line ending to an unterminated last line.
    let has_only_overlaps = automatic.trim_ascii_end() == before.trim_ascii_end();
    let is_ambiguous = count_lines([before, marked, edited]).into_iter().all(is_ours)
        || (has_only_overlaps && !merge_texts(before, edited, marked).has_conflicts);
    match is_ambiguous && has_conflict_markers(marked) {
        true => MergeOutcome::Ambiguous,
        false => MergeOutcome::Complete,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn classify_words(texts: [&str; 4]) -> MergeOutcome {
        let [base, ours, theirs, edited] =
            texts.map(|text| (text.replace(' ', "\n") + "\n").into_bytes());
        classify_text(&ours, &merge_texts(&base, &ours, &theirs).bytes, &edited)
    }

    #[test]
    fn the_loss_of_a_repeated_line_is_found() {
        let classify =
            |edited| classify_words(["x a 0 b 0 c 1", "O a 0 b 0 c 1", "T a 0 b 1 c 1", edited]);
        assert_eq!(classify("M a 0 b 0 c 1"), MergeOutcome::Incomplete);
        assert_eq!(classify("O T a 0 b 0 c 1"), MergeOutcome::Incomplete);
        for decision in ["O", "T", "O T", "M", "x"] {
            assert_eq!(
                classify_words([
                    "x a 0 b 0 c 1",
                    "O a 0 b 0 c 1",
                    "T a 0 b 1 c 1",
                    &format!("{decision} a 0 b 1 c 1")
                ]),
                MergeOutcome::Complete
            );
        }
    }

    #[test]
    fn an_adjacent_edit_does_not_hide_the_loss_of_a_clean_merge() {
        let classify = |edited| classify_words(["a b c d e", "O b c d e", "a b c T e", edited]);
        assert_eq!(classify("O b c d E"), MergeOutcome::Incomplete);
        assert_eq!(classify("O b c T E"), MergeOutcome::Complete);
    }
}
