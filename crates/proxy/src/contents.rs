//! The contents of authorized versions: from memory, from the disk, or fetched once from the site.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_cache::{ContentCache, VerifiedFile};
use deltastore_client::{Client, Result, VersionReference};
use deltastore_model::api::{CHUNK_BYTES, get_chunk_range};
use deltastore_model::{Content, ContentHash, ErrorCode, FilePath, VersionId};
use deltastore_system::run_blocking;
use deltastore_system::{Flights, Leader};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;

use crate::metrics::Metrics;
use crate::records::{Record, Records};
use crate::site::{ByteWeighter, Caller};

/// The fetches of large files, and those of small files and batches, that run at a time. Each has 2 to 16 MiB in flight.
const FILE_FETCH_COUNT_MAX: usize = 16;
const BATCH_FETCH_COUNT_MAX: usize = 64;
/// An open file has matched its hash, so its chunks do not hash it again.
const OPEN_FILE_TIMEOUT: Duration = Duration::from_secs(30);
/// The agents of a farm ask for a chunk at about the same time, so it is compressed once.
const CHUNK_CACHE_BYTES: u64 = 512 << 20;
const CHUNK_COUNT_ESTIMATE: usize = 1024;
/// The clients are on the local network.
const COMPRESSION_LEVEL: i32 = 1;
/// About 300 bytes each.
const BASE_COUNT_MAX: usize = 1 << 20;

/// A content whose hash has matched.
#[derive(Clone)]
pub enum Loaded {
    Bytes(Bytes),
    File(Arc<VerifiedFile>),
}

/// A version that the site has allowed the caller, as it has the base that the caller names.
#[derive(Clone)]
pub struct ContentRequest {
    pub version: VersionReference,
    pub base: Option<VersionReference>,
}

impl From<VersionReference> for ContentRequest {
    fn from(version: VersionReference) -> Self {
        Self { version, base: None }
    }
}

struct Load {
    version: VersionReference,
    base: Option<VersionReference>,
    leader: Leader<ContentHash, Result<Loaded>>,
}

pub fn create_reference(path: FilePath, id: VersionId, content: Content) -> VersionReference {
    VersionReference { storage_key: path.compute_storage_key(), path, id, content }
}

pub struct Contents {
    pub cache: ContentCache,
    pub records: Mutex<Records>,
    /// Only the second one fills the cache and takes bases from it.
    batch_client: Client,
    file_client: Client,
    metrics: Arc<Metrics>,
    flights: Flights<ContentHash, Result<Loaded>>,
    /// With the time of their last use.
    open_files: Mutex<HashMap<ContentHash, (Arc<VerifiedFile>, Instant)>>,
    pub compressed_chunks: Cache<(ContentHash, u32), Bytes, ByteWeighter>,
    /// The version that was loaded last, by folded path.
    bases: Cache<String, (VersionId, Content)>,
    batch_permits: Semaphore,
    file_permits: Semaphore,
}

impl Contents {
    pub fn open(
        client: Client,
        directory: &Path,
        budget_bytes: u64,
        metrics: Arc<Metrics>,
    ) -> Self {
        let create_cache = || ContentCache::new(directory, budget_bytes).into_dedicated();
        let (records, bases) = (Records::load(directory), Cache::new(BASE_COUNT_MAX));
        for Record { path, id, content, .. } in records.by_hash.values() {
            bases.insert(path.get_folded().to_owned(), (*id, *content));
        }
        Self {
            cache: create_cache(),
            records: records.into(),
            file_client: client.with_content_cache(create_cache()),
            batch_client: client,
            metrics,
            flights: Flights::default(),
            open_files: Mutex::default(),
            compressed_chunks: Cache::with_weighter(
                CHUNK_COUNT_ESTIMATE,
                CHUNK_CACHE_BYTES,
                ByteWeighter,
            ),
            bases,
            batch_permits: Semaphore::new(BATCH_FETCH_COUNT_MAX),
            file_permits: Semaphore::new(FILE_FETCH_COUNT_MAX),
        }
    }

    pub fn close_idle_files(&self) {
        self.open_files.lock().retain(|_, (_, time)| time.elapsed() < OPEN_FILE_TIMEOUT);
    }

    fn find_open_content(&self, content: Content) -> Option<Loaded> {
        if content.size == 0 {
            return Some(Loaded::Bytes(Bytes::new()));
        }
        let mut open_files = self.open_files.lock();
        let (file, time) = open_files.get_mut(&content.hash)?;
        *time = Instant::now();
        Some(Loaded::File(file.clone()))
    }

    /// Returns the content of each of `requests`. A fetch outlives its request, so the retry of a
    /// client that has timed out joins it.
    pub async fn load_contents(
        self: &Arc<Self>,
        caller: &Caller,
        requests: &[ContentRequest],
    ) -> Vec<Result<Loaded>> {
        let contents = requests.iter().map(|request| request.version.content);
        let mut results = Vec::from_iter(contents.map(|c| self.find_open_content(c).map(Ok)));
        while results.iter().any(Option::is_none) {
            let (mut outcomes, mut small_loads) = (Vec::new(), Vec::new());
            for (index, ContentRequest { version, base }) in requests.iter().enumerate() {
                if results[index].is_some() {
                    continue;
                }
                let (outcome, leader) = self.flights.join_flight(version.content.hash);
                outcomes.push((index, outcome, leader.is_some()));
                let Some(leader) = leader else { continue };
                let load = Load { version: version.clone(), base: base.clone(), leader };
                match version.content.size {
                    ..=CHUNK_BYTES => small_loads.push(load),
                    _ => drop(tokio::spawn(self.clone().load_file(caller.clone(), load))),
                }
            }
            if !small_loads.is_empty() {
                tokio::spawn(self.clone().load_batch(caller.clone(), small_loads));
            }
            for (index, outcome, is_leader) in outcomes {
                results[index] = match outcome.await {
                    Ok(result) if is_leader || result.is_ok() => Some(result),
                    // The site may have refused only the leader's token or version.
                    Ok(Err(error)) if !error.is_transient() => None,
                    // The leader's error may name a path that this caller may not read.
                    _ => Some(Err(ErrorCode::Unavailable
                        .with_message("the proxy could not fetch the content from its site; retry")
                        .into())),
                };
            }
        }
        results.into_iter().flatten().collect()
    }

    /// Records the contents of `loads` once they are in the cache, and wakes their waiters. It blocks.
    fn finish_loads(&self, caller: &Caller, loads: Vec<(Load, Result<Loaded>)>) {
        let (mut records, mut small_contents) = (Vec::new(), Vec::new());
        for (Load { version, .. }, result) in &loads {
            let VersionReference { path, id, content, .. } = version.clone();
            match result {
                Ok(Loaded::Bytes(bytes)) => small_contents.push((content, &bytes[..])),
                Ok(Loaded::File(file)) if content.size > CHUNK_BYTES => {
                    self.open_files.lock().insert(content.hash, (file.clone(), Instant::now()));
                }
                Ok(Loaded::File(_)) => {}
                Err(_) => continue,
            }
            self.bases.insert(path.get_folded().to_owned(), (id, content));
            records.push(Record { path, id, content, purge_digest: caller.purge_digest });
        }
        // This also renews a hit that is close to its eviction.
        self.cache.add_contents(&small_contents);
        self.records.lock().add_records(records);
        loads.into_iter().for_each(|(load, result)| load.leader.publish_result(result));
    }

    /// Returns the caller's base, or else the path's last loaded version, if the cache has its file.
    /// It blocks.
    fn find_base(
        &self,
        version: &VersionReference,
        base: Option<&VersionReference>,
    ) -> Option<VersionReference> {
        let last = self.bases.get(version.path.get_folded());
        let last = last.map(|(id, content)| create_reference(version.path.clone(), id, content));
        let mut bases = base.cloned().into_iter().chain(last);
        let base = bases.find(|base| self.cache.find_file(base.content).is_some())?;
        // The proxy does not know the storage keys. The site ignores a base of another one.
        Some(VersionReference { storage_key: version.storage_key, ..base })
    }

    fn report_fetch(&self, load: &Load, result: &Result<Loaded>) {
        let VersionReference { path, id, content, .. } = &load.version;
        match result {
            Ok(_) => _ = self.metrics.fetched_bytes.inc_by(content.size),
            Err(error) => tracing::warn!(?path, %id, ?error, "cannot fetch a content"),
        }
    }

    async fn load_file(self: Arc<Self>, caller: Caller, load: Load) {
        let (contents, content) = (self.clone(), load.version.content);
        let open_cached = move || {
            contents.find_open_content(content).or_else(|| {
                let entry = contents.cache.find_entries(std::iter::once(content)).pop()??;
                Some(Loaded::File(contents.cache.open_entry(&entry)?.into()))
            })
        };
        let result = match run_blocking(open_cached).await {
            Some(loaded) => Ok(loaded),
            None => {
                let is_small = content.size <= CHUNK_BYTES;
                let permits = if is_small { &self.batch_permits } else { &self.file_permits };
                let _permit = permits.acquire().await;
                let (contents, version, base) =
                    (self.clone(), load.version.clone(), load.base.clone());
                let base = run_blocking(move || contents.find_base(&version, base.as_ref())).await;
                let client = self.file_client.with_authorization_of(&caller.credentials);
                let file = client.open_content(&load.version, base.as_ref()).await;
                let result = file.map(|file| Loaded::File(file.into()));
                self.report_fetch(&load, &result);
                result
            }
        };
        run_blocking(move || self.finish_loads(&caller, vec![(load, result)])).await;
    }

    async fn load_batch(self: Arc<Self>, caller: Caller, loads: Vec<Load>) {
        let (contents, reader) = (self.clone(), caller.clone());
        let read_cached = move || {
            let (cache, mut hits, mut misses) = (&contents.cache, Vec::new(), Vec::new());
            let entries = cache.find_entries(loads.iter().map(|load| load.version.content));
            for (load, entry) in loads.into_iter().zip(entries) {
                match entry.and_then(|entry| cache.read_entry(&entry)) {
                    Some(bytes) => hits.push((load, Ok(Loaded::Bytes(bytes.into())))),
                    None => misses.push(load),
                }
            }
            contents.finish_loads(&reader, hits);
            let find_base = |load: &Load| contents.find_base(&load.version, load.base.as_ref());
            misses.into_iter().partition::<Vec<_>, _>(|load| find_base(load).is_some())
        };
        let (deltas, loads) = run_blocking(read_cached).await;
        for load in deltas {
            tokio::spawn(self.clone().load_file(caller.clone(), load));
        }
        if loads.is_empty() {
            return;
        }
        let permit = self.batch_permits.acquire().await;
        let versions = Vec::from_iter(loads.iter().map(|load| load.version.clone().into()));
        let client = self.batch_client.with_authorization_of(&caller.credentials);
        let results = client.read_contents(&versions).await;
        drop(permit);
        let results = results.into_iter().map(|result| result.map(Loaded::Bytes));
        let loads = Vec::from_iter(loads.into_iter().zip(results));
        loads.iter().for_each(|(load, result)| self.report_fetch(load, result));
        run_blocking(move || self.finish_loads(&caller, loads)).await;
    }

    /// Returns `range` of `content`, which is within it. It blocks.
    pub fn read_range(
        &self,
        content: Content,
        loaded: &Loaded,
        range: Range<u64>,
    ) -> Result<Bytes> {
        let file = match loaded {
            Loaded::Bytes(bytes) => {
                return Ok(bytes.slice(range.start as usize..range.end as usize));
            }
            Loaded::File(file) => file,
        };
        let mut buffer = Vec::new();
        file.read_range(range, &mut buffer).map(Bytes::copy_from_slice).map_err(|error| {
            // The next load checks the file's hash, and replaces it.
            self.open_files.lock().remove(&content.hash);
            let message =
                format!("the proxy's copy of hash={} failed ({error}); retry", content.hash);
            ErrorCode::Unavailable.with_message(message).into()
        })
    }

    /// Returns chunk `index` of `content` as a zstd frame. It blocks.
    pub fn compress_chunk(&self, content: Content, loaded: &Loaded, index: u32) -> Result<Bytes> {
        self.compressed_chunks.get_or_insert_with(&(content.hash, index), || {
            let bytes = self.read_range(content, loaded, get_chunk_range(index, content.size))?;
            Ok(compress_bytes(&bytes))
        })
    }
}

pub fn compress_bytes(bytes: &[u8]) -> Bytes {
    let frame = zstd::bulk::compress(bytes, COMPRESSION_LEVEL).expect("the level is valid");
    // The capacity is that of an incompressible input.
    frame.into_boxed_slice().into()
}
