//! Finds the end of a log after a crash, and cuts the log back to it.

use std::io;
use std::sync::Arc;

use deltastore_runtime::DiskFile;

use super::frame::{Control, HEADER_BYTES_MAX};
use super::scan::{FrameItem, LogScan};
use super::segments::Segments;
use super::{FORMAT_VERSION, Writer};
use crate::encoding::CHECKSUM_BYTES;
use crate::{Result, StoreError};

const REWRITE_BYTES: u64 = 1 << 20;

pub(super) struct Tail {
    /// Everything before this address is known to have been synced.
    pub watermark: u64,
    /// The end of the last batch that is kept.
    pub end: u64,
    /// The id and the part name of each attachment after the checkpoint.
    pub attachments: Vec<(u64, String)>,
    /// Whether appends continue in a new segment, so that an unreadable page stays as it is.
    pub is_abandoned: bool,
}

/// Returns the format version of the last segment, if it is readable. Refuses a log that a later
/// release has appended to, which starts a segment first.
pub(super) fn check_format_version(segments: &Segments) -> Result<Option<u64>> {
    let Some(range) = segments.list_ranges().pop() else { return Ok(None) };
    let mut scan = LogScan::new(segments, range.clone(), range.end);
    if let Some(FrameItem::Frame(header, payload)) = scan.read_frame()?
        && header.is_control
        && let Some(Control::SegmentStart { format_version }) = Control::parse(payload)
    {
        let file_name = segments.get_file_name(range.start);
        StoreError::check_format_version(&file_name, format_version, FORMAT_VERSION)?;
        return Ok(Some(format_version));
    }
    Ok(None)
}

/// A frame ends with a checksum, so a checkpoint after zeros is in the padding of a log that was
/// rolled back apart from its index.
fn follows_zeros(segments: &Segments, checkpoint: u64) -> bool {
    let address = checkpoint.checked_sub(CHECKSUM_BYTES as u64);
    address.is_some_and(|address| has_zeros::<CHECKSUM_BYTES>(segments, address))
}

/// Returns whether `LENGTH` readable zeros start at `address`.
fn has_zeros<const LENGTH: usize>(segments: &Segments, address: u64) -> bool {
    let mut bytes = [0; LENGTH];
    segments.find_segment(address).is_ok_and(|segment| {
        let result = segment.file.read_exact_at(&mut bytes, address - segment.range.start);
        result.is_ok() && bytes == [0; LENGTH]
    })
}

/// Scans from `checkpoint`. Invalid bytes below `stored_watermark` or a later frame's watermark were
/// durable, so they are damage and the frames after them are kept. Any others are a torn tail.
pub(super) fn find_tail(
    segments: &Segments,
    checkpoint: u64,
    stored_watermark: u64,
    abandons_unreadable: bool,
) -> Result<Tail> {
    let file_end = segments.list_ranges().pop().map_or(0, |range| range.end);
    let is_valid = checkpoint <= file_end && !follows_zeros(segments, checkpoint);
    let start = if is_valid { checkpoint } else { 0 };
    let mut tail =
        Tail { watermark: start, end: start, attachments: Vec::new(), is_abandoned: false };
    // The start of each invalid range above the watermark, and the batch boundary before it.
    let mut tears: Vec<(u64, u64)> = Vec::new();
    let (mut frames_end, mut damage_starts) = (start, Vec::new());
    let mut scan = LogScan::new(segments, start..file_end, file_end).with_long_reads();
    while let Some(item) = scan.read_frame()? {
        match item {
            FrameItem::Damage(range) => {
                tears.push((range.start, tail.end));
                damage_starts.push(range.start);
            }
            FrameItem::Gap(range) => {
                // A segment is removed only after a sync, whose watermark frame a crash may lose.
                (tail.watermark, tail.end) = (tail.watermark.max(range.end), range.end);
                tears.clear();
            }
            FrameItem::Frame(header, payload) => {
                frames_end = header.get_end();
                if let Some(watermark) = header.watermark {
                    tail.watermark = tail.watermark.max(watermark);
                    tears.retain(|&(start, _)| start >= tail.watermark);
                }
                let control = header.is_control.then(|| Control::parse(payload)).flatten();
                // A seal without a successor is cut off. Appends behind it could be lost, and would
                // then look like a removed segment.
                if !header.continues && control != Some(Control::Seal) {
                    tail.end = header.get_end();
                }
                match control {
                    Some(Control::Attach { part_name }) => {
                        tail.attachments.push((header.address, part_name))
                    }
                    // The append that overwrote it may be lost although later ones are not.
                    Some(Control::Watermark) => tears.push((header.address, tail.end)),
                    _ => {}
                }
            }
        }
    }
    tail.watermark = tail.watermark.max(stored_watermark);
    // The page may hold acknowledged records and become readable again, so it is never cut off.
    // Only padding follows the zeros after the last frame.
    let is_padded = frames_end >= tail.watermark
        && segments.find_next_start(frames_end).is_none()
        && has_zeros::<HEADER_BYTES_MAX>(segments, frames_end);
    let checked_end = if is_padded { frames_end } else { u64::MAX };
    tail.is_abandoned = scan.unreadable_pages.overlaps(tail.watermark..checked_end);
    if tail.is_abandoned && abandons_unreadable && start > 0 {
        tail.end = tail.watermark;
    } else if tail.is_abandoned {
        let file_name =
            segments.list_ranges().pop().map(|range| segments.get_file_name(range.start));
        return Err(StoreError::Io(io::Error::other(format!(
            "the last records up to file={} cannot be read; replace the disk",
            file_name.unwrap_or_default()
        ))));
    }
    tears.retain(|&(start, _)| start >= tail.watermark);
    tail.end = tears.first().map_or(tail.end, |&(_, boundary)| boundary).max(tail.watermark);
    let is_discarded =
        |address: &&u64| **address >= tail.end && !has_zeros::<1>(segments, **address);
    if let Some(address) = damage_starts.iter().find(is_discarded) {
        tracing::warn!(address, "cutting off a log's last batch, which is torn or damaged");
    }
    tail.attachments.retain(|&(id, _)| id < tail.end);
    Ok(tail)
}

/// Writes the bytes above the watermark again. If an fsync failed before the process restarted,
/// they may be readable without being durable, and another fsync alone would not change that.
pub(super) fn rewrite_tail(segments: &Segments, tail: &Tail) -> Result<Vec<Arc<dyn DiskFile>>> {
    let mut files = Vec::new();
    for range in segments.list_ranges() {
        let (start, end) = (range.start.max(tail.watermark), range.end.min(tail.end));
        if start >= end {
            continue;
        }
        let file = segments.find_segment(start)?.file;
        for address in (start..end).step_by(REWRITE_BYTES as usize) {
            let mut bytes = vec![0; REWRITE_BYTES.min(end - address) as usize];
            file.read_exact_at(&mut bytes, address - range.start)?;
            file.write_all_at(&bytes, address - range.start)?;
        }
        files.push(file);
    }
    Ok(files)
}

/// Removes everything from `end` on, and returns the writer that continues there. Nothing may be
/// appended before it is synced, or frames of the old tail could reappear behind new ones.
pub(super) fn truncate_log(segments: &Segments, end: u64) -> Result<Writer> {
    let mut ranges = segments.list_ranges();
    while let Some(range) = ranges.pop_if(|range| range.start > end) {
        segments.remove_segment(range.start)?;
    }
    let start = ranges.last().filter(|range| range.end >= end).map_or(end, |range| range.start);
    segments.set_end(start, u64::MAX);
    let file = segments.find_segment(start)?.file;
    file.set_length(end - start)?;
    Ok(Writer {
        file,
        segment_start: start,
        end,
        padding_end: end,
        announced_watermark: 0,
        unsynced_files: Vec::new(),
        is_directory_unsynced: true,
        unsynced_rename_id: None,
        failure: None,
    })
}
