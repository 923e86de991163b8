//! One node's segments, chains and catalog.

mod catalog;
pub mod encoding;
mod error;
pub mod index;
pub mod log;
pub mod replay;

pub use catalog::{
    Applied, Catalog, CatalogOptions, ChangeKey, ContentReference, ListQuery, LogPosition, Summary,
};
pub use error::{Result, StoreError};
