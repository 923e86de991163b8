//! The heads as a numbered tree, whose pages any node serves, and a feed of the files that differ.

use std::sync::Arc;

use deltastore_model::{ChangeNumber, NumberedChange, PathPrefix, Result};
use deltastore_store::{Catalog, LogPosition};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::cursor::Pin;
use super::state::CatalogReader;
use crate::rpc::{Outcome, REQUEST_TIMEOUT, Request, View, retry_until};

#[derive(Serialize, Deserialize)]
pub(crate) struct FindFeedStart {
    depot: String,
    number_max: ChangeNumber,
    position: LogPosition,
}

impl Request for FindFeedStart {
    type Handler = CatalogReader;
    type Reply = (NumberedChange, u64);

    async fn serve(self, reader: &Arc<CatalogReader>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { depot, number_max, position } = self;
        let find = move |catalog: &Catalog| catalog.find_feed_start(&depot, number_max);
        reader.read_at_positions(vec![position], false, find).await
    }
}

impl CatalogReader {
    /// Returns a number up to `number_max`, and a cursor from which the feed of `prefix` has every file
    /// whose heads are not those of that tree.
    pub async fn find_feed_start(
        self: &Arc<Self>,
        prefix: &PathPrefix,
        number_max: ChangeNumber,
    ) -> Result<(NumberedChange, String)> {
        let depot = prefix.get_depot().unwrap_or_default();
        let find = |_| async {
            let view = self.rpc.get_view();
            let partition = view.layout.get_partition(depot);
            let pins = self.pin_partitions(&view, view.get_site(), &[partition], None).await?;
            let Pin { node, position, .. } = &pins[&partition];
            let request = FindFeedStart { depot: depot.into(), number_max, position: *position };
            let (change, sequence) = self.call_pinned(&view, node, request).await?;
            let start = LogPosition { sequence: sequence.min(position.sequence), ..*position };
            Ok((change, self.create_feed_cursor(prefix, &Pin::new(node, start))))
        };
        Ok(retry_until(Instant::now() + REQUEST_TIMEOUT, find).await?)
    }
}
