//! The count of the bytes that the reads of a chain decode, and its limit.

use crate::encoding::Encoding;
use crate::error::{DeltaError, Result};
use crate::instruction::ExtentKind;
use crate::window::count_windows;
use deltastore_scheduler::map_in_order;
use std::sync::atomic::{AtomicU64, Ordering};

/// The length of the frames of a large snapshot.
const FRAME_BYTES: u64 = 128 << 10;

/// A delta's windows are parsed by one thread for each this many of its bytes.
const SERIAL_DELTA_BYTES_MAX: u64 = 128 << 10;

/// How a read of a delta accesses its base.
pub struct BaseAccess {
    /// The bytes of a snapshot of the base that it decodes, if no window finds a frame in the
    /// cache. For a token delta, this is scaled from tokens to bytes.
    pub frame_bytes: u64,
    /// Whether an average window jumps between frames more than twice, or needs frames of 1.5 times
    /// its length. Such a delta multiplies the scattering of the links below it.
    pub is_reordering: bool,
}

impl Encoding {
    pub fn measure_base_access(&self) -> Result<BaseAccess> {
        let plain = self.get_plain();
        let window_count = count_windows(plain.get_target_size());
        let count_frames = |index| -> Result<_> {
            let (mut start, mut frames) = (0, Vec::new());
            for extent in &plain.read_window(index)?.instructions.extents {
                let length = u64::from(extent.end - std::mem::replace(&mut start, extent.end));
                if extent.kind != ExtentKind::Literal {
                    let offset = extent.get_base_offset();
                    frames.extend(offset / FRAME_BYTES..(offset + length).div_ceil(FRAME_BYTES));
                }
            }
            frames.dedup();
            let jump_count = frames.windows(2).filter(|pair| pair[1] != pair[0] + 1).count();
            frames.sort_unstable();
            frames.dedup();
            Ok((frames.len() as u64, jump_count))
        };
        let (mut frame_count, mut jump_count) = (0, 0);
        let pending_count_max = (plain.get_encoded_size() / SERIAL_DELTA_BYTES_MAX) as usize;
        map_in_order(
            window_count,
            |_| pending_count_max,
            count_frames,
            |(window_frame_count, window_jump_count)| {
                frame_count += window_frame_count;
                jump_count += window_jump_count;
                Ok(())
            },
        )?;
        let scale = self.get_target_size() as f64 / plain.get_target_size().max(1) as f64;
        let frame_bytes = ((frame_count * FRAME_BYTES) as f64 * scale) as u64;
        let is_reordering =
            jump_count > 2 * window_count || 2 * frame_bytes > 3 * self.get_target_size();
        Ok(BaseAccess { frame_bytes, is_reordering })
    }
}

pub(crate) struct WorkMeter {
    decoded_bytes: AtomicU64,
    max_decoded_bytes: AtomicU64,
}

impl Default for WorkMeter {
    fn default() -> Self {
        Self { decoded_bytes: 0.into(), max_decoded_bytes: u64::MAX.into() }
    }
}

impl WorkMeter {
    pub fn set_limit(&self, max_decoded_bytes: u64) {
        self.max_decoded_bytes.store(max_decoded_bytes, Ordering::Relaxed);
    }

    pub fn get_decoded_bytes(&self) -> u64 {
        self.decoded_bytes.load(Ordering::Relaxed)
    }

    pub fn record_work(&self, byte_count: usize) -> Result<()> {
        let previous = self.decoded_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        let limit = self.max_decoded_bytes.load(Ordering::Relaxed);
        if previous + byte_count as u64 > limit {
            return Err(DeltaError::WorkLimit { max_decoded_bytes: limit });
        }
        Ok(())
    }
}
