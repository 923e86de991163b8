//! The locks that a workspace holds, and those that it has yet to release.

use std::collections::BTreeMap;

use deltastore_model::limits::PATH_BYTES_MAX;
use deltastore_model::{ChangeId, ContentHash, LockRequestId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub id: LockRequestId,
    pub is_shared: bool,
}

/// The digits of a suffix that are a hash of the id of the root directory.
const DIRECTORY_DIGIT_COUNT: usize = 8;
const SUFFIX_DIGIT_COUNT: usize = DIRECTORY_DIGIT_COUNT + 4;

/// With the host name, the name under which a workspace holds locks.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LockHolder {
    /// A moved workspace keeps its former root until it holds no lock.
    pub root: String,
    /// Distinguishes the workspaces that have had the same root. It is empty in releases through 0.3.0.
    pub suffix: String,
}

impl LockHolder {
    pub fn new(root: String, directory_id: u128, nonce: u16) -> Self {
        let hash = ContentHash::compute(&directory_id.to_le_bytes()).to_string();
        Self { root, suffix: format!("#{hash:.DIRECTORY_DIGIT_COUNT$}{nonce:04x}") }
    }

    /// Returns whether both holders were created in one directory, and not only at one path.
    pub fn has_same_directory(&self, other: &Self) -> bool {
        let hashes = [self, other].map(|holder| holder.suffix.get(..=DIRECTORY_DIGIT_COUNT));
        self.root == other.root && hashes[0] == hashes[1]
    }

    pub fn get_name(&self) -> String {
        let mut name = format!("{}:{}", gethostname::gethostname().display(), self.root);
        name.truncate(name.floor_char_boundary(PATH_BYTES_MAX - self.suffix.len()));
        name + &self.suffix
    }

    /// Returns the holder that has `name`, if that is one of this host at `root`.
    pub fn parse_name(name: &str, root: &str) -> Option<Self> {
        let suffix = name.rfind('#').map(|index| &name[index..]);
        let suffixes = suffix.filter(|suffix| suffix.len() == 1 + SUFFIX_DIGIT_COUNT);
        let create_holder = |suffix: &str| Self { root: root.into(), suffix: suffix.into() };
        suffixes.into_iter().chain([""]).map(create_holder).find(|holder| holder.get_name() == name)
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct HeldLocks {
    /// By key, every grant that may be the current one. Releasing an earlier one has no effect.
    pub held: BTreeMap<String, Vec<Grant>>,
    /// The locks to release, by key. Each later command tries that again.
    pub releasing: Vec<(String, Grant)>,
    /// The last save, which the next holder of a lock must get.
    pub saved_change: Option<ChangeId>,
}

impl HeldLocks {
    pub fn holds_exclusive(&self, key: &str) -> bool {
        self.held.get(key).is_some_and(|grants| grants.iter().any(|grant| !grant.is_shared))
    }

    pub fn get_last_grant(&self, key: &str) -> Option<LockRequestId> {
        Some(self.held.get(key)?.last()?.id)
    }

    pub fn add_grant(&mut self, key: &str, grant: Grant) {
        if !self.has_grant(key, grant.id) {
            self.held.entry(key.into()).or_default().push(grant);
        }
    }

    pub fn has_grant(&self, key: &str, id: LockRequestId) -> bool {
        self.held.get(key).is_some_and(|grants| grants.iter().any(|grant| grant.id == id))
    }

    /// Ends the grant `id` of `key` and those before it. A later one stays.
    pub fn end_broken_grant(&mut self, key: &str, id: LockRequestId) {
        let Some(grants) = self.held.get_mut(key) else { return };
        let ended_count =
            grants.iter().position(|grant| grant.id == id).map_or(0, |index| index + 1);
        self.releasing.extend(grants.drain(..ended_count).map(|grant| (key.into(), grant)));
        if grants.is_empty() {
            self.held.remove(key);
        }
    }

    pub fn start_release(&mut self, key: &str) {
        let grants = self.held.remove(key).into_iter().flatten();
        self.releasing.extend(grants.map(|grant| (key.into(), grant)));
    }
}
