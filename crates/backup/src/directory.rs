//! The files of a backup.

use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use deltastore_model::{
    ContentHash, Entry, FilePath, Layout, LogEntry, Partition, PathPrefix, StorageKey, Version,
};
use deltastore_runtime::SystemDisk;
use deltastore_store::{Catalog, CatalogOptions, ContentOptions, ContentStore, ListQuery};
use jiff::Timestamp;
use tempfile::TempDir;

use crate::disk::{BackupDisk, SKIPPED_PAGE_MARK_NAME};
use crate::manifest::{MANIFEST_NAMES, NEW_MANIFEST_NAME, read_manifest, write_manifest};

/// Without these files, the stores rebuild their indexes from their logs.
const INDEX_MANIFEST_NAMES: [&str; 2] = ["catalog.manifest", "content.manifest"];
const PAGE_VERSION_COUNT: usize = 4096;
const PAGE_KEY_COUNT: usize = 1024;
const READ_BYTES: u64 = 4 << 20;

pub(crate) const PARTITIONS: Range<Partition> = 0..Layout::PARTITION_COUNT_DEFAULT as Partition;
pub(crate) const DAMAGE_REMEDY: &str = "`deltastore backup create --repair` fetches it again";

pub(crate) type ContentId = (StorageKey, ContentHash);

/// An open backup directory, which no other process can open.
pub struct Backup {
    pub(crate) path: PathBuf,
    pub(crate) disk: Arc<BackupDisk>,
    pub(crate) catalog: Catalog,
    pub(crate) contents: Arc<ContentStore>,
    /// That of a catalog from `salvage_records`, which is removed with this value.
    pub(crate) _catalog_directory: Option<TempDir>,
}

pub(crate) fn get_content_id(entry: &Entry) -> Option<ContentId> {
    Some((entry.storage_key, entry.content?.hash))
}

fn create_undecided_name(partition: Partition, time: Timestamp) -> String {
    format!("backup-undecided.1/{partition}/{}", time.as_nanosecond())
}

fn lock_directory(path: &Path) -> Result<SystemDisk> {
    match SystemDisk::open_backup(path) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
            bail!("another process is using the backup in directory={path:?}; wait for it")
        }
        result => Ok(result?),
    }
}

impl Backup {
    /// With `allows_damage`, an unreadable page counts as damage instead of failing the command.
    pub fn open(path: &Path, allows_damage: bool) -> Result<Arc<Self>> {
        read_manifest(path)?;
        let disk = Arc::new(BackupDisk::new(lock_directory(path)?, allows_damage));
        if path.join(SKIPPED_PAGE_MARK_NAME).try_exists()? {
            for name in INDEX_MANIFEST_NAMES.into_iter().chain([SKIPPED_PAGE_MARK_NAME]) {
                disk.remove_if_present(name)?;
            }
        }
        let describe = || format!("cannot open the backup in directory={path:?}");
        let catalog = Catalog::open(disk.clone(), CatalogOptions::default(), rand::random());
        let catalog = catalog.with_context(describe)?;
        let contents = ContentStore::open(disk.clone(), ContentOptions::default());
        Ok(Arc::new(Self {
            path: path.into(),
            disk,
            catalog,
            contents: contents.with_context(describe)?.into(),
            _catalog_directory: None,
        }))
    }

    /// Like `open`, but starts a backup if `path` is absent or empty.
    pub fn open_or_create(path: &Path, allows_damage: bool) -> Result<Arc<Self>> {
        let names: io::Result<Vec<_>> = match path.read_dir() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries.and_then(|list| list.map(|entry| Ok(entry?.file_name())).collect()),
        };
        let names = names.with_context(|| format!("cannot list directory={path:?}"))?;
        if !names.iter().any(|name| MANIFEST_NAMES.iter().any(|n| name == n)) {
            let is_foreign =
                |name: &_| !["LOCK", NEW_MANIFEST_NAME, "lost+found"].iter().any(|n| name == n);
            if let Some(name) = names.into_iter().find(is_foreign) {
                bail!("directory={path:?} holds {name:?} and no backup; name an empty or new one");
            }
            write_manifest(&lock_directory(path)?, None)?;
        }
        Self::open(path, allows_damage)
    }

    pub(crate) fn list_log_lengths(&self) -> Result<Vec<u64>> {
        PARTITIONS.map(|partition| Ok(self.catalog.get_log_head(partition)?.length)).collect()
    }

    /// Stores the entries that replicas had accepted when the run of `time` read their log. The
    /// cluster may still choose others, so they stay out of the backup's log.
    pub(crate) fn store_undecided_entries(
        &self,
        partition: Partition,
        time: Timestamp,
        entries: &[LogEntry],
    ) -> Result<()> {
        if !entries.is_empty() {
            let name = create_undecided_name(partition, time);
            self.catalog.put_metadata(&name, &postcard::to_stdvec(entries)?)?;
        }
        Ok(())
    }

    pub(crate) fn read_undecided_entries(
        &self,
        partition: Partition,
        time: Timestamp,
    ) -> Result<Vec<LogEntry>> {
        let bytes = self.catalog.get_metadata(&create_undecided_name(partition, time))?;
        Ok(bytes.map(|bytes| postcard::from_bytes(&bytes)).transpose()?.unwrap_or_default())
    }

    /// Returns the heads of each file under `prefix`, also those of an interrupted run.
    pub(crate) fn list_heads(&self, prefix: PathPrefix) -> Result<Vec<Vec<Version>>> {
        let (position, limit) = (self.catalog.get_position(), PAGE_KEY_COUNT);
        let mut query = ListQuery { prefix, limit, includes_deleted: true, ..Default::default() };
        let mut heads = Vec::new();
        loop {
            let files = self.catalog.list_files(&query, &|_| Some(position.sequence))?;
            let Some(last) = files.last() else { return Ok(heads) };
            query.after = Some(last.get_path().get_folded().into());
            heads.extend(files.into_iter().map(|file| file.0));
        }
    }

    /// Returns the paths of the backup's tags, purges, tokens and revocations.
    pub fn list_system_paths(&self) -> Result<Vec<FilePath>> {
        let heads = self.list_heads(PathPrefix::create_system_prefix("")?)?;
        Ok(heads.into_iter().flatten().map(|head| head.entry.path).collect())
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
        self.disk.run_with_strict_reads(|| {
            while self.catalog.maintain()? | self.contents.maintain()? {}
            Ok(())
        })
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

    /// Returns the versions in the log of `path` whose ids start with `id_prefix`.
    fn search_log(&self, path: &FilePath, id_prefix: &str) -> Result<Vec<Version>> {
        let (mut found, mut cursor) = (Vec::new(), Some(u64::MAX));
        while cursor.is_some() {
            let mut versions;
            (versions, cursor) =
                self.catalog.get_log(path, u64::MAX, cursor, PAGE_VERSION_COUNT)?;
            versions.retain(|version| version.id.to_string().starts_with(id_prefix));
            found.extend(versions);
        }
        Ok(found)
    }

    /// Returns the saved and shelved versions of `path` whose ids start with `id_prefix`.
    fn search_versions(&self, path: &FilePath, id_prefix: &str) -> Result<Vec<Version>> {
        let mut found = self.search_log(path, id_prefix)?;
        if found.is_empty() {
            // The head of a deleted shelf has no target, so each log is searched.
            for heads in self.list_heads(PathPrefix::create_shelf_prefix(None))? {
                found.extend(self.search_log(&heads[0].entry.path, id_prefix)?);
            }
            found.retain(|version| version.entry.get_target().0.get_folded() == path.get_folded());
        }
        Ok(found)
    }

    /// Returns the saved or shelved version of `path` whose id starts with `id_prefix`.
    pub fn find_version(&self, path: &FilePath, id_prefix: &str) -> Result<Version> {
        let mut found = self.search_versions(path, id_prefix)?;
        if found.is_empty() && self.check_snapshot().is_ok_and(|(_, is_whole)| !is_whole) {
            found = self.salvage_records()?.0.search_versions(path, id_prefix)?;
        }
        let count = found.len();
        ensure!(count == 1, "the backup has {count} versions of path={path:?} with id={id_prefix}");
        Ok(found.swap_remove(0))
    }
}
