//! What a sync reads before its downloads: one request, unless many files have changed.

use std::collections::{BTreeSet, HashSet};

use deltastore_model::api::{
    self, BATCH_ENTRY_COUNT_MAX, Continuity, FeedPosition, FeedReply, Identity, Losses,
    POLL_FEED_COUNT_MAX, PollReply, PollRequest,
};
use deltastore_model::{ChangeId, ErrorCode, PathPrefix};
use futures::future::try_join_all;
use hyper::Method;

use crate::catalog::{get_prefix_route, restore_head_messages};
use crate::client::check_result_count;
use crate::transport::Request;
use crate::{Changes, Client, DepotPosition, Result, Version, ignore_error};

/// A `PollReply` with every page of its feeds.
#[derive(Clone, Debug)]
pub struct DepotState {
    pub identity: Identity,
    pub continuity: Continuity,
    /// The last number that this site has, whose tree the feeds include.
    pub position: Option<DepotPosition>,
    /// Those of `unnumbered`, and of the changes in `feeds`, that are numbered up to `position`.
    pub numbered: Vec<ChangeId>,
    /// `None` means that the prefix of that feed must be listed again.
    pub feeds: Vec<Option<Changes>>,
    /// The heads of the first of `paths`. For the others, and for `None`, use `Client::get_heads`.
    pub heads: Vec<Option<Vec<Version>>>,
    pub losses: Losses,
}

fn list_change_ids(files: &[api::FileDocument]) -> impl Iterator<Item = ChangeId> {
    files.iter().flat_map(|file| &file.heads).map(|head| head.change)
}

impl Client {
    /// Answers `request`, which may exceed the limits of one HTTP request.
    pub async fn poll_depot(&self, request: &PollRequest) -> Result<DepotState> {
        let mut first = request.clone();
        first.unnumbered.truncate(BATCH_ENTRY_COUNT_MAX);
        first.feeds.truncate(POLL_FEED_COUNT_MAX);
        first.paths.truncate(POLL_FEED_COUNT_MAX);
        let PollReply {
            identity,
            rights_tag,
            continuity,
            position,
            mut numbered,
            feeds,
            heads,
            losses,
        } = self.send_poll(&first).await?;
        check_result_count(feeds.len(), first.feeds.len())?;
        // A poll that keeps its position starts no listing, and may follow a save.
        self.pin_rights(&request.prefix, rights_tag)
            .or_else(|error| request.keeps_position.then_some(()).ok_or(error))?;
        let first_ids = feeds.iter().flatten().flat_map(|page| list_change_ids(&page.files));
        let checked_ids: HashSet<_> = first_ids.chain(first.unnumbered).collect();
        let create_start = |feed: &FeedPosition| {
            Some(FeedReply { files: Vec::new(), cursor: feed.cursor.clone(), has_more: true })
        };
        let pages =
            feeds.into_iter().chain(request.feeds[first.feeds.len()..].iter().map(create_start));
        let finish_feed = async |(feed, page): (&FeedPosition, Option<FeedReply>)| {
            let Some(page) = page else { return Ok(None) };
            let changes = match feed.includes.is_empty() {
                true => self.finish_feed(&feed.prefix, page).await,
                false => self.finish_partial_feed(feed, page).await,
            };
            ignore_error(changes, ErrorCode::InvalidRequest).map(Option::flatten)
        };
        let feeds = try_join_all(request.feeds.iter().zip(pages).map(finish_feed)).await?;
        let ids = feeds.iter().flatten().flat_map(|changes| list_change_ids(&changes.files));
        let mut ids: BTreeSet<_> = ids.chain(request.unnumbered.iter().copied()).collect();
        ids.retain(|id| position.is_some() && !checked_ids.contains(id));
        let create_request = |ids: &[ChangeId]| PollRequest {
            prefix: request.prefix.clone(),
            position: position.clone(),
            keeps_position: true,
            unnumbered: ids.into(),
            ..PollRequest::default()
        };
        for ids in Vec::from_iter(ids).chunks(BATCH_ENTRY_COUNT_MAX) {
            numbered.extend(self.send_poll(&create_request(ids)).await?.numbered);
        }
        Ok(DepotState { identity, continuity, position, numbered, feeds, heads, losses })
    }

    /// Like `finish_feed`, for a feed with `includes`, which only a poll accepts.
    async fn finish_partial_feed(
        &self,
        feed: &FeedPosition,
        mut page: FeedReply,
    ) -> Result<Option<Changes>> {
        while page.has_more {
            let request = PollRequest {
                prefix: feed.prefix.clone(),
                keeps_position: true,
                feeds: vec![FeedPosition { cursor: page.cursor, ..feed.clone() }],
                ..PollRequest::default()
            };
            let Some(mut next) = self.send_poll(&request).await?.feeds.pop().flatten() else {
                return Ok(None);
            };
            restore_head_messages(&mut next.files);
            page.files.append(&mut next.files);
            page = FeedReply { files: page.files, ..next };
        }
        self.finish_feed(&feed.prefix, page).await
    }

    async fn send_poll(&self, body: &PollRequest) -> Result<PollReply> {
        let request = Request::new(Method::POST, "/v1/poll")
            .with_header(api::header::PREFER, api::MESSAGES_ONCE_PREFERENCE)
            .with_json(body)?;
        let hedge = request.clone().with_header(api::header::PREFER, api::HEDGE_PREFERENCE);
        let prefix = PathPrefix::parse(&body.prefix)?;
        // The late node may be the only replica of a cursor, which the other then reports as expired.
        let has_all_feeds = |reply: &PollReply| reply.feeds.iter().all(Option::is_some);
        self.request_hedged(get_prefix_route(&prefix), request, hedge, has_all_feeds).await
    }
}
