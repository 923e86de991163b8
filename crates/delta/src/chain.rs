//! A chain of encodings as one random-access content.

use crate::cache::Cache;
use crate::encoding::Encoding;
use crate::error::{DeltaError, Result, ensure_valid};
use crate::fold::Reader;
use crate::frame::{Unit, decode_units};
use crate::ranges::get_length;
use crate::source::{ReadAt, check_range};
use crate::token::{Boundary, Layout, PieceCache, TokenCache};
use crate::window::{SINGLE_FRAME_TARGET_BYTES_MAX, WINDOW_BYTES, Window, count_windows};
use crate::work::WorkMeter;
use deltastore_scheduler::map_in_parallel;
use std::convert::Infallible;
use std::sync::Arc;

/// Bounds the recursion depth of a read.
const LINK_COUNT_MAX: usize = 64;
const WINDOW_CACHE_BYTES: usize = 12 << 20;
const FRAME_CACHE_BYTES: usize = 12 << 20;
/// For a target with frames of a whole window. Scattered copies make each of its windows need every
/// frame of the snapshot, so all of them must fit.
const WHOLE_FRAME_CACHE_BYTES: usize = SINGLE_FRAME_TARGET_BYTES_MAX as usize + (4 << 20);
/// A read of most of a small content is parallel if the chain's deltas have at least this many bytes,
const PARALLEL_DELTA_BYTES_MIN: u64 = 192 << 10;
/// and if every link is this small, so that the decoded links usually fit in the caches.
const PREFETCHED_LINK_BYTES_MAX: u64 = 2 << 20;
const PARALLEL_PART_COUNT: usize = 8;
/// The default of [`Chain::with_switch_threshold`]; see `journal/decisions/folded-reads.md`.
const DEFAULT_SWITCH_THRESHOLD_BYTES: usize = 128;

/// The target of the first of a list of encodings, each of which is a delta against the next.
///
/// A read folds the links, so it decodes only the frames and converts only the pieces that its range
/// needs. Parsed windows and partly used frames are cached, up to [`Chain::MAX_CACHED_BYTES`].
pub struct Chain {
    pub(crate) links: Vec<Arc<Encoding>>,
    pub(crate) base: Option<Arc<dyn ReadAt>>,
    /// One above each link and one above the base, or none if the chain has no tokens.
    pub(crate) boundaries: Vec<Boundary>,
    target_size: u64,
    switch_threshold_bytes: usize,
    /// Keyed by link index and window index.
    windows: Cache<(usize, usize), Window>,
    /// Keyed by link index and stored offset.
    frames: Cache<(usize, u64), Vec<u8>>,
    /// Present if `boundaries` is not empty.
    pub(crate) pieces: Option<PieceCache>,
    pub(crate) token_cache: Option<Box<dyn TokenCache>>,
    pub(crate) work: Arc<WorkMeter>,
}

impl Chain {
    pub const MAX_CACHED_BYTES: usize = WINDOW_CACHE_BYTES + WHOLE_FRAME_CACHE_BYTES;

    /// `links` starts with the encoding of the target. `base` is the base of the last link, and is
    /// not needed if that link is a snapshot.
    pub fn new(links: Vec<Arc<Encoding>>, base: Option<Arc<dyn ReadAt>>) -> Result<Self> {
        let link_count = links.len();
        if !(1..=LINK_COUNT_MAX).contains(&link_count) {
            let message = format!("link count is {link_count}, expected 1 to {LINK_COUNT_MAX}");
            return Err(DeltaError::InvalidInput(message));
        }
        if base.is_none() && !links[link_count - 1].is_snapshot() {
            let error = DeltaError::corrupt("the last link is a delta, but the chain has no base");
            return Err(error.attribute_to_link(link_count - 1));
        }
        Self::assemble(links, base, [None, None], Arc::default())
    }

    /// Returns the target of `delta` on `base`. However scattered its copies are, a read is linear
    /// in its length, because they address what `store` returns: a copy of its argument in memory or
    /// in a file. Making that copy counts toward `max_decoded_bytes`.
    pub fn open_unfolded(
        delta: Arc<Encoding>,
        base: Arc<dyn ReadAt>,
        max_decoded_bytes: u64,
        store: impl FnOnce(&dyn ReadAt) -> Result<Arc<dyn ReadAt>>,
    ) -> Result<Self> {
        let layout = delta.token_link.as_ref().map(|link| link.base_layout.clone());
        let form = Self::assemble(Vec::new(), Some(base), [layout.clone(), None], Arc::default())?
            .with_work_limit(max_decoded_bytes);
        let chain =
            Self::assemble(vec![delta], Some(store(&form)?), [None, layout], Arc::default())?;
        Ok(chain.with_work_limit(max_decoded_bytes))
    }

    /// Like `new`, for arguments that it has checked, but `links` may be empty. With a first layout,
    /// the chain gives that token form of its target. With a second, `base` is that token form.
    pub(crate) fn assemble(
        links: Vec<Arc<Encoding>>,
        base: Option<Arc<dyn ReadAt>>,
        layouts: [Option<Arc<Layout>>; 2],
        work: Arc<WorkMeter>,
    ) -> Result<Self> {
        let base_size = base.as_ref().map_or(0, |base| base.get_length());
        let target_size = match (&layouts, links.first()) {
            ([Some(layout), _], _) => layout.load_table()?.token_size,
            (_, Some(link)) => link.get_target_size(),
            ([_, Some(layout)], _) => layout.size,
            _ => base_size,
        };
        let boundaries = Boundary::create_all(&links, base_size, layouts)?;
        let has_whole_frames = links
            .last()
            .is_some_and(|last| last.get_target_size() <= SINGLE_FRAME_TARGET_BYTES_MAX);
        let frame_cache_bytes =
            if has_whole_frames { WHOLE_FRAME_CACHE_BYTES } else { FRAME_CACHE_BYTES };
        let chain = Self {
            links,
            base,
            pieces: (!boundaries.is_empty()).then(PieceCache::new),
            boundaries,
            token_cache: None,
            target_size,
            switch_threshold_bytes: DEFAULT_SWITCH_THRESHOLD_BYTES,
            windows: Cache::new(Self::MAX_CACHED_BYTES - frame_cache_bytes),
            frames: Cache::new(frame_cache_bytes),
            work,
        };
        if !chain.boundaries.is_empty() {
            // Callers allocate by the size of the target, which only this check supports.
            chain.load_lower_layout(0)?;
        }
        Ok(chain)
    }

    /// Makes reads fail with [`DeltaError::WorkLimit`] once [`Chain::get_decoded_bytes`] exceeds
    /// `max_decoded_bytes`. Use it to verify an untrusted delta, whose scattered copies could
    /// otherwise decode the whole base for each window.
    pub fn with_work_limit(self, max_decoded_bytes: u64) -> Self {
        self.work.set_limit(max_decoded_bytes);
        self
    }

    /// Sets the mean fragment length below which a read stops folding, and instead rebuilds the
    /// range of the intermediate version. 0 always folds.
    pub fn with_switch_threshold(self, switch_threshold_bytes: usize) -> Self {
        Self { switch_threshold_bytes, ..self }
    }

    /// Replaces the first link, a result of [`Encoding::open_prefix`], with that for a longer prefix.
    /// The caches stay, so a piece that two reads share is converted once.
    pub fn extend_first_link(&mut self, link: Arc<Encoding>) {
        self.links[0] = link;
    }

    pub fn get_target_size(&self) -> u64 {
        self.target_size
    }

    /// Returns the total of the frames, instructions and base ranges that reads have decoded.
    pub fn get_decoded_bytes(&self) -> u64 {
        self.work.get_decoded_bytes()
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.windows.get_used_bytes() + self.frames.get_used_bytes()
    }

    /// Fills `buffer` with the target from `offset`. After an error its contents are unspecified.
    pub fn read_range(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let (length, size) = (buffer.len() as u64, self.get_target_size());
        check_range(size, offset, buffer.len())?;
        if length > size / 2 && self.is_small_and_dense() {
            self.prefetch_links();
            return self.read_parts(offset, buffer, buffer.len().div_ceil(PARALLEL_PART_COUNT), 0);
        }
        if !self.boundaries.is_empty() {
            return self.read_pieces(offset, buffer);
        }
        if buffer.len() <= WINDOW_BYTES {
            return Reader::new(self, length < size, self.switch_threshold_bytes)
                .read_target(offset, buffer);
        }
        self.read_parts(offset, buffer, WINDOW_BYTES, self.switch_threshold_bytes)
    }

    fn read_parts(
        &self,
        offset: u64,
        buffer: &mut [u8],
        part_bytes: usize,
        switch_threshold_bytes: usize,
    ) -> Result<()> {
        let reader = Reader::new(self, true, switch_threshold_bytes);
        let parts = (offset..).step_by(part_bytes).zip(buffer.chunks_mut(part_bytes));
        map_in_parallel(parts, |(offset, part)| reader.read_target(offset, part)).map(drop)
    }

    /// Reads a chain with tokens in parallel, even within one part: that takes many milliseconds, and
    /// a part with dense edits several times as long as the others.
    fn read_pieces(&self, offset: u64, mut buffer: &mut [u8]) -> Result<()> {
        let reader = Reader::new(self, true, self.switch_threshold_bytes);
        let mut steps = Vec::new();
        for range in self.list_step_ranges(offset..offset + buffer.len() as u64)? {
            let step = buffer.split_off_mut(..get_length(&range) as usize);
            let parts = step.expect("the ranges cover the buffer").chunks_mut(WINDOW_BYTES);
            steps.extend((range.start..).step_by(WINDOW_BYTES).zip(parts));
        }
        map_in_parallel(steps, |(offset, part)| reader.read_target(offset, part)).map(drop)
    }

    /// Returns whether the links are too small to be read in parallel by window, although together
    /// they exceed a window and take milliseconds to decode.
    fn is_small_and_dense(&self) -> bool {
        let sizes = || self.links.iter().map(|link| link.get_target_size());
        let deltas = self.links.iter().filter(|link| !link.is_snapshot());
        self.boundaries.is_empty()
            && deltas.map(|link| link.get_encoded_size()).sum::<u64>() >= PARALLEL_DELTA_BYTES_MIN
            && sizes().all(|size| size <= PREFETCHED_LINK_BYTES_MAX)
            && sizes().sum::<u64>() > WINDOW_BYTES as u64
            && deltastore_scheduler::get_thread_count() > 1
    }

    /// Decodes every link into the caches. Errors are left to the read, which
    /// reports them only if it needs the damaged frame.
    fn prefetch_links(&self) {
        let Ok(_) = map_in_parallel(0..self.links.len(), |link_index| {
            let window_indexes = 0..count_windows(self.links[link_index].get_target_size());
            for window in window_indexes.flat_map(|index| self.get_window(link_index, index)) {
                for unit in window.get_units().filter(|unit| unit.is_compressed()) {
                    let _ = self.get_unit(link_index, unit, true);
                }
            }
            Ok::<_, Infallible>(())
        });
    }

    pub(crate) fn record_work(&self, byte_count: usize) -> Result<()> {
        self.work.record_work(byte_count)
    }

    pub(crate) fn get_window(&self, link_index: usize, window_index: usize) -> Result<Arc<Window>> {
        self.windows.get_or_load_once((link_index, window_index), || {
            let window = self.links[link_index].get_plain().read_window(window_index)?;
            let (required, actual) =
                (window.instructions.min_base_size, self.get_base_size(link_index)?);
            ensure_valid!(
                required <= actual,
                "a copy ends at offset {required} in a base of {actual} bytes"
            );
            let weight = window.get_memory_bytes();
            self.record_work(weight)?;
            Ok((window, weight))
        })
    }

    /// Returns the length of what the copies of a link address.
    fn get_base_size(&self, link_index: usize) -> Result<u64> {
        Ok(match self.boundaries.get(link_index + 1).filter(|next| !next.is_transparent) {
            Some(Boundary { upper: Some(layout), .. }) => layout.load_table()?.token_size,
            Some(Boundary { lower: Some(layout), .. }) => layout.size,
            _ => self.get_plain_size(link_index + 1),
        })
    }

    /// Returns the length of what the windows of a link make, or that of the base.
    pub(crate) fn get_plain_size(&self, link_index: usize) -> u64 {
        match self.links.get(link_index) {
            Some(link) => link.get_plain().get_target_size(),
            None => self.base.as_ref().map_or(0, |base| base.get_length()),
        }
    }

    /// Returns the target of `links[link_index..]`, whose reads count toward this chain's limit.
    pub(crate) fn open_suffix(&self, link_index: usize) -> Result<Arc<dyn ReadAt>> {
        match (&self.links[link_index..], &self.base) {
            ([], Some(base)) => Ok(base.clone()),
            (links, base) => {
                let work = self.work.clone();
                Ok(Arc::new(Self::assemble(links.to_vec(), base.clone(), [None, None], work)?))
            }
        }
    }

    pub(crate) fn decode_units(
        &self,
        link_index: usize,
        units: &[Unit],
        output: &mut [u8],
    ) -> Result<()> {
        self.record_work(output.len())?;
        decode_units(self.links[link_index].get_plain().get_source(), units, output)
    }

    pub(crate) fn get_unit(
        &self,
        link_index: usize,
        unit: &Unit,
        uses_cache: bool,
    ) -> Result<Arc<Vec<u8>>> {
        let load = || {
            let mut plain = vec![0; unit.plain.len()];
            self.decode_units(link_index, std::slice::from_ref(unit), &mut plain)?;
            Ok((plain, unit.plain.len()))
        };
        if uses_cache && unit.is_compressed() {
            self.frames.get_or_load_once((link_index, unit.stored.start), load)
        } else {
            load().map(|(plain, _)| Arc::new(plain))
        }
    }
}

impl ReadAt for Chain {
    fn get_length(&self) -> u64 {
        self.get_target_size()
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> std::io::Result<()> {
        Ok(self.read_range(offset, buffer)?)
    }
}

impl std::fmt::Debug for Chain {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Chain").field("links", &self.links).finish_non_exhaustive()
    }
}
