//! The line diff under merges, `blame` and `diff`. See journal/decisions/line-diff.md.
//!
//! The histogram diff keeps similar records apart, but its cost is quadratic. So a long text is first
//! split at the lines that are unique in both versions.

use std::hash::Hash;
use std::ops::Range;

use gix_imara_diff::sources::byte_lines;
use gix_imara_diff::{Algorithm, Diff, InternedInput, Token};

/// The most lines of both versions together that the histogram diff gets.
const HISTOGRAM_LINES_MAX: usize = 2048;
const SPLIT_DEPTH_MAX: usize = 4;
/// More moved unique lines, or more hunks between two unique lines, count as a reordered export.
const REORDER_COUNT_MAX: usize = 1024;

/// The line indexes `old` are replaced by `new`.
#[derive(Clone, Debug, PartialEq)]
pub struct Hunk {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

/// Returns the hunks in order. At least one unchanged line separates two of them.
pub fn diff_lines(old: &[u8], new: &[u8]) -> Vec<Hunk> {
    if old == new { Vec::new() } else { diff_anchored(&intern_lines(old, new)).hunks }
}

/// Two diffs of one pair of texts. A unique line among repeated ones may have moved, or the lines around
/// it may have, and each diff assumes one of those.
pub struct Alignments {
    /// The result of `diff_lines`, after `join_moves`.
    pub anchored: Vec<Hunk>,
    pub shortest: Vec<Hunk>,
    line_counts: [usize; 2],
}

impl Alignments {
    pub fn compute(old: &[u8], new: &[u8]) -> Self {
        let (mut input, mut shortest) = (intern_lines(old, new), Differ::default());
        let counts = count_lines(&input);
        let differ = diff_anchored(&input);
        let anchored = join_moves(&input, &counts, &differ.hunks);
        mask_reordered_lines(&mut input, &counts, &differ);
        shortest.run_algorithm(Algorithm::Myers, &input, [0, 0]);
        let line_counts = [input.before.len(), input.after.len()];
        Self { anchored, shortest: shortest.hunks, line_counts }
    }

    /// Returns the diff in which a line is unchanged only if both match it alike.
    pub fn compute_common(&self) -> Vec<Hunk> {
        let [anchored, shortest] =
            [&self.anchored, &self.shortest].map(|hunks| list_matches(hunks, self.line_counts));
        let common = (anchored.zip(shortest).enumerate())
            .filter_map(|(old, (new, other))| Some([old, new.filter(|_| new == other)?]));
        let (mut next, mut hunks) = ([0, 0], Vec::new());
        for [old_end, new_end] in common.chain([self.line_counts]) {
            let [old_start, new_start] = std::mem::replace(&mut next, [old_end + 1, new_end + 1]);
            let hunk = Hunk { old: old_start..old_end, new: new_start..new_end };
            hunks.extend((!hunk.old.is_empty() || !hunk.new.is_empty()).then_some(hunk));
        }
        hunks
    }
}

fn intern_lines<'a>(old: &'a [u8], new: &'a [u8]) -> InternedInput<&'a [u8]> {
    InternedInput::new(byte_lines(old), byte_lines(new))
}

fn diff_anchored(input: &InternedInput<&[u8]>) -> Differ {
    let mut differ = Differ::default();
    differ.diff_range(input, [0, 0], 0);
    differ
}

/// Returns for each old line its new index, if it has one. `ends` are the numbers of lines.
fn list_matches(hunks: &[Hunk], ends: [usize; 2]) -> impl Iterator<Item = Option<usize>> {
    let (last, mut start) = (Hunk { old: ends[0]..ends[0], new: ends[1]..ends[1] }, 0);
    hunks.iter().cloned().chain([last]).flat_map(move |Hunk { old, new }| {
        (std::mem::replace(&mut start, new.end)..new.start).map(Some).chain(old.map(|_| None))
    })
}

/// How often each version has a line, up to 255.
type LineCounts = Vec<[u8; 2]>;

fn count_lines<T: Eq + Hash>(input: &InternedInput<T>) -> LineCounts {
    let mut counts = vec![[0_u8; 2]; input.interner.num_tokens() as usize];
    for (side, tokens) in [&input.before, &input.after].into_iter().enumerate() {
        for token in tokens {
            let count = &mut counts[token.0 as usize][side];
            *count = count.saturating_add(1);
        }
    }
    counts
}

/// Returns `hunks` with a single one for each range between unchanged unique lines in which a unique line
/// has moved. The repeated lines around it may have moved too, as the fields of a record do with its id.
fn join_moves<T>(input: &InternedInput<T>, counts: &LineCounts, hunks: &[Hunk]) -> Vec<Hunk> {
    let is_unique = |token: &Token| counts[token.0 as usize] == [1, 1];
    let has_no_anchor = |left: &Hunk, right: &Hunk| {
        !input.before[left.old.end..right.old.start].iter().any(is_unique)
    };
    // For each line, the last range whose old lines have it.
    let (mut range_indexes, mut joined) = (vec![u32::MAX; counts.len()], Vec::new());
    for (index, hunks) in (0..).zip(hunks.chunk_by(has_no_anchor)) {
        let (first, last) = (&hunks[0], &hunks[hunks.len() - 1]);
        for token in &input.before[first.old.start..last.old.end] {
            range_indexes[token.0 as usize] = index;
        }
        let is_moved = |token: &Token| is_unique(token) && range_indexes[token.0 as usize] == index;
        if !input.after[first.new.start..last.new.end].iter().any(is_moved) {
            joined.extend_from_slice(hunks);
            continue;
        }
        let is_repeated = |token: &&Token| !is_unique(token);
        let before = input.before[..first.old.start].iter().rev().take_while(is_repeated).count();
        let after = input.before[last.old.end..].iter().take_while(is_repeated).count();
        joined.push(Hunk {
            old: first.old.start - before..last.old.end + after,
            new: first.new.start - before..last.new.end + after,
        });
    }
    joined
}

/// Makes the lines that `differ` has found reordered match nothing. The Myers diff is slowest on those, and
/// discards a line that only one version has.
fn mask_reordered_lines(input: &mut InternedInput<&[u8]>, counts: &LineCounts, differ: &Differ) {
    // No line has these bytes.
    let [old_mask, new_mask] = [&b"\nold"[..], b"\nnew"].map(|line| input.interner.intern(line));
    let indexes = differ.hunks.iter().flat_map(|hunk| hunk.new.clone());
    let moved = Vec::from_iter(indexes.filter(|&i| counts[input.after[i].0 as usize] == [1, 1]));
    if moved.len() > REORDER_COUNT_MAX {
        moved.into_iter().for_each(|index| input.after[index] = new_mask);
    }
    for hunk in differ.rewrites.iter().flat_map(|range| &differ.hunks[range.clone()]) {
        input.before[hunk.old.clone()].fill(old_mask);
        input.after[hunk.new.clone()].fill(new_mask);
    }
}

/// Returns the old and the new index of the most unique lines that have one order in both versions.
fn find_anchors<T>(input: &InternedInput<T>, counts: &LineCounts) -> Vec<[usize; 2]> {
    let mut new_indexes = vec![0; counts.len()];
    (0_u32..).zip(&input.after).for_each(|(index, token)| new_indexes[token.0 as usize] = index);
    let unique_lines =
        (0_u32..).zip(&input.before).filter(|(_, token)| counts[token.0 as usize] == [1, 1]);
    // Each line's indexes and its predecessor in `lines`; and the last line of the best sequence of
    // each length.
    let (mut lines, mut ends) = (Vec::<([u32; 2], Option<u32>)>::new(), Vec::<(u32, u32)>::new());
    for (old_index, token) in unique_lines {
        let new_index = new_indexes[token.0 as usize];
        let length = match ends.last() {
            Some(&(last_index, _)) if last_index < new_index => ends.len(),
            _ => ends.partition_point(|&(end_index, _)| end_index < new_index),
        };
        let end = (new_index, lines.len() as u32);
        lines.push(([old_index, new_index], length.checked_sub(1).map(|length| ends[length].1)));
        match ends.get_mut(length) {
            Some(slot) => *slot = end,
            None => ends.push(end),
        }
    }
    let sequence = std::iter::successors(ends.last().map(|end| end.1), |&i| lines[i as usize].1);
    let mut anchors = Vec::from_iter(sequence.map(|i| lines[i as usize].0.map(|i| i as usize)));
    anchors.reverse();
    anchors
}

#[derive(Default)]
struct Differ {
    hunks: Vec<Hunk>,
    /// The indexes in `hunks` of each Myers diff that has more than `REORDER_COUNT_MAX`.
    rewrites: Vec<Range<usize>>,
}

impl Differ {
    fn add_hunk(&mut self, starts: [usize; 2], old: Range<usize>, new: Range<usize>) {
        let shift_range = |range: Range<usize>, start| range.start + start..range.end + start;
        self.hunks
            .push(Hunk { old: shift_range(old, starts[0]), new: shift_range(new, starts[1]) });
    }

    /// Adds the hunks of `input`, whose first lines have the indexes `starts` in the whole texts.
    fn diff_range<T: Eq + Hash>(
        &mut self,
        input: &InternedInput<T>,
        starts: [usize; 2],
        depth: usize,
    ) {
        let ends = [input.before.len(), input.after.len()];
        if ends[0] + ends[1] <= HISTOGRAM_LINES_MAX {
            return self.run_algorithm(Algorithm::Histogram, input, starts);
        }
        let counts = count_lines(input);
        let anchors = find_anchors(input, &counts);
        if anchors.is_empty() || depth == SPLIT_DEPTH_MAX {
            let first_index = self.hunks.len();
            self.run_algorithm(Algorithm::Myers, input, starts);
            let indexes = first_index..self.hunks.len();
            return self.rewrites.extend((indexes.len() > REORDER_COUNT_MAX).then_some(indexes));
        }
        let (mut next, mut part) = ([0, 0], InternedInput::<u32>::default());
        for [old_end, new_end] in anchors.into_iter().chain([ends]) {
            let [old_start, new_start] = std::mem::replace(&mut next, [old_end + 1, new_end + 1]);
            let (old, new) = (&input.before[old_start..old_end], &input.after[new_start..new_end]);
            let is_unmatched =
                |tokens: &[Token]| tokens.iter().all(|token| counts[token.0 as usize].contains(&0));
            if old == new {
                continue;
            } else if is_unmatched(old) || is_unmatched(new) {
                self.add_hunk(starts, old_start..old_end, new_start..new_end);
                continue;
            }
            // The cost of a diff grows with the number of interned lines.
            part.interner = gix_imara_diff::Interner::new(old.len() + new.len());
            part.update_before(old.iter().map(|token| token.0));
            part.update_after(new.iter().map(|token| token.0));
            self.diff_range(&part, [starts[0] + old_start, starts[1] + new_start], depth + 1);
        }
    }

    fn run_algorithm<T>(
        &mut self,
        algorithm: Algorithm,
        input: &InternedInput<T>,
        starts: [usize; 2],
    ) {
        let mut diff = Diff::compute(algorithm, input);
        diff.postprocess_no_heuristic(input);
        let convert_range = |range: Range<u32>| range.start as usize..range.end as usize;
        for hunk in diff.hunks() {
            self.add_hunk(starts, convert_range(hunk.before), convert_range(hunk.after));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;

    fn join_lines(values: &[u32]) -> Vec<u8> {
        values.iter().flat_map(|value| format!("{value}\n").into_bytes()).collect()
    }

    #[test]
    fn hunks_turn_the_old_text_into_the_new() {
        for seed in 0..120 {
            let mut random = StdRng::seed_from_u64(seed);
            let line_count = [30, 3000][seed as usize % 2];
            let value_count = [3, 1000, 1 << 30][seed as usize % 3];
            let old = Vec::from_iter((0..line_count).map(|_| random.random_range(0..value_count)));
            let mut new = old.clone();
            for _ in 0..random.random_range(1..line_count / 3) {
                let index = random.random_range(0..new.len() - 2);
                match random.random_range(0..3) {
                    0 => new.insert(index, random.random_range(0..value_count)),
                    1 => _ = new.remove(index),
                    _ => new.swap(0, index),
                }
            }
            let alignments = Alignments::compute(&join_lines(&old), &join_lines(&new));
            for hunks in [alignments.compute_common(), alignments.anchored, alignments.shortest] {
                assert!(hunks.windows(2).all(|pair| pair[0].old.end < pair[1].old.start));
                let mut patched = old.clone();
                for hunk in hunks.into_iter().rev() {
                    patched.splice(hunk.old, new[hunk.new].iter().copied());
                }
                assert_eq!(patched, new, "seed={seed}");
            }
        }
    }

    /// Either diff of the library alone would exceed the timeout of a test.
    #[test]
    fn a_change_of_every_other_line_of_a_long_text_is_aligned() {
        let old = Vec::from_iter(0..600_000);
        let new = Vec::from_iter(old.iter().map(|value| value + value % 2 * 1_000_000));
        let hunks = Alignments::compute(&join_lines(&old), &join_lines(&new)).compute_common();
        let lines = (1..600_000).step_by(2).map(|index| index..index + 1);
        assert!(hunks.into_iter().eq(lines.map(|old| Hunk { new: old.clone(), old })));
    }

    #[test]
    fn a_reordered_text_is_not_aligned_twice() {
        let mut random = StdRng::seed_from_u64(0);
        let unique = Vec::from_iter(0..20_000);
        let repeated = Vec::from_iter((0..20_000).map(|_| random.random_range(0..20)));
        for old in [unique, repeated] {
            let mut new = old.clone();
            new.shuffle(&mut random);
            let [old, new] = [old, new].map(|values| join_lines(&values));
            let mut input = intern_lines(&old, &new);
            let (counts, differ) = (count_lines(&input), diff_anchored(&input));
            mask_reordered_lines(&mut input, &counts, &differ);
            let counts = count_lines(&input);
            let [old, new] = [input.before, input.after].map(|mut tokens| {
                tokens.retain(|token| !counts[token.0 as usize].contains(&0));
                tokens
            });
            assert_eq!(old, new);
        }
    }

    #[test]
    fn the_lines_that_a_unique_line_has_passed_are_changed_for_a_merge() {
        let [old, new] = [10, 20].map(|index| {
            join_lines(&Vec::from_iter((0..100).map(|other| u32::from(other == index))))
        });
        let hunks = Alignments::compute(&old, &new).compute_common();
        assert!(
            (10..=20).all(|index| hunks.iter().any(|hunk| hunk.old.contains(&index))),
            "{hunks:?}"
        );
    }
}
