//! LEB128 integers and a bounds-checked parser.

use crate::error::{DeltaError, Result, ensure_valid};

pub(crate) const VARINT_BYTES_MAX: usize = 10;

pub(crate) fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

pub(crate) fn encode_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

pub(crate) fn decode_zigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// Consumes fields from untrusted bytes. `field` arguments name the field in errors.
pub(crate) struct Parser<'a> {
    pub remaining: &'a [u8],
}

impl<'a> Parser<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    pub fn read_bytes(&mut self, length: usize, field: &str) -> Result<&'a [u8]> {
        let available = self.remaining.len();
        ensure_valid!(length <= available, "{field} needs {length} bytes, but {available} remain");
        let (bytes, remaining) = self.remaining.split_at(length);
        self.remaining = remaining;
        Ok(bytes)
    }

    pub fn read_array<const N: usize>(&mut self, field: &str) -> Result<[u8; N]> {
        Ok(self.read_bytes(N, field)?.try_into().expect("read_bytes returns N bytes"))
    }

    pub fn read_u32(&mut self, field: &str) -> Result<u32> {
        self.read_array(field).map(u32::from_le_bytes)
    }

    #[inline(always)]
    pub fn read_varint(&mut self, field: &str) -> Result<u64> {
        let mut value = 0;
        for (index, &byte) in self.remaining.iter().enumerate().take(VARINT_BYTES_MAX - 1) {
            value |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                self.remaining = &self.remaining[index + 1..];
                return Ok(value);
            }
        }
        Err(DeltaError::corrupt(format!("{field} is truncated or exceeds 63 bits")))
    }

    #[inline(always)]
    pub fn read_length(&mut self, maximum: usize, field: &str) -> Result<usize> {
        let value = self.read_varint(field)?;
        ensure_valid!(value <= maximum as u64, "{field} is {value}, above the maximum {maximum}");
        Ok(value as usize)
    }

    pub fn expect_end(&self, field: &str) -> Result<()> {
        let count = self.remaining.len();
        ensure_valid!(count == 0, "{field} has {count} trailing bytes");
        Ok(())
    }
}
