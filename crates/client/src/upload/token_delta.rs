//! Token deltas that the client makes, from the bases in the content cache.
//!
//! An edit of a compressed file shares few blocks with its base, so a signature saves little. With
//! the base itself, the upload is as short as what the nodes store. See
//! `journal/decisions/token-clients.md`. A base is only a hint: if it is damaged, the node refuses
//! the delta and the raw file is sent.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use deltastore_cache::ContentCache;
use deltastore_delta::{
    EncodeOptions, FileSource, ReadAt, has_compressed_streams, try_token_delta,
};
use deltastore_model::Content;
use deltastore_scheduler::Phase;
use futures::future::OptionFuture;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Form, Transfer};
use crate::client::run_blocking;
use crate::source::Source;
use crate::transport::{BodyWriter, RequestBody};
use crate::{Activity, Client};

/// A token delta is sent while it is encoded, up to the file's size divided by this. Those bytes
/// are wasted if the file turns out to be rewritten.
const EARLY_SIZE_DIVISOR: u64 = 16;
/// A file whose plain delta is shorter than its size divided by this is not searched for streams.
const PLAIN_SIZE_DIVISOR: u64 = 128;

/// The files of one save that are encoded or copied at a time.
const COPY_COUNT_MAX: u32 = 16;
/// A save that sends more adds no new file to the cache. Of many new files, few are edited soon.
const NEW_BYTES_MAX: u64 = 512 << 20;
const NEW_FILE_COUNT_MAX: usize = 16;

/// The copies that one save adds to the content cache. They continue while it waits for its commit.
pub(crate) struct BaseCopies {
    includes_new_files: bool,
    permits: Arc<Semaphore>,
}

impl BaseCopies {
    /// `sizes` are those of the uploads whose next edits can be deltas.
    pub fn new(sizes: &[u64]) -> Self {
        let includes_new_files = sizes.len() == 1
            || sizes.len() <= NEW_FILE_COUNT_MAX && sizes.iter().sum::<u64>() <= NEW_BYTES_MAX;
        Self { includes_new_files, permits: Semaphore::new(COPY_COUNT_MAX as _).into() }
    }

    /// Starts to copy `source` to `cache`, if it is a token delta's target or has compressed streams.
    fn spawn_copy(
        cache: Arc<ContentCache>,
        (source, content): (Source, Content),
        is_token_delta: impl Future<Output = bool> + Send + 'static,
        permit: OwnedSemaphorePermit,
    ) {
        tokio::spawn(async move {
            let is_token_delta = is_token_delta.await;
            let keep_copy = move || {
                if is_token_delta || has_compressed_streams(&source.open_unguarded()?)? {
                    let write_copy =
                        |path: &Path| source.copy_unguarded(&mut File::create(path)?).map(drop);
                    cache.add_file(content, write_copy)?;
                }
                io::Result::Ok(())
            };
            // A failure only makes an upload longer, and that reports an error of the input.
            let _ = run_blocking(keep_copy).await;
            drop(permit);
        });
    }

    pub async fn wait_until_ended(&self) {
        let _ = self.permits.acquire_many(COPY_COUNT_MAX).await;
    }
}

/// Returns the unchecked bytes that `cache` has for `content`.
pub(super) fn open_cached_base(cache: &ContentCache, content: Content) -> Option<Arc<dyn ReadAt>> {
    Some(Arc::new(FileSource::new(File::open(cache.find_file(content)?).ok()?).ok()?))
}

/// Starts to encode a token delta. The body is discarded unless it is worth storing. If `target`
/// changes meanwhile, the node refuses it.
pub(super) fn spawn_encoder(
    runtime: &Handle,
    base: Arc<dyn ReadAt>,
    size: u64,
    open_target: impl FnOnce() -> io::Result<Arc<dyn ReadAt>> + Send + 'static,
) -> RequestBody {
    let (mut writer, body) = BodyWriter::create((size / EARLY_SIZE_DIVISOR) as usize);
    runtime.spawn_blocking(move || {
        let _phase = Phase::start("encode", || format!("tokens of size={size}"));
        let options = EncodeOptions::default();
        let encode = |target| try_token_delta(&base, &target, None, &options, &mut writer);
        if let Ok(Ok(true)) = open_target().map(encode) {
            writer.finish()
        }
    });
    body
}

impl Client {
    /// Starts to copy a new file that is sent inline to the content cache, if it is compressed.
    pub(crate) async fn cache_inline_file(&self, source: &Source, copies: &BaseCopies) {
        if let Some(cache) = self.content_cache.clone().filter(|_| copies.includes_new_files)
            && let Some(hash) = source.get_expected_hash()
            && let Ok(permit) = copies.permits.clone().acquire_owned().await
        {
            let input = (source.clone(), Content { hash, size: source.get_size() });
            BaseCopies::spawn_copy(cache, input, std::future::ready(false), permit);
        }
    }

    /// Returns the token delta from the base, if the content cache has that. It is still being encoded.
    ///
    /// A compressed input is then copied to that cache, as the next base.
    pub(super) async fn start_token_delta(
        &self,
        transfer: &Transfer,
        copies: &BaseCopies,
    ) -> Option<Form> {
        let (source, size) = (transfer.source.clone(), transfer.source.get_size());
        let keeps_copy = transfer.base.is_some() || copies.includes_new_files;
        let cache = self.content_cache.clone().filter(|_| keeps_copy)?;
        let content = Content { hash: source.get_expected_hash()?, size };
        let plain = self.find_cached_delta(transfer).map(|(_, delta)| delta);
        if plain.as_ref().is_some_and(|plain| plain.len() as u64 <= size / PLAIN_SIZE_DIVISOR) {
            return None;
        }
        let permit = copies.permits.clone().acquire_owned().await.ok()?;
        let take_or_spawn = |base: Content| {
            let deltas = self.delta_cache.as_ref();
            deltas.and_then(|deltas| deltas.take_token_delta(base.hash, content.hash)).or_else(
                || {
                    let (base, source) = (open_cached_base(&cache, base)?, source.clone());
                    Some(spawn_encoder(&Handle::current(), base, size, move || {
                        source.open_unguarded()
                    }))
                },
            )
        };
        let base = transfer.base.as_ref().filter(|_| plain.is_none()).map(|base| base.content);
        let body = base.and_then(take_or_spawn);
        let form = base.zip(body.clone()).map(|(base, body)| Form::Encoded(base.hash, body));
        let is_only_entry = transfer.is_only_entry;
        let is_token_delta = async move {
            let end = OptionFuture::from(body.as_ref().map(|body| body.wait_for_bytes(false)));
            let is_token_delta = end.await == Some(true);
            if is_token_delta && is_only_entry {
                run_blocking(|| Activity::Encoded.notify_observer()).await;
            }
            is_token_delta
        };
        BaseCopies::spawn_copy(cache, (source, content), is_token_delta, permit);
        form
    }
}
