//! One ordered view over memtables and runs.

use std::cmp::Ordering;

use super::EntryView;
use super::run::RunCursor;
use crate::Result;

type Entries<'a> = Box<dyn Iterator<Item = EntryView<'a>> + Send + 'a>;

pub(super) enum Source<'a> {
    Memory { current: Option<EntryView<'a>>, rest: Entries<'a> },
    Run(Box<RunCursor>),
}

impl<'a> Source<'a> {
    pub fn from_entries(mut entries: impl Iterator<Item = EntryView<'a>> + Send + 'a) -> Self {
        Self::Memory { current: entries.next(), rest: Box::new(entries) }
    }

    fn get_entry(&self) -> Option<EntryView<'_>> {
        match self {
            Self::Memory { current, .. } => *current,
            Self::Run(cursor) => cursor.get_entry(),
        }
    }

    fn get_key(&self) -> &[u8] {
        self.get_entry().map_or(&[], |(key, _)| key)
    }

    fn advance(&mut self) -> Result<()> {
        match self {
            Self::Memory { current, rest } => *current = rest.next(),
            Self::Run(cursor) => cursor.advance()?,
        }
        Ok(())
    }
}

/// Yields each key once, with its value or tombstone from the newest source that has it.
pub(super) struct MergeCursor<'a> {
    /// Newest first.
    sources: Vec<Source<'a>>,
    /// The indexes of the sources that have an entry, in order of their keys, which are distinct.
    order: Vec<usize>,
}

impl<'a> MergeCursor<'a> {
    pub fn new(sources: Vec<Source<'a>>) -> Result<Self> {
        let mut cursor = Self { order: Vec::with_capacity(sources.len()), sources };
        (0..cursor.sources.len()).try_for_each(|index| cursor.enqueue_source(index))?;
        Ok(cursor)
    }

    /// Inserts a source into `order`. Of two sources at one key, the older one skips its entry.
    fn enqueue_source(&mut self, mut source_index: usize) -> Result<()> {
        let mut rank = 0;
        while let Some((key, _)) = self.sources[source_index].get_entry() {
            match self.order.get(rank).map(|&other| key.cmp(self.sources[other].get_key())) {
                None | Some(Ordering::Less) => {
                    self.order.insert(rank, source_index);
                    break;
                }
                Some(Ordering::Greater) => {}
                Some(Ordering::Equal) => {
                    if source_index < self.order[rank] {
                        std::mem::swap(&mut source_index, &mut self.order[rank]);
                    }
                    self.sources[source_index].advance()?;
                }
            }
            rank += 1;
        }
        Ok(())
    }

    pub fn get_entry(&self) -> Option<EntryView<'_>> {
        self.sources[*self.order.first()?].get_entry()
    }

    /// Moves past the current entry, which must exist.
    pub fn advance(&mut self) -> Result<()> {
        let source_index = self.order.remove(0);
        self.sources[source_index].advance()?;
        self.enqueue_source(source_index)
    }
}
