//! The ignore and lockable files above the paths that a token may read.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub const IGNORE_FILE: &str = ".deltastoreignore";
pub const LOCKABLE_FILE: &str = ".deltastorelockable";
pub const PATTERN_FILE_BYTES_MAX: u64 = 1 << 20;

/// The query of `GET /v1/patterns`. Without `number` and `tag`, it reads the heads.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PatternsQuery {
    pub prefix: String,
    /// Reads the tree at this change number.
    pub number: Option<u64>,
    /// Reads this tag, and the files that it lacks at its own number. Not with `number`.
    pub tag: Option<String>,
}

/// The reply of `GET /v1/patterns`: the ignore and lockable files that govern a readable path under
/// the prefix, and that the token may not read by another request.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct PatternsReply {
    pub files: Vec<PatternDocument>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct PatternDocument {
    /// In the spelling of the token's right.
    pub path: crate::FilePath,
    /// That of the newest head with one, in hex.
    pub content: String,
}

impl PatternDocument {
    pub fn decode_content(&self) -> Option<Vec<u8>> {
        hex::decode(&self.content).ok()
    }
}
