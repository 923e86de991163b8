//! A matcher that owns its base, so that its index outlives a call.

use super::base::{Base, LOADED_BYTES_MAX};
use super::sparse::SparseIndex;
use super::{Effort, Matcher};
use crate::error::Result;
use crate::source::{ReadAt, read_range};
use std::sync::Arc;

pub(crate) struct OwnedMatcher {
    source: Arc<dyn ReadAt>,
    index: Arc<SparseIndex>,
    effort: Effort,
}

impl OwnedMatcher {
    pub fn new(mut source: Arc<dyn ReadAt>, effort: Effort) -> Result<Self> {
        let size = source.get_length();
        if size <= LOADED_BYTES_MAX && source.as_slice().is_none() {
            source = Arc::new(read_range(&source, 0..size)?.into_owned());
        }
        let index = Matcher::new(&source, effort)?.index;
        Ok(Self { source, index, effort })
    }

    /// Reads nothing from the base.
    pub fn borrow_matcher(&self) -> Result<Matcher<'_>> {
        let (index, effort) = (self.index.clone(), self.effort);
        Ok(Matcher { base: Base::load(&self.source)?, index, effort })
    }
}
