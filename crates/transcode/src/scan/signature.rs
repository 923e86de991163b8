//! The headers that precede a compressed stream: zlib, gzip, a zip entry and a Zstandard frame.

use std::ops::Range;

use super::State;
use crate::bits::{take_bytes, take_integer};
use crate::zstandard::get_frame_header_length;

/// The limit on the name and on the comment in a gzip header, which bounds the work of a false one.
const GZIP_TEXT_BYTES_MAX: usize = 1024;
const GROUP_BYTES: usize = 32;

#[inline(always)]
fn is_zlib_header(pair: u16) -> bool {
    (pair & 0x8f20 == 0x0800) & pair.is_multiple_of(31)
}

/// Has no branches, so that the compiler tests a group of offsets at once.
#[inline(always)]
fn may_start_header(first: u8, second: u8) -> bool {
    let pair = u16::from(first) << 8 | u16::from(second);
    is_zlib_header(pair) | (pair == 0x1f8b) | (pair == 0x504b) | (pair == 0x28b5)
}

fn may_hold_header(group: &[u8; GROUP_BYTES + 1]) -> bool {
    (0..GROUP_BYTES)
        .fold(false, |any, index| any | may_start_header(group[index], group[index + 1]))
}

pub(super) struct Signature {
    pub range: Range<usize>,
    /// The state after it.
    pub state: State,
}

/// Finds the first header that starts in `range`.
pub(super) fn find_signature(bytes: &[u8], range: Range<usize>) -> Option<Signature> {
    let starts = range.clone().step_by(GROUP_BYTES);
    starts.filter(|&start| bytes[start..].first_chunk().is_none_or(may_hold_header)).find_map(
        |start| {
            (start..range.end.min(start + GROUP_BYTES)).find_map(|offset| {
                let (length, state) = parse_header(&bytes[offset..])?;
                let range = offset..offset + length;
                (range.end < bytes.len()).then_some(Signature { range, state })
            })
        },
    )
}

/// Returns the offset of the last Zstandard frame that starts before `end`.
pub(super) fn find_last_frame(bytes: &[u8], end: usize) -> Option<usize> {
    let is_frame = |&offset: &usize| {
        get_frame_header_length(&bytes[offset..])
            .is_some_and(|length| offset + length < bytes.len())
    };
    memchr::memmem::rfind_iter(&bytes[..end], b"\x28\xb5\x2f\xfd").find(is_frame)
}

fn parse_header(bytes: &[u8]) -> Option<(usize, State)> {
    let length = match *bytes {
        [first, second, ..] if !may_start_header(first, second) => return None,
        [first, second, ..] if is_zlib_header(u16::from_be_bytes([first, second])) => 2,
        [0x1f, 0x8b, 8, flags @ ..32, ..] => get_gzip_header_length(bytes, flags)?,
        [b'P', b'K', 3, 4, _, _, _, _, 8, 0, ..] => {
            let mut lengths = bytes.get(26..)?;
            30 + take_integer(&mut lengths, 2).ok()? + take_integer(&mut lengths, 2).ok()?
        }
        _ => return Some((get_frame_header_length(bytes)?, State::Zstandard(Box::default()))),
    };
    Some((length, State::Deflate(Default::default())))
}

/// See RFC 1952.
fn get_gzip_header_length(bytes: &[u8], flags: u8) -> Option<usize> {
    let [has_checksum, has_extra, has_name, has_comment] =
        [2, 4, 8, 16].map(|bit| flags & bit != 0);
    let mut rest = bytes.get(10..)?;
    if has_extra {
        let length = take_integer(&mut rest, 2).ok()?;
        take_bytes(&mut rest, length).ok()?;
    }
    for _ in 0..usize::from(has_name) + usize::from(has_comment) {
        rest = &rest[memchr::memchr(0, &rest[..rest.len().min(GZIP_TEXT_BYTES_MAX)])? + 1..];
    }
    Some(bytes.len() - rest.len() + 2 * usize::from(has_checksum))
}
