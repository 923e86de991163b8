//! The save protocol: store locally, deliver to every other site, and acknowledge when the records
//! are durable at this site and one other.

mod batches;
mod coordinator;
mod copies;
mod delivery;
mod hedging;
mod id_secret;
mod participant;
mod prefetch;
mod prepare;
mod rounds;

pub(crate) use batches::{ReplicateBatch, StoreBatch};
pub(crate) use coordinator::SaveCoordinator;
pub(crate) use copies::AcknowledgeCopies;
pub(crate) use hedging::UploadHedgeBudget;
pub(crate) use id_secret::EnsureIdSecret;
pub use id_secret::ID_SECRET_RECORD_NAME;
pub(crate) use participant::{CommitAtSite, Replicate, SaveParticipant, StoreContent};
