//! The encoding of records, which frames and pages share.
//!
//! ```text
//! record = key_length:u16 value_length:u32 key value    (little-endian)
//! ```

use std::io;

use bytes::Bytes;

const RECORD_HEADER_BYTES: usize = 6;

/// A key, which is shorter than 64 KiB, and its value. In an update, an empty value removes the key.
pub type Record = (Bytes, Bytes);

pub fn create_corruption_error(cause: &str) -> io::Error {
    let message = format!(
        "the workspace state is damaged ({cause}); delete .deltastore, then run `deltastore init \
         PREFIX` and `deltastore sync`, which keep every local file"
    );
    io::Error::new(io::ErrorKind::InvalidData, message)
}

pub fn measure_record(key: &[u8], value: &[u8]) -> usize {
    RECORD_HEADER_BYTES + key.len() + value.len()
}

pub fn encode_record(bytes: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    bytes.extend_from_slice(&(key.len() as u16).to_le_bytes());
    bytes.extend_from_slice(&(value.len() as u32).to_le_bytes());
    bytes.extend_from_slice(key);
    bytes.extend_from_slice(value);
}

/// Returns the records of `bytes`, as slices of it.
pub fn decode_records(bytes: &Bytes) -> io::Result<Vec<Record>> {
    let split_record = |rest: &[u8]| {
        let (key_length, rest) = rest.split_first_chunk()?;
        let (value_length, rest) = rest.split_first_chunk()?;
        let (key, rest) = rest.split_at_checked(u16::from_le_bytes(*key_length).into())?;
        let value = rest.get(..u32::from_le_bytes(*value_length) as usize)?;
        Some((bytes.slice_ref(key), bytes.slice_ref(value)))
    };
    let (mut records, mut offset) = (Vec::new(), 0);
    while offset < bytes.len() {
        let (key, value) = split_record(&bytes[offset..])
            .ok_or_else(|| create_corruption_error("a record exceeds its frame"))?;
        offset += measure_record(&key, &value);
        records.push((key, value));
    }
    Ok(records)
}

/// Returns `records` with `updates` applied. All are in key order.
pub fn merge_records<'a>(
    mut records: &[Record],
    updates: impl IntoIterator<Item = (&'a Bytes, &'a Bytes)>,
) -> Vec<Record> {
    let mut merged = Vec::with_capacity(records.len());
    for (key, value) in updates {
        let (earlier, later) = records.split_at(records.partition_point(|(other, _)| other < key));
        merged.extend_from_slice(earlier);
        merged.extend((!value.is_empty()).then(|| (key.clone(), value.clone())));
        records = &later[usize::from(later.first().is_some_and(|(other, _)| other == key))..];
    }
    merged.extend_from_slice(records);
    merged
}
