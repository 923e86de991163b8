//! The requests and replies of the HTTP API. Each type names its method and path.
//!
//! Paths in requests are `String`s, because the server validates them with `FilePath::parse`.
//! Requests carry `Authorization: Bearer TOKEN`, except `GET /healthz` and `GET /v1/openapi.json`.
//! The body of an error is an [`ErrorReply`].
//!
//! | request without a type of its own | reply |
//! |---|---|
//! | `GET /v1/files/{path}[?version=ID]` | the content; `HEAD`, `Range` and `If-Range` work |
//! | `GET /v1/chunks/{path}?version=ID&index=N` | one chunk of the content, as a zstd frame |
//! | `GET /v1/signature/{path}?version=ID` | the rsync-style signature of the content |
//! | `DELETE /v1/tokens/{id}` | 204 once the revocation is durable; needs the admin right |
//! | `GET /healthz` | 200 if the node is ready, else 503 |
//! | `GET /metrics` | Prometheus text |
//! | `GET /v1/openapi.json` | the OpenAPI document |

mod access;
mod administration;
mod backups;
mod branches;
mod changes;
mod claims;
mod files;
mod frame;
mod locks;
mod patterns;
mod polls;
mod purges;
mod reads;
mod schema;
mod shelves;
mod tags;
mod transfer;
mod trees;

pub use access::*;
pub use administration::*;
pub use backups::*;
pub use branches::*;
pub use changes::*;
pub use claims::*;
pub use files::*;
pub use frame::*;
pub use locks::*;
pub use patterns::*;
pub use polls::*;
pub use purges::*;
pub use reads::*;
pub use shelves::*;
pub use tags::*;
pub use transfer::*;
pub use trees::*;

/// The names of the API's own headers.
pub mod header {
    pub const VERSION: &str = "deltastore-version";
    /// The hash of the content, also where the body is an encoding of it.
    pub const HASH: &str = "deltastore-hash";
    pub const CHAIN_DEPTH: &str = "deltastore-chain-depth";
    /// The [`BodyFormat`](super::BodyFormat) of a delta download.
    pub const FORMAT: &str = "deltastore-format";
    /// With the value `TOKEN_DELTA`, a delta in the reply may be a token delta.
    pub const ACCEPT: &str = "deltastore-accept";
    pub const TOKEN_DELTA: &str = "token-delta";
    /// States that the client sends the whole content if its delta gets `invalid_request`.
    pub const CAN_RESEND: &str = "deltastore-can-resend";
    /// The comma-separated ids of the changes that a save's number must follow.
    pub const PREDECESSORS: &str = "deltastore-predecessors";
    /// Where the body continues the resumable upload that a save or a staging names. 0 creates it.
    pub const UPLOAD_OFFSET: &str = "deltastore-upload-offset";
    /// The length of a raw upload whose request has no `Content-Length`.
    pub const UPLOAD_LENGTH: &str = "deltastore-upload-length";
    /// The content bytes of all files of the save or download that a request is a part of.
    pub const TOTAL_SIZE: &str = "deltastore-total-size";
    /// A positive number under which the nodes log the phases of the request.
    pub const TRACE: &str = "deltastore-trace";
    /// In a reply the cluster's [`ForkId`](crate::ForkId), and in a request all that the client knows.
    pub const FORK: &str = "deltastore-fork";
    /// In a reply: the comma-separated nodes of the site that do not answer the replying node.
    pub const UNREACHABLE: &str = "deltastore-unreachable";
    /// In a reply: the comma-separated nodes of the site whose work others have taken over for now.
    pub const SLOW: &str = "deltastore-slow";
    /// In a read with any value, asks for the reply's `READS.PURGES`. Tokens with an equal value get
    /// the same lookups and numbered tree pages, and `PURGES` changes with each purge.
    pub const READ_SCOPE: &str = "deltastore-read-scope";
    /// With `READ_SCOPE`, in the reply of a numbered tree page: a value for its depot and highest
    /// number, which changes when the retry of a save gives a version another time and site.
    pub const TREE_STAMPS: &str = "deltastore-tree-stamps";
    /// In a read, the `rights_tag` of an earlier reply. The read gets `cursor_expired` if the token may
    /// now read other files under that reply's prefix.
    pub const RIGHTS: &str = "deltastore-rights";
    pub const PREFER: &str = "prefer";
    pub const IDEMPOTENCY_KEY: &str = "idempotency-key";
}

/// Starts the message of the `invalid_request` for bytes that do not continue an upload. The client
/// then gets the upload's state.
pub const UPLOAD_OFFSET_MESSAGE: &str = "the upload does not continue at offset";

/// The message of the `cursor_expired` for other rights.
pub const RIGHTS_CHANGE_MESSAGE: &str =
    "the access rules have changed since the first request; start again";

/// The `limit` of a page if the request has none. A larger one than `PAGE_ENTRY_COUNT_MAX` is
/// lowered to it.
pub const PAGE_ENTRY_COUNT_DEFAULT: usize = 1000;
/// The entries of one request to `/v1/stage`, `/v1/read` or `/v1/verify`.
pub const BATCH_ENTRY_COUNT_MAX: usize = 4096;
/// The body of one request to `/v1/stage`.
pub const STAGE_BODY_BYTES_MAX: usize = 16 << 20;
/// The size of one content in `/v1/read`. Larger ones are read in chunks.
pub const BATCH_CONTENT_BYTES_MAX: u64 = 4 << 20;
/// The size of each chunk but the last in `/v1/read` and `/v1/chunks`.
pub const CHUNK_BYTES: u64 = 2 << 20;
/// The zstd level of chunks and of batched reads.
pub const REPLY_COMPRESSION_LEVEL: i32 = 3;
/// The body of one request to `/v1/changes` or `/v1/tags`.
pub const JSON_BODY_BYTES_MAX: usize = 96 << 20;
pub const TAG_ENTRY_COUNT_MAX: usize = 1_000_000;
