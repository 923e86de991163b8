//! Scenarios that run other tools beside the product, on the same inputs in one run.

mod assets;
mod numbers;
mod sandbox;
mod tools;
mod workspace;

pub use assets::{PeerEdit, list_asset_peers, measure_peer_edits};
pub use numbers::{Arguments as NumbersArguments, run_numbers};
pub use sandbox::Sandbox;
pub use workspace::run_status;
