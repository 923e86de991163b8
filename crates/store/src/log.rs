//! An append-only log of checksummed records in segment files.
//!
//! An address is a byte offset in the concatenation of all segments that ever existed. A crash
//! keeps a prefix of the appended batches that includes all synced ones.

mod attachment;
mod frame;
mod recovery;
mod scan;
mod segments;
mod sharding;
mod unreadable;
mod watermark;
mod writer;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use deltastore_runtime::{Disk, DiskFile};
use parking_lot::Mutex;

pub use attachment::{AttachmentWriter, SyncedAttachment};
pub use frame::LogBatch;
use frame::{Control, FrameHeader, HEADER_BYTES_MAX};
pub use scan::{LogScan, ScanItem};
use segments::Segments;
pub(crate) use segments::{format_file_name, parse_file_name};

use self::writer::Writer;
use crate::encoding::strip_checksum;
use crate::error::is_medium_error;
use crate::{Result, StoreError};

pub const RECORD_BYTES_MAX: usize = 64 << 20;
const FORMAT_VERSION: u64 = 6;
/// Covers a typical catalog record, so that it takes one read.
const RECORD_BYTES_HINT: usize = 320;
/// The unit in which the page cache reads, and so fails.
const PAGE_BYTES: u64 = 4 << 10;
/// Holds many records of the catalog. `with_padding_limit` lets a long log have more.
const PADDING_BYTES: u64 = 128 << 10;
/// Holds several deltas of large contents.
pub const PADDING_BYTES_MAX: usize = 4 << 20;
/// The padding is at most the size of a segment divided by this, and grows with the log likewise.
const PADDING_DIVISOR: u64 = 16;

#[derive(Debug, PartialEq, Eq)]
pub struct Record {
    pub address: u64,
    pub payload_address: u64,
    pub end: u64,
    pub payload: Vec<u8>,
}

impl Record {
    fn new(header: &FrameHeader, payload: Vec<u8>) -> Self {
        let (address, payload_address) = (header.address, header.get_payload_address());
        Self { address, payload_address, end: header.get_end(), payload }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Appended {
    pub address: u64,
    pub payload_address: u64,
    pub end: u64,
}

/// A location in a segment file, which stays readable after the segment is removed.
pub struct SegmentRange {
    pub file: Arc<dyn DiskFile>,
    pub offset: u64,
}

pub struct Log {
    disk: Arc<dyn Disk>,
    prefix: String,
    segment_bytes: u64,
    padding_bytes_max: u64,
    segments: Segments,
    /// The start of the segment that was active at `open`, if it has an earlier format version. It
    /// takes no appends, because an earlier release checks only the version of the last segment.
    outdated_segment_start: Option<u64>,
    /// Held during an fsync, and taken before `writer`.
    sync_lock: Mutex<()>,
    writer: Mutex<Writer>,
    end: AtomicU64,
    synced_end: AtomicU64,
    part_count: AtomicU64,
    failed_removals: Arc<attachment::FailedRemovals>,
    sharding: sharding::Sharding,
}

fn encode_segment_start(address: u64) -> Vec<u8> {
    Control::SegmentStart { format_version: FORMAT_VERSION }.encode_frame(address, None)
}

impl Log {
    /// Opens the files whose names start with `prefix`, cuts off a torn tail and syncs the rest.
    /// `checkpoint` is 0 or a batch boundary that was synced; the bytes before it are not read.
    pub fn open(
        disk: Arc<dyn Disk>,
        prefix: &str,
        segment_bytes: u64,
        checkpoint: u64,
    ) -> Result<Self> {
        let file_names = disk.list_files()?;
        let segments =
            Segments::open(disk.clone(), prefix, &file_names, segment_bytes, checkpoint)?;
        recovery::check_format_version(&segments)?;
        let watermark = watermark::find_stored_watermark(prefix, &file_names);
        let tail =
            recovery::find_tail(&segments, checkpoint, watermark, disk.abandons_unreadable_tail())?;
        if tail.is_abandoned {
            segments.set_end(segments.find_segment(tail.end)?.range.start, tail.end);
            segments.set_end(tail.end, tail.end);
        }
        let unsynced_files = recovery::rewrite_tail(&segments, &tail)?;
        let writer = Writer { unsynced_files, ..recovery::truncate_log(&segments, tail.end)? };
        let is_outdated = writer.end > writer.segment_start
            && recovery::check_format_version(&segments)? != Some(FORMAT_VERSION);
        let log = Self {
            disk,
            prefix: prefix.into(),
            segment_bytes,
            padding_bytes_max: 0,
            segments,
            outdated_segment_start: is_outdated.then_some(writer.segment_start),
            sync_lock: Mutex::new(()),
            writer: Mutex::new(writer),
            end: AtomicU64::new(tail.end),
            synced_end: AtomicU64::new(tail.watermark),
            part_count: AtomicU64::new(0),
            failed_removals: Arc::default(),
            sharding: Default::default(),
        };
        log.sharding.count_attachments(log.parse_attachment_ids(&file_names).len());
        log.sync_truncation(&log.writer.lock())?;
        log.remove_orphans(tail.watermark, &tail.attachments)?;
        log.resolve_parts(&file_names, &tail.attachments)?;
        log.sync()?;
        if tail.is_abandoned {
            log.store_watermark()?;
        }
        Ok(Self { padding_bytes_max: PADDING_BYTES, ..log })
    }

    /// Sets the most zeros that are written ahead of the appends.
    pub fn with_padding_limit(self, padding_bytes_max: usize) -> Self {
        Self { padding_bytes_max: padding_bytes_max as u64, ..self }
    }

    /// After a failed fsync, discards everything after the synced end, whose addresses are then
    /// used again. Otherwise it only syncs.
    pub fn recover(&self) -> Result<()> {
        if self.sync().is_ok() {
            return Ok(());
        }
        let _sync_guard = self.sync_lock.lock();
        let mut writer = self.writer.lock();
        if writer.failure.is_none() {
            return Ok(());
        }
        let end = self.get_synced_end();
        self.end.store(end, Ordering::Release);
        let truncated = recovery::truncate_log(&self.segments, end)?;
        self.sync_truncation(&truncated)?;
        self.remove_orphans(end, &[])?;
        *writer = truncated;
        Ok(())
    }

    /// Makes appends and syncs fail until `recover`, as a failed fsync does.
    pub fn refuse_writes(&self, cause: String) {
        self.writer.lock().failure = Some(cause);
    }

    pub fn accepts_writes(&self) -> bool {
        self.writer.lock().failure.is_none()
    }

    /// Precedes the removal of attachments, whose records could otherwise return after a crash.
    fn sync_truncation(&self, writer: &Writer) -> Result<()> {
        self.sync_files(std::slice::from_ref(&writer.file), true).map_err(StoreError::NeedsRecovery)
    }

    pub fn get_end(&self) -> u64 {
        self.end.load(Ordering::Acquire)
    }

    pub fn get_synced_end(&self) -> u64 {
        self.synced_end.load(Ordering::Acquire)
    }

    /// Returns the size of the segments, without attachments.
    pub fn get_disk_bytes(&self) -> u64 {
        let (ranges, end) = (self.segments.list_ranges(), self.get_end());
        ranges.iter().map(|range| range.end.min(end).saturating_sub(range.start)).sum()
    }

    /// Appends one record whose payload is the concatenation of `parts`.
    pub fn append(&self, parts: &[&[u8]]) -> Result<Appended> {
        self.append_batch(|batch| batch.push(parts))
    }

    /// Appends the records that `fill` pushes: all or none, also across a crash.
    pub fn append_batch<T>(&self, fill: impl FnOnce(&mut LogBatch) -> T) -> Result<T> {
        let mut writer = self.writer.lock();
        let mut batch = self.begin_batch(&mut writer)?;
        let output = fill(&mut batch);
        self.write_batch(&mut writer, batch)?;
        Ok(output)
    }

    fn begin_batch(&self, writer: &mut Writer) -> Result<LogBatch> {
        writer.check_health()?;
        if writer.end == writer.segment_start {
            writer.write_bytes(&encode_segment_start(writer.end))?;
        } else if writer.end - writer.segment_start >= self.segment_bytes
            || self.outdated_segment_start == Some(writer.segment_start)
        {
            self.start_segment(writer)?;
        }
        let watermark = Some(self.get_synced_end()).filter(|&end| end > writer.announced_watermark);
        Ok(LogBatch::new(writer.end, watermark))
    }

    fn write_batch(&self, writer: &mut Writer, batch: LogBatch) -> Result<()> {
        if batch.payload_bytes_max > RECORD_BYTES_MAX {
            return Err(StoreError::InvalidInput(format!(
                "record_bytes={} exceeds the limit of {RECORD_BYTES_MAX}",
                batch.payload_bytes_max
            )));
        }
        let bytes = batch.into_bytes();
        if !bytes.is_empty() {
            writer.write_frames(bytes)?;
            writer.announced_watermark = self.get_synced_end();
        }
        self.end.store(writer.end, Ordering::Release);
        Ok(())
    }

    /// Seals the active segment, unless its directory entry is not yet durable: a crash must not
    /// keep a later segment and lose this one, which would look like a removal.
    fn start_segment(&self, writer: &mut Writer) -> Result<()> {
        if self.get_synced_end() <= writer.segment_start {
            return Ok(());
        }
        // Zeros after the seal would look like damage once the successor is removed.
        if writer.padding_end > writer.end {
            writer.truncate_file()?;
        }
        let seal = Control::Seal.encode_frame(writer.end, Some(self.get_synced_end()));
        let start = writer.end + seal.len() as u64;
        let (name, header) = (self.segments.get_file_name(start), encode_segment_start(start));
        let file = self.disk.open_file(&name)?;
        let written = file.write_all_at(&header, 0).map_err(StoreError::from);
        if let Err(error) = written.and_then(|()| writer.write_bytes(&seal)) {
            // The file must not outlive a crash, because the active segment grows past its start.
            if let Err(error) =
                self.disk.remove_file(&name).and_then(|()| self.disk.sync_directory())
            {
                self.segments.set_end(start, start);
                writer.failure = Some(format!("file={name} could not be removed: {error}"));
            }
            return Err(error);
        }
        self.segments.set_end(start, u64::MAX);
        self.segments.set_end(writer.segment_start, start);
        writer.unsynced_files.push(std::mem::replace(&mut writer.file, file));
        (writer.segment_start, writer.end) = (start, start + header.len() as u64);
        writer.is_directory_unsynced = true;
        Ok(())
    }

    /// Starts a new segment, so that the active one can be removed later.
    pub fn seal_segment(&self) -> Result<()> {
        self.sync()?;
        let mut writer = self.writer.lock();
        writer.check_health()?;
        self.start_segment(&mut writer)?;
        self.end.store(writer.end, Ordering::Release);
        Ok(())
    }

    /// Makes all earlier appends, and the final names of their attachments, durable. Appends
    /// continue meanwhile.
    pub fn sync(&self) -> Result<()> {
        self.sync_writer(true)
    }

    /// Like `sync`, but leaves the renames of attachments to recovery, which repeats those after the
    /// checkpoint. A checkpoint therefore needs a `sync` if `has_unsynced_renames`.
    pub fn sync_appends(&self) -> Result<()> {
        self.sync_writer(false)
    }

    pub fn has_unsynced_renames(&self) -> bool {
        self.writer.lock().unsynced_rename_id.is_some()
    }

    fn sync_writer(&self, includes_renames: bool) -> Result<()> {
        let _sync_guard = self.sync_lock.lock();
        let mut writer = self.writer.lock();
        writer.check_health()?;
        let end = writer.end;
        writer.is_directory_unsynced |= includes_renames && writer.unsynced_rename_id.is_some();
        if end == self.get_synced_end() && !writer.is_directory_unsynced {
            return Ok(());
        }
        let mut files = std::mem::take(&mut writer.unsynced_files);
        files.push(writer.file.clone());
        let includes_directory = std::mem::take(&mut writer.is_directory_unsynced);
        self.end.store(end, Ordering::Release);
        drop(writer);
        let result = self.sync_files(&files, includes_directory);
        let mut writer = self.writer.lock();
        if let Err(cause) = result {
            writer.failure = Some(cause);
            return writer.check_health();
        }
        let synced_bytes = end - self.synced_end.swap(end, Ordering::AcqRel);
        writer.unsynced_rename_id.take_if(|id| includes_directory && *id < end);
        let padding_bytes = (end / PADDING_DIVISOR)
            .max(PADDING_BYTES)
            .min(self.padding_bytes_max.min(self.segment_bytes / PADDING_DIVISOR));
        // Padding would double the writes of a bulk load.
        let is_padded = (1..padding_bytes).contains(&synced_bytes);
        let padding = is_padded.then(|| writer.extend_padding(padding_bytes)).flatten();
        if writer.end == end && end > writer.segment_start {
            // Without this frame, damage to the last batch would look like a torn tail. The next
            // append overwrites it, and a failure only loses that distinction.
            let frame = Control::Watermark.encode_frame(end, Some(end));
            let _ = writer.file.write_all_at(&frame, end - writer.segment_start);
        }
        if let Some(range) = padding {
            let file = writer.file.clone();
            drop(writer);
            file.start_writeback(range);
        }
        Ok(())
    }

    fn sync_files(
        &self,
        files: &[Arc<dyn DiskFile>],
        includes_directory: bool,
    ) -> Result<(), String> {
        let mut result = files.iter().try_for_each(|file| file.sync());
        if includes_directory {
            result = result.and_then(|()| self.disk.sync_directory());
        }
        result.map_err(|error| format!("fsync of log={} failed: {error}", self.prefix))
    }

    /// Returns the verified record at `address`: `Corrupt` if there is none, and `NotFound` if its
    /// segment was removed.
    pub fn read_record(&self, address: u64) -> Result<Record> {
        self.read_record_with_hint(address, RECORD_BYTES_HINT)
    }

    /// Like `read_record`, with a single read if the framed record has at most `record_bytes`.
    pub fn read_record_with_hint(&self, address: u64, record_bytes: usize) -> Result<Record> {
        match self.read_frame_at(address, record_bytes) {
            // The unreadable page may be behind the record. A scan decides, as it would in a replay.
            Err(StoreError::Io(error)) if is_medium_error(&error) => {
                match self.scan(address..address + 1).next().transpose()? {
                    Some(ScanItem::Record(record)) => Ok(record),
                    _ => Err(self.create_record_error(address)),
                }
            }
            result => result,
        }
    }

    fn create_record_error(&self, address: u64) -> StoreError {
        StoreError::Corrupt(format!("log={} has no valid record at address={address}", self.prefix))
    }

    fn read_frame_at(&self, address: u64, record_bytes: usize) -> Result<Record> {
        let segment = self.segments.find_segment(address)?;
        let available_bytes = segment.range.end.min(self.get_end()).saturating_sub(address);
        if available_bytes == 0 {
            return Err(StoreError::NotFound);
        }
        let create_error = || self.create_record_error(address);
        let read_at = |buffer: &mut [u8], skipped_bytes: usize| {
            let offset = address - segment.range.start + skipped_bytes as u64;
            segment.file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => create_error(),
                _ => error.into(),
            })
        };
        let first_bytes = available_bytes.min(record_bytes.max(HEADER_BYTES_MAX) as u64) as usize;
        let mut bytes = vec![0; first_bytes];
        read_at(&mut bytes, 0)?;
        let header = FrameHeader::parse(&bytes, address)
            .filter(|header| {
                !header.is_control && header.get_frame_bytes() as u64 <= available_bytes
            })
            .ok_or_else(create_error)?;
        bytes.resize(header.get_frame_bytes(), 0);
        if bytes.len() > first_bytes {
            read_at(&mut bytes[first_bytes..], first_bytes)?;
        }
        strip_checksum(&bytes, address).ok_or_else(create_error)?;
        bytes.truncate(header.header_bytes + header.payload_bytes);
        bytes.drain(..header.header_bytes);
        Ok(Record::new(&header, bytes))
    }

    /// Returns the location of the byte at `address`, for reads that the caller verifies.
    pub fn locate(&self, address: u64) -> Result<SegmentRange> {
        let segment = self.segments.find_segment(address)?;
        if !segment.range.contains(&address) {
            return Err(StoreError::NotFound);
        }
        Ok(SegmentRange { file: segment.file, offset: address - segment.range.start })
    }

    /// Returns false if the segment of `address` was removed. Opens no file.
    pub fn contains_address(&self, address: u64) -> bool {
        self.segments.contains_address(address)
    }

    /// Returns the start of the oldest segment, apart from the one at `excluded_start`.
    pub fn find_oldest_segment(&self, excluded_start: u64) -> Option<u64> {
        self.segments.find_first_start(excluded_start)
    }

    /// Returns the records that start in `range`, which must begin at a frame boundary.
    pub fn scan(&self, range: Range<u64>) -> LogScan<'_> {
        LogScan::new(&self.segments, range, self.get_end())
    }

    /// Returns false if `address` is inside a valid frame. Inside damage it may be a boundary.
    pub fn is_boundary(&self, address: u64) -> Result<bool> {
        let start = match self.segments.find_segment(address) {
            Ok(segment) => segment.range.start,
            Err(StoreError::NotFound) => 0,
            Err(error) => return Err(error),
        };
        let mut scan = self.scan(start..address);
        let mut is_in_damage = false;
        while let Some(item) = scan.read_frame()? {
            is_in_damage = !matches!(item, scan::FrameItem::Frame(..));
        }
        Ok(is_in_damage || scan.get_position() == address)
    }

    pub fn get_active_segment(&self) -> Result<Range<u64>> {
        let end = self.get_end();
        Ok(end - self.locate(end)?.offset..end)
    }

    pub fn list_sealed_segments(&self) -> Vec<Range<u64>> {
        let mut ranges = self.segments.list_ranges();
        ranges.retain(|range| range.end != u64::MAX);
        ranges
    }

    /// Makes the earlier removals of segments and attachments durable.
    pub fn sync_removals(&self) -> Result<()> {
        self.store_watermark().map(drop)
    }

    /// Syncs the log and the directory, so that relocated records and earlier removals are durable,
    /// then removes a sealed segment.
    pub fn remove_segment(&self, start: u64) -> Result<()> {
        if start >= self.writer.lock().segment_start {
            return Err(StoreError::InvalidInput(format!("segment_start={start} is not sealed")));
        }
        self.store_watermark()?;
        self.segments.remove_segment(start)
    }
}
