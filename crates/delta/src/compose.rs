//! Composition of consecutive links into one encoding.
//!
//! Token deltas compose like plain ones, once the two layouts are chosen: the target's has the
//! pieces that the links restore, and the base's has those that they tokenize.

use crate::chain::Chain;
use crate::derive::encode_between;
use crate::encode::{EncodeOptions, EncodeSummary, encode_snapshot};
use crate::encoding::{Header, write_encoding};
use crate::error::{DeltaError, Result};
use crate::fold::{Fragment, Reader, create_fragments};
use crate::instruction::{MATCH_BYTES_MIN, push_match};
use crate::ranges::{get_length, intersect_ranges, merge_ranges};
use crate::token::{Layout, LayoutWriter, Origin, PieceFragment, Space, write_token_delta};
use crate::window::{EncodedWindow, WindowContents, get_window_range};
use deltastore_transcode::Piece;
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;

/// A shorter match costs more as an instruction than as literals.
const COMPOSED_MATCH_BYTES_MIN: usize = 6;
/// `compose` encodes the changed ranges again if the bytes of pieces that would become literals exceed
/// the length of the links divided by this.
const LOST_DIVISOR_MAX: u64 = 4;

/// Links as one mapping, between contents or between token forms of those.
pub(crate) struct Composition {
    pub chain: Chain,
    /// Those of the base and of the target.
    pub layouts: Option<[Arc<Layout>; 2]>,
}

/// The pieces of a new layout, with the lengths of their tokens.
type PieceList = Vec<(Piece, usize)>;

impl Chain {
    /// Writes `links[0..link_count]` as one encoding: a delta against the base of the last of
    /// them, or a snapshot if that link is a snapshot. The delta is plain if all of them are.
    pub fn compose(
        &self,
        link_count: usize,
        options: &EncodeOptions,
        output: &mut dyn Write,
    ) -> Result<EncodeSummary> {
        if !(1..=self.links.len()).contains(&link_count) {
            let message = format!("link_count is {link_count}, expected 1 to {}", self.links.len());
            return Err(DeltaError::InvalidInput(message));
        }
        if self.links[link_count - 1].is_snapshot() {
            return encode_snapshot(self, options, output);
        }
        match self.plan_composition(link_count, 0)? {
            Some(composition) => composition.write_delta(options, output),
            None => {
                let base = self.open_suffix(link_count)?;
                let base = Self::assemble(Vec::new(), Some(base), [None, None], self.work.clone())?;
                let whole = [base.open_suffix(0)?, self.open_suffix(0)?];
                encode_between([&base, &self.open_prefix(link_count)?], whole, options, output)
            }
        }
    }

    /// Returns the first `link_count` links as a chain whose base is the rest.
    pub(crate) fn open_prefix(&self, link_count: usize) -> Result<Self> {
        let (links, base) = (self.links[..link_count].to_vec(), self.open_suffix(link_count)?);
        Self::assemble(links, Some(base), [None, None], self.work.clone())
    }

    /// Composes the first `link_count` links. Returns `None` if their layouts do not fit together,
    /// so that the result would be too long even with `allowance_bytes`.
    pub(crate) fn plan_composition(
        &self,
        link_count: usize,
        allowance_bytes: u64,
    ) -> Result<Option<Composition>> {
        let (prefix, mut lost_bytes) = (self.open_prefix(link_count)?, 0);
        let Some([base, target]) = prefix.choose_layouts(&mut lost_bytes)? else {
            return Ok(Some(Composition { chain: prefix, layouts: None }));
        };
        let link_bytes: u64 = prefix.links.iter().map(|link| link.get_encoded_size()).sum();
        if lost_bytes > link_bytes / LOST_DIVISOR_MAX + allowance_bytes {
            return Ok(None);
        }
        let (rest, work) = (self.links[link_count..].to_vec(), || self.work.clone());
        let tokens = Self::assemble(rest, self.base.clone(), [Some(base.clone()), None], work())?;
        let layouts = [Some(target.clone()), Some(base.clone())];
        let chain = Self::assemble(prefix.links, Some(Arc::new(tokens)), layouts, work())?;
        Ok(Some(Composition { chain, layouts: Some([base, target]) }))
    }

    /// Returns the layouts of the base and of the target, unless all links are plain.
    fn choose_layouts(&self, lost_bytes: &mut u64) -> Result<Option<[Arc<Layout>; 2]>> {
        if self.boundaries.is_empty() {
            return Ok(None);
        }
        if let [only] = &self.links[..] {
            let link = only.token_link.as_ref();
            return Ok(link.map(|link| [link.base_layout.clone(), link.target_layout.clone()]));
        }
        let base_pieces = self.list_base_pieces(lost_bytes)?;
        let base = create_layout(self.get_plain_size(self.links.len()), base_pieces, lost_bytes)?;
        let target_pieces = self.list_target_pieces(&base, lost_bytes)?;
        Ok(Some([base, create_layout(self.get_target_size(), target_pieces, lost_bytes)?]))
    }

    /// Returns the pieces of the base that the links tokenize.
    fn list_base_pieces(&self, lost_bytes: &mut u64) -> Result<PieceList> {
        let mut pieces = Vec::new();
        self.visit_origins(|layout, entry, origin| match origin {
            Origin::Tokens { .. } => {}
            Origin::Base { offset } => {
                let piece = Piece { offset, ..layout.get_piece(entry) };
                pieces.push((piece, entry.get_length(Space::Tokens)));
            }
            Origin::Changed => *lost_bytes += entry.get_length(Space::Bytes) as u64,
        })?;
        Ok(pieces)
    }

    /// Returns the pieces that the links restore and that are whole in the target.
    fn list_target_pieces(&self, base: &Layout, lost_bytes: &mut u64) -> Result<PieceList> {
        let hidden_ranges = merge_ranges(base.load_table()?.list_byte_ranges().collect(), 0);
        let get_layout = |index: usize| self.boundaries[index].get_layout(Space::Bytes);
        // The bytes found, by boundary index, piece index and the piece's offset in the target.
        let mut counts = BTreeMap::<(usize, usize, u64), u64>::new();
        self.trace_windows(|trace| {
            for fragment in &trace.base_fragments {
                let hidden = intersect_ranges(fragment.offset..fragment.get_end(), &hidden_ranges);
                *lost_bytes += hidden.map(|range| get_length(&range)).sum::<u64>();
            }
            for (index, restored) in trace.restored.iter().enumerate() {
                for &PieceFragment { piece_index, fragment } in restored {
                    let start = trace.offset + u64::from(fragment.output_offset);
                    let length = u64::from(fragment.length);
                    let Some(offset) =
                        start.checked_sub(fragment.offset).filter(|_| !fragment.accumulates)
                    else {
                        *lost_bytes += length;
                        continue;
                    };
                    *counts.entry((index, piece_index, offset)).or_default() += length;
                    let entry = &get_layout(index).load_table()?.entries[piece_index];
                    if entry.shared_bytes[1].is_some()
                        && fragment.get_end() == entry.get_length(Space::Bytes) as u64
                    {
                        *counts.entry((index, piece_index + 1, start + length - 1)).or_default() +=
                            1;
                    }
                }
            }
            Ok(())
        })?;
        let mut pieces = Vec::new();
        for ((index, piece_index, offset), count) in counts {
            let entry = &get_layout(index).load_table()?.entries[piece_index];
            if count == entry.get_length(Space::Bytes) as u64 {
                let piece = Piece { offset, ..get_layout(index).get_piece(entry) };
                pieces.push((piece, entry.get_length(Space::Tokens)));
            } else {
                *lost_bytes += count;
            }
        }
        Ok(pieces)
    }
}

fn create_layout(size: u64, mut pieces: PieceList, lost_bytes: &mut u64) -> Result<Arc<Layout>> {
    let mut writer = LayoutWriter::new(size);
    pieces.sort_by_key(|(piece, _)| piece.offset);
    pieces.dedup();
    for (piece, token_length) in pieces {
        if !writer.push_piece(&piece, token_length) {
            *lost_bytes += piece.length as u64;
        }
    }
    writer.finish()
}

impl Composition {
    pub fn write_delta(
        &self,
        options: &EncodeOptions,
        output: &mut dyn Write,
    ) -> Result<EncodeSummary> {
        let header = Header::new(false, self.chain.get_target_size());
        let write_plain = |output: &mut dyn Write| {
            write_encoding(header, options, output, |index| {
                self.compose_window(header, index, options)
            })
        };
        match &self.layouts {
            Some([base, target]) => {
                write_token_delta([&base.bytes, &target.bytes], options, output, write_plain)
            }
            None => write_plain(output),
        }
    }

    fn compose_window(
        &self,
        header: Header,
        index: usize,
        options: &EncodeOptions,
    ) -> Result<EncodedWindow> {
        let range = get_window_range(header.target_size, index);
        let (reader, mut bytes) =
            (Reader::new(&self.chain, true, 0), vec![0; get_length(&range) as usize]);
        let mut fragments =
            reader.fold_target(create_fragments(range.start, bytes.len()), &mut bytes)?;
        fragments.sort_by_key(|fragment| fragment.output_offset);
        let mut matches = Vec::new();
        fragments.iter().for_each(|fragment| push_match(&mut matches, fragment.convert_to_match()));
        // A short match becomes literals, for which a base of tokens must convert a piece.
        let length_min =
            if self.layouts.is_some() { MATCH_BYTES_MIN } else { COMPOSED_MATCH_BYTES_MIN };
        let mut short_fragments = Vec::new();
        for next in matches.extract_if(.., |next| next.length < length_min) {
            Fragment::push_match(&mut short_fragments, &next);
        }
        reader.read_base(&mut short_fragments, &mut bytes)?;
        let mut differences = Vec::new();
        for next in matches.iter().filter(|next| next.has_differences) {
            differences.extend_from_slice(&bytes[next.start..next.get_end()]);
        }
        Ok(WindowContents::new(&bytes, matches, differences).serialize(header, index, options))
    }
}
