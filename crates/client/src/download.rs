//! Hash-checked reads of many versions into files.
//!
//! A download is the chunks of one representation of its content: a delta against a local file, the
//! stored encodings, or the content itself. First chunks are read in batches, and complete most files.

mod cached;
mod memory;
mod output;
mod partial;
mod recent_owners;
mod removal;
mod served;
mod spool;
mod transfer;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use deltastore_cache::{ContentCache, PACKED_BYTES_MAX};
use deltastore_model::ContentHash;
use deltastore_model::api::{
    self, CHUNK_BYTES, ReadEntry, ReadHeader, ReadRequest, ReadResult, Representation,
    get_chunk_range,
};
use deltastore_scheduler::{JobClass, JobContext};
use futures::future::join_all;
use futures::{StreamExt, stream};
use hyper::Method;

pub use self::removal::remove_temporary_file;
pub use self::served::ProvenVersion;
use self::transfer::{Limits, Transfer};
use crate::batch::{Batch, CONCURRENT_BATCH_COUNT, plan_batches};
use crate::client::run_blocking;
use crate::endpoint::Endpoint;
use crate::routing::Route;
use crate::transport::Request;
use crate::window::Window;
use crate::{Client, Error, Progress, Result, VersionReference};

/// Below this size a delta saves less than its base costs to look up and read.
const DELTA_BYTES_MIN: u64 = 4 << 10;
/// Up to these limits, all downloads are one request to any node. Its hop to their holders takes less
/// time than the handshakes of a new connection.
const SHORT_SET_BYTES_MAX: u64 = 256 << 10;
const SHORT_SET_COUNT_MAX: usize = 32;
/// For that limit, a download with a base counts as its size divided by this.
const DELTA_SIZE_DIVISOR: u64 = 8;
/// Bounds a frame's header and the overhead of the encodings of incompressible content.
const FRAME_OVERHEAD_BYTES: u64 = 128 << 10;

#[derive(Clone, Debug)]
pub struct Download {
    pub version: VersionReference,
    /// A temporary file in a directory that exists. It is created or overwritten. The download of
    /// a large version resumes if it gets the same name again; until it is complete, it keeps its
    /// state in files whose names start with this one.
    pub output: PathBuf,
    pub base: Option<LocalBase>,
}

/// A local file that should hold `version`, of any path with the same storage key. If it does not,
/// the full content is downloaded. One with the content of the download is copied.
#[derive(Clone, Debug)]
pub struct LocalBase {
    pub file: PathBuf,
    pub version: VersionReference,
}

/// Receives the index of a download whose output is complete and checked.
pub type FinishDownload = Arc<dyn Fn(usize) -> Result<()> + Send + Sync>;

/// The request for one chunk of a content of `size`.
#[derive(Clone)]
struct ChunkRead {
    entry: ReadEntry,
    size: u64,
}

impl ChunkRead {
    /// Returns the request for the first chunk of the representation that the node chooses.
    fn new(download: &Download) -> Self {
        let VersionReference { path, id, content, .. } = &download.version;
        let base = download.base.as_ref().filter(|_| content.size >= DELTA_BYTES_MIN);
        let base = base.map(|base| &base.version);
        let base_path = base.map(|base| &base.path).filter(|base_path| *base_path != path);
        let entry = ReadEntry {
            path: path.to_string(),
            id: *id,
            base: base.map(|base| base.id),
            base_path: base_path.map(ToString::to_string),
            chunk: Some(0),
            representation: None,
            lookup_only: false,
            proof: None,
        };
        Self { entry, size: content.size }
    }

    fn get_length_max(&self) -> u64 {
        2 * self.size + FRAME_OVERHEAD_BYTES
    }

    fn parse_chunk(
        &self,
        representation: Representation,
        payload: Bytes,
        arrival_time: Instant,
    ) -> Result<Chunk> {
        let refuse = |problem: String| {
            let ReadEntry { path, id, .. } = &self.entry;
            Error::InvalidReply(format!("a chunk of version={id} of path={path:?} {problem}"))
        };
        let length = representation.get_length(self.size);
        if length > self.get_length_max() {
            return Err(refuse(format!("belongs to length={length}, far more than the content")));
        }
        let range = get_chunk_range(self.entry.chunk.unwrap_or(0), length);
        let expected_length = (range.end - range.start) as usize;
        let bytes = match representation.is_content() {
            true => zstd::bulk::decompress(&payload, expected_length)
                .map_err(|error| refuse(format!("is not valid zstd: {error}")))?
                .into(),
            false => payload,
        };
        if bytes.len() != expected_length {
            return Err(refuse(format!("has {} bytes, expected {expected_length}", bytes.len())));
        }
        Ok(Chunk { representation, bytes, arrival_time })
    }
}

struct Chunk {
    representation: Representation,
    bytes: Bytes,
    /// When its reply began.
    arrival_time: Instant,
}

impl Chunk {
    /// Returns whether a first chunk is the whole representation of a content of `size`.
    fn is_complete(&self, size: u64) -> bool {
        self.representation.get_length(size) == self.bytes.len() as u64
    }
}

fn check_hash(actual: ContentHash, version: &VersionReference) -> Result<()> {
    let VersionReference { id, path, content, .. } = version;
    if actual == content.hash {
        return Ok(());
    }
    Err(Error::InvalidReply(format!(
        "version={id} of path={path:?} arrived with hash={actual}, expected {}",
        content.hash
    )))
}

/// Returns the chunk of each of `reads` from the reply to their batch.
fn parse_reply(
    reads: &[ChunkRead],
    mut body: Bytes,
    arrival_time: Instant,
) -> Result<Vec<Result<Chunk>>> {
    let refuse = |problem: &str| Error::InvalidReply(format!("a batched read {problem}"));
    let mut results: Vec<Option<Result<Chunk>>> = reads.iter().map(|_| None).collect();
    while let Some((header, payload)) =
        api::split_frame::<ReadHeader>(&mut body).map_err(|error| refuse(&error.message))?
    {
        let read = reads.get(header.index).ok_or_else(|| refuse("has an unknown index"))?;
        results[header.index] = Some(match header.result {
            ReadResult::Chunk(representation) => {
                read.parse_chunk(representation, payload, arrival_time)
            }
            ReadResult::Content { .. } => Err(refuse("has a content in place of a chunk")),
            ReadResult::Failure(failure) => Err(failure.into()),
        });
    }
    let get_omission = || Err(refuse("omits a version"));
    Ok(results.into_iter().map(|result| result.unwrap_or_else(get_omission)).collect())
}

fn is_short_set(downloads: &[Download]) -> bool {
    let estimate_bytes = |download: &Download| {
        download.version.content.size / if download.base.is_some() { DELTA_SIZE_DIVISOR } else { 1 }
    };
    downloads.len() <= SHORT_SET_COUNT_MAX
        && downloads.iter().map(estimate_bytes).sum::<u64>() <= SHORT_SET_BYTES_MAX
}

/// What the downloads of one call share.
struct DownloadSet {
    downloads: Vec<Download>,
    cache: Option<Arc<ContentCache>>,
    finish: FinishDownload,
    progress: Progress,
    limits: Limits,
    window: Window,
}

/// A download after its batch.
enum Stage {
    /// Its output is complete and checked. It has the content if the cache packs that.
    Written(Option<Bytes>),
    Failed(Error),
    /// It has more chunks, or enough content to use several threads.
    Started(Chunk),
    /// Its only chunk did not give the content.
    Mismatch(Error),
}

impl DownloadSet {
    /// Adds the complete outputs of `indexes` to the cache, and then hands them to the caller, who
    /// may change them or watch them for reads.
    fn finish_downloads(&self, indexes: &[usize]) -> Vec<(usize, Result<()>)> {
        if let Some(cache) = &self.cache {
            let downloads = indexes.iter().map(|&index| &self.downloads[index]);
            cache.add_files(&Vec::from_iter(downloads.map(|d| (d.version.content, &*d.output))));
        }
        indexes.iter().map(|&index| (index, (self.finish)(index))).collect()
    }

    /// Like `finish_downloads`, for outputs whose contents are in memory.
    fn finish_small_downloads(&self, contents: &[(usize, Bytes)]) -> Vec<(usize, Result<()>)> {
        if let Some(cache) = &self.cache {
            let get_content = |index: usize| self.downloads[index].version.content;
            let contents = contents.iter().map(|(index, bytes)| (get_content(*index), &bytes[..]));
            cache.add_contents(&Vec::from_iter(contents));
        }
        contents.iter().map(|&(index, _)| (index, (self.finish)(index))).collect()
    }

    /// Writes the output of download `index` without a request, if its base has the same content.
    fn copy_equal_base(&self, index: usize) -> Option<()> {
        let download = &self.downloads[index];
        download.base.as_ref().filter(|base| base.version.content == download.version.content)?;
        let base = output::open_base(download).ok()?;
        output::write_content(download, &Representation::default(), base, None).ok()?;
        self.progress.add_bytes(download.version.content.size);
        Some(())
    }

    /// Writes the output of download `index` if it is small.
    fn use_first_chunk(&self, index: usize, chunk: Result<Chunk>) -> Stage {
        let download = &self.downloads[index];
        let size = download.version.content.size;
        match chunk {
            Ok(chunk) if size > CHUNK_BYTES || !chunk.is_complete(size) => Stage::Started(chunk),
            Ok(Chunk { representation, bytes, .. }) => {
                let result = match size <= PACKED_BYTES_MAX {
                    true => output::write_small_content(download, &representation, bytes).map(Some),
                    false => {
                        output::write_content(download, &representation, Arc::new(bytes), None)
                            .map(|()| None)
                    }
                };
                match result {
                    Ok(content) => {
                        self.progress.add_bytes(size);
                        Stage::Written(content)
                    }
                    Err(error @ Error::InvalidReply(_)) => Stage::Mismatch(error),
                    Err(error) => Stage::Failed(error),
                }
            }
            Err(error) => Stage::Failed(error),
        }
    }
}

impl Client {
    /// Writes each version to its `output` and returns one result for each, in order. `finish` runs
    /// on a blocking thread as soon as an output is complete and checked, and its error becomes
    /// that result. Outputs are not synced to disk.
    pub async fn download_files(
        &self,
        downloads: Vec<Download>,
        finish: FinishDownload,
        progress: &Progress,
    ) -> Vec<Result<()>> {
        if downloads.is_empty() {
            return Vec::new();
        }
        let topology = match self.get_topology().await {
            Ok(topology) => topology,
            Err(error) => return vec![Err(error); downloads.len()],
        };
        let describe_item = |index, Download { version, .. }: &Download| {
            (index, version.storage_key, version.content.size)
        };
        let items = downloads.iter().enumerate().map(|(index, item)| describe_item(index, item));
        let total_bytes = items.clone().map(|(_, _, size)| size).sum();
        let is_short = is_short_set(&downloads);
        let batches = match is_short {
            true => vec![Batch {
                storage_key: downloads[0].version.storage_key,
                indexes: (0..downloads.len()).collect(),
                total_bytes,
            }],
            false => plan_batches(&topology, items),
        };
        if !is_short {
            self.record_keys(&topology, batches.iter().map(|batch| batch.storage_key));
        }
        let create_route = if is_short { Route::OpenConnection } else { Route::FirstChunk };
        let (progress, limits) = (progress.clone(), Limits::default());
        let set = Arc::new(DownloadSet {
            downloads,
            cache: self.content_cache.clone(),
            finish,
            progress,
            limits,
            window: Window::default(),
        });
        let context = JobContext::from_class(JobClass::Read);
        context.raise_size(total_bytes);
        let mut results: Vec<_> = stream::iter(batches)
            .map(|Batch { storage_key, indexes, .. }| {
                let route = create_route(storage_key);
                let download = self.clone().download_batch(set.clone(), route, indexes);
                run_task(context.clone().run_async(download))
            })
            .buffer_unordered(CONCURRENT_BATCH_COUNT)
            .concat()
            .await;
        // The cache gives its space to the user's files.
        let lacks_space =
            |(_, result): &(usize, Result<()>)| result.as_ref().is_err_and(Error::is_disk_full);
        if let Some(cache) = set.cache.clone().filter(|_| results.iter().any(lacks_space)) {
            run_blocking(move || cache.evict_all()).await;
            let failures = results.extract_if(.., |item| lacks_space(item));
            let items = Vec::from_iter(
                failures.map(|(index, _)| describe_item(index, &set.downloads[index])),
            );
            for Batch { storage_key, indexes, .. } in plan_batches(&topology, items) {
                results.extend(self.fetch_batch(&set, Route::Content(storage_key), indexes).await);
            }
        }
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    async fn download_batch(
        self,
        set: Arc<DownloadSet>,
        route: Route<'static>,
        indexes: Vec<usize>,
    ) -> Vec<(usize, Result<()>)> {
        let shared_set = set.clone();
        let search_locally = move || {
            let is_copied = |index: &usize| shared_set.copy_equal_base(*index).is_some();
            let (copied, others): (Vec<_>, _) = indexes.into_iter().partition(is_copied);
            (shared_set.finish_downloads(&copied), shared_set.find_cached(others))
        };
        let (mut results, (hits, misses)) = run_blocking(search_locally).await;
        let restore_hits = async {
            let (mut results, failed) = self.restore_cached(&set, route, hits).await;
            results.extend(self.fetch_batch(&set, route, failed).await);
            results
        };
        let (restored, fetched) = tokio::join!(restore_hits, self.fetch_batch(&set, route, misses));
        results.extend(restored.into_iter().chain(fetched));
        results
    }

    /// Downloads `indexes` from the site.
    async fn fetch_batch(
        &self,
        set: &Arc<DownloadSet>,
        route: Route<'_>,
        indexes: Vec<usize>,
    ) -> Vec<(usize, Result<()>)> {
        if indexes.is_empty() {
            return Vec::new();
        }
        let reads =
            Vec::from_iter(indexes.iter().map(|&index| ChunkRead::new(&set.downloads[index])));
        let chunks = self.read_chunks(route, &set.window, &reads).await;
        let shared_set = set.clone();
        let use_chunks = move || {
            let (mut written, mut contents) = (Vec::new(), Vec::new());
            let (mut results, mut started) = (Vec::new(), Vec::new());
            for (index, chunk) in indexes.into_iter().zip(chunks) {
                match shared_set.use_first_chunk(index, chunk) {
                    Stage::Written(None) => written.push(index),
                    Stage::Written(Some(content)) => contents.push((index, content)),
                    Stage::Failed(error) => results.push((index, Err(error))),
                    Stage::Started(chunk) => started.push((index, Ok(chunk))),
                    Stage::Mismatch(error) => started.push((index, Err(error))),
                }
            }
            results.extend(shared_set.finish_small_downloads(&contents));
            results.extend(shared_set.finish_downloads(&written));
            (results, started)
        };
        let (mut results, started) = run_blocking(use_chunks).await;
        let complete_download = async |(index, first_chunk): (usize, Result<Chunk>)| {
            let (transfer, set) = (Transfer::new(self.clone(), set.clone(), index), set.clone());
            match Box::pin(transfer.run_passes(first_chunk)).await {
                Ok(()) => run_blocking(move || set.finish_downloads(&[index]).remove(0)).await,
                Err(error) => (index, Err(error)),
            }
        };
        results.extend(join_all(Vec::from_iter(started.into_iter().map(complete_download))).await);
        results
    }

    /// Returns one result for each of `reads`, from the first node of `route` that has it.
    async fn read_chunks(
        &self,
        route: Route<'_>,
        window: &Window,
        reads: &[ChunkRead],
    ) -> Vec<Result<Chunk>> {
        let sizes = Vec::from_iter(reads.iter().map(|read| read.size.min(CHUNK_BYTES)));
        let read = |endpoint, pending: Vec<usize>| {
            self.send_reads(endpoint, pending.iter().map(|&index| reads[index].clone()).collect())
        };
        self.run_batch(route, window, &sizes, read).await
    }

    async fn send_reads(
        &self,
        endpoint: Arc<Endpoint>,
        reads: Vec<ChunkRead>,
    ) -> Result<Vec<Result<Chunk>>> {
        let body = ReadRequest { entries: reads.iter().map(|read| read.entry.clone()).collect() };
        // The node may first have to fetch, or encode, each whole content.
        let request =
            Request::new(Method::POST, "/v1/read").with_unknown_work().with_json(&body)?;
        let sum_lengths = |get_length: fn(&ChunkRead) -> u64, overhead_bytes: u64| {
            let lengths =
                reads.iter().map(|read| get_length(read).min(CHUNK_BYTES) + overhead_bytes);
            lengths.sum::<u64>() as usize
        };
        // Room for typical frame headers too, so that the buffer is not moved as it fills.
        let mut reply = Vec::with_capacity(sum_lengths(|read| read.size, 256));
        let bytes_max = sum_lengths(ChunkRead::get_length_max, FRAME_OVERHEAD_BYTES);
        let mut response = self.transport.send(&endpoint, &request).await?;
        let arrival_time = Instant::now();
        response.read_body_into(&mut reply, bytes_max).await?;
        parse_reply(&reads, reply.into(), arrival_time)
    }
}

/// Runs `future` as a task, so that several cores copy from the sockets. It is aborted if the caller
/// is dropped.
async fn run_task<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> T {
    deltastore_system::run_scoped_task(JobContext::get_current().run_async(future)).await
}

#[cfg(test)]
mod tests {
    use deltastore_delta::{EncodeOptions, encode_delta, encode_snapshot};
    use deltastore_model::{Content, FilePath, StorageKey};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn edits_of_up_to_two_mebibytes_use_the_open_connection() {
        for (size, has_base, expected) in [
            (1 << 17, false, true),
            (1 << 18, false, false),
            (1 << 20, true, true),
            (1 << 21, true, false),
        ] {
            let version = VersionReference {
                path: FilePath::parse("a/b").unwrap(),
                id: Default::default(),
                content: Content { hash: ContentHash::compute(b""), size },
                storage_key: StorageKey([0; 8]),
            };
            let base =
                has_base.then(|| LocalBase { file: "base".into(), version: version.clone() });
            let download = Download { version, output: "output".into(), base };
            assert_eq!(is_short_set(&[download.clone(), download]), expected, "size={size}");
        }
    }

    #[test]
    fn mutated_replies_never_yield_wrong_content() {
        let (mut rng, directory) = (StdRng::seed_from_u64(1), tempfile::tempdir().unwrap());
        let base: Vec<u8> = (0..600).map(|_| rng.random()).collect();
        let target = [&base[..300], b"edit", &base[300..]].concat();
        let (mut delta, mut snapshot, mut reply) = (Vec::new(), Vec::new(), Vec::new());
        encode_delta(&base, &target, &EncodeOptions::default(), &mut delta).unwrap();
        encode_snapshot(&base, &EncodeOptions::default(), &mut snapshot).unwrap();
        let lengths = vec![delta.len() as u64, snapshot.len() as u64];
        let frames = [
            (lengths[..1].to_vec(), true, delta.clone()),
            (lengths, false, [delta, snapshot].concat()),
            (Vec::new(), false, zstd::bulk::compress(&target, 3).unwrap()),
        ];
        for (index, (lengths, has_base, payload)) in frames.into_iter().enumerate() {
            let result = ReadResult::Chunk(Representation { lengths, has_base });
            api::write_frame(&mut reply, &ReadHeader { index, result }, &payload);
        }
        let describe_content = |bytes: &[u8]| VersionReference {
            path: FilePath::parse("a/b").unwrap(),
            id: Default::default(),
            content: Content { hash: ContentHash::compute(bytes), size: bytes.len() as u64 },
            storage_key: StorageKey([0; 8]),
        };
        let [file, output] = ["base", "output"].map(|name| directory.path().join(name));
        std::fs::write(&file, &base).unwrap();
        let base = Some(LocalBase { file, version: describe_content(&base) });
        let download = Download { version: describe_content(&target), output, base };
        let reads = vec![ChunkRead::new(&download); 3];
        let count_contents = |reply: Vec<u8>| {
            let chunks = parse_reply(&reads, reply.into(), Instant::now())
                .unwrap_or_default()
                .into_iter()
                .flatten();
            let write_content = |chunk: Chunk| {
                let Chunk { representation, bytes, .. } = chunk;
                let content =
                    output::write_small_content(&download, &representation, bytes.clone());
                let result =
                    output::write_content(&download, &representation, Arc::new(bytes), None);
                assert_eq!(content.ok().as_deref(), result.is_ok().then_some(&target[..]));
                result
            };
            let check_output =
                |_: &()| assert_eq!(std::fs::read(&download.output).unwrap(), target);
            chunks.flat_map(write_content).inspect(check_output).count()
        };
        assert_eq!(count_contents(reply.clone()), 3);
        let mut rejected_count = 0;
        for _ in 0..3_000 {
            let mut mutated = reply.clone();
            mutated[rng.random_range(0..reply.len())] ^= rng.random_range(1..=u8::MAX);
            rejected_count += usize::from(count_contents(mutated) < 3);
        }
        assert!(rejected_count > 2_700, "rejected_count={rejected_count}");
    }

    #[test]
    fn task_that_a_shutdown_cancels_causes_no_panic() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let mut task = std::pin::pin!(run_task(std::future::pending::<()>()));
        assert!(runtime.block_on(async { futures::poll!(&mut task) }).is_pending());
        drop(runtime);
        assert_eq!(futures::FutureExt::now_or_never(task), None);
    }
}
