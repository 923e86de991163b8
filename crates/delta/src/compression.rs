//! Zstandard with per-thread contexts, and detection of incompressible data.

use crate::error::{DeltaError, Result, ensure_valid};
use std::cell::RefCell;
use zstd::zstd_safe::{self, CCtx, DCtx};

/// Below this length the Zstandard frame header outweighs any gain.
const COMPRESSIBLE_BYTES_MIN: usize = 48;
/// Contexts of higher levels take tens of MiB, so threads do not retain them.
pub(crate) const FAST_LEVEL_MAX: i32 = 7;
/// Compression must save at least 1 / `SAVING_DIVISOR_MIN` of the input.
const SAVING_DIVISOR_MIN: usize = 128;
const SAMPLE_COUNT: usize = 1024;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Appends `plain` to `output` as one Zstandard frame and returns the frame's length, or appends
/// nothing and returns `None` if compression does not save enough.
pub(crate) fn compress(plain: &[u8], level: i32, output: &mut Vec<u8>) -> Option<usize> {
    if plain.len() < COMPRESSIBLE_BYTES_MIN || (level <= FAST_LEVEL_MAX && is_random(plain)) {
        return None;
    }
    let start = output.len();
    output.reserve(zstd_safe::compress_bound(plain.len()));
    let mut cursor = std::io::Cursor::new(&mut *output);
    cursor.set_position(start as u64);
    let result = if level <= FAST_LEVEL_MAX {
        COMPRESSOR.with_borrow_mut(|context| context.compress(&mut cursor, plain, level))
    } else {
        zstd_safe::compress(&mut cursor, plain, level)
    };
    let length =
        result.ok().filter(|&length| length < plain.len() - plain.len() / SAVING_DIVISOR_MIN);
    output.truncate(start + length.unwrap_or(0));
    length
}

/// Like `compress`, for a plane of a filtered frame. Most are noise around a prediction, in which a
/// search for matches only costs time and bytes.
pub(crate) fn compress_plane(plain: &[u8], level: i32, output: &mut Vec<u8>) -> Option<usize> {
    compress(plain, if level <= FAST_LEVEL_MAX { level.min(1) } else { level }, output)
}

/// Decompresses `stored`, which must fill `plain` exactly.
pub(crate) fn decompress(stored: &[u8], plain: &mut [u8]) -> Result<()> {
    let expected = plain.len();
    let actual =
        DECOMPRESSOR.with_borrow_mut(|context| context.decompress(plain, stored)).map_err(
            |code| DeltaError::corrupt(format!("zstd: {}", zstd_safe::get_error_name(code))),
        )?;
    ensure_valid!(actual == expected, "frame holds {actual} bytes, expected {expected}");
    Ok(())
}

/// Returns whether `bytes` has a uniform byte distribution and no repeated substrings.
pub(crate) fn is_random(bytes: &[u8]) -> bool {
    bytes.len() >= SAMPLE_COUNT && has_uniform_bytes(bytes) && !has_repeats(bytes)
}

/// Compares the collision count of a sample with that of the uniform distribution.
fn has_uniform_bytes(bytes: &[u8]) -> bool {
    const RUN_BYTES: usize = 8;
    let sample_count = (bytes.len() / 32).max(SAMPLE_COUNT);
    let run_count = sample_count / RUN_BYTES;
    let mut counts = [0u32; 256];
    for run in bytes.chunks_exact(bytes.len() / run_count).take(run_count) {
        run[..RUN_BYTES].iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    }
    let total = (run_count * RUN_BYTES) as u64;
    let collision_count = counts.iter().map(|&count| u64::from(count).pow(2)).sum::<u64>() - total;
    collision_count * 256 < total * (total - 1) / 100 * 108
}

/// Looks for repeated 8-byte words at the offsets where one anchor byte occurs.
pub(crate) fn has_repeats(bytes: &[u8]) -> bool {
    const SLOT_BITS: u32 = 11;
    let mut slots = [0u32; 1 << SLOT_BITS];
    let (mut anchor_count, mut repeat_count) = (0, 0);
    for offset in memchr::memchr_iter(bytes[bytes.len() / 2], &bytes[..bytes.len() - 8]) {
        let hash =
            crate::matcher::load_word(bytes, offset).wrapping_mul(crate::matcher::MULTIPLIER);
        let fingerprint = (hash >> 21) as u32;
        let slot = &mut slots[(hash >> (64 - SLOT_BITS)) as usize];
        repeat_count += usize::from(std::mem::replace(slot, fingerprint) == fingerprint);
        anchor_count += 1;
    }
    repeat_count * 64 > anchor_count
}
