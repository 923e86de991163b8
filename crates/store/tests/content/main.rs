//! Tests of `ContentStore` and `Blob` through their public interface, on a simulated disk.

mod batches;
mod blob;
mod chains;
mod concurrency;
mod confirmations;
mod damage;
mod disk_faults;
mod full_disk;
mod handoff;
mod incoming;
mod inputs;
mod large_inputs;
mod links;
mod model;
mod purge;
mod recovery;
mod retention;
mod scale;
mod support;
mod tokens;
mod write_errors;
