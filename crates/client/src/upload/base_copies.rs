//! Token deltas that the client makes, from copies of the compressed files that it has saved.
//!
//! An edit of a compressed file shares few blocks with its base, so a signature saves little. With
//! the base itself, the upload is as short as what the nodes store. See
//! `journal/decisions/token-clients.md`. A copy is only a hint: if it is damaged, the node refuses
//! the delta and the raw file is sent.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use deltastore_delta::{
    EncodeOptions, FileSource, ReadAt, has_compressed_streams, try_token_delta,
};
use deltastore_model::ContentHash;
use deltastore_system::remove_oldest_files;
use tempfile::{NamedTempFile, TempPath};

use super::{Form, Transfer};
use crate::source::Source;
use crate::transport::BodyWriter;
use crate::{Activity, Client};

const DIRECTORY_NAME: &str = "bases";
const FILE_BYTES_MAX: u64 = 256 << 20;
/// The oldest copies are removed beyond this total.
const TOTAL_BYTES_MAX: u64 = 2 << 30;
/// A token delta is sent while it is encoded, up to the file's size divided by this. Those bytes
/// are wasted if the file turns out to be rewritten.
const EARLY_SIZE_DIVISOR: u64 = 16;
/// A file whose plain delta is shorter than its size divided by this is not searched for streams.
const PLAIN_SIZE_DIVISOR: u64 = 128;

pub(super) fn get_copy_path(cache_directory: &Path, hash: ContentHash) -> PathBuf {
    cache_directory.join(DIRECTORY_NAME).join(hash.to_string())
}

pub(super) fn has_copy(cache_directory: &Path, hash: ContentHash) -> bool {
    get_copy_path(cache_directory, hash).exists()
}

impl Client {
    /// Starts to encode a token delta from the copy of the base, if there is one. The delta is
    /// discarded unless it is worth storing. If the input changes meanwhile, the node refuses it.
    ///
    /// The future ends once a compressed input has replaced that copy.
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
        let keeps_copy =
            size <= FILE_BYTES_MAX && (transfer.base.is_some() || transfer.is_only_entry);
        let directory = self.cache_directory.clone().filter(|_| keeps_copy)?;
        let target_hash = source.get_expected_hash()?;
        let base_hash = transfer.base.as_ref().map(|base| base.content.hash);
        let plain = self.find_cached_delta(transfer).map(|(_, delta)| delta);
        if plain.as_ref().is_some_and(|plain| plain.len() as u64 <= size / PLAIN_SIZE_DIVISOR) {
            return None;
        }
        let base_hash = base_hash.filter(|&hash| has_copy(&directory, hash) && plain.is_none());
        let (mut writer, body) = BodyWriter::create((size / EARLY_SIZE_DIVISOR) as usize);
        let is_only_entry = transfer.is_only_entry;
        let task = tokio::task::spawn_blocking(move || {
            let base_path = base_hash.map(|hash| get_copy_path(&directory, hash));
            let target = source.open_unguarded()?;
            let encode = |path: &PathBuf| -> io::Result<bool> {
                let base: Arc<dyn ReadAt> = Arc::new(FileSource::new(File::open(path)?)?);
                Ok(try_token_delta(&base, &target, None, &EncodeOptions::default(), &mut writer)?)
            };
            let is_token_delta = matches!(base_path.as_ref().map(encode), Some(Ok(true)));
            if is_token_delta {
                writer.finish()
            } else {
                drop(writer)
            }
            if is_token_delta && is_only_entry {
                Activity::Encoded.notify_observer();
            }
            let old_copy = base_path.map(TempPath::try_from_path).transpose()?;
            if is_token_delta || has_compressed_streams(&target)? {
                write_copy(&source, old_copy, &get_copy_path(&directory, target_hash))?;
            }
            Ok(())
        });
        Some((base_hash.map(|base_hash| Form::Encoded(base_hash, body)), task))
    }
}

/// Writes over `old_copy`, which spares the kernel freeing and allocating its pages.
fn write_copy(source: &Source, old_copy: Option<TempPath>, path: &Path) -> io::Result<()> {
    let directory = path.parent().expect("a copy is in a directory");
    fs::create_dir_all(directory)?;
    let temporary_path = NamedTempFile::new_in(directory)?.into_temp_path();
    old_copy.map(|old_copy| old_copy.persist(&temporary_path)).transpose()?;
    let mut file = File::options().write(true).open(&temporary_path)?;
    let length = source.copy_unguarded(&mut file)?;
    file.set_len(length)?;
    drop(file);
    temporary_path.persist(path)?;
    remove_oldest_files(directory, TOTAL_BYTES_MAX);
    Ok(())
}
