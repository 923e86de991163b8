//! Tests that control single requests between the nodes of a cluster in one process.

mod addresses;
mod background;
mod batches;
mod congestion;
mod contexts;
mod copies;
mod dead_node;
mod fixture;
mod hung_disk;
mod listings;
mod locks;
mod long_histories;
mod losses;
mod placement;
mod rebuild;
mod staging;
mod stored_chunks;
mod streaming;
mod version_cache;
mod wire_fuzz;
