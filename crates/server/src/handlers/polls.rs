//! One request for the rights, the change number and the feeds that a sync needs.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use deltastore_cluster::{FeedPage, FileHead, LastNumbers};
use deltastore_model::api::*;
use deltastore_model::{ErrorCode, NumberQuery, NumberedChange, PathPrefix, PathRange, Result};
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use super::batches::{BATCH_JSON_BYTES_MAX, check_batch_size};
use super::changes::DepotPrefix;
use super::disclosure::Viewer;
use super::listings::{create_message_filter, estimate_file_bytes, reserve_page};
use crate::http::*;
use crate::service::Call;

/// A sync of the heads works without the log, so a poll waits only this long for each answer of it.
const LOG_TIMEOUT: Duration = Duration::from_secs(2);

/// The memory of the files of several feeds in one reply, which is serialized at once.
const FEED_BYTES_MAX: usize = 1 << 20;
/// The memory for each byte of a page: itself, and up to six bytes of escaped JSON.
const REPLY_MEMORY_FACTOR: usize = 7;
const FEED_CONCURRENCY: usize = 4;
/// The calls of a poll, those to this node included.
const POLL_CALL_COUNT: u32 = 8;
/// A longer download hardly gains by one lookup less.
const ANNOUNCED_FILE_COUNT_MAX: usize = 8;
/// A client mostly reads fewer bytes through the node of its poll.
const ANNOUNCED_BYTES_MIN: u64 = 256 << 10;

fn describe_position(change: NumberedChange) -> DepotPosition {
    DepotPosition { number: change.number, digest: change.digest.to_string() }
}

async fn find_position(call: &Call, depot: &str, query: NumberQuery) -> Result<DepotPosition> {
    let change = timeout(LOG_TIMEOUT, call.service.node.find_numbered_change(depot, query)).await;
    let create_error = |_| ErrorCode::Unavailable.with_message("the depot log did not answer");
    change.map_err(create_error)?.map(describe_position)
}

async fn check_continuity(call: &Call, depot: &str, known: &DepotPosition) -> Continuity {
    match find_position(call, depot, NumberQuery::Number(known.number)).await {
        Ok(current) if current == *known => Continuity::Intact,
        Err(error) if error.code != ErrorCode::NotFound => Continuity::Unknown,
        _ => Continuity::Broken,
    }
}

/// Returns the position that the reply describes. `last` is on a quorum of this site.
fn select_position(
    request: &PollRequest,
    continuity: Continuity,
    last: Option<DepotPosition>,
) -> Option<DepotPosition> {
    let known = request.position.clone().filter(|_| continuity == Continuity::Intact);
    if request.keeps_position {
        return known;
    }
    // The feeds may lack the changes of an intact position above `last`, so neither is reported.
    last.filter(|last| known.is_none_or(|known| known.number <= last.number))
}

/// Prepares the owners of the files of `page` for their download, if they are few.
fn announce_downloads(call: &Call, page: &FeedPage) {
    let heads = page.files.iter().filter_map(|file| file.0.first());
    let heads = heads.filter(|head| head.entry.content.is_some());
    let sizes = heads.clone().flat_map(|head| head.entry.content).map(|content| content.size);
    if page.files.len() <= ANNOUNCED_FILE_COUNT_MAX && sizes.sum::<u64>() > ANNOUNCED_BYTES_MIN {
        call.service.node.announce_downloads(heads.cloned().collect());
    }
}

/// Returns `None` if the cursor has expired, or is not one of this token's part of the prefix.
async fn read_feed(call: &Call, feed: &FeedPosition, limit: usize) -> Result<Option<FeedPage>> {
    check_batch_size(feed.includes.len())?;
    let includes = feed.includes.iter().map(|text| PathPrefix::parse(text));
    let includes = includes.collect::<Result<Vec<_>>>()?;
    let read_page = async {
        let DepotPrefix { readable_prefix, mut readable_paths, .. } =
            DepotPrefix::parse(call, &feed.prefix)?;
        if !includes.is_empty() {
            let ranges = includes.iter().map(|prefix| PathRange::for_prefix(prefix.as_str()));
            readable_paths = readable_paths.select_ranges(&Vec::from_iter(ranges));
        }
        call.read_feed(&readable_prefix, &readable_paths, &feed.cursor, limit).await
    };
    match read_page.await {
        Err(error) if error.code == ErrorCode::CursorExpired || !error.code.is_transient() => {
            Ok(None)
        }
        page => page.inspect(|page| announce_downloads(call, page)).map(Some),
    }
}

#[derive(Default)]
struct Feeds {
    replies: Vec<Option<FeedReply>>,
    /// The memory of their files.
    byte_count: usize,
    /// Those of the last page that was read.
    last_numbers: LastNumbers,
    /// Whether any of them describes the state of an earlier request, whose number is unknown.
    continues_round: bool,
}

/// Returns the first page of each of `feeds`. From the one that
/// exceeds `FEED_BYTES_MAX` on, the pages are empty and keep their cursors. The first page with
/// files is exempt, so that every poll advances a cursor.
async fn read_feeds(call: &Call, feeds: &[FeedPosition], limit: usize) -> Result<Feeds> {
    let reads = Vec::from_iter(feeds.iter().map(|feed| read_feed(call, feed, limit)));
    let mut pages = stream::iter(reads).buffered(FEED_CONCURRENCY);
    let Feeds { mut replies, mut byte_count, mut last_numbers, mut continues_round } =
        Feeds::default();
    while let Some(page) = pages.try_next().await? {
        let page_bytes = page.as_ref().map_or(0, |page| estimate_file_bytes(&page.files));
        if byte_count > 0 && byte_count + page_bytes > FEED_BYTES_MAX {
            break;
        }
        byte_count += page_bytes;
        replies.push(page.map(|page| {
            let mut files = Vec::from_iter(page.files.into_iter().map(FileDocument::from));
            files.iter_mut().flat_map(|file| &mut file.heads).for_each(create_message_filter(call));
            last_numbers = page.last_numbers;
            continues_round |= page.continues_round;
            FeedReply { files, cursor: page.cursor, has_more: page.has_more }
        }));
    }
    replies.extend(feeds[replies.len()..].iter().map(|feed| {
        Some(FeedReply { files: Vec::new(), cursor: feed.cursor.clone(), has_more: true })
    }));
    Ok(Feeds { replies, byte_count, last_numbers, continues_round })
}

/// Returns the heads of each of `paths`, unless it has several. An unreadable file has none.
async fn read_heads(call: &Call, paths: &[String]) -> Result<Vec<Option<Vec<VersionDocument>>>> {
    let parse_path = |path: &String| match call.principal.parse_readable(path) {
        Err(error) if matches!(error.code, ErrorCode::Forbidden | ErrorCode::NotFound) => Ok(None),
        path => path.map(Some),
    };
    let paths = paths.iter().map(parse_path).collect::<Result<Vec<_>>>()?;
    let readable_paths = Vec::from_iter(paths.iter().flatten().cloned());
    let mut heads = call.service.node.find_single_heads(&readable_paths).await?.into_iter();
    let describe_heads = |path: Option<_>| match path.and_then(|_| heads.next()) {
        None | Some(FileHead::Absent) => Some(Vec::new()),
        Some(FileHead::Single(head)) => Some(vec![Viewer::new(call).describe_version(head)]),
        Some(FileHead::Multiple) => None,
    };
    Ok(paths.into_iter().map(describe_heads).collect())
}

/// Returns the last number of `depot` on a quorum, and feeds that include its changes. With a feed
/// that continues a round, there is no such number.
async fn read_numbered_feeds(
    call: &Call,
    depot: &str,
    feeds: &[FeedPosition],
    limit: usize,
) -> Result<(Option<NumberedChange>, Feeds)> {
    let node = &call.service.node;
    let find_number =
        async || timeout(LOG_TIMEOUT, node.find_quorum_number(depot)).await.ok()?.ok();
    // The round that pins the state of a workspace's only feed also brings the numbers.
    if let [feed] = feeds
        && DepotPrefix::parse(call, &feed.prefix).is_ok_and(|prefix| prefix.depot == depot)
    {
        let mut read = read_feeds(call, feeds, limit).await?;
        let last = node.confirm_quorum_number(depot, take(&mut read.last_numbers)).await;
        if last.is_some() || read.continues_round {
            return Ok((last, read));
        } else if read.replies[0].is_none() {
            return Ok((find_number().await, read));
        }
    }
    let (last, read) = (find_number().await, read_feeds(call, feeds, limit).await?);
    Ok((last.filter(|_| !read.continues_round), read))
}

fn describe_losses(call: &Call) -> Losses {
    let node = &call.service.node;
    let completion = node.get_layout().restores.last().and_then(|restore| restore.completion);
    Losses {
        is_partially_restored: completion.is_some_and(|completion| completion.is_partial),
        has_lost_contents: node.has_lost_contents(),
    }
}

pub async fn poll_depot(call: &mut Call) -> HandlerResult {
    let request: PollRequest = call.read_json(BATCH_JSON_BYTES_MAX).await?;
    let (node, is_hedge) = (call.service.node.clone(), call.has_preference(HEDGE_PREFERENCE));
    let answer = answer_poll(call, request);
    if !is_hedge {
        return answer.await;
    }
    let reply = node.run_hedge(POLL_CALL_COUNT, Box::pin(answer)).await;
    reply.unwrap_or_else(|| Ok(create_empty_response()))
}

async fn answer_poll(call: &mut Call, request: PollRequest) -> HandlerResult {
    check_batch_size(request.unnumbered.len())?;
    check_limit("feed_count", request.feeds.len() as u64, POLL_FEED_COUNT_MAX as u64)?;
    let limit = reserve_page(call, None)? / request.feeds.len().max(1);
    check_limit("path_count", request.paths.len() as u64, POLL_FEED_COUNT_MAX as u64)?;
    let heads = read_heads(call, &request.paths);
    let ((reply, feed_bytes), heads) = tokio::try_join!(read_depot(call, &request, limit), heads)?;
    if feed_bytes > FEED_BYTES_MAX {
        call.permit.raise_reservation(feed_bytes * REPLY_MEMORY_FACTOR)?;
    }
    reply_json(&PollReply { heads, ..reply })
}

/// Returns the reply without its `heads`, and the memory of its feeds. `limit` is the page length
/// of each feed.
async fn read_depot(
    call: &Call,
    request: &PollRequest,
    limit: usize,
) -> Result<(PollReply, usize)> {
    let depot = match DepotPrefix::parse(call, &request.prefix) {
        Err(error) if error.code == ErrorCode::Forbidden => None,
        scope => Some(scope?.depot),
    };
    let known = depot.as_deref().zip(request.position.as_ref());
    let continuity = known.map(|(depot, known)| check_continuity(call, depot, known));
    let feeds = async {
        match depot.as_deref().filter(|_| !request.keeps_position) {
            Some(depot) => read_numbered_feeds(call, depot, &request.feeds, limit).await,
            None => Ok((None, read_feeds(call, &request.feeds, limit).await?)),
        }
    };
    let (continuity, feeds) = tokio::join!(OptionFuture::from(continuity), feeds);
    let (last, Feeds { replies: feeds, byte_count: feed_bytes, .. }) = feeds?;
    let (continuity, last) =
        (continuity.unwrap_or(Continuity::Unknown), last.map(describe_position));
    let position = select_position(request, continuity, last);
    let heads = feeds.iter().flatten().flat_map(|feed| &feed.files).flat_map(|file| &file.heads);
    let ids = BTreeSet::from_iter(heads.map(|head| head.change).chain(request.unnumbered.clone()));
    let mut numbered = Vec::new();
    if let Some((depot, position)) = depot.zip(position.as_ref()).filter(|_| !ids.is_empty()) {
        let (scope, ids) = (DepotPrefix::for_depot(call, &depot)?, Vec::from_iter(ids));
        let paths = (!call.principal.can_read_all(&scope.prefix)).then_some(scope.readable_paths);
        let select = call.service.node.select_numbered(depot, position.number, ids, paths);
        // After a failure, the changes count as later ones.
        numbered.extend(timeout(LOG_TIMEOUT, select).await.into_iter().flatten().flatten());
    }
    let (principal, prefix) = (&call.principal, &deltastore_model::fold_path(&request.prefix));
    let identity = run_inline(principal.has_write_exclusion(prefix), || {
        principal.describe_complete_identity(prefix)
    })?;
    let (heads, losses) = (Vec::new(), describe_losses(call));
    let rights_tag = Some(call.create_rights_tag(prefix));
    let reply =
        PollReply { identity, rights_tag, continuity, position, numbered, feeds, heads, losses };
    Ok((reply, feed_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn position_is_the_last_of_a_quorum_unless_the_client_is_ahead_of_it() {
        let create_position = |number| DepotPosition { number, digest: String::new() };
        for (keeps_position, continuity, last, expected) in [
            (false, Continuity::Intact, Some(6), Some(6)),
            (false, Continuity::Intact, Some(5), Some(5)),
            (false, Continuity::Intact, Some(4), None),
            (false, Continuity::Intact, None, None),
            (false, Continuity::Broken, Some(4), Some(4)),
            (false, Continuity::Unknown, Some(4), Some(4)),
            (true, Continuity::Intact, None, Some(5)),
            (true, Continuity::Unknown, None, None),
        ] {
            let position = Some(create_position(5));
            let request = PollRequest { position, keeps_position, ..Default::default() };
            let actual = select_position(&request, continuity, last.map(create_position));
            assert_eq!(actual, expected.map(create_position), "{continuity:?} {last:?}");
        }
    }
}
