//! The token form of a content for the pieces that a scan has found.

use super::layout::{Layout, LayoutWriter, Location, Space};
use super::link::write_token_delta;
use super::memory::Reservation;
use super::scan::{Scan, ScannedPiece};
use crate::chain::Chain;
use crate::edit::{Edit, LongCopy};
use crate::encode::{EncodeOptions, EncodeSummary};
use crate::error::Result;
use crate::matcher::Effort;
use crate::source::{ReadAt, check_range};
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

pub struct TokenForm {
    pub(super) layout: Arc<Layout>,
    tokens: Arc<Tokens>,
}

struct Tokens {
    content: Arc<dyn ReadAt>,
    layout: Arc<Layout>,
    /// The tokens of each piece, if they were kept.
    pieces: Vec<Option<Vec<u8>>>,
    /// Converts the other pieces.
    view: Chain,
}

impl TokenForm {
    /// Finds all streams of `content`. The result depends only on its bytes.
    pub fn scan(content: Arc<dyn ReadAt>) -> Result<Self> {
        let (mut scan, ranges) =
            (Scan::new(&content), [Range { start: 0, end: content.get_length() }]);
        let _memory = Reservation::new(scan.estimate_memory_bytes(&ranges));
        scan.scan_ranges(&ranges)?;
        Self::new(content.clone(), scan.pieces)
    }

    pub(super) fn new(content: Arc<dyn ReadAt>, mut pieces: Vec<ScannedPiece>) -> Result<Self> {
        let mut writer = LayoutWriter::new(content.get_length());
        pieces.sort_by_key(|next| next.piece.offset);
        pieces.retain(|next| writer.push_piece(&next.piece, next.token_length));
        let (layout, pieces) =
            (writer.finish()?, pieces.into_iter().map(|next| next.tokens).collect());
        let layouts = [Some(layout.clone()), None];
        let view = Chain::assemble(Vec::new(), Some(content.clone()), layouts, Arc::default())?;
        Ok(Self {
            layout: layout.clone(),
            tokens: Arc::new(Tokens { content, layout, pieces, view }),
        })
    }

    /// Returns the number of bytes of the content that are in pieces.
    pub fn count_stream_bytes(&self) -> Result<u64> {
        Ok(self.layout.load_table()?.count_stream_bytes())
    }

    pub fn get_tokens(&self) -> &dyn ReadAt {
        &self.tokens
    }

    /// Returns a view of the content that restores it from the tokens.
    pub fn restore_content(&self) -> Result<Chain> {
        let layouts = [None, Some(self.layout.clone())];
        Chain::assemble(Vec::new(), Some(self.tokens.clone()), layouts, Arc::default())
    }
}

impl ReadAt for Tokens {
    fn get_length(&self) -> u64 {
        self.view.get_target_size()
    }

    fn read_exact_at(&self, mut buffer: &mut [u8], mut position: u64) -> std::io::Result<()> {
        check_range(self.get_length(), position, buffer.len())?;
        let (table, mut hint) = (self.layout.load_table()?, 0);
        while !buffer.is_empty() {
            let (location, length) = table.locate_offset(Space::Tokens, position, &mut hint);
            let part;
            (part, buffer) = buffer.split_at_mut(length.min(buffer.len() as u64) as usize);
            match location {
                Location::Gap { offset } => self.content.read_exact_at(part, offset)?,
                Location::Piece { index, offset } => match &self.pieces[index] {
                    Some(tokens) => tokens.read_exact_at(part, offset)?,
                    None => self.view.read_exact_at(part, position)?,
                },
            }
            position += part.len() as u64;
        }
        Ok(())
    }

    fn find_slice(&self, position: u64) -> Option<(u64, &[u8])> {
        match self.layout.load_table().ok()?.locate_offset(Space::Tokens, position, &mut 0).0 {
            Location::Piece { index, offset } => {
                Some((position - offset, self.pieces[index].as_deref()?))
            }
            Location::Gap { .. } => None,
        }
    }

    fn has_cheap_reads(&self) -> bool {
        self.content.has_cheap_reads() && self.pieces.iter().all(Option::is_some)
    }
}

/// Writes a token delta. The summary counts copied token bytes.
pub fn encode_token_delta(
    base: &TokenForm,
    target: &TokenForm,
    options: &EncodeOptions,
    output: &mut dyn Write,
) -> Result<EncodeSummary> {
    encode_with_copies(base, target, &[], options, output)
}

/// Like `encode_token_delta`, with `copies` between the bytes of the two contents.
pub(super) fn encode_with_copies(
    base: &TokenForm,
    target: &TokenForm,
    copies: &[LongCopy],
    options: &EncodeOptions,
    output: &mut dyn Write,
) -> Result<EncodeSummary> {
    let (base_table, target_table) = (base.layout.load_table()?, target.layout.load_table()?);
    let (mut token_copies, mut base_hint, mut target_hint) = (Vec::new(), 0, 0);
    for copy in copies {
        let mut skipped = 0;
        while skipped < copy.length {
            let (base_location, base_length) =
                base_table.locate_offset(Space::Bytes, copy.base_offset + skipped, &mut base_hint);
            let (target_location, target_length) = target_table.locate_offset(
                Space::Bytes,
                copy.target_offset + skipped,
                &mut target_hint,
            );
            let length = (copy.length - skipped).min(base_length).min(target_length);
            if let (
                Location::Gap { offset: base_offset },
                Location::Gap { offset: target_offset },
            ) = (base_location, target_location)
            {
                token_copies.push(LongCopy { target_offset, base_offset, length });
            }
            skipped += length;
        }
    }
    write_token_delta([&base.layout.bytes, &target.layout.bytes], options, output, |output| {
        Edit::new(&base.tokens, &target.tokens, token_copies).encode_delta(
            Effort::Tokens,
            options,
            output,
        )
    })
}
