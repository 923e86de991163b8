//! How far a catalog has recovered since it was created empty, and the quorums that follow from that.
//!
//! During one site's disk fault, each other site may lose one node. A replica that was emptied and a
//! replica that lags are a majority, but both can lack what the third has acknowledged. See
//! `journal/decisions/emptied-replicas.md`.

use deltastore_model::{Name, NodeState, Partition, Site};
use deltastore_store::{Catalog, StoreError};
use serde::{Deserialize, Serialize};

use crate::rpc::{decode_value, encode_value};

const METADATA_NAME: &str = "recovery-stage.1";

/// A restart keeps the stage. A catalog that has none stored is in the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RecoveryStage {
    /// It may lack records and votes that an earlier disk of its node acknowledged.
    #[default]
    Emptied,
    /// It has those again, but most replicas of its site may still be `Emptied`.
    CaughtUp,
    /// It has seen a majority of its site's replicas beyond `Emptied`, or its audit has ended.
    Recovered,
}

impl RecoveryStage {
    pub fn load_stage(catalog: &Catalog) -> Self {
        let bytes = catalog.get_metadata(METADATA_NAME).ok().flatten();
        bytes.and_then(|bytes| decode_value(&bytes).ok()).unwrap_or_default()
    }

    /// The caller syncs.
    pub fn store_stage(self, catalog: &Catalog) -> Result<(), StoreError> {
        catalog.put_reserved_metadata(METADATA_NAME, &encode_value(&self))
    }

    /// Returns the stage of one partition, which can be ready before the others of its node.
    pub fn adjust_for_readiness(self, is_ready: bool) -> Self {
        if is_ready { self.max(Self::CaughtUp) } else { self }
    }
}

/// Returns whether the replicas for which `get_stage` has a value hold all that a quorum of
/// `partition` at `site` has acknowledged, unless `site` is the one site that has a disk fault.
///
/// Emptied replicas count only if the site has lost several nodes, and so is that site. Then any
/// majority will do, since a second site has the same records.
pub(crate) fn has_covering_quorum(
    site: &Site,
    partition: Partition,
    get_stage: impl Fn(&Name) -> Option<RecoveryStage>,
) -> bool {
    site.get_replica_sets(partition).all(|indexes| {
        let (mut reply_count, mut intact_count, mut lost_count) = (0, 0, 0);
        for node in indexes.iter().map(|&index| &site.nodes[usize::from(index)]) {
            let stage = get_stage(&node.name);
            let is_recovering = stage.is_some_and(|stage| stage < RecoveryStage::Recovered);
            reply_count += usize::from(stage.is_some());
            intact_count += usize::from(stage > Some(RecoveryStage::Emptied));
            lost_count += usize::from(is_recovering || node.state == NodeState::Dead);
        }
        let count = indexes.len();
        2 * intact_count > count || (2 * reply_count > count && 2 * lost_count >= count)
    })
}

#[cfg(test)]
mod tests {
    use super::RecoveryStage::{CaughtUp, Emptied, Recovered};
    use super::*;
    use crate::membership::create_node;

    #[test]
    fn emptied_replica_counts_only_at_a_site_that_has_lost_several_nodes() {
        let mut site = Site::new("a".into(), ["0", "1", "2"].map(create_node).into(), 1);
        let is_covered = |site: &Site, stages: [Option<RecoveryStage>; 3]| {
            has_covering_quorum(site, 0, |name| stages[name.parse::<usize>().unwrap()])
        };
        for (stages, expected) in [
            ([Some(Recovered), Some(Recovered), None], true),
            ([Some(CaughtUp), Some(Recovered), None], true),
            ([Some(Emptied), Some(Recovered), None], false),
            ([Some(Emptied), Some(Recovered), Some(Recovered)], true),
            ([Some(Emptied), Some(Emptied), None], true),
            ([Some(Emptied), Some(CaughtUp), None], true),
            ([Some(Emptied), None, None], false),
        ] {
            assert_eq!(is_covered(&site, stages), expected, "stages={stages:?}");
        }
        site.nodes[2].state = NodeState::Dead;
        assert!(is_covered(&site, [Some(Emptied), Some(Recovered), None]));
        assert!(!is_covered(&site, [Some(Emptied), None, None]));
    }
}
