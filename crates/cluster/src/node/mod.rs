//! A node: constructs the components, starts their workers and dispatches requests to them.

mod components;
mod disks;
mod dispatch;
mod log_methods;
mod methods;
mod operator_methods;
mod record_methods;
mod startup;
mod tree_methods;

pub use components::{Node, NodeOptions};
