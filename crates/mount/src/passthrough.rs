//! `MountOptions::uses_passthrough`: the kernel reads an open large file straight from the cache's file.

use std::collections::HashMap;

use deltastore_client::VerifiedFile;
use fuser::{BackingId, FileHandle, FopenFlags, ReplyOpen};
use parking_lot::Mutex;

/// The handle of each open that `OpenFiles` counts.
pub const COUNTED_HANDLE: FileHandle = FileHandle(1);

pub fn reply_cached(reply: ReplyOpen, handle: FileHandle) {
    reply.opened(handle, FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH);
}

/// By inode number, the backing file and the count of opens. The kernel refuses concurrent opens of an
/// inode that differ in their backing files, or in having one.
#[derive(Default)]
pub struct OpenFiles(Mutex<HashMap<u64, (Option<BackingId>, usize)>>);

impl OpenFiles {
    pub fn open_file(&self, number: u64, path: &str, file: &VerifiedFile, reply: ReplyOpen) {
        let register_file = || {
            let log_refusal =
                |error: &_| tracing::warn!("path={path:?} is read without passthrough: {error}");
            (reply.open_backing(file.get_file()).inspect_err(log_refusal).ok(), 0)
        };
        let mut files = self.0.lock();
        let (backing_id, open_count) = files.entry(number).or_insert_with(register_file);
        *open_count += 1;
        match backing_id {
            Some(id) => reply.opened_passthrough(COUNTED_HANDLE, FopenFlags::FOPEN_NOFLUSH, id),
            None => reply_cached(reply, COUNTED_HANDLE),
        }
    }

    pub fn release_file(&self, number: u64) {
        let mut files = self.0.lock();
        match files.get_mut(&number) {
            Some((_, open_count @ 2..)) => *open_count -= 1,
            _ => drop(files.remove(&number)),
        }
    }
}
