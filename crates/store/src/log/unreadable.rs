//! Reading around the pages of a segment that the medium cannot deliver.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use super::PAGE_BYTES;
use super::segments::Segment;
use crate::error::is_medium_error;

/// More unreadable pages than this in one segment mean a failed device, which may come back with
/// all of its data. They are an error, so that no intact record is given up.
const PAGE_COUNT_MAX: usize = 64;

/// The unreadable pages that one scan has met: the end of each by its start, as addresses.
#[derive(Default)]
pub(super) struct UnreadablePages(BTreeMap<u64, u64>);

impl UnreadablePages {
    pub fn overlaps(&self, range: Range<u64>) -> bool {
        self.0.range(..range.end).next_back().is_some_and(|(_, &end)| end > range.start)
    }

    /// Fills `buffer` from `address`, with zeros for each page that fails a second read by itself.
    pub fn read_around(
        &mut self,
        segment: &Segment,
        buffer: &mut [u8],
        address: u64,
    ) -> io::Result<()> {
        let (start, mut offset) = (segment.range.start, address - segment.range.start);
        if !self.overlaps(address..address + buffer.len() as u64) {
            match segment.file.read_exact_at(buffer, offset) {
                Err(error) if is_medium_error(&error) => {}
                result => return result,
            }
        }
        let first_bytes = buffer.len().min((PAGE_BYTES - offset % PAGE_BYTES) as usize);
        let (first, rest) = buffer.split_at_mut(first_bytes);
        for part in std::iter::once(first).chain(rest.chunks_mut(PAGE_BYTES as usize)) {
            let page_start = start + offset - offset % PAGE_BYTES;
            if !self.0.contains_key(&page_start)
                && let Err(error) = segment.file.read_exact_at(part, offset)
            {
                if !is_medium_error(&error) || self.0.range(start..).count() >= PAGE_COUNT_MAX {
                    return Err(error);
                }
                tracing::warn!(address = page_start, %error, "a page of a log cannot be read");
                self.0.insert(page_start, segment.range.end.min(page_start + PAGE_BYTES));
            }
            if self.0.contains_key(&page_start) {
                part.fill(0);
            }
            offset += part.len() as u64;
        }
        Ok(())
    }
}
