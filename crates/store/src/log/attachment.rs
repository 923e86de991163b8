//! Large records. The body is a file of its own, so that writing and syncing it delays no append.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use deltastore_runtime::{Disk, DiskFile};
use parking_lot::Mutex;

use super::frame::Control;
use super::{Appended, Log, format_file_name, parse_file_name};
use crate::{Result, StoreError};

const EXTENSION: &str = "large";
const PART_EXTENSION: &str = ".part";
const BUFFER_BYTES: usize = 1 << 20;

/// The names of the abandoned files that may still be on the disk.
pub(super) type FailedRemovals = Mutex<BTreeSet<String>>;

/// A file that no record names yet. It is removed when dropped, or else by `retry_removals` or the
/// next open.
struct PartFile {
    disk: Arc<dyn Disk>,
    name: Option<String>,
    failed_removals: Arc<FailedRemovals>,
    /// A synced file's removal is synced too, so that a crash restores no bytes of a purged content.
    is_synced: bool,
}

impl Drop for PartFile {
    fn drop(&mut self) {
        let Some(name) = &self.name else { return };
        let sync_removal = |()| if self.is_synced { self.disk.sync_directory() } else { Ok(()) };
        if let Err(error) = self.disk.remove_file(name).and_then(sync_removal) {
            tracing::warn!(file = name, %error, "an abandoned file was not removed; maintenance retries that");
            self.failed_removals.lock().insert(name.clone());
        }
    }
}

pub struct AttachmentWriter {
    part: PartFile,
    file: Arc<dyn DiskFile>,
    written_bytes: u64,
    buffer: Vec<u8>,
}

pub struct SyncedAttachment(PartFile);

impl AttachmentWriter {
    pub fn get_length(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }

    /// Returns the file with everything written so far, for reading it back.
    pub fn flush_to_file(&mut self) -> Result<Arc<dyn DiskFile>> {
        self.flush()?;
        Ok(self.file.clone())
    }
}

impl Write for AttachmentWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.buffer.len() + bytes.len() > BUFFER_BYTES {
            self.flush()?;
        }
        if bytes.len() < BUFFER_BYTES / 4 || !self.buffer.is_empty() {
            self.buffer.extend_from_slice(bytes);
        } else {
            self.file.write_all_at(bytes, self.written_bytes)?;
            self.written_bytes += bytes.len() as u64;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            self.file.write_all_at(&self.buffer, self.written_bytes)?;
            self.written_bytes += self.buffer.len() as u64;
            self.buffer.clear();
        }
        Ok(())
    }
}

impl Log {
    pub(super) fn get_attachment_name(&self, id: u64) -> String {
        format_file_name(&self.prefix, id, EXTENSION)
    }

    pub fn create_attachment(&self) -> Result<AttachmentWriter> {
        // The log's end makes the name differ from those in the frames of earlier processes.
        let number = self.part_count.fetch_add(1, Ordering::Relaxed);
        let name = format!("{}-{:x}-{number:x}{PART_EXTENSION}", self.prefix, self.get_end());
        let file = self.disk.open_file(&name)?;
        let part = PartFile {
            disk: self.disk.clone(),
            name: Some(name),
            failed_removals: self.failed_removals.clone(),
            is_synced: false,
        };
        Ok(AttachmentWriter { part, file, written_bytes: 0, buffer: Vec::new() })
    }

    /// Makes the body durable without holding a lock. A failure affects this attachment only.
    pub fn sync_attachment(&self, mut writer: AttachmentWriter) -> Result<SyncedAttachment> {
        if writer.get_length() == 0 {
            return Err(StoreError::InvalidInput("an attachment needs at least one byte".into()));
        }
        writer.flush_to_file()?.sync()?;
        writer.part.is_synced = true;
        self.disk.sync_directory()?;
        Ok(SyncedAttachment(writer.part))
    }

    /// Appends the record that `encode` builds from the attachment's id, and returns that id. The
    /// record and the attachment survive a crash together or not at all.
    pub fn append_with_attachment(
        &self,
        SyncedAttachment(mut part): SyncedAttachment,
        encode: impl FnOnce(u64) -> Vec<u8>,
    ) -> Result<(Appended, u64)> {
        let part_name = part.name.clone().expect("a synced attachment has a file");
        let mut writer = self.writer.lock();
        let mut batch = self.begin_batch(&mut writer)?;
        let id =
            batch.push_control(&Control::Attach { part_name: part_name.clone() }.encode()).address;
        let appended = batch.push(&[&encode(id)]);
        self.disk.rename_file(&part_name, &self.get_attachment_name(id))?;
        // The rename has replaced the file of an earlier append that failed at this address.
        self.failed_removals.lock().remove(&self.get_attachment_name(id));
        writer.unsynced_rename_id = Some(id);
        part.name = Some(self.get_attachment_name(id));
        let result = self.write_batch(&mut writer, batch);
        if result.is_ok() {
            part.name = None;
            self.sharding.count_attachments(1);
        }
        // After a failure the id is used again, so the file must go before the lock is released.
        drop(part);
        result.map(|()| (appended, id))
    }

    pub fn open_attachment(&self, id: u64) -> Result<Arc<dyn DiskFile>> {
        // A concurrent move goes in the same order, so it cannot hide the file.
        for name in [self.get_attachment_name(id), self.get_sharded_name(id)] {
            match self.disk.open_existing_file(&name) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => return Ok(result?),
            }
        }
        Err(StoreError::NotFound)
    }

    /// Syncs the log, so that the record that drops the attachment is durable, then removes it.
    pub fn remove_attachment(&self, id: u64) -> Result<()> {
        self.sync()?;
        self.remove_if_present(&self.get_attachment_name(id))?;
        self.remove_if_present(&self.get_sharded_name(id))
    }

    /// Durably removes the abandoned files whose removal has failed.
    pub fn retry_removals(&self) -> Result<()> {
        if self.failed_removals.lock().is_empty() {
            return Ok(());
        }
        // An append could give one of the names to another file.
        let _writer = self.writer.lock();
        let mut names = self.failed_removals.lock();
        names.iter().try_for_each(|name| self.remove_if_present(name))?;
        self.disk.sync_directory()?;
        names.clear();
        Ok(())
    }

    pub(crate) fn remove_if_present(&self, name: &str) -> Result<()> {
        match self.disk.remove_file(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Returns the ids of the attachments among the file `names`.
    pub(super) fn parse_attachment_ids(&self, names: &[String]) -> Vec<u64> {
        names.iter().filter_map(|name| parse_file_name(name, &self.prefix, EXTENSION)).collect()
    }

    /// Removes the attachments from `first_id` on that are not in `attached`: their records were
    /// cut off or never appended.
    pub(super) fn remove_orphans(&self, first_id: u64, attached: &[(u64, String)]) -> Result<()> {
        for id in self.parse_attachment_ids(&self.disk.list_files()?) {
            if id >= first_id && !attached.iter().any(|&(attached_id, _)| attached_id == id) {
                self.remove_if_present(&self.get_attachment_name(id))?;
            }
        }
        Ok(())
    }

    /// Repeats the renames that a crash undid, and removes the other part files.
    pub(super) fn resolve_parts(&self, names: &[String], attached: &[(u64, String)]) -> Result<()> {
        let prefix = format!("{}-", self.prefix);
        for name in
            names.iter().filter(|name| name.starts_with(&prefix) && name.ends_with(PART_EXTENSION))
        {
            match attached.iter().find(|(_, part_name)| part_name == name) {
                Some(&(id, _)) => self.disk.rename_file(name, &self.get_attachment_name(id))?,
                None => self.disk.remove_file(name)?,
            }
        }
        Ok(())
    }
}
