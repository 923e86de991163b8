//! Folds of only the instructions of a chain, which read no literal and convert no piece.

use crate::chain::Chain;
use crate::error::Result;
use crate::fold::{Fragment, create_fragments, group_by_window, map_fragments, push_fragment};
use crate::instruction::ExtentKind;
use crate::ranges::get_length;
use crate::token::{Frontier, PieceFragment, Space};
use crate::window::{WINDOW_BYTES, count_windows, get_window_range};
use deltastore_scheduler::map_small_in_order;
use std::collections::BTreeSet;
use std::ops::Range;

const ESTIMATED_BYTES_PER_MATCH: f64 = 3.5;
const ESTIMATED_BYTES_PER_WINDOW: f64 = 20.0;
/// A trace of the work also follows gaps up to this length, so that its fragments stay few at any
/// depth. That can only raise its count.
const MERGED_GAP_BYTES_MAX: u64 = 1 << 10;

/// What a window of the target takes from the base.
pub(crate) struct WindowTrace {
    pub offset: u64,
    pub base_fragments: Vec<Fragment>,
    /// For each boundary, the fragments that it restores.
    pub restored: Vec<Vec<PieceFragment>>,
}

impl Chain {
    /// Passes the trace of each window to `consume`, in order.
    pub(crate) fn trace_windows(
        &self,
        consume: impl FnMut(WindowTrace) -> Result<()>,
    ) -> Result<()> {
        let trace_window = |window_index| {
            let (offset, mut frontier) = self.create_frontier(window_index);
            let mut restored = Vec::new();
            for index in 0..=self.links.len() {
                frontier.leave_upper_link(index)?;
                restored.push(frontier.enter_lower_link(index)?);
                if index < self.links.len() {
                    self.trace_link(index, &mut frontier.fragments)?;
                }
            }
            Ok(WindowTrace { offset, base_fragments: frontier.fragments, restored })
        };
        map_small_in_order(count_windows(self.get_target_size()), trace_window, consume)
    }

    fn create_frontier(&self, window_index: usize) -> (u64, Frontier<'_>) {
        let range = get_window_range(self.get_target_size(), window_index);
        let fragments = create_fragments(range.start, (range.end - range.start) as usize);
        (range.start, Frontier::new(self, fragments))
    }

    /// Maps `fragments` to the base of a link. Returns the share of its stored frames that they use.
    fn trace_link(&self, link_index: usize, fragments: &mut Vec<Fragment>) -> Result<f64> {
        let mut stream_bytes = 0.0;
        for group in group_by_window(&mut std::mem::take(fragments)) {
            let window = self
                .get_window(link_index, group[0].get_window_index())
                .map_err(|error| error.attribute_to_link(link_index))?;
            let (mut literal_bytes, mut difference_bytes) = (0, 0);
            map_fragments(&window, group, fragments, |kind, fragment| {
                match kind {
                    ExtentKind::Literal => literal_bytes += u64::from(fragment.length),
                    _ => difference_bytes += u64::from(fragment.length),
                }
                Ok(())
            })?;
            stream_bytes += literal_bytes as f64 * window.literals.get_compression_ratio()
                + difference_bytes as f64 * window.differences.get_compression_ratio();
        }
        Ok(stream_bytes)
    }

    /// Counts toward the work limit what a read would decode and convert if no window of the target
    /// found anything in a cache. Unlike that of a real read, the count does not depend on timing.
    pub fn trace_read_work(&self) -> Result<()> {
        let trace_window = |window_index| {
            let (_, mut frontier) = self.create_frontier(window_index);
            for index in 0..self.links.len() {
                let tokenized = frontier.leave_upper_link(index)?;
                self.push_piece_inputs(index, Space::Bytes, tokenized, &mut frontier.fragments)?;
                let restored = frontier.enter_lower_link(index)?;
                self.push_piece_inputs(index, Space::Tokens, restored, &mut frontier.fragments)?;
                self.trace_link_work(index, &mut frontier.fragments)?;
            }
            Ok(())
        };
        map_small_in_order(count_windows(self.get_target_size()), trace_window, Ok)
    }

    /// Appends the range in `input_space` of each piece of `converted`, and counts its conversion.
    fn push_piece_inputs(
        &self,
        index: usize,
        input_space: Space,
        converted: Vec<PieceFragment>,
        fragments: &mut Vec<Fragment>,
    ) -> Result<()> {
        for piece_index in BTreeSet::from_iter(converted.iter().map(|next| next.piece_index)) {
            let layout = self.boundaries[index].get_layout(input_space.get_other());
            let entry = &layout.load_table()?.entries[piece_index];
            self.record_work(entry.get_length(Space::Bytes) + entry.get_length(Space::Tokens))?;
            push_range(fragments, entry.get_range(input_space));
        }
        Ok(())
    }

    fn trace_link_work(&self, link_index: usize, fragments: &mut Vec<Fragment>) -> Result<()> {
        for group in group_by_window(&mut std::mem::take(fragments)) {
            let window = self.get_window(link_index, group[0].get_window_index())?;
            let streams = [&window.literals, &window.differences];
            let mut unit_bytes = streams.map(|stream| vec![0; stream.units.len()]);
            map_fragments(&window, group, fragments, |kind, fragment| {
                let index = usize::from(kind != ExtentKind::Literal);
                let (stream, first) = (streams[index], fragment.offset as usize);
                let units = stream.units.iter().zip(&mut unit_bytes[index]);
                for (unit, length) in units.skip(stream.find_unit(first)) {
                    if unit.plain.start as u64 >= fragment.get_end() {
                        break;
                    }
                    *length = unit.plain.len();
                }
                Ok(())
            })?;
            self.record_work(unit_bytes.iter().flatten().sum())?;
        }
        merge_fragments(fragments);
        fragments.sort_unstable_by_key(|fragment| fragment.offset);
        merge_fragments(fragments);
        Ok(())
    }

    /// Returns, at index `i`, the estimated size of `links[0..=i]` composed into one encoding.
    /// Reads instructions only.
    pub fn estimate_composed_sizes(&self) -> Result<Vec<u64>> {
        let mut sizes = vec![0; self.links.len()];
        let estimate_window = |index| self.estimate_window(index);
        map_small_in_order(
            count_windows(self.get_target_size()),
            estimate_window,
            |window_sizes| {
                sizes.iter_mut().zip(window_sizes).for_each(|(total, size)| *total += size);
                Ok(())
            },
        )?;
        if let (Some(size), Some(last)) = (sizes.last_mut(), self.links.last())
            && last.is_snapshot()
            && !self.boundaries.is_empty()
        {
            // A snapshot holds the restored pieces, which compress like those of the last link.
            let ratio = last.get_encoded_size() as f64 / last.get_target_size().max(1) as f64;
            *size = (self.get_target_size() as f64 * ratio) as u64;
        }
        sizes[0] = self.links[0].get_encoded_size();
        Ok(sizes)
    }

    fn estimate_window(&self, window_index: usize) -> Result<Vec<u64>> {
        let (_, mut frontier) = self.create_frontier(window_index);
        let (mut stream_bytes, mut tokenized_count) = (ESTIMATED_BYTES_PER_WINDOW, 0);
        let mut sizes = Vec::with_capacity(self.links.len());
        for link_index in 0..self.links.len() {
            tokenized_count += frontier.leave_upper_link(link_index)?.len();
            for next in frontier.enter_lower_link(link_index)? {
                self.push_token_share(link_index, next, &mut frontier.fragments)?;
            }
            stream_bytes += self.trace_link(link_index, &mut frontier.fragments)?;
            let match_count = tokenized_count + frontier.count_fragments();
            sizes.push((stream_bytes + match_count as f64 * ESTIMATED_BYTES_PER_MATCH) as u64);
        }
        Ok(sizes)
    }

    /// Appends the same share of the tokens of a piece as `restored` has of its bytes.
    fn push_token_share(
        &self,
        link_index: usize,
        restored: PieceFragment,
        fragments: &mut Vec<Fragment>,
    ) -> Result<()> {
        let layout = self.boundaries[link_index].get_layout(Space::Bytes);
        let entry = &layout.load_table()?.entries[restored.piece_index];
        let [start, end] = [restored.fragment.offset, restored.fragment.get_end()].map(|offset| {
            entry.get_range(Space::Tokens).start
                + offset * entry.get_length(Space::Tokens) as u64
                    / entry.get_length(Space::Bytes) as u64
        });
        push_range(fragments, start..end);
        Ok(())
    }
}

/// Replaces successive fragments of one window with their span, if they are near each other.
fn merge_fragments(fragments: &mut Vec<Fragment>) {
    fragments.dedup_by(|next, merged| {
        let span = next.offset.min(merged.offset)..next.get_end().max(merged.get_end());
        let is_near = next.get_window_index() == merged.get_window_index()
            && get_length(&span) <= u64::from(next.length + merged.length) + MERGED_GAP_BYTES_MAX;
        if is_near {
            (merged.offset, merged.length) = (span.start, get_length(&span) as u32);
        }
        is_near
    });
}

/// Appends fragments that have no position in an output.
fn push_range(fragments: &mut Vec<Fragment>, range: Range<u64>) {
    for offset in range.clone().step_by(WINDOW_BYTES) {
        let length = (range.end - offset).min(WINDOW_BYTES as u64) as u32;
        push_fragment(fragments, Fragment { offset, output_offset: 0, length, accumulates: false });
    }
}
