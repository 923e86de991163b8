//! The requests of the kernel.
//!
//! The kernel may cache everything without a time limit, because an update invalidates what it changes.
//! Opening a file or a directory needs no request, so a second read of anything does not reach this
//! process. See `journal/decisions/mount.md`.

use std::ffi::OsStr;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Waker};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use deltastore_client::{Error, Result, describe_causes};
use deltastore_model::FileMode;
use deltastore_system::run_blocking;
use fuser::{
    Errno, FileAttr, FileHandle, FileType, Generation, INodeNo, InitFlags, IoctlFlags,
    KernelConfig, LockOwner, Notifier, OpenFlags, ReplyAttr, ReplyData, ReplyDirectoryPlus,
    ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyOpen, Request,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;

use crate::attribute_credit::AttributeCredit;
use crate::contents::{Contents, SMALL_FILE_BYTES_MAX};
use crate::control::{self, UpdateReport};
use crate::listing::{Inode, Kind, Listing};
use crate::namespace::{Invalidation, Namespace, Update};
use crate::passthrough::{COUNTED_HANDLE, OpenFiles, reply_cached};
use crate::prefetch::{prefetch_after_read, prefetch_after_readdir};
use crate::source::{Source, Target};

const TTL: Duration = Duration::from_secs(u32::MAX as u64);
const LINK_TARGET_BYTES_MAX: u64 = 4095;
/// Reads ahead that wait for a download must not delay those of other files.
const BACKGROUND_REQUEST_COUNT_MAX: u16 = 1024;
const REQUIRED_CAPABILITIES: InitFlags = InitFlags::FUSE_NO_OPEN_SUPPORT
    .union(InitFlags::FUSE_NO_OPENDIR_SUPPORT)
    .union(InitFlags::FUSE_DO_READDIRPLUS)
    .union(InitFlags::FUSE_PARALLEL_DIROPS)
    .union(InitFlags::FUSE_CACHE_SYMLINKS)
    .union(InitFlags::FUSE_HAS_IOCTL_DIR);

/// The owner and the umask of the files that this process would create.
#[derive(Clone, Copy)]
pub struct Ownership {
    pub user_id: u32,
    pub group_id: u32,
    pub umask: u16,
}

pub struct Volume<S: Source> {
    pub namespace: Arc<Namespace<S>>,
    pub contents: Arc<Contents<S>>,
    /// Present with passthrough.
    pub open_files: Option<OpenFiles>,
    pub ownership: Ownership,
    pub attribute_credit: AttributeCredit,
    pub notifier: OnceLock<Notifier>,
    pub update_lock: tokio::sync::Mutex<()>,
}

pub struct Filesystem<S: Source> {
    pub volume: Arc<Volume<S>>,
    pub runtime: Handle,
}

fn log_failure(action: &str, path: &str, error: &Error) -> Errno {
    tracing::error!("cannot {action} path={path:?}: {}", describe_causes(error));
    Errno::EIO
}

fn get_file_type(kind: &Kind) -> FileType {
    match kind {
        Kind::Directory { .. } => FileType::Directory,
        Kind::File(file) if file.mode == FileMode::SymbolicLink => FileType::Symlink,
        _ => FileType::RegularFile,
    }
}

/// Waits until a file that is written gets a time of at least `time`. That clock advances in ticks.
pub async fn wait_for_file_clock(time: SystemTime) {
    let read_clock =
        || Duration::try_from(clock_gettime(ClockId::RealtimeCoarse)).unwrap_or_default();
    // The second condition ends the wait if the clock is set back.
    while UNIX_EPOCH + read_clock() < time && time <= SystemTime::now() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

fn send_invalidations(notifier: &Notifier, invalidations: &[Invalidation]) -> io::Result<()> {
    for Invalidation { directory_number, names } in invalidations {
        let directory = INodeNo(*directory_number);
        // Each waits for the directory's pending requests, whose replies may be of the old tree.
        names.iter().try_for_each(|name| notifier.inval_entry(directory, OsStr::new(&**name)))?;
        notifier.inval_inode(directory, 0, 0)?;
    }
    Ok(())
}

impl<S: Source> Volume<S> {
    fn create_attributes(
        &self,
        number: u64,
        kind: FileType,
        permissions: u16,
        size: u64,
        time: SystemTime,
    ) -> FileAttr {
        FileAttr {
            ino: INodeNo(number),
            size,
            blocks: size.div_ceil(512),
            atime: time,
            mtime: time,
            ctime: time,
            crtime: time,
            kind,
            perm: permissions,
            // For a directory this means that its subdirectories are not counted.
            nlink: 1,
            uid: self.ownership.user_id,
            gid: self.ownership.group_id,
            rdev: 0,
            blksize: 128 << 10,
            flags: 0,
        }
    }

    /// Returns the cause instead if `inode` has a conflict.
    fn get_attributes<'a>(&self, inode: &'a Inode) -> std::result::Result<FileAttr, &'a str> {
        let mask = !self.ownership.umask;
        let (permissions, size, time) = match &inode.kind {
            Kind::Directory { folded_path, .. } => {
                (0o777 & mask, 0, self.namespace.get_directory_time(folded_path))
            }
            Kind::File(file) => {
                let mask = if file.is_lockable { mask & !0o222 } else { mask };
                let permissions = match file.mode {
                    FileMode::Regular => 0o666 & mask,
                    FileMode::Executable => 0o666 & mask | (0o444 & mask) >> 2,
                    FileMode::SymbolicLink => 0o777,
                };
                (permissions, file.version.content.size, file.time)
            }
            Kind::Conflict { cause } => return Err(cause),
        };
        Ok(self.create_attributes(
            inode.number,
            get_file_type(&inode.kind),
            permissions,
            size,
            time,
        ))
    }

    async fn load_directory(
        &self,
        number: INodeNo,
        reads_ahead: bool,
    ) -> std::result::Result<(Arc<Inode>, Arc<Listing>), Errno> {
        let inode = self.namespace.find_inode(number.0).ok_or(Errno::ESTALE)?;
        let Kind::Directory { path, .. } = &inode.kind else { return Err(Errno::ENOTDIR) };
        let listing = self.namespace.load_listing(inode.number, path, reads_ahead).await;
        Ok((inode.clone(), listing.map_err(|error| log_failure("list", path, &error))?))
    }

    async fn look_up_name(
        &self,
        parent: INodeNo,
        name: &OsStr,
    ) -> std::result::Result<FileAttr, Errno> {
        let (_, listing) = self.load_directory(parent, false).await?;
        let Some(inode) = name.to_str().and_then(|name| listing.find_entry(name)) else {
            // With the number 0, the kernel caches the absence.
            return Ok(self.create_attributes(0, FileType::RegularFile, 0, 0, UNIX_EPOCH));
        };
        let attributes = self.get_attributes(inode).map_err(|cause| {
            tracing::error!("{cause}; resolve that in a workspace, and mount a later change");
            Errno::EIO
        })?;
        if inode.get_file().is_some() && listing.is_enumerated.load(Relaxed) {
            self.attribute_credit.record_lookup();
        }
        self.namespace.add_reference(inode);
        Ok(attributes)
    }

    fn add_entries(
        &self,
        directory: &Inode,
        listing: &Listing,
        offset: u64,
        reply: &mut ReplyDirectoryPlus,
    ) {
        let dot_entries = [(1, directory.number, "."), (2, directory.parent_number, "..")];
        for (next_offset, number, name) in dot_entries.into_iter().filter(|entry| entry.0 > offset)
        {
            if reply.add_without_attr(INodeNo(number), next_offset, FileType::Directory, name) {
                return;
            }
        }
        for inode in listing.split_after(offset).1 {
            let (number, name) = (inode.number, &*inode.name);
            let is_included = inode.get_file().is_none() || self.attribute_credit.try_spend();
            let attributes = is_included.then(|| self.get_attributes(inode).ok()).flatten();
            let is_full = match &attributes {
                Some(attributes) => reply.add(number, name, &TTL, attributes, Generation(0)),
                None => reply.add_without_attr(
                    INodeNo(number),
                    number,
                    get_file_type(&inode.kind),
                    name,
                ),
            };
            if is_full {
                return;
            } else if attributes.is_some() {
                self.namespace.add_reference(inode);
            }
        }
    }

    /// Replies with `size` bytes at `offset`, or without those with the target of a symbolic link.
    async fn read_file(
        self: Arc<Self>,
        number: INodeNo,
        part: Option<(u64, u32)>,
        reply: ReplyData,
    ) {
        let inode = self.namespace.find_inode(number.0);
        let Some((inode, file)) = inode.as_ref().and_then(|inode| Some((inode, inode.get_file()?)))
        else {
            return reply.error(Errno::ESTALE);
        };
        let (path, size) = (file.version.path.as_str(), file.version.content.size);
        if part.is_none() && size > LINK_TARGET_BYTES_MAX {
            tracing::error!(
                "the symbolic link path={path:?} has size={size}, and the limit is {LINK_TARGET_BYTES_MAX}"
            );
            return reply.error(Errno::EIO);
        }
        prefetch_after_read(&self.namespace, &self.contents, inode, file);
        let range =
            part.map_or(0..size, |(offset, size)| offset..offset.saturating_add(size.into()));
        let mut reply = Some(reply);
        let mut send_bytes =
            |bytes: &[u8]| reply.take().into_iter().for_each(|reply| reply.data(bytes));
        let result = self.contents.read_range(number.0, file, range, &mut send_bytes).await;
        if let (Err(error), Some(reply)) = (result, reply) {
            reply.error(log_failure("read", path, &error));
        }
    }

    async fn open_file(self: Arc<Self>, number: INodeNo, reply: ReplyOpen) {
        let Some(open_files) = &self.open_files else { return reply.error(Errno::ENOSYS) };
        let inode = self.namespace.find_inode(number.0);
        let file = inode.as_ref().and_then(|inode| inode.get_file());
        let Some(file) = file.filter(|file| file.version.content.size > SMALL_FILE_BYTES_MAX)
        else {
            return reply_cached(reply, FileHandle(0));
        };
        let path = file.version.path.as_str();
        match self.contents.fetch_large(number.0, file).await {
            Ok((opened, _)) => open_files.open_file(number.0, path, &opened, reply),
            Err(error) => reply.error(log_failure("read", path, &error)),
        }
    }

    async fn update_tree(&self, target: Target) -> Result<UpdateReport> {
        let _guard = self.update_lock.lock().await;
        let Update { revision, changed_file_count, time, invalidations } =
            self.namespace.update_tree(target).await?;
        let notifier = self.notifier.wait().clone();
        run_blocking(move || send_invalidations(&notifier, &invalidations)).await.map_err(
            |error| {
                Error::Workspace(format!(
                    "the kernel may still show the old tree, so mount it again: {error}"
                ))
            },
        )?;
        wait_for_file_clock(time).await;
        tracing::info!("updated to {revision}, with changed_file_count={changed_file_count}");
        Ok(UpdateReport { revision, changed_file_count })
    }
}

impl<S: Source> Filesystem<S> {
    /// Runs a request on this thread, and as a task only from where it has to wait.
    fn run_request<F: Future<Output = ()> + Send + 'static>(
        &self,
        start: impl FnOnce(Arc<Volume<S>>) -> F,
    ) {
        let _guard = self.runtime.enter();
        let mut request = Box::pin(start(self.volume.clone()));
        if request.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            tokio::spawn(request);
        }
    }
}

impl<S: Source> fuser::Filesystem for Filesystem<S> {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let _ = config.set_max_background(BACKGROUND_REQUEST_COUNT_MAX);
        if self.volume.open_files.is_some() {
            // The kernel allows two levels, and an overlay above this mount needs the second.
            let _ = config.set_max_stack_depth(1);
            config.add_capabilities(InitFlags::FUSE_PASSTHROUGH).map_err(|_| {
                io::Error::other("the kernel lacks passthrough, which needs Linux 6.9 or later")
            })?;
        }
        config.add_capabilities(REQUIRED_CAPABILITIES).map_err(|missing| {
            io::Error::other(format!(
                "the kernel lacks {missing:?}; a mount needs Linux 5.1 or later"
            ))
        })
    }

    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = name.to_owned();
        self.run_request(|volume| async move {
            match volume.look_up_name(parent, &name).await {
                Ok(attributes) => reply.entry(&TTL, &attributes, Generation(0)),
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn forget(&self, _: &Request, number: INodeNo, count: u64) {
        self.volume.namespace.remove_references(number.0, count);
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let inode = self.volume.namespace.find_inode(number.0);
        match inode.and_then(|inode| self.volume.get_attributes(&inode).ok()) {
            Some(attributes) => reply.attr(&TTL, &attributes),
            None => reply.error(Errno::ESTALE),
        }
    }

    fn readlink(&self, _: &Request, number: INodeNo, reply: ReplyData) {
        self.run_request(|volume| volume.read_file(number, None, reply));
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        self.run_request(|volume| volume.read_file(number, Some((offset, size)), reply));
    }

    fn readdirplus(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        self.run_request(|volume| async move {
            match volume.load_directory(number, true).await {
                Ok((directory, listing)) => {
                    if offset == 0 {
                        prefetch_after_readdir(&volume.namespace, &directory, &listing);
                    }
                    volume.add_entries(&directory, &listing, offset, &mut reply);
                    reply.ok();
                }
                Err(errno) => reply.error(errno),
            }
        });
    }

    fn ioctl(
        &self,
        request: &Request,
        _: INodeNo,
        _: FileHandle,
        _: IoctlFlags,
        opcode: u32,
        input: &[u8],
        _: u32,
        reply: ReplyIoctl,
    ) {
        let Some(target) = control::parse_request(opcode, input) else {
            return reply.error(Errno::ENOTTY);
        };
        if !request.uid().is_some_and(|id| [0, self.volume.ownership.user_id].contains(&id)) {
            return reply.error(Errno::EPERM);
        }
        let volume = self.volume.clone();
        self.runtime.spawn(async move {
            reply.ioctl(0, &control::encode_reply(volume.update_tree(target).await));
        });
    }

    /// After ENOSYS, the kernel opens every file by itself, and sends no `release`.
    fn open(&self, _: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        self.run_request(|volume| volume.open_file(number, reply));
    }

    fn release(
        &self,
        _: &Request,
        number: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        if let Some(open_files) =
            self.volume.open_files.as_ref().filter(|_| handle == COUNTED_HANDLE)
        {
            open_files.release_file(number.0);
        }
        reply.ok();
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }
}
