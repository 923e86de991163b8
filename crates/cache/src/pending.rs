//! A large content that is added while its download is written, so that no copy delays the download.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use deltastore_model::Content;
use deltastore_system::write_all_at;
use parking_lot::Mutex;
use tempfile::TempPath;

use crate::index::{Index, Location};
use crate::{ContentCache, is_packed};

/// The space of a large content. Dropping it removes the temporary file.
pub(crate) struct Reservation {
    pub temporary_path: TempPath,
    path: PathBuf,
    content: Content,
    index: Index,
    location: Location,
}

impl Reservation {
    pub fn publish_file(self) -> io::Result<()> {
        self.temporary_path.persist(self.path)?;
        self.index.put_location(self.content.hash, self.location)
    }
}

pub struct PendingFile {
    /// `None` after a failed write. The kernel serializes the writes to one file, and its waiters spin.
    file: Mutex<Option<File>>,
    reservation: Reservation,
}

impl PendingFile {
    pub fn write_at(&self, bytes: &[u8], offset: u64) {
        self.file.lock().take_if(|file| write_all_at(file, bytes, offset).is_err());
    }

    /// Adds the content, once all its bytes are written.
    pub fn commit_file(self) {
        if self.file.into_inner().map(drop).is_some() {
            let _ = self.reservation.publish_file();
        }
    }
}

/// Returns whether a later copy of the empty file `source` into `directory` may be a reflink.
#[cfg(target_os = "linux")]
fn may_reflink(source: &Path, directory: &Path) -> bool {
    let files = File::open(source).and_then(|file| Ok((file, tempfile::tempfile_in(directory)?)));
    files.is_ok_and(|(source, target)| rustix::fs::ioctl_ficlone(target, source).is_ok())
}

/// APFS has reflinks, and NTFS has none.
#[cfg(not(target_os = "linux"))]
fn may_reflink(_source: &Path, _directory: &Path) -> bool {
    cfg!(target_os = "macos")
}

impl ContentCache {
    /// Returns `None` if `content` is small, has a recent copy, or does not fit.
    pub(crate) fn reserve_file(&self, content: Content) -> io::Result<Option<Reservation>> {
        if is_packed(content) {
            return Ok(None);
        }
        let Some((index, location, _)) = self.admit_contents(&[content])? else { return Ok(None) };
        let path = self.get_path(content, location);
        let create_name = |path: &Path| {
            path.symlink_metadata().map_or(Ok(()), |_| Err(io::ErrorKind::AlreadyExists.into()))
        };
        let directory = path.parent().expect("a content is in a generation");
        let temporary_path =
            tempfile::Builder::new().make_in(directory, create_name)?.into_temp_path();
        Ok(Some(Reservation { temporary_path, path, content, index, location }))
    }

    /// Returns a file for the bytes of `content` that the caller is about to write to the empty file
    /// `output`. With `None`, the caller passes the complete output to `add_files`.
    pub fn start_file(&self, content: Content, output: &Path) -> Option<PendingFile> {
        crate::create_private_directory(&self.directory).ok()?;
        if may_reflink(output, &self.directory) {
            return None;
        }
        let reservation = self.reserve_file(content).ok()??;
        let file = File::create_new(&reservation.temporary_path).ok()?;
        Some(PendingFile { file: Mutex::new(Some(file)), reservation })
    }
}
