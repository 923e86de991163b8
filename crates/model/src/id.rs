//! Fixed-size identifiers: lower-case hex in text formats, raw bytes in binary ones.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Debug, thiserror::Error)]
#[error("{name}={text:?} is not {digit_count} hex digits")]
pub struct ParseIdError {
    name: &'static str,
    text: String,
    digit_count: usize,
}

macro_rules! define_id {
    ($(#[$doc:meta])* $type:ident, $length:literal, $name:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $type(pub [u8; $length]);

        impl From<blake3::Hash> for $type {
            fn from(hash: blake3::Hash) -> Self {
                Self(*hash.as_bytes().first_chunk().expect("an id has at most 32 bytes"))
            }
        }

        impl fmt::Display for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut digits = [0; 2 * $length];
                hex::encode_to_slice(self.0, &mut digits).map_err(|_| fmt::Error)?;
                formatter.pad(std::str::from_utf8(&digits).map_err(|_| fmt::Error)?)
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $type {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text, &mut bytes).map_err(|_| ParseIdError {
                    name: $name,
                    text: text.chars().take(80).collect(),
                    digit_count: 2 * $length,
                })?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $type {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $type {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
                } else {
                    Deserialize::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

define_id!(
    /// The hash of a change id and the index of an entry in that change.
    VersionId, 16, "version"
);
define_id!(
    /// Identifies a file across its renames and branches: the id of the version that began it.
    FileId, 16, "file_id"
);
define_id!(
    /// The hash of a change's header and sorted entries.
    ChangeId, 16, "change"
);
define_id!(
    /// The plain BLAKE3 hash of a content.
    ContentHash, 32, "hash"
);
define_id!(
    /// The hash of the folded path where a lineage began. Two lineages with one key only share a
    /// node, so a collision is harmless.
    StorageKey, 8, "storage_key"
);
define_id!(
    /// The digest of the text of an `Idempotency-Key`.
    IdempotencyKey, 12, "idempotency_key"
);
define_id!(
    /// A hash chain over a prefix of the depot log.
    LogDigest, 8, "digest"
);
define_id!(
    /// A node's statement that a path has a version with some content. It grants no right.
    ReadProof, 24, "proof"
);
define_id!(
    /// Identifies a lock request, its retries, and the grant that it receives.
    LockRequestId, 16, "grant"
);
define_id!(
    /// Identifies the history that one restore began. The default value is a cluster's first history.
    HistoryId, 8, "history"
);
define_id!(
    /// Identifies what is restored, so that only the same restore continues an interrupted one.
    RestoreId, 16, "restore"
);

impl ContentHash {
    pub fn compute(content: &[u8]) -> Self {
        blake3::hash(content).into()
    }
}

impl IdempotencyKey {
    /// A key whose text starts with this marks its change as incomplete: the tree is usable only after
    /// a later change of the same operation.
    pub const INCOMPLETE_PREFIX: &str = "incomplete:";
    /// The first bytes of such a key. Unlike an attribute, they are never copied to a later version.
    const INCOMPLETE_MARK: [u8; 6] = *b"\0incpl";

    pub fn compute(text: &[u8]) -> Self {
        let mut key = Self::from(blake3::hash(text));
        if text.starts_with(Self::INCOMPLETE_PREFIX.as_bytes()) {
            key.0[..Self::INCOMPLETE_MARK.len()].copy_from_slice(&Self::INCOMPLETE_MARK);
        }
        key
    }

    /// Returns a key that is computed from this one and `secret`, and keeps its mark.
    pub fn conceal(self, secret: &[u8; 32]) -> Self {
        let mut key = Self::from(blake3::keyed_hash(secret, &self.0));
        if self.marks_incomplete_change() {
            key.0[..Self::INCOMPLETE_MARK.len()].copy_from_slice(&Self::INCOMPLETE_MARK);
        }
        key
    }

    pub fn marks_incomplete_change(self) -> bool {
        self.0.starts_with(&Self::INCOMPLETE_MARK)
    }
}

impl ChangeId {
    /// Returns the id of the entry at `entry_index` of this change.
    pub fn get_version_id(self, entry_index: usize) -> VersionId {
        let mut input = [0; 20];
        input[..16].copy_from_slice(&self.0);
        input[16..].copy_from_slice(&(entry_index as u32).to_le_bytes());
        blake3::hash(&input).into()
    }
}

impl StorageKey {
    /// Returns the unit of placement: all keys of one slot have the same holders.
    pub fn get_slot(self) -> u16 {
        u16::from_be_bytes([self.0[0], self.0[1]])
    }

    /// Returns the bytes after the slot. Whatever stands for the key in a token's replies, these
    /// are equal for the files that share it.
    pub fn get_suffix(self) -> [u8; 6] {
        *self.0.last_chunk().expect("a key has 8 bytes")
    }

    /// Returns the smallest key of the next slot.
    pub fn get_next_slot_start(self) -> Option<Self> {
        self.get_slot().checked_add(1).map(Self::create_slot_start)
    }

    /// Returns the smallest key of `slot`.
    pub fn create_slot_start(slot: u16) -> Self {
        Self((u64::from(slot) << 48).to_be_bytes())
    }
}
