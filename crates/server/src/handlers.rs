//! The handlers of the routes. Each checks the rights to the paths that it touches.

pub mod access;
pub mod administration;
pub mod backups;
mod bases;
pub mod batches;
pub mod changes;
pub mod claims;
mod disclosure;
pub mod downloads;
mod listing_filters;
pub mod listings;
pub mod locks;
pub mod past_listings;
pub mod patterns;
pub mod polls;
pub mod purges;
pub mod reads;
mod rename_conflicts;
pub mod saves;
pub mod submit_rules;
pub mod tag_creation;
pub mod tags;
pub mod tickets;
pub mod tokens;
pub mod tree_pages;
pub mod trees;
pub mod uploads;
