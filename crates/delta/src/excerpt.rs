//! Matching of only the changed ranges of two contents, each side concatenated into an excerpt.

use crate::error::Result;
use crate::instruction::{MATCH_BYTES_MIN, Match, push_match};
use crate::matcher::Matcher;
use crate::ranges::get_length;
use crate::source::{ReadAt, check_range, read_range};
use crate::window::WindowContents;
use std::io;
use std::ops::Range;

/// Sorted, disjoint ranges of a content, concatenated.
pub(crate) struct Excerpt<'a> {
    source: &'a dyn ReadAt,
    /// Each range of the content, with its position in the excerpt.
    parts: Vec<(Range<u64>, u64)>,
    length: u64,
}

impl<'a> Excerpt<'a> {
    pub fn new(source: &'a dyn ReadAt, ranges: impl IntoIterator<Item = Range<u64>>) -> Self {
        let (mut parts, mut length) = (Vec::new(), 0);
        for range in ranges {
            let position = length;
            length += get_length(&range);
            parts.push((range, position));
        }
        Self { source, parts, length }
    }

    fn find_part(&self, position: u64) -> &(Range<u64>, u64) {
        &self.parts[self.parts.partition_point(|part| part.1 <= position) - 1]
    }

    /// Returns the range of the content from `position` to the end of its part.
    pub fn get_content_range(&self, position: u64) -> Range<u64> {
        let (range, start) = self.find_part(position);
        range.start + position - start..range.end
    }

    /// Returns the first position that is not before `offset` of the content.
    pub fn find_position(&self, offset: u64) -> u64 {
        let next = self.parts.get(self.parts.partition_point(|part| part.0.end <= offset));
        next.map_or(self.length, |(range, position)| position + offset.saturating_sub(range.start))
    }
}

impl ReadAt for Excerpt<'_> {
    fn get_length(&self) -> u64 {
        self.length
    }

    fn read_exact_at(&self, mut buffer: &mut [u8], mut position: u64) -> io::Result<()> {
        check_range(self.length, position, buffer.len())?;
        while !buffer.is_empty() {
            let (range, part) = (self.get_content_range(position), std::mem::take(&mut buffer));
            let (part, rest) =
                part.split_at_mut(get_length(&range).min(part.len() as u64) as usize);
            self.source.read_exact_at(part, range.start)?;
            (position, buffer) = (position + part.len() as u64, rest);
        }
        Ok(())
    }

    fn as_slice(&self) -> Option<&[u8]> {
        match &self.parts[..] {
            [] => Some(&[]),
            [(range, _)] => self.source.as_slice()?.get(range.start as usize..range.end as usize),
            _ => None,
        }
    }

    fn find_slice(&self, position: u64) -> Option<(u64, &[u8])> {
        let (range, part_position) = self.find_part((position < self.length).then_some(position)?);
        let (offset, bytes) = self.source.find_slice(range.start + position - part_position)?;
        let (start, end) = (offset.max(range.start), range.end.min(offset + bytes.len() as u64));
        let bytes = &bytes[(start - offset) as usize..(end - offset) as usize];
        Some((part_position + start - range.start, bytes))
    }

    fn has_cheap_reads(&self) -> bool {
        self.source.has_cheap_reads()
    }
}

/// A window of a target, with the copies that are known and the gaps between them.
pub(crate) struct WindowGaps<'a> {
    pub offset: u64,
    pub copies: Vec<Match>,
    pub gaps: Excerpt<'a>,
}

impl WindowGaps<'_> {
    /// Cuts `rest`, a match between the two excerpts, where it is not contiguous in the contents.
    /// `visit` gets each part as a match between the excerpts and as one between the contents.
    pub fn split_match(
        &self,
        mut rest: Match,
        base: &Excerpt,
        mut visit: impl FnMut(Match, Match),
    ) {
        while rest.length > 0 {
            let target_range = self.gaps.get_content_range(rest.start as u64);
            let base_range = base.get_content_range(rest.base_offset);
            let length_max = get_length(&target_range).min(get_length(&base_range));
            let part = rest.take_prefix(length_max.min(rest.length as u64) as usize);
            let start = (target_range.start - self.offset) as usize;
            visit(part, Match { start, base_offset: base_range.start, ..part });
        }
    }

    /// Completes the window with `matcher`, whose base is `base`. The gaps probably start at
    /// `base_position` there.
    pub fn match_gaps(
        self,
        matcher: &Matcher,
        base: &Excerpt,
        base_position: u64,
    ) -> Result<WindowContents<'static>> {
        let bytes = read_range(&self.gaps, 0..self.gaps.length)?;
        let found = matcher.match_window(&bytes, base_position)?;
        let (mut matches, mut kept_matches) = (self.copies.clone(), Vec::new());
        let (mut differences, mut found_differences) = (Vec::new(), &found.differences[..]);
        for &next in &found.matches {
            self.split_match(next, base, |part, mapped| {
                let length = if part.has_differences { part.length } else { 0 };
                let part_differences;
                (part_differences, found_differences) = found_differences.split_at(length);
                if part.length >= MATCH_BYTES_MIN {
                    differences.extend_from_slice(part_differences);
                    kept_matches.push(part);
                    matches.push(mapped);
                }
            });
        }
        let literals = WindowContents::new(&bytes, kept_matches, Vec::new()).literals;
        matches.sort_by_key(|next| next.start);
        let mut merged = Vec::with_capacity(matches.len());
        matches.into_iter().for_each(|next| push_match(&mut merged, next));
        Ok(WindowContents { matches: merged, literals: literals.into_owned().into(), differences })
    }
}
