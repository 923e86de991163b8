//! The count of the bytes that the reads of a chain decode, and its limit.

use crate::encoding::Encoding;
use crate::error::{DeltaError, Result};
use crate::instruction::ExtentKind;
use crate::window::count_windows;
use std::sync::atomic::{AtomicU64, Ordering};

/// The length of the frames of a large snapshot.
const FRAME_BYTES: u64 = 128 << 10;

impl Encoding {
    /// Returns the bytes of a snapshot of the base that a read of this delta decodes, if no window
    /// finds a frame in the cache. The conversions of a token delta are not counted.
    pub fn count_base_frame_bytes(&self) -> Result<u64> {
        let window_count =
            if self.is_token_delta() { 0 } else { count_windows(self.get_target_size()) };
        let (mut frame_count, mut frames) = (0, Vec::new());
        for index in 0..window_count {
            let mut start = 0;
            for extent in &self.read_window(index)?.instructions.extents {
                let length = u64::from(extent.end - std::mem::replace(&mut start, extent.end));
                if extent.kind != ExtentKind::Literal {
                    let offset = extent.get_base_offset();
                    frames.extend(offset / FRAME_BYTES..(offset + length).div_ceil(FRAME_BYTES));
                }
            }
            frames.dedup();
            frames.sort_unstable();
            frames.dedup();
            frame_count += frames.drain(..).len() as u64;
        }
        Ok(frame_count * FRAME_BYTES)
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
            return Err(DeltaError::InvalidInput(format!(
                "the delta is too fragmented: a read decodes more than {limit} bytes"
            )));
        }
        Ok(())
    }
}
