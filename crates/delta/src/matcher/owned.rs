//! A matcher that owns its base, so that its index outlives a call.

use super::Matcher;
use super::base::{Base, MAX_LOADED_BYTES};
use super::sparse::SparseIndex;
use crate::error::Result;
use crate::source::{ReadAt, read_range};
use std::sync::Arc;

pub(crate) struct OwnedMatcher {
    source: Arc<dyn ReadAt>,
    index: Arc<SparseIndex>,
    aligns_sparse_edits: bool,
}

impl OwnedMatcher {
    pub fn new(mut source: Arc<dyn ReadAt>, aligns_sparse_edits: bool) -> Result<Self> {
        let size = source.get_length();
        if size <= MAX_LOADED_BYTES && source.as_slice().is_none() {
            source = Arc::new(read_range(&source, 0..size)?.into_owned());
        }
        let index = Matcher::new(&source, aligns_sparse_edits)?.index;
        Ok(Self { source, index, aligns_sparse_edits })
    }

    /// Reads nothing from the base.
    pub fn borrow_matcher(&self) -> Result<Matcher<'_>> {
        let (index, aligns_sparse_edits) = (self.index.clone(), self.aligns_sparse_edits);
        Ok(Matcher { base: Base::load(&self.source)?, index, aligns_sparse_edits })
    }
}
