//! Finds a cursor from which a scan reaches an offset, without the bytes long before it.

use super::signature::{Signature, find_last_frame, find_signature};
use super::streams::{DAMAGED_STREAM_BYTES_MIN, STREAM_BYTES_MIN};
use super::window::Window;
use super::{Cursor, State};
use crate::deflate::{Decoder, Step, is_dynamic_header, is_plausible_start};

/// What `find_restart_point` needs after its range, to test a header there.
pub const START_LOOKAHEAD_BYTES: u64 = 68 << 10;
/// Most headers of a stream are shorter.
const HEADER_BYTES_MAX: usize = 512;
/// Bounds the work of a range of false headers.
const TESTED_HEADER_COUNT_MAX: usize = 1 << 10;
const TESTED_STEP_COUNT_MAX: usize = 32;

/// Returns the last cursor before the offset `end` at which a piece starts and shares no byte: the
/// header of a stream, or a dynamic deflate block at a byte boundary. `bytes` is at `offset`.
pub fn find_restart_point(bytes: &[u8], offset: u64, end: u64) -> Option<Cursor> {
    let window = Window::new(bytes.into(), offset);
    let (data, end) = (&window.data, window.convert_to_data_position(8 * end) / 8);
    // The search for a block takes a hundred times as long as that for a frame.
    let frame_offset = find_last_frame(data, end);
    let mut block_offsets = frame_offset.map_or(0, |offset| offset + 1)..end;
    let block_offset = block_offsets.rfind(|offset| is_dynamic_header(data, 8 * offset));
    // The first block of a stream is one too.
    let start = block_offset
        .map_or(frame_offset.unwrap_or(0), |offset| offset.saturating_sub(HEADER_BYTES_MAX));
    let find_next = |last: &Signature| find_signature(data, last.range.start + 1..end);
    let signatures = std::iter::successors(find_signature(data, start..end), find_next);
    let is_valid = |signature: &Signature| {
        block_offset.is_none_or(|offset| offset <= signature.range.end)
            && (matches!(signature.state, State::Zstandard(_))
                || is_deflate(data, 8 * signature.range.end))
    };
    let found =
        Vec::from_iter(signatures).into_iter().rev().take(TESTED_HEADER_COUNT_MAX).find(is_valid);
    let (offset, state) = match found {
        Some(signature) => (signature.range.start, State::OutsideStream),
        None => (block_offset?, State::Deflate(Default::default())),
    };
    Some(Cursor { position: window.convert_to_content_position(8 * offset), state })
}

/// Returns whether the scan would accept a stream at the bit `start`.
fn is_deflate(data: &[u8], start: usize) -> bool {
    let (Ok(mut decoder), mut tokens) = (Decoder::new(data, start, &[]), Vec::new()) else {
        return false;
    };
    for _ in 0..TESTED_STEP_COUNT_MAX {
        let step = decoder.decode_step(8 * data.len(), &mut tokens);
        let length = (decoder.position - start) / 8;
        match step {
            Ok(Step::InsideStream) if length < DAMAGED_STREAM_BYTES_MIN => {}
            Ok(_) => return length >= STREAM_BYTES_MIN && is_plausible_start(&tokens),
            Err(_) => return false,
        }
    }
    is_plausible_start(&tokens)
}
