//! The interfaces through which a node reaches its clock, random numbers, disk and network.
//!
//! Timers use `tokio::time`, which the simulation runs on a virtual clock.

#[cfg(target_os = "linux")]
mod direct_reads;
mod disk;
mod host;
#[cfg(feature = "simulation")]
mod memory_disk;
#[cfg(feature = "simulation")]
mod memory_file;
mod network;
#[cfg(target_os = "linux")]
mod ordered_reads;
pub mod progress;
mod system_disk;
mod system_host;
mod tcp;
mod tls;
pub mod watch;

pub use disk::{Disk, DiskFile, EIO};
pub use host::Host;
#[cfg(feature = "simulation")]
pub use memory_disk::{DiskSnapshot, MemoryDisk};
pub use network::{MESSAGE_BYTES_MAX, Network, NetworkError, PeerAddress, RequestHandler};
pub use system_disk::{SystemDisk, create_private_directory};
pub use system_host::SystemHost;
pub use tcp::{TcpNetwork, TransportOptions};
pub use tls::{CertificateAuthority, TlsIdentity};
