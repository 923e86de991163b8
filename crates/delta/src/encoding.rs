//! The container: header, windows and window table.
//!
//! ```text
//! encoding = tag varint(target size) window+ [table]
//! table    = u32(window length)+ crc32        present only with two or more windows
//! ```

use crate::compression::FAST_LEVEL_MAX;
use crate::encode::{EncodeOptions, EncodeSummary};
use crate::error::{DeltaError, Result, ensure_valid};
use crate::source::{ReadAt, read_range};
use crate::token::{TOKEN_DELTA_TAG, TokenLink};
use crate::varint::{Parser, VARINT_BYTES_MAX, write_varint};
use crate::window::{EncodedWindow, WINDOW_BYTES, Window, count_windows};
use deltastore_scheduler::{map_in_order, map_in_parallel};
use std::borrow::Cow;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

const FORMAT_VERSION: u8 = 2;
/// A target up to this size is written in version 1. Clients download those in batches, where a
/// client that cannot decode version 2 has no fallback.
const VERSION_1_BYTES_MAX: u64 = 4 << 20;
const SNAPSHOT_KIND: u8 = 0;
const DELTA_KIND: u8 = 1;
/// The limit on the size of a target or a base.
pub(crate) const CONTENT_BYTES_MAX: u64 = 1 << 40;
/// An encoding up to this length is read with one call when it is opened.
const PRELOADED_BYTES_MAX: u64 = 32 << 10;
const SERIAL_CHECK_BYTES_MAX: u64 = 256 << 10;

pub(crate) fn check_content_size(size: u64, name: &str) -> Result<()> {
    if size > CONTENT_BYTES_MAX {
        let message = format!("{name} size {size} exceeds the limit of {CONTENT_BYTES_MAX} bytes");
        return Err(DeltaError::InvalidInput(message));
    }
    Ok(())
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    version: u8,
    pub is_snapshot: bool,
    pub target_size: u64,
}

impl Header {
    pub fn new(is_snapshot: bool, target_size: u64) -> Self {
        let version = if target_size <= VERSION_1_BYTES_MAX { 1 } else { FORMAT_VERSION };
        Self { version, is_snapshot, target_size }
    }

    pub fn allows_filters(self) -> bool {
        self.version >= 2
    }

    fn get_tag(self) -> u8 {
        self.version << 4 | if self.is_snapshot { SNAPSHOT_KIND } else { DELTA_KIND }
    }

    fn parse(parser: &mut Parser) -> Result<Self> {
        let [tag] = parser.read_array("tag")?;
        let (version, kind) = (tag >> 4, tag & 0xf);
        ensure_valid!(
            (1..=FORMAT_VERSION).contains(&version),
            "format version is {version}, expected 1 to {FORMAT_VERSION}"
        );
        ensure_valid!(
            kind == SNAPSHOT_KIND || kind == DELTA_KIND,
            "encoding kind {kind} is unknown"
        );
        let target_size = parser.read_varint("target size")?;
        ensure_valid!(
            target_size <= CONTENT_BYTES_MAX,
            "target size {target_size} exceeds {CONTENT_BYTES_MAX}"
        );
        Ok(Self { version, is_snapshot: kind == SNAPSHOT_KIND, target_size })
    }

    pub fn encode(self) -> Vec<u8> {
        let mut bytes = vec![self.get_tag()];
        write_varint(&mut bytes, self.target_size);
        bytes
    }

    /// Returns the window table with `entries`. It is empty for a single window.
    pub fn encode_table(self, mut entries: Vec<u8>) -> Vec<u8> {
        match count_windows(self.target_size) {
            1 => entries.clear(),
            window_count => {
                entries.extend(self.compute_checksum(window_count, &entries).to_le_bytes())
            }
        }
        entries
    }

    /// Returns a checksum of `bytes` that also covers the header and the position `index`.
    pub fn compute_checksum(self, index: usize, bytes: &[u8]) -> u32 {
        let mut context = [self.get_tag(); 13];
        context[1..9].copy_from_slice(&self.target_size.to_le_bytes());
        context[9..].copy_from_slice(&(index as u32).to_le_bytes());
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&context);
        hasher.update(bytes);
        hasher.finalize()
    }
}

/// Writes the header, then the windows in order, then the table.
pub(crate) struct EncodingWriter<W> {
    header: Header,
    pub output: W,
    table: Vec<u8>,
    summary: EncodeSummary,
}

impl<W: Write> EncodingWriter<W> {
    pub fn new(header: Header, output: W) -> Result<Self> {
        check_content_size(header.target_size, "target")?;
        let mut writer = Self { header, output, table: Vec::new(), summary: Default::default() };
        writer.write_bytes(&header.encode())?;
        Ok(writer)
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.summary.encoded_bytes += bytes.len() as u64;
        Ok(self.output.write_all(bytes)?)
    }

    pub fn write_window(&mut self, window: &EncodedWindow) -> Result<()> {
        let length = (window.prefix.len() + window.body.len()) as u32;
        self.table.extend_from_slice(&length.to_le_bytes());
        self.summary.copied_bytes += window.copied_bytes;
        self.write_bytes(&window.prefix)?;
        self.write_bytes(&window.body)
    }

    pub fn finish(mut self) -> Result<(W, EncodeSummary)> {
        let table = self.header.encode_table(std::mem::take(&mut self.table));
        self.write_bytes(&table)?;
        Ok((self.output, self.summary))
    }
}

/// Writes an encoding whose windows `encode_window` produces in parallel. Each window comes with
/// a value that is passed to `consume_extra`, in window order.
pub(crate) fn write_encoding_with<T: Send>(
    header: Header,
    options: &EncodeOptions,
    output: &mut dyn Write,
    encode_window: impl Fn(usize) -> Result<(EncodedWindow, T)> + Sync,
    mut consume_extra: impl FnMut(T),
) -> Result<EncodeSummary> {
    let mut writer = EncodingWriter::new(header, output)?;
    let window_count = count_windows(header.target_size);
    let get_pending_count_max = |latest: Option<&_>| choose_pending_count_max(latest, options);
    map_in_order(window_count, get_pending_count_max, encode_window, |(window, extra)| {
        consume_extra(extra);
        writer.write_window(&window)
    })?;
    Ok(writer.finish()?.1)
}

pub(crate) fn write_encoding(
    header: Header,
    options: &EncodeOptions,
    output: &mut dyn Write,
    encode_window: impl Fn(usize) -> Result<EncodedWindow> + Sync,
) -> Result<EncodeSummary> {
    write_encoding_with(header, options, output, |index| Ok((encode_window(index)?, ())), drop)
}

/// Limits the memory of the windows in flight. A window at a high compression level would occupy a
/// thread of the shared pool for half a second, so those are encoded on the caller's thread.
fn choose_pending_count_max<T>(
    latest: Option<&(EncodedWindow, T)>,
    options: &EncodeOptions,
) -> usize {
    if options.compression_level > FAST_LEVEL_MAX {
        1
    } else if latest.is_some_and(|(window, _)| window.body.len() < WINDOW_BYTES / 8) {
        64
    } else {
        32
    }
}

/// An opened snapshot or delta. The source may be untrusted: `open` validates the header and the
/// window table, and each window and frame is validated when a read first needs it.
pub struct Encoding {
    source: Arc<dyn ReadAt>,
    header: Header,
    /// The offset of each window, followed by the end of the last.
    window_offsets: Vec<u64>,
    /// Set for a token delta, which has no windows of its own.
    pub(crate) token_link: Option<TokenLink>,
}

impl Encoding {
    pub fn open(mut source: Arc<dyn ReadAt>) -> Result<Self> {
        let length = source.get_length();
        if length <= PRELOADED_BYTES_MAX && source.as_slice().is_none() {
            source = Arc::new(read_range(&source, 0..length)?.into_owned());
        }
        let bytes = read_range(&source, 0..length.min(1 + VARINT_BYTES_MAX as u64))?;
        if Self::starts_token_delta(&bytes) {
            let link = TokenLink::open(source.clone())?;
            return Ok(Self::from_token_link(source, link));
        }
        let mut parser = Parser::new(&bytes);
        let header = Header::parse(&mut parser)?;
        let start = (bytes.len() - parser.remaining.len()) as u64;
        let window_offsets = match count_windows(header.target_size) {
            1 => vec![start, length],
            _ => read_window_table(&source, header, start)?,
        };
        let encoding = Self { source, header, window_offsets, token_link: None };
        if header.target_size == 0 {
            // No read visits the window, and only its checksum covers the header.
            encoding.read_window(0)?;
        }
        Ok(encoding)
    }

    fn from_token_link(source: Arc<dyn ReadAt>, link: TokenLink) -> Self {
        let header = Header { target_size: link.target_layout.size, ..link.delta.header };
        Self { source, header, window_offsets: Vec::new(), token_link: Some(link) }
    }

    /// Opens the complete windows of an encoding whose first bytes are `prefix`, and returns the end
    /// of the last part of the target that they describe. No read may go beyond it. `earlier` is the
    /// result for a shorter prefix, whose windows are not parsed again.
    pub fn open_prefix(prefix: Arc<dyn ReadAt>, earlier: Option<&Self>) -> Result<(Self, u64)> {
        if Self::starts_token_delta(&read_range(&prefix, 0..1)?) {
            let earlier = earlier.and_then(|earlier| earlier.token_link.as_ref());
            let (link, end) = TokenLink::open_prefix(prefix.clone(), earlier)?;
            return Ok((Self::from_token_link(prefix, link), end));
        }
        let length = prefix.get_length();
        let (header, mut window_offsets) = match earlier {
            Some(earlier) => (earlier.header, earlier.window_offsets.clone()),
            None => {
                let bytes = read_range(&prefix, 0..length.min(1 + VARINT_BYTES_MAX as u64))?;
                let mut parser = Parser::new(&bytes);
                (Header::parse(&mut parser)?, vec![(bytes.len() - parser.remaining.len()) as u64])
            }
        };
        for index in window_offsets.len() - 1..count_windows(header.target_size) {
            match Window::read_head(&prefix, window_offsets[index]..length, header, index) {
                Ok((_, end)) if end <= length => window_offsets.push(end),
                _ => break,
            }
        }
        let end = header.target_size.min(((window_offsets.len() - 1) * WINDOW_BYTES) as u64);
        Ok((Self { source: prefix, header, window_offsets, token_link: None }, end))
    }

    /// Returns whether the window table of this encoding lists the windows that `prefix` has found.
    pub fn has_windows_of(&self, prefix: &Self) -> bool {
        self.get_plain().window_offsets == prefix.get_plain().window_offsets
    }

    /// Returns whether an encoding that starts with `prefix` is a token delta.
    pub fn starts_token_delta(prefix: &[u8]) -> bool {
        prefix.first() == Some(&TOKEN_DELTA_TAG)
    }

    pub fn get_target_size(&self) -> u64 {
        self.header.target_size
    }

    pub fn is_snapshot(&self) -> bool {
        self.header.is_snapshot
    }

    pub fn is_token_delta(&self) -> bool {
        self.token_link.is_some()
    }

    /// Returns the encoding that holds the windows: for a token delta, that between token forms.
    pub(crate) fn get_plain(&self) -> &Self {
        self.token_link.as_ref().map_or(self, |link| &link.delta)
    }

    /// Returns the size that a token delta states for its base.
    pub fn get_base_size(&self) -> Option<u64> {
        self.token_link.as_ref().map(|link| link.base_layout.size)
    }

    /// Returns the length of the two layouts of a token delta, which an open chain keeps in memory.
    pub fn get_layout_bytes(&self) -> usize {
        let count =
            |link: &TokenLink| link.base_layout.bytes.len() + link.target_layout.bytes.len();
        self.token_link.as_ref().map_or(0, count)
    }

    pub fn get_encoded_size(&self) -> u64 {
        self.source.get_length()
    }

    /// Verifies every checksum and instruction, without the base and without decompressing frames.
    pub fn verify_checksums(&self) -> Result<()> {
        self.verify_stored_range(0..self.get_encoded_size())
    }

    /// Like `verify_checksums`, for the windows that overlap `range` of the encoding.
    pub fn verify_stored_range(&self, range: Range<u64>) -> Result<()> {
        if let Some(link) = &self.token_link {
            let head_bytes = self.get_encoded_size() - link.delta.get_encoded_size();
            let [start, end] =
                [range.start, range.end].map(|offset| offset.saturating_sub(head_bytes));
            return link.delta.verify_stored_range(start..end);
        }
        let indexes = self.find_window(range.start)..=self.find_window(range.end.saturating_sub(1));
        let verify_window = |index| {
            let window = self.read_window(index)?;
            let start = self.window_offsets[index];
            let bytes = self.read_stored_window(index)?;
            window.get_units().try_for_each(|unit| {
                unit.verify_checksum(
                    &bytes
                        [(unit.stored.start - start) as usize..(unit.stored.end - start) as usize],
                )
            })
        };
        // The pool does not wait for a disk, and parsing many instructions takes milliseconds.
        match self.source.as_slice().is_some() && range.end > range.start + SERIAL_CHECK_BYTES_MAX {
            true => map_in_parallel(indexes, verify_window).map(drop),
            false => indexes.into_iter().try_for_each(verify_window),
        }
    }

    pub(crate) fn get_source(&self) -> &dyn ReadAt {
        &*self.source
    }

    /// Returns the index of the window that is stored at `offset`, or nearest to it.
    pub(crate) fn find_window(&self, offset: u64) -> usize {
        self.window_offsets[1..self.window_offsets.len() - 1]
            .partition_point(|&start| start <= offset)
    }

    /// Fails for a window that has not arrived in an encoding of `open_prefix`.
    fn get_window_range(&self, index: usize) -> Result<Range<u64>> {
        ensure_valid!(index + 1 < self.window_offsets.len(), "window {index} has not arrived");
        Ok(self.window_offsets[index]..self.window_offsets[index + 1])
    }

    pub(crate) fn read_stored_window(&self, index: usize) -> Result<Cow<'_, [u8]>> {
        Ok(read_range(&self.source, self.get_window_range(index)?)?)
    }

    pub(crate) fn read_window(&self, index: usize) -> Result<Window> {
        Window::read(self.get_source(), self.get_window_range(index)?, self.header, index)
    }
}

impl std::fmt::Debug for Encoding {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Encoding").field("header", &self.header).finish_non_exhaustive()
    }
}

fn read_window_table(source: &dyn ReadAt, header: Header, start: u64) -> Result<Vec<u64>> {
    let (length, window_count) = (source.get_length(), count_windows(header.target_size));
    let table_length = 4 * (window_count as u64 + 1);
    ensure_valid!(
        start + table_length <= length,
        "{length} bytes cannot hold {window_count} windows"
    );
    let table_start = length - table_length;
    let table = read_range(source, table_start..length)?;
    let mut parser = Parser::new(&table);
    let entries = parser.read_bytes(4 * window_count, "window table")?;
    let (actual, expected) =
        (header.compute_checksum(window_count, entries), parser.read_u32("checksum")?);
    ensure_valid!(
        actual == expected,
        "window table has checksum {actual:08x}, expected {expected:08x}"
    );

    let mut offsets = Vec::with_capacity(window_count + 1);
    let mut end = start;
    offsets.push(end);
    for &entry in entries.as_chunks().0 {
        end += u64::from(u32::from_le_bytes(entry));
        offsets.push(end);
    }
    ensure_valid!(end == table_start, "windows end at offset {end}, expected {table_start}");
    Ok(offsets)
}
