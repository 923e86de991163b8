//! The versions whose absence shows that the cluster was restored.

use deltastore_client::Result;
use deltastore_model::VersionId;
use serde::{Deserialize, Serialize};

use crate::state::file::HeadsByKey;
use crate::state::{State, Update, setting};

/// A save checks each.
const SENTINEL_COUNT_MAX: usize = 8;

/// A version that was the newest that the workspace had seen. A later one does not replace it, since
/// that may be from after a restore, until a command has confirmed both in one history.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Sentinel {
    pub key: String,
    pub id: VersionId,
    pub time_us: i64,
}

impl Sentinel {
    /// Returns the newest of `heads` and `other`.
    pub fn find_newest(heads: &HeadsByKey, other: Option<Self>) -> Option<Self> {
        let heads = heads.iter().flat_map(|(key, heads)| heads.iter().map(move |head| (key, head)));
        let newest = heads.max_by_key(|(_, head)| head.time_us).map(|(key, head)| Self {
            key: key.clone(),
            id: head.base.id,
            time_us: head.time_us,
        });
        other.into_iter().chain(newest).max_by_key(|sentinel| sentinel.time_us)
    }
}

fn push_sentinel(sentinels: &mut Vec<Sentinel>, sentinel: Sentinel) {
    if sentinels.len() == SENTINEL_COUNT_MAX {
        sentinels.remove(SENTINEL_COUNT_MAX / 2);
    }
    sentinels.push(sentinel);
}

impl State {
    /// Call it once for an update.
    pub fn add_saved_sentinel(&self, update: &mut Update, sentinel: Sentinel) -> Result<()> {
        self.change_setting(update, setting::SENTINELS, |known| push_sentinel(known, sentinel))
    }

    /// Adds `newest`, if it is newer than all sentinels. Call it once for an update.
    /// `is_verified` tells that the cluster has every version of the workspace.
    pub fn add_synced_sentinel(
        &self,
        update: &mut Update,
        newest: Option<Sentinel>,
        is_verified: bool,
    ) -> Result<()> {
        if is_verified && !self.has_setting(setting::HAS_COMPLETE_SENTINELS) {
            update.put_setting(setting::HAS_COMPLETE_SENTINELS, &true);
        }
        self.change_setting(update, setting::SENTINELS, |known| {
            if let Some(newest) = newest
                && known.iter().all(|sentinel| sentinel.time_us < newest.time_us)
            {
                push_sentinel(known, newest);
            }
            if is_verified {
                *known = Vec::from_iter(known.pop());
            }
        })
    }

    pub fn remove_sentinels(&mut self, sentinels: &[Sentinel]) -> Result<()> {
        let mut update = Update::default();
        self.change_setting(&mut update, setting::SENTINELS, |known| {
            known.retain(|sentinel| !sentinels.contains(sentinel))
        })?;
        self.commit_deferred(update)
    }
}
