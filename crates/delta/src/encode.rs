//! Encoding of a snapshot, or of a delta against a readable base.

use crate::encoding::{Encoding, Header, check_content_size, write_encoding};
use crate::error::Result;
use crate::frame::{decode_units, write_stream};
use crate::matcher::{Effort, Matcher};
use crate::source::{ReadAt, read_range};
use crate::window::{EncodedWindow, WindowContents, get_window_range};
use std::io::Write;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncodeOptions {
    /// The Zstandard level of instructions, literals and differences. Levels above 7 also
    /// search harder for matches in large files, and encode one window at a time.
    pub compression_level: i32,
}

impl EncodeOptions {
    /// For the save path.
    pub const FAST: Self = Self { compression_level: 3 };
    /// For background recompression. Higher levels do not pay; see `journal/decisions/recompression.md`.
    pub const COLD: Self = Self { compression_level: 16 };
}

impl Default for EncodeOptions {
    fn default() -> Self {
        Self::FAST
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EncodeSummary {
    /// The length of the encoding.
    pub encoded_bytes: u64,
    /// The bytes of the target that derive from the base.
    pub copied_bytes: u64,
}

pub fn encode_snapshot(
    target: &dyn ReadAt,
    options: &EncodeOptions,
    output: &mut dyn Write,
) -> Result<EncodeSummary> {
    let header = Header::new(true, target.get_length());
    write_encoding(header, options, output, |index| compress_window(target, header, index, options))
}

/// Writes a snapshot of `target`, of which `delta` is an encoding. The windows of `delta` that copy
/// nothing are reused as they are, so a rewritten file is compressed only once.
pub fn convert_to_snapshot(
    delta: &Encoding,
    target: &dyn ReadAt,
    options: &EncodeOptions,
    output: &mut dyn Write,
) -> Result<EncodeSummary> {
    let header = Header::new(true, delta.get_target_size());
    write_encoding(header, options, output, |index| {
        let range = get_window_range(header.target_size, index);
        let literal_bytes = delta.read_window(index)?.instructions.literal_bytes as u64;
        if delta.is_snapshot() || literal_bytes < range.end - range.start {
            return compress_window(target, header, index, options);
        }
        EncodedWindow::convert_to_snapshot(&delta.read_stored_window(index)?, header, index)
    })
}

pub(crate) fn compress_window(
    target: &dyn ReadAt,
    header: Header,
    index: usize,
    options: &EncodeOptions,
) -> Result<EncodedWindow> {
    let bytes = read_range(target, get_window_range(header.target_size, index))?;
    Ok(WindowContents::new(&bytes, Vec::new(), Vec::new()).serialize(header, index, options))
}

impl Encoding {
    /// Estimates from a few samples how many bytes shorter this would be with `options`, and how
    /// many bytes that would compress.
    pub fn estimate_saved_bytes(&self, options: &EncodeOptions) -> Result<(u64, u64)> {
        const SAMPLE_COUNT: u64 = 4;
        const SAMPLE_BYTES: usize = 16 << 10;
        if let Some(link) = &self.token_link {
            return link.delta.estimate_saved_bytes(options);
        }
        let share_bytes = self.get_encoded_size() / SAMPLE_COUNT;
        let (mut saved_bytes, mut plain_bytes) = (0, 0);
        for offset in (0..SAMPLE_COUNT).map(|index| index * share_bytes + share_bytes / 2) {
            let window = self.read_window(self.find_window(offset))?;
            let unit = window.get_units().find(|unit| offset < unit.stored.end);
            let Some(unit) = unit.filter(|unit| unit.is_compressed()) else {
                plain_bytes += share_bytes;
                continue;
            };
            let mut plain = vec![0; unit.plain.len()];
            decode_units(self.get_source(), std::slice::from_ref(unit), &mut plain)?;
            let sample = &plain[..plain.len().min(SAMPLE_BYTES)];
            let [fast_length, length] = [&EncodeOptions::FAST, options].map(|options| {
                let (level, mut frame) = (options.compression_level, Vec::new());
                write_stream(sample, sample.len(), level, true, &mut Vec::new(), &mut frame);
                frame.len() as u64
            });
            saved_bytes += share_bytes * fast_length.saturating_sub(length) / fast_length;
            plain_bytes += share_bytes * plain.len() as u64 / (unit.stored.end - unit.stored.start);
        }
        Ok((saved_bytes, plain_bytes))
    }
}

/// Writes a delta. The output depends only on the two contents and `options`.
pub fn encode_delta(
    base: &dyn ReadAt,
    target: &dyn ReadAt,
    options: &EncodeOptions,
    output: &mut dyn Write,
) -> Result<EncodeSummary> {
    check_content_size(base.get_length(), "base")?;
    let header = Header::new(false, target.get_length());
    let matcher = Matcher::new(base, Effort::select(header.target_size, options))?;
    write_encoding(header, options, output, |index| {
        let range = get_window_range(header.target_size, index);
        let bytes = read_range(target, range.clone())?;
        Ok(matcher.match_window(&bytes, range.start)?.serialize(header, index, options))
    })
}
