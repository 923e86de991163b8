//! Claims: values that all sites agree on, so that every run of one operation saves the same changes.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// The body of `POST /v1/claims`, which needs the write right to `prefix`. The first value that is
/// numbered for a prefix and a name is permanent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ClaimRequest {
    pub prefix: String,
    pub name: String,
    /// Without a value, the request only reads.
    pub value: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ClaimReply {
    /// The permanent value. It is null only for a read, if this site knows none.
    pub value: Option<String>,
}
