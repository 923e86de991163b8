//! Finds the matches of a target window in a base.

mod base;
mod compare;
mod sparse;

pub(crate) use compare::{MULTIPLIER, load_word};

use crate::error::Result;
use crate::source::ReadAt;
use crate::window::WindowContents;
use base::Base;
use sparse::SparseIndex;

pub(crate) struct Matcher<'a> {
    base: Base<'a>,
    index: SparseIndex,
}

impl<'a> Matcher<'a> {
    pub fn new(source: &'a dyn ReadAt) -> Result<Self> {
        let base = Base::load(source)?;
        let index = SparseIndex::build(&base)?;
        Ok(Self { base, index })
    }

    pub fn match_window<'b>(&self, target: &'b [u8], offset: u64) -> Result<WindowContents<'b>> {
        let matches = self.index.find_matches(&mut self.base.create_cursor(), target, offset)?;
        Ok(WindowContents::new(target, matches, Vec::new()))
    }
}
