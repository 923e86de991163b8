//! The attributes that make a version executable or a link, and when heads conflict.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ContentHash;

const EXECUTABLE_ATTRIBUTE: &str = "executable";
const SYMBOLIC_LINK_ATTRIBUTE: &str = "symbolic_link";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileMode {
    #[default]
    Regular,
    Executable,
    /// The content is the link's target.
    SymbolicLink,
}

impl FileMode {
    const ATTRIBUTES: [(Self, &str); 2] =
        [(Self::SymbolicLink, SYMBOLIC_LINK_ATTRIBUTE), (Self::Executable, EXECUTABLE_ATTRIBUTE)];

    pub fn from_attributes(attributes: &BTreeMap<String, String>) -> Self {
        let is_set = |name: &str| attributes.get(name).is_some_and(|text| text == "true");
        let found = Self::ATTRIBUTES.into_iter().find(|(_, name)| is_set(name));
        found.map_or(Self::Regular, |(mode, _)| mode)
    }

    pub fn to_attributes(self) -> BTreeMap<String, String> {
        let matching = Self::ATTRIBUTES.into_iter().filter(|(mode, _)| *mode == self);
        matching.map(|(_, name)| (name.into(), "true".into())).collect()
    }
}

/// Returns whether heads, given by their hashes and attributes, differ in content or mode, so that
/// a user must choose. A deletion has no hash.
pub fn has_conflict<'a>(
    heads: impl IntoIterator<Item = (Option<ContentHash>, &'a BTreeMap<String, String>)>,
) -> bool {
    let mut values = (heads.into_iter())
        .map(|(hash, attributes)| hash.map(|hash| (hash, FileMode::from_attributes(attributes))));
    values.next().is_some_and(|first| values.any(|value| value != first))
}
