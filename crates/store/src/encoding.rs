//! The primitive fields of stored formats: LEB128 varints, byte strings and checksums.

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const CHECKSUM_BYTES: usize = 4;

/// A byte buffer that fields are appended to.
pub trait Output: Extend<u8> {}

impl<T: Extend<u8>> Output for T {}

#[inline]
pub fn push_varint(output: &mut impl Output, mut value: u64) {
    while value >= 0x80 {
        output.extend([value as u8 | 0x80]);
        value >>= 7;
    }
    output.extend([value as u8]);
}

/// Appends the length of `bytes`, then `bytes`.
pub fn push_sized_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    push_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Returns the low 32 bits of XXH3. `seed` is the location of `bytes`, so that a valid copy at
/// another location does not verify.
#[inline]
pub fn compute_checksum(bytes: &[u8], seed: u64) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64_with_seed(bytes, seed) as u32).to_le_bytes()
}

/// Appends the checksum of `output[start..]`.
pub fn push_checksum(output: &mut Vec<u8>, start: usize, seed: u64) {
    let checksum = compute_checksum(&output[start..], seed);
    output.extend_from_slice(&checksum);
}

/// Returns `bytes` without its trailing checksum, or `None` if the checksum does not match.
pub fn strip_checksum(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (compute_checksum(body, seed) == *checksum).then_some(body)
}

/// Consumes fields from untrusted bytes. Each method returns `None` if its field is malformed.
#[derive(Clone)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn get_rest(&self) -> &'a [u8] {
        self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn read_byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline]
    pub fn read_varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return (shift < 63 || byte < 2).then_some(value);
            }
        }
        None
    }

    #[inline]
    pub fn read_length(&mut self) -> Option<usize> {
        self.read_varint()?.try_into().ok()
    }

    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    #[inline]
    pub fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        self.read_bytes(LENGTH)?.try_into().ok()
    }

    pub fn read_sized_bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.read_length()?;
        self.read_bytes(length)
    }

    pub fn read_text(&mut self) -> Option<&'a str> {
        std::str::from_utf8(self.read_sized_bytes()?).ok()
    }
}
