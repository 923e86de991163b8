//! Finding versions by id. Records are immutable, so any replica's positive answer is right; a
//! negative one needs a ready quorum of every site.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltastore_model::{
    ContentHash, ErrorCode, FilePath, Partition, Result, Site, SiteState, Version, VersionId,
};
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::state::CatalogReader;
use crate::replication::{SHORT_ENTRY_COUNT, VersionKey};
use crate::rpc::{Failure, Health, Outcome, Peer, REQUEST_TIMEOUT, Request, View, retry_until};

const ID_COUNT_PER_REQUEST: usize = 512;
const REQUEST_CONCURRENCY: usize = 8;

#[derive(Serialize, Deserialize)]
pub(crate) struct FindVersions {
    partition: Partition,
    keys: Vec<VersionKey>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FoundVersions {
    versions: Vec<Version>,
    /// Whether the replica can deny the others.
    is_ready: bool,
}

impl Request for FindVersions {
    type Handler = CatalogReader;
    type Reply = FoundVersions;
    const IS_EPOCH_BOUND: bool = true;

    async fn serve(self, reader: &Arc<CatalogReader>, view: &Arc<View>) -> Outcome<FoundVersions> {
        let Self { partition, keys } = self;
        let start_id = reader.replica.check_ready(view, partition);
        let is_short = keys.len() <= SHORT_ENTRY_COUNT;
        let find = move |reader: &CatalogReader| {
            let (mut versions, mut missing_keys) = reader.find_local_versions(keys)?;
            if start_id.is_err() || missing_keys.is_empty() {
                return Ok((versions, start_id));
            }
            // Another site may have applied such a branch. It leaves this list once it is applied here.
            let destinations = reader.replicator.list_undecided_destinations(partition)?;
            let later_versions;
            (later_versions, missing_keys) = reader.find_local_versions(missing_keys)?;
            versions.extend(later_versions);
            let mut paths =
                missing_keys.iter().filter_map(|key| Some(key.path.as_ref()?.get_folded()));
            let is_undecided =
                paths.any(|path| destinations.iter().any(|other| path.starts_with(other)));
            Outcome::Ok((versions, if is_undecided { Err(Failure::NotReady) } else { start_id }))
        };
        let (versions, start_id) = reader.executor.run_job(reader, is_short, find).await?;
        Ok(FoundVersions {
            versions,
            is_ready: start_id.and_then(|id| reader.replica.check_start(id)).is_ok(),
        })
    }
}

type VersionMap = BTreeMap<VersionId, Version>;

fn select_version(found: Option<Version>, path: &FilePath, id: VersionId) -> Result<Version> {
    found.filter(|version| version.entry.path.get_folded() == path.get_folded()).ok_or_else(|| {
        let message = format!("path={path:?} has no version={id}; see its log for the ids");
        ErrorCode::NotFound.with_message(message)
    })
}

/// Returns the sites that must all lack a version before it is denied. The joining sites may be
/// active already, in an epoch that no other site has heard of. Two of them can then acknowledge a
/// save, and one can mark a single active site lost.
fn list_required_sites(view: &View) -> Vec<&Site> {
    let mut sites = Vec::from_iter(view.get_source_sites());
    let is_joining = |site: &&Site| site.state == SiteState::Joining;
    if sites.iter().copied().filter(is_joining).count() == 1 && view.get_active_sites().count() > 1
    {
        sites.retain(|site| !is_joining(site));
    }
    sites
}

impl CatalogReader {
    /// Returns the versions of `keys` that this node has, and the other keys.
    fn find_local_versions(
        &self,
        keys: Vec<VersionKey>,
    ) -> Outcome<(Vec<Version>, Vec<VersionKey>)> {
        let (mut versions, mut missing_keys) = (Vec::new(), Vec::new());
        for key in keys {
            match self.catalog.check_result(self.catalog.find_version(key.path.as_ref(), key.id))? {
                Some(version) => versions.push(version),
                None => missing_keys.push(key),
            }
        }
        Ok((versions, missing_keys))
    }

    /// Has the replicas of `site` read the record of `version`, which makes them notice damage.
    /// Fails unless a majority of them has the record.
    pub async fn verify_record(
        &self,
        view: &Arc<View>,
        site: &Site,
        version: &Version,
    ) -> Result<()> {
        let partition = view.layout.get_partition(version.entry.path.get_depot());
        let replicas = view.get_replicas(site, partition);
        let mut peers =
            Vec::from_iter(replicas.iter().filter(|peer| peer.get_health() == Health::Healthy));
        // A silent replica would delay each version, so it is asked only if the majority needs it.
        if 2 * peers.len() <= replicas.len() {
            peers = replicas.iter().collect();
        }
        let find = |peer| {
            let keys = vec![VersionKey::new(&version.entry.path, version.id)];
            self.rpc.call_peer(view, peer, FindVersions { partition, keys })
        };
        let replies = futures::future::join_all(peers.into_iter().map(find)).await;
        let count = replies.iter().flatten().filter(|reply| !reply.versions.is_empty()).count();
        if 2 * count > replicas.len() {
            return Ok(());
        }
        Err(ErrorCode::Unavailable.with_message(format!(
            "only {count} of the {} replicas of site={} returned the record; see `cluster status`",
            replicas.len(),
            site.name
        )))
    }

    /// Like `get_current_version`, but the stamp may be one that a retried save has since lowered.
    pub async fn get_version(self: &Arc<Self>, path: &FilePath, id: VersionId) -> Result<Version> {
        match self.version_cache.get_version(id) {
            Some(version) => select_version(Some(version), path, id),
            None => self.get_current_version(path, id).await,
        }
    }

    /// Returns version `id` of `path`. The error is `not_found` only if every site has said so.
    pub async fn get_current_version(
        self: &Arc<Self>,
        path: &FilePath,
        id: VersionId,
    ) -> Result<Version> {
        if let Ok(Some(version)) =
            self.catalog.access_store(|catalog| catalog.find_version(Some(path), id))
        {
            return select_version(Some(version), path, id);
        }
        let partition = self.rpc.get_view().layout.get_partition(path.get_depot());
        let keys = [VersionKey::new(path, id)];
        let (mut found, outcome) = Box::pin(self.find_versions(partition, &keys)).await;
        outcome?;
        let version =
            found.remove(&id).inspect(|version| self.version_cache.insert_version(version.clone()));
        select_version(version, path, id)
    }

    /// Returns the result of `get_version` for each of `requests`.
    pub async fn get_versions(
        self: &Arc<Self>,
        requests: &[(FilePath, VersionId)],
    ) -> Vec<Result<Version>> {
        if let [(path, id)] = requests {
            return vec![self.get_version(path, *id).await];
        }
        let layout = self.rpc.get_view().layout.clone();
        let mut groups = BTreeMap::<Partition, Vec<usize>>::new();
        for (index, (path, _)) in requests.iter().enumerate() {
            groups.entry(layout.get_partition(path.get_depot())).or_default().push(index);
        }
        let mut batches = Vec::new();
        for (&partition, indexes) in &groups {
            batches.push(async move {
                let selected = indexes.iter().map(|&index| &requests[index]);
                let keys = Vec::from_iter(selected.map(|(path, id)| VersionKey::new(path, *id)));
                (indexes, self.find_versions_in_batches(partition, &keys).await)
            });
        }
        let mut results = Vec::with_capacity(requests.len());
        // In series, the timeouts of the partitions would add up.
        let mut batches = FuturesUnordered::from_iter(batches);
        while let Some((indexes, (found, outcome))) = batches.next().await {
            for &index in indexes {
                let (path, id) = &requests[index];
                results.push((
                    index,
                    match (found.get(id), &outcome) {
                        (None, Err(failure)) => Err(failure.clone().into()),
                        (version, _) => select_version(version.cloned(), path, *id),
                    },
                ));
            }
        }
        results.sort_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    /// Like `get_versions`, without a call if the cache has all of a few versions.
    pub async fn get_cached_versions(
        self: &Arc<Self>,
        requests: &[(FilePath, VersionId)],
    ) -> Vec<Result<Version>> {
        let find = |(path, id): &(FilePath, VersionId)| {
            Some(select_version(Some(self.version_cache.get_version(*id)?), path, *id))
        };
        match (requests.len() <= SHORT_ENTRY_COUNT).then(|| requests.iter().map(find).collect()) {
            Some(Some(versions)) => versions,
            _ => self.get_versions(requests).await,
        }
    }

    /// Like `get_versions`, for versions that a replica has just reported.
    pub async fn get_known_versions(
        self: &Arc<Self>,
        requests: Vec<(FilePath, VersionId)>,
    ) -> Result<Vec<Version>> {
        let versions = self.get_versions(&requests).await.into_iter().collect::<Result<_>>();
        versions.map_err(|error| ErrorCode::Unavailable.with_message(error.message))
    }

    /// Returns the content hashes of those of `versions` that a local replica has.
    pub(crate) async fn find_content_hashes(
        self: &Arc<Self>,
        view: &Arc<View>,
        versions: &[(Partition, VersionId)],
    ) -> BTreeMap<VersionId, ContentHash> {
        let mut groups = BTreeMap::<Partition, Vec<VersionKey>>::new();
        for &(partition, id) in versions {
            groups.entry(partition).or_default().push(id.into());
        }
        let mut hashes = BTreeMap::new();
        for (partition, keys) in groups {
            let find = |peer| {
                self.rpc.call_peer(view, &peer, FindVersions { partition, keys: keys.clone() })
            };
            let found =
                self.rpc.try_in_order(view.get_replicas(view.get_site(), partition), find).await;
            let versions = found.into_iter().flat_map(|found| found.versions);
            hashes.extend(
                versions.filter_map(|version| Some((version.id, version.entry.content?.hash))),
            );
        }
        hashes
    }

    /// Like `find_versions`, for any number of `keys`. It starts no batch after one has failed, since
    /// each would take as long to fail.
    pub(crate) async fn find_versions_in_batches(
        self: &Arc<Self>,
        partition: Partition,
        keys: &[VersionKey],
    ) -> (VersionMap, Outcome<()>) {
        let (mut found, mut outcome) = (VersionMap::new(), Ok(()));
        let (mut batches, mut searches) =
            (keys.chunks(ID_COUNT_PER_REQUEST), FuturesUnordered::new());
        loop {
            while outcome.is_ok()
                && searches.len() < REQUEST_CONCURRENCY
                && let Some(batch) = batches.next()
            {
                searches.push(self.find_versions(partition, batch));
            }
            let Some((versions, batch_outcome)) = searches.next().await else {
                return (found, outcome);
            };
            found.extend(versions);
            outcome = outcome.and(batch_outcome);
        }
    }

    /// Returns the versions that were found, and `Ok` if the others certainly do not exist.
    pub(crate) async fn find_versions(
        self: &Arc<Self>,
        partition: Partition,
        keys: &[VersionKey],
    ) -> (VersionMap, Outcome<()>) {
        let found = parking_lot::Mutex::new(VersionMap::new());
        let search = |_| async {
            let view = self.rpc.get_view();
            let ask_replica = |peer: Arc<Peer>| {
                let (view, found) = (&view, &found);
                let mut missing_keys = keys.to_vec();
                missing_keys.retain(|key| !found.lock().contains_key(&key.id));
                async move {
                    let request = FindVersions { partition, keys: missing_keys };
                    let reply = self.rpc.call_peer(view, &peer, request).await?;
                    let mut found = found.lock();
                    found.extend(reply.versions.into_iter().map(|version| (version.id, version)));
                    Ok((keys.iter().all(|key| found.contains_key(&key.id)), reply.is_ready))
                }
            };
            self.search_replicas(&view, partition, ask_replica).await
        };
        let outcome = retry_until(Instant::now() + REQUEST_TIMEOUT, search).await;
        (found.into_inner(), outcome)
    }

    /// Asks replicas, local ones first, until one reports that the search is complete or a ready
    /// quorum of every site has replied. `ask_replica` returns `(is_complete, is_ready)`.
    pub(super) async fn search_replicas<F: Future<Output = Outcome<(bool, bool)>>>(
        self: &Arc<Self>,
        view: &Arc<View>,
        partition: Partition,
        ask_replica: impl Fn(Arc<Peer>) -> F,
    ) -> Outcome<()> {
        let mut local_replicas = view.get_replicas(view.get_site(), partition);
        if !local_replicas[0].is_self {
            let shift = self.executor.generate_random() as usize % local_replicas.len();
            local_replicas.rotate_left(shift);
        }
        // A suspected replica would delay the search at other sites until it is down.
        local_replicas.retain(|peer| peer.get_health() == Health::Healthy);
        let ask_locally = |peer: Arc<Peer>| {
            let reply = ask_replica(peer.clone());
            async move {
                let suspicion = self.rpc.wait_until_unhealthy(&peer, Health::Suspect);
                tokio::select! {
                    biased;
                    reply = reply => if reply?.0 { Ok(()) } else { Err(Failure::Absent) },
                    () = suspicion => Err(Failure::Absent),
                }
            }
        };
        if self.rpc.try_hedged(local_replicas, ask_locally).await.is_ok() {
            return Ok(());
        }
        let required_sites = list_required_sites(view);
        let mut replies = FuturesUnordered::new();
        for peer in view.get_source_sites().flat_map(|site| view.get_replicas(site, partition)) {
            let reply = ask_replica(peer.clone());
            replies.push(async move { (peer, reply.await) });
        }
        let (mut ready_names, mut failure) = (Vec::new(), Failure::NotReady);
        while let Some((peer, reply)) = replies.next().await {
            match reply {
                Ok((true, _)) => return Ok(()),
                Ok((false, true)) => ready_names.push(peer.name.clone()),
                Ok((false, false)) => {}
                Err(next) => failure = next,
            }
            if required_sites
                .iter()
                .all(|site| site.has_quorum(partition, |name| ready_names.contains(name)))
            {
                return Ok(());
            }
        }
        Err(failure)
    }
}
