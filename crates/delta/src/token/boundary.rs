//! How a fold passes from one link to the next where either is a token delta.
//!
//! The upper link reads a content through its base's layout, and the lower one makes that content
//! through its target's layout. Gaps map between the two directly. A piece that the upper link reads
//! is followed down through the links that copy it whole. If one of those made it from tokens, the
//! fold continues in these, so the piece is neither restored nor tokenized in between.

use super::layout::{Entry, Layout, Location, Space};
use crate::chain::Chain;
use crate::encoding::Encoding;
use crate::error::{DeltaError, Result, ensure_valid};
use crate::fold::{Fragment, push_fragment};
use crate::instruction::ExtentKind;
use crate::window::WINDOW_BYTES;
use deltastore_scheduler::map_in_parallel;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// The tokens that one step of a read restores. They stay in a core's cache.
const STEP_TOKEN_BYTES: usize = 256 << 10;

/// Where a piece of an upper layout comes from.
#[derive(Clone, Copy)]
pub(crate) enum Origin {
    /// Its tokens are at `offset` of what the windows of that link make, or of the base.
    Tokens { link_index: usize, offset: u64 },
    /// Its bytes are at `offset` of the base.
    Base { offset: u64 },
    /// A link has changed its bytes.
    Changed,
}

/// The content above the link, or the base, of the same index.
pub(crate) struct Boundary {
    pub upper: Option<Arc<Layout>>,
    pub lower: Option<Arc<Layout>>,
    /// Whether the two layouts are equal.
    pub is_transparent: bool,
    /// For each piece of `upper`.
    origins: OnceLock<Vec<OnceLock<Origin>>>,
}

impl Boundary {
    /// Returns the boundaries of a chain; see `Chain::assemble`.
    pub fn create_all(
        links: &[Arc<Encoding>],
        base_size: u64,
        [top, bottom]: [Option<Arc<Layout>>; 2],
    ) -> Result<Vec<Self>> {
        if top.is_none() && bottom.is_none() && !links.iter().any(|link| link.is_token_delta()) {
            return Ok(Vec::new());
        }
        let token_links = links.iter().map(|link| link.token_link.as_ref());
        let uppers = token_links.clone().map(|link| link.map(|link| link.base_layout.clone()));
        let lowers = token_links.map(|link| link.map(|link| link.target_layout.clone()));
        let base_size = bottom.as_ref().map_or(base_size, |layout| layout.size);
        let sizes = links.iter().map(|link| link.get_target_size()).chain([base_size]);
        let layouts = [top].into_iter().chain(uppers).zip(lowers.chain([bottom]));
        let create_boundary = |(index, ((upper, lower), size))| {
            Self::new(upper, lower, size)
                .map_err(|error| error.attribute_to_link(usize::saturating_sub(index, 1)))
        };
        layouts.zip(sizes).enumerate().map(create_boundary).collect()
    }

    /// Returns the layout of the pieces that are converted to `space` here.
    pub fn get_layout(&self, space: Space) -> &Layout {
        let layout = if space == Space::Tokens { &self.upper } else { &self.lower };
        layout.as_ref().expect("a fragment of a piece comes from a layout")
    }

    fn new(upper: Option<Arc<Layout>>, lower: Option<Arc<Layout>>, size: u64) -> Result<Self> {
        let expected = upper.as_ref().map_or(size, |layout| layout.size);
        ensure_valid!(expected == size, "a layout needs {expected} bytes, but has {size}");
        let is_transparent = upper.as_ref().map(|layout| &layout.bytes)
            == lower.as_ref().map(|layout| &layout.bytes);
        Ok(Self { upper, lower, is_transparent, origins: OnceLock::new() })
    }
}

/// A fragment of a piece, whose offset counts from the start of that piece.
#[derive(Clone, Copy)]
pub(crate) struct PieceFragment {
    pub piece_index: usize,
    pub fragment: Fragment,
}

/// The fragments of one read that no link has resolved yet.
pub(crate) struct Frontier<'a> {
    chain: &'a Chain,
    /// Those of the next link.
    pub fragments: Vec<Fragment>,
    /// Those of the tokens of later links, by link index.
    deferred: Vec<Vec<Fragment>>,
}

impl<'a> Frontier<'a> {
    pub fn new(chain: &'a Chain, fragments: Vec<Fragment>) -> Self {
        Self { chain, fragments, deferred: vec![Vec::new(); chain.boundaries.len()] }
    }

    pub fn count_fragments(&self) -> usize {
        self.fragments.len() + self.deferred.iter().map(Vec::len).sum::<usize>()
    }

    /// Moves the fragments into the content at a boundary. Returns those that are tokens of pieces
    /// of the upper layout that no later link has as tokens.
    pub fn leave_upper_link(&mut self, index: usize) -> Result<Vec<PieceFragment>> {
        let (chain, mut remaining) = (self.chain, Vec::new());
        let Some(Boundary { upper: Some(layout), is_transparent: false, .. }) =
            chain.boundaries.get(index)
        else {
            return Ok(remaining);
        };
        let (deferred, mut last) = (&mut self.deferred, (usize::MAX, Origin::Changed));
        split_fragments(layout, Space::Tokens, &mut self.fragments, |next| {
            if last.0 != next.piece_index {
                last = (next.piece_index, chain.find_origin(index, next.piece_index)?);
            }
            match last.1 {
                Origin::Tokens { link_index, offset } => {
                    let offset = offset + next.fragment.offset;
                    push_fragment(&mut deferred[link_index], Fragment { offset, ..next.fragment });
                }
                _ => remaining.push(next),
            }
            Ok(())
        })?;
        Ok(remaining)
    }

    /// Moves the fragments on from that content. Returns those that are bytes of pieces of the lower
    /// layout.
    pub fn enter_lower_link(&mut self, index: usize) -> Result<Vec<PieceFragment>> {
        let Some(boundary) = self.chain.boundaries.get(index) else { return Ok(Vec::new()) };
        let remaining = match boundary.is_transparent {
            true => Vec::new(),
            false => self.split_content_fragments(index)?,
        };
        self.fragments.append(&mut self.deferred[index]);
        Ok(remaining)
    }

    /// Like `enter_lower_link`, for fragments that start in the content.
    pub fn split_content_fragments(&mut self, index: usize) -> Result<Vec<PieceFragment>> {
        let mut remaining = Vec::new();
        if let Some(layout) = self.chain.load_lower_layout(index)? {
            split_fragments(layout, Space::Bytes, &mut self.fragments, |next| {
                remaining.push(next);
                Ok(())
            })?;
        }
        Ok(remaining)
    }
}

/// Maps the parts of `fragments` that are in gaps to the other space, and passes the rest to `visit`.
fn split_fragments(
    layout: &Layout,
    space: Space,
    fragments: &mut Vec<Fragment>,
    mut visit: impl FnMut(PieceFragment) -> Result<()>,
) -> Result<()> {
    let (table, mut hint) = (layout.load_table()?, 0);
    for mut rest in std::mem::take(fragments) {
        while rest.length > 0 {
            let (location, length) = table.locate_offset(space, rest.offset, &mut hint);
            let part = rest.take_prefix(length.min(rest.length.into()) as u32);
            match location {
                Location::Gap { offset } => push_fragment(fragments, Fragment { offset, ..part }),
                Location::Piece { index, offset } => {
                    visit(PieceFragment {
                        piece_index: index,
                        fragment: Fragment { offset, ..part },
                    })?;
                }
            }
        }
    }
    Ok(())
}

impl Chain {
    /// Returns the lower layout of a boundary, after checking it against its link.
    pub(crate) fn load_lower_layout(&self, index: usize) -> Result<Option<&Layout>> {
        let Some(layout) = &self.boundaries[index].lower else { return Ok(None) };
        let table = layout.load_table().map_err(|error| error.attribute_to_link(index))?;
        let (expected, actual) = (table.token_size, self.get_plain_size(index));
        if expected != actual {
            let reason = format!("a layout needs {expected} token bytes, but has {actual}");
            return Err(DeltaError::corrupt(reason).attribute_to_link(index));
        }
        Ok(Some(layout))
    }

    /// Cuts `range` of the target at the ends of pieces of the first link.
    pub(crate) fn list_step_ranges(&self, mut range: Range<u64>) -> Result<Vec<Range<u64>>> {
        let (None, Some(layout)) = (&self.boundaries[0].upper, &self.boundaries[0].lower) else {
            return Ok(vec![range]);
        };
        let get_end = |entry: &Entry| entry.get_range(Space::Bytes).end;
        let entries = &layout.load_table()?.entries;
        let entries = &entries[entries.partition_point(|entry| get_end(entry) <= range.start)..];
        let (mut ranges, mut token_bytes) = (Vec::new(), 0);
        for entry in entries.iter().take_while(|entry| get_end(entry) < range.end) {
            token_bytes += entry.get_length(Space::Tokens);
            if token_bytes >= STEP_TOKEN_BYTES {
                ranges.push(range.start..get_end(entry));
                (range.start, token_bytes) = (get_end(entry), 0);
            }
        }
        ranges.push(range);
        Ok(ranges)
    }

    /// Returns the bytes of the pieces that a read of everything may have to tokenize. Each stream
    /// counts once, unless the layouts of two links cut it differently or a plain link changes it.
    pub fn count_tokenized_bytes(&self) -> Result<u64> {
        let count_at_boundary = |index| -> Result<u64> {
            let mut byte_count = 0;
            self.visit_boundary_origins(index, &mut |_, entry, origin| {
                if !matches!(origin, Origin::Tokens { .. }) {
                    byte_count += entry.get_length(Space::Bytes) as u64;
                }
            })?;
            Ok(byte_count)
        };
        Ok(map_in_parallel(0..self.boundaries.len(), count_at_boundary)?.into_iter().sum())
    }

    /// Visits each piece of each upper layout that differs from the lower one.
    pub(crate) fn visit_origins(
        &self,
        mut visit: impl FnMut(&Layout, &Entry, Origin),
    ) -> Result<()> {
        (0..self.boundaries.len())
            .try_for_each(|index| self.visit_boundary_origins(index, &mut visit))
    }

    fn visit_boundary_origins(
        &self,
        index: usize,
        visit: &mut impl FnMut(&Layout, &Entry, Origin),
    ) -> Result<()> {
        let boundary = &self.boundaries[index];
        if let Some(layout) = boundary.upper.as_ref().filter(|_| !boundary.is_transparent) {
            for (piece_index, entry) in layout.load_table()?.entries.iter().enumerate() {
                visit(layout, entry, self.find_origin(index, piece_index)?);
            }
        }
        Ok(())
    }

    /// Returns the origin of a piece of the upper layout of a boundary.
    fn find_origin(&self, index: usize, piece_index: usize) -> Result<Origin> {
        let Boundary { upper, origins, .. } = &self.boundaries[index];
        let layout = upper.as_ref().expect("the boundary has an upper layout");
        let piece_count = layout.load_table()?.entries.len();
        let origin = &origins.get_or_init(|| vec![OnceLock::new(); piece_count])[piece_index];
        match origin.get() {
            Some(origin) => Ok(*origin),
            None => {
                let found =
                    self.follow_piece(index, layout, piece_index)?.unwrap_or(Origin::Changed);
                Ok(*origin.get_or_init(|| found))
            }
        }
    }

    fn follow_piece(
        &self,
        first_index: usize,
        layout: &Layout,
        piece_index: usize,
    ) -> Result<Option<Origin>> {
        let entry = &layout.load_table()?.entries[piece_index];
        let (mut offset, length) =
            (entry.get_range(Space::Bytes).start, entry.get_length(Space::Bytes) as u64);
        for link_index in first_index..self.boundaries.len() {
            let mut mapped = Some(offset);
            if let Some(lower) = self.load_lower_layout(link_index)? {
                if let Some(found) = lower.find_equal_piece(offset, layout, entry)? {
                    let offset = found.get_range(Space::Tokens).start;
                    return Ok(Some(Origin::Tokens { link_index, offset }));
                }
                mapped = lower.load_table()?.map_gap_range(Space::Bytes, offset, length);
            }
            if let Some((link, start)) = self.links.get(link_index).zip(mapped) {
                mapped = self
                    .find_copy(link_index, start, length)
                    .map_err(|error| error.attribute_to_link(link_index))?;
                if let Some((link, start)) = link.token_link.as_ref().zip(mapped) {
                    mapped =
                        link.base_layout.load_table()?.map_gap_range(Space::Tokens, start, length);
                }
            }
            let Some(next_offset) = mapped else { return Ok(None) };
            offset = next_offset;
        }
        Ok(Some(Origin::Base { offset }))
    }

    /// Returns the offset from which a link copies a whole range, if it does.
    fn find_copy(&self, link_index: usize, start: u64, length: u64) -> Result<Option<u64>> {
        let (mut offset, mut base_start) = (start, None);
        while offset < start + length {
            let window = self.get_window(link_index, (offset / WINDOW_BYTES as u64) as usize)?;
            let (extents, position) =
                (&window.instructions.extents, (offset % WINDOW_BYTES as u64) as u32);
            let index = extents.partition_point(|extent| extent.end <= position);
            let skipped = position - extents[..index].last().map_or(0, |previous| previous.end);
            let found = (extents[index].get_base_offset() + u64::from(skipped))
                .wrapping_sub(offset - start);
            if extents[index].kind != ExtentKind::Copy || *base_start.get_or_insert(found) != found
            {
                return Ok(None);
            }
            offset += u64::from(extents[index].end - position);
        }
        Ok(base_start)
    }
}
