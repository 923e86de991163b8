//! The change feed: the files whose heads changed between two states of one replica.
//!
//! A cursor also names the other replicas that were in the same state, so the feed continues at one of
//! them if its replica fails. An older state would not do: it can survive a restore from a backup.

use std::sync::Arc;

use deltastore_model::{ErrorCode, FileHeads, Name, Partition, PathPrefix, PathSet, Result};
use deltastore_store::{Catalog, FeedOffset, LogPosition};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::cursor::{Pin, create_expiry_error};
use super::omitted_heads::OmittedHeads;
use super::state::CatalogReader;
use crate::api::FeedPage;
use crate::rpc::{Failure, Outcome, REQUEST_TIMEOUT, Request, View, retry_until, run_until};

/// Keeps a page of the largest versions within one message.
const FEED_PAGE_COUNT_MAX: usize = 2000;

#[derive(Serialize, Deserialize)]
struct FeedCursor {
    after: Pin,
    /// The state that the remaining pages of one round describe.
    as_of: Option<LogPosition>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListChanges {
    paths: PathSet,
    after: LogPosition,
    /// See `FeedOffset`.
    folded_path: String,
    as_of: LogPosition,
    limit: usize,
}

impl Request for ListChanges {
    type Handler = CatalogReader;
    type Reply = (Vec<FileHeads>, OmittedHeads, FeedOffset);

    async fn serve(self, reader: &Arc<CatalogReader>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { paths, after, folded_path, as_of, limit } = self;
        let limit = limit.clamp(1, FEED_PAGE_COUNT_MAX);
        let read = move |catalog: &Catalog| {
            let offset = FeedOffset { sequence: after.sequence, folded_path };
            let (mut files, next) =
                catalog.list_changed_files(&paths, &offset, as_of.sequence, limit)?;
            let omitted = OmittedHeads::split_files(&mut files);
            Ok((files, omitted, next))
        };
        reader.read_at_positions(vec![after, as_of], false, read).await
    }
}

impl CatalogReader {
    pub(super) fn create_feed_cursor(&self, prefix: &PathPrefix, pin: &Pin) -> String {
        let cursor = FeedCursor { after: pin.clone(), as_of: None };
        self.encode_cursor(("feed", prefix.as_str()), &(cursor, &pin.equals))
    }

    /// Returns about `limit` of the files with `prefix` that changed after `cursor`, which comes
    /// from a listing or an earlier page. A file may appear in several pages.
    pub async fn list_changes(
        self: &Arc<Self>,
        prefix: &PathPrefix,
        cursor: &str,
        limit: usize,
    ) -> Result<FeedPage> {
        self.list_changes_within(prefix, &PathSet::for_prefix(prefix.as_str()), cursor, limit).await
    }

    /// Like `list_changes`, for `paths`, which are under `prefix`.
    pub async fn list_changes_within(
        self: &Arc<Self>,
        prefix: &PathPrefix,
        paths: &PathSet,
        cursor: &str,
        limit: usize,
    ) -> Result<FeedPage> {
        let depot = prefix.get_depot().ok_or_else(|| {
            let message = format!("prefix={:?} names no depot; add a '/'", prefix.as_str());
            ErrorCode::InvalidRequest.with_message(message)
        })?;
        let scope = ("feed", prefix.as_str());
        // Each of the last two fields may be absent.
        let decode_single =
            |_| self.decode_cursor(scope, cursor).map(|cursor| (cursor, Vec::new()));
        let decode_pair = |_| {
            let pair = self.decode_cursor(scope, cursor).or_else(decode_single);
            pair.map(|pair| (pair, String::new()))
        };
        let ((FeedCursor { after, mut as_of }, others), folded_path): ((_, Vec<Pin>), String) =
            self.decode_cursor(scope, cursor).or_else(decode_pair)?;
        let partition = self.rpc.get_view().layout.get_partition(depot);
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        for after in [after].into_iter().chain(others) {
            let pin = match as_of.take() {
                Some(position) => Some(Pin::new(&after.node, position)),
                None => retry_until(deadline, |_| self.pin_replica(partition, &after.node)).await?,
            };
            let Some(Pin { position: as_of, mut equals, .. }) = pin else { continue };
            let (paths, folded_path) = (paths.clone(), folded_path.clone());
            let request = ListChanges { paths, after: after.position, folded_path, as_of, limit };
            let view = self.rpc.get_view();
            let outcome = timeout_at(deadline, self.call_pinned(&view, &after.node, request)).await;
            let Ok((mut files, omitted, FeedOffset { sequence, folded_path })) =
                outcome.map_err(|_| Failure::from_timeout())?
            else {
                continue;
            };
            run_until(deadline, self.restore_heads(&mut files, &omitted)).await?;
            let has_more = sequence < as_of.sequence;
            equals.retain(|_| !has_more);
            let after = Pin::new(&after.node, LogPosition { sequence, ..as_of });
            let cursor = FeedCursor { after, as_of: has_more.then_some(as_of) };
            return Ok(FeedPage {
                files,
                cursor: self.encode_cursor(scope, &(cursor, equals, folded_path)),
                has_more,
            });
        }
        Err(create_expiry_error())
    }

    /// Returns the current state of the replica `name`, or `None` if a quorum answers without it.
    async fn pin_replica(
        self: &Arc<Self>,
        partition: Partition,
        name: &Name,
    ) -> Outcome<Option<Pin>> {
        let view = self.rpc.get_view();
        let pins = self.pin_partitions(&view, view.get_site(), &[partition], Some(name)).await?;
        Ok(pins.into_values().find(|pin| pin.node == *name))
    }
}
