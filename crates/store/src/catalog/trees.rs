//! Queries by change number. Their answers, and their cursors, are the same on every replica.

mod boundaries;
mod changes;
mod comparison;
mod deletions;
mod identified_operations;
mod inheritance;
mod inheritors;
mod irregular_files;
mod live_files;
mod operations;
mod reader;

pub use changes::{ChangeFilter, ChangePage, ChangeVersions, VersionCursor};
pub use comparison::{
    ComparedFile, ComparisonCursor, ComparisonPage, ComparisonQuery, FileSelection,
};
pub use irregular_files::IrregularFile;
pub use reader::TreeHead;
pub(super) use reader::TreeReader;
