//! Options, requests and results of `ContentStore`.

use std::sync::Arc;

use deltastore_delta::{EncodeOptions, Encoding};
use deltastore_model::{Content, ContentHash, StorageKey};
use serde::{Deserialize, Serialize};

use super::cache::ContentCache;
use super::chain::convert_input_error;
use super::confirmation::Confirmation;
use crate::{Blob, Result};

#[derive(Clone, Debug)]
pub struct ContentOptions {
    pub cache: ContentCache,
    pub index_cache_bytes: usize,
    pub memtable_bytes: usize,
    pub segment_bytes: u64,
    /// Limits the zeros that are written ahead of short records to make their syncs faster.
    pub padding_bytes_max: usize,
    /// A longer encoding is stored in a file of its own, so that it never holds the log's mutex
    /// or delays the sync of small inserts.
    pub inline_bytes_max: usize,
    /// An encoding over `inline_bytes_max` is refused if it would leave less free space. Other
    /// writes leave fractions of it. With 0, no holes are punched either.
    pub reserved_free_bytes: u64,
    /// Whether found damage outlasts `open` and `recover`. The caller then runs `confirm_damage`.
    pub stores_damage_marks: bool,
    /// Whether a replaced or dropped encoding stays readable until the caller's `release_retained`.
    pub retains_superseded: bool,
    /// A content up to this size is encoded again when it comes from a client or takes a base other
    /// than its parent. For a larger one the existing deltas are refined or composed, which reads
    /// only the ranges that changed.
    pub reencode_size_max: u64,
    /// Whether edits of compressed streams become token deltas. Turn it off only to compare.
    pub makes_token_deltas: bool,
    /// The zstd level of `insert`.
    pub compression_level: i32,
    /// `recompress` skips larger contents, because one content is its smallest step.
    pub recompress_size_max: u64,
}

impl ContentOptions {
    /// Returns the free space that inline encodings and temporary files leave.
    pub fn get_inline_reserve(&self) -> u64 {
        self.reserved_free_bytes / 2
    }
}

impl Default for ContentOptions {
    fn default() -> Self {
        Self {
            cache: ContentCache::new(256 << 20),
            index_cache_bytes: 32 << 20,
            memtable_bytes: 8 << 20,
            segment_bytes: 256 << 20,
            padding_bytes_max: crate::log::PADDING_BYTES_MAX,
            inline_bytes_max: 4 << 20,
            reserved_free_bytes: 64 << 20,
            stores_damage_marks: false,
            retains_superseded: false,
            reencode_size_max: 16 << 20,
            makes_token_deltas: true,
            compression_level: EncodeOptions::default().compression_level,
            recompress_size_max: 64 << 20,
        }
    }
}

/// The kinds of delta that the receiver of an export can apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DeltaKinds {
    PlainOnly,
    PlainOrToken,
}

/// A snapshot or a delta in the format of `deltastore_delta`.
#[derive(Clone, Debug)]
pub struct Encoded {
    /// `None` for a snapshot.
    pub base: Option<ContentHash>,
    pub blob: Blob,
}

#[derive(Clone, Debug)]
pub enum ContentInput {
    Raw(Blob),
    Encoded(Encoded),
}

impl ContentInput {
    /// Returns the size of the content, as far as an encoding's header declares it.
    pub fn get_size(&self) -> Result<u64> {
        match self {
            Self::Raw(blob) => Ok(blob.get_length()),
            Self::Encoded(encoded) => Encoding::open(Arc::new(encoded.blob.clone()))
                .map(|encoding| encoding.get_target_size())
                .map_err(convert_input_error),
        }
    }

    /// Like `get_size`, but refuses a token delta whose base does not have `base_size`. The two sizes
    /// then bound the memory of its layouts.
    pub fn get_checked_size(&self, base_size: Option<u64>) -> Result<u64> {
        let Self::Encoded(encoded) = self else { return self.get_size() };
        let encoding =
            Encoding::open(Arc::new(encoded.blob.clone())).map_err(convert_input_error)?;
        match encoding.get_base_size().zip(base_size) {
            Some((actual, expected)) if actual != expected => Err(crate::StoreError::InvalidInput(
                format!("the token delta states base_size={actual}, expected {expected}"),
            )),
            _ => Ok(encoding.get_target_size()),
        }
    }
}

#[derive(Clone, Debug)]
pub struct InsertRequest {
    pub key: StorageKey,
    /// The content that this one was derived from. It may be absent from the store.
    pub parent: Option<ContentHash>,
    pub expected_hash: Option<ContentHash>,
    pub input: ContentInput,
}

#[derive(Clone, Debug)]
pub struct Inserted {
    pub content: Content,
    /// What to send to other sites, whatever form was stored: the delta against the parent if the
    /// parent is held and shares bytes with the content, else a snapshot.
    pub transfer: Encoded,
    /// Set if `transfer` is a client's delta, from which the insert has rebuilt the content.
    pub confirmation: Option<Confirmation>,
}

/// What an insert can pass on to other sites before it has verified anything.
pub enum Announcement<'a> {
    /// The bytes so far of a delta that is being refined, and that will probably be the transfer.
    Prefix(Blob),
    /// The result. Its hash may be false, the insert may still fail, and a repeated attempt
    /// announces again.
    Result(&'a Inserted),
    /// Like `Result`, and the insert returns a confirmation of that transfer unless it fails.
    Unconfirmed(&'a Inserted),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentInfo {
    pub content: Content,
    pub base: Option<ContentHash>,
    pub depth: u8,
    pub stored_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentStatistics {
    /// Snapshots and deltas as stored.
    pub content_bytes: u64,
    /// Record headers, the index, and garbage that awaits compaction.
    pub metadata_bytes: u64,
    /// The sum of the sizes of the contents.
    pub logical_bytes: u64,
    pub content_count: u64,
    pub damaged_count: u64,
    /// The contents that were stored on a confirmation, and await their rebuild from a disk.
    pub deferred_rebuild_count: u64,
    /// Bytes written by compaction and recompression since `open`.
    pub rewritten_bytes: u64,
    /// Bytes rebuilt for reads and verifications since `open`.
    pub rebuilt_bytes: u64,
    /// Bytes of encodings read since `open`, from the disk or the page cache.
    pub disk_read_bytes: u64,
}

impl std::iter::Sum for ContentStatistics {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |sum, item| Self {
            content_bytes: sum.content_bytes + item.content_bytes,
            metadata_bytes: sum.metadata_bytes + item.metadata_bytes,
            logical_bytes: sum.logical_bytes + item.logical_bytes,
            content_count: sum.content_count + item.content_count,
            damaged_count: sum.damaged_count + item.damaged_count,
            deferred_rebuild_count: sum.deferred_rebuild_count + item.deferred_rebuild_count,
            rewritten_bytes: sum.rewritten_bytes + item.rewritten_bytes,
            rebuilt_bytes: sum.rebuilt_bytes + item.rebuilt_bytes,
            disk_read_bytes: sum.disk_read_bytes + item.disk_read_bytes,
        })
    }
}
