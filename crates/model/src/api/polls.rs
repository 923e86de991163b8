//! What a sync reads before its downloads, in one request.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{DepotPosition, FeedReply, Identity, VersionDocument};
use crate::ChangeId;

/// The feeds, and the paths, of one request to `/v1/poll`.
pub const POLL_FEED_COUNT_MAX: usize = 64;

/// The `Prefer` value of a poll that another node is answering late. A node without capacity for it
/// replies 204.
pub const HEDGE_PREFERENCE: &str = "hedge";

/// The body of `POST /v1/poll`. The reply is a `PollReply`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PollRequest {
    /// Contains a `/`, and so names one depot.
    pub prefix: String,
    /// The last position that the client has seen.
    pub position: Option<DepotPosition>,
    /// Makes the reply describe `position` instead of the last number.
    pub keeps_position: bool,
    /// Changes that may have got a number since.
    pub unnumbered: Vec<ChangeId>,
    pub feeds: Vec<FeedPosition>,
    /// Files whose heads the reply includes, such as the ignore files above a workspace.
    pub paths: Vec<String>,
}

/// A prefix, and a cursor of its feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct FeedPosition {
    pub prefix: String,
    /// Up to 4,096 prefixes. If there are any, the feed has only the files that also have one of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub includes: Vec<String>,
    pub cursor: String,
}

/// Whether the depot's log has the position of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Continuity {
    Intact,
    /// The cluster was restored from a backup, or is another one.
    Broken,
    /// The request has no position, or the log did not answer in time.
    Unknown,
}

/// Why a working file may be the last copy of the content of a stored version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Losses {
    /// The cluster was restored from a backup that lacked records or contents.
    pub is_partially_restored: bool,
    /// Within the last minute, a node has found a content, of any depot, that no site has. Or this
    /// node has lost its contents, and has not yet got one from another node.
    pub has_lost_contents: bool,
}

/// The reply of `POST /v1/poll`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PollReply {
    pub identity: Identity,
    /// Names the token's rights under `prefix`, for the header `Deltastore-Rights`.
    #[serde(default)]
    pub rights_tag: Option<String>,
    pub continuity: Continuity,
    /// The last number that this site has. The feeds include
    /// its tree. Null if the log did not answer in time, or the token may read none of the prefix.
    pub position: Option<DepotPosition>,
    /// Those of `unnumbered`, and of the changes in `feeds`, that are numbered up to `position`
    /// and have a readable file.
    pub numbered: Vec<ChangeId>,
    /// The first page of each feed, which may be empty although it `has_more`.
    /// Null means that its prefix must be listed again.
    pub feeds: Vec<Option<FeedReply>>,
    /// The head of each of `paths`, if it has one and is readable. Null means that it has several.
    pub heads: Vec<Option<Vec<VersionDocument>>>,
    #[serde(default)]
    pub losses: Losses,
}
