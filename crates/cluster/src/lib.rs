//! A node's distributed behavior: the save protocol, quorums, repair and membership.
//!
//! Everything here reaches the outside through `deltastore_runtime`, so the same code runs in
//! production and in the deterministic simulation. `docs/contributor/protocol.md` explains the
//! rules, and `docs/contributor/architecture.md` the components.

mod announcement;
mod api;
mod audit;
mod catalog;
mod catalog_check;
mod consensus;
mod content;
mod depot_log;
mod disks;
mod executor;
mod history;
mod inspect;
mod membership;
mod node;
mod parity;
mod purge;
mod purged_contents;
mod recovery_stage;
mod repair;
mod replica;
mod replication;
mod restore;
mod rpc;
mod save;
mod settings;
mod slowness;
mod status;
mod storage;
mod terms;
mod trees;
mod upgrade;
mod warm_up;
mod worker;

pub use announcement::RecordObserver;
pub use api::*;
pub use content::{
    Chunk, ContentStream, GATHERED_BYTES_MAX, SealedUpload, StreamedEncoding, UploadHandler,
    UploadKey, UploadLeases, UploadOperation, UploadRelay, UploadResult, UploadStatus,
    UploadStream,
};
pub use deltastore_model::api::MembershipChange;
pub use deltastore_store::LockQuery;
pub use depot_log::{AncestryEdge, CreatedBranch, PreparedBranch};
pub use disks::{ContentDirectory, is_disk_label};
pub use node::{Node, NodeOptions};
pub use purge::PurgeTarget;
pub use rpc::{PROTOCOL_VERSION, RequestTimer};
pub use settings::Settings;
pub use upgrade::{NodeProcess, UpgradeRelay};
pub use worker::WorkerStatus;
