//! The parts of a workspace that were synced to a fixed tree. Nothing is saved from there, because
//! an edit of an old version would become the newest head.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::paths::{list_directories, quote_argument};
use crate::selection::Selection;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pin {
    Tag(String),
    Change(u64),
}

impl std::fmt::Display for Pin {
    /// Writes the option that selects this tree.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Tag(name) => write!(formatter, "--tag {}", quote_argument(name)),
            Self::Change(number) => write!(formatter, "--change {number}"),
        }
    }
}

/// The pin of each path, or `None` where it follows the heads again. The longest path applies.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Pins(BTreeMap<String, Option<Pin>>);

impl Pins {
    pub fn find_pin(&self, key: &str) -> Option<&Pin> {
        let paths = [""].into_iter().chain(list_directories(key)).chain([key]);
        paths.rev().find_map(|path| self.0.get(path))?.as_ref()
    }

    /// Returns whether all paths have the same pin, or none.
    pub fn is_uniform(&self) -> bool {
        self.0.keys().all(String::is_empty)
    }

    /// Returns the paths other than the root that were synced by themselves, each with its pin.
    pub fn list_paths(&self) -> impl Iterator<Item = (&str, Option<&Pin>)> {
        self.0.iter().filter(|(key, _)| !key.is_empty()).map(|(key, pin)| (&**key, pin.as_ref()))
    }

    pub fn has_pin(&self, pin: &Pin) -> bool {
        self.0.values().flatten().any(|other| other == pin)
    }

    pub fn set_pin(&mut self, selection: &Selection, pin: Option<&Pin>) {
        self.0.retain(|path, _| !selection.contains(path));
        for path in selection.list_roots() {
            if self.find_pin(path) != pin {
                self.0.insert(path.into(), pin.cloned());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_sync_of_a_path_decides_its_pin() {
        let (mut pins, pin) = (Pins::default(), Pin::Change(1));
        pins.set_pin(&Selection::select_all(), Some(&pin));
        pins.set_pin(&Selection::new(&["art"]), None);
        pins.set_pin(&Selection::new(&["art/old"]), Some(&pin));
        let is_pinned = |key| pins.find_pin(key).is_some();
        assert_eq!(["artwork", "art/new", "art/old/a"].map(is_pinned), [true, false, true]);
        pins.set_pin(&Selection::select_all(), None);
        assert!(pins.0.is_empty());
    }
}
