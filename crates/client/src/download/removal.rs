//! Removing a temporary file without waiting for the kernel to free its pages and blocks.

use std::fs::{self, File};
use std::path::Path;

/// Freeing takes about 0.2 ms for each MiB, and starting a thread 0.1 ms.
const BACKGROUND_BYTES_MIN: u64 = 4 << 20;

/// Removes the name `path`, and ignores any failure. Another thread closes a large file last.
pub fn remove_temporary_file(path: &Path) {
    let Ok(metadata) = path.symlink_metadata() else { return };
    // On Windows, the name of an open file may stay in use.
    let is_deferred = cfg!(unix) && metadata.is_file() && metadata.len() >= BACKGROUND_BYTES_MIN;
    let file = is_deferred.then(|| File::open(path));
    let _ = fs::remove_file(path);
    if let Some(Ok(file)) = file {
        let _ = std::thread::Builder::new().spawn(move || drop(file));
    }
}
