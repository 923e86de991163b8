//! Listing files by prefix, in one consistent state of each depot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use deltastore_model::api::{Identity, PAGE_ENTRY_COUNT_DEFAULT};
use deltastore_model::limits::PAGE_ENTRY_COUNT_MAX;
use deltastore_model::{FileHeads, Name, PageBudget, Partition, PathPrefix, Result, Site};
use deltastore_runtime::progress::report_progress;
use deltastore_store::{Catalog, ListQuery, LogPosition};
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::cursor::{Pin, create_expiry_error};
use super::omitted_heads::OmittedHeads;
use super::snapshot::{GetSnapshot, Snapshot};
use super::state::CatalogReader;
use crate::api::{ListPage, ListRequest};
use crate::rpc::{Failure, Outcome, Peer, REQUEST_TIMEOUT, Request, View, retry_until};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListFiles {
    query: ListQuery,
    positions: BTreeMap<Partition, LogPosition>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Files {
    files: Vec<FileHeads>,
    omitted: OmittedHeads,
    has_more: bool,
    /// The folded path of a file that was skipped, if the page ends there instead of with `files`.
    skipped_end: Option<String>,
}

impl Files {
    /// Returns the folded path after which the listing continues, if it does.
    fn get_end(&self) -> Option<&str> {
        let end = self.skipped_end.as_deref().or(self.files.last().map(get_folded_path));
        end.filter(|_| self.has_more)
    }
}

impl Request for ListFiles {
    type Handler = CatalogReader;
    type Reply = Files;

    fn is_bulk(&self) -> bool {
        self.query.after.is_some()
    }

    async fn serve(self, reader: &Arc<CatalogReader>, _: &Arc<View>) -> Outcome<Files> {
        let is_later_page = self.is_bulk();
        let Self { mut query, positions } = self;
        let limit = query.limit.clamp(1, PAGE_ENTRY_COUNT_MAX);
        query.limit = limit + 1;
        let checked_positions = positions.values().copied().collect();
        let read = move |catalog: &Catalog| {
            let get_as_of = |partition| positions.get(&partition).map(|position| position.sequence);
            let (mut files, skipped_end) = catalog.list_bounded_page(&query, &get_as_of)?;
            let mut budget = PageBudget::new(query.limit);
            files.iter().for_each(|file| budget.add_versions(&file.0));
            let has_more = files.len() > limit || budget.is_exhausted() || skipped_end.is_some();
            files.truncate(limit);
            let omitted = OmittedHeads::split_files(&mut files);
            Ok(Files { files, omitted, has_more, skipped_end })
        };
        reader.read_at_positions(checked_positions, is_later_page, read).await
    }
}

/// Takes a snapshot of one partition, and lists the first page of it in the same round trip.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListFirstFiles {
    partition: Partition,
    query: ListQuery,
    /// If set, the files are records of tokens, and the only page has the latest one of this user. So
    /// the traffic and the round trips do not grow with the number of tokens.
    token_user: Option<String>,
}

/// Returns a page with the latest token of `user` in all pages of `request`, if there is one.
async fn find_latest_token(
    (reader, view): (&Arc<CatalogReader>, &Arc<View>),
    mut request: ListFiles,
    user: &str,
) -> Outcome<Files> {
    let parse_record = |file: FileHeads| {
        let identity = Identity::parse_record(&file.0[0].message)?;
        (identity.grant.user == user).then_some((identity.issued, file))
    };
    let mut latest = None;
    loop {
        let page = request.clone().serve(reader, view).await?;
        request.query.after = page.get_end().map(str::to_owned);
        let records = page.files.into_iter().filter_map(parse_record);
        latest = records.chain(latest).max_by_key(|(time, _)| *time);
        if request.query.after.is_none() {
            let files = Vec::from_iter(latest.map(|(_, file)| file));
            return Ok(Files { files, omitted: OmittedHeads::default(), ..page });
        }
        report_progress();
    }
}

impl Request for ListFirstFiles {
    type Handler = CatalogReader;
    type Reply = (Snapshot, Files);
    const IS_EPOCH_BOUND: bool = true;

    fn is_long_poll(&self) -> bool {
        self.token_user.is_some()
    }

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { partition, query, token_user } = self;
        let snapshot = GetSnapshot::new(vec![partition]).serve(reader, view).await?;
        let positions = BTreeMap::from([(partition, snapshot.position)]);
        let request = ListFiles { query, positions };
        let page = match token_user {
            None => request.serve(reader, view).await?,
            Some(user) => find_latest_token((reader, view), request, &user).await?,
        };
        Ok((snapshot, page))
    }
}

/// Keeps the state of the depot within which the previous page ended, and that of the top-level
/// files, which lie between the other depots.
#[derive(Serialize, Deserialize)]
struct ListCursor {
    after: String,
    is_after_skipped: bool,
    pins: BTreeMap<Partition, Pin>,
}

fn get_folded_path(file: &FileHeads) -> &str {
    file.0[0].entry.path.get_folded()
}

/// Merges the pages of several replicas up to the first path that one of them may have omitted.
fn merge_pages(pages: Vec<Files>, limit: usize) -> Files {
    let first_page =
        pages.iter().filter(|page| page.get_end().is_some()).min_by_key(|page| page.get_end());
    let bound = first_page.and_then(Files::get_end).map(str::to_owned);
    let skipped_end = first_page.and_then(|page| page.skipped_end.clone());
    let (mut files, mut omitted) = (Vec::new(), OmittedHeads::default());
    for page in pages {
        files.extend(page.files);
        omitted.0.extend(page.omitted.0);
    }
    files.retain(|file| bound.as_deref().is_none_or(|bound| get_folded_path(file) <= bound));
    files.sort_by(|left, right| get_folded_path(left).cmp(get_folded_path(right)));
    let has_more = bound.is_some() || files.len() > limit;
    let skipped_end = skipped_end.filter(|_| files.len() <= limit);
    files.truncate(limit);
    Files { files, omitted, has_more, skipped_end }
}

impl CatalogReader {
    /// Returns one page of the files with `request.prefix`, in byte order of their folded paths.
    pub async fn list_files(self: &Arc<Self>, request: ListRequest) -> Result<ListPage> {
        self.list_filtered(request, ListQuery::default()).await
    }

    /// Like `list_files`, with the `paths` and the `directory_depth` of `filter`.
    pub async fn list_filtered(
        self: &Arc<Self>,
        request: ListRequest,
        filter: ListQuery,
    ) -> Result<ListPage> {
        let scope = ("listing", request.prefix.as_str());
        let cursor = request.cursor.as_deref().map(|text| self.decode_cursor(scope, text));
        let cursor: Option<ListCursor> = cursor.transpose()?;
        let list = |_| async {
            let view = self.rpc.get_view();
            self.list_page(&view, view.get_site(), &request, &filter, cursor.as_ref()).await
        };
        Ok(retry_until(Instant::now() + REQUEST_TIMEOUT, list).await?)
    }

    /// Returns the depot of `prefix`, or else the depots in which a majority of sites has a file with
    /// it. That includes every depot with a numbered file.
    pub async fn list_depots(self: &Arc<Self>, prefix: &PathPrefix) -> Result<BTreeSet<String>> {
        if let Some(depot) = prefix.get_depot() {
            return Ok([depot.into()].into());
        }
        let list = |_| async {
            let view = self.rpc.get_view();
            let mut lists = FuturesUnordered::new();
            for site in view.get_active_sites() {
                lists.push(self.list_site_depots(&view, site, prefix));
            }
            let (mut depots, mut missing_count) = (BTreeSet::new(), lists.len() / 2 + 1);
            while missing_count > 0 {
                let create_failure = || Failure::NoReply("no majority of sites answers".into());
                if let Ok(site_depots) = lists.next().await.ok_or_else(create_failure)? {
                    depots.extend(site_depots);
                    missing_count -= 1;
                }
            }
            Ok(depots)
        };
        Ok(retry_until(Instant::now() + REQUEST_TIMEOUT, list).await?)
    }

    async fn list_site_depots(
        self: &Arc<Self>,
        view: &Arc<View>,
        site: &Site,
        prefix: &PathPrefix,
    ) -> Outcome<BTreeSet<String>> {
        let (limit, includes_deleted) = (PAGE_ENTRY_COUNT_DEFAULT, true);
        let request = ListRequest { prefix: prefix.clone(), cursor: None, limit, includes_deleted };
        let filter = ListQuery { directory_depth: Some(1), ..ListQuery::default() };
        let (mut depots, mut cursor) = (BTreeSet::new(), None);
        loop {
            let page = self.list_page(view, site, &request, &filter, cursor.as_ref()).await?;
            depots.extend(page.files.iter().map(|file| file.get_path().get_depot().to_owned()));
            let Some(text) = page.next_cursor else { return Ok(depots) };
            cursor = Some(self.decode_cursor(("listing", prefix.as_str()), &text)?);
        }
    }

    /// Yields the files with `prefix`, deleted or not, on each replica of its depot, ready or not, at every site that
    /// is not marked lost. It needs no quorum, so each list may lack acknowledged saves.
    pub fn list_replica_files(
        self: &Arc<Self>,
        prefix: &PathPrefix,
    ) -> impl Stream<Item = Result<Vec<FileHeads>>> {
        let view = self.rpc.get_view();
        let partition = view.layout.get_partition(prefix.get_depot().unwrap_or_default());
        let replicas = view.get_source_sites().flat_map(|site| view.get_replicas(site, partition));
        let list =
            |peer| async move { Ok(self.list_replica(&peer, partition, (prefix, None)).await?.0) };
        replicas.map(list).collect::<FuturesUnordered<_>>()
    }

    /// Returns the files with `prefix` on `peer`, and the state in which that replica listed them.
    /// For `token_user`, see `ListFirstFiles`.
    pub(super) async fn list_replica(
        self: &Arc<Self>,
        peer: &Arc<Peer>,
        partition: Partition,
        (prefix, token_user): (&PathPrefix, Option<&str>),
    ) -> Outcome<(Vec<FileHeads>, Snapshot)> {
        let view = self.rpc.get_view();
        let create_query = |after| ListQuery {
            prefix: prefix.clone(),
            after,
            limit: PAGE_ENTRY_COUNT_MAX,
            includes_deleted: true,
            ..ListQuery::default()
        };
        let request = ListFirstFiles {
            partition,
            query: create_query(None),
            token_user: token_user.map(Into::into),
        };
        let (snapshot, mut page) = self.rpc.call_peer(&view, peer, request).await?;
        let mut files = Vec::new();
        loop {
            self.restore_heads(&mut page.files, &page.omitted).await?;
            files.extend(page.files);
            if !page.has_more {
                return Ok((files, snapshot));
            }
            report_progress();
            let query = create_query(files.last().map(|file| get_folded_path(file).to_owned()));
            let positions = BTreeMap::from([(partition, snapshot.position)]);
            page = self.rpc.call_peer(&view, peer, ListFiles { query, positions }).await?;
        }
    }

    async fn list_page(
        self: &Arc<Self>,
        view: &Arc<View>,
        site: &Site,
        request: &ListRequest,
        filter: &ListQuery,
        cursor: Option<&ListCursor>,
    ) -> Outcome<ListPage> {
        let only_partition =
            request.prefix.get_depot().map(|depot| view.layout.get_partition(depot));
        let mut partitions =
            only_partition.map_or_else(|| view.get_all_partitions(), |index| vec![index]);
        partitions.retain(|index| cursor.is_none_or(|cursor| !cursor.pins.contains_key(index)));
        let mut pins = self.pin_partitions(view, site, &partitions, None).await?;
        pins.extend(cursor.into_iter().flat_map(|cursor| cursor.pins.clone()));

        let query = ListQuery {
            prefix: request.prefix.clone(),
            after: cursor.map(|cursor| cursor.after.clone()),
            is_after_skipped: cursor.is_some_and(|cursor| cursor.is_after_skipped),
            limit: request.limit.max(1),
            includes_deleted: request.includes_deleted,
            ..filter.clone()
        };
        let mut groups = BTreeMap::<&Name, BTreeMap<Partition, LogPosition>>::new();
        for (&partition, pin) in &pins {
            groups.entry(&pin.node).or_default().insert(partition, pin.position);
        }
        let mut calls = Vec::new();
        for (name, positions) in groups {
            let request = ListFiles { query: query.clone(), positions };
            let is_in_cursor =
                cursor.is_some_and(|cursor| cursor.pins.values().any(|pin| pin.node == *name));
            calls.push(async move {
                let outcome = self.call_pinned(view, name, request).await;
                outcome.map_err(|failure| {
                    if is_in_cursor { Failure::from(create_expiry_error()) } else { failure }
                })
            });
        }
        let mut page = merge_pages(try_join_all(calls).await?, query.limit);
        self.restore_heads(&mut page.files, &page.omitted).await?;

        let feed_cursor =
            only_partition.map(|index| self.create_feed_cursor(&request.prefix, &pins[&index]));
        let next_cursor = page.get_end().map(|after| {
            let depots = [after.split_once('/').map_or("", |(depot, _)| depot), ""];
            let kept_partitions = depots.map(|depot| view.layout.get_partition(depot));
            pins.retain(|partition, _| kept_partitions.contains(partition));
            let cursor = ListCursor {
                after: after.into(),
                is_after_skipped: page.skipped_end.is_some(),
                pins,
            };
            self.encode_cursor(("listing", request.prefix.as_str()), &cursor)
        });
        Ok(ListPage { files: page.files, next_cursor, feed_cursor })
    }
}
