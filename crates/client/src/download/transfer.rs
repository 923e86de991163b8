//! The download of one version after its first chunk: the other chunks in parallel, and simpler
//! representations if the result has the wrong hash.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use deltastore_delta::{ReadAt, compute_hash};
use deltastore_model::api::{CHUNK_BYTES, Representation};
use deltastore_scheduler::Phase;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::output::{convert_decode_error, write_content};
use super::spool::Spool;
use super::{Chunk, ChunkRead, Download, DownloadSet, check_hash, run_task};
use crate::client::run_blocking;
use crate::routing::Route;
use crate::{Client, Error, Result};

/// The chunks in flight, of all files together.
pub(super) const CONCURRENT_CHUNK_COUNT: usize = 8;
/// Few files at a time get those chunks, so that they end, and are rebuilt, one after another.
const CONCURRENT_SPOOL_COUNT: usize = 2;
/// A rebuild uses every core, except at its start and its end, and has its own caches.
const CONCURRENT_REBUILD_COUNT: usize = 4;
/// A longer representation, or that of a single download, is rebuilt while it arrives. That occupies the
/// thread pool with waiting, which would delay the rebuilds of other files.
const OVERLAP_BYTES_MIN: u64 = 64 << 20;
/// Another node serves a chunk at the cost of a hop, so chunks are spread over the site only once
/// `CONCURRENT_CHUNK_COUNT` of them have waited this long, beyond a round trip, for their reply.
const BUSY_HOLDER_DELAY: Duration = Duration::from_millis(50);
/// How often a download follows its holders to another representation before it asks for the content
/// itself, and how often it then tries that.
const PASS_COUNT_MAX: usize = 3;

pub(super) struct Limits {
    chunks: Semaphore,
    spools: Semaphore,
    rebuilds: Semaphore,
}

impl Default for Limits {
    fn default() -> Self {
        let [chunks, spools, rebuilds] =
            [CONCURRENT_CHUNK_COUNT, CONCURRENT_SPOOL_COUNT, CONCURRENT_REBUILD_COUNT]
                .map(Semaphore::new);
        Self { chunks, spools, rebuilds }
    }
}

/// Why a pass did not complete its download.
enum Interruption {
    /// The node that answers now has this representation.
    Changed(Representation),
    /// The chunks, or the base, did not give the content.
    Mismatch(Error),
    Failed(Error),
}

impl From<Error> for Interruption {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

type PassResult<T> = std::result::Result<T, Interruption>;

/// Ends the waiting reads of a spool, also if its download is dropped.
struct CloseGuard(Arc<Spool>);

impl Drop for CloseGuard {
    fn drop(&mut self) {
        self.0.close();
    }
}

pub(super) struct Transfer {
    client: Client,
    set: Arc<DownloadSet>,
    index: usize,
    reported_bytes: AtomicU64,
    delayed_chunk_count: AtomicUsize,
}

impl Transfer {
    pub fn new(client: Client, set: Arc<DownloadSet>, index: usize) -> Arc<Self> {
        Arc::new(Self {
            client,
            set,
            index,
            reported_bytes: 0.into(),
            delayed_chunk_count: 0.into(),
        })
    }

    fn get_download(&self) -> &Download {
        &self.set.downloads[self.index]
    }

    fn get_size(&self) -> u64 {
        self.get_download().version.content.size
    }

    /// Reports the progress up to `byte_count` of the content, which a later pass does not repeat.
    fn report_progress(&self, byte_count: u64) {
        let reported_bytes = self.reported_bytes.fetch_max(byte_count, Ordering::Relaxed);
        self.set.progress.add_bytes(byte_count.saturating_sub(reported_bytes));
    }

    /// Completes the output. An error as `first_chunk` is the mismatch of an earlier pass.
    pub async fn run_passes(self: Arc<Self>, first_chunk: Result<Chunk>) -> Result<()> {
        let mut read = ChunkRead::new(self.get_download());
        let mut outcome = match first_chunk {
            Ok(chunk) => self.run_pass(&read, chunk).await,
            Err(error) => Err(Interruption::Mismatch(error)),
        };
        let (mut change_count, mut content_pass_count) = (0, 0);
        let result = loop {
            match outcome {
                Ok(()) => break Ok(()),
                // Only a download that can be resumed keeps its files.
                Err(Interruption::Failed(error)) if error.is_transient() => return Err(error),
                Err(Interruption::Failed(error)) => break Err(error),
                Err(Interruption::Mismatch(error)) if content_pass_count == PASS_COUNT_MAX => {
                    break Err(error);
                }
                Err(Interruption::Changed(representation)) if change_count < PASS_COUNT_MAX => {
                    (read.entry.representation, change_count) =
                        (Some(representation), change_count + 1);
                }
                Err(Interruption::Mismatch(_)) if read.entry.base.is_some() => {
                    (read.entry.base, read.entry.representation) = (None, None);
                }
                // A holder checks the stored bytes that it rebuilds, and repairs them.
                Err(Interruption::Mismatch(_)) => {
                    read.entry.representation = Some(Representation::default());
                    content_pass_count += 1;
                }
                Err(Interruption::Changed(_)) if content_pass_count == 0 => {
                    (read.entry.representation, content_pass_count) =
                        (Some(Representation::default()), 1);
                }
                Err(Interruption::Changed(_)) => {
                    break Err(Error::InvalidReply("a node ignores the representation".into()));
                }
            }
            let transfer = self.clone();
            run_blocking(move || Spool::remove_files(transfer.get_download())).await;
            outcome = match self.read_chunk(read.clone(), 0).await {
                Ok(chunk) => self.run_pass(&read, chunk).await,
                Err(error) => Err(error.into()),
            };
        };
        run_blocking(move || {
            Spool::remove_files(self.get_download());
            match result {
                Ok(()) => self.report_progress(self.get_size()),
                Err(_) => drop(std::fs::remove_file(&self.get_download().output)),
            }
            result
        })
        .await
    }

    async fn run_pass(self: &Arc<Self>, read: &ChunkRead, first_chunk: Chunk) -> PassResult<()> {
        let (is_complete, size) = (first_chunk.is_complete(self.get_size()), self.get_size());
        let Chunk { representation, bytes, .. } = first_chunk;
        if is_complete {
            return self.rebuild_content(representation, Arc::new(bytes)).await;
        }
        let permit = self.set.limits.spools.acquire().await;
        let (transfer, mut read) = (self.clone(), read.clone());
        read.entry.representation = Some(representation.clone());
        let spool_representation = representation.clone();
        let open_spool = move || {
            let spool = Spool::open(transfer.get_download(), &spool_representation)?;
            spool.write_chunk(0, &bytes).map(|()| Arc::new(spool))
        };
        let spool = run_blocking(open_spool).await?;
        let overlaps =
            self.set.downloads.len() == 1 || representation.get_length(size) >= OVERLAP_BYTES_MIN;
        let fill = async {
            let _guards = (CloseGuard(spool.clone()), permit);
            self.fill_spool(&read, &spool).await
        };
        let rebuild = || self.rebuild_content(representation.clone(), spool.clone());
        if overlaps {
            // The rebuild must have ended before the next pass writes the output.
            let (filled, rebuilt) = tokio::join!(fill, rebuild());
            filled?;
            if rebuilt.is_ok() || !spool.has_stalled() {
                return rebuilt;
            }
        } else {
            fill.await?;
        }
        rebuild().await
    }

    async fn fill_spool(self: &Arc<Self>, read: &ChunkRead, spool: &Arc<Spool>) -> PassResult<()> {
        let (indexes, chunk_count) =
            (spool.list_missing_chunks(), spool.get_length().div_ceil(CHUNK_BYTES));
        let mut written_count = chunk_count - indexes.len() as u64;
        let copy_chunk = |index| {
            let (transfer, read, spool) = (self.clone(), read.clone(), spool.clone());
            run_task(async move {
                let _permit = transfer.set.limits.chunks.acquire().await;
                let expected = read.entry.representation.clone();
                let chunk = transfer.read_chunk(read, index).await?;
                if Some(&chunk.representation) != expected.as_ref() {
                    return Err(Interruption::Changed(chunk.representation));
                }
                Ok(run_blocking(move || spool.write_chunk(index, &chunk.bytes)).await?)
            })
        };
        let mut copies =
            stream::iter(indexes).map(copy_chunk).buffer_unordered(CONCURRENT_CHUNK_COUNT);
        while copies.try_next().await?.is_some() {
            written_count += 1;
            self.report_progress(self.get_size() / chunk_count * written_count);
        }
        Ok(())
    }

    async fn read_chunk(&self, mut read: ChunkRead, index: u32) -> Result<Chunk> {
        let key = self.get_download().version.storage_key;
        let route = match self.delayed_chunk_count.load(Ordering::Relaxed) {
            ..CONCURRENT_CHUNK_COUNT => Route::Content(key),
            _ => Route::SharedRange(key, index as usize),
        };
        read.entry.chunk = Some(index);
        let start_time = Instant::now();
        let chunk =
            self.client.read_chunks(route, &self.set.window, &[read]).await.swap_remove(0)?;
        if chunk.arrival_time - start_time
            > BUSY_HOLDER_DELAY + self.client.transport.get_round_trip()
        {
            self.delayed_chunk_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(chunk)
    }

    async fn rebuild_content(
        self: &Arc<Self>,
        representation: Representation,
        bytes: Arc<dyn ReadAt>,
    ) -> PassResult<()> {
        let _permit = self.set.limits.rebuilds.acquire().await;
        let _phase = Phase::start("rebuild", || &self.get_download().version.path);
        let transfer = self.clone();
        let rebuild = move || {
            let download = transfer.get_download();
            // A spool of the content itself is the output.
            if representation.is_content() && bytes.get_length() > CHUNK_BYTES {
                let hash = compute_hash(&bytes);
                let hash = hash.map_err(|error| convert_decode_error(error, &download.version))?;
                return check_hash(hash.into(), &download.version);
            }
            write_content(download, &representation, bytes, Some(&transfer.client))
        };
        run_blocking(rebuild).await.map_err(|error| match error {
            Error::InvalidReply(_) => Interruption::Mismatch(error),
            error => Interruption::Failed(error),
        })
    }
}
