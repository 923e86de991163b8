//! The numbered changes of a depot. In each query, `prefix` contains a `/`, and so names one depot.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;
use std::sync::Arc;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::TreeVersion;
use crate::{ChangeId, Name};

/// The fewest hex digits of a change id that name a change. A number has fewer digits.
pub const CHANGE_ID_DIGITS_MIN: usize = 12;
const CHANGE_ID_DIGITS: usize = 2 * size_of::<ChangeId>();
/// The greatest `wait_ms` of a `ChangesQuery`. A larger one is lowered to it.
pub const WAIT_MS_MAX: u64 = 8000;

/// Names a change within a depot. As text: its number, or at least 12 hex digits of its id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum ChangeSelector {
    /// Number 0 is the empty tree before the first change.
    Number(u64),
    /// The ids that start with the given digits.
    Id(RangeInclusive<ChangeId>),
}

impl From<u64> for ChangeSelector {
    fn from(number: u64) -> Self {
        Self::Number(number)
    }
}

impl From<ChangeId> for ChangeSelector {
    fn from(id: ChangeId) -> Self {
        Self::Id(id..=id)
    }
}

impl FromStr for ChangeSelector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let selector = if text.len() < CHANGE_ID_DIGITS_MIN {
            text.parse().ok().map(Self::Number)
        } else {
            let first = format!("{text:0<CHANGE_ID_DIGITS$}").parse().ok();
            let last = format!("{text:f<CHANGE_ID_DIGITS$}").parse().ok();
            first.zip(last).map(|(first, last)| Self::Id(first..=last))
        };
        selector.ok_or_else(|| {
            format!(
                "change={text:?} is neither a number nor {CHANGE_ID_DIGITS_MIN} to \
                 {CHANGE_ID_DIGITS} hex digits of a change id"
            )
        })
    }
}

impl fmt::Display for ChangeSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(number) => number.fmt(formatter),
            Self::Id(ids) => {
                let (first, last) = (ids.start().to_string(), ids.end().to_string());
                let pairs = first.bytes().zip(last.bytes());
                formatter.pad(&first[..pairs.take_while(|(first, last)| first == last).count()])
            }
        }
    }
}

impl TryFrom<String> for ChangeSelector {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<ChangeSelector> for String {
    fn from(selector: ChangeSelector) -> Self {
        selector.to_string()
    }
}

/// The query of `GET /v1/position`. The reply is a `DepotPosition`. Without `change` and `at`, it is
/// that of the present: it covers every save that this site has acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PositionQuery {
    pub prefix: String,
    pub change: Option<ChangeSelector>,
    /// Selects the last number whose time is at most this. It must not be in the future.
    pub at: Option<Timestamp>,
}

/// A point in a depot's log. It is the same at every site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DepotPosition {
    pub number: u64,
    /// The digest of the log through `number`. If it ever differs for one number, the cluster was
    /// restored from a backup.
    pub digest: String,
}

impl From<crate::NumberedChange> for DepotPosition {
    fn from(change: crate::NumberedChange) -> Self {
        Self { number: change.number, digest: change.digest.to_string() }
    }
}

/// The query of `GET /v1/closed-time`, which needs the import right and changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ClosedTimeQuery {
    pub prefix: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ClosedTimeReply {
    /// The latest `at` that a read has fixed in the depot. Every further number gets a later time.
    pub time: Option<Timestamp>,
}

/// A numbered change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ChangeDocument {
    pub number: u64,
    pub id: ChangeId,
    /// The time that the log fixed for `number`. It never decreases from one number to the next.
    pub time: Timestamp,
    pub author: Arc<str>,
    pub message: Arc<str>,
    pub site: Name,
    /// Whether the save passed a lock of another holder.
    #[serde(default)]
    pub forced: bool,
    /// Under the queried prefix, its tree has only a part of a branch or of a save whose latest part
    /// is at most an hour older. `ChangesReply::unfinished_operations` has no such limit.
    #[serde(default)]
    pub is_incomplete: bool,
}

/// The query of `GET /v1/changes`: the changes with a readable file under `prefix`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangesQuery {
    pub prefix: String,
    /// Makes `prefix` name a file or a directory, so that `a/b` does not select `a/bc`.
    #[serde(default)]
    pub whole_segments: bool,
    pub author: Option<String>,
    /// Selects the changes whose time is at least this.
    pub since: Option<Timestamp>,
    /// Selects the changes whose time is at most this.
    pub until: Option<Timestamp>,
    /// Selects the numbers above this.
    pub after: Option<u64>,
    /// Selects the numbers below this.
    pub before: Option<u64>,
    #[serde(default)]
    pub oldest_first: bool,
    pub limit: Option<usize>,
    /// With `oldest_first`: how long to wait until the depot has a number above `after`.
    pub wait_ms: Option<u64>,
    /// Also lists the change that completes a branch or save with a part under `prefix`. If it has
    /// no file there, it shows the author, message and site of that part. `wait_ms` implies this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub includes_operations: bool,
}

/// A branch or a save that lacks its last change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UnfinishedOperation {
    pub id: String,
    /// Its first change with a readable file under the queried prefix.
    pub number: u64,
}

impl fmt::Display for UnfinishedOperation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, number } = self;
        write!(
            formatter,
            "the tree has only a part of the branch or save of change={number}; use a number after \
             its last change. If it was interrupted, repeat its command, or accept the part by \
             saving any edit with `--completes {id}`"
        )
    }
}

/// The reply of `GET /v1/changes`. Only a null `next` ends the list, not a short page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ChangesReply {
    pub changes: Vec<ChangeDocument>,
    /// The `before` of the next page or, with `oldest_first`, its `after`.
    pub next: Option<u64>,
    /// The last number at this site. To follow the log, use it as `after` when `next` is null.
    pub last_number: u64,
    /// This site may have acknowledged changes that have no number yet, and so are not listed. It is
    /// only set without `before` and `wait_ms`.
    #[serde(default)]
    pub is_numbering_behind: bool,
    /// With `includes_operations`: those of the tree at the highest number that the query selects.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unfinished_operations: Vec<UnfinishedOperation>,
}

/// The query of `GET /v1/changes/{change}`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeFilesQuery {
    pub prefix: String,
    pub limit: Option<usize>,
    pub cursor: Option<String>,
}

/// The reply of `GET /v1/changes/{change}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ChangeFilesReply {
    /// The readable versions under `prefix`, in order of their folded paths.
    pub versions: Vec<TreeVersion>,
    pub change: ChangeDocument,
    /// Whether the token's rights hide versions under `prefix`.
    pub is_partial: bool,
    pub next_cursor: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_id_of_decimal_digits_is_not_a_number() {
        assert_eq!("12345678901".parse(), Ok(ChangeSelector::Number(12_345_678_901)));
        let selector: ChangeSelector = "123456789012".parse().unwrap();
        let id: ChangeId = "123456789012abcdef0123456789abcd".parse().unwrap();
        assert!(matches!(&selector, ChangeSelector::Id(ids) if ids.contains(&id)));
        assert_eq!(selector.to_string(), "123456789012");
        assert_eq!(ChangeSelector::from(id).to_string(), id.to_string());
    }

    #[test]
    fn invalid_selectors_are_refused() {
        for text in ["", "-1", "abc", "1.5", "release/1.0.0", "ééééééé", &"a".repeat(33)] {
            assert!(text.parse::<ChangeSelector>().is_err(), "{text:?}");
        }
    }
}
