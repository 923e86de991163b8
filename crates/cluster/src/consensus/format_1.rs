//! The earlier formats of the stored membership. Their layouts have no restores, and the sites of
//! the first have no overrides.

use std::sync::Arc;

use deltastore_model::{Layout, Name, NodeEntry, Site, SiteState};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::acceptor::{Acceptor, Ballot, StoredMembership};
use crate::rpc::decode_value;

pub(super) const METADATA_NAME: &str = "membership.1";
pub(super) const FORMAT_2_METADATA_NAME: &str = "membership.2";

type Replicas = Vec<Vec<u16>>;
type Accepted<S> = Option<(Ballot, StoredLayout<S>)>;

#[derive(Deserialize)]
pub(super) struct StoredSite(Name, SiteState, Vec<NodeEntry>, Replicas, Option<Replicas>);

impl From<StoredSite> for Site {
    fn from(StoredSite(name, state, nodes, replicas, next_replicas): StoredSite) -> Self {
        Self { name, state, nodes, replicas, next_replicas, overrides: Default::default() }
    }
}

#[derive(Deserialize)]
struct StoredLayout<S> {
    epoch: u64,
    sites: Vec<S>,
}

impl<S: Into<Site>> StoredLayout<S> {
    fn into_layout(self) -> Arc<Layout> {
        let sites = self.sites.into_iter().map(S::into).collect();
        Arc::new(Layout {
            epoch: self.epoch,
            sites,
            restores: Vec::new(),
            site_epochs: Default::default(),
            random_id: 0,
            recovery_ids: Vec::new(),
            split: None,
            origin_id: None,
            unready_nodes: Default::default(),
            removal_epochs: Default::default(),
        })
    }
}

/// `S` is `StoredSite` for format 1, and `Site` for format 2.
pub(super) fn decode_membership<S: Into<Site> + DeserializeOwned>(
    bytes: &[u8],
) -> Option<StoredMembership> {
    let (layout, promised, accepted): (StoredLayout<S>, Ballot, Accepted<S>) =
        decode_value(bytes).ok()?;
    let accepted = accepted.map(|(ballot, layout)| (ballot, layout.into_layout()));
    Some(StoredMembership {
        layout: layout.into_layout(),
        acceptor: Acceptor { promised, accepted },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Epoch 7 of a site `a` with one node `n` and one partition.
    const LAYOUT_BYTES: &[u8] = b"\x07\x01\x01a\x00\x01\x01n\x01p\x01u\x64\x01\x00\x01\x01\x00\x00";

    #[test]
    fn layout_and_votes_are_decoded_and_a_truncated_value_is_rejected() {
        let bytes = [LAYOUT_BYTES, b"\x03\x04\x01\x02\x09", LAYOUT_BYTES].concat();
        let StoredMembership { layout, acceptor } =
            decode_membership::<StoredSite>(&bytes).unwrap();
        assert_eq!((layout.epoch, layout.sites[0].nodes[0].capacity), (7, 100));
        assert!(layout.sites[0].is_replica(0, "n"));
        assert_eq!((acceptor.promised, acceptor.accepted), ((3, 4), Some(((2, 9), layout))));
        assert!(
            (0..bytes.len())
                .all(|length| decode_membership::<StoredSite>(&bytes[..length]).is_none())
        );
    }

    #[test]
    fn format_2_keeps_its_overrides_and_votes() {
        let layout_bytes = &[LAYOUT_BYTES, b"\x01\x05\x01n\x00"].concat()[..];
        let bytes = [layout_bytes, b"\x03\x04\x01\x02\x09", layout_bytes].concat();
        let StoredMembership { layout, acceptor } = decode_membership::<Site>(&bytes).unwrap();
        assert_eq!((layout.epoch, &*layout.sites[0].overrides.owners[&5]), (7, "n"));
        assert_eq!((acceptor.promised, acceptor.accepted), ((3, 4), Some(((2, 9), layout))));
    }
}
