//! The records of a shelf: a change in a reserved depot, whose entries stand for unsaved versions.

use serde::{Deserialize, Serialize};

use crate::{Entry, ErrorCode, FilePath, Result, VersionId};

/// The path and parents with which a shelved version would be saved. Its postcard encoding is a
/// stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShelfTarget {
    pub path: FilePath,
    pub parents: Vec<VersionId>,
}

impl Entry {
    /// Returns the path and the parents that `origin` refers to.
    pub fn get_target(&self) -> (&FilePath, &[VersionId]) {
        match &self.shelf_target {
            Some(target) => (&target.path, &target.parents),
            None => (&self.path, &self.parents),
        }
    }
}

/// Checks that no entry has a target, or that all have distinct ones of one depot in sorted order.
pub(crate) fn check_shelf(entries: &[Entry]) -> Result<()> {
    if entries.iter().all(|entry| entry.shelf_target.is_none()) {
        return Ok(());
    }
    let is_shelved = |entry: &Entry| {
        entry.shelf_target.is_some() && entry.path.is_shelf_path() && entry.parents.is_empty()
    };
    let is_ordered = |left: &Entry, right: &Entry| {
        let (left, right) = (left.get_target().0, right.get_target().0);
        left.get_folded() < right.get_folded() && left.get_depot() == right.get_depot()
    };
    if entries.iter().all(is_shelved) && entries.is_sorted_by(is_ordered) {
        return Ok(());
    }
    Err(ErrorCode::InvalidRequest.with_message(
        "a shelf needs a shelf path, no parents and a target for each entry, and the targets must \
         be distinct files of one depot in order",
    ))
}
