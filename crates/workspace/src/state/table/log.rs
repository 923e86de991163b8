//! The file that has the latest updates of a table.
//!
//! ```text
//! file  = "DSWS" format:u32 frame+
//! frame = length:u32 !length:u32 xxh3:u64 flags:u8 record*    (length and xxh3 cover the rest)
//! ```
//!
//! Integers are little-endian, and formats 1 to 4 have no flags. The first frame is written to a
//! temporary file and renamed. Each update appends one frame, and only those after the last synced
//! one can be torn.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::records::{Record, create_corruption_error, decode_records, encode_record};

const MAGIC: &[u8; 4] = b"DSWS";
pub const FORMAT_VERSION: u32 = 5;
const FIRST_FORMAT_WITH_FLAGS: u32 = 5;
const FILE_HEADER_BYTES: usize = 8;
const FRAME_HEADER_BYTES: usize = 16;

/// The writer did not wait for this frame to be durable.
pub const UNSYNCED_FLAG: u8 = 1;
/// The previous frame has `UNSYNCED_FLAG`, so a power loss may keep this one without it.
pub const FOLLOWS_UNSYNCED_FLAG: u8 = 2;

pub struct Log {
    pub format: u32,
    /// Oldest first.
    pub records: Vec<Record>,
    /// The length of the valid part of the file.
    pub byte_count: usize,
    pub has_unsynced_frame: bool,
}

pub fn encode_header() -> Vec<u8> {
    [*MAGIC, FORMAT_VERSION.to_le_bytes()].concat()
}

pub fn append_frame<'a>(
    bytes: &mut Vec<u8>,
    flags: u8,
    records: impl IntoIterator<Item = (&'a Bytes, &'a Bytes)>,
) -> io::Result<()> {
    let start = bytes.len();
    bytes.resize(start + FRAME_HEADER_BYTES, 0);
    bytes.push(flags);
    records.into_iter().for_each(|(key, value)| encode_record(bytes, key, value));
    let (header, body) = bytes[start..].split_at_mut(FRAME_HEADER_BYTES);
    let length = u32::try_from(body.len()).map_err(|_| io::ErrorKind::FileTooLarge)?;
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..8].copy_from_slice(&(!length).to_le_bytes());
    header[8..].copy_from_slice(&xxh3_64(body).to_le_bytes());
    Ok(())
}

/// Returns the flags and the range of the records of the frame at `offset`, if that frame is intact.
fn find_frame(bytes: &[u8], format: u32, offset: usize) -> Option<(u8, Range<usize>)> {
    let (length, rest) = bytes.get(offset..)?.split_first_chunk()?;
    let (inverse, rest) = rest.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let length = u32::from_le_bytes(*length);
    let body = rest.get(..length as usize).filter(|body| {
        u32::from_le_bytes(*inverse) == !length && xxh3_64(body) == u64::from_le_bytes(*checksum)
    })?;
    let start = offset + FRAME_HEADER_BYTES;
    match format {
        FIRST_FORMAT_WITH_FLAGS.. => Some((*body.first()?, start + 1..start + body.len())),
        _ => Some((0, start..start + body.len())),
    }
}

pub fn parse_log(bytes: Bytes) -> io::Result<Log> {
    let format = bytes.strip_prefix(MAGIC).and_then(<[u8]>::first_chunk);
    let format = u32::from_le_bytes(*format.ok_or_else(|| create_corruption_error("header"))?);
    if !(1..=FORMAT_VERSION).contains(&format) {
        return Err(io::Error::other(format!(
            "the workspace state has format={format}, and this program reads \
             format={FORMAT_VERSION}; upgrade deltastore"
        )));
    }
    let mut log = Log {
        format,
        records: Vec::new(),
        byte_count: FILE_HEADER_BYTES,
        has_unsynced_frame: false,
    };
    while let Some((flags, range)) = find_frame(&bytes, format, log.byte_count) {
        (log.byte_count, log.has_unsynced_frame) = (range.end, flags & UNSYNCED_FLAG != 0);
        log.records.append(&mut decode_records(&bytes.slice(range))?);
    }
    if log.byte_count == FILE_HEADER_BYTES {
        return Err(create_corruption_error("snapshot checksum"));
    }
    let mut later_frames =
        (log.byte_count..bytes.len()).filter_map(|offset| find_frame(&bytes, format, offset));
    match later_frames.any(|(flags, _)| flags & FOLLOWS_UNSYNCED_FLAG == 0) {
        true => Err(create_corruption_error("checksum of an update that is not the last")),
        false => Ok(log),
    }
}
