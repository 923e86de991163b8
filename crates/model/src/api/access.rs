//! Groups, access rules and submit policies. The JSON of an `AccessEdit` is a stored format.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{ChangeId, PathRights, fold_path};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Everyone,
    Group(String),
    User(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    Grant,
    Deny,
}

/// A grant of `write` includes `read`, and a denial of `read` includes `write`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    Read,
    Write,
    /// Status and metrics.
    Status,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AccessRule {
    pub effect: Effect,
    pub subject: Subject,
    pub right: Right,
    /// A file or directory. It is `""` for everything, and for `status`.
    pub path: String,
}

/// Returns the folded `path` of a rule, policy or branch, without a final `/`.
pub fn fold_rule_path(path: &str) -> String {
    fold_path(path.strip_suffix('/').unwrap_or(path))
}

/// Returns whether the folded `path` is at or below `rule_path`, which has no final `/`.
pub fn covers_path(rule_path: &str, path: &str) -> bool {
    let rest = path.strip_prefix(rule_path);
    rest.is_some_and(|rest| rule_path.is_empty() || rest.is_empty() || rest.starts_with('/'))
}

impl AccessRule {
    /// Returns whether this rule grants or denies `right`.
    pub fn decides_right(&self, right: Right) -> bool {
        let included = (self.effect, self.right, right);
        self.right == right
            || included == (Effect::Grant, Right::Write, Right::Read)
            || included == (Effect::Deny, Right::Read, Right::Write)
    }

    /// Returns an id that only rules with the same meaning share.
    pub fn compute_id(&self) -> String {
        let fields = (self.effect, &self.subject, self.right, fold_rule_path(&self.path));
        format!("{:.12}", blake3::hash(&crate::change::encode_fields(&fields)).to_hex())
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Everyone => formatter.write_str("everyone"),
            Self::Group(name) => write!(formatter, "group:{name}"),
            Self::User(name) => write!(formatter, "user:{name}"),
        }
    }
}

/// Writes the arguments of the command that adds the rule.
impl fmt::Display for AccessRule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { effect, subject, right, path } = self;
        let verb = if *effect == Effect::Grant { "grant" } else { "deny" };
        match right {
            Right::Read => write!(formatter, "{verb} {subject} --read {path:?}"),
            Right::Write => write!(formatter, "{verb} {subject} --write {path:?}"),
            Right::Status => write!(formatter, "{verb} {subject} --status"),
        }
    }
}

/// What may not be read in `source` may not be read in `destination` either. It is also the body of
/// `POST /v1/access/branches`, which precedes the first copy of a branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BranchMapping {
    pub source: String,
    pub destination: String,
}

/// The rules of a submit policy. Where policies are nested, the innermost value of each applies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitRules {
    /// A regular expression that must occur in the message of each change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub message_pattern: Option<String>,
    /// One that must occur in the whole path of each version that is no deletion.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub path_pattern: Option<String>,
    /// The largest content, in bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size_max: Option<u64>,
    /// An existing file whose path has this regular expression, in any case, is saved only under
    /// the user's lock. `""` selects all files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub require_lock: Option<String>,
    /// The only group whose forced saves pass the lock of another user.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub force_group: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum SubmitRuleName {
    MessagePattern,
    PathPattern,
    SizeMax,
    RequireLock,
    ForceGroup,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum AccessEdit {
    AddMembers {
        group: String,
        users: Vec<String>,
    },
    RemoveMembers {
        group: String,
        users: Vec<String>,
    },
    /// Inserts `rule` before the rule with the id `before`, or else last. An equal rule is moved.
    AddRule {
        rule: AccessRule,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        before: Option<String>,
    },
    RemoveRule {
        id: String,
    },
    AddBranch(BranchMapping),
    RemoveBranch(BranchMapping),
    /// Removes the rules `unset` of the policy of `prefix`, then sets those in `rules`. Others stay.
    SetPolicy {
        prefix: String,
        #[serde(default)]
        rules: SubmitRules,
        #[serde(default)]
        unset: Vec<SubmitRuleName>,
    },
}

/// The body of `POST /v1/access`, which needs the admin right. The edits apply together. The reply is
/// a `RevocationReply`, which also covers all earlier edits; so a request without any confirms those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AccessEditRequest {
    pub edits: Vec<AccessEdit>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RuleDocument {
    pub id: String,
    pub rule: AccessRule,
}

/// The reply of `GET /v1/access`, which needs the admin right.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AccessReply {
    /// The members of each group. A group stays listed after its last member was removed.
    pub groups: BTreeMap<String, BTreeSet<String>>,
    /// The last rule that matches decides.
    pub rules: Vec<RuleDocument>,
    /// Oldest first.
    pub branches: Vec<BranchMapping>,
    /// The changes of the newest edits, for `deltastore backup`.
    pub last_changes: Vec<ChangeId>,
}

/// The query of `GET /v1/access/check`. Only an admin may ask about another user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AccessCheckQuery {
    pub user: String,
    /// A file, or with a final `/` the files directly in a directory.
    #[serde(default)]
    pub path: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AccessDecision {
    /// The result for a token with `use_rules` and no prefixes.
    pub allowed: bool,
    /// Null if no rule matches. A token without `use_rules` then has the rights of its prefixes.
    pub rule: Option<RuleDocument>,
    /// If the denial maps through branches: the path that `rule` matches.
    pub source_path: Option<String>,
    /// Whether the path is denied, and has too many branch mappings to name the rule.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_too_many_sources: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AccessCheckReply {
    pub groups: Vec<String>,
    pub read: AccessDecision,
    pub write: AccessDecision,
}

/// With this `Prefer` header, `GET /v1/whoami` omits the `EffectiveRights`.
pub const MINIMAL_PREFERENCE: &str = "return=minimal";

/// What a token may do under the present rules.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct EffectiveRights {
    pub read: PathRights,
    pub write: PathRights,
    /// Whether the keys exceeded their limit, so that some directories are wrongly shown as denied. A
    /// poll has those of its prefix, and is never truncated.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_truncated: bool,
}

impl super::Identity {
    /// Parses the message of the record of an issued token.
    pub fn parse_record(message: &str) -> Option<Self> {
        serde_json::from_str(message).ok()
    }
}

/// The query of `GET /v1/policies`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct PolicyQuery {
    /// A file or directory.
    #[serde(default)]
    pub prefix: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PolicyDocument {
    pub prefix: String,
    pub rules: SubmitRules,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PolicyListReply {
    /// Those at, above and below the prefix that govern a readable path. Outer ones come first.
    pub policies: Vec<PolicyDocument>,
}
