//! The calls that only macOS has. It has no leases, so writers are found through `libproc`.

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use libc::{c_int, c_void};

/// From `<sys/proc_info.h>`.
const PROC_PIDFDVNODEINFO: c_int = 1;
/// From `<sys/fcntl.h>`.
const FWRITE: u32 = 2;
const PROCESS_COUNT_MAX: usize = 16_384;
const DESCRIPTOR_COUNT_MAX: usize = 65_536;

/// `struct vnode_fdinfo`.
#[repr(C)]
struct VnodeDescriptor {
    open_flags: u32,
    /// The other fields of `struct proc_fileinfo`.
    _file_info: [u32; 5],
    vnode: libc::vnode_info,
}

/// The device and the inode number.
pub type FileId = (u32, u64);

pub fn get_file_id(_path: &Path, file: &File) -> Option<FileId> {
    file.metadata().ok().map(|metadata| (metadata.dev() as u32, metadata.ino()))
}

/// Gives `call` the address and the size of `buffer`. Returns its result, or 0 after an error.
fn fill_buffer<T>(buffer: &mut [T], call: impl FnOnce(*mut c_void, c_int) -> c_int) -> usize {
    call(buffer.as_mut_ptr().cast(), size_of_val(buffer) as c_int).max(0) as usize
}

fn find_written_file(process_id: c_int, descriptor: c_int) -> Option<FileId> {
    // SAFETY: the structure has only integers.
    let mut info: [VnodeDescriptor; 1] = unsafe { std::mem::zeroed() };
    // SAFETY: the call writes at most `size` bytes.
    let byte_count = fill_buffer(&mut info, |buffer, size| unsafe {
        libc::proc_pidfdinfo(process_id, descriptor, PROC_PIDFDVNODEINFO, buffer, size)
    });
    let (is_complete, [VnodeDescriptor { open_flags, vnode, .. }]) =
        (byte_count == size_of_val(&info), info);
    (is_complete && open_flags & FWRITE != 0)
        .then_some((vnode.vi_stat.vst_dev, vnode.vi_stat.vst_ino))
}

pub fn list_written_files() -> HashSet<FileId> {
    let (mut process_ids, mut ids) = (vec![0; PROCESS_COUNT_MAX], HashSet::new());
    let empty = libc::proc_fdinfo { proc_fd: 0, proc_fdtype: 0 };
    let mut descriptors = vec![empty; DESCRIPTOR_COUNT_MAX];
    // SAFETY: the call writes at most `size` bytes.
    let process_count = fill_buffer(&mut process_ids, |buffer, size| unsafe {
        libc::proc_listallpids(buffer, size)
    });
    for process_id in process_ids.into_iter().take(process_count) {
        // SAFETY: the call writes at most `size` bytes.
        let byte_count = fill_buffer(&mut descriptors, |buffer, size| unsafe {
            libc::proc_pidinfo(process_id, libc::PROC_PIDLISTFDS, 0, buffer, size)
        });
        let listed = descriptors.iter().take(byte_count / size_of_val(&empty));
        let files = listed.filter(|file| file.proc_fdtype == libc::PROX_FDTYPE_VNODE as u32);
        ids.extend(files.filter_map(|file| find_written_file(process_id, file.proc_fd)));
    }
    ids
}

/// Returns `None` unless a visible process has `file` open for writing. Mappings are not listed.
pub fn has_writer(path: &Path, file: &File) -> Option<bool> {
    super::descriptors::has_write_descriptor(path, file).then_some(true)
}
