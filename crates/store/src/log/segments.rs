//! The table of a log's segment files.

mod holes;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use deltastore_runtime::{Disk, DiskFile};
use parking_lot::{Mutex, RwLock};

use crate::{Result, StoreError};

const OPEN_FILE_COUNT_MAX: usize = 256;
/// A full segment usually exceeds its configured length by less than that divided by this.
const OVERSHOOT_DIVISOR: u64 = 32;
const EXTENSION: &str = "log";

pub(crate) fn format_file_name(prefix: &str, number: u64, extension: &str) -> String {
    format!("{prefix}-{number:016x}.{extension}")
}

/// The inverse of `format_file_name`.
pub(crate) fn parse_file_name(name: &str, prefix: &str, extension: &str) -> Option<u64> {
    let stem = name.strip_prefix(prefix)?.strip_prefix('-')?.strip_suffix(extension)?;
    let number = u64::from_str_radix(stem.strip_suffix('.')?, 16).ok()?;
    (number < 1 << 62 && format_file_name(prefix, number, extension) == name).then_some(number)
}

/// An open segment. `range.end` is `u64::MAX` for the one that is appended to.
pub(super) struct Segment {
    pub range: Range<u64>,
    pub file: Arc<dyn DiskFile>,
}

struct Slot {
    end: u64,
    file: Option<Arc<dyn DiskFile>>,
}

#[derive(Default)]
struct Table {
    slots: BTreeMap<u64, Slot>,
    /// The starts of the segments that have an open file, in order of opening.
    open_starts: VecDeque<u64>,
}

pub(super) struct Segments {
    disk: Arc<dyn Disk>,
    prefix: String,
    /// Held while a file is opened or removed, because `open_file` would create it again.
    file_lock: Mutex<()>,
    /// Never held during a call to the disk, which may hang.
    table: RwLock<Table>,
}

impl Segments {
    /// A segment before `checkpoint` whose successor starts about `segment_bytes` later is taken to
    /// end there until its first use. So a start opens few files, however long the log is.
    pub fn open(
        disk: Arc<dyn Disk>,
        prefix: &str,
        file_names: &[String],
        segment_bytes: u64,
        checkpoint: u64,
    ) -> Result<Self> {
        let full_lengths =
            segment_bytes..segment_bytes.saturating_add(segment_bytes / OVERSHOOT_DIVISOR);
        let mut table = Table::default();
        let mut next_start = u64::MAX;
        for name in file_names.iter().rev() {
            let Some(start) = parse_file_name(name, prefix, EXTENSION) else { continue };
            let end = match next_start < checkpoint && full_lengths.contains(&(next_start - start))
            {
                true => next_start,
                false => start.saturating_add(disk.open_file(name)?.get_length()?).min(next_start),
            };
            table.slots.insert(start, Slot { end, file: None });
            next_start = start;
        }
        Ok(Self {
            disk,
            prefix: prefix.into(),
            file_lock: Mutex::default(),
            table: RwLock::new(table),
        })
    }

    pub fn get_file_name(&self, start: u64) -> String {
        format_file_name(&self.prefix, start, EXTENSION)
    }

    pub fn list_ranges(&self) -> Vec<Range<u64>> {
        self.table.read().slots.iter().map(|(&start, slot)| start..slot.end).collect()
    }

    pub fn contains_address(&self, address: u64) -> bool {
        self.table
            .read()
            .slots
            .range(..=address)
            .next_back()
            .is_some_and(|(_, slot)| address < slot.end)
    }

    pub fn find_first_start(&self, excluded_start: u64) -> Option<u64> {
        self.table.read().slots.keys().copied().find(|&start| start != excluded_start)
    }

    /// Returns the start of the first segment after `address`.
    pub fn find_next_start(&self, address: u64) -> Option<u64> {
        self.table.read().slots.range(address + 1..).next().map(|(&start, _)| start)
    }

    /// Returns the last segment that starts at or before `address`; it may end before `address`.
    pub fn find_segment(&self, address: u64) -> Result<Segment> {
        if let Some((&start, Slot { end, file: Some(file) })) =
            self.table.read().slots.range(..=address).next_back()
        {
            return Ok(Segment { range: start..*end, file: file.clone() });
        }
        let _file_guard = self.file_lock.lock();
        let slot = self
            .table
            .read()
            .slots
            .range(..=address)
            .next_back()
            .map(|(&start, slot)| start..slot.end);
        let Range { start, end } = slot.ok_or(StoreError::NotFound)?;
        let file = self.disk.open_file(&self.get_file_name(start))?;
        let file_end = if end == u64::MAX { end } else { start.saturating_add(file.get_length()?) };
        let mut table = self.table.write();
        let slot = table.slots.get_mut(&start).expect("file_lock excludes a removal");
        if slot.end == end {
            slot.end = end.min(file_end);
        }
        let segment = Segment { range: start..slot.end, file: file.clone() };
        let mut closed_file = slot.file.replace(file);
        if closed_file.is_none() {
            table.open_starts.push_back(start);
        }
        if table.open_starts.len() > OPEN_FILE_COUNT_MAX
            && let Some(oldest) = table.open_starts.pop_front()
            && let Some(slot) = table.slots.get_mut(&oldest)
        {
            closed_file = slot.file.take();
        }
        drop((table, closed_file));
        Ok(segment)
    }

    /// Adds the segment at `start`, or changes its end.
    pub fn set_end(&self, start: u64, end: u64) {
        self.table.write().slots.entry(start).or_insert(Slot { end, file: None }).end = end;
    }

    pub fn remove_segment(&self, start: u64) -> Result<()> {
        let file_guard = self.file_lock.lock();
        // The handle is closed after the lock is released, since closing frees the file's blocks.
        let slot = self.table.write().slots.remove(&start);
        let Some(slot) = slot else { return Ok(()) };
        let result = self.disk.remove_file(&self.get_file_name(start));
        let result = result.inspect_err(|_| self.set_end(start, slot.end));
        drop(file_guard);
        Ok(result?)
    }
}
