//! Token deltas that the client makes, from copies of the compressed files that it has saved.
//!
//! An edit of a compressed file shares few blocks with its base, so a signature saves little. With
//! the base itself, the upload is as short as what the nodes store. See `journal/token-clients.md`.
//! A copy is only a hint: if it is damaged, the node refuses the delta and the raw file is sent.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use deltastore_delta::{
    EncodeOptions, FileSource, ReadAt, has_compressed_streams, try_token_delta,
};
use deltastore_model::ContentHash;
use parking_lot::Mutex;

use super::{Transfer, copy_raw};
use crate::Client;
use crate::client::run_blocking;
use crate::source::Source;

const DIRECTORY_NAME: &str = "bases";
const FILE_BYTES_MAX: u64 = 256 << 20;
/// The oldest copies are removed beyond this total.
const TOTAL_BYTES_MAX: u64 = 1 << 30;

/// One input at a time bounds the memory, and each uses all cores.
static ENCODING_LOCK: Mutex<()> = Mutex::new(());

pub(super) struct TokenDelta {
    pub base_hash: ContentHash,
    pub target_hash: ContentHash,
    pub bytes: Vec<u8>,
}

impl Client {
    fn get_copy_directory(&self, transfer: &Transfer) -> Option<PathBuf> {
        let directory = self.cache_directory.as_ref()?.join(DIRECTORY_NAME);
        (transfer.source.get_size() <= FILE_BYTES_MAX).then_some(directory)
    }

    /// Returns the token delta from the copy of the base, if there is one and the delta is worth
    /// storing. If the input changes meanwhile, the node refuses the delta for its hash.
    pub(super) async fn prepare_token_delta(&self, transfer: &Transfer) -> Option<TokenDelta> {
        let (base_hash, source) = (transfer.base.as_ref()?.content.hash, transfer.source.clone());
        let base_path = self.get_copy_directory(transfer)?.join(base_hash.to_string());
        let target_hash = source.get_expected_hash()?;
        let encode = move || {
            let base = FileSource::new(File::open(base_path)?)?;
            encode_if_shorter(Arc::new(base), source.open_unguarded()?)
        };
        // The upload reads the input again, and reports an error that concerns it.
        let bytes = run_blocking(encode).await.ok()??;
        Some(TokenDelta { base_hash, target_hash, bytes })
    }

    /// If the input is compressed, keeps a copy of it in place of that of its base.
    pub(super) async fn replace_base_copy(&self, transfer: &Transfer) {
        let Some(directory) = self.get_copy_directory(transfer) else { return };
        let base_hash = transfer.base.as_ref().map(|base| base.content.hash);
        let source = transfer.source.clone();
        let replace = move || {
            if let Some(hash) = base_hash {
                let _ = fs::remove_file(directory.join(hash.to_string()));
            }
            if has_compressed_streams(&source.open_unguarded()?)? {
                write_copy(&directory, &source)?;
                remove_oldest_copies(&directory, TOTAL_BYTES_MAX)?;
            }
            io::Result::Ok(())
        };
        // A failure only makes the next upload of this file longer.
        let _ = run_blocking(replace).await;
    }
}

fn encode_if_shorter(
    base: Arc<dyn ReadAt>,
    target: Arc<dyn ReadAt>,
) -> io::Result<Option<Vec<u8>>> {
    let _guard = ENCODING_LOCK.lock();
    let (options, mut delta) = (EncodeOptions::default(), Vec::new());
    Ok(try_token_delta(&base, &target, None, &options, &mut delta)?.then_some(delta))
}

fn write_copy(directory: &Path, source: &Source) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    let hash = source.read_guarded(|input| Ok(copy_raw(input, &mut file)?.into()));
    Ok(file.persist(directory.join(hash.map_err(io::Error::other)?.to_string())).map(drop)?)
}

pub fn remove_oldest_copies(directory: &Path, total_bytes_max: u64) -> io::Result<()> {
    let mut copies = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let metadata = path.metadata()?;
        copies.push((metadata.modified()?, metadata.len(), path));
    }
    copies.sort();
    let mut total_bytes = 0;
    for (_, size, path) in copies.into_iter().rev() {
        total_bytes += size;
        if total_bytes > total_bytes_max {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn the_newest_copies_stay() {
        let directory = tempfile::tempdir().unwrap();
        for time_s in [2, 1, 3] {
            let file = File::create(directory.path().join(time_s.to_string())).unwrap();
            file.set_len(10).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(time_s)).unwrap();
        }
        remove_oldest_copies(directory.path(), 25).unwrap();
        assert_eq!(
            ["1", "2", "3"].map(|name| directory.path().join(name).exists()),
            [false, true, true]
        );
    }
}
