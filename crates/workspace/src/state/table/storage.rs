//! The files of a table: its log, and beside it `pages-ID`.

use std::fs::File;
use std::io::{Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use crate::working_copy::disk::platform::{Directory, count_hard_links};

const PAGE_FILE_PREFIX: &str = "pages-";

/// The log of a state, and its page files.
pub trait StateFile: Send + Sync {
    /// Names the state in errors.
    fn get_path(&self) -> &Path;
    /// Returns how many bytes of updates the log holds before they move to pages. Each command reads
    /// them all.
    fn get_log_bytes_max(&self) -> usize {
        256 << 10
    }
    fn read_bytes(&self) -> io::Result<Vec<u8>>;
    /// Replaces everything from `offset` on with `bytes`. With `is_synced`, the log is then durable.
    fn write_tail(&self, offset: usize, bytes: &[u8], is_synced: bool) -> io::Result<()>;
    /// Makes the log durable.
    fn sync_log(&self) -> io::Result<()> {
        Ok(())
    }
    /// Replaces all bytes atomically and durably.
    fn replace_bytes(&self, bytes: &[u8]) -> io::Result<()>;

    /// Opens a page file. It stays readable after its removal.
    fn open_pages(&self, id: u64) -> io::Result<Arc<dyn PageFile>>;
    /// Creates an empty page file durably.
    fn create_pages(&self, id: u64) -> io::Result<Arc<dyn PageFile>>;
    /// Removes the page files whose ids `is_obsolete` accepts. One that fails stays.
    fn remove_pages(&self, is_obsolete: &dyn Fn(u64) -> bool);
}

pub trait PageFile: Send + Sync {
    fn get_length(&self) -> io::Result<u64>;
    /// Returns whether the file has a hard link, such as one in a copy of the workspace.
    fn is_shared(&self) -> io::Result<bool>;
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn append_bytes(&self, bytes: &[u8]) -> io::Result<()>;
    fn sync_bytes(&self) -> io::Result<()>;
}

/// A state on a disk, by the path of its log.
pub struct DiskStateFile(pub PathBuf);

impl DiskStateFile {
    fn get_directory(&self) -> &Path {
        self.0.parent().expect("the log is in the state directory")
    }

    fn get_page_path(&self, id: u64) -> PathBuf {
        self.0.with_file_name(format!("{PAGE_FILE_PREFIX}{id}"))
    }
}

impl StateFile for DiskStateFile {
    fn get_path(&self) -> &Path {
        &self.0
    }

    fn read_bytes(&self) -> io::Result<Vec<u8>> {
        fs::read(&self.0)
    }

    fn write_tail(&self, offset: usize, bytes: &[u8], is_synced: bool) -> io::Result<()> {
        let mut file = File::options().write(true).open(&self.0)?;
        if count_hard_links(&file)? > 1 {
            // A copy of the workspace shares the file, and its working files do not change.
            drop(file);
            let mut shared_bytes = fs::read(&self.0)?;
            shared_bytes.truncate(offset);
            return self.replace_bytes(&[&shared_bytes, bytes].concat());
        }
        if file.seek(SeekFrom::End(0))? != offset as u64 {
            // Removes torn frames. An intact one among them must not return after a power loss.
            file.set_len(offset as u64)?;
            file.sync_data()?;
            file.seek(SeekFrom::End(0))?;
        }
        file.write_all(bytes)?;
        if is_synced { file.sync_data() } else { Ok(()) }
    }

    fn sync_log(&self) -> io::Result<()> {
        File::options().write(true).open(&self.0)?.sync_data()
    }

    fn replace_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        let temporary_path = self.0.with_extension("new");
        // A copy of the workspace may share one that an interrupted command left.
        let _ = fs::remove_file(&temporary_path);
        let mut file = File::create(&temporary_path)?;
        file.write_all(bytes)?;
        file.sync_data()?;
        drop(file);
        fs::rename(&temporary_path, &self.0)?;
        Directory::open(self.get_directory())?.sync_entries()
    }

    fn open_pages(&self, id: u64) -> io::Result<Arc<dyn PageFile>> {
        let path = self.get_page_path(id);
        Ok(Arc::new(DiskPageFile { reader: File::open(&path)?, path }))
    }

    fn create_pages(&self, id: u64) -> io::Result<Arc<dyn PageFile>> {
        File::create_new(self.get_page_path(id))?;
        Directory::open(self.get_directory())?.sync_entries()?;
        self.open_pages(id)
    }

    fn remove_pages(&self, is_obsolete: &dyn Fn(u64) -> bool) {
        for entry in fs::read_dir(self.get_directory()).into_iter().flatten().flatten() {
            let name = entry.file_name();
            let id = name.to_str().and_then(|name| name.strip_prefix(PAGE_FILE_PREFIX));
            if id.and_then(|id| id.parse().ok()).is_some_and(is_obsolete) {
                let _ = fs::remove_file(entry.path());
            }
        }
    }
}

/// It is opened for writing only to append, so that a read-only workspace can be read.
struct DiskPageFile {
    path: PathBuf,
    reader: File,
}

impl PageFile for DiskPageFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.reader.metadata()?.len())
    }

    fn is_shared(&self) -> io::Result<bool> {
        Ok(count_hard_links(&self.reader)? > 1)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        deltastore_system::read_exact_at(&self.reader, buffer, offset)
    }

    fn append_bytes(&self, bytes: &[u8]) -> io::Result<()> {
        File::options().append(true).open(&self.path)?.write_all(bytes)
    }

    fn sync_bytes(&self) -> io::Result<()> {
        File::options().write(true).open(&self.path)?.sync_data()
    }
}
