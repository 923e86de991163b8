//! The framing of batched contents. A body is a sequence of frames:
//!
//! ```text
//! frame = header_length: u32 LE, payload_length: u32 LE, header: JSON, payload
//! ```

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::STAGE_BODY_BYTES_MAX;
use crate::{ErrorCode, Result};

/// The media type of a framed body. It carries the version of the framing.
pub const FRAMES_CONTENT_TYPE: &str = "application/vnd.deltastore.frames.v1";
pub const FRAME_PREFIX_BYTES: usize = 8;
const FRAME_HEADER_BYTES_MAX: usize = 64 << 10;

/// Appends the part of a frame that precedes its payload.
pub fn write_frame_header(output: &mut Vec<u8>, header: &impl Serialize, payload_length: usize) {
    let start = output.len();
    let payload_length = u32::try_from(payload_length).expect("payload_length is below 4 GiB");
    output.extend_from_slice(&[0; 4]);
    output.extend_from_slice(&payload_length.to_le_bytes());
    serde_json::to_writer(&mut *output, header).expect("a frame header is serializable");
    let header_length = (output.len() - start - FRAME_PREFIX_BYTES) as u32;
    output[start..start + 4].copy_from_slice(&header_length.to_le_bytes());
}

/// Appends a frame.
pub fn write_frame(output: &mut Vec<u8>, header: &impl Serialize, payload: &[u8]) {
    write_frame_header(output, header, payload.len());
    output.extend_from_slice(payload);
}

fn parse_lengths(input: &[u8]) -> Result<Option<(usize, usize)>> {
    let Some(&prefix) = input.first_chunk::<FRAME_PREFIX_BYTES>() else { return Ok(None) };
    let lengths = u64::from_le_bytes(prefix);
    let (header_length, payload_length) = (lengths as u32 as usize, (lengths >> 32) as usize);
    if header_length > FRAME_HEADER_BYTES_MAX || payload_length > STAGE_BODY_BYTES_MAX {
        return Err(ErrorCode::TooLarge.with_message(format!(
            "a frame has header_length={header_length} and payload_length={payload_length}; \
             the limits are {FRAME_HEADER_BYTES_MAX} and {STAGE_BODY_BYTES_MAX}"
        )));
    }
    Ok(Some((header_length, payload_length)))
}

/// Removes the first frame from `input` and returns its header and payload. Returns `None`, and
/// leaves `input` as it is, if the frame is incomplete.
pub fn split_frame<H: DeserializeOwned>(input: &mut Bytes) -> Result<Option<(H, Bytes)>> {
    let Some((header_length, payload_length)) = parse_lengths(input)? else { return Ok(None) };
    let header_end = FRAME_PREFIX_BYTES + header_length;
    if input.len() < header_end + payload_length {
        return Ok(None);
    }
    let header =
        serde_json::from_slice(&input[FRAME_PREFIX_BYTES..header_end]).map_err(|error| {
            ErrorCode::InvalidRequest.with_message(format!("a frame header is invalid: {error}"))
        })?;
    Ok(Some((header, input.split_to(header_end + payload_length).split_off(header_end))))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::ContentHash;
    use crate::api::{BodyFormat, StageHeader};

    fn create_frame() -> (StageHeader, Vec<u8>) {
        let format = BodyFormat::Delta(ContentHash::compute(b"base"));
        let header = StageHeader { path: "assets/a".into(), format, ..StageHeader::default() };
        let mut frame = Vec::new();
        write_frame(&mut frame, &header, b"payload");
        (header, frame)
    }

    #[test]
    fn frame_is_returned_only_when_complete() {
        let (header, frame) = create_frame();
        for length in 0..frame.len() {
            let mut input = Bytes::copy_from_slice(&frame[..length]);
            assert_eq!(split_frame::<StageHeader>(&mut input), Ok(None));
            assert_eq!(input.len(), length);
        }
        let mut input = Bytes::from(frame.repeat(2));
        assert_eq!(split_frame(&mut input), Ok(Some((header, Bytes::from("payload")))));
        assert_eq!(input, frame);
    }

    #[test]
    fn mutated_frames_never_yield_more_than_the_input() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut frame = create_frame().1;
            for _ in 0..rng.random_range(1..4) {
                let index = rng.random_range(0..frame.len());
                frame[index] = rng.random();
            }
            let (length, mut input) = (frame.len(), Bytes::from(frame));
            if let Ok(Some((_, payload))) = split_frame::<StageHeader>(&mut input) {
                assert!(payload.len() + input.len() < length);
            }
        }
    }
}
