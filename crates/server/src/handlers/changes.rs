//! Positions in a depot's log, lists of numbered changes, and the versions of one change.

use std::time::Duration;

use deltastore_model::api::*;
use deltastore_model::limits::MESSAGE_BYTES_MAX;
use deltastore_model::{
    ChangeNumber, ErrorCode, NumberQuery, NumberedChange, PathPrefix, PathRange, PathSet, Result,
};
use deltastore_store::ChangeFilter;
use jiff::Timestamp;

use super::disclosure::Viewer;
use super::listings::check_page_limit;
use super::trees::describe_head;
use crate::http::*;
use crate::service::Call;
use crate::tags::BaseTree;

/// The store bounds the encoding of a page. This covers it decoded and as JSON too.
const PAGE_MEMORY_BYTES_MAX: usize = 16 << 20;
/// The same for one item, which may have a message of its own.
const ITEM_MEMORY_BYTES_MAX: usize = 4 * MESSAGE_BYTES_MAX;

/// A prefix in one depot, of which the token may read at least a part.
pub struct DepotPrefix {
    pub depot: String,
    /// As requested.
    pub prefix: PathPrefix,
    /// The longest prefix that holds all readable files under `prefix`.
    pub readable_prefix: PathPrefix,
    /// The readable files under `prefix`.
    pub readable_paths: PathSet,
}

impl DepotPrefix {
    pub fn parse(call: &Call, text: &str) -> Result<Self> {
        Self::from_prefix(call, PathPrefix::parse(text)?)
    }

    pub fn for_depot(call: &Call, depot: &str) -> Result<Self> {
        Self::from_prefix(call, PathPrefix::from_folded(&format!("{depot}/")))
    }

    fn from_prefix(call: &Call, prefix: PathPrefix) -> Result<Self> {
        let depot = prefix.get_depot().map(str::to_owned).ok_or_else(|| {
            let text = prefix.as_str();
            create_request_error(format!("prefix={text:?} does not name one depot; add a '/'"))
        })?;
        // Within one depot, the rights narrow to one prefix.
        let readable_prefix = call.principal.narrow_prefix(&prefix)?.swap_remove(0);
        let readable_paths = call.principal.select_readable(&prefix);
        Ok(Self { depot, prefix, readable_prefix, readable_paths })
    }

    fn create_filter(&self, numbers: std::ops::Range<ChangeNumber>) -> ChangeFilter {
        ChangeFilter {
            depot: self.depot.clone(),
            paths: self.readable_paths.clone(),
            author: None,
            times_us: i64::MIN..=i64::MAX,
            numbers,
            is_oldest_first: false,
            limit: 1,
            includes_operations: true,
        }
    }
}

/// Fails if `tree` has only a part of a branch or save.
pub async fn check_finished_operations(call: &Call, tree: &BaseTree) -> Result<()> {
    if tree.number == 0 {
        return Ok(());
    }
    let scope = DepotPrefix::from_prefix(call, tree.prefix.clone())?;
    let mut filter = scope.create_filter(tree.number..tree.number + 1);
    filter.paths = tree.to_path_set();
    match call.service.node.search_changes(filter).await?.unfinished_operations.first() {
        Some(operation) => Err(ErrorCode::MultipleHeads.with_message(operation.to_string())),
        None => Ok(()),
    }
}

/// Returns the size of a page of at most `item_count_max` items, and reserves its memory.
pub fn reserve_items(call: &mut Call, limit: Option<usize>, item_count_max: u64) -> Result<usize> {
    let limit = check_page_limit(limit)?;
    let item_count = item_count_max.min(limit as u64) as usize;
    call.permit.reserve_memory((item_count * ITEM_MEMORY_BYTES_MAX).min(PAGE_MEMORY_BYTES_MAX))?;
    Ok(limit)
}

async fn find_change(call: &Call, depot: &str, selector: ChangeSelector) -> Result<NumberedChange> {
    let node = &call.service.node;
    let change = match selector.clone() {
        ChangeSelector::Number(number) => {
            return node.find_numbered_change(depot, NumberQuery::Number(number)).await;
        }
        ChangeSelector::Id(ids) if ids.start() == ids.end() => {
            node.find_numbered_change(depot, NumberQuery::Change(*ids.start())).await
        }
        ChangeSelector::Id(ids) => node.find_change_by_id_prefix(depot, ids).await,
    }?;
    // To this token, a change without a readable file has no id.
    let scope = DepotPrefix::for_depot(call, depot)?;
    let filter = scope.create_filter(change.number..change.number + 1);
    if call.principal.can_read_all(&scope.prefix)
        || !node.search_changes(filter).await?.changes.is_empty()
    {
        return Ok(change);
    }
    let message = format!("depot={depot:?} has no change={selector}; see `deltastore changes`");
    Err(ErrorCode::NotFound.with_message(message))
}

pub async fn get_position(call: &mut Call) -> HandlerResult {
    let query: PositionQuery = call.parse_query()?;
    let (node, depot) = (&call.service.node, &DepotPrefix::parse(call, &query.prefix)?.depot);
    let change = match (query.change, query.at) {
        (None, None) => node.number_saved_changes(depot).await,
        (Some(selector), None) => find_change(call, depot, selector).await,
        (None, Some(time)) => {
            node.find_numbered_change(depot, NumberQuery::Time(time.as_microsecond())).await
        }
        (Some(_), Some(_)) => Err(create_request_error("give either `change` or `at`, not both")),
    }?;
    reply_json(&DepotPosition { number: change.number, digest: change.digest.to_string() })
}

pub async fn get_closed_time(call: &mut Call) -> HandlerResult {
    call.principal.check_import()?;
    let query: ClosedTimeQuery = call.parse_query()?;
    let depot = &DepotPrefix::parse(call, &query.prefix)?.depot;
    let time_us = call.service.node.fetch_closed_time_us(depot).await?;
    reply_json(&ClosedTimeReply { time: time_us.map(convert_time) })
}

/// Returns the last number at this site after the wait that `query` allows, and whether numbering
/// was found to be behind the acknowledged saves.
async fn find_last_number(
    call: &mut Call,
    depot: &str,
    query: &ChangesQuery,
) -> Result<(u64, bool)> {
    let node = &call.service.node;
    let last = match query.wait_ms {
        None if query.before.is_none() => {
            let (last, is_behind) = node.find_recent_number(depot).await?;
            return Ok((last.number, is_behind));
        }
        None => match node.find_numbered_change(depot, NumberQuery::Last).await? {
            // The caller may know a number that this site has not applied yet.
            last if Some(last.number + 1) < query.before => {
                node.number_saved_changes(depot).await?
            }
            last => last,
        },
        Some(_) if !query.oldest_first => {
            return Err(create_request_error("wait_ms needs oldest_first=true"));
        }
        Some(wait_ms) => {
            // The wait is no work, so it must not count as a backlog of this node.
            call.permit.suspend_pending();
            let timeout = Duration::from_millis(wait_ms.min(WAIT_MS_MAX));
            let last = node.wait_for_number(depot, query.after.unwrap_or(0), timeout).await?;
            call.permit.resume_pending()?;
            last
        }
    };
    Ok((last.number, false))
}

pub async fn search_changes(call: &mut Call) -> HandlerResult {
    let query: ChangesQuery = call.parse_query()?;
    let scope = DepotPrefix::parse(call, &query.prefix)?;
    let (last_number, is_numbering_behind) = find_last_number(call, &scope.depot, &query).await?;
    let start = query.after.unwrap_or(0).saturating_add(1);
    let end = query.before.unwrap_or(u64::MAX).min(last_number + 1);
    let get_time_us = |time: Option<_>, default| time.map_or(default, Timestamp::as_microsecond);
    let mut filter = ChangeFilter {
        author: query.author,
        includes_operations: query.includes_operations || query.wait_ms.is_some(),
        times_us: get_time_us(query.since, i64::MIN)..=get_time_us(query.until, i64::MAX),
        is_oldest_first: query.oldest_first,
        limit: reserve_items(call, query.limit, end.saturating_sub(start))?,
        ..scope.create_filter(start..end)
    };
    if query.whole_segments {
        filter.paths = filter.paths.select_ranges(&PathRange::for_segments(scope.prefix.as_str()));
    }
    if filter.numbers.is_empty() {
        return reply_json(&ChangesReply {
            changes: Vec::new(),
            next: None,
            last_number,
            is_numbering_behind,
            unfinished_operations: Vec::new(),
        });
    }
    let page = call.service.node.search_changes(filter).await?;
    let next = Some(page.remaining).filter(|numbers| !numbers.is_empty());
    let next = next.map(|numbers| if query.oldest_first { numbers.start - 1 } else { numbers.end });
    reply_json(&ChangesReply {
        changes: page.changes,
        next,
        last_number,
        is_numbering_behind,
        unfinished_operations: page.unfinished_operations,
    })
}

pub async fn get_change(call: &mut Call) -> HandlerResult {
    let query: ChangeFilesQuery = call.parse_query()?;
    let selector: ChangeSelector = call.get_parameter()?.parse().map_err(create_request_error)?;
    let (node, scope) = (call.service.node.clone(), DepotPrefix::parse(call, &query.prefix)?);
    let number = find_change(call, &scope.depot, selector.clone()).await?.number;
    let create_absence_error = || {
        ErrorCode::NotFound.with_message(format!(
            "change={selector} has no readable file under prefix={:?}; see `deltastore changes`",
            query.prefix
        ))
    };
    // Number 0 is the empty tree, which no replica has a change for.
    if number == 0 {
        return Err(create_absence_error().into());
    }
    let filter = scope.create_filter(number..number + 1);
    let cursor =
        call.open_listing_cursor(&scope.prefix, query.cursor.as_deref())?.unwrap_or_default();
    let limit = reserve_items(call, query.limit, u64::MAX)?;
    let range = PathRange::for_prefix(scope.prefix.as_str());
    let page = node
        .list_change_versions(&scope.depot, number, range, scope.readable_paths, cursor, limit)
        .await?;
    // Only a search finds that an operation under the prefix ends with a change elsewhere.
    let change = match page.versions.is_empty() {
        true => node.search_changes(filter).await?.changes.pop(),
        false => Some(page.change.clone()),
    };
    let change = change.ok_or_else(create_absence_error)?;
    let viewer = Viewer::new(call);
    reply_json(&ChangeFilesReply {
        versions: page.versions.into_iter().map(|head| describe_head(&viewer, head)).collect(),
        change: ChangeDocument { is_incomplete: page.change.is_incomplete, ..change },
        is_partial: page.is_partial,
        next_cursor: page
            .next_cursor
            .map(|cursor| call.seal_listing_cursor(&scope.prefix, &cursor)),
    })
}
