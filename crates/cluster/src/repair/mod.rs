//! Background work that brings every content to its owner and keeps it intact.

mod damage;
mod deferred;
mod duplicates;
mod follower;
mod handoff;
mod inventory;
mod missing;
mod recompression;
mod scrub;

pub(crate) use damage::{DamageRepair, DamageWorker, FetchReviewWorker};
pub(crate) use deferred::{DeferredRebuildWorker, DeferredRebuilds, GetRebuildStates};
pub(crate) use duplicates::DuplicateWorker;
pub(crate) use follower::{Follower, FollowerWorker};
pub(crate) use handoff::{AcceptHandoff, Handoff, HandoffWorker};
pub(crate) use inventory::{CompareInventory, CompareSlots, Inventory};
pub(crate) use missing::{ContentRepair, FETCHER_COUNT, MissingContents, RepairWorker};
pub(crate) use recompression::RecompressionWorker;
pub(crate) use scrub::Scrubber;
