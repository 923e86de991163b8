//! The change feed: the files whose heads changed between two states of one replica.
//!
//! A cursor mostly names a whole quorum, so the feed continues at whichever of its replicas answers
//! first. Each must still have all that the reader has seen: an older state can survive a loss.

use std::sync::Arc;

use deltastore_model::{ErrorCode, FileHeads, Partition, PathPrefix, PathSet, Result};
use deltastore_store::{Catalog, FeedOffset, LogPosition};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::cursor::{FeedStart, Pin, create_expiry_error};
use super::omitted_heads::OmittedHeads;
use super::snapshot::FeedScope;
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
    /// With `as_of`, the feed can continue at them only after the last page of that round.
    alternatives: Vec<Pin>,
    /// See `FeedOffset`.
    folded_path: String,
    /// Those of `alternatives`; see `FeedStart`.
    required_sequences: Vec<u64>,
}

/// What all attempts to read one page share.
struct PageQuery<'a> {
    prefix: &'a PathPrefix,
    paths: &'a PathSet,
    partition: Partition,
    /// See `FeedOffset`.
    folded_path: String,
    limit: usize,
    deadline: Instant,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListChanges {
    paths: PathSet,
    after: LogPosition,
    /// See `FeedStart`.
    required_sequence: u64,
    /// See `FeedOffset`.
    folded_path: String,
    as_of: LogPosition,
    limit: usize,
}

impl Request for ListChanges {
    type Handler = CatalogReader;
    type Reply = (Vec<FileHeads>, OmittedHeads, FeedOffset);

    async fn serve(self, reader: &Arc<CatalogReader>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { paths, after, required_sequence, folded_path, as_of, limit } = self;
        let limit = limit.clamp(1, FEED_PAGE_COUNT_MAX);
        let read = move |catalog: &Catalog| {
            let offset = FeedOffset { sequence: after.sequence, folded_path };
            let (mut files, next) =
                catalog.list_changed_files(&paths, &offset, as_of.sequence, limit)?;
            let omitted = OmittedHeads::split_files(&mut files);
            Ok((files, omitted, next))
        };
        let required = LogPosition { sequence: required_sequence, ..after };
        reader.read_at_positions(vec![required, as_of], false, read).await
    }
}

impl CatalogReader {
    pub(super) fn create_feed_cursor(&self, prefix: &PathPrefix, pin: &Pin) -> String {
        self.encode_feed_cursor(prefix, pin, None, String::new())
    }

    fn encode_feed_cursor(
        &self,
        prefix: &PathPrefix,
        after: &Pin,
        as_of: Option<LogPosition>,
        folded_path: String,
    ) -> String {
        let split_start =
            |start: &FeedStart| (Pin::new(&start.node, start.position), start.required_sequence);
        let (alternatives, required_sequences) = after.alternatives.iter().map(split_start).unzip();
        let cursor = FeedCursor {
            after: after.clone(),
            as_of,
            alternatives,
            folded_path,
            required_sequences,
        };
        self.encode_cursor(("feed", prefix.as_str()), &cursor)
    }

    /// Returns the starts of `text`, its `FeedCursor::as_of` and its `FeedCursor::folded_path`.
    fn decode_feed_cursor(
        &self,
        prefix: &PathPrefix,
        text: &str,
    ) -> Result<(Vec<FeedStart>, Option<LogPosition>, String)> {
        let FeedCursor { after, as_of, alternatives, folded_path, required_sequences } =
            self.decode_cursor(("feed", prefix.as_str()), text)?;
        let pins = [after].into_iter().chain(alternatives);
        let mut starts = Vec::from_iter(pins.map(|pin| FeedStart::new(&pin.node, pin.position)));
        for (start, sequence) in starts[1..].iter_mut().zip(required_sequences) {
            start.required_sequence = sequence;
        }
        Ok((starts, as_of, folded_path))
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
        let (starts, as_of, folded_path) = self.decode_feed_cursor(prefix, cursor)?;
        let partition = self.rpc.get_view().layout.get_partition(depot);
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let query = PageQuery { prefix, paths, partition, folded_path, limit, deadline };
        self.read_feed_page(&query, starts, as_of).await
    }

    /// Reads a page at one of `starts`: the first if there is an `as_of`. If that one fails or is late,
    /// it continues at the others.
    fn read_feed_page<'a>(
        self: &'a Arc<Self>,
        query: &'a PageQuery<'a>,
        mut starts: Vec<FeedStart>,
        as_of: Option<LogPosition>,
    ) -> BoxFuture<'a, Result<FeedPage>> {
        let &PageQuery { prefix, paths, partition, limit, deadline, .. } = query;
        Box::pin(async move {
            let names = &Vec::from_iter(starts.iter().map(|start| start.node.clone()));
            let first_name = names.first().ok_or_else(create_expiry_error)?;
            let pin_replica = |_| self.pin_replica(partition, FeedScope { prefix, names });
            let continues_round = as_of.is_some();
            let Pin { node, position: as_of, alternatives, last_numbers } = match as_of {
                Some(position) => {
                    Pin { alternatives: starts.split_off(1), ..Pin::new(first_name, position) }
                }
                None => retry_until(deadline, pin_replica).await?,
            };
            let index = names.iter().position(|name| *name == node);
            let FeedStart { position: after, required_sequence, .. } =
                starts.remove(index.ok_or_else(create_expiry_error)?);
            let (paths, folded_path) = (paths.clone(), query.folded_path.clone());
            let request =
                ListChanges { paths, after, required_sequence, folded_path, as_of, limit };
            let view = self.rpc.get_view();
            let read_elsewhere = || self.read_feed_page(query, starts.clone(), None);
            let read = async {
                let outcome = timeout_at(deadline, self.call_pinned(&view, &node, request)).await;
                let Ok((mut files, omitted, FeedOffset { sequence, folded_path })) =
                    outcome.map_err(|_| Failure::from_timeout())?
                else {
                    return read_elsewhere().await;
                };
                run_until(deadline, self.restore_heads(&mut files, &omitted)).await?;
                let has_more = sequence < as_of.sequence;
                let after =
                    Pin { alternatives, ..Pin::new(&node, LogPosition { sequence, ..as_of }) };
                let as_of = has_more.then_some(as_of);
                let cursor = self.encode_feed_cursor(prefix, &after, as_of, folded_path);
                Ok(FeedPage { files, cursor, has_more, continues_round, last_numbers })
            };
            if node == view.name || starts.is_empty() {
                return read.await;
            }
            let hedge = async { read_elsewhere().await.ok() };
            self.rpc.run_hedged_read(&view.get_peers(names), read, hedge).await
        })
    }

    /// Returns the current state of the first replica of `feed` to answer, or that of another if a
    /// quorum answers without them.
    async fn pin_replica(
        self: &Arc<Self>,
        partition: Partition,
        feed: FeedScope<'_>,
    ) -> Outcome<Pin> {
        let view = self.rpc.get_view();
        let mut pins =
            self.pin_partitions(&view, view.get_site(), &[partition], Some(feed)).await?;
        pins.remove(&partition).ok_or(Failure::NotReady)
    }
}
