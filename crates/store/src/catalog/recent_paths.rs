//! The paths of the last versions in the log, so that the feeds of many clients parse the log once.
//!
//! At the design's peak, 30,000 versions are saved between two polls of a client, mostly outside its
//! prefix. Only feeds extend the list, so it costs a save nothing.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use deltastore_model::PathSet;
use parking_lot::RwLock;

use super::tables::Tables;
use crate::Result;

/// Over four minutes at the design's peak.
const MEMORY_BYTES_MAX: usize = 16 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 48;
/// One call adds, and selects, at most this many versions.
const STEP_COUNT_MAX: usize = 65_536;
/// Closer ranges are read as one, since a scan reads at least this much.
const GAP_BYTES_MIN: u64 = 4 << 10;

#[derive(Default)]
struct Window {
    session: Option<u64>,
    addresses: Range<u64>,
    /// The address and the folded path of every version in `addresses`, in order.
    versions: VecDeque<(u64, Box<str>)>,
    memory_bytes: usize,
}

impl Window {
    fn push_version(&mut self, address: u64, folded_path: &str) {
        self.versions.push_back((address, folded_path.into()));
        self.memory_bytes += folded_path.len() + ENTRY_OVERHEAD_BYTES;
        while self.memory_bytes > MEMORY_BYTES_MAX
            && let Some((_, path)) = self.versions.pop_front()
        {
            self.memory_bytes -= path.len() + ENTRY_OVERHEAD_BYTES;
            self.addresses.start = self.versions.front().map_or(address, |version| version.0);
        }
    }

    fn read_next_versions(&mut self, tables: &Tables) -> Result<()> {
        let mut count = 0;
        let unread = self.addresses.end..tables.index.get_log_end();
        self.addresses.end = tables.scan_entries(unread, |address, entry| {
            self.push_version(address, tables.require(entry.parse_path())?.get_folded());
            count += 1;
            Ok(if count < STEP_COUNT_MAX {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            })
        })?;
        Ok(())
    }

    /// See `RecentPaths::select_ranges`.
    fn select_ranges(&self, paths: &PathSet, addresses: Range<u64>) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        let mut add_range = |range: Range<u64>| {
            let range = range.start.max(addresses.start)..range.end.min(addresses.end);
            match ranges.last_mut() {
                _ if range.is_empty() => {}
                Some(last) if range.start < last.end + GAP_BYTES_MIN => last.end = range.end,
                _ => ranges.push(range),
            }
        };
        add_range(0..self.addresses.start);
        let get_address = |index| {
            self.versions.get(index).map_or(self.addresses.end, |version: &(u64, _)| version.0)
        };
        let find_index = |address| self.versions.partition_point(|version| version.0 < address);
        let indexes = find_index(addresses.start)..find_index(addresses.end);
        let mut selected = indexes.filter(|&index| paths.contains(&self.versions[index].1));
        for index in selected.by_ref().take(STEP_COUNT_MAX) {
            add_range(get_address(index)..get_address(index + 1));
        }
        add_range(selected.next().map_or(self.addresses.end, get_address)..u64::MAX);
        ranges
    }
}

#[derive(Default)]
pub(super) struct RecentPaths(RwLock<Window>);

impl RecentPaths {
    /// Returns ascending parts of `addresses` outside which no version has one of `paths`.
    pub fn select_ranges(
        &self,
        (tables, session): (&Tables, u64),
        paths: &PathSet,
        addresses: Range<u64>,
    ) -> Result<Vec<Range<u64>>> {
        if addresses.is_empty() {
            return Ok(Vec::new());
        }
        let mut window = self.0.write();
        let is_far_behind = addresses.start > window.addresses.end + MEMORY_BYTES_MAX as u64;
        if window.session != Some(session) || is_far_behind {
            let (session, addresses) = (Some(session), addresses.start..addresses.start);
            *window = Window { session, addresses, ..Window::default() };
        }
        if window.addresses.end < addresses.end {
            window.read_next_versions(tables).inspect_err(|_| window.session = None)?;
        }
        Ok(parking_lot::RwLockWriteGuard::downgrade(window).select_ranges(paths, addresses))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STRIDE: u64 = 2 * GAP_BYTES_MIN;

    /// Version `index` is at `index * STRIDE`, and every tenth is in the directory `own`.
    fn create_window(indexes: Range<u64>) -> Window {
        let addresses = indexes.start * STRIDE..indexes.end * STRIDE;
        let mut window = Window { addresses, ..Window::default() };
        for index in indexes {
            let directory = if index % 10 == 0 { "own" } else { "other" };
            window.push_version(index * STRIDE, &format!("depot/{directory}/{index}"));
        }
        window
    }

    fn select_indexes(window: &Window, prefix: &str, indexes: Range<u64>) -> Vec<(u64, u64)> {
        let addresses = indexes.start * STRIDE..indexes.end * STRIDE;
        let ranges = window.select_ranges(&PathSet::for_prefix(prefix), addresses);
        ranges.iter().map(|range| (range.start / STRIDE, range.end / STRIDE)).collect()
    }

    #[test]
    fn ranges_have_the_selected_versions_and_all_addresses_outside_the_window() {
        let window = create_window(15..45);
        let expected = [(5, 15), (20, 21), (30, 31), (40, 41), (45, 50)];
        assert_eq!(select_indexes(&window, "depot/own/", 5..50), expected);
        assert_eq!(select_indexes(&window, "depot/own/", 20..40), expected[1..3]);
        assert_eq!(select_indexes(&window, "depot/", 16..44), [(16, 44)]);
        assert_eq!(select_indexes(&window, "depot/own/", 1..9), [(1, 9)]);
        assert_eq!(select_indexes(&window, "depot/own/", 46..49), [(46, 49)]);
    }

    #[test]
    fn evicted_and_unselected_versions_are_scanned() {
        let window = create_window(0..400_000);
        let first_index = window.addresses.start / STRIDE;
        assert!(window.memory_bytes <= MEMORY_BYTES_MAX && first_index > 0);
        assert_eq!(window.versions.len() as u64, 400_000 - first_index);
        assert_eq!(select_indexes(&window, "depot/none/", 0..400_000), [(0, first_index)]);
        assert_eq!(select_indexes(&window, "depot/", 0..400_000), [(0, 400_000)]);
    }
}
