//! Background work that brings every content to its owner and keeps it intact.

mod damage;
mod deferred;
mod duplicates;
mod follower;
mod handoff;
mod inventory;
mod lost;
mod missing;
mod recompression;
mod risk;
mod scrub;

pub(crate) use damage::{DamageRepair, DamageWorker, FetchReviewWorker};
pub(crate) use deferred::{DeferredRebuildWorker, DeferredRebuilds, GetRebuildStates};
pub(crate) use duplicates::DuplicateWorker;
pub(crate) use follower::{Follower, FollowerWorker};
pub(crate) use handoff::{AcceptHandoff, Handoff, HandoffWorker};
pub(crate) use inventory::{CompareInventory, CompareSlots, Inventory};
pub(crate) use lost::{LossWorker, LostContents};
pub(crate) use missing::{ContentRepair, FETCHER_COUNT, MissingContents, RepairWorker};
pub(crate) use recompression::RecompressionWorker;
pub(crate) use risk::{IsRebuilding, RiskWorker};
pub(crate) use scrub::Scrubber;
