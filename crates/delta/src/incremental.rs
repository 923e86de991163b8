//! Encoding of a target whose bytes arrive over time.

use crate::encode::EncodeOptions;
use crate::encoding::{EncodingWriter, Header, check_content_size};
use crate::error::{DeltaError, Result};
use crate::hash::ContentHasher;
use crate::matcher::{Effort, OwnedMatcher};
use crate::source::ReadAt;
use crate::window::{WindowContents, count_windows, get_window_range};
use deltastore_scheduler::map_in_order;
use std::io::Write;
use std::sync::Arc;

/// Writes the same bytes as `encode_delta` or `encode_snapshot`, from the parts of the target in
/// order. No call waits for input, so a slow source occupies no thread.
pub struct IncrementalEncoder<W> {
    header: Header,
    options: EncodeOptions,
    matcher: Option<OwnedMatcher>,
    writer: EncodingWriter<W>,
    hasher: ContentHasher,
    part_count: usize,
}

impl<W: Write> IncrementalEncoder<W> {
    /// Reads and indexes `base`. Without one, the encoding is a snapshot.
    pub fn new(
        base: Option<Arc<dyn ReadAt>>,
        target_size: u64,
        options: &EncodeOptions,
        output: W,
    ) -> Result<Self> {
        let header = Header::new(base.is_none(), target_size);
        let create_matcher = |base: Arc<dyn ReadAt>| {
            check_content_size(base.get_length(), "base")?;
            OwnedMatcher::new(base, Effort::select(target_size, options))
        };
        Ok(Self {
            header,
            options: *options,
            matcher: base.map(create_matcher).transpose()?,
            writer: EncodingWriter::new(header, output)?,
            hasher: ContentHasher::new(),
            part_count: 0,
        })
    }

    pub fn get_output_mut(&mut self) -> &mut W {
        &mut self.writer.output
    }

    /// Encodes the next `parts` in parallel. Each has `PART_BYTES`, except the target's last. An
    /// empty target has one empty part. Returns the length of each part's encoding.
    pub fn encode_parts(&mut self, parts: &[impl AsRef<[u8]> + Sync]) -> Result<Vec<usize>> {
        let (header, options, first_index) = (self.header, &self.options, self.part_count);
        let matcher = self.matcher.as_ref().map(OwnedMatcher::borrow_matcher).transpose()?;
        let encode_part = |position: usize| {
            let (index, bytes) = (first_index + position, parts[position].as_ref());
            let (size, length) = (header.target_size, bytes.len() as u64);
            let range = get_window_range(size, index);
            if index >= count_windows(size) || range.start + length != range.end {
                return Err(DeltaError::InvalidInput(format!(
                    "part {index} has {length} bytes, which does not fit target size {size}"
                )));
            }
            let contents = match &matcher {
                Some(matcher) => matcher.match_window(bytes, range.start)?,
                None => WindowContents::new(bytes, Vec::new(), Vec::new()),
            };
            let part_hash = ContentHasher::hash_part(size, index, bytes);
            Ok((contents.serialize(header, index, options), part_hash))
        };
        let mut lengths = Vec::with_capacity(parts.len());
        map_in_order(
            parts.len(),
            |_| parts.len(),
            encode_part,
            |(window, part_hash)| {
                self.hasher.push(part_hash);
                self.part_count += 1;
                lengths.push(window.prefix.len() + window.body.len());
                self.writer.write_window(&window)
            },
        )?;
        Ok(lengths)
    }

    /// Writes the window table, and returns the output and the BLAKE3 hash of the target.
    pub fn finish(self) -> Result<(W, blake3::Hash)> {
        let (actual, expected) = (self.part_count, count_windows(self.header.target_size));
        if actual != expected {
            let message = format!("{actual} parts were encoded, expected {expected}");
            return Err(DeltaError::InvalidInput(message));
        }
        Ok((self.writer.finish()?.0, self.hasher.finalize()))
    }
}
