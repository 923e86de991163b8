//! The interfaces through which a node reaches its clock, random numbers, disk and network.
//!
//! Timers use `tokio::time`, which the simulation runs on a virtual clock.

mod disk;
mod host;
mod network;

pub use disk::{Disk, DiskFile};
pub use host::{Host, run_blocking};
pub use network::{
    MESSAGE_BYTES_MAX, Network, NetworkError, PeerAddress, Priority, RequestHandler,
};
