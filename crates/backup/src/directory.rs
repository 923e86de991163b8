//! The files of a backup.

use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use deltastore_model::{ContentHash, Entry, Layout, Partition, StorageKey, Version};
use deltastore_runtime::{Disk, SystemDisk};
use deltastore_store::{Catalog, CatalogOptions, ContentOptions, ContentStore, LogPosition};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

const MANIFEST_NAME: &str = "backup.json";
const NEW_MANIFEST_NAME: &str = "backup.json.new";
const FORMAT_VERSION: u32 = 1;
const PAGE_VERSION_COUNT: usize = 4096;
const PAGE_KEY_COUNT: usize = 1024;
const READ_BYTES: u64 = 4 << 20;

pub(crate) const PARTITIONS: Range<Partition> = 0..Layout::PARTITION_COUNT_DEFAULT as Partition;
pub(crate) const DAMAGE_REMEDY: &str = "`deltastore backup create --repair` fetches it again";

pub(crate) type ContentId = (StorageKey, ContentHash);

/// The records that a complete run has copied, with all their contents.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    /// When the run began.
    pub time: Timestamp,
    pub position: LogPosition,
    /// The length of each partition's depot log at `position`.
    pub log_lengths: Vec<u64>,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    format_version: u32,
    /// `None` until the first run is complete.
    snapshot: Option<Snapshot>,
}

/// An open backup directory, which no other process can open.
pub struct Backup {
    pub(crate) path: PathBuf,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) catalog: Catalog,
    pub(crate) contents: ContentStore,
}

pub(crate) fn get_content_id(entry: &Entry) -> Option<ContentId> {
    Some((entry.storage_key, entry.content?.hash))
}

fn read_manifest(path: &Path) -> Result<Manifest> {
    let file = path.join(MANIFEST_NAME);
    let bytes = std::fs::read(&file).with_context(|| {
        format!("directory={path:?} holds no backup: cannot read {MANIFEST_NAME}")
    })?;
    let manifest: Manifest =
        serde_json::from_slice(&bytes).with_context(|| format!("file={file:?} is damaged"))?;
    let found = manifest.format_version;
    ensure!(
        found == FORMAT_VERSION,
        "file={file:?} has format_version={found}, and this release reads {FORMAT_VERSION}"
    );
    Ok(manifest)
}

pub(crate) fn write_manifest(disk: &dyn Disk, snapshot: Option<Snapshot>) -> Result<()> {
    let bytes = serde_json::to_vec(&Manifest { format_version: FORMAT_VERSION, snapshot })?;
    let file = disk.open_file(NEW_MANIFEST_NAME)?;
    file.set_length(0)?;
    file.write_all_at(&bytes, 0)?;
    file.sync()?;
    drop(file);
    disk.rename_file(NEW_MANIFEST_NAME, MANIFEST_NAME)?;
    Ok(disk.sync_directory()?)
}

fn lock_directory(path: &Path) -> Result<Arc<dyn Disk>> {
    match SystemDisk::open(path) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
            bail!("another process is using the backup in directory={path:?}; wait for it")
        }
        result => Ok(Arc::new(result?)),
    }
}

impl Backup {
    pub fn open(path: &Path) -> Result<Arc<Self>> {
        read_manifest(path)?;
        let disk = lock_directory(path)?;
        let describe = || format!("cannot open the backup in directory={path:?}");
        let catalog = Catalog::open(disk.clone(), CatalogOptions::default(), rand::random());
        let catalog = catalog.with_context(describe)?;
        let contents = ContentStore::open(disk.clone(), ContentOptions::default());
        Ok(Arc::new(Self {
            path: path.into(),
            disk,
            catalog,
            contents: contents.with_context(describe)?,
        }))
    }

    /// Like `open`, but starts a backup if `path` is absent or empty.
    pub fn open_or_create(path: &Path) -> Result<Arc<Self>> {
        if !path.join(MANIFEST_NAME).exists() {
            let mut names = path.read_dir().into_iter().flatten().flatten().map(|e| e.file_name());
            let is_foreign =
                |name: &_| !["LOCK", NEW_MANIFEST_NAME, "lost+found"].iter().any(|n| name == n);
            if let Some(name) = names.find(is_foreign) {
                bail!("directory={path:?} holds {name:?} and no backup; name an empty or new one");
            }
            write_manifest(&*lock_directory(path)?, None)?;
        }
        Self::open(path)
    }

    /// Returns the state of the last complete run.
    pub(crate) fn read_snapshot(&self) -> Result<Snapshot> {
        read_manifest(&self.path)?.snapshot.with_context(|| {
            format!(
                "the backup in directory={:?} is incomplete; run `backup create` again",
                self.path
            )
        })
    }

    pub(crate) fn has_all_records(&self, snapshot: &Snapshot) -> bool {
        self.catalog.resolve_position(snapshot.position) == snapshot.position.sequence
    }

    /// Returns a snapshot of every record that the catalog has now.
    pub(crate) fn create_snapshot(&self, time: Timestamp) -> Result<Snapshot> {
        let lengths = PARTITIONS.map(|partition| Ok(self.catalog.get_log_head(partition)?.length));
        let log_lengths = lengths.collect::<Result<_>>()?;
        Ok(Snapshot { time, position: self.catalog.get_position(), log_lengths })
    }

    /// Removes and returns the first versions of `sequences`, parents first, or `None` at its end.
    pub(crate) fn take_versions(&self, sequences: &mut Range<u64>) -> Result<Option<Vec<Version>>> {
        if sequences.is_empty() {
            return Ok(None);
        }
        let scanned = self.catalog.scan_versions(sequences.clone(), PAGE_VERSION_COUNT, &|_| true);
        let (versions, next) = scanned.context(DAMAGE_REMEDY)?;
        sequences.start = next;
        Ok(Some(versions))
    }

    /// Returns the first storage keys from `start`, which becomes the next start, or `None` at the end.
    pub(crate) fn take_keys(&self, start: &mut Option<u64>) -> Result<Vec<StorageKey>> {
        let mut keys = Vec::new();
        while let Some(number) = start.filter(|_| keys.len() < PAGE_KEY_COUNT) {
            let key = self.contents.find_next_key(StorageKey(number.to_be_bytes()))?;
            *start = key.and_then(|key| u64::from_be_bytes(key.0).checked_add(1));
            keys.extend(key);
        }
        Ok(keys)
    }

    pub(crate) fn has_content(&self, (key, hash): ContentId) -> Result<bool> {
        Ok(self.contents.get_info(key, hash)?.is_some())
    }

    /// Does the background work of a node, which bounds the memory of both indexes.
    pub(crate) fn maintain_stores(&self) -> Result<()> {
        while self.catalog.maintain()? | self.contents.maintain()? {}
        Ok(())
    }

    /// Writes the content of `version` to `output`, and fails if it does not match its hash.
    pub fn read_content(&self, version: &Version, output: &mut dyn Write) -> Result<()> {
        let (id, entry) = (version.id, &version.entry);
        let content = entry.content.with_context(|| format!("version={id} is a deletion"))?;
        ensure!(
            self.contents.has_record(entry.storage_key, content.hash)?,
            "the backup lacks the content of version={id}, which was purged or lost"
        );
        let mut hasher = blake3::Hasher::new();
        for offset in (0..content.size).step_by(READ_BYTES as usize) {
            let (bytes, _) = self.contents.read_range(
                entry.storage_key,
                content.hash,
                offset,
                READ_BYTES as usize,
            )?;
            hasher.update(&bytes);
            output.write_all(&bytes)?;
        }
        ensure!(
            content.hash == hasher.finalize().into(),
            "version={id} is damaged; {DAMAGE_REMEDY}"
        );
        Ok(())
    }

    /// Returns the version of `path` whose id starts with `id_prefix`.
    pub fn find_version(
        &self,
        path: &deltastore_model::FilePath,
        id_prefix: &str,
    ) -> Result<Version> {
        let (mut found, mut cursor) = (Vec::new(), Some(u64::MAX));
        while cursor.is_some() {
            let mut versions;
            (versions, cursor) =
                self.catalog.get_log(path, u64::MAX, cursor, PAGE_VERSION_COUNT)?;
            versions.retain(|version| version.id.to_string().starts_with(id_prefix));
            found.extend(versions);
        }
        let count = found.len();
        ensure!(count == 1, "the backup has {count} versions of path={path:?} with id={id_prefix}");
        Ok(found.swap_remove(0))
    }
}
