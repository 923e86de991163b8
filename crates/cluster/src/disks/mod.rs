//! The content disks of a node, each with a `ContentStore` of its own. See
//! `docs/contributor/content-store.md`.

mod closable;
mod disk;
mod downloads;
mod label;
mod parity;
mod placement;
mod registry;
mod set;
mod spare_files;
mod spares;
mod supervisor;
mod uses;
mod volume;
mod watchdog;

pub(crate) use disk::ContentDisk;
pub(crate) use label::format_former_keys_name;
pub use label::is_disk_label;
pub(crate) use parity::DiskParity;
pub(crate) use registry::ContentDisks;
pub(crate) use set::DiskSet;
pub(crate) use spares::{SpareStore, Spares};
pub use supervisor::ContentDirectory;
pub(crate) use supervisor::DiskSupervisor;
pub(crate) use volume::SharedVolume;
