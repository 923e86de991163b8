//! `changes` and `show`.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use clap::Args;
use deltastore_client::{
    BranchPoint, ChangeDetails, ChangeDocument, ChangeSelector, ChangesQuery, Client, Error,
    FileDifference, UnmergedChanges, ignore_error, normalize_prefix,
};
use deltastore_model::api::{PAGE_ENTRY_COUNT_DEFAULT, TreeVersion};
use deltastore_model::{ErrorCode, FilePath, Origin};
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use serde_json::json;

use super::diff::{CONCURRENT_PATCH_COUNT, create_patch};
use super::select_prefix;
use crate::context::Context;
use crate::output::{SHORT_ID_DIGITS, TIME_FORMAT, print_warning, write_line, write_patch};
use crate::workspace::parse_time;
use crate::workspace::store_paths::{PathScope, check_path, locate_path};

const FOLLOW_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct ChangesArguments {
    /// A depot, or a directory or file in one [default: the workspace's prefix]
    prefix: Option<String>,
    /// List only the changes after this number or change id
    #[arg(long, value_name = "N")]
    after: Option<ChangeSelector>,
    /// List only the changes that this other branch has not merged
    #[arg(long, value_name = "PREFIX", conflicts_with = "follow")]
    unmerged_into: Option<String>,
    /// Print new changes as they arrive, oldest first, one on each line, without the incomplete ones
    #[arg(long, conflicts_with = "until")]
    follow: bool,
    /// List only the changes of this user
    #[arg(long, value_name = "NAME")]
    author: Option<String>,
    /// List only the changes from this time on
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<Timestamp>,
    /// List only the changes up to this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<Timestamp>,
    /// Exit after this many changes
    #[arg(long, short = 'n')]
    limit: Option<NonZeroUsize>,
}

#[derive(Args)]
pub struct ShowArguments {
    /// A change number, or at least 12 digits of a change id
    #[arg(value_name = "N")]
    change: ChangeSelector,
    /// Show this file or directory [default: the workspace's whole depot]
    #[arg(long)]
    prefix: Option<String>,
    /// Also show the changed lines of text files, from each one's first parent or its old path
    #[arg(long, short)]
    patch: bool,
}

fn write_change(text: &mut String, change: &ChangeDocument) {
    let ChangeDocument { number, id, author, site, .. } = change;
    let (time, subject) = (change.time.strftime(TIME_FORMAT), change.message.lines().next());
    let mark = if change.is_incomplete { "(incomplete) " } else { "" };
    let forced = if change.forced { "(forced) " } else { "" };
    let subject = format!("{forced}{mark}{}", subject.unwrap_or(""));
    write_line(
        text,
        &format!("{number}  {id:.SHORT_ID_DIGITS$}  {time}  {author} at {site}  {subject}"),
    );
}

/// Returns false if stdout has no reader any more.
fn print_changes(context: &Context, changes: &[ChangeDocument]) -> anyhow::Result<bool> {
    context.print_part(&json!({"changes": changes}), |text| {
        changes.iter().for_each(|change| write_change(text, change));
    })
}

/// Prints each page of text when it arrives, so that the start of a long history appears at once.
async fn print_pages(
    context: &Context,
    client: &Client,
    mut query: ChangesQuery,
    unmerged: Option<UnmergedChanges>,
) -> anyhow::Result<()> {
    let (mut remaining_count, mut changes) = (query.limit.unwrap_or(usize::MAX), Vec::new());
    while remaining_count > 0 {
        query.limit = Some(remaining_count.min(PAGE_ENTRY_COUNT_DEFAULT));
        let mut page = client.get_changes_page(&query).await?;
        page.changes
            .retain(|change| !unmerged.as_ref().is_some_and(|u| u.is_merged(change.number)));
        if page.is_numbering_behind {
            print_warning(&format!(
                "changes after number={} may be saved but have no number yet, so they are not \
                 listed; numbering needs a majority of the sites",
                page.last_number
            ));
        }
        remaining_count = remaining_count.saturating_sub(page.changes.len());
        query.before = page.next;
        if context.json {
            changes.extend(page.changes);
        } else if !print_changes(context, &page.changes)? {
            break;
        }
        if page.next.is_none() {
            break;
        }
    }
    if context.json { print_changes(context, &changes).map(drop) } else { Ok(()) }
}

/// Returns the result of `request`. If `is_enabled`, it repeats the request after each transient error.
async fn retry_request<T>(
    is_enabled: bool,
    mut request: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    loop {
        match request().await {
            Err(error) if is_enabled && error.downcast_ref().is_some_and(Error::is_transient) => {
                print_warning(&format!("retrying after an error: {error}"));
                tokio::time::sleep(FOLLOW_RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// Returns the log's digest at `number`, unless that is `None` or 0. Fails if the log lacks `number` or
/// has another digest than `expected_digest`, because a follower would then skip changes.
async fn fetch_digest(
    client: &Client,
    prefix: &str,
    number: Option<u64>,
    expected_digest: Option<&str>,
) -> anyhow::Result<Option<String>> {
    let Some(number @ 1..) = number else { return Ok(None) };
    let digest = retry_request(true, async || match client.get_position(prefix, number).await {
        Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok(None),
        result => Ok(Some(result?.digest)),
    })
    .await?;
    anyhow::ensure!(
        digest.is_some() && (expected_digest.is_none() || expected_digest == digest.as_deref()),
        "number={number} is unknown or now names another change, as after a restore from a backup; \
         choose a number from `deltastore changes` for --after"
    );
    Ok(digest)
}

async fn follow_changes(
    context: &Context,
    client: &Client,
    mut query: ChangesQuery,
) -> anyhow::Result<()> {
    if query.after.is_none() && query.since.is_none() {
        query.after = Some(client.get_last_number(&query.prefix).await?);
    }
    let mut remaining_count = query.limit.take().unwrap_or(usize::MAX);
    let mut digest = fetch_digest(client, &query.prefix, query.after, None).await?;
    loop {
        let previous_number = query.after;
        let changes =
            retry_request(true, async || Ok(client.poll_changes(&mut query).await?)).await?;
        fetch_digest(client, &query.prefix, previous_number, digest.as_deref()).await?;
        if query.after != previous_number {
            digest = fetch_digest(client, &query.prefix, query.after, None).await?;
        }
        for change in changes {
            remaining_count -= 1;
            if !print_changes(context, &[change])? || remaining_count == 0 {
                return Ok(());
            }
        }
    }
}

/// Selects the changes of the first of `prefixes` that the second has not merged.
async fn select_unmerged(client: &Client, prefixes: [&str; 2]) -> anyhow::Result<UnmergedChanges> {
    let find_point = async |prefix: &str| {
        let directory = normalize_prefix(prefix)?;
        check_path(client, &directory).await?;
        let number = client.get_current_position(&directory).await?.number;
        anyhow::Ok(BranchPoint { directory, number })
    };
    let points: [_; 2] = tokio::try_join!(find_point(prefixes[0]), find_point(prefixes[1]))?.into();
    let graph = client.load_merge_graph(&points).await?;
    anyhow::ensure!(
        graph.has_common_ancestor(points.each_ref()),
        "prefixes={prefixes:?} have no common ancestor, or the token may not read both whole"
    );
    Ok(graph.select_unmerged(&points[0], &points[1]))
}

pub fn run_changes(arguments: ChangesArguments, context: &Context) -> anyhow::Result<()> {
    let ChangesArguments { prefix, after, unmerged_into, follow, author, since, until, limit } =
        arguments;
    let (client, limit) = (context.create_client()?, limit.map(usize::from));
    let is_named = prefix.is_some();
    // Without a start, waiting for the first reply would skip the changes until then.
    let retries = follow && (after.is_some() || since.is_some());
    let locate_prefix = |path: String| {
        context.block_on(retry_request(retries, async || locate_path(&path, &client).await))
    };
    let prefix = match prefix.map(locate_prefix).transpose()? {
        Some(path) if path.contains('/') => path,
        depot => select_prefix(depot.as_deref())?,
    };
    let mut query = ChangesQuery {
        prefix,
        whole_segments: true,
        author,
        since,
        until,
        limit,
        ..Default::default()
    };
    context.block_on(async {
        query.after = match after {
            None => None,
            Some(ChangeSelector::Number(number)) => Some(number),
            Some(id) => {
                let get_position =
                    async || Ok(client.get_position(&query.prefix, id.clone()).await?);
                Some(retry_request(retries, get_position).await?.number)
            }
        };
        if follow {
            return follow_changes(context, &client, query).await;
        }
        if is_named {
            check_path(&client, &query.prefix).await?;
        }
        let Some(destination) = unmerged_into else {
            return print_pages(context, &client, query, None).await;
        };
        let unmerged = select_unmerged(&client, [&query.prefix, &destination]).await?;
        (query.after, query.before) =
            (query.after.max(unmerged.query.after), unmerged.query.before);
        print_pages(context, &client, query, Some(unmerged)).await
    })
}

fn write_version(text: &mut String, version: &TreeVersion) {
    let kind = match (version.hash, version.parents.len()) {
        (None, _) => "deleted",
        (_, 0) => "added",
        (_, 1) => "modified",
        _ => "merged",
    };
    let source = version.copied_from.as_ref().map(|source| format!("  (from {})", source.path));
    let (id, path, source) = (version.id, &version.path, source.unwrap_or_default());
    let mark = if version.purged { "  (purged)" } else { "" };
    write_line(text, &format!("{kind:<9} {id:.SHORT_ID_DIGITS$}  {path}{source}{mark}"));
}

async fn fetch_change(client: &Client, arguments: ShowArguments) -> anyhow::Result<ChangeDetails> {
    let Some(text) = &arguments.prefix else {
        let prefix = select_prefix(None)?;
        let depot = prefix.split_inclusive('/').next().unwrap_or_default();
        return Ok(client.get_change(depot, arguments.change).await?);
    };
    let scope = PathScope::locate(text, client).await?;
    let mut details = client.get_change(&scope.prefix, arguments.change).await?;
    details.versions.retain(|version| scope.contains(&version.path));
    if details.versions.is_empty() {
        check_path(client, &scope.prefix).await?;
    }
    Ok(details)
}

/// Returns the patches of those versions of `details` that change a text, by path.
async fn create_patches(
    client: &Client,
    details: &ChangeDetails,
) -> anyhow::Result<BTreeMap<String, String>> {
    let describe_version = async |version: &TreeVersion| {
        let to = client.get_version(&version.path, version.id).await?;
        let source = to.copied_from.as_ref().filter(|_| to.origin == Some(Origin::Rename));
        let from = match (source, to.parents.first()) {
            (Some(source), _) => {
                let from = client.get_version(&FilePath::parse(&source.path)?, source.id).await;
                Vec::from_iter(ignore_error(from, ErrorCode::Forbidden)?)
            }
            (None, Some(&id)) => vec![client.get_version(&to.path, id).await?],
            (None, None) => Vec::new(),
        };
        if from.first().and_then(|from| from.hash) == to.hash {
            return anyhow::Ok(None);
        }
        let file = FileDifference { path: to.path.clone(), from, to: vec![to] };
        Ok(create_patch(client, &file).await?.map(|patch| (file.path.to_string(), patch)))
    };
    let patches =
        stream::iter(&details.versions).map(describe_version).buffered(CONCURRENT_PATCH_COUNT);
    Ok(patches.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

pub fn run_show(arguments: ShowArguments, context: &Context) -> anyhow::Result<()> {
    let client = context.create_client()?;
    #[derive(serde::Serialize)]
    struct ShownChange<'a> {
        #[serde(flatten)]
        details: &'a ChangeDetails,
        #[serde(skip_serializing_if = "Option::is_none")]
        patches: Option<&'a BTreeMap<String, String>>,
    }
    let has_patches = arguments.patch;
    let details = context.block_on(fetch_change(&client, arguments))?;
    let patches =
        has_patches.then(|| context.block_on(create_patches(&client, &details))).transpose()?;
    context.print(&ShownChange { details: &details, patches: patches.as_ref() }, |text| {
        write_change(text, &details.change);
        for line in details.change.message.lines().skip(1) {
            write_line(text, &format!("    {line}"));
        }
        for version in &details.versions {
            write_version(text, version);
            let patch = patches.as_ref().and_then(|patches| patches.get(version.path.as_str()));
            write_patch(text, patch.map_or("", String::as_str));
        }
        if details.is_partial {
            write_line(text, "The change has more files, which your token may not read.");
        }
    })
}
