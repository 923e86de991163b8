//! Queries by change number. Their answers, and their cursors, are the same on every replica.

mod boundaries;
mod changes;
mod comparison;
mod identified_operations;
mod inheritance;
mod operations;
mod reader;

pub use changes::{ChangeFilter, ChangePage, ChangeVersions, VersionCursor};
pub use comparison::{
    ComparedFile, ComparisonCursor, ComparisonPage, ComparisonQuery, FileSelection,
};
pub use reader::TreeHead;
pub(super) use reader::TreeReader;
