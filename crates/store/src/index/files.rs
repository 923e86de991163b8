//! The files of an index, and the order in which they are written and synced.

use std::sync::Arc;

use deltastore_runtime::Disk;

use super::manifest::{MANIFEST_BYTES_MAX, Manifest};
use super::run::{Run, RunContext};
use super::run_writer::RunWriter;
use crate::error::is_unreadable;
use crate::log::{format_file_name, parse_file_name};
use crate::{Result, StoreError};

const RUN_EXTENSION: &str = "run";

pub(super) struct IndexFiles {
    pub disk: Arc<dyn Disk>,
    pub context: Arc<RunContext>,
    prefix: String,
    /// Ids are not used again in one process, because they are part of cache keys.
    next_run_id: u64,
    /// Runs that the manifest on disk may still name, which the next commit removes.
    pub obsolete_run_ids: Vec<u64>,
}

impl IndexFiles {
    pub fn new(disk: Arc<dyn Disk>, prefix: &str, context: Arc<RunContext>) -> Self {
        Self { disk, context, prefix: prefix.into(), next_run_id: 0, obsolete_run_ids: Vec::new() }
    }

    fn get_manifest_name(&self) -> String {
        format!("{}.manifest", self.prefix)
    }

    fn get_run_name(&self, id: u64) -> String {
        format_file_name(&self.prefix, id, RUN_EXTENSION)
    }

    /// Returns `None` if the manifest is absent or damaged.
    pub fn read_manifest(&self) -> Result<Option<Manifest>> {
        let name = self.get_manifest_name();
        let file = self.disk.open_file(&name)?;
        let mut bytes = vec![0; file.get_length()?.min(MANIFEST_BYTES_MAX) as usize];
        match file.read_exact_at(&mut bytes, 0) {
            Ok(()) => Manifest::parse(&bytes, &name),
            Err(error) if is_unreadable(&error) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the checkpoint's log end and runs, or `None` if it is absent or damaged.
    pub fn load_checkpoint(&mut self) -> Result<Option<(u64, Vec<Arc<Run>>)>> {
        let Some(manifest) = self.read_manifest()? else { return Ok(None) };
        // After a killed process the manifest's rename may not be durable yet.
        self.disk.sync_directory()?;
        let mut runs = Vec::new();
        for &info in &manifest.runs {
            let file = self.disk.open_file(&self.get_run_name(info.id))?;
            match Run::open(info, file, self.context.clone()) {
                Ok(run) => runs.push(Arc::new(run)),
                Err(StoreError::NeedsRecovery(_)) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        self.remove_other_runs(&manifest)?;
        Ok(Some((manifest.log_end, runs)))
    }

    /// Removes the checkpoint, without needing free space.
    pub fn clear(&mut self) -> Result<()> {
        let file = self.disk.open_file(&self.get_manifest_name())?;
        file.set_length(0)?;
        file.sync()?;
        self.disk.sync_directory()?;
        self.remove_other_runs(&Manifest::default())
    }

    fn remove_other_runs(&mut self, manifest: &Manifest) -> Result<()> {
        self.obsolete_run_ids.clear();
        for name in self.disk.list_files()? {
            let Some(id) = parse_file_name(&name, &self.prefix, RUN_EXTENSION) else { continue };
            self.next_run_id = self.next_run_id.max(id + 1);
            if !manifest.runs.iter().any(|run| run.id == id) {
                self.disk.remove_file(&name)?;
            }
        }
        Ok(())
    }

    pub fn create_run(&mut self, needs_filter: fn(&[u8]) -> bool) -> Result<RunWriter> {
        let id = self.next_run_id;
        self.next_run_id += 1;
        Ok(RunWriter::new(id, self.disk.open_file(&self.get_run_name(id))?, needs_filter))
    }

    /// Removes a run that no manifest names. After a failure, the next open removes it.
    pub fn remove_run(&self, id: u64) {
        if let Err(error) = self.disk.remove_file(&self.get_run_name(id)) {
            tracing::warn!(run_id = id, %error, "an obsolete index run could not be removed");
        }
    }

    /// Makes `manifest` and the directory entries of its runs durable under a temporary name.
    pub fn prepare_manifest(&self, manifest: &Manifest) -> Result<()> {
        let file = self.disk.open_file(&format!("{}.new", self.get_manifest_name()))?;
        file.set_length(0)?;
        file.write_all_at(&manifest.encode(), 0)?;
        file.sync()?;
        Ok(self.disk.sync_directory()?)
    }

    /// Installs the prepared manifest. After a failure, either manifest may be the durable one.
    pub fn commit_manifest(&mut self) -> Result<()> {
        let name = self.get_manifest_name();
        self.disk.rename_file(&format!("{name}.new"), &name)?;
        self.disk.sync_directory()?;
        std::mem::take(&mut self.obsolete_run_ids).into_iter().for_each(|id| self.remove_run(id));
        Ok(())
    }
}
