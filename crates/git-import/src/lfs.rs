//! Checking what Git LFS checks out. It checks only the size of an object that it has locally.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use sha2::{Digest, Sha256};

/// Git LFS looks for a pointer in this many bytes of a blob.
pub(super) const POINTER_BYTES_MAX: u64 = 1024;

/// Returns the SHA-256 hash of the working file, if `blob` starts like a pointer. It is that of the
/// first extension, or else of the object.
fn find_expected_hash(blob: &[u8]) -> Option<String> {
    let text = String::from_utf8_lossy(blob);
    let lines = text.trim_start_matches('\u{feff}').trim().lines().map(str::trim);
    // Git LFS also accepts the lines of extensions before the version.
    let first_line = lines.clone().find(|line| !line.is_empty() && !line.starts_with("ext-"))?;
    let lines = lines.filter_map(|line| line.split_once(" sha256:"));
    let hashes = lines.filter(|(key, _)| *key == "oid" || key.starts_with("ext-"));
    let (_, hash) = hashes.min().filter(|_| first_line.starts_with("version http"))?;
    Some(hash.into())
}

/// Returns whether git left a pointer in `file`.
pub(super) fn is_pointer(file: &Path) -> io::Result<bool> {
    Ok(fs::metadata(file)?.len() <= POINTER_BYTES_MAX
        && find_expected_hash(&fs::read(file)?).is_some())
}

/// Checks `file`, the checkout of `path`, against the first `POINTER_BYTES_MAX` of its `blob`.
pub(super) fn verify_object(path: &str, blob: &[u8], file: &Path) -> io::Result<()> {
    let Some(expected_hash) = find_expected_hash(blob) else { return Ok(()) };
    let mut hasher = Sha256::new();
    io::copy(&mut File::open(file)?, &mut hasher)?;
    // Git LFS passes a malformed pointer through, and the import reports that.
    let is_unresolved = || -> io::Result<_> {
        Ok(is_pointer(file)? && find_expected_hash(&fs::read(file)?) == find_expected_hash(blob))
    };
    if hex::encode(hasher.finalize()) == expected_hash || is_unresolved()? {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "the Git LFS object of path={path:?} does not match sha256={expected_hash}; \
         delete it from the LFS storage and run `git lfs fetch --all`"
    )))
}
