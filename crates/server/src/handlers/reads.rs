//! Reading many contents, or chunks of them, in one request.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use deltastore_cluster::{Chunk, GATHERED_BYTES_MAX, RequestTimer};
use deltastore_model::api::*;
use deltastore_model::{Content, ContentHash, Error, ErrorCode, Result, Version, VersionId};
use deltastore_scheduler::JobContext;
use deltastore_store::DeltaKinds;
use deltastore_system::Flights;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::StatusCode;
use hyper::header::{ACCEPT_ENCODING, CONTENT_ENCODING, HeaderValue};

use super::batches::{BATCH_JSON_BYTES_MAX, check_batch_size, look_up_versions};
use super::disclosure::Viewer;
use super::downloads::{convert_read_error, get_content, get_delta_kinds, get_format};
use super::proofs::find_targets;
use crate::http::*;
use crate::service::{Call, Service};

/// A group of reads is one task. It ends at either limit.
const GROUP_ENTRY_COUNT_MAX: usize = 32;
const GROUP_BYTES: u64 = 256 << 10;
const CONCURRENT_GROUP_COUNT: usize = 8;
/// A smaller content is rebuilt in less time than its file's log is read.
const LOG_SEARCH_BYTES_MIN: u64 = 256 << 10;
const LOG_SEARCH_VERSION_COUNT: usize = 128;
const VERDICT_COUNT_MAX: usize = 16_384;

/// Whether the log of a version's file has these contents. Otherwise every chunk that a restricted
/// token reads would ask the catalog's replicas for that log.
pub struct ChainVerdicts {
    verdicts: quick_cache::sync::Cache<ChainKey, bool>,
    searches: Flights<ChainKey, Option<bool>>,
}

type ChainKey = (VersionId, Vec<ContentHash>);

impl Default for ChainVerdicts {
    fn default() -> Self {
        Self {
            verdicts: quick_cache::sync::Cache::new(VERDICT_COUNT_MAX),
            searches: Flights::default(),
        }
    }
}

/// The result of one entry, and the parts of its frame's body.
type Payload = (ReadResult, Vec<Bytes>);

/// What the reads of one request share.
struct Reader {
    service: Arc<Service>,
    kinds: DeltaKinds,
    /// Whether the token may read every path.
    is_unrestricted: bool,
}

/// One entry of a batched read.
struct ReadJob {
    index: usize,
    target: Result<(Version, Content)>,
    base: Option<Version>,
    chunk: Option<u32>,
    representation: Option<Representation>,
    lookup_only: bool,
}

impl ReadJob {
    fn new(
        index: usize,
        entry: ReadEntry,
        version: Result<Version>,
        base: Option<Version>,
    ) -> Self {
        let ReadEntry { chunk, representation, lookup_only, .. } = entry;
        let target = version.and_then(|version| match get_content(&version)? {
            content
                if content.size <= BATCH_CONTENT_BYTES_MAX || chunk.is_some() || lookup_only =>
            {
                Ok((version, content))
            }
            content => Err(ErrorCode::TooLarge.with_message(format!(
                "size={} exceeds the limit of {BATCH_CONTENT_BYTES_MAX} in a batch; use /v1/files",
                content.size
            ))),
        });
        let base = base.filter(|base| base.entry.content.is_some());
        Self { index, target, base, chunk, representation, lookup_only }
    }

    /// Returns the version, if this is the first chunk of a short content and has no condition.
    fn find_short_version(&self) -> Option<&Version> {
        let (version, content) = self.target.as_ref().ok()?;
        let is_plain = self.base.is_none() && self.representation.is_none() && !self.lookup_only;
        (is_plain && self.chunk == Some(0) && content.size <= GATHERED_BYTES_MAX).then_some(version)
    }

    fn get_size(&self) -> u64 {
        let target = self.target.as_ref().ok().filter(|_| !self.lookup_only);
        let size = target.map_or(0, |(_, content)| content.size);
        if self.chunk.is_some() { size.min(CHUNK_BYTES) } else { size }
    }
}

impl Reader {
    /// A chain can hold contents of other files: one that this file was copied from, for example.
    /// Those of its own history are readable with it.
    async fn may_disclose(&self, version: &Version, size: u64, chunk: &Chunk) -> bool {
        if self.is_unrestricted || chunk.ancestors.is_empty() {
            return true;
        }
        if size < LOG_SEARCH_BYTES_MIN {
            return false;
        }
        let search = async {
            let log = self.service.node.get_log(
                version.entry.get_target().0,
                None,
                LOG_SEARCH_VERSION_COUNT,
            );
            let versions = log.await?.versions;
            let contents = || versions.iter().filter_map(|version| version.entry.content);
            Ok::<_, Error>(
                chunk.ancestors.iter().all(|&hash| contents().any(|content| content.hash == hash)),
            )
        };
        let key = (version.id, chunk.ancestors.clone());
        let ChainVerdicts { verdicts, searches } = &self.service.chain_verdicts;
        if let Some(verdict) = verdicts.get(&key) {
            return verdict;
        }
        let search = async {
            search.await.inspect(|&verdict| verdicts.insert(key.clone(), verdict)).unwrap_or(false)
        };
        searches.run_or_join(key.clone(), search, |_| true).await
    }

    async fn read_payload(&self, job: &ReadJob) -> Result<Payload> {
        let (version, content) = job.target.as_ref().map_err(Clone::clone)?;
        let (node, base) = (&self.service.node, job.base.as_ref());
        if let Some(index) = job.chunk.filter(|_| !job.lookup_only) {
            let mut chunk =
                node.read_chunk(version, base, job.representation.as_ref(), index).await?;
            if !self.may_disclose(version, content.size, &chunk).await {
                // One encoding discloses only its own content.
                let single = Representation { lengths: vec![0], has_base: base.is_some() };
                chunk = node.read_chunk(version, base, Some(&single), index).await?;
            }
            return Ok((ReadResult::Chunk(chunk.representation), vec![chunk.bytes]));
        }
        let (format, payload) = if job.lookup_only {
            node.check_not_purged(version).await?;
            (BodyFormat::Raw, Vec::new())
        } else if base.is_some() {
            let encoded = node.export_delta(version, base, self.kinds).await?;
            let bytes = encoded.blob.read_bytes(0, encoded.blob.get_length() as usize);
            (get_format(&encoded), vec![bytes.map_err(convert_read_error)?])
        } else {
            let stream = node.read_content(version, 0..content.size).await?;
            (BodyFormat::Raw, stream.parts.try_collect().await?)
        };
        Ok((ReadResult::Content { hash: content.hash, size: content.size, format }, payload))
    }

    /// Like `read_payload` for each of `jobs`, which all have a `find_short_version`.
    async fn read_short_payloads(&self, jobs: &[&ReadJob]) -> Vec<Result<Payload>> {
        let versions = Vec::from_iter(jobs.iter().filter_map(|job| job.find_short_version()));
        let chunks = self.service.node.read_first_chunks(&versions).await;
        let check_chunk = |(index, chunk): (usize, Result<Chunk>)| async move {
            match chunk? {
                chunk if self.is_unrestricted || chunk.ancestors.is_empty() => {
                    Ok((ReadResult::Chunk(chunk.representation), vec![chunk.bytes]))
                }
                _ => Box::pin(self.read_payload(jobs[index])).await,
            }
        };
        join_all(Vec::from_iter(chunks.into_iter().enumerate().map(check_chunk))).await
    }

    /// Returns the frames of `group` in consecutive buffers. A large payload is not copied.
    async fn read_frames(&self, group: ReadGroup) -> Vec<Bytes> {
        let is_short = |job: &&ReadJob| group.jobs.len() > 1 && job.find_short_version().is_some();
        let (short_jobs, other_jobs): (Vec<_>, Vec<_>) = group.jobs.iter().partition(is_short);
        let other_reads = Vec::from_iter(other_jobs.iter().map(|job| self.read_payload(job)));
        let (short_results, other_results) =
            tokio::join!(self.read_short_payloads(&short_jobs), join_all(other_reads));
        let results = short_results.into_iter().chain(other_results);
        let (mut buffers, mut frames) = (Vec::new(), Vec::new());
        for (job, result) in short_jobs.iter().chain(&other_jobs).zip(results) {
            let (result, parts) =
                result.unwrap_or_else(|error| (ReadResult::Failure(error.into()), Vec::new()));
            let header = ReadHeader { index: job.index, result };
            write_frame_header(&mut frames, &header, parts.iter().map(Bytes::len).sum());
            for part in parts {
                match part.len() as u64 {
                    ..GROUP_BYTES => frames.extend_from_slice(&part),
                    _ => buffers.extend([std::mem::take(&mut frames).into(), part]),
                }
            }
        }
        buffers.push(frames.into());
        buffers.retain(|buffer| !buffer.is_empty());
        buffers
    }
}

#[derive(Default)]
struct ReadGroup {
    jobs: Vec<ReadJob>,
    content_bytes: u64,
}

fn group_jobs(jobs: impl Iterator<Item = ReadJob>) -> Vec<ReadGroup> {
    let mut groups: Vec<ReadGroup> = Vec::new();
    for job in jobs {
        if groups.last().is_none_or(|group| {
            group.jobs.len() == GROUP_ENTRY_COUNT_MAX || group.content_bytes >= GROUP_BYTES
        }) {
            groups.push(ReadGroup::default());
        }
        let group = groups.last_mut().expect("a group was pushed");
        group.content_bytes += job.get_size();
        group.jobs.push(job);
    }
    groups
}

pub async fn read_contents(call: &mut Call) -> HandlerResult {
    let ReadRequest { entries } = call.read_json(BATCH_JSON_BYTES_MAX).await?;
    check_batch_size(entries.len())?;
    let mut bases = Vec::new();
    for entry in &entries {
        bases.extend(entry.base.map(|id| (&**entry.base_path.as_ref().unwrap_or(&entry.path), id)));
    }
    let (versions, bases) =
        tokio::join!(find_targets(call, &entries), look_up_versions(call, bases.into_iter()));
    let mut bases = bases.into_iter();
    let jobs = entries.into_iter().zip(versions).enumerate().map(|(index, (entry, version))| {
        // A base is only a hint: without it, the payload is the content.
        let base = entry.base.and_then(|_| bases.next()?.ok());
        ReadJob::new(index, entry, version, base)
    });
    let groups = group_jobs(jobs);
    let context = JobContext::get_current();
    context.raise_size(groups.iter().map(|group| group.content_bytes).sum());
    let group_bytes = groups.iter().map(|group| group.content_bytes).max().unwrap_or(0) as usize;
    // A list of codings is a library's default, and not all of those decode consecutive frames.
    let compresses = call.parts.headers.get(ACCEPT_ENCODING).is_some_and(|value| value == "zstd");
    // A reply is copied to compress it, or to join short payloads.
    let copy_bytes =
        if compresses { group_bytes } else { group_bytes.min(2 * GROUP_BYTES as usize) };
    let concurrent_count = groups.len().min(CONCURRENT_GROUP_COUNT);
    call.permit.reserve_download_memory((group_bytes + copy_bytes) * concurrent_count)?;
    let reader = Arc::new(Reader {
        service: call.service.clone(),
        kinds: get_delta_kinds(call),
        is_unrestricted: Viewer::new(call).is_unrestricted(),
    });
    let timer = RequestTimer::get_current();
    let read_group = move |group: ReadGroup| {
        let (reader, timer) = (reader.clone(), timer.clone());
        run_scoped_task(context.clone().run_async(async move {
            let buffers = timer.run_steps(pin!(reader.read_frames(group))).await;
            let buffers =
                if compresses { vec![compress_frames(&buffers.concat())?] } else { buffers };
            Result::Ok(stream::iter(buffers.into_iter().map(Ok)))
        }))
    };
    let frames = stream::iter(groups).map(read_group).buffer_unordered(CONCURRENT_GROUP_COUNT);
    let body = ResponseBody::from_stream(frames.try_flatten().boxed());
    let mut response = create_response(StatusCode::OK, FRAMES_CONTENT_TYPE, body);
    if compresses {
        response.headers_mut().insert(CONTENT_ENCODING, const { HeaderValue::from_static("zstd") });
    }
    Ok(response)
}

fn compress_frames(frames: &[u8]) -> Result<Bytes> {
    let compress = || zstd::bulk::compress(frames, REPLY_COMPRESSION_LEVEL);
    let compressed = run_inline(frames.len() as u64 > 2 * GROUP_BYTES, compress);
    compressed.map(Bytes::from).map_err(convert_read_error)
}
