//! The content store's log records and index entries, all in postcard's encoding.
//!
//! A log record is a `LogRecord` followed by a body. The index holds:
//!
//! | key                         | value                                             |
//! |-----------------------------|---------------------------------------------------|
//! | `B` key, base, `K` key      | `Entry`: that retained record has this base       |
//! | `C` storage key             | `KeyState`                                        |
//! | `C` storage key hash prefix | `IndexValue`                                      |
//! | `D` storage key hash prefix | empty: the content's rebuild is deferred          |
//! | `E`                         | the address of the last tombstone, until erasure  |
//! | `F`                         | empty: deltas on purged bases were erased too     |
//! | `G` segment start           | the number of garbage bytes in that segment       |
//! | `K` key, prefix, address    | `Entry`: that superseded record is retained       |
//! | `L`                         | empty: the replay in progress has skipped damage  |
//! | `M` name                    | `Metadata`                                        |
//! | `N`                         | the number of `D` keys                            |
//! | `O` attachment id           | empty: the attachment is obsolete                 |
//! | `P` storage key hash prefix | empty: the content is purged                      |
//! | `R`                         | the address up to which recompression has run     |
//! | `S` slot                    | `SlotSummary`                                     |
//! | `T`                         | `Totals`                                          |
//! | `V`                         | the scrubber's `RebuildSchedule`                  |

use deltastore_model::{Content, ContentHash, StorageKey};
use serde::{Deserialize, Serialize};

use super::ContentInfo;
use crate::encoding::CHECKSUM_BYTES;
use crate::log::Appended;
use crate::{Result, StoreError};

const RETAINED_DELTA_TAG: u8 = b'B';
pub const CONTENT_TAG: u8 = b'C';
pub const DEFERRED_TAG: u8 = b'D';
pub const ERASURE_KEY: &[u8] = b"E";
pub const BASE_ERASURE_KEY: &[u8] = b"F";
pub const GARBAGE_TAG: u8 = b'G';
pub const RETAINED_TAG: u8 = b'K';
pub const LOSS_KEY: &[u8] = b"L";
pub const METADATA_TAG: u8 = b'M';
pub const DEFERRED_COUNT_KEY: &[u8] = b"N";
pub const OBSOLETE_TAG: u8 = b'O';
pub const TOMBSTONE_TAG: u8 = b'P';
pub const RECOMPRESSION_KEY: &[u8] = b"R";
pub const SLOT_TAG: u8 = b'S';
pub const TOTALS_KEY: &[u8] = b"T";
pub const SCRUB_KEY: &[u8] = b"V";

const PREFIX_BYTES: usize = 12;
const SUFFIX_BYTES: usize = 32 - PREFIX_BYTES;
pub const CONTENT_KEY_BYTES: usize = 1 + 8 + PREFIX_BYTES;

/// Identifies a content under its storage key. A lookup by hash compares the rest of the hash, and
/// an insert whose prefix belongs to another hash is refused.
pub type HashPrefix = [u8; PREFIX_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContentId {
    pub key: StorageKey,
    pub prefix: HashPrefix,
}

impl ContentId {
    pub fn new(key: StorageKey, hash: ContentHash) -> Self {
        Self { key, prefix: std::array::from_fn(|index| hash.0[index]) }
    }

    pub fn encode_index_key(self) -> [u8; CONTENT_KEY_BYTES] {
        let mut index_key = [0; CONTENT_KEY_BYTES];
        index_key[..9].copy_from_slice(&encode_state_key(self.key));
        index_key[9..].copy_from_slice(&self.prefix);
        index_key
    }

    pub fn encode_tombstone_key(self) -> [u8; CONTENT_KEY_BYTES] {
        self.encode_tagged_key(TOMBSTONE_TAG)
    }

    pub fn encode_deferred_key(self) -> [u8; CONTENT_KEY_BYTES] {
        self.encode_tagged_key(DEFERRED_TAG)
    }

    pub fn encode_retained_prefix(self) -> [u8; CONTENT_KEY_BYTES] {
        self.encode_tagged_key(RETAINED_TAG)
    }

    pub fn encode_retained_key(self, address: u64) -> Vec<u8> {
        [&self.encode_retained_prefix()[..], &address.to_be_bytes()].concat()
    }

    /// Returns the prefix of the rows of the retained deltas on this content.
    pub fn encode_retained_delta_prefix(self) -> [u8; CONTENT_KEY_BYTES] {
        self.encode_tagged_key(RETAINED_DELTA_TAG)
    }

    fn encode_tagged_key(self, tag: u8) -> [u8; CONTENT_KEY_BYTES] {
        let mut index_key = self.encode_index_key();
        index_key[0] = tag;
        index_key
    }

    /// Returns `None` for an index key of another kind.
    pub fn decode_index_key(index_key: &[u8]) -> Option<Self> {
        Self::decode_tagged_key(CONTENT_TAG, index_key)
    }

    pub fn decode_tombstone_key(index_key: &[u8]) -> Option<Self> {
        Self::decode_tagged_key(TOMBSTONE_TAG, index_key)
    }

    pub fn decode_deferred_key(index_key: &[u8]) -> Option<Self> {
        Self::decode_tagged_key(DEFERRED_TAG, index_key)
    }

    fn decode_tagged_key(tag: u8, index_key: &[u8]) -> Option<Self> {
        let (key, prefix) = index_key.strip_prefix(&[tag])?.split_first_chunk()?;
        Some(Self { key: StorageKey(*key), prefix: prefix.try_into().ok()? })
    }
}

pub fn encode_number_key(tag: u8, number: u64) -> [u8; 9] {
    let mut index_key = [tag; 9];
    index_key[1..].copy_from_slice(&number.to_be_bytes());
    index_key
}

pub fn decode_number_key(index_key: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(*index_key.get(1..)?.first_chunk()?))
}

pub fn encode_state_key(key: StorageKey) -> [u8; 9] {
    encode_number_key(CONTENT_TAG, u64::from_be_bytes(key.0))
}

pub fn encode_metadata_key(name: &str) -> Vec<u8> {
    [&[METADATA_TAG], name.as_bytes()].concat()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub id: u64,
    /// The XXH3 of the whole file.
    pub checksum: [u8; 8],
}

/// One byte, of which format version 1 uses only bit 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Flags {
    pub is_recompressed: bool,
    /// Whether every dependant has a greater rank. Format version 1 stored the depth at the time of
    /// the insert, which is not greater if the chain had been shortened before.
    pub has_strict_rank: bool,
    /// Whether this node or another has issued a `Confirmation` of this encoding.
    pub is_confirmed: bool,
    /// Whether it was another's, and this node has stored it without a rebuild.
    pub is_deferred: bool,
}

impl From<u8> for Flags {
    fn from(bits: u8) -> Self {
        Self {
            is_recompressed: bits & 1 != 0,
            has_strict_rank: bits & 2 != 0,
            is_confirmed: bits & 4 != 0,
            is_deferred: bits & 8 != 0,
        }
    }
}

impl From<Flags> for u8 {
    fn from(flags: Flags) -> Self {
        Self::from(flags.is_recompressed)
            | Self::from(flags.has_strict_rank) << 1
            | Self::from(flags.is_confirmed) << 2
            | Self::from(flags.is_deferred) << 3
    }
}

/// Describes the stored form of one content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub hash_suffix: [u8; SUFFIX_BYTES],
    pub size: u64,
    /// The position in the insertion order of the storage key. A base's is not greater.
    pub ordinal: u64,
    pub base: Option<HashPrefix>,
    /// The rank of the first base plus 1, or 0 without one. It never changes, and it is an upper
    /// bound of the depth, which a repair or a recompression can reduce.
    pub rank: u8,
    pub flags: Flags,
    pub stored_bytes: u64,
    /// `None` if the encoding is the body of the record.
    pub attachment: Option<Attachment>,
}

impl Header {
    pub fn with_attachment(self, attachment: Attachment) -> Self {
        Self { attachment: Some(attachment), ..self }
    }

    fn get_body_bytes(&self) -> u64 {
        if self.attachment.is_none() { self.stored_bytes } else { 0 }
    }
}

pub fn get_hash_suffix(hash: ContentHash) -> [u8; SUFFIX_BYTES] {
    std::array::from_fn(|index| hash.0[PREFIX_BYTES + index])
}

/// The order of the variants is part of the format.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LogRecord<'a> {
    /// Replaces any earlier record with this id.
    Content { id: ContentId, header: Header },
    /// Removes the contents of `key` whose records precede the address `before`. The address
    /// stays the same when compaction moves this record.
    Drop { key: StorageKey, before: u64 },
    /// The body is the value.
    Metadata { name: &'a str },
    /// Stands for damaged records in a segment that compaction has removed.
    Damage,
    /// Removes a purged content, and refuses it from then on.
    Tombstone { id: ContentId },
    /// A retained encoding that compaction has moved from `previous_address`. It replaces no content.
    Retained { id: ContentId, header: Header, previous_address: u64 },
}

impl<'a> LogRecord<'a> {
    /// Returns the record and its body, or `None` if `payload` is malformed.
    pub fn decode(payload: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (record, body) = postcard::take_from_bytes(payload).ok()?;
        match Self::get_encoding(&record) {
            Some((_, header)) if header.get_body_bytes() != body.len() as u64 => None,
            _ => Some((record, body)),
        }
    }

    /// Returns `None` unless the record stores an encoding.
    pub fn get_encoding(&self) -> Option<(ContentId, Header)> {
        match *self {
            Self::Content { id, header } | Self::Retained { id, header, .. } => Some((id, header)),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexValue {
    /// The body starts `body_offset` bytes after the record's address.
    Stored { address: u64, body_offset: u64, header: Header },
    /// The record at `address` names this base, whose own record was lost.
    MissingBase { address: u64, ordinal: u64 },
}

impl IndexValue {
    pub fn get_address(self) -> u64 {
        let (Self::Stored { address, .. } | Self::MissingBase { address, .. }) = self;
        address
    }

    pub fn get_ordinal(self) -> u64 {
        match self {
            Self::Stored { header, .. } => header.ordinal,
            Self::MissingBase { ordinal, .. } => ordinal,
        }
    }

    pub fn into_entry(self, id: ContentId) -> Option<Entry> {
        let Self::Stored { address, body_offset, header } = self else { return None };
        Some(Entry { id, address, body_offset, header })
    }
}

/// A stored content and the location of its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: ContentId,
    pub address: u64,
    pub body_offset: u64,
    pub header: Header,
}

impl Entry {
    /// Describes the record at `location`, which ends with its body and a checksum.
    pub fn new(id: ContentId, header: Header, location: Appended) -> Self {
        let body_offset =
            location.end - location.address - header.get_body_bytes() - CHECKSUM_BYTES as u64;
        Self { id, address: location.address, body_offset, header }
    }

    pub fn get_content(&self) -> Content {
        let mut hash = [0; 32];
        hash[..PREFIX_BYTES].copy_from_slice(&self.id.prefix);
        hash[PREFIX_BYTES..].copy_from_slice(&self.header.hash_suffix);
        Content { hash: ContentHash(hash), size: self.header.size }
    }

    pub fn get_index_value(&self) -> IndexValue {
        let Self { address, body_offset, header, .. } = *self;
        IndexValue::Stored { address, body_offset, header }
    }

    /// Returns the keys of the rows that this entry has while it is retained.
    pub fn list_retained_keys(&self) -> impl Iterator<Item = Vec<u8>> {
        let index_key = self.id.encode_retained_key(self.address);
        let base_prefix = self.get_base_id().map(ContentId::encode_retained_delta_prefix);
        let base_key = base_prefix.map(|prefix| [&prefix[..], &index_key].concat());
        base_key.into_iter().chain([index_key])
    }

    pub fn get_base_id(&self) -> Option<ContentId> {
        self.header.base.map(|prefix| ContentId { key: self.id.key, prefix })
    }

    pub fn get_info(&self, base: Option<ContentHash>, depth: u8) -> ContentInfo {
        let stored_bytes = self.header.stored_bytes;
        ContentInfo { content: self.get_content(), base, depth, stored_bytes }
    }

    /// Returns the number of bytes that the record takes in its segment.
    pub fn get_record_bytes(&self) -> u64 {
        self.body_offset + self.header.get_body_bytes() + CHECKSUM_BYTES as u64
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct KeyState {
    pub next_ordinal: u64,
    /// Newest first.
    pub recent_prefixes: Vec<HashPrefix>,
}

#[derive(Serialize, Deserialize)]
pub struct Metadata {
    pub address: u64,
    pub record_bytes: u64,
    pub value: Vec<u8>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Totals {
    pub content_count: u64,
    pub content_bytes: u64,
    /// The part of `content_bytes` that is outside the segments.
    pub attachment_bytes: u64,
    pub logical_bytes: u64,
    pub loss_count: u64,
}

impl Totals {
    /// Counts the content of `header` in (`sign` = 1) or out (`sign` = -1).
    pub fn count_content(&mut self, header: &Header, sign: i64) {
        let add = |total: &mut u64, value: u64| {
            *total = total.wrapping_add(value.wrapping_mul(sign as u64));
        };
        add(&mut self.content_count, 1);
        add(&mut self.content_bytes, header.stored_bytes);
        add(&mut self.logical_bytes, header.size);
        if header.attachment.is_some() {
            add(&mut self.attachment_bytes, header.stored_bytes);
        }
    }
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(128)).expect("these types always serialize")
}

pub fn decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| {
        StoreError::NeedsRecovery(format!("a value of the content index is malformed: {error}"))
    })
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    const ID: ContentId = ContentId { key: StorageKey([1; 8]), prefix: [2; PREFIX_BYTES] };
    const HEADER: Header = Header {
        hash_suffix: [3; SUFFIX_BYTES],
        size: 300,
        ordinal: 4,
        base: Some([5; PREFIX_BYTES]),
        rank: 6,
        flags: Flags {
            is_recompressed: false,
            has_strict_rank: true,
            is_confirmed: false,
            is_deferred: false,
        },
        stored_bytes: 2,
        attachment: None,
    };

    #[test]
    fn a_content_record_has_the_documented_layout() {
        let fields: [&[u8]; 7] =
            [&[0], &[1; 8], &[2; 12], &[3; 20], &[0xac, 2, 4, 1], &[5; 12], &[6, 2, 2, 0]];
        let record = LogRecord::Content { id: ID, header: HEADER };
        assert_eq!(encode_value(&record), fields.concat());
        let payload = [&fields.concat()[..], b"ab"].concat();
        assert_eq!(LogRecord::decode(&payload), Some((record, &b"ab"[..])));
        assert_eq!(LogRecord::decode(&payload[..payload.len() - 1]), None);
        let retained = LogRecord::Retained { id: ID, header: HEADER, previous_address: 9 };
        assert_eq!(encode_value(&retained), [&[5], &fields[1..].concat()[..], &[9]].concat());
    }

    #[test]
    fn mutated_records_and_values_decode_within_their_input() {
        let attached = HEADER.with_attachment(Attachment { id: 7, checksum: [8; 8] });
        let samples = [
            encode_value(&LogRecord::Content { id: ID, header: attached }),
            encode_value(&LogRecord::Drop { key: ID.key, before: 9 }),
            encode_value(&LogRecord::Metadata { name: "name" }),
            encode_value(&IndexValue::Stored { address: 9, body_offset: 60, header: HEADER }),
            encode_value(&KeyState { next_ordinal: 9, recent_prefixes: vec![ID.prefix; 3] }),
            encode_value(&Metadata { address: 9, record_bytes: 20, value: vec![1; 9] }),
        ];
        let mut rng = Rng::with_seed(1);
        for _ in 0..50_000 {
            let mut bytes = samples[rng.usize(..samples.len())].clone();
            let start = rng.usize(..bytes.len());
            let end = rng.usize(start..=bytes.len().min(start + 4));
            let replacement = [vec![0xff; rng.usize(..10)], vec![rng.u8(..)]].concat();
            bytes.splice(start..end, replacement);
            if let Some((LogRecord::Content { header, .. }, body)) = LogRecord::decode(&bytes) {
                assert_eq!(header.get_body_bytes(), body.len() as u64);
            }
            if let Ok(state) = decode_value::<KeyState>(&bytes) {
                assert!(state.recent_prefixes.len() * PREFIX_BYTES < bytes.len());
            }
            if let Ok(metadata) = decode_value::<Metadata>(&bytes) {
                assert!(metadata.value.len() < bytes.len());
            }
            let result = decode_value::<IndexValue>(&bytes);
            assert!(matches!(result, Ok(_) | Err(StoreError::NeedsRecovery(_))));
        }
    }
}
