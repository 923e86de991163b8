//! The bytes of files: small ones in memory, and large ones as open files.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltastore_client::{Error, ProvenVersion, Result, VerifiedFile};
use futures::channel::oneshot::Sender;

use crate::listing::File;
use crate::prefetch_credit::PrefetchCredit;
use crate::slots::{Fetch, Slots};
use crate::source::Source;

/// A larger file is read from the disk.
pub const SMALL_FILE_BYTES_MAX: u64 = 1 << 20;
/// The kernel keeps what has been read, so this mostly holds prefetched files.
const MEMORY_BYTES_MAX: u64 = 128 << 20;
/// After this time the site authorizes a prefetched file again, which may have been purged meanwhile.
const PREFETCH_LIFETIME: Duration = Duration::from_secs(5);
/// Added to the size of each file in memory.
const SLOT_OVERHEAD_BYTES: u64 = 512;
/// A file that is closed has its hash checked again at its next read.
pub const OPEN_FILE_COUNT_MAX: u64 = 8192;
/// After this time without a read, a file that is not in the cache gives its disk space back.
pub const UNLINKED_FILE_TIMEOUT: Duration = Duration::from_secs(30);

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Receives the bytes of a read.
pub type Consumer<'a> = &'a mut (dyn FnMut(&[u8]) + Send);

pub struct Contents<S> {
    source: Arc<S>,
    small_files: Slots<Bytes>,
    large_files: Slots<Arc<VerifiedFile>>,
    /// Rises with each directory that was fetched ahead of a scan, and falls when a scan reaches one.
    pub misprediction_count: AtomicIsize,
    pub prefetch_credit: PrefetchCredit,
}

impl<S: Source> Contents<S> {
    pub fn new(source: Arc<S>, open_file_count_max: u64) -> Self {
        Self {
            source,
            small_files: Slots::new(MEMORY_BYTES_MAX, PREFETCH_LIFETIME),
            large_files: Slots::new(open_file_count_max, Duration::MAX),
            misprediction_count: AtomicIsize::new(0),
            prefetch_credit: PrefetchCredit::default(),
        }
    }

    fn claim_small(
        &self,
        number: u64,
        file: &File,
    ) -> (Fetch<Bytes>, Option<Sender<Result<Bytes>>>) {
        self.small_files.claim_slot(number, file.version.content.size + SLOT_OVERHEAD_BYTES)
    }

    fn start_batch(&self, batch: Vec<(ProvenVersion, Sender<Result<Bytes>>)>) {
        let (source, (versions, senders)): (_, (Vec<_>, Vec<_>)) =
            (self.source.clone(), batch.into_iter().unzip());
        tokio::spawn(async move {
            for (sender, result) in senders.into_iter().zip(source.read_contents(&versions).await) {
                let _ = sender.send(result);
            }
        });
    }

    /// Starts to fetch small `files`, each with its inode number, as one batch.
    pub fn prefetch_files(&self, files: Vec<(u64, &File)>) {
        let claim_file = |(number, file): (u64, &File)| {
            file.is_requested.store(true, Relaxed);
            self.claim_small(number, file).1.map(|sender| (file.to_proven_version(), sender))
        };
        let batch = Vec::from_iter(files.into_iter().filter_map(claim_file));
        if !batch.is_empty() {
            self.start_batch(batch);
        }
    }

    /// The failure of a prefetch may be old, so it causes another fetch.
    async fn fetch_small(&self, number: u64, file: &File) -> Result<Bytes> {
        let mut is_repetition = false;
        loop {
            let (fetch, sender) = self.claim_small(number, file);
            let is_final = sender.is_some() || is_repetition;
            sender
                .into_iter()
                .for_each(|sender| self.start_batch(vec![(file.to_proven_version(), sender)]));
            let result = fetch.wait_for_result().await;
            match result.inspect_err(|_| self.small_files.remove_fetch(number, &fetch)) {
                Err(_) if !is_final => is_repetition = true,
                result => return result,
            }
        }
    }

    /// Returns the open file of a large `file`, and the fetch that gave it.
    pub async fn fetch_large(
        &self,
        number: u64,
        file: &File,
    ) -> Result<(Arc<VerifiedFile>, Fetch<Arc<VerifiedFile>>)> {
        let (fetch, sender) = self.large_files.claim_slot(number, 1);
        if let Some(sender) = sender {
            let (source, version, base) =
                (self.source.clone(), file.version.clone(), file.base.clone());
            tokio::spawn(async move {
                let _ =
                    sender.send(source.open_content(&version, base.as_deref()).await.map(Arc::new));
            });
        }
        let result = fetch.wait_for_result().await;
        Ok((result.inspect_err(|_| self.large_files.remove_fetch(number, &fetch))?, fetch))
    }

    /// Passes the part of `range` that `file` has to `consume`, once its whole hash has matched.
    pub async fn read_range(
        &self,
        number: u64,
        file: &File,
        range: Range<u64>,
        consume: Consumer<'_>,
    ) -> Result<()> {
        let (path, size) = (file.version.path.as_str(), file.version.content.size);
        if size <= SMALL_FILE_BYTES_MAX {
            let bytes = self.fetch_small(number, file).await?;
            consume(&bytes[range.start.min(size) as usize..range.end.min(size) as usize]);
            return Ok(());
        }
        let mut is_repetition = false;
        loop {
            let (opened, fetch) = self.fetch_large(number, file).await?;
            let read = |buffer: &mut _| opened.read_range(range.clone(), buffer).map(&mut *consume);
            let Err(error) = READ_BUFFER.with_borrow_mut(read) else { return Ok(()) };
            self.large_files.remove_fetch(number, &fetch);
            if std::mem::replace(&mut is_repetition, true) {
                return Err(Error::from_io(path.as_ref(), error));
            }
            tracing::warn!("the local copy of path={path:?} is fetched again: {error}");
        }
    }

    pub fn close_unlinked_files(&self) {
        if let Some(time) = Instant::now().checked_sub(UNLINKED_FILE_TIMEOUT) {
            self.large_files.remove_idle(time, |file| file.is_unlinked());
        }
    }
}
