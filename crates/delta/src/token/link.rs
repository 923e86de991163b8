//! The container of a token delta.
//!
//! ```text
//! token delta = 0x13 varint(head length) head crc32(all preceding bytes) delta
//! head        = column(varint(length of the base's layout) layout(base) layout(target))
//! ```

use super::layout::{LAYOUT_BYTES_MAX, Layout, Location, Space, read_field, write_field};
use crate::compression::{compress, decompress};
use crate::encode::{EncodeOptions, EncodeSummary};
use crate::encoding::Encoding;
use crate::error::{Result, ensure_valid};
use crate::hash::PART_BYTES;
use crate::source::{ReadAt, check_range, read_range};
use crate::varint::{Parser, VARINT_BYTES_MAX, write_varint};
use std::io::Write;
use std::sync::Arc;

pub(crate) const TOKEN_DELTA_TAG: u8 = 0x13;
const HEAD_BYTES_MAX: usize = 2 * (LAYOUT_BYTES_MAX + VARINT_BYTES_MAX);

pub(crate) struct TokenLink {
    pub base_layout: Arc<Layout>,
    pub target_layout: Arc<Layout>,
    /// From the token form of the base to that of the target.
    pub delta: Arc<Encoding>,
    delta_offset: u64,
}

impl TokenLink {
    /// `source` starts with `TOKEN_DELTA_TAG`.
    pub fn open(source: Arc<dyn ReadAt>) -> Result<Self> {
        let (layouts, offset) = read_layouts(&source)?;
        Self::new(layouts, offset, Encoding::open(Arc::new(Suffix { source, offset }))?)
    }

    /// See `Encoding::open_prefix`.
    pub fn open_prefix(source: Arc<dyn ReadAt>, earlier: Option<&Self>) -> Result<(Self, u64)> {
        let (layouts, offset) = match earlier {
            Some(link) => {
                ([link.base_layout.clone(), link.target_layout.clone()], link.delta_offset)
            }
            None => read_layouts(&source)?,
        };
        let suffix = Arc::new(Suffix { source, offset });
        let (delta, token_end) = Encoding::open_prefix(suffix, earlier.map(|link| &*link.delta))?;
        let link = Self::new(layouts, offset, delta)?;
        let (table, size) = (link.target_layout.load_table()?, link.target_layout.size);
        let end = match table.locate_offset(Space::Tokens, token_end, &mut 0).0 {
            Location::Gap { offset } => offset,
            Location::Piece { index, .. } => table.entries[index].get_range(Space::Bytes).start,
        };
        Ok((link, if end >= size { size } else { end - end % PART_BYTES }))
    }

    fn new(layouts: [Arc<Layout>; 2], delta_offset: u64, delta: Encoding) -> Result<Self> {
        ensure_valid!(!delta.is_snapshot(), "a token delta holds a snapshot");
        let [base_layout, target_layout] = layouts;
        Ok(Self { base_layout, target_layout, delta: Arc::new(delta), delta_offset })
    }
}

/// Returns the two layouts, and the offset of the delta between the token forms.
fn read_layouts(source: &dyn ReadAt) -> Result<([Arc<Layout>; 2], u64)> {
    let length = source.get_length();
    let prefix = read_range(source, 0..length.min(1 + VARINT_BYTES_MAX as u64))?;
    let mut parser = Parser::new(&prefix[1..]);
    let head_length = parser.read_length(HEAD_BYTES_MAX, "head length")?;
    let head_start = prefix.len() - parser.remaining.len();
    let delta_offset = (head_start + head_length + size_of::<u32>()) as u64;
    ensure_valid!(delta_offset < length, "head length {head_length} exceeds the token delta");
    let bytes = read_range(source, 0..delta_offset + 1)?;
    let (checked, rest) = bytes.split_at(head_start + head_length);
    let (actual, expected) = (crc32fast::hash(checked), Parser::new(rest).read_u32("checksum")?);
    ensure_valid!(
        actual == expected,
        "layouts have checksum {actual:08x}, expected {expected:08x}"
    );
    ensure_valid!(!rest.ends_with(&[TOKEN_DELTA_TAG]), "a token delta holds another");
    let mut parser = Parser::new(&checked[head_start..]);
    let mut layouts = vec![0; parser.read_length(HEAD_BYTES_MAX, "layouts length")?];
    match layouts.len() {
        0 => layouts.extend_from_slice(parser.remaining),
        _ => decompress(parser.remaining, &mut layouts)?,
    }
    let mut parser = Parser::new(&layouts);
    let base_layout = Layout::new(read_field(&mut parser, "base layout")?.to_vec())?;
    let target_layout = Layout::new(parser.remaining.to_vec())?;
    Ok(([base_layout, target_layout].map(Arc::new), delta_offset))
}

/// Writes a token delta, whose inner delta `write_delta` writes.
pub(crate) fn write_token_delta(
    [base_layout, target_layout]: [&[u8]; 2],
    options: &EncodeOptions,
    output: &mut dyn Write,
    write_delta: impl FnOnce(&mut dyn Write) -> Result<EncodeSummary>,
) -> Result<EncodeSummary> {
    let (mut layouts, mut head) = (Vec::new(), Vec::new());
    write_field(&mut layouts, base_layout);
    layouts.extend_from_slice(target_layout);
    write_varint(&mut head, layouts.len() as u64);
    if compress(&layouts, options.compression_level, &mut head).is_none() {
        head = [&[0], &layouts[..]].concat();
    }
    let mut prefix = vec![TOKEN_DELTA_TAG];
    write_field(&mut prefix, &head);
    prefix.extend(crc32fast::hash(&prefix).to_le_bytes());
    output.write_all(&prefix)?;
    let summary = write_delta(output)?;
    Ok(EncodeSummary { encoded_bytes: summary.encoded_bytes + prefix.len() as u64, ..summary })
}

struct Suffix {
    source: Arc<dyn ReadAt>,
    offset: u64,
}

impl ReadAt for Suffix {
    fn get_length(&self) -> u64 {
        self.source.get_length() - self.offset
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> std::io::Result<()> {
        check_range(self.get_length(), offset, buffer.len())?;
        self.source.read_exact_at(buffer, self.offset + offset)
    }

    fn as_slice(&self) -> Option<&[u8]> {
        self.source.as_slice().map(|bytes| &bytes[self.offset as usize..])
    }
}
