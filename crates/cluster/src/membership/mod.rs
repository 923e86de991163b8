//! Membership: agreeing on epochs, and moving between layouts in steps that keep quorums intersecting.

mod agreement;
mod driver;
mod plan;

use std::sync::Arc;

use deltastore_model::Layout;
use deltastore_store::{Catalog, StoreError};
use serde::{Deserialize, Serialize};

pub(crate) use agreement::{Acceptor, CastVote};
pub(crate) use driver::IsDrained;

use crate::catalog::ReplicaState;
use crate::node::Node;
use crate::rpc::{Outcome, Request, decode_value, encode_value};
use crate::view::View;

/// The name includes the format version of the value.
const METADATA_NAME: &str = "membership.1";

/// The epoch and the votes on the next one, stored in the catalog's log.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredMembership {
    pub layout: Arc<Layout>,
    pub acceptor: Acceptor,
}

impl StoredMembership {
    /// Returns the later of the stored epoch and `initial_layout`. Catch-up replaces what is lost.
    pub fn load(catalog: &Catalog, initial_layout: Layout) -> Self {
        let bytes = catalog.get_metadata(METADATA_NAME).ok().flatten();
        let stored = bytes.and_then(|bytes| decode_value::<Self>(&bytes).ok());
        stored
            .filter(|stored| {
                stored.layout.epoch >= initial_layout.epoch && stored.layout.validate().is_ok()
            })
            .unwrap_or_else(|| Self {
                layout: Arc::new(initial_layout),
                acceptor: Acceptor::default(),
            })
    }
}

/// Gives a node an agreed layout that is newer than its own.
#[derive(Serialize, Deserialize)]
pub(crate) struct InstallLayout(pub Arc<Layout>);

impl Request for InstallLayout {
    type Reply = ();

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<()> {
        node.adopt_layout(self.0)
    }
}

impl Node {
    /// The caller holds the lock of `state`, so writes are in the order of their changes, and must
    /// release it before `check_catalog`.
    pub(crate) fn write_membership(&self, state: &ReplicaState) -> Result<(), StoreError> {
        let stored = StoredMembership {
            layout: state.view.layout.clone(),
            acceptor: state.acceptor.clone(),
        };
        self.catalog.put_metadata(METADATA_NAME, &encode_value(&stored))
    }
}
