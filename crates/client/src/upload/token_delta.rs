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

use super::{Form, Transfer};
use crate::transport::BodyWriter;
use crate::{Activity, Client};

/// A token delta is sent while it is encoded, up to the file's size divided by this. Those bytes
/// are wasted if the file turns out to be rewritten.
const EARLY_SIZE_DIVISOR: u64 = 16;
/// A file whose plain delta is shorter than its size divided by this is not searched for streams.
const PLAIN_SIZE_DIVISOR: u64 = 128;

/// Returns the unchecked bytes that `cache` has for `content`.
pub(super) fn open_cached_base(cache: &ContentCache, content: Content) -> Option<Arc<dyn ReadAt>> {
    Some(Arc::new(FileSource::new(File::open(cache.find_file(content)?).ok()?).ok()?))
}

impl Client {
    /// Starts to encode a token delta from the base, if the content cache has it. The delta is
    /// discarded unless it is worth storing. If the input changes meanwhile, the node refuses it.
    ///
    /// The future ends once a compressed input is in that cache, as the next base.
    pub(super) fn start_token_delta(
        &self,
        transfer: &Transfer,
    ) -> (Option<Form>, impl Future<Output = ()> + use<>) {
        let started = self.spawn_encoder(transfer);
        let (delta, task) = started.map_or((None, None), |(delta, task)| (delta, Some(task)));
        // A failure only makes an upload longer, and that reports an error of the input.
        (delta, async { drop(futures::future::OptionFuture::from(task).await) })
    }

    fn spawn_encoder(
        &self,
        transfer: &Transfer,
    ) -> Option<(Option<Form>, tokio::task::JoinHandle<io::Result<()>>)> {
        let (source, size) = (transfer.source.clone(), transfer.source.get_size());
        // Of many new files, few are edited soon.
        let keeps_copy = transfer.base.is_some() || transfer.is_only_entry;
        let cache = self.content_cache.clone().filter(|_| keeps_copy)?;
        let content = Content { hash: source.get_expected_hash()?, size };
        let plain = self.find_cached_delta(transfer).map(|(_, delta)| delta);
        if plain.as_ref().is_some_and(|plain| plain.len() as u64 <= size / PLAIN_SIZE_DIVISOR) {
            return None;
        }
        let open_base = |content: Content| Some((content.hash, open_cached_base(&cache, content)?));
        let base = transfer.base.as_ref().filter(|_| plain.is_none());
        let (base_hash, base) = base.and_then(|base| open_base(base.content)).unzip();
        let (mut writer, body) = BodyWriter::create((size / EARLY_SIZE_DIVISOR) as usize);
        let is_only_entry = transfer.is_only_entry;
        let task = tokio::task::spawn_blocking(move || {
            let (target, options) = (source.open_unguarded()?, EncodeOptions::default());
            let encode = |base| try_token_delta(&base, &target, None, &options, &mut writer);
            let is_token_delta = matches!(base.map(encode), Some(Ok(true)));
            if is_token_delta {
                writer.finish()
            } else {
                drop(writer)
            }
            if is_token_delta && is_only_entry {
                Activity::Encoded.notify_observer();
            }
            if is_token_delta || has_compressed_streams(&target)? {
                let write_copy =
                    |path: &Path| source.copy_unguarded(&mut File::create(path)?).map(drop);
                cache.add_file(content, write_copy)?;
            }
            Ok(())
        });
        Some((base_hash.map(|base_hash| Form::Encoded(base_hash, body)), task))
    }
}
