//! Status, layout, membership, tokens, inspection and verification.

use std::collections::BTreeMap;

use jiff::Timestamp;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{ErrorReply, VersionReference};
use crate::{ContentHash, Layout, Name, NodeEntry, SiteState, VersionId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Readiness {
    Ready,
    CatchingUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    Opening,
    Online,
    Full,
    Failed,
}

/// The `DiskStatus::directory` of the store in the data directory.
pub const DATA_DISK_NAME: &str = "data_directory";

/// One disk of a node. Its sizes are 0 while it is opening or has failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DiskStatus {
    /// One of `content_directories`, or the word `data_directory`.
    pub directory: String,
    pub state: DiskState,
    /// Why the disk has failed.
    pub error: Option<String>,
    pub content_bytes: u64,
    pub free_bytes: u64,
}

/// The reply of `GET /v1/status`, in any state. Counters start at 0 with the process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StatusReply {
    pub name: Name,
    pub site: Name,
    pub state: Readiness,
    /// The version of the node's binary.
    #[serde(default)]
    pub release: String,
    /// The nodes that catch-up waits for.
    pub blocked_on: Vec<Name>,
    /// The nodes whose depot log contradicts this node's. It answers nothing from that log.
    #[serde(default)]
    pub diverged_from: Vec<Name>,
    /// The other active sites of which no node answers this node's calls.
    #[serde(default)]
    pub unreachable_sites: Vec<Name>,
    /// Why the node cannot write its `layout_file`. Until it can, it votes on no membership change.
    #[serde(default)]
    pub layout_file_error: Option<String>,
    pub content_bytes: u64,
    pub metadata_bytes: u64,
    /// The files of the spare copies of other nodes' chains. They count as free, since saves take their space.
    #[serde(default)]
    pub spare_bytes: u64,
    /// The size of the stored contents as full copies.
    pub logical_bytes: u64,
    pub free_bytes: u64,
    /// Whether the node has too little space for a large content.
    #[serde(default)]
    pub is_disk_full: bool,
    /// The data directory, followed by the content directories.
    #[serde(default)]
    pub disks: Vec<DiskStatus>,
    pub wan_bytes_sent: u64,
    /// The records and contents that the node knows it lacks or has yet to send, plus one for
    /// each check that must finish before it knows them all.
    pub pending_replication: u64,
    pub epoch: u64,
    /// The contents that failed verification and await repair.
    pub damaged_count: u64,
    /// The contents that failed verification, repaired ones included.
    #[serde(default)]
    pub damage_detection_count: u64,
    /// The contents that were stored on the first site's rebuild, and that no second site has rebuilt yet.
    #[serde(default)]
    pub deferred_rebuild_count: u64,
    /// The contents that this node should hold and has yet to fetch.
    pub missing_count: u64,
    /// The contents of versions that this node should hold, and that no site has.
    #[serde(default)]
    pub lost_count: u64,
    /// Of the first 100 paths of those versions, the ones that the token may read.
    #[serde(default)]
    pub lost_paths: Vec<crate::FilePath>,
    pub fetched_count: u64,
    pub fetched_bytes: u64,
    /// The contents that this node has handed to their owners.
    pub handoff_count: u64,
    pub rewritten_bytes: u64,
    pub rebuilt_bytes: u64,
    pub disk_read_bytes: u64,
    /// The end of the last complete scrub.
    pub last_scrub_time: Option<Timestamp>,
    /// The replication lag: how long the oldest missing content has been known to be missing.
    pub oldest_missing_age_ms: u64,
    pub fetch_contents_per_s: u64,
    /// The changes on this node's ready replicas that have no number yet.
    #[serde(default)]
    pub unnumbered_count: u64,
    /// How long this node has waited for the next decision of a depot log. It is below 500 unless
    /// numbering has stalled.
    #[serde(default)]
    pub numbering_stall_ms: u64,
    /// The purged contents that this node knows of.
    #[serde(default)]
    pub purged_count: u64,
    /// Those of them of which no disk in service, spool or cache of this node has any byte.
    #[serde(default)]
    pub erased_count: u64,
    /// The part of `content_bytes` that no version names, such as the contents of failed saves, as
    /// last measured. Null before the first measurement.
    #[serde(default)]
    pub unnamed_bytes: Option<u64>,
    /// The parity that this node holds for the others of its site. It counts as free space too.
    #[serde(default)]
    pub parity_bytes: u64,
    /// That parity covers its share of all that they had stored this long ago. After a start, a loss
    /// of parity or a move of contents it is the uptime, until all is covered again. Null if the node keeps none.
    #[serde(default)]
    pub parity_lag_ms: Option<u64>,
    /// Whether a purge may have taken that parity from some older contents, until they are covered again.
    #[serde(default)]
    pub has_parity_gap: bool,
    /// The stored bytes that this node has rebuilt from the parity of its site.
    #[serde(default)]
    pub parity_decoded_bytes: u64,
    /// Whether an unfinished restore of a backup makes the node refuse saves.
    #[serde(default)]
    pub is_restoring: bool,
    /// Whether the node holds data from before the cluster's last restore, and so serves only backups.
    #[serde(default)]
    pub is_abandoned: bool,
    /// A site of the second cluster because of which the node refuses users.
    #[serde(default)]
    pub split_site: Option<Name>,
    pub uptime_ms: u64,
}

impl StatusReply {
    pub fn is_ready(&self) -> bool {
        self.state == Readiness::Ready
    }
}

/// The reply of `GET /v1/layout` and `POST /v1/membership`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LayoutReply {
    /// The node that replied.
    pub name: Name,
    pub site: Name,
    /// The epoch, and each site's state, nodes and catalog replicas.
    #[schemars(extend("type" = "object"), with = "serde_json::Value")]
    pub layout: Layout,
}

/// The reply of `GET /v1/lag`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LagReply {
    pub site: Name,
    /// The age of the oldest numbered change, lock or release that `site` lacks and an answering
    /// node of another site has, or 0.
    pub lag_ms: u64,
}

/// The reply of `GET /v1/cluster`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ClusterReply {
    #[schemars(extend("type" = "object"), with = "serde_json::Value")]
    pub layout: Layout,
    pub nodes: Vec<NodeReport>,
}

impl ClusterReply {
    /// Returns `None` for a node that did not answer.
    pub fn find_status(&self, name: &str) -> Option<&StatusReply> {
        self.nodes.iter().find(|report| *report.name == *name)?.status.as_ref()
    }

    /// Returns whether `site` is active and a quorum of it has answered. Then `layout` is at least
    /// as new as every epoch that a node must not forget.
    pub fn is_confirmed_by(&self, site: &str) -> bool {
        self.layout.find_site(site).is_some_and(|site| {
            site.state == SiteState::Active
                && site.has_quorum(0, |name| self.find_status(name).is_some())
        })
    }
}

/// A node's status, or the reason why it gave none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeReport {
    pub name: Name,
    pub status: Option<StatusReply>,
    pub failure: Option<ErrorReply>,
}

/// The output of `deltastore node --config FILE --check`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Binary {
    pub release: String,
    pub peer_protocol: u8,
    /// That of the executable file.
    pub hash: ContentHash,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeBinaries {
    pub running: Binary,
    /// What the node's command line would start now. It has accepted the node's configuration.
    pub installed: Binary,
}

/// A node's binaries, or the reason why it reported none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BinaryReport {
    pub name: Name,
    pub binaries: Option<NodeBinaries>,
    pub failure: Option<ErrorReply>,
}

/// The reply of `GET /v1/binaries`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct BinariesReply {
    pub nodes: Vec<BinaryReport>,
}

/// The body of `POST /v1/restart`. Only `GET /v1/binaries` shows the outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RestartRequest {
    /// Each of these restarts into its installed binary, unless it runs the one with that hash.
    pub nodes: BTreeMap<Name, ContentHash>,
}

/// The query of `POST /v1/membership`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MembershipQuery {
    /// If the site has changed since this epoch, it is neither marked lost nor rejoined. A node
    /// that has left the layout since is neither added nor removed again.
    pub epoch: Option<u64>,
}

/// The body of `POST /v1/membership`, which needs the admin right. The reply comes when the first
/// epoch is chosen, and the rest runs in the background.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "operation", rename_all = "snake_case", deny_unknown_fields)]
pub enum MembershipChange {
    AddNode {
        site: Name,
        #[schemars(extend("type" = "object"), with = "serde_json::Value")]
        node: NodeEntry,
    },
    /// A node that is not dead hands off its content first.
    RemoveNode {
        name: Name,
        is_dead: bool,
    },
    AddSite {
        name: Name,
        #[schemars(with = "Vec<serde_json::Value>")]
        nodes: Vec<NodeEntry>,
    },
    /// Of two sites, the survivor is no majority, and its operator must `force` the change.
    MarkLost {
        site: Name,
        force: bool,
        /// The nodes of other sites that may be down or catching up. If one has lost its disks,
        /// the data of which `site` has the only copy is lost too.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        unready_nodes: Vec<Name>,
    },
    Rejoin {
        site: Name,
    },
    /// Measures the site's nodes, and moves content and catalog replicas off the most loaded.
    Rebalance {
        site: Name,
    },
}

/// The body of `POST /v1/tokens`, which needs the admin right. The reply is 201 and a `TokenReply`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub user: String,
    /// The prefixes that the user may read; `""` is everything.
    #[serde(default)]
    pub read: Vec<String>,
    /// The prefixes that the user may read and write.
    #[serde(default)]
    pub write: Vec<String>,
    /// Gives the rights of the access rules, limited to `read` and `write` if either has a prefix.
    /// Without it, the rules can only deny.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub use_rules: bool,
    /// Allows setting the author and time of a save.
    #[serde(default)]
    pub import: bool,
    /// Allows token and membership changes, purges, backups and restores.
    #[serde(default)]
    pub admin: bool,
    /// Null for a token that does not expire.
    pub expires: Option<Timestamp>,
}

/// The reply of `GET /v1/whoami`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Identity {
    /// The id by which the token is revoked.
    pub id: String,
    pub grant: Grant,
    /// Null if the token does not say.
    pub issued: Option<Timestamp>,
    /// The history in which the token was issued. Each restore of a backup begins another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub history: Option<crate::HistoryId>,
    /// In a token of `token create --dir`: the first time after the revocations and restores that
    /// its signer was told of. Any later one covers the token, whatever `issued` says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation: Option<Timestamp>,
    /// Only in a reply, and only if the access rules make them differ from the prefixes of `grant`.
    /// In that of a poll, they are valid only under its prefix.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rights: Option<super::EffectiveRights>,
}

/// By site, the nodes that have not confirmed that they enforce a purge or a revocation. They do so
/// once they are connected again. The same request asks them again.
pub type UnconfirmedNodes = std::collections::BTreeMap<Name, Vec<Name>>;

/// With this `Prefer` header, a revocation gives 200 and a `RevocationReply` in place of 204.
pub const REPRESENTATION_PREFERENCE: &str = "return=representation";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RevocationReply {
    /// The nodes that may still accept the tokens.
    pub unconfirmed_nodes: UnconfirmedNodes,
}

/// The reply of `GET /v1/user-tokens/{user}`, which needs the admin right and changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RevocationTimeReply {
    /// The latest of the node's clock, the user's generation and the issue times of its listed tokens.
    pub until: Timestamp,
    /// The nodes that did not answer, and may know a later token.
    pub unconfirmed_nodes: UnconfirmedNodes,
}

/// The reply of `GET /v1/issue-time`, for whoever signs a token for the user of the request's token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct IssueTimeReply {
    /// The node's clock.
    pub now: Timestamp,
    /// The user's generation: the first time after the revocations and restores that the node knows.
    pub earliest: Timestamp,
    /// The node's history.
    #[serde(default)]
    #[schemars(with = "Option<String>")]
    pub history: Option<crate::HistoryId>,
}

/// The query of `DELETE /v1/user-tokens/{user}`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct UserRevocationQuery {
    /// The last issue time or generation to revoke; by default, that of `GET /v1/user-tokens/{user}`.
    pub until: Option<Timestamp>,
}

/// The reply of `GET /v1/tokens`: the tokens that a node created, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TokenListReply {
    pub tokens: Vec<TokenDocument>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TokenDocument {
    #[serde(flatten)]
    pub identity: Identity,
    pub created_by: String,
    pub revoked: bool,
}

/// The reply of `POST /v1/tokens`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct TokenReply {
    pub token: String,
    pub id: String,
    pub grant: Grant,
}

/// The stored form of one content at one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct StoredContent {
    pub hash: ContentHash,
    pub size: u64,
    /// Null for a snapshot.
    pub base: Option<ContentHash>,
    pub depth: u8,
    pub stored_bytes: u64,
}

/// The reply of `GET /v1/inspect/{path}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct InspectReply {
    pub holders: Vec<HolderDocument>,
    /// The nodes that did not answer, and may be holders too.
    #[serde(default)]
    pub failed_nodes: Vec<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct HolderDocument {
    pub site: Name,
    pub node: Name,
    /// In insertion order.
    pub contents: Vec<StoredContent>,
}

/// The body of `POST /v1/verify`, which rebuilds each version from disk at each site.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct VerifyRequest {
    pub versions: Vec<VersionReference>,
    /// The names of tags, whose stored lists of files are rebuilt. A restricted token gets no `sites`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tags: Vec<String>,
}

/// The reply of `POST /v1/verify`: one result for each version and then for each tag, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VerifyReply {
    pub results: Vec<VerifyResult>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VerifyResult {
    pub path: String,
    pub id: VersionId,
    /// The reason why the version could not be looked up.
    pub failure: Option<ErrorReply>,
    /// For a deletion, only the sites that failed.
    pub sites: Vec<SiteResult>,
}

/// The content as a site rebuilt it, or the reason why it could not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SiteResult {
    pub site: Name,
    pub content: Option<StoredContent>,
    pub failure: Option<ErrorReply>,
}

/// The body of `POST /v1/verify/catalogs`, which checks one page of the catalog of each node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct VerifyCatalogsRequest {
    /// By node, each `next_cursor` of the previous reply. Without any, all nodes begin.
    #[serde(default)]
    pub cursors: std::collections::BTreeMap<Name, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VerifyCatalogsReply {
    pub results: Vec<CatalogResult>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CatalogResult {
    pub site: Name,
    pub node: Name,
    /// Null at the end of the catalog, and after a failure.
    pub next_cursor: Option<String>,
    /// Set if the node did not answer, or has yet to repair damage or to catch up.
    pub failure: Option<ErrorReply>,
}
