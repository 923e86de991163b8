//! The handlers of the routes. Each checks the rights to the paths that it touches.

pub mod administration;
pub mod batches;
pub mod downloads;
pub mod listings;
pub mod saves;
pub mod tags;
pub mod uploads;
