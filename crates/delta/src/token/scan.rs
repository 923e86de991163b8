//! Finds and tokenizes, in parallel, the pieces that overlap some ranges of a content.

use super::probe::estimate_compressed_bytes;
use crate::error::Result;
use crate::excerpt::Excerpt;
use crate::ranges::{get_length, intersect_ranges, invert_ranges, merge_ranges};
use crate::source::{ReadAt, read_range};
use deltastore_scheduler::{map_in_order, map_in_parallel};
use deltastore_transcode::{
    CHUNK_BYTES, CHUNK_TOKEN_BYTES_MAX, Cursor, FoundPiece, Piece, START_LOOKAHEAD_BYTES,
    ScannedChunk, find_restart_point, get_window_range, scan_chunk,
};
use std::ops::Range;

/// The chunks or pieces that are converted ahead.
const PENDING_COUNT_MAX: usize = 12;
/// Nearer ranges are scanned as one region.
const MERGED_DISTANCE_MAX: u64 = 64 << 10;
/// What is scanned after a region to complete its last piece, at a time.
const TAIL_BYTES: u64 = 256 << 10;
/// The first step of the search for the piece that a region starts in.
const FIRST_LOOKBACK_BYTES: u64 = 32 << 10;
/// That search ends after this multiple of the region's length, plus `LOOKBACK_ALLOWANCE_BYTES`.
const LOOKBACK_FACTOR: u64 = 64;
const LOOKBACK_ALLOWANCE_BYTES: u64 = 8 << 20;
/// A shorter range without pieces does not cause a second scan.
const MISSED_BYTES_MIN: u64 = 16 << 10;
/// The tokens that a scan keeps in memory are at most this multiple of the content's size, and
/// `RETAINED_BYTES_MAX`. Later pieces are converted again for each pass over them.
const RETAINED_SIZE_FACTOR: u64 = 8;
const RETAINED_BYTES_MAX: u64 = 128 << 20;
/// Holds the tokens of most Zstandard pieces.
const RESERVED_TOKEN_BYTES: usize = 1 << 20;
/// For the index, and a base that the matcher loads or the windows in flight.
const MATCHING_BYTES_MAX: u64 = 16 << 20;

pub(super) struct ScannedPiece {
    pub piece: Piece,
    pub token_length: usize,
    pub tokens: Option<Vec<u8>>,
}

/// A range that is scanned from one cursor.
struct Region {
    start: Cursor,
    end: u64,
}

pub(super) struct Scan<'a> {
    content: &'a dyn ReadAt,
    pub pieces: Vec<ScannedPiece>,
    free_token_bytes: u64,
}

/// Sorts the pieces of one call of `scan_ranges` into those that are needed and the rest.
struct Collector<'a, 'b> {
    scan: &'a mut Scan<'b>,
    ranges: &'a [Range<u64>],
    /// The last piece, which the next chunk may continue.
    open: Option<FoundPiece>,
    /// Pieces outside the ranges, each of which shares a byte with the next.
    skipped: Vec<FoundPiece>,
    /// Needed pieces that the scan has only delimited.
    delimited: Vec<Piece>,
}

impl<'a> Scan<'a> {
    pub fn new(content: &'a dyn ReadAt) -> Self {
        Self { content, pieces: Vec::new(), free_token_bytes: compute_retained_limit(content) }
    }

    /// Returns a bound on the memory of a scan of `ranges`, and of matching its tokens.
    pub fn estimate_memory_bytes(&self, ranges: &[Range<u64>]) -> u64 {
        let size = self.content.get_length();
        let scanned_bytes: u64 = ranges.iter().map(|range| get_length(range) + CHUNK_BYTES).sum();
        let chunk_count = scanned_bytes.min(size).div_ceil(CHUNK_BYTES);
        let pending_bytes = CHUNK_TOKEN_BYTES_MAX * PENDING_COUNT_MAX as u64;
        (CHUNK_TOKEN_BYTES_MAX * chunk_count)
            .min(Piece::EXPANSION_MAX as u64 * size)
            .min(compute_retained_limit(self.content) + pending_bytes)
            + self.estimate_matching_bytes()
    }

    /// Returns the memory of the tokens found, and of matching them.
    pub fn count_memory_bytes(&self) -> u64 {
        compute_retained_limit(self.content) - self.free_token_bytes
            + self.estimate_matching_bytes()
    }

    fn estimate_matching_bytes(&self) -> u64 {
        compute_retained_limit(self.content).min(MATCHING_BYTES_MAX)
    }

    /// Adds the pieces that overlap `ranges`, which are sorted and disjoint. Returns their ranges.
    ///
    /// The restart point before a range may belong to a file that an outer stream stores as it is.
    /// So if compressed bytes remain, the scan is repeated from much further back.
    pub fn scan_ranges(&mut self, ranges: &[Range<u64>]) -> Result<Vec<Range<u64>>> {
        let (piece_count, free_token_bytes) = (self.pieces.len(), self.free_token_bytes);
        let mut regions = list_regions(self.content, ranges)?;
        let found = self.scan_regions(&regions, ranges)?;
        let others = invert_ranges(found.iter().cloned(), u64::MAX);
        let mut missed = Vec::new();
        for range in ranges.iter().flat_map(|range| intersect_ranges(range.clone(), &others)) {
            let length = get_length(&range);
            if length >= MISSED_BYTES_MIN
                && 4 * estimate_compressed_bytes(&Excerpt::new(self.content, [range.clone()]))?
                    > 3 * length
            {
                missed.push(range);
            }
        }
        let distance = compute_lookback_limit(missed.iter().map(get_length).sum());
        let is_new = |range: &Range<u64>| {
            let region = &regions[regions.partition_point(|region| region.end < range.end)];
            region.start.get_offset() > range.start.saturating_sub(distance)
        };
        missed.retain(is_new);
        if missed.is_empty() {
            return Ok(found);
        }
        let create_region = |range: &Range<u64>| Region {
            start: Cursor::new(range.start.saturating_sub(distance)),
            end: range.end,
        };
        regions.extend(missed.iter().map(create_region));
        regions.sort_by_key(|region| region.start.get_offset());
        regions.dedup_by(|next, merged| {
            let overlaps = next.start.get_offset() <= merged.end;
            merged.end = merged.end.max(if overlaps { next.end } else { 0 });
            overlaps
        });
        self.pieces.truncate(piece_count);
        self.free_token_bytes = free_token_bytes;
        self.scan_regions(&regions, ranges)
    }

    fn scan_regions(
        &mut self,
        regions: &[Region],
        ranges: &[Range<u64>],
    ) -> Result<Vec<Range<u64>>> {
        let (content, first_index) = (self.content, self.pieces.len());
        let mut collector = Collector {
            scan: self,
            ranges,
            open: None,
            skipped: Vec::new(),
            delimited: Vec::new(),
        };
        collector.collect_pieces(regions)?;
        let delimited = collector.delimited;
        let tokenize = |index: usize| -> Result<_> {
            let (piece, mut tokens) = (delimited[index].clone(), Vec::new());
            let bytes = read_range(content, piece.offset..piece.get_end())?;
            tokens.reserve(RESERVED_TOKEN_BYTES);
            let result = piece.tokenize(&bytes, &mut tokens);
            // The next piece reuses the longer buffer, whose pages are faulted in.
            Ok(result.ok().map(|_| (piece, tokens.as_slice().to_vec())))
        };
        map_in_order(
            delimited.len(),
            |_| 3 * PENDING_COUNT_MAX,
            tokenize,
            |result| {
                // A malformed piece stays as it is.
                result.into_iter().for_each(|(piece, tokens)| self.push_piece(piece, tokens));
                Ok(())
            },
        )?;
        let added = self.pieces[first_index..].iter();
        Ok(merge_ranges(added.map(|next| next.piece.offset..next.piece.get_end()).collect(), 0))
    }

    fn push_piece(&mut self, piece: Piece, mut tokens: Vec<u8>) {
        let token_length = tokens.len();
        let rest = self.free_token_bytes.checked_sub(token_length as u64);
        self.free_token_bytes = rest.unwrap_or(0);
        tokens.shrink_to_fit();
        self.pieces.push(ScannedPiece { piece, token_length, tokens: rest.map(|_| tokens) });
    }
}

fn compute_retained_limit(content: &dyn ReadAt) -> u64 {
    (RETAINED_SIZE_FACTOR * content.get_length()).min(RETAINED_BYTES_MAX)
}

fn compute_lookback_limit(length: u64) -> u64 {
    LOOKBACK_FACTOR * length + LOOKBACK_ALLOWANCE_BYTES
}

fn list_regions(content: &dyn ReadAt, ranges: &[Range<u64>]) -> Result<Vec<Region>> {
    let ranges = merge_ranges(ranges.to_vec(), MERGED_DISTANCE_MAX);
    let find_start = |index: usize| {
        find_start(content, &ranges[index], ranges[..index].last().map_or(0, |last| last.end))
    };
    let starts = map_in_parallel(0..ranges.len(), find_start)?;
    let mut regions = Vec::<Region>::new();
    for (start, Range { end, .. }) in starts.into_iter().zip(ranges) {
        match (start, regions.last_mut()) {
            (None, Some(last)) => last.end = end,
            (start, _) => regions.push(Region { start: start.unwrap_or(Cursor::new(0)), end }),
        }
    }
    Ok(regions)
}

/// Returns a cursor from which a scan finds the piece at the start of `range`, or `None` if that
/// scan must continue the one that has reached `floor`.
fn find_start(content: &dyn ReadAt, range: &Range<u64>, floor: u64) -> Result<Option<Cursor>> {
    let distance_max = compute_lookback_limit(get_length(range));
    let (mut end, mut length) = (range.start + 1, FIRST_LOOKBACK_BYTES);
    if range.start <= floor {
        return Ok(None);
    }
    while range.start + 1 - end < distance_max {
        let start = end.saturating_sub(length).max(floor);
        let bytes =
            read_range(content, start..content.get_length().min(end + START_LOOKAHEAD_BYTES))?;
        let cursor = find_restart_point(&bytes, start, end);
        if cursor.is_some() || start == floor {
            return Ok(cursor);
        }
        (end, length) = (start, CHUNK_BYTES.min(4 * length));
    }
    Ok(Some(Cursor::new(range.start)))
}

impl Collector<'_, '_> {
    fn collect_pieces(&mut self, regions: &[Region]) -> Result<()> {
        let (content, mut chunks) = (self.scan.content, Vec::new());
        for region in regions {
            let starts = (region.start.get_offset()..region.end).step_by(CHUNK_BYTES as usize);
            let get_end = |start: u64| (start + CHUNK_BYTES).min(region.end);
            chunks.extend(starts.map(|start| (region, start..get_end(start))));
        }
        let get_known_start = |region: &Region, chunk: &Range<u64>| {
            (chunk.start == region.start.get_offset()).then(|| region.start.clone())
        };
        let scan = |region: &Region, chunk: &Range<u64>, start: Option<Cursor>| -> Result<_> {
            let window = read_range(content, get_window_range(content.get_length(), chunk))?;
            Ok(scan_chunk(window, chunk, start, region.end))
        };
        let scan_from_guess = |index: usize| -> Result<_> {
            let (region, chunk) = &chunks[index];
            Ok((index, scan(region, chunk, get_known_start(region, chunk))?))
        };
        let mut cursor = Cursor::new(0);
        map_in_order(
            chunks.len(),
            |_| PENDING_COUNT_MAX,
            scan_from_guess,
            |(index, mut scanned)| {
                let (region, mut chunk) = chunks[index].clone();
                if get_known_start(region, &chunk).is_none() && scanned.start != cursor {
                    scanned = scan(region, &chunk, Some(cursor.clone()))?;
                }
                cursor = self.add_chunk(scanned)?;
                while chunk.end >= region.end
                    && chunk.end < content.get_length()
                    && !cursor.is_finished()
                {
                    chunk = chunk.end..chunk.end + TAIL_BYTES;
                    cursor = self.add_chunk(scan(region, &chunk, Some(cursor.clone()))?)?;
                }
                Ok(())
            },
        )?;
        self.close_piece();
        Ok(())
    }

    /// Returns the cursor at the end of the chunk.
    fn add_chunk(&mut self, ScannedChunk { start, end, pieces }: ScannedChunk) -> Result<Cursor> {
        for next in pieces {
            match &mut self.open {
                Some(open) if open.can_append(&next, &start) => {
                    let bytes =
                        read_range(self.scan.content, open.piece.offset..next.piece.get_end())?;
                    open.append_piece(next, &bytes);
                }
                _ => {
                    self.close_piece();
                    self.open = Some(next);
                }
            }
        }
        Ok(end)
    }

    /// A needed piece takes those before it that share bytes with it. Otherwise the last byte of
    /// the piece before it would differ between versions in which its tokens are equal.
    fn close_piece(&mut self) {
        let Some(found) = self.open.take() else { return };
        let range = found.piece.offset..found.piece.get_end();
        if self.skipped.last().is_some_and(|last| last.piece.get_end() != range.start + 1)
            || self.skipped.len() == PENDING_COUNT_MAX
        {
            self.skipped.clear();
        }
        self.skipped.push(found);
        if intersect_ranges(range, self.ranges).next().is_some() {
            for FoundPiece { piece, tokens, .. } in self.skipped.drain(..) {
                match tokens {
                    Some(tokens) => self.scan.push_piece(piece, tokens),
                    None => self.delimited.push(piece),
                }
            }
        }
    }
}
