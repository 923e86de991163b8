//! A file's heads and log, from a repaired majority of the local replicas.

use std::sync::Arc;

use deltastore_model::{Error, ErrorCode, FilePath, Result, Version, VersionId};
use deltastore_store::{Catalog, LogPosition};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::cursor::{Pin, create_expiry_error};
use super::state::CatalogReader;
use crate::api::{FileHead, LogPage};
use crate::replication::{SHORT_ENTRY_COUNT, VersionKey};
use crate::rpc::{
    Failure, FanOut, Outcome, REQUEST_TIMEOUT, Replies, Request, View, retry_until, run_until,
};

/// Keeps a page of the largest versions within one message.
const LOG_PAGE_COUNT_MAX: usize = 1000;

/// Returns the heads of `path` after applying the changes or the branch that hold `required_ids`.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetHeads {
    path: FilePath,
    required_ids: Vec<VersionId>,
    includes_versions: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Heads {
    /// In ascending order.
    ids: Vec<VersionId>,
    /// Those of `ids`, if they were requested and are few.
    versions: Vec<Version>,
    position: LogPosition,
}

impl Request for GetHeads {
    type Handler = CatalogReader;
    type Reply = Heads;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<Heads> {
        let partition = view.layout.get_partition(self.path.get_depot());
        let start_id = reader.replica.check_ready(view, partition)?;
        reader.run_deferred_repairs(view, partition).await?;
        let Self { path, mut required_ids, includes_versions } = self;
        let read_ids = || reader.catalog.access_store(|catalog| catalog.get_head_ids(&path));
        let mut ids = read_ids()?;
        required_ids.retain(|id| ids.binary_search(id).is_err());
        if !required_ids.is_empty() {
            let keys = required_ids.into_iter().map(|id| VersionKey::new(&path, id)).collect();
            let repair = reader.replicator.ensure_versions(view, partition, keys, None);
            repair.await.map_err(Failure::into_read_failure)?;
            ids = read_ids()?;
        }
        let mut versions = Vec::new();
        if includes_versions && ids.len() <= SHORT_ENTRY_COUNT {
            versions = reader.catalog.access_store(|catalog| catalog.get_heads(&path))?;
            ids = versions.iter().map(|version| version.id).collect();
        }
        let position = reader.catalog.get_position();
        reader.replica.check_start(start_id)?;
        Ok(Heads { ids, versions, position })
    }
}

/// Returns the `FileHead` of each path.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetSingleHeads(Vec<FilePath>);

impl Request for GetSingleHeads {
    type Handler = CatalogReader;
    type Reply = Vec<FileHead>;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<Self::Reply> {
        let mut heads = Vec::new();
        for path in self.0 {
            let request = GetHeads { path, required_ids: Vec::new(), includes_versions: true };
            let Heads { ids, versions, .. } = request.serve(reader, view).await?;
            heads.push(select_single_head(ids.len(), versions));
        }
        Ok(heads)
    }
}

fn select_single_head(head_count: usize, mut versions: Vec<Version>) -> FileHead {
    match (head_count, versions.pop()) {
        (0, _) => FileHead::Absent,
        (1, Some(version)) => FileHead::Single(version),
        _ => FileHead::Multiple,
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetLog {
    path: FilePath,
    position: LogPosition,
    offset: Option<u64>,
    limit: usize,
}

impl Request for GetLog {
    type Handler = CatalogReader;
    type Reply = (Vec<Version>, Option<u64>);

    async fn serve(self, reader: &Arc<CatalogReader>, _: &Arc<View>) -> Outcome<Self::Reply> {
        let Self { path, position, offset, limit } = self;
        let limit = limit.clamp(1, LOG_PAGE_COUNT_MAX);
        let read =
            move |catalog: &Catalog| catalog.get_log(&path, position.sequence, offset, limit);
        reader.read_at_positions(vec![position], false, read).await
    }
}

fn create_unknown_file_error(path: &FilePath) -> Error {
    ErrorCode::NotFound.with_message(format!("this site has no file at path={path:?}"))
}

impl CatalogReader {
    /// Returns every unmerged head of `path`, in order of their ids.
    pub async fn get_heads(self: &Arc<Self>, path: &FilePath) -> Result<Vec<Version>> {
        let (ids, versions) = self.find_heads(path).await?;
        if versions.len() == ids.len() {
            return Ok(versions);
        }
        Box::pin(self.get_known_versions(ids.into_iter().map(|id| (path.clone(), id)).collect()))
            .await
    }

    /// Returns the ids of `get_heads`, and their versions unless there are many.
    pub async fn find_heads(
        self: &Arc<Self>,
        path: &FilePath,
    ) -> Result<(Vec<VersionId>, Vec<Version>)> {
        let read = |_| async { self.read_heads(&self.rpc.get_view(), path, true).await };
        let (heads, _) = retry_until(Instant::now() + REQUEST_TIMEOUT, read).await?;
        Ok((heads.ids, heads.versions))
    }

    /// Like `find_heads` for each of a few `paths`, mostly in one round and from the fastest quorum.
    pub async fn find_single_heads(self: &Arc<Self>, paths: &[FilePath]) -> Result<Vec<FileHead>> {
        let view = &self.rpc.get_view();
        let mut partitions = paths.iter().map(|path| view.layout.get_partition(path.get_depot()));
        let partition = partitions.next().filter(|&first| partitions.all(|other| other == first));
        let find = async {
            let mut replies: Vec<Vec<FileHead>> = Vec::new();
            if let Some(partition) = partition {
                let site = view.get_site();
                let ask = |peer| self.rpc.call_peer(view, &peer, GetSingleHeads(paths.into()));
                let is_quorum = |replies: &Replies<_>| {
                    site.has_quorum(partition, |name| {
                        replies.iter().any(|(peer, _)| peer.name == *name)
                    })
                };
                let gather =
                    self.rpc.gather_replies(view.get_replicas(site, partition), ask, is_quorum);
                replies.extend(gather.await.into_iter().flatten().map(|(_, heads)| heads));
            }
            let replies = &replies;
            let complete_head = async |(index, path): (usize, _)| {
                let mut heads = replies.iter().map(|heads| heads.get(index));
                if let Some(first) = heads.next().flatten()
                    && heads.all(|other| other.is_some_and(|other| first.is_same_state(other)))
                {
                    return Ok(first.clone());
                }
                match self.find_heads(path).await {
                    Err(error) if error.code == ErrorCode::NotFound => Ok(FileHead::Absent),
                    found => found.map(|(ids, versions)| select_single_head(ids.len(), versions)),
                }
            };
            try_join_all(Vec::from_iter(paths.iter().enumerate().map(complete_head))).await
        };
        run_until(Instant::now() + REQUEST_TIMEOUT, find).await
    }

    /// Returns the ids of `get_heads`, which costs far less for each head.
    pub async fn get_head_ids(self: &Arc<Self>, path: &FilePath) -> Result<Vec<VersionId>> {
        let read = |_| async { self.read_heads(&self.rpc.get_view(), path, false).await };
        Ok(retry_until(Instant::now() + REQUEST_TIMEOUT, read).await?.0.ids)
    }

    /// Returns heads that include every acknowledged save and are on a quorum, so a later read sees
    /// their whole changes. The pin is of a replica that has them.
    async fn read_heads(
        self: &Arc<Self>,
        view: &Arc<View>,
        path: &FilePath,
        includes_versions: bool,
    ) -> Outcome<(Heads, Pin)> {
        let target = (view.get_site(), view.layout.get_partition(path.get_depot()));
        let ask_quorum = async |required_ids: Vec<VersionId>| {
            let ask = |peer| {
                let request = GetHeads {
                    path: path.clone(),
                    required_ids: required_ids.clone(),
                    includes_versions,
                };
                self.rpc.call_peer(view, &peer, request)
            };
            self.rpc.gather_quorum(view, target, FanOut::Hedged, ask).await
        };
        let are_equal = |replies: &Replies<Heads>| {
            replies.windows(2).all(|pair| pair[0].1.ids == pair[1].1.ids)
        };
        let read_repaired = async {
            let mut replies = ask_quorum(Vec::new()).await?;
            if !are_equal(&replies) {
                let all_ids = replies.iter().flat_map(|(_, heads)| &heads.ids).copied().collect();
                replies = ask_quorum(all_ids).await?;
                if !are_equal(&replies) {
                    // One replica's answer stands once a quorum has it.
                    ask_quorum(replies[0].1.ids.clone()).await?;
                }
            }
            Ok(replies.swap_remove(0))
        };
        let read_unequal = async |failure: Failure| {
            let pin = self.pin_unequal_replicas(view, target.0, target.1).await.ok_or(failure)?;
            let peer = view.find_peer(&pin.node).ok_or(Failure::Absent)?;
            let request =
                GetHeads { path: path.clone(), required_ids: Vec::new(), includes_versions };
            let heads = self.rpc.call_peer(view, &peer, request).await?;
            if heads.position.session != pin.position.session {
                return Err(Failure::NotReady);
            }
            let pin = Pin::new(&pin.node, heads.position);
            match ask_quorum(heads.ids.clone()).await {
                Err(Failure::Storage(_)) if self.defer_repairs(view, target, &pin).await => {}
                outcome => drop(outcome?),
            }
            Ok((peer, heads))
        };
        let (peer, heads) = match read_repaired.await {
            Err(failure @ Failure::Storage(_)) => Box::pin(read_unequal(failure)).await?,
            outcome => outcome?,
        };
        if heads.ids.is_empty() {
            return Err(create_unknown_file_error(path).into());
        }
        let pin = Pin::new(&peer.name, heads.position);
        Ok((heads, pin))
    }

    /// Returns up to `limit` versions of `path`, children before parents.
    pub async fn get_log(
        self: &Arc<Self>,
        path: &FilePath,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<LogPage> {
        let scope = ("log", path.get_folded());
        let read_page = async |pin: Pin, offset: Option<u64>| {
            let request = GetLog { path: path.clone(), position: pin.position, offset, limit };
            let (versions, next) =
                self.call_pinned(&self.rpc.get_view(), &pin.node, request).await?;
            let next_cursor = next.map(|offset| self.encode_cursor(scope, &(pin, offset)));
            Outcome::Ok(LogPage { versions, next_cursor })
        };
        if let Some(text) = cursor {
            let (pin, offset) = self.decode_cursor(scope, text)?;
            return read_page(pin, Some(offset)).await.map_err(|_| create_expiry_error());
        }
        let read = |_| async {
            read_page(self.read_heads(&self.rpc.get_view(), path, false).await?.1, None).await
        };
        Ok(retry_until(Instant::now() + REQUEST_TIMEOUT, read).await?)
    }
}
