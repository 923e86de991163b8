//! Tokenizes and restores the pieces that a read needs at a boundary.

use super::boundary::{Frontier, PieceFragment};
use super::layout::{Entry, Layout, Space};
use super::memory::{PIECES, PieceKey};
use crate::chain::Chain;
use crate::error::{DeltaError, Result, ensure_valid};
use crate::fold::{Reader, create_fragments};
use crate::window::WINDOW_BYTES;
use deltastore_scheduler::map_on_workers;
use parking_lot::Mutex;
use std::sync::Arc;

/// Each read of input needs the instructions of a window or two of every link. So the input of
/// pieces is read together, up to this length,
const BATCH_BYTES_MAX: u64 = WINDOW_BYTES as u64;
/// if they are at most this far apart.
const BATCH_GAP_BYTES_MAX: u64 = 1 << 10;
/// A part of a well compressed content can have many times the tokens of the others, and would keep
/// their threads waiting. So more token bytes than this are converted in parallel.
const SERIAL_TOKEN_BYTES_MAX: usize = 3 << 20;
/// The pool also converts more token bytes than this plus a multiple of the output's length, so
/// that the memory of callers follows what they read.
const CALLER_TOKEN_BYTES_MAX: usize = 512 << 10;
const CALLER_TOKEN_FACTOR: usize = 3;
/// What the tables of one block count toward a work limit.
const BLOCK_WORK_BYTES: usize = 8 << 10;

/// A read that leaves at most the length divided by this at either end of a piece includes that end.
const EDGE_DIVISOR: u64 = 64;

/// A delta uses a `TokenCache` if its pieces have the target's size divided by this. The next edit
/// then probably changes the same ones.
const CACHED_SIZE_DIVISOR: u64 = 3;

/// Keeps the tokens of restored pieces, so that a later delta need not tokenize those. A digest
/// identifies the bytes of a piece and how they convert.
pub trait TokenCache: Send + Sync {
    fn insert_tokens(&self, digest: [u8; 32], tokens: &[u8]);

    /// Removes them, since the piece is being replaced.
    fn take_tokens(&self, digest: [u8; 32]) -> Option<Vec<u8>>;
}

impl Chain {
    /// For a chain that makes the base of the next edit.
    pub fn with_token_cache(mut self, cache: impl TokenCache + 'static) -> Result<Self> {
        if let Some(link) = self.links.first().and_then(|link| link.token_link.as_ref())
            && link.target_layout.load_table()?.count_stream_bytes()
                >= self.get_target_size() / CACHED_SIZE_DIVISOR
        {
            self.token_cache = Some(Box::new(cache));
        }
        Ok(self)
    }
}

/// The fragments of one piece.
type Request<'a> = (&'a Entry, &'a [PieceFragment]);

/// The conversions of one layout of a boundary.
#[derive(Clone, Copy)]
struct Converter<'a> {
    reader: Reader<'a>,
    boundary_index: usize,
    layout: &'a Layout,
    output_space: Space,
}

impl Reader<'_> {
    /// Moves `frontier` to the link or the base below a boundary, and writes the fragments that
    /// need a conversion there.
    #[inline]
    pub(crate) fn cross_boundary(
        self,
        index: usize,
        frontier: &mut Frontier,
        output: &mut [u8],
    ) -> Result<()> {
        if self.chain.boundaries.is_empty() {
            return Ok(());
        }
        self.convert_fragments(index, Space::Tokens, frontier.leave_upper_link(index)?, output)?;
        self.convert_fragments(index, Space::Bytes, frontier.enter_lower_link(index)?, output)
    }

    fn convert_fragments(
        self,
        boundary_index: usize,
        output_space: Space,
        fragments: Vec<PieceFragment>,
        output: &mut [u8],
    ) -> Result<()> {
        if fragments.is_empty() {
            return Ok(());
        }
        let layout = self.chain.boundaries[boundary_index].get_layout(output_space);
        Converter { reader: self, boundary_index, layout, output_space }
            .write_fragments(fragments, output)
    }

    /// Fills `output` from `offset` of the content at a boundary.
    fn read_content(self, index: usize, offset: u64, output: &mut [u8]) -> Result<()> {
        let mut frontier = Frontier::new(self.chain, create_fragments(offset, output.len()));
        self.convert_fragments(
            index,
            Space::Bytes,
            frontier.split_content_fragments(index)?,
            output,
        )?;
        self.read_frontier(index, frontier, output)
    }
}

fn write_request(fragments: &[PieceFragment], converted: &[u8], output: &mut [u8]) {
    fragments.iter().for_each(|next| next.fragment.write_from(converted, 0, output));
}

/// Returns whether `fragments` have both ends and most of a piece of `length`. Another read then
/// rarely needs it, so it is not cached, and the next piece reuses its memory.
fn covers_piece(fragments: &[PieceFragment], length: u64) -> bool {
    let (fragments, edge) = (fragments.iter().map(|next| next.fragment), length / EDGE_DIVISOR);
    fragments.clone().any(|next| next.offset <= edge)
        && fragments.clone().rev().any(|next| next.get_end() >= length - edge)
        && fragments.map(|next| u64::from(next.length)).sum::<u64>() > length / 4 * 3
}

impl Converter<'_> {
    fn write_fragments(self, mut fragments: Vec<PieceFragment>, output: &mut [u8]) -> Result<()> {
        let (entries, input_space) =
            (&self.layout.load_table()?.entries, self.output_space.get_other());
        let (mut batches, mut token_bytes) = (Vec::<Vec<Request>>::new(), 0);
        fragments.sort_by_key(|next| next.piece_index);
        for group in fragments.chunk_by(|left, right| left.piece_index == right.piece_index) {
            if let Some(converted) = PIECES.find_value(self.get_cache_key(group)) {
                write_request(group, &converted, output);
                continue;
            }
            let entry = &entries[group[0].piece_index];
            let range = entry.get_range(input_space);
            let is_near = |batch: &&mut Vec<Request>| {
                range.end - batch[0].0.get_range(input_space).start <= BATCH_BYTES_MAX
                    && range.start
                        <= batch[batch.len() - 1].0.get_range(input_space).end + BATCH_GAP_BYTES_MAX
            };
            match batches.last_mut().filter(is_near) {
                Some(batch) => batch.push((entry, group)),
                None => batches.push(vec![(entry, group)]),
            }
            token_bytes += entry.get_length(Space::Tokens);
        }
        let is_expanded = token_bytes > CALLER_TOKEN_BYTES_MAX + CALLER_TOKEN_FACTOR * output.len();
        let output = Mutex::new(output);
        let write_batch = |batch: &Vec<_>| self.write_batch(batch, &output);
        match is_expanded || token_bytes > SERIAL_TOKEN_BYTES_MAX {
            true => map_on_workers(&batches, write_batch).map(drop),
            false => batches.iter().try_for_each(write_batch),
        }
    }

    fn get_cache_key(self, fragments: &[PieceFragment]) -> PieceKey {
        let cache = self.reader.chain.pieces.as_ref().expect("the chain has boundaries");
        (cache.id, self.boundary_index, self.output_space, fragments[0].piece_index)
    }

    fn write_batch(self, mut batch: &[Request], output: &Mutex<&mut [u8]>) -> Result<()> {
        let input_space = self.output_space.get_other();
        // The thread of the next part starts with the last piece of this one.
        if let [rest @ .., (_, fragments)] = batch
            && let Some(converted) = PIECES.find_value(self.get_cache_key(fragments))
        {
            write_request(fragments, &converted, &mut output.lock());
            batch = rest;
        }
        if batch.is_empty() {
            return Ok(());
        }
        let start = batch[0].0.get_range(input_space).start;
        // This read may use the thread pool, which the cache's loader must not.
        let input = self.read_input(start, batch[batch.len() - 1].0.get_range(input_space).end)?;
        for &(entry, fragments) in batch {
            let offset = (entry.get_range(input_space).start - start) as usize;
            let input = &input[offset..][..entry.get_length(input_space)];
            let length = entry.get_length(self.output_space);
            let convert = || self.load_piece(entry, input).map(|converted| (converted, length));
            // With several links, scattered fragments of other reads also need such a piece.
            let is_local = fragments.len() == 1 || self.reader.chain.links.len() == 1;
            let converted = match is_local && covers_piece(fragments, length as u64) {
                true => Arc::new(convert()?.0),
                false => PIECES.get_or_load_once(self.get_cache_key(fragments), convert)?,
            };
            write_request(fragments, &converted, &mut output.lock());
        }
        Ok(())
    }

    fn read_input(self, start: u64, end: u64) -> Result<Vec<u8>> {
        let (index, mut input) = (self.boundary_index, vec![0; (end - start) as usize]);
        for (offset, part) in (start..).step_by(WINDOW_BYTES).zip(input.chunks_mut(WINDOW_BYTES)) {
            match self.output_space {
                Space::Tokens => self.reader.read_content(index, offset, part)?,
                Space::Bytes => self.reader.read_link(index, offset, part)?,
            }
        }
        Ok(input)
    }

    fn load_piece(self, entry: &Entry, input: &[u8]) -> Result<Vec<u8>> {
        let Some(cache) = &self.reader.chain.token_cache else {
            return self.convert_piece(entry, input);
        };
        if self.output_space == Space::Bytes {
            let bytes = self.convert_piece(entry, input)?;
            cache.insert_tokens(self.layout.compute_digest(entry, &bytes), input);
            return Ok(bytes);
        }
        match cache.take_tokens(self.layout.compute_digest(entry, input)) {
            Some(tokens) => self.reader.chain.record_work(tokens.len()).map(|()| tokens),
            None => self.convert_piece(entry, input),
        }
    }

    fn convert_piece(self, entry: &Entry, input: &[u8]) -> Result<Vec<u8>> {
        let (piece, length) = (self.layout.get_piece(entry), entry.get_length(self.output_space));
        let (offset, mut output) = (piece.offset, Vec::with_capacity(length));
        let result = match self.output_space {
            Space::Tokens => piece.tokenize(input, &mut output),
            Space::Bytes => {
                output.resize(length, 0);
                piece.restore(input, &mut output)
            }
        };
        let block_count = result.map_err(|error| {
            DeltaError::corrupt(format!("in the piece at offset {offset}: {error}"))
        })?;
        ensure_valid!(
            output.len() == length,
            "the piece at offset {offset} does not have {length} token bytes"
        );
        let mut edges = entry.shared_bytes.into_iter().zip([output[0], output[length - 1]]);
        ensure_valid!(
            self.output_space == Space::Tokens
                || edges
                    .all(|(expected, actual)| expected.is_none_or(|expected| expected == actual)),
            "the piece at offset {offset} contradicts its neighbor in the byte that they share"
        );
        self.reader.chain.record_work(input.len() + length + BLOCK_WORK_BYTES * block_count)?;
        Ok(output)
    }
}
