//! The records of a shelf: a change in a reserved depot, whose entries stand for unsaved versions.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{
    Change, ChangeHeader, ChangeNumber, Entry, Error, ErrorCode, FilePath, IdempotencyKey, Result,
    VersionId,
};

/// The author of a shelf, and its number in that user's reserved depot. As text: `USER/NUMBER`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShelfName {
    pub user: String,
    pub number: ChangeNumber,
}

impl FromStr for ShelfName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let name = text.rsplit_once('/').and_then(|(user, number)| {
            let number = number.parse().ok().filter(|number| *number > 0 && !user.is_empty())?;
            Some(Self { user: user.into(), number })
        });
        name.ok_or_else(|| {
            ErrorCode::InvalidRequest
                .with_message(format!("shelf={text:.300?} is not USER/NUMBER, such as ann/12"))
        })
    }
}

impl fmt::Display for ShelfName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.user, self.number)
    }
}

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

impl Change {
    /// Returns the shelf that stands for this change. Its key is taken from this change's id, so two
    /// shelves never share a path, even if their requests had one idempotency key.
    pub fn to_shelf(&self) -> Result<Self> {
        let key = IdempotencyKey::compute(&self.get_id().0);
        let header = ChangeHeader { idempotency_key: key, ..self.get_header().clone() };
        let shelve_entry = |(index, entry): (usize, &Entry)| {
            let target = ShelfTarget { path: entry.path.clone(), parents: entry.parents.clone() };
            let path = FilePath::create_shelf_path(&header.author, key, index);
            Entry { path, parents: Vec::new(), shelf_target: Some(target.into()), ..entry.clone() }
        };
        let entries = self.get_entries().iter().enumerate().map(shelve_entry).collect();
        Self::new(header, entries)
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
