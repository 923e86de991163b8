//! Build machines that follow the numbered changes of all generators and fetch each new version.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use deltastore_client::{ChangesQuery, VersionReference};
use deltastore_model::api::{TreeVersion, header};
use deltastore_model::{Content, ContentHash};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::time::Instant;

use super::context::{Actor, Context, Volume, create_wrong_answer};
use super::lineage::Lineage;
use super::recording::apply_encoding;
use crate::cluster::{Failure, PreparedRequest, encode_path};
use crate::load::OperationKind;

const RETRY_DELAY: Duration = Duration::from_millis(200);
const FETCH_CONCURRENCY: usize = 8;
const READ: (Actor, OperationKind) = (Actor::Replay, OperationKind::Read);

/// A version that the farm fetches.
#[derive(Clone)]
struct Fetch {
    version: TreeVersion,
    lineage: Lineage,
    /// The indexes in the history with this version's hash.
    indexes: Vec<usize>,
}

impl Fetch {
    fn get_volume(&self) -> Volume {
        let index = if self.version.parents.is_empty() { 0 } else { self.indexes[0] };
        let encoded_bytes = self.lineage.history.versions[index].encoded_bytes;
        Volume { size: self.version.size, encoded_bytes, has_new_file: index == 0, file_count: 1 }
    }
}

/// Distinct downloaded deltas, by the hash of their bytes and by the first index of their target.
type Deltas = BTreeMap<(ContentHash, usize), (Fetch, Bytes)>;

pub struct Farm {
    context: Arc<Context>,
    /// The mean number of times that an edit, and a new file, is fetched.
    fetch_counts: (f64, f64),
    /// By the index of the history. They are applied after the load, which they would disturb.
    unchecked_deltas: Mutex<BTreeMap<usize, Deltas>>,
    edits: Mutex<Vec<Fetch>>,
}

impl Farm {
    pub fn new(context: Arc<Context>, fetch_counts: (f64, f64)) -> Self {
        Self { context, fetch_counts, unchecked_deltas: Mutex::default(), edits: Mutex::default() }
    }

    /// Follows the changes above the number `after`, until the future is dropped.
    pub async fn follow_changes(self: Arc<Self>, after: u64) {
        let prefix = self.context.run_prefix.clone();
        let mut query = ChangesQuery { prefix, after: Some(after), ..ChangesQuery::default() };
        let mut builds = tokio::task::JoinSet::new();
        loop {
            let Ok(changes) = self.context.client.wait_for_changes(&mut query).await else {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            };
            while builds.try_join_next().is_some() {}
            for change in changes {
                let farm = self.clone();
                builds.spawn(async move {
                    if let Err(failure) = farm.fetch_change(change.number).await {
                        farm.context.record_failure(READ.0, OperationKind::List, failure).await;
                    }
                });
            }
        }
    }

    async fn fetch_change(&self, number: u64) -> Result<(), Failure> {
        let (context, mut fetches) = (&self.context, Vec::new());
        for version in context.client.get_change(&context.run_prefix, number).await?.versions {
            let Some(hash) = version.hash.filter(|_| version.copied_from.is_none()) else {
                continue;
            };
            let unexpected = || create_wrong_answer(format!("nobody saved version={version:?}"));
            let lineage =
                context.histories.parse_name(version.path.as_str()).ok_or_else(unexpected)?;
            let indexes = Vec::from_iter(lineage.find_versions(hash));
            indexes.first().ok_or_else(unexpected)?;
            let (is_edit, fetch) =
                (!version.parents.is_empty(), Fetch { version, lineage, indexes });
            let mean_count = if is_edit { self.fetch_counts.0 } else { self.fetch_counts.1 };
            self.edits.lock().extend(is_edit.then(|| fetch.clone()));
            fetches.extend(std::iter::repeat_n(fetch, (mean_count + fastrand::f64()) as usize));
        }
        let measure_fetch = |fetch: Fetch| async move {
            let download = self.download_version(&fetch);
            // `measure` has recorded a failure.
            let _ = context.measure(READ, Instant::now(), fetch.get_volume(), download).await;
        };
        stream::iter(fetches).for_each_concurrent(FETCH_CONCURRENCY, measure_fetch).await;
        Ok(())
    }

    async fn download_version(&self, fetch: &Fetch) -> Result<(), Failure> {
        let TreeVersion { id, path, size, storage_key, .. } = fetch.version.clone();
        let Some(base) = fetch.version.parents.first() else {
            let content = Content { hash: fetch.lineage.compute_hash(fetch.indexes[0]), size };
            let version = VersionReference { path, id, content, storage_key };
            return Ok(Box::pin(self.context.client.read_bytes(&version)).await.map(drop)?);
        };
        let path = encode_path(path.as_str());
        let request = PreparedRequest {
            method: hyper::Method::GET,
            path_and_query: format!("/v1/delta/{path}?version={id}&base={base}"),
            headers: vec![(header::ACCEPT, header::TOKEN_DELTA.into())],
            body: Bytes::new(),
            storage_key,
            content_bytes: size,
        };
        let delta = self.context.replay_client.send_request(&request).await?;
        let key = (ContentHash::compute(&delta), fetch.indexes[0]);
        let mut deltas = self.unchecked_deltas.lock();
        let deltas = deltas.entry(fetch.lineage.history_index).or_default();
        deltas.entry(key).or_insert_with(|| (fetch.clone(), delta));
        Ok(())
    }

    /// Lets `workspace_count` clients fetch the same last `file_count` edits at once.
    pub async fn sync_together(&self, workspace_count: usize, file_count: usize) {
        let fetches = &Vec::from_iter(self.edits.lock().iter().rev().take(file_count).cloned());
        let (volume, start_time) = (fetches.iter().map(Fetch::get_volume).sum(), Instant::now());
        let sync_workspace = |_| {
            let downloads =
                Vec::from_iter(fetches.iter().map(|fetch| self.download_version(fetch)));
            let downloads = stream::iter(downloads).buffer_unordered(FETCH_CONCURRENCY);
            let kind = (Actor::Replay, OperationKind::Morning);
            self.context.measure(kind, start_time, volume, downloads.try_collect::<()>())
        };
        futures::future::join_all((0..workspace_count).map(sync_workspace)).await;
    }

    /// Applies each distinct delta to its base, and returns their number.
    pub fn check_deltas(&self) -> Result<usize> {
        let deltas = std::mem::take(&mut *self.unchecked_deltas.lock());
        deltas.par_iter().try_for_each(|(_, deltas)| check_history_deltas(deltas))?;
        Ok(deltas.values().map(BTreeMap::len).sum())
    }
}

fn check_history_deltas(deltas: &Deltas) -> Result<()> {
    let mut unchecked = Vec::from_iter(deltas.values());
    let history = unchecked[0].0.lineage.history.clone();
    let mut base = Arc::new(history.create_first_content(0));
    for (index, version) in history.versions.iter().enumerate().skip(1) {
        unchecked.retain(|(fetch, delta)| {
            let rebuilds_target = || {
                let salt = history.create_salt(fetch.lineage.salt_seed);
                let salted_base = [&base[..base.len() - salt.len()], &salt].concat();
                let target = apply_encoding(delta, Arc::new(salted_base));
                target.is_ok_and(|target| Some(ContentHash::compute(&target)) == fetch.version.hash)
            };
            !(fetch.indexes.contains(&index) && (*delta == version.delta || rebuilds_target()))
        });
        if unchecked.is_empty() {
            break;
        }
        base = Arc::new(apply_encoding(&version.delta, base)?);
    }
    let versions = Vec::from_iter(unchecked.iter().map(|(fetch, _)| &fetch.version));
    ensure!(versions.is_empty(), "the deltas of versions={versions:?} do not rebuild them");
    Ok(())
}
