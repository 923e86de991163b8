//! Batched reads, and downloads of deltas and chunks.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{BodyFormat, CHUNK_BYTES, ErrorReply};
use crate::{ContentHash, ReadProof, VersionId};

/// The body of `POST /v1/read`. The reply is one frame for each entry, in any order, with a
/// `ReadHeader`. The client checks the hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadRequest {
    pub entries: Vec<ReadEntry>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadEntry {
    pub path: String,
    pub id: VersionId,
    /// A version that the client has. The payload may then be an encoding.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base: Option<VersionId>,
    /// The path of `base`, if it is another file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base_path: Option<String>,
    /// Asks for the 2 MiB from `chunk` times 2 MiB of a `Representation`, of a content of any size.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub chunk: Option<u32>,
    /// With `chunk`: the representation of the earlier chunks. Without it, the node chooses.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub representation: Option<Representation>,
    /// Asks only whether the version may be read, for a client that has its content. The result is
    /// `content` with an empty payload, or the failure that the rights or a purge give a read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lookup_only: bool,
    /// Saves the node a lookup in the catalog. It is ignored with `base`, and if it is invalid.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proof: Option<ProvenContent>,
}

/// The fields of a version in a reply to `GET /v1/tree/pages` with `proofs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ProvenContent {
    pub hash: ContentHash,
    pub size: u64,
    pub proof: ReadProof,
}

/// A byte string from which a client gets a content: concatenated encodings, each a delta against
/// the next, or the content itself. Every holder has the content, which is the default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Representation {
    /// The length of each encoding. Without any, each chunk of the content is one zstd frame.
    pub lengths: Vec<u64>,
    /// Whether the last encoding is a delta against the entry's `base`, and not a snapshot.
    pub has_base: bool,
}

impl Representation {
    pub fn is_content(&self) -> bool {
        self.lengths.is_empty()
    }

    /// Returns the length of this representation of a content of `size`.
    pub fn get_length(&self, size: u64) -> u64 {
        self.lengths.iter().copied().reduce(u64::saturating_add).unwrap_or(size)
    }
}

/// Returns the range of chunk `index` of `length` bytes, which is empty past their end.
pub fn get_chunk_range(index: u32, length: u64) -> std::ops::Range<u64> {
    let start = u64::from(index) * CHUNK_BYTES;
    start.min(length)..(start + CHUNK_BYTES).min(length)
}

/// The header of one frame in the reply of `POST /v1/read`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ReadHeader {
    /// The index of the entry in the request.
    pub index: usize,
    pub result: ReadResult,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReadResult {
    /// The payload is the content in `format`.
    Content { hash: ContentHash, size: u64, format: BodyFormat },
    /// The payload is the entry's `chunk` of this representation. It is another than the entry's if
    /// the node does not have that one.
    Chunk(Representation),
    /// The payload is empty.
    Failure(ErrorReply),
}

/// The query of `GET /v1/delta/{path}`. The reply is an encoding of the version, with the headers
/// `Deltastore-Format` (`snapshot` or `delta:BASE_HASH`), `Deltastore-Hash` and `ETag`. To resume,
/// send `Range` and `If-Range: ETAG`; a 200 in place of a 206 starts another encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DeltaQuery {
    pub version: VersionId,
    /// A version that the client has.
    pub base: Option<VersionId>,
    /// The path of `base`, if it is another file.
    pub base_path: Option<String>,
}

/// The query of `GET /v1/chunks/{path}`, whose reply is one zstd frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChunkQuery {
    pub version: VersionId,
    /// Selects the 2 MiB of the content from `index` times 2 MiB, or fewer at its end.
    pub index: u32,
}
