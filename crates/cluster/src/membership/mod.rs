//! Membership: agreeing on epochs, and moving between layouts in steps that keep quorums intersecting.

mod agreement;
mod driver;
mod format_1;
mod plan;
mod rebalance;

use std::sync::Arc;

use deltastore_model::Layout;
use deltastore_store::{Catalog, StoreError};
use serde::{Deserialize, Serialize};

pub(crate) use agreement::{Acceptor, CastVote};
pub(crate) use driver::IsDrained;
pub(crate) use rebalance::MeasureLoad;

use crate::catalog::ReplicaState;
use crate::node::Node;
use crate::rpc::{Outcome, Request, decode_value, encode_value};
use crate::view::View;

/// The name includes the format version of the value.
const METADATA_NAME: &str = "membership.2";

/// The epoch and the votes on the next one, stored in the catalog's log.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredMembership {
    pub layout: Arc<Layout>,
    pub acceptor: Acceptor,
}

impl StoredMembership {
    /// Returns the later of the stored epoch and `initial_layout`. Catch-up replaces what is lost.
    pub fn load(catalog: &Catalog, initial_layout: Layout) -> Self {
        let read_value = |name| catalog.get_metadata(name).ok().flatten();
        let stored = match read_value(METADATA_NAME) {
            Some(bytes) => decode_value::<Self>(&bytes).ok(),
            None => read_value(format_1::METADATA_NAME)
                .and_then(|bytes| format_1::decode_membership(&bytes)),
        };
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
