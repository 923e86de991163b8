//! A node's distributed behavior: the save protocol, quorums, repair and membership.
//!
//! Everything here reaches the outside through `deltastore_runtime`, so the same code runs in
//! production and in the deterministic simulation. `docs/protocol.md` explains the rules.

mod api;
mod audit;
mod catalog;
mod content;
mod durability;
mod inspect;
mod membership;
mod node;
mod polling;
mod read_routing;
mod rpc;
mod save;
mod settings;
mod status;
mod view;

pub use api::*;
pub use content::UploadStream;
pub use deltastore_model::api::MembershipChange;
pub use node::{Node, NodeOptions};
pub use settings::Settings;
