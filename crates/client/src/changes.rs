//! The numbered changes of a depot. Every `prefix` contains a `/`, and so names one depot.

use deltastore_model::PathPrefix;
use deltastore_model::api::{
    ChangeDocument, ChangeFilesQuery, ChangeFilesReply, ChangeSelector, ChangesQuery, ChangesReply,
    ClosedTimeQuery, ClosedTimeReply, DepotPosition, PositionQuery, TreeVersion,
    UnfinishedOperation, WAIT_MS_MAX,
};
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use hyper::Method;
use jiff::Timestamp;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::catalog::get_prefix_route;
use crate::transport::Request;
use crate::{Client, Result};

/// A change with its versions under a prefix.
#[derive(Clone, Debug, Serialize)]
pub struct ChangeDetails {
    #[serde(flatten)]
    pub change: ChangeDocument,
    /// In order of their folded paths.
    pub versions: Vec<TreeVersion>,
    /// Whether the token's rights hide versions under the prefix.
    pub is_partial: bool,
}

/// A tree that has only a part of a branch or of a save.
#[derive(Clone, Debug)]
pub struct IncompleteTree {
    /// Its last change under the prefix.
    pub number: u64,
    /// It lacks the operations that have no id.
    pub operations: Vec<UnfinishedOperation>,
}

impl std::fmt::Display for IncompleteTree {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.operations.last() {
            Some(operation) => operation.fmt(formatter),
            None => write!(
                formatter,
                "change={} is only a part of a branch or save; use a number after its last change",
                self.number
            ),
        }
    }
}

impl Client {
    pub async fn query_depot<T: DeserializeOwned>(
        &self,
        target: &str,
        prefix: &str,
        query: &impl Serialize,
    ) -> Result<T> {
        let request = Request::new(Method::GET, target).with_query(query);
        self.request_json(get_prefix_route(&PathPrefix::parse(prefix)?), request).await
    }

    /// Returns a position that covers every save that this site has acknowledged. It may need a
    /// majority of the sites.
    pub async fn get_current_position(&self, prefix: &str) -> Result<DepotPosition> {
        let query = PositionQuery { prefix: prefix.into(), change: None, at: None };
        self.query_depot("/v1/position", prefix, &query).await
    }

    /// Returns the number of `change` and the log's digest there. It waits for a change that has
    /// no number yet.
    pub async fn get_position(
        &self,
        prefix: &str,
        change: impl Into<ChangeSelector>,
    ) -> Result<DepotPosition> {
        let query = PositionQuery { prefix: prefix.into(), change: Some(change.into()), at: None };
        self.query_depot("/v1/position", prefix, &query).await
    }

    /// Returns the last number whose time is at most `time`. The answer never changes.
    pub async fn get_position_at(&self, prefix: &str, time: Timestamp) -> Result<DepotPosition> {
        let query = PositionQuery { prefix: prefix.into(), change: None, at: Some(time) };
        self.query_depot("/v1/position", prefix, &query).await
    }

    /// Returns the latest time that a read has fixed in the depot. It needs the import right.
    pub async fn fetch_closed_time(&self, prefix: &str) -> Result<Option<Timestamp>> {
        let query = ClosedTimeQuery { prefix: prefix.into() };
        let reply: ClosedTimeReply = self.query_depot("/v1/closed-time", prefix, &query).await?;
        Ok(reply.time)
    }

    /// Returns the last number that this site has. It asks no other site, so the newest saves may
    /// be beyond it.
    pub async fn get_last_number(&self, prefix: &str) -> Result<u64> {
        let query = ChangesQuery { prefix: prefix.into(), before: Some(1), ..Default::default() };
        Ok(self.get_changes_page(&query).await?.last_number)
    }

    pub async fn get_changes_page(&self, query: &ChangesQuery) -> Result<ChangesReply> {
        self.query_depot("/v1/changes", &query.prefix, query).await
    }

    /// Describes the tree under `prefix` at `number`, if it has only a part of a branch or of a save.
    pub async fn find_incomplete_change(
        &self,
        prefix: &str,
        number: u64,
    ) -> Result<Option<IncompleteTree>> {
        let (prefix, before) = (prefix.into(), Some(number.saturating_add(1)));
        let query = ChangesQuery {
            prefix,
            before,
            limit: Some(1),
            includes_operations: true,
            ..Default::default()
        };
        let mut page = self.get_changes_page(&query).await?;
        if page.changes.is_empty() && page.next.is_some() {
            page.changes = self.find_changes(ChangesQuery { before: page.next, ..query }).await?;
        }
        let operations = page.unfinished_operations;
        let last = page.changes.pop().filter(|last| last.is_incomplete || !operations.is_empty());
        Ok(last.map(|last| IncompleteTree { number: last.number, operations }))
    }

    /// Returns the first `query.limit` selected changes, or all of them.
    pub async fn find_changes(&self, mut query: ChangesQuery) -> Result<Vec<ChangeDocument>> {
        let (limit, mut changes) = (query.limit.unwrap_or(usize::MAX), Vec::new());
        while changes.len() < limit {
            query.limit = Some((limit - changes.len()).min(PAGE_ENTRY_COUNT_MAX));
            let page = self.get_changes_page(&query).await?;
            changes.extend(page.changes);
            match page.next {
                None => break,
                next if query.oldest_first => query.after = next,
                next => query.before = next,
            }
        }
        Ok(changes)
    }

    /// Waits for selected changes after `query.after`, returns them oldest first, and advances
    /// `query.after` past them. Repeated calls skip only incomplete changes, even after an error.
    pub async fn wait_for_changes(&self, query: &mut ChangesQuery) -> Result<Vec<ChangeDocument>> {
        loop {
            let changes = self.poll_changes(query).await?;
            if !changes.is_empty() {
                return Ok(changes);
            }
        }
    }

    /// Like `wait_for_changes`, with one request, so the result may be empty.
    pub async fn poll_changes(&self, query: &mut ChangesQuery) -> Result<Vec<ChangeDocument>> {
        (query.oldest_first, query.wait_ms) = (true, Some(WAIT_MS_MAX));
        let mut page = self.get_changes_page(query).await?;
        page.changes.retain(|change| !change.is_incomplete);
        query.after = query.after.max(page.next.or(Some(page.last_number)));
        Ok(page.changes)
    }

    /// Returns `change` with its readable versions under `prefix`; `not_found` if it has none
    /// and completes no branch or save there.
    pub async fn get_change(
        &self,
        prefix: &str,
        change: impl Into<ChangeSelector>,
    ) -> Result<ChangeDetails> {
        let target = format!("/v1/changes/{}", change.into());
        let limit = Some(PAGE_ENTRY_COUNT_MAX);
        let mut query = ChangeFilesQuery { prefix: prefix.into(), limit, cursor: None };
        let (mut versions, mut is_partial) = (Vec::new(), false);
        loop {
            let page: ChangeFilesReply = self.query_depot(&target, prefix, &query).await?;
            versions.extend(page.versions);
            is_partial |= page.is_partial;
            query.cursor = page.next_cursor;
            if query.cursor.is_none() {
                return Ok(ChangeDetails { change: page.change, versions, is_partial });
            }
        }
    }
}
