//! The framing of one record.
//!
//! ```text
//! frame        = descriptor [unsynced_bytes] header_check payload checksum
//! descriptor   = varint(payload_bytes << 3 | flags)
//! header_check = the first 1 byte (4 from LONG_PAYLOAD_BYTES on) of the preceding bytes' checksum
//! ```
//!
//! Both checksums are seeded with the frame's address. The header check lets a scan reject most
//! offsets of a damaged range without reading a payload.

use super::{Appended, RECORD_BYTES_MAX};
use crate::encoding::{CHECKSUM_BYTES, Reader, compute_checksum, push_checksum, push_varint};

/// The payload belongs to the log, and scans do not return it.
const CONTROL_FLAG: u64 = 1;
/// The next frame belongs to the same atomic batch.
const CONTINUES_FLAG: u64 = 2;
/// `unsynced_bytes` follows: everything before the address minus that count was durable.
const WATERMARK_FLAG: u64 = 4;
const FLAG_BITS: u32 = 3;
const LONG_PAYLOAD_BYTES: usize = 2048;
pub(super) const HEADER_BYTES_MAX: usize = 24;

fn get_check_bytes(payload_bytes: usize) -> usize {
    if payload_bytes < LONG_PAYLOAD_BYTES { 1 } else { CHECKSUM_BYTES }
}

#[derive(Clone, Copy)]
pub(super) struct FrameHeader {
    pub address: u64,
    pub header_bytes: usize,
    pub payload_bytes: usize,
    pub is_control: bool,
    pub continues: bool,
    /// The log's synced end when this frame was appended.
    pub watermark: Option<u64>,
}

impl FrameHeader {
    pub fn parse(bytes: &[u8], address: u64) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        let descriptor = reader.read_varint()?;
        let payload_bytes = usize::try_from(descriptor >> FLAG_BITS).ok()?;
        if payload_bytes > RECORD_BYTES_MAX {
            return None;
        }
        let watermark = match descriptor & WATERMARK_FLAG {
            0 => None,
            _ => Some(address.checked_sub(reader.read_varint()?)?),
        };
        let fields = &bytes[..bytes.len() - reader.get_rest().len()];
        let check = reader.read_bytes(get_check_bytes(payload_bytes))?;
        compute_checksum(fields, address).starts_with(check).then_some(Self {
            address,
            header_bytes: fields.len() + check.len(),
            payload_bytes,
            is_control: descriptor & CONTROL_FLAG != 0,
            continues: descriptor & CONTINUES_FLAG != 0,
            watermark,
        })
    }

    pub fn get_frame_bytes(&self) -> usize {
        self.header_bytes + self.payload_bytes + CHECKSUM_BYTES
    }

    pub fn get_payload_address(&self) -> u64 {
        self.address + self.header_bytes as u64
    }

    pub fn get_end(&self) -> u64 {
        self.address + self.get_frame_bytes() as u64
    }
}

/// The records of one atomic append.
pub struct LogBatch {
    bytes: Vec<u8>,
    start: u64,
    watermark: Option<u64>,
    /// The offset and the field length of the last frame, whose checksums are not yet written.
    open_frame: Option<(usize, usize)>,
    pub(super) payload_bytes_max: usize,
}

impl LogBatch {
    pub(super) fn new(start: u64, watermark: Option<u64>) -> Self {
        Self { bytes: Vec::new(), start, watermark, open_frame: None, payload_bytes_max: 0 }
    }

    /// Adds one record whose payload is the concatenation of `parts`.
    pub fn push(&mut self, parts: &[&[u8]]) -> Appended {
        self.push_frame(parts, 0)
    }

    pub(super) fn push_control(&mut self, payload: &[u8]) -> Appended {
        self.push_frame(&[payload], CONTROL_FLAG)
    }

    fn push_frame(&mut self, parts: &[&[u8]], mut flags: u64) -> Appended {
        self.close_frame(CONTINUES_FLAG);
        let offset = self.bytes.len();
        let address = self.start + offset as u64;
        let payload_bytes: usize = parts.iter().map(|part| part.len()).sum();
        self.payload_bytes_max = self.payload_bytes_max.max(payload_bytes);
        self.bytes.reserve(HEADER_BYTES_MAX + payload_bytes + CHECKSUM_BYTES);
        let watermark = self.watermark.take();
        flags |= watermark.map_or(0, |_| WATERMARK_FLAG);
        push_varint(&mut self.bytes, (payload_bytes as u64) << FLAG_BITS | flags);
        if let Some(watermark) = watermark {
            push_varint(&mut self.bytes, address - watermark);
        }
        self.open_frame = Some((offset, self.bytes.len() - offset));
        self.bytes.resize(self.bytes.len() + get_check_bytes(payload_bytes), 0);
        let payload_address = self.start + self.bytes.len() as u64;
        parts.iter().for_each(|part| self.bytes.extend_from_slice(part));
        let end = payload_address + (payload_bytes + CHECKSUM_BYTES) as u64;
        Appended { address, payload_address, end }
    }

    fn close_frame(&mut self, flags: u64) {
        let Some((offset, field_bytes)) = self.open_frame.take() else { return };
        let address = self.start + offset as u64;
        let frame = &mut self.bytes[offset..];
        frame[0] |= flags as u8;
        let descriptor = Reader::new(frame).read_varint().expect("push_frame wrote a varint");
        let check_bytes = get_check_bytes((descriptor >> FLAG_BITS) as usize);
        let check = compute_checksum(&frame[..field_bytes], address);
        frame[field_bytes..][..check_bytes].copy_from_slice(&check[..check_bytes]);
        push_checksum(&mut self.bytes, offset, address);
    }

    pub(super) fn into_bytes(mut self) -> Vec<u8> {
        self.close_frame(0);
        self.bytes
    }
}

/// The payload of a control frame.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Control {
    /// Only carries a watermark.
    Watermark,
    /// The first frame of a segment.
    SegmentStart { format_version: u64 },
    /// The last frame of a segment that has a successor.
    Seal,
    /// The file `part_name` becomes the attachment whose id is this frame's address.
    Attach { part_name: String },
}

impl Control {
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Watermark => Vec::new(),
            Self::SegmentStart { format_version } => {
                let mut bytes = vec![b'V'];
                push_varint(&mut bytes, *format_version);
                bytes
            }
            Self::Seal => vec![b'S'],
            Self::Attach { part_name } => [b"A", part_name.as_bytes()].concat(),
        }
    }

    pub fn parse(payload: &[u8]) -> Option<Self> {
        match payload {
            [] => Some(Self::Watermark),
            [b'V', rest @ ..] => {
                Some(Self::SegmentStart { format_version: Reader::new(rest).read_varint()? })
            }
            [b'S'] => Some(Self::Seal),
            [b'A', rest @ ..] => {
                Some(Self::Attach { part_name: str::from_utf8(rest).ok()?.into() })
            }
            _ => None,
        }
    }

    /// Returns this payload as a whole frame at `address`.
    pub fn encode_frame(&self, address: u64, watermark: Option<u64>) -> Vec<u8> {
        let mut batch = LogBatch::new(address, watermark);
        batch.push_control(&self.encode());
        batch.into_bytes()
    }
}
