//! Folding: maps ranges of a target through the links of a chain, one link at a time.
//!
//! Each link resolves the parts of the pending fragments that are its literals, and turns the rest
//! into fragments of the next link. Byte addition is commutative, so the differences of an add
//! instruction are written first, and deeper links add their bytes to them.

use crate::chain::Chain;
use crate::error::{DeltaError, Result};
use crate::frame::Stream;
use crate::instruction::{Extent, ExtentKind, Match};
use crate::source::read_range;
use crate::token::Frontier;
use crate::window::{WINDOW_BYTES, Window};
use std::ops::Range;
use std::sync::Arc;

/// Fragments of an external base that are at most this far apart are read with one call.
const COALESCED_GAP_BYTES_MAX: u64 = 8 << 10;
/// They pass through a buffer, so they span at most this. A single one is read into the output.
const COALESCED_SPAN_BYTES_MAX: u64 = 128 << 10;

/// A range of the output that comes from `offset` in some source: a content or a stream.
/// A fragment of a content never crosses a window boundary.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fragment {
    pub offset: u64,
    pub output_offset: u32,
    pub length: u32,
    /// Whether the output already holds differences, to which the source bytes are added.
    pub accumulates: bool,
}

impl Fragment {
    pub fn get_end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }

    pub fn get_output_range(&self) -> Range<usize> {
        self.output_offset as usize..(self.output_offset + self.length) as usize
    }

    pub fn get_window_index(&self) -> usize {
        (self.offset / WINDOW_BYTES as u64) as usize
    }

    pub fn convert_to_match(&self) -> Match {
        let copy = Match::new_copy(self.output_offset as usize, self.length as usize, self.offset);
        Match { has_differences: self.accumulates, ..copy }
    }

    /// Appends the base's side of `next`.
    pub fn push_match(fragments: &mut Vec<Self>, next: &Match) {
        let (output_offset, length) = (next.start as u32, next.length as u32);
        let (offset, accumulates) = (next.base_offset, next.has_differences);
        push_fragment(fragments, Self { offset, output_offset, length, accumulates });
    }

    /// Removes the first `length` bytes and returns them as a fragment.
    pub fn take_prefix(&mut self, length: u32) -> Self {
        let prefix = Self { length, ..*self };
        self.offset += u64::from(length);
        self.output_offset += length;
        self.length -= length;
        prefix
    }

    /// Writes this fragment from `bytes`, which starts at `bytes_offset` in the source.
    #[inline]
    pub fn write_from(&self, bytes: &[u8], bytes_offset: u64, output: &mut [u8]) {
        let bytes = &bytes[(self.offset - bytes_offset) as usize..][..self.length as usize];
        let output = &mut output[self.get_output_range()];
        if self.accumulates {
            add_bytes(output, bytes);
        } else {
            output.copy_from_slice(bytes);
        }
    }
}

/// Not inlined, so that the compiler knows that the slices do not overlap and vectorizes the loop.
#[inline(never)]
fn add_bytes(sums: &mut [u8], bytes: &[u8]) {
    for (sum, &byte) in sums.iter_mut().zip(bytes) {
        *sum = sum.wrapping_add(byte);
    }
}

/// Returns the fragments of a range of at most `WINDOW_BYTES` that fills the output.
pub(crate) fn create_fragments(offset: u64, length: usize) -> Vec<Fragment> {
    let mut fragments = Vec::new();
    if length > 0 {
        let fragment =
            Fragment { offset, output_offset: 0, length: length as u32, accumulates: false };
        push_fragment(&mut fragments, fragment);
    }
    fragments
}

/// Appends a fragment of at most `WINDOW_BYTES`, split at a window boundary.
#[inline]
pub(crate) fn push_fragment(fragments: &mut Vec<Fragment>, mut fragment: Fragment) {
    let available = (WINDOW_BYTES as u64 - fragment.offset % WINDOW_BYTES as u64) as u32;
    if fragment.length > available {
        fragments.push(fragment.take_prefix(available));
    }
    fragments.push(fragment);
}

/// Returns the groups of `fragments` that share a window.
pub(crate) fn group_by_window(fragments: &mut [Fragment]) -> impl Iterator<Item = &[Fragment]> {
    fragments.sort_by_key(Fragment::get_window_index);
    fragments.chunk_by(shares_window)
}

fn shares_window(left: &Fragment, right: &Fragment) -> bool {
    left.get_window_index() == right.get_window_index()
}

/// Maps `fragments` of `window` through its instructions. Fragments of the base are appended
/// to `base_fragments`, and those of a stream go to `visit`, with the kind of their instruction.
#[inline]
pub(crate) fn map_fragments(
    window: &Window,
    fragments: &[Fragment],
    base_fragments: &mut Vec<Fragment>,
    mut visit: impl FnMut(ExtentKind, Fragment) -> Result<()>,
) -> Result<()> {
    let extents = &window.instructions.extents[..];
    // About right for a whole window, and bounded for a small range of a dense one.
    base_fragments.reserve(fragments.len() + extents.len().min(256));
    let mut index = 0;
    for &(mut fragment) in fragments {
        let mut position = (fragment.offset % WINDOW_BYTES as u64) as u32;
        index = find_extent(extents, position, index);
        let mut skipped =
            position - index.checked_sub(1).map_or(0, |previous| extents[previous].end);
        loop {
            let extent = &extents[index];
            let mut part = fragment.take_prefix(fragment.length.min(extent.end - position));
            if extent.kind != ExtentKind::Copy {
                visit(
                    extent.kind,
                    Fragment { offset: u64::from(extent.stream_offset + skipped), ..part },
                )?;
            }
            if extent.kind != ExtentKind::Literal {
                part.offset = extent.get_base_offset() + u64::from(skipped);
                part.accumulates |= extent.kind == ExtentKind::Add;
                push_fragment(base_fragments, part);
            }
            if fragment.length == 0 {
                break;
            }
            (position, skipped, index) = (extent.end, 0, index + 1);
        }
    }
    Ok(())
}

/// Returns the index of the extent that contains `position`, which is usually at or just after `hint`.
#[inline(always)]
fn find_extent(extents: &[Extent], position: u32, hint: usize) -> usize {
    const LINEAR_STEPS_MAX: usize = 4;
    if hint == 0 || extents[hint - 1].end <= position {
        let mut nearby = extents[hint..].iter().take(LINEAR_STEPS_MAX);
        if let Some(distance) = nearby.position(|extent| extent.end > position) {
            return hint + distance;
        }
    }
    extents.partition_point(|extent| extent.end <= position)
}

/// Returns the range that `fragments` span.
fn get_span(fragments: &[Fragment]) -> Range<u64> {
    let start = fragments.iter().map(|fragment| fragment.offset).min().unwrap_or(0);
    start..fragments.iter().map(Fragment::get_end).max().unwrap_or(0)
}

/// Removes and returns the first of the sorted `fragments` that are read with one call.
fn take_coalesced<'a>(fragments: &mut &'a [Fragment]) -> Option<&'a [Fragment]> {
    let (first, rest) = fragments.split_first()?;
    let mut end = first.get_end();
    let end_max = end.max(first.offset + COALESCED_SPAN_BYTES_MAX);
    let is_near = |next: &&Fragment| {
        let is_adjacent = next.offset <= end + COALESCED_GAP_BYTES_MAX;
        end = end.max(next.get_end());
        is_adjacent && end <= end_max
    };
    fragments.split_off(..1 + rest.iter().take_while(is_near).count())
}

/// One read of at most `WINDOW_BYTES` from a chain.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub chain: &'a Chain,
    /// Whether partly used frames are kept for later reads.
    uses_cache: bool,
    switch_threshold_bytes: usize,
}

impl<'a> Reader<'a> {
    pub fn new(chain: &'a Chain, uses_cache: bool, switch_threshold_bytes: usize) -> Self {
        Self { chain, uses_cache, switch_threshold_bytes }
    }

    /// Fills `output` from `offset` of the chain's target.
    pub fn read_target(self, offset: u64, output: &mut [u8]) -> Result<()> {
        let mut fragments = self.fold_target(create_fragments(offset, output.len()), output)?;
        self.read_base(&mut fragments, output)
    }

    /// Fills `output` from `offset` of what the windows of a link make, or of the base.
    pub fn read_link(self, link_index: usize, offset: u64, output: &mut [u8]) -> Result<()> {
        let frontier = Frontier::new(self.chain, create_fragments(offset, output.len()));
        self.read_frontier(link_index, frontier, output)
    }

    pub fn read_frontier(
        self,
        link_index: usize,
        frontier: Frontier,
        output: &mut [u8],
    ) -> Result<()> {
        let mut fragments = self.fold_links(link_index, frontier, output)?;
        self.read_base(&mut fragments, output)
    }

    /// Writes what the links give for `fragments` of the target, and returns the rest as fragments
    /// of the base.
    pub fn fold_target(self, fragments: Vec<Fragment>, output: &mut [u8]) -> Result<Vec<Fragment>> {
        let mut frontier = Frontier::new(self.chain, fragments);
        self.cross_boundary(0, &mut frontier, output)?;
        self.fold_links(0, frontier, output)
    }

    fn fold_links(
        self,
        first_link_index: usize,
        mut frontier: Frontier,
        output: &mut [u8],
    ) -> Result<Vec<Fragment>> {
        // Parallel reads start at different windows, so they decode different frames of those that
        // they all need, instead of waiting for the same one.
        let first_window_index = frontier.fragments.first().map_or(0, Fragment::get_window_index);
        let mut base_fragments = Vec::new();
        for link_index in first_link_index..self.chain.links.len() {
            let fragments = &mut frontier.fragments;
            fragments.sort_by_key(|fragment| {
                fragment.get_window_index().wrapping_sub(first_window_index)
            });
            for group in fragments.chunk_by(shares_window) {
                if self.is_fragmented(link_index, group) {
                    self.read_through_buffer(link_index, group, output)?;
                } else {
                    self.fold_window(link_index, group, &mut base_fragments, output)?;
                }
            }
            std::mem::swap(fragments, &mut base_fragments);
            base_fragments.clear();
            self.cross_boundary(link_index + 1, &mut frontier, output)?;
        }
        Ok(frontier.fragments)
    }

    /// Returns whether rebuilding the span of `group` costs less than folding its fragments.
    fn is_fragmented(self, link_index: usize, group: &[Fragment]) -> bool {
        const FRAGMENT_COUNT_MIN: usize = 16;
        let link = self.chain.links[link_index].get_plain();
        if group.len() < FRAGMENT_COUNT_MIN || link.is_snapshot() {
            return false;
        }
        let span = get_span(group);
        let span_bytes = (span.end - span.start) as usize;
        let used_bytes: usize = group.iter().map(|fragment| fragment.length as usize).sum();
        // A span of a multi-window link can lead to several spans in the next link. Limiting its
        // unused bytes keeps the total work from growing exponentially with the depth.
        let is_bounded = link.get_target_size() <= WINDOW_BYTES as u64
            || span_bytes <= used_bytes + used_bytes / 4;
        is_bounded && span_bytes / group.len() < self.switch_threshold_bytes
    }

    fn read_through_buffer(
        self,
        link_index: usize,
        group: &[Fragment],
        output: &mut [u8],
    ) -> Result<()> {
        let span = get_span(group);
        let mut buffer = vec![0; (span.end - span.start) as usize];
        self.chain.record_work(buffer.len())?;
        self.read_link(link_index, span.start, &mut buffer)?;
        group.iter().for_each(|fragment| fragment.write_from(&buffer, span.start, output));
        Ok(())
    }

    /// Writes the literals and differences of `group` and appends the rest to `base_fragments`.
    fn fold_window(
        self,
        link_index: usize,
        group: &[Fragment],
        base_fragments: &mut Vec<Fragment>,
        output: &mut [u8],
    ) -> Result<()> {
        let attribute_error = |error: DeltaError| error.attribute_to_link(link_index);
        let window = self
            .chain
            .get_window(link_index, group[0].get_window_index())
            .map_err(attribute_error)?;
        let mut literals = StreamReader::new(self, link_index, &window.literals);
        let mut differences = StreamReader::new(self, link_index, &window.differences);
        map_fragments(&window, group, base_fragments, |kind, fragment| match kind {
            ExtentKind::Literal => literals.write_fragment(fragment, output),
            _ => differences.write_fragment(fragment, output),
        })
        .map_err(attribute_error)
    }

    pub fn read_base(self, fragments: &mut [Fragment], output: &mut [u8]) -> Result<()> {
        self.copy_from_base(fragments, output)
            .map_err(|error| error.attribute_to_base(self.chain.links.len()))
    }

    fn copy_from_base(self, fragments: &mut [Fragment], output: &mut [u8]) -> Result<()> {
        let Some(base) = &self.chain.base else { return Ok(()) };
        if let Some(bytes) = base.as_slice() {
            fragments.iter().for_each(|fragment| fragment.write_from(bytes, 0, output));
            return Ok(());
        }
        fragments.sort_by_key(|fragment| fragment.offset);
        let mut rest = &*fragments;
        while let Some(group) = take_coalesced(&mut rest) {
            let span = get_span(group);
            self.chain.record_work((span.end - span.start) as usize)?;
            if let [only @ Fragment { accumulates: false, .. }] = group {
                base.read_exact_at(&mut output[only.get_output_range()], only.offset)?;
            } else {
                let bytes = read_range(base, span.clone())?;
                group.iter().for_each(|fragment| fragment.write_from(&bytes, span.start, output));
            }
        }
        Ok(())
    }
}

/// Writes fragments of one stream, and keeps the units that it had to decode into a buffer.
struct StreamReader<'a> {
    reader: Reader<'a>,
    link_index: usize,
    stream: &'a Stream,
    decoded_units: Vec<Option<Arc<Vec<u8>>>>,
    unit_index: usize,
}

impl<'a> StreamReader<'a> {
    fn new(reader: Reader<'a>, link_index: usize, stream: &'a Stream) -> Self {
        Self {
            reader,
            link_index,
            stream,
            decoded_units: vec![None; stream.units.len()],
            unit_index: 0,
        }
    }

    #[inline]
    fn write_fragment(&mut self, mut fragment: Fragment, output: &mut [u8]) -> Result<()> {
        while fragment.length > 0 {
            let offset = fragment.offset as usize;
            if !self.stream.units[self.unit_index].plain.contains(&offset) {
                self.unit_index = self.stream.find_unit(offset);
            }
            let plain = &self.stream.units[self.unit_index].plain;
            match &self.decoded_units[self.unit_index] {
                Some(bytes) => {
                    let part =
                        fragment.take_prefix(fragment.length.min((plain.end - offset) as u32));
                    part.write_from(bytes, plain.start as u64, output);
                }
                None => self.decode_next(&mut fragment, output)?,
            }
        }
        Ok(())
    }

    /// Decodes the current unit: directly into the output if `fragment` covers it, with the raw
    /// units that follow, and otherwise into a buffer.
    fn decode_next(&mut self, fragment: &mut Fragment, output: &mut [u8]) -> Result<()> {
        let Reader { chain, uses_cache, .. } = self.reader;
        let units = &self.stream.units[self.unit_index..];
        let (first, end) = (&units[0], fragment.get_end() as usize);
        if fragment.accumulates
            || fragment.offset != first.plain.start as u64
            || end < first.plain.end
        {
            self.decoded_units[self.unit_index] =
                Some(chain.get_unit(self.link_index, first, uses_cache)?);
            return Ok(());
        }
        let raw_count =
            units.iter().take_while(|unit| !unit.is_compressed() && unit.plain.end <= end).count();
        let units = &units[..raw_count.max(1)];
        let part =
            fragment.take_prefix((units[units.len() - 1].plain.end - first.plain.start) as u32);
        chain.decode_units(self.link_index, units, &mut output[part.get_output_range()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn near_fragments_are_coalesced_up_to_the_span_limit() {
        let long = COALESCED_SPAN_BYTES_MAX;
        let ranges = [(0, 10), (20, 10), (40, long), (50, 10), (long + 50, 10), (2 * long, 10)];
        let fragments = ranges.map(|(offset, length)| Fragment {
            offset,
            output_offset: 0,
            length: length as u32,
            accumulates: false,
        });
        let mut rest = &fragments[..];
        let groups = std::iter::from_fn(|| take_coalesced(&mut rest));
        assert_eq!(Vec::from_iter(groups.map(<[_]>::len)), [2, 2, 1, 1]);
    }
}
